#!/usr/bin/env python3
"""Between an upgrade and `finalize`, somebody else's stream expires the token of a client that has missed nothing.

--control: the upgrade is finalized first.
"""

import time

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, Client, World, last_release

GAME = """
import { call, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), n: t.u32().default(0) });
export const join = call(player, { x: t.u8() }, (ctx, { x }) => void ctx.insert(player, { id: ctx.key, at: { x, y: 50 } }));
export const fidget = call(player, { n: t.u32() }, (ctx, { n }) => void ctx.update(player, ctx.key, { n }));
export const view = query({}, (q) => q.from(player).within(20).of(player, q.caller));
"""


def check():
    with Stage() as stage:
        world = World(stage)
        world.binary = last_release()
        world.found(GAME, zones="2x1", founding=("--retention", 5))
        world.roll(stage.binary)
        if CONTROL:
            world.must("finalize")
        port = world.gateway()
        absent, other = Client(world, port, 1), Client(world, port, 2)
        absent.must("join", x=150), other.must("join", x=95)
        other.subscribe(1, "view"), absent.subscribe(1, "view")
        time.sleep(3)
        token, results = absent.token, {1: dict(absent.results[1])}
        for n in range(100):
            other.must("fidget", n=n)
            time.sleep(0.2)
        back = Client(world, port, 1, results, token=token)
        require(eventually(lambda: back.frames, 20), "no frame comes")
        resets = [it["why"] for it in back.noted("reset")]
        return not resets, f"a client whose zone has had no change for 20 s, at a retention of 5 s, got the resets {resets}"


judge(check)
