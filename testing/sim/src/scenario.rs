//! What a seed decides before its run begins: the cluster's shape, the load, and how often each fault strikes.
//!
//! Each seed leaves out many kinds of call and fault, and leans on others. An even mix of everything would
//! almost never line up the two or three things that a bug needs.

use crate::agenda::Host;
use crate::blackout::Blackout;
use crate::bot::Deed;
use crate::bulk::Bulk;
use crate::clocks::{ClockModel, TIME_ERROR_MAX};
use crate::cpu::Cpu;
use crate::dice::{Dice, millis};
use crate::edge_faults::EdgeKind;
use crate::edges::EdgeSetup;
use crate::episodes::{Episode, JUMP, LONG_OUTAGE};
use crate::faults::Kind;
use crate::game::Edition;
use crate::revisions::{GROWING, SEQUENCES};
use crate::slow_hosts::SlowHosts;
use std::time::Duration;
use zonedb_model::{Grid, Key, ShardId};
use zonedb_node::Limits;
use zonedb_node::brake::Thresholds;

/// A kind of scenario that few seeds draw, for a run in which every seed is of that kind.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Focus {
    /// Frequent publishes change parameters, calls' addresses and hooks.
    Publishes,
    /// Rows, bundles and transactions are larger than a batch.
    Large,
    /// They are near the real limits. A seed takes seconds.
    Huge,
    /// One player has more sessions than a row has leases.
    Sessions,
    /// Clients often move between gateways: the world has regions, and edges' links fail all the time.
    Moves,
    /// The game has ticks, repeating timers and a start hook, and sees over borders.
    Ticks,
    /// Rows own more than the limits allow, and move or are deleted in steps while replies are on their way to them.
    Owners,
    /// The world is backed up under faults. It is then restored, and runs on under new ones. No seed draws this.
    Backup,
    /// Some sessions have a role, with which they kick and ban players.
    Kicks,
    /// The same with one outage as the servers' only fault, so that each kick is timed.
    TimedKicks,
    /// The same with few faults, but for a network that loses many messages, and most kicks. No seed draws this.
    LostKicks,
    /// The same for two minutes, in which gateways come to go by records of admissions. No seed draws this.
    LongKicks,
    /// The game has a shared table, which calls and an operator change all the time.
    Shared,
    /// The same, where zones often pass to nodes whose copies of that table are old or missing. No seed draws this.
    StaleCopies,
    /// The shared shard stops in a timed run, and streams resume on gateways that have never read it.
    SharedOutage,
    /// The same, where its surviving replica serves no gateway, its tables have long been unchanged, and few zones stop.
    LoneSharedOutage,
    /// Each of the frequent publishes also adds a table, a column and a variant, and may read another claim.
    Growth,
    /// Replicas are always on the move. Disks hang or fill up just as a step commits, and then all power fails.
    PowerCuts,
    /// Faults are lined up with the times at which leases end, and few others strike. No seed draws this.
    Leases,
    /// One fault lasts for over ten minutes, which is longer than any timeout in the servers. No seed draws this.
    LongOutage,
    /// Clocks step, and machines are paused and suspended, within the fault model of timers. No seed draws this.
    Clocks,
    /// Gateways are often far too slow for their clients, who flood them with calls. No seed draws this.
    Overload,
    /// The same, where gateways cut a stream after a fraction of the usual time. No seed draws this.
    Shedding,
    /// Dozens of players walk about a few wide zones, and watch only their surroundings. So gateways serve them in groups. No seed draws this.
    Crowds,
    /// Eight busy gateways share a world with regions, and three of their hosts slow down. No seed draws this.
    SlowHosts,
    /// All servers of a world with regions lose power, and its gateways take long over each feed snapshot. No seed draws this.
    Blackout,
    /// No node relays for another, so a cut link stays cut for as long as its fault lasts. No seed draws this.
    NoDetours,
    /// Servers go to the next release and back, and the operator finalizes the upgrade as soon as it can. No seed draws this.
    Upgrade,
    /// Each of the frequent publishes renames, drops and migrates, while rows cross borders. No seed draws this.
    Migrations,
    /// The frequent publishes pause the game, and take a tick, a start hook and a migration away and back. No seed draws this.
    Pauses,
    /// Nodes restart in order while another is away, and disks go back to such stops. No seed draws this.
    Stops,
    /// Machines are away until they are demoted. Others then reboot, lose power or go back to that time. No seed draws this.
    Demotions,
    /// Machines are away while the rest lose power, restart in turn or have a clock jump. No seed draws this.
    Healing,
    /// Often one replica lags while two machines' disks go bad, and in some seeds replicas are on the move. No seed draws this.
    Disks,
    /// A few clients fill a gateway, and the nodes often say that they are full, so newcomers queue. No seed draws this.
    Logins,
    /// Players enter rooms that are made and deleted all the time, and the world is backed up and restored. No seed draws this.
    Rooms,
    /// Rows pass between owners of two tables, and the world is backed up and restored. No seed draws this.
    SeveralOwners,
    /// Hidden rows are seen only by their own team, and views follow the row that an account plays. No seed draws this.
    Stealth,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub grid: Grid,
    pub edition: Edition,
    pub retention: Duration,
    pub replicas: u8,
    /// Each node's machine.
    pub machines: Vec<usize>,
    /// The nodes after these join while the faults go on.
    pub founders: usize,
    /// The first node holds nothing but the directory.
    pub has_keeper: bool,
    pub gateways: usize,
    pub edges: EdgeSetup,
    pub steers: bool,
    pub changes_a_frame: usize,
    pub limits: Limits,
    pub repair_after: Duration,

    pub cpu: Cpu,
    pub latency: Duration,
    pub sync_time: Duration,
    /// How far a transaction's time may be from the true one.
    pub clock_error: Duration,
    pub clock_model: ClockModel,

    pub clients: usize,
    /// They watch only what is about their own players, and their gateways have the usual budgets.
    pub has_groups: bool,
    /// The last so many clients sign in as the first client's player.
    pub extra_sessions: usize,
    /// How large the large calls are, if there are any.
    pub bulk: Option<Bulk>,
    /// To the planner each client counts as this many, so that regions are worth redrawing and busy shards worth moving.
    pub crowd_factor: u32,
    /// The mean time between one client's deeds.
    pub deed_gap: Duration,
    pub deeds: Vec<(Deed, u32)>,
    pub payload_bytes: usize,

    /// The servers' only fault is one outage, so the checker can judge how long things took (C8, L2, L3).
    pub is_timed: bool,
    /// That outage is aimed at the shared shard, and the gateways restart while their clients are away.
    pub stops_shared_shard: bool,
    /// That outage spares as many zones as it can, and lets no gateway get a mirror. The shared tables are only filled.
    pub spares_zones: bool,
    /// Nodes' copies of the shared tables are held back along with feeds.
    pub has_stale_copies: bool,
    /// Bad weather loses every kick that a node sends.
    pub loses_kicks: bool,
    /// Every overload strikes a gateway.
    pub overloads_gateways: bool,
    /// Gateways cut streams that are only this late.
    pub short_late_after: Option<Duration>,
    /// While faults strike, the nodes say that they are full for most of the time.
    pub has_full_nodes: bool,
    pub has_slow_hosts: bool,
    pub has_blackout: bool,
    /// How long a gateway takes over each feed snapshot. It takes in nothing else from any node meanwhile.
    pub snapshot_takes: Duration,
    pub loses_detours: bool,
    /// Its servers run two releases.
    pub upgrades: bool,
    /// Every player must claim its key.
    pub has_subjects: bool,
    /// The world was restored from a backup.
    pub is_restored: bool,
    /// For this long from the start, faults strike the founding too.
    pub stormy_founding: Duration,
    pub stormy_for: Duration,
    pub fault_gap: Duration,
    pub faults: Vec<(Kind, u32)>,
    pub edge_fault_gap: Duration,
    pub edge_faults: Vec<(EdgeKind, u32)>,
    /// The chance that writing a membership springs an ambush.
    pub ambushes: f64,
    /// The commit of a membership may spring one too.
    pub ambushes_commits: bool,
    /// No node restarts, so none has cause to wait for a destroyed one, and the operator overrides nothing.
    pub is_unattended: bool,
    /// A backup agent runs throughout.
    pub has_backup: bool,
    pub episode: Option<Episode>,
}

