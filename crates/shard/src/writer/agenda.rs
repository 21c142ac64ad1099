//! The order in which a writer fires its timers.

use crate::limits::CLOCK_TOLERANCE;
use crate::state::State;
use crate::writer::idle_runs::IdleRuns;
use crate::writer::slices::{Sorter, walk};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::shard::timers::Timer;
use zonedb_model::{CowMap, RowId, Timestamp, Walk, prefetch, rare};

pub const NEVER: Timestamp = Timestamp(u64::MAX);

/// The order in which a writer fires its timers.
#[derive(Default)]
pub struct Agenda {
    /// Each row that has timers, by the first that is due.
    queue: BTreeSet<(Timestamp, RowId)>,
    /// The timers of the rows on which a repeating one has fired without being logged. The system state has earlier times.
    unlogged: CowMap<RowId, Vec<Timer>>,
    pub idle_runs: IdleRuns,
    /// When this writer took its first input. A timer that was due before then is not late by its doing.
    pub began: Option<Timestamp>,
    /// The time of the earlier writers' last transaction.
    pub last_commit: Timestamp,
    /// The rows that have a later place in the queue than their first timer's time.
    put_off: BTreeMap<RowId, Timestamp>,
    /// Those of them whose first timer waits for its payer's turn. See `delays`.
    aside: BTreeSet<RowId>,
    /// The timers that have thrown or gone beyond a limit. Their rows' other timers go on meanwhile. See `waits`.
    asleep: BTreeMap<RowId, Vec<Sleeper>>,
    /// The repeating timers that are due too late, by their rows and times, and when to look at each again.
    pub doubted: BTreeSet<(RowId, Timestamp)>,
    pub reviews: BTreeSet<(Timestamp, RowId, Timestamp)>,
    /// No timer was set by a later reading of the clock.
    latest_reading: Timestamp,
    /// The rows that have yet to be watched since the clock was set back.
    unwatched: Walk,
    /// For a new writer: the rows that are not in `queue` yet. No timer may fire or change until there are none.
    unlisted: Walk,
    found: Sorter<(Timestamp, RowId)>,
}

/// A timer that is passed over until it is woken, or at most until a time.
struct Sleeper {
    handler: String,
    /// A timer that has been set again is another one.
    due: Timestamp,
    until: Timestamp,
}

impl Sleeper {
    fn is(&self, timer: &Timer) -> bool {
        self.due == timer.due && self.handler == timer.handler
    }
}

/// Its interval, if it repeats and is due much later than one interval from `wall`.
pub fn outrun_interval(timer: &Timer, wall: Timestamp) -> Option<Duration> {
    let interval = Duration::from_micros(timer.repeat_micros?);
    (timer.due - wall > interval + CLOCK_TOLERANCE).then_some(interval)
}

impl Agenda {
    /// It is empty until `list` has been called often enough.
    pub fn of(state: &State) -> Self {
        let rows = if state.system_state.timers.is_empty() { Walk::OVER } else { Walk::START };
        Self { unlisted: rows, idle_runs: IdleRuns::of(state), ..Self::default() }
    }

    #[inline]
    pub fn is_listing(&self) -> bool {
        !self.unlisted.is_over() || !self.found.is_empty() || self.idle_runs.is_listing()
    }

    /// Lists about `count` more rows. `caught_up` gives a row's timers if their times are not those that are stored.
    pub fn list(
        &mut self,
        state: &State,
        wall: Timestamp,
        count: usize,
        caught_up: impl Fn(RowId, &[Timer]) -> Option<Vec<Timer>>,
    ) {
        let (rows, mut firsts, mut ahead) =
            (walk(&state.system_state.timers, &mut self.unlisted, count), Vec::new(), Vec::new());
        for rows in rows.chunks(256) {
            rows.iter().for_each(|(_, stored)| prefetch(&stored[..]));
            for &(row, stored) in rows {
                let unlogged = caught_up(row, stored);
                let timers = unlogged.as_deref().unwrap_or(stored);
                firsts.extend(timers.first().map(|timer| (timer.due, row)));
                ahead.extend(self.idle_runs.list(state, row, timers));
                self.watch(row, timers, wall);
                if let Some(timers) = unlogged {
                    self.unlogged.insert(row, timers);
                }
            }
        }
        self.found.add(firsts);
        self.idle_runs.found.add(ahead);
        if self.unlisted.is_over() {
            self.found.pour(&mut self.queue, count, |_| true);
            self.idle_runs.sort(count);
        }
    }

