// Run these with `zonedb test games/wolfmarch`.

import type { Context } from "zonedb";
import { assert, test, type World } from "zonedb/test";
import { makeRoom } from "./common.js";
import type { Game, Tables } from "./page/bindings.js";
import { distance, type Point, STARTING_GOLD } from "./shared/rules.js";

/** Four zones, which meet in the town. */
const MARCH = { zones: [2, 2] as [number, number], zoneSize: 50 };
const TOWN = { x: 50, y: 50 };
const [KNIFE, LANTERN] = [1, 2];

async function enter(world: World, name: string, claims?: object) {
  const db = await world.connect<Game>(name, claims);
  const bag = db.subscribe("bag");
  await db.call("rename", { name });
  const row = () => world.row<Tables["player"]>("player", db.me)!;
  const items = (kind: number) => [...bag.rows("item").values()].filter((item) => item.kind === kind);
  const walk = async (to: Point) => {
    await db.call("walk", { to });
    await world.until(() => distance(row().at, to) < 0.01, 30_000);
  };
  await world.until(() => items(KNIFE).length);
  return { db, row, items, walk };
}

/** Two players in the town, on either side of a border. */
async function neighbours(world: World) {
  const [ada, bob] = [await enter(world, "Ada"), await enter(world, "Bob")];
  await Promise.all([ada.walk({ x: 46, y: 46 }), bob.walk({ x: 54, y: 54 })]);
  return [ada, bob];
}

type Player = Awaited<ReturnType<typeof enter>>;

async function foundGuild(world: World, leader: Player, member: Player) {
  const guild = (await leader.db.call("found", { name: "Night Watch" })).value as number;
  const hall = member.db.subscribe("hall");
  await leader.db.call("invite", { guild, who: member.db.me });
  const invitation = await world.until(() => [...hall.rows("invitation").keys()][0]);
  await member.db.call("enrol", { invitation });
  await world.until(() => leader.row().guild && member.row().guild);
  return guild;
}

test("a name has one holder in the world, until that player takes another", MARCH, async (world) => {
  const [ada, bob] = await neighbours(world);
  const outcomes = await Promise.allSettled([ada, bob].map(({ db }) => db.call("rename", { name: "Wren" })));
  assert.equal(outcomes.map(({ status }) => status).sort(), ["fulfilled", "rejected"]);
  const [winner, loser] = ada.row().name === "Wren" ? [ada, bob] : [bob, ada];
  const error = await assert.rejects(loser.db.call("rename", { name: "WREN" }), "that name is taken");
  assert.equal(error.answer.outcome, "failed");
  await winner.db.call("rename", { name: "Lark" });
  await world.advance(100);
  await loser.db.call("rename", { name: "Wren" });
});

test("a wolf smells a player over a border, and crosses it to bite", MARCH, async (world) => {
  const ada = await enter(world, "Ada");
  const view = ada.db.subscribe("view");
  let bites = 0;
  view.on("event", (_, blow) => (bites += Number(blow.onPlayer)));
  await ada.walk({ x: 52, y: 37 });
  world.load("wolf", [{ at: { x: 42, y: 37 }, den: { x: 42, y: 37 } }]);
  const wolf = () => world.rows<Tables["wolf"]>("wolf").find(({ den }) => den.x === 42);
  await world.until(() => wolf() && wolf()!.at.x > 50 && wolf()!.readyAt > 0 && bites > 0);
  assert(ada.row().hp < 100);

  await ada.walk(TOWN);
  await world.until(() => distance(wolf()!.at, wolf()!.den) < 0.01);
});

