// The open connection, and when to replace it.
//
// A connection that has gone silent, or whose server is stopping, stays open while its replacement is dialled. So
// silence can be acted on early: if the server speaks again first, the attempts are cancelled and nothing is lost.

import { type Attempt, Attempts } from "./attempts.js";
import type { Config, Effect } from "./events.js";
import type { Token } from "./messages.js";

const PING_EVERY = 10_000;
/** How long other gateways may go on sending clients to a dead one. */
const LEASE = 10_000;
/** A client that is evicted twice within this time is competing with live connections, and not with dead ones. */
const EVICTIONS_APART = 60_000;
const SLOWEST_LINK_BYTES_A_SECOND = 4096;
/**
 * How long a silent connection is kept beyond `silenceLimit` by a client that dials nothing meanwhile.
 * It is kept for as long as its handshake took if that is longer, since a lost packet costs round trips too.
 */
const SILENCE_GRACE = 500;
/**
 * A handshake or a silence that is longer than this shows that the link is slow. For the next `SLOW_LINK_FOR` the
 * client then dials nothing before it gives a silent connection up, because the handshakes would share that link.
 */
const SLOW_LINK_AFTER = 700;
const SLOW_LINK_FOR = 10_000;
/** A move has no backoff, so a server that sends its clients away as soon as they come must not cause many. */
const MOVES_APART = 1000;
/** For this long after a move, a redirect is part of it. Gateways are still sharing out the stopped one's region. */
const MOVE_SETTLES = 15_000;
/** How long a sign-in library may go on giving a stale credential, as after the device has slept. */
const STALE_CREDENTIAL_FOR = 60_000;

/** The one socket on which the client has said hello. */
interface Connection {
  socket: number;
  url: string;
  isWelcomed: boolean;
  /** How much longer than an attempt its hello may take. */
  sendingTime: number;
  /** At least `SILENCE_GRACE`. */
  grace: number;
  lastHeard: number;
  lastPinged: number;
  /** When the client noticed its silence. */
  suspected?: number;
  /** Until when its link counts as slow. */
  slowUntil: number;
}

export type Due = "connect" | "suspect" | "give up attempt" | "give up move" | "give up" | "ping";

export class Link {
  readonly attempts: Attempts;
  connection?: Connection;
  isOnline = false;
  /** From a server's request to go elsewhere until the next welcome. The application is told nothing meanwhile. */
  isMoving = false;
  /** The last welcome named another history than the one before it. */
  hasChangedHistory = false;
  /** The driver gets a credential from the application for each round of attempts. */
  renewsCredential = false;
  /** Whether the client has been welcomed since it went online. */
  private wasWelcomed = false;
  /** When the first credential since then, or since the last that was accepted, was refused. */
  private firstRefused?: number;
  private connections = 0;
  private movedAt = -Infinity;
  /** When a gateway last closed this client's connection to make room for another of the same player. */
  private evictedAt = -Infinity;
  private isAwaitingCredential = false;

  constructor(
    private readonly config: Config,
    private readonly effects: Effect[],
  ) {
    this.attempts = new Attempts(config, effects);
  }

  /** The address of the open connection, or else of the latest attempt. */
  get url(): string {
    return this.connection?.url ?? this.attempts.url;
  }

  get isOpen(): boolean {
    return this.connection !== undefined;
  }

  get isWelcomed(): boolean {
    return this.connection?.isWelcomed ?? false;
  }

  get isDialling(): boolean {
    return this.attempts.pending.length > 0;
  }

  goOnline(now: number): void {
    [this.isOnline, this.wasWelcomed, this.firstRefused] = [true, false, undefined];
    this.connect(now);
  }

  connect(now: number): void {
    this.attempts.start(now, this.connection?.url);
  }

  /** A client that is sent to a gateway that has just failed it goes back to `from`. */
  redirect(now: number, from: string, to: string): void {
    this.attempts.followRedirect(now, now - this.attempts.failedAt(now, to) < LEASE ? from : to);
  }

  /** Begins to replace the connection without telling the application. Returns false if that is not possible. */
  beginMove(now: number): boolean {
    const isTooSoon = now - this.movedAt < MOVES_APART;
    if (!this.isWelcomed || this.isMoving || isTooSoon || this.config.attemptsAtOnce < 2) return false;
    [this.isMoving, this.movedAt] = [true, now];
    if (!this.isDialling) this.connect(now);
    return true;
  }

  /** Makes a redirect part of the last move. Returns false if there has been none lately, or if it has failed. */
  continueMove(now: number): boolean {
    const isSettling = this.isWelcomed && now - this.movedAt < MOVE_SETTLES;
    if (this.isMoving || isSettling) [this.isMoving, this.movedAt] = [true, now];
    return this.isMoving;
  }

