#!/usr/bin/env python3
"""A subscription is ended for following too many rows, although its connection never names more than 4,000 of its 4,096.

Five queries each follow the keys in one list. One transaction moves 1,000 keys from the last list to the first.

--control: it moves them from the first list to the last.
"""

from launcher import Stage, eventually, judge, require
from world_kit import CONTROL, Client, World

GAME = """
import { call, query, t, table } from "zonedb";
export const army = table({ id: t.key(), at: t.position(), units: t.list(t.key()) });
export const unit = table({ id: t.key(), at: t.position() });
export const raise = call(army, { count: t.u32() }, (ctx, { count }) => {
  const at = ctx.zone.centre;
  return ctx.insert(army, { at, units: Array.from({ length: count }, () => ctx.insert(unit, { at })) });
});
export const hand = call(army, { from: t.key(), to: t.key() }, (ctx, { from, to }) => {
  ctx.update(army, to, { units: ctx.get(army, from).units });
  ctx.update(army, from, { units: [] });
});
export const units = query({ id: t.key() }, (q, { id }) => q.from(unit).keys(q.row(army, id).units));
"""


def check():
    with Stage() as stage:
        world = World(stage).found(GAME)
        player = Client(world, world.gateway(), 1)
        giver, taker = (0, 4) if CONTROL else (4, 0)
        armies = [player.must("raise", count=0 if n == taker else 1000) for n in range(5)]
        for n, army in enumerate(armies):
            player.say(type="subscribe", id=n, query="units", args={"id": army})
            require(eventually(lambda: n in player.results, 30), f"no snapshot: {player.notes}")  # noqa: B023
        player.must("hand", **{"from": armies[giver], "to": armies[taker]})
        require(eventually(lambda: player.noted("subscription_failed") or player.results[taker], 30), "nothing comes")
        failed = player.noted("subscription_failed")
        return not failed, f"the results have {[len(player.results[n]) for n in range(5)]} rows, and these fail: {failed}"


judge(check)
