// Every way in which a guest's credential can travel, against real gateways.
//
// A made-up host that leads to a gateway is what a load balancer and a stranger's relay both are to the client and the world.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, statSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket, { WebSocketServer } from "ws";
import { Writer } from "../src/bytes.js";
import { Guest } from "../src/guest.js";
import { withGuest } from "../src/guests.js";
import type { GuestStorage, Options, Refusal } from "../src/index.js";
import { Dev, until, ZONEDB } from "./dev.js";

const LISTED = ["ws://home", "ws://new", "ws://front", "ws://host/ours", "ws://elsewhere"];
/** These answer every hello with a redirect. */
const REDIRECTS: Record<string, string> = {
  "ws://front": "ws://edge",
  "ws://lure": "ws://home",
  "ws://host/theirs": "ws://host/ours/../theirs/relay",
};

/** The player is the guest that it was, is a new one after a warning, is a new one in another world, or is refused. */
type Outcome = "same" | "new" | "abroad" | "forbidden";
/** What happens, where the guest was given, where the client then connects, and the outcome without and with `guest-url`. */
type Way = [name: string, from: string, to: string, byDefault: Outcome, ifListed: Outcome];

const WAYS: Way[] = [
  ["the address that gave it", "home", "home", "same", "same"],
  ["another spelling of that", "home", "HOME:80/?v=2", "same", "same"],
  ["another of the first list", "home new", "new", "same", "same"],
  ["a later list with one of the first", "dead", "dead new", "same", "same"],
  ["a redirect from its home, as in rebalancing", "front", "front", "same", "same"],
  ["another of the world's gateways", "gateway", "sibling", "same", "forbidden"],
  ["the world's new address", "home", "new", "forbidden", "same"],
  ["a stranger's relay", "home", "relay", "forbidden", "forbidden"],
  ["a relay beside its home's path", "host/ours", "host/theirs/relay", "forbidden", "forbidden"],
  ["a relay beneath its home's path", "host/ours", "host/ours/relay", "forbidden", "forbidden"],
  ["a stranger's redirect to a path with dots", "host/ours", "host/theirs", "forbidden", "forbidden"],
  ["a stranger's redirect to its home", "home", "lure", "forbidden", "forbidden"],
  ["the world, if a relay gave it", "relay", "home", "forbidden", "new"],
  ["the world, if a stranger's redirect led there", "lure", "home", "forbidden", "new"],
  ["another world", "home", "elsewhere", "abroad", "abroad"],
  ["another world at its own address", "elsewhere", "elsewhere/?replaced", "new", "new"],
  ["any address, if an earlier client stored it", "earlier", "new", "same", "same"],
  ["a relay, if an earlier client stored it", "earlier", "relay", "same", "forbidden"],
  ["a redirect, if an earlier client stored it", "earlier", "front", "same", "same"],
  [
    "an address that shares its secret, once that guest has been proved",
    "earlier, realm",
    "gateway",
    "same",
    "same",
  ],
  ["a relay, once that guest has been proved", "earlier, home", "relay", "forbidden", "forbidden"],
];

/** All that a client has sent, and who it was or why it was refused. */
type Visit = { sent: string; me?: number; credential?: string; refusal?: string };

function memory(delayMs?: number): GuestStorage & { items: Map<string, string> } {
  const items = new Map<string, string>();
  const give = <T>(act: () => T) => (delayMs ? sleep(delayMs).then(act) : act());
  return {
    items,
    getItem: (key) => give(() => items.get(key)),
    setItem: (key, text) => give(() => items.set(key, text)),
  };
}

const addressAt = (dev: Dev, offset: number) => `127.0.0.1:${Number(new URL(dev.links.open).port) + offset}`;
const listing = (urls: string[]) => urls.flatMap((url) => ["--guest-url", url]);

/** Adds a gateway that sends no client elsewhere, on one of the last two of the cluster's ten ports. */
async function addGateway(t: TestContext, dev: Dev, offset: number, flags: string[]) {
  const address = addressAt(dev, offset);
  const own = [
    "gateway",
    "--config",
    "zonedb-data/config.toml",
    "--listen",
    address,
    "--threads",
    "1",
    "--steer",
    "off",
  ];
  const gateway = spawn(ZONEDB, [...own, ...flags], { cwd: dev.folder, stdio: "ignore" });
  t.after(() => gateway.kill("SIGKILL"));
  await until(
    "the gateway is ready",
    async () => (await fetch(`http://${address}/ready`).catch(() => {}))?.ok,
  );
  return { url: `ws://${address}`, process: gateway };
}

