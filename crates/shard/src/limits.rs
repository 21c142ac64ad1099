//! Every bound of a shard, and what happens at it.

use std::time::Duration;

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
    pub dead_letter_bytes: usize,
    /// How many failed calls and messages a shard logs each second. Without a limit, any client could flood the log.
    pub failures_logged_a_second: usize,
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
        }
    }
}

impl Limits {
    /// Sending fails in handlers too once a queue is this long: they are feeding on each other.
    pub(crate) fn runaway_bytes(&self) -> usize {
        self.queue_bytes.max(1 << 20).saturating_mul(RUNAWAY_QUEUE_FACTOR)
    }

    /// A session holds little if it takes no more than this, which is usually 4 KiB.
    pub(crate) fn small_session_bytes(&self) -> usize {
        self.call_bytes_per_caller / 1024
    }
}

const RUNAWAY_QUEUE_FACTOR: usize = 64;

/// An operator is given dead letters until there are this many bytes of them.
pub const DEAD_LETTER_PAGE_BYTES: usize = 128 << 10;

/// A transaction that goes beyond one of these is rejected.
pub const WRITES_PER_TRANSACTION: usize = 50_000;
pub const BYTES_PER_TRANSACTION: usize = 8 << 20;
pub const ROW_MESSAGES_PER_TRANSACTION: usize = 4096;
pub const TIMERS_PER_ROW: usize = 64;
pub const HANDLER_NAME_BYTES: usize = 128;
pub const RESULT_BYTES: usize = 16 << 10;
/// So many requests of one exchange may wait for a reply at once. Each message carries the arguments of them all.
pub const OPEN_REQUESTS_PER_EXCHANGE: usize = 8;
/// Sending fails once so many ordered messages from one row to another are unacknowledged. That bounds what the
/// receiver may have to hold.
pub const UNACKNOWLEDGED_ORDERED_MESSAGES: usize = 4096;

/// No transaction may add more than this to the log, whatever one row has come to own. A node whose disk is 512 MiB
/// behind takes that disk for failed.
pub const TRANSACTION_BYTES_MAX: usize = 384 << 20;
/// What an owned row counts as in `Limits::owned_bytes`, beside its cells and timers.
pub const OWNED_ROW_OVERHEAD_BYTES: usize = 128;
/// And the least that it counts as without its timers. Deleting or moving an owner takes time for each of its rows,
/// however small they are.
pub const OWNED_ROW_BYTES_MIN: usize = 512;
/// One transaction takes this fraction of `Limits::carried_bytes` of the rows that follow a large owner.
pub const FOLLOWING_STEPS: usize = 32;
/// A caller's moves that each add this much to a shard's log are declined beyond the rate, once the burst is used up.
pub const LARGE_MOVE_BYTES: usize = 16 << 10;
pub const MOVE_BYTES_A_SECOND: usize = 1 << 20;
pub const MOVE_BURST_BYTES: usize = 64 << 20;

/// Once a row owns this many times `Limits::carried_bytes`, every zone refuses to give it more.
pub const ROW_TRANSFERS_FACTOR: usize = 4;
/// What the record of a row transfer counts as against its caller, until it has landed.
pub const ROW_TRANSFER_BYTES: usize = 128;
/// A caller may have this much waiting for rows to arrive, however much others have.
pub const LEAST_UNDER_WAY_BYTES: usize = 16 << 10;
/// A payer whose messages and timers have lately taken this long gives way to others when the node is short of time.
pub const HEAVY_TIME: Duration = Duration::from_millis(5);
/// Of room that all share, one payer may take this part of what is still free.
pub const ROOM_DIVISOR: usize = 64;

/// A search is large if its rows come to this much, each counted as an owned row is. That is 1,024 small rows.
pub const LARGE_SEARCH_BYTES: usize = 512 << 10;

/// A rejection's text, or a line of the game's log, is cut here.
pub const TEXT_BYTES: usize = 2048;
/// Further lines of the game's log are dropped until these have been taken, unless more failures than this may be logged.
pub const LINES_WAITING: usize = 256;
/// So many open, and so many closed. A further open one waits for a place,
/// and a closed one takes the oldest's.
pub const LEASES_PER_ROW: usize = 16;
/// Messages to further rows are parked only for callers who have few. Others wait in the queue to the shard that has stopped.
pub const PARKED_ROWS: usize = 4096;
/// A load that is sent again after this many other jobs of loading runs again, unless its job is held.
pub const LOADS_REMEMBERED: usize = 1024;
/// A batch is sealed at the first transaction that takes it past this.
pub const BATCH_BYTES: usize = 128 << 10;
/// One tick runs this many chores of each kind, so that calls get their turn.
pub const CHORES_PER_TICK: usize = 128;
/// A start hook that has failed is tried again after this long.
pub const START_RETRY: Duration = Duration::from_secs(5);
/// One pruning may drop this many pointers, and as many of each kind of record.
pub const ROWS_PER_PRUNING: usize = 16_384;

/// How many of so many pointers or records one pruning may drop. It keeps up, however fast they are made.
pub fn rows_per_pruning(count: usize) -> usize {
    (count / 16).max(ROWS_PER_PRUNING)
}

pub fn shorten(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(TEXT_BYTES));
    text
}

/// The most events that one transaction logs. Those for other zones count as its messages.
pub const EVENTS_PER_TRANSACTION: usize = 4096;
