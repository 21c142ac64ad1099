#!/usr/bin/env python3
"""A detained player's `onDisconnect` is still put off, if it sends the player home to another zone.

The player owns 10 MiB. Another player's ferry has carried it too often, so it is detained, as in core-6.

--control: the ferry has carried it only once.
"""

from launcher import Stage, eventually, judge, now, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, handler, onDisconnect, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), online: t.bool().default(true) });
export const item = table({ id: t.key(), at: t.owner(player) });
export const join = call(player, { x: t.u8() }, (ctx, { x }) => void ctx.insert(player, { id: ctx.key, at: { x, y: 1 } }));
export const hoard = call(player, {}, (ctx) => {
  for (let n = 0; n < 4000; n++) ctx.insert(item, { at: { owner: ctx.key } });
});
export const sees = call(player, {}, (ctx) => !!ctx.get(player, 1));
export const ferry = call(player, { x: t.u8() }, (ctx, args) => ctx.setTimer(player, ctx.key, sail, 0, args));
export const sail = handler({ x: t.u8() }, (ctx, { x }) => ctx.update(player, 1, { at: { x, y: 1 } }));
export const bye = onDisconnect(player, (ctx) => void ctx.update(player, ctx.key, { online: false, at: { x: 250, y: 1 } }));
export const first = query({}, (q) => q.from(player).keys([1]));
"""


def check():
    with Stage() as stage:
        world = World(stage).found(GAME, zones="3x1")
        port = world.gateway()
        player, west, east = (Client(world, port, key) for key in (1, 2, 3))
        for client, x in (player, 50), (west, 50), (east, 150):
            client.must("join", x=x)
        for _ in range(5):
            player.must("hoard")
        for _ in range(6):
            west.must("ferry", x=150)
            is_detained = not eventually(lambda: east.must("sees"), 3)
            if is_detained or CONTROL:
                break
            east.must("ferry", x=50)
            require(eventually(lambda: west.must("sees"), 60), "the player does not come back")
        require(is_detained != CONTROL, f"the player is detained: {is_detained}")
        west.subscribe(1, "first")
        player.socket.shutdown(2)
        began = now()
        eventually(lambda: not west.results[1]["player", 1]["online"], 70)
        return now() - began < 15, f"the player was shown online for {now() - began:.0f} s after it had left"


judge(check)
