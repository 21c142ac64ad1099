//! Storing the other shards' play while some shard has no writer.
//!
//! No moment can be completed then, since nobody knows what that shard has committed. The newest one that is in doubt is
//! stored as a [`PartialPoint`] instead, with that shard as far as any of its replicas has given its log.
//!
//! A timeline that begins during the outage has no base. Its partial points name none, and rest on the earlier timelines,
//! whose logs it has taken up.

use super::{Agent, Confirmed};
use zonedb_format::backup::objects::{Limit, PartialPoint, Point};
use zonedb_model::{Position, ShardId, Stamp, rare};

/// A cut takes from a stopped shard's log whatever the other shards depend on.
const NO_LIMIT: Limit = Limit { position: Position(u64::MAX), stamp: Stamp(u64::MAX) };

impl Agent {
    fn is_in_gap(&self) -> bool {
        self.now - self.last_point > self.settings.gap_min()
    }

    /// Whether a partial point is due that rests on earlier timelines. A snapshot may begin a log after a hole.
    pub(super) fn can_do_without_base(&self) -> bool {
        let has_begun = self.new_base.is_some() || !self.catalog.bases.is_empty();
        self.predecessor.is_some() && self.catalog.newest.is_none() && !has_begun && self.is_in_gap()
    }

    /// Stores the newest moment in doubt whose logs and games have been copied, once the wait has become a gap.
    pub(super) fn seal_partial_point(&mut self) {
        if self.catalog.newest.or(self.predecessor).is_none() || !self.is_in_gap() {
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
            let earlier = self.sources.get(index)?.earlier_tip.filter(|_| is_stopped);
            let copied = self.catalog.tips.get(index)?.or(earlier)?.position;
            let end = moment.ends.get(index).map_or(Position(0), |end| end.position.min(copied));
            positions.push(earlier.map_or(end, |_| copied));
            if is_stopped {
                *limit = NO_LIMIT;
                stopped.push(ShardId(index as u16));
            } else if copied < limit.position {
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
