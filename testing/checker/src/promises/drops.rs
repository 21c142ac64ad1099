//! Whether a frame had cause to drop a redefined result, by "Resets" in `docs/protocol.md`.
//!
//! A record does not show what a gateway has heard. So each cause counts unless the record rules it out.

use crate::stream::Step;
use crate::truth::Timeline;
use std::time::Duration;
use zonedb_model::{Moment, Position, Stamp};
use zonedb_protocol::{At, SubscriptionId};

/// How long the other queries wait before a result is dropped for them.
const DROPPED_AFTER: Duration = Duration::from_secs(3);
/// The changes that one frame of a guest holds. Other clients' frames hold more.
const FRAME_BYTES: usize = 16 << 20;
/// The rows that columns may come to name within such a frame.
const FRAME_NAMES: usize = 256;
/// The most that a change takes beyond its row's cells.
const CHANGE_BYTES: usize = 64;

pub fn had_cause(step: &Step, id: SubscriptionId) -> bool {
    has_waited(step)
        || may_leave_a_stopped_zone(step)
        || may_need_a_stopped_zone(step)
        || may_not_fit(step, id)
}

/// Whether the client was told of a stall since its last frame, or the stream has stood still for long enough.
fn has_waited(step: &Step) -> bool {
    let stream = step.stream;
    let commits =
        stream.frontier.iter().filter_map(|(shard, position)| earliest_commit(step, At { shard, position }));
    // A slow link can deliver frames together, so only the logs and the hello say when the wait can have begun.
    let since = commits.fold(stream.connected_at, Moment::max);
    let was_told = stream.stalls.windows(2).any(|pair| !pair[0].1.is_empty() && since < pair[1].0);
    stream.stalled_since.is_some() || was_told || since + DROPPED_AFTER <= step.now
}

fn earliest_commit(step: &Step, at: At) -> Option<Moment> {
    let history = step.stream.history;
    let commits = &history.timeline(at.shard)?.log.commit_times;
    if commits.is_empty() {
        let zero = history.setting.epoch + history.setting.clock_error;
        return Some(Moment(history.time(at)?.0.saturating_sub(zero.0)));
    }
    commits[..commits.partition_point(|(last, _)| *last <= at.position)].last().map(|(_, moment)| *moment)
}

/// A resumed stream leaves a stopped zone before it tells of a stall, in a frame that can have no section.
fn may_leave_a_stopped_zone(step: &Step) -> bool {
    !step.frame.left.is_empty() && step.frame.sections.is_empty()
}

/// A snapshot that needs a stopped zone beyond the frontier is held back before any stall is told.
fn may_need_a_stopped_zone(step: &Step) -> bool {
    let setting = &step.stream.history.setting;
    let zones = step.stream.frontier.shards().filter(|shard| *shard != setting.grid.shared_shard());
    let may_have_faults = setting
        .patience
        .is_none_or(|patience| setting.outages.iter().any(|outage| outage.from <= step.now + patience));
    may_have_faults && zones.count() < setting.grid.zone_count()
}

/// Whether the other results may have missed more than a frame holds. Rows may also enter them without changing.
fn may_not_fit(step: &Step, id: SubscriptionId) -> bool {
    let (stream, history) = (step.stream, step.stream.history);
    let others = stream.watches.iter().filter(|(other, _)| **other != id);
    let lenses = Vec::from_iter(others.flat_map(|(_, (watch, _))| watch.lenses()));
    let stamp = history.edges_of(&stream.frontier).0.map_or(Stamp(0), |at| history.stamp(at));
    let latest = history.setting.wall(step.now) + history.setting.clock_error;
    let missed = |timeline: &Timeline| -> (Position, Position) {
        let had = stream.frontier.get(timeline.shard).unwrap_or_else(|| timeline.position_by_stamp(stamp));
        (had, timeline.position_at(latest))
    };
    let (mut bytes, mut changes) = (0, 0);
    for timeline in history.timelines() {
        let (had, head) = missed(timeline);
        for version in timeline.versions.iter().filter(|it| had < it.until && it.from <= head) {
            bytes += version.cells.view().bytes().len() + CHANGE_BYTES;
            changes += usize::from(had < version.from);
        }
    }
    let aimed = lenses.iter().filter(|lens| lens.reads_a_column()).count();
    !history.is_whole() || bytes * lenses.len() > FRAME_BYTES || changes * aimed > FRAME_NAMES
}