test("each party has its own lair, which falls once its wolves are slain", MARCH, async (world) => {
  const [ada, bob] = await neighbours(world);
  const eve = await enter(world, "Eve");
  const guild = await foundGuild(world, ada, bob);

  const view = ada.db.subscribe("view");
  await Promise.all([ada, bob, eve].map(({ db }) => db.call("delve")));
  await world.until(
    () => view.rows("player").get(bob.db.me)?.at.in === guild && view.rows("player").size === 2,
  );
  assert.equal([ada.row().at.in, eve.row().at.in], [guild, eve.db.me]);
  await assert.rejects(ada.db.call("walk", { to: { x: 70, y: 5 } }), "the world ends there");
  const pack = (lair: number) => world.rows<Tables["wolf"]>("wolf").filter(({ at }) => at.in === lair);
  assert.equal([pack(guild).length, pack(eve.db.me).length], [3, 3]);

  // Eve stands at the same point of another lair, and her blow does not come through.
  const prey = () =>
    pack(guild)
      .filter(({ hp }) => hp)
      .sort((a, b) => a.at.x - b.at.x)[0];
  world.load("wolf", [{ at: { in: guild, x: 4, y: 15 }, den: { x: 4, y: 15 } }]);
  await assert.rejects(eve.db.call("attack", { wolf: prey().id }), "out of reach");
  for (let wolf; (wolf = prey()); await world.advance(500))
    for (const { db } of [ada, bob]) {
      await db.call("walk", { to: { x: wolf.at.x, y: wolf.at.y } });
      await db.call("attack", { wolf: wolf.id }).catch(() => {});
    }
  await world.until(() => [ada, bob].every(({ row }) => distance(row().at, TOWN) === 0));
  assert.equal([pack(guild), ada.row().kills + bob.row().kills, eve.row().at.in], [[], 4, eve.db.me]);
  await eve.db.call("climb");
  await world.until(() => view.rows("player").size === 3);
});

test("a member who is expelled leaves the guild's lair", MARCH, async (world) => {
  const [ada, bob] = await neighbours(world);
  const guild = await foundGuild(world, ada, bob);
  await bob.db.call("delve");
  await world.until(() => bob.row().at.in === guild);
  await ada.db.call("expel", { guild, who: bob.db.me });
  await world.until(() => bob.row().guild === null);
  await world.advance(500);
  assert.equal(bob.row().at.in, undefined);
});

test("a wolf robs whom it bites, and its killer gets the gold and some loot", MARCH, async (world) => {
  const ada = await enter(world, "Ada");
  const wolves = () => world.rows<Tables["wolf"]>("wolf");
  const allGold = () => wolves().reduce((sum, { gold }) => sum + gold, ada.row().gold);
  await ada.db.call("walk", { to: wolves().find(({ den }) => distance(den, TOWN) > 20)!.den });
  const robber = await world.until(() => wolves().find(({ gold }) => gold));
  await world.until(() => distance(ada.row().at, TOWN) === 0, 30_000);
  await world.advance(10_000);
  assert.equal([ada.row().hp, ada.row().gold, allGold()], [100, STARTING_GOLD - 17, STARTING_GOLD]);

  await assert.rejects(ada.db.call("attack", { wolf: robber.id }), "out of reach");
  const gm = await enter(world, "Gail", { roles: ["gm"] });
  await gm.db.call("rebalance", { kind: KNIFE, damage: 200 });
  await world.advance(1000);
  await ada.db.call("walk", { to: robber.den });
  await world.until(() => distance(world.row("wolf", robber.id).at, ada.row().at) < 2, 30_000);
  assert.equal((await ada.db.call("attack", { wolf: robber.id })).value, true);
  await ada.walk(TOWN);
  assert.equal([world.row("wolf", robber.id).gold, allGold()], [0, STARTING_GOLD]);
  assert.equal([ada.row().kills, world.rows("item").length], [1, 5]);
});

test("a trade over a border changes both sides, even through a restart", MARCH, async (world) => {
  const [ada, bob] = await neighbours(world);
  const offers = bob.db.subscribe("offers");
  const goods = (gold: number, { id, kind }: { id: number; kind: number }) => ({
    gold,
    items: [{ id, kind }],
  });
  await ada.db.call("propose", {
    to: bob.db.me,
    gives: goods(0, ada.items(KNIFE)[0]),
    wants: goods(25, bob.items(LANTERN)[0]),
  });
  const accepted = bob.db.call("accept", {
    offer: await world.until(() => [...offers.rows("offer").keys()][0]),
  });
  await world.until(() => bob.row().gold < STARTING_GOLD);
  world.restart();
  await accepted;
  await world.until(() => ada.items(LANTERN).length === 2 && bob.items(KNIFE).length === 2);
  assert.equal([ada.row().gold, bob.row().gold], [125, 75]);
});

