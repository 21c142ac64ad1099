// Decompresses the messages that come in deflated pieces. The platform does that asynchronously, so it is a driver's job.

import { Malformed, Reader } from "./bytes.js";
import { Pieces } from "./codec.js";

const DEFLATED_PIECE = 10;
const HEARTBEAT = Uint8Array.of(2);
const MALFORMED = new Uint8Array();

/** A client asks for compression only on a platform that has it. React Native, for one, does not. */
export function canInflate(): boolean {
  try {
    return Boolean(new DecompressionStream("deflate-raw"));
  } catch {
    return false;
  }
}

/** Passes on one socket's messages in order. For each that it cannot pass on yet, it passes on a heartbeat at once. */
export class Inflater {
  /** While it is set, a message is being decompressed, and all that has come since waits for it. */
  backlog?: Promise<void>;
  private readonly pieces = new Pieces();

  constructor(private readonly deliver: (message: Uint8Array, isInflating?: boolean) => void) {}

  onMessage(message: Uint8Array): void {
    // Without this, a slow decompression would look like a silent server, and the client would begin it all again.
    if (this.backlog || message[0] === DEFLATED_PIECE) this.deliver(HEARTBEAT, true);
    if (message[0] !== DEFLATED_PIECE) return this.inTurn(() => this.deliver(message));
    let whole;
    try {
      const reader = new Reader(message.subarray(1));
      whole = this.pieces.add(reader.bytes(), reader.bool());
      if (!reader.done) throw new Malformed();
    } catch {
      return this.onMessage(MALFORMED);
    }
    if (whole) this.enqueue(async () => this.deliver(await inflate(whole).catch(() => MALFORMED)));
  }

  /** Runs `act` once all earlier messages have been delivered, which is usually at once. */
  inTurn(act: () => void): void {
    if (this.backlog) this.enqueue(act);
    else act();
  }

  private enqueue(act: () => void | Promise<void>): void {
    const backlog: Promise<void> = Promise.resolve(this.backlog)
      .finally(act)
      .finally(() => {
        if (this.backlog === backlog) this.backlog = undefined;
      });
    this.backlog = backlog;
  }
}

async function inflate(deflated: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
  const reader = new Blob([deflated])
    .stream()
    .pipeThrough(new DecompressionStream("deflate-raw"))
    .getReader();
  for (const pieces = new Pieces(); ;) {
    const { value = new Uint8Array(), done } = await reader.read();
    const whole = pieces.add(value, done);
    if (whole) return whole;
  }
}
