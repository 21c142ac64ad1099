// The game that the record check plays. Every run emits a `note` in its own transaction, which no query shows.
// So the logs say what ran, where, when and on what, and the check needs no copy of the game's rules.

import {
  call, claims, event, everyRow, everyZone, handler, onAdmit, onConnect, onDisconnect, onZoneStart, query, request, shared, t, table,
} from "zonedb";
// IF migrations
import { migrate } from "zonedb";
// END
// IF rooms
import { onEvict, room } from "zonedb";
// END

const WARES = 200;
const EDITION = 0; // Each publish sets these.
const SHUNNED = "a";
const PAD = 1;
// IF migrations
const MIGRATIONS = 0;
// Each migration drops these columns and adds as many, so the later ones take over the numbers of dropped ones.
const WOOLS = Array.from({ length: 16 }, (_, n) => `wool${MIGRATIONS}_${n}`);
// END

// Ticks change nothing in the west of the world, so that some shards are quiet for longer than the retention.
const EAST = 150;

// Parameters change their order with every edition.
const shuffled = (params) => Object.fromEntries(EDITION % 2 ? Object.entries(params).reverse() : Object.entries(params));

// IF growth
// Each edition adds a variant, a column, a table and a claim, and `grow` uses all of them at once.
const editions = Array.from({ length: EDITION + 1 }, (_, n) => n);
const Mood = t.enum(...editions.map((n) => `mood${n}`).reverse());
export const known = claims(...editions.map((n) => `claim${n}`));
// END

const trail = {
// IF migrations
  trail: t.string().default(`${MIGRATIONS}`),
// END
};
const fleece = {
// IF migrations
  [`brand${MIGRATIONS}`]: MIGRATIONS ? t.string().default("new").was(`brand${MIGRATIONS - 1}`) : t.string().default("first"),
  tally: MIGRATIONS % 2 ? t.string().default("") : t.u32().default(0),
  ...Object.fromEntries(WOOLS.map((name) => [name, t.string().optional()])),
// END
};

// IF rooms
// A room has the coordinates of the whole world, and both tables use the same keys, so only the walls keep rows apart.
export const den = room({ id: t.key(), ver: t.u32().default(0) }).size(400, 200);
export const hut = room({ id: t.key(), ver: t.u32().default(0) }).size(400, 200);
// END
const ROOMS = {
// IF rooms
  den, hut,
// END
};
const anywhere = (place) => (ROOMS.den ? place.orIn(ROOMS.den, ROOMS.hut) : place);

export const player = table({
  id: t.key(), at: anywhere(t.position()), ...trail, ver: t.u32().default(0), sent: t.u32().default(0), gold: t.u32().default(0),
  score: t.int(0, 9).optional(), nick: t.string().default(""), guild: t.key().optional(),
  friends: t.list(t.key()).default([]), banned: t.string().optional(), born: t.float(),
  pal: t.key().optional(), favourites: t.list(t.key()).default([]),
// IF growth
  mood: Mood.optional(), ...Object.fromEntries(editions.map((n) => [`column${n}`, t.u32().optional()])),
// END
}).visibleAcross(20);
export const item = table({ id: t.key(), at: anywhere(t.positionOrOwner(player)), ver: t.u32().default(0), worth: t.int(0, 9), ...trail });
export const guild = table({ id: t.key(), at: anywhere(t.position()), ver: t.u32().default(0), members: t.list(t.key()).default([]) });
export const line = table({ id: t.key(), at: t.owner(guild), number: t.u32() });
export const sheep = table({
  id: t.key(), at: t.position(), ver: t.u32().default(0), sent: t.u32().default(0), ...trail, ...fleece,
}).visibleAcross(20);
export const totem = table({ id: t.key(), at: anywhere(t.position()), ver: t.u32().default(0), born: t.float(), ...trail });
export const rock = table({ id: t.key(), at: anywhere(t.position()), ver: t.u32().default(0), pad: t.string() });
// IF loads
export const stone = table({ id: t.key(), at: t.position(), number: t.u32() });
export const chip = table({ id: t.key(), at: t.owner(stone), number: t.u32() });
// END
export const ware = shared({ id: t.key(), v: t.u32().indexed(), pad: t.string(), ...trail });
export const dial = shared({ id: t.key(), v: t.u32(), ...trail });

