//! A shard's writer: it runs requests at once, without waiting for the last to commit, and holds their replies.
//!
//! Nothing that rests on an uncommitted transaction leaves it. When it is deposed it undoes its tail and says
//! nothing of it, since the next writer may yet commit some of it.

use super::Replica;
use super::admission::{Admission, is_stalled};
use super::awaiting::Awaiting;
use super::borders::Neighbours;
use super::chasers::Chasers;
use super::checkpoints::Checkpoints;
use super::inbound::Deferred;
use super::outbox_senders::{OutboxSenders, send_ack};
use super::progress::Progress;
use crate::accounts::{LITTLE_BYTES, tick_rate};
use crate::api::Effect;
use crate::brake::Brake;
use crate::context::NodeContext;
use crate::machine::Machine;
use crate::scheduler::Work;
use rand::Rng;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use zonedb_consensus::Consensus;
use zonedb_format::record::{BatchRef, Payload};
use zonedb_format::request::{Ask, Decline, Presence, Reply, Request};
use zonedb_format::watchers::Watchers;
use zonedb_format::{Message, Peer};
use zonedb_model::usage::{Cost, Usage};
use zonedb_model::{Key, Moment, Position, RowId, ShardId, Stamp, rare};
use zonedb_shard::{Bill, QuotaViolation, Shard};

/// The most replies that wait for a commit. Beyond it, requests are declined.
const HELD_MAX: usize = 1 << 17;

pub struct Writer {
    /// Each reply, with the position that it waits for and when its request was taken.
    held: VecDeque<(Position, Moment, Peer, Reply)>,
    awaiting: Awaiting,
    pub chasers: Chasers,
    /// The last transaction that has been proposed.
    sealed: Position,
    /// A call of the open batch has the logical timestamp of its arrival.
    has_backdated: bool,
    /// The last transaction of earlier writers, and when this one began.
    pub began: (Position, Stamp, Moment),
    pub outbox_senders: OutboxSenders,
    pub neighbours: Neighbours,
    /// One for each shard whose envelopes wait for the scheduler.
    pub deferred: Vec<Deferred>,
    brake: Brake,
}

/// A replica while it is its shard's writer. It runs transactions, and leaves proposing them to the [`Replica`].
pub struct Writing<'a> {
    pub(super) writer: &'a mut Writer,
    pub(super) shard: &'a mut Shard,
    pub(super) consensus: &'a Consensus,
    checkpoints: &'a Checkpoints,
    progress: &'a mut Progress,
}

