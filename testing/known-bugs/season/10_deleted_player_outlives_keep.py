#!/usr/bin/env python3
"""After a restart of all nodes, a deleted player's row stays in the backup long after `--keep` has passed.

With --control only the agent restarts.
"""

import time

from launcher import Stage, eventually, judge, require
from studio import CONTROL, backed_up, commit, found, load, run, stop

GAME = """export const hero = table({ id: t.key(), at: t.position(), email: t.string() });
export const erase = call(hero, {}, (ctx) => ctx.delete(hero, ctx.key));
export const clock = table({ id: t.key(), at: t.position(), now: t.int(0) });
export const busy = everyRow(clock, 200, (ctx, row) => ctx.update(clock, row.id, { now: ctx.now }));
"""
KEEP = "--keep", "10s", "--snapshot-every", "3s"


def check():
    with Stage() as stage:
        world = found(stage, GAME, zones="1x1")
        load(world, "hero", [{"id": 1, "at": {"x": 5, "y": 5}, "email": "ada@example.com"}])
        load(world, "clock", [{"id": 1, "at": {"x": 5, "y": 5}, "now": 0}])
        agent = world.back_up(*KEEP)
        moment = world.status()["backup"]["newest"]
        ask = lambda: run(world, "sql", "--from", "backup", "--at", moment, "select email from hero")
        require("ada@" in ask()[1], f"the backup lacks the player: {ask()[2]}")
        commit(world.player(world.gateway()), "erase")
        backed_up(world, 1)
        agent.terminate()
        agent.wait()
        if not CONTROL:
            stop(world, *world.nodes)
            for port in world.nodes:
                world.restart(port)
            require(world.becomes_whole(), "the cluster does not start")
        world.back_up(*KEEP)
        gone = eventually(lambda: time.sleep(1) or "ada@" not in ask()[1], 80)
        return (
            gone,
            f"with --keep 10s, the deleted player {'has expired' if gone else 'can still be read from the backup after 80 s'}",
        )


judge(check)
