//! Whose a row is, and how many bytes it counts as in the limits.

use crate::limits::{OWNED_ROW_BYTES_MIN, OWNED_ROW_OVERHEAD_BYTES};
use serde::Serialize;
use zonedb_format::shard::timers::Timer;
use zonedb_model::{Cells, Place, RowId};

/// The most that the log takes for the ids, lengths and positions of one change, one timer or one message, in bytes.
pub const FRAMING_BYTES: usize = 96;

pub fn owner_of(cells: &Cells) -> Option<RowId> {
    if let Place::With(owner) = cells.place() { Some(owner) } else { None }
}

/// What a row that is owned counts as in its owner's total, in bytes.
pub fn owned_bytes(cells: &Cells, timers: &[Timer]) -> usize {
    (OWNED_ROW_OVERHEAD_BYTES + length(cells)).max(OWNED_ROW_BYTES_MIN) + timer_bytes(timers)
}

pub fn timer_bytes(timers: &[Timer]) -> usize {
    timers.iter().map(|timer| FRAMING_BYTES + timer.handler.len() + length(&timer.args)).sum()
}

pub fn length(cells: &Cells) -> usize {
    cells.view().bytes().len()
}

pub fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("our own types can be measured")
}
