#!/usr/bin/env python3
"""A game that ran well on the last release stops for good after the upgrade, with no publish.

Each monster's tick asks its target to take a hit. The target dodges half of them with `ctx.reject`, and there is nothing to
undo, so the request has no `.returned()`. Each dodge is now a dead letter. At 64 MiB of them, every `ctx.ask` fails.

--control: the nodes are restarted with the last release.
"""

import time

from launcher import Stage, judge, now, require
from world_kit import CONTROL, Client, World, last_release

GAME = """
import { call, everyRow, request, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), hits: t.u32().default(0) });
export const monster = table({ id: t.key(), at: t.position() });
export const hit = request({}, (ctx) => {
  if (ctx.random() < 0.5) ctx.reject("dodged");
  ctx.update(player, ctx.key, { hits: ctx.get(player, ctx.key).hits + 1 });
});
export const attack = everyRow(monster, 100, (ctx) => void ctx.ask(player, 1, hit));
export const join = call(player, {}, (ctx) => {
  ctx.insert(player, { id: ctx.key, at: { x: 1, y: 1 } });
  for (let n = 0; n < 1000; n++) ctx.insert(monster, { at: { x: 2, y: 2 } });
});
export const hits = call(player, {}, (ctx) => ctx.get(player, ctx.key).hits);
"""


def check():
    with Stage() as stage:
        world = World(stage)
        world.binary = last_release()
        player = Client(world, world.found(GAME, zones="1x1").gateway(), 1)
        player.must("join")

        def rate():
            before = player.must("hits")
            time.sleep(5)
            return (player.must("hits") - before) // 5

        require(before := rate(), "the game does not run")
        world.roll(last_release() if CONTROL else stage.binary)
        began = now()
        while (after := rate()) and now() < began + 120:
            pass
        took, after = now() - began, after or rate()
        said = [line.strip() for line in world.tool("status")[1].splitlines() if "dead letter" in line]
        return after > 0, f"{before} hits a second before the restarts, and {after} at {took:.0f} s after them. {said}"


judge(check)
