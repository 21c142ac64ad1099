//! How old is old enough to forget, by a wall clock that may jump.
//!
//! A writer's clock is confirmed, but an operator may have accepted a wrong one. A clock that was hours ahead for a moment
//! must not make a writer forget calls that were born just now, or by that same wrong clock: their rows would then answer
//! `Unknown` until the true time caught up. So the births of calls have to agree that time has passed.
//!
//! The count is noted in the shard's state, and each writer goes on from the last one's. Two writers' clocks are never
//! subtracted, so the time between them does not count.

use crate::limits::{AGE_NOTES_PER_PERIOD, AGE_STEP_MAX};
use crate::state::State;
use std::time::Duration;
use zonedb_format::shard::age::Age;
use zonedb_model::Timestamp;

pub struct AgeCounter {
    pub last_reading: Option<Timestamp>,
    has_begun: bool,
    age: Age,
}

impl AgeCounter {
    pub fn of(state: &State) -> Self {
        let noted = state.system_state.age;
        Self { last_reading: None, has_begun: noted.is_some(), age: noted.unwrap_or_default() }
    }

    #[inline]
    pub fn observe(&mut self, wall: Timestamp, period: Duration) {
        let (last, age) = (self.last_reading.replace(wall).unwrap_or(wall), &mut self.age);
        (age.elapsed, age.lowest) = (age.elapsed + (wall - last).min(AGE_STEP_MAX), age.lowest.min(wall));
        if age.elapsed >= period {
            age.long_ago = age.lowest.min(age.birth_before_period + Duration::from_micros(1));
        }
        if age.elapsed >= period || !std::mem::replace(&mut self.has_begun, true) {
            (age.elapsed, age.lowest, age.birth_before_period) = (Duration::ZERO, wall, age.latest_birth);
        }
    }

    /// A call with this birth has run here, or on a row that has come here.
    #[inline]
    pub fn observe_birth(&mut self, born: Timestamp) {
        self.age.latest_birth = self.age.latest_birth.max(born);
    }

    /// The clock has been past this for at least a whole period.
    pub fn long_ago(&self) -> Timestamp {
        self.age.long_ago.min(self.age.lowest)
    }

    /// What the next writer should go on from, if the state is too far behind. It never lacks a lower reading.
    #[inline]
    pub fn to_note(&self, state: &State, wall: Timestamp, period: Duration) -> Option<Age> {
        let (age, noted) = (&self.age, state.system_state.age.as_ref());
        let is_due = noted.map_or(age.latest_birth > Timestamp(0), |noted| {
            noted.lowest != age.lowest || noted.elapsed.abs_diff(age.elapsed) * AGE_NOTES_PER_PERIOD >= period
        });
        // A birth that a wrong clock has dated far ahead would otherwise vouch for every later writer's clock.
        is_due.then(|| Age { latest_birth: age.latest_birth.min(wall), ..*age })
    }
}
