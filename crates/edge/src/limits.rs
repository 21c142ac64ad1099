//! Every timing and size that edges and their links are tuned by.

use std::time::Duration;

/// The sizes that the simulator makes tiny, so that a few clients fill windows and use up credits.
///
/// Edges and gateways must agree on `least_window` and `client_credit_bytes`. Real servers use the defaults.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    /// The units that all gateways together may have in flight to one edge thread.
    pub edge_window: u32,
    /// Each gateway's least share of that window.
    pub least_window: u32,
    /// The units that one edge thread may have in flight to one gateway thread.
    pub gateway_window: u32,
    /// The units that an edge passes on before it lets its driver read from clients.
    pub edge_units_a_read: u32,
    /// The units that a gateway takes before it makes frames again.
    pub gateway_units_a_read: u32,
    /// The size of the chunks of a long record.
    pub chunk_bytes: usize,
    /// The size up to which a frame is sent whole.
    pub whole_frame_bytes: usize,
    /// The chunks that may be in flight on one channel.
    pub chunk_window: u32,
    /// The bytes of frames that a client's socket may have yet to take.
    pub client_credit_bytes: u64,
    /// An edge thread with fewer clients than this never counts as full.
    pub least_clients: usize,
    /// The packets a second with which an edge that has no clients watches all its gateways together.
    pub idle_packets_a_second: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            edge_window: EDGE_WINDOW,
            least_window: LEAST_WINDOW,
            gateway_window: GATEWAY_WINDOW,
            edge_units_a_read: EDGE_UNITS_A_READ,
            gateway_units_a_read: GATEWAY_UNITS_A_READ,
            chunk_bytes: CHUNK_BYTES,
            whole_frame_bytes: WHOLE_FRAME_BYTES_MAX,
            chunk_window: CHUNK_WINDOW,
            client_credit_bytes: CLIENT_CREDIT_BYTES,
            least_clients: LEAST_CLIENTS,
            idle_packets_a_second: IDLE_PACKETS_A_SECOND,
        }
    }
}

