//! When sampled transactions passed through one server. `crates/server/src/marks.rs` writes the lines that this reads.
//!
//! Times are seconds from time 0, by the run's clock. There may be millions of marks, so they are kept small.

use serde::{Deserialize, Serialize};
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;

/// A shard, and the low bits of a position.
pub type Transaction = (u16, u32);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallMark {
    pub transaction: Transaction,
    pub thread: u8,
    pub taken: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitMark {
    pub transaction: Transaction,
    pub read: f32,
    /// The same in microseconds by the node's wall clock, which is the clock of the times in its log.
    pub read_by_wall: u64,
    pub committed: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FrameMark {
    pub transaction: Transaction,
    pub thread: u8,
    pub watcher: u32,
    pub last_to_close: u16,
    pub mirrored: f32,
    pub closed: f32,
    pub connected: f32,
    pub made: f32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Marks {
    pub calls: Vec<CallMark>,
    pub commits: Vec<CommitMark>,
    pub frames: Vec<FrameMark>,
    bytes_read: u64,
}

impl Marks {
    /// Takes the lines that the file has gained. `zero` is time 0, in microseconds by this machine's wall clock.
    pub fn read(&mut self, path: &Path, zero: u64) -> std::io::Result<()> {
        let (mut file, mut text) = (std::fs::File::open(path)?, String::new());
        file.seek(SeekFrom::Start(self.bytes_read))?;
        file.read_to_string(&mut text)?;
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            self.bytes_read += line.len() as u64;
            self.add(line, zero);
        }
        Ok(())
    }

    pub fn add(&mut self, line: &str, zero: u64) {
        let Some((kind, numbers)) = line.trim_end().split_once(' ') else { return };
        let numbers: Vec<u64> = numbers.split(' ').map_while(|number| number.parse().ok()).collect();
        let [shard, position, ref rest @ ..] = numbers[..] else { return };
        let transaction = (shard as u16, position as u32);
        let time = |wall: u64| (wall.wrapping_sub(zero) as i64 as f64 / 1e6) as f32;
        match (kind, rest) {
            ("call", &[thread, taken]) => {
                self.calls.push(CallMark { transaction, thread: thread as u8, taken: time(taken) })
            }
            ("commit", &[read, committed]) => self.commits.push(CommitMark {
                transaction,
                read: time(read),
                read_by_wall: read,
                committed: time(committed),
            }),
            ("frame", &[thread, watcher, last_to_close, mirrored, closed, connected, made]) => {
                let [mirrored, closed, connected, made] = [mirrored, closed, connected, made].map(time);
                let (thread, watcher, last_to_close) = (thread as u8, watcher as u32, last_to_close as u16);
                self.frames.push(FrameMark {
                    transaction,
                    thread,
                    watcher,
                    last_to_close,
                    mirrored,
                    closed,
                    connected,
                    made,
                });
            }
            _ => {}
        }
    }
}

#[test]
fn a_line_is_read_once_and_only_when_it_is_whole() {
    let (file, mut marks) = (tempfile::NamedTempFile::new().unwrap(), Marks::default());
    for text in ["call 3 8 1 1500000\ncall 3 16 0 25", "call 3 8 1 1500000\ncall 3 16 0 250000\n"] {
        std::fs::write(&file, text).unwrap();
        marks.read(file.path(), 1_000_000).unwrap();
    }
    let calls = Vec::from_iter(marks.calls.iter().map(|it| (it.transaction, it.thread, it.taken)));
    assert_eq!(calls, [((3, 8), 1, 0.5), ((3, 16), 0, -0.75)]);
}
