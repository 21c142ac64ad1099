//! Parks a stream, and takes it up again.

use super::super::area::{Reach, Region};
use super::super::band::Band;
use super::super::binding::Target;
use super::super::follow::{Anchor, Whereabouts};
use super::super::kept::Kept;
use super::super::wants::LOOKAHEADS_A_ZONE;
use super::super::{Query, Stream, TokenKeys};
use super::Groups;
use super::others::Others;
use super::seal::Seal;
use super::shape::Shape;
use crate::mirror::{PLANE, Room, Watch};
use crate::ring::distance;
use crate::{Broken, Mirrors};
use smallvec::SmallVec;
use std::cell::Cell;
use std::sync::Arc;
use zonedb_format::FeedFilter;
use zonedb_model::{Point, Position, Rect, RowId, ShardId, prefetch};
use zonedb_protocol::Handles;

/// A group cannot be interrupted within a member's turn, which looks at each of its shards.
pub const SHARDS_MAX: usize = ShardBits::BITS as usize;
/// A window has room for steps of up to this many millimetres beyond its members' views.
const STEP_MAX: i32 = 20_000;
/// A nearest K in a dense crowd has less, or its window would hold mostly changes that it cannot see.
pub const STEP_MIN: i32 = 4_000;
/// In a frame with such a step, a nearest K can also come to reach this many times as far.
const GROWTH_MAX: f64 = 1.2;

/// One for each of a member's shards, in their order. A view that is no wider than a zone overlaps four.
pub type Positions = SmallVec<[Position; 5]>;
/// The shards that a member reads, in order.
pub type Shards = SmallVec<[ShardId; 8]>;
/// A bit for each of those.
pub type ShardBits = u128;

/// A parked stream: all that changes from one of its usual frames to the next.
#[repr(C)]
pub struct Member {
    pub(super) shards: Shards,
    /// Which of them holds its centre.
    pub(super) home: u8,
    /// Whether some of `answered` may be beyond `at`.
    pub(super) is_answered_ahead: bool,
    /// Whether a group has left a frame to its stream.
    pub(super) was_refused: bool,
    /// See [`PATH_MIN`](super::travel::PATH_MIN).
    pub(super) is_quick: bool,
    pub(super) broken: Option<Broken>,
    /// How far from the centre its group's window must reach.
    pub(super) span: i32,
    pub(super) shape: Arc<Shape>,
    /// `None` if all its queries of zones are about its centre.
    pub(super) others: Option<Box<Others>>,
    /// The row at its centre, and where that is, if its shape has one.
    pub(super) anchor: RowId,
    pub(super) centre: Point,
    pub(super) room: Option<Room>,
    pub(super) at: Positions,
    pub(super) seal: Seal,
    pub(super) handles: Handles,
    /// One for each nearest K, in the order of the selections.
    pub(super) ranks: SmallVec<[Rank; 1]>,
    /// How far its client's calls have been answered.
    pub(super) answered: Positions,
}

/// Where a nearest K ends.
pub(super) struct Rank {
    pub reach: Option<Reach>,
    pub band: Kept,
}

impl Member {
    /// Its shards, by which to sort it among its neighbours. Those of its view lead, so that it is served while they are in
    /// the cache.
    #[inline]
    pub fn shards_in_sweep(&self) -> impl Iterator<Item = ShardId> {
        let home = self.others.as_ref().map(|_| self.shards[usize::from(self.home)]);
        home.into_iter().chain(self.shards.iter().copied())
    }

    /// The zones that its view does not overlap, each with what it reads there.
    #[inline]
    pub fn far_zones(&self) -> impl Iterator<Item = (ShardId, FeedFilter)> {
        self.others
            .iter()
            .flat_map(|it| &it.far)
            .map(|(zone, feed_filter)| (self.shards[*zone], *feed_filter))
    }

    /// The changes that may concern it, if those around its centre are all within `area`.
    #[inline]
    pub(super) fn watch(&self, area: Rect) -> Watch {
        let mut watch =
            Watch { area, room: self.room, ..self.others.as_ref().map(|it| it.watch).unwrap_or_default() };
        watch.add_owner(self.anchor);
        watch
    }

    pub fn has_centre(&self) -> bool {
        self.shape.has_centre
    }

    /// The rows that it follows, in order.
    pub(super) fn anchors(&self) -> SmallVec<[Anchor; 8]> {
        let mut anchors = SmallVec::<[Anchor; 8]>::from_iter(self.others.iter().flat_map(|it| it.anchors()));
        if let (true, Err(place)) =
            (self.has_centre(), anchors.binary_search_by_key(&self.anchor, |it| it.row))
        {
            let whereabouts = Whereabouts::Held(self.shards[usize::from(self.home)]);
            anchors.insert(
                place,
                Anchor { row: self.anchor, whereabouts, point: Some(self.centre), room: self.room },
            );
        }
        anchors
    }