/// Both ends of a channel look for silence this often. They send a packet as often, unless the edge has no clients.
///
/// Silence is counted in checks and not in time, so that a process which was itself paused blames nobody.
pub const CHECK_EVERY: Duration = Duration::from_millis(50);
/// An edge takes its clients off a gateway that has been silent for this many checks, if it has another.
pub const GATEWAY_SILENT_CHECKS: u32 = 6;
/// It waits for this many while it is wary. Gateways that fall silent and come back are overloaded, and moving their
/// clients would overload the others. The rest of a player's `EDGE_HOLD` must be enough for a move.
pub const WARY_SILENT_CHECKS: u32 = 16;
/// It waits for this many while the gateway's process answers, since the thread is then most likely in a long turn.
pub const BUSY_SILENT_CHECKS: u32 = 24;
/// It probes the process of a gateway that has been silent for this many checks. An idle channel is silent for up to two.
pub const PROBE_AFTER_CHECKS: u32 = 3;
/// An edge leaves a gateway process to which its own link has been slow for this many checks.
pub const SLOW_LINK_CHECKS: u32 = 40;
/// An edge is wary for this many checks after a silent gateway has come back.
pub const WARY_CHECKS: u32 = 200;
/// For this many checks, no client is taken from a working gateway for one that was given up and has come back.
pub const REST_CHECKS: u32 = 40;
/// A gateway drops the clients of an edge that has been silent for this many checks.
pub const EDGE_SILENT_CHECKS: u32 = 60;
/// An edge without clients takes its gateways in turn if it has more than eight, so what it costs does not grow with them.
const IDLE_PACKETS_A_SECOND: u32 = 160;
/// Each still gets a packet once in this many checks, so that it keeps the channel.
pub const IDLE_CHANNEL_CHECKS_MAX: u32 = EDGE_SILENT_CHECKS / 2;
/// An edge that has had no usable gateway for this many checks sends its clients away, since it may be cut off.
pub const CUT_OFF_CHECKS: u32 = 24;
/// It also does so when it has no usable gateway and has heard none for this long by its clock. An overloaded edge's
/// checks are late, and it must not hold clients whose leases are running out.
pub const CUT_OFF_AFTER: Duration = CHECK_EVERY.saturating_mul(GATEWAY_SILENT_CHECKS + CUT_OFF_CHECKS);
/// A client that comes to an edge which is stranded is asked to try another after this long.
pub const STRANDED_STAY: Duration = Duration::from_secs(2);
/// An edge that is too overloaded even to find its gateways silent stops its heartbeats after this long without a packet.
pub const HEARTBEATS_END_AFTER: Duration = Duration::from_secs(2);
/// An edge asks the gateways that it was started with for their lists once in this many checks, even while it has usable
/// gateways. Those may be cut off from the cluster, and would never tell it of a gateway that has started since.
pub const DISCOVER_CHECKS: u32 = 5;
/// A channel that breaks twice within this many checks gets no clients until it has lasted as long. Each resume
/// repeats a client's open requests, which costs its gateway work.
pub const STEADY_AFTER_CHECKS: u32 = 4;
/// An edge refuses a client's calls while the oldest has waited this many checks for room in the gateway's window.
pub const BACKED_UP_CHECKS: u64 = 3;
/// That applies only to a client with at least this many records waiting.
pub const BACKED_UP_RECORDS: usize = 8;
/// A gateway names the clients whose answers have waited in the same way, and the edge refuses their calls for this long.
/// A refusal at the gateway would only join the same queue.
pub const BACKED_UP_LASTS: Duration = CHECK_EVERY.saturating_mul(2);
/// Those refusals wait for the client's next message, but for no more than this many checks, and no more than this many.
pub const HELD_REFUSALS_CHECKS: u32 = 6;
pub const HELD_REFUSALS_MAX: usize = 64;
/// A gateway that has turned a client away is asked to take it at most once in this time. It is the time for which
/// a gateway must have been healthy to count as usable (L4).
pub const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Refusals wait for a `Welcome` for at most this long after the client came to the gateway that made them. With a late
/// check and the client's link, that must stay under two seconds (C8).
pub const REFUSALS_WAIT_MAX: Duration = Duration::from_millis(1750);
/// A player that has waited for a gateway's welcome until this long before the end of its `EDGE_HOLD` is tried elsewhere.
pub const LAST_CHANCE: Duration = Duration::from_millis(400);
/// A client goes back to such gateways this often at most before its stream advances. One whose positions no gateway
/// can reach must be told so in the end.
pub const RETURNS_MAX: u32 = 2;

/// A record costs one unit of a channel's window, and one more for each time that it has this many bytes.
pub const BYTES_A_UNIT: usize = 4096;
/// The units that all gateways together may have in flight to one edge thread. A frame can wait behind this many
/// others, which take a busy thread about 10 ms to write. Answers go past them.
const EDGE_WINDOW: u32 = 1024;
/// The window for frames grows up to this many times while no frames queue. Gateways of release 0.5 ignore the growth.
pub const WINDOW_GROWTH_MAX: u32 = 4;
/// Each gateway gets at least this much of that window.
const LEAST_WINDOW: u32 = 64;
/// Edges set a gateway's pace while all but one in so many of its clients have an edge that is at work for this share of
/// its time. An edge with time to spare must not wait for slower ones.
pub const PACING_ALL_BUT_ONE_IN: usize = 10;
pub const PACING_BUSY_PERCENT: u8 = 80;
/// Each of those edges may then be sent this many windows of frames, while the gateway goes on until most have one.
pub const PACING_WINDOWS: u32 = 2;
/// A slower thread, or one with many gateways, shrinks their windows for frames while every frame waits longer than this.
pub const FRAME_WAIT_TARGET: Duration = Duration::from_millis(15);
/// Frames count as piling up once one has waited for this long.
pub const FRAMES_PILE_UP_AFTER: Duration = Duration::from_millis(10);
/// The units that one edge thread may have in flight to one gateway thread.
const GATEWAY_WINDOW: u32 = 2048;
/// An edge passes on about this many units before it lets its driver write to clients and read from them. It is many
/// times the frames that the driver writes in a turn, so that an answer is found soon.
const EDGE_UNITS_A_READ: u32 = 512;
/// A gateway takes about this many units, most of them calls, before it makes frames again. It is about what
/// one turn reads from sockets in a flood.
const GATEWAY_UNITS_A_READ: u32 = 2048;
/// A new client counts as this many of those, because its credential and its queries must be checked.
pub const UNITS_AN_OPEN: u32 = 16;
/// Channels that have records take turns of this many units, and so do the clients that wait for an edge's window.
pub const UNITS_A_TURN: u32 = 32;

