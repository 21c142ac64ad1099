//! The histograms in a server's metrics, and how much they grew during a run.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// By their names, without `zonedb_` and `_seconds`.
pub type Histograms = BTreeMap<String, Histogram>;

/// A histogram of seconds, as Prometheus has it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// Each finite upper bound, with the number of samples up to it.
    buckets: Vec<(f64, f64)>,
    pub count: f64,
    sum: f64,
}

impl Histogram {
    pub fn parse_all(page: &str) -> Histograms {
        let mut all = Histograms::new();
        let lines = page.lines().filter_map(|line| {
            let (series, value) = line.strip_prefix("zonedb_")?.split_once(' ')?;
            Some((series.split_once("_seconds_")?, value.parse::<f64>().ok()?))
        });
        for ((name, part), value) in lines {
            let bound = part.split('"').nth(1).and_then(|bound| bound.parse::<f64>().ok());
            match (part, bound.filter(|bound| bound.is_finite())) {
                ("count", _) => all.entry(name.into()).or_default().count = value,
                ("sum", _) => all.entry(name.into()).or_default().sum = value,
                (_, Some(bound)) => all.entry(name.into()).or_default().buckets.push((bound, value)),
                _ => {}
            }
        }
        all
    }

    /// Adds another's samples `times` times. With -1 it takes them away.
    pub fn add(&mut self, other: &Self, times: f64) {
        self.buckets.resize(self.buckets.len().max(other.buckets.len()), (0.0, 0.0));
        for (own, (bound, count)) in self.buckets.iter_mut().zip(&other.buckets) {
            *own = (*bound, own.1 + count * times);
        }
        self.count += other.count * times;
        self.sum += other.sum * times;
    }

    pub fn mean(&self) -> Option<f64> {
        (self.count > 0.0).then(|| self.sum / self.count)
    }

    /// The upper bound of the bucket that holds the quantile.
    pub fn quantile(&self, quantile: f64) -> f64 {
        let bucket = self.buckets.iter().find(|(_, count)| *count >= self.count * quantile);
        bucket.map_or(f64::INFINITY, |(bound, _)| *bound)
    }
}

#[test]
fn only_the_samples_between_two_pages_count() {
    let page = |[short, long]: [u32; 2]| {
        let (name, count, sum) = ("zonedb_sync_seconds", short + long, short + 3 * long);
        Histogram::parse_all(&format!(
            "{name}_bucket{{le=\"1\"}} {short}\n{name}_bucket{{le=\"4\"}} {count}\n\
             {name}_bucket{{le=\"+Inf\"}} {count}\n{name}_sum {sum}\n{name}_count {count}\nzonedb_round_seconds 1"
        ))
    };
    let mut growth = page([4, 101]).remove("sync").unwrap();
    growth.add(&page([1, 100])["sync"], -1.0);
    assert_eq!((growth.mean(), growth.quantile(0.5), growth.quantile(0.99)), (Some(1.5), 1.0, 4.0));
}
