//! How each gateway or edge served its clients, as they saw it. A busy gateway uses its whole core whatever its
//! load, so this is where an uneven one shows.

use crate::bots::diary::Tally;
use serde::Serialize;
use std::fmt::{Formatter, Result};
use std::net::SocketAddr;
use std::ops::Range;

const GATEWAYS_SHOWN: usize = 32;

#[derive(Serialize)]
pub(super) struct GatewayRow {
    address: SocketAddr,
    /// The mean over time.
    clients: f64,
    frames_per_second: f64,
    /// Frames come only with news or as heartbeats, so in a quiet world this is long and harmless.
    frame_wait_ms: f64,
}

impl GatewayRow {
    /// By address, which on one machine is by number.
    pub(super) fn all(tally: &Tally, window: &Range<f64>) -> Vec<Self> {
        let seconds = window.end - window.start;
        let rows = tally.gaps.iter().map(|(&address, gaps)| Self {
            address,
            clients: gaps.seconds / seconds,
            frames_per_second: gaps.count as f64 / seconds,
            frame_wait_ms: gaps.mean_wait_seconds() * 1000.0,
        });
        rows.collect()
    }

    pub(super) fn write_all(kind: &str, rows: &[Self], f: &mut Formatter) -> Result {
        let mut line = |what: &str, value: fn(&Self) -> f64| {
            write!(f, "{what:<26}")?;
            rows.iter().take(GATEWAYS_SHOWN).try_for_each(|row| write!(f, " {:6.0}", value(row)))?;
            writeln!(f)
        };
        line(&format!("each {kind}'s clients"), |row| row.clients)?;
        line("  frames a second", |row| row.frames_per_second)?;
        line("  mean ms to the next one", |row| row.frame_wait_ms)
    }
}
