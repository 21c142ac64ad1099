//! Storing the other shards' play while some shard has no writer.
//!
//! No moment can be completed then, since nobody knows what that shard has committed. The newest one that is in doubt is
//! stored as a [`PartialPoint`] instead, with that shard as far as any of its replicas has given its log.
//!
//! No base can be completed meanwhile, so a restore replays the logs from that of the last whole moment, which may be in an earlier
//! timeline. The nodes may have trimmed some of those logs. So a timeline without a base first stores a snapshot of every shard
//! that runs, from which a restore can go on.

use super::{Agent, Confirmed};
use std::collections::BTreeSet;
use zonedb_format::backup::objects::{Limit, PartialPoint, Point};
use zonedb_model::{Position, ShardId, Stamp, rare};

/// A cut takes from a stopped shard's log whatever the other shards depend on.
const NO_LIMIT: Limit = Limit { position: Position(u64::MAX), stamp: Stamp(u64::MAX) };

impl Agent {
    fn is_in_gap(&self) -> bool {
        self.now - self.last_point > self.settings.gap_min()
    }

    /// Whether this timeline has neither a base nor a moment, and an earlier one has.
    fn rests_on_predecessor(&self) -> bool {
        self.predecessor.is_some() && self.catalog.newest.is_none() && self.catalog.bases.is_empty()
    }

    /// Begins a first base although some shard has no writer.
    pub(super) fn consider_base_for_partial_points(&mut self) {
        if self.rests_on_predecessor() && self.sources.iter().any(|source| source.had_writer) {
            self.consider_base();
        }
    }

    /// The shards that the first base still lacks, if partial points can do without them.
    pub(super) fn shards_without_snapshot(&self) -> Option<BTreeSet<usize>> {
        Some(self.new_base.as_ref().filter(|_| self.rests_on_predecessor())?.unstored.clone())
    }

    /// Stores the newest moment in doubt whose logs and games have been copied, once the wait has become a gap.
    pub(super) fn seal_partial_point(&mut self) {
        if !self.is_in_gap() {
            return;
        }
        let mut unstored = self.doubtful.iter().rev().take_while(|it| it.ended > self.last_partial);
        let Some((ended, partial)) = unstored.find_map(|it| Some((it.ended, self.partial_point(it)?))) else {
            return;
        };
        rare!("backup: a partial moment was stored");
        self.last_partial = ended;
        self.seal_with(None, Some(partial));
    }

    fn partial_point(&self, moment: &Confirmed) -> Option<PartialPoint> {
        let (mut positions, mut limits, mut stopped) = (Vec::new(), moment.limits.clone(), Vec::new());
        for (index, limit) in limits.iter_mut().enumerate() {
            let is_stopped = moment.doubts.contains(&index);
            let end = moment.ends.get(index).map_or(Position(0), |end| end.position);
            let copied = self.catalog.tips.get(index)?.map(|tip| tip.position);
            // If this agent has none of a stopped shard's log, then all that is stored of it is older than the moment.
            positions.push(copied.map_or(NO_LIMIT.position, |copied| copied.min(end)));
            if is_stopped {
                *limit = NO_LIMIT;
                stopped.push(ShardId(index as u16));
            } else if copied? < limit.position {
                return None;
            }
        }
        let versions = [moment.game_version, moment.later_game_version.max(moment.game_version)];
        if stopped.is_empty() || stopped.len() == limits.len() || versions[1] > versions[0] + 1 {
            return None;
        }
        let games = [self.games.stored(versions[0])?, self.games.stored(versions[1])?];
        let (time, bases) = (moment.time, moment.bases.clone());
        let point = Point { time, surveyed_in: moment.segment, positions, bases, games };
        let issuers = moment.issuers.stricter(self.map.issuers);
        Some(PartialPoint { segment: self.next_segment, point, limits, stopped, issuers })
    }
}
