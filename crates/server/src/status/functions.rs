//! The table of the game's functions that `zonedb top` and the console show.

use super::{LISTED_MAX, cells, table};
use crate::printing::one_line;
use serde::Serialize;
use std::time::Duration;
use zonedb_model::{NodeId, ShardId};
use zonedb_operator::{FunctionSums, Functions};

const LEGEND: &str = "Rates are of the last 5 to 10 s, and the longest run is of the last minute or two. The rest is since \
    the last publish. CPU is in percent of one core.";

/// What puts a function first.
#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum SortBy {
    /// Its recent processor time.
    #[default]
    Cpu,
    /// Its recent runs.
    Runs,
    /// Its longest run.
    Longest,
    /// Its recent failures, and then all its failures.
    Failures,
}

#[derive(Serialize)]
pub struct Top {
    game_version: u64,
    functions: Vec<Function>,
    silent_nodes: Vec<NodeId>,
    /// The shards whose writers have not answered.
    uncounted_shards: Vec<ShardId>,
    /// The same two in words, unless the figures are whole.
    warning: Option<String>,
}

/// The fields mean what those of [`FunctionSums`] do.
#[derive(Serialize)]
struct Function {
    name: String,
    runs_a_second: f64,
    cores: f64,
    failures_a_second: f64,
    runs: u64,
    mean_ms: f64,
    longest_ms: Option<f64>,
    longest_shard: Option<ShardId>,
    rejected: u64,
    failed: u64,
    throttled_shards: u32,
    last_error: Option<LastError>,
}

#[derive(Serialize)]
struct LastError {
    text: String,
    shard: ShardId,
    seconds_ago: u64,
}

impl Function {
    fn of(sums: FunctionSums) -> Self {
        let ms = |time: Duration| time.as_secs_f64() * 1000.0;
        Self {
            name: sums.name,
            runs_a_second: sums.runs_a_second,
            cores: sums.cores,
            failures_a_second: sums.failures_a_second,
            runs: sums.runs,
            mean_ms: ms(sums.time) / sums.runs.max(1) as f64,
            longest_ms: sums.longest.map(|(time, _)| ms(time)),
            longest_shard: sums.longest.map(|(_, shard)| shard),
            rejected: sums.rejected,
            failed: sums.failed,
            throttled_shards: sums.throttled_shards,
            last_error: (sums.last_error).map(|it| LastError {
                text: it.text,
                shard: it.shard,
                seconds_ago: it.age.as_secs(),
            }),
        }
    }

    fn rank(&self, by: SortBy) -> [f64; 2] {
        match by {
            SortBy::Cpu => [self.cores, self.mean_ms * self.runs as f64],
            SortBy::Runs => [self.runs_a_second, self.runs as f64],
            SortBy::Longest => [self.longest_ms.unwrap_or_default(), self.mean_ms],
            SortBy::Failures => [self.failures_a_second, self.failed as f64],
        }
    }
}

impl Top {
    pub fn of(sums: Functions, by: SortBy) -> Self {
        let warning = warning(&sums);
        let Functions { map, functions, silent_nodes, uncounted_shards } = sums;
        let mut functions = Vec::from_iter(functions.into_iter().map(Function::of));
        functions.sort_by(|a, b| b.rank(by).partial_cmp(&a.rank(by)).expect("no figure is divided by zero"));
        Self { game_version: map.game_version, functions, silent_nodes, uncounted_shards, warning }
    }

    pub fn text(&self) -> String {
        let row = |it: &Function| {
            cells(&[
                &one_line(&it.name),
                &format!("{:.1}", it.runs_a_second),
                &format!("{:.1}%", it.cores * 100.0),
                &format!("{:.3}", it.mean_ms),
                &super::or_dash(it.longest_ms.map(|ms| format!("{ms:.3}"))),
                &super::or_dash(it.longest_shard),
                &it.runs,
                &it.rejected,
                &it.failed,
                &it.throttled_shards,
            ])
        };
        let error = |function: &Function| {
            let LastError { text, shard, seconds_ago } = function.last_error.as_ref()?;
            let line = format!("{}, {seconds_ago} s ago in shard {shard}: {text}", function.name);
            Some(format!("\n  {}", one_line(&line)))
        };
        let mut parts = if self.functions.is_empty() {
            vec!["No function has run since the last publish.".to_owned()]
        } else {
            let header = "function runs/s cpu mean-ms longest-ms in-shard runs rejected failed throttled";
            vec![table(header, self.functions.iter().map(row)), LEGEND.into()]
        };
        let errors = String::from_iter(self.functions.iter().filter_map(error));
        parts.extend((!errors.is_empty()).then(|| format!("Last errors:{errors}")));
        parts.extend(self.warning.clone());
        parts.join("\n\n")
    }
}

fn warning(Functions { map, silent_nodes, uncounted_shards, .. }: &Functions) -> Option<String> {
    let nodes =
        silent_nodes.iter().map(|node| format!("node {node} at {}", one_line(&map.nodes[node].address)));
    let shards = uncounted_shards.iter().map(|shard| zonedb_operator::shard_name(map, *shard));
    let sentences = [listing("No answer came from", nodes), listing("No writer answered for", shards)];
    let text = String::from_iter(sentences.into_iter().flatten());
    (!text.is_empty()).then(|| format!("INCOMPLETE: {text}`zonedb status` says why."))
}

fn listing(opening: &str, names: impl ExactSizeIterator<Item = String>) -> Option<String> {
    let more = names.len().checked_sub(LISTED_MAX).filter(|more| *more > 0);
    let names = Vec::from_iter(names.take(LISTED_MAX).chain(more.map(|more| format!("and {more} more"))));
    (!names.is_empty()).then(|| format!("{opening} {}. ", names.join(", ")))
}
