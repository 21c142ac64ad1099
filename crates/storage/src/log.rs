//! The shared log, on raft-engine: each sync is one checksummed batch, which a crash leaves whole or absent.
//!
//! raft-engine would cut its newest files at the first batch that it cannot read. So [`super::tail`] decides beforehand
//! where they end, and raft-engine is allowed to cut nothing.

use super::layout::{FILE_BYTES, HEADER_BYTES};
use super::log_files::{Engine, LogFiles};
use super::manifest::{self, Lengths};
use super::mark::{self, Marker};
use super::medium::{make_folder, sync_folder};
use super::purger::Purger;
use super::{Medium, originals};
use crate::layout::Seal;
use bytes::Bytes;
use raft_engine::{Command, Config, Error, LogBatch, MessageExt, ReadableSize, Result};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, io};
use zonedb_consensus::StoredEntry as Entry;
use zonedb_format::replica::GroupId;
use zonedb_model::codec;
use zonedb_node::{DiskOp, Recovered, RecoveredGroup};

pub const FOLDER: &str = "log";
/// The file that an idle node syncs. Nothing reads it.
pub const PROBE: &str = "pulse";

/// raft-engine's group for what belongs to the node as a whole. Ours are numbered from 1.
const NODE: u64 = 1 << 32;
const MAP: &[u8] = b"map";
const INCARNATIONS: &[u8] = b"incarnations";
const TRUST: &[u8] = b"trust";
/// The [`FolderId`] of the folder in which the last `TRUST` was written.
const FOLDER_ID: &[u8] = b"folder";
const STATE: &[u8] = b"state";
/// No record is below this. raft-engine may forget a trim of records that it has rewritten.
const TRIM_POINT: &[u8] = b"floor";
/// The trim point of a group that has no records. Copies of records that were replaced may lie beyond its last, and only
/// a later record would hide them.
const ALL_TRIMMED: u64 = u64::MAX;
/// See [`Seal`].
const SEAL: &[u8] = b"seal";
/// The log has had a mark, and so must always have one. Earlier releases did not always write it.
const MARKED: &[u8] = b"marked";

/// An inode's number and its time of birth, which no copy has. Both are needed, since file systems reuse the numbers.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct FolderId(u64, Option<SystemTime>);

impl FolderId {
    /// Some file systems and kernels give no time of birth.
    fn is(self, other: Self) -> bool {
        self.0 == other.0 && self.1.zip(other.1).is_none_or(|(one, other)| one == other)
    }
}

/// raft-engine wants a protobuf message. Only the index and the data are used.
struct Record;

impl MessageExt for Record {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

/// What [`Log::peek`] has found.
#[derive(PartialEq)]
pub struct Contents {
    map: Option<Bytes>,
    incarnations: Option<Bytes>,
    trust: Option<Bytes>,
    groups: Vec<(GroupId, Option<Bytes>, u64, Vec<Bytes>)>,
    trim_points: HashMap<GroupId, u64>,
}

pub struct Log {
    engine: Arc<Engine>,
    files: LogFiles,
    medium: Medium,
    marker: Marker,
    /// The log has [`MARKED`].
    is_marked: bool,
    probe_path: PathBuf,
    probe: Option<fs::File>,
    batch: LogBatch,
    folder_id: FolderId,
    /// Set once the manifest names it.
    seal: Option<Seal>,
    trim_points: HashMap<GroupId, u64>,
    /// The index after each group's last record.
    ends: HashMap<GroupId, u64>,
}

impl Log {
    pub fn open(folder: &Path, medium: &Medium) -> Result<(Self, Recovered)> {
        let (log, recovered) = Self::open_again(folder, medium, &Lengths::new())?;
        let patches = match recovered.groups.values().any(|group| group.corrupt) {
            true => originals::find_patches(&folder.join(FOLDER))?,
            false => Vec::new(),
        };
        if patches.is_empty() {
            return Ok((log, recovered));
        }
        drop((log, recovered));
        for patch in patches {
            tracing::warn!("mending damaged copies in {} from their originals", patch.path.display());
            medium.write_over(&patch.path, patch.offset, &patch.records)?;
        }
        Self::open_again(folder, medium, &Lengths::new())
    }

    /// A log that lacks any of what has been `synced` is damaged. An attempt in which a call failed never finds damage.
    pub fn open_again(folder: &Path, medium: &Medium, synced: &Lengths) -> Result<(Self, Recovered)> {
        let opened = Self::recover(folder, medium, synced).and_then(|(mut log, recovered)| {
            if log.has_lost_marks() {
                // One that is left would hide the loss if a crash came between the new manifest and the next batch.
                mark::remove(&folder.join(FOLDER), medium)?;
            }
            log.files.record_emptied()?;
            log.sync()?;
            // No later sync would look at the manifest before it replaced the marks, which somebody may have put back by then.
            if log.files.is_sealed() && !log.marker.has_written() {
                log.files.mark_synced(&mut log.marker)?;
            }
            Ok((log, recovered))
        });
        medium.check()?;
        opened
    }

