// The rows of one table in one zone, a page at a time, and the search for a row by its key.

import { api, type Found, type Rows } from "./api.js";
import { fill, find, make, makeTable } from "./dom.js";

const table = find<HTMLSelectElement>("#table");
const buttons = { previous: find<HTMLButtonElement>("#previous"), next: find<HTMLButtonElement>("#next") };
/** The key at which the page begins. */
let from = 0;
/** Counts the user's choices. An answer to an earlier one is not shown. */
let choice = 0;

/** Counts the searches in the same way. */
let searches = 0;

const tableOf = ({ columns, rows }: Pick<Rows, "columns" | "rows">): HTMLElement =>
  makeTable(
    columns,
    rows.map((row) => columns.map((column) => JSON.stringify(row[column]))),
  );

/** Goes to the page that begins at this key. */
export function turnTo(key: number): void {
  from = key;
  choice += 1;
  buttons.previous.disabled = buttons.next.disabled = true;
}

export async function askRows(zone: number): Promise<void> {
  const [name, askedFor] = [table.value, choice];
  if (!name) return;
  const page = await api<Rows>(`zones/${zone}/tables/${encodeURIComponent(name)}?from=${from}`);
  if (askedFor !== choice) return;
  const { position, is_shared, count, skipped, rows } = page;
  const place = is_shared ? "Shared by all zones" : `Zone ${zone}`;
  fill(
    "#rows-title",
    `${place}: ${count} ${count === 1 ? "row" : "rows"} of ${name} at position ${position}`,
  );
  fill("#rows", tableOf(page));
  find("#pages").hidden = rows.length === count;
  const range = `Showing ${skipped + 1} to ${skipped + rows.length} of ${count}`;
  fill("#pages span", rows.length ? range : "The rows of this page have gone");
  for (const side of ["previous", "next"] as const) {
    buttons[side].disabled = page[side] === null;
    buttons[side].onclick = () => (turnTo(page[side]!), find("#rows").scrollTo(0, 0));
  }
}

export function clearRows(why: string): void {
  fill("#rows-title", why);
  fill("#rows");
  find("#pages").hidden = true;
}

async function search(name: string, key: string): Promise<HTMLElement[]> {
  const { zone, position, tables } = await api<Found>(
    `tables/${encodeURIComponent(name)}/rows/${encodeURIComponent(key)}`,
  );
  const [row, ...owned] = tables;
  const place = zone === null ? "Shared by all zones" : `In zone ${zone}`;
  return [
    make("p", `${place} at position ${position}, as of ${new Date().toLocaleTimeString()}`),
    tableOf(row),
    ...owned.flatMap((part) => [make("p", `It owns ${part.rows.length} of ${part.name}`), tableOf(part)]),
  ];
}

find("#search").onsubmit = async (event) => {
  event.preventDefault();
  const askedFor = ++searches;
  fill("#found", make("p", "Looking…"));
  const [name, key] = ["select", "input"].map((field) =>
    find<HTMLInputElement>(`#search ${field}`).value.trim(),
  );
  const found = await search(name, key).catch((error) => [make("p", error.message)]);
  if (askedFor === searches) fill("#found", ...found);
};

table.onchange = () => turnTo(0);
