//! One file for each group, named by its number. It holds a label and then the checkpoint.

use super::Medium;
use super::aside::place_aside;
use super::inventory::Inventory;
use super::medium::{if_found, make_folder};
use bytes::Bytes;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::{fs, io};
use zonedb_format::label::LABEL_BYTES;
use zonedb_format::replica::GroupId;
use zonedb_node::Recovered;

pub const FOLDER: &str = "checkpoints";

pub struct Checkpoints {
    folder: PathBuf,
    medium: Medium,
}

impl Checkpoints {
    /// Adds every checkpoint to `recovered`.
    pub fn open(data: &Path, medium: &Medium, recovered: &mut Recovered) -> io::Result<Self> {
        Self::open_again(data, medium, recovered, &[])
    }

    /// Fails, and marks them as damaged, if any of the checkpoints that can be written again from memory have been lost.
    pub fn open_again(
        data: &Path,
        medium: &Medium,
        recovered: &mut Recovered,
        in_memory: &[GroupId],
    ) -> io::Result<Self> {
        let folder = make_folder(data.join(FOLDER))?;
        let (mut inventory, mut unusable) = (Inventory::default(), Vec::new());
        let is_expected = |group| medium.checkpoints().get(group).is_some();
        for entry in fs::read_dir(&folder)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "tmp") {
                fs::remove_file(&path)?;
            }
            let Some(id) = group_of(&path) else { continue };
            let file = match fs::read(&path) {
                Err(error) if may_be_bad_sector(&error) && in_memory.contains(&id) && is_expected(id) => {
                    continue;
                }
                other => Bytes::from(other?),
            };
            let group = recovered.groups.entry(id).or_default();
            match medium.owner().accept(&path, &file) {
                Ok(checkpoint) => {
                    group.checkpoint = Some(file.slice_ref(checkpoint));
                    inventory.expect(id, file.first_chunk().copied(), checkpoint.len());
                }
                Err(why) => {
                    group.corrupt = true;
                    unusable.push((id, path, why));
                }
            }
        }
        medium.checkpoints().replace_by(inventory, in_memory)?;
        for (id, path, why) in unusable {
            tracing::error!("the checkpoint of {id} {why}: it will be copied from other nodes");
            // It stays here too, so that a crash before the core has cleared the group changes nothing.
            // A link takes no room, and a full disk is no reason not to start.
            let _ = place_aside(data).and_then(|aside| fs::hard_link(&path, aside.join(id.0.to_string())));
        }
        Ok(Self { folder, medium: medium.clone() })
    }

    /// The checkpoints of a disk that has been open before, without reading them again.
    pub fn resume(data: &Path, medium: &Medium) -> Self {
        Self { folder: data.join(FOLDER), medium: medium.clone() }
    }

    pub fn replace(&self, group: GroupId, checkpoint: &[u8]) -> io::Result<()> {
        let path = self.path(group);
        let label = self.medium.owner().label(&path, checkpoint);
        self.medium.checkpoints().forget_label(group);
        self.medium.replace(&path, &[&label, checkpoint])?;
        self.medium.checkpoints().expect(group, Some(label), checkpoint.len());
        Ok(())
    }

    pub fn remove(&self, group: GroupId) -> io::Result<()> {
        self.medium.checkpoints().remove(group);
        let path = self.path(group);
        if path.try_exists()? { self.medium.remove(&path) } else { Ok(()) }
    }

    /// Whether the group should have a checkpoint, and that is missing, not the last one, or known to be damaged.
    pub fn is_lost(&self, group: GroupId) -> io::Result<bool> {
        let label = match self.medium.checkpoints().get(group) {
            None => return Ok(false),
            Some(expected) if expected.is_damaged => return Ok(true),
            Some(expected) => expected.label,
        };
        let Some(file) = if_found(fs::File::open(self.path(group)))? else { return Ok(true) };
        let mut found = Vec::new();
        match file.take(LABEL_BYTES as u64).read_to_end(&mut found) {
            Err(error) if may_be_bad_sector(&error) => Ok(true),
            other => other.map(|_| label.is_some_and(|label| found != label)),
        }
    }

    /// Where the group's checkpoint is kept.
    pub fn path(&self, group: GroupId) -> PathBuf {
        self.folder.join(group.0.to_string())
    }

    /// The groups that have a file now, in order.
    pub fn present(&self) -> io::Result<Vec<GroupId>> {
        let mut groups = Vec::new();
        for entry in if_found(fs::read_dir(&self.folder))?.into_iter().flatten() {
            groups.extend(group_of(entry?.file_name().as_ref()));
        }
        groups.sort_unstable();
        Ok(groups)
    }
}

/// Such a checkpoint may be sound. But it is replaced in one step, so writing it again from memory loses nothing.
fn may_be_bad_sector(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EIO)
}

fn group_of(path: &Path) -> Option<GroupId> {
    path.file_name()?.to_str()?.parse().ok().map(GroupId)
}
