//! The summary of a cluster that `zonedb status` and the console show.

pub mod backup;
pub mod functions;
mod memory;
mod migrations;
mod versions;

use backup::BackupSummary;
use comfy_table::{Table, presets};
use memory::Memories;
use migrations::MigrationSummary;
use serde::Serialize;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use versions::Versions;
use zonedb_format::map::Group;
use zonedb_format::operator::{Disk, NodeReport, Role};
use zonedb_model::clocks::ClockDoubt;
use zonedb_model::ticks::TickTrouble;
use zonedb_model::usage::{Account, Consumer, REPORTED_MAX};
use zonedb_model::{GatewayId, HistoryId, NodeId, Position, ShardId};
use zonedb_operator::Status;

/// Lists of zones are cut to this length. `--json` has them all.
const LISTED_MAX: usize = 10;
const STARTING: &str = "has restarted and waits to hear from other voters";
const SILENT: &str = "is silent";
const WAITING_ADVICE: &str = "Restarted replicas wait for silent nodes. Start those. If one is gone for good, and no \
    other node's disk has been put back to an earlier state, run `zonedb stop-waiting NODE --no-disk-was-restored`.";
const DAMAGED: &str = "DAMAGED";
/// What a world with `--replicas 1` risks.
pub const ONE_REPLICA: &str = "Each shard has ONE REPLICA. Its zones stop while its machine is down, and committed calls are \
    lost if its disk fails or is put back to an earlier state. Keep `zonedb backup run` going.";

/// Loads and clients are known only while the directory is up.
#[derive(Serialize)]
pub struct Summary {
    cluster: HistoryId,
    columns: u16,
    rows: u16,
    replicas: u8,
    map_version: u64,
    game_version: u64,
    #[serde(flatten)]
    versions: Versions,
    /// Whom the world waits for, after all its nodes have restarted.
    wait_for_clock: Option<String>,
    /// Each link between two servers that is known to be cut.
    cut_links: Vec<String>,
    /// Why too few gateways are running, if that is so.
    lack_of_gateways: Option<String>,
    /// Why the gateways are still taking over players from each other, if that is so.
    unfilled_gateway: Option<String>,
    /// The clients that have been told that their streams are stalled.
    stalled_clients: Option<u32>,
    /// The clients in the queues of logins, as the gateway that hears most of them reports it.
    logins_waiting: Option<u32>,
    directory: Quorum,
    /// If the game has shared tables.
    shared: Option<SharedShard>,
    nodes: Vec<Node>,
    gateways: Vec<Gateway>,
    memory: Memories,
    zones: Vec<Zone>,
    /// The identities and zones that each server reports as its heaviest, all together and the heaviest first.
    heaviest: Vec<Heavy>,
    /// `None` if no running node has heard from a backup agent.
    backup: Option<BackupSummary>,
    migrations: MigrationSummary,
}

/// What an identity or a zone has lately taken of one server.
#[derive(Serialize)]
struct Heavy {
    /// `player` or `zone`.
    kind: &'static str,
    /// A player's key, or a zone's shard.
    id: u64,
    /// Such as `node 2`.
    server: String,
    /// As a fraction of one core.
    cores: f64,
    bytes_a_second: u64,
}

#[derive(Serialize)]
struct Node {
    id: NodeId,
    machine: String,
    address: String,
    state: &'static str,
    /// Why it may not write, if its clock is not confirmed.
    clock_doubt: Option<String>,
    replicas: usize,
    writers: usize,
    load: u32,
}

#[derive(Serialize)]
struct Gateway {
    /// In hex, since it does not fit a JavaScript number.
    id: String,
    url: String,
    zones: usize,
    clients: Option<u32>,
    mirrors: Option<u32>,
    /// Those of its clients whose streams are stalled.
    stalled: Option<u32>,
}

#[derive(Serialize)]
struct Zone {
    shard: ShardId,
    x: u16,
    y: u16,
    position: Option<Position>,
    /// Transactions a second.
    load: u32,
    /// In transactions, of the slowest replica.
    lag: u64,
    dead_letters: u64,
    /// The ticks, repeating timers and start hooks that have lately failed or been late.
    tick_troubles: Vec<TickTrouble>,
    #[serde(flatten)]
    quorum: Quorum,
}

#[derive(Serialize)]
struct SharedShard {
    shard: ShardId,
    /// The latest that any node has.
    version: Option<Position>,
    dead_letters: u64,
    /// The repeating timers that have lately failed or been late.
    tick_troubles: Vec<TickTrouble>,
    #[serde(flatten)]
    quorum: Quorum,
}

