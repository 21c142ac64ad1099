//! The folder of an export. Its new files appear only once all are whole, and none takes another's place unasked.
//!
//! A record in the folder names the world that was last exported there, and its files. Exporting that world again moves
//! those into a subfolder. Any other file of the same name refuses the export.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, BufWriter};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use tempfile::TempDir;
use zonedb_model::HistoryId;

/// Marks the folder of an export, also one of release 0.5.
pub const RECORD: &str = ".zonedb-export";
const EARLIER: &str = "earlier";

/// An export that is being written.
pub struct ExportFolder {
    path: PathBuf,
    cluster: HistoryId,
    /// The files that earlier exports of this world have left.
    own: BTreeSet<String>,
    /// The new files are here until all are written.
    draft: TempDir,
    written: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    cluster: HistoryId,
    files: BTreeSet<String>,
}

impl ExportFolder {
    /// Makes the folder if need be.
    pub fn open(path: &Path, cluster: HistoryId) -> Result<Self> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
        made.with_context(|| format!("cannot make the folder {}", path.display()))?;
        let draft = TempDir::with_prefix_in(".unfinished-", path)
            .with_context(|| format!("cannot write to {}", path.display()))?;
        let record =
            fs::read(path.join(RECORD)).ok().and_then(|it| serde_json::from_slice::<Record>(&it).ok());
        let mut own = record.filter(|it| it.cluster == cluster).map(|it| it.files).unwrap_or_default();
        own.retain(|name| !name.contains('/') && path.join(name).is_file());
        Ok(Self { path: path.into(), cluster, own, draft, written: BTreeSet::new() })
    }

    /// The files that earlier exports of this world have left.
    pub fn own_files(&self) -> &BTreeSet<String> {
        &self.own
    }

    /// Only its owner can read the file.
    pub fn write(
        &mut self,
        name: &str,
        write: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
    ) -> Result<()> {
        self.written.insert(name.into());
        write_file(&self.draft.path().join(name), write)
            .with_context(|| format!("cannot write {}", self.path.join(name).display()))
    }

    /// Puts the new files in the place of those of the same names, and of the `outdated` ones. Returns the subfolder that
    /// now has those, unless there were none or they were to be `replaced`.
    pub fn finish(self, outdated: BTreeSet<String>, are_replaced: bool) -> Result<Option<PathBuf>> {
        let is_there = |name: &&String| self.path.join(name).symlink_metadata().is_ok();
        let in_the_way = Vec::from_iter(self.written.union(&outdated).filter(is_there));
        let foreign =
            Vec::from_iter(in_the_way.iter().filter(|it| !self.own.contains(**it)).map(|it| &it[..]));
        ensure!(
            are_replaced || foreign.is_empty(),
            "nothing was exported, because {} has files that are not known to be an export of this world: {}. Name \
             another folder, or give --replace to delete them",
            self.path.display(),
            foreign.join(", ")
        );
        let earlier = (!are_replaced && !in_the_way.is_empty()).then(|| self.next_earlier());
        let finished = self.move_files(&in_the_way, earlier.as_deref());
        finished.with_context(|| format!("cannot write to {}", self.path.display())).map(|()| earlier)
    }

    fn next_earlier(&self) -> PathBuf {
        let entries = fs::read_dir(self.path.join(EARLIER)).into_iter().flatten().flatten();
        let last = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok()).max();
        self.path.join(EARLIER).join(last.map_or(1, |last| u64::from(last) + 1).to_string())
    }

    /// All the old files go before the first new one comes, so an interruption leaves no mixture of two moments.
    fn move_files(&self, old: &[&String], earlier: Option<&Path>) -> io::Result<()> {
        if let Some(earlier) = earlier {
            DirBuilder::new().recursive(true).mode(0o700).create(earlier)?;
        }
        for name in old {
            match earlier {
                Some(earlier) => fs::rename(self.path.join(name), earlier.join(name))?,
                None => fs::remove_file(self.path.join(name))?,
            }
        }
        let kept = self.own.iter().filter(|name| !old.contains(name));
        let record = Record { cluster: self.cluster, files: kept.chain(&self.written).cloned().collect() };
        write_file(&self.draft.path().join(RECORD), |out| Ok(serde_json::to_writer(out, &record)?))?;
        for name in [RECORD].into_iter().chain(self.written.iter().map(String::as_str)) {
            fs::rename(self.draft.path().join(name), self.path.join(name))?;
        }
        File::open(&self.path)?.sync_all()
    }
}

fn write_file(path: &Path, write: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) -> io::Result<()> {
    let mut out = BufWriter::new(File::options().write(true).create_new(true).mode(0o600).open(path)?);
    write(&mut out)?;
    out.into_inner()?.sync_all()
}
