// A market for the whole world. Each kind of item has a stall, so the market's load is spread over the zones.

import { call, handler, query, request, t, table } from "zonedb";
import { addGold, myItem, myName } from "./common.js";
import { item, player } from "./tables.js";

/** A stall's key is its kind's. It needs no row: its listings gather in the zone of that key. */
export const stall = table({ id: t.key() });

export const listing = table({
  id: t.key(),
  at: t.owner(stall),
  price: t.u32(),
  seller: t.key(),
  name: t.string(),
});

/** The item becomes a listing, in one transaction. */
export const sell = call(player, { item: t.key(), price: t.u32() }, (ctx, { item: key, price }) => {
  const { kind } = myItem(ctx, key);
  ctx.delete(item, key);
  return ctx.insert(listing, { at: { owner: kind }, price, seller: ctx.key, name: myName(ctx) });
});

const order = { price: t.u32() };

export const buy = call(player, { listing: t.key(), ...order }, (ctx, { listing: key, price }) => {
  addGold(ctx, -price);
  ctx.ask(listing, key, purchase, { price });
});

/** Only the listing's zone decides who gets it, so of two buyers one is refunded. */
export const purchase = request(order, (ctx, { price }) => {
  const found = ctx.get(listing, ctx.key) ?? ctx.reject("it has been sold");
  if (found.price !== price) ctx.reject("that is not its price");
  ctx.delete(listing, ctx.key);
  ctx.insert(item, { at: { owner: ctx.sender! }, kind: found.at.owner });
  ctx.send(player, found.seller, proceeds, { price });
}).returned((ctx, { price }) => addGold(ctx, price));

export const proceeds = handler(order, (ctx, { price }) => addGold(ctx, price));

export const withdraw = call(listing, { listing: t.key() }, (ctx) => {
  const found = ctx.get(listing, ctx.key);
  if (found?.seller !== ctx.caller) return ctx.reject("that is not your listing");
  ctx.delete(listing, ctx.key);
  ctx.insert(item, { at: { owner: ctx.caller }, kind: found.at.owner });
}).addressedTo("listing");

export const cheapest = query({ kind: t.key(), count: t.int(1, 20).default(5) }, (q, { kind, count }) =>
  q.from(listing).ownedBy(stall, kind).orderBy("price").limit(count),
);

/** A seller must be able to withdraw a listing that is not among the cheapest. */
export const myListings = query({ kind: t.key() }, (q, { kind }) =>
  q.from(listing).ownedBy(stall, kind).where("seller", "==", q.caller).orderBy("price"),
);
