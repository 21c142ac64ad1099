//! Picks where a frame ends: at one logical timestamp, up to which every zone's log is known.

use super::site::site_of;
use super::{Closing, Wait};
use crate::Broken;
use crate::Mirrors;
use crate::mirror::{Clue, Event, History, Mark, Mirror, Room};
use crate::work::{Step, Work};
use smallvec::SmallVec;
use std::time::Duration;
use zonedb_format::log::Transit;
use zonedb_model::{Frontier, Point, Position, Rect, RowId, ShardId, Stamp, TableId};

/// The work of one row's pass over 640,000 changes.
const LOOKAHEAD_MAX: Duration = Duration::from_micros(250);

/// A consistent frontier, with each shard's mirror at hand.
#[derive(Clone)]
pub struct Cut<'a> {
    pub frontier: Frontier,
    /// In the frontier's order.
    mirrors: SmallVec<[&'a Mirror; 12]>,
    /// The shared shard, if a zone has used a version that its mirror lacks.
    pub held_by: Option<ShardId>,
    /// Its zones are where the frame starts, since some have not been heard up to the others' time.
    pub stands_still: bool,
    /// The room that searches of the plane of rooms look into.
    pub room: Option<Room>,
    /// Counts the work of reading it.
    pub work: &'a Work,
}

impl<'a> Cut<'a> {
    /// The latest cut of the shards of `lowest`, which must all be mirrored. Each zone is at its last transaction up to one
    /// time, which makes the cut consistent, since a transaction is later than all that it needs.
    ///
    /// That time is no later than `cap`, unless `lowest` or the start of a mirror's history is. Such a bound takes all zones
    /// along. The shared shard has no part in this, and ends at a whole version. `start` is where the frame begins.
    /// Every zone `is_awaited`, unless a bug is planted.
    pub fn latest(
        all: &'a dyn Mirrors,
        start: &Frontier,
        lowest: &Frontier,
        cap: Option<Stamp>,
        is_awaited: impl Fn(ShardId) -> bool,
    ) -> Result<Self, Wait> {
        let (mut frontier, work) = (lowest.clone(), all.work());
        work.add(Step::Change, lowest.len());
        let mut mirrors = SmallVec::<[&Mirror; 12]>::with_capacity(lowest.len());
        for (shard, low) in lowest.shards().zip(frontier.positions_mut()) {
            let mirror = all.mirror(shard).expect("it is mirrored");
            if mirror.head() < *low {
                return Err(Wait::Progress(shard));
            }
            *low = mirror.history.oldest().max(*low);
            mirrors.push(mirror);
        }
        // The shared shard sorts last.
        let shared = mirrors.last().copied().filter(|it| it.shard == all.grid().shared_shard());
        let zones = &mirrors[..mirrors.len() - usize::from(shared.is_some())];
        let bounds = zones.iter().zip(frontier.iter()).map(|(it, (_, low))| it.history.stamp_at(low));
        let least = bounds.max().unwrap_or_default();
        let closed = zones.iter().filter(|it| is_awaited(it.shard)).map(|it| it.head_stamp()).min();
        let closed = closed.or_else(|| zones.iter().map(|it| it.head_stamp()).max()).unwrap_or_default();
        let unheard = shared.and_then(|shared| first_use_of_unheard_version(zones, shared));
        let latest = unheard.map_or(closed, |it| closed.min(Stamp(it.0.saturating_sub(1))));
        let held_by = shared.filter(|_| latest < closed).map(|it| it.shard);
        if least <= latest {
            raise_to(cap.map_or(latest, |cap| cap.clamp(least, latest)), zones, &mut frontier);
        } else if !frontier.iter().take(zones.len()).eq(start.iter().take(zones.len())) {
            // A frame in which no zone moves needs nothing closed. It may be the one that drops a stopped zone (L3).
            let closing = Closing::of(all, lowest, least);
            return Err(closing.map_or(Wait::Progress(all.grid().shared_shard()), Wait::Closing));
        }
        if let Some(shared) = shared {
            frontier.set(shared.shard, version_for(zones, shared, &frontier, cap)?);
        }
        Ok(Self { frontier, mirrors, held_by, stands_still: least > latest, room: None, work })
    }

