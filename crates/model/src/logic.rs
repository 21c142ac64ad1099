//! The line between a shard and the runtime of a game's logic. Neither knows the other.

use crate::access::Claims;
use crate::schema::Game;
use crate::{Cells, ColumnId, Grid, Key, Location, Row, RowId, ShardId, TableId, Timestamp, Value};
use std::time::Duration;

/// What has become of a handler's name, which an earlier version of the game may have given to a timer.
#[derive(Clone, Debug, PartialEq)]
pub enum HandlerName {
    /// New timers take this name too.
    Current,
    /// The game also exports the handler under this newer name, for which the arguments are packed like this.
    Replaced(String, Cells),
    /// The game has no such handler, or does not take these arguments under this name or its newer one.
    Gone,
}

/// Why a run has failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunError {
    pub kind: RunErrorKind,
    /// The rejection. A call's is sent to its caller, so it quotes no value that the game did not choose to show.
    pub reason: String,
}

/// The failures that a shard treats differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunErrorKind {
    /// The game has said no.
    Rejected,
    /// The game has said no after it was refused a value that is beyond a limit.
    RejectedAtLimit,
    /// The game has thrown an error, or has not caught one.
    Threw,
    /// The run has failed after it was refused a value that is beyond a limit, such as that on the size of a row, or the
    /// shard has refused what it did.
    OverLimit,
    /// The run has used up its processor time, which includes the time of the host's searches.
    OutOfTime,
    /// The run has used up its steps, its memory or its stack.
    OverBudget,
}

impl RunError {
    /// Whether the run has used up a whole budget, as an endless loop does.
    pub fn has_run_away(&self) -> bool {
        matches!(self.kind, RunErrorKind::OutOfTime | RunErrorKind::OverBudget)
    }
}

impl<T: Into<String>> From<T> for RunError {
    fn from(reason: T) -> Self {
        Self { kind: RunErrorKind::Rejected, reason: reason.into() }
    }
}

/// How a run has ended without effect, as operators are told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault<'a> {
    /// The game has said no.
    Rejected,
    /// The run has thrown or has gone beyond a limit. The error is worded for the game's developer.
    Failed(&'a str),
}

/// Whose runs of a function have to wait in a zone, because the function has often run away there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspended {
    Nobody,
    /// The callers and rows for which a run has lately run away.
    Culprits,
    /// Those, and every run that no caller pays for.
    CulpritsAndRows,
}

/// A loaded game. One serves all the shards of a node, so it keeps nothing between runs.
pub trait Logic {
    /// On `Err` the shard undoes whatever the run did.
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError>;

    /// Whether the game still uses this name for a handler. `args` were packed for that name.
    fn handler_name(&self, _name: &str, _args: &Cells) -> HandlerName {
        HandlerName::Current
    }

    /// Whether the game has this handler, and the handler can be given these arguments.
    fn accepts(&self, _handler: &str, _args: &Cells) -> bool {
        true
    }

    /// Whether the game has an `onConnect` or an `onDisconnect`. Without either, nobody counts as online.
    fn has_presence_hooks(&self) -> bool {
        true
    }

    /// The rules under which the game was published, and which it keeps.
    fn edition(&self) -> Edition {
        Edition::LATEST
    }

    /// Whether the world's [`Phase`](crate::Phase) is any but `Playing`.
    fn is_paused(&self) -> bool {
        false
    }

    /// Whether the world's [`Phase`](crate::Phase) is `Exported`.
    fn is_exported(&self) -> bool {
        false
    }

    /// The processor time that the last run took, or zero if runs are not timed. This is how a core learns it.
    fn last_run_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Hears that the last run, which was of `entry`, has come to nothing. Only the shard knows that: it may refuse the
    /// effects of a run that has returned, and it may put off a run that has failed through no fault of the game.
    fn on_fault(&mut self, _entry: Entry, _fault: Fault) {}

    /// Whether `entry` has to wait, to leave the thread to other work. A shard asks before it begins a transaction
    /// that would run it, and if so leaves the call, message, timer or hook for later.
    fn must_wait(&self, _entry: Entry) -> bool {
        false
    }

    /// Whose runs of `entry` have to wait, whatever [`Logic::must_wait`] says.
    fn suspended(&self, _entry: Entry) -> Suspended {
        Suspended::Nobody
    }

    /// Whether the node's turn has no time left for this zone's scripts, whichever they are.
    fn must_yield(&self) -> bool {
        false
    }
}

