// The routes of site/console.rs, and the admin token that they need.

export interface Status {
  columns: number;
  rows: number;
  zone_size: number;
  game_version: number;
  tables: string[];
  trouble: string | null;
  may_kill: boolean;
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
  heaviest: { kind: "player" | "zone"; id: number; server: string; cores: number; bytes_a_second: number }[];
}

export interface Rows {
  position: number;
  count: number;
  columns: string[];
  rows: Record<string, unknown>[];
}

export class Unauthorized extends Error {}

// Kept for this tab only, and apart from the tabs that the game is opened in.
const TOKEN = "zonedb.admin";

export const setToken = (token: string) => sessionStorage.setItem(TOKEN, token);

export async function api<T>(path: string, method = "GET"): Promise<T> {
  const headers = { authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` };
  const response = await fetch(`/console/api/${path}`, { method, headers }).catch(() => {
    throw new Error("this page's gateway does not answer");
  });
  if (response.ok) return response.json();
  const why = await response.text();
  if (response.status !== 401) throw new Error(why);
  throw new Unauthorized(sessionStorage.getItem(TOKEN) ? "that is not this cluster's admin token" : why);
}
