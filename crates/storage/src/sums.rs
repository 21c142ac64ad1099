//! What each log file should hold, as one checksum that grows with it.
//!
//! raft-engine checks a file only when it opens it. These let [`super::Scrubber`] do so at any time, with no
//! knowledge of the format. Damage that a file had when it was opened is part of its sum: recovery has dealt with that.

use crc32fast::Hasher;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

const CHUNK_BYTES: u64 = 256 << 10;
/// This much of a file's end is read at every check, even if nothing has been added. An older copy lacks it.
const RECHECKED_BYTES: u64 = 64;

/// A device and an inode. They tell an open file from a copy that has taken its name.
pub type FileId = (u64, u64);

pub fn file_id(metadata: &Metadata) -> FileId {
    (metadata.dev(), metadata.ino())
}

/// Of a file's first `length` bytes.
#[derive(Clone, Default)]
pub struct Sum {
    pub length: u64,
    /// The file that is being written.
    pub file: FileId,
    hasher: Hasher,
    /// The length and the sum of the first bytes, which [`Sum::read_again`] need not read.
    checked: (u64, Hasher),
}

impl Sum {
    /// It calls `after_chunk` as it goes.
    pub fn read(file: &File, length: u64, after_chunk: impl FnMut(usize)) -> io::Result<Self> {
        Self::default().read_on(file, length, after_chunk)
    }

    /// The sum that the file has now, reading only what has been added since it was last checked, and a little before that.
    pub fn read_again(&self, file: &File) -> io::Result<Self> {
        let (length, hasher) = self.checked.clone();
        Self { length, hasher, ..self.clone() }.read_on(file, self.length, drop)
    }

    /// Records that `found`, which was read again from `earlier`, matched it. The file may have grown or been cut meanwhile.
    pub fn note_checked(&mut self, earlier: &Self, found: Self) {
        if self.checked.0 == earlier.checked.0 && self.length >= found.length {
            self.checked = found.checked;
        }
    }

    fn read_on(mut self, file: &File, length: u64, mut after_chunk: impl FnMut(usize)) -> io::Result<Self> {
        let mut buffer = vec![0; CHUNK_BYTES.min(length - self.length) as usize];
        while self.length < length {
            let chunk = &mut buffer[..CHUNK_BYTES.min(length - self.length) as usize];
            file.read_exact_at(chunk, self.length)?;
            let settled = length.saturating_sub(RECHECKED_BYTES).saturating_sub(self.length);
            let (early, late) = chunk.split_at(chunk.len().min(settled as usize));
            if !early.is_empty() {
                self.extend(early);
                self.checked = (self.length, self.hasher.clone());
            }
            self.extend(late);
            after_chunk(chunk.len());
        }
        Ok(self)
    }

    /// Makes it the sum of the first `length` bytes, which it nearly always is.
    pub fn resize(&mut self, file: &File, length: u64) -> io::Result<()> {
        if length != self.length {
            *self = Self { file: self.file, ..Self::read(file, length, drop)? };
        }
        Ok(())
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
        self.length += bytes.len() as u64;
    }

    pub fn value(&self) -> u32 {
        self.hasher.clone().finalize()
    }
}
