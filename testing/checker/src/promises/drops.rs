//! Whether a frame had cause to drop a redefined result, by "Resets" in `docs/protocol.md`.
//!
//! It must have held up another subscription, and either a stall was told or the missed changes may not have fitted.

use crate::stream::Step;
use zonedb_protocol::SubscriptionId;

/// The changes that one frame of a guest holds. Other clients' frames hold more.
const FRAME_BYTES: usize = 16 << 20;
/// The rows that columns may come to name within such a frame.
const FRAME_NAMES: usize = 256;
/// The most that a change takes beyond its row's cells.
const CHANGE_BYTES: usize = 64;

pub fn had_cause(step: &Step, id: SubscriptionId) -> bool {
    has_others(step, id) && (step.stream.has_stalled_since_frame || may_not_fit(step, id))
}

/// Whether the connection has had another subscription since its last frame.
fn has_others(step: &Step, id: SubscriptionId) -> bool {
    let stream = step.stream;
    stream.has_failure_since_frame
        || stream.watches.keys().chain(stream.asked.keys()).chain(&step.frame.ended).any(|other| *other != id)
}

/// Whether the other results may have missed more than a frame holds. Rows may also enter them without changing.
fn may_not_fit(step: &Step, id: SubscriptionId) -> bool {
    let (stream, history) = (step.stream, step.stream.history);
    let others = stream.watches.iter().filter(|(other, _)| **other != id);
    let lenses = Vec::from_iter(others.flat_map(|(_, (watch, _))| watch.lenses()));
    let (mut bytes, mut changes) = (0, 0);
    for timeline in history.timelines() {
        let (had, head) = stream.missed(timeline, step.now);
        for version in timeline.versions.iter().filter(|it| had < it.until && it.from <= head) {
            bytes += version.cells.view().bytes().len() + CHANGE_BYTES;
            changes += usize::from(had < version.from);
        }
    }
    let aimed = lenses.iter().filter(|lens| lens.reads_a_column()).count();
    !history.is_whole() || bytes * lenses.len() > FRAME_BYTES || changes * aimed > FRAME_NAMES
}
