// Each `step` that commits leaves a receipt.

import { call, query, t, table } from "zonedb";

export const player = table({ id: t.key(), at: t.position(), steps: t.u32(), name: t.string() });
export const receipt = table({ id: t.key(), at: t.owner(player), tag: t.u32(), step: t.u32() });

export const step = call(player, { tag: t.u32(), to: t.point(), name: t.string() }, (ctx, { tag, to, name }) => {
  const steps = (ctx.get(player, ctx.key)?.steps ?? 0) + 1;
  if (steps === 1) ctx.insert(player, { id: ctx.key, at: to, steps, name });
  else ctx.update(player, ctx.key, { at: to, steps, name });
  ctx.insert(receipt, { at: { owner: ctx.key }, tag, step: steps });
  return steps;
});

export const mine = query({}, (q) => q.from(receipt).ownedBy(player, q.caller));


import { shared } from "zonedb";

export const ware = shared({ id: t.key(), price: t.u32() });
export const price = call(player, {}, (ctx) => ctx.get(ware, 1).price);
export const haggle = call(player, {}, (ctx) => ctx.update(ware, 1, { price: 0 }));
export const clock = call(player, {}, () => new Date(86_400_000).getHours() + " " + (1234.5).toLocaleString());
export const first = query({ count: t.int(1, 20) }, (q, { count }) =>
  q.from(player).inside({ x: 0, y: 0 }, { x: 200, y: 200 }).orderBy("name").limit(count),
);
