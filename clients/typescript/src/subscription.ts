// One live query, as an application holds it.

import { Emitter } from "./emitter.js";
import type { Result } from "./events.js";
import { memberOf } from "./members.js";
import type { Refusal } from "./messages.js";
import { type Sorting, sortRows } from "./order.js";
import type { Key } from "./values.js";

type Inserted<Tables> = { [Name in keyof Tables]: [table: Name, row: Tables[Name]] }[keyof Tables];
type Updated<Tables> = {
  [Name in keyof Tables]: [table: Name, row: Tables[Name], old: Tables[Name]];
}[keyof Tables];

/** Row listeners hear every change, in order, once the whole of its frame is in `rows`. */
type Events<Tables, GameEvents> = {
  insert: Inserted<Tables>;
  update: Updated<Tables>;
  delete: Inserted<Tables>;
  /** The game has emitted an event that the query matches. It comes once, in order with the changes to rows. */
  event: Inserted<GameEvents>;
  /** A snapshot has replaced the result, as after a reset or a publish, so changes and events may have been missed. */
  replaced: [];
  /** The result is whole: at first, and again after a reset. */
  ready: [];
  /** `hasResult` has changed. */
  result: [hasResult: boolean];
  /** It is over: the arguments were refused, the game has dropped the query, or the client stopped before it began. */
  failed: [error: Refusal];
};

const NO_ROWS = new Map<never, never>();

export class Subscription<Tables, GameEvents = any> extends Emitter<Events<Tables, GameEvents>> {
  /** Resolves with the first whole result. It rejects if the subscription fails or is given up before that. */
  readonly ready: Promise<void>;
  /** @internal Rejects `ready`, unless that has settled. */
  abandon: (why: Refusal) => void = () => {};
  private hadResult = false;

  /** @internal */
  constructor(
    private readonly result: () => Result | undefined,
    private readonly shown: () => Sorting[],
    /** The rows stay, and stay true, until the gateway has ended it. Then each is deleted. */
    readonly unsubscribe: () => void,
  ) {
    super();
    this.ready = new Promise((resolve, reject) => {
      this.on("ready", resolve);
      this.on("failed", reject);
      this.abandon = reject;
    });
    this.ready.catch(() => {}); // An application may listen for "failed" instead.
  }

  /** Whether it has a whole result. While it has none, as between a reset and its snapshot, having no rows means nothing. */
  get hasResult(): boolean {
    return this.result() !== undefined;
  }

  /** The names of the result's tables. After a publish they stay as they were until the result is replaced. */
  get tables(): (keyof Tables & string)[] {
    // What has no key is an event.
    return this.shown().flatMap(({ name, keyName }) => (keyName ? [name as keyof Tables & string] : []));
  }

  /** @internal */
  noteResult(): void {
    if (this.hasResult !== this.hadResult) this.emit("result", (this.hadResult = this.hasResult));
  }

  /** A table's rows by key, as of the client's frontier. Ask again after each frame. */
  rows<Name extends keyof Tables & string>(table: Name): ReadonlyMap<Key, Tables[Name]> {
    return (memberOf(this.result(), table) ?? NO_ROWS) as ReadonlyMap<Key, any>;
  }

  /** A new array of a table's rows, in the order of the query's `.orderBy()`, or by key if it has none. */
  sorted<Name extends keyof Tables & string>(table: Name): Tables[Name][] {
    const rows = [...(memberOf(this.result(), table)?.values() ?? [])];
    const shown = this.shown().find(({ name }) => name === table);
    return (shown ? sortRows(rows, shown) : rows) as any[];
  }
}
