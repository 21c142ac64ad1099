// Structs, enums and events: the types of a game and of its bindings, and a real cluster.

import assert from "node:assert/strict";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Dev, typeCheck, until } from "./dev.js";

/** A project whose game is the code of a guide or `only` one block of it, and whose page is `page`. */
function project(dev: Dev, guide: string, page: string, only?: number): void {
  const blocks = readFileSync(`../../docs/guides/${guide}.md`, "utf8").matchAll(/```ts\n(.*?)```/gs);
  dev.run("init", ".");
  rmSync(join(dev.folder, "page/main.ts"));
  const chosen = [...blocks].filter((_, index) => index === (only ?? index));
  writeFileSync(join(dev.folder, "index.ts"), chosen.map((block) => block[1]).join("\n"));
  writeFileSync(join(dev.folder, "page/main.ts"), page);
  dev.run("generate");
  typeCheck(dev.folder);
}

test("the guide to structs and enums is typed, and plays in the client and the console", async (t) => {
  const dev = new Dev(t);
  project(
    dev,
    "structs-and-enums",
    `import { connect, type Order } from "./bindings.js";
    const db = await connect();
    await db.call("command", { who: 1, order: { kind: "carry", load: [{ item: 7, rarity: "rare" }] } });
    // @ts-expect-error
    await db.call("command", { who: 1, order: { kind: "walk" } });
    // @ts-expect-error
    db.subscribe("herd", { grade: "mythic" });
    const order: Order = db.subscribe("herd", {}).rows("mule").get(1)!.order;
    if (order.kind === "carry") order.load[0].count.toFixed();`,
  );
  await dev.start();
  const db = await dev.player();
  await db.call("hire", { at: { x: 1, y: 1 }, grade: "rare" });
  const herd = db.subscribe("herd", { grade: "rare" });
  await db.call("command", { who: db.me, order: { kind: "carry", load: [{ item: 7, rarity: "rare" }] } });
  const mule = await until("the mule is laden", () =>
    [...herd.rows("mule").values()].find((it) => it.bags.length),
  );
  assert.deepEqual(mule.order, { kind: "carry", load: [{ item: 7, count: 1, rarity: "rare" }] });

  // The arguments that the console suggests are valid.
  const tab = await dev.tab(dev.links.console);
  await tab.click("#join button");
  await tab.locator("#call select").selectOption("command");
  assert.match(await tab.locator("#call input").inputValue(), /"order":{"kind":"idle"}/);
  await tab.locator("#call input").press("Enter");
  await tab.getByText("Committed in zone").waitFor();
  assert.deepEqual(dev.pageErrors, []);
});

test("the guide to events is typed, and a subscription hears them", async (t) => {
  const dev = new Dev(t);
  project(
    dev,
    "events",
    `import { connect } from "./bindings.js";
    const around = (await connect()).subscribe("around", {});
    around.on("event", (name, event) => name === "shout" && event.at.x);
    // @ts-expect-error
    around.rows("shout");
    // @ts-expect-error
    around.on("event", (name, event) => name === "whisper" && event.at);`,
  );
  const db = await (await dev.start()).player();
  await db.call("go", { to: { x: 1, y: 2 } });
  const [around, told] = [db.subscribe("around"), [] as unknown[]];
  await around.ready;
  around.on("event", (name, event) => told.push([name, event]));
  around.on("update", (table) => told.push(table));
  await Promise.all([
    db.call("say", { text: "a" }),
    db.call("go", { to: { x: 2, y: 2 } }),
    db.call("say", { text: "b", to: db.me }),
  ]);
  await until("all three have come", () => told.length === 3);
  assert.deepEqual(told, [
    ["shout", { at: { x: 1, y: 2 }, by: db.me, text: "a" }],
    "player",
    ["whisper", { to: { owner: db.me }, by: db.me, text: "b" }],
  ]);
});

test("the guide to migrations is typed, and its bindings have only the new names", (t) => {
  project(
    new Dev(t),
    "migrations",
    `import { connect } from "./bindings.js";
    const hero = (await connect()).subscribe("me", {}).rows("hero").get(1)!;
    hero.experience.toFixed(hero.rank);
    // @ts-expect-error
    hero.xp;`,
    1,
  );
});

test("the guide to rooms is typed, and a view follows its hero into a dungeon and out", async (t) => {
  const dev = new Dev(t);
  project(
    dev,
    "rooms",
    `import { connect } from "./bindings.js";
    const { at } = (await connect()).subscribe("view", {}).rows("hero").get(1)!;
    if (at.in !== undefined) at.table satisfies "dungeon";
    // @ts-expect-error
    at.in.toFixed(at.x);`,
    0,
  );
  const db = await (await dev.start()).player();
  const view = db.subscribe("view");
  const at = () => view.rows("hero").get(db.me)?.at;
  const dungeon = (await db.call("enter", {})).value;
  for (const x of [70, 71, 72]) {
    await db.call("move", { to: { x, y: 90 } });
    await until("the hero has moved", () => at()?.x === x);
  }
  assert.deepEqual(at(), { in: dungeon, table: "dungeon", x: 72, y: 90 });
  await until("the boss is in sight", () => view.rows("mob").size === 1);
  await db.call("finish", {});
  await until("the hero is outside", () => at()?.x === 50 && view.rows("mob").size === 0);
  assert.deepEqual(at(), { x: 50, y: 50 });
});

test("the game with rooms that the shard's tests run fits its types", () => {
  typeCheck("../../crates/shard/tests/shard");
});

test("a row with owners of several tables is typed, and keeps its key from a bag to a market", async (t) => {
  const dev = new Dev(t);
  project(
    dev,
    "../concepts/ownership",
    `import { connect } from "./bindings.js";
    const { at } = (await connect()).subscribe("bag", {}).rows("item").get(1)!;
    at.table === "market" && at.owner.toFixed();
    // @ts-expect-error
    at.table === "item";`,
    1,
  );
  const db = await (await dev.start()).player();
  const [bag, wares] = [db.subscribe("bag"), db.subscribe("wares")];
  const id = (await db.call("forge", {})).value as number;
  await until("it is in the bag", () => bag.rows("item").has(id));
  assert.deepEqual(bag.rows("item").get(id), { id, at: { owner: db.me, table: "hero" }, price: 0 });
  await db.call("list", { item: id, price: 5 });
  await until("it is on the market", () => wares.rows("item").has(id) && bag.rows("item").size === 0);
  assert.deepEqual(wares.rows("item").get(id), { id, at: { owner: 1, table: "market" }, price: 5 });
});
