//! What an operator asks of a node, the answers, and what nodes say of themselves.
//!
//! Every order may be sent again safely.

pub use crate::weight::Weight;

use crate::backup::{BackupOrder, BackupReport, BackupResponse};
use crate::command::Command;
use crate::doubt::Doubt;
use crate::functions::FunctionReport;
use crate::map::{EdgeReport, Group, Map, Member};
use crate::memory::Memory;
use crate::shared::{Page, PageRequest};
use crate::versions::{ClusterVersion, Release};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;
use zonedb_model::clocks::ClockDoubt;
use zonedb_model::schema::Game;
use zonedb_model::schema::MigrationProgress;
use zonedb_model::ticks::TickTrouble;
use zonedb_model::usage::Consumer;
use zonedb_model::{GatewayId, NodeId, Position, ReplicaId, ShardId, Timestamp};

/// A publish returns this long after the nodes have its game. For so long a gateway can rely on their word for its own.
pub const GAME_LEASE: Duration = Duration::from_millis(500);
/// Each node reports to the directory's writer this often.
pub const REPORT_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Gives a node that has no map the cluster's first. Answered with `Done` if that node's map is, or follows,
    /// this one, and with `Failed` if it is of another history.
    Found(Box<Map>),
    /// Any node answers `Introduced`, with or without a map. One that has lost its cluster's map answers `Failed`.
    Introduce,
    /// Any node answers with its own `Report`, made afresh.
    Status,
    /// The nodes `without` are away or have lost their disks, and the receiver's disk is its latest. Its replicas that are not
    /// doubted then go on without those nodes. Nothing is stored. Answered with `Done`.
    Override { without: Vec<NodeId> },
    /// Clears the node's step, if enough other clocks agree with its own. Answered with `Clock`.
    AcceptTime,
    /// For the directory's writer. Any other node answers `NotWriter`.
    Directory(DirectoryOrder),
    /// From the backup agent or `zonedb restore`. Answered with `Backup`.
    Backup(BackupOrder),
    /// Answered with `Shared`, from the node's copy of the shared tables.
    ReadShared(PageRequest),
    /// An `Override` for nodes that will never start on their folders again. A group that lacks a majority without them then
    /// counts its demoted voter.
    OverrideForGood { without: Vec<NodeId> },
    /// Any node answers with its own `Functions`.
    Functions,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DirectoryOrder {
    /// Answered with `Overview`.
    Overview,
    /// Answered with `Done`. A member that has moved to another address or machine joins again.
    Join(NodeId, Member),
    /// `replacing` is the `game_version` that this game was compiled against. Answered with `Published`.
    Publish { game: Arc<Game>, replacing: u64 },
    /// Starts to empty a node, or puts it back in use. Answered with `Done` once that is on the map.
    Drain { node: NodeId, draining: bool },
    /// Adds a command to the record, in which publishes and drains are put without this. Answered with `Pending` until
    /// it is there, and then with `Done`.
    Record(Command),
    /// Answered with `Commands`.
    Commands,
    /// Starts to empty all of these nodes, or fails and changes nothing. Answered as `Drain` is.
    DrainAll(Vec<NodeId>),
    /// Gives the world its shared shard before it has a shared table. Answered with `Done` once that is on the map.
    AddSharedShard,
    /// Raises the cluster's version to this one, if every server supports it. Answered with `Done` once that is on the map.
    Finalize(ClusterVersion),
    /// Answered with `Done` once every gateway that reports has this version of the game. It takes cluster version 2.
    AwaitGateways { game_version: u64 },
    /// Answered with `Done` if every gateway carries its share of the players, and otherwise with `Waiting`. It is sent only
    /// to a node whose release has cluster version 4, but at any version, since an upgrade is when it is needed.
    CheckShares,
    /// Answered with `Stalls`. It takes cluster version 4.
    CountStalls,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// A sentence for the operator. Asking again will not help.
    Failed(String),
    /// It names the directory's writer if it knows it.
    NotWriter(Option<NodeId>),
    /// What its flags say. `map_version` is 0 if it has no map.
    Introduced {
        node: NodeId,
        member: Member,
        map_version: u64,
        release: Release,
    },
    Report(Box<NodeReport>),
    Clock {
        /// What its clock reads, if this order has cleared a step.
        accepted: Option<Timestamp>,
        /// Why it still may not write.
        doubt: Option<ClockDoubt>,
    },
    Overview(Overview),
    Published {
        game_version: u64,
    },
    Done {
        map_version: u64,
    },
    Backup(BackupResponse),
    /// The order is being carried out. Ask again soon.
    Pending,
    /// The recent commands, oldest first.
    Commands(Vec<Command>),
    /// `None` if the node has no later version than the asker.
    Shared(Option<Page>),
    /// The order cannot be carried out yet, for this reason, and has been dropped. Ask again if it is still wanted.
    Waiting(String),
    Functions(FunctionReport),
    /// For each gateway thread that has any: how many of its clients have been told that their streams are stalled.
    Stalls(Vec<(GatewayId, u32)>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub id: NodeId,
    pub release: Release,
    pub map_version: u64,
    /// The game that it runs now.
    pub game_version: u64,
    /// The version of its copy of the shared tables, if it has one.
    pub shared_version: Option<Position>,
    pub disk: Disk,
    /// Files on its disk are damaged or missing, and have not been written again yet.
    pub is_damaged: bool,
    /// Most of its peers wait far longer for it than for other nodes.
    pub is_slow: bool,
    /// It is so slow that it leaves its writers without waiting for the directory.
    pub is_failing: bool,
    pub pace: NodePace,
    /// What the directory last told it.
    pub weight: Weight,
    /// The servers that it reaches only through another node.
    pub cut_links: Box<[crate::Peer]>,
    /// The zones that its writers have had rows or messages for, and have not reached for seconds.
    pub unreached: Box<[ShardId]>,
    /// The URLs of the gateways that have lately left the map, and have not been replaced.
    pub missing_gateways: Box<[String]>,
    /// The map does not yet show the address, machine or `--hosts` that it was started with.
    pub is_joining: bool,
    /// Why its clock is not confirmed, unless that has only just begun.
    pub clock_doubt: Option<Box<ClockDoubt>>,
    /// It has replicas, and has not got the logical clock since it started. So it writes no zone.
    pub lacks_clock: bool,
    /// From the directory's writer only: the nodes that must answer before it starts that clock.
    pub roll_call: Box<[NodeId]>,
    /// It has been told to stop, and is handing its writers over.
    pub stopping: bool,
    /// Every replica that it has.
    pub replicas: Vec<ReplicaReport>,
    /// The time that this process has spent on each shard's requests and logic since the shard was last idle.
    pub run_times: Box<std::collections::BTreeMap<ShardId, Duration>>,
    /// How many feeds it serves of each of those shards that has any.
    pub feeds: Box<std::collections::BTreeMap<ShardId, u32>>,
    /// The identities and the zones that have lately cost it the most.
    pub heaviest: Vec<Consumer>,
    /// Only for an operator: the last transaction that each shard's log no longer has.
    pub trimmed: Box<[(ShardId, Position)]>,
    /// Only for an operator: for each shard that it writes, the version of that shard's game, and the tables that have
    /// rows which are behind that game.
    pub migrations: Box<std::collections::BTreeMap<ShardId, (u64, Vec<MigrationProgress>)>>,
    /// What it last heard from the backup agent.
    pub backup: Option<Box<BackupReport>>,
    pub memory: Memory,
}

/// How well a node's loop has kept up in the last second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodePace {
    /// How much of that second it was busy by the clock, which includes whatever the kernel or a host took away.
    pub busy: Duration,
    /// The processor time that it used.
    pub processor: Duration,
    /// How long its requests waited to be run, or its input for a turn to end, whichever is longer.
    pub wait: Duration,
    /// It is using a tenth of a processor or more.
    pub is_at_work: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disk {
    #[default]
    Well,
    Slow,
    /// Or failing: writes do not succeed.
    Full,
    /// A write has been waiting for seconds.
    Hung,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub group: Group,
    pub role: Role,
    pub term: u64,
    /// Committed and applied. For the directory, the map's version.
    pub position: Position,
    /// From a writer only, once no change of members is under way or uncommitted: the voters. Otherwise empty.
    pub voters: Vec<ReplicaId>,
    /// From a shard's writer only.
    pub dead_letters: u64,
    /// Set while the group has work that it is not committing. It comes from the leader, unless the data is lost.
    pub stall: Option<Stall>,
    /// From a shard's writer only: the ticks, repeating timers and start hooks that have lately failed or been late.
    pub tick_troubles: Vec<TickTrouble>,
}

/// A group's lack of progress. It is displayed as the rest of a sentence whose subject is the group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    /// How long it has lasted.
    pub span: Duration,
    /// What is in the way now.
    pub cause: StallCause,
}

