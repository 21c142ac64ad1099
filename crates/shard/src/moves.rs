//! From what the logic wrote to what the log says: which rows stay, which depart, and whose row metadata goes home.
//!
//! A departure is final, and the destination cannot say no. All the rows that one transaction sends to one
//! shard go in one envelope, so an owner is never seen without what it owns, unless it is too large for that (see
//! `large_owners`). A shard that a key's row metadata has left keeps a pointer, and whatever it forwards joins the same
//! queue behind them.

use crate::calls::Calls;
use crate::draft::Effects;
use crate::limits::{BATCH_BYTES, CHORES_PER_TICK};
use crate::mail::{Content, DeferredTask, Envelope, Origin};
use crate::parked::weight;
use crate::row_metadata::{Extras, Pointer, RowMetadata, Trail};
use crate::state::{State, SystemChange};
use crate::timers::Agenda;
use crate::transaction::Transaction;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::leg::{Leg, Waiting};
use zonedb_format::log::{Change, Transit};
use zonedb_model::planted::Bug;
use zonedb_model::schema::Schema;
use zonedb_model::{CallId, Cells, Place, Row, RowId, Seq, ShardId, TableId, Timestamp, rare};

/// An older pointer may be the start of a long walk, so the key's home is the better first guess.
const POINTER_FRESH_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Plan {
    /// Without the writes of rows that depart.
    effects: Effects,
    departures: BTreeMap<ShardId, Vec<Row>>,
    /// What becomes of the rows of the large owners that it moves or deletes.
    following: Vec<DeferredTask>,
    /// The departing rows that are beyond their rate of large moves, with their destinations.
    pub detained: Vec<(RowId, ShardId)>,
    pub origin: Origin,
    /// What the departures that the game asked for will add to the log.
    pub moved_bytes: usize,
}

/// For effects that move no row and need no check.
impl From<Effects> for Plan {
    fn from(effects: Effects) -> Self {
        Self { effects, ..Self::default() }
    }
}

impl Plan {
    /// Whether carrying it out would leave the shard as it is, and send nothing.
    pub fn changes_nothing(&self, state: &State, agenda: &Agenda) -> bool {
        // No field is left out here, so that a new kind of effect cannot be forgotten and then dropped.
        let Effects { writes, timers, timer_requests: _, row_messages, events, minted, emptied: _, kick } =
            &self.effects;
        self.departures.is_empty()
            && self.following.is_empty()
            && row_messages.is_empty()
            && events.is_empty()
            && *minted == 0
            && kick.is_none()
            && writes.iter().all(|(id, cells)| state.rows.get(id) == cells.as_ref())
            && timers.iter().all(|(&row, timers)| agenda.timers(state, row) == timers)
    }

    /// Whether it only inserts and updates rows that stay in this shard, and logs events here. It then leaves nothing to
    /// be run or carried later.
    pub fn only_writes_in_place(&self) -> bool {
        // No field is left out here, so that a new kind of effect cannot be forgotten.
        let Effects {
            writes,
            timers,
            timer_requests: _,
            row_messages,
            events: _,
            minted: _,
            emptied: _,
            kick,
        } = &self.effects;
        self.departures.is_empty()
            && self.following.is_empty()
            && self.detained.is_empty()
            && row_messages.is_empty()
            && timers.is_empty()
            && kick.is_none()
            && writes.values().all(Option::is_some)
    }

    pub fn sends(&self) -> bool {
        !self.effects.row_messages.is_empty()
    }

    pub fn has_asked(&self) -> bool {
        self.effects.has_asked()
    }

    /// Whether it leaves this row in being, here or on its way.
    pub fn writes(&self, row: RowId) -> bool {
        self.effects.writes.get(&row).is_some_and(Option::is_some)
            || self.departures.values().flatten().any(|it| it.id == row)
    }

    /// The rows that it writes or sends, with the new cells of those that it does not delete.
    pub fn written(&self) -> impl Iterator<Item = (RowId, Option<&Cells>)> {
        let staying = self.effects.writes.iter().map(|(id, cells)| (*id, cells.as_ref()));
        staying.chain(self.departures.values().flatten().map(|row| (row.id, Some(&row.cells))))
    }

    /// The rows that it sends, each with its next shard.
    pub fn departing(&self) -> impl Iterator<Item = (ShardId, &Row)> {
        self.departures.iter().flat_map(|(to, rows)| rows.iter().map(|row| (*to, row)))
    }

    /// If the run has asked: who waits for that request. The run leaves this empty.
    pub fn request(&mut self) -> Option<&mut Waiting> {
        self.effects.row_messages.iter_mut().find_map(|row_message| match &mut row_message.leg {
            Leg::Request(waiting) => Some(&mut **waiting),
            _ => None,
        })
    }
}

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
}

