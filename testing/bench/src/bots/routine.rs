//! What a bot does of its own accord: its calls, its queries and the events that change them.
//!
//! A schedule is a function of the seed and of the time alone. A call is made for every firing, however
//! late the bot is and whatever has become of earlier calls, and is timed from the firing.

use super::Shared;
use super::bot::Bot;
use super::choices::Caller;
use super::cues::{Cue, Step};
use super::diary::{CallEntry, Ending, Interruption};
use super::line::NEVER;
use super::walk::{Gait, Walk};
use crate::host;
use crate::plan::{Member, Plan, Purpose};
use crate::workload::{Action, BotChange, Group, Schedule, Setting, Timing, Watch, seconds};
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_checker::Event;
use zonedb_client::Saved;
use zonedb_model::Moment;
use zonedb_protocol::SubscriptionId;

/// How often a renewal that is waiting looks again, and how soon a failed subscription is tried again.
const AGAIN_AFTER: Duration = Duration::from_millis(100);

pub struct Routine<'a> {
    group: &'a Group,
    cues: VecDeque<Cue<'a>>,
    /// The `set` events in force, with their firings, oldest first.
    settings: Vec<(usize, &'a Setting)>,
    /// The firing that last took it online or offline. Only that one's undoing counts.
    switched_by: usize,
    saved: Vec<(usize, Saved)>,
    calls: &'a [Schedule],
    firings: Vec<Moment>,
    queries: &'a [Watch],
    pub watching: Vec<Watching>,
    walk: Walk,
    timing: SmallRng,
    targets: SmallRng,
    choices: SmallRng,
}

pub struct Watching {
    pub id: SubscriptionId,
    /// Since when it has waited for the result.
    pub asked: Option<Moment>,
    /// Its place in its period, and when it is next looked at, which is later if it has had to wait.
    phase: Moment,
    due: Moment,
    failed: bool,
}

impl<'a> Routine<'a> {
    pub fn new(plan: &'a Plan, member: &Member, cues: VecDeque<Cue<'a>>) -> Self {
        let (group, random) =
            (&plan.workload.groups[member.group], |purpose| plan.random(purpose, member.key.0));
        Self {
            walk: Walk::new(plan.grid, gait(plan, group, &[]), member.place, random(Purpose::Walk)),
            group,
            cues,
            settings: Vec::new(),
            switched_by: 0,
            saved: Vec::new(),
            calls: &[],
            firings: Vec::new(),
            queries: &[],
            watching: Vec::new(),
            timing: random(Purpose::Timing),
            targets: random(Purpose::Targets),
            choices: random(Purpose::Queries),
        }
    }

    pub fn deadline(&self, zero: Moment) -> Moment {
        let cue = self.cues.front().map(|cue| zero + cue.at);
        let renewals = self.watching.iter().map(|watching| watching.due);
        self.firings.iter().copied().chain(renewals).chain(cue).min().unwrap_or(NEVER)
    }

    pub fn on_failed(&mut self, now: Moment, id: SubscriptionId) {
        if let Some(watching) = self.watching.iter_mut().find(|watching| watching.id == id) {
            (watching.failed, watching.due) = (true, now + AGAIN_AFTER);
        }
    }

    fn first_firing(&mut self, schedule: &Schedule, from: Moment, zero: Moment) -> Moment {
        let Some(period) = period(schedule) else { return NEVER };
        match schedule.timing {
            Timing::Poisson => self.next_firing(schedule, from, zero),
            Timing::Periodic => from + seconds(self.timing.random::<f64>() * period),
            Timing::Aligned => zero + seconds(((from - zero).as_secs_f64() / period - 1e-6).ceil() * period),
        }
    }

    fn next_firing(&mut self, schedule: &Schedule, last: Moment, zero: Moment) -> Moment {
        let Some(period) = period(schedule) else { return NEVER };
        match schedule.timing {
            Timing::Poisson => last + seconds(-(1.0 - self.timing.random::<f64>()).ln() * period),
            Timing::Periodic => last + seconds(period),
            Timing::Aligned => {
                zero + seconds((((last - zero).as_secs_f64() / period).round() + 1.0) * period)
            }
        }
    }

    fn first_renewal(&mut self, watch: &Watch, from: Moment) -> Moment {
        watch.renew.map_or(NEVER, |period| from + seconds(self.timing.random::<f64>() * period))
    }

