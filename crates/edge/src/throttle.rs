//! How many logins a thread has room for, judged by whether it keeps up with the players that it has.
//!
//! No estimate of a player's cost would hold for every game and machine. So, as in TCP's congestion control, the rate
//! grows while the thread is prompt and falls when it is late. See `journal/queue-of-logins.md`.

use std::time::Duration;
use zonedb_model::Moment;
use zonedb_model::planted::Bug;

/// Logins a second. A thread can take about this many, so a rate that has grown to it is no limit.
pub const RATE_MAX: f64 = 4000.0;
/// From here a rate takes under three seconds to grow to the maximum.
const RATE_MIN: f64 = 0.1;
/// One spell of lateness takes the rate to what has lately come in, but no lower than this.
const FIRST_RATE_MIN: f64 = 100.0;
/// What the rate is multiplied by when a spell of lateness begins, and at each later sample in it. A thread that a pause
/// has cured was late for the logins' own work, and has room for more.
const FIRST_CUT: f64 = 0.6;
const LATER_CUT: f64 = 0.9;
/// A thread that may be nearly full lets its rate be at most this many times what has lately come in.
const TIMES_RECENT: f64 = 2.0;
/// What a prompt sample multiplies it by, and what one does that follows so many others.
const GROWTH: f64 = 1.1;
const FAST_GROWTH: f64 = 1.25;
const FAST_AFTER_SAMPLES: u32 = 20;
/// The rates of logins and of calls are averages over about this long.
const MEMORY: Duration = Duration::from_millis(500);
/// With fewer calls a second for each client, nobody is playing yet, and a pause in the logins would only waste time,
/// unless the thread is swamped.
const LEAST_CALLS: f64 = 0.01;

/// A rate of logins. It goes by samples and not by time, so that one long pause of the process counts only once.
pub struct Throttle {
    least_clients: usize,
    rate: f64,
    /// The samples since the last late one.
    prompt_samples: u32,
    sampled_at: Moment,
    /// What has lately come in a second.
    logins: f64,
    calls: f64,
    /// Whether a login has come since the last cut. Lateness that no login has caused says nothing against the rate.
    has_new_logins: bool,
}

impl Throttle {
    /// A thread with fewer clients than `least_clients` always has room.
    pub fn new(least_clients: usize) -> Self {
        Self {
            least_clients,
            rate: RATE_MAX,
            prompt_samples: u32::MAX,
            sampled_at: Moment(0),
            logins: 0.0,
            calls: 0.0,
            has_new_logins: false,
        }
    }

    /// Counts a client that the thread has taken.
    pub fn note_login(&mut self) {
        self.logins += 1.0 / MEMORY.as_secs_f64();
        self.has_new_logins = true;
    }

    /// Counts calls of its clients.
    #[inline]
    pub fn note_calls(&mut self, count: u64) {
        self.calls += count as f64 / MEMORY.as_secs_f64();
    }

    /// Call it about every 50 ms, with whether the thread's `clients` are waiting too long for it.
    pub fn sample(&mut self, now: Moment, clients: usize, is_late: bool) {
        self.adjust(now, is_late && self.has_players(clients));
    }

    /// The same for a thread that is far behind. It has work enough even if nobody is playing yet.
    pub fn sample_swamped(&mut self, now: Moment, clients: usize) {
        self.adjust(now, clients >= self.least_clients);
    }

    fn adjust(&mut self, now: Moment, is_late: bool) {
        let is_cut =
            is_late && (std::mem::take(&mut self.has_new_logins) || Bug::DoorGoesByLastRound.is_planted());
        let cut = |by| if is_cut { self.rate * by } else { self.rate };
        let rate = match (is_late, self.prompt_samples) {
            (true, 0) => cut(LATER_CUT),
            (true, _) => cut(FIRST_CUT).min(self.logins.max(FIRST_RATE_MIN)),
            (false, ..FAST_AFTER_SAMPLES) => self.rate * GROWTH,
            (false, _) => self.rate * FAST_GROWTH,
        };
        self.rate = rate.clamp(RATE_MIN, RATE_MAX);
        self.prompt_samples = if is_late { 0 } else { self.prompt_samples.saturating_add(1) };
        let kept = (-(now - std::mem::replace(&mut self.sampled_at, now)).div_duration_f64(MEMORY)).exp();
        (self.logins, self.calls) = (self.logins * kept, self.calls * kept);
    }

