//! Making a world whole again, for a restore, after some of its shards have lost transactions that others had seen.
//!
//! A restore meets that in folders that lack a shard's recent disks, and in backups of worlds that ran on after a loss. No cut of
//! such a world is consistent. What was lost stays lost, but afterwards every queue moves, no shard waits
//! for a position that never comes, and every key is in one place to which its home leads.

use super::cut::stored_at_cut;
use crate::restore::cut::Prerequisite;
use crate::restore::in_transit::{edit_under_way, empty, under_way};
use crate::restore::row_messages;
use crate::shard::Shard;
use crate::state::State;
use crate::state::sizes::owner_of;
use std::collections::BTreeSet;
use std::sync::Arc;
use zonedb_format::shard::mail::{Ack, Content, DeferredTask, Envelope, Origin};
use zonedb_format::shard::row_metadata::{Pointer, RowMetadata};
use zonedb_format::shard::system_state::put;
use zonedb_model::{Cells, FastMap, FastSet, RowId, Seq, ShardId, Timestamp};

/// So many rows of the greatest size are sent on by one transaction.
const STRAYS_A_STEP: usize = 16;

/// Where a key's row metadata is. Of two copies the greater is kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Whereabouts {
    /// It decides first if the world is one history, of which some shards' ends are missing.
    progress: Option<Progress>,
    /// The row metadata is with a row that has not been deleted.
    is_living: bool,
    /// The last call on the row or its owner. The world may have gone on with either copy for weeks.
    called: Timestamp,
    /// The key's home leads here, so this copy has had the messages.
    is_known_at_home: bool,
    hops: u64,
    shard: ShardId,
    /// Set if they are in an envelope that the shard has sent, and that has not been taken.
    envelope: Option<(ShardId, Seq)>,
}

/// How far a copy has come. What a stopped shard says of it, as its holder or its home, may be stale.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    /// It is in a stopped shard or under way after so many hops, and may have gone on from there.
    Hops(u64),
    /// A shard that has not stopped still holds it.
    Held,
}

/// What is wrong with these shards as a world, in sentences. They must be all its shards, in order.
pub fn disagreements(shards: &[Shard]) -> Vec<String> {
    let behind: BTreeSet<_> = unmet(shards).into_iter().map(|(_, shard, _)| shard).collect();
    let behind = &behind | &renumbered(shards).into_iter().map(|(from, ..)| from).collect();
    let lost = behind.into_iter().map(|shard| {
        format!("shard {shard} had lost transactions that others had seen, and the rows and messages in them")
    });
    let mut ids = FastSet::default();
    let doubled: Vec<_> = stored_at_cut(shards).map(|row| row.id).filter(|id| !ids.insert(*id)).collect();
    let doubled = doubled.first().map(|first| {
        format!(
            "{} rows, such as {first:?}, were in two shards, and the copies that were last in use count",
            doubled.len()
        )
    });
    let stopped = shards.iter().filter_map(|shard| {
        Some(format!("shard {} had stopped, because {}", shard.id(), shard.lost_history()?))
    });
    lost.chain(doubled).chain(astray(shards)).chain(stopped).collect()
}

/// Removes the [`disagreements`], and returns them. A consistent cut is left as it is.
pub fn reconcile(shards: &mut [Shard]) -> Vec<String> {
    reconcile_with_stopped(shards, &[], Vec::new())
}

/// The same for a cut in which the `stopped` shards lack their last transactions, and have not run on without them.
/// `lost` has the losses that are known already, and that the shards may not show.
pub fn reconcile_with_stopped(shards: &mut [Shard], stopped: &[ShardId], lost: Vec<String>) -> Vec<String> {
    let found = [lost, disagreements(shards)].concat();
    if !found.is_empty() {
        shards.iter_mut().for_each(|shard| shard.state_to_restore().system_state.lost_history = None);
        for (from, to, first) in renumbered(shards) {
            set_received(shards[usize::from(to.0)].state_to_restore(), from, Seq(first.0 - 1));
        }
        for (dependent, shard, dependency) in unmet(shards) {
            meet(shards, dependent, shard, dependency);
        }
        let shared = shards.iter().map(Shard::state).find(|it| it.is_shared());
        let shared = shared.map(|it| it.system_state.shared_version).unwrap_or_default();
        for system_state in shards.iter_mut().map(|it| &mut it.state_to_restore().system_state) {
            if system_state.shared_version.position > shared.position {
                system_state.shared_version = shared;
            }
        }
        let latest = drop_earlier_copies(shards, stopped);
        point_to(shards, &latest);
        recount_withheld(shards);
        // A row transfer or the news of its landing may have been lost, and nothing must wait for that.
        shards.iter_mut().for_each(|shard| shard.state_to_restore().system_state.row_transfers.clear());
        reconcile_orders(shards, &latest);
        shards.iter_mut().for_each(|shard| chase_owners(shard.state_to_restore()));
    }
    found
}

