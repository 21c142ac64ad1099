//! Every bound of a shard, and what happens at it.

use std::time::Duration;
use zonedb_model::Stamp;

/// The bounds that a simulation makes small. Only writers read them, so replicas may differ.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    /// A call or load that would add to a queue this long is declined. Forwards, timers and handlers still
    /// get in, or two full queues would deadlock.
    pub queue_bytes: usize,
    /// A row keeps its latest few sessions, however long they have been silent.
    pub sessions_kept: usize,
    /// A session's oldest outcomes go beyond this many, and those calls are then answered `Unknown`.
    pub outcomes_per_session: usize,
    /// A row remembers a silent session for at least this long, unless it is one of its last few.
    pub session_life: Duration,
    /// How long a shard that is not a row's home remembers where the row went.
    pub pointer_life: Duration,
    /// Once a caller's sessions and outcomes take more than this on one row, a call is declined if its own session
    /// holds over a thousandth of this and has left an outcome unsettled.
    pub call_bytes_per_caller: usize,
    /// One transaction sends no more than this of call records along with its rows. It archives the rest.
    pub carried_call_bytes: usize,
    /// A write that would make one row own more than this is rejected. Rows that arrive are never refused, and
    /// nor are those of a completing step.
    pub owned_bytes: usize,
    /// A row that owns more than this, counted in the same way, moves or is deleted alone. Its rows follow in later
    /// transactions.
    pub carried_bytes: usize,
    /// A transaction that would add more than this to the log is rejected. One row that it deletes or moves, with
    /// all that this row owns, is not counted.
    pub transaction_bytes: usize,
    /// Once a shard's dead letters take this much, sending fails for the callers and handlers that made them.
    /// The failed requests that nobody awaits have as much room again, from the fourth cluster version on.
    pub dead_letter_bytes: usize,
    /// How many failed calls and messages a shard logs each second. Without a limit, any client could flood the log.
    pub failures_logged_a_second: usize,
    /// The unit in which a writer walks over its rows, timers and records. A shard with no more than so many is walked at
    /// once. See `writer::slices`.
    pub slice_rows: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            queue_bytes: 4 << 20,
            sessions_kept: 4,
            outcomes_per_session: 1024,
            session_life: Duration::from_secs(600),
            pointer_life: Duration::from_secs(60),
            call_bytes_per_caller: 4 << 20,
            carried_call_bytes: 32 << 10,
            owned_bytes: 32 << 20,
            carried_bytes: 40 << 20,
            transaction_bytes: 32 << 20,
            dead_letter_bytes: 64 << 20,
            failures_logged_a_second: 20,
            slice_rows: 4096,
        }
    }
}

impl Limits {
    pub(crate) fn ration_bytes(&self) -> usize {
        self.queue_bytes / RATION_DIVISOR
    }

    /// How many waiting steps, or their rows or payers, a turn looks at. That is usually eight times as many as it can run.
    pub(crate) fn steps_per_turn(&self) -> usize {
        self.slice_rows.div_ceil(4)
    }

    /// Sending fails in handlers too once a queue is this long: they are feeding on each other.
    pub(crate) fn runaway_bytes(&self) -> usize {
        self.queue_bytes.max(1 << 20).saturating_mul(RUNAWAY_QUEUE_FACTOR)
    }

    /// A session holds little if it takes no more than this, which is usually 4 KiB.
    pub(crate) fn small_session_bytes(&self) -> usize {
        self.call_bytes_per_caller / 1024
    }
}

// Transactions

/// A transaction that goes beyond one of these is rejected.
pub const WRITES_PER_TRANSACTION: usize = 50_000;

pub const BYTES_PER_TRANSACTION: usize = 8 << 20;

pub const ROW_MESSAGES_PER_TRANSACTION: usize = 4096;

pub const TIMERS_PER_ROW: usize = 64;

pub const HANDLER_NAME_BYTES: usize = 128;

pub const RESULT_BYTES: usize = 16 << 10;

/// No transaction may add more than this to the log, whatever one row has come to own. A node whose disk is 512 MiB
/// behind takes that disk for failed.
pub const TRANSACTION_BYTES_MAX: usize = 384 << 20;

pub const MOVE_BYTES_A_SECOND: usize = 1 << 20;

pub const MOVE_BURST_BYTES: usize = 64 << 20;

/// Fewer rows than this, each counted as an owned row is, are indexed in under a millisecond. That is 1,024 small rows.
pub const QUICKLY_INDEXED_BYTES: usize = 512 << 10;

/// A rejection's text, or a line of the game's log, is cut here.
pub const TEXT_BYTES: usize = 2048;