    fn latest<T>(&self, field: impl Fn(&'a Setting) -> Option<T>) -> Option<T> {
        self.settings.iter().rev().find_map(|(_, setting)| field(setting))
    }
}

fn period(schedule: &Schedule) -> Option<f64> {
    (schedule.rate > 0.0).then(|| f64::from(schedule.burst) / schedule.rate)
}

fn gait(plan: &Plan, group: &Group, settings: &[(usize, &Setting)]) -> Gait {
    let newest_first = || settings.iter().rev().map(|(_, setting)| setting);
    Gait {
        speed_mm: newest_first().find_map(|setting| setting.speed).unwrap_or(group.speed) * 1000.0,
        roam_mm: newest_first().find_map(|setting| setting.roam).unwrap_or(group.roam) * 1000.0,
        toward: newest_first()
            .find_map(|setting| setting.toward)
            .or(group.toward)
            .map(|area| plan.rect(area)),
    }
}

impl<'a> Bot<'a> {
    /// Before time 0.
    pub(super) fn prepare(&mut self, now: Moment, shared: &mut Shared) {
        self.watch(now, self.routine.group.queries.as_slice(), shared);
        if self.routine.group.online {
            self.core.go_online(now);
        } else {
            self.diary.absences.push(Moment(0)..NEVER);
            self.routine.watching.iter_mut().for_each(|watching| watching.asked = None);
        }
    }

    pub(super) fn begin(&mut self, zero: Moment, shared: &mut Shared) {
        self.routine.walk.start(zero);
        for (index, watch) in self.routine.queries.iter().enumerate() {
            let first = self.routine.first_renewal(watch, zero);
            (self.routine.watching[index].phase, self.routine.watching[index].due) = (first, first);
        }
        self.apply_settings(zero, shared);
    }

    /// Calls and renewals stop, and so do the link's limits.
    pub(super) fn wind_down(&mut self, now: Moment) {
        self.routine.firings.clear();
        self.routine
            .watching
            .iter_mut()
            .filter(|watching| !watching.failed)
            .for_each(|watching| watching.due = NEVER);
        self.line.end_limits(now);
    }

    /// Does all that is due, in the order that it fell due.
    pub(super) fn follow_routine(&mut self, now: Moment, shared: &mut Shared) {
        while let due = self.routine.deadline(shared.zero)
            && due <= now
        {
            if let Some(cue) = self.routine.cues.pop_front_if(|cue| shared.zero + cue.at == due) {
                self.take_cue(due, now, cue, shared);
            } else if let Some(index) = self.routine.firings.iter().position(|firing| *firing == due) {
                let schedule = &self.routine.calls[index];
                self.routine.firings[index] = self.routine.next_firing(schedule, due, shared.zero);
                self.fire(due, now, &schedule.action, schedule.burst, shared);
            } else if let Some(index) = self.routine.watching.iter().position(|watching| watching.due == due)
            {
                self.renew(now, index, shared);
            }
            self.carry_out(now, shared);
        }
    }

    fn fire(&mut self, scheduled: Moment, now: Moment, action: &Action, burst: u32, shared: &mut Shared) {
        if !self.core.is_online() || scheduled >= shared.end {
            return;
        }
        for _ in 0..burst {
            let Routine { walk, targets: rng, .. } = &mut self.routine;
            let shard = walk.zone();
            let caller = Caller { key: self.diary.member.key, core: &self.core, walk, rng };
            let Some(chosen) = shared.chooser.call(scheduled, action, caller) else {
                shared.tally.skipped += 1;
                continue;
            };
            self.core
                .call(now, chosen.class.name(), chosen.args)
                .expect("bots have no limit on unanswered calls");
            let (class, to, late) = (chosen.class, chosen.to, host::now() - scheduled);
            self.diary.zones.extend(to.filter(|to| *to != shard).map(|to| (scheduled, to)));
            self.diary.calls.push(CallEntry {
                scheduled,
                late_us: late.as_micros() as u32,
                class,
                to,
                shard,
                answered: None,
                ending: Ending::Unknown,
                waited_to_log_in: self.is_waiting_to_log_in(),
            });
            shared.tally.lateness.record(Some(late), 1);
        }
    }

    /// Whether it is in the queue of logins, and `subscribe_ms` is timing that wait.
    pub(super) fn is_waiting_to_log_in(&self) -> bool {
        self.core.queue_place().is_some() && self.routine.watching.iter().any(|it| it.asked.is_some())
    }

