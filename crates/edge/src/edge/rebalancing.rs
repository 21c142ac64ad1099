//! Moves clients from a busy edge to one that has room, such as an edge that has come back after a failure, and from an edge
//! that stays too slow for its frames to any that are not.
//!
//! Every edge reports its load to the same gateway once a second, and a busy one is told the others' loads. It redirects
//! some of its clients to the emptiest process. Clients take their credentials along, and another edge may have been
//! taken over, so the URL must be one that this edge's operator has listed.
//!
//! The edge cannot know that the URL leads its clients to that process. So it begins with a few, doubles their number
//! while they are seen to arrive, and backs off when they are not.

use super::Edge;
use crate::limits::{
    LATENESS_CHECKS, NEWCOMER_FOR, REBALANCE_ARRIVAL_MAX, REBALANCE_BACKOFF, REBALANCE_CLIENTS,
    REBALANCE_GAP_MIN, REBALANCE_LATE_ONE_IN, REBALANCE_PROMPT_PERCENT,
};
use crate::link::{EdgeLoad, Up};
use std::collections::BTreeMap;
use zonedb_model::{EdgeId, FastMap, Moment};
use zonedb_protocol::ServerMessage;

/// Decides how many clients to move, and where.
#[derive(Default)]
pub(super) struct Rebalancer {
    own_url: String,
    allowed_urls: Vec<String>,
    last: Option<Batch>,
    /// The share of the recent checks at which the edge was too slow for its frames.
    lateness: f32,
    /// The processes at which clients have failed to arrive: how often, and when to try each again.
    unreached: FastMap<EdgeId, (u32, Moment)>,
}

#[derive(Clone, Debug)]
struct Batch {
    to: EdgeId,
    url: String,
    clients: u32,
    /// How many clients that process had before.
    before: u32,
    sent: Moment,
}

impl Rebalancer {
    pub fn note_check(&mut self, is_late: bool) {
        self.lateness += (f32::from(is_late) - self.lateness) / LATENESS_CHECKS;
    }

    fn late_percent(&self) -> u8 {
        (self.lateness * 100.0) as u8
    }

    fn plan(&mut self, now: Moment, me: EdgeId, own: &EdgeLoad, all: &[(EdgeId, EdgeLoad)]) -> Option<Batch> {
        let mut processes = BTreeMap::<_, Vec<_>>::new();
        all.iter().for_each(|(id, load)| processes.entry(id.process()).or_default().push(load));
        let total =
            |threads: &[&EdgeLoad]| threads.iter().fold(0, |sum: u32, it| sum.saturating_add(it.clients));
        let mut last = self.last.take().filter(|last| last.clients > 0);
        let is_missed = |last: &mut Batch| {
            processes
                .get(&last.to)
                .is_some_and(|it| total(it).saturating_sub(last.before) < last.clients.div_ceil(2))
        };
        if let Some(missed) = last.take_if(is_missed) {
            if now - missed.sent < REBALANCE_ARRIVAL_MAX {
                self.last = Some(missed);
                return None;
            }
            let (times, until) = self.unreached.entry(missed.to).or_default();
            (*times, *until) = (*times + 1, now + REBALANCE_BACKOFF * (1 << (*times).min(8)));
        }
        self.unreached.retain(|id, (_, until)| processes.contains_key(id) || now < *until);
        let is_open =
            |id: &EdgeId| *id != me.process() && self.unreached.get(id).is_none_or(|it| it.1 <= now);
        let mut others: Vec<_> = processes
            .iter()
            .filter(|(id, threads)| {
                is_open(id)
                    && self.allowed_urls.contains(&threads[0].url)
                    && threads.iter().all(|it| it.late_percent <= REBALANCE_PROMPT_PERCENT)
            })
            .map(|(id, threads)| (total(threads) / threads.len() as u32, *id))
            .collect();
        others.sort_unstable();
        // It must have a quarter less of both clients and work, so that edges never pass clients back and forth.
        let is_well_below = |theirs: u32, ours: u32| theirs < ours - ours / 4;
        let emptiest = others
            .iter()
            .find(|(_, id)| {
                processes[id].iter().all(|it| is_well_below(it.busy_percent.into(), own.busy_percent.into()))
            })
            .filter(|(each, _)| is_well_below(*each, own.clients) && own.clients - each >= REBALANCE_GAP_MIN);
        let (to, most) = match emptiest {
            Some(&(each, to)) => {
                last.take_if(|last| last.to != to);
                // Every other thread may be sending clients there too.
                (to, (own.clients - each) / (all.len() / processes[&to].len()) as u32)
            }
            None if own.is_late() => {
                // A balancer that counts connections would send the clients straight back.
                others.retain(|(_, id)| processes[id][0].url != own.url);
                // Late threads pick differently among the emptier half, so that they do not all fill one edge.
                let turn = me.process().0 + me.thread_index() as u64 + now.0 / 1_000_000;
                let place = turn.checked_rem(others.len().div_ceil(2) as u64)?;
                (others[place as usize].1, own.clients / REBALANCE_LATE_ONE_IN)
            }
            None => return None,
        };
        let doubled = last.map_or(0, |last| 2 * last.clients);
        let clients = doubled.min(most).clamp(*REBALANCE_CLIENTS.start(), *REBALANCE_CLIENTS.end());
        Some(Batch {
            to,
            url: processes[&to][0].url.clone(),
            clients,
            before: total(&processes[&to]),
            sent: now,
        })
    }
}

