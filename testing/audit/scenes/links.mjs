// The shipped client keeps its guest, asks again for a refused JWT, and connects over a round trip of 2 s.

import assert from "node:assert/strict";
import net from "node:net";
import { connect } from "./client/index.js";

const [gateway, slow, jwt] = process.argv.slice(2);
const gateways = [`ws://127.0.0.1:${gateway}`];

const stored = new Map();
globalThis.window = globalThis;
globalThis.navigator ??= {};
globalThis.document = Object.assign(new EventTarget(), { visibilityState: "visible" });
globalThis.localStorage = { getItem: (key) => stored.get(key) ?? null, setItem: (key, value) => stored.set(key, value) };
assert.equal((await connect({ gateways })).me, (await connect({ gateways })).me, "N30");

let asked = 0;
assert.equal((await connect({ gateways, token: () => (asked++ ? jwt : jwt + "x") })).me, 1, "N47");
await assert.rejects(connect({ gateways, token: () => jwt + "x" }), { code: "unauthorized" }, "N47");

const delay = (from, to) => from.on("error", () => {}).on("data", (data) => setTimeout(() => to.write(data), 1000));
net
  .createServer((near) => {
    // Loopback's own handshake takes no time, so this waits out its round trip.
    near.on("error", () => {});
    setTimeout(() => {
      const far = net.connect(gateway, "127.0.0.1");
      delay(near, far);
      delay(far, near);
    }, 2000);
  })
  .listen(slow, "127.0.0.1");
const distant = await connect({ gateways: [`ws://127.0.0.1:${slow}`], token: jwt });
assert.equal((await distant.call("step", { tag: 1, to: { x: 1, y: 1 }, name: "" })).value, 1, "N46");
await distant.subscribe("mine").ready;
process.exit(0);
