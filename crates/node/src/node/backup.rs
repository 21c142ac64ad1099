//! The node's answers to the backup agent.

use super::Node;
use super::routing::group_of;
use crate::machine::Machine;
use std::time::Duration;
use zonedb_format::backup::{
    BackupOrder, BackupReport, BackupResponse, BackupStatus, LogEnds, LogPage, SnapshotPage, Survey,
};
use zonedb_format::operator::Response;
use zonedb_format::replica::GroupId;
use zonedb_model::Moment;

/// An answer holds at most this many times `Limits::piece_bytes`, or one batch if that is more.
const PIECES_AN_ANSWER: usize = 4;
/// How many locations a node remembers.
const LOCATIONS_MAX: usize = 16;
/// How long a location's silent agent is reported while another location's runs. It may have been stopped for good.
const MISSED_FOR: Duration = Duration::from_secs(24 * 3600);

/// What one location's agent last said, and when.
struct Heard {
    at: Moment,
    status: BackupStatus,
    /// It has gone on after another location's agent spoke, so that one has not replaced it.
    is_beside_another: bool,
}

/// What a node knows of backups.
#[derive(Default)]
pub struct Backup {
    /// One for each location, the latest first.
    heard: Vec<Heard>,
}

impl Backup {
    fn hear(&mut self, at: Moment, status: BackupStatus) {
        let index = self.heard.iter().position(|it| it.status.location == status.location);
        let is_beside_another =
            index.is_some_and(|index| self.heard.remove(index).is_beside_another || index > 0);
        self.heard.insert(0, Heard { at, status, is_beside_another });
        self.heard.truncate(LOCATIONS_MAX);
    }
}

impl Node {
    /// What this node last heard of the backup, if an agent has spoken to it since it started.
    pub fn backup_report(&self) -> Option<BackupReport> {
        let (Heard { at, status, .. }, others) = self.backup.heard.split_first()?;
        let missed = others.iter().filter(|it| it.is_beside_another).filter_map(|it| {
            let (silence, location) = (self.context.now - it.at, &it.status.location);
            (it.status.age_limit..MISSED_FOR).contains(&silence).then(|| {
                format!("the agent for {location} has not been heard from for {} s", silence.as_secs())
            })
        });
        let trouble =
            status.trouble.clone().into_iter().chain(missed).reduce(|all, one| format!("{all}; {one}"));
        let silence = self.context.now - *at;
        let status = BackupStatus { age: status.age.saturating_add(silence), trouble, ..status.clone() };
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
