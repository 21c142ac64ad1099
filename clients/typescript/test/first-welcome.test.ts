// What `connect` says when no gateway lets the client in.

import assert from "node:assert/strict";
import { test } from "node:test";
import { connect } from "../src/connect.js";

// Bug plugs-14.
test("a client that is turned away until it gives up says why", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let dialled!: (socket: WebSocket) => void;
  const first = new Promise<WebSocket>((resolve) => (dialled = resolve));
  class WebSocket {
    onopen!: () => void;
    onmessage!: (event: { data: ArrayBuffer }) => void;
    constructor() {
      dialled(this);
    }
    send() {}
    close() {}
  }
  const connecting = connect({ gateways: ["ws://first"], token: "a JWT", WebSocket: WebSocket as never });
  const socket = await first;
  socket.onopen();
  socket.onmessage({ data: new Uint8Array([8, 6, 6, ...Buffer.from("no key")]).buffer });
  t.mock.timers.tick(60_000);
  await assert.rejects(connecting, { code: "unavailable", message: /no key/ });
});

test("a client is told its place in the queue of logins, and gives up only once it has lost that", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let dialled!: (socket: WebSocket) => void;
  const first = new Promise<WebSocket>((resolve) => (dialled = resolve));
  class WebSocket {
    onopen!: () => void;
    onclose!: () => void;
    onmessage!: (event: { data: ArrayBuffer }) => void;
    constructor() {
      dialled(this);
    }
    send() {}
    close() {}
  }
  const places: number[] = [];
  const options = { gateways: ["ws://first"], token: "a JWT", WebSocket: WebSocket as never };
  const connecting = connect({ ...options, onQueued: (place) => places.push(place) });
  let hasFailed = false;
  connecting.catch(() => (hasFailed = true));
  const socket = await first;
  socket.onopen();
  for (let place = 30; place > 0; place--) {
    socket.onmessage({ data: new Uint8Array([11, place]).buffer });
    await new Promise(setImmediate);
    t.mock.timers.tick(1000);
  }
  assert.deepEqual([hasFailed, places.length, places[0], places[29]], [false, 30, 30, 1]);
  socket.onclose();
  await new Promise(setImmediate);
  t.mock.timers.tick(15_000);
  await assert.rejects(connecting, { code: "unavailable" });
  assert.equal(places[30], 0);
});

// Bug k-guest-not-kept.
test("in Node, a new guest of another machine's world needs a word on where it is kept", async () => {
  for (const url of ["wss://play.example", "ws://127.0.0.1.example", "ws://localhost@play.example"])
    await assert.rejects(
      connect({ gateways: ["ws://127.0.0.1", url] }),
      /cannot keep this guest.*storage: null/,
    );
  // These get as far as the next thing that is missing.
  const lacksSocket = (options: object) =>
    assert.rejects(connect({ ...options, WebSocket: null as never }), /there is no WebSocket/);
  await lacksSocket({ gateways: ["ws://localhost:7420", "ws://[::1]/", "ws://127.1.2.3"] });
  await lacksSocket({ gateways: ["wss://play.example"], storage: null });
});
