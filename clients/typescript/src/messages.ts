// The messages of docs/protocol.md, in binary.

import { Malformed, Reader, Writer } from "./bytes.js";
import { readSchema, type Schema } from "./schema.js";
import { type Key, readValue, type Value } from "./values.js";

export const SUBPROTOCOL = "zonedb.v3.binary";
/** The additions to the encoding that a client can ask for. */
export const [SHORT_FORMS, DEFLATE, PARTIAL_RESETS, QUEUE, ROOMS, EVENTS_WITHOUT_ROWS] = [1, 2, 4, 8, 16, 32];

/** A position in the log of each of some shards. */
export type Frontier = ReadonlyMap<number, number>;

export interface Grid {
  columns: number;
  rows: number;
  /** In metres. The zone at column x and row y is the shard `y * columns + x`. */
  zoneSize: number;
}

export interface Request {
  id: number;
  query: string;
  args: Uint8Array;
}

export interface Token {
  subscriptions: Request[];
  frontier: Frontier;
  seal: Uint8Array;
}

export interface Hello {
  credential: string;
  session: number;
  connection: number;
  redirected: boolean;
  known?: { history: number; gameVersion: number };
  floors: Frontier;
  answered: Frontier;
  token?: Token;
  features: number;
}

export type ClientMessage =
  | ({ type: "hello" } & Hello)
  | { type: "call"; number: number; name: string; args: Uint8Array; settledBelow: number; born: number }
  | ({ type: "subscribe" } & Request)
  | { type: "unsubscribe"; id: number }
  | { type: "ping" };

const RESETS = ["expired", "bad_token", "redefined"] as const;
const CODES = [
  "protocol",
  "unauthorized",
  "unknown_name",
  "bad_arguments",
  "limit",
  "overloaded",
  "unavailable",
  "idle",
  "clock",
  "expired",
  "forbidden",
  "proof",
] as const;

export type Reset = (typeof RESETS)[number];

/** The system said no. */
export class Refusal extends Error {
  constructor(
    readonly code: (typeof CODES)[number],
    message: string,
  ) {
    super(message);
  }
}

export type Answer =
  | { outcome: "committed"; shard: number; position: number; value: Value }
  | { outcome: "rejected"; shard: number; position: number; reason: string }
  | { outcome: "refused"; error: Refusal }
  | { outcome: "unknown" }
  /** The call committed and sent a request, which then failed. */
  | { outcome: "failed"; shard: number; position: number; reason: string };

export interface Section {
  subscription: number;
  fresh: boolean;
  ops: Uint8Array;
}

export interface Frame {
  reset?: Reset;
  frontier: Frontier;
  left: Frontier;
  seal: Uint8Array;
  sections: Section[];
  ended: number[];
}

export interface Welcome {
  caller: Key;
  credential?: string;
  history: number;
  grid: Grid;
  /** Microseconds since 1970. */
  time: number;
  gameVersion: number;
  schema?: Schema;
}

export type ServerMessage =
  | ({ type: "frame" } & Frame)
  | { type: "answer"; number: number; answer: Answer }
  | { type: "heartbeat" }
  | ({ type: "welcome" } & Welcome)
  | { type: "game"; version: number; schema: Schema }
  | { type: "failed"; id: number; error: Refusal }
  | { type: "stalled"; shards: number[] }
  | { type: "redirect"; url: string }
  | { type: "goodbye"; error: Refusal }
  | { type: "piece"; bytes: Uint8Array; last: boolean }
  | { type: "queued"; place: number };

export function encode(message: ClientMessage): Uint8Array<ArrayBuffer> {
  const out = new Writer().varint(
    ["hello", "call", "subscribe", "unsubscribe", "ping"].indexOf(message.type),
  );
  const request = ({ id, query, args }: Request) => out.varint(id).text(query).bytes(args);
  const frontier = (positions: Frontier) => {
    const sorted = [...positions].sort(([a], [b]) => a - b);
    return out.list(sorted, ([shard, position]) => out.varint(shard).varint(position));
  };
  if (message.type === "hello") {
    out.text(message.credential).varint(message.session).varint(message.connection).byte(message.redirected);
    out.option(message.known, (known) => out.varint(known.history).varint(known.gameVersion));
    frontier(message.floors);
    frontier(message.answered).option(message.token, (token) => {
      out.list(token.subscriptions, request);
      frontier(token.frontier).bytes(token.seal);
    });
    out.varint(message.features);
  } else if (message.type === "call") {
    out.varint(message.number).text(message.name).bytes(message.args);
    out.varint(message.settledBelow).varint(message.born);
  } else if (message.type === "subscribe") {
    request(message);
  } else if (message.type === "unsubscribe") {
    out.varint(message.id);
  }
  return out.finish();
}

export function decode(bytes: Uint8Array): ServerMessage {
  const reader = new Reader(bytes);
  const message = readMessage(reader);
  if (!reader.done) throw new Malformed();
  return message;
}

/** Reads a message in its full form. */
export const readMessage = (reader: Reader): ServerMessage => reader.oneOf(SERVER_MESSAGES)(reader);

/** In the order of their numbers. */
const SERVER_MESSAGES: ((reader: Reader) => ServerMessage)[] = [
  (r) => ({
    type: "frame",
    reset: r.option(() => r.oneOf(RESETS)),
    frontier: readFrontier(r),
    left: readFrontier(r),
    seal: r.bytes().slice(),
    sections: r.list(() => ({ subscription: r.varint(), fresh: r.bool(), ops: r.bytes() })),
    ended: r.list(r.varint),
  }),
  (r) => ({ type: "answer", number: r.varint(), answer: r.oneOf(ANSWERS)(r) }),
  () => ({ type: "heartbeat" }),
  (r) => ({
    type: "welcome",
    caller: r.varint(),
    credential: r.option(r.text),
    history: r.varint(),
    grid: { columns: r.varint(), rows: r.varint(), zoneSize: r.signed() / 1000 },
    time: r.varint(),
    gameVersion: r.varint(),
    schema: r.option(() => readSchema(r)),
  }),
  (r) => ({ type: "game", version: r.varint(), schema: readSchema(r) }),
  (r) => ({ type: "failed", id: r.varint(), error: readRefusal(r) }),
  (r) => ({ type: "stalled", shards: r.list(r.varint) }),
  (r) => ({ type: "redirect", url: r.text() }),
  (r) => ({ type: "goodbye", error: readRefusal(r) }),
  (r) => ({ type: "piece", bytes: r.bytes(), last: r.bool() }),
  // A compressed piece is taken out before it comes here.
  () => {
    throw new Malformed();
  },
  (r) => ({ type: "queued", place: r.varint() }),
];

const ANSWERS: ((reader: Reader) => Answer)[] = [
  (r) => ({
    outcome: "committed",
    shard: r.varint(),
    position: r.varint(),
    value: readValue(new Reader(r.bytes())),
  }),
  (r) => ({ outcome: "rejected", shard: r.varint(), position: r.varint(), reason: r.text() }),
  (r) => ({ outcome: "refused", error: readRefusal(r) }),
  () => ({ outcome: "unknown" }),
  (r) => ({ outcome: "failed", shard: r.varint(), position: r.varint(), reason: r.text() }),
];

const readFrontier = (r: Reader): Frontier => new Map(r.list(() => [r.varint(), r.varint()]));
const readRefusal = (r: Reader) => new Refusal(r.oneOf(CODES), r.text());

/** Like `set`, but never backwards. */
export function raise(frontier: Map<number, number>, shard: number, position: number): void {
  frontier.set(shard, Math.max(position, frontier.get(shard) ?? 0));
}
