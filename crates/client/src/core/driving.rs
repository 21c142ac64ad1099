//! The core as its driver sees it: the connection's events, the gateway's messages and the passing of time.

use super::link::Due;
use super::renumber::Renumbering;
use super::vetting::{Vetting, accepted};
use super::{Core, Disconnect, Effect, Event, Observer, SocketId, Violation, World};
use bytes::Bytes;
use std::sync::Arc;
use zonedb_model::schema::Schema;
use zonedb_model::{Moment, rare};
use zonedb_protocol::binary::ClientCodec;
use zonedb_protocol::{
    ClientMessage, Error, ErrorCode, Features, Frame, Hello, Known, ServerMessage, SubscriptionId, Welcome,
};

impl Core {
    #[inline]
    pub fn next_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    #[inline]
    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// A socket that `Effect::Connect` asked for can take messages. It becomes the connection, and all others are closed.
    pub fn on_open(&mut self, now: Moment, socket: SocketId) {
        let Some(attempt) = self.link.attempts.on_open(now, socket, &mut self.effects) else { return };
        if self.link.is_open() {
            self.leave(now, Disconnect::Silent);
        }
        let (changes, token, redirected) = (self.stream.reconcile(), self.stream.token(), attempt.redirected);
        if !redirected {
            self.entry.clone_from(&attempt.url);
        }
        let connection = self.link.open(now, attempt, token.as_ref());
        let hello = Hello {
            credential: self.config.credential.clone(),
            session: self.session,
            connection,
            redirected,
            known: self.world.as_ref().map(|world| world.known),
            floors: self.stream.floors().clone(),
            answered: self.calls.answered().clone(),
            token,
            features: Features::ALL,
        };
        self.has_offered_token = hello.token.is_some();
        self.resuming = self.has_offered_token && !self.link.is_moving;
        let is_tried = self.world.as_ref().is_some_and(|world| world.credential == hello.credential);
        self.untried_credential = (!is_tried).then(|| hello.credential.clone());
        let first;
        (first, self.vetting) = Vetting::begin(Box::new(hello), &self.entry, &self.config.gateways);
        self.effects.push_back(Effect::Send(first));
        changes.into_iter().for_each(|change| self.send(change));
        self.send_calls(now);
    }

    pub(super) fn send(&mut self, message: ClientMessage) {
        match &mut self.vetting {
            Some(vetting) => vetting.held.push(message),
            None => self.effects.push_back(Effect::Send(message)),
        }
    }

    /// A socket failed or could not be opened. An `Effect::Close` follows, as for any other.
    pub fn on_closed(&mut self, now: Moment, socket: SocketId) {
        if self.link.open_socket() == Some(socket) {
            self.fail(now, Disconnect::Closed);
        } else {
            self.fail_attempt(now, socket, Disconnect::Closed);
        }
    }

    /// Some bytes came, though perhaps no whole message.
    #[inline]
    pub fn on_activity(&mut self, now: Moment) {
        self.link.heard(now, &mut self.effects);
    }

    /// For a driver that decodes by itself: a WebSocket message came, after which a long message is unfinished or not.
    pub fn on_decoded(&mut self, now: Moment, is_mid_message: bool) {
        self.calls.on_received(now, is_mid_message);
    }

    /// While the driver is not reading, silence means nothing.
    pub fn set_reading(&mut self, now: Moment, reading: bool) {
        self.link.set_reading(now, reading, &self.config);
    }

    /// While the driver waits for a credential, it has dialled nobody, so no attempt is late. The connection still may be.
    pub fn set_awaiting_credential(&mut self, now: Moment, is_awaiting: bool) {
        self.link.set_awaiting_credential(now, is_awaiting, &self.config);
    }

    /// The driver itself has been held up until now, so that time counts against no gateway.
    pub fn excuse_delay(&mut self, now: Moment) {
        self.link.restart_clocks(now, &self.config);
    }

    /// Appends the message of an `Effect::Send` in its shortest form. Use it for all of a connection's messages, or for none.
    pub fn encode(&mut self, message: &ClientMessage, out: &mut Vec<u8>) {
        self.codec.encode(message, out);
    }

