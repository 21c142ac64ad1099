#!/usr/bin/env python3
"""backup-601: a load that meets an existing row advises running it again "to load just the rest", which never loads the rest.

Control: the file has only the missing row.
"""

import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "queries"))
from scene import CONTROL, World, judge, require

GAME = """
import { t, table } from "zonedb";
export const player = table({ id: t.key() });
"""


def load(world, name, *keys):
    (world.folder / name).write_text("".join(json.dumps({"table": "player", "row": {"id": key}}) + "\n" for key in keys))
    join = ",".join(f"127.0.0.1:{port}" for port, words in world.started.items() if "node" in words)
    words = [world.binary, "load", name, "--join", join]
    return subprocess.run(words, cwd=world.folder, env=world.env, capture_output=True, text=True, timeout=90)


def check():
    with World(GAME, 1, 1) as world:
        require(load(world, "first.jsonl", 1).returncode == 0, "the first load fails")
        keys = (2,) if CONTROL else (1, 2)
        if "Run this again" not in load(world, "export.jsonl", *keys).stderr:
            return True, "the load does not advise running it again"
        again = load(world, "export.jsonl", *keys)
        return again.returncode == 0, f"run again as it advised, the load says: {again.stderr.strip()}"


judge(check)
