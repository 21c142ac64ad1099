// Driftmere: walk, talk, fight, pick things up and give gold away, in a world of many zones.

import { call, handler, query, t, table } from "zonedb";
import type { Context, Point } from "zonedb";

export const player = table({
  id: t.key(),
  at: t.position().precision(0.01),
  hp: t.u8().default(100),
  // No sum of gold can overflow this, so a refund never fails.
  gold: t.int(0).default(1000),
  payload: t.bytes().default([]),
});
export const npc = table({ id: t.key(), at: t.position(), hp: t.u8(), payload: t.bytes() });
export const prop = table({ id: t.key(), at: t.position(), payload: t.bytes() });
export const item = table({ id: t.key(), at: t.positionOrOwner(player), payload: t.bytes() });
export const chat = table({ id: t.key(), at: t.position(), from: t.key().indexed(), payload: t.bytes() });

const me = (ctx: Context) => ctx.get(player, ctx.caller) ?? ctx.reject("join the game first");

/** Positions are whole millimetres, so the edge of a range is given half of one. */
const reaches = (from: Point, range: number, to: Point) =>
  Math.hypot(from.x - to.x, from.y - to.y) <= range + 0.0005;

// Walking and talking. Setting `at` is all that it takes to cross a border.

export const join = call(player, { at: t.point().default({ x: 10, y: 10 }) }, (ctx, { at }) => {
  if (!ctx.get(player, ctx.caller)) ctx.insert(player, { id: ctx.caller, at });
});

export const move = call(player, { to: t.point() }, (ctx, { to }) => {
  ctx.update(player, ctx.caller, { at: to });
});

export const teleport = call(player, { to: t.point() }, (ctx, { to }) => {
  ctx.update(player, ctx.caller, { at: to });
});

const CHAT = { bytesEach: 4096, shortestTtl: 1, longestTtl: 60, leastLineBytes: 64 };

/** Everybody nearby must download what is said, so a player's lines are limited in each zone, and all of them fade. */
function limitChat(ctx: Context, payload: Uint8Array, ttl: number) {
  if (ttl > CHAT.longestTtl) ctx.reject(`a line lasts at most ${CHAT.longestTtl} seconds`);
  // A line that faded at once would never be counted.
  if (ttl < CHAT.shortestTtl) ctx.reject("a line lasts at least a second");
  // It reads only the speaker's own lines, so that others cannot make it slow.
  const own = [{ payload }, ...ctx.find(chat, "from", ctx.caller)];
  const bytes = own.reduce((sum, line) => sum + Math.max(line.payload.length, CHAT.leastLineBytes), 0);
  if (bytes > CHAT.bytesEach) ctx.reject("say less, or wait until some of your lines have faded");
}

export const say = call(
  player,
  { payload: t.bytes(), ttl: t.float().default(10) },
  (ctx, { payload, ttl }) => {
    limitChat(ctx, payload, ttl);
    const line = ctx.insert(chat, { at: me(ctx).at, from: ctx.caller, payload });
    ctx.setTimer(chat, line, fade, ttl * 1000);
  },
);

export const fade = handler({}, (ctx) => ctx.delete(chat, ctx.key));

// Fighting. A target in this zone is hit at once, and any other by a message.

const fighters = { player, npc };
const blow = { kind: t.string(), from: t.point(), range: t.float() };

function strike(ctx: Context, kind: string, key: number, from: Point, range: number) {
  const targets = fighters[kind as keyof typeof fighters];
  const target = ctx.get(targets, key);
  if (!target) return ctx.send(targets, key, hit, { kind, from, range });
  if (reaches(from, range, target.at)) ctx.update(targets, key, { hp: target.hp > 1 ? target.hp - 1 : 100 });
  else ctx.reject("out of range");
}

export const attack = call(
  player,
  { kind: t.string(), target: t.key(), range: t.float() },
  (ctx, { kind, target, range }) => {
    if (kind !== "player" && kind !== "npc") ctx.reject("only players and npcs can be attacked");
    if (kind === "player" && target === ctx.caller) ctx.reject("that is you");
    strike(ctx, kind, target, me(ctx).at, range);
  },
);

export const hit = handler(blow, (ctx, { kind, from, range }) => {
  const target = ctx.get(fighters[kind as keyof typeof fighters], ctx.key);
  if (!target) ctx.reject("it is gone");
  strike(ctx, kind, ctx.key, from, range);
}).returned(() => {}); // A miss costs nothing.

// Items. Only the zone that holds an item decides who gets it, so two players never both do.

function grab(ctx: Context, key: number, from: Point, range: number) {
  const at = ctx.get(item, key)?.at;
  if (!at || "owner" in at) return ctx.reject("it is gone");
  if (!reaches(from, range, at)) ctx.reject("out of range");
  ctx.update(item, key, { at: { owner: ctx.caller } });
}

export const pick_up = call(player, { item: t.key(), range: t.float() }, (ctx, { item: key, range }) => {
  const from = me(ctx).at;
  if (ctx.get(item, key)) grab(ctx, key, from, range);
  else ctx.send(item, key, take, { from, range });
});

export const take = handler({ from: t.point(), range: t.float() }, (ctx, { from, range }) => {
  grab(ctx, ctx.key, from, range);
}).returned(() => {}); // Somebody else was quicker.

export const drop = call(player, { item: t.key() }, (ctx, { item: key }) => {
  const at = ctx.get(item, key)?.at;
  if (!at || !("owner" in at) || at.owner !== ctx.caller) ctx.reject("you are not carrying that");
  ctx.update(item, key, { at: me(ctx).at });
});

// Gold. It leaves one purse in the transaction that sends it, and comes back if it cannot be received.

function credit(ctx: Context, { amount }: { amount: number }) {
  const purse = ctx.get(player, ctx.key) ?? ctx.reject("there is no such player");
  ctx.update(player, ctx.key, { gold: purse.gold + amount });
}

export const give = call(player, { to: t.key(), amount: t.u32() }, (ctx, { to, amount }) => {
  const { gold } = me(ctx);
  if (to === ctx.caller) ctx.reject("that is you");
  if (gold < amount) ctx.reject("not enough gold");
  ctx.update(player, ctx.caller, { gold: gold - amount });
  const other = ctx.get(player, to);
  if (other) ctx.update(player, to, { gold: other.gold + amount });
  else ctx.send(player, to, receive, { amount });
});

export const receive = handler({ amount: t.u32() }, credit).returned(credit);

// What a client may watch. Nobody sees another player's gold.

const everything = [player.without("gold"), npc, prop, item, chat];
const filters = { kinds: t.list(t.string()).optional(), hp_below: t.float().optional() };

export const view = query({ radius: t.float(), nearest: t.u32().optional(), ...filters }, (q, args) =>
  q
    .from(...everything)
    .only(args.kinds)
    .where("hp", "<", args.hp_below)
    .within(args.radius)
    .of(player, q.caller)
    .nearest(args.nearest),
);

export const city = query({ min: t.point(), max: t.point(), ...filters }, (q, args) =>
  q
    .from(...everything)
    .only(args.kinds)
    .where("hp", "<", args.hp_below)
    .inside(args.min, args.max),
);

export const inventory = query({}, (q) => [
  q.from(player).keys(q.caller),
  q.from(item).ownedBy(player, q.caller),
]);

export const follow = query({ players: t.list(t.key()) }, (q, { players }) =>
  q.from(player.without("gold")).keys(players),
);