    /// When there is next a timer to fire or to review. It is at once if the clock has been set back.
    pub fn next_deadline(&self, wall: Timestamp) -> Option<Timestamp> {
        let due = self.first().filter(|(due, _)| *due < NEVER)?.0;
        let review = if self.has_clock_gone_back(wall) || !self.unwatched.is_over() {
            Some(wall)
        } else {
            self.reviews.first().map(|it| it.0)
        };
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

    /// Works out again all that rests on earlier readings, if the clock has been set back. It looks at about `count` rows.
    pub fn follow_clock(&mut self, state: &State, wall: Timestamp, count: usize) {
        if self.has_clock_gone_back(wall) {
            (self.doubted, self.reviews, self.latest_reading) = Default::default();
            self.unwatched = Walk::START;
        }
        for (row, _) in walk(&state.system_state.timers, &mut self.unwatched, count) {
            let timers = self.timers(state, row).to_vec();
            self.watch(row, &timers, wall);
            if self.put_off.contains_key(&row) {
                self.replace_unlogged(state, row, timers);
            }
        }
        self.latest_reading = self.latest_reading.max(wall);
    }

    /// Lets all of a row's timers wait until this time, or until they change.
    pub fn put_off(&mut self, state: &State, row: RowId, until: Timestamp) {
        rare!("shard: a timer was put off");
        self.move_to(state, row, until);
        self.aside.remove(&row);
    }

    /// Passes over a row until this time, or until its timers change.
    pub fn set_aside(&mut self, state: &State, row: RowId, until: Timestamp) {
        self.move_to(state, row, until);
        self.aside.insert(row);
    }

    fn move_to(&mut self, state: &State, row: RowId, place: Timestamp) {
        let due = self.timers(state, row)[0].due;
        self.queue.remove(&(self.put_off.insert(row, place).unwrap_or(due), row));
        self.queue.insert((place, row));
    }

    /// Gives a row the place in the queue that its timers call for.
    fn requeue(&mut self, state: &State, row: RowId) {
        self.replace_unlogged(state, row, self.timers(state, row).to_vec());
    }

    /// Passes over one of a row's timers until it is woken, or at most until this time.
    pub fn put_to_sleep(&mut self, state: &State, row: RowId, timer: &Timer, until: Timestamp) {
        let sleepers = self.asleep.entry(row).or_default();
        sleepers.retain(|sleeper| sleeper.handler != timer.handler);
        sleepers.push(Sleeper { handler: timer.handler.clone(), due: timer.due, until });
        self.requeue(state, row);
    }

    /// Ends a timer's sleep, and undoes `put_off` for its row.
    pub fn wake(&mut self, state: &State, row: RowId, handler: &str) {
        let sleepers = self.asleep.get_mut(&row).map(|it| it.retain(|sleeper| sleeper.handler != handler));
        if sleepers.is_some() || self.put_off.contains_key(&row) && !self.aside.contains(&row) {
            self.requeue(state, row);
        }
    }

    /// The time from which one of a row's timers may be tried.
    #[inline]
    pub fn time_of(&self, row: RowId, timer: &Timer) -> Timestamp {
        let mut sleepers = self.asleep.get(&row).into_iter().flatten();
        sleepers.find(|sleeper| sleeper.is(timer)).map_or(timer.due, |sleeper| sleeper.until)
    }

    /// The timer of a row that is the next to be tried. It is the first, unless that is asleep.
    pub fn next_timer<'a>(&'a self, state: &'a State, row: RowId) -> Option<&'a Timer> {
        self.timers(state, row).iter().min_by_key(|timer| self.time_of(row, timer))
    }

    /// A row's next timer, if the row is still being passed over.
    pub fn timer_aside<'a>(&'a self, state: &'a State, row: RowId) -> Option<&'a Timer> {
        self.aside.get(&row).and_then(|_| self.next_timer(state, row))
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
        let old = self.unlogged.remove(&row);
        self.idle_runs.track(state, row, old.as_deref().unwrap_or_else(|| state.timers_of(row)), timers);
        self.aside.remove(&row);
        if let Some(mut sleepers) = self.asleep.remove(&row) {
            sleepers.retain(|sleeper| timers.iter().any(|timer| sleeper.is(timer)));
            self.asleep.extend((!sleepers.is_empty()).then_some((row, sleepers)));
        }
        if let Some(place) = timers.iter().map(|timer| self.time_of(row, timer)).min() {
            self.queue.insert((place, row));
            self.put_off.extend((place != timers[0].due).then_some((row, place)));
        }
    }

    pub fn replace_unlogged(&mut self, state: &State, row: RowId, timers: Vec<Timer>) {
        self.replace(state, row, &timers);
        self.unlogged.insert(row, timers);
    }
}
