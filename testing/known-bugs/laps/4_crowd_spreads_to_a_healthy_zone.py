#!/usr/bin/env python3
"""What a zone holds back for a crowded neighbour counts as its own crowd, so it refuses and returns its bystanders' work.

Players in the middle zone send 7 MB each to a slow handler in the west. Nothing slow runs in the middle zone. A bystander
there then sends 360 kB to the east: by a call, by a request's handler and by a timer. Each node takes about 2 GB of memory.

--control: only 50 players send, which crowds the west alone.
"""

import time

from launcher import Stage, eventually, judge
from world_kit import CONTROL, Client, World

GAME = """
import { call, handler, request, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), n: t.u32().default(0) });
const send = (ctx, to, taker, count) => { for (let i = 0; i < count; i++) ctx.send(player, to, taker, { s: "x".repeat(60000) }); };
export const join = call(player, { x: t.u16() }, (ctx, { x }) => void ctx.insert(player, { id: ctx.key, at: { x, y: 5 } }));
export const slow = handler({ s: t.string() }, () => { let x = 0; for (let i = 0; i < 600000; i++) x += i % 7; });
export const quick = handler({ s: t.string() }, () => {});
export const flood = call(player, {}, (ctx) => send(ctx, 1, slow, 120));
export const post = call(player, {}, (ctx) => send(ctx, 3, quick, 6));
export const order = call(player, {}, (ctx) => ctx.ask(player, ctx.key, serve));
export const serve = request({}, (ctx) => send(ctx, 3, quick, 6));
export const plan = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, ring, 0, {}));
export const ring = handler({}, (ctx) => { send(ctx, 3, quick, 6); ctx.update(player, ctx.key, { n: 1 }); });
export const rings = call(player, {}, (ctx) => ctx.get(player, ctx.key).n);
"""


def check():
    with Stage() as stage:
        world = World(stage).found(GAME, zones="3x1")
        port = world.gateway()
        west, bystander, east, *crowd = (Client(world, port, key) for key in range(1, 54 if CONTROL else 94))
        for client in west, bystander, east, *crowd:
            client.must("join", x={west: 50, east: 250}.get(client, 150))
        sent = 0
        for client in crowd:
            if not eventually(lambda: client.call("flood")["outcome"] == "committed", 4):  # noqa: B023
                break
            sent += 1
        time.sleep(3)
        called, asked = bystander.call("post"), bystander.call("order")
        bystander.must("plan")
        has_rung = eventually(lambda: bystander.must("rings"), 20)
        held = called["outcome"] == asked["outcome"] == "committed" and has_rung
        return held, f"after {sent} players had sent, the timer fired within 20 s: {has_rung}; call: {called}; request: {asked}"


judge(check)
