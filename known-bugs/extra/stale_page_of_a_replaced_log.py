#!/usr/bin/env python3
"""storage-311: a torn write that shows a page of a log which has been replaced makes a start set the whole log aside.

A node's log is deleted and written again from memory. After a crash, the page past the end of the new file holds what the old
file of the same number had there, as ext4 with `data=writeback` allows. No synced byte is changed, so every committed call must
still be there (C3). Control: the page holds random bytes.
"""

import os
import shutil
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "replication"))
from rig import Rig, eventually, require, run

PAGE = 4096


def probe(control):
    with Rig(nodes=1, found=("--replicas", "1")) as cluster:
        player = cluster.player(1, cluster.middle(0))
        for _ in range(100):
            player.must("count")
        path = cluster.data(0) / "log" / "0000000000000001.raftlog"
        old = path.read_bytes()
        shutil.rmtree(path.parent)
        require(eventually(lambda: "the disk works again" in cluster.log(0), 30), "the log was not written again")
        require(committed := cluster.counted(1, 20), "no call commits")
        cluster.crash(0)

        end = len(path.read_bytes().rstrip(b"\0"))
        with open(path, "r+b") as file:
            file.seek((end // PAGE + 1) * PAGE)
            file.write(os.urandom(PAGE) if control else old[PAGE : 2 * PAGE])
        cluster.start(0)
        require(eventually(lambda: "is corrupt" in cluster.log(0) or cluster.is_whole(), 30), "the node did not start")
        if "is corrupt" in cluster.log(0):
            return False, f"{committed} calls had committed, and the node set its log aside"
        count = cluster.counted(1, 20)
        return count == committed + 1, f"{committed} calls had committed, and the next one counted {count}"


run(probe)
