//! How large a share of the load each gateway thread is given.
//!
//! A thread's capacity follows its speed. That covers a slow host, and also work that is counted too low. But threads spend
//! spare time on shorter turns, so a speed says little while there is any. A capacity therefore falls only while its thread is
//! *strained*: far busier or later than the others. It falls to the usual speed of the last seconds, and rises only to the worst
//! of a longer time, so it settles at what the thread can do in its bad spells. See `journal/demand.md`.
//!
//! That takes too long for a thread that a marching crowd has reached. So while a crowd moves, one that is strained and has long
//! rounds is *behind* after two reports. The others then take its zones at once, even if that makes them a little late.
//! See `journal/marching-in-groups.md`.
//!
//! A thread also *lags* if its edges or its nodes are slow to reach it. Its capacity then halves until that ends.

use super::AT_PLAY;
use super::vitals::{Survey, Vitals, lowest_part};
use crate::capacity::{Capacity, LONGEST_REST, median};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_format::map::{GatewayCapacities, GatewayReport};
use zonedb_format::operator::Weight;
use zonedb_model::{GatewayId, LEASE, Moment, rare};

/// A capacity changes by no smaller a ratio.
const STEP: f64 = 0.85;
/// No measured speed gives less. A thread that still lags at this capacity gets nothing.
const LEAST: f64 = 0.2;
/// A thread that is this slow stalls, whatever its crowd is.
const STALLING: f64 = 1.0 / 3.0;
/// What a capacity is multiplied by while its thread is idle.
const GROWTH: f64 = 1.5;
/// A thread with this [`Vitals::strain`] is strained. Among busy threads, that takes late frames.
const STRAINED: f64 = 0.4;
/// Strain and a process's speed are medians of this long, which is over twice as long as one stall shows in a `Pace`.
const SPELL: Duration = Duration::from_secs(7);
/// The speed of one thread swings more, and is the median of this long.
const LONG_SPELL: Duration = Duration::from_secs(15);
/// A strained thread is behind once it has had this need for so long. Its rounds then take about three ticks.
const BEHIND: f64 = 1.45;
const BEHIND_FOR: Duration = Duration::from_millis(1400);
/// With this need its rounds take nearly a second, so it is about to lose calls. If even the idlest threads need more than
/// [`BEHIND`], it is then behind with little strain, and whether or not a crowd moves. A need grows far slower than the round,
/// so this strain is a round 1.7 times as long as theirs.
const SWAMPED: f64 = 2.4;
const SWAMPED_STRAIN: f64 = 0.2;
/// After a gateway has gone or come, threads are late for a while with its clients, and further moves would prolong that.
/// A crowd that has stopped takes as long to settle.
const UNSETTLED_FOR: Duration = Duration::from_secs(25);
/// A thread is weary if for three quarters of this long it has had so much strain, and needed so much of its time.
const WEARY_OVER: Duration = Duration::from_secs(25);
const WEARY_STRAIN: f64 = 0.25;
const WEARY_NEED: f64 = 0.65;
/// A capacity rises to the worst speed of its rest, but for the first part of that, in which its clients were moving.
const SETTLING: Duration = Duration::from_secs(4);
/// For the first rise of a thread that is not idle, that is at least this long. A rise is seldom needed, and a relapse moves clients twice.
const LONG_PROOF: Duration = Duration::from_secs(40);
/// A lag must last this long, since a wave of resumes or logins causes one too.
const LAG_LASTS: Duration = Duration::from_secs(4);
/// A whole process's lag need only show in two reports if a thread has so few clients, whose moves cost little.
const FEW_CLIENTS: (u32, Duration) = (500, Duration::from_millis(1400));
/// That of a slow process must outlast the relief that its speed brings it.
const SLOW_LAG_LASTS: Duration = Duration::from_secs(15);
/// A new thread has a whole capacity after two rests. If it has none by this time, it has been found slow.
const JOINED_WITHIN: Duration = Duration::from_secs(30);
/// Gateways have little to do while the nodes stall, so the load has ended only after so long.
const LULL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Capacities {
    threads: BTreeMap<GatewayId, Thread>,
    /// The latest is last.
    usual_needs: VecDeque<(Moment, f64)>,
    at_play_until: Moment,
    /// A thread counts as behind only after the first of these, and before the second.
    unsettled_until: Moment,
    crowd_moves_until: Moment,
}

