#!/usr/bin/env python3
"""The live world takes its staging world's export from after a reuse of names, and reads those in their old meaning.

In staging, `gold` and `gems` have changed names. A chest is loaded from there into the live world, which lacks those publishes.

--control: they change places by a migration, for which the load is refused.
"""

import json
import sys

from launcher import Stage, judge, require
from scenes.stage import World

SWAP = "export const swap = migrate(chest, (old) => ({ gold: old.gems, gems: old.gold }));"


def game(one="gold: t.u32()", other="gems: t.u32()"):
    return f"""import {{ call, migrate, t, table }} from "zonedb";
        export const chest = table({{ id: t.key(), {one}, {other} }});
        export const burn = call(chest, {{}}, (ctx) => ctx.delete(chest, ctx.key));"""


def check():
    with Stage() as stage:
        live, chest = World(stage).found(game()), {"id": 1, "gold": 5000, "gems": 2}
        stage.write("first.jsonl", json.dumps({"table": "chest", "row": chest}))
        live.must("load", "first.jsonl")
        live.back_up()
        staging = World(stage, "staging").restore("--from", "backup", "--copy")
        require(live.player(live.gateway(), 1).call("burn")["outcome"] == "committed", "the chest stays")
        renames = [
            game('coins: t.u32().was("gold")'),
            game("coins: t.u32()", 'gold: t.u32().was("gems")'),
            game('gems: t.u32().was("coins")', "gold: t.u32()"),
        ]
        for source in [game() + SWAP] if "--control" in sys.argv else renames:
            require(*staging.publish(source))
        staging.must("export", "staged")
        done, said = live.tool("load", "staged/chest.jsonl")
        if not done:
            require("migration" in said, said)
            return True, "the load is refused"
        return live.rows("chest") == [chest], f"{chest} has come back as {live.rows('chest')}"


judge(check)
