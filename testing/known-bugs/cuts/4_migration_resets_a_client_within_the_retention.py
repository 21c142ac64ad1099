#!/usr/bin/env python3
"""A migration of one row, which has finished and changes no query, resets a client that resumes within the retention.

While the client is away, the list that one of its queries follows is replaced six times, and ten events are sent to it.

--control: the publish has no migration.
"""

import socket
import time

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, event, migrate, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), gold: t.u32().default(1), watched: t.list(t.key()) });
export const lot = table({ id: t.key(), at: t.position() });
export const line = event({ to: t.owner(player) });
export const join = call(player, {}, (ctx) => void ctx.insert(player, { id: ctx.key, at: { x: 50, y: 50 }, watched: [] }));
export const watch = call(player, { page: t.u32() }, (ctx, { page }) => {
  ctx.update(player, ctx.key, { watched: Array.from({ length: 800 }, (_, n) => page * 1000 + n) });
});
export const say = call(player, {}, (ctx) => void ctx.emit(line, { to: { owner: ctx.key } }));
export const lots = query({}, (q) => q.from(lot).keys(q.row(player, q.caller).watched));
export const chat = query({}, (q) => q.from(line).ownedBy(player, q.caller));
"""
MIGRATION = "export const double = migrate(player, (row) => ({ gold: row.gold * 2 }));"


def check():
    with Stage() as stage:
        world = World(stage).found(GAME, zones="2x1")
        port = world.gateway()
        client, other_tab = Client(world, port, 1, partial_resets=True), Client(world, port, 1)
        client.must("join")
        client.subscribe(1, "lots"), client.subscribe(2, "chat")
        time.sleep(1)
        client.socket.shutdown(socket.SHUT_RDWR)
        for page in range(1, 7):
            other_tab.must("watch", page=page)
        for _ in range(10):
            other_tab.must("say")
        require(*world.publish(GAME + ("export const idle = call(player, {}, () => {});" if CONTROL else MIGRATION)))
        time.sleep(3)
        back = Client(world, port, 1, client.results, token=client.token, partial_resets=True)
        eventually(lambda: len(back.events) == 10 or back.noted("reset"), 40)
        resets = [it["why"] for it in back.noted("reset")]
        return not resets and len(back.events) == 10, f"the client got the resets {resets}, and {len(back.events)} of 10 events"


judge(check)
