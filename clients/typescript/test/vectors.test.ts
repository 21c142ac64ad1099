// Replays what the Rust client did, and expects the same bytes, events and rows after every step.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import fc from "fast-check";
import type { Core as AnyCore } from "../src/core.js";
import type { Effect, Event } from "../src/events.js";
import type { Saved } from "../src/stream.js";

/** `builds.ts` runs this file again for each build that is shipped. */
const load = (name: string) => import(`${process.env.CLIENT_BUILD ?? "../src"}/${name}.js`);
const { Malformed, Reader }: typeof import("../src/bytes.js") = await load("bytes");
const { Core }: typeof import("../src/core.js") = await load("core");
const { DEFAULTS }: typeof import("../src/events.js") = await load("events");
const { Inflater }: typeof import("../src/inflater.js") = await load("inflater");
const { Encoder }: typeof import("../src/codec.js") = await load("codec");
const { sortRows }: typeof import("../src/order.js") = await load("order");
const { readSchema }: typeof import("../src/schema.js") = await load("schema");
const { packArguments }: typeof import("../src/values.js") = await load("values");

type Step = { do: [string, ...any[]]; effects: string[]; events: unknown[]; rows: object };
type Scene = {
  name: string;
  session: number;
  resend: boolean;
  gateways: number;
  attempts_at_once: number;
  steps: Step[];
};

const scenes: Scene[] = JSON.parse(readFileSync("../vectors.json", "utf8"));

/** The vectors have values as the JSON protocol has them. */
function asJson(value: unknown): unknown {
  const replace = (_: string, value: any) => {
    if (value instanceof Uint8Array) return Buffer.from(value).toString("base64");
    return value?.owner === undefined ? value : { table: "hero", key: value.owner };
  };
  return JSON.parse(JSON.stringify(value, replace));
}

/** A client chooses among equal addresses at random, so the vectors name them in the order in which it first dials them. */
const ADDRESSES = ["ws://first", "ws://second", "ws://third"];

const encoder = new Encoder();

function describeEffect(effect: Effect): string {
  if (effect.type === "send") return `send ${Buffer.from(encoder.encode(effect.message)).toString("hex")}`;
  return effect.type === "connect" ? `connect ${effect.socket} ${effect.url}` : `close ${effect.socket}`;
}

function describeEvent(event: Event): unknown[] {
  if (event.type === "answer") {
    const { answer, number } = event;
    return answer.outcome === "committed"
      ? ["committed", number, answer.shard, answer.position, answer.value]
      : [answer.outcome, number];
  }
  const { type, id, why, error, shards, place } = event as any;
  return [type, id, why?.replace("_", ""), error?.code, shards, place].filter((part) => part !== undefined);
}

/** The subscriptions that get events without a result. They are read from the frames, as docs/protocol.md says. */
const listeners = new WeakMap<AnyCore, Set<number>>();

function noteListeners(core: AnyCore): AnyCore {
  const ids = new Set<number>();
  const apply = core.stream.apply.bind(core.stream);
  core.stream.apply = (frame, schema) => {
    apply(frame, schema);
    if (frame.reset) ids.clear();
    frame.ended.forEach((id) => ids.delete(id));
    for (const { subscription, fresh } of frame.sections) {
      if (fresh) ids.delete(subscription);
      else if (frame.ended.includes(subscription)) ids.add(subscription);
    }
  };
  listeners.set(core, ids);
  return core;
}

