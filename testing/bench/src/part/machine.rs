//! A whole machine's processor time and network traffic, from the kernel's counters.

use crate::plan::Plan;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Totals since the machine started, by name.
type Counters = BTreeMap<String, f64>;

/// Reads the counters once a second.
#[derive(Default)]
pub struct MachineWatch {
    /// With seconds from time 0.
    samples: Vec<(f64, Counters)>,
}

/// What one machine of a run did. The means are from the warm-up's end to the calls' end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineLoad {
    pub name: String,
    /// As in the list of hosts.
    pub kind: String,
    pub cores: usize,
    /// How many of them its servers were held to.
    pub server_cores: usize,
    /// If so, those bots' last hop was loopback.
    pub has_bots_beside_edges: bool,
    /// The most by which its clock may have differed from the coordinator's.
    pub clock_error_ms: f64,
    /// With the kernel's work and that of all other processes.
    pub busy_cores: f64,
    /// The time for which a virtual machine's cores waited for their host.
    pub stolen_cores: f64,
    pub retransmits_per_second: f64,
    /// Those that carried any traffic.
    pub interfaces: Vec<InterfaceLoad>,
    pub busy_cores_by_second: Vec<f64>,
    pub stolen_cores_by_second: Vec<f64>,
    /// The processor time that one small fixed job took, in µs. It shows a host that is slow without stealing.
    pub probe_micros_by_second: Vec<f64>,
    /// On the interface that `network` gives.
    pub packets_sent_by_second: Vec<f64>,
}

/// All are rates a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InterfaceLoad {
    pub name: String,
    pub packets_sent: f64,
    pub packets_received: f64,
    pub packets_dropped: f64,
    pub bytes_sent: f64,
    pub bytes_received: f64,
}

impl MachineLoad {
    /// The interface other than loopback with the most packets. A tunnel's packets show on two, so they are not added.
    pub fn network(&self) -> Option<&InterfaceLoad> {
        let packets = |it: &InterfaceLoad| it.packets_sent + it.packets_received;
        self.interfaces.iter().filter(|it| it.name != "lo").max_by(|a, b| packets(a).total_cmp(&packets(b)))
    }

    /// The time that was stolen for each second that its cores ran. The kernel does not say from which thread.
    pub fn stolen_a_busy_second(&self, window: &std::ops::Range<f64>) -> f64 {
        let sum = |series: &[f64]| {
            series.iter().take(window.end.ceil() as usize).skip(window.start as usize).sum::<f64>()
        };
        sum(&self.stolen_cores_by_second) / sum(&self.busy_cores_by_second).max(f64::MIN_POSITIVE)
    }

    pub fn loopback(&self) -> Option<&InterfaceLoad> {
        self.interfaces.iter().find(|it| it.name == "lo")
    }
}

impl MachineWatch {
    /// `at` is in seconds from time 0.
    pub fn sample(&mut self, at: f64) {
        if self.samples.last().is_none_or(|(last, _)| *last < at.floor()) {
            let [stat, devices, snmp] = ["stat", "net/dev", "net/snmp"]
                .map(|file| std::fs::read_to_string(format!("/proc/{file}")).unwrap_or_default());
            let mut counters = counters(&stat, &devices, &snmp);
            counters.insert("probe".into(), probe_micros());
            self.samples.push((at, counters));
        }
    }

    pub fn load(&self, name: &str, kind: String, plan: &Plan) -> MachineLoad {
        let (warmup, duration) = (plan.workload.warmup, plan.workload.duration);
        let mean = |counter: &str| self.rate(counter, warmup, duration);
        let by_second = |counter: &str| {
            let rates =
                (0..duration.ceil() as u32).map(|at| self.rate(counter, at.into(), f64::from(at) + 2.0));
            rates.map(|rate| (rate * 100.0).round() / 100.0).collect()
        };
        let last = self.samples.last().map(|(_, counters)| counters.clone()).unwrap_or_default();
        let interfaces =
            last.keys().filter_map(|counter| counter.strip_suffix(" packets_sent")).map(|name| {
                let mean = |what| mean(&format!("{name} {what}")).round();
                InterfaceLoad {
                    name: name.to_owned(),
                    packets_sent: mean("packets_sent"),
                    packets_received: mean("packets_received"),
                    packets_dropped: mean("dropped_in") + mean("dropped_out"),
                    bytes_sent: mean("bytes_sent"),
                    bytes_received: mean("bytes_received"),
                }
            });
        let mut load = MachineLoad {
            name: name.to_owned(),
            kind,
            cores: last.get("cores").map_or(0, |cores| *cores as usize),
            busy_cores: mean("busy"),
            stolen_cores: mean("stolen"),
            retransmits_per_second: mean("retransmits"),
            interfaces: interfaces.filter(|it| it.packets_sent + it.packets_received > 0.0).collect(),
            busy_cores_by_second: by_second("busy"),
            stolen_cores_by_second: by_second("stolen"),
            probe_micros_by_second: (0..duration.ceil() as u32).map(|at| self.probe_at(at.into())).collect(),
            ..MachineLoad::default()
        };
        let network = load.network().map(|network| by_second(&format!("{} packets_sent", network.name)));
        load.packets_sent_by_second = network.unwrap_or_default();
        load
    }