impl Scenario {
    pub fn draw(dice: &mut Dice, churn: bool, focus: Option<Focus>) -> Self {
        let focus = focus.or(match dice.roll(0..2_000) {
            0..=60 => Some(Focus::Large),
            61..=90 => Some(Focus::Sessions),
            91..=350 => Some(Focus::Publishes),
            351..=450 => Some(Focus::Moves),
            _ => None,
        });
        let small = dice.pick(&[(2, 1), (3, 1), (2, 2), (2, 2), (4, 1), (3, 2), (5, 1), (3, 3)]);
        // Gateways steer clients only in worlds of more than 16 zones.
        let (columns, rows) = if dice.chance(0.06) { (6, 3) } else { small };
        let edition = match focus {
            Some(Focus::Publishes) => Edition::Evolving(dice.roll(0..SEQUENCES)),
            Some(Focus::Growth) => Edition::Evolving(GROWING),
            Some(Focus::Migrations) => Edition::Migrating,
            Some(Focus::Pauses) => Edition::Pausing,
            Some(Focus::Rooms) => Edition::Rooms,
            Some(Focus::SeveralOwners) => Edition::Gems,
            Some(Focus::Stealth) => Edition::Stealth,
            Some(Focus::Ticks) => Edition::Ticking,
            Some(Focus::Clocks) if dice.chance(0.4) => Edition::Ticking,
            Some(Focus::Owners) => Edition::Hoarding,
            Some(Focus::Kicks | Focus::TimedKicks | Focus::LostKicks | Focus::LongKicks) => Edition::Guarded,
            Some(Focus::Shared | Focus::StaleCopies | Focus::SharedOutage | Focus::LoneSharedOutage) => {
                Edition::Sharing
            }
            Some(Focus::PowerCuts | Focus::Crowds) => Edition::Driftmere,
            Some(Focus::Moves) if dice.chance(0.3) => Edition::Driftmere,
            Some(Focus::Backup) if dice.chance(0.2) => Edition::Ticking,
            Some(Focus::Backup) if dice.chance(0.3) => Edition::Sharing,
            Some(Focus::Backup) | None if dice.chance(0.7) => Edition::Driftmere,
            _ => Edition::Extended,
        };
        let mut machines: Vec<_> = (0..dice.pick(&[3, 3, 4, 4, 5])).collect();
        if dice.chance(0.15) {
            machines.push(dice.roll(0..machines.len()));
        }
        let founders = machines.len();
        machines.extend(dice.chance(0.2).then_some(founders));
        let clients = dice.roll(3..=7);
        let stormy_for = millis(dice.pick(&[6_000, 8_000, 10_000, 12_000, 24_000]));
        let deeds = Deed::ALL.iter().filter(|deed| deed.is_in(edition));
        let mut deeds = lean(dice, deeds.map(|&deed| (deed, deed.weight())));
        deeds.push((Deed::Move, 10));
        let optional = Kind::ALL.iter().filter(|kind| {
            !Kind::GREY.contains(kind)
                && ![Kind::OrderlyStop, Kind::LongAbsence, Kind::Sequence].contains(kind)
        });
        let mut faults = lean(dice, optional.map(|&kind| (kind, kind.weight())));
        faults.extend(Kind::GREY.map(|kind| (kind, kind.weight())));
        faults.push((Kind::Crash, 1));
        let replicas = match dice.roll(0..30) {
            0 => 1,
            1..6 if machines[..founders].contains(&4) => 5,
            _ => 3,
        };
        let clock_error = millis(dice.pick(&[0, 0, 0, 300, 3_000, 7_200_000]));
        let latency = Duration::from_micros(dice.pick(&[100, 500, 2_000, 10_000]));
        let edges = EdgeSetup::draw(dice, latency);
        let edge_faults =
            EdgeKind::ALL.into_iter().filter(|(kind, _)| edges.processes > 0 || !kind.needs_edge_process());
        let stormy = Self {
            replicas,
            stormy_founding: millis(if dice.chance(0.15) { 2_000 } else { 0 }),
            is_timed: false,
            stops_shared_shard: false,
            spares_zones: focus == Some(Focus::LoneSharedOutage),
            has_stale_copies: focus == Some(Focus::StaleCopies),
            loses_kicks: focus == Some(Focus::LostKicks),
            overloads_gateways: matches!(focus, Some(Focus::Overload | Focus::Shedding)),
            short_late_after: (focus == Some(Focus::Shedding)).then_some(millis(300)),
            has_full_nodes: focus == Some(Focus::Logins),
            has_slow_hosts: false,
            has_blackout: false,
            snapshot_takes: Duration::ZERO,
            loses_detours: focus == Some(Focus::NoDetours),
            upgrades: focus == Some(Focus::Upgrade),
            has_subjects: false,
            is_restored: false,
            has_keeper: replicas == 3
                && machines[..founders].starts_with(&[0, 1, 2, 3, 4])
                && dice.chance(0.3),
            grid: Grid { columns, rows, zone_mm: 64_000 },
            edition,
            retention: millis(dice.pick(&[500, 2_000, 5_000, 60_000, 60_000])),
            machines,
            founders,
            gateways: dice.pick(&[1, 2, 2, 3]),
            edges,
            steers: dice.chance(0.9),
            changes_a_frame: dice.pick(&[2, 20, 4096, 4096]),
            limits: limits(dice),
            repair_after: millis(dice.pick(&[1_000, 3_000, 8_000])),

            cpu: Cpu::draw(dice),
            latency,
            sync_time: Duration::from_micros(dice.pick(&[300, 1_500, 8_000, 25_000])),
            clock_error,
            clock_model: ClockModel::None,
            clients,
            has_groups: focus == Some(Focus::Crowds),
            extra_sessions: 0,
            bulk: None,
            crowd_factor: dice.pick(&[1, 500]),
            deed_gap: stormy_for * clients as u32 / dice.roll(600..1200),
            deeds,
            payload_bytes: dice.pick(&[0, 4, 4, 40, 400]),
            stormy_for,
            fault_gap: stormy_for / dice.roll(6..24),
            faults,
            edge_fault_gap: stormy_for / dice.roll(2..10),
            edge_faults: lean(dice, edge_faults),
            ambushes: 0.0,
            ambushes_commits: false,
            is_unattended: false,
            has_backup: matches!(
                focus,
                Some(Focus::Backup | Focus::Migrations | Focus::Rooms | Focus::SeveralOwners)
            ),
            episode: None,
        };
        match dice.roll(0..100) {
            _ if churn => stormy.into_churning(dice),
            _ if let Some(focus) = focus => stormy.into_focused(focus, dice),
            0 => stormy.into_crowded(),
            1..9 if replicas == 3 => stormy.into_timed(),
            90.. => stormy.into_churning(dice),
            _ => stormy,
        }
    }

