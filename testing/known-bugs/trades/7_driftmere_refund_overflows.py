#!/usr/bin/env python3
"""In Driftmere, another player's gift of one coin makes a rich player's refund fail, and that gold vanishes.

Ann is loaded with a full purse. She gives all of it to a key that nobody has, and at the same moment Bo gives her a coin.
The refund no longer fits `t.u32()`, and becomes a dead letter. With --control Bo gives nothing.
"""

import time

from kit import CONTROL, PROJECT, answer, begin, export, load, one_line
from launcher import Stage, eventually, judge
from scenes.stage import World

FULL = 2**32 - 1


def check():
    with Stage() as stage:
        world = World(stage).found((PROJECT / "games/driftmere/index.ts").read_text())
        load(world, "player", [{"id": 1, "at": {"x": 5, "y": 5}, "gold": FULL}, {"id": 2, "at": {"x": 6, "y": 6}, "gold": 1000}])
        port = world.gateway()
        ann, bo = world.player(port, 1), world.player(port, 2)
        for nobody in range(1000, 1010):
            number = begin(ann, "give", to=nobody, amount=FULL)
            answer(bo, begin(bo, "give", to=1, amount=0 if CONTROL else 1)), answer(ann, number)
            time.sleep(0.3)
        missing = lambda: FULL + 1000 - sum(row["gold"] for row in export(world)["player"].values())
        held = eventually(lambda: not missing() or time.sleep(1), 10)
        return held, f"{missing()} gold is missing. Dead letters: {one_line(world.must('dead-letters'), 160) or 'none'}"


judge(check)
