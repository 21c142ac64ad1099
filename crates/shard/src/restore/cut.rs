//! What a shard's state assumes about other shards, so that a restore can find states that agree.
//!
//! This is stricter than a frontier that is consistent for clients. A sender forgets an envelope once it is
//! acknowledged, and logs no dependency for that, so both ends of each queue are compared here.

use crate::shard::Shard;
use crate::state::State;
use std::collections::BTreeMap;
use zonedb_format::log::Batch;
use zonedb_format::minting::KeySpan;
use zonedb_format::shard::mail::{DeferredTask, Envelope};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{FastMap, FastSet, Position, Row, Seq, ShardId, Stamp, codec};

/// How far another shard must have come, in any world that contains this shard's present state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Prerequisite {
    /// It has made this many transactions.
    Reached(Position),
    /// It has sent this envelope, which the dependent shard has taken. Otherwise it would reuse the number.
    Sent(Seq),
    /// It has taken this envelope, which the dependent shard has forgotten. Otherwise the contents would be lost.
    Received(Seq),
    /// The same, for an envelope whose logical timestamp is known too. That tells it from a lost one of the same number.
    Taken(Seq, Stamp),
}

impl Prerequisite {
    /// Whether a shard that has applied this batch of its log meets the dependency that `dependent` has on it.
    pub fn is_met_by(self, dependent: ShardId, batch: &Batch) -> bool {
        match self {
            Self::Reached(position) => batch.last() >= position,
            Self::Sent(seq) => codec::each(&batch.system_state)
                .any(|system_change| matches!(system_change, Ok(SystemChange::Posted(it)) if it.to == dependent && it.seq >= seq)),
            Self::Received(seq) => {
                let mut receipts = batch.txns().flatten().filter_map(|txn| txn.received);
                receipts.any(|it| it.from == dependent && it.seq >= seq)
            }
            Self::Taken(seq, stamp) => {
                let later = batch.txns().flatten().filter(|txn| txn.stamp > stamp);
                later.filter_map(|txn| txn.received).any(|it| it.from == dependent && it.seq >= seq)
            }
        }
    }
}

/// Every row of a world, once. `shards` must be all its shards, in order, at a consistent cut. A row that is on its
/// way between two of them has the value with which it departed.
pub fn rows_at_cut(shards: &[Shard]) -> impl Iterator<Item = Row> {
    let deferred_tasks =
        shards.iter().flat_map(|shard| shard.state().system_state.deferred_tasks.after(Seq(0)));
    let deleted: FastSet<_> = deferred_tasks
        .flat_map(|deferred_task| match &**deferred_task {
            DeferredTask::Purge { rows, .. } | DeferredTask::Delete { rows, .. } => &rows[..],
            _ => &[],
        })
        .collect();
    stored_at_cut(shards).filter(move |row| !deleted.contains(&row.id))
}

/// The same, and the rows of large owners that are deleted but still stored.
pub(crate) fn stored_at_cut(shards: &[Shard]) -> impl Iterator<Item = Row> {
    shards.iter().map(Shard::state).flat_map(|state| {
        let moving = under_way(shards, state).flat_map(Envelope::transits).map(|transit| transit.row);
        // The shared shard may be half way through a change, which it would finish before anyone saw its rows.
        let parts = state.system_state.staged.values().filter(|_| state.is_applying_upload());
        let edits: FastMap<_, _> = parts.flat_map(|part| part.iter().cloned()).collect();
        let edited: Vec<_> =
            edits.iter().filter_map(|(&id, cells)| Some(Row { id, cells: cells.clone()? })).collect();
        let kept = state.rows.iter().filter(move |(id, _)| !edits.contains_key(id));
        kept.map(|(&id, cells)| Row { id, cells: cells.clone() }).chain(edited).chain(moving)
    })
}

/// What a search for a cut needs of a shard. Unlike the shard itself, it can be shared between threads.
#[derive(Clone, Copy)]
pub struct CutView<'a>(&'a State);

