//! Picks where a frame ends: at one logical timestamp, in all that the mirrors have heard.

use super::Wait;
use super::follow::point_of;
use crate::Mirrors;
use crate::mirror::{Clue, Event, History, Mark, Mirror};
use crate::work::{Step, Work};
use smallvec::SmallVec;
use std::time::Duration;
use zonedb_format::FeedFilter;
use zonedb_format::log::Transit;
use zonedb_model::{Frontier, Point, Position, Rect, RowId, ShardId, Stamp, TableId};

/// Among this many shards, checking every pair is quicker than finding out which pairs need it.
const FEW_SHARDS: usize = 4;
/// The work of one row's pass over 640,000 changes.
const LOOKAHEAD_MAX: Duration = Duration::from_micros(250);

/// A consistent frontier, with each shard's mirror at hand.
pub struct Cut<'a> {
    pub frontier: Frontier,
    /// In the frontier's order.
    mirrors: SmallVec<[&'a Mirror; 4]>,
    /// A shard whose lag kept another short of its head.
    pub held_by: Option<ShardId>,
    /// Counts the work of reading it.
    pub work: &'a Work,
}

impl<'a> Cut<'a> {
    /// The latest consistent frontier over the shards of `lowest`, which must all be mirrored, that ends at one timestamp.
    /// That is no later than `cap`, and earlier than any transaction whose dependencies have not been heard. But the frontier
    /// is nowhere below `lowest` and what that depends on.
    ///
    /// If the frame `guards_access`, those lower bounds take every shard along. Otherwise a client could forge a floor, and
    /// see a guild as it is now with the access that its column gave earlier (R7).
    ///
    /// `known` is a consistent frontier over some of those shards, no later than `lowest`. Only the dependencies that
    /// have arisen since then need checking, so the time is linear in the shards and in those dependencies.
    pub fn latest(
        all: &'a dyn Mirrors,
        known: &Frontier,
        lowest: &Frontier,
        cap: Option<Stamp>,
        guards_access: bool,
    ) -> Result<Self, Wait> {
        let (shards, work) = (lowest, all.work());
        let mut mirrors = SmallVec::<[_; 4]>::new();
        lowest.shards().for_each(|shard| mirrors.push(all.mirror(shard).expect("it is mirrored")));
        if cap.is_none()
            && let Some(frontier) = consistent_heads(&mirrors, known, lowest)
        {
            work.add(Step::Change, mirrors.len());
            return Ok(Self { frontier, mirrors, held_by: None, work });
        }
        let mut lowest: SmallVec<[Position; 4]> = mirrors
            .iter()
            .zip(lowest.iter())
            .map(|(mirror, (_, low))| low.max(mirror.history.oldest()))
            .collect();
        let given = lowest.clone();
        if cap.is_some() {
            raise_to_dependencies(&mirrors, known, &mut lowest, work);
        }
        if let Some((late, _)) = mirrors.iter().zip(&lowest).find(|(mirror, low)| mirror.head() < **low) {
            return Err(Wait::Progress(late.shard));
        }
        // A position that was given may be a blank, and so later than it seems. One that is needed is no later than what needs it.
        let least_stamp = |lowest: &[Position]| {
            let raised = (0..mirrors.len())
                .filter(|x| guards_access && known.get(mirrors[*x].shard) != Some(lowest[*x]));
            let stamp = |x: usize| {
                let (mirror, needed) = (mirrors[x], mirrors[x].history.stamp_at(lowest[x]));
                let is_doubtful =
                    mirror.feed_filter != FeedFilter::ALL && known.get(mirror.shard) != Some(given[x]);
                if is_doubtful { needed.max(mirror.history.highest_stamp_at(given[x])) } else { needed }
            };
            raised.map(stamp).max().unwrap_or_default()
        };
        let cap = cap.map(|cap| cap.max(least_stamp(&lowest)));
        let end_by = |mirror: &Mirror, low, stamp: Option<Stamp>| {
            stamp.map_or(mirror.head(), |stamp| mirror.history.position_by_stamp(stamp).max(low))
        };
        let mut ends: SmallVec<[_; 4]> =
            mirrors.iter().zip(&lowest).map(|(it, low)| end_by(it, *low, cap)).collect();

        let joined: SmallVec<[_; 4]> = shards.shards().filter(|shard| !known.contains(*shard)).collect();
        // Stepping one shard back can strand another, so go round until nothing moves.
        let (mut held_by, mut is_consistent, mut first_held) = (None, false, Stamp(u64::MAX));
        while !std::mem::replace(&mut is_consistent, true) {
            work.add(Step::Lookup, mirrors.len());
            for (x, mirror) in mirrors.iter().enumerate() {
                let mut satisfy = |other: ShardId| {
                    work.add(Step::Change, 1);
                    let Some((y, _)) = shards.index_of(other).filter(|(y, _)| *y != x) else { return Ok(()) };
                    let content = mirror.last_content_with(other, ends[y]);
                    if content < ends[x] {
                        let culprit = *held_by.get_or_insert(other);
                        if content < lowest[x] {
                            return Err(Wait::Progress(culprit));
                        }
                        (ends[x], is_consistent) = (content, false);
                        first_held = first_held.min(mirror.history.stamp_at(content.next()));
                    }
                    Ok(())
                };
                // Go through the shortest list that has every shard on which this one can be waiting.
                let since = known.get(mirror.shard).filter(|_| shards.len() > FEW_SHARDS);
                match since.map(|position| mirror.dependencies_raised_after(position)) {
                    Some(raised)
                        if raised.len() + joined.len() < shards.len().min(mirror.dependencies().len()) =>
                    {
                        raised.chain(joined.iter().copied()).try_for_each(&mut satisfy)?
                    }
                    _ if mirror.dependencies().len() < shards.len() => {
                        mirror.dependencies().try_for_each(&mut satisfy)?
                    }
                    _ => shards.shards().try_for_each(&mut satisfy)?,
                }
            }
        }
        if let Some(late) = held_by {
            raise_to_dependencies(&mirrors, known, &mut lowest, work);
            if least_stamp(&lowest) >= first_held {
                return Err(Wait::Progress(late));
            }
            for (x, mirror) in mirrors.iter().enumerate() {
                ends[x] = ends[x].min(end_by(mirror, lowest[x], Some(Stamp(first_held.0 - 1))));
            }
        }
        if cap.is_some() || held_by.is_some() {
            step_back_over_blanks(&mirrors, &lowest, &mut ends, work);
        }
        // The shared shard sorts last. It needs no other, and others need only its whole versions.
        if let Some(x) = mirrors.len().checked_sub(1)
            && mirrors[x].shard == all.grid().shared_shard()
        {
            ends[x] = mirrors[x].whole_near(ends[x], lowest[x]).ok_or(Wait::Progress(mirrors[x].shard))?;
        }
        let mut frontier = Frontier::default();
        mirrors.iter().zip(ends).for_each(|(mirror, end)| frontier.set(mirror.shard, end));
        Ok(Self { frontier, mirrors, held_by, work })
    }

