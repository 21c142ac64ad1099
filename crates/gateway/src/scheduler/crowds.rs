//! Keeps a crowd's work apart from its bystanders'.
//!
//! A crowd's work grows with the square of its size, and nobody in it stands out. In one sweep with everybody else it would
//! make all frames late, and have all calls refused. So each zone that has much of the thread's work or clients gets
//! lines of its own. See `journal/dense-crowds.md`.

use super::{CALLS_A_LATE_FRAME, Class, LATE_AFTER, Line, USUAL_SHARE, VERY_LATE_AFTER};
use crate::Config;
use std::time::Duration;
use zonedb_format::map::Crowd;
use zonedb_model::{Moment, ShardId, rare};

/// The most zones that have lines of their own.
const CROWDS_MAX: usize = 4;
/// A zone gets them with this part of the thread's work or clients, and keeps them down to half of that.
const CROWD_SHARE: f64 = 1.0 / 8.0;
/// It must also fill this many lanes. A few costly players are heavy identities instead.
const LANES_MIN: usize = 2;
/// A crowd counts as at least this part of all clients, or the last few of one would wait for seconds between their turns.
const CROWD_SIZE_MIN: f64 = CROWD_SHARE / 2.0;
/// A class's weight grows with this power of its wait. A lower one left a crowd's waits twice as long as its bystanders'.
const URGENCY: i32 = 6;
/// It is this many times greater once the class is very late, since its clients then begin to lose calls.
const VERY_LATE_TIMES: f64 = 8.0;
/// A class that this part of its weight's share of the time would keep prompt yields none of that part.
const KEPT_PART: f64 = 0.5;
/// A class is greedy if each of its clients takes more than this share of a core, which is twice what is usual.
const ORDINARY_SHARE_MAX: f64 = 2.0 * USUAL_SHARE;
/// An appetite is an average over about this long. It must show a surge before the surge has made a round long.
const APPETITE_MEMORY: Duration = Duration::from_millis(250);

/// What a class asks of its thread, less the work of its heavy identities.
#[derive(Default)]
pub(super) struct Appetite {
    /// Since the last `update`.
    new_calls: u32,
    new_work: Duration,
    new_time: Duration,
    /// The work since the clock was last read.
    untimed: Duration,
    calls_a_second: f64,
    /// The parts of a core that it takes by the count of its work, and by the clock while the thread has no rest.
    share: f64,
    timed_share: f64,
}

impl Appetite {
    /// A refused call counts too.
    #[inline]
    pub fn note_call(&mut self) {
        self.new_calls += 1;
    }

    pub fn note_work(&mut self, work: Duration) {
        self.new_work += work;
        self.untimed += work;
    }

    fn update(&mut self, span: Duration) {
        let (calls, work) = (std::mem::take(&mut self.new_calls), std::mem::take(&mut self.new_work));
        let renewed = span.div_duration_f64(APPETITE_MEMORY).min(1.0);
        self.calls_a_second += (f64::from(calls) / span.as_secs_f64() - self.calls_a_second) * renewed;
        self.share += (work.div_duration_f64(span) - self.share) * renewed;
        let time = std::mem::take(&mut self.new_time);
        self.timed_share += (time.div_duration_f64(span) - self.timed_share) * renewed;
    }

    /// Whether that is more than so many ordinary players would ask.
    fn is_greedy(&self, clients: f64) -> bool {
        self.calls_a_second > f64::from(CALLS_A_LATE_FRAME) * clients
            || self.share > ORDINARY_SHARE_MAX * clients
    }
}

/// The lines of the signed-in players, or of the guests. The first class has all who are in no crowd.
pub(super) struct Classes(pub Vec<Class>);

impl Default for Classes {
    fn default() -> Self {
        Self(vec![Class::default()])
    }
}

impl Classes {
    /// The class in which a client of this zone belongs.
    pub fn of(&self, zone: ShardId) -> usize {
        self.0.iter().position(|class| class.zone == Some(zone)).unwrap_or(0)
    }

    /// Gives each of these zones a class. The clients of a zone that has lost its own go back at their next survey.
    pub fn assign(&mut self, zones: &[ShardId]) {
        self.0.iter_mut().for_each(|class| class.zone = class.zone.filter(|zone| zones.contains(zone)));
        for &zone in zones {
            if self.of(zone) == 0 {
                rare!("gateway: a crowd gets lines of its own");
                match self.0[1..].iter_mut().find(|class| class.zone.is_none()) {
                    Some(free) => free.zone = Some(zone),
                    None => self.0.push(Class { zone: Some(zone), ..Class::default() }),
                }
            }
        }
    }

