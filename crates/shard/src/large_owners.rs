//! Moving and deleting a row that owns too much for one transaction.
//!
//! A zone cannot refuse a row that another zone has given to one of its own, so nothing bounds what a row comes to
//! own. A row that owns more than `Limits::carried_bytes` therefore moves or is deleted alone, and its rows follow
//! in later transactions of bounded size.
//!
//! Meanwhile the owner and its rows are *withheld* in each shard that has some of them. The game's logic does not find
//! them there, as if they were still in transit or deleted already, and whatever is addressed to them waits. So logic
//! never sees the move or the deletion half done, and the rest of the zone runs on.
//!
//! Nor do subscribers. The transaction that deletes the owner *condemns* its rows, which takes only their ids, and to a
//! reader of the log they are gone from there on. A moving owner's destination logs that it *expects* rows from the
//! source, and a stream that reads those rows has both shards in its frontier meanwhile.
//!
//! A row is also withheld if another row's run, or its zone's, has moved it beyond its rate of large moves. To hold that run
//! back would punish everybody whom it serves. So the row moves, and is *detained* on arrival until its move is paid for.

use crate::draft::Effects;
use crate::index::owner_of;
use crate::limits::FOLLOWING_STEPS;
use crate::mail::{Content, DeferredTask};
use crate::shard::{Context, Writer};
use crate::sizes::owned_bytes;
use crate::state::{State, SystemChange};
use crate::transaction::Transaction;
use std::collections::BTreeMap;
use std::sync::Arc;
use zonedb_format::log::{Cause, Change, Expected};
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;
use zonedb_model::{CallId, RowId, Seq, ShardId, TableId, Timestamp, rare};

impl State {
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
        let owner =
            self.rows.get(&row).and_then(owner_of).filter(|it| self.system_state.withheld.contains_key(it));
        let purges = |deferred_task: &DeferredTask, it| matches!(deferred_task, DeferredTask::Purge { owner, .. } if *owner == it);
        owner.is_some_and(|owner| {
            self.system_state.deferred_tasks.after(Seq(0)).any(|deferred_task| purges(deferred_task, owner))
        })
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
}

impl Context<'_> {
    /// Whether this logic may not run yet, because it is throttled, or a deletion or an upload is under way.
    pub(crate) fn must_wait(&self, state: &State, entry: Entry) -> bool {
        state.is_busy() || self.logic.must_wait(entry)
    }
}

impl Writer {
    /// Whether a transaction moves or deletes this owner's rows along with it. `taken` counts the bytes of those that it
    /// takes along. Too many of them cannot reject a completing step, so they make its further owners count as large.
    /// So do its rows' trails, which grow with each new zone that it walks through.
    pub fn takes_rows_along(
        &self,
        state: &State,
        owner: RowId,
        is_completing: bool,
        taken: &mut usize,
    ) -> bool {
        let mut bytes = self.indexes.bytes_owned_by(state, owner);
        if (1..=self.limits.carried_bytes).contains(&bytes) {
            let owned = self.indexes.owned_by(state, owner, TableId(0)..=TableId(u16::MAX));
            bytes = bytes.max(owned.map(|row| state.trail_bytes(row)).sum());
        }
        bytes += if is_completing { *taken } else { 0 };
        let fits = bytes <= self.limits.carried_bytes;
        if fits {
            *taken = bytes;
        }
        fits
    }
}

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
        if steps.is_empty() {
            return steps;
        }
        // One pass over the rows is several times faster than building the index of owners, which a new writer lacks.
        for (&id, cells) in state.rows.iter().filter(|(id, _)| !effects.writes.contains_key(id)) {
            let Some(Steps { groups, room }) = owner_of(cells).and_then(|it| steps.get_mut(&it)) else {
                continue;
            };
            match groups.last_mut() {
                Some(group) if *room > 0 => group.push(id),
                _ => {
                    groups.push(vec![id]);
                    *room = step_bytes;
                }
            }
            *room = room.saturating_sub(owned_bytes(cells, state.timers_of(id)).max(state.trail_bytes(id)));
        }
        steps
    }

    /// Queues a deferred task of `plan_following`. A deletion goes before all others, which could carry its rows away.
    pub fn queue_following(&mut self, deferred_task: DeferredTask) {
        if let DeferredTask::Followed { owner, to } = deferred_task {
            self.withhold(owner);
            to.into_iter().for_each(|to| self.post(to, Content::RowsFollow(owner)));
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

    /// Withholds an owner and its rows. They are counted, since a key's next row can come while its last is deleted.
    pub fn withhold(&mut self, owner: RowId) {
        let count = self.state.system_state.withheld.get(&owner).map_or(1, |count| count + 1);
        self.note(SystemChange::Withheld(owner, Some(count)));
    }

    /// Undoes one `withhold`.
    pub fn stop_withholding(&mut self, owner: RowId) {
        let count =
            self.state.system_state.withheld.get(&owner).map(|count| count - 1).filter(|count| *count > 0);
        self.note(SystemChange::Withheld(owner, count));
        self.writer.detours.review_soon();
    }

    /// Takes the news that a large owner is about to come.
    pub fn expect_rows(&mut self, expected: Expected) -> Cause {
        self.withhold(expected.owner);
        self.note(SystemChange::Expected(expected, Some(())));
        self.txn.changes.push(Change::Expect(expected));
        Cause::Upkeep
    }

    /// Takes the news that all its rows have come.
    pub fn complete_rows(&mut self, expected: Expected) -> Cause {
        self.stop_withholding(expected.owner);
        if self.state.system_state.expected.contains_key(&expected) {
            self.note(SystemChange::Expected(expected, None));
            self.txn.changes.push(Change::Complete(expected));
        }
        Cause::Upkeep
    }

    /// Has the shard `to` withhold a row that is about to be sent there, until `release_detained`.
    pub fn detain(&mut self, row: RowId, to: ShardId) {
        if !self.state.system_state.detained.contains_key(&(row, to)) {
            self.note(SystemChange::Detained((row, to), Some(())));
            self.post(to, Content::Coming(row));
        }
    }

    /// Runs an [`DeferredTask::Delete`].
    pub fn delete_owned(&mut self, context: &Context, owner: RowId, rows: &[RowId]) -> Cause {
        let effects = Effects {
            writes: rows.iter().map(|&id| (id, None)).collect(),
            timers: rows.iter().map(|&id| (id, Vec::new())).collect(),
            ..Effects::default()
        };
        self.carry_out(effects.into(), context.schema);
        Cause::Cascade { owner }
    }

    /// Runs an [`DeferredTask::Purge`].
    pub fn purge(&mut self, context: &Context, owner: RowId, rows: &[RowId]) -> Cause {
        let cause = self.delete_owned(context, owner, rows);
        let purged = |change| if let Change::Delete(row) = change { Change::Purge(row) } else { change };
        self.txn.changes = std::mem::take(&mut self.txn.changes).into_iter().map(purged).collect();
        cause
    }
}

/// Lets the rows go on whose moves are paid for. A new writer knows of no debts, so it releases them all.
pub fn release_detained(state: &mut State, writer: &mut Writer, wall: Timestamp) {
    let detained = state.system_state.detained.keys().copied();
    let paid: Vec<_> = detained.filter(|(row, _)| !writer.move_budgets.is_used_up(row.key(), wall)).collect();
    for (row, to) in paid {
        let mut release = Transaction::new(state, writer, wall);
        release.note(SystemChange::Detained((row, to), None));
        release.post(to, Content::Came(row));
        release.finish(Cause::Upkeep);
    }
}
