//! Checks that no reply of `hoarding.ts` has failed, which only a limit or a row that came late could make it do.

use crate::game::Edition;
use crate::sim::Sim;
use zonedb_format::log::{Cause, Fate, Story};

/// With this game, a row takes so many small rows along. It may own a few less, which is more than any player does.
pub const CARRIED_ROWS: usize = 48;
/// How many runs of `fly` change something, for each zone that the world has.
const FLIGHTS_A_ZONE: usize = 40;

/// What the logs have shown of the dragons so far.
#[derive(Default)]
pub struct HoardTally {
    flights: usize,
    failure: Option<String>,
}

impl HoardTally {
    pub fn record(&mut self, story: &Story) {
        match &story.cause {
            Cause::Tick(run) if run.name == "fly" => self.flights += 1,
            Cause::Message { row_message, fate: Fate::Dead { reason } }
                if row_message.handler == "plunder" =>
            {
                self.failure = Some(format!("a reply failed: {reason} (C11)"))
            }
            _ => {}
        }
    }
}

impl Sim {
    /// Fails if a reply has, and until every dragon has made all its flights.
    pub fn hoards_are_whole(&self) -> Result<(), String> {
        let HoardTally { flights, failure } = &self.auditor.hoards;
        let wanted = FLIGHTS_A_ZONE * self.scenario.grid.zone_count();
        if self.scenario.edition == Edition::Hoarding && *flights < wanted {
            return Err(format!("`fly` has stopped after {flights} of its {wanted} runs (T1, L1)"));
        }
        failure.clone().map_or(Ok(()), Err)
    }
}
