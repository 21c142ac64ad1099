//! How far back a backup reaches.

use std::time::Duration;
use zonedb_format::backup::Gap;
use zonedb_format::backup::objects::Catalog;
use zonedb_model::Timestamp;

/// About when the oldest point was that a backup had. The time in its gaps is not part of what it covered.
pub(crate) fn oldest_kept(catalog: &Catalog, keep: Duration) -> Option<Timestamp> {
    let newest = catalog.newest?;
    let past_gap =
        |oldest, gap: &Gap| if gap.to >= oldest { back(oldest, gap.to - gap.from) } else { oldest };
    Some(catalog.gaps.iter().rev().fold(back(newest.time, newest.covered.min(keep)), past_gap))
}

pub(crate) fn back(time: Timestamp, by: Duration) -> Timestamp {
    Timestamp(time.0.saturating_sub(by.as_micros().try_into().unwrap_or(u64::MAX)))
}
