#!/usr/bin/env python3
"""Six machines get a seventh, so replicas begin to move. All lose power meanwhile, and one that has no replica of the directory stays dead.

The manual says that the zones without a replica on that machine go on. Control: no machine is added.
"""

import re

from rig import Cluster, eventually, now, require, run
from rig_faults import Players, add_node, serving, status_text


def probe(control):
    with (
        Cluster(nodes=6, gateways=1, edges=1, columns=8, rows=8, flags=lambda n: ["--id", n + 1]) as cluster,
        Players(cluster, 16, 2, speed=0, stride=4) as crowd,
    ):
        directory = cluster.status()["directory"]
        dead = [node for node in cluster.nodes if node.flags[1] not in [directory["writer"], *directory["followers"]]][
            -1
        ]
        for node in cluster.nodes:
            node.switch("slow_disk 10")
        changes = lambda: sum(node.log().count("changing members") for node in cluster.nodes)
        before = changes()
        if not control:
            add_node(cluster, flags=["--id", 7])
            require(eventually(lambda: changes() > before + 3, 20, 0.005), "no replica moves")
        cluster.cut_power(cluster.nodes)
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node is dead or node.start()
        began = now()
        if eventually(lambda: serving(crowd, began) >= 4, 40):
            return True, f"the zones of the healthy machines went on after {now() - began:.1f} s"
        waiting = re.findall(r"The world is WAITING.{0,120}", status_text(cluster))
        return (
            False,
            f"40 s after the power cut, {serving(crowd, began)} of 16 players' zones commit. {' '.join(waiting[:1])}",
        )


run(probe)