impl Replica {
    /// `None` unless it is its shard's writer.
    #[inline]
    pub fn writing(&mut self) -> Option<Writing<'_>> {
        let Self { consensus, checkpoints, progress, .. } = self;
        Some(Writing {
            writer: self.writer.as_mut()?,
            shard: self.machine.shard(),
            consensus,
            checkpoints,
            progress,
        })
    }

    /// The same, but it says who to ask instead.
    #[inline]
    pub fn writing_or_decline(&mut self, node: &NodeContext) -> Result<Writing<'_>, Decline> {
        let hint = if self.writer.is_none() { self.writer_hint(node) } else { None };
        self.writing().ok_or(Decline::NotWriter(hint))
    }

    /// Whether it writes, and may begin a transaction now.
    pub(super) fn admit(&self, node: &NodeContext) -> Result<(), Decline> {
        match self.shard().filter(|_| self.writer.is_some()) {
            Some(shard) => Admission { shard, consensus: &self.consensus }.check(node, None),
            None => Err(Decline::NotWriter(self.writer_hint(node))),
        }
    }

    /// Whether it writes, and would take envelopes as soon as it has room.
    pub fn check_open(&self, node: &NodeContext) -> Result<(), Decline> {
        self.admit(node).or_else(|decline| if decline == Decline::Overloaded { Ok(()) } else { Err(decline) })
    }

    pub(super) fn start_writing(&mut self, node: &mut NodeContext) {
        let shard = self.machine.shard();
        node.peers.clock.recall(shard.stamp());
        shard.lead(node.config.limits.shard, node.random.random());
        shard.set_stopped(node.search.stopped.clone());
        node.shared.want(shard.shared_version());
        node.began_writing.push(shard.id());
        let writer = self.writer.insert(Writer {
            held: VecDeque::new(),
            awaiting: Awaiting::default(),
            chasers: Chasers::default(),
            sealed: shard.position(),
            has_backdated: false,
            began: (shard.position(), shard.stamp(), node.now),
            outbox_senders: OutboxSenders::default(),
            neighbours: Neighbours::default(),
            deferred: Vec::new(),
            brake: Brake::default(),
        });
        for to in shard.destinations() {
            writer.outbox_senders.dispatch(node, shard, to);
        }
    }

    pub(super) fn stop_writing(&mut self, node: &mut NodeContext) {
        if let Some(writer) = self.writer.take() {
            writer.chasers.dismiss(node);
            let shard = self.machine.shard();
            if shard.position() > shard.committed() {
                rare!("node: a writer was deposed with a tail");
            }
            shard.step_down();
            shard.take_garbage().into_iter().for_each(|garbage| node.discard(garbage));
        }
    }

    /// Those of `rows` whose requests would run in its shard or be led on from there, if it is that shard's writer and can commit.
    pub fn find_rows(&self, now: Moment, rows: &[RowId]) -> Vec<(RowId, ShardId)> {
        match &self.machine {
            Machine::Shard(shard) if self.writer.is_some() && !is_stalled(&self.consensus, now) => {
                rows.iter().filter(|row| shard.leads_to(**row)).map(|row| (*row, shard.id())).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether it has run transactions that it has yet to propose.
    pub fn has_open_batch(&self) -> bool {
        self.writer
            .as_ref()
            .zip(self.shard())
            .is_some_and(|(writer, shard)| shard.position() != writer.sealed)
    }

    /// Runs what is due, and proposes what has been run. Returns when there is more to do.
    pub(super) fn write(&mut self, node: &mut NodeContext) -> Option<Moment> {
        let is_watched = self.feeds.has_watchers();
        let mut writing = self.writing()?;
        if node.is_round_due && std::mem::take(&mut writing.writer.has_backdated) && is_watched {
            rare!("node: a writer closed its time after calls that it had backdated");
            writing.ask_itself(node, Ask::Close(writing.shard.id(), node.peers.stamp()));
        }
        let timers = writing.run_due(node);
        if !self.has_open_batch() || !node.is_round_due && !self.is_handing_over() {
            return timers;
        }
        while let Some(batch) = self.machine.shard().seal() {
            node.metrics.transactions += u64::from(batch.count);
            self.writer.as_mut().expect("proposing deposes nobody").sealed = batch.last();
            self.propose(node, &Payload::Batch(BatchRef::of(&batch)));
        }
        timers
    }

    /// Its own entries are in the shard already. Their commit lets out what was waiting for them.
    pub(super) fn commit_own(&mut self, node: &mut NodeContext, commit: u64) {
        let mut position = None;
        while self.applied < commit {
            self.applied += 1;
            let slot = self.log().slot(self.applied).expect("the log reaches back to what is applied");
            node.metrics.commit_time += node.now - slot.at;
            position = Some(slot.position);
        }
        let mut writing = self.writing().expect("only a writer has entries of its own");
        if let Some(position) = position.filter(|position| *position > writing.shard.committed()) {
            writing.commit(node, position);
        }
    }
}

impl Writing<'_> {
    /// Whether it may begin a transaction now.
    pub(super) fn admit(&self, node: &NodeContext, identity: Option<Key>) -> Result<(), Decline> {
        Admission { shard: self.shard, consensus: self.consensus }.check(node, identity)
    }

    fn counted_log_bytes(&self) -> usize {
        self.checkpoints.counted_bytes(self.consensus.log())
    }

    /// Passes on to its shard which shards have stopped.
    pub fn learn_stopped(&mut self, node: &NodeContext) {
        let unreached = self.writer.outbox_senders.unreached();
        let mut stopped = node.search.stopped.clone();
        if !unreached.is_empty() {
            stopped = BTreeSet::from_iter(stopped.iter().chain(unreached)).into_iter().copied().collect();
        }
        self.shard.set_stopped(stopped);
    }

    /// Returns whether it may now have messages to send on.
    pub fn on_rows_found(&mut self, found: &[(RowId, ShardId)]) -> bool {
        self.shard.on_rows_found(found)
    }

    /// Takes a gateway's report of the zone's watchers.
    pub fn on_watchers(&mut self, node: &NodeContext, watchers: Watchers) {
        self.writer.brake.hear(node.now, watchers, node.config.limits.brake);
    }

    /// Runs a request, and returns how many bytes it added to the log.
    pub fn on_request(
        &mut self,
        node: &mut NodeContext,
        from: Peer,
        request: &Request,
    ) -> Result<u64, Decline> {
        self.admit(node, request.identity())?;
        if node.time.is_behind(from) {
            return Err(Decline::Early);
        }
        self.checkpoints.check_log_size(node, self.consensus.log())?;
        let uncommitted = self.shard.uncommitted_bytes();
        let usage = match &request.ask {
            Ask::Call(call) => node.accounts.usage(call.id.caller),
            Ask::Presence(news) => node.accounts.usage(news.row.key()),
            _ => Usage::default(),
        };
        // A player who has written too much may still come and go.
        let limited = if matches!(request.ask, Ask::Call(_)) { usage } else { Usage::default() };
        node.accounts.check_bytes(limited, self.counted_log_bytes(), uncommitted, &node.config.limits)?;
        let call = if let Ask::Call(call) = &request.ask { Some(call) } else { None };
        // A call that is only sent on, or given its first answer again, costs no watcher anything.
        if let Some(call) = call
            && !self.writer.brake.admits(node.now, call.id.caller, node.config.limits.brake)
            && self.shard.leads_to(call.row)
            && self.shard.committed_answer(call).is_none()
        {
            rare!("node: a call was declined because its zone's watchers were late");
            return Err(Decline::Overloaded);
        }
        self.progress.was_asked = true;
        self.shard.set_cluster_version(node.map().cluster_version);
        let (writer, game) = (&mut *self.writer, node.game.as_mut().expect("it was admitted"));
        if writer.held.len() >= HELD_MAX {
            return Err(Decline::Overloaded);
        }
        let shard = &mut *self.shard;
        shard.set_quota_violations(&node.quota_violations.all);
        shard.set_clock_unchecked(node.time.may_be_behind());
        // Only later timestamps than this writer's start tell a token that an earlier writer's transactions are lost.
        let backdating = node.backdating.min(node.now - writer.began.2);
        shard.set_clock(Stamp(node.peers.stamp().0.saturating_sub(backdating.as_micros() as u64)));
        let position = shard.position();
        let held = shard.request(
            &mut game.context(node.wall, node.shared.copy.as_ref(), request.shard, Work::Request(usage)),
            request,
        );
        writer.has_backdated |= !backdating.is_zero() && shard.position() > position;
        let reply = Reply { ticket: request.ticket, result: held.result, sent: held.sent };
        if let (Ask::Await { site, .. }, Err(Decline::NotConcluded)) = (&request.ask, &reply.result) {
            writer.awaiting.add(site.position, from, request.ticket);
        } else if matches!(reply.result, Err(Decline::NotArrived))
            && writer.chasers.keep(node.now, from, request)
        {
            // It is answered when it runs.
        } else if held.until <= shard.committed() {
            self.progress.has_answered = true;
            node.send(from, Message::Reply(reply));
        } else {
            writer.held.push_back((held.until, node.now, from, reply));
        }
        if let Ask::Presence(news @ Presence { online: true, .. }) = &request.ask {
            node.tell_of_reconnection(shard, news);
        }
        let bytes = (shard.uncommitted_bytes() - uncommitted) as u64;
        call.into_iter().for_each(|call| writer.brake.charge(node.now, call.id.caller, bytes));
        Ok(bytes)
    }

    /// A writer whose log ends before what a reader has `seen` has been deposed, or else its shard has lost transactions.
    /// It makes an empty transaction. That commits only in the second case, and its stamp then shows the loss.
    pub(super) fn commit_if_behind(&mut self, node: &mut NodeContext, seen: Position) {
        if self.shard.position() < seen && self.shard.position() == self.shard.committed() {
            self.ask_itself(node, Ask::Head(self.shard.id()));
        }
    }

    /// Makes an empty transaction if runs of ticks or timers have made none, so that the next writer does not repeat them.
    pub(super) fn log_idle_runs(&mut self, node: &mut NodeContext) {
        if self.shard.has_unlogged_runs() {
            self.ask_itself(node, Ask::Head(self.shard.id()));
        }
    }

    /// Makes an empty transaction that nobody waits for, if it may.
    fn ask_itself(&mut self, node: &mut NodeContext, ask: Ask) {
        if self.admit(node, None).is_err() {
            return;
        }
        let (shard, game) = (&mut *self.shard, node.game.as_mut().expect("it was admitted"));
        let request = Request { ticket: 0, shard: shard.id(), awaiting: None, ask };
        let work = Work::Request(Usage::default());
        shard.set_clock(node.peers.stamp());
        shard.request(&mut game.context(node.wall, node.shared.copy.as_ref(), request.shard, work), &request);
    }

    /// Runs what is due, and passes on to the node what the shard has to tell. Returns when there is more to run.
    fn run_due(&mut self, node: &mut NodeContext) -> Option<Moment> {
        if let Some(game) = &node.game {
            self.shard.follow_game(game.version, &game.game.schema);
            self.shard.follow_shared(node.shared.copy.as_ref());
        }
        self.shard.set_clock_disputed(!node.is_time_confirmed());
        self.shard.set_cluster_version(node.map().cluster_version);
        let timers = self.run_background(node);
        self.report_ticks(node);
        self.hold_outcomes(node.now);
        let shard = &mut *self.shard;
        node.effects.extend(shard.take_lines().into_iter().map(|line| Effect::Log(shard.id(), line)));
        shard.take_garbage().into_iter().for_each(|garbage| node.discard(garbage));
        node.search.want(shard.take_wanted_rows(), shard.take_rows_wanted_first());
        let Bill { work, kept } = shard.take_bill();
        work.into_iter().for_each(|(caller, cost)| node.accounts.charge_identity(caller, cost));
        for (caller, bytes) in kept {
            node.quota_violations.on_kept(caller, bytes, &node.config.limits.shard);
        }
        timers
    }

    /// Lets out all that waited for the transactions up to `position`.
    fn commit(&mut self, node: &mut NodeContext, position: Position) {
        let news = self.shard.commit(position);
        let held = &mut self.writer.held;
        while let Some((_, taken, to, reply)) = held.pop_front_if(|(until, ..)| *until <= position) {
            self.progress.has_answered = true;
            node.metrics.answers += 1;
            node.metrics.answer_time += node.now - taken;
            node.send(to, Message::Reply(reply));
        }
        node.send_kicks(self.shard.id(), &news.kicks);
        // These go first, so that a neighbour has seen a row arrive here before it releases that row.
        self.send_border_updates(node, false);
        news.acks.into_iter().for_each(|ack| send_ack(node, ack));
        news.posted.into_iter().for_each(|to| self.writer.outbox_senders.dispatch(node, self.shard, to));
    }

    fn report_ticks(&mut self, node: &mut NodeContext) {
        let shard = &mut *self.shard;
        let (counts, troubles) = shard.take_tick_news(node.wall);
        node.metrics.ticks += counts;
        node.metrics.dead_letters_dropped += shard.take_dropped_dead_letters();
        node.effects.extend(troubles.into_iter().map(|trouble| Effect::Log(shard.id(), trouble.to_string())));
    }

    /// Makes the replies for those who wait for exchanges that have just ended. It must come before those transactions
    /// are sealed, since only a commit sends the replies.
    fn hold_outcomes(&mut self, now: Moment) {
        let writer = &mut *self.writer;
        for (position, held) in self.shard.take_ended_exchanges() {
            for (asker, ticket) in writer.awaiting.take(position) {
                writer.held.push_back((
                    held.until,
                    now,
                    asker,
                    Reply { ticket, result: held.result.clone(), sent: held.sent.clone() },
                ));
            }
        }
    }

    /// Runs timers, ticks, messages and hooks as far as the scheduler allows. Returns when there are more.
    fn run_background(&mut self, node: &mut NodeContext) -> Option<Moment> {
        // Either kind may use up the slice, so each must sometimes be the first.
        if self.has_deferred_envelopes() && node.random.random() {
            self.run_timers(node);
        }
        let envelopes = self.take_deferred_envelopes(node);
        envelopes.into_iter().chain(self.run_timers(node)).min()
    }

    fn run_timers(&mut self, node: &mut NodeContext) -> Option<Moment> {
        let id = self.shard.id();
        if self.shard.next_deadline(node.wall)? <= node.wall {
            // Whatever is in the way, its end will advance this replica.
            self.admit(node, None).ok()?;
            self.set_terms(node);
            if self.shard.is_walking() {
                node.budgets.walkers += 1;
                self.shard.share_turn(node.budgets.walkers.max(node.budgets.earlier_walkers));
            }
            self.shard.set_clock(node.peers.stamp());
            let gateways = node.gateways.view(node.now, node.wall, node.atlas.map()?);
            let mut context =
                node.game.as_mut()?.context(node.wall, node.shared.copy.as_ref(), id, Work::Background);
            let uncommitted = self.shard.uncommitted_bytes();
            let has_ticked = self.shard.tick(&mut context, &gateways);
            drop(gateways);
            node.send_kicks(id, &self.shard.take_repeated_kicks());
            self.charge_zone(node, uncommitted);
            if !has_ticked {
                return None;
            }
        }
        match self.shard.next_deadline(node.wall)? - node.wall {
            _ if self.shard.is_walking() => Some(node.now),
            Duration::ZERO => Some(node.game.as_ref()?.scheduler.retry_at(id, node.now)),
            wait => Some(node.now + wait),
        }
    }

    /// Tells the shard what the payers of its messages and timers may take. However full the log is, they may take a little.
    pub(super) fn set_terms(&mut self, node: &NodeContext) {
        let share = node.accounts.log_share(self.counted_log_bytes(), &node.config.limits);
        self.shard.set_log_share(share.max(LITTLE_BYTES));
        let rate = tick_rate(self.counted_log_bytes(), &node.config.limits);
        self.shard.set_tick_rate(rate);
        self.shard.set_cluster_version(node.map().cluster_version);
        self.shard.set_clock_unchecked(node.time.may_be_behind());
        self.shard.set_clock_disputed(!node.is_time_confirmed());
        self.shard.set_quota_violations(&node.quota_violations.all);
    }

    /// The quota violations that its shard has.
    pub fn quota_violations(&mut self) -> Vec<QuotaViolation> {
        self.shard.quota_violations()
    }

    /// Charges the zone for the timers, messages and hooks that have run since its tail had `uncommitted` bytes.
    pub(super) fn charge_zone(&mut self, node: &mut NodeContext, uncommitted: usize) {
        let shard = &mut *self.shard;
        let bytes = (shard.uncommitted_bytes() - uncommitted) as u64;
        node.charge(shard.id(), None, Cost { time: Duration::ZERO, bytes });
    }
}
