//! Checks, under any faults, that `onDisconnect` runs only for a player who has really been away.
//!
//! An edge sends each connection something twice a second. So a player has been away if no edge has sent it
//! anything for the length of a lease.

use crate::dice::millis;
use crate::game::Edition;
use crate::sim::{EPOCH, Sim};
use std::time::Duration;
use zonedb_format::log::Cause;
use zonedb_model::{FastMap, FastSet, Key, LEASE, Moment};
use zonedb_protocol::ServerMessage;

/// The most that clocks may be wrong by in a run whose transactions' own times are believed.
const CLOCK_ERROR_MAX: Duration = millis(300);
/// A lease may be measured from one wrong clock to another.
const SHORTEST_ABSENCE: Duration = LEASE.saturating_sub(CLOCK_ERROR_MAX).saturating_sub(CLOCK_ERROR_MAX);

/// When each player had a connection, judged by what edges sent to it.
#[derive(Default)]
pub struct Absences {
    last_served: FastMap<Key, Moment>,
    /// The connections that have been sent a `Welcome`.
    welcomed: FastSet<usize>,
    /// The start and the end of each of a player's absences that is over.
    past: FastMap<Key, Vec<(Moment, Moment)>>,
}

impl Absences {
    /// Call it when an edge reads a `Hello`. A player who leaves before its first `Welcome` has been away since then.
    pub fn observe_hello(&mut self, now: Moment, player: Key) {
        self.last_served.entry(player).or_insert(now);
    }

    /// Call it for every `Welcome`, before `observe`.
    pub fn observe_welcome(&mut self, connection: usize) {
        self.welcomed.insert(connection);
    }

    pub fn is_welcomed(&self, connection: usize) -> bool {
        self.welcomed.contains(&connection)
    }

    /// Call it for every message that an edge sends on a client's current connection.
    pub fn observe(&mut self, now: Moment, connection: usize, player: Key, message: &ServerMessage) {
        // A connection that is closed without a `Welcome` gets refusals, but its player has not come back.
        if self.welcomed.contains(&connection)
            && !matches!(message, ServerMessage::Goodbye(_) | ServerMessage::Redirect { .. })
        {
            let last = self.last_served.entry(player).or_insert(now);
            if now - *last >= SHORTEST_ABSENCE {
                self.past.entry(player).or_default().push((*last, now));
            }
            *last = now.max(*last);
        }
    }

    /// Whether some absence had lasted long enough by `until`, and did not end before `from`.
    fn has_one(&self, player: Key, from: Moment, until: Moment) -> bool {
        let Some(last) = self.last_served.get(&player) else { return true };
        let past = self.past.get(&player).into_iter().flatten().filter(|(_, end)| *end >= from);
        past.map(|(start, _)| start).chain([last]).any(|start| until - *start >= SHORTEST_ABSENCE)
    }
}

impl Sim {
    /// Each `onDisconnect` needs an absence that was not yet over when it ran.
    ///
    /// A publish that changes the hooks' table also ends leases, so only the games with fixed hooks are checked.
    pub fn check_absences(&self) -> Result<(), String> {
        if !matches!(self.scenario.edition, Edition::Extended | Edition::Guarded) {
            return Ok(());
        }
        for (ran, player) in self.disconnects() {
            let from = match self.scenario.clock_error <= CLOCK_ERROR_MAX {
                true => ran,
                false => Duration::ZERO,
            };
            let from = Moment(0) + from.saturating_sub(CLOCK_ERROR_MAX);
            if !self.absences.has_one(player, from, Moment(0) + ran + CLOCK_ERROR_MAX) {
                let at = ran.as_millis();
                return Err(format!(
                    "player {player} was taken offline at {at} ms, and had not been away (C10)"
                ));
            }
        }
        Ok(())
    }

    /// When each `onDisconnect` ran, in order. Under wrong clocks it is when it committed, which may be much later.
    fn disconnects(&self) -> Vec<(Duration, Key)> {
        let mut all = Vec::new();
        for (batch, (_, committed)) in
            self.auditor.logs.iter().flat_map(|log| log.batches.iter().zip(&log.commit_times))
        {
            for story in batch.stories().flatten() {
                let Cause::Disconnect(row) = story.cause else { continue };
                let is_believed = self.scenario.clock_error <= CLOCK_ERROR_MAX;
                all.push((if is_believed { story.time - EPOCH } else { *committed - Moment(0) }, row.key()));
            }
        }
        all.sort_unstable();
        all
    }
}
