#!/usr/bin/env python3
"""A repeating timer of a second or more logs a transaction for every run, although the run changes nothing.

--control: the interval is 999 ms.
"""

import time

from launcher import Stage, judge
from world_kit import CONTROL, Client, World

GAME = """
import { call, handler, t, table } from "zonedb";
export const plant = table({ id: t.key(), at: t.position() });
export const idle = handler({}, () => {});
export const sow = call(plant, { count: t.u32(), ms: t.u32() }, (ctx, { count, ms }) => {
  for (let n = 0; n < count; n++) ctx.setInterval(plant, ctx.insert(plant, { at: { x: 1, y: 1 } }), idle, ms);
});
"""


def check():
    with Stage() as stage:
        world = World(stage).found(GAME, zones="1x1")
        player = Client(world, world.gateway(), 1)
        first = player.call("sow", count=2000, ms=999 if CONTROL else 1000)["position"]
        time.sleep(5.5)
        logged = player.call("sow", count=1, ms=1000)["position"] - first
        return logged < 100, f"2,000 timers that do nothing have logged {logged} transactions in 5.5 s"


judge(check)