/// What a stalled group's leader can see of the reason.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StallCause {
    /// Every replica has lost its copy.
    DataLost,
    /// The zone has stopped for good, because this has shown it that some shard has lost committed transactions.
    HistoryLost(String),
    /// The writer's disk is full or failing.
    DiskFull,
    /// The oldest uncommitted entry has not been synced by a majority.
    Unreplicated {
        /// The size of that entry.
        bytes: u64,
        /// The voters that have not acknowledged it.
        lacking: Vec<NodeId>,
    },
    /// The writer's node cannot run the game that the shard needs.
    NoGame,
    /// The writer's node lacks the version of the shared tables that the zone has used.
    NoSharedTables,
    /// The leader's node has not got the logical clock since it started.
    NoLogicalClock,
    /// The writer declines calls because a queue or its log is at its limit.
    Overloaded,
    /// The leader is taking over or handing over.
    ChangingWriter,
    /// Timers or deferred tasks are overdue.
    Timers,
    /// Requests arrive and none is answered, for no reason above.
    Unanswered,
    /// Too many of the followers' disks are nearly full or have hung.
    FollowersDisks,
    /// These voters make a majority, so they may have committed calls that the rest lack.
    Doubted { doubted: Vec<(NodeId, Doubt)>, absent: Vec<NodeId> },
    /// The directory's map is older than one that it has given out.
    MapLost,
    /// The clock of the writer's node is not confirmed. That node's report says why.
    UnknownTime,
    /// The voters that are up lack a majority, since one of them was demoted while it was away.
    Demoted { demoted: NodeId, absent: Vec<NodeId> },
}

