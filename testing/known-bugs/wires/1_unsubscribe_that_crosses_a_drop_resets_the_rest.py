#!/usr/bin/env python3
"""With a library of release 0.3, an `Unsubscribe` crosses the drop of its result and that result's next snapshot.

The client's uplink stalls for about two seconds. It then reports a violation, and its other query misses events.
It needs Node 20 or later, and that release's binary in $ZONEDB_FF2859FF.

--control: the fault is the same, but the client does not unsubscribe.
"""

import re
import socket
import threading
import time

import door
from launcher import Stage, World, eventually, fetch, is_listening, judge, jwt, require
from world_kit import CONTROL, in_background, last_release

GAME = """
import { call, event, migrate, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const item = table({ id: t.key(), at: t.owner(player), count: t.u32() %s });
export const chat = event({ at: t.position(), n: t.u32() });
export const join = call(player, {}, (ctx) => {
  ctx.insert(player, { id: ctx.caller, at: { x: 5, y: 5 } });
  for (const count of [1, 2, 300]) ctx.insert(item, { at: { owner: ctx.caller }, count });
});
export const say = call(player, { n: t.u32() }, (ctx, { n }) => ctx.emit(chat, { at: { x: 5, y: 5 }, n }));
export const room = query({}, (q) => q.from(player, chat).inside({ x: 0, y: 0 }, { x: 50, y: 50 }));
export const bag = query({}, (q) => q.from(item).ownedBy(player, q.caller));
"""
WEIGHT = ", weight: t.u8().default(0)"
MIGRATION = "export const weigh = migrate(item, (row) => ({ weight: %s }));"
PROGRAM = """
import { connect } from "./client/index.js";
const db = await connect({ gateways: [process.argv[2]], token: process.argv[3] });
await db.call("join");
const [room, bag] = [db.subscribe("room"), db.subscribe("bag")];
await Promise.all([room.ready, bag.ready]);
for (const name of ["state", "reset", "violation"]) db.on(name, (it) => console.log(name, it.message ?? it));
room.on("event", (_, { n }) => console.log("chat", n));
bag.on("delete", () => console.log("dropped"));
process.stdin.on("data", () => bag.unsubscribe());
console.log("ready");
"""


class Proxy:
    """While `uplink` is clear, what clients send waits."""

    def __init__(self, port: int, to: int) -> None:
        self.uplink = threading.Event()
        self.uplink.set()
        in_background(self.accept, socket.create_server(("127.0.0.1", port)), to)

    def accept(self, server: socket.socket, to: int) -> None:
        while True:
            pair = server.accept()[0], socket.create_connection(("127.0.0.1", to))
            in_background(self.copy, *pair, True)
            in_background(self.copy, *reversed(pair), False)

    def copy(self, source: socket.socket, sink: socket.socket, is_up: bool) -> None:
        while data := source.recv(1 << 16):
            if is_up:
                self.uplink.wait()
            sink.sendall(data)


def small_world(stage: Stage, name: str, binary: str) -> World:
    world = World(stage, name, nodes=1)
    world.binary = binary
    world.start_nodes()
    require(eventually(lambda: all(map(is_listening, world.nodes)), 30), "the node does not listen")
    world.must("found", "--zones", "1x1", "--zone-size", 100, "--replicas", 1)
    require(*world.publish(GAME % ""))
    require(world.becomes_whole(), "the cluster does not become whole")
    return world


def download(stage: Stage, port: int, name: str = "index.js") -> None:
    if not (stage.folder / "client" / name).exists():
        stage.write(f"client/{name}", text := fetch(port, f"/zonedb/{name}")[1].decode())
        for imported in re.findall(r'from "\./([\w.-]+)"', text):
            download(stage, port, imported)


def check() -> tuple[bool, str]:
    with Stage() as stage:
        world = small_world(stage, "live", stage.binary)
        gateway = world.gateway()
        download(stage, small_world(stage, "old", last_release()).gateway())
        stage.write("package.json", '{ "type": "module" }')
        stage.write("main.js", PROGRAM)
        proxy, secret = Proxy(port := stage.ports.pop(0), gateway), world.secrets["jwt-secret"]
        words = "node", "--experimental-websocket", "main.js", f"ws://127.0.0.1:{port}", jwt(1, secret)
        client, talker = stage.spawn("client", words), door.Client(gateway, jwt(2, secret))

        def await_line(line: str) -> None:
            require(eventually(lambda: line in stage.said("client"), 20), f"no `{line}`: {stage.said('client')}")

        def talk() -> None:
            while not is_over.wait(0.005):
                said.append(talker.call("say", n=len(said))["outcome"])

        await_line("ready")
        said, is_over = [], threading.Event()
        talking = in_background(talk)
        # The migration fails for one row until it is corrected. That only stands for one that takes a few seconds.
        in_background(world.publish, GAME % WEIGHT + MIGRATION % "row.count")
        await_line("stalled")
        time.sleep(1)
        proxy.uplink.clear()
        began = time.time()
        require("dropped" not in stage.said("client"), "the result was dropped too soon")
        if not CONTROL:
            client.stdin.write(b"unsubscribe\n")
            client.stdin.flush()
        await_line("dropped")
        require(*world.publish(GAME % WEIGHT + MIGRATION % "1"))
        time.sleep(0.5)
        proxy.uplink.set()
        stalled_for = time.time() - began
        time.sleep(3)
        is_over.set()
        talking.join()
        time.sleep(2)
        require(set(said) == {"committed"}, f"{set(said)}")
        lines = stage.said("client").splitlines()
        missed = len(said) - sum(line.startswith("chat") for line in lines)
        news = [line for line in lines if line.startswith(("reset", "violation"))]
        seen = f"after an uplink stall of {stalled_for:.1f} s the client had {news}, and missed {missed} of {len(said)} events"
        return not news and not missed, seen


judge(check)