    fn into_focused(mut self, focus: Focus, dice: &mut Dice) -> Self {
        let all_faults: u32 = self.faults.iter().map(|(_, weight)| weight).sum();
        match focus {
            Focus::Publishes | Focus::Growth | Focus::Migrations | Focus::Pauses => {
                self.faults.push((Kind::Publish, all_faults / 2 + 1))
            }
            Focus::Large | Focus::Huge => {
                self.bulk = Some(if focus == Focus::Huge { Bulk::huge() } else { Bulk::large(dice) });
                self.faults.push((Kind::LargeCalls, all_faults / 2 + 1));
                // Megabytes in pieces of 300 bytes would take longer than a run may take to heal.
                self.limits.piece_bytes = Limits::default().piece_bytes;
                self.edges.limits = zonedb_edge::Limits::default();
            }
            Focus::Ticks | Focus::NoDetours | Focus::Upgrade => {}
            Focus::Crowds => {
                let ((columns, rows), clients) = (dice.pick(&[(1, 1), (2, 1), (2, 2)]), dice.roll(24..=40));
                self.grid = Grid { columns, rows, zone_mm: 192_000 };
                (self.deed_gap, self.clients) =
                    (self.deed_gap * clients as u32 / self.clients as u32 / 2, clients);
                self.deeds.push((Deed::Move, 2 * self.deeds.iter().map(|(_, weight)| weight).sum::<u32>()));
                (self.gateways, self.fault_gap) = (self.gateways.min(2), self.fault_gap * 2);
                (self.cpu.lane_connections, self.changes_a_frame) =
                    (dice.pick(&[8, 32]), dice.pick(&[20, 4096]));
            }
            Focus::Stops => {
                self.faults.push((Kind::OrderlyStop, all_faults * dice.pick(&[1, 4])));
                (self.stormy_for, self.fault_gap) = (millis(14_000), millis(dice.pick(&[1_000, 4_000])));
            }
            Focus::Demotions => {
                self.faults.push((Kind::LongAbsence, all_faults * 2));
                (self.stormy_for, self.fault_gap) = (millis(24_000), millis(dice.pick(&[2_000, 7_000])));
                // The last outlasts every absence, and still leaves time to repair a destroyed machine before the run ends.
                self.repair_after = millis(dice.pick(&[6_000, 8_000, 15_000]));
                self.ambushes = dice.pick(&[0.0, 0.0, 0.02]);
                let is_wide = self.machines[..self.founders].contains(&4) && !self.has_keeper;
                self.replicas = if is_wide && dice.chance(0.6) { 5 } else { 3 };
            }
            Focus::Healing => return self.into_sequences(dice),
            Focus::Disks => {
                self.faults.extend([(Kind::Disaster, all_faults), (Kind::Twin, all_faults / 10 + 1)]);
                (self.stormy_for, self.fault_gap) = (millis(20_000), millis(dice.pick(&[1_000, 4_000])));
                if dice.chance(0.3) {
                    return self.into_churning(dice);
                }
            }
            Focus::Logins => {
                self.faults.push((Kind::Overload, all_faults / 10 + 1));
                self.edges.limits.least_clients = 0;
            }
            Focus::Overload | Focus::Shedding => {
                self.faults.push((Kind::Overload, all_faults));
                self.cpu.least_calls_a_second = 1;
                self.limits.brake = Thresholds { calls_a_second: 1, watchers: 2 };
            }
            // With many machines, the directory often works on while a shard's disks hang.
            Focus::PowerCuts => {
                let (replicas, count) = dice.pick(&[(1, 4), (3, 4), (3, 7), (3, 7), (5, 8)]);
                let churning = self.into_churning(dice);
                let (machines, founders) = ((0..count).collect(), count);
                return Self {
                    replicas,
                    machines,
                    founders,
                    is_unattended: false,
                    ambushes_commits: true,
                    ..churning
                };
            }
            Focus::Owners => {
                let (limits, rows) = (&mut self.limits.shard, crate::hoarding::CARRIED_ROWS);
                (limits.owned_bytes, limits.carried_bytes) = ((rows - 4) * 512, rows * 512);
                // In these runs the players' items follow them too, and the bots subscribe to those.
                if dice.chance(0.4) {
                    limits.carried_bytes = 0;
                }
            }
            // The players' items and the rats' tails then follow their owners in steps.
            Focus::Rooms if dice.chance(0.25) => self.limits.shard.carried_bytes = 0,
            Focus::Rooms | Focus::SeveralOwners | Focus::Stealth => {}
            Focus::Leases => return self.into_episode(Episode::draw(dice)),
            Focus::Clocks => return self.into_clock_faults(dice),
            Focus::SlowHosts => return SlowHosts::scenario(self),
            Focus::Blackout => return Blackout::scenario(self),
            Focus::LongOutage => return self.into_long_outage(),
            Focus::Backup => self.faults.push((Kind::Publish, all_faults / 20 + 1)),
            Focus::Kicks => self.deeds.push((Deed::Expel, 1)),
            // A connection must stay open to show that it has missed its kick.
            Focus::LostKicks => {
                self.deeds.push((Deed::Expel, 1));
                (self.faults, self.edge_faults) = (vec![(Kind::Weather, 1)], Vec::new());
            }
            // Clients move between gateways that stay known to the nodes, while the players' shards lose their writers.
            Focus::LongKicks => {
                self.deeds.push((Deed::Expel, 1));
                self.deed_gap *= 8;
                (self.gateways, self.edges.redirects, self.clock_error) = (3, false, Duration::ZERO);
                (self.stormy_for, self.fault_gap, self.edge_fault_gap) =
                    (millis(120_000), millis(3_000), millis(1_500));
                self.faults = vec![(Kind::Usurp, 1), (Kind::HarmDisk, 2)];
                self.edge_faults = vec![(EdgeKind::CutLink, 1), (EdgeKind::BreakLink, 1)];
            }
            Focus::TimedKicks => {
                self.deeds.push((Deed::Expel, 1));
                self.replicas = 3;
                return self.into_timed();
            }
            Focus::Shared if self.replicas == 3 && dice.chance(0.25) => return self.into_timed(),
            // These make streams resume and reset on gateways that have no current mirror of the shared shard.
            Focus::Shared => {
                let more = [(Kind::HoldFeed, 3), (Kind::Crash, 5), (Kind::Client, 3), (Kind::Publish, 8)];
                self.faults.extend(more.map(|(kind, share)| (kind, all_faults / share + 1)));
            }
            // With six machines, half of the nodes have no replica of the shared shard to make their copies from.
            Focus::StaleCopies => {
                (self.machines, self.founders, self.replicas) = ((0..6).collect(), 6, 3);
                self.faults.push((Kind::HoldFeed, all_faults / 2 + 1));
            }
            // With six machines, most zones keep their majorities.
            Focus::SharedOutage | Focus::LoneSharedOutage => {
                (self.machines, self.founders, self.replicas) = ((0..6).collect(), 6, 3);
                (self.stops_shared_shard, self.stormy_for) = (true, millis(12_000));
                if self.spares_zones {
                    // Either all streams resume with a reset, which must wait, or none does. A reconnection would
                    // excuse a wait, and so would a stopped zone.
                    (self.retention, self.fault_gap) = (millis(dice.pick(&[500, 60_000])), self.stormy_for);
                    self.grid = Grid { columns: dice.pick(&[2, 3]), rows: 1, ..self.grid };
                }
                return self.into_timed();
            }
            Focus::Sessions => {
                self.extra_sessions = dice.roll(15..=20);
                self.deed_gap =
                    self.deed_gap * (self.clients + self.extra_sessions) as u32 / self.clients as u32;
                self.clients += self.extra_sessions;
            }
            Focus::Moves => {
                self.grid = dice.pick(&[self.grid, Grid { columns: 6, rows: 3, ..self.grid }]);
                (self.gateways, self.steers, self.edges.redirects) = (dice.pick(&[2, 3]), true, false);
                self.edge_fault_gap = self.stormy_for / 30;
                self.edge_faults.extend(
                    [EdgeKind::CutLink, EdgeKind::BreakLink, EdgeKind::MoveToLaggard].map(|kind| (kind, 20)),
                );
                self.faults
                    .extend([(Kind::Isolate, all_faults / 8 + 1), (Kind::Restart, all_faults / 8 + 1)]);
                self.deeds.push((Deed::Resubscribe, 10));
                if dice.chance(0.3) {
                    // Floors bind when a client drops its last subscription and makes another.
                    self.deeds.push((Deed::Resubscribe, self.deeds.iter().map(|(_, weight)| weight).sum()));
                    self.edge_faults.push((EdgeKind::MoveToLaggard, 100));
                }
            }
        }
        self
    }

