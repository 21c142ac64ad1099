//! Every metric that a bot's own diary is enough for. None of these is sampled.

use super::series::Selector;
use super::{Figure, Sums, Survey};
use crate::bots::diary::{CallEntry, Diary, Ending, Interruption, SLOT_US};
use crate::workload::Metric;
use zonedb_model::Moment;

impl Survey<'_> {
    pub(super) fn diaries(&self) -> Sums {
        let mut sums = self.over_bots(self.recording.diaries.len(), |bot, sums| {
            let diary = &self.recording.diaries[bot];
            for (selector, figure) in self.selectors.iter().zip(&mut sums.figures) {
                if selector.takes_bot(diary.member.group) {
                    self.add_bot(diary, selector, figure);
                }
            }
            for call in &diary.calls {
                let second = self.second(sums, call.scheduled);
                second.calls += 1;
                second.commits += u64::from(call.ending == Ending::Committed);
                if self.is_timed(diary, call) {
                    let latency = call.answered.map(|answered| answered - call.scheduled);
                    second.ack.record(latency, 1);
                    if let Some(at) = self.time_in_zone(diary, call.scheduled) {
                        sums.ack_by_zone.record(call.shard, at, latency, 1);
                    }
                }
            }
        });
        for (selector, figure) in self.selectors.iter().zip(&mut sums.figures) {
            if selector.metric == Metric::DownKbps {
                self.add_traffic(selector, figure);
            }
        }
        sums
    }

    fn is_timed(&self, diary: &Diary, call: &CallEntry) -> bool {
        !call.waited_to_log_in && !diary.was_away(call.scheduled, call.answered.unwrap_or(self.end))
    }

    fn add_bot(&self, diary: &Diary, selector: &Selector, figure: &mut Figure) {
        let mut add_span = |start: Moment, end: Option<Moment>| {
            if selector.takes_span(diary, start, end.unwrap_or(self.end)) {
                figure.latencies.record(end.map(|end| end - start), 1);
            }
        };
        match selector.metric {
            Metric::AckMs | Metric::Commits | Metric::Failed => self.add_calls(diary, selector, figure),
            Metric::SubscribeMs => {
                diary.subscribes.iter().for_each(|(asked, ready)| add_span(*asked, *ready))
            }
            Metric::ResumeMs => {
                for resume in &diary.resumes {
                    let starts = resume.interruptions.iter().filter_map(|cause| self.start_of(diary, *cause));
                    starts.min().into_iter().for_each(|start| add_span(start, resume.caught_up));
                }
            }
            Metric::Resnapshots | Metric::Reconnects => {
                let times = if selector.metric == Metric::Reconnects {
                    &diary.reconnects
                } else {
                    &diary.resnapshots
                };
                let taken = times.iter().filter(|at| selector.takes_span(diary, **at, **at));
                figure.sum += taken.count() as f64;
            }
            Metric::ViewMs | Metric::DownKbps | Metric::MemoryMib => {}
        }
    }

    fn add_calls(&self, diary: &Diary, selector: &Selector, figure: &mut Figure) {
        for (number, call) in (1..).zip(&diary.calls) {
            let touched = if selector.omits_any() { self.touched(diary.member.key, number) } else { &[] };
            if !selector.takes_call(diary, call, touched) {
                continue;
            }
            figure.over += 1.0;
            match selector.metric {
                Metric::Commits => figure.sum += f64::from(call.ending == Ending::Committed),
                Metric::Failed => {
                    figure.sum += f64::from(matches!(call.ending, Ending::Refused | Ending::Unknown))
                }
                _ if !self.is_timed(diary, call) => {}
                _ => figure.latencies.record(call.answered.map(|answered| answered - call.scheduled), 1),
            }
        }
    }

    /// A connection is lost when its gateway's fault begins. If no such fault is known, it is taken to be
    /// lost when it was last heard from, which errs early. A well gateway's hand-over is no fault.
    fn start_of(&self, diary: &Diary, cause: Interruption) -> Option<Moment> {
        let (gateway, last_heard, noticed, redirected) = match cause {
            Interruption::Returned(at) => return Some(at),
            Interruption::Lost { gateway, last_heard, noticed, redirected } => {
                (gateway, last_heard, noticed, redirected)
            }
        };
        let welcomed = diary.gateways.iter().map(|(at, _)| *at).rfind(|at| *at <= noticed)?;
        let injuries = self.recording.injuries.iter().filter(|injury| injury.gateway == Some(gateway));
        let fault = injuries
            .filter(|injury| injury.from <= noticed && last_heard <= injury.until)
            .map(|injury| injury.from)
            .min();
        fault.map(|from| from.max(welcomed)).or((!redirected).then_some(last_heard))
    }

    /// Kilobits, over bots times seconds.
    fn add_traffic(&self, selector: &Selector, figure: &mut Figure) {
        let slot = |at: Moment| (at.min(self.end).0.saturating_sub(self.recording.zero.0) / SLOT_US) as usize;
        let slots = slot(selector.window.start)..slot(selector.window.end);
        for (_, traffic) in
            self.recording.tally.traffic.iter().enumerate().filter(|(group, _)| selector.takes_bot(*group))
        {
            figure.sum += traffic[slots.clone()].iter().map(|slot| slot.bytes).sum::<u64>() as f64 / 125.0;
        }
        let bots =
            self.recording.diaries.iter().filter(|diary| selector.takes_bot(diary.member.group)).count();
        figure.over += (bots * slots.len()) as f64 * SLOT_US as f64 / 1e6;
    }
}
