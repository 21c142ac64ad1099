//! Moves clients from a busy edge to one that has room, such as an edge that has come back after a failure, and from an edge
//! that stays too slow for its frames to any that are not.
//!
//! Every edge reports its load to the same gateway once a second, and a busy one is told the others' loads. It redirects
//! some of its clients to the emptiest process. Clients take their credentials along, and another edge may have been
//! taken over, so the URL must be one that this edge's operator has listed.
//!
//! The edge cannot know that the URL leads its clients to that process. So it begins with a few, doubles their number
//! while they are seen to arrive, and backs off when they are not.
//!
//! A late edge may share its URL with the others, behind a load balancer. It then sends clients to that URL, and goes on
//! only while they are seen to stay away. They do unless the balancer goes by its counts of connections or by addresses.

use super::Edge;
use crate::limits::{
    LATENESS_CHECKS, NEWCOMER_FOR, REBALANCE_ARRIVAL_MAX, REBALANCE_BACKOFF, REBALANCE_CLIENTS,
    REBALANCE_GAP_MIN, REBALANCE_LATE_ONE_IN, REBALANCE_PROMPT_PERCENT, REBALANCE_RETURN_MAX,
    REBALANCE_TRIAL_CLIENTS,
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
    /// The edge's own process stands for whichever others its balancer picks.
    to: EdgeId,
    url: String,
    clients: u32,
    /// How many clients that process had before, and how many all those at the URL had.
    before: (u32, u32),
    sent: Moment,
}

/// The threads' reports, by process.
struct Processes<'a>(BTreeMap<EdgeId, Vec<&'a EdgeLoad>>);

impl Processes<'_> {
    fn at(&self, url: &str) -> impl Iterator<Item = EdgeId> {
        self.0.iter().filter(move |(_, threads)| threads[0].url == url).map(|(id, _)| *id)
    }

    fn clients(&self, id: EdgeId) -> u32 {
        self.0.get(&id).into_iter().flatten().fold(0, |sum, it| sum.saturating_add(it.clients))
    }

    fn count(&self, id: EdgeId, url: &str) -> (u32, u32) {
        (self.clients(id), self.at(url).fold(0, |sum, id| sum.saturating_add(self.clients(id))))
    }
}

impl Batch {
    /// Whether too few of its clients are known to have got where they were meant to.
    fn is_missed(&self, now: Moment, me: EdgeId, processes: &Processes) -> bool {
        let ((clients, all), (clients_before, all_before)) =
            (processes.count(self.to, &self.url), self.before);
        if self.to != me.process() {
            let arrived = clients.saturating_sub(clients_before);
            return processes.0.contains_key(&self.to) && arrived < self.clients.div_ceil(2);
        }
        // Players come and go meanwhile, at every edge. And between two edges, a fair balancer sends half straight back.
        let expected = f64::from(clients_before) * f64::from(all) / f64::from(all_before.max(1));
        now - self.sent < REBALANCE_RETURN_MAX
            || expected - f64::from(clients) < f64::from(self.clients) / 4.0
    }
}

impl Rebalancer {
    pub fn note_check(&mut self, is_late: bool) {
        self.lateness += (f32::from(is_late) - self.lateness) / LATENESS_CHECKS;
    }

    fn late_percent(&self) -> u8 {
        (self.lateness * 100.0) as u8
    }

