#!/usr/bin/env python3
"""The export of a game whose start hook makes rows cannot be loaded into a new world.

A load needs a published game, and the publish runs the hook, which generates the keys that the export has.
With --control a call makes the same chests.
"""

from kit import CONTROL, commit, export, one_line
from launcher import Stage, judge
from scenes.stage import World

GAME = """
import { call, onZoneStart, t, table } from "zonedb";
export const player = table({ id: t.key() });
export const chest = table({ id: t.key(), at: t.position(), gold: t.u32() });
const place = (ctx) => void ctx.insert(chest, { at: ctx.zone.centre, gold: 100 });
export const build = call(player, {}, place);
""" + ("" if CONTROL else "export const start = onZoneStart(place);")


def check():
    with Stage() as stage:
        old = World(stage).found(GAME)
        commit(old.player(old.gateway()), "build")
        chests = export(old, "rows")["chest"]
        new = World(stage, "new").found(GAME, zones="3x3")
        said = new.tool("load", "rows/chest.jsonl")[1]
        loaded = export(new, "again")["chest"]
        kept = sum(loaded.get(key) == row for key, row in chests.items())
        return kept == len(chests), f"the new world has {kept} of {len(chests)} chests. The load said `{one_line(said)}`"


judge(check)
