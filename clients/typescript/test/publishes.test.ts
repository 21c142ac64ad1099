// Random publishes on real processes, against a model of docs/guides/migrations.md.
// `PUBLISH_SEEDS=100..200 PUBLISH_STEPS=20` runs others. A seed fixes what is done, but not its timing.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Dev } from "./dev.js";
import { Run } from "./publishes/run.js";

const [FIRST, END] = (process.env.PUBLISH_SEEDS ?? "3..6").split("..").map(Number);
const STEPS = Number(process.env.PUBLISH_STEPS ?? 8);
/** What the default seeds must include. */
const KINDS = [
  "a migration that throws",
  "a rename",
  "a retyped column",
  "a rollback",
  "a spent migration under a new name",
  "a spent migration under its old name",
  "a table that returns",
  "an older export that is loaded",
  "an older export that is refused",
];

test("random publishes lose no value, and show none that is unmigrated", { concurrency: 3 }, async (t) => {
  const counts = new Map<string, number>();
  const play = (seed: number) =>
    t.test(`seed ${seed}`, async (t) => {
      const run = new Run(new Dev(t), seed, counts);
      await run.play(STEPS).catch((error) => {
        t.diagnostic(run.story.join("\n"));
        throw error;
      });
    });
  await Promise.all(Array.from({ length: END - FIRST }, (_, index) => play(FIRST + index)));
  t.diagnostic(JSON.stringify(Object.fromEntries(counts)));
  if (!process.env.PUBLISH_SEEDS) assert.deepEqual([...counts.keys()].sort(), KINDS);
});
