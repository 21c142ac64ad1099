"""Plays the game and writes down all that each client sends and gets. It judges nothing."""

import asyncio
import base64
import collections
import contextlib
import hmac
import json
import random
import struct
import time

import backups
import demotions
import guests
import hosts
import loads
import rooms
from cluster import (
    COLUMNS,
    JUMP_SECONDS,
    JWT_SECRET,
    ROWS,
    ZONE_METRES,
    CannotRun,
    Cluster,
    reshape,
    shorten,
    trouble,
    until,
)

from wire.encodings import Binary, Json, forms_read

PLAYERS, GUILDS, TOTEMS = range(1, 25), range(101, 104), range(201, 205)
OUTLAWS, TWO_TABS, NOBODY, MASTER, SERVICE = range(19, 25), (1, 2, 19, 20), 999, 900, 901
QUITTERS = 2, 4, 6, 7, 9, 14
WIDTH, HEIGHT = COLUMNS * ZONE_METRES, ROWS * ZONE_METRES
CORNERS = [(50, 50), (200, 100), (350, 150)]
NICKS = ["", "a", "b", "B", "é", "z" * 64 + "b", "z" * 64 + "a", "\uffff", "\U0001f600", "m"]


def jwt(key, roles):
    encode = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=")
    claims = {"sub": str(key), "exp": int(time.time()) + 3600, "roles": roles} | {
        f"claim{n}": f"claim {n}" for n in range(64)
    }
    signed = encode(b'{"alg":"HS256","typ":"JWT"}') + b"." + encode(json.dumps(claims).encode())
    return (signed + b"." + encode(hmac.digest(JWT_SECRET.encode(), signed, "sha256"))).decode()


