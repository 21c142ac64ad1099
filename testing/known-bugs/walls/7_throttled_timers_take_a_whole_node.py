#!/usr/bin/env python3
"""L3: a zone looks at every timer that it has set aside in each turn, so one throttled handler holds up all zones of its node."""

import time

from rig import require, run, say
from rig_world import World

COUNT = 300_000
GAME = """
import { call, handler, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), steps: t.u32().default(0) });
export const crop = table({ id: t.key(), at: t.position() });
export const ripen = handler({}, (ctx) => {
  let sum = 0;
  for (let turn = 0; turn < 100000; turn++) sum += turn;  // A few milliseconds, so that the zone throttles it.
});
export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.key, at }));
export const step = call(player, {}, (ctx) => ctx.update(player, ctx.key, { steps: ctx.get(player, ctx.key)!.steps + 1 }));
"""


def probe(control):
    with World(GAME, columns=2, rows=1) as world:
        world.connect(1).must("join", at={"x": 150, "y": 50})
        world.publish(GAME, "--pause")
        # In the control the zone is as large and the handler is throttled too, but only 5,000 of the timers are due.
        due = lambda key: "2099" if control and key > 5000 else "2020"
        line = lambda key: (
            f'{{"table":"crop","row":{{"id":{key},"at":{{"x":5,"y":5}}}},"timers":[{{"handler":"ripen","due":"{due(key)}-01-01T00:00:00Z","args":{{}}}}]}}\n'
        )
        file = world.folder / "crops.jsonl"
        file.write_text("".join(map(line, range(1, COUNT + 1))))
        world.must("load", file, seconds=200)
        world.publish(GAME)
        for stretch in range(4):
            bystander, waits, end = world.connect(1), [], time.monotonic() + 10
            while (began := time.monotonic()) < end:
                bystander.call("step")
                waits.append(time.monotonic() - began)
                time.sleep(0.01)
            median = sorted(waits)[len(waits) // 2] * 1000
            say(f"median {median:.0f} ms, longest {max(waits) * 1000:.0f} ms")
        require("ripen" in world.nodes[0].log(), "the handler was not throttled")
        return (
            median < 30,
            f"in another zone the median call took {median:.0f} ms, and the longest {max(waits) * 1000:.0f} ms",
        )


run(probe)
