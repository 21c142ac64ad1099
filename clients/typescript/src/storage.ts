// Where guests are kept: the application's storage, or the best that the platform has.

/** `localStorage` fits this, and so does React Native's `AsyncStorage`. */
export interface GuestStorage {
  getItem(key: string): string | null | undefined | PromiseLike<string | null | undefined>;
  setItem(key: string, text: string): unknown;
}

/** The error for a guest that would be lost. */
export function cannotKeep(cause: unknown): Error {
  return new Error(`cannot keep this guest: ${cause} (pass \`storage: null\` to play without keeping it)`, {
    cause,
  });
}

const LOOPBACK = /^\w+:\/\/(localhost|127(\.\d+){3}|\[::1\])(:\d+)?([/?]|$)/i;

/** Having nowhere to keep a guest is an error. Only in Node, a world on this machine is taken for a test's, whose clients are all new guests. */
export function defaultStorage(gateways: string[]): GuestStorage | null {
  if (!globalThis.window && !("WorkerGlobalScope" in globalThis)) {
    if (gateways.every((url) => LOOPBACK.test(url))) return null;
    throw cannotKeep("its character would be lost when this program ends, so give a `storage`");
  }
  try {
    const storage = globalThis.window?.localStorage ?? (globalThis.indexedDB && DATABASE);
    if (storage) return storage;
  } catch (cause) {
    throw cannotKeep(cause);
  }
  throw cannotKeep("there is no localStorage or IndexedDB here, so give a `storage`, such as AsyncStorage");
}

/** A worker has no `localStorage`. */
const DATABASE: GuestStorage = {
  getItem: (key) => transact("readonly", (store) => store.get(key)),
  setItem: (key, text) => transact("readwrite", (store) => store.put(text, key)),
};

function transact<T>(mode: IDBTransactionMode, act: (store: IDBObjectStore) => IDBRequest<T>): Promise<T> {
  return new Promise<IDBDatabase>((resolve, reject) => {
    const opening = indexedDB.open("zonedb");
    opening.onupgradeneeded = () => opening.result.createObjectStore("guests");
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(opening.error);
  }).then((database) =>
    new Promise<T>((resolve, reject) => {
      const transaction = database.transaction("guests", mode, { durability: "strict" });
      const request = act(transaction.objectStore("guests"));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    }).finally(() => database.close()),
  );
}

/** What a storage gives, at once or later. */
export type Soon<T> = T | PromiseLike<T>;

export function isLater<T>(value: Soon<T>): value is PromiseLike<T> {
  return typeof (value as PromiseLike<T> | undefined)?.then === "function";
}

/** Goes on at once unless `value` is a promise, so that no other tab can come between a read and its write. */
export function then<T, U>(value: Soon<T>, next: (value: T) => Soon<U>): Soon<U> {
  return isLater(value) ? value.then(next) : next(value);
}

const TURN = "zonedb.guests.change";
/** The last turn on a platform that has no locks. Both builds of this library may be loaded, so it is a global. */
const LAST_TURN = Symbol.for(TURN);
/** A tab announces what it has written for this long, which is far more than a browser needs to show that to the others. */
const ANNOUNCED_FOR_MS = 2000;

/**
 * Runs `task`, which may change `key`, while no other client runs one. All storages share the turns, since two objects may stand
 * for one store. A page on plain HTTP can order only its own clients.
 */
export async function inTurn<T>(
  storage: GuestStorage,
  key: string,
  givesPromises: boolean,
  task: () => Promise<T>,
): Promise<T> {
  let running: Promise<T> | undefined;
  const locks = globalThis.navigator?.locks;
  const locked = () =>
    givesPromises || !globalThis.window ? task() : afterOtherTabs(locks, storage, key, task);
  // A sandboxed frame has locks, but is refused each of them.
  await locks?.request(TURN, () => (running = locked())).catch(() => {});
  if (running || !givesPromises) return running ?? task();
  const shared = globalThis as { [LAST_TURN]?: Promise<T> };
  return (shared[LAST_TURN] = Promise.resolve(shared[LAST_TURN]).then(task, task));
}

/**
 * A lock can pass to another tab before that sees the last one's write to `localStorage`. So a tab that has written holds a second
 * lock for a while, whose name has the length of its text, and the next waits until its own text is as long.
 */
async function afterOtherTabs<T>(
  locks: LockManager,
  storage: GuestStorage,
  key: string,
  task: () => Promise<T>,
): Promise<T> {
  const prefix = `${key} has `;
  const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));
  const length = () => (storage.getItem(key) as string | null | undefined)?.length ?? 0;
  const isUnseen = ({ name }: LockInfo) => name!.startsWith(prefix) && +name!.slice(prefix.length) > length();
  // Each tab has its own `sessionStorage`.
  if (isSessionStorage(storage)) return task();
  while ((await locks.query()).held?.some(isUnseen)) await sleep(10);
  const [before, result] = [length(), await task()];
  const announce = (granted: (value?: unknown) => void) =>
    locks
      .request(prefix + length(), { mode: "shared" }, () => (granted(), sleep(ANNOUNCED_FOR_MS)))
      .catch(granted);
  if (length() !== before) await new Promise(announce);
  return result;
}

function isSessionStorage(storage: GuestStorage): boolean {
  try {
    return storage === globalThis.sessionStorage;
  } catch {
    return false;
  }
}
