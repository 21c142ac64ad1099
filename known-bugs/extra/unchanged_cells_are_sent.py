#!/usr/bin/env python3
"""promises-321: two kinds of write that change no column of a query are still sent as updates.

One writes back a struct that has its default. The other deletes a row, inserts it with a title and clears that again.
Control: only a hidden column is written.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "queries"))
from scene import CONTROL, Player, World, judge, require

GAME = """
import { call, query, t, table } from "zonedb";
export const player = table({
  id: t.key(), title: t.string().optional(), stats: t.struct({ hp: t.u8().default(1) }).default({}),
  deaths: t.u8().default(0), done: t.bool().default(false),
});
export const join = call(player, {}, (ctx) => void ctx.insert(player, { id: 1 }));
export const respawn = call(player, {}, (ctx) => {
  ctx.delete(player, 1);
  ctx.insert(player, { id: 1, title: "ghost", deaths: 1 });
  ctx.update(player, 1, { title: null });
});
export const save = call(player, {}, (ctx) => ctx.update(player, 1, { stats: ctx.get(player, 1).stats }));
export const die = call(player, {}, (ctx) => ctx.update(player, 1, { deaths: 1 }));
export const finish = call(player, {}, (ctx) => ctx.update(player, 1, { done: true }));
export const view = query({}, (q) => q.from(player.without("deaths")).keys(1));
"""


def check():
    with World(GAME, 1, 1) as world:
        player = Player(world.gateway_ports[0], 1)
        player.must("join")
        view = player.must_see("view")
        for name in ["die", "finish"] if CONTROL else ["respawn", "save", "finish"]:
            player.must(name)
            player.wait(0.3)
        require(player.wait(10, lambda: player.results[view]["player", 1]["done"]), "the stream did not go on")
        extra = [op["row"] for op in player.ops(view, "update")[:-1]]
        return not extra, f"updates that changed nothing: {extra}"


judge(check)