#[derive(Serialize)]
struct Quorum {
    writer: Option<NodeId>,
    followers: Vec<NodeId>,
    /// Each replica that takes no part, and why.
    trouble: Vec<String>,
    /// Why it is not committing, if it has work and is not.
    stall: Option<String>,
    /// How its replicas break the rules of placement, if they do.
    misplacement: Option<String>,
}

impl Summary {
    pub fn of(status: &Status) -> Self {
        let (map, grid) = (&status.map, status.map.world.grid);
        let loads: BTreeMap<_, _> = status.overview.iter().flat_map(|it| it.loads.iter().copied()).collect();
        let zone = |shard| {
            let ((x, y), load) = (grid.zone(shard), loads.get(&shard).copied().unwrap_or(0));
            let (position, lag) = (status.position(shard), status.lag(shard));
            let dead_letters = status.dead_letter_count(shard);
            let (tick_troubles, quorum) =
                (status.tick_troubles(shard).to_vec(), quorum(status, shard.into()));
            Zone { shard, x, y, position, load, lag, dead_letters, tick_troubles, quorum }
        };
        let zones: Vec<_> = grid.shards().map(zone).collect();
        let mut nodes: Vec<_> = map.nodes.keys().map(|id| node(status, *id, &zones)).collect();
        nodes.sort_by(|a, b| a.machine.cmp(&b.machine));
        Self {
            cluster: map.world.history,
            backup: status.backup().map(BackupSummary::of),
            migrations: MigrationSummary::of(status),
            columns: grid.columns,
            rows: grid.rows,
            replicas: map.world.replicas,
            map_version: map.version,
            game_version: map.game_version,
            versions: Versions::of(status),
            wait_for_clock: status.wait_for_clock(),
            cut_links: status.cut_links(),
            lack_of_gateways: status.lack_of_gateways(),
            unfilled_gateway: status.unfilled_gateway.clone(),
            stalled_clients: status.stalled_clients().map(|(stalled, _)| stalled),
            logins_waiting: status
                .overview
                .iter()
                .flat_map(|it| &it.gateways)
                .map(|it| it.logins_waiting)
                .max(),
            directory: quorum(status, Group::Directory),
            shared: map.shared_shard().map(|shard| SharedShard {
                shard,
                version: status.reports.values().filter_map(|report| report.shared_version).max(),
                dead_letters: status.dead_letter_count(shard),
                tick_troubles: status.tick_troubles(shard).to_vec(),
                quorum: quorum(status, shard.into()),
            }),
            nodes,
            gateways: map.gateways.keys().map(|id| gateway(status, *id)).collect(),
            memory: Memories::of(status),
            zones,
            heaviest: heaviest(status),
        }
    }

    pub fn text(&self) -> String {
        let Self { columns, rows, replicas, game_version, .. } = self;
        let directory = match self.directory.writer {
            Some(writer) => format!("The directory is written by node {writer}."),
            None => {
                "The directory is DOWN: calls and streams go on, but nothing is repaired or measured.".into()
            }
        };
        let game = match game_version {
            0 => "no game yet: `zonedb publish` gives it one".into(),
            _ => format!("game version {game_version}"),
        };
        let mut parts =
            vec![format!("{columns}x{rows} zones, {replicas} replicas each, {game}. {directory}")];
        parts.extend((*replicas == 1).then(|| ONE_REPLICA.into()));
        parts.extend(self.shared.iter().map(|SharedShard { shard, version, .. }| {
            format!("The shared tables are in shard {shard}, at version {}.", or_dash(*version))
        }));
        let node = |it: &Node| {
            cells(&[&it.machine, &it.id, &it.address, &it.state, &it.replicas, &it.writers, &it.load])
        };
        parts.push(table("machine node address state replicas writers txn/s", self.nodes.iter().map(node)));
        parts.extend(self.nodes.iter().filter_map(|node| node.clock_doubt.clone()).take(LISTED_MAX));
        let gateway =
            |it: &Gateway| cells(&[&it.id, &it.url, &it.zones, &or_dash(it.clients), &or_dash(it.mirrors)]);
        if self.gateways.is_empty() {
            parts.push("No gateway has reported: start one with `zonedb gateway`.".into());
        } else {
            parts.push(table("gateway url zones clients mirrors", self.gateways.iter().map(gateway)));
        }
        parts.extend(self.lack_of_gateways.iter().map(|why| format!("GATEWAYS MISSING: {why}.")));
        parts.extend(self.unfilled_gateway.iter().map(|why| format!("Stop no gateway now: {why}.")));
        parts.extend(self.memory.text());
        parts.extend(self.memory.shortages());
        parts.extend(self.queue_of_logins());
        let mut hottest: Vec<_> = self.zones.iter().collect();
        hottest.sort_by_key(|zone| Reverse((zone.load, zone.lag)));
        let zone = |it: &Zone| {
            let (writer, at) = (or_dash(it.quorum.writer), format!("{},{}", it.x, it.y));
            cells(&[&at, &it.shard, &writer, &or_dash(it.position), &it.load, &it.lag])
        };
        parts.push(table(
            "zone shard writer position txn/s lag",
            hottest.into_iter().take(LISTED_MAX).map(zone),
        ));
        parts.extend(["player", "zone"].into_iter().filter_map(|kind| self.heaviest_of(kind)));
        parts.push(self.versions.text());
        parts.push(BackupSummary::text(self.backup.as_ref(), self.cluster));
        parts.extend(self.dead_letters());
        parts.extend(self.tick_troubles());
        parts.extend(self.migrations.text());
        parts.extend(self.troubles());
        parts.extend(self.stalled_streams());
        parts.join("\n\n")
    }