    fn into_episode(mut self, episode: Episode) -> Self {
        let stormy_for = millis(36_000);
        if episode == Episode::LateArrivals {
            // The paused node must keep its replicas. Those of a destroyed one would not be rebuilt before the run ends.
            self.repair_after = stormy_for;
            self.faults.retain(|(kind, _)| *kind != Kind::Destroy);
        }
        Self {
            episode: Some(episode),
            edition: if episode == Episode::FirstHooks { Edition::Admitting } else { self.edition },
            clock_error: if episode == Episode::ClockJump { JUMP } else { Duration::ZERO },
            gateways: self.gateways.max(2),
            deed_gap: self.deed_gap * 4,
            stormy_for,
            fault_gap: stormy_for / 3,
            edge_fault_gap: stormy_for / 2,
            ..self
        }
    }

    /// A third of the faults are of clocks. No machine is lost or given up, since the jury that is left could be mostly wrong.
    fn into_sequences(mut self, dice: &mut Dice) -> Self {
        let (replicas, count) = dice.pick(&[(3, 3), (3, 5), (3, 7), (5, 5), (5, 7)]);
        (self.replicas, self.machines, self.founders) = (replicas, (0..count).collect(), count);
        self.has_keeper &= count > usize::from(replicas);
        self.repair_after = millis(dice.pick(&[6_000, 20_000]));
        if dice.chance(0.25) {
            self = self.into_clock_faults(dice);
        }
        if self.clock_model != ClockModel::Majority {
            let others: u32 = self.faults.iter().map(|(_, weight)| weight).sum();
            self.faults.push((Kind::Sequence, others * 2));
        }
        Self { stormy_for: millis(24_000), fault_gap: millis(dice.pick(&[3_000, 8_000])), ..self }
    }

