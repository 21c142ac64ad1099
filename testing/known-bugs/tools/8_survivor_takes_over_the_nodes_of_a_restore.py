#!/usr/bin/env python3
"""The runbook "Restore from a backup" fails if an old node still runs and a new node has an old one's address.

Two disks of three are lost. New, empty nodes start on those two machines and on a third, and their `join` lists only one another.
With --control the surviving old node is stopped first, which the runbook does not ask for.
"""

import time

from kit import CONTROL, one_line
from launcher import Stage, judge
from scenes.stage import World


def check():
    with Stage() as stage:
        old = World(stage).found()
        old.back_up().kill()
        old.kill(*old.nodes[: 3 if CONTROL else 2])
        new = World(stage, "new", nodes=1)
        new.nodes, new.secrets = old.nodes[:2] + new.nodes, old.secrets
        new.start_nodes()
        time.sleep(8)
        done, said = new.tool("restore", "--from", "backup")
        return done, f"the restore said `{one_line(said)}`"


judge(check)
