// The example MMO in real Chromium, played through its page.

import assert from "node:assert/strict";
import { cpSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { Dev, jwt, screenshot } from "./dev.js";

const GAME = "../../games/wolfmarch";

async function submit(tab: Page, form: string, text: string): Promise<void> {
  await tab.fill(`#${form} input`, text);
  await tab.click(`#${form} button`);
}

const line = (tab: Page, list: string, text: string) => tab.locator(`#${list} li`, { hasText: text }).first();
const press = (tab: Page, list: string, text: string, button: string) =>
  line(tab, list, text).getByRole("button", { name: button }).click();
const shows = (tab: Page, id: string, text: string) =>
  tab.locator(`#${id}`).getByText(text, { exact: true }).waitFor();

/** In a tab: where on the screen the nearest living wolf is, or else some place away from the town. */
async function aimAtWolf(): Promise<{ x: number; y: number }> {
  const { view, me } = await import("/session.js" as string);
  const { at } = me();
  const wolves = [...view.rows("wolf").values()].filter(({ hp }) => hp > 0);
  const ways = wolves.map((wolf) => ({ x: wolf.at.x - at.x, y: wolf.at.y - at.y }));
  const [way = { x: 1, y: 1 }] = ways.sort((a, b) => Math.hypot(a.x, a.y) - Math.hypot(b.x, b.y));
  const scale = Math.min(12, 300 / Math.hypot(way.x, way.y));
  return { x: innerWidth / 2 + way.x * scale, y: innerHeight / 2 + way.y * scale };
}

test("two players name themselves, trade, use the market, share a guild and fight, until one is banned", async (t) => {
  const dev = new Dev(t);
  cpSync(GAME, dev.folder, { recursive: true, filter: (path) => !path.includes("zonedb-data") });
  await dev.start();
  const bindings = [GAME, dev.folder].map((folder) => readFileSync(join(folder, "page/bindings.ts"), "utf8"));
  assert.equal(bindings[0], bindings[1], "run `zonedb generate games/wolfmarch`");
  const secret = readFileSync(join(dev.folder, "zonedb-data/config.toml"), "utf8").match(
    /^jwt-secret = "(.*?)"/m,
  )![1];
  const origin = new URL(dev.links.open).origin;
  const ada = await dev.tab(`${origin}/#jwt=${jwt(secret, "ada", { roles: ["gm"] })}`);
  const bob = await dev.tab(origin);
  for (const tab of [ada, bob]) await shows(tab, "gold", "100");

  await submit(ada, "rename", "Ada");
  await line(bob, "neighbours", "Ada").waitFor();
  await submit(bob, "rename", "ADA");
  await shows(bob, "notice", "that name is taken");
  await submit(bob, "rename", "Bob");

  await press(ada, "neighbours", "Bob", "Trade");
  await press(ada, "bag", "Lantern", "Offer to Bob");
  await press(bob, "offers", "Ada offers Lantern for 10 gold", "Accept");
  await shows(ada, "gold", "110");
  await shows(bob, "gold", "90");

  for (const [tab, price] of [
    [ada, "30"],
    [bob, "20"],
  ] as const) {
    await tab.fill("#price", price);
    await press(tab, "bag", "Knife", "Sell");
  }
  await line(ada, "market", "30 gold").waitFor();
  await line(ada, "market", "20 gold").waitFor();
  assert.deepEqual(await ada.locator("#market span").allTextContents(), [
    "20 gold, from Bob",
    "30 gold, from Ada",
  ]);
  await press(ada, "market", "from Bob", "Buy");
  await line(ada, "bag", "Knife (8 damage)").waitFor();
  await shows(bob, "gold", "110");

  // The second half of a double click sells nothing. The calls below come after any that it would have made.
  await line(ada, "bag", "Knife").getByRole("button", { name: "Sell" }).dispatchEvent("click", { detail: 2 });
  await bob.setViewportSize({ width: 683, height: 700 });
  assert.equal(await bob.evaluate(() => document.elementFromPoint(341, 350)!.id), "world");

  await submit(ada, "found", "Night Watch");
  await press(ada, "neighbours", "Bob", "Invite");
  await press(bob, "members", "Night Watch invites you", "Join");
  await submit(bob, "say", "Wolves to the east!");
  await line(ada, "chat", "Bob: Wolves to the east!").waitFor();
  await line(ada, "bag", "Knife").waitFor();

  // A double click says a line once, and its answer leaves the next line's draft alone.
  await bob.fill("#say input", "Once");
  await bob.locator("#say").evaluate((form: HTMLFormElement) => {
    form.requestSubmit();
    form.requestSubmit();
    form.querySelector("input")!.value = "A draft";
  });
  await line(bob, "chat", "Once").waitFor();
  await bob.click("#say button");
  await line(ada, "chat", "A draft").waitFor();
  assert.equal(await ada.locator("#chat li", { hasText: "Once" }).count(), 1);

  for (const started = Date.now(); (await ada.textContent("#kills")) === "0"; await ada.waitForTimeout(400)) {
    assert.ok(Date.now() - started < 120_000, "gave up waiting until a wolf is slain");
    const { x, y } = await ada.evaluate(aimAtWolf);
    await ada.mouse.click(x, y);
  }
  await screenshot(ada, "wolfmarch");

  await press(ada, "members", "Bob", "Expel");
  await line(bob, "chat", "Wolves").waitFor({ state: "detached" });
  await ada.evaluate(async () => {
    const { db } = await import("/session.js" as string);
    await db.call("walk", { to: { x: 128, y: 128 } });
  });
  await press(ada, "neighbours", "Bob", "Ban");
  await shows(bob, "notice", "banned: a game master has sent you away");
  assert.deepEqual(dev.pageErrors, []);
  await bob.reload();
  await shows(bob, "notice", "banned: a game master has sent you away");
});

test("a party clears its lair in two tabs, and is returned to the town", async (t) => {
  const dev = new Dev(t);
  cpSync(GAME, dev.folder, { recursive: true, filter: (path) => !path.includes("zonedb-data") });
  const { origin } = new URL((await dev.start()).links.open);
  const [ada, bob] = [await dev.tab(origin), await dev.tab(origin)];
  for (const tab of [ada, bob]) await shows(tab, "gold", "100");
  await submit(ada, "rename", "Ada");
  await submit(bob, "rename", "Bob");

  // Each is a party of one, so they have a lair each, and do not meet.
  await line(bob, "neighbours", "Ada").waitFor();
  for (const tab of [ada, bob]) await press(tab, "lair", "you alone", "Enter");
  for (const tab of [ada, bob]) await line(tab, "lair", "In the lair").waitFor();
  await line(bob, "neighbours", "Ada").waitFor({ state: "detached" });
  for (const tab of [ada, bob]) await press(tab, "lair", "In the lair", "Leave");
  await bob.locator("#notice", { hasText: "back in the town" }).waitFor();

  await submit(ada, "found", "Night Watch");
  await press(ada, "neighbours", "Bob", "Invite");
  await press(bob, "members", "Night Watch invites you", "Join");
  await press(ada, "lair", "Night Watch", "Enter");
  await line(bob, "neighbours", "Ada").waitFor({ state: "detached" });
  await press(bob, "lair", "Night Watch", "Enter");
  await line(bob, "neighbours", "Ada").waitFor();
  await bob.reload();
  await line(bob, "lair", "In the lair").waitFor();
  await screenshot(bob, "wolfmarch-lair");

  const kills = async (tab: Page) => Number(await tab.textContent("#kills"));
  for (
    const started = Date.now();
    (await kills(ada)) + (await kills(bob)) < 3;
    await ada.waitForTimeout(400)
  ) {
    assert.ok(Date.now() - started < 120_000, "gave up waiting until the lair is cleared");
    for (const tab of [ada, bob]) {
      // One who meets the pack alone may die and wake in the town. Its kills outside must not count.
      if (!(await line(tab, "lair", "In the lair").isVisible())) continue;
      const { x, y } = await tab.evaluate(aimAtWolf);
      await tab.mouse.click(x, y);
    }
  }
  for (const tab of [ada, bob]) await line(tab, "lair", "A lair for Night Watch").waitFor();
  await line(ada, "neighbours", "Bob").waitFor();
  assert.deepEqual(dev.pageErrors, []);
});
