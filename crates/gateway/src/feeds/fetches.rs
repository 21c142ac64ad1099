//! The queue of the feed snapshots that a thread wants, and the two budgets for which they wait.
//!
//! - Each node is asked for only a few at a time. It sends no more than that at once, and refuses what it has no room for.
//! - A thread has room for a few far mirrors. The directory gives it its other zones, and so bounds those.
//!
//! Subscriptions within the limits can need more far mirrors than that, and may keep them for good. So the head of the
//! queue never waits for a mirror to be dropped: it goes on an *overdraft*, which is quickly renewed only while the
//! thread has time and memory to spare. Nobody starves, and a stream that holds some mirrors and lacks others gets them.
//! See `journal/gateway-budgets.md`.

use crate::Config;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_format::FeedFilter;
use zonedb_model::{FastMap, Moment, NodeId, ShardId, rare};

/// The weight of a mirror of whole tables. One of a few rows weighs 1.
const WHOLE_WEIGHT: usize = 8;
/// The weight that may be on overdraft at once. It is enough for any teleport.
const OVERDRAFT_MAX: usize = 8 * WHOLE_WEIGHT;
/// A mirror that has not come by then is waiting for its node, and gives its part of the overdraft to others.
const OVERDRAFT_LASTS: Duration = Duration::from_millis(200);
/// On a thread that is short of time or memory, each part is taken for this long, whether its mirror has come or not.
const STRAINED_OVERDRAFT_LASTS: Duration = Duration::from_secs(1);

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
    pub a_node: usize,
    pub far: usize,
}

impl Budgets {
    pub fn of(config: &Config) -> Self {
        Self { a_node: config.snapshots_a_node * WHOLE_WEIGHT, far: config.far_mirrors * WHOLE_WEIGHT }
    }
}

#[derive(Default)]
pub struct Fetches {
    /// The shards whose fetches are not under way, oldest first.
    pub waiting: VecDeque<ShardId>,
    /// The weight that is under way from each node.
    loads: FastMap<NodeId, usize>,
    /// The weight of the far mirrors that it has or has asked for.
    pub far_weight: usize,
    /// When each was granted, for which shard, and its weight.
    overdrafts: Vec<(Moment, ShardId, usize)>,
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
            *self.loads.get_mut(&old.node).expect("it is under way") -= old.weight;
        }
        if let Some(new) = new.filter(|_| !waits) {
            *self.loads.entry(new.node).or_default() += new.weight;
        }
        if new.is_none() && !self.is_strained {
            self.overdrafts.retain(|(_, other, _)| *other != shard);
        }
    }

    /// Whether a waiting fetch may go now. If so, the weight that it adds to the far mirrors is counted.
    ///
    /// Whatever finds any room may go, however much it weighs, so that light ones cannot pass a heavy one for ever.
    pub fn admit(
        &mut self,
        now: Moment,
        budgets: Budgets,
        (shard, node): (ShardId, NodeId),
        far_weight: usize,
    ) -> bool {
        if self.loads.get(&node).is_some_and(|load| *load >= budgets.a_node) {
            rare!("gateway: a picture waits for others from its node");
            return false;
        }
        if far_weight > 0 && self.far_weight >= budgets.far {
            if self.overdrafts.iter().map(|(.., weight)| weight).sum::<usize>() >= OVERDRAFT_MAX {
                rare!("gateway: a far mirror waits for room");
                return false;
            }
            rare!("gateway: a far mirror is made on an overdraft");
            self.overdrafts.push((now, shard, far_weight));
        }
        self.far_weight += far_weight;
        true
    }

    /// Call every few tens of milliseconds. The thread `is_strained` if it is short of time or memory.
    pub fn upkeep(&mut self, now: Moment, is_strained: bool) {
        let lasts = if is_strained { STRAINED_OVERDRAFT_LASTS } else { OVERDRAFT_LASTS };
        self.overdrafts.retain(|(granted, ..)| now - *granted < lasts);
        self.is_strained = is_strained;
    }
}
