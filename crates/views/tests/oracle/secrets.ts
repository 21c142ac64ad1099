// A run with secrets adds this call to those of `throng.ts`. It changes a column that no query shows in many rows. The same
// transaction may move a view's centre or one of its rows, so that the view's edge passes some of those.

export const tattle = call(player, {}, (ctx) => {
  const things = [...ctx.all(thing)];
  if (below(ctx, 2)) shuffle(ctx, thing, things.splice(below(ctx, things.length), 1)[0]);
  const oneIn = oneOf(ctx, [2, 10, 60]);
  for (const row of things) if (!below(ctx, oneIn)) ctx.update(thing, row.id, { secret: below(ctx, 4) });
  if (!below(ctx, 3)) stepAnchor(ctx);
});
