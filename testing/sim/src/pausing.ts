
// Appended to the extended game by `pausing.rs`, which declares IS_PAUSED and LIFE. Each wrong run sets a timer that names it.

import { everyRow, migrate, onZoneStart } from "zonedb";

export const well = table({ id: t.key(), at: t.position(), life: t.u8().default(0), patches: t.u8().default(0) });

export const wronglyPaused = handler({}, () => {});
export const wronglyOwed = handler({}, () => {});
export const wronglyRepeated = handler({}, () => {});

export const drip = handler({}, (ctx) => {
  if (IS_PAUSED) ctx.setTimer(well, ctx.key, wronglyPaused, 0);
});

// Some revisions end here.

export const patch = migrate(well, (old) => ({ patches: old.patches + 1 }));

export const dig = onZoneStart((ctx) => {
  ctx.setInterval(well, ctx.insert(well, { at: ctx.zone.centre }), drip, 300);
});

// LIFE counts how often this tick has come into the game. Its first run in each life stands for just one period.
export const draw = everyRow(well, 100, (ctx, { id, life, patches }, elapsed) => {
  if (IS_PAUSED) ctx.setTimer(well, id, wronglyPaused, 0);
  if (life === LIFE) return;
  if (elapsed > 100) ctx.setTimer(well, id, wronglyOwed, 0);
  if (patches > 0 || ctx.all(well).length > 1) ctx.setTimer(well, id, wronglyRepeated, 0);
  ctx.update(well, id, { life: LIFE });
});