    fn into_clock_faults(mut self, dice: &mut Dice) -> Self {
        self.machines.truncate(self.founders);
        let count = self.machines.iter().max().map_or(0, |last| last + 1);
        let (clock_model, stormy_for) = (ClockModel::draw(dice, count), millis(40_000));
        self.faults.retain(|(kind, _)| {
            let is_barred =
                clock_model == ClockModel::Majority && (kind.may_restart_a_node() || *kind == Kind::Vanish);
            !is_barred && !matches!(kind, Kind::Destroy | Kind::Disaster | Kind::Twin | Kind::JumpClock)
        });
        let others: u32 = self.faults.iter().map(|(_, weight)| weight).sum();
        self.faults.push((Kind::JumpClock, others / 2 + 1));
        Self {
            clock_model,
            clock_error: TIME_ERROR_MAX,
            // A machine that keeps its replicas through a pause is soon handed its writers back.
            repair_after: if dice.chance(0.7) { millis(20_000) } else { self.repair_after },
            stormy_founding: Duration::ZERO,
            deed_gap: self.deed_gap * 3,
            stormy_for,
            fault_gap: stormy_for / dice.roll(8..24),
            edge_fault_gap: stormy_for / 3,
            ..self
        }
    }

    /// A small world and a light load keep the run short. Other faults strike now and then.
    fn into_long_outage(self) -> Self {
        let stormy_for = LONG_OUTAGE + millis(10_000);
        Self {
            episode: Some(Episode::LongOutage),
            grid: Grid { columns: 2, rows: 1, ..self.grid },
            clients: 3,
            deed_gap: millis(1_000),
            stormy_for,
            fault_gap: stormy_for / 10,
            edge_fault_gap: stormy_for / 4,
            ..self
        }
    }

