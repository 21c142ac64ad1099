//! What a run came to: as data here, which is also the JSON, and then as text and as a page.

mod causes;
mod gateway_threads;
mod gateways;
mod html;
mod machines;
mod nodes;
mod overtime;
mod period;
mod phases;
mod spans;
mod stages;
mod text;
mod threads;
mod traces;

use crate::bots::diary::{SLOT_US, Traffic};
use crate::cli::Outputs;
use crate::latencies::Latencies;
use crate::measure::{FaultMark, Figure, Outcome, SLICE, Second, all_series};
use crate::part::{Footprint, MachineLoad};
use crate::plan::Plan;
use crate::trade::Trade;
use crate::workload::{Expect, Metric, Options};
use anyhow::{Context, Result, ensure};
use gateways::GatewayRow;
use machines::Stolen;
use nodes::NodeRow;
use overtime::OvertimeRow;
use period::Period;
use serde::{Serialize, Serializer};
use spans::Span;
use std::collections::BTreeMap;
use std::ops::Range;
use zonedb_checker::Counts;

const MIB: f64 = 1024.0 * 1024.0;

/// Its number is the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Grade {
    Held = 0,
    Missed = 1,
    Broken = 3,
}

/// Unless they say otherwise, figures are over the time from the warm-up's end to the calls' end.
#[derive(Serialize)]
pub struct Report {
    workload: String,
    seed: i64,
    options: Options,
    result: Grade,
    machines: u32,
    gateways: u32,
    edges: u32,
    host_cores: u32,
    tls: bool,
    /// Whether each server had a core to itself, if that is known.
    pinned: Option<bool>,
    parts: usize,
    players: u64,
    players_per_server_core: f64,
    /// The processor time that each role has used for one second of one player.
    micros_per_player_second: BTreeMap<&'static str, f64>,
    expectations: Vec<Expectation>,
    /// The first few of each promise.
    violations: Vec<String>,
    /// How many the checker found of each kind. Those that bots found themselves are among the incidents.
    violations_by_kind: BTreeMap<String, u64>,
    /// `None` unless some streams had not caught up at the end.
    overtime: Option<OvertimeRow>,
    latencies: Vec<Spread>,
    /// The highest p99 of `view_ms` over any five seconds, and when they began.
    worst_five_seconds: Option<(usize, Amount)>,
    totals: BTreeMap<String, Amount>,
    per_second: Rates,
    spans: Vec<Span>,
    groups: Vec<GroupRow>,
    by_gateway: Vec<GatewayRow>,
    by_node: Vec<NodeRow>,
    periods: Vec<Period>,
    processes: Vec<ProcessRow>,
    /// Every machine, unless the cluster was started by hand.
    hosts: Vec<MachineLoad>,
    stolen: Stolen,
    /// The most by which the clocks of any two machines of bots may have differed.
    clock_error_ms: f64,
    last_hop_was_loopback: bool,
    /// How late calls were made, how long the bots' loops took to come round, and how long observers' frames waited.
    bots: [Spread; 3],
    /// The part of those frames whose wait is understated, since the next had come before they were read.
    frames_read_with_the_next: f64,
    calls_skipped: u64,
    changes_untimed: u64,
    checked: Counts,
    /// These two are over the whole run.
    incidents: BTreeMap<String, u64>,
    faults: Vec<FaultMark>,
    timeline: Vec<Instant>,
    /// `view_ms` over time, for each call and each group of observers.
    classes: Vec<Course>,
}

/// In JSON it is a number, `"inf"`, or null if there were no samples.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Amount(Option<f64>);

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0 == Some(f64::INFINITY) {
            serializer.serialize_str("inf")
        } else {
            self.0.serialize(serializer)
        }
    }
}

#[derive(Serialize)]
struct Expectation {
    what: String,
    value: Amount,
    min: Option<f64>,
    max: Option<f64>,
    met: bool,
    /// For a latency, how many samples it rests on.
    samples: u64,
}

/// In milliseconds.
#[derive(Serialize)]
struct Spread {
    what: String,
    samples: u64,
    unfinished: u64,
    p50: Amount,
    p99: Amount,
    p999: Amount,
    max: Amount,
}

impl Spread {
    fn of(what: impl Into<String>, latencies: &Latencies) -> Self {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| Amount(latencies.quantile(quantile)));
        Self {
            what: what.into(),
            samples: latencies.samples,
            unfinished: latencies.unfinished,
            p50,
            p99,
            p999,
            max,
        }
    }

    fn of_views(timeline: &[Second], window: &Range<f64>) -> [Self; 2] {
        let [mut measured, mut corrected] = [Latencies::coarse(), Latencies::coarse()];
        for second in timeline.iter().take(window.end as usize).skip(window.start.ceil() as usize) {
            measured.absorb(&second.view);
            corrected.absorb(&second.view_without_bots);
        }
        [Self::of("view, as measured", &measured), Self::of("view, less the bots' delays", &corrected)]
    }
}

