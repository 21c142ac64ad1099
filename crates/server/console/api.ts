// The routes of site/console/, and the admin token that they need.

export interface Status {
  columns: number;
  rows: number;
  zone_size: number;
  game_version: number;
  tables: string[];
  /** For each table, the name of its key, and then those of its indexed columns. */
  searchable: Record<string, string[]>;
  /** The first check of the servers that fails. */
  trouble: string | null;
  /** How the game's own code is failing. */
  game_trouble: string | null;
  warnings: string[];
  may_kill: boolean;
  /** Only the directory's writer knows which gateways run. */
  knows_gateways: boolean;
  zones: { writer: number | null; followers: number[]; position: number | null; load: number }[];
  nodes: {
    id: number;
    address: string;
    machine: string;
    state: string;
    replicas: number;
    writers: number;
    load: number;
  }[];
  gateways: { url: string; clients: number | null; mirrors: number | null }[];
  /** The URLs of the gateways that have lately left the map. */
  missing_gateways: string[];
  heaviest: { kind: "player" | "zone"; id: number; server: string; cores: number; bytes_a_second: number }[];
}

export interface Top {
  functions: {
    name: string;
    runs_a_second: number;
    cores: number;
    runs: number;
    mean_ms: number;
    longest_ms: number | null;
    longest_shard: number | null;
    rejected: number;
    failed: number;
    throttled_shards: number;
    last_error: { text: string; shard: number; seconds_ago: number } | null;
  }[];
  /** Names the nodes and zones that the figures lack. */
  warning: string | null;
}

export interface Rows {
  position: number;
  is_shared: boolean;
  count: number;
  /** How many rows come before this page. */
  skipped: number;
  /** The keys at which the pages on either side begin. */
  previous: number | null;
  next: number | null;
  columns: string[];
  rows: Record<string, unknown>[];
}

/** A row, and then the rows that it owns, by table. */
export interface Found {
  /** A shared row is in none. */
  zone: number | null;
  position: number;
  tables: (Pick<Rows, "columns" | "rows"> & { name: string; are_inside: boolean })[];
}

/** Rows that have a value in an indexed column. */
export interface Matches extends Pick<Rows, "columns" | "rows"> {
  has_more: boolean;
  is_migrating: boolean;
}

export class Unauthorized extends Error {}

// Kept for this tab only, and apart from the tabs that the game is opened in.
const TOKEN = "zonedb.admin";

export const setToken = (token: string) => sessionStorage.setItem(TOKEN, token);

/** Longer than the gateway waits for nodes. A later answer may be old, so it is never shown. */
const ANSWER_WITHIN_MS = 5000;

const wrongToken = (): Error => new Unauthorized("that is not this cluster's admin token");

function authorization(): Headers {
  try {
    return new Headers({ authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` });
  } catch {
    // It has a character that no header can carry, such as a curly quote.
    throw wrongToken();
  }
}

export async function api<T>(path: string, method = "GET"): Promise<T> {
  const request = { method, headers: authorization(), signal: AbortSignal.timeout(ANSWER_WITHIN_MS) };
  const [response, text] = await fetch(`/console/api/${path}`, request)
    .then(async (response) => [response, await response.text()] as const)
    .catch(() => Promise.reject(new Error("this page's gateway does not answer")));
  if (response.ok) return JSON.parse(text);
  if (response.status !== 401) throw new Error(text);
  throw sessionStorage.getItem(TOKEN) ? wrongToken() : new Unauthorized(text);
}
