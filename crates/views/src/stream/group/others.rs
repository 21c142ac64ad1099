//! What a member reads besides the surroundings of its centre: rows by key, other owners' rows, lists and far areas.
//!
//! A group serves any such selection for as long as its binding stays as it is. So it sends the updates of the rows that
//! are followed, and refuses a frame in which one of them travels, comes to name other rows, or moves a list's last row.

use super::super::Stream;
use super::super::binding::{Binding, Target};
use super::super::cut::{Cut, counted_marks};
use super::super::follow::Anchor;
use super::super::wants::Reads;
use super::shape::{Kind, Shape};
use crate::mirror::{Clue, Event, Mark, Mirror, Watch};
use crate::work::Work;
use smallvec::SmallVec;
use zonedb_format::FeedFilter;
use zonedb_model::{Position, RowId, Stamp, prefetch};

pub struct Others {
    /// In the order of their rows. The centre is among them only if a bound selection goes by it.
    followed: Vec<Followed>,
    /// One for each selection that is [`Kind::Bound`], in their order.
    pub bindings: Vec<Binding>,
    /// The zones that its centre's view does not overlap, by their places among its shards, with what it reads there.
    pub far: Vec<(usize, FeedFilter)>,
    /// Its areas that are not around its centre.
    pub watch: Watch,
}

struct Followed {
    anchor: Anchor,
    /// The place of the shard in which its next change will be.
    zone: usize,
    /// Whether a bound area is around it.
    is_centre: bool,
}

/// An update of a followed row.
#[derive(Clone, Copy)]
pub struct Update<'a> {
    followed: usize,
    pub mark: &'a Mark,
    pub event: &'a Event,
}

pub type Updates<'a> = SmallVec<[Update<'a>; 4]>;

impl Others {
    /// `None` if a group could not watch some area. No anchor may be in transit.
    pub fn new(stream: &Stream, shape: &Shape, centre: Option<Anchor>) -> Option<Self> {
        let (grid, centre_row) = (&shape.grid, centre.map(|it| it.row));
        let mut followed = Vec::with_capacity(stream.anchors.len());
        let (mut bindings, mut watch, mut goes_by_centre) = (Vec::new(), Watch::default(), false);
        let mut centres = SmallVec::<[RowId; 2]>::new();
        let queries = stream.live.iter().filter(|query| !query.plan.is_shared());
        for ((selection, binding), form) in queries.flat_map(|query| query.aimed()).zip(shape.forms()) {
            match (form.kind, &binding.target) {
                (Kind::Fixed(region), _) => watch.add_far(region.bounds, &selection.tables),
                (Kind::Bound(None), Target::Area(region)) if region.room.is_some() => return None,
                (Kind::Bound(None), Target::Area(region)) if region.bounds.size() > 0 => {
                    watch.add_far(region.bounds, &selection.tables)
                }
                (Kind::Bound(_), Target::Owner(owner)) => watch.add_owner(*owner),
                _ => {}
            }
            if let Kind::Bound(_) = form.kind {
                let around = selection.walks_with().map(|(row, _)| row);
                centres.extend(around);
                goes_by_centre |=
                    binding.target.rows().iter().chain(&around).any(|row| Some(*row) == centre_row);
                // The shape's selection has the values that the columns have given it.
                bindings.push(Binding { named: None, ..binding.clone() });
            }
        }
        for &anchor in stream.anchors.iter().filter(|it| goes_by_centre || Some(it.row) != centre_row) {
            let (zone, _) = stream.frontier.index_of(anchor.whereabouts.next_in(anchor.row, grid))?;
            followed.push(Followed { anchor, zone, is_centre: centres.contains(&anchor.row) });
        }
        let (reads, view) = (Reads::new(stream.live.bindings(), &stream.anchors, grid), shape.view(centre));
        let zones = stream.frontier.shards().enumerate().filter(|(_, shard)| *shard != grid.shared_shard());
        let far = zones.filter(|(_, zone)| !view.overlaps(*zone, grid));
        Some(Self {
            followed,
            bindings,
            far: far.map(|(at, zone)| (at, reads.filter(zone))).collect(),
            watch,
        })
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch(&self.followed[..]);
        prefetch(&self.far[..]);
        prefetch(&self.bindings[..]);
    }

