//! What a group replicates, and its checkpoints.

use crate::disk::CheckpointJob;
use zonedb_directory::Directory;
use zonedb_format::backup::TimelineStart;
use zonedb_format::command::Command;
use zonedb_format::replica::{Cover, GroupId};
use zonedb_model::codec::{self, Malformed};
use zonedb_model::ticks::TickTrouble;
use zonedb_model::{Grid, Position};
use zonedb_shard::Shard;

pub enum Machine {
    Shard(Box<Shard>),
    /// `None` until its founding entry.
    Directory(Option<Box<Directory>>),
}

impl Machine {
    pub fn new(group: GroupId, grid: Grid) -> Self {
        group.shard().map_or(Self::Directory(None), |shard| Self::Shard(Box::new(Shard::new(shard, grid))))
    }

    pub fn restore(group: GroupId, grid: Grid, mut checkpoint: &[u8]) -> Result<(Cover, Self), Malformed> {
        let cover: Cover = codec::take(&mut checkpoint)?;
        let cover = Cover { members: cover.members.checked()?, ..cover };
        let machine = match group.shard() {
            _ if cover.group != group => return Err(Malformed),
            Some(shard) => {
                let mut shard = Shard::restore(shard, grid, checkpoint)?;
                shard.warm_up();
                Self::Shard(Box::new(shard))
            }
            None if checkpoint.is_empty() => Self::Directory(None),
            None => Self::Directory(Some(Box::new(Directory::restore(checkpoint)?))),
        };
        Ok((cover, machine))
    }

    /// Freezes the committed state, which is cheap. The job does the encoding.
    pub fn checkpoint(&self, cover: &Cover) -> CheckpointJob {
        let head = codec::encode(cover);
        match self {
            Self::Shard(shard) => {
                let image = shard.image();
                CheckpointJob::new(cover.group, move || [head, image.encode()].concat().into())
            }
            Self::Directory(directory) => {
                let directory = directory.clone();
                let state = move || directory.map(|directory| directory.snapshot()).unwrap_or_default();
                CheckpointJob::new(cover.group, move || [head, state()].concat().into())
            }
        }
    }

    pub fn shard(&mut self) -> &mut Shard {
        match self {
            Self::Shard(shard) => shard,
            Self::Directory(_) => unreachable!("only a shard has a writer or feeds"),
        }
    }

    /// The last position that is committed and applied. For the directory, it is the map's version.
    pub fn position(&self) -> Position {
        match self {
            Self::Shard(shard) => shard.committed(),
            Self::Directory(directory) => Position(directory.as_ref().map_or(0, |it| it.map().version)),
        }
    }

    /// Only a writer's, so that a sum over the cluster counts each once.
    pub fn dead_letter_count(&self) -> usize {
        match self {
            Self::Shard(shard) if shard.is_writer() => shard.dead_letter_count(),
            _ => 0,
        }
    }

    /// The latest game that may have written its rows.
    pub fn game_version(&self) -> u64 {
        if let Self::Shard(shard) = self { shard.game_version() } else { 0 }
    }

    /// A shard's latest lull.
    pub fn lull(&self) -> Option<zonedb_format::log::Lull> {
        if let Self::Shard(shard) = self { shard.lull() } else { None }
    }

    /// The ticks, repeating timers and start hooks that have lately failed or been late, if it is a shard's writer.
    pub fn tick_troubles(&self) -> Vec<TickTrouble> {
        if let Self::Shard(shard) = self { shard.tick_troubles() } else { Vec::new() }
    }

    /// The starts of the logical clock that this replica knows to be recorded. A shard has none.
    pub fn starts(&self) -> &[TimelineStart] {
        if let Self::Directory(Some(directory)) = self { directory.starts() } else { &[] }
    }

    /// The commands that this replica knows to be recorded. A shard has none.
    pub fn commands(&self) -> &[Command] {
        if let Self::Directory(Some(directory)) = self { directory.commands() } else { &[] }
    }

    /// A node's map is ahead of a writer's only if the directory has lost commits. New changes would then reuse versions.
    pub fn is_behind_map(&self, node: &crate::context::NodeContext) -> bool {
        self.position().0 < node.atlas.version()
    }
}
