//! Carries a shard's committed envelopes to the writers of their destinations.
//!
//! The queues, and their numbers, belong to the shards: those make each envelope take effect once and in order.
//! A courier only has to keep trying, so it has no durable state. It sends a window, and goes back to the first
//! unacknowledged envelope when no acknowledgement comes. Before that it finds the writer, by asking the shard's replicas
//! in turn and ever less often. So what waits for a stopped shard costs almost nothing, however large it is.

use super::Replica;
use crate::commons::Commons;
use crate::wire::Item;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use zonedb_model::request::Decline;
use zonedb_model::{FastMap, Moment, NodeId, Seq, ShardId, rare};
use zonedb_shard::Ack;

const RESEND_AFTER: Duration = Duration::from_millis(250);
/// A large window is not sent again until it has had time to be acknowledged at this rate. It must cross two
/// links and reach a disk, and a second copy would only hold up the acknowledgement.
const SLOWEST_BYTES_A_SECOND: f64 = 4e6;
/// How long to wait when the destination has no writer.
const ELECTION_WAIT: Duration = Duration::from_millis(40);
/// A courier pauses for this part of the time for which it has been asking, and for `PAUSE_MAX` at most.
const PAUSE_DIVISOR: u32 = 16;
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// A follower that names a writer which has not answered for this long has not just missed its death.
const DETOUR_AFTER: Duration = Duration::from_millis(500);
/// A shard whose writer has not been found for this long counts as stopped, whether or not the directory can say so.
const STOPPED_AFTER: Duration = Duration::from_secs(3);

/// One for each destination with envelopes on their way.
pub type Couriers = FastMap<ShardId, Courier>;

pub struct Courier {
    via: NodeId,
    /// The number and size of each envelope on its way.
    window: VecDeque<(Seq, usize)>,
    window_bytes: usize,
    resend_at: Moment,
    /// Since when it has been asking for the writer. Its window is empty meanwhile.
    asking_since: Option<Moment>,
    /// The writer that followers have named meanwhile, and since when.
    named: Option<(NodeId, Moment)>,
}

impl Courier {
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

impl Replica {
    /// Sends the envelopes for `to` that have not been sent, as far as the window allows.
    pub(super) fn dispatch(&mut self, node: &mut Commons, to: ShardId) {
        let (Some(writer), Some(via)) = (&mut self.writer, node.writer_of(to.into())) else { return };
        let resend_at = node.now + RESEND_AFTER;
        let new = || Courier {
            via,
            window: VecDeque::new(),
            window_bytes: 0,
            resend_at,
            asking_since: None,
            named: None,
        };
        let courier = writer.couriers.entry(to).or_insert_with(new);
        if courier.asking_since.is_some() {
            return;
        }
        let shard = self.machine.shard();
        let mut envelopes = Vec::new();
        for envelope in shard.envelopes(to, courier.window.back().map_or(Seq(0), |(seq, _)| *seq)) {
            if courier.window_bytes >= node.config.limits.courier_bytes {
                break;
            }
            courier.window.push_back((envelope.seq, envelope.bytes()));
            courier.window_bytes += envelope.bytes();
            envelopes.push(envelope.clone());
        }
        if !envelopes.is_empty() {
            courier.resend_at = courier.resend_at.max(node.now + courier.transfer_time());
            node.post_out(
                courier.via,
                Item::Envelopes {
                    from: shard.id(),
                    to,
                    game_version: shard.game_version(),
                    shared_version: shard.stamped_shared_version(),
                    previous: shard.stamp_before(&envelopes[0]),
                    envelopes,
                },
            );
        } else if courier.window.is_empty() {
            writer.couriers.remove(&to);
        }
    }