    /// What it reads in the shard at this place.
    #[inline]
    pub fn feed_filter(&self, zone: usize) -> FeedFilter {
        self.far.binary_search_by_key(&zone, |(at, _)| *at).map_or(FeedFilter::ALL, |it| self.far[it].1)
    }

    /// The place of the shard in which a followed row's next change will be.
    #[inline]
    pub fn zone_of(&self, row: RowId) -> Option<usize> {
        self.followed
            .binary_search_by_key(&row, |it| it.anchor.row)
            .ok()
            .map(|place| self.followed[place].zone)
    }

    pub fn anchors(&self) -> impl Iterator<Item = Anchor> {
        self.followed.iter().map(|it| it.anchor)
    }

    /// Lists the updates of its rows from `at` to the cut, in order, and fails if any change gives a selection another
    /// binding. Returns the time of the last change beyond the cut that may mean something to its client.
    #[inline]
    pub fn read<'a>(
        &self,
        shape: &Shape,
        at: &[Position],
        cut: &Cut<'a>,
        updates: &mut Updates<'a>,
    ) -> Option<Option<Stamp>> {
        let mut last_news = None;
        for (followed, it) in self.followed.iter().enumerate() {
            let (mirror, end) = cut.at_place(it.zone);
            for (mark, event) in it.changes(mirror, at[it.zone], cut.work) {
                if event.at.position <= end {
                    (!it.rebinds(shape, mark, event)).then_some(())?;
                    updates.push(Update { followed, mark, event });
                } else if self.is_news(it, shape, mark, event) {
                    last_news = last_news.max(Some(mark.stamp));
                }
            }
        }
        updates.sort_by_key(|it| (it.event.stamp, it.event.at.shard));
        Some(last_news)
    }

    /// Whether the shard at this place has changed one of its rows after `position`, in a way that its client may see.
    #[inline]
    pub fn follows_a_change(
        &self,
        shape: &Shape,
        zone: usize,
        (mirror, position): (&Mirror, Position),
        work: &Work,
    ) -> bool {
        let mut here = self.followed.iter().filter(|it| it.zone == zone);
        here.any(|it| {
            it.changes(mirror, position, work).any(|(mark, event)| self.is_news(it, shape, mark, event))
        })
    }

    /// Call it once the frame that has these is certain.
    #[inline]
    pub fn take(&mut self, updates: &[Update]) {
        updates.iter().for_each(|it| self.followed[it.followed].anchor = Anchor::after(it.mark, it.event));
    }

    /// Whether a change of a followed row may mean something to its client.
    #[inline]
    fn is_news(&self, followed: &Followed, shape: &Shape, mark: &Mark, event: &Event) -> bool {
        let names =
            |it: &Binding| matches!(&it.target, Target::Keys(rows) if rows.binary_search(&mark.id).is_ok());
        followed.rebinds(shape, mark, event)
            || shape
                .bound_selections()
                .zip(&self.bindings)
                .any(|(selection, it)| names(it) && !selection.hides(event))
    }
}

impl Followed {
    /// The changes of its row after a position.
    #[inline(always)]
    fn changes<'a>(
        &self,
        mirror: &'a Mirror,
        after: Position,
        work: &Work,
    ) -> impl Iterator<Item = (&'a Mark, &'a Event)> {
        let (row, history) = (self.anchor.row, &mirror.history);
        let upto = if history.has_changed(&[row.table()], after) { history.head() } else { after };
        counted_marks(history, after, upto, Clue::Row(row), work).filter(move |(it, _)| it.id == row)
    }

    /// Whether a change of its row may give some selection other shards, or another binding.
    #[inline]
    fn rebinds(&self, shape: &Shape, mark: &Mark, event: &Event) -> bool {
        event.update().is_none()
            || shape.is_aimed_anew_by(mark)
            || self.is_centre && Anchor::after(mark, event).site() != self.anchor.site()
    }
}
