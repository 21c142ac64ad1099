#!/usr/bin/env python3
"""The guide to rooms gives a room "that of a party or a player" as its key. With a party that `ctx.insert` has made, that always fails.

With --control the party has a chosen key. The script also holds if the guide states the limit.
"""

import os
import re
from pathlib import Path

from launcher import Stage, judge
from studio import CONTROL, commit, found

GAME = """export const account = table({ id: t.key() });
export const party = table({ id: t.key() });
export const dungeon = room({ id: t.key() }).size(50, 50);
export const gather = call(account, {}, (ctx) => %s);
export const form = request({}, (ctx) => ctx.insert(party, { id: ctx.key }));
export const enter = call(account, { party: t.key() }, (ctx, args) => ctx.ask(dungeon, args.party, open));
export const open = request({}, (ctx) => ctx.get(dungeon, ctx.key)?.id ?? ctx.insert(dungeon, { id: ctx.key }));
""" % ("ctx.ask(party, ctx.randomKey(), form)" if CONTROL else "ctx.insert(party, {})")


def check():
    guide = (Path(os.environ["PROJECT"]) / "docs/guides/rooms.md").read_text()
    advice = re.search(r"^\|[^|\n]*party or a player.*$", guide, re.MULTILINE)
    if not advice or re.search("chosen|generated", advice[0]):
        return True, "the guide no longer advises that without the limit"
    with Stage() as stage:
        world = found(stage, GAME)
        player = world.player(world.gateway())
        answer = player.call("enter", party=commit(player, "gather"))
        return answer[
            "outcome"
        ] == "committed", f"making the party's room ended as {answer['outcome']}: {answer.get('reason')}"


judge(check)