    /// Replicas are always on the move, and most faults are ambushes. A small world and a light load leave time for it.
    fn into_churning(mut self, dice: &mut Dice) -> Self {
        let layouts: [&[usize]; 6] = [
            &[0, 1, 2, 3],
            &[0, 1, 2, 3, 4],
            &[0, 1, 2, 3, 4, 5],
            &[0, 1, 2, 2],
            &[0, 1, 2, 0, 1, 2],
            &[0, 1, 2, 3, 0, 1],
        ];
        let mut machines = dice.pick(&layouts).to_vec();
        let (founders, count) = (machines.len(), machines.iter().max().map_or(0, |last| last + 1));
        machines.extend((count == 3 || dice.chance(0.3)).then_some(count));
        let stormy_for = millis(dice.pick(&[12_000, 20_000, 30_000]));
        let others: u32 = self.faults.iter().map(|(_, weight)| weight).sum();
        self.faults.extend([
            (Kind::Drain, others * dice.pick(&[1, 3])),
            (Kind::Vanish, others * dice.pick(&[0, 1])),
        ]);
        let is_unattended = dice.chance(0.4);
        if is_unattended {
            self.faults.retain(|(kind, _)| !kind.may_restart_a_node());
            self.stormy_founding = Duration::ZERO;
        }
        Self {
            is_unattended,
            grid: Grid { columns: dice.pick(&[2, 2, 3]), rows: 1, ..self.grid },
            replicas: if count == 6 && dice.chance(0.6) { 5 } else { 3 },
            machines,
            founders,
            has_keeper: false,
            gateways: 1,
            repair_after: millis(dice.pick(&[1_000, 3_000])),
            clients: 3,
            deed_gap: stormy_for * 3 / dice.roll(600..1200),
            stormy_for,
            fault_gap: millis(dice.pick(&[800, 1_500, 3_000])),
            ambushes: dice.pick(&[0.02, 0.05, 0.15]),
            ..self
        }
    }

