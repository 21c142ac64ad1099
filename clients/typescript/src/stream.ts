// The subscriptions that are wanted, and the token and results that the last frame left.
//
// The two differ while a request is on its way. The token names exactly the subscriptions that have a
// result or get events without one, and only a frame changes which those are, so that a token always fits its seal.

import type { Change, Event, Result } from "./events.js";
import {
  type ClientMessage,
  type Frame,
  type Frontier,
  raise,
  type Request,
  type Token,
} from "./messages.js";
import { clone } from "./platform.js";
import type { Renumber } from "./renumber.js";
import { applySection, Names, shownBy, tableIn, Violation } from "./rows.js";
import type { Sorting } from "./order.js";
import type { Schema } from "./schema.js";
import type { Key } from "./values.js";

interface Entry {
  request: Request;
  /** An unwanted one lasts until a frame ends it. The next seal will not cover one that has failed. */
  intent: "wanted" | "unwanted" | "failed";
  /** Whether the application has been told "ready" at least once. */
  wasReady?: boolean;
  result?: Result;
  /** Its result has been dropped, and its events go on. */
  isListening?: boolean;
  names?: Names;
  /** As of the result's snapshot. A later game may order by a column that the result lacks until its reset. */
  sortings?: Sorting[];
}

/** A token, with the results that it stands for. */
export interface Saved {
  entries: Pick<Entry, "request" | "result" | "sortings">[];
  history: number | undefined;
  caller: Key | undefined;
  frontier: Frontier;
  floors: Frontier;
  seal: Uint8Array;
}

/** A frame's seal of at most this length replaces only the end of the one that is kept. */
const FRONTIER_TAG_BYTES = 8;
const NOTHING = { frontier: new Map(), left: new Map(), seal: new Uint8Array() };

export class Stream {
  frontier: Frontier = new Map();
  /** The highest position seen of each shard outside the frontier. */
  floors = new Map<number, number>();
  /** The shards of a token that this gateway did not believe. It cannot be held to the floors that came of that. */
  private disbelieved = new Set<number>();
  /** By id. */
  private entries: Entry[] = [];
  private lastId = 0;
  /** The one that its positions are of. */
  private history: number | undefined;
  /** Its results, if it has any, are of an earlier history, and only wait for their reset. */
  private isOutdated = false;
  /** The player whom its results are for. */
  private caller: Key | undefined;
  private seal: Uint8Array = new Uint8Array();

  constructor(private readonly events: Event[]) {}

  /** The wanted subscriptions that have never had a whole result. */
  get awaited(): number[] {
    const awaited = this.entries.filter((entry) => entry.intent === "wanted" && !entry.wasReady);
    return awaited.map((entry) => entry.request.id);
  }

  result(id: number): Result | undefined {
    return this.entry(id)?.result;
  }

  /** How to sort a result. One that an earlier release has saved does not say, and goes by `schema`. */
  sortings(id: number, schema: Schema): Sorting[] {
    const entry = this.entry(id);
    return entry ? (entry.sortings ?? sortingsIn(schema, entry.request.query)) : [];
  }

  get token(): Token | undefined {
    const subscriptions = this.entries.filter(isInToken).map((entry) => entry.request);
    return subscriptions.length ? { subscriptions, frontier: this.frontier, seal: this.seal } : undefined;
  }

  subscribe(query: string, args: Uint8Array): Request {
    const request = { id: ++this.lastId, query, args };
    this.entries.push({ request, intent: "wanted" });
    return request;
  }

  /** Returns whether it was wanted. */
  unsubscribe(id: number): boolean {
    const entry = this.entry(id);
    if (entry?.intent !== "wanted") return false;
    entry.intent = "unwanted";
    return true;
  }

  /** Returns whether it was wanted. */
  onFailed(id: number): boolean {
    const entry = this.entry(id);
    const wanted = entry?.intent === "wanted";
    if (entry) entry.intent = "failed";
    this.entries = this.entries.filter((entry) => entry.intent !== "failed" || isInToken(entry));
    return wanted;
  }

  /** For a new connection: what leads from the token's subscriptions to those that are wanted. */
  reconcile(): ClientMessage[] {
    this.disbelieved.clear();
    this.entries = this.entries.filter((entry) => entry.intent === "wanted" || isInToken(entry));
    if (!this.token) this.discard();
    const unwanted = this.entries.filter((entry) => entry.intent !== "wanted");
    for (const entry of unwanted) entry.intent = "unwanted";
    return [
      ...unwanted.map(({ request }) => ({ type: "unsubscribe" as const, id: request.id })),
      ...this.entries
        .filter((entry) => !isInToken(entry))
        .map(({ request }) => ({ type: "subscribe" as const, ...request })),
    ];
  }

