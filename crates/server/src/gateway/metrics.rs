//! A gateway's figures, under their names in Prometheus.

use crate::edge::network::Network;
use crate::edge::stages::Stages;
use crate::monitor::Monitor;
use crate::sockets::{Counts, Listener};
use std::time::Duration;
use zonedb_gateway::{Distance, REFUSAL_REASONS};
use zonedb_model::{Moment, Spans};
use zonedb_net::Traffic;

/// While one thread has sent no figures for this long, the process does not tell the monitor that it is running.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// The figures of one thread, or the sum of several threads'.
#[derive(Clone, Default)]
pub struct Figures {
    /// Why it should not be given clients.
    pub unready: Option<&'static str>,
    pub core: zonedb_gateway::Metrics,
    /// Those of its own edge, and of that edge's sockets.
    pub edge: zonedb_edge::Metrics,
    pub sockets: Counts,
    pub edge_stages: Stages,
    pub turns: Spans,
    pub feed_lag: Spans,
    pub refused_sign_ins: u64,
}

impl Figures {
    fn plus(mut self, other: &Self) -> Self {
        self.unready = self.unready.or(other.unready);
        self.core += &other.core;
        self.edge.redirects += other.edge.redirects;
        self.edge.logins_waiting += other.edge.logins_waiting;
        self.edge.logins_queued += other.edge.logins_queued;
        self.edge.logins_refused += other.edge.logins_refused;
        self.sockets += other.sockets;
        self.edge_stages += &other.edge_stages;
        self.turns += &other.turns;
        self.feed_lag += &other.feed_lag;
        self.refused_sign_ins += other.refused_sign_ins;
        self
    }
}

pub struct Metrics {
    monitor: Monitor,
    listener: Listener,
    /// Each thread's last figures, and when they came.
    threads: Vec<(Moment, Figures)>,
}

impl Metrics {
    pub fn new(monitor: Monitor, listener: Listener, threads: usize) -> Self {
        let starting = Figures { unready: Some("starting"), ..Figures::default() };
        Self { monitor, listener, threads: vec![(Moment(0), starting); threads] }
    }

    pub fn record(&mut self, now: Moment, thread: usize, figures: Figures) {
        self.threads[thread] = (now, figures);
    }

    /// Threads have regions of their own, so one can be overloaded while the process's sums look well.
    #[rustfmt::skip]
    fn publish_threads(&self) {
        type Figure<T> = (&'static str, &'static str, fn(&Figures) -> T);
        let threads = || self.threads.iter().enumerate().map(|(index, (_, figures))| (index.to_string(), figures));
        let gauges: [Figure<f64>; 3] = [
            ("gateway_thread_clients", "Each thread's clients", |it| it.core.connections as f64),
            ("gateway_thread_round_seconds", "The present time between a client's frames", |it| it.core.tick.as_secs_f64()),
            ("gateway_thread_full", "1 while it has no room for newcomers", |it| it.core.full_threads as f64),
        ];
        let counters: [Figure<u64>; 9] = [
            ("gateway_thread_busy_microseconds_total", "Each thread's time in turns", |it| it.turns.sum().as_micros() as u64),
            ("gateway_thread_work_microseconds_total", "The estimated time of its work", |it| it.core.work_nanos / 1000),
            ("gateway_thread_calls_total", "Calls taken", |it| it.core.calls),
            ("gateway_thread_frames_total", "Frames made", |it| it.core.frames),
            ("gateway_thread_frame_wait_microseconds_total", "The waits of those frames' oldest changes", |it| it.core.frame_wait.sum().as_micros() as u64),
            ("gateway_thread_resets_total", "Streams that were cut", |it| it.core.resets),
            ("gateway_thread_resumes_total", "Streams that went on from a token", |it| it.core.resumes),
            ("gateway_thread_hand_overs_total", "Clients handed to another thread", |it| it.core.redirects),
            ("gateway_thread_mirrored_transactions_total", "Transactions taken from feeds", |it| it.core.mirrored_txns),
        ];
        for (name, help, value) in gauges {
            self.monitor.labelled_gauges(name, help, ["thread"], threads().map(|(thread, it)| ([thread], value(it))));
        }
        for (name, help, total) in counters {
            self.monitor.labelled_counters(name, help, ["thread"], threads().map(|(thread, it)| ([thread], total(it))));
        }
        let mirrors = threads().flat_map(|(thread, it)| {
            Distance::ALL.map(|at| ([thread.clone(), at.name().to_owned()], it.core.mirrors_at[at as usize] as f64))
        });
        self.monitor.labelled_gauges("gateway_thread_mirrors", "Each thread's mirrors, by where their zones lie", ["thread", "distance"], mirrors);
        let refusals = threads().flat_map(|(thread, it)| {
            REFUSAL_REASONS.into_iter().zip(it.core.refusals_by_reason).map(move |(reason, total)| ([thread.clone(), reason.to_owned()], total))
        });
        self.monitor.labelled_counters("gateway_thread_refusals_total", "Calls refused", ["thread", "reason"], refusals);
    }

