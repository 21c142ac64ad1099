#!/usr/bin/env python3
"""T1: after one stop of 10 s, a correct tick of 40 rows is all but stopped for minutes, because each row finds its part by runaways of its own.

A run's work grows with `elapsed`, and about 6 s of it fit into a run's steps. With --control there is no stop.
"""

import time

from launcher import Stage, eventually, judge, require
from studio import CONTROL, found, load, stop

ROWS, WATCH = 40, 60
GAME = """export const farm = table({ id: t.key(), at: t.position(), runs: t.int(0).default(0), last: t.int(0).default(0), until: t.int(0).default(0) });
export const grow = everyRow(farm, 1000, (ctx, row, elapsed) => {
  for (let n = 0; n < elapsed * 150; n++);
  const period = ctx.now - ctx.now % 1000;
  ctx.update(farm, row.id, { runs: row.runs + 1, last: ctx.now, until: row.until ? row.until + elapsed : period });
});"""


def check():
    with Stage() as stage:
        world = found(stage, GAME, zones="1x1")
        load(world, "farm", [{"id": key, "at": {"x": 5, "y": 5}} for key in range(1, ROWS + 1)])
        read = lambda: world.rows("farm")
        require(eventually(lambda: all(row["runs"] >= 3 for row in read()), 20), "the tick does not pay")
        if not CONTROL:
            stop(world, *world.nodes)
            time.sleep(10)
            for port in world.nodes:
                world.restart(port)
            require(world.becomes_whole(), "the cluster does not come back")
        back, before = time.time(), sum(row["runs"] for row in read())
        while time.time() < back + WATCH:
            time.sleep(10)
            rows, now = read(), time.time()
            runs, debt = sum(row["runs"] for row in rows) - before, now - min(row["until"] for row in rows) / 1000
            seen = f"{now - back:.0f} s later a row has had {runs / ROWS:.1f} runs on average, and the largest debt is {debt:.0f} s"
            print(seen, flush=True)
            if debt < 5:
                return True, seen
        return False, seen


judge(check)
