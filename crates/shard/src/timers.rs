//! Timers on rows: what they are, the order in which a writer fires them, and how one repeats.
//!
//! A repeating timer is set for its next time before its handler runs, so a handler that fails cannot end it. If the run
//! changes nothing, only the writer's agenda moves on and nothing is logged. The next writer then finds the timer
//! overdue, and fires it once.
//!
//! A repeating timer that is due much more than its interval from now was set by a clock that was ahead, or is seen by
//! one that is behind. If that is still so an interval later, the timer goes back to the times that it has skipped, if it
//! has any (see `timer_gaps`).

use crate::draft::Scene;
use crate::limits::CHORES_PER_TICK;
use crate::parked::REST_WHEN_SWAMPED;
use crate::payers::Payer;
use crate::shard::{Context, Writer};
use crate::state::State;
use crate::timer_gaps::Span;
use crate::transaction::Transaction;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Cause, RowMessage, TimerRequest};
use zonedb_model::logic::{Entry, HandlerName};
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, FastMap, FastSet, Key, RowId, Timestamp, rare};

/// How far clocks may differ before one of them counts as wrong.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);
/// A timer whose row is withheld or whose run is blocked is tried again after this long.
const RETRY_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq)]
pub struct Timer {
    pub handler: String,
    pub due: Timestamp,
    pub args: Cells,
    /// For a timer that repeats: its interval in microseconds.
    pub repeat_micros: Option<u64>,
    /// For a timer that repeats, and has gaps or has been postponed: all the times for which it may yet fire, in ascending order. Otherwise empty.
    pub unfired: Vec<Span>,
    /// For a timer that does not repeat: the caller who set it, if any did.
    pub payer: Option<Key>,
}

impl Timer {
    /// Its interval, if it repeats and is due much later than one interval from `wall`.
    fn outrun_interval(&self, wall: Timestamp) -> Option<Duration> {
        let interval = Duration::from_micros(self.repeat_micros?);
        (self.due - wall > interval + CLOCK_TOLERANCE).then_some(interval)
    }
}

/// A timer is encoded as its handler, time and arguments, as it was before timers could repeat. In one that repeats, the
/// time is preceded by this value, at which no timer is ever due, and by the interval.
const INTERVAL_FOLLOWS: Timestamp = Timestamp(0);
/// In the same way, in one that has gaps it is preceded by this value, the interval and the spans.
const GAPS_FOLLOW: Timestamp = Timestamp(1);
/// And in one that has a payer, by this value and the payer.
const PAYER_FOLLOWS: Timestamp = Timestamp(2);

impl Serialize for Timer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { handler, due, args, repeat_micros, unfired, payer } = self;
        match repeat_micros {
            None => match payer {
                Some(payer) => (handler, PAYER_FOLLOWS, payer, due, args).serialize(serializer),
                None => (handler, due, args).serialize(serializer),
            },
            Some(micros) if unfired.is_empty() => {
                (handler, INTERVAL_FOLLOWS, micros, due, args).serialize(serializer)
            }
            Some(micros) => (handler, GAPS_FOLLOW, (micros, unfired), due, args).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Timer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(5, TimerVisitor)
    }
}

struct TimerVisitor;

impl<'de> de::Visitor<'de> for TimerVisitor {
    type Value = Timer;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a timer")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<Timer, A::Error> {
        let short = || de::Error::custom("a timer is cut short");
        let handler = fields.next_element()?.ok_or_else(short)?;
        let mut payer = None;
        let (repeat_micros, unfired, due) = match fields.next_element()?.ok_or_else(short)? {
            INTERVAL_FOLLOWS => {
                (fields.next_element()?, Vec::new(), fields.next_element()?.ok_or_else(short)?)
            }
            GAPS_FOLLOW => {
                let (micros, unfired) = fields.next_element()?.ok_or_else(short)?;
                (Some(micros), unfired, fields.next_element()?.ok_or_else(short)?)
            }
            PAYER_FOLLOWS => {
                payer = fields.next_element()?;
                (None, Vec::new(), fields.next_element()?.ok_or_else(short)?)
            }
            due => (None, Vec::new(), due),
        };
        Ok(Timer {
            handler,
            due,
            args: fields.next_element()?.ok_or_else(short)?,
            repeat_micros,
            unfired,
            payer,
        })
    }
}

/// Adds a timer to a row's, which are in the order that they are due.
pub fn insert_timer(timers: &mut Vec<Timer>, timer: Timer) {
    timers.insert(timers.partition_point(|other| other.due <= timer.due), timer);
}