/// What an update has found.
#[derive(Clone, Copy)]
pub struct Verdict {
    pub has_changed: bool,
    /// The highest [`Survey::usual_need`] of the last seconds.
    pub usual_need: f64,
    /// Whether players have lately kept the mean thread busy. The idlest third may be threads that have just started.
    pub is_at_play: bool,
    /// Whether most threads are [excused](super::excuses).
    pub are_most_loading: bool,
}

struct Thread {
    capacity: Capacity,
    /// The latest is last.
    samples: VecDeque<Sample>,
    lags_since: Option<Moment>,
    copes: bool,
    is_behind: bool,
    /// When it was first heard, until it has a whole capacity or has been found slow.
    joined_at: Option<Moment>,
    /// When it was found slow, if that was while it was joining.
    turned_down_at: Option<Moment>,
}

/// One report's need and strain, and the capacities that its thread's speed and its process's call for.
struct Sample {
    at: Moment,
    need: f64,
    strain: f64,
    own: f64,
    of_process: f64,
}

impl Capacities {
    /// Takes on what an earlier writer of the directory had found.
    pub fn recall(now: Moment, lowered: &GatewayCapacities) -> Self {
        let threads = lowered.threads.iter().map(|(id, weight)| (*id, Thread::new(now, weight.part())));
        Self { threads: threads.collect(), ..Self::default() }
    }

    /// The threads that have been found slow.
    pub fn lowered(&self) -> GatewayCapacities {
        let lowered = self.threads.keys().filter(|id| self.of(**id) < 1.0 && !self.is_joining(**id));
        GatewayCapacities { threads: lowered.map(|id| (*id, Weight::of_part(self.of(*id)))).collect() }
    }

    /// From 0 to 1.
    pub fn of(&self, thread: GatewayId) -> f64 {
        self.threads.get(&thread).map_or(1.0, |it| it.capacity.value())
    }

    /// Whether a thread has less than a whole capacity only because it is new.
    pub fn is_joining(&self, thread: GatewayId) -> bool {
        self.threads.get(&thread).is_some_and(|it| it.joined_at.is_some())
    }

    /// Whether a thread has been found slow as it joined, so lately that a gateway which it was to replace may still be listed.
    pub fn was_turned_down(&self, now: Moment, thread: GatewayId) -> bool {
        self.threads.get(&thread).and_then(|it| it.turned_down_at).is_some_and(|at| now - at <= LEASE)
    }

    /// Gives a new thread a whole capacity without a half first.
    pub fn trust(&mut self, thread: GatewayId) {
        if let Some(thread) = self.threads.get_mut(&thread) {
            thread.capacity = Capacity::new(thread.capacity.changed_at(), 1.0);
            thread.samples.clear();
        }
    }

    /// Whether a thread carries what it has: it does not lag, is not behind, and has not been strained or weary.
    pub fn copes(&self, thread: GatewayId) -> bool {
        self.threads.get(&thread).is_none_or(|it| it.copes && !it.is_behind)
    }

    pub fn is_any_behind(&self) -> bool {
        self.threads.values().any(|it| it.is_behind)
    }

    pub fn note_moving_crowd(&mut self, now: Moment) {
        self.crowd_moves_until = now + UNSETTLED_FOR;
    }

    /// Call it in each round in which a gateway that has gone is still listed.
    pub fn unsettle(&mut self, now: Moment) {
        self.unsettled_until = now + UNSETTLED_FOR;
    }

    /// The share of a quick thread's time that this one has lately had to spare. While another is behind, that is all that it
    /// could take without falling behind itself.
    pub fn spare_time(&self, thread: GatewayId) -> f64 {
        let latest = self.threads.get(&thread).and_then(|it| it.samples.back());
        let are_all_late = self.usual_needs.back().is_some_and(|(_, need)| *need > BEHIND);
        let full = match (self.is_any_behind(), are_all_late) {
            (false, _) => 1.0,
            (true, false) => BEHIND,
            (true, true) => SWAMPED,
        };
        latest.map_or(1.0, |sample| (full - sample.need).max(0.0) * self.of(thread))
    }

