// Makes up the next version of a table, as a developer might. It has few names, so they come back in other roles.

import { uniformInt } from "pure-rand/distribution/uniformInt";
import { mersenne } from "pure-rand/generator/mersenne";
import type { Column, Table } from "./game.js";
import type { Model } from "./model.js";

const COLUMN_NAMES = ["gold", "xp", "rank", "fame", "luck"];
const TABLE_NAMES = [
  ["hero", "player"],
  ["mob", "beast"],
];

export class Dice {
  private readonly generator: ReturnType<typeof mersenne>;

  constructor(seed: number) {
    this.generator = mersenne(seed);
  }

  below(end: number): number {
    return uniformInt(this.generator, 0, end - 1);
  }

  pick<T>(choices: readonly T[]): T {
    return choices[this.below(choices.length)];
  }
}

export class Author extends Dice {
  private migrationsNamed = 0;

  migrationName(): string {
    return `step${++this.migrationsNamed}`;
  }

  newTable(slot: number): Table {
    const columns = COLUMN_NAMES.slice(0, 3).map((name) => this.column(name));
    return { name: this.pick(TABLE_NAMES[slot]), columns, migrations: [] };
  }

  /** The running table with up to two changes. */
  edit(slot: number, model: Model): Table {
    const next = withoutFormerNames(model.table!);
    const untouched = [...next.columns];
    const free = COLUMN_NAMES.filter((name) => !model.named(name));
    const take = <T>(list: T[]) => list.splice(this.below(list.length), 1)[0];
    for (let count = this.below(3); count > 0 && untouched.length; count--) {
      const [column, change] = [take(untouched), this.below(8)];
      if (change === 0 && free.length) next.columns.splice(this.below(4), 0, this.column(take(free)));
      if (change === 1 && free.length) [column.was, column.name] = [column.name, take(free)];
      if (change === 2 && next.columns.length > 2) next.columns.splice(next.columns.indexOf(column), 1);
      if (change === 3 || change === 7) column.type = this.column("").type;
      if (change === 4) column.default = this.below(1000);
      if (change === 5) next.name = this.pick(TABLE_NAMES[slot]);
      if (change === 6) next.migrations.shift();
    }
    this.mend(next, model);
    if (!model.newMigrations(next).length && this.below(2))
      this.migrate(next, this.pick(next.columns), model);
    return next;
  }

  /** An earlier table. Its renames stay where they still rename. */
  revive(earlier: Table, model: Model): Table {
    const next = structuredClone(earlier);
    for (const column of next.columns)
      if (model.named(column.name) || !model.continued(column)) delete column.was;
    for (const migration of next.migrations) delete migration.throwsFor;
    return this.mend(next, model);
  }

  /** Makes `next` a table that may follow, with at most one new migration, which fits the columns around it. */
  mend(next: Table, model: Model): Table {
    next.was = model.table?.name === next.name ? undefined : model.table?.name;
    if (!model.table) return next;
    const [retyped, ...others] = model.retyped(next);
    for (const column of others) column.type = model.named(column.name)!.type;
    const kept = model.newMigrations(next).find(({ source, target, isText }) => {
      const column = retyped ?? next.columns.find((it) => it.name === target);
      return model.named(source) && column?.name === target && isText === (column.type === "string");
    });
    next.migrations = next.migrations.filter((it) => it === kept || model.had.has(it.name));
    if (retyped && !kept) this.migrate(next, retyped, model);
    return next;
  }

  private migrate(next: Table, target: Column, model: Model): void {
    next.migrations.push({
      name: this.migrationName(),
      source: this.pick(model.table!.columns).name,
      target: target.name,
      isText: target.type === "string",
      salt: this.below(1000),
    });
  }

  private column(name: string): Column {
    return { name, type: this.pick(["u32", "float", "string"] as const), default: this.below(1000) };
  }
}

function withoutFormerNames(table: Table): Table {
  const copy = structuredClone(table);
  for (const part of [copy, ...copy.columns]) delete part.was;
  return copy;
}
