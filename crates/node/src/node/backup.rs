//! The node's answers to the backup agent, and its part in a restore.
//!
//! A restore gives each new node its replicas' states *before* the cluster is founded. The node stores them as
//! checkpoints, and makes replicas of them in the same write as its first map. Until then they count for nothing: a
//! checkpoint without a replica's saved state is erased like any other remnant. So a restore that is killed can be run
//! again, and a node that restarts in between copies its replicas from the others.

use super::Node;
use crate::disk::{CheckpointJob, GroupId};
use crate::replica::{Origin, Replica};
use bytes::Bytes;
use std::collections::BTreeMap;
use zonedb_model::backup::{
    BackupOrder, BackupReport, BackupResponse, BackupStatus, LogPage, SnapshotPage, StagedPiece, Survey,
};
use zonedb_model::command::Command;
use zonedb_model::operator::Response;
use zonedb_model::{HistoryId, Moment};

/// An answer holds at most this many times `Limits::piece_bytes`, or one batch if that is more.
const PIECES_AN_ANSWER: usize = 4;

/// What a node knows of backups and restores.
#[derive(Default)]
pub struct Backup {
    /// What the agent last said, and when.
    heard: Option<(Moment, BackupStatus)>,
    /// The cluster for which replicas are staged.
    staged_for: HistoryId,
    staged: BTreeMap<GroupId, (Origin, Staged)>,
}

enum Staged {
    Arriving(Vec<u8>),
    Storing,
    /// The checkpoint is durable.
    Stored(Bytes),
}

impl Node {
    /// What this node last heard of the backup, if an agent has spoken to it since it started.
    pub fn backup_report(&self) -> Option<BackupReport> {
        let (at, status) = self.backup.heard.as_ref()?;
        let silence = self.commons.now - *at;
        let status = BackupStatus { age: status.age.saturating_add(silence), ..status.clone() };
        Some(BackupReport { status, silence })
    }

    pub(super) fn on_backup_order(&mut self, order: BackupOrder) -> Response {
        let mut budget = self.commons.config.limits.piece_bytes * PIECES_AN_ANSWER;
        Response::Backup(match order {
            BackupOrder::Survey(status) => {
                if let Some(status) = status {
                    self.backup.heard = Some((self.commons.now, status));
                }
                BackupResponse::Survey(self.survey())
            }
            BackupOrder::ReadCommands(after) => {
                let later = self.commands().iter().filter(|command| command.map_version > after);
                return Response::Commands(later.cloned().collect());
            }
            BackupOrder::ReadLogs(tips) => {
                let pages = tips.into_iter().map_while(|(shard, tip)| {
                    let replica = Self::group_of(shard).and_then(|group| self.replicas.get(group));
                    (budget > 0).then(|| {
                        (shard, replica.map_or(LogPage::Nothing, |it| it.read_log(tip, &mut budget)))
                    })
                });
                BackupResponse::Logs(pages.collect())
            }
            BackupOrder::ReadSnapshot { shard, at_least, resume } => {
                let replica = Self::group_of(shard).and_then(|group| self.replicas.get_mut(group));
                let page = replica.map(|it| it.read_snapshot(&mut self.commons, at_least, resume, budget));
                BackupResponse::Snapshot(page.unwrap_or(SnapshotPage::Unavailable))
            }
            BackupOrder::Stage(piece) => return self.stage(piece),
        })
    }

    fn commands(&self) -> &[Command] {
        self.replicas.get(GroupId::DIRECTORY).map_or(&[], Replica::commands)
    }

    fn survey(&self) -> Survey {
        let Some(map) = self.map() else { return Survey::default() };
        let mut survey = Survey {
            map_version: map.version,
            shard_count: map.placements.len(),
            game_version: map.game_version,
            last_command: self.commands().last().map_or(0, |command| command.map_version),
            ..Survey::default()
        };
        for (replica, game_version, minted) in self.replicas.iter().filter_map(Replica::survey) {
            survey.game_version = survey.game_version.max(game_version);
            survey.minted = survey.minted.max(minted);
            survey.replicas.push(replica);
        }
        survey
    }

    fn stage(&mut self, staged: StagedPiece) -> Response {
        let StagedPiece { history, shard, replicas, position, stamp, piece } = staged;
        let (None, Some(group)) = (self.map(), Self::group_of(shard)) else {
            return Response::Failed(
                "this node belongs to a cluster, and a restore never writes over one".into(),
            );
        };
        if std::mem::replace(&mut self.backup.staged_for, history) != history {
            self.backup.staged.clear();
        }
        let first = || (Origin::new(&replicas, position, stamp), Staged::Arriving(Vec::new()));
        let (origin, staged) = self.backup.staged.entry(group).or_insert_with(first);
        if let Staged::Arriving(image) = staged {
            if piece.offset == image.len() as u64 {
                image.extend_from_slice(&piece.bytes);
            }
            if (image.len() as u64) < piece.total {
                return Response::Backup(BackupResponse::Staged(image.len() as u64));
            }
            // An earlier restore's checkpoint may still be on its way to the disk. The sender asks again.
            if !self.commons.checkpointing.contains(&group) {
                let checkpoint = origin.checkpoint(group, image);
                Replica::hand_to_driver(&mut self.commons, CheckpointJob::new(group, move || checkpoint));
                *staged = Staged::Storing;
            }
        }
        match staged {
            Staged::Stored(_) => Response::Backup(BackupResponse::Staged(piece.total)),
            _ => Response::Backup(BackupResponse::Storing),
        }
    }

    /// Returns whether the checkpoint was one that a restore had staged.
    pub(super) fn on_staged_checkpoint(&mut self, group: GroupId, checkpoint: &Bytes) -> bool {
        let storing = self.backup.staged.get_mut(&group).filter(|(_, it)| matches!(it, Staged::Storing));
        storing.map(|(_, staged)| *staged = Staged::Stored(checkpoint.clone())).is_some()
    }

    /// Makes replicas of what was staged for the cluster that this node has joined, and returns their groups.
    pub(super) fn install_staged(&mut self) -> Vec<GroupId> {
        let (mut installed, is_for_us) =
            (Vec::new(), self.backup.staged_for == self.commons.map().world.history);
        for (group, (origin, staged)) in std::mem::take(&mut self.backup.staged) {
            let is_wanted = is_for_us && self.commons.map().placement_of(group.into()).is_some();
            let replica = match staged {
                Staged::Stored(bytes) if is_wanted => {
                    Replica::restored(&mut self.commons, group, &origin, bytes).ok()
                }
                _ => None,
            };
            match replica {
                Some(replica) => {
                    self.replicas.insert(group, replica);
                    installed.push(group);
                }
                None => Replica::erase(&mut self.commons, group),
            }
        }
        installed
    }
}
