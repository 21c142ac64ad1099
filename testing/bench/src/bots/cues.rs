//! The workload's bot events, dealt out to the bots that each one takes.

use crate::plan::{Member, Plan};
use crate::workload::{BotChange, EventKind, seconds};
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_model::FastMap;

#[derive(Clone, Copy)]
pub struct Cue<'a> {
    /// After time 0.
    pub at: Duration,
    pub step: Step,
    /// The same in all the steps of one firing.
    pub firing: usize,
    pub change: &'a BotChange,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    /// Keep the token and the results, for a later `rewind`.
    Save,
    Do,
    Undo,
}

/// Each member's cues, in order. What would be undone after the run's end is undone at its end.
pub fn deal<'a>(plan: &'a Plan, members: &[Member]) -> Vec<VecDeque<Cue<'a>>> {
    let places: FastMap<_, _> =
        members.iter().enumerate().map(|(index, member)| (member.key, index)).collect();
    let mut hands = vec![Vec::new(); members.len()];
    let mut firing = 0;
    for (index, event) in plan.workload.events.iter().enumerate() {
        let EventKind::Bots(cast) = &event.kind else { continue };
        for (round, at) in event.times(plan.workload.duration).enumerate() {
            firing += 1;
            for (key, delay) in plan.cast(index, round, cast) {
                let at = seconds(at) + delay;
                let Some(&place) = places.get(&key).filter(|_| at < plan.duration()) else { continue };
                let mut add = |at, step| hands[place].push(Cue { at, step, firing, change: &cast.change });
                add(at, Step::Do);
                if let Some(lasts) = event.lasts {
                    add(plan.duration().min(at + seconds(lasts)), Step::Undo);
                }
                if let BotChange::Disconnect { rewind, token: true, .. } = cast.change
                    && rewind > 0.0
                {
                    add(at.saturating_sub(seconds(rewind)), Step::Save);
                }
            }
        }
    }
    hands.iter_mut().for_each(|cues| cues.sort_by_key(|cue| (cue.at, cue.firing, cue.step)));
    hands.into_iter().map(VecDeque::from).collect()
}
