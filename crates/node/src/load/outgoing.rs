//! Messages for gateways and operators, which wait when there are many such to write to.
//!
//! A node with a few readers writes to them as soon as it has anything. One with hundreds, whose shards commit at
//! different moments, would spend its core on packets. So each write earns a pause before the next, of a round at most.

use crate::rounds::LONG_FROM;
use std::time::Duration;
use zonedb_format::{Message, Peer};
use zonedb_model::Moment;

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

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// When the messages that wait may be sent, if there are any.
    pub fn due_at(&self) -> Option<Moment> {
        (!self.waiting.is_empty()).then_some(self.release_at)
    }

    pub fn take(&mut self) -> std::vec::Drain<'_, (Peer, Message)> {
        self.waiting.drain(..)
    }

    /// Delays the next messages, now that the last took this many socket writes.
    pub fn pause_after(&mut self, now: Moment, writes: u32, round: Duration) {
        let excess = writes.saturating_sub(WRITES_FREE).min(WRITES_PER_ROUND);
        // A node whose rounds are long has no writes to spare. Each then earns its pause, up to half a round.
        let least = if round >= LONG_FROM { writes.min(WRITES_PER_ROUND / 2) } else { 0 };
        self.release_at = now + round * excess.max(least) / WRITES_PER_ROUND;
    }
}

#[test]
fn a_few_writes_earn_a_pause_only_if_rounds_are_long() {
    let pause = |(writes, round)| {
        let mut outgoing = Outgoing::default();
        outgoing.pause_after(Moment(0), writes, Duration::from_millis(round));
        outgoing.release_at.0
    };
    assert_eq!([(12, 3), (36, 3), (3, 16), (20, 16), (36, 16)].map(pause), [0, 3000, 2000, 8000, 16_000]);
}
