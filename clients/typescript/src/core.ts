// A client with no I/O: it takes messages, connection events and the time, and gives effects and events.
//
// It behaves as the Rust client's core does, byte for byte: both replay clients/vectors.json.
// After each input a driver carries out every effect. It says nothing more of a socket once that is closed.

import { Malformed, Reader } from "./bytes.js";
import { Calls } from "./calls.js";
import { Decoder } from "./codec.js";
import type { Config, Disconnect, Effect, Event } from "./events.js";
import { Guest } from "./guest.js";
import { canInflate } from "./inflater.js";
import { Link } from "./link.js";
import {
  type ClientMessage,
  DEFLATE,
  type Frame,
  type Hello,
  Refusal,
  type ServerMessage,
  EVENTS_WITHOUT_ROWS,
  PARTIAL_RESETS,
  QUEUE,
  ROOMS,
  SHORT_FORMS,
  type Welcome,
} from "./messages.js";
import { renumbering } from "./renumber.js";
import { Violation } from "./rows.js";
import type { Schema } from "./schema.js";
import { Stream } from "./stream.js";
import { accepted, Vetting } from "./vetting.js";

export class Core {
  readonly effects: Effect[] = [];
  readonly events: Event[] = [];
  /** What a server last said as it ended a connection. */
  lastGoodbye = "";
  readonly link: Link;
  readonly calls: Calls;
  readonly stream = new Stream(this.events);
  /** What the last welcome said. */
  world?: Welcome & { schema: Schema };
  stalled: number[] = [];
  /** Its place in the queue of logins, or 0 if it is not in it. */
  queuePlace = 0;
  /** This connection began with a token, and has had no frame yet. */
  resuming = false;
  /** The same, but also during a move. */
  private hasOfferedToken = false;
  /** A credential that is known to name the last welcome's caller. */
  private acceptedCredential?: string;
  /** The credential in this connection's hello. */
  private offeredCredential = "";
  /** The last connection's, until its server has proved that it issued the guest's credential. */
  private vetting?: Vetting;
  /** The one of the application's URLs by which the last connection has come, perhaps through redirects. */
  private entry = "";
  /** Why the client went offline for good, until it goes online again. */
  private stopped?: Refusal;
  private decoder = new Decoder();

  constructor(readonly config: Config) {
    this.link = new Link(config, this.effects);
    this.calls = new Calls(config, this.events);
  }

  goOnline(now: number): void {
    if (this.link.isOnline) return;
    this.stopped = undefined;
    this.link.goOnline(now);
  }

  /** Keeps the token, the results and the unanswered calls. */
  goOffline(why: Disconnect = "asked"): void {
    this.closeAll(why);
    this.link.isOnline = false;
  }

  /** Goes offline, and ends the calls and each subscription that has never been ready. New ones fail too, until `goOnline`. */
  stop(error: Refusal, why: Disconnect = "asked"): void {
    this.goOffline(why);
    this.stopped = error;
    this.calls.giveUp(() => true, error);
    for (const id of this.stream.awaited) this.failSubscription(id, error);
  }

  /** For the next connection. An empty one is ignored, or a failure to get a JWT would make the player a new guest. */
  setCredential(credential: string | undefined): void {
    this.config.credential = credential || this.config.credential;
  }

  /** Returns the call's number, which exactly one answer will bear. */
  call(now: number, name: string, args: Uint8Array): number {
    const number = this.calls.add(now, name, args);
    if (this.stopped) this.calls.giveUp(() => true, this.stopped);
    this.sendCalls(now);
    return number;
  }

  subscribe(query: string, args: Uint8Array): number {
    const request = this.stream.subscribe(query, args);
    this.send({ type: "subscribe", ...request });
    if (this.stopped) this.failSubscription(request.id, this.stopped);
    return request.id;
  }

  unsubscribe(id: number): void {
    if (this.stream.unsubscribe(id)) this.send({ type: "unsubscribe", id });
  }

