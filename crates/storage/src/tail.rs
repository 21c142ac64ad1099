//! Decides where each of the log's two newest files ends, before raft-engine reads them.
//!
//! Nothing is cut that is known to have been synced. Beyond that:
//!
//! - A purge syncs its copies only now and then, so a power cut can tear any of them. No file is deleted on the strength
//!   of copies that the manifest does not cover. So these end at the first that is not intact, and the originals count.
//! - Each appended batch is synced before the next is written, so only the last can be torn. One that cannot be read and
//!   is followed by another is damage.
//!
//! raft-engine stores a batch as follows. Offsets in this file do not count the label.
//!
//! ```text
//! length    7 bytes, of the whole batch, and 1 that says how the records are compressed
//! index at  8 bytes
//! records   with their checksum, if there are any
//! index     with the small values, and a checksum that is mixed with the file's number
//! ```

use super::Medium;
use super::damage::damage;
use super::layout::{APPENDED, HEADER_BYTES, Seal, number_of};
use std::path::Path;
use std::{fs, io};
use zonedb_format::label::LABEL_BYTES;

const MAGIC: &[u8] = b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5";
const FRAME_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 4;
/// Bounds the search for a later batch in a file that has no seals.
const CANDIDATES_MAX: usize = 1000;

pub fn new_seal() -> Seal {
    [&b"end:"[..], &zonedb_net::random().to_le_bytes()].concat().try_into().expect("the parts fill a seal")
}

/// Cuts what is torn off the file, of which `synced` bytes are known to be durable. Makes the rest durable, and returns
/// its length. Unless it `may_be_torn`, an end that cannot be read is damage.
pub fn settle(
    path: &Path,
    medium: &Medium,
    synced: u64,
    seal: Option<Seal>,
    may_be_torn: bool,
) -> io::Result<u64> {
    let (name, whole) = (path.file_name().unwrap_or_default().to_string_lossy(), fs::read(path)?);
    let (file, synced) = (File::new(&name, whole.get(LABEL_BYTES..).unwrap_or_default()), synced as usize);
    if synced > file.bytes.len() || synced > 0 && file.first == 0 {
        return Err(damage(format!("{name} has been cut short, or has lost its header")));
    }
    let end = match name.ends_with(APPENDED) {
        true => file.end_of_appends(synced),
        false => {
            file.batches(synced).take_while(Batch::is_intact).last().map_or(file.start(synced), |it| it.end)
        }
    };
    if name.ends_with(APPENDED) && file.goes_on_after(end, seal) {
        return Err(damage(format!("{name} cannot be read past byte {end}, though later batches follow")));
    }
    if file.bytes[end..].iter().any(|byte| *byte != 0) {
        if !may_be_torn {
            return Err(damage(format!(
                "{name} cannot be read past byte {end}, and nor can a mark of its end"
            )));
        }
        tracing::warn!("{name} ends in a write that was not finished: cutting it off at byte {end}");
    }
    if file.bytes.len() > synced {
        medium.write_again(path, (LABEL_BYTES + synced) as u64, &file.bytes[synced..end])?;
    }
    Ok(end as u64)
}

/// Where the last intact batch of a labelled file ends, as far as its frames can be followed.
pub fn end_of_intact_batches(name: &str, whole: &[u8]) -> u64 {
    batches(name, whole).into_iter().rfind(Batch::is_intact).map_or(0, |batch| batch.end as u64)
}

/// A labelled file's batches, as far as their frames can be followed.
pub fn batches<'a>(name: &str, whole: &'a [u8]) -> Vec<Batch<'a>> {
    File::new(name, whole.get(LABEL_BYTES..).unwrap_or_default()).batches(0).collect()
}

struct File<'a> {
    bytes: &'a [u8],
    /// Where the first batch begins, or 0 if the file's header cannot be read.
    first: usize,
    /// What each index's checksum is mixed with.
    signature: u32,
}

/// A batch whose frame and index are intact.
pub struct Batch<'a> {
    start: usize,
    end: usize,
    records: &'a [u8],
    pub index: &'a [u8],
}