// IF migrations
// Each migration adds its number to a row's `trail`. Some also change a column by which queries sort or filter.
// Pebbles are many, so that a zone's rewriting takes long enough to meet a fault.
export const pebble = table({ id: t.key(), at: t.position(), ...trail });
const migration = (of, number, more = () => ({})) =>
  migrate(of, (old) => ({ trail: `${old.trail} ${number}`, ...more(old, number) }));
const alterations = {
  player: (old) => ({ score: ((old.score ?? 0) + 1) % 5 }),
  item: (old) => ({ worth: (old.worth + 3) % 10 }),
  sheep: (old, number) => ({ tally: number % 2 ? `${old.tally + 1}` : Number(old.tally) + 1 }),
};
// EXPORTS OF MIGRATIONS

// What a run sees of migrated rows. A sheep's wool holds its column's name, or nothing.
function survey(ctx, what) {
  const isWide = what === "call" && ctx.random() < 0.3;
  const flock = isWide ? ctx.nearby(sheep, ctx.zone.min, 20) : ctx.all(sheep);
  const rows = [ctx.get(player, ctx.key ?? 0), ...flock, ...ctx.all(item), ...ctx.all(totem)];
  if (isWide) rows.push(...ctx.nearby(player, ctx.zone.min, 20), ctx.get(dial, 1), ctx.get(ware, WARES));
  if (isWide) rows.push(...ctx.within(pebble, { x: ctx.zone.min.x + pick(ctx, 40), y: ctx.zone.min.y + pick(ctx, 40) }, 1));
  const wools = (one) => WOOLS.filter((name) => one[name] !== null && one[name] !== name).map((name) => one[name]);
  return {
    migrations: MIGRATIONS, trails: [...new Set(rows.filter(Boolean).map((row) => row.trail))],
    fleeces: flock.map((one) => [one[`brand${MIGRATIONS}`], one.tally, wools(one)]),
  };
}
// END

export const note = event({ at: t.position(), text: t.string() });
export const shout = event({ at: anywhere(t.position()), tag: t.string(), loud: t.u8() });
export const whisper = event({ to: t.owner(player), tag: t.string() });
export const decree = event({ to: t.owner(guild), tag: t.string() });

const tag = t.string();
const pick = (ctx, count) => Math.floor(ctx.random() * count);
const me = (ctx) => ctx.get(player, ctx.key) ?? ctx.reject("no row");

function say(ctx, what, facts = {}) {
  let isSlow = false; // A slow run has too few steps left to read all the wares.
  // IF slow
  // One kind of run at a time is slow for two seconds in every eight, so that it is throttled.
  const slow = ["taken", "request", "call", "replied", "beat", "tick", "taken"][Math.floor(ctx.now / 8000) % 7];
  isSlow = what === slow && ctx.now % 8000 < 2000 && ctx.zone.min.y <= 100;
  if (isSlow) for (let turn = 0; turn < 300_000; turn++);
  // END
  // Only some runs read the shared tables, so that versions also have to travel through runs that do not.
  const read = ctx.random() < 0.5 ? null : [
    [1, WARES, 1 + pick(ctx, WARES)].map((key) => ctx.get(ware, key)?.v ?? 0), [1, 2].map((key) => ctx.get(dial, key)?.v ?? 0),
  ];
  if (read && !isSlow && ctx.random() < 0.01) facts = { ...facts, wares: [ctx.find(ware, "v", read[0][0]).length, ctx.all(ware).length] };
  // IF migrations
  // A scan is judged by the zones that its transaction has read, so that makes no other search.
  if (!isSlow && !facts.scan) facts = { ...facts, ...survey(ctx, what) };
  // END
  ctx.emit(note, { at: ctx.zone.centre, text: JSON.stringify({ what, key: ctx.key, now: ctx.now, edition: EDITION, read, ...facts }) });
}

// The point `to`, on the same side of the walls as the place `at`.
const beside = (at, to) => (at?.in === undefined || to.x === undefined ? to : { ...at, ...to });
// A place as the logs have it.
const spelt = (at) => (at.in === undefined ? at : { ...at, table: at.table === ROOMS.den ? "den" : "hut" });