    fn renew(&mut self, now: Moment, index: usize, shared: &mut Shared) {
        let (watch, watching) = (&self.routine.queries[index], &mut self.routine.watching[index]);
        if now >= shared.end && !watching.failed {
            watching.due = NEVER;
            return;
        }
        if !self.core.is_connected() || self.resuming.is_some() {
            watching.due = now + AGAIN_AFTER;
            return;
        }
        self.core.unsubscribe(watching.id);
        let (query, args) = shared.chooser.query(&watch.query, &mut self.routine.choices);
        watching.id = self.core.subscribe(query, args);
        // A subscription that failed is still being waited for.
        watching.asked = watching.asked.filter(|_| watching.failed).or(Some(now));
        while let Some(period) = watch.renew.filter(|_| watching.phase <= now) {
            watching.phase = watching.phase + seconds(period);
        }
        (watching.due, watching.failed) = (watching.phase, false);
    }

    fn watch(&mut self, now: Moment, queries: &'a [Watch], shared: &mut Shared) {
        self.routine.watching.drain(..).for_each(|watching| self.core.unsubscribe(watching.id));
        self.routine.queries = queries;
        for watch in queries {
            let (query, args) = shared.chooser.query(&watch.query, &mut self.routine.choices);
            let id = self.core.subscribe(query, args);
            let phase = if now < shared.zero { NEVER } else { self.routine.first_renewal(watch, now) };
            self.routine.watching.push(Watching { id, asked: Some(now), phase, due: phase, failed: false });
        }
    }

    fn apply_settings(&mut self, at: Moment, shared: &mut Shared) {
        let (group, routine) = (self.routine.group, &mut self.routine);
        routine.walk.set_gait(at, gait(shared.plan, group, &routine.settings));
        if at < shared.end {
            self.line.set(at, routine.latest(|setting| setting.link).unwrap_or(group.link));
        }
        let calls = routine.latest(|setting| setting.calls.as_deref()).unwrap_or(&group.calls);
        if !std::ptr::eq(calls, routine.calls) {
            routine.calls = calls;
            routine.firings =
                calls.iter().map(|schedule| routine.first_firing(schedule, at, shared.zero)).collect();
        }
        let queries = routine.latest(|setting| setting.queries.as_deref()).unwrap_or(&group.queries);
        if !std::ptr::eq(queries, routine.queries) {
            self.watch(at, queries, shared);
        }
    }

    fn take_cue(&mut self, at: Moment, now: Moment, cue: Cue<'a>, shared: &mut Shared) {
        let (online, mine) = (self.core.is_online(), self.routine.switched_by == cue.firing);
        match (cue.change, cue.step) {
            (_, Step::Save) => self.routine.saved.push((cue.firing, self.core.save())),
            (BotChange::Set { with }, step) => {
                self.routine.settings.retain(|(firing, _)| *firing != cue.firing);
                self.routine.settings.extend((step == Step::Do).then_some((cue.firing, with)));
                self.apply_settings(at, shared);
            }
            (BotChange::Call { with }, Step::Do) => self.fire(at, now, &with.action, with.burst, shared),
            (BotChange::Connect {}, Step::Do) if !online => self.come_back(at, now, cue.firing),
            (BotChange::Disconnect { .. }, Step::Undo) if !online && mine => {
                self.come_back(at, now, cue.firing)
            }
            (BotChange::Connect {}, Step::Undo) if online && mine => self.leave(at, now, cue.firing),
            (BotChange::Disconnect { silent, token, .. }, Step::Do) if online => {
                if *silent {
                    self.abandon_connection(shared);
                }
                self.leave(at, now, cue.firing);
                if let Some((_, saved)) =
                    self.routine.saved.extract_if(.., |(firing, _)| *firing == cue.firing).next()
                {
                    self.core.restore(saved);
                }
                if !token {
                    self.core.discard_token();
                }
            }
            _ => {}
        }
    }

    fn leave(&mut self, at: Moment, now: Moment, firing: usize) {
        self.core.go_offline();
        self.has_dialled = false;
        self.transcript.push(now, &Event::Away);
        self.diary.absences.push(at..NEVER);
        (self.resuming, self.routine.switched_by) = (None, firing);
    }

    fn come_back(&mut self, at: Moment, now: Moment, firing: usize) {
        self.core.go_online(now);
        if let Some(absence) = self.diary.absences.last_mut() {
            absence.end = absence.end.min(at);
        }
        for watching in &mut self.routine.watching {
            watching.asked = self.core.rows(watching.id).is_none().then_some(at);
        }
        self.interrupt(Interruption::Returned(at));
        self.routine.switched_by = firing;
    }
}
