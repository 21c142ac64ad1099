//! What shards send each other: every move and row message takes effect exactly once, and nothing of worth
//! is made or lost on the way.

use super::logs::Transaction;
use super::progress;
use crate::driftmere::Driftmere;
use crate::ledger::{Balance, Consignment, Content};
use crate::truth::{Held, History, Timeline, digest};
use crate::{Promise, Verdict};
use zonedb_format::log::{Cause, Change, Fate, Receipt, RowMessage, RowMessageId};
use zonedb_model::{Cells, FastSet, Frontier, Position, RowId, Seq, ShardId, Timestamp};
use zonedb_protocol::At;

/// Enters what a shard held at its start and at its end.
pub fn open_ledger(history: &History, timeline: &Timeline, game: Option<&Driftmere>, verdict: &mut Verdict) {
    let here = timeline.shard;
    verdict.ledger.audited.push(here);
    for from in history.setting.grid.shards() {
        let taken = (timeline.reached(from, timeline.base), timeline.reached(from, timeline.last()));
        if taken.1 > Seq(0) {
            verdict.ledger.taken.insert((from, here), taken);
        }
    }
    for version in &timeline.versions {
        let (is_first, is_last) = (version.made_by().is_none(), version.is_resident_at(timeline.last()));
        let (gold, items) = game
            .filter(|_| is_first || is_last)
            .map_or((0, 0), |game| game.worth(version.id, &version.cells));
        if is_first {
            verdict.gold.created += gold;
            verdict.items.created += items;
        }
        if let Some((to, seq)) = version.bound().filter(|_| is_first) {
            let consignment = of_row(here, to, seq, version.id, &version.cells);
            verdict.ledger.enter(consignment, Balance { count: 1, at: (here, timeline.base), overdue: true });
            verdict.gold.under_way += gold;
            verdict.items.under_way += items;
        }
        if is_last {
            verdict.gold.held += gold;
            verdict.items.held += items;
        }
    }
}

/// C7, for one transaction. It takes the next envelope of its queue, deals with a row message in one way
/// only, and conserves gold and items. What it sends and takes goes into the ledger.
pub fn c7_across_shards(transaction: &Transaction, verdict: &mut Verdict) {
    let Transaction { timeline, position, txn, .. } = transaction;
    if let Some(Receipt { from, seq }) = txn.received
        && timeline.reached(from, position.previous()).0 + 1 != seq.0
    {
        verdict.add(
            transaction.breaks(Promise::C7, format!("envelope {seq} from shard {from} is not the next")),
        );
    }
    if txn.stamp <= timeline.stamp(position.previous()) {
        verdict.add(transaction.breaks(Promise::C7, "its stamp does not rise"));
    }
    if timeline.unpaired_row_transfers.binary_search(position).is_ok() {
        verdict.add(
            transaction.breaks(Promise::C7, "it logs a gift twice, or lands one that is not on its way"),
        );
    }
    enter_moves(transaction, verdict);
    let gold_posted = enter_row_messages(transaction, verdict);
    let Some(game) = transaction.game else { return };
    let (mut gold, mut items) = (gold_posted, 0);
    for rewrite in transaction.rewrites() {
        let [old, new] = [rewrite.old, rewrite.new]
            .map(|cells| cells.map_or((0, 0), |cells| game.worth(rewrite.id, cells)));
        (gold, items) = (gold + new.0 - old.0, items + new.1 - old.1);
    }
    if Driftmere::creates(&transaction.story.cause) {
        verdict.gold.created += gold;
        verdict.items.created += items;
    } else if (gold, items) != (0, 0) {
        verdict.add(
            transaction.breaks(Promise::C7, format!("it made {gold} gold and {items} items out of nothing")),
        );
    }
}

