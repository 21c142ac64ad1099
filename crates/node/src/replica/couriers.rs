//! Carries a shard's committed envelopes to the writers of their destinations.
//!
//! The queues, and their numbers, belong to the shards: those make each envelope take effect once and in order.
//! A courier only has to keep trying, so it has no durable state. It sends a window, and goes back to the first
//! unacknowledged envelope when no acknowledgement comes. It finds a writer by asking the shard's replicas in turn.

use super::Replica;
use crate::commons::Commons;
use crate::wire::Item;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_model::{FastMap, Moment, NodeId, Seq, ShardId, rare};
use zonedb_shard::Ack;

const RESEND_AFTER: Duration = Duration::from_millis(250);
/// A large window is not sent again until it has had time to be acknowledged at this rate. It must cross two
/// links and reach a disk, and a second copy would only hold up the acknowledgement.
const SLOWEST_BYTES_A_SECOND: f64 = 4e6;
/// How long to wait when the destination has no writer.
const ELECTION_WAIT: Duration = Duration::from_millis(40);

/// One for each destination with envelopes on their way.
pub type Couriers = FastMap<ShardId, Courier>;

pub struct Courier {
    via: NodeId,
    /// The number and size of each envelope on its way.
    window: VecDeque<(Seq, usize)>,
    window_bytes: usize,
    resend_at: Moment,
}

impl Courier {
    fn transfer_time(&self) -> Duration {
        Duration::from_secs_f64(self.window_bytes as f64 / SLOWEST_BYTES_A_SECOND)
    }
}

impl Replica {
    /// Sends the envelopes for `to` that have not been sent, as far as the window allows.
    pub(super) fn dispatch(&mut self, node: &mut Commons, to: ShardId) {
        let (Some(writer), Some(via)) = (&mut self.writer, node.writer_of(to.into())) else { return };
        let resend_at = node.now + RESEND_AFTER;
        let new = || Courier { via, window: VecDeque::new(), window_bytes: 0, resend_at };
        let courier = writer.couriers.entry(to).or_insert_with(new);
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
            node.post(
                courier.via,
                Item::Envelopes {
                    from: shard.id(),
                    to,
                    game_version: shard.game_version(),
                    shared_version: shard.shared_version(),
                    envelopes,
                },
            );
        } else if courier.window.is_empty() {
            writer.couriers.remove(&to);
        }
    }

    pub(super) fn tend_couriers(&mut self, node: &mut Commons) {
        let Some(writer) = &mut self.writer else { return };
        let mut overdue = Vec::new();
        writer.couriers.retain(|&to, courier| {
            let (is_due, is_silent) = (node.now >= courier.resend_at, node.peers.is_silent(courier.via));
            if is_due || is_silent {
                node.guess_again(to.into(), courier.via);
            }
            let late = is_due || is_silent && node.writer_of(to.into()) != Some(courier.via);
            if late {
                rare!("node: envelopes were sent again");
                overdue.push(to);
            }
            !late
        });
        overdue.into_iter().for_each(|to| self.dispatch(node, to));
    }

    pub(super) fn couriers_are_settled(&self) -> bool {
        self.writer.as_ref().is_none_or(|writer| writer.couriers.is_empty())
    }

    pub fn on_redirect(&mut self, node: &mut Commons, from: NodeId, to: ShardId, named: Option<NodeId>) {
        let courier = self.writer.as_mut().and_then(|writer| writer.couriers.get_mut(&to));
        if let Some(courier) = courier.filter(|courier| courier.via == from) {
            let wait = if named.is_some() { Duration::ZERO } else { ELECTION_WAIT };
            courier.resend_at = courier.resend_at.min(node.now + wait);
            node.writers.extend(named.map(|writer| (to.into(), writer)));
        }
    }

    pub fn on_ack(&mut self, node: &mut Commons, ack: Ack) {
        // A release is a transaction. If there can be none now, the envelopes go again and so does this.
        if self.admit(node).is_err() {
            return;
        }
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
            node.post(writer, Item::Ack(ack));
        }
    }
}
