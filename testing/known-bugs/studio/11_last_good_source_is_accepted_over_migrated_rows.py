#!/usr/bin/env python3
"""The runbook says that publishing the last good source is refused if the bad version has migrated anything. Here the bad
version has turned gold into copper. The last good source is accepted without a word, and takes each copper for a gold.
In the control the bad version also renames the column, and the publish is refused.
"""

import json
import sys

from launcher import *
from scenes.stage import World

GAME = """import { migrate, t, table } from "zonedb";
export const player = table({ id: t.key(), %s });
"""


def check():
    good = GAME % "money: t.u32()"
    name, column = ("copper", 'copper: t.u32().was("money")') if "--control" in sys.argv else ("money", "money: t.u32()")
    bad = GAME % column + f"export const toCopper = migrate(player, (old) => ({{ {name}: old.money * 100 }}));\n"
    with Stage() as stage:
        runbook = Path(os.environ.get("PROJECT", "."), "docs/operating/restore.md").read_text()
        if "A publish that lacks one is refused" not in runbook:
            return True, "the runbook no longer promises a refusal"
        world = World(stage).found(good)
        stage.write("rows.jsonl", json.dumps({"table": "player", "row": {"id": 1, "money": 7}}))
        world.must("load", "rows.jsonl")
        require(*world.publish(bad))
        time.sleep(4)
        accepted, said = world.publish(good)
        return not accepted or "toCopper" in said, f"{said.strip()[:150]} The player who had 7 is {world.rows('player')[0]}"


judge(check)
