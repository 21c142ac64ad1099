//! A shard's state, frozen at a committed position, for checkpoints, snapshots and the feed snapshots of feeds.
//!
//! An image shares its large maps with the shard, which copies only the entries that it changes meanwhile.
//! The slow part, encoding, can then run on another thread.

use crate::state::State;
use std::collections::hash_map::IntoIter;
use zonedb_format::checkpoint::shard::Checkpoint;
use zonedb_format::feed::Outline;
use zonedb_format::log::DeadLetter;
use zonedb_format::shared::Version;
use zonedb_model::codec::Malformed;
use zonedb_model::{Cells, CowMap, FastMap, Position, Row, RowId, Seq, Stamp};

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
        Rows(self.0.rows.into_table().into_iter())
    }

    /// The rows that queries see, and those that are condemned.
    pub(crate) fn into_snapshotted_rows(mut self) -> [Rows; 2] {
        let ids: Vec<_> = self.0.condemned().collect();
        let condemned: FastMap<_, _> =
            ids.iter().filter_map(|id| Some((*id, self.0.rows.remove(id)?))).collect();
        [self.into_rows(), Rows(condemned.into_iter())]
    }

    /// The rows that queries see. Unlike `into_snapshotted_rows`, it takes no time that grows with their number.
    pub(crate) fn into_scan(mut self) -> Scan {
        for id in Vec::from_iter(self.0.condemned()) {
            self.0.rows.remove(&id);
        }
        Scan::new(self.0.rows, |rows| Box::new(rows.iter()))
    }

    pub fn dead_letters(&self) -> impl Iterator<Item = &DeadLetter> {
        self.0.system_state.dead_letters.iter().map(|row_message| &**row_message)
    }
}

#[derive(Default)]
pub struct Rows(IntoIter<RowId, Cells>);

impl ExactSizeIterator for Rows {}

impl Iterator for Rows {
    type Item = Row;

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.0.size_hint()
    }

    fn next(&mut self) -> Option<Row> {
        self.0.next().map(|(id, cells)| Row { id, cells })
    }
}

type Entries<'a> = Box<dyn Iterator<Item = (&'a RowId, &'a Cells)> + Send + 'a>;

self_cell::self_cell! {
    /// A walk over frozen rows, which the shard still shares. A reader can look at a few at a time, and copy fewer.
    pub struct Scan {
        owner: CowMap<RowId, Cells>,
        #[not_covariant]
        dependent: Entries,
    }
}

impl Scan {
    /// Shows `visit` further rows for as long as it returns true. Returns false once there are no more.
    pub fn visit_while(&mut self, mut visit: impl FnMut(RowId, &Cells) -> bool) -> bool {
        self.with_dependent_mut(|_, entries| entries.any(|(id, cells)| !visit(*id, cells)))
    }
}
