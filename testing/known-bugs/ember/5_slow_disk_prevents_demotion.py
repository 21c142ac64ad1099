#!/usr/bin/env python3
"""One node of three takes DELAY ms (1,500) for a sync. That is slow and not hung, so `zonedb status --check` passes.

Another machine dies. GAP s later (10), the third is restarted in order. The manual says that this heals. Control: a sync takes 400 ms.
"""

import os
import time

from rig import Cluster, eventually, now, require, run, say


def probe(control):
    with Cluster(nodes=3, gateways=1, edges=0) as cluster:
        stopped = lambda: [
            zone
            for zone in cluster.status()["zones"] or [{}]
            if zone.get("writer") is None
        ]
        dead, restarted, slow = cluster.nodes
        slow.switch(f"slow_disk {400 if control else os.environ.get('DELAY', '1500')}")
        time.sleep(8)
        require(
            cluster.becomes_whole(20) is not None,
            "the check does not pass beside the slow disk",
        )
        dead.kill()
        time.sleep(float(os.environ.get("GAP", "10")))
        began = now()
        require(restarted.stop(), "the node does not stop")
        say(
            f"the node stopped after {now() - began:.2f} s, and",
            "warned" if "have not demoted" in restarted.log() else "did not warn",
        )
        slow.switch("slow_disk 0")
        restarted.start()
        if eventually(lambda: not stopped(), 20, 1):
            return True, "all 16 zones have a writer"
        left = stopped() or [{}]
        return (
            False,
            f"20 s after the restart, with the disk quick again, {len(left)} of 16 zones have no writer: {left[0].get('trouble')}",
        )


run(probe)
