// The client that applications use: calls by name, live results, and a connection that mends itself.

import { Core } from "./core.js";
import { Driver, type WebSocketClass } from "./driver.js";
import { Emitter } from "./emitter.js";
import { type Change, type Config, DEFAULTS, type Event } from "./events.js";
import { type Answer, type Frontier, type Grid, Refusal, type Reset } from "./messages.js";
import { newSession } from "./platform.js";
import type { Schema, Signature } from "./schema.js";
import type { GuestStorage } from "./storage.js";
import type { Saved } from "./stream.js";
import { Subscription } from "./subscription.js";
import { type Key, packArguments } from "./values.js";

/** The names and types of a game. `zonedb generate` writes one. */
export interface Game {
  calls: Record<string, any>;
  queries: Record<string, { args: any; tables: any; events?: any }>;
}

export interface Options extends Partial<Omit<Config, "credential" | "session" | "random">> {
  /** A JWT, or a function that gives a fresh one for each connection. Without it the player is a guest. */
  token?: string | (() => string | Promise<string>);
  /** Where a guest's identity is kept. By default `localStorage`, so all tabs are one player. `sessionStorage` makes each a player. It may give promises. */
  storage?: GuestStorage | null;
  /**
   * Decides whether the player becomes a new guest, when a stored one that may be this world's is refused. By default it does so, with
   * a warning, if the code is `unauthorized`. If that is `forbidden`, the world has not vouched for this address, and `connect` rejects.
   */
  mayReplaceGuest?: (why: Refusal) => boolean | Promise<boolean>;
  /** Listens to `"queued"` from the start, since `connect` resolves only once the client has been let in. */
  onQueued?: (place: number) => void;
  /** Needed before Node 22, which has none of its own. */
  WebSocket?: WebSocketClass;
}

/** "stalled" is connected, but waiting for a zone that is down. The rows are true in every state, if old. */
export type State = "connecting" | "resuming" | "live" | "stalled" | "offline";

export type Committed = Extract<Answer, { outcome: "committed" }>;

/** A call that was rejected by the game or refused by the system, whose request failed, or whose outcome is unknown. */
export class CallError extends Error {
  constructor(readonly answer: Exclude<Answer, Committed>) {
    const unknown = "the call may or may not have taken effect";
    super("reason" in answer ? answer.reason : "error" in answer ? answer.error.message : unknown);
  }

  /** Why the system refused the call, if it did. */
  get code(): Refusal["code"] | undefined {
    return "error" in this.answer ? this.answer.error.code : undefined;
  }
}

type Events = {
  state: [state: State];
  /** The world is full, and the client has this place in the queue of logins, from 1. It is 0 once it has left that queue. */
  queued: [place: number];
  /** Every result is now true at this frontier, and its row listeners have run. */
  frame: [frontier: Frontier];
  /** After a reconnect, the stream goes on with nothing missed: no subscription has failed or is replaced. */
  resumed: [];
  /** The stream was cut, and every result is replaced. */
  reset: [why: Reset];
  /** The game was published again. */
  game: [schema: Schema];
  /** The token now names another player. The last one's calls have ended, and its rows are deleted. */
  caller: [me: Key];
  /** A guest was given a new credential, or is at home at further addresses. Keep it in place of the old one. */
  credential: [credential: string];
  /** Trying again would not help, so the client is offline. */
  stopped: [error: Refusal];
  /** The gateway broke a promise. The client drops its results and connects again. */
  violation: [error: Error];
};

type Arguments<Args> = {} extends Args ? [args?: Args] : [args: Args];

export class Client<G extends Game = Game> extends Emitter<Events> {
  private readonly core: Core;
  private readonly driver: Driver;
  private readonly subscriptions = new Map<number, Subscription<any>>();
  /** The subscriptions that were given up or have failed, and whose listeners may have more to hear. */
  private readonly ending = new Set<number>();
  private readonly waiting = new Map<number, (answer: Answer) => void>();
  private lastState: State = "offline";
  private isTellingState = false;
  private closed = false;

