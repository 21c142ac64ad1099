//! Holds what clients saw against the shards' logs, promise by promise.
//!
//! A [`Record`] is the committed logs and a [`Transcript`] of each client's messages. [`check`] replays
//! the logs into a [`History`], audits that against itself and the game's rules, and then follows each
//! client through it, working out from the true state what every frame had to hold.
//!
//! | Module | Subject |
//! |---|---|
//! | `truth` | every version of every row, the true state at a frontier, and what a query matches |
//! | `stream`, `calls` | one client's transcript, read as steps between frontiers and as calls |
//! | `promises` | a function for each promise, named after it |
//! | `driftmere`, `ledger` | the game's rules, and the sums that must come out across shards |
//!
//! This crate shares no query or frontier code with the gateway, and must never depend on it. It was
//! written from `docs/guarantees.md`. It does not believe the dependencies that the logs state: it works them
//! out from the moves. It does no I/O but to save and load records.

mod calls;
mod deliveries;
mod driftmere;
mod ledger;
mod promises;
mod record;
mod stream;
mod transcript;
mod truth;
mod unmigrated;
mod verdict;

pub use deliveries::{Deed, Deeds, Delivery, Owed};
pub use driftmere::{with_loud_chat, with_patrols, with_rooms};
pub use ledger::Stock;
pub use promises::TIMER_GRACE;
pub use record::{FeedSnapshot, Outage, Record, Rules, Setting, ShardLog};
pub use transcript::{Detail, Event, Transcript};
pub use truth::History;
pub use verdict::{Counts, Promise, Verdict, Violation};

/// Checks a whole record, on all cores.
pub fn check(record: &Record) -> Verdict {
    let history = History::new(&record.setting, &record.logs);
    history.check(&record.clients).conclude()
}
