// Subscriptions that components share, each with an immutable copy of its result.
//
// The client changes its maps of rows in place, and React notices a change only by a new identity. So a table that
// has changed is copied into a new array once a frame, and the other tables keep theirs.

import type { Client, Field, Refusal, Subscription, Type } from "zonedb-client";

/** A subscription outlives its last component by this long, since React often unmounts one only to mount it again. */
const LINGER_MS = 100;

/** A query that fails with one of these codes may succeed later, so it is made again. */
const PASSING_CODES = ["limit", "overloaded", "unavailable"];
/** The wait before that doubles with each failure in a row. */
const RETRY_MS = { first: 200, longest: 30_000 };

export interface QueryResult<Tables> {
  /** It is "loading" whenever the client has no whole result. */
  status: "loading" | "ready" | "failed";
  /** Each table's rows, in the order of the query's `.orderBy()`, or else by key. A row that has not changed is the same object. */
  rows: { readonly [Name in keyof Tables]: readonly Tables[Name][] };
  /** Why it failed. */
  error: Error | undefined;
}

type AnyResult = QueryResult<any>;

/** One use of a hook. */
interface Watcher {
  onChange(): void;
  onEvent(name: string, event: unknown): void;
  onReplaced?(): void;
}

const queriesByClient = new WeakMap<Client, Map<string, SharedQuery>>();
/** The queries whose results have changed since they were last copied. */
const dueForCopy = new Set<SharedQuery>();
const NO_ROWS: readonly never[] = Object.freeze([]);

/** The same text for the same query with equal arguments, in whatever order they are written. */
export function keyOf(name: string, args: unknown): string {
  return `${name} ${textOf(args ?? {})}`;
}

/** Unlike JSON, this keeps `NaN` apart from null, and a `Map` from an empty object. */
function textOf(value: any): string {
  if (typeof value === "string") return JSON.stringify(value);
  if (Object(value) !== value) return `${typeof value} ${Object.is(value, -0) ? "-0" : String(value)}`;
  const kind = Object.prototype.toString.call(value);
  if (Array.isArray(value) || value instanceof Uint8Array) return `${kind}(${Array.from(value, textOf)})`;
  const members = namesOf(value).filter((name) => value[name] !== undefined);
  return `${kind}(${members.sort().map((name) => `${JSON.stringify(name)}: ${textOf(value[name])}`)})`;
}

/** An object's own members, and the getters of its class that give a single value, such as a vector's `x`. */
function namesOf(object: any): string[] {
  const single = inheritedNames(object).filter((name) => Object(object[name]) !== object[name]);
  return [...new Set([...Object.keys(object), ...single])];
}

function inheritedNames(object: object): string[] {
  const names = [];
  for (let of = Object.getPrototypeOf(object); of && of !== Object.prototype; of = Object.getPrototypeOf(of))
    names.push(...Object.getOwnPropertyNames(of));
  return names;
}

/**
 * Arguments as they are now. A game may move a vector in place between the render and the subscription, or a retry.
 * The copy keeps an object's kind, and which members `Object.keys` lists, since the client checks both.
 */
export function copyOfArguments(db: Client, name: string, args: unknown): unknown {
  const fields = db.schema.queries.find((query) => query.name === name)?.params ?? [];
  return copyOf(args, { kind: "struct", name, fields });
}

function copyOf(value: any, type: Type | undefined): unknown {
  if (Object(value) !== value) return value;
  if (value instanceof Uint8Array) return new Uint8Array(value);
  if (Array.isArray(value))
    return Array.from(value, (item) => copyOf(item, type?.kind === "list" ? type.item : undefined));
  const names = [...Object.getOwnPropertyNames(value), ...inheritedNames(value)];
  const unlisted = Object.fromEntries([
    ...names.map((name) => [name, value[name]]),
    [Symbol.toStringTag, Object.prototype.toString.call(value).slice("[object ".length, -1)],
  ]);
  const fields = fieldsOf(value, type);
  // The client reads declared fields from getters too, so the copy lists them. Other getters can go on for ever.
  const declared = fields.map(({ name }) => name);
  const read = declared.filter((name) => !(name in Object.prototype) && typeof value[name] !== "function");
  const listed = [...new Set([...Object.keys(value), ...read])].map((name) => [
    name,
    copyOf(value[name], fields.find((field) => field.name === name)?.type),
  ]);
  return Object.setPrototypeOf(Object.fromEntries(listed), unlisted);
}

function fieldsOf(value: any, type: Type | undefined): Field[] {
  if (type?.kind === "enum") return type.variants.find(({ name }) => name === value.kind)?.fields ?? [];
  return type?.kind === "struct" ? type.fields : [];
}

/** The result of a query that has no rows yet. */
export function emptyResult(db: Client, name: string): AnyResult {
  return { status: "loading", rows: byTable(tablesOf(db, name), () => NO_ROWS), error: undefined };
}

/** The latest result of a query that some component watches, once there is one. */
export function resultOf(db: Client, key: string): AnyResult | undefined {
  return queriesByClient.get(db)?.get(key)?.result;
}

