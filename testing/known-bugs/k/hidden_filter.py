#!/usr/bin/env python3
"""A filter that takes a client's argument tells that client the value of a hidden column.

--control: the filter is on a column that the query shows.
"""

from launcher import Stage, judge
from studio import CONTROL, HEAD, load, small_world

TABLE = HEAD + "export const hero = table({ id: t.key(), gold: t.u32(), fame: t.u32() });"
QUERY = """
export const rich = query({ least: t.u32() }, (q, { least }) =>
  q.from(hero.with("fame")).keys(2).where("%s", ">=", least));
""" % ("fame" if CONTROL else "gold")


def check():
    with Stage() as stage:
        world = small_world(stage, TABLE)
        load(world, "hero", [{"id": 2, "gold": 70, "fame": 0}])
        if not world.publish(TABLE + QUERY)[0]:
            return not CONTROL, "the query is refused"
        player, shown = world.player(world.gateway()), []
        for number, least in enumerate([70, 71], 1):
            player.say(type="subscribe", id=number, query="rich", args={"least": least})
            shown.append(len(player.wait(lambda message: message.get("sections"))["sections"][0]["ops"]))
        return shown[0] == shown[1], f"asking for at least 70 and 71 gave {shown} rows"


judge(check)
