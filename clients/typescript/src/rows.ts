// Applies a frame's section to one result, and checks each op against the stream's promises.

import { Malformed, Reader } from "./bytes.js";
import type { Change, Result, Row } from "./events.js";
import { memberOf, setMember } from "./members.js";
import type { Frame, Frontier, Section } from "./messages.js";
import type { Schema, Table } from "./schema.js";
import { type InRoom, type Key, type Point, readRowId, readValue, type Value } from "./values.js";

/** An op's first byte is eight times one of these, or else begins a short update. */
const [INSERT, UPDATE, REMOVE, ENTER, LEAVE, EVENT, NAMING_UPDATE, SKIP] = Array(8).keys();
const POSITION_SPAN = 64;
const HANDLES = 2 ** 13;
const UNITS_MM = [undefined, 1, 10, 100, 1000];

/** The layouts of short updates, by the low five bits of their first byte. */
const FORMS = Array.from({ length: 32 }, (_, low) =>
  [
    { tag: 0b1, tagBits: 1, stepBits: 6, hasCells: false },
    { tag: 0b010, tagBits: 3, stepBits: 9, hasCells: false },
    { tag: 0b110, tagBits: 3, stepBits: 13, hasCells: false },
    { tag: 0b00100, tagBits: 5, stepBits: 0, hasCells: true },
    { tag: 0b01100, tagBits: 5, stepBits: 12, hasCells: true },
  ].find(({ tag, tagBits }) => low % 2 ** tagBits === tag),
);

interface Name {
  table: number;
  key: Key;
  shard: number;
  unitMm?: number;
  /** Steps are added to this copy of the position, because an application can alter the point in a row. */
  pointMm?: Point;
  /** The room that the position is in. A step never leaves it. */
  room?: Pick<InRoom, "in" | "table">;
}

/** What each of a result's handles stands for. */
export class Names {
  private readonly byHandle = new Map<number, Name>();
  private readonly byRow = new Map<string, Name>();

  set(handle: number, name: Name): void {
    const replaced = this.byHandle.get(handle);
    if (replaced) this.byRow.delete(`${replaced.table}/${replaced.key}`);
    this.byHandle.set(handle, name);
    this.byRow.set(`${name.table}/${name.key}`, name);
  }

  get(handle: number): Name | undefined {
    return this.byHandle.get(handle);
  }

  ofRow(table: number, key: Key): Name | undefined {
    return this.byRow.get(`${table}/${key}`);
  }
}

/** The gateway broke one of the promises of docs/guarantees.md. */
export class Violation extends Error {}

/** `shown` is what the query shows of each table. Each change is noted before the next can fail. */
export function applySection(
  result: Result,
  names: Names,
  section: Section,
  span: { from: Frontier; frame: Frame },
  shown: (table: number) => Table | undefined,
  changes: Change[],
): void {
  new SectionReader(result, names, section, span, shown, changes).applyAll();
}

class SectionReader {
  private readonly reader: Reader;
  /** How far each shard's changes have got. */
  private readonly reached = new Map<number, number>();

  constructor(
    private readonly result: Result,
    private readonly names: Names,
    private readonly section: Section,
    private readonly span: { from: Frontier; frame: Frame },
    private readonly shown: (table: number) => Table | undefined,
    private readonly changes: Change[],
  ) {
    this.reader = new Reader(section.ops);
  }

  applyAll(): void {
    const { reader } = this;
    while (!reader.done) {
      const first = reader.byte();
      if (first % 8) this.applyShort(0, first);
      else if (first === 8 * SKIP) this.applyShort(reader.varint(), reader.byte());
      else this.applyFull(first / 8);
    }
  }

  private applyFull(kind: number): void {
    const { reader } = this;
    const name = kind === NAMING_UPDATE ? reader.byte() | (reader.byte() << 8) : undefined;
    const isChange = kind !== ENTER && kind !== LEAVE;
    const [shard, position] = isChange ? [reader.varint(), reader.varint()] : [0, 0];
    const { table: tableId, key } = readRowId(reader);
    const table = this.shown(tableId);
    if (kind > NAMING_UPDATE || !table) throw new Malformed();

    const rows = tableIn(this.result, table.name);
    if (isChange) this.advance(table, key, shard, this.least(shard), position);
    const { subscription } = this.section;
    if (kind === EVENT) {
      const event = readCells(reader, table, defaults(table));
      return void this.changes.push({ subscription, table: table.name, key, event });
    }
    const old = rows.get(key);
    checkHeld(table, key, old, kind !== INSERT && kind !== ENTER);
    const isGone = kind === REMOVE || kind === LEAVE;
    const row = isGone
      ? undefined
      : readCells(reader, table, old ? { ...old } : defaults(table, { [table.keyName]: key }));
    if (row) rows.set(key, row);
    else rows.delete(key);
    this.changes.push({ subscription, table: table.name, key, old, row });
    if (name !== undefined)
      this.names.set(name % HANDLES, { table: tableId, key, shard, unitMm: UNITS_MM[name >> 13] });
    const named = old && row && this.names.ofRow(tableId, key);
    if (named) notePoint(named, table, old, row);
  }