/** Tells `watcher` of the query's results and events, until the returned function is called. `args` must not change. */
export function watch(db: Client, name: string, args: unknown, watcher: Watcher): () => void {
  const [queries, key] = [queriesByClient.get(db) ?? new Map<string, SharedQuery>(), keyOf(name, args)];
  const query = queries.get(key) ?? new SharedQuery(db, name, args, () => queries.delete(key));
  if (!queries.has(key)) {
    // By then React has run all the effects of this render. The subscriptions that it left unused end first, so that
    // they do not count towards the connection's limits together with those that replace them.
    queueMicrotask(() => {
      for (const other of queries.values()) if (!other.watchers.size) other.end();
      if (query.watchers.size) query.start();
    });
  }
  queriesByClient.set(db, queries.set(key, query));
  clearTimeout(query.ending);
  query.watchers.add(watcher);
  return () => {
    query.watchers.delete(watcher);
    if (!query.watchers.size) query.ending = setTimeout(() => query.end(), LINGER_MS);
  };
}

/** A publish may have taken away a table or the whole query. A component that still reads it gets no rows. */
function byTable(tables: string[], rowsOf: (table: string) => readonly unknown[]): AnyResult["rows"] {
  const rows = Object.fromEntries(tables.map((table) => [table, rowsOf(table)]));
  return new Proxy(rows, {
    get: (rows, table) =>
      typeof table === "string" && !(table in rows) ? NO_ROWS : Reflect.get(rows, table),
  });
}

function tablesOf(db: Client, name: string): string[] {
  const tables = db.schema.queries.find((query) => query.name === name)?.tables ?? [];
  // What has no key is an event.
  return tables.filter((table) => table.keyName).map((table) => table.name);
}

class SharedQuery {
  readonly watchers = new Set<Watcher>();
  result?: AnyResult;
  ending?: ReturnType<typeof setTimeout>;
  private subscription?: Subscription<any>;
  /** Each stops the wait for one reason to try again after a failure. */
  private readonly waits: (() => void)[] = [];
  private retryMs = RETRY_MS.first;
  private readonly changedTables = new Set<string>();
  private error?: Error;
  private hasEnded = false;
  private wasReady = false;

  constructor(
    private readonly db: Client,
    private readonly name: string,
    private readonly args: unknown,
    private readonly onEnd: () => void,
  ) {}

  start(): void {
    const packedFor = this.db.schema;
    try {
      this.subscription = this.db.subscribe(this.name, this.args);
    } catch (error) {
      return this.fail(error as Error);
    }
    const noteChange = (table: string) => {
      this.changedTables.add(table);
      this.copySoon();
    };
    for (const change of ["insert", "update", "delete"] as const)
      this.subscription.on(change, (...[table]) => noteChange(table));
    this.subscription.on("event", (name, event) => this.tell((watcher) => watcher.onEvent(name, event)));
    this.subscription.on("ready", () => {
      [this.error, this.retryMs] = [undefined, RETRY_MS.first];
      this.copySoon();
      // The first result of a retry replaces one too, so the subscription's own "replaced" would not do.
      if (this.wasReady) this.tell((watcher) => watcher.onReplaced?.());
      this.wasReady = true;
    });
    this.subscription.on("result", () => this.copySoon());
    this.subscription.on("failed", (error) => {
      // The publish that has failed these arguments came first, and they may fit once they are packed for it.
      if (error.code !== "bad_arguments" || packedFor === this.db.schema || this.hasEnded)
        return this.fail(error);
      this.start();
      this.copySoon();
    });
  }

  end(): void {
    this.hasEnded = true;
    clearTimeout(this.ending);
    this.stopWaiting();
    this.subscription?.unsubscribe();
    this.onEnd();
  }

  private fail(error: Error): void {
    this.error = error;
    this.copySoon();
    if (this.hasEnded) return;
    const retry = () => {
      this.stopWaiting();
      if (this.watchers.size) this.start();
      else this.end();
    };
    if (PASSING_CODES.includes((error as Refusal).code)) {
      const timer = setTimeout(retry, this.retryMs);
      this.waits.push(() => clearTimeout(timer));
      this.retryMs = Math.min(2 * this.retryMs, RETRY_MS.longest);
    } else {
      // Any other refusal holds only for one player, game and credential.
      this.waits.push(this.db.on("caller", retry), this.db.on("game", retry));
      this.waits.push(this.db.on("state", (state) => state === "live" && retry()));
    }
  }

  private stopWaiting(): void {
    for (const stop of this.waits.splice(0)) stop();
  }

  /** A listener that throws is reported, and the others still hear the event. */
  private tell(news: (watcher: Watcher) => void): void {
    for (const watcher of [...this.watchers]) {
      try {
        news(watcher);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }

  /** The client reports a whole frame before any microtask runs, so its results are then all at one frontier. */
  private copySoon(): void {
    if (!dueForCopy.size) queueMicrotask(copyAll);
    dueForCopy.add(this);
  }

  copy(): void {
    const { error, subscription, result } = this;
    const status = error ? "failed" : subscription!.hasResult ? "ready" : "loading";
    const rowsOf = (table: string) => {
      if (status !== "ready") return NO_ROWS;
      const isUnchanged = !this.changedTables.has(table) && result?.status === "ready";
      return isUnchanged && Object.hasOwn(result.rows, table)
        ? result.rows[table]
        : subscription!.sorted(table);
    };
    const tables = status === "ready" ? subscription!.tables : tablesOf(this.db, this.name);
    this.result = { status, rows: byTable(tables, rowsOf), error };
    this.changedTables.clear();
  }
}

/** React may render between any two microtasks, or inside a watcher. So every copy is made before any watcher is told. */
function copyAll(): void {
  const queries = [...dueForCopy];
  dueForCopy.clear();
  for (const query of queries) query.copy();
  for (const watcher of queries.flatMap((query) => [...query.watchers])) watcher.onChange();
}
