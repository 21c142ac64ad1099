//! Finds rows for the messages that this node's writers have parked because a shard has stopped.

use std::collections::VecDeque;
use std::sync::Arc;
use zonedb_model::{FastSet, RowId, ShardId};

/// The node asks for this many rows of each queue at each tick, in one message to each node.
const ROWS_A_TICK: usize = 32;
/// Further rows are dropped. Their writers ask for them again.
const WAITING_MAX: usize = 1 << 16;

/// The shards to go round, and the rows that wait for their turn to be asked for.
#[derive(Default)]
pub struct Search {
    /// The shards whose writers the directory has not heard from lately, in ascending order.
    pub stopped: Arc<[ShardId]>,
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