function touch(ctx, of, key, changes = {}) {
  const row = ctx.get(of, key) ?? ctx.reject("no row");
  ctx.update(of, key, { ver: row.ver + 1, ...changes, ...(changes.at && { at: beside(row.at, changes.at) }) });
  return row.ver + 1;
}

function near(ctx, { x, y }, metres, west = 0) {
  const within = (value, max) => Math.min(Math.max(value + (ctx.random() * 2 - 1) * metres, 0), max - 1);
  return { x: Math.max(within(x, ctx.world.max.x), west), y: within(y, ctx.world.max.y) };
}

// ---- Players

export const join = call(player, { tag, to: t.point(), edition: t.u32().default(EDITION) }, (ctx, { tag, to }) => {
  if (ctx.get(player, ctx.key)) ctx.reject("joined already");
  ctx.insert(player, { id: ctx.key, at: to, born: ctx.now });
  say(ctx, "call", { tag });
  return tag;
});

export const quit = call(player, { tag }, (ctx, { tag }) => {
  ctx.delete(player, me(ctx).id);
  say(ctx, "call", { tag, ver: 0, respawn: true });
  return tag;
});

const change = { tag, to: t.point().optional(), score: t.int(-1, 9).optional(), nick: t.string().optional(),
  guild: t.key().optional(), friends: t.list(t.key()).optional(), fail: t.bool().default(false) };

export const act = call(player, shuffled(change), (ctx, { tag, to, score, nick, guild, friends, fail }) => {
  const changes = {};
  if (to !== null) changes.at = to;
  if (score !== null) changes.score = score < 0 ? null : score;
  if (nick !== null) changes.nick = nick;
  if (guild !== null) changes.guild = guild || null;
  if (friends !== null) changes.friends = friends;
  say(ctx, "call", { tag, ver: touch(ctx, player, ctx.key, changes) });
  if (fail) ctx.emit(whisper, { to: { owner: ctx.key }, tag }), ctx.reject(tag);
  return tag;
});

// Favourites are keys that zones have minted: some of items that exist, and some that are yet to be minted.
export const fancy = call(player, { tag, pal: t.key().optional() }, (ctx, { tag, pal }) => {
  const keys = [...ctx.all(item), ...ctx.all(line)].map(({ id }) => id).sort((a, b) => b - a);
  const kept = me(ctx).favourites.filter(() => ctx.random() < 0.8), minted = ctx.insert(item, { at: { owner: ctx.key }, worth: 5 });
  if (ctx.random() < 0.7) ctx.delete(item, minted);
  const more = [keys[pick(ctx, keys.length)] ?? minted, minted + 16384 * pick(ctx, 4)];
  say(ctx, "call", { tag, ver: touch(ctx, player, ctx.key, { pal, favourites: [...kept.slice(-4), ...more] }) });
  return tag;
});

export const respawn = call(player, { tag, to: t.point() }, (ctx, { tag, to }) => {
  const row = me(ctx);
  ctx.delete(player, ctx.key);
  ctx.insert(player, { ...row, at: to, ver: row.ver + 1 });
  say(ctx, "call", { tag, ver: row.ver + 1, respawn: true });
  return tag;
});

export const handle = call(player, { tag, how: t.string(), who: t.key(), to: t.point() }, (ctx, { tag, how, who, to }) => {
  const ver = touch(ctx, player, ctx.key), bag = ctx.ownedBy(item, ctx.key), one = bag[pick(ctx, bag.length)];
  const [found] = ctx.within(item, me(ctx).at, 80);
  if (how === "take" && found) touch(ctx, item, found.id, { at: { owner: ctx.key } });
  else if (!one) ctx.insert(item, { at: { owner: ctx.random() < 0.7 ? ctx.key : who }, worth: pick(ctx, 10) });
  else if (how === "burn" || bag.length > 5) ctx.delete(item, one.id);
  else if (how === "give") touch(ctx, item, one.id, { at: { owner: who } });
  else if (how === "drop" && !found) touch(ctx, item, one.id, { at: beside(me(ctx).at, to) });
  else if (how === "forge") ctx.insert(item, { at: { owner: ctx.key }, worth: pick(ctx, 10) });
  else touch(ctx, item, one.id, { worth: pick(ctx, 10) });
  say(ctx, "call", { tag, ver });
  return tag;
});

