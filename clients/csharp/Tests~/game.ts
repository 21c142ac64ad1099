// The game that the C# tests play. Its second half has every type, and names that C# dislikes.

import { call, event, query, room, t, table } from "zonedb";

export const walker = table({
  id: t.key(),
  at: t.position(),
  steps: t.u32().default(0),
  secret: t.string().default("mine"),
});

export const join = call(walker, { at: t.point() }, (ctx, { at }) => {
  ctx.insert(walker, { id: ctx.caller, at });
});

export const step = call(walker, { to: t.point() }, (ctx, { to }) => {
  const { steps } = ctx.get(walker, ctx.caller) ?? ctx.reject("join first");
  ctx.update(walker, ctx.caller, { at: to, steps: steps + 1 });
  return steps + 1;
});

export const everyone = query({ min: t.point(), max: t.point() }, (q, { min, max }) =>
  q.from(walker.without("secret")).inside(min, max),
);

const awkward = {
  note: t.string().optional(),
  class: t.bool(),
  to_string: t.float(),
  toString_: t.i32().default(-7),
  value: t.bytes(),
  point: t.point().optional(),
  item: t.list(t.key()),
  client: t.list(t.string()).optional(),
  untyped: t.u8().optional().default(3),
};

export const subscription = table({ id: t.key(), at: t.owner(walker), ...awkward });

export const calls = call(walker, awkward, (ctx, args) =>
  ctx.insert(subscription, { at: { owner: ctx.caller }, ...args }),
);

export const queries = query({}, (q) => [
  q.from(walker).keys(q.caller),
  q.from(subscription).ownedBy(walker, q.caller),
]);

export const Grade = t.enum("poor", "unknown", "very-fine");
export const Value = t.struct({ item: t.key(), grade: Grade.default("poor"), create: t.list(Grade).optional() });
const order = t.enum({ idle: {}, kind: { to: t.point() }, carry: { load: t.list(Value), hand: Value.optional() } });

export const mule = table({ id: t.key(), at: t.owner(walker), grade: Grade.optional(), order });

export const hire = call(walker, { order: t.list(order), grade: Grade.optional() }, (ctx, args) =>
  args.order.map((order) => ctx.insert(mule, { at: { owner: ctx.caller }, order, grade: args.grade })),
);

export const mules = query({ grade: Grade }, (q, { grade }) =>
  q.from(mule).where("grade", "==", grade).ownedBy(walker, q.caller),
);

export const bray = event({ at: t.owner(walker), grade: Grade, secret: t.u8().default(1) });
export const prod = call(walker, { grade: Grade }, (ctx, { grade }) => ctx.emit(bray, { at: { owner: ctx.caller }, grade }));
export const stable = query({}, (q) => q.from(mule, bray.without("secret")).ownedBy(walker, q.caller));

// Types that have the names of generated members.
export const Kind = t.enum({ walk: { steps: t.u8().default(2) } });
export const Untyped = t.struct({ n: t.u8() });
export const ToValue = t.enum("a");
export const ReadGrade = t.enum("a");
export const RunFields = t.struct({ n: t.u8() });
export const Gait = t.enum({ run: { how: RunFields } });
export const Create = t.struct({
  flag: t.bool().default(true),
  count: t.i32().optional().default(-3),
  share: t.float().default(1e21),
  note: t.string().default('"é"'),
  seal: t.bytes().default([1, 255]),
  to: t.point().default({ x: -0.5, y: 2 }),
  grades: t.list(Grade).default(["very-fine"]),
  value: Value.default({ item: 7 }),
  how: Kind.default({ kind: "walk" }),
});
export const clash = call(walker, { a: Untyped, b: ToValue, c: ReadGrade, d: Gait, e: Create }, () => {});

export const stall = table({ id: t.key() });
export const pack = table({ id: t.key(), at: t.owner(walker, stall) });
export const stow = call(walker, { pack: t.key().optional() }, (ctx, { pack: key }) => {
  if (key === null) return ctx.insert(pack, { at: { owner: ctx.key, table: walker } });
  ctx.update(pack, key, { at: { owner: ctx.key, table: stall } });
});
export const packs = query({ key: t.key() }, (q, { key }) => q.from(pack).keys(key));

export const cave = room({ id: t.key() }).size(20, 10);
export const bat = table({ id: t.key(), at: t.position().orIn(cave) });
export const dig = call(cave, {}, (ctx) => {
  ctx.insert(cave, { id: ctx.key });
  return ctx.insert(bat, { at: { in: ctx.key, x: 1.5, y: 2 } });
});
export const flit = call(bat, { bat: t.key(), out: t.bool() }, (ctx, { out }) => {
  const { at } = ctx.get(bat, ctx.key)!;
  ctx.update(bat, ctx.key, { at: out ? { x: 3, y: 4 } : { ...at, x: at.x + 1 } });
}).addressedTo("bat");
export const bats = query({ key: t.key() }, (q, { key }) => q.from(bat).within(5).of(bat, key));
