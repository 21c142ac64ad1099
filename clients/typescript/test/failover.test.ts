// The client when the server that it is connected to freezes or stops. Two gateways stand for two edges.

import assert from "node:assert/strict";
import { test } from "node:test";
import WebSocket from "ws";
import { Client } from "../src/client.js";
import { Dev, until } from "./dev.js";

/** So long that only racing, or a move, can get the client to another server within a test. */
const NEVER_MS = 600_000;
/** A goodbye with the code "unavailable" and no message. */
const STOPPING = new Uint8Array([8, 6, 0]);

test("when a server fails", async (t) => {
  const dev = await new Dev(t).start();

  await t.test("a client gets past every address of a frozen machine", async () => {
    const [first, second] = dev.links.gateways;
    const [firstPid, secondPid] = [dev.pidOf("gateway-1")!, dev.pidOf("gateway-2")!];
    const whileFrozen = async <T>(pid: number, work: () => Promise<T>) => {
      process.kill(pid, "SIGSTOP");
      return work().finally(() => process.kill(pid, "SIGCONT"));
    };
    const gateways = [`${first}a`, `${first}b`, `${first}c`, second];
    const client = await whileFrozen(secondPid, () => dev.player({ gateways, connectLimit: NEVER_MS }));
    await whileFrozen(firstPid, () => client.call("join"));
    assert.equal(client.gateway, second);
  });

  await t.test("the old connection serves a move until the new one opens, and no state changes", async () => {
    const sockets: WebSocket[] = [];
    let opening = Promise.resolve();
    class Held extends WebSocket {
      constructor(url: string, protocols: string[]) {
        super(url, protocols);
        sockets.push(this);
      }
      emit(event: string, ...args: unknown[]): boolean {
        if (event !== "open") return super.emit(event, ...args);
        void opening.then(() => super.emit("open"));
        return true;
      }
    }
    const client = await dev.player({ WebSocket: Held, silenceLimit: NEVER_MS, connectLimit: NEVER_MS });
    const old = sockets.find((socket) => socket.readyState === WebSocket.OPEN)!;
    const states: string[] = [];
    client.on("state", (state) => states.push(state));

    let open!: () => void;
    opening = new Promise((resolve) => (open = resolve));
    old.emit("message", STOPPING.buffer, true);
    await client.call("join");
    assert.equal(old.readyState, WebSocket.OPEN);
    open();
    await until("the old connection is closed", () => old.readyState !== WebSocket.OPEN);
    await client.call("move", { to: { x: 11, y: 10 } });
    assert.deepEqual(states, []);
  });

  await t.test("the application sees nothing when its server is stopped", async () => {
    const client = await dev.player({ silenceLimit: NEVER_MS, connectLimit: NEVER_MS });
    await client.call("join");
    const states: string[] = [];
    client.on("state", (state) => states.push(state));
    const old = client.gateway;
    process.kill(dev.pidOf(`gateway-${1 + dev.links.gateways.indexOf(old)}`)!, "SIGTERM");
    const walk = () => client.call("move", { to: { x: 11, y: 10 } });
    await until("the client has moved", async () => (await walk()) && client.gateway !== old);
    await walk();
    assert.deepEqual(states, []);
  });
});

test("an option that is undefined keeps its default, and an empty list of gateways is refused", async (t) => {
  assert.throws(() => new Client({ gateways: [], WebSocket }), TypeError);
  let dials = 0;
  class Mute {
    constructor() {
      dials++;
    }
    close() {}
  }
  const client = new Client({ gateways: ["ws://mute"], WebSocket: Mute, connectLimit: undefined });
  t.after(() => client.close());
  client.goOnline();
  await until("a second round of attempts begins", () => dials > 4);
});
