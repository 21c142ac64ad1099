//! A node's data folder: who may use it, and for what.
//!
//! ```text
//! lock           held by the process that is using the folder
//! identity.toml  the format, the node, the disk, the cluster, its version and the secrets' fingerprints, under a checksum
//! log/           the shared log, the manifest that lists its files, and perhaps a mark of how far it is synced
//! checkpoints/   one file a group
//! pulse          one byte, which an idle node syncs to see that its disk works
//! rewritten/     a new log, while it is being made to replace a damaged one
//! corrupt/       what failed its checks, kept for an operator to look at and delete
//! ```

use super::aside::{CORRUPT, place_aside};
use super::medium::{if_found, make_folder, sync_ancestors, sync_folder};
use super::relabel::relabel;
use super::sums::file_id;
use super::{Medium, checkpoints, log, manifest, rewrite, room};
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use zonedb_format::label::Owner;
use zonedb_format::migrations::folder::{IdentityOfFormat2, UNLABELLED};
use zonedb_format::versions::{ClusterVersion, FOLDER, Release};
use zonedb_model::{HistoryId, NodeId};

pub(super) const IDENTITY: &str = "identity.toml";
pub(super) const LOCK: &str = "lock";

pub struct Folder {
    path: PathBuf,
    identity: Identity,
    medium: Medium,
    lock: File,
}

/// The file's last line is a checksum of the others.
#[derive(Clone, Serialize, Deserialize)]
struct Identity {
    format: u32,
    node: NodeId,
    cluster: Option<HistoryId>,
    /// The latest version whose records the folder may hold, unless that is implied by the format.
    cluster_version: Option<ClusterVersion>,
    disk: u64,
    /// Where the node was when `disk` was drawn.
    address: String,
    /// Set until every file that had this disk number has been given the new one.
    previous_disk: Option<u64>,
    /// The fingerprint of the secret with which the node last held its id, and its address then.
    held_with: Option<(u32, String)>,
    /// The fingerprints of the secrets that the folder left behind when it moved. Their worlds may still be running.
    #[serde(default)]
    left_secrets: Vec<u32>,
}

/// All that can be expected of another release's identity.
#[derive(Deserialize)]
pub struct Marks {
    format: u32,
    cluster: Option<HistoryId>,
    cluster_version: Option<ClusterVersion>,
}

impl Marks {
    /// Reads them without changing the folder. It fails if this release cannot open the folder.
    pub fn read(folder: &Path) -> Result<Option<Self>> {
        let bytes = if_found(fs::read(folder.join(IDENTITY))).with_context(|| cannot_read(folder))?;
        bytes.map(|bytes| Ok(parse_marks(folder, bytes)?.0)).transpose()
    }

    /// The cluster that the folder has joined, and the version that it last knew that to have.
    pub fn cluster(&self) -> Option<(HistoryId, ClusterVersion)> {
        Some((self.cluster?, self.cluster_version.unwrap_or_default().converted()))
    }

    /// Whether a claim would convert the folder, so that the release which wrote it could no longer read it.
    pub fn needs_conversion(&self) -> bool {
        self.format < FOLDER.current
    }
}

impl Folder {
    /// A new folder becomes that of `wanted`, or else of `default`. `address` is where the node is reached.
    ///
    /// A folder that is opened at another address than before may be a copy, whose history will differ from the
    /// original's from now on. So it is given a new disk number, and the two cannot use each other's files.
    pub fn claim(path: &Path, wanted: Option<NodeId>, default: NodeId, address: &str) -> Result<Self> {
        let lock = Self::lock(path)?;
        let stored = read_identity(path)?;
        let log_owner = manifest::owner(&path.join(log::FOLDER)).with_context(|| cannot_read(path))?;
        let is_stored = stored.is_some();
        let identity = match stored {
            Some(identity) => identity,
            None => Identity::new(find_owner(path, log_owner, wanted.unwrap_or(default))?, address),
        };
        if let Some(log_owner) = log_owner {
            let previous = identity.previous_owner().flatten();
            ensure!(
                identity.owner().is(log_owner) || previous.is_some_and(|previous| previous.is(log_owner)),
                "{} is {}, but its log was written by {log_owner}: put back the files that belong together, or \
                 move the folder away, and the node will copy its data from others",
                path.display(),
                identity.owner()
            );
        }
        ensure!(
            wanted.is_none_or(|wanted| wanted == identity.node),
            "{} holds the data of node {1}: start it with --id {1}, or give this node another --data",
            path.display(),
            identity.node
        );
        let mut folder = Self { path: path.to_owned(), identity, medium: Medium::default(), lock };
        folder.prepare(is_stored, address).with_context(|| format!("cannot write in {}", path.display()))?;
        Ok(folder)
    }

