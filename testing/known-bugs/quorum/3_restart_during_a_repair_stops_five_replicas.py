#!/usr/bin/env python3
"""Six machines hold five replicas of each zone. Two die. While their replicas are being rebuilt, a third crashes and restarts.

The manual says that "Two die, and a third restarts later" heals. A sync takes 20 ms, as on a network disk.
Control: the third restarts 7 s after the deaths, before the repair begins.
"""

import re
import time

from rig import Cluster, eventually, require, run
from rig_faults import status_text


def attempt(control):
    repair_after = 12
    with Cluster(
        nodes=6,
        gateways=1,
        edges=0,
        columns=8,
        rows=8,
        found=["--replicas", 5],
        flags=lambda n: ["--repair-after", repair_after],
    ) as cluster:
        for node in cluster.nodes:
            node.switch("slow_disk 20")
        time.sleep(2)
        for node in cluster.nodes[:2]:
            node.kill()
        third, others = cluster.nodes[2], cluster.nodes[2:]
        changes = lambda: sum(
            len(re.findall(r"changing members.*nominee: Some.*demoted: Some", node.log())) for node in others
        )
        before = changes()
        if control:
            time.sleep(7)
        else:
            require(eventually(lambda: changes() >= before + 12, repair_after + 20, 0.005), "no repair begins")
        third.kill()
        third.start()
        time.sleep(3)
        stopped = lambda: set(
            re.findall(r"(shard \d+|the directory) (?:is NOT COMMITTING|has NO WRITER)", status_text(cluster))
        )
        if eventually(lambda: not stopped(), 30, 2):
            return True, "every shard commits"
        text = status_text(cluster)
        return (
            False,
            f"30 s after the restart, shards are still stopped. {' '.join(re.findall(r'Stalled: .*|without a writer: .*', text))}",
        )


def probe(control):
    """The restart must fall within some shard's move, so it takes up to three worlds."""
    for _ in range(3):
        held, seen = attempt(control)
        if control or not held:
            break
    return held, seen


run(probe)