export const speak = call(player, { tag, how: t.string(), who: t.key(), at: t.point(), to: t.point().optional() }, (ctx, a) => {
  if (a.how === "shout") ctx.emit(shout, { at: beside(me(ctx).at, a.at), tag: a.tag, loud: pick(ctx, 4) });
  if (a.how === "whisper") ctx.emit(whisper, { to: { owner: a.who }, tag: a.tag });
  if (a.how === "decree" && ctx.random() < 0.3) ctx.insert(line, { at: { owner: a.who }, number: pick(ctx, 50) });
  if (a.how === "decree") ctx.emit(decree, { to: { owner: a.who }, tag: a.tag });
  say(ctx, "call", { tag: a.tag, emits: a.how, ver: touch(ctx, player, ctx.key, a.to ? { at: a.to } : {}) });
  return a.tag;
});

// IF growth
// CHARMS
export const grow = call(player, { tag, to: t.point().optional() }, (ctx, { tag, to }) => {
  const ver = touch(ctx, player, ctx.key, { mood: `mood${EDITION}`, [`column${EDITION}`]: pick(ctx, 99), ...(to && { at: to }) });
  const [old] = ctx.ownedBy(newestCharm, ctx.key);
  if (old) ctx.delete(newestCharm, old.id);
  ctx.insert(newestCharm, { at: { owner: ctx.key } });
  say(ctx, "call", { tag, ver, claim: ctx.claim(`claim${EDITION}`) ?? null });
  return tag;
});
// END

const padding = (ctx) => `${1000 + pick(ctx, 9000)}`.repeat(PAD);

export const chisel = call(player, { tag, to: t.point().optional() }, (ctx, { tag, to }) => {
  const rocks = ctx.all(rock);
  if (rocks.length < 4) ctx.insert(rock, { at: me(ctx).at, pad: padding(ctx) });
  else if (rocks.length > 6) ctx.delete(rock, rocks[0].id);
  else touch(ctx, rock, rocks[pick(ctx, rocks.length)].id, to ? { at: to } : { pad: padding(ctx) });
  say(ctx, "call", { tag });
  return tag;
});

// ---- Guilds, which move, and totems, which also come and go

export const rule = call(guild, { tag, guild: t.key(), to: t.point().optional(), members: t.list(t.key()).optional() }, (ctx, a) => {
  if (!ctx.get(guild, ctx.key)) ctx.insert(guild, { id: ctx.key, at: ctx.zone.centre });
  const lines = ctx.ownedBy(line, ctx.key);
  while (lines.length > 6) ctx.delete(line, lines.splice(pick(ctx, lines.length), 1)[0].id);
  const ver = touch(ctx, guild, ctx.key, { ...(a.to && { at: a.to }), ...(a.members && { members: a.members }) });
  ctx.insert(line, { at: { owner: ctx.key }, number: ver });
  ctx.emit(decree, { to: { owner: ctx.key }, tag: a.tag });
  say(ctx, "call", { tag: a.tag, emits: "decree", ver });
  return a.tag;
}).addressedTo("guild");

export const disband = call(guild, { tag, guild: t.key() }, (ctx, { tag }) => {
  ctx.delete(guild, (ctx.get(guild, ctx.key) ?? ctx.reject("no row")).id);
  say(ctx, "call", { tag, ver: 0 });
  return tag;
}).addressedTo("guild");

export const carve = call(totem, { tag, totem: t.key(), to: t.point().optional() }, (ctx, { tag, to }) => {
  const row = ctx.get(totem, ctx.key);
  if (!row) ctx.insert(totem, { id: ctx.key, at: to ?? ctx.zone.centre, born: ctx.now });
  else if (to) touch(ctx, totem, ctx.key, { at: to });
  else ctx.delete(totem, ctx.key);
  say(ctx, "call", { tag });
  return tag;
}).addressedTo("totem");

// IF rooms
// ---- Rooms. Players are evicted. Items, rocks, totems and guilds have no hook, and go with their room.

const way = { tag, kind: t.string(), room: t.key().optional(), to: t.point() };
const inside = ({ kind, room: key, to }) => (key === null ? to : { in: key, table: ROOMS[kind], ...to });

function carry(ctx, of, at) {
  const ver = touch(ctx, of, ctx.key);
  ctx.update(of, ctx.key, { at });
  return ver;
}

