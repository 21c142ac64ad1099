//! What comes from other shards: bundles, row messages, news for a key's home, and acknowledgements.
//!
//! Every envelope is taken by one transaction, whatever becomes of its content, so no queue is ever stuck.

use crate::messaging::{dead_letters, deliveries, holding};
use crate::moves::{arrivals, large_owners, row_transfers};
use crate::state::State;
use crate::txn::context::Context;
use crate::txn::transaction::Transaction;
use crate::txn::turns::Turn;
use crate::writer::Writer;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Cause, Change, Expected, RowMessage};
use zonedb_format::shard::mail::{Ack, Content, Envelope};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::planted::Bug;
use zonedb_model::{ShardId, Timestamp, rare};

pub fn open(mut tx: Transaction, context: &mut Context, envelope: &Envelope, turn: Turn) {
    tx.take(envelope);
    tx.catch_up_with(context.shared);
    let cause = match &*envelope.content {
        Content::Bundle { rows, origin } => arrivals::arrive(&mut tx, envelope.from, rows, *origin),
        Content::RowMessage(row_message) => {
            tx.need(envelope.from, envelope.position);
            tx.need(row_message.id.shard, row_message.id.position);
            if would_circle(&tx, envelope.from, row_message) {
                rare!("shard: letter kept from circling");
                Cause::Message { row_message: row_message.clone(), fate: holding::hold(&mut tx, row_message) }
            } else {
                deliveries::deliver_in(&mut tx, turn, context, row_message)
            }
        }
        Content::Notices(rows) => {
            rows.iter().for_each(|&(row, hops)| arrivals::take_notice(&mut tx, row, envelope.from, hops));
            Cause::Upkeep
        }
        Content::Forwardings(rows) => {
            rows.iter().for_each(|&(row, holder, hops)| arrivals::take_notice(&mut tx, row, holder, hops));
            Cause::Upkeep
        }
        Content::Tombstones(row_metadata) => {
            row_metadata.iter().for_each(|row_metadata| arrivals::take_over(&mut tx, row_metadata));
            tx.txn.changes.extend(row_metadata.iter().map(|row_metadata| Change::Tombstone(row_metadata.id)));
            Cause::Upkeep
        }
        Content::Coming(owner) => {
            tx.withhold(*owner);
            Cause::Upkeep
        }
        Content::RowsFollow(owner) => {
            large_owners::expect_rows(&mut tx, Expected { owner: *owner, from: envelope.from })
        }
        Content::RowsFollowed(owner) => {
            large_owners::complete_rows(&mut tx, Expected { owner: *owner, from: envelope.from })
        }
        Content::DeadLetter(row_message, reason) => {
            dead_letters::keep_dead(&mut tx, row_message, reason.clone());
            Cause::Upkeep
        }
        Content::Landed { position, owners, dependencies } => {
            row_transfers::close_row_transfers(&mut tx, *position, owners, dependencies);
            Cause::Upkeep
        }
        Content::OldTicks(_) => Cause::Upkeep,
        Content::Came(owner) => {
            large_owners::stop_withholding(&mut tx, *owner);
            Cause::Upkeep
        }
    };
    tx.finish(cause);
}

/// Whether a message comes from its row's home and would go straight back, because this shard has forgotten where
/// the row went. The home learns more only from the row's next shard, which may have stopped.
fn would_circle(tx: &Transaction, source: ShardId, row_message: &RowMessage) -> bool {
    let row = row_message.addressee();
    tx.state.route(row) == Some(source)
        && !tx.state.system_state.pointers.contains_key(&row)
        && !matches!(row_message.leg, Leg::Conclusion(..))
        && holding::may_hold(tx, row_message)
}

/// Drops the envelopes that `ack` covers. Only a bundle takes a transaction, its release: to drop any other is
/// a note that waits for the next batch, and if that never comes, the next writer sends the envelope again.
pub fn acknowledge(state: &mut State, writer: &mut Writer, wall: Timestamp, ack: Ack) {
    while let Some(envelope) = state.system_state.outbox.get(&ack.from).and_then(|queue| queue.front())
        && ack.covers(envelope.seq, envelope.stamp)
    {
        let releases: Vec<_> = envelope.transits().map(Change::Release).collect();
        let step = envelope.position;
        if writer.detours.withholdings.on_acknowledged(ack.from, &envelope.content) {
            writer.detours.review_soon();
        }
        writer.tail.note(state, SystemChange::Delivered(ack.from));
        writer.detours.on_arrived(state, step);
        if !releases.is_empty() {
            let mut release = Transaction::new(state, writer, wall);
            release.follow(ack.stamp);
            if !Bug::ReleaseNeedsNothing.is_planted() {
                release.need(ack.from, ack.position);
            }
            release.txn.changes = releases.into();
            release.finish(Cause::Release);
        }
    }
}
