// Sorts rows as a gateway does for a query's `.orderBy()`.

import type { Row } from "./events.js";
import { encodeText } from "./platform.js";
import type { Table } from "./schema.js";

/** What it takes to sort the rows that a query shows of one table. */
export type Sorting = Pick<Table, "name" | "keyName" | "order">;

type SortValue = number | Uint8Array | null;

/** By the table's order, with nulls last in either direction, and then by ascending key. */
export function sortRows(rows: Iterable<Row>, { keyName, order }: Sorting): Row[] {
  const [column, sign] = [order?.column ?? keyName, order?.descending ? -1 : 1];
  const keyed = [...rows].map((row) => ({ row, key: row[keyName] as number, value: sortValue(row[column]) }));
  keyed.sort((a, b) => compare(a.value, b.value, sign) || a.key - b.key);
  return keyed.map(({ row }) => row);
}

function sortValue(value: unknown): SortValue {
  if (typeof value === "string") return encodeText(value);
  return typeof value === "number" ? value : null;
}

function compare(a: SortValue, b: SortValue, sign: number): number {
  if (a === null || b === null) return Number(a === null) - Number(b === null);
  if (typeof a === "number" || typeof b === "number") return sign * (Number(a) - Number(b));
  for (let i = 0; i < Math.min(a.length, b.length); i++) if (a[i] !== b[i]) return sign * (a[i] - b[i]);
  return sign * (a.length - b.length);
}