impl Transaction<'_> {
    /// Fails if the effects go beyond the limit on a transaction's size, which is wider for a completing step.
    pub fn plan(
        &self,
        mut effects: Effects,
        origin: Option<CallId>,
        is_completing: bool,
    ) -> Result<Plan, String> {
        let (mut departures, mut large_owners) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let mut carried_bytes = 0;
        for (&id, cells) in &effects.writes {
            let Some(cells) = cells else { continue };
            let to = self.destination(&effects, id, cells);
            if to != self.state.id {
                let bundle = departures.entry(to).or_default();
                bundle.push(Row { id, cells: cells.clone() });
                if effects.emptied.contains(&id) {
                    continue;
                }
                if self.writer.takes_rows_along(self.state, id, is_completing, &mut carried_bytes) {
                    let owned = self.writer.indexes.owned_by(self.state, id, TableId(0)..=TableId(u16::MAX));
                    let unwritten = owned.filter(|owned| !effects.writes.contains_key(owned));
                    bundle.extend(unwritten.map(|id| Row { id, cells: self.state.rows[&id].clone() }));
                } else {
                    large_owners.insert(id, to);
                }
            }
        }
        let following = self.plan_following(&effects, &large_owners, origin);
        for row in departures.values().flatten() {
            effects.writes.remove(&row.id);
        }
        // A move logs each row three times.
        let later = large_owners.keys().map(|&id| 3 * self.writer.indexes.bytes_owned_by(self.state, id));
        let moved_bytes = self.measure(&effects, &departures, is_completing)? + later.sum::<usize>();
        Ok(Plan { effects, departures, following, detained: Vec::new(), origin: origin.into(), moved_bytes })
    }

    /// Plans to send rows on after their owners, by the pointers however old, or they could go in circles.
    pub fn plan_chase(&self, rows: &[RowId], origin: Origin) -> Plan {
        let mut departures = BTreeMap::<_, Vec<_>>::new();
        for &id in rows {
            if let Some(to) = self.owner_elsewhere(id) {
                departures.entry(to).or_default().push(Row { id, cells: self.state.rows[&id].clone() });
            }
        }
        Plan { departures, origin, ..Plan::default() }
    }

    /// Plans to send rows to the shard that their owner has gone to, but for those that have chased it already.
    pub fn plan_follow(&self, rows: &[RowId], to: ShardId, origin: Option<CallId>) -> Plan {
        let here = |&id: &RowId| Some(Row { id, cells: self.state.rows.get(&id)?.clone() });
        let rows = Some(rows.iter().filter_map(here).collect::<Vec<_>>()).filter(|rows| !rows.is_empty());
        Plan {
            departures: rows.map(|rows| (to, rows)).into_iter().collect(),
            origin: origin.into(),
            ..Plan::default()
        }
    }

    /// If this row is here and its owner is not: where to look for the owner. A row whose owner does not
    /// exist waits at that key's home.
    pub fn owner_elsewhere(&self, id: RowId) -> Option<ShardId> {
        let Place::With(owner) = self.state.rows.get(&id)?.place() else { return None };
        self.state.route(owner)
    }

    pub fn destination(&self, effects: &Effects, id: RowId, cells: &Cells) -> ShardId {
        let grid = self.state.grid;
        match cells.place() {
            Place::At(point) => grid.shard_at(point).expect("the draft checked the point"),
            Place::Home => self.state.home(id.key()),
            Place::With(owner) => match effects.writes.get(&owner) {
                Some(Some(cells)) => self.destination(effects, owner, cells),
                Some(None) => grid.home(owner.key()),
                None => self.state.first_hop(owner, self.wall),
            },
        }
    }

    /// Whether the plan would add rows or row messages to a queue that is full.
    pub fn overloads(&self, plan: &Plan) -> bool {
        let row_messages = plan.effects.row_messages.iter().filter_map(|row_message| {
            Some(self.state.first_hop(row_message.to, self.wall))
                .filter(|via| !self.would_park(row_message, *via))
        });
        let mut destinations = plan.departures.keys().copied().chain(row_messages);
        destinations.any(|to| self.is_queue_full(to, plan))
    }

    /// One envelope can be larger than a whole queue may be. It does not count against a plan that adds little.
    fn is_queue_full(&self, to: ShardId, plan: &Plan) -> bool {
        let (queued, limit) = (self.state.queued_bytes(to), self.writer.limits.queue_bytes);
        let is_spared = || {
            let sent: usize = plan.effects.row_messages.iter().map(weight).sum();
            let next =
                self.state.system_state.outbox.get(&to).into_iter().flat_map(|queue| queue.after(Seq(0)));
            let largest = next.take(CHORES_PER_TICK).map(Envelope::bytes).max().unwrap_or(0);
            plan.moved_bytes + sent < BATCH_BYTES
                && largest > BATCH_BYTES.max(limit / 2)
                && queued - largest < limit
        };
        queued >= limit && !is_spared()
    }

    pub fn carry_out(&mut self, plan: Plan, schema: &Schema) {
        let Effects { writes, timers, timer_requests, mut row_messages, events, minted, emptied: _, kick } =
            plan.effects;
        // This comes first, so that the kick goes along if its row moves or is deleted.
        kick.into_iter().for_each(|(row, reason)| self.kick(row, reason));
        row_messages.iter_mut().for_each(|row_message| self.chain(row_message));
        for (row, requests) in timer_requests {
            self.timer_requests.extend(requests.into_iter().map(|request| (row, request)));
        }
        if minted > 0 {
            self.note(SystemChange::Minted(self.state.system_state.minted + minted));
        }
        for (row, timers) in timers {
            self.set_timers(row, timers);
        }
        let mut tombstones = BTreeMap::<_, Vec<_>>::new();
        for (id, cells) in writes {
            match cells {
                Some(cells) => self.write(id, cells),
                None => self.delete(id, schema, &mut tombstones),
            }
        }
        for (home, row_metadata) in tombstones {
            self.post(home, Content::Tombstones(row_metadata));
        }
        // The destination must hear that a large owner is coming before it comes.
        plan.following.into_iter().for_each(|deferred_task| self.queue_following(deferred_task));
        plan.detained.into_iter().for_each(|(row, to)| self.detain(row, to));
        for (to, rows) in plan.departures {
            let rows = rows.into_iter().map(|row| self.depart(row, to, schema)).collect();
            self.post(to, Content::Bundle { rows, origin: plan.origin });
        }
        self.txn.changes.extend(events.into_iter().map(Change::Emit));
        for row_message in row_messages {
            let via = self.state.first_hop(row_message.to, self.wall);
            self.send(row_message, via);
        }
    }

    fn write(&mut self, id: RowId, new: Cells) {
        let Some(old) = self.put_row(id, Some(new.clone())) else {
            return self.txn.changes.push(Change::Insert(Row { id, cells: new }));
        };
        let columns = old.view().differences(new.view());
        if !columns.is_empty() {
            self.txn.changes.push(Change::Update {
                id,
                old: old.view().only(columns),
                new: new.view().only(columns),
            });
        }
    }

    fn delete(&mut self, id: RowId, schema: &Schema, tombstones: &mut BTreeMap<ShardId, Vec<RowMetadata>>) {
        let Some(cells) = self.put_row(id, None) else { return };
        self.txn.changes.push(Change::Delete(Row { id, cells }));
        let home = self.state.home(id.key());
        if home != self.state.id {
            rare!("shard: row deleted away from home");
            tombstones.entry(home).or_default().push(self.hand_over(id, home, schema));
        } else if let Some(trail) =
            self.state.system_state.trails.get(&id).filter(|_| id.key().is_minted()).cloned()
        {
            // A chosen key is likely to have another row, which takes up the trail.
            self.note(SystemChange::Trail(id, None));
            self.drop_trail(&trail);
        }
    }

    /// Only a load can give a minted key another row. For that it is enough to know where such rows have been.
    fn drop_trail(&mut self, trail: &Trail) {
        for shard in trail.departures.shards() {
            if !self.state.system_state.visited_by_deleted.contains_key(&shard) {
                self.note(SystemChange::VisitedByDeleted(shard, Some(())));
            }
        }
    }

    fn depart(&mut self, row: Row, to: ShardId, schema: &Schema) -> (Cells, RowMetadata) {
        let (id, cells) = (row.id, row.cells.clone());
        let old = self.put_row(id, None);
        self.txn.changes.push(Change::Depart { transit: Transit { row, to, seq: self.next_seq(to) }, old });
        let mut row_metadata = self.hand_over(id, to, schema);
        self.add_turns(id, &mut row_metadata.extras.order, schema);
        (cells, row_metadata)
    }

    /// Takes a key's row metadata out of the system state for the next envelope to `to`, and leaves a pointer.
    fn hand_over(&mut self, id: RowId, to: ShardId, schema: &Schema) -> RowMetadata {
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

    /// Puts a key's row metadata in the system state. From here on this shard needs every shard that the key has left.
    pub fn take_over(&mut self, row_metadata: &RowMetadata) {
        let id = row_metadata.id;
        let source = self.txn.received.map(|receipt| receipt.from);
        for (shard, position) in row_metadata.trail.departures.iter() {
            if Some(shard) == source || !Bug::ArrivalNeedsOnlySource.is_planted() {
                self.need(shard, position);
            }
        }
        if self.state.system_state.pointers.contains_key(&id) {
            self.note(SystemChange::Pointer(id, None));
        }
        if self.state.rows.contains_key(&id) || !id.key().is_minted() {
            self.note(SystemChange::Trail(id, Some(row_metadata.trail.clone().into())));
        } else {
            self.drop_trail(&row_metadata.trail);
        }
        if !Bug::LoseTimersInMove.is_planted() {
            self.set_timers(id, row_metadata.timers.clone());
        }
        if let Some(calls) = row_metadata.calls.as_ref().filter(|_| !Bug::ForgetCallsInMove.is_planted()) {
            self.writer.age.observe_birth(calls.latest_birth());
            self.note(SystemChange::Calls(id, Some(calls.clone())));
        }
        for (slot, entry) in &row_metadata.extras.order {
            self.note(SystemChange::Order(id, *slot, Some(entry.clone())));
        }
        if let Some(leases) = &row_metadata.extras.leases {
            self.note(SystemChange::Leases(id, Some(leases.clone())));
            self.writer.lease_watch.check_soon(id);
        }
    }
}
