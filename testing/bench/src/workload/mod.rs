//! A workload file, as `workloads/FORMAT.md` defines it. Units are seconds, metres and zones, as there.

mod event;
mod expect;
mod validate;

pub use event::{BotChange, Cast, Direction, Event, EventKind, Fault, Role, Setting, Target};
pub use expect::{CallClass, Expect, Metric};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: i64,
    pub duration: f64,
    #[serde(default = "number::<5>")]
    pub warmup: f64,
    pub world: World,
    pub cluster: Cluster,
    #[serde(default)]
    pub rows: Vec<Rows>,
    #[serde(default, rename = "group")]
    pub groups: Vec<Group>,
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
    #[serde(default, rename = "expect")]
    pub expects: Vec<Expect>,
}

/// A workload's text and the options that alter it: all that another process needs to make the same plan.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub text: String,
    pub options: Options,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Options {
    /// Use this seed instead of the workload's
    #[arg(long, value_name = "N")]
    pub seed: Option<i64>,
    /// Use this many servers instead of the workload's
    #[arg(long, value_name = "N")]
    pub machines: Option<u32>,
    /// Make this many of the servers gateways
    #[arg(long, value_name = "N")]
    pub gateways: Option<u32>,
    /// Make this many of the gateways' cores edges
    #[arg(long, value_name = "N")]
    pub edges: Option<u32>,
    /// Group the cores of each kind into hosts of this many
    #[arg(long, value_name = "N")]
    pub host_cores: Option<u32>,
    // It makes a run pay for TLS as a public cluster does: a frame's write takes 7.7 to 8.8 µs instead of about 7 µs.
    // It is off because the workload's file decides, and its bounds are set for that choice. Turn it on to size a
    // public cluster. See journal/tls-cost.md.
    /// Use TLS, both for clients and between servers
    #[arg(long)]
    pub tls: bool,
    /// Multiply the counts of bots, rounding up, and the bounds on commits
    #[arg(long, value_name = "F")]
    pub scale: Option<f64>,
    /// Check this many bots in full, if that is more than the usual 200
    #[arg(long, value_name = "N")]
    pub in_full: Option<u32>,
    /// Count it as a broken promise if a well bot waits this long for anything that touches no outage
    #[arg(long, value_name = "SECONDS")]
    pub patience: Option<u32>,
}

impl Source {
    pub fn parse(&self) -> Result<Workload> {
        let mut workload: Workload = toml::from_str(&self.text).context("not a valid workload")?;
        let Options { seed, machines, gateways, edges, host_cores, tls, scale, .. } = self.options;
        workload.seed = seed.unwrap_or(workload.seed);
        workload.cluster.machines = machines.unwrap_or(workload.cluster.machines);
        workload.cluster.gateways = gateways.unwrap_or(workload.cluster.gateways);
        workload.cluster.edges = edges.unwrap_or(workload.cluster.edges);
        workload.cluster.host_cores = host_cores.unwrap_or(workload.cluster.host_cores);
        workload.cluster.tls |= tls;
        workload.scale(scale.unwrap_or(1.0))?;
        validate::workload(&workload).context("not a valid workload")?;
        Ok(workload)
    }
}

impl Workload {
    pub fn group_named(&self, name: &str) -> Option<usize> {
        self.groups.iter().position(|group| group.name == name)
    }

    fn scale(&mut self, factor: f64) -> Result<()> {
        anyhow::ensure!(factor.is_finite() && factor > 0.0, "--scale must be above 0");
        for group in &mut self.groups {
            // In floating point a tenth of 27,000 is a hair over 2,700, which must not round up.
            group.count = (f64::from(group.count) * factor * (1.0 - 1e-12)).ceil() as u32;
        }
        for expect in self.expects.iter_mut().filter(|expect| expect.metric == Metric::Commits) {
            for bound in [&mut expect.min, &mut expect.max].into_iter().flatten() {
                *bound = (*bound * factor * 1e6).round() / 1e6;
            }
        }
        Ok(())
    }
}

/// `[x0, y0, x1, y1]` in zones, half-open.
pub type Area = [f64; 4];

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct World {
    pub grid: [u16; 2],
    pub zone_size: f64,
    #[serde(default = "number::<10>")]
    pub chat_ttl: f64,
    #[serde(default)]
    pub rooms: u32,
    #[serde(default = "number::<50>")]
    pub room_size: f64,
    pub npc_tick_ms: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Player,
    Npc,
    Prop,
    Item,
    Chat,
}

