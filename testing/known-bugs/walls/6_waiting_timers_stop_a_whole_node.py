#!/usr/bin/env python3
"""L3: a zone whose timers wait goes over all of them in one step, which stops the other zones of its node."""

import json

from rig import eventually, require, run
from rig_world import World, longest_gap

COUNT = 1_000_000
GAME = """
import { call, handler, request, room, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), steps: t.u32().default(0) });
export const crop = table({ id: t.key(), at: t.position() });
export const dungeon = room({ id: t.key() }).size(9, 9);
export const mob = table({ id: t.key(), at: t.position().orIn(dungeon) });
export const open = request({}, (ctx) => {
  for (let count = 0; count < 1000; count++) ctx.insert(mob, { at: { in: ctx.key, x: 1, y: 1 } });
  ctx.insert(dungeon, { id: ctx.key });
  return ctx.zone.min.x;
});
export const reopen = call(dungeon, {}, (ctx) => {
  if (ctx.get(dungeon, ctx.key)) ctx.delete(dungeon, ctx.key);
  ctx.ask(dungeon, ctx.key, open);
});
export const ripen = handler({}, (ctx) => { BODY });
export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.key, at }));
export const step = call(player, {}, (ctx) => ctx.update(player, ctx.key, { steps: ctx.get(player, ctx.key)!.steps + 1 }));
"""


def probe(control):
    with World(GAME.replace("BODY", "throw new Error('a slip');"), columns=2, rows=1) as world:
        # In the control the zone is as large, and its timers are not due.
        timers = json.dumps(
            [{"handler": "ripen", "due": "2099-01-01T00:00:00Z" if control else "2020-01-01T00:00:00Z", "args": {}}]
        )
        file = world.folder / "crops.jsonl"
        file.write_text(
            "".join(
                f'{{"table":"crop","row":{{"id":{key},"at":{{"x":5,"y":5}}}},"timers":{timers}}}\n'
                for key in range(1, COUNT + 1)
            )
        )
        world.must("load", file, seconds=200)
        waiting = lambda: f"{COUNT} runs wait" in world.command("status")[1]
        require(control or eventually(waiting, 200, 1), "the timers do not all wait")
        world.connect(1).must("join", at={"x": 150, "y": 50})
        before, _ = longest_gap(world, lambda: None)
        key = next(key for key in range(2, 50) if world.connect(key).must("reopen") == 0)
        reopening, _ = longest_gap(world, lambda: world.connect(key).start(("reopen", {})))
        publishing, drops = longest_gap(world, lambda: world.publish(GAME.replace("BODY", "")))
        seen = (
            f"another zone committed nothing for {reopening:.2f} s when a room was made again, and for {publishing:.2f} s at the publish "
            f"of the fix, which cost its player {drops} connections. Before that its longest gap was {before:.2f} s"
        )
        return max(reopening, publishing) < max(0.5, 2 * before), seen


run(probe)