test("a trade changes neither side if the proposer has sold the item", MARCH, async (world) => {
  const [ada, bob] = await neighbours(world);
  const [offers, { id, kind }] = [bob.db.subscribe("offers"), ada.items(KNIFE)[0]];
  const wants = { gold: 25, items: [{ id: bob.items(LANTERN)[0].id, kind: LANTERN }] };
  await ada.db.call("propose", { to: bob.db.me, gives: { gold: 0, items: [{ id, kind }] }, wants });
  await ada.db.call("sell", { item: id, price: 1 });
  const offer = await world.until(() => [...offers.rows("offer").keys()][0]);
  await assert.rejects(bob.db.call("accept", { offer }), "that item is not in the bag");
  assert.equal([ada.row().gold, bob.row().gold], [100, 100]);
  assert.equal(world.row("item", wants.items[0].id).inEscrow, false);
});

test("the market shows the cheapest first, and sells each listing once", MARCH, async (world) => {
  const [ada, bob] = await neighbours(world);
  const cyd = await enter(world, "Cyd");
  const stall = ada.db.subscribe("cheapest", { kind: KNIFE, count: 2 });
  const shows = (...prices: number[]) =>
    world.until(() => String(stall.sorted("listing").map(({ price }) => price)) === String(prices));
  for (const [{ db, items }, price] of [
    [ada, 30],
    [bob, 20],
    [cyd, 10],
  ] as const)
    await db.call("sell", { item: items(KNIFE)[0].id, price });
  await shows(10, 20);

  const own = ada.db.subscribe("myListings", { kind: KNIFE });
  await own.ready;
  assert.equal(String(own.sorted("listing").map(({ price }) => price)), "30");

  const listing = stall.sorted("listing")[0].id;
  await Promise.allSettled([ada, bob].map(({ db }) => db.call("buy", { listing, price: 10 })));
  await shows(20, 30);
  await world.until(() => cyd.row().gold === 110 && ada.items(KNIFE).length + bob.items(KNIFE).length === 1);
  assert.equal(ada.row().gold + bob.row().gold, 190);
  await assert.rejects(
    cyd.db.call("withdraw", { listing: stall.sorted("listing")[0].id }),
    "not your listing",
  );
});

test("only a guild's members read its chat, and only while they are members", MARCH, async (world) => {
  const [ada, bob] = await neighbours(world);
  const [hall, chat, heard] = [bob.db.subscribe("hall"), bob.db.subscribe("chat"), [] as string[]];
  chat.on("insert", (_, { text }) => heard.push(text));
  const guild = (await ada.db.call("found", { name: "Night Watch" })).value as number;
  await assert.rejects(bob.db.call("found", { name: "night watch" }), "that name is taken");
  await world.until(() => ada.row().guild === guild);
  await ada.db.call("say", { text: "welcome" });
  await assert.rejects(bob.db.call("invite", { guild, who: bob.db.me }), "only the leader");
  await world.advance(500);
  assert.equal(heard, []);

  await ada.db.call("invite", { guild, who: bob.db.me });
  await bob.db.call("enrol", { invitation: await world.until(() => [...hall.rows("invitation").keys()][0]) });
  await world.until(() => heard.length && hall.rows("player").get(ada.db.me)?.name === "Ada");

  await ada.db.call("expel", { guild, who: bob.db.me });
  await world.until(() => bob.row().guild === null);
  await ada.db.call("say", { text: "he is gone" });
  await world.advance(500);
  assert.equal([heard, chat.rows("line").size, hall.rows("player").size], [["welcome"], 0, 0]);
});

test("an expulsion ends the invitations that were made before it", MARCH, async (world) => {
  const [ada, bob] = await neighbours(world);
  const hall = bob.db.subscribe("hall");
  const cards = () => [...hall.rows("invitation").keys()];
  const guild = (await ada.db.call("found", { name: "Night Watch" })).value as number;
  const toBob = { guild, who: bob.db.me };
  await Promise.all([ada.db.call("invite", toBob), ada.db.call("invite", toBob)]);
  await world.until(() => cards().length === 2);
  const [first, second] = cards();
  await bob.db.call("enrol", { invitation: first });
  await ada.db.call("expel", toBob);
  await assert.rejects(bob.db.call("enrol", { invitation: second }), "no longer holds");

  await world.until(() => !cards().length);
  await ada.db.call("invite", toBob);
  await bob.db.call("enrol", { invitation: await world.until(() => cards()[0]) });
  await world.until(() => bob.row().guild === guild);
});