impl Kind {
    pub const ALL: [Self; 5] = [Self::Player, Self::Npc, Self::Prop, Self::Item, Self::Chat];

    pub fn name(self) -> &'static str {
        ["player", "npc", "prop", "item", "chat"][self as usize]
    }

    pub fn has_hp(self) -> bool {
        matches!(self, Self::Player | Self::Npc)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rows {
    pub kind: Kind,
    pub count: u32,
    pub area: Area,
    #[serde(default)]
    pub skew: f64,
    #[serde(default = "count::<32>")]
    pub bytes: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// Server cores in all.
    pub machines: u32,
    /// How many of `machines` serve clients, edges included.
    pub gateways: u32,
    #[serde(default)]
    pub edges: u32,
    #[serde(default = "count::<1>")]
    pub host_cores: u32,
    // Off unless the file says so. See the flag of the same name above, and journal/tls-cost.md.
    #[serde(default)]
    pub tls: bool,
    #[serde(default = "count::<3>")]
    pub replicas: u32,
    #[serde(default = "number::<60>")]
    pub retention: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    pub count: u32,
    #[serde(default = "yes")]
    pub online: bool,
    pub area: Area,
    #[serde(default)]
    pub skew: f64,
    #[serde(default)]
    pub items: u32,
    #[serde(default = "count::<1000>")]
    pub gold: u32,
    #[serde(default)]
    pub speed: f64,
    #[serde(default = "number::<50>")]
    pub roam: f64,
    pub toward: Option<Area>,
    #[serde(default)]
    pub calls: Vec<Schedule>,
    #[serde(default)]
    pub queries: Vec<Watch>,
    #[serde(default)]
    pub link: Link,
    #[serde(default = "default_backoff")]
    pub backoff: [f64; 2],
    #[serde(default = "yes")]
    pub retry: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Link {
    pub rtt_ms: f64,
    pub jitter_ms: f64,
    pub down_kbps: Option<f64>,
    /// Period and length.
    pub stall: Option<[f64; 2]>,
}

/// A call, and when a bot makes it. `Action` refuses the keys that neither knows.
#[derive(Clone, Debug, Deserialize)]
pub struct Schedule {
    pub rate: f64,
    #[serde(default = "count::<1>")]
    pub burst: u32,
    #[serde(default)]
    pub timing: Timing,
    #[serde(flatten)]
    pub action: Action,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Timing {
    #[default]
    Poisson,
    Periodic,
    Aligned,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "call", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    Move {},
    Teleport {
        area: Area,
        #[serde(default)]
        skew: f64,
    },
    Enter {
        #[serde(default)]
        skew: f64,
    },
    Say {
        #[serde(default = "count::<40>")]
        bytes: u32,
    },
    Attack {
        #[serde(default = "number::<30>")]
        range: f64,
        #[serde(default = "kinds_with_hp")]
        kinds: Vec<Kind>,
        #[serde(default)]
        skew: f64,
    },
    PickUp {
        #[serde(default = "number::<30>")]
        range: f64,
        #[serde(default)]
        skew: f64,
    },
    Drop {},
    Give {
        to: String,
        #[serde(default)]
        skew: f64,
        #[serde(default = "count::<1>")]
        amount: u32,
    },
}

/// A query, and how often a bot asks it afresh. `Query` refuses the keys that neither knows.
#[derive(Clone, Debug, Deserialize)]
pub struct Watch {
    pub renew: Option<f64>,
    #[serde(flatten)]
    pub query: Query,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "query", rename_all = "snake_case", deny_unknown_fields)]
pub enum Query {
    View {
        radius: f64,
        nearest: Option<u32>,
        kinds: Option<Vec<Kind>>,
        hp_below: Option<f64>,
    },
    City {
        area: Area,
        size: Option<[f64; 2]>,
        kinds: Option<Vec<Kind>>,
        hp_below: Option<f64>,
    },
    Inventory {},
    Follow {
        of: String,
        #[serde(default)]
        skew: f64,
        #[serde(default = "count::<1>")]
        count: u32,
    },
}

pub fn seconds(seconds: f64) -> Duration {
    Duration::from_micros((seconds * 1e6).round() as u64)
}

fn number<const N: u32>() -> f64 {
    f64::from(N)
}

fn count<const N: u32>() -> u32 {
    N
}

fn yes() -> bool {
    true
}

fn default_backoff() -> [f64; 2] {
    [0.0, 0.1]
}

fn kinds_with_hp() -> Vec<Kind> {
    vec![Kind::Player, Kind::Npc]
}

#[cfg(test)]
mod tests;
