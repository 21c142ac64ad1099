#!/usr/bin/env python3
"""Three machines have two nodes each. One gets a third node, so replicas begin to move to it. Another machine dies meanwhile.

Ten seconds later the two that are left lose power, and come back. The manual says that this heals.
Control: no node is added.
"""

import re
import time

from rig import Cluster, eventually, now, require, run
from rig_faults import Players, add_node, heals, serving, status_text


def probe(control):
    with (
        Cluster(nodes=6, gateways=1, edges=1, columns=16, rows=16, machine=lambda n: f"machine{n // 2}") as cluster,
        Players(cluster, 16, 2, speed=0, stride=17) as crowd,
    ):
        writer = int(re.search(r"directory is written by node (\d+)", status_text(cluster))[1])
        home = next(node for node in cluster.nodes if cluster.id_of(node) == writer)
        dead = [
            node for node in cluster.nodes if node.machine == ("machine1" if home.machine == "machine2" else "machine2")
        ]
        changes = lambda: sum(node.log().count("changing members") for node in cluster.nodes)
        before = changes()
        if not control:
            add_node(cluster, "machine0")
            require(eventually(lambda: changes() > before, 20, 0.02), "no replica moves")
        for node in dead:
            node.kill()
        time.sleep(10)
        require(heals(crowd, 5), "the zones do not commit after the death")
        left = [node for node in cluster.nodes if node not in dead]
        cluster.cut_power(left)
        for node in left:
            node.kill()
        for node in left:
            node.start()
        if took := heals(crowd, 45):
            return True, f"every zone committed within {took} s"
        text = status_text(cluster)
        return (
            False,
            f"45 s after the power cut, {serving(crowd, now() - 10)} of 16 players' zones commit. {' '.join(re.findall(r'The world is WAITING.{0,150}', text)[:1])}",
        )


run(probe)
