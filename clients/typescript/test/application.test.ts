// What an application sees through the client when accounts, worlds, tokens and links change under it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, createConnection, createServer, type Socket } from "node:net";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import type { CallError, Client, Subscription } from "../src/index.js";
import { Dev, jwt, until } from "./dev.js";

/** The keys that an application would hold if it knew only what its row listeners were told. */
function told(subscription: Subscription<any>): Set<number> {
  const keys = new Set<number>();
  subscription.on("insert", (_, row) => keys.add(row.id));
  subscription.on("delete", (_, row) => keys.delete(row.id));
  return keys;
}

/** Fails, and does not hang, if the promise never settles. */
async function outcome(promise: Promise<unknown>): Promise<string> {
  let result: string | undefined;
  promise.then(
    () => (result = "resolved"),
    (error) => (result = error.code),
  );
  return until("a promise settles", () => result);
}

async function gold(client: Client): Promise<number> {
  const purse = client.subscribe("inventory");
  await purse.ready;
  purse.unsubscribe();
  return purse.rows("player").get(client.me).gold;
}

/** A WebSocket that reaches every gateway through a link of 64 kbit/s. */
async function slowWebSocket(t: TestContext) {
  const sockets: Socket[] = [];
  let port = 0;
  const relay = createServer(async (near) => {
    const far = createConnection(port, "127.0.0.1");
    for (const socket of [near, far]) sockets.push(socket.on("error", () => {}));
    near.on("close", () => far.destroy()).pipe(far);
    try {
      for await (const bytes of far) {
        for (let at = 0; at < bytes.length && !near.destroyed; at += 800) {
          const part = bytes.subarray(at, at + 800);
          await sleep(part.length / 8);
          near.write(part);
        }
      }
      near.end();
    } catch {
      near.destroy();
    }
  });
  await once(relay.listen(0, "127.0.0.1"), "listening");
  t.after(() => (relay.close(), sockets.forEach((socket) => socket.destroy())));
  return class extends WebSocket {
    constructor(url: string, protocols: string[]) {
      port = Number(new URL(url).port);
      super(`ws://127.0.0.1:${(relay.address() as AddressInfo).port}`, protocols);
    }
  };
}

