#!/usr/bin/env python3
"""A client sends 400 steps at once, each over a border. About half are refused as `unavailable` in a healthy world.

Each call that has waited behind another sleeps for 40 ms at the gateway before it follows its row.

--control: the client waits for each answer. The same steps then all commit, in a quarter of the time.
"""

from collections import Counter

from launcher import Stage, judge, now, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const join = call(player, {}, (ctx) => void ctx.insert(player, { id: ctx.key, at: { x: 101, y: 1 } }));
export const go = call(player, { x: t.u8() }, (ctx, { x }) => ctx.update(player, ctx.key, { at: { x, y: 1 } }));
"""
STEPS = [99, 101] * 200


def check():
    with Stage() as stage:
        world = World(stage).found(GAME)
        player = Client(world, world.gateway(), 1)
        player.must("join")
        began = now()
        answers = [player.call("go", x=x) for x in STEPS]
        one_by_one = now() - began
        require(one_by_one < 6, f"this machine is too slow: the steps take {one_by_one:.1f} s one by one")
        if not CONTROL:
            began = now()
            answers = [player.answer(number) for number in [player.start("go", x=x) for x in STEPS]]
        ends = Counter(answer.get("error", {}).get("code", answer["outcome"]) for answer in answers)
        return set(ends) == {"committed"}, f"{dict(ends)} in {now() - began:.1f} s; one by one they take {one_by_one:.1f} s"


judge(check)
