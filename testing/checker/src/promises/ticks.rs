//! Ticks and start hooks: each shard's runs, held against the periods that they claim.
//!
//! A run that changes nothing is not in the log, so the log cannot show that a run is missing. The simulator checks that,
//! with a game whose ticks must change something a known number of times.

use super::logs::Transaction;
use crate::{Promise, Verdict};
use std::ops::Range;
use zonedb_format::log::Cause;
use zonedb_model::ticks::{Interval, TickRun};
use zonedb_model::{FastMap, FastSet, RowId, Timestamp};

/// What one shard's log has shown so far.
#[derive(Default)]
pub struct Runs {
    last: FastMap<String, LastRun>,
    /// For each tick, interval and row: the spans of time that the periods of its runs cover.
    periods: FastMap<(String, u64, RowId), Vec<Range<Timestamp>>>,
    started: FastSet<String>,
}

#[derive(Clone, Copy)]
struct LastRun {
    period: Timestamp,
    interval: Interval,
    row: RowId,
    /// The row of the period's first run.
    first_row: RowId,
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
    if interval.period_at(transaction.story.time) != period {
        broken("claims another period than that in which it ran");
    }
    if *row != RowId::of_zone(timeline.shard)
        && timeline.resident(*row, transaction.position.previous()).is_none()
    {
        broken("ran for a row that its shard did not hold");
    }
    let (spans, end) =
        (runs.periods.entry((name.clone(), interval.0, *row)).or_default(), period + interval.duration());
    if spans.iter().any(|span| span.contains(&period)) {
        broken("ran twice in one period");
    }
    match spans.last_mut() {
        Some(span) if span.end == period => span.end = end,
        _ => spans.push(period..end),
    }
    // A pass goes through the rows in order. A period may have the end of one, and then the next up to the row at which
    // that end began. A period that is more than one interval back comes from a corrected clock.
    let last = runs.last.get(name).copied();
    let first_row = last.filter(|last| last.period == period).map_or(*row, |last| last.first_row);
    if let Some(last) = last {
        let turn = |row: RowId| (row < first_row, row);
        // The spans above do not compare runs under different intervals, so the order may not begin again with a new one.
        let is_next = turn(last.row) < turn(*row) && (last.row < *row || last.interval == *interval);
        if period == last.period && !is_next || period < last.period && last.period <= end {
            broken("ran twice in one period, or went back to an earlier one");
        }
    }
    runs.last.insert(name.clone(), LastRun { period, interval: *interval, row: *row, first_row });
}

/// T2. A start hook succeeds at most once in a zone.
pub fn t2_start_hooks(transaction: &Transaction, runs: &mut Runs, verdict: &mut Verdict) {
    if let Cause::ZoneStart { name } = &transaction.story.cause
        && !runs.started.insert(name.clone())
    {
        verdict.add(transaction.breaks(Promise::T2, format!("the start hook `{name}` ran twice")));
    }
}
