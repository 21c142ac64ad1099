#!/usr/bin/env python3
"""`zonedb test` counts the exception of a run that was given up because its index was still being built."""

import os
import subprocess
import tempfile
from pathlib import Path

from rig import require, run
from rig_world import World

GAME = """
import { call, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const rock = table({ id: t.key(), at: t.position(), name: t.string().indexed(), ore: t.u32() });
export const mine = call(player, { name: t.string() }, (ctx, { name }) => ctx.find(rock, "name", name)[0].ore);
"""
TEST = """
import { assert, test } from "zonedb/test";
test("a rock is found by its name", { zones: [1, 1] }, async (world) => {
  world.load("rock", Array.from({ length: COUNT }, (_, ore) => ({ at: { x: 5, y: 5 }, name: "r" + ore, ore })));
  const ada = await world.connect(1);
  assert.equal((await ada.call("mine", { name: "r7" })).value, 7);
});
"""


def probe(control):
    count = 1000 if control else 20000
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "index.ts").write_text(GAME)
        Path(folder, "index.test.ts").write_text(TEST.replace("COUNT", str(count)))
        done = subprocess.run(
            [os.environ["ZONEDB"], "test"],
            cwd=folder,
            check=False,
            text=True,
            timeout=100,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
    with World(GAME, columns=1, rows=1) as world:
        world.load("rock", [{"at": {"x": 5, "y": 5}, "name": f"r{ore}", "ore": ore} for ore in range(count)])
        require(
            world.connect(1).must("mine", name="r7") == 7 and "failed" not in world.nodes[0].log(),
            "the call fails on a cluster too",
        )
    said = " ".join(done.stdout.split())
    return (
        done.returncode == 0,
        f"with {count} rows the call commits on a cluster with no error, and `zonedb test` says: {said}",
    )


run(probe)
