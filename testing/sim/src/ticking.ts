
// Appended to the extended game. Each function changes something a fixed number of times and is then idle, so that the
// world comes to rest and `ticking.rs` can tell that no tick was ended early. Each throws now and then.

import { everyRow, everyZone, onZoneStart } from "zonedb";

const count = t.u8().default(0);
export const tower = table({ id: t.key(), at: t.position(), beats: count, chimes: count, inSight: count }).visibleAcross(64);
const books = { meals: count, fedUntil: t.float().default(0), sips: count, wateredUntil: t.float().default(0) };
export const wolf = table({ id: t.key(), at: t.position(), steps: count, howls: count, nips: count, ...books }).visibleAcross(12);

function stumble(ctx: Context) {
  if (ctx.random() < 0.05) throw new Error("stumbled");
}

export const populate = onZoneStart((ctx) => {
  ctx.insert(tower, { at: ctx.zone.centre });
  for (const offset of [1, 2]) {
    const key = ctx.insert(wolf, { at: { x: ctx.zone.max.x - offset, y: ctx.zone.max.y - offset } });
    ctx.setInterval(wolf, key, howl, 400);
  }
});

export const beat = everyZone(100, (ctx) => {
  const [{ id, beats }] = ctx.all(tower);
  ctx.update(tower, id, { beats: Math.min(beats + 1, 90) });
  stumble(ctx);
});

// Its period is long enough for a failover to begin and end within one.
export const chime = everyRow(tower, 2000, (ctx, { id, chimes }) => ctx.update(tower, id, { chimes: Math.min(chimes + 1, 5) }));

export const lookOut = everyRow(tower, 200, (ctx, { id, at }) => {
  ctx.update(tower, id, { inSight: ctx.nearby(tower, at, 64).length });
});

// Wolves prowl about the corners that zones share, so they often cross borders and see each other over them.
export const prowl = everyRow(wolf, 100, (ctx, { id, at, steps }) => {
  if (steps >= 70) return;
  const step = (from: number, limit: number) => {
    const corner = Math.min(Math.max(Math.round(from / 64), 1) * 64, limit - 64 || 32);
    return corner + Math.min(Math.max(from - corner + ctx.random() * 6 - 3, -6), 6);
  };
  const other = ctx.nearby(wolf, at, 12).find((other) => other.id !== id);
  if (other && ctx.random() < 0.1) ctx.send(wolf, other.id, nip);
  ctx.update(wolf, id, { at: { x: step(at.x, ctx.world.max.x), y: step(at.y, ctx.world.max.y) }, steps: steps + 1 });
  stumble(ctx);
});

// Each run must stand for just the time since the last that took effect. One that throws with a longer time than
// its interval may be made again for a part of that, which `water` checks.
export const feed = everyRow(wolf, 150, (ctx, { id, meals, fedUntil }, elapsed) => {
  if (meals >= 45) return;
  const period = ctx.now - (ctx.now % 150);
  if (fedUntil && fedUntil + elapsed !== period) ctx.setTimer(wolf, id, misfed, 0);
  ctx.update(wolf, id, { meals: meals + 1, fedUntil: period });
  if (elapsed === 150) stumble(ctx);
});

// Its early runs often throw, and go beyond a limit if they stand for a long time. So wolves catch up in parts, through
// moves and failovers. No part may be paid ahead of its time, and by the last run all of them must add up exactly.
export const water = everyRow(wolf, 100, (ctx, { id, sips, wateredUntil }, elapsed) => {
  if (sips >= 45) return;
  const period = ctx.now - (ctx.now % 100);
  const until = sips === 0 ? period : wateredUntil + elapsed;
  if (sips === 44 ? until !== period : until > period) ctx.setTimer(wolf, id, misfed, 0);
  ctx.update(wolf, id, { sips: sips + 1, wateredUntil: until });
  if (sips === 0 || sips >= 15) return;
  if (elapsed > 200) ctx.send(wolf, id, splash, { water: "~".repeat(70_000) });
  if (ctx.random() < 0.3) throw new Error("spilled");
});

export const splash = handler({ water: t.string() }, () => {});

export const misfed = handler({}, () => {});

export const nip = handler({}, (ctx) => ctx.update(wolf, ctx.key, { nips: (ctx.get(wolf, ctx.key)!.nips + 1) % 256 }));

export const howl = handler({}, (ctx) => {
  stumble(ctx);
  if (ctx.random() < 0.1) return;
  const howls = ctx.get(wolf, ctx.key)!.howls + 1;
  ctx.update(wolf, ctx.key, { howls });
  if (howls === 18) ctx.cancelTimer(wolf, ctx.key, howl);
});
