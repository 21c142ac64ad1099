#!/usr/bin/env python3
"""A failover and a later rolling restart expire a token that has missed only closings.

A client is away from a quiet zone, which somebody else watches together with a busy one. Its writer is killed and
restarted, and later each node is restarted in turn. Five lines are said just before the client returns.

--control: there is no failover before the rolling restart.
"""

import copy
import time

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, Client, World, in_background

GAME = """
import { call, event, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const line = event({ at: t.position(), n: t.u32() });
export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.key, at }));
export const shout = call(player, { n: t.u32() }, (ctx, { n }) => void ctx.emit(line, { at: ctx.get(player, ctx.key).at, n }));
export const square = query({ at: t.point() }, (q, { at }) => q.from(player, line).within(20).of(at));
"""
QUIET, BUSY = {"x": 50, "y": 50}, {"x": 150, "y": 50}


def check():
    with Stage() as stage:
        world = World(stage).found(GAME, zones="2x1", founding=("--retention", 10))
        port = world.gateway()
        crier, client, other = (Client(world, port, key) for key in (1, 2, 3))
        crier.must("join", at=QUIET)
        other.must("join", at=BUSY)
        other.subscribe(1, "square", at=QUIET)
        other.subscribe(2, "square", at=BUSY)

        def chatter():
            while True:
                other.call("shout", n=0)
                time.sleep(0.1)

        in_background(chatter)
        time.sleep(2)
        client.subscribe(1, "square", at=QUIET)
        client.socket.shutdown(2)
        if not CONTROL:
            world.kill(writer := world.writers()[0])
            time.sleep(2)
            world.restart(writer)
        time.sleep(35)
        world.roll(stage.binary)
        time.sleep(2)
        for n in range(5):
            crier.must("shout", n=n)
        back = Client(world, port, 2, copy.deepcopy(client.results), token=client.token)
        require(eventually(lambda: back.frames, 20), "the resume got no frame")
        time.sleep(1)
        resets = [note["why"] for note in back.noted("reset")]
        return not resets and len(back.events) == 5, f"resets: {resets}; it heard {len(back.events)} of the 5 lines"


judge(check)