// The room may not exist.
export const enter = call(player, way, (ctx, a) => {
  say(ctx, "call", { tag: a.tag, ver: carry(ctx, player, inside(a)) });
  return a.tag;
});
const mover = (of, name) => call(of, { ...way, [name]: t.key() }, (ctx, a) => {
  say(ctx, "call", { tag: a.tag, ver: carry(ctx, of, inside(a)) });
  return a.tag;
}).addressedTo(name);
export const lodge = mover(guild, "guild");
export const enshrine = mover(totem, "totem");

export const collapse = handler({ kind: t.string() }, (ctx, { kind }) => ctx.delete(ROOMS[kind], ctx.key));

// Many rocks make the room's end take several transactions.
function furnish(ctx, kind, to, ms) {
  ctx.insert(ROOMS[kind], { id: ctx.key });
  const rocks = ctx.random() < 0.03 ? 600 : pick(ctx, 3);
  for (let n = 0; n < rocks; n++) ctx.insert(rock, { at: inside({ kind, room: ctx.key, to: n < 3 ? to : { x: 399, y: 0 } }), pad: "" });
  ctx.setTimer(ROOMS[kind], ctx.key, collapse, ms, { kind });
}

// It makes the room, or deletes it.
const keeper = (kind) => call(ROOMS[kind], { tag, room: t.key(), to: t.point(), raze: t.bool() }, (ctx, a) => {
  if (!ctx.get(ROOMS[kind], ctx.key)) furnish(ctx, kind, a.to, 20_000);
  else if (a.raze) ctx.delete(ROOMS[kind], ctx.key);
  say(ctx, "call", { tag: a.tag });
  return a.tag;
}).addressedTo("room");
export const keepDen = keeper("den");
export const keepHut = keeper("hut");

// As in the guide, a request makes the room and its reply moves the player. A message asks, so the call need not wait.
export const delve = call(player, way, (ctx, a) => {
  say(ctx, "call", { tag: a.tag, delves: true, ver: touch(ctx, player, ctx.key) });
  ctx.send(player, ctx.key, descend, a);
  return a.tag;
});
export const descend = handler(way, (ctx, a) => {
  say(ctx, "descended", { id: a.tag });
  ctx.ask(ROOMS[a.kind], a.room ?? ctx.randomKey(), dig, a);
}).returned((ctx, a) => say(ctx, "stayed", { id: a.tag }));
export const dig = request(way, (ctx, a) => {
  if (!ctx.get(ROOMS[a.kind], ctx.key)) furnish(ctx, a.kind, a.to, pick(ctx, 4000));
  say(ctx, "dug", { id: a.tag });
  return ctx.key;
}).replied((ctx, a, key) => {
  if (ctx.get(player, ctx.key)) carry(ctx, player, inside({ ...a, room: key }));
  say(ctx, "entered", { id: a.tag });
});

// Some are sent on to a hut, which may be gone too.
export const evicted = onEvict(player, (ctx) => {
  const { at } = me(ctx), to = { x: at.x, y: at.y };
  carry(ctx, player, at.table === den && ctx.random() < 0.3 ? inside({ kind: "hut", room: at.in, to }) : to);
  say(ctx, "evicted");
});

export const look = call(player, { tag }, (ctx, { tag }) => {
  const { at } = me(ctx), keys = (rows) => rows.map(({ id }) => id);
  const housed = at.in === undefined ? null : keys(ctx.inRoom(player, at.table, at.in));
  say(ctx, "call", { tag, looks: spelt(at), within: keys(ctx.within(player, at, 30)), housed, all: keys(ctx.all(player)) });
  return tag;
});
// END

// ---- Messages

const envelope = shuffled({ id: t.string(), seq: t.u32(), table: t.string(), bounce: t.bool() });
const TABLES = { player, totem, sheep };

const read = (ordered) => (ctx, { id, seq, table, bounce }) => {
  if (bounce) ctx.reject("bounced");
  const row = ctx.get(TABLES[table], ctx.key);
  const ver = touch(ctx, TABLES[table], ctx.key, ctx.random() < 0.2 ? { at: near(ctx, row.at, 25) } : {});
  say(ctx, "taken", { id, seq, ordered, table, ver, born: row.born ?? 0, from: ctx.sender });
};
const back = (ctx, { id }, reason) => say(ctx, "back", { id, reason });

