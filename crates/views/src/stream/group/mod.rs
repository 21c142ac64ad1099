//! Makes the frames of neighbours together.
//!
//! A stream in its usual state is *parked*: a small [`Member`] has all that its next frame needs, and the stream's own
//! positions are out of date. Members that read the same shards form a [`Group`] for one turn. They share one cut, one
//! `window` of changes, one frame head and one request for closings.
//!
//! In nearly all frames no shard joins or leaves, and each anchor stays in its zone. `travel` has the others. A group judges
//! hard changes with the same `Section` and `Rim` as a walk does. It moves a member only once that member's frame is certain, so
//! it may refuse any frame at any point. The stream then takes an ordinary turn.

mod backoff;
mod bound;
mod census;
mod circle;
mod fixed;
mod member;
mod nearest;
mod others;
mod pass;
mod resting;
mod seal;
mod seen;
mod shape;
mod sight;
mod transits;
mod travel;
mod walls;
mod window;

pub(super) use backoff::Backoff;
pub use member::{Member, Shards};
pub use resting::Unpassed;
pub use seal::Sealing;
pub use travel::Travels;

use super::cut::Cut;
use super::kept::{FrontierHash, check_rim};
use super::token::Horizons;
use super::wants::LOOKAHEADS_A_ZONE;
use super::{Closing, TokenKeys};
use crate::mirror::{Mark, Watch};
use crate::work::Step;
use crate::{Limits, Mirrors};
use member::ShardBits;
use others::{Update, Updates};
use pass::{Content, Pass, Sheet};
use shape::{Kind, Shape, Shapes};
use sight::Sight;
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use transits::Transits;
use travel::{PATH_MIN, Route};
use window::{Index, Numbers, Window};
use zonedb_format::FeedFilter;
use zonedb_model::planted::Bug;
use zonedb_model::usage::Cost;
use zonedb_model::{Area, Frontier, Grid, Moment, Position, Rect, ShardId, Stamp, rare};
use zonedb_protocol::SubscriptionId;
use zonedb_protocol::binary::{FrameHead, WrittenFrame};

/// A group leaves a frame with more bytes of ops to a draft, which can be interrupted and is counted against a gateway's
/// memory. Updates that it copies are short, so only their number is limited, as in any frame.
const FRAME_BYTES_MAX: usize = 64 << 10;

/// In a window of so many entries a member's first is searched for, since those who catch up all begin elsewhere.
const LONG_WINDOW: usize = 128;

/// A position for each of a group's shards. It lasts for one turn, so it can have more room than a member's.
type Places = SmallVec<[Position; 14]>;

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
    /// Those of them that the members have yet to read. See [`Roster::join`].
    joined: ShardBits,
    /// The earliest and the latest of their positions.
    low: Places,
    high: Places,
    /// No other change can concern any of them, even after a step.
    watch: Watch,
    /// Either all have a centre or none has.
    has_centres: bool,
    widest_radius: i32,
    centres: Rect,
    /// Whether any has [far zones](Member::far_zones).
    pub has_others: bool,
    /// Whether any is quick. See [`Roster::watch_path`].
    pub has_quick: bool,
    /// What they read of the shared shard.
    shared_filter: FeedFilter,
    /// The address of the last shape that this has taken in.
    last_shape: usize,
}

impl Roster {
    #[inline]
    pub fn new(first: &Member) -> Self {
        let (Member { shards, at, others, .. }, shape) = (first, &first.shape);
        let [area, centres] = [first.span, 0].map(|radius| Rect::around(first.centre, radius));
        Self {
            shards: Shards::from_slice(shards),
            joined: 0,
            low: Places::from_slice(at),
            high: Places::from_slice(at),
            watch: first.watch(area),
            has_centres: shape.has_centre,
            widest_radius: shape.radius,
            centres,
            has_others: others.is_some(),
            has_quick: first.is_quick,
            shared_filter: shape.shared_filter,
            last_shape: Arc::as_ptr(shape).addr(),
        }
    }

