// Appended to the extended game, in which players, items, lines and noises can then be in rooms. Dens have a few chosen keys,
// which are used again and again, or random ones. Cellars have generated keys. Every room soon caves in.

import { everyRow } from "zonedb";
import type { AnyRoom, Row } from "zonedb";

export const rat = table({ id: t.key(), at: t.position().orIn(den) });
export const tail = table({ id: t.key(), at: t.owner(rat) });

const spot = (ctx: Context) => ({ x: ctx.random() * 99, y: ctx.random() * 99 });
const enter = (ctx: Context, table: AnyRoom, key: number) =>
  ctx.update(player, ctx.key, { at: { in: key, table, ...spot(ctx) } });

export const delve = call(player, { key: t.key().optional(), rats: t.u32() }, (ctx, { key, rats }) => {
  ctx.ask(den, key ?? ctx.randomKey(), unlock, { rats });
});

export const unlock = request({ rats: t.u32() }, (ctx, { rats }) => {
  if (ctx.get(den, ctx.key)) return ctx.key;
  ctx.insert(den, { id: ctx.key });
  ctx.setTimer(den, ctx.key, denCaves, 200 + ctx.random() * 2000);
  for (let count = 0; count < rats; count++) {
    const owner = ctx.insert(rat, { at: { in: ctx.key, ...spot(ctx) } });
    if (count < 2) ctx.insert(tail, { at: { owner } });
    if (count === 0) ctx.setTimer(rat, owner, scurry, ctx.random() * 1500);
  }
  return ctx.key;
}).replied((ctx, _, key) => {
  if (ctx.get(player, ctx.key)) enter(ctx, den, key);
});

export const denCaves = handler({}, (ctx) => {
  ctx.emit(noise, { at: { in: ctx.key, table: den, x: 1, y: 1 }, cause: { kind: "hammer" } });
  ctx.delete(den, ctx.key);
});

// These two do not ask whether the den exists.
export const scurry = handler({}, (ctx) => {
  ctx.update(rat, ctx.key, { at: { in: 1 + Math.floor(ctx.random() * 4), ...spot(ctx) } });
});

export const intrude = call(player, { key: t.key() }, (ctx, { key }) => {
  enter(ctx, den, key);
  ctx.insert(item, { at: me(ctx).at, payload: me(ctx).payload });
  ctx.emit(noise, { at: me(ctx).at, cause: { kind: "hammer" } });
});

// A player in a room takes a step there, and the room's first rat follows.
export const pace = call(player, {}, (ctx) => {
  const { at } = me(ctx);
  if (at.in === undefined) return;
  const length = ctx.random() < 0.8 ? 1 : 30;
  const step = (from: number) => Math.min(99, Math.abs(from + (2 * ctx.random() - 1) * length));
  const to = { ...at, x: step(at.x), y: step(at.y) };
  ctx.update(player, ctx.key, { at: to });
  const [first] = at.table === den && ctx.random() < 0.3 ? ctx.inRoom(rat, den, at.in, { limit: 1 }) : [];
  if (first) ctx.update(rat, first.id, { at: to });
});

export const burrow = call(player, {}, (ctx) => {
  const key = ctx.insert(cellar, {});
  ctx.setTimer(cellar, key, cellarCaves, ctx.random() * 1000);
  enter(ctx, cellar, key);
});

export const cellarCaves = handler({}, (ctx) => ctx.delete(cellar, ctx.key));

// Bats are seen across borders, and flit between zones and dens until they are old.
export const bat = table({ id: t.key(), at: t.position().orIn(den), age: t.u8() }).visibleAcross(30);

export const rouse = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(bat, { at, age: 0 }));

export const flit = everyRow(bat, 200, (ctx, { id, at, age }) => {
  ctx.nearby(bat, at, 30);
  if (age === 6) return ctx.delete(bat, id);
  const { x, y } = ctx.world.max;
  const outside = { x: ctx.random() * (x - 1), y: ctx.random() * (y - 1) };
  ctx.update(bat, id, { age: age + 1, at: age % 3 === 1 ? { in: 1 + (id % 4), ...spot(ctx) } : outside });
});

// Some players flee to another den, which may be gone too.
export const evicted = onEvict(player, (ctx) => {
  const { at } = ctx.get(player, ctx.key);
  const { x, y } = ctx.world.max;
  if (at.in !== 1 && ctx.random() < 0.3) enter(ctx, den, 1);
  else ctx.update(player, ctx.key, { at: { x: ctx.random() * (x - 1), y: ctx.random() * (y - 1) } });
});

// Holds the searches against a plain reading of the zone, with one write of its own.
export const sniff = call(player, {}, (ctx) => {
  const { at } = me(ctx);
  ctx.insert(item, { at, payload: me(ctx).payload });
  const mm = (metres: number) => Math.round(metres * 1000);
  const isInRoom = (row: Row<typeof item>) =>
    row.at.in === at.in && row.at.table === at.table && !("owner" in row.at);
  const isNear = (row: Row<typeof item>) =>
    isInRoom(row) && (mm(row.at.x) - mm(at.x)) ** 2 + (mm(row.at.y) - mm(at.y)) ** 2 <= 9e8;
  const keys = (rows: { id: number }[]) => rows.map((row) => row.id).join();
  if (!ctx.nearby(bat, at, 30).every(isNear)) ctx.reject(WRONG_SEARCH);
  for (const table of [player, item, rat, bat]) {
    const all = ctx.all(table);
    const isListed = at.table !== den || keys(ctx.inRoom(table, den, at.in)) === keys(all.filter(isInRoom));
    if (!isListed || keys(ctx.within(table, at, 30)) !== keys(all.filter(isNear))) ctx.reject(WRONG_SEARCH);
  }
});
