#!/usr/bin/env python3
"""backup-747: an agent that was paused for longer than `--keep` writes into the expired part of the log, and reports those moments.

Control: the pause is short, so the segment that the agent writes next has not expired.
"""

import json
import sys
import time

sys.dont_write_bytecode = True
from stage import CONTROL, World, freeze, kill, main, require, thaw

FLAGS = "--keep", "4s", "--snapshot-every", "3s"


def scene(stage):
    world = World(stage).found("export const player = table({ id: t.key() });")
    first = world.back_up("backup", *FLAGS)
    world.wait_backed_up()
    freeze(first)
    second = world.back_up("backup", *FLAGS)
    time.sleep(3 if CONTROL else 45)
    thaw(first)
    time.sleep(2)
    kill(second)
    time.sleep(15)
    said, verified = world.status()["backup"], stage.verify("backup")
    require(verified, "the backup does not verify")
    newest = verified["moments"][-1]
    return said["newest"] <= newest, f"status says {said}, and the newest moment in the store is {newest}"


main(scene)
