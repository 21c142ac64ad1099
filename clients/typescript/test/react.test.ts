// Builds the project of `zonedb init --template react`, and plays it in Chromium.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, lstatSync, mkdirSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import type { Page } from "playwright-core";
import { checkBuilds, PLAINLY } from "./builds.js";
import { Dev, screenshot, until } from "./dev.js";

function npm(dev: Dev, ...args: string[]): void {
  const quietly = ["--no-audit", "--no-fund", "--prefer-offline", "--loglevel=error"];
  execFileSync("npm", [...args, ...quietly], { cwd: dev.folder, stdio: "inherit" });
}

/** Both packages load from CommonJS without Node's help with ES modules, as in Jest, and have types under each resolution. */
function loadsEverywhere(dev: Dev): void {
  const run = (program: string, ...args: string[]) =>
    execFileSync(program, args, { cwd: dev.folder, stdio: "inherit" });
  run(process.execPath, ...PLAINLY, "-e", `require("zonedb-client").connect.name; require("zonedb-react")`);
  const source = `import { connect } from "zonedb-client"; import * as hooks from "zonedb-react";
    // @ts-expect-error
    connect({ gateways: 7 }), hooks;`;
  for (const [file, module, resolution] of [
    ["use.ts", "commonjs", "node10"],
    ["use.cts", "node16", "node16"],
    ["use.mts", "node16", "node16"],
    ["use.ts", "esnext", "bundler"],
  ]) {
    writeFileSync(join(dev.folder, file), source);
    const flags = `--noEmit --strict --target es2022 --types react --module ${module} --moduleResolution ${resolution}`;
    run(resolve("node_modules/.bin/tsc"), ...flags.split(" "), file);
    rmSync(join(dev.folder, file));
  }
}

/** Moves the pointer in one tab, and waits until the other draws a firefly there. */
async function seesMove(mover: Page, watcher: Page): Promise<void> {
  for (const tab of [mover, watcher]) await tab.getByText("live, 2 in sight").waitFor();
  const { width } = (await mover.locator("svg").boundingBox())!;
  // The picture is 128 m wide, so these two points are in different zones.
  for (const part of [0.125, 0.875]) {
    await mover.hover("svg", { position: { x: part * width, y: part * width } });
    await watcher.waitForFunction((metres) => {
      const others = [...document.querySelectorAll<SVGCircleElement>('circle[r="1.3"]')];
      return others.some(
        ({ cx, cy }) => Math.hypot(cx.baseVal.value - metres, cy.baseVal.value - metres) < 1,
      );
    }, part * 128);
  }
}

test("the template, built from the packed packages, shows one tab's move in another", async (t) => {
  const dev = new Dev(t);
  dev.run("init", "--template", "react");
  const packed = join(dev.folder, "packed");
  mkdirSync(packed);
  execFileSync(resolve("../../packaging/pack-npm.sh"), [packed], { stdio: "inherit" });
  const packages = readdirSync(packed).filter((name) => /^zonedb-(client|react)-/.test(name));
  npm(dev, "install", ...packages.map((name) => join(packed, name)));
  for (const name of ["client", "react"]) {
    assert.ok(lstatSync(join(dev.folder, `node_modules/zonedb-${name}`)).isDirectory());
    rmSync(join(dev.folder, ".zonedb", name), { recursive: true });
  }
  npm(dev, "run", "build");
  loadsEverywhere(dev);
  await checkBuilds(t, dev.folder);

  await dev.start();
  const tabs = [await dev.tab(dev.links.open), await dev.tab(dev.links.open)];
  await seesMove(tabs[0], tabs[1]);
  await tabs[0].click("svg");
  await tabs[1].locator('circle[r="0.5"]').waitFor();
  await screenshot(tabs[1], "react");
  assert.deepEqual(dev.pageErrors, []);
});