  /** The positions that were seen stay, as floors. */
  discard(): void {
    this.report(this.entries.flatMap(dropResult));
    this.advance(NOTHING);
  }

  /** Forgets the positions of any other history. The results stay until the reset that is sure to come. */
  enter(history: number): void {
    if ((this.history ?? history) !== history) {
      [this.frontier, this.floors, this.isOutdated] = [new Map(), new Map(), true];
    }
    this.history = history;
  }

  /** Gives all arguments the ids of another history. Returns the subscriptions that cannot have them, without their results. */
  renumber(renumber: Renumber): number[] {
    const lost: Entry[] = [];
    for (const entry of this.entries) {
      const args = renumber(entry.request.query, entry.request.args);
      if (args) entry.request = { ...entry.request, args };
      else lost.push(entry);
    }
    this.report(lost.flatMap(dropResult));
    return lost.map((entry) => entry.request.id);
  }

  /** Drops the results of any other player. */
  setCaller(caller: Key): void {
    if ((this.caller ?? caller) !== caller) this.report(this.entries.flatMap(dropResult));
    this.caller = caller;
  }

  save(): Saved {
    const held = this.entries.filter((entry) => entry.result && !this.isOutdated);
    return {
      entries: clone(held.map(({ request, result, sortings }) => ({ request, result, sortings }))),
      history: this.history,
      caller: this.caller,
      frontier: this.frontier,
      floors: new Map(this.floors),
      seal: this.seal,
    };
  }

  restore(saved: Saved): void {
    this.discard();
    this.history ??= saved.history;
    if (this.history !== saved.history) return;
    if (!this.fits(saved)) {
      for (const [shard, position] of [...saved.floors, ...saved.frontier])
        raise(this.floors, shard, position);
      return;
    }
    [this.frontier, this.floors, this.seal] = [saved.frontier, new Map(saved.floors), saved.seal];
    this.caller ??= saved.caller;
    for (const { request, result, sortings } of clone(saved.entries)) {
      if (!this.entry(request.id)) this.entries.push({ request, intent: "unwanted" });
      const entry = this.entry(request.id)!;
      [entry.result, entry.sortings] = [result, sortings];
      this.lastId = Math.max(this.lastId, request.id);
      this.report(rowsOf(entry).map((found) => ({ ...found, old: undefined, row: found.old })));
      if (!entry.wasReady) this.reportReady(entry);
    }
    this.entries.sort((a, b) => a.request.id - b.request.id);
  }

  /**
   * Whether the saved results are this player's, and each id means here what it meant there. A seal covers
   * the player and all the ids together, so no part of a token that does not fit can be used.
   */
  private fits({ caller, entries }: Saved): boolean {
    if (caller !== undefined && caller !== (this.caller ?? caller)) return false;
    return entries.every(({ request }) => isSame(request, this.entry(request.id)?.request ?? request));
  }

  /** Whether every subscription that has been ready, and was not given up, goes on from its result in this frame. */
  missesNothingIn({ sections, ended }: Frame): boolean {
    const begun = this.entries.filter((entry) => entry.wasReady && entry.intent !== "unwanted");
    return begun.every(({ request, intent, result }) => {
      const isFresh = sections.some((it) => it.fresh && it.subscription === request.id);
      return intent === "wanted" && result && !isFresh && !ended.includes(request.id);
    });
  }

