// One version of the game that the random publishes evolve, and its source.

export type Value = number | string;
export type Values = Record<string, Value>;

export interface Column {
  name: string;
  was?: string;
  type: "u32" | "float" | "string";
  default: number;
}

/** Sets `target` from the earlier game's `source`, in a way that shows how often it has run, and after which others. */
export interface Migration {
  name: string;
  source: string;
  target: string;
  isText: boolean;
  salt: number;
  /** The key of a row for which it throws. */
  throwsFor?: number;
}

export interface Table {
  name: string;
  was?: string;
  columns: Column[];
  migrations: Migration[];
}

/** A game has two slots for tables, which use different names. */
export type Version = (Table | undefined)[];

export const SLOTS = [0, 1];
/** The columns that timers and messages write. No migration reads them, and no query shows them. */
export const COUNTERS = ["at", "rings", "gifts", "strays"];
export const TOP = 3;

export function valueFor(column: Column, number: number): Value {
  return column.type === "string" ? String(number) : number;
}

export function migrated({ source, salt, isText }: Migration, old: Values): Value {
  const number = (Number(old[source]) * 7 + salt) % 1000;
  return isText ? String(number) : number;
}

/** The query `high` has the rows whose first column is at least this. */
export function threshold(table: Table): Value {
  return valueFor(table.columns[0], 400);
}

/**
 * `lives` counts the tables that each slot has had, since the calls to a table that returns need new names.
 * A query is named after `number`, so that a client can tell which version its gateway has.
 */
export function sourceOf(version: Version, lives: number[], number: number): string {
  return [
    `import { call, handler, migrate, query, t, table } from "zonedb";`,
    `export const fixture = table({ id: t.key() });`,
    `export const version${number} = query({}, (q) => q.from(fixture).keys(q.caller));`,
    String(migrated),
    ...SLOTS.map((slot) => handlers(slot, lives[slot], version[slot])),
    ...version.map((table, slot) => (table ? declarations(slot, lives[slot], table) : "")),
  ].join("\n");
}

/** Each firing of a row's timer moves the row to another zone, and sends a gift to its partner. */
function handlers(slot: number, life: number, table?: Table): string {
  const handler = (body: string) => `handler({ life: t.u32() }, (ctx, { life }) => {
    ${table ? `const rows = ${table.name};` : `throw new Error("a dropped row has run a handler");`}
    const row = ctx.get(rows, ctx.key);
    if (life !== ${life}) return ctx.update(rows, ctx.key, { strays: row.strays + 1 });
    ${body}
  })`;
  const ring = `ctx.update(rows, ctx.key, { rings: row.rings + 1, at: { x: row.at.y, y: 128 - row.at.x } });
    ctx.send(rows, ctx.key ^ 1, gift${slot}, { life });`;
  const gift = `ctx.update(rows, ctx.key, { gifts: row.gifts + 1 });`;
  return `export const ring${slot} = ${handler(ring)};
    export const gift${slot} = ${handler(gift)}.returned(() => {});`;
}

function declarations(slot: number, life: number, table: Table): string {
  const was = (it: { was?: string }) => (it.was ? `.was("${it.was}")` : "");
  const column = (it: Column) =>
    `${it.name}: t.${it.type}().default(${JSON.stringify(valueFor(it, it.default))})${was(it)}`;
  const migration = (it: Migration) => `export const ${it.name} = migrate(${name}, (old) => {
    if (old.id === ${it.throwsFor}) throw new Error("a faulty migration");
    return { ${it.target}: migrated(${JSON.stringify(it)}, old) };
  });`;
  const { name, columns, migrations } = table;
  const shown = `q.from(${name}.with(${columns.map((it) => `"${it.name}"`)}))`;
  return `export const ${name} = table({
      id: t.key(), at: t.position(), rings: t.u32().default(0), gifts: t.u32().default(0), strays: t.u32().default(0),
      ${columns.map(column)}
    })${was(table)};
    ${migrations.map(migration).join("\n")}
    export const put${slot}_${life} = call(${name}, { key: t.key(), values: t.string() }, (ctx, { values }) => {
      const old = JSON.stringify(ctx.get(${name}, ctx.key));
      ctx.update(${name}, ctx.key, JSON.parse(values));
      return old;
    }).addressedTo("key");
    export const arm${slot}_${life} = call(${name}, { key: t.key(), ms: t.u32() }, (ctx, { ms }) => {
      if (ms) ctx.setInterval(${name}, ctx.key, ring${slot}, ms, { life: ${life} });
      else ctx.cancelTimer(${name}, ctx.key, ring${slot});
    }).addressedTo("key");
    export const high${slot}_${life} = query({}, (q) =>
      ${shown}.inside({ x: 0, y: 0 }, { x: 128, y: 128 }).where("${columns[0].name}", ">=", ${JSON.stringify(threshold(table))}));
    export const top${slot}_${life} = query({ keys: t.list(t.key()) }, (q, { keys }) =>
      ${shown}.keys(keys).orderBy("${columns.at(-1)!.name}", "desc").limit(${TOP}));`;
}
