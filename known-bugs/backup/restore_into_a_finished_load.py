#!/usr/bin/env python3
"""A load finishes, the world is restored to a moment in the middle of it, and the same command is run again.

Promise: a load that is run again "creates just the rows that are missing", also in a restored world (docs/operations.md,
Start). A row that is in the way holds the load in its middle until the backup has that moment, so nothing depends on timing.
Control: the load does not finish before the restore.
"""

from stage import CONTROL, Client, World, kill, main, require, said

GAME = """
export const tree = table({ id: t.key(), at: t.position() });
export const fell = call(tree, {}, (ctx) => ctx.delete(tree, ctx.key));
"""
TREE, LAST = ("tree", {"at": {"x": 1, "y": 1}}), ("tree", {"id": 7, "at": {"x": 1, "y": 1}})
ROWS = [TREE] * 1000 + [LAST]  # The last is in a part of its own.


def clear_the_way_and_load(world):
    Client(world.gateway(), 7, True).must("fell")
    return world.run("load", "trees.jsonl")


def scene(stage):
    old = World(stage, nodes=1).found(GAME, "1x1", "--replicas", 1)
    agent = old.back_up("store")
    old.must("load", stage.write_rows("in-the-way.jsonl", [LAST]))
    require("exists already" in said(old.run("load", stage.write_rows("trees.jsonl", ROWS))), "the load did not stop")
    old.wait_backed_up()
    kill(agent)
    require(CONTROL or clear_the_way_and_load(old).returncode == 0, "the load did not finish")
    old.stop()

    new = World(stage, nodes=1)
    new.must("restore", "--from", "store", "--replicas", 1)
    new.wait_whole()
    again = clear_the_way_and_load(new)
    count = len(new.rows("tree"))
    return count == len(ROWS), f"a file of {len(ROWS)} rows has made {count}: {said(again)}"


main(scene)
