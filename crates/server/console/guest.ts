// The console's own client. It is an ordinary guest, so it can do only what the game lets any player.

import {
  connect,
  type Field,
  type Point,
  type Query,
  type Signature,
  type Subscription,
} from "zonedb-client";
import { fill, fillSelect, find, make } from "./dom.js";

/** The first query is tried on at most this many zones each way. */
const FIRST_WATCHED_ZONES = 4;
const SHOW_EVERY_MS = 100;

/** Wires up the forms for calls and queries. `onDots` gets the watched rows' positions. */
export async function startGuest(onDots: (dots: Point[][]) => void): Promise<void> {
  const storage = {
    getItem: (key: string) => sessionStorage.getItem(`console.${key}`),
    setItem: (key: string, value: string) => sessionStorage.setItem(`console.${key}`, value),
  };
  const db = await connect({ storage });
  const { columns, rows, zoneSize } = db.grid;
  const corner = {
    x: Math.min(columns, FIRST_WATCHED_ZONES) * zoneSize,
    y: Math.min(rows, FIRST_WATCHED_ZONES) * zoneSize,
  };

  /** Something valid to start from. Two points make a rectangle. */
  const example = (params: Field[]) => {
    const needed = params.filter(isNeeded);
    const points = needed.filter(isPoint).length > 1 ? [{ x: 0, y: 0 }, corner] : [];
    const plain = { bool: false, float: 30, string: "", bytes: "", list: [], key: db.me, place: null };
    const value = ({ type }: Field): unknown => {
      if (type.kind === "int") return Math.min(Math.max(1, type.min), type.max);
      if (type.kind === "point") return points.shift() ?? { x: 10, y: 10 };
      if (type.kind === "struct") return object(type.fields);
      if (type.kind !== "enum") return plain[type.kind];
      const [{ name, fields }] = type.variants;
      return type.plain ? name : { kind: name, ...object(fields) };
    };
    const object = (fields: Field[]) =>
      Object.fromEntries(fields.filter(isNeeded).map((field) => [field.name, value(field)]));
    return JSON.stringify(object(params));
  };

  const calls = () => db.schema.calls;
  const refreshCalls = form("#call", calls, example, async ({ name }, args) => {
    const { shard, position, value } = await db.call(name, args);
    return `Committed in zone ${shard} at position ${position}${value === null ? "" : `: ${JSON.stringify(value)}`}`;
  });

  let watched: { query: Query; subscription: Subscription<any> } | undefined;
  const areasFirst = () =>
    db.schema.queries.toSorted((a, b) => b.params.filter(isPoint).length - a.params.filter(isPoint).length);
  const refreshQueries = form("#watch", areasFirst, example, async (query, args) => {
    const subscription = db.subscribe(query.name, args);
    watched?.subscription.unsubscribe();
    watched = { query, subscription };
    await subscription.ready;
    return "";
  });

  db.on("game", () => (refreshCalls(), refreshQueries()));
  setInterval(() => {
    if (!watched || document.hidden) return;
    fill(
      "#frontier",
      ...[...db.frontier].map(([shard, position]) => make("span", `${shard} `, make("b", String(position)))),
    );
    const { query, subscription } = watched;
    const places = query.tables.map((table) => {
      const place = table.columns.find((column) => column.type.kind === "place")?.name ?? "";
      return [...subscription.rows(table.name).values()]
        .map((row) => row[place])
        .filter((at) => at?.x !== undefined && at.in === undefined); // A room is not on the map.
    });
    onDots(places);
  }, SHOW_EVERY_MS);
  find<HTMLFormElement>("#watch").requestSubmit();
}

const isNeeded = (param: Field) => param.absent === undefined;

/** JSON has no bytes, so a string stands for its UTF-8 wherever the fields call for bytes. */
function withBytes(fields: Field[], given: any): any {
  const convert = (type: Field["type"], value: any): unknown => {
    if (type.kind === "bytes" && typeof value === "string") return new TextEncoder().encode(value);
    if (type.kind === "list" && Array.isArray(value)) return value.map((item) => convert(type.item, item));
    if (type.kind === "struct") return withBytes(type.fields, value);
    if (type.kind !== "enum") return value;
    return withBytes(type.variants.find(({ name }) => name === value?.kind)?.fields ?? [], value);
  };
  for (const { name, type } of fields) if (given?.[name] != null) given[name] = convert(type, given[name]);
  return given;
}

const isPoint = (param: Field) => param.type.kind === "point";

/** A choice of name, its arguments as JSON, and a line for the outcome. Returns what refreshes the choice. */
function form<T extends Signature>(
  id: string,
  choices: () => T[],
  example: (params: Field[]) => string,
  submit: (choice: T, args: object) => Promise<string>,
): () => void {
  const [select, input] = [find<HTMLSelectElement>(`${id} select`), find<HTMLInputElement>(`${id} input`)];
  const chosen = () => choices().find(({ name }) => name === select.value);
  const suggest = () => void (input.value = example(chosen()?.params ?? []));
  const run = async (choice = chosen()) => {
    if (!choice) return "The game has none.";
    return submit(choice, withBytes(choice.params, JSON.parse(input.value || "{}")));
  };
  select.onchange = suggest;
  find(id).onsubmit = async (event) => {
    event.preventDefault();
    find(`${id} .hint`).textContent = await run().catch(
      (error) => `${error.answer?.outcome ?? "Not sent"}: ${error.message}`,
    );
  };
  const refresh = () => {
    const before = select.value;
    fillSelect(
      select,
      choices().map(({ name }) => name),
    );
    if (select.value !== before) suggest();
  };
  refresh();
  return refresh;
}
