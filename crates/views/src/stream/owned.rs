//! The rows of one owner.
//!
//! Nearly always they lie in the owner's shard. But a row that is given to an owner elsewhere chases it, and may be several
//! shards behind.

use super::cut::Cut;
use super::follow::Whereabouts;
use crate::plan::Selection;
use crate::work::Step;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::RangeBounds;
use zonedb_format::log::Transit;
use zonedb_model::{Cells, Frontier, RowId, ShardId, TableId};

pub struct Owner<'s> {
    pub row: RowId,
    pub selection: &'s Selection,
}

impl Owner<'_> {
    /// Visits the owner's next rows of one table in the true state at `cut`, beginning with the id `first`. It passes over
    /// those that the shards of `known` have by themselves. It stops after about `count` in some shard, and then returns
    /// the id to go on from.
    pub fn read<'a>(
        &self,
        cut: &Cut<'a>,
        known: &Frontier,
        (table, first): (TableId, RowId),
        count: usize,
        mut visit: impl FnMut(RowId, &'a Cells),
    ) -> Option<RowId> {
        let mirrors = || cut.iter().filter(|(mirror, _)| !known.contains(mirror.shard));
        let next =
            mirrors().filter_map(|(mirror, _)| mirror.owned_now(self.row, table, first).nth(count)).min();
        let ids = (Included(first), next.map_or(Unbounded, Excluded));
        let held = mirrors().flat_map(|(mirror, position)| {
            cut.work.add(Step::Lookup, 1);
            mirror.owned_at(position, self.row, table, first, next, cut.work)
        });
        let moving =
            self.transits(cut).filter(|(from, it)| !(known.contains(*from) && known.contains(it.to)));
        let moving = moving.map(|(_, transit)| (transit.row.id, &transit.row.cells));
        for (id, cells) in held.chain(moving.filter(|(id, _)| id.table() == table && ids.contains(id))) {
            cut.work.add(Step::Lookup, 1);
            visit(id, cells);
        }
        next
    }

    /// Everywhere that the owner has a row at `cut`.
    pub fn whereabouts(&self, cut: &Cut) -> Vec<Whereabouts> {
        cut.work.add(Step::Lookup, cut.frontier.len());
        let holders = cut.iter().filter(|(mirror, position)| {
            let rows = |table: &TableId| {
                mirror.owned_at(*position, self.row, *table, RowId::default(), None, cut.work)
            };
            self.selection.tables.iter().flat_map(rows).next().is_some()
        });
        let moving =
            self.transits(cut).map(|(from, it)| Whereabouts::Moving { from, to: it.to, seq: it.seq });
        let mut all: Vec<_> =
            holders.map(|(mirror, _)| Whereabouts::Held(mirror.shard)).chain(moving).collect();
        all.dedup();
        all
    }

    /// The owner's rows that are in transit at `cut`, each with the shard that it left.
    fn transits<'a>(&self, cut: &Cut<'a>) -> impl Iterator<Item = (ShardId, &'a Transit)> {
        let of_shard = |from| cut.transits_with(from, Some(self.row)).map(move |it| (from, it));
        cut.frontier.shards().flat_map(of_shard).filter(|(_, transit)| self.selection.reads(transit.row.id))
    }
}
