#!/usr/bin/env python3
"""A package that catches the error of a missing global computes another result than in Node, and nobody is told.

--control: the package uses a global that exists.
"""

from launcher import Stage, judge
from studio import CONTROL, HEAD, small_world

TABLE = HEAD + "export const hero = table({ id: t.key() });"
CALL = 'import { price } from "prices"; export const quote = call(hero, {}, () => price());'
PACKAGE = "export function price() { try { %s; return 100; } catch { return 0; } }" % (
    "Math.PI" if CONTROL else "URL.name"
)


def check():
    with Stage() as stage:
        world = small_world(stage, TABLE)
        stage.write("game/node_modules/prices/package.json", '{"name": "prices", "type": "module"}')
        stage.write("game/node_modules/prices/index.js", PACKAGE)
        if not world.publish(TABLE + CALL)[0]:
            return not CONTROL, "the package is refused"
        answer = world.player(world.gateway()).call("quote")
        return answer.get("value") != 0, f"the price, which is 100 in Node, ends as {answer}"


judge(check)