impl CutView<'_> {
    /// Every dependency of the present state, with the shard that must meet it.
    pub fn dependencies(self) -> Vec<(ShardId, Prerequisite)> {
        let state = self.0;
        let others = state.dependencies.iter().filter(|(shard, _)| *shard != state.id);
        let reached = others.map(|(shard, position)| (shard, Prerequisite::Reached(position)));
        let sent = state.inbox.iter().map(|(from, ack)| (*from, Prerequisite::Sent(ack.seq)));
        let outbox = state.system_state.outbox.iter();
        let received = outbox.map(|(to, queue)| (*to, Prerequisite::Received(queue.last_removed())));
        let shared =
            Some(state.system_state.shared_version.position).filter(|version| *version > Position(0));
        let shared = shared.map(|version| (state.grid.shared_shard(), Prerequisite::Reached(version)));
        reached.chain(shared).chain(sent).chain(received).collect()
    }

    /// Whether this shard meets a dependency that `dependent` has on it. Once it does, it always will, unless
    /// `dependent` loses transactions.
    pub fn meets(self, dependent: ShardId, dependency: Prerequisite) -> bool {
        let state = self.0;
        match dependency {
            Prerequisite::Reached(position) => state.position >= position,
            Prerequisite::Sent(seq) => {
                state.system_state.outbox.get(&dependent).is_some_and(|it| it.next_seq() > seq)
            }
            Prerequisite::Received(seq) => state.received(dependent) >= seq,
            Prerequisite::Taken(seq, stamp) => {
                state.inbox.get(&dependent).is_some_and(|it| it.covers(seq, stamp))
            }
        }
    }
}

impl Shard {
    /// Its dependencies on other shards, and theirs on it.
    pub fn cut_view(&self) -> CutView<'_> {
        CutView(self.state())
    }

    /// The envelopes that this shard forgets in its next batch, in order. It then depends on their taking, and its state does
    /// not show that.
    pub fn forgotten_in(&self, batch: &Batch) -> Vec<Envelope> {
        let (outbox, mut posted) = (&self.state().system_state.outbox, FastMap::default());
        let (mut last, mut forgotten) = (BTreeMap::<ShardId, Seq>::new(), Vec::new());
        for system_change in codec::each(&batch.system_state).map_while(Result::ok) {
            match system_change {
                SystemChange::Posted(it) => _ = posted.insert((it.to, it.seq), it),
                SystemChange::Delivered(to) => {
                    let queue = outbox.get(&to);
                    let seq = last.entry(to).or_insert(queue.map_or(Seq(0), |it| it.last_removed()));
                    seq.0 += 1;
                    let queued = queue.and_then(|queue| queue.get(*seq)).cloned();
                    forgotten.extend(queued.or_else(|| posted.remove(&(to, *seq))));
                }
                _ => {}
            }
        }
        forgotten
    }

    /// The logical timestamp of the last transaction.
    pub fn stamp(&self) -> Stamp {
        self.state().stamp
    }

    /// Where the counts end that [`Shard::give_keys`] gave it, if it did. It does not stop minting there.
    pub fn key_limit(&self) -> Option<u64> {
        self.state().system_state.key_limit
    }

    /// The counts that this shard has used for keys.
    pub fn key_spans(&self) -> Vec<KeySpan> {
        self.state().system_state.key_history.spans(self.minted())
    }

    /// How many keys this shard has minted or skipped.
    pub fn minted(&self) -> u64 {
        let system_state = &self.state().system_state;
        system_state.key_history.next_count(system_state.minted)
    }
}

/// The envelopes that one of `shards` has sent, and that their receivers have yet to take.
fn under_way<'a>(shards: &'a [Shard], state: &'a State) -> impl Iterator<Item = &'a Envelope> {
    state.system_state.outbox.iter().flat_map(|(to, queue)| {
        queue.after(shards.get(usize::from(to.0)).map_or(Seq(0), |to| to.state().received(state.id)))
    })
}