export const plain = handler(envelope, read(false)).returned(back);
export const first = handler(envelope, read(true)).returned(back).ordered();
export const second = handler(envelope, read(true)).returned(back).ordered();

function post(ctx, from, key, name, table, who, count, changes) {
  const { sent, born } = ctx.get(from, key) ?? ctx.reject("no row"), letters = [];
  for (let seq = sent; seq < sent + count; seq++) {
    const id = `${name}${key}@${born ?? 0}/${seq}`, bounce = ctx.random() < 0.1;
    ctx.send(TABLES[table], who, [plain, first, first, second][pick(ctx, 4)], { id, seq, table, bounce });
    letters.push([id, table, who, bounce]);
  }
  return { letters, ver: touch(ctx, from, key, { sent: sent + count, ...changes }) };
}

export const write = call(player, { tag, table: t.string(), who: t.key(), count: t.u8(), to: t.point().optional() }, (ctx, a) => {
  say(ctx, "call", { tag: a.tag, ...post(ctx, player, ctx.key, "p", a.table, a.who, a.count, a.to ? { at: a.to } : {}) });
  return a.tag;
});

// ---- Exchanges. A plan is a tree of steps, so the client's plan alone decides what must run and what the outcome is.

function begin(ctx, step, from) {
  ctx.ask(TABLES[step.table], step.who, haggle, { plan: JSON.stringify(step), from });
}

function stray(ctx, table) {
  const row = ctx.get(TABLES[table], ctx.key);
  if (row && ctx.random() < 0.4) touch(ctx, TABLES[table], ctx.key, { at: near(ctx, row.at, 40, table === "sheep" ? EAST : 0) });
}

export const deal = call(player, { tag, plan: t.string(), who: t.key() }, (ctx, { tag, plan }) => {
  say(ctx, "call", { tag, ver: touch(ctx, player, ctx.key) });
  stray(ctx, "player");
  begin(ctx, JSON.parse(plan), "player");
}).addressedTo("who");

export const haggle = request({ plan: t.string(), from: t.string() }, (ctx, { plan }) => {
  const step = JSON.parse(plan);
  if (step.fail) ctx.reject(step.id);
  say(ctx, "request", { id: step.id, caller: ctx.caller, from: ctx.sender });
  stray(ctx, step.table);
  if (!step.inner) return step.id;
  begin(ctx, step.inner, step.table);
})
  .replied((ctx, { plan, from }, reply) => {
    const step = JSON.parse(plan);
    say(ctx, "replied", { id: step.id, reply, caller: ctx.caller, from: ctx.sender });
    stray(ctx, from);
    if (!step.after) return `${reply}<${step.id}`;
    begin(ctx, step.after, from);
  })
  .returned((ctx, { plan, from }, reason) => {
    const step = JSON.parse(plan);
    say(ctx, "returned", { id: step.id, reason, caller: ctx.caller, from: ctx.sender });
    stray(ctx, from);
    if (step.rescue) begin(ctx, step.rescue, from);
  });

// ---- Timers, ticks and borders

export const ring = handler({ id: t.string() }, (ctx, { id }) => say(ctx, "rang", { id, ver: touch(ctx, player, ctx.key) }));

export const beat = handler({ id: t.string() }, (ctx, { id }) => {
  say(ctx, "beat", { id, ver: touch(ctx, player, ctx.key, ctx.random() < 0.3 ? { at: near(ctx, me(ctx).at, 20) } : {}) });
});

export const wind = call(player, { tag, timer: t.string(), ms: t.u32(), to: t.point().optional() }, (ctx, { tag, timer, ms, to }) => {
  const ver = touch(ctx, player, ctx.key);
  if (ms === 0) ctx.cancelTimer(player, ctx.key, timer === "ring" ? ring : beat);
  else if (timer === "ring") ctx.setTimer(player, ctx.key, ring, ms, { id: tag });
  else ctx.setInterval(player, ctx.key, beat, ms, { id: tag });
  if (to) ctx.update(player, ctx.key, { at: to });
  say(ctx, "call", { tag, timer, ms, ver });
  return tag;
});

