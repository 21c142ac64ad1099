//! The frames of a member that *travels*: its centre crosses a border, or its view comes to overlap other zones.
//!
//! The group writes the sections as for any frame, and the stream then resolves its shards and makes the seal.
//!
//! - **A crossing** changes no section, if the centre and all its rows depart together and arrive within the frame.
//! - **A zone that leaves** has no row in any result. It would be kept for one in transit from it.
//! - **A zone that joins** must be in the cut, so the members that reach the same new zones form a second group. That reads
//!   them from the frame's start, and not from when each selection reaches them. No area has a row of a zone that it has not
//!   reached, so the two differ only in what such a zone sends elsewhere. A view that meets any of that is refused.
//!
//! See `journal/marching-in-groups.md`.

use super::super::advance::{leave_shards, make_frame};
use super::super::area::Region;
use super::super::cut::Cut;
use super::super::follow::Whereabouts;
use super::super::owned::Owner;
use super::super::resolution::needed_shards;
use super::super::{Progress, Request, Stream, Workbench};
use super::member::{SHARDS_MAX, STEP_MIN, ShardBits, Shards};
use super::pass::{Content, Pass};
use super::shape::{Kind, Shape};
use super::window::{Entry, Window};
use super::{Advance, Group, Member, Roster};
use crate::mirror::{self, Spot};
use crate::ring::distance;
use crate::work::Step;
use crate::{Broken, Mirrors};
use smallvec::SmallVec;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, Frontier, Grid, Place, Position, Rect, ShardId, Stamp, rare};
use zonedb_protocol::{Ops, Section};

/// A member is *quick* if its centre went this many millimetres in its last frame that had steps. In a long frame it may
/// go further than a window has room for by itself.
pub const PATH_MIN: f64 = STEP_MIN as f64;
/// A window is widened for a path of up to this many times its member's span. A longer one would make it costly for all.
const PATH_TIMES_SPAN: f64 = 3.0;

/// What the present member's steps do to its shards.
#[derive(Default)]
pub enum Route {
    #[default]
    Plain,
    /// It travels within the cut, and its centre ends in the zone at this place.
    Travelled { home: u8 },
    /// It reaches these zones, which the cut lacks.
    Reaches(Shards),
}

/// The frame of a member that has travelled, which its stream has yet to end.
pub struct Travels {
    sections: Vec<Section>,
    has_joined: bool,
    has_crossed: bool,
}

/// The latest stamp at these positions of some shards' zones, if all their mirrors reach back so far.
fn time_at(shards: &[ShardId], at: &[Position], mirrors: &dyn Mirrors) -> Option<Stamp> {
    let mut zones = shards.iter().zip(at).filter(|(shard, _)| **shard != mirrors.grid().shared_shard());
    zones.try_fold(Stamp(0), |latest, (zone, at)| {
        let history = &mirrors.mirror(*zone)?.history;
        (history.oldest()..=history.head()).contains(at).then(|| latest.max(history.stamp_at(*at)))
    })
}

impl Roster {
    /// Widens its window for the way from where a quick member's centre was to where it is now.
    #[inline(never)]
    pub fn watch_path(&mut self, member: &Member, mirrors: &dyn Mirrors) {
        if !member.is_quick {
            return;
        }
        let zones = std::iter::once(&member.shards[usize::from(member.home)]).chain(&member.shards);
        let mut values = zones.filter_map(|zone| {
            let mirror = mirrors.mirror(*zone)?;
            mirrors.work().add(Step::Lookup, 1);
            mirror.row_at(mirror.head(), member.anchor, mirrors.work())
        });
        if let Some(Place::At(now)) = values.next().map(Cells::place)
            && (PATH_MIN..=PATH_TIMES_SPAN * f64::from(member.span)).contains(&distance(member.centre, now))
        {
            self.watch.area = self.watch.area.joined(Rect::around(now, member.span));
        }
    }

    /// Adds zones that all its members reach, once it has all those members. The frame will end below no floor of their
    /// `streams`. Fails unless the zones' mirrors go back to the frame's start.
    pub fn join<'s>(
        &mut self,
        zones: &[ShardId],
        streams: impl Iterator<Item = &'s Stream> + Clone,
        mirrors: &dyn Mirrors,
    ) -> Option<()> {
        let start = time_at(&self.shards, &self.low, mirrors)?;
        for &zone in zones {
            let history = &mirrors.mirror(zone)?.history;
            (history.stamp_at(history.oldest()) <= start).then_some(())?;
            let (place, low) = (self.shards.binary_search(&zone).err()?, history.position_by_stamp(start));
            self.shards.insert(place, zone);
            self.low.insert(place, low);
            self.high
                .insert(place, streams.clone().filter_map(|it| it.floors.get(zone)).fold(low, Position::max));
        }
        (self.shards.len() <= SHARDS_MAX).then_some(())?;
        let places = self.shards.iter().enumerate().filter(|(_, shard)| zones.contains(shard));
        self.joined = places.map(|(place, _)| 1 << place).sum();
        Some(())
    }
}

