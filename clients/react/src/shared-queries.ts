// Subscriptions that components share, each with an immutable copy of its result.
//
// The client changes its maps of rows in place, and React notices a change only by a new identity. So a table that
// has changed is copied into a new array once a frame, and the other tables keep theirs.

import type { Client, Refusal, Subscription } from "zonedb-client";

/** A subscription outlives its last component by this long, since React often unmounts one only to mount it again. */
const LINGER_MS = 100;

/** A query that fails with one of these codes may succeed later, so it is made again. */
const PASSING_CODES = ["limit", "overloaded", "unavailable"];
/** The wait before that doubles with each failure in a row. */
const RETRY_MS = { first: 200, longest: 30_000 };

export interface QueryResult<Tables> {
  /** It is "loading" until the first whole result has come. */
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
}

const queriesByClient = new WeakMap<Client, Map<string, SharedQuery>>();

/** The same text for the same query with equal arguments, in whatever order they are written. */
export function keyOf(name: string, args: unknown): string {
  const given = Object.entries(args ?? {}).filter(([, value]) => value !== undefined);
  return JSON.stringify([name, given.sort(([a], [b]) => (a < b ? -1 : 1))]);
}

/** The result of a query that has no rows yet. */
export function emptyResult(db: Client, name: string): AnyResult {
  const rows = Object.fromEntries(tablesOf(db, name).map((table) => [table, []]));
  return { status: "loading", rows, error: undefined };
}

/** The latest result of a query that some component watches, once there is one. */
export function resultOf(db: Client, key: string): AnyResult | undefined {
  return queriesByClient.get(db)?.get(key)?.result;
}

/** Tells `watcher` of the query's results and events, until the returned function is called. */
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
  private retry?: ReturnType<typeof setTimeout>;
  private retryMs = RETRY_MS.first;
  private readonly changedTables = new Set<string>();
  private error?: Error;
  private isCopyDue = false;
  private hasEnded = false;

  constructor(
    private readonly db: Client,
    private readonly name: string,
    private readonly args: unknown,
    private readonly onEnd: () => void,
  ) {}

  start(): void {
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
    this.subscription.on("event", (name, event) => this.tell(name, event));
    this.subscription.on("ready", () => {
      [this.error, this.retryMs] = [undefined, RETRY_MS.first];
      this.copySoon();
    });
    this.subscription.on("failed", (error) => this.fail(error));
  }

  end(): void {
    this.hasEnded = true;
    clearTimeout(this.ending);
    clearTimeout(this.retry);
    this.subscription?.unsubscribe();
    this.onEnd();
  }

  private fail(error: Error): void {
    this.error = error;
    this.copySoon();
    if (this.hasEnded || !PASSING_CODES.includes((error as Refusal).code)) return;
    this.retry = setTimeout(() => (this.watchers.size ? this.start() : this.end()), this.retryMs);
    this.retryMs = Math.min(2 * this.retryMs, RETRY_MS.longest);
  }

  /** A listener that throws is reported, and the others still hear the event. */
  private tell(name: string, event: unknown): void {
    for (const watcher of [...this.watchers]) {
      try {
        watcher.onEvent(name, event);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }

  /** The client reports a whole frame before any microtask runs. So all results are copied at one frontier, before React renders. */
  private copySoon(): void {
    if (this.isCopyDue) return;
    this.isCopyDue = true;
    queueMicrotask(() => {
      const rowsOf = (table: string) => {
        if (this.error) return [];
        return (
          (!this.changedTables.has(table) && this.result?.rows[table]) || this.subscription!.sorted(table)
        );
      };
      const rows = Object.fromEntries(tablesOf(this.db, this.name).map((table) => [table, rowsOf(table)]));
      // A publish may have taken a table from the query, and a component that still reads it must not crash.
      const former = Object.fromEntries(Object.keys(this.result?.rows ?? {}).map((table) => [table, []]));
      this.result = {
        status: this.error ? "failed" : "ready",
        rows: { ...former, ...rows },
        error: this.error,
      };
      this.changedTables.clear();
      this.isCopyDue = false;
      for (const watcher of [...this.watchers]) watcher.onChange();
    });
  }
}
