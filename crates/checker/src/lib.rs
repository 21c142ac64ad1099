//! Holds what clients saw against the shards' logs, promise by promise.
//!
//! A [`Record`] is the committed logs and a [`Transcript`] of each client's messages. [`check`] replays
//! the logs into a [`History`], audits that against itself and the game's rules, and then follows each
//! client through it, working out by brute force what every frame had to hold.
//!
//! This crate shares no query or frontier code with the gateway, and must never depend on it. It was
//! written from `docs/guarantees.md`. It does not believe the needs that the logs state: it works them
//! out from the moves. It does no I/O but to save and load records.

mod deliveries;
mod history;
mod record;
mod transcript;
mod verdict;

pub use deliveries::{Deed, Delivery, Owed};
pub use history::History;
pub use record::{Outage, Picture, Record, Rules, Setting, ShardLog};
pub use transcript::{Detail, Event, Transcript};
pub use verdict::{Counts, Promise, Verdict, Violation};

/// Checks a whole record, on all cores.
pub fn check(record: &Record) -> Verdict {
    let history = History::new(&record.setting, &record.logs);
    history.check(&record.clients).conclude()
}
