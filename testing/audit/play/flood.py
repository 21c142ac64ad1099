"""More calls than a connection may make, and more work than a zone can do, in slow runs and then in quick ones.

After each flood every client makes one more call, which must commit.
"""

import asyncio
from contextlib import asynccontextmanager
from random import Random

from .client import Client, Tape
from .cluster import until
from .courier import identity

FIRST_KEY = 6_000_000
FLOODERS = 8
BURST = 6000  # Of one guest, and of one other.
WAVES, WAVE, WAVE_EVERY_S, TURNS = 40, 40, 0.1, 300_000  # Of each of the rest.
QUICK_WAVES, QUICK_WAVE, QUICK_TURNS = 10, 300, 10_000  # The same, of runs too short to be throttled as slow.
SPOT = {"x": 300, "y": 100}
STEADY_WAVES, STEADY_WAVE, QUIET_SPOT = 100, 300, {"x": 500, "y": 10}


async def commits(client, name, **args):
    """Calls one at a time until one commits, and says whether any did."""
    outcomes = []
    client.on_answer = lambda call, answer: call.get("name") == name and outcomes.append(answer["outcome"])

    async def has_committed():
        if not client.unanswered and "committed" not in outcomes:
            client.call(name, **args)
        return "committed" in outcomes

    return await until(has_committed)


async def flood_as_a_guest(cluster):
    """Three times a guest's rate, of cheap calls in a quiet zone, so that only the limit holds them back."""
    key, credential = await identity(cluster, "guest", None)
    client = Client(cluster.urls, credential, Tape(cluster.folder / f"player-{key}.jsonl"), Random(key))
    running = asyncio.create_task(client.run())
    await commits(client, "walk", to=QUIET_SPOT)
    for _ in range(STEADY_WAVES):
        for _ in range(STEADY_WAVE):
            client.call("toil", turns=0)
        await asyncio.sleep(WAVE_EVERY_S)
    cluster.note("flood", recovered=await commits(client, "unwind"))
    running.cancel()
    await asyncio.wait([running])
    client.tape.file.close()
    cluster.visitors[key] = client.summary() | {"floods": True, "is_guest": True, "is_steady": True}


@asynccontextmanager
async def flooded_by_a_guest(gateway):
    yield
    await flood_as_a_guest(gateway.cluster)


@asynccontextmanager
async def flooded(gateway):
    cluster, clients = gateway.cluster, {}
    for index in range(FLOODERS):
        key, credential = await identity(cluster, "numbered" if index else "guest", FIRST_KEY + index)
        tape = Tape(cluster.folder / f"player-{key}.jsonl")
        clients[key] = Client(cluster.urls, credential, tape, Random(key))
    running = [asyncio.create_task(client.run()) for client in clients.values()]
    await asyncio.gather(*(commits(client, "walk", to=SPOT) for client in clients.values()))
    guest, hasty, *toilers = clients.values()
    yield
    for client in (guest, hasty):
        for _ in range(BURST):
            client.call("toil", turns=0)
    for waves, wave, turns in (WAVES, WAVE, TURNS), (QUICK_WAVES, QUICK_WAVE, QUICK_TURNS):
        for _ in range(waves):
            for client in toilers * wave:
                client.call("toil", turns=turns)
            await asyncio.sleep(WAVE_EVERY_S)
        cluster.note("flood", recovered=all(await asyncio.gather(*(commits(c, "unwind") for c in clients.values()))))
    for task in running:
        task.cancel()
    await asyncio.wait(running)
    for key, client in clients.items():
        client.tape.file.close()
        cluster.visitors[key] = client.summary() | {"floods": True, "is_guest": client is guest}