fn enter_moves(transaction: &Transaction, verdict: &mut Verdict) {
    let (history, timeline, here) = (transaction.history, transaction.timeline, transaction.timeline.shard);
    for change in &transaction.txn.changes {
        let (row, from, to, seq, count) = match (change, transaction.txn.received) {
            (Change::Depart { transit, .. }, _) => (&transit.row, here, transit.to, transit.seq, 1),
            (Change::Arrive(row), Some(Receipt { from, seq })) => (row, from, here, seq, -1),
            (Change::Arrive(row), None) => (row, here, here, Seq(0), -1),
            _ => continue,
        };
        enter(transaction, of_row(from, to, seq, row.id, &row.cells), count, None, verdict);
        let (gold, items) = transaction.game.map_or((0, 0), |game| game.worth(row.id, &row.cells));
        verdict.gold.under_way += gold * i64::from(count);
        verdict.items.under_way += items * i64::from(count);
        if count > 0 {
            verdict.counts.moves += 1;
            let departed = timeline
                .versions_between(row.id, transaction.position.previous(), transaction.position)
                .last();
            let landed = departed.and_then(|version| history.landing(Held { timeline, version }));
            if let Some(landed) = landed.filter(|landed| landed.stamp() <= transaction.txn.stamp) {
                verdict.add(
                    transaction.breaks(Promise::C7, "it arrived before it left").row(row.id).at(landed.at()),
                );
            }
        }
    }
}

/// Returns the gold that it put into row messages, less what it took out of them.
fn enter_row_messages(transaction: &Transaction, verdict: &mut Verdict) -> i64 {
    let here = transaction.timeline.shard;
    let gold_in = |row_message| transaction.game.map_or(0, |game| game.gold_in(row_message));
    let (mut under_way, mut dead, mut passed_on) = (0, 0, Vec::new());
    for sent in &transaction.story.sent {
        let RowMessageId { shard, position, .. } = sent.row_message.id;
        let first_sent = transaction.history.time(At { shard, position });
        enter(transaction, of_row_message(here, sent.via, &sent.row_message), 1, first_sent, verdict);
        under_way += gold_in(&sent.row_message);
        if (shard, position) == (here, transaction.position) {
            verdict.counts.row_messages += 1;
        } else {
            passed_on.push(&sent.row_message);
        }
    }
    let mut to_pass_on = None;
    if let Cause::Message { row_message, fate } = &transaction.story.cause {
        let from = transaction.txn.received.map_or(here, |receipt| receipt.from);
        enter(transaction, of_row_message(from, here, row_message), -1, None, verdict);
        under_way -= gold_in(row_message);
        match fate {
            Fate::Handled => {}
            Fate::Forwarded => {
                let (timeline, step) = (transaction.timeline, row_message.id.position);
                let has_given = step <= timeline.base || timeline.row_transfers.binary_search(&step).is_ok();
                let mut dependencies =
                    timeline.dependencies_after_rows.get(&transaction.position).cloned().unwrap_or_default();
                dependencies.raise(here, transaction.position);
                to_pass_on =
                    Some(as_forwarded(row_message, passed_on.first().copied(), has_given, &dependencies));
            }
            Fate::Returned { reason } => {
                to_pass_on = row_message
                    .leg
                    .after_failure(reason)
                    .map(|leg| RowMessage { leg, ..row_message.clone() });
            }
            Fate::Dead { .. } => dead = gold_in(row_message),
        }
    }
    if !passed_on.iter().copied().eq(&to_pass_on) {
        verdict.add(
            transaction.breaks(Promise::C7, format!("it passed on {passed_on:?} instead of {to_pass_on:?}")),
        );
    }
    verdict.gold.under_way += under_way;
    verdict.gold.in_dead_letters += dead;
    under_way + dead
}

/// A message that has waited for rows goes on with a step in each shard that they went to. If they were row transfers, it
/// also has steps for their landings. None of these is beyond what the shard `dependencies`, and nothing else of it may change.
fn as_forwarded(
    taken: &RowMessage,
    passed_on: Option<&RowMessage>,
    has_given: bool,
    dependencies: &Frontier,
) -> RowMessage {
    let mut row_message = taken.clone();
    if let Some((waiting, passed_on)) =
        row_message.leg.waiting_mut().zip(passed_on.and_then(|it| it.leg.waiting()))
    {
        let rows_to = std::mem::take(&mut waiting.rows_to);
        for (shard, position) in passed_on.steps.iter() {
            let may_rise = rows_to.contains(&shard) || has_given && !rows_to.is_empty();
            if may_rise && Some(position) <= dependencies.get(shard) {
                waiting.steps.raise(shard, position);
            }
        }
    }
    row_message
}

