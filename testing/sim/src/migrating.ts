
// Appended to the extended game by `migrating.rs`, which first declares the tables and constants of one revision.
// Pilgrims cross borders and carry relics. No run writes a relic, so only the sweep migrates those.

function inspect(ctx: Context, rows: { trail: string; slot?: number }[]) {
  if (rows.some((row) => row.trail !== TRAIL || (row[SLOT] ?? REVISION) % 100 !== REVISION)) ctx.log(WRONG_ROW);
}

export const gather = onZoneStart((ctx) => {
  for (const offset of [1, 2, 3]) {
    const owner = ctx.insert(PILGRIM, { at: { x: ctx.zone.max.x - offset, y: ctx.zone.max.y - offset } });
    ctx.insert(relic, { at: { owner } });
  }
  // These are more than a run will migrate for the sake of an index.
  for (let count = 0; count < 300 && ctx.zone.min.x + ctx.zone.min.y === 0; count++) ctx.insert(cairn, { at: ctx.zone.centre });
});

export const roam = everyRow(PILGRIM, 100, (ctx, row) => {
  if (row.steps >= 30) return;
  inspect(ctx, [row, ...ctx.nearby(PILGRIM, row.at, 12), ...ctx.ownedBy(relic, row.id)]);
  const relics = ctx.find(relic, "trail", TRAIL);
  inspect(ctx, relics);
  if (relics.length !== ctx.all(relic).length) ctx.log(WRONG_ROW);
  const step = (from: number, limit: number) =>
    Math.min(Math.max(Math.round(from / 64), 1) * 64, limit - 64 || 32) + ctx.random() * 8 - 4;
  const at = { x: step(row.at.x, ctx.world.max.x), y: step(row.at.y, ctx.world.max.y) };
  ctx.update(PILGRIM, row.id, { at, steps: row.steps + 1, [SLOT]: 100 + REVISION });
});

export const survey = everyZone(50, (ctx) => {
  const [first] = ctx.all(cairn, { limit: 1 });
  if (ctx.find(cairn, "trail", TRAIL, { limit: 1 })[0]?.id !== first?.id) ctx.log(WRONG_ROW);
});
