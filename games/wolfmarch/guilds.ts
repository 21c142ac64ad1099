// Guilds, with a chat that only their members can read.
//
// The guild's row decides who is a member, and tells each player's row. The player's `guild` column then aims the
// queries, so no client can ask for another guild's chat.

import { call, handler, keyOf, query, request, t, table } from "zonedb";
import type { Context, Key } from "zonedb";
import { makeRoom, me, myName } from "./common.js";
import { returnToTown } from "./lairs.js";
import { player } from "./tables.js";

const MEMBERS_MAX = 50;
const LINES_KEPT = 50;
const INVITATIONS_LAST = 60_000;

/** Its key comes from its name, which makes the name unique. Its first member is its leader. */
export const guild = table({
  id: t.key(),
  name: t.string(),
  members: t.list(t.key()),
  lines: t.int(0).default(0),
  // Who was lately expelled, and when the last invitation that was made before that ends.
  expelled: t.list(t.struct({ who: t.key(), until: t.float() })).default([]),
});
export const line = table({
  id: t.key(),
  at: t.owner(guild),
  number: t.int(0),
  name: t.string(),
  text: t.string(),
});
export const invitation = table({
  id: t.key(),
  at: t.owner(player),
  guild: t.key(),
  name: t.string(),
  from: t.key().default(0),
  madeAt: t.float().default(0),
  until: t.float().default(0),
});

const here = (ctx: Context) => ctx.get(guild, ctx.key) ?? ctx.reject("there is no such guild");
const myGuild = (ctx: Context) => me(ctx).guild ?? ctx.reject("you are in no guild");

function setMember(ctx: Context, who: Key, isMember: boolean) {
  const others = here(ctx).members.filter((member) => member !== who);
  ctx.update(guild, ctx.key, { members: isMember ? [...others, who] : others });
  ctx.send(player, who, membership, { isMember });
  // Its name stays taken until its last invitation has expired, or that would admit to a later guild of the same name.
  if (!isMember && !others.length) ctx.setTimer(guild, ctx.key, disband, INVITATIONS_LAST + 10_000);
}

export const disband = handler({}, (ctx) => {
  if (!here(ctx).members.length) ctx.delete(guild, ctx.key);
});

// These must keep their order. If an expulsion overtook the admission, the player would read on for good.
export const membership = handler({ isMember: t.bool() }, (ctx, { isMember }) => {
  const { guild: old, at } = me(ctx);
  if (isMember) ctx.update(player, ctx.key, { guild: ctx.sender });
  else if (old === ctx.sender) ctx.update(player, ctx.key, { guild: null });
  if (isMember && old !== null && old !== ctx.sender) ctx.send(guild, old, resign);
  if (at.in === old && me(ctx).guild !== old) returnToTown(ctx);
}).ordered();

export const found = call(player, { name: t.string() }, (ctx, { name }) => {
  if (!/^[A-Za-z][A-Za-z ]{1,23}$/.test(name)) ctx.reject("a guild's name has 2 to 24 letters");
  myName(ctx);
  ctx.ask(guild, keyOf(name.toLowerCase()), establish, { name });
});

export const establish = request({ name: t.string() }, (ctx, { name }) => {
  if (ctx.get(guild, ctx.key)) ctx.reject("that name is taken");
  ctx.insert(guild, { id: ctx.key, name, members: [] });
  setMember(ctx, ctx.caller, true);
  return ctx.key;
});

const member = { guild: t.key(), who: t.key() };

function mustLead(ctx: Context) {
  if (here(ctx).members[0] !== ctx.caller) ctx.reject("only the leader may do that");
}

export const invite = call(guild, member, (ctx, { who }) => {
  mustLead(ctx);
  ctx.send(player, who, invited, { name: here(ctx).name, until: ctx.now + INVITATIONS_LAST });
}).addressedTo("guild");

export const invited = handler({ name: t.string(), until: t.float() }, (ctx, { name, until }) => {
  if (until <= ctx.now) return;
  if (!makeRoom(ctx, ctx.ownedBy(invitation, ctx.key), (old) => ctx.delete(invitation, old.id))) return;
  const key = ctx.insert(invitation, {
    at: { owner: ctx.key },
    guild: ctx.sender!,
    name,
    from: ctx.caller,
    madeAt: ctx.now,
    until,
  });
  ctx.setTimer(invitation, key, expire, until - ctx.now);
}).returned(() => {}); // There is no such player.

export const expire = handler({}, (ctx) => ctx.delete(invitation, ctx.key));

export const expel = call(guild, member, (ctx, { who }) => {
  mustLead(ctx);
  if (!here(ctx).members.includes(who)) ctx.reject("that player is not a member");
  const others = here(ctx).expelled.filter((old) => old.who !== who && old.until > ctx.now);
  ctx.update(guild, ctx.key, { expelled: [...others, { who, until: ctx.now + INVITATIONS_LAST }] });
  setMember(ctx, who, false);
}).addressedTo("guild");

/** Joins a guild, and leaves any other. */
export const enrol = call(player, { invitation: t.key() }, (ctx, { invitation: key }) => {
  const card = ctx.get(invitation, key);
  if (card?.at.owner !== ctx.key) return ctx.reject("there is no such invitation");
  ctx.delete(invitation, key);
  ctx.ask(guild, card.guild, admit, { until: card.until });
});

// The guild judges the invitation, since the player can use one before it hears of its expulsion.
export const admit = request({ until: t.float().default(0) }, (ctx, { until }) => {
  const { members, expelled } = here(ctx);
  if (until <= ctx.now || expelled.some((old) => old.who === ctx.caller && until <= old.until))
    ctx.reject("that invitation no longer holds");
  if (members.includes(ctx.caller)) ctx.reject("you are a member already");
  if (members.length >= MEMBERS_MAX) ctx.reject("the guild is full");
  setMember(ctx, ctx.caller, true);
});

export const leave = call(player, {}, (ctx) => ctx.send(guild, myGuild(ctx), resign));

export const resign = handler({}, (ctx) => setMember(ctx, ctx.sender!, false));

export const say = call(player, { text: t.string() }, (ctx, { text }) => {
  if (!text || text.length > 200) ctx.reject("a line has 1 to 200 characters");
  ctx.ask(guild, myGuild(ctx), post, { name: myName(ctx), text });
});

export const post = request({ name: t.string(), text: t.string() }, (ctx, { name, text }) => {
  const { members, lines } = here(ctx);
  if (!members.includes(ctx.caller)) ctx.reject("you are not a member");
  ctx.update(guild, ctx.key, { lines: lines + 1 });
  ctx.insert(line, { at: { owner: ctx.key }, number: lines, name, text });
  for (const old of ctx.ownedBy(line, ctx.key))
    if (old.number <= lines - LINES_KEPT) ctx.delete(line, old.id);
});

export const hall = query({}, (q) => {
  const mine = q.row(player, q.caller).guild;
  return [
    q.from(guild.without("lines", "expelled")).keys(mine),
    q.from(player.with("name", "online")).keys(q.row(guild, mine).members),
    q.from(invitation).ownedBy(player, q.caller),
  ];
});

export const chat = query({}, (q) =>
  q.from(line).ownedBy(guild, q.row(player, q.caller).guild).orderBy("number", "desc").limit(8),
);
