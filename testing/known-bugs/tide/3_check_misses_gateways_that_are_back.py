#!/usr/bin/env python3
"""OP2: `status --check` says for five minutes that gateways "have stopped and not come back", though every one is back.

The world has `--replicas 1` and one gateway, which is killed and started again at its address. In the 45 s that follow, the node
of the directory restarts every 6 s. All is then left alone for 45 s.

--control: the node restarts as often, but before the gateway does.
"""

import time

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, t, table } from "zonedb";
export const player = table({ id: t.key() });
export const look = call(player, {}, () => 1);
"""


def check():
    with Stage() as stage:
        world = World(stage, nodes=2).found(GAME, zones="2x1", founding=("--replicas", 1))
        gateway = world.gateway()
        passes = lambda: world.tool("status", "--check")[0]
        require(eventually(passes, 30), "the check does not pass at first")
        status = world.status()
        node = next(int(it["address"].split(":")[1]) for it in status["nodes"] if it["id"] == status["directory"]["writer"])

        def restart(port, rest):
            world.kill(port)
            world.restart(port)
            time.sleep(rest)

        CONTROL or restart(gateway, 1)
        for _ in range(8):
            restart(node, 6)
        CONTROL and restart(gateway, 1)
        time.sleep(45)
        Client(world, gateway, 1).must("look")
        done, said = world.tool("status", "--check")
        require(done or "not come back" in said, said[-400:])
        return done, f"the only gateway serves calls, and the check says: {said.strip().splitlines()[-1]}"


judge(check)
