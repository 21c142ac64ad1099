#!/usr/bin/env python3
"""clients-323: `zonedb test` passes a test whose `world.until` begins after its end and never comes true.

The test lacks an `await`, so it must fail. Control: it has the `await`.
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
test("probe", async (world) => {
  const ada = await world.connect(1);
  %s ada.call("wave").then(() => world.until(() => false));
});
""" % ("await" if CONTROL else "")


def check():
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "index.ts").write_text(GAME)
        Path(folder, "game.test.ts").write_text('import { assert, test } from "zonedb/test";' + TEST)
        binary = os.environ.get("ZONEDB", "target/release/zonedb")
        ran = subprocess.run([binary, "test", folder], capture_output=True, text=True, timeout=60)
    said = " ".join((ran.stdout + ran.stderr).split())
    require("probe" in said, f"the test did not run: {said}")
    return ran.returncode != 0, said


judge(check)