impl StallCause {
    /// The nodes to name in `zonedb stop-waiting`, if that would end the wait.
    pub fn nodes_to_write_off(&self) -> Option<Vec<NodeId>> {
        match self {
            Self::Demoted { absent, .. } => Some(absent.clone()),
            Self::Doubted { absent, .. } => Some([&self.folders_to_write_off()?[..], absent].concat()),
            _ => None,
        }
    }

    /// Those of [`Self::nodes_to_write_off`] that may be named while they run, because their folders are in doubt. The others
    /// are only out of the reporting node's reach, and may hold every call.
    pub fn folders_to_write_off(&self) -> Option<Vec<NodeId>> {
        let Self::Doubted { doubted, .. } = self else { return None };
        let (unproven, lost): (Vec<_>, Vec<_>) = doubted.iter().partition(|(_, it)| *it == Doubt::Unproven);
        (!unproven.is_empty()).then(|| lost.into_iter().map(|(node, _): &(NodeId, Doubt)| *node).collect())
    }

    /// A short name, for the label of a metric.
    pub fn name(&self) -> &'static str {
        match self {
            Self::DataLost => "data_lost",
            Self::HistoryLost(_) => "history_lost",
            Self::DiskFull => "disk_full",
            Self::Unreplicated { .. } => "unreplicated",
            Self::NoGame => "no_game",
            Self::NoSharedTables => "no_shared_tables",
            Self::NoLogicalClock => "no_logical_clock",
            Self::Overloaded => "overloaded",
            Self::ChangingWriter => "changing_writer",
            Self::Timers => "timers",
            Self::Unanswered => "unanswered",
            Self::FollowersDisks => "followers_disks",
            Self::Doubted { .. } => "doubted",
            Self::Demoted { .. } => "demoted",
            Self::MapLost => "map_lost",
            Self::UnknownTime => "unknown_time",
        }
    }
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(f, |_| false)
    }
}

impl Stall {
    /// The stall as it is displayed, for a reader who knows which nodes run. It advises giving up no node that `answers`.
    pub fn describe(&self, answers: impl Fn(NodeId) -> bool) -> String {
        fmt::from_fn(|f| self.write(f, &answers)).to_string()
    }

