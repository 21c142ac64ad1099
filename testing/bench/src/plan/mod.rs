//! All that follows from a workload and its seed. Every process works it out for itself, and gets the same.

mod draw;
mod rows;
mod share;

pub use draw::{Purpose, Ranks, stream};
pub use share::{Division, Member, Part, Share};

use crate::workload::{Area, Cast, EventKind, Expect, Source, Target, Workload, seconds};
use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use std::ops::Range;
use std::time::Duration;
use zonedb_model::{Grid, Key, Moment, Point, Rect};

/// How long streams get to converge after the calls stop.
pub const CONVERGENCE: Duration = Duration::from_secs(5);

pub struct Plan {
    pub source: Source,
    pub workload: Workload,
    pub grid: Grid,
    /// The first key of each group, and then the first that is no bot's.
    first_keys: Vec<u64>,
}

impl Plan {
    pub fn new(source: Source) -> Result<Self> {
        let workload = source.parse()?;
        let [columns, rows] = workload.world.grid;
        let grid = Grid { columns, rows, zone_mm: (workload.world.zone_size * 1000.0).round() as i32 };
        let mut first_keys = vec![1];
        for group in &workload.groups {
            first_keys.push(first_keys[first_keys.len() - 1] + u64::from(group.count));
        }
        Ok(Self { source, workload, grid, first_keys })
    }

    pub fn duration(&self) -> Duration {
        seconds(self.workload.duration)
    }

    pub fn bot_count(&self) -> u64 {
        self.first_keys[self.workload.groups.len()] - 1
    }

    pub fn keys(&self, group: usize) -> Range<u64> {
        self.first_keys[group]..self.first_keys[group + 1]
    }

    pub fn group(&self, name: &str) -> usize {
        self.workload.group_named(name).expect("the names of groups are validated")
    }

    pub fn random(&self, purpose: Purpose, index: u64) -> SmallRng {
        stream(self.workload.seed, purpose, index)
    }

    /// At least a millimetre each way.
    pub fn rect(&self, area: Area) -> Rect {
        let [x0, y0, x1, y1] = area.map(|edge| (edge * f64::from(self.grid.zone_mm)).round() as i32);
        let min = self.grid.world().nearest(Point { x: x0, y: y0 });
        Rect { min, max: Point { x: x1.max(min.x + 1), y: y1.max(min.y + 1) } }
    }

    /// Where a bot starts, and the stream that the rest of its rows are drawn from.
    pub fn placement(&self, group: usize, key: Key, ranks: &mut Ranks) -> (Point, SmallRng) {
        let (group, mut rng) = (&self.workload.groups[group], self.random(Purpose::Player, key.0));
        (ranks.point(self.grid, self.rect(group.area), group.skew, &mut rng), rng)
    }

    /// The bots that one firing of an event takes, each with how long after the firing it starts.
    pub fn cast(&self, event: usize, round: usize, cast: &Cast) -> Vec<(Key, Duration)> {
        let keys = self.keys(self.group(&cast.group));
        let count = ((keys.end - keys.start) as f64 * cast.fraction).round() as usize;
        let mut rng = self.random(Purpose::Event, (event as u64) << 32 | round as u64);
        let keys = draw_keys(keys, count, &mut rng);
        keys.into_iter().map(|key| (key, seconds(rng.random::<f64>() * cast.spread))).collect()
    }

    /// Every firing of a machine event, in the workload's order, with when it is due and how long it lasts.
    pub fn machine_firings(&self) -> impl Iterator<Item = (&Target, (Duration, Option<Duration>))> {
        let targets = self.workload.events.iter().filter_map(|event| match &event.kind {
            EventKind::Machines(target) => Some((event, target)),
            EventKind::Bots(_) => None,
        });
        targets.flat_map(|(event, target)| {
            event
                .times(self.workload.duration)
                .map(move |at| (target, (seconds(at), event.lasts.map(seconds))))
        })
    }

    /// When the samples that an expectation selects must have started.
    pub fn window(&self, expect: &Expect, zero: Moment) -> Range<Moment> {
        let [from, to] = expect.window.unwrap_or([self.workload.warmup, self.workload.duration]);
        let moment = |at: f64| Moment(zero.0.saturating_add_signed((at * 1e6).round() as i64));
        moment(from)..moment(to)
    }
}

/// That many distinct keys, in random order.
fn draw_keys(keys: Range<u64>, count: usize, rng: &mut SmallRng) -> Vec<Key> {
    let total = (keys.end - keys.start) as usize;
    let drawn = rand::seq::index::sample(rng, total, count.min(total));
    drawn.into_iter().map(|index| Key(keys.start + index as u64)).collect()
}