    /// What needs attention, though the servers may pass every check. It is in the words of [`Self::text`].
    pub fn warnings(&self) -> Vec<String> {
        let all =
            [self.tick_troubles(), self.dead_letters(), self.memory.shortages(), self.queue_of_logins()];
        all.into_iter().flatten().collect()
    }

    /// Says in a few words how the game's own code is failing, if it is.
    pub fn game_trouble(&self) -> Option<String> {
        let of_zones = self.zones.iter().flat_map(|zone| &zone.tick_troubles);
        let mut troubles = of_zones.chain(self.shared.iter().flat_map(|it| &it.tick_troubles));
        let failing =
            troubles.find(|it| it.error.is_some()).map(|it| format!("`{}` is failing", it.function));
        let letters = self.dead_letters().map(|_| "dead letters wait".into());
        let parts: Vec<_> = failing.into_iter().chain(letters).collect();
        (!parts.is_empty()).then(|| parts.join(", and "))
    }

    fn stalled_streams(&self) -> Option<String> {
        let count = self.stalled_clients.filter(|count| *count > 0)?;
        let clients: u32 = self.gateways.iter().filter_map(|it| it.clients).sum();
        let worst = self.gateways.iter().max_by_key(|it| it.stalled)?;
        Some(format!(
            "STALLED STREAMS: {count} of {clients} clients wait for some zone, {} of them on gateway {} at {}. If that zone \
             runs, their gateway is still fetching it, or is behind with its feed.",
            or_dash(worst.stalled),
            worst.id,
            worst.url
        ))
    }

    fn queue_of_logins(&self) -> Option<String> {
        let count = self.logins_waiting.filter(|count| *count > 0)?;
        Some(format!(
            "The world is FULL, with {count} in the queue of logins. Add servers to let them in sooner."
        ))
    }

    fn heaviest_of(&self, kind: &str) -> Option<String> {
        let row = |it: &Heavy| {
            cells(&[&it.id, &it.server, &format!("{:.1}%", it.cores * 100.0), &(it.bytes_a_second / 1000)])
        };
        let rows: Vec<_> =
            self.heaviest.iter().filter(|it| it.kind == kind).take(REPORTED_MAX).map(row).collect();
        (!rows.is_empty()).then(|| table(&format!("heaviest-{kind} server cpu kB/s"), rows.into_iter()))
    }

    fn dead_letters(&self) -> Option<String> {
        let of_zones = self.zones.iter().map(|zone| (zone.dead_letters, zone.shard));
        let counts = of_zones.chain(self.shared.iter().map(|it| (it.dead_letters, it.shard)));
        let (most, shard) = counts.clone().max().filter(|(count, _)| *count > 0)?;
        let total: u64 = counts.map(|(count, _)| count).sum();
        Some(format!(
            "DEAD LETTERS: {total}, of which {most} in shard {shard}. They take memory and disk until they are cleared: \
             see `zonedb dead-letters`."
        ))
    }

