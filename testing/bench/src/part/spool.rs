//! Keeps the bulk of the recorded logs in a file. They are only ever read from end to end, so the kernel
//! can drop what the checker has no room for.

use anyhow::{Context, Result};
use bytes::Bytes;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use zonedb_checker::ShardLog;
use zonedb_format::log::Batch;
use zonedb_model::{FastMap, ShardId};

/// A log is put away in pieces of about this size.
const PIECE_BYTES: usize = 256 * 1024;

pub struct Spool {
    file: File,
    length: usize,
    pieces: FastMap<ShardId, Pieces>,
}

#[derive(Default)]
struct Pieces {
    /// Each without its transactions and stories, and then where those are.
    written: Vec<(Batch, [Range<usize>; 2])>,
    /// What has come since, joined.
    head: Option<Batch>,
    sections: [Vec<u8>; 2],
}

impl Spool {
    /// The file has no name, so it goes when the process does.
    pub fn create(folder: &Path) -> Result<Self> {
        let path = folder.join("logs.spool");
        let file = File::create_new(&path).with_context(|| format!("making {}", path.display()))?;
        std::fs::remove_file(path)?;
        Ok(Self { file, length: 0, pieces: FastMap::default() })
    }

    pub fn push(&mut self, shard: ShardId, batch: &Batch) -> Result<()> {
        let pieces = self.pieces.entry(shard).or_default();
        let is_next = pieces.head.as_ref().is_none_or(|head| head.last().next() == batch.first);
        if !is_next || pieces.sections.iter().map(Vec::len).sum::<usize>() >= PIECE_BYTES {
            pieces.write(&mut self.file, &mut self.length)?;
        }
        let head = pieces.head.get_or_insert_with(|| Batch { first: batch.first, ..Batch::default() });
        (head.count, head.stamp) = (head.count + batch.count, batch.stamp);
        pieces.sections[0].extend_from_slice(&batch.txns);
        pieces.sections[1].extend_from_slice(&batch.stories);
        Ok(())
    }

    /// Gives each log its batches.
    pub fn unwind<'a>(&mut self, logs: impl Iterator<Item = &'a mut ShardLog>) -> Result<()> {
        self.pieces.values_mut().try_for_each(|pieces| pieces.write(&mut self.file, &mut self.length))?;
        // SAFETY: no other process can open the file, and this one only appends to it.
        let all = Bytes::from_owner(unsafe { memmap2::Mmap::map(&self.file) }?);
        for log in logs {
            let written = self.pieces.remove(&log.shard).unwrap_or_default().written;
            log.batches.extend(written.into_iter().map(|(head, [txns, stories])| Batch {
                txns: all.slice(txns),
                stories: all.slice(stories),
                ..head
            }));
        }
        Ok(())
    }
}

impl Pieces {
    fn write(&mut self, file: &mut File, length: &mut usize) -> Result<()> {
        let Some(head) = self.head.take() else { return Ok(()) };
        self.sections.iter().try_for_each(|section| file.write_all(section)).context("spooling a log")?;
        let places = self.sections.each_mut().map(|section| {
            let start = *length;
            *length += section.len();
            section.clear();
            start..*length
        });
        begin_writing_out(file);
        self.written.push((head, places));
        Ok(())
    }
}

/// Left to itself the kernel may save up gigabytes and write them at once, to a disk on which nodes are syncing.
#[cfg(target_os = "linux")]
fn begin_writing_out(file: &File) {
    use nix::libc::{SYNC_FILE_RANGE_WRITE, sync_file_range};
    // SAFETY: the file is open, and no memory is passed.
    unsafe { sync_file_range(std::os::fd::AsRawFd::as_raw_fd(file), 0, 0, SYNC_FILE_RANGE_WRITE) };
}

#[cfg(not(target_os = "linux"))]
fn begin_writing_out(_: &File) {}
