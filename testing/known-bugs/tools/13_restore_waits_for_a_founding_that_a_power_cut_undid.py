#!/usr/bin/env python3
"""After a power cut just as a restore founds its cluster, the command waits in silence, and then says that the world is restored.

The nodes are back within a second, and belong to no cluster. The script waits 45 s, or with --to-the-end until the command gives up.
The disks are slow only so that the moment is easy to hit. With --control the power is cut while the states are being sent.
"""

import subprocess
import sys
import time

from kit import CONTROL, one_line
from launcher import Stage, eventually, is_listening, judge, require
from scenes.stage import World


def check():
    with Stage() as stage:
        old = World(stage).found()
        old.back_up().kill()
        old.kill(*old.nodes)
        new = World(stage, "new")
        new.start_nodes()
        require(eventually(lambda: all(map(is_listening, new.nodes)), 30), "the nodes do not listen")
        for port in new.nodes:
            new.fault(port, "slow_disk 200")
        restore = stage.spawn("restore", [stage.binary, "restore", "--from", "backup"], new.environment("admin-token"))
        while not ("Sending" in stage.said("restore") if CONTROL else "founding a cluster" in stage.said(new.nodes[0])):
            require(restore.poll() is None, stage.said("restore"))
            time.sleep(0.002)
        time.sleep(0.05)
        for port in new.nodes:
            new.fault(port, "power_loss")
        require(eventually(lambda: all("powerless" in stage.said(port) for port in new.nodes), 10), "the power stays on")
        new.kill(*new.nodes)
        for port in new.nodes:
            new.restart(port)
        try:
            code = restore.wait(400 if "--to-the-end" in sys.argv else 45)
        except subprocess.TimeoutExpired:
            code = None
        said, (is_whole, status) = stage.said("restore"), new.tool("status", "--check")
        held = code == 0 if is_whole else bool(code) and "is restored" not in said
        end = "still waits" if code is None else f"ended with {code}"
        return held, f"the restore {end}, and said `{one_line(said.splitlines()[-1])}`. Status: `{one_line(status.splitlines()[-1])}`"


judge(check)