  /** The socket becomes the connection, and all others are closed. */
  onOpen(now: number, socket: number): void {
    const { link, stream, config } = this;
    const attempt = link.attempts.onOpen(now, socket);
    if (!attempt) return;
    if (link.isOpen) this.leave(now, "silent");
    const changes = stream.reconcile();
    this.hasOfferedToken = stream.token !== undefined;
    this.resuming = this.hasOfferedToken && !link.isMoving;
    this.offeredCredential = config.credential;
    const connection = link.open(now, attempt, stream.token);
    const hello: Hello = {
      credential: config.credential,
      session: config.session,
      connection,
      redirected: attempt.redirected,
      known: this.world,
      floors: stream.floors,
      answered: this.calls.answered,
      token: stream.token,
      features:
        SHORT_FORMS | PARTIAL_RESETS | QUEUE | ROOMS | EVENTS_WITHOUT_ROWS | (canInflate() ? DEFLATE : 0),
    };
    if (!attempt.redirected) this.entry = attempt.url;
    const guest = Guest.parse(hello.credential);
    this.vetting = guest && new Vetting(guest, hello, this.entry, config.gateways);
    this.effects.push({ type: "send", message: this.vetting?.challenge ?? { type: "hello", ...hello } });
    for (const change of changes) this.send(change);
    this.sendCalls(now);
  }

  /** A socket failed, or could not be opened. */
  onClosed(now: number, socket: number): void {
    if (socket === this.link.connection?.socket) this.fail(now, "closed");
    else this.failAttempt(now, socket, "closed");
  }

  /** `isInflating` says that the driver holds part of a compressed message. */
  onBytes(now: number, bytes: Uint8Array, isInflating = false): void {
    if (!this.link.isOpen) return;
    this.link.heard(now);
    const reader = new Reader(bytes);
    do this.takeMessage(now, reader);
    while (!reader.done && this.link.isOpen);
    this.calls.onReceived(now, this.link.isOpen && (isInflating || this.decoder.pieces.isMidMessage));
  }

  private takeMessage(now: number, reader: Reader): void {
    const told = this.events.length;
    try {
      const message = this.decoder.next(reader);
      if (message) this.onMessage(now, message);
    } catch (error) {
      if (!(error instanceof Violation || error instanceof Malformed)) throw error;
      // The results can no longer be trusted, so they are fetched afresh.
      this.events.splice(told, Infinity, { type: "violation", error });
      this.stream.discard();
      this.fail(now, "violation");
    }
  }

  /** When `poll` next has something to do. Any input may change it. */
  get deadline(): number {
    return Math.min(this.link.deadline, this.calls.deadline);
  }

  poll(now: number): void {
    const due = this.link.due(now);
    if (due === "connect") this.link.connect(now);
    if (due === "suspect") this.link.suspect(now);
    if (due === "give up attempt") {
      this.link.attempts.onTimeout(now);
      this.failAttempt(now, this.link.attempts.pending[0].socket, "silent");
    }
    if (due === "give up move") {
      this.link.isMoving = false;
      this.events.push({ type: "disconnected", why: "silent" });
    }
    if (due === "ping") this.send({ type: "ping" });
    if (due === "give up") this.fail(now, "silent");
    this.calls.expire(now);
    this.sendCalls(now);
    this.calls.pingIfLate(now, this.effects);
  }

