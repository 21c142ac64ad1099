//! Records an operator's word that a stopped node's folder is its latest.

use super::folder::IDENTITY;
use super::log::{self, Log};
use super::{Folder, as_damage, mark, rewrite};
use anyhow::{Context, Result, bail, ensure};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use zonedb_model::NodeId;
use zonedb_node::trust;

/// Which folders the word is given for.
#[derive(Clone, Copy, PartialEq)]
pub enum Adoption {
    Alone,
    /// See [`trust::adopt_with_all`].
    WithAll,
}

/// The word holds for the folder's next start, if that is at `address` and the log has not been copied again.
/// Returns whose folder it is.
pub fn adopt(path: &Path, address: &str, adoption: Adoption) -> Result<NodeId> {
    let name = path.display();
    let cannot_read = || format!("cannot read {name}");
    let Some(part) = [IDENTITY, log::FOLDER].map(|it| path.join(it)).into_iter().find(|it| it.exists())
    else {
        fs::read_dir(path).with_context(cannot_read)?;
        bail!("{name} is not a node's data folder: it has no {IDENTITY}");
    };
    let owner = fs::metadata(part).with_context(cannot_read)?.uid();
    ensure!(
        owner == nix::unistd::geteuid().as_raw(),
        "{name} belongs to the user with id {owner}. Run this as that user, or the node could not read what it writes"
    );
    let folder = Folder::claim(path, None, NodeId::default(), address)?;
    rewrite::settle(path).with_context(cannot_read)?;
    let word = match adoption {
        Adoption::Alone => trust::adopt,
        Adoption::WithAll => trust::adopt_with_all,
    };
    let mut opened = Log::open(path, &folder.medium());
    // A copy of a running node may be behind its marks.
    if adoption == Adoption::WithAll && opened.as_ref().is_err_and(|error| as_damage(error).is_some()) {
        mark::remove(&path.join(log::FOLDER), &folder.medium()).with_context(cannot_read)?;
        opened = Log::open(path, &folder.medium());
    }
    let (mut log, recovered) = match opened {
        Err(error) if let Some(why) = as_damage(&error) => {
            bail!("{name} cannot be adopted, because its log is damaged ({why})")
        }
        other => other.with_context(cannot_read)?,
    };
    ensure!(recovered.map.is_some(), "{name} cannot be adopted, because it has no cluster's log");
    let adopted = log.stage(word(&recovered, address)).and_then(|()| log.sync());
    adopted.with_context(|| format!("cannot write in {name}"))?;
    Ok(folder.node())
}
