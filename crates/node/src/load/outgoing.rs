//! Messages for gateways and operators, which wait when there are many such to write to.
//!
//! A node with a few readers writes to them as soon as it has anything. One with hundreds, whose shards commit at
//! different moments, would spend its core on packets. So each write earns a pause before the next, of a round at most.

use crate::rounds::LONG_FROM;
use std::time::Duration;
use zonedb_format::{Message, Peer};
use zonedb_model::Moment;

/// So many writes at once earn no pause, unless rounds are long, which shows that the node has none to spare.
const WRITES_FREE: u32 = 12;
/// A round's entries commit within a few milliseconds of each other. A longer pause would make most of them wait for it.
const PAUSE_A_WRITE: Duration = Duration::from_micros(200);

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
        let free = if round >= LONG_FROM { 0 } else { WRITES_FREE };
        self.release_at = now + (PAUSE_A_WRITE * writes.saturating_sub(free)).min(round);
    }
}

#[test]
fn a_few_writes_earn_a_pause_only_if_rounds_are_long() {
    let pause = |(writes, round)| {
        let mut outgoing = Outgoing::default();
        outgoing.pause_after(Moment(0), writes, Duration::from_millis(round));
        outgoing.release_at.0
    };
    assert_eq!([(12, 3), (36, 3), (3, 16), (20, 16), (90, 16)].map(pause), [0, 3000, 600, 4000, 16_000]);
}
