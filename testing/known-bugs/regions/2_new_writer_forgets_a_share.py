#!/usr/bin/env python3
"""The directory's next writer gives zones back to a lagging gateway that the last one has only just emptied.

--control: the writer dies 3 s later.
"""

import time

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, World

GAME = 'import { t, table } from "zonedb";\nexport const player = table({ id: t.key() });'


def zones_of(world: World, port: int) -> int:
    return sum(gateway["zones"] for gateway in world.status()["gateways"] if gateway["url"].endswith(f":{port}"))


def check() -> tuple[bool, str]:
    with Stage() as stage:
        world = World(stage).found(GAME, zones="6x6")
        slow, *_ = (world.gateway() for _ in range(3))
        require(eventually(lambda: zones_of(world, slow), 30), "the gateway gets no zones")
        time.sleep(5)
        world.fault(slow, "slow_net 250")
        emptiers = lambda: [port for port in world.nodes if "capacity=0.0" in stage.said(port)]
        require(eventually(emptiers, 30), "the gateway is not emptied")
        time.sleep(3 * CONTROL)
        world.kill(emptiers()[0])
        zones = []
        for _ in range(12):
            time.sleep(0.5)
            zones.append(zones_of(world, slow))
        return not any(zones[zones.index(min(zones)) :]), f"twice a second, the lagging gateway's zones were {zones}"


judge(check)
