//! The part of `mend` that keeps anything from waiting for a message which has been lost.
//!
//! An ordered message waits for its predecessor, and a call waits for the one message of its exchange.

use crate::Shard;
use crate::exchanges::Exchange;
use crate::mail::Errand;
use crate::mend::{edit_under_way, empty};
use crate::ordering::{Entry, Order, Slot};
use crate::state::Books;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use zonedb_model::leg::{CallSite, Leg};
use zonedb_model::log::Letter;
use zonedb_model::{FastMap, RowId};

/// Forgets the exchanges that have no message, and sends all ordered messages afresh, each after one that exists.
/// The books are left without entries for those, and their senders must be given the ones that are returned.
pub fn mend(shards: &mut [Shard]) -> FastMap<RowId, Order> {
    let (mut calls, mut chains) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
    retain_letters(shards, |letter| {
        match &letter.leg {
            Leg::Request(waiting) | Leg::Reply(waiting, _) => calls.extend(waiting.call),
            Leg::Conclusion(site, _) => _ = calls.insert(*site),
            Leg::Ordered { .. } => chains.entry((letter.from, letter.to)).or_default().push(letter.clone()),
            _ => {}
        }
        !matches!(letter.leg, Leg::Ordered { .. } | Leg::OrderedTaken | Leg::OrderedClosed { .. })
    });
    for state in shards.iter_mut().map(Shard::state_to_restore) {
        let has_message = |position| calls.contains(&CallSite { shard: state.id, position });
        state.books.exchanges.retain(|at, exchange| **exchange != Exchange::Open || has_message(*at));
    }
    let mut orders = FastMap::<_, Order>::default();
    for ((from, to), letters) in chains {
        let (letters, home, mut after) = (in_order(letters), shards[0].state().home(to.key()), None);
        let sent = letters.last().map(|last| Entry::Sent { last: last.id, unacknowledged: letters.len() });
        orders.entry(from).or_default().extend(sent.map(|sent| (Slot::To(to), sent)));
        for letter in letters {
            let letter = Letter { leg: Leg::Ordered { after: after.replace(letter.id) }, ..letter };
            shards[usize::from(home.0)]
                .state_to_restore()
                .books
                .errands
                .push(Arc::new(Errand::Letter(letter)));
        }
    }
    orders
}

pub fn is_for_messages(slot: Slot) -> bool {
    matches!(slot, Slot::To(_) | Slot::From(_) | Slot::After(_))
}

/// Each message comes after its predecessor. Across a lost one, the order is that of the ids. Doubles are dropped.
fn in_order(mut letters: Vec<Letter>) -> Vec<Letter> {
    letters.sort_by_key(|letter| letter.id);
    letters.dedup();
    let (mut waiting, mut ordered) = (BTreeSet::from_iter(letters.iter().map(|it| it.id)), Vec::new());
    while !letters.is_empty() {
        let waits = |it: &Letter| matches!(it.leg, Leg::Ordered { after: Some(id) } if waiting.contains(&id));
        let next = letters.remove(letters.iter().position(|it| !waits(it)).unwrap_or(0));
        waiting.remove(&next.id);
        ordered.push(next);
    }
    ordered
}

/// Shows `keep` every message that has yet to be taken. It must not keep an ordered one.
fn retain_letters(shards: &mut [Shard], mut keep: impl FnMut(&Letter) -> bool) {
    edit_under_way(shards, |envelope| {
        if envelope.letter().is_some_and(|letter| !keep(letter)) {
            empty(envelope);
        }
    });
    for shard in shards {
        let Books { errands, parked, delayed, orders, .. } = &mut shard.state_to_restore().books;
        let mut all = take(errands);
        while let Some(errand) = all.pop() {
            if !matches!(&*errand, Errand::Letter(letter) if !keep(letter)) {
                errands.push(errand);
            }
        }
        parked.retain(&mut keep);
        delayed.retain(&mut keep);
        for entry in orders.values().flat_map(Order::values) {
            if let Entry::Early(letter) = entry {
                keep(letter);
            }
        }
        orders.values_mut().for_each(|order| order.retain(|slot, _| !is_for_messages(*slot)));
        orders.retain(|_, order| !order.is_empty());
    }
}