test("nobody enters before the catalogue has the starting items", MARCH, async (world) => {
  const itemKind = world.rows("itemKind");
  world.share({ itemKind: [] });
  await assert.rejects(world.connect("Ada"), "not open yet");
  world.share({ itemKind });
  const ada = await enter(world, "Ada");
  assert.equal([ada.items(KNIFE).length, ada.items(LANTERN).length], [1, 1]);
});

test("one player can leave behind neither large offers nor guilds without members", MARCH, async (world) => {
  const [ada, bob] = await neighbours(world);
  const goods = (count: number) => ({ gold: 0, items: Array(count).fill({ id: 1, kind: KNIFE }) });
  const offer = (count: number) =>
    ada.db.call("propose", { to: bob.db.me, gives: goods(count), wants: goods(0) });
  await offer(20);
  await assert.rejects(offer(3000), "at most 20 items");

  for (const name of ["First", "Second", "Third"]) {
    const guild = (await ada.db.call("found", { name })).value;
    await world.until(() => ada.row().guild === guild);
  }
  await assert.rejects(bob.db.call("found", { name: "First" }), "that name is taken");
  await world.until(() => world.rows("guild").length === 1, 80_000);
  await bob.db.call("found", { name: "First" });
});

test("one player cannot bury another in offers or invitations", MARCH, async (world) => {
  const [ada, bob] = await neighbours(world);
  const eve = await enter(world, "Eve");
  const terms = { to: bob.db.me, gives: { gold: 1, items: [] }, wants: { gold: 0, items: [] } };
  const pester = async ({ db }: typeof eve, name: string) => {
    const guild = (await db.call("found", { name })).value as number;
    await db.call("propose", terms);
    await db.call("invite", { guild, who: bob.db.me });
  };
  await pester(ada, "Friends");
  for (const letter of "abcdefghijkl") await pester(eve, `Foes ${letter}`);
  await ada.walk({ x: 45, y: 45 });
  assert.equal([world.rows("offer").length, world.rows("invitation").length], [6, 6]);
  const invitations = world.rows<Tables["invitation"]>("invitation");
  assert.equal(invitations.filter(({ name }) => name === "Friends").length, 1);
});

/** Counts the offers and invitations that reach a player. */
function inbox({ db }: Awaited<ReturnType<typeof enter>>) {
  const counts = { offer: 0, invitation: 0 };
  db.subscribe("offers").on("insert", () => counts.offer++);
  db.subscribe("hall").on("insert", (...[table]) => (counts.invitation += Number(table === "invitation")));
  return counts;
}

const gift = (to: number, gold: number) => ({
  to,
  gives: { gold, items: [] },
  wants: { gold: 0, items: [] },
});

test(
  "one player cannot flood another with offers or invitations that replace each other",
  MARCH,
  async (world) => {
    const [ada, bob, eve] = [await enter(world, "Ada"), await enter(world, "Bob"), await enter(world, "Eve")];
    const guild = (await eve.db.call("found", { name: "Foes" })).value as number;
    const counts = inbox(bob);
    const pester = () => [
      eve.db.call("propose", gift(bob.db.me, 1)),
      eve.db.call("invite", { guild, who: bob.db.me }),
    ];
    const start = world.now;
    for (let count = 0; count < 50; count++) await Promise.all(pester());
    await world.advance(200);
    const most = 5 * Math.ceil((world.now - start) / 1000);
    assert(
      counts.offer <= most && counts.invitation <= most,
      `Bob got ${JSON.stringify(counts)}, over ${most}`,
    );

    // Another player's offer gets through, and so does Eve's own after a pause.
    await ada.db.call("propose", gift(bob.db.me, 2));
    await world.advance(1000);
    await eve.db.call("propose", gift(bob.db.me, 3));
    await world.advance(200);
    const golds = world.rows<Tables["offer"]>("offer").map(({ gives }) => gives.gold);
    assert.equal(golds.sort(), [1, 1, 1, 1, 2, 3]);
  },
);