    /// Returns false, and adds nothing, if the member reads other shards or is behind a wall.
    #[inline]
    pub fn add(&mut self, member: &Member) -> bool {
        if member.shards != self.shards
            || member.room != self.watch.room
            || member.has_centre() != self.has_centres
        {
            return false;
        }
        if member.at[..] != self.low[..] {
            for ((low, high), at) in self.low.iter_mut().zip(&mut self.high).zip(&member.at) {
                (*low, *high) = (*at.min(low), *at.max(high));
            }
        }
        if !Bug::GroupWatchesOnlyItsFirst.is_planted() {
            self.watch.area = self.watch.area.joined(Rect::around(member.centre, member.span));
        }
        self.watch.add_owner(member.anchor);
        self.has_quick |= member.is_quick;
        self.centres = self.centres.joined(Rect::around(member.centre, 0));
        self.widest_radius = self.widest_radius.max(member.shape.radius);
        if let Some(others) = &member.others {
            self.watch.join_far(&others.watch);
            self.has_others = true;
        }
        let shape = Arc::as_ptr(&member.shape).addr();
        if !member.shape.is_plain && std::mem::replace(&mut self.last_shape, shape) != shape {
            self.shared_filter = self.shared_filter | member.shape.shared_filter;
        }
        true
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().copied()
    }

    /// What they read of the shared shard, if they read that.
    pub fn shared_filter(&self, grid: &Grid) -> Option<FeedFilter> {
        (self.shards.last() == Some(&grid.shared_shard())).then_some(self.shared_filter)
    }

    /// Zones among which are all that its members' views overlap, or could soon reach.
    pub fn zones_around(&self, grid: &Grid) -> impl Iterator<Item = ShardId> + use<> {
        let bounds = self.centres.grown(self.widest_radius + grid.zone_mm / LOOKAHEADS_A_ZONE);
        let area = Area { room: self.watch.room.map(|room| room.id()), bounds };
        self.has_centres.then(|| grid.shards_in(area)).into_iter().flatten()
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
    end: Places,
    heads: Places,
    /// The places of the zones that are mirrored only in part.
    sifted: SmallVec<[u8; 16]>,
    /// The stamps of the cut's last transactions in its zones, and in the shared shard.
    latest: Horizons,
    /// In each zone, a position beyond the cut at which some member's call has been answered.
    answered: Frontier,
    /// The latest change beyond the cut of a row that some member follows, and may see.
    last_news: Option<Stamp>,
    /// Where the window begins, if all the members began there.
    low: Option<Places>,
    /// That of the members that have been advanced. It is `None` if nothing is beyond the cut.
    sight: Option<Sight>,
    /// Where the last member began.
    start: Option<Start>,
    start_at: Places,
}

/// What members have in common that begin at the same positions.
#[derive(Clone, Copy)]
struct Start {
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
    /// Whether the member's centre has crossed a border, or its view has changed zones. See [`Group::travels`].
    pub has_travelled: bool,
    /// Whether its centre has ended in another zone.
    has_crossed: bool,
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
        let (grid, mut heads, mut sifted) = (mirrors.grid(), Places::new(), SmallVec::new());
        for (index, shard) in roster.shards().enumerate() {
            let mirror = mirrors.mirror(shard).filter(|it| it.history.oldest() <= roster.low[index])?;
            if mirror.feed_filter != FeedFilter::ALL && shard != grid.shared_shard() {
                roster.has_others.then(|| sifted.push(index as u8))?;
            }
            heads.push(mirror.head());
        }
        let start = Frontier::from_iter(roster.shards().zip(roster.high.iter().copied()));
        let cut = Cut::latest(mirrors, &start, &start, None, |_| true).ok();
        let cut = cut.filter(|cut| !cut.stands_still && cut.held_by.is_none())?.into_room(roster.watch.room);
        let (mut end, mut latest) = (Places::default(), Horizons::default());
        for (mirror, position) in cut.iter() {
            end.push(position);
            latest.raise(mirror.shard, grid, mirror.history.stamp_at(position));
        }
        let Self { index, masked, sheet, head, sections, .. } = self;
        let mut window = Window::new((index, masked), &cut, &roster.low, roster.watch, grid, limits)?;
        if roster.joined != 0 {
            window.join(roster.joined, &cut, grid);
        }
        sheet.clear();
        sections.clear();
        head.set(&cut.frontier);
        let (transits, answered) = (Transits::at(&cut), Frontier::default());
        let sight = (end != heads).then(Sight::default);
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
            sifted,
            latest,
            answered,
            last_news: None,
            low: (roster.low == roster.high).then(|| Places::from_slice(&roster.low)),
            sight,
            start: None,
            start_at: Places::new(),
        })
    }
}

