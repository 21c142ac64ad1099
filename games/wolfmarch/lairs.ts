// A dungeon for each party. A party is a guild, or a player who has none.
//
// A lair is a room under its party's key, so whoever comes first makes it and the others find it. Walking, fighting and
// the view are those of the open world, since no search or event crosses a room's walls.

import { call, handler, onEvict, request } from "zonedb";
import type { Context } from "zonedb";
import { me } from "./common.js";
import { distance, LAIR, TOWN_RADIUS } from "./shared/rules.js";
import { lair, player, wolf } from "./tables.js";

const PACK = 3;
const STANDS_FOR = 600_000;
const STANDS_EMPTY_FOR = 2000;

export const delve = call(player, {}, (ctx) => {
  const { id, at, guild } = me(ctx);
  if (distance(at, ctx.world.centre) > TOWN_RADIUS) ctx.reject("the way down is in the town");
  ctx.ask(lair, guild ?? id, open);
});

export const open = request({}, (ctx) => {
  if (ctx.get(lair, ctx.key)) return ctx.key;
  for (let count = 1; count <= PACK; count++) {
    const den = { x: LAIR.width * (0.3 + (0.6 * count) / PACK), y: LAIR.height * (0.2 + 0.6 * ctx.random()) };
    ctx.insert(wolf, { at: { in: ctx.key, ...den }, den });
  }
  ctx.insert(lair, { id: ctx.key });
  ctx.setTimer(lair, ctx.key, collapse, STANDS_FOR);
  return ctx.key;
}).replied((ctx, _, key) => {
  if (key !== (me(ctx).guild ?? ctx.key)) ctx.reject("you have left that party");
  const y = LAIR.height * (0.2 + 0.6 * ctx.random());
  ctx.update(player, ctx.key, { at: { in: key, x: 3, y }, goal: null });
});

/** For a run in a lair's zone, after one of its wolves has died. */
export function collapseIfCleared(ctx: Context, key: number): void {
  if (ctx.get(lair, key) && ctx.inRoom(wolf, lair, key).every(({ hp }) => hp === 0))
    ctx.setTimer(lair, key, collapse, STANDS_EMPTY_FOR);
}

// Its wolves are deleted with it, and its players are evicted.
export const collapse = handler({}, (ctx) => ctx.delete(lair, ctx.key));

export function returnToTown(ctx: Context): void {
  ctx.update(player, ctx.key, { at: ctx.world.centre, goal: null });
}

export const evicted = onEvict(player, returnToTown);

export const climb = call(player, {}, (ctx) => {
  if (me(ctx).at.in === undefined) ctx.reject("you are in no lair");
  returnToTown(ctx);
});