export const scan = call(player, { tag, table: t.string() }, (ctx, { tag, table }) => {
  const { at } = me(ctx), found = ctx.nearby(table === "sheep" ? sheep : player, at, 20).map(({ id, ver }) => [id, ver]);
  say(ctx, "call", { tag, scan: table, at: spelt(at), found });
  return tag;
});

export const populate = onZoneStart((ctx) => {
  if (ctx.zone.min.x >= EAST) ctx.insert(sheep, { at: ctx.zone.min });
  // IF migrations
  const { x, y } = ctx.zone.min;
  if (x === 3 * y - 100) for (let n = 0; n < 1600; n++) ctx.insert(pebble, { at: { x: x + (n % 40), y: y + Math.floor(n / 40) } });
  // END
  say(ctx, "start", { id: "populate" });
});

export const pulse = everyZone(400, (ctx, elapsed) => {
  if (ctx.zone.min.x < EAST) return;
  // A longer run that threw would be paid in parts, and each run's `elapsed` is held against the time since the last.
  if (elapsed === 400 && ctx.random() < 0.05) throw new Error("a tick may fail");
  say(ctx, "tick", { id: "pulse", ms: 400, elapsed });
});

// This one also fails twice in a row, and in its first run after an outage. Only the sum of its time is judged.
export const throb = everyZone(400, (ctx, elapsed) => {
  if (ctx.zone.min.x < EAST) return;
  if (ctx.random() < 0.05) throw new Error("a tick may fail");
  say(ctx, "throb", { ms: 400, elapsed });
});

export const graze = everyRow(sheep, 300, (ctx, { id, at }, elapsed) => {
  const count = ctx.random() < 0.1 ? 2 : 0;
  // IF migrations
  const wool = WOOLS[pick(ctx, WOOLS.length)];
  ctx.update(sheep, id, { [wool]: wool });
  // END
  if (ctx.random() < 0.02) {
    const plan = { id: `s${id}.${ctx.now}:`, table: "player", who: 1 + pick(ctx, 24), fail: ctx.random() < 0.3 };
    say(ctx, "asked", { plan });
    begin(ctx, plan, "sheep");
  }
  say(ctx, "tick", { id: `graze ${id}`, ms: 300, elapsed, ...post(ctx, sheep, id, "s", "player", 1 + (id % 8), count, { at: near(ctx, at, 12, EAST) }) });
});

// These periods are long enough to hold failovers, restarts and publishes.
export const toll = everyZone(9000, (ctx, elapsed) => {
  if (ctx.zone.min.x >= EAST) say(ctx, "tick", { id: "toll", ms: 9000, elapsed });
});
export const shear = everyRow(sheep, 7000, (ctx, { id }, elapsed) => say(ctx, "tick", { id: `shear ${id}`, ms: 7000, elapsed }));
export const age = everyRow(player, 5000, (ctx, { id, born }, elapsed) => say(ctx, "tick", { id: `age ${id}@${born}`, ms: 5000, elapsed }));

// ---- Shared tables and access

export const turn = call(dial, { tag, id: t.key() }, (ctx, { tag }) => {
  const v = (ctx.get(dial, 1)?.v ?? 0) + 1;
  for (const id of [1, 2]) ctx.get(dial, id) ? ctx.update(dial, id, { v }) : ctx.insert(dial, { id, v });
  return tag;
}).addressedTo("id").requires("gm");

export const grant = call(player, { tag, who: t.key() }, (ctx, { tag }) => {
  say(ctx, "call", { tag, ver: touch(ctx, player, ctx.key, { gold: me(ctx).gold + 1 }) });
  return tag;
}).addressedTo("who").requires("gm", "service");

// IF has_door
export const door = onAdmit(player, (ctx) => {
  const reason = ctx.get(player, ctx.key)?.banned;
  if (reason) ctx.reject(reason);
});
// END

// IF door
export const judge = call(player, { tag, who: t.key(), how: t.string(), to: t.point().optional() }, (ctx, { tag, how, to }) => {
  const changes = { ban: { banned: tag }, bar: { banned: tag }, pardon: { banned: null }, kick: {} }[how];
  if (how === "ban" || how === "kick") ctx.kick(tag);
  say(ctx, "call", { tag, judge: how, ver: touch(ctx, player, ctx.key, { ...changes, ...(to && { at: to }) }) });
  return tag;
}).addressedTo("who").requires("gm");
// END

