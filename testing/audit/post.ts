// The post: the audit's own addition to Driftmere, with all that a game can do and Driftmere does not.
// play/game.py puts the two together, and makes each edition by rewriting the two lines that say so.

import { call, handler, onConnect, onDisconnect, query, t, table } from "zonedb";
import type { Context } from "zonedb";

export * from "./driftmere.ts";

const EDITION = 1; // Rewritten.

/** Each edition adds a column, and a parameter of the same name to every handler of letters. */
const marks = () =>
  Object.fromEntries(Array.from({ length: EDITION }, (_, i) => [`mark_${i + 1}`, t.u32().default(0)]));
const count = () => t.u32().default(0);
const finery = () => ({
  proud: t.bool().default(false),
  height: t.float().default(0),
  debt: t.int(-(2 ** 50), 2 ** 50).default(0),
  motto: t.string().optional(),
  route: t.list(t.point()).default([]),
});

export const courier = table({
  id: t.key(),
  at: t.position(),
  came: count(),
  went: count(),
  got: count().indexed(),
  back: count(),
  rang: count(),
  ...finery(),
  ...marks(),
});
export const parcel = table({ id: t.key(), at: t.positionOrOwner(courier), got: count() });

function add(ctx: Context, column: string, amount: number) {
  ctx.update(courier, ctx.key, { [column]: ctx.get(courier, ctx.key)[column] + amount });
}

// Hooks.

export const come = onConnect(courier, (ctx) => {
  const at = { x: ctx.key % 509, y: ctx.key % 251 };
  if (!ctx.get(courier, ctx.key)) ctx.insert(courier, { id: ctx.key, at });
  add(ctx, "came", 1);
});
export const go = onDisconnect(courier, (ctx) => add(ctx, "went", 1));

// Calls.

export const walk = call(courier, { to: t.point() }, (ctx, { to }) => ctx.update(courier, ctx.key, { at: to }));
export const dress = call(courier, finery(), (ctx, columns) => ctx.update(courier, ctx.key, columns));
export const greet = call(courier, { whom: t.key() }, (ctx) => add(ctx, "got", 1)).addressedTo("whom");

export const stamp = call(courier, { edition: t.u32().default(EDITION) }, (ctx) => {
  add(ctx, `mark_${EDITION}`, 1);
  return EDITION;
});

export const census = call(courier, { least: t.u32(), most: t.u32() }, (ctx, { least, most }) =>
  ctx.between(courier, "got", least, most).map(({ id }) => id),
);

export const toil = call(courier, { turns: t.u32() }, (ctx, { turns }) => {
  add(ctx, "got", 1);
  for (let turn = 0; turn < turns; turn++);
});

// Letters. A handler writes before it fails, and nothing of that may stay.

const letter = () => ({ serial: t.u32(), wish: t.string(), ...marks() });

function open(ctx: Context, { serial, wish }: { serial: number; wish: string }) {
  add(ctx, "got", serial);
  if (wish === "bounce") ctx.reject("not here");
  if (wish === "die") throw new Error("not anywhere");
}

function takeBack(ctx: Context, { serial, wish }: { serial: number; wish: string }) {
  add(ctx, "back", serial);
  if (wish === "die") ctx.reject("nor here");
}

export const registered = handler(letter(), open).returned(takeBack);
export const unregistered = handler(letter(), open);

/** Each edition also adds a handler and uses it at once, so that letters meet nodes that lack it. */
const express = () => handler(letter(), open).returned(takeBack);
export const express_1 = express(); const newest = express_1; // Rewritten.

export const mail = call(
  courier,
  { to: t.key(), by: t.string(), serial: t.u32(), wish: t.string() },
  (ctx, { to, by, serial, wish }) => {
    if (!ctx.get(courier, ctx.key)) ctx.reject("you have not come yet");
    ctx.send(courier, to, { registered, unregistered, newest }[by], { serial, wish });
    if (wish === "regret") ctx.reject("it is better not sent");
  },
);

// Timers. A courier's alarm is set, set again and cancelled while it walks. A parcel is carried until it is due.

export const wind = call(courier, { serial: t.u32(), ms: t.u32() }, (ctx, { serial, ms }) => {
  ctx.setTimer(courier, ctx.key, ring, ms, { serial });
});
export const unwind = call(courier, {}, (ctx) => ctx.cancelTimer(courier, ctx.key, ring));
export const ring = handler({ serial: t.u32() }, (ctx, { serial }) => add(ctx, "rang", serial));

export const wrap = call(courier, { ms: t.u32() }, (ctx, { ms }) => {
  if (!ctx.get(courier, ctx.key)) ctx.reject("you have not come yet");
  const key = ctx.insert(parcel, { at: { owner: ctx.key } });
  ctx.setTimer(parcel, key, unwrap, ms);
  return key;
});
export const unwrap = handler({}, (ctx) => ctx.delete(parcel, ctx.key));

export const label = call(courier, { parcel: t.key(), serial: t.u32() }, (ctx, { parcel: key, serial }) => {
  if (!ctx.get(courier, ctx.key)) ctx.reject("you have not come yet");
  ctx.send(parcel, key, stick, { serial, wish: "stick" });
});
export const stick = handler(letter(), (ctx, { serial }) => {
  ctx.update(parcel, ctx.key, { got: ctx.get(parcel, ctx.key).got + serial });
}).returned(takeBack);

// Queries. Each edition redefines `round`, and leaves `colleagues` as it was.

const shown = courier.with("at", "came", "went", "got", "back", "rang", ...Object.keys(finery()));

export const round = query({}, (q) => q.from(shown).within(20 + EDITION).of(courier, q.caller));
export const colleagues = query({ keys: t.list(t.key()) }, (q, { keys }) => q.from(shown).keys(keys));
export const foremost = query({}, (q) => q.from(shown).keys(q.caller).orderBy("got").limit(1));
