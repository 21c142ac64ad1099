//! The time as a client reckons it.

use zonedb_model::{Moment, Timestamp};
use zonedb_protocol::{Error, ErrorCode};

/// When a client connected, by the gateway's two clocks.
#[derive(Clone, Copy)]
pub struct ClientClock {
    pub since: Moment,
    pub began_at: Timestamp,
}

impl ClientClock {
    /// What the client takes the time to be: that of its `Welcome`, and the time since.
    pub fn read(&self, now: Moment) -> Timestamp {
        self.began_at + (now - self.since)
    }

    /// A client dates its calls by that time, and learns a better one only by connecting again.
    pub fn check(&self, now: Moment, time: Timestamp) -> Result<(), Error> {
        let theirs = self.read(now);
        if (time - theirs).max(theirs - time) > zonedb_edge::CLOCKS_DIFFER_BY {
            let why = "this connection's and this gateway's clocks differ: connect again";
            return Err(Error::new(ErrorCode::Unavailable, why));
        }
        Ok(())
    }
}
