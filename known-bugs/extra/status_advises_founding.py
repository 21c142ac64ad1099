#!/usr/bin/env python3
"""storage-600: when every node has lost its files, `zonedb status` says that no cluster was founded, and advises founding one.

Control: the nodes restart with their files.
"""

import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "queries"))
from scene import CONTROL, World, eventually, is_listening, judge, require

GAME = """
import { t, table } from "zonedb";
export const player = table({ id: t.key() });
"""


def check():
    with World(GAME, 1, 1) as world:
        nodes = {port: words for port, words in world.started.items() if "node" in words}
        for port in nodes:
            world.servers[port].kill()
            world.servers[port].wait()
        for port, words in nodes.items():
            for files in () if CONTROL else ("log", "checkpoints"):
                shutil.rmtree(world.folder / words[words.index("--data") + 1] / files)
            world.restart(port)
        require(eventually(lambda: all(map(is_listening, nodes)), 30), "the nodes do not start")
        words = [world.binary, "status", "--join", ",".join(f"127.0.0.1:{port}" for port in nodes)]
        status = subprocess.run(words, env=world.env, capture_output=True, text=True, timeout=90)
        said = (status.stdout + status.stderr).strip()
        return "found one with" not in said, f"`zonedb status` ends with: {said.splitlines()[-1]}"


judge(check)
