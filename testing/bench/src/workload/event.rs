//! What happens to bots and to machines during a run.
//!
//! An event is one flat table whose keys depend on `do`. Each layer takes its own keys, and the last
//! refuses whatever is left.

use super::{Action, Area, Link, Schedule, Watch, count, number, yes};
use crate::trade::Trade;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    pub at: f64,
    #[serde(rename = "for")]
    pub lasts: Option<f64>,
    #[serde(default = "count::<1>")]
    pub repeat: u32,
    pub every: Option<f64>,
    #[serde(flatten)]
    pub kind: EventKind,
}

impl Event {
    /// When it fires, in a run of this length.
    pub fn times(&self, duration: f64) -> impl Iterator<Item = f64> {
        let times = (0..self.repeat).map(|round| self.at + f64::from(round) * self.every.unwrap_or(0.0));
        times.take_while(move |at| *at < duration)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "toml::Table")]
pub enum EventKind {
    Bots(Cast),
    Machines(Target),
}

impl TryFrom<toml::Table> for EventKind {
    type Error = toml::de::Error;

    fn try_from(table: toml::Table) -> Result<Self, Self::Error> {
        match table.get("do").and_then(toml::Value::as_str) {
            Some("set" | "call" | "connect" | "disconnect") => table.try_into().map(Self::Bots),
            _ => table.try_into().map(Self::Machines),
        }
    }
}

/// Which bots, and what happens to them.
#[derive(Clone, Debug, Deserialize)]
pub struct Cast {
    pub group: String,
    #[serde(default = "number::<1>")]
    pub fraction: f64,
    #[serde(default)]
    pub spread: f64,
    #[serde(flatten)]
    pub change: BotChange,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub enum BotChange {
    Set {
        with: Setting,
    },
    Call {
        with: Once,
    },
    Connect {},
    Disconnect {
        #[serde(default)]
        silent: bool,
        #[serde(default = "yes")]
        token: bool,
        #[serde(default)]
        rewind: f64,
    },
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Setting {
    pub speed: Option<f64>,
    pub roam: Option<f64>,
    pub toward: Option<Area>,
    pub calls: Option<Vec<Schedule>>,
    pub queries: Option<Vec<Watch>>,
    pub link: Option<Link>,
}

/// A call without a rate: one firing.
#[derive(Clone, Debug, Deserialize)]
pub struct Once {
    #[serde(default = "count::<1>")]
    pub burst: u32,
    /// Allowed as in any call, though it can make no difference.
    #[serde(default, rename = "timing")]
    _timing: super::Timing,
    #[serde(flatten)]
    pub action: Action,
}

/// Which machines, and what happens to them.
#[derive(Clone, Debug, Deserialize)]
pub struct Target {
    pub role: Role,
    pub zone: Option<[u16; 2]>,
    #[serde(flatten)]
    pub fault: Fault,
}

impl Target {
    /// Such as "crash of writer".
    pub fn describe(&self) -> String {
        format!("{} of {}", self.fault.name(), format!("{:?}", self.role).to_lowercase())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Writer,
    Follower,
    Followers,
    Gateway,
    Edge,
    Nodes,
    Gateways,
    Edges,
    Servers,
}

impl Role {
    /// Whether it is held by nodes, for one zone.
    pub fn is_of_zone(self) -> bool {
        matches!(self, Self::Writer | Self::Follower | Self::Followers)
    }

    /// The kinds of server of which every one has this role.
    pub fn trades(self) -> &'static [Trade] {
        match self {
            Self::Nodes => &[Trade::Node],
            Self::Gateways => &[Trade::Gateway],
            Self::Edges => &[Trade::Edge],
            Self::Servers => &[Trade::Node, Trade::Gateway, Trade::Edge],
            Self::Writer | Self::Follower | Self::Followers | Self::Gateway | Self::Edge => &[],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub enum Fault {
    Crash {},
    PowerLoss {},
    Wipe {},
    /// An orderly stop and a start, on one host at a time, with a wait for `zonedb status --check` after each.
    Restart {},
    Pause {},
    Isolate {
        #[serde(default)]
        direction: Direction,
    },
    SlowDisk {
        ms: f64,
    },
    SlowNet {
        ms: f64,
    },
    DiskFull {},
    /// The server runs for only this part of the time.
    SlowCpu {
        percent: f64,
    },
    /// The link from a follower or a gateway to the zone's writer, or from an edge to the busiest gateway.
    CutLink {},
}

impl Fault {
    /// Whether its server goes on working, though slowly or not for every peer.
    pub fn is_grey(self) -> bool {
        matches!(self, Self::SlowDisk { .. } | Self::SlowNet { .. } | Self::SlowCpu { .. } | Self::CutLink {})
    }

    pub fn ends_the_process(self) -> bool {
        matches!(self, Self::Crash {} | Self::PowerLoss {} | Self::Wipe {} | Self::Restart {})
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Crash {} => "crash",
            Self::PowerLoss {} => "power_loss",
            Self::Wipe {} => "wipe",
            Self::Restart {} => "restart",
            Self::Pause {} => "pause",
            Self::Isolate { .. } => "isolate",
            Self::SlowDisk { .. } => "slow_disk",
            Self::SlowNet { .. } => "slow_net",
            Self::DiskFull {} => "disk_full",
            Self::SlowCpu { .. } => "slow_cpu",
            Self::CutLink {} => "cut_link",
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    In,
    Out,
}
