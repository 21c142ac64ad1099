// What goes into the core and what comes out of it. Times are in milliseconds.

import type { Answer, ClientMessage, Refusal, Reset } from "./messages.js";
import type { Key, Value } from "./values.js";

export interface Config {
  gateways: string[];
  /** A JWT, or a guest's credential. Empty asks for a new guest. */
  credential: string;
  /** Random, from 1 up to 2^53. No two sessions of one caller may have the same. */
  session: number;
  random: () => number;
  /** The wait before an attempt to reconnect is drawn from this range. */
  backoff: [number, number];
  /** The end of that range doubles with each failure in a row, up to this. */
  backoffLimit: number;
  /** Whether unanswered calls are sent again after a reconnect. If not, they end as unknown. */
  resend: boolean;
  /**
   * How many sockets may be opening side by side, besides a connection that they are to replace. With 1 the client
   * never has more than one socket of any kind, so it leaves a silent gateway later, and every move is a reconnect.
   * Any other value is raised to the number of addresses.
   */
  attemptsAtOnce: number;
  /**
   * When a gateway has sent nothing for this long, the client dials others. It gives that gateway up as soon as
   * another socket opens, or after `connectLimit`, unless it hears from it first. With one socket, or on a slow
   * link, it instead waits half a second more, and then gives the gateway up before it dials.
   */
  silenceLimit: number;
  /** How long a socket may take to open, and then a gateway to send its first message. A slow path gets up to four times as long. */
  connectLimit: number;
  /**
   * How long a call may go unanswered. It then ends as unknown, or as refused if it was never sent.
   * The time that a long message takes to arrive is not counted, since the answer may be behind it.
   */
  callLimit: number;
  unansweredLimit: number;
}

export const DEFAULTS = {
  credential: "",
  random: Math.random,
  backoff: [0, 100],
  backoffLimit: 3000,
  resend: true,
  attemptsAtOnce: 4,
  silenceLimit: 1000,
  connectLimit: 2000,
  callLimit: 60_000,
  unansweredLimit: 4096,
} satisfies Partial<Config>;

/** Sockets are numbered from 1. A message is sent on the one that was last reported open. */
export type Effect =
  | { type: "connect"; socket: number; url: string }
  | { type: "send"; message: ClientMessage }
  | { type: "close"; socket: number };

/** A change makes a new object, so a row that has been handed out never changes. */
export type Row = Readonly<Record<string, Value>>;

/** A subscription's rows, by table and then by key. */
export type Result = Record<string, Map<Key, Row>>;

export interface Change {
  subscription: number;
  table: string;
  key: Key;
  old?: Row;
  row?: Row;
  /** Set in place of `old` and `row` for an event of the game. `table` is then its name. */
  event?: Row;
}

export type Disconnect = "asked" | "closed" | "silent" | "redirected" | "goodbye" | "violation";

export type Event =
  | { type: "connected" | "caller" | "credential" | "resumed" | "game" | "frame" }
  | { type: "disconnected"; why: Disconnect }
  | { type: "stopped"; error: Refusal }
  | { type: "reset"; why: Reset }
  | { type: "replaced" | "ready" | "ended"; id: number }
  | { type: "failed"; id: number; error: Refusal }
  | { type: "answer"; number: number; answer: Answer }
  | { type: "stalled"; shards: number[] }
  | { type: "queued"; place: number }
  | { type: "changes"; changes: Change[] }
  | { type: "violation"; error: Error };
