#!/usr/bin/env python3
"""A backup whose disk has filled stays stopped under a shorter `--keep`, although nearly all of it has expired.

The backup's folder is a file system of 12 MiB, in a mount namespace of the script's own. The world is one small row, whose changes fill it.
The agent is then started again with `--keep 2s`. In the control that happens when the disk is three quarters full.
"""

import os
import shutil
import subprocess
import sys

from cluster import CONTROL, Cluster
from kit import one_line
from launcher import Stage, eventually, judge, require


def check():
    if "--inside" not in sys.argv:
        require(subprocess.run(["unshare", "-rm", "true"], check=False).returncode == 0, "there are no mount namespaces")
        os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv, "--inside"])
    with Stage() as stage:
        (folder := stage.folder / "backup").mkdir()
        require(*stage.run("-t", "tmpfs", "-o", "size=12m", "tmpfs", folder, binary="mount"))
        try:
            return fill_and_shorten(stage, lambda: shutil.disk_usage(folder).free >> 10)
        finally:
            stage.run("--lazy", folder, binary="umount")


def fill_and_shorten(stage, free_kib):
    cluster = Cluster(stage).found(3, zones="1x1")
    player = cluster.player(1)

    def back_up(keep):
        command = [stage.binary, "backup", "run", "--to", "backup", "--keep", keep, "--snapshot-every", "3s"]
        return stage.spawn(keep, command, cluster.environment("admin-token"))

    def write():
        player.call("scribble", text=os.urandom(min(30_000, 10 * free_kib())).hex())
        return free_kib() <= (3000 if CONTROL else 0)

    agent = back_up("7d")
    require(eventually(write, 150), f"{free_kib()} KiB stay free")
    agent.kill()
    back_up("2s")
    held = eventually(lambda: free_kib() > 6000, 40)
    return held, f"{free_kib()} KiB are free. The agent says: {one_line(stage.said('2s').splitlines()[-1].split(': ', 1)[-1])}"


judge(check)