pub type LoadLogic = Box<dyn Fn(&Game) -> Result<Box<dyn Logic>, String>>;
/// A game that may be loading on another thread. It is asked until it is ready, and not afterwards.
pub type Loading = Box<dyn FnMut() -> std::task::Poll<Result<Box<dyn Logic>, String>>>;
pub type BeginLoading = Box<dyn Fn(&Game) -> Loading>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Entry<'a> {
    Call(&'a str),
    /// For a message or a timer.
    Handler(&'a str),
    /// On the sender's row, for a message that came back, with the reason. `Err` if the handler has no such part.
    Returned(&'a str, &'a str),
    /// For a request, on the row that was asked. Its result is the reply.
    Request(&'a str),
    /// On the row that asked, with the reply. If the request has no such part, the result is the reply.
    Replied(&'a str, &'a Value),
    /// On the row that asked, with the reason that the request failed. It has no result, but if the request has no such
    /// part, the result is the reason.
    Failed(&'a str, &'a str),
    Connect,
    Disconnect,
    /// On a row whose room does not exist. It must move or delete that row.
    Evict,
    /// Decides whether a connection may go on. It only reads.
    Admit,
    /// A tick. Its one argument is the milliseconds that its run stands for.
    Tick(&'a str),
    /// A start hook. The zone's other logic waits for its first try under each writer.
    ZoneStart {
        name: &'a str,
        is_first_try: bool,
    },
    /// Takes the cells of the run's row, which are the arguments, through the revisions that they are behind. The result
    /// is a `Value::Struct` of the new cells. It has no effects.
    Migration,
}

impl<'a> Entry<'a> {
    /// The name of the handler or request that this is a part of.
    pub fn handler(self) -> Option<&'a str> {
        match self {
            Self::Handler(name)
            | Self::Returned(name, _)
            | Self::Request(name)
            | Self::Replied(name, _)
            | Self::Failed(name, _) => Some(name),
            _ => None,
        }
    }

    /// The name of the call or request, if a client may be told this run's result or failure.
    pub fn answering(self) -> Option<&'a str> {
        match self {
            Self::Call(name) | Self::Request(name) | Self::Replied(name, _) | Self::Failed(name, _) => {
                Some(name)
            }
            _ => None,
        }
    }
}

/// Which of a search's rows are wanted: the first `limit` whose ids are greater than `after`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Paging {
    pub limit: usize,
    pub after: Option<RowId>,
}

impl Paging {
    pub const ALL: Self = Self { limit: usize::MAX, after: None };

    /// No row with a lesser id is wanted, so an index can be read from here.
    pub fn start(self) -> RowId {
        self.after.unwrap_or_default()
    }

    pub fn is_past_cursor(self, id: RowId) -> bool {
        Some(id) > self.after
    }

    /// Takes the wanted rows from some that are in the order of their ids, and reads no further.
    pub fn select(self, rows: impl Iterator<Item = Row>) -> Vec<Row> {
        rows.filter(|row| self.is_past_cursor(row.id)).take(self.limit).collect()
    }
}

/// One transaction's view of its shard, with its own writes. A row that it has placed in another
/// zone stays in reach until it ends. Errors are sentences for the game's developer. They quote no value but numbers,
/// so that [`without_numbers`] makes them fit for a caller.
pub trait Host {
    /// The player whose call this is, or led to this.
    fn caller(&self) -> Option<Key>;
    /// The row that this call, message, timer or hook is addressed to.
    fn row(&self) -> RowId;
    /// For a message: the row of the transaction that sent it.
    fn sender(&self) -> Option<RowId>;
    /// Whether this is a reply, a returned message, a timer or a hook, whose failure nobody could undo.
    fn is_completing(&self) -> bool {
        false
    }
    fn now(&self) -> Timestamp;
    fn random(&mut self) -> u64;
    /// The world's grid, and the zone that this transaction runs in.
    fn zone(&self) -> (Grid, ShardId);

    /// `None` if the row is not in this shard.
    fn get(&self, id: RowId) -> Option<Cells>;
    /// These five give this shard's rows in the order of their ids.
    fn all(&self, table: TableId, paging: Paging) -> Vec<Row>;
    fn owned_by(&self, table: TableId, owner: RowId, paging: Paging) -> Vec<Row>;
    fn in_room(&self, table: TableId, room: RowId, paging: Paging) -> Vec<Row>;
    /// A circle lies in its centre's room, or in the open world, and has no rows of any other.
    fn within(&self, table: TableId, centre: Location, radius_mm: i32, paging: Paging) -> Vec<Row>;
    /// Rows whose indexed `column` is from `min` to `max`, both included.
    fn between(
        &self,
        table: TableId,
        column: ColumnId,
        min: &Value,
        max: &Value,
        paging: Paging,
    ) -> Result<Vec<Row>, String>;

    /// At most `limit` rows in a circle, nearest first and each once: this shard's, and read-only copies of its neighbours'.
    /// It fails unless the table is visible across borders for at least that radius.
    fn nearby(
        &mut self,
        table: TableId,
        centre: Location,
        radius_mm: i32,
        limit: usize,
    ) -> Result<Vec<Row>, String>;