/// Each is with the shard that has it, and the shard that does not meet it.
fn unmet(shards: &[Shard]) -> Vec<(ShardId, ShardId, Prerequisite)> {
    let all = shards
        .iter()
        .flat_map(|it| it.cut_view().dependencies().into_iter().map(|(on, what)| (it.id(), on, what)));
    all.filter(|(of, on, what)| {
        shards.get(usize::from(on.0)).is_some_and(|it| !it.cut_view().meets(*of, *what))
    })
    .collect()
}

/// The first envelope of each queue that has a number which its receiver has had before. It is later than the taking of
/// that number. Each is given as its sender, its receiver and its number.
fn renumbered(shards: &[Shard]) -> Vec<(ShardId, ShardId, Seq)> {
    let first = |ack: &Ack| {
        let queue = shards.get(usize::from(ack.to.0))?.state().system_state.outbox.get(&ack.from)?;
        let first =
            queue.after(Seq(0)).take_while(|it| it.seq <= ack.seq).find(|it| it.stamp >= ack.stamp)?;
        Some((first.from, first.to, first.seq))
    };
    shards.iter().flat_map(|shard| shard.state().inbox.values().filter_map(first)).collect()
}

/// A home has a pointer exactly while a key's row metadata is away. That shows a loss after the queues have come to agree again.
fn astray(shards: &[Shard]) -> Option<String> {
    let pointers = shards
        .iter()
        .map(Shard::state)
        .flat_map(|state| state.system_state.pointers.keys().copied().filter(|id| state.is_home_of(*id)));
    // A doubled row has several copies, and counts once.
    let (mut leading_nowhere, mut unknown) = (FastSet::from_iter(pointers), FastSet::default());
    for (id, at) in copies(shards, &[]) {
        let home = home_of(shards, id, at.shard);
        leading_nowhere.remove(&id);
        if !home.system_state.pointers.contains_key(&id) && (at.shard != home.id || at.envelope.is_some()) {
            unknown.insert(id);
        }
    }
    let (leading_nowhere, unknown) = (leading_nowhere.len(), unknown.len());
    (leading_nowhere + unknown > 0).then(|| {
        format!("{leading_nowhere} keys led to rows that had been lost, and {unknown} rows could not be found by key")
    })
}

fn home_of(shards: &[Shard], id: RowId, holder: ShardId) -> &State {
    shards[usize::from(shards[usize::from(holder.0)].state().home(id.key()).0)].state()
}

fn meet(shards: &mut [Shard], dependent: ShardId, shard: ShardId, dependency: Prerequisite) {
    let state = shards[usize::from(shard.0)].state_to_restore();
    match dependency {
        Prerequisite::Reached(position) => state.position = state.position.max(position),
        Prerequisite::Received(seq) | Prerequisite::Taken(seq, _) => set_received(state, dependent, seq),
        Prerequisite::Sent(_) => {
            let sent = state.system_state.outbox.get(&dependent).map_or(0, |queue| queue.next_seq().0 - 1);
            set_received(shards[usize::from(dependent.0)].state_to_restore(), shard, Seq(sent));
        }
    }
}

fn set_received(state: &mut State, source: ShardId, seq: Seq) {
    let ack = Ack { from: state.id, to: source, seq, position: state.position, stamp: state.stamp };
    put(&mut state.inbox, source, (seq > Seq(0)).then_some(ack));
}

fn row_metadata_in(envelope: &Envelope) -> Vec<&RowMetadata> {
    match &*envelope.content {
        Content::Bundle { rows, .. } => rows.iter().map(|(_, row_metadata)| row_metadata).collect(),
        Content::Tombstones(row_metadata) => row_metadata.iter().collect(),
        _ => Vec::new(),
    }
}