    /// Call it after a sample that was not late, if the thread may yet be nearly full. A wave of logins then begins slowly,
    /// and grows for as long as the thread bears it.
    pub fn note_doubt(&mut self, clients: usize) {
        if self.has_players(clients) {
            self.rate = self.rate.min((TIMES_RECENT * self.logins).max(FIRST_RATE_MIN));
        }
    }

    fn has_players(&self, clients: usize) -> bool {
        clients >= self.least_clients && self.calls >= LEAST_CALLS * clients as f64
    }

    /// The logins a second for which there is room, which is none while the thread is late.
    pub fn rate(&self) -> f64 {
        if self.prompt_samples == 0 { 0.0 } else { self.rate }
    }

    /// Whether the thread has been prompt for so long that it sets no limit.
    pub fn is_free(&self) -> bool {
        self.rate() >= RATE_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: Duration = Duration::from_millis(50);

    /// A thread that is late from 300 ms after it has more than 3,000 players. Returns how many it has in the end.
    fn fill(throttle: &mut Throttle, now: &mut Moment, mut players: f64, offered_a_second: f64) -> f64 {
        let mut earlier = std::collections::VecDeque::from([players; 6]);
        for _ in 0..1200 {
            let before = players;
            players += throttle.rate().min(offered_a_second) * SAMPLE.as_secs_f64();
            (before as u32..players as u32).for_each(|_| throttle.note_login());
            earlier.push_back(players);
            *now = *now + SAMPLE;
            throttle.note_calls(100);
            throttle.sample(*now, players as usize, earlier.pop_front().unwrap() > 3000.0);
        }
        players
    }

    #[test]
    fn a_thread_fills_and_goes_on_filling_as_players_leave() {
        let (mut throttle, mut now) = (Throttle::new(100), Moment(0));
        let full = fill(&mut throttle, &mut now, 2000.0, 500.0);
        assert!((3000.0..3200.0).contains(&full), "{full}");
        let refilled = fill(&mut throttle, &mut now, 2900.0, f64::MAX);
        assert!((3000.0..3400.0).contains(&refilled), "{refilled}");
    }

    #[test]
    fn lateness_sets_no_limit_with_few_clients_or_with_clients_who_make_no_calls() {
        for (clients, calls, is_free) in [(99, 100, true), (1000, 0, true), (1000, 100, false)] {
            let mut throttle = Throttle::new(100);
            throttle.note_calls(calls);
            throttle.sample(Moment(0), clients, true);
            assert_eq!(throttle.is_free(), is_free);
        }
    }

    /// Bug brink-6.
    #[test]
    fn spells_of_lateness_without_logins_do_not_wear_the_rate_down() {
        let (mut throttle, mut now) = (Throttle::new(100), Moment(0));
        for is_late in [true, true, true, false].repeat(100) {
            now = now + SAMPLE;
            throttle.note_calls(100);
            throttle.sample(now, 1000, is_late);
        }
        assert!(throttle.rate() >= FIRST_RATE_MIN, "{}", throttle.rate());
    }

    #[test]
    fn the_limit_ends_within_three_seconds_of_the_longest_overload() {
        let (mut throttle, mut now) = (Throttle::new(100), Moment(0));
        for is_late in [true; 1000].into_iter().chain([false; 60]) {
            now = now + SAMPLE;
            throttle.note_calls(100);
            throttle.note_login();
            throttle.sample(now, 1000, is_late);
            assert_eq!(throttle.rate() == 0.0, is_late);
        }
        assert!(throttle.is_free());
    }
}
