// Helpers for a run that is addressed to a player.

import type { Context, Key } from "zonedb";
import { item, player } from "./tables.js";

const FROM_EACH_MAX = 5;
const FROM_ALL_MAX = 100;
const STANDS_AT_LEAST_MS = 1000;
/** Guests have the keys from here on. */
const FIRST_GUEST = 2 ** 51 + 2 ** 50;

export const me = (ctx: Context) => ctx.get(player, ctx.key) ?? ctx.reject("there is no such player");

export const myName = (ctx: Context) => me(ctx).name ?? ctx.reject("choose a name first");

export function addGold(ctx: Context, amount: number) {
  const gold = me(ctx).gold + amount;
  if (gold < 0) ctx.reject("not enough gold");
  ctx.update(player, ctx.key, { gold });
}

/**
 * Makes room among a player's offers or invitations for another from this caller, or returns false.
 * Without a limit on their number and on how fast they replace each other, a stranger could give a player more than
 * it can download or take over a border.
 */
export function makeRoom<T extends { from: Key; madeAt: number }>(
  ctx: Context,
  rows: readonly T[],
  remove: (row: T) => void,
): boolean {
  let among = rows.filter(({ from }) => from === ctx.caller);
  let isTakingShare = false;
  if (among.length < FROM_EACH_MAX) {
    if (rows.length < FROM_ALL_MAX) return true;
    // Anybody can make any number of guests, so theirs go first, and they push out no signed-in player's.
    const ofGuests = rows.filter(({ from }) => from >= FIRST_GUEST);
    const isGuest = ctx.caller >= FIRST_GUEST;
    if (isGuest && !ofGuests.length) return false;
    if (ofGuests.length) rows = ofGuests;
    // Whoever has the most gives way, so that those who fill the list cannot keep others out.
    const bySender = new Map<Key, T[]>();
    for (const row of rows) {
      if (!bySender.has(row.from)) bySender.set(row.from, []);
      bySender.get(row.from)!.push(row);
    }
    const most = [...bySender.values()].reduce((a, b) => (b.length > a.length ? b : a));
    isTakingShare = most.length > among.length + 1 || (!isGuest && ofGuests.length > 0);
    if (isTakingShare) among = most;
    else if (!among.length) among = [...rows];
  }
  const oldest = among.reduce((a, b) => (b.madeAt < a.madeAt ? b : a));
  if (!isTakingShare && ctx.now - oldest.madeAt < STANDS_AT_LEAST_MS) return false;
  remove(oldest);
  return true;
}

/** An item that this player carries, and has not put into a trade. */
export function myItem(ctx: Context, key: Key) {
  const found = ctx.get(item, key);
  return found?.at.owner === ctx.key && !found.inEscrow ? found : ctx.reject("that item is not in the bag");
}
