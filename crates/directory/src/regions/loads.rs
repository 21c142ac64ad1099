//! What each zone would cost its gateways if its frames came once a tick.
//!
//! A client in a town sees more, and so costs more, than one in the country. Gateways count their work in units that do not
//! depend on their machines, so a zone keeps its cost when it moves. The work that is done for a starved crowd says too
//! little, so it is scaled by the crowd's lateness. See `journal/demand.md`.

use super::capacities::Capacities;
use std::time::Duration;
use zonedb_format::map::{Crowd, GatewayReport, Map};
use zonedb_model::{Moment, ShardId};

/// The least and the most that a client counts for. Part of its cost is never counted, and no player can inflate its zone far.
const CHEAPEST: f64 = 0.3;
const DEAREST: f64 = 8.0;
/// A zone is taken to have this many ordinary clients besides its own, so that one snapshot does not make it dear.
const PRIOR_CLIENTS: f64 = 25.0;
/// Costs are averaged over about this long, in which a wave of resumes hardly shows.
const AVERAGED_OVER: Duration = Duration::from_secs(8);
/// While a thread is behind, they are averaged over this long.
const HURRIED_OVER: Duration = Duration::from_secs(2);
/// A crowd is moving if the zones that have grown by this part, and by more than chance explains, have gained this part of
/// a thread's clients from the others.
const MOVING_PART: f64 = 0.15;
const MOVING_CLIENTS: f64 = 100.0;
/// Threads with less counted work than this in a second say more about logins than about play.
const TELLING_WORK: Duration = Duration::from_millis(10);
/// Demand is the work times this power of the round. Longer rounds save only part of it, since each frame has more changes.
const ELASTICITY: f64 = 0.35;
/// Beyond this many ticks, a round's length is mostly the backlog of the rounds before it.
const LONGEST_ROUND: f64 = 30.0;

/// By zone, in clients of the mean cost.
pub struct Loads {
    /// That of all its clients, which their gateways share.
    pub clients: Vec<f64>,
    /// That of its mirror, which every gateway bears that serves in the zone or beside it.
    pub mirrors: Vec<f64>,
}

#[derive(Default)]
pub struct ZoneCosts {
    /// The moving averages, by zone.
    averages: Vec<Sample>,
    sampled_at: Moment,
    /// By zone: its clients, always averaged over [`AVERAGED_OVER`].
    settled: Vec<f64>,
    /// Whether the last samples showed a crowd that is leaving some zones for others.
    pub has_moving_crowd: bool,
}

/// The clients that stand in one zone and the threads that serve them, with the seconds of work that each takes in a second.
#[derive(Clone, Copy, Default)]
struct Sample {
    clients: f64,
    demand: f64,
    mirrors: f64,
    mirror_work: f64,
}

/// The work that a crowd's clients would take in a second if their rounds took just the longest tick.
pub fn demand(crowd: &Crowd) -> f64 {
    let ticks = (f64::from(crowd.round_percent.max(1)) / 100.0).min(LONGEST_ROUND);
    crowd.work.saturating_sub(crowd.mirror_work).as_secs_f64() * ticks.powf(ELASTICITY)
}

impl ZoneCosts {
    /// The clients of the gateways that are `gone` are on their way to the others. The lateness of one that copes is ignored.
    pub fn loads(
        &mut self,
        now: Moment,
        map: &Map,
        serving: &[&GatewayReport],
        gone: &[&GatewayReport],
        capacities: &Capacities,
    ) -> Loads {
        let present = samples(map, serving, capacities, |_, _| true);
        let coming = samples(map, gone, capacities, |report, zone| map.serves(report.id, zone));
        self.has_moving_crowd = self.take_influx(now, &present) * serving.len() as f64 > MOVING_PART;
        self.average(now, &present, if capacities.is_any_behind() { HURRIED_OVER } else { AVERAGED_OVER });
        let clients = present.iter().zip(coming).map(|(present, coming)| present.clients.max(coming.clients));
        let sum = |of: fn(&Sample) -> f64| self.averages.iter().map(of).sum::<f64>();
        let (all_clients, all_demand) = (sum(|it| it.clients), sum(|it| it.demand));
        let usual = all_demand / all_clients;
        if all_clients == 0.0
            || usual * clients.clone().sum::<f64>() < serving.len() as f64 * TELLING_WORK.as_secs_f64()
        {
            return Loads { clients: clients.collect(), mirrors: vec![0.0; present.len()] };
        }
        let load = |(clients, average): (f64, &Sample)| {
            let cost = if average.clients > 0.0 { average.demand / average.clients / usual } else { 1.0 };
            clients * ((cost * clients + PRIOR_CLIENTS) / (clients + PRIOR_CLIENTS)).clamp(CHEAPEST, DEAREST)
        };
        let mirror = |average: &Sample| average.mirror_work / average.mirrors.max(f64::MIN_POSITIVE) / usual;
        Loads {
            clients: clients.zip(&self.averages).map(load).collect(),
            mirrors: self.averages.iter().map(mirror).collect(),
        }
    }

    /// The part of all clients that have lately gone to zones which are filling. Logins do not count.
    fn take_influx(&mut self, now: Moment, samples: &[Sample]) -> f64 {
        if self.settled.len() != samples.len() {
            self.settled = samples.iter().map(|it| it.clients).collect();
        }
        let renewed = (now - self.sampled_at).min(Duration::from_secs(1)).div_duration_f64(AVERAGED_OVER);
        let (mut influx, mut growth, mut all) = (0.0, 0.0, 1.0);
        for (sample, settled) in samples.iter().zip(&mut self.settled) {
            let gain = sample.clients - *settled;
            influx += if gain > MOVING_CLIENTS.max(MOVING_PART * *settled) { gain } else { 0.0 };
            (growth, all, *settled) = (growth + gain, all + sample.clients, *settled + gain * renewed);
        }
        (influx - growth.max(0.0)) / all
    }

    fn average(&mut self, now: Moment, samples: &[Sample], over: Duration) {
        self.averages.resize(samples.len(), Sample::default());
        let passed = (now - std::mem::replace(&mut self.sampled_at, now)).min(Duration::from_secs(1));
        let follow =
            |average: &mut f64, new: f64| *average += (new - *average) * passed.div_duration_f64(over);
        for (sample, average) in samples.iter().zip(&mut self.averages) {
            follow(&mut average.clients, sample.clients);
            follow(&mut average.demand, sample.demand);
            follow(&mut average.mirrors, sample.mirrors);
            follow(&mut average.mirror_work, sample.mirror_work);
        }
    }
}

fn samples(
    map: &Map,
    reports: &[&GatewayReport],
    capacities: &Capacities,
    counts: impl Fn(&GatewayReport, ShardId) -> bool,
) -> Vec<Sample> {
    let mut samples = vec![Sample::default(); map.world.grid.zone_count()];
    for report in reports {
        // A stall or a wave of resumes makes a few rounds long, and says nothing of the zones.
        let longest_round = if capacities.copes(report.id) { 100 } else { u16::MAX };
        for crowd in report.crowds.iter().filter(|crowd| crowd.clients > 0 && counts(report, crowd.zone)) {
            if let Some(sample) = samples.get_mut(usize::from(crowd.zone.0)) {
                sample.clients += f64::from(crowd.clients);
                sample.demand +=
                    demand(&Crowd { round_percent: crowd.round_percent.min(longest_round), ..*crowd });
                sample.mirrors += 1.0;
                sample.mirror_work += crowd.mirror_work.as_secs_f64();
            }
        }
    }
    samples
}
