"""Players come back while every node is paused, so their gateways welcome them, turn them out, and welcome them again.

Others come to a gateway that has just started. Unlike the other players they all keep to one gateway, and then stay.
Each stay is noted, to be held against the hooks.
"""

import asyncio
import json
import time
from contextlib import AsyncExitStack, asynccontextmanager, suppress

from .client import LOST
from .cluster import PATIENCE_S
from .door import call, knock
from .faults import killed, paused
from .player import jwt

KEYS = range(8_000_000, 8_000_012)
EARLY_KEYS = range(8_000_100, 8_000_112)
AWAY_S = 8  # Their leases run out during the pause.
STAY_S = 24  # A lease, the eleven seconds that may be added to it, and some more.


async def visit(cluster, key, session, stay_s, url=None):
    """Until one connection has had a call committed, and has then lasted so long."""
    url, credential = url or cluster.urls[key % len(cluster.urls)], jwt(cluster.env["ZONEDB_JWT_SECRET"], key)
    give_up = time.time() + PATIENCE_S
    while time.time() < give_up:
        since = None
        with suppress(*LOST):
            async with asyncio.timeout(stay_s + 10), knock(url, credential, session=session) as (socket, _):
                await socket.send(json.dumps(call()))
                while not since or time.time() < since + stay_s:
                    message = json.loads(await socket.recv())
                    if message["type"] in ("goodbye", "redirect") or message.get("outcome") == "refused":
                        url = message.get("url", url)
                        break
                    since = since or (message.get("outcome") == "committed" and time.time())
                    await socket.send('{"type":"ping"}')
                else:
                    return since
        await asyncio.sleep(0.3)


async def stay(cluster, key, url=None):
    if since := await visit(cluster, key, 2, STAY_S, url):
        cluster.note("stayed", key=key, began=since, time=since + STAY_S)


@asynccontextmanager
async def returning(*nodes):
    cluster = nodes[0].cluster
    await asyncio.gather(*(visit(cluster, key, 1, 0) for key in KEYS))
    await asyncio.sleep(AWAY_S)
    async with AsyncExitStack() as stack:
        for node in nodes:
            await stack.enter_async_context(paused(node))
        await asyncio.sleep(1)
        staying = asyncio.gather(*(stay(cluster, key) for key in KEYS))
        yield
    await staying


@asynccontextmanager
async def started_alone(first, second, gateway):
    """Two of the directory's three nodes are down from before the gateway starts until halfway through the stays."""
    async with killed(first), killed(second):
        await asyncio.sleep(2)
        async with killed(gateway):
            pass
        staying = asyncio.gather(*(stay(gateway.cluster, key, f"ws://{gateway.address}") for key in EARLY_KEYS))
        yield
    await staying
