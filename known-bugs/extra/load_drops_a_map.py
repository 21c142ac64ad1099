#!/usr/bin/env python3
"""clients-324: `world.load` takes a `Map` for an empty struct, and loads the defaults without a word.

It must refuse the row or keep its values. Control: the struct is a plain object.
"""

import os
import subprocess
import tempfile
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "queries"))
from scene import CONTROL, judge, require

GAME = """
import { call, t, table } from "zonedb";
export const player = table({ id: t.key(), stats: t.struct({ hp: t.u8().default(1) }) });
export const wave = call(player, {}, () => {});
"""
TEST = """
test("probe", (world) => {
  try { world.load("player", [{ id: 1, stats: %s }]); } catch { return; }
  assert.equal(world.row("player", 1).stats.hp, 5);
});
""" % ("{ hp: 5 }" if CONTROL else "new Map([[`hp`, 5]])")


def check():
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "index.ts").write_text(GAME)
        Path(folder, "game.test.ts").write_text('import { assert, test } from "zonedb/test";' + TEST)
        binary = os.environ.get("ZONEDB", "target/release/zonedb")
        ran = subprocess.run([binary, "test", folder], capture_output=True, text=True, timeout=60)
    said = " ".join((ran.stdout + ran.stderr).split())
    require("probe" in said, f"the test did not run: {said}")
    return ran.returncode == 0, said


judge(check)