#[derive(Serialize)]
struct Rates {
    calls: f64,
    commits: f64,
    crossings: f64,
    frames: f64,
    deliveries: f64,
}

#[derive(Serialize)]
struct GroupRow {
    name: String,
    bots: u32,
    /// The mean of all a bot's results together, over the whole run.
    rows_in_view: Amount,
    down_kbps: Amount,
}

#[derive(Serialize)]
struct ProcessRow {
    name: String,
    host: String,
    role: Trade,
    given_cores: usize,
    /// How many it kept busy.
    cores: f64,
    peak_memory_mib: f64,
    /// A node's mean time from a request to its commit.
    commit_ms: Option<f64>,
    /// These five are from a server's own metrics. The first two are the highest that were seen.
    links: Option<f64>,
    feeds: Option<f64>,
    link_writes_per_second: Option<f64>,
    link_bytes_per_second: Option<f64>,
    client_writes_per_second: Option<f64>,
    /// For each second of the run.
    cores_by_second: Vec<f64>,
    memory_mib_by_second: Vec<f64>,
    /// Empty but for a node.
    disk_mib_by_second: Vec<f64>,
}

/// The calls that were scheduled in one second.
#[derive(Serialize)]
struct Instant {
    calls: u64,
    commits: u64,
    view: Spread,
    ack: Spread,
}

/// One class's latency, by the slice of time in which its calls were scheduled. The warm-up's slices are empty.
#[derive(Serialize)]
struct Course {
    what: String,
    slice_seconds: u64,
    p50: Vec<Amount>,
    p99: Vec<Amount>,
}

impl Course {
    fn of(series: &Expect, figure: &Figure) -> Option<Self> {
        let [p50, p99] =
            [0.5, 0.99].map(|at| figure.slices.iter().map(|slice| Amount(slice.quantile(at))).collect());
        let course = Self { what: series.selection(), slice_seconds: SLICE.as_secs(), p50, p99 };
        (!figure.slices.is_empty()).then_some(course)
    }
}

impl Report {
    /// `memory_mib` stands in for servers that were not watched.
    pub fn new(mut outcome: Outcome, pinned: Option<bool>, memory_mib: Option<f64>) -> Result<Self> {
        let parts: Vec<_> = outcome.parts.iter().map(ToString::to_string).collect();
        ensure!(outcome.is_whole(), "a report needs every part once, and these are {}", parts.join(", "));
        let plan = Plan::new(outcome.source.clone())?;
        outcome.faults.sort_by(|a, b| a.from.total_cmp(&b.from));
        let (workload, series) = (&plan.workload, all_series(&plan));
        let values = series.iter().zip(&outcome.sums.figures).map(|(series, figure)| match series.metric {
            Metric::MemoryMib => Amount(highest_memory(series, &outcome.footprints).or(memory_mib)),
            _ => value(series, figure),
        });
        let rows: Vec<_> = series.iter().zip(&outcome.sums.figures).zip(values).collect();
        let (asked, usual) = rows.split_at(workload.expects.len());
        let expectations: Vec<_> =
            asked.iter().map(|((expect, figure), value)| Expectation::of(expect, figure, *value)).collect();
        let timed = usual.iter().filter(|((_, figure), _)| figure.latencies.samples > 0);
        let totals = usual.iter().filter(|((series, _), _)| !series.metric.is_latency());
        let totals: BTreeMap<_, _> =
            totals.map(|((series, _), value)| (series.selection(), *value)).collect();
        let calls = usual
            .iter()
            .find(|((series, _), _)| series.metric == Metric::Failed)
            .map_or(0.0, |((_, figure), _)| figure.over);
        let window = workload.warmup..workload.duration;
        let verdict = outcome.verdict.clone().conclude();
        let violations: Vec<_> = outcome
            .deaths
            .iter()
            .cloned()
            .chain(verdict.violations.iter().map(ToString::to_string))
            .collect();
        let all_met = expectations.iter().all(|expectation| expectation.met);
        let processes: Vec<_> = outcome.footprints.iter().map(|it| ProcessRow::of(it, &window)).collect();
        Ok(Self {
            workload: workload.name.clone(),
            seed: workload.seed,
            options: plan.source.options.clone(),
            result: if !violations.is_empty() {
                Grade::Broken
            } else if all_met && verdict.counts.logs_with_gaps == 0 {
                Grade::Held
            } else {
                Grade::Missed
            },
            machines: workload.cluster.machines,
            gateways: workload.cluster.gateways,
            edges: workload.cluster.edges,
            host_cores: workload.cluster.host_cores,
            tls: workload.cluster.tls,
            pinned,
            parts: parts.len(),
            players: outcome.players,
            players_per_server_core: outcome.players as f64 / f64::from(workload.cluster.machines),
            expectations,
            violations,
            overtime: OvertimeRow::of(&outcome.tally.overtime),
            violations_by_kind: verdict.kinds,
            latencies: timed
                .map(|((series, figure), _)| Spread::of(series.selection(), &figure.latencies))
                .collect(),
            worst_five_seconds: worst_five_seconds(&outcome.sums.timeline, &window),
            per_second: Rates::of(&outcome, calls, &totals, &window),
            spans: Span::all(&plan, &outcome),
            stolen: Stolen::of(&outcome.hosts),
            groups: group_rows(&plan, &outcome, &totals),
            totals,
            periods: Period::all(&plan, &outcome),
            by_gateway: GatewayRow::all(&outcome.tally, &window),
            by_node: NodeRow::all(&outcome.footprints),
            micros_per_player_second: micros_per_player_second(&processes, outcome.players),
            processes,
            bots: [
                Spread::of("calls made late by", &outcome.tally.lateness),
                Spread::of("a turn of the bots' loop", &outcome.tally.turns),
                Spread::of("a frame's wait for its bot", &outcome.tally.frame_waits),
            ],
            frames_read_with_the_next: outcome.tally.frames_read_with_the_next as f64
                / outcome.tally.frame_waits.samples.max(1) as f64,
            calls_skipped: outcome.tally.skipped,
            changes_untimed: outcome.sums.untimed,
            checked: verdict.counts,
            timeline: outcome.sums.timeline.iter().map(Instant::of).collect(),
            classes: usual.iter().filter_map(|((series, figure), _)| Course::of(series, figure)).collect(),
            incidents: outcome.tally.incidents,
            faults: outcome.faults,
            clock_error_ms: clock_error_ms(&outcome.hosts),
            last_hop_was_loopback: outcome.hosts.iter().any(|host| host.has_bots_beside_edges),
            hosts: outcome.hosts,
        })
    }

