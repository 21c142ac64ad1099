#!/usr/bin/env python3
"""A new world takes an export in which a name has had another meaning, but refuses the same job once it has been restored.

--control: the name has had no other meaning.
"""

import sys

from launcher import Stage, judge, require
from scenes.stage import World

BARE = 'import { t, table } from "zonedb"; export const chest = table({ id: t.key(), });'
GAME = BARE.replace(", }", ", gold: t.u32().default(0) }")


def check():
    with Stage() as stage:
        old = World(stage, "old").found(GAME)
        if "--control" not in sys.argv:
            require(*old.publish(BARE, "--drop", "chest.gold"))
            require(*old.publish(GAME))
        stage.write("chest.csv", "id,gold\n1,500\n")
        old.must("load", "chest.csv")
        old.must("export", "moved")
        new = World(stage, "new").found(GAME)
        new.must("load", "moved/chest.jsonl")
        new.back_up()
        done, said = World(stage, "restored").restore("--from", "backup").tool("load", "moved/chest.jsonl")
        return done, " ".join(said.split())


judge(check)
