//! Limits a zone's callers while the clients that watch the zone cannot be shown its changes in time.
//!
//! A change costs each of its watchers' gateways work, wherever its caller is connected and whatever that caller watches. Only
//! the writer sees all the callers, so it limits the rate of each. Those who stay below the limits are never refused.
//!
//! - If a few *heavy* callers make much of the zone's changes, the limit falls until the watchers are prompt, and then rises.
//!   It never falls to a rate at which people play.
//! - If the watchers of several gateway processes are late, nobody may call more often than a late watcher's own gateway lets it.
//!
//! So one slow process, or a few slow clients, can never limit everybody. See `journal/charging-callers.md`.

use std::time::Duration;
use zonedb_format::watchers::{
    CALLS_A_LATE_FRAME, LATE_AFTER, PROMPT_WITHIN, REPORT_EVERY, REPORT_LATE_EVERY, Watchers, calls_a_frame,
};
use zonedb_model::planted::Bug;
use zonedb_model::{FastMap, Key, Moment};

/// The limits are set anew this often.
const STEP: Duration = REPORT_LATE_EVERY;
/// A thread's watchers count for this long after its report, and their lateness for the shorter time.
const WATCHERS_LAST: Duration = Duration::from_secs(3);
const LATENESS_LASTS: Duration = Duration::from_secs(1);
/// Rates, and the lateness that limits everybody, are averages over about this long.
const MEMORY: Duration = Duration::from_millis(400);
/// A call that adds more than this to the log counts as several, since each of its changes costs the watchers work.
const BYTES_A_CALL: f32 = 256.0;
/// A caller may be ahead of its limit by this long, or else by the calls of one late frame.
const BURST: Duration = Duration::from_millis(100);
/// One large call holds up its caller's next for no longer than this.
const DEBT_MAX: Duration = Duration::from_secs(2);
/// The limit for heavy callers, in calls a second, is never below the first of these, and ends at the second.
const HEAVY_RATE_MIN: f32 = 60.0;
const HEAVY_RATE_MAX: f32 = 100_000.0;
/// What a step multiplies that limit by while the watchers are late, a little late, or prompt.
const LATE_CUT: f32 = 0.25;
const CUT: f32 = 0.6;
const GROWTH: f32 = 1.25;
/// Heavy callers are not to blame while they make less than this part of the zone's calls.
const BLAMED_PART: f32 = 0.25;
/// The lateness of more than one watcher in the first of these limits at most one caller in the second.
const PART_ONE_IN: u64 = 8;
const FEW_ONE_IN: usize = 4;
/// A caller is forgotten about a second after a single call.
const FORGOTTEN_RATE: f32 = 0.2;
/// A process is alone with a zone if the others together have less than this part of its watchers.
const OTHERS_PART: f32 = 0.25;

/// Below these sizes a zone's callers are never limited.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Thresholds {
    /// The calls a second that a zone takes however late its watchers are.
    pub calls_a_second: u32,
    pub watchers: u32,
}

impl Default for Thresholds {
    fn default() -> Self {
        Self { calls_a_second: 1000, watchers: 32 }
    }
}

/// One zone's limits on each caller's rate.
#[derive(Default)]
pub struct Brake {
    /// Each thread's last reports, and when they came.
    reports: Vec<(Moment, Watchers)>,
    /// Since when it has had some report.
    watched_since: Moment,
    stepped_at: Moment,
    /// Whether calls are counted, which they are only while the watchers are not prompt or a limit remains.
    is_counting: bool,
    callers: FastMap<Key, Caller>,
    /// The rate of all callers together.
    rate: f32,
    /// How many calls the zone was behind the rate that it always takes, and when. While it is behind, nobody is refused.
    spare: (f32, Moment),
    /// The limit that only heavy callers meet. A large call counts as several against it.
    heavy_limit: Option<f32>,
    /// The lateness that several processes have had lately, and the limit that follows from it. Each call counts once
    /// against that, or an ordinary player would be refused after a crossing.
    shared_lateness: Duration,
    common_limit: Option<f32>,
}

#[derive(Clone, Copy, Default)]
struct Caller {
    rate: f32,
    /// How many calls it was ahead of each of [`Brake::limits`] at its last call, and when that was.
    ahead: [f32; 2],
    called_at: Moment,
}

