//! Questions that the layers above ask of a shard's state. None of them changes it.

use crate::limits::{Limits, POINTER_FRESH_FOR, UNACKNOWLEDGED_ORDERED_MESSAGES};
use crate::state::State;
use crate::state::sizes::{FRAMING_BYTES, encoded_bytes, owner_of, timer_bytes};
use zonedb_format::log::RowMessageId;
use zonedb_format::shard::mail::{DeferredTask, Envelope};
use zonedb_format::shard::order::{OrderEntry, Slot};
use zonedb_format::shard::payers::Payer;
use zonedb_format::shard::row_metadata::Pointer;
use zonedb_format::shard::timers::Timer;
use zonedb_model::planted::Bug;
use zonedb_model::{Frontier, Holder, Place, Position, RowId, Seq, ShardId, TableId, Timestamp};

impl State {
    /// The envelope in which a key's row metadata has left this shard, until that has been acknowledged.
    pub fn envelope_with(&self, row: RowId) -> Option<&Envelope> {
        let pointer = self.system_state.pointers.get(&row)?;
        self.system_state.outbox.get(&pointer.to)?.get(pointer.seq?)
    }

    /// Where something for `row` should go from the shard that it starts in. It may be this one.
    pub fn first_hop(&self, row: RowId, wall: Timestamp) -> ShardId {
        let stale = |pointer: &Pointer| wall - pointer.since > POINTER_FRESH_FOR;
        if !self.is_home_of(row) && self.system_state.pointers.get(&row).is_some_and(stale) {
            return self.grid.home(row.key());
        }
        self.route(row).unwrap_or(self.id)
    }

    /// The row to which an event with this place must be sent, or `None` if this shard can log it.
    /// A watcher reads only the shards that its query touches, so an event is logged where a row with the same place would be.
    pub fn addressee_of_event(&self, place: Place) -> Option<RowId> {
        let row = match self.grid.holder(place)? {
            Holder::Zone(zone) => RowId::of_zone(zone),
            Holder::Owner(owner) => owner,
            Holder::Home => return None,
        };
        self.route(row).filter(|_| !Bug::LogEventWhereEmitted.is_planted()).map(|_| row)
    }

    /// The deleted owner whose rows are being deleted now, if there is one.
    pub fn deleted_owner(&self) -> Option<RowId> {
        match **self.system_state.deferred_tasks.front()? {
            DeferredTask::Delete { owner, .. } | DeferredTask::Purge { owner, .. } => Some(owner),
            _ => None,
        }
    }

    /// The rows that are deleted, but still stored.
    pub fn condemned(&self) -> impl Iterator<Item = RowId> {
        let deferred_tasks = self.system_state.deferred_tasks.after(Seq(0));
        deferred_tasks
            .flat_map(
                |deferred_task| {
                    if let DeferredTask::Purge { rows, .. } = &**deferred_task { &rows[..] } else { &[] }
                },
            )
            .copied()
    }

    /// Whether this row is stored, and may be among those.
    pub fn may_be_condemned(&self, row: RowId) -> bool {
        self.rows.get(&row).and_then(owner_of).is_some_and(|owner| self.is_purging(owner))
    }

    /// Whether this owner has been deleted, and some of its rows are still stored.
    pub fn is_purging(&self, deleted: RowId) -> bool {
        let purges =
            |task: &DeferredTask| matches!(task, DeferredTask::Purge { owner, .. } if *owner == deleted);
        self.system_state.withheld.contains_key(&deleted)
            && self.system_state.deferred_tasks.after(Seq(0)).any(|task| purges(task))
    }

    /// Whether this is the home of `row`, and may have yet to hear that it was deleted along with a large row of `owners`.
    pub fn awaits_tombstones(&self, row: RowId, owners: TableId) -> bool {
        let is_deleted = |key: &RowId| self.route(*key).is_none() && !self.rows.contains_key(key);
        self.is_home_of(row)
            && self.system_state.withheld.keys().any(|it| it.table() == owners && is_deleted(it))
    }

    /// Whether a deletion is under way that an earlier release began, without withholding its rows.
    pub fn is_deleting(&self) -> bool {
        self.deleted_owner().is_some_and(|owner| !self.system_state.withheld.contains_key(&owner))
    }

    /// Whether no logic may run, because such a deletion or an upload is under way.
    pub fn is_busy(&self) -> bool {
        self.is_deleting() || self.is_applying_upload()
    }

