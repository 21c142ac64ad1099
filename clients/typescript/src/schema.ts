// What a game declares, as far as a client needs it: names, types, and the columns that each query shows.

import { Reader } from "./bytes.js";
import { readValue, type Value } from "./values.js";

export type Type =
  | { kind: "bool" | "float" | "string" | "bytes" | "point" | "place" }
  | { kind: "int" | "key"; min: number; max: number }
  | { kind: "list"; item: Type };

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
  keyName: string;
  columns: Field[];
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
  const fields = () => reader.list(() => readField(reader));
  const tables = reader.list(() => {
    const table = { id: reader.byte(), name: reader.text(), keyName: reader.text(), columns: fields() };
    reader.list(reader.byte); // Its indexes.
    return table;
  });
  const calls = reader.list(() => ({
    name: reader.text(),
    params: fields(),
    table: reader.byte(),
    key: reader.option(reader.byte),
  }));
  const queries = reader.list(() => ({
    name: reader.text(),
    params: fields(),
    tables: reader.list(() => readSelect(reader, tables)).flat(),
  }));
  const schema = { tables, calls, queries };
  for (const bytes of readTrailer(reader)) {
    const extension = new Reader(bytes);
    EXTENSIONS[extension.varint()]?.(extension, schema);
  }
  return schema;
}

/** How each extension that this client uses changes the schema, by its number. The others are skipped. */
const EXTENSIONS: Record<number, (reader: Reader, schema: Schema) => void> = {};

/** Passes over the table of the connect hooks, and returns the extensions. */
function readTrailer(reader: Reader): Uint8Array[] {
  const form = reader.oneOf(["plain", "presence", "extended"]);
  if (form === "presence") reader.byte();
  if (form !== "extended") return [];
  reader.option(reader.byte);
  return reader.list(reader.bytes);
}

function readField(reader: Reader): Field {
  const field = { id: reader.byte(), name: reader.text(), type: readType(reader), optional: reader.bool() };
  const absent = reader.option(() => readValue(new Reader(reader.bytes())));
  return { ...field, absent: absent ?? (field.optional ? null : undefined) };
}

function readType(reader: Reader): Type {
  const kind = reader.oneOf(["bool", "int", "float", "string", "bytes", "key", "point", "place", "list"]);
  if (kind === "int") return { kind, min: reader.signed(), max: reader.signed() };
  if (kind === "key") return { kind, min: 0, max: Number.MAX_SAFE_INTEGER };
  if (kind === "list") return { kind, item: readType(reader) };
  if (kind === "place") {
    reader.bool();
    reader.option(reader.byte);
  }
  return { kind };
}

/** Keeps the sources, and passes over what only a gateway evaluates. */
function readSelect(reader: Reader, tables: Table[]): Table[] {
  const sources = reader.list(() => {
    const [table, shown] = [tables[reader.byte()], reader.bits()];
    return { ...table, columns: table.columns.filter((column) => shown.includes(column.id)) };
  });
  const operand = (): unknown => reader.oneOf([reader.bytes, reader.byte, () => "the caller"])();
  const row = () => [reader.byte(), operand()];
  const within = () => [reader.oneOf([operand, row])(), operand(), reader.option(operand)];
  reader.option(operand);
  reader.oneOf([within, () => [operand(), operand()], operand, row])();
  reader.list(() => [reader.text(), reader.varint(), operand()]);
  return sources;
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
