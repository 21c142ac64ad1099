//! The clients whose turns have left an old change unsent, because some zone had yet to close its time.
//!
//! That change would wait for a second tick. So they have one more turn as soon as those zones have passed it, and that
//! turn earns no third. See journal/the-watchers-turn.md.

use crate::client_id::ClientId;
use crate::tick::Tick;
use smallvec::SmallVec;
use std::time::Duration;
use zonedb_model::{Moment, ShardId, Stamp, rare};
use zonedb_views::stream::Closing;

/// With a shorter tick, a closing takes most of the time until the next turn.
const TICK_MIN: Duration = Duration::from_millis(20);
/// On a full thread it takes so many turns in the sweep to earn a second turn, and so many second turns can be saved up.
const PRICE_WHEN_FULL: usize = 8;
const SAVED_MAX: usize = 128;
/// Each look at the list costs a lookup for each of its entries. Further clients wait for the sweep.
const WAITING_MAX: usize = 512;

#[derive(Default)]
pub struct SecondTurns {
    /// Only the turns of a lane have them.
    terms: Option<Terms>,
    /// The turns in the sweep that have yet to be spent.
    credit: usize,
    waiting: Vec<Waiting>,
    /// The version of the feeds at which none of those was due.
    checked: u64,
}

struct Terms {
    /// A change that was mirrored later waits for the next turn. In a busy world most turns leave such a change.
    old_before: Moment,
    /// After this the next turn is near.
    until: Moment,
    price: usize,
}

/// One stream, or the members of one group.
struct Waiting {
    clients: SmallVec<[ClientId; 4]>,
    /// Those that have not been seen to reach the stamp.
    zones: SmallVec<[ShardId; 4]>,
    stamp: Stamp,
    until: Moment,
}

impl SecondTurns {
    /// Until `end_lane`, turns may earn second ones.
    pub fn begin_lane(&mut self, now: Moment, tick: &Tick) {
        self.terms = (tick.length() >= TICK_MIN).then(|| Terms {
            old_before: Moment(now.0.saturating_sub(tick.closing_pace().patience.as_micros() as u64)),
            until: now + tick.length() * 3 / 4,
            price: if tick.is_full() { PRICE_WHEN_FULL } else { 0 },
        });
    }

    pub fn end_lane(&mut self, served: usize) {
        (self.terms, self.credit) = (None, (self.credit + served).min(SAVED_MAX * PRICE_WHEN_FULL));
    }

    /// These clients have had their turns, and need a closing.
    #[inline]
    pub fn offer(&mut self, closing: &Closing, clients: impl Iterator<Item = ClientId>) {
        if let (Some(terms), Some((mirrored, stamp))) = (&self.terms, closing.oldest)
            && mirrored < terms.old_before
            && self.waiting.len() < WAITING_MAX
            && let clients = SmallVec::from_iter(clients)
            && let Some(credit) = self.credit.checked_sub(clients.len() * terms.price)
        {
            self.credit = credit;
            self.waiting.push(Waiting { clients, zones: closing.zones.clone(), stamp, until: terms.until });
        }
    }

    /// Adds about `most` clients whose zones have closed to an empty list. Returns whether there may be more.
    pub fn take_due(
        &mut self,
        now: Moment,
        (feeds_version, has_reached): (u64, impl Fn(ShardId, Stamp) -> bool),
        most: usize,
        due: &mut Vec<ClientId>,
    ) -> bool {
        if self.checked == feeds_version {
            return false;
        }
        self.waiting.retain_mut(|Waiting { clients, zones, stamp, until }| {
            if now > *until || due.len() >= most {
                return now <= *until;
            }
            while zones.last().is_some_and(|zone| has_reached(*zone, *stamp)) {
                zones.pop();
            }
            if zones.is_empty() {
                rare!("gateway: a closing earns a second turn");
                // A turn of several frames, or two that are close together, list a client again.
                clients.retain(|client| !due.contains(client));
                due.extend_from_slice(clients);
            }
            !zones.is_empty()
        });
        if due.len() < most {
            self.checked = feeds_version;
        }
        due.len() >= most
    }
}

#[test]
fn a_client_that_waits_twice_has_one_turn() {
    let (mut turns, mut due) = (SecondTurns::default(), Vec::new());
    let client = |slot| ClientId { slot, serial: 0 };
    for slots in [[1, 2], [2, 3]] {
        let (clients, zones) = (slots.map(client)[..].into(), [ShardId(0)][..].into());
        turns.waiting.push(Waiting { clients, zones, stamp: Stamp(1), until: Moment(1) });
    }
    turns.take_due(Moment(0), (1, |_, _| true), 32, &mut due);
    assert_eq!(due, [1, 2, 3].map(client));
}
