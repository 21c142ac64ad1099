//! What can go wrong with a backup, in sentences that say what to do.

use std::time::{Duration, UNIX_EPOCH};
use zonedb_format::backup::objects::DIVERGED;
use zonedb_model::{TimelineId, Timestamp};

/// The result of an operation on a backup.
pub type Result<T> = std::result::Result<T, Error>;

/// Why an operation on a backup failed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// The store did not answer, or refused. Trying again may help.
    #[error("the store failed: {0}")]
    Store(String),
    /// Another agent has stored the segment that this one was about to.
    #[error("another agent is writing to this backup")]
    Superseded,
    /// The backup as a whole cannot be used for this purpose.
    #[error("{0}")]
    Unusable(String),
    /// No timeline follows all the others. This lists them.
    #[error(
        "the backup's history forks, as when a copy of the world has been backed up there too. Read one timeline with \
         --timeline, or delete the folders of those that are not wanted. It has:{0}"
    )]
    Forked(String),
    /// What was asked for cannot be restored.
    #[error("{why}. {}", advice(*newest, *earlier))]
    Refused {
        /// What is wrong.
        why: String,
        /// The newest moment that can be restored.
        newest: Option<Timestamp>,
        /// The newest one that is before the moment which was asked for.
        earlier: Option<Timestamp>,
    },
}

const FULL: &str = "it is full: ";

impl Error {
    /// The error of a store which says that it has no room. No other failure shows that deleting would help.
    pub fn full(why: &str) -> Self {
        Self::Store(format!("{FULL}{why}"))
    }

    /// Whether the store has said that it has no room.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Store(why) if why.starts_with(FULL))
    }

    /// The error of an agent whose world has lost transactions within this timeline.
    pub(crate) fn diverged(timeline: TimelineId, why: &str) -> Self {
        Self::Unusable(format!(
            "the world differs from its backup, because {why}. The backup is kept as it is. Restore the world from it, or \
             back the world up to an empty folder or prefix. If only a clone of the world's machines differed, delete the \
             backup's `{timeline}/{DIVERGED}`"
        ))
    }
}

fn advice(newest: Option<Timestamp>, earlier: Option<Timestamp>) -> String {
    let Some(newest) = newest else { return "No moment can be restored".into() };
    let earlier = earlier.filter(|earlier| *earlier != newest);
    let earlier =
        earlier.map(|it| format!(". Before the moment that was asked for, it is {}", show_time(it)));
    format!("The newest moment that can be restored is {}{}", show_time(newest), earlier.unwrap_or_default())
}

/// A time in RFC 3339 form, to the millisecond. Restore points are at whole milliseconds.
pub fn show_time(time: Timestamp) -> String {
    /// The last microsecond of the year 9999.
    const LATEST: u64 = 253_402_300_799_999_999;
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(time.0.min(LATEST))).to_string()
}