    /// One binary WebSocket message.
    pub fn on_bytes(&mut self, now: Moment, bytes: &[u8], observer: &mut impl Observer) {
        self.codec.receive(Bytes::copy_from_slice(bytes));
        while self.link.is_open() {
            match self.codec.next_message() {
                Ok(Some(message)) => self.on_message(now, message, observer),
                Ok(None) => return self.on_decoded(now, self.codec.is_mid_message()),
                Err(_) => self.violated(now, Violation::Malformed, observer),
            }
        }
    }

    pub fn on_message(&mut self, now: Moment, message: ServerMessage, observer: &mut impl Observer) {
        if !self.link.is_open() {
            return;
        }
        self.link.heard(now, &mut self.effects);
        match message {
            ServerMessage::Frame(frame) => self.on_frame(now, &frame, observer),
            ServerMessage::Answer { number, answer } => {
                self.events.extend(self.calls.on_answer(now, number, answer));
                self.send_calls(now);
            }
            ServerMessage::Heartbeat => {}
            ServerMessage::Queued { place } => self.on_queued(place),
            ServerMessage::DeflatedPiece { .. } => self.violated(now, Violation::Malformed, observer),
            ServerMessage::Welcome(welcome) => self.on_welcome(now, *welcome, observer),
            ServerMessage::Game { version, schema } => self.on_game(version, schema),
            ServerMessage::SubscriptionFailed { id, error } => self.fail_subscription(id, error),
            ServerMessage::Stalled(shards) => {
                self.stalled.clone_from(&shards);
                self.events.push_back(Event::Stalled(shards));
            }
            ServerMessage::Redirect { url } => self.on_redirect(now, url),
            ServerMessage::Goodbye(error) => self.on_goodbye(now, error),
            ServerMessage::Piece { bytes, last } => {
                self.on_decoded(now, !last);
                match self.codec.on_piece(&bytes, last) {
                    Ok(Some(whole)) => self.on_message(now, whole, observer),
                    Ok(None) => {}
                    Err(_) => self.violated(now, Violation::Malformed, observer),
                }
            }
        }
    }

    /// When `poll` next has something to do. Any input may change it.
    pub fn deadline(&self) -> Moment {
        self.link.deadline(&self.config).min(self.calls.deadline())
    }

    /// Returns the new `deadline`. It does no harm to call this early.
    pub fn poll(&mut self, now: Moment) -> Moment {
        match self.link.due(now, &self.config) {
            Some(Due::Connect) => self.link.connect(now, &self.config, &mut self.effects),
            Some(Due::Suspect) => self.link.suspect(now, &self.config, &mut self.effects),
            Some(Due::Ping) => self.send(ClientMessage::Ping),
            Some(Due::GiveUpAttempt(socket)) => {
                self.link.attempts.on_timeout(now, &self.config);
                self.fail_attempt(now, socket, Disconnect::Silent);
            }
            Some(Due::GiveUpMove) => {
                self.link.is_moving = false;
                self.events.push_back(Event::Disconnected(Disconnect::Silent));
            }
            Some(Due::GiveUp) => {
                rare!("client: silent gateway");
                self.fail(now, Disconnect::Silent);
            }
            None => {}
        }
        self.calls.expire(now, &mut self.events);
        self.send_calls(now);
        self.calls.ping_if_late(now, &mut self.effects);
        self.deadline()
    }

    /// As `on_message`, for a driver that keeps the frame and has called `on_activity`.
    pub fn on_frame(&mut self, now: Moment, frame: &Frame, observer: &mut impl Observer) {
        if !self.link.is_open() {
            return;
        }
        observer.frame(frame);
        let Some(World { schema, .. }) = &self.world else {
            return self.violated(now, Violation::Malformed, observer);
        };
        let had_events = self.events.len();
        self.has_offered_token = false;
        let has_resumed = std::mem::take(&mut self.resuming) && self.stream.misses_nothing_in(frame);
        self.events.extend(frame.reset.map(Event::Reset).or(has_resumed.then_some(Event::Resumed)));
        if let Err(violation) = self.stream.apply(frame, schema, observer, &mut self.events) {
            self.events.truncate(had_events);
            self.violated(now, violation, observer);
        }
    }

