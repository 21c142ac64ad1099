#!/usr/bin/env python3
"""A node that missed a jump of all clocks clears the step that another has stored, and timers fire early.

A world has two machines. Node 2 is down when both clocks jump 20 hours ahead, and node 1 stores the step. Node 1 is then
restarted, and node 2 comes back 3 s before it. Node 2 is half of its jury, so it confirms itself, and then vouches for node 1.
Nobody runs `zonedb accept-time`, yet a timer of ten hours fires. In the control, node 1 comes back first.

`--four` has four machines and three replicas, and two nodes miss the jump.
"""

import os
import struct
import subprocess
import sys
import time

from disk_kit import CONTROL, TIMER_GAME, Cluster, look_at_the_time
from launcher import Stage, eventually, is_listening, judge, require

JUMP = 20 * 3600
SAW, MISSED, REPLICAS = ([1, 2], [3, 4], 3) if "--four" in sys.argv else ([1], [2], 1)


class SkewedCluster(Cluster):
    def start(self, *nodes):
        folder = self.stage.folder
        super().start(*nodes, env={"LD_PRELOAD": str(folder / "clock.so"), "AUDIT_CLOCK": str(folder / "skew")})


def check():
    with Stage() as stage:
        source = f"{os.environ.get('PROJECT', '.')}/testing/audit/clock.c"
        built = subprocess.run(["cc", "-shared", "-fPIC", "-o", stage.folder / "clock.so", source, "-ldl"], check=False)
        require(built.returncode == 0, "clock.c does not compile")
        (stage.folder / "skew").write_bytes(bytes(8))
        cluster = SkewedCluster(stage, "--repair-after", 300)
        cluster.found(len(SAW + MISSED), "--replicas", REPLICAS, game=TIMER_GAME)
        require(cluster.player(1).call("wind", at={"x": 50, "y": 50})["outcome"] == "committed", "the timer is not set")

        cluster.kill(*MISSED)
        with open(stage.folder / "skew", "r+b") as skew:
            skew.write(struct.pack("q", JUMP))
        time.sleep(3)
        cluster.stop(*SAW)
        first, second = (SAW, MISSED) if CONTROL else (MISSED, SAW)
        cluster.start(*first)
        require(eventually(lambda: all(is_listening(cluster.ports[it]) for it in first), 30), "a node does not listen")
        time.sleep(3)
        cluster.start(*second)
        return look_at_the_time(cluster, [1], JUMP)


judge(check)
