#!/usr/bin/env python3
"""A migration fails on one row. A player who stands near it gets no frame for any query, and loses the events of its chat.

--control: that row is out of the player's view.
"""

import time

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, event, migrate, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), gold: t.u32() });
export const line = event({ to: t.owner(player) });
export const join = call(player, { x: t.u8(), gold: t.u32() }, (ctx, { x, gold }) => void ctx.insert(player, { id: ctx.key, at: { x, y: 50 }, gold }));
export const say = call(player, {}, (ctx) => void ctx.emit(line, { to: { owner: ctx.key } }));
export const view = query({}, (q) => q.from(player).within(20).of(player, q.caller));
export const chat = query({}, (q) => q.from(line).ownedBy(player, q.caller));
"""
MIGRATION = "export const double = migrate(player, (row) => { %s return { gold: row.gold * 2 }; });"


def check():
    with Stage() as stage:
        world = World(stage).found(GAME, zones="2x1", founding=("--retention", 5))
        port = world.gateway()
        client = Client(world, port, 1, partial_resets=True)
        client.must("join", x=50, gold=1)
        Client(world, port, 2).must("join", x=5 if CONTROL else 55, gold=0)
        client.subscribe(1, "view"), client.subscribe(2, "chat")
        client.must("say")
        require(eventually(lambda: client.events, 10), "the chat is silent")
        client.events.clear()
        require(*world.publish(GAME + MIGRATION % 'if (!row.gold) throw new Error("no gold");'))
        for _ in range(15):
            time.sleep(2)
            client.must("say")
        time.sleep(1)
        meanwhile = len(client.events)
        require(*world.publish(GAME + MIGRATION % ""))
        eventually(lambda: len(client.events) == 15 or client.noted("reset"), 20)
        resets = [it["why"] for it in client.noted("reset")]
        return len(client.events) == 15 and not resets, (
            f"of 15 lines, {meanwhile} came before the correction and {len(client.events)} in all, with the resets {resets}"
        )


judge(check)
