//! Reads the data folder of a stopped node without changing it.
//!
//! Opening a folder converts an earlier format and cuts off a torn write, so a scratch copy is opened instead.

use super::checkpoints::{self, Checkpoints};
use super::folder::{IDENTITY, LOCK};
use super::log::{self, Log};
use super::medium::if_found;
use super::{Folder, as_damage, mark, rewrite};
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use tracing::subscriber::{NoSubscriber, with_default};
use zonedb_model::{HistoryId, NodeId};
use zonedb_node::Recovered;

/// No node has this address, so the scratch copy is opened like any copy.
const ADDRESS: &str = "salvage";

/// What can be read of a stopped node's folder.
pub struct Remains {
    pub node: NodeId,
    /// `None` if the node never joined one.
    pub cluster: Option<HistoryId>,
    /// The folder's mark, which may be ahead of its map.
    pub cluster_version: zonedb_format::versions::ClusterVersion,
    pub recovered: Recovered,
    /// How its log is damaged. `recovered` may then lack what the node has acknowledged.
    pub damage: Option<String>,
}

impl Remains {
    /// It needs room for a copy of the folder in the system's folder for temporary files.
    pub fn read(folder: &Path) -> Result<Self> {
        let name = folder.display().to_string();
        let has = |part: &str| folder.join(part).try_exists().with_context(|| format!("cannot read {name}"));
        ensure!(
            has(IDENTITY)? || has(log::FOLDER)?,
            "{name} is not a node's data folder: it has no {IDENTITY}"
        );
        let _lock = lock_shared(folder)?;
        let no_copy = || {
            let place = std::env::temp_dir();
            format!("cannot copy {name} to {} (TMPDIR chooses another place)", place.display())
        };
        let mut builder = tempfile::Builder::new();
        let scratch = builder.prefix("zonedb-salvage-").permissions(Permissions::from_mode(0o700)).tempdir();
        let scratch = scratch.with_context(no_copy)?;
        for part in [IDENTITY, log::FOLDER, checkpoints::FOLDER, rewrite::WORKSHOP] {
            if has(part)? {
                copy(&folder.join(part), &scratch.path().join(part)).with_context(no_copy)?;
            }
        }
        // What a node would log about damage is no advice for this reader, which gives its own warnings.
        with_default(NoSubscriber::default(), || Self::open(scratch.path()))
            .map_err(|error| anyhow!(format!("{error:#}").replace(&*scratch.path().to_string_lossy(), &name)))
    }

    fn open(scratch: &Path) -> Result<Self> {
        let folder = Folder::claim(scratch, None, NodeId::default(), ADDRESS)?;
        let (medium, cannot_read) = (folder.medium(), || format!("cannot read {}", scratch.display()));
        let open_log = || match Log::open(scratch, &medium) {
            Err(error) if let Some(why) = as_damage(&error) => Ok(Err(why)),
            other => other.map(Ok).with_context(cannot_read),
        };
        let (mut recovered, damage) = match open_log()? {
            Ok((log, recovered)) => (
                recovered,
                log.has_lost_marks()
                    .then(|| "nothing shows how far it was synced, so it may have lost its end".into()),
            ),
            // What comes before the end is still worth having, and a copy of a running node may be behind its marks.
            Err(_) => {
                mark::remove(&scratch.join(log::FOLDER), &medium).with_context(cannot_read)?;
                match open_log()? {
                    Ok((_, recovered)) => {
                        (recovered, Some("it ends before writes that its node had synced".into()))
                    }
                    Err(why) => {
                        (Recovered::default(), Some(format!("{why}, so only its checkpoints can be used")))
                    }
                }
            }
        };
        Checkpoints::open(scratch, &medium, &mut recovered).with_context(cannot_read)?;
        Ok(Self {
            node: folder.node(),
            cluster: folder.cluster(),
            cluster_version: folder.cluster_version(),
            recovered,
            damage,
        })
    }
}

/// No node can start on the folder while the result is kept.
fn lock_shared(folder: &Path) -> Result<Option<File>> {
    let cannot_lock = || format!("cannot lock {}", folder.display());
    let Some(lock) = if_found(File::open(folder.join(LOCK))).with_context(cannot_lock)? else {
        return Ok(None);
    };
    match lock.try_lock_shared() {
        Ok(()) => Ok(Some(lock)),
        Err(TryLockError::Error(error)) => Err(error).with_context(cannot_lock),
        Err(TryLockError::WouldBlock) => {
            bail!(
                "{} is in use by a running node: stop that node, or give a copy of its folder",
                folder.display()
            )
        }
    }
}

/// The copy is writable even if the original is not.
fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if !fs::metadata(from)?.is_dir() {
        return io::copy(&mut File::open(from)?, &mut File::create(to)?).map(drop);
    }
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        copy(&from.join(&name), &to.join(&name))?;
    }
    Ok(())
}
