//! The timers, messages and hooks whose runs have to be made again, and when each is next tried.
//!
//! The steps themselves stay where they were in the shard's state, so a new writer, or the next zone of a row, simply tries
//! them again. Rests grow with the time that a step has waited, and a publish ends them all.
//!
//! A step that has thrown or gone beyond a limit may fail until a publish, and a zone can have any number of those. So they
//! are woken one at a time, and each that fails again makes the rest pause. Those that succeed follow each other at once.
//! The functions take turns, so that a bug in one does not keep the steps of another waiting.
//!
//! The steps are filed by what they wait for, so nothing searches for them. When that comes, their file is *released* as a
//! whole, and `Writer::wake_released` hands its steps back to their chores a slice at a time.

use crate::limits::{
    LONG_REST_MAX, LONG_REST_MIN, PAUSE_PER_RUN_TIME, REST_PER_RUN_TIME, RETRY_PAUSE, SHORT_REST_DIVISOR,
    SHORT_REST_MAX, SHORT_REST_MIN,
};
use crate::writer::slices::Garbage;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::Peekable;
use std::time::Duration;
use zonedb_format::log::{RowMessage, RowMessageId};
use zonedb_model::ticks::TickTrouble;
use zonedb_model::{Moment, RowId, Timestamp};

/// A piece of committed work, with the row that it runs on.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Disconnect(RowId),
    Timer(RowId, String),
    Message(RowId, RowMessageId),
    Evict(RowId),
}

/// How a step rests until its next try.
pub enum Rest {
    /// The row's other timers, or its other parked messages, wait behind it until this time.
    Until(Timestamp),
    /// It holds up nothing, and rests until `Waits::wake_next` returns it.
    UntilWoken,
}

#[derive(Default)]
pub struct Waits {
    steps: BTreeMap<Step, Wait>,
    /// Those that wait for rows, an index, a quota or the shared tables.
    resting: BTreeSet<Step>,
    /// The steps whose rests have been ended, and that their chores have yet to be told of.
    released: VecDeque<Peekable<Box<dyn Iterator<Item = Step> + Send>>>,
    /// How many of the steps that have yet to be woken are messages to each row.
    messages_asleep: BTreeMap<RowId, usize>,
    paused_until: Moment,
    by_function: BTreeMap<String, Summary>,
    /// The time that rests go by, and what the wall clock read then.
    clock: (Moment, Timestamp),
}

struct Wait {
    function: String,
    since: Moment,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Its rest is `Rest::Until`.
    Resting {
        until: Timestamp,
    },
    Asleep {
        until: Moment,
    },
    Woken,
}

/// The waits of one function.
#[derive(Default)]
struct Summary {
    steps: usize,
    tries: u64,
    last_reason: String,
    /// Its steps that have yet to be woken, by the ends of their rests.
    asleep: BTreeSet<(Moment, Step)>,
    last_woken: Moment,
}

impl Step {
    pub fn of(row_message: &RowMessage) -> Self {
        Self::Message(row_message.addressee(), row_message.id)
    }

    pub fn row(&self) -> RowId {
        let (Self::Disconnect(row) | Self::Timer(row, _) | Self::Message(row, _) | Self::Evict(row)) = self;
        *row
    }
}

