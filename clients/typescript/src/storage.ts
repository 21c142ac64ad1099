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

/** A program on a server keeps no guests by default. On a player's device, having nowhere to keep one is an error. */
export function defaultStorage(): GuestStorage | null {
  if (!globalThis.window && !("WorkerGlobalScope" in globalThis)) return null;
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

/** The last turn of each storage and name, on a platform that has no locks. */
const turns = new WeakMap<GuestStorage, Record<string, Promise<unknown>>>();

/** Runs `task` while no other client of the storage runs one of this name. A page on plain HTTP can order only its own clients. */
export async function inTurn<T>(storage: GuestStorage, name: string, task: () => Promise<T>): Promise<T> {
  let running: Promise<T> | undefined;
  const locks = globalThis.window || storage === DATABASE ? globalThis.navigator?.locks : undefined;
  // A sandboxed frame has locks, but is refused each of them.
  await locks?.request(name, () => (running = task())).catch(() => {});
  if (running) return running;
  const turn = Promise.resolve(turns.get(storage)?.[name]).then(task, task);
  turns.set(storage, { ...turns.get(storage), [name]: turn });
  return turn;
}