  /** It starts offline, and knows no game yet: `connect` is the way to make one. */
  constructor({
    token,
    storage,
    mayReplaceGuest,
    onQueued,
    WebSocket = globalThis.WebSocket,
    ...config
  }: Options & { gateways: string[] }) {
    super();
    if (!WebSocket) throw new TypeError('there is no WebSocket here: pass the one from the "ws" package');
    if (!config.gateways.length) throw new TypeError("a client needs the address of a gateway");
    if (onQueued) this.on("queued", onQueued);
    const given = Object.entries(config).filter(([, value]) => value !== undefined);
    this.core = new Core({
      ...DEFAULTS,
      ...(Object.fromEntries(given) as typeof config),
      session: newSession(),
      credential: typeof token === "string" ? token : "",
    });
    this.driver = new Driver(this.core, WebSocket, typeof token === "function" ? token : undefined, (event) =>
      this.onEvent(event),
    );
  }

  /** The player's key. */
  get me(): Key {
    return this.core.world!.caller;
  }

  get grid(): Grid {
    return this.core.world!.grid;
  }

  get schema(): Schema {
    return this.core.world!.schema;
  }

  get frontier(): Frontier {
    return this.core.stream.frontier;
  }

  /** The gateway of the open connection, or else of the latest attempt. */
  get gateway(): string {
    return this.core.link.url;
  }

  /** @internal */
  get lastGoodbye(): string {
    return this.core.lastGoodbye;
  }

  /** A guest gives this as `token` to be the same player again. It names the addresses to which it may be sent. */
  get credential(): string {
    return this.core.config.credential;
  }

  /** The shards that the stream is waiting for. */
  get stalledOn(): readonly number[] {
    return this.core.stalled;
  }

  /** Its place in the queue of logins, or 0 if it is not in it. The state is "connecting" meanwhile. */
  get queuePlace(): number {
    return this.core.queuePlace;
  }

  get state(): State {
    const { link, resuming, stalled } = this.core;
    if (!link.isWelcomed && !link.isMoving) return link.isOnline ? "connecting" : "offline";
    return stalled.length ? "stalled" : resuming ? "resuming" : "live";
  }

  /** Takes effect at most once, through any reconnect. It throws a `CallError` unless it commits. */
  async call<Name extends keyof G["calls"] & string>(
    name: Name,
    ...[args]: Arguments<G["calls"][Name]>
  ): Promise<Committed> {
    const answer = await this.send(name, args);
    if (answer.outcome !== "committed") throw new CallError(answer);
    return answer;
  }

  subscribe<Name extends keyof G["queries"] & string>(
    name: Name,
    ...[args]: Arguments<G["queries"][Name]["args"]>
  ): Subscription<G["queries"][Name]["tables"], G["queries"][Name]["events"]> {
    const packed = pack("query", this.schema.queries, name, args);
    const id = this.driver.act(() => this.core.subscribe(name, packed));
    const unsubscribe = () => {
      this.driver.act(() => this.core.unsubscribe(id));
      this.ending.add(id);
      // Events that are already due are told first.
      queueMicrotask(() => {
        subscription.abandon(new Refusal("unavailable", "it was unsubscribed before it was ready"));
        this.forgetEnded();
      });
    };
    const result = () => (this.subscriptions.has(id) ? this.core.stream.result(id) : undefined);
    const shown = () => this.core.stream.sortings(id, this.schema);
    const subscription = new Subscription<any, any>(result, shown, unsubscribe);
    this.subscriptions.set(id, subscription);
    return subscription;
  }

  /** Resumes where it left off. */
  goOnline(): void {
    this.closed = false;
    this.driver.act((now) => this.core.goOnline(now));
    this.noteState();
  }

  /** Keeps the results and the unanswered calls. */
  goOffline(): void {
    this.driver.act(() => this.core.goOffline());
    this.noteState();
  }

  /** Goes offline, and ends the unanswered calls and the subscriptions that are not ready, so that nothing waits. */
  close(): void {
    this.closed = true;
    this.driver.act(() => this.core.stop(closedError()));
    this.noteState();
  }

