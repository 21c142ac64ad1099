//! The names, sizes and parts of the log's files.

use zonedb_format::label::LABEL_BYTES;

/// The extension of the files that new batches are appended to.
pub const APPENDED: &str = "raftlog";

/// The extension of the files that a purge copies old records to.
pub const COPIED: &str = "rewrite";

/// raft-engine begins a new file once the last is this long.
pub const FILE_BYTES: u64 = 16 << 20;

/// A file begins with its label and raft-engine's header, whose last eight bytes are an alignment. Ours is always 0.
pub const HEADER_BYTES: usize = LABEL_BYTES + 69;

/// The last value in each appended batch. It is drawn anew whenever a log is opened, and no player knows it. So a batch that
/// has it is neither part of the records of a torn one, nor left over from another file in a block that was never written.
pub type Seal = [u8; 12];

/// raft-engine numbers each kind of file without gaps.
pub fn number_of(name: &str) -> Option<u64> {
    name.split_once('.')?.0.parse().ok()
}
