#!/usr/bin/env python3
"""The same rows, loaded under another file name, are created again if they have no keys.

--control: the second file has the first one's name.
"""

from launcher import Stage, judge, require
from studio import CONTROL, HEAD, small_world

GAME = HEAD + "export const rock = table({ id: t.key(), at: t.position() });"
ROW = '{"table": "rock", "row": {"at": {"x": 5, "y": 5}}}\n'


def check():
    with Stage() as stage:
        world = small_world(stage, GAME)
        for name in "rocks.jsonl", "rocks.jsonl" if CONTROL else "rocks (1).jsonl":
            stage.write(name, ROW)
            world.tool("load", name)
        count = len(world.rows("rock"))
        require(count, "nothing was loaded")
        return count == 1, f"the world has {count} rocks"


judge(check)
