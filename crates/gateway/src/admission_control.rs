//! How many calls a gateway takes, once its clients' frames are late.
//!
//! Nodes can commit far more than gateways can show, so they do not hold a flood back. While rounds are late, calls
//! are therefore rationed to a little more than is usual for this many clients. A round that is late for another reason,
//! such as a wave of resumes, costs no call that way. Only when rounds are very late is every call refused.

use std::time::Duration;
use zonedb_model::planted::Bug;
use zonedb_model::{Moment, rare};

/// The usual rate is an average over about this long.
const USUAL_OVER: Duration = Duration::from_secs(10);
/// A ration is this many times the usual rate. A second's worth may be saved.
const RATION_TIMES_USUAL: f64 = 1.5;
/// The usual rate counts for at most this many times the usual number of clients.
const CLIENTS_TIMES_USUAL_MAX: f64 = 4.0;
/// A ration grows by this part a second while rounds are on time, and ends when nothing has been refused for so long.
const RATION_GROWTH: f64 = 0.5;
const RATION_OUTLASTS: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub enum Rounds {
    OnTime,
    Late,
    VeryLate,
}

#[derive(Default)]
pub struct AdmissionControl {
    /// No ration is smaller than this.
    least_a_second: f64,
    looked: Moment,
    /// Since then.
    taken: u32,
    usual_a_second: f64,
    usual_clients: f64,
    /// How long that rests on. A gateway that has only begun to get calls must not take a lull for the usual.
    known_seconds: f64,
    ration: Option<Ration>,
    is_shut: bool,
}

struct Ration {
    a_second: f64,
    left: f64,
    last_needed: Moment,
}

impl AdmissionControl {
    pub fn new(least_calls_a_second: u32) -> Self {
        Self { least_a_second: least_calls_a_second.into(), ..Self::default() }
    }

    /// Whether one more call may come in. While calls are rationed, `admits` decides that from the fraction of the
    /// ration that is left.
    pub fn take(&mut self, now: Moment, admits: impl FnOnce(f64) -> bool) -> bool {
        if let Some(ration) = &mut self.ration {
            if self.is_shut || ration.left < 1.0 || !admits(ration.left / ration.a_second) {
                match self.is_shut {
                    true => rare!("gateway: a call was refused because frames were very late"),
                    false => rare!("gateway: a call was refused because it exceeded the ration"),
                }
                ration.last_needed = now;
                return false;
            }
            ration.left -= 1.0;
        }
        self.taken += 1;
        true
    }

    /// Whether it has lately had to refuse a call.
    pub fn is_flooded(&self, now: Moment) -> bool {
        self.ration.as_ref().is_some_and(|ration| now - ration.last_needed <= RATION_OUTLASTS)
    }

    fn note_usual(&mut self, taken: f64, clients: f64, seconds: f64) {
        if taken > 0.0 && seconds > 0.0 {
            self.known_seconds = (self.known_seconds + seconds).min(USUAL_OVER.as_secs_f64());
            self.usual_a_second += (taken - self.usual_a_second * seconds) / self.known_seconds;
            self.usual_clients += (clients - self.usual_clients) * seconds / self.known_seconds;
        }
    }

    /// Call every few tens of milliseconds.
    pub fn look(&mut self, now: Moment, rounds: Rounds, clients: usize) {
        let seconds = (now - std::mem::replace(&mut self.looked, now)).min(USUAL_OVER).as_secs_f64();
        let taken = f64::from(std::mem::take(&mut self.taken));
        if !self.is_flooded(now) {
            self.note_usual(taken, clients as f64, seconds);
        }
        self.is_shut = rounds == Rounds::VeryLate || self.is_shut && Bug::AdmissionStaysClosed.is_planted();
        if rounds == Rounds::OnTime {
            self.ration.take_if(|ration| now - ration.last_needed > RATION_OUTLASTS);
            self.ration.iter_mut().for_each(|ration| ration.a_second *= 1.0 + RATION_GROWTH * seconds);
        } else {
            let crowd = (clients as f64 / self.usual_clients.max(1.0)).clamp(1.0, CLIENTS_TIMES_USUAL_MAX);
            let a_second = (self.usual_a_second * crowd * RATION_TIMES_USUAL).max(self.least_a_second);
            self.ration.get_or_insert(Ration { a_second, left: a_second, last_needed: Moment(0) }).a_second =
                a_second;
        }
        if let Some(ration) = &mut self.ration {
            ration.left = (ration.left + ration.a_second * seconds).min(ration.a_second);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share that was taken.
    fn offer(
        admission_control: &mut AdmissionControl,
        a_second: usize,
        seconds: usize,
        rounds: Rounds,
    ) -> f64 {
        offer_from(1000, admission_control, a_second, seconds, rounds)
    }

    fn offer_from(
        clients: usize,
        admission_control: &mut AdmissionControl,
        a_second: usize,
        seconds: usize,
        rounds: Rounds,
    ) -> f64 {
        let mut taken = 0;
        for _ in 0..seconds * 20 {
            let now = admission_control.looked + Duration::from_millis(50);
            admission_control.look(now, rounds, clients);
            taken += (0..a_second / 20).filter(|_| admission_control.take(now, |_| true)).count();
        }
        taken as f64 / (a_second * seconds) as f64
    }

    #[test]
    fn late_rounds_cost_a_flood_its_calls_and_the_usual_load_none() {
        let mut admission_control = AdmissionControl::new(5000);
        assert_eq!(offer(&mut admission_control, 8000, 30, Rounds::OnTime), 1.0);
        assert_eq!(offer(&mut admission_control, 8000, 5, Rounds::Late), 1.0);
        assert!((0.1..0.25).contains(&offer(&mut admission_control, 80_000, 10, Rounds::Late)));
        assert_eq!(offer(&mut admission_control, 8000, 1, Rounds::VeryLate), 0.0);
        assert_eq!(offer(&mut admission_control, 8000, 1, Rounds::Late), 1.0);
    }

    #[test]
    fn the_clients_of_a_failed_gateway_bring_their_share_of_calls_with_them() {
        let mut admission_control = AdmissionControl::new(5000);
        assert_eq!(offer_from(2000, &mut admission_control, 4000, 30, Rounds::OnTime), 1.0);
        assert_eq!(offer_from(6000, &mut admission_control, 12_000, 5, Rounds::Late), 1.0);
    }

    #[test]
    fn a_gateway_that_is_late_from_its_first_call_learns_what_is_usual() {
        let mut admission_control = AdmissionControl::new(5000);
        offer(&mut admission_control, 0, 20, Rounds::OnTime);
        assert_eq!(offer(&mut admission_control, 10_000, 10, Rounds::Late), 1.0);
    }

    #[test]
    fn a_ration_gives_way_to_a_new_load_that_can_be_carried() {
        let mut admission_control = AdmissionControl::new(5000);
        assert_eq!(offer(&mut admission_control, 100, 20, Rounds::OnTime), 1.0);
        assert!(offer(&mut admission_control, 20_000, 2, Rounds::Late) < 0.5);
        offer(&mut admission_control, 20_000, 5, Rounds::OnTime);
        assert_eq!(offer(&mut admission_control, 80_000, 1, Rounds::OnTime), 1.0);
    }
}
