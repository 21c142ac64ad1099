// A player's stored guests, one for each world that was visited. The C# client stores the same text: see clients/guests.json.

import { EARLIER_HOMES, Guest } from "./guest.js";
import {
  cannotKeep,
  defaultStorage,
  type GuestStorage,
  inTurn,
  isLater,
  type Soon,
  then,
} from "./storage.js";

type Store = GuestStorage | null | undefined;

/** The key of the guests, in the order in which they are offered. */
const GUESTS = "zonedb.guests";
/** The first clients stored their one credential under this key. */
const FIRST_GUEST = "zonedb.guest";
/** A guest's earlier credentials serve if its world is restored. A stranger's server must not fill the storage with them. */
const CREDENTIALS_EACH = 4;

/** Each method reads the storage afresh, because another tab may have added a guest. */
export class Guests {
  readonly lasting: Store;
  /** Earlier clients kept a guest for each tab. Such a tab goes on as that guest, who is now kept for the browser too. */
  private readonly ofTab: Store;
  private readonly tried = new Set<string>();
  /** The guest that was offered or kept last. There is none while the client asks for a new one. */
  private current: Guest | undefined;
  /** The storage has given a promise, so another client could write between a read and its write. */
  private givesPromises = false;

  constructor(storage: Store, gateways: string[]) {
    this.lasting = storage === undefined ? defaultStorage(gateways) : storage;
    this.ofTab = storage === undefined ? globalThis.window?.sessionStorage : undefined;
  }

  /** The next guest to offer. */
  async next(): Promise<Guest | undefined> {
    this.current = await this.withStored((ofTab, lasting) => this.untried(ofTab, lasting));
    if (this.current) this.tried.add(this.current.credential);
    return this.current;
  }

  /**
   * Keeps a guest that a world has welcomed. A tab's own guest does not displace the browser's. A new guest gives way to one that
   * another client has stored meanwhile. The result is then false, and `next` has that one.
   */
  async keep(text: string): Promise<boolean> {
    const [guest, offered, { lasting: storage }] = [Guest.parse(text), this.current, this];
    if (!guest || !storage) return true;
    const store = (ofTab: string, lasting: string) => {
      if (!offered && this.untried(ofTab, lasting)) return false;
      this.current = guest;
      const isOfTab = parse(ofTab).some((it) => it.credential === offered?.credential);
      const kept = withGuest(isOfTab ? ofTab : lasting, guest, offered);
      if (isOfTab) this.ofTab!.setItem(GUESTS, kept);
      const all = isOfTab ? format(parse(`${lasting} ${kept}`)) : kept;
      return all === lasting || then(storage.setItem(GUESTS, all), () => true);
    };
    const change = () => this.withStored(store);
    if (offered && !this.givesPromises) return change();
    return inTurn(storage, GUESTS, this.givesPromises, change);
  }

  private untried(ofTab: string, lasting: string): Guest | undefined {
    return parse(`${ofTab} ${lasting}`).find((it) => !this.tried.has(it.credential));
  }

  /** A storage that cannot be read is an error too, since a new guest would displace the one that it may hold. */
  private async withStored<T>(act: (ofTab: string, lasting: string) => Soon<T>): Promise<T> {
    try {
      const outcome = then(read(this.ofTab), (ofTab) =>
        then(read(this.lasting), (lasting) => act(ofTab, lasting)),
      );
      this.givesPromises ||= isLater(outcome);
      return await outcome;
    } catch (cause) {
      throw cannotKeep(cause);
    }
  }
}

function read(store: Store): Soon<string> {
  return then(store?.getItem(GUESTS), (guests) =>
    then(store?.getItem(FIRST_GUEST), (first) => [guests, first].filter(Boolean).join(" ")),
  );
}

/** A credential that comes twice has all its homes, at its first place. A word that no world can have issued is left out. */
export function parse(text: string): Guest[] {
  const guests = new Map<string, Guest>();
  for (const guest of text.split(/\s+/).map(Guest.parse))
    if (guest?.isWellFormed)
      guests.set(guest.credential, guests.get(guest.credential)?.withHomes(guest.homes) ?? guest);
  return [...guests.values()];
}

/** The credentials come first and alone, so that a tab which still has release 0.5 finds its guest. */
function format(guests: Guest[]): string {
  return [...new Set([...guests.map((it) => it.credential), ...guests.map(String)])].join(" ");
}

/**
 * The stored text, once a world has welcomed `guest`, for which the client had `offered` this one or none. A renewed credential
 * goes before the one that it replaces. A new guest goes last, because a refusal of an earlier one may pass.
 */
export function withGuest(text: string, guest: Guest, offered: Guest | undefined): string {
  // A key alone ties no two credentials together, since a stranger's server learns it and can issue it too.
  const isShared = (home: string) => home !== EARLIER_HOMES && guest.homes.includes(home);
  const isKin = (it: Guest) =>
    offered?.unsigned === it.unsigned && (it.homes.length ? it.homes.some(isShared) : !offered.homes.length);
  const stored = parse(text).map((it) => (isKin(it) ? it.withHomes(guest.homes) : it));
  const place = stored.findIndex((it) => it.credential === offered?.credential);
  stored.splice(place < 0 ? stored.length : place, 0, guest);
  let kin = 0;
  const isWanted = (it: Guest) =>
    !isKin(it) || ++kin <= CREDENTIALS_EACH || it.credential === guest.credential;
  return format(parse(stored.join(" ")).filter(isWanted));
}