impl Caller {
    fn ahead_at(&self, now: Moment, limits: [Option<f32>; 2]) -> [f32; 2] {
        let passed = (now - self.called_at).as_secs_f32();
        [0, 1].map(|index| limits[index].map_or(0.0, |limit| (self.ahead[index] - limit * passed).max(0.0)))
    }
}

/// What all the reports say of a zone's watchers.
#[derive(Default)]
struct Audience {
    count: u32,
    /// The lateness that most of them have, unless those are all on one process and the others' are prompter.
    lateness: Duration,
    /// Whether that is the lateness of more than one process.
    is_shared: bool,
    /// The lateness that more than one in [`PART_ONE_IN`] have, wherever they are.
    lateness_of_a_part: Duration,
}

impl Brake {
    /// Takes a gateway thread's report.
    pub fn hear(&mut self, now: Moment, watchers: Watchers, thresholds: Thresholds) {
        self.reports.retain(|(came, _)| now - *came < WATCHERS_LAST);
        if self.reports.is_empty() {
            *self = Self { watched_since: now, stepped_at: now, ..Self::default() };
        }
        self.reports.retain(|(_, it)| (it.gateway, it.are_guests) != (watchers.gateway, watchers.are_guests));
        self.reports.push((now, watchers));
        self.step_if_due(now, thresholds);
    }

    /// Whether this caller may make a call. If that then runs, it is to be charged.
    #[inline]
    pub fn admits(&mut self, now: Moment, caller: Key, thresholds: Thresholds) -> bool {
        if !self.is_counting {
            return true;
        }
        self.step_if_due(now, thresholds);
        let (rate, (spare, since)) = (thresholds.calls_a_second as f32, self.spare);
        let most = (rate * MEMORY.as_secs_f32()).max(1.0);
        self.spare = ((spare.max(-most) + rate * (now - since).as_secs_f32()).min(most), now);
        let Some(caller) = self.callers.get(&caller).filter(|_| self.spare.0 < 1.0) else { return true };
        let ahead = caller.ahead_at(now, self.limits());
        std::iter::zip(ahead, self.limits()).all(|(ahead, limit)| ahead + 1.0 <= burst(limit))
    }

    fn limits(&self) -> [Option<f32>; 2] {
        [self.heavy_limit, self.common_limit]
    }

    /// Counts a call that has added so many bytes to the log.
    #[inline]
    pub fn charge(&mut self, now: Moment, caller: Key, bytes: u64) {
        if !self.is_counting || bytes == 0 {
            return;
        }
        let (calls, limits) = ((bytes as f32 / BYTES_A_CALL).max(1.0), self.limits());
        let caller = self.callers.entry(caller).or_default();
        caller.rate += calls / MEMORY.as_secs_f32();
        self.rate += calls / MEMORY.as_secs_f32();
        self.spare.0 -= calls;
        let [heavy, common] = caller.ahead_at(now, limits);
        let most = self.heavy_limit.map_or(0.0, |limit| limit * DEBT_MAX.as_secs_f32());
        (caller.ahead, caller.called_at) =
            ([(heavy + calls).min(most), (common + 1.0).min(burst(self.common_limit))], now);
    }

    fn step_if_due(&mut self, now: Moment, thresholds: Thresholds) {
        let span = now - self.stepped_at;
        if span < STEP {
            return;
        }
        self.stepped_at = now;
        let audience =
            Some(self.audience(now)).filter(|it| it.count >= thresholds.watchers).unwrap_or_default();
        let kept = (-span.div_duration_f32(MEMORY)).exp();
        self.heavy_limit = self.next_heavy_limit(&audience, span);
        self.shared_lateness = match audience.is_shared && audience.lateness > PROMPT_WITHIN {
            true => self.shared_lateness.mul_f32(kept) + audience.lateness.mul_f32(1.0 - kept),
            false => Duration::ZERO,
        };
        self.common_limit = common_limit(self.shared_lateness);
        self.is_counting = audience.lateness_of_a_part > PROMPT_WITHIN || self.heavy_limit.is_some();
        if !self.is_counting {
            (self.callers, self.rate) = Default::default();
        }
        self.rate *= kept;
        let limits = self.limits();
        self.callers.retain(|_, caller| {
            caller.rate *= kept;
            caller.rate >= FORGOTTEN_RATE || caller.ahead_at(now, limits) != [0.0; 2]
        });
    }

