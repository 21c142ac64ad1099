//! Shares a gateway among identities, so that no client can slow the others down.
//!
//! All work is charged, in time and in bytes, to the identity and the zone that caused it. An identity's account
//! outlives its connections. The rules that follow from the accounts are these:
//!
//! - Each identity is entitled to `Config::entitlement` in every tick of the sweep, which is several ordinary frames.
//!   One that has lately taken more, and much more than is usual here, is *heavy*, and the sweep passes over it.
//! - Heavy identities' turns wait in a queue, with the turns that are out of order anyway, such as snapshots and
//!   resumes. The queue is served one slice at a time, lightest identity first. Heavy identities get the time that
//!   the sweep leaves over, and a small share even when it leaves none.
//! - Guests cost nothing to make, so they also count as one class. The queue is shared equally between them and
//!   everyone else, and their entitlement shrinks while they crowd the others out of the sweep.
//! - As the room for calls runs out, the identities that call the most are refused first.

use crate::Config;
use crate::connection::ClientId;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;
use zonedb_model::usage::{Consumer, Cost, Ledger, Meter, WINDOW};
use zonedb_model::{FastMap, Key, Moment, ShardId, rare};

/// While the sweep has no time to spare, heavy identities get one part in this many of the gateway's time.
const HEAVY_ONE_IN: u32 = 8;
/// An identity is not heavy until it takes this many times the mean, or this share of a core.
const TIMES_USUAL: f64 = 4.0;
const CROWD_SHARE_MAX: f64 = 0.005;
/// Each adjustment multiplies or divides the guests' entitlement by this, down to `GUEST_FACTOR_MIN` of the others'.
const GUEST_FACTOR_STEP: f64 = 1.1;
const GUEST_FACTOR_MIN: f64 = 0.01;
/// Nobody's call is refused while this fraction of the room for calls is free.
const ROOM_FOR_ANYONE: f64 = 0.5;
/// An identity whose calls take this share of a core, which is about ten small calls a second, is refused at half of that.
const USUAL_CALLS_SHARE: f64 = 30e-6;

/// Who is charged for a connection's work.
#[derive(Clone, Copy)]
pub struct Payer {
    pub identity: Key,
    pub is_guest: bool,
}

/// The signed-in players, or the guests.
#[derive(Default)]
struct Class {
    usage: Meter,
    /// The part of that which was served from the queue.
    queued_usage: Meter,
    /// The identities that have a connection waiting, each once, with the lowest `rank` first.
    queue: BinaryHeap<Reverse<(i64, Key)>>,
}

/// A gateway's accounts, and the queue that they order.
#[derive(Default)]
pub struct Fairness {
    identities: Ledger<Key>,
    zones: Ledger<ShardId>,
    /// The part of each identity's usage that is calls.
    calls: Ledger<Key>,
    /// Indexed by whether it is the guests.
    classes: [Class; 2],
    /// No list is empty.
    waiting: FastMap<Key, VecDeque<ClientId>>,
    /// The share of a core above which an identity is heavy, in each class.
    levels: [f64; 2],
    /// How far the guests' entitlement has been cut, from 0 up to nearly 1.
    guest_cut: f64,
    /// When heavy identities are next served even though the sweep is behind.
    heavy_due: Moment,
    /// After a turn that could not be cut into slices: until when identities of at least this share must wait.
    pause: (Moment, f64),
}

