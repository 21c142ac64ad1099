//! What comes from other shards: bundles, letters, news for a key's home, and acknowledgements.
//!
//! Every envelope is taken by one transaction, whatever becomes of its content, so no queue is ever stuck.

use crate::delays::Turn;
use crate::draft::Scene;
use crate::index::owner_of;
use crate::mail::{Ack, Content, Envelope, Errand, Origin};
use crate::moves::Plan;
use crate::papers::{Papers, Pointer};
use crate::payers::Payer;
use crate::shard::{Context, Writer};
use crate::state::{Note, State};
use crate::transaction::Transaction;
use std::collections::BTreeMap;
use std::sync::Arc;
use zonedb_model::leg::Leg;
use zonedb_model::log::{Cause, Change, DeadLetter, Expected, Fate, Letter};
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, Row, RowId, ShardId, Timestamp, rare};

impl Transaction<'_> {
    pub fn open(mut self, context: &mut Context, envelope: &Envelope, turn: Turn) {
        self.take(envelope);
        self.catch_up_with(context.shared);
        let cause = match &*envelope.content {
            Content::Bundle { rows, origin } => self.arrive(envelope.from, rows, *origin),
            Content::Letter(letter) => {
                self.need(envelope.from, envelope.position);
                self.need(letter.id.shard, letter.id.position);
                if self.would_circle(envelope.from, letter) {
                    rare!("shard: letter kept from circling");
                    Cause::Message { letter: letter.clone(), fate: self.hold(letter) }
                } else {
                    self.deliver_in(turn, context, letter)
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
            Content::Obituaries(papers) => {
                papers.iter().for_each(|papers| self.take_over(papers));
                self.txn.changes.extend(papers.iter().map(|papers| Change::Obituary(papers.id)));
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
            Content::DeadLetter(letter, reason) => {
                self.keep_dead(letter, reason.clone());
                Cause::Upkeep
            }
            Content::Landed { position, owners, needs } => {
                self.close_gifts(*position, owners, needs);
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
    fn would_circle(&self, source: ShardId, letter: &Letter) -> bool {
        let row = letter.addressee();
        self.state.route(row) == Some(source)
            && !self.state.books.pointers.contains_key(&row)
            && !matches!(letter.leg, Leg::Conclusion(..))
            && self.may_hold(letter)
    }

    fn arrive(&mut self, source: ShardId, rows: &[(Cells, Papers)], origin: Origin) -> Cause {
        let mut notices = BTreeMap::<_, Vec<_>>::new();
        for (cells, papers) in rows {
            let id = papers.id;
            self.put_row(id, Some(cells.clone()));
            self.txn.changes.push(Change::Arrive(Row { id, cells: cells.clone() }));
            self.take_over(papers);
            let full =
                owner_of(cells).filter(|owner| self.writer.has_been_given_too_much(self.state, *owner));
            self.writer.payers.full_owners.extend(full);
            let home = self.state.grid.home(id.key());
            if home != self.state.id && home != source {
                notices.entry(home).or_default().push((id, papers.trail.hops));
            }
        }
        for (home, rows) in notices {
            self.post(home, Content::Notices(rows));
        }
        let ids = rows.iter().map(|(_, papers)| papers.id);
        self.report_landings(ids.clone(), origin);
        let strays: Vec<_> = ids.filter(|&id| self.owner_elsewhere(id).is_some()).collect();
        if !strays.is_empty() {
            rare!("shard: row arrived for an owner who is elsewhere");
            self.note(Note::ErrandAddedFirst(Arc::new(Errand::Chase { rows: strays, origin })));
        }
        Cause::Arrival { origin: origin.call() }
    }

    /// Notices come by different queues, so in any order, and even after the row is home again or dead.
    /// They therefore only ever move a pointer forward, and never make one.
    fn take_notice(&mut self, row: RowId, holder: ShardId, hops: u64) {
        if self.state.books.pointers.get(&row).is_some_and(|pointer| pointer.hops < hops) {
            self.note(Note::Pointer(row, Some(Pointer { to: holder, seq: None, hops, since: self.wall })));
        } else {
            rare!("shard: notice overtaken by later news");
        }
    }

    pub fn deliver(&mut self, context: &mut Context, letter: &Letter) -> Cause {
        self.charge_to(Payer::of_letter(letter));
        let fate = match (&letter.leg, self.state.route(letter.addressee())) {
            (Leg::Conclusion(site, outcome), _) => self.take_conclusion(letter, *site, outcome),
            (_, Some(via)) => {
                rare!("shard: letter forwarded");
                self.send(letter.clone(), via);
                Fate::Forwarded
            }
            (Leg::Sent, None) if self.take_event(context.schema, letter) => Fate::Handled,
            (_, None) if self.awaits_withheld_row(letter) => self.hold(letter),
            (Leg::Sent | Leg::Returned { .. } | Leg::ReturnedWithoutReason, None) => {
                self.take_message(context, letter)
            }
            (Leg::Request(waiting), None) => self.take_request(context, letter, waiting),
            (Leg::Reply(waiting, reply), None) => self.take_reply(context, letter, waiting, reply),
            (Leg::Ordered { after }, None) => self.take_ordered(context, letter, *after),
            (Leg::OrderedTaken, None) => self.take_acknowledgement(letter),
            (Leg::OrderedClosed { last }, None) => self.take_close(letter, *last),
        };
        Cause::Message { letter: letter.clone(), fate }
    }

    fn awaits_withheld_row(&self, letter: &Letter) -> bool {
        self.state.is_withheld(letter.addressee()) && letter.leg.runs_logic() && self.may_hold(letter)
    }

    /// Once too many are waiting, a message that can be sent back does not wait.
    pub fn may_hold(&self, letter: &Letter) -> bool {
        letter.is_returning() || self.bytes_in_shared_room() < self.writer.limits.runaway_bytes()
    }

    /// Runs a message's handler, or the handler's `.returned()` if the message has come back.
    pub fn take_message(&mut self, context: &mut Context, letter: &Letter) -> Fate {
        match self.plan_message(context, letter) {
            Some(plan) => self.end_message(context, letter, plan),
            None => self.hold(letter),
        }
    }

    /// The run of `take_message`, which takes no effect yet. Returns `None` if the message has to wait instead.
    pub fn plan_message(&mut self, context: &mut Context, letter: &Letter) -> Option<Result<Plan, String>> {
        let entry = match &letter.leg {
            Leg::Returned { reason } => Entry::Returned(&letter.handler, reason),
            Leg::ReturnedWithoutReason => Entry::Returned(&letter.handler, ""),
            _ => Entry::Handler(&letter.handler),
        };
        let scene = Scene::of(letter);
        // What a zone's tick has sent comes back to that zone, where no row stands for it.
        if !(self.state.rows.contains_key(&scene.row) || letter.is_returning() && scene.row.is_zone()) {
            return Some(Err(format!("there is no row with the key {}", scene.row.key())));
        }
        Some(self.run_for(context, entry, letter)?.map(|(_, plan)| plan))
    }

    /// Carries out what a message's run has planned, or sends the message back.
    pub fn end_message(&mut self, context: &Context, letter: &Letter, plan: Result<Plan, String>) -> Fate {
        match plan {
            Ok(plan) => self.carry_out(plan, context.schema),
            Err(reason) => return self.send_back(letter, reason),
        }
        Fate::Handled
    }

    /// Returns a message that has failed to its sender. One that has failed there too becomes a dead letter.
    pub fn send_back(&mut self, letter: &Letter, reason: String) -> Fate {
        let Some(leg) = letter.leg.after_failure(&reason) else { return self.bury(letter, reason) };
        rare!("shard: letter returned");
        let via = self.state.first_hop(letter.from, self.wall);
        self.send(Letter { leg, ..letter.clone() }, via);
        Fate::Returned { reason }
    }

    /// Makes a dead letter of a message. Only the shard that sent it can refuse more like it, so one that is full has it kept there.
    pub fn bury(&mut self, letter: &Letter, reason: String) -> Fate {
        rare!("shard: dead letter");
        self.writer.log_details(
            self.wall,
            &format!("a `{}` message became a dead letter: {reason}", letter.handler),
        );
        // A reply is never refused, and has the id of the run that replied.
        let is_reply = matches!(&letter.leg, Leg::Reply(_, result) if result.is_ok());
        let is_full = self.writer.dead_letters.is_full(self.writer.limits.dead_letter_bytes);
        if is_full && !is_reply && letter.id.shard != self.state.id {
            self.post(letter.id.shard, Content::DeadLetter(letter.clone(), reason.clone()));
        } else {
            self.keep_dead(letter, reason.clone());
        }
        Fate::Dead { reason }
    }

    fn keep_dead(&mut self, letter: &Letter, reason: String) {
        let dead = DeadLetter { letter: letter.clone(), reason, position: self.position() };
        self.writer.dead_letters.add(&dead);
        self.note(Note::Dead(Arc::new(dead)));
    }
}

/// Drops the envelopes that `ack` covers. Only a bundle takes a transaction, its release: to drop any other is
/// a note that waits for the next batch, and if that never comes, the next writer sends the envelope again.
pub fn acknowledge(state: &mut State, writer: &mut Writer, wall: Timestamp, ack: Ack) {
    while let Some(envelope) = state.books.outbox.get(&ack.from).and_then(|queue| queue.front())
        && ack.covers(envelope.seq, envelope.stamp)
    {
        let releases: Vec<_> = envelope.transits().map(Change::Release).collect();
        let step = envelope.position;
        writer.tail.note(state, Note::Delivered(ack.from));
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
