#!/usr/bin/env python3
"""A world that is restored onto the old addresses says that it has a backup, which is in truth the old world's.

The old agent still runs, as the runbook leaves it. With --control it is stopped first.
"""

import time

from kit import CONTROL
from launcher import Stage, judge
from scenes.stage import World


def check():
    with Stage() as stage:
        old = World(stage).found()
        agent = old.back_up()
        if CONTROL:
            agent.kill()
        old.kill(*old.nodes)
        new = World(stage, "new", nodes=0)
        new.nodes, new.secrets = old.nodes, old.secrets
        new.start_nodes()
        time.sleep(4)
        new.must("restore", "--from", "backup")
        line = next(line for line in new.must("status").splitlines() if "backup of" in line)
        return line.startswith("No backup"), f"the new cluster has never been backed up, and status says `{line}`"


judge(check)