/// Every copy of every key's row metadata that is with a row or under way.
fn copies(shards: &[Shard], stopped: &[ShardId]) -> impl Iterator<Item = (RowId, Whereabouts)> {
    // Calls before this time say nothing, because some shard may have forgotten a later one.
    let forgotten = shards.iter().map(|it| it.state().system_state.forgotten).max().unwrap_or_default();
    let copy =
        move |id, is_living, shard, called: Option<Timestamp>, hops, envelope: Option<(ShardId, Seq)>| {
            let home = home_of(shards, id, shard);
            let leads_to = home.system_state.pointers.get(&id).map_or(home.id, |pointer| pointer.to);
            let is_known_at_home = leads_to == shard && envelope.is_none();
            let called = called.unwrap_or_default().max(forgotten);
            let is_held = envelope.is_none() && !stopped.contains(&shard);
            let progress = if is_held { Progress::Held } else { Progress::Hops(hops) };
            let progress = (!stopped.is_empty()).then_some(progress);
            (id, Whereabouts { progress, is_living, called, is_known_at_home, hops, shard, envelope })
        };
    let held = shards.iter().map(Shard::state).flat_map(
        move |state @ State { id: shard, rows, system_state, .. }| {
            let condemned = FastSet::from_iter(state.condemned());
            rows.iter().map(move |(&id, cells): (_, &Cells)| {
                let calls =
                    [Some(id), owner_of(cells)].into_iter().filter_map(|row| system_state.calls.get(&row?));
                let hops = system_state.trails.get(&id).map_or(0, |trail| trail.hops);
                copy(
                    id,
                    !condemned.contains(&id),
                    *shard,
                    calls.map(|it| it.latest_birth()).max(),
                    hops,
                    None,
                )
            })
        },
    );
    held.chain(under_way(shards).flat_map(move |it| {
        let (all, is_living) = (row_metadata_in(it), matches!(*it.content, Content::Bundle { .. }));
        let called =
            all.iter().filter_map(|row_metadata| Some(row_metadata.calls.as_ref()?.latest_birth())).max();
        all.into_iter().map(move |row_metadata| {
            copy(row_metadata.id, is_living, it.from, called, row_metadata.trail.hops, Some((it.to, it.seq)))
        })
    }))
}

/// Returns where the copies that remain are.
fn drop_earlier_copies(shards: &mut [Shard], stopped: &[ShardId]) -> FastMap<RowId, Whereabouts> {
    let (mut latest, mut earlier) = (FastMap::default(), Vec::new());
    for (id, at) in copies(shards, stopped) {
        let other = *latest.entry(id).or_insert(at);
        if other != at {
            latest.insert(id, at.max(other));
            earlier.push((id, at.min(other)));
        }
    }
    for (id, at) in earlier {
        let state = shards[usize::from(at.shard.0)].state_to_restore();
        let system_state = &mut state.system_state;
        match at.envelope {
            Some((to, seq)) => {
                let queue = system_state.outbox.get_mut(&to).into_iter().flat_map(|queue| queue.iter_mut());
                queue
                    .filter(|it| it.seq == seq)
                    .for_each(|it| repack(it, |row_metadata| row_metadata.id != id));
            }
            None => {
                state.rows.remove(&id);
                _ = (
                    system_state.trails.remove(&id),
                    system_state.timers.remove(&id),
                    system_state.lagging.remove(&id),
                    system_state.leases.remove(&id),
                );
                _ = (system_state.calls.remove(&id), system_state.orders.remove(&id));
            }
        }
    }
    // The copy that remains may come to the same shard, and must not be moved or deleted with the dropped copy's owner.
    for state in shards.iter_mut().map(Shard::state_to_restore) {
        // The queue keeps the sum of its deferred tasks' sizes, so it is filled anew.
        for mut deferred_task in std::mem::take(&mut state.system_state.deferred_tasks).after(Seq(0)).cloned()
        {
            if let DeferredTask::Follow { rows, .. }
            | DeferredTask::Purge { rows, .. }
            | DeferredTask::Delete { rows, .. } = Arc::make_mut(&mut deferred_task)
            {
                rows.retain(|row| state.rows.contains_key(row));
            }
            state.system_state.deferred_tasks.push(deferred_task);
        }
    }
    latest
}

/// Keeps in an envelope the keys for which `keep` returns true. It may change their row metadata.
fn repack(envelope: &mut Envelope, mut keep: impl FnMut(&mut RowMetadata) -> bool) {
    let mut content = match &*envelope.content {
        Content::Bundle { rows, origin } => Content::Bundle { rows: rows.clone(), origin: *origin },
        Content::Tombstones(all) => Content::Tombstones(all.clone()),
        _ => return,
    };
    match &mut content {
        Content::Bundle { rows, .. } => rows.retain_mut(|(_, row_metadata)| keep(row_metadata)),
        Content::Tombstones(all) => all.retain_mut(keep),
        _ => {}
    }
    envelope.content = content.into();
}

