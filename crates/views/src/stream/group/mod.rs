//! Makes the frames of neighbours together.
//!
//! A stream in its usual state is *parked*: a small [`Member`] has all that its next frame needs, and the stream's own
//! positions are out of date. Members that read the same shards form a [`Group`] for one turn. They share one cut, one
//! `window` of changes, one frame head and one request for closings.
//!
//! A group takes only the frames in which no shard joins or leaves, and the one anchor stays in its zone. It judges hard
//! changes with the same `Section` and `Rim` as a walk does. It moves a member only once that member's frame is certain, so
//! it may refuse any frame at any point. The stream then takes an ordinary turn.

mod census;
mod circle;
mod fixed;
mod member;
mod nearest;
mod pass;
mod seal;
mod seen;
mod shape;
mod transits;
mod walls;
mod window;

pub use member::{Member, Shards};
pub use seal::Sealing;

use super::cut::Cut;
use super::kept::{FrontierHash, check_rim};
use super::token::Horizons;
use super::wants::LOOKAHEADS_A_ZONE;
use super::{Closing, TokenKeys};
use crate::mirror::{Mark, Watch};
use crate::work::Step;
use crate::{Limits, Mirrors};
use member::{Positions, SHARDS_MAX};
use pass::{Content, Pass, Sheet};
use shape::{Kind, Shape, Shapes};
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use transits::Transits;
use window::{Index, Window};
use zonedb_format::FeedFilter;
use zonedb_model::planted::Bug;
use zonedb_model::usage::Cost;
use zonedb_model::{Area, Frontier, Grid, Moment, Position, Rect, ShardId, rare};
use zonedb_protocol::SubscriptionId;
use zonedb_protocol::binary::{FrameHead, WrittenFrame};

/// A group leaves a frame with more bytes of ops to a draft, which can be interrupted and is counted against a gateway's
/// memory. Updates that it copies are short, so only their number is limited, as in any frame.
const FRAME_BYTES_MAX: usize = 64 << 10;

/// In a window of so many entries a member's first is searched for, since those who catch up all begin elsewhere.
const LONG_WINDOW: usize = 128;

/// What all of a thread's groups share, and their room to work in.
#[derive(Default)]
pub struct Groups {
    shapes: Shapes,
    index: Index,
    /// See [`walls::mask_other_rooms`].
    masked: Vec<(usize, Mark)>,
    sheet: Sheet,
    head: FrameHead,
    /// The sections of the frames on the sheet, each with its items.
    sections: Vec<(SubscriptionId, Range<u32>)>,
}

/// The members of a group that is about to be served.
pub struct Roster {
    shards: Shards,
    /// The earliest and the latest of their positions.
    low: Positions,
    high: Positions,
    /// No other change can concern any of them, even after a step.
    watch: Watch,
    widest_radius: i32,
    centres: Rect,
    /// A bit for each zone that they all read only for fixed areas.
    far_zones: u8,
    /// What they read of those zones, and of the shared shard.
    far_filter: FeedFilter,
    shared_filter: FeedFilter,
    /// The address of the last shape that those have taken in.
    last_shape: usize,
}

impl Roster {
    #[inline]
    pub fn new(first: &Member) -> Self {
        let (Member { shards, at, far_zones, .. }, shape) = (first, &first.shape);
        let [area, centres] = [first.span, 0].map(|radius| Rect::around(first.centre, radius));
        Self {
            shards: *shards,
            low: *at,
            high: *at,
            watch: Watch { area, room: first.room, ..shape.fixed },
            widest_radius: shape.radius,
            centres,
            far_zones: *far_zones,
            far_filter: shape.far_filter,
            shared_filter: shape.shared_filter,
            last_shape: Arc::as_ptr(shape).addr(),
        }
    }

    /// Returns false, and adds nothing, if the member reads other shards or is behind a wall.
    #[inline]
    pub fn add(&mut self, member: &Member) -> bool {
        if member.shards != self.shards || member.room != self.watch.room {
            return false;
        }
        if member.at != self.low {
            for (index, at) in member.at.into_iter().enumerate() {
                (self.low[index], self.high[index]) = (self.low[index].min(at), self.high[index].max(at));
            }
        }
        if !Bug::GroupWatchesOnlyItsFirst.is_planted() {
            self.watch.area = self.watch.area.joined(Rect::around(member.centre, member.span));
        }
        self.centres = self.centres.joined(Rect::around(member.centre, 0));
        self.widest_radius = self.widest_radius.max(member.shape.radius);
        self.far_zones &= member.far_zones;
        let shape = Arc::as_ptr(&member.shape).addr();
        if !member.shape.is_plain && std::mem::replace(&mut self.last_shape, shape) != shape {
            self.watch.join_far(&member.shape.fixed);
            self.far_filter = self.far_filter | member.shape.far_filter;
            self.shared_filter = self.shared_filter | member.shape.shared_filter;
        }
        true
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        self.shards.iter()
    }

