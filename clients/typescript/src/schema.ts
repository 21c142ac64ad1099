// What a game declares, as far as a client needs it: names, types, and the columns that each query shows.

import { Malformed, Reader } from "./bytes.js";
import { readValue, type Value } from "./values.js";

export type Type =
  | { kind: "bool" | "float" | "string" | "bytes" | "point" }
  /** If it has owners of several tables, `owners` has their names by their ids. So has `rooms`, if it can be in any. */
  | { kind: "place"; owners?: Record<number, string>; rooms?: Record<number, string> }
  | { kind: "int" | "key"; min: number; max: number }
  | { kind: "list"; item: Type }
  | { kind: "struct"; name: string; fields: Field[] }
  /** `plain` says that no variant has fields, so that a value is just a variant's name. */
  | { kind: "enum"; name: string; variants: Variant[]; plain: boolean };

export interface Variant {
  id: number;
  name: string;
  fields: Field[];
}

export interface Field {
  id: number;
  name: string;
  type: Type;
  optional: boolean;
  /** What it stands for when it is left out, if it may be. */
  absent: Value | undefined;
}

export interface Table {
  id: number;
  name: string;
  /** It is empty if this declares an event, which has no key and no rows. */
  keyName: string;
  columns: Field[];
  /** In a query's view of a table: the query's `.orderBy()`. */
  order?: { column: string; descending: boolean };
}

export interface Signature {
  name: string;
  params: Field[];
}

export interface Call extends Signature {
  /** The id of the table whose row it is addressed to. */
  table: number;
  /** The id of the parameter that holds that row's key. Without one, the key is the caller's. */
  key: number | undefined;
}

export interface Query extends Signature {
  /** Each table that it reads, with only the columns that it shows. */
  tables: Table[];
}

export interface Schema {
  tables: Table[];
  calls: Call[];
  queries: Query[];
}

export function readSchema(reader: Reader): Schema {
  let schema = readDeclarations(reader, reader.byte);
  const trailer = reader.oneOf(["plain", "presence", "extended", "wide"]);
  if (trailer === "wide") schema = readDeclarations(reader, reader.varint);
  // The table of the connect hooks.
  if (trailer === "presence") reader.byte();
  if (trailer === "plain" || trailer === "presence") return schema;
  reader.option(trailer === "wide" ? reader.varint : reader.byte);
  for (const bytes of reader.list(reader.bytes)) {
    const extension = new Reader(bytes);
    EXTENSIONS[extension.varint()]?.(extension, schema);
  }
  return schema;
}

/** Reads a table's id, which takes one byte unless the game has over 256 tables. */
type ReadTableId = () => number;

function readDeclarations(reader: Reader, tableId: ReadTableId): Schema {
  const fields = () => readFields(reader, tableId);
  const tables = reader.list(() => {
    const table = { id: tableId(), name: reader.text(), keyName: reader.text(), columns: fields() };
    reader.list(reader.byte); // Its indexes.
    return table;
  });
  const calls = reader.list(() => ({
    name: reader.text(),
    params: fields(),
    table: tableId(),
    key: reader.option(reader.byte),
  }));
  const queries = reader.list(() => ({
    name: reader.text(),
    params: fields(),
    tables: reader.list(() => readSelect(reader, tables, tableId)).flat(),
  }));
  return { tables, calls, queries };
}

/** How each extension that this client uses changes the schema, by its number. The others are skipped. */
const EXTENSIONS: Record<number, (reader: Reader, schema: Schema) => void> = {
  8(reader, schema) {
    reader.list(() => [reader.varint(), reader.signed(), reader.signed()]); // The rooms' sizes.
    reader.list(() => [readPlaceTables(reader, schema, "rooms"), reader.bool()]);
  },
  9: (reader, schema) => readPlaceTables(reader, schema, "owners"),
};

