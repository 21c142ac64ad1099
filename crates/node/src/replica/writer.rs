//! A shard's writer: it runs requests at once, without waiting for the last to commit, and holds their replies.
//!
//! Nothing that rests on an uncommitted transaction leaves it. When it is deposed it undoes its tail and says
//! nothing of it, since the next writer may yet commit some of it.

use super::Replica;
use super::awaiting::Awaiting;
use super::borders::Neighbours;
use super::chasers::Chasers;
use super::inbound::Deferred;
use super::outbox_senders::OutboxSenders;
use crate::accounts::{LITTLE_BYTES, tick_rate};
use crate::api::Effect;
use crate::context::NodeContext;
use crate::machine::Machine;
use crate::scheduler::Work;
use rand::Rng;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use zonedb_format::record::{BatchRef, Payload};
use zonedb_format::request::{Ask, Decline, Presence, Reply, Request};
use zonedb_format::{Message, Peer};
use zonedb_model::ticks::TickTrouble;
use zonedb_model::usage::{Cost, Usage};
use zonedb_model::{Key, Moment, Position, RowId, ShardId, Stamp, rare};
use zonedb_shard::{Bill, QuotaViolation, Shard};

/// A writer whose oldest entry has been uncommitted for this long cannot reach a majority's disks.
const STALLED_AFTER: Duration = Duration::from_millis(1200);
/// The most replies that wait for a commit. Beyond it, requests are declined.
const HELD_MAX: usize = 1 << 17;

pub struct Writer {
    /// Each reply, with the position that it waits for and when its request was taken.
    held: VecDeque<(Position, Moment, Peer, Reply)>,
    awaiting: Awaiting,
    pub chasers: Chasers,
    /// The last transaction that has been proposed.
    sealed: Position,
    /// The last transaction of earlier writers, and when this one began.
    pub began: (Position, Stamp, Moment),
    pub outbox_senders: OutboxSenders,
    /// The shards whose writers those have long been asking for.
    pub unreached: BTreeSet<ShardId>,
    pub neighbours: Neighbours,
    /// One for each shard whose envelopes wait for the scheduler.
    pub deferred: Vec<Deferred>,
}

impl Replica {
    pub(super) fn start_writing(&mut self, node: &mut NodeContext) {
        let shard = self.machine.shard();
        node.peers.clock.recall(shard.stamp());
        shard.lead(node.config.limits.shard, node.random.random());
        shard.set_stopped(node.search.stopped.clone());
        node.shared.want(shard.shared_version());
        node.began_writing.push(shard.id());
        self.writer = Some(Writer {
            held: VecDeque::new(),
            awaiting: Awaiting::default(),
            chasers: Chasers::default(),
            sealed: shard.position(),
            began: (shard.position(), shard.stamp(), node.now),
            outbox_senders: OutboxSenders::default(),
            unreached: BTreeSet::new(),
            neighbours: Neighbours::default(),
            deferred: Vec::new(),
        });
        for to in shard.destinations() {
            self.dispatch(node, to);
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
        }
    }

    pub fn is_stalled(&self, now: Moment) -> bool {
        let oldest = self.log().slot(self.consensus.committed() + 1);
        oldest.is_some_and(|slot| now - slot.at > STALLED_AFTER) || self.consensus.lacks_disks()
    }

    /// Whether it may begin a transaction now.
    pub(super) fn admit(&self, node: &NodeContext) -> Result<(), Decline> {
        self.admit_for(node, None)
    }

    /// One transaction can be larger than a whole tail may be. It does not count against those who have written little.
    fn is_tail_full(&self, node: &NodeContext, identity: Option<Key>) -> bool {
        let (Machine::Shard(shard), limit) = (&self.machine, node.config.limits.uncommitted_bytes) else {
            return false;
        };
        let is_spared = |identity| {
            let largest = shard.largest_uncommitted_batch();
            largest > limit / 2
                && shard.uncommitted_bytes() - largest <= limit
                && node.accounts.has_written_little(identity)
        };
        shard.uncommitted_bytes() > limit && !identity.is_some_and(is_spared)
    }

    fn admit_for(&self, node: &NodeContext, identity: Option<Key>) -> Result<(), Decline> {
        if self.writer.is_none() || self.is_handing_over() || node.writes.has_failed() {
            return Err(Decline::NotWriter(self.writer_hint(node)));
        }
        if self.is_stalled(node.now) {
            rare!("node: a stalled writer declined");
            return Err(Decline::NotWriter(None));
        }
        if self.is_tail_full(node, identity) || node.writes.is_full(node.config.limits.unsynced_bytes) {
            return Err(Decline::Overloaded);
        }
        if node.game.is_none() || !node.is_time_confirmed() {
            return Err(Decline::Early);
        }
        let may_go_on = |shard: &Shard| node.shared.is_overdue && !shard.cannot_start_without_shared();
        if self.awaits_shared_tables(node) && !self.shard().is_some_and(may_go_on) {
            rare!("node: a writer waited for the shared tables");
            return Err(Decline::Early);
        }
        Ok(())
    }

