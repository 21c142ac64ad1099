//! What a node tells Prometheus.

use crate::monitor::Monitor;
use std::time::Duration;
use zonedb_model::Spans;
use zonedb_net::Traffic;
use zonedb_node::load::LoadControl;
use zonedb_node::{Metrics, Node};

const DAMAGE_REPORTED_FOR: Duration = Duration::from_secs(3600);

pub fn publish(monitor: &Monitor, core: &Metrics, traffic: Traffic, disk_works: bool) {
    let gauges = [
        ("replicas", "Replicas on this node", core.replicas),
        ("writers", "Replicas that are their group's writer", core.writers),
        ("recovering_replicas", "Replicas that have restarted and not yet caught up", core.recovering),
        ("feeds", "Open feeds", core.feeds),
        ("backfills", "Feeds that are behind, or have yet to get their picture", core.backfills),
        (
            "dead_letters",
            "Messages that nobody would take, in the shards that this node writes",
            core.dead_letters,
        ),
        (
            "throttled_functions",
            "Calls, handlers and hooks that have to wait because their runs are slow, once for each zone",
            core.throttled_functions,
        ),
        (
            "troubled_ticks",
            "Ticks, repeating timers and start hooks that have lately failed or been late, once for each zone",
            core.troubled_ticks,
        ),
        ("node_slow", "1 while most of this node's peers find it slow", core.is_slow.into()),
        ("cut_links", "Servers that this node reaches only through another node", core.cut_links),
        ("log_bytes", "The retained log", core.log_bytes),
        ("disk_failed", "1 while the disk is full, failing or hung", u64::from(!disk_works)),
        ("links", "Connections to other servers and operators", traffic.links as u64),
    ];
    let counters = [
        ("requests_total", "Calls and other requests", core.requests),
        ("declined_total", "Requests that were declined, for any reason", core.declined),
        ("overloaded_total", "Requests that were declined for a full queue", core.overloaded),
        (
            "pictures_refused_total",
            "Pictures that were refused for a full queue",
            core.feed_snapshots_refused,
        ),
        ("answers_total", "Replies that waited for a commit", core.answers),
        (
            "answer_microseconds_total",
            "Their time from the request to its commit",
            core.answer_time.sum().as_micros() as u64,
        ),
        ("transactions_total", "Transactions made by this node's writers", core.transactions),
        (
            "dead_letters_dropped_total",
            "Failed requests that nobody awaited, and for whose dead letters their zone had no room",
            core.dead_letters_dropped,
        ),
        ("tick_runs_total", "Runs of ticks, repeating timers and start hooks", core.ticks.runs),
        ("tick_failures_total", "Those of them that failed", core.ticks.failed),
        (
            "tick_late_total",
            "Those that began an interval, or a second, after they were due",
            core.ticks.late,
        ),
        ("entries_total", "Raft entries that carried them", core.entries),
        ("writers_moved_total", "Handovers of writers that it began for the directory", core.writers_moved),
        ("elections_started_total", "Elections that this node stood in", core.elections_started),
        ("elections_won_total", "Elections that this node won", core.elections_won),
        ("checkpoints_total", "Checkpoints written", core.checkpoints),
        ("snapshots_sent_total", "Snapshots sent to replicas that were behind", core.snapshots_sent),
        ("snapshots_installed_total", "Snapshots taken from other nodes", core.snapshots_installed),
        ("link_writes_total", "Writes to the sockets of other servers and operators", traffic.writes),
        ("link_sent_bytes_total", "Bytes to other servers and operators", traffic.sent_bytes),
        ("link_received_bytes_total", "Bytes from other servers and operators", traffic.received_bytes),
        ("link_dropped_messages_total", "Messages dropped for a full queue", traffic.dropped_messages),
        ("link_refusals_total", "Connections refused, as for a wrong secret", traffic.refused_connections),
    ];
    for (name, help, value) in gauges {
        monitor.gauge(name, help, value as f64);
    }
    let help = "This node's share of the load, from 0 to 1. The directory lowers it while the node lags";
    monitor.gauge("node_weight", help, core.weight.part());
    for (name, help, total) in counters {
        monitor.counter(name, help, total);
    }
    monitor.spans("commit_seconds", "From proposing an entry to its commit", &core.commit_time);
    monitor.spans("answer_seconds", "From running a request to its commit", &core.answer_time);
    monitor.spans("link_round_trip_seconds", "There and back, until each end has read", &traffic.round_trips);
}

/// The histograms that a node's driver keeps.
#[derive(Default)]
pub struct Timings {
    pub syncs: Spans,
    pub turns: Spans,
}

impl Timings {
    pub fn publish(&self, monitor: &Monitor, load: &LoadControl) {
        monitor.spans("sync_seconds", "Writing and syncing one batch of the log", &self.syncs);
        monitor.spans("turn_seconds", "Turns of the node's loop, which all else waits for", &self.turns);
        monitor.counter("turns_total", "Turns of the node's loop", self.turns.count());
        monitor.spans("request_queue_seconds", "From reading a request to running it", load.request_waits());
        monitor.spans(
            "reply_queue_seconds",
            "From making a reply or a feed's batch to writing it",
            load.outgoing_waits(),
        );
    }
}

/// Publishes what should raise an alarm at once.
pub fn publish_troubles(monitor: &Monitor, node: &Node, since_damaged_start: Option<Duration>) {
    // A counter that begins at 1 is never seen to rise.
    let is_news = since_damaged_start.is_some_and(|span| span < DAMAGE_REPORTED_FOR);
    let help = "1 for an hour after a start at which the log or a checkpoint was damaged or missing";
    monitor.gauge("started_damaged", help, u8::from(is_news).into());
    node.backup_report().inspect(|report| crate::status::backup::publish_status(monitor, &report.status));
    let stalls = node.stalls();
    let help = "1 while files on the disk are damaged or missing, and not yet repaired";
    monitor.gauge("disk_damaged", help, u8::from(node.is_damaged()).into());
    let help = "1 while other machines' clocks bear this node's out, without which it runs nothing that needs the time";
    monitor.gauge("clock_confirmed", help, u8::from(node.is_time_confirmed()).into());
    monitor.gauge("stalled_shards", "Groups that have work and are not committing it", stalls.len() as f64);
    let series = stalls.into_iter().map(|(group, stall)| {
        let shard = group.shard().map_or("directory".into(), |shard| shard.to_string());
        ([shard, stall.cause.name().to_owned()], stall.span.as_secs_f64())
    });
    let help = "How long a group has not been committing, and why";
    monitor.labelled_gauges("shard_stalled_seconds", help, ["shard", "cause"], series);
}
