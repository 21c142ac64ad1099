//! Timers: what the game's logic asked for, held against what fired.
//!
//! A transaction's story lists the timers that its logic set and cancelled. Nothing here reads the timers that a shard
//! holds or sends with a row, so a shard that loses one cannot hide that. Stamps rise along a row's life, and so
//! they order its events across shards.

use super::logs::Transaction;
use super::progress;
use crate::truth::{History, Kind, Timeline};
use crate::{Promise, Verdict};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::log::{Cause, Change, TimerRequest};
use zonedb_model::{Position, RowId, ShardId, Stamp, Timestamp};
use zonedb_protocol::At;

/// A timer is reported as lost only if it was due this long before `Setting::due`.
pub const TIMER_GRACE: Duration = Duration::from_secs(1);

/// One event in the life of a row's timers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimerEvent {
    row: RowId,
    stamp: Stamp,
    shard: ShardId,
    position: Position,
    kind: EventKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum EventKind {
    /// `must_fire` if it is due so long before the end of the record that the logs must show it firing.
    Set {
        handler: String,
        due: Timestamp,
        must_fire: bool,
    },
    /// A repeating timer. Its runs that change nothing are not logged, so it never has to be seen firing.
    Repeats {
        handler: String,
        due: Timestamp,
        interval_micros: u64,
    },
    Cancelled {
        handler: String,
    },
    /// `time` is by the clock of the writer that fired it.
    Fired {
        handler: String,
        time: Timestamp,
    },
    /// The row was deleted, which cancels all its timers.
    Deleted,
    /// A repeating timer may go back to the times that it has skipped, and that come after `time`.
    Rewound {
        handler: String,
        time: Timestamp,
    },
    /// A repeating timer goes on under a newer name, with the times that it had.
    Renamed {
        from: String,
        to: String,
        interval_micros: u64,
    },
}

/// The events of rows that changed shards, which can be judged only when all shards' verdicts have been merged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TravellingTimers {
    events: Vec<TimerEvent>,
    /// Some log starts from a snapshot, so a row may have timers that were set before the record began.
    has_unknown_past: bool,
    /// How many shards the world has.
    shards: usize,
}

impl TravellingTimers {
    pub fn merge(&mut self, mut other: Self) {
        self.events.append(&mut other.events);
        self.has_unknown_past |= other.has_unknown_past;
        self.shards = self.shards.max(other.shards);
    }
}

/// Appends a transaction's events, in the order that they took effect.
pub fn collect(transaction: &Transaction, events: &mut Vec<TimerEvent>) {
    let Transaction { history, timeline, position, txn, story, .. } = transaction;
    let mut push = |row, kind| {
        events.push(TimerEvent { row, stamp: txn.stamp, shard: timeline.shard, position: *position, kind })
    };
    let mut requests = &story.timers[..];
    if let Cause::Timer { row, handler } = &story.cause {
        push(*row, EventKind::Fired { handler: handler.clone(), time: story.time });
        if let [
            (cancelled_on, TimerRequest::Cancel { handler: from }),
            (repeated_on, TimerRequest::Repeat { handler: to, interval_micros }),
            (rewound_on, TimerRequest::Rewind { handler: rewound }),
            rest @ ..,
        ] = requests
            && [cancelled_on, repeated_on, rewound_on] == [row; 3]
            && (from, to) == (handler, rewound)
        {
            let (from, to, interval_micros) = (from.clone(), to.clone(), *interval_micros);
            push(*row, EventKind::Renamed { from, to, interval_micros });
            requests = rest;
        }
    }
    for (row, request) in requests {
        let kind = match request.clone() {
            TimerRequest::Set { handler, delay_micros } => {
                let due = Timestamp(story.time.0.saturating_add(delay_micros));
                let must_fire = progress::due(&history.setting).is_some_and(|end| due + TIMER_GRACE <= end);
                EventKind::Set { handler, due, must_fire }
            }
            TimerRequest::Repeat { handler, interval_micros } => {
                let due = Timestamp(story.time.0.saturating_add(interval_micros));
                EventKind::Repeats { handler, due, interval_micros }
            }
            TimerRequest::Cancel { handler } => EventKind::Cancelled { handler },
            TimerRequest::Rewind { handler } => EventKind::Rewound { handler, time: story.time },
            TimerRequest::CancelAll => EventKind::Deleted,
        };
        push(*row, kind);
    }
    for change in &txn.changes {
        if let Change::Delete(_) | Change::Condemn(_) = change {
            push(change.row(), EventKind::Deleted);
        }
    }
}

/// C9, for the rows that spent their whole recorded life in one shard. The others' events go into the ledger.
pub fn c9_timers_in_one_shard(
    history: &History,
    timeline: &Timeline,
    mut events: Vec<TimerEvent>,
    verdict: &mut Verdict,
) {
    let travelling = &mut verdict.ledger.timers;
    travelling.has_unknown_past |= timeline.base.0 > 0;
    travelling.shards = history.setting.shard_count();
    events.sort_by_key(|event| event.row);
    for life in events.chunk_by(|one, other| one.row == other.row) {
        let made_by = || timeline.versions_of(life[0].row).map(|version| version.made_by());
        // A chosen key can have a row in another shard's starting snapshot, and then a new one here.
        let has_stayed = life[0].row.key().is_minted()
            && timeline.versions_of(life[0].row).all(|version| version.bound().is_none())
            && made_by().flatten().all(|edit| timeline.edit(edit).kind == Kind::Local);
        if has_stayed {
            c9_timers(life, made_by().any(|edit| edit.is_none()), verdict);
        } else {
            verdict.ledger.timers.events.extend_from_slice(life);
        }
    }
}

