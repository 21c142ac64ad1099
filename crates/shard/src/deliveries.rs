//! What comes from other shards: bundles, row messages, news for a key's home, and acknowledgements.
//!
//! Every envelope is taken by one transaction, whatever becomes of its content, so no queue is ever stuck.

use crate::delays::Turn;
use crate::draft::Scene;
use crate::index::owner_of;
use crate::mail::{Ack, Content, DeferredTask, Envelope, Origin};
use crate::moves::Plan;
use crate::payers::Payer;
use crate::row_metadata::{Pointer, RowMetadata};
use crate::shard::{Context, Writer};
use crate::state::{State, SystemChange};
use crate::transaction::Transaction;
use std::collections::BTreeMap;
use std::sync::Arc;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Cause, Change, DeadLetter, Expected, Fate, RowMessage};
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, Row, RowId, ShardId, Timestamp, rare};

impl Transaction<'_> {
    pub fn open(mut self, context: &mut Context, envelope: &Envelope, turn: Turn) {
        self.take(envelope);
        self.catch_up_with(context.shared);
        let cause = match &*envelope.content {
            Content::Bundle { rows, origin } => self.arrive(envelope.from, rows, *origin),
            Content::RowMessage(row_message) => {
                self.need(envelope.from, envelope.position);
                self.need(row_message.id.shard, row_message.id.position);
                if self.would_circle(envelope.from, row_message) {
                    rare!("shard: letter kept from circling");
                    Cause::Message { row_message: row_message.clone(), fate: self.hold(row_message) }
                } else {
                    self.deliver_in(turn, context, row_message)
                }
            }
            Content::Notices(rows) => {
                rows.iter().for_each(|&(row, hops)| self.take_notice(row, envelope.from, hops));
                Cause::Upkeep
            }
            Content::Forwardings(rows) => {
                rows.iter().for_each(|&(row, holder, hops)| self.take_notice(row, holder, hops));
                Cause::Upkeep
            }
            Content::Tombstones(row_metadata) => {
                row_metadata.iter().for_each(|row_metadata| self.take_over(row_metadata));
                self.txn
                    .changes
                    .extend(row_metadata.iter().map(|row_metadata| Change::Tombstone(row_metadata.id)));
                Cause::Upkeep
            }
            Content::Coming(owner) => {
                self.withhold(*owner);
                Cause::Upkeep
            }
            Content::RowsFollow(owner) => self.expect_rows(Expected { owner: *owner, from: envelope.from }),
            Content::RowsFollowed(owner) => {
                self.complete_rows(Expected { owner: *owner, from: envelope.from })
            }
            Content::DeadLetter(row_message, reason) => {
                self.keep_dead(row_message, reason.clone());
                Cause::Upkeep
            }
            Content::Landed { position, owners, dependencies } => {
                self.close_row_transfers(*position, owners, dependencies);
                Cause::Upkeep
            }
            Content::OldTicks(_) => Cause::Upkeep,
            Content::Came(owner) => {
                self.stop_withholding(*owner);
                Cause::Upkeep
            }
        };
        self.finish(cause);
    }

    /// Whether a message comes from its row's home and would go straight back, because this shard has forgotten where
    /// the row went. The home learns more only from the row's next shard, which may have stopped.
    fn would_circle(&self, source: ShardId, row_message: &RowMessage) -> bool {
        let row = row_message.addressee();
        self.state.route(row) == Some(source)
            && !self.state.system_state.pointers.contains_key(&row)
            && !matches!(row_message.leg, Leg::Conclusion(..))
            && self.may_hold(row_message)
    }

    fn arrive(&mut self, source: ShardId, rows: &[(Cells, RowMetadata)], origin: Origin) -> Cause {
        let mut notices = BTreeMap::<_, Vec<_>>::new();
        for (cells, row_metadata) in rows {
            let id = row_metadata.id;
            self.put_row(id, Some(cells.clone()));
            self.txn.changes.push(Change::Arrive(Row { id, cells: cells.clone() }));
            self.take_over(row_metadata);
            let full =
                owner_of(cells).filter(|owner| self.writer.has_been_given_too_much(self.state, *owner));
            self.writer.payers.full_owners.extend(full);
            let home = self.state.grid.home(id.key());
            if home != self.state.id && home != source {
                notices.entry(home).or_default().push((id, row_metadata.trail.hops));
            }
        }
        for (home, rows) in notices {
            self.post(home, Content::Notices(rows));
        }
        let ids = rows.iter().map(|(_, row_metadata)| row_metadata.id);
        self.report_landings(ids.clone(), origin);
        let strays: Vec<_> = ids.filter(|&id| self.owner_elsewhere(id).is_some()).collect();
        if !strays.is_empty() {
            rare!("shard: row arrived for an owner who is elsewhere");
            self.note(SystemChange::DeferredTaskAddedFirst(Arc::new(DeferredTask::Chase {
                rows: strays,
                origin,
            })));
        }
        Cause::Arrival { origin: origin.call() }
    }

    /// Notices come by different queues, so in any order, and even after the row is home again or dead.
    /// They therefore only ever move a pointer forward, and never make one.
    fn take_notice(&mut self, row: RowId, holder: ShardId, hops: u64) {
        if self.state.system_state.pointers.get(&row).is_some_and(|pointer| pointer.hops < hops) {
            self.note(SystemChange::Pointer(
                row,
                Some(Pointer { to: holder, seq: None, hops, since: self.wall }),
            ));
        } else {
            rare!("shard: notice overtaken by later news");
        }
    }

    pub fn deliver(&mut self, context: &mut Context, row_message: &RowMessage) -> Cause {
        self.charge_to(Payer::of_row_message(row_message));
        let fate = match (&row_message.leg, self.state.route(row_message.addressee())) {
            (Leg::Conclusion(site, outcome), _) => self.take_conclusion(row_message, *site, outcome),
            (_, Some(via)) => {
                rare!("shard: letter forwarded");
                self.send(row_message.clone(), via);
                Fate::Forwarded
            }
            (Leg::Sent, None) if self.take_event(context.schema, row_message) => Fate::Handled,
            (_, None) if self.awaits_withheld_row(row_message) => self.hold(row_message),
            (Leg::Sent | Leg::Returned { .. } | Leg::ReturnedWithoutReason, None) => {
                self.take_message(context, row_message)
            }
            (Leg::Request(waiting), None) => self.take_request(context, row_message, waiting),
            (Leg::Reply(waiting, reply), None) => self.take_reply(context, row_message, waiting, reply),
            (Leg::Ordered { after }, None) => self.take_ordered(context, row_message, *after),
            (Leg::OrderedTaken, None) => self.take_acknowledgement(row_message),
            (Leg::OrderedClosed { last }, None) => self.take_close(row_message, *last),
        };
        Cause::Message { row_message: row_message.clone(), fate }
    }

    fn awaits_withheld_row(&self, row_message: &RowMessage) -> bool {
        self.state.is_withheld(row_message.addressee())
            && row_message.leg.runs_logic()
            && self.may_hold(row_message)
    }

    /// Once too many are waiting, a message that can be sent back does not wait.
    pub fn may_hold(&self, row_message: &RowMessage) -> bool {
        row_message.is_returning() || self.bytes_in_shared_room() < self.writer.limits.runaway_bytes()
    }

    /// Runs a message's handler, or the handler's `.returned()` if the message has come back.
    pub fn take_message(&mut self, context: &mut Context, row_message: &RowMessage) -> Fate {
        match self.plan_message(context, row_message) {
            Some(plan) => self.end_message(context, row_message, plan),
            None => self.hold(row_message),
        }
    }

    /// The run of `take_message`, which takes no effect yet. Returns `None` if the message has to wait instead.
    pub fn plan_message(
        &mut self,
        context: &mut Context,
        row_message: &RowMessage,
    ) -> Option<Result<Plan, String>> {
        let entry = match &row_message.leg {
            Leg::Returned { reason } => Entry::Returned(&row_message.handler, reason),
            Leg::ReturnedWithoutReason => Entry::Returned(&row_message.handler, ""),
            _ => Entry::Handler(&row_message.handler),
        };
        let scene = Scene::of(row_message);
        // What a zone's tick has sent comes back to that zone, where no row stands for it.
        if !(self.state.rows.contains_key(&scene.row) || row_message.is_returning() && scene.row.is_zone()) {
            return Some(Err(format!("there is no row with the key {}", scene.row.key())));
        }
        Some(self.run_for(context, entry, row_message)?.map(|(_, plan)| plan))
    }

    /// Carries out what a message's run has planned, or sends the message back.
    pub fn end_message(
        &mut self,
        context: &Context,
        row_message: &RowMessage,
        plan: Result<Plan, String>,
    ) -> Fate {
        match plan {
            Ok(plan) => self.carry_out(plan, context.schema),
            Err(reason) => return self.send_back(row_message, reason),
        }
        Fate::Handled
    }

    /// Returns a message that has failed to its sender. One that has failed there too becomes a dead letter.
    pub fn send_back(&mut self, row_message: &RowMessage, reason: String) -> Fate {
        let Some(leg) = row_message.leg.after_failure(&reason) else { return self.bury(row_message, reason) };
        rare!("shard: letter returned");
        let via = self.state.first_hop(row_message.from, self.wall);
        self.send(RowMessage { leg, ..row_message.clone() }, via);
        Fate::Returned { reason }
    }

    /// Makes a dead letter of a message. Only the shard that sent it can refuse more like it, so one that is full has it kept there.
    pub fn bury(&mut self, row_message: &RowMessage, reason: String) -> Fate {
        rare!("shard: dead letter");
        self.writer.log_details(
            self.wall,
            &format!("a `{}` message became a dead letter: {reason}", row_message.handler),
        );
        // A reply is never refused, and has the id of the run that replied.
        let is_reply = matches!(&row_message.leg, Leg::Reply(_, result) if result.is_ok());
        let is_full = self.writer.dead_letters.is_full(self.writer.limits.dead_letter_bytes);
        if is_full && !is_reply && row_message.id.shard != self.state.id {
            self.post(row_message.id.shard, Content::DeadLetter(row_message.clone(), reason.clone()));
        } else {
            self.keep_dead(row_message, reason.clone());
        }
        Fate::Dead { reason }
    }

    fn keep_dead(&mut self, row_message: &RowMessage, reason: String) {
        let dead = DeadLetter { row_message: row_message.clone(), reason, position: self.position() };
        self.writer.dead_letters.add(&dead);
        self.note(SystemChange::Dead(Arc::new(dead)));
    }
}

/// Drops the envelopes that `ack` covers. Only a bundle takes a transaction, its release: to drop any other is
/// a note that waits for the next batch, and if that never comes, the next writer sends the envelope again.
pub fn acknowledge(state: &mut State, writer: &mut Writer, wall: Timestamp, ack: Ack) {
    while let Some(envelope) = state.system_state.outbox.get(&ack.from).and_then(|queue| queue.front())
        && ack.covers(envelope.seq, envelope.stamp)
    {
        let releases: Vec<_> = envelope.transits().map(Change::Release).collect();
        let step = envelope.position;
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
