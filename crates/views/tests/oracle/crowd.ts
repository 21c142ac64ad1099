// A crowded run adds these calls. Many rows take short steps near one border, so that a nearest K has a core, and a
// band that lasts.

const CROWD = 40;
const nearBorder = (ctx) => ({ x: 1024 + below(ctx, 60) - 30, y: below(ctx, 50) });

function shuffle(ctx, of) {
  const row = oneOf(ctx, ctx.all(of));
  if (!row) return;
  const isNear = Math.abs(row.at.x - 1024) < 40;
  const length = oneOf(ctx, [0.001, 0.5, 1, 1, 8]);
  const offset = () => length * (below(ctx, 3) - 1);
  const at = isNear ? { x: row.at.x + offset(), y: Math.abs(row.at.y + offset()) } : nearBorder(ctx);
  ctx.update(of, row.id, { at: walled(ctx, row.at, at) });
}

export const mill = call(player, {}, (ctx) => {
  if (ctx.all(thing).length < CROWD) ctx.insert(thing, { at: nearBorder(ctx), ...someMarks(ctx) });
  do shuffle(ctx, oneOf(ctx, [player, thing, thing]));
  while (!below(ctx, 4));
});

export const gather = call(player, {}, (ctx) => shuffle(ctx, player));

// Guilds are few and far apart, so the band of the nearest one is much wider than its result.
export const nudge = call(player, {}, (ctx) => {
  const row = oneOf(ctx, ctx.all(guild));
  if (row) ctx.update(guild, row.id, { at: walled(ctx, row.at, { x: 924 + below(ctx, 200), y: below(ctx, 120) }) });
  else shuffle(ctx, thing);
});
