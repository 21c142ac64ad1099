#!/usr/bin/env python3
"""After a power cut, one clock that was wrong for a moment stops the whole world, though all clocks are right.

All three machines lose power. Machine 3 boots first, 8 s fast, and NTP corrects it after its node has started. The other two
then start with clocks that were never wrong. They take over node 3's step and store it. Nothing is written until an operator
runs `zonedb accept-time`. In the control, machine 3 boots with the right time.

With `--before`, its clock jumps before the power cut, and all three boot together with the right time. With `--long-away`, no
clock is ever wrong: machine 3 has been dead for 26 hours (22 in the control), and comes back with the power.
"""

import os
import struct
import subprocess
import sys
import time

from disk_kit import CONTROL, Cluster
from launcher import Stage, eventually, is_listening, judge, require

ERROR = 0 if CONTROL else 8
NODES = [1, 2, 3]


def check():
    with Stage() as stage:
        source = f"{os.environ.get('PROJECT', '.')}/testing/audit/clock.c"
        built = subprocess.run(["cc", "-shared", "-fPIC", "-o", stage.folder / "clock.so", source, "-ldl"], check=False)
        require(built.returncode == 0, "clock.c does not compile")
        (stage.folder / "skew").write_bytes(bytes(8))
        skewed = {"LD_PRELOAD": str(stage.folder / "clock.so"), "AUDIT_CLOCK": str(stage.folder / "skew")}
        *others, wrong = NODES

        def set_error(seconds):
            with open(stage.folder / "skew", "r+b") as skew:
                skew.write(struct.pack("q", seconds))

        cluster = Cluster(stage, "--repair-after", 300).found(len(NODES), "--replicas", len(NODES))
        require(cluster.player(1).count_until_committed(), "nothing commits")
        time.sleep(2)
        if "--long-away" in sys.argv:
            for node in others:
                cluster.stop(node)
                cluster.start(node, env=skewed)
                require(cluster.becomes_whole(), "the node does not come back")
            cluster.kill(wrong)
            # An accepted jump stands for the hours that pass.
            set_error((22 if CONTROL else 26) * 3600)
            time.sleep(3)
            cluster.must("accept-time")
            time.sleep(3)
            cluster.kill(*others)
            cluster.gateway.kill()
            cluster.gateway.wait()
            stage.env |= skewed
            cluster.start(*NODES)
            cluster.start_gateway()
        elif "--before" in sys.argv:
            cluster.stop(wrong)
            cluster.start(wrong, env=skewed)
            require(cluster.becomes_whole(), "the node does not come back")
            set_error(ERROR)
            time.sleep(2)
            cluster.kill(*NODES)
            cluster.start(*NODES)
        else:
            cluster.kill(*NODES)
            set_error(ERROR)
            cluster.start(wrong, env=skewed)
            require(eventually(lambda: is_listening(cluster.ports[wrong]), 30), "the node does not listen")
            time.sleep(2)
            set_error(0)
            time.sleep(1)
            cluster.start(*others)
        if cluster.becomes_whole(30):
            return True, "the world came back by itself"
        trouble = cluster.trouble()
        cluster.must("accept-time")
        require(cluster.becomes_whole(30), f"something else stops the world: {trouble}")
        return False, f"every clock is right, but the world stood for 30 s, until `accept-time`: {trouble}"[:400]


judge(check)
