//! How long a stream has gone without its news, and what it waits for. This only describes, for the log.

use super::{Connection, Parked};
use crate::feeds::Feeds;
use crate::scheduler::Standing;
use std::time::Duration;
use zonedb_model::{Moment, Position, ShardId};
use zonedb_views::Mirrors;

impl Connection {
    /// The longest of its waits: for any turn, for a shard, and for a transaction that its mirrors have.
    pub fn wait(&self, now: Moment, feeds: &Feeds) -> Duration {
        let for_shard = self.pace.waiting.map_or(Duration::ZERO, |(_, since, _)| now - since);
        for_shard.max(now - waits_since(self.pace.rhythm.beat, self.stream.frontier().iter(), feeds))
    }

    pub fn describe_wait(&self, now: Moment, feeds: &Feeds) -> String {
        format!(
            "{} state={:?} is_starting={} awaited_shard={:?} unclosed={:?}",
            describe(&self.standing, now - self.pace.rhythm.beat, self.stream.frontier().iter(), feeds),
            self.state,
            self.stream.is_starting(),
            self.pace.waiting.map(|(shard, since, _)| (shard, now - since)),
            self.pace.unclosed,
        )
    }
}

impl Parked {
    /// See [`Connection::wait`].
    pub fn wait(&self, now: Moment, feeds: &Feeds) -> Duration {
        now - waits_since(self.rhythm.beat, self.member.positions(), feeds)
    }

    pub fn describe_wait(&self, now: Moment, feeds: &Feeds) -> String {
        format!(
            "{} state=parked",
            describe(&self.standing, now - self.rhythm.beat, self.member.positions(), feeds)
        )
    }
}

/// A stalled stream still has heartbeats, so its last `beat` does not show its wait.
fn waits_since(beat: Moment, positions: impl Iterator<Item = (ShardId, Position)>, feeds: &Feeds) -> Moment {
    positions
        .filter_map(|(shard, at)| feeds.mirror(shard)?.history.mirrored_after(at))
        .fold(beat, Moment::min)
}

fn describe(
    standing: &Standing,
    since_beat: Duration,
    positions: impl Iterator<Item = (ShardId, Position)>,
    feeds: &Feeds,
) -> String {
    let Standing { identity, zone, is_heavy, is_queued, is_postponed, .. } = standing;
    let positions = positions.map(|(shard, at)| match feeds.mirror(shard) {
        Some(mirror) => format!("{shard}@{at}/{}", mirror.head()),
        None => format!("{shard}@{at}/unmirrored"),
    });
    format!(
        "client={identity} zone={zone:?} at/head=[{}] since_beat={since_beat:?} is_heavy={is_heavy} \
         is_queued={is_queued} is_postponed={is_postponed}",
        Vec::from_iter(positions).join(" ")
    )
}
