// The client under React Native's globals. They are taken from Node before the client is loaded, and Hermes is not run.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { Dev } from "./dev.js";

/** Runs `body` in a new process, and returns what it returns. */
async function onPhone(body: string): Promise<unknown> {
  const program = `
    import WebSocket from "ws";
    for (const name of ["TextDecoder", "TextEncoder", "crypto", "structuredClone", "DecompressionStream"]) delete globalThis[name];
    Object.assign(globalThis, { window: globalThis, WebSocket });
    const [{ connect }, platform] = await Promise.all([import("./dist/src/index.js"), import("./dist/src/platform.js")]);
    const kept = new Map(), later = () => new Promise((resolve) => setTimeout(resolve, 5));
    const storage = { getItem: (key) => later().then(() => kept.get(key) ?? null), setItem: (key, text) => later().then(() => kept.set(key, text)) };
    console.log(JSON.stringify(await (async () => { ${body} })().catch(String)));
    process.exit();`;
  return JSON.parse(
    (await promisify(execFile)(process.execPath, ["--input-type=module", "-e", program])).stdout,
  );
}

test("text and saved results are the same without the platform's help", async () => {
  const text = "\ufeff%41 \n\0é€😀";
  const bytes = [...new TextEncoder().encode(text)];
  const body = `const bytes = platform.encodeText(${JSON.stringify(text)});
    const value = { rows: new Map([[1, { bytes, list: [2n, null] }]]) }, copy = platform.clone(value), row = copy.rows.get(1);
    (await import("node:assert")).deepStrictEqual(copy, value);
    return [[...bytes], platform.decodeText(bytes), row.bytes === bytes || row.list === value.rows.get(1).list];`;
  assert.deepEqual(await onPhone(body), [bytes, text, false]);
});

test("a client that keeps its guest erases none that another world's client keeps meanwhile", async () => {
  const body = `const { Guests } = await import("./dist/src/guests.js");
    kept.set("zonedb.guests", "guest.1.known");
    const [newcomer, regular] = [new Guests(storage), new Guests(storage)];
    for (const guests of [regular, newcomer, newcomer]) await guests.next();
    await Promise.all([newcomer.keep("guest.2.new"), later().then(() => regular.keep("guest.1.renewed"))]);
    return kept.get("zonedb.guests");`;
  assert.equal(await onPhone(body), "guest.1.renewed guest.1.known guest.2.new");
});

test("a phone keeps its guest in a storage of promises, or says that it cannot", async (t) => {
  const gateways = JSON.stringify((await new Dev(t).start()).links.gateways);
  const play = (options: string) => `connect({ gateways: ${gateways}, ${options} })`;
  const launches = `const all = await Promise.all([${play("storage")}, ${play("storage")}]);
    all.push(await ${play("storage")});
    return [new Set(all.map((db) => db.me)).size, (await all[2].call("join")).outcome];`;
  assert.deepEqual(await onPhone(launches), [1, "committed"]);
  assert.equal(await onPhone(`return (await ${play("storage: null")}).state`), "live");
  const broken = (method: string) =>
    `storage: { ...storage, ${method}: async () => { throw new Error("locked") } }`;
  for (const [options, why] of [
    ["", /cannot keep this guest: .*AsyncStorage/],
    [broken("getItem"), /cannot keep this guest: Error: locked/],
    [broken("setItem"), /cannot keep this guest: Error: locked/],
  ] as const)
    assert.match(String(await onPhone(`await ${play(options)}`)), why);
});