/// C9, for the rows that changed shards. It needs every shard's log.
pub fn c9_timers_across_shards(verdict: &mut Verdict) {
    let TravellingTimers { mut events, has_unknown_past, shards } =
        std::mem::take(&mut verdict.ledger.timers);
    if verdict.ledger.audited.len() < shards {
        let is_set = |event: &&TimerEvent| matches!(event.kind, EventKind::Set { .. });
        verdict.counts.skipped += events.iter().filter(is_set).count() as u64;
        return;
    }
    events.sort_by_key(|event| (event.row, event.stamp));
    for life in events.chunk_by(|one, other| one.row == other.row) {
        c9_timers(life, has_unknown_past, verdict);
    }
}

/// C9. A timer that is set and neither cancelled, replaced nor deleted with its row fires exactly once, and not early.
/// One that repeats fires at most once for each of its times.
///
/// `life` is all of one row's events, in order. With `has_unknown_past`, each handler may fire once without being set.
/// A repeating timer must have been set within the record.
fn c9_timers(life: &[TimerEvent], mut has_unknown_past: bool, verdict: &mut Verdict) {
    let mut timers = BTreeMap::<&str, Pending>::new();
    for TimerEvent { row, shard, position, kind, .. } in life {
        let at = At { shard: *shard, position: *position };
        match *kind {
            EventKind::Set { ref handler, due, must_fire } => {
                _ = timers.insert(handler, Pending::Once { due, must_fire, set_at: at })
            }
            EventKind::Repeats { ref handler, due, interval_micros } => {
                _ = timers.insert(
                    handler,
                    Pending::Repeating { due, interval_micros, first: due, fired: BTreeSet::new() },
                )
            }
            EventKind::Rewound { ref handler, time } => {
                if let Some(Pending::Repeating { due, interval_micros, first, .. }) =
                    timers.get_mut(handler.as_str())
                {
                    *due = first_time_after(time, *first, *interval_micros).min(*due);
                }
            }
            EventKind::Renamed { ref from, ref to, interval_micros: new } => {
                let timer = timers.insert(from, Pending::Nothing).unwrap_or(Pending::Nothing);
                if matches!(timer, Pending::Repeating { interval_micros, .. } if interval_micros != new) {
                    let what = format!("timer `{from}` changed its interval as it became `{to}`");
                    verdict.add(Promise::C9.broken(what).row(*row).at(at));
                }
                timers.insert(to, timer);
            }
            EventKind::Cancelled { ref handler } => _ = timers.insert(handler, Pending::Nothing),
            EventKind::Deleted => (timers, has_unknown_past) = Default::default(),
            EventKind::Fired { ref handler, time } => {
                verdict.counts.timers += 1;
                let wrong = match timers.insert(handler, Pending::Nothing) {
                    Some(Pending::Once { due, .. } | Pending::Repeating { due, .. }) if time < due => {
                        format!("fired {:?} early", due - time)
                    }
                    Some(Pending::Repeating { due, interval_micros, first, mut fired }) => {
                        let due = first_time_after(time, due, interval_micros);
                        let is_new = fired.insert(due);
                        timers.insert(handler, Pending::Repeating { due, interval_micros, first, fired });
                        if is_new {
                            continue;
                        }
                        "fired twice for one of its times".into()
                    }
                    Some(Pending::Once { .. }) => continue,
                    None if has_unknown_past => continue,
                    _ => "fired, though it had fired already, been cancelled or never been set".into(),
                };
                verdict.add(Promise::C9.broken(format!("timer `{handler}` {wrong}")).row(*row).at(at));
            }
        }
    }
    for (handler, timer) in timers {
        if let Pending::Once { must_fire: true, set_at, .. } = timer {
            verdict.add(
                Promise::C9.broken(format!("timer `{handler}` never fired")).row(life[0].row).at(set_at),
            );
        }
    }
}

/// The first time after `time` of a repeating timer whose times begin with `first`.
fn first_time_after(time: Timestamp, first: Timestamp, interval_micros: u64) -> Timestamp {
    let since = time.0.checked_sub(first.0);
    since.map_or(first, |since| Timestamp(time.0 + interval_micros - since % interval_micros))
}

/// A row's timer for a handler that has had an event.
enum Pending {
    Nothing,
    Once {
        due: Timestamp,
        must_fire: bool,
        set_at: At,
    },
    /// `fired` has the time that follows each one for which it has fired.
    Repeating {
        due: Timestamp,
        interval_micros: u64,
        first: Timestamp,
        fired: BTreeSet<Timestamp>,
    },
}

/// C9. The story of a committed `say` has the timer that Driftmere's rules set, so stories that omit timers are noticed.
pub fn c9_timers_are_logged(transaction: &Transaction, verdict: &mut Verdict) {
    let Some(delay) = transaction.game.and_then(|game| game.fade_delay_micros(&transaction.story.cause))
    else {
        return;
    };
    let is_it = |(row, request): &(RowId, TimerRequest)| {
        transaction.txn.changes.iter().any(|change| change.row() == *row)
            && matches!(request, TimerRequest::Set { handler, delay_micros } if handler == "fade" && delay_micros.abs_diff(delay) <= 1)
    };
    if !transaction.story.timers.iter().any(is_it) {
        verdict.add(transaction.breaks(Promise::C9, format!("a line of chat lacks its timer of {delay} µs")));
    }
}
