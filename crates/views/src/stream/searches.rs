//! Asking the writers where the rows are that a stream is about to follow.

use super::{Starting, Stream};
use zonedb_model::{Position, RowId, ShardId};

/// A writer's answer.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub shard: ShardId,
    pub position: Position,
    pub exists: bool,
}

/// A snapshot must be no older than its subscription, so a question serves only the subscriptions that came before it.
/// Each field has the round of the last of those.
#[derive(Default)]
pub struct Search {
    pub wanted: u64,
    asked: Option<u64>,
    found: Option<(u64, Sighting)>,
}

impl Search {
    pub fn sighting_for(&self, round: u64) -> Option<Sighting> {
        self.found.filter(|(last, _)| round <= *last).map(|(_, sighting)| sighting)
    }

    fn is_open(&self) -> bool {
        self.sighting_for(self.wanted).is_none()
    }
}

impl Starting {
    /// Where a row that a column names has been found.
    pub(super) fn named_sighting(&self, row: RowId) -> Option<Sighting> {
        self.named.get(&row)?.sighting_for(0)
    }

    /// Where the anchors of the subscriptions that are starting have been found.
    pub fn sightings(&self) -> impl Iterator<Item = (RowId, ShardId)> {
        self.searches.iter().filter_map(|(row, search)| Some((*row, search.sighting_for(0)?.shard)))
    }

    /// Searches for the rows of a `Wait::Rows`, as far as `may_search` allows for each new one.
    pub fn want_rows(&mut self, rows: &[RowId], mut may_search: impl FnMut() -> bool) {
        for row in rows {
            if !self.named.contains_key(row) && may_search() {
                self.named.insert(*row, Search::default());
            }
        }
    }

    /// Up to `most` of the rows that the writers should now be asked about.
    pub fn take_searches(&mut self, most: usize) -> Vec<RowId> {
        self.round += 1;
        let all = self.searches.iter_mut().chain(&mut self.named);
        let wanted = all.filter(|(_, search)| search.asked.is_none() && search.is_open());
        wanted.take(most).map(|(row, search)| (search.asked = Some(search.wanted), *row).1).collect()
    }

    /// `found` is `None` if the search has failed.
    pub fn end_search(&mut self, row: RowId, found: Option<(ShardId, Position, bool)>) {
        let sighting = found.map(|(shard, position, exists)| Sighting { shard, position, exists });
        for search in self.searches.get_mut(&row).into_iter().chain(self.named.get_mut(&row)) {
            search.found = search.asked.take().zip(sighting).or(search.found);
        }
    }

    /// The rows that have not been found yet.
    pub fn open_searches(&self) -> impl Iterator<Item = RowId> {
        self.searches.iter().chain(&self.named).filter(|(_, search)| search.is_open()).map(|(row, _)| *row)
    }
}

impl Stream {
    /// After `Wait::Search`.
    pub fn search_again(&mut self, row: RowId) {
        if self.starting.goal.sightings.contains_key(&row) && !self.is_closing() {
            self.discard_unresolved_snapshots();
            self.starting.choose_snapshots_again();
        }
        for search in
            self.starting.searches.get_mut(&row).into_iter().chain(self.starting.named.get_mut(&row))
        {
            search.found = None;
        }
    }
}