    /// A gateway serves its clients in lanes of 32, and counts as overloaded when it is slow to get round them.
    fn into_crowded(mut self) -> Self {
        self.faults.push((Kind::Starve, 40));
        Self { gateways: 1, clients: 40, deed_gap: self.deed_gap * 40 / self.clients as u32, ..self }
    }

    /// A row's crossings follow one another, at two commits and several trips each. The load is kept to half of
    /// what that allows, or it would itself explain a long wait.
    fn into_timed(mut self) -> Self {
        self.machines.truncate(self.founders);
        let (clock_error, faults) = (Duration::ZERO, vec![(Kind::Client, 1)]);
        Self {
            is_timed: true,
            deed_gap: self.deed_gap.max(2 * (5 * self.sync_time + 10 * self.latency + millis(5))),
            stormy_founding: Duration::ZERO,
            clock_error,
            faults,
            edge_faults: Vec::new(),
            limits: Limits::default(),
            edges: EdgeSetup { limits: zonedb_edge::Limits::default(), ..self.edges },
            ..self
        }
    }

    /// Rows forget sessions within seconds, and all that is left of them, their calls' births, may be hours out.
    /// Calls run once and in order even then, but may be answered unknown: see `journal/call-records.md`.
    pub fn confounds_births(&self) -> bool {
        self.has_wrong_clocks() && self.limits.shard != Default::default()
    }