impl Waits {
    /// A clock that has been set back counts as time that has passed, or a step would wait for it to catch up.
    fn now(&self, wall: Timestamp) -> Moment {
        let (now, then) = self.clock;
        now + (wall - then).max(then - wall).min(LONG_REST_MAX)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// Records that a step's run, which `took` so long, has to be made again.
    pub fn on_hindered(
        &mut self,
        step: Step,
        (function, reason): (&str, String),
        may_need_publish: bool,
        took: Duration,
        wall: Timestamp,
    ) -> Rest {
        let now = self.now(wall);
        self.clock = (now, wall);
        let summary = self.by_function.entry(function.into()).or_default();
        (summary.steps, summary.tries, summary.last_reason) = (summary.steps + 1, summary.tries + 1, reason);
        let earlier = self.remove(&step);
        let since = earlier.as_ref().map_or(now, |wait| wait.since);
        if earlier.is_some_and(|wait| wait.stage == Stage::Woken) {
            self.paused_until = now + RETRY_PAUSE.max(took * PAUSE_PER_RUN_TIME);
        }
        let (stage, rest) = if may_need_publish {
            let until = now + (now - since).clamp(LONG_REST_MIN, LONG_REST_MAX);
            self.summary(function).asleep.insert((until, step.clone()));
            if let Step::Message(row, _) = step {
                *self.messages_asleep.entry(row).or_default() += 1;
            }
            (Stage::Asleep { until }, Rest::UntilWoken)
        } else {
            let rest = ((now - since) / SHORT_REST_DIVISOR).clamp(SHORT_REST_MIN, SHORT_REST_MAX);
            let until = wall + rest.max(took * REST_PER_RUN_TIME);
            self.resting.insert(step.clone());
            (Stage::Resting { until }, Rest::Until(until))
        };
        self.steps.insert(step, Wait { function: function.into(), since, stage });
        rest
    }

    /// Forgets a step that has run, has been cancelled or has left the shard.
    pub fn end(&mut self, step: &Step) {
        if self.remove(step).is_some_and(|wait| wait.stage == Stage::Woken) {
            self.paused_until = Moment(0);
        }
    }

    /// Forgets the disconnect hooks that are no longer due.
    pub fn retain_hooks(&mut self, is_due: impl Fn(RowId) -> bool) {
        let hooks = self.steps.keys().take_while(|step| matches!(step, Step::Disconnect(_)));
        let over: Vec<_> = hooks.filter(|step| !is_due(step.row())).cloned().collect();
        over.iter().for_each(|step| self.end(step));
    }

    fn remove(&mut self, step: &Step) -> Option<Wait> {
        let (step, wait) = self.steps.remove_entry(step)?;
        match wait.stage {
            Stage::Asleep { until } => self.remove_sleeper(&wait.function, &(until, step)),
            Stage::Resting { .. } => _ = self.resting.remove(&step),
            Stage::Woken => {}
        }
        let summary = self.summary(&wait.function);
        summary.steps -= 1;
        if summary.steps == 0 {
            self.by_function.remove(&wait.function);
        }
        Some(wait)
    }

    fn summary(&mut self, function: &str) -> &mut Summary {
        self.by_function.get_mut(function).expect("its step was counted")
    }

    fn remove_sleeper(&mut self, function: &str, sleeper: &(Moment, Step)) {
        self.summary(function).asleep.remove(sleeper);
        if let Step::Message(row, _) = sleeper.1 {
            let count = self.messages_asleep.remove(&row).expect("the message was counted") - 1;
            self.messages_asleep.extend((count > 0).then_some((row, count)));
        }
    }

    pub fn messages_asleep(&self, row: RowId) -> usize {
        self.messages_asleep.get(&row).copied().unwrap_or(0)
    }

    pub fn is_asleep(&self, step: &Step) -> bool {
        self.steps.get(step).is_some_and(|wait| matches!(wait.stage, Stage::Asleep { .. }))
    }

    /// Releases the steps whose rests are short. Returns whether there are any.
    pub fn release_resting(&mut self) -> bool {
        let has_any = !self.resting.is_empty();
        if has_any {
            let steps = std::mem::take(&mut self.resting);
            self.release(Box::new(steps.into_iter()));
        }
        has_any
    }

    /// Releases every step, and forgets how long each has waited. Returns the files that this leaves over, if there are any.
    pub fn release_all(&mut self) -> Option<Garbage> {
        let Self { steps, resting, released, messages_asleep, by_function, .. } = std::mem::take(self);
        self.released = released;
        (!steps.is_empty()).then(|| {
            self.release(Box::new(steps.into_keys()));
            Box::new((resting, messages_asleep, by_function)) as Garbage
        })
    }

    /// The latest go first, so that a few steps do not wait for the millions of an earlier publish.
    fn release(&mut self, steps: Box<dyn Iterator<Item = Step> + Send>) {
        self.released.push_front(steps.peekable());
    }

    /// Takes about `count` released steps, with the end of the short rest that each has had. Those that have been tried
    /// again since are left out. A row's timers are taken together, so that they fire in order.
    pub fn take_released(&mut self, count: usize) -> Vec<(Step, Option<Timestamp>)> {
        let Some(released) = self.released.front_mut() else { return Vec::new() };
        let mut steps = Vec::from_iter(released.by_ref().take(count));
        if let Some(&Step::Timer(last, _)) = steps.last() {
            let is_on_row = |step: &Step| matches!(step, Step::Timer(row, _) if *row == last);
            steps.extend(std::iter::from_fn(|| released.next_if(is_on_row)));
        }
        if released.peek().is_none() {
            self.released.pop_front();
        }
        let with_rest = |step| match self.steps.get(&step).map(|wait| wait.stage) {
            None => Some((step, None)),
            Some(Stage::Resting { until }) if !self.resting.contains(&step) => Some((step, Some(until))),
            Some(_) => None,
        };
        steps.into_iter().filter_map(with_rest).collect()
    }

    /// When `take_released` or `wake_next` will have a step.
    pub fn next_deadline(&self, wall: Timestamp) -> Option<Timestamp> {
        if self.released.is_empty() { self.next_waking(wall) } else { Some(wall) }
    }

    fn next_waking(&self, wall: Timestamp) -> Option<Timestamp> {
        let first = self.by_function.values().filter_map(|it| Some(it.asleep.first()?.0)).min()?;
        Some(wall + (first.max(self.paused_until) - self.now(wall)))
    }

    /// Ends the rest of the step whose turn it is, if there is one.
    pub fn wake_next(&mut self, wall: Timestamp) -> Option<Step> {
        let due = self.next_waking(wall)?;
        self.clock = (self.now(wall), wall);
        if due > wall {
            return None;
        }
        let now = self.clock.0;
        let rested = self.by_function.iter().filter_map(|(function, summary)| {
            Some((summary.last_woken, summary.asleep.first().filter(|(until, _)| *until <= now)?, function))
        });
        let (sleeper, function) =
            rested.min().map(|(_, sleeper, function)| (sleeper.clone(), function.clone()))?;
        self.remove_sleeper(&function, &sleeper);
        self.summary(&function).last_woken = now;
        let (_, step) = sleeper;
        self.steps.get_mut(&step).expect("it was asleep").stage = Stage::Woken;
        self.paused_until = now + RETRY_PAUSE;
        Some(step)
    }

    /// What operators are shown: one entry for each function, for as long as any step of it waits.
    pub fn troubles(&self) -> impl Iterator<Item = TickTrouble> {
        self.by_function.iter().map(|(function, Summary { steps, tries, last_reason, .. })| {
            let waiting = if *steps == 1 { "1 run waits".into() } else { format!("{steps} runs wait") };
            let error = Some(format!("{last_reason} ({waiting}, and will be tried again)"));
            TickTrouble { function: function.clone(), failed: *tries, error, ..TickTrouble::default() }
        })
    }
}
