// Values as a game sees them, and their packed form: a tag byte and what the tag calls for.

import { Malformed, type Reader, Writer } from "./bytes.js";
import { memberOf, setMember } from "./members.js";
import type { Field, Type } from "./schema.js";

export type Key = number;
/** In metres, exact to a millimetre. */
export type Point = { x: number; y: number };
/** The place of a row that travels with another. */
export type Owned = { owner: Key };
/** The same in a column that has owners of several tables. `table` is the name of the owner's. */
export type OwnedBy<Table extends string = string> = { owner: Key; table: Table };
/** A point of the room that has the key `in`. `table` is the name of that room's. */
export type InRoom<Table extends string = string> = { in: Key; table: Table; x: number; y: number };
/** A place that is in no room, so that `at.in === undefined` tells the two apart. */
export type Outside<T> = T extends OwnedBy
  ? T & { in?: undefined }
  : T & { in?: undefined; table?: undefined };
export type Value = null | boolean | number | string | Uint8Array | Point | InRoom | Owned | Value[] | Struct;
/** A struct, or a value of an enum whose variants have fields. Then `kind` is the variant's name. */
export type Struct = { [field: string]: Value };

// For CommonJS, `tsc` reads an exported pattern's values by index, so these must not come from an iterator.
export const [NULL, FALSE, TRUE, INT, FLOAT, TEXT] = [0, 1, 2, 3, 4, 5];
export const [BYTES, POINT, ROW, LIST, STRUCT, VARIANT] = [6, 7, 8, 9, 10, 11];
/** A number that only servers use, and then the value. */
const MARKED = 12;
const IN_ROOM = 13;
/** This tag and those above it are themselves the numbers 0 to 127. */
const SMALL = 128;
const DEPTH_LIMIT = 8;
const FIRST_MINTED = 2 ** 52;
const COORDINATE_LIMIT_MM = 1e9;
const ARGUMENTS_LIMIT_BYTES = 64 * 1024;
/** UTF-8 cannot carry half of a surrogate pair, and `TextEncoder` would put U+FFFD in its place. */
const HALF_A_PAIR = /\p{Surrogate}/u;

/** `type` names the fields of a struct and the variant of an enum. What it does not name is passed over. */
export function readValue(reader: Reader, type?: Type, depth = 0): Value {
  let tag = reader.byte();
  if (tag === MARKED) {
    reader.varint();
    tag = reader.byte();
  }
  if (tag >= SMALL) return tag - SMALL;
  switch (tag) {
    case NULL:
      return null;
    case FALSE:
    case TRUE:
      return tag === TRUE;
    case INT:
      return reader.signed();
    case FLOAT:
      return reader.f64();
    case TEXT:
      return reader.text();
    case BYTES:
      return new Uint8Array(reader.bytes());
    case POINT:
      return { x: reader.i32() / 1000, y: reader.i32() / 1000 };
    case ROW: {
      const [{ table, key }, owners] = [readRowId(reader), type?.kind === "place" ? type.owners : undefined];
      return owners ? { owner: key, table: owners[table] ?? "" } : { owner: key };
    }
    case IN_ROOM: {
      const [{ table, key }, rooms] = [readRowId(reader), type?.kind === "place" ? type.rooms : undefined];
      return { in: key, table: rooms?.[table] ?? "", x: reader.i32() / 1000, y: reader.i32() / 1000 };
    }
  }
  if (tag > VARIANT || depth === DEPTH_LIMIT) throw new Malformed();
  if (tag === LIST)
    return reader.list(() => readValue(reader, type?.kind === "list" ? type.item : undefined, depth + 1));
  if (tag === STRUCT) return readStruct(reader, type?.kind === "struct" ? type.fields : [], {}, depth + 1);
  // A variant that is newer than this schema has no name until the snapshot that follows the new schema.
  const [id, choices] = [reader.varint(), type?.kind === "enum" ? type : undefined];
  const { name = "", fields = [] } = choices?.variants.find((variant) => variant.id === id) ?? {};
  const value = readStruct(reader, fields, { kind: name }, depth + 1);
  return choices?.plain ? name : value;
}

function readStruct(reader: Reader, fields: Field[], struct: Struct, depth: number): Struct {
  for (const { name, absent } of fields) setMember(struct, name, absent ?? null);
  for (const id of reader.bits()) {
    const field = fields.find((field) => field.id === id);
    const value = readValue(reader, field?.type, depth);
    if (field) setMember(struct, field.name, value);
  }
  return struct;
}

/** A varint of up to 63 bits: the table's low byte, whether the key is minted, the rest of the key, and the rest of the table. */
export function readRowId(reader: Reader): { table: number; key: Key } {
  const first = reader.byte();
  const second = first < 128 ? 0 : reader.byte();
  const rest = second < 128 ? 0 : reader.varint();
  const high = Math.floor(rest / 2 ** 47);
  const key = ((second & 127) >> 2) + (rest - high * 2 ** 47) * 32 + (second & 2 ? FIRST_MINTED : 0);
  return { table: (first & 127) | ((second & 1) << 7) | (high << 8), key };
}