    #[rustfmt::skip]
    pub fn publish(&self, now: Moment, net: Traffic, edge_links: &Network, shared_feeds: usize) {
        let all = self.threads.iter().fold(Figures::default(), |all, (_, figures)| all.plus(figures));
        let (core, sockets, listener) = (&all.core, all.sockets, self.listener.counts());
        if self.threads.iter().all(|(came, _)| now - *came < STUCK_AFTER) {
            self.monitor.set_ready(all.unready.map_or(Ok(()), Err));
        }
        sockets.publish(&self.monitor, "gateway", &listener);
        all.edge_stages.publish(&self.monitor);
        edge_links.publish(&self.monitor);
        let mirrors = Distance::ALL.into_iter().map(|it| ([it.name().to_owned()], core.mirrors_at[it as usize] as f64));
        self.monitor.labelled_gauges("gateway_mirrors_by_distance", "Mirrors, by where their zones lie from their threads' regions", ["distance"], mirrors);
        self.publish_threads();
        let edges = edge_links.net.traffic();
        for (name, help, spans) in [
            ("gateway_answer_seconds", "From taking a call to answering it", &core.answer_time),
            ("gateway_feed_lag_seconds", "From a transaction to its coming here, by two clocks", &all.feed_lag),
            ("gateway_delivery_seconds", "From a frame's oldest change coming here to the frame", &core.frame_wait),
            ("link_queue_seconds", "From the hub's taking a message for a node to its write", &net.write_waits),
            ("link_round_trip_seconds", "There and back, until each end has read", &net.round_trips),
            ("gateway_turn_seconds", "Turns of the loop, which all else waits for", &all.turns),
        ] {
            self.monitor.spans(name, help, spans);
        }
        for (name, help, value) in [
            ("gateway_sockets", "Clients' WebSockets, also those signing in or closing", sockets.open as f64),
            ("gateway_handshakes", "Sockets that have not yet sent a whole HTTP request", listener.handshakes as f64),
            ("gateway_buffered_bytes", "Held for sockets that are slow either way", sockets.held_bytes as f64),
            ("gateway_connections", "Clients that have signed in", core.connections as f64),
            ("gateway_full_threads", "Threads that have no room for newcomers", core.full_threads as f64),
            ("edge_logins_waiting", "Clients of this process's own port that are in the queue of logins", all.edge.logins_waiting as f64),
            ("gateway_stalled_connections", "Clients whose stream waits for a shard", core.stalled_connections as f64),
            ("gateway_mirrors", "Shards that are mirrored here, added up over the threads", core.mirrors as f64),
            ("gateway_queued_pictures", "Pictures that wait for their turn to be asked for", core.queued_snapshots as f64),
            ("gateway_history_bytes", "The estimated size of the mirrors' history", core.history_bytes as f64),
            ("edge_links", "Connections to edges, and to other gateways for this one's own clients", edges.links as f64),
            ("gateway_threads", "Threads that serve clients", self.threads.len() as f64),
            ("gateway_shared_feeds", "Feeds that several threads take from nodes together", shared_feeds as f64),
            ("links", "Connections to other servers and operators", net.links as f64),
            ("gateway_unanswered_calls", "Calls that are on their way", core.unanswered_calls as f64),
            ("gateway_tick_seconds", "The present time between a client's frames", core.tick.as_secs_f64()),
        ] {
            self.monitor.gauge(name, help, value);
        }
        for (name, help, total) in [
            ("gateway_calls_total", "Calls taken", core.calls),
            ("gateway_refusals_total", "Calls refused", core.refusals),
            ("gateway_answers_total", "Calls answered", core.answers),
            ("gateway_frames_total", "Frames made", core.frames),
            ("gateway_frame_bytes_total", "Their size", core.frame_bytes),
            ("gateway_frames_in_groups_total", "Frames made together with neighbours'", core.frames_in_groups),
            ("gateway_groups_total", "Turns of such groups", core.groups),
            ("gateway_holds_total", "Frames held back in one shard for another", core.holds),
            ("gateway_resumes_total", "Streams that went on from a token", core.resumes),
            ("gateway_resets_total", "Streams that were cut", core.resets),
            ("gateway_late_streams_total", "Streams that were reset or sent elsewhere because of overload", core.late_streams),
            ("gateway_broken_streams_total", "Streams that a bug in the gateway ended, whose clients then resumed", core.broken_streams),
            ("gateway_hand_overs_total", "Clients handed to another gateway's thread", core.redirects),
            ("gateway_redirects_total", "Clients told to connect to another gateway", all.edge.redirects),
            ("gateway_mirrored_transactions_total", "Transactions taken from feeds", core.mirrored_txns),
            ("gateway_pictures_begun_total", "Pictures that nodes have been asked for, finished or not", core.feed_snapshots_begun),
            ("gateway_pictures_total", "Whole shards taken from feeds", core.feed_snapshots),
            ("gateway_feeds_reopened_total", "Feeds that had to be opened again", core.feeds_reopened),
            ("gateway_history_cuts_total", "Times that a mirror gave up history within the retention, for lack of memory", core.history_cuts),
            ("gateway_work_microseconds_total", "The estimated time of the work charged to identities, and of building mirrors", core.work_nanos / 1000),
            ("gateway_heavy_work_microseconds_total", "The part done for heavy identities, in spare time", core.heavy_work_nanos / 1000),
            ("gateway_refused_sign_ins_total", "Credentials refused", all.refused_sign_ins),
            ("gateway_refused_connections_total", "Connections that the game's onAdmit hook refused", core.refused_connections),
            ("gateway_kicks_total", "Connections that a kick ended", core.kicks),
            ("edge_logins_queued_total", "Clients that have joined the queue of logins", all.edge.logins_queued),
            ("edge_logins_refused_total", "Clients turned away because that queue had no place for them", all.edge.logins_refused),
            ("link_writes_total", "Writes to the sockets of other servers and operators", net.writes),
            ("edge_link_writes_total", "Writes on links between edges and gateways", edges.writes),
            ("edge_link_sent_bytes_total", "Sent on those links", edges.sent_bytes),
            ("edge_link_received_bytes_total", "Received on those links", edges.received_bytes),
            ("peer_sent_bytes_total", "Sent to other servers", net.sent_bytes),
            ("peer_received_bytes_total", "Received from other servers", net.received_bytes),
        ] {
            self.monitor.counter(name, help, total);
        }
    }
}
