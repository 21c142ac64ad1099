//! Paces the runs of `onAdmit` that a publish asks for.
//!
//! A zone refuses the calls that wait long behind their players' hooks. So it is asked for a few verdicts at a time.
//! A connection holds its calls back until its own has been asked for, and those that hold any go first.

use crate::client_id::ClientId;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_model::{Moment, ShardId};

const VERDICTS_AT_ONCE: usize = 4;
/// A verdict that takes longer than this waits for something else than its turn, and holds up no others. A zone that has
/// given none for this long is asked for all, so that the calls can be refused in time (C8).
const TURN_LASTS: Duration = Duration::from_secs(1);

/// By the zone in which each player was last seen.
#[derive(Default)]
pub struct Readmissions(BTreeMap<ShardId, Line>);

#[derive(Default)]
struct Line {
    waiting: VecDeque<ClientId>,
    /// Each with the start of its turn.
    asked: Vec<(ClientId, Moment)>,
    /// When it began, or last had a verdict.
    moved: Option<Moment>,
}

impl Readmissions {
    pub fn add(&mut self, zone: ShardId, client: ClientId) {
        self.0.entry(zone).or_default().waiting.push_back(client);
    }

    /// The clients for which a verdict is to be asked now, each with whether its zone has stopped giving any.
    pub fn take_due(
        &mut self,
        now: Moment,
        awaits_verdict: impl Fn(ClientId) -> bool,
        holds_calls: impl Fn(ClientId) -> bool,
    ) -> Vec<(ClientId, bool)> {
        let mut due = Vec::new();
        self.0.retain(|_, Line { waiting, asked, moved }| {
            if asked.extract_if(.., |(client, _)| !awaits_verdict(*client)).count() > 0 {
                *moved = Some(now);
            }
            asked.retain(|&(_, began)| now - began < TURN_LASTS);
            let is_stuck = now - *moved.get_or_insert(now) >= TURN_LASTS;
            let has_room = |asked: &[_]| is_stuck || asked.len() < VERDICTS_AT_ONCE;
            if has_room(asked) && waiting.front().is_some_and(|it| !holds_calls(*it)) {
                waiting.make_contiguous().sort_by_cached_key(|it| !holds_calls(*it));
            }
            while let Some(client) = waiting.pop_front_if(|_| has_room(asked)) {
                asked.push((client, now));
                due.push((client, is_stuck));
            }
            !waiting.is_empty()
        });
        due
    }
}
