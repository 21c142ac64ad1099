//! Ticks and start hooks: each shard's runs, held against the periods that they claim.
//!
//! A run that changes nothing is not in the log, so the log cannot show that a run is missing. The simulator checks that,
//! with a game whose ticks must change something a known number of times.

use super::logs::Transaction;
use crate::{Promise, Verdict};
use std::ops::Range;
use zonedb_model::log::Cause;
use zonedb_model::ticks::TickRun;
use zonedb_model::{FastMap, FastSet, RowId, Timestamp};

/// What one shard's log has shown so far.
#[derive(Default)]
pub struct Runs {
    /// For each tick: the period, the row and the interval of its last run, and whether that was of the period's second pass.
    last: FastMap<String, (Timestamp, RowId, u64, bool)>,
    /// For each tick, interval and row: the spans of time that the periods of its runs cover.
    periods: FastMap<(String, u64, RowId), Vec<Range<Timestamp>>>,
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
    // A run counts for the period in which the game saw it run, whichever period it claims.
    let period = interval.period_at(transaction.story.time);
    let (spans, end) =
        (runs.periods.entry((name.clone(), interval.0, *row)).or_default(), period + interval.duration());
    if spans.iter().any(|span| span.contains(&period)) {
        broken("ran twice in one period");
    }
    match spans.last_mut() {
        Some(span) if span.end == period => span.end = end,
        _ => spans.push(period..end),
    }
    // A pass goes through the rows in order, and a period has at most the end of one and the beginning of the next.
    // A period that is more than one interval back comes from a corrected clock.
    let mut is_second = false;
    if let Some(&(last_period, last_row, last_interval, was_second)) = runs.last.get(name) {
        let begins_again = period == last_period && *row <= last_row;
        // The spans above do not compare runs under different intervals.
        let may_begin_again = !was_second && last_interval == interval.0;
        if begins_again && !may_begin_again || period < last_period && last_period <= end {
            broken("ran twice in one period, or went back to an earlier one");
        }
        is_second = begins_again || was_second && period == last_period;
    }
    runs.last.insert(name.clone(), (period, *row, interval.0, is_second));
}

/// T2. A start hook succeeds at most once in a zone.
pub fn t2_start_hooks(transaction: &Transaction, runs: &mut Runs, verdict: &mut Verdict) {
    if let Cause::ZoneStart { name } = &transaction.story.cause
        && !runs.started.insert(name.clone())
    {
        verdict.add(transaction.breaks(Promise::T2, format!("the start hook `{name}` ran twice")));
    }
}