    /// The heavy callers' limit after a step that has come `span` after the last.
    fn next_heavy_limit(&self, audience: &Audience, span: Duration) -> Option<f32> {
        let raised = self.heavy_limit.map(|limit| limit * GROWTH.powf(span.div_duration_f32(STEP)));
        let raised = raised.filter(|limit| *limit < HEAVY_RATE_MAX);
        let cut = |lateness| match lateness {
            _ if lateness > LATE_AFTER => Some(LATE_CUT),
            _ => (lateness > PROMPT_WITHIN && self.heavy_limit.is_some()).then_some(CUT),
        };
        let rates = || self.callers.values().map(|caller| caller.rate);
        let highest = rates().fold(0.0, f32::max).min(self.heavy_limit.unwrap_or(HEAVY_RATE_MAX));
        let lowered = |(lateness, heavy_max): (Duration, usize)| {
            let lowered = (cut(lateness)? * highest).max(HEAVY_RATE_MIN);
            let heavy = || rates().filter(|rate| *rate > lowered);
            let are_to_blame = heavy().sum::<f32>() >= BLAMED_PART * self.rate;
            (are_to_blame && (1..=heavy_max).contains(&heavy().count())).then_some(lowered)
        };
        // Where most play at such a rate, none of them is heavy. One slow process may be all that is late, so the lateness
        // of a part of the watchers counts only against a small part of the callers.
        let watchers = audience.count as usize;
        let few = watchers.min(self.callers.len()) / FEW_ONE_IN;
        [(audience.lateness, watchers / 2), (audience.lateness_of_a_part, few)]
            .into_iter()
            .find_map(lowered)
            .or(raised)
    }

    fn audience(&self, now: Moment) -> Audience {
        // Until every thread has reported, one that is slow would seem to be alone.
        if now - self.watched_since < REPORT_EVERY + STEP || Bug::WritersIgnoreWatchers.is_planted() {
            return Audience::default();
        }
        let current = || self.reports.iter().filter(|(came, _)| now - *came < WATCHERS_LAST);
        // Anyone can make any number of guests, so they count only where nobody else watches.
        let are_guests = current().all(|(_, it)| it.are_guests);
        let as_of_now = |&(came, it): &(Moment, Watchers)| Watchers {
            lateness: if now - came < LATENESS_LASTS { it.lateness } else { Duration::ZERO },
            ..it
        };
        let mut all = Vec::from_iter(current().map(as_of_now).filter(|it| it.are_guests == are_guests));
        all.sort_by_key(|it| it.lateness);
        let (count, lateness) = lateness_of(2, all.iter());
        // Only the process that has the median can have most of the watchers.
        let Some(middle) = all.iter().filter(|it| it.lateness == lateness).max_by_key(|it| it.count) else {
            return Audience::default();
        };
        let (others, others_lateness) =
            lateness_of(2, all.iter().filter(|it| it.gateway.process() != middle.gateway.process()));
        let is_shared = others as f32 >= OTHERS_PART * count as f32;
        let lateness = if is_shared && 2 * others < count { lateness.min(others_lateness) } else { lateness };
        Audience { count, lateness, is_shared, lateness_of_a_part: lateness_of(PART_ONE_IN, all.iter()).1 }
    }
}

/// Takes reports in the order of their lateness. Returns the watchers of all, and the lateness that more than one in so many have.
fn lateness_of<'a>(one_in: u64, reports: impl Iterator<Item = &'a Watchers> + Clone) -> (u32, Duration) {
    let all = reports.clone().fold(0, |all: u32, it| all.saturating_add(it.count));
    let mut passed = 0;
    let mut beyond = reports.filter(|it| {
        passed += one_in * u64::from(it.count);
        passed >= (one_in - 1) * u64::from(all)
    });
    (all, beyond.next().map_or(Duration::ZERO, |it| it.lateness))
}

/// How many calls a caller may be ahead of a limit.
fn burst(limit: Option<f32>) -> f32 {
    CALLS_A_LATE_FRAME.max(limit.unwrap_or(0.0) * BURST.as_secs_f32())
}

/// The rate that everybody is allowed at this lateness. It sets in gradually, or all calls would be taken and refused by turns.
fn common_limit(lateness: Duration) -> Option<f32> {
    (lateness > LATE_AFTER).then(|| calls_a_frame(lateness) / (lateness - LATE_AFTER).as_secs_f32())
}

#[cfg(test)]
mod tests;