    /// How far it has come in each of its shards.
    pub fn positions(&self) -> impl Iterator<Item = (ShardId, Position)> {
        self.shards.iter().copied().zip(self.at.iter().copied())
    }

    pub fn centre(&self) -> Point {
        self.centre
    }

    /// Centres for which [`Stream::zones_ahead`] gives the same zones as for this one.
    pub fn same_zones_ahead(&self, centre: Point) -> Rect {
        if !self.has_centre() {
            return Rect::around(self.centre, 0);
        } else if PLANE.contains(centre) {
            return PLANE;
        }
        let zone = self.shape.grid.zone_mm;
        let reach = self.shape.radius + zone / LOOKAHEADS_A_ZONE;
        let room = |at: i32| {
            let [low, high] = [at - reach, at + reach].map(|edge| edge.rem_euclid(zone));
            [at - low.min(high), at + zone - low.max(high)]
        };
        let [[left, right], [top, bottom]] = [centre.x, centre.y].map(room);
        Rect { min: Point { x: left, y: top }, max: Point { x: right, y: bottom } }
    }

    /// The memory that its handles take.
    pub fn held_bytes(&self) -> usize {
        self.handles.held_bytes()
    }

    /// Announces an `advance`.
    #[inline]
    pub fn prefetch_bands(&self) {
        self.ranks.iter().filter_map(|rank| rank.band.hint()).for_each(prefetch);
        if let Some(others) = self.others.as_deref() {
            prefetch(others);
            prefetch(&self.shards[..]);
            prefetch(&self.at[..]);
            self.handles.prefetch_spilled();
        }
    }

    /// The same, one pointer deeper.
    #[inline]
    pub fn prefetch_rims(&self) {
        self.ranks.iter().filter_map(|rank| rank.band.hint()?.rim()).for_each(|rim| rim.prefetch());
        self.others.as_deref().inspect(|others| others.prefetch());
    }

    /// Call it after its stream has noted an answer.
    #[inline]
    pub fn note_answers(&mut self, stream: &Stream) {
        for ((shard, at), answered) in self.shards.iter().zip(&self.at).zip(&mut self.answered) {
            *answered = stream.answered.get(*shard).unwrap_or_default();
            self.is_answered_ahead |= *answered > *at;
        }
    }

    pub(super) fn measure_span(&mut self) {
        let spans =
            self.ranks.iter().zip(&self.shape.nearest_radii).map(|(Rank { reach, band }, &radius)| {
                let Some((squared, _)) = reach else { return radius + STEP_MAX };
                let ring = band.hint().and_then(Band::rim).map(|rim| rim.ring());
                let watched = ring.map_or(0.0, |ring| ring.outer + distance(ring.centre, self.centre));
                let reach = (*squared as f64).sqrt();
                (watched.max(GROWTH_MAX * reach) as i32).min(radius)
                    + (reach as i32).clamp(STEP_MIN, STEP_MAX)
            });
        self.span = spans.fold(self.shape.circle_radius.map_or(0, |radius| radius + STEP_MAX), i32::max);
    }
}

impl Stream {
    /// Whether its next frame depends on nothing but its frontier, its bindings and its seal.
    fn is_at_rest(&self) -> bool {
        !(self.owes_frame || self.may_shrink || self.is_unverified)
            && self.underway.is_none()
            && self.awaited.is_none()
            && self.reset.is_none()
            && self.spans_migration.is_none()
            && self.starting.queries.is_empty()
            && self.behind_reset.is_empty()
            && self.ended.is_empty()
            && self.dropped.is_empty()
            && self.cut.is_empty()
            && self.unchecked.is_empty()
            && self.doubts.is_empty()
            && self.lulled.is_empty()
    }

