#!/usr/bin/env python3
"""A JSON client that leaves out `settled_below`, as the protocol allows, is refused once its results add up to 4 MiB.

It waits for each answer, and never sends a call twice. With --control it sends `settled_below`.
"""

import time

from door import CONTROL, Client
from launcher import Stage, World, judge, require

GAME = """
import { call, t, table } from "zonedb";
export const player = table({ id: t.key() });
export const join = call(player, {}, (ctx) => void ctx.insert(player, { id: ctx.key }));
export const report = call(player, {}, () => "x".repeat(5000));
export const wave = call(player, {}, () => {});
"""


def check():
    with Stage() as stage:
        client = Client(World(stage).found(GAME).gateway())

        def call(name):
            client.number += 1
            client.say(type="call", number=client.number, name=name, settled_below=client.number if CONTROL else None)
            answer = client.wait(lambda it: it.get("number") == client.number)
            require(answer, "no answer came")
            return answer.get("error", answer["outcome"])

        require(call("join") == "committed", "the player cannot join")
        for count in range(1000):
            if (answer := call("report")) != "committed":
                time.sleep(15)
                return False, f"after {count} calls: {answer}. A call without a result, 15 s later: {call('wave')}"
        return True, "1,000 calls committed"


judge(check)
