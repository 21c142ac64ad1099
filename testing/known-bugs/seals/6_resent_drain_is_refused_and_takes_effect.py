#!/usr/bin/env python3
"""`zonedb drain` is still refused although it takes effect, if its commit outlasts the command's 3 s of patience.

One of four machines is killed just before the operator drains another, and each sync takes 4.6 s.

--control: the command comes 6 s after the kill.
"""

import time

from disk_kit import CONTROL, Cluster
from launcher import Stage, eventually, judge, require


def check():
    with Stage() as stage:
        cluster = Cluster(stage, "--repair-after", 600).found(4)
        for attempt in range(3):
            status = cluster.status()["directory"]
            dead = next(n for n in (1, 2, 3, 4) if n not in (status["writer"], *status["followers"]))
            drained = status["followers"][0]
            time.sleep(3)
            cluster.kill(dead)
            time.sleep(6 if CONTROL else 0.3)
            for node in cluster.processes:
                cluster.switch(node, "slow_disk 4600")
            drain = stage.spawn(f"drain{attempt}", [stage.binary, "drain", drained], cluster.environment("admin-token"))
            time.sleep(9)
            is_refused, said = drain.poll() not in (None, 0), stage.said(f"drain{attempt}").strip()
            drain.kill()
            cluster.start(dead)
            for node in cluster.processes:
                cluster.switch(node, "slow_disk 0")
            # The status shows a slow disk in place of a drain.
            time.sleep(5)
            eventually(lambda: "DISK" not in cluster.tool("status")[1], 30)
            line = next(line for line in cluster.tool("status")[1].splitlines() if cluster.address(drained) in line)
            if is_refused and "machines for" in said and "drain" in line.lower():
                return False, f"the command failed with `{said}`, but the status has `{' '.join(line.split())}`"
            cluster.must("drain", drained, "--undo")
            require(cluster.becomes_whole(), "the cluster does not become whole")
        return True, "no refused drain took effect"


judge(check)
