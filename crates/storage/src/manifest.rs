//! The list of the log's files, with the length that each must have at least.
//!
//! raft-engine takes whatever files it finds for the whole log. If one is missing or cut short, it either drops records
//! in silence or panics at the hole. The manifest lets a start notice that first.
//!
//! A file is listed before any batch is written to it, and taken off the list before it is deleted. So a crash can
//! leave an unlisted file, which is not part of the log, but never a listed one that is missing. Only such a file is
//! deleted at a start. Any other that is not listed has been put there by somebody, and is set aside.

use super::Medium;
use super::aside::place_aside;
use super::damage::damage;
use super::layout::{APPENDED, COPIED, HEADER_BYTES, Seal, number_of};
use super::medium::{if_found, sync_folder};
use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use zonedb_format::label::{LABEL_BYTES, Owner};
use zonedb_model::codec;

/// The manifest's name in the log's folder.
pub const MANIFEST: &str = "manifest";

/// The least length of each file in bytes, by its name. A length does not count the label.
pub type Lengths = BTreeMap<String, u64>;

/// What a manifest says.
#[derive(Clone, Default)]
pub struct Manifest {
    pub lengths: Lengths,
    /// Each batch that has been appended beyond those lengths ends with this. Release 0.2 and those before it had none.
    pub seal: Option<Seal>,
    /// The lengths of the files that have been emptied since, to make room. They are not stored.
    pub emptied: Lengths,
}

impl Manifest {
    /// It follows the label.
    pub fn body(&self) -> Vec<u8> {
        let mut body = codec::encode(&self.lengths);
        self.seal.iter().for_each(|seal| codec::append(seal, &mut body));
        body
    }

    pub fn decode(mut body: &[u8]) -> Result<Self, codec::Malformed> {
        let lengths = codec::take(&mut body)?;
        Ok(Self {
            lengths,
            seal: (!body.is_empty()).then(|| codec::decode(body)).transpose()?,
            emptied: Lengths::new(),
        })
    }
}

/// The manifest of the log in `folder`, with its label.
pub fn encode(folder: &Path, owner: Owner, manifest: &Manifest) -> Vec<u8> {
    let body = manifest.body();
    [&owner.label(&folder.join(MANIFEST), &body)[..], &body].concat()
}

/// Who wrote the log in `folder`, if its manifest is there and intact.
pub fn owner(folder: &Path) -> io::Result<Option<Owner>> {
    let path = folder.join(MANIFEST);
    Ok(if_found(fs::read(&path))?.and_then(|file| Some(Owner::read(&path, &file)?.0)))
}

/// Whether the manifest in `folder` is intact and names another seal, as in a log that somebody has put there.
pub fn is_of_another_run(folder: &Path, seal: Option<Seal>) -> io::Result<bool> {
    let path = folder.join(MANIFEST);
    let file = if_found(fs::read(&path))?.unwrap_or_default();
    let manifest = Owner::read(&path, &file).map(|(_, body)| Manifest::decode(body));
    Ok(manifest.is_some_and(|it| !it.is_ok_and(|it| it.seal == seal)))
}

/// Reads the manifest, and checks each listed file's label and length. Returns `None` if there is no log at all.
pub fn verify(folder: &Path, owner: Owner) -> io::Result<Option<Manifest>> {
    let path = folder.join(MANIFEST);
    let file = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let is_empty = if_found(log_files(folder))?.is_none_or(|names| names.is_empty());
            return if is_empty { Ok(None) } else { Err(damage("its manifest is missing".into())) };
        }
        other => other?,
    };
    let body = owner.accept(&path, &file).map_err(|why| damage(format!("its manifest {why}")))?;
    let mut manifest = Manifest::decode(body).map_err(|_| damage("its manifest cannot be read".into()))?;
    for (name, least) in &manifest.lengths {
        let path = folder.join(name);
        let mut file = match fs::File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(damage(format!("{name} is missing")));
            }
            other => other?,
        };
        let length = file.metadata()?.len();
        if length < least + LABEL_BYTES as u64 {
            if !(LABEL_BYTES..=HEADER_BYTES).contains(&(length as usize)) || !excuse(&path).try_exists()? {
                return Err(damage(format!("{name} has been cut short")));
            }
            manifest.emptied.insert(name.clone(), length - LABEL_BYTES as u64);
        }
        let mut label = [0; LABEL_BYTES];
        file.read_exact(&mut label)?;
        owner.accept(&path, &label).map_err(|why| damage(format!("{name} {why}")))?;
    }
    Ok(Some(manifest))
}

/// The file which says that the one at `path` has been emptied on purpose.
pub fn excuse(path: &Path) -> PathBuf {
    path.with_added_extension("emptied")
}

/// Takes the log files that the manifest does not list out of `folder`.
pub fn clear_unlisted(folder: &Path, medium: &Medium, lengths: &Lengths) -> io::Result<()> {
    let mut unlisted = Vec::new();
    for name in log_files(folder)?.into_iter().filter(|name| !lengths.contains_key(name)) {
        let has_batches = fs::metadata(folder.join(&name))?.len() > HEADER_BYTES as u64;
        if has_batches && of_the_same_kind(lengths, &name).all(|listed| *listed < name) {
            return Err(damage(format!("{name} is newer than its manifest")));
        }
        unlisted.push((name, has_batches));
    }
    let is_alone = unlisted.iter().filter(|(_, has_batches)| *has_batches).count() == 1;
    for (name, has_batches) in &unlisted {
        let next = of_the_same_kind(lengths, name).next().and_then(|first| number_of(first));
        let was_purged = is_alone && number_of(name).map(|number| number + 1) == next;
        if was_purged || !has_batches {
            tracing::warn!("deleting {name}, which is not part of this node's log");
            medium.remove(&folder.join(name))?;
        } else {
            let aside = place_aside(&folder.join(".."))?;
            tracing::error!("{name} is not part of this node's log: setting it aside in {}", aside.display());
            fs::rename(folder.join(name), aside.join(name))?;
            sync_folder(&aside)?;
        }
    }
    Ok(())
}

fn of_the_same_kind<'a>(lengths: &'a Lengths, name: &'a str) -> impl Iterator<Item = &'a String> {
    lengths.keys().filter(move |listed| listed.ends_with(APPENDED) == name.ends_with(APPENDED))
}

/// The names of the log files that are in `folder`, in order.
pub fn log_files(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.rsplit_once('.').is_some_and(|(_, extension)| [APPENDED, COPIED].contains(&extension)) {
            names.push(name);
        }
    }
    names.sort();
    Ok(names)
}