impl<'a> Group<'a> {
    /// Moves a member of the roster to the group's cut, within about a `budget` of work. After `None` it has not moved,
    /// and must take an ordinary turn.
    #[inline]
    pub fn advance(&mut self, member: &mut Member, limits: &Limits, budget: Duration) -> Option<Advance> {
        self.sheet.route = Route::Plain;
        let lacks_shards = member.shards.len() < self.end.len();
        if lacks_shards {
            self.add_joined_zones(member);
        }
        let advance = self.advance_in_all_shards(member, limits, budget);
        if lacks_shards && advance.is_none() {
            self.take_back_joined_zones(member);
        }
        advance
    }

    #[inline(always)]
    fn advance_in_all_shards(
        &mut self,
        member: &mut Member,
        limits: &Limits,
        budget: Duration,
    ) -> Option<Advance> {
        let start = match self.start {
            Some(start) if self.start_at[..] == member.at[..] => start,
            _ => self.begin_at(&member.at)?,
        };
        let shape = Arc::as_ptr(&member.shape).addr();
        if !member.shape.is_plain && start.readable != shape {
            self.is_readable_by(&member.shape, &member.at).then_some(())?;
            self.start = Some(Start { readable: shape, ..start });
        }
        self.cut.work.add(Step::Lookup, 1);
        let (sections, mut stepped) = (self.sections.len() as u32, Some(false));
        if member.others.is_some() || !self.sifted.is_empty() {
            stepped = self.make_sections_with_others(member, &start, limits, budget);
        } else if start.first < self.window.len() {
            stepped = self.make_sections(member, (&start, &[]), limits, budget);
        }
        let new_home = if let Route::Travelled { home } = self.sheet.route { Some(home) } else { None };
        // An earlier cut than expected has left out the step for which the zones were joined.
        let stepped = stepped.filter(|_| self.window.joined == 0 || new_home.is_some());
        if stepped.is_some() && !member.ranks.is_empty() {
            self.pass_unread_rims(member, start.span);
        }
        member.broken = member.broken.or(self.cut.work.take_broken());
        let (Some(has_stepped), None) = (stepped, member.broken) else {
            rare!("gateway: a group leaves a frame to its stream");
            self.sections.truncate(sections as usize);
            member.was_refused = true;
            return None;
        };
        member.at.copy_from_slice(&self.end);
        if member.is_answered_ahead {
            self.note_answers(member);
        }
        if let Some(sight) = &mut self.sight {
            sight.add(member);
        }
        let sections = sections..self.sections.len() as u32;
        let is_news = has_stepped || !sections.is_empty();
        Some(Advance {
            sections,
            is_news,
            has_travelled: new_home.is_some(),
            has_crossed: new_home.is_some_and(|home| std::mem::replace(&mut member.home, home) != home),
            oldest: start.oldest_unsent,
            cost: self.cut.work.take(),
        })
    }