    /// Before a `between`: some of the rows that may have had fewer than so many revisions, or none once
    /// `assume_migrated` has been given them all. It fails if they are too many, and the run is then made again later.
    fn unmigrated(&mut self, _table: TableId, _revisions: usize) -> Result<Vec<Row>, String> {
        Ok(Vec::new())
    }
    /// Says what one of those rows will be once it is migrated. It writes nothing.
    fn assume_migrated(&mut self, _row: Row) {}
    /// Says that the run has failed at a row which cannot be migrated, so that it is made again later if it can wait.
    fn on_migration_failed(&mut self) {}
    /// Says that the run's time or memory has ended in the migration of this row.
    fn on_spent_in_migration(&mut self, _row: Row) {}
    /// Whether this row's migration is known to use up a whole budget by itself.
    fn migration_runs_away(&self, _id: RowId) -> bool {
        false
    }
    /// Says that some of the run's time and memory has gone into migrating a row.
    fn on_migrated(&mut self) {}
    /// Whether that has been said. If such a run uses up its budget, the game may not be at fault: the sweep will spare a
    /// later run the work of migrating, and only that run shows what the game's own takes.
    fn has_migrated(&self) -> bool {
        false
    }

    /// The runtime has checked the types. `key` is `None` to mint one. A chosen key can be created only in its home.
    fn insert(&mut self, table: TableId, key: Option<Key>, cells: Cells) -> Result<Key, String>;
    fn update(&mut self, id: RowId, patch: &Cells) -> Result<(), String>;
    /// The rows that it owns, and its timers, go too. A room's contents follow in later transactions.
    fn delete(&mut self, id: RowId) -> Result<(), String>;
    /// Sends an event to those who watch its place, wherever that is. The runtime has checked the types.
    fn emit(&mut self, event: TableId, cells: Cells) -> Result<(), String>;

    /// Runs `handler` on `to`, once, wherever it is, in a later transaction.
    fn send(&mut self, to: RowId, handler: &str, args: Cells) -> Result<(), String>;
    /// The same, but `to` takes it after every earlier message that this run's row has sent to it in this way.
    fn send_in_order(&mut self, to: RowId, handler: &str, args: Cells) -> Result<(), String>;
    /// Sends a request, whose reply comes back to this run's row and takes the place of this run's result.
    /// A run may ask once.
    fn ask(&mut self, to: RowId, request: &str, args: Cells) -> Result<(), String>;
    /// Runs `handler` on a row of this shard later, wherever it is by then. A row has one timer for
    /// each handler: setting it again replaces it.
    fn set_timer(&mut self, on: RowId, handler: &str, delay: Duration, args: Cells) -> Result<(), String>;
    /// The same, for a timer that fires after every `interval` until it is cancelled or replaced.
    fn set_interval(
        &mut self,
        on: RowId,
        handler: &str,
        interval: Duration,
        args: Cells,
    ) -> Result<(), String>;
    /// Fails if the row may be in another shard, where its timer would still fire. It does nothing if the row has no
    /// such timer, or is known not to exist.
    fn cancel_timer(&mut self, on: RowId, handler: &str) -> Result<(), String>;
    /// The claims of the caller of a call, or of the player of `onAdmit` or `onConnect`.
    fn claims(&self) -> &Claims {
        Claims::NONE
    }
    /// Ends the connections of the player whose row this run is addressed to.
    fn kick(&mut self, _reason: &str) -> Result<(), String> {
        Err("this host has no connections".into())
    }
    fn log(&mut self, line: &str);
    /// Logs the full text of an error that a caller is told only in part. Any client can cause these, so a host may drop some.
    fn log_details(&mut self, details: &str);
}

/// Replaces the numbers in a shard's error with `…`, since a key, a position or a size may be hidden from the caller.
/// A number that follows "at most" or "below" is a fixed limit, and is kept.
pub fn without_numbers(error: &str) -> String {
    let mut public = String::new();
    for word in error.split_inclusive(' ') {
        let number = word.trim_start_matches('(').trim_end_matches([' ', ',', ':', ')', '.']);
        let is_number = number.trim_start_matches('-').starts_with(|first: char| first.is_ascii_digit());
        let is_limit = public.ends_with("at most ") || public.ends_with("below ");
        public += &if is_number && !is_limit { word.replace(number, "…") } else { word.to_owned() };
    }
    public
}

/// The rules of the release that has published a game. A stored game keeps them until it is published again.
///
/// Variants are stored by number, oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Edition {
    /// Release 0.1. A game may make functions from text while it loads, and an object's inherited properties are ignored.
    First,
    /// What a game gives and zonedb has no use for is ignored.
    Lenient,
    /// That is an error, as it is in release 0.3.
    Strict,
    /// A timer that throws never ends by that, positions are rounded across borders, and a migration's result has no `undefined`.
    Release04,
    /// Any value that `onAdmit` returns refuses its player, and the sandbox's refusals cannot be caught.
    Release05,
}

impl Edition {
    /// That of every new publish.
    pub const LATEST: Self = Self::Release05;
}
