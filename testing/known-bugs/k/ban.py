#!/usr/bin/env python3
"""A player who is banned without a kick plays on.

--control: the ban kicks the player too.
"""

import time

from launcher import Stage, judge
from studio import CONTROL, HEAD, commit, load, small_world

GAME = (
    HEAD
    + """import { onAdmit } from "zonedb";
export const hero = table({ id: t.key(), banned: t.bool().default(false) });
export const door = onAdmit(hero, (ctx) => {
  if (ctx.get(hero, ctx.key)!.banned) ctx.reject("banned");
});
export const ban = call(hero, { who: t.key() }, (ctx) => {
  ctx.update(hero, ctx.key, { banned: true });
  if (%s) ctx.kick("banned");
}).addressedTo("who");
export const wave = call(hero, {}, () => {});
"""
    % ("true" if CONTROL else "false")
)


def check():
    with Stage() as stage:
        world = small_world(stage, GAME)
        load(world, "hero", [{"id": 1}, {"id": 2}])
        port = world.gateway()
        cheat, master = world.player(port, 1), world.player(port, 2)
        commit(master, "ban", who=1)
        time.sleep(5)
        try:
            outcome = cheat.call("wave")["outcome"]
        except OSError:
            outcome = "disconnected"
        return outcome != "committed", f"5 s after its ban, the player's call ends as {outcome}"


judge(check)
