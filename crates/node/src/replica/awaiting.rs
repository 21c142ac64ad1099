//! The gateways that wait at a writer for the outcomes of exchanges.
//!
//! This only spares them from polling. It is lost with the writer, and a gateway asks again every second or two.

use zonedb_format::Peer;
use zonedb_model::{FastMap, Position};

/// A call is awaited by one gateway, or by a few while its client changes gateways. Older attempts are dropped.
const ATTEMPTS_KEPT: usize = 4;

/// The askers and their tickets, by the position of the call. Only an exchange that is open has an entry.
#[derive(Default)]
pub struct Awaiting(FastMap<Position, Vec<(Peer, u64)>>);

impl Awaiting {
    /// Remembers an attempt until the exchange of the call at `position` ends.
    pub fn add(&mut self, position: Position, asker: Peer, ticket: u64) {
        let attempts = self.0.entry(position).or_default();
        if attempts.len() == ATTEMPTS_KEPT {
            attempts.remove(0);
        }
        attempts.push((asker, ticket));
    }

    /// The attempts to answer now that the exchange has ended.
    pub fn take(&mut self, position: Position) -> impl Iterator<Item = (Peer, u64)> + use<> {
        self.0.remove(&position).into_iter().flatten()
    }
}
