// The client that applications use: calls by name, live results, and a connection that mends itself.

import { Core } from "./core.js";
import { Driver, type WebSocketClass } from "./driver.js";
import { Emitter } from "./emitter.js";
import { type Change, type Config, DEFAULTS, type Event } from "./events.js";
import { type Answer, type Frontier, type Grid, Refusal, type Reset } from "./messages.js";
import type { Schema, Signature } from "./schema.js";
import type { Saved } from "./stream.js";
import { Subscription } from "./subscription.js";
import { type Key, packArguments } from "./values.js";

/** The names and types of a game. `zonedb generate` writes one. */
export interface Game {
  calls: Record<string, any>;
  queries: Record<string, { args: any; tables: any }>;
}

export interface Options extends Partial<Omit<Config, "credential" | "session" | "random">> {
  /** A JWT, or a function that gives a fresh one for each connection. Without it the player is a guest. */
  token?: string | (() => string | Promise<string>);
  /** Where a guest's identity is kept. By default `sessionStorage`, so each tab is a player. */
  storage?: Pick<Storage, "getItem" | "setItem"> | null;
  /** Needed before Node 22, which has none of its own. */
  WebSocket?: WebSocketClass;
}

/** "stalled" is connected, but waiting for a zone that is down. The rows are true in every state, if old. */
export type State = "connecting" | "resuming" | "live" | "stalled" | "offline";

export type Committed = Extract<Answer, { outcome: "committed" }>;

/** A call that was rejected by the game, refused by the system, or whose outcome is unknown. */
export class CallError extends Error {
  constructor(readonly answer: Exclude<Answer, Committed>) {
    const unknown = "the call may or may not have taken effect";
    super("reason" in answer ? answer.reason : "error" in answer ? answer.error.message : unknown);
  }
}

type Events = {
  state: [state: State];
  /** Every result is now true at this frontier, and its row listeners have run. */
  frame: [frontier: Frontier];
  /** After a reconnect, the stream goes on with nothing missed. */
  resumed: [];
  /** The stream was cut, and every result is replaced. */
  reset: [why: Reset];
  /** The game was published again. */
  game: [schema: Schema];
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
  private readonly waiting = new Map<number, (answer: Answer) => void>();
  private lastState: State = "offline";

  /** It starts offline, and knows no game yet: `connect` is the way to make one. */
  constructor({
    token,
    storage,
    WebSocket = globalThis.WebSocket,
    ...config
  }: Options & { gateways: string[] }) {
    super();
    if (!WebSocket) throw new TypeError('there is no WebSocket here: pass the one from the "ws" package');
    const [high, low] = crypto.getRandomValues(new Uint32Array(2));
    const session = (high >>> 11) * 2 ** 32 + low || 1;
    this.core = new Core({
      ...DEFAULTS,
      ...config,
      session,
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

  /** The gateway of the latest connection or attempt. */
  get gateway(): string {
    return this.core.link.url;
  }

  /** A guest gives this as `token` to be the same player again. */
  get credential(): string {
    return this.core.config.credential;
  }

  /** The shards that the stream is waiting for. */
  get stalledOn(): readonly number[] {
    return this.core.stalled;
  }

  get state(): State {
    const { link, resuming, stalled } = this.core;
    if (link.state !== "welcomed") return link.state === "offline" ? "offline" : "connecting";
    return stalled.length ? "stalled" : resuming ? "resuming" : "live";
  }

  /** Takes effect at most once, through any reconnect. It throws a `CallError` unless it commits. */
  async call<Name extends keyof G["calls"] & string>(
    name: Name,
    ...[args]: Arguments<G["calls"][Name]>
  ): Promise<Committed> {
    const packed = pack("call", this.schema.calls, name, args);
    const number = this.driver.act((now) => this.core.call(now, name, packed));
    const answer = await new Promise<Answer>((resolve) => this.waiting.set(number, resolve));
    if (answer.outcome !== "committed") throw new CallError(answer);
    return answer;
  }

  subscribe<Name extends keyof G["queries"] & string>(
    name: Name,
    ...[args]: Arguments<G["queries"][Name]["args"]>
  ): Subscription<G["queries"][Name]["tables"]> {
    const packed = pack("query", this.schema.queries, name, args);
    const id = this.driver.act(() => this.core.subscribe(name, packed));
    const unsubscribe = () => {
      this.driver.act(() => this.core.unsubscribe(id));
      if (!this.core.stream.result(id)) this.subscriptions.delete(id);
    };
    const subscription = new Subscription<any>(() => this.core.stream.result(id), unsubscribe);
    this.subscriptions.set(id, subscription);
    return subscription;
  }

  /** Resumes where it left off. */
  goOnline(): void {
    this.driver.act((now) => this.core.goOnline(now));
    this.noteState();
  }

  /** Keeps the results and the unanswered calls. */
  goOffline(): void {
    this.driver.act(() => this.core.goOffline());
    this.noteState();
  }

  /** Goes offline, and gives up the unanswered calls, so that nothing keeps the program running. */
  close(): void {
    this.goOffline();
    this.driver.act(() => this.core.calls.giveUp(() => true));
  }

  /** The resume token, with the results that it stands for. */
  save(): Saved {
    return this.core.stream.save();
  }

  /** Goes offline, and back to what `save` gave. With nothing, the next connection takes snapshots. */
  restore(saved?: Saved): void {
    this.goOffline();
    this.driver.act(() => (saved ? this.core.stream.restore(saved) : this.core.stream.discard()));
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
      case "ready":
        this.subscriptions.get(event.id)?.emit("ready");
        break;
      case "failed":
        this.subscriptions.get(event.id)?.emit("failed", event.error);
        if (!this.core.stream.result(event.id)) this.subscriptions.delete(event.id);
        break;
      case "ended":
        if (!this.core.stream.has(event.id)) this.subscriptions.delete(event.id);
        break;
      case "frame":
        this.emit("frame", this.frontier);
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
  }

  private onChange({ subscription: id, table, old, row }: Change): void {
    const subscription = this.subscriptions.get(id);
    if (old && row) subscription?.emit("update", table, row, old);
    else subscription?.emit(row ? "insert" : "delete", table, row ?? old);
  }

  private noteState(): void {
    if (this.state !== this.lastState) this.emit("state", (this.lastState = this.state));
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