test("the template runs under Vite as it is, and the hooks keep their promises", async (t) => {
  const dev = new Dev(t);
  dev.run("init", "--template", "react");
  npm(dev, "install");
  npm(dev, "run", "build");
  await dev.start();
  const vite = spawn(process.execPath, ["node_modules/vite/bin/vite.js", "--host", "127.0.0.1"], {
    cwd: dev.folder,
    env: { ...process.env, NO_COLOR: "1" },
  });
  try {
    let printed = "";
    vite.stdout.on("data", (text) => (printed += text));
    const [url] = await until("Vite listens", () => printed.match(/http:\S+(?=\s)/));
    await seesMove(await dev.tab(url), await dev.tab(url));

    cpSync("../react/test", dev.folder, { recursive: true });
    await dev.prints("Published version 2");
    npm(dev, "exec", "tsc");
    await checkHooks(await dev.tab(`${url}hooks.html`));
    assert.deepEqual(dev.pageErrors, []);

    await t.test("changing many arguments at once stays within a guest's limit", async () =>
      checkManyChanges(await dev.tab(`${url}misuse.html`)),
    );
    await t.test("a query that was refused for a passing reason recovers", async () =>
      checkRecovery(await dev.tab(`${url}misuse.html`)),
    );
    await t.test("a listener that throws takes no event from another", async () =>
      checkListeners(dev, await dev.tab(`${url}misuse.html`)),
    );
  } finally {
    if (vite.kill()) await once(vite, "exit");
  }
});

/** Drives clients/react/test/page/hooks.tsx, which shows what its hooks return as JSON. */
async function checkHooks(tab: Page): Promise<void> {
  const shows = (id: string, expected: unknown) =>
    until(`#${id} shows ${JSON.stringify(expected)}`, async () =>
      isDeepStrictEqual(JSON.parse(await tab.innerText(`#${id}`)), expected),
    );
  const run = (code: string) => tab.evaluate(code);
  await shows("top", { status: "ready", points: [] });
  await shows("state", "live");
  await shows("refused", "failed");

  await run("Promise.all([5, 9, 7].map((points) => probe.add({ points })))");
  await shows("top", { status: "ready", points: [9, 7] });
  await shows("twin", { status: "ready", points: [9, 7] });
  await run("probe.setCount(3)");
  await shows("top", { status: "ready", points: [9, 7, 5] });
  // Two components, each mounted twice by StrictMode, have shared one subscription for each count.
  assert.deepEqual(await run("probe.counts"), [2, 3]);
  await until("the first subscription has ended", () =>
    run("probe.subscriptions[0].rows('score').size === 0"),
  );

  await run("void probe.add({ points: 0 })");
  await shows("call", { pending: false, error: "no points" });
  await run("probe.db.goOffline(); void probe.add({ points: 8 })");
  await shows("state", "offline");
  await shows("call", { pending: true });
  await run("probe.db.goOnline()");
  await shows("call", { pending: false });
  await shows("top", { status: "ready", points: [9, 8, 7] });
  await shows("heard", [5, 9, 7, 8]);
  assert.deepEqual(await run("probe.mistakes"), []);
}

const range = (first: number, length: number) => Array.from({ length }, (_, index) => first + index);

/** Has clients/react/test/page/misuse.tsx use one query for each count, and waits until none is loading. */
async function show(tab: Page, counts: number[]): Promise<void> {
  await tab.locator("li").first().waitFor();
  await tab.evaluate(`probe.show(${JSON.stringify(counts)})`);
  await until("no query is loading", async () => !(await tab.getByText("is loading").count()));
}

/** A guest may hold 32 subscriptions, so 20 must end before 20 others begin. */
async function checkManyChanges(tab: Page): Promise<void> {
  await show(tab, range(1, 20));
  await show(tab, range(21, 20));
  assert.equal(await tab.evaluate("probe.failures"), 0);
}

async function checkRecovery(tab: Page): Promise<void> {
  await show(tab, range(1, 32));
  await tab.getByText("32 is failed").waitFor();
  await show(tab, [32]);
  await tab.getByText("32 is ready").waitFor();

  await tab.evaluate("probe.db.goOffline(); probe.show([33])");
  await tab.evaluate("probe.db.close()");
  await tab.getByText("33 is failed").waitFor();
  await tab.evaluate("probe.db.goOnline()");
  await tab.getByText("33 is ready").waitFor();
}

async function checkListeners(dev: Dev, tab: Page): Promise<void> {
  await show(tab, [1]);
  await tab.evaluate("probe.db.call('add', { points: 4 }).then(() => {})");
  await until("the mistake is reported", () => dev.pageErrors.length);
  assert.deepEqual(
    dev.pageErrors.map((error) => error.message),
    ["a listener's own mistake"],
  );
  assert.deepEqual(await tab.evaluate("probe.heard"), [4]);
}