    /// The cut at a frontier that is known to be consistent, if every mirror can be read there.
    pub fn exactly(all: &'a dyn Mirrors, frontier: &Frontier) -> Option<Self> {
        all.work().add(Step::Change, frontier.len());
        let readable = |(shard, position)| {
            all.mirror(shard).filter(|mirror| (mirror.history.oldest()..=mirror.head()).contains(&position))
        };
        let mirrors = frontier.iter().map(readable).collect::<Option<_>>()?;
        Some(Self { frontier: frontier.clone(), mirrors, held_by: None, work: all.work() })
    }

    /// The same cut, with the shard that held it back when it was chosen.
    pub fn held_back_by(self, held_by: Option<ShardId>) -> Self {
        Self { held_by, ..self }
    }

    /// The changes of one of its shards, from `after` to the cut, that may fit the clue.
    #[inline]
    pub fn marks(
        &self,
        shard: ShardId,
        after: Position,
        clue: Clue,
    ) -> impl Iterator<Item = (&'a Mark, &'a Event)> {
        let (mirror, upto) = self.at(shard);
        counted_marks(&mirror.history, after, upto, clue, self.work)
    }

    /// Whether any row of these tables may have changed in the shards of `start` since then.
    #[inline]
    pub fn has_changed(&self, tables: &[TableId], start: &Frontier) -> bool {
        !tables.is_empty()
            && self
                .since(start)
                .any(|(it, after, _)| after.is_some_and(|after| it.history.has_changed(tables, after)))
    }

    /// Each mirror with its position in `start`, if that has it, and in the cut. `start` has no other shards.
    #[inline(always)]
    pub fn since(&self, start: &Frontier) -> impl Iterator<Item = (&'a Mirror, Option<Position>, Position)> {
        let mut start = start.iter().peekable();
        self.iter()
            .map(move |(mirror, end)| (mirror, start.next_if(|it| it.0 == mirror.shard).map(|it| it.1), end))
    }

    #[inline]
    pub fn get(&self, shard: ShardId) -> Option<(&'a Mirror, Position)> {
        self.frontier.index_of(shard).map(|(index, position)| (self.mirrors[index], position))
    }

    /// For a shard that is known to be in the cut.
    #[inline]
    pub fn at(&self, shard: ShardId) -> (&'a Mirror, Position) {
        self.get(shard).expect("the shard is in the cut")
    }

    /// The same mirrors at an earlier frontier, which has no other shards.
    pub fn back_to(&self, frontier: &Frontier) -> Self {
        let mirrors = frontier.shards().map(|shard| self.at(shard).0).collect();
        Self { frontier: frontier.clone(), mirrors, held_by: None, work: self.work }
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&'a Mirror, Position)> {
        self.mirrors.iter().zip(self.frontier.iter()).map(|(mirror, (_, position))| (*mirror, position))
    }

