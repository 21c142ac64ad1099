// What the client and React's shared queries tell an application, against a server that the test plays.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";
import ts from "typescript";
import { type Options, Refusal } from "../src/index.js";
import { packArguments } from "../src/values.js";
import { Writer } from "../src/bytes.js";
import { address } from "../src/guest.js";
import { FakeServer, GUEST, receivedIn, scenes, welcomeWith } from "./fake.js";

const moduleOf = (source: string) => `data:text/javascript,${encodeURIComponent(source)}`;
const transpiled = (name: string) =>
  ts.transpileModule(readFileSync(`../react/src/${name}.ts`, "utf8"), {
    compilerOptions: { target: ts.ScriptTarget.ES2022, module: ts.ModuleKind.ES2022 },
  }).outputText;
// That file imports only types, so it runs without React.
const sharedQueries = moduleOf(transpiled("shared-queries"));
const react = await import(sharedQueries);

async function start(t: TestContext, options?: Options) {
  const server = new FakeServer();
  const db = await server.connect(options);
  t.after(() => db.close());
  const watch = (name: string, onChange = () => {}) => react.watch(db, name, {}, { onChange, onEvent() {} });
  const resultOf = (name: string) => react.resultOf(db, react.keyOf(name, {}));
  return { server, db, watch, resultOf };
}

test("a guest's renewed credential is stored", async (t) => {
  const stored = new Map<string, string>();
  const storage = { getItem: (key: string) => stored.get(key) ?? null, setItem: stored.set.bind(stored) };
  const server = new FakeServer();
  const db = await server.connect({ storage }, welcomeWith(GUEST));
  t.after(() => db.close());
  db.goOffline();
  db.goOnline();
  await server.accept(welcomeWith("guest.1.renewed"));
  assert.ok(stored.get("zonedb.guests")!.startsWith(`guest.1.renewed ${GUEST} `));
});

test("a credential that the first welcome replaces is told to a listener that is added after `connect`", async (t) => {
  const db = await new FakeServer().connect({ token: GUEST }, welcomeWith("guest.1.renewed"));
  t.after(() => db.close());
  const heard: string[] = [];
  db.on("credential", (credential) => heard.push(credential));
  await setTimeout(1);
  assert.deepEqual(heard, [`guest.1.renewed@earlier,${address("ws://fake")}`]);
});

test("arguments in a Map or a FormData are refused", async (t) => {
  const { db } = await start(t);
  for (const args of [new Map([["k", 1]]), new FormData()])
    assert.throws(() => db.subscribe("near", args), TypeError);
});

test("every listener hears the states in order, also if one of them changes the state", async (t) => {
  const { server, db } = await start(t);
  db.goOffline();
  const heard: string[] = [];
  db.on("state", (state) => state === "live" && db.goOffline());
  db.on("state", (state) => heard.push(state));
  db.goOnline();
  await server.accept(receivedIn(scenes[0])[0]);
  assert.deepEqual(heard, ["connecting", "live", "offline"]);
});

test("a table, a column and a parameter may be named like the members of every object", async (t) => {
  const { server, db } = await start(t);
  const near = db.schema.queries.find(({ name }) => name === "near")!;
  near.params[0].name = "valueOf";
  near.tables[0].name = "constructor";
  near.tables[0].columns.find(({ name }) => name === "hp")!.name = "__proto__";
  const live = db.subscribe("near", {});
  assert.equal(live.rows("constructor").size, 0);
  server.frame({ id: 1, fresh: true, key: 7 });
  db.restore(db.save());
  assert.deepEqual(live.sorted("constructor").map(Object.entries as any), [
    [
      ["id", 7],
      ["__proto__", 9],
    ],
  ]);
  assert.equal(live.rows("toString").size, 0);
});

test("React can find the queries at one frontier whenever any of them reports a change", async (t) => {
  const { server, watch, resultOf } = await start(t);
  const seen: string[] = [];
  const look = () => seen.push(["near", "mine"].map((name) => resultOf(name)?.rows.hero.length).join());
  ["near", "mine"].forEach((name) => watch(name, look));
  await setImmediate();
  server.frame({ id: 1, fresh: true }, { id: 2, fresh: true });
  await setImmediate();
  server.frame({ id: 1, fresh: false, key: 7 }, { id: 2, fresh: false, key: 7 });
  await setImmediate();
  assert.deepEqual(seen, ["0,0", "0,0", "1,1", "1,1"]);
});

test("React keeps apart arguments that JSON would not", () => {
  const at = (x: number) => Object.create({ x, y: 0 });
  const values = [null, NaN, Infinity, "null", 0, -0, [null], [NaN], {}, new Map(), at(1), at(2)];
  assert.equal(new Set(values.map((k) => react.keyOf("near", { k }))).size, values.length);
  assert.equal(react.keyOf("near", { a: 1, b: 2 }), react.keyOf("near", { b: 2, a: 1, c: undefined }));
});

