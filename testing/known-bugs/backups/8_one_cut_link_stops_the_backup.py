#!/usr/bin/env python3
"""One cut link between the agent and a node stops the whole backup, and a standby that reaches every node never takes over.

Two agents back up a busy world of three nodes. The active one loses its link to one node. The cluster stays whole, and the
agent still reaches a majority of every shard. It goes on storing segments, none of which has a moment, so the standby waits.
It needs root, `unshare`, `ip` and `nft`, and runs in a network namespace of its own.

With --control the agent whose link is cut is killed as well, and the standby takes over.
"""

import datetime
import json
import os
import shutil
import subprocess
import sys
import time

from launcher import Stage, eventually, judge, require
from scenes.stage import World
from tools import CONTROL

GAME = """
import { everyZone, t, table } from "zonedb";
export const beat = table({ id: t.key(), count: t.u32() });
export const tick = everyZone(200, (ctx) => {
  const [row] = ctx.all(beat);
  if (row) ctx.update(beat, row.id, { count: row.count + 1 });
  else ctx.insert(beat, { count: 1 });
});
"""
GROUPS = 41001, 41002  # The firewall tells the agents apart by these.
SECONDS = 40


def check():
    require(os.geteuid() == 0 and all(map(shutil.which, ["unshare", "ip", "nft"])), "it needs root, unshare, ip and nft")
    if "--inside" not in sys.argv:
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv, "--inside"])
    require(os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net"), "it has no namespace of its own")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Stage() as stage:
        world, agents = World(stage).found(GAME, zones="3x2"), {}
        for group in GROUPS:
            with open(stage.folder / f"{group}.txt", "w") as text:
                options = {"cwd": stage.folder, "env": stage.env | world.environment("admin-token"), "stdout": text, "stderr": text}
                agents[group] = subprocess.Popen([world.binary, "backup", "run", "--to", "backup"], group=group, **options)
            stage.processes.append(agents[group])
            time.sleep(4)
        active = lambda: [group for group in GROUPS if "standing by" not in stage.said(group)]
        require(eventually(lambda: len(active()) == 1, 30), "there is not just one standby")
        require(eventually(lambda: world.tool("backup", "verify", "--from", "backup")[0], 30), "the backup has no moment")

        [group] = active()
        rule = f"meta skgid {group} tcp dport {world.nodes[2]} drop"
        rules = f"table ip cut {{\nchain out {{\ntype filter hook output priority 0;\n{rule}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        if CONTROL:
            agents[group].kill()
        time.sleep(SECONDS)

        require(world.becomes_whole(), "the cluster is not whole")
        newest = json.loads(world.must("backup", "verify", "--from", "backup", "--json"))["moments"][-1]
        age = time.time() - datetime.datetime.fromisoformat(newest).timestamp()
        trouble = world.status()["backup"]["trouble"]
        return age < SECONDS - 10, f"{SECONDS} s after the cut, the newest moment is {age:.0f} s old, and the trouble is: {trouble}"


judge(check)
