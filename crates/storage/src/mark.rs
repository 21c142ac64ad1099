//! A small file beside the log that says how far the log has been synced.
//!
//! The log alone cannot show that of its last batch: if a page of the batch is lost later, the disk is just as a power cut
//! during the write could have left it. A node whose replicas have peers asks those. One that holds the only copies writes
//! this mark after each sync, and acknowledges the batch only once the mark is durable too.
//!
//! The mark is written in place. One that is torn, missing or from another run says nothing. Nor does one in a copy of the
//! folder at another address, which may have been made of a running node, and have a later mark than log.

use super::Medium;
use super::layout::Seal;
use super::medium::if_found;
use std::path::Path;
use std::{fs, io};
use zonedb_format::label::Owner;
use zonedb_model::codec;

const MARK: &str = "synced";

/// The name of a log file, and how much of it is durable.
type End = (String, u64);

/// The length is stored in all its bytes, so that every mark covers the one before.
type Stored = (Seal, String, [u8; 8]);

pub fn write(
    folder: &Path,
    medium: &Medium,
    open: &mut Option<fs::File>,
    seal: Seal,
    (name, length): End,
) -> io::Result<()> {
    let (path, body) = (folder.join(MARK), codec::encode::<Stored>(&(seal, name, length.to_le_bytes())));
    medium.write_in_place(&path, open, &[&medium.owner().label(&path, &body)[..], &body].concat())
}

/// The mark in `folder`, if it was written in the run that `seal` is of.
pub fn read(folder: &Path, owner: Owner, seal: Option<Seal>) -> io::Result<Option<End>> {
    let path = folder.join(MARK);
    let file = if_found(fs::read(&path))?.unwrap_or_default();
    let stored = owner.accept(&path, &file).ok().and_then(|body| codec::decode::<Stored>(body).ok());
    Ok(stored.filter(|it| Some(it.0) == seal).map(|(_, name, length)| (name, u64::from_le_bytes(length))))
}
