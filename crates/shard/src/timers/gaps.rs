//! The times for which a repeating timer has not fired, so that it fires for none twice, however the clock jumps.
//!
//! Those are normally all its times from `Timer::due` on. A clock that jumps ahead leaves a *gap* of skipped times. If it
//! comes back, the timer fires for the times of that gap, and then goes on after the last one that it has used.

use crate::limits::{TIMER_GAP_MIN, TIMER_SPANS_MAX};
use crate::writer::agenda::NEVER;
use std::time::Duration;
use zonedb_format::shard::timers::{Span, Timer};
use zonedb_model::Timestamp;

fn unfired_spans(timer: &Timer) -> Vec<Span> {
    if timer.unfired.is_empty() { vec![(timer.due, NEVER)] } else { timer.unfired.clone() }
}

/// The first of its times that comes after `wall`, and for which it has not fired.
pub fn first_unfired_after(timer: &Timer, wall: Timestamp, interval: Duration) -> Timestamp {
    let first_in = |(from, to): Span| {
        let time = if wall < from { from } else { latest_time(from, interval, wall) + interval };
        (time < to).then_some(time)
    };
    unfired_spans(timer).into_iter().find_map(first_in).unwrap_or(NEVER)
}

/// For a timer that is due: the latest of its times up to `wall`.
pub fn time_at(timer: &Timer, wall: Timestamp, interval: Duration) -> Timestamp {
    // One that release 0.3 has postponed is not due at one of its times.
    latest_time(timer.unfired.first().map_or(timer.due, |span| span.0), interval, wall)
}

/// For a timer that is due: how it is set after `wall`, and whether it fires now. A late timer fires only for the
/// latest of its times, so never in a burst.
pub fn advanced(timer: &Timer, wall: Timestamp, interval: Duration) -> (Timer, bool) {
    let time = time_at(timer, wall, interval);
    if timer.unfired.is_empty() && time - timer.due < TIMER_GAP_MIN {
        return (Timer { due: time + interval, ..timer.clone() }, true);
    }
    let mut spans = unfired_spans(timer);
    let index = spans.iter().position(|&(from, to)| (from..to).contains(&time));
    if let Some(index) = index {
        let (from, to) = spans[index];
        spans.splice(index..=index, [(from, time), (time + interval, to)]);
    }
    spans.retain(|&(from, to)| from < to && (to > wall || to - from >= TIMER_GAP_MIN));
    if spans.len() > TIMER_SPANS_MAX {
        let shortest = (0..spans.len()).min_by_key(|&index| spans[index].1 - spans[index].0);
        spans.remove(shortest.expect("there are many spans"));
    }
    let mut next = Timer { unfired: spans, ..timer.clone() };
    next.due = first_unfired_after(&next, wall, interval);
    if next.unfired == [(next.due, NEVER)] {
        next.unfired.clear();
    }
    (next, index.is_some())
}

/// The latest time up to `wall` that is a whole number of intervals after `from`.
fn latest_time(from: Timestamp, interval: Duration, wall: Timestamp) -> Timestamp {
    Timestamp(wall.0 - (wall.0 - from.0) % interval.as_micros() as u64)
}
