// A hidden tab runs a chain of timers only once a minute, so the client must never set a timer from a timer.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/index.js";

test("in a hidden tab, no timer is set from another", async (t) => {
  Object.assign(globalThis, { document: { hidden: true } });
  const plainTimeout = setTimeout;
  let [isInTimer, chained, sockets] = [false, 0, 0];
  t.mock.method(globalThis, "setTimeout", (act: () => void, ms: number) => {
    chained += Number(isInTimer);
    return plainTimeout(() => ((isInTimer = true), act(), (isInTimer = false)), ms);
  });
  await new Promise<void>((resolve) => {
    // No socket ever opens or fails, so only timers drive the client.
    class WebSocket {
      constructor() {
        if (++sockets === 8) resolve();
      }
      close() {}
    }
    const client = new Client({ gateways: ["ws://fake"], WebSocket, connectLimit: 2 });
    t.after(() => client.close());
    client.goOnline();
  });
  assert.equal(chained, 0);
});
