//! Which of this node's headers each peer has echoed. What a peer sends with an echo is newer than that header, even if this
//! machine's clocks have stood still in between.

use std::time::Duration;
use zonedb_format::replication::ClockSource;
use zonedb_model::{FastMap, Moment, NodeId};

/// A peer is not waited for once so many ticks, or about a second, have brought no new echo. A process that was stopped has
/// had no ticks, which is why this is not a time.
const SILENT_AFTER_TICKS: u32 = 20;

/// Orders the headers that a node sends. It counts milliseconds, and runs at most one ahead of the monotonic clock.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Serial(u64);

#[derive(Default)]
struct Echo {
    latest: Serial,
    ticks_since: u32,
    source: Option<ClockSource>,
}

pub struct Echoes {
    /// What `ClockSignal::sent` counts from. It differs from one start to the next, so that no old echo passes for a new one.
    origin: u32,
    /// The last that peers were asked to echo at once.
    asked: Serial,
    peers: FastMap<NodeId, Echo>,
}

impl Echoes {
    pub fn new(origin: u32) -> Self {
        Self { origin, asked: Serial::default(), peers: FastMap::default() }
    }

    #[inline]
    fn serial(&self, now: Moment) -> Serial {
        self.asked.max(Serial(now.0 / 1000))
    }

    /// No header has had this serial yet.
    #[inline]
    pub fn next_serial(&self, now: Moment) -> Serial {
        Serial(self.serial(now).0 + 1)
    }

    /// What a header that is sent now carries.
    #[inline]
    pub fn sent(&self, now: Moment) -> u32 {
        self.origin.wrapping_add(self.serial(now).0 as u32)
    }

    /// How long ago this node sent the header that `echo` repeats.
    pub fn age_of(&self, now: Moment, echo: u32) -> Duration {
        Duration::from_millis(self.sent(now).wrapping_sub(echo).into())
    }

    /// Makes the echoes of all headers so far look older by `span`.
    pub fn age_by(&mut self, span: Duration) {
        self.origin = self.origin.wrapping_add(span.as_millis() as u32);
    }

    /// When a header can first have this serial, unless its echo has been asked for.
    pub fn ask_at(&self, serial: Serial) -> Option<Moment> {
        (self.asked < serial).then(|| Moment((serial.0 - 1) * 1000))
    }

    /// Gives the headers from now on at least this serial, if that is due. Returns whether it was.
    pub fn ask(&mut self, now: Moment, serial: Serial) -> bool {
        let is_due = self.ask_at(serial).is_some_and(|at| at <= now);
        if is_due {
            self.asked = serial;
        }
        is_due
    }

    pub fn hear(&mut self, now: Moment, from: NodeId, age: Duration, source: Option<ClockSource>) {
        let latest = Serial(self.serial(now).0.saturating_sub(age.as_millis() as u64));
        let echo = self.peers.entry(from).or_default();
        if latest > echo.latest {
            *echo = Echo { latest, ticks_since: 0, source };
        }
    }

    /// A tick has passed in which this peer was sent a heartbeat.
    pub fn tick(&mut self, peer: NodeId) {
        let echo = self.peers.entry(peer).or_default();
        echo.ticks_since = echo.ticks_since.saturating_add(1);
    }

    pub fn on_absent(&mut self, peer: NodeId) {
        self.peers.entry(peer).or_default().ticks_since = SILENT_AFTER_TICKS;
    }

    pub fn has_echoed(&self, peer: NodeId, serial: Serial) -> bool {
        self.peers.get(&peer).is_some_and(|echo| echo.latest >= serial)
    }

    /// The clock that the peer read for its latest echo.
    pub fn source(&self, peer: NodeId) -> Option<ClockSource> {
        self.peers.get(&peer)?.source
    }

    pub fn is_silent(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|echo| echo.ticks_since >= SILENT_AFTER_TICKS)
    }
}