    /// The zones' shards, and the shared shard if the game has one or the world was restored.
    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> + use<> {
        (0..self.grid.zone_count() as u16 + u16::from(self.edition == Edition::Sharing || self.is_restored))
            .map(ShardId)
    }

    pub fn has_wrong_clocks(&self) -> bool {
        self.clock_error > millis(10_000)
    }

    /// The processes to which clients connect.
    pub fn entrances(&self) -> Vec<Host> {
        match self.edges.processes {
            0 => (0..self.gateways).map(Host::Gateway).collect(),
            edges => (0..edges).map(Host::Edge).collect(),
        }
    }

    /// The player that a client signs in as.
    pub fn caller(&self, client: usize) -> Key {
        Key(if client < self.players() { client as u64 + 1 } else { 1 })
    }

    /// How many players have clients.
    pub fn players(&self) -> usize {
        self.clients - self.extra_sessions
    }

    /// Whether its few players stand for those of a large world. They watch their surroundings, and each gateway has one
    /// thread with the usual budgets.
    pub fn is_scale_model(&self) -> bool {
        self.has_slow_hosts || self.has_blackout
    }

    pub fn nodes_on(&self, machine: usize) -> Vec<usize> {
        (0..self.machines.len()).filter(|&node| self.machines[node] == machine).collect()
    }
}

fn lean<T>(dice: &mut Dice, options: impl Iterator<Item = (T, u32)>) -> Vec<(T, u32)> {
    let leaning = options.map(|(option, weight)| (option, weight * dice.pick(&[0, 0, 1, 1, 1, 4])));
    leaning.filter(|(_, weight)| *weight > 0).collect()
}

/// Mostly so low that nodes checkpoint and trim all the time, and send snapshots and feed snapshots in many pieces.
fn limits(dice: &mut Dice) -> Limits {
    let usual = Limits::default();
    let limits = Limits {
        shard: if dice.chance(0.3) { tight_limits(dice) } else { usual.shard },
        uncommitted_bytes: dice.pick(&[4_000, usual.uncommitted_bytes, usual.uncommitted_bytes]),
        unsynced_bytes: dice.pick(&[20_000, usual.unsynced_bytes, usual.unsynced_bytes]),
        checkpoint_bytes: dice.pick(&[1, 1, usual.checkpoint_bytes]),
        piece_bytes: dice.pick(&[300, 3_000, usual.piece_bytes]),
        outbox_sender_bytes: dice.pick(&[1_000, usual.outbox_sender_bytes]),
        ..usual
    };
    // Nothing is drawn for these, so that old seeds keep their faults.
    Limits {
        feed_snapshots_waiting: if limits.piece_bytes == 3_000 { 1 } else { usual.feed_snapshots_waiting },
        demotions_per_second: if limits.piece_bytes == 300 { 2 } else { usual.demotions_per_second },
        handovers_per_second: if limits.piece_bytes == 300 { 4 } else { usual.handovers_per_second },
        ..limits
    }
}

fn tight_limits(dice: &mut Dice) -> zonedb_shard::Limits {
    let limits = zonedb_shard::Limits {
        queue_bytes: dice.pick(&[500, 5_000]),
        sessions_kept: dice.pick(&[1, 2, 8]),
        outcomes_per_session: dice.pick(&[2, 64]),
        session_life: millis(dice.pick(&[500, 5_000])),
        pointer_life: millis(dice.pick(&[400, 3_000])),
        ..Default::default()
    };
    // Nothing is drawn for this, so that old seeds keep their faults. At 200 bytes nearly every record is archived.
    // Nor for the slices, in which even a few rows then take several turns.
    let slice_rows = limits.sessions_kept;
    zonedb_shard::Limits { carried_call_bytes: 200 * limits.sessions_kept, slice_rows, ..limits }
}
