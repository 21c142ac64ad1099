#!/usr/bin/env python3
"""One node of three sends DELAY ms late (500), so it is SLOW. A near machine dies. GAP s later (1), the other is restarted in order.

The manual says that this heals, and that a slow or distant node is no obstacle. Control: the delay is 60 ms. With --disk, its syncs are late instead.
"""

import os
import sys
import time

from rig import Cluster, eventually, now, require, run, say


def probe(control):
    with Cluster(nodes=3, gateways=1, edges=0) as cluster:
        stopped = lambda: [
            zone
            for zone in cluster.status()["zones"] or [{}]
            if zone.get("writer") is None
        ]
        dead, restarted, far = cluster.nodes
        far.switch(
            f"slow_{'disk' if '--disk' in sys.argv else 'net'} {60 if control else os.environ.get('DELAY', '500')}"
        )
        time.sleep(8)
        say(
            "the check",
            "passes" if cluster.is_whole() else "fails",
            "beside the distant node",
        )
        dead.kill()
        time.sleep(float(os.environ.get("GAP", "1")))
        began = now()
        require(restarted.stop(), "the node does not stop")
        say(
            f"the node stopped after {now() - began:.2f} s, and",
            "warned" if "have not demoted" in restarted.log() else "did not warn",
        )
        restarted.start()
        if eventually(lambda: not stopped(), 25, 1):
            return True, "all 16 zones have a writer"
        return (
            False,
            f"25 s after the restart, {len(stopped())} of 16 zones have no writer: {stopped()[0].get('trouble')}",
        )


run(probe)
