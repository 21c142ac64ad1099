//! `view_ms`. The checker says from the logs which changes each observer was owed, and with which frame
//! each came, if it ever did. So a change that was never delivered is a sample too.

use super::series::{SLICE, Selector};
use super::{Sums, Survey};
use crate::workload::Metric;
use rayon::prelude::*;
use zonedb_checker::{Deed, Delivery, Detail};
use zonedb_model::{Key, Moment};

/// An observer's weight is the bots that it stands for, in these fractions.
const WEIGHT_OF_ONE: u64 = 256;

/// What is needed of a call, for each of the many who see it.
#[derive(Clone, Copy)]
struct Sending {
    caller: Key,
    scheduled: Moment,
    /// A bit for each series of the batch that takes it.
    series: u64,
}

/// Up to 64 series, each with its place among all.
type Batch<'a> = [(usize, &'a Selector)];

impl Survey<'_> {
    pub(super) fn views(&self) -> Sums {
        let series: Vec<_> =
            self.selectors.iter().enumerate().filter(|(_, one)| one.metric == Metric::ViewMs).collect();
        let batches = series.chunks(u64::BITS as usize).enumerate().map(|(number, batch)| {
            let sendings: Vec<_> =
                self.deeds.all().par_iter().map(|deed| self.sending(deed, batch)).collect();
            self.over_bots(|bot, sums| self.observe(bot, batch, &sendings, number == 0, sums))
        });
        batches.reduce(Sums::merge).expect("every report has view_ms")
    }

    fn sending(&self, deed: &Deed, batch: &Batch) -> Option<Sending> {
        let caller = self.diary(deed.call.caller)?;
        let call = caller.calls.get(deed.call.number.checked_sub(1)? as usize)?;
        let takes = |selector: &Selector| {
            selector.takes_caller(caller.member.group) && selector.takes_call(caller, call, &deed.shards)
        };
        Some(Sending { caller: deed.call.caller, scheduled: call.scheduled, series: bits(batch, takes) })
    }

    /// The timeline is filled in with the `first` batch only.
    fn observe(&self, bot: usize, batch: &Batch, sendings: &[Option<Sending>], first: bool, sums: &mut Sums) {
        let (diary, transcript) = (&self.recording.diaries[bot], &self.recording.record.clients[bot]);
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
            let hurt = if choosy == 0 { 0 } else { bits(batch, |one| !one.spares_shards(frontier.shards())) };
            for owed in owed {
                let Some(&Some(Sending { caller, scheduled, series })) = sendings.get(owed.deed as usize)
                else {
                    sums.untimed += u64::from(first);
                    continue;
                };
                if caller == diary.member.key || owed.subscribed > scheduled || diary.was_away(scheduled, end)
                {
                    continue;
                }
                let latency = applied.map(|applied| applied - scheduled);
                if first {
                    self.second(sums, scheduled).view.record(latency, weight);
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
