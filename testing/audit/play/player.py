"""What the audit's players do, and the short-lived twins that try their tokens on other connections."""

import asyncio
import base64
import hmac
import json
import time
from collections import deque
from contextlib import suppress
from itertools import count

from wire.encodings import Binary, Json

from .client import Client, Tape
from .cluster import PATIENCE_S

FIRST_KEY = 1_000_001
NOBODY = 999_999  # No player has this key, so gifts to it come back.
MOST_UNANSWERED = 200
TWIN_LIFE_S = 5
TWIN_FRAMES = 20
HABITS = "dancer", "roamer", "dancer", "slow", "dancer", "traveller", "traveller", "slow"
STRIDE_M = 8


def jwt(secret, key, expires=None):
    def encode(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    claims = {"sub": str(key), "exp": expires or int(time.time()) + 86_400}
    body = b".".join(encode(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    return (body + b"." + encode(hmac.digest(secret.encode(), body, "sha256"))).decode()


class Player:
    """Some dance around the middle corner of four zones, some jump about the world, some walk, and some read slowly."""

    def __init__(self, index, players, world, cluster, random, encoding):
        self.key, self.world, self.random = FIRST_KEY + index, world, random
        self.habit = HABITS[index % len(HABITS)]
        self.others = [FIRST_KEY + i for i in range(players) if i != index]
        self.secret, self.urls = cluster.env["ZONEDB_JWT_SECRET"], cluster.urls
        self.tape = Tape(cluster.folder / f"player-{self.key}.jsonl")
        self.client = Client(self.urls, jwt(self.secret, self.key), self.tape, random, encoding=encoding)
        self.client.on_frame = self.look
        self.bookmarks = []  # One a second.
        self.seen = {table: deque([NOBODY], maxlen=12) for table in ("player", "npc", "item")}
        self.carried = set()
        self.middle = {"x": world.columns // 2 * world.zone_m, "y": world.rows // 2 * world.zone_m}
        self.at, self.goal = self.anywhere(), self.anywhere()
        self.inventory = self.client.subscribe("inventory")
        self.client.subscribe("view", radius=25)
        if self.habit == "slow":
            low, high = ({axis: at + zones * world.zone_m for axis, at in self.middle.items()} for zones in (-1, 2))
            self.client.subscribe("city", min=low, max=high)
        self.passing = deque(self.subscribe_to_something() for _ in range(2))

    def look(self, frame):
        for section in frame["sections"]:
            for op in section["ops"]:
                gone = op["op"] in ("remove", "leave")
                if section["subscription"] == self.inventory and op["table"] == "item":
                    (self.carried.discard if gone else self.carried.add)(op["key"])
                elif op["table"] in self.seen and not gone:
                    self.seen[op["table"]].append(op["key"])

    def anywhere(self):
        return {
            "x": self.random.randrange(self.world.width_m * 4) / 4,
            "y": self.random.randrange(self.world.height_m * 4) / 4,
        }

    def somewhere(self):
        """Whole metres make for ties in distance, and for rows exactly on borders and edges."""
        if self.habit == "traveller":
            return self.stride()
        if self.habit == "roamer" or self.random.random() < 0.05:
            return self.anywhere()
        return {axis: round(at + self.random.choice([-4, -3, -0.001, 0, 3, 4]), 3) for axis, at in self.middle.items()}

    def stride(self):
        """It stays in a gateway's region for long enough to be handed over, whether it walked there or jumped."""
        if self.random.random() < 0.03:
            self.at = self.anywhere()
        if self.at == self.goal:
            self.goal = self.anywhere()
        self.at = {axis: at + max(-STRIDE_M, min(STRIDE_M, self.goal[axis] - at)) for axis, at in self.at.items()}
        return self.at

    def subscribe_to_something(self):
        random, corner = self.random, self.anywhere()
        filters = random.choice(
            [{}, {}, {"kinds": ["player", "item"]}, {"hp_below": 60}, {"kinds": ["npc"], "hp_below": 50}]
        )
        match random.randrange(4):
            case 0:
                return self.client.subscribe("view", radius=random.choice([5, 8, 40]), **filters)
            case 1:
                return self.client.subscribe("view", radius=30, nearest=random.choice([1, 4, 12]), **filters)
            case 2:
                return self.client.subscribe("city", min=corner, max={a: corner[a] + 50 for a in "xy"}, **filters)
            case _:
                return self.client.subscribe(
                    "follow", players=[random.choice(self.others), random.choice([NOBODY, *range(1, 20)])]
                )

    async def play(self):
        await asyncio.sleep(self.random.uniform(0.5, 1.5))  # Its queries begin before its row does.
        while True:
            if len(self.client.unanswered) < MOST_UNANSWERED:
                for _ in range(self.random.choice([1, 1, 1, 4])):
                    self.make_a_call()
            self.misbehave()
            await asyncio.sleep(self.random.expovariate(4))

    def make_a_call(self):
        random, call = self.random, self.client.call
        roll = random.random() if self.key in self.seen["player"] or self.client.calls > 50 else random.uniform(-1, 1)
        if roll < 0.02:
            call("join", at=self.somewhere())
        elif roll < 0.50:
            call(random.choice(["move", "teleport"]), to=self.somewhere())
        elif roll < 0.65:
            call("give", to=random.choice([*self.others, NOBODY, 1, 2]), amount=random.choice([1, 7, 30, 900]))
        elif roll < 0.77:
            call("pick_up", item=random.choice(self.seen["item"]), range=random.choice([20, 300]))
        elif roll < 0.87:
            call("drop", item=random.choice(sorted(self.carried) or self.seen["item"]))
        elif roll < 0.95:
            kind = random.choice(["player", "npc"])
            call("attack", kind=kind, target=random.choice(self.seen[kind]), range=random.choice([5, 300]))
        elif roll < 0.99:
            call("say", payload=base64.b64encode(random.randbytes(600)).decode(), ttl=1)
        else:
            call("receive", amount=1000)  # A handler, which no client may call.

    def misbehave(self):
        roll, now = self.random.random(), time.monotonic()
        if self.habit == "slow":
            if now > self.client.deaf_until + 3:
                self.client.deaf_until = now + self.random.choice([0.2, 0.5, 2]) * self.world.retention_s
        elif roll < (0.005 if self.habit == "traveller" else 0.04):
            self.client.leave()
        elif 0.04 <= roll < 0.045:
            self.client.leave(away_s=self.random.choice([0.3, 1.5]) * self.world.retention_s)
        if roll > 0.92:
            self.change_a_query()

    def change_a_query(self):
        self.client.unsubscribe(self.passing.popleft())
        self.passing.append(self.subscribe_to_something())

    async def keep_bookmarks(self):
        while True:
            await asyncio.sleep(1)
            if self.client.bookmark.subscriptions:
                self.bookmarks.append(self.client.bookmark)

    async def twin(self, bookmark, trick=None, credential=None):
        twin = self.client.twin(bookmark, trick, credential)
        frames = count(1)
        enough = 1 if trick and "corrupt" in trick else TWIN_FRAMES  # A corrupt token's queries may be anything.
        twin.on_frame = lambda _: next(frames) == enough and twin.leave(away_s=TWIN_LIFE_S, linger=False)
        with suppress(TimeoutError):
            await asyncio.wait_for(twin.run(), TWIN_LIFE_S)

    async def storm(self, twins, victim):
        """Reconnects, and has twins do so at the same moment: with recent tokens, the oldest, and dishonest ones."""
        if self.habit != "slow":
            self.client.leave()
        if not self.bookmarks or not victim.bookmarks:
            return
        random, last, stolen = self.random, self.bookmarks[-1], victim.bookmarks[-1]
        at = random.randrange(len(last.token))
        corrupt = last._replace(
            token=last.token[:at] + random.choice("ABCDwxyz".replace(last.token[at], "")) + last.token[at + 1 :]
        )
        expired = int(time.time()) - 600
        bad_since, credential = random.choice(
            [(expired, jwt(self.secret, self.key, expired)), (0, jwt("another secret", self.key))]
        )
        await asyncio.gather(
            *(self.twin(random.choice(self.bookmarks[-4:])) for _ in range(twins)),
            self.twin(last, {"bad_credential": bad_since}, credential),
            *([self.twin(corrupt, {"corrupt": last.token})] if self.client.encoding is Json else []),
            self.twin(stolen, {"stolen": stolen.subscriptions})
            if random.random() < 0.5
            else self.twin(self.bookmarks[0]),
        )


class Resident(Player):
    """Travels from region to region through one edge. It never hangs up, so only the edge ends its connections."""

    def __init__(self, index, players, world, cluster, random):
        super().__init__(index, players, world, cluster, random, Binary if index % 4 > 1 else Json)
        self.habit = "traveller"
        self.client.urls = [cluster.edge_urls[index % len(cluster.edge_urls)]]
        self.client.silence_s = PATIENCE_S

    def misbehave(self):
        if self.random.random() > 0.92:
            self.change_a_query()