    /// Makes the next claim finish a change of disk number in which release 0.2.0 skipped files (storage-6). Only an
    /// operator can tell those from the files of a copy that has run elsewhere.
    pub fn resume_relabelling(path: &Path, previous_disk: u64) -> Result<()> {
        let lock = Self::lock(path)?;
        let has_other_number = |it: &Identity| ![UNLABELLED, previous_disk].contains(&it.disk);
        let Some(identity) = read_identity(path)?.filter(has_other_number) else { return Ok(()) };
        let mut folder = Self { path: path.to_owned(), identity, medium: Medium::default(), lock };
        folder.finish_relabelling()?;
        Ok(folder.store(Identity { previous_disk: Some(previous_disk), ..folder.identity.clone() })?)
    }

    fn prepare(&mut self, is_stored: bool, address: &str) -> io::Result<()> {
        self.medium.set_lock(file_id(&self.lock.metadata()?));
        make_private(&self.path)?;
        if !is_stored {
            sync_ancestors(&self.path)?;
        }
        // An earlier release must refuse the folder before this one writes a record that it would take for damage.
        if !is_stored || self.identity.format < FOLDER.current {
            room::make(&self.path, &Medium::of(self.identity.owner()));
            self.store(Identity { format: FOLDER.current, ..self.identity.clone() })?;
        }
        self.finish_relabelling()?;
        if self.identity.address != address {
            let (disk, previous_disk) = (new_disk(), Some(self.identity.disk));
            self.store(Identity {
                disk,
                previous_disk,
                address: address.to_owned(),
                ..self.identity.clone()
            })?;
            self.finish_relabelling()?;
        }
        self.medium.set_owner(self.identity.owner());
        Ok(())
    }

    fn finish_relabelling(&mut self) -> io::Result<()> {
        let Some(previous) = self.identity.previous_owner() else { return Ok(()) };
        relabel(&self.path, previous, self.identity.owner())?;
        self.store(Identity { previous_disk: None, ..self.identity.clone() })
    }