test("on a running cluster", async (t) => {
  const dev = await new Dev(t).start();
  const config = readFileSync(join(dev.folder, "zonedb-data/config.toml"), "utf8");
  const tokenOf = (key: number) => jwt(config.match(/^jwt-secret = "(.*?)"/m)![1], String(key));
  const [ann, bob] = [await dev.player(), await dev.player()];
  await Promise.all([ann.call("join"), bob.call("join")]);
  const annAgain = () => dev.player({ token: ann.credential });

  await t.test(
    "a guest keeps its character in each world, also one that an older client stored",
    async (t) => {
      const other = await new Dev(t).start();
      const kept = new Map([["zonedb.guest", bob.credential.split("@")[0]]]);
      const storage = {
        getItem: (key: string) => kept.get(key) ?? null,
        setItem: (key: string, value: string) => void kept.set(key, value),
      };
      const visit = async (world: Dev) => {
        const client = await world.player({ storage });
        client.close();
        return client.me;
      };
      const abroad = await visit(other);
      assert.deepEqual([await visit(dev), await visit(other), await visit(dev)], [bob.me, abroad, bob.me]);
    },
  );

  await t.test("a call whose answer was lost is not sent again as another account", async () => {
    const [first, second] = [
      await dev.player({ token: tokenOf(11) }),
      await dev.player({ token: tokenOf(12) }),
    ];
    await Promise.all([first.call("join"), second.call("join")]);
    let account = 11;
    const client = await dev.player({ token: () => tokenOf(account) });
    const gift = client.call("give", { to: bob.me, amount: 100 }).catch((error: CallError) => error.answer);
    client.goOffline();
    account = 12;
    client.goOnline();
    assert.equal((await gift).outcome, "unknown");
    await client.call("give", { to: bob.me, amount: 1 });
    assert.deepEqual([client.me, await gold(second)], [12, 999]);
  });

  await t.test("a token that is restored in a new client fills only the same queries", async () => {
    const old = await annAgain();
    await old.subscribe("follow", { players: [ann.me] }).ready;
    const saved = old.save();
    old.close();
    for (const key of [bob.me, ann.me]) {
      const client = await annAgain();
      const followed = client.subscribe("follow", { players: [key] });
      const keys = told(followed);
      client.restore(saved);
      assert.deepEqual([...followed.rows("player").keys()], key === ann.me ? [key] : []);
      client.goOnline();
      assert.equal(await outcome(followed.ready), "resolved");
      assert.deepEqual([[...followed.rows("player").keys()], [...keys]], [[key], [key]]);
      client.close();
    }
  });

  await t.test("listeners hear every row go, though one of them unsubscribes again", async () => {
    const followed = ann.subscribe("follow", { players: [ann.me, bob.me] });
    const keys = told(followed);
    followed.on("delete", () => followed.unsubscribe());
    await followed.ready;
    followed.unsubscribe();
    await until("the result ends", () => followed.rows("player").size === 0);
    assert.equal(keys.size, 0);
  });

  await t.test("listeners hear every row go, when unsubscribing follows a restore", async () => {
    const client = await dev.player();
    const followed = client.subscribe("follow", { players: [ann.me] });
    const keys = told(followed);
    await followed.ready;
    client.restore();
    followed.unsubscribe();
    await sleep(0);
    assert.equal(keys.size, 0);
  });

  await t.test("ready settles after an early unsubscribe, a close or a stop", async () => {
    let token = tokenOf(13);
    const client = await dev.player({ token: () => token });
    const early = client.subscribe("inventory");
    early.unsubscribe();
    assert.equal(await outcome(early.ready), "unavailable");

    client.goOffline();
    token = "a.b.c";
    const beforeStop = client.subscribe("inventory");
    client.goOnline();
    assert.equal(await outcome(beforeStop.ready), "unauthorized");
    assert.equal(await outcome(client.subscribe("inventory").ready), "unauthorized");

    client.goOnline();
    const beforeClose = client.subscribe("inventory");
    client.close();
    assert.equal(await outcome(beforeClose.ready), "unavailable");
    assert.equal(await outcome(client.subscribe("inventory").ready), "unavailable");
  });

  await t.test("every call that fails has an outcome", async () => {
    const client = await dev.player({ unansweredLimit: 1 });
    const refusal = (call: Promise<unknown>) =>
      call.then(
        () => "committed",
        ({ answer }) => answer?.outcome === "refused" && answer.error.code,
      );
    assert.equal(await refusal(client.call("mvoe")), "unknown_name");
    assert.equal(await refusal(client.call("move", { to: 5 })), "bad_arguments");
    const calls = [client.call("join"), client.call("join")];
    assert.deepEqual(await Promise.all(calls.map(refusal)), ["committed", "limit"]);
    client.close();
    assert.equal(await Promise.race([refusal(client.call("join")), sleep(0, "waiting")]), "unavailable");
  });

  await t.test("nothing in the arguments is dropped in silence", async () => {
    await assert.rejects(ann.call("move", { to: { x: 1, y: 2, z: 3 } }), /`to` is not valid/);
    await assert.rejects(ann.call("join", 5), /must be an object/);
    assert.throws(
      () => ann.subscribe("city", { min: { x: 0, y: 0, floor: 1 }, max: { x: 1, y: 1 } }),
      /`min`/,
    );
  });

  await t.test("a token function may be slow", async () => {
    assert.equal((await dev.player({ token: () => sleep(2500, tokenOf(14)) })).me, 14);
  });

  await t.test("a token function that does not answer is asked again", async () => {
    const tokens = [new Promise<string>(() => {})];
    assert.equal((await dev.player({ token: () => tokens.pop() ?? tokenOf(15) })).me, 15);
  });

  await t.test("of five tabs of one guest, one stops", async () => {
    const gateways = dev.links.gateways.slice(0, 1);
    const tabs = [await dev.player({ gateways })];
    while (tabs.length < 5) tabs.push(await dev.player({ gateways, token: tabs[0].credential }));
    const count = (state: string) => tabs.filter((tab) => tab.state === state).length;
    await until("one stops and four play on", () => count("offline") === 1 && count("live") === 4);
  });

  await t.test("a snapshot of 40 KB loads at 64 kbit/s", async (t) => {
    const row = { at: { x: 1, y: 1 }, from: 16, payload: Buffer.alloc(40_000).toString("base64") };
    writeFileSync(join(dev.folder, "line.ndjson"), JSON.stringify({ table: "chat", row }));
    dev.run("load", "line.ndjson");
    const client = await dev.player({ WebSocket: await slowWebSocket(t) });
    const city = client.subscribe("city", { min: { x: 0, y: 0 }, max: { x: 2, y: 2 }, kinds: ["chat"] });
    assert.equal(await outcome(city.ready), "resolved");
    assert.ok([...city.rows("chat").values()].some((line) => line.payload.length === 40_000));
    client.close();
  });
});
