#!/usr/bin/env python3
"""hooks-990: two of three nodes start with clocks that are a minute slow, and are corrected. One clock then jumps an hour
ahead, and timers that were set for 30 minutes fire at once.

Control: all the nodes start with right clocks.
"""

import sys
import time

sys.dont_write_bytecode = True
from rig import CONTROL, World, eventually, harness, judge, keys_at, require

GAME = """import { call, handler, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), fired: t.bool().default(false) });
export const ring = handler({}, (ctx) => ctx.update(player, ctx.key, { fired: true }));
export const join = call(player, {}, (ctx) => {
    ctx.insert(player, { id: ctx.key, at: ctx.zone.centre });
    ctx.setTimer(player, ctx.key, ring, 1800000);
});
export const look = call(player, {}, (ctx) => ctx.get(player, ctx.key).fired);
"""
ZONES = 6


def fired_after(clients, seconds):
    for client in clients:
        client.wait(seconds / len(clients))
    return sum(client.must("look") for client in clients)


def check():
    with World(GAME, columns=3, rows=2) as world:
        for port in list(world.servers):
            world.kill(port)
        slow = world.node_ports[:2]
        for port in slow:
            world.set_clock(port, 0 if CONTROL else -60)
        for port in world.node_ports + world.gateway_ports:
            world.restart(port)
        time.sleep(6)
        for port in slow:
            world.set_clock(port, 0)
            time.sleep(2)

        def is_whole():
            return world.command("status", "--check").returncode == 0 and harness.is_ready(world.gateway_ports[0])

        require(eventually(is_whole, 30), "the cluster was not whole after the correction")
        clients = [world.connect(next(keys_at(zone, ZONES))) for zone in range(ZONES)]
        for client in clients:
            client.must("join")
        require(fired_after(clients, 6) == 0, "timers fired before the jump")
        world.set_clock(world.writer_of(0), 3600)
        fired = fired_after(clients, 4)
        return fired == 0, f"{fired} of {ZONES} timers fired half an hour early"


judge(check)
