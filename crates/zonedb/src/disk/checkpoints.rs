//! One file for each group, named by its number: a CRC-32 of that number and the checkpoint, and then
//! the checkpoint. So a file under the wrong name is as corrupt as a damaged one.

use super::Medium;
use super::folder::place_aside;
use super::medium::make_folder;
use bytes::Bytes;
use raft_engine::env::FileSystem;
use std::path::{Path, PathBuf};
use std::{fs, io};
use zonedb_node::{GroupId, Recovered};

pub const FOLDER: &str = "checkpoints";

pub struct Checkpoints {
    folder: PathBuf,
    medium: Medium,
}

impl Checkpoints {
    /// Adds every checkpoint to `recovered`.
    pub fn open(data: &Path, medium: &Medium, recovered: &mut Recovered) -> io::Result<Self> {
        let folder = make_folder(data.join(FOLDER))?;
        for entry in fs::read_dir(&folder)? {
            let (path, name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
            if path.extension().is_some_and(|extension| extension == "tmp") {
                fs::remove_file(&path)?;
            }
            let Ok(id) = name.to_string_lossy().parse().map(GroupId) else { continue };
            let group = recovered.groups.entry(id).or_default();
            group.checkpoint = unseal(id, fs::read(&path)?.into());
            if group.checkpoint.is_none() {
                tracing::error!("the checkpoint of {id} is corrupt: it will be copied from other nodes");
                group.corrupt = true;
                // It stays here too, so that a crash before the core has cleared the group changes nothing.
                fs::copy(&path, place_aside(data)?.join(name))?;
            }
        }
        Ok(Self { folder, medium: medium.clone() })
    }

    pub fn replace(&self, group: GroupId, checkpoint: &[u8]) -> io::Result<()> {
        self.medium.replace(&self.path(group), &[&checksum(group, checkpoint), checkpoint])
    }

    pub fn remove(&self, group: GroupId) -> io::Result<()> {
        let path = self.path(group);
        if path.exists() { self.medium.delete(path) } else { Ok(()) }
    }

    fn path(&self, group: GroupId) -> PathBuf {
        self.folder.join(group.0.to_string())
    }
}

pub fn unseal(group: GroupId, file: Bytes) -> Option<Bytes> {
    let (stored, checkpoint) = file.split_first_chunk()?;
    (*stored == checksum(group, checkpoint)).then(|| file.slice_ref(checkpoint))
}

fn checksum(group: GroupId, checkpoint: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&group.0.to_le_bytes());
    hasher.update(checkpoint);
    hasher.finalize().to_le_bytes()
}