    /// Takes along the rims of the selections that have read no change, if the window would have had any that concerns them.
    #[inline(never)]
    fn pass_unread_rims(&self, member: &mut Member, span: [FrontierHash; 2]) {
        let forms = member.shape.forms();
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
    fn begin_at(&mut self, at: &[Position]) -> Option<Start> {
        let (from, frontier) = (|| at.iter().copied(), &self.cut.frontier);
        let numbers =
            || Numbers::from_iter(self.cut.iter().zip(at).map(|((it, _), at)| it.history.changes_until(*at)));
        let first = match self.window.len() {
            0 => 0,
            _ if self.low.as_deref() == Some(at) => 0,
            _ if Bug::GroupStartsAllTogether.is_planted() => 0,
            LONG_WINDOW.. if self.is_one_time(at) => self.window.search_first(&numbers()),
            length => {
                self.cut.work.add(Step::Point, length);
                self.window.first_from(&numbers())?
            }
        };
        let moved = self.cut.iter().zip(from()).filter(|((it, end), at)| *at < it.history.last_real(*end));
        let oldest_unsent = moved.filter_map(|((it, _), at)| Some(it.history.first_real_after(at)?.1)).min();
        let span = [FrontierHash::of(frontier.shards().zip(from())), FrontierHash::of(frontier.iter())];
        self.start_at = Places::from_slice(at);
        Some(*self.start.insert(Start { span, first, oldest_unsent, readable: 0 }))
    }

    /// Whether all of the zones' transactions up to these positions are earlier than all that follow them in the cut.
    fn is_one_time(&self, at: &[Position]) -> bool {
        self.cut.work.add(Step::Lookup, 1);
        let shared = self.mirrors.grid().shared_shard();
        let zones =
            || self.cut.iter().zip(at.iter().copied()).filter(|((mirror, _), _)| mirror.shard != shared);
        let last = zones().map(|((mirror, _), at)| mirror.history.stamp_at(at)).max();
        zones().all(|((mirror, end), at)| at >= end || Some(mirror.history.stamp_at(at.next())) > last)
    }

    /// Whether the shared tables that it reads are mirrored and unchanged, and no row lacks a migration that it needs.
    #[inline(never)]
    fn is_readable_by(&self, shape: &Shape, at: &[Position]) -> bool {
        let shared = self.mirrors.grid().shared_shard();
        self.cut.iter().zip(at).all(|((mirror, _), &at)| {
            let is_at_rest = || {
                mirror.feed_filter.includes(shape.shared_filter)
                    && !mirror.history.has_changed(&shape.shared_tables, at)
            };
            (mirror.shard != shared || is_at_rest())
                && shape.requirements.iter().all(|it| mirror.unmigrated(*it, at, self.cut.work).is_none())
        })
    }

    /// The same as `make_sections`, for any member. It also moves the rows that the member follows.
    #[inline(never)]
    fn make_sections_with_others(
        &mut self,
        member: &mut Member,
        start: &Start,
        limits: &Limits,
        budget: Duration,
    ) -> Option<bool> {
        let (others, cut) = (member.others.as_deref()?, &self.cut);
        let is_read = |zone: usize| cut.at_place(zone).0.feed_filter.includes(others.feed_filter(zone));
        self.sifted.iter().all(|zone| is_read(usize::from(*zone))).then_some(())?;
        let mut updates = Updates::new();
        self.last_news = self.last_news.max(others.read(&member.shape, &member.at, cut, &mut updates)?);
        if updates.is_empty() && start.first == self.window.len() {
            return Some(false);
        }
        let has_stepped = self.make_sections(member, (start, &updates), limits, budget)?;
        member.others.as_mut()?.take(&updates);
        Some(has_stepped)
    }

    /// Puts a member's sections on the sheet, and moves its centre. Returns whether that has stepped.
    #[inline(always)]
    fn make_sections(
        &mut self,
        member: &mut Member,
        (&Start { first, span, .. }, updates): (&Start, &[Update<'a>]),
        limits: &Limits,
        budget: Duration,
    ) -> Option<bool> {
        let Member { shape, others, anchor, centre, at, ranks, handles, .. } = member;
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
            others: others.as_deref(),
            updates,
            bindings_read: 0,
            room,
            budget,
        };
        if shape.has_centre {
            let followed = pass.follow_anchor(member.home, shape);
            if let Some(step) = pass.sheet.steps.last() {
                member.is_quick =
                    centre.distance_squared(step.to) >= (PATH_MIN * PATH_MIN) as u64 && member.room.is_none();
            }
            followed?;
        }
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
        for (index, &shard) in member.shards.iter().enumerate() {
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
            let (mut watched, sight) = (SmallVec::<[_; 32]>::new(), self.sight.as_ref()?);
            self.cut.work.add(Step::Point, 2 * numbers.len());
            history.visit_watched(numbers, &self.window.watch, |_, mark, event| watched.push((mark, event)));
            let last = watched.iter().rfind(|(mark, event)| {
                self.cut.work.add(Step::Change, 1);
                sight.may_see(mark, event)
            });
            last.map(|(mark, _)| mark.stamp).max(self.last_news)
        })
    }
}
