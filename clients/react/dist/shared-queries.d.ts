import type { Client } from "zonedb-client";
export interface QueryResult<Tables> {
    /** It is "loading" until the first whole result has come. */
    status: "loading" | "ready" | "failed";
    /** Each table's rows, in the order of the query's `.orderBy()`, or else by key. A row that has not changed is the same object. */
    rows: {
        readonly [Name in keyof Tables]: readonly Tables[Name][];
    };
    /** Why it failed. */
    error: Error | undefined;
}
type AnyResult = QueryResult<any>;
/** One use of a hook. */
interface Watcher {
    onChange(): void;
    onEvent(name: string, event: unknown): void;
}
/** The same text for the same query with equal arguments, in whatever order they are written. */
export declare function keyOf(name: string, args: unknown): string;
/** The result of a query that has no rows yet. */
export declare function emptyResult(db: Client, name: string): AnyResult;
/** The latest result of a query that some component watches, once there is one. */
export declare function resultOf(db: Client, key: string): AnyResult | undefined;
/** Tells `watcher` of the query's results and events, until the returned function is called. */
export declare function watch(db: Client, name: string, args: unknown, watcher: Watcher): () => void;
export {};
