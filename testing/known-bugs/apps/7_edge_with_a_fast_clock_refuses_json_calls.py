#!/usr/bin/env python3
"""An edge whose clock is two minutes ahead gets every call refused that a JSON client sends without `born`.

Only that process's clock is changed, by its testing switch. With --control it is right.
"""

import time

from door import CONTROL, Client
from launcher import Stage, World, judge, require

GAME = """
import { call, t, table } from "zonedb";
export const player = table({ id: t.key() });
export const wave = call(player, {}, () => {});
"""


def check():
    with Stage() as stage:
        world = World(stage).found(GAME)
        world.gateway()
        edge, answers = world.edge(), []
        if not CONTROL:
            world.fault(edge, "clock_ahead 120000")
        for _ in range(6):
            time.sleep(5)
            client = Client(edge)
            require(client.is_welcome, f"no welcome: {client.first}")
            client.number = 1
            client.say(type="call", number=1, name="wave", born=client.first["time"])
            require(client.wait(lambda it: it.get("outcome") == "committed"), "a call with `born` fails too")
            answers.append(client.call("wave"))
        refused = [answer.get("error") for answer in answers if answer["outcome"] != "committed"]
        return not refused, f"{len(refused)} of 6 new connections in 30 s had such a call refused: {refused[-1:]}"


judge(check)