    /// Makes the folder if need be. It is ours for as long as the file stays open.
    pub fn lock(path: &Path) -> Result<File> {
        let lock = make_folder(path.to_owned()).and_then(|path| File::create(path.join(LOCK)));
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

    /// The medium through which this folder's log and checkpoints are written.
    pub fn medium(&self) -> Medium {
        self.medium.clone()
    }

    pub fn node(&self) -> NodeId {
        self.identity.node
    }

    pub fn cluster(&self) -> Option<HistoryId> {
        self.identity.cluster
    }

    /// From then on the node talks to no other cluster, even if it loses its map.
    pub fn set_cluster(&mut self, cluster: HistoryId) -> io::Result<()> {
        let identity = Identity { cluster: Some(cluster), ..self.identity.clone() };
        self.medium.set_owner(identity.owner());
        self.store(identity)
    }

    pub fn cluster_version(&self) -> ClusterVersion {
        self.identity.cluster_version.unwrap_or_default().converted()
    }

    /// From now on a release that lacks this version refuses the folder. It would take the new records for damage, so call
    /// this before any is stored. It writes only if the version has risen.
    pub fn raise_cluster_version(&mut self, version: ClusterVersion) -> Result<()> {
        if version > self.cluster_version() {
            Release::running().check(version)?;
            self.store(Identity { cluster_version: Some(version), ..self.identity.clone() }).with_context(
                || format!("cannot record cluster version {version} in {}", self.path.display()),
            )?;
        }
        Ok(())
    }

    /// Fails if the folder has left the world with this secret to run in a copy of it. The two share a cluster's id
    /// and its early history, so no node could tell that their later logs, maps and incarnations do not belong together.
    ///
    /// A folder need not know that it is in a copy, so it also fails if no secret is the one that it last ran with,
    /// unless `previous` names that one. No live configuration names a staging world's secret.
    pub fn check_secret(&self, fingerprints: &[u32], previous: Option<u32>) -> Result<()> {
        ensure!(
            !self.identity.left_secrets.iter().any(|left| fingerprints.contains(left)),
            "{} has run in a copy of the world that has this --secret, and would damage that world. Start it with \
             the copy's secret and --join, or empty it. Only if no node of the original is left, delete its \
             {IDENTITY} and start again",
            self.path.display()
        );
        match self.identity.held_with {
            Some((last, _)) if !fingerprints.contains(&last) && previous != Some(last) => bail!(
                "{} last ran with another --secret. If it is a staging world's folder, it would damage the live \
                 world: start it with the staging configuration. If you are \
                 changing the secret of its whole cluster, add --previous-secret-id {last:08x}",
                self.path.display()
            ),
            _ => Ok(()),
        }
    }

    /// Records that the node holds its id under the first of these secrets. A folder that has changed both its address
    /// and its secret is taken for part of a staging world. One that has changed only its secret may change it back.
    pub fn record_secret(&mut self, fingerprints: &[u32]) -> io::Result<()> {
        let held_with = Some((fingerprints[0], self.identity.address.clone()));
        if self.identity.held_with == held_with {
            return Ok(());
        }
        let mut identity = Identity { held_with, ..self.identity.clone() };
        if let Some((secret, address)) = &self.identity.held_with
            && !fingerprints.contains(secret)
            && *address != identity.address
        {
            identity.left_secrets.push(*secret);
        }
        self.store(identity)
    }

    /// Makes the lock and the identity file again, after they were deleted or damaged under a running node. Another
    /// folder's identity is set aside, since it may belong with files that somebody is putting back.
    pub fn restore(&mut self) -> Result<()> {
        if !holds_lock(&self.path, &self.medium)? {
            self.lock = Self::lock(&self.path)?;
            self.medium.set_lock(file_id(&self.lock.metadata()?));
        }
        if find_identity(&self.path)?.is_some_and(|found| !found.owner().is(self.identity.owner())) {
            let aside = place_aside(&self.path)?;
            tracing::error!(
                "{IDENTITY} belongs to another data folder: setting it aside in {}",
                aside.display()
            );
            fs::hard_link(self.path.join(IDENTITY), aside.join(IDENTITY))?;
            sync_folder(&aside)?;
        }
        Ok(self.store(self.identity.clone())?)
    }

    fn store(&mut self, identity: Identity) -> io::Result<()> {
        let text = toml::to_string(&identity).expect("an identity is a flat table");
        Medium::default()
            .replace(&self.path.join(IDENTITY), &[text.as_bytes(), checksum_line(&text).as_bytes()])?;
        self.identity = identity;
        Ok(())
    }
}

impl Identity {
    fn new(Owner { node, disk, cluster }: Owner, address: &str) -> Self {
        Self {
            format: FOLDER.current,
            node,
            cluster,
            cluster_version: None,
            disk,
            address: address.to_owned(),
            previous_disk: None,
            held_with: None,
            left_secrets: Vec::new(),
        }
    }

    fn owner(&self) -> Owner {
        Owner { node: self.node, disk: self.disk, cluster: self.cluster }
    }

