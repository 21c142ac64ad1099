//! What a writer keeps in memory beside the replicated state: its uncommitted tail, indexes, schedules and accounts.
//!
//! A new writer rebuilds all that it needs from the state. Nothing here makes a transaction.

pub mod age;
pub mod agenda;
pub mod borders;
pub mod dead_letters;
pub mod detours;
pub mod idle_runs;
pub mod index;
pub mod last_turns;
pub mod lease_watch;
pub mod lines;
pub mod move_budgets;
pub mod payers;
pub mod pruning;
pub mod quotas;
pub mod rooms;
pub mod rotation;
pub mod slices;
pub mod stays;
pub mod survey;
pub mod table_changes;
pub mod tail;
pub mod tick_health;
pub mod under_way;
pub mod unlogged;
pub mod unmigrated;
pub mod waits;
pub mod withholdings;

use crate::limits::{LINES_WAITING, Limits, shorten};
use crate::outputs::Held;
use crate::state::State;
use crate::state::owners::Owners;
use crate::writer::age::AgeCounter;
use crate::writer::agenda::Agenda;
use crate::writer::borders::Borders;
use crate::writer::dead_letters::DeadLetterCounts;
use crate::writer::detours::Detours;
use crate::writer::index::Indexes;
use crate::writer::lease_watch::LeaseWatch;
use crate::writer::lines::Lines;
use crate::writer::move_budgets::MoveBudgets;
use crate::writer::payers::Payers;
use crate::writer::table_changes::TableChanges;
use crate::writer::tail::Tail;
use crate::writer::tick_health::TickHealth;
use crate::writer::unmigrated::Unmigrated;
use crate::writer::waits::{Step, Waits};
use rand::rngs::SmallRng;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_format::shared::Version;
use zonedb_format::versions::ClusterVersion;
use zonedb_model::logic::Edition;
use zonedb_model::{Position, Stamp, Timestamp, Walk};

/// What only a writer has. None of it is needed by the next.
pub struct Writer {
    pub limits: Limits,
    /// What logical timestamps go by. Without it they go by the wall clock.
    pub clock: Option<Stamp>,
    /// Its first reading.
    pub first_clock: Option<Stamp>,
    pub tail: Tail,
    /// How far its survey has come, while one is under way.
    pub survey: Option<Walk>,
    /// How many rows its next turn may walk over.
    pub rows_per_turn: usize,
    /// It has them from its time as a follower, and gives them back.
    pub owners: Owners,
    pub indexes: Indexes,
    pub agenda: Agenda,
    pub waits: Waits,
    pub stays: stays::Stays,
    pub rotation: rotation::Rotation,
    pub unlogged_runs: unlogged::UnloggedRuns,
    /// The version of the game that `borders`, `unmigrated`, `rooms` and the schedule of ticks were made for.
    pub followed_game: u64,
    pub edition: Edition,
    pub cluster_version: ClusterVersion,
    /// See [`zonedb_model::logic::Logic::is_paused`]. Chores ask [`Writer::may_run`] instead.
    pub is_paused: bool,
    pub tick_health: TickHealth,
    pub last_turns: last_turns::LastTurns,
    pub borders: Option<Box<Borders>>,
    pub unmigrated: Option<Box<Unmigrated>>,
    pub rooms: Option<Box<rooms::Rooms>>,
    pub lease_watch: LeaseWatch,
    pub detours: Detours,
    pub table_changes: TableChanges,
    /// The latest version of the shared tables that the sender of the next envelopes has used.
    pub senders_shared_version: Version,
    /// Whether a run has been unserved since the zone last had a copy of them.
    pub has_been_unserved: bool,
    /// See [`crate::Shard::set_clock_unchecked`].
    pub is_clock_unchecked: bool,
    /// See [`crate::Shard::set_clock_disputed`].
    pub is_clock_disputed: bool,
    pub pruning: pruning::Pruning,
    pub age: AgeCounter,
    pub move_budgets: MoveBudgets,
    pub dead_letters: DeadLetterCounts,
    /// The exchanges that have ended since the node last asked, by their calls' positions.
    pub ended_exchanges: Vec<(Position, Held)>,
    pub payers: Payers,
    pub lines_aside: Lines,
    pub random: SmallRng,
    pub lines: Vec<String>,
    /// A second of the wall clock, and how many failed calls have had details to log in it.
    pub details_logged: (u64, usize),
    /// The full error of the run that is just failing, if its own reason leaves something out.
    pub run_details: Option<String>,
}

impl Writer {
    /// `state` is as the batch's last transaction has left it, but for notes.
    pub fn close_batch(&mut self, state: &mut State) {
        self.note_last_turns(state);
        self.tail.close(state);
    }

    /// The note commits with the next transaction, which is the first that can need it. That begins a batch, so that a reader
    /// of the log knows which game has run each transaction.
    pub fn meet_game(&mut self, state: &mut State, version: u64) {
        if version > state.system_state.game_version {
            if self.tail.has_open_transactions() {
                self.close_batch(state);
            }
            self.tail.note(state, SystemChange::GameVersion(version));
        }
    }

    /// Frees something that may be as large as the shard, or leaves that to the node if the shard is large.
    pub fn discard(&mut self, state: &State, garbage: impl Send + 'static) {
        if state.is_large(&self.limits) {
            self.indexes.garbage.get_mut().push(Box::new(garbage));
        }
    }

    /// Has the steps tried again at once that have waited for rows, an index or the shared tables.
    pub fn end_short_rests(&mut self, state: &State) {
        self.detours.review_soon();
        if self.waits.release_resting() {
            self.wake_released(state);
        }
    }

    /// Has every step that waits tried again at once.
    pub fn end_all_rests(&mut self, state: &State) {
        self.detours.review_soon();
        if let Some(garbage) = self.waits.release_all() {
            self.discard(state, garbage);
            self.wake_released(state);
        }
    }

    /// Hands a slice of the steps whose rests have been ended back to their chores.
    pub fn wake_released(&mut self, state: &State) {
        for (step, rested_until) in self.waits.take_released(self.limits.steps_per_turn()) {
            match step {
                Step::Timer(row, handler) => self.agenda.wake(state, row, &handler),
                Step::Message(row, _) => self.detours.end_rest(row),
                // After a publish, the survey finds the stranded rows afresh.
                Step::Evict(row) => {
                    self.rooms
                        .iter_mut()
                        .zip(rested_until)
                        .for_each(|(rooms, until)| rooms.end_rest(row, until));
                }
                // The next scan of the leases comes within a second.
                Step::Disconnect(_) => {}
            }
        }
    }

    /// Logs a failed call's details, unless this shard has logged its share for this second.
    pub fn log_details(&mut self, wall: Timestamp, details: &str) {
        let second = wall.0 / 1_000_000;
        let count = if self.details_logged.0 == second { self.details_logged.1 + 1 } else { 1 };
        self.details_logged = (second, count);
        if count <= self.limits.failures_logged_a_second {
            self.log(details.to_owned());
        } else if count - 1 == self.limits.failures_logged_a_second {
            self.log("more calls failed in this second, and their details are not logged".into());
        }
    }

    pub fn log(&mut self, line: String) {
        if self.lines.len() < LINES_WAITING.max(self.limits.failures_logged_a_second) {
            self.lines.push(shorten(line));
        }
    }
}
