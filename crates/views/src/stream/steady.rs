//! Spares a draft the walks of those queries whose bindings are known in advance.
//!
//! A frame is *steady* if no shard joins or leaves it, its anchors are at most updated where they are, and no row that they
//! own changes. Nearly all frames are. A selection that keeps no last row then has bindings that follow from its centre's
//! steps alone. So one pass over its changes is enough, and the same `Section` and scan as a walk's judge them.

use super::area::Region;
use super::binding::{Binding, Target};
use super::cut::Cut;
use super::follow::{Anchor, Whereabouts};
use super::merge::{Merge, silent_beside};
use super::reader::Time;
use super::scan::{fits_in_turn, read_step};
use super::section::{Bindings, Change, Exceptions, Output, Section};
use super::{Query, Request, Stream};
use crate::Broken;
use crate::mirror::{Clue, Event, Kind, Mark, Mirror, Room, Spot};
use crate::plan::Selection;
use crate::work::Step;
use smallvec::SmallVec;
use std::ops::Range;
use zonedb_model::{Frontier, Point, Position, TableId, rare};

/// With more anchors than this, some nearly always travel, and it is not worth a look whether all stay.
const ANCHORS_MAX: usize = 16;

pub struct Steady<'c, 'a> {
    end: &'c Cut<'a>,
    request: &'c Request<'a>,
    /// Each mirror that has changes in the frame, with its position at the start and the numbers of those changes.
    spans: SmallVec<[(&'a Mirror, Position, Range<usize>); 4]>,
    /// Whether there are so few that one turn can pass them all.
    is_short: bool,
    /// The anchors' updates, in order.
    updates: SmallVec<[(Time, &'a Mark, &'a Event); 2]>,
}

impl<'c, 'a> Steady<'c, 'a> {
    #[inline(always)]
    pub fn new(end: &'c Cut<'a>, request: &'c Request<'a>) -> Self {
        Self { end, request, spans: SmallVec::new(), is_short: false, updates: SmallVec::new() }
    }

    /// Returns whether the frame is steady. `start` has the shards of its end.
    #[inline]
    pub fn survey(&mut self, stream: &Stream, start: &Frontier, is_sifted: bool) -> bool {
        let (anchors, work, mut changes) = (&stream.anchors[..], self.end.work, 0);
        if anchors.len() > ANCHORS_MAX {
            return false;
        }
        for ((mirror, upto), (_, after)) in self.end.iter().zip(start.iter()) {
            let numbers = mirror.history.numbers(after, upto);
            if numbers.is_empty() {
                continue;
            }
            for anchor in anchors {
                let (mut hits, owned) = (mirror.history.hits_among(numbers.clone()), Spot::with(anchor.row));
                while let Some(mark) = hits.next(&Clue::Anchor(anchor.row), work) {
                    if mark.from == owned || mark.to == owned {
                        return false;
                    }
                    if mark.id == anchor.row {
                        if is_sifted || !stays(anchor, mark, hits.event()) {
                            return false;
                        }
                        self.updates.push((Time::new(mark.stamp, mirror.shard), mark, hits.event()));
                    }
                }
            }
            changes += numbers.len();
            self.spans.push((mirror, after, numbers));
        }
        self.is_short = Step::Change.times(changes) <= self.request.longest_budget;
        self.anchors_rest() || {
            self.updates.sort_by_key(|(time, ..)| *time);
            stream.live.bindings().all(|(selection, binding)| self.keeps_shards(selection, binding))
        }
    }

    /// Whether no anchor changes at all.
    #[inline]
    pub fn anchors_rest(&self) -> bool {
        self.updates.is_empty()
    }

    /// Whether the anchors' updates surely leave a selection with the rows that it follows, and with the zones that it reads.
    fn keeps_shards(&self, selection: &Selection, binding: &Binding) -> bool {
        if self.updates.iter().any(|(_, mark, _)| selection.may_be_aimed_anew_by(mark.changed)) {
            return false;
        }
        let Some((_, radius)) = selection.walks_with() else {
            return selection.reference.is_none()
                && (selection.limit.is_none() || selection.anchors().is_empty());
        };
        let (grid, first) = (self.request.mirrors.grid(), binding.target.region().circle);
        let around = |centre| Region::around(centre, radius, None, grid);
        self.end.work.add(Step::Change, self.updates.len());
        self.steps(selection)
            .all(|(_, to, _)| first.is_some_and(|(from, _)| around(from).has_zones_of(&around(to), grid)))
    }

    /// When a selection's centre steps, where to, and by which change.
    #[inline]
    fn steps(&self, selection: &Selection) -> impl Iterator<Item = (Time, Point, &'a Event)> {
        let centre = selection.walks_with().map(|(row, _)| row);
        let steps =
            self.updates.iter().filter(move |(_, mark, _)| Some(mark.id) == centre && mark.from != mark.to);
        steps.map(|(time, mark, event)| (*time, mark.to.point(), *event))
    }

    /// Whether any centre of a query steps.
    #[inline]
    pub fn has_steps(&self, query: &Query) -> bool {
        !self.anchors_rest() && query.aimed().any(|(it, _)| self.steps(it).next().is_some())
    }

    /// The stream's anchors at the frame's end, if any has changed.
    #[inline]
    pub fn anchors(&self, stream: &Stream) -> Option<SmallVec<[Anchor; 1]>> {
        let mut anchors =
            (!self.anchors_rest()).then(|| SmallVec::<[Anchor; 1]>::from_slice(&stream.anchors))?;
        for anchor in &mut anchors {
            if let Some((_, mark, event)) = self.updates.iter().rfind(|(_, mark, _)| mark.id == anchor.row) {
                *anchor = Anchor::after(mark, event);
            }
        }
        Some(anchors)
    }

    /// Whether the frame may change a query's result.
    #[inline]
    pub fn concerns(&self, query: &Query) -> bool {
        !self.anchors_rest() || self.has_changed(&query.plan.searched_tables)
    }

    #[inline]
    fn has_changed(&self, tables: &[TableId]) -> bool {
        !tables.is_empty()
            && self.spans.iter().any(|(mirror, after, _)| mirror.history.has_changed(tables, *after))
    }

    /// Writes a query's whole section. After `None` the query needs its walks, and `out` is of no use.
    pub fn write(&self, query: &Query, room: usize, out: &mut Output) -> Option<()> {
        if !self.is_short || self.request.check_budget().is_err() {
            return None;
        }
        // The one area that moves, with its first region and its last.
        let (mut moved, mut exceptions) = (None, Exceptions::default());
        let is_alone = query.bindings.len() == 1;
        for (selection, base) in query.aimed() {
            match &base.target {
                Target::Nothing | Target::Owner(_) => {}
                Target::Keys(rows) => {
                    let section = &mut Section::new(selection, out, room, &mut exceptions);
                    for &(time, mark, event) in self.updates.iter().filter(|it| rows.contains(&it.1.id)) {
                        let change = Change::new(selection, mark, event, |_, _| Some(true));
                        section.transaction(
                            time,
                            change.as_slice(),
                            Bindings { base, before: base, after: base },
                        );
                    }
                }
                Target::Area(region) if selection.count().is_none() => {
                    let section = &mut Section::new(selection, out, room, &mut exceptions);
                    if let Some(last) = self.read_area(base, is_alone, section)?
                        && moved.replace((selection, *region, last)).is_some()
                    {
                        return None;
                    }
                }
                Target::Area(_) | Target::Shared => return None,
            }
        }
        if !is_alone {
            out.sort();
        }
        match moved {
            Some((selection, old, new)) => self.close(
                [old, new],
                &mut Section { is_closing: true, ..Section::new(selection, out, room, &mut exceptions) },
            )?,
            None if exceptions.len() > 0 => self.end.work.note_broken(Broken::StrayExceptions),
            None => {}
        }
        (out.bytes.len() <= room).then_some(())
    }

    /// Writes the changes of an area. Returns its last region, if its centre has stepped.
    #[inline]
    fn read_area(&self, base: &Binding, is_alone: bool, section: &mut Section) -> Option<Option<Region>> {
        let (selection, first) = (section.selection, base.target.region());
        let mut ring = first.edge();
        let mut steps = SmallVec::<[(Time, Region); 2]>::new();
        for (time, centre, _) in self.steps(selection) {
            let region = Region::around(centre, selection.radius()?, None, self.request.mirrors.grid());
            ring = ring.joined(region.edge());
            steps.push((time, region.in_room(first.room)));
        }
        // A walk reads only the two ends of a long step.
        if ring.inner < 0.0 {
            return None;
        }
        let (tables, sieves) = (&selection.tables[..], [ring.sieve()]);
        let clue = first.clue(tables, &sieves);
        if self
            .steps(selection)
            .any(|(.., step)| silent_beside(step, selection, clue, self.end).next().is_some())
        {
            return None;
        }
        let mut merge = Merge::new(selection, clue, Time::END, self.end.work);
        for (mirror, _, numbers) in
            self.spans.iter().filter(|(it, after, _)| it.history.has_changed(tables, *after))
        {
            merge.add(mirror.shard, mirror.history.hits_among(numbers.clone()), Time::START);
        }
        while merge.time() != Time::END {
            if !section.exceptions.may_be_anywhere {
                let out = &mut *section.out;
                merge.take_updates(|time, hits, update| {
                    hits.is_inside().then(|| out.copy(Some(time).filter(|_| !is_alone), update))
                });
            }
            let time = merge.time();
            let Some((mark, event, _)) = merge.next_at(time) else { break };
            let is_read = |shards: [_; 2]| {
                event.kind == Kind::Local || shards.iter().all(|it| self.end.frontier.contains(*it))
            };
            let change = Change::new(selection, mark, event, |shards, _| is_read(shards).then_some(true));
            let by = |count: usize| count.checked_sub(1).map(|last| Binding::from(steps[last].1));
            let (before, after) =
                (by(steps.partition_point(|it| it.0 < time)), by(steps.partition_point(|it| it.0 <= time)));
            let (before, after) = (before.as_ref().unwrap_or(base), after.as_ref().unwrap_or(base));
            section.transaction(time, change.as_slice(), Bindings { base, before, after });
            self.end.work.add(Step::Change, 1);
            self.request.check_budget().ok()?;
        }
        Some(steps.last().map(|(_, region)| *region))
    }

    /// Writes the rows that enter and leave an area that has moved, unless that may take more than a turn.
    fn close(&self, regions: [Region; 2], section: &mut Section) -> Option<()> {
        rare!("gateway: a view steps without a walk");
        let grid = self.request.mirrors.grid();
        fits_in_turn(section.selection, regions, self.end, grid, self.request.longest_budget)
            .then(|| read_step(regions, self.end, grid, section))
    }
}

/// Whether a change of an anchor leaves it in its shard, with a position if it had one, and on its side of the walls.
#[inline]
fn stays(anchor: &Anchor, mark: &Mark, event: &Event) -> bool {
    let is_update = event.kind == Kind::Local && event.old.is_some() && event.new.is_some();
    is_update
        && anchor.whereabouts == Whereabouts::Held(event.at.shard)
        && (mark.from == mark.to || (mark.from.point().y | mark.to.point().y) >= 0)
        && Room::at(mark.to, event.new.as_ref()) == anchor.room
}