    /// The shards that none of their own views overlaps, each with what they read there.
    pub fn far_shards(&self, grid: &Grid) -> impl Iterator<Item = (ShardId, FeedFilter)> + use<'_> {
        let shared = grid.shared_shard();
        self.shards().enumerate().filter_map(move |(index, shard)| match shard == shared {
            true => Some((shard, self.shared_filter)),
            false => (self.far_zones >> index & 1 == 1).then_some((shard, self.far_filter)),
        })
    }

    /// Zones among which are all that its members' views overlap, or could soon reach.
    pub fn zones_around(&self, grid: &Grid) -> impl Iterator<Item = ShardId> + use<> {
        let bounds = self.centres.grown(self.widest_radius + grid.zone_mm / LOOKAHEADS_A_ZONE);
        grid.shards_in(Area { room: self.watch.room.map(|room| room.id()), bounds })
    }
}

/// One turn of the members of a roster.
pub struct Group<'a> {
    mirrors: &'a dyn Mirrors,
    cut: Cut<'a>,
    window: Window<'a>,
    sheet: &'a mut Sheet,
    head: &'a FrameHead,
    sections: &'a mut Vec<(SubscriptionId, Range<u32>)>,
    transits: Transits<'a>,
    /// The positions of the cut, and those of the mirrors' heads.
    end: Positions,
    heads: Positions,
    /// The stamps of the cut's last transactions in its zones, and in the shared shard.
    latest: Horizons,
    /// In each zone, a position beyond the cut at which some member's call has been answered.
    answered: Frontier,
    /// Where the last member began.
    start: Option<Start>,
}

/// What members have in common that begin at the same positions.
#[derive(Clone, Copy)]
struct Start {
    at: Positions,
    /// Those positions, and the cut's.
    span: [FrontierHash; 2],
    /// The first entry of the window that is after those.
    first: usize,
    oldest_unsent: Option<Moment>,
    /// The address of the last shape that has been found to be readable from there.
    readable: usize,
}

/// The frame of a member that has been advanced. Unless it is news, it need not be written.
#[must_use]
pub struct Advance {
    sections: Range<u32>,
    /// Whether the client would learn more from it than a later frontier.
    pub is_news: bool,
    /// When the oldest of its real transactions was mirrored. It has none if it passes only closings.
    pub oldest: Option<Moment>,
    /// The work that it has taken so far.
    pub cost: Cost,
}

impl Groups {
    /// Fixes the end of a roster's frames. After `None` all its members must take ordinary turns.
    #[inline(never)]
    pub fn begin<'a>(
        &'a mut self,
        roster: &Roster,
        mirrors: &'a dyn Mirrors,
        limits: Limits,
    ) -> Option<Group<'a>> {
        let (grid, mut heads) = (mirrors.grid(), Positions::default());
        for (index, shard) in roster.shards().enumerate() {
            let mirror = mirrors.mirror(shard).filter(|it| it.history.oldest() <= roster.low[index])?;
            let is_far = roster.far_zones >> index & 1 == 1 || shard == grid.shared_shard();
            (is_far || mirror.feed_filter == FeedFilter::ALL).then_some(())?;
            heads[index] = mirror.head();
        }
        let start = Frontier::from_iter(roster.shards().zip(roster.high));
        let cut = Cut::latest(mirrors, &start, &start, None, |_| true).ok();
        let cut = cut.filter(|cut| !cut.stands_still && cut.held_by.is_none())?.into_room(roster.watch.room);
        let (mut end, mut latest) = (Positions::default(), Horizons::default());
        for (index, (mirror, position)) in cut.iter().enumerate() {
            end[index] = position;
            latest.raise(mirror.shard, grid, mirror.history.stamp_at(position));
        }
        let Self { index, masked, sheet, head, sections, .. } = self;
        let window = Window::new((index, masked), &cut, &roster.low, roster.watch, grid, limits)?;
        sheet.clear();
        sections.clear();
        head.set(&cut.frontier);
        let (transits, answered) = (Transits::at(&cut), Frontier::default());
        Some(Group {
            mirrors,
            cut,
            window,
            sheet,
            head,
            sections,
            transits,
            end,
            heads,
            latest,
            answered,
            start: None,
        })
    }
}

