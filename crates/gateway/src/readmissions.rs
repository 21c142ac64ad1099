//! Paces the runs of `onAdmit` that a publish asks for.
//!
//! A player's calls wait behind its hook, and are refused if they wait long. So each zone is asked for a few verdicts at a time.

use crate::client_id::ClientId;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_model::{Moment, ShardId};

const VERDICTS_AT_ONCE: usize = 4;
/// A verdict that takes longer than this waits for something else than its turn, and holds up no others.
const TURN_LASTS: Duration = Duration::from_secs(1);

/// By the zone in which each player was last seen.
#[derive(Default)]
pub struct Readmissions(BTreeMap<ShardId, Line>);

#[derive(Default)]
struct Line {
    waiting: VecDeque<ClientId>,
    /// Each with the end of its turn.
    asked: Vec<(ClientId, Moment)>,
}

impl Readmissions {
    pub fn add(&mut self, zone: ShardId, client: ClientId) {
        self.0.entry(zone).or_default().waiting.push_back(client);
    }

    /// The clients for which a verdict is to be asked now.
    pub fn take_due(
        &mut self,
        now: Moment,
        mut awaits_verdict: impl FnMut(ClientId) -> bool,
    ) -> Vec<ClientId> {
        let mut due = Vec::new();
        self.0.retain(|_, Line { waiting, asked }| {
            asked.retain(|&(client, end)| now < end && awaits_verdict(client));
            while let Some(client) = waiting.pop_front_if(|_| asked.len() < VERDICTS_AT_ONCE) {
                asked.push((client, now + TURN_LASTS));
                due.push(client);
            }
            !waiting.is_empty()
        });
        due
    }
}
