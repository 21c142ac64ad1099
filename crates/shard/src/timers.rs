//! Timers on rows: what they are, the order in which a writer fires them, and how one repeats.
//!
//! A repeating timer is set for its next time before its handler runs, so a handler that fails cannot end it. If the run
//! changes nothing, only the writer's agenda moves on and nothing is logged. The next writer then finds the timer
//! overdue, and fires it once.

use crate::draft::Scene;
use crate::shard::Context;
use crate::state::State;
use crate::transaction::Transaction;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_model::log::{Cause, TimerRequest};
use zonedb_model::logic::{Entry, HandlerName};
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, FastMap, RowId, Timestamp};

#[derive(Clone, Debug, PartialEq)]
pub struct Timer {
    pub handler: String,
    pub due: Timestamp,
    pub args: Cells,
    /// For a timer that repeats: its interval in microseconds.
    pub repeat_micros: Option<u64>,
}

/// A timer is encoded as its handler, time and arguments, as it was before timers could repeat. In one that repeats, the
/// time is preceded by this value, at which no timer is ever due, and by the interval.
const INTERVAL_FOLLOWS: Timestamp = Timestamp(0);

impl Serialize for Timer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { handler, due, args, repeat_micros } = self;
        match repeat_micros {
            None => (handler, due, args).serialize(serializer),
            Some(micros) => (handler, INTERVAL_FOLLOWS, micros, due, args).serialize(serializer),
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
        let (repeat_micros, due) = match fields.next_element()?.ok_or_else(short)? {
            INTERVAL_FOLLOWS => (fields.next_element()?, fields.next_element()?.ok_or_else(short)?),
            due => (None, due),
        };
        Ok(Timer { handler, due, args: fields.next_element()?.ok_or_else(short)?, repeat_micros })
    }
}

/// Adds a timer to a row's, which are in the order that they are due.
pub fn insert_timer(timers: &mut Vec<Timer>, timer: Timer) {
    timers.insert(timers.partition_point(|other| other.due <= timer.due), timer);
}

/// The order in which a writer fires its timers.
pub struct Agenda {
    /// Each row that has timers, by the first that is due.
    queue: BTreeSet<(Timestamp, RowId)>,
    /// The timers of the rows on which a repeating one has fired without being logged. The books have earlier times.
    unlogged: FastMap<RowId, Vec<Timer>>,
    /// When this writer first fired a repeating timer. One that was due before then may well have fired on time.
    began: Option<Timestamp>,
}

impl Agenda {
    pub fn of(state: &State) -> Self {
        let firsts = state.books.timers.iter().filter_map(|(&row, timers)| Some((timers.first()?.due, row)));
        Self { queue: firsts.collect(), unlogged: FastMap::default(), began: None }
    }

    /// The time and the row of the timer that is due first.
    pub fn first(&self) -> Option<(Timestamp, RowId)> {
        self.queue.first().copied()
    }

    /// A row's timers, with the times at which this writer will fire them.
    pub fn timers<'a>(&'a self, state: &'a State, row: RowId) -> &'a [Timer] {
        self.unlogged.get(&row).map_or_else(|| state.timers_of(row), Vec::as_slice)
    }

    /// Call it just before the books are given `timers` for this row.
    pub fn replace(&mut self, state: &State, row: RowId, timers: &[Timer]) {
        if let Some(due) = self.timers(state, row).first().map(|timer| timer.due) {
            self.queue.remove(&(due, row));
            self.unlogged.remove(&row);
        }
        self.queue.extend(timers.first().map(|timer| (timer.due, row)));
    }

    fn replace_unlogged(&mut self, state: &State, row: RowId, timers: Vec<Timer>) {
        self.replace(state, row, &timers);
        self.unlogged.insert(row, timers);
    }
}

impl Transaction<'_> {
    /// Fires the first of a row's timers. It has fired even if its handler fails.
    pub fn fire_timer(mut self, context: &mut Context, row: RowId) {
        let mut timers = self.writer.agenda.timers(self.state, row).to_vec();
        let timer = timers.remove(0);
        let (entry, scene) = (Entry::Handler(&timer.handler), Scene { row, ..Scene::default() });
        let name = timer.repeat_micros.map(|_| context.logic.handler_name(&timer.handler, &timer.args));
        if let (Some(micros), Some(HandlerName::Current)) = (timer.repeat_micros, &name) {
            // Times that have passed meanwhile are skipped, so a late timer does not fire in a burst.
            let (delay, interval) = (self.wall - timer.due, Duration::from_micros(micros));
            let due = self.wall + Duration::from_micros(micros - delay.as_micros() as u64 % micros);
            insert_timer(&mut timers, Timer { due, ..timer.clone() });
            self.writer.agenda.replace_unlogged(self.state, row, timers);
            if timer.due >= *self.writer.agenda.began.get_or_insert(self.wall) {
                self.writer.tick_health.on_begun(&timer.handler, delay, interval, self.wall);
            }
            let result = self.run(context, entry, &timer.args, scene);
            let result = self.writer.tick_health.on_ended(&timer.handler, result, interval, self.wall);
            let Some((_, plan)) = result.filter(|(_, plan)| !plan.changes_nothing(self.state)) else {
                return;
            };
            self.set_timers(row, self.writer.agenda.timers(self.state, row).to_vec());
            self.carry_out(plan, context.schema);
        } else {
            if let Some(name) = name {
                self.retire_repeating(row, &timer, name, &mut timers);
            }
            self.set_timers(row, timers);
            if Bug::SkipOneTimerInTwenty.is_planted() && self.position().0.is_multiple_of(20) {
                self.finish(Cause::Upkeep);
                return;
            }
            self.run_unasked(context, entry, &timer.args, scene);
        }
        self.finish(Cause::Timer { row, handler: timer.handler });
    }

    /// Ends a repeating timer whose handler's name is out of date, and sets it again if there is a newer name.
    /// Otherwise the old name could never be removed, and a timer that has lost its handler would fail for ever.
    fn retire_repeating(&mut self, row: RowId, timer: &Timer, name: HandlerName, timers: &mut Vec<Timer>) {
        self.timer_requests.push((row, TimerRequest::Cancel { handler: timer.handler.clone() }));
        if let (HandlerName::Replaced(handler, args), Some(interval_micros)) = (name, timer.repeat_micros) {
            let due = self.wall + Duration::from_micros(interval_micros);
            timers.retain(|other| other.handler != handler);
            insert_timer(timers, Timer { handler: handler.clone(), due, args, ..timer.clone() });
            self.timer_requests.push((row, TimerRequest::Repeat { handler, interval_micros }));
        }
    }
}
