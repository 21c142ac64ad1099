//! How a row or a zone is paid a tick's time in parts, if one run cannot stand for all of it.
//!
//! Any failure may be due to a long `elapsed`, which would then fail for ever (T1). So a run that fails with more than one
//! interval is made again at once with less. If that succeeds, the row *catches up*: each success doubles the part, until
//! nothing is owed.
//!
//! A failure may cost a whole budget, and get the tick throttled. So a part that has been too long is tried ever more rarely.
//! And a row that fails with one interval has one run in each period, for the whole debt and for one interval in turn.
//!
//! What is too long for one row is likely to be so for the rest, and a runaway on each would stop the tick for minutes. So
//! once a row has run away, the others keep below that length, unless their own runs take far less time. The rest try it
//! only in rare passes, until one of them runs away too.
//!
//! Only the writer knows the parts. The debt itself is in `writer::last_turns`, so no time is lost with them.

use crate::limits::{CHEAP_RUN_DIVISOR, TICK_PART_REPEATS_MAX};
use crate::writer::slices::go_round;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use zonedb_model::{RowId, Timestamp};

/// The rows on which one tick has failed, until they are owed nothing.
#[derive(Default)]
pub struct Debts {
    parts: BTreeMap<RowId, Part>,
    /// The next of them to be forgotten if it has left.
    unchecked: RowId,
    ceiling: Option<Ceiling>,
}

/// What one row's runaway says of the others.
struct Ceiling {
    /// The shortest run that has run away, of over one interval.
    too_long: Duration,
    /// The processor time that the last such run took.
    took: Duration,
    /// The last row that has. The next to try that length is a later one, so that each cheaper row gets its chance.
    row: RowId,
    /// How many more passes begin before any other row tries. In the pass after that, earlier rows try too.
    rest: i64,
    /// What `rest` becomes at the next runaway.
    patience: u32,
}

impl Ceiling {
    fn holds_back(&self, row: RowId, part: Option<&Part>) -> bool {
        let is_cheap = part.is_some_and(|it| {
            it.proven >= self.too_long || it.next == 2 * it.proven && it.took * CHEAP_RUN_DIVISOR < self.took
        });
        // That row keeps to its own part, unless it has been away since.
        let has_own_limit = row == self.row && part.is_some();
        !is_cheap && !has_own_limit && (self.rest > 0 || self.rest == 0 && row < self.row)
    }
}

#[derive(Default)]
struct Part {
    /// The most that the next run stands for.
    next: Duration,
    /// What the last successful run stood for, or zero.
    proven: Duration,
    /// The processor time that it took.
    took: Duration,
    /// How many more successes leave `next` as it is.
    repeats: u32,
    /// What `repeats` becomes if a longer part fails.
    patience: u32,
    /// Whether one interval has failed since the last success, so that the length is not the only cause.
    is_failing: bool,
}

impl Debts {
    /// It looks at `count` of its rows, and forgets those that have left.
    pub fn begin_pass(&mut self, count: usize, is_here: impl Fn(&RowId) -> bool) {
        let rows = go_round(&mut self.unchecked, count, |from| self.parts.range(from..).map(|(row, _)| *row));
        rows.iter().filter(|row| !is_here(row)).for_each(|row| _ = self.parts.remove(row));
        self.ceiling.take_if(|_| self.parts.is_empty());
        self.ceiling.iter_mut().for_each(|ceiling| ceiling.rest -= 1);
    }

    /// The part of the time `owed` that a row's next run stands for.
    #[inline]
    pub fn to_pay(&self, row: RowId, owed: Range<Timestamp>, interval: Duration) -> Range<Timestamp> {
        let own = self.parts.get(&row);
        let mut part = own.map_or(Duration::MAX, |it| it.next).min(owed.end - owed.start);
        if self.ceiling.as_ref().is_some_and(|it| part >= it.too_long && it.holds_back(row, own)) {
            part = own.map_or(interval, |it| it.proven.max(interval));
        }
        owed.start..owed.start + part
    }

    /// Takes note of a run that has had its turn with `elapsed`.
    #[inline]
    pub fn on_paid(&mut self, row: RowId, elapsed: Duration, took: Duration, is_paid_up: bool) {
        if is_paid_up {
            self.parts.remove(&row);
            return;
        }
        let part = self.parts.entry(row).or_default();
        if elapsed > part.proven {
            part.patience = 0;
        }
        (part.proven, part.took) = (elapsed, took);
        part.next = match part.repeats {
            _ if std::mem::take(&mut part.is_failing) => Duration::MAX,
            0 => elapsed * 2,
            _ => elapsed,
        };
        part.repeats = part.repeats.saturating_sub(1);
    }

    /// Takes note of a run that has failed with `elapsed`, and how long it took if it has run away.
    /// Returns whether a shorter part is worth a try at once.
    pub fn on_failed(
        &mut self,
        row: RowId,
        elapsed: Duration,
        interval: Duration,
        runaway: Option<Duration>,
    ) -> bool {
        let part = self.parts.entry(row).or_default();
        if let Some(took) = runaway.filter(|_| elapsed > interval && !part.is_failing) {
            let (too_long, patience) =
                self.ceiling.as_ref().map_or((elapsed, 1), |it| (it.too_long, it.patience));
            self.ceiling = Some(Ceiling {
                too_long: too_long.min(elapsed),
                took,
                row,
                rest: i64::from(patience) + 1,
                patience: (patience * 2 + 1).min(TICK_PART_REPEATS_MAX),
            });
        }
        if elapsed <= interval {
            self.ceiling.take_if(|ceiling| ceiling.row == row);
            *part = Part { next: Duration::MAX, is_failing: true, ..Part::default() };
        } else if (interval..elapsed).contains(&part.proven) {
            (part.next, part.repeats) = (part.proven, part.patience);
            part.patience = (part.patience * 2 + 1).min(TICK_PART_REPEATS_MAX);
        } else {
            *part = Part { next: interval, is_failing: part.is_failing, ..Part::default() };
        }
        !part.is_failing
    }
}
