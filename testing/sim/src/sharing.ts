// Appended to the extended game. Every change gives prices 1 to 4 one value, so a reader can tell half a change.

import { shared } from "zonedb";

export const price = shared({ id: t.key(), value: t.u32(), tag: t.string().optional() });

export const reprice = call(price, { id: t.key(), value: t.u32() }, (ctx, { id, value }) => {
  for (const key of [1, 2, 3, 4, id]) {
    if (!ctx.get(price, key)) ctx.insert(price, { id: key, value, tag: "new" });
    else if (key > 4 && value % 3 === 0) ctx.delete(price, key);
    else ctx.update(price, key, { value });
  }
})
  .addressedTo("id")
  .requires("designer");

// `sharing.rs` works out the same sum from the log, at the version that the transaction logged.
export const appraise = call(player, { to: t.point().optional() }, (ctx, { to }) => {
  if (new Set([1, 2, 3, 4].map((key) => ctx.get(price, key)?.value)).size > 1) return -1;
  if (to && ctx.get(player, ctx.key)) ctx.update(player, ctx.key, { at: to });
  return ctx.all(price).reduce((sum, { id, value }) => sum + id * value, 0);
});

export const prices = query({ from: t.u32().optional() }, (q, { from }) =>
  q.from(price).where("value", ">=", from).all(),
);

export const somePrices = query({ ids: t.list(t.key()) }, (q, { ids }) => q.from(price).keys(ids));

export const dearest = query({ limit: t.u8() }, (q, { limit }) =>
  q.from(price).all().orderBy("value", "desc").limit(limit),
);