/// A batch is sealed at the first transaction that takes it past this.
pub const BATCH_BYTES: usize = 128 << 10;

pub fn shorten(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(TEXT_BYTES));
    text
}

/// The most events that one transaction emits, with those for other zones.
pub const EVENTS_PER_TRANSACTION: usize = 4096;

// Owners and moves

/// What an owned row counts as in `Limits::owned_bytes`, beside its cells and timers.
pub const OWNED_ROW_OVERHEAD_BYTES: usize = 128;

/// And the least that it counts as without its timers. Deleting or moving an owner takes time for each of its rows,
/// however small they are.
pub const OWNED_ROW_BYTES_MIN: usize = 512;

/// One transaction takes this fraction of `Limits::carried_bytes` of the rows that follow a large owner.
pub const FOLLOWING_STEPS: usize = 32;

/// A caller's moves that each add this much to a shard's log are declined beyond the rate, once the burst is used up.
pub const LARGE_MOVE_BYTES: usize = 16 << 10;

/// Once a row owns this many times `Limits::carried_bytes`, every zone refuses to give it more.
pub const ROW_TRANSFERS_FACTOR: usize = 4;

/// What the record of a row transfer counts as against its caller, until it has landed.
pub const ROW_TRANSFER_BYTES: usize = 128;

/// A caller may have this much waiting for rows to arrive, however much others have.
pub const LEAST_UNDER_WAY_BYTES: usize = 16 << 10;

// Payers

/// A payer whose run has run away counts as a culprit for this long. Nothing else is held against a payer for longer.
pub const BLAMED_FOR: Duration = Duration::from_secs(60);

/// A payer whose messages and timers have lately taken this long gives way to others when the node is short of time.
pub const HEAVY_TIME: Duration = Duration::from_millis(5);

/// Of room that all share, one payer may take this part of what is still free.
pub const ROOM_DIVISOR: usize = 64;

// Records of calls

/// One pruning looks at so many times `Limits::slice_rows` pointers, and at as many of each kind of record.
pub const SLICES_PER_PRUNING: usize = 4;

/// A shard that has more goes on after this long. That keeps up, however fast they are made.
pub const PRUNING_PAUSE: Duration = Duration::from_millis(25);

/// The age of records is noted so many times in a session's life, which is about once a second.
pub const AGE_NOTES_PER_PERIOD: u32 = 512;

/// No step of the clock adds more to the age of a call's record. So records age slowly in a quiet shard, which has few.
pub const AGE_STEP_MAX: Duration = Duration::from_secs(1);

/// No gateway with a right clock lets a call through that was born this far ahead of a writer's.
pub const MISDATED_BEYOND: Duration = Duration::from_secs(60);

/// One transaction sends this much of such sessions, beyond `Limits::carried_call_bytes`. It archives the rest.
pub const MISDATED_BYTES: usize = 1 << 20;

/// An outcome of no more bytes than this takes no more than its session does anyway.
pub const TINY_OUTCOME_BYTES: usize = 128;

/// Of what a session holds on a key that has no row, one part in so many is billed. One such call is then about 40 bytes.
pub const ABSENT_DIVISOR: usize = 4;

// Messages

const RUNAWAY_QUEUE_FACTOR: usize = 64;

/// A zone is full once its parked messages take `Limits::runaway_bytes`. Callers and handlers that have few of them may
/// fill this many times as much.
pub const WAITING_ROOM_FACTOR: usize = 2;

/// An operator's search is given a shard's rows until there are this many bytes of them. Every shard answers at once.
pub const MATCHES_BYTES: usize = 32 << 10;

/// An operator is given dead letters until there are this many bytes of them.
pub const DEAD_LETTER_PAGE_BYTES: usize = 128 << 10;

/// So many requests of one exchange may wait for a reply at once. Each message carries the arguments of them all.
pub const OPEN_REQUESTS_PER_EXCHANGE: usize = 8;

/// Sending fails once so many ordered messages from one row to another are unacknowledged. That bounds what the
/// receiver may have to hold.
pub const UNACKNOWLEDGED_ORDERED_MESSAGES: usize = 4096;

/// Messages to further rows are parked only for callers who have few. Others wait in the queue to the shard that has stopped.
pub const PARKED_ROWS: usize = 4096;

/// While a shard is full of dead letters, each caller's allowance is renewed this often.
pub const DEAD_LETTER_PERIOD: Duration = Duration::from_secs(2);

/// In each `DEAD_LETTER_PERIOD`, one caller may take this part of the room that is left.
pub const DEAD_LETTER_ROOM_DIVISOR: usize = 1024;

