#!/usr/bin/env python3
"""A call commits. Two of three nodes are killed, and the same session sends the call again, as if its answer was lost.

C5 says that it gets its first answer, whatever has failed. It is refused, which a library reports as unknown, although
the surviving replica has the outcome. This is calls-430.

With --control no node is killed.
"""

import time

from kit import CONTROL, GAME, Client, centre
from launcher import Stage, World, eventually, judge, require


def check():
    with Stage() as stage:
        world = World(stage).found(GAME)
        gateway = world.gateway()
        first = Client(world, gateway, 1, session=7, connection=1)
        call = {"type": "call", "number": 1, "name": "join", "args": {"at": centre(0)}, "settled_below": 1}
        call["born"] = first.messages("welcome")[0]["time"]
        first.say(**call)
        require(eventually(lambda: first.answers.get(1, {}).get("outcome") == "committed", 30), "the call does not commit")
        second = Client(world, gateway, 1, session=7, connection=2)
        time.sleep(1)
        dead = [] if CONTROL else world.nodes[:2]
        world.kill(*dead)
        second.say(**call)
        eventually(lambda: 1 in second.answers, 6)
        for port in dead:
            world.restart(port)
        require(eventually(lambda: 1 in second.answers, 60), "the resent call gets no answer")
        return second.answers[1] == first.answers[1], f"the call was {first.answers[1]}, and its resend {second.answers[1]}"


judge(check)
