//! From what the logic wrote to what the log says: which rows stay, which depart, and whose row metadata goes home.
//!
//! A departure is final, and the destination cannot say no. All the rows that one transaction sends to one
//! shard go in one envelope, so an owner is never seen without what it owns, unless it is too large for that (see
//! `large_owners`). A shard that a key's row metadata has left keeps a pointer, and whatever it forwards joins the same
//! queue behind them.

use crate::limits::{BATCH_BYTES, CHORES_PER_TICK};
use crate::state::State;
use crate::state::sizes::owner_of;
use crate::txn::effects::Effects;
use crate::txn::transaction::Transaction;
use crate::writer::agenda::Agenda;
use std::collections::BTreeMap;
use zonedb_format::leg::{Leg, Waiting};
use zonedb_format::shard::mail::{DeferredTask, Envelope, Origin};
use zonedb_format::shard::parked::weight;
use zonedb_model::{CallId, Cells, Holder, Row, RowId, Seq, ShardId};

#[derive(Default)]
pub struct Plan {
    /// Without the writes of rows that depart.
    pub effects: Effects,
    pub departures: BTreeMap<ShardId, Vec<Row>>,
    /// What becomes of the rows of the large owners that it moves or deletes.
    pub following: Vec<DeferredTask>,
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

    /// The owners to which it sends rows and which do not go along, each with the first shard on the way.
    pub fn row_transfers(&self) -> BTreeMap<RowId, ShardId> {
        let given = self.departing().filter_map(|(via, row)| Some((owner_of(&row.cells)?, via)));
        let mut owners: BTreeMap<_, _> = given.collect();
        self.departing().for_each(|(_, row)| _ = owners.remove(&row.id));
        owners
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
                    let owned = self.writer.owners.rows_of(id);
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
        let later = large_owners.keys().map(|&id| 3 * self.writer.owners.bytes_of(id));
        let moved_bytes = self.measure(&effects, &departures, is_completing)? + later.sum::<usize>();
        Ok(Plan { effects, departures, following, detained: Vec::new(), origin: origin.into(), moved_bytes })
    }

    pub fn destination(&self, effects: &Effects, id: RowId, cells: &Cells) -> ShardId {
        let grid = self.state.grid;
        match grid.holder(cells.place()).expect("the draft checked the point") {
            Holder::Zone(zone) => zone,
            Holder::Home => self.state.home(id.key()),
            Holder::Owner(owner) => match effects.writes.get(&owner) {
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
}
