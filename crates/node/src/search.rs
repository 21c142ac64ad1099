//! Finds rows for the messages that this node's writers have parked because a shard has stopped.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::map::Map;
use zonedb_model::{FastMap, FastSet, Moment, NodeId, RowId, ShardId};

/// The node asks for this many rows of each queue at each tick, in one message to each node.
const ROWS_A_TICK: usize = 32;
/// Further rows are dropped. Their writers ask for them again.
const WAITING_MAX: usize = 1 << 16;

/// While the directory is silent, a node pings all others this often.
const PING_EVERY: Duration = Duration::from_millis(500);
/// A node that has left so many of those unanswered counts as away.
const AWAY_AFTER_PINGS: u32 = 3;

/// The shards to go round, and the rows that wait for their turn to be asked for.
#[derive(Default)]
pub struct Search {
    /// The shards whose writers the directory has not heard from lately, in ascending order.
    pub stopped: Arc<[ShardId]>,
    /// While the directory is silent: what the node has found out itself.
    pub census: Option<Census>,
    all: Rows,
    /// Those of callers who wait for few. One who waits for thousands must not hold them up.
    first: Rows,
}

impl Search {
    /// Queues those of the rows that are not waiting already. `first` are some of `rows`.
    pub fn want(&mut self, rows: Vec<RowId>, first: Vec<RowId>) {
        self.all.add(rows);
        self.first.add(first);
    }

    /// The rows to ask for at this tick.
    pub fn take_round(&mut self) -> Vec<RowId> {
        let mut rows = [self.first.take_round(), self.all.take_round()].concat();
        rows.sort_unstable();
        rows.dedup();
        rows
    }
}

/// Which nodes answer. Only those that share a group watch each other otherwise. Silence is counted in pings, so a node that
/// was paused itself does not wake up blaming the rest.
#[derive(Default)]
pub struct Census {
    next_round: Moment,
    rounds: u32,
    unanswered: FastMap<NodeId, u32>,
}

impl Census {
    /// The nodes to ping, if it is time.
    pub fn take_round(&mut self, now: Moment, map: &Map, me: NodeId) -> Option<Vec<NodeId>> {
        (now >= self.next_round).then(|| {
            (self.next_round, self.rounds) = (now + PING_EVERY, self.rounds.saturating_add(1));
            let others = Vec::from_iter(map.nodes.keys().copied().filter(|node| *node != me));
            others.iter().for_each(|node| *self.unanswered.entry(*node).or_default() += 1);
            others
        })
    }

    pub fn on_pong(&mut self, node: NodeId) {
        self.unanswered.remove(&node);
    }

    /// The shards of whose replicas no majority answers, in ascending order, unless it is too early to tell.
    pub fn stopped(&self, map: &Map) -> Option<Vec<ShardId>> {
        let is_away =
            |node: &NodeId| self.unanswered.get(node).is_some_and(|count| *count > AWAY_AFTER_PINGS);
        let has_stopped = |shard: &ShardId| {
            let replicas = || map.placement(*shard).nodes();
            2 * replicas().filter(is_away).count() >= replicas().count()
        };
        (self.rounds > AWAY_AFTER_PINGS).then(|| map.world.grid.shards().filter(has_stopped).collect())
    }
}

#[derive(Default)]
struct Rows {
    queue: VecDeque<RowId>,
    queued: FastSet<RowId>,
}

impl Rows {
    fn add(&mut self, rows: Vec<RowId>) {
        for row in rows {
            if self.queue.len() < WAITING_MAX && self.queued.insert(row) {
                self.queue.push_back(row);
            }
        }
    }

    fn take_round(&mut self) -> Vec<RowId> {
        let rows: Vec<_> = self.queue.drain(..self.queue.len().min(ROWS_A_TICK)).collect();
        rows.iter().for_each(|row| _ = self.queued.remove(row));
        rows
    }
}
