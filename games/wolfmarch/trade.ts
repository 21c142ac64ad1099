// A trade between two players in any two zones. Both sides change, or neither does.
// docs/guides/trade.md explains each step.

import { call, handler, query, request, t, table } from "zonedb";
import type { Context, Infer, Key } from "zonedb";
import { addGold, makeRoom, myItem, myName } from "./common.js";
import { item, player } from "./tables.js";

const OFFERS_LAST = 60_000;
const ITEMS_MAX = 20;

export const Goods = t.struct({ gold: t.u32(), items: t.list(t.struct({ id: t.key(), kind: t.key() })) });
type Goods = Infer<typeof Goods>;
const terms = { gives: Goods, wants: Goods };

/** It belongs to the player who may accept it. */
export const offer = table({
  id: t.key(),
  at: t.owner(player),
  from: t.key(),
  name: t.string(),
  ...terms,
  madeAt: t.float().default(0),
});

function putInEscrow(ctx: Context, { gold, items }: Goods) {
  addGold(ctx, -gold);
  for (const { id, kind } of items) {
    if (myItem(ctx, id).kind !== kind) ctx.reject("that item is not what the offer says");
    ctx.update(item, id, { inEscrow: true });
  }
}

function release(ctx: Context, { items }: Goods, owner: Key) {
  for (const { id } of items) ctx.update(item, id, { at: { owner }, inEscrow: false });
}

export const propose = call(player, { to: t.key(), ...terms }, (ctx, { to, gives, wants }) => {
  if (to === ctx.key) ctx.reject("that is you");
  if (gives.items.length + wants.items.length > ITEMS_MAX)
    ctx.reject(`an offer names at most ${ITEMS_MAX} items`);
  ctx.send(player, to, offered, { name: myName(ctx), gives, wants });
});

export const offered = handler({ name: t.string(), ...terms }, (ctx, { name, gives, wants }) => {
  if (!makeRoom(ctx, ctx.ownedBy(offer, ctx.key), (old) => ctx.delete(offer, old.id))) return;
  const key = ctx.insert(offer, {
    at: { owner: ctx.key },
    from: ctx.sender!,
    name,
    gives,
    wants,
    madeAt: ctx.now,
  });
  ctx.setTimer(offer, key, lapse, OFFERS_LAST);
}).returned(() => {}); // There is no such player.

export const lapse = handler({}, (ctx) => ctx.delete(offer, ctx.key));

function takeOffer(ctx: Context, key: Key) {
  const found = ctx.get(offer, key);
  if (found?.at.owner !== ctx.key) return ctx.reject("there is no such offer");
  ctx.delete(offer, key);
  return found;
}

export const decline = call(player, { offer: t.key() }, (ctx, args) => void takeOffer(ctx, args.offer));

export const accept = call(player, { offer: t.key() }, (ctx, args) => {
  const { from, gives, wants } = takeOffer(ctx, args.offer);
  putInEscrow(ctx, wants);
  ctx.ask(player, from, swap, { gives, wants });
});

export const swap = request(terms, (ctx, { gives, wants }) => {
  putInEscrow(ctx, gives);
  release(ctx, gives, ctx.sender!);
  addGold(ctx, wants.gold);
})
  .replied((ctx, { gives, wants }) => {
    release(ctx, wants, ctx.sender!);
    addGold(ctx, gives.gold);
  })
  .returned((ctx, { wants }) => {
    release(ctx, wants, ctx.key);
    addGold(ctx, wants.gold);
  });

export const offers = query({}, (q) => q.from(offer).ownedBy(player, q.caller));