test("a guest's credential", async (t) => {
  const [dev, other] = await Promise.all([new Dev(t).start(), new Dev(t).start()]);
  const everyUrl = listing([...LISTED, `ws://${addressAt(dev, 9)}`]);
  const complete = [...everyUrl, "--guest-url-is-complete"];
  const added = await Promise.all([addGateway(t, dev, 8, []), addGateway(t, dev, 9, complete)]);
  const gateways = added.map(({ url }) => url);
  const redirector = new WebSocketServer({ host: "127.0.0.1", port: 0 }).on("connection", (socket, { url }) =>
    socket.once("message", () => socket.send(new Writer().varint(7).text(url!.slice(2)).finish())),
  );
  t.after(() => redirector.close());
  await once(redirector, "listening");
  const warn = t.mock.method(console, "warn", () => {});
  t.mock.method(console, "error", () => {});

  async function visit(gateway: string, hosts: string, options: Options, isDeadUp = false): Promise<Visit> {
    let sent = "";
    const route = (url: string) => {
      if (REDIRECTS[url])
        return `ws://127.0.0.1:${(redirector.address() as AddressInfo).port}/?${REDIRECTS[url]}`;
      if (url === "ws://dead" && !isDeadUp) throw new Error("no such host");
      return url === "ws://elsewhere" ? other.links.gateways[0] : gateway;
    };
    class Routed extends WebSocket {
      constructor(url: string, protocols: string[]) {
        super(route(url), protocols);
      }
      override send(bytes: Uint8Array) {
        sent += Buffer.from(bytes).toString("latin1");
        super.send(bytes);
      }
    }
    const own: Record<string, string> = { gateway, sibling: dev.links.gateways[0] };
    const urls = hosts.split(" ").map((host) => own[host] ?? `ws://${host}`);
    const db = await dev.player({ gateways: urls, WebSocket: Routed, ...options }).catch((it: Refusal) => it);
    if (!(db instanceof Error)) db.close();
    return {
      sent,
      ...(db instanceof Error ? { refusal: db.code } : { me: db.me, credential: db.credential }),
    };
  }

  /** Clients up to release 0.5 have stored credentials alone, with spaces between them. */
  async function giveGuest(gateway: string, from: string, storage: ReturnType<typeof memory>) {
    const [, isEarlier, hosts] = from.match(/^(earlier)?(?:, )?(.*)$/)!;
    if (!isEarlier) return visit(gateway, hosts, { storage }, true);
    const first = await visit(gateway, "home", { storage: null });
    first.credential = first.credential!.split("@")[0];
    storage.items.set("zonedb.guests", `guest.3.of-another-world ${first.credential}`);
    // The gateway without a list stands for another realm, whose URL the other does not know.
    return hosts ? visit(hosts === "realm" ? gateways[0] : gateway, hosts, { storage }) : first;
  }

  async function tryEveryWay(gateway: string, setting: string, outcomeOf: (way: Way) => Outcome) {
    for (const way of WAYS)
      await t.test(`${way[0]}, ${setting}: ${outcomeOf(way)}`, async () => {
        const [[, from, to], storage, expected] = [way, memory(), outcomeOf(way)];
        const given = await giveGuest(gateway, from, storage);
        const secret = given.credential!.split(/[.@]/)[2];
        const isRefused = {
          same: undefined,
          forbidden: "forbidden",
          new: "unauthorized",
          abroad: "unauthorized",
        };
        const byToken = await visit(gateway, to, { token: given.credential });
        assert.deepEqual(
          [byToken.refusal, byToken.sent.includes(secret)],
          [isRefused[expected], expected === "same"],
        );

        warn.mock.resetCalls();
        const { me, refusal, sent } = await visit(gateway, to, { storage });
        const outcome = refusal ?? (me === given.me ? "same" : warn.mock.callCount() ? "new" : "abroad");
        assert.deepEqual([outcome, sent.includes(secret)], [expected, expected === "same"]);
        assert.equal((await visit(gateway, to, { storage })).me, me);
        assert.ok(storage.items.get("zonedb.guests")!.includes(secret), "the guest is still stored");
      });
  }

  // A gateway may serve before it is on the map, and only the map names it to the others.
  const { credential: token } = await visit(gateways[0], "gateway", { storage: null });
  await until(
    "the gateways know each other",
    async () => (await visit(gateways[0], "sibling", { token })).me,
  );
  await tryEveryWay(gateways[0], "without guest-url", (way) => way[3]);
  await tryEveryWay(gateways[1], "with guest-url", (way) => way[4]);

  // Other gateways take the place of the second for a while. They are not told that their lists are complete, so they
  // disown nobody. One whose list lacks its own URL proves nothing at that URL.
  const replaceSecond = async (flags: string[]) => {
    added[1].process.kill("SIGKILL");
    await once(added[1].process, "exit");
    added[1] = await addGateway(t, dev, 9, flags);
  };
  await replaceSecond(listing(LISTED));
  await tryEveryWay(gateways[1], "with only public URLs", ([, from, to, , listed]) =>
    to === "gateway" || (listed === "new" && from !== "elsewhere") ? "forbidden" : listed,
  );
  await replaceSecond(everyUrl);
  await tryEveryWay(gateways[1], "with a list that may lack some", ([, from, , , listed]) =>
    listed === "new" && from !== "elsewhere" ? "forbidden" : listed,
  );
  await replaceSecond(complete);

  await t.test(
    "an application decides whether a guest is replaced, and the first returns once it may",
    async () => {
      const storage = memory();
      const { me } = await visit(gateways[0], "home", { storage });
      const abroad = await visit(gateways[0], "new", { storage, mayReplaceGuest: async () => true });
      assert.ok(abroad.me && abroad.me !== me);
      assert.equal((await visit(gateways[1], "new", { storage })).me, me);
      const disowned = { storage: memory() };
      await visit(gateways[1], "relay", disowned);
      assert.equal(
        (await visit(gateways[1], "home", { ...disowned, mayReplaceGuest: () => false })).refusal,
        "unauthorized",
      );
    },
  );

  await t.test("clients that wrap one slow store anew and connect together are one guest", async () => {
    const store = memory(20);
    const visits = [1, 2, 3].map(() => visit(gateways[0], "home", { storage: { ...store } }));
    const players = (await Promise.all(visits)).map(({ me }) => me);
    assert.deepEqual(players, Array(3).fill((await visit(gateways[0], "home", { storage: store })).me));
  });

  await t.test("a new guest that waits for one world holds up no other", async () => {
    const storage = memory(1);
    const sockets: { onopen(): void; onmessage(event: { data: Uint8Array }): void }[] = [];
    class Full {
      onopen = () => {};
      onmessage = () => {};
      constructor() {
        sockets.push(this);
      }
      send() {}
      close() {}
    }
    const waiting = dev.player({ storage, WebSocket: Full, connectLimit: 1e9, attemptsAtOnce: 1 });
    const socket = await until("the client dials", () => sockets[0]);
    socket.onopen();
    socket.onmessage({ data: new Writer().varint(11).varint(1).finish() }); // `Queued`.
    let me: number | undefined;
    void visit(gateways[0], "home", { storage }).then((it) => (me = it.me));
    await until("the other world has welcomed its guest", () => me).finally(() =>
      socket.onmessage({ data: new Writer().varint(8).varint(0).text("go away").finish() }),
    );
    await assert.rejects(waiting, /go away/);
  });

  await t.test("a full storage does not lock out the guest that an earlier client has stored", async () => {
    const storage = memory();
    const { me } = await giveGuest(gateways[0], "earlier", storage);
    storage.setItem = () => assert.fail("the storage is full");
    assert.equal((await visit(gateways[0], "home", { storage })).me, me);
  });
});

