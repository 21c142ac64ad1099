//! The part of `reconcile` that keeps anything from waiting for a message which has been lost.
//!
//! An ordered message waits for its predecessor, and a call waits for the one message of its exchange.

use crate::restore::in_transit::{edit_under_way, empty};
use crate::shard::Shard;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use zonedb_format::leg::{CallSite, Leg};
use zonedb_format::log::RowMessage;
use zonedb_format::shard::mail::DeferredTask;
use zonedb_format::shard::order::{Order, OrderEntry, Slot};
use zonedb_format::shard::system_change::Exchange;
use zonedb_format::shard::system_state::SystemState;
use zonedb_model::{FastMap, RowId};

/// Forgets the exchanges that have no message, and sends all ordered messages afresh, each after one that exists.
/// The system state is left without entries for those, and their senders must be given the ones that are returned.
pub fn reconcile(shards: &mut [Shard]) -> FastMap<RowId, Order> {
    let (mut calls, mut chains) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
    retain_row_messages(shards, |row_message| {
        match &row_message.leg {
            Leg::Request(waiting) | Leg::Reply(waiting, _) => calls.extend(waiting.call),
            Leg::Conclusion(site, _) => _ = calls.insert(*site),
            Leg::Ordered { .. } => {
                chains.entry((row_message.from, row_message.to)).or_default().push(row_message.clone())
            }
            _ => {}
        }
        !matches!(row_message.leg, Leg::Ordered { .. } | Leg::OrderedTaken | Leg::OrderedClosed { .. })
    });
    for state in shards.iter_mut().map(Shard::state_to_restore) {
        let has_message = |position| calls.contains(&CallSite { shard: state.id, position });
        let exchanges = state.system_state.exchanges.iter().map(|(at, exchange)| (*at, exchange.clone()));
        state.system_state.exchanges =
            exchanges.filter(|(at, it)| **it != Exchange::Open || has_message(*at)).collect();
    }
    let mut orders = FastMap::<_, Order>::default();
    for ((from, to), row_messages) in chains {
        let (row_messages, home, mut after) =
            (in_order(row_messages), shards[0].state().home(to.key()), None);
        let sent = row_messages
            .last()
            .map(|last| OrderEntry::Sent { last: last.id, unacknowledged: row_messages.len() });
        orders.entry(from).or_default().extend(sent.map(|sent| (Slot::To(to), sent)));
        for row_message in row_messages {
            let row_message =
                RowMessage { leg: Leg::Ordered { after: after.replace(row_message.id) }, ..row_message };
            shards[usize::from(home.0)]
                .state_to_restore()
                .system_state
                .deferred_tasks
                .push(Arc::new(DeferredTask::RowMessage(row_message)));
        }
    }
    orders
}

pub fn is_for_messages(slot: Slot) -> bool {
    matches!(slot, Slot::To(_) | Slot::From(_) | Slot::After(_))
}

/// Each message comes after its predecessor. Across a lost one, the order is that of the ids. Doubles are dropped.
fn in_order(mut row_messages: Vec<RowMessage>) -> Vec<RowMessage> {
    row_messages.sort_by_key(|row_message| row_message.id);
    row_messages.dedup();
    let (mut waiting, mut ordered) = (BTreeSet::from_iter(row_messages.iter().map(|it| it.id)), Vec::new());
    while !row_messages.is_empty() {
        let waits =
            |it: &RowMessage| matches!(it.leg, Leg::Ordered { after: Some(id) } if waiting.contains(&id));
        let next = row_messages.remove(row_messages.iter().position(|it| !waits(it)).unwrap_or(0));
        waiting.remove(&next.id);
        ordered.push(next);
    }
    ordered
}

/// Shows `keep` every message that has yet to be taken. It must not keep an ordered one.
fn retain_row_messages(shards: &mut [Shard], mut keep: impl FnMut(&RowMessage) -> bool) {
    edit_under_way(shards, |envelope| {
        if envelope.row_message().is_some_and(|row_message| !keep(row_message)) {
            empty(envelope);
        }
    });
    for shard in shards {
        let SystemState { deferred_tasks, parked, delayed, orders, .. } =
            &mut shard.state_to_restore().system_state;
        let mut all = take(deferred_tasks);
        while let Some(deferred_task) = all.pop() {
            if !matches!(&*deferred_task, DeferredTask::RowMessage(row_message) if !keep(row_message)) {
                deferred_tasks.push(deferred_task);
            }
        }
        parked.retain(&mut keep);
        delayed.retain(&mut keep);
        for entry in orders.values().flat_map(Order::values) {
            if let OrderEntry::Early(row_message) = entry {
                keep(row_message);
            }
        }
        let mut kept = Vec::from_iter(orders.iter().map(|(row, order)| (*row, order.clone())));
        kept.iter_mut().for_each(|(_, order)| order.retain(|slot, _| !is_for_messages(*slot)));
        *orders = kept.into_iter().filter(|(_, order)| !order.is_empty()).collect();
    }
}