/// The order in which a writer fires its timers.
#[derive(Default)]
pub struct Agenda {
    /// Each row that has timers, by the first that is due.
    queue: BTreeSet<(Timestamp, RowId)>,
    /// The timers of the rows on which a repeating one has fired without being logged. The system state has earlier times.
    unlogged: FastMap<RowId, Vec<Timer>>,
    /// When this writer first fired a repeating timer. One that was due before then may well have fired on time.
    began: Option<Timestamp>,
    /// The rows that have a later place in the queue than their first timer's time.
    put_off: FastMap<RowId, Timestamp>,
    /// Those of them whose first timer waits for its payer's turn. See `delays`.
    aside: FastSet<RowId>,
    /// The repeating timers that are due too late, by their rows and times, and when to look at each again.
    doubted: FastSet<(RowId, Timestamp)>,
    reviews: BTreeSet<(Timestamp, RowId, Timestamp)>,
    /// No timer was set by a later reading of the clock.
    latest_reading: Timestamp,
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
            if let Some(interval) = timer.outrun_interval(wall)
                && self.doubted.insert((row, timer.due))
            {
                self.reviews.insert((wall + interval, row, timer.due));
            }
        }
    }

    /// Works out again all that rests on earlier readings, if the clock has been set back.
    fn follow_clock(&mut self, state: &State, wall: Timestamp) {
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
    fn put_off(&mut self, state: &State, row: RowId, timers: Vec<Timer>, wall: Timestamp) {
        rare!("shard: a timer was put off");
        self.replace(state, row, &[]);
        self.unlogged.insert(row, timers);
        self.put_off.insert(row, wall + RETRY_AFTER);
        self.queue.insert((wall + RETRY_AFTER, row));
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

    fn replace_unlogged(&mut self, state: &State, row: RowId, timers: Vec<Timer>) {
        self.replace(state, row, &timers);
        self.unlogged.insert(row, timers);
    }
}

/// Sets a bounded number of the repeating timers again that have been due too late for a whole interval.
pub fn review_timers(state: &mut State, writer: &mut Writer, wall: Timestamp) {
    writer.agenda.follow_clock(state, wall);
    for _ in 0..CHORES_PER_TICK {
        let Some(&(at, row, due)) = writer.agenda.reviews.first().filter(|(at, ..)| *at <= wall) else {
            break;
        };
        writer.agenda.reviews.remove(&(at, row, due));
        writer.agenda.doubted.remove(&(row, due));
        Transaction::new(state, writer, wall).bring_forward(row, due);
    }
}

impl Transaction<'_> {
    /// Sets a row's timers for the time `due` again, if they repeat, are still due too late and have a gap to go back to.
    fn bring_forward(mut self, row: RowId, due: Timestamp) {
        let mut timers = Vec::new();
        for mut timer in self.writer.agenda.timers(self.state, row).to_vec() {
            if let Some(interval) = timer.outrun_interval(self.wall).filter(|_| timer.due == due)
                && let earlier = timer.first_unfired_after(self.wall, interval)
                && earlier < due
            {
                self.timer_requests.push((row, TimerRequest::Rewind { handler: timer.handler.clone() }));
                timer.due = earlier;
            }
            insert_timer(&mut timers, timer);
        }
        if !self.timer_requests.is_empty() {
            rare!("shard: a repeating timer was brought forward");
            self.writer.agenda.replace_unlogged(self.state, row, timers.clone());
            self.set_timers(row, timers);
            self.finish(Cause::Upkeep);
        }
    }

    /// Fires the first of a row's timers, unless that has to wait. It has fired even if its handler throws.
    pub fn fire_timer(mut self, context: &mut Context, row: RowId) {
        let before = self.writer.agenda.timers(self.state, row).to_vec();
        if self.state.is_withheld(row) {
            return self.writer.agenda.put_off(self.state, row, before, self.wall);
        }
        let (timer, mut timers) = (before[0].clone(), before[1..].to_vec());
        self.charge_to(Payer::of_timer(self.state, row, &timer));
        let (entry, scene) = (Entry::Handler(&timer.handler), Scene { row, ..Scene::default() });
        let name = timer.repeat_micros.map(|_| context.logic.handler_name(&timer.handler, &timer.args));
        if let (Some(micros), Some(HandlerName::Current)) = (timer.repeat_micros, &name) {
            let (delay, interval) = (self.wall - timer.due, Duration::from_micros(micros));
            let (next, fires) = timer.advanced(self.wall, interval);
            let next_due = next.due;
            insert_timer(&mut timers, next);
            self.writer.agenda.replace_unlogged(self.state, row, timers);
            if !fires {
                return;
            }
            if timer.due >= *self.writer.agenda.began.get_or_insert(self.wall) {
                self.writer.tick_health.on_begun(&timer.handler, delay, interval, self.wall);
            }
            let result = self.run(context, entry, &timer.args, scene);
            if self.is_blocked {
                return self.writer.agenda.put_off(self.state, row, before, self.wall);
            }
            let result = self.writer.tick_health.on_ended(&timer.handler, result, interval, self.wall);
            if self.is_swamped && self.wall + REST_WHEN_SWAMPED < next_due {
                let mut timers = before[1..].to_vec();
                insert_timer(&mut timers, timer.postponed(self.wall + REST_WHEN_SWAMPED));
                return self.writer.agenda.replace_unlogged(self.state, row, timers);
            }
            let Some((_, plan)) =
                result.filter(|(_, plan)| !plan.changes_nothing(self.state, &self.writer.agenda))
            else {
                return;
            };
            self.set_timers(row, self.writer.agenda.timers(self.state, row).to_vec());
            self.carry_out(plan, context.schema);
        } else {
            if let Some(name) = name {
                self.retire_repeating(row, &timer, name, &mut timers);
            }
            self.writer.agenda.replace_unlogged(self.state, row, timers.clone());
            if Bug::SkipOneTimerInTwenty.is_planted() && self.position().0.is_multiple_of(20) {
                self.set_timers(row, timers);
                self.finish(Cause::Upkeep);
                return;
            }
            let result = self.run(context, entry, &timer.args, scene);
            if self.is_blocked {
                return self.writer.agenda.put_off(self.state, row, before, self.wall);
            }
            if let Some(reason) =
                result.as_ref().err().filter(|_| self.is_swamped && timer.repeat_micros.is_none())
            {
                self.log_failure(entry, row, &format!("{reason}. It will be tried again"));
                return self.set_again(row, timer, timers);
            }
            self.set_timers(row, timers);
            match result {
                Ok((_, plan)) => self.carry_out(plan, context.schema),
                Err(reason) if self.is_swamped || !context.logic.accepts(&timer.handler, &timer.args) => {
                    self.bury_timer(row, &timer, reason)
                }
                Err(reason) => self.log_failure(entry, row, &reason),
            }
        }
        self.finish(Cause::Timer { row, handler: timer.handler });
    }

    /// Sets a swamped timer for later, so that it holds up none of the row's `others`.
    fn set_again(mut self, row: RowId, timer: Timer, mut others: Vec<Timer>) {
        let (handler, delay_micros) = (timer.handler.clone(), REST_WHEN_SWAMPED.as_micros() as u64);
        self.timer_requests.push((row, TimerRequest::Set { handler, delay_micros }));
        insert_timer(&mut others, Timer { due: self.wall + REST_WHEN_SWAMPED, ..timer });
        self.set_timers(row, others);
        self.finish(Cause::Upkeep);
    }

    /// Keeps a timer that has no handler any more, or whose last run under an old name is swamped,
    /// as a dead letter from its row to itself.
    fn bury_timer(&mut self, row: RowId, timer: &Timer, reason: String) {
        let (id, Timer { handler, args, .. }) = (self.state.row_message_id(u16::MAX), timer.clone());
        self.bury(
            &RowMessage { id, from: row, to: row, handler, args, origin: None, leg: Leg::Sent },
            reason,
        );
    }

    /// Ends a repeating timer whose handler's name is out of date, and sets it again if there is a newer name.
    /// Otherwise the old name could never be removed, and a timer that has lost its handler would fail for ever.
    fn retire_repeating(&mut self, row: RowId, timer: &Timer, name: HandlerName, timers: &mut Vec<Timer>) {
        self.timer_requests.push((row, TimerRequest::Cancel { handler: timer.handler.clone() }));
        if let (HandlerName::Replaced(handler, args), Some(interval_micros)) = (name, timer.repeat_micros) {
            let due = self.wall + Duration::from_micros(interval_micros);
            timers.retain(|other| other.handler != handler);
            insert_timer(
                timers,
                Timer { handler: handler.clone(), due, args, unfired: Vec::new(), ..timer.clone() },
            );
            self.timer_requests.push((row, TimerRequest::Repeat { handler, interval_micros }));
        }
    }
}
