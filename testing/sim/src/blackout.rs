//! `--focus blackout`: all the nodes and gateways of a world with regions lose power, and start again with the directory last.
//!
//! Each feed snapshot stands for that of a full zone, so a gateway takes them in one at a time, and all else from the nodes
//! waits behind them. No promise says how much work a recovery may take, so this has a check of its own: every stream goes on
//! in time, and few snapshots are sent for each mirror that is kept. See `journal/recovery.md`.

use crate::agenda::Host;
use crate::dice::millis;
use crate::faults::What;
use crate::network::node_index;
use crate::scenario::Scenario;
use crate::sim::{Phase, Sim, trace};
use crate::slow_hosts::SlowHosts;
use std::time::Duration;
use zonedb_model::{Grid, Moment};

/// A gateway's share of the world then takes it about six seconds.
const SNAPSHOT_TAKES: Duration = millis(100);
/// Counted from the start of play. By then the regions have settled.
const CUT_AT: Duration = millis(25_000);
const OFF_FOR: Duration = millis(3_000);
/// The nodes that hold the directory start up to this much later.
const DIRECTORY_LATE_BY_MAX: Duration = millis(5_000);
/// Counted from the start of the last node.
const RECOVERED_WITHIN: Duration = millis(18_000);
const PLAYED_FOR: Duration = millis(52_000);
const SNAPSHOTS_A_MIRROR_MAX: u64 = 2;

#[derive(Default)]
pub enum Blackout {
    #[default]
    ToCome,
    Struck {
        recovered_by: Moment,
        /// How many snapshots had been sent before.
        snapshots: u64,
    },
    Judged,
}

impl Blackout {
    /// Players stroll and watch their surroundings, and each gateway has too many to serve without a plan.
    pub fn scenario(usual: Scenario) -> Scenario {
        Scenario {
            has_slow_hosts: false,
            has_blackout: true,
            snapshot_takes: SNAPSHOT_TAKES,
            grid: Grid { columns: 12, rows: 9, zone_mm: 512_000 },
            machines: (0..6).collect(),
            founders: 6,
            repair_after: PLAYED_FOR,
            gateways: 3,
            clients: 150,
            short_late_after: None,
            deed_gap: millis(4_000),
            stormy_for: PLAYED_FOR,
            fault_gap: PLAYED_FOR,
            ..SlowHosts::scenario(usual)
        }
    }

    /// Call it in every round.
    pub fn tend(sim: &mut Sim) {
        let (Phase::Stormy { until }, true) = (sim.phase, sim.scenario.has_blackout) else { return };
        match sim.blackout {
            Self::ToCome if PLAYED_FOR - (until - sim.now) >= CUT_AT => Self::strike(sim),
            Self::Struck { recovered_by, snapshots } if sim.now >= recovered_by => {
                sim.blackout = Self::Judged;
                judge(sim, sim.network.feed_snapshots - snapshots);
            }
            _ => {}
        }
    }

    fn strike(sim: &mut Sim) {
        let map = sim.newest_map().expect("the world has been founded");
        let late = Vec::from_iter(map.directory.nodes().map(|node| Host::Node(node_index(node))));
        let hosts = sim.servers().into_iter().filter(|host| !late.contains(host)).collect();
        let longest = OFF_FOR + sim.dice.up_to(DIRECTORY_LATE_BY_MAX);
        sim.schedule(Duration::ZERO, What::Crash { hosts, silently: true }, OFF_FOR);
        sim.schedule(Duration::ZERO, What::Crash { hosts: late, silently: true }, longest);
        let recovered_by = sim.now + longest + RECOVERED_WITHIN;
        sim.blackout = Self::Struck { recovered_by, snapshots: sim.network.feed_snapshots };
    }
}

fn judge(sim: &mut Sim, snapshots: u64) {
    let threads = sim.gateways.iter().flat_map(|it| &it.threads).flat_map(|it| &it.gateway);
    let metrics = Vec::from_iter(threads.map(|it| it.core.metrics()));
    let mirrors: u64 = metrics.iter().map(|it| it.mirrors).sum();
    let stalled: u64 = metrics.iter().map(|it| it.stalled_connections).sum();
    let outcome = format!("{snapshots} snapshots for {mirrors} mirrors, and {stalled} streams still stalled");
    trace!(sim, "blackout: {outcome}");
    if stalled > 0 || snapshots >= SNAPSHOTS_A_MIRROR_MAX * mirrors {
        sim.fail(format!("the recovery was a storm: {outcome}"));
    }
}