    /// Prints it, after writing whatever files were asked for.
    pub fn publish(&self, outputs: &Outputs) -> Result<Grade> {
        let write = |path: &std::path::Path, text: String| {
            std::fs::write(path, text).with_context(|| format!("writing {}", path.display()))
        };
        println!("{self}");
        if let Some(path) = &outputs.report {
            write(path, serde_json::to_string_pretty(self)?)?;
        }
        let beside =
            outputs.report.as_ref().filter(|path| path.is_file()).map(|path| path.with_extension("html"));
        if let Some(path) =
            outputs.html.clone().or(beside).filter(|path| Some(path) != outputs.report.as_ref())
        {
            write(&path, self.page())?;
        }
        Ok(self.result)
    }
}

/// The median item, the one at the 90th percentile, and the highest.
fn ranked<T: Clone>(mut items: Vec<T>, value: impl Fn(&T) -> f64) -> Option<[T; 3]> {
    items.sort_by(|a, b| value(a).total_cmp(&value(b)));
    let count = items.len();
    (count > 0).then(|| [50, 90, 100].map(|percent| items[(count * percent).div_ceil(100) - 1].clone()))
}

fn value(series: &Expect, figure: &Figure) -> Amount {
    Amount(match series.metric {
        Metric::Commits | Metric::Resnapshots | Metric::Reconnects => Some(figure.sum),
        Metric::Failed | Metric::DownKbps => (figure.over > 0.0).then(|| figure.sum / figure.over),
        _ => figure.latencies.quantile(series.stat.unwrap_or_default().quantile()),
    })
}

/// In MiB for each core that the server was given. Without a window it is the kernel's own mark, from the servers' start to the run's end.
fn highest_memory(series: &Expect, footprints: &[Footprint]) -> Option<f64> {
    let peak = |server: &Footprint| match series.window {
        Some([from, to]) => server.memory_bytes(&(from..to)),
        None => Some(server.peak_memory_bytes),
    };
    footprints
        .iter()
        .filter(|footprint| footprint.trade.is_server())
        .filter_map(|server| Some(peak(server)? / server.given_cores as u64))
        .max()
        .map(|bytes| bytes as f64 / MIB)
}

