// The console in real Chromium, with servers paused and killed under the open page.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Dev, until } from "./dev.js";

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
