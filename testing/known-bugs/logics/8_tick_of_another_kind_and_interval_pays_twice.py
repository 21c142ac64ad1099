#!/usr/bin/env python3
"""A tick pays twice in one period if a publish changes both its kind and its interval. Either change alone is guarded.

--zone: a daily `everyZone` becomes an hourly `everyRow`, and not the other way round.
--control: only the interval changes.
"""

import sys

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, everyRow, everyZone, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), paid: t.list(t.u32()).default([]) });
export const join = call(player, {}, (ctx) => void ctx.insert(player, { id: ctx.key, at: { x: 1, y: 1 } }));
export const hours = call(player, {}, (ctx) => ctx.get(player, ctx.key).paid);
const HOUR = 3600000;
const pay = (ctx, { id, paid }) => ctx.update(player, id, { paid: [...paid, Math.floor(ctx.now / HOUR)] });
"""
TICKS = ["everyRow(player, %d * HOUR, pay)", "everyZone(%d * HOUR, (ctx) => ctx.all(player).forEach((row) => pay(ctx, row)))"]
FIRST, SECOND = reversed(TICKS) if "--zone" in sys.argv else TICKS


def check():
    with Stage() as stage:
        world = World(stage).found(GAME)
        player = Client(world, world.gateway(), 1)
        player.must("join")
        require(*world.publish(f"{GAME}export const wage = {FIRST % 24};"))
        require(eventually(lambda: player.must("hours"), 20), "the tick does not run")
        done, said = world.publish(f"{GAME}export const wage = {(FIRST if CONTROL else SECOND) % 1};")
        if not done:
            require(not CONTROL and "`wage`" in said, said)
            return True, f"the publish is refused: {said.strip()}"
        eventually(lambda: len(player.must("hours")) > 1, 5)
        hours = player.must("hours")
        return len(hours) == len(set(hours)), f"the player is paid in the hours {hours}"


judge(check)
