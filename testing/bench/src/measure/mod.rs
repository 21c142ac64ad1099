//! From a part's recording to its outcome: the checker's verdict, and a figure for every series.
//!
//! Outcomes add up, so a run on one machine is a run of one part.

mod diaries;
mod sampled;
mod series;
mod views;
mod zones;

pub use sampled::SampledView;
pub use series::{Figure, SLICE, all_series};
pub use views::{Lookup, Sending, sendings_of};
pub use zones::{ByZone, Spell};

use crate::bots::diary::{Diary, Tally};
use crate::cluster::Injury;
use crate::latencies::Latencies;
use crate::part::{Footprint, MachineLoad, Recording, ServerWatch};
use crate::plan::{CONVERGENCE, Part, Plan};
use crate::workload::Source;
use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use series::Selector;
use std::time::Duration;
use zonedb_checker::{Deeds, Detail, History, Verdict};
use zonedb_model::{FastMap, Key, Moment, ShardId};

#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub source: Source,
    pub parts: Vec<Part>,
    pub sums: Sums,
    /// Not yet concluded, since conservation holds only over all parts.
    pub verdict: Verdict,
    pub tally: Tally,
    /// Bots that were ever online.
    pub players: u64,
    pub faults: Vec<FaultMark>,
    pub footprints: Vec<Footprint>,
    /// One for each machine, unless the cluster was started by hand.
    pub hosts: Vec<MachineLoad>,
    /// Servers that ended by themselves.
    pub deaths: Vec<String>,
}

/// A machine's fault, in seconds from time 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultMark {
    pub what: String,
    pub machine: String,
    pub from: f64,
    pub until: f64,
    /// Whether it is known to have happened. If not, the bots were only told to expect it.
    pub applied: bool,
}

impl FaultMark {
    pub fn applied(what: String, machine: String, from: Duration, until: Duration) -> Self {
        Self { what, machine, from: from.as_secs_f64(), until: until.as_secs_f64(), applied: true }
    }

    fn of(injury: &Injury, zero: Moment) -> Self {
        let [from, until] = [injury.from, injury.until].map(|moment| (moment - zero).as_secs_f64());
        Self {
            what: injury.what.clone(),
            machine: injury.machine.clone(),
            from,
            until,
            applied: injury.applied,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Sums {
    /// For each of `all_series`.
    pub figures: Vec<Figure>,
    /// By the second in which a call was scheduled.
    pub timeline: Vec<Second>,
    /// `view_ms` by the observer's zone, and `ack_ms` by the zone in which the call ran.
    pub view_by_zone: ByZone,
    pub ack_by_zone: ByZone,
    /// Changes that an observer was owed and that were not timed, since this part could not learn when their calls were scheduled.
    pub untimed: u64,
    pub sampled_views: Vec<SampledView>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Second {
    pub view: Latencies,
    /// Each view less its caller's lateness and its frame's wait for the watcher. No expectation judges it.
    pub view_without_bots: Latencies,
    pub ack: Latencies,
    pub calls: u64,
    pub commits: u64,
}

impl Sums {
    fn new(plan: &Plan, series: usize) -> Self {
        let second = Second {
            view: Latencies::coarse(),
            view_without_bots: Latencies::coarse(),
            ack: Latencies::coarse(),
            calls: 0,
            commits: 0,
        };
        let timeline = vec![second; plan.workload.duration.ceil() as usize];
        let (view_by_zone, ack_by_zone) = Default::default();
        Self {
            figures: vec![Figure::default(); series],
            timeline,
            view_by_zone,
            ack_by_zone,
            untimed: 0,
            sampled_views: Vec::new(),
        }
    }

    fn merge(mut self, other: Self) -> Self {
        self.figures.iter_mut().zip(&other.figures).for_each(|(mine, theirs)| mine.absorb(theirs));
        for (mine, theirs) in self.timeline.iter_mut().zip(&other.timeline) {
            mine.view.absorb(&theirs.view);
            mine.view_without_bots.absorb(&theirs.view_without_bots);
            mine.ack.absorb(&theirs.ack);
            mine.calls += theirs.calls;
            mine.commits += theirs.commits;
        }
        self.view_by_zone.absorb(other.view_by_zone);
        self.ack_by_zone.absorb(other.ack_by_zone);
        self.untimed += other.untimed;
        self.sampled_views.extend(other.sampled_views);
        self
    }
}

/// A part's own bots by key, and the series that their calls may fall in.
struct Callers<'a> {
    diaries: FastMap<Key, &'a Diary>,
    selectors: Vec<Selector>,
}

impl<'a> Callers<'a> {
    fn new(plan: &Plan, recording: &'a Recording) -> Self {
        let selector = |series| Selector::new(plan, series, recording.zero, &recording.injuries);
        Self {
            diaries: recording.diaries.iter().map(|diary| (diary.member.key, diary)).collect(),
            selectors: all_series(plan).iter().map(selector).collect(),
        }
    }

    fn diary(&self, key: Key) -> Option<&'a Diary> {
        self.diaries.get(&key).copied()
    }
}

/// What the measuring of a recording looks things up in.
struct Survey<'a> {
    plan: &'a Plan,
    recording: &'a Recording,
    history: &'a History,
    deeds: &'a Deeds,
    selectors: &'a [Selector],
    callers: &'a Callers<'a>,
    /// When the bots stopped.
    end: Moment,
}

impl Survey<'_> {
    /// The shards in which a call made transactions. Empty if it is not in the logs.
    fn touched(&self, key: Key, number: u64) -> &[ShardId] {
        let deeds = self.deeds.all();
        let found = deeds.binary_search_by_key(&(key, number), |deed| (deed.call.caller, deed.call.number));
        found.map_or(&[], |index| &deeds[index].shards)
    }

