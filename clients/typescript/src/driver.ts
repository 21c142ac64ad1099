// Gives a core WebSockets and a timer.

import { Encoder } from "./codec.js";
import type { Core } from "./core.js";
import type { Effect, Event } from "./events.js";
import { Inflater } from "./inflater.js";
import { SUBPROTOCOL } from "./messages.js";

/** The browser's `WebSocket`, or one like it, such as the `ws` package's. */
export type WebSocketClass = new (url: string, protocols: string[]) => unknown;

/** A timer this late means that the program was busy or asleep, with messages perhaps still unread. */
const LATE_MS = 250;
/** A token function that has not answered is asked again this often. The first answer to come is used. */
const ASK_AGAIN_MS = 5000;

export class Driver {
  /** The sockets that the core has asked for and not closed. One that waits for its credential has no WebSocket yet. */
  private readonly sockets = new Map<number, WebSocket | undefined>();
  /** The socket that was last reported open. */
  private connection?: WebSocket;
  private timer?: { at: number; id: ReturnType<typeof setTimeout> };
  private asking?: ReturnType<typeof setInterval>;
  private readonly encoder = new Encoder();
  private telling = false;
  /** The last timer was late, and the gateway was not blamed for the silence. */
  private excused = false;

  constructor(
    private readonly core: Core,
    private readonly Socket: WebSocketClass,
    private readonly renewCredential: (() => string | Promise<string>) | undefined,
    private readonly tell: (event: Event) => void,
  ) {
    core.link.renewsCredential = renewCredential !== undefined;
  }

  /** Gives the core an input, and carries out what follows. Events are told later, never from inside. */
  act<T>(input: (now: number) => T): T {
    const result = input(performance.now());
    for (const effect of this.core.effects.splice(0)) this.perform(effect);
    this.wakeAt(this.core.deadline);
    if (this.core.events.length && !this.telling) queueMicrotask(() => this.tellAll());
    return result;
  }

  private react(input: (now: number) => void): void {
    this.act(input);
    this.tellAll();
  }

  private tellAll(): void {
    this.telling = true;
    for (let event; (event = this.core.events.shift());) this.tell(event);
    this.telling = false;
  }

  private perform(effect: Effect): void {
    if (effect.type === "send") return this.connection?.send(this.encoder.encode(effect.message));
    if (effect.type === "connect") return void this.open(effect.socket, effect.url);
    const socket = this.sockets.get(effect.socket);
    this.sockets.delete(effect.socket);
    if (socket) socket.close();
    else this.stopAsking();
  }

  private async open(id: number, url: string): Promise<void> {
    this.sockets.set(id, undefined);
    const unlessClosed = (input: (now: number) => void) => this.sockets.has(id) && this.react(input);
    const onClosed = () => unlessClosed((now) => this.core.onClosed(now, id));
    try {
      // Attempts that run side by side share one credential.
      if (this.renewCredential && this.core.link.attempts.pending.length === 1) {
        const credential = await this.askForCredential(this.renewCredential);
        if (!this.sockets.has(id)) return;
        this.core.setCredential(credential);
        this.act(() => this.stopAsking());
      }
      // A hello without a credential would make a new guest, whom no storage keeps.
      if (this.renewCredential && !this.core.config.credential)
        throw new Error("the `token` function has given no credential");
      const socket = new this.Socket(url, [SUBPROTOCOL]) as WebSocket;
      this.sockets.set(id, socket);
      socket.binaryType = "arraybuffer";
      socket.onopen = () =>
        unlessClosed((now) => {
          this.connection = socket;
          this.core.onOpen(now, id);
        });
      const inflater = new Inflater((message, isInflating) =>
        unlessClosed((now) => {
          this.core.onBytes(now, message, isInflating);
          // A hidden tab's timers run once a second at best, but its heartbeats still come.
          this.core.poll(now);
        }),
      );
      socket.onmessage = ({ data }) => inflater.onMessage(new Uint8Array(data));
      socket.onclose = socket.onerror = () => inflater.inTurn(onClosed);
    } catch (error) {
      console.error(`zonedb: cannot connect to ${url}:`, error);
      queueMicrotask(onClosed);
    }
  }

  /** The time that the application takes does not count against the gateway, which has not been dialled yet. */
  private askForCredential(renew: () => string | Promise<string>): Promise<string> {
    this.core.link.setAwaitingCredential(performance.now(), true);
    return new Promise((resolve, reject) => {
      const ask = () => void (async () => renew())().then(resolve, reject);
      this.asking = setInterval(ask, ASK_AGAIN_MS);
      ask();
    });
  }

  private stopAsking(): void {
    clearInterval(this.asking);
    this.core.link.setAwaitingCredential(performance.now(), false);
  }

  /** The deadline moves on with every message, so a timer is left to fire early rather than set again. */
  private wakeAt(at: number): void {
    if (this.timer && this.timer.at <= at && at !== Infinity) return;
    clearTimeout(this.timer?.id);
    const unchained = () => outsideTimer(() => this.timer?.at === at && this.wake(at));
    this.timer = at === Infinity ? undefined : { at, id: setTimeout(unchained, at - performance.now()) };
  }

  private wake(at: number): void {
    this.timer = undefined;
    // Only every other time, or a tab whose timers are always late would never give a gateway up.
    this.excused = !this.excused && performance.now() - at > LATE_MS;
    this.react((now) => {
      if (this.excused) this.core.link.excuseDelay(now);
      this.core.poll(now);
    });
  }
}

/**
 * In a hidden tab, Chromium runs a chain of timers that set one another only once a minute, which is longer than a
 * game waits for a player. A timer that a message's handler sets is no part of such a chain.
 */
function outsideTimer(act: () => void): void {
  if (!globalThis.document?.hidden) return act();
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => {
    port1.close();
    act();
  };
  port2.postMessage(null);
}
