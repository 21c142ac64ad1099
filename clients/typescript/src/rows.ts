// Applies a frame's section to one result, and checks each op against the stream's promises.

import { Malformed, Reader } from "./bytes.js";
import type { Change, Result, Row } from "./events.js";
import { memberOf, setMember } from "./members.js";
import type { Frame, Frontier, Section } from "./messages.js";
import type { Schema, Table } from "./schema.js";
import { type Key, readRowId, readValue, type Value } from "./values.js";

const [INSERT, UPDATE, REMOVE, ENTER, LEAVE, EVENT] = Array(6).keys();

/** The gateway broke one of the promises of docs/guarantees.md. */
export class Violation extends Error {}

/** `shown` is what the query shows of each table. Each change is noted before the next can fail. */
export function applySection(
  result: Result,
  section: Section,
  span: { from: Frontier; frame: Frame },
  shown: (table: number) => Table | undefined,
  changes: Change[],
): void {
  const [reader, admits] = [new Reader(section.ops), order(span.from, span.frame)];
  while (!reader.done) {
    const head = reader.varint();
    const [kind, shard] = [head & 7, head >>> 3];
    const isChange = kind !== ENTER && kind !== LEAVE;
    const position = isChange ? reader.varint() : 0;
    const { table: tableId, key } = readRowId(reader);
    const table = shown(tableId);
    if (kind > EVENT || !table) throw new Malformed();

    const rows = tableIn(result, table.name);
    const old = rows.get(key);
    const broken = (promise: string, how: string) => new Violation(`${promise}: ${table.name} ${key} ${how}`);
    if (isChange && (section.fresh || !admits(shard, position)))
      throw broken("S1", `changed out of order, at ${shard}:${position}`);
    if (kind === EVENT) {
      const event = readCells(reader, table, defaults(table));
      changes.push({ subscription: section.subscription, table: table.name, key, event });
      continue;
    }
    if (kind === INSERT || kind === ENTER ? old : !old) {
      throw broken(
        "S3",
        old ? "came again while the client held it" : "changed or left while the client lacked it",
      );
    }

    const row =
      kind === REMOVE || kind === LEAVE
        ? undefined
        : readCells(reader, table, kind === UPDATE ? old! : defaults(table, { [table.keyName]: key }));
    if (row) rows.set(key, row);
    else rows.delete(key);
    changes.push({ subscription: section.subscription, table: table.name, key, old, row });
  }
}

/** A table's rows in a result, which gains that table if it lacks it. */
export function tableIn(result: Result, table: string): Map<Key, Row> {
  return memberOf(result, table) ?? setMember(result, table, new Map());
}

/** Tells whether a change may come next: after the frame's start, within its end, and in its shard's order. */
function order(from: Frontier, frame: Frame): (shard: number, position: number) => boolean {
  const reached = new Map<number, number>();
  return (shard, position) => {
    const first = reached.get(shard) ?? (from.get(shard) ?? 0) + 1;
    reached.set(shard, position);
    return first <= position && position <= (frame.frontier.get(shard) ?? frame.left.get(shard) ?? -1);
  };
}

function defaults(table: Table, row: Record<string, Value> = {}): Row {
  for (const { name, absent } of table.columns) if (absent !== undefined) setMember(row, name, absent);
  return row;
}

function readCells(reader: Reader, table: Table, before: Row): Row {
  const row = { ...before };
  for (const id of reader.bits()) {
    const column = table.columns.find((column) => column.id === id);
    const value = readValue(reader, column?.type);
    if (column) setMember(row, column.name, value);
  }
  return row;
}

/** A hidden column must not seem to have its default, so a query's own view of a table comes first. */
export function shownBy(schema: Schema, query: string): (table: number) => Table | undefined {
  const tables = schema.queries.find(({ name }) => name === query)?.tables ?? [];
  return (id) => tables.find((table) => table.id === id) ?? schema.tables[id];
}