    /// `Some` while files are being labelled again. It then holds `None` if they had no labels.
    fn previous_owner(&self) -> Option<Option<Owner>> {
        self.previous_disk.map(|disk| (disk != UNLABELLED).then_some(Owner { disk, ..self.owner() }))
    }
}

/// From now on, only its owner can read a file that this process makes, whichever library makes it.
pub fn keep_new_files_private() {
    use nix::sys::stat::{Mode, umask};
    umask(Mode::S_IRWXG | Mode::S_IRWXO);
}

/// Takes other users' rights from a data folder and its files, which a copy or an earlier release may have left readable.
/// It does not touch what is not a node's, nor a folder that is meant for everybody, as `/tmp` is.
fn make_private(folder: &Path) -> io::Result<()> {
    const STICKY: u32 = 0o1000;
    let parts = [LOCK, IDENTITY, log::FOLDER, log::PROBE, checkpoints::FOLDER, rewrite::WORKSHOP, CORRUPT];
    let mut paths =
        Vec::from_iter(parts.map(|part| folder.join(part)).into_iter().chain([folder.to_owned()]));
    while let Some(path) = paths.pop() {
        let Some(metadata) = if_found(fs::metadata(&path))? else { continue };
        let mode = metadata.permissions().mode();
        if mode & 0o077 != 0 && mode & STICKY == 0 {
            match fs::set_permissions(&path, fs::Permissions::from_mode(mode & !0o077)) {
                // A volume's root may belong to another user.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                other => other?,
            }
        }
        if metadata.is_dir() && path != folder {
            for entry in fs::read_dir(&path)? {
                paths.push(entry?.path());
            }
        }
    }
    Ok(())
}

/// It fits a TOML integer.
fn new_disk() -> u64 {
    (zonedb_net::random() >> 11).max(UNLABELLED + 1)
}

/// The owner of a folder that has no identity file. That is a new one, unless the folder has a log.
fn find_owner(path: &Path, log_owner: Option<Owner>, node: NodeId) -> Result<Owner> {
    if let Some(owner) = log_owner {
        tracing::error!(
            "{} is missing: making it again from the log's manifest",
            path.join(IDENTITY).display()
        );
        return Ok(owner);
    }
    let names = if_found(manifest::log_files(&path.join(log::FOLDER))).with_context(|| cannot_read(path))?;
    ensure!(
        names.unwrap_or_default().is_empty(),
        "{} has a log but no {IDENTITY}: put that file back, or move the folder away, and the node will copy its \
         data from others",
        path.display()
    );
    Ok(Owner { node, disk: new_disk(), cluster: None })
}

/// Whether the folder still has this process's lock, and an intact identity file that names the medium's owner.
pub(super) fn is_claimed_by(folder: &Path, medium: &Medium) -> io::Result<bool> {
    let is_named = find_identity(folder)?.is_some_and(|identity| identity.owner().is(medium.owner()));
    Ok(is_named && holds_lock(folder, medium)?)
}

fn holds_lock(folder: &Path, medium: &Medium) -> io::Result<bool> {
    Ok(if_found(fs::metadata(folder.join(LOCK)))?.is_some_and(|found| Some(file_id(&found)) == medium.lock()))
}

fn cannot_read(folder: &Path) -> String {
    format!("cannot read {}: see that its disk works, and start the node again", folder.display())
}

fn checksum_line(text: &str) -> String {
    format!("checksum = \"{:08x}\"\n", crc32fast::hash(text.as_bytes()))
}

/// The folder's identity, if that is there and intact.
fn find_identity(folder: &Path) -> io::Result<Option<Identity>> {
    Ok(if_found(fs::read(folder.join(IDENTITY)))?.and_then(|bytes| parse_identity(folder, bytes).ok()))
}

fn read_identity(folder: &Path) -> Result<Option<Identity>> {
    let bytes = if_found(fs::read(folder.join(IDENTITY))).with_context(|| cannot_read(folder))?;
    bytes.map(|bytes| parse_identity(folder, bytes)).transpose()
}

fn damaged(folder: &Path) -> String {
    format!(
        "{} is damaged or has been edited: delete it, and the node will make it again from its log",
        folder.join(IDENTITY).display()
    )
}

/// Returns the file's text too.
fn parse_marks(folder: &Path, bytes: Vec<u8>) -> Result<(Marks, String)> {
    let damaged = || damaged(folder);
    let text = String::from_utf8(bytes).with_context(damaged)?;
    if let Some(end) = text.rfind("checksum = ") {
        ensure!(text[end..] == checksum_line(&text[..end]), damaged());
    }
    let marks @ Marks { format, cluster_version, .. } = toml::from_str(&text).with_context(damaged)?;
    ensure!(
        format <= FOLDER.current,
        "{} is in format {format}, and this release reads only up to {}: upgrade zonedb, or choose \
         another --data",
        folder.display(),
        FOLDER.current
    );
    // Replicas that it could not read would be taken for damaged ones, and erased.
    ensure!(
        format >= FOLDER.oldest,
        "{} is in format {format}, which this release no longer reads: run the release that wrote it, or choose \
         another --data",
        folder.display()
    );
    if let Some(Err(why)) = cluster_version.map(|version| Release::running().check(version)) {
        ensure!(!why.is_too_old(), "cannot open {}: {why}", folder.display());
    }
    Ok((marks, text))
}

/// Whether this text would be read as a folder's identity, as it is or with its checksum. Only fuzzers use it.
pub fn is_identity(text: &str) -> bool {
    ["", &checksum_line(text)]
        .iter()
        .any(|end| parse_identity("".as_ref(), [text, end].concat().into()).is_ok())
}

fn parse_identity(folder: &Path, bytes: Vec<u8>) -> Result<Identity> {
    let ((Marks { format, .. }, text), damaged) = (parse_marks(folder, bytes)?, || damaged(folder));
    if format == IdentityOfFormat2::FORMAT {
        let IdentityOfFormat2 { node, cluster, .. } = toml::from_str(&text).with_context(damaged)?;
        // No node has this address, so the folder is given a disk number and labels like one that has moved.
        return Ok(Identity::new(Owner { node, disk: UNLABELLED, cluster }, ""));
    }
    ensure!(text.contains("checksum = "), damaged());
    toml::from_str(&text).with_context(damaged)
}
