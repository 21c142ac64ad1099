// A component that shows a query by the React hooks, with bindings that are older than the game.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import React from "react";
import renderer from "react-test-renderer";
import { useQuery } from "zonedb-react";
import { connect } from "./bindings.js";

const [url, binary] = process.argv.slice(2);
const db = await connect({ gateways: [url] });
const step = (tag) => db.call("step", { tag, to: { x: (tag * 70) % 200, y: 5 }, name: `n${tag}` });
const renders = [];

function Both() {
  renders.push({ first: useQuery(db, "first", { count: 3 }), mine: useQuery(db, "mine") });
  return null;
}

await step(1);
renderer.create(React.createElement(Both));
for (let tag = 2; tag <= 60; tag++) {
  if (tag === 20) await promisify(execFile)(binary, ["publish", "game"]);
  if (tag % 15 === 0) (db.restore(), db.goOnline());
  await step(tag);
  await sleep(20);
}
while (renders.at(-1).first.rows.player?.[0]?.steps !== 60) await sleep(50);

// Each step changes the player and adds a receipt in one transaction, so two ready results must agree (E8).
const ready = renders.filter(({ first, mine }) => first.status === "ready" && mine.status === "ready");
assert(ready.length > 1, "E8: the results are never ready");
for (const { first, mine } of ready) {
  assert.equal(first.rows.player.length, 1, "E8: a ready result lacks its row");
  const [{ steps, name, mood }] = first.rows.player;
  assert.deepEqual([mine.rows.receipt.length, name], [steps, `n${steps}`], "E8");
  assert.equal(mood, steps < 20 ? "calm" : "wild", "E7");
}
process.exit(0);
