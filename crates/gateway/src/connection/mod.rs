//! One client: what it may ask for, and what it is told.

mod admission;
mod calls;
mod client_clock;
mod frames;
mod greeting;
mod lateness;
mod parking;
mod player;
mod rechecks;
pub mod rejoining;
mod resealing;
mod resting;
mod starvation;
mod steering;
mod subscriptions;
mod unfit;

pub use admission::is_attested;
pub use calls::{answer_to, check_call, inquire};
pub use frames::{LONG_FRAME_BYTES, count_frame, passed_before, rest_after};
pub use greeting::EarlyBytes;
pub use parking::{Parked, Seat, Unfinished};

use crate::client_id::ClientId;
use crate::context::{Context, Services};
use crate::effects::{Admitted, ConnectionId};
use crate::scheduler::{Standing, State, place_in_sweep};
use smallvec::SmallVec;
use std::mem::offset_of;
use std::ops::Range;
use zonedb_edge::Dismissal;
use zonedb_format::request::{Ask, Presence};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::{EdgeId, Frontier, GatewayId, Moment, RowId, SessionId, ShardId, TableId};
use zonedb_protocol::{ClientMessage, Error, ErrorCode, Features, ForeignIds, Handles, Hello};
use zonedb_views::stream::Stream;
use zonedb_views::work::Step;

/// A connection has at most this many searches for rows under way, because calls wait behind them at the nodes.
const SEARCHES_AT_ONCE: usize = 32;

/// Why a connection is closed.
pub enum Farewell {
    /// The client's own connection ends too.
    Goodbye(Error),
    /// The client goes on with this gateway, or after an error with any other.
    HandOver(Result<GatewayId, Dismissal>),
}

impl From<Error> for Farewell {
    fn from(error: Error) -> Self {
        Self::Goodbye(error)
    }
}

/// A call reads the fields before `stream`. Only those are fetched for it.
#[repr(C)]
pub struct Connection {
    pub session: SessionId,
    /// The news that the player is here, until its shard has answered. Calls to that row carry it meanwhile.
    arrival: Option<Box<Presence>>,
    pub access: admission::Access,
    clock: client_clock::ClientClock,
    pub player: player::Player,
    pub calls: calls::Calls,
    pub id: ConnectionId,
    pub client: ClientId,
    pub edge: EdgeId,
    /// It is set while the `Welcome` is held back.
    greeting: Option<Box<greeting::Greeting>>,
    unfit: Option<Box<unfit::Unfit>>,
    pub state: State,
    pub standing: Standing,
    pub steering: steering::Steering,
    pace: frames::Pace,
    pub stream: Stream,
    handles: Handles,
    /// Which of its session's connections this is.
    pub number: u64,
    /// When that news was first sent.
    announced_at: Moment,
    /// When the last such news that the shard has answered was first sent.
    confirmed_at: Moment,
    /// A renewal is under way beside the news that asks for a verdict.
    is_renewing: bool,
    /// The tables in which it has asked for a lease. Publishing can move a game's hooks, or remove them.
    leased: SmallVec<[TableId; 1]>,
    /// When it last added one. An earlier connection's lease in that table may have been closed at any time until then.
    leased_at: Moment,
    searches_under_way: usize,
    lateness: lateness::Lateness,
    resealing: resealing::Resealing,
}

impl Connection {
    /// The part of a connection that has its waiting answers.
    pub const ANSWER_BYTES: Range<usize> = 0..offset_of!(Self, edge);

    /// The parts that a call and its answer read.
    #[inline]
    pub fn call_bytes() -> impl Iterator<Item = Range<usize>> {
        let stream = offset_of!(Self, stream);
        std::iter::once(0..stream).chain(Stream::answer_bytes().map(|it| stream + it.start..stream + it.end))
    }

