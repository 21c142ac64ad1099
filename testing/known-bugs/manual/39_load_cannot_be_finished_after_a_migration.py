#!/usr/bin/env python3
"""The same file under the same name is refused as "other rows" once a publish has migrated its table.

So a load that such a publish has interrupted cannot be finished. --control leaves the migration out.
"""

import sys

from launcher import Stage, judge, require
from scenes.stage import World

GAME = """import { migrate, t, table } from "zonedb";
export const tree = table({ id: t.key(), height: t.u32() });
"""
MIGRATION = "export const grow = migrate(tree, (old) => ({ height: old.height + 1 }));"


def check():
    with Stage() as stage:
        world = World(stage).found(GAME)
        stage.write("trees.ndjson", '{"table": "tree", "row": {"height": 3}}\n' * 20)
        world.must("load", "trees.ndjson")
        require(*world.publish(GAME + ("// Unchanged." if "--control" in sys.argv else MIGRATION)))
        return world.tool("load", "trees.ndjson")


judge(check)
