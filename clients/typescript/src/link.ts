// Which gateway to try and when, and when to give one up.

import type { Config } from "./events.js";

const PING_EVERY = 10_000;
/** How long other gateways may go on sending clients to a dead one. */
const LEASE = 10_000;

export class Link {
  state: "offline" | "waiting" | "connecting" | "greeting" | "welcomed" = "offline";
  url = "";
  redirected = false;
  connections = 0;
  lastHeard = 0;
  private lastPinged = 0;
  private retryAt = 0;
  private failuresInARow = 0;
  private failed?: { url: string; at: number };

  constructor(private readonly config: Config) {}

  get isOpen(): boolean {
    return this.state === "greeting" || this.state === "welcomed";
  }

  get hasSocket(): boolean {
    return this.isOpen || this.state === "connecting";
  }

  /** Picks any gateway but one that has just failed, unless there is no other. */
  connect(now: number): string {
    const { gateways, random } = this.config;
    const others = gateways.filter((url) => !this.justFailed(now, url));
    return this.dial(now, others[Math.floor(random() * others.length)] ?? gateways[0], false);
  }

  /** A client that is sent to a gateway that has just failed it stays where it is. */
  redirect(now: number, url: string): string {
    return this.dial(now, this.justFailed(now, url) ? this.url : url, true);
  }

  onOpen(now: number): void {
    this.state = "greeting";
    this.lastHeard = this.lastPinged = now;
    this.connections++;
  }

  onWelcome(): void {
    this.state = "welcomed";
    this.failuresInARow = 0;
  }

  backOff(now: number): void {
    const [least, most] = this.config.backoff;
    const grown = Math.min(most * 2 ** Math.min(this.failuresInARow++, 16), this.config.backoffLimit);
    this.state = "waiting";
    this.retryAt = now + least + this.config.random() * (Math.max(grown, most) - least);
    this.failed = { url: this.url, at: now };
  }

  get deadline(): number {
    return this.state === "waiting" ? this.retryAt : Math.min(this.giveUpAt, this.pingAt);
  }

  due(now: number): "connect" | "give up" | "ping" | undefined {
    if (now < this.deadline) return;
    if (this.state === "waiting") return "connect";
    if (now >= this.giveUpAt) return "give up";
    this.lastPinged = now;
    return "ping";
  }

  private get giveUpAt(): number {
    const { silenceLimit, connectLimit } = this.config;
    return this.hasSocket
      ? this.lastHeard + (this.state === "welcomed" ? silenceLimit : connectLimit)
      : Infinity;
  }

  private get pingAt(): number {
    return this.isOpen ? this.lastPinged + PING_EVERY : Infinity;
  }

  private justFailed(now: number, url: string): boolean {
    return this.failed?.url === url && now - this.failed.at < LEASE;
  }

  private dial(now: number, url: string, redirected: boolean): string {
    this.state = "connecting";
    this.lastHeard = now;
    this.redirected = redirected;
    return (this.url = url);
  }
}
