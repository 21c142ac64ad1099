//! Tells whether a member's turn would find nothing.
//!
//! The answer only decides when the member has its next turn, so no frame can be wrong for it.

use super::Member;
use crate::mirror::{Mirror, PLANE};
use crate::work::{Step, Work};
use zonedb_model::{Moment, Rect, ShardId};

/// Beyond so many transactions a turn is cheaper than looking through them again and again.
const UNPASSED_MAX: u64 = 128;

/// What a mirror has beyond a member's position.
pub enum Unpassed {
    /// Nothing but closings.
    Nothing,
    /// Only transactions that its client cannot see. The first was mirrored then.
    Unseen(Moment),
    /// Anything else.
    Other,
}

impl Member {
    /// Whether only a change in its mirrors can give it a frame.
    #[inline]
    pub fn awaits_only_changes(&self) -> bool {
        !self.is_answered_ahead
    }

    /// Its shards with their places, beginning with its centre's, which is the likeliest to have something for it.
    #[inline]
    pub fn shards_from_home(&self) -> impl Iterator<Item = (usize, ShardId)> {
        let home = usize::from(self.home);
        (home..self.shards.len()).chain(0..home).map(|place| (place, self.shards[place]))
    }

    /// Takes the place of one of its [shards](Self::positions), with that shard's mirror.
    #[inline]
    pub fn unpassed(&self, place: usize, mirror: &Mirror, work: &Work) -> Unpassed {
        let (history, head, grid) = (&mirror.history, mirror.head(), &self.shape.grid);
        let (position, others) = (self.at[place], self.others.as_deref());
        if history.is_at_rest(position) {
            return Unpassed::Nothing;
        }
        if !(history.oldest()..head).contains(&position)
            || head.0 - position.0 > UNPASSED_MAX
            || mirror.shard == grid.shared_shard()
            || others.is_some_and(|it| it.follows_a_change(&self.shape, place, (mirror, position), work))
        {
            return Unpassed::Other;
        }
        // It needs no room for a step, which would begin at its centre.
        let area = Rect::around(self.centre, self.span.min(self.shape.radius));
        let area = area.within(if self.room.is_some() { PLANE } else { grid.world() });
        let (watch, mut is_watched) = (self.watch(area), false);
        let numbers = history.numbers(position, head);
        work.add(Step::Change, 1);
        work.add(Step::Point, 2 * numbers.len());
        history.visit_watched(numbers, &watch, |_, _, _| is_watched = true);
        match history.first_real_after(position) {
            Some((_, mirrored)) if !is_watched => Unpassed::Unseen(mirrored),
            _ => Unpassed::Other,
        }
    }
}