    /// The rows on their way from `source` to a shard of the cut, and not there yet.
    pub fn transits_from(&self, source: ShardId) -> impl Iterator<Item = &'a Transit> {
        let (mirror, position) = self.at(source);
        mirror.transits_at(position, self.work).filter(move |transit| self.awaits(source, transit))
    }

    /// Those of them that have this owner, or that have none.
    pub fn transits_with(&self, source: ShardId, owner: Option<RowId>) -> impl Iterator<Item = &'a Transit> {
        let (mirror, position) = self.at(source);
        mirror.transits_with(position, owner, self.work).filter(move |transit| self.awaits(source, transit))
    }

    /// Visits those of them that have no owner, and whose points are wanted. No point outside `area` may be.
    pub fn search_transits(
        &self,
        source: ShardId,
        (area, wanted): (Rect, impl Fn(Point) -> bool),
        mut visit: impl FnMut(&'a Transit, Point),
    ) {
        let (mirror, position) = self.at(source);
        let mut visit = |transit, point| {
            if self.awaits(source, transit) {
                visit(transit, point);
            }
        };
        if let Some(keyframe) = mirror.keyframe_of_transits(position, self.work) {
            return keyframe.search(position, (area, wanted), None, self.work, visit);
        }
        for transit in mirror.transits_with(position, None, self.work) {
            self.work.add(Step::Change, 1);
            point_of(Some(&transit.row.cells))
                .filter(|point| wanted(*point))
                .inspect(|point| visit(transit, *point));
        }
    }

    /// The one of those that is this row, if there is one.
    pub fn transit_of(&self, source: ShardId, row: RowId) -> Option<&'a Transit> {
        let (mirror, position) = self.at(source);
        mirror.transits_of(position, row).find(|transit| self.awaits(source, transit))
    }

    fn awaits(&self, source: ShardId, transit: &Transit) -> bool {
        self.work.add(Step::Change, 1);
        self.get(transit.to).is_some_and(|(to, position)| !to.has_received_at(position, source, transit.seq))
    }
}

/// The heads of a few mirrors, if they are consistent and nowhere below `lowest`. They nearly always are.
#[inline]
fn consistent_heads(mirrors: &[&Mirror], known: &Frontier, lowest: &Frontier) -> Option<Frontier> {
    let mut heads =
        (mirrors.len() <= 2 * FEW_SHARDS && known.len() == lowest.len()).then(|| lowest.clone())?;
    for ((mirror, position), (_, checked)) in mirrors.iter().zip(heads.positions_mut()).zip(known.iter()) {
        let head = mirror.head();
        let is_ahead_of = |other: &&Mirror| mirror.last_content_with(other.shard, other.head()) < head;
        if head < *position
            || mirror.has_raised_dependencies_after(checked) && mirrors.iter().any(is_ahead_of)
        {
            return None;
        }
        *position = head;
    }
    Some(heads)
}

/// Raises `lowest` until it is consistent. It already is among the shards that are where `known` has them.
fn raise_to_dependencies(mirrors: &[&Mirror], known: &Frontier, lowest: &mut [Position], work: &Work) {
    let is_new = |x: &usize| known.get(mirrors[*x].shard) != Some(lowest[*x]);
    let mut unchecked: Vec<_> = (0..mirrors.len()).filter(is_new).collect();
    for &y in &unchecked {
        let dependencies =
            mirrors.iter().zip(&*lowest).map(|(other, low)| other.dependency_at(*low, mirrors[y].shard));
        lowest[y] = dependencies.fold(lowest[y], Position::max);
    }
    while let Some(x) = unchecked.pop() {
        work.add(Step::Change, mirrors.len());
        for (y, other) in mirrors.iter().enumerate() {
            let dependency = mirrors[x].dependency_at(lowest[x], other.shard);
            if dependency > lowest[y] {
                lowest[y] = dependency;
                unchecked.push(y);
            }
        }
    }
}

/// A blank may be later than the cap, and may hold a change that a query's next binding must see.
fn step_back_over_blanks(mirrors: &[&Mirror], lowest: &[Position], ends: &mut [Position], work: &Work) {
    for (x, mirror) in mirrors.iter().enumerate().filter(|(_, mirror)| mirror.feed_filter != FeedFilter::ALL)
    {
        let certain = mirror.history.before_blanks(ends[x]).max(lowest[x]);
        if certain < ends[x] && ends[x] < mirror.head() {
            work.add(Step::Change, mirrors.len());
            let dependencies =
                mirrors.iter().zip(&*ends).map(|(other, end)| other.dependency_at(*end, mirror.shard));
            ends[x] = dependencies.fold(certain, Position::max).min(ends[x]);
        }
    }
}

/// Tells whether a look ahead that begins now may go on. It only saves round trips later, so it can stop anywhere.
pub fn lookahead(work: &Work) -> impl Fn() -> bool {
    let end = work.spent() + LOOKAHEAD_MAX;
    move || work.spent() < end
}

/// The changes after `after`, up to and including `upto`, that may fit the clue. It counts the work.
#[inline]
pub fn counted_marks<'a>(
    history: &'a History,
    after: Position,
    upto: Position,
    clue: Clue,
    work: &Work,
) -> impl Iterator<Item = (&'a Mark, &'a Event)> {
    let mut hits = history.hits(after, upto);
    std::iter::from_fn(move || hits.next(&clue, work).map(|mark| (mark, hits.event())))
}
