//! Moving and deleting a row that owns too much for one transaction.
//!
//! A zone cannot refuse a row that another zone has given to one of its own, so nothing bounds what a row comes to
//! own. A row that owns more than `Limits::carried_bytes` therefore moves or is deleted alone, and its rows follow
//! in later transactions of bounded size.
//!
//! After a move they chase their owner, as gifts to an owner who has just left do. After a deletion the shard runs no
//! logic and takes no rows until they are gone, so the game never sees a deletion that is half done.

use crate::draft::Effects;
use crate::index::owner_of;
use crate::limits::FOLLOWING_STEPS;
use crate::mail::Errand;
use crate::shard::{Context, Writer};
use crate::sizes::owned_bytes;
use crate::state::{Note, State};
use crate::transaction::Transaction;
use std::sync::Arc;
use zonedb_model::log::Cause;
use zonedb_model::logic::Entry;
use zonedb_model::{CallId, RowId, rare};

impl State {
    /// Whether the rows of a deleted owner are still being deleted.
    pub fn is_deleting(&self) -> bool {
        matches!(self.books.errands.front().map(|errand| &**errand), Some(Errand::Delete { .. }))
    }
}

impl Context<'_> {
    /// Whether this logic may not run yet, because it is throttled, or a deletion or an upload is under way.
    pub(crate) fn must_wait(&self, state: &State, entry: Entry) -> bool {
        state.is_deleting() || state.is_applying_upload() || self.logic.must_wait(entry)
    }
}

impl Writer {
    /// Whether this row owns too much to take along when it moves or is deleted.
    pub fn is_large_owner(&self, state: &State, owner: RowId) -> bool {
        self.indexes.bytes_owned_by(state, owner) > self.limits.carried_bytes
    }
}

impl Transaction<'_> {
    /// Plans the errands that delete or send on the rows of the large owners that these effects delete or move.
    pub fn plan_following(&self, effects: &Effects, moved: &[RowId], origin: Option<CallId>) -> Vec<Errand> {
        let deletions = effects.emptied.iter().flat_map(|&owner| {
            self.steps(effects, owner).into_iter().map(move |rows| Errand::Delete { owner, rows })
        });
        let chases = moved.iter().flat_map(|&owner| self.steps(effects, owner));
        deletions.chain(chases.map(|rows| Errand::Chase { rows, origin })).collect()
    }

    /// Divides the owner's rows that the effects do not write into groups that one transaction can take.
    fn steps(&self, effects: &Effects, owner: RowId) -> Vec<Vec<RowId>> {
        let (state, step_bytes) = (&*self.state, self.writer.limits.carried_bytes / FOLLOWING_STEPS);
        let (mut steps, mut room) = (Vec::<Vec<_>>::new(), 0usize);
        // One pass over the rows is several times faster than building the index of owners, which a new writer lacks.
        let owned = state.rows.iter().filter(|(_, cells)| owner_of(cells) == Some(owner));
        for (&id, cells) in owned.filter(|(id, _)| !effects.writes.contains_key(id)) {
            match steps.last_mut() {
                Some(step) if room > 0 => step.push(id),
                _ => {
                    steps.push(vec![id]);
                    room = step_bytes;
                }
            }
            room = room.saturating_sub(owned_bytes(cells, state.timers_of(id)));
        }
        steps
    }

    /// Queues an errand of `plan_following`. A deletion goes before all other errands, since they wait for it.
    pub fn queue_following(&mut self, errand: Errand) {
        if matches!(errand, Errand::Delete { .. }) {
            rare!("shard: a large owner's rows are deleted after it");
            self.note(Note::ErrandAddedFirst(Arc::new(errand)));
        } else {
            rare!("shard: a large owner's rows move after it");
            self.note(Note::ErrandAdded(Arc::new(errand)));
        }
    }

    /// Runs an [`Errand::Delete`].
    pub fn delete_owned(&mut self, context: &Context, owner: RowId, rows: &[RowId]) -> Cause {
        let effects = Effects {
            writes: rows.iter().map(|&id| (id, None)).collect(),
            timers: rows.iter().map(|&id| (id, Vec::new())).collect(),
            ..Effects::default()
        };
        self.carry_out(effects.into(), context.schema);
        Cause::Cascade { owner }
    }
}
