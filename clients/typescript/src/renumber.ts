// Carries packed arguments from one history to another, where the same names may have other ids.

import { Reader, Writer } from "./bytes.js";
import type { Field, Schema, Type } from "./schema.js";
import { LIST, readValue, ROW, STRUCT, VARIANT } from "./values.js";

/** Gives the arguments of the call or query `name` their new ids, or returns nothing if one of their names is gone. */
export type Renumber = (name: string, args: Uint8Array) => Uint8Array | undefined;

export function renumbering(kind: "calls" | "queries", from: Schema, to: Schema): Renumber {
  return (name, args) => {
    const params = (schema: Schema) => schema[kind].find((it) => it.name === name)?.params ?? [];
    const cells = renumberCells(new Reader(args), params(from), params(to));
    return cells && Uint8Array.from(cells);
  };
}

const varint = (value: number | bigint) => [...new Writer().varint(value).finish()];

function renumberCells(reader: Reader, from: Field[], to: Field[]): number[] | undefined {
  const cells: { id: number; bytes: number[] }[] = [];
  for (const id of reader.bits()) {
    const old = from.find((field) => field.id === id);
    const field = to.find((field) => field.name === old?.name);
    const bytes = old && field && renumberValue(reader, old.type, field.type);
    if (!bytes) return undefined;
    cells.push({ id: field.id, bytes });
  }
  cells.sort((a, b) => a.id - b.id);
  const present = cells.reduce((bits, { id }) => bits | (1n << BigInt(id)), 0n);
  return [...varint(present), ...cells.flatMap(({ bytes }) => bytes)];
}

/** A value that holds no id is copied, and the server checks its type. */
function renumberValue(reader: Reader, from: Type, to: Type): number[] | undefined {
  const rest = reader.rest;
  const tag = rest[0];
  if (tag < ROW || tag > VARIANT) {
    readValue(reader);
    return [...rest.subarray(0, rest.length - reader.rest.length)];
  }
  reader.byte();
  if (tag === LIST && from.kind === "list" && to.kind === "list") {
    const items = [tag];
    let count = reader.varint();
    for (items.push(...varint(count)); count > 0; count--) {
      const item = renumberValue(reader, from.item, to.item);
      if (!item) return undefined;
      for (const byte of item) items.push(byte);
    }
    return items;
  }
  if (tag === STRUCT && from.kind === "struct" && to.kind === "struct") {
    const cells = renumberCells(reader, from.fields, to.fields);
    return cells && [tag, ...cells];
  }
  if (tag !== VARIANT || from.kind !== "enum" || to.kind !== "enum") return undefined;
  const id = reader.varint();
  const old = from.variants.find((variant) => variant.id === id);
  const variant = to.variants.find(({ name }) => name === old?.name);
  const cells = old && variant && renumberCells(reader, old.fields, variant.fields);
  return cells && [tag, ...varint(variant!.id), ...cells];
}
