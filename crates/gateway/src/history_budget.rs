//! The one budget for the history of all the mirrors of a process.
//!
//! While they hold more than that, all give up what is older than one *horizon*, which comes closer until they fit.
//! So the clients that are furthest behind notice first, and they only wait: nodes keep the whole retention, and a
//! mirror fetches again what it has given up. See `journal/gateway-budgets.md`.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use zonedb_format::feed::{RETENTION_SLACK, Since};
use zonedb_format::map::World;
use zonedb_model::{Moment, Position, Stamp};

/// The default budget for each thread of a process.
pub const HISTORY_BYTES_A_THREAD: usize = 1 << 30;
/// The horizon moves this often, which gives every thread time to follow it.
const STEP_EVERY: Duration = Duration::from_millis(250);
/// Each step takes this part off the horizon. As large a part of the assured retention is always kept.
const ONE_IN: u32 = 8;
/// A mirror whose past has had to be fetched again keeps it, unless the process holds this many times its budget.
const SPARED_UP_TO_TIMES: usize = 2;

/// Clones share the budget, and the threads that hold the clones must share a clock.
#[derive(Clone, Debug)]
pub struct HistoryBudget {
    pub bytes: usize,
    state: Arc<Mutex<State>>,
}

#[derive(Debug, Default)]
struct State {
    /// What each thread last said that it holds.
    held: Vec<usize>,
    /// `None` while the retention is kept whole.
    horizon: Option<Duration>,
    stepped: Moment,
}

/// What mirrors must give up while their process is short of memory.
#[derive(Clone, Copy)]
pub struct Shortage {
    pub horizon: Duration,
    /// A mirror gives up nothing for this long after a stream has wanted more of its past.
    pub spared_for: Duration,
    /// The horizon can come no closer, and the process still holds more than its budget.
    pub is_acute: bool,
}

impl HistoryBudget {
    pub fn new(bytes: usize) -> Self {
        Self { bytes, state: Arc::default() }
    }

    /// Takes what one thread holds. Call every few tens of milliseconds.
    pub(crate) fn weigh(&self, now: Moment, world: &World, thread: usize, bytes: usize) -> Option<Shortage> {
        let mut state = self.state.lock().expect("no holder of this lock panics");
        let State { held, horizon, stepped } = &mut *state;
        held.resize(held.len().max(thread + 1), 0);
        held[thread] = bytes;
        let total: usize = held.iter().sum();
        let (kept, least) =
            (world.retention + RETENTION_SLACK, world.assured_retention() / ONE_IN + RETENTION_SLACK);
        if now >= *stepped + STEP_EVERY {
            let (passed, old) = (now - std::mem::replace(stepped, now), horizon.unwrap_or(kept));
            let new = if total > self.bytes { least.max(old - old / ONE_IN) } else { old + passed };
            *horizon = Some(new).filter(|new| *new < kept);
        }
        let spared_for = if total / SPARED_UP_TO_TIMES > self.bytes { least } else { kept };
        horizon.map(|horizon| Shortage {
            horizon,
            spared_for,
            is_acute: total > self.bytes && horizon == least,
        })
    }
}

/// The history that one mirror has given up for the budget, and would otherwise still have. Nodes have that too.
#[derive(Default)]
pub struct Cuts(VecDeque<Cut>);

pub struct Cut {
    /// The position that was the oldest before it, and the stamp there.
    pub after: (Position, Stamp),
    /// No transaction in it was mirrored later.
    pub mirrored: Moment,
    /// The position of the last change that the mirror has lacked since.
    pub last_change: Position,
}

impl Cuts {
    pub fn add(&mut self, cut: Cut) {
        self.0.push_back(cut);
    }

    /// Whether the mirror would have all of this past, but for its cuts.
    pub fn cover(&self, since: Since) -> bool {
        self.0.iter().any(|Cut { after: (oldest, stamp), .. }| match since {
            Since::Position(position) => position >= *oldest,
            Since::Stamp(wanted) => wanted >= *stamp,
        })
    }

    /// Takes out a cut that is all older than `kept`.
    pub fn pop_expired(&mut self, now: Moment, kept: Duration) -> Option<Cut> {
        self.0.pop_front_if(|cut| now - cut.mirrored > kept)
    }
}