/// A longer record is sent in chunks of this size, so that it does not hold up other clients' records.
pub const CHUNK_BYTES: usize = 32 << 10;
/// A frame up to this size is sent whole all the same. It then counts against the window and shares its changes with
/// other clients' frames, which chunks do not. A frame of 4,096 small changes must fit, or a crowd that has fallen
/// behind would never catch up.
const WHOLE_FRAME_BYTES_MAX: usize = 128 << 10;
/// The chunks that may be in flight on one channel.
pub const CHUNK_WINDOW: u32 = 8;
/// When one thread holds more than this for records that are queued or partly received, it closes some clients.
pub const BUFFERED_BYTES_MAX: usize = 512 << 20;
/// While a gateway's thread has more than this waiting for its channels, long frames wait for each channel that has
/// more than its share of it.
pub const LADEN_BYTES: usize = 32 << 20;
/// The same for all frames, since some long ones are made in one go. Twice this must fit in `BUFFERED_BYTES_MAX`.
pub const CONGESTED_BYTES: usize = 192 << 20;
/// While an edge's thread has more than this to compress or to write as JSON, its gateways hold further long frames back.
pub const TRANSCODING_BYTES_MAX: usize = 128 << 20;
/// A gateway ends a channel on which this much has come that it has yet to read. That is four of an edge's windows.
pub const UNREAD_BYTES_MAX: usize = 4 * GATEWAY_WINDOW as usize * BYTES_A_UNIT;

/// A gateway makes no frame for a client that has this many bytes of frames which its socket has yet to take.
const CLIENT_CREDIT_BYTES: u64 = 64 << 10;

/// An edge keeps each call until it is answered, and refuses a client's calls beyond this many.
pub const UNANSWERED_CALLS_MAX: usize = 4096;
/// The same limit, by the size of the calls.
pub const UNANSWERED_BYTES_MAX: usize = 4 << 20;
/// The same limit, for all the clients of one thread together that have been let in.
pub const ALL_UNANSWERED_BYTES_MAX: usize = 128 << 20;
/// The same for those in its queue of logins. Nothing ends their calls while they wait, so they are counted apart.
pub const WAITING_UNANSWERED_BYTES_MAX: usize = 32 << 20;
/// Those two limits do not apply to a client that holds less than this, so that others cannot get its calls refused.
pub const UNANSWERED_BYTES_ASSURED: usize = 16 << 10;
/// An edge keeps each subscription until a frame ends it, and fails new ones beyond this many bytes.
pub const SUBSCRIPTION_BYTES_MAX: usize = 8 << 20;
/// What a subscription counts as, besides its name and arguments.
pub const SUBSCRIPTION_OVERHEAD_BYTES: usize = 1024;

