//! A shard's state, frozen at a committed position, for checkpoints, snapshots and the feed snapshots of feeds.
//!
//! An image shares its large maps with the shard, which copies only the entries that it changes meanwhile.
//! The slow part, encoding, can then run on another thread.

use crate::state::{State, is_seen};
use zonedb_format::FeedFilter;
use zonedb_format::checkpoint::shard::Checkpoint;
use zonedb_format::feed::Outline;
use zonedb_format::log::DeadLetter;
use zonedb_format::shared::Version;
use zonedb_model::codec::Malformed;
use zonedb_model::{Cells, CowMap, Position, Row, RowId, Segments, Seq, Stamp};

#[derive(Clone, Debug, PartialEq)]
pub struct Image(pub(crate) State);

impl Image {
    pub fn position(&self) -> Position {
        self.0.position
    }

    pub fn stamp(&self) -> Stamp {
        self.0.stamp
    }

    /// For the shared shard: the version that its rows are, unless they are between two.
    pub fn shared_version(&self) -> Option<Version> {
        (!self.0.is_applying_upload()).then_some(self.0.system_state.shared_version)
    }

    /// A checkpoint, for `Shard::restore`.
    pub fn encode(self) -> Vec<u8> {
        let State { id, grid, position, stamp, rows, dependencies, inbox, system_state } = self.0;
        Checkpoint { id, grid, position, stamp, rows, dependencies, inbox, system_state }.encode()
    }

    pub(crate) fn decode(checkpoint: &[u8]) -> Result<Self, Malformed> {
        let Checkpoint { id, grid, position, stamp, rows, dependencies, inbox, system_state } =
            Checkpoint::decode(checkpoint)?;
        Ok(Self(State { id, grid, position, stamp, rows, dependencies, inbox, system_state }))
    }

    /// With `stamp_before_past` set to `stamp`.
    pub fn outline(&self) -> Outline {
        let state = &self.0;
        let envelopes = state.system_state.outbox.values().flat_map(|queue| queue.after(Seq(0)));
        let mut transits: Vec<_> = envelopes.flat_map(|envelope| envelope.transits()).collect();
        transits.sort_by_key(|transit| (transit.to, transit.seq));
        let mut received: Vec<_> = state.inbox.values().map(|ack| (ack.to, ack.seq)).collect();
        received.sort_unstable();
        let mut expected: Vec<_> = state.system_state.expected.keys().copied().collect();
        expected.sort_unstable();
        Outline {
            expected: expected.into(),
            row_transfers: state.system_state.row_transfers.values().copied().collect(),
            position: state.position,
            stamp: state.stamp,
            transits,
            dependencies: state.dependencies.clone(),
            received,
            stamp_before_past: state.stamp,
        }
    }

    /// All that it stores, in no particular order. Those that are condemned are among them.
    pub fn rows(&self) -> impl Iterator<Item = Row> {
        self.0.rows.iter().map(|(&id, cells)| Row { id, cells: cells.clone() })
    }

    /// The same rows, for a reader that takes a few at a time.
    pub fn into_rows(self) -> Rows {
        Rows::new(self.0.rows, FeedFilter::ALL)
    }

    /// Of the rows that pass a filter: those that queries see, and those that are condemned.
    pub(crate) fn into_snapshotted_rows(mut self, feed_filter: FeedFilter) -> [Rows; 2] {
        let ids: Vec<_> = self.0.condemned().collect();
        let condemned = ids.iter().filter_map(|id| Some((*id, self.0.rows.remove(id)?))).collect();
        [self.0.rows, condemned].map(|rows| Rows::new(rows, feed_filter))
    }

    pub fn dead_letters(&self) -> impl Iterator<Item = &DeadLetter> {
        self.0.system_state.dead_letters.iter().map(|row_message| &**row_message)
    }
}

/// Frozen rows, which are copied from the shard a few thousand at a time.
pub struct Rows {
    ready: std::vec::IntoIter<Row>,
    rest: Segments<RowId, Cells>,
    feed_filter: FeedFilter,
}

impl Rows {
    fn new(rows: CowMap<RowId, Cells>, feed_filter: FeedFilter) -> Self {
        let mut rows = Self { ready: Vec::new().into_iter(), rest: rows.into_segments(), feed_filter };
        rows.copy_more();
        rows
    }

    pub fn is_empty(&self) -> bool {
        self.ready() == 0 && self.rest.is_empty()
    }

    /// How many have been copied, and can be taken at next to no cost.
    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    /// Copies the next few thousand if none are ready. Returns how many it has looked at, of which none may have passed.
    pub fn copy_more(&mut self) -> usize {
        if self.ready() > 0 {
            return 0;
        }
        let (mut rows, is_wanted) =
            (Vec::new(), |id: &RowId, cells: &Cells| is_seen(self.feed_filter, *id, cells));
        let count = self.rest.drain_next(is_wanted, |id, cells| rows.push(Row { id, cells }));
        self.ready = rows.into_iter();
        count
    }
}

impl Iterator for Rows {
    type Item = Row;

    fn next(&mut self) -> Option<Row> {
        while self.ready() == 0 && !self.is_empty() {
            self.copy_more();
        }
        self.ready.next()
    }
}