impl Edge {
    /// Sets the URL under which this edge reports its load, and the URLs to which it may send clients.
    pub fn set_urls(&mut self, own: String, allowed: Vec<String>) {
        self.gateways.own_url.clone_from(&own);
        (self.rebalancer.own_url, self.rebalancer.allowed_urls) = (own, allowed);
    }

    /// Tells the gateways what its process has, for operators. Call it every few seconds.
    pub fn report_memory(&mut self, memory: zonedb_format::memory::Memory) {
        self.gateways.report_memory(memory);
    }

    pub(super) fn load(&self) -> EdgeLoad {
        let (clients, busy_percent) = (self.sessions.len() as u32, (self.busy * 100.0) as u8);
        let late_percent = self.rebalancer.late_percent();
        EdgeLoad { clients, busy_percent, late_percent, url: self.rebalancer.own_url.clone() }
    }

    /// A gateway's own edge takes no part, because regions decide where its clients belong.
    pub(super) fn report_load(&mut self) {
        let first = self.gateways.usable().next().filter(|_| self.config.home.is_none() && self.is_ready());
        let report = Up::EdgeLoad(self.load());
        if let Some(gateway) = first.and_then(|id| self.gateways.get(id)) {
            gateway.channel.sender.send_control(&report);
        }
    }