/// Leaves just the pointers from each key's home to the shard that has its row metadata, and from there to their envelope's
/// destination. Any other could lead in a circle.
fn point_to(shards: &mut [Shard], latest: &FastMap<RowId, Whereabouts>) {
    shards.iter_mut().for_each(|shard| shard.state_to_restore().system_state.pointers.clear());
    // A notice may be of a copy that has been dropped or lost.
    edit_under_way(shards, |it| {
        if matches!(*it.content, Content::Notices(_) | Content::Forwardings(_)) {
            empty(it);
        }
    });
    for (id, at) in latest {
        let home = shards[usize::from(at.shard.0)].state().home(id.key());
        if let Some((to, seq)) = at.envelope {
            let pointer = Pointer { to, seq: Some(seq), hops: at.hops, since: Timestamp(0) };
            shards[usize::from(at.shard.0)].state_to_restore().system_state.pointers.insert(*id, pointer);
        }
        if home != at.shard {
            // The notice of their arrival must count as later news.
            let hops = at.hops.saturating_sub(at.envelope.is_some().into());
            let pointer = Pointer { to: at.shard, seq: None, hops, since: Timestamp(0) };
            shards[usize::from(home.0)].state_to_restore().system_state.pointers.insert(*id, pointer);
        }
    }
}

/// Withholds each row for just as long as something is on its way to end that.
fn recount_withheld(shards: &mut [Shard]) {
    let mut counts = FastMap::<(ShardId, RowId), i32>::default();
    let mut add = |shard, owner, count| *counts.entry((shard, owner)).or_default() += count;
    for state in shards.iter().map(Shard::state) {
        state.system_state.detained.keys().for_each(|&(row, to)| add(to, row, 1));
        for deferred_task in state.system_state.deferred_tasks.after(Seq(0)) {
            if let DeferredTask::Followed { owner, to } = **deferred_task {
                to.into_iter().chain([state.id]).for_each(|shard| add(shard, owner, 1));
            }
        }
    }
    for envelope in under_way(shards) {
        match *envelope.content {
            Content::Coming(owner) | Content::RowsFollow(owner) => add(envelope.to, owner, -1),
            Content::Came(owner) | Content::RowsFollowed(owner) => add(envelope.to, owner, 1),
            _ => {}
        }
    }
    shards.iter_mut().for_each(|shard| shard.state_to_restore().system_state.withheld.clear());
    for (&(shard, owner), count) in counts.iter().filter(|(_, count)| **count > 0) {
        shards[usize::from(shard.0)]
            .state_to_restore()
            .system_state
            .withheld
            .insert(owner, count.unsigned_abs());
    }
    for system_state in shards.iter_mut().map(|shard| &mut shard.state_to_restore().system_state) {
        system_state.expected.retain(|expected, ()| system_state.withheld.contains_key(&expected.owner));
    }
}

/// Gives each sender of ordered messages, wherever its row metadata is, the entries for the messages that are left.
fn reconcile_orders(shards: &mut [Shard], latest: &FastMap<RowId, Whereabouts>) {
    let mut orders = row_messages::reconcile(shards);
    edit_under_way(shards, |envelope| {
        repack(envelope, |row_metadata| {
            row_metadata.extras.order.retain(|slot, _| !row_messages::is_for_messages(*slot));
            row_metadata.extras.order.extend(orders.remove(&row_metadata.id).unwrap_or_default());
            true
        })
    });
    for (row, order) in orders {
        let shard = latest.get(&row).map_or(shards[0].state().home(row.key()), |at| at.shard);
        shards[usize::from(shard.0)]
            .state_to_restore()
            .system_state
            .orders
            .entry(row)
            .or_default()
            .extend(order);
    }
}

/// Sends on the rows that were with a copy of their owner which has been dropped.
fn chase_owners(state: &mut State) {
    // A deletion leaves the rows that were given to its owner meanwhile, and another copy of that owner may live on.
    let deleted =
        FastSet::from_iter(state.system_state.deferred_tasks.after(Seq(0)).filter_map(|deferred_task| {
            match **deferred_task {
                DeferredTask::Followed { owner, to: None } => Some(owner),
                _ => None,
            }
        }));
    // An owner that only another shard withholds here has no deferred task here to take its rows along.
    let mut only_awaited = FastSet::from_iter(state.system_state.withheld.keys().copied());
    for deferred_task in state.system_state.deferred_tasks.after(Seq(0)) {
        if let DeferredTask::Followed { owner, .. } = **deferred_task {
            only_awaited.remove(&owner);
        }
    }
    let leaves_rows = |owner| deleted.contains(&owner) || only_awaited.contains(&owner);
    let is_stray = |(id, cells): &(&RowId, &Cells)| {
        owner_of(cells).is_some_and(|owner| {
            state.route(owner).is_some() && (leaves_rows(owner) || !state.is_withheld(**id))
        })
    };
    let strays = Vec::from_iter(state.rows.iter().filter(is_stray).map(|(id, _)| *id));
    for rows in strays.chunks(STRAYS_A_STEP) {
        state
            .system_state
            .deferred_tasks
            .push(Arc::new(DeferredTask::Chase { rows: rows.into(), origin: Origin::None }));
    }
}
