//! Leaves the rows of a large owner for later transactions. `moves::large_owners` explains why, and runs those.

use crate::limits::FOLLOWING_STEPS;
use crate::state::sizes::owned_bytes;
use crate::txn::effects::Effects;
use crate::txn::transaction::Transaction;
use std::collections::BTreeMap;
use std::sync::Arc;
use zonedb_format::log::Change;
use zonedb_format::shard::mail::{Content, DeferredTask};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{CallId, RowId, ShardId, rare};

/// A large owner's rows, in groups that one transaction can take.
#[derive(Default)]
struct Steps {
    groups: Vec<Vec<RowId>>,
    /// How many more bytes the last group may have.
    room: usize,
}

impl Transaction<'_> {
    /// Plans the deferred tasks that delete or send on the rows of the large owners that these effects delete or move.
    pub fn plan_following(
        &self,
        effects: &Effects,
        moved: &BTreeMap<RowId, ShardId>,
        origin: Option<CallId>,
    ) -> Vec<DeferredTask> {
        let mut deferred_tasks = Vec::new();
        for (owner, Steps { groups, .. }) in self.steps(effects, effects.emptied.iter().chain(moved.keys())) {
            let to = moved.get(&owner).copied();
            if let Some(to) = to {
                deferred_tasks.extend(groups.into_iter().map(|rows| DeferredTask::Follow {
                    rows,
                    to,
                    origin,
                }));
                deferred_tasks.push(DeferredTask::Followed { owner, to: Some(to) });
            } else {
                // Each of these is put before the last.
                deferred_tasks.push(DeferredTask::Followed { owner, to });
                deferred_tasks.extend(groups.into_iter().map(|rows| DeferredTask::Purge { owner, rows }));
            }
        }
        deferred_tasks
    }

    /// Divides up the rows of these owners that the effects do not write.
    fn steps<'a>(
        &self,
        effects: &Effects,
        owners: impl Iterator<Item = &'a RowId>,
    ) -> BTreeMap<RowId, Steps> {
        let (state, step_bytes) = (&*self.state, self.writer.limits.carried_bytes / FOLLOWING_STEPS);
        let mut steps: BTreeMap<_, _> = owners.map(|&owner| (owner, Steps::default())).collect();
        for (owner, Steps { groups, room }) in &mut steps {
            for id in self.writer.owners.rows_of(*owner).filter(|id| !effects.writes.contains_key(id)) {
                match groups.last_mut() {
                    Some(group) if *room > 0 => group.push(id),
                    _ => {
                        groups.push(vec![id]);
                        *room = step_bytes;
                    }
                }
                let bytes = owned_bytes(&state.rows[&id], state.timers_of(id));
                *room = room.saturating_sub(bytes.max(state.trail_bytes(id)));
            }
        }
        steps
    }

    /// Queues a deferred task of `plan_following`. A deletion goes before all others, which could carry its rows away.
    pub fn queue_following(&mut self, deferred_task: DeferredTask) {
        if let DeferredTask::Followed { owner, to } = deferred_task {
            self.withhold(owner);
            to.into_iter().for_each(|to| self.withhold_in(to, owner, Content::RowsFollow));
        }
        if let DeferredTask::Purge { rows, .. } = &deferred_task {
            self.txn.changes.extend(rows.iter().copied().map(Change::Condemn));
        }
        if matches!(deferred_task, DeferredTask::Purge { .. } | DeferredTask::Followed { to: None, .. }) {
            rare!("shard: a large owner's rows are deleted after it");
            self.note(SystemChange::DeferredTaskAddedFirst(Arc::new(deferred_task)));
        } else {
            rare!("shard: a large owner's rows move after it");
            self.note(SystemChange::DeferredTaskAdded(Arc::new(deferred_task)));
        }
    }

    /// Has the homes of the large owners that these tasks purge withhold their keys, until the last of their rows is gone.
    /// A run there could otherwise make the owner again, and be told that its rows exist. It must come before the deletions.
    pub fn withhold_at_homes(&mut self, following: &[DeferredTask]) {
        for deferred_task in following {
            if let DeferredTask::Followed { owner, to: None } = *deferred_task
                && let home = self.state.home(owner.key())
                && home != self.state.id
            {
                self.withhold(owner);
                self.withhold_in(home, owner, Content::Coming);
                // The purges will be put before this.
                let release = DeferredTask::Followed { owner, to: Some(home) };
                self.note(SystemChange::DeferredTaskAddedFirst(Arc::new(release)));
            }
        }
    }

    /// Sends another shard the `news` that has it withhold an owner.
    fn withhold_in(&mut self, shard: ShardId, owner: RowId, news: fn(RowId) -> Content) {
        self.post(shard, news(owner));
        self.writer.detours.withholdings.begin_elsewhere(owner, shard, self.position());
    }

    /// Withholds an owner and its rows. They are counted, since a key's next row can come while its last is deleted.
    pub fn withhold(&mut self, owner: RowId) {
        let count = self.state.system_state.withheld.get(&owner).map_or(1, |count| count + 1);
        self.note(SystemChange::Withheld(owner, Some(count)));
        if count == 1 {
            self.note(SystemChange::Giver((owner, None), true));
        }
    }

    /// Has the shard `to` withhold a row that is about to be sent there, until `release_detained`.
    pub fn detain(&mut self, row: RowId, to: ShardId) {
        if !self.state.system_state.detained.contains_key(&(row, to)) {
            self.note(SystemChange::Detained((row, to), Some(())));
            self.withhold_in(to, row, Content::Coming);
        }
    }
}
