//! Ticks and start hooks: each shard's runs, held against the periods that they claim.
//!
//! A run that changes nothing is not in the log, so the log cannot show that a run is missing. The simulator checks that,
//! with a game whose ticks must change something a known number of times.

use super::logs::Transaction;
use crate::{Promise, Verdict};
use zonedb_model::log::Cause;
use zonedb_model::ticks::TickRun;
use zonedb_model::{FastMap, FastSet, RowId, Timestamp};

/// What one shard's log has shown so far.
#[derive(Default)]
pub struct Runs {
    /// For each tick: the period and the row of its last run.
    last: FastMap<String, (Timestamp, RowId)>,
    started: FastSet<String>,
}

/// T1. A tick runs for a row of its shard, not before its period, and at most once in a period.
pub fn t1_ticks(transaction: &Transaction, runs: &mut Runs, verdict: &mut Verdict) {
    let Cause::Tick(TickRun { name, row, interval, delay_micros }) = &transaction.story.cause else { return };
    verdict.counts.ticks += 1;
    let mut broken = |what: &str| {
        verdict.add(transaction.breaks(Promise::T1, format!("the tick `{name}` {what}")).row(*row))
    };
    let timeline = transaction.timeline;
    let period = Timestamp(transaction.story.time.0.saturating_sub(*delay_micros));
    if interval.period_at(period) != period {
        broken("ran for a time at which no period begins");
    }
    if *row != RowId::of_zone(timeline.shard)
        && timeline.resident(*row, transaction.position.previous()).is_none()
    {
        broken("ran for a row that its shard did not hold");
    }
    // A pass goes through the rows in order. A period that is more than one interval back comes from a corrected clock.
    if let Some(last) = runs.last.insert(name.clone(), (period, *row))
        && (period, *row) <= last
        && last.0 <= period + interval.duration()
    {
        broken("ran twice in one period, or went back to an earlier one");
    }
}

/// T2. A start hook succeeds at most once in a zone.
pub fn t2_start_hooks(transaction: &Transaction, runs: &mut Runs, verdict: &mut Verdict) {
    if let Cause::ZoneStart { name } = &transaction.story.cause
        && !runs.started.insert(name.clone())
    {
        verdict.add(transaction.breaks(Promise::T2, format!("the start hook `{name}` ran twice")));
    }
}
