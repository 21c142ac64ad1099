//! The node's answers to the backup agent, and how much of its logs it keeps for one that is absent or behind.
//!
//! Each survey says how old the newest stored moment is, so the node knows until when its commits are in the store. Replicas
//! keep what came later, beyond the retention. Once that is more than the node can spare, it lets go of all of it, and keeps
//! logs again from the next moment that is stored. So a backup that has been given up costs nothing for long.
//!
//! A node that has started keeps its logs likewise, until an agent speaks or the directory says that there is no backup.

use super::Node;
use super::routing::group_of;
use crate::api::BACKUP_HISTORY_DIVISOR;
use crate::context::NodeContext;
use crate::machine::Machine;
use crate::replica::Replica;
use crate::replicas::Replicas;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::backup::{
    BackupOrder, BackupReport, BackupResponse, BackupStatus, LogEnds, LogPage, SnapshotPage, Survey,
};
use zonedb_format::command::{AgentNote, Command};
use zonedb_format::map::{Delta, Edit};
use zonedb_format::memory::Memory;
use zonedb_format::operator::Response;
use zonedb_format::record::Payload;
use zonedb_format::replica::GroupId;
use zonedb_format::versions::ClusterVersion;
use zonedb_model::schema::Game;
use zonedb_model::{Moment, codec, rare};

/// An answer holds at most this many times `Limits::piece_bytes`, or one batch if that is more.
const PIECES_AN_ANSWER: usize = 4;
/// How many locations a node remembers.
const LOCATIONS_MAX: usize = 16;
/// How long a location's silent agent is reported while another location's runs. It may have been stopped for good.
const MISSED_FOR: Duration = Duration::from_secs(24 * 3600);
/// The logs that are kept for a backup may take this fraction of the free memory, and of the disk's spare room. A log takes
/// up to four times its size on the disk.
const SPARE_DIVISOR: u64 = 8;
const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// What one location's agent last said, and when.
struct Heard {
    at: Moment,
    status: BackupStatus,
    /// It has gone on after another location's agent spoke, so that one has not replaced it.
    is_beside_another: bool,
}

impl Heard {
    /// The location has all that was committed before this time.
    fn stored_until(&self) -> Moment {
        let age = u64::try_from(self.status.age.as_micros()).unwrap_or(u64::MAX);
        self.status.newest.map_or(Moment(0), |_| Moment(self.at.0.saturating_sub(age)))
    }
}

/// What a node knows of backups.
#[derive(Default)]
pub struct Backup {
    /// One for each location, the latest first.
    heard: Vec<Heard>,
    /// When it first heard any agent.
    first_heard: Option<Moment>,
    /// Whether the directory has an agent's receipt, so that there is a backup although no agent may have spoken since this
    /// node started. The value is `None` until the node has learnt which.
    has_receipt: Option<bool>,
    /// The node wrote the directory at the last review. Another replica may lack a receipt because it is behind.
    is_directory_writer: bool,
    /// When it last let go of the logs that it had kept.
    gave_up: Option<Moment>,
    review_at: Moment,
}

impl Backup {
    /// Decides from when on the replicas keep their logs for a backup.
    pub fn review(&mut self, node: &mut NodeContext, replicas: &Replicas, memory: Memory) {
        if node.now < self.review_at {
            return;
        }
        self.review_at = node.now + REVIEW_EVERY;
        self.is_directory_writer =
            replicas.get(GroupId::DIRECTORY).and_then(Replica::planning_term).is_some();
        if self.has_receipt != Some(true) {
            let is_found = replicas.commands().iter().any(|it| it.name == Command::BACKUP);
            if is_found || self.is_directory_writer {
                self.learn(is_found);
            }
        }
        let kept: usize = replicas.iter().map(|it| it.checkpoints.bytes_for_backup(it.log())).sum();
        let spare = node.writes.spare_room.into_iter().chain(memory.is_known().then_some(memory.available));
        let most = (node.config.limits.log_bytes / BACKUP_HISTORY_DIVISOR) as u64;
        let limit = spare.map(|bytes| bytes / SPARE_DIVISOR).fold(most, u64::min);
        if node.backed_up_until.is_some() && (kept as u64 > limit || kept > 0 && node.writes.is_cramped) {
            rare!("node: the logs that were kept for a backup were given up");
            tracing::warn!(
                kept,
                limit,
                "no room to keep logs for the backup any longer: its history may get a gap"
            );
            self.gave_up = Some(node.now);
        }
        let may_exist = self.has_receipt.unwrap_or_else(|| directory_answers(node));
        let unheard = (may_exist && self.heard.is_empty()).then_some(Moment(0));
        let times = self.heard.iter().map(Heard::stored_until).chain(unheard);
        node.backed_up_until = times.filter(|time| self.gave_up < Some(*time)).min();
    }

