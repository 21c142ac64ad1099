// Players who use the shipped client until standard input ends, and then hold what it told them against a snapshot.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { CallError, connect } from "./client/index.js";

const [urls, ...tokens] = process.argv.slice(2);
const gateways = urls.split(",");
const NAMES = ["", "a", "B", "é", "\uffff", "\u{1f600}", "z".repeat(64) + "b", "z".repeat(64) + "a"];
const random = (count) => Math.floor(Math.random() * count);
const counts = {};
let isPlaying = true;
process.stdin.on("end", () => (isPlaying = false)).resume();

/** Builds the result again from the listeners alone, and compares the two after each frame (E2). */
function mirror(db, subscription, table) {
  const rows = new Map();
  subscription.on(
    "insert",
    (_, row) => (assert(!rows.has(row.id), "E2: inserted twice"), rows.set(row.id, row)),
  );
  subscription.on(
    "update",
    (_, row, old) => (assert.deepEqual(old, rows.get(row.id), "E2"), rows.set(row.id, row)),
  );
  subscription.on("delete", (_, row) => assert(rows.delete(row.id), "E2: deleted twice"));
  db.on("frame", () =>
    assert.deepEqual(rows, new Map(subscription.rows(table)), "E2: the listeners missed a change"),
  );
  return subscription;
}

/** The order of docs/game-api.md: by the bytes, and then by key (E6). */
function byName(a, b) {
  const bytes = (row) => Buffer.from(row.name);
  return Buffer.compare(bytes(a), bytes(b)) || a.id - b.id;
}

async function play(db) {
  const mine = mirror(db, db.subscribe("mine"), "receipt");
  const first = mirror(db, db.subscribe("first", { count: 5 }), "player");
  db.on("frame", () =>
    assert.deepEqual(first.sorted("player"), [...first.rows("player").values()].sort(byName), "E6"),
  );
  db.on("violation", (error) => assert.fail(error));
  db.on("stopped", (error) => assert.fail(error));
  db.on("resumed", () => (counts.resumes = (counts.resumes ?? 0) + 1));
  const [answers, me] = [[], db.me];
  const step = (tag) =>
    db
      .call("step", { tag, to: { x: random(200), y: random(200) }, name: NAMES[random(NAMES.length)] })
      .catch((error) => (assert(error instanceof CallError, "E3"), error.answer));
  for (let tag = 0; isPlaying; tag++) {
    answers.push(step(tag));
    await sleep(random(Number(process.env.LONGEST_PAUSE ?? 100)));
  }
  const told = await Promise.all(answers);
  do told.push(await step(told.length));
  while (told.at(-1).outcome !== "committed");
  await Promise.all([mine.ready, first.ready]);
  assert.equal(db.me, me, "E5: the player has changed");
  await sleep(3000);
  const fresh = db.subscribe("mine");
  await fresh.ready;
  assert.deepEqual(
    new Map(mine.rows("receipt")),
    new Map(fresh.rows("receipt")),
    "the stream is not the snapshot",
  );
  const ran = [...fresh.rows("receipt").values()].sort((a, b) => a.step - b.step);
  ran.forEach((row, n) =>
    assert(!n || ran[n - 1].tag < row.tag, `E1: call ${row.tag} ran twice or out of order`),
  );
  const steps = new Map(ran.map(({ tag, step }) => [tag, step]));
  told.forEach(({ outcome, value }, tag) => {
    counts[outcome] = (counts[outcome] ?? 0) + 1;
    if (outcome !== "unknown") assert.equal(steps.get(tag), value, `E1: call ${tag} was answered ${outcome}`);
  });
}

/** What one player saved gives another none of its rows (E4). */
async function restoreAsAnother(db, token) {
  const [owner, other] = await Promise.all(
    [db.credential, token].map((token) => connect({ gateways, token })),
  );
  const [theirs, own] = [owner.subscribe("mine"), other.subscribe("mine")];
  await Promise.all([theirs.ready, own.ready]);
  const check = () => own.rows("receipt").forEach((row) => assert(!theirs.rows("receipt").has(row.id), "E4"));
  other.restore(owner.save());
  check();
  other.goOnline();
  await new Promise((resolve) => other.on("frame", resolve));
  check();
}

const stored = new Map();
const storage = {
  getItem: (key) => stored.get(key) ?? null,
  setItem: (key, value) => stored.set(key, value),
};
const guest = await connect({ gateways, storage });
const players = await Promise.all(tokens.map((token) => connect({ gateways, token })));
console.log("playing");
await Promise.all([guest, ...players].map(play));
assert.equal((await connect({ gateways, storage })).me, guest.me, "E5: the guest is lost");
await assert.rejects(connect({ gateways, token: tokens[0] + "x" }), { code: "unauthorized" }, "E5");
await restoreAsAnother(players[0], tokens[1]);
console.log(JSON.stringify(counts));
process.exit(0);
