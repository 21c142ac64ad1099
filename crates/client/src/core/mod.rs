//! A client with no I/O: it takes messages, connection events and the time, and gives effects and events.
//!
//! After each input a driver carries out every effect, before it gives another input. It tells the core
//! nothing more of a connection once that is closed. It calls `poll` by `deadline`, having first read
//! what has arrived, so that its own lateness is not taken for the gateway's silence.

mod calls;
mod link;
mod rows;
mod stream;
mod types;

pub use rows::Rows;
pub use stream::Saved;
pub use types::*;

use bytes::Bytes;
use calls::Calls;
use link::{Due, Link};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::VecDeque;
use std::sync::Arc;
use stream::Stream;
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Frontier, Grid, Key, Moment, SessionId, ShardId, rare};
use zonedb_protocol::binary::{self, Pieces};
use zonedb_protocol::{
    ClientMessage, Error, ErrorCode, Frame, Hello, Known, ServerMessage, Subscription, SubscriptionId, Token,
    Welcome,
};

pub struct Core {
    config: Config,
    session: SessionId,
    link: Link,
    stream: Stream,
    calls: Calls,
    pieces: Pieces,
    world: Option<World>,
    stalled: Vec<ShardId>,
    /// This connection began with a token, and has had no frame yet.
    resuming: bool,
    effects: VecDeque<Effect>,
    events: VecDeque<Event>,
}

/// What the last `Welcome` said.
struct World {
    caller: Key,
    grid: Grid,
    known: Known,
    schema: Arc<Schema>,
}

/// What the application asks for.
impl Core {
    /// It starts offline.
    pub fn new(config: Config) -> Self {
        assert!(!config.gateways.is_empty(), "a client needs the address of a gateway");
        let mut random = SmallRng::seed_from_u64(config.seed);
        Self {
            session: SessionId(random.random_range(1..Key::LIMIT)),
            link: Link::new(random),
            stream: Stream::default(),
            calls: Calls::default(),
            pieces: Pieces::default(),
            world: None,
            stalled: Vec::new(),
            resuming: false,
            effects: VecDeque::new(),
            events: VecDeque::new(),
            config,
        }
    }

    /// Connects at once if it was offline, and from then on keeps connected.
    pub fn go_online(&mut self, now: Moment) {
        if self.link.is_offline() {
            let url = self.link.connect(now, &self.config);
            self.effects.push_back(Effect::Connect(url));
        }
    }

    /// Keeps the token, the results and the unanswered calls.
    pub fn go_offline(&mut self) {
        self.close(Disconnect::Asked);
        self.link.go_offline();
    }

    /// Returns the call's number, which exactly one `Event::Answer` will bear.
    pub fn call(&mut self, now: Moment, name: impl Into<String>, args: Cells) -> Result<u64, TooManyCalls> {
        let number = self.calls.add(now, name.into(), args, &self.config)?;
        self.send_calls(now);
        Ok(number)
    }

    /// `Event::Ready` or `Event::SubscriptionFailed` follows.
    pub fn subscribe(&mut self, query: impl Into<String>, args: Cells) -> SubscriptionId {
        let subscription = self.stream.subscribe(query.into(), args);
        let id = subscription.id;
        if self.link.is_open() {
            self.effects.push_back(Effect::Send(ClientMessage::Subscribe(subscription)));
        }
        id
    }

    /// Its result stays, and is kept true, until a frame ends it.
    pub fn unsubscribe(&mut self, id: SubscriptionId) {
        if self.stream.unsubscribe(id) && self.link.is_open() {
            self.effects.push_back(Effect::Send(ClientMessage::Unsubscribe(id)));
        }
    }

    /// For the next connection: a renewed JWT for the same caller.
    pub fn set_credential(&mut self, credential: String) {
        self.config.credential = credential;
    }

    /// The token with the results that it stands for.
    pub fn save(&self) -> Saved {
        self.stream.save()
    }

    /// Goes offline, and back to what `save` gave. The subscriptions that are wanted stay the same.
    pub fn restore(&mut self, saved: Saved) {
        self.go_offline();
        self.stream.restore(saved);
    }

    /// Goes offline and drops the token and the results, so that the next connection takes snapshots.
    pub fn discard_token(&mut self) {
        self.go_offline();
        self.stream.discard();
    }
}

/// What the application can see.
impl Core {
    /// `None` until the subscription is ready.
    pub fn rows(&self, id: SubscriptionId) -> Option<&Rows> {
        self.stream.results().find(|(subscription, _)| subscription.id == id).map(|(_, rows)| rows)
    }

    /// Every result that is true at `frontier`, in the order of their ids.
    pub fn results(&self) -> impl Iterator<Item = (&Subscription, &Rows)> {
        self.stream.results()
    }

