//! An edge's figures, under their names in Prometheus.

use super::network::Network;
use super::stages::Stages;
use crate::monitor::Monitor;
use crate::sockets::{Counts, Listener};
use std::time::Duration;
use zonedb_model::{Moment, Spans};

/// While one thread has sent no figures for this long, the process does not tell the monitor that it is running.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// The figures of one thread.
#[derive(Clone, Default)]
pub struct Figures {
    /// Why it should not be given clients.
    pub unready: Option<&'static str>,
    pub core: zonedb_edge::Metrics,
    pub sockets: Counts,
    pub turns: Spans,
    pub stages: Stages,
}

pub struct Metrics {
    monitor: Monitor,
    /// Each thread's last figures, and when they came.
    threads: Vec<(Moment, Figures)>,
}

impl Metrics {
    pub fn new(monitor: Monitor, threads: usize) -> Self {
        let starting = Figures { unready: Some("starting"), ..Figures::default() };
        Self { monitor, threads: vec![(Moment(0), starting); threads] }
    }

    pub fn record(&mut self, now: Moment, thread: usize, figures: Figures) {
        self.threads[thread] = (now, figures);
    }

    #[rustfmt::skip]
    pub fn publish(&self, now: Moment, listener: &Listener, network: &Network) {
        let threads = || self.threads.iter().map(|(_, figures)| figures);
        if self.threads.iter().all(|(came, _)| now - *came < STUCK_AFTER) {
            self.monitor.set_ready(threads().find_map(|thread| thread.unready).map_or(Ok(()), Err));
        }
        let (mut sockets, mut turns, listener) = (Counts::default(), Spans::default(), listener.counts());
        let (mut stages, net) = (Stages::default(), network.net.traffic());
        for thread in threads() {
            stages += &thread.stages;
            sockets += thread.sockets;
            turns += &thread.turns;
        }
        let sum = |figure: fn(&zonedb_edge::Metrics) -> u64| threads().map(|thread| figure(&thread.core)).sum::<u64>();
        let usable = threads().map(|thread| thread.core.usable_gateways).min().unwrap_or(0);
        sockets.publish(&self.monitor, "edge", &listener);
        stages.publish(&self.monitor);
        network.publish(&self.monitor);
        let moves = zonedb_edge::MoveReason::ALL.map(|why| ([why.name().to_owned()], threads().map(|it| it.core.moves[why as usize]).sum()));
        self.monitor.labelled_counters("edge_moves_total", "Hand-overs and failovers together", ["reason"], moves.into_iter());
        self.monitor.spans("edge_turn_seconds", "Turns of a thread's loop, which all else waits for", &turns);
        for (name, help, value) in [
            ("edge_threads", "Threads that serve clients", self.threads.len() as u64),
            ("edge_handshakes", "Sockets that have not yet sent a whole HTTP request", listener.handshakes as u64),
            ("edge_sockets", "Clients' sockets, also those opening or closing", sockets.open as u64),
            ("edge_connections", "Clients that have said hello", sum(|core| core.connections)),
            ("edge_logins_waiting", "Those of them that are in the queue of logins", sum(|core| core.logins_waiting)),
            ("edge_usable_gateways", "Gateway threads that answer and take clients", usable),
            ("edge_buffered_bytes", "Held for slow sockets, unanswered calls and partial messages", sockets.held_bytes as u64 + sum(|core| core.buffered_bytes)),
            ("edge_links", "Connections to gateways", net.links as u64),
        ] {
            self.monitor.gauge(name, help, value as f64);
        }
        for (name, help, total) in [
            ("edge_hand_overs_total", "Clients moved to another gateway because theirs asked for it", sum(|core| core.hand_overs)),
            ("edge_failovers_total", "Clients resumed because their gateway or its link failed", sum(|core| core.failovers)),
            ("edge_rebalanced_total", "Clients sent to an edge that has room", sum(|core| core.redirects)),
            ("edge_logins_queued_total", "Clients that have joined the queue of logins", sum(|core| core.logins_queued)),
            ("edge_logins_refused_total", "Clients turned away because that queue had no place for them", sum(|core| core.logins_refused)),
            ("edge_link_writes_total", "Writes to gateways", net.writes),
            ("edge_link_sent_bytes_total", "Sent to gateways", net.sent_bytes),
            ("edge_link_received_bytes_total", "Received from gateways", net.received_bytes),
        ] {
            self.monitor.counter(name, help, total);
        }
    }
}