    /// Some thread that serves always has a capacity above 0. `serving` is in order.
    pub fn update(
        &mut self,
        now: Moment,
        serving: &[&GatewayReport],
        is_excused: impl Fn(GatewayId) -> bool,
    ) -> Verdict {
        // A thread that misses a few reports is no faster for it.
        let is_serving = |id| serving.binary_search_by_key(&id, |report| report.id).is_ok();
        self.threads.retain(|id, it| is_serving(*id) || now - it.capacity.changed_at() < LONGEST_REST);
        let Survey { mut threads, usual_need, mean_need, has_room } =
            Survey::of(serving, |id| self.of(id) > 0.0);
        let excused = threads.iter_mut().filter(|it| is_excused(it.id)).map(Vitals::excuse).count();
        let processes = threads.chunk_by(|a, b| a.id.process() == b.id.process()).count();
        let emptied_max = (threads.len() * (processes / 3).max(1) / processes.max(2)).min(threads.len() - 1);
        let mut emptied = threads.iter().filter(|it| self.of(it.id) == 0.0).count();
        // A thread that joins a full world has yet to reach its nodes and edges. So it starts empty, and is filled as if it
        // had been emptied, unless the others need it at once. A new writer of the directory cannot tell who has joined.
        let clients: usize = threads.iter().map(|it| it.clients as usize).sum();
        let is_peopled = clients > threads.len() * FEW_CLIENTS.0 as usize && mean_need >= AT_PLAY;
        let first = if is_peopled && has_room && !self.usual_needs.is_empty() { 0.0 } else { 1.0 };
        if now < self.at_play_until && threads.iter().any(|it| !self.threads.contains_key(&it.id)) {
            self.unsettle(now);
        }
        let mut has_changed = false;
        self.threads.values_mut().for_each(|thread| thread.is_behind = false);
        for vitals in &threads {
            let thread = self.threads.entry(vitals.id).or_insert_with(|| {
                let capacity = if emptied < emptied_max { first } else { 1.0 };
                emptied += usize::from(capacity == 0.0);
                Thread {
                    joined_at: (!self.usual_needs.is_empty()).then_some(now),
                    ..Thread::new(now, capacity)
                }
            });
            let before = thread.capacity.value();
            thread.note(now, vitals, has_room);
            if before == 0.0 && emptied > emptied_max {
                rare!("an emptied gateway is needed again");
                thread.capacity.set(now, LEAST);
            } else {
                thread.follow(now, vitals, emptied < emptied_max);
            }
            let is_overrun = now < self.crowd_moves_until && thread.has_lately_had(now, BEHIND, STRAINED);
            let is_swamped = usual_need > BEHIND && thread.has_lately_had(now, SWAMPED, SWAMPED_STRAIN);
            thread.is_behind = now >= self.unsettled_until && (is_overrun || is_swamped);
            let after = thread.capacity.value();
            let is_held_back = after < before || thread.lags_since.is_some_and(|it| now - it >= LAG_LASTS);
            if is_held_back && thread.joined_at.is_some() {
                thread.turned_down_at = Some(now);
            }
            thread.joined_at.take_if(|it| before == 1.0 || is_held_back || now - *it >= JOINED_WITHIN);
            if after != before {
                rare!("a gateway's capacity changes");
                emptied = emptied + usize::from(after == 0.0) - usize::from(before == 0.0);
                has_changed = true;
            }
        }
        if mean_need >= AT_PLAY {
            self.at_play_until = now + LULL;
        }
        self.usual_needs.push_back((now, usual_need));
        self.usual_needs.retain(|(at, _)| now - *at < LULL);
        Verdict {
            has_changed,
            is_at_play: now < self.at_play_until,
            are_most_loading: excused * 2 > threads.len(),
            usual_need: self.usual_needs.iter().map(|(_, need)| *need).fold(0.0, f64::max),
        }
    }
}

impl Thread {
    fn new(now: Moment, capacity: f64) -> Self {
        let capacity = Capacity::new(now, capacity);
        Self {
            capacity,
            samples: VecDeque::new(),
            lags_since: None,
            copes: true,
            is_behind: false,
            joined_at: None,
            turned_down_at: None,
        }
    }

