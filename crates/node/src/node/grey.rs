//! The node's part in handling grey failures: messages that go round a cut link, and what it makes of its peers' verdicts.

use super::Node;
use crate::api::Effect;
use crate::context::NodeContext;
use zonedb_format::operator::{NodePace, Weight};
use zonedb_format::{Message, Peer};
use zonedb_health::{Backoff, Received};
use zonedb_model::{Moment, rare};

/// How well the node keeps up, by its peers' verdicts and its own measure, and what the directory makes of that.
#[derive(Default)]
pub struct Slowness {
    pub is_slow: bool,
    /// It is slow, and nearly starved or cut off, so it leaves its writers and feeds without waiting for the directory. An
    /// idle node looks starved too, but its zones burden nobody.
    pub is_failing: bool,
    /// It takes no writers while it is slow, and for this long afterwards.
    pub backoff: Backoff,
    pub pace: NodePace,
    pub weight: Weight,
}

impl Slowness {
    /// Takes the directory's answer to a report.
    pub fn set_weight(&mut self, weight: Option<Weight>) {
        if let Some(weight) = weight.filter(|weight| *weight != self.weight) {
            tracing::info!(weight = weight.part(), "the directory has changed this node's share of the load");
            self.weight = weight;
        }
    }

    /// At every tick. Returns whether the node has just been found slow.
    pub fn judge(&mut self, node: &NodeContext) -> bool {
        let is_slow = node.peers.is_found_slow();
        self.is_failing = is_slow && (!self.pace.is_at_work || node.peers.is_nearly_cut_off());
        if is_slow {
            rare!("node: its peers find it slow");
            self.backoff.note_failure(node.now);
        }
        let was_slow = std::mem::replace(&mut self.is_slow, is_slow);
        match (was_slow, is_slow) {
            (false, true) => {
                tracing::warn!("this node's peers find it slow: check its network and its processor")
            }
            (true, false) => tracing::info!("this node's peers no longer find it slow"),
            _ => {}
        }
        is_slow && !was_slow
    }
}

impl Node {
    /// Tells the node how well its loop keeps up. [`crate::load::turn`] does so four times a second.
    pub fn set_pace(&mut self, pace: NodePace) {
        self.slowness.pace = pace;
    }

    /// Takes a message from a link. Returns it, or what it has brought by a detour, with its true sender.
    #[inline]
    pub(crate) fn unwrap(&mut self, now: Moment, from: Peer, message: Message) -> Received {
        self.context.detours.hear(now, from, &message);
        match message {
            Message::Detour(_)
                if !self.identity.is_held() || !self.identity.may_take(&self.context, from, &message) =>
            {
                None
            }
            Message::Detour(detour) => self.context.detours.receive(now, from, detour),
            message => Some((from, message)),
        }
    }

    /// Addresses to their relays the messages among the effects whose links are cut.
    pub(super) fn take_detours(&mut self) {
        let node = &mut self.context;
        for effect in node.effects.iter_mut().take_while(|_| self.identity.is_held()) {
            if let Effect::Send(to, message) = effect {
                node.detours.route(node.now, to, message);
            }
        }
        node.effects.extend(node.detours.outgoing().map(|(to, message)| Effect::Send(to, message)));
    }

    /// Whether it is in touch with no group's leader.
    pub(super) fn is_stranded(&self) -> bool {
        match self.replicas.iter().next() {
            Some(_) => self.replicas.iter().all(|replica| replica.leader().is_none()),
            None => self.cluster.is_directory_silent(&self.context),
        }
    }
}