    fn second<'s>(&self, sums: &'s mut Sums, scheduled: Moment) -> &'s mut Second {
        &mut sums.timeline[((scheduled - self.recording.zero).as_secs()) as usize]
    }

    /// The time from time 0, if this bot's sample speaks for its zone. One from the warm-up does not, and nor does one from
    /// a group whose own link stalls or is throttled.
    fn time_in_zone(&self, bot: &Diary, scheduled: Moment) -> Option<Duration> {
        let (workload, at) = (&self.plan.workload, scheduled - self.recording.zero);
        let link = workload.groups[bot.member.group].link;
        (at.as_secs_f64() >= workload.warmup && link.stall.is_none() && link.down_kbps.is_none())
            .then_some(at)
    }

    /// Adds up what `add` makes of each of `count` bots, on all cores.
    fn over_bots(&self, count: usize, add: impl Fn(usize, &mut Sums) + Sync) -> Sums {
        let (threads, empty) = (rayon::current_num_threads(), || Sums::new(self.plan, self.selectors.len()));
        let share = |first: usize| {
            let mut sums = empty();
            (first..count).step_by(threads).for_each(|bot| add(bot, &mut sums));
            sums
        };
        (0..threads).into_par_iter().map(share).reduce_with(Sums::merge).unwrap_or_else(empty)
    }
}

/// With a `lookup`, the calls of other parts' bots are timed too.
pub fn judge(recording: &Recording, lookup: Option<&Lookup>) -> Result<Outcome> {
    let plan = &Plan::new(recording.source.clone())?;
    let Recording { record, zero, injuries, .. } = recording;
    let history = History::new(&record.setting, &record.logs);
    let mut verdict = history.check(&record.clients);
    let callers = Callers::new(plan, recording);
    // Looking up every call in the logs would take gigabytes, and most were seen by none of this part's observers.
    let clients = record.clients.iter().chain(recording.visitors.iter().map(|(_, transcript)| transcript));
    let observers: Vec<_> =
        clients.filter(|client| lookup.is_some() && client.detail > Detail::Calls).collect();
    let deeds = &history.deeds_seen_by(&observers, |caller| callers.diary(caller).is_some());
    // The bots keep only a few of theirs, and count them all among their incidents.
    let kinds = verdict.kinds.clone();
    recording.tally.violations.iter().for_each(|violation| verdict.add(violation.clone()));
    verdict.kinds = kinds;
    if record.setting.late_after.is_none() {
        crate::part::overload::cuts(&recording.footprints).for_each(|violation| verdict.add(violation));
    }
    let survey = Survey {
        plan,
        recording,
        history: &history,
        deeds,
        selectors: &callers.selectors,
        callers: &callers,
        end: *zero + plan.duration() + CONVERGENCE,
    };
    let sums = survey.diaries().merge(survey.views(lookup)?);
    Ok(Outcome {
        source: plan.source.clone(),
        parts: vec![recording.part],
        sums,
        verdict,
        players: recording.diaries.iter().filter(|diary| !diary.gateways.is_empty()).count() as u64,
        faults: injuries.iter().map(|injury| FaultMark::of(injury, *zero)).collect(),
        tally: recording.tally.clone(),
        footprints: recording.footprints.clone(),
        hosts: recording.host.iter().cloned().collect(),
        deaths: recording.deaths.clone(),
    })
}

impl Outcome {
    /// What a machine saw of itself and of its servers, without any bots.
    pub fn of_machine(plan: &Plan, faults: Vec<FaultMark>, servers: ServerWatch, load: MachineLoad) -> Self {
        Self {
            source: plan.source.clone(),
            parts: Vec::new(),
            sums: Sums::new(plan, all_series(plan).len()),
            verdict: Verdict::default(),
            tally: Tally::default(),
            players: 0,
            faults,
            footprints: servers.footprints,
            hosts: vec![load],
            deaths: servers.deaths,
        }
    }

    pub fn merge(mut self, other: Self) -> Result<Self> {
        ensure!(self.source == other.source, "the parts ran different workloads, or with different options");
        self.parts.extend(other.parts);
        self.sums = self.sums.merge(other.sums);
        self.verdict = self.verdict.merge(other.verdict);
        self.tally.absorb(other.tally);
        self.players += other.players;
        for fault in other.faults {
            let is_same =
                |other: &&mut FaultMark| **other == FaultMark { applied: other.applied, ..fault.clone() };
            match self.faults.iter_mut().find(is_same) {
                Some(known) => known.applied |= fault.applied,
                None => self.faults.push(fault),
            }
        }
        self.footprints.extend(other.footprints);
        self.hosts.extend(other.hosts);
        self.deaths.extend(other.deaths);
        Ok(self)
    }

    /// Whether a promise was broken or a server stopped by itself. Conservation is judged only on the whole.
    pub fn is_broken(&self) -> bool {
        let verdict = if self.is_whole() { self.verdict.clone().conclude() } else { self.verdict.clone() };
        !verdict.held() || !self.deaths.is_empty()
    }

    /// Whether it has every part, once.
    pub fn is_whole(&self) -> bool {
        let count = self.parts.len();
        count > 0 && (0..count).all(|index| self.parts.contains(&Part { index, count }))
    }
}
