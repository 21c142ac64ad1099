#!/usr/bin/env python3
"""A player who is online without a row at a world's export never gets `onDisconnect` in the moved world.

--control: the export waits until the old world has run `onDisconnect`.
"""

import time

from launcher import Stage, eventually, is_listening, judge, require
from world_kit import CONTROL, Client, World

GAME = """import { onConnect, onDisconnect, t, table } from "zonedb";
export const player = table({ id: t.key() });
export const book = table({ id: t.key(), hooks: t.string().default("") });
const note = (ctx, sign) => void ctx.update(book, ctx.key, { hooks: ctx.get(book, ctx.key).hooks + sign });
export const came = onConnect(player, (ctx) => note(ctx, "+"));
export const went = onDisconnect(player, (ctx) => note(ctx, "-"));"""


def hooks(world: World) -> str:
    return world.export("book")[0][0]["hooks"]


def check() -> tuple[bool, str]:
    with Stage() as stage:
        old = World(stage, "old").found(GAME)
        stage.write("book.csv", "id\n1\n")
        old.must("load", "book.csv")
        Client(old, gateway := old.gateway(), 1)
        require(eventually(lambda: hooks(old) == "+", 20), "the player does not come online")
        old.servers[gateway].terminate()
        old.servers[gateway].wait(20)
        require(eventually(lambda: hooks(old) == ("+-" if CONTROL else "+"), 40), "the export is not as planned")
        old.kill(*old.nodes)
        new = World(stage, "new")
        new.start_nodes()
        require(eventually(lambda: all(map(is_listening, new.nodes)), 30), "the nodes do not listen")
        new.must("found", "--zones", "3x3", "--zone-size", 100)
        new.must("publish", "game", "--for-load")
        new.must("load", "rows/book.jsonl")
        new.must("publish", "game")
        gateway = new.gateway()
        time.sleep(30)
        away = hooks(new)
        Client(new, gateway, 1)
        eventually(lambda: hooks(new) != away, 20)
        return hooks(new) == "+-+", f"the hooks are {away} after 30 s away, and {hooks(new)} once the player is back"


judge(check)
