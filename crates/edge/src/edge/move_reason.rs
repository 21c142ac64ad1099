//! Why an edge moves a client, for its metrics.

use super::Metrics;

/// Why a client was resumed on a gateway. The first two are hand-overs, and the others are failovers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MoveReason {
    /// Its zone belongs to another gateway's region.
    Region,
    /// Its gateway said that it cannot serve it.
    Declined,
    /// Its gateway did not welcome it in time.
    Unwelcomed,
    /// Its channel lost a packet, or was reset by the gateway.
    PacketLost,
    /// The link to its gateway broke, or brought a malformed record.
    LinkDown,
    /// Its gateway's process was silent for too long.
    GivenUp,
    /// Its gateway's thread was, although the process answered.
    Hung,
    /// Its gateway cannot reach the nodes, or the edge's link to it is slow.
    Avoided,
}

impl MoveReason {
    /// In the order of [`Metrics::moves`].
    pub const ALL: [Self; 8] = [
        Self::Region,
        Self::Declined,
        Self::Unwelcomed,
        Self::PacketLost,
        Self::LinkDown,
        Self::GivenUp,
        Self::Hung,
        Self::Avoided,
    ];

    /// Its label in the metrics.
    pub fn name(self) -> &'static str {
        ["region", "declined", "unwelcomed", "packet_lost", "link_down", "given_up", "hung", "avoided"]
            [self as usize]
    }
}

impl Metrics {
    pub(super) fn count_moves(&mut self, reason: MoveReason, clients: u64) {
        self.moves[reason as usize] += clients;
        match reason {
            MoveReason::Region | MoveReason::Declined => self.hand_overs += clients,
            _ => self.failovers += clients,
        }
    }
}
