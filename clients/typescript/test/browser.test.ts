// Two tabs of real Chromium, on the page that `zonedb dev` serves.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { Dev, screenshot, until } from "./dev.js";

/** In a tab: the exports of the page's own main.ts, and what `watch` has recorded. */
declare const game: any,
  record: { frames: number[]; drawings: boolean[]; steps: number[]; troubles: string[]; resumes: number };

async function play(dev: Dev): Promise<Page> {
  const tab = await dev.tab(dev.links.open);
  await tab.evaluate(`import("/main.js").then((exports) => void (window.game = exports))`);
  return tab;
}

/** Counts the walker in each frame, both in the result and by the inserts and deletes that led to it. */
function watch(walker: number): void {
  const noted: typeof record = ((window as any).record = {
    frames: [],
    drawings: [],
    steps: [],
    troubles: [],
    resumes: 0,
  });
  let told = 1;
  game.view.on(
    "insert",
    (table: string, row: any) =>
      table === "player" && row.id === walker && noted.troubles.push(`insert ${++told}`),
  );
  game.view.on(
    "delete",
    (table: string, row: any) =>
      table === "player" && row.id === walker && noted.troubles.push(`delete ${--told}`),
  );
  game.view.on(
    "update",
    (table: string, row: any) => table === "player" && row.id === walker && noted.steps.push(row.at.x),
  );
  game.db.on("frame", () =>
    noted.frames.push([...game.view.rows("player").values()].filter(({ id }) => id === walker).length),
  );
  for (const trouble of ["reset", "violation", "stopped"])
    game.db.on(trouble, (why: unknown) => noted.troubles.push(`${trouble} ${why}`));
  game.db.on("resumed", () => noted.resumes++);
  const onDrawing = () => (
    noted.drawings.push(game.scene.drawn.has(walker)),
    requestAnimationFrame(onDrawing)
  );
  requestAnimationFrame(onDrawing);
}

/** Steps to and fro over the border at x = 128 until told to stop, and returns every step. */
async function pace(): Promise<number[]> {
  const [steps, calls] = [[] as number[], [] as Promise<unknown>[]];
  for (let step = 1; !(window as any).stopPacing; step++) {
    steps.push(124.25 + Math.abs((step % 32) - 16) / 2);
    calls.push(game.db.call("move", { to: { x: steps.at(-1), y: 116 } }));
    await new Promise((resolve) => setTimeout(resolve, 40));
  }
  await Promise.all(calls);
  return steps;
}

test("a player who crosses a border while servers die is in every frame of another tab, once", async (t) => {
  const dev = await new Dev(t).start();
  const [walker, watcher, admin] = [await play(dev), await play(dev), await dev.tab(dev.links.console)];
  const key = await walker.evaluate(() => game.db.me);
  const seenAt = () => watcher.evaluate((key) => game.view.rows("player").get(key)?.at.x, key);

  await walker.keyboard.down("d");
  await walker.waitForFunction(() => game.view.rows("player").get(game.db.me).at.x > 129);
  await walker.keyboard.up("d");
  await walker.evaluate(() => game.db.call("move", { to: { x: 132.25, y: 116 } }));
  await until("the walk has ended", async () => (await seenAt()) === 132.25);

  await watcher.evaluate(watch, key);
  const paced = walker.evaluate(pace);
  const crossesTwice = async () => {
    const from = await watcher.evaluate(() => record.steps.length);
    await watcher.waitForFunction((from) => record.steps.length > from + 32, from);
  };
  await crossesTwice();

  // The console's button, on the zone west of the border: column 1 and row 1 of 4.
  await admin.locator("#health[data-state=up]").waitFor();
  const { width } = (await admin.locator("#map").boundingBox())!;
  await admin.click("#map", { position: { x: (width * 3) / 8, y: (width * 3) / 8 } });
  await admin.click("#kill");
  await admin.getByText("was killed").waitFor();
  await dev.prints("has stopped (signal: 9");
  await crossesTwice();

  for (const tab of [watcher, walker]) {
    await dev.killGateway(await tab.evaluate(() => game.db.gateway));
    await crossesTwice();
  }

  await walker.evaluate(() => ((window as any).stopPacing = true));
  const steps = await paced;
  await watcher.waitForFunction((count) => record.steps.length >= count, steps.length);
  const seen = await watcher.evaluate(() => record);
  assert.deepEqual(seen.troubles, []);
  assert.deepEqual(seen.steps, steps, "every step is seen, once and in order");
  assert.deepEqual(new Set(seen.frames), new Set([1]));
  assert.deepEqual(new Set(seen.drawings), new Set([true]));
  assert.ok(seen.resumes > 0);
  t.diagnostic(
    `${steps.length} steps, ${seen.frames.length} frames, ${seen.drawings.length} drawings, ${seen.resumes} resumes`,
  );

  await walker.keyboard.press("Enter");
  await walker.keyboard.type("Did anything happen?\n");
  await watcher.waitForFunction(
    (key) => [...game.view.rows("chat").values()].some(({ from }) => from === key),
    key,
  );
  await screenshot(watcher, "driftmere");

  await admin.locator("#health[data-state=up]").waitFor();
  await admin.click("#join button");
  await admin.click("#call button");
  await admin.getByText("Committed in zone").waitFor();
  await admin.selectOption("#table", "player");
  await admin
    .locator("#rows")
    .getByText(String(await watcher.evaluate(() => game.db.me)))
    .waitFor();
  const frontier = await admin.textContent("#frontier");
  await until(
    "the console's frontier ticks",
    async () => (await admin.textContent("#frontier")) !== frontier,
  );
  await screenshot(admin, "console");
  assert.deepEqual(dev.pageErrors, []);
});