    /// All that the log holds. It mends the ends of the newest files, and writes nothing else.
    pub fn peek(folder: &Path, medium: &Medium, synced: &Lengths) -> anyhow::Result<Contents> {
        let (log, Recovered { map, incarnations, trust, groups, .. }) =
            Self::recover(folder, medium, synced)?;
        medium.check()?;
        anyhow::ensure!(groups.values().all(|group| !group.corrupt), "some records are corrupt");
        let groups = groups.into_iter().map(|(id, it)| (id, it.state, it.first, it.records)).collect();
        Ok(Contents { map, incarnations, trust, groups, trim_points: log.trim_points })
    }

    /// It may leave operations staged.
    fn recover(folder: &Path, medium: &Medium, synced: &Lengths) -> Result<(Self, Recovered)> {
        let (probe_path, folder) = (folder.join(PROBE), make_folder(folder.join(FOLDER))?);
        let files = LogFiles::open(&folder, medium, synced)?;
        mend_alignments(&folder)?;
        let config = Config {
            dir: folder.to_string_lossy().into_owned(),
            recovery_threads: 1,
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(medium.scaled(FILE_BYTES)),
            purge_threshold: ReadableSize(medium.scaled(FILE_BYTES)),
            // It counts copied records, not their bytes, and a few large dead ones may lie among many small live ones.
            purge_rewrite_garbage_ratio: 0.0,
            enable_log_recycle: false,
            ..Config::default()
        };
        let engine: Arc<Engine> = Engine::open_with_file_system(config, files.clone().into())?.into();
        sync_folder(&folder)?;
        let metadata = fs::metadata(&folder)?;
        let mut log = Self {
            folder_id: FolderId(
                metadata.ino(),
                metadata.created().ok().filter(|it| *it > SystemTime::UNIX_EPOCH),
            ),
            is_marked: engine.get(NODE, MARKED).is_some(),
            engine,
            files,
            medium: medium.clone(),
            marker: Marker::default(),
            probe_path,
            probe: None,
            batch: LogBatch::default(),
            seal: None,
            trim_points: HashMap::new(),
            ends: HashMap::new(),
        };
        // raft-engine caches a block for each thread, by file number, even from one engine to the next.
        let recovered = std::thread::scope(|scope| scope.spawn(|| log.read()).join());
        let recovered = recovered.expect("reading does not panic")?;
        if log.has_lost_marks() {
            tracing::warn!(
                "the last mark of how far the log was synced may be lost, so it may have lost its end"
            );
        }
        Ok((log, recovered))
    }

    pub fn has_lost_marks(&self) -> bool {
        self.is_marked && !self.files.was_end_marked()
    }

    pub fn stage(&mut self, op: DiskOp) -> Result<()> {
        match op {
            DiskOp::Append { group, first, records } => {
                if self.trim_points.get(&group).is_some_and(|&point| first < point) {
                    self.set_trim_point(group, first)?;
                }
                self.ends.insert(group, first + records.len() as u64);
                let entries =
                    (first..).zip(records).map(|(index, data)| Entry { index, data, ..Entry::default() });
                self.batch.add_entries::<Record>(number(group), &entries.collect::<Vec<_>>())
            }
            DiskOp::Trim { group, below } => {
                self.batch.add_command(number(group), Command::Compact { index: below });
                let has_records = self.ends.get(&group).is_some_and(|&end| below < end);
                let point = below.max(self.trim_points.get(&group).copied().unwrap_or_default());
                self.set_trim_point(group, if has_records { point } else { ALL_TRIMMED })
            }
            DiskOp::Clear(group) => {
                self.trim_points.remove(&group);
                self.ends.remove(&group);
                self.batch.add_command(number(group), Command::Clean);
                Ok(())
            }
            DiskOp::State(group, state) => self.batch.put(number(group), STATE.to_vec(), state.into()),
            DiskOp::Map(map) => self.batch.put(NODE, MAP.to_vec(), map.into()),
            DiskOp::Incarnations(table) => self.batch.put(NODE, INCARNATIONS.to_vec(), table.into()),
            DiskOp::Trust(record) => {
                self.batch.put(NODE, FOLDER_ID.to_vec(), codec::encode(&self.folder_id))?;
                self.batch.put(NODE, TRUST.to_vec(), record.into())
            }
        }
    }

    /// Makes all that was staged durable.
    pub fn sync(&mut self) -> Result<()> {
        if !self.batch.is_empty() {
            let seal = self.seal.map_or_else(|| self.files.seal(), Ok)?;
            if self.marker.has_written() && !std::mem::replace(&mut self.is_marked, true) {
                self.batch.put(NODE, MARKED.to_vec(), Vec::new())?;
            }
            self.batch.put(NODE, SEAL.to_vec(), self.seal.insert(seal).to_vec())?;
            self.engine.write(&mut self.batch, true)?;
            self.files.mark_synced(&mut self.marker)?;
        }
        Ok(self.medium.check()?)
    }