    /// `None` once it has been given up or has failed.
    pub fn wanted(&self, id: SubscriptionId) -> Option<&Subscription> {
        self.stream.wanted(id)
    }

    /// Whether every wanted subscription has its result.
    pub fn is_ready(&self) -> bool {
        self.stream.is_ready()
    }

    pub fn frontier(&self) -> &Frontier {
        self.stream.frontier()
    }

    pub fn token(&self) -> Option<Token> {
        self.stream.token()
    }

    pub fn session(&self) -> SessionId {
        self.session
    }

    /// This, `grid` and `schema` are known from the first `Event::Connected` on.
    pub fn caller(&self) -> Option<Key> {
        self.world.as_ref().map(|world| world.caller)
    }

    pub fn grid(&self) -> Option<Grid> {
        self.world.as_ref().map(|world| world.grid)
    }

    pub fn schema(&self) -> Option<&Arc<Schema>> {
        self.world.as_ref().map(|world| &world.schema)
    }

    /// A guest keeps this to be the same player next time.
    pub fn credential(&self) -> &str {
        &self.config.credential
    }

    /// The gateway of the latest connection or attempt.
    pub fn gateway(&self) -> &str {
        self.link.url()
    }

    pub fn is_online(&self) -> bool {
        !self.link.is_offline()
    }

    /// Whether a gateway has welcomed the present connection.
    pub fn is_connected(&self) -> bool {
        self.link.is_welcomed()
    }

    /// Whether it has results, and is online, but has not had a frame on the present connection.
    pub fn is_resuming(&self) -> bool {
        self.is_online() && if self.link.is_open() { self.resuming } else { self.results().next().is_some() }
    }

    pub fn stalled_on(&self) -> &[ShardId] {
        &self.stalled
    }

    pub fn unanswered_calls(&self) -> usize {
        self.calls.len()
    }
}

/// What the driver reports and collects.
impl Core {
    #[inline]
    pub fn next_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    #[inline]
    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// The connection that `Effect::Connect` asked for can take messages.
    pub fn on_open(&mut self, now: Moment) {
        let Some((connection, redirected)) = self.link.on_open(now) else { return };
        let changes = self.stream.reconcile();
        let hello = Hello {
            credential: self.config.credential.clone(),
            session: self.session,
            connection,
            redirected,
            known: self.world.as_ref().map(|world| world.known),
            floors: self.stream.floors().clone(),
            answered: self.calls.answered().clone(),
            token: self.stream.token(),
        };
        self.resuming = hello.token.is_some();
        self.effects.push_back(Effect::Send(ClientMessage::Hello(Box::new(hello))));
        self.effects.extend(changes.into_iter().map(Effect::Send));
        self.send_calls(now);
    }

    /// The connection failed or could not be made. An `Effect::Close` follows, as for any other.
    pub fn on_closed(&mut self, now: Moment) {
        if self.link.has_socket() {
            self.fail(now, Disconnect::Closed);
        }
    }

    /// Some bytes came, though perhaps no whole message.
    #[inline]
    pub fn on_activity(&mut self, now: Moment) {
        self.link.heard(now);
    }

    /// While the driver is not reading, silence means nothing.
    pub fn set_reading(&mut self, now: Moment, reading: bool) {
        self.link.set_reading(now, reading);
    }

    /// One binary WebSocket message.
    pub fn on_bytes(&mut self, now: Moment, bytes: &[u8], observer: &mut impl Observer) {
        match binary::decode_server(&Bytes::copy_from_slice(bytes)) {
            Ok(message) => self.on_message(now, message, observer),
            Err(_) if self.link.is_open() => self.violated(now, Violation::Malformed, observer),
            Err(_) => {}
        }
    }

    pub fn on_message(&mut self, now: Moment, message: ServerMessage, observer: &mut impl Observer) {
        if !self.link.is_open() {
            return;
        }
        self.link.heard(now);
        match message {
            ServerMessage::Frame(frame) => self.on_frame(now, &frame, observer),
            ServerMessage::Answer { number, answer } => {
                self.events.extend(self.calls.on_answer(number, answer));
                self.send_calls(now);
            }
            ServerMessage::Heartbeat => {}
            ServerMessage::Welcome(welcome) => self.on_welcome(now, *welcome, observer),
            ServerMessage::Game { version, schema } => self.on_game(version, schema),
            ServerMessage::SubscriptionFailed { id, error } => {
                if self.stream.on_failed(id) {
                    self.events.push_back(Event::SubscriptionFailed { id, error });
                }
            }
            ServerMessage::Stalled(shards) => {
                self.stalled.clone_from(&shards);
                self.events.push_back(Event::Stalled(shards));
            }
            ServerMessage::Redirect { url } => {
                self.close(Disconnect::Redirected);
                self.effects.push_back(Effect::Connect(self.link.redirect(now, url)));
            }
            ServerMessage::Goodbye(error) => self.on_goodbye(now, error),
            ServerMessage::Piece { bytes, last } => match self.pieces.add(&bytes, last) {
                Ok(Some(whole)) => self.on_message(now, whole, observer),
                Ok(None) => {}
                Err(_) => self.violated(now, Violation::Malformed, observer),
            },
        }
    }

