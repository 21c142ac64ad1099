//! The one judgement of a cluster's health, behind `zonedb status --check`, the console and the alerts.

use crate::Status;
use crate::status::is_doubted;
use zonedb_format::map::{Group, Placement};
use zonedb_format::operator::{Disk, NodeReport, Role};

/// A few streams stall in any large world, as behind a slow teleport. It is trouble if one in this many has,
const STALLED_ONE_IN: u32 = 20;
/// and if they are more than this many.
const FEW_STALLED: u32 = 32;

/// A kind of reason for which a cluster is not healthy.
#[derive(Clone, Copy)]
pub struct Check {
    /// Its label in metrics.
    pub name: &'static str,
    /// Whether the cluster is not as its map says while this fails.
    bars_readiness: bool,
    finding: fn(&Status) -> Option<String>,
}

impl Check {
    /// In the order in which an operator should put things right.
    pub const ALL: [Self; 12] = [
        Self { name: "stalled", bars_readiness: true, finding: stalled },
        Self { name: "node", bars_readiness: true, finding: unfit_node },
        Self { name: "no_writer", bars_readiness: true, finding: lack_of_writer },
        Self { name: "replicas", bars_readiness: true, finding: unsettled_group },
        Self { name: "clock", bars_readiness: false, finding: Status::wrong_clock },
        Self { name: "cut_link", bars_readiness: false, finding: |it| it.cut_links().into_iter().next() },
        Self { name: "no_gateway", bars_readiness: false, finding: lack_of_any_gateway },
        Self { name: "gateways", bars_readiness: false, finding: Status::lack_of_gateways },
        Self { name: "streams", bars_readiness: false, finding: stalled_streams },
        Self { name: "shares", bars_readiness: false, finding: |it| it.unfilled_gateway.clone() },
        Self { name: "migration", bars_readiness: false, finding: failed_migration },
        Self::UNANSWERED,
    ];
    /// It also stands for a cluster that gives no status at all.
    pub const UNANSWERED: Self = Self { name: "unanswered", bars_readiness: false, finding: unanswered };

    /// Says what is wrong, if this check fails.
    pub fn finding(&self, status: &Status) -> Option<String> {
        (self.finding)(status)
    }
}

impl Status {
    /// The first thing that an operator should put right, if there is one.
    pub fn trouble(&self) -> Option<String> {
        Check::ALL.iter().find_map(|check| check.finding(self))
    }

    /// The first reason why the cluster is not as its map says, if there is one.
    pub fn unreadiness(&self) -> Option<String> {
        Check::ALL.iter().filter(|check| check.bars_readiness).find_map(|check| check.finding(self))
    }
}

fn stalled(status: &Status) -> Option<String> {
    let stall = |(group, _)| Some(format!("{group} {}", status.describe_stall(group)?));
    let unconfirmed = status.clock_doubt_among(|replica| replica.role == Role::Writer);
    // The logical clock cannot start while the directory waits for a folder.
    let wait = || status.wait_for_clock().filter(|_| !status.stall(Group::Directory).is_some_and(is_doubted));
    unconfirmed.or_else(wait).or_else(|| status.map.groups().find_map(stall))
}

fn unfit_node(status: &Status) -> Option<String> {
    let version = status.map.game_version;
    status.reports.values().find_map(|report| match report {
        NodeReport { id, is_damaged: true, .. } => Some(format!("node {id} has damaged or missing files")),
        // Its replicas may still call themselves followers, but they take no entries and fall ever further behind.
        NodeReport { id, disk: Disk::Full, replicas, .. } if !replicas.is_empty() => {
            Some(format!("node {id} has a full disk, and its replicas take no writes"))
        }
        NodeReport { id, disk: Disk::Hung, replicas, .. } if !replicas.is_empty() => {
            Some(format!("node {id}'s disk has hung, and its replicas store nothing"))
        }
        NodeReport { id, is_joining: true, .. } => {
            Some(format!("the map does not have node {id}'s flags yet"))
        }
        NodeReport { id, game_version, replicas, .. }
            if *game_version < version && replicas.iter().any(|it| it.group != Group::Directory) =>
        {
            Some(format!("node {id} has not loaded version {version} of the game: its log says why"))
        }
        _ => None,
    })
}

fn lack_of_writer(status: &Status) -> Option<String> {
    let (group, _) = status.map.groups().find(|(group, _)| status.writer(*group).is_none())?;
    Some(format!("{group} has no writer"))
}

fn unsettled_group(status: &Status) -> Option<String> {
    status.map.groups().find_map(|(group, placement)| why_unsettled(status, group, placement))
}

/// `None` too for a group that has no writer.
pub(crate) fn why_unsettled(status: &Status, group: Group, placement: &Placement) -> Option<String> {
    match status.writer(group)? {
        _ if !status.is_whole(group) => Some(format!("{group} is short of a replica")),
        _ if !placement.leaving.is_empty() => Some(format!("{group} is moving")),
        _ if let Some(why) = status.misplacement(group) => Some(format!("{group} {why}")),
        writer if writer != placement.writer => {
            Some(format!("{group} is written by node {writer}, not {}", placement.writer))
        }
        _ => None,
    }
}

fn stalled_streams(status: &Status) -> Option<String> {
    let (stalled, clients) = status.stalled_clients()?;
    (stalled > FEW_STALLED && stalled >= clients / STALLED_ONE_IN)
        .then(|| format!("the streams of {stalled} of {clients} clients are stalled"))
}

fn lack_of_any_gateway(status: &Status) -> Option<String> {
    let is_serving = status.overview.as_ref()?.gateways.iter().any(|it| !it.is_stopping);
    status.lack_of_gateways().filter(|_| !is_serving)
}

fn failed_migration(status: &Status) -> Option<String> {
    let progress = status.migrations().into_iter().find(|progress| progress.failed > 0)?;
    let table = &status.map.game.schema.table(progress.table)?.name;
    Some(format!(
        "{} rows of `{table}` cannot be migrated: correct the migration, and publish",
        progress.failed
    ))
}

fn unanswered(status: &Status) -> Option<String> {
    (status.overview.is_none() && !status.map.gateways.is_empty())
        .then(|| "the directory's writer has not said which gateways run".into())
}
