//! `view_ms`. The checker says from the logs which changes each observer was owed, and with which frame
//! each came, if it ever did. So a change that was never delivered is a sample too.

use super::sampled::Run;
use super::series::{SLICE, Selector};
use super::{Callers, Sums, Survey};
use crate::part::Recording;
use crate::plan::Plan;
use crate::workload::Metric;
use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_checker::{Delivery, Detail};
use zonedb_model::{FastMap, Key, Moment};

/// An observer's weight is the bots that it stands for, in these fractions.
const WEIGHT_OF_ONE: u64 = 256;

/// Calls are looked up this many at a time, which bounds the size of a request.
const CALLS_A_LOOKUP: usize = 1 << 20;

/// What is needed of a call, for each of the many who see it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sending {
    scheduled: Moment,
    late_us: u32,
    /// A bit for each series of the batch that takes it.
    series: u64,
    /// False if the call waited in the queue of logins.
    is_timed: bool,
}

/// Finds calls, given by caller and number, in any part of the run. Its first argument is the number of a batch.
pub type Lookup = dyn Fn(usize, &[(Key, u64)]) -> Result<Vec<Option<Sending>>> + Send + Sync;

/// Up to 64 series, each with its place among all.
type Batch<'a> = [(usize, &'a Selector)];

/// What a [`Lookup`] gives, for calls of the bots in this recording.
pub fn sendings_of(
    recording: &Recording,
    batch: usize,
    calls: &[(Key, u64)],
) -> Result<Vec<Option<Sending>>> {
    let callers = Callers::new(&Plan::new(recording.source.clone())?, recording);
    let batches = callers.batches();
    let batch = batches.get(batch).context("there is no such batch of series")?;
    Ok(calls.iter().map(|call| callers.sending(*call, batch)).collect())
}

impl Callers<'_> {
    fn batches(&self) -> Vec<Vec<(usize, &Selector)>> {
        let series: Vec<_> =
            self.selectors.iter().enumerate().filter(|(_, one)| one.metric == Metric::ViewMs).collect();
        series.chunks(u64::BITS as usize).map(<[_]>::to_vec).collect()
    }

    /// It knows only the shards that the caller knows the call to have touched.
    fn sending(&self, (key, number): (Key, u64), batch: &Batch) -> Option<Sending> {
        let caller = self.diary(key)?;
        let call = caller.calls.get(number.checked_sub(1)? as usize)?;
        let takes =
            |one: &Selector| one.takes_caller(caller.member.group) && one.takes_call(caller, call, &[]);
        Some(Sending {
            scheduled: call.scheduled,
            late_us: call.late_us,
            series: bits(batch, takes),
            is_timed: !call.waited_to_log_in,
        })
    }
}