function player({ session, resend, gateways, attempts_at_once }: Scene) {
  const create = () =>
    new Core({
      ...DEFAULTS,
      gateways: ADDRESSES.slice(0, gateways),
      random: () => 0,
      attemptsAtOnce: attempts_at_once,
      backoff: [0, 0],
      backoffLimit: 0,
      session,
      resend,
    });
  const start = () => noteListeners(create());
  let core = start();
  let now = 0;
  let saved: Saved;
  const inflater = new Inflater((message) => core.onBytes(now, message));
  const pack = (kind: "calls" | "queries", name: string, args: any) => {
    const { params } = core.world!.schema[kind].find((signature) => signature.name === name)!;
    return packArguments(name, params, args.y ? { ...args, y: Buffer.from(args.y, "base64") } : args);
  };
  const inputs: Record<string, (...args: any[]) => unknown> = {
    online: () => core.goOnline(now),
    offline: () => core.goOffline(),
    open: (socket = core.link.attempts.sockets) => core.onOpen(now, socket),
    closed: (socket = core.link.attempts.sockets) => core.onClosed(now, socket),
    delayed: (ms) => core.link.excuseDelay((now += ms)),
    save: () => (saved = core.stream.save()),
    restore: () => (core.goOffline(), core.stream.restore(saved)),
    discard: () => (core.goOffline(), core.stream.discard()),
    renewing: () => (core.link.renewsCredential = true),
    restart: () => (core = start()),
    credential: (credential) => core.setCredential(credential),
    keeps: (credential) => assert.equal(core.config.credential, credential),
    "awaiting credential": (isAwaiting) => core.link.setAwaitingCredential(now, isAwaiting),
    "bad call": (name, args) => assert.throws(() => pack("calls", name, args), TypeError),
    wait: (ms) => core.poll((now += ms)),
    call: (name, args) => core.call(now, name, pack("calls", name, args)),
    subscribe: (name, args) => core.subscribe(name, pack("queries", name, args)),
    sorted: (id, _query, keys) => {
      const [table] = core.stream.sortings(id, core.world!.schema);
      const rows = sortRows(core.stream.result(id)![table.name].values(), table);
      assert.deepEqual(
        rows.map((row) => row[table.keyName]),
        keys,
      );
    },
    unsubscribe: (id) => core.unsubscribe(id),
    receive: (hex) => (inflater.onMessage(new Uint8Array(Buffer.from(hex, "hex"))), inflater.backlog),
  };
  return { core, inputs, currentCore: () => core };
}

function rowsOf(core: AnyCore): Map<string, unknown> {
  const rows = new Map();
  for (const { id } of core.stream.token?.subscriptions ?? []) {
    const result = core.stream.result(id);
    assert.equal(
      result === undefined,
      listeners.get(core)!.has(id),
      `only a listener lacks its result: ${id}`,
    );
    for (const [table, byKey] of Object.entries(result ?? {})) {
      for (const [key, row] of byKey) rows.set(`${id} ${table} ${key}`, row);
    }
  }
  return rows;
}

for (const scene of scenes) {
  test(scene.name, async () => {
    const { currentCore, inputs } = player(scene);
    // What an application would hold if it knew only what its row listeners were told.
    const told = new Map<string, unknown>();
    for (const step of scene.steps) {
      const [input, ...args] = step.do;
      await inputs[input](...args);
      const core = currentCore();
      if (input === "restart") told.clear();
      const events = core.events.splice(0);
      const changes = events.flatMap((event) => ("changes" in event ? event.changes : []));
      const heard = changes.filter((it) => it.event).map((it) => [it.subscription, it.table, it.event]);
      for (const { subscription, table, key, old, row } of changes.filter((it) => !it.event)) {
        const name = `${subscription} ${table} ${key}`;
        assert.deepEqual(told.get(name), old);
        if (row) told.set(name, row);
        else told.delete(name);
      }
      assert.deepEqual(told, rowsOf(core));
      const outcome = {
        do: step.do,
        effects: core.effects.splice(0).map(describeEffect),
        events: events.filter(({ type }) => type !== "changes" && type !== "frame").map(describeEvent),
        rows: Object.fromEntries(told),
        heard: heard.length > 0 ? heard : undefined,
      };
      assert.deepEqual(asJson(outcome), step);
    }
  });
}

test("a message that is cut short anywhere is a violation, and no crash", () => {
  for (const scene of scenes.slice(0, 3)) {
    scene.steps.forEach(({ do: [input, hex] }, index) => {
      for (let length = 0; input === "receive" && length < hex.length; length += 2) {
        const { core, inputs } = player(scene);
        for (const step of scene.steps.slice(0, index)) inputs[step.do[0]](...step.do.slice(1));
        core.events.length = 0;
        inputs.receive(hex.slice(0, length));
        assert.equal(core.events[0].type, "violation");
      }
    });
  }
});

