// Calls from when they are made until their one answer.
//
// Every attempt at a call has the same number and `born`, and attempts go out in the order of their
// numbers. A call ends as refused only if no attempt can have run.
//
// No call is born before an earlier one that may yet run. A row that has forgotten the session runs only calls
// born after all that it forgot, so this keeps their order whatever the clocks say. Once such a birth has been
// refused as too far ahead, new calls wait for those that have it, or each would pass it on to the next.
//
// A row keeps a limited number of a session's outcomes, so only so many calls may follow an unanswered one. The
// limit is counted for each row by itself, so that a stopped zone does not hold up the calls to other zones.

import type { Config, Effect, Event } from "./events.js";
import { LossProbe } from "./loss-probe.js";
import { type Answer, raise, Refusal } from "./messages.js";
import type { Renumber } from "./renumber.js";
import { rowOfCall, type Schema } from "./schema.js";

/** A row remembers this many outcomes, so a call waits once so many have followed its row's oldest unanswered one. */
const WINDOW = 1024;

/** In microseconds. Births do not go back when the next gateway's clock is behind by less than this. */
const CLOCKS_DIFFER_BY = 20e6;

interface Unanswered {
  name: string;
  args: Uint8Array;
  /** This and `row` are fixed when the call is first sent. */
  born?: number;
  row?: string;
  attempts: number;
  /** When its latest attempt was sent. */
  sent: number;
  /** It is given up `excused` after this. */
  expires: number;
}

export class Calls {
  /** By number, oldest first. */
  readonly unanswered = new Map<number, Unanswered>();
  /** The highest position at which each shard has answered. */
  readonly answered = new Map<number, number>();
  /** A gateway's clock in microseconds, and when it read so. */
  clock?: { time: number; readAt: number };
  /**
   * For each row, the numbers of the calls that have been sent to it, from its oldest unanswered call on.
   * Calls whose row cannot be told from the schema are under `undefined`.
   */
  private readonly windows = new Map<string | undefined, number[]>();
  private lastNumber = 0;
  /** Those up to this number have been sent on the present connection. */
  private sentThrough = 0;
  private lastBorn = 0;
  /** The latest birth of any call that has ended as unknown. */
  private unknownBorn = 0;
  /** The last birth that a gateway has refused. */
  private refusedBorn = 0;
  /** All the time that long messages have taken to arrive. It counts against no call. */
  private excused = 0;
  /** When the latest part of an unfinished message came. */
  private lastPart?: number;
  private probe = new LossProbe();

  constructor(
    private readonly config: Config,
    private readonly events: Event[],
  ) {}

  add(now: number, name: string, args: Uint8Array): number {
    if (this.unanswered.size >= this.config.unansweredLimit)
      throw new Refusal("limit", "too many calls are unanswered");
    const expires = now - this.excused + this.config.callLimit;
    this.unanswered.set(++this.lastNumber, { name, args, attempts: 0, sent: now, expires });
    return this.lastNumber;
  }

  /** Sends the calls that this connection has not carried, in order, up to the first whose row's window is full. */
  send(now: number, { schema, caller }: { schema: Schema; caller: number }, effects: Effect[]): void {
    const [oldest] = this.unanswered.keys();
    if (!this.clock || oldest === undefined) return;
    const reckoned = this.clock.time + Math.round((now - this.clock.readAt) * 1000);
    this.lastBorn = this.nextBirth(reckoned);
    const awaitsEarlierBirth =
      this.lastBorn === this.refusedBorn &&
      this.lastBorn > this.unknownBorn &&
      this.lastBorn - reckoned >= CLOCKS_DIFFER_BY;
    for (let number = Math.max(oldest, this.sentThrough + 1); number <= this.lastNumber; number++) {
      const call = this.unanswered.get(number);
      if (!call) continue;
      if (call.born === undefined) {
        if (awaitsEarlierBirth) return;
        call.row = rowOfCall(schema, caller, call.name, call.args);
        const window = this.windows.get(call.row) ?? [];
        if (window.length >= WINDOW) return;
        window.push(number);
        this.windows.set(call.row, window);
      }
      // A call whose row is unknown may share a row with any other.
      const oldestIn = (row?: string) => this.windows.get(row)?.[0] ?? number;
      const settledBelow = call.row === undefined ? oldest : Math.min(oldestIn(call.row), oldestIn());
      this.sentThrough = number;
      call.attempts++;
      call.sent = now;
      const born = (call.born ??= this.lastBorn);
      effects.push({
        type: "send",
        message: { type: "call", number, name: call.name, args: call.args, settledBelow, born },
      });
    }
  }

