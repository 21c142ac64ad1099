// One seed's publishes, loads and calls, made both on real processes and on the model.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { CallError, type Client } from "../../src/index.js";
import { type Dev, until, ZONEDB } from "../dev.js";
import { Author, Dice } from "./author.js";
import { COUNTERS, SLOTS, sourceOf, valueFor, type Values, type Version } from "./game.js";
import { Model } from "./model.js";
import { Watcher } from "./watcher.js";

/** A line of an export, with whatever else it says beside these. */
interface Line {
  table: string;
  row: Values;
}

interface Export {
  slot: number;
  lines: Line[];
  publishes: number;
  applied: string[];
  lineage: Map<string, number>;
}

const valuesOf = (row: Values): Values =>
  Object.fromEntries(Object.entries(row).filter(([name]) => name !== "id" && !COUNTERS.includes(name)));

export class Run {
  /** What has been done, for the report of a failure. */
  readonly story: string[] = [];
  private readonly author: Author;
  /** For rows and queries, so that the versions do not depend on which loads are accepted. */
  private readonly dice: Dice;
  private readonly models = SLOTS.map(() => new Model());
  private readonly versions: Version[] = [];
  private readonly exports: Export[] = [];
  private watchers: Watcher[] = [];
  private client!: Client;

  constructor(
    private readonly dev: Dev,
    seed: number,
    /** Counts the kinds of things that have happened. */
    private readonly counts: Map<string, number>,
  ) {
    this.author = new Author(seed);
    this.dice = new Dice(~seed);
  }

  async play(steps: number): Promise<void> {
    const first = SLOTS.map((slot) => this.author.newTable(slot));
    this.write("index.ts", sourceOf(first, [1, 1], 1));
    await this.dev.start("--zones", "2x2");
    this.client = await this.dev.player();
    await this.follow(first);
    for (let step = 0; step < steps; step++) {
      await this.publish(this.choose());
      if (this.exports.length) await this.loadAgain(this.author.pick(this.exports.slice(-6)));
      if (this.faults().length && this.author.below(3)) await this.correct();
      if (!this.faults().length && this.author.below(3)) await this.compare();
    }
    if (this.faults().length) await this.correct();
    await this.countTimersAndMessages();
    await this.compare();
    assert.doesNotMatch(this.dev.output, /a dropped row has run a handler/);
  }

  private choose(): Version {
    const { author } = this;
    const recent = this.versions.slice(-4, -1);
    const earlier = recent.length && author.below(5) < 2 ? author.pick(recent) : undefined;
    if (earlier) this.count("a rollback");
    return this.models.map((model, slot) => {
      // The model's rows have had a faulty migration already, so it stays until it is corrected.
      if (this.faults(model).length) {
        const next = author.edit(slot, model);
        return {
          ...next,
          migrations: structuredClone([...model.table!.migrations, ...model.newMigrations(next)]),
        };
      }
      if (earlier) return earlier[slot] && author.revive(earlier[slot], model);
      if (!model.table) return author.newTable(slot);
      if (!author.below(10)) return undefined;
      const next = author.edit(slot, model);
      for (const it of model.newMigrations(next))
        if (!author.below(3)) it.throwsFor = author.pick([...model.rows.keys()]);
      return next;
    });
  }

  /** Checks that each of the consents is needed, and then publishes with them. */
  private async publish(version: Version): Promise<void> {
    const verdicts = this.models.map((model, slot) => model.judge(version[slot]));
    const [drop, spent] = [verdicts.flatMap((it) => it.drop), verdicts.flatMap((it) => it.spent)];
    const lives = this.models.map((model) => model.life + (model.table ? 0 : 1));
    this.write("next.ts", sourceOf(version, lives, this.versions.length + 1));
    this.story.push(JSON.stringify(version));
    const flags = [...drop.map((it) => `--drop=${it}`), ...spent.map((it) => `--spent=${it}`)];
    flags.push(...verdicts.flatMap((it) => it.replacing).map((it) => `--new-migrations=${it}`));
    if (flags.length) {
      const missing = this.author.pick(flags);
      const refusal = await this.cli("publish", "next.ts", ...flags.filter((it) => it !== missing));
      assert(
        refusal?.includes(missing.split("=")[0]),
        `a publish without ${missing}: ${refusal ?? "accepted"}`,
      );
    }
    if (spent.length && !this.faults().length && this.author.below(2)) {
      const name = this.author.pick(spent);
      const slot = verdicts.findIndex((it) => it.spent.includes(name));
      version[slot]!.migrations.find((it) => it.name === name)!.name = this.author.migrationName();
      this.author.mend(version[slot]!, this.models[slot]);
      this.count("a spent migration under a new name");
      return this.publish(version);
    }
    if (spent.length) this.count("a spent migration under its old name");
    this.stopWatchers((it) => !version[this.models.indexOf(it.model)]);
    await until("no row needs a migration that is removed", async () => {
      const refusal = await this.cli("publish", "next.ts", ...flags);
      assert(!refusal || refusal.includes("may still need the migration"), refusal);
      return !refusal;
    });
    await this.follow(version);
  }

