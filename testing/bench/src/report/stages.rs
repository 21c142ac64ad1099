//! Where a call's time goes, from the histograms in the servers' own metrics. Each stage is timed on one clock.

use super::{Amount, ranked};
use crate::part::{Footprint, Histogram};
use crate::trade::Trade::{self, Edge, Gateway, Node};
use serde::Serialize;
use std::fmt::{Formatter, Result};

/// In the order in which a call meets them. An indented stage is part of the one above it. Each has its role and its metric.
const STAGES: [(&str, Trade, &str); 27] = [
    ("edge: call to answer", Edge, "edge_answer"),
    ("own edge: call to answer", Gateway, "edge_answer"),
    ("  edge: thread to hub", Edge, "hub_queue"),
    ("  edge: held for the link", Edge, "edge_link_queue"),
    ("  edge link: round trip", Edge, "edge_link_round_trip"),
    ("  gateway: call to answer", Gateway, "gateway_answer"),
    ("    gateway: thread to hub", Gateway, "hub_queue"),
    ("    gateway: held for the node", Gateway, "link_queue"),
    ("    node link: round trip", Gateway, "link_round_trip"),
    ("    node: read to run", Node, "request_queue"),
    ("    node: run to commit", Node, "answer"),
    ("      node: proposal to commit", Node, "commit"),
    ("        node: its links' round trip", Node, "link_round_trip"),
    ("        node: sync", Node, "sync"),
    ("    node: held for the link", Node, "reply_queue"),
    ("    gateway: hub to thread", Gateway, "worker_queue"),
    ("  gateway: held for the edge", Gateway, "edge_link_queue"),
    ("  edge: hub to thread", Edge, "worker_queue"),
    ("  edge: packet waits", Edge, "edge_packet_queue"),
    ("  own edge: packet waits", Gateway, "edge_packet_queue"),
    ("gateway: run to feed, by two clocks", Gateway, "gateway_feed_lag"),
    ("gateway: oldest change to frame", Gateway, "gateway_delivery"),
    ("edge: frame waits", Edge, "edge_frame_queue"),
    ("own edge: frame waits", Gateway, "edge_frame_queue"),
    ("edge: a turn", Edge, "edge_turn"),
    ("gateway: a turn", Gateway, "gateway_turn"),
    ("node: a turn", Node, "turn"),
];

/// One stage over all servers of its role, in milliseconds.
#[derive(Serialize)]
pub(super) struct StageRow {
    what: &'static str,
    mean: f64,
    p50: Amount,
    p99: Amount,
    p999: Amount,
    /// The means of the median server, of the one at the 90th percentile and of the worst, and that server.
    median_mean: f64,
    p90_mean: f64,
    worst_mean: f64,
    worst_server: String,
}

impl StageRow {
    /// The stages that have samples from the warm-up's end until that time.
    pub(super) fn all(footprints: &[Footprint], until: f64) -> Vec<Self> {
        let rows = STAGES.into_iter().filter_map(|(what, role, metric)| {
            let (mut all, mut means) = (Histogram::default(), Vec::new());
            for server in footprints.iter().filter(|server| server.trade == role) {
                let histogram = server.stage(metric, until);
                all.add(&histogram, 1.0);
                means.extend(histogram.mean().map(|mean| (mean * 1000.0, &server.name)));
            }
            let [(median_mean, _), (p90_mean, _), (worst_mean, worst)] = ranked(means, |it| it.0)?;
            let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|at| Amount(Some(all.quantile(at) * 1000.0)));
            let (mean, worst_server) = (all.mean()? * 1000.0, worst.clone());
            Some(Self { what, mean, p50, p99, p999, median_mean, p90_mean, worst_mean, worst_server })
        });
        rows.collect()
    }

    pub(super) fn write_all(rows: &[Self], when: &str, f: &mut Formatter) -> Result {
        if !rows.is_empty() {
            writeln!(f, "\nstages, in milliseconds, {when}")?;
            writeln!(f, "{:<38}    mean     p50     p99   p99.9  servers' means: median, 90%, worst", "")?;
        }
        rows.iter().try_for_each(|row| {
            let Self { what, mean, p50, p99, p999, median_mean, p90_mean, worst_mean, worst_server } = row;
            write!(f, "| {what:<36} {mean:7.2} {p50:>7} {p99:>7} {p999:>7}  ")?;
            writeln!(f, "{median_mean:7.2} {p90_mean:7.2} {worst_mean:7.2} {worst_server}")
        })
    }
}
