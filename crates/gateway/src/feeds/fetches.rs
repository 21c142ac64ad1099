//! The queue of the feed snapshots that a thread wants, and the two budgets for which they wait.
//!
//! - Only a few are under way at a time, from all nodes together. Pongs, answers and live feeds share the thread's input with
//!   them, so this *window* bounds how late those can be. One node may fill half of it, and so holds up no other.
//! - A thread has room for a few far mirrors. The directory gives it its other zones, and so bounds those.
//!
//! Subscriptions within the limits can need more far mirrors than that, and may keep them for good. So the head of the
//! queue never waits for a mirror to be dropped: it goes on an *overdraft*, which is limited only while the
//! thread is short of time or memory. Nobody starves, and a stream that holds some mirrors and lacks others gets them.
//! See `journal/gateway-budgets.md` and `journal/recovery.md`.

use crate::Config;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_format::FeedFilter;
use zonedb_model::{FastMap, Moment, NodeId, ShardId, rare};

/// The weight of a mirror of whole tables. One of a few rows weighs 1.
const WHOLE_WEIGHT: usize = 8;
/// The weight that a strained thread may have on overdraft at once. It is enough for any teleport.
const OVERDRAFT_MAX: usize = 8 * WHOLE_WEIGHT;
/// Each part is taken for this long, whether its mirror has come or not.
const OVERDRAFT_LASTS: Duration = Duration::from_secs(1);

pub fn weight_of(feed_filter: FeedFilter) -> usize {
    if feed_filter.opened().has_a_table_beyond(FeedFilter::default()) { WHOLE_WEIGHT } else { 1 }
}

/// A feed snapshot that one shard's supply wants.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fetch {
    pub node: NodeId,
    pub weight: usize,
    /// The node has been asked for it.
    pub is_under_way: bool,
}

/// The weights that the budgets allow.
#[derive(Clone, Copy)]
pub struct Budgets {
    window: usize,
    a_node: usize,
    pub far: usize,
}

impl Budgets {
    pub fn of(config: &Config) -> Self {
        let window = config.snapshots_at_once * WHOLE_WEIGHT;
        Self { window, a_node: window / 2, far: config.far_mirrors * WHOLE_WEIGHT }
    }
}

#[derive(Default)]
pub struct Fetches {
    /// The shards whose fetches are not under way, oldest first.
    pub waiting: VecDeque<ShardId>,
    /// The weight that is under way from each node that has any.
    loads: FastMap<NodeId, usize>,
    /// The weight of the far mirrors that it has or has asked for.
    pub far_weight: usize,
    /// When each was granted, and its weight.
    overdrafts: Vec<(Moment, usize)>,
    is_strained: bool,
}

impl Fetches {
    /// Notes that a shard's fetch has begun, changed or ended. One that goes on waiting keeps its place.
    pub fn replace(&mut self, shard: ShardId, old: Option<Fetch>, new: Option<Fetch>) {
        let [waited, waits] = [old, new].map(|fetch| fetch.is_some_and(|it| !it.is_under_way));
        match (waited, waits) {
            (false, true) => self.waiting.push_back(shard),
            (true, false) => self.waiting.retain(|other| *other != shard),
            _ => {}
        }
        if let Some(old) = old.filter(|_| !waited) {
            let load = self.loads.get_mut(&old.node).expect("it is under way");
            *load -= old.weight;
            if *load == 0 {
                self.loads.remove(&old.node);
            }
        }
        if let Some(new) = new.filter(|_| !waits) {
            *self.loads.entry(new.node).or_default() += new.weight;
        }
    }

    /// Whether the window has room. A silent node sends nothing, so the tries at a stopped shard take none.
    pub fn has_room(&self, budgets: Budgets, is_silent: impl Fn(NodeId) -> bool) -> bool {
        let coming = self.loads.iter().filter(|(node, _)| !is_silent(**node));
        coming.map(|(_, load)| load).sum::<usize>() < budgets.window
    }

    /// Whether a waiting fetch may go now, if the window has room. If so, the weight that it adds to the far mirrors is counted.
    ///
    /// Whatever finds any room may go, however much it weighs, so that light ones cannot pass a heavy one for ever.
    pub fn admit(&mut self, now: Moment, budgets: Budgets, node: NodeId, far_weight: usize) -> bool {
        if self.loads.get(&node).is_some_and(|load| *load >= budgets.a_node) {
            rare!("gateway: a picture waits for others from its node");
            return false;
        }
        if far_weight > 0 && self.far_weight >= budgets.far && self.is_strained {
            if self.overdrafts.iter().map(|(_, weight)| weight).sum::<usize>() >= OVERDRAFT_MAX {
                rare!("gateway: a far mirror waits for room");
                return false;
            }
            rare!("gateway: a far mirror is made on an overdraft");
            self.overdrafts.push((now, far_weight));
        }
        self.far_weight += far_weight;
        true
    }

    /// Call every few tens of milliseconds. The thread `is_strained` if it is short of time or memory.
    pub fn upkeep(&mut self, now: Moment, is_strained: bool) {
        self.overdrafts.retain(|(granted, _)| now - *granted < OVERDRAFT_LASTS);
        self.is_strained = is_strained;
    }
}
