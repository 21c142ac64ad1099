//! Takes a row out of the shard, along with its timers, leases, records of calls and order of messages.

use crate::limits::{MISDATED_BEYOND, MISDATED_BYTES};
use crate::txn::transaction::Transaction;
use std::sync::Arc;
use zonedb_format::log::{Change, Transit};
use zonedb_format::shard::calls::Calls;
use zonedb_format::shard::order::{Order, OrderEntry, Slot};
use zonedb_format::shard::row_metadata::{Extras, Pointer, RowMetadata, Trail};
use zonedb_format::shard::sessions::Session;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Row, RowId, ShardId, Timestamp, rare};

impl Transaction<'_> {
    /// Takes a leaving row's record of calls out of the system state, and returns the part that travels.
    pub fn take_calls(&mut self, row: RowId) -> Option<Arc<Calls>> {
        let mut calls = self.state.system_state.calls.get(&row)?.clone();
        let room = self.writer.limits.carried_call_bytes.saturating_sub(self.carried_call_bytes);
        if calls.bytes_within(room).is_some() {
            self.note(SystemChange::Calls(row, None));
        } else {
            rare!("shard: call record archived");
            let misdated = self.take_misdated(row);
            self.bill_archive(row);
            let mut rest = self.state.system_state.calls[&row].after_archiving(
                self.state.id,
                self.position(),
                row.key(),
                room,
            );
            self.note(SystemChange::CallsArchived(row));
            rest.extend(misdated);
            calls = rest.into();
        }
        self.carried_call_bytes += calls.bytes_within(usize::MAX).expect("there is no limit");
        Some(calls)
    }

    /// Takes the sessions that were born far ahead out of a row's record, if there is room to send them along.
    fn take_misdated(&mut self, row: RowId) -> Vec<Session> {
        let limit = self.wall + MISDATED_BEYOND;
        let room = self.writer.limits.carried_call_bytes.saturating_add(MISDATED_BYTES);
        let misdated = self.state.system_state.calls[&row]
            .born_after(limit, room.saturating_sub(self.carried_call_bytes));
        if !misdated.is_empty() {
            self.note(SystemChange::CallsCarried(row, limit));
        }
        misdated
    }

    /// Bills for the part of each session that was free until its row's record became an archive.
    pub fn bill_archive(&mut self, row: RowId) {
        let (small, calls) = (self.writer.limits.small_session_bytes(), &self.state.system_state.calls[&row]);
        let sessions = calls.sessions().map(|session| (session.caller, session.bytes().min(small) as isize));
        self.writer.payers.bill.kept.extend(sessions);
    }

    pub fn depart(&mut self, row: Row, to: ShardId, schema: &Schema) -> (Cells, RowMetadata) {
        let (id, cells) = (row.id, row.cells.clone());
        let old = self.put_row(id, None);
        if old.is_none() {
            self.writer.begin_turns(self.state, id, self.wall);
        }
        self.txn.changes.push(Change::Depart { transit: Transit { row, to, seq: self.next_seq(to) }, old });
        let mut row_metadata = self.hand_over(id, to, schema);
        self.add_turns(id, &mut row_metadata.extras.order, schema);
        self.writer.last_turns.pack(id, &mut row_metadata.extras.order);
        (cells, row_metadata)
    }

    /// Takes a key's row metadata out of the system state for the next envelope to `to`, and leaves a pointer.
    pub fn hand_over(&mut self, id: RowId, to: ShardId, schema: &Schema) -> RowMetadata {
        let (calls, order) = (self.take_calls(id), self.take_order(id));
        let system_state = &self.state.system_state;
        let leases =
            system_state.leases.get(&id).map(|it| it.packed(self.writer.lease_watch.reading(self.wall)));
        let mut row_metadata = RowMetadata {
            id,
            trail: system_state.trails.get(&id).map(|trail| Trail::clone(trail)).unwrap_or_default(),
            timers: self.writer.agenda.timers(self.state, id).to_vec(),
            calls,
            extras: Extras { leases, order },
        };
        if row_metadata.trail.hops > 0 {
            self.note(SystemChange::Trail(id, None));
        }
        self.set_timers(id, Vec::new());
        if row_metadata.extras.leases.is_some() {
            self.note(SystemChange::Leases(id, None));
        }
        let forgotten = self.state.system_state.forgotten;
        if row_metadata.calls.is_none()
            && forgotten > Timestamp(0)
            && schema.calls.iter().any(|call| call.table == id.table())
        {
            // Its record may be one that this shard pruned while the key had no row.
            row_metadata.calls = Some(Calls::new(forgotten).into());
        }
        row_metadata.trail.departures.set(self.state.id, self.position());
        row_metadata.trail.hops += 1;
        let pointer =
            Pointer { to, seq: Some(self.next_seq(to)), hops: row_metadata.trail.hops, since: self.wall };
        self.note(SystemChange::Pointer(id, Some(pointer)));
        row_metadata
    }

    /// Takes a leaving row's entries out of the system state, and returns those that travel. Its early messages follow it.
    pub fn take_order(&mut self, row: RowId) -> Order {
        let Some(mut order) = self.state.system_state.orders.get(&row).cloned() else { return Order::new() };
        order.retain(|slot, _| {
            let travels = !self.release(row, *slot);
            if travels {
                self.note(SystemChange::Order(row, *slot, None));
            }
            travels
        });
        order
    }

    /// If the slot holds an early message, queues that to be delivered again and returns true.
    pub fn release(&mut self, row: RowId, slot: Slot) -> bool {
        let is_early = matches!(self.state.order(row, slot), Some(OrderEntry::Early(_)));
        if is_early {
            self.note(SystemChange::EarlyReleased(row, slot));
        }
        is_early
    }
}