    pub fn new(cx: &mut Context, ids: (ConnectionId, ClientId), admitted: &Admitted, hello: &Hello) -> Self {
        let mut standing = cx.scheduler.join(
            cx.now,
            ids.1,
            admitted.caller,
            admitted.is_guest,
            hello.token.as_ref().map(|token| &token.frontier),
        );
        standing.is_arriving = !hello.redirected;
        let (world, limits) = (&cx.map().world, cx.config.limits_of(admitted.is_guest));
        let is_this_history = hello.known.is_some_and(|known| known.history == cx.history());
        let trusted = |positions: &Frontier| {
            positions
                .iter()
                .filter(|(shard, _)| is_this_history && *shard <= world.grid.shared_shard())
                .collect()
        };
        let mut stream =
            Stream::new((admitted.caller, hello.session), trusted(&hello.floors), trusted(&hello.answered));
        stream.takes_partial_resets = hello.features.has(Features::PARTIAL_RESETS);
        // An edge of release 0.5 would leave such a subscription out of its token.
        stream.takes_events_without_rows = hello.features.has(Features::EVENTS_WITHOUT_ROWS)
            && cx.map().cluster_version >= ClusterVersion::FOURTH;
        Self {
            id: ids.0,
            client: ids.1,
            edge: admitted.edge,
            player: player::Player {
                key: admitted.caller,
                is_guest: admitted.is_guest,
                foreign_ids: (hello.known.is_some() && !is_this_history).then(ForeignIds::default),
            },
            session: hello.session,
            number: hello.connection,
            state: State::Live,
            access: admission::Access::new(cx, admitted),
            greeting: None,
            unfit: None,
            arrival: None,
            announced_at: Moment(0),
            confirmed_at: Moment(0),
            is_renewing: false,
            leased: SmallVec::new(),
            leased_at: cx.now,
            stream,
            handles: Handles::new(hello.features),
            clock: client_clock::ClientClock { since: cx.now, began_at: cx.time() },
            calls: calls::Calls::new(limits),
            pace: frames::Pace::new(cx.now),
            steering: steering::Steering::new(hello),
            standing,
            searches_under_way: 0,
            lateness: lateness::Lateness::new(cx.now, hello.redirected),
            resealing: resealing::Resealing::new(cx.now, hello.session),
        }
    }

    /// On `Err` the connection is to be closed.
    pub fn on_message(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        message: ClientMessage,
    ) -> Result<(), Error> {
        if let Some(greeting) = &mut self.greeting {
            return greeting.keep(message);
        }
        let Some(message) = self.hold_for_hand_over(cx, services, message)? else { return Ok(()) };
        self.take_up_unless_unfit(cx, services, message)
    }

    /// A call or subscription gets the `refusal`, if there is one.
    fn take_up_message(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        message: ClientMessage,
        refusal: Option<Error>,
    ) -> Result<(), Error> {
        services.feeds.work.add(Step::Message, 1);
        match message {
            ClientMessage::Call(call) => return self.call(cx, services, call, refusal),
            ClientMessage::Subscribe(subscription) => {
                return self.subscribe(cx, services, subscription, refusal);
            }
            ClientMessage::Hello(_) => {
                return Err(Error::new(ErrorCode::Protocol, "a connection says hello only once"));
            }
            ClientMessage::Unsubscribe(id) => {
                services.feeds.work.add(Step::Lookup, self.stream.anchor_count());
                self.stream.unsubscribe(id);
                self.state.want_turn();
            }
            ClientMessage::Ping => {}
        }
        Ok(())
    }

    /// The memory that grows with what its client asks for. Drafts, calls and history have limits of their own.
    pub fn holding(&self) -> zonedb_edge::Holding {
        let queries = self.stream.subscriptions();
        let queries = queries.map(|it| it.subscription.args.view().bytes().len() + it.plan.held_bytes());
        let early = self.greeting.as_ref().map_or(0, |greeting| greeting.held_bytes());
        holding(&self.standing, queries.sum::<usize>() + self.handles.held_bytes() + early)
    }