impl Survey<'_> {
    pub(super) fn views(&self, lookup: Option<&Lookup>) -> Result<Sums> {
        let observers = self.recording.diaries.len() + self.recording.visitors.len();
        let mut all = Sums::new(self.plan, self.selectors.len());
        let marked = self.marked_runs();
        for (number, batch) in self.callers.batches().iter().enumerate() {
            let sendings = self.sendings(number, batch, lookup)?;
            let observe = |bot, sums: &mut Sums| {
                self.observe(bot, batch, &sendings, (number == 0).then_some(&marked), sums)
            };
            all = all.merge(self.over_bots(observers, observe));
        }
        Ok(all)
    }

    /// One for each deed.
    fn sendings(
        &self,
        number: usize,
        batch: &Batch,
        lookup: Option<&Lookup>,
    ) -> Result<Vec<Option<Sending>>> {
        let mut sendings = Vec::with_capacity(self.deeds.all().len());
        for deeds in self.deeds.all().chunks(CALLS_A_LOOKUP) {
            let calls: Vec<_> = deeds.iter().map(|deed| (deed.call.caller, deed.call.number)).collect();
            let found = match lookup {
                Some(lookup) => lookup(number, &calls)?,
                None => calls.par_iter().map(|call| self.callers.sending(*call, batch)).collect(),
            };
            sendings.par_extend(found.into_par_iter().zip(deeds).map(|(sending, deed)| {
                let spared = bits(batch, |one| one.spares_shards(deed.shards.iter().copied()));
                sending.map(|sending| Sending { series: sending.series & spared, ..sending })
            }));
        }
        Ok(sendings)
    }

    /// `bot` counts the part's own bots, and then its visitors. Only the first batch has the `marked` runs, and
    /// fills in the timeline.
    fn observe(
        &self,
        bot: usize,
        batch: &Batch,
        sendings: &[Option<Sending>],
        marked: Option<&FastMap<u32, Run>>,
        sums: &mut Sums,
    ) {
        let Recording { diaries, record, visitors, timed_in, .. } = self.recording;
        let (diary, transcript) = match bot.checked_sub(diaries.len()) {
            Some(visitor) => (&visitors[visitor].0, &visitors[visitor].1),
            None => (&diaries[bot], &record.clients[bot]),
        };
        let timed_in = timed_in.get(&diary.member.key);
        if transcript.detail == Detail::Calls {
            return;
        }
        let group = diary.member.group;
        let weight = u64::from(self.plan.workload.groups[group].count) * WEIGHT_OF_ONE
            / self.plan.observers(group) as u64;
        let (of_group, choosy) =
            (bits(batch, |one| one.takes_observer(group)), bits(batch, Selector::omits_any));
        self.history.deliveries(self.deeds, transcript, |Delivery { applied, frontier, owed }| {
            let end = applied.unwrap_or(self.end);
            if timed_in.is_some_and(|zones| !diary.zones_between(end, end).any(|zone| zones.contains(&zone)))
            {
                return;
            }
            let zone = diary.zones_between(end, end).next();
            let hurt = if choosy == 0 { 0 } else { bits(batch, |one| !one.spares_shards(frontier.shards())) };
            let unread = diary.frame_wait(end);
            for owed in owed {
                let Some(&Some(Sending { scheduled, late_us, series, is_timed })) =
                    sendings.get(owed.deed as usize)
                else {
                    sums.untimed += u64::from(marked.is_some());
                    continue;
                };
                let caller = self.deeds.all()[owed.deed as usize].call.caller;
                if !is_timed
                    || caller == diary.member.key
                    || owed.subscribed > scheduled
                    || diary.was_away(scheduled, end)
                {
                    continue;
                }
                let latency = applied.map(|applied| applied - scheduled);
                if let Some(marked) = marked {
                    let (second, late) =
                        (self.second(sums, scheduled), Duration::from_micros(late_us.into()));
                    second.view.record(latency, weight);
                    second
                        .view_without_bots
                        .record(latency.map(|it| it.saturating_sub(late + unread)), weight);
                    if let Some((zone, at)) = zone.zip(self.time_in_zone(diary, scheduled)) {
                        sums.view_by_zone.record(zone, at, latency, weight);
                        let seen = |run: &Run| {
                            run.seen(
                                (diary, weight, frontier),
                                self.recording.zero,
                                (scheduled, applied),
                                [late, unread],
                            )
                        };
                        sums.sampled_views.extend(marked.get(&owed.deed).and_then(seen));
                    }
                }
                let slice = ((scheduled - self.recording.zero).as_secs() / SLICE.as_secs()) as usize;
                let mut left = series & of_group & !hurt;
                while let bit = left.trailing_zeros()
                    && left != 0
                {
                    left &= left - 1;
                    let (place, selector) = batch[bit as usize];
                    if selector.spares_gateways(diary, scheduled, end) {
                        let figure = &mut sums.figures[place];
                        figure.latencies.record(latency, weight);
                        if place >= self.plan.workload.expects.len() {
                            figure.slice(slice).record(latency, weight);
                        }
                    }
                }
            }
        });
    }
}

fn bits(batch: &Batch, test: impl Fn(&Selector) -> bool) -> u64 {
    batch.iter().enumerate().fold(0, |bits, (bit, (_, selector))| bits | u64::from(test(selector)) << bit)
}
