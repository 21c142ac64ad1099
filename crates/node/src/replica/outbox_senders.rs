//! Carries a shard's committed envelopes to the writers of their destinations.
//!
//! The queues, and their numbers, belong to the shards: those make each envelope take effect once and in order.
//! A outbox sender only has to keep trying, so it has no durable state. It sends a window, and goes back to the first
//! unacknowledged envelope when no acknowledgement comes. Before that it finds the writer, by asking the shard's replicas
//! in turn and ever less often. So what waits for a stopped shard costs almost nothing, however large it is.

use super::Replica;
use super::writer::Writing;
use crate::context::NodeContext;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use zonedb_format::replication::Item;
use zonedb_model::{FastMap, Moment, NodeId, Seq, ShardId, rare};
use zonedb_shard::{Ack, Shard};

const RESEND_AFTER: Duration = Duration::from_millis(250);
/// A large window is not sent again until it has had time to be acknowledged at this rate. It must cross two
/// links and reach a disk, and a second copy would only hold up the acknowledgement.
const SLOWEST_BYTES_A_SECOND: f64 = 4e6;
/// When the destination has no writer, the sender waits as long again as it has been asking, within these bounds.
const ELECTION_WAIT_MIN: Duration = Duration::from_millis(5);
const ELECTION_WAIT_MAX: Duration = Duration::from_millis(40);
/// A outbox sender pauses for this part of the time for which it has been asking, and for `PAUSE_MAX` at most.
const PAUSE_DIVISOR: u32 = 16;
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// A shard whose writer has not been found for this long counts as stopped, whether or not the directory can say so.
const STOPPED_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct OutboxSenders {
    /// One for each destination with envelopes on their way.
    senders: FastMap<ShardId, OutboxSender>,
    /// The shards whose writers those have long been asking for.
    unreached: BTreeSet<ShardId>,
}

struct OutboxSender {
    via: NodeId,
    /// The number and size of each envelope on its way.
    window: VecDeque<(Seq, usize)>,
    window_bytes: usize,
    resend_at: Moment,
    /// Since when it has been asking for the writer. Its window is empty meanwhile.
    asking_since: Option<Moment>,
}

impl OutboxSender {
    fn time_asking(&self, now: Moment) -> Duration {
        self.asking_since.map_or(Duration::ZERO, |since| now - since)
    }

    fn pause(&self, now: Moment) -> Duration {
        (self.time_asking(now) / PAUSE_DIVISOR).min(PAUSE_MAX)
    }

    fn transfer_time(&self) -> Duration {
        Duration::from_secs_f64(self.window_bytes as f64 / SLOWEST_BYTES_A_SECOND)
    }
}

impl OutboxSenders {
    pub fn is_empty(&self) -> bool {
        self.senders.is_empty()
    }

    /// The destinations that count as stopped.
    pub fn unreached(&self) -> &BTreeSet<ShardId> {
        &self.unreached
    }

    /// Sends the envelopes for `to` that have not been sent, as far as the window allows.
    pub fn dispatch(&mut self, node: &mut NodeContext, shard: &Shard, to: ShardId) {
        let Some(via) = node.writer_of(to.into()) else { return };
        let resend_at = node.now + RESEND_AFTER;
        let new =
            || OutboxSender { via, window: VecDeque::new(), window_bytes: 0, resend_at, asking_since: None };
        let outbox_sender = self.senders.entry(to).or_insert_with(new);
        if outbox_sender.asking_since.is_some() {
            return;
        }
        let mut envelopes = Vec::new();
        for envelope in shard.envelopes(to, outbox_sender.window.back().map_or(Seq(0), |(seq, _)| *seq)) {
            if outbox_sender.window_bytes >= node.config.limits.outbox_sender_bytes {
                break;
            }
            outbox_sender.window.push_back((envelope.seq, envelope.bytes()));
            outbox_sender.window_bytes += envelope.bytes();
            envelopes.push(envelope.clone());
        }
        if !envelopes.is_empty() {
            outbox_sender.resend_at = outbox_sender.resend_at.max(node.now + outbox_sender.transfer_time());
            node.post(
                outbox_sender.via,
                Item::Envelopes {
                    from: shard.id(),
                    to,
                    game_version: shard.game_version(),
                    shared_version: shard.stamped_shared_version(),
                    previous: shard.stamp_before(&envelopes[0]),
                    envelopes,
                },
            );
        } else if outbox_sender.window.is_empty() {
            self.senders.remove(&to);
        }
    }