    /// Writes and syncs a byte, to find out whether the disk works. The log does not grow.
    pub fn probe(&mut self) -> Result<()> {
        let file = self.probe.take().map_or_else(|| self.medium.create_file(&self.probe_path), Ok)?;
        Ok(self.medium.touch(self.probe.insert(file))?)
    }

    /// Whether the log has nearly filled the disk.
    pub fn is_cramped(&self) -> bool {
        self.files.is_cramped()
    }

    /// They outlast the log, and keep no file open.
    pub fn files(&self) -> LogFiles {
        self.files.clone()
    }

    pub fn purger(&self) -> Purger {
        Purger::new(self.engine.clone(), self.files(), self.medium.clone())
    }

    fn set_trim_point(&mut self, group: GroupId, point: u64) -> Result<()> {
        self.trim_points.insert(group, point);
        self.batch.put(number(group), TRIM_POINT.to_vec(), codec::encode(&point))
    }

    fn read(&mut self) -> Result<Recovered> {
        let mut recovered =
            Recovered { map: self.engine.get(NODE, MAP).map(Into::into), ..Recovered::default() };
        recovered.incarnations = self.engine.get(NODE, INCARNATIONS).map(Into::into);
        recovered.trust = self.engine.get(NODE, TRUST).map(Into::into);
        let is_here = |id: Vec<u8>| codec::decode(&id).is_ok_and(|id| self.folder_id.is(id));
        recovered.is_copy = !self.engine.get(NODE, FOLDER_ID).is_none_or(is_here);
        if self.has_lost_marks() {
            // Nothing shows where the log should end, so it is worth no more than a copy. A new mark must not hide that.
            recovered.is_copy = true;
            self.batch.put(NODE, FOLDER_ID.to_vec(), Vec::new())?;
        }
        let groups = self.engine.raft_groups().into_iter().filter_map(|number| number.checked_sub(1));
        for group in groups.filter_map(|number| u16::try_from(number).ok()).map(GroupId) {
            let point =
                self.engine.get(number(group), TRIM_POINT).and_then(|bytes| codec::decode(&bytes).ok());
            self.trim_points.extend(point.map(|point| (group, point)));
            let end = self.engine.last_index(number(group)).map_or(0, |last| last + 1);
            self.ends.insert(group, end);
            let index = point.unwrap_or_default().min(end);
            if self.engine.first_index(number(group)).is_some_and(|first| first < index) {
                self.batch.add_command(number(group), Command::Compact { index });
            }
            let state = self.engine.get(number(group), STATE).map(Into::into);
            recovered.groups.insert(group, RecoveredGroup { state, ..RecoveredGroup::default() });
        }
        for (&id, group) in &mut recovered.groups {
            self.read_records(id, group)?;
        }
        Ok(recovered)
    }

    fn read_records(&self, id: GroupId, group: &mut RecoveredGroup) -> Result<()> {
        let span = self.engine.first_index(number(id)).zip(self.engine.last_index(number(id)));
        let point = self.trim_points.get(&id).copied().unwrap_or_default();
        let Some((first, last)) = span.filter(|(_, last)| point <= *last) else { return Ok(()) };
        let first = first.max(point);
        let mut entries = Vec::new();
        match self.engine.fetch_entries_to::<Record>(number(id), first, last + 1, None, &mut entries) {
            Ok(_) => {
                (group.first, group.records) = (first, entries.into_iter().map(|entry| entry.data).collect())
            }
            Err(error @ Error::Io(_)) => return Err(error),
            Err(error) => {
                tracing::error!("the log of {id} is corrupt ({error})");
                group.corrupt = true;
            }
        }
        Ok(())
    }
}

/// No checksum covers a file's alignment, and raft-engine allocates as many bytes as a damaged one says.
///
/// Only a header of version 2 has an alignment. raft-engine gives one of version 1 to a file whose header a power cut
/// has taken, and there the same bytes are the start of the first batch.
fn mend_alignments(folder: &Path) -> io::Result<()> {
    for name in manifest::log_files(folder)? {
        let file = fs::File::options().read(true).write(true).open(folder.join(name))?;
        let (mut words, offset) = ([[0; 8]; 2], HEADER_BYTES as u64 - 8);
        match file.read_exact_at(words.as_flattened_mut(), offset - 8) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => continue,
            other => other?,
        }
        let [version, alignment] = words.map(u64::from_be_bytes);
        if version == 2 && alignment != 0 {
            file.write_all_at(&[0; 8], offset)?;
        }
    }
    Ok(())
}

fn number(group: GroupId) -> u64 {
    u64::from(group.0) + 1
}
