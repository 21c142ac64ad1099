//! Requests to stop.

use std::time::Duration;
use tokio::signal::unix::{Signal, SignalKind, signal};
use zonedb_model::Moment;

/// An edge or a gateway that is asked to stop does so by then, whatever is unanswered.
const SHUTDOWN_LIMIT: Duration = Duration::from_secs(10);
/// The time that last messages get to reach clients, once all have been sent one.
const FAREWELL: Duration = Duration::from_millis(500);

/// Supervisors send SIGHUP to ask for a reload. From now on it does not end the process, even if nothing is to be reloaded.
pub fn survive_hangups() -> std::io::Result<()> {
    signal(SignalKind::hangup()).map(drop)
}

/// SIGTERM and Ctrl-C. Once this exists, neither ends the process by itself.
pub struct Stop {
    terminate: Signal,
    interrupt: Signal,
}

impl Stop {
    pub fn watch() -> std::io::Result<Self> {
        Ok(Self { terminate: signal(SignalKind::terminate())?, interrupt: signal(SignalKind::interrupt())? })
    }

    /// Cancel safe.
    pub async fn requested(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

/// When a thread that serves clients ends, once it has been asked to stop.
#[derive(Default)]
pub struct Exit(Option<Moment>);

impl Exit {
    /// A second request ends it at once.
    pub fn request(&mut self, now: Moment) {
        self.0 = Some(if self.is_requested() { now } else { now + SHUTDOWN_LIMIT });
    }

    pub fn is_requested(&self) -> bool {
        self.0.is_some()
    }

    /// `is_finished` says that every client has been sent its last message.
    pub fn is_due(&mut self, now: Moment, is_finished: bool) -> bool {
        let Some(exit_by) = &mut self.0 else { return false };
        if is_finished {
            *exit_by = (now + FAREWELL).min(*exit_by);
        }
        now >= *exit_by
    }
}