/** Throws a `TypeError` that says what is wrong, so that a mistake never reaches the network. */
export function packArguments(name: string, params: Field[], given: Record<string, unknown>): Uint8Array {
  const fail = (problem: string) => new TypeError(`${problem}: \`${name}\` takes ${describeFields(params)}`);
  if (!isObject(given)) throw fail("the arguments must be an object with a member for each");
  const writer = new Writer();
  const problem = writeCells(writer, params, given);
  if (problem) throw fail(problem);
  const packed = writer.finish();
  if (packed.length > ARGUMENTS_LIMIT_BYTES) throw fail(`arguments may take ${ARGUMENTS_LIMIT_BYTES} bytes`);
  return packed;
}

/** Returns what is wrong with `given`, if anything is. */
function writeCells(writer: Writer, fields: Field[], given: Record<string, unknown>): string | undefined {
  const isStray = (key: string) => given[key] !== undefined && !fields.some((field) => field.name === key);
  const stray = Object.keys(given).find(isStray);
  if (stray !== undefined) return `there is no argument \`${stray}\``;

  const present = fields.filter(
    (field) => memberOf(given, field.name) !== undefined || field.absent === undefined,
  );
  writer.varint(present.reduce((bits, field) => bits | (1n << BigInt(field.id)), 0n));
  for (const { name, type, optional } of present) {
    const value = memberOf(given, name);
    const written = value === null && optional ? writer.byte(NULL) : write(writer, type, value);
    if (!written) return `\`${name}\` is ${value === undefined ? "missing" : "not valid"}`;
  }
}

function write(writer: Writer, type: Type, value: any): Writer | false {
  switch (type.kind) {
    case "bool":
      return typeof value === "boolean" && writer.byte(value ? TRUE : FALSE);
    case "int":
    case "key":
      if (!Number.isSafeInteger(value) || value < type.min || value > type.max) return false;
      return value >= 0 && value < 128 ? writer.byte(SMALL + value) : writer.byte(INT).signed(value);
    case "float":
      return Number.isFinite(value) && writer.byte(FLOAT).f64(value);
    case "string":
      return typeof value === "string" && !HALF_A_PAIR.test(value) && writer.byte(TEXT).text(value);
    case "bytes":
      return value instanceof Uint8Array && writer.byte(BYTES).bytes(value);
    case "point":
    case "place": {
      if (!isPoint(value)) return false;
      const [x, y] = [millimetres(value.x), millimetres(value.y)];
      return Math.max(Math.abs(x), Math.abs(y)) <= COORDINATE_LIMIT_MM && writer.byte(POINT).i32(x).i32(y);
    }
    case "list":
      if (!Array.isArray(value)) return false;
      writer.byte(LIST).varint(value.length);
      return [...value].every((item) => write(writer, type.item, item)) && writer;
    case "struct":
      return isObject(value) && !writeCells(writer.byte(STRUCT), type.fields, value) && writer;
    case "enum": {
      // Code that was written while no variant had fields goes on giving a bare name.
      const isBare = type.plain || typeof value === "string";
      if (!isBare && !isObject(value)) return false;
      const { kind, ...given } = isBare ? { kind: value } : value;
      const variant = type.variants.find(({ name }) => name === kind);
      if (!variant) return false;
      // That copy lacks the fields that are getters of a class.
      if (!isBare) for (const { name } of variant.fields) setMember(given, name, memberOf(value, name));
      return !writeCells(writer.byte(VARIANT).varint(variant.id), variant.fields, given) && writer;
    }
  }
}

/** A `Map`, a `FormData` or an array has no fields of its own, so it would seem to leave every field out. */
const isObject = (value: unknown) => Object.prototype.toString.call(value) === "[object Object]";

/** Any other member would be lost. A vector class may have its `z` as a getter, which `Object.keys` does not list. */
function isPoint(value: any): value is Point {
  if (typeof value?.x !== "number" || typeof value.y !== "number") return false;
  return [...Object.keys(value), "z"].every((key) => key === "x" || key === "y" || value[key] === undefined);
}

/** Halves go away from zero, as they do on the server. */
function millimetres(metres: number): number {
  return Math.sign(metres) * Math.round(Math.abs(metres) * 1000);
}

function describeFields(fields: Field[]): string {
  const each = (field: Field) =>
    `${field.name}${field.absent === undefined ? "" : "?"}: ${describe(field.type)}`;
  return `{ ${fields.map(each).join(", ")} }`;
}

export function describe(type: Type): string {
  if (type.kind === "struct") return describeFields(type.fields);
  if (type.kind === "enum") {
    const names = type.variants.map(({ name }) => JSON.stringify(name)).join(" | ");
    return type.plain ? `(${names})` : `{ kind: ${names}, ... }`;
  }
  if (type.kind === "int") return `integer ${type.min} to ${type.max}`;
  return type.kind === "list" ? `${describe(type.item)}[]` : type.kind;
}
