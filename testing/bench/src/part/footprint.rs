//! The processor time, memory and disk that each process used, sampled as it runs.

use super::histograms::{Histogram, Histograms};
use super::marks::Marks;
use super::series::Series;
use crate::cluster::Instance;
use crate::host::{self, ThreadTimes, Usage};
use crate::trade::Trade;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

/// It goes on across a server's restarts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Footprint {
    pub name: String,
    pub host: String,
    /// Where a server takes clients, if it does.
    pub address: Option<std::net::SocketAddr>,
    pub trade: Trade,
    /// How many cores a server was given. It is 1 for other processes.
    pub given_cores: usize,
    pub peak_memory_bytes: u64,
    /// Of a server's own metrics, from the warm-up's end to the calls' end.
    readings: Vec<Reading>,
    /// What its histograms gained before each of those readings.
    stages: Vec<(f64, Histograms)>,
    /// All its other metrics.
    pub series: Series,
    pub marks: Marks,
    /// Its threads by their ids, once a second.
    threads: Vec<(f64, BTreeMap<u32, ThreadTimes>)>,
    #[serde(skip)]
    last_histograms: Histograms,
    #[serde(skip)]
    last_threads: BTreeMap<u32, ThreadTimes>,
    samples: Vec<Sample>,
    last: Option<(u32, Duration)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Sample {
    /// Seconds from time 0.
    at: f64,
    /// Seconds in all, so far.
    cpu: f64,
    /// The same for the busiest thread between each two samples, with its waits for a core.
    demand: f64,
    memory_bytes: u64,
    disk_bytes: Option<u64>,
}

/// What a server's `/metrics` said at one time. A figure is `None` if that kind of server does not have it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    /// Seconds from time 0.
    at: f64,
    pid: u32,
    /// Connections to other servers.
    pub links: Option<f64>,
    /// Those that a node serves, or that a gateway takes.
    pub feeds: Option<f64>,
    /// A gateway's mirrors, added up over its threads.
    pub mirrors: Option<f64>,
    /// A node's share of the load, and its writers.
    pub weight: Option<f64>,
    pub writers: Option<f64>,
    /// The rest are totals since the process started.
    pub writers_moved: Option<f64>,
    pub elections_won: Option<f64>,
    pub overloaded: Option<f64>,
    pub turn_seconds: Option<f64>,
    pub link_writes: Option<f64>,
    pub link_bytes: Option<f64>,
    /// On all its links. A node's include the little that the bench itself sends.
    pub link_bytes_received: Option<f64>,
    /// The parts of those two that a gateway exchanges with nodes.
    pub bytes_to_nodes: Option<f64>,
    pub bytes_from_nodes: Option<f64>,
    /// Those that a node's writers made, and those that a gateway's threads applied to mirrors.
    pub transactions: Option<f64>,
    pub mirrored_transactions: Option<f64>,
    /// Clients that an edge moved to another gateway thread for any reason, or that a gateway handed over.
    pub moves: Option<f64>,
    pub client_writes: Option<f64>,
    pub late_streams: Option<f64>,
    answers: Option<f64>,
    answer_microseconds: Option<f64>,
}

impl Reading {
    pub fn parse(at: f64, pid: u32, page: &str) -> Self {
        let metrics = page.lines().filter_map(|line| {
            let (name, value) = line.strip_prefix("zonedb_")?.split_once(' ')?;
            Some((name, value.parse::<f64>().ok()?))
        });
        let sum = |is_wanted: fn(&str) -> bool| {
            metrics.clone().filter(|(name, _)| is_wanted(name)).map(|(_, value)| value).reduce(|a, b| a + b)
        };
        // A gateway with one thread shares no feeds, and takes one for each mirror.
        let shared_feeds = sum(|name| name == "gateway_shared_feeds").filter(|feeds| *feeds > 0.0);
        // A gateway has two kinds of link, to nodes and to edges.
        Self {
            at,
            pid,
            links: sum(|name| name.ends_with("links")),
            feeds: shared_feeds.or(sum(|name| name == "feeds" || name == "gateway_mirrors")),
            link_writes: sum(|name| name.ends_with("link_writes_total")),
            link_bytes: sum(|name| {
                name.ends_with("link_sent_bytes_total") || name == "peer_sent_bytes_total"
            }),
            mirrors: sum(|name| name == "gateway_mirrors"),
            weight: sum(|name| name == "node_weight"),
            writers: sum(|name| name == "writers"),
            writers_moved: sum(|name| name == "writers_moved_total"),
            elections_won: sum(|name| name == "elections_won_total"),
            turn_seconds: sum(|name| name == "turn_seconds_sum"),
            overloaded: sum(|name| name == "overloaded_total"),
            link_bytes_received: sum(|name| {
                name.ends_with("link_received_bytes_total") || name == "peer_received_bytes_total"
            }),
            bytes_to_nodes: sum(|name| name == "peer_sent_bytes_total"),
            bytes_from_nodes: sum(|name| name == "peer_received_bytes_total"),
            transactions: sum(|name| name == "transactions_total"),
            mirrored_transactions: sum(|name| name == "gateway_mirrored_transactions_total"),
            moves: sum(|name| name.ends_with("_hand_overs_total") || name == "edge_failovers_total"),
            client_writes: sum(|name| name == "gateway_writes_total" || name == "edge_writes_total"),
            late_streams: sum(|name| name == "gateway_late_streams_total"),
            answers: sum(|name| name == "answers_total"),
            answer_microseconds: sum(|name| name == "answer_microseconds_total"),
        }
    }
}