test("React's result is loading while the client has none", async (t) => {
  const { server, db, watch, resultOf } = await start(t);
  ["near", "mine"].forEach((name) => watch(name));
  const statuses = async () => (await setImmediate(), ["near", "mine"].map((name) => resultOf(name)?.status));
  await setImmediate();
  server.frame({ id: 1, fresh: true, key: 7 }, { id: 2, fresh: true });
  assert.deepEqual(await statuses(), ["ready", "ready"]);
  const saved = db.save();
  db.restore();
  assert.deepEqual(await statuses(), ["loading", "loading"]);
  db.restore(saved);
  assert.deepEqual(await statuses(), ["ready", "ready"]);
});

test("React's result is loading after a restore of what was saved in another world", async (t) => {
  const { server, db, watch, resultOf } = await start(t);
  watch("near");
  await setImmediate();
  server.frame({ id: 1, fresh: true, key: 7 });
  const saved = db.save();
  db.restore({ ...saved, history: saved.history! + 1 });
  await setImmediate();
  assert.deepEqual([resultOf("near").status, resultOf("near").rows.hero], ["loading", []]);
});

test("React's result of a query that the game lacks has no rows in any table", async (t) => {
  const { db, watch, resultOf } = await start(t);
  assert.deepEqual(react.emptyResult(db, "gone").rows.hero, []);
  watch("gone");
  await setImmediate();
  assert.deepEqual([resultOf("gone").status, resultOf("gone").rows.hero], ["failed", []]);
});

// Bug plugs-16.
test("React asks again for a refused query after a change of player, a publish or a reconnect", async (t) => {
  const changes: ((server: FakeServer, db: any) => unknown)[] = [
    (_, db) => db.emit("caller", 2),
    (_, db) => db.emit("game", db.schema),
    (server, db) => (db.goOffline(), db.goOnline(), server.accept(receivedIn(scenes[0])[0])),
  ];
  for (const change of changes) {
    const { server, db, watch, resultOf } = await start(t);
    const subscribe = t.mock.method(db, "subscribe");
    subscribe.mock.mockImplementationOnce(() => {
      throw new Refusal("forbidden", "only for game masters");
    });
    watch("near");
    await setImmediate();
    assert.equal(resultOf("near").status, "failed");
    await change(server, db);
    await change(server, db);
    assert.equal(subscribe.mock.callCount(), 2);
    server.frame({ id: 1, fresh: true, key: 7 });
    await setImmediate();
    assert.equal(resultOf("near").status, "ready");
  }
});

// Bug reed-5.
test("React packs a query's arguments again if a publish has failed them, and only then", async (t) => {
  const { server, db, watch, resultOf } = await start(t);
  const fail = async (id: number) => {
    server.send(new Writer().varint(5).varint(id).varint(3).text("it does not fit").finish());
    await setImmediate();
  };
  watch("near");
  await setImmediate();
  db.goOffline();
  db.goOnline();
  await server.accept(receivedIn(scenes[0])[0]); // This brings a schema, as a publish does.
  await fail(1);
  assert.equal(resultOf("near").status, "loading");
  await fail(2);
  assert.deepEqual([resultOf("near").status, resultOf("near").error.code], ["failed", "bad_arguments"]);
});

// Bug reed-2.
test("a parameter that was never given may be removed", () => {
  const [radius, tier]: any = ["radius", "tier"].map((name, id) => ({
    id,
    name,
    type: { kind: "float" },
    absent: 1,
  }));
  const db = { schema: { queries: [{ name: "view", params: [radius, tier] }] } };
  const copy = react.copyOfArguments(db, "view", { radius: 30 });
  assert.deepEqual(packArguments("view", [radius], copy), packArguments("view", [radius], { radius: 30 }));
  assert.throws(() => packArguments("view", [radius], { tier: null }), /no argument `tier`/);
});

/** With this React, a call of the hook is a render, and returns what React would call in an effect. */
function hooksWithoutReact() {
  const fakeReact = moduleOf(`export const useCallback = (it) => it, useMemo = (make) => make(),
    useRef = () => ({}), useEffect = () => {}, useState = () => {}, useSyncExternalStore = (mount) => mount;`);
  const source = transpiled("index")
    .replace('"react"', JSON.stringify(fakeReact))
    .replace('"./shared-queries.js"', JSON.stringify(sharedQueries));
  return import(moduleOf(source));
}

