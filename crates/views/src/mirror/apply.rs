//! Takes a shard's transactions into its mirror.

use super::{
    Buckets, Event, Kind, Mirror, NEVER, Packed, Placed, Stored, Version, class_of, key_of, owner_of,
};
use zonedb_format::log::{Batch, Change, LoneUpdate, Receipt, Transit, Txn};
use zonedb_model::codec::{self, Malformed};
use zonedb_model::{CellsBuf, CellsRef, ColumnSet, Moment, Place, Position, RowId, Stamp, prefetch, rare};
use zonedb_protocol::{At, prepare_update};

/// What a mirror must know of one batch that has been joined to others.
#[derive(Clone, Copy, Default)]
pub struct Arrival {
    pub last: Position,
    pub at: Moment,
    is_in_lull: bool,
}

impl Arrival {
    #[inline]
    pub fn of(batch: &Batch, now: Moment) -> Self {
        Self { last: batch.last(), at: now, is_in_lull: batch.is_in_lull() }
    }
}

impl Mirror {
    /// Takes what is new in a batch, which begins no later than just after the head.
    pub fn take(&mut self, now: Moment, batch: &Batch) -> Result<(), Malformed> {
        self.take_joined(batch, &[Arrival::of(batch, now)])
    }

    /// The same for batches that have been joined. `came` has an entry for each.
    pub fn take_joined(&mut self, batch: &Batch, mut came: &[Arrival]) -> Result<(), Malformed> {
        let mut came_after = |head: Position| {
            while came.len() > 1 && came[0].last <= head {
                came = &came[1..];
            }
            came[0]
        };
        let (mut txns, mut next) = (&batch.txns[..], batch.first);
        while self.head() >= next && !txns.is_empty() {
            codec::take::<Txn>(&mut txns)?;
            next = next.next();
        }
        while !txns.is_empty() {
            let updates: smallvec::SmallVec<[_; 16]> =
                std::iter::from_fn(|| LoneUpdate::take(&mut txns)).take(16).collect();
            if updates.is_empty() {
                self.apply(came_after(self.head()), codec::take(&mut txns)?);
            }
            // Lookups that follow each other closely wait for memory together.
            for (update, row) in updates.iter().filter_map(|it| Some((it, self.rows.get(&it.id)?))) {
                prefetch(row.cells.view().bytes());
                let buckets = self.placed.get(usize::from(update.id.table().0));
                update
                    .old
                    .point()
                    .zip(buckets)
                    .inspect(|(point, buckets)| buckets.prefetch_slot(*point, row.slot));
            }
            for update in updates {
                self.update(update.stamp, update.id, update.new);
                self.history.end_txn(update.stamp, came_after(self.head()).at);
            }
        }
        Ok(())
    }

    pub(super) fn apply(&mut self, came: Arrival, txn: Txn) {
        if came.is_in_lull && txn.is_empty() {
            return self.history.add_closing(txn.stamp, came.at);
        }
        let at = self.next_at();
        for dependency in txn.dependencies {
            self.dependencies.raise(dependency.shard, at.position, dependency.now.0);
        }
        if let Some(Receipt { from, seq }) = txn.received {
            self.received.set(from, at.position, seq.0);
        }
        for change in txn.changes {
            let mut changed = ColumnSet::ALL;
            let (id, kind, new) = match change {
                Change::Insert(row) => (row.id, Kind::Local, Some(row.cells)),
                Change::Emit(event) => (event.id, Kind::Emit, Some(event.cells)),
                Change::Delete(row) => (row.id, Kind::Local, None),
                Change::Condemn(id) => (id, Kind::Local, None),
                Change::Purge(_) => continue,
                Change::Expect(expected) => {
                    self.expected.push((expected, at.position..NEVER));
                    continue;
                }
                Change::Complete(expected) => {
                    let open = self.expected.iter_mut().filter(|it| it.0 == expected && it.1.end == NEVER);
                    open.for_each(|(_, span)| span.end = at.position);
                    continue;
                }
                Change::Give(row_transfer) => {
                    self.row_transfers.open(row_transfer);
                    continue;
                }
                Change::Land(row_transfer) => {
                    self.row_transfers.land(row_transfer, at.position);
                    continue;
                }
                Change::Arrive(row) => {
                    let from = txn.received.expect("an arrival comes in an envelope").from;
                    (row.id, Kind::Arrive { from }, Some(row.cells))
                }
                Change::Depart { transit, old } => {
                    let Transit { row, to, seq } = transit.clone();
                    changed = old.map_or(changed, |old| old.view().differences(row.cells.view()));
                    self.depart(transit, at.position);
                    (row.id, Kind::Depart { to, seq }, Some(row.cells))
                }
                Change::Update { id, new, .. } => {
                    self.update(txn.stamp, id, new.view());
                    continue;
                }
                Change::Tombstone(id) => {
                    let from = txn.received.expect("an obituary comes in an envelope").from;
                    self.tombstones.push_back((at.position, id, from));
                    continue;
                }
                Change::Release(transit) => {
                    self.release(&transit, at.position);
                    continue;
                }
            };
            let stays = new.clone().filter(|_| !matches!(kind, Kind::Depart { .. } | Kind::Emit));
            let old = self.set(id, stays.map(|cells| Version { cells, since: at.position }));
            self.history.push_event(Event { at, stamp: txn.stamp, id, kind, old, new, changed }, None);
        }
        self.history.end_txn(txn.stamp, came.at);
    }