/// Each machine's clock is measured against the coordinator's, so two of them differ by at most the sum of their errors.
fn clock_error_ms(hosts: &[MachineLoad]) -> f64 {
    let mut errors: Vec<_> =
        hosts.iter().filter(|host| host.kind.ends_with("bots")).map(|it| it.clock_error_ms).collect();
    errors.sort_by(f64::total_cmp);
    errors.iter().rev().take(2).fold(0.0, |sum, error| sum + error)
}

fn micros_per_player_second(processes: &[ProcessRow], players: u64) -> BTreeMap<&'static str, f64> {
    let mut roles = BTreeMap::new();
    for process in processes {
        *roles.entry(process.role.name()).or_default() += process.cores * 1e6 / players.max(1) as f64;
    }
    roles
}

fn worst_five_seconds(timeline: &[Second], window: &Range<f64>) -> Option<(usize, Amount)> {
    let spans =
        timeline.windows(5).enumerate().skip(window.start.ceil() as usize).filter_map(|(start, seconds)| {
            let mut together = Latencies::coarse();
            seconds.iter().for_each(|second| together.absorb(&second.view));
            Some((start, together.quantile(0.99)?))
        });
    spans.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(start, p99)| (start, Amount(Some(p99))))
}

fn group_rows(plan: &Plan, outcome: &Outcome, totals: &BTreeMap<String, Amount>) -> Vec<GroupRow> {
    let groups = plan.workload.groups.iter().zip(&outcome.tally.census);
    let rows = groups.map(|(group, &(rows, bots))| GroupRow {
        name: group.name.clone(),
        bots: group.count,
        rows_in_view: Amount((bots > 0).then(|| rows as f64 / bots as f64)),
        down_kbps: totals[&format!("down_kbps group={}", group.name)],
    });
    rows.collect()
}

impl Expectation {
    fn of(expect: &Expect, figure: &Figure, value: Amount) -> Self {
        let within = |value: f64| {
            expect.min.is_none_or(|min| value >= min) && expect.max.is_none_or(|max| value <= max)
        };
        Self {
            what: expect.to_string(),
            value,
            min: expect.min,
            max: expect.max,
            met: value.0.is_some_and(within),
            samples: figure.latencies.samples,
        }
    }
}

impl Rates {
    fn of(outcome: &Outcome, calls: f64, totals: &BTreeMap<String, Amount>, window: &Range<f64>) -> Self {
        let slot = |at: f64| (at * 1e6) as usize / SLOT_US as usize;
        let mut traffic = Traffic::default();
        let slots =
            outcome.tally.traffic.iter().filter_map(|slots| slots.get(slot(window.start)..slot(window.end)));
        slots.flatten().for_each(|slot| traffic.add(*slot));
        let rate = |total: f64| if window.is_empty() { 0.0 } else { total / (window.end - window.start) };
        Self {
            calls: rate(calls),
            commits: rate(totals["commits"].0.unwrap_or(0.0)),
            crossings: rate(totals["commits call=crossing"].0.unwrap_or(0.0)),
            frames: rate(traffic.frames as f64),
            deliveries: rate(traffic.changes as f64),
        }
    }
}

impl ProcessRow {
    fn of(footprint: &Footprint, window: &Range<f64>) -> Self {
        // Samples come a little over a quarter of a second apart.
        let seconds =
            || (0..window.end.ceil() as u32).map(|second| f64::from(second)..f64::from(second) + 1.3);
        let memory = |span| footprint.memory_bytes(&span).unwrap_or(0) as f64 / MIB;
        Self {
            name: footprint.name.clone(),
            role: footprint.trade,
            given_cores: footprint.given_cores,
            cores: footprint.cores(window),
            host: footprint.host.clone(),
            commit_ms: footprint.commit_ms(),
            links: footprint.highest(|reading| reading.links),
            feeds: footprint.highest(|reading| reading.feeds),
            link_writes_per_second: footprint.per_second(|reading| reading.link_writes),
            link_bytes_per_second: footprint.per_second(|reading| reading.link_bytes),
            client_writes_per_second: footprint.per_second(|reading| reading.client_writes),
            peak_memory_mib: footprint.peak_memory_bytes as f64 / MIB,
            cores_by_second: seconds().map(|span| (footprint.cores(&span) * 100.0).round() / 100.0).collect(),
            memory_mib_by_second: seconds().map(|span| memory(span).round()).collect(),
            disk_mib_by_second: seconds()
                .filter_map(|span| Some((footprint.disk_bytes(&span)? as f64 / MIB).round()))
                .collect(),
        }
    }
}

impl Instant {
    fn of(second: &Second) -> Self {
        let (view, ack) = (Spread::of("view_ms", &second.view), Spread::of("ack_ms", &second.ack));
        Self { calls: second.calls, commits: second.commits, view, ack }
    }
}
