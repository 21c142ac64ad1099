// The short forms of messages, each of which says how it differs from the last of its kind on its connection.

import { Malformed, Reader, Writer } from "./bytes.js";
import {
  type ClientMessage,
  encode,
  type Frontier,
  readMessage,
  type Section,
  type ServerMessage,
} from "./messages.js";
import { encodeText } from "./platform.js";

const NEXT_CALL = 5;
const [NEXT_FRAME, SEALED, SECTIONS_MAX] = [0x20, 0x10, 0x0f];
const NEXT_COMMIT = 0x80;
const REPEATED_NAME_BYTES_MAX = 64;
const MESSAGE_LIMIT_BYTES = 2 ** 30;
const NO_SEAL = new Uint8Array();

/** It must encode all that a client sends, in order. A hello begins a new connection. */
export class Encoder {
  private last?: { number: number; name: string; born: number };
  private isNameShort = false;

  encode(message: ClientMessage): Uint8Array<ArrayBuffer> {
    if (message.type === "hello") this.last = undefined;
    if (message.type !== "call") return encode(message);
    const [{ number, name, args, settledBelow, born }, last] = [message, this.last];
    this.last = { number, name, born };
    if (name !== last?.name) this.isNameShort = encodeText(name).length <= REPEATED_NAME_BYTES_MAX;
    if (!last || number !== last.number + 1 || born < last.born || !name) return encode(message);
    return new Writer()
      .varint(NEXT_CALL)
      .text(name === last.name && this.isNameShort ? "" : name)
      .bytes(args)
      .varint(number - settledBelow)
      .varint(born - last.born)
      .finish();
  }
}

/** It must read all that one connection receives, in order. */
export class Decoder {
  /** That of the last frame. */
  private frontier: Frontier = new Map();
  /** The number of the last answer, and the last transaction that an answer has named. */
  private commit = { number: 0, shard: 0, position: 0 };
  readonly pieces = new Pieces();

  /** Takes the next message of a WebSocket message. There is none after a piece that is not the last. */
  next(reader: Reader): ServerMessage | undefined {
    if (reader.peek() >= NEXT_COMMIT) return this.readCommit(reader);
    const message = this.readWhole(reader);
    return message.type === "piece" ? this.addPiece(message.bytes, message.last) : message;
  }

  private readCommit(reader: Reader): ServerMessage {
    const position = (this.commit.position += reader.byte() - NEXT_COMMIT + 128 * reader.varint());
    const answer = { outcome: "committed", shard: this.commit.shard, position, value: null } as const;
    return { type: "answer", number: ++this.commit.number, answer };
  }

  private readWhole(reader: Reader): ServerMessage {
    const isShort = (reader.peek() & ~(SEALED | SECTIONS_MAX)) === NEXT_FRAME;
    const message = isShort ? this.readFrame(reader) : readMessage(reader);
    if (!reader.done) throw new Malformed();
    if (message.type === "frame") this.frontier = message.frontier;
    if (message.type === "answer") {
      const { shard, position } = "shard" in message.answer ? message.answer : this.commit;
      this.commit = { number: message.number, shard, position };
    }
    return message;
  }

  private readFrame(reader: Reader): ServerMessage {
    const [first, frontier, sections] = [reader.byte(), new Map<number, number>(), [] as Section[]];
    for (const [shard, position] of this.frontier) frontier.set(shard, position + reader.varint());
    const seal = first & SEALED ? reader.bytes().slice() : NO_SEAL;
    for (let left = first & SECTIONS_MAX; left > 0; left--)
      sections.push({
        subscription: reader.varint(),
        fresh: false,
        ops: left > 1 ? reader.bytes() : reader.takeRest(),
      });
    return { type: "frame", reset: undefined, frontier, left: new Map(), seal, sections, ended: [] };
  }

  private addPiece(bytes: Uint8Array, last: boolean): ServerMessage | undefined {
    const whole = this.pieces.add(bytes, last);
    if (!whole) return;
    const message = this.readWhole(new Reader(whole));
    if (message.type === "piece") throw new Malformed();
    return message;
  }
}

/** Joins the parts of one message after another. */
export class Pieces {
  private readonly parts: Uint8Array[] = [];
  private length = 0;

  get isMidMessage(): boolean {
    return this.length > 0;
  }

  /** Returns the whole after its last part. */
  add(bytes: Uint8Array, last: boolean): Uint8Array<ArrayBuffer> | undefined {
    if ((this.length += bytes.length) > MESSAGE_LIMIT_BYTES) throw new Malformed();
    this.parts.push(bytes);
    if (!last) return;
    const whole = new Uint8Array(this.length);
    this.parts.splice(0).reduce((at, part) => (whole.set(part, at), at + part.length), 0);
    this.length = 0;
    return whole;
  }
}
