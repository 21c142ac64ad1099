
// Appended to the extended game: roles, an `onAdmit` hook, kicks and bans that end by themselves.

import { onAdmit } from "zonedb";

// A ban travels with its player. It may have been dated by a clock that was hours ahead.
export const ban = table({ id: t.key(), at: t.owner(player), since: t.int(), ms: t.u32() });

export const door = onAdmit(player, (ctx) => {
  if (ctx.ownedBy(ban, ctx.key).some(({ since, ms }) => Math.abs(ctx.now - since) < ms)) ctx.reject("banned");
});

// The player is thrown somewhere too, so that a kick often leaves with its row.
export const expel = call(player, { who: t.key(), ms: t.u32(), to: t.point() }, (ctx, { ms, to }) => {
  if (ms > 0) ctx.insert(ban, { at: { owner: ctx.key }, since: ctx.now, ms });
  if (ctx.get(player, ctx.key)) ctx.update(player, ctx.key, { at: to });
  ctx.kick("expelled");
})
  .addressedTo("who")
  .requires("gm");

export const oversee = query({ who: t.key() }, (q, { who }) => q.from(ban).ownedBy(player, who)).requires("gm");
