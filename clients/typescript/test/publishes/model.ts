// What docs/guides/migrations.md says that publishes do to one table. It knows names and values, and nothing of storage.

import { type Column, migrated, type Migration, type Table, valueFor, type Values } from "./game.js";

/** What a publish must be told. */
export interface Verdict {
  drop: string[];
  spent: string[];
  /** The new migrations that could be renamed ones. */
  replacing: string[];
}

export class Model {
  /** As the running game declares it. */
  table?: Table;
  /** How many tables there have been. */
  life = 0;
  /** With every published migration applied. */
  rows = new Map<number, Values>();
  /** The migrations that the table has had, with its columns just after each. One that came with it has none. */
  had = new Map<string, string[]>();
  /** For each column, a number that follows it through renames. */
  lineage = new Map<string, number>();
  private columnsMade = 0;

  /** The running game's column whose values this one keeps. */
  continued(column: Column): Column | undefined {
    const old = this.named(column.name) ?? this.named(column.was);
    return old?.type === column.type || (old?.type === "u32" && column.type === "float") ? old : undefined;
  }

  retyped(next: Table): Column[] {
    return next.columns.filter((it) => this.named(it.name) && !this.continued(it));
  }

  newMigrations(next: Table): Migration[] {
    return next.migrations.filter((it) => !this.had.has(it.name));
  }

  /** The migrations that have run for its rows, unlike those that came with it. */
  applied(): string[] {
    return [...this.had].filter(([, columns]) => columns.length).map(([name]) => name);
  }

  judge(next?: Table): Verdict {
    const old = this.table;
    if (!old || !next) return { drop: old ? [old.name] : [], spent: [], replacing: [] };
    const dropped = old.columns.filter(
      (column) => !next.columns.some((it) => it.name === column.name || this.continued(it) === column),
    );
    const added = next.columns.filter((it) => !this.named(it.name) && !this.continued(it));
    const isInDoubt = ({ name }: Migration) =>
      this.had.has(name) &&
      (dropped.length > 0 ||
        !old.migrations.some((it) => it.name === name) ||
        added.some((it) => this.had.get(name)!.includes(it.name)));
    const removesOne = old.migrations.some(({ name }) => !next.migrations.some((it) => it.name === name));
    return {
      replacing: removesOne ? this.newMigrations(next).map((it) => it.name) : [],
      drop: dropped.map((it) => `${next.name}.${it.name}`),
      spent: next.migrations.filter(isInDoubt).map((it) => it.name),
    };
  }

  publish(next?: Table): void {
    if (!next || !this.table) {
      [this.rows, this.lineage] = [new Map(), new Map()];
      this.had = new Map(next?.migrations.map((it) => [it.name, []]));
      this.life += next ? 1 : 0;
    }
    const [migration] = next ? this.newMigrations(next) : [];
    const columns = (next?.columns ?? []).map((it) => ({ it, from: this.continued(it)?.name }));
    for (const [key, old] of this.rows) {
      const row: Values = {};
      for (const { it, from } of columns) row[it.name] = from ? old[from] : valueFor(it, it.default);
      if (migration) row[migration.target] = migrated(migration, old);
      this.rows.set(key, row);
    }
    this.lineage = new Map(
      columns.map(({ it, from }) => [it.name, from ? this.lineage.get(from)! : this.columnsMade++]),
    );
    if (migration) this.had.set(migration.name, [...this.lineage.keys()]);
    this.table = next;
  }

  named(name?: string): Column | undefined {
    return this.table?.columns.find((it) => it.name === name);
  }
}