    fn update(&mut self, stamp: Stamp, id: RowId, patch: CellsRef) {
        let Some(row) = self.rows.get(&id) else { return self.pass_over(id, patch) };
        let mut patched = CellsBuf::from(row.cells.view());
        patched.patch(patch);
        let (at, new) = (self.next_at(), patched.view().to_cells());
        self.scratch.clear();
        let is_prepared = prepare_update(at, id, row.cells.view(), patch, &mut self.scratch);
        let (changed, update) = (
            patch.columns(),
            Packed::try_from(&self.scratch[..]).ok().filter(|_| is_prepared && !patch.columns().is_empty()),
        );
        let old = self.set(id, Some(Version { cells: new.clone(), since: at.position }));
        self.history
            .push_event(Event { at, stamp, id, kind: Kind::Local, old, new: Some(new), changed }, update);
    }

    /// For a change to a row that the snapshot left out. If that puts it in the window, the window is no more use.
    pub(super) fn pass_over(&mut self, id: RowId, patch: CellsRef) {
        assert!(!self.feed_filter.passes(id), "only a row that exists is updated");
        if self.feed_filter.has_in_window(id, patch) {
            rare!("gateway: a row that was left out moves into a window");
            self.feed_filter = self.feed_filter.shut();
        }
    }

    fn next_at(&self) -> At {
        At { shard: self.shard, position: self.head().next() }
    }

    pub(super) fn depart(&mut self, transit: Transit, position: Position) {
        self.departed_by_owner.insert((owner_of(&transit), key_of(&transit)));
        let earlier = self.departed.insert(key_of(&transit), (transit, position));
        assert!(earlier.is_none(), "an envelope has a row only once");
    }

    /// Returns it, with the position of its departure.
    pub(super) fn end_transit(&mut self, transit: &Transit) -> (Transit, Position) {
        let (transit, since) = self.departed.remove(&key_of(transit)).expect("the row is in transit");
        self.departed_by_owner.remove(&(owner_of(&transit), key_of(&transit)));
        (transit, since)
    }

    fn release(&mut self, transit: &Transit, position: Position) {
        let (transit, since) = self.end_transit(transit);
        let number = self.trimmed_releases + self.released.len();
        self.release_numbers.insert(key_of(&transit), number);
        let class = class_of(since, position);
        self.released_by_class.resize_with(self.released_by_class.len().max(class + 1), Default::default);
        self.released_by_class[class].push_back(number);
        self.released_by_owner.insert((owner_of(&transit), class, number));
        while self.last_released.pop_back_if(|(other, _)| *other >= since).is_some() {}
        self.last_released.push_back((since, number));
        self.released.push_back((transit, since, position));
    }

    /// Replaces or removes a row, keeps the indexes in step, and returns what was there.
    #[inline]
    pub(super) fn set(&mut self, id: RowId, new: Option<Version>) -> Option<Version> {
        let (to, since) =
            (new.as_ref().map(|it| it.cells.place()), new.as_ref().map_or(NEVER, |it| it.since));
        let old = match (self.rows.get_mut(&id), new) {
            (Some(row), Some(Version { cells, .. })) => {
                Some(std::mem::replace(row, Stored { cells, since, ..*row }))
            }
            (None, Some(Version { cells, .. })) => self.rows.insert(id, Stored { cells, since, slot: 0 }),
            (_, None) => self.rows.remove(&id),
        };
        if !self.sorted.is_empty() {
            self.sorted.update(self.history.head().next(), id, [old.as_ref(), self.rows.get(&id)]);
        }
        let (from, slot) = old.as_ref().map_or((None, 0), |row| (Some(row.cells.place()), row.slot));
        self.reindex(id, [from, to], slot, since);
        old.map(|Stored { cells, since, .. }| Version { cells, since })
    }

    #[inline]
    fn reindex(&mut self, id: RowId, [from, to]: [Option<Place>; 2], slot: usize, since: Position) {
        let (table, rows) = (id.table(), &mut self.rows);
        if self.placed.len() <= usize::from(table.0) {
            self.placed.resize_with(usize::from(table.0) + 1, || Buckets::new(self.area));
        }
        let buckets = &mut self.placed[usize::from(table.0)];
        let note_slot = &mut |id, slot| rows.get_mut(&id).expect("a placed row exists").slot = slot;
        match (from, to) {
            (Some(Place::At(from)), Some(Place::At(point))) => {
                return buckets.update(from, slot, Placed { id, point, since }, note_slot);
            }
            (Some(Place::In(..)), _) => self.contents.reindex(id, [from, to], (slot, since), note_slot),
            _ if from == to => return,
            (Some(Place::At(point)), _) => buckets.remove(point, slot, note_slot),
            (Some(Place::With(owner)), _) => {
                assert!(self.owned.remove(&(owner, table, id)), "an owned row is indexed")
            }
            (Some(Place::Home), _) => {
                self.listed.iter_mut().for_each(|listed| _ = listed.remove(&(table, id)))
            }
            (None, _) => {}
        }
        match to {
            Some(Place::At(point)) => buckets.insert(Placed { id, point, since }, note_slot),
            Some(Place::With(owner)) => _ = self.owned.insert((owner, table, id)),
            Some(Place::Home) => self.listed.iter_mut().for_each(|listed| _ = listed.insert((table, id))),
            Some(Place::In(..)) if from.and_then(Place::room).is_none() => {
                self.contents.reindex(id, [None, to], (slot, since), note_slot)
            }
            Some(Place::In(..)) | None => {}
        }
    }
}
