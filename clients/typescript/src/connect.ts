// The first connection: finding gateways, and being the same guest as last time.

import { Client, type Game, type Options } from "./client.js";
import { Refusal } from "./messages.js";

const GUEST = "zonedb.guest";
const FIRST_WELCOME_WITHIN_MS = 15_000;

/** Resolves once a gateway has welcomed the client. In a page that a gateway serves, it needs no options. */
export async function connect<G extends Game = Game>(options: Options = {}): Promise<Client<G>> {
  const gateways = options.gateways ?? (await gatewaysOfThisPage());
  if (options.token) return welcomed(new Client({ ...options, gateways }), gateways);

  const storage = options.storage === undefined ? globalThis.window?.sessionStorage : options.storage;
  const asGuest = (token?: string) => welcomed(new Client<G>({ ...options, gateways, token }), gateways);
  const known = storage?.getItem(GUEST) ?? undefined;
  const client = await asGuest(known).catch((error) => {
    // The same address may have another world now, which has never heard of this guest.
    if (known && error.code === "unauthorized") return asGuest();
    throw error;
  });
  storage?.setItem(GUEST, client.credential);
  return client;
}

async function gatewaysOfThisPage(): Promise<string[]> {
  const response = globalThis.window && (await fetch("/zonedb/gateways.json"));
  const gateways = response?.ok && (await response.json().catch(() => undefined));
  if (!gateways)
    throw new TypeError('say where the cluster is: connect({ gateways: ["ws://127.0.0.1:7420"] })');
  return gateways;
}

async function welcomed<G extends Game>(client: Client<G>, gateways: string[]): Promise<Client<G>> {
  const undo: (() => void)[] = [];
  try {
    await new Promise((resolve, reject) => {
      const silence = `no gateway answers at ${gateways.join(" or ")}: is the cluster running, and does it allow this page's origin?`;
      const timer = setTimeout(() => reject(new Refusal("unavailable", silence)), FIRST_WELCOME_WITHIN_MS);
      undo.push(() => clearTimeout(timer), client.on("stopped", reject));
      undo.push(client.on("state", (state) => state === "live" && resolve(state)));
      client.goOnline();
    });
    return client;
  } catch (error) {
    client.close();
    throw error;
  } finally {
    undo.forEach((step) => step());
  }
}