  /** The rest of the wait counts from now. So a client that was paused first reads what has come meanwhile. */
  suspect(now: number): void {
    this.connection!.suspected = now;
    if (now >= this.connection!.slowUntil && !this.isDialling) this.connect(now);
  }

  /**
   * Makes an attempt's socket the connection, and returns that connection's number.
   *
   * A large token takes long to send on a slow link. The wait for it doubles with each failure in a row, so that
   * a gateway that is dead is still given up soon.
   */
  open(now: number, { socket, url, started }: Attempt, token?: Token): number {
    const bytes = token?.subscriptions.reduce((sum, { args }) => sum + args.length, token.seal.length) ?? 0;
    const mostSeconds = 2 ** Math.min(this.attempts.failuresInARow, 16) - 1;
    const sendingTime = 1000 * Math.min(Math.floor(bytes / SLOWEST_LINK_BYTES_A_SECOND), mostSeconds);
    const slowUntil = now - started > SLOW_LINK_AFTER ? now + SLOW_LINK_FOR : now;
    this.connection = {
      socket,
      url,
      isWelcomed: false,
      sendingTime,
      grace: Math.max(SILENCE_GRACE, now - started),
      slowUntil,
      lastHeard: now,
      lastPinged: now,
    };
    return ++this.connections;
  }

  /** Notes an eviction, and returns whether it came soon after another. */
  isEvictedAgain(now: number): boolean {
    const again = now - this.evictedAt < EVICTIONS_APART;
    this.evictedAt = now;
    return again;
  }

  /**
   * Notes that a credential was refused, and returns whether no better one is to be expected.
   * An application that has only just gone online is waiting for the verdict, and gets it sooner.
   */
  isRefusedForGood(now: number): boolean {
    const patience = this.wasWelcomed ? STALE_CREDENTIAL_FOR : this.config.connectLimit;
    return !this.renewsCredential || now - (this.firstRefused ??= now) >= patience;
  }

  /** Only a credential that has been accepted gets a place in the queue of logins. */
  onQueued(): void {
    this.firstRefused = undefined;
  }

  onWelcome(): void {
    [this.wasWelcomed, this.firstRefused] = [true, undefined];
    this.connection!.isWelcomed = true;
    this.isMoving = this.hasChangedHistory = false;
    this.attempts.failuresInARow = 0;
  }

  heard(now: number): void {
    const connection = this.connection!;
    if (connection.suspected !== undefined && !this.isMoving) {
      this.attempts.cancel();
      this.attempts.failuresInARow = 0;
    }
    if (now - connection.lastHeard > SLOW_LINK_AFTER) connection.slowUntil = now + SLOW_LINK_FOR;
    connection.lastHeard = now;
    connection.suspected = undefined;
  }

  /** While the driver waits for a credential, it has dialled nobody, so no attempt is late. The connection still may be. */
  setAwaitingCredential(now: number, isAwaiting: boolean): void {
    if (this.isAwaitingCredential !== isAwaiting) this.attempts.restartClocks(now);
    this.isAwaitingCredential = isAwaiting;
  }

  /** The driver itself has been held up until now, so that time counts against no gateway. */
  excuseDelay(now: number): void {
    const { connection } = this;
    if (connection) connection.lastHeard = now;
    if (connection?.suspected !== undefined) connection.suspected = now;
    this.attempts.restartClocks(now);
  }

  get deadline(): number {
    return Math.min(...this.timers.map(([at]) => at));
  }

  due(now: number): Due | undefined {
    const due = this.timers.find(([at]) => at <= now)?.[1];
    if (due === "ping") this.connection!.lastPinged = now;
    return due;
  }

  /** What will be due when, in the order of precedence. */
  private get timers(): [number, Due][] {
    const { connection, attempts, isAwaitingCredential } = this;
    const timers: [number, Due][] = [];
    if (connection) timers.push(this.silenceTimer(connection));
    else if (this.isMoving && isAwaitingCredential)
      timers.push([this.movedAt + this.config.connectLimit, "give up move"]);
    if (!isAwaitingCredential && this.isDialling)
      timers.push([attempts.pending[0].started + attempts.limit, "give up attempt"]);
    if (!isAwaitingCredential || !this.isDialling) timers.push([attempts.nextAt, "connect"]);
    if (connection) timers.push([connection.lastPinged + PING_EVERY, "ping"]);
    return timers;
  }

  private silenceTimer({
    isWelcomed,
    lastHeard,
    sendingTime,
    grace,
    suspected,
    slowUntil,
  }: Connection): [number, Due] {
    const { silenceLimit, attemptsAtOnce } = this.config;
    if (!isWelcomed) return [lastHeard + this.attempts.limit + sendingTime, "give up"];
    if (suspected !== undefined)
      return [suspected + (suspected < slowUntil ? grace : this.attempts.limit), "give up"];
    const limit = lastHeard + silenceLimit;
    return attemptsAtOnce < 2 ? [limit + grace, "give up"] : [limit, "suspect"];
  }
}