// It takes a fixed sample, unless FUZZ_SECONDS asks for a random search of that length.
test("no damage to a scene's messages causes a crash", async () => {
  const inserted = fc.array(fc.oneof(fc.nat(255), fc.nat(12), fc.constant(255)), { maxLength: 10 });
  const edit = fc.record({ message: fc.nat(), at: fc.nat(), removed: fc.nat(2), inserted });
  const replacement = edit.map((it) => ({ ...it, removed: 1, inserted: it.inserted.slice(0, 1) }));
  const damage = fc.noBias(fc.array(fc.oneof(edit, replacement), { minLength: 1, maxLength: 3 }));
  const survives = fc.asyncProperty(fc.nat(scenes.length - 1), damage, async (index, edits) => {
    const steps = scenes[index].steps.map((step): Step["do"] => [...step.do]);
    const messages = steps.filter(([input]) => input === "receive");
    for (const { message, at, removed, inserted } of messages.length > 0 ? edits : []) {
      const step = messages[message % messages.length];
      const start = 2 * (at % (step[1].length / 2 + 1));
      step[1] =
        step[1].slice(0, start) + Buffer.from(inserted).toString("hex") + step[1].slice(start + 2 * removed);
    }
    const { inputs } = player(scenes[index]);
    for (const [input, ...args] of steps) {
      try {
        await inputs[input](...args);
      } catch (error) {
        // These steps rely on the game and the rows that the undamaged scene has.
        if (!["call", "bad call", "subscribe", "sorted", "keeps"].includes(input)) throw error;
      }
    }
  });
  const ms = 1000 * Number(process.env.FUZZ_SECONDS ?? 0);
  const numRuns = process.env.CLIENT_BUILD ? 50 : 1000;
  await fc.assert(survives, ms ? { numRuns: Infinity, interruptAfterTimeLimit: ms } : { numRuns, seed: 1 });
});

test("a schema that nests without end, or has an impossible id, is malformed", () => {
  const [toColumnType, toSelect] = ["01000000010000", "000001000001"];
  const endless = (hex: string) => hex.repeat(100_000);
  for (const hex of [
    toColumnType + endless("08"), // Lists.
    toColumnType + endless("0a00010000010000"), // Enums.
    toSelect + "0001" + endless("0300"), // Columns of rows that columns name.
    toSelect + "0000" + endless("04"), // Orders.
    toSelect + "010701",
    "0100000001ff0000000000000000", // A column with the id 255.
  ]) {
    assert.throws(() => readSchema(new Reader(Buffer.from(hex, "hex"))), Malformed);
  }
});

test("a call waits while 1,024 before it may need their answers remembered", () => {
  const { core, inputs } = player(scenes[0]);
  for (const step of scenes[0].steps.slice(0, 3)) inputs[step.do[0]](...step.do.slice(1));
  const sent = () =>
    core.effects.splice(0).filter((effect) => effect.type === "send" && effect.message.type === "call")
      .length;
  const answerUnknown = (number: number) => inputs.receive(`010${number}03`);
  for (let count = 0; count < 1030; count++) inputs.call("ping", {});
  assert.equal(sent(), 1024);
  answerUnknown(2);
  assert.equal(sent(), 0);
  answerUnknown(1);
  assert.equal(sent(), 2);
});

test("an unanswered call to one row does not hold up any number of calls to another", () => {
  const { core, inputs } = player(scenes[0]);
  for (const step of scenes[0].steps.slice(0, 3)) inputs[step.do[0]](...step.do.slice(1));
  inputs.call("poke", { who: 9 });
  for (let count = 0; count < 1024; count++) inputs.call("ping", {});
  inputs.call("poke", { who: 9 });
  assert.equal(core.effects.filter((it) => it.type === "send" && it.message.type === "call").length, 1026);
});

// JSON vectors cannot hold such a string for Rust, whose strings never have one.
test("half of a surrogate pair is refused, and not replaced in silence", () => {
  const { core, inputs } = player(scenes[0]);
  for (const step of scenes[0].steps.slice(0, 3)) inputs[step.do[0]](...step.do.slice(1));
  assert.throws(() => inputs.call("poke", { who: 9, note: "🦀".slice(0, 1) }), TypeError);
  inputs.call("poke", { who: 9, note: "🦀" });
  assert.equal(core.calls.unanswered.size, 1);
});
