#!/usr/bin/env python3
"""A copy at other addresses deletes the world's whole backup, if its agent starts together with its nodes.

The agent records the addresses before the copy's map has the new ones. That is a race, so the script tries six times.
The world's `--keep` is 7 days. The copy's agent is started with `--keep 1h`, and then with `--keep 4s`.

--last: it is started only with `--keep 4s`, and the last release has written the world's backup ($ZONEDB_FF2859FF).
--control: it starts once the copy is whole.
"""

import os
import shutil
import sys
import time

from launcher import Stage, eventually, judge, require
from scenes.stage import World

CONTROL, LAST = (flag in sys.argv for flag in ("--control", "--last"))
OFTEN = "--snapshot-every", "3s"


def attempt():
    with Stage() as stage:
        world, copy = World(stage), World(stage, "copy")
        copy.secrets = world.secrets
        if LAST:
            require(os.environ.get("ZONEDB_FF2859FF"), "set ZONEDB_FF2859FF")
            world.binary = os.environ["ZONEDB_FF2859FF"]
        world.found().load_players(range(1, 20))
        world.back_up("--keep", "7d", *OFTEN).kill()
        world.kill(*world.nodes)
        [timeline] = (it.name for it in (stage.folder / "backup").iterdir() if it.name.isdigit())
        export = "export", "rows", "--from", "backup", "--timeline", timeline
        copy.must(*export)

        for original, port in zip(world.nodes, copy.nodes):
            shutil.copytree(world.data(original), copy.data(port))
            copy.must("adopt", copy.data(port), "--address", f"127.0.0.1:{port}")
        copy.start_nodes()
        if CONTROL:
            copy.becomes_whole()
            time.sleep(2)
        words = copy.binary, "backup", "run", "--to", "backup", "--keep", "4s" if LAST else "1h", *OFTEN
        agent = stage.spawn("agent", words, copy.environment("admin-token"))
        require(copy.becomes_whole(), "the copy does not start")
        time.sleep(5)
        if not LAST:
            agent.kill()
            copy.back_up("--keep", "4s", *OFTEN)
        eventually(lambda: time.sleep(1) or not copy.tool(*export)[0], 15)
        done, said = copy.tool(*export)
        return done, f"the world's last moment, of a minute ago: {' '.join(said.split())[:200]}"


def check():
    for _ in range(2 if CONTROL else 6):
        if not (verdict := attempt())[0]:
            break
    return verdict


judge(check)
