//! What a gateway is told when it starts.

use crate::{FirstArrivals, HISTORY_BYTES_A_THREAD, HistoryBudget, IdentityRates};
use std::time::Duration;
use zonedb_model::GatewayId;

#[derive(Clone, Debug)]
pub struct Config {
    /// Drawn at random for each start.
    pub id: GatewayId,
    /// Where clients reach this gateway, for other gateways to send them here.
    pub url: String,
    /// Where edges reach this gateway's process.
    pub edge_address: String,
    /// How many addresses the driver has for `Peer::Seed`.
    pub seeds: u16,
    /// Encrypts and authenticates resume tokens, until `Gateway::set_seal_keys`. It is the same on every gateway of a cluster.
    pub seal_key: [u8; 16],
    /// The longest that a change waits for its frame, as long as the gateway keeps up. With a commit and the way through
    /// an edge, the default keeps the time from call to view within 50 ms at the median and 100 ms at p99.
    pub longest_tick: Duration,
    /// The least time between a client's frames. It bounds the packets that a client gets.
    pub shortest_tick: Duration,
    /// Between those bounds the tick is this much for each connection that gets changes in it, since the frames of a few
    /// clients cost little. It is down to a tenth of that while the thread and its edges have room.
    pub tick_a_connection: Duration,
    // It gave 2 to 6% more frames, and is off because it at least doubles the time that an answer takes. Turn it on
    // where the network runs out of packets first. See journal/overload.md.
    /// Whether an answer waits for its connection's next turn however far off that is, and so shares a frame's packet.
    pub answers_wait: bool,
    /// Whether clients are handed over to the gateway of their region.
    pub steers: bool,
    /// While it owes shards this many players' comings and goings, it takes no new connections.
    pub presences_owed: usize,
    /// A mirror keeps history beyond the assured retention only until its feed has brought this much more.
    pub long_history_bytes: usize,
    /// Whether neighbours' frames are made together. Only tests turn it off, to compare those with the frames of single streams.
    pub parks: bool,
    /// Whether a stream that breaks an invariant stops the process, as in tests. Otherwise only its connection ends.
    pub panics_for_broken_streams: bool,
    /// Whether a feed's batches wait until their mirror is read. Where a frame ends then depends on who was served before
    /// it, so the tests that compare frames turn it off.
    pub holds_batches: bool,
    /// How many connections are served together, from the same positions, so that they share what they have in common.
    pub lane_connections: usize,
    /// No call is refused for late frames while no more than this many come in a second, or five times as many at once.
    pub least_calls_a_second: u32,
    /// With fewer clients than this, it grants openings to any number of newcomers.
    pub least_clients: usize,
    /// A live stream that has lost this much time to the gateway is cut.
    pub late_after: Duration,
    /// Long work, such as a snapshot, is done in slices of about this much, with live frames in between.
    pub slice: Duration,
    /// A stream asks for no further closings for this long for each zone that it has just wanted closed.
    pub rest_a_closing: Duration,
    /// The work to which each identity is entitled in one tick of the sweep. Any more is done in spare time.
    pub entitlement: Duration,
    /// While the frames that are being written hold more memory than this, only the largest of them goes on.
    pub draft_bytes: usize,
    /// The most memory that connections' subscriptions, handles and early messages may take. Beyond it some are closed.
    pub client_bytes: usize,
    /// The most history that slow snapshots may keep beyond the retention, in all mirrors together.
    pub pinned_bytes: usize,
    /// The memory for mirrors' history. Give every thread of a process a clone of the same one.
    pub history: HistoryBudget,
    /// Beyond this many mirrors of far zones, idle ones go sooner and new ones queue. A mirror of a few rows counts as an eighth.
    pub far_mirrors: usize,
    /// This many feed snapshots are under way at a time, and half as many from one node. They are counted likewise.
    pub snapshots_at_once: usize,
    // Warm mirrors halved the p99.9 around a gateway's loss. They are off because they double the copies of each transaction,
    // and the calm p99 was worse in three of four noisy runs. Try 70 where failovers matter most and the nodes have room.
    // See journal/warm-standbys.md.
    /// It mirrors the zones that it stands by for while that leaves it no more mirrors than this, besides far ones.
    pub warm_mirrors: usize,
    pub limits: Limits,
    pub guest_limits: Limits,
    /// What each identity has used of those limits' rates. Give every thread of a process a clone of the same one.
    pub rates: IdentityRates,
    /// When sessions first had to wait in the queue of logins. Give every thread of a process a clone of the same one.
    pub first_arrivals: FirstArrivals,
}