    fn write(&self, f: &mut fmt::Formatter<'_>, answers: impl Fn(NodeId) -> bool) -> fmt::Result {
        let advice_for_running = |absent: &[NodeId]| {
            let node = absent.iter().find(|it| answers(**it))?;
            Some(format!(
                "But node {node} answers, so it is not lost: mend its network or its disk. To give it up, stop it first, and \
                 look at the status again"
            ))
        };
        write!(f, "is NOT COMMITTING, for {} s so far: ", self.span.as_secs())?;
        f.write_str(match &self.cause {
            StallCause::Unreplicated { bytes, lacking } => {
                let nodes = lacking.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ");
                return write!(f, "an entry of {bytes} bytes has not reached the disks of nodes {nodes}");
            }
            StallCause::Doubted { doubted, absent } => {
                let doubts = doubted.iter().map(|(node, doubt)| format!("node {node}'s folder {doubt}"));
                let reasons = Vec::from_iter(doubts.chain(absent.iter().map(|node| format!("node {node} is away"))));
                let first = if absent.is_empty() { "" } else { "Bring back a node that is away, with its folder. " };
                if let Some(nodes) = self.cause.nodes_to_write_off() {
                    if let Some(advice) = advice_for_running(absent) {
                        let reasons = reasons.join("; ");
                        return write!(
                            f,
                            "its latest calls may be only on disks that it cannot trust or reach ({reasons}). {advice}"
                        );
                    }
                    return write!(
                        f,
                        "its latest calls may be only on disks that it cannot trust or reach ({}). {first}If no restarted \
                         node's disk has been put back to an earlier state, run `zonedb stop-waiting {} \
                         --no-disk-was-restored`. Otherwise run \
                         `zonedb adopt FOLDER --address ADDRESS --no-disk-was-restored` on the latest folders of these nodes and start them on \
                         those, or use `zonedb restore`",
                        reasons.join("; "),
                        Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(" ")
                    );
                }
                return write!(
                    f,
                    "its latest calls may be only on disks that it cannot trust or reach ({}). {first}If you have the latest \
                     folder of one of those nodes, stop that node, run `zonedb adopt FOLDER --address ADDRESS \
                     --no-disk-was-restored` and start it on that folder. If those folders are lost, make a new cluster with `zonedb restore`, from a backup or \
                     --from-folders",
                    reasons.join("; ")
                );
            }
            StallCause::Demoted { demoted, absent } => {
                let nodes = Vec::from_iter(absent.iter().map(NodeId::to_string)).join(" ");
                let advice = advice_for_running(absent).unwrap_or_else(|| {
                    format!(
                        "Bring them back. If they have stopped and will never start on their folders again, and no other node's \
                         disk has been put back to an earlier state, run `zonedb stop-waiting {nodes} --no-disk-was-restored --for-good`"
                    )
                });
                return write!(
                    f,
                    "node {demoted} was demoted while it was away, and counts again only once these nodes agree: {nodes}. {advice}"
                );
            }
            StallCause::MapLost => {
                "it has lost changes to the map, so make a new cluster with `zonedb restore`, from a backup or --from-folders"
            }
            StallCause::HistoryLost(sign) => {
                return write!(
                    f,
                    "HISTORY LOST: {sign}. Restore the world from its backup, or with `zonedb restore --from-folders`"
                );
            }
            StallCause::DataLost => {
                "every replica has lost its files, so stop all its nodes, and put back the files of every one before starting any. \
                 Copies of them need `zonedb adopt`. If they are gone, use `zonedb restore`"
            }
            StallCause::DiskFull => "its writer's disk is full or failing",
            StallCause::NoGame => "its writer's node has not loaded the game that it needs",
            StallCause::NoSharedTables => "its writer's node waits for a copy of the shared tables",
            StallCause::NoLogicalClock => {
                "its leader's node waits for the logical clock, which starts once most replicas of every shard are running"
            }
            StallCause::Overloaded => {
                "its writer declines calls, because its log or its queue of writes is full"
            }
            StallCause::ChangingWriter => "its writer keeps changing",
            StallCause::FollowersDisks => "its followers' disks are nearly full or have hung, or those replicas have yet to start or catch up",
            StallCause::UnknownTime => {
                "its writer's clock is not confirmed, and no follower can take over. If most clocks have stepped, or the machines \
                 were off for over a day, check the clocks and then run `zonedb accept-time`"
            }
            StallCause::Timers => "its timers are overdue",
            StallCause::Unanswered => "calls arrive at its writer and none is answered",
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It has committed in its term, and takes calls.
    Writer,
    /// A voter that has caught up and knows its writer.
    Follower,
    /// A voter that knows no writer.
    Electing,
    /// A learner, or a voter that is below its floor or taking a snapshot.
    CatchingUp,
    /// It has restarted, and waits to hear from other voters.
    Starting,
}

/// What the directory's writer has heard, beyond the map.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    pub map_version: u64,
    /// Transactions a second, for each shard that has any.
    pub loads: Vec<(ShardId, u32)>,
    pub gateways: Vec<GatewayLoad>,
    /// The name and the release of each server that has lately been heard.
    pub releases: Vec<(String, Release)>,
    pub edges: Vec<EdgeReport>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayLoad {
    pub id: GatewayId,
    pub clients: u32,
    /// The clients in the queues of logins of all its edges.
    pub logins_waiting: u32,
    pub mirrors: u32,
    /// That of its whole process.
    pub memory: Memory,
    pub is_stopping: bool,
    /// The identities and the zones that have lately cost it the most.
    pub heaviest: Vec<Consumer>,
}

/// A node that starts with its files back makes the others copy from it, although they may have held more.
#[test]
fn the_advice_for_lost_files_is_to_put_back_every_nodes_before_starting_any() {
    let advice = Stall { span: Duration::ZERO, cause: StallCause::DataLost }.to_string();
    assert!(advice.contains("put back the files of every one before starting any"), "{advice}");
}
