// The part of the game that all ways of moving the NPCs share. `main.rs` appends `startMoving` and the rest.

import { call, query, t, table, type Context, type Key, type Row } from "zonedb";

const SIDE = 256;
const METRES_A_SECOND = 2;

export const player = table({ id: t.key(), at: t.position() });
export const npc = table({ id: t.key(), at: t.position(), heading: t.float(), steps: t.u32().default(0) });

function step(ctx: Context, { id, at, heading, steps }: Row<typeof npc>, elapsed: number) {
  const metres = (METRES_A_SECOND * elapsed) / 1000;
  const x = at.x + Math.cos(heading) * metres;
  const y = at.y + Math.sin(heading) * metres;
  if (x < 1 || y < 1 || x > SIDE - 1 || y > SIDE - 1) {
    ctx.update(npc, id, { heading: heading + Math.PI, steps: steps + 1 });
  } else {
    ctx.update(npc, id, { at: { x, y }, steps: steps + 1 });
  }
}

/** Returns the key of the last NPC that it has made. */
export const spawn = call(player, { count: t.u32() }, (ctx, { count }) => {
  let key: Key = 0;
  for (let made = 0; made < count; made++) {
    const at = { x: 1 + ctx.random() * (SIDE - 2), y: 1 + ctx.random() * (SIDE - 2) };
    key = ctx.insert(npc, { at, heading: ctx.random() * 2 * Math.PI });
    startMoving(ctx, key);
  }
  return key;
});

/** Returns the time, and then how many steps each of these NPCs has made. */
export const progress = call(player, { keys: t.list(t.key()) }, (ctx, { keys }) => [
  ctx.now,
  ...keys.map((key) => ctx.get(npc, key)!.steps),
]);

export const move = call(player, { to: t.point() }, (ctx, { to }) => {
  if (ctx.get(player, ctx.caller)) ctx.update(player, ctx.caller, { at: to });
  else ctx.insert(player, { id: ctx.caller, at: to });
});

export const view = query({}, (q) => q.from(player, npc.with("at")).within(15).of(player, q.caller));
