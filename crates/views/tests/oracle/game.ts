// A game whose calls do random things to a few rows, so that every kind of change meets every kind of query often.
// `orIn` and `walled` are those of `rooms.ts`, and do nothing in a run without rooms.

// eslint-disable-next-line @typescript-eslint/no-unused-vars -- The test appends its queries to this file.
import { call, event, query, shared, t, table } from "zonedb";

const marks = { score: t.int(0, 4).optional(), secret: t.u8() };
const key = t.key().optional();
const keys = t.list(t.key());

export const player = table({
  id: t.key(),
  at: orIn(t.position()),
  ...marks,
  guild: key,
  pal: key,
  friends: keys,
});
export const guild = table({ id: t.key(), at: orIn(t.position()), ...marks, friends: keys });
export const thing = table({ id: t.key(), at: orIn(t.positionOrOwner(player)), ...marks });
export const line = table({ id: t.key(), at: t.owner(guild), ...marks });
export const ware = shared({ id: t.key(), ...marks });
export const shout = event({ at: orIn(t.position()), ...marks });
export const whisper = event({ at: t.owner(player), ...marks });
export const decree = event({ at: t.owner(guild), ...marks });

const below = (ctx, count) => Math.floor(ctx.random() * count);
const oneOf = (ctx, items) => items[below(ctx, items.length)];
const someKey = (ctx) => 1 + below(ctx, KEYS);
const someKeys = (ctx) => Array.from({ length: below(ctx, 4) }, () => someKey(ctx));
const orNull = (ctx, value) => (below(ctx, 5) ? value : null);
const someMarks = (ctx) => ({ score: orNull(ctx, below(ctx, 5)), secret: below(ctx, 4) });
const owner = (ctx) => ({ owner: someKey(ctx) });

// Points are near borders and on a coarse grid, so that rows cross often and distances tie.
const point = (ctx, border = 1 + below(ctx, 3)) => ({
  x: border * 512 + 20 * (below(ctx, 8) - 4),
  y: 20 * below(ctx, 2),
});

// One step in `ROOTEDNESS` may cross a border, or lead anywhere.
function step(ctx, from) {
  const to = from.x && below(ctx, 4) ? point(ctx, Math.round(from.x / 512)) : point(ctx);
  return !from.x || Math.floor(to.x / 512) === Math.floor(from.x / 512) || !below(ctx, ROOTEDNESS)
    ? to
    : step(ctx, from);
}

function change(ctx, of, row) {
  const { score, secret } = someMarks(ctx);
  const choices = [{ score }, { secret }];
  if (of === player || of === guild)
    choices.push({ at: walled(ctx, row.at, step(ctx, row.at)) }, { friends: someKeys(ctx) });
  if (of === player)
    choices.push(
      { at: walled(ctx, row.at, step(ctx, row.at)) },
      { guild: orNull(ctx, someKey(ctx)) },
      { pal: someKey(ctx) },
    );
  if (of === thing) choices.push({ at: walled(ctx, row.at, step(ctx, row.at)) }, { at: owner(ctx) });
  if (of === line) choices.push({ at: owner(ctx) });
  return { ...oneOf(ctx, choices), ...(below(ctx, 3) ? {} : oneOf(ctx, choices)) };
}

function touch(ctx, of) {
  const row = oneOf(ctx, ctx.all(of));
  if (!row) return;
  if (below(ctx, of === player || of === guild ? 40 : 15)) ctx.update(of, row.id, change(ctx, of, row));
  else ctx.delete(of, row.id);
}

const deeds = [
  ...[player, player, guild, thing, thing, line].flatMap((of) => Array(4).fill((ctx) => touch(ctx, of))),
  (ctx) =>
    ctx.insert(thing, { at: below(ctx, 2) ? walled(ctx, null, point(ctx)) : owner(ctx), ...someMarks(ctx) }),
  (ctx) => ctx.insert(line, { at: owner(ctx), ...someMarks(ctx) }),
  (ctx) => ctx.emit(shout, { at: walled(ctx, null, point(ctx)), ...someMarks(ctx) }),
  (ctx) => ctx.emit(whisper, { at: owner(ctx), ...someMarks(ctx) }),
  (ctx) => ctx.emit(decree, { at: owner(ctx), ...someMarks(ctx) }),
];

export const stir = call(player, {}, (ctx) => {
  do oneOf(ctx, deeds)(ctx);
  while (below(ctx, 2));
});

const spawn = (of, more) =>
  call(of, {}, (ctx) => {
    if (!ctx.get(of, ctx.key))
      ctx.insert(of, { id: ctx.key, at: point(ctx), ...someMarks(ctx), ...more(ctx) });
  });

export const spawnPlayer = spawn(player, (ctx) => ({
  guild: someKey(ctx),
  pal: someKey(ctx),
  friends: someKeys(ctx),
}));
export const spawnGuild = spawn(guild, (ctx) => ({ friends: someKeys(ctx) }));
export const spawnThing = spawn(thing, () => ({}));

export const restock = call(ware, { id: t.key() }, (ctx) => {
  do {
    const id = someKey(ctx);
    if (ctx.get(ware, id)) touch(ctx, ware);
    else if (id === ctx.key) ctx.insert(ware, { id, ...someMarks(ctx) });
  } while (below(ctx, 3));
})
  .addressedTo("id")
  .requires("designer");
