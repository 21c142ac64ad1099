// A server that a test plays by hand, with the game of the first scene of clients/vectors.json.

import { readFileSync } from "node:fs";
import { setImmediate } from "node:timers/promises";
import { Writer } from "../src/bytes.js";
import { type Client, connect, type Options } from "../src/index.js";

export const scenes = JSON.parse(readFileSync("../vectors.json", "utf8"));

/** The messages that the client of a scene receives. */
export function receivedIn(scene: { steps: { do: string[] }[] }): Uint8Array[] {
  const inputs = scene.steps.map((step) => step.do).filter(([input]) => input === "receive");
  return inputs.map(([, hex]) => new Uint8Array(Buffer.from(hex, "hex")));
}

/** With a `key`, the section adds that hero to its result. */
type Section = { id: number; fresh: boolean; key?: number };

export class FakeServer {
  socket: any;
  private position = 0;

  async connect(options: Options = {}, welcome = receivedIn(scenes[0])[0]): Promise<Client> {
    const server = this;
    class WebSocket {
      constructor() {
        server.socket = this;
      }
      send() {}
      close() {}
    }
    // The test may be held up for any time without the client giving its server up.
    const patience = { silenceLimit: 1e9, connectLimit: 1e9, attemptsAtOnce: 1 };
    const client = connect({ gateways: ["ws://fake"], WebSocket, ...patience, ...options });
    await this.accept(welcome);
    return client;
  }

  /** Opens the client's latest socket, and welcomes it. */
  async accept(welcome: Uint8Array): Promise<void> {
    await setImmediate();
    this.socket.onopen();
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
