//! What each zone's clients count for.
//!
//! A client in a town sees more, and so costs more, than one in the country. Gateways count their work in units that do not
//! depend on their machines, so a zone keeps its cost when it moves.

use std::time::Duration;
use zonedb_format::map::{GatewayReport, Map};
use zonedb_model::Moment;

/// The least and the most that a client counts for. Part of its cost is never counted, and no player can inflate its zone far.
const CHEAPEST: f64 = 0.6;
const DEAREST: f64 = 3.0;
/// A zone is taken to have this many ordinary clients besides its own, so that one snapshot does not make it dear.
const PRIOR_CLIENTS: f64 = 25.0;
/// Costs are averaged over about this long, in which a wave of resumes hardly shows.
const AVERAGED_OVER: Duration = Duration::from_secs(15);
/// The cost that plans go by follows the average only once they differ by this ratio.
const STEP: f64 = 1.1;
/// Threads with less counted work than this in a second say more about logins than about play.
const TELLING_WORK: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct ZoneCosts {
    /// By zone, as multiples of the mean client's cost: the moving average, and the cost that plans go by.
    costs: Vec<(f64, f64)>,
    sampled_at: Moment,
}

/// The clients that stand in one zone, and the seconds of work that they take in a second.
#[derive(Clone, Copy, Default)]
struct Sample {
    clients: f64,
    work: f64,
}

impl ZoneCosts {
    /// Returns each zone's load, in clients of the mean cost. The clients of the gateways that are `gone` are on their way
    /// to the others.
    pub fn loads(
        &mut self,
        now: Moment,
        map: &Map,
        serving: &[&GatewayReport],
        gone: &[&GatewayReport],
    ) -> Vec<f64> {
        let present = samples(map, serving, |_, _| true);
        let coming = samples(map, gone, |report, zone| map.serves(report.id, zone));
        self.average(now, &present, serving.len());
        let clients = present.iter().zip(coming).map(|(present, coming)| present.clients.max(coming.clients));
        let loads: Vec<_> =
            clients.clone().zip(&self.costs).map(|(clients, (_, cost))| clients * cost).collect();
        let scale = clients.sum::<f64>() / loads.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        loads.into_iter().map(|load| load * scale).collect()
    }

    fn average(&mut self, now: Moment, samples: &[Sample], threads: usize) {
        self.costs.resize(samples.len(), (1.0, 1.0));
        let passed = (now - std::mem::replace(&mut self.sampled_at, now)).min(Duration::from_secs(1));
        let (clients, work) =
            samples.iter().fold((0.0, 0.0), |sum, it| (sum.0 + it.clients, sum.1 + it.work));
        if clients == 0.0 || work < threads as f64 * TELLING_WORK.as_secs_f64() {
            return;
        }
        for (sample, (average, cost)) in samples.iter().zip(&mut self.costs) {
            let ratio = (sample.work * clients / work + PRIOR_CLIENTS) / (sample.clients + PRIOR_CLIENTS);
            *average += (ratio.clamp(CHEAPEST, DEAREST) - *average) * passed.div_duration_f64(AVERAGED_OVER);
            if !(1.0 / STEP..=STEP).contains(&(*average / *cost)) {
                *cost = *average;
            }
        }
    }
}

fn samples(
    map: &Map,
    reports: &[&GatewayReport],
    counts: impl Fn(&GatewayReport, zonedb_model::ShardId) -> bool,
) -> Vec<Sample> {
    let mut samples = vec![Sample::default(); map.world.grid.zone_count()];
    for report in reports {
        for crowd in report.crowds.iter().filter(|crowd| counts(report, crowd.zone)) {
            if let Some(sample) = samples.get_mut(usize::from(crowd.zone.0)) {
                sample.clients += f64::from(crowd.clients);
                sample.work += crowd.work.as_secs_f64();
            }
        }
    }
    samples
}
