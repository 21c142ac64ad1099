//! One seeded run: a world changes, feeds lag, and a client subscribes, leaves and resumes. It judges nothing.

use crate::feeds::Feeds;
use crate::queries::{Select, query, query_of_crowd};
use crate::rig::Rig;
use crate::world::{GRID, KEYS, SHARDS, World};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;
use zonedb_checker::{Detail, Transcript};
use zonedb_format::request::Ask;
use zonedb_format::{Message, request};
use zonedb_gateway::ConnectionId;
use zonedb_model::*;
use zonedb_protocol::{
    ClientMessage, Expander, Features, Frame, Hello, ServerMessage, Subscription, SubscriptionId, Token,
};
use zonedb_script::{Consent, Sources};

const QUERIES: usize = 10;
const ROUNDS: usize = 250;
const CALLER: u64 = 1;
/// In this many milliseconds a gateway takes in all that its feeds have queued.
const SETTLES_WITHIN: u64 = 250;

/// Which game a run has.
#[derive(Clone, Copy)]
pub struct Kind {
    pub is_crowded: bool,
    /// Whether its crowd is that of `throng.ts`.
    pub is_dense: bool,
    /// Whether it is that of `march.ts`.
    pub is_marching: bool,
    /// Whether a player with more than a few things moves ahead of them. The evaluator has no rule for that.
    pub has_large_owners: bool,
    pub has_rooms: bool,
    /// Whether its queries have the conditions of `viewers.rs`.
    pub has_viewers: bool,
    /// Whether its dense crowd also has the call of `secrets.ts`, and some of its queries hide positions.
    pub has_secrets: bool,
    /// Whether its neighbours have the queries of `others.rs`.
    pub follows_others: bool,
}

impl Kind {
    pub const SPARSE: Self = Self {
        is_crowded: false,
        is_dense: false,
        is_marching: false,
        has_large_owners: false,
        has_rooms: false,
        has_viewers: false,
        has_secrets: false,
        follows_others: false,
    };
    pub const CROWDED: Self = Self { is_crowded: true, ..Self::SPARSE };
    pub const DENSE: Self = Self { is_dense: true, ..Self::CROWDED };
}

/// What a client has between frames.
#[derive(Clone)]
pub struct Held {
    pub token: Token,
    /// The highest position that it has been shown of each shard, or claims to have been.
    pub seen: Frontier,
    /// The token's frontier as it was given.
    given: Frontier,
}

impl Held {
    pub fn has_lied(&self) -> bool {
        self.token.frontier != self.given
    }
}

pub struct Received {
    pub before: Held,
    pub frame: Frame,
}

impl Received {
    pub fn end(&self) -> Frontier {
        self.frame.frontier.iter().chain(self.frame.left.iter()).collect()
    }
}

/// One client, and all that it has been told.
pub struct Client {
    /// By id, from 1.
    pub subscriptions: Vec<Subscription>,
    pub wanted: Vec<SubscriptionId>,
    pub frames: Vec<Received>,
    pub held: Held,
    /// The shards of each `Stalled` that has come.
    pub stalls: Vec<Vec<ShardId>>,
    pub transcript: Transcript,
    caller: u64,
    pub connection: ConnectionId,
    /// It is set if the client takes short forms.
    pub expander: Option<Expander>,
    /// Which of the game's queries it chooses among.
    pub repertoire: Range<usize>,
}

impl Client {
    /// Its connections' ids follow `connection`.
    pub fn new(caller: u64, connection: ConnectionId, repertoire: Range<usize>) -> Self {
        Self {
            transcript: Transcript::new(Key(caller), SessionId(caller), Detail::Everything),
            subscriptions: Vec::new(),
            wanted: Vec::new(),
            frames: Vec::new(),
            stalls: Vec::new(),
            held: Held { token: no_token(), seen: Frontier::default(), given: Frontier::default() },
            expander: None,
            caller,
            connection,
            repertoire,
        }
    }

