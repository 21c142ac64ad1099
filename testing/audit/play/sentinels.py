"""A player in the middle of each zone, who calls at a steady rate and behaves well, so that its waits can be judged.

Half of them connect to gateways, and half to edges. They have a process of their own, where no storm of
reconnections makes them late. The newcomers share it.
"""

import asyncio
import multiprocessing
import time
from itertools import count
from random import Random

from .client import Client, Tape
from .cluster import CannotRun, until
from .newcomers import keep_coming
from .player import jwt

FIRST_KEY = 2_000_000
SILENCE_S = 1.5
LEEWAY_S = 30
SHORT_LIFE_S = 20
CALLS_TO_A_NEWCOMER = 5  # A new player comes once in so many of a sentinel's periods.


class Sentinel:
    def __init__(self, zone, folder, ways_in, secret, seed):
        self.shard, left, top, right, bottom = zone
        self.key, self.secret = FIRST_KEY + self.shard, secret
        self.x, self.y = (left + right + 1) / 2000, (top + bottom + 1) / 2000
        self.tape = Tape(folder / f"player-{self.key}.jsonl")
        urls = ways_in[self.shard // 4 % len(ways_in)]
        self.client = Client(urls, jwt(secret, self.key), self.tape, Random(f"{seed} {self.key}"))
        self.client.silence_s = SILENCE_S
        if self.shard % 4 == 0:
            self.client.renew = self.short_lived_jwt
        self.client.subscribe("view", radius=1)

    def short_lived_jwt(self):
        expires = int(time.time()) + SHORT_LIFE_S
        return jwt(self.secret, self.key, expires - LEEWAY_S), expires

    def is_at_post(self):
        return list(self.client.bookmark.frontier) == [str(self.shard)] and str(self.shard) in self.client.answered

    async def pace(self, period_s):
        await asyncio.sleep(self.client.random.uniform(0, period_s))
        while not self.is_at_post():
            if not self.client.unanswered:
                self.client.call("join", at={"x": self.x, "y": self.y})
                self.client.call("move", to={"x": self.x, "y": self.y})
            await asyncio.sleep(period_s)
        for step in count(1):
            self.client.call("move", to={"x": self.x + step % 2 / 4, "y": self.y})
            await asyncio.sleep(period_s)


async def time_own_delays(notes):
    while True:
        before = time.monotonic()
        await asyncio.sleep(0.05)
        notes["own_delay_s"] = max(notes["own_delay_s"], time.monotonic() - before - 0.05)


async def stand(pipe, world, period_s, *setting):
    sentinels, notes = [Sentinel(zone, *setting) for zone in world.zones()], {"own_delay_s": 0}
    clients = [asyncio.create_task(sentinel.client.run()) for sentinel in sentinels]
    pacing = [asyncio.create_task(sentinel.pace(period_s)) for sentinel in sentinels]

    async def at_their_posts():
        return all(sentinel.is_at_post() for sentinel in sentinels)

    pipe.send(await until(at_their_posts))
    pacing.append(asyncio.create_task(time_own_delays(notes)))
    _, ways_in, secret, seed = setting
    urls = [url for way_in in ways_in for url in way_in]
    random, over = Random(f"{seed} newcomers"), asyncio.Event()
    coming = asyncio.create_task(keep_coming(urls, secret, random, CALLS_TO_A_NEWCOMER * period_s, over))
    await asyncio.to_thread(pipe.recv)
    over.set()
    for task in pacing:
        task.cancel()
    notes["visits"] = await coming
    while (ends := await asyncio.to_thread(pipe.recv)) is not None:
        pipe.send(all(not s.client.unanswered and s.client.has_reached(ends) for s in sentinels))
    for task in clients:
        task.cancel()
    await asyncio.wait(clients)
    for sentinel in sentinels:
        sentinel.tape.file.close()
    pipe.send((notes, {sentinel.key: sentinel.client.summary() | {"post": sentinel.shard} for sentinel in sentinels}))


def main(*args):
    asyncio.run(stand(*args))


class Sentinels:
    """The other process, as the run sees it."""

    def __init__(self, cluster, world, seed, period_s):
        context = multiprocessing.get_context("spawn")
        self.pipe, theirs = context.Pipe()
        ways_in = [urls for urls in (cluster.gateway_urls, cluster.edge_urls) if urls]
        setting = cluster.folder, ways_in, cluster.env["ZONEDB_JWT_SECRET"], seed
        context.Process(target=main, args=(theirs, world, period_s, *setting), daemon=True).start()

    async def take_posts(self):
        if not await asyncio.to_thread(self.pipe.recv):
            raise CannotRun("the sentinels never reached their zones")

    def stop_calling(self):
        self.pipe.send(None)

    async def have_reached(self, ends):
        self.pipe.send(ends)
        return await asyncio.to_thread(self.pipe.recv)

    async def finish(self):
        """Their notes, and each one's session."""
        self.pipe.send(None)
        return await asyncio.to_thread(self.pipe.recv)