impl Batch<'_> {
    pub fn is_intact(&self) -> bool {
        self.records.is_empty() || is_checked(self.records, 0)
    }

    /// Where it begins in the file, counting the label.
    pub fn start(&self) -> u64 {
        (LABEL_BYTES + self.start) as u64
    }

    /// Where its records begin in the file, counting the label.
    pub fn records_at(&self) -> u64 {
        (LABEL_BYTES + self.start + FRAME_BYTES) as u64
    }

    /// Whether these are the records that its checksum was made of.
    pub fn was_written_with(&self, records: &[u8]) -> bool {
        self.records.split_last_chunk().is_some_and(|(found, checksum)| {
            found.len() == records.len() && crc32fast::hash(records) == u32::from_le_bytes(*checksum)
        })
    }
}

impl<'a> File<'a> {
    fn new(name: &str, bytes: &'a [u8]) -> Self {
        let (number, long) = (number_of(name).unwrap_or_default() as u32, HEADER_BYTES - LABEL_BYTES);
        let (first, signature) = match bytes.strip_prefix(MAGIC).and_then(|rest| word(rest, 0)) {
            Some(1) => (MAGIC.len() + 8, 0),
            Some(2) if bytes.len() >= long => (long, number),
            _ => (0, number),
        };
        Self { bytes, first, signature }
    }

    fn start(&self, synced: usize) -> usize {
        synced.max(self.first)
    }

    fn batches(&self, synced: usize) -> impl Iterator<Item = Batch<'a>> {
        std::iter::successors(self.batch_at(self.start(synced)), |batch| self.batch_at(batch.end))
    }

    /// Damaged records in an earlier batch than the last cost only the groups that they belong to.
    fn end_of_appends(&self, synced: usize) -> usize {
        let end = |last: Batch| if last.is_intact() { last.end } else { last.start };
        self.batches(synced).last().map_or(self.start(synced), end)
    }

    /// Whether another batch was written after the one that should begin at `start`.
    fn goes_on_after(&self, start: usize, seal: Option<Seal>) -> bool {
        let Some(seal) = seal else {
            let frames = (start + 1..self.bytes.len()).filter(|at| self.frame_at(*at).is_some());
            return frames.take(CANDIDATES_MAX).any(|at| self.batch_at(at).is_some());
        };
        let seals = self.bytes[start..].windows(seal.len()).zip(start..).filter(|(bytes, _)| *bytes == seal);
        let ends = seals.map(|(_, at)| at + seal.len() + CHECKSUM_BYTES);
        let mut later =
            ends.chain(self.frame_at(start).map(|(_, end)| end)).filter_map(|at| self.batch_at(at));
        later.any(|batch| batch.index[..batch.index.len() - CHECKSUM_BYTES].ends_with(&seal))
    }

    /// Where the index begins and the batch ends, if the bytes at `start` could be a frame.
    fn frame_at(&self, start: usize) -> Option<(usize, usize)> {
        let (first, index) = (word(self.bytes, start)?, word(self.bytes, start + 8)?);
        let (length, is_uncompressed) = (first >> 8, first as u8 == 0);
        let fits =
            (FRAME_BYTES as u64..length).contains(&index) && length <= (self.bytes.len() - start) as u64;
        (is_uncompressed && fits).then(|| (start + index as usize, start + length as usize))
    }

    fn batch_at(&self, start: usize) -> Option<Batch<'a>> {
        let (index, end) = self.frame_at(start)?;
        let (records, index) = (&self.bytes[start + FRAME_BYTES..index], &self.bytes[index..end]);
        is_checked(index, self.signature).then_some(Batch { start, end, records, index })
    }
}

fn word(bytes: &[u8], at: usize) -> Option<u64> {
    bytes.get(at..)?.first_chunk().copied().map(u64::from_be_bytes)
}

/// Whether `block` ends with the checksum of the rest.
fn is_checked(block: &[u8], signature: u32) -> bool {
    block.split_last_chunk().is_some_and(|(body, checksum)| {
        !body.is_empty() && crc32fast::hash(body) ^ signature == u32::from_le_bytes(*checksum)
    })
}