impl Fairness {
    /// Sets the entitlements for the sweep's tick. Call it every few tens of milliseconds.
    ///
    /// `is_late` says that rounds are taking longer than the longest tick.
    pub fn adjust(
        &mut self,
        now: Moment,
        tick: Duration,
        is_late: bool,
        connections: usize,
        config: &Config,
    ) {
        let [members, guests] = self.classes.each_ref().map(|class| class.usage.usage(now).share());
        let guests_in_sweep = guests - self.classes[1].queued_usage.usage(now).share();
        let factor = if is_late && members > 0.0 && guests_in_sweep > members {
            rare!("gateway: guests' entitlement is cut");
            (1.0 - self.guest_cut) / GUEST_FACTOR_STEP
        } else {
            (1.0 - self.guest_cut) * GUEST_FACTOR_STEP.powf(0.1)
        };
        self.guest_cut = 1.0 - factor.clamp(GUEST_FACTOR_MIN, 1.0);
        let level = config.entitlement.div_duration_f64(tick.max(Duration::from_millis(1)));
        // When a whole crowd is costly, nobody in it is to blame, and the sweep serves it far better than the queue.
        let usual = (members + guests) / connections.max(1) as f64;
        let level = level.max((TIMES_USUAL * usual).min(CROWD_SHARE_MAX));
        self.levels = [level, level * (1.0 - self.guest_cut)];
    }

    /// Charges work to an identity, and to the zone in which it was done. Returns whether the identity is now heavy.
    pub fn charge(&mut self, now: Moment, payer: Payer, zone: Option<ShardId>, cost: Cost) -> bool {
        self.identities.charge(now, payer.identity, cost);
        self.classes[usize::from(payer.is_guest)].usage.charge(now, cost);
        zone.into_iter().for_each(|zone| self.zones.charge(now, zone, cost));
        self.is_heavy(now, payer)
    }

    /// Charges work that no one identity caused, such as keeping a mirror up.
    pub fn charge_zone(&mut self, now: Moment, zone: ShardId, cost: Cost) {
        self.zones.charge(now, zone, cost);
    }

    /// Whether an identity has lately taken more than it is entitled to.
    pub fn is_heavy(&self, now: Moment, payer: Payer) -> bool {
        self.share(now, payer.identity) > self.levels[usize::from(payer.is_guest)]
    }

    fn share(&self, now: Moment, identity: Key) -> f64 {
        self.identities.usage(now, identity).share()
    }

    /// Whether an identity may call, when this fraction of the room for calls is free.
    pub fn admits_call(&self, now: Moment, identity: Key, room: f64) -> bool {
        room > ROOM_FOR_ANYONE || {
            let share = self.calls.usage(now, identity).share();
            room > ROOM_FOR_ANYONE * share / (share + USUAL_CALLS_SHARE)
        }
    }

    /// Notes a call that was admitted. Its connection charges it like any other work.
    pub fn note_call(&mut self, now: Moment, identity: Key, cost: Cost) {
        self.calls.charge(now, identity, cost);
    }

    /// Queues a connection for a turn. `goes_on` puts it before its identity's others, to finish the frame it has begun.
    pub fn enqueue(&mut self, now: Moment, payer: Payer, client: ClientId, goes_on: bool) {
        let rank = rank(now, self.share(now, payer.identity));
        let clients = self.waiting.entry(payer.identity).or_default();
        if clients.is_empty() {
            self.classes[usize::from(payer.is_guest)].queue.push(Reverse((rank, payer.identity)));
        }
        if goes_on { clients.push_front(client) } else { clients.push_back(client) }
    }

    /// When the queue next has a turn to give. `sweep_is_behind` says that a lane of the sweep is waiting.
    pub fn next_turn_at(&self, now: Moment, sweep_is_behind: bool) -> Option<Moment> {
        [false, true].into_iter().filter_map(|is_guest| self.head_due(now, is_guest, sweep_is_behind)).min()
    }

    fn head_due(&self, now: Moment, is_guest: bool, sweep_is_behind: bool) -> Option<Moment> {
        let Reverse((_, identity)) = self.classes[usize::from(is_guest)].queue.peek()?;
        let share = self.share(now, *identity);
        if share <= self.levels[usize::from(is_guest)] {
            return Some(now);
        }
        let (paused_until, least_paused) = self.pause;
        let paused_until = if share >= least_paused { paused_until } else { now };
        Some(paused_until.max(if sweep_is_behind { self.heavy_due } else { now }))
    }

