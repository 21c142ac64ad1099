//! Notices a feed that keeps coming, but ever later.
//!
//! Only a stream that has another zone ahead of it asks for a closing, so for any other this is the only sign of a link
//! that is too narrow. Stamps go at the pace of time, so they are held against the gateway's clock. That is a hint, on
//! which no frame rests.

use super::STALLED_AFTER;
use std::time::Duration;
use zonedb_model::{Moment, Stamp};

/// A batch is late if it has taken this much longer than the quickest. A closing's stamp may be a second old.
const LATE_BY: Duration = Duration::from_secs(2);
/// The clocks' rates may differ by one part in this many.
const DRIFT_ONE_IN: u32 = 1000;
/// A lag that has not grown for this long counts as a step of one of the clocks.
const FORGIVEN_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Lag {
    /// When the quickest batch came, and its stamp.
    quickest: Option<(Moment, Stamp)>,
    /// The unbroken series of late batches that ends with the last.
    series: Option<Series>,
}

#[derive(Clone, Copy)]
struct Series {
    first: Moment,
    last: Moment,
    /// Its greatest lag, and when that was.
    worst: (Duration, Moment),
}

impl Lag {
    pub fn on_batch(&mut self, now: Moment, stamp: Stamp) {
        let (then, known) = *self.quickest.get_or_insert((now, stamp));
        let allowed = Duration::from_micros(stamp.0.saturating_sub(known.0)) + (now - then) / DRIFT_ONE_IN;
        let lag = (now - then).saturating_sub(allowed);
        let earlier = self.series.filter(|it| now - it.last < STALLED_AFTER);
        let (first, worst) = earlier.map_or((now, (lag, now)), |it| (it.first, it.worst.max((lag, now))));
        self.series = (lag > LATE_BY).then_some(Series { first, last: now, worst });
        if lag.is_zero() || now - worst.1 > FORGIVEN_AFTER {
            self.quickest = Some((now, stamp));
        }
    }

    pub fn is_long(&self, now: Moment) -> bool {
        self.series.is_some_and(|it| it.last - it.first >= STALLED_AFTER && now - it.last < STALLED_AFTER)
    }
}