    /// Asks for the writer of each destination that has not answered in time.
    fn tend(&mut self, node: &mut NodeContext, from: ShardId) {
        for (&to, outbox_sender) in self.senders.iter_mut() {
            let (is_due, is_silent) =
                (node.now >= outbox_sender.resend_at, node.peers.is_silent(outbox_sender.via));
            if is_due || is_silent {
                node.guess_again(to.into(), outbox_sender.via);
            }
            let Some(via) =
                node.writer_of(to.into()).filter(|via| is_due || is_silent && *via != outbox_sender.via)
            else {
                continue;
            };
            *outbox_sender = OutboxSender {
                via,
                window: VecDeque::new(),
                window_bytes: 0,
                resend_at: node.now + RESEND_AFTER.max(outbox_sender.pause(node.now)),
                asking_since: outbox_sender.asking_since.or(Some(node.now)),
            };
            node.post(via, Item::WriterWanted { from, to });
        }
    }

    /// Returns when to tend the senders next, unless the redirect is out of date.
    fn on_redirect(
        &mut self,
        node: &mut NodeContext,
        from: NodeId,
        to: ShardId,
        named: Option<NodeId>,
    ) -> Option<Moment> {
        let outbox_sender = self.senders.get_mut(&to).filter(|outbox_sender| outbox_sender.via == from)?;
        let election_wait = outbox_sender.time_asking(node.now).clamp(ELECTION_WAIT_MIN, ELECTION_WAIT_MAX);
        let wait =
            if named.is_some() { Duration::ZERO } else { election_wait }.max(outbox_sender.pause(node.now));
        outbox_sender.resend_at = outbox_sender.resend_at.min(node.now + wait);
        node.writers.extend(named.map(|writer| (to.into(), writer)));
        Some(node.now + election_wait)
    }
}

impl Writing<'_> {
    pub(super) fn tend_outbox_senders(&mut self, node: &mut NodeContext) {
        self.writer.outbox_senders.tend(node, self.shard.id());
        self.review_unreached(node);
    }

    /// Tells its shard if the destinations that count as stopped have changed.
    fn review_unreached(&mut self, node: &NodeContext) {
        let outbox = &mut self.writer.outbox_senders;
        let stopped = outbox.senders.iter().filter(|(_, it)| it.time_asking(node.now) >= STOPPED_AFTER);
        let unreached: BTreeSet<_> = stopped.map(|(to, _)| *to).collect();
        if outbox.unreached != unreached {
            outbox.unreached = unreached;
            self.learn_stopped(node);
        }
    }

    /// The node `sender` has shown that it writes `to`.
    pub fn on_writer_found(&mut self, node: &mut NodeContext, sender: NodeId, to: ShardId) {
        let outbox = &mut self.writer.outbox_senders;
        if let Some(outbox_sender) = outbox.senders.get_mut(&to).filter(|it| it.asking_since.is_some()) {
            rare!("node: envelopes were sent again");
            (outbox_sender.via, outbox_sender.asking_since, outbox_sender.resend_at) =
                (sender, None, node.now + RESEND_AFTER);
            outbox.dispatch(node, self.shard, to);
            self.review_unreached(node);
        }
    }

    pub fn on_ack(&mut self, node: &mut NodeContext, ack: Ack) {
        // A release is a transaction. If there can be none now, the envelopes go again and so does this.
        if self.admit(node, None).is_err() {
            return;
        }
        self.shard.set_clock(node.peers.stamp());
        self.shard.acknowledge(node.wall, ack);
        let outbox = &mut self.writer.outbox_senders;
        if let Some(outbox_sender) = outbox.senders.get_mut(&ack.from) {
            while let Some((_, bytes)) = outbox_sender.window.pop_front_if(|(seq, _)| *seq <= ack.seq) {
                outbox_sender.window_bytes -= bytes;
                outbox_sender.resend_at = node.now + RESEND_AFTER.max(outbox_sender.transfer_time());
            }
            outbox.dispatch(node, self.shard, ack.from);
        }
    }
}

impl Replica {
    /// The destinations that count as stopped.
    pub fn unreached(&self) -> impl Iterator<Item = ShardId> {
        self.writer.iter().flat_map(|writer| writer.outbox_senders.unreached()).copied()
    }

    pub fn on_redirect(&mut self, node: &mut NodeContext, from: NodeId, to: ShardId, named: Option<NodeId>) {
        if let Some(writer) = &mut self.writer
            && let Some(at) = writer.outbox_senders.on_redirect(node, from, to, named)
        {
            self.tend_at = self.tend_at.min(at);
        }
    }
}

pub fn send_ack(node: &mut NodeContext, ack: Ack) {
    if let Some(writer) = node.writer_of(ack.to.into()) {
        node.post(writer, Item::Ack(ack));
    }
}
