// `zonedb test games/arena` runs these. Most use two zones of 32 m side by side, whose border is at x = 32.

import { assert, test, type Options, type World } from "zonedb/test";
import type { Game } from "./page/bindings.js";
import { speedOf } from "./shared/rules.js";

const TWO_ZONES: Options = { zones: [2, 1], zoneSize: 32 };

const massOf = (world: World, table: string) => world.rows(table).reduce((sum, row) => sum + row.mass, 0);
const totalMass = (world: World) =>
  massOf(world, "blob") + massOf(world, "pellet") + massOf(world, "reserve");

/** Connects a player whose blob the test has put there. No reserve has lent its mass. */
async function place(world: World, key: number, x: number, mass: number) {
  world.load("blob", [{ id: key, at: { x, y: 16 }, name: `blob ${key}`, mass }]);
  return world.connect<Game>(key);
}

test(
  "the server moves a blob twenty times a second, however hard its player steers",
  TWO_ZONES,
  async (world) => {
    const ada = await place(world, 1, 24, 10);
    const view = ada.subscribe("view");
    await view.ready;
    await ada.call("steer", { course: { x: 1000, y: 0 } });
    await world.advance(100);
    const steps: number[] = [];
    view.on("update", (table, row, old) => {
      if (table === "blob" && row.at.x !== old.at.x) steps.push(row.at.x - old.at.x);
    });
    await world.advance(1000);

    assert.equal(steps.length, 20);
    assert(steps.every((step) => step > 0.5 && step < speedOf(10) / 20 + 0.001));
    assert.equal(world.zoneOf("blob", 1), 1);
    await world.until(() => world.row("blob", 1).at.x > 63.99);
  },
);

test("a blob eats a pellet over a border without crossing it", TWO_ZONES, async (world) => {
  await place(world, 1, 31.5, 40);
  world.load("pellet", [{ id: 7, at: { x: 33, y: 16 }, mass: 3 }]);
  await world.until(() => !world.row("pellet", 7) && world.row("blob", 1).mass >= 43);
  assert.equal(world.zoneOf("blob", 1), 0);
});

test(
  "a large blob eats a small one over a border, and equals leave each other alone",
  TWO_ZONES,
  async (world) => {
    await place(world, 1, 31, 80);
    await place(world, 2, 33, 80);
    await world.advance(1000);
    assert.equal(world.rows("blob").length, 2);

    // Both see it, from either side of the border, and only one may get it.
    await place(world, 3, 32.5, 30);
    await world.until(() => !world.row("blob", 3));
    await world.advance(200);
    assert.equal(totalMass(world), 80 + 80 + 30);

    await place(world, 4, 28, 400);
    await world.until(() => world.rows("blob").length === 1 && totalMass(world) === 80 + 80 + 30 + 400);
    assert(world.row("blob", 4).mass > 550);
  },
);

test("a meal goes to the reserve if its eater is eaten before the reply comes", TWO_ZONES, async (world) => {
  await place(world, 1, 33, 10);
  await world.advance(500);
  // In one tick the first asks for the blob over the border, and the second eats the first.
  const blob = (id: number, x: number, mass: number) => ({ id, at: { x, y: 16 }, name: "", mass });
  world.load("blob", [blob(2, 31, 40), blob(3, 28, 55)]);
  await world.until(() => world.rows("blob").length === 1);
  await world.advance(200);
  assert.equal(totalMass(world), 10 + 40 + 55);
});

test(
  "the leaderboard has the ten heaviest of all zones, in order",
  { zones: [4, 1], zoneSize: 64 },
  async (world) => {
    for (let key = 1; key <= 12; key++) await place(world, key, 20 * key, 7 * key);
    const leaders = (await world.connect<Game>("watcher")).subscribe("leaders");
    const heaviest = () => world.rows("blob").sort((a, b) => b.mass - a.mass || a.id - b.id);
    const shown = () => leaders.sorted("blob").map((row) => row.mass);
    const isTrue = () =>
      String(shown()) ===
      String(
        heaviest()
          .map((row) => row.mass)
          .slice(0, 10),
      );
    await world.until(() => shown().length === 10 && isTrue());

    const first = heaviest()[0].id;
    await (await world.connect<Game>(first)).call("leave");
    await world.until(() => !leaders.rows("blob").has(first) && shown().length === 10 && isTrue());
  },
);

test(
  "mass is conserved through a brawl, a restart and a disconnection",
  { zones: [2, 2], zoneSize: 24 },
  async (world) => {
    const players = [];
    for (let key = 1; key <= 8; key++) players.push(await world.connect<Game>(key));
    let lives = 0;
    for (let turn = 0; turn < 60; turn++) {
      if (turn === 30) world.restart();
      for (const [index, db] of players.entries()) {
        const course = { x: Math.cos(turn * 0.7 + index), y: Math.sin(turn * 0.9 + 2 * index) };
        await db.call("steer", { course }).catch(() => db.call("join", { name: `life ${++lives}` }));
      }
      await world.advance(300);
    }
    assert(lives > players.length, "nobody was eaten");

    for (const db of players) db.close();
    await world.until(() => world.rows("blob").length === 0, 30_000);
    await world.advance(1000);
    assert.equal(totalMass(world), 0);
  },
);

test("a player needs a name, and has one blob at a time", async (world) => {
  const ada = await world.connect<Game>("ada");
  await assert.rejects(ada.call("steer", { course: { x: 1, y: 0 } }), "not in the arena");
  await assert.rejects(ada.call("join", { name: "" }), "from 1 to 16 characters");
  await ada.call("join", { name: "Ada" });
  await assert.rejects(ada.call("join", { name: "Ada" }), "already");
});
