//! What `zonedb status` says of its servers' memory.

use super::{LISTED_MAX, cells, or_dash, table};
use serde::Serialize;
use std::cmp::Reverse;
use zonedb_format::memory::Memory;
use zonedb_operator::Status;

/// Each process that has said what it has, those with the least to spare first. While the directory is down, only nodes.
#[derive(Serialize)]
pub struct Memories(Vec<Process>);

#[derive(Serialize)]
struct Process {
    /// `node`, `gateway` or `edge`.
    kind: &'static str,
    /// A node's id, or the URL of a gateway or an edge.
    name: String,
    #[serde(flatten)]
    memory: Memory,
}

impl Memories {
    pub fn of(status: &Status) -> Self {
        let nodes = status.reports.values().map(|it| ("node", it.id.to_string(), it.memory));
        let threads = status.overview.iter().flat_map(|overview| &overview.gateways);
        let gateways = threads
            .filter(|it| it.id.thread_index() == 0)
            .filter_map(|it| Some(("gateway", status.map.gateways.get(&it.id)?.url.clone(), it.memory)));
        let edges = status.overview.iter().flat_map(|overview| &overview.edges);
        let edges = edges.map(|it| ("edge", it.url.escape_debug().to_string(), it.memory));
        Self::of_processes(nodes.chain(gateways).chain(edges))
    }

    fn of_processes(all: impl Iterator<Item = (&'static str, String, Memory)>) -> Self {
        let known = all.filter(|(.., memory)| memory.is_known());
        let mut all = Vec::from_iter(known.map(|(kind, name, memory)| Process { kind, name, memory }));
        let spare = |it: &Process| it.memory.available as f64 / it.memory.limit as f64;
        all.sort_by(|a, b| spare(a).total_cmp(&spare(b)));
        Self(all)
    }

    /// A line for each kind of server, with its largest process.
    pub fn text(&self) -> Option<String> {
        let row = |kind: &str| {
            let all = self.0.iter().filter(|it| it.kind == kind);
            let Process { name, memory, .. } = all.clone().min_by_key(|it| Reverse(it.memory.resident))?;
            let total = all.clone().fold(0, |sum: u64, it| sum.saturating_add(it.memory.resident));
            let least = or_dash(all.clone().map(|it| it.memory.available >> 20).min());
            Some(cells(&[&kind, &all.count(), &(total >> 20), &(memory.resident >> 20), name, &least]))
        };
        let rows = ["node", "gateway", "edge"].into_iter().filter_map(row);
        (!self.0.is_empty())
            .then(|| table("memory servers total-mib largest-mib largest least-available-mib", rows))
    }

    pub fn shortages(&self) -> Option<String> {
        let line = |Process { kind, name, memory }: &Process| {
            let [resident, available, limit] =
                [memory.resident, memory.available, memory.limit].map(|it| it >> 20);
            format!(
                "\n  {kind} {name} has {resident} MiB, and {available} of {limit} MiB are available to it"
            )
        };
        let lines = Vec::from_iter(self.0.iter().filter(|it| it.memory.is_short()).map(line));
        let listed = lines[..lines.len().min(LISTED_MAX)].concat();
        (!lines.is_empty()).then(|| format!("SHORT OF MEMORY: {}.{listed}", lines.len()))
    }
}

#[test]
fn servers_with_under_a_tenth_of_their_memory_left_are_named_and_the_worst_comes_first() {
    let all = [("node", 100, 1000), ("gateway", 99, 1000), ("edge", 0, 0), ("edge", 200, 4000)];
    let memories = Memories::of_processes(all.into_iter().map(|(kind, available, limit)| {
        (kind, "x".into(), Memory { resident: 7 << 20, limit: limit << 20, available: available << 20 })
    }));
    assert_eq!(
        memories.shortages().unwrap(),
        "SHORT OF MEMORY: 2.\n  edge x has 7 MiB, and 200 of 4000 MiB are available to it\
         \n  gateway x has 7 MiB, and 99 of 1000 MiB are available to it"
    );
}