  /** Takes the model to a version that has just been published, and uses its tables at once. */
  private async follow(version: Version): Promise<void> {
    this.versions.push(version);
    // The gateway may not have heard of the publish yet, so these may begin with the rows from before it.
    this.watch(
      this.dice.pick(["high", "top"] as const),
      SLOTS.filter((slot) => version[slot]),
    );
    for (const [slot, model] of this.models.entries()) {
      const next = version[slot];
      if (next && !model.table && model.life) this.count("a table that returns");
      if (next?.was || next?.columns.some((it) => it.was)) this.count("a rename");
      if (next && model.retyped(next).length) this.count("a retyped column");
      model.publish(next);
    }
    this.noteModel();
    await this.hearOfGame();
    for (const query of ["high", "top"] as const) this.watch(query);
    // A new guest stays within the limits on subscriptions. It calls every row, so its snapshots have all writes (S5).
    this.client = await this.dev.player();
    await this.hearOfGame();
    for (const [slot, model] of this.models.entries()) {
      if (!model.table) continue;
      if (!model.rows.size) {
        const line = () => ({ table: model.table!.name, row: this.someValues(model) });
        assert.equal(await this.load(slot, Array.from({ length: 6 }, line)), undefined);
      }
      const visit = (key: number) => {
        const put = this.put(slot, key, this.dice.below(4) ? {} : this.someValues(model));
        return this.faults(model).some((it) => it.throwsFor === key) ? assert.rejects(put, /migrat/) : put;
      };
      await Promise.all([...model.rows.keys()].map(visit));
    }
    this.stopWatchers(() => !this.dice.below(5));
  }

  /** Publishes the faulty migrations again without their faults. Until then they cannot be removed. */
  private async correct(): Promise<void> {
    this.count("a migration that throws");
    const version = this.models.map((model) => model.table && this.author.revive(model.table, model));
    const lives = this.models.map((model) => model.life);
    this.write(
      "next.ts",
      sourceOf(
        version.map((it) => it && { ...it, migrations: [] }),
        lives,
        0,
      ),
    );
    assert.match((await this.cli("publish", "next.ts")) ?? "accepted", /may still need the migration/);
    await this.publish(version);
  }

  /** Loads two of an earlier export's rows under new keys. They are refused, or else mean what they meant. */
  private async loadAgain({ slot, lines, publishes, applied, lineage }: Export): Promise<void> {
    const model = this.models[slot];
    if (!model.table) return;
    const hasMoved = ([name, column]: [string, number]) =>
      model.lineage.get(name) !== column && [...model.lineage.values()].includes(column);
    const isOutdated = String(applied) !== String(model.applied()) || [...lineage].some(hasMoved);
    const refusal = await this.load(slot, lines.slice(0, 2));
    assert(refusal || !isOutdated, "rows were loaded that lack a migration or a rename");
    assert(!refusal || publishes < this.versions.length, refusal);
    this.count(refusal ? "an older export that is refused" : "an older export that is loaded");
  }

  /** Loads an even number of rows and starts their timers, or returns the refusal. */
  private async load(slot: number, lines: Line[]): Promise<string | undefined> {
    const model = this.models[slot];
    const at = () => ({ x: this.dice.pick([32, 96]), y: this.dice.pick([32, 96]) });
    // A table that returns has its predecessor's keys.
    const firstKey = 2 + model.rows.size;
    const rows = lines.map((line, index) => ({ line, id: firstKey + index, values: valuesOf(line.row) }));
    const text = rows.map(({ line, id, values }) =>
      JSON.stringify({ ...line, row: { id, at: at(), ...values } }),
    );
    this.write("rows.jsonl", text.join("\n"));
    this.story.push(text[0]);
    const refusal = await this.cli("load", "rows.jsonl", `--job=${this.story.length}`);
    if (refusal) return refusal;
    const defaults = Object.fromEntries(
      model.table!.columns.map((it) => [it.name, valueFor(it, it.default)]),
    );
    for (const { id, values } of rows) model.rows.set(id, { ...defaults, ...values });
    this.noteModel();
    await Promise.all(
      rows.map(({ id }) => this.call("arm", slot, { key: id, ms: 100 + this.dice.below(400) })),
    );
  }

