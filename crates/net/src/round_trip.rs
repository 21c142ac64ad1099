//! Times a link's round trip as its messages meet it: both sockets' queues, the network, and the wait until each end reads.
//!
//! A probe and its echo ride on writes that are made anyway. The echo says how long it waited for its write, so each end
//! reads only its own clock.

use crate::frame::{Mark, Outbox};
use std::time::{Duration, Instant};

#[derive(Default)]
pub(crate) struct RoundTrip {
    /// The next write carries a probe, unless one is still unanswered.
    pub is_due: bool,
    probe_sent: Option<Instant>,
    probe_heard: Option<Instant>,
}

impl RoundTrip {
    /// Adds the marks that are due to an outbox that is about to be written.
    pub fn add_marks(&mut self, now: impl Fn() -> Instant, outbox: &mut Outbox) {
        if let Some(heard) = self.probe_heard.take() {
            outbox.mark(Mark::Echo { held: now() - heard });
        }
        if self.is_due && self.probe_sent.is_none() {
            (self.is_due, self.probe_sent) = (false, Some(now()));
            outbox.mark(Mark::Probe);
        }
    }

    /// Returns the round trip that this mark completes.
    pub fn on_mark(&mut self, now: Instant, mark: Mark) -> Option<Duration> {
        match mark {
            Mark::Probe => {
                self.probe_heard = Some(now);
                None
            }
            Mark::Echo { held } => Some((now - self.probe_sent.take()?).saturating_sub(held)),
        }
    }
}

#[test]
fn the_time_that_an_echo_waits_for_a_write_is_left_out() {
    let start = Instant::now();
    let at = |millis| start + Duration::from_millis(millis);
    let carry = |from: &mut RoundTrip, sent, to: &mut RoundTrip, heard| {
        let (mut outbox, mut inbox) = (Outbox::default(), crate::frame::Inbox::default());
        from.add_marks(|| at(sent), &mut outbox);
        outbox.unwritten().chunks(3).for_each(|piece| inbox.take(piece, |_| panic!("a message")).unwrap());
        inbox.marks.drain(..).filter_map(|mark| to.on_mark(at(heard), mark)).next()
    };
    let (mut near, mut far) = (RoundTrip { is_due: true, ..RoundTrip::default() }, RoundTrip::default());
    // The far clock is a second ahead.
    assert_eq!(carry(&mut near, 0, &mut far, 1002), None);
    assert_eq!(carry(&mut far, 1100, &mut near, 103), Some(Duration::from_millis(5)));
}