    /// Divides the thread among the classes. `span` has passed since the last call.
    ///
    /// Each crowd weighs as much as its clients, and the first class as much as all clients. That alone would not do,
    /// since no round is long enough for a class whose share does not cover its changes. So a weight grows steeply with
    /// the class's wait, until that is very late, and all rounds grow together as they would in one sweep. A costly
    /// class still gets there first, so those that are not yet very late then yield more to it.
    ///
    /// Two limits make a crowd that is too dense slow itself. A greedy class gains nothing by its own wait. And a class
    /// that half of its weight's part would keep prompt yields none of that half. This goes by the clock, since late frames
    /// can take five times their counted work.
    pub fn weigh(&mut self, now: Moment, span: Duration, config: &Config) {
        self.0.iter_mut().for_each(|class| class.appetite.update(span));
        let all = self.0.iter().map(Class::len).sum::<usize>().max(1) as f64;
        let clients_of = |class: &Class| (class.len() as f64).max(CROWD_SIZE_MIN * all);
        let weight_of = |index, class: &Class| if index == 0 { 1.0 } else { clients_of(class) / all };
        let served = || self.0.iter().enumerate().filter(|(_, class)| class.len() > 0);
        let weights = served().map(|(index, class)| weight_of(index, class)).sum::<f64>();
        let time = served().map(|(_, class)| class.appetite.timed_share).sum::<f64>();
        let waits = || served().map(|(_, class)| class.wait(now));
        let [shortest, longest] = [waits().min(), waits().max()].map(Option::unwrap_or_default);
        for (index, class) in self.0.iter_mut().enumerate() {
            let weight = weight_of(index, class);
            let of_kept_part = class.appetite.timed_share * weights / (KEPT_PART * weight * time);
            let could_be_prompt =
                || class.wait(now).mul_f64(of_kept_part) <= config.longest_tick + LATE_AFTER;
            let wait = if class.appetite.is_greedy(clients_of(class)) {
                shortest
            } else if of_kept_part < 1.0 && could_be_prompt() {
                longest
            } else {
                class.wait(now)
            };
            let weight = if wait < VERY_LATE_AFTER { weight / VERY_LATE_TIMES } else { weight };
            let wait = wait.min(VERY_LATE_AFTER).max(config.longest_tick);
            let price = wait.div_duration_f64(VERY_LATE_AFTER).powi(-URGENCY) / weight;
            // What it owes is owed at the new price, or a class that has become late would wait on.
            class.ahead = class.ahead.mul_f64(price / class.price.max(1.0));
            class.price = price;
        }
    }

    /// The class that is to be served, if any has work that is due, and which of its lines may be.
    ///
    /// A sweep pauses between its lanes, and a late class's task may far outlast such a pause. So a sweep that is behind does
    /// not pause for a late class that has had more than its share, or one round would wait for several of those tasks.
    pub fn pick(&self, now: Moment, news: u64, config: &Config) -> Option<(usize, [bool; 5])> {
        let ahead = |(class, _): &(usize, _)| self.0[*class].ahead;
        let has_work = self.0.iter().map(|it| it.due(news).map(|due| due.is_some_and(|due| due <= now)));
        let due = has_work.enumerate().filter(|(_, lines)| lines.contains(&true)).min_by_key(ahead)?;
        if self.0[due.0].wait(now) <= config.longest_tick + LATE_AFTER {
            return Some(due);
        }
        let is_behind = self.0.iter().map(|class| {
            let [slow, fast] = class.sweeps.each_ref().map(|it| it.wait(now) > config.longest_tick);
            [slow, fast, false, false, false]
        });
        let owed = is_behind.enumerate().filter(|it| it.1.contains(&true) && ahead(it) < ahead(&due));
        owed.min_by_key(ahead).or(Some(due))
    }

    /// Start-time fair queuing.
    pub fn charge(&mut self, line: Line, work: Duration) {
        let start = self.0[line.class].ahead;
        self.0.iter_mut().for_each(|class| class.ahead = class.ahead.saturating_sub(start));
        self.0[line.class].ahead = work.mul_f64(self.0[line.class].price.max(1.0));
    }
}

/// Divides the time that the last tasks have taken among their classes.
pub(super) fn note_time(sides: &mut [Classes; 2], time: Duration) {
    let work = sides.iter().flat_map(|it| &it.0).map(|class| class.appetite.untimed).sum::<Duration>();
    for Class { appetite, .. } in sides.iter_mut().flat_map(|it| &mut it.0).filter(|_| !work.is_zero()) {
        appetite.new_time += time.mul_f64(std::mem::take(&mut appetite.untimed).div_duration_f64(work));
    }
}

/// The zones that are to have lines of their own. `had_lines` says which have them now.
pub fn find(zones: &[Crowd], had_lines: impl Fn(ShardId) -> bool, config: &Config) -> Vec<ShardId> {
    let clients = zones.iter().map(|it| f64::from(it.clients)).sum::<f64>();
    let work = zones.iter().filter(|it| it.clients > 0).map(|it| it.work).sum::<Duration>();
    let work = work.max(Duration::from_nanos(1));
    let large = zones.iter().filter(|it| it.clients as usize >= LANES_MIN * config.lane_connections);
    let rank = |it: &Crowd| {
        let share = it.work.div_duration_f64(work).max(f64::from(it.clients) / clients);
        (if had_lines(it.zone) { 2.0 * share } else { share }, it.zone)
    };
    let mut crowds = Vec::from_iter(large.map(rank).filter(|(share, _)| *share >= CROWD_SHARE));
    crowds.sort_by(|a, b| b.0.total_cmp(&a.0));
    crowds.into_iter().take(CROWDS_MAX).map(|(_, zone)| zone).collect()
}
