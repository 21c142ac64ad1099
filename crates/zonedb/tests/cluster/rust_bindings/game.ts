// A game with every type, and with names that Rust dislikes.

import { call, event, query, room, shared, t, table } from "zonedb";

export const Grade = t.enum("poor", "unknown", "very-fine");
export const Option = t.struct({ item: t.key(), grade: Grade.default("poor"), wear: t.float().optional() });
export const Order = t.enum({ idle: {}, self: { to: t.point() }, carry: { load: t.list(Option) } });

export const walker = table({
  id: t.key(),
  at: t.position(),
  steps: t.u32(),
  secret: t.string().default("mine"),
});
export const stomp = event({ at: t.position(), byWhom: t.key() });

export const move = call(walker, { to: t.point() }, (ctx, { to }) => {
  const steps = (ctx.get(walker, ctx.caller)?.steps ?? 0) + 1;
  if (steps === 1) ctx.insert(walker, { id: ctx.caller, at: to, steps });
  else ctx.update(walker, ctx.caller, { at: to, steps });
  ctx.emit(stomp, { at: to, byWhom: ctx.caller });
  return steps;
});

export const everyone = query({ radius: t.u8().default(50) }, (q, { radius }) =>
  q.from(walker.without("secret"), stomp).within(radius).of({ x: 0, y: 0 }),
);

const awkward = {
  type: t.bool(),
  crate: t.bytes(),
  hitPoints: t.i32().default(-7),
  hit_points: t.list(t.string()).optional(),
  luck: t.float().optional().default(0.5),
  order: Order,
};

export const thing = table({ serial: t.key(), at: t.positionOrOwner(walker), ...awkward });
export const make = call(walker, awkward, (ctx, args) =>
  ctx.insert(thing, { at: { owner: ctx.caller }, ...args }),
);
export const mine = query({}, (q) => q.from(thing).ownedBy(walker, q.caller).orderBy("hitPoints", "desc"));

export const ware = shared({ id: t.key(), contents: t.list(Option) });
export const shop = query({}, (q) => q.from(ware).all());

export const stall = table({ id: t.key() });
export const pack = table({ id: t.key(), at: t.positionOrOwner(walker, stall) });
export const stow = call(walker, {}, (ctx) => ctx.insert(pack, { at: { owner: 1, table: stall } }));
export const stowed = query({}, (q) => q.from(pack).ownedBy(stall, 1));

export const cave = room({ id: t.key() }).size(20, 10);
export const bat = table({ id: t.key(), at: t.position().orIn(cave) });
export const dig = call(cave, {}, (ctx) => {
  ctx.insert(cave, { id: ctx.key });
  return ctx.insert(bat, { at: { in: ctx.key, x: 1.5, y: 2 } });
});
export const fly = call(bat, { bat: t.key(), out: t.bool() }, (ctx, { out }) => {
  const { at } = ctx.get(bat, ctx.key)!;
  ctx.update(bat, ctx.key, { at: out ? { x: 3, y: 4 } : { ...at, x: at.x + 1 } });
}).addressedTo("bat");
export const bats = query({ key: t.key() }, (q, { key }) => q.from(bat).within(5).of(bat, key));
