// A dense run has these calls in place of those of `crowd.ts`. Hundreds of rows come, go and step near one border, some in
// large transactions and some on one spot. So a nearest K has a large core, and often needs a new rim within a frame.

const THRONG = 200;
const PILE = { x: 1020, y: 20 };
const inThrong = (ctx) =>
  below(ctx, 8) ? { x: 1024 + (below(ctx, 240) - 120) / 4, y: below(ctx, 200) / 4 } : PILE;

function shuffle(ctx, of, row) {
  if (!row) return;
  const length = oneOf(ctx, [0.001, 0.25, 0.5, 1, 1, 4]);
  const offset = () => length * (below(ctx, 3) - 1);
  const isNear = Math.abs(row.at.x - 1024) < 40;
  const at = isNear ? { x: row.at.x + offset(), y: Math.abs(row.at.y + offset()) } : inThrong(ctx);
  ctx.update(of, row.id, below(ctx, 8) ? { at } : { at, ...someMarks(ctx) });
}

function stepAnchor(ctx) {
  const of = oneOf(ctx, [player, thing]);
  const anchors = ctx.all(of).filter((row) => row.id <= KEYS);
  shuffle(ctx, of, oneOf(ctx, anchors));
}

function bustle(ctx, things) {
  const [row] = things.splice(below(ctx, things.length), 1);
  const choice = below(ctx, 12);
  if (choice === 0 || !row) ctx.insert(thing, { at: inThrong(ctx), ...someMarks(ctx) });
  else if (choice === 1 && row.id > KEYS) ctx.delete(thing, row.id);
  else if (choice === 2) ctx.emit(shout, { at: inThrong(ctx), ...someMarks(ctx) });
  else if (choice === 3) ctx.update(thing, row.id, { secret: below(ctx, 4) });
  else shuffle(ctx, thing, row);
}

export const mill = call(player, {}, (ctx) => {
  const things = [...ctx.all(thing)];
  for (let count = things.length; count < THRONG - 20; count++)
    ctx.insert(thing, { at: inThrong(ctx), ...someMarks(ctx) });
  for (let count = oneOf(ctx, [0, 0, 0, 1, 1, 1, 1, 1, 3, below(ctx, 10) ? 1 : 90]); count > 0; count--)
    bustle(ctx, things);
  if (!below(ctx, 3)) stepAnchor(ctx);
});

export const gather = call(player, {}, stepAnchor);
