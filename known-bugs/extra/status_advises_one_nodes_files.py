#!/usr/bin/env python3
"""storage-312: when every replica has lost its files, `zonedb status` advises the steps that lose committed calls (storage-221).

It must not say to put back the files of one node and restart it. Control: no files are lost.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "replication"))
from rig import Rig, eventually, require, run


def probe(control):
    with Rig(nodes=1, found=("--replicas", "1", "--retention", "1")) as cluster:
        player, path = cluster.player(1, cluster.middle(0)), cluster.data(0) / "checkpoints" / "0"
        player.must("heap", rocks=1)
        for _ in range(40):
            player.must("churn", rocks=1)
            player.wait(0.2)
        require(eventually(path.exists, 20), "no checkpoint was taken")
        cluster.crash(0)
        if not control:
            path.unlink()
        cluster.start(0)
        said = lambda: cluster.command("status", seconds=10)[1] + cluster.log(0)
        require(eventually(lambda: cluster.is_whole() if control else "lost its files" in said(), 30), "the nodes say nothing")
        is_wrong = "put back those of one node" in said()
        return not is_wrong, "the advice is to put back one node's files" if is_wrong else "no such advice was given"


run(probe)
