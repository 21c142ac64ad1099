// Checks each build that users get, since each comes from other settings or another compiler than the tests' own.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdirSync, readdirSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import type { TestContext } from "node:test";
import { promisify } from "node:util";
import { Dev } from "./dev.js";

const GAME = `import { call, query, t, table } from "zonedb";
  const fields = { flag: t.bool().optional(), count: t.u32(), part: t.float(), text: t.string(), at: t.point() };
  export const note = table({ id: t.key(), ...fields });
  export const write = call(note, fields, (ctx, args) => (ctx.insert(note, { id: ctx.key, ...args }), [args.flag, args.count]));
  export const mine = query({}, (q) => q.from(note).keys(q.caller));`;
const NOTE = { flag: true, count: 128, part: 0.5, text: "é", at: { x: 5, y: 6 } };

/** Writes a note through the hooks, and prints the answer and what they then show. The component draws nothing, so it needs no DOM. */
const PLAYER = `(async () => {
  const { createElement, useEffect } = await load("react"), { createRoot } = await load("react-dom/client");
  const db = await (await load(client)).connect({ gateways, WebSocket: (await import(ws)).default, storage: null });
  const { useCall, useQuery } = await load("zonedb-react");
  let answer;
  function Notes() {
    const [write] = useCall(db, "write"), { rows } = useQuery(db, "mine");
    useEffect(() => void (answer = write(${JSON.stringify(NOTE)})), []);
    const [{ id, ...row } = {}] = rows.note;
    if (id) answer.then(({ value }) => (console.log(JSON.stringify({ value, row })), process.exit()));
    return null;
  }
  db.on("violation", (error) => (console.error(error), process.exit(1)));
  globalThis.window = { HTMLIFrameElement: class {} };
  const element = { nodeType: 1, tagName: "DIV", addEventListener() {} };
  createRoot({ ...element, ownerDocument: { ...element, nodeType: 9 } }).render(createElement(Notes));
})()`;

/** Without this flag, Node would let `require` load ES modules, which Jest does not. */
export const PLAINLY = process.features.require_module ? ["--no-experimental-require-module"] : [];

/** Replays the vectors and plays a game on each build. `project` has React and the packed packages. */
export async function checkBuilds(t: TestContext, project: string): Promise<void> {
  const dev = new Dev(t);
  mkdirSync(join(dev.folder, "game"));
  writeFileSync(join(dev.folder, "game/index.ts"), GAME);
  await dev.start("game");
  const [packed, served] = [join(project, "node_modules/zonedb-client/dist"), await download(dev)];
  const builds = [
    ["ES modules", join(packed, "src"), "zonedb-client", "import"],
    ["CommonJS", join(packed, "commonjs"), "zonedb-client", "require"],
    ["what a gateway serves", served, join(served, "index.js"), "import"],
  ];
  const node = (args: string[], cwd: string, env = {}) =>
    promisify(execFile)(process.execPath, [...PLAINLY, ...args], {
      cwd,
      env: { ...process.env, NODE_TEST_CONTEXT: undefined, ...env },
      timeout: 120_000,
    });
  for (const [name, folder, client, loader] of builds) {
    await t.test(`${name}: the vectors`, async () => {
      await node(["dist/test/vectors.test.js"], ".", { CLIENT_BUILD: folder });
    });
    await t.test(`${name}: a game, through the hooks`, async () => {
      const given = { client, gateways: dev.links.gateways, ws: resolve("node_modules/ws/wrapper.mjs") };
      const head = `const load = (name) => ${loader}(name), { client, gateways, ws } = ${JSON.stringify(given)};`;
      const { stdout } = await node(["-e", head + PLAYER], project);
      assert.deepEqual(JSON.parse(stdout), { value: [true, 128], row: NOTE });
    });
  }
}

async function download(dev: Dev): Promise<string> {
  const folder = join(dev.folder, "served");
  mkdirSync(folder);
  writeFileSync(join(folder, "package.json"), `{ "type": "module" }`);
  for (const name of readdirSync("src").map((it) => it.replace(/ts$/, "js"))) {
    const response = await fetch(new URL(`/zonedb/${name}`, dev.links.open));
    writeFileSync(join(folder, name), await response.text());
  }
  return folder;
}