    fn tick_troubles(&self) -> Option<String> {
        let of_each = self.zones.iter().flat_map(|zone| zone.tick_troubles.iter().map(move |it| (zone, it)));
        let of_zones = of_each.map(|(zone, it)| format!("\n  zone {},{}: {it}", zone.x, zone.y));
        let shared = self.shared.iter().flat_map(|it| &it.tick_troubles);
        let lines: Vec<_> = of_zones.chain(shared.map(|it| format!("\n  the shared shard: {it}"))).collect();
        let listed = lines[..lines.len().min(LISTED_MAX)].concat();
        (!lines.is_empty()).then(|| {
            format!(
                "TICKS, TIMERS AND MESSAGES that wait, or have lately failed or been late: {}.{listed}",
                lines.len()
            )
        })
    }

    fn groups(&self) -> impl Iterator<Item = (Group, &Quorum)> {
        let shards = self.zones.iter().map(|zone| (Group::Shard(zone.shard), &zone.quorum));
        let shared = self.shared.iter().map(|it| (Group::Shard(it.shard), &it.quorum));
        std::iter::once((Group::Directory, &self.directory)).chain(shards).chain(shared)
    }

    fn troubles(&self) -> Vec<String> {
        let stalls = self.list("Stalled", |quorum| quorum.stall.as_ref());
        let misplacements =
            self.list("Misplaced, until there is a node to move to", |it| it.misplacement.as_ref());
        let damaged = self.nodes.iter().any(|node| node.state == DAMAGED);
        let damage =
            damaged.then(|| "A DAMAGED node has lost files, and is writing them again from memory.".into());
        let wait = self.wait_for_clock.as_ref().map(|why| format!("The world is WAITING: {why}."));
        let waits = |quorum: &Quorum| {
            let says = |what| quorum.trouble.iter().any(|it| it.ends_with(what));
            quorum.writer.is_none() && quorum.stall.is_none() && says(STARTING) && says(SILENT)
        };
        let advice = self.groups().any(|(_, quorum)| waits(quorum)).then(|| WAITING_ADVICE.into());
        let cuts = self.cut_links[..self.cut_links.len().min(LISTED_MAX)].join("\n  ");
        let cuts = (!cuts.is_empty()).then(|| format!("CUT LINKS: {}.\n  {cuts}", self.cut_links.len()));
        let troubles: Vec<_> = [wait, stalls, cuts, misplacements, damage, self.shortages(), advice]
            .into_iter()
            .flatten()
            .collect();
        if troubles.is_empty() {
            vec!["Every shard has its writer and all its replicas.".into()]
        } else {
            troubles
        }
    }

    /// The groups of which `trouble` has something to say, under a heading.
    fn list(&self, heading: &str, trouble: impl Fn(&Quorum) -> Option<&String>) -> Option<String> {
        let line = |(group, quorum)| Some(format!("\n  {group} {}", trouble(quorum)?));
        let lines: Vec<_> = self.groups().filter_map(line).collect();
        let listed = lines[..lines.len().min(LISTED_MAX)].concat();
        (!lines.is_empty()).then(|| format!("{heading}: {}.{listed}", lines.len()))
    }

    fn shortages(&self) -> Option<String> {
        let is_short =
            |it: &Quorum| it.writer.is_none() || it.followers.len() + 1 < usize::from(self.replicas);
        let mut short: Vec<_> = self.groups().filter(|(_, quorum)| is_short(quorum)).collect();
        if short.is_empty() {
            return None;
        }
        short.sort_by_key(|(_, quorum)| quorum.writer.is_some());
        let stopped = short.iter().filter(|(_, quorum)| quorum.writer.is_none()).count();
        let line = |(group, quorum): &(Group, &Quorum)| {
            let writer = if quorum.writer.is_none() { " has NO WRITER" } else { "" };
            format!("\n  {group}{writer}: {}", quorum.trouble.join(", "))
        };
        let lines: String = short.iter().take(LISTED_MAX).map(line).collect();
        Some(format!("Short of a replica: {}, of which without a writer: {stopped}.{lines}", short.len()))
    }
}

