#!/usr/bin/env python3
"""The backup agent is killed, and another starts six seconds later, while a player commits a call every 20 ms.

The backup has no moment for about seven seconds. B2 says that a period that cannot be restored is reported as a gap,
but `backup verify` lists none. This is the second half of backup-240, with a killed agent in place of a stopped shard.

With --control the agent is not killed.
"""

import datetime
import itertools
import json
import subprocess
import time

from kit import CONTROL, GAME, Guilds
from launcher import Stage, judge, require
from scenes.stage import World


def check():
    with Stage() as stage:
        world = World(stage).found(GAME)
        Guilds(world)
        agent = world.back_up()
        if not CONTROL:
            agent.kill()
            time.sleep(6)
            agent = world.back_up()
        time.sleep(5)
        agent.kill()
        done, said = world.tool("backup", "verify", "--from", "backup", "--json", errors=subprocess.DEVNULL)
        require(done, f"verify: {said}")
        report = json.loads(said)
        moments = [datetime.datetime.fromisoformat(text).timestamp() for text in report["moments"]]
        hole = max(later - earlier for earlier, later in itertools.pairwise(moments))
        return hole < 4 or bool(report["gaps"]), f"the longest hole is {hole:.1f} s, and the gaps are {report['gaps']}"


judge(check)
