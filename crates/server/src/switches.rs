//! Faults on demand, for tests: lines on the standard input of a process started with `--testing`.
//!
//! No socket leads here, so a process that was not started for testing cannot be made to fail.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::mpsc;
use zonedb_format::Peer;
use zonedb_model::{GatewayId, NodeId};
use zonedb_net::Fault;

const SWITCHES_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Switch {
    /// For `Net::inject`.
    Net(Fault),
    SlowDisk(Duration),
    DiskFull(bool),
    DiskCramped(bool),
    /// The data folder can hold only this many bytes.
    DiskSize(u64),
    /// Makes the wall clock read this far ahead of the machine's.
    ClockAhead(Duration),
    /// Makes a gateway grant no openings, as if it had no room for newcomers.
    Full(bool),
    /// Drop what is not synced, and then call [`freeze`].
    PowerLoss,
}

impl Switch {
    fn parse(line: &str) -> Option<Self> {
        let span = |ms: &str| Duration::try_from_secs_f64(ms.parse::<f64>().ok()? / 1000.0).ok();
        let isolate = |inbound, outbound| Self::Net(Fault::Isolate { inbound, outbound });
        Some(match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["isolate", "both"] => isolate(true, true),
            ["isolate", "in"] => isolate(true, false),
            ["isolate", "out"] => isolate(false, true),
            ["isolate", "off"] => isolate(false, false),
            ["cut", "node", id] => Self::Net(Fault::Cut(Some(Peer::Node(NodeId(id.parse().ok()?))))),
            ["cut", "gateway", id] => {
                let gateway = GatewayId(u64::from_str_radix(id, 16).ok()?);
                Self::Net(Fault::Cut(Some(Peer::Gateway(gateway.process()))))
            }
            ["cut", "off"] => Self::Net(Fault::Cut(None)),
            ["slow_net", ms] => Self::Net(Fault::Delay(span(ms)?)),
            ["slow_disk", ms] => Self::SlowDisk(span(ms)?),
            ["disk_full", "on"] => Self::DiskFull(true),
            ["disk_full", "off"] => Self::DiskFull(false),
            ["disk_cramped", "on"] => Self::DiskCramped(true),
            ["disk_cramped", "off"] => Self::DiskCramped(false),
            ["clock_ahead", ms] => Self::ClockAhead(span(ms)?),
            ["disk_size", mib] => Self::DiskSize(mib.parse::<u64>().ok()?.saturating_mul(1 << 20)),
            ["full", "on"] => Self::Full(true),
            ["full", "off"] => Self::Full(false),
            ["power_loss"] => Self::PowerLoss,
            _ => return None,
        })
    }
}

pub struct Switches(Option<mpsc::Receiver<Switch>>);

impl Switches {
    /// With `testing`, the process ends when its standard input does, so that it never outlives its test.
    pub fn new(testing: bool) -> Self {
        Self(testing.then(|| {
            let (sender, receiver) = mpsc::channel(SWITCHES_MAX);
            std::thread::spawn(move || {
                for line in std::io::stdin().lines().map_while(Result::ok) {
                    match Switch::parse(&line) {
                        Some(switch) => drop(sender.try_send(switch)),
                        None => tracing::error!(line, "no such switch"),
                    }
                }
                exit_now(0)
            });
            receiver
        }))
    }

    /// Cancel safe. Without `--testing` it waits for ever.
    pub async fn next(&mut self) -> Switch {
        if let Some(receiver) = &mut self.0
            && let Some(switch) = receiver.recv().await
        {
            tracing::warn!(?switch, "a switch is thrown");
            return switch;
        }
        std::future::pending().await
    }
}

/// Falls silent with every socket open, as a machine without power does, until the process is killed.
pub fn freeze() -> ! {
    FROZEN.store(true, Ordering::Relaxed);
    let _ = writeln!(std::io::stdout(), "powerless");
    loop {
        std::thread::park();
    }
}

/// Never returns once another thread has called [`freeze`]. It is for threads that answer the network by themselves.
pub fn halt_if_frozen() {
    while FROZEN.load(Ordering::Relaxed) {
        std::thread::park();
    }
}

static FROZEN: AtomicBool = AtomicBool::new(false);

/// Ends the process without the exit handlers, which are not safe to run beside busy threads.
pub fn exit_now(code: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(code) }
}
