//! Two small files beside the log that say how far the log has been synced.
//!
//! The log alone cannot show that of its last batches: if their pages are lost later, the disk is just as a power cut during
//! a write could have left it. So a node writes a mark after each sync, and acknowledges the batch only once that is durable
//! too. A log that ends before its mark is damaged.
//!
//! A mark is written in place, where a power cut can tear it. So the two files take turns, and one of them is always intact.
//! The other is then one batch behind, so each file has its mark twice, a page apart, and damage to one copy loses nothing.
//! A mark from another run says nothing, since the manifest has the lengths with which this run began.
//! Release 0.3 wrote a single copy, which is still read.

use super::Medium;
use super::layout::Seal;
use super::medium::{InPlace, if_found};
use std::path::Path;
use std::{fs, io};
use zonedb_format::label::Owner;
use zonedb_model::codec;

pub const SLOTS: [&str; 2] = ["synced", "synced-2"];

/// Where a file's second copy begins.
const PAGE_BYTES: usize = 4096;

/// The name of a log file, and how much of it is durable.
type End = (String, u64);

/// The length is stored in all its bytes, so that every mark covers the one before.
type Stored = (Seal, String, [u8; 8]);

#[derive(Default)]
pub struct Marker {
    open: [Option<InPlace>; 2],
    next: usize,
}

impl Marker {
    /// The first call makes both files anew, just after the manifest has been checked. No later one replaces a file.
    pub fn write(
        &mut self,
        folder: &Path,
        medium: &Medium,
        seal: Seal,
        (name, length): End,
    ) -> io::Result<()> {
        let body = codec::encode::<Stored>(&(seal, name, length.to_le_bytes()));
        for _ in 0..if self.has_written() { 1 } else { SLOTS.len() } {
            let path = folder.join(SLOTS[self.next]);
            let mut file = [&medium.owner().label(&path, &body)[..], &body].concat();

            let length = file.len();
            file.resize(PAGE_BYTES, 0);
            file.extend_from_within(..length);
            medium.write_in_place(&path, &mut self.open[self.next], &file)?;
            self.next = (self.next + 1) % SLOTS.len();
        }
        Ok(())
    }

    pub fn has_written(&self) -> bool {
        self.open[0].is_some()
    }
}

/// The body of the first intact copy. The two differ only if their batch was never acknowledged.
///
/// A folder's marks keep their labels when it moves, since the seal says which log they belong to.
fn decode<'a>(path: &Path, owner: Owner, file: &'a [u8]) -> Option<&'a [u8]> {
    let mut intact =
        file.chunks(PAGE_BYTES).filter_map(|page| Owner::read(path, &page[..file.len() % PAGE_BYTES]));
    intact.find_map(|(writer, body)| owner.is(Owner { disk: owner.disk, ..writer }).then_some(body))
}

#[derive(Default)]
pub struct Marks {
    /// Each has the seal of its run.
    pub intact: Vec<(Seal, End)>,
    /// One of the files is there, but is torn or damaged.
    pub has_unreadable: bool,
}

pub fn read(folder: &Path, owner: Owner) -> io::Result<Marks> {
    let mut marks = Marks::default();
    for path in SLOTS.map(|slot| folder.join(slot)) {
        let Some(file) = if_found(fs::read(&path))? else { continue };
        let stored = decode(&path, owner, &file).and_then(|body| codec::decode::<Stored>(body).ok());
        marks.has_unreadable |= stored.is_none();
        marks.intact.extend(stored.map(|(seal, name, length)| (seal, (name, u64::from_le_bytes(length)))));
    }
    Ok(marks)
}

/// For marks that do not show where the log should end. The log then counts as a copy.
pub fn remove(folder: &Path, medium: &Medium) -> io::Result<()> {
    SLOTS.iter().try_for_each(|slot| medium.remove(&folder.join(slot)))
}
