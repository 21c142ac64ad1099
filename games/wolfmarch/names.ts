// Names that are unique in the world. The zone that holds a name's key decides who gets it.

import { call, handler, keyOf, request, t, table } from "zonedb";
import { me } from "./common.js";
import { player } from "./tables.js";

export const takenName = table({ id: t.key(), by: t.key() });
const keyOfName = (name: string) => keyOf(name.toLowerCase());

export const rename = call(player, { name: t.string() }, (ctx, { name }) => {
  if (!/^[A-Za-z]{2,16}$/.test(name)) ctx.reject("a name has 2 to 16 letters");
  me(ctx);
  ctx.ask(takenName, keyOfName(name), claimName, { name });
});

// A name is refused even to its holder, whose release of it may still be on its way.
export const claimName = request({ name: t.string() }, (ctx) => {
  if (ctx.get(takenName, ctx.key)) ctx.reject("that name is taken");
  ctx.insert(takenName, { id: ctx.key, by: ctx.sender! });
}).replied((ctx, { name }) => {
  const old = me(ctx).name;
  ctx.update(player, ctx.key, { name });
  if (old) ctx.send(takenName, keyOfName(old), releaseName);
});

export const releaseName = handler({}, (ctx) => ctx.delete(takenName, ctx.key));