    /// Tells the player's shard that the player is here, if the game cares.
    pub fn announce(&mut self, cx: &mut Context, services: &mut Services) {
        let Some(table) = cx.map().game.schema.presence else { return };
        if !self.leased.contains(&table) {
            self.leased.push(table);
            self.leased_at = cx.now;
            cx.lease_holders.add(cx.now, RowId::new(table, self.player.key), self.session);
        }
        self.send_arrival(cx, services, self.presence(cx, table, true));
    }

    /// Has the player's shard confirm the connection once more. The game's `onAdmit` hook runs only if it is yet to.
    pub fn announce_again(&mut self, cx: &mut Context, services: &mut Services) {
        let Some(table) = cx.map().game.schema.presence else { return };
        let needs_admission = self.arrival.as_ref().is_some_and(|news| news.needs_admission);
        self.send_arrival(cx, services, Presence { needs_admission, ..self.presence(cx, table, true) });
    }

    fn send_arrival(&mut self, cx: &mut Context, services: &mut Services, news: Presence) {
        // With a second request under way, the refusal of one would prove nothing.
        cx.lease_holders.end_application(self.client);
        if self.arrival.replace(news.clone().into()).is_none_or(|earlier| earlier.row != news.row) {
            self.announced_at = cx.now;
        }
        services.router.start_with_claims(
            cx,
            self.client,
            news.row,
            Ask::Presence(news),
            self.access.all_claims(),
        );
    }

    /// The player's row, while its shard has not confirmed that it knows of this connection.
    pub fn unconfirmed_row(&self) -> Option<RowId> {
        self.arrival.as_ref().map(|news| news.row)
    }

    /// The news that closes each of its leases.
    pub fn departures(&self, cx: &Context) -> impl Iterator<Item = Presence> {
        self.leased.iter().map(|table| self.presence(cx, *table, false))
    }

    fn presence(&self, cx: &Context, table: TableId, online: bool) -> Presence {
        let needs_admission = online && cx.schema.access().has_admit_hook;
        Presence {
            row: RowId::new(table, self.player.key),
            session: self.session,
            number: self.number,
            connection: self.leased_at.0,
            gateway: cx.config.id,
            online,
            game_version: cx.map().game_version,
            claims: self.access.readable.clone().filter(|_| online),
            needs_admission,
            admitted: self.access.admitted.filter(|_| needs_admission && self.is_welcomed()),
            ..Presence::default()
        }
    }

    /// Settles its account, and returns its place in the sweep.
    pub fn survey(&mut self, cx: &mut Context) -> (u64, &mut Standing) {
        self.standing.zone = self.zone();
        cx.scheduler.settle(cx.now, &mut self.standing);
        (place_in_sweep(self.stream.frontier().shards(), false, self.stream.centre()), &mut self.standing)
    }

    /// The zone that this client's own row is in, or else one that it watches. A late stream keeps it through its reset.
    pub fn zone(&self) -> Option<ShardId> {
        // The row with the caller's key is then an account, whose home says nothing of where its client plays.
        let named = self.stream.zone_of_named_centre();
        if named.is_some() || self.stream.seeks_named_centre() {
            return named;
        }
        let own = self
            .stream
            .anchors()
            .chain(self.stream.starting.sightings())
            .find(|(row, _)| row.key() == self.player.key);
        let watched = || {
            let mut anchored: SmallVec<[_; 4]> = self.stream.anchors().map(|(_, shard)| shard).collect();
            anchored.sort_unstable();
            self.stream.frontier().shards().min_by_key(|shard| anchored.binary_search(shard).is_ok())
        };
        own.map(|(_, shard)| shard)
            .or_else(watched)
            .or(self.standing.zone.filter(|_| self.lateness.is_reset()))
    }
}

fn holding(standing: &Standing, bytes: usize) -> zonedb_edge::Holding {
    let (player, is_signed_in) = (Some(standing.identity), !standing.is_guest);
    zonedb_edge::Holding { bytes, player, is_signed_in, idle: std::time::Duration::ZERO }
}
