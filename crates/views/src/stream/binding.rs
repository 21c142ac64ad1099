//! What a selection is about at one moment: its *query binding*.
//!
//! With its binding, a selection tells from a row's value alone whether that is in its result.

use super::area::{Reach, Region};
use super::site::Site;
use crate::mirror::Spot;
use crate::plan::{Centre, Resolved, Scope, Selection};
use smallvec::SmallVec;
use std::sync::Arc;
use zonedb_model::order::Rank;
use zonedb_model::{Cells, Grid, Key, RowId};

#[derive(Clone, Default, PartialEq)]
pub struct Binding {
    pub target: Target,
    /// The rank of the last row, if the result has reached its limit.
    pub cutoff: Option<Rank>,
    /// What the selection's columns name, if it reads any.
    pub named: Option<Arc<Resolved>>,
}

/// The rows that a selection is pointed at, before its filters and its limit.
#[derive(Clone, Default, PartialEq)]
pub enum Target {
    #[default]
    Nothing,
    /// For a full nearest K, the region ends at the K-th row.
    Area(Region),
    /// In order.
    Keys(Keys),
    Owner(RowId),
    Shared,
}

/// A few are kept in place, since nearly every client follows its own player.
pub type Keys = SmallVec<[RowId; 2]>;

/// A row's value that has passed a selection's filters.
pub struct Candidate<'a> {
    pub id: RowId,
    pub spot: Spot,
    pub cells: &'a Cells,
    /// Its rank, if the selection has a limit.
    pub rank: Option<Box<Rank>>,
}

impl<'a> Candidate<'a> {
    #[inline(always)]
    pub fn new(selection: &Selection, id: RowId, spot: Spot, cells: &'a Cells) -> Option<Self> {
        let rank = || selection.limit.as_ref().map(|limit| limit.rank(id, cells).into());
        selection.passes_filters(id, cells).then(|| Self { id, spot, cells, rank: rank() })
    }
}

impl Target {
    /// `site_of` gives a centre's position, and `keys` are those that the selection's columns name.
    pub fn new(
        selection: &Selection,
        site_of: impl FnOnce(RowId) -> Option<Site>,
        reach: Option<Reach>,
        keys: &[Key],
        grid: &Grid,
    ) -> Self {
        match (&selection.scope, selection.reference.as_ref().map(|it| it.owner)) {
            (_, Some(Some(table))) => {
                keys.first().map_or(Self::Nothing, |key| Self::Owner(RowId::new(table, *key)))
            }
            (_, Some(None)) => Self::Keys(selection.rows_of(keys).into()),
            (Scope::Within { centre, radius, .. }, _) => {
                let centre = match *centre {
                    Centre::Point(point) => Some((point, None)),
                    Centre::Row(row) => site_of(row),
                    Centre::Named(_) => None,
                };
                Self::Area(centre.map_or(Region::default(), |(centre, room)| {
                    Region::around(centre, *radius, reach, grid).in_room(room)
                }))
            }
            (Scope::Rect(bounds), _) => {
                Self::Area(Region { bounds: bounds.within(grid.world()), circle: None, room: None })
            }
            (Scope::Keys(rows), _) => Self::Keys(Keys::from_slice(rows)),
            (Scope::OwnedBy(owner), _) => Self::Owner(*owner),
            (Scope::Shared(_), _) => Self::Shared,
        }
    }

    /// An area in a room also covers the same points of other rooms. See [`Target::is_open_to`].
    #[inline(always)]
    pub fn covers(&self, selection: &Selection, id: RowId, spot: Spot) -> bool {
        match self {
            Self::Nothing => false,
            Self::Area(region) => region.covers(id, spot.point()),
            Self::Keys(rows) => rows.binary_search(&id).is_ok(),
            Self::Owner(owner) => spot == Spot::with(*owner),
            Self::Shared => selection.names(id),
        }
    }

    /// The region is empty unless the target is an area.
    #[inline]
    pub fn region(&self) -> Region {
        if let Self::Area(region) = self { *region } else { Region::default() }
    }

    #[inline]
    pub fn owner(&self) -> Option<RowId> {
        if let Self::Owner(owner) = self { Some(*owner) } else { None }
    }

    /// The rows that it names: its keys, or its owner.
    pub fn rows(&self) -> &[RowId] {
        match self {
            Self::Keys(rows) => rows,
            Self::Owner(owner) => std::slice::from_ref(owner),
            _ => &[],
        }
    }
}

impl From<Region> for Binding {
    #[inline(always)]
    fn from(region: Region) -> Self {
        Self { target: Target::Area(region), cutoff: None, named: None }
    }
}

impl Binding {
    /// Whether a value is in the result.
    #[inline(always)]
    pub fn matches(&self, selection: &Selection, value: &Candidate) -> bool {
        self.target.covers(selection, value.id, value.spot)
            && (self.target.room().is_none() & self.named.is_none() || self.admits(value))
            && (self.cutoff.is_none() || value.rank.as_deref() <= self.cutoff.as_ref())
    }

    /// Whether a value that its target covers is on its side of the walls, and passes its filters as it aims them.
    #[inline(never)]
    pub fn admits(&self, value: &Candidate) -> bool {
        self.target.is_open_to(value.cells)
            && self.aimed_form().is_none_or(|it| it.passes_filters(value.id, value.cells))
    }

    /// Like `matches`, for a value that has not been filtered yet.
    pub fn shows(&self, selection: &Selection, id: RowId, cells: &Cells) -> bool {
        Candidate::new(self.aimed(selection), id, Spot::of(Some(cells)), cells)
            .is_some_and(|it| self.matches(selection, &it))
    }

    /// Whether a seal that was made with the other binding is good for this one.
    #[inline]
    pub fn has_token_state_of(&self, other: &Self) -> bool {
        self.cutoff == other.cutoff && self.named == other.named
    }

    /// The area with its whole radius, if the selection is by area.
    pub fn whole_region(&self, selection: &Selection, grid: &Grid) -> Option<Region> {
        matches!(self.target, Target::Area(_)).then(|| self.target.region().reaching(selection, None, grid))
    }

    /// The rows whose whereabouts decide which shards the selection reads. A row may come twice.
    pub fn anchors<'s>(&'s self, selection: &'s Selection) -> impl Iterator<Item = RowId> + 's {
        let (read, named) = match &self.named {
            Some(named) => (&named.through[..], self.target.rows()),
            None => (selection.anchors(), &[][..]),
        };
        let centre = self.aimed_form().and_then(|aimed| aimed.walks_with()).map(|(row, _)| row);
        read.iter().chain(named).copied().chain(centre)
    }
}
