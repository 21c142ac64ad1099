// The console in real Chromium, with servers paused and killed under the open page.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Dev, screenshot, until } from "./dev.js";

const GAME = `
import { call, t, table } from "zonedb";
export const probe = table({
  id: t.key(),
  at: t.position(),
  solid: t.struct({ x: t.int(), y: t.int(), z: t.int() }),
  flat: t.struct({ x: t.int(), z: t.int() }),
});
export const make = call(probe, {}, (ctx) => {
  ctx.insert(probe, { id: ctx.key, at: { x: 1.125, y: 2 }, solid: { x: 1, y: 2, z: 3 }, flat: { x: 4, z: 5 } });
});`;
const NODES = ["node-1", "node-2", "node-3"];

test("the console", async (t) => {
  const dev = new Dev(t);
  writeFileSync(join(dev.folder, "index.ts"), GAME);
  await dev.start();
  const tab = await dev.tab(dev.links.console);
  const isHealthy = () => tab.locator("#health[data-state=up]").waitFor();
  const states = () => tab.locator("main .pill").allTextContents();
  const whilePaused = async (servers: string[], look: () => Promise<void>) => {
    await isHealthy();
    const pids = servers.map((server) => dev.pidOf(server)!);
    for (const pid of pids) process.kill(pid, "SIGSTOP");
    await look().finally(() => pids.forEach((pid) => process.kill(pid, "SIGCONT")));
  };

  await t.test("shows every value of a row as it is", async () => {
    await (await dev.player()).call("make");
    await tab.click("#map", { position: { x: 5, y: 5 } });
    await tab.getByText("1 row").waitFor();
    const [, ...cells] = await tab.locator("#rows td").allTextContents();
    assert.deepEqual(
      cells.map((cell) => JSON.parse(cell)),
      [
        { x: 1.125, y: 2 },
        { x: 1, y: 2, z: 3 },
        { x: 4, z: 5 },
      ],
    );
  });

  await t.test("shows no old state as current while its gateway is paused", async () => {
    await whilePaused(["gateway-1", "gateway-2"], async () => {
      await tab.locator("#health", { hasText: "gateway does not answer" }).waitFor();
      assert.deepEqual(new Set(await states()), new Set(["unknown"]));
      assert.match((await tab.textContent("#summary"))!, /^Last heard at/);
      await tab.locator("#rows td").first().waitFor({ state: "detached" });
    });
    await isHealthy();
    assert.deepEqual(await states(), Array(5).fill("up"));
  });

  await t.test("says that no node answers while all are paused", async () => {
    await whilePaused(NODES, async () => {
      await tab.locator("#health", { hasText: "no node answers this page's gateway" }).waitFor();
      assert.deepEqual(new Set(await states()), new Set(["unknown"]));
    });
  });

  await t.test("kills no second node while one is away, and forgets the kill afterwards", async () => {
    await whilePaused(["node-3"], async () => {
      await tab.locator("#nodes .pill", { hasText: "silent" }).waitFor();
      await tab.click("#kill");
      await tab.locator("#killed", { hasText: "is away" }).waitFor();
    });
    await isHealthy();
    await tab.dblclick("#kill", { delay: 150 });
    await tab.getByText("was killed").waitFor();
    await tab.getByText("was killed").waitFor({ state: "detached" });
    await isHealthy();
    assert.equal(dev.output.match(/has stopped \(signal: 9/g)?.length, 1);
  });

  await t.test("asks again for a token that no header can carry", async () => {
    const other = await dev.tab(dev.links.console.split("#")[0]);
    await other.fill("#sign-in input", "“token”");
    await other.click("#sign-in button");
    await other.reload();
    await until("it refuses the token", async () =>
      /not this cluster's admin token/.test((await other.textContent("#health"))!),
    );
    await other.fill("#sign-in input", dev.links.console.split("#")[1]);
    await other.click("#sign-in button");
    await other.locator("#health[data-state=up]").waitFor();
  });
  assert.deepEqual(dev.pageErrors, []);
});

const MARKUP = "<img src=x onerror=alert(1)>";
const LORE = `${MARKUP}  ${"long ".repeat(60)}${"x".repeat(300)}`;
const WORLD = `
import { call, event, everyRow, handler, onConnect, room, shared, t, table } from "zonedb";
export const cry = event({ at: t.position() });
export const cave = room({ id: t.key() }).size(10, 10);
export const bat = table({ id: t.key(), at: t.position().orIn(cave) });
export const dig = call(cave, { id: t.key() }, (ctx) => {
  ctx.insert(cave, { id: ctx.key });
  ctx.insert(bat, { at: { in: ctx.key, x: 1, y: 1 } });
}).addressedTo("id");
export const player = table({ id: t.key(), at: t.position() });
export const hero = table({ id: t.key(), at: t.position(), name: t.string().indexed(), level: t.u32().indexed() });
export const relic = table({ id: t.key(), at: t.owner(hero), name: t.string() });
export const stone = table({ id: t.key(), at: t.position() });
export const item = table({ id: t.key(), at: t.owner(player), name: t.string() });
export const curse = table({ id: t.key(), at: t.position() });
export const ware = shared({ id: t.key(), lore: t.string().indexed() });
const at = { x: 1, y: 1 };
export const arrive = onConnect(player, (ctx) => {
  if (!ctx.get(player, ctx.caller)) ctx.insert(player, { id: ctx.caller, at });
});
export const pave = call(player, {}, (ctx) => {
  for (let count = 0; count < 253; count++) ctx.insert(stone, { at });
});
export const travel = call(player, { to: t.point(), name: t.string() }, (ctx, { to, name }) => {
  ctx.insert(item, { at: { owner: ctx.caller }, name });
  ctx.update(player, ctx.caller, { at: to });
});
export const enrol = call(hero, { name: t.string(), to: t.point(), holds: t.string() }, (ctx, { name, to, holds }) => {
  ctx.insert(hero, { id: ctx.caller, at, name, level: 7 });
  ctx.insert(relic, { at: { owner: ctx.caller }, name: holds });
  ctx.update(hero, ctx.caller, { at: to });
});
export const hex = call(player, {}, (ctx) => {
  ctx.insert(curse, { at });
});
export const haunt = everyRow(curse, 500, () => {
  throw new Error("${MARKUP}");
});
export const note = handler({}, () => {});
export const writeToNobody = call(player, {}, (ctx) => {
  ctx.send(player, 999, note, {});
});`;

test("the console of a live world", async (t) => {
  const dev = new Dev(t);
  writeFileSync(join(dev.folder, "index.ts"), WORLD);
  const ware = [1, 2, 3, 4].map((id) => ({ id, lore: LORE }));
  writeFileSync(join(dev.folder, "shared-tables.json"), JSON.stringify({ ware }));
  await dev.start();
  const tab = await dev.tab(dev.links.console);
  const isHealthy = () => tab.locator("#health[data-state=up]").waitFor();
  const shows = (selector: string, hasText: string | RegExp) =>
    tab.locator(selector, { hasText }).first().waitFor();
  const lookAt = async (table: string) => {
    await tab.click("#map", { position: { x: 5, y: 5 } });
    await tab.selectOption("#table", table);
    await shows("#rows-title", `of ${table} at`);
  };
  const keys = () =>
    until("rows are shown", async () => {
      const shown = await tab.locator("#rows td:first-child").allTextContents();
      return shown.length ? shown : undefined;
    });

  await t.test("is no player until it is told to join", async () => {
    await isHealthy();
    await lookAt("player");
    const player = await dev.player();
    await player.call("pave");
    await shows("#rows td", String(player.me));
    assert.deepEqual(await keys(), [String(player.me)]);
    assert.equal(await tab.evaluate(() => Object.keys(sessionStorage).join().includes("console.")), false);
    await tab.click("#join button");
    await shows("#rows-title", "2 rows");
  });

  await t.test("pages through every row", async () => {
    await lookAt("stone");
    await shows("#rows-title", "253 rows");
    const seen = await keys();
    assert.equal(seen.length, 100);
    await shows("#pages", "Showing 1 to 100 of 253");
    for (const range of ["101 to 200", "201 to 253"]) {
      await tab.click("#next");
      await shows("#pages", range);
      seen.push(...(await keys()));
    }
    assert.equal(new Set(seen).size, 253);
    assert.ok(await tab.isDisabled("#next"));
    await tab.click("#previous");
    await shows("#pages", "101 to 200");
    assert.deepEqual(await keys(), seen.slice(100, 200));
    await lookAt("player");
    await shows("#rows-title", "2 rows");
    assert.equal((await keys()).length, 2);
  });

  await t.test("shows a shared table, with long cells whole and as text", async () => {
    await lookAt("ware");
    assert.deepEqual(await keys(), ["1", "2", "3", "4"]);
    const cell = tab.locator("#rows td").nth(1);
    assert.equal(await cell.innerText(), JSON.stringify(LORE));
    assert.ok(await cell.evaluate((cell) => cell.scrollWidth <= cell.clientWidth), "nothing is cut");
  });

  await t.test(
    "finds a player by its key, wherever it has gone, with its items and nobody else's",
    async () => {
      const search = async (table: string, key: number, outcome: string) => {
        await tab.selectOption("#search select", table);
        await tab.fill("#search input", ` ${key} `);
        const text = await until("the search is answered", async () => {
          await tab.click("#search button");
          await tab.locator("#found", { hasNotText: "Looking" }).waitFor();
          const text = (await tab.textContent("#found"))!;
          return /answer/.test(text) ? undefined : text;
        });
        assert.ok(text.includes(outcome), text);
      };
      const [ada, bob] = [await dev.player(), await dev.player()];
      await bob.call("travel", { to: { x: 250, y: 250 }, name: "shield" });
      await ada.call("travel", { to: { x: 70, y: 1 }, name: "sword" });
      await search("player", ada.me, "In zone 1 at");
      await ada.call("travel", { to: { x: 250, y: 250 }, name: MARKUP });
      await search("player", ada.me, "In zone 15 at");
      const names = await tab.locator("#found td:nth-child(3)").allTextContents();
      assert.deepEqual(names.sort(), [JSON.stringify(MARKUP), '"sword"']);
      await search("ware", 3, "Shared by all zones");
      await search("ware", 5, "`ware` has no row with the key 5");
      await search("player", 12345, "`player` has no row with the key 12345");
      await search("player", 2 ** 53, "a key is a whole number");
    },
  );

  await t.test("finds players by an indexed column, and opens one with its items", async () => {
    const answer = (ask: () => Promise<void>) =>
      until("the search is answered", async () => {
        await ask();
        await tab.locator("#found", { hasNotText: "Looking" }).waitFor();
        const text = (await tab.textContent("#found"))!;
        return /answer|gave up/.test(text) ? undefined : text;
      });
    const submit = async (table: string, column: string, value: string) => {
      await tab.selectOption("#search-table", table);
      await tab.selectOption("#search-column", column);
      await tab.fill("#search input", value);
      await tab.click("#search .row button");
    };
    const search = (table: string, column: string, value: string) =>
      answer(() => submit(table, column, value));
    const [cyd, dee, name] = [await dev.player(), await dev.player(), `${MARKUP} & "a+b" 100%/é?#`];
    await cyd.call("enrol", { name, to: { x: 250, y: 1 }, holds: "lute" });
    await dee.call("enrol", { name: "7", to: { x: 1, y: 250 }, holds: "drum" });

    assert.match(await search("hero", "name", name), /^In zone 3 at.*It owns 1 of relic.*"lute"$/);
    assert.deepEqual(await tab.locator("#search-column option").allTextContents(), ["id", "name", "level"]);
    assert.equal(await tab.locator("main img").count(), 0);
    assert.match(await search("hero", "name", "7"), /"drum"$/);
    assert.match(await search("hero", "name", "Nobody"), /^No rows of hero have the name "Nobody"$/);
    assert.match(await search("hero", "level", "seven"), /`level` is not valid/);
    assert.match(await search("ware", "lore", LORE), /^4 rows of ware/);
    assert.match(await search("hero", "level", "7"), /^2 rows of hero/);
    await screenshot(tab, "console-matches");
    const opened = await answer(async () => {
      await search("hero", "level", "7");
      await tab.locator("#found button", { hasText: String(dee.me) }).click();
    });
    assert.match(opened, /^In zone 12 at.*"drum"$/);
  });

  // Bug panel-2. A starved machine may fail a round, but without the fix nearly every read failed.
  await t.test("shows and finds rows in every zone while a node hangs", async () => {
    const player = await dev.player();
    await player.call("enrol", { name: "Eve", to: { x: 130, y: 130 }, holds: "harp" });
    const headers = { authorization: `Bearer ${dev.links.console.split("#")[1]}` };
    const isRead = async (path: string) =>
      (await tab.request.get(new URL(`/console/api/${path}`, tab.url()).href, { headers })).ok();
    const pages = Array.from({ length: 16 }, (_, zone) => `zones/${zone}/tables/hero`);
    const paths = [...pages, `tables/hero/rows/${player.me}`, "tables/hero/matches?column=name&value=Eve"];
    await isHealthy();
    const pid = dev.pidOf("node-2")!;
    process.kill(pid, "SIGSTOP");
    try {
      await shows("#nodes .pill", "silent");
      await until("every zone is read in one round", async () =>
        (await Promise.all([...paths, ...paths].map(isRead))).every(Boolean),
      );
      await tab.selectOption("#search-table", "hero");
      await tab.selectOption("#search-column", "name");
      await tab.fill("#search input", "Eve");
      await until("the page finds the row", async () => {
        await tab.click("#search .row button");
        await tab.locator("#found", { hasNotText: "Looking" }).waitFor();
        return /"harp"$/.test((await tab.textContent("#found"))!);
      });
    } finally {
      process.kill(pid, "SIGCONT");
    }
    await isHealthy();
  });

  // Bug panel-4.
  await t.test("lists no event as a table, and shows what is inside a room", async () => {
    assert.ok(!(await tab.locator("#table option").allTextContents()).includes("cry"));
    await (await dev.player()).call("dig", { id: 77 });
    await tab.selectOption("#search-table", "cave");
    await tab.fill("#search input", "77");
    await tab.click("#search .row button");
    await shows("#found", "It holds 1 of bat");
  });

  await t.test("fits a phone", async () => {
    const size = tab.viewportSize()!;
    await tab.setViewportSize({ width: 375, height: 700 });
    await screenshot(tab, "console-phone");
    assert.ok(await tab.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
    assert.ok((await tab.locator("#search input").boundingBox())!.width >= 150);
    await tab.setViewportSize(size);
  });

  await t.test("keeps a selected key while the rows around it change", async () => {
    // Fixed answers, since one that came late would rightly clear the rows.
    let rows = [5, 7000123].map((id) => ({ id, gold: 0 }));
    await tab.route("**/tables/**", (route) =>
      route.fulfill({ json: { position: 1, count: rows.length, skipped: 0, columns: ["id", "gold"], rows } }),
    );
    await tab.locator("#rows td", { hasText: "7000123" }).dblclick({ position: { x: 10, y: 12 } });
    rows = [3, 4, 7000123].map((id) => ({ id, gold: 99 }));
    await shows("#rows td", "99");
    assert.equal(await tab.evaluate(() => String(getSelection())), "7000123");
    assert.deepEqual(await tab.locator("#rows td").allTextContents(), [
      "3",
      "99",
      "4",
      "99",
      "7000123",
      "99",
    ]);
    await tab.unrouteAll({ behavior: "wait" });
  });

  await t.test("keeps a paused gateway's row, and a history of what became of it", async () => {
    const [pid, { port }] = [dev.pidOf("gateway-2")!, new URL(dev.links.gateways[1])];
    const is = (state: string) => new RegExp(`:${port}/?${state}`);
    process.kill(pid, "SIGSTOP");
    try {
      await shows("#gateways tr", is("gone"));
      await tab.reload();
      await shows("#gateways tr", is("gone"));
    } finally {
      process.kill(pid, "SIGCONT");
    }
    await shows("#gateways tr", is("up"));
    await tab.reload();
    await shows("#events tr", is("gone"));
    await shows("#events tr", is("up"));
  });

  await t.test("advises no `stop-waiting` for nodes that `zonedb dev` is starting", async () => {
    await isHealthy();
    const pids = NODES.map((node) => dev.pidOf(node));
    for (const pid of pids.slice(1)) process.kill(pid!, "SIGKILL");
    await until("they run again", () => [1, 2].every((n) => (dev.pidOf(NODES[n]) ?? pids[n]) !== pids[n]));
    assert.doesNotMatch(dev.output, /stop-waiting/);
  });

  await t.test("is not healthy while a dead letter waits or a tick fails", async () => {
    const player = await dev.player();
    await player.call("writeToNobody");
    await shows("#health:not([data-state=up])", "dead letters wait");
    await shows("#warnings", "DEAD LETTERS: 1,");
    dev.run("dead-letters", "--clear");
    await isHealthy();
    await player.call("hex");
    await shows("#health:not([data-state=up])", "`haunt` is failing");
    await shows("#warnings", MARKUP);
    await shows("#events", "dead letters wait");
    await lookAt("ware");
    assert.equal(await tab.locator("main img").count(), 0);
    await screenshot(tab, "console-troubles");
  });

  await t.test("shows each function's runs and last error, and names a node that is silent", async () => {
    const cellsOf = (name: string) => tab.locator(`#functions tr[data-key="${name}"] td`).allTextContents();
    const counted = (name: string) =>
      until(`${name} is counted`, async () => {
        const [runs, rejected, failed, error] = (await cellsOf(name)).slice(5);
        return Number(runs) > 0 ? { runs, rejected, failed, error } : undefined;
      });
    const haunt = await counted("haunt");
    assert.ok(Number(haunt.failed) > 0 && haunt.error.includes(MARKUP), JSON.stringify(haunt));
    const { runs, ...hex } = await counted("hex");
    assert.deepEqual(hex, { rejected: "0", failed: "0", error: "–" }, `after ${runs} runs`);
    assert.equal(await tab.locator("main img").count(), 0);
    await screenshot(tab, "console-functions");
    const pid = dev.pidOf("node-3")!;
    process.kill(pid, "SIGSTOP");
    await shows("#functions-lack", /INCOMPLETE.*node 3 at/).finally(() => process.kill(pid, "SIGCONT"));
  });
  assert.deepEqual(dev.pageErrors, []);
});