  private onMessage(now: number, message: ServerMessage): void {
    switch (message.type) {
      case "frame":
        return this.onFrame(message);
      case "answer":
        this.calls.onAnswer(now, message.number, message.answer);
        return this.sendCalls(now);
      case "welcome":
        return this.onWelcome(now, message);
      case "game":
        if (!this.world) return;
        this.world = { ...this.world, gameVersion: message.version, schema: message.schema };
        return void this.events.push({ type: "game" });
      case "failed":
        return this.failSubscription(message.id, message.error);
      case "stalled":
        this.stalled = message.shards;
        return void this.events.push(message);
      case "queued":
        return this.onQueued(message.place);
      case "redirect":
        return this.onRedirect(now, message.url);
      case "goodbye":
        if (message.error.code === "proof" && this.vetting?.isPending)
          return this.onProofs(now, this.vetting, message.error.message);
        return this.onGoodbye(now, this.vetting?.interpret(message.error) ?? message.error);
    }
  }

  /** A server that fails is left to say whether it is another world, or a gateway that only lacks this world's secret. */
  private onProofs(now: number, vetting: Vetting, proofs: string): void {
    const verdict = vetting.onProofs(proofs);
    if (verdict instanceof Refusal) return this.onGoodbye(now, verdict);
    if (!verdict) return void this.effects.push({ type: "send", message: vetting.unsigned() });
    this.vetting = undefined;
    for (const message of vetting.held) this.send(message);
    this.sendCalls(now);
  }

  /** A move that ends in the queue has failed, since the client may be without a stream for long. */
  private onQueued(place: number): void {
    if (this.link.isWelcomed) return;
    if (this.link.isMoving) this.events.push({ type: "disconnected", why: "closed" });
    this.link.isMoving = false;
    this.link.onQueued();
    this.setQueuePlace(place);
  }

  private setQueuePlace(place: number): void {
    if (place !== this.queuePlace) this.events.push({ type: "queued", place });
    this.queuePlace = place;
  }

  private onFrame(frame: Frame): void {
    if (!this.world) throw new Malformed();
    if (frame.reset) this.events.push({ type: "reset", why: frame.reset });
    else if (this.resuming && this.stream.missesNothingIn(frame)) this.events.push({ type: "resumed" });
    this.resuming = this.hasOfferedToken = false;
    this.stream.apply(frame, this.world.schema);
    this.events.push({ type: "frame" });
  }

  private onWelcome(now: number, welcome: Welcome): void {
    const [before, schema] = [this.world, welcome.schema ?? this.world?.schema];
    const offered = this.offeredCredential;
    const kept = accepted(offered, welcome.credential, welcome.caller, this.config.gateways);
    if (!schema || this.vetting || kept === undefined) throw new Malformed();
    this.setQueuePlace(0);
    this.world = { ...welcome, schema };
    this.stream.enter(welcome.history);
    this.stream.setCaller(welcome.caller);
    if (before && before.caller !== welcome.caller) {
      const why = "the credential came to name another player before the call was sent";
      this.calls.giveUp(() => true, new Refusal("unauthorized", why));
      this.events.push({ type: "caller" });
    }
    this.acceptedCredential = this.offeredCredential = kept;
    if (kept !== offered) this.config.credential = kept;
    if (kept !== offered && (before || offered)) this.events.push({ type: "credential" });
    this.calls.clock = { time: welcome.time, readAt: now };
    if (before && before.history !== welcome.history) return this.changeHistory(now, before.schema, schema);
    if (!this.link.isMoving) this.events.push({ type: "connected" });
    this.link.onWelcome();
    if (before && before.gameVersion !== welcome.gameVersion) this.events.push({ type: "game" });
    this.sendCalls(now);
  }

  /** All that this connection has carried has the ids of the last history, so the client begins again on another. */
  private changeHistory(now: number, from: Schema, to: Schema): void {
    const error = new Refusal(
      "bad_arguments",
      "the world was replaced by one that lacks one of these arguments",
    );
    this.calls.answered.clear();
    this.calls.renumber(renumbering("calls", from, to), error);
    for (const id of this.stream.renumber(renumbering("queries", from, to))) this.failSubscription(id, error);
    this.events.push({ type: "game" });
    // Two worlds may be taking turns at this address, so only the first change in a row goes without backoff.
    if (this.link.hasChangedHistory) this.fail(now, "redirected");
    else this.redirect(now, this.link.url);
    this.link.hasChangedHistory = true;
  }

