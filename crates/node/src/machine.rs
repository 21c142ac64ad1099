//! What a group replicates, and its checkpoints.

use crate::disk::CheckpointJob;
use zonedb_directory::Directory;
use zonedb_format::replica::{Cover, GroupId};
use zonedb_model::Grid;
use zonedb_model::codec::{self, Malformed};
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
            Some(shard) => Self::Shard(Box::new(Shard::restore(shard, grid, checkpoint)?)),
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
}
