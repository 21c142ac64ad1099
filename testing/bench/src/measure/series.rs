//! Which samples go into which figure.

use crate::bots::diary::{CallEntry, Diary};
use crate::cluster::{Injury, Region};
use crate::latencies::Latencies;
use crate::plan::Plan;
use crate::workload::{CallClass, Expect, Metric};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;
use zonedb_model::{FastSet, Moment, ShardId};

/// A class has too few samples in one second for a p99.
pub const SLICE: Duration = Duration::from_secs(5);

/// What is known of one series, in a form that adds up over bots and parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Figure {
    pub latencies: Latencies,
    /// For the classes of `view_ms`: the same again, by the `SLICE` in which a call was scheduled.
    pub slices: Vec<Latencies>,
    /// A total, and what it is divided by if it is a fraction or a mean.
    pub sum: f64,
    pub over: f64,
}

impl Figure {
    pub fn slice(&mut self, index: usize) -> &mut Latencies {
        if self.slices.len() <= index {
            self.slices.resize_with(index + 1, Latencies::coarse);
        }
        &mut self.slices[index]
    }

    pub fn absorb(&mut self, other: &Self) {
        self.latencies.absorb(&other.latencies);
        other.slices.iter().enumerate().for_each(|(index, slice)| self.slice(index).absorb(slice));
        self.sum += other.sum;
        self.over += other.over;
    }
}

/// The workload's expectations, and then what every report shows.
pub fn all_series(plan: &Plan) -> Vec<Expect> {
    let mut series = plan.workload.expects.clone();
    let groups = || plan.workload.groups.iter().map(|group| Some(group.name.clone()));
    for metric in [Metric::ViewMs, Metric::AckMs] {
        series.push(Expect::of(metric));
        series.extend(CallClass::ALL.map(|call| Expect { call: Some(call), ..Expect::of(metric) }));
        series.extend(groups().map(|group| Expect { group, ..Expect::of(metric) }));
    }
    series.extend([Metric::SubscribeMs, Metric::ResumeMs, Metric::Commits, Metric::Failed].map(Expect::of));
    series.extend(CallClass::ALL.map(|call| Expect { call: Some(call), ..Expect::of(Metric::Commits) }));
    series.extend([Metric::Resnapshots, Metric::Reconnects].map(Expect::of));
    series.extend(groups().map(|group| Expect { group, ..Expect::of(Metric::DownKbps) }));
    series
}

/// A series' selectors, made quick to test.
pub struct Selector {
    pub metric: Metric,
    pub window: Range<Moment>,
    group: Option<usize>,
    from: Option<usize>,
    call: Option<CallClass>,
    /// If it is `spared`: what was on the machines that were faulted during the window.
    hurt_gateways: Vec<SocketAddr>,
    hurt_regions: Vec<Region>,
    hurt_shards: FastSet<ShardId>,
}

impl Selector {
    pub fn new(plan: &Plan, expect: &Expect, zero: Moment, injuries: &[Injury]) -> Self {
        let window = plan.window(expect, zero);
        let hurt = || {
            injuries
                .iter()
                .filter(|injury| expect.spared && injury.from < window.end && window.start < injury.until)
        };
        Self {
            metric: expect.metric,
            group: expect.group.as_ref().map(|name| plan.group(name)),
            from: expect.from.as_ref().map(|name| plan.group(name)),
            call: expect.call,
            hurt_gateways: hurt().filter_map(|injury| injury.gateway).collect(),
            hurt_regions: hurt().filter_map(|injury| injury.region.clone()).collect(),
            hurt_shards: hurt().flat_map(Injury::shards).collect(),
            window,
        }
    }

    pub fn omits_any(&self) -> bool {
        !self.hurt_gateways.is_empty() || !self.hurt_regions.is_empty() || !self.hurt_shards.is_empty()
    }

    pub fn takes_observer(&self, group: usize) -> bool {
        self.group.is_none_or(|wanted| wanted == group)
    }

    pub fn takes_caller(&self, group: usize) -> bool {
        self.from.is_none_or(|wanted| wanted == group)
    }

    /// For all metrics but `view_ms`, where one bot is both.
    pub fn takes_bot(&self, group: usize) -> bool {
        self.takes_observer(group) && self.takes_caller(group)
    }

    /// `touched` are the shards in which the call and what it sent made transactions.
    pub fn takes_call(&self, caller: &Diary, call: &CallEntry, touched: &[ShardId]) -> bool {
        let is_of = |class| class == call.class || (class == CallClass::Crossing && call.is_crossing());
        let shards = touched.iter().copied().chain([call.shard]).chain(call.to);
        self.window.contains(&call.scheduled)
            && self.call.is_none_or(is_of)
            && self.spares_shards(shards)
            && self.spares_gateways(caller, call.scheduled, call.answered.unwrap_or(call.scheduled))
    }

    /// For a sample that is about a bot's stream, and lasted from `start` until `end`.
    pub fn takes_span(&self, bot: &Diary, start: Moment, end: Moment) -> bool {
        self.window.contains(&start)
            && self.spares_gateways(bot, start, end)
            && self.spares_shards(bot.shards_between(start, end))
    }

    pub fn spares_shards(&self, mut shards: impl Iterator<Item = ShardId>) -> bool {
        self.hurt_shards.is_empty() || !shards.any(|shard| self.hurt_shards.contains(&shard))
    }

    /// A bot behind an edge cannot see its gateway, so it is taken to have the one that the map gave it.
    pub fn spares_gateways(&self, bot: &Diary, from: Moment, until: Moment) -> bool {
        let by_address = !self.hurt_gateways.is_empty()
            && bot.gateways_between(from, until).any(|gateway| self.hurt_gateways.contains(&gateway));
        let by_region = !self.hurt_regions.is_empty()
            && bot
                .zones_between(from, until)
                .any(|zone| self.hurt_regions.iter().any(|it| it.covers(zone, bot.session)));
        !by_address && !by_region
    }
}
