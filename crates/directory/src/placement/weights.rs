//! How large a share of the load each node is given.
//!
//! A node spends its spare time on shorter rounds, so its busy time alone says little of what it could carry. A weight
//! therefore falls only while the node *lags*, and rises while it has as much time to spare as the others.
//! See `journal/weighing-nodes.md`.

use crate::capacity::{Capacity, median};
use crate::news::{News, NodeVitals};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_format::operator::NodePace;
use zonedb_health::Norm;
use zonedb_model::{Moment, NodeId, rare};

/// No lag that load explains gives less. A node's followers alone take more than this, so it is left without writers.
pub const LEAST: f64 = 0.1;
/// A node lags if its input waits this much more than twice as long as that of the quickest third.
const LAG_MARGIN: Duration = Duration::from_millis(20);
/// Shares of a loop's time. Below `BUSY` its load explains no lag, and from `FULL` on it may be saturated.
const BUSY: f64 = 0.6;
const FULL: f64 = 0.9;
/// A loop that is so busy has no room left once its input waits this long. It begins to refuse calls soon after.
const QUEUEING: Duration = Duration::from_millis(50);
/// A loop that is less busy than this has time to spare, however idle the others are.
const IDLE: f64 = 0.4;
/// A host that is this much as fast as the usual one counts as equal.
const ALIKE: f64 = 0.75;
/// A node that lags is left at most this part of what it carries.
const KEPT: f64 = 0.7;
/// What a weight gains at a time. It doubles instead if the node is this much less busy than the others.
const RISE: f64 = 0.2;
const MUCH_LESS_BUSY: f64 = 1.5;
/// A shared host is slow in spells. So a weight rises no further than the host's lowest speed of this long.
const WORST_COUNTS_FOR: Duration = Duration::from_secs(20);
/// No smaller change is made.
const STEP_MIN: f64 = 0.05;
/// A node is yielding for this long after its weight has fallen, in which its writers leave. One node in so many may.
const YIELDS_FOR: Duration = Duration::from_secs(3);
const YIELDING_DIVISOR: usize = 10;
/// A copy costs far more than a change of writers, so replicas follow a weight's average over this long.
const LASTING_WINDOW: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Weights {
    nodes: BTreeMap<NodeId, Entry>,
    updated_at: Moment,
}

struct Entry {
    capacity: Capacity,
    lasting: f64,
    lags: bool,
    fell_at: Option<Moment>,
    /// Its host's relative speed in its latest reports, and when each came. Each is lower than those after it.
    ceilings: VecDeque<(f64, Moment)>,
}

/// What the plans of writers and replicas go by.
#[derive(Clone, Copy)]
pub struct Standing {
    /// From 0 to 1.
    pub weight: f64,
    /// Its average over about a minute, and at least `LEAST`.
    pub lasting_weight: f64,
    /// Such a node is given no writers, even while its weight must wait to fall.
    pub lags: bool,
}

impl Standing {
    /// Whether it may be given a busy shard. One that is not has been relieved of writers, and so only seems to have room.
    pub fn is_sound(self) -> bool {
        !self.lags && self.is_whole()
    }

    /// Whether its host counts as equal to the others.
    pub fn is_whole(self) -> bool {
        self.weight > ALIKE
    }
}

impl Default for Standing {
    fn default() -> Self {
        Self { weight: 1.0, lasting_weight: 1.0, lags: false }
    }
}

/// What is usual among the nodes, by their last reports.
struct Usual {
    wait: Norm,
    /// These three are of the nodes that keep up.
    busy: f64,
    has_room: bool,
    speed: Option<f64>,
    /// The load of a node of weight 1, if the load were spread evenly.
    level: f64,
}

impl Usual {
    fn is_lagging(&self, vitals: &NodeVitals) -> bool {
        lags(self.wait, vitals)
    }

    /// The weight for a node that lags with this load.
    fn lowered(&self, vitals: &NodeVitals, load: f64) -> f64 {
        let pace = vitals.pace;
        if vitals.is_slow && pace.busy.as_secs_f64() < FULL {
            // Its peers wait for it although it has time left, so fewer writers would be served no better.
            return 0.0;
        }
        // A zone that would fill any node leaves the weight alone, unless the host is slow.
        self.relative_speed(pace).min(KEPT * load / self.level).max(LEAST)
    }

    /// From 0 to 1, which it is unless the node's host is known to be slow.
    fn relative_speed(&self, pace: NodePace) -> f64 {
        let speed = speed(pace).zip(self.speed).map(|(own, usual)| own / usual);
        speed.filter(|it| *it < ALIKE).unwrap_or(1.0)
    }

    /// The weight for a node that keeps up.
    fn raised(&self, pace: NodePace, weight: f64, ceiling: f64) -> f64 {
        let (busy, usual) = (pace.busy.as_secs_f64(), self.busy.max(IDLE));
        let raised = if busy * MUCH_LESS_BUSY < usual {
            (2.0 * weight).max(0.5)
        } else if busy <= usual {
            weight + RISE
        } else {
            return weight;
        };
        let raised = if raised > ALIKE { 1.0 } else { raised }.min(ceiling);
        if raised >= weight + STEP_MIN { raised } else { weight }
    }
}

