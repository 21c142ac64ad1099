// A guest's stored credentials, one for each world that was visited.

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

/** The key of the credentials, with spaces between them, in the order in which they are offered. */
const GUESTS = "zonedb.guests";
/** The name of the turns in which that list is read and written back. */
const CHANGE = "zonedb.guests.change";
/** The first clients stored their one credential under this key. */
const FIRST_GUEST = "zonedb.guest";

/** Each method reads the storage afresh, because another tab may have added a guest. */
export class Guests {
  private readonly lasting: Store;
  /** Earlier clients kept a guest for each tab. Such a tab goes on as that guest, who is now kept for the browser too. */
  private readonly ofTab: Store;
  private readonly tried = new Set<string>();
  /** The credential that was offered last, unless none was left. */
  private offered: string | undefined;
  /** The credential that was kept last. */
  private kept: string | undefined;
  /** The storage has given a promise, so another client could write between a read and its write. */
  private givesPromises = false;

  constructor(storage: Store) {
    this.lasting = storage === undefined ? defaultStorage() : storage;
    this.ofTab = storage === undefined ? globalThis.window?.sessionStorage : undefined;
  }

  /** Runs `task` while no other tab that shares the storage runs its own. */
  inTurn<T>(task: () => Promise<T>): Promise<T> {
    return this.lasting ? inTurn(this.lasting, GUESTS, task) : task();
  }

  async hasUntried(): Promise<boolean> {
    return (await this.untried()) !== undefined;
  }

  /** The next credential to offer. */
  async next(): Promise<string | undefined> {
    this.offered = await this.untried();
    if (this.offered) this.tried.add(this.offered);
    return this.offered;
  }

  /**
   * Keeps a credential that a world has accepted or issued. A renewed one goes before the one that it replaces. A new guest
   * goes last, because a refusal of an earlier one may pass. A tab's own guest does not displace the browser's.
   */
  async keep(credential: string): Promise<void> {
    const replaced = this.kept ?? this.offered;
    this.kept = credential;
    const added = (stored: string[]) => {
      stored.splice(replaced ? Math.max(0, stored.indexOf(replaced)) : stored.length, 0, credential);
      return stored;
    };
    const store = (ofTab: string[], lasting: string[]) => {
      if (this.offered === undefined || !ofTab.includes(this.offered))
        return write(this.lasting, added(lasting));
      write(this.ofTab, added(ofTab));
      return write(this.lasting, [...lasting, ...ofTab]);
    };
    const change = () => this.withStored(store);
    await (this.lasting && this.givesPromises ? inTurn(this.lasting, CHANGE, change) : change());
  }

  private untried(): Promise<string | undefined> {
    return this.withStored((ofTab, lasting) => [...ofTab, ...lasting].find((it) => !this.tried.has(it)));
  }

  /** A storage that cannot be read is an error too, since a new guest would displace the one that it may hold. */
  private async withStored<T>(act: (ofTab: string[], lasting: string[]) => Soon<T>): Promise<T> {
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

function read(store: Store): Soon<string[]> {
  const item = (key: string) => then(store?.getItem(key), (text) => text?.split(" ").filter(Boolean) ?? []);
  return then(item(GUESTS), (guests) => then(item(FIRST_GUEST), (first) => [...guests, ...first]));
}

function write(store: Store, credentials: string[]): unknown {
  return store?.setItem(GUESTS, [...new Set(credentials)].join(" "));
}