test("`useQuery` subscribes with what its arguments held at the render", async () => {
  const { useQuery } = await hooksWithoutReact();
  const params: any = [
    { id: 0, name: "at", type: { kind: "point" } },
    { id: 1, name: "path", type: { kind: "list", item: { kind: "point" } } },
    { id: 2, name: "tag", type: { kind: "bytes" } },
  ];
  const packed: Uint8Array[] = [];
  const subscribe = (name: string, args: any) => (
    packed.push(packArguments(name, params, args)),
    { on() {} }
  );
  const db = { schema: { queries: [] }, subscribe, on() {} };
  class Vector {
    #x = 1;
    get x() {
      return this.#x;
    }
    get y() {
      return 2;
    }
    move = () => this.#x++;
  }
  const vector = Object.defineProperty(new Vector(), "move", { enumerable: false });
  const args = { at: vector, path: [{ x: 3, y: 4 }], tag: Buffer.of(5) };
  const expected = packArguments("view", params, args);
  const move = () => [vector.move(), args.path[0].x++, args.tag[0]++];
  const mount = useQuery(db, "view", args);
  move();
  mount(() => {});
  move();
  useQuery(db, "view", { at: { x: 1, y: 2 }, path: [{ x: 3, y: 4 }], tag: Uint8Array.of(5) })(() => {});
  // What the client refuses is still refused.
  useQuery(db, "view", { ...args, at: { x: 1, y: 2, z: 3 } })(() => {});
  await Promise.resolve();
  assert.deepEqual(packed, [expected]);
});

test("a variant's fields may be getters, as a struct's may", () => {
  const power = { id: 0, name: "power", type: { kind: "int", min: 0, max: 9 }, absent: 1 };
  const type = { kind: "enum", variants: [{ id: 0, name: "bolt", fields: [power] }] };
  const pack = (spell: object) => packArguments("cast", [{ id: 0, name: "spell", type }] as any, { spell });
  class Bolt {
    kind = "bolt";
    get power() {
      return 7;
    }
  }
  assert.deepEqual(pack(new Bolt()), pack({ kind: "bolt", power: 7 }));
  assert.throws(() => pack({ kind: "bolt", colour: 7 }), TypeError);
});

test("`useQuery` tells arguments apart by the objects and lists that their getters return", async () => {
  const { useQuery } = await hooksWithoutReact();
  const point = { id: 0, name: "at", type: { kind: "point" } };
  const struct = { kind: "struct", fields: [point] };
  const variants = [{ id: 0, name: "box", fields: [{ id: 0, name: "of", type: struct }] }];
  class Camera {
    #at;
    constructor(at: object) {
      this.#at = at;
    }
    get at() {
      return this.#at;
    }
    // No parameter has this name, and following it would never end.
    get mirror() {
      return new Camera(this.#at);
    }
  }
  const cases: [type: object, argsAt: (at: object) => any][] = [
    [point.type, (at) => new Camera(at)],
    [{ kind: "list", item: point.type }, (at) => new Camera([at])],
    [struct, (at) => ({ at: new Camera(at) })],
    [{ kind: "list", item: struct }, (at) => new Camera([new Camera(at)])],
    [{ kind: "enum", variants }, (at) => new Camera({ kind: "box", of: new Camera(at) })],
    [
      { kind: "enum", variants: [{ id: 0, name: "spot", fields: [point] }] },
      (at) => ({ at: Object.assign(new Camera(at), { kind: "spot" }) }),
    ],
  ];
  for (const [type, argsAt] of cases) {
    const params: any = [{ ...point, type }];
    const pack = (args: any) => packArguments("view", params, args);
    const packed: Uint8Array[] = [];
    const subscribe = (_: string, args: any) => (packed.push(pack(args)), { on() {} });
    const db = { schema: { queries: [{ name: "view", params, tables: [] }] }, subscribe };
    const places = [1, 2, 1].map((x) => ({ x, y: 0 }));
    const expected = places.slice(0, 2).map((at) => pack(argsAt(at)));
    for (const at of places) useQuery(db, "view", argsAt(at))(() => {});
    places[0].x = 3;
    await Promise.resolve();
    assert.deepEqual(packed, expected);
  }
});

test("React shows a result under its own table's name, though the news of a rename has come", async (t) => {
  const { server, watch, resultOf } = await start(t);
  watch("near");
  await setImmediate();
  server.frame({ id: 1, fresh: true, key: 1 });
  server.send(receivedIn(scenes.find(({ name }: any) => name.includes("old table's name")))[2]);
  await setImmediate();
  const { status, rows } = resultOf("near");
  assert.deepEqual([status, rows.hero.length], ["ready", 1]);
});

test("a subscription and a React query are told of each snapshot that replaces their result", async (t) => {
  const { server, db } = await start(t);
  const heard: string[] = [];
  db.subscribe("mine").on("replaced", () => heard.push("mine"));
  react.watch(db, "near", {}, { onChange() {}, onEvent() {}, onReplaced: () => heard.push("near") });
  await setImmediate();
  for (const ids of [[1, 2], [2], [1]]) server.frame(...ids.map((id) => ({ id, fresh: true })));
  await setImmediate();
  assert.deepEqual(heard, ["near", "mine"]);
});
