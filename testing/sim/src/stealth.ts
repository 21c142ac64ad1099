// Appended to the extended game. Each client has an account, which plays one of a few scouts. A scout that is hidden is
// seen only by its own team.

export const account = table({ id: t.key(), playing: t.key().optional() });
export const scout = table({ id: t.key(), at: t.position(), team: t.u8().optional(), hidden: t.bool() });

export const playAs = call(account, { playing: t.key().optional() }, (ctx, { playing }) => {
  if (ctx.get(account, ctx.key)) ctx.update(account, ctx.key, { playing });
  else ctx.insert(account, { id: ctx.key, playing });
});

// Scouts keep near the corners of zones, so that they meet and cross.
export const sneak = call(scout, { scout: t.key(), at: t.point() }, (ctx, { at }) => {
  if (ctx.get(scout, ctx.key)) ctx.update(scout, ctx.key, { at });
  else ctx.insert(scout, { id: ctx.key, at, team: ctx.key % 2, hidden: true });
}).addressedTo("scout");

export const defect = call(scout, { scout: t.key(), team: t.u8().optional() }, (ctx, { team }) => {
  if (ctx.get(scout, ctx.key)) ctx.update(scout, ctx.key, { team });
}).addressedTo("scout");

export const cloak = call(scout, { scout: t.key() }, (ctx) => {
  if (!ctx.get(scout, ctx.key)) return;
  if (ctx.random() < 0.1) ctx.delete(scout, ctx.key);
  else ctx.update(scout, ctx.key, { hidden: ctx.random() < 0.7 });
}).addressedTo("scout");

const sight = { radius: t.float(), nearest: t.u32().optional() };

// This one has two anchors, and the next has one, so that groups serve it.
export const played = query(sight, (q, { radius, nearest }) => {
  const { playing } = q.row(account, q.caller);
  return q
    .from(scout)
    .whereAny(["hidden", "==", false], ["team", "==", q.row(scout, playing).team])
    .within(radius)
    .of(scout, playing)
    .nearest(nearest);
});

export const scouted = query(sight, (q, { radius, nearest }) =>
  q
    .from(scout)
    .whereAny(["hidden", "==", false], ["team", "==", q.row(scout, q.caller).team])
    .within(radius)
    .of(scout, q.caller)
    .nearest(nearest),
);