    fn on_welcome(&mut self, now: Moment, welcome: Welcome, observer: &mut impl Observer) {
        let Welcome { caller, credential, history, grid, time, game_version, schema } = welcome;
        let earlier = self.world.as_ref().map(|world| &world.credential);
        let offered = self.untried_credential.as_ref().or(earlier).cloned().unwrap_or_default();
        let kept = accepted(&offered, credential.as_deref(), caller, &self.config.gateways);
        let schema = schema.or_else(|| self.schema().cloned());
        let Some((schema, kept)) = schema.zip(kept).filter(|_| self.vetting.is_none()) else {
            return self.violated(now, Violation::Malformed, observer);
        };
        self.set_queue_place(None);
        let known = Known { history, game_version };
        let is_other_caller = self.caller().is_some_and(|before| before != caller);
        let before = self.world.take();
        self.untried_credential = None;
        self.world = Some(World { caller, credential: kept.clone(), grid, known, schema: schema.clone() });
        self.stream.enter(history);
        self.stream.set_caller(caller, observer);
        if is_other_caller {
            let why = "the credential came to name another player before the call was sent";
            self.calls.abandon(&Error::new(ErrorCode::Unauthorized, why), &mut self.events);
            self.events.push_back(Event::CallerChanged);
        }
        if kept != offered {
            self.config.credential = kept;
            self.events.extend((before.is_some() || !offered.is_empty()).then_some(Event::CredentialChanged));
        }
        self.calls.set_clock(now, time);
        if let Some(before) = before.as_ref().filter(|before| before.known.history != history) {
            return self.change_history(now, Renumbering { from: &before.schema, to: &schema }, observer);
        }
        self.events.extend((!self.link.is_moving).then_some(Event::Connected));
        self.link.on_welcome();
        self.events.extend(before.is_some_and(|before| before.known != known).then_some(Event::GameChanged));
        self.send_calls(now);
    }

    /// All that this connection has carried has the ids of the last history, so the client begins again on another.
    fn change_history(&mut self, now: Moment, renumbering: Renumbering, observer: &mut impl Observer) {
        rare!("client: another history");
        let why = "the world was replaced by one that lacks one of these arguments";
        let error = Error::new(ErrorCode::BadArguments, why);
        self.calls.forget_positions();
        self.calls.renumber(renumbering, &error, &mut self.events);
        for id in self.stream.renumber(renumbering, observer) {
            self.fail_subscription(id, error.clone());
        }
        self.events.push_back(Event::GameChanged);
        // Two worlds may be taking turns at this address, so only the first change in a row goes without backoff.
        match std::mem::replace(&mut self.link.has_changed_history, true) {
            true => self.fail(now, Disconnect::Redirected),
            false => self.redirect(now, self.link.url().to_owned()),
        }
    }

    fn on_redirect(&mut self, now: Moment, to: String) {
        if !self.link.continue_move(now) {
            return self.redirect(now, to);
        }
        let from = self.close().expect("a message has just come");
        self.link.redirect(now, from, to, &mut self.effects);
    }

    fn redirect(&mut self, now: Moment, to: String) {
        let from = self.link.url().to_owned();
        self.close_all(Disconnect::Redirected);
        self.link.redirect(now, from, to, &mut self.effects);
    }

    /// A move that ends in the queue has failed, since the client may be without a stream for long.
    fn on_queued(&mut self, place: u32) {
        if self.link.is_welcomed() {
            return;
        }
        if std::mem::take(&mut self.link.is_moving) {
            self.events.push_back(Event::Disconnected(Disconnect::Closed));
        }
        self.link.on_queued();
        self.set_queue_place(Some(place));
    }

    fn set_queue_place(&mut self, place: Option<u32>) {
        if std::mem::replace(&mut self.queue_place, place) != place {
            self.events.push_back(Event::Queued(place));
        }
    }

    fn on_game(&mut self, version: u64, schema: Arc<Schema>) {
        if let Some(world) = &mut self.world {
            (world.known.game_version, world.schema) = (version, schema);
            self.events.push_back(Event::GameChanged);
        }
    }

