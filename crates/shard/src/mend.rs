//! Making a world whole again, for a restore, after some of its shards have lost transactions that others had seen.
//!
//! Only `zonedb stop-waiting --accept-data-loss`, or the loss of all of a shard's recent disks, leads to that. No cut of
//! such a world is consistent, then or later. What was lost stays lost, but afterwards every queue moves, no shard waits
//! for a position that never comes, and every key is in one place to which its home leads.

use crate::mail::{Ack, Content, Envelope};
use crate::papers::{Papers, Pointer};
use crate::state::State;
use crate::{Dependency, Shard};
use std::collections::BTreeSet;
use zonedb_model::{FastMap, FastSet, RowId, Seq, ShardId, Timestamp};

/// Where a key's papers are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Whereabouts {
    /// Of two copies, the one that has travelled further is the later.
    hops: u64,
    shard: ShardId,
    /// Set if they are in an envelope that the shard has sent, and that has not been taken.
    envelope: Option<(ShardId, Seq)>,
}

impl Shard {
    /// What is wrong with these shards as a world, in sentences. They must be all its shards, in order.
    pub fn disagreements(shards: &[Self]) -> Vec<String> {
        let behind: BTreeSet<_> = unmet(shards).into_iter().map(|(_, shard, _)| shard).collect();
        let lost = behind.into_iter().map(|shard| {
            format!(
                "shard {shard} had lost transactions that others had seen, and the rows and messages in them"
            )
        });
        let mut ids = FastSet::default();
        let doubled: Vec<_> =
            Self::rows_at_cut(shards).map(|row| row.id).filter(|id| !ids.insert(*id)).collect();
        let doubled = doubled.first().map(|first| {
            format!(
                "{} rows, such as {first:?}, were in two shards, and the later copies count",
                doubled.len()
            )
        });
        lost.chain(doubled).collect()
    }

    /// Removes the [`Shard::disagreements`], and returns them. A consistent cut is left as it is.
    pub fn mend(shards: &mut [Self]) -> Vec<String> {
        let found = Self::disagreements(shards);
        if !found.is_empty() {
            for (dependent, shard, dependency) in unmet(shards) {
                meet(shards, dependent, shard, dependency);
            }
            let shared = shards.iter().map(Self::state).find(|it| it.is_shared());
            let shared = shared.map(|it| it.books.shared_version).unwrap_or_default();
            for books in shards.iter_mut().map(|it| &mut it.state_to_restore().books) {
                if books.shared_version.position > shared.position {
                    books.shared_version = shared;
                }
                // The news that a large owner's rows have all come may be among what was lost.
                books.withheld.clear();
                books.detained.clear();
            }
            let latest = drop_earlier_copies(shards);
            point_to(shards, &latest);
        }
        found
    }
}

/// Each is with the shard that has it, and the shard that does not meet it.
fn unmet(shards: &[Shard]) -> Vec<(ShardId, ShardId, Dependency)> {
    let all =
        shards.iter().flat_map(|it| it.dependencies().into_iter().map(|(on, what)| (it.id(), on, what)));
    all.filter(|(of, on, what)| shards.get(usize::from(on.0)).is_some_and(|it| !it.meets(*of, *what)))
        .collect()
}

fn meet(shards: &mut [Shard], dependent: ShardId, shard: ShardId, dependency: Dependency) {
    let state = shards[usize::from(shard.0)].state_to_restore();
    match dependency {
        Dependency::Reached(position) => state.position = state.position.max(position),
        Dependency::Received(seq) => set_received(state, dependent, seq),
        Dependency::Sent(_) => {
            let sent = state.books.outbox.get(&dependent).map_or(0, |queue| queue.next_seq().0 - 1);
            set_received(shards[usize::from(dependent.0)].state_to_restore(), shard, Seq(sent));
        }
    }
}

fn set_received(state: &mut State, source: ShardId, seq: Seq) {
    let ack = Ack { from: state.id, to: source, seq, position: state.position, stamp: state.stamp };
    crate::state::put(&mut state.inbox, source, (seq > Seq(0)).then_some(ack));
}

