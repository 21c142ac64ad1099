"""Players of the post. A third are guests and a third have names for subjects, and half speak binary."""

import asyncio
import hashlib
import json
from collections import deque
from contextlib import suppress

from wire.encodings import Binary, Json

from .client import Client, Tape
from .door import knock
from .player import MOST_UNANSWERED, NOBODY, jwt

FIRST_KEY = 4_000_000
LONG_ABSENCE_S = 14  # Longer than a lease.
TWIN_LIFE_S = 2


async def identity(cluster, kind, number):
    """A key and its credential."""
    secret = cluster.env["ZONEDB_JWT_SECRET"]
    if kind == "guest":
        async with knock(cluster.urls[0], "") as (_, welcome):
            cluster.note("guest", key=welcome["caller"])
            return welcome["caller"], welcome["credential"]
    if kind == "named":
        name = f"0{number}"  # A leading zero makes it no number.
        return 2**51 + int.from_bytes(hashlib.sha256(name.encode()).digest()[:8]) % 2**50, jwt(secret, name)
    return number, jwt(secret, number)


async def hire(count, world, cluster, random_for):
    identities = [await identity(cluster, ("guest", "named", "numbered")[i % 3], FIRST_KEY + i) for i in range(count)]
    keys, parcels = [key for key, _ in identities], deque(maxlen=12)
    return [
        Courier(*identities[i], (Json, Binary)[i % 2], keys, parcels, world, cluster, random_for(f"courier {i}"))
        for i in range(count)
    ]


class Courier:
    def __init__(self, key, credential, encoding, keys, parcels, world, cluster, random):
        self.key, self.keys, self.parcels, self.world, self.random = key, keys, parcels, world, random
        self.tape = Tape(cluster.folder / f"player-{key}.jsonl")
        self.client = Client(cluster.urls, credential, self.tape, random, encoding=encoding)
        self.client.on_answer = self.hear
        self.bookmarks = deque(maxlen=15)  # One a second.
        self.client.subscribe("colleagues", keys=[key, *random.sample(keys, 2)])
        if keys.index(key) % 4 < 3:  # The others have no query that an edition redefines.
            self.client.subscribe("round")

    def hear(self, call, answer):
        if call.get("name") == "wrap" and "value" in answer:
            self.parcels.append(answer["value"])

    async def play(self):
        if self.key == self.keys[0]:  # So that even the shortest run sees somebody go and come back.
            await asyncio.sleep(3)
            self.client.leave(away_s=2 * LONG_ABSENCE_S)
        while True:
            if len(self.client.unanswered) < MOST_UNANSWERED:
                for _ in range(self.random.choice([1, 1, 3])):
                    self.make_a_call()
            roll = self.random.random()
            if roll < 0.03:
                self.client.leave(away_s=0 if roll > 0.008 else self.random.choice([4, 7, LONG_ABSENCE_S]))
            await asyncio.sleep(self.random.expovariate(4))

    def somewhere(self):
        random, world = self.random, self.world
        if random.random() < 0.2:
            return {"x": random.randrange(world.width_m), "y": random.randrange(world.height_m)}
        return {"x": 2 * world.zone_m + random.randint(-15, 15), "y": 2 * world.zone_m + random.randint(-15, 15)}

    def make_a_call(self):
        random, call = self.random, self.client.call
        roll, serial = random.random(), random.randrange(1, 1000)
        if roll < 0.30:
            call("walk", to=self.somewhere())
        elif roll < 0.58:
            to, by = random.choice([*self.keys, NOBODY]), random.choice(["registered", "unregistered", "newest"])
            call("mail", to=to, by=by, serial=serial, wish=random.choice(["keep"] * 4 + ["bounce", "die", "regret"]))
        elif roll < 0.66:
            call("wind", serial=serial, ms=random.choice([0, 50, 400, 3000]))
        elif roll < 0.68:
            call("unwind")
        elif roll < 0.74:
            call("wrap", ms=random.choice([0, 1000, 4000]))
        elif roll < 0.82 and self.parcels:
            call("label", parcel=random.choice(self.parcels), serial=serial)
        elif roll < 0.85:
            call("census", least=random.choice([0, 1, 1, 20 * serial]), most=random.choice([0, 10**9, 10**9]))
        elif roll < 0.89:
            call("greet", whom=random.choice([*self.keys, NOBODY]))
        elif roll < 0.95:
            call("stamp")
        elif roll < 0.995:
            call("dress", **self.finery())
        else:
            call("toil", turns=2_000_000)  # Too many for one run.

    def finery(self):
        random = self.random
        return {
            "proud": random.random() < 0.5,
            "height": random.choice([0.0, 5.0, -1.5, 1e300, 0.1]),
            "debt": random.choice([0, 127, 128, -1, 2**50, -(2**50)]),
            "motto": random.choice([None, "", 'é"\n😀', "long " * 4000]),
            "route": [self.somewhere() for _ in range(random.randrange(3))],
        }

    async def keep_bookmarks(self):
        while True:
            await asyncio.sleep(1)
            if self.client.bookmark.subscriptions:
                self.bookmarks.append(self.client.bookmark)

    async def storm(self):
        """Reconnects, and has a twin present an older token, which may be of another edition. Not while it is away."""
        if self.client.link and self.bookmarks:
            self.client.leave()
            with suppress(TimeoutError):
                await asyncio.wait_for(self.client.twin(self.random.choice(self.bookmarks)).run(), TWIN_LIFE_S)


async def read_dead_letters(cluster, *flags):
    """What is printed counts even if the command then fails."""
    output, succeeded = await cluster.attempt("zonedb", "dead-letters", *flags)
    letters = [json.loads(line) for line in output.split("\n")[:-1]]
    cluster.note("dead letters", letters=letters, succeeded=succeeded, cleared=bool(flags))
