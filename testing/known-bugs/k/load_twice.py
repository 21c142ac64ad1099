#!/usr/bin/env python3
"""The same rows, loaded twice from standard input, are created again if they have no keys.

--control: both loads have one name.
"""

import subprocess

from launcher import Stage, judge, require
from studio import CONTROL, HEAD, small_world

GAME = HEAD + "export const rock = table({ id: t.key(), at: t.position() });"
ROW = '{"table": "rock", "row": {"at": {"x": 5, "y": 5}}}\n'


def check():
    with Stage() as stage:
        world = small_world(stage, GAME)
        for _ in range(2):
            command = [world.binary, "load", "-", *(["--job", "rocks"] if CONTROL else [])]
            subprocess.run(command, input=ROW, text=True, env=world.environment("admin-token"), check=False)
        count = len(world.rows("rock"))
        require(count, "nothing was loaded")
        return count == 1, f"the world has {count} rocks"


judge(check)