    /// Takes the connection whose turn it is out of the queue. Call `end_turn` once it has had that turn.
    pub fn begin_turn(&mut self, now: Moment, sweep_is_behind: bool) -> Option<(Payer, ClientId)> {
        let is_due =
            |is_guest: &bool| self.head_due(now, *is_guest, sweep_is_behind).is_some_and(|due| due <= now);
        let served = |is_guest: &bool| self.classes[usize::from(*is_guest)].queued_usage.usage(now).share();
        let is_guest =
            [false, true].into_iter().filter(is_due).min_by(|a, b| served(a).total_cmp(&served(b)))?;
        let Reverse((_, identity)) = self.classes[usize::from(is_guest)].queue.pop()?;
        let client = self.waiting.get(&identity).and_then(VecDeque::front).expect("a queued identity waits");
        Some((Payer { identity, is_guest }, *client))
    }

    /// Ends the turn that `begin_turn` gave, whose cost has been charged. Returns whether the identity is heavy.
    pub fn end_turn(&mut self, now: Moment, payer: Payer, cost: Cost, slice: Duration) -> bool {
        let rank = rank(now, self.share(now, payer.identity));
        let class = &mut self.classes[usize::from(payer.is_guest)];
        class.queued_usage.charge(now, cost);
        let clients = self.waiting.get_mut(&payer.identity).expect("it is still in its identity's list");
        clients.pop_front();
        if clients.is_empty() {
            self.waiting.remove(&payer.identity);
        } else {
            class.queue.push(Reverse((rank, payer.identity)));
        }
        let (is_heavy, took) = (self.is_heavy(now, payer), cost.total());
        if is_heavy {
            self.heavy_due = now + took * HEAVY_ONE_IN;
        }
        // The sweep gets as long to catch up as the turn took, before another such turn can delay it.
        if took > 4 * slice && now + 2 * took > self.pause.0 {
            rare!("gateway: heavy identities pause after a long turn");
            self.pause = (now + 2 * took, took.div_duration_f64(WINDOW) / 2.0);
        }
        is_heavy
    }

    /// The heaviest identities and zones. It also forgets the accounts that are no longer needed.
    pub fn report(&mut self, now: Moment) -> Vec<Consumer> {
        self.identities.prune(now);
        self.zones.prune(now);
        self.calls.prune(now);
        self.identities.report(now).chain(self.zones.report(now)).collect()
    }
}

/// Orders identities by their usage. All usage decays at one rate, so ranks taken at different times can be compared.
fn rank(now: Moment, share: f64) -> i64 {
    (share.max(1e-9).ln() * WINDOW.as_micros() as f64) as i64 + now.0 as i64
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::GatewayId;

    #[test]
    fn guests_that_each_keep_within_their_entitlement_cannot_together_make_the_sweep_late() {
        let config = Config::new(GatewayId(1), String::new(), 1, [0; 16]);
        let (mut fairness, mut now, mut round) = (Fairness::default(), Moment(0), Duration::ZERO);
        let (turn, mut rounds) = (Cost { time: config.entitlement * 4 / 5, bytes: 0 }, Vec::new());
        for _ in 0..600 {
            fairness.adjust(now, config.longest_tick, round > config.longest_tick, 5000, &config);
            round = Duration::ZERO;
            for key in 0..5000 {
                let payer = Payer { identity: Key(key), is_guest: key >= 500 };
                if fairness.is_heavy(now, payer) {
                    assert!(payer.is_guest);
                } else {
                    fairness.charge(now + round, payer, None, turn);
                    round += turn.time;
                }
            }
            now = now + round.max(config.longest_tick);
            rounds.push(round);
        }
        let mean = rounds[300..].iter().sum::<Duration>() / 300;
        assert!(rounds[0] > 2 * config.longest_tick && mean < config.longest_tick, "{rounds:?}");
    }
}
