// The arena game in two tabs of real Chromium, played with the pointer alone.

import assert from "node:assert/strict";
import { cpSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { Dev, screenshot, until } from "./dev.js";

const ARENA = "../../games/arena";

/** In a tab: the exports of the page's own main.ts. */
declare const game: any;

type Row = { id: number; at: { x: number; y: number }; mass: number };

async function play(dev: Dev, name: string): Promise<Page> {
  const tab = await dev.tab(dev.links.open);
  await tab.evaluate(`import("/main.js").then((exports) => void (window.game = exports))`);
  await tab.fill("#name", name);
  // The pointer stays in the middle of the screen, so the blob stands still.
  await tab.press("#name", "Enter");
  await tab.locator("form").waitFor({ state: "hidden" });
  return tab;
}

const rows = (tab: Page, table: string): Promise<Row[]> =>
  tab.evaluate((table) => [...game.view.rows(table).values()], table);
const own = (tab: Page): Promise<Row> => tab.evaluate(() => game.view.rows("blob").get(game.db.me));
const distance = (a: Row, b: Row) => Math.hypot(a.at.x - b.at.x, a.at.y - b.at.y);

/** Points at a row. The nearer it is, the slower the blob goes, so that a slow machine does not overshoot. */
async function headFor(tab: Page, from: Row, to: Row): Promise<void> {
  const { width, height } = tab.viewportSize()!;
  const pixelsAMetre = Math.min(15, 300 / distance(from, to));
  const [x, y] = [to.at.x - from.at.x, to.at.y - from.at.y].map((metres) => metres * pixelsAMetre);
  await tab.mouse.move(width / 2 + x, height / 2 + y);
}

test("a player grows on pellets, leads the board, and eats the player in another tab", async (t) => {
  const dev = new Dev(t);
  cpSync(ARENA, dev.folder, { recursive: true });
  await dev.start();
  const bindings = (folder: string) => readFileSync(join(folder, "page/bindings.ts"), "utf8");
  assert.equal(bindings(ARENA), bindings(dev.folder), "run `zonedb generate games/arena`");

  const hunter = await play(dev, "Hunter");
  await until("the hunter has grown", async () => {
    const from = await own(hunter);
    const [nearest] = (await rows(hunter, "pellet")).sort((a, b) => distance(from, a) - distance(from, b));
    if (nearest) await headFor(hunter, from, nearest);
    return from.mass >= 40;
  });
  const { width, height } = hunter.viewportSize()!;
  await hunter.mouse.move(width / 2, height / 2);

  const prey = await dev.tab(dev.links.open);
  await prey.evaluate(`import("/main.js").then((exports) => void (window.game = exports))`);
  await prey.getByText(/^Hunter \d+$/).waitFor();
  await prey.fill("#name", "Prey");
  await prey.press("#name", "Enter");
  const eaten = prey.getByText("You have been eaten.");
  let isPictured = false;
  await until("the prey has been eaten", async () => {
    const [from, to] = [await own(hunter), await own(prey)];
    if (to) await headFor(hunter, from, to);
    if (to && !isPictured && distance(from, to) < 15) {
      await screenshot(hunter, "arena");
      isPictured = true;
    }
    return eaten.isVisible();
  });
  await until("only the hunter is on the board", async () => {
    const names = await prey.locator("#leaders li").allTextContents();
    return /^Hunter \d+$/.test(names.join());
  });
  assert.deepEqual(dev.pageErrors, []);
});