    fn probe_at(&self, time: f64) -> f64 {
        self.samples.iter().find(|(at, _)| *at >= time).map_or(0.0, |(_, counters)| counters["probe"].round())
    }

    fn rate(&self, counter: &str, from: f64, until: f64) -> f64 {
        let index = |time| self.samples.partition_point(|(at, _)| *at < time);
        let value = |counters: &Counters| counters.get(counter).copied().unwrap_or(0.0);
        match &self.samples[index(from)..index(until).max(index(from))] {
            [(start, first), .., (end, last)] => (value(last) - value(first)) / (end - start),
            _ => 0.0,
        }
    }
}

/// The time to sort the same numbers, once they are in the cache.
fn probe_micros() -> f64 {
    let clock = || {
        nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(0.0, |it| Duration::from(it).as_secs_f64())
    };
    let mut numbers =
        Vec::from_iter((0..30_000_u64).map(|it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23)));
    let began = clock();
    std::hint::black_box(&mut numbers).sort_unstable();
    (clock() - began) * 1e6
}

/// From the text of `/proc/stat`, `/proc/net/dev` and `/proc/net/snmp`. Processor time is in seconds.
fn counters(stat: &str, devices: &str, snmp: &str) -> Counters {
    // On every Linux these files count in hundredths of a second.
    const TICKS_A_SECOND: f64 = 100.0;
    let numbers =
        |text: &str| text.split_whitespace().filter_map(|word| word.parse().ok()).collect::<Vec<f64>>();
    let mut counters = Counters::new();
    if let [user, nice, system, _, _, irq, softirq, steal, ..] =
        numbers(stat.lines().next().unwrap_or_default())[..]
    {
        counters.insert("busy".into(), (user + nice + system + irq + softirq) / TICKS_A_SECOND);
        counters.insert("stolen".into(), steal / TICKS_A_SECOND);
        counters.insert(
            "cores".into(),
            stat.lines().skip(1).filter(|line| line.starts_with("cpu")).count() as f64,
        );
    }
    let columns =
        ["bytes_received", "packets_received", "dropped_in", "bytes_sent", "packets_sent", "dropped_out"];
    for (name, values) in devices.lines().filter_map(|line| line.split_once(':')) {
        let values = numbers(values);
        for (what, column) in columns.iter().zip([0, 1, 3, 8, 9, 11]) {
            counters.extend(values.get(column).map(|value| (format!("{} {what}", name.trim()), *value)));
        }
    }
    let mut tcp = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let pairs = tcp.next().zip(tcp.next()).into_iter().flat_map(|(names, values)| names.zip(values));
    let retransmits =
        pairs.filter(|(name, _)| *name == "RetransSegs").filter_map(|(_, value)| value.parse().ok());
    counters.extend(retransmits.map(|value: f64| ("retransmits".to_owned(), value)));
    counters
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernels_columns_are_read_by_their_meaning() {
        let stat = "cpu  100 10 20 9999 888 30 40 50 0 0\ncpu0 1\ncpu1 1\nintr 5";
        let devices = "Inter-| Receive\n  eth0: 1000 10 0 1 0 0 0 0 2000 20 0 2 0 0 0 0";
        let counters = counters(stat, devices, "Tcp: MaxConn OutSegs RetransSegs\nTcp: -1 70 7");
        let names =
            ["busy", "stolen", "cores", "eth0 packets_received", "eth0 bytes_sent", "eth0 dropped_out"];
        assert_eq!(names.map(|name| counters[name]), [2.0, 0.5, 2.0, 10.0, 2000.0, 2.0]);
        assert_eq!(counters["retransmits"], 7.0);
    }
}