fn lags(norm: Norm, vitals: &NodeVitals) -> bool {
    let NodePace { busy, wait, .. } = vitals.pace;
    vitals.is_slow || busy.as_secs_f64() >= BUSY && norm.is_exceeded_beyond(wait, LAG_MARGIN)
}

/// The part of its busy time in which a loop had a processor. The rest went to a host, a quota or other processes.
fn speed(pace: NodePace) -> Option<f64> {
    pace.is_at_work.then(|| pace.processor.div_duration_f64(pace.busy).min(1.0))
}

impl Weights {
    pub fn of(&self, node: NodeId) -> Option<Standing> {
        let entry = self.nodes.get(&node)?;
        Some(Standing { weight: entry.capacity.value(), lasting_weight: entry.lasting, lags: entry.lags })
    }

    /// `loads` has the load that the map gives each node with shards, which must be above 0.
    pub fn update(&mut self, now: Moment, news: &News, loads: &BTreeMap<NodeId, f64>) {
        let passed = (now - std::mem::replace(&mut self.updated_at, now)).min(Duration::from_secs(1));
        let mut heard = Vec::new();
        for (node, vitals) in loads.keys().filter_map(|node| Some((*node, news.vitals(now, *node).last()?))) {
            // Each node repeats the weight that it was last told, so a new writer of the directory forgets none.
            self.nodes.entry(node).or_insert_with(|| Entry::new(now, vitals.weight.part()));
            heard.push((node, vitals));
        }
        for (_, entry) in self.nodes.iter_mut().filter(|(node, _)| news.vitals(now, **node).next().is_some())
        {
            entry.lasting +=
                (entry.capacity.value().max(LEAST) - entry.lasting) * passed.div_duration_f64(LASTING_WINDOW);
        }
        let Some(usual) = self.usual(&heard, loads) else { return };
        let is_yielding = |entry: &&Entry| entry.fell_at.is_some_and(|at| now - at < YIELDS_FOR);
        let yielding = self.nodes.values().filter(is_yielding).count();
        let mut may_yield = loads.len().div_ceil(YIELDING_DIVISOR).saturating_sub(yielding);

        // A node that has been emptied says nothing of what is usual, but must be able to earn its weight back.
        let emptied = self.nodes.keys().filter(|node| !loads.contains_key(node));
        heard.extend(emptied.filter_map(|node| Some((*node, news.vitals(now, *node).last()?))));
        heard.sort_by_key(|(_, vitals)| std::cmp::Reverse(vitals.pace.wait));
        for (node, last) in heard {
            let entry = self.nodes.get_mut(&node).expect("it was just entered");
            let weight = entry.capacity.value();
            // The reports from before the last fall do not show what that has done.
            let since = entry.fell_at.unwrap_or_default();
            let recent = news.vitals(now, node).filter(|it| it.heard > since);
            let lagging = recent.filter(|it| usual.is_lagging(it)).count();
            entry.lags = usual.is_lagging(last);
            let ceiling = entry.lowest_ceiling(now, usual.relative_speed(last.pace));
            if lagging == 0 && !entry.lags {
                entry.capacity.follow(now, usual.raised(last.pace, weight, ceiling), Duration::ZERO);
            } else if entry.lags
                && 2 * lagging > NodeVitals::KEPT
                && usual.has_room
                && may_yield > 0
                && let Some(load) = loads.get(&node)
            {
                let lowered = usual.lowered(last, *load);
                if lowered <= weight - STEP_MIN {
                    rare!("a lagging node's weight falls");
                    entry.capacity.set(now, lowered);
                    (entry.fell_at, may_yield) = (Some(now), may_yield - 1);
                }
            }
        }
    }

    /// `None` if no node keeps up.
    fn usual(&self, heard: &[(NodeId, &NodeVitals)], loads: &BTreeMap<NodeId, f64>) -> Option<Usual> {
        let wait = Norm::of(heard.iter().map(|(_, vitals)| vitals.pace.wait));
        let prompt = || heard.iter().filter(|(_, vitals)| !lags(wait, vitals)).map(|(_, vitals)| vitals.pace);
        let weights = heard.iter().map(|(node, _)| self.nodes[node].capacity.value().max(LEAST));
        let busy = median(prompt().map(|pace| pace.busy.as_secs_f64()))?;
        Some(Usual {
            wait,
            busy,
            has_room: busy < FULL
                || median(prompt().map(|pace| pace.wait.as_secs_f64()))? < QUEUEING.as_secs_f64(),
            speed: median(prompt().filter_map(speed)),
            level: heard.iter().map(|(node, _)| loads[node]).sum::<f64>() / weights.sum::<f64>(),
        })
    }
}

impl Entry {
    fn new(now: Moment, weight: f64) -> Self {
        let (capacity, lasting) = (Capacity::new(now, weight), weight.max(LEAST));
        Self { capacity, lasting, lags: false, fell_at: None, ceilings: VecDeque::new() }
    }

    /// Takes the speed in its last report, and returns the lowest that still counts.
    fn lowest_ceiling(&mut self, now: Moment, last: f64) -> f64 {
        self.ceilings.retain(|(ceiling, at)| *ceiling < last && now - *at < WORST_COUNTS_FOR);
        self.ceilings.push_back((last, now));
        self.ceilings[0].0
    }
}
