//! What each log file should hold, as one checksum that grows with it.
//!
//! raft-engine checks a file only when it opens it. These let [`super::Scrubber`] do so at any time, with no
//! knowledge of the format. Damage that a file had when it was opened is part of its sum: recovery has dealt with that.

use crc32fast::Hasher;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

const CHUNK_BYTES: u64 = 256 << 10;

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
}

impl Sum {
    /// It calls `after_chunk` as it goes.
    pub fn read(file: &File, length: u64, mut after_chunk: impl FnMut(usize)) -> io::Result<Self> {
        let (mut sum, mut buffer) = (Self::default(), vec![0; CHUNK_BYTES.min(length) as usize]);
        while sum.length < length {
            let chunk = &mut buffer[..CHUNK_BYTES.min(length - sum.length) as usize];
            file.read_exact_at(chunk, sum.length)?;
            sum.extend(chunk);
            after_chunk(chunk.len());
        }
        Ok(sum)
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
