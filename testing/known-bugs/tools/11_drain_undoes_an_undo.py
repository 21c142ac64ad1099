#!/usr/bin/env python3
"""A `zonedb drain MACHINE` that is still waiting drains a node again, after `drain --undo` has confirmed that it is back in use.

The machine has two nodes. While the command waits for the first, whose replicas go to slow disks, the second is put back in use.
With --control the first command is interrupted before the undo.
"""

import time

from kit import CONTROL, one_line
from launcher import Stage, eventually, judge, require
from scenes.stage import World


def check():
    with Stage() as stage:
        world = World(stage, nodes=5)
        for number, port in enumerate(world.nodes, 1):
            flags = "--id", number, "--machine", f"m{min(number, 4)}", "--data", f"data{number}"
            world.serve("node", port, ("secret", "admin-token"), *flags)
        world.must("found", "--zones", "4x4")
        require(world.becomes_whole(), "the cluster is not whole")
        for port in world.nodes[:3]:
            world.fault(port, "slow_disk 30")
        drain = stage.spawn("drain", [stage.binary, "drain", "m4"], world.environment("admin-token"))
        require(eventually(lambda: "Draining node 4" in stage.said("drain"), 30), stage.said("drain"))
        if CONTROL:
            drain.kill()
        said = world.must("drain", "--undo", 5)
        require("node 5" not in stage.said("drain"), "the undo came too late")
        drain.wait(60)
        time.sleep(3)
        line = next(line for line in world.must("status").splitlines() if f":{world.nodes[4]}" in line)
        return "drain" not in line.lower(), f"the undo said `{one_line(said)}`, and status then has `{one_line(line)}`"


judge(check)
