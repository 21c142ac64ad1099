//! A server's counters and gauges over time, by their names and labels.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Names lack `zonedb_`, and labels lack their quotes: `gateway_thread_clients{thread=0}`.
pub type Values = BTreeMap<String, f64>;

/// All of a page but its histograms' buckets.
pub fn values_of(page: &str) -> Values {
    let values = page.lines().filter_map(|line| {
        let (name, value) = line.strip_prefix("zonedb_")?.rsplit_once(' ')?;
        (!name.contains("_bucket{")).then_some((name.replace('"', ""), value.parse().ok()?))
    });
    values.collect()
}

/// Each reading has its seconds from time 0, and the id of the process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Series(Vec<(f64, u32, Values)>);

impl Series {
    pub fn push(&mut self, at: f64, pid: u32, page: &str) {
        self.0.push((at, pid, values_of(page)));
    }

    /// A gauge's readings until that time.
    pub fn gauge<'a>(&'a self, name: &'a str, until: f64) -> impl Iterator<Item = f64> + 'a {
        self.0
            .iter()
            .filter(move |(at, ..)| *at <= until)
            .filter_map(move |(.., values)| values.get(name).copied())
    }

    pub fn mean(&self, name: &str, until: f64) -> Option<f64> {
        let count = self.gauge(name, until).count();
        (count > 0).then(|| self.gauge(name, until).sum::<f64>() / count as f64)
    }

    /// How much a counter rose until that time and in how many seconds, leaving out the times in which the server restarted.
    pub fn growth(&self, name: &str, until: f64) -> Option<(f64, f64)> {
        let pairs = self.0.windows(2).filter(|pair| pair[0].1 == pair[1].1 && pair[1].0 <= until);
        let rises = pairs
            .filter_map(|pair| Some((pair[1].2.get(name)? - pair[0].2.get(name)?, pair[1].0 - pair[0].0)));
        rises.reduce(|a, b| (a.0 + b.0, a.1 + b.1))
    }

    /// That growth for each second.
    pub fn rate(&self, name: &str, until: f64) -> Option<f64> {
        self.growth(name, until).map(|(rise, seconds)| rise / seconds)
    }

    /// What follows `prefix` in the names that begin with it.
    pub fn names_after<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a str> {
        self.0
            .last()
            .into_iter()
            .flat_map(|(.., values)| values.keys())
            .filter_map(move |it| it.strip_prefix(prefix))
    }
}

#[test]
fn a_counter_grows_only_within_one_process_and_before_the_end() {
    let mut series = Series::default();
    for (at, pid, total) in [(0.0, 1, 10), (2.0, 1, 30), (3.0, 2, 1), (6.0, 2, 31), (9.0, 2, 999)] {
        series.push(
            at,
            pid,
            &format!("zonedb_frames_total{{thread=\"0\"}} {total}\nzonedb_a_bucket{{le=\"1\"}} 1"),
        );
    }
    assert_eq!(series.growth("frames_total{thread=0}", 6.0), Some((50.0, 5.0)));
    assert_eq!(Vec::from_iter(series.names_after("")), ["frames_total{thread=0}"]);
}
