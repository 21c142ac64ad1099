#!/usr/bin/env python3
"""A restored world's export says that it has minted keys which its ancestor has, so the ancestor refuses its rows.

A staging row is made to name a tree that the live world has planted since the copy. That row is loaded into the live world.

--control: the tree is from before the copy.
"""

import sys

from launcher import Stage, judge, require
from scenes.stage import World

GAME = """import { call, t, table } from "zonedb";
export const deed = table({ id: t.key(), tree: t.key() });
export const tree = table({ id: t.key() });
export const plant = call(deed, {}, (ctx) => ctx.insert(tree, {}));
export const own = call(deed, { key: t.key() }, (ctx, { key }) => void ctx.insert(deed, { id: ctx.key, tree: key }));"""


def check():
    with Stage() as stage:
        live = World(stage).found(GAME, zones="1x1")
        planter = live.player(live.gateway(), 1)
        earlier = planter.call("plant")["value"]
        live.back_up()
        staging = World(stage, "staging").restore("--from", "backup", "--copy")
        later = live.player(live.gateways[0], 1).call("plant")["value"]
        answer = staging.player(staging.gateway(), 1).call("own", key=earlier if "--control" in sys.argv else later)
        require(answer["outcome"] == "committed", answer)
        staging.must("export", "staged")
        done, said = live.tool("load", "staged/deed.jsonl")
        require(done or "minted" in said, said)
        return done, " ".join(said.split())


judge(check)
