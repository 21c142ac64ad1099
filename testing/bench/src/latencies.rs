//! A weighted histogram in which a sample may be infinite. It rounds up, never down.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Packed", from = "Packed")]
pub struct Latencies {
    micros: Histogram<u64>,
    longest_us: u64,
    infinite_weight: u64,
    /// How many were recorded, whatever their weights, and how many of those never finished.
    pub samples: u64,
    pub unfinished: u64,
}

/// Within a tenth of a percent.
impl Default for Latencies {
    fn default() -> Self {
        Self::with_digits(3)
    }
}

impl Latencies {
    /// Within a percent, in an eighth of the room.
    pub fn coarse() -> Self {
        Self::with_digits(2)
    }

    /// Within 7%, and small enough to keep for each zone and slice of time.
    pub fn rough() -> Self {
        Self::with_digits(1)
    }

    fn with_digits(digits: u8) -> Self {
        let micros = Histogram::new(digits).expect("a histogram can have up to three digits");
        Self { micros, longest_us: 0, infinite_weight: 0, samples: 0, unfinished: 0 }
    }

    /// `None` never finished.
    #[inline]
    pub fn record(&mut self, latency: Option<Duration>, weight: u64) {
        self.samples += 1;
        let Some(latency) = latency else {
            self.infinite_weight += weight;
            self.unfinished += 1;
            return;
        };
        let micros = latency.as_micros() as u64;
        self.longest_us = self.longest_us.max(micros);
        self.micros.record_n(micros, weight).expect("the histogram grows as needed");
    }

    pub fn absorb(&mut self, other: &Self) {
        self.micros.add(&other.micros).expect("the histogram grows as needed");
        self.longest_us = self.longest_us.max(other.longest_us);
        self.infinite_weight += other.infinite_weight;
        self.samples += other.samples;
        self.unfinished += other.unfinished;
    }

    /// In milliseconds, and perhaps infinite. `None` without samples.
    pub fn quantile(&self, quantile: f64) -> Option<f64> {
        let total = self.micros.len() + self.infinite_weight;
        let rank = ((total as f64 * quantile).ceil() as u64).clamp(1, total.max(1));
        let mut seen = 0;
        let found = self.micros.iter_recorded().find(|bucket| {
            seen += bucket.count_at_value();
            seen >= rank
        });
        let micros =
            found.map_or(f64::INFINITY, |bucket| bucket.value_iterated_to().min(self.longest_us) as f64);
        (total > 0).then_some(micros / 1000.0)
    }
}

#[derive(Serialize, Deserialize)]
struct Packed {
    digits: u8,
    buckets: Vec<(u64, u64)>,
    totals: [u64; 4],
}

impl From<Latencies> for Packed {
    fn from(all: Latencies) -> Self {
        let buckets =
            all.micros.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        let totals = [all.longest_us, all.infinite_weight, all.samples, all.unfinished];
        Self { digits: all.micros.sigfig(), buckets: buckets.collect(), totals }
    }
}

impl From<Packed> for Latencies {
    fn from(Packed { digits, buckets, totals }: Packed) -> Self {
        let [longest_us, infinite_weight, samples, unfinished] = totals;
        let mut micros = Self::with_digits(digits.min(3)).micros;
        buckets.into_iter().for_each(|(value, weight)| _ = micros.record_n(value, weight));
        Self { micros, longest_us, infinite_weight, samples, unfinished }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::codec;

    #[test]
    fn what_never_finished_is_in_the_tail_with_its_weight() {
        let mut latencies = Latencies::default();
        assert_eq!(latencies.quantile(0.5), None);
        (1..=98).for_each(|ms| latencies.record(Some(Duration::from_millis(ms)), 1));
        assert_eq!(latencies.quantile(1.0), Some(98.0));
        latencies.record(None, 2);
        let latencies: Latencies = codec::decode(&codec::encode(&latencies)).unwrap();
        assert!((50.0..50.05).contains(&latencies.quantile(0.5).unwrap()));
        assert_eq!(latencies.quantile(0.98), Some(98.0));
        assert_eq!(latencies.quantile(0.99), Some(f64::INFINITY));
    }
}