    fn plan(&mut self, now: Moment, me: EdgeId, own: &EdgeLoad, all: &[(EdgeId, EdgeLoad)]) -> Option<Batch> {
        let mut processes = Processes(BTreeMap::new());
        all.iter().for_each(|(id, load)| processes.0.entry(id.process()).or_default().push(load));
        let mut last = self.last.take().filter(|last| last.clients > 0);
        if let Some(missed) = last.take_if(|last| last.is_missed(now, me, &processes)) {
            if now - missed.sent < REBALANCE_ARRIVAL_MAX {
                self.last = Some(missed);
                return None;
            }
            let (times, until) = self.unreached.entry(missed.to).or_default();
            (*times, *until) = (*times + 1, now + REBALANCE_BACKOFF * (1 << (*times).min(8)));
        }
        self.unreached.retain(|id, (_, until)| processes.0.contains_key(id) || now < *until);
        let is_open = |id: &EdgeId| self.unreached.get(id).is_none_or(|it| it.1 <= now);
        let mut others: Vec<_> = processes
            .0
            .iter()
            .filter(|(id, threads)| {
                **id != me.process()
                    && is_open(id)
                    && self.allowed_urls.contains(&threads[0].url)
                    && threads.iter().all(|it| it.late_percent <= REBALANCE_PROMPT_PERCENT)
            })
            .map(|(id, threads)| (processes.clients(*id) / threads.len() as u32, *id))
            .collect();
        others.sort_unstable();
        // It must have a quarter less of both clients and work, so that edges never pass clients back and forth.
        let is_well_below = |theirs: u32, ours: u32| theirs < ours - ours / 4;
        let emptiest = others
            .iter()
            .find(|(_, id)| {
                processes.0[id]
                    .iter()
                    .all(|it| is_well_below(it.busy_percent.into(), own.busy_percent.into()))
            })
            .filter(|(each, _)| is_well_below(*each, own.clients) && own.clients - each >= REBALANCE_GAP_MIN);
        let (to, most) = match emptiest {
            Some(&(each, to)) => {
                last.take_if(|last| last.to != to);
                // Every other thread may be sending clients there too.
                (to, (own.clients - each) / (all.len() / processes.0[&to].len()) as u32)
            }
            None if own.is_late() => {
                let shares_url = |(_, id): &(u32, EdgeId)| processes.0[id][0].url == own.url;
                let (beside, apart): (Vec<_>, Vec<_>) = others.into_iter().partition(shares_url);
                // Late threads pick differently among the emptier half, so that they do not all fill one edge.
                let turn = me.process().0 + me.thread_index() as u64 + now.0 / 1_000_000;
                // A balancer picks late edges too, which would only pass clients around if they were many.
                let are_most_prompt =
                    3 * beside.len() >= 2 * processes.at(&own.url).count().saturating_sub(1).max(1);
                let to = match turn.checked_rem(apart.len().div_ceil(2) as u64) {
                    Some(place) => apart[place as usize].1,
                    None => Some(me.process()).filter(|id| are_most_prompt && is_open(id))?,
                };
                (to, own.clients / REBALANCE_LATE_ONE_IN)
            }
            None => return None,
        };
        let (url, first) = match to == me.process() {
            true => (own.url.clone(), REBALANCE_TRIAL_CLIENTS),
            false => (processes.0[&to][0].url.clone(), 0),
        };
        if let Some((times, _)) =
            last.as_ref().filter(|it| it.to == me.process()).and_then(|it| self.unreached.get_mut(&it.to))
        {
            *times = times.saturating_sub(1);
        }
        let doubled = last.map_or(first, |last| 2 * last.clients);
        let clients = doubled.min(most).clamp(*REBALANCE_CLIENTS.start(), *REBALANCE_CLIENTS.end());
        Some(Batch { to, clients, before: processes.count(to, &url), url, sent: now })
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
        run_behind(capacities, url, seconds, |_, _| unreachable!("each edge has its own URL"))
    }

    /// The same with a `balancer`, which is given the edges' counts and the number of a move, and picks an edge.
    fn run_behind(
        capacities: &[u32],
        url: fn(usize) -> String,
        seconds: u64,
        balancer: fn(&[u32], u32) -> usize,
    ) -> (Vec<u32>, u32) {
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
                for _ in 0..batch.clients {
                    let to = if batch.to == *me { balancer(&edges, moved) } else { batch.to.0 as usize };
                    (edges[to], moved) = (edges[to] + 1, moved + 1);
                }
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

    fn one_url(_: usize) -> String {
        "wss://balancer".into()
    }

    fn at_random(edges: &[u32], number: u32) -> usize {
        (u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % edges.len()
    }

    /// The bug edges-3000.
    #[test]
    fn an_edge_on_a_slow_host_gives_up_clients_behind_one_balancer() {
        for capacities in [[[1800; 3].as_slice(), &[3700; 37]].concat(), vec![1800, 9000]] {
            let (edges, moved) = run_behind(&capacities, one_url, 70, at_random);
            let is_well = |(clients, most): (&u32, &u32)| (1500..=*most).contains(clients);
            assert!(edges.iter().zip(&capacities).all(is_well), "{edges:?}");
            assert_eq!(run_behind(&capacities, one_url, 600, at_random).1, moved, "the moves end");
        }
    }

    #[test]
    fn a_balancer_that_sends_clients_straight_back_costs_few_moves() {
        let emptiest = |edges: &[u32], _| (0..edges.len()).min_by_key(|index| edges[*index]).unwrap();
        for balancer in [emptiest, |_: &[u32], _| 0] {
            for capacities in [&[1800, 9000][..], &[1800, 9000, 9000]] {
                let moved = [60, 3600].map(|seconds| run_behind(capacities, one_url, seconds, balancer).1);
                assert!(moved[0] <= 48 && (1..=160).contains(&moved[1]), "{moved:?} in a minute and an hour");
            }
        }
    }

    #[test]
    fn late_edges_pass_no_clients_around_behind_a_balancer() {
        for capacities in [[3000; 6], [3000, 3000, 3000, 3000, 9000, 9000]] {
            assert_eq!(run_behind(&capacities, one_url, 600, at_random).1, 0);
        }
        // There is too little room for all that the slow edge would shed.
        let moves = |seconds| run_behind(&[1000, 3500, 3600, 3700, 3800], one_url, seconds, at_random).1;
        assert!(moves(60) > 0 && moves(120) == moves(1200), "{:?}", [60, 120, 1200].map(moves));
    }

    #[test]
    fn an_edge_with_time_to_spare_keeps_its_clients() {
        assert_eq!(run(&mut [3000, 0], 600, true), 0);
    }
}