    /// The cut at a frontier that is known to be consistent, if every mirror can be read there.
    pub fn exactly(all: &'a dyn Mirrors, frontier: &Frontier) -> Option<Self> {
        all.work().add(Step::Change, frontier.len());
        let readable = |(shard, position)| {
            all.mirror(shard).filter(|mirror| (mirror.history.oldest()..=mirror.head()).contains(&position))
        };
        let mirrors = frontier.iter().map(readable).collect::<Option<_>>()?;
        Some(Self {
            frontier: frontier.clone(),
            mirrors,
            held_by: None,
            stands_still: false,
            room: None,
            work: all.work(),
        })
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

    /// For the shard that has this place in its frontier.
    #[inline(always)]
    pub fn at_place(&self, place: usize) -> (&'a Mirror, Position) {
        (self.mirrors[place], self.frontier.entries()[place].1)
    }

    /// For a shard that is known to be in the cut.
    #[inline]
    pub fn at(&self, shard: ShardId) -> (&'a Mirror, Position) {
        let found = self.work.expect(self.get(shard), Broken::NoSuchShard);
        found.or_else(|| self.iter().next()).expect("no shard is read of an empty cut")
    }

    /// The same cut, whose reading is counted elsewhere.
    pub fn charged_to<'w>(&self, work: &'w Work) -> Cut<'w>
    where
        'a: 'w,
    {
        Cut {
            frontier: self.frontier.clone(),
            mirrors: self.mirrors.iter().copied().collect(),
            work,
            ..*self
        }
    }

    /// The same mirrors at an earlier frontier, which has no other shards.
    pub fn back_to(&self, frontier: &Frontier) -> Self {
        let mirrors = frontier.shards().map(|shard| self.at(shard).0).collect();
        Self { frontier: frontier.clone(), mirrors, held_by: None, stands_still: false, ..*self }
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
        let room = self.room_of(area);
        let mut visit = |transit: &'a Transit, point| {
            if self.awaits(source, transit) && (room.is_none() || Room::of(Some(&transit.row.cells)) == room)
            {
                visit(transit, point);
            }
        };
        if let Some(keyframe) = mirror.keyframe_of_transits(position, self.work) {
            return keyframe.search(position, (area, wanted), None, self.work, visit);
        }
        for transit in mirror.transits_with(position, None, self.work) {
            self.work.add(Step::Change, 1);
            site_of(Some(&transit.row.cells))
                .filter(|(point, _)| wanted(*point))
                .inspect(|(point, _)| visit(transit, *point));
        }
    }

    /// The one of those that is this row, if there is one.
    pub fn transit_of(&self, source: ShardId, row: RowId) -> Option<&'a Transit> {
        let (mirror, position) = self.at(source);
        mirror.transits_of(position, row).find(|transit| self.awaits(source, transit))
    }

    /// Whether a row that has left `source` is on its way to a shard of the cut, and not there yet.
    pub fn awaits(&self, source: ShardId, transit: &Transit) -> bool {
        self.work.add(Step::Change, 1);
        self.get(transit.to).is_some_and(|(to, position)| !to.has_received_at(position, source, transit.seq))
    }
}

/// Takes each zone of a frontier to its last transaction up to `time`.
fn raise_to(time: Stamp, zones: &[&Mirror], frontier: &mut Frontier) {
    for (zone, end) in zones.iter().zip(frontier.positions_mut()) {
        *end = zone.history.position_by_stamp_from(*end, time);
    }
}

/// When some zone first used a version of the shared tables that their mirror lacks, if any has.
fn first_use_of_unheard_version(zones: &[&Mirror], shared: &Mirror) -> Option<Stamp> {
    let uses = zones.iter().filter_map(|zone| {
        let content = zone.last_content_with(shared.shard, shared.head());
        (content < zone.head()).then(|| zone.history.stamp_at(content.next().max(zone.history.oldest())))
    });
    uses.min()
}

/// A whole version of the shared tables near `cap`, and no older than `frontier` has or its zones have used.
fn version_for(
    zones: &[&Mirror],
    shared: &Mirror,
    frontier: &Frontier,
    cap: Option<Stamp>,
) -> Result<Position, Wait> {
    let used =
        zones.iter().zip(frontier.iter()).map(|(zone, (_, end))| zone.dependency_at(end, shared.shard));
    let lowest = used.chain(frontier.get(shared.shard)).max().filter(|it| *it <= shared.head());
    let near = cap.map_or(shared.head(), |cap| shared.history.position_by_stamp(cap));
    lowest.and_then(|lowest| shared.whole_near(near.max(lowest), lowest)).ok_or(Wait::Progress(shared.shard))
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