/// History's part of what a thread holds for its clients.
const PINNED_BYTES: usize = 128 << 20;
/// How often a stream is tended between turns that are far apart. Its answers then save its edge a heartbeat.
pub(crate) const TENDED_EVERY: Duration = Duration::from_millis(350);

impl Config {
    pub fn new(id: GatewayId, url: String, seeds: u16, seal_key: [u8; 16]) -> Self {
        Self {
            id,
            url,
            edge_address: String::new(),
            seeds,
            seal_key,
            longest_tick: Duration::from_millis(72),
            shortest_tick: Duration::from_millis(2),
            tick_a_connection: Duration::from_micros(250),
            answers_wait: false,
            steers: true,
            presences_owed: 200_000,
            long_history_bytes: zonedb_format::feed::LONG_HISTORY_BYTES,
            parks: true,
            panics_for_broken_streams: cfg!(debug_assertions),
            holds_batches: true,
            lane_connections: 32,
            least_calls_a_second: 1000,
            least_clients: zonedb_edge::LEAST_CLIENTS,
            late_after: zonedb_protocol::STREAM_LATE_AFTER,
            slice: Duration::from_micros(250),
            rest_a_closing: Duration::from_millis(4),
            entitlement: Duration::from_micros(50),
            draft_bytes: 128 << 20,
            client_bytes: zonedb_edge::CLIENT_BYTES_MAX - PINNED_BYTES,
            pinned_bytes: PINNED_BYTES,
            history: HistoryBudget::new(HISTORY_BYTES_A_THREAD),
            far_mirrors: 32,
            snapshots_at_once: 4,
            warm_mirrors: 0,
            limits: Limits::default(),
            guest_limits: Limits::for_guests(),
            rates: IdentityRates::default(),
            first_arrivals: FirstArrivals::default(),
        }
    }

    /// In a longer round, streams are tended between their turns.
    pub(crate) fn long_round(&self) -> Duration {
        self.longest_tick + TENDED_EVERY
    }

    #[inline]
    pub fn limits_of(&self, is_guest: bool) -> &Limits {
        if is_guest { &self.guest_limits } else { &self.limits }
    }
}

/// What one client may ask for, and what happens to it if it asks for more.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Further subscriptions fail.
    pub subscriptions: usize,
    /// A query that follows more keys fails.
    pub keys_a_query: usize,
    /// The rows that its queries together may follow, be owned by or be centred on, and how many more its identity
    /// may ask for each second. Finding one costs a transaction. Further subscriptions fail.
    pub anchors: usize,
    /// The zones that its queries' areas can overlap, added up, and how many more its identity may ask for each
    /// second. The gateway has to mirror them all. Further subscriptions fail. The same number bounds the home zones
    /// of the keys that it follows and that have no row.
    pub zones: usize,
    /// A subscription whose snapshot is larger fails.
    pub snapshot_bytes: usize,
    /// Further calls are refused until some are answered.
    pub unanswered_calls: usize,
    /// The same, by the size of their arguments.
    pub unanswered_bytes: usize,
    /// Calls beyond this rate are refused, once a burst of `unanswered_calls` is used up.
    pub calls_a_second: u32,
    /// How many connections the driver lets an identity have. However often it reconnects, it may make no more calls
    /// than so many could.
    pub connections: u32,
    /// An identity's subscriptions beyond this rate fail, once a burst of twice `subscriptions` is used up.
    pub subscriptions_a_second: u32,
    /// For all clients together. Further calls are refused.
    pub all_unanswered_bytes: usize,
    /// A frame of more changes than this is cut short, and the rest follow in the next.
    pub changes_a_frame: usize,
}

impl Limits {
    /// The part that a stream enforces.
    pub(crate) fn of_views(&self) -> zonedb_views::Limits {
        let Self { keys_a_query, anchors, snapshot_bytes, changes_a_frame, .. } = *self;
        zonedb_views::Limits { keys_a_query, anchors, snapshot_bytes, changes_a_frame }
    }

    fn for_guests() -> Self {
        Self {
            subscriptions: 32,
            keys_a_query: 128,
            zones: 64,
            anchors: 256,
            snapshot_bytes: 16 << 20,
            calls_a_second: 1000,
            connections: 4,
            subscriptions_a_second: 10,
            ..Self::default()
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            subscriptions: 64,
            keys_a_query: 1024,
            zones: 256,
            anchors: 4096,
            snapshot_bytes: 64 << 20,
            unanswered_calls: 4096,
            unanswered_bytes: 4 << 20,
            calls_a_second: 20_000,
            connections: 32,
            subscriptions_a_second: 100,
            all_unanswered_bytes: 128 << 20,
            changes_a_frame: 4096,
        }
    }
}
