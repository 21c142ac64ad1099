//! Makes a plan take effect.

use crate::txn::effects::Effects;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use std::collections::BTreeMap;
use zonedb_format::log::Change;
use zonedb_format::shard::leases::PendingKick;
use zonedb_format::shard::mail::Content;
use zonedb_format::shard::row_metadata::{RowMetadata, Trail};
use zonedb_format::shard::stopwatch::Stopwatch;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::access::{Kick, KickId};
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Row, RowId, ShardId, rare};

impl Transaction<'_> {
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
        self.withhold_at_homes(&plan.following);
        let mut tombstones = BTreeMap::<_, Vec<_>>::new();
        for (id, cells) in writes {
            match cells {
                Some(cells) => self.write(id, cells, schema),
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

    fn write(&mut self, id: RowId, new: Cells, schema: &Schema) {
        let Some(old) = self.put_row(id, Some(new.clone())) else {
            self.writer.begin_turns(self.state, id, self.wall);
            return self.txn.changes.push(Change::Insert(Row { id, cells: new }));
        };
        let columns = schema.changed_columns(id.table(), &old, &new);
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
        self.writer.end_turns(self.state, id);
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
    pub fn drop_trail(&mut self, trail: &Trail) {
        for shard in trail.departures.shards() {
            if !self.state.system_state.visited_by_deleted.contains_key(&shard) {
                self.note(SystemChange::VisitedByDeleted(shard, Some(())));
            }
        }
    }

    /// Ends the connections that the player of `row` has now, once this transaction has committed.
    pub fn kick(&mut self, row: RowId, reason: String) {
        rare!("shard: a player is kicked");
        let mut leases = self.state.system_state.leases.get(&row).cloned().unwrap_or_default();
        let kick = Kick { id: KickId { player: row.key(), stamp: self.txn.stamp }, reason };
        self.writer.tail.announce_kick(kick.clone());
        let sessions = leases.sessions().collect();
        leases.kick = Some(PendingKick { kick, age: Stopwatch::default(), sessions }.into());
        self.note(SystemChange::Leases(row, Some(leases)));
    }
}
