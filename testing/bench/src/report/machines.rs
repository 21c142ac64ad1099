//! The tables of a report that show what grows with a cluster: each machine's load, and each server's links.

use super::{ProcessRow, Report};
use crate::part::{InterfaceLoad, MachineLoad};
use crate::trade::Trade;
use serde::Serialize;
use std::fmt::{Formatter, Result};

/// The share of their cores' time in which virtual machines waited for their hosts.
#[derive(Serialize)]
pub(super) struct Stolen {
    percent: f64,
    worst_host: String,
    worst_percent: f64,
}

impl Stolen {
    pub(super) fn of(hosts: &[MachineLoad]) -> Self {
        let percent = |hosts: &[MachineLoad]| {
            let cores: usize = hosts.iter().map(|host| host.cores).sum();
            hosts.iter().map(|host| 100.0 * host.stolen_cores / cores.max(1) as f64).fold(0.0, |a, b| a + b)
        };
        let worst = hosts.chunks(1).max_by(|a, b| percent(a).total_cmp(&percent(b))).unwrap_or_default();
        let worst_host = worst.first().map(|host| host.name.clone()).unwrap_or_default();
        Self { percent: percent(hosts), worst_host, worst_percent: percent(worst) }
    }
}

impl Report {
    /// The median and the highest of each kind of server. The JSON has every process.
    pub(super) fn write_links(&self, f: &mut Formatter) -> Result {
        for role in [Trade::Node, Trade::Gateway, Trade::Edge] {
            let spread = |what: &str, value: fn(&ProcessRow) -> Option<f64>| {
                let mut values: Vec<_> =
                    self.processes.iter().filter(|it| it.role == role).filter_map(value).collect();
                values.sort_by(f64::total_cmp);
                Some(format!("{:.0} ({:.0}) {what}", values.get(values.len() / 2)?, values.last()?))
            };
            let figures = [
                spread("links", |it| it.links),
                spread("feeds", |it| it.feeds),
                spread("writes a second to servers", |it| it.link_writes_per_second),
                spread("to clients", |it| it.client_writes_per_second),
                spread("kB a second to servers", |it| Some(it.link_bytes_per_second? / 1000.0)),
            ];
            let figures: Vec<_> = figures.into_iter().flatten().collect();
            if !figures.is_empty() {
                writeln!(f, "{:<8} median (highest): {}", role.name(), figures.join(", "))?;
            }
        }
        Ok(())
    }

    pub(super) fn write_machines(&self, f: &mut Formatter) -> Result {
        if self.hosts.is_empty() {
            return Ok(());
        }
        write!(
            f,
            "\n{:<14} {:<10} {:>5} {:>7} {:>5} {:>6}",
            "machine", "runs", "cores", "servers", "busy", "stolen"
        )?;
        let columns = ["packets out", "in", "dropped", "resent", "MB out", "in", "loopback", "clock ms"];
        columns.iter().try_for_each(|column| write!(f, " {column:>11}"))?;
        writeln!(f)?;
        for host in &self.hosts {
            let none = InterfaceLoad::default();
            let (network, loopback) = (host.network().unwrap_or(&none), host.loopback().unwrap_or(&none));
            write!(f, "{:<14} {:<10} {:>5} {:>7}", host.name, host.kind, host.cores, host.server_cores)?;
            write!(f, " {:5.2} {:6.2}", host.busy_cores, host.stolen_cores)?;
            let packets = [network.packets_sent, network.packets_received, network.packets_dropped];
            packets
                .iter()
                .chain([&host.retransmits_per_second])
                .try_for_each(|rate| write!(f, " {rate:11.0}"))?;
            [network.bytes_sent, network.bytes_received]
                .iter()
                .try_for_each(|it| write!(f, " {:11.1}", it / 1e6))?;
            writeln!(f, " {:11.0} {:11.2}", loopback.packets_sent, host.clock_error_ms)?;
        }
        writeln!(f, "traffic is for each second; `servers` are the cores that count as server cores")?;
        let Stolen { percent, worst_host, worst_percent } = &self.stolen;
        write!(f, "stolen by the machines' hosts: {percent:.1}% of all processor time")?;
        if self.hosts.len() == 1 {
            return writeln!(f);
        }
        writeln!(f, ", and {worst_percent:.1}% of {worst_host}'s")?;
        writeln!(
            f,
            "a time from one machine of bots to another is wrong by at most {:.2} ms",
            self.clock_error_ms
        )?;
        if self.last_hop_was_loopback {
            writeln!(f, "bots ran beside their edges, so the last hop was loopback")?;
        }
        Ok(())
    }
}