/// The room for other callers' dead letters is at least this much, however small the limit is.
pub const DEAD_LETTER_ROOM_BYTES_MIN: usize = 1 << 20;

/// How soon a writer looks again at the messages and timers that it has set aside, when none could run.
pub const DELAYED_RETRY: Duration = Duration::from_millis(5);

/// An older pointer may be the start of a long walk, so the key's home is the better first guess.
pub const POINTER_FRESH_FOR: Duration = Duration::from_secs(5);

/// How often a writer looks for a way to send on its parked messages.
pub const PARKED_REVIEW_EVERY: Duration = Duration::from_millis(500);

/// While room is scarce, a row that so many reviews have asked for in vain gives up its place, and its messages join the
/// queue to the stopped shard. That is 30 s, in which a node can ask for 19,200 rows.
pub const SEARCHES_IN_VAIN: usize = 60;

/// A caller and handler whose parked messages take no more than this have their rows searched for first.
pub const FEW_PARKED_BYTES: usize = 4 << 10;

// Steps that wait

/// A step that has met a quota, or a row that is not ready, is first tried again after this long.
pub const SHORT_REST_MIN: Duration = Duration::from_millis(500);

/// It then rests for this part of the time that it has waited, up to `SHORT_REST_MAX`.
pub const SHORT_REST_DIVISOR: u32 = 8;

pub const SHORT_REST_MAX: Duration = Duration::from_secs(5);

/// But it rests for at least this many times as long as its run took.
pub const REST_PER_RUN_TIME: u32 = 100;

/// The migrations that come before a run may take this long at once. The run waits if they need longer.
pub const MIGRATING_FOR_A_RUN_MAX: Duration = Duration::from_millis(100);

/// A step that has thrown or gone beyond a limit may have used a whole budget. It rests for as long as it has waited, within these.
pub const LONG_REST_MIN: Duration = Duration::from_secs(30);

pub const LONG_REST_MAX: Duration = Duration::from_secs(240);

/// After a recheck, `onAdmit` rests for this many times as long as it took, for each of the zone's players.
pub const RECHECK_PAUSE_FACTOR_PER_PLAYER: usize = 1000;

/// But for at most this many times, with which 5,000 players take a tenth of their node's time.
pub const RECHECK_PAUSE_FACTOR_MAX: usize = 50_000;

/// Once such a step has failed again, its zone tries no other for this long, or for so many times as long as the run took.
pub const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub const PAUSE_PER_RUN_TIME: u32 = 20;

// Leases

/// So many open, and so many closed. A further open one waits for a place,
/// and a closed one takes the oldest's.
pub const LEASES_PER_ROW: usize = 16;

pub const LEASE_CHECK_EVERY: Duration = Duration::from_secs(1);

/// A lease that has lapsed is kept this long, in case the news of its opening comes after that of its closing.
pub const LAPSED_LINGERS: Duration = Duration::from_secs(1);

// Timers

/// A timer that is more overdue than this takes turns with the messages to its row.
pub const TIMER_DELAY_MAX: Duration = Duration::from_millis(250);

/// A timer that sets itself again must let the clock move, or it would never give way.
pub const SHORTEST_DELAY: Duration = Duration::from_millis(1);

pub const LONGEST_DELAY: Duration = Duration::from_micros(u64::MAX);

/// A call that has waited for its row runs ahead of the row's timers only while they are less overdue than this.
pub const OVERTAKEN_TIMER_DELAY_MAX: Duration = Duration::from_secs(1);

/// A timer that arrives so long after its time follows its row. See `writer::stays` for this and the next six.
pub const FOLLOWING_TIMER_DELAY_MIN: Duration = Duration::from_millis(500);
/// A follower is forgotten unless it comes round again within this time.
pub const LAP_MAX: Duration = Duration::from_secs(3600);
/// A follower may be this much further behind its row in the next lap.
pub const LAG_MARGIN: Duration = Duration::from_millis(100);
/// One stay makes up for no greater lag. A follower that is further behind needs several.
pub const STAY_MAX: Duration = Duration::from_secs(1);
/// A stay lasts for its follower's lag and this.
pub const STAY_MARGIN: Duration = Duration::from_millis(20);
/// A zone's stays take at most one part in so many of its time.
pub const STAY_SPACING: u32 = 5;
/// A writer remembers at most so many followers.
pub const FOLLOWERS_MAX: usize = 16_384;