fn papers_in(envelope: &Envelope) -> Vec<&Papers> {
    match &*envelope.content {
        Content::Bundle { rows, .. } => rows.iter().map(|(_, papers)| papers).collect(),
        Content::Obituaries(papers) => papers.iter().collect(),
        _ => Vec::new(),
    }
}

/// Every copy of every key's papers that is with a row or under way.
fn copies(shards: &[Shard]) -> impl Iterator<Item = (RowId, Whereabouts)> {
    shards.iter().map(Shard::state).flat_map(move |state| {
        let shard = state.id;
        let hops = |id| state.books.trails.get(id).map_or(0, |trail| trail.hops);
        let held =
            state.rows.keys().map(move |id| (*id, Whereabouts { hops: hops(id), shard, envelope: None }));
        let taken =
            move |to: ShardId| shards.get(usize::from(to.0)).map_or(Seq(0), |it| it.state().received(shard));
        let under_way = state.books.outbox.iter().flat_map(move |(to, queue)| queue.after(taken(*to)));
        held.chain(under_way.flat_map(move |it| {
            let at = move |papers: &Papers| Whereabouts {
                hops: papers.trail.hops,
                shard,
                envelope: Some((it.to, it.seq)),
            };
            papers_in(it).into_iter().map(move |papers| (papers.id, at(papers)))
        }))
    })
}

/// Returns where the copies that remain are.
fn drop_earlier_copies(shards: &mut [Shard]) -> FastMap<RowId, Whereabouts> {
    let (mut latest, mut earlier) = (FastMap::default(), Vec::new());
    for (id, at) in copies(shards) {
        let other = *latest.entry(id).or_insert(at);
        if other != at {
            latest.insert(id, at.max(other));
            earlier.push((id, at.min(other)));
        }
    }
    for (id, at) in earlier {
        let state = shards[usize::from(at.shard.0)].state_to_restore();
        let books = &mut state.books;
        match at.envelope {
            Some((to, seq)) => {
                let queue = books.outbox.get_mut(&to).into_iter().flat_map(|queue| queue.iter_mut());
                queue.filter(|it| it.seq == seq).for_each(|envelope| unpack(envelope, id));
            }
            None => {
                state.rows.remove(&id);
                _ = (books.trails.remove(&id), books.timers.remove(&id), books.leases.remove(&id));
                _ = (books.calls.remove(&id), books.orders.remove(&id));
            }
        }
    }
    latest
}

/// Takes a key out of an envelope.
fn unpack(envelope: &mut Envelope, id: RowId) {
    envelope.content = match &*envelope.content {
        Content::Bundle { rows, origin } => Content::Bundle {
            rows: rows.iter().filter(|it| it.1.id != id).cloned().collect(),
            origin: *origin,
        },
        Content::Obituaries(all) => {
            Content::Obituaries(all.iter().filter(|it| it.id != id).cloned().collect())
        }
        _ => return,
    }
    .into();
}

/// Leaves just the pointers from each key's home to the shard that has its papers, and from there to their envelope's
/// destination. Any other could lead in a circle.
fn point_to(shards: &mut [Shard], latest: &FastMap<RowId, Whereabouts>) {
    for state in shards.iter_mut().map(Shard::state_to_restore) {
        let is_sender = |at: &Whereabouts| at.shard == state.id && at.envelope.is_some();
        state.books.pointers.retain(|id, _| latest.get(id).is_some_and(is_sender));
    }
    for (id, at) in latest {
        let home = shards[usize::from(at.shard.0)].state().home(id.key());
        if home != at.shard {
            // The notice of their arrival must count as later news.
            let hops = at.hops.saturating_sub(at.envelope.is_some().into());
            let pointer = Pointer { to: at.shard, seq: None, hops, since: Timestamp(0) };
            shards[usize::from(home.0)].state_to_restore().books.pointers.insert(*id, pointer);
        }
    }
}
