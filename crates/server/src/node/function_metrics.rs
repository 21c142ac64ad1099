//! The metrics of the game's functions. A game may have a thousand, so their series are made only when Prometheus asks.
//!
//! They begin anew at each publish, which drops the series of removed functions. `/metrics` needs no token, and an error
//! may quote any row, so no error's text is among them.

use crate::monitor::Monitor;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{CounterVec, GaugeVec, Opts};
use zonedb_format::functions::FunctionStats;

/// A name, its help, and how to read its value.
type Metric = (&'static str, &'static str, fn(&FunctionStats) -> f64);

const COUNTERS: [Metric; 4] = [
    ("runs_total", "Runs of a function since the last publish", |it| it.total.runs as f64),
    ("seconds_total", "Their processor time", |it| it.total.time.as_secs_f64()),
    ("rejections_total", "Those that the game ended with ctx.reject", |it| it.total.rejected as f64),
    ("failures_total", "Those that threw, or went beyond a limit", |it| it.total.failed as f64),
];
const GAUGES: [Metric; 2] = [
    ("longest_run_seconds", "A function's longest run in the last minute or two", |it| {
        it.longest.map_or(0.0, |(time, _)| time.as_secs_f64())
    }),
    ("throttled_shards", "The shards in which it has to wait for being slow", |it| {
        it.throttled_shards.into()
    }),
];

pub fn publish(monitor: &Monitor, functions: Vec<FunctionStats>) {
    monitor.on_demand("functions", move || families(&functions).expect("the metrics have valid names"));
}

fn families(functions: &[FunctionStats]) -> prometheus::Result<Vec<MetricFamily>> {
    let opts = |name, help| Opts::new(format!("zonedb_function_{name}"), help);
    let mut families = Vec::new();
    for (name, help, value) in COUNTERS {
        let counters = CounterVec::new(opts(name, help), &["function"])?;
        functions.iter().for_each(|it| counters.with_label_values(&[&it.name]).inc_by(value(it)));
        families.extend(counters.collect());
    }
    for (name, help, value) in GAUGES {
        let gauges = GaugeVec::new(opts(name, help), &["function"])?;
        functions.iter().for_each(|it| gauges.with_label_values(&[&it.name]).set(value(it)));
        families.extend(gauges.collect());
    }
    Ok(families)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stays_within_its_label_and_goes_with_its_game() {
        let (monitor, name) = (Monitor::default(), "a\"} 1\nforged{b=\"\\".into());
        publish(&monitor, vec![FunctionStats { name, ..FunctionStats::default() }]);
        let series = r#"zonedb_function_runs_total{function="a\"} 1\nforged{b=\"\\"} 0"#;
        assert!(monitor.text().lines().any(|line| line == series), "{}", monitor.text());
        publish(&monitor, Vec::new());
        assert_eq!(monitor.text(), "");
    }
}