    fn receive(&mut self, now: Moment, message: ServerMessage) {
        self.transcript.received(now, &message);
        let mut frame = match message {
            ServerMessage::Frame(frame) => frame,
            ServerMessage::Welcome(_) | ServerMessage::Heartbeat => return,
            ServerMessage::Stalled(shards) => return self.stalls.push(shards),
            other => panic!("the client was told {other:?}"),
        };
        self.expander.iter_mut().for_each(|expander| expander.expand(&mut frame));
        let before = self.held.clone();
        let Held { token, seen, given } = &mut self.held;
        if before.has_lied() && frame.reset.is_some() {
            seen.retain(|shard| !token.frontier.contains(shard));
        }
        let started = frame.sections.iter().filter(|it| it.fresh).map(|it| it.subscription.0 as usize);
        token.subscriptions.extend(started.map(|id| self.subscriptions[id - 1].clone()));
        token.subscriptions.retain(|it| !frame.ended.contains(&it.id));
        token.subscriptions.sort_by_key(|it| it.id);
        token.subscriptions.dedup();
        let mut seal = token.seal.to_vec();
        frame.update_seal(&mut seal);
        (token.frontier, token.seal) = (frame.frontier.clone(), seal.into());
        given.clone_from(&frame.frontier);
        frame
            .frontier
            .iter()
            .chain(frame.left.iter())
            .for_each(|(shard, position)| seen.raise(shard, position));
        self.frames.push(Received { before, frame });
    }
}

/// A play stands for its `present` client too.
pub struct Play {
    pub world: World,
    pub queries: Vec<Vec<Select>>,
    pub clients: Vec<Client>,
    pub present: usize,
    pub random: SmallRng,
    pub rig: Rig,
    pub feeds: Feeds,
    pub is_lagging: [bool; SHARDS],
}

impl Deref for Play {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.clients[self.present]
    }
}

impl DerefMut for Play {
    fn deref_mut(&mut self) -> &mut Client {
        &mut self.clients[self.present]
    }
}

fn no_token() -> Token {
    Token { subscriptions: Vec::new(), frontier: Frontier::default(), seal: Default::default() }
}

fn gateway(world: &World, random: &mut SmallRng) -> Rig {
    let mut rig = Rig::among(vec![None; GRID.zone_count()], world.schema.clone(), |config| {
        let slice = Duration::from_nanos(*[200, 2000, 20_000, 250_000].choose(random).unwrap());
        (config.slice, config.entitlement) = (slice, slice / 5);
        config.limits.changes_a_frame = *[1, 5, config.limits.changes_a_frame].choose(random).unwrap();
        config.shortest_tick = Duration::from_millis(*[2, 40].choose(random).unwrap());
    });
    rig.now = world.now;
    rig
}

impl Play {
    pub fn run(seed: u64, lies: bool, is_crowded: bool) -> Self {
        Self::run_of(Kind { is_crowded, ..Kind::SPARSE }, seed, lies)
    }

    pub fn run_of(kind: Kind, seed: u64, lies: bool) -> Self {
        let mut play = Self::new(seed, kind);
        let (lags, resumes) = (play.random.random_bool(0.7), play.random.random_bool(0.7));
        for _ in 0..ROUNDS {
            match play.random.random_range(0..40) {
                0..4 if lags => play.is_lagging = play.is_lagging.map(|_| play.random.random_bool(0.3)),
                4 | 5 if resumes => play.resume(lies),
                6 | 7 => play.subscribe(),
                8 => play.unsubscribe(),
                9..12 => play.settle(),
                _ => {}
            }
            play.stir(16);
            let milliseconds = play.random.random_range(0..20);
            play.pass(milliseconds);
        }
        play.world.settle();
        play.is_lagging = [false; SHARDS];
        // On the smallest budgets it takes many seconds to catch up.
        while !play.has_caught_up() && play.rig.now < Moment(0) + Duration::from_secs(50) {
            play.settle();
        }
        play
    }

