//! A node's data folder: who may use it, and for what.
//!
//! ```text
//! lock           held by the process that is using the folder
//! identity.toml  the format, the node and the cluster
//! log/           the shared log
//! checkpoints/   one file a group
//! rewritten/     a new log, while it is being made to replace a damaged one
//! corrupt/       what failed its checksum, kept for an operator to look at and delete
//! ```

use super::Medium;
use super::medium::make_folder;
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use zonedb_model::{HistoryId, NodeId};

/// Rises whenever two releases would misread what each other stores.
const FORMAT: u32 = 2;
const IDENTITY: &str = "identity.toml";

pub struct Folder {
    path: PathBuf,
    identity: Identity,
    _lock: File,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Identity {
    format: u32,
    node: NodeId,
    cluster: Option<HistoryId>,
}

/// All that can be expected of another release's identity.
#[derive(Deserialize)]
struct Format {
    format: u32,
}

impl Folder {
    /// A new folder becomes that of `wanted`, or else of `default`.
    pub fn claim(path: &Path, wanted: Option<NodeId>, default: NodeId) -> Result<Self> {
        let lock = Self::lock(path)?;
        let stored = read_identity(path)?;
        let identity =
            stored.unwrap_or(Identity { format: FORMAT, node: wanted.unwrap_or(default), cluster: None });
        ensure!(
            wanted.is_none_or(|wanted| wanted == identity.node),
            "{} holds the data of node {1}: start it with --id {1}, or give this node another --data",
            path.display(),
            identity.node
        );
        if stored.is_none() {
            write_identity(path, identity).with_context(|| format!("cannot write in {}", path.display()))?;
        }
        Ok(Self { path: path.to_owned(), identity, _lock: lock })
    }

    /// Makes the folder if need be. It is ours for as long as the file stays open.
    pub fn lock(path: &Path) -> Result<File> {
        let lock = make_folder(path.to_owned()).and_then(|path| File::create(path.join("lock")));
        let lock =
            lock.with_context(|| format!("cannot use {} for data: choose another --data", path.display()))?;
        match lock.try_lock() {
            Ok(()) => Ok(lock),
            Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {}", path.display())),
            Err(TryLockError::WouldBlock) => {
                bail!(
                    "{} is in use by another zonedb: stop that one, or choose another --data",
                    path.display()
                )
            }
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn node(&self) -> NodeId {
        self.identity.node
    }

    pub fn cluster(&self) -> Option<HistoryId> {
        self.identity.cluster
    }

    /// From then on the node talks to no other cluster, even if it loses its map.
    pub fn set_cluster(&mut self, cluster: HistoryId) -> io::Result<()> {
        let identity = Identity { cluster: Some(cluster), ..self.identity };
        write_identity(&self.path, identity)?;
        self.identity = identity;
        Ok(())
    }
}

/// A place for what was found corrupt in this second.
pub(super) fn place_aside(folder: &Path) -> io::Result<PathBuf> {
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    make_folder(folder.join("corrupt").join(seconds.to_string()))
}

fn read_identity(folder: &Path) -> Result<Option<Identity>> {
    let path = folder.join(IDENTITY);
    let damaged = || {
        format!(
            "cannot read {}: move the folder away, and the node will copy its data from others",
            path.display()
        )
    };
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other.with_context(damaged)?,
    };
    let Format { format } = toml::from_str(&text).with_context(damaged)?;
    ensure!(
        format <= FORMAT,
        "{} is in format {format}, and this release reads only up to {FORMAT}: upgrade zonedb, or choose \
         another --data",
        folder.display()
    );
    // Replicas that it could not read would be taken for damaged ones, and erased.
    ensure!(
        format == FORMAT,
        "{} is in format {format}, which this release no longer reads: run the release that wrote it, or choose \
         another --data",
        folder.display()
    );
    toml::from_str(&text).map(Some).with_context(damaged)
}

fn write_identity(folder: &Path, identity: Identity) -> io::Result<()> {
    let text = toml::to_string(&identity).expect("an identity is a flat table");
    Medium::default().replace(&folder.join(IDENTITY), &[text.as_bytes()])
}
