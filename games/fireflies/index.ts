// Fireflies: everyone is a light in the dark, and leaves sparks that fade. Save this file, and it is live.

import { call, handler, onConnect, onDisconnect, query, t, table } from "zonedb";

// A row lives in the zone of its position. Zones are on different servers, but no code here has to care.
export const firefly = table({ id: t.key(), at: t.position(), hue: t.int(0, 359) });
export const spark = table({ id: t.key(), at: t.position(), hue: t.int(0, 359) });

export const hatch = onConnect(firefly, (ctx) => {
  if (ctx.get(firefly, ctx.key)) return;
  const at = { x: 44 + ctx.random() * 40, y: 44 + ctx.random() * 40 };
  ctx.insert(firefly, { id: ctx.key, at, hue: Math.floor(ctx.random() * 360) });
});

export const vanish = onDisconnect(firefly, (ctx) => ctx.delete(firefly, ctx.key));

// A call is what a client may do. It is one transaction, in the zone where the caller's firefly is.
export const fly = call(firefly, { to: t.point() }, (ctx, { to }) => {
  ctx.update(firefly, ctx.caller, { at: to });
});

export const flash = call(firefly, {}, (ctx) => {
  const { at, hue } = ctx.get(firefly, ctx.caller) ?? ctx.reject("you have not hatched yet");
  ctx.setTimer(spark, ctx.insert(spark, { at, hue }), fade, 5000);
});

// A handler is what timers and messages run. No client can.
export const fade = handler({}, (ctx) => ctx.delete(spark, ctx.key));

// A query is what a client may see. It stays true, across any number of zones.
export const nearby = query({}, (q) => q.from(firefly, spark).within(200).of(firefly, q.caller));