    /// Takes the directory's word on whether there is a backup. A no that has been overtaken by a yes changes nothing.
    pub fn learn(&mut self, has_receipt: bool) {
        self.has_receipt = self.has_receipt.max(Some(has_receipt));
    }

    /// What to tell a node that reports no agent, if this node can tell.
    pub fn answer(&self, node: &NodeContext) -> Option<bool> {
        self.has_receipt.filter(|exists| (*exists || self.is_directory_writer) && directory_answers(node))
    }

    pub fn has_given_up(&self) -> bool {
        self.gave_up.is_some()
    }

    fn hear(&mut self, at: Moment, status: BackupStatus) {
        let index = self.heard.iter().position(|it| it.status.location == status.location);
        let is_beside_another =
            index.is_some_and(|index| self.heard.remove(index).is_beside_another || index > 0);
        self.heard.insert(0, Heard { at, status, is_beside_another });
        self.first_heard.get_or_insert(at);
        self.heard.truncate(LOCATIONS_MAX);
    }
}

/// Whether the cluster's version lets the directory tell nodes if there is a backup.
fn directory_answers(node: &NodeContext) -> bool {
    node.atlas.map().is_some_and(|map| map.cluster_version >= ClusterVersion::FOURTH)
}

impl Node {
    /// What this node last heard of the backup, if an agent has spoken to it since it started.
    pub fn backup_report(&self) -> Option<BackupReport> {
        let (Heard { at, status, .. }, others) = self.backup.heard.split_first()?;
        // The directory remembers which agents ran beside another before this node started.
        let is_recent = |it: &&Command| self.context.wall - it.time < MISSED_FOR + AgentNote::RENEWED_EVERY;
        let notes = self.replicas.commands().iter().rev().take_while(is_recent).filter_map(AgentNote::of);
        let notes = Vec::from_iter(notes.filter(|note| note.is_beside_another));
        let is_beside_another =
            |it: &&Heard| it.is_beside_another || notes.iter().any(|note| note.is_for(&it.status.location));
        let is_unheard = |note: &&AgentNote| {
            self.backup.first_heard.is_some_and(|first| self.context.now - first > note.heard_within)
                && self.backup.heard.iter().all(|it| !note.is_for(&it.status.location))
        };
        let unheard = BTreeSet::from_iter(notes.iter().filter(is_unheard).map(|note| note.location));
        let unheard = unheard
            .iter()
            .map(|it| format!("the agent for {it} has not been heard from since a node's restart"));
        let missed = others.iter().filter(is_beside_another).filter_map(|it| {
            let (silence, location) = (self.context.now - it.at, &it.status.location);
            (it.status.age_limit..MISSED_FOR).contains(&silence).then(|| {
                format!("the agent for {location} has not been heard from for {} s", silence.as_secs())
            })
        });
        let trouble = status
            .trouble
            .clone()
            .into_iter()
            .chain(missed)
            .chain(unheard)
            .reduce(|all, one| format!("{all}; {one}"));
        let silence = self.context.now - *at;
        let (location, age) = (status.path().to_owned(), status.age.saturating_add(silence));
        let status = BackupStatus { location, age, trouble, ..status.clone() };
        Some(BackupReport { status, silence })
    }

