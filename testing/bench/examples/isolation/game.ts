// A game with just enough in it to be abused.

import { call, query, t, table } from "zonedb";

export const player = table({ id: t.key(), at: t.position(), sent: t.float().default(0) });
export const prop = table({ id: t.key(), at: t.position(), name: t.string() });
export const listing = table({ id: t.key(), seller: t.owner(player), name: t.string() });

const NAME = "thirty-two bytes of description.";

export const join = call(player, { at: t.point() }, (ctx, { at }) => {
  if (!ctx.get(player, ctx.caller)) ctx.insert(player, { id: ctx.caller, at });
});

export const move = call(player, { to: t.point(), sent: t.float() }, (ctx, { to, sent }) => {
  ctx.update(player, ctx.caller, { at: to, sent });
});

/** Scatters props within 250 m of the caller, along each axis. */
export const scatter = call(player, { count: t.u32() }, (ctx, { count }) => {
  const { x, y } = ctx.get(player, ctx.caller)!.at;
  const offset = () => (ctx.random() - 0.5) * 500;
  for (let i = 0; i < count; i++) ctx.insert(prop, { at: { x: x + offset(), y: y + offset() }, name: NAME });
});

export const sell = call(player, { count: t.u32() }, (ctx, { count }) => {
  for (let i = 0; i < count; i++) ctx.insert(listing, { seller: { owner: ctx.caller }, name: NAME });
});

export const view = query({}, (q) => q.from(player).within(100).of(player, q.caller));
export const scenery = query({ radius: t.float() }, (q, { radius }) =>
  q.from(prop).within(radius).of(player, q.caller),
);
export const area = query({ min: t.point(), max: t.point() }, (q, { min, max }) =>
  q.from(prop).inside(min, max),
);
export const follow = query({ players: t.list(t.key()) }, (q, { players }) => q.from(player).keys(players));
export const market = query({ seller: t.key() }, (q, { seller }) => q.from(listing).ownedBy(player, seller));
