//! The time by which a gateway dates welcomes and checks births. It comes from the nodes whose clocks are confirmed, so a
//! gateway's own clock reaches no client.
//!
//! A pong that was held up shows an earlier time, and so does a node that was paused. So the latest time is the best. It is
//! dropped once nodes have shown only earlier ones for a while, since their clocks have then been corrected.

use std::collections::BTreeSet;
use zonedb_model::clocks::{CLOCKS_AGREE_WITHIN, Offset};
use zonedb_model::{Moment, NodeId, Timestamp};

/// A time counts for one to two periods of this many rounds of pings, which is up to 3 s. Only rounds in which a node
/// has told the time are counted, so a gateway that was paused or cut off does not go by the old pongs that come first.
const ROUNDS_A_PERIOD: u32 = 15;
/// A round in which every node has shown a much earlier time counts as this many. The nodes run nothing for a gateway that
/// is far ahead, and a player waits for its admission for only 1.5 s.
const UNANIMOUS_ROUNDS: u32 = 3;

#[derive(Default)]
pub struct ConfirmedTime {
    /// The latest times of the period before this one, and of this one.
    earlier: Option<Offset>,
    recent: Option<Offset>,
    rounds: u32,
    is_told_this_round: bool,
    /// The nodes that have shown a much earlier time in this round.
    behind: BTreeSet<NodeId>,
}

impl ConfirmedTime {
    /// `None` until a node has told it.
    pub fn at(&self, now: Moment) -> Option<Timestamp> {
        self.earlier.max(self.recent).map(|offset| offset.at(now))
    }

    pub fn hear(&mut self, now: Moment, node: NodeId, time: Timestamp) {
        self.behind.extend(self.at(now).is_some_and(|own| own - time > CLOCKS_AGREE_WITHIN).then_some(node));
        self.recent = self.recent.max(Some(Offset::between(now, time)));
        self.is_told_this_round = true;
    }

    /// Whether so many nodes, and at least one, have shown a much earlier time in this round.
    pub fn are_behind(&self, nodes: usize) -> bool {
        self.behind.len() >= nodes.max(1)
    }

    /// Ends a round of pings, in a cluster of so many nodes. Returns whether any node has told the time in it.
    pub fn end_round(&mut self, nodes: usize) -> bool {
        let was_told = std::mem::take(&mut self.is_told_this_round);
        let is_unanimous = self.are_behind(nodes);
        self.behind.clear();
        self.rounds += if is_unanimous { UNANIMOUS_ROUNDS } else { was_told.into() };
        if self.rounds >= ROUNDS_A_PERIOD {
            (self.earlier, self.rounds) = (self.recent.take(), 0);
        }
        was_told
    }
}
