#!/usr/bin/env python3
"""fuzz.py [SEED [SECONDS [NAME=VALUE ...]]]: random queries, transactions and faults on a real cluster.

It records all that its watchers are sent, and then judges each frame against a model that it builds from `zonedb log`
and that follows docs/guarantees.md: S1 to S6, S8, R1 to R7 and testing/checker/frames.md, change by change.

The queries are by area, nearest K, key, owner and column, of events and of shared tables, with filters, orders and limits.
The watchers resume from old tokens on other gateways, read slowly, and come and go. Two in three speak binary, and half ask for
partial resets. Meanwhile games are published that add columns, change the precision of positions and redefine queries, and nodes
and gateways are paused, slowed, cut off and killed. The seed chooses the mix, which is
printed first, and NAME=VALUE overrides a part of it. A seed does not fix the timing, so a failure may need several runs.
With `unjudged='["L1"]'`, the findings whose names begin so are printed but do not fail the run.
"""

import bisect
import collections
import json
import os
import random
import select
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1]))
import definition as frames
from launcher import Stage, WebSocket, World, eventually, is_ready, judge, jwt, now, require
from wire.encodings import Binary, Json, forms_read

words = [word for word in sys.argv[1:] if "=" not in word]
SEED, SECONDS = int(words[0]) if words else 1, float(words[1]) if words[1:] else 25
rng, constants_rng = random.Random(SEED), random.Random(-SEED - 1)
pick, chance = rng.choice, lambda p: rng.random() < p
ALL_KINDS = ["row", "point", "rect", "keys", "owned", "refkeys", "refowned", "shared"]
MIX = dict(
    side=pick([2, 3, 3, 6]),
    pool=pick([2, 3, 6]),
    cap=pick([3, 8, 20]),
    rate=pick([40, 150, 300]),
    watchers=pick([3, 6, 12]),
    each=pick([1, 2, 4, 8]),
    gateways=pick([1, 2, 3]),
    threads=pick([1, 1, 3]),
    steer=chance(0.5),
    nodes=pick([3, 3, 4]),
    retention=pick([3, 8, 60]),
    tick=pick([2, 2, 40, 200]),
    bulk=pick([0, 0, 0, 1500, 5000]),
    storm=pick([0, 0, 60, 400]),
    pad=pick([0, 0, 0, 20000]),
    calm=pick([4, 8, 40]),
    fill=pick([(0, 0), (0, 0), (6, 60), (250, 520)]),
    publish=chance(0.5),
    faults=pick(
        [
            [],
            ["pause"],
            ["pause", "slow"],
            ["slow"],
            ["pause", "slow", "kill", "isolate", "gateway"],
            ["pause", "slow", "kill", "isolate", "gateway", "two"],
            ["drain", "wipe", "gateway", "slow"],
        ]
    ),
    many=pick([0, 0, 400]),
    crowd=chance(0.25),
    share=chance(0.5),
    hot=pick([1, 2, 5, 12]),
    small=chance(0.25),
    kinds=pick(
        [ALL_KINDS] * 4
        + [["row"], ["point", "rect"], ["owned", "refowned"], ["keys", "refkeys"], ["refkeys", "refowned", "shared"]]
    ),
    unjudged=[],
)
MIX.update(
    (name, json.loads(value)) for name, _, value in (word.partition("=") for word in sys.argv[1:] if "=" in word)
)
M = collections.namedtuple("Mix", MIX)(**MIX)
N, SHARED_SHARD = M.side, M.side**2
HOT = [[rng.randint(0, N * 2) * 50, rng.randint(0, N * 2) * 50] for _ in range(M.hot)]

# ---- The game

TABLES = ["player", "item", "badge", "guild", "flag", "npc", "gem", "boom", "tell", "news", "ware", "perk"]
ZONED, EVENTS, SHARED = TABLES[:7], TABLES[7:10], TABLES[10:]
OWNER = dict(item="player", badge="player", flag="guild", gem="npc", tell="player", news="guild")
POSITIONED = ["player", "item", "flag", "npc", "gem", "boom", "news"]
DEFAULTS = dict(hp=0, tag=None, big=0, grade="low", gear=None, ref=None, refs=[], pad="", secret=0, w=1.5)
PRECISIONS: list[str] = ["", *(f".precision({metres})" for metres in (0.001, 0.1, 0.01, 1))]
LONG = "x" * 63
VALUES = dict(
    hp=[0, 1.5, 3, 5, -2.25],
    w=[0, -0.0, 1.5, 3, 1e300],
    big=[0, 9007199254740991, 9007199254740990],
    grade=["low", "top"],
    tag=["", "a", "b", "é", "😀", "\uffff", LONG, LONG + "a", LONG + "ab", LONG + "é"],
    ref=[0, 1],
)
PARAM = dict(tag="t.string()", grade="Grade", ref="t.key()")


def columns(table, added=()):
    if table in EVENTS:
        return ["at", "hp", "tag", "secret"]
    place = ["at"] if table in POSITIONED or table in OWNER else []
    return place + [name for name in DEFAULTS if name != "w" or table in ("item", "npc", "ware")] + list(added)


