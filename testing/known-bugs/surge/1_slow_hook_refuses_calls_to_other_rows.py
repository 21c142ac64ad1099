#!/usr/bin/env python3
"""After a publish that only adds a comment, cheap calls to other rows are refused if `onAdmit` takes some milliseconds.

--control: nothing is published.
"""

import collections
import time

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, onAdmit, t, table } from "zonedb";
export const player = table({ id: t.key() });
export const guild = table({ id: t.key() });
export const poke = call(guild, { id: t.key() }, () => {}).addressedTo("id");
export const door = onAdmit(player, (ctx) => {
  for (let turn = 0; turn < 600000; turn++);
});
"""


def check() -> tuple[bool, str]:
    with Stage() as stage:
        world = World(stage).found(GAME, zones="1x1")
        port = world.gateway()
        callers = [Client(world, port, key) for key in range(1, 301)][::2]
        time.sleep(3)
        if not CONTROL:
            require(*world.publish(GAME + "// A comment."))
        for _ in range(12):
            for client in callers:
                client.start("poke", id=client.key)
            time.sleep(0.5)
        eventually(lambda: all(len(client.answers) == 12 for client in callers), 30)
        answers = [answer for client in callers for answer in client.answers.values()]
        outcomes = collections.Counter(answer["outcome"] for answer in answers)
        example = next((answer for answer in answers if answer["outcome"] != "committed"), "")
        return not example, f"{dict(outcomes)} {example}"


judge(check)
