//! The tables of a report that show what grows with a cluster: each machine's load, and each server's links.

use super::{ProcessRow, Report};
use crate::part::InterfaceLoad;
use crate::trade::Trade;
use std::fmt::{Formatter, Result};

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