    fn last(&self, now: Moment, span: Duration, of: fn(&Sample) -> f64) -> impl Iterator<Item = f64> {
        self.samples.iter().rev().take_while(move |sample| now - sample.at < span).map(of)
    }

    /// The capacity that one report of this speed calls for.
    fn called_for(&self, speed: Option<f64>, vitals: &Vitals) -> f64 {
        let (value, speed) = (self.capacity.value(), speed.map(|speed| speed.clamp(LEAST, 1.0)));
        if vitals.strain >= STRAINED {
            speed.unwrap_or(value)
        } else if vitals.lags {
            value
        } else if self.joined_at.is_some() && value > 0.0 {
            // A thread that is taking clients in seems slow for that.
            1.0
        } else if vitals.is_idle() {
            // A thread with little to do seems slow for its overhead, and would never get its share back.
            speed.unwrap_or(0.0).max(GROWTH * value).clamp(0.5, 1.0)
        } else {
            speed.unwrap_or(0.0).max(value)
        }
    }

    fn note(&mut self, now: Moment, vitals: &Vitals, others_have_room: bool) {
        let [own, of_process] = [vitals.speed, vitals.process_speed].map(|it| self.called_for(it, vitals));
        self.samples.push_back(Sample { at: now, need: vitals.need, strain: vitals.strain, own, of_process });
        self.samples.pop_front_if(|sample| now - sample.at >= LONGEST_REST);
        // A thread that lags alone for its crowd is left alone, since the crowd would follow its zones.
        let lags =
            vitals.process_lags || vitals.lags && (vitals.is_idle() || self.capacity.value() < STALLING);
        self.lags_since = (lags && others_have_room).then(|| self.lags_since.unwrap_or(now));
        let lowest = |parts, span, of| lowest_part(parts, self.last(now, span, of)).unwrap_or(0.0);
        let is_weary = lowest(4, WEARY_OVER, |it| it.strain) >= WEARY_STRAIN
            && lowest(4, WEARY_OVER, |it| it.need) >= WEARY_NEED;
        self.copes = self.lags_since.is_none() && !is_weary && lowest(2, SPELL, |it| it.strain) < STRAINED;
    }

    /// Whether its last two reports have had this much need and strain.
    fn has_lately_had(&self, now: Moment, need: f64, strain: f64) -> bool {
        let least = |of| self.last(now, BEHIND_FOR, of).fold(f64::MAX, f64::min);
        least(|it| it.need) >= need && least(|it| it.strain) >= strain
    }

    fn follow(&mut self, now: Moment, vitals: &Vitals, may_be_emptied: bool) {
        let value = self.capacity.value();
        let medians = [
            median(self.last(now, SPELL, |it| it.of_process)),
            median(self.last(now, LONG_SPELL, |it| it.own)),
        ];
        let usual = medians.into_iter().flatten().fold(1.0, f64::min);
        let proof = (self.capacity.rest() - SETTLING).max(if vitals.is_idle() || self.capacity.has_risen() {
            Duration::ZERO
        } else {
            LONG_PROOF
        });
        let worst = self.last(now, proof, |it| it.own).fold(1.0, f64::min);
        let is_hopeless = vitals.is_idle() || value <= LEAST;
        let lag_lasts = match vitals.process_lags {
            true if !is_hopeless && vitals.process_speed.is_some_and(|speed| speed < STEP) => SLOW_LAG_LASTS,
            true if vitals.clients <= FEW_CLIENTS.0 => FEW_CLIENTS.1,
            _ => LAG_LASTS,
        };
        let wanted = if self.lags_since.is_some_and(|since| now - since >= lag_lasts) {
            if is_hopeless && may_be_emptied { 0.0 } else { (value / 2.0).min(usual).max(LEAST).min(value) }
        } else if usual < STEP * value {
            // The quickest thread shows that the process is slow, but not how slow this one is.
            median(self.last(now, SPELL, |it| it.own)).map_or(usual, |own| own.min(usual).midpoint(usual))
        } else if !vitals.lags && (STEP * worst >= value || worst == 1.0) {
            worst
        } else {
            value
        };
        if self.capacity.follow(now, wanted, Duration::ZERO) && wanted > value {
            // The bad spell is over, and must not be counted again.
            self.samples.iter_mut().for_each(|it| (it.own, it.of_process) = (wanted, wanted));
        }
    }
}
