//! An ending for some of the runs whose game has hooks. Once all is at rest, every other client leaves. When leases
//! have had time to run out, just those who stayed must be online, and each player's hooks must have alternated.

use crate::faults::Mishap;
use crate::game::Edition;
use crate::sim::{NEVER, Phase, Sim, trace};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::Key;
use zonedb_model::log::Cause;

/// A lease's ten seconds, the eleven for which a new writer spares it, and a look or two.
const SEEN_OFF_WITHIN: Duration = Duration::from_secs(25);
/// A connection that a fault left half open is closed only after a minute's silence, and its lease ends after that.
const HALF_OPEN_WITHIN: Duration = Duration::from_secs(75);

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
        // Every five seconds, since it reads all the logs.
        if waited < SEEN_OFF_WITHIN || !(waited.as_millis() / 100).is_multiple_of(50) {
            return;
        }
        match self.all_are_seen_off(waited) {
            Ok(false) => {}
            Ok(true) => {
                self.clients.iter_mut().for_each(|client| client.away_until = self.now);
                self.phase = Phase::Healed { since: self.now };
            }
            Err(why) => self.fail(why),
        }
    }

    fn all_are_seen_off(&self, waited: Duration) -> Result<bool, String> {
        let mut hooks = BTreeMap::<Key, Vec<_>>::new();
        for batch in self.auditor.logs.iter().flat_map(|log| &log.batches) {
            for (txn, story) in batch.txns().flatten().zip(batch.stories().flatten()) {
                if let Cause::Connect(row) | Cause::Disconnect(row) = story.cause {
                    hooks.entry(row.key()).or_default().push((txn.stamp, story.cause == Cause::Connect(row)));
                }
            }
        }
        let mut all = true;
        for (index, client) in self.clients.iter().enumerate() {
            let was_severed = self.connections.iter().any(|it| it.client == index && it.severed);
            let (caller, mut hooks) = (client.caller, hooks.remove(&client.caller).unwrap_or_default());
            hooks.sort_unstable();
            if hooks.iter().enumerate().any(|(nth, (_, connects))| *connects != nth.is_multiple_of(2)) {
                return Err(format!("player {caller}'s hooks do not alternate: {hooks:?}"));
            }
            match (hooks.len().is_multiple_of(2), client.away_until == NEVER) {
                (true, false) => return Err(format!("player {caller} is connected, and not online")),
                (false, true) if was_severed && waited < HALF_OPEN_WITHIN => all = false,
                (false, true) => return Err(format!("player {caller} has left, and is still online")),
                _ => {}
            }
        }
        Ok(all)
    }
}
