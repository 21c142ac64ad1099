#!/usr/bin/env python3
"""A gateway is paused while a publish opens a call and a query to another role. It refuses both as unauthorized afterwards.

--control: the gateway is not paused.
"""

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, Client, World, in_background

GAME = """
import { call, query, t, table } from "zonedb";
export const player = table({ id: t.key() });
export const heal = call(player, {}, () => {}).requires(ROLES);
export const me = query({}, (q) => q.from(player).keys(q.caller)).requires(ROLES);
"""


def check() -> tuple[bool, str]:
    with Stage() as stage:
        world = World(stage).found(GAME.replace("ROLES", '"admin"'), zones="1x1")
        port = world.gateway()
        client = Client(world, port, 1)  # It has the role `gm`.
        if not CONTROL:
            in_background(world.pause, port, 5)
        require(*world.publish(GAME.replace("ROLES", '"admin", "gm"')))
        client.say(type="subscribe", id=1, query="me", args={})
        answer = client.call("heal")
        require(eventually(lambda: 1 in client.results or client.notes, 20), "the subscription got no answer")
        said = [answer, *client.notes]
        return all(it.get("error", {}).get("code") != "unauthorized" for it in said), f"the client got {said}"


judge(check)
