
// Appended to the extended game. Dragons gather more coins than a row may own or take along, and fly between zones while
// their requests are under way. `hoarding.rs` checks that every reply was taken.

import { everyRow, onZoneStart } from "zonedb";

export const dragon = table({ id: t.key(), at: t.position(), age: t.u8(), coins: t.u32().default(0) });
export const coin = table({ id: t.key(), at: t.owner(dragon) });

export const hatch = onZoneStart((ctx) => void ctx.insert(dragon, { at: ctx.zone.centre, age: 0 }));

export const fly = everyRow(dragon, 200, (ctx, { id, at, age }) => {
  if (age >= 40) return;
  if (age === 25) {
    ctx.delete(dragon, id);
    return void ctx.insert(dragon, { at, age: age + 1 });
  }
  const to = { x: ctx.random() * (ctx.world.max.x - 1), y: ctx.random() * (ctx.world.max.y - 1) };
  ctx.update(dragon, id, { at: ctx.random() < 0.3 ? to : at, age: age + 1 });
  ctx.ask(dragon, 1 + Math.floor(ctx.random() * 8), plunder);
});

export const plunder = request({}, () => {}).replied((ctx) => {
  const found = ctx.get(dragon, ctx.key);
  if (!found) return;
  if (ctx.ownedBy(coin, ctx.key).length !== found.coins) ctx.reject("it has not all its coins");
  for (let count = 0; count < 4; count++) ctx.insert(coin, { at: { owner: ctx.key } });
  ctx.update(dragon, ctx.key, { coins: found.coins + 4 });
});

// One zone has more crows than a writer runs at a time, so a pass over them can go on into a later period.
export const crow = table({ id: t.key(), at: t.position(), caws: t.u8().default(0) });

export const roost = onZoneStart((ctx) => {
  if (ctx.zone.column + ctx.zone.row === 0) for (let count = 0; count < 200; count++) ctx.insert(crow, { at: ctx.zone.centre });
});

export const caw = everyRow(crow, 100, (ctx, { id, caws }) => ctx.update(crow, id, { caws: Math.min(caws + 1, 15) }));