class Socket:
    """Just enough of a WebSocket."""

    async def open(self, port, encoding: type[Json | Binary] = Json):
        self.encoding, self.unread = encoding(), collections.deque()
        self.reader, self.writer = await asyncio.open_connection("127.0.0.1", port, limit=1 << 18)
        self.writer.write(
            b"GET / HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
            b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Protocol: %s\r\n\r\n"
            % encoding.subprotocol.encode()
        )
        if not (await self.reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 101"):
            raise ConnectionError("not upgraded")
        return self

    def say(self, *messages: dict) -> None:
        for data in self.encoding.ready(*messages):
            self.send(data, self.encoding.opcode)

    def send(self, payload, opcode=1):
        size = len(payload)
        length = (
            bytes([128 + size])
            if size < 126
            else struct.pack(">BH", 254, size)
            if size < 65536
            else struct.pack(">BQ", 255, size)
        )
        if not self.writer.is_closing():
            self.writer.write(bytes([128 + opcode]) + length + bytes(4) + payload)

    async def receive(self) -> dict:
        while not self.unread:
            self.unread += self.encoding.decode(await self.receive_bytes())
            self.say()
        return json.loads(self.unread.popleft())

    async def receive_bytes(self) -> bytes:
        message = b""
        while True:
            first, size = await self.reader.readexactly(2)
            if size >= 126:
                size = int.from_bytes(await self.reader.readexactly(2 if size == 126 else 8), "big")
            payload = await self.reader.readexactly(size)
            if first & 15 == 8:
                raise ConnectionError("closed")
            if first & 15 == 9:
                self.send(payload, 10)
            elif first & 15 != 10:
                message += payload
                if first & 128:
                    return message


def somewhere(rng):
    x, y = rng.choice(CORNERS)
    if rng.random() < 0.15:
        return {"x": rng.randrange(WIDTH), "y": rng.randrange(HEIGHT)}
    return {
        "x": x + rng.randint(-4, 4) * 5,
        "y": y + rng.randint(-4, 4) * 5,
    }  # A coarse grid gives ties, and rows on edges.


def plan(rng, tag, depth=0):
    table = rng.choice(["player", "player", "player", "totem"])
    step = {"id": tag, "table": table, "who": rng.choice([*PLAYERS, NOBODY] if table == "player" else TOTEMS)}
    if rng.random() < 0.25:
        step["fail"] = True
    for branch in ("inner", "after", "rescue"):
        if depth < 3 and rng.random() < 0.25:
            step[branch] = plan(rng, tag + branch[0], depth + 1)
    return step


class Client:
    """One tab of one player. It follows docs/protocol.md, and starts a new session when it has been forbidden."""

    def __init__(self, world, name, key):
        self.world, self.name, self.key, self.rng = world, name, key, random.Random(f"{world.seed} {name}")
        self.file = open(world.folder / "clients" / f"{name}.jsonl", "w")
        self.socket, self.frames, self.dials, self.tags, self.ids, self.history = None, 0, 0, 0, 0, None
        self.restless = key % 3 == 0  # The others never hang up, so that edges have to move them.
        self.encoding, self.wants_partial_resets = Binary if key % 2 else Json, key % 4 < 2
        self.interrupt, self.away, self.deaf_until, self.failed, self.rejoin = None, 0, 0, {}, None
        self.corner, self.outcomes, self.frontier = self.rng.choice(CORNERS), {}, {}
        self.new_session()

    def new_session(self):
        self.session, self.connection, self.number = self.rng.getrandbits(52), 0, 0
        self.unanswered, self.answered, self.wanted, self.live = {}, {}, {}, {}
        self.tokens = collections.deque(maxlen=40)

    def record(self, kind, **facts):
        self.file.write(json.dumps({"k": kind, "t": time.time(), **facts}, separators=(",", ":")) + "\n")

    def send(self, message):
        if self.socket:
            if message["type"] == "call":
                message = {**message, "settled_below": next(iter(self.unanswered))}
            self.record("send", m=message)
            self.socket.say(message)

    def tag(self):
        self.tags += 1
        return f"{self.name}.{self.tags}"

    def call(self, name, tag=None, **args):
        self.number += 1
        args["tag"] = tag or self.tag()
        self.unanswered[self.number] = dict(
            type="call", number=self.number, name=name, args=args, born=time.time_ns() // 1000
        )
        self.send(self.unanswered[self.number])
        return args["tag"]

    def subscribe(self, query, **args):
        self.ids += 1
        self.wanted[self.ids] = dict(type="subscribe", id=self.ids, query=query, args=args)
        self.send(self.wanted[self.ids])

    async def stay_connected(self):
        while True:
            world = self.world
            servers = world.cluster.edges if self.rng.random() < 0.85 else world.cluster.gateways
            server = min(
                servers, key=lambda server: (max(self.failed.get(server.name, 0), time.time() - 3), self.rng.random())
            )
            began = time.time()
            try:
                async with asyncio.timeout(1.5):  # Unlike `wait_for`, this never swallows a cancellation.
                    socket = await Socket().open(server.port, self.encoding)
            except (OSError, EOFError, asyncio.TimeoutError):
                self.failed[server.name] = time.time()
                await asyncio.sleep(self.rng.uniform(0.02, 0.2))
                continue
            self.greet(socket, server, began)
            why = await self.listen(socket)
            self.socket = None
            self.record("close", why=why)
            if why == "half open":
                asyncio.get_running_loop().call_later(5, socket.writer.close)
            else:
                socket.writer.close()
            if why == "forbidden":
                self.away = self.rng.uniform(0.1, 1)
                if self.rng.random() < 0.6:
                    self.new_session()
            elif why not in ("half open", "hung up"):
                self.failed[server.name] = time.time()
            await until(lambda: world.is_ending, self.away, 0.1)
            await asyncio.sleep(self.rng.uniform(0, 0.1))
            self.away = 0

    def greet(self, socket, server, began):
        self.connection += 1
        roles = ["gm"] if self.key == MASTER or (self.key % 6 == 0 and self.rng.random() < 0.6) else ["other"]
        hello = dict(type="hello", credential=jwt(self.key, roles), session=self.session, connection=self.connection)
        if self.history is not None:
            hello |= dict(history=self.history, answered=self.answered)
        if self.restless and not self.world.is_ending and self.rng.random() < 0.3:
            for _ in range(self.rng.randrange(len(self.tokens) or 1)):
                self.tokens.pop()  # An older token is as good as the newest.
        frame, self.live = None, {}
        if self.tokens:
            frame, hello["token"], self.live = self.tokens[-1]
        hello["partial_resets"] = self.wants_partial_resets
        opening = dict(server=server.name, began=began, key=self.key, session=self.session, roles=roles, resumes=frame)
        self.record("open", **opening, partial_resets=self.wants_partial_resets)
        self.socket = socket
        socket.say(hello)
        for id in self.live.keys() - self.wanted.keys():
            self.send(dict(type="unsubscribe", id=id))
        for id in sorted(self.wanted.keys() - self.live.keys()):
            self.send(self.wanted[id])
        for call in self.unanswered.values():
            self.send(call)

    async def listen(self, socket):
        self.interrupt = None
        while not self.interrupt:
            await asyncio.sleep(max(0, self.deaf_until - time.time())) if self.deaf_until > time.time() else None
            try:
                async with asyncio.timeout(3):
                    message = await socket.receive()
            except TimeoutError:
                return "silence"
            except (OSError, EOFError):
                return "closed"
            kind = message["type"]
            if kind == "frame":
                self.frames += 1
                for op in (op for section in message["sections"] for op in section["ops"]):
                    shorten(op.get("row"))
                self.live = {} if message["reset"] else dict(self.live)
                self.live |= {section["subscription"]: True for section in message["sections"] if section["fresh"]}
                self.live = {
                    id: True
                    for id in self.live
                    if id not in message["ended"] and id not in self.world.failures[self.name]
                }
                self.tokens.append((self.frames, message.pop("token"), self.live))
                self.frontier, message["n"] = message["frontier"], self.frames
                self.world.failures[self.name].clear()
            elif kind == "answer":
                call = self.unanswered.pop(message["number"], None)
                if call:
                    self.outcomes[call["args"]["tag"]] = message["outcome"]
                if "shard" in message:
                    self.answered[str(message["shard"])] = max(
                        self.answered.get(str(message["shard"]), 0), message["position"]
                    )
            elif kind == "subscription_failed":
                self.wanted.pop(message["id"], None)
                self.world.failures[self.name].add(message["id"])
            elif kind in ("welcome", "game"):
                self.history = message.get("history", self.history)
                join = next(call for call in message.pop("schema")["calls"] if call["name"] == "join")
                message["edition"] = next(param["default"] for param in join["params"] if param["name"] == "edition")
            if kind != "heartbeat":
                self.record("get", m=message)
            if kind == "goodbye":
                return message["error"]["code"]
        return self.interrupt

    async def must(self, name, **args):
        """Calls until there is a verdict, and returns whether there was one."""
        for _ in range(40):
            tag = self.call(name, **args)
            await until(lambda: tag in self.outcomes, 15, 0.02)
            if self.outcomes.get(tag) in ("committed", "rejected"):
                return True
            if self.world.is_ending and self.key != MASTER:
                return False
            await asyncio.sleep(0.3)

    async def ping(self):
        while True:
            await asyncio.sleep(2)
            if self.socket:
                self.socket.say({"type": "ping"})

    def step(self):
        rng = self.rng
        if rng.random() < 0.04:
            self.corner = rng.choice(CORNERS)
        return {"x": self.corner[0] + rng.randint(-4, 4) * 5, "y": self.corner[1] + rng.randint(-4, 4) * 5}

    def want_something(self):
        rng, x, y = self.rng, *self.rng.choice(CORNERS)
        box = dict(
            min={"x": x - 50, "y": y - 50}, max={"x": x + rng.choice([10, 49]), "y": y + rng.choice([0, 20, 49])}
        )
        count = rng.randint(1, 5)
        queries = dict(
            view=dict(radius=rng.choice([10, 25, 45])),
            closest=dict(k=count),
            louder=dict(than=1, **box),
            bag={},
            best=dict(who=rng.choice(PLAYERS), count=rng.randint(1, 2)),
            leaders=dict(count=count, **box),
            names={"from": rng.choice(["", "b", "z"]), "count": count},
            chat=dict(count=count),
            decrees={},
            roster={},
            friends=dict(count=count),
            totems=dict(ids=rng.sample(TOTEMS, 2)),
            inspect=dict(who=rng.choice(PLAYERS)),
            dials={},
            shop=dict(count=count),
            quarry=dict(count=count * 4, **box),
            catalogue={},
            treasures={},
            pals={},
            vigil=dict(id=rng.choice(TOTEMS)),
            elders=dict(count=count, **box),
            latest=dict(count=count, **box),
        )
        extras = self.world.setup["extras"]
        if "stealth" in extras:
            queries |= dict(allies={}, spy={})
        names = list(queries) + ["allies", "spy"] * 3 * ("stealth" in extras)
        if "rooms" in extras:
            names += ["view", "view", "view", "closest", "closest", "vigil", "bag"]
        if "groups" in extras and self.key % 6:  # Only such queries let a gateway make neighbours' frames together.
            names = [name for name in ("view", "view", "closest", "bag", "louder", "allies") if name in queries]
        name = rng.choice(names)
        self.subscribe(name, **queries[name])

    def do_something(self):
        rng, who = self.rng, self.rng.choice([*PLAYERS, NOBODY])
        if self.rejoin and self.rejoin < time.time():
            self.rejoin = (
                time.time() + 2 if rng.random() < 0.2 else None
            )  # Sometimes twice, in case the first is refused.
            self.call("join", to=self.step())
        to = self.step() if rng.random() < 0.4 else None
        if "growth" in self.world.setup["extras"] and rng.random() < 0.2:
            return self.call(rng.choice(["grow", "grow", "grow", "respawn"]), to=to or self.step())
        if "rooms" in self.world.setup["extras"] and rng.random() < 0.2:
            return rooms.do_something(self, GUILDS, TOTEMS)
        kind = rng.choices(
            "move act aim handle speak rule carve write deal wind scan respawn grant quit disband chisel fancy".split(),
            [8, 6, 2, 7, 7, 3, 2, 6, 5, 2, 3, 0.3, 0.5, 0.7 * (self.key in QUITTERS), 0.15, 2, 1.5],
        )[0]
        if kind == "move":
            self.call("act", to=self.step())
        elif kind == "act":
            self.call("act", to=to, score=rng.randint(-1, 4), nick=rng.choice([None, *NICKS]), fail=rng.random() < 0.1)
        elif kind == "aim":
            friends = rng.sample([*PLAYERS, NOBODY], rng.randint(0, 4)) if rng.random() < 0.5 else None
            self.call("act", to=to, guild=rng.choice([0, *GUILDS, *GUILDS, None]), friends=friends)
        elif kind == "handle":
            self.call(
                "handle",
                how=rng.choice("take take burn give give drop forge forge polish polish".split()),
                who=rng.choice(PLAYERS),
                to=self.step(),
            )
        elif kind == "speak":
            how = rng.choice(["shout", "whisper", "decree"])
            self.call("speak", how=how, who=rng.choice(GUILDS) if how == "decree" else who, at=somewhere(rng), to=to)
        elif kind == "rule":
            members = rng.sample(PLAYERS, rng.randint(0, 4)) if rng.random() < 0.15 else None
            self.call(
                "rule", guild=rng.choice(GUILDS), to=somewhere(rng) if rng.random() < 0.2 else None, members=members
            )
        elif kind == "carve":
            self.call("carve", totem=rng.choice(TOTEMS), to=somewhere(rng) if rng.random() < 0.75 else None)
        elif kind == "write":
            table, who = rng.choice(
                [("player", self.key % 8 + 1)] * 4 + [("player", who), ("totem", TOTEMS[self.key % 4])]
            )
            for _ in range(rng.choice([1, 3])):
                self.call(
                    "write",
                    table=table,
                    who=who,
                    count=rng.randint(1, 3),
                    to=self.step() if rng.random() < 0.5 else None,
                )
        elif kind == "deal":
            tag = self.tag()
            self.call("deal", tag=tag, plan=json.dumps(plan(rng, tag + ":")), who=self.key)
        elif kind == "wind":
            timer = rng.choice(["ring", "beat"])
            self.call(
                "wind",
                timer=timer,
                ms=rng.choice([0, 20, 200, 900, 3000] if timer == "ring" else [0, 0, 250, 700]),
                to=to,
            )
        elif kind == "scan":
            self.call("scan", table=rng.choice(["sheep", "player"]))
        elif kind == "chisel":
            self.call("chisel", to=to)
        elif kind == "fancy":
            self.call("fancy", pal=rng.choice([None, self.key, who, who]))
        elif kind == "quit":
            self.call("quit")
            self.rejoin = time.time() + rng.choice([0, 0, 0.05, 0.5, 2])
        elif kind == "disband":
            self.call("disband", guild=rng.choice(GUILDS))
        elif kind == "respawn":
            self.call("respawn", to=self.step())
        else:
            self.call("grant", who=rng.choice(PLAYERS))

    async def play(self):
        rng, world = self.rng, self.world
        await self.must("join", to=self.step())
        await world.started.wait()
        while not world.is_ending:
            await asyncio.sleep(rng.expovariate(world.rate))
            if len(self.wanted) < 1 + self.key % 5:
                self.want_something()
            elif rng.random() < world.setup["churn"]:
                self.send(dict(type="unsubscribe", id=self.wanted.pop(rng.choice(list(self.wanted)))["id"]))
            if len(self.unanswered) < 40 and (self.socket or len(self.unanswered) < 5):
                for _ in range(300 if world.setup["bursts"] and rng.random() < 0.02 / world.rate else 1):
                    self.do_something()
            if self.restless and rng.random() < 0.3 / world.rate:
                self.interrupt, self.away = (
                    rng.choice(["half open", "hung up"]),
                    rng.choice([0, 0, 0, 0, 0, 0, 0, 1, 1, 3, 3, 13, 25]),
                )
            elif rng.random() < 0.01 / world.rate:
                self.deaf_until = time.time() + rng.choice([2, 5])
                self.record("deaf", until=self.deaf_until)

    async def govern(self):
        """The game master turns the shared dials, and kicks, bans and pardons the outlaws."""
        rng, world = self.rng, self.world
        await world.started.wait()
        while not world.is_ending:
            await asyncio.sleep(rng.uniform(0.1, 0.6))
            if len(self.unanswered) < 10:
                self.call("turn", id=1)
                if world.setup["door"] and rng.random() < 0.8:
                    how = rng.choice(["kick"] * 4 + ["ban", "bar"] + ["pardon"] * 6)
                    self.call(
                        "judge", who=rng.choice(OUTLAWS), how=how, to=somewhere(rng) if rng.random() < 0.4 else None
                    )


async def serve_orders(world, name):
    """A backend that calls over HTTP. It sends each order to two gateways at once, and again until it has a verdict."""
    rng = random.Random(f"{world.seed} {name}")
    await world.started.wait()

    async def attempt(call, args, began):
        body, sent, status, answer = json.dumps(args).encode(), time.time(), None, None
        head = f"POST /zonedb/call/{call} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {jwt(SERVICE, ['service'])}\r\nConnection: close\r\n"
        head += f"Idempotency-Key: {args['tag']}\r\nIdempotency-Time: {began}\r\nContent-Length: {len(body)}\r\n\r\n"
        with contextlib.suppress(OSError, ValueError, IndexError, TimeoutError):
            async with asyncio.timeout(rng.choice([0.01, 0.5, 4, 4])):
                reader, writer = await asyncio.open_connection("127.0.0.1", rng.choice(world.cluster.gateways).port)
                with contextlib.closing(writer):
                    writer.write(head.encode() + body)
                    response = await reader.read()
                    answer, status = json.loads(response.partition(b"\r\n\r\n")[2]), int(response.split()[1])
        world.cluster.note("http", name=call, args=args, sent=sent, status=status, answer=answer)
        return status in (200, 422, 424)

    orders = []
    while not world.is_ending:
        tag = f"{name}.{len(orders)}"
        args = {"tag": tag, "who": rng.choice(PLAYERS)}
        order = ("grant", args) if rng.random() < 0.5 else ("deal", args | {"plan": json.dumps(plan(rng, tag + ":"))})
        orders.append((*order, time.time_ns() // 1_000_000))
        for _ in range(rng.choice([1, 20])):
            if any(await asyncio.gather(attempt(*orders[-1]), attempt(*orders[-1]))) or world.is_ending:
                break
            await asyncio.sleep(0.2)
        await attempt(*rng.choice(orders))
        await asyncio.sleep(0.2)


async def operate(world):
    rng = random.Random(f"{world.seed} operator")
    while not world.is_ending:
        await asyncio.sleep(rng.uniform(1, 4))
        await (
            world.cluster.publish()
            if rng.random() < 0.4
            else world.cluster.share_wares(rng.choice([60, rng.uniform(0.01, 0.15)]))
        )


class World:
    def __init__(self, binary, folder, seed, overrides):
        rng = random.Random(seed)
        self.folder, self.seed, self.is_ending = folder, seed, False
        self.setup = (
            dict(
                seed=seed,
                door=rng.random() < 0.6,
                hooks=rng.random() < 0.6,
                retention=rng.choice([12, 600]),
                rate=6,
                threads=rng.choice([1, 2, 3]),
                tick=rng.choice([15, 40]),
                repair_after=rng.choice([3, 300]),
                redefine=rng.random() < 0.4,
                clocks=rng.random() < 0.25,
                faults=rng.choice(["nodes gateways edges"] * 3 + ["nodes gateways", "nodes"]),
                heavy=rng.random() < 0.4,
                brisk=rng.random() < 0.5,
                churn=rng.choice([0.04, 0.3]),
                nodes=rng.choice([3, 4, 4, 6]),
                reshape=rng.random() < 0.4,
                slow=rng.random() < 0.3,
                flip=rng.random() < 0.5,
                bursts=rng.random() < 0.4,
                outage=0,
                replicas=3,
                extras=[],
            )
            | overrides
        )
        if "moves" in self.setup["extras"]:
            self.setup["nodes"] = max(self.setup["nodes"], 4)
        self.is_rotated = False
        self.cluster, self.rate = Cluster(binary, folder, self.setup), self.setup["rate"]
        self.failures = collections.defaultdict(
            set
        )  # By client: the subscriptions that have failed since its last frame.

    async def run(self, seconds):
        (self.folder / "clients").mkdir()
        cluster, self.started, clients, tasks = self.cluster, asyncio.Event(), [], []
        try:
            await cluster.start()
            tasks.append(asyncio.create_task(cluster.watch_machine()))
            clients += [Client(self, f"p{key}", key) for key in PLAYERS] + [
                Client(self, f"t{key}", key) for key in TWO_TABS
            ]
            master = Client(self, "master", MASTER)
            work = [client.play() for client in clients] + [
                master.govern(),
                serve_orders(self, "h1"),
                serve_orders(self, "h2"),
            ]
            clients.append(master)
            tasks += [
                asyncio.create_task(each) for client in clients for each in (client.stay_connected(), client.ping())
            ]
            if "guests" in cluster.extras:
                tasks += [
                    asyncio.create_task(guests.visit(self, n, lambda port: Socket().open(port)))
                    for n in range(guests.GUESTS)
                ]
            work += [backups.back_up(self)] if "backup" in cluster.extras else []
            work += [loads.load(self)] if "loads" in cluster.extras else []
            work = [asyncio.create_task(each) for each in work]
            tasks += work
            has_joined = lambda client: client is master or {"committed", "rejected"} & set(client.outcomes.values())
            if not await until(lambda: all(map(has_joined, clients)), 40):
                raise CannotRun("the players could not join")
            self.started.set()
            cluster.note("playing")
            end, work = time.time() + seconds, work + [asyncio.create_task(operate(self))]
            lanes = [
                trouble(cluster, getattr(cluster, kind), random.Random(f"{self.seed} {kind}"), end)
                for kind in self.setup["faults"].split()
                if kind != "nodes" or "demotions" not in cluster.extras
            ]
            lanes += [reshape(cluster, random.Random(f"{self.seed} reshape"), end)] if self.setup["reshape"] else []
            lanes += [hosts.slow_down(cluster, self.seed, end)] if "hosts" in cluster.extras else []
            lanes += [demotions.run_sequences(cluster, self.seed, end)] if "demotions" in cluster.extras else []
            lanes += [cluster.count_groups(end)] if "groups" in cluster.extras else []
            lanes += [guests.begin_rotation(self, seconds)] if "guests" in cluster.extras else []
            await asyncio.gather(asyncio.sleep(seconds), *lanes)
            for id in cluster.drained:
                await cluster.tool("drain", "--undo", id)
            cluster.note("calm")
            self.is_ending, self.calm = True, time.time()
            await self.wind_down(clients, master, work)
            for task in tasks:
                if task.done() and task.exception():
                    raise CannotRun(f"a client of the check failed: {task.exception()!r}")
            if "backup" in cluster.extras:
                for task in tasks:
                    task.cancel()
                await backups.restore(self)
        finally:
            for task in tasks:
                task.cancel()
            for client in clients:
                client.socket = None
            await asyncio.gather(*tasks, return_exceptions=True)
            for client in clients:
                client.file.close()
            cluster.close()

    async def wind_down(self, clients, master, work):
        """Gives the cluster time to settle, and then takes a picture of every shard, which each stream must reach."""
        cluster = self.cluster
        cluster.note("whole", done=await until(cluster.is_whole, 120, 0.5))
        await asyncio.wait(work, timeout=60)
        await asyncio.sleep(4)  # So that the last kicks can be judged.
        if "guests" in cluster.extras:
            await guests.end_rotation(self)
        if (
            "jumps" in cluster.extras
        ):  # The true time must pass every time in the logs, and so must timers that were set then.
            await asyncio.sleep(self.calm + JUMP_SECONDS + 3 - time.time())
        for who in OUTLAWS if self.setup["door"] else []:
            await master.must("judge", who=who, how="pardon")
        await until(lambda: all(client.socket and not client.unanswered for client in clients), 60)
        cluster.note("quiet")
        await asyncio.sleep(8)
        cluster.note("picture")
        picture = await cluster.tool("log", "--picture") or ""
        (self.folder / "picture.jsonl").write_text(picture)
        (self.folder / "dead-letters.jsonl").write_text(await cluster.tool("dead-letters") or "")
        await asyncio.sleep(4)
        is_served = lambda client: client.socket and client.wanted.keys() <= client.live.keys()
        await until(lambda: all(map(is_served, clients)), 30)
        for client in clients:
            client.record(
                "end",
                connected=bool(client.socket),
                wanted=list(client.wanted),
                unanswered=list(client.unanswered.values()),
            )
        for server in cluster.nodes + cluster.gateways + cluster.edges:
            server.look()
        await asyncio.sleep(3)  # The log must reach further than any client's record.
        cluster.note_panics()
        cluster.note("forms read", counts=forms_read)
        cluster.note("end", follower=cluster.follower.poll())
        await cluster.wait_for_follower()