// IF has_hooks
const greet = (what) => (ctx) => say(ctx, what, { ver: ctx.get(player, ctx.key) ? touch(ctx, player, ctx.key) : null });
export const hello = onConnect(player, greet("connect"));
export const farewell = onDisconnect(player, greet("disconnect"));
// END

// ---- Queries. queries.py has each of them again.

const mine = (q) => q.row(player, q.caller);
const box = { min: t.point(), max: t.point() };

export const view = query({ radius: t.int(0, 150) }, (q, { radius }) =>
  q.from(player.with("at", "ver"), sheep.with("at"), item, totem, rock, shout).within(radius).of(player, q.caller));
export const closest = query({ k: t.int(1, 9) }, (q, { k }) =>
  q.from(player.with("at"), sheep.with("at")).within(60).of(player, q.caller).nearest(k));
export const louder = query({ ...box, than: t.u8() }, (q, a) => q.from(shout).where("loud", ">", a.than).inside(a.min, a.max));
export const bag = query({}, (q) => [q.from(player).keys(q.caller), q.from(item, whisper).ownedBy(player, q.caller)]);
export const best = query({ who: t.key(), count: t.int(1, 9) }, (q, a) =>
  q.from(item).ownedBy(player, a.who).orderBy("worth", "desc").limit(a.count));
export const leaders = query({ ...box, count: t.int(1, 9) }, (q, a) =>
  q.from(player.with("score")).inside(a.min, a.max).orderBy("score", "desc").limit(a.count));
export const names = query({ from: t.string(), count: t.int(1, 9) }, (q, a) =>
  q.from(player.with("nick", "score")).where("nick", ">=", a.from).within(90).of(player, q.caller).orderBy("nick").limit(a.count));
export const chat = query({ count: t.int(1, 9) }, (q, a) =>
  q.from(line).ownedBy(guild, mine(q).guild).orderBy("number", "desc").limit(a.count));
export const decrees = query({}, (q) => q.from(line, decree).ownedBy(guild, mine(q).guild));
export const roster = query({}, (q) => q.from(player.with("nick", "ver")).keys(q.row(guild, mine(q).guild).members));
export const friends = query({ count: t.int(1, 9) }, (q, a) =>
  q.from(player.with("score", "at", "nick")).where("nick", "!=", SHUNNED).keys(mine(q).friends).orderBy("score").limit(a.count));
export const totems = query({ ids: t.list(t.key()) }, (q, a) => q.from(totem).keys(a.ids));
export const inspect = query({ who: t.key() }, (q, a) => q.from(player).keys(a.who)).requires("gm");
export const treasures = query({}, (q) => q.from(item).where("worth", ">=", 3).keys(mine(q).favourites));
export const pals = query({}, (q) => q.from(item, whisper).ownedBy(player, mine(q).pal));
export const vigil = query({ id: t.key() }, (q, a) => q.from(player.with("at", "ver"), guild, shout).within(30).of(totem, a.id));
export const elders = query({ ...box, count: t.int(1, 9) }, (q, a) =>
  q.from(totem.with("ver"), rock.with("ver"), item.with("ver")).inside(a.min, a.max).orderBy("ver", "desc").limit(a.count));
export const latest = query({ ...box, count: t.int(1, 9) }, (q, a) =>
  q.from(player.with("nick")).where("gold", "<", 3).inside(a.min, a.max).orderBy("nick", "desc").limit(a.count));
export const quarry = query({ ...box, count: t.int(1, 99) }, (q, a) => q.from(rock).inside(a.min, a.max).orderBy("pad").limit(a.count));
// IF stealth
export const allies = query({}, (q) =>
  q.from(player.with("at", "ver", "guild")).whereAny(["gold", "==", 1], ["guild", "==", mine(q).guild]).within(40).of(player, q.caller));
export const spy = query({}, (q) =>
  q.from(player.with("at", "guild")).where("guild", "!=", q.row(player, mine(q).pal).guild).within(30).of(player, mine(q).pal));
// END
export const catalogue = query({}, (q) => q.from(ware).all());
export const dials = query({}, (q) => q.from(dial).all());
export const shop = query({ count: t.int(1, 9) }, (q, a) => q.from(ware.with("v")).all().orderBy("v").limit(a.count));
