// The first connection: finding gateways, and being the same guest as last time.

import { Client, type Game, type Options } from "./client.js";
import { Guests } from "./guests.js";
import { Refusal } from "./messages.js";
import { keepUnasked } from "./unasked-guests.js";
import { AwayFromHome } from "./vetting.js";

const FIRST_WELCOME_WITHIN_MS = 15_000;

/** Resolves once a gateway has welcomed the client. In a page that a gateway serves, it needs no options. */
export async function connect<G extends Game = Game>(options: Options = {}): Promise<Client<G>> {
  const gateways = options.gateways ?? (await gatewaysOfThisPage());
  if (options.token) return welcomed(new Client({ ...options, gateways }), gateways);

  const open = (token?: string) => welcomed(new Client<G>({ ...options, gateways, token }), gateways);
  const guests = new Guests(options.storage, gateways);
  const client = await asGuest(guests, gateways, open, options.mayReplaceGuest ?? onlyIfDisowned);
  if (options.storage === undefined && !guests.lasting) keepUnasked(gateways[0], client.credential);
  return client;
}

/** A world that has not vouched for this address may yet do so. All that a new guest played would then be out of reach. */
function onlyIfDisowned(why: Refusal): boolean {
  if (why.code === "forbidden") return false;
  console.warn(`zonedb: the player begins again as a new guest, and the stored one is kept: ${why.message}`);
  return true;
}

/** Offers the stored guests in turn, and asks for a new one if none is this world's. */
async function asGuest<G extends Game>(
  guests: Guests,
  gateways: string[],
  open: (token?: string) => Promise<Client<G>>,
  mayReplace: NonNullable<Options["mayReplaceGuest"]>,
): Promise<Client<G>> {
  /** Why the player cannot be a stored guest that is, or may be, of this world. */
  let doubt: Refusal | undefined;
  let client: Client<G> | undefined, newcomer: Client<G> | undefined;
  // The stored credential still works, so a full storage must not lock the player out.
  const keepAgain = (text: string) => guests.keep(text).catch((error) => console.error("zonedb:", error));
  try {
    for (let isKept = false; !isKept;) {
      const guest = await guests.next();
      if (!guest && !newcomer && doubt && !(await mayReplace(doubt))) throw doubt;
      if (!guest) {
        client = newcomer ??= await open();
        // Two tabs that open together both find no guest. The later one then takes the other's, or it would displace that.
        isKept = await guests.keep(client.credential);
        continue;
      }
      try {
        client = await open(String(guest));
      } catch (error) {
        const isOwnWorld = error instanceof AwayFromHome;
        if (!isOwnWorld && (error as Refusal).code !== "unauthorized") throw error;
        if ((isOwnWorld || !guest.isAway(gateways)) && doubt?.code !== "forbidden") doubt = error as Refusal;
        continue;
      }
      newcomer?.close();
      isKept = true;
      await keepAgain(client.credential);
    }
  } catch (error) {
    newcomer?.close();
    throw error;
  }
  client!.on("credential", keepAgain);
  return client!;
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
