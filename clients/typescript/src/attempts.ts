// Which addresses to try, and when.
//
// Attempts are made in rounds. A round starts one attempt, and adds another whenever the last has been slow, as
// Happy Eyeballs does (RFC 8305). The first socket to open wins. If all of them fail, the client backs off.
//
// A slow path looks like a dead server, so the time that an attempt may take follows the path, as TCP's timeout does.

import type { Config, Effect } from "./events.js";

/** The least time that an attempt has to itself before the next one is started beside it. */
const STAGGER = 250;
/**
 * The same, until the client knows how long a handshake takes on its path.
 * It also holds while the client has no connection. Many others may then have lost theirs too, and each further
 * socket takes time from their handshakes.
 */
const FIRST_STAGGER = 500;
/** For this long after a failure, an address is tried only after the others. */
const FAILURES_REMEMBERED = 60_000;
/** An attempt gets at most this many times `connectLimit`. That outlasts the 5 s for which Chromium may hold a socket back. */
const LIMIT_GROWTH_MAX = 4;

/** A socket that has not opened yet. */
export interface Attempt {
  socket: number;
  url: string;
  /** Whether a redirect led to it. */
  redirected: boolean;
  started: number;
}

export class Attempts {
  /** Oldest first. */
  readonly pending: Attempt[] = [];
  /** When the next attempt is due. It begins a new round if none is pending. */
  nextAt = Infinity;
  /** How many rounds and connections have failed since the last welcome. */
  failuresInARow = 0;
  /** The number of the latest socket. */
  sockets = 0;
  /** The address of the latest attempt. */
  url = "";
  /** How many more attempts the present round may start. */
  private leftInRound = 0;
  /** How long the first attempt of a round has to itself. */
  private stagger = FIRST_STAGGER;
  /** How long an attempt may need on this path, going by those that have opened or timed out. */
  private needed = 0;
  /** Each address that has failed lately, and when it last did. */
  private readonly failures = new Map<string, number>();

  constructor(
    private readonly config: Config,
    private readonly effects: Effect[],
  ) {}

  /** How long a socket may take to open. */
  get limit(): number {
    const { connectLimit } = this.config;
    return Math.min(Math.max(this.needed, connectLimit), connectLimit * LIMIT_GROWTH_MAX);
  }

  /**
   * Starts an attempt at the most promising address: one that has no socket yet and has not failed, or else the
   * one that failed longest ago. `open` is the address of the connection that is to be replaced.
   */
  start(now: number, open?: string): void {
    const { gateways, random, attemptsAtOnce } = this.config;
    const idlest = leastBy(gateways, (url) => this.socketsTo(url, open));
    const choices = leastBy(idlest, (url) => this.failedAt(now, url));
    const whole = this.hasLongList ? gateways.length : attemptsAtOnce;
    this.leftInRound = Math.max(0, (this.leftInRound || whole) - 1);
    if (open === undefined) this.stagger = Math.max(this.stagger, FIRST_STAGGER);
    this.dial(now, choices[Math.floor(random() * choices.length)], false);
    this.scheduleNext(now);
  }

  /** Starts a round whose only attempt goes where a redirect has pointed. */
  followRedirect(now: number, url: string): void {
    this.cancel();
    this.dial(now, url, true);
  }

  /** Ends the round with this socket as its winner. Returns nothing if the socket is not pending. */
  onOpen(now: number, socket: number): Attempt | undefined {
    const index = this.pending.findIndex((attempt) => attempt.socket === socket);
    if (index < 0) return;
    const [winner] = this.pending.splice(index, 1);
    for (const overtaken of this.pending.slice(0, index)) this.noteFailure(now, overtaken.url);
    this.cancel();
    // On a slow path every attempt is slow, and a second one would only cost the servers a handshake.
    this.stagger = Math.max(STAGGER, (now - winner.started) * 1.5);
    this.needed = (now - winner.started) * 3;
    this.url = winner.url;
    return winner;
  }

  /**
   * Doubles the limit, because the oldest attempt has reached it. If the limit grows, that attempt had less time
   * than the others will, so a round that goes on may start another in its place.
   */
  onTimeout(now: number): void {
    const { limit } = this;
    this.needed = limit * 2;
    if (this.limit === limit || this.pending.length < 2) return;
    this.leftInRound++;
    this.nextAt = Math.min(this.nextAt, now + this.config.connectLimit / 2);
  }

  /**
   * Ends a pending attempt, and goes straight on to an address that has not failed, if the round has room.
   * Returns whether the whole round has now failed.
   */
  onFailed(now: number, socket: number, open?: string): boolean {
    const index = this.pending.findIndex((attempt) => attempt.socket === socket);
    if (index < 0) return false;
    const [attempt] = this.pending.splice(index, 1);
    this.effects.push({ type: "close", socket });
    this.noteFailure(now, attempt.url);
    const isUntried = (url: string) => this.failedAt(now, url) === -Infinity && !this.socketsTo(url, open);
    if (this.leftInRound > 0 && this.config.gateways.some(isUntried)) this.start(now, open);
    return this.pending.length === 0;
  }

  /** Ends the round, or the wait for the next one. */
  cancel(): void {
    for (const { socket } of this.pending.splice(0)) this.effects.push({ type: "close", socket });
    [this.leftInRound, this.nextAt] = [0, Infinity];
  }

  /** Schedules the next round, when no attempt is pending. */
  backOff(now: number): void {
    const [least, most] = this.config.backoff;
    const grown = Math.min(most * 2 ** Math.min(this.failuresInARow++, 16), this.config.backoffLimit);
    this.leftInRound = 0;
    this.nextAt = now + least + this.config.random() * (Math.max(grown, most) - least);
  }

  noteFailure(now: number, url: string): void {
    for (const [other, at] of this.failures) if (now - at >= FAILURES_REMEMBERED) this.failures.delete(other);
    this.failures.set(url, now);
  }

  /** When this address last failed, or `-Infinity` if that is not remembered. */
  failedAt(now: number, url: string): number {
    const at = this.failures.get(url) ?? -Infinity;
    return now - at < FAILURES_REMEMBERED ? at : -Infinity;
  }

  /** Gives the pending attempts their whole time again. */
  restartClocks(now: number): void {
    for (const attempt of this.pending) attempt.started = now;
    if (this.pending.length) this.scheduleNext(now);
  }

  /** Whether a round needs more attempts than usual, to have one for each address. */
  private get hasLongList(): boolean {
    const { attemptsAtOnce, gateways } = this.config;
    return attemptsAtOnce > 1 && gateways.length > attemptsAtOnce;
  }

  private socketsTo(url: string, open?: string): number {
    return this.pending.filter((attempt) => attempt.url === url).length + Number(url === open);
  }

  private dial(now: number, url: string, redirected: boolean): void {
    const socket = ++this.sockets;
    this.url = url;
    this.effects.push({ type: "connect", socket, url });
    this.pending.push({ socket, url, redirected, started: now });
  }

  /**
   * The wait doubles with each pending attempt, since they may be slow because the servers have too many handshakes.
   * A longer limit must not slow the search of a long list of addresses.
   */
  private scheduleNext(now: number): void {
    const limit = this.hasLongList && this.pending.length > 1 ? this.config.connectLimit : this.limit;
    const stagger = Math.min(this.stagger * 2 ** (this.pending.length - 1), limit / 2);
    this.nextAt = this.leftInRound > 0 ? now + stagger : Infinity;
  }
}

function leastBy<T>(items: T[], measure: (item: T) => number): T[] {
  const least = Math.min(...items.map(measure));
  return items.filter((item) => measure(item) === least);
}
