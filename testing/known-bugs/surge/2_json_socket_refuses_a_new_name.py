#!/usr/bin/env python3
"""A gateway is paused during a publish. A JSON call that the publish has added is refused as an unknown name.

--control: the gateway is not paused.
"""

from launcher import Stage, judge, require
from world_kit import CONTROL, Client, World, in_background

GAME = """
import { call, t, table } from "zonedb";
export const player = table({ id: t.key() });
export const old = call(player, {}, () => {});
"""


def check() -> tuple[bool, str]:
    with Stage() as stage:
        world = World(stage).found(GAME, zones="1x1")
        port = world.gateway()
        client = Client(world, port, 1)
        client.must("old")
        if not CONTROL:
            in_background(world.pause, port, 5)
        require(*world.publish(GAME + "export const fresh = call(player, {}, () => {});"))
        answer = client.call("fresh")
        return answer.get("error", {}).get("code") != "unknown_name", f"the new call got {answer}"


judge(check)