def make_select(index, kind, free):
    s = dict(kind=kind, i=index)
    if kind in ("owned", "refowned"):
        s["owner"] = pick(["player", "player", "guild", "npc"])
        free = [t for t in free if OWNER.get(t) == s["owner"]]
    else:
        free = [
            t for t in free if t in (SHARED if kind == "shared" else ZONED if kind.endswith("keys") else POSITIONED)
        ]
    if not free:
        return None
    tables = rng.sample(free, rng.randint(1, min(3, len(free))))
    s["order"] = s["nearest"] = None
    if chance(0.55) and (rows := [t for t in tables if t not in EVENTS]):
        tables = rows
        sortable = [
            c for c in ["hp", "hp", "tag", "w", "big", "ref", "id"] if all(c in columns(t) + ["id"] for t in tables)
        ]
        s["order"] = (pick(sortable), pick(["asc", "desc"]))
    elif kind in ("row", "point"):
        s["nearest"] = True
    by = s["order"] and s["order"][0]
    s["hidden"] = {t: [c for c in columns(t) if c == "secret" or c != by and chance(0.3)] for t in tables}
    s["open"] = chance(0.5)  # Whether it shows the columns that are added later.
    s["centre"], s["all"] = pick(["player", "player", "npc", "item", "gem"]), chance(0.7)
    s["through"] = [pick(["player", "guild", "npc", "item", "badge"]) for _ in range(pick([1, 1, 2, 3]))]
    s["column"] = "refs" if kind == "refkeys" and chance(0.7) else "ref"
    s["filters"] = []
    for c in [c for c in VALUES if chance(0.08) and any(c in columns(t) for t in tables)] + [by] * (
        by in VALUES and chance(0.4)
    ):
        s["filters"].append((c, pick(["==", "!="] if c == "grade" else ["==", "==", "!=", "<", "<=", ">", ">="])))
    # No argument may decide a filter on a hidden column, so it has a constant.
    s["constants"] = {
        j: constants_rng.choice(VALUES[c])
        for j, (c, _) in enumerate(s["filters"])
        if any(c in hidden for hidden in s["hidden"].values())
    }
    return s


def make_query(kinds=None):
    kinds = kinds or [pick(M.kinds) for _ in range(pick([1, 1, 2, 3]))]
    free, selects = list(TABLES), []
    for index, kind in enumerate(kinds):
        if (kind == "shared") == (kinds[0] == "shared") and (s := make_select(index, kind, free)):
            selects.append(s)
            free = [t for t in free if t not in s["hidden"]]
    return selects


def shown(s, table, added):
    return [c for c in columns(table, added if s["open"] else ()) if c not in s["hidden"][table]]


def source_of(name, selects):
    params, parts = [], []
    for s in selects:
        i, kind = s["i"], s["kind"]
        listed = lambda t: (
            f"without({json.dumps(s['hidden'][t])[1:-1]})"
            if s["open"]
            else f"with({json.dumps(shown(s, t, ()))[1:-1]})"
        )
        text = f"q.from({','.join(f'{t}.{listed(t)}' for t in s['hidden'])}).only(a.only{i})"
        params.append(f"only{i}:t.list(t.string()).optional()")
        for j, (column, test) in enumerate(s["filters"]):
            value = json.dumps(s["constants"][j]) if j in s["constants"] else f"a.f{i}_{j}"
            text += f'.where("{column}","{test}",{value})'
            params.append(f"f{i}_{j}:{PARAM.get(column, 't.float()')}.optional()")
        aimed = f"a.c{i}"
        for table in s["through"]:
            aimed = f"q.row({table},{aimed}).ref"
        aimed = aimed[:-3] + s["column"]
        more, scope = {
            "row": (f"r{i}:t.float(),c{i}:t.key()", f"within(a.r{i}).of({s['centre']},a.c{i})"),
            "point": (f"r{i}:t.float(),p{i}:t.point()", f"within(a.r{i}).of(a.p{i})"),
            "rect": (f"p{i}:t.point(),hi{i}:t.point()", f"inside(a.p{i},a.hi{i})"),
            "keys": (f"ks{i}:t.list(t.key())", f"keys(a.ks{i})"),
            "shared": (f"ks{i}:t.list(t.key())", "all()" if s["all"] else f"keys(a.ks{i})"),
            "owned": (f"c{i}:t.key()", f"ownedBy({s.get('owner')},a.c{i})"),
            "refkeys": (f"c{i}:t.key()", f"keys({aimed})"),
            "refowned": (f"c{i}:t.key()", f"ownedBy({s.get('owner')},{aimed})"),
        }[kind]
        params += [more, f"k{i}:t.u32().optional()"]
        text += f".{scope}" + (f".nearest(a.k{i})" if s["nearest"] else "")
        parts.append(text + (f'.orderBy("{s["order"][0]}","{s["order"][1]}").limit(a.k{i})' if s["order"] else ""))
    return f"export const {name}=query({{{','.join(params)}}},(q,a)=>[{','.join(parts)}]);"


def game_source(number):
    version = VERSIONS[number]
    text = Path(__file__).with_suffix(".ts").read_text()
    fills = [
        "".join(f"export const f{n}_{i}=table({{id:t.key()}});" for i in range(count)) for n, count in enumerate(M.fill)
    ]
    queries = [source_of(name, selects) for name, selects in version["queries"].items()]
    for name, value in {
        "__W__": N * 100,
        "__POOL__": M.pool,
        "__CAP__": M.cap,
        "__HOT__": HOT,
        "__PAD__": M.pad,
        "__CALM__": M.calm,
        "__PRECISION__": PRECISIONS[(SEED + number) % len(PRECISIONS)],
        "__GRADES__": '"new","top","low","mid"' if version["grown"] else '"low","mid","top"',
        "__FIELD__": "z: t.u8().default(7)" if version["grown"] else "",
        "__ADDED__": json.dumps(version["added"]),
        "__COLUMNS__": "".join(f"{name}: t.u8().default(5)," for name in version["added"]),
        "//FILL1": fills[0],
        "//FILL2": fills[1],
        "//QUERIES": "\n".join(queries) + f"\nexport const version_{number}=call(player,{{}},()=>1);",
    }.items():
        text = text.replace(name, str(value))
    return text


