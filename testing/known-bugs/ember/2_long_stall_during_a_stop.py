#!/usr/bin/env python3
"""A node of three is stopped with SIGTERM and stays off. 40 ms after the signal, a second node stalls for 5 s and then runs on.

Two of three replicas run, so the zones should commit. The stopping node stays to have the
stalled node demoted, and all zones then stand until the stopped node returns. It has up to three tries, since it rests on timing.
Control: nothing stalls. STALL is the stall's length and AT its start, in seconds from the SIGTERM.
"""

import os
import signal
import threading
import time

from rig import Cluster, eventually, now, require, run, say


def probe(control):
    stall, at = float(os.environ.get("STALL", "5")), float(os.environ.get("AT", "0.04"))
    with Cluster(nodes=3, gateways=1, edges=0) as cluster:
        stopped = lambda: sum(
            zone.get("writer") is None for zone in cluster.status()["zones"] or [{}]
        )
        stalled, serviced, _ = cluster.nodes
        for _ in range(3):
            time.sleep(3)
            began = now()
            serviced.signal(signal.SIGTERM)
            if not control:
                time.sleep(at)
                stalled.signal(signal.SIGSTOP)
                threading.Timer(stall, stalled.signal, [signal.SIGCONT]).start()
            require(serviced.wait(), "the node does not stop")
            say(f"the node stopped after {now() - began:.2f} s")
            time.sleep(1 + stall)
            if not eventually(lambda: stopped() == 0, 15, 1):
                return (
                    False,
                    f"15 s later, with two of three nodes up, {stopped()} of 16 zones have no writer. {cluster.command('status', '--check')[1].strip().splitlines()[-1][:400]}",
                )
            serviced.start()
            require(cluster.becomes_whole(60) is not None, "the cluster is not whole")
            stalled.stop(), stalled.start()  # Its peers forget its stall.
            require(cluster.becomes_whole(60) is not None, "the cluster is not whole")
        return True, "every zone had a writer while the node was off, three times"


run(probe)
