// Coming, going and walking. A client only says where it wants to go, and the server moves the player.

import { call, everyRow, onConnect, onDisconnect, query, t } from "zonedb";
import { me } from "./common.js";
import { LAIR, STARTING_GOLD, TOWN_RADIUS, towards } from "./shared/rules.js";
import { item, itemKind, player } from "./tables.js";

const METRES_A_SECOND = 7;

export const arrive = onConnect(player, (ctx) => {
  if (ctx.get(player, ctx.key)) return ctx.update(player, ctx.key, { online: true });
  const near = (middle: number) => middle + (ctx.random() - 0.5) * TOWN_RADIUS;
  const at = { x: near(ctx.world.centre.x), y: near(ctx.world.centre.y) };
  ctx.insert(player, { id: ctx.key, at, gold: STARTING_GOLD });
  for (const kind of ctx.all(itemKind))
    if (kind.source === "starter") ctx.insert(item, { at: { owner: ctx.key }, kind: kind.id });
});

export const depart = onDisconnect(player, (ctx) =>
  ctx.update(player, ctx.key, { online: false, goal: null }),
);

export const walk = call(player, { to: t.point() }, (ctx, { to }) => {
  const max = me(ctx).at.in === undefined ? ctx.world.max : { x: LAIR.width, y: LAIR.height };
  if (to.x < 0 || to.y < 0 || to.x >= max.x || to.y >= max.y) ctx.reject("the world ends there");
  ctx.update(player, ctx.key, { goal: to });
});

export const step = everyRow(player, 100, (ctx, { id, at, goal }, elapsed) => {
  if (!goal) return;
  const next = towards(at, goal, (METRES_A_SECOND * elapsed) / 1000);
  ctx.update(player, id, { at: next, goal: next.x === goal.x && next.y === goal.y ? null : goal });
});

export const bag = query({}, (q) => [q.from(player).keys(q.caller), q.from(item).ownedBy(player, q.caller)]);

export const catalogue = query({}, (q) => q.from(itemKind).all());
