//! Writes down when a sample of the transactions passed through this process, for `zonedb-bench`.
//!
//! Each line has a kind, a shard, a position, and then numbers. Times are microseconds since 1970.
//!
//! | Kind | Further numbers |
//! |---|---|
//! | `call` | The gateway's thread, and when it took the call |
//! | `commit` | When the node read the request, and when it had committed it |
//! | `frame` | The thread, the watcher, the last zone to close, and the four times of a [`Mark::Frame`] |

use crate::clock::Clock;
use anyhow::{Context, Result};
use std::fmt::Write as _;
use std::fs::File;
use std::io::Write as _;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use zonedb_format::request::{Answer, Reply};
use zonedb_format::{Message, Peer};
use zonedb_gateway::marks::{Mark, Marks, Sample};
use zonedb_model::{FastMap, Key, Moment};

/// A request without a reply is forgotten after this long.
const FORGET_AFTER: Duration = Duration::from_secs(15);
/// Further marks are dropped while the disk is slow.
const WRITES_QUEUED_MAX: usize = 4096;

static OUTPUT: OnceLock<(SyncSender<String>, Sample)> = OnceLock::new();

// Marks show which stage a slow view has waited in, by following single transactions from call to frame. They gain no
// speed, and their cost was not measured by itself. They are off because the file grows without bound, and only
// `zonedb-bench` reads it. The bench turns them on for the servers that it starts, so set these flags only on servers
// that you start yourself for a run of it. See journal/tracing-views.md.
#[derive(clap::Args)]
#[group(id = "marks")]
pub struct Args {
    /// Append the times of sampled transactions to this file.
    #[arg(long, global = true, hide = true, env = "ZONEDB_MARKS_FILE")]
    marks_file: Option<PathBuf>,
    /// Sample the positions that are multiples of this.
    #[arg(long, global = true, hide = true, env = "ZONEDB_MARKS_EVERY", default_value = "256")]
    marks_every: NonZeroU64,
    /// The keys of the players whose frames are marked.
    #[arg(long, global = true, hide = true, env = "ZONEDB_MARKS_WATCHERS", value_delimiter = ',')]
    marks_watchers: Vec<u64>,
}

pub fn start(args: &Args) -> Result<()> {
    let Some(path) = &args.marks_file else { return Ok(()) };
    let file = File::options().create(true).append(true).open(path);
    let mut file = file.with_context(|| format!("cannot open {}, for --marks-file", path.display()))?;
    let watchers = Arc::new(args.marks_watchers.iter().copied().map(Key).collect());
    // A loop that waited for the disk would spoil the times that it marks.
    let (sender, receiver) = sync_channel::<String>(WRITES_QUEUED_MAX);
    let write = move || receiver.iter().try_for_each(|lines| file.write_all(lines.as_bytes()));
    std::thread::Builder::new().name("marks".into()).spawn(write)?;
    OUTPUT.get_or_init(|| (sender, Sample { every: args.marks_every, watchers }));
    Ok(())
}

/// `None` unless marks are on.
pub(crate) fn sample() -> Option<&'static Sample> {
    OUTPUT.get().map(|(_, sample)| sample)
}

/// Marks that cannot be written are only missing from a report.
fn append(lines: String) {
    if let Some((sender, _)) = OUTPUT.get().filter(|_| !lines.is_empty()) {
        let _ = sender.try_send(lines);
    }
}

/// The machine's wall clock at `Moment(0)`, whatever a test switch has added.
fn epoch(clock: Clock) -> u64 {
    let (now, wall) = clock.read_both();
    wall.0.saturating_sub(now.0 + clock.ahead.as_micros() as u64)
}

/// Writes what one gateway thread has marked since the last time.
pub(crate) fn write_gateways(marks: &mut Marks, thread: usize, clock: Clock) {
    let (mut lines, epoch) = (String::new(), epoch(clock));
    for mark in marks.take() {
        let _ = match mark {
            Mark::Call { shard, position, taken } => {
                writeln!(lines, "call {} {} {thread} {}", shard.0, position.0, epoch + taken.0)
            }
            Mark::Frame { shard, position, watcher, mirrored, closed: (closed, last), connected, made } => {
                let [mirrored, closed, connected, made] =
                    [mirrored, closed, connected, made].map(|it| epoch + it.0);
                let _ = write!(lines, "frame {} {} {thread} {} {}", shard.0, position.0, watcher.0, last.0);
                writeln!(lines, " {mirrored} {closed} {connected} {made}")
            }
        };
    }
    append(lines);
}

/// Times a node's requests from outside its core. It must remember them all, since a request has no position until it runs.
#[derive(Default)]
pub(crate) struct NodeMarks {
    read_at: FastMap<(Peer, u64), Moment>,
    lines: String,
}

impl NodeMarks {
    #[inline]
    pub fn on_received(&mut self, now: Moment, from: Peer, message: &Message) {
        if let (Message::Request(request), Some(_)) = (message, sample()) {
            self.read_at.insert((from, request.ticket), now);
        }
    }

    /// Call it when the core lets a message out, before any wait for its link.
    #[inline]
    pub fn on_sent(&mut self, clock: Clock, to: Peer, message: &Message) {
        if let (Message::Reply(Reply { ticket, result, .. }), Some(sample)) = (message, sample())
            && let Some(read) = self.read_at.remove(&(to, *ticket))
            && let Ok(Answer::Done { shard, position, .. }) = result
            && sample.has(*position)
        {
            let [read, committed] = [read, clock.now()].map(|it| epoch(clock) + it.0);
            let _ = writeln!(self.lines, "commit {} {} {read} {committed}", shard.0, position.0);
        }
    }

    pub fn write(&mut self, now: Moment) {
        append(std::mem::take(&mut self.lines));
        self.read_at.retain(|_, read| now - *read < FORGET_AFTER);
    }
}