/// Some of one server's readings, in order.
#[derive(Clone, Copy)]
pub struct Readings<'a>(pub &'a [Reading]);

impl Readings<'_> {
    /// How much a total rose, leaving out the times in which the server restarted.
    pub fn growth(self, total: fn(&Reading) -> Option<f64>) -> Option<f64> {
        let pairs = self.0.windows(2).filter(|pair| pair[0].pid == pair[1].pid);
        pairs.filter_map(|pair| Some(total(&pair[1])? - total(&pair[0])?)).reduce(|a, b| a + b)
    }

    /// That growth for each second from the first reading to the last. Other servers do its work while it is down, so
    /// these rates add up to the cluster's.
    pub fn rate(self, total: fn(&Reading) -> Option<f64>) -> Option<f64> {
        Some(self.growth(total)? / (self.0.last()?.at - self.0.first()?.at))
    }
}

impl Footprint {
    pub fn new(name: String, trade: Trade) -> Self {
        let (host, readings, samples, stages, last_histograms) = Default::default();
        Self {
            name,
            host,
            address: None,
            trade,
            given_cores: 1,
            peak_memory_bytes: 0,
            readings,
            stages,
            last_histograms,
            samples,
            series: Series::default(),
            marks: Marks::default(),
            threads: Vec::new(),
            last_threads: BTreeMap::new(),
            last: None,
        }
    }

    pub fn of_server(instance: &Instance) -> Self {
        let (host, given_cores) = (instance.host.clone(), instance.cores.len());
        Self {
            host,
            given_cores,
            address: crate::bots::address_of(&instance.address()).ok(),
            ..Self::new(instance.name.clone(), instance.trade)
        }
    }

    /// Takes a page of the server's metrics.
    pub fn read_metrics(&mut self, at: f64, pid: u32, page: &str) {
        let earlier = std::mem::replace(&mut self.last_histograms, Histogram::parse_all(page));
        if self.readings.last().is_some_and(|last| last.pid == pid) {
            let mut gained = self.last_histograms.clone();
            for (name, histogram) in earlier {
                gained.entry(name).or_default().add(&histogram, -1.0);
            }
            self.stages.push((at, gained));
        }
        self.readings.push(Reading::parse(at, pid, page));
        self.series.push(at, pid, page);
    }

    /// What one of its histograms gained from the warm-up's end until that many seconds from time 0.
    pub fn stage(&self, name: &str, until: f64) -> Histogram {
        let mut all = Histogram::default();
        let gains = self.stages.iter().filter(|(at, _)| *at <= until).filter_map(|(_, it)| it.get(name));
        gains.for_each(|gained| all.add(gained, 1.0));
        all
    }

    /// Its threads as they were last seen.
    pub fn threads(&self) -> impl Iterator<Item = &ThreadTimes> {
        self.last_threads.values()
    }