    fn new(seed: u64, kind: Kind) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let query = if kind.is_crowded { query_of_crowd } else { query };
        let mut queries: Vec<_> = (0..QUERIES).map(|_| query(&mut random)).collect();
        queries
            .iter_mut()
            .flatten()
            .filter(|_| kind.has_viewers)
            .for_each(|it| it.add_viewer(false, &mut random));
        let mut play = Self::populated(random, queries, kind);
        play.stir(100);
        play.connect();
        (0..play.random.random_range(1..7)).for_each(|_| play.subscribe());
        play
    }

    /// A world with its first rows, and a client that has yet to connect.
    pub fn populated(random: SmallRng, queries: Vec<Vec<Select>>, kind: Kind) -> Self {
        let calls = if kind.is_crowded { include_str!("crowd.ts") } else { "" };
        let calls = if kind.is_dense { include_str!("throng.ts") } else { calls };
        let calls = if kind.is_marching { include_str!("march.ts") } else { calls };
        let calls = &[calls, if kind.has_secrets { include_str!("secrets.ts") } else { "" }].concat();
        let mut play = match kind.has_rooms {
            true => Self::with_rooms(random, queries, calls, kind),
            false => Self::empty(random, queries, calls),
        };
        (play.world.is_crowded, play.world.is_dense) = (kind.is_crowded, kind.is_dense);
        (play.world.has_secrets, play.world.is_marching) = (kind.has_secrets, kind.is_marching);
        if kind.has_large_owners {
            let limits = zonedb_shard::Limits { carried_bytes: 2048, ..Default::default() };
            for shard in &mut play.world.shards {
                *shard = zonedb_shard::Shard::new(shard.id(), GRID);
                shard.lead(limits, play.random.random());
            }
        }
        for table in ["player", "guild", "thing"] {
            (1..=KEYS).for_each(|key| play.world.spawn(table, Key(key)));
        }
        play
    }

    /// A world without rows or rooms, and a client that has yet to connect. `calls` is more source for the game.
    pub fn empty(random: SmallRng, queries: Vec<Vec<Select>>, calls: &str) -> Self {
        Self::of_game(
            random,
            queries,
            "const orIn = (place) => place, walled = (ctx, from, to) => to;",
            calls,
        )
    }

    /// `rooms` is source that comes before the game's.
    pub fn of_game(mut random: SmallRng, queries: Vec<Vec<Select>>, rooms: &str, calls: &str) -> Self {
        let rootedness = *[1, 3, 10].choose(&mut random).unwrap();
        let mut source = format!(
            "const KEYS = {KEYS}, ROOTEDNESS = {rootedness};\n{rooms}\n{}{calls}",
            include_str!("game.ts")
        );
        for (index, selects) in queries.iter().enumerate() {
            let selects = Vec::from_iter(selects.iter().map(Select::source)).join(", ");
            source += &format!("export const q{index} = query({{}}, (q) => [{selects}]);\n");
        }
        let game =
            zonedb_script::compile_with_any_filters(&Sources::single(&source), None, &Consent::default())
                .unwrap();
        let world = World::new(&game, &mut random);
        Self {
            rig: gateway(&world, &mut random),
            clients: vec![Client::new(CALLER, ConnectionId(0), 0..queries.len())],
            present: 0,
            is_lagging: [false; SHARDS],
            feeds: Feeds::default(),
            world,
            queries,
            random,
        }
    }

    /// Whether the client has all its snapshots, and lacks nothing that its shards will not remember as a lull.
    pub fn has_caught_up(&self) -> bool {
        let (token, heads) = (&self.held.token, self.world.heads());
        let is_at_rest = |(shard, position): (ShardId, Position)| {
            let (head, lull) = (heads.get(shard).unwrap(), self.world.shards[usize::from(shard.0)].lull());
            // The shard's word for its lull is not enough, since the stream goes by that too.
            let log = self.world.logs[usize::from(shard.0)].iter().filter(|batch| batch.last() > position);
            let mut txns = log.flat_map(|batch| (batch.first.0..).zip(batch.txns()));
            position == head
                || lull.is_some_and(|lull| lull.covers(position) && lull.covers(head))
                    && txns.all(|(at, txn)| at <= position.0 || txn.unwrap().is_empty())
        };
        token.subscriptions.iter().map(|it| &it.id).eq(&self.wanted) && token.frontier.iter().all(is_at_rest)
    }

    pub fn selects(&self, id: SubscriptionId) -> &[Select] {
        &self.queries[self.subscriptions[id.0 as usize - 1].query[1..].parse::<usize>().unwrap()]
    }

    /// Makes up to `most` steps. The world's clock is the gateway's, so it may run ahead by a few microseconds.
    pub fn stir(&mut self, most: usize) {
        for _ in 0..self.random.random_range(0..=most) {
            self.world.now.0 += self.random.random_range(0..3);
            self.world.step(&mut self.random);
        }
    }

    pub fn pass(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            let told = self.rig.pass_by_client(Duration::from_millis(1), |ask| match ask {
                Ask::Locate(row) => self.world.locate(*row),
                Ask::Head(shard) | Ask::Close(shard, _) => self.world.ask(*shard, None, ask.clone()),
                other => panic!("the gateway asked for {other:?}"),
            });
            self.world.now = self.world.now.max(self.rig.now);
            told.into_iter().for_each(|(to, message)| self.deliver(to, message));
            self.rig.feed_requests.drain(..).for_each(|request| self.feeds.on_request(&self.world, request));
            self.feeds.catch_up(&self.world);
            for (queue, _) in self.feeds.queues.iter_mut().zip(self.is_lagging).filter(|(_, lags)| !lags) {
                let count = self.random.random_range(0..=2 * queue.len()).min(queue.len());
                queue.drain(..count).for_each(|event| self.rig.hear(Message::FeedEvent(event)));
            }
        }
    }

    /// Lets the gateway hear all that the feeds which do not lag have to say.
    pub fn settle(&mut self) {
        self.pass(SETTLES_WITHIN);
    }

    /// Gives a message to its client, unless that is a stranger.
    pub fn deliver(&mut self, to: ConnectionId, message: ServerMessage) {
        if let Some(client) = self.clients.iter_mut().find(|client| client.connection == to) {
            client.receive(self.rig.now, message);
        }
    }

    fn send(&mut self, message: ClientMessage) {
        let (now, connection) = (self.rig.now, self.connection);
        self.transcript.sent(now, &message);
        self.rig.gateway.on_client(now, connection, message);
    }

    pub fn subscribe(&mut self) {
        let (id, index) = (
            self.subscriptions.len() as u32 + 1,
            self.random.random_range(self.clients[self.present].repertoire.clone()),
        );
        let subscription =
            Subscription { id: SubscriptionId(id), query: format!("q{index}"), args: Cells::default() };
        self.wanted.push(subscription.id);
        self.subscriptions.push(subscription.clone());
        self.send(ClientMessage::Subscribe(subscription));
    }

    pub fn unsubscribe(&mut self) {
        if self.wanted.len() > 1 {
            let wanted = &mut self.clients[self.present].wanted;
            let id = wanted.remove(self.random.random_range(0..wanted.len()));
            self.send(ClientMessage::Unsubscribe(id));
        }
    }

    /// The client is away for a while. It may come back to a gateway that has no mirrors, with an older token, and with
    /// the floor of a shard that it has never read so far. One that `lies` also alters a position of its frontier.
    fn resume(&mut self, lies: bool) {
        self.leave();
        self.stir(100);
        let heads = self.world.heads();
        self.stir(30);
        if self.random.random_bool(0.5) {
            (self.rig, self.feeds) = (gateway(&self.world, &mut self.random), Feeds::default());
        }
        let client = &mut self.clients[self.present];
        let earlier = client.frames.choose(&mut self.random).filter(|_| self.random.random_bool(0.2));
        if let Some(earlier) = earlier.filter(|it| it.before.token.frontier != client.held.token.frontier) {
            client.held = earlier.before.clone();
        }
        if lies && let Some((shard, position)) = client.held.token.frontier.iter().choose(&mut self.random) {
            let claimed = Position(position.0.saturating_add_signed(self.random.random_range(-2..12)));
            let claimed = claimed.min(self.world.heads().get(shard).unwrap());
            self.held.token.frontier.set(shard, claimed);
            self.held.seen.set(shard, claimed);
        }
        let shard = ShardId(self.random.random_range(0..GRID.columns));
        if !self.held.token.frontier.contains(shard) && self.random.random_bool(0.5) {
            self.held.seen.raise(shard, heads.get(shard).unwrap());
        }
        self.connect();
    }

    pub fn leave(&mut self) {
        let connection = self.connection;
        self.rig.gateway.on_disconnect(self.rig.now, connection);
        // The rig would hand on what the gateway had yet to tell the old connection.
        self.rig.pass(Duration::from_millis(1), |_| Err(request::Decline::NotArrived));
    }

    /// Another player watches a query for a while.
    pub fn let_a_stranger_watch(&mut self, stranger: Key, query: &str) {
        let connection = self.rig.connect_as(ConnectionId(stranger.0), stranger.0, stranger.0, Some(1));
        let subscription =
            Subscription { id: SubscriptionId(1), query: query.into(), args: Cells::default() };
        self.rig.gateway.on_client(self.rig.now, connection, ClientMessage::Subscribe(subscription));
        self.settle();
        self.rig.gateway.on_disconnect(self.rig.now, connection);
        self.pass(1);
    }

    /// Replaces the gateway with one that has the usual budgets, on which a short absence takes one frame.
    pub fn use_a_plain_gateway(&mut self) {
        self.rig = Rig::among(vec![None; GRID.zone_count()], self.world.schema.clone(), |_| {});
        (self.rig.now, self.feeds) = (self.world.now, Feeds::default());
    }

    pub fn connect(&mut self) {
        if self.held.token.subscriptions.is_empty() {
            let held = &mut self.held;
            (held.token, held.given) = (no_token(), Frontier::default());
        }
        let Held { token, seen: mut floors, .. } = self.held.clone();
        floors.retain(|shard| !token.frontier.contains(shard));
        let had = Vec::from_iter(token.subscriptions.iter().map(|it| it.id));
        let token = (!had.is_empty()).then_some(token);
        (self.rig.token, self.rig.floors) = (token.clone(), floors.clone());
        self.connection.0 += 1;
        let (id, caller, now) = (self.connection, self.caller, self.rig.now);
        let features = if self.expander.is_some() { Features::SHORT_FORMS } else { Features::default() };
        (self.rig.connection, self.rig.features) = (id.0, features);
        self.rig.connect_as(id, caller, caller, Some(1));
        let (credential, answered, known) = Default::default();
        let (session, connection) = (SessionId(caller), id.0);
        let hello = Hello {
            credential,
            session,
            connection,
            redirected: false,
            known,
            floors,
            answered,
            token,
            features,
        };
        self.transcript.sent(now, &ClientMessage::Hello(Box::new(hello)));
        for subscription in self.subscriptions.clone() {
            match (had.contains(&subscription.id), self.wanted.contains(&subscription.id)) {
                (true, false) => self.send(ClientMessage::Unsubscribe(subscription.id)),
                (false, true) => self.send(ClientMessage::Subscribe(subscription)),
                _ => {}
            }
        }
    }
}