    pub(super) fn rebalance(&mut self, loads: &[(EdgeId, EdgeLoad)]) {
        let plan = self.rebalancer.plan(self.now, self.config.id, &self.load(), loads);
        let Some(batch) = plan.filter(|_| self.is_ready() && !self.is_storm) else { return };
        let mut clients = 0;
        for slot in self.sessions.slots() {
            if clients == batch.clients {
                break;
            }
            let may_move = self.sessions.get(slot).is_some_and(|it| {
                let is_idle = it.unanswered_bytes() == 0 && it.has_all_results() && !it.is_blocked;
                is_idle
                    && !self.logins.would_queue(it)
                    && it.asked_to_leave.is_none()
                    && it.connected_for(self.now) >= NEWCOMER_FOR
            });
            if !may_move {
                continue;
            }
            clients += 1;
            // After this request a redirect is part of a move, of which the client's application is not told.
            self.ask_to_leave(slot, "this edge is busy, and another has room");
            self.close(slot, ServerMessage::Redirect { url: batch.url.clone() });
        }
        self.metrics.redirects += u64::from(clients);
        self.rebalancer.last = Some(Batch { clients, ..batch });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs edges that are full at 5,000 clients. Returns how many clients they asked to move.
    fn run(edges: &mut [u32], seconds: u64, do_clients_arrive: bool) -> u32 {
        let id = |index: usize| EdgeId::from_random((index as u64 + 1) << 32);
        let mut rebalancers: Vec<_> = edges
            .iter()
            .map(|_| Rebalancer { allowed_urls: vec!["wss://balancer".into()], ..Rebalancer::default() })
            .collect();
        let mut asked = 0;
        for now in (0..seconds).map(|second| Moment(second * 1_000_000)) {
            let load = |clients| EdgeLoad {
                clients,
                busy_percent: (clients / 50) as u8,
                late_percent: 0,
                url: "wss://balancer".into(),
            };
            let all: Vec<_> = edges.iter().enumerate().map(|(index, it)| (id(index), load(*it))).collect();
            for (from, (me, own)) in all.iter().enumerate().filter(|(_, (_, own))| own.is_busy()) {
                let Some(batch) = rebalancers[from].plan(now, *me, own, &all) else { continue };
                let batch = rebalancers[from].last.insert(batch);
                asked += batch.clients;
                if do_clients_arrive {
                    edges[from] -= batch.clients;
                    edges[all.iter().position(|(id, _)| *id == batch.to).unwrap()] += batch.clients;
                }
            }
        }
        asked
    }

    #[test]
    fn an_empty_edge_is_filled_and_no_client_moves_twice() {
        let mut edges = [4800, 4800, 4800, 4800, 0];
        let asked = run(&mut edges, 20, true);
        assert_eq!(asked, edges[4]);
        assert!(edges.iter().all(|it| (3000..4100).contains(it)), "{edges:?}");
        assert_eq!(run(&mut edges, 600, true), 0);
    }

    #[test]
    fn an_edge_that_clients_cannot_reach_costs_few_moves() {
        assert!((1..=40).contains(&run(&mut [4800, 0], 3600, false)));
    }

    #[test]
    fn a_report_from_before_the_clients_arrived_causes_no_backoff() {
        let (me, other) = (EdgeId::from_random(1 << 32), EdgeId::from_random(2 << 32));
        let load = |clients| EdgeLoad {
            clients,
            busy_percent: (clients / 50) as u8,
            late_percent: 0,
            url: String::new(),
        };
        let mut rebalancer = Rebalancer { allowed_urls: vec![String::new()], ..Rebalancer::default() };
        let batches = [(0, 0), (1, 0), (2, 4)].map(|(second, arrived)| {
            let all = [(me, load(4800)), (other, load(arrived))];
            let batch = rebalancer.plan(Moment(second * 1_000_000), me, &all[0].1, &all)?;
            Some(rebalancer.last.insert(batch).clients)
        });
        assert_eq!(batches, [Some(4), None, Some(8)]);
    }

    /// Runs edges that begin with 3,300 clients, always seem busy, and are late with more than their `capacities`.
    /// Returns how many clients each has in the end, and how many were moved.
    fn run_slow(capacities: &[u32], url: fn(usize) -> String, seconds: u64) -> (Vec<u32>, u32) {
        let (mut edges, mut moved) = (vec![3300; capacities.len()], 0);
        let allowed_urls = Vec::from_iter((0..edges.len()).map(url));
        let new = |_| Rebalancer { allowed_urls: allowed_urls.clone(), ..Rebalancer::default() };
        let mut rebalancers = Vec::from_iter(capacities.iter().map(new));
        for now in (0..seconds).map(|second| Moment(second * 1_000_000)) {
            let report = |(index, rebalancer): (usize, &mut Rebalancer)| {
                let clients = edges[index];
                (0..20).for_each(|_| rebalancer.note_check(clients > capacities[index]));
                let late_percent = rebalancer.late_percent();
                (EdgeId(index as u64), EdgeLoad { clients, busy_percent: 95, late_percent, url: url(index) })
            };
            let all = Vec::from_iter(rebalancers.iter_mut().enumerate().map(report));
            for (from, (me, own)) in all.iter().enumerate() {
                let Some(batch) = rebalancers[from].plan(now, *me, own, &all) else { continue };
                edges[from] -= batch.clients;
                edges[batch.to.0 as usize] += batch.clients;
                moved += batch.clients;
                rebalancers[from].last = Some(batch);
            }
        }
        (edges, moved)
    }

    fn own_url(index: usize) -> String {
        format!("wss://edge{index}")
    }

    /// The bug edges-3000.
    #[test]
    fn an_edge_on_a_slow_host_gives_up_clients() {
        let capacities = [[1800; 3].as_slice(), &[3700; 37]].concat();
        let (edges, moved) = run_slow(&capacities, own_url, 25);
        assert!(edges[..3].iter().all(|it| (1400..=1800).contains(it)), "{edges:?}");
        assert!(edges[3..].iter().all(|it| (3300..=3700).contains(it)), "{edges:?}");
        assert_eq!(moved, edges[..3].iter().map(|it| 3300 - it).sum::<u32>(), "no client moves twice");
        assert_eq!(run_slow(&capacities, own_url, 600).1, moved, "the moves end");
    }

    #[test]
    fn late_edges_stop_moving_clients_once_the_others_are_full() {
        assert_eq!(run_slow(&[3000; 4], own_url, 600).1, 0);
        let (edges, moved) = run_slow(&[1000, 3600, 3600], own_url, 60);
        assert!(edges[1..].iter().all(|it| (3600..3900).contains(it)), "{edges:?}");
        assert_eq!(run_slow(&[1000, 3600, 3600], own_url, 600).1, moved);
    }

    #[test]
    fn a_late_edge_sends_nobody_to_the_balancer_that_is_in_front_of_itself() {
        assert_eq!(run_slow(&[1800, 9000], |_| "wss://balancer".into(), 60).1, 0);
    }

    #[test]
    fn an_edge_with_time_to_spare_keeps_its_clients() {
        assert_eq!(run(&mut [3000, 0], 600, true), 0);
    }
}