fn node(status: &Status, id: NodeId, zones: &[Zone]) -> Node {
    let (member, report) = (&status.map.nodes[&id], status.reports.get(&id));
    let replicas =
        status.map.placements.iter().filter(|placement| placement.nodes().any(|node| node == id)).count();
    let is_empty = replicas == 0 && status.map.directory.nodes().all(|node| node != id);
    let state = match report {
        _ if member.draining && is_empty => "drained",
        None => "SILENT",
        Some(NodeReport { disk: Disk::Full, .. }) => "DISK FULL",
        Some(NodeReport { disk: Disk::Hung, .. }) => "DISK HUNG",
        Some(NodeReport { is_damaged: true, .. }) => DAMAGED,
        Some(NodeReport { disk: Disk::Slow, .. }) => "DISK SLOW",
        Some(NodeReport { clock_doubt: Some(doubt), .. }) => match **doubt {
            ClockDoubt::Disputed { .. } => "WRONG CLOCK",
            ClockDoubt::Stepped { .. } => "CLOCK STEPPED",
            ClockDoubt::Unheard { .. } => "CLOCK UNCONFIRMED",
        },
        Some(NodeReport { is_slow: true, .. }) => "SLOW",
        Some(NodeReport { stopping: true, .. }) => "stopping",
        Some(_) if member.draining => "draining",
        Some(_) => "up",
    };
    let written = zones.iter().filter(|zone| zone.quorum.writer == Some(id));
    let (writers, load) = (written.clone().count(), written.map(|zone| zone.load).sum());
    Node {
        id,
        machine: member.machine.clone(),
        address: member.address.clone(),
        state,
        clock_doubt: report.and_then(|it| it.clock_doubt.as_deref()).map(|doubt| match doubt {
            ClockDoubt::Stepped { time } => {
                format!("Node {id} {doubt}. Its clock reads {}.", zonedb_backup::show_time(*time))
            }
            _ => format!("Node {id} {doubt}."),
        }),
        replicas,
        writers,
        load,
    }
}

fn gateway(status: &Status, id: GatewayId) -> Gateway {
    let load = status.overview.iter().flat_map(|overview| &overview.gateways).find(|load| load.id == id);
    Gateway {
        id: format!("{:016x}", id.0),
        url: status.map.gateways[&id].url.clone(),
        zones: status.map.regions.keys().filter(|zone| status.map.serves(id, **zone)).count(),
        clients: load.map(|load| load.clients),
        mirrors: load.map(|load| load.mirrors),
        stalled: load.and(status.stalls.as_ref()).map(|stalls| stalls.get(&id).copied().unwrap_or(0)),
    }
}

fn heaviest(status: &Status) -> Vec<Heavy> {
    let nodes = status.reports.values().map(|it| (format!("node {}", it.id), &it.heaviest));
    let gateways = status.overview.iter().flat_map(|overview| &overview.gateways);
    let servers = nodes.chain(gateways.map(|it| (format!("gateway {:016x}", it.id.0), &it.heaviest)));
    let mut all: Vec<_> =
        servers.flat_map(|(server, list)| list.iter().map(move |it| (server.clone(), it))).collect();
    all.sort_by(|(_, a), (_, b)| b.usage.share().total_cmp(&a.usage.share()));
    let heavy = |(server, Consumer { account, usage }): (String, &Consumer)| {
        let (kind, id) = match *account {
            Account::Identity(key) => ("player", key.0),
            Account::Zone(shard) => ("zone", shard.0.into()),
        };
        Heavy { kind, id, server, cores: usage.cores, bytes_a_second: usage.bytes_a_second as u64 }
    };
    all.into_iter().map(heavy).collect()
}

fn quorum(status: &Status, group: Group) -> Quorum {
    let trouble = |node: NodeId| {
        let role = status
            .replicas(group)
            .iter()
            .find(|(holder, _)| *holder == node)
            .map(|(_, replica)| replica.role);
        let what = match role {
            Some(Role::Writer) if status.writer(group).is_some_and(|writer| writer != node) => {
                "is the writer of an earlier term"
            }
            Some(Role::Writer | Role::Follower) => return None,
            Some(Role::Electing) => "knows no writer",
            Some(Role::CatchingUp) => "is catching up",
            Some(Role::Starting) => STARTING,
            None if status.reports.contains_key(&node) => "has no replica yet",
            None => SILENT,
        };
        Some(format!("node {node} {what}"))
    };
    let nodes = status.map.placement_of(group).into_iter().flat_map(|placement| placement.nodes());
    Quorum {
        writer: status.writer(group),
        followers: status.followers(group),
        trouble: nodes.filter_map(trouble).collect(),
        stall: status.describe_stall(group),
        misplacement: status.misplacement(group),
    }
}

fn table(header: &str, rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header.to_uppercase().split(' ')).add_rows(rows);
    table.trim_fmt()
}

fn cells(values: &[&dyn ToString]) -> Vec<String> {
    values.iter().map(|value| value.to_string()).collect()
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
