// What `zonedb top` shows: the runs, time and failures of each of the game's functions.

import { api, type Top } from "./api.js";
import { fill, fillTable, make } from "./dom.js";

const HEADINGS = ["Function", "Runs/s", "CPU", "Mean", "Longest", "Runs", "Rejected", "Failed", "Last error"];

/** The function that takes the most time is first. */
export async function askFunctions(): Promise<void> {
  const { functions, warning } = await api<Top>("functions");
  const row = (it: Top["functions"][0]) => [
    it.name,
    it.runs_a_second.toFixed(1),
    `${(it.cores * 100).toFixed(1)}%${it.throttled_shards ? ", throttled" : ""}`,
    `${it.mean_ms.toFixed(3)} ms`,
    it.longest_ms === null ? null : `${it.longest_ms.toFixed(3)} ms in shard ${it.longest_shard}`,
    it.runs,
    it.rejected,
    it.failed,
    // The error has an element of its own, so that it stays selected while its age changes.
    it.last_error &&
      make(
        "span",
        `${it.last_error.seconds_ago} s ago in shard ${it.last_error.shard}: `,
        make("span", it.last_error.text),
      ),
  ];
  if (functions.length) fillTable("#functions", HEADINGS, functions.map(row));
  else fill("#functions", "No function has run since the last publish.");
  fill("#functions-lack", warning ?? "");
}

export function clearFunctions(why: string): void {
  fill("#functions");
  fill("#functions-lack", why);
}
