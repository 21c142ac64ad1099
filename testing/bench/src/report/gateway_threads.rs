//! Each gateway thread's load and how it coped, and why edges moved clients. Both are from the servers' own metrics.

use super::ranked;
use crate::part::Footprint;
use crate::trade::Trade;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{Formatter, Result};

/// The text has this many of the threads whose frames waited longest.
const SLOWEST_SHOWN: usize = 10;

#[derive(Serialize)]
pub(super) struct GatewayThreads {
    threads: Vec<GatewayThread>,
    /// Clients that edges moved, by reason.
    moves: BTreeMap<String, f64>,
}

#[derive(Serialize)]
struct GatewayThread {
    name: String,
    host: String,
    /// Gauges are means over the readings.
    clients: f64,
    /// The part of the time that it was in turns, and the part that its counted work would take.
    busy: f64,
    work: f64,
    round_ms: f64,
    longest_round_ms: f64,
    /// The mean wait of a frame's oldest change.
    frame_wait_ms: f64,
    frames_per_second: f64,
    calls_per_second: f64,
    resets: f64,
    resumes: f64,
    /// By reason.
    refusals: BTreeMap<String, f64>,
    /// By distance from the thread's region.
    mirrors: BTreeMap<String, f64>,
}

impl GatewayThread {
    fn of(gateway: &Footprint, thread: usize, until: f64) -> Option<Self> {
        let (series, named) =
            (&gateway.series, |what: &str| format!("gateway_thread_{what}{{thread={thread}}}"));
        let (rate, mean) = (|what| series.rate(&named(what), until), |what| series.mean(&named(what), until));
        let growth = |name: &str| Some(series.growth(name, until)?.0);
        let by_label = |prefix: &str, value: &dyn Fn(&str) -> Option<f64>| {
            let values = series.names_after(prefix).filter_map(|rest| {
                Some((
                    rest.strip_suffix(&format!(",thread={thread}}}"))?.to_owned(),
                    value(&format!("{prefix}{rest}"))?,
                ))
            });
            values.collect()
        };
        Some(Self {
            name: format!("{}/{thread}", gateway.name),
            host: gateway.host.clone(),
            clients: mean("clients")?,
            busy: rate("busy_microseconds_total")? / 1e6,
            work: rate("work_microseconds_total")? / 1e6,
            round_ms: mean("round_seconds")? * 1000.0,
            longest_round_ms: series.gauge(&named("round_seconds"), until).fold(0.0, f64::max) * 1000.0,
            frame_wait_ms: rate("frame_wait_microseconds_total")? / rate("frames_total")?.max(1.0) / 1000.0,
            frames_per_second: rate("frames_total")?,
            calls_per_second: rate("calls_total")?,
            resets: growth(&named("resets_total"))?,
            resumes: growth(&named("resumes_total"))?,
            refusals: by_label("gateway_thread_refusals_total{reason=", &growth),
            mirrors: by_label("gateway_thread_mirrors{distance=", &|name| series.mean(name, until)),
        })
    }

    fn write(&self, rank: &str, f: &mut Formatter) -> Result {
        let Self {
            name,
            clients,
            busy,
            work,
            round_ms,
            longest_round_ms,
            frame_wait_ms,
            resets,
            resumes,
            ..
        } = self;
        write!(
            f,
            "| {rank:<7} {name:<12} {clients:7.0} {busy:5.2} {work:5.2} {round_ms:8.0} {longest_round_ms:8.0}"
        )?;
        write!(
            f,
            " {frame_wait_ms:8.1} {:8.0} {:7.0} {resets:6} {resumes:7}",
            self.frames_per_second, self.calls_per_second
        )?;
        writeln!(f, "  {}; {}", listed(&self.mirrors), listed(&self.refusals))
    }
}

impl GatewayThreads {
    pub(super) fn of(footprints: &[Footprint], until: f64) -> Self {
        let gateways = footprints.iter().filter(|it| it.trade == Trade::Gateway);
        let threads =
            gateways.flat_map(|it| (0..).map_while(move |thread| GatewayThread::of(it, thread, until)));
        let mut threads = Vec::from_iter(threads);
        threads.sort_by(|a, b| b.frame_wait_ms.total_cmp(&a.frame_wait_ms));
        let (mut moves, prefix) = (BTreeMap::new(), "edge_moves_total{reason=");
        for Footprint { series, .. } in footprints {
            for rest in series.names_after(prefix) {
                let growth = series.growth(&format!("{prefix}{rest}"), until).map_or(0.0, |(rise, _)| rise);
                *moves.entry(rest.trim_end_matches('}').to_owned()).or_default() += growth;
            }
        }
        Self { threads, moves }
    }

    pub(super) fn write(&self, when: &str, f: &mut Formatter) -> Result {
        let Some([median, p90, _]) = ranked(self.threads.iter().collect(), |it| it.frame_wait_ms) else {
            return Ok(());
        };
        writeln!(f, "\ngateway threads by their frames' wait, {when}")?;
        writeln!(
            f,
            "{:<22} clients  busy  work round ms  longest  wait ms frames/s calls/s resets resumes  mirrors; refusals",
            ""
        )?;
        median.write("median", f)?;
        p90.write("90%", f)?;
        self.threads.iter().take(SLOWEST_SHOWN).try_for_each(|thread| thread.write("slowest", f))?;
        let mut refusals = BTreeMap::new();
        for (reason, count) in self.threads.iter().flat_map(|thread| &thread.refusals) {
            *refusals.entry(reason.clone()).or_default() += count;
        }
        writeln!(f, "all refusals: {}; clients moved by edges: {}", listed(&refusals), listed(&self.moves))
    }
}

fn listed(counts: &BTreeMap<String, f64>) -> String {
    let counts =
        counts.iter().filter(|(_, count)| **count >= 0.5).map(|(what, count)| format!("{count:.0} {what}"));
    counts.reduce(|a, b| format!("{a}, {b}")).unwrap_or_else(|| "none".into())
}
