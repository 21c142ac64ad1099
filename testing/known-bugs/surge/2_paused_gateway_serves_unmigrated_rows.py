#!/usr/bin/env python3
"""A gateway is paused during a publish. A subscription made after the publish has returned gets an unmigrated value.

--control: the gateway is not paused.
"""

from launcher import Stage, judge, require
from world_kit import CONTROL, Client, World, in_background

GAME = """
import { call, migrate, query, t, table } from "zonedb";
export const player = table({ id: t.key(), gold: t.u32() });
export const join = call(player, {}, (ctx) => void ctx.insert(player, { id: ctx.key, gold: 7 }));
export const me = query({}, (q) => q.from(player).keys(q.caller));
export const chest = table({ id: t.key(), at: t.position(), gold: t.u32() });
export const bury = call(chest, {}, (ctx) => void ctx.insert(chest, { id: ctx.key, at: { x: 5, y: 5 }, gold: 7 }));
export const near = query({}, (q) => q.from(chest).within(9).of({ x: 5, y: 5 }));
"""
MIGRATION = "export const toCents = migrate(chest, (old) => ({ gold: old.gold * 100 }));"


def check() -> tuple[bool, str]:
    with Stage() as stage:
        world = World(stage).found(GAME, zones="1x1")
        port = world.gateway()
        client, sent = Client(world, port, 1), []
        client.must("bury")
        client.subscribe(1, "near")
        client.on_frame = lambda frame: sent.extend(
            op["row"]["gold"] for it in frame["sections"] if it["subscription"] == 2 for op in it["ops"]
        )
        if not CONTROL:
            in_background(world.pause, port, 4)
        require(*world.publish(GAME + MIGRATION))
        client.subscribe(2, "near", seconds=15)
        client.call("join")
        require(sent, "the subscription got no row")
        return 7 not in sent, f"the new subscription was sent {sent}, where the migration turns 7 into 700"


judge(check)