def next_version(old):
    new = dict(old, queries=dict(old["queries"]))
    if chance(0.3):
        new["added"] = old["added"] + [f"x{len(old['added'])}"]
    new["grown"] = old["grown"] or chance(0.2)
    for name in rng.sample(sorted(new["queries"]), pick([0, 5, 15])):  # These keep their parameters.
        turned = lambda s: dict(
            s,
            order=s["order"] and (s["order"][0], pick(["asc", "desc"])),
            centre=pick([s["centre"], "npc"]),
            all=chance(0.7),
        )
        new["queries"][name] = [turned(s) for s in new["queries"][name]]
    return new


VERSIONS = [dict(queries={f"q{i}": make_query() for i in range(40)}, added=[], grown=False)]
minted, made = [], []  # The keys that zones have made, and the queries that watchers have.


def some_key():
    return (
        pick(minted[-30:])
        if minted and chance(0.15)
        else pick([2**53 - 1, 2**52])
        if chance(0.01)
        else rng.randrange(M.pool)
    )


def make_args(selects):
    args = {}
    for s in selects:
        i, kind, tables = s["i"], s["kind"], list(s["hidden"])
        x, y = (v + rng.randint(-3, 3) * 12.5 + pick([0, 0, 0, 0.001, -0.001]) for v in pick(HOT))
        if chance(0.05):
            args[f"only{i}"] = rng.sample(tables, rng.randint(0, len(tables)))
        args.update({f"f{i}_{j}": pick(VALUES[column]) for j, (column, _) in enumerate(s["filters"]) if chance(0.6)})
        if chance(0.85 if s["order"] else 0.5):
            args[f"k{i}"] = pick([1, 1, 2, 3, 8] + [300, 2000] * bool(M.bulk))
        if kind in ("row", "point"):
            args[f"r{i}"] = 12.4 if M.small else pick([0, 12.4, 12.4, 25, 62.5, 62.5, 100, 125])
        if kind in ("point", "rect"):
            args[f"p{i}"] = dict(x=round(x, 3), y=round(y, 3))
        if kind == "rect":
            args[f"hi{i}"] = dict(
                x=round(x + pick([-12.5, 0, 12.501, 25, 25, 100, 200]), 3),
                y=round(y + pick([0.001, 12.501, 25, 25, 100, 200]), 3),
            )
        if kind == "rect" and M.small:  # A gateway mirrors only a window of the zone for so small a view.
            args[f"hi{i}"] = dict(x=round(x + 24.9, 3), y=round(y + 24.9, 3))
        if kind in ("keys", "shared"):
            args[f"ks{i}"] = [some_key() for _ in range(rng.randint(0, 6))]
            args[f"ks{i}"] += rng.sample(minted, min(len(minted), pick([0, M.many]) // M.each))
        if kind in ("row", "owned", "refkeys", "refowned"):
            args[f"c{i}"] = some_key()
    return args


# ---- The run

problems, examples, stats = collections.Counter(), {}, collections.Counter()


def bad(kind, *details):
    if not kind.startswith(tuple(M.unjudged)):
        problems[kind] += 1
    examples.setdefault(kind, details)


class Client:
    """It keeps what it hears in `record`, to be judged later."""

    def __init__(self, world, key):
        self.world, self.key, self.session, self.connections, self.link = world, key, rng.getrandbits(50), 0, None
        self.record, self.subscriptions, self.wanted, self.live, self.tokens = [], {}, set(), set(), []
        self.calls, self.unanswered, self.answered, self.frontier, self.waits_since = 0, 0, {}, {}, None
        self.back_at, self.deaf_until, self.stalled, self.goes_back, self.ops = 0, 0, [], False, collections.Counter()

    def connect(self):
        """Resumes from the last token or, if `goes_back`, from any of the recent ones."""
        self.encoding = Binary() if self.key % 3 else Json()
        try:
            self.link = WebSocket(pick(self.world.gateways), self.encoding.subprotocol)
        except OSError:
            self.back_at = now() + 0.2
            return
        self.connections, self.unanswered, self.stalled, self.deaf_until = self.connections + 1, 0, [], 0
        credential = jwt(self.key, self.world.secrets["jwt-secret"], roles=["designer"])
        hello = dict(type="hello", credential=credential, session=self.session, connection=self.connections)
        hello["partial_resets"] = self.key % 2 == 1
        if self.tokens:
            del self.tokens[rng.randrange(len(self.tokens)) + 1 if self.goes_back else len(self.tokens) :]
            index, token, live = self.tokens[-1]
            self.record.append(dict(type="restore", index=index))
            hello.update(token=token, answered=self.answered)
            self.live, self.goes_back, self.waits_since = set(live), False, now()
            self.frontier = self.record[index]["frontier"]
            stats["resumes"] += 1
        self.wanted = set(self.live)
        self.send(hello)

    def drop(self, seconds):
        if self.link:
            self.link.socket.close()
        self.link, self.back_at = None, now() + seconds

    def send(self, *messages: dict) -> None:
        try:
            for data in self.encoding.ready(*messages) if self.link else ():
                self.link.send(data, self.encoding.opcode)
        except OSError:
            self.drop(0.1)

    def call(self, name, **args):
        if self.link and self.unanswered < 100:
            self.calls, self.unanswered = self.calls + 1, self.unanswered + 1
            call = dict(type="call", number=self.calls, name=name, args=args, settled_below=max(1, self.calls - 900))
            self.send(call | ({"born": time.time_ns() // 1000} if isinstance(self.encoding, Binary) else {}))

    def subscribe(self):
        id, name = len(self.subscriptions) + 1, pick(sorted(VERSIONS[0]["queries"]))
        made.append(
            pick(made[-6:])
            if M.crowd and len(made) > 3 and chance(0.8)
            else (name, make_args(VERSIONS[0]["queries"][name]))
        )
        name, args = made[-1]
        self.subscriptions[id] = name, args, dict(self.answered) if self.tokens else {}
        self.wanted.add(id)
        self.send(dict(type="subscribe", id=id, query=name, args=self.subscriptions[id][1]))
        stats["subscriptions"] += 1

    def pump(self):
        try:
            self.link.socket.settimeout(0)
            data = self.link.socket.recv(1 << 20)
            if not data:
                raise ConnectionError
            self.link.buffer += data
            while self.link and (message := self.link.receive(0)):
                for text in self.encoding.decode(bytes(message)):
                    self.hear(json.loads(text))
            self.send()
        except BlockingIOError:
            pass
        except OSError:
            stats["connections lost"] += 1
            self.drop(0.1)

    def hear(self, m):
        kind = m["type"]
        if kind == "frame":
            self.record.append(dict(m, heard=time.time()))
            self.live = ((set() if m["reset"] else self.live) | {s["subscription"] for s in m["sections"]}) - set(
                m["ended"]
            )
            self.frontier, waited, self.waits_since = m["frontier"], now() - (self.waits_since or now()), None
            stats["slowest resume"] = max(stats["slowest resume"], round(waited, 1))
            self.ops.update({s["subscription"]: len(s["ops"]) for s in m["sections"]})
            self.tokens = self.tokens[-400:] + [(len(self.record) - 1, m["token"], set(self.live))]
        elif kind in ("welcome", "game"):
            name = next(call["name"] for call in m["schema"]["calls"] if call["name"].startswith("version_"))
            self.record.append(dict(type="game", number=int(name[8:])))
        elif kind == "answer":
            self.unanswered -= 1
            stats[m["outcome"]] += 1
            if "position" in m:
                self.answered[str(m["shard"])] = max(m["position"], self.answered.get(str(m["shard"]), 0))
            minted.extend(m.get("value") or [])
        elif kind == "subscription_failed":
            self.wanted.discard(m["id"])
            self.live.discard(m["id"])
            self.record.append(m)
            if "too fast" not in m["error"]["message"]:
                bad("subscription failed", m, self.subscriptions[m["id"]])
        elif kind == "garbled":
            bad("a message cannot be read", m)
        elif kind == "stalled":
            self.stalled = m["shards"]
        elif kind == "goodbye":
            stats["goodbye " + m["error"]["code"]] += 1
            if m["error"]["code"] not in ("unavailable", "overloaded"):
                bad("goodbye", m)
            self.drop(0.1)


def begin_fault(world):
    """Returns when to end it, and how."""
    kind = pick(M.faults)
    stats["fault " + kind] += 1
    port = pick(world.gateways if kind == "gateway" else world.nodes)
    kind = pick(["kill", "pause", "slow", "isolate"]) if kind == "gateway" else kind
    if kind == "drain":
        order = lambda *more: threading.Thread(
            target=world.tool, args=("drain", *more, f"127.0.0.1:{port}")
        ).start()
        order()
        return now() + 3, lambda: order("--undo")
    if kind == "wipe":  # Only the first time, since a shard with two lost disks waits.
        world.kill(port)
        if stats["fault wipe"] == 1:
            shutil.rmtree(world.data(port))
        return now() + 0.5, lambda: world.restart(port)
    if kind == "two":
        ports = rng.sample(world.nodes, 2) if chance(0.7) else world.nodes + world.gateways
        [world.kill(port) for port in ports]
        return now() + pick([0, 1, 4]), lambda: [world.restart(port) for port in ports]
    if kind == "pause":
        world.servers[port].send_signal(signal.SIGSTOP)
        return now() + pick([0.05, 0.15, 0.3, 1.5]), lambda: world.servers[port].send_signal(signal.SIGCONT)
    if kind == "kill":
        world.kill(port)
        return now() + pick([0, 1, 3]), lambda: world.restart(port)
    world.fault(
        port, f"slow_net {pick([20, 100, 250])}" if kind == "slow" else f"isolate {pick(['both', 'in', 'out'])}"
    )
    return now() + pick([0.3, 1, 3]), lambda: world.fault(port, "slow_net 0" if kind == "slow" else "isolate off")


def play(world):
    actors, watchers = [Client(world, 100 + i) for i in range(3)], [Client(world, i) for i in range(M.watchers)]
    everyone = actors + watchers

    def spin(seconds):
        for client in everyone:
            if not client.link and now() >= client.back_at:
                client.connect()
        sockets = {c.link.socket: c for c in everyone if c.link and now() >= c.deaf_until}
        for ready in select.select(list(sockets), [], [], seconds)[0]:
            sockets[ready].pump()

    begun, sent, filled, fault, publisher = now(), 0, 0, None, None
    due = dict(fault=begun + 2, watcher=begun, ping=begun, publish=begun + 4, share=begun + 3)
    restless = pick([0.1, 0.3, 0.8])
    while now() - begun < SECONDS and not world.deaths():
        spin(0.003)
        while sent < (now() - begun) * M.rate:
            sent, table = sent + 1, pick(ZONED + ["player", "ware"])
            caller, many = pick(actors if chance(0.9) else watchers), "ware" if chance(0.15) else "player"
            if filled < M.bulk and sent > 40 and chance(0.2):
                filled += 250
                caller.call(f"fill_{many}", key=rng.randrange(M.pool), count=250)
            elif M.storm and chance(0.1):
                caller.call(f"storm_{many}", key=rng.randrange(M.pool), count=M.storm)
            else:
                caller.call(f"on_{table}", key=some_key(), known=minted[-6:])
        if fault and now() > fault[0]:
            fault[1]()
            fault, due["fault"] = None, now() + rng.random() * 2
        if M.faults and not fault and now() > due["fault"]:
            fault = begin_fault(world)
        if now() > due["ping"]:
            due["ping"] = now() + 3
            [client.send(dict(type="ping")) for client in everyone if now() >= client.deaf_until]
        if M.publish and now() > due["publish"] and not (publisher and publisher.is_alive()):
            due["publish"] = now() + rng.random() * 8
            VERSIONS.append(next_version(VERSIONS[-1]))
            publisher = threading.Thread(target=world.publish, args=(game_source(len(VERSIONS) - 1),))
            publisher.start()
        if M.share and now() > due["share"] and not (publisher and publisher.is_alive()):
            due["share"] = now() + rng.random() * 6
            rows = [
                dict(id=key, hp=rng.randint(-3, 9), tag=pick(VALUES["tag"]))
                for key in range(pick([0, 5, 20, 20 + M.bulk]))
                if chance(0.8)
            ]
            (world.stage.folder / "shared.json").write_text(json.dumps({pick(SHARED): rows}))
            publisher = threading.Thread(target=world.tool, args=("share", "shared.json", "--discard", ",".join(SHARED)))
            publisher.start()
        for watcher in watchers:
            while watcher.link and len(watcher.wanted) < M.each and chance(0.05):
                watcher.subscribe()
        if now() > due["watcher"] and (watcher := pick(watchers)).link:
            due["watcher"], roll = now() + rng.random() * 2 * restless / M.watchers**0.5, rng.random()
            if roll < 0.3:
                watcher.goes_back = chance(0.5)
                watcher.drop(pick([0, 0, 0, 0.3, 0.3, 2.5, 6]))
            elif roll < 0.38:
                watcher.deaf_until = now() + pick([1, 4, 7])
            elif watcher.wanted:
                watcher.wanted.remove(
                    id := min(watcher.wanted, key=lambda id: (watcher.ops[id] + 1) * rng.random())
                )  # Dull ones go first.
                watcher.send(dict(type="unsubscribe", id=id))
    fault and fault[1]()
    publisher and publisher.join()
    for client in everyone:
        client.back_at = client.deaf_until = 0
    # The end comes once nothing has been heard for a while and nobody waits, or else after 40 s.
    deadline, quiet, heard = now() + 40, now(), 0
    while now() < deadline and not world.deaths():
        spin(0.05)
        if now() > due["ping"]:
            due["ping"] = now() + 3
            [client.send(dict(type="ping")) for client in everyone]
        count = sum(len(w.record) for w in watchers)
        if count != heard or any(w.stalled or w.wanted != w.live or not w.link for w in watchers):
            heard, quiet = count, now()
        if now() - quiet > (6 if M.faults else 3):
            heads = {str(zone["shard"]): zone["position"] or 0 for zone in world.status()["zones"]}
            heads = frames.before_closings(heads, world.stage.folder / "log.json")
            if all(at >= heads.get(shard, 0) for w in watchers for shard, at in w.frontier.items()):
                break
            quiet = now() - 2
    return watchers


# ---- The model


class Change:
    __slots__ = "op id old new shard position to before".split()
    row, value = property(lambda self: self.id), property(lambda self: self.new)


class History:
    """The shards' logs, and each row's life through them."""

    def __init__(self, lines, home):
        self.changes, self.needs, self.times = ({s: [first] for s in range(SHARED_SHARD + 1)} for first in ([], {}, 0))
        self.stamps = {s: [0] for s in self.changes}
        self.departures, self.arrivals = collections.defaultdict(list), {}
        self.home = lambda id: SHARED_SHARD if id[0] in SHARED else home(id[1])
        held, by_shard = collections.defaultdict(dict), collections.defaultdict(collections.deque)
        for txn in map(json.loads, lines):
            s, p = txn["shard"], txn["position"]
            require(p == len(self.changes[s]), "the log has a gap")
            self.changes[s].append([])
            self.times[s].append(txn.get("time", 0) / 1e6 or self.times[s][-1])
            self.stamps[s].append(txn.get("stamp", 0))
            self.needs[s].append(
                {**self.needs[s][-1], **{int(k): v for k, v in txn["needs"].items()}}
                if "needs" in txn
                else self.needs[s][-1]
            )
            if "received" in txn:
                self.arrivals[txn["received"]["from"], s, txn["received"]["seq"]] = p
            for it in txn["changes"]:
                if it["op"] == "release":
                    continue
                c = Change()
                c.op, c.id, c.shard, c.position, c.to = it["op"], (it["table"], it["key"]), s, p, it.get("to")
                c.before, c.old = None, held[s].pop(c.id, None)
                kept = (
                    {name: value for name, value in c.old.new.items() if name not in it["old"]}
                    if c.op == "update"
                    else {}
                )
                c.new = None if c.op == "delete" else {**kept, **it["columns"]}
                self.changes[s][p].append(c)
                if c.op in ("insert", "update", "arrive"):
                    held[s][c.id] = c
                if c.op == "depart":
                    self.departures[s].append((p, it["seq"], c))
                if c.op != "event":
                    by_shard[c.id, s].append(c)
        self.lives = {}
        for id in {id for id, _ in by_shard}:
            s, life = self.home(id), self.lives.setdefault(id, [])
            while by_shard[id, s]:
                life.append(c := by_shard[id, s].popleft())
                c.before = life[-2] if life[1:2] else None
                s = c.to if c.op == "depart" else self.home(id) if c.op == "delete" else s
        require(not any(by_shard.values()), "a row's changes do not form one life")
        self.end = {s: len(changes) - 1 for s, changes in self.changes.items()}
        self.cursors = {s: [0, {t: {} for t in TABLES}] for s in self.changes}
        self.logs = frames.Logs(
            stamps=self.stamps.__getitem__,
            steps=lambda shard, position: self.changes[shard][position],
            life=lambda id: self.lives.get(id, []),
            home=self.home,
            state=lambda frontier: flat(self.rows_at(frontier)[0]),
            shared_shard=SHARED_SHARD,
        )

    def held_at(self, shard, position):
        cursor = self.cursors[shard]
        while cursor[0] != position:
            forward = cursor[0] < position
            for c in self.changes[shard][cursor[0] + forward]:
                version = (c if c.op in ("insert", "update", "arrive") else None) if forward else c.old
                cursor[1][c.id[0]].pop(c.id, None)
                if version:
                    cursor[1][c.id[0]][c.id] = version
            cursor[0] += 1 if forward else -1
        return cursor[1]

    def true_state(self, frontier):
        """For each table and row, the change that gave the row its value."""
        for s, p in frontier.items():
            if any(frontier.get(other, need) < need for other, need in self.needs[s][p].items()):
                bad("R2 inconsistent frontier", frontier)
        state, count = self.rows_at(frontier)
        if count != sum(map(len, state.values())):
            bad("R3", frontier)
        return state

    def rows_at(self, frontier: dict[int, int]) -> tuple[dict, int]:
        """That state, and how many rows it has if one that is in two places counts twice."""
        state, count = {t: {} for t in TABLES}, 0
        for s, p in frontier.items():
            for table, rows in self.held_at(s, p).items():
                state[table].update(rows)
                count += len(rows)
            last = bisect.bisect_left(self.departures[s], (p + 1,))
            for _, seq, c in self.departures[s][max(0, last - 3000) : last]:
                if c.to in frontier and self.arrivals.get((s, c.to, seq), 1e18) > frontier[c.to]:
                    state[c.id[0]][c.id], count = c, count + 1
        return state, count

    def knows_where(self, id, state, frontier):
        if id in state[id[0]]:
            return True
        if (home := self.home(id)) not in frontier:
            return False
        known = {**self.needs[home][frontier[home]], **frontier}
        seen = [c for c in self.lives.get(id, []) if c.position <= known.get(c.shard, -1)]
        return not seen or seen[-1].op == "delete"


def flat(state: dict) -> dict:
    return {id: c for rows in state.values() for id, c in rows.items()}


def names(row: dict | None) -> list | None:
    """The values of a row's columns that can aim a query."""
    return None if row is None else [cell(row, "ref"), cell(row, "refs")]


def cell(row, column):
    value = row[column] if column in row else DEFAULTS.get(column, 5)
    return {"grade": "low", "z": 7, **value} if column == "gear" and value else value


def millimetres(point):
    return (round(point["x"] * 1000), round(point["y"] * 1000)) if point and "x" in point else None


def passes(value, test, wanted):
    if test in ("==", "!="):
        return (value == wanted) == (test == "==")
    if isinstance(value, str):
        value, wanted = value.encode(), wanted.encode()
    return (
        value is not None
        and {"<": value < wanted, "<=": value <= wanted, ">": value > wanted, ">=": value >= wanted}[test]
    )


class Aim:
    """One select as it is aimed at one frontier, with its result there."""

    def __init__(self, s, args, added, state):
        i, kind = s["i"], s["kind"]
        self.select, self.keys, self.owner, self.zones, self.anchors = s, None, None, [], []
        values = args | {f"f{i}_{j}": value for j, value in s["constants"].items()}
        self.filters = [
            (c, test, values[f"f{i}_{j}"]) for j, (c, test) in enumerate(s["filters"]) if f"f{i}_{j}" in values
        ]
        tables = [
            t
            for t in s["hidden"]
            if t in args.get(f"only{i}", TABLES) and all(c in columns(t) for c, *_ in self.filters)
        ]
        self.shown = {t: shown(s, t, added) for t in tables}
        self.rank, self.in_scope = None, lambda id, row: True
        keys = [args.get(f"c{i}")]
        if kind.startswith("ref"):
            for step, table in enumerate(s["through"]):
                self.anchors += [(table, key) for key in keys]
                row = keys and state[table].get((table, keys[0]))
                column = s["column"] if step == len(s["through"]) - 1 else "ref"
                keys = row and cell(row.new, column)
                keys = [] if keys is None else keys if isinstance(keys, list) else [keys]
        self.rows_read = set(self.anchors)
        if kind.endswith("keys") or kind == "shared" and not s["all"]:
            self.keys = {(t, key) for t in tables for key in args.get(f"ks{i}", keys)}
            self.anchors += self.keys
            self.in_scope = lambda id, row: id in self.keys
        elif kind.endswith("owned"):
            self.owner = (s["owner"], keys[0]) if keys else None
            self.anchors += [self.owner] * bool(keys)
            place = keys and dict(table=s["owner"], key=keys[0])
            self.in_scope = lambda id, row: row["at"] == place
        elif kind == "rect":
            (x0, y0), (x1, y1) = millimetres(args[f"p{i}"]), millimetres(args[f"hi{i}"])
            self.in_scope = lambda id, row: (p := millimetres(row["at"])) and x0 <= p[0] < x1 and y0 <= p[1] < y1
            self.zones = [
                z for z, x, y in ZONES if max(x, x0) < min(x + 100_000, x1) and max(y, y0) < min(y + 100_000, y1)
            ]
        elif kind != "shared":
            self.anchors += [(s["centre"], keys[0])] * (kind == "row")
            row = kind == "row" and state[s["centre"]].get((s["centre"], keys[0]))
            centre = millimetres(args[f"p{i}"] if kind == "point" else row and row.new["at"])
            reach, distance = (
                round(args[f"r{i}"] * 1000) ** 2,
                lambda p: (p[0] - centre[0]) ** 2 + (p[1] - centre[1]) ** 2,
            )
            self.in_scope = lambda id, row: centre and (p := millimetres(row["at"])) and distance(p) <= reach
            nearest = lambda x, y: (min(max(centre[0], x), x + 99_999), min(max(centre[1], y), y + 99_999))
            self.zones = [z for z, x, y in ZONES if centre and distance(nearest(x, y)) <= reach]
            self.rank = lambda id, row: (distance(millimetres(row["at"])), id[1], TABLES.index(id[0]))
        if s["order"]:
            self.rank = self.rank_by_order
        self.count = args.get(f"k{i}") if s["order"] or s["nearest"] else None
        self.rows = [(id, c.new) for t in tables for id, c in state[t].items() if self.matches(id, c.new)]
        if self.count is not None:
            self.rows = sorted(self.rows, key=lambda it: self.rank(*it))[: self.count]

    def rank_by_order(self, id, row):
        column, direction = self.select["order"]
        value, sign = id[1] if column == "id" else cell(row, column), 1 if direction == "asc" else -1
        value = (
            [sign * byte for byte in [*value.encode(), -1]] if isinstance(value, str) else value and sign * value
        )
        return value is None, value or 0, id[1], TABLES.index(id[0])

    def matches(self, id, row):
        return bool(
            row is not None
            and id[0] in self.shown
            and self.in_scope(id, row)
            and all(passes(cell(row, c), test, wanted) for c, test, wanted in self.filters)
        )

    def project(self, id, row):
        return {c: cell(row, c) for c in self.shown[id[0]]}

    def for_frames(self) -> frames.Aim:
        kinds = dict(keys="keys", refkeys="keys", owned="owner", refowned="owner", shared="shared")
        return frames.Aim(
            kinds.get(self.select["kind"], "area"),
            self.shown,
            admits=lambda c: self.matches(c.id, c.new),
            show=lambda c: self.project(c.id, c.new),
            anchors=self.anchors,
            zones=self.zones if self.shown else (),
            owner=self.owner,
            owns=lambda c: self.in_scope(c.id, c.new),
            rank=lambda c: self.rank(c.id, c.new),
            count=self.count,
        )


ZONES = [(y * N + x, x * 100_000, y * 100_000) for y in range(N) for x in range(N)]


def definition(number, name):
    version = VERSIONS[number]
    return [
        (s, [shown(s, t, version["added"]) for t in s["hidden"]], version["grown"]) for s in version["queries"][name]
    ]


def judge_watcher(watcher, history):
    results, start, floors, old_state, game, saved = {}, {}, {}, None, 0, {}
    restored = {m["index"] for m in watcher.record if m["type"] == "restore"}
    defined = {}  # For each subscription, the game of its snapshot.

    def aim(id, state):
        name, args, _ = watcher.subscriptions[id]
        return [Aim(s, args, VERSIONS[game]["added"], state) for s in VERSIONS[game]["queries"][name]]

    def selects(id: int) -> list[frames.Select]:
        name, args, _ = watcher.subscriptions[id]
        by_table = lambda rows: {t: {id: c for id, c in rows.items() if id[0] == t} for t in TABLES}
        return [
            lambda rows, s=s: Aim(s, args, VERSIONS[game]["added"], by_table(rows)).for_frames()
            for s in VERSIONS[game]["queries"][name]
        ]

    result_of = lambda aims: {id: a.project(id, row) for a in aims for id, row in a.rows}
    differences = lambda got, wanted: [
        (id, got.get(id), wanted.get(id)) for id in {*got, *wanted} if got.get(id) != wanted.get(id)
    ][:3]
    about = lambda id: (
        source_of(watcher.subscriptions[id][0], VERSIONS[game]["queries"][watcher.subscriptions[id][0]]),
        watcher.subscriptions[id][1],
    )
    has_failed = False
    for index, m in enumerate(watcher.record):
        if m["type"] == "game":
            game = m["number"]
        elif m["type"] == "restore":
            results, start, floors, old_state, defined = saved[m["index"]]
            results, defined = {id: dict(rows) for id, rows in results.items()}, dict(defined)
            start = start if results else {}
        elif m["type"] == "subscription_failed":
            results.pop(m["id"], None)
            has_failed = True
        if m["type"] != "frame":
            continue
        stats["frames"] += 1
        frontier = {int(s): p for s, p in m["frontier"].items()}
        end = {**frontier, **{int(s): p for s, p in m["left"].items()}}
        require(all(p <= history.end[s] for s, p in end.items()), "the log ends before a frame does")
        if any(p < floors.get(s, 0) for s, p in end.items()):
            bad("S1 a position went back", floors, end, m["reset"])
        redefined = {
            id
            for id in results
            for n in [watcher.subscriptions[id][0]]
            for later in range(defined[id], game + 1)
            if definition(defined[id], n) != definition(later, n)
        }
        if not m["reset"] and watcher.key % 2 == 1:
            for id in redefined & {s["subscription"] for s in m["sections"] if s["fresh"]}:
                stats["results replaced alone"] += 1
                del results[id]
        if m["reset"]:
            stats["reset " + m["reset"]] += 1
            missed = [history.times[s][p + 1] for s, p in start.items() if p < history.end[s]]
            if m["reset"] == "expired" and m["heard"] - min(missed, default=1e18) < M.retention:
                bad("S6 expired early", m["heard"] - min(missed, default=0), start, [about(id) for id in results])
            elif m["reset"] != "expired" and not (
                redefined or has_failed or game > min(defined.values(), default=0) and not results
            ):
                bad("S6 cut for nothing", m["reset"], [about(id) for id in results])
            results, start = {}, {}
        if results and not set(start) <= set(end):
            bad("S1 the end lacks a shard", start, end)
        state, sections = history.true_state(frontier), {s["subscription"]: s for s in m["sections"]}
        span = frames.Frame(history.logs, flat(old_state or {}), start, {**start, **end})
        for what in frames.unevenness(history.logs, end):
            bad("R2 a frame ends at several timestamps", what, index)
        for id in m["ended"]:
            results.pop(id, None)
        for id in {*results, *sections}:
            section, where = sections.get(id, dict(fresh=False, ops=[])), (about(id), start, end, index)
            if section["fresh"] == (id in results):
                bad("a section is wrongly fresh or not", id, where)
                continue
            rows, got, owed, new_aims = results.setdefault(id, {}), [], {}, aim(id, state)
            if section["fresh"]:
                defined[id] = game
                answered = watcher.subscriptions[id][2].items()
                is_shared = new_aims[0].select["kind"] == "shared"
                if any(frontier.get(int(s), p) < p for s, p in answered if is_shared == (int(s) == SHARED_SHARD)):
                    bad("S5", dict(answered), where)
            else:
                for changes, unread in map(span.owed, selects(id)):
                    owed |= changes
                    if unread:
                        bad("S2 a shard was not read", unread, where)
            for what in span.disorder(section["ops"]):
                bad("S1 out of order", what, where)
            for op in section["ops"]:
                kind, row = op["op"], (op["table"], op["key"])
                cells = {c: cell(op["row"], c) for c in op.get("row", {}) if c != "id"}
                stats[kind] += 1
                if kind != "event" and (kind in ("insert", "enter")) == (row in rows):
                    bad("S3", op, where)
                if kind == "update" and {**rows.get(row, {}), **cells} == rows.get(row):
                    continue  # From 0 to -0, or from no value to the default.
                old = rows.get(row)
                if kind in ("remove", "leave"):
                    rows.pop(row, None)
                elif kind != "event":
                    rows[row] = cells = {**rows.get(row, {}), **cells} if kind == "update" else cells
                if kind == "leave" and not section["fresh"]:
                    a = next(a for a in new_aims if row[0] in a.select["hidden"])
                    read = (c for _, changes in span.transactions for c in changes if c.id in a.rows_read)
                    is_steady = all(names(c.before and c.before.new) == names(c.new) for c in read)
                    if a.count is None and (a.owner or a.keys) and is_steady:
                        bad("R4", op, where)
                if "shard" in op:
                    change = frames.Change(kind, old, None if kind == "remove" else cells)
                    got.append(((op["shard"], op["position"], row), change))
            for flaw, _, what in frames.differences(owed, got):
                bad(f"S2 {flaw}", what, where)
            if rows != (wanted := result_of(new_aims)):
                bad("R1", differences(rows, wanted), where)
                results[id] = wanted
            for a in new_aims:
                if not set(a.zones) <= set(frontier) or not all(
                    history.knows_where(row, state, frontier) for row in a.anchors
                ):
                    bad("R2 the frontier lacks a shard", a.zones, a.anchors, frontier, where)
        start, floors, old_state, has_failed = frontier, {**floors, **end}, state, False
        if index in restored:
            saved[index] = (
                {id: dict(rows) for id, rows in results.items()},
                start,
                floors,
                state,
                dict(defined),
            )
    final = history.true_state(history.end)
    if watcher.stalled:
        bad("L1 still stalled", watcher.stalled)
    for id in watcher.wanted:
        if id not in results:
            bad("L1 never answered", about(id), [about(other) for other in watcher.wanted])
        elif results[id] != (wanted := result_of(aim(id, final))):
            bad("L1 never caught up", differences(results[id], wanted), about(id), start, history.end)


def check():
    print(
        f"seed {SEED}:",
        " ".join(f"{name}={json.dumps(value, separators=(',', ':'))}" for name, value in MIX.items()),
        flush=True,
    )
    flags = [
        "--threads",
        str(M.threads),
        "--shortest-tick",
        str(M.tick),
        "--redirects",
        "off",
        "--steer",
        "on" if M.steer else "off",
    ]
    with Stage() as stage:
        world = World(stage, nodes=M.nodes).found(game_source(0), zones=f"{N}x{N}", founding=["--retention", M.retention])
        for _ in range(M.gateways):
            world.serve("gateway", stage.ports.pop(0), ("secret", "admin-token", "jwt-secret"), *flags)
        require(eventually(lambda: all(map(is_ready, world.gateways)), 30), "the gateways are not ready")
        env = stage.env | world.environment("admin-token")
        with open(world.stage.folder / "log.json", "w") as log:
            follower = subprocess.Popen(
                [world.binary, "log", "-f", *map(str, range(SHARED_SHARD + 1))], env=env, stdout=log
            )
        try:
            watchers = play(world)
        finally:
            has_followed = follower.poll() is None
            follower.kill()
            follower.wait()
        if deaths := world.deaths():
            require("exit" not in M.unjudged or "panicked" in str(deaths), f"a server exited: {deaths}")
            return False, f"a server died: {deaths}"
        require(has_followed, "`zonedb log` stopped")
        lines = (stage.folder / "log.json").read_text().split("\n")[:-1]
        history = History(lines, lambda key: frames.home_zone(key, N * N))
    stats["transactions"] = sum(history.end.values())
    for watcher in watchers:
        judge_watcher(watcher, history)
    print(dict(stats + forms_read))
    for kind, details in examples.items():
        print(f"  {kind}: {str(details)[: int(os.environ.get('FUZZ_DETAIL', 1800))]}")
    require(stats["frames"], "no frame came")
    return not problems, f"seed {SEED}, {stats['frames']} frames, {dict(problems) or 'all as the model says'}"


judge(check)
