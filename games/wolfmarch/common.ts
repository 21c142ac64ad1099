// Helpers for a run that is addressed to a player.

import type { Context, Key } from "zonedb";
import { item, player } from "./tables.js";

export const me = (ctx: Context) => ctx.get(player, ctx.key) ?? ctx.reject("there is no such player");

export const myName = (ctx: Context) => me(ctx).name ?? ctx.reject("choose a name first");

export function addGold(ctx: Context, amount: number) {
  const gold = me(ctx).gold + amount;
  if (gold < 0) ctx.reject("not enough gold");
  ctx.update(player, ctx.key, { gold });
}

/** An item that this player carries, and has not put into a trade. */
export function myItem(ctx: Context, key: Key) {
  const found = ctx.get(item, key);
  return found?.at.owner === ctx.key && !found.inEscrow ? found : ctx.reject("that item is not in the bag");
}
