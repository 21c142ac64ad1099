//! `--focus slow-hosts`: a world with regions, whose gateways are all busy and some of whose hosts then slow down.
//!
//! Each client stands for hundreds, since all its gateway's work takes that many times as long. No promise says how
//! often a client may be moved, so this has a check of its own: slow hosts must not make the cluster do much more work.
//! See `journal/who-moves-load.md`.

use crate::agenda::Host;
use crate::bot::Deed;
use crate::dice::millis;
use crate::edges::EdgeSetup;
use crate::faults::Kind;
use crate::game::Edition;
use crate::scenario::Scenario;
use crate::sim::{Phase, ROUND_EVERY, Sim, trace};
use std::ops::Range;
use std::time::Duration;
use zonedb_model::Grid;

/// The work of a healthy gateway takes this many times as long as it would for so few clients.
const CROWD: u32 = 280;
/// That begins once the players have logged in.
const CROWDED_FROM: Duration = millis(4_000);
const SLOW_HOSTS: usize = 3;
const SLOW_TIMES: u32 = 3;
/// When they are slow, counted from the start of play. By then the regions have settled.
const SLOW: Range<Duration> = millis(8_000)..millis(26_000);
const PLAYED_FOR: Duration = millis(32_000);
/// A slow host also stands still again and again, as a virtual machine does while its processors are stolen.
const STALL: Duration = millis(400);
const STALL_EVERY: Duration = millis(3_000);
/// Once hosts have slowed down, the mean client may be moved this often, and the mirrors may grow by this factor.
const MOVES_MAX: f64 = 3.0;
const MIRRORS_TIMES_MAX: f64 = 1.6;

#[derive(Default)]
pub struct SlowHosts {
    /// The counts from just before the hosts slowed down.
    calm: Counts,
    most_mirrors: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    moves: u64,
    mirrors: u64,
}

impl SlowHosts {
    /// Players stroll and watch their surroundings, and nothing else goes wrong.
    pub fn scenario(usual: Scenario) -> Scenario {
        Scenario {
            has_slow_hosts: true,
            grid: Grid { columns: 8, rows: 6, zone_mm: 512_000 },
            edition: Edition::Driftmere,
            retention: millis(60_000),
            replicas: 3,
            machines: vec![0, 1, 2],
            founders: 3,
            has_keeper: false,
            gateways: 8,
            edges: EdgeSetup { processes: 2, ..EdgeSetup::default() },
            steers: true,
            changes_a_frame: 4096,
            limits: Default::default(),
            latency: Duration::from_micros(500),
            sync_time: Duration::from_micros(1_500),
            clock_error: Duration::ZERO,
            clients: 96,
            crowd_factor: 400,
            // So few clients never get five seconds behind, and none would be shed.
            short_late_after: Some(millis(300)),
            deed_gap: millis(1_500),
            deeds: vec![(Deed::Move, 1)],
            stormy_founding: Duration::ZERO,
            stormy_for: PLAYED_FOR,
            fault_gap: PLAYED_FOR,
            faults: vec![(Kind::Client, 1)],
            edge_faults: Vec::new(),
            ..usual
        }
    }

    /// Gives a gateway the tick of its crowd, and slices that take milliseconds although its work is slowed.
    pub fn configure(config: &mut zonedb_gateway::Config) {
        (config.slice, config.tick_a_connection) =
            (config.slice / CROWD * 8, config.tick_a_connection * CROWD);
    }

    /// Call it in every round.
    pub fn tend(sim: &mut Sim) {
        let (Phase::Stormy { until }, true) = (sim.phase, sim.scenario.has_slow_hosts) else { return };
        let (now, played) = (sim.now, PLAYED_FOR - (until - sim.now));
        for index in (0..sim.gateways.len()).filter(|_| played >= CROWDED_FROM) {
            let (host, is_slow) = (Host::Gateway(index), index < SLOW_HOSTS && SLOW.contains(&played));
            sim.process(host).slowed = (until, if is_slow { SLOW_TIMES * CROWD } else { CROWD });
            sim.note_overload(host, until);
            sim.note_trouble(host, until);
            let phase = (played + STALL_EVERY * index as u32 / SLOW_HOSTS as u32).as_millis()
                % STALL_EVERY.as_millis();
            if is_slow && phase < ROUND_EVERY.as_millis() {
                sim.pause(host, now + STALL);
            }
        }
        let counts = Counts::of(sim);
        trace!(sim, "slow hosts: {counts:?}");
        let Self { calm, most_mirrors } = &mut sim.slow_hosts;
        if played < SLOW.start {
            *calm = counts;
            return;
        }
        *most_mirrors = counts.mirrors.max(*most_mirrors);
        let moves = (counts.moves - calm.moves) as f64 / sim.scenario.clients as f64;
        let times = *most_mirrors as f64 / calm.mirrors as f64;
        if moves > MOVES_MAX || times > MIRRORS_TIMES_MAX {
            sim.fail(format!(
                "the cluster collapsed: {moves:.1} moves a client, and {times:.1} times the mirrors"
            ));
        }
    }
}

impl Counts {
    fn of(sim: &Sim) -> Self {
        let edges = sim.edges.iter().flat_map(|it| &it.threads).map(|it| it.edge.metrics());
        let gateways = sim.gateways.iter().flat_map(|it| &it.threads).flat_map(|it| &it.gateway);
        Self {
            moves: edges.map(|it| it.hand_overs + it.failovers).sum(),
            mirrors: gateways.map(|it| it.core.metrics().mirrors).sum(),
        }
    }
}