    /// When `poll` next has something to do. Any input may change it.
    pub fn deadline(&self) -> Moment {
        self.link.deadline(&self.config).min(self.calls.deadline())
    }

    /// Returns the new `deadline`. It does no harm to call this early.
    pub fn poll(&mut self, now: Moment) -> Moment {
        match self.link.due(now, &self.config) {
            Some(Due::Connect) => {
                self.effects.push_back(Effect::Connect(self.link.connect(now, &self.config)))
            }
            Some(Due::Ping) => self.effects.push_back(Effect::Send(ClientMessage::Ping)),
            Some(Due::GiveUp) => self.fail(now, Disconnect::Silent),
            None => {}
        }
        self.calls.expire(now, &mut self.events);
        self.send_calls(now);
        self.deadline()
    }
}

impl Core {
    /// As `on_message`, for a driver that keeps the frame and has called `on_activity`.
    pub fn on_frame(&mut self, now: Moment, frame: &Frame, observer: &mut impl Observer) {
        if !self.link.is_open() {
            return;
        }
        observer.frame(frame);
        let had_events = self.events.len();
        let resumed = std::mem::take(&mut self.resuming).then_some(Event::Resumed);
        self.events.extend(frame.reset.map(Event::Reset).or(resumed));
        if let Err(violation) = self.stream.apply(frame, observer, &mut self.events) {
            self.events.truncate(had_events);
            self.violated(now, violation, observer);
        }
    }

    fn on_welcome(&mut self, now: Moment, welcome: Welcome, observer: &mut impl Observer) {
        let Welcome { caller, credential, history, grid, time, game_version, schema } = welcome;
        let Some(schema) = schema.or_else(|| self.schema().cloned()) else {
            return self.violated(now, Violation::Malformed, observer);
        };
        let known = Known { history, game_version };
        let before = self.world.replace(World { caller, grid, known, schema }).map(|world| world.known);
        self.stream.enter(history);
        if before.is_some_and(|before| before.history != history) {
            rare!("client: another history");

            self.calls.forget_positions();
        }
        if let Some(credential) = credential {
            self.config.credential = credential;
        }
        self.link.on_welcome();
        self.calls.set_clock(now, time);
        self.events.push_back(Event::Connected);
        self.events.extend(before.is_some_and(|before| before != known).then_some(Event::GameChanged));
        self.send_calls(now);
    }

    fn on_game(&mut self, version: u64, schema: Arc<Schema>) {
        if let Some(world) = &mut self.world {
            (world.known.game_version, world.schema) = (version, schema);
            self.events.push_back(Event::GameChanged);
        }
    }

    fn on_goodbye(&mut self, now: Moment, error: Error) {
        if matches!(error.code, ErrorCode::Protocol | ErrorCode::Unauthorized) {
            self.close(Disconnect::Goodbye(error.clone()));
            self.link.go_offline();
            self.events.push_back(Event::Stopped(error));
        } else {
            self.fail(now, Disconnect::Goodbye(error));
        }
    }

    /// A call that may be sent again need not wait for the `Welcome`, which saves a hand-over a round trip.
    fn send_calls(&mut self, now: Moment) {
        if self.link.is_welcomed() || (self.link.is_open() && self.config.resend) {
            self.calls.send(now, &mut self.effects);
        }
    }

    /// The results can no longer be trusted, so they are fetched afresh.
    fn violated(&mut self, now: Moment, violation: Violation, observer: &mut impl Observer) {
        self.events.push_back(Event::Violation(violation));
        self.stream.drop_results(observer);
        self.stream.discard();
        self.fail(now, Disconnect::Violation);
    }

    fn fail(&mut self, now: Moment, why: Disconnect) {
        self.close(why);
        self.link.back_off(now, &self.config);
    }

    fn close(&mut self, why: Disconnect) {
        if self.link.has_socket() {
            self.effects.push_back(Effect::Close);
            self.events.push_back(Event::Disconnected(why));
            self.calls.on_disconnect(self.config.resend, &mut self.events);
            self.pieces = Pieces::default();
            self.stalled.clear();
        }
    }
}
