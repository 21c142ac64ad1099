// The search for a row by its key or by an indexed column, and the rows that it owns.

import { api, type Found, type Matches, type Status } from "./api.js";
import { fill, fillSelect, find, make, makeTable } from "./dom.js";
import { tableOf } from "./rows.js";

const [table, column] = ["#search-table", "#search-column"].map((id) => find<HTMLSelectElement>(id));
const input = find<HTMLInputElement>("#search input");
let searchable: Status["searchable"] = {};
/** Counts the searches. An answer to an earlier one is not shown. */
let searches = 0;

const isByKey = (): boolean => column.selectedIndex <= 0;

/** Offers the chosen table's key and indexed columns. */
function showColumns(): void {
  fillSelect(column, searchable[table.value] ?? []);
  input.placeholder = isByKey() ? "A whole number" : "The exact value";
  input.required = isByKey();
  if (isByKey()) input.pattern = "\\s*\\d+\\s*";
  else input.removeAttribute("pattern");
}

export function offerSearches(status: Status): void {
  searchable = status.searchable;
  fillSelect(table, status.tables);
  showColumns();
}

async function byKey(name: string, key: string): Promise<HTMLElement[]> {
  const { zone, position, tables } = await api<Found>(
    `tables/${encodeURIComponent(name)}/rows/${encodeURIComponent(key)}`,
  );
  const [row, ...owned] = tables;
  const place = zone === null ? "Shared by all zones" : `In zone ${zone}`;
  return [
    make("p", `${place} at position ${position}, as of ${new Date().toLocaleTimeString()}`),
    tableOf(row),
    ...owned.flatMap((part) => [
      make("p", `It ${part.are_inside ? "holds" : "owns"} ${part.rows.length} of ${part.name}`),
      tableOf(part),
    ]),
  ];
}

/** The only match is shown with what it owns. Several are listed, each with a button that does so. */
async function byColumn(name: string, column: string, value: string): Promise<HTMLElement[]> {
  const { columns, rows, has_more, is_migrating } = await api<Matches>(
    `tables/${encodeURIComponent(name)}/matches?${new URLSearchParams({ column, value })}`,
  );
  const notes = is_migrating
    ? [make("p", "Rows that await a migration were compared by their old values.")]
    : [];
  const [keyName, ...others] = columns;
  if (rows.length === 1 && !has_more) return [...notes, ...(await byKey(name, String(rows[0][keyName])))];
  const count = has_more ? `More than these ${rows.length}` : rows.length || "No";
  const heading = make("p", `${count} rows of ${name} have the ${column} ${JSON.stringify(value)}`);
  const line = (row: Record<string, unknown>) => {
    const key = String(row[keyName]);
    const button = Object.assign(make("button", key), {
      type: "button",
      onclick: () => show(byKey(name, key)),
    });
    return [button, ...others.map((other) => JSON.stringify(row[other]))];
  };
  return [...notes, heading, ...(rows.length ? [makeTable(columns, rows.map(line))] : [])];
}

async function show(search: Promise<HTMLElement[]>): Promise<void> {
  const askedFor = ++searches;
  fill("#found", make("p", "Looking…"));
  const found = await search.catch((error) => [make("p", error.message)]);
  if (askedFor === searches) fill("#found", ...found);
}

find("#search").onsubmit = (event) => {
  event.preventDefault();
  show(isByKey() ? byKey(table.value, input.value.trim()) : byColumn(table.value, column.value, input.value));
};

table.onchange = column.onchange = showColumns;
