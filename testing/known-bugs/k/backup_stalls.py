#!/usr/bin/env python3
"""One zone without a writer stops the moments of the whole backup.

--control: no node is killed.
"""

import time

from launcher import Stage, eventually, judge
from scenes.stage import World
from studio import CONTROL, HEAD, has_moment_after

GAME = HEAD + "export const hero = table({ id: t.key(), at: t.position() });"


def check():
    with Stage() as stage:
        world = World(stage).found(GAME, zones="6x1", founding=("--replicas", 1))
        world.back_up()
        status = world.status()
        spare = next(node for node in status["nodes"] if node["id"] != status["directory"]["writer"])
        if not CONTROL:
            world.kill(int(spare["address"].split(":")[1]))
        stopped = time.time() + 2
        goes_on = eventually(lambda: has_moment_after(world, stopped), 20)
        return goes_on, f"the backup has {'a' if goes_on else 'no'} moment with the other zones' later play"


judge(check)
