//! A bad network on demand, for tests. Operators' connections are spared, so that a test can watch.

use crate::QUEUE_BYTES_MAX;
use std::collections::VecDeque;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep_until};
use zonedb_format::{Message, Peer};
use zonedb_model::codec;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Messages vanish, and no link is seen to break.
    Isolate { inbound: bool, outbound: bool },
    /// Each message is sent this much later.
    Delay(Duration),
    /// Messages to and from this one peer vanish.
    Cut(Option<Peer>),
}

#[derive(Default)]
pub(crate) struct Faults {
    deaf: bool,
    mute: bool,
    cut: Option<Peer>,
    delay: Duration,
    held: VecDeque<(Instant, Peer, Vec<u8>)>,
    held_bytes: usize,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Faults {
    pub fn inject(&mut self, fault: Fault) {
        match fault {
            Fault::Isolate { inbound, outbound } => (self.deaf, self.mute) = (inbound, outbound),
            Fault::Delay(delay) => self.delay = delay,
            Fault::Cut(peer) => self.cut = peer,
        }
    }

    pub fn is_deaf_to(&self, from: Peer) -> bool {
        self.deaf && !matches!(from, Peer::Operator(_)) || self.cut == Some(from)
    }

    /// Returns whether the message was lost or held.
    pub fn intercept(&mut self, to: Peer, message: &Message) -> bool {
        if self.cut == Some(to) {
            return true;
        }
        let slow = !self.delay.is_zero() || !self.held.is_empty();
        if !(self.mute || slow) || matches!(to, Peer::Operator(_)) {
            return false;
        }
        if !self.mute && self.held_bytes < QUEUE_BYTES_MAX {
            let bytes = codec::encode(message);
            self.held_bytes += bytes.len();
            self.held.push_back((Instant::now() + self.delay, to, bytes));
        }
        true
    }

    /// The next held message whose time has come. If there is none, `cx` is woken when there is.
    pub fn release(&mut self, cx: &mut Context<'_>) -> Option<(Peer, Vec<u8>)> {
        let due = self.held.front()?.0;
        if due > Instant::now()
            && self.timer.insert(Box::pin(sleep_until(due))).as_mut().poll(cx).is_pending()
        {
            return None;
        }
        let (_, to, bytes) = self.held.pop_front()?;
        self.held_bytes -= bytes.len();
        Some((to, bytes))
    }
}
