//! The queries of a stream that have their results.

use super::area::Region;
use super::binding::{Binding, Target};
use super::{Anchor, Query};
use crate::plan::Selection;
use std::ops::{Deref, DerefMut};
use zonedb_model::Grid;
use zonedb_protocol::SubscriptionId;

/// They are in the order of their ids.
#[derive(Default)]
pub(super) struct LiveQueries(Vec<Query>);

impl Deref for LiveQueries {
    type Target = Vec<Query>;

    fn deref(&self) -> &Vec<Query> {
        &self.0
    }
}

impl DerefMut for LiveQueries {
    fn deref_mut(&mut self) -> &mut Vec<Query> {
        &mut self.0
    }
}

impl LiveQueries {
    /// The selections of the live queries, each with its binding.
    pub(super) fn bindings(&self) -> impl Iterator<Item = (&Selection, &Binding)> + Clone {
        self.0.iter().flat_map(Query::aimed)
    }

    pub(super) fn areas<'s>(&'s self, grid: &'s Grid) -> impl Iterator<Item = (&'s Selection, Region)> {
        self.bindings()
            .filter_map(|(selection, binding)| Some((selection, binding.whole_region(selection, grid)?)))
    }

    /// The row that their first area is around, of those that have a position. The anchors are in order.
    pub(super) fn centre(&self, anchors: &[Anchor]) -> Option<Anchor> {
        let rows = self.bindings().filter_map(|(selection, _)| Some(selection.walks_with()?.0));
        let places = rows.filter_map(|row| anchors.binary_search_by_key(&row, |it| it.row).ok());
        places.map(|place| anchors[place]).find(|anchor| anchor.point.is_some())
    }

    /// Takes the areas that need no walks to where their centres now are.
    pub(super) fn move_areas(&mut self, anchors: &[Anchor], grid: &Grid) {
        for query in &mut self.0 {
            for (selection, binding) in query.plan.selections.iter().zip(&mut query.bindings) {
                if let Some((row, radius)) =
                    binding.aimed(selection).walks_with().filter(|_| selection.count().is_none())
                    && let Some((centre, room)) =
                        anchors.iter().find(|it| it.row == row).and_then(Anchor::site)
                {
                    binding.target = Target::Area(Region::around(centre, radius, None, grid).in_room(room));
                }
            }
        }
    }

    /// Whether a subscription has had its snapshot.
    pub fn has(&self, id: SubscriptionId) -> bool {
        self.0.iter().any(|query| query.subscription.id == id)
    }
}
