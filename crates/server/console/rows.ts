// The rows of one table in one zone, a page at a time.

import { api, type Rows } from "./api.js";
import { fill, find, makeTable } from "./dom.js";

const table = find<HTMLSelectElement>("#table");
const buttons = { previous: find<HTMLButtonElement>("#previous"), next: find<HTMLButtonElement>("#next") };
/** The key at which the page begins. */
let from = 0;
/** Counts the user's choices. An answer to an earlier one is not shown. */
let choice = 0;

export const tableOf = ({ columns, rows }: Pick<Rows, "columns" | "rows">): HTMLElement =>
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

table.onchange = () => turnTo(0);
