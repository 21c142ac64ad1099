//! Holds the token that a stream began with against the mirrors.
//!
//! An authentic seal shows that some gateway saw what the token says. But a world that has been put back to an earlier
//! copy of its folders keeps its history's id and its secret, and then fills the same positions with other transactions.
//! Until it has, only a shard's writer can tell a position that is ahead of its log from one that is ahead of a mirror.

use super::cut::Cut;
use super::follow::{Anchor, Whereabouts, find_all, point_of};
use super::{Stream, Wait};
use crate::Mirrors;
use crate::work::Step;
use zonedb_model::{Cells, Frontier, Position, ShardId, Stamp, rare};
use zonedb_protocol::Reset;

/// A stamp in the units of a horizon, which are about a second.
fn coarse(stamp: Stamp) -> u32 {
    (stamp.0 >> 20).try_into().unwrap_or(u32::MAX)
}

/// A question to a shard's writer about where its log ends.
pub struct Doubt {
    /// The furthest that the client claimed to have seen when it was asked.
    seen: Position,
    /// The latest answer that the client has had from that shard since.
    answered: Position,
}

impl Doubt {
    pub fn note_answer(&mut self, position: Position) {
        self.answered = self.answered.max(position);
    }
}

impl Stream {
    /// Whether to ask a shard's writer for its head, because the client has seen beyond the mirror's. Once is enough,
    /// since only what a client comes with can be false.
    pub fn begin_doubt(&mut self, shard: ShardId, mirrored: Position) -> bool {
        let seen = [&self.frontier, &self.floors, &self.answered].map(|it| it.get(shard));
        let seen = seen.into_iter().flatten().max().filter(|seen| *seen > mirrored);
        let Some(seen) = seen.filter(|_| !self.doubts.contains_key(&shard)) else { return false };
        self.doubts.insert(shard, Doubt { seen, answered: Position(0) });
        true
    }

    /// The question got no answer, and may be asked again.
    pub fn forget_doubt(&mut self, shard: ShardId) {
        self.doubts.remove(&shard);
    }

    /// Takes the writer's answer, and returns whether that changes anything. A token that is ahead of the log is
    /// disowned. Only then are the floors and answers that came with it given up too, since no other client may go back (S1).
    pub fn end_doubt(&mut self, shard: ShardId, head: Position) -> bool {
        let Some(&Doubt { seen, answered }) = self.doubts.get(&shard) else { return false };
        let is_false = |it: Position| it > head && it <= seen;
        if self.frontier.get(shard).is_some_and(is_false) {
            self.disown_token();
        }
        if !self.is_disowned {
            return false;
        }
        for claims in [&mut self.floors, &mut self.answered] {
            if claims.get(shard).is_some_and(is_false) {
                claims.set(shard, head.max(answered));
            }
        }
        self.discard_work();
        true
    }

    /// It goes by the mirrors' heads, since the frontier may be at a blank, whose stamp is not known.
    pub(super) fn raise_horizon(&mut self, mirrors: &dyn Mirrors) {
        let mirrors = self.frontier.shards().filter_map(|shard| mirrors.mirror(shard));
        let stamps = mirrors.map(|mirror| coarse(mirror.history.stamp_at(mirror.head())));
        self.horizon = stamps.fold(self.horizon, u32::max);
    }

    /// Fails with `Wait::FalseToken` if the logs disagree with the token.
    #[inline]
    pub(super) fn verify_token(&mut self, start: &Frontier, mirrors: &dyn Mirrors) -> Result<(), Wait> {
        if !self.is_unverified {
            return Ok(());
        }
        self.check_mirrors(start, mirrors)?;
        let wants: Vec<_> = self.wants(start, mirrors.grid()).collect();
        mirrors.work().add(Step::Lookup, wants.len() + self.anchors.len());
        if !wants.iter().all(|want| mirrors.has(want)) {
            return Err(Wait::Mirrors(wants));
        }
        let is_late =
            |(shard, position): &(_, _)| mirrors.mirror(*shard).is_some_and(|it| it.head() < *position);
        if let Some((shard, _)) = start.iter().find(is_late) {
            return Err(Wait::Progress(shard));
        }
        let start = Cut::exactly(mirrors, start).expect("every mirror can be read there");
        if !self.agrees_with(&start) {
            return Err(Wait::FalseToken);
        }
        self.is_unverified = false;
        Ok(())
    }

    fn agrees_with(&self, start: &Cut) -> bool {
        let place = |anchor: &Anchor| match anchor.whereabouts {
            Whereabouts::Gone(shard) => (anchor.row, Whereabouts::Held(shard)),
            at => (anchor.row, at),
        };
        let values = find_all(self.anchors.iter().map(place), start);
        let is_as_sealed = |anchor: &Anchor| match (anchor.whereabouts, values.get(&anchor.row)) {
            (Whereabouts::Gone(_), cells) => cells.is_none(),
            (_, cells) => cells.is_some_and(|cells| point_of(Some(cells)) == anchor.point),
        };
        let read = |row| -> Result<Option<&Cells>, ()> {
            self.anchors.binary_search_by_key(&row, |anchor| anchor.row).map_err(|_| ())?;
            Ok(values.get(&row).copied())
        };
        let mut references =
            self.bindings().filter_map(|(it, binding)| it.reference.as_deref().zip(binding.named.as_deref()));
        start.iter().all(|(mirror, position)| coarse(mirror.history.stamp_at(position)) <= self.horizon)
            && self.anchors.iter().all(is_as_sealed)
            && references.all(|(reference, named)| reference.resolve(read).is_ok_and(|found| found == *named))
    }

    /// After `Wait::FalseToken`. The token's positions mean nothing here, so the snapshot need not pass them.
    pub fn disown_token(&mut self) {
        rare!("gateway: a token is of transactions that the logs lack");
        (self.frontier, self.horizon) = (Frontier::default(), 0);
        self.is_disowned = true;
        self.reset(Reset::BadToken);
    }
}
