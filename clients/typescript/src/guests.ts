// A guest's stored credentials, one for each world that was visited.

import type { Options } from "./client.js";

type Store = NonNullable<Options["storage"]>;

/** The key of the credentials, with spaces between them, in the order in which they are offered. */
const GUESTS = "zonedb.guests";
/** The first clients stored their one credential under this key. */
const FIRST_GUEST = "zonedb.guest";

/** Each method reads the storage afresh, because another tab may have added a guest. */
export class Guests {
  private readonly lasting: Store | null | undefined;
  /** Earlier clients kept a guest for each tab. Such a tab goes on as that guest, who is now kept for the browser too. */
  private readonly ofTab: Store | undefined;
  private readonly tried = new Set<string>();
  /** The credential that was offered last, unless none was left. */
  private offered: string | undefined;
  /** The credential that was kept last. */
  private kept: string | undefined;

  constructor(storage: Options["storage"]) {
    this.lasting = storage === undefined ? globalThis.window?.localStorage : storage;
    this.ofTab = storage === undefined ? globalThis.window?.sessionStorage : undefined;
  }

  /** Runs `task` while no other tab that shares the storage runs its own. A page on plain HTTP has no locks. */
  inTurn<T>(task: () => Promise<T>): Promise<T> {
    const locks = this.lasting && globalThis.window?.navigator.locks;
    return locks ? (locks.request(GUESTS, task) as Promise<T>) : task();
  }

  hasUntried(): boolean {
    return this.untried() !== undefined;
  }

  /** The next credential to offer. */
  next(): string | undefined {
    this.offered = this.untried();
    if (this.offered) this.tried.add(this.offered);
    return this.offered;
  }

  /**
   * Keeps a credential that a world has accepted or issued. A renewed one goes before the one that it replaces. A new guest
   * goes last, because a refusal of an earlier one may pass. A tab's own guest does not displace the browser's.
   */
  keep(credential: string): void {
    const isOfTab = this.offered !== undefined && read(this.ofTab).includes(this.offered);
    const home = isOfTab ? this.ofTab : this.lasting;
    const stored = read(home);
    const replaced = this.kept ?? this.offered;
    stored.splice(replaced ? Math.max(0, stored.indexOf(replaced)) : stored.length, 0, credential);
    write(home, stored);
    this.kept = credential;
    if (isOfTab) write(this.lasting, [...read(this.lasting), ...read(this.ofTab)]);
  }

  private untried(): string | undefined {
    return [...read(this.ofTab), ...read(this.lasting)].find((credential) => !this.tried.has(credential));
  }
}

function read(store: Store | null | undefined): string[] {
  return [GUESTS, FIRST_GUEST].flatMap((key) => store?.getItem(key)?.split(" ") ?? []).filter(Boolean);
}

function write(store: Store | null | undefined, credentials: string[]): void {
  try {
    store?.setItem(GUESTS, [...new Set(credentials)].join(" "));
  } catch (cause) {
    throw new Error(`cannot keep this guest: ${cause} (pass \`storage: null\` to play without keeping it)`, {
      cause,
    });
  }
}
