//! `zonedb dead-letters`: prints the messages that nobody would take, and clears them.

use super::log_json;
use anyhow::{Context, Result, ensure};
use nix::errno::Errno;
use nix::libc;
use nix::sys::socket::{getsockopt, sockopt::SocketError};
use rustix::fs::{FileType, fstat, fsync};
use rustix::io::ioctl_fionread;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;
use tokio::io::Interest;
use tokio::net::unix::pipe::Sender;
use tokio::time::timeout;
use zonedb_model::{Position, ShardId};
use zonedb_script::Signatures;
use zonedb_server::access::Access;
use zonedb_server::printing::json_line;

const FORMAT: &str = "\
Each line is a message, with the shard that keeps it, the position at which it died, and why.
Its `named_args` has its arguments by name. The numbers in `args` depend on the game's history, not on its source.
A message may carry something of value, so save what --clear prints. A letter is cleared only once it has been
printed, and is on the disk if that is to a file, or has been read if that is to a pipe or a local socket.";
/// In an export's folder: the lines that this command would print.
pub const EXPORTED_FILE: &str = "dead-letters.ndjson";
const READER_ENDED: &str = "the program that was to read them has ended";
const LOOK_EVERY: Duration = Duration::from_millis(2);

#[derive(clap::Args)]
#[command(after_help = FORMAT)]
pub struct Args {
    /// The shards to ask: zone (x, y) is shard y * columns + x, and the shared shard follows the zones [default: all]
    shards: Vec<u16>,
    /// Delete them for good, as they are printed.
    #[arg(long)]
    clear: bool,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = super::reach(&args.access).await?;
    let map = operator.latest_map().await?;
    let (count, mut shards) = (map.placements.len(), Vec::from_iter(args.shards.into_iter().map(ShardId)));
    ensure!(
        shards.iter().all(|shard| usize::from(shard.0) < count),
        "this world has shards 0 to {}",
        count - 1
    );
    if shards.is_empty() {
        shards.extend((0..count as u16).map(ShardId));
    }
    if args.clear {
        super::commands::record(&operator, "dead-letters", &format!("clearing {} shards", shards.len()))
            .await;
    }
    let signatures = Signatures::of(&map.game);
    // `Stdout` reports success for a descriptor that is not open for writing.
    let mut out = BufWriter::new(File::from(std::io::stdout().as_fd().try_clone_to_owned()?));
    for shard in shards {
        let mut after = Position(0);
        while let page = operator.dead_letters(shard, after, args.clear).await?
            && let Some(last) = page.last()
        {
            after = last.position;
            page.iter().try_for_each(|it| {
                writeln!(
                    out,
                    "{}",
                    json_line(log_json::dead_letter(&map.game.schema, &signatures, shard, it))
                )
            })?;
            out.flush()?;
            // The next request clears this page.
            if args.clear {
                hand_over(out.get_ref().as_fd())
                    .await
                    .context("the last letters were not saved, and so are not cleared")?;
            }
        }
    }
    Ok(())
}

/// Returns once all that was written is on a file's disk, or has been read from a pipe or a local socket.
async fn hand_over(out: BorrowedFd<'_>) -> Result<()> {
    match FileType::from_raw_mode(fstat(out)?.st_mode) {
        FileType::RegularFile => fsync(out)?,
        FileType::Fifo => {
            let pipe = Sender::from_owned_fd_unchecked(out.try_clone_to_owned()?)?;
            let mut has_ended = false;
            while ioctl_fionread(out)? > 0 {
                ensure!(!has_ended, READER_ENDED);
                has_ended = timeout(LOOK_EVERY, pipe.ready(Interest::ERROR)).await.is_ok();
            }
        }
        FileType::Socket => {
            // A peer that ends with unread bytes empties the queue too, but leaves an error.
            let failure = || getsockopt(&out, SocketError);
            loop {
                let unsent = unsent_bytes(out)?;
                ensure!(failure()? == 0, READER_ENDED);
                if unsent == 0 {
                    break;
                }
                tokio::time::sleep(LOOK_EVERY).await;
            }
        }
        _ => {}
    }
    Ok(())
}

/// For a local socket, these are the bytes that its peer has not read.
fn unsent_bytes(socket: BorrowedFd) -> Result<libc::c_int> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: The descriptor is open, and this request writes one `c_int`.
    Errno::result(unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) })?;
    Ok(bytes)
}
