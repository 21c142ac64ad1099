//! Whether a thread's crowds are where newcomers go.
//!
//! A crowd that is late says nothing of the room for those who log in elsewhere. But in a world of few zones for each thread
//! nearly everybody is in a crowd, and so is everybody on the day that all begin in one village. A newcomer's zone is known
//! only once it has been let in, so a thread goes by the last few. See `journal/room-for-logins.md`.

use std::ops::Range;
use std::time::Duration;
use zonedb_model::Moment;

/// The share of the newcomers who join crowds is an average over about this many.
const MEMORY: f64 = 32.0;
/// From this share on, the crowds' lateness keeps newcomers out.
const CROWDED_SHARE: f64 = 1.0 / 3.0;
/// While it does, nothing shows where they would go. So the share holds only for a time after its last newcomer: for as
/// long as the crowds have been late with such a share, within these bounds.
const SHARE_HOLDS: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(30);

/// Edges spread logins evenly, and then move each to its zone's thread. So a thread compares the newcomers who join its
/// crowds with the logins that it has seen first.
#[derive(Default)]
pub struct Newcomers {
    share_in_crowds: f64,
    /// Until when that holds.
    known_until: Moment,
    /// Since when the crowds have been late with a high share.
    overfull_since: Option<Moment>,
}

impl Newcomers {
    /// Counts a login for which this is the first gateway.
    pub fn note_login(&mut self) {
        self.share_in_crowds *= 1.0 - 1.0 / MEMORY;
    }

    /// Takes how many newcomers have `joined` the thread's crowds since the last call. Returns whether the next are likely to.
    pub fn go_to_crowds(&mut self, now: Moment, joined: u32, are_crowds_late: bool) -> bool {
        self.share_in_crowds = (self.share_in_crowds + f64::from(joined) / MEMORY).min(1.0);
        let is_high = self.share_in_crowds >= CROWDED_SHARE;
        self.overfull_since = (is_high && are_crowds_late).then(|| self.overfull_since.unwrap_or(now));
        if joined > 0 {
            let overfull_for = self.overfull_since.map_or(Duration::ZERO, |since| now - since);
            self.known_until = now + overfull_for.clamp(SHARE_HOLDS.start, SHARE_HOLDS.end);
        } else if now >= self.known_until + SHARE_HOLDS.start {
            // Nobody has come through the open door.
            *self = Self::default();
        }
        is_high && now < self.known_until
    }
}