    /// Whether the node's copy of the shared tables is too old for this zone, or is missing.
    #[inline]
    pub(super) fn awaits_shared_tables(&self, node: &NodeContext) -> bool {
        let both = self.shard().zip(node.game.as_ref());
        both.is_some_and(|(shard, loaded)| shard.outruns(node.shared.copy.as_ref(), &loaded.game.schema))
    }

    /// Whether its retained log leaves room for requests. Timers and envelopes are let in regardless.
    pub(super) fn check_log_size(&self, node: &NodeContext) -> Result<(), Decline> {
        if self.counted_log_bytes() > node.config.limits.log_bytes {
            Err(Decline::Overloaded)
        } else {
            Ok(())
        }
    }

    /// Those of `rows` whose requests would run in its shard or be led on from there, if it is that shard's writer and can commit.
    pub fn find_rows(&self, now: Moment, rows: &[RowId]) -> Vec<(RowId, ShardId)> {
        match &self.machine {
            Machine::Shard(shard) if self.writer.is_some() && !self.is_stalled(now) => {
                rows.iter().filter(|row| shard.leads_to(**row)).map(|row| (*row, shard.id())).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Passes on to its shard which shards have stopped.
    pub fn learn_stopped(&mut self, node: &NodeContext) {
        let Some(Writer { unreached, .. }) = &self.writer else { return };
        let mut stopped = node.search.stopped.clone();
        if !unreached.is_empty() {
            stopped = BTreeSet::from_iter(stopped.iter().chain(unreached)).into_iter().copied().collect();
        }
        self.machine.shard().set_stopped(stopped);
    }

    /// Returns whether it may now have messages to send on.
    pub fn on_rows_found(&mut self, found: &[(RowId, ShardId)]) -> bool {
        self.writer.is_some() && self.machine.shard().on_rows_found(found)
    }

    /// Runs a request, and returns how many bytes it added to the log.
    pub fn on_request(
        &mut self,
        node: &mut NodeContext,
        from: Peer,
        request: &Request,
    ) -> Result<u64, Decline> {
        self.admit_for(node, request.identity())?;
        if node.time.is_behind(from) {
            return Err(Decline::Early);
        }
        self.check_log_size(node)?;
        let uncommitted = self.machine.shard().uncommitted_bytes();
        let usage = match &request.ask {
            Ask::Call(call) => node.accounts.usage(call.id.caller),
            Ask::Presence(news) => node.accounts.usage(news.row.key()),
            _ => Usage::default(),
        };
        // A player who has written too much may still come and go.
        let limited = if matches!(request.ask, Ask::Call(_)) { usage } else { Usage::default() };
        node.accounts.check_bytes(limited, self.counted_log_bytes(), uncommitted, &node.config.limits)?;
        self.progress.was_asked = true;
        let (Some(writer), Some(game)) = (&mut self.writer, &mut node.game) else {
            unreachable!("it was admitted")
        };
        if writer.held.len() >= HELD_MAX {
            return Err(Decline::Overloaded);
        }
        let shard = self.machine.shard();
        shard.set_quota_violations(&node.quota_violations.all);
        shard.set_clock(node.peers.stamp());
        let held = shard.request(
            &mut game.context(node.wall, node.shared.copy.as_ref(), request.shard, Work::Request(usage)),
            request,
        );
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
        Ok((shard.uncommitted_bytes() - uncommitted) as u64)
    }

    /// A writer whose log ends before what a reader has `seen` has been deposed, or else its shard has lost transactions.
    /// It makes an empty transaction. That commits only in the second case, and its stamp then shows the loss.
    pub(super) fn commit_if_behind(&mut self, node: &mut NodeContext, seen: Position) {
        let is_behind = |shard: &Shard| shard.position() < seen && shard.position() == shard.committed();
        if !self.shard().is_some_and(is_behind) || self.admit(node).is_err() {
            return;
        }
        let (shard, game) = (self.machine.shard(), node.game.as_mut().expect("it was admitted"));
        let request = Request { ticket: 0, shard: shard.id(), awaiting: None, ask: Ask::Head(shard.id()) };
        let work = Work::Request(Usage::default());
        shard.set_clock(node.peers.stamp());
        shard.request(&mut game.context(node.wall, node.shared.copy.as_ref(), request.shard, work), &request);
    }

    /// Runs what is due, and proposes what has been run. Returns when there is more to do.
    pub(super) fn write(&mut self, node: &mut NodeContext) -> Option<Moment> {
        let sealed = self.writer.as_ref()?.sealed;
        if let Some(game) = &node.game {
            self.machine.shard().follow_game(game.version, &game.game.schema);
            self.machine.shard().follow_shared(node.shared.copy.as_ref());
        }
        let timers = self.run_background(node);
        self.report_ticks(node);
        self.hold_outcomes(node.now);
        let urgent = self.is_handing_over();
        let shard = self.machine.shard();
        node.effects.extend(shard.take_lines().into_iter().map(|line| Effect::Log(shard.id(), line)));
        node.search.want(shard.take_wanted_rows(), shard.take_rows_wanted_first());
        let Bill { work, kept } = shard.take_bill();
        work.into_iter().for_each(|(caller, cost)| node.accounts.charge_identity(caller, cost));
        for (caller, bytes) in kept {
            node.quota_violations.on_kept(caller, bytes, &node.config.limits.shard);
        }
        if shard.position() == sealed {
            return timers;
        }
        if node.now < node.seal_at && !urgent {
            return Some(timers.map_or(node.seal_at, |at| at.min(node.seal_at)));
        }
        while let Some(batch) = self.machine.shard().seal() {
            node.metrics.transactions += u64::from(batch.count);
            self.writer.as_mut().expect("proposing deposes nobody").sealed = batch.last();
            self.propose(node, &Payload::Batch(BatchRef::of(&batch)));
        }
        timers
    }

    fn report_ticks(&mut self, node: &mut NodeContext) {
        let shard = self.machine.shard();
        let (counts, troubles) = shard.take_tick_news(node.wall);
        node.metrics.ticks += counts;
        node.effects.extend(troubles.into_iter().map(|trouble| Effect::Log(shard.id(), trouble.to_string())));
    }

    /// The ticks, repeating timers and start hooks that have lately failed or been late, if it is a shard's writer.
    pub fn tick_troubles(&self) -> Vec<TickTrouble> {
        if let Machine::Shard(shard) = &self.machine { shard.tick_troubles() } else { Vec::new() }
    }

    /// Makes the replies for those who wait for exchanges that have just ended. It must come before those transactions
    /// are sealed, since only a commit sends the replies.
    fn hold_outcomes(&mut self, now: Moment) {
        let writer = self.writer.as_mut().expect("it is writing");
        for (position, held) in self.machine.shard().take_ended_exchanges() {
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
        let id = self.machine.shard().id();
        if self.machine.shard().next_deadline(node.wall)? <= node.wall {
            // Whatever is in the way, its end will advance this replica.
            self.admit(node).ok()?;
            self.set_terms(node);
            self.machine.shard().set_clock(node.peers.stamp());
            let gateways = node.gateways.view(node.now, node.wall, node.atlas.map()?);
            let mut context =
                node.game.as_mut()?.context(node.wall, node.shared.copy.as_ref(), id, Work::Background);
            let uncommitted = self.machine.shard().uncommitted_bytes();
            let has_ticked = self.machine.shard().tick(&mut context, &gateways);
            drop(gateways);
            node.send_kicks(id, &self.machine.shard().take_repeated_kicks());
            self.charge_zone(node, uncommitted);
            if !has_ticked {
                return None;
            }
        }
        match self.machine.shard().next_deadline(node.wall)? - node.wall {
            Duration::ZERO => Some(node.game.as_ref()?.scheduler.retry_at(id, node.now)),
            wait => Some(node.now + wait),
        }
    }

    /// Tells the shard what the payers of its messages and timers may take. However full the log is, they may take a little.
    pub(super) fn set_terms(&mut self, node: &NodeContext) {
        let share = node.accounts.log_share(self.counted_log_bytes(), &node.config.limits);
        self.machine.shard().set_log_share(share.max(LITTLE_BYTES));
        let rate = tick_rate(self.counted_log_bytes(), &node.config.limits);
        self.machine.shard().set_tick_rate(rate);
        self.machine.shard().set_quota_violations(&node.quota_violations.all);
    }

    /// The quota violations that its shard has, if it is a shard's writer.
    pub fn quota_violations(&mut self) -> Vec<QuotaViolation> {
        if self.writer.is_some() { self.machine.shard().quota_violations() } else { Vec::new() }
    }

    /// Charges the zone for the timers, messages and hooks that have run since its tail had `uncommitted` bytes.
    pub(super) fn charge_zone(&mut self, node: &mut NodeContext, uncommitted: usize) {
        let shard = self.machine.shard();
        let bytes = (shard.uncommitted_bytes() - uncommitted) as u64;
        node.charge(shard.id(), None, Cost { time: Duration::ZERO, bytes });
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
        let shard = self.machine.shard();
        let Some(position) = position.filter(|position| *position > shard.committed()) else { return };
        let news = shard.commit(position);
        let held = &mut self.writer.as_mut().expect("only a writer has entries of its own").held;
        while let Some((_, taken, to, reply)) = held.pop_front_if(|(until, ..)| *until <= position) {
            self.progress.has_answered = true;
            node.metrics.answers += 1;
            node.metrics.answer_time += node.now - taken;
            node.send(to, Message::Reply(reply));
        }
        node.send_kicks(self.machine.shard().id(), &news.kicks);
        // These go first, so that a neighbour has seen a row arrive here before it releases that row.
        self.send_border_updates(node, false);
        news.acks.into_iter().for_each(|ack| Self::send_ack(node, ack));
        news.posted.into_iter().for_each(|to| self.dispatch(node, to));
    }
}