impl Window<'_> {
    /// Notes the zones that join, and finds what they send elsewhere: rows in transit, and events.
    #[inline(never)]
    pub(super) fn join(&mut self, joined: ShardBits, cut: &Cut, grid: &Grid) {
        self.joined = joined;
        if Bug::GroupReadsUnreachedZones.is_planted() {
            return;
        }
        let zones = Shards::from_iter(
            cut.frontier.shards().enumerate().filter(|it| joined >> it.0 & 1 == 1).map(|it| it.1),
        );
        for Entry { mark, event, .. } in self.entries.iter().filter(|it| it.mark.update().is_none()) {
            let source = if let mirror::Kind::Arrive { from } = event.kind { from } else { event.at.shard };
            if zones.contains(&source) && mark.to.is_outdoors() && !mark.to.is_in(grid.area(source)) {
                self.foreign.push(mark.to.point());
            }
        }
        for transit in zones.iter().flat_map(|zone| cut.transits_with(*zone, None)) {
            if let Place::At(point) = transit.row.cells.place() {
                self.foreign.extend(self.watch.area.contains(point).then_some(point));
            }
        }
        cut.work.add(Step::Point, 2 * self.len());
    }
}

impl Pass<'_, '_> {
    /// Notes the route of a member whose changes have been found. Fails unless the group can make its frame.
    #[inline(never)]
    pub(super) fn travel(&mut self, first_home: u8, shape: &Shape) -> Option<()> {
        let is_outdoors = |point| Spot::at(point).is_outdoors();
        let steps = || self.sheet.steps.iter().map(|step| step.to);
        (self.others.is_none() && is_outdoors(self.centre) && steps().all(is_outdoors)).then_some(())?;
        steps().next()?;
        let (home, has_moved) = self.follow_crossings(first_home)?;
        if !self.keeps_zones(shape.radius)? {
            let zones =
                steps().flat_map(|to| Region::around(to, shape.radius, None, self.grid).zones(self.grid));
            let mut lacking = Shards::from_iter(zones.filter(|zone| !self.cut.frontier.contains(*zone)));
            if !lacking.is_empty() {
                lacking.sort_unstable();
                lacking.dedup();
                self.sheet.route = Route::Reaches(lacking);
                return None;
            }
        }
        // A selection that takes a step checks only where it goes.
        shape.circle_radius.is_none_or(|radius| self.window.holds(self.centre, radius)).then_some(())?;
        if has_moved || self.window.joined != 0 {
            let at_home = Whereabouts::Held(self.cut.at_place(home.into()).0.shard);
            let owned = shape.forms().filter(|form| matches!(form.kind, Kind::Owned));
            let mut places = owned.flat_map(|form| {
                Owner { row: self.anchor, selection: &form.selection }.whereabouts(self.cut)
            });
            places.all(|place| place == at_home || Bug::GroupLeavesRowsBehind.is_planted()).then_some(())?;
        }
        rare!("gateway: a member of a group travels");
        self.sheet.route = Route::Travelled { home };
        Some(())
    }

    /// The place of the zone in which the anchor ends, and whether it has departed at all. Fails unless it keeps to the zones
    /// of the frame's start, its rows change only where it is and travel only with it, and it has arrived by the end.
    fn follow_crossings(&self, mut home: u8) -> Option<(u8, bool)> {
        let (own, spot) =
            (self.sheet.own.iter().map(|index| &self.window.entries[*index]), Spot::with(self.anchor));
        let (own, mut is_moving, mut has_moved) = (SmallVec::<[_; 32]>::from_iter(own), false, false);
        self.cut.work.add(Step::Change, own.len());
        own.iter().all(|entry| self.window.joined >> entry.zone & 1 == 0).then_some(())?;
        for transaction in own.chunk_by(|a, b| a.time() == b.time()) {
            let mut changes = transaction.iter().filter(|it| it.event.kind != mirror::Kind::Emit);
            let Some(Entry { event: first, zone, .. }) = changes.clone().next() else { continue };
            let has_anchor = changes.clone().any(|it| it.mark.id == self.anchor);
            let goes_along = |Entry { mark, event, .. }: &&Entry| {
                let stays_owned = mark.to == spot && (mark.from == spot || event.is_arrival());
                event.kind == first.kind
                    && (first.kind == mirror::Kind::Local || mark.id == self.anchor || stays_owned)
            };
            (*zone == home && first.is_arrival() == is_moving && changes.all(goes_along)).then_some(())?;
            (has_anchor || first.kind == mirror::Kind::Local).then_some(())?;
            is_moving = false;
            if let mirror::Kind::Depart { to, .. } = first.kind {
                (home, is_moving, has_moved) = (self.cut.frontier.index_of(to)?.0 as u8, true, true);
            }
        }
        (!is_moving).then_some((home, has_moved))
    }
}

