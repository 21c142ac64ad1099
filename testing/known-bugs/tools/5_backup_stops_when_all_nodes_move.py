#!/usr/bin/env python3
"""After the runbook "Move nodes", the backup agent never finds the world again, although its `--join` lists the new addresses.

All three nodes are stopped, adopted at new addresses and started. The runbook restarts the gateways, and not the agent.
With --control one node keeps its address, and the backup goes on.
"""

import datetime
import json

from kit import CONTROL, one_line
from launcher import Stage, eventually, judge, require
from scenes.stage import World


def check():
    with Stage() as stage:
        world = World(stage).found()
        old = list(world.nodes)
        new = [old[0] if CONTROL else stage.ports.pop(0), stage.ports.pop(0), stage.ports.pop(0)]
        world.nodes = list(dict.fromkeys(old + new))
        agent = world.back_up()
        for port in old:
            world.servers[port].terminate()
        for port in old:
            world.servers[port].wait(60)
        world.nodes = new
        for port in new:
            world.must("adopt", world.data(port), "--address", f"127.0.0.1:{port}")
        world.start_nodes()
        require(world.becomes_whole(), "the moved world does not start")
        moved = datetime.datetime.now(datetime.UTC).isoformat()
        world.player(world.gateway()).walk()

        def has_advanced():
            done, said = world.tool("backup", "verify", "--from", "backup", "--json")
            return done and json.loads(said)["moments"][-1] > moved

        advanced = eventually(has_advanced, 75)
        line = next(line for line in world.must("status", "--check").splitlines() if "backup" in line)
        return advanced, f"a moment came within 75 s of the move: {advanced}. The agent runs: {agent.poll() is None}. Status: `{one_line(line)}`"


judge(check)