  /** Its word has up to 48 bits, so it is read as two halves. The first ends at most 4 bits after the handle. */
  private applyShort(skipped: number, first: number): void {
    const [{ reader }, form] = [this, FORMS[first % 32]];
    if (!form) throw new Malformed();
    const fields = (first | (reader.byte() << 8) | (reader.byte() << 16)) >> form.tagBits;
    let steps = fields >> 19;
    for (let bits = 5 - form.tagBits; bits < 2 * form.stepBits; bits += 8) steps |= reader.byte() << bits;

    const name = this.names.get((fields >> 6) % HANDLES);
    const table = name && this.shown(name.table);
    if (!table) throw new Violation("S3: a change has a handle that stands for no row of the result");
    const { key, shard } = name;
    const least = this.least(shard);
    const ahead = (fields - (least % POSITION_SPAN)) & (POSITION_SPAN - 1);
    this.advance(table, key, shard, least, least + ahead + skipped * POSITION_SPAN);

    const rows = tableIn(this.result, table.name);
    const old = rows.get(key);
    checkHeld(table, key, old, true);
    const row = { ...old };
    if (form.stepBits) takeStep(row, table, name, steps, form.stepBits);
    if (form.hasCells) readCells(reader, table, row);
    rows.set(key, row);
    this.changes.push({ subscription: this.section.subscription, table: table.name, key, old, row });
  }

  /** The least position that the next change of a shard may have. */
  private least(shard: number): number {
    return this.reached.get(shard) ?? (this.span.from.get(shard) ?? 0) + 1;
  }

  /** Checks that a change comes in its shard's order, and within the frame's end. */
  private advance(table: Table, key: Key, shard: number, least: number, position: number): void {
    const { frontier, left } = this.span.frame;
    this.reached.set(shard, position);
    if (this.section.fresh || position < least || position > (frontier.get(shard) ?? left.get(shard) ?? -1))
      throw new Violation(`S1: ${table.name} ${key} changed out of order, at ${shard}:${position}`);
  }
}

function checkHeld(table: Table, key: Key, old: Row | undefined, mustBeHeld: boolean): void {
  if (mustBeHeld === (old !== undefined)) return;
  const how = old ? "came again while the client held it" : "changed or left while the client lacked it";
  throw new Violation(`S3: ${table.name} ${key} ${how}`);
}

/** `steps` has two signed numbers of `bits` bits. The sum is in whole millimetres, so that no error builds up. */
function takeStep(row: Record<string, Value>, table: Table, name: Name, steps: number, bits: number): void {
  const [column, { unitMm, pointMm, room }] = [placeColumn(table), name];
  if (column === undefined || !unitMm || !pointMm) throw new Malformed();
  pointMm.x += unitMm * ((steps << (32 - bits)) >> (32 - bits));
  pointMm.y += unitMm * ((steps << (32 - 2 * bits)) >> (32 - bits));
  const [x, y] = [pointMm.x / 1000, pointMm.y / 1000];
  setMember(row, column, room ? { in: room.in, table: room.table, x, y } : { x, y });
}

/** Takes note of a row's position, if a full update has just brought one. */
function notePoint(name: Name, table: Table, old: Row, row: Row): void {
  const column = placeColumn(table);
  if (column === undefined || memberOf(row, column) === memberOf(old, column)) return;
  const point = memberOf(row, column) as Point | InRoom | null;
  name.room =
    typeof point?.x === "number" && "in" in point ? { in: point.in, table: point.table } : undefined;
  name.pointMm =
    typeof point?.x === "number"
      ? { x: Math.round(point.x * 1000), y: Math.round(point.y * 1000) }
      : undefined;
}

function placeColumn(table: Table): string | undefined {
  return table.columns.find(({ id }) => id === 0)?.name;
}

/** A table's rows in a result, which gains that table if it lacks it. */
export function tableIn(result: Result, table: string): Map<Key, Row> {
  return memberOf(result, table) ?? setMember(result, table, new Map());
}

function defaults(table: Table, row: Record<string, Value> = {}): Row {
  for (const { name, absent } of table.columns) if (absent !== undefined) setMember(row, name, absent);
  return row;
}

/** Lays the cells over `row`, in place. */
function readCells(reader: Reader, table: Table, row: Record<string, Value>): Row {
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
