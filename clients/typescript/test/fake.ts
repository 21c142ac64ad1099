// A server that a test plays by hand, with the game of the first scene of clients/vectors.json.

import { readFileSync } from "node:fs";
import { setImmediate } from "node:timers/promises";
import { Reader, Writer } from "../src/bytes.js";
import { type Client, connect, type Options } from "../src/index.js";
import { sha256 } from "../src/sha256.js";

export const scenes = JSON.parse(readFileSync("../vectors.json", "utf8"));

/** The messages that the client of a scene receives. */
export function receivedIn(scene: { steps: { do: string[] }[] }): Uint8Array[] {
  const inputs = scene.steps.map((step) => step.do).filter(([input]) => input === "receive");
  return inputs.map(([, hex]) => new Uint8Array(Buffer.from(hex, "hex")));
}

/** The first scene's welcome, which is for the player 1, with a credential. */
export function welcomeWith(credential: string): Uint8Array {
  const start = new Writer().varint(3).varint(1).byte(true).text(credential).finish();
  return new Uint8Array([...start, ...receivedIn(scenes[0])[0].subarray(3)]);
}

/** The credential that this server proves to have issued. */
export const GUEST = "guest.1.first";

/** With a `key`, the section adds that hero to its result. */
type Section = { id: number; fresh: boolean; key?: number };

export class FakeServer {
  socket: any;
  private position = 0;
  private sent: Uint8Array[] = [];

  async connect(options: Options = {}, welcome = receivedIn(scenes[0])[0]): Promise<Client> {
    const server = this;
    class WebSocket {
      constructor() {
        server.socket = this;
      }
      send(message: Uint8Array) {
        server.sent.push(message.slice());
      }
      close() {}
    }
    // The test may be held up for any time without the client giving its server up.
    const patience = { silenceLimit: 1e9, connectLimit: 1e9, attemptsAtOnce: 1 };
    const client = connect({ gateways: ["ws://fake"], WebSocket, storage: null, ...patience, ...options });
    await this.accept(welcome);
    return client;
  }

  /** Opens the client's latest socket, and welcomes it. */
  async accept(welcome: Uint8Array): Promise<void> {
    await setImmediate();
    this.sent = [];
    this.socket.onopen();
    const hello = new Reader(this.sent[0].subarray(1));
    if (hello.text().startsWith("guest.")) {
      const proof = sha256(`${hello.varint()} ws://fake ${GUEST}`);
      this.send(new Writer().varint(8).varint(11).text(proof).finish());
    }
    this.send(welcome);
  }

  send(message: Uint8Array): void {
    this.socket.onmessage({ data: message });
  }

  frame(...sections: Section[]): void {
    const position = ++this.position;
    const out = new Writer()
      .varint(0)
      .byte(false)
      .varint(1)
      .varint(0)
      .varint(position)
      .varint(0)
      .text("a whole seal");
    out.list(sections, ({ id, fresh, key }) => {
      const ops = new Writer();
      if (key) (fresh ? ops.byte(0x18) : ops.byte(0).varint(0).varint(position)).varint(key << 9).varint(0);
      out.varint(id).byte(fresh).bytes(ops.finish());
    });
    this.send(out.varint(0).finish());
  }
}
