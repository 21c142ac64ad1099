//! Checks that the functions of `ticking.ts` have all run to their ends, which the checker cannot tell from a log.

use crate::game::Edition;
use crate::sim::Sim;
use std::collections::BTreeMap;
use zonedb_model::log::{Cause, Story};
use zonedb_model::{Frontier, ShardId};

/// How many runs of each function change something, for each zone that the world has.
const RUNS_A_ZONE: [(&str, usize); 5] =
    [("populate", 1), ("beat", 90), ("chime", 5), ("prowl", 2 * 70), ("howl", 2 * 18)];

/// What the logs have shown of the game's ticks so far.
#[derive(Default)]
pub struct TickTally {
    runs: BTreeMap<String, usize>,
    /// The neighbours that each zone read when the number of towers that it sees last changed.
    in_sight: BTreeMap<ShardId, Frontier>,
}

impl TickTally {
    pub fn record(&mut self, shard: ShardId, story: &Story) {
        let name = match &story.cause {
            Cause::Tick(run) => &run.name,
            Cause::ZoneStart { name } | Cause::Timer { handler: name, .. } => name,
            _ => return,
        };
        *self.runs.entry(name.clone()).or_default() += 1;
        if name == "lookOut" {
            self.in_sight.insert(shard, story.reads.clone());
        }
    }
}

impl Sim {
    /// Fails until every tick has done all its work, and every zone sees the zones beside it.
    pub fn ticks_have_finished(&self) -> Result<(), String> {
        if self.scenario.edition != Edition::Ticking {
            return Ok(());
        }
        let (grid, tally) = (self.scenario.grid, &self.auditor.ticks);
        for (name, each) in RUNS_A_ZONE {
            let (runs, wanted) = (tally.runs.get(name).copied().unwrap_or(0), each * grid.zone_count());
            // A timer that was set by a clock that was hours ahead is not due for hours.
            if runs < wanted && !(name == "howl" && self.scenario.has_wrong_clocks()) {
                return Err(format!("`{name}` has stopped after {runs} of its {wanted} runs (T1, T2)"));
            }
        }
        for (shard, other) in grid.shards().flat_map(|shard| grid.shards().map(move |other| (shard, other))) {
            let ((x, y), (other_x, other_y)) = (grid.zone(shard), grid.zone(other));
            let is_seen = tally.in_sight.get(&shard).is_some_and(|reads| reads.contains(other));
            if x.abs_diff(other_x) + y.abs_diff(other_y) == 1 && !is_seen {
                return Err(format!("zone {shard} does not see zone {other} (T3)"));
            }
        }
        Ok(())
    }
}
