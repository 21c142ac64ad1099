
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
  if (ctx.ownedBy(coin, ctx.key).length !== found.coins) throw new Error("it has not all its coins");
  for (let count = 0; count < 4; count++) ctx.insert(coin, { at: { owner: ctx.key } });
  ctx.update(dragon, ctx.key, { coins: found.coins + 4 });
});
