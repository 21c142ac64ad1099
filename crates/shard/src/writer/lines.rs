//! The order in which payers are served whose messages or timers have been set aside.
//!
//! A payer who cannot go on because of a function is filed under that function. A turn asks once whether the function may
//! run, and passes over its whole file if not.

use crate::limits::DELAYED_RETRY;
use crate::state::State;
use crate::writer::slices::walk;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use zonedb_format::log::{RowMessage, RowMessageId};
use zonedb_format::shard::parked::weight;
use zonedb_format::shard::payers::Payer;
use zonedb_model::{RowId, Timestamp, Walk};

/// The payers who have something set aside.
#[derive(Default)]
pub struct Lines {
    by_payer: BTreeMap<Payer, Line>,
    /// When each timer was due, and its row. The row's timers may have changed since.
    timers: BTreeSet<(Payer, Timestamp, RowId)>,
    /// The payers by what their oldest message and their oldest timer were last found to wait for. No file is empty.
    files: BTreeMap<Blocker, BTreeSet<Payer>>,
    /// For a new writer: the payers whose messages it has yet to count. None may be set aside or resumed until then.
    pub uncounted: Walk,
    pub last_served: Option<Payer>,
    /// When none of them last could go on.
    pub stuck_at: Option<Timestamp>,
    /// The bytes of all the lines' outbound messages.
    pub outbound_bytes: usize,
}

/// What keeps a payer's oldest message or timer from running.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blocker {
    /// Nothing is known to, or something that holds for this payer alone.
    Unknown,
    /// Its function is throttled or suspended, or no timer may fire.
    Function { handler: Arc<str>, is_timer: bool, is_for_row: bool },
}

#[derive(Default)]
pub struct Line {
    /// The files that it is in.
    blockers: Vec<Blocker>,
    pub has_fired_last: bool,
    /// The messages that were set aside on their way to another zone, oldest first.
    outbound: VecDeque<RowMessageId>,
    outbound_bytes: usize,
}

impl Lines {
    /// It counts the messages of about `count` payers at once, and leaves the rest to `list`.
    pub fn of(state: &State, count: usize) -> Self {
        let uncounted = if state.system_state.delayed.queues.is_empty() { Walk::OVER } else { Walk::START };
        let mut lines = Self { uncounted, ..Self::default() };
        lines.list(state, count);
        lines
    }

    /// Counts the messages of about `count` more payers.
    pub fn list(&mut self, state: &State, count: usize) {
        for (_, (queue, _)) in walk(&state.system_state.delayed.queues, &mut self.uncounted, count) {
            queue.iter().for_each(|row_message| self.add(state, row_message));
        }
    }

    #[inline]
    pub fn has(&self, payer: Payer) -> bool {
        self.by_payer.contains_key(&payer)
    }

    /// In ascending order, in which callers come before rows.
    pub fn payers(&self) -> impl Iterator<Item = Payer> {
        self.by_payer.keys().copied()
    }

    pub fn add_timer(&mut self, payer: Payer, due: Timestamp, row: RowId) {
        self.join(payer);
        self.timers.insert((payer, due, row));
    }

    pub fn oldest_timer(&self, payer: Payer) -> Option<(Timestamp, RowId)> {
        let &(found, due, row) = self.timers.range((payer, Timestamp(0), RowId::default())..).next()?;
        (found == payer).then_some((due, row))
    }

    pub fn remove_timer(&mut self, payer: Payer, due: Timestamp, row: RowId) {
        self.timers.remove(&(payer, due, row));
    }

    /// Counts a message that is set aside.
    pub fn add(&mut self, state: &State, row_message: &RowMessage) {
        let line = self.join(Payer::of_row_message(row_message));
        if state.route(row_message.addressee()).is_some() {
            line.outbound.push_back(row_message.id);
            line.outbound_bytes += weight(row_message);
            self.outbound_bytes += weight(row_message);
        }
    }

    /// Stops counting a payer's oldest message.
    pub fn remove(&mut self, oldest: &RowMessage) {
        if self.is_outbound(oldest) {
            let line = self.line(Payer::of_row_message(oldest));
            line.outbound.pop_front();
            line.outbound_bytes -= weight(oldest);
            self.outbound_bytes -= weight(oldest);
        }
    }

    /// Whether a payer's oldest message was set aside on its way to another zone.
    pub fn is_outbound(&self, oldest: &RowMessage) -> bool {
        let line = self.by_payer.get(&Payer::of_row_message(oldest));
        line.is_some_and(|line| line.outbound.front() == Some(&oldest.id))
    }

    pub fn outbound_bytes_of(&self, payer: Payer) -> usize {
        self.by_payer.get(&payer).map_or(0, |line| line.outbound_bytes)
    }

    pub fn next_deadline(&self, wall: Timestamp) -> Option<Timestamp> {
        let retry = self.stuck_at.filter(|at| *at <= wall).map(|at| at + DELAYED_RETRY);
        (!self.by_payer.is_empty()).then(|| retry.unwrap_or(wall))
    }

    pub fn line(&mut self, payer: Payer) -> &mut Line {
        self.by_payer.entry(payer).or_default()
    }

    /// What has just been set aside may be able to go on, whatever else of its payer's waits.
    fn join(&mut self, payer: Payer) -> &mut Line {
        self.file_under(payer, Blocker::Unknown);
        self.line(payer)
    }

    /// One of this payer's timers has changed, so what it waited for may no longer matter.
    pub fn look_again(&mut self, payer: Payer) {
        if self.has(payer) {
            self.join(payer);
        }
    }

    fn file_under(&mut self, payer: Payer, blocker: Blocker) {
        // All the lines in a file share one copy of its function's name.
        let blocker = self.files.get_key_value(&blocker).map_or(blocker, |(known, _)| known.clone());
        if self.files.entry(blocker.clone()).or_default().insert(payer) {
            let blockers = &mut self.line(payer).blockers;
            blockers.reserve_exact(1);
            blockers.push(blocker);
        }
    }

    /// Says what a payer waits for. With no blockers it has nothing left, and is forgotten.
    pub fn refile(&mut self, payer: Payer, blockers: impl Iterator<Item = Blocker>) {
        for blocker in self.by_payer.get_mut(&payer).into_iter().flat_map(|line| line.blockers.drain(..)) {
            if self.files.get_mut(&blocker).is_some_and(|file| file.remove(&payer) && file.is_empty()) {
                self.files.remove(&blocker);
            }
        }
        blockers.for_each(|blocker| self.file_under(payer, blocker));
        if self.line(payer).blockers.is_empty() {
            self.by_payer.remove(&payer);
        }
    }

    /// The payer whose turn comes after this one's, among those whose blockers may have gone.
    pub fn after(&self, last: Option<Payer>, is_open: impl Fn(&Blocker) -> bool) -> Option<Payer> {
        let next_in = |file: &BTreeSet<Payer>| {
            let later = last.and_then(|last| file.range((Excluded(last), Unbounded)).next());
            later.or(file.first()).copied()
        };
        let files = self.files.iter().filter(|(blocker, _)| is_open(blocker));
        files.filter_map(|(_, file)| next_in(file)).min_by_key(|payer| (Some(*payer) <= last, *payer))
    }
}