    /// Whether this is a large owner that is being moved or deleted, or one of its rows.
    #[inline]
    pub fn is_withheld(&self, row: RowId) -> bool {
        let withheld = &self.system_state.withheld;
        let owner = || self.rows.get(&row).and_then(owner_of);
        !withheld.is_empty()
            && (withheld.contains_key(&row) || owner().is_some_and(|owner| withheld.contains_key(&owner)))
            && !Bug::ShowOwnerBeforeItsRows.is_planted()
    }

    /// Whether this owner is withheld although it is here with all its rows, until its move has been paid for.
    pub fn is_detained(&self, owner: RowId) -> bool {
        let is_followed =
            |task: &DeferredTask| matches!(task, DeferredTask::Followed { owner: it, .. } if *it == owner);
        self.system_state.withheld.contains_key(&owner)
            && self.rows.contains_key(&owner)
            && self.system_state.expected.keys().all(|expected| expected.owner != owner)
            && !self.system_state.deferred_tasks.after(Seq(0)).any(|task| is_followed(task))
    }

    pub(crate) fn order(&self, row: RowId, slot: Slot) -> Option<&OrderEntry> {
        self.system_state.orders.get(&row)?.get(&slot)
    }

    /// The last ordered message from one row to another, and how many are unacknowledged, if any are.
    pub fn unacknowledged(&self, from: RowId, to: RowId) -> Option<(RowMessageId, usize)> {
        let OrderEntry::Sent { last, unacknowledged } = self.order(from, Slot::To(to))? else { return None };
        Some((*last, *unacknowledged))
    }

    /// Fails if `from` may not send `to` another ordered message now.
    pub fn check_ordered(&self, from: RowId, to: RowId) -> Result<(), String> {
        if self.unacknowledged(from, to).is_some_and(|(_, count)| count >= UNACKNOWLEDGED_ORDERED_MESSAGES) {
            return Err(format!(
                "at most {UNACKNOWLEDGED_ORDERED_MESSAGES} ordered messages may be under way from one row to \
                 another: send fewer, or send them again later"
            ));
        }
        Ok(())
    }

    /// Who pays for one of a row's timers.
    pub fn payer_of_timer(&self, row: RowId, timer: &Timer) -> Payer {
        let owner = || self.rows.get(&row).and_then(owner_of).unwrap_or(row);
        timer.payer.map_or_else(|| Payer::Row(owner()), Payer::Caller)
    }

    /// Whether the transaction at this position has made a row transfer that has not landed.
    pub fn has_row_transfer_from(&self, position: Position) -> bool {
        let mut later = self.system_state.row_transfers.range((position, RowId::default())..);
        later.next().is_some_and(|(_, row_transfer)| row_transfer.position == position)
    }

    /// Covers the trails that this home has dropped, which are those of deleted rows with minted keys.
    pub fn trails_of_deleted(&self) -> Frontier {
        let mut departures = self.dependencies.clone();
        departures.retain(|shard| self.system_state.visited_by_deleted.contains_key(&shard));
        departures
    }

    /// Whether the rows are between two versions.
    #[inline]
    pub fn is_applying_upload(&self) -> bool {
        matches!(
            self.system_state.deferred_tasks.front().map(|deferred_task| &**deferred_task),
            Some(DeferredTask::ApplyUpload { .. } | DeferredTask::UploadTimers(_))
        )
    }

    /// Whether it has more rows than a writer walks over at once.
    pub fn is_large(&self, limits: &Limits) -> bool {
        let (parked, delayed) = (&self.system_state.parked, &self.system_state.delayed);
        self.rows.len().max(parked.row_messages.len()).max(delayed.queues.len()) > limits.slice_rows
    }

    pub fn timers_of(&self, row: RowId) -> &[Timer] {
        self.system_state.timers.get(&row).map_or(&[], Vec::as_slice)
    }

    /// What a row's trail adds to the log when the row moves or is deleted.
    pub fn trail_bytes(&self, row: RowId) -> usize {
        self.system_state.trails.get(&row).map_or(0, encoded_bytes)
    }

    /// What goes along with a key's cells, apart from its record of calls, which has a limit of its own.
    pub fn travelling_bytes(&self, row: RowId) -> usize {
        let system_state = &self.system_state;
        FRAMING_BYTES
            + encoded_bytes(&(system_state.trails.get(&row), system_state.leases.get(&row)))
            + timer_bytes(self.timers_of(row))
    }
}
