// What a player whose JWT has the role "gm" may do.

import { call, onAdmit, t } from "zonedb";
import { me } from "./common.js";
import { itemKind, player } from "./tables.js";

export const door = onAdmit(player, (ctx) => {
  const known = ctx.get(player, ctx.key);
  if (known?.bannedFor != null) ctx.reject(`banned: ${known.bannedFor}`);
  // A new player's items come from the catalogue, which is empty until the first `zonedb share`.
  if (!known && !ctx.all(itemKind).length) ctx.reject("the world is not open yet");
});

// The ban and the kick are one transaction, so no connection slips between them.
export const ban = call(player, { who: t.key(), reason: t.string() }, (ctx, { reason }) => {
  ctx.update(player, me(ctx).id, { bannedFor: reason });
  ctx.kick(`banned: ${reason}`);
})
  .addressedTo("who")
  .requires("gm");

export const pardon = call(player, { who: t.key() }, (ctx) =>
  ctx.update(player, me(ctx).id, { bannedFor: null }),
)
  .addressedTo("who")
  .requires("gm");

/** Changes a weapon in every zone, with no publish. */
export const rebalance = call(itemKind, { kind: t.key(), damage: t.u8() }, (ctx, { kind, damage }) => {
  ctx.update(itemKind, kind, { damage });
}).requires("gm");
