#!/usr/bin/env python3
"""A disk that goes back to its snapshot from before the upgrade is called "moved or copied", and adopting it loses calls.

This is leads-2 again. Node 1's snapshot is taken under the last release, and all nodes are then upgraded. Its disk is rolled
back in place, and node 2's is lost. Node 3 has heard of later states of node 1's disk, but missed the last calls. The operator
adopts node 1's folder and names node 2, as the status advises. In the control the snapshot is taken under this release.
"""

import os
import re
import shutil
import signal
import time

from disk_kit import CONTROL, Cluster, number_in
from launcher import Stage, eventually, judge, require


def check():
    with Stage() as stage:
        new = stage.binary
        require("ZONEDB_FF2859FF" in os.environ, "ZONEDB_FF2859FF is not set")
        stage.binary = new if CONTROL else os.environ["ZONEDB_FF2859FF"]
        cluster = Cluster(stage, "--repair-after", 300).found(3, zones="1x1")
        player = cluster.player(1)

        def play():
            for _ in range(40):
                require(answer := player.count_until_committed(), "nothing commits")
                time.sleep(0.1)
            return number_in(answer)

        play()
        folder, snapshot = cluster.folder(1), stage.folder / "snapshot"
        cluster.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(folder, snapshot)
        cluster.processes[1].send_signal(signal.SIGCONT)
        play()
        stage.binary = new
        for node in 1, 2, 3:
            cluster.stop(node)
            cluster.start(node)
            require(cluster.becomes_whole(), "a node does not come back")
        play()
        cluster.stop(3)
        confirmed = play()

        cluster.kill(1, 2)
        cluster.wipe(2)
        for path in [*folder.glob("log/*"), *folder.glob("checkpoints/*")]:
            path.unlink()
        shutil.copytree(snapshot, folder, dirs_exist_ok=True)
        cluster.start(3)
        time.sleep(2)
        cluster.start(1, 2)
        doubts = []
        ask = lambda: doubts.extend(re.findall(r"node 1's folder [^;)]*", cluster.tool("status")[1])) or doubts
        require(eventually(ask, 40), "node 1's folder is not doubted")
        cluster.stop(1)
        stage.run("adopt", folder, "--address", cluster.address(1))
        cluster.start(1)
        if eventually(lambda: "run `zonedb stop-waiting 2`" in cluster.tool("status")[1], 12):
            cluster.tool("stop-waiting", 2)
        if not (after := player.count_until_committed(20)):
            return True, f"the zone still waits. The status said that {doubts[0]}"
        return number_in(after) > confirmed, (
            f"the count was confirmed at {confirmed}, and the next call made it {number_in(after)}. The status said that {doubts[0]}"
        )


judge(check)