    pub(super) fn on_backup_order(&mut self, order: BackupOrder) -> Response {
        let mut budget = self.context.config.limits.piece_bytes * PIECES_AN_ANSWER;
        // A node of no cluster is reached by the agent of any. One with a map is reached only by its own cluster's.
        if let BackupOrder::Survey(Some(status)) | BackupOrder::SurveyWithEnds(Some(status)) = &order
            && self.map().is_some()
        {
            self.backup.hear(self.context.now, status.clone());
        }
        Response::Backup(match order {
            BackupOrder::Survey(_) => BackupResponse::Survey(self.survey().into()),
            BackupOrder::SurveyWithEnds(_) => BackupResponse::SurveyWithEnds(
                self.survey().into(),
                self.log_ends(),
                self.context.config.address.clone(),
            ),
            BackupOrder::ReadCommands(timeline, _)
            | BackupOrder::ReadLogs(timeline, _)
            | BackupOrder::ReadSnapshot { timeline, .. }
                if self.timeline() != Some(timeline) =>
            {
                return Response::Waiting("this node is not in that timeline".into());
            }
            BackupOrder::ReadCommands(_, after) => {
                let later = self.replicas.commands().iter().filter(|command| command.map_version > after);
                return Response::Commands(later.cloned().collect());
            }
            BackupOrder::ReadLogs(_, tips) => {
                let pages = tips.into_iter().map_while(|(shard, tip)| {
                    let replica = group_of(shard).and_then(|group| self.replicas.get(group));
                    (budget > 0).then(|| {
                        (shard, replica.map_or(LogPage::Nothing, |it| it.read_log(tip, &mut budget)))
                    })
                });
                BackupResponse::Logs(pages.collect())
            }
            BackupOrder::ReadSnapshot { shard, at_least, resume, limit, .. } => {
                let budget = budget.min(limit);
                let replica = group_of(shard).and_then(|group| self.replicas.get_mut(group));
                let page = replica.map(|it| it.read_snapshot(&mut self.context, at_least, resume, budget));
                BackupResponse::Snapshot(page.unwrap_or(SnapshotPage::Unavailable))
            }
            BackupOrder::ReadGame(version) => {
                BackupResponse::Game(published_game(&self.replicas, version).map(|game| (version, game)))
            }
            BackupOrder::Stage(piece) => return self.stager().stage(piece),
            BackupOrder::Claim(history) => return self.stager().on_claim(history),
            BackupOrder::Found(map) => {
                return self.stager().check_founding(&map).err().unwrap_or_else(|| self.on_found(*map));
            }
        })
    }

    /// Those that its replica of the directory has recorded, for [`Survey::log_ends`].
    pub fn log_ends(&self) -> LogEnds {
        match self.replicas.get(GroupId::DIRECTORY).map(|directory| directory.machine()) {
            Some(Machine::Directory(Some(directory))) => directory.log_ends().clone(),
            _ => LogEnds::new(),
        }
    }

    /// What it would answer a backup agent now.
    pub fn survey(&self) -> Survey {
        let Some(map) = self.map() else { return Survey::default() };
        let mut survey = Survey {
            map_version: map.version,
            shard_count: map.placements.len(),
            game_version: map.game_version,
            last_command: self.replicas.commands().last().map_or(0, |command| command.map_version),
            timeline: self.timeline(),
            starts: self
                .timeline()
                .map_or(&[][..], |it| super::roll_call::starts_through(&self.replicas, it))
                .to_vec(),
            ..Survey::default()
        };
        for (replica, game_version, minted) in self.replicas.iter().filter_map(|it| it.survey(&self.context))
        {
            survey.game_version = survey.game_version.max(game_version);
            survey.minted = survey.minted.max(minted);
            survey.replicas.push(replica);
        }
        survey
    }
}

/// The game of this version, if the node's log of the directory reaches back to its publish.
fn published_game(replicas: &Replicas, wanted: u64) -> Option<Arc<Game>> {
    let replica = replicas.get(GroupId::DIRECTORY)?;
    let Machine::Directory(Some(directory)) = replica.machine() else { return None };
    let (mut map_version, mut game_version) = (directory.map().version, directory.map().game_version);
    for slot in (1..=replica.applied).rev().map_while(|index| replica.log().slot(index)) {
        let Payload::Command(command) = slot.payload() else { continue };
        // A command that did not fit the map has done nothing, and the versions then no longer say which game is which.
        let delta = codec::decode::<Delta>(command).ok().filter(|it| it.version == map_version)?;
        for edit in delta.edits.into_iter().rev() {
            match edit {
                Edit::Game(game) if game_version == wanted => return Some(game),
                Edit::Game(_) => game_version = game_version.checked_sub(1)?,
                _ => {}
            }
        }
        map_version = map_version.checked_sub(1)?;
    }
    None
}
