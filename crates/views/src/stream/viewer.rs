//! What a stream does for the selections whose centre or filters read a column. See [`crate::plan::Viewer`].

use super::Stream;
use super::area::search;
use super::binding::Binding;
use super::scan::{Cuts, Pass};
use super::section::Section;
use crate::plan::Selection;
use crate::ring::Ring;
use std::sync::Arc;
use zonedb_model::{Rect, RowId, ShardId};

impl Binding {
    /// The selection with the centre and the values that this binding has read.
    #[inline(always)]
    pub fn aimed<'s>(&'s self, selection: &'s Selection) -> &'s Selection {
        self.aimed_form().map_or(selection, |aimed| aimed)
    }

    /// The same, if the selection has a viewer.
    #[inline(always)]
    pub fn aimed_form(&self) -> Option<&Arc<Selection>> {
        self.named.as_ref()?.aimed.as_ref()
    }

    /// Whether both have read values, and not the same.
    #[inline]
    pub fn filters_otherwise_than(&self, other: &Self) -> bool {
        self.aimed_form().zip(other.aimed_form()).is_some_and(|(own, other)| own.hash != other.hash)
    }
}

/// Writes the rows of a strip that leave or enter an area whose filters have changed. Their points do not tell which.
#[inline(never)]
pub fn refilter_strip(
    [base, next]: [&Binding; 2],
    pass: Pass,
    strip: Rect,
    cuts: Cuts,
    section: &mut Section,
) {
    let (binding, cut) = if pass == Pass::Leaving { (base, cuts.before) } else { (next, cuts.after) };
    let (selection, region) = (section.selection, binding.target.region());
    let (disc, cut) = (Ring { inner: 0.0, ..region.edge() }, cut.facing(region.room));
    let wanted = |point| region.covers(RowId::default(), point) & strip.contains(point);
    search(binding.aimed(selection), (strip, &disc), wanted, &cut, |found, shard| {
        let [was, is] = [base, next].map(|it| it.shows(selection, found.id, found.cells()));
        match pass {
            Pass::Leaving if was && !is => section.leave(found.id),
            Pass::Entering if is && !(was && cuts.before.frontier.contains(shard)) => {
                section.enter(found.id, found.cells())
            }
            _ => {}
        }
    });
}

impl Stream {
    /// Where the row is that a column names as a view's centre, if there is one. That is where its client plays.
    pub fn zone_of_named_centre(&self) -> Option<ShardId> {
        let queries = self.live.iter().filter(|_| self.anchors.len() > 1);
        let mut selections = queries.flat_map(|query| query.plan.selections.iter().zip(&query.bindings));
        selections.find_map(|(selection, binding)| {
            let (centre, _) =
                binding.aimed(selection).walks_with().filter(|_| selection.has_named_centre())?;
            Some(self.anchor(centre)?.whereabouts.shard())
        })
    }

    /// Whether such a view has yet to find its centre.
    pub fn seeks_named_centre(&self) -> bool {
        self.starting.queries.iter().flat_map(|query| &query.plan.selections).any(Selection::has_named_centre)
    }
}
