//! How long a stream has gone without its news, and what it waits for. This only describes, for the log.

use super::{Connection, Parked};
use crate::feeds::Feeds;
use crate::scheduler::Standing;
use std::time::Duration;
use zonedb_model::Moment;
use zonedb_views::Mirrors;

impl Connection {
    /// The longest of its waits: for any turn, for a shard, and for a transaction that its mirrors have.
    pub fn wait(&self, now: Moment, feeds: &Feeds) -> Duration {
        let frontier = self.stream.frontier().iter();
        let unsent = frontier.filter_map(|(shard, at)| feeds.mirror(shard)?.history.mirrored_after(at));
        now - unsent
            .chain(self.pace.waiting.map(|(_, since, _)| since))
            .fold(self.pace.rhythm.beat, Moment::min)
    }

    pub fn describe_wait(&self, now: Moment, feeds: &Feeds) -> String {
        let positions = self.stream.frontier().iter().map(|(shard, at)| match feeds.mirror(shard) {
            Some(mirror) => format!("{shard}@{at}/{}", mirror.head()),
            None => format!("{shard}@{at}/unmirrored"),
        });
        format!(
            "{} state={:?} is_starting={} awaited_shard={:?} unclosed={:?} frontier/heads={:?}",
            describe(&self.standing, now - self.pace.rhythm.beat),
            self.state,
            self.stream.is_starting(),
            self.pace.waiting.map(|(shard, since, _)| (shard, now - since)),
            self.pace.unclosed,
            Vec::from_iter(positions),
        )
    }
}

impl Parked {
    /// The time since its last frame or heartbeat.
    pub fn wait(&self, now: Moment) -> Duration {
        now - self.rhythm.beat
    }

    pub fn describe_wait(&self, now: Moment) -> String {
        format!("{} state=parked", describe(&self.standing, self.wait(now)))
    }
}

fn describe(standing: &Standing, since_turn: Duration) -> String {
    let Standing { identity, zone, is_heavy, is_queued, is_postponed, .. } = standing;
    format!(
        "client={identity} zone={zone:?} since_turn={since_turn:?} is_heavy={is_heavy} is_queued={is_queued} \
         is_postponed={is_postponed}"
    )
}
