//! How long a server waits for a peer, and whether that stands out among its peers.

use std::time::Duration;

/// At one sample in 50 ms, these cover 1.6 s.
const SAMPLES: usize = 32;
/// A peer is slow if its delay is this much more than twice the norm.
const MARGIN: Duration = Duration::from_millis(40);

/// The latest samples of one peer's delay.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delays {
    millis: [u16; SAMPLES],
    next: usize,
}

impl Delays {
    /// Call it at regular times, so that a stall counts for as long as it lasts.
    pub fn record(&mut self, delay: Duration) {
        self.millis[self.next] = delay.as_millis().try_into().unwrap_or(u16::MAX);
        self.next = (self.next + 1) % SAMPLES;
    }

    /// The delay that a third of the samples reach. Repeated stalls raise it, and a single one of half a second does not.
    pub fn typical(&self) -> Duration {
        let mut millis = self.millis;
        Duration::from_millis((*millis.select_nth_unstable(SAMPLES * 2 / 3).1).into())
    }
}

/// The typical delay of a server's healthy peers.
///
/// If all are delayed alike, the cause is load or the judge itself, and moving work between them would not help.
#[derive(Clone, Copy, Debug)]
pub struct Norm(Duration);

impl Norm {
    /// The delay within which the quickest third of the peers stay. So at least a third of them are never slow.
    pub fn of(delays: impl Iterator<Item = Duration>) -> Self {
        let mut delays = Vec::from_iter(delays);
        delays.sort_unstable();
        Self(delays.get(delays.len().saturating_sub(1) / 3).copied().unwrap_or(Duration::MAX))
    }

    /// Whether a peer with this typical delay is slow.
    pub fn is_exceeded_by(self, delay: Duration) -> bool {
        self.is_exceeded_beyond(delay, MARGIN)
    }

    /// Whether this delay is `margin` more than twice the norm.
    pub fn is_exceeded_beyond(self, delay: Duration, margin: Duration) -> bool {
        delay.saturating_sub(margin) / 2 > self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_peer_that_stands_out_is_slow() {
        let slow_among = |millis: &[u64]| {
            let delays = millis.iter().copied().map(Duration::from_millis);
            let norm = Norm::of(delays.clone());
            delays.filter(|delay| norm.is_exceeded_by(*delay)).count()
        };
        assert_eq!([&[0, 120][..], &[1, 0, 50, 300], &[200, 200, 900]].map(slow_among), [1, 2, 1]);
        assert_eq!([&[900][..], &[0, 30, 2], &[200, 400, 300], &[0, 70, 70, 80, 80]].map(slow_among), [0; 4]);
    }

    #[test]
    fn repeated_stalls_count_and_a_single_one_does_not() {
        let typical = |is_stalled: fn(usize) -> bool| {
            let mut delays = Delays::default();
            (0..SAMPLES).for_each(|at| delays.record(Duration::from_secs(is_stalled(at).into())));
            delays.typical().as_secs()
        };
        assert_eq!((typical(|at| at < 10), typical(|at| at % 2 == 0)), (0, 1));
    }
}
