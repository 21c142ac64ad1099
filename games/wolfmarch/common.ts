// Helpers for a run that is addressed to a player.

import type { Context, Key } from "zonedb";
import { item, player } from "./tables.js";

const FROM_EACH_MAX = 5;
const FROM_ALL_MAX = 100;

export const me = (ctx: Context) => ctx.get(player, ctx.key) ?? ctx.reject("there is no such player");

export const myName = (ctx: Context) => me(ctx).name ?? ctx.reject("choose a name first");

export function addGold(ctx: Context, amount: number) {
  const gold = me(ctx).gold + amount;
  if (gold < 0) ctx.reject("not enough gold");
  ctx.update(player, ctx.key, { gold });
}

/**
 * Of the offers or invitations that a player has, the one that must make room for another from this caller.
 * Without a limit, a stranger could give a player more rows than it can download or take over a border.
 */
export function crowdedOut<T extends { from: Key }>(ctx: Context, rows: readonly T[]): T | undefined {
  const own = rows.filter(({ from }) => from === ctx.caller);
  return own.length >= FROM_EACH_MAX ? own[0] : rows.length >= FROM_ALL_MAX ? rows[0] : undefined;
}

/** An item that this player carries, and has not put into a trade. */
export function myItem(ctx: Context, key: Key) {
  const found = ctx.get(item, key);
  return found?.at.owner === ctx.key && !found.inEscrow ? found : ctx.reject("that item is not in the bag");
}
