//! Finds and edits the envelopes that have been sent and not taken.

use crate::shard::Shard;
use zonedb_format::shard::mail::{Content, Envelope};
use zonedb_model::{Seq, ShardId};

fn taken(shards: &[Shard], from: ShardId, to: ShardId) -> Seq {
    shards.get(usize::from(to.0)).map_or(Seq(0), |it| it.state().received(from))
}

/// The envelopes that have been sent and not taken.
pub fn under_way(shards: &[Shard]) -> impl Iterator<Item = &Envelope> {
    shards.iter().map(Shard::state).flat_map(move |state| {
        state
            .system_state
            .outbox
            .iter()
            .flat_map(move |(to, queue)| queue.after(taken(shards, state.id, *to)))
    })
}

/// Gives forgotten envelopes back to their senders, if their receivers lack the transactions that took them. Those of each
/// queue must be in order. Empty ones take the places of any later ones that are missing, which the returned sentences tell.
pub fn send_again(shards: &mut [Shard], forgotten: Vec<Envelope>) -> Vec<String> {
    let mut lost = Vec::new();
    for envelope in forgotten.into_iter().rev() {
        let (from, to) = (envelope.from, envelope.to);
        let is_untaken = envelope.seq > taken(shards, from, to);
        let outbox = &mut shards[usize::from(from.0)].state_to_restore().system_state.outbox;
        let Some(queue) = outbox.get_mut(&to).filter(|it| is_untaken && it.last_removed() >= envelope.seq)
        else {
            continue;
        };
        if queue.last_removed() > envelope.seq {
            lost.push(format!(
                "some rows and messages from shard {from} to shard {to} are in neither's stored log"
            ));
        }
        while queue.last_removed() > envelope.seq {
            let mut filler = Envelope { seq: queue.last_removed(), bytes: 0, ..envelope.clone() };
            empty(&mut filler);
            queue.undo_pop(filler);
        }
        queue.undo_pop(envelope);
    }
    lost
}

pub(crate) fn edit_under_way(shards: &mut [Shard], mut edit: impl FnMut(&mut Envelope)) {
    for from in 0..shards.len() {
        for to in shards[from].destinations() {
            let taken = taken(shards, shards[from].id(), to);
            let queue = shards[from].state_to_restore().system_state.outbox.get_mut(&to);
            queue.into_iter().flat_map(|it| it.iter_mut()).filter(|it| it.seq > taken).for_each(&mut edit);
        }
    }
}

/// The envelope keeps its place in its queue, and has no effect.
pub(crate) fn empty(envelope: &mut Envelope) {
    envelope.content = Content::Notices(Vec::new()).into();
}
