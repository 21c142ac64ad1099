//! Checks that the functions of `ticking.ts` have all run to their ends, which the checker cannot tell from a log.

use crate::game::Edition;
use crate::sim::{EPOCH, Sim};
use std::collections::BTreeMap;
use zonedb_format::log::{Cause, Story};
use zonedb_model::{Frontier, RowId, ShardId, Timestamp};

/// How many runs of each function change something, for each zone that the world has.
const RUNS_A_ZONE: [(&str, usize); 6] =
    [("populate", 1), ("beat", 90), ("chime", 5), ("prowl", 2 * 70), ("feed", 2 * 45), ("howl", 2 * 18)];

/// What the logs have shown of the game's ticks so far.
#[derive(Default)]
pub struct TickTally {
    runs: BTreeMap<String, usize>,
    /// The neighbours that each zone read when the number of towers that it sees last changed.
    in_sight: BTreeMap<ShardId, Frontier>,
    /// The zone that has run each tick for each row in each period.
    turns: BTreeMap<(String, RowId, Timestamp), ShardId>,
    run_twice: Option<String>,
    /// When each zone's start hook set its timers, by its writer's clock.
    starts: Vec<Timestamp>,
}

impl TickTally {
    pub fn record(&mut self, shard: ShardId, story: &Story) {
        if let Cause::Tick(run) = &story.cause
            && let Some(other) =
                self.turns.insert((run.name.clone(), run.row, run.interval.period_at(story.time)), shard)
            && other != shard
        {
            self.run_twice = Some(format!("zones {other} and {shard} both made {run:?} (T1)"));
        }
        self.starts.extend(matches!(story.cause, Cause::ZoneStart { .. }).then_some(story.time));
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
        tally.run_twice.clone().map_or(Ok(()), Err)?;
        if tally.runs.contains_key("misfed") && !self.scenario.has_wrong_clocks() {
            return Err("a run of `feed` has not stood for the time since its row's last run (T4)".into());
        }
        for (name, each) in RUNS_A_ZONE {
            // A timer that was set by a clock that was far ahead is not due yet, and must not fire early.
            let is_ahead = |time: &&Timestamp| {
                name == "howl" && self.scenario.has_wrong_clocks() && time.0 > EPOCH.0 + self.now.0
            };
            let zones = grid.zone_count().saturating_sub(tally.starts.iter().filter(is_ahead).count());
            let (runs, wanted) = (tally.runs.get(name).copied().unwrap_or(0), each * zones);
            if runs < wanted {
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
