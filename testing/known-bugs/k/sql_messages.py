#!/usr/bin/env python3
"""`zonedb sql` leaves out gold that is in a reply under way, and does not say that any is under way.

--control: the reply has arrived.
"""

from launcher import Stage, eventually, judge, require
from studio import CONTROL, HEAD, load, one_line, small_world

GAME = (
    HEAD
    + """
export const hero = table({ id: t.key(), gold: t.u32() });
export const lend = call(hero, {}, (ctx) => {
  ctx.update(hero, ctx.key, { gold: 0 });
  ctx.ask(hero, ctx.key + 1, borrow);
});
export const borrow = request({}, () => {}).replied((ctx) => {
  if (%s) throw new Error("a bug");
  ctx.update(hero, ctx.key, { gold: 100 });
});
"""
    % ("false" if CONTROL else "true")
)


def check():
    with Stage() as stage:
        world = small_world(stage, GAME)
        load(world, "hero", [{"id": 1, "gold": 100}, {"id": 2, "gold": 0}])
        player = world.player(world.gateway())
        player.say(type="call", number=1, name="lend", args={}, settled_below=1)
        if CONTROL:
            player.wait(lambda message: message["type"] == "answer")
        else:
            require(eventually(lambda: "`borrow` has failed" in world.tool("status")[1], 30), "the reply does not wait")
        said = one_line(world.must("sql", "select sum(gold) from hero"))
        return "100" in said or "under way" in said, f"the sum of 100 gold is given as: {said}"


judge(check)