// The bug k-guest-not-kept.
test("in Node, a guest that was made unasked can be played again", async (t) => {
  const dev = await new Dev(t).start();
  const { env } = process;
  process.env = { ...env, XDG_DATA_HOME: dev.folder };
  t.after(() => (process.env = env));
  const [first, , second] = [await dev.player(), await dev.player({ storage: null }), await dev.player()];
  const file = `${dev.folder}/zonedb/unasked-guests`;
  const lines = readFileSync(file, "utf8").trim().split("\n");
  const again = await Promise.all(lines.map((line) => dev.player({ token: line.split(" ")[2] })));
  assert.deepEqual([again.map(({ me }) => me), statSync(file).mode & 0o777], [[first.me, second.me], 0o600]);
  assert.notEqual(first.me, second.me);
});

// The bug latch-4.
test("a gateway that has gone costs none of its guests", async (t) => {
  const dev = await new Dev(t).start();
  const flags = listing(["ws://public"]);
  const gone = await addGateway(t, dev, 8, flags);
  const isOnMap = () =>
    JSON.parse(dev.run("status", "--json")).gateways.some(({ url }: { url: string }) => url === gone.url);
  await until("the first gateway is on the map", isOnMap);
  const other = await addGateway(t, dev, 9, flags);
  class Routed extends WebSocket {
    constructor(url: string, protocols: string[]) {
      super(url === "ws://public" ? other.url : url, protocols);
    }
  }
  const visit = async (url: string, storage: GuestStorage) => {
    const db = await dev.player({ gateways: [url], storage, WebSocket: Routed });
    db.close();
    return db.me;
  };
  const [early, late] = [memory(), memory()];
  const players = [await visit(gone.url, early), await visit(gone.url, late)];
  const stop = ({ process }: typeof gone) => (process.kill("SIGTERM"), once(process, "exit"));
  await stop(gone);
  await until("the first gateway has left the map", () => !isOnMap());
  assert.equal(await visit("ws://public", early), players[0]);

  // A gateway that has started since cannot tell that home from a stranger's.
  await stop(other);
  await addGateway(t, dev, 9, flags);
  await assert.rejects(visit("ws://public", late), { code: "forbidden" });
  await addGateway(t, dev, 8, flags);
  const welcomed = () => visit("ws://public", late).catch((why) => assert.equal(why.code, "forbidden"));
  assert.equal(await until("the guest's home is known again", welcomed), players[1]);
});

for (const { name, before, offered, welcomed, after } of JSON.parse(readFileSync("../guests.json", "utf8")))
  test(name, () =>
    assert.equal(withGuest(before, Guest.parse(welcomed)!, Guest.parse(offered ?? "")), after),
  );
