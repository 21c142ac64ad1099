//! How a row or a zone is paid a tick's time in parts, if one run cannot stand for all of it.
//!
//! Any failure may be due to a long `elapsed`, which would then fail for ever (T1). So a run that fails with more than one
//! interval is made again at once with less. If that succeeds, the row *catches up*: each success doubles the part, until
//! nothing is owed.
//!
//! A failure may cost a whole budget, and get the tick throttled. So a part that has been too long is tried ever more rarely.
//! And a row that fails with one interval has one run in each period, for the whole debt and for one interval in turn.
//!
//! Only the writer knows the parts. The debt itself is in `writer::last_turns`, so no time is lost with them.

use crate::limits::TICK_PART_REPEATS_MAX;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use zonedb_model::{RowId, Timestamp};

/// The rows on which one tick has failed, until they are owed nothing.
#[derive(Default)]
pub struct Debts(BTreeMap<RowId, Part>);

#[derive(Default)]
struct Part {
    /// The most that the next run stands for.
    next: Duration,
    /// What the last successful run stood for, or zero.
    proven: Duration,
    /// How many more successes leave `next` as it is.
    repeats: u32,
    /// What `repeats` becomes if a longer part fails.
    patience: u32,
    /// Whether one interval has failed since the last success, so that the length is not the only cause.
    is_failing: bool,
}

impl Debts {
    pub fn retain(&mut self, is_here: impl Fn(&RowId) -> bool) {
        self.0.retain(|row, _| is_here(row));
    }

    /// The part of the time `owed` that a row's next run stands for.
    #[inline]
    pub fn to_pay(&self, row: RowId, owed: Range<Timestamp>) -> Range<Timestamp> {
        owed.start
            ..self.0.get(&row).map_or(owed.end, |part| owed.start + part.next.min(owed.end - owed.start))
    }

    /// Takes note of a run that has had its turn with `elapsed`.
    #[inline]
    pub fn on_paid(&mut self, row: RowId, elapsed: Duration, is_paid_up: bool) {
        let Some(part) = self.0.get_mut(&row) else { return };
        if is_paid_up {
            self.0.remove(&row);
            return;
        }
        if elapsed > part.proven {
            part.patience = 0;
        }
        part.proven = elapsed;
        part.next = match part.repeats {
            _ if std::mem::take(&mut part.is_failing) => Duration::MAX,
            0 => elapsed * 2,
            _ => elapsed,
        };
        part.repeats = part.repeats.saturating_sub(1);
    }

    /// Takes note of a run that has failed with `elapsed`. Returns whether a shorter part is worth a try at once.
    pub fn on_failed(&mut self, row: RowId, elapsed: Duration, interval: Duration) -> bool {
        let part = self.0.entry(row).or_default();
        if elapsed <= interval {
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
