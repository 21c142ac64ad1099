//! Tells damaged contents from a disk that does not work.

use std::io::{self, ErrorKind};

/// An error which says that the log is damaged, as opposed to one which says that the disk does not work.
pub fn damage(why: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}

/// Says what is wrong with the log's contents. Returns `None` if it is the disk that does not work.
pub fn as_damage(error: &raft_engine::Error) -> Option<String> {
    use raft_engine::Error::{Codec, Corruption, InvalidArgument, Io};
    match error {
        Corruption(why) | InvalidArgument(why) => Some(why.clone()),
        Codec(error) => Some(error.to_string()),
        Io(error) if error.kind() == std::io::ErrorKind::InvalidData => Some(error.to_string()),
        _ => None,
    }
}