/// A row message is due by when it was `first_sent`, if that is known. Otherwise one that is always passed on would never be late.
fn enter(
    transaction: &Transaction,
    consignment: Consignment,
    count: i32,
    first_sent: Option<Timestamp>,
    verdict: &mut Verdict,
) {
    let sent = first_sent.into_iter().fold(transaction.story.time, Timestamp::min);
    let overdue = count < 0 || progress::due(&transaction.history.setting).is_some_and(|due| sent <= due);
    verdict.ledger.enter(
        consignment,
        Balance { count, at: (transaction.timeline.shard, transaction.position), overdue },
    );
}

fn of_row(from: ShardId, to: ShardId, seq: Seq, id: RowId, cells: &Cells) -> Consignment {
    Consignment { from, to, content: Content::Row(id, seq), digest: digest(cells) }
}

fn of_row_message(from: ShardId, to: ShardId, row_message: &RowMessage) -> Consignment {
    Consignment { from, to, content: Content::RowMessage(row_message.id), digest: digest(row_message) }
}

/// C7 and L1, over all shards. Nothing was taken more often than it was sent, no queue passed a move by,
/// all that was due has landed, and the stocks add up.
pub fn c7_all_is_accounted_for(verdict: &mut Verdict) {
    let ledger = std::mem::take(&mut verdict.ledger);
    let audited: FastSet<_> = ledger.audited.iter().collect();
    let mut open: Vec<_> = ledger.open.iter().collect();
    open.sort_unstable_by_key(|(consignment, _)| *consignment);
    for (consignment, balance) in open {
        let Consignment { from, to, content, .. } = consignment;
        let (first, last) = ledger.taken.get(&(*from, *to)).copied().unwrap_or_default();
        let (promise, what) = match content {
            _ if !audited.contains(from) || !audited.contains(to) => continue,
            _ if balance.count < 0 => (Promise::C7, "was taken more often than it was sent"),
            Content::Row(_, seq) if *seq <= first => continue,
            Content::Row(_, seq) if *seq <= last => (Promise::C7, "is not in the envelope that was taken"),
            _ if balance.overdue => (Promise::L1, "never landed"),
            _ => continue,
        };
        let (shard, position): (ShardId, Position) = balance.at;
        let mut violation = promise
            .broken(format!("{content:?} from shard {from} to {to} {what}"))
            .at(At { shard, position });
        if let Content::Row(id, _) = content {
            violation = violation.row(*id);
        }
        verdict.add(violation);
    }
    for (name, stock) in [("gold", verdict.gold), ("items", verdict.items)] {
        if !stock.is_conserved() {
            verdict.add(Promise::C7.broken(format!("the world's {name} does not add up: {stock:?}")));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_format::leg::{Leg, Waiting};

    #[test]
    fn a_message_that_has_waited_for_a_row_transfer_gains_no_step_beyond_what_its_shard_needs() {
        let frontier = |all: &[(u16, u64)]| all.iter().map(|it| (ShardId(it.0), Position(it.1))).collect();
        let row_message = |steps, rows_to| RowMessage {
            id: RowMessageId { shard: ShardId(0), position: Position(1), index: 0 },
            from: RowId::default(),
            to: RowId::default(),
            handler: String::new(),
            args: Cells::default(),
            origin: None,
            leg: Leg::Request(Box::new(Waiting { call: None, requests: Vec::new(), steps, rows_to })),
        };
        let (taken, dependencies) =
            (row_message(frontier(&[]), vec![ShardId(1)]), frontier(&[(1, 5), (2, 7)]));
        let is_accepted = |steps, has_given| {
            let passed_on = row_message(frontier(steps), Vec::new());
            as_forwarded(&taken, Some(&passed_on), has_given, &dependencies) == passed_on
        };
        assert!(is_accepted(&[(1, 5)], false) && is_accepted(&[(1, 5), (2, 7)], true));
        assert!(!is_accepted(&[(1, 5), (2, 7)], false));
        for steps in [&[(1, 6)][..], &[(1, 5), (2, 8)], &[(1, 5), (3, 1)]] {
            assert!(!is_accepted(steps, true), "{steps:?}");
        }
    }
}
