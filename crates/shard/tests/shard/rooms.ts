// The game of `rooms.rs`. Its world is 4 by 1 metres, so a dungeon is larger than all of it.
import { call, event, handler, onEvict, request, room, t, table } from "zonedb";
import type { Context, Key, Point } from "zonedb";

export const dungeon = room({ id: t.key(), rings: t.u32().default(0) }).size(10, 10);
export const house = room({ id: t.key() }).size(1, 1);
export const hero = table({
  id: t.key(),
  at: t.position().precision(0.01).orIn(dungeon, house),
  evictions: t.u32().default(0),
  rings: t.u32().default(0),
}).visibleAcross(0.5);
export const mob = table({ id: t.key(), at: t.position().orIn(dungeon) });
export const item = table({ id: t.key(), at: t.positionOrOwner(hero).orIn(dungeon) });
export const loot = table({ id: t.key(), at: t.owner(mob) });
export const shout = event({ at: t.position().orIn(dungeon) });

const TOWN = { x: 0.5, y: 0.5 };
const me = (ctx: Context) => ctx.get(hero, ctx.key)!;
const place = (key: Key | null, at: Point) => (key === null ? at : { in: key, table: dungeon, ...at });
const where = { key: t.key().optional(), at: t.point() };

export const evicted = onEvict(hero, (ctx) => {
  ctx.update(hero, ctx.key, { at: TOWN, evictions: me(ctx).evictions + 1 });
});

export const join = call(hero, { at: t.point() }, (ctx, { at }) => {
  ctx.insert(hero, { id: ctx.caller, at });
  ctx.insert(item, { at: { owner: ctx.caller } });
});
export const go = call(hero, where, (ctx, { key, at }) => ctx.update(hero, ctx.key, { at: place(key, at) }));
export const goHome = call(hero, { key: t.key() }, (ctx, { key }) => {
  ctx.update(hero, ctx.key, { at: { in: key, table: house, x: 0.5, y: 0.5 } });
});

export const open = request({ mobs: t.u32() }, (ctx, { mobs }) => {
  ctx.insert(dungeon, { id: ctx.key });
  spawnMobs(ctx, ctx.key, mobs);
  return ctx.key;
}).replied((ctx, _, key) => {
  ctx.update(hero, ctx.key, { at: place(key, TOWN) });
  return key;
});
export const enter = call(hero, { key: t.key().optional(), mobs: t.u32() }, (ctx, { key, mobs }) =>
  ctx.ask(dungeon, key ?? ctx.randomKey(), open, { mobs }),
);
export const shut = handler({}, (ctx) => ctx.delete(dungeon, ctx.key));
export const close = call(hero, { key: t.key() }, (ctx, { key }) => ctx.send(dungeon, key, shut));

function spawnMobs(ctx: Context, key: Key, count: number) {
  for (let index = 0; index < count; index++) {
    const owner = ctx.insert(mob, { at: { in: key, x: index % 10, y: 0.5 } });
    ctx.insert(loot, { at: { owner } });
  }
}
export const spawn = call(hero, { key: t.key(), count: t.u32() }, (ctx, { key, count }) =>
  spawnMobs(ctx, key, count),
);

// These work only in the key's home.
export const dig = call(hero, { key: t.key() }, (ctx, { key }) => ctx.insert(dungeon, { id: key }));
export const fill = call(hero, { key: t.key() }, (ctx, { key }) => ctx.delete(dungeon, key));
export const redig = call(hero, { key: t.key() }, (ctx, { key }) => {
  ctx.delete(dungeon, key);
  ctx.insert(dungeon, { id: key });
});
export const build = call(hero, { key: t.key().optional() }, (ctx, { key }) => {
  const made = ctx.insert(house, key === null ? {} : { id: key });
  ctx.update(hero, ctx.key, { at: { in: made, table: house, x: 0.5, y: 0.5 } });
  return made;
});
export const stray = call(hero, {}, (ctx) => ctx.insert(mob, { at: me(ctx).at }));

const keys = (rows: { id: Key }[]) => rows.map((row) => row.id);
export const look = call(hero, {}, (ctx) => keys(ctx.within(hero, me(ctx).at, 0.5)));
export const peer = call(hero, {}, (ctx) => keys(ctx.nearby(hero, me(ctx).at, 0.5)));
export const goAndLook = call(hero, where, (ctx, { key, at }) => {
  const before = keys(ctx.within(hero, place(key, at), 0.5));
  ctx.update(hero, ctx.key, { at: place(key, at) });
  const listed = key === null ? [] : keys(ctx.inRoom(hero, dungeon, key));
  return [...before, 0, ...keys(ctx.within(hero, me(ctx).at, 0.5)), 0, ...listed];
});
export const count = call(
  hero,
  { key: t.key(), at: t.point(), radius: t.float() },
  (ctx, { key, at, radius }) => {
    const page = ctx.inRoom(mob, dungeon, key, { limit: 3 });
    const rest = ctx.inRoom(mob, dungeon, key, { after: page.at(-1)?.id });
    return [ctx.within(mob, { in: key, ...at }, radius).length, page.length, rest.length];
  },
);

export const yell = call(hero, where, (ctx, { key, at }) => ctx.emit(shout, { at: place(key, at) }));
export const ring = handler({}, (ctx) => ctx.update(hero, ctx.key, { rings: me(ctx).rings + 1 }));
export const wind = call(hero, {}, (ctx) => ctx.setTimer(hero, ctx.key, ring, 2000));
export const poke = call(hero, { who: t.key() }, (ctx, { who }) => ctx.send(hero, who, ring));
export const hoard = call(hero, { count: t.u32() }, (ctx, { count }) => {
  for (let index = 0; index < count; index++) ctx.insert(item, { at: { owner: ctx.key } });
});
