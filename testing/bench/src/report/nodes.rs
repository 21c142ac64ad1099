//! How the directory has spread the load over the nodes, and how well each has carried its part.

use crate::part::{Footprint, Reading};
use crate::trade::Trade;
use serde::Serialize;
use std::fmt::{Formatter, Result};

/// The text has the nodes whose requests waited longest, if there are more than this.
const SHOWN_MAX: usize = 48;

#[derive(Serialize)]
pub struct NodeRow {
    name: String,
    host: String,
    /// At each reading of its metrics, which come every five seconds.
    weights: Vec<f64>,
    writers: Vec<f64>,
    /// The handovers that it began for the directory, and the writers that it gained for any reason.
    moved_out: f64,
    gained: f64,
    /// The requests that it declined for a full queue.
    overloaded: f64,
    /// The part of the time that its loop was in a turn.
    busy: f64,
    /// The mean time from reading a request to running it.
    wait_ms: f64,
}

impl NodeRow {
    pub fn all(footprints: &[Footprint]) -> Vec<Self> {
        footprints.iter().filter(|it| it.trade == Trade::Node).filter_map(Self::of).collect()
    }

    fn of(node: &Footprint) -> Option<Self> {
        let readings = node.readings_until(f64::INFINITY);
        let series = |gauge: fn(&Reading) -> Option<f64>| readings.0.iter().filter_map(gauge).collect();
        Some(Self {
            name: node.name.clone(),
            host: node.host.clone(),
            weights: series(|it| it.weight),
            writers: series(|it| it.writers),
            moved_out: readings.growth(|it| it.writers_moved)?,
            gained: readings.growth(|it| it.elections_won)?,
            overloaded: readings.growth(|it| it.overloaded)?,
            busy: node.per_second(|it| it.turn_seconds)?,
            wait_ms: 1000.0 * node.stage("request_queue", f64::INFINITY).mean().unwrap_or(0.0),
        })
    }

    pub fn write_all(rows: &[Self], f: &mut Formatter) -> Result {
        if rows.is_empty() {
            return Ok(());
        }
        let mut waits = Vec::from_iter(rows.iter().map(|row| row.wait_ms));
        waits.sort_by(|a, b| b.total_cmp(a));
        let least_shown = waits.get(SHOWN_MAX - 1).copied().unwrap_or(0.0);
        writeln!(
            f,
            "\nnode       busy  wait ms overloaded  moved out  gained  weight: first, least, last     writers: the same"
        )?;
        for row in rows.iter().filter(|row| row.wait_ms >= least_shown).take(SHOWN_MAX) {
            let Self { name, busy, wait_ms, overloaded, moved_out, gained, .. } = row;
            write!(
                f,
                "{name:<9} {busy:5.2} {wait_ms:8.1} {overloaded:10} {moved_out:10} {gained:7}        "
            )?;
            outline(&row.weights).iter().try_for_each(|weight| write!(f, "{weight:7.2}"))?;
            outline(&row.writers).iter().try_for_each(|writers| write!(f, "{writers:7}"))?;
            writeln!(f)?;
        }
        Ok(())
    }
}

/// The first, the least and the last.
fn outline(series: &[f64]) -> [f64; 3] {
    let least = series.iter().copied().reduce(f64::min);
    [series.first().copied(), least, series.last().copied()].map(|it| it.unwrap_or(f64::NAN))
}
