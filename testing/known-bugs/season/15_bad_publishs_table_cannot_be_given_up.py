#!/usr/bin/env python3
"""The runbook gives up a bad publish's new table with `--drop`. That is refused for good if an `.orIn()` or a `t.owner()` has named it.

No row was ever in the room or with the owner. With --control no column names the new tables.
"""

from launcher import Stage, judge, require
from studio import CONTROL, found, publish

GAME = """%s
export const hero = table({ id: t.key(), at: t.position()%s });
export const item = table({ id: t.key(), at: t.owner(hero%s) });
"""
GOOD = GAME % ("", "", "")
BANK = GAME % ("export const bank = table({ id: t.key() });", "", "" if CONTROL else ", bank")
CAVE = GAME % ("export const cave = room({ id: t.key() }).size(9, 9);", "" if CONTROL else ".orIn(cave)", "")


def check():
    refusals = []
    for table, bad in ("bank", BANK), ("cave", CAVE):
        with Stage() as stage:
            world = found(stage, GOOD)
            require(*publish(world, bad))
            accepted, said = publish(world, GOOD, "--drop", table)
            refusals += [] if accepted else [said.split(" Nothing")[0]]
    return not refusals, " / ".join(refusals) or "both tables were given up"


judge(check)
