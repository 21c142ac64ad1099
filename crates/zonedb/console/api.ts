// The routes of site/console.rs, and the admin token that they need.

import type { Grid } from "zonedb-client";

export interface Status {
  grid: Grid;
  gameVersion: number;
  tables: string[];
  trouble: string | null;
  mayKill: boolean;
  zones: { writer: number | null; followers: number[]; position: number | null; load: number }[];
  nodes: { id: number; address: string; machine: string; state: string; replicas: number }[];
  gateways: { url: string; clients: number | null; zones: number | null }[];
}

export interface Rows {
  position: number;
  count: number;
  columns: string[];
  rows: Record<string, unknown>[];
}

export class Unauthorized extends Error {}

// A game's page has the same origin, and its scripts must not find the token. So it stays in this tab.
const TOKEN = "zonedb.admin";

export const setToken = (token: string) => sessionStorage.setItem(TOKEN, token);

export async function api<T>(path: string, method = "GET"): Promise<T> {
  const headers = { authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` };
  const response = await fetch(`/console/api/${path}`, { method, headers }).catch(() => {
    throw new Error("this page's gateway does not answer");
  });
  if (response.ok) return response.json();
  throw new (response.status === 401 ? Unauthorized : Error)(await response.text());
}
