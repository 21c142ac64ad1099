#!/usr/bin/env python3
"""A gateway's --join names one node of three. That node hangs (or dies, with --kill), and the console is then opened for the first time.

The gateway serves its players, so the console should show the world. Control: the console was opened once before the fault.
"""

import contextlib
import http.client
import signal
import sys
import time

from rig import GATEWAY, Cluster, eventually, now, require, run
from rig_faults import Players, serving


def probe(control):
    cluster = Cluster(nodes=3, gateways=1, edges=1)
    seed, gateway = cluster.nodes[0], cluster.gateways[0]
    gateway.env = {"ZONEDB_JOIN": seed.address}

    def ask(path):
        with contextlib.closing(
            http.client.HTTPConnection(gateway.ip, GATEWAY, timeout=20)
        ) as web:
            web.request(
                "GET",
                f"/console/api{path}",
                headers={
                    "Authorization": f"Bearer {cluster.env['ZONEDB_ADMIN_TOKEN']}"
                },
            )
            response = web.getresponse()
            return response.status, response.read().decode()[:100]

    with cluster, Players(cluster, 8, 2, speed=0) as crowd:
        control and ask("/status")
        seed.kill() if "--kill" in sys.argv else seed.signal(signal.SIGSTOP)
        time.sleep(3)
        began = now()
        if eventually(
            lambda: ask("/status")[0] == 200 == ask("/zones/1/tables/player")[0],
            15,
            0.5,
        ):
            return True, "the console shows the status and rows"
        require(
            serving(crowd, began) == len(crowd.players),
            "the players are not served either",
        )
        return (
            False,
            f"for 15 s the console said {ask('/status')}, while the gateway committed its players' calls",
        )


run(probe)
