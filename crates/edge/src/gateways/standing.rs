//! How long an edge waits for each gateway, and which gateways it avoids.
//!
//! An edge leaves a gateway that answers only for what the directory cannot mend: the gateway is stranded, or this edge's
//! own link to it is slow. Any other delay it only reports. If each edge moved its clients off a slow gateway, the resumes
//! would slow the next one. See `journal/who-moves-load.md`.
//!
//! Processes are judged, each by its best thread. An avoided gateway stays usable, as a last resort.

use super::{Gateway, Gateways};
use crate::limits::{CHECK_EVERY, REBALANCE_BUSY_PERCENT, SLOW_LINK_CHECKS};
use crate::link::Reach;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_health::{Backoff, Delays, Norm};
use zonedb_model::planted::Bug;
use zonedb_model::{GatewayId, Moment, rare};

/// A silent gateway's later packets are not timed.
const TIMED_PACKETS_MAX: usize = 64;

/// What an edge has seen of one gateway's speed.
#[derive(Default)]
pub struct Standing {
    /// What the gateway has said of its own way to the nodes.
    pub reach: Reach,
    /// It has said that most other edges wait far less for it. A new channel repeats that.
    pub has_slow_link: bool,
    /// For how many checks the edge has agreed.
    slow_link_checks: u32,
    pub is_avoided: bool,
    /// It has just come to be avoided, and still has its clients.
    pub must_be_left: bool,
    /// The sequence number and the time of each check's packet, until that is confirmed.
    timed: VecDeque<(u64, Moment)>,
    times_next_packet: bool,
    round_trip: Duration,
    waits: Delays,
    /// An endless delay for each check at which it was stranded.
    strandings: Delays,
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

    /// How long the edge typically waits for it.
    pub fn wait(&self) -> Duration {
        self.waits.typical()
    }

    fn sample(&mut self, now: Moment, last_check: Moment) {
        self.times_next_packet = true;
        // A packet of the last check is not overdue. If this check is late, the edge itself has been held up.
        let overdue = self.timed.front().filter(|(_, sent)| *sent < last_check);
        let waited = overdue.map_or(Duration::ZERO, |(_, sent)| now - *sent).max(self.round_trip);
        // An idle gateway confirms a packet only at its own next check, which may be nearly a period later every time.
        self.waits.record(waited.saturating_sub(CHECK_EVERY));
        self.strandings.record(if self.reach == Reach::Stranded { Duration::MAX } else { Duration::ZERO });
    }
}

/// What an edge has seen of the best of a process's threads.
struct Process {
    wait: Duration,
    stranding: Duration,
    slow_link_checks: u32,
}

impl Gateways {
    /// Call it at every check, with the share of its time for which the edge has lately been at work.
    pub fn judge(&mut self, now: Moment, busy_percent: u8) {
        let processes = self.sample(now);
        // When most nodes stop, gateways find that out one after another. No move helps then, and each delays refusals (C8).
        if self.are_all_stranded() {
            for Gateway { standing, .. } in self.all.values_mut() {
                (standing.strandings, standing.must_be_left) = Default::default();
            }
            return;
        }
        let usual_wait = Norm::of(processes.values().map(|it| it.wait));
        let usual_stranding = Norm::of(processes.values().map(|it| it.stranding));
        // An edge with many slow links is itself at fault, and would make standbys mirror much of the world.
        let slow_links = processes.iter().filter(|(_, it)| it.slow_link_checks >= SLOW_LINK_CHECKS);
        let slowest_link = slow_links.max_by_key(|(_, it)| it.slow_link_checks).map(|(id, _)| *id);
        let fails = |id: GatewayId| {
            slowest_link == Some(id.process())
                || Bug::MoveClientsOffSlowGateways.is_planted()
                    && processes.get(&id.process()).is_some_and(|it| usual_wait.is_exceeded_by(it.wait))
                || processes.get(&id.process()).is_some_and(|it| usual_stranding.is_exceeded_by(it.stranding))
        };
        for (id, Gateway { standing, .. }) in &mut self.all {
            // A busy edge reads the fullest link last.
            let is_link_slow = standing.has_slow_link
                && busy_percent < REBALANCE_BUSY_PERCENT
                && processes.get(&id.process()).is_some_and(|it| usual_wait.is_exceeded_by(it.wait));
            standing.slow_link_checks =
                if is_link_slow { standing.slow_link_checks.saturating_add(1) } else { 0 };
            if fails(*id) {
                standing.backoff.note_failure(now);
            }
        }
        // If every other gateway has failed since, one that has recovered need not wait out its backoff.
        let has_choice = self.all.values().any(|it| it.is_usable() && !it.standing.backoff.is_waiting(now));
        for (id, Gateway { standing, clients, .. }) in &mut self.all {
            let is_avoided = fails(*id) || has_choice && standing.backoff.is_waiting(now);
            standing.must_be_left = is_avoided && !standing.is_avoided && *clients > 0;
            standing.is_avoided = is_avoided;
            if standing.must_be_left {
                rare!("edge: clients are moved off a gateway that is stranded or has a slow link");
            }
        }
    }

    fn sample(&mut self, now: Moment) -> BTreeMap<GatewayId, Process> {
        let last_check = std::mem::replace(&mut self.judged_at, now);
        let mut processes = BTreeMap::<_, Process>::new();
        for (id, Gateway { standing, .. }) in self.all.iter_mut().filter(|(_, it)| it.is_usable()) {
            standing.sample(now, last_check);
            let (wait, stranding) = (standing.wait(), standing.strandings.typical());
            let slow_link_checks = standing.slow_link_checks;
            let best = processes.entry(id.process()).or_insert(Process { wait, stranding, slow_link_checks });
            (best.wait, best.stranding) = (best.wait.min(wait), best.stranding.min(stranding));
            best.slow_link_checks = best.slow_link_checks.min(slow_link_checks);
        }
        processes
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
