
// Queries with a limit, and queries that a column aims. A badge has the columns, and travels apart from its player.

export const badge = table({
  id: t.key(),
  at: t.position(),
  leader: t.key().optional(),
  friends: t.list(t.key()).default([]),
  motto: t.string().optional(),
});

const badgeFields = {
  at: t.point().optional(),
  leader: t.key().optional(),
  friends: t.list(t.key()).optional(),
  motto: t.string().optional(),
};

export const wear = call(badge, badgeFields, (ctx, { at, leader, friends, motto }) => {
  const old = ctx.get(badge, ctx.key);
  const row = { at: at ?? old?.at ?? { x: 1, y: 1 }, leader, friends: friends ?? old?.friends ?? [], motto };
  if (old) ctx.update(badge, ctx.key, row);
  else ctx.insert(badge, { id: ctx.key, ...row });
});

export const unpin = call(badge, {}, (ctx) => ctx.delete(badge, ctx.key));

const limited = { limit: t.u8().optional(), from: t.u32().optional() };

export const party = query(limited, (q, { limit }) => [
  q.from(item).ownedBy(player, q.row(badge, q.caller).leader).orderBy("id", "desc").limit(limit),
  q.from(player).keys(q.row(badge, q.caller).friends).orderBy("gold").limit(limit),
]);

export const allies = query(limited, (q, { limit, from }) => {
  const leader = q.row(badge, q.row(badge, q.caller).leader);
  return [
    q.from(item).ownedBy(player, leader.leader),
    q.from(badge).keys(leader.friends).orderBy("motto", "desc").limit(limit),
    q.from(player).where("gold", ">", from).keys(leader.leader),
  ];
});

export const ranking = query(limited, (q, { limit, from }) => [
  q.from(player).where("gold", "<=", from).within(60).of(player, q.caller).orderBy("gold", "desc").limit(limit),
  q.from(item).ownedBy(player, q.caller).orderBy("id").limit(limit),
]);

export const weakest = query({ ...limited, min: t.point(), max: t.point(), leader: t.key().optional() }, (q, args) => [
  q.from(player, npc).where("hp", "<", args.from).inside(args.min, args.max).orderBy("hp").limit(args.limit),
  q.from(badge).where("leader", "==", args.leader).inside(args.min, args.max).orderBy("motto").limit(args.limit),
]);
export const overheard = query({}, (q) => q.from(noise).ownedBy(player, q.row(badge, q.caller).leader));