  /** The resume token, with the results that it stands for. */
  save(): Saved {
    return this.core.stream.save();
  }

  /**
   * Goes offline, and back to what `save` gave. In a new client, first subscribe as the old one did, in the same order.
   * With nothing, or with what was saved for other queries, another player or another world, the next connection takes snapshots.
   */
  restore(saved?: Saved): void {
    this.goOffline();
    this.driver.act(() => (saved ? this.core.stream.restore(saved) : this.core.stream.discard()));
    // An empty result comes and goes without any event.
    queueMicrotask(() => this.noteResults());
  }

  /** A call that cannot even be sent is answered here, as refused. */
  private send(name: string, args: unknown): Answer | Promise<Answer> {
    try {
      if (this.closed) throw closedError();
      const packed = packCall(this.schema, name, args);
      const number = this.driver.act((now) => this.core.call(now, name, packed));
      return new Promise((resolve) => this.waiting.set(number, resolve));
    } catch (error) {
      if (error instanceof Refusal) return { outcome: "refused", error };
      throw error;
    }
  }

  /** A subscription is forgotten only when every event has been told, so that its listeners hear each row go. */
  private forgetEnded(): void {
    if (this.core.events.length) return;
    for (const id of this.ending) {
      if (this.core.stream.result(id)) continue;
      this.subscriptions.delete(id);
      this.ending.delete(id);
    }
  }

  private onEvent(event: Event): void {
    switch (event.type) {
      case "changes":
        event.changes.forEach((change) => this.onChange(change));
        break;
      case "answer":
        this.waiting.get(event.number)?.(event.answer);
        this.waiting.delete(event.number);
        break;
      case "replaced":
      case "ready":
        this.subscriptions.get(event.id)?.emit(event.type);
        break;
      case "failed":
        this.subscriptions.get(event.id)?.emit("failed", event.error);
        this.ending.add(event.id);
        break;
      case "caller":
        this.emit("caller", this.me);
        break;
      case "credential":
        this.emit("credential", this.credential);
        break;
      case "frame":
        this.emit("frame", this.frontier);
        break;
      case "queued":
        this.emit("queued", event.place);
        break;
      case "resumed":
        this.emit("resumed");
        break;
      case "reset":
        this.emit("reset", event.why);
        break;
      case "game":
        this.emit("game", this.schema);
        break;
      case "stopped":
        this.emit("stopped", event.error);
        break;
      case "violation":
        this.emit("violation", event.error);
    }
    this.noteState();
    this.noteResults();
    this.forgetEnded();
  }

  private onChange({ subscription: id, table, old, row, event }: Change): void {
    const subscription = this.subscriptions.get(id);
    if (event) subscription?.emit("event", table, event);
    else if (old && row) subscription?.emit("update", table, row, old);
    else subscription?.emit(row ? "insert" : "delete", table, row ?? old);
  }

  private noteResults(): void {
    if (!this.core.events.length)
      for (const subscription of this.subscriptions.values()) subscription.noteResult();
  }

  /** A listener may change the state. Every listener hears of the first change before any hears of the second. */
  private noteState(): void {
    if (this.isTellingState) return;
    this.isTellingState = true;
    while (this.state !== this.lastState) this.emit("state", (this.lastState = this.state));
    this.isTellingState = false;
  }
}

function closedError(): Refusal {
  return new Refusal("unavailable", "the client is closed");
}

function packCall(schema: Schema, name: string, args: unknown): Uint8Array {
  try {
    return pack("call", schema.calls, name, args);
  } catch (error) {
    throw error instanceof TypeError ? new Refusal("bad_arguments", error.message) : error;
  }
}

function pack(what: string, declared: Signature[], name: string, args: any): Uint8Array {
  const found = declared.find((signature) => signature.name === name);
  if (found) return packArguments(name, found.params, args ?? {});
  throw new Refusal(
    "unknown_name",
    `the game has no ${what} \`${name}\`, only: ${declared.map(({ name }) => name).join(", ")}`,
  );
}
