#!/usr/bin/env python3
"""A publish gives a required column a default. A query that filters by it is cut, and a client that was away loses events.

The query's source, its columns and the rows that it matches are all as before.

--parameter: the publish widens the query's parameter from an integer to a float instead.
--control: the default goes to a column that the query shows, and does not filter by.
"""

import sys

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, event, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), level: t.u32(), hp: t.u32() });
export const whisper = event({ to: t.owner(player), n: t.u32() });
export const join = call(player, {}, (ctx) => void ctx.insert(player, { id: ctx.key, at: { x: 1, y: 1 }, level: 1, hp: 1 }));
export const tell = call(player, { n: t.u32() }, (ctx, { n }) => ctx.emit(whisper, { to: { owner: 1 }, n }));
export const around = query({ least: t.u8().default(1) }, (q, { least }) => [
  q.from(player).within(30).of(player, q.caller).where("level", ">=", least),
  q.from(whisper).ownedBy(player, q.caller),
]);
"""
CHANGE = ("level: t.u32()", "level: t.u32().default(1)")
if "--parameter" in sys.argv:
    CHANGE = ("least: t.u8()", "least: t.float()")
if CONTROL:
    CHANGE = ("hp: t.u32()", "hp: t.u32().default(1)")


def check():
    with Stage() as stage:
        world = World(stage).found(GAME)
        port = world.gateway()
        before, friend = Client(world, port, 1, partial_resets=True), Client(world, port, 2)
        before.must("join")
        friend.must("join")
        before.subscribe(1, "around")
        before.socket.shutdown(2)
        require(eventually(lambda: before.is_closed, 10), "the connection stays open")
        for n in range(5):
            friend.must("tell", n=n)
        require(*world.publish(GAME.replace(*CHANGE)))
        require(eventually(lambda: Client(world, port, 3).welcome["game_version"] == 2, 20), "the gateway lacks the game")
        after = Client(world, port, 1, results=before.results, token=before.token, partial_resets=True)
        require(eventually(lambda: after.frames, 20), "no frame comes")
        eventually(lambda: len(after.events) == 5, 3)
        return len(after.events) == 5, f"the client hears {len(after.events)} of 5 whispers, and is told {after.notes}"


judge(check)