  /** Writes to a row, and checks what the game's logic has found there. Returns that, with its counters. */
  private async put(slot: number, key: number, values: Values): Promise<Values> {
    const { rows } = this.models[slot];
    const found = JSON.parse(String(await this.call("put", slot, { key, values: JSON.stringify(values) })));
    assert.deepEqual({ key, ...valuesOf(found) }, { key, ...rows.get(key) });
    rows.set(key, { ...rows.get(key), ...values });
    this.noteModel();
    return found;
  }

  /** Compares an export and every live query with the model. */
  private async compare(): Promise<void> {
    const folder = join(this.dev.folder, "export");
    rmSync(folder, { recursive: true, force: true });
    assert.equal(await this.cli("export", folder, "--rows-only"), undefined);
    for (const [slot, model] of this.models.entries()) {
      if (!model.table) continue;
      const text = readFileSync(join(folder, `${model.table.name}.jsonl`), "utf8");
      const lines = text
        .trim()
        .split("\n")
        .map((line): Line => JSON.parse(line));
      lines.sort((a, b) => Number(a.row.id) - Number(b.row.id));
      assert.deepEqual(
        lines.map(({ row }) => [row.id, valuesOf(row)]),
        [...model.rows],
      );
      assert(
        lines.every(({ row }) => row.strays === 0),
        "a dropped table's timer or message has run",
      );
      const publishes = this.versions.length;
      this.exports.push({ slot, lines, publishes, applied: model.applied(), lineage: model.lineage });
    }
    for (const watcher of this.watchers) await watcher.catchUp();
  }

  /** Every timer still fires, and each of its firings has led to exactly one gift. */
  private async countTimersAndMessages(): Promise<void> {
    const rows = SLOTS.flatMap((slot) => [...this.models[slot].rows.keys()].map((key) => ({ slot, key })));
    const read = (slot: number, key: number) => this.put(slot, key, {});
    const stop = async ({ slot, key }: (typeof rows)[0]) => {
      const { rings } = await read(slot, key);
      await until(`the timer of ${key} fires`, async () => (await read(slot, key)).rings > rings);
      await this.call("arm", slot, { key, ms: 0 });
    };
    const count = async ({ slot, key }: (typeof rows)[0]) => {
      const { rings } = await read(slot, key ^ 1);
      await until(`${key} has its gifts`, async () => (await read(slot, key)).gifts >= rings);
      assert.equal((await read(slot, key)).gifts, rings);
    };
    await Promise.all(rows.map(stop));
    await Promise.all(rows.map(count));
  }

  private faults(...only: Model[]) {
    const migrations = (only.length ? only : this.models).flatMap((model) => model.table?.migrations ?? []);
    return migrations.filter((it) => it.throwsFor);
  }

  private someValues(model: Model): Values {
    const columns = model.table!.columns.filter(() => this.dice.below(4));
    return Object.fromEntries(columns.map((it) => [it.name, valueFor(it, this.dice.below(1000))]));
  }

  private async hearOfGame(): Promise<void> {
    const name = `version${this.versions.length}`;
    await until(`the client has ${name}`, () => this.client.schema.queries.some((it) => it.name === name));
  }

  private watch(query: "high" | "top", slots = SLOTS): void {
    for (const [slot, model] of this.models.entries())
      if (model.table && slots.includes(slot))
        this.watchers.push(new Watcher(this.client, query, slot, model));
  }

  private noteModel(): void {
    for (const watcher of this.watchers) watcher.noteModel();
  }

  private stopWatchers(isStopped: (watcher: Watcher) => boolean): void {
    const stopped = this.watchers.filter(isStopped);
    for (const watcher of stopped) watcher.stop();
    this.watchers = this.watchers.filter((it) => !stopped.includes(it));
  }

  /** A busy machine may refuse a call. It has then had no effect, and is made again. */
  private async call(name: string, slot: number, args: Values): Promise<unknown> {
    const attempt = () =>
      this.client.call(`${name}${slot}_${this.models[slot].life}`, args).catch((error) => {
        const code =
          error instanceof CallError && error.answer.outcome === "refused" && error.answer.error.code;
        if (code !== "overloaded" && code !== "unavailable") throw error;
        return undefined;
      });
    return (await until(`${name} is not refused`, attempt)).value;
  }

  /** Returns the command's error, if it fails. */
  private async cli(...args: string[]): Promise<string | undefined> {
    const refusal = await new Promise<string | undefined>((resolve) =>
      execFile(ZONEDB, args, { cwd: this.dev.folder }, (error) => resolve(error?.message)),
    );
    this.story.push(refusal ?? args.join(" "));
    return refusal;
  }

  private write(name: string, text: string): void {
    writeFileSync(join(this.dev.folder, name), text);
  }

  private count(what: string): void {
    this.counts.set(what, (this.counts.get(what) ?? 0) + 1);
  }
}
