// A marching run has these calls in place of those of `crowd.ts`. The anchors stride to and fro over one border with the
// things that they own, among others that do the same. So their views keep reaching and leaving its two zones.

const COLUMN = 12;
const onRoad = (ctx) => ({ x: 1024 + below(ctx, 80) - 40, y: below(ctx, 12) });

function stride(ctx, of, row) {
  if (!row || row.at.x === undefined) return;
  const ahead = Math.sign(1024 + below(ctx, 120) - 60 - row.at.x) * oneOf(ctx, [2, 5, 9, 16]);
  const at = Math.abs(row.at.x - 1024) < 70 ? { x: row.at.x + ahead, y: below(ctx, 12) } : onRoad(ctx);
  ctx.update(of, row.id, below(ctx, 8) ? { at } : { at, ...someMarks(ctx) });
}

// A thing that is given to a player who has gone on follows that player, and is apart from it meanwhile.
function trade(ctx, row) {
  if (!row || row.id <= KEYS) return;
  if (below(ctx, 2)) return ctx.delete(thing, row.id);
  ctx.update(thing, row.id, oneOf(ctx, [{ at: onRoad(ctx) }, { at: owner(ctx) }, someMarks(ctx)]));
}

export const mill = call(player, {}, (ctx) => {
  const things = ctx.all(thing);
  const choice = below(ctx, 40);
  if (things.filter((row) => row.at.x).length < COLUMN / 2) ctx.insert(thing, { at: onRoad(ctx), ...someMarks(ctx) });
  else if (choice === 0 || choice === 39) trade(ctx, oneOf(ctx, things));
  else if (choice === 1) ctx.emit(shout, { at: onRoad(ctx), ...someMarks(ctx) });
  else if (choice === 2) ctx.emit(whisper, { at: owner(ctx), ...someMarks(ctx) });
  else if (choice === 3) ctx.insert(thing, { at: owner(ctx), ...someMarks(ctx) });
  else if (choice < 14) stride(ctx, player, oneOf(ctx, ctx.all(player)));
  else stride(ctx, thing, oneOf(ctx, things));
});

export const gather = call(player, {}, (ctx) => stride(ctx, player, oneOf(ctx, ctx.all(player))));
