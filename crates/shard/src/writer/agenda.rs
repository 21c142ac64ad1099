//! The order in which a writer fires its timers.

use crate::limits::{CLOCK_TOLERANCE, TIMER_RETRY};
use crate::state::State;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::shard::timers::Timer;
use zonedb_model::{FastMap, FastSet, RowId, Timestamp, rare};

/// The order in which a writer fires its timers.
#[derive(Default)]
pub struct Agenda {
    /// Each row that has timers, by the first that is due.
    queue: BTreeSet<(Timestamp, RowId)>,
    /// The timers of the rows on which a repeating one has fired without being logged. The system state has earlier times.
    unlogged: FastMap<RowId, Vec<Timer>>,
    /// When this writer first fired a repeating timer. One that was due before then may well have fired on time.
    pub began: Option<Timestamp>,
    /// The rows that have a later place in the queue than their first timer's time.
    put_off: FastMap<RowId, Timestamp>,
    /// Those of them whose first timer waits for its payer's turn. See `delays`.
    aside: FastSet<RowId>,
    /// The repeating timers that are due too late, by their rows and times, and when to look at each again.
    pub doubted: FastSet<(RowId, Timestamp)>,
    pub reviews: BTreeSet<(Timestamp, RowId, Timestamp)>,
    /// No timer was set by a later reading of the clock.
    latest_reading: Timestamp,
}

/// Its interval, if it repeats and is due much later than one interval from `wall`.
pub fn outrun_interval(timer: &Timer, wall: Timestamp) -> Option<Duration> {
    let interval = Duration::from_micros(timer.repeat_micros?);
    (timer.due - wall > interval + CLOCK_TOLERANCE).then_some(interval)
}

impl Agenda {
    pub fn of(state: &State) -> Self {
        let firsts =
            state.system_state.timers.iter().filter_map(|(&row, timers)| Some((timers.first()?.due, row)));
        let latest_reading = Timestamp(if state.system_state.timers.is_empty() { 0 } else { u64::MAX });
        Self { queue: firsts.collect(), latest_reading, ..Self::default() }
    }

    /// When there is next a timer to fire or to review. It is at once if the clock has been set back.
    pub fn next_deadline(&self, wall: Timestamp) -> Option<Timestamp> {
        let due = self.first()?.0;
        let review =
            if self.has_clock_gone_back(wall) { Some(wall) } else { self.reviews.first().map(|it| it.0) };
        Some(review.map_or(due, |review| review.min(due)))
    }

    fn has_clock_gone_back(&self, wall: Timestamp) -> bool {
        self.latest_reading - wall > CLOCK_TOLERANCE
    }

    /// Takes note of the repeating timers among a row's that are due too late.
    #[inline]
    pub fn watch(&mut self, row: RowId, timers: &[Timer], wall: Timestamp) {
        self.latest_reading = self.latest_reading.max(wall);
        for timer in timers {
            if let Some(interval) = outrun_interval(timer, wall)
                && self.doubted.insert((row, timer.due))
            {
                self.reviews.insert((wall + interval, row, timer.due));
            }
        }
    }

    /// Works out again all that rests on earlier readings, if the clock has been set back.
    pub fn follow_clock(&mut self, state: &State, wall: Timestamp) {
        if self.has_clock_gone_back(wall) {
            (self.doubted, self.reviews, self.latest_reading) = Default::default();
            for &row in state.system_state.timers.keys() {
                let timers = self.timers(state, row).to_vec();
                self.watch(row, &timers, wall);
                if self.put_off.contains_key(&row) {
                    self.replace_unlogged(state, row, timers);
                }
            }
        }
        self.latest_reading = self.latest_reading.max(wall);
    }

    /// Gives a row these timers again, and lets them all wait for a while.
    pub fn put_off(&mut self, state: &State, row: RowId, timers: Vec<Timer>, wall: Timestamp) {
        rare!("shard: a timer was put off");
        self.replace(state, row, &[]);
        self.unlogged.insert(row, timers);
        self.put_off.insert(row, wall + TIMER_RETRY);
        self.queue.insert((wall + TIMER_RETRY, row));
    }

    /// Passes over a row until this time, or until its timers change.
    pub fn set_aside(&mut self, state: &State, row: RowId, until: Timestamp) {
        let due = self.timers(state, row)[0].due;
        self.queue.remove(&(self.put_off.insert(row, until).unwrap_or(due), row));
        self.queue.insert((until, row));
        self.aside.insert(row);
    }

    /// A row's first timer, if the row is still being passed over.
    pub fn timer_aside<'a>(&'a self, state: &'a State, row: RowId) -> Option<&'a Timer> {
        self.timers(state, row).first().filter(|_| self.aside.contains(&row))
    }

    /// The time and the row of the timer that is due first.
    pub fn first(&self) -> Option<(Timestamp, RowId)> {
        self.queue.first().copied()
    }

    /// The time for which a row is in the queue, if it is.
    pub fn due(&self, state: &State, row: RowId) -> Option<Timestamp> {
        let first = self.timers(state, row).first()?;
        Some(self.put_off.get(&row).copied().unwrap_or(first.due))
    }

    /// A row's timers, with the times at which this writer will fire them.
    pub fn timers<'a>(&'a self, state: &'a State, row: RowId) -> &'a [Timer] {
        self.unlogged.get(&row).map_or_else(|| state.timers_of(row), Vec::as_slice)
    }

    /// Call it just before the system state is given `timers` for this row.
    pub fn replace(&mut self, state: &State, row: RowId, timers: &[Timer]) {
        if let Some(due) = self.timers(state, row).first().map(|timer| timer.due) {
            self.queue.remove(&(self.put_off.remove(&row).unwrap_or(due), row));
        }
        self.unlogged.remove(&row);
        self.aside.remove(&row);
        self.queue.extend(timers.first().map(|timer| (timer.due, row)));
    }

    pub fn replace_unlogged(&mut self, state: &State, row: RowId, timers: Vec<Timer>) {
        self.replace(state, row, &timers);
        self.unlogged.insert(row, timers);
    }
}