    /// The part of the time that each thread spent in each way. Threads that did not last the window are left out.
    pub fn thread_shares(&self, window: &Range<f64>) -> Vec<ThreadTimes> {
        let mut within = self.threads.iter().filter(|(at, _)| (window.start..=window.end).contains(at));
        let Some(((start, first), (end, last))) = within.next().zip(within.next_back()) else {
            return Vec::new();
        };
        let shares = last.iter().filter_map(|(id, last)| {
            let (first, seconds) = (first.get(id)?, end - start);
            Some(ThreadTimes {
                name: last.name.clone(),
                user: (last.user - first.user) / seconds,
                kernel: (last.kernel - first.kernel) / seconds,
                running: (last.running - first.running) / seconds,
                runnable: (last.runnable - first.runnable) / seconds,
            })
        });
        shares.collect()
    }

    /// The highest that one of its gauges was read at.
    pub fn highest(&self, gauge: fn(&Reading) -> Option<f64>) -> Option<f64> {
        self.readings.iter().filter_map(gauge).reduce(f64::max)
    }

    /// Its readings up to that many seconds from time 0.
    pub fn readings_until(&self, until: f64) -> Readings<'_> {
        Readings(&self.readings[..self.readings.partition_point(|reading| reading.at <= until)])
    }

    pub fn per_second(&self, total: fn(&Reading) -> Option<f64>) -> Option<f64> {
        Some(self.growth(total)? / self.growth(|reading| Some(reading.at))?)
    }

    /// A node's mean time from a request to its commit.
    pub fn commit_ms(&self) -> Option<f64> {
        let answers = self.growth(|reading| reading.answers).filter(|answers| *answers > 0.0)?;
        Some(self.growth(|reading| reading.answer_microseconds)? / answers / 1000.0)
    }

    fn growth(&self, total: fn(&Reading) -> Option<f64>) -> Option<f64> {
        Readings(&self.readings).growth(total)
    }

    /// `data` is a node's folder. It has a file for each shard, so it is measured only once a second.
    pub fn sample(&mut self, at: f64, pid: Option<u32>, data: Option<&Path>) {
        let last = self.samples.last();
        let disk_bytes = data.filter(|_| last.is_none_or(|last| last.at < at.floor())).map(host::disk_bytes);
        let earlier =
            std::mem::replace(&mut self.last_threads, pid.map(host::thread_times).unwrap_or_default());
        let demand = |it: &ThreadTimes| it.running + it.runnable;
        let growths =
            self.last_threads.iter().filter_map(|(id, it)| Some(demand(it) - demand(earlier.get(id)?)));
        let demand = last.map_or(0.0, |last| last.demand) + growths.fold(0.0, f64::max);
        if last.is_none_or(|last| last.at < at.floor()) {
            self.threads.push((at, self.last_threads.clone()));
        }
        let mut sample =
            Sample { at, cpu: last.map_or(0.0, |last| last.cpu), demand, memory_bytes: 0, disk_bytes };
        if let Some((pid, usage)) = pid.zip(pid.and_then(Usage::of)) {
            let before = self.last.replace((pid, usage.cpu)).filter(|(last, _)| *last == pid);
            sample.cpu +=
                usage.cpu.saturating_sub(before.map_or(Duration::ZERO, |(_, cpu)| cpu)).as_secs_f64();
            sample.memory_bytes = usage.memory_bytes;
            self.peak_memory_bytes = self.peak_memory_bytes.max(usage.peak_memory_bytes);
        }
        self.samples.push(sample);
    }

    /// How many cores it kept busy, on average.
    pub fn cores(&self, window: &Range<f64>) -> f64 {
        self.rate(window, |sample| sample.cpu)
    }

    /// How much of a core its busiest thread had or waited for.
    pub fn cores_wanted(&self, window: &Range<f64>) -> f64 {
        self.rate(window, |sample| sample.demand)
    }

    fn rate(&self, window: &Range<f64>, total: fn(&Sample) -> f64) -> f64 {
        match (self.within(window).next(), self.within(window).last()) {
            (Some(first), Some(last)) if last.at > first.at => {
                (total(last) - total(first)) / (last.at - first.at)
            }
            _ => 0.0,
        }
    }

    /// The most that was seen in this time.
    pub fn memory_bytes(&self, window: &Range<f64>) -> Option<u64> {
        self.within(window).map(|sample| sample.memory_bytes).max()
    }

    pub fn disk_bytes(&self, window: &Range<f64>) -> Option<u64> {
        self.within(window).find_map(|sample| sample.disk_bytes)
    }

    fn within(&self, window: &Range<f64>) -> impl Iterator<Item = &Sample> {
        self.samples.iter().filter(|sample| (window.start..=window.end).contains(&sample.at))
    }
}
