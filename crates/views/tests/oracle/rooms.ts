// A run with rooms begins with this. Rooms have the open world's coordinates, so a view that passes a wall finds rows there.
// Most rows in rooms are in den 1, hut 1 or den `TWIN`, which are in one zone. Indexes cannot tell the two dens apart.

/* eslint-disable @typescript-eslint/no-unused-vars -- The rest of the game follows this file. */
import { onEvict, room } from "zonedb";

export const den = room({ id: t.key() }).size(2048, 512);
export const hut = room({ id: t.key() }).size(2048, 512);

const orIn = (place) => place.orIn(den, hut);

// Most steps stay on their side of the walls. Some of the others keep their point.
function walled(ctx, from, to) {
  if (from?.x !== undefined && below(ctx, STEPS_A_STAY)) return { ...from, ...to };
  const { x, y } = from?.x !== undefined && below(ctx, 2) ? from : to;
  const [table, key] = oneOf(ctx, [
    [den, 1],
    [den, 1],
    [den, TWIN],
    [den, TWIN],
    [hut, 1],
    [den, someKey(ctx)],
  ]);
  return below(ctx, 4) ? { x, y, table, in: key } : { x, y };
}

const openOrClose = (of) =>
  call(of, { id: t.key() }, (ctx) => {
    if (!ctx.get(of, ctx.key)) ctx.insert(of, { id: ctx.key });
    else if (!below(ctx, 2 * ROOTEDNESS)) ctx.delete(of, ctx.key);
  }).addressedTo("id");

export const useDen = openOrClose(den);
export const useHut = openOrClose(hut);
