//! The report for a terminal. What matters most comes last, and the very last line sums it up.

use super::{Amount, Expectation, GatewayRow, Grade, NodeRow, Report, Span, Spread};
use crate::trade::Trade;
use std::fmt::{Display, Formatter, Result};

const VIOLATIONS_SHOWN: usize = 20;

impl Display for Amount {
    fn fmt(&self, f: &mut Formatter) -> Result {
        f.pad(&match self.0 {
            None => "no samples".to_owned(),
            Some(value) if value.fract() == 0.0 || value >= 1000.0 => format!("{value:.0}"),
            Some(value) if value >= 1.0 => format!("{value:.1}"),
            Some(value) if value >= 0.01 => format!("{value:.3}"),
            Some(value) => format!("{value:.5}"),
        })
    }
}

impl Display for Expectation {
    fn fmt(&self, f: &mut Formatter) -> Result {
        write!(f, "{:6} {:<60} {:>10}", if self.met { "ok" } else { "MISSED" }, self.what, self.value)?;
        self.min.iter().try_for_each(|min| write!(f, "  min {min}"))?;
        self.max.iter().try_for_each(|max| write!(f, "  max {max}"))
    }
}

impl Display for Spread {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let Self { what, samples, unfinished, p50, p99, p999, max } = self;
        write!(f, "{what:<28} {p50:>8} {p99:>8} {p999:>8} {max:>8} {samples:>11}")?;
        if *unfinished > 0 { write!(f, " ({unfinished} unfinished)") } else { Ok(()) }
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> Result {
        writeln!(
            f,
            "\n{:<28} {:>8} {:>8} {:>8} {:>8} {:>11}",
            "milliseconds", "p50", "p99", "p99.9", "max", "samples"
        )?;
        self.latencies
            .iter()
            .chain(&self.bots)
            .filter(|spread| spread.samples > 0)
            .try_for_each(|spread| writeln!(f, "{spread}"))?;
        if let percent @ 0.01.. = self.frames_read_with_the_next * 100.0 {
            writeln!(
                f,
                "{percent:.2}% of frames were read together with the next, and waited longer than that"
            )?;
        }
        if let Some((start, p99)) = self.worst_five_seconds {
            writeln!(f, "the worst five seconds, from {start} s: view_ms p99 {p99}")?;
        }
        self.periods.iter().try_for_each(|period| period.fmt(f))?;
        self.write_load(f)?;
        Span::write_all(&self.spans, f)?;
        self.write_processes(f)?;
        GatewayRow::write_all(if self.edges > 0 { "edge" } else { "gateway" }, &self.by_gateway, f)?;
        NodeRow::write_all(&self.by_node, f)?;
        self.write_machines(f)?;
        self.write_happenings(f)?;
        writeln!(f)?;
        self.expectations.iter().try_for_each(|expectation| writeln!(f, "{expectation}"))?;
        if let gaps @ 1.. = self.checked.logs_with_gaps {
            writeln!(
                f,
                "MISSED {gaps} shards' logs were trimmed before the bench could read them, and are not checked"
            )?;
        }
        self.violations
            .iter()
            .take(VIOLATIONS_SHOWN)
            .try_for_each(|violation| writeln!(f, "BROKEN {violation}"))?;
        self.violations_by_kind.iter().try_for_each(|(kind, count)| writeln!(f, "{count:>9} x {kind}"))?;
        self.overtime.iter().try_for_each(|overtime| overtime.fmt(f))?;
        f.write_str(&self.summary())
    }
}

impl Report {
    pub(super) fn summary(&self) -> String {
        let (met, all) = (self.expectations.iter().filter(|one| one.met).count(), self.expectations.len());
        let result = match self.result {
            Grade::Held => "all held",
            Grade::Missed => "MISSED, no promise broken",
            Grade::Broken => "BROKEN",
        };
        let view = self
            .latencies
            .iter()
            .find(|spread| spread.what == "view_ms")
            .map_or(Amount(None), |spread| spread.p99);
        let hop = if self.last_hop_was_loopback { "; the last hop was loopback" } else { "" };
        format!(
            "{}: {result}; {met} of {all} expectations met; {} players, {:.0} a server core; {:.0} commits/s; view_ms p99 {view}{hop}",
            self.workload, self.players, self.players_per_server_core, self.per_second.commits
        )
    }

