//! Which gateways an edge avoids, because work gets through them far more slowly than through the others.
//!
//! Processes are judged, each by its quickest thread. One slow thread has a crowd, which would slow any other as well.
//! For the same reason, the edge's wait for a thread is excused while that thread uses much processor time. Its clients would
//! swamp the others, and the gateway that they had left would then be the norm by which those are slow.
//! An avoided gateway stays usable, as a last resort.

use super::{Gateway, Gateways};
use crate::limits::CHECK_EVERY;
use crate::link::Reach;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_health::{Backoff, Delays, Norm};
use zonedb_model::{GatewayId, Moment, rare};

/// A silent gateway's later packets are not timed.
const TIMED_PACKETS_MAX: usize = 64;
/// A thread that uses less of a processor than this has no load that would explain a wait.
const LOADED_PERCENT: u8 = 10;

/// What an edge has seen of one gateway's speed.
#[derive(Default)]
pub struct Standing {
    /// What the gateway has said of its own way to the nodes.
    pub reach: Reach,
    /// How much of a processor it has said that it uses.
    pub processor_percent: u8,
    pub is_avoided: bool,
    /// It has just come to be avoided, and still has its clients.
    pub must_be_left: bool,
    /// The sequence number and the time of each check's packet, until that is confirmed.
    timed: VecDeque<(u64, Moment)>,
    times_next_packet: bool,
    round_trip: Duration,
    delays: Delays,
    /// The same, without the waits that its load explains.
    unexplained: Delays,
    backoff: Backoff,
}

impl Standing {
    pub fn note_sent(&mut self, now: Moment, sequence: u64) {
        if std::mem::take(&mut self.times_next_packet) && self.timed.len() < TIMED_PACKETS_MAX {
            self.timed.push_back((sequence, now));
        }
    }

    pub fn note_confirmed(&mut self, now: Moment, confirmed: u64) {
        while let Some((_, sent)) = self.timed.pop_front_if(|(sequence, _)| *sequence <= confirmed) {
            self.round_trip = now - sent;
        }
    }

    /// Its channel has been started again, without its clients.
    pub fn restart(&mut self) {
        self.timed.clear();
        self.must_be_left = false;
    }

    fn excuse(&mut self) {
        (self.delays, self.unexplained, self.must_be_left) = Default::default();
    }

    /// Returns the typical delay, and the typical unexplained one.
    fn sample(&mut self, now: Moment, last_check: Moment, is_loaded: bool) -> (Duration, Duration) {
        self.times_next_packet = true;
        // A packet of the last check is not overdue. If this check is late, the edge itself has been held up.
        let overdue = self.timed.front().filter(|(_, sent)| *sent < last_check);
        let waited = overdue.map_or(Duration::ZERO, |(_, sent)| now - *sent).max(self.round_trip);
        let delay = |waited: Duration| match self.reach {
            // An idle gateway confirms a packet only at its own next check, which may be nearly a period later every time.
            Reach::Within(onward) => waited.saturating_sub(CHECK_EVERY).saturating_add(onward),
            Reach::Stranded => Duration::MAX,
        };
        self.delays.record(delay(waited));
        self.unexplained.record(delay(if is_loaded { Duration::ZERO } else { waited }));
        (self.delays.typical(), self.unexplained.typical())
    }
}

impl Gateways {
    /// Call it at every check.
    pub fn judge(&mut self, now: Moment) {
        let last_check = std::mem::replace(&mut self.judged_at, now);
        let starved = self.starved();
        let mut delays = BTreeMap::<GatewayId, (Duration, Duration)>::new();
        for (id, gateway) in self.all.iter_mut().filter(|(_, gateway)| gateway.is_usable()) {
            let is_loaded =
                gateway.standing.processor_percent >= LOADED_PERCENT && starved != Some(id.process());
            let (delay, unexplained) = gateway.standing.sample(now, last_check, is_loaded);
            let least = delays.entry(id.process()).or_insert((delay, unexplained));
            *least = (least.0.min(delay), least.1.min(unexplained));
        }
        // When most nodes stop, gateways find that out one after another. No move helps then, and each delays refusals (C8).
        if self.are_all_stranded() {
            return self.all.values_mut().for_each(|gateway| gateway.standing.excuse());
        }
        let norm = Norm::of(delays.values().map(|(delay, _)| *delay));
        let is_slow = |id: GatewayId| {
            delays.get(&id.process()).is_some_and(|(_, unexplained)| norm.is_exceeded_by(*unexplained))
        };
        for (_, gateway) in self.all.iter_mut().filter(|(id, _)| is_slow(**id)) {
            gateway.standing.backoff.note_failure(now);
        }
        // If every other gateway has failed since, one that has recovered need not wait out its backoff.
        let has_choice = self.all.values().any(|it| it.is_usable() && !it.standing.backoff.is_waiting(now));
        for (id, Gateway { standing, clients, .. }) in &mut self.all {
            let is_avoided = is_slow(*id) || has_choice && standing.backoff.is_waiting(now);
            standing.must_be_left = is_avoided && !standing.is_avoided && *clients > 0;
            standing.is_avoided = is_avoided;
            if standing.must_be_left {
                rare!("edge: clients are moved off a slow gateway");
            }
        }
    }

    /// The process whose busiest thread uses less than half as much processor time as that of any other. If it is slow as
    /// well, it is being held to a quota, and the others would do its work faster.
    fn starved(&self) -> Option<GatewayId> {
        let mut percents = BTreeMap::<GatewayId, u8>::new();
        for (id, gateway) in self.iter().filter(|(_, gateway)| gateway.is_usable()) {
            let most = percents.entry(id.process()).or_default();
            *most = gateway.standing.processor_percent.max(*most);
        }
        let (&process, &least) = percents.iter().min_by_key(|(_, percent)| **percent)?;
        percents.iter().all(|(id, percent)| *id == process || least < percent / 2).then_some(process)
    }

    fn are_all_stranded(&self) -> bool {
        let mut usable = self.all.values().filter(|gateway| gateway.is_usable()).peekable();
        usable.peek().is_some() && usable.all(|gateway| gateway.standing.reach == Reach::Stranded)
    }

    /// Whether the edge seems to be on the losing side of a partition: no gateway that it reaches can commit anything,
    /// and there is another that it does not reach. If it reaches all of them, no other edge can do better.
    pub fn is_stranded(&self) -> bool {
        self.are_all_stranded()
            && self
                .all
                .values()
                .any(|gateway| gateway.is_listed && (gateway.is_silent() || gateway.channel.confirmed == 0))
    }
}
