#!/usr/bin/env python3
"""access-320: a world is put back to a copy of its folder, and a player resumes at an edge with a token ahead of the log.

It must get an error or a snapshot (S7), although nobody else plays. Control: other calls take the log past the token.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "access"))
from real import Player, World, eventually, jwt, main, require

GAME = """
import { call, query, t, table } from "zonedb";
export const player = table({ id: t.key(), steps: t.u32() });
export const join = call(player, {}, (ctx) => void ctx.insert(player, { id: ctx.key, steps: 0 }));
export const step = call(player, { steps: t.u32() }, (ctx, { steps }) => ctx.update(player, ctx.key, { steps }));
export const me = query({}, (q) => q.from(player).keys(q.caller));
"""


def restart_after(world, change):
    words = world.servers["node0"].args[1:]
    for name in "gateway0", "node0":
        world.servers[name].terminate()
        world.servers[name].wait(30)
    change()
    world.serve("node0", *words)
    world.start_gateway(0)
    world.await_gateways()
    require(eventually(lambda: world.metric(world.edge_metrics, "zonedb_edge_usable_gateways") == 1, 20), "the edge has no gateway")
    require(eventually(lambda: world.command("status", "--check").returncode == 0, 30), "the cluster is not whole")


def probe(control):
    with World(GAME, nodes=1, zones="1x1") as world:

        def connect(key, **hello):
            player = Player(world.edge, jwt(key), **hello)
            require(player.caller or player.goodbye, "the edge did not answer")
            return player

        def play(key, count):
            player = connect(key)
            player.must("join")
            for steps in range(count):
                player.must("step", steps=steps)
            return player

        data, copy = world.folder / "data0", world.folder / "copy"
        restart_after(world, lambda: shutil.copytree(data, copy))
        tester = play(7, 50)
        tester.must_see("me")
        tester.close()
        restart_after(world, lambda: (shutil.rmtree(data), copy.rename(data)))
        if control:
            play(8, 100)
        again = connect(7, token=tester.token)
        if again.wait(30, lambda: again.frames or again.goodbye or again.failures):
            return True, "the player got a frame or an error"
        return False, "the player got neither a frame nor an error in 30 s"


main(probe)
