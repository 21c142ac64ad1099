// Which guest a tab of real Chromium is, when the page gives `connect` no options.

import assert from "node:assert/strict";
import { readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { Dev, until } from "./dev.js";

/** In a tab: the page's `connect`, and the last client that it made. */
// eslint-disable-next-line @typescript-eslint/no-explicit-any -- The bindings exist only in the browser.
declare const connect: (options?: object) => Promise<any>, db: any;

test("in a browser", async (t) => {
  const dev = await new Dev(t).start();
  const open = async () => {
    const tab = await dev.tab(dev.links.open);
    // The example has a player of its own in each tab.
    await tab.evaluate(`import("/main.js").then(({ db }) => (db.close(), sessionStorage.clear()))`);
    await tab.evaluate(`import("/bindings.js").then(({ connect }) => void (window.connect = connect))`);
    return tab;
  };
  const play = (tab: Page) => tab.evaluate(async () => Object.assign(window, { db: await connect() }).db.me);
  const inNewBrowser = (name: string, body: (tab: Page) => Promise<void>) =>
    t.test(name, async () => {
      const tab = await open();
      await tab.evaluate(() => localStorage.clear());
      await body(tab);
      await Promise.all(
        tab
          .context()
          .pages()
          .map((page) => page.close()),
      );
    });
  /** What a client of commit 23e19fe7 left in its tab. */
  const storeForTab = (tab: Page, credential: string) =>
    tab.evaluate(
      (it) => ["zonedb.guest", "zonedb.guests"].forEach((key) => sessionStorage.setItem(key, it)),
      credential.split("@")[0],
    );
  const isShared = (tab: Page) =>
    until("the tab sees the guest", () => tab.evaluate(() => localStorage.length));

  await inNewBrowser("a guest outlasts its tab", async (tab) => {
    const me = await play(tab);
    await tab.close();
    assert.equal(await play(await open()), me);
  });

  await inNewBrowser("two tabs play one guest, and each sees the other's calls", async (first) => {
    const me = await play(first);
    const tabs = [first, await open()];
    await isShared(tabs[1]);
    assert.equal(await play(tabs[1]), me);
    await first.evaluate(() => db.call("join"));
    for (const tab of tabs) await tab.evaluate(() => void (db.view = db.subscribe("view", { radius: 50 })));
    for (const [index, x] of [100, 101].entries()) {
      await tabs[index].evaluate((x) => db.call("move", { to: { x, y: 116 } }), x);
      await tabs[1 - index].waitForFunction((x) => db.view.rows("player").get(db.me)?.at.x === x, x);
    }
    for (const tab of tabs) assert.equal(await tab.evaluate(() => db.state), "live");
  });

  await inNewBrowser("clients that connect together for the first time are one guest", async (tab) => {
    const keys = await tab.evaluate(async () =>
      (await Promise.all([connect(), connect(), connect()])).map((it) => it.me),
    );
    assert.deepEqual(keys, Array(3).fill(await play(tab)));
  });

  await inNewBrowser("tabs that connect together for the first time are one guest", async (first) => {
    const tabs = [first, await open(), await open(), await open()];
    for (let round = 0; round < 5; round++) {
      await first.evaluate(() => localStorage.clear());
      for (const tab of tabs) await tab.waitForFunction(() => localStorage.length === 0);
      const keys = await Promise.all(tabs.map(play));
      assert.deepEqual(keys, Array(tabs.length).fill(keys[0]));
      for (const tab of tabs) await tab.evaluate(() => db.close());
    }
  });

  await inNewBrowser(
    "each tab keeps the guest that an earlier client stored, and the first outlasts its tab",
    async (first) => {
      const [ann, bob, second] = [await dev.player(), await dev.player(), await open()];
      await storeForTab(first, ann.credential);
      await storeForTab(second, bob.credential);
      assert.equal(await play(first), ann.me);
      await isShared(second);
      assert.deepEqual([await play(second), await play(second), await play(first)], [bob.me, bob.me, ann.me]);
      await Promise.all([first.close(), second.close()]);
      assert.equal(await play(await open()), ann.me);
    },
  );

  await inNewBrowser("a guest that cannot be kept is an error, unless it need not be", async (tab) => {
    await tab.evaluate(() => {
      for (let size = 1 << 22, key = 0; size > 0;)
        try {
          localStorage.setItem(String(key++), "x".repeat(size));
        } catch {
          size >>= 1;
        }
    });
    await assert.rejects(play(tab), /cannot keep this guest: QuotaExceededError/);
    assert.equal(await tab.evaluate(async () => (await connect({ storage: null })).state), "live");
  });

  await inNewBrowser("a worker keeps its guest, and finds its gateways", async (tab) => {
    const source = `import { connect } from "/zonedb/index.js";
      Promise.all([connect(), connect()]).then((all) => postMessage(all.map((db) => db.me)), (error) => postMessage(String(error)));`;
    const index = readdirSync(dev.folder, { recursive: true, encoding: "utf8" }).find((it) =>
      it.endsWith("index.html"),
    );
    writeFileSync(join(dev.folder, index!, "../worker.js"), source);
    const inWorker = () =>
      tab.evaluate(() => {
        const worker = new Worker("/worker.js", { type: "module" });
        return new Promise(
          (resolve) => (worker.onmessage = ({ data }) => (worker.terminate(), resolve(data))),
        );
      });
    const [me, other] = (await inWorker()) as number[];
    assert.deepEqual([typeof me, other, await inWorker()], ["number", me, [me, me]]);
  });

  await inNewBrowser("a blocked storage is an error that says what to do", async (tab) => {
    await tab.evaluate(
      `void Object.defineProperty(window, "localStorage", { get() { throw new DOMException("denied", "SecurityError") } })`,
    );
    await assert.rejects(play(tab), /cannot keep this guest: SecurityError.*storage: null/);
  });
  assert.deepEqual(dev.pageErrors, []);
});
