//! A client with no I/O: it takes messages, connection events and the time, and gives effects and events.
//!
//! After each input a driver carries out every effect, before it gives another input. It tells the core
//! nothing more of a socket once that is closed. It calls `poll` by `deadline`, having first read
//! what has arrived, so that its own lateness is not taken for the gateway's silence.

mod attempts;
mod calls;
mod driving;
mod link;
mod loss_probe;
mod renumber;
mod rows;
mod stream;
mod types;
mod vetting;

pub use rows::Rows;
pub use stream::Saved;
pub use types::*;

use calls::Calls;
use link::Link;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::VecDeque;
use std::sync::Arc;
use stream::Stream;
use vetting::Vetting;
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Frontier, Grid, Key, Moment, SessionId, ShardId};
use zonedb_protocol::binary::ClientCodec;
use zonedb_protocol::{ClientMessage, Error, Known, Subscription, SubscriptionId, Token};

pub struct Core {
    config: Config,
    session: SessionId,
    link: Link,
    stream: Stream,
    calls: Calls,
    codec: ClientCodec,
    world: Option<World>,
    stalled: Vec<ShardId>,
    queue_place: Option<u32>,
    /// This connection began with a token, and has had no frame yet.
    resuming: bool,
    /// The same, but also during a move.
    has_offered_token: bool,
    /// The credential in this connection's `Hello`, unless it is the one that the last `Welcome` accepted.
    untried_credential: Option<String>,
    /// The last connection's, until its server has proved that it issued the guest's credential.
    vetting: Option<Vetting>,
    /// The one of the application's URLs by which the last connection has come, perhaps through redirects.
    entry: String,
    /// Why the client went offline by itself, until it goes online again.
    stopped: Option<Error>,
    effects: VecDeque<Effect>,
    events: VecDeque<Event>,
}

/// What the last `Welcome` said.
struct World {
    caller: Key,
    /// A credential that is known to name `caller`.
    credential: String,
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
            codec: ClientCodec::default(),
            world: None,
            stalled: Vec::new(),
            queue_place: None,
            resuming: false,
            has_offered_token: false,
            untried_credential: None,
            vetting: None,
            entry: String::new(),
            stopped: None,
            effects: VecDeque::new(),
            events: VecDeque::new(),
            config,
        }
    }

    /// Connects at once if it was offline, and from then on keeps connected.
    pub fn go_online(&mut self, now: Moment) {
        if !self.link.is_online {
            self.stopped = None;
            self.link.go_online(now, &self.config, &mut self.effects);
        }
    }

    /// Keeps the token, the results and the unanswered calls.
    pub fn go_offline(&mut self) {
        self.close_all(Disconnect::Asked);
        self.link.is_online = false;
    }

    /// Goes offline for a reason that trying again would not mend, ends the calls, and reports `Event::Stopped`.
    pub fn stop(&mut self, error: Error) {
        self.go_offline();
        self.calls.abandon(&error, &mut self.events);
        self.stream.awaited().into_iter().for_each(|id| self.fail_subscription(id, error.clone()));
        self.stopped = Some(error.clone());
        self.events.push_back(Event::Stopped(error));
    }

    /// Returns the call's number, which exactly one `Event::Answer` will bear.
    pub fn call(&mut self, now: Moment, name: impl Into<String>, args: Cells) -> Result<u64, TooManyCalls> {
        let number = self.calls.add(now, name.into(), args, &self.config)?;
        self.stopped.iter().for_each(|error| self.calls.abandon(error, &mut self.events));
        self.send_calls(now);
        Ok(number)
    }

    /// `Event::Ready` or `Event::SubscriptionFailed` follows.
    pub fn subscribe(&mut self, query: impl Into<String>, args: Cells) -> SubscriptionId {
        let subscription = self.stream.subscribe(query.into(), args);
        let id = subscription.id;
        if self.link.is_open() {
            self.send(ClientMessage::Subscribe(subscription));
        } else if let Some(error) = self.stopped.clone() {
            self.fail_subscription(id, error);
        }
        id
    }

    /// Its result stays, and is kept true, until a frame ends it.
    pub fn unsubscribe(&mut self, id: SubscriptionId) {
        if self.stream.unsubscribe(id) && self.link.is_open() {
            self.send(ClientMessage::Unsubscribe(id));
        }
    }

    /// For the next connection: a renewed JWT. If it names another player, `Event::CallerChanged` follows.
    /// An empty one is ignored, or a failure to get a JWT would make the player a new guest at each connection.
    pub fn set_credential(&mut self, credential: String) {
        if !credential.is_empty() {
            self.config.credential = credential;
        }
    }

    /// The driver will call `set_credential` before each round of attempts, so one that is refused may only be stale.
    pub fn expect_renewals(&mut self) {
        self.link.renews_credential = true;
    }

    /// The token with the results that it stands for.
    pub fn save(&self) -> Saved {
        self.stream.save()
    }

    /// Goes offline, and back to what `save` gave. The subscriptions that are wanted stay the same.
    /// If it was saved for another player or in another history, or one of its ids stands for another query here,
    /// the client takes snapshots.
    pub fn restore(&mut self, saved: Saved) {
        self.go_offline();
        self.stream.restore(saved, &mut self.events);
    }

    /// Goes offline and drops the token and the results, so that the next connection takes snapshots.
    pub fn discard_token(&mut self) {
        self.go_offline();
        self.stream.discard();
    }

    /// Tells the observer of the rows that `restore` and `discard_token` have taken away and brought.
    pub fn report_replaced_rows(&mut self, observer: &mut impl Observer) {
        self.stream.report_replaced(observer);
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

    /// The schema by which to read the results. After a publish it is older than `schema` until the next frame,
    /// because the new game may show columns whose values have not come.
    pub fn schema_of_results(&self) -> &Arc<Schema> {
        self.stream.schema()
    }

    /// A guest keeps this to be the same player next time. It names the addresses to which it may be sent.
    pub fn credential(&self) -> &str {
        &self.config.credential
    }

    /// The socket of the latest `Effect::Connect`. A driver with `Config::attempts_at_once` of 1 has no other.
    pub fn latest_socket(&self) -> SocketId {
        SocketId(self.link.attempts.sockets)
    }

    /// The gateway of the open connection, or else of the latest attempt.
    pub fn gateway(&self) -> &str {
        self.link.url()
    }

    pub fn is_online(&self) -> bool {
        self.link.is_online
    }

    /// Whether a gateway has welcomed the present connection, or the one that the client is moving from.
    pub fn is_connected(&self) -> bool {
        self.link.is_welcomed() || self.link.is_moving
    }

    /// Whether it has results, and is online, but has not had a frame on the present connection.
    pub fn is_resuming(&self) -> bool {
        self.is_online()
            && if self.link.is_open() || self.link.is_moving {
                self.resuming
            } else {
                self.results().next().is_some()
            }
    }

    pub fn stalled_on(&self) -> &[ShardId] {
        &self.stalled
    }

    /// Its place in the queue of logins, from 1, while the world is too full for it.
    pub fn queue_place(&self) -> Option<u32> {
        self.queue_place
    }

    pub fn unanswered_calls(&self) -> usize {
        self.calls.len()
    }
}
