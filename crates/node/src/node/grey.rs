//! The node's part in handling grey failures: messages that go round a cut link, and what it makes of its peers' verdicts.

use super::Node;
use crate::api::Effect;
use crate::context::NodeContext;
use zonedb_format::{Message, Peer};
use zonedb_health::{Backoff, Received};
use zonedb_model::{Moment, rare};

/// Whether the node's peers find it slow, and for how long it then takes no writers back.
#[derive(Default)]
pub struct Slowness {
    pub is_slow: bool,
    pub backoff: Backoff,
}

impl Slowness {
    /// At every tick.
    pub fn judge(&mut self, node: &NodeContext) {
        let is_slow = node.peers.is_found_slow();
        if is_slow {
            rare!("node: its peers find it slow");
            self.backoff.note_failure(node.now);
        }
        match (std::mem::replace(&mut self.is_slow, is_slow), is_slow) {
            (false, true) => {
                tracing::warn!("this node's peers find it slow: check its network and its processor")
            }
            (true, false) => tracing::info!("this node's peers no longer find it slow"),
            _ => {}
        }
    }
}

impl Node {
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