/** Reads a table, and then the tables that its place can name. */
function readPlaceTables(reader: Reader, { tables }: Schema, role: "owners" | "rooms"): void {
  const table = () => {
    const named = tables[reader.varint()];
    if (!named) throw new Malformed();
    return named;
  };
  // The queries' views of the table share its columns.
  const [place, named] = [table().columns[0]?.type, reader.list(table)];
  if (place?.kind !== "place") throw new Malformed();
  place[role] = Object.fromEntries(named.map(({ id, name }) => [id, name]));
}

/** A set of fields is a mask of this many bits. */
const FIELD_LIMIT = 64;

function readFields(reader: Reader, tableId: ReadTableId): Field[] {
  return reader.list(() => {
    const [id, name, type, optional] = [
      reader.byte(),
      reader.text(),
      reader.nested(() => readType(reader, tableId)),
      reader.bool(),
    ];
    if (id >= FIELD_LIMIT) throw new Malformed();
    const absent = reader.option(() => readValue(new Reader(reader.bytes()), type));
    return { id, name, type, optional, absent: absent ?? (optional ? null : undefined) };
  });
}

const KINDS = [
  "bool",
  "int",
  "float",
  "string",
  "bytes",
  "key",
  "point",
  "place",
  "list",
  "struct",
  "enum",
] as const;

function readType(reader: Reader, tableId: ReadTableId): Type {
  const kind = reader.oneOf(KINDS);
  if (kind === "int") return { kind, min: reader.signed(), max: reader.signed() };
  if (kind === "key") return { kind, min: 0, max: Number.MAX_SAFE_INTEGER };
  if (kind === "list") return { kind, item: reader.nested(() => readType(reader, tableId)) };
  if (kind === "struct") return { kind, name: reader.text(), fields: readFields(reader, tableId) };
  if (kind === "enum") {
    const variant = () => ({ id: reader.varint(), name: reader.text(), fields: readFields(reader, tableId) });
    const [name, variants] = [reader.text(), reader.list(variant)];
    return { kind, name, variants, plain: variants.every(({ fields }) => fields.length === 0) };
  }
  if (kind === "place") {
    reader.bool();
    reader.option(tableId);
  }
  return { kind };
}

/** Keeps the sources and their order, and passes over what only a gateway evaluates. */
function readSelect(reader: Reader, tables: Table[], tableId: ReadTableId): Table[] {
  const sources = reader.list(() => {
    const [table, shown] = [tables[tableId()], reader.bits()];
    if (!table) throw new Malformed();
    return { ...table, columns: table.columns.filter((column) => shown.includes(column.id)) };
  });
  const row = () => [tableId(), operand()];
  const operand = (): unknown => reader.oneOf([reader.bytes, reader.byte, () => "the caller", column])();
  const column = () => [reader.nested(row), reader.byte()];
  const within = () => [reader.oneOf([operand, row])(), operand(), reader.option(operand)];
  reader.option(operand);
  let order: Table["order"];
  const ordered = () => {
    reader.nested(scope);
    order = { column: reader.text(), descending: reader.bool() };
    reader.option(operand);
  };
  const scope = (): unknown => reader.oneOf([within, () => [operand(), operand()], operand, row, ordered])();
  scope();
  reader.list(() => [reader.text(), reader.varint(), operand()]);
  return order ? sources.map((table) => ({ ...table, order })) : sources;
}

/** Names the row that a call is addressed to, or gives `undefined` if the schema has no such call. */
export function rowOfCall(
  schema: Schema,
  caller: number,
  name: string,
  args: Uint8Array,
): string | undefined {
  const call = schema.calls.find((call) => call.name === name);
  if (!call) return undefined;
  if (call.key === undefined) return `${call.table} ${caller}`;
  const reader = new Reader(args);
  const given = new Map(reader.bits().map((id) => [id, readValue(reader)]));
  const key = given.get(call.key) ?? call.params.find((param) => param.id === call.key)?.absent;
  return typeof key === "number" ? `${call.table} ${key}` : undefined;
}