    /// Hands the stream and its client's handles over to groups, if they can go on from here.
    ///
    /// Until `unpark`, the stream may only be told of answers, and asked which shards and anchors it has.
    pub fn park(
        &mut self,
        handles: &mut Handles,
        mirrors: &dyn Mirrors,
        groups: &mut Groups,
        keys: &TokenKeys,
    ) -> Option<Member> {
        let grid = mirrors.grid();
        if !self.backoff.may_park()
            || self.frontier.len() > SHARDS_MAX
            || self.frontier.shards().next()? == grid.shared_shard()
            || !self.is_at_rest()
            || self.anchors.iter().any(|it| matches!(it.whereabouts, Whereabouts::Moving { .. }))
            || !handles.frontier().shards().eq(self.frontier.shards())
        {
            return None;
        }
        let centre = self.live.centre(&self.anchors);
        let home = match centre.map(|it| it.whereabouts) {
            Some(Whereabouts::Held(home)) => self.frontier.index_of(home)?.0 as u8,
            Some(_) => return None,
            // Streams share the very bytes of a fixed plan's sections, which an edge's link then carries once.
            None if self.live.iter().any(|query| query.plan.is_fixed) => return None,
            None => 0,
        };
        let shape = groups.shapes.of(&self.live, centre.map(|it| it.row), grid)?;
        let others = match shape.has_others || !shape.has_centre || self.anchors.len() > 1 {
            true => Some(Box::new(Others::new(self, &shape, centre)?)),
            false => None,
        };
        let (shards, at): (Shards, Positions) = self.frontier.iter().unzip();
        for (index, zone) in shards.iter().enumerate().filter(|(_, it)| **it != grid.shared_shard()) {
            let needed = others.as_ref().map_or(FeedFilter::ALL, |it| it.feed_filter(index));
            mirrors.mirror(*zone).filter(|it| it.feed_filter.includes(needed))?;
        }
        let seal = self.last_seal.lend(&shards, keys, || self.live.encode(&self.maybe_forgotten, keys));
        let mut member = Member {
            shards,
            home,
            is_answered_ahead: false,
            was_refused: false,
            is_quick: self.is_quick,
            broken: None,
            span: 0,
            ranks: self
                .live
                .iter()
                .take_while(|_| !shape.nearest_radii.is_empty())
                .flat_map(Query::take_ranks)
                .collect(),
            shape,
            others,
            anchor: centre.map(|it| it.row).unwrap_or_default(),
            centre: centre.and_then(|it| it.point).unwrap_or_default(),
            room: centre.and_then(|it| it.room),
            answered: at.clone(),
            at,
            seal,
            handles: std::mem::take(handles),
        };
        member.measure_span();
        member.note_answers(self);
        Some(member)
    }

    /// Takes the stream to where its member is, and returns its client's handles.
    pub fn unpark(&mut self, member: Member) -> Handles {
        self.is_quick = member.is_quick;
        match &member.others {
            Some(_) => {
                self.anchors.copy_from_slice(&member.anchors());
                self.backoff.note(!member.positions().eq(self.frontier.iter()), member.was_refused);
            }
            None => {
                let (anchor, home) = (&mut self.anchors[0], member.shards[usize::from(member.home)]);
                (anchor.point, anchor.whereabouts) = (Some(member.centre), Whereabouts::Held(home));
            }
        }
        let Member { shards, shape, anchor, centre, room, at, seal, ranks, handles, broken, .. } = member;
        // These have left the cache since its last visit, and are waited for together.
        for query in self.live.iter() {
            prefetch(&query.plan.selections[..]);
            prefetch(&query.bindings[..]);
        }
        self.last_seal.take_back(seal, &shards);
        if self.frontier.len() == shards.len() {
            self.frontier.positions_mut().zip(at).for_each(|(position, at)| *position = at);
        } else {
            self.frontier = shards.into_iter().zip(at).collect();
        }
        (self.broken, self.owes_frame) = (broken, self.owes_frame || broken.is_some());
        let mut ranks = ranks.into_iter();
        for Query { plan, bindings, bands, .. } in self.live.iter_mut() {
            for (index, (selection, binding)) in plan.selections.iter().zip(bindings).enumerate() {
                let around = binding.aimed(selection).walks_with();
                let Some((_, radius)) = around.filter(|(row, _)| shape.has_centre && *row == anchor) else {
                    continue;
                };
                let rank = selection.nearest().and_then(|_| ranks.next());
                let reach = rank.as_ref().and_then(|rank| rank.reach);
                binding.target =
                    Target::Area(Region::around(centre, radius, reach, &shape.grid).in_room(room));
                if let Some(band) = rank.map(|rank| rank.band).filter(|band| band.hint().is_some()) {
                    bands.resize_with(bands.len().max(index + 1), Default::default);
                    bands[index].set(band);
                }
            }
        }
        handles
    }
}

impl Query {
    fn take_ranks(&self) -> impl Iterator<Item = Rank> {
        let selections = self.plan.selections.iter().zip(&self.bindings).enumerate();
        let ranked = selections
            .filter(|(_, (it, binding))| it.nearest().and(binding.target.region().circle).is_some());
        ranked.map(|(index, (_, binding))| Rank {
            reach: binding.target.region().reach(),
            band: self.bands.get(index).map(Cell::take).unwrap_or_default(),
        })
    }
}