  private nextBirth(reckoned: number): number {
    if (this.lastBorn - reckoned < CLOCKS_DIFFER_BY) return Math.max(this.lastBorn, reckoned);
    let latest = Math.max(reckoned, this.unknownBorn);
    for (const { born } of this.unanswered.values()) {
      if (born === undefined) break;
      latest = Math.max(latest, born);
    }
    return latest;
  }

  onAnswer(now: number, number: number, answer: Answer): void {
    if ("position" in answer) raise(this.answered, answer.shard, answer.position);
    const call = this.unanswered.get(number);
    if (call) this.probe.onAnswer(now - call.sent);
    if (call && answer.outcome === "refused" && answer.error.code === "clock")
      this.refusedBorn = call.born ?? 0;
    // A refusal ends a call, so any earlier attempt went unanswered, and may have run.
    if (call)
      this.end(number, answer.outcome === "refused" && call.attempts > 1 ? { outcome: "unknown" } : answer);
  }

  onDisconnect(): void {
    [this.sentThrough, this.lastPart, this.probe] = [0, undefined, new LossProbe()];
    if (!this.config.resend) this.giveUp((call) => call.attempts > 0);
  }

  /** Gives all arguments the ids of another history, and ends the calls that cannot have them with `error`. */
  renumber(renumber: Renumber, error: Refusal): void {
    // Tables have other ids too, so the rows of the calls that have been sent are no longer known.
    const sent = [...this.unanswered].filter(([, call]) => call.attempts > 0).map(([number]) => number);
    this.windows.clear();
    if (sent.length) this.windows.set(undefined, sent);
    for (const [number, call] of this.unanswered) {
      call.row = undefined;
      const args = renumber(call.name, call.args);
      if (args) call.args = args;
      else this.end(number, call.attempts > 0 ? { outcome: "unknown" } : { outcome: "refused", error });
    }
  }

  onReceived(now: number, isMidMessage: boolean): void {
    this.excused += now - (this.lastPart ?? now);
    this.lastPart = isMidMessage ? now : undefined;
  }

  get deadline(): number {
    const [oldest] = this.unanswered.values();
    return oldest ? Math.min(oldest.expires + this.excused, this.pingAt) : Infinity;
  }

  /** Only the last call that was sent needs a ping, and only if the server has answered all earlier ones. */
  private get pingAt(): number {
    const [oldest] = this.unanswered.keys();
    return oldest === this.sentThrough ? this.unanswered.get(oldest)!.sent + this.probe.wait : Infinity;
  }

  pingIfLate(now: number, effects: Effect[]): void {
    if (now < this.pingAt) return;
    this.probe.onPing();
    effects.push({ type: "send", message: { type: "ping" } });
  }

  expire(now: number): void {
    this.giveUp((call) => call.expires + this.excused <= now);
  }

  /** Ends the oldest calls, for as long as they are `due`. Those that were never sent are refused with `why`. */
  giveUp(due: (call: Unanswered) => boolean, why?: Refusal): void {
    for (const [number, call] of this.unanswered) {
      if (!due(call)) break;
      const error = why ?? new Refusal("unavailable", "no gateway could be reached");
      this.end(number, call.attempts > 0 ? { outcome: "unknown" } : { outcome: "refused", error });
    }
  }

  private end(number: number, answer: Answer): void {
    const { born = 0, row } = this.unanswered.get(number)!;
    if (answer.outcome === "unknown") this.unknownBorn = Math.max(this.unknownBorn, born);
    this.unanswered.delete(number);
    const window = this.windows.get(row) ?? [];
    while (window.length > 0 && !this.unanswered.has(window[0])) window.shift();
    if (window.length === 0) this.windows.delete(row);
    this.events.push({ type: "answer", number, answer });
  }
}
