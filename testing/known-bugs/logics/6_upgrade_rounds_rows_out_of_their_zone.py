#!/usr/bin/env python3
"""After the upgrade, and before `finalize`, a published game's rows leave the zone in which it keeps them.

The last release promised to round to "the nearest multiple in the same zone". The game keeps its boss a millimetre inside
`ctx.zone`, and makes another if the zone has none. The new release rounds it over the border, so bosses multiply.

--control: the nodes are restarted with the last release.
"""

import time

from launcher import Stage, judge
from world_kit import CONTROL, World, last_release

GAME = """
import { everyZone, t, table } from "zonedb";
export const boss = table({ id: t.key(), at: t.position().precision(0.01) });
export const roam = everyZone(100, (ctx) => {
  const [it] = ctx.all(boss);
  if (!it) return void ctx.insert(boss, { at: ctx.zone.centre });
  ctx.update(boss, it.id, { at: { x: Math.min(it.at.x + 20, ctx.zone.max.x - 0.001), y: it.at.y } });
});
"""


def check():
    with Stage() as stage:
        world = World(stage)
        world.binary = last_release()
        world.found(GAME, zones="2x1")
        time.sleep(3)
        [before] = world.export("boss")
        world.roll(last_release() if CONTROL else stage.binary)
        time.sleep(3)
        [after] = world.export("boss")
        return len(before) == len(after), f"two zones had {len(before)} bosses before the restarts, and have {len(after)}"


judge(check)
