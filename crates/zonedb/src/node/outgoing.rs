//! Messages for gateways and operators, which wait when there are many such to write to.
//!
//! A node with a few readers writes to them as soon as it has anything. One with hundreds, whose shards commit at
//! different moments, would spend its core on packets. So each write earns a pause before the next, of a round at most.

use std::time::Duration;
use zonedb_model::{Message, Moment, Peer};
use zonedb_net::Net;

/// So many writes at once earn no pause, and this many more earn a whole round.
const WRITES_FREE: u32 = 12;
const WRITES_PER_ROUND: u32 = 24;

/// It is emptied once a round or more, so it holds no more than a round's effects.
#[derive(Default)]
pub struct Outgoing {
    waiting: Vec<(Peer, Message)>,
    release_at: Moment,
}

impl Outgoing {
    pub fn push(&mut self, to: Peer, message: Message) {
        self.waiting.push((to, message));
    }

    /// Sends all that waits, if it is time. If not, it returns when.
    pub fn release(&mut self, now: Moment, round: Duration, net: &mut Net) -> Option<Moment> {
        if self.waiting.is_empty() {
            return None;
        }
        if now < self.release_at {
            return Some(self.release_at);
        }
        self.send_all(net);
        let writes = net.flush().saturating_sub(WRITES_FREE);
        self.release_at = now + round * writes.min(WRITES_PER_ROUND) / WRITES_PER_ROUND;
        None
    }

    pub fn send_all(&mut self, net: &mut Net) {
        self.waiting.drain(..).for_each(|(to, message)| net.send(to, &message));
    }
}
