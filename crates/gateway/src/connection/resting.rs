//! Lets a parked connection skip the turns that would find nothing.
//!
//! Where players are few or idle, most turns are such, and each would cost a cut and a window. A connection *rests* until
//! a change comes that it may see, or it is owed anything else. Its heartbeat ends any rest.
//!
//! A group skips a turn only if all its members rest, so that they stay at the same positions and its windows stay short.
//! See journal/ordinary-play.md.

use super::Parked;
use super::frames::PASSED_AFTER;
use crate::context::Context;
use crate::feeds::Feeds;
use zonedb_model::Moment;
use zonedb_views::Mirrors;
use zonedb_views::stream::group::Unpassed;

#[derive(Clone, Copy, Default)]
pub struct Rest {
    /// It has a turn then at the latest.
    until: Moment,
    /// The version of the feeds at which nothing concerned it, or zero if it has had a turn since.
    checked: u64,
    /// When it last skipped a turn. Nothing that it can see has waited since before then.
    pub skipped_at: Moment,
}

impl Rest {
    /// Call it after each turn in a group.
    #[inline]
    pub fn begin(&mut self) {
        (self.until, self.checked) = (Moment(u64::MAX), 0);
    }
}

impl Parked {
    /// Whether a turn now would give its client nothing, and would ask for nothing.
    #[inline]
    pub fn may_skip_turn(&mut self, cx: &mut Context, feeds: &mut Feeds) -> bool {
        cx.now < self.rest.until
            && !(self.has_answers || self.standing.is_postponed || self.rhythm.is_beat_due(cx.now))
            && self.member.awaits_only_changes()
            && !self.is_due_for_visit(cx, false)
            && self.is_unconcerned(cx, feeds)
    }

    /// Looks at the mirrors that have changed since the last look.
    #[inline]
    fn is_unconcerned(&mut self, cx: &mut Context, feeds: &mut Feeds) -> bool {
        for (place, shard) in self.member.shards_from_home() {
            let summary = feeds.summary(shard);
            if summary.was_troubled {
                return false;
            } else if summary.version <= self.rest.checked {
                continue;
            }
            feeds.catch_up(cx, shard);
            match feeds.mirror(shard).map(|mirror| self.member.unpassed(place, mirror, &feeds.work)) {
                Some(Unpassed::Nothing) => {}
                Some(Unpassed::Unseen(since)) => self.rest.until = self.rest.until.min(since + PASSED_AFTER),
                Some(Unpassed::Other) | None => return false,
            }
        }
        self.rest.checked = feeds.version;
        cx.now < self.rest.until
    }
}
