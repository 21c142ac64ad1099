//! An ending for some of the runs whose game has hooks. Once all is at rest, every other client leaves. When leases
//! have had time to run out, just those who stayed must be online, and each player's hooks must have alternated.

use crate::faults::Mishap;
use crate::game::Edition;
use crate::sim::{NEVER, Phase, Sim, trace};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::Key;
use zonedb_model::log::Cause;

/// By then one who stayed would have been seen off, if its lease were with a gateway that has gone.
const PARTING_MIN: Duration = Duration::from_secs(25);
/// A connection that a fault left half open must first be found idle.
const PARTING_LIMIT: Duration = Duration::from_secs(50);

impl Sim {
    /// Returns whether the run has this ending still to come.
    pub fn begin_parting(&mut self) -> bool {
        if self.scenario.edition != Edition::Extended || self.has_parted || !self.dice.chance(0.25) {
            return false;
        }
        trace!(self, "every other client leaves");
        (self.phase, self.has_parted) = (Phase::Parting { since: self.now }, true);
        (0..self.clients.len()).step_by(2).for_each(|index| self.befall(index, Mishap::Away, NEVER));
        true
    }

    pub fn await_parting(&mut self, waited: Duration) {
        if waited < PARTING_MIN || !(waited.as_millis() / 100).is_multiple_of(50) {
            return;
        }
        match self.check_hooks() {
            Ok(()) => {
                self.clients.iter_mut().for_each(|client| client.away_until = self.now);
                self.phase = Phase::Healed { since: self.now };
            }
            Err(why) if waited >= PARTING_LIMIT => self.fail(why),
            Err(why) => trace!(self, "not parted: {why}"),
        }
    }

    fn check_hooks(&self) -> Result<(), String> {
        let mut hooks = BTreeMap::<Key, Vec<_>>::new();
        for batch in self.auditor.logs.iter().flat_map(|log| &log.batches) {
            for (txn, story) in batch.txns().flatten().zip(batch.stories().flatten()) {
                if let Cause::Connect(row) | Cause::Disconnect(row) = story.cause {
                    hooks.entry(row.key()).or_default().push((txn.stamp, story.cause == Cause::Connect(row)));
                }
            }
        }
        for client in &self.clients {
            let (caller, mut hooks) = (client.caller, hooks.remove(&client.caller).unwrap_or_default());
            hooks.sort_unstable();
            if hooks.iter().enumerate().any(|(nth, (_, connects))| *connects != nth.is_multiple_of(2)) {
                return Err(format!("player {caller}'s hooks do not alternate: {hooks:?}"));
            }
            match (hooks.len().is_multiple_of(2), client.away_until == NEVER) {
                (true, false) => return Err(format!("player {caller} is connected, and not online")),
                (false, true) => return Err(format!("player {caller} has left, and is still online")),
                _ => {}
            }
        }
        Ok(())
    }
}
