#!/usr/bin/env python3
"""A row whose lap takes over a second never stays, so only luck lets its messages catch it.

A patrol goes round 40 zones, and leaves each at once by a timer. Syncs take 50 ms. Another player sends it ten messages.
--control: it goes round three zones, so that its lap is shorter than `LAP_MAX`.
"""

import time

from launcher import Stage, eventually, judge, now, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, handler, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), steps: t.u32().default(0), hits: t.u32().default(0) });
export const join = call(player, { x: t.u16() }, (ctx, { x }) => void ctx.insert(player, { id: ctx.key, at: { x, y: 5 } }));
export const start = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, walk, 0, {}));
export const walk = handler({}, (ctx) => {
  const { at, steps } = ctx.get(player, ctx.key);
  ctx.setTimer(player, ctx.key, walk, 0, {});
  ctx.update(player, ctx.key, { steps: steps + 1, at: { x: (at.x + 100) % (RING * 100), y: 5 } });
});
export const mail = call(player, {}, (ctx) => ctx.send(player, 1, hit, {}));
export const hit = handler({}, (ctx) => ctx.update(player, ctx.key, { hits: ctx.get(player, ctx.key).hits + 1 }));
export const patrol = query({}, (q) => q.from(player).keys([1]));
"""
RING = 3 if CONTROL else 40


def check():
    with Stage() as stage:
        world = World(stage).found(GAME.replace("RING", str(RING)), zones="40x1")
        port = world.gateway()
        patrol, sender = Client(world, port, 1), Client(world, port, 2)
        patrol.must("join", x=50)
        sender.must("join", x=50)
        for node in world.nodes:
            world.fault(node, "slow_disk 50")
        sender.subscribe(1, "patrol")
        patrol.must("start")
        began = now()
        for _ in range(10):
            time.sleep(0.3)
            sender.must("mail")
        row = lambda: sender.results[1]["player", 1]
        sent = now()
        eventually(lambda: row()["hits"] == 10, 60)
        waited, steps, hits = now() - sent, row()["steps"], row()["hits"]
        require(steps > 3 * RING, f"the patrol has made only {steps} steps")
        lap = (now() - began) * RING / steps
        # A stay would begin after three laps, and last for one.
        return hits == 10 and waited < 4 * lap + 3, f"{hits} of 10 messages have run after {waited:.0f} s, at {lap:.2f} s a lap"


judge(check)