impl Group<'_> {
    /// Moves a member of the roster to the group's cut, within about a `budget` of work. After `None` it has not moved,
    /// and must take an ordinary turn.
    #[inline]
    pub fn advance(&mut self, member: &mut Member, limits: &Limits, budget: Duration) -> Option<Advance> {
        let start = match self.start {
            Some(start) if start.at == member.at => start,
            _ => self.begin_at(member.at)?,
        };
        let shape = Arc::as_ptr(&member.shape).addr();
        if !member.shape.is_plain && start.readable != shape {
            self.is_readable_by(&member.shape, &member.at).then_some(())?;
            self.start = Some(Start { readable: shape, ..start });
        }
        self.cut.work.add(Step::Lookup, 1);
        let (sections, mut stepped) = (self.sections.len() as u32, Some(false));
        if start.first < self.window.len() {
            stepped = self.make_sections(member, &start, limits, budget);
        }
        if stepped.is_some() && !member.ranks.is_empty() {
            self.pass_unread_rims(member, start.span);
        }
        member.broken = member.broken.or(self.cut.work.take_broken());
        let (Some(has_stepped), None) = (stepped, member.broken) else {
            rare!("gateway: a group leaves a frame to its stream");
            self.sections.truncate(sections as usize);
            return None;
        };
        member.at = self.end;
        if member.is_answered_ahead {
            self.note_answers(member);
        }
        let sections = sections..self.sections.len() as u32;
        let is_news = has_stepped || !sections.is_empty();
        Some(Advance { sections, is_news, oldest: start.oldest_unsent, cost: self.cut.work.take() })
    }

    /// Takes along the rims of the selections that have read no change, if the window would have had any that concerns them.
    #[inline(never)]
    fn pass_unread_rims(&self, member: &mut Member, span: [FrontierHash; 2]) {
        let forms = member.shape.queries.iter().flat_map(|(_, forms)| forms);
        for (rank, form) in
            member.ranks.iter_mut().zip(forms.filter(|it| matches!(it.kind, Kind::Nearest(_))))
        {
            let is_watched = |rim: &_| self.window.holds_rim(rim) || Bug::GroupKeepsUnwatchedRim.is_planted();
            if let Some(rim) = rank.band.pass(span, is_watched) {
                check_rim(rim, &form.selection, &self.cut, self.mirrors.grid());
            }
        }
    }

    #[inline(never)]
    fn begin_at(&mut self, at: Positions) -> Option<Start> {
        let mut numbers = [0; SHARDS_MAX];
        for (index, (mirror, _)) in self.cut.iter().enumerate() {
            numbers[index] = mirror.history.changes_until(at[index]);
        }
        let first = match self.window.len() {
            _ if Bug::GroupStartsAllTogether.is_planted() => 0,
            LONG_WINDOW.. if self.is_one_time(at) => self.window.search_first(&numbers),
            length => {
                self.cut.work.add(Step::Point, length);
                self.window.first_from(&numbers)?
            }
        };
        let moved = self.cut.iter().zip(at).filter(|((it, end), at)| *at < it.history.last_real(*end));
        let oldest_unsent = moved.filter_map(|((it, _), at)| Some(it.history.first_real_after(at)?.1)).min();
        let frontier = &self.cut.frontier;
        let span = [FrontierHash::of(frontier.shards().zip(at)), FrontierHash::of(frontier.iter())];
        Some(*self.start.insert(Start { at, span, first, oldest_unsent, readable: 0 }))
    }

    /// Whether all of the zones' transactions up to these positions are earlier than all that follow them in the cut.
    fn is_one_time(&self, at: Positions) -> bool {
        self.cut.work.add(Step::Lookup, 1);
        let shared = self.mirrors.grid().shared_shard();
        let zones = || self.cut.iter().zip(at).filter(|((mirror, _), _)| mirror.shard != shared);
        let last = zones().map(|((mirror, _), at)| mirror.history.stamp_at(at)).max();
        zones().all(|((mirror, end), at)| at >= end || Some(mirror.history.stamp_at(at.next())) > last)
    }

    /// Whether the tables that it reads are mirrored, the shared ones are unchanged, and no row lacks a migration that it needs.
    #[inline(never)]
    fn is_readable_by(&self, shape: &Shape, at: &Positions) -> bool {
        let shared = self.mirrors.grid().shared_shard();
        self.cut.iter().zip(*at).all(|((mirror, _), at)| {
            let is_at_rest = || {
                mirror.feed_filter.includes(shape.shared_filter)
                    && !mirror.history.has_changed(&shape.shared_tables, at)
            };
            (if mirror.shard == shared {
                is_at_rest()
            } else {
                mirror.feed_filter.includes(shape.far_filter)
            }) && shape.requirements.iter().all(|it| mirror.unmigrated(*it, at, self.cut.work).is_none())
        })
    }

    /// Puts a member's sections on the sheet, and moves its centre. Returns whether that has stepped.
    #[inline(always)]
    fn make_sections(
        &mut self,
        member: &mut Member,
        &Start { first, span, .. }: &Start,
        limits: &Limits,
        budget: Duration,
    ) -> Option<bool> {
        let Member { shape, anchor, centre, at, ranks, handles, .. } = member;
        let (cut, grid, items) = (&self.cut, self.mirrors.grid(), self.sheet.items.len());
        let room = self.sheet.begin_frame(FRAME_BYTES_MAX.min(limits.snapshot_bytes));
        let (window, sheet) = (&mut self.window, &mut *self.sheet);
        let mut pass = Pass {
            cut,
            grid,
            window,
            sheet,
            at,
            first,
            span,
            anchor: *anchor,
            centre: *centre,
            room,
            budget,
        };
        pass.follow_anchor(member.home, shape)?;
        let mut reaches = SmallVec::<[_; 2]>::new();
        for (id, forms) in &shape.queries {
            let section = pass.sheet.items.len();
            for form in forms {
                pass.read(form, ranks, &mut reaches)?;
            }
            if pass.sheet.items.len() > section {
                if forms.len() > 1 {
                    pass.sort_from(section);
                }
                self.sections.push((*id, section as u32..pass.sheet.items.len() as u32));
                handles.prefetch(*id, pass.copies_from(section));
            }
        }
        pass.check_size(
            items,
            limits.changes_a_frame,
            limits.snapshot_bytes.saturating_sub(FRAME_BYTES_MAX),
        )?;
        let last_step = pass.sheet.steps.last().map(|step| step.to);
        *centre = last_step.unwrap_or(*centre);
        if ranks.iter().zip(&reaches).any(|(rank, reach)| rank.reach != *reach || last_step.is_some()) {
            ranks.iter_mut().zip(reaches).for_each(|(rank, reach)| rank.reach = reach);
            member.measure_span();
        }
        Some(last_step.is_some())
    }

    /// A client that has been answered is owed a frame that reaches the answer, even if nothing has changed.
    #[inline(never)]
    fn note_answers(&mut self, member: &mut Member) {
        member.is_answered_ahead = false;
        for (index, shard) in member.shards.iter().enumerate() {
            let answered: Position = member.answered[index];
            member.is_answered_ahead |= self.end[index] < answered;
            if self.end[index] < answered && answered <= self.heads[index] {
                self.answered.set(shard, answered);
            }
        }
    }

    /// Appends the frame of a member that has been advanced. Without a whole `seal` it has a frontier tag.
    #[inline]
    pub fn write(
        &self,
        member: &mut Member,
        advance: &Advance,
        (keys, seal): (&TokenKeys, Option<&[u8]>),
        out: &mut Vec<u8>,
    ) -> WrittenFrame {
        let sections = &self.sections[advance.sections.start as usize..advance.sections.end as usize];
        let tag = keys.tag_frontier(member.seal.id, &self.cut.frontier).to_le_bytes();
        let mut frame = self.head.begin(seal.unwrap_or(&tag), sections.len(), out);
        for (id, items) in sections {
            frame.section(*id, |out| {
                let mut writer = member.handles.section(*id);
                for item in &self.sheet.items[items.start as usize..items.end as usize] {
                    match item.content {
                        Content::Copy => {
                            let (index, update) = self.window.update(item.entry);
                            writer.put_update(index, update, out)
                        }
                        Content::Ops => writer.put_ops(self.sheet.ops_of(item), out),
                        Content::OneOp => writer.put_op(self.sheet.ops_of(item), out),
                        Content::Entering => out.extend_from_slice(self.sheet.ops_of(item)),
                    }
                }
            });
        }
        member.handles.note_positions(&self.end);
        frame.finish()
    }

    /// What the members that have been advanced lack to pass what they must. See [`Stream::closing`](super::Stream::closing).
    pub fn closing(&self, overdue: Moment) -> Option<Closing> {
        Closing::to_pass(self.mirrors, (&self.cut.frontier, &self.answered), overdue, |history, numbers| {
            let mut last = None;
            self.cut.work.add(Step::Point, 2 * numbers.len());
            history.visit_watched(numbers, &self.window.watch, |_, mark, _| last = Some(mark.stamp));
            last
        })
    }
}
