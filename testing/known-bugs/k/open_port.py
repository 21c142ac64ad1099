#!/usr/bin/env python3
"""A gateway serves `/metrics` to anybody who can reach the port for players.

--control: an edge is asked instead.
"""

import http.client

from launcher import Stage, judge
from studio import CONTROL, HEAD, small_world


def check():
    with Stage() as stage:
        world = small_world(stage, HEAD + "export const hero = table({ id: t.key() });")
        gateway = world.gateway()
        web = http.client.HTTPConnection("127.0.0.1", world.edge() if CONTROL else gateway, timeout=20)
        web.request("GET", "/metrics")
        status = web.getresponse().status
        return status != 200, f"the players' port answers {status}"


judge(check)
