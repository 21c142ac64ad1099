// The first connection: finding gateways, and being the same guest as last time.

import { Client, type Game, type Options } from "./client.js";
import { Refusal } from "./messages.js";

/** The storage key of a credential for each world that was visited, with spaces between them. */
const GUESTS = "zonedb.guests";
/** The only storage key that older clients know. What it holds is never replaced. */
const FIRST_GUEST = "zonedb.guest";
const FIRST_WELCOME_WITHIN_MS = 15_000;

/** Resolves once a gateway has welcomed the client. In a page that a gateway serves, it needs no options. */
export async function connect<G extends Game = Game>(options: Options = {}): Promise<Client<G>> {
  const gateways = options.gateways ?? (await gatewaysOfThisPage());
  if (options.token) return welcomed(new Client({ ...options, gateways }), gateways);

  const storage = options.storage === undefined ? globalThis.window?.sessionStorage : options.storage;
  const asGuest = (token?: string) => welcomed(new Client<G>({ ...options, gateways, token }), gateways);
  // Only a world can tell which credential is its own. One that it refuses is another world's, and is kept.
  let client: Client<G> | undefined;
  for (const credential of guestsIn(storage)) {
    client ??= await asGuest(credential).catch((error) => {
      if (error.code !== "unauthorized") throw error;
      return undefined;
    });
  }
  client ??= await asGuest();
  if (storage) {
    keepGuest(storage, client.credential);
    client.on("credential", (renewed) => keepGuest(storage, renewed));
  }
  return client;
}

/** The stored credentials, the most recently used first. */
function guestsIn(storage: Options["storage"]): string[] {
  const stored = [GUESTS, FIRST_GUEST].flatMap((key) => storage?.getItem(key)?.split(" ") ?? []);
  return [...new Set(stored)].filter((credential) => credential !== "");
}

/** Reads the storage afresh, because another tab may have added a guest while this one was connecting. */
function keepGuest(storage: NonNullable<Options["storage"]>, credential: string): void {
  const guests = new Set([credential, ...guestsIn(storage)]);
  if (!storage.getItem(FIRST_GUEST)) storage.setItem(FIRST_GUEST, credential);
  storage.setItem(GUESTS, [...guests].join(" "));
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
  let isRenewed = false;
  try {
    undo.push(client.on("credential", () => (isRenewed = true)));
    await new Promise((resolve, reject) => {
      const silence = `no gateway answers at ${gateways.join(" or ")}: is the cluster running, and does it allow this page's origin? If \`token\` is a function, has it returned?`;
      const timer = setTimeout(() => reject(new Refusal("unavailable", silence)), FIRST_WELCOME_WITHIN_MS);
      undo.push(() => clearTimeout(timer), client.on("stopped", reject));
      undo.push(client.on("state", (state) => state === "live" && resolve(state)));
      client.goOnline();
    });
    // The application can listen only once it has the client.
    if (isRenewed) setTimeout(() => client.emit("credential", client.credential));
    return client;
  } catch (error) {
    client.close();
    throw error;
  } finally {
    undo.forEach((step) => step());
  }
}
