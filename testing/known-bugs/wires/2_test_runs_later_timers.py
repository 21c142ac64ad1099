#!/usr/bin/env python3
"""A test that leaves a bot or a time limit running passes on release 0.3. Now the game's later timers run, and fail it.

--control: the tests leave nothing running.
"""

from door import CONTROL
from launcher import Stage, judge

GAME = """
import { call, handler, t, table } from "zonedb";
export const player = table({ id: t.key(), steps: t.u32().default(0) });
export const endMatch = handler({}, (ctx) => { ctx.delete(player, ctx.key); });
export const join = call(player, {}, (ctx) => {
  ctx.insert(player, { id: ctx.caller });
  ctx.setTimer(player, ctx.caller, endMatch, 60_000);
});
export const step = call(player, {}, (ctx) => {
  const me = ctx.get(player, ctx.caller) ?? ctx.reject("the match is over");
  ctx.update(player, me.id, { steps: me.steps + 1 });
});
"""
TESTS = """
import { assert, test } from "zonedb/test";
test("a bot's steps are counted", async (world) => {
  const bot = await world.connect(1);
  await bot.call("join");
  void (async () => { for (let n = 0; n < %s; n++) { await bot.call("step"); await world.advance(100); } })();
  await world.until(() => world.row("player", 1).steps >= 5);
});
test("joining deletes nobody", async (world) => {
  const ada = await world.connect(1), me = ada.subscribe("me");
  me.on("delete", () => assert(false));
  await Promise.race([ada.call("join"), %s]);
});
"""
ME = 'import { query } from "zonedb"; export const me = query({}, (q) => q.from(player).keys(q.caller));'


def check() -> tuple[bool, str]:
    with Stage() as stage:
        stage.write("game/index.ts", GAME + ME)
        stage.write("game/a.test.ts", TESTS % (("5", "") if CONTROL else ("Infinity", "world.advance(90_000)")))
        done, said = stage.run("test", "game")
        return done, " ".join(said.split())


judge(check)