    fn on_goodbye(&mut self, now: Moment, mut error: Error) {
        if let Some(vetting) = self.vetting.take_if(|it| it.is_pending() && error.code == ErrorCode::Proof) {
            match vetting.on_proofs(&error.message) {
                Ok((messages, vetting)) => {
                    self.vetting = vetting;
                    self.effects.extend(messages.into_iter().map(Effect::Send));
                    return self.send_calls(now);
                }
                Err(refusal) => error = refusal,
            }
        } else if let Some(vetting) = &self.vetting {
            error = vetting.interpret(error);
        }
        let is_final = match error.code {
            // The last player's token may be too large for this one. The next `Hello` goes without it.
            ErrorCode::Protocol if self.has_offered_token => self.stream.token().is_some(),
            ErrorCode::Protocol | ErrorCode::Forbidden => true,
            ErrorCode::Unauthorized => self.link.is_refused_for_good(now, &self.config),
            ErrorCode::Limit => self.link.is_welcomed() && self.link.is_evicted_again(now),
            _ => false,
        };
        if is_final {
            self.close_all(Disconnect::Goodbye(error.clone()));
            self.stop(error);
        } else if error.code != ErrorCode::Unavailable
            || !self.link.begin_move(now, &self.config, &mut self.effects)
        {
            self.fail(now, Disconnect::Goodbye(error));
        }
    }

    /// A call that may be sent again need not wait for the `Welcome`, which saves a hand-over a round trip.
    /// But only the `Welcome` says whom a new credential names, and a call must not run as another player.
    /// A call that may not be sent again waits for the end of a move, or its answer could be lost.
    pub(super) fn send_calls(&mut self, now: Moment) {
        let may_go_early = self.config.resend && self.untried_credential.is_none() && self.vetting.is_none();
        let is_settled = self.link.is_welcomed() && !self.link.is_moving;
        if let Some(World { schema, caller, .. }) = &self.world
            && (is_settled || (self.link.is_open() && may_go_early))
        {
            self.calls.send(now, schema, *caller, &mut self.effects);
        }
    }

    pub(super) fn fail_subscription(&mut self, id: SubscriptionId, error: Error) {
        if self.stream.on_failed(id) {
            self.events.push_back(Event::SubscriptionFailed { id, error });
        }
    }

    /// The results can no longer be trusted, so they are fetched afresh.
    fn violated(&mut self, now: Moment, violation: Violation, observer: &mut impl Observer) {
        self.events.push_back(Event::Violation(violation));
        self.stream.drop_results(observer);
        self.stream.discard();
        self.fail(now, Disconnect::Violation);
    }

    /// The open connection has failed. Attempts that are under way go on, and so does a move.
    fn fail(&mut self, now: Moment, why: Disconnect) {
        if !self.link.attempts.are_pending() {
            self.link.is_moving = false;
            self.link.attempts.back_off(now, &self.config);
        }
        self.leave(now, why);
    }

    fn fail_attempt(&mut self, now: Moment, socket: SocketId, why: Disconnect) {
        if self.link.fail_attempt(now, socket, &self.config, &mut self.effects) {
            self.link.attempts.back_off(now, &self.config);
            if !self.link.is_open() {
                self.link.is_moving = false;
                self.events.push_back(Event::Disconnected(why));
            }
        }
    }

    /// Closes the open connection, and remembers to try other addresses before its own.
    fn leave(&mut self, now: Moment, why: Disconnect) {
        self.events.extend((!self.link.is_moving).then_some(Event::Disconnected(why)));
        if let Some(url) = self.close() {
            self.link.attempts.note_failure(now, url);
        }
    }

    /// Closes every socket, through no fault of its server.
    pub(super) fn close_all(&mut self, why: Disconnect) {
        let had_socket = self.link.is_open() || self.link.attempts.are_pending();
        self.link.is_moving = false;
        self.link.attempts.cancel(&mut self.effects);
        self.events.extend(had_socket.then_some(Event::Disconnected(why)));
        self.close();
    }

    /// Returns the address of the connection, if there was one.
    fn close(&mut self) -> Option<String> {
        let url = self.link.close(&mut self.effects)?;
        self.calls.on_disconnect(self.config.resend, &mut self.events);
        self.codec = ClientCodec::default();
        self.set_queue_place(None);
        // An application that hears of no disconnection must be told that the stall is over.
        if !std::mem::take(&mut self.stalled).is_empty() && self.link.is_moving {
            self.events.push_back(Event::Stalled(Vec::new()));
        }
        Some(url)
    }
}