    pub(super) fn tend_couriers(&mut self, node: &mut Commons) {
        let Some(writer) = &mut self.writer else { return };
        let from = self.machine.shard().id();
        for (&to, courier) in writer.couriers.iter_mut() {
            let (is_due, is_silent) =
                (node.now >= courier.resend_at, node.peers.is_silent(node.first_hop(courier.via)));
            if is_due || is_silent {
                node.guess_again(to.into(), courier.via);
            }
            let Some(via) =
                node.writer_of(to.into()).filter(|via| is_due || is_silent && *via != courier.via)
            else {
                continue;
            };
            *courier = Courier {
                via,
                window: VecDeque::new(),
                window_bytes: 0,
                resend_at: node.now + RESEND_AFTER.max(courier.pause(node.now)),
                asking_since: courier.asking_since.or(Some(node.now)),
                named: courier.named,
            };
            node.post_both_ways(via, Item::WriterWanted { from, to });
        }
        self.review_unreached(node);
    }

    /// Tells its shard if the destinations that count as stopped have changed.
    fn review_unreached(&mut self, node: &Commons) {
        let Some(writer) = &mut self.writer else { return };
        let stopped = writer.couriers.iter().filter(|(_, it)| it.time_asking(node.now) >= STOPPED_AFTER);
        let unreached: BTreeSet<_> = stopped.map(|(to, _)| *to).collect();
        if writer.unreached != unreached {
            writer.unreached = unreached;
            self.learn_stopped(node);
        }
    }

    /// Whether it writes, and would take envelopes as soon as it has room.
    pub fn check_open(&self, node: &Commons) -> Result<(), Decline> {
        self.admit(node).or_else(|decline| if decline == Decline::Overloaded { Ok(()) } else { Err(decline) })
    }

    /// The node `sender` has shown that it writes `to`.
    pub fn on_writer_found(&mut self, node: &mut Commons, sender: NodeId, to: ShardId) {
        let courier = self.writer.as_mut().and_then(|writer| writer.couriers.get_mut(&to));
        if let Some(courier) = courier.filter(|courier| courier.asking_since.is_some()) {
            rare!("node: envelopes were sent again");
            (courier.via, courier.asking_since, courier.resend_at) = (sender, None, node.now + RESEND_AFTER);
            courier.named = None;
            self.dispatch(node, to);
            self.review_unreached(node);
        }
    }

    pub(super) fn couriers_are_settled(&self) -> bool {
        self.writer.as_ref().is_none_or(|writer| writer.couriers.is_empty())
    }

    pub fn on_redirect(&mut self, node: &mut Commons, from: NodeId, to: ShardId, named: Option<NodeId>) {
        let courier = self.writer.as_mut().and_then(|writer| writer.couriers.get_mut(&to));
        if let Some(courier) = courier.filter(|courier| courier.via == from) {
            let wait =
                if named.is_some() { Duration::ZERO } else { ELECTION_WAIT }.max(courier.pause(node.now));
            courier.resend_at = courier.resend_at.min(node.now + wait);
            node.writers.extend(named.map(|writer| (to.into(), writer)));
            let same = courier.named.filter(|(writer, _)| named.is_none_or(|named| named == *writer));
            courier.named = same.or(named.map(|writer| (writer, node.now)));
            if let Some((writer, since)) = courier.named.filter(|_| named.is_some())
                && courier.asking_since.is_some()
                && node.now - since >= DETOUR_AFTER
                && ![from, writer].contains(&node.me())
            {
                rare!("node: envelopes go round a broken link");
                node.detours.take(node.now, writer, from);
            }
        }
    }

    pub fn on_ack(&mut self, node: &mut Commons, ack: Ack) {
        // A release is a transaction. If there can be none now, the envelopes go again and so does this.
        if self.admit(node).is_err() {
            return;
        }
        self.machine.shard().set_clock(node.peers.stamp());
        self.machine.shard().acknowledge(node.wall, ack);
        if let Some(courier) = self.writer.as_mut().and_then(|writer| writer.couriers.get_mut(&ack.from)) {
            while let Some((_, bytes)) = courier.window.pop_front_if(|(seq, _)| *seq <= ack.seq) {
                courier.window_bytes -= bytes;
                courier.resend_at = node.now + RESEND_AFTER.max(courier.transfer_time());
            }
            self.dispatch(node, ack.from);
        }
    }

    pub(super) fn send_ack(node: &mut Commons, ack: Ack) {
        if let Some(writer) = node.writer_of(ack.to.into()) {
            node.post_back(writer, Item::Ack(ack));
        }
    }
}