/// A client dates its calls by the clock of its first gateway. If a later gateway's clock differs by more than
/// this, the client must reconnect to learn the time.
pub const CLOCKS_DIFFER_BY: Duration = Duration::from_secs(20);
/// How often a gateway tells its edges the nodes' time.
pub const TELL_TIME_EVERY: Duration = Duration::from_secs(1);
/// A guest that needs a new credential is asked to connect again once its connection is this old. While gateways
/// disagree on which secret signs, each connection may find the credential of the last one stale.
pub const RENEW_CREDENTIAL_AFTER: Duration = Duration::from_secs(5);
/// An edge that is stopping goes on serving a client for this long after it has asked the client to leave.
pub const SHUTDOWN_GRACE: Duration = Duration::from_secs(3);
/// An edge that is stopping asks its clients to leave over this time, so that their handshakes do not all come at once.
pub const SHUTDOWN_SPREAD: Duration = Duration::from_secs(4);
/// The most that a gateway's own edge takes for that, since the gateway serves its clients for only a second longer.
pub const GATEWAY_SHUTDOWN_SPREAD: Duration = Duration::from_secs(1);
/// The clients that an edge looks at in one go, for heartbeats and timeouts.
pub const CLIENTS_A_SCAN: usize = 256;
/// An edge whose turns are long looks at more, so that it gets round all its clients in this many polls.
pub const POLLS_A_SCAN_ROUND_MAX: usize = 4;

/// A client that has sent nothing for this long is closed. The edge looks once in so many checks.
pub const IDLE_AFTER: Duration = zonedb_protocol::PING_EVERY.saturating_mul(6);
pub const IDLE_CHECKS: u32 = 20;

/// For this long after its `Welcome`, a client is not moved to another edge.
pub const NEWCOMER_FOR: Duration = Duration::from_secs(5);

/// So few clients cannot be what makes a thread late, so it keeps no newcomer waiting for their sake.
pub const LEAST_CLIENTS: usize = 100;
/// An edge at which frames pile up is full once most of them come this long after the client's last.
pub const FRAMES_LATE_AFTER: Duration = Duration::from_millis(90);
/// The most clients in one thread's queue of logins. Keeping them informed takes about a tenth of a core.
pub const LOGINS_WAITING_MAX: usize = 10_000;
/// A client is first told its place after this long, so that a player sees nothing of a short wait.
pub const TELL_PLACE_AFTER: Duration = Duration::from_millis(250);
/// The libraries give up a server that sends nothing for 2 s before its `Welcome`.
pub const TELL_PLACE_EVERY: Duration = Duration::from_secs(1);

/// An edge reports its load once in this many checks, and a gateway forgets a report after twice as many.
pub const REPORT_LOAD_CHECKS: u32 = 20;
/// A gateway ignores a report with a longer URL, since it would copy that to every busy edge.
pub const EDGE_URL_BYTES_MAX: usize = 1024;
/// An edge moves clients to another only while it is at work for this share of its time.
pub const REBALANCE_BUSY_PERCENT: u8 = 70;
/// An edge's lateness is an average over about this many checks, so that a pause or a burst moves nobody.
pub const LATENESS_CHECKS: f32 = 64.0;
/// An edge that has been too slow for its frames in this share of them moves clients even to an edge that has more.
pub const REBALANCE_LATE_PERCENT: u8 = 60;
/// No client is moved to an edge with a thread that has been so in a larger share than this.
pub const REBALANCE_PROMPT_PERCENT: u8 = 10;
/// A late edge moves no more than one in this many of its clients after each report.
pub const REBALANCE_LATE_ONE_IN: u32 = 16;
/// Unless an edge is late, the other must have at least this many fewer clients on each thread.
pub const REBALANCE_GAP_MIN: u32 = 100;
/// How many clients one thread moves after each report.
pub const REBALANCE_CLIENTS: std::ops::RangeInclusive<u32> = 4..=128;
/// They must show in the other edge's report within this time, which allows for a slow handshake and a report's age.
pub const REBALANCE_ARRIVAL_MAX: Duration = Duration::from_secs(3);
/// A late thread first sends this many to the balancer in front of it, which is enough to tell whether they stay away.
pub const REBALANCE_TRIAL_CLIENTS: u32 = 16;
/// Those that the balancer sends back show in their process's reports within this time.
pub const REBALANCE_RETURN_MAX: Duration = Duration::from_millis(1500);
/// The wait after clients have failed to arrive at an edge. It doubles each time.
pub const REBALANCE_BACKOFF: Duration = Duration::from_secs(10);