  /** After an error the rows are as they were, and the results must be discarded. */
  apply(frame: Frame, schema: Schema): void {
    this.checkEnd(frame);
    const isReplaced = ({ request }: Entry): boolean =>
      !!frame.reset || frame.sections.some((it) => it.fresh && it.subscription === request.id);
    // A subscription's last events may come before its snapshot.
    const sealed = frame.reset ? [] : this.entries.filter(isInToken);
    const changes = this.entries.filter(isReplaced).flatMap(dropResult);
    try {
      for (const section of frame.sections) {
        const entry = this.entry(section.subscription);
        // A dropped result's snapshot may have crossed the request to end its subscription.
        if (!entry && section.subscription <= this.lastId) continue;
        if (!entry || !(section.fresh || sealed.includes(entry))) {
          throw new Violation("S6: changes came without a snapshot, or for no subscription");
        }
        const shown = shownBy(schema, entry.request.query);
        const result = section.fresh ? (entry.result ??= {}) : (entry.result ?? {});
        const span = { from: this.frontier, frame };
        applySection(result, (entry.names ??= new Names()), section, span, shown, changes);
        if (!entry.result && Object.values(result).some((rows) => rows.size)) {
          throw new Violation("S6: rows came without a snapshot");
        }
      }
    } catch (error) {
      this.undo(changes);
      throw error;
    }

    const ended = this.entries.filter(
      (entry) => entry.intent === "failed" || frame.ended.includes(entry.request.id),
    );
    const endedResults = ended.filter((entry) => entry.result);
    this.report(changes.concat(ended.flatMap(dropResult)));
    for (const { subscription, fresh } of frame.sections) {
      const entry = this.entry(subscription);
      if (entry && ended.includes(entry)) entry.isListening = true;
      if (!entry || !fresh) continue;
      entry.sortings = sortingsIn(schema, entry.request.query);
      this.reportReady(entry);
    }
    for (const { request } of endedResults) this.events.push({ type: "ended", id: request.id });
    // One that is still wanted waits for its next snapshot, or to be told why it failed.
    this.entries = this.entries.filter((entry) => entry.intent === "wanted" || !ended.includes(entry));
    this.advance(frame);
  }

  private undo(changes: Change[]): void {
    for (const { subscription, table, key, old } of changes.reverse()) {
      const rows = tableIn((this.entry(subscription)!.result ??= {}), table);
      if (old) rows.set(key, old);
      else rows.delete(key);
    }
  }

  private checkEnd({ frontier, left, reset }: Frame): void {
    // A gateway that cannot believe a token does not know how far the client had got.
    if (reset === "bad_token") {
      this.disbelieved = new Set(this.frontier.keys());
      return;
    }
    for (const [shard, to] of [...frontier, ...left]) {
      const floor = this.disbelieved.has(shard) ? undefined : this.floors.get(shard);
      const from = this.frontier.get(shard) ?? floor ?? 0;
      if (to < from) throw new Violation(`S1: shard ${shard} went back from ${from} to ${to}`);
    }
    const dropped = [...this.frontier.keys()].find((shard) => !frontier.has(shard) && !left.has(shard));
    if (dropped !== undefined && !reset)
      throw new Violation(`S2: the frame does not say where it ended in shard ${dropped}`);
  }

  private advance({ frontier, left, seal }: Pick<Frame, "frontier" | "left" | "seal">): void {
    for (const [shard, position] of [...this.frontier, ...left]) raise(this.floors, shard, position);
    for (const shard of frontier.keys()) {
      this.floors.delete(shard);
      this.disbelieved.delete(shard);
    }
    if (seal.length > FRONTIER_TAG_BYTES) this.seal = seal;
    else if (seal.length) {
      // Tokens that have been handed out share the old array.
      const kept = this.seal.subarray(0, -seal.length);
      this.seal = new Uint8Array(kept.length + seal.length);
      this.seal.set(kept);
      this.seal.set(seal, kept.length);
    }
    [this.frontier, this.isOutdated] = [frontier, false];
  }

  private reportReady(entry: Entry): void {
    if (entry.intent !== "wanted") return;
    if (entry.wasReady) this.events.push({ type: "replaced", id: entry.request.id });
    entry.wasReady = true;
    this.events.push({ type: "ready", id: entry.request.id });
  }

  private report(changes: Change[]): void {
    if (changes.length) this.events.push({ type: "changes", changes });
  }

  private entry(id: number): Entry | undefined {
    return this.entries.find((entry) => entry.request.id === id);
  }
}

function sortingsIn(schema: Schema, query: string): Sorting[] {
  const tables = schema.queries.find(({ name }) => name === query)?.tables ?? [];
  return tables.map(({ name, keyName, order }) => ({ name, keyName, order }));
}

function isSame(one: Request, other: Request): boolean {
  const sameLength = one.args.length === other.args.length;
  return one.query === other.query && sameLength && one.args.every((byte, at) => byte === other.args[at]);
}

/** Each row of a result, as the change that would take it away. */
function rowsOf({ request, result }: Entry): Change[] {
  return Object.entries(result ?? {}).flatMap(([table, rows]) =>
    [...rows].map(([key, old]) => ({ subscription: request.id, table, key, old })),
  );
}

function isInToken(entry: Entry): boolean {
  return !!(entry.result ?? entry.isListening);
}

/** Takes it out of the token. */
function dropResult(entry: Entry): Change[] {
  const changes = rowsOf(entry);
  [entry.result, entry.isListening] = [undefined, false];
  return changes;
}
