#!/usr/bin/env python3
"""A node starts, finds its log corrupt, and copies its data from the others. No metric, alert or line of
`zonedb status` says that its disk has lost data. The control makes the same damage while the node runs.
"""

import sys

from launcher import *
from scenes.stage import GAME
from watch import Watched


def damage(folder):
    with open(min((folder / "log").glob("*.raftlog")), "r+b") as file:
        file.seek(2000)
        file.write(b"\xff" * 64)


def check():
    with Stage() as stage:
        world = Watched(stage).found(GAME, "--scrub-every", "5")
        world.player(world.gateway()).walk(50)
        world.watch()
        node = world.nodes[1]
        if "--control" in sys.argv:
            damage(world.data(node))
        else:
            world.servers[node].terminate()
            world.servers[node].wait(60)
            damage(world.data(node))
            world.restart(node)
        is_found = lambda: "corrupt" in stage.said(node) or (world.data(node) / "corrupt").exists()
        require(eventually(is_found, 60), "the node finds no damage")
        require(world.becomes_whole(), "the cluster does not become whole")
        of_disks = lambda: [name for name in world.alerts() if "Disk" in name or "Damage" in name]
        eventually(of_disks, 20)
        metrics = "zonedb_damage_found_total", "zonedb_disk_damaged", "zonedb_disk_failed"
        peaks = {it: world.most(f"max_over_time({it}[10m])") for it in metrics}
        states = [it["state"] for it in world.status()["nodes"]]
        return bool(of_disks()), f"the node has found its log corrupt. Alerts on disks: {of_disks()}. Peaks: {peaks}. Nodes: {states}"


judge(check)
