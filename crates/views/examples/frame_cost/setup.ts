// The benchmark appends these calls to Driftmere, to fill its world.

const payload = () => new Uint8Array(32);

export const enlist = call(player, { at: t.point() }, (ctx, { at }) => {
  ctx.insert(player, { id: ctx.caller, at, payload: payload() });
  for (let count = 0; count < 5; count++) ctx.insert(item, { at: { owner: ctx.caller }, payload: payload() });
});

export const furnish = call(
  player,
  { corner: t.point(), side: t.u32(), props: t.u32(), npcs: t.u32(), items: t.u32() },
  (ctx, { corner, side, props, npcs, items }) => {
    const offset = () => ctx.random() * (side - 0.01);
    const row = () => ({ at: { x: corner.x + offset(), y: corner.y + offset() }, payload: payload() });
    while (props--) ctx.insert(prop, row());
    while (npcs--) ctx.insert(npc, { ...row(), hp: 100 });
    while (items--) ctx.insert(item, row());
  },
);

// It stands for an attack on this player, without the search for a target.
export const wound = call(player, {}, (ctx) => strike(ctx, "player", ctx.caller, me(ctx).at, 1));
