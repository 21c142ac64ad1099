//! Which exchanges must wait for which withheld rows.
//!
//! A large or detained owner counts as in transit until its destination stops withholding it, so an exchange that has
//! moved it, deleted it or given to it takes no further step before then. From cluster version 2 on, the state has the givers.
//! The rest is known only to the writer that saw the step, and a new one has every exchange wait that may be the one.

use crate::state::State;
use std::ops::RangeInclusive;
use zonedb_format::log::RowMessage;
use zonedb_format::shard::mail::{Content, DeferredTask};
use zonedb_model::{CallId, FastMap, FastSet, Position, RowId, Seq, ShardId};

#[derive(Default)]
pub struct Withholdings {
    /// One for each `RowsFollowed` or `Came` that another shard has yet to acknowledge.
    elsewhere: Vec<Elsewhere>,
    /// The owners that are withheld here, each with the calls whose gifts have reached it meanwhile, unless those are unknown.
    givers: FastMap<RowId, Option<FastSet<CallId>>>,
}

struct Elsewhere {
    owner: RowId,
    shard: ShardId,
    /// Where in the log the step may be that has made `shard` withhold it.
    steps: RangeInclusive<Position>,
}

/// The owner whose withholding this ends.
fn released_by(content: &Content) -> Option<RowId> {
    if let Content::RowsFollowed(owner) | Content::Came(owner) = content { Some(*owner) } else { None }
}

impl Withholdings {
    pub fn of(state: &State) -> Self {
        let system_state = &state.system_state;
        let following = system_state.deferred_tasks.after(Seq(0)).filter_map(|task| match **task {
            DeferredTask::Followed { owner, to } => Some((owner, to?)),
            _ => None,
        });
        let envelopes = system_state.outbox.values().flat_map(|queue| queue.after(Seq(0)));
        let posted = envelopes.filter_map(|envelope| Some((released_by(&envelope.content)?, envelope.to)));
        let all = following.chain(posted).chain(system_state.detained.keys().copied());
        let givers_of = |owner| {
            system_state
                .givers
                .contains(&(owner, None))
                .then(|| system_state.givers_of(owner).flatten().collect())
        };
        Self {
            elsewhere: all
                .map(|(owner, shard)| Elsewhere { owner, shard, steps: Position(0)..=state.position })
                .collect(),
            givers: system_state.withheld.keys().map(|owner| (*owner, givers_of(*owner))).collect(),
        }
    }

    /// The transaction at `step` has another shard withhold an owner.
    pub fn begin_elsewhere(&mut self, owner: RowId, shard: ShardId, step: Position) {
        self.elsewhere.push(Elsewhere { owner, shard, steps: step..=step });
    }

    /// `shard` has acknowledged an envelope. Returns whether that has ended a withholding.
    pub fn on_acknowledged(&mut self, shard: ShardId, content: &Content) -> bool {
        let Some(owner) = released_by(content) else { return false };
        let index = self.elsewhere.iter().position(|it| (it.owner, it.shard) == (owner, shard));
        index.map(|index| self.elsewhere.remove(index)).is_some()
    }

    /// Whether this is an exchange's message from a step of this shard, for which another shard still withholds an owner.
    #[inline]
    pub fn holds_back(&self, state: &State, row_message: &RowMessage) -> bool {
        row_message.id.shard == state.id
            && row_message.leg.waiting().is_some()
            && self.elsewhere.iter().any(|it| it.steps.contains(&row_message.id.position))
    }

    /// A call's gift has reached an owner that is withheld here.
    pub fn on_gift(&mut self, owner: RowId, call: CallId) {
        self.givers
            .entry(owner)
            .or_insert(Some(FastSet::default()))
            .iter_mut()
            .for_each(|it| _ = it.insert(call));
    }

    /// This shard no longer withholds an owner.
    pub fn end_here(&mut self, owner: RowId) {
        self.givers.remove(&owner);
    }

    /// Whether this is a message of an exchange whose gift is with an owner that this shard withholds.
    #[inline]
    pub fn hides_gift_of(&self, state: &State, row_message: &RowMessage) -> bool {
        let (Some(waiting), Some(call)) = (row_message.leg.waiting(), row_message.origin) else {
            return false;
        };
        let has_given = |calls: &Option<FastSet<_>>| {
            calls.as_ref().map_or(waiting.steps.get(state.id).is_some(), |calls| calls.contains(&call))
        };
        self.givers.values().any(has_given)
    }
}