    fn write_load(&self, f: &mut Formatter) -> Result {
        let super::Rates { calls, commits, crossings, frames, deliveries } = self.per_second;
        write!(f, "\na second: {calls:.0} calls, {commits:.0} commits, {crossings:.0} crossings, ")?;
        writeln!(f, "{frames:.0} frames, {deliveries:.0} deliveries")?;
        let (failed, resnapshots) = (self.totals["failed"], self.totals["resnapshots"]);
        writeln!(
            f,
            "failed: {failed}; resnapshots: {resnapshots}; reconnects: {}; calls with no candidate: {}",
            self.totals["reconnects"], self.calls_skipped
        )?;
        self.groups.iter().try_for_each(|group| {
            let super::GroupRow { name, bots, rows_in_view, down_kbps } = group;
            writeln!(
                f,
                "{name:<14} {bots:>7} bots, each with {rows_in_view} rows in view and {down_kbps} kbit/s"
            )
        })
    }

    fn write_processes(&self, f: &mut Formatter) -> Result {
        writeln!(f)?;
        for role in [Trade::Node, Trade::Gateway, Trade::Edge, Trade::Bots, Trade::Recorder] {
            let all: Vec<_> = self.processes.iter().filter(|process| process.role == role).collect();
            let Some(peak) = all.iter().map(|process| process.peak_memory_mib).reduce(f64::max) else {
                continue;
            };
            let cores: f64 = all.iter().map(|process| process.cores).sum();
            let each: Vec<_> =
                all.iter().take(32).map(|process| format!("{:.0}", process.cores * 100.0)).collect();
            let given: usize = all.iter().map(|process| process.given_cores).sum();
            let given = if role.is_server() { format!("of {given}") } else { String::new() };
            let role = role.name();
            writeln!(
                f,
                "{role:<8} {cores:5.2} {given:<6} cores, at most {peak:5.0} MiB each; % of a core each: {}",
                each.join(" ")
            )?;
            if all[0].role.is_server() {
                let peaks: Vec<_> =
                    all.iter().map(|process| format!("{:.0}", process.peak_memory_mib)).collect();
                writeln!(f, "{:<8} peak MiB of each: {}", "", peaks.join(" "))?;
            }
        }
        self.write_links(f)?;
        let busy: f64 = self.processes.iter().filter(|it| it.role.is_server()).map(|it| it.cores).sum();
        if busy > 0.0 {
            let (given, used) = (self.players_per_server_core, self.players as f64 / busy);
            writeln!(f, "players a server core: {given:.0} of those given, {used:.0} of those kept busy")?;
        }
        let costs: Vec<_> =
            self.micros_per_player_second.iter().map(|(role, it)| format!("{role} {it:.0}")).collect();
        writeln!(f, "µs of processor time a player-second: {}", costs.join(", "))?;
        let commits =
            self.processes.iter().filter_map(|node| Some(format!("{} {:.2}", node.name, node.commit_ms?)));
        let commits: Vec<_> = commits.take(32).collect();
        if !commits.is_empty() {
            writeln!(f, "commit_ms, the mean from a writer's taking a call: {}", commits.join(", "))?;
        }
        if self.pinned == Some(false) { writeln!(f, "the servers did not have a core each") } else { Ok(()) }
    }

    fn write_happenings(&self, f: &mut Formatter) -> Result {
        writeln!(f)?;
        for fault in &self.faults {
            let doubt = if fault.applied { "" } else { " (not seen to be applied by the bench)" };
            writeln!(
                f,
                "{:6.2} to {:6.2} s: {}, {}{doubt}",
                fault.from, fault.until, fault.what, fault.machine
            )?;
        }
        self.incidents.iter().try_for_each(|(what, count)| writeln!(f, "{count:>9} x {what}"))?;
        let checked = &self.checked;
        write!(
            f,
            "checked: {} transactions, {} moves, {} calls, ",
            checked.transactions, checked.moves, checked.calls
        )?;
        write!(
            f,
            "{} of {} bots in full, {} frames, ",
            checked.clients_in_full, checked.clients, checked.frames
        )?;
        writeln!(
            f,
            "{} changes, {} resumes, {} resets; skipped: {}",
            checked.changes, checked.resumes, checked.resets, checked.skipped
        )?;
        if self.changes_untimed > 0 {
            writeln!(
                f,
                "{} changes were not timed, since their callers were in other parts",
                self.changes_untimed
            )?;
        }
        Ok(())
    }
}