  private onRedirect(now: number, to: string): void {
    if (!this.link.continueMove(now)) return this.redirect(now, to);
    const from = this.link.url;
    this.close();
    this.link.redirect(now, from, to);
  }

  private redirect(now: number, to: string): void {
    const from = this.link.url;
    this.closeAll("redirected");
    this.link.redirect(now, from, to);
  }

  private onGoodbye(now: number, error: Refusal): void {
    this.lastGoodbye = error.message;
    if (error.code === "unavailable" && this.link.beginMove(now)) return;
    // The last player's token may be too large for this one. The next hello goes without it.
    if (error.code === "protocol" && this.hasOfferedToken && !this.stream.token)
      return this.fail(now, "goodbye");
    if (error.code === "unauthorized" && !this.link.isRefusedForGood(now)) return this.fail(now, "goodbye");
    const isFinal =
      error.code === "limit"
        ? this.link.isWelcomed && this.link.isEvictedAgain(now)
        : ["protocol", "unauthorized", "forbidden"].includes(error.code);
    if (!isFinal) return this.fail(now, "goodbye");
    this.stop(error, "goodbye");
    this.events.push({ type: "stopped", error });
  }

  private failSubscription(id: number, error: Refusal): void {
    if (this.stream.onFailed(id)) this.events.push({ type: "failed", id, error });
  }

  private send(message: ClientMessage): void {
    if (!this.link.isOpen) return;
    if (this.vetting) this.vetting.held.push(message);
    else this.effects.push({ type: "send", message });
  }

  /**
   * A call that may be sent again need not wait for the welcome, which saves a hand-over a round trip.
   * But only the welcome says whom a new credential names, and a call must not run as another player.
   * A call that may not be sent again waits for the end of a move, or its answer could be lost.
   */
  private sendCalls(now: number): void {
    const mayGoEarly =
      this.config.resend && this.offeredCredential === this.acceptedCredential && !this.vetting;
    const isSettled = this.link.isWelcomed && !this.link.isMoving;
    if (this.world && (isSettled || (this.link.isOpen && mayGoEarly)))
      this.calls.send(now, this.world, this.effects);
  }

  /** The open connection has failed. Attempts that are under way go on, and so does a move. */
  private fail(now: number, why: Disconnect): void {
    if (!this.link.isDialling) {
      this.link.isMoving = false;
      this.link.attempts.backOff(now);
    }
    this.leave(now, why);
  }

  private failAttempt(now: number, socket: number, why: Disconnect): void {
    const { link } = this;
    if (!link.attempts.onFailed(now, socket, link.connection?.url)) return;
    link.attempts.backOff(now);
    if (link.isOpen) return;
    link.isMoving = false;
    this.events.push({ type: "disconnected", why });
  }

  /** Closes the open connection, and remembers to try other addresses before its own. */
  private leave(now: number, why: Disconnect): void {
    if (!this.link.isMoving) this.events.push({ type: "disconnected", why });
    this.link.attempts.noteFailure(now, this.link.url);
    this.close();
  }

  /** Closes every socket, through no fault of its server. */
  private closeAll(why: Disconnect): void {
    if (this.link.isOpen || this.link.isDialling) this.events.push({ type: "disconnected", why });
    this.link.isMoving = false;
    this.link.attempts.cancel();
    this.close();
  }

  private close(): void {
    if (!this.link.connection) return;
    this.effects.push({ type: "close", socket: this.link.connection.socket });
    this.link.connection = undefined;
    this.calls.onDisconnect();
    this.decoder = new Decoder();
    this.setQueuePlace(0);
    // An application that hears of no disconnection must be told that the stall is over.
    if (this.stalled.length && this.link.isMoving) this.events.push({ type: "stalled", shards: [] });
    this.stalled = [];
  }
}
