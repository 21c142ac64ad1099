//! Checks that the functions of `ticking.ts` have all run to their ends, which the checker cannot tell from a log.

use crate::game::Edition;
use crate::sim::{EPOCH, Sim};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::log::{Cause, Story};
use zonedb_model::{Frontier, Moment, RowId, ShardId, Timestamp};

/// How many runs of each function change something, for each zone that the world has.
const RUNS_A_ZONE: [(&str, usize); 7] = [
    ("populate", 1),
    ("beat", 90),
    ("chime", 5),
    ("prowl", 2 * 70),
    ("feed", 2 * 45),
    ("water", 2 * 45),
    ("howl", 2 * 18),
];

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
    /// By tick and row.
    runs_of_rows: BTreeMap<(String, RowId), Vec<Run>>,
}

struct Run {
    zone: ShardId,
    committed: Moment,
    /// By its writer's clock.
    time: Timestamp,
}

/// For how long T4 has kept a row from its turns, which is by how far its clock went back as it crossed borders.
/// A tick that is late by its own writer's clock adds nothing, and no crossing adds more than the clocks' `spread`.
fn time_without_turns(runs: &[Run], since: Moment, spread: Duration) -> Duration {
    let pairs = runs.iter().zip(runs.iter().skip(1));
    pairs
        .filter(|(last, next)| since <= last.committed && last.zone != next.zone && last.time < next.time)
        .map(|(last, next)| {
            let by_the_clocks = Duration::from_micros(next.time.0 - last.time.0);
            (next.committed - last.committed).saturating_sub(by_the_clocks).min(spread)
        })
        .sum()
}

/// By how much the ticks' fixed numbers of runs may end later, because clocks have stayed wrong after the faults.
pub fn delay_by_clocks(sim: &Sim, since: Moment) -> Duration {
    if !matches!(sim.scenario.edition, Edition::Ticking | Edition::Migrating) {
        return Duration::ZERO;
    }
    let skews = || sim.nodes.iter().map(|node| node.process.skew_micros);
    let spread = Duration::from_micros(skews().max().zip(skews().min()).map_or(0, |(a, b)| a.abs_diff(b)));
    let rows = sim.auditor.ticks.runs_of_rows.values();
    rows.map(|runs| time_without_turns(runs, since, spread)).max().unwrap_or_default()
}

impl TickTally {
    pub fn record(&mut self, committed: Moment, shard: ShardId, story: &Story) {
        if let Cause::Tick(run) = &story.cause {
            let runs = self.runs_of_rows.entry((run.name.clone(), run.row)).or_default();
            runs.push(Run { zone: shard, committed, time: story.time });
        }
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
            return Err(
                "a run of `feed` or `water` has not stood for the time since its row's last run (T4)".into(),
            );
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::millis;

    #[test]
    fn only_a_crossing_to_a_zone_whose_clock_is_behind_excuses_a_ticks_delay() {
        // Each run has a zone, the true time, and its writer's time.
        let excused = |runs: &[(u16, u64, u64)], since: u64, spread| {
            let run = |&(zone, committed, time): &(u16, u64, u64)| Run {
                zone: ShardId(zone),
                committed: Moment(committed * 1000),
                time: Timestamp(time * 1000),
            };
            let runs = Vec::from_iter(runs.iter().map(run));
            time_without_turns(&runs, Moment(since * 1000), millis(spread)).as_millis()
        };
        let to_and_fro = [(0, 0, 2000), (1, 2100, 2100), (0, 2200, 4200), (1, 4300, 4300)];
        assert_eq!(excused(&to_and_fro, 0, 2000), 4000);
        assert_eq!(excused(&to_and_fro, 1, 2000), 2000, "the first wait began during the faults");
        assert_eq!(excused(&to_and_fro, 0, 0), 0, "the clocks agree, so the commits were slow");
        assert_eq!(excused(&[(0, 0, 2000), (1, 9000, 9000)], 0, 3000), 2000, "the rest is the tick's fault");
        assert_eq!(excused(&[(0, 0, 0), (1, 9000, 11_000)], 0, 2000), 0, "that zone is ahead");
        assert_eq!(excused(&[(0, 0, 0), (0, 9000, 100)], 0, 2000), 0, "it has not crossed");
    }
}
