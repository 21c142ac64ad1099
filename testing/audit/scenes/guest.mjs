// guest.mjs CLIENT URL FILE: a guest whose storage is FILE takes a step. It prints its key and its count of steps.

import { existsSync, readFileSync, writeFileSync } from "node:fs";

const [client, url, file] = process.argv.slice(2);
const { connect } = await import(`./${client}/index.js`);
const stored = existsSync(file) ? JSON.parse(readFileSync(file, "utf8")) : {};
const storage = {
  getItem: (key) => stored[key] ?? null,
  setItem: (key, value) => writeFileSync(file, JSON.stringify(Object.assign(stored, { [key]: value }))),
};
const db = await connect({ gateways: [url], storage });
const { value } = await db.call("step", { tag: 0, to: { x: 150, y: 50 }, name: "guest" });
console.log(JSON.stringify([db.me, value]));
process.exit(0);
