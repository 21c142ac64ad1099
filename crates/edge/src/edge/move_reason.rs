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
    /// Its gateway was silent or slow for too long.
    GivenUp,
}

impl MoveReason {
    /// In the order of [`Metrics::moves`].
    pub const ALL: [Self; 6] =
        [Self::Region, Self::Declined, Self::Unwelcomed, Self::PacketLost, Self::LinkDown, Self::GivenUp];

    /// Its label in the metrics.
    pub fn name(self) -> &'static str {
        ["region", "declined", "unwelcomed", "packet_lost", "link_down", "given_up"][self as usize]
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
