// Follows docs/tutorial.md, with the very code that it shows.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import {
  appendFileSync,
  existsSync,
  mkdirSync,
  readFileSync,
  renameSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { Dev, screenshot, typeCheck, ZONEDB } from "./dev.js";

const tutorial = readFileSync("../../docs/tutorial.md", "utf8");

/** A block is headed `ts FILE`, to add to that file, or `diff FILE`, to change it. */
const blocks = [...tutorial.matchAll(/^```(ts|js|diff) (\S+)\n(.*?)^```/gms)];

function followNextBlock(folder: string): void {
  const [, language, name, code] = blocks.shift()!;
  const path = join(folder, name);
  if (language !== "diff") return appendFileSync(path, existsSync(path) ? `\n${code}` : code);
  const marked = (mark: string) =>
    code
      .split("\n")
      .filter((line) => line[0] === mark)
      .map((line) => line.slice(1))
      .join("\n");
  const text = readFileSync(path, "utf8");
  assert.ok(text.includes(marked("-")), `${name} does not have the line that the tutorial changes`);
  writeFileSync(path, text.replace(marked("-"), marked("+")));
}

test("from `zonedb init` to the end of the tutorial", async (t) => {
  const dev = new Dev(t);
  dev.run("init");
  assert.throws(() => dev.run("init"), /exists already/);
  typeCheck(dev.folder);
  await dev.start();
  const tabs = [await dev.tab(dev.links.open), await dev.tab(dev.links.open)];
  for (const tab of tabs) await tab.getByText("live, 2 in sight").waitFor();
  for (let step = 0; step < 12; step++)
    await tabs[0].click("canvas", { position: { x: 220 + 25 * step, y: 300 + 60 * Math.sin(step / 2) } });
  await screenshot(tabs[1], "fireflies");

  const shows = async (message: string) => {
    assert.ok(tutorial.includes(message), `the tutorial does not show "${message}"`);
    await dev.prints(message);
  };
  followNextBlock(dev.folder);
  await shows("the rows that exist have no value for the new column `firefly.glow`");
  followNextBlock(dev.folder);
  await shows("Published version 2");
  followNextBlock(dev.folder);
  await dev.prints("Published version 3");
  followNextBlock(dev.folder);
  await dev.prints("Published version 4");
  for (const tab of tabs) await tab.getByText("live, 2 in sight").waitFor();

  followNextBlock(dev.folder);
  typeCheck(dev.folder);
  await tabs[0].reload();
  await tabs[0].getByText("live, 2 in sight").waitFor();
  await tabs[0].keyboard.press("g");
  await tabs[0].waitForFunction(() => document.title === "Glow: 9");
  await dev.prints("now has 11");

  const commands = tutorial.match(/^zonedb .*#/gm)!.join("\n");
  const script = `zonedb() { "${ZONEDB}" "$@"; }\n${commands}`;
  const printed = execFileSync("sh", ["-ec", script], { cwd: dev.folder, encoding: "utf8" });
  assert.match(printed, /"committed".*"glow":10.*node-3.*"picture".*Wrote.*running already/s);

  followNextBlock(dev.folder);
  mkdirSync(join(dev.folder, "node_modules"));
  symlinkSync(resolve("."), join(dev.folder, "node_modules/zonedb-client"));
  symlinkSync(resolve("node_modules/ws"), join(dev.folder, "node_modules/ws"));
  const said = execFileSync(process.execPath, ["bot.mjs", dev.links.gateways[0]], {
    cwd: dev.folder,
    encoding: "utf8",
  });
  assert.equal(said, "glow 10\nglow 7\nglow 10\n");
  assert.deepEqual([blocks, dev.pageErrors], [[], []]);
});

test("the starter page says what is wrong, and comes back with its query", async (t) => {
  const dev = new Dev(t);
  dev.run("init");
  writeFileSync(
    join(dev.folder, "page/readme.ts"),
    readFileSync("README.md", "utf8").match(/```ts\n(.*?)```/s)![1],
  );
  typeCheck(dev.folder);
  const tab = await (await dev.start()).tab(dev.links.open);
  await tab.getByText("live, 1 in sight").waitFor();
  const game = readFileSync(join(dev.folder, "index.ts"), "utf8");
  const save = (text: string) => {
    writeFileSync(join(dev.folder, "draft"), text);
    renameSync(join(dev.folder, "draft"), join(dev.folder, "index.ts"));
  };
  save(game.replace("const nearby", "const around"));
  await tab.locator("#error:not(:empty)").waitFor();
  save(game);
  await tab.locator("#error:empty").waitFor({ state: "attached" });
  await tab.getByText("live, 1 in sight").waitFor();

  // A proxy serves the page under a prefix, and nothing outside it.
  await tab.route("**", (route, request) =>
    request.url().includes("/games/")
      ? route.continue({ url: request.url().replace("/games/", "/") })
      : route.fulfill({ status: 404 }),
  );
  await tab.goto(`${dev.links.open}games/`);
  await tab.getByText("live, 1 in sight").waitFor();

  appendFileSync(join(dev.folder, "page/main.ts"), "const = ;");
  await tab.reload();
  await tab.locator("#error", { hasText: "main.ts" }).waitFor();
});

test("Driftmere, its page and the console agree with their types", (t) => {
  const dev = new Dev(t);
  dev.run("generate", resolve("../../games/driftmere"), "--out", "bindings.ts");
  const [fresh, committed] = [join(dev.folder, "bindings.ts"), "../../games/driftmere/page/bindings.ts"];
  assert.equal(
    readFileSync(committed, "utf8"),
    readFileSync(fresh, "utf8"),
    "run `zonedb generate games/driftmere`",
  );
  typeCheck("../../games");
});