test("a crowd can neither flood a player with offers nor keep another's out", MARCH, async (world) => {
  const [ada, bob] = [await enter(world, "Ada"), await enter(world, "Bob")];
  const crowd: (typeof ada)[] = [];
  for (const letter of "abcdefghijklmnopqrstuvwxyz") crowd.push(await enter(world, `Eve${letter}`));
  const [counts, start] = [inbox(bob), world.now];
  for (let round = 0; round < 30; round++) {
    await Promise.all(crowd.map(({ db }) => db.call("propose", gift(bob.db.me, 1))));
    if (round === 10 || round === 11) await ada.db.call("propose", gift(bob.db.me, 2));
  }
  await world.advance(200);
  const offers = world.rows<Tables["offer"]>("offer");
  assert.equal([offers.length, offers.filter(({ name }) => name === "Ada").length], [100, 2]);
  assert(counts.offer <= 130 * Math.ceil((world.now - start) / 1000), `Bob got ${counts.offer}`);
});

// Bug access-501. A test cannot connect as a guest, so this one plays the rule alone.
test("no number of guests pushes out a signed-in player's offer, or keeps one out", MARCH, () => {
  let offers: { from: number; madeAt: number }[] = [];
  const propose = (caller: number, now: number) => {
    const remove = (old: object) => void (offers = offers.filter((it) => it !== old));
    if (makeRoom({ caller, now } as Context, offers, remove)) offers.push({ from: caller, madeAt: now });
  };
  propose(1, 0);
  for (let guest = 0; guest < 300; guest++) propose(2 ** 51 + 2 ** 50 + guest, guest < 200 ? 2000 : 4000);
  propose(2, 4000);
  assert.equal([offers.length, offers.filter(({ from }) => from <= 2).length], [100, 2]);
});

// Bug access-501 is open for a hundred players. The last check is expected to fail.
test("known bug: a hundred players can push an honest offer out", MARCH, async (world) => {
  const [ada, bob] = [await enter(world, "Ada"), await enter(world, "Bob")];
  const crowd: (typeof ada)[] = [];
  for (const first of "abcdefghij")
    for (const second of "abcdefghij") crowd.push(await enter(world, `Eve${first}${second}`));
  const isKept = () => world.rows<Tables["offer"]>("offer").some(({ name }) => name === "Ada");
  await ada.db.call("propose", gift(bob.db.me, 2));
  await world.advance(1100);
  await Promise.all(crowd.slice(1).map(({ db }) => db.call("propose", gift(bob.db.me, 1))));
  await world.advance(200);
  assert(isKept(), "99 players were enough");
  await crowd[0].db.call("propose", gift(bob.db.me, 1));
  await world.advance(200);
  await assert.rejects(async () => assert(isKept(), "the honest offer is gone"), "the honest offer is gone");
});

test("an offer gets past the thousands that an earlier version let one player make", MARCH, async (world) => {
  const [ada, bob, eve] = [await enter(world, "Ada"), await enter(world, "Bob"), await enter(world, "Eve")];
  const { gives, wants } = gift(bob.db.me, 1);
  const old = { at: { owner: bob.db.me }, from: eve.db.me, name: "Eve", gives, wants, madeAt: 0 };
  await world.load(
    "offer",
    Array.from({ length: 3000 }, (_, index) => ({ id: index + 1, ...old })),
  );
  await ada.db.call("propose", gift(bob.db.me, 2));
  await world.advance(200);
  const offers = world.rows<Tables["offer"]>("offer");
  assert.equal([offers.length, offers.filter(({ name }) => name === "Ada").length], [3000, 1]);
});

test("only a game master bans, and the player stays out until pardoned", MARCH, async (world) => {
  const [ada, gm] = [await enter(world, "Ada"), await enter(world, "Gail", { roles: ["gm"] })];
  await assert.rejects(ada.db.call("ban", { who: gm.db.me, reason: "a coup" }), "gm");
  let stopped = "";
  ada.db.on("stopped", ({ message }) => (stopped = message));
  await gm.db.call("ban", { who: ada.db.me, reason: "a coup" });
  await world.until(() => stopped === "banned: a coup", 1000);
  await assert.rejects(world.connect("Ada"), "banned: a coup");
  await gm.db.call("pardon", { who: ada.db.me });
  await world.connect("Ada");
});
