//! Gives all the files of a data folder a new owner.
//!
//! That converts a folder of format 2, whose files had no labels. It also makes a copy of a folder distinct from the
//! original. Each file is replaced atomically, and one that is done already is left alone, so the work can be repeated
//! after a crash. A file that was damaged or foreign before is left alone too, for the start to find.

use super::checkpoints::Checkpoints;
use super::layout::{APPENDED, COPIED};
use super::manifest::{self, Lengths, MANIFEST, Manifest};
use super::medium::if_found;
use super::{Medium, log, rewrite, tail};
use crate::layout::FILE_BYTES;
use std::path::Path;
use std::{fs, io};
use zonedb_format::label::{LABEL_BYTES, Owner};
use zonedb_format::migrations::folder::unseal_format_2;

/// `from` is `None` for format 2.
pub fn relabel(data: &Path, from: Option<Owner>, to: Owner) -> io::Result<()> {
    rewrite::settle(data)?;
    let medium = Medium::of(to);
    let checkpoints = Checkpoints::resume(data, &medium);
    for group in checkpoints.present()? {
        let path = checkpoints.path(group);
        let file = fs::read(&path)?;
        if let Some(body) =
            from.map_or_else(|| unseal_format_2(group, &file), |from| from.accept(&path, &file).ok())
        {
            checkpoints.replace(group, body)?;
        }
    }
    let folder = data.join(log::FOLDER);
    if folder.try_exists()? { relabel_log(&folder, from, &medium) } else { Ok(()) }
}

fn relabel_log(folder: &Path, from: Option<Owner>, medium: &Medium) -> io::Result<()> {
    let (to, names) = (medium.owner(), manifest::log_files(folder)?);
    for name in &names {
        let path = folder.join(name);
        let file = fs::read(&path)?;
        let writer = file.get(..LABEL_BYTES).and_then(|label| Owner::read(&path, label));
        let body = match (from, writer) {
            (None, None) => &file[..],
            (Some(from), Some((writer, _))) if from.is(writer) => &file[LABEL_BYTES..],
            _ => continue,
        };
        medium.replace(&path, &[&to.label(&path, &[]), body])?;
    }
    let Some(from) = from else {
        let path = folder.join(MANIFEST);
        if names.is_empty() || path.try_exists()? {
            return Ok(());
        }
        let inferred = Manifest { lengths: infer_lengths(folder, &names)?, ..Manifest::default() };
        return medium.replace(&path, &[&manifest::encode(folder, to, &inferred)]);
    };
    let path = folder.join(MANIFEST);
    if let Some(file) = if_found(fs::read(&path))?
        && let Ok(body) = from.accept(&path, &file)
    {
        medium.replace(&path, &[&to.label(&path, body), body])?;
    }
    Ok(())
}

/// Format 2 had no manifest. But raft-engine numbers each kind of file without gaps, and begins a new appended file
/// only when the last is full. So most losses from before the conversion still show.
fn infer_lengths(folder: &Path, names: &[String]) -> io::Result<Lengths> {
    let mut lengths = Lengths::new();
    for (extension, full) in [(APPENDED, FILE_BYTES), (COPIED, 0)] {
        let number = |name: &String| name.strip_suffix(extension)?.strip_suffix('.')?.parse::<u64>().ok();
        let numbered: Vec<_> = names.iter().filter_map(|name| Some((number(name)?, name))).collect();
        for pair in numbered.windows(2) {
            let (number, name) = pair[0];
            let length = fs::metadata(folder.join(name))?.len().saturating_sub(LABEL_BYTES as u64);
            lengths.insert(name.clone(), length.max(full));
            lengths.insert(format!("{:016}.{extension}", number + 1), 0);
        }
        if let Some((_, name)) = numbered.last() {
            // Files may have been deleted on the strength of any of the copies.
            let copies = if extension == COPIED { fs::read(folder.join(name))? } else { Vec::new() };
            lengths.insert((*name).clone(), tail::end_of_intact_batches(name, &copies));
        }
    }
    Ok(lengths)
}