/// A caller's ration in a crowded zone is this part of a queue. See `txn::crowding`.
const RATION_DIVISOR: usize = 16;
/// It is renewed after this time, by when the crowded zone has told of a caller whose messages it has had to set aside.
pub const RATION_PERIOD: Duration = Duration::from_secs(1);

/// How far clocks may differ before one of them counts as wrong.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);

/// A new writer can tell exactly for which times a repeating timer with at least this interval has fired.
pub const SLOW_INTERVAL_MIN: Duration = Duration::from_secs(1);

/// A transaction follows each run of a tick with at least this interval. See `writer::unlogged`.
pub const RARE_TICK_INTERVAL_MIN: Duration = Duration::from_secs(60);

/// A zone makes an empty transaction at most this often, for such runs and for those of timers with a longer interval.
pub const UNLOGGED_RUNS_PAUSE: Duration = Duration::from_secs(1);

/// For each tick, a new writer tries at most this many of the rows that an earlier one has left behind.
pub const ROWS_PROBED: usize = 8;

/// Idle runs leave about so many rows at most to be noted with the next transaction. See `writer::idle_runs`.
pub const UNNOTED_ROWS_MAX: usize = 16_384;

/// However many failed requests a zone keeps, those of each handler may take this part of their room.
pub const FAILED_REQUESTS_RESERVE_DIVISOR: usize = 64;

/// Release 0.5 counts failed requests against the room for all dead letters. So while it may become a zone's writer, they
/// are kept only until this part of that room is taken.
pub const FAILED_REQUESTS_SPARE_DIVISOR: usize = 16;

/// A shorter gap in a repeating timer's times is not remembered. If the clock comes back to it, the timer waits for that long.
pub const TIMER_GAP_MIN: Duration = Duration::from_secs(10);

/// Beyond this many spans of a timer's unfired times, the shortest is forgotten.
pub const TIMER_SPANS_MAX: usize = 8;

// Ticks

/// A start hook that has failed is tried again after this long.
pub const START_RETRY: Duration = Duration::from_secs(5);

/// A pass whose run was unserved tries it again after this long.
pub const TICK_RETRY: Duration = Duration::from_millis(500);

/// A row that is catching up tries a longer part of its debt at least once in about so many runs. See `timers::debts`.
pub const TICK_PART_REPEATS_MAX: u32 = 255;

/// A row whose run takes less than this part of the time of another's runaway may try a part that was too long for that one.
pub const CHEAP_RUN_DIVISOR: u32 = 4;

/// A run is late if it begins this long after it was due, or a whole interval if that is less.
pub const LATE_AFTER: Duration = Duration::from_secs(1);

/// A function's trouble is logged at once, and then at most this often.
pub const TROUBLE_LOGGED_EVERY: Duration = Duration::from_secs(5);

/// So many different errors of one function are logged at once, however soon they follow each other.
pub const ERRORS_LOGGED_AT_ONCE: usize = 8;

/// Operators are shown a function's trouble until there has been none for this long and one interval.
pub const TROUBLE_SHOWN_FOR: Duration = Duration::from_secs(30);

/// A tick that has to wait looks again after this long at most, since its rate may have changed.
pub const TICK_REST_MAX: Duration = Duration::from_millis(250);

/// A row keeps its `TickTurn` while one of the periods is this near, so that only that row skips the period if the clock goes
/// back a little. A row also skips the periods up to its last turn, if that is no further ahead than this.
pub const TICK_TURN_KEPT_WITHIN: Duration = Duration::from_secs(10);

/// A departing row takes along this many spans of each tick's periods.
pub const TICK_TURN_SPANS_MAX: usize = 8;

// Inputs

/// Further lines of the game's log are dropped until these have been taken, unless more failures than this may be logged.
pub const LINES_WAITING: usize = 256;

/// The outcome of a load or an upload is unknown after this many other jobs, unless its job is held.
pub const LOADS_REMEMBERED: usize = 1024;

/// One tick runs this many chores of each kind, so that calls get their turn.
pub const CHORES_PER_TICK: usize = 128;

/// The most rows of deleted rooms that one transaction deletes.
pub const STRANDED_ROWS_PER_TRANSACTION: usize = 256;

/// In one turn of a node, its writers together walk over so many times `Limits::slice_rows`. That takes 3 to 15 ms.
pub const SLICES_PER_TURN: usize = 8;

/// A follower prefetches this many rows. More would push each other out of the cache.
pub const EXPECTED_MAX: usize = 256;

/// A later logical timestamp from another shard is damaged, and could leave no room to count on. This is far above any
/// reading that a node's clock takes up, so that no timestamp which follows such a reading is refused.
pub const STAMP_MAX: Stamp = Stamp(3 << 62);
