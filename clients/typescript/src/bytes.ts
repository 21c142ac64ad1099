// The primitives of the binary protocol, which are postcard's. Integers are exact up to 2^53.

import { decodeText, encodeText } from "./platform.js";

export class Malformed extends Error {
  constructor() {
    super("a message is malformed");
  }
}

/** How deep a type, a scope or an operand may contain itself. The servers have the same limit. */
const NESTING_LIMIT = 512;

export class Reader {
  private at = 0;
  private depth = 0;
  private readonly view: DataView;

  constructor(private readonly source: Uint8Array) {
    this.view = new DataView(source.buffer, source.byteOffset, source.length);
  }

  get done(): boolean {
    return this.at === this.source.length;
  }

  /** What has not been read. */
  get rest(): Uint8Array {
    return this.source.subarray(this.at);
  }

  /** The same, which then counts as read. */
  takeRest(): Uint8Array {
    return this.source.subarray(this.skip(this.source.length - this.at));
  }

  /** The next byte, which stays unread. */
  peek(): number {
    if (this.done) throw new Malformed();
    return this.source[this.at];
  }

  private skip(count: number): number {
    if (this.at + count > this.source.length) throw new Malformed();
    return (this.at += count) - count;
  }

  byte = (): number => this.source[this.skip(1)];
  bool = (): boolean => this.byte() !== 0;
  i32 = (): number => this.view.getInt32(this.skip(4), true);
  f64 = (): number => this.view.getFloat64(this.skip(8), true);
  text = (): string => decodeText(this.bytes());

  varint = (): number => {
    for (let value = 0, scale = 1; scale < 2 ** 70; scale *= 128) {
      const byte = this.byte();
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
    throw new Malformed();
  };

  /** The sign is taken off first, because the doubled number may not be exact. */
  signed = (): number => {
    const first = this.byte();
    const magnitude = ((first & 127) >> 1) + (first < 128 ? 0 : this.varint() * 64);
    return first & 1 ? -magnitude - 1 : magnitude;
  };

  /** The numbers of the bits that are set in a varint. */
  bits = (): number[] => {
    const bits: number[] = [];
    for (let base = 0; base < 70; base += 7) {
      const byte = this.byte();
      for (let bit = 0; bit < 7; bit++) if (byte & (1 << bit)) bits.push(base + bit);
      if (byte < 128) return bits;
    }
    throw new Malformed();
  };

  /** Shares the message's memory. */
  bytes = (): Uint8Array => {
    const start = this.skip(this.varint());
    return this.source.subarray(start, this.at);
  };

  list<T>(item: () => T): T[] {
    const items: T[] = [];
    for (let count = this.varint(); count > 0; count--) items.push(item());
    return items;
  }

  option<T>(item: () => T): T | undefined {
    return this.bool() ? item() : undefined;
  }

  /** Reads the part through which something contains itself. Without a bound, a short message would overflow the stack. */
  nested<T>(item: () => T): T {
    if (++this.depth > NESTING_LIMIT) throw new Malformed();
    const value = item();
    this.depth--;
    return value;
  }

  /** The choice that an enum's number names. */
  oneOf<const T>(choices: readonly T[]): T {
    const index = this.varint();
    if (index >= choices.length) throw new Malformed();
    return choices[index];
  }
}

export class Writer {
  private readonly out: number[] = [];

  finish(): Uint8Array<ArrayBuffer> {
    return Uint8Array.from(this.out);
  }

  byte(byte: number | boolean): this {
    this.out.push(Number(byte));
    return this;
  }

  varint(value: number | bigint): this {
    let rest = BigInt(value);
    for (; rest >= 128n; rest >>= 7n) this.byte(Number(rest & 127n) | 128);
    return this.byte(Number(rest));
  }

  signed(value: number): this {
    return this.varint(value < 0 ? -2n * BigInt(value) - 1n : 2n * BigInt(value));
  }

  i32(value: number): this {
    for (const shift of [0, 8, 16, 24]) this.byte((value >> shift) & 255);
    return this;
  }

  f64(value: number): this {
    const view = new DataView(new ArrayBuffer(8));
    view.setFloat64(0, value, true);
    return this.i32(view.getInt32(0, true)).i32(view.getInt32(4, true));
  }

  bytes(bytes: Uint8Array): this {
    this.varint(bytes.length);
    for (const byte of bytes) this.out.push(byte);
    return this;
  }

  text(text: string): this {
    return this.bytes(encodeText(text));
  }

  list<T>(items: readonly T[], write: (item: T) => unknown): this {
    this.varint(items.length);
    for (const item of items) write(item);
    return this;
  }

  option<T>(item: T | undefined, write: (item: T) => unknown): this {
    this.byte(item !== undefined);
    if (item !== undefined) write(item);
    return this;
  }
}