impl Group<'_> {
    /// After it has refused a member: the zones with which a [second group](Roster::join) may serve that.
    pub fn take_lacking_zones(&mut self) -> Option<Shards> {
        match std::mem::take(&mut self.sheet.route) {
            Route::Reaches(zones) if self.window.joined == 0 => Some(zones),
            _ => None,
        }
    }

    fn joined_places(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..self.end.len()).filter(|place| self.window.joined >> place & 1 == 1)
    }

    /// Gives a member the zones that join, as they were at the time of its frontier.
    #[inline(never)]
    pub(super) fn add_joined_zones(&self, member: &mut Member) {
        let time = time_at(&member.shards, &member.at, self.mirrors).expect("the cut has its zones");
        for place in self.joined_places() {
            let (mirror, _) = self.cut.at_place(place);
            member.shards.insert(place, mirror.shard);
            member.at.insert(place, mirror.history.position_by_stamp(time));
            member.answered.insert(place, Position(0));
            member.home += u8::from(place <= usize::from(member.home));
        }
        self.cut.work.add(Step::Lookup, member.shards.len());
    }

    #[inline(never)]
    pub(super) fn take_back_joined_zones(&self, member: &mut Member) {
        for place in self.joined_places().rev() {
            (_, _, _) = (member.shards.remove(place), member.at.remove(place), member.answered.remove(place));
            member.home -= u8::from(place < usize::from(member.home));
        }
    }

    /// Takes the place of `write` for a member that has travelled. That must be unparked at once, and given this.
    #[inline(never)]
    pub fn travels(&self, advance: &Advance) -> Travels {
        let sections = &self.sections[advance.sections.start as usize..advance.sections.end as usize];
        let sections = sections.iter().map(|(id, items)| {
            let items = &self.sheet.items[items.start as usize..items.end as usize];
            let ops = items.iter().map(|item| match item.content {
                Content::Copy => &self.window.update(item.entry).1[..],
                _ => self.sheet.ops_of(item),
            });
            let mut bytes = Vec::with_capacity(ops.clone().map(<[u8]>::len).sum());
            ops.for_each(|ops| bytes.extend_from_slice(ops));
            Section { subscription: *id, fresh: false, ops: Ops(bytes.into()) }
        });
        Travels {
            sections: sections.collect(),
            has_joined: self.window.joined != 0,
            has_crossed: advance.has_crossed,
        }
    }
}

impl Travels {
    /// Ends the frame in which a group has taken a stream to its present frontier, and drops the shards that are no longer needed.
    pub fn end(
        self,
        stream: &mut Stream,
        request: &Request,
        workbench: &mut Workbench,
    ) -> Result<Progress, Broken> {
        let (Self { sections, has_joined, has_crossed }, mirrors) = (self, request.mirrors);
        let end = Cut::exactly(mirrors, &stream.frontier).ok_or(Broken::NoSuchShard)?;
        let queries = (stream.live.bindings(), &stream.anchors[..]);
        let (shards, may_shrink) = needed_shards(queries, (std::iter::empty(), &[]), &end, mirrors.grid());
        let next = shards.iter().map(|shard| Some((*shard, end.frontier.get(*shard)?)));
        let next = next.collect::<Option<Frontier>>().ok_or(Broken::NoSuchShard)?;
        let left = leave_shards(stream, mirrors, &end.frontier, &next);
        (stream.frontier, stream.may_shrink) = (next, may_shrink);
        if has_joined || has_crossed || !left.is_empty() {
            stream.last_seal.outdate();
        }
        let frame = Some(make_frame(stream, left, sections, request, workbench));
        Ok(Progress { frame, anchors_travelled: has_crossed, ..Progress::default() })
    }
}
