// The first connection: finding gateways, and being the same guest as last time.

import { Client, type Game, type Options } from "./client.js";
import { Guests } from "./guests.js";
import { Refusal } from "./messages.js";

const FIRST_WELCOME_WITHIN_MS = 15_000;

/** Resolves once a gateway has welcomed the client. In a page that a gateway serves, it needs no options. */
export async function connect<G extends Game = Game>(options: Options = {}): Promise<Client<G>> {
  const gateways = options.gateways ?? (await gatewaysOfThisPage());
  if (options.token) return welcomed(new Client({ ...options, gateways }), gateways);

  const guests = new Guests(options.storage);
  const asGuest = (token?: string) => welcomed(new Client<G>({ ...options, gateways, token }), gateways);
  const asStoredGuest = async () => {
    for (let credential; (credential = await guests.next());) {
      // A world is sent only a credential that it has proved to be its own. One that it refuses is another world's, and is kept.
      const client = await asGuest(credential).catch((error) => {
        if (error.code !== "unauthorized") throw error;
      });
      if (client) return client;
    }
    return undefined;
  };

  const kept = async (client: Client<G>) => {
    client.on("credential", (renewed) => guests.keep(renewed));
    try {
      await guests.keep(client.credential);
    } catch (error) {
      client.close();
      throw error;
    }
    return client;
  };
  const asNewGuest = async () => {
    const client = await asGuest();
    // Two tabs that open together both find no guest. The later one takes the other's, or it would displace that.
    if (!(await guests.hasUntried())) return kept(client);
    const theirs = await asStoredGuest().catch((error) => {
      client.close();
      throw error;
    });
    if (theirs) client.close();
    return kept(theirs ?? client);
  };

  const stored = await asStoredGuest();
  return stored ? kept(stored) : guests.inTurn(asNewGuest);
}

async function gatewaysOfThisPage(): Promise<string[]> {
  const ask = async (path: string) => {
    const response = globalThis.location && (await fetch(path));
    return response?.ok && (await response.json().catch(() => undefined));
  };
  // A proxy may serve the page under a prefix.
  const gateways = (await ask("zonedb/gateways.json")) || (await ask("/zonedb/gateways.json"));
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
      const silence = `no gateway answers at ${gateways.join(" or ")}: is the cluster running, and does it allow this page's origin? If \`token\` is a function, has it given a credential?`;
      const why = () => (client.lastGoodbye ? `the gateway refuses: ${client.lastGoodbye}` : silence);
      let timer: ReturnType<typeof setTimeout> | undefined;
      // A wait in the queue of logins has no limit.
      const restartTimer = (place: number) => {
        clearTimeout(timer);
        if (!place)
          timer = setTimeout(() => reject(new Refusal("unavailable", why())), FIRST_WELCOME_WITHIN_MS);
      };
      restartTimer(0);
      undo.push(() => clearTimeout(timer), client.on("stopped", reject), client.on("queued", restartTimer));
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
