// A live query on a table that is changing, with a check of every row that it is sent.

import assert from "node:assert/strict";
import { isDeepStrictEqual } from "node:util";
import type { Client } from "../../src/index.js";
import { until } from "../dev.js";
import { threshold, TOP, type Values } from "./game.js";
import type { Model } from "./model.js";

const describe = (table: string, row: object) => `${table} ${JSON.stringify(Object.entries(row).sort())}`;

export class Watcher {
  private readonly name: string;
  private readonly keys: number[];
  private readonly subscription: ReturnType<Client["subscribe"]>;
  /** Every row that the query could have chosen at some time since it began. */
  private readonly allowed = new Set<string>();
  private readonly seen = new Set<string>();

  constructor(
    client: Client,
    private readonly query: "high" | "top",
    slot: number,
    readonly model: Model,
  ) {
    this.keys = [...model.rows.keys()];
    this.name = `${query}${slot}_${model.life}`;
    this.subscription = client.subscribe(this.name, query === "top" ? { keys: this.keys } : {});
    this.subscription.ready.catch(() => {});
    this.subscription.on("failed", (error) => this.seen.add(`a failure: ${error.message}`));
    this.subscription.on("insert", (table, row) => this.seen.add(describe(table, row)));
    this.subscription.on("update", (table, row) => this.seen.add(describe(table, row)));
    this.noteModel();
  }

  noteModel(): void {
    for (const row of this.candidates()) this.allowed.add(describe(this.model.table!.name, row));
  }

  checkSeen(): void {
    const wrong = [...this.seen].filter((row) => !this.allowed.has(row));
    assert.deepEqual(wrong, [], `${this.name} was sent what it never selected: ${wrong.join("; ")}`);
  }

  /** Waits for the model's result. */
  async catchUp(): Promise<void> {
    const { name, columns } = this.model.table!;
    const by = columns.at(-1)!.name;
    const ranked = this.candidates().sort((a, b) => (a[by] === b[by] ? a.id - b.id : a[by] < b[by] ? 1 : -1));
    const chosen = this.query === "top" ? ranked.slice(0, TOP) : ranked;
    const expected = chosen.map((row) => describe(name, row)).sort();
    const { subscription } = this;
    const result = () =>
      subscription.hasResult &&
      subscription.tables
        .flatMap((it) => [...subscription.rows(it).values()].map((row) => describe(it, row)))
        .sort();
    const isOver = () => (this.checkSeen(), isDeepStrictEqual(result(), expected));
    await until(`${this.name} is right`, isOver).finally(
      () => isOver() || assert.deepEqual(result(), expected),
    );
  }

  stop(): void {
    this.checkSeen();
    this.subscription.unsubscribe();
  }

  private candidates(): (Values & { id: number })[] {
    const table = this.model.table!;
    const rows = [...this.model.rows].map(([id, values]): Values & { id: number } => ({ ...values, id }));
    return rows.filter((row) =>
      this.query === "top" ? this.keys.includes(row.id) : row[table.columns[0].name] >= threshold(table),
    );
  }
}
