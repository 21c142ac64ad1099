#!/usr/bin/env python3
"""With one replica, the zones of a healthy machine refuse calls that read the time while the two other machines are frozen.

--control: only one of them is frozen.
"""

import signal
import time

from definition import home_zone
from launcher import Stage, eventually, judge
from world_kit import CONTROL, Client, World

GAME = """
import { call, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), n: t.u32().default(0) });
export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.key, at }));
export const fidget = call(player, {}, (ctx) => void ctx.update(player, ctx.key, { n: ctx.now % 1000 }));
"""
ZONES = 3


def check():
    with Stage() as stage:
        world = World(stage).found(GAME, zones=f"{ZONES}x1", founding=("--replicas", 1))
        client = Client(world, world.gateway(), next(key for key in range(1, 99) if home_zone(key, ZONES) == 0))
        client.must("join", at={"x": 50, "y": 50})
        others = sorted(set(world.nodes) - {world.writers()[0]})
        for port in others[:1] if CONTROL else others:
            world.servers[port].send_signal(signal.SIGSTOP)
        time.sleep(3)
        answers = []
        has_run = eventually(lambda: answers.append(client.call("fidget")) or answers[-1]["outcome"] == "committed", 20)
        return has_run, f"the last of {len(answers)} calls to the healthy zone got {answers[-1]}"


judge(check)
