// The client in Node, and the gateway's pages, against a real cluster that runs Driftmere.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { get } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import WebSocket from "ws";
import type { CallError } from "../src/index.js";
import { Dev, jwt, until, ZONEDB } from "./dev.js";

test("on a running cluster", async (t) => {
  const dev = await new Dev(t).start();
  const [site, adminToken] = [new URL(dev.links.open).origin, new URL(dev.links.console).hash.slice(1)];
  const config = readFileSync(join(dev.folder, "zonedb-data/config.toml"), "utf8");
  const setting = (before: string) => config.match(new RegExp(`^${before}"(.*?)"`, "m"))![1];
  const [ann, bob] = [await dev.player(), await dev.player()];
  await Promise.all([ann.call("join"), bob.call("join", { at: { x: 200, y: 200 } })]);
  const purse = bob.subscribe("inventory");
  await purse.ready;

  await t.test("mistakes and rejections say what is wrong", async () => {
    await assert.rejects(ann.call("mvoe"), /no call `mvoe`, only: join, move/);
    await assert.rejects(ann.call("receive", { amount: 1 }), /no call `receive`/);
    await assert.rejects(
      ann.call("move", { to: { x: NaN, y: 0 } }),
      /`to` is not valid: `move` takes { to: point }/,
    );
    await assert.rejects(ann.call("give", { to: bob.me, amount: 1001 }), (error: CallError) => {
      return error.answer.outcome === "rejected" && error.message === "not enough gold";
    });
    await assert.rejects(ann.subscribe("view", { radius: -1 }).ready, { code: "bad_arguments" });
  });

  await t.test("a hidden column is absent, and unsubscribing deletes the rows", async () => {
    const friends = ann.subscribe("follow", { players: [bob.me] });
    await friends.ready;
    assert.deepEqual(friends.rows("player").get(bob.me), {
      id: bob.me,
      at: { x: 200, y: 200 },
      hp: 100,
      payload: new Uint8Array(),
    });
    const deleted = new Promise((resolve) => friends.on("delete", (_, row) => resolve(row.id)));
    friends.unsubscribe();
    assert.equal(await deleted, bob.me);
  });

  await t.test("a point that the application has altered does not shift later positions", async () => {
    const own = bob.subscribe("follow", { players: [bob.me] });
    await own.ready;
    let x = 200;
    // The step of 50.01 m is too long for a short update.
    for (const step of [0.25, 0.5, 0.5, 50.01, 0.5]) {
      const to = own.rows("player").get(bob.me).at;
      to.x = x = Math.round((x + step) * 100) / 100;
      const moved = new Promise((resolve) => own.on("update", (_, row) => resolve(row.at)));
      await bob.call("move", { to });
      assert.deepEqual(await moved, { x, y: 200 });
    }
    own.unsubscribe();
  });

  await t.test("gifts in flight when the gateway dies arrive once each, and are each seen", async () => {
    const seen: number[] = [];
    purse.on("update", (_, row) => seen.push(row.gold));
    bob.on("reset", (why) => assert.fail(`the stream was cut: ${why}`));
    bob.goOffline();
    const gifts = Array.from({ length: 200 }, () => ann.call("give", { to: bob.me, amount: 1 }));
    await gifts[0];
    gifts.push(...Array.from({ length: 50 }, () => ann.call("give", { to: bob.me, amount: 1 })));
    await dev.killGateway(ann.gateway);
    await Promise.all(gifts);
    const last = await ann.call("give", { to: bob.me, amount: 750 });
    assert.equal(last.outcome, "committed");
    bob.goOnline();
    await until("the last gift is seen", () => seen.at(-1) === 2000);
    assert.deepEqual(seen, [...Array.from({ length: 250 }, (_, gift) => 1001 + gift), 2000]);
  });

  await t.test("a token is renewed for each connection, and a forged one is refused", async () => {
    const secret = setting("jwt-secret = ");
    let renewals = 0;
    const player = await dev.player({ token: async () => (renewals++, jwt(secret, "42")) });
    const before = renewals;
    player.goOffline();
    player.goOnline();
    await player.call("join");
    assert.deepEqual([player.me, renewals > before], [42, true]);
    await assert.rejects(dev.player({ token: jwt("a guess", "42") }), { code: "unauthorized" });
  });

  await t.test("a guest is remembered, and begins again if the world has forgotten it", async () => {
    let kept = "from.another.world";
    const storage = { getItem: () => kept, setItem: (_: string, value: string) => void (kept = value) };
    assert.equal((await dev.player({ storage })).me, (await dev.player({ storage })).me);
  });

  await t.test("a new guest does not displace one whose refusal may pass", async () => {
    const kept = new Map([["zonedb.guests", "guest.3.refused"]]);
    const storage = { getItem: (key: string) => kept.get(key) ?? null, setItem: kept.set.bind(kept) };
    await dev.player({ storage });
    // The world takes the first credential again.
    kept.set("zonedb.guests", kept.get("zonedb.guests")!.replace("guest.3.refused", ann.credential));
    assert.equal((await dev.player({ storage })).me, ann.me);
  });

  await t.test("a stored guest is sent only to the world that issued it, whatever its address", async () => {
    const [foreign, [own]] = [`guest.${ann.me}.signed-elsewhere`, ann.credential.split("@")];
    const kept = new Map([["zonedb.guests", `${foreign} ${own}`]]);
    const storage = { getItem: (key: string) => kept.get(key) ?? null, setItem: kept.set.bind(kept) };
    let sent = "";
    class Tapped extends WebSocket {
      override send(bytes: Uint8Array) {
        sent += Buffer.from(bytes).toString("latin1");
        super.send(bytes);
      }
    }
    const gateways = dev.links.gateways.map((url) => `${url}/moved`);
    assert.equal((await dev.player({ storage, gateways, WebSocket: Tapped })).me, ann.me);
    assert.deepEqual([sent.includes(own), sent.includes("signed-elsewhere")], [true, false]);
  });

  await t.test("a token function that has given nothing makes no guest", async (t) => {
    t.mock.method(console, "error", () => {});
    let asked = 0;
    assert.equal((await dev.player({ token: () => (++asked < 3 ? "" : ann.credential) })).me, ann.me);
  });

  await t.test("the console's data needs the admin token", async () => {
    await until("the first gateway is back", () =>
      fetch(`${site}/ready`).then(
        ({ ok }) => ok,
        () => false,
      ),
    );
    for (const [method, path] of [
      ["GET", "status"],
      ["GET", "zones/0/tables/player"],
      ["GET", "tables/player/rows/1"],
      ["POST", "zones/0/kill-writer"],
    ]) {
      for (const authorization of ["", "Bearer ", `Bearer ${adminToken}x`, `Bearer ${ann.credential}`]) {
        assert.equal(
          (await fetch(`${site}/console/api/${path}`, { method, headers: { authorization } })).status,
          401,
        );
      }
    }
  });

  await t.test("no path leads out of the page's folder", async () => {
    for (const path of [
      "/../config.toml",
      "/%2e%2e/config.toml",
      "/..%2fconfig.toml",
      `/${dev.folder}/zonedb-data/config.toml`,
    ]) {
      const [response] = await once(get({ host: "127.0.0.1", port: new URL(site).port, path }), "response");
      assert.equal(response.resume().statusCode, 404, path);
    }
  });

  await t.test("a gateway that dev did not start kills nothing", async (t) => {
    const args = [
      "gateway",
      "--threads",
      "1",
      "--listen",
      "127.0.0.1:0",
      "--join",
      setting("join = \\[\\s*"),
      "--secret",
      setting("secret = "),
      "--admin-token",
      adminToken,
    ];
    const gateway = spawn(ZONEDB, args, { stdio: ["ignore", "pipe", "ignore"] });
    t.after(() => gateway.kill("SIGKILL"));
    const [line] = await once(gateway.stdout, "data");
    const api = `http://${String(line).match(/ws:\/\/([^/\s]+)/)![1]}/console/api`;
    const headers = { authorization: `Bearer ${adminToken}` };
    assert.equal((await (await fetch(`${api}/status`, { headers })).json()).may_kill, false);
    assert.equal((await fetch(`${api}/zones/0/kill-writer`, { method: "POST", headers })).status, 403);
  });
});
