#!/usr/bin/env python3
"""OP3, OP5, PF4: a node that lost its replicas while it was slow keeps its low weight, and is given no busy zone again.

Four nodes hold eight zones, each of which takes about a tenth of a core. One node's network is slow, and the directory lowers its
weight. The operator drains it, repairs it and undoes the drain.

--control: the node is repaired, and regains its weight, before it is drained.
--dead: in place of the drain, the node is switched off for longer than --repair-after, and is then started again.
--replace: the drained node is stopped, and a new machine with an empty disk takes its address.
"""

import re
import sys
import time

from launcher import Stage, eventually, judge, now, require
from world_kit import CONTROL, World

GAME = """
import { everyZone, t, table } from "zonedb";
export const herd = table({ id: t.key(), at: t.position(), n: t.u32().default(0) });
export const graze = everyZone(20, (ctx) => {
  let n = 0;
  for (let turn = 0; turn < 70000; turn++) n = (n * 31 + turn) % 1009;
  const [one] = ctx.all(herd);
  one ? ctx.update(herd, one.id, { n: (one.n + n + 1) % 1000 }) : ctx.insert(herd, { at: ctx.zone.centre });
});
"""
WAIT = 90


def check():
    with Stage() as stage:
        world = World(stage, nodes=4).found(GAME, "--repair-after", 10, zones="4x2")
        time.sleep(15)
        status = world.status()
        node = next(it for it in status["nodes"] if it["id"] != status["directory"]["writer"])
        port = int(node["address"].split(":")[1])
        share = lambda: next((it["replicas"], it["writers"]) for it in world.status()["nodes"] if it["id"] == node["id"])
        weight = lambda: float(([1] + re.findall(r"weight\S*=\S*?([\d.]+)\s*$", stage.said(port), re.MULTILINE))[-1])
        before = share()
        world.fault(port, "slow_net 100")
        require(eventually(lambda: weight() < 0.5, 40), "the slow node's weight does not fall")
        if CONTROL:
            world.fault(port, "slow_net 0")
            require(eventually(lambda: weight() == 1, 90), "the repaired node's weight does not rise")
        if "--dead" in sys.argv:
            world.kill(port)
            require(eventually(lambda: share()[0] == 0, 90), "its replicas are not rebuilt elsewhere")
            world.restart(port)
        elif "--replace" in sys.argv:
            world.must("drain", node["id"])
            world.kill(port)
            world.serve("node", port, ("secret", "admin-token"), "--machine", "new", "--data", "new", "--repair-after", 10)
        else:
            world.must("drain", node["id"])
            world.fault(port, "slow_net 0")
            time.sleep(5)
            world.must("drain", "--undo", node["id"])
        began = now()
        is_used = eventually(lambda: time.sleep(1) or share()[0] >= before[0] - 2 and share()[1] > 0, WAIT)
        require(is_used or world.status()["directory"]["writer"] == status["directory"]["writer"], "the directory moved")
        passes = world.tool("status", "--check")[0]
        return is_used, (
            f"{now() - began:.0f} s after it was back in use, the healthy node had (replicas, writers) {share()}, and it had "
            f"had {before}. Its weight was {weight()}, and `status --check` {'passed' if passes else 'failed'}"
        )


judge(check)
