//! The queue of the feed snapshots that a thread wants, and the two budgets for which they wait.
//!
//! - Only a few are under way at a time, from all nodes together. Pongs, answers and live feeds share the thread's input with
//!   them, so this *window* bounds how late those can be. One node may fill half of it, and so holds up no other.
//!   Nodes that answer and send none take no room meanwhile, up to a few windows, and keep their requests.
//! - A thread has room for a few far mirrors. The directory gives it its other zones, and so bounds those.
//!
//! Subscriptions within the limits can need more far mirrors than that, and may keep them for good. So the head of the
//! queue never waits for a mirror to be dropped: it goes on an *overdraft*, which is limited only while the
//! thread is short of time or memory. Nobody starves, and a stream that holds some mirrors and lacks others gets them.
//!
//! A stream that has followed its player into far zones stands still until it has them all, holds those that have come, and
//! needs a longer past of each with every second. So the queue is in the order of the pasts, oldest first, which finishes one
//! stream before the next. And such a fetch needs no overdraft for lack of time, since putting it off only adds to the work.
//! Only a zone that many streams wait for, such as a stage that is watched from afar, goes before those.
//! See `journal/gateway-budgets.md` and `journal/recovery.md`.

use crate::Config;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_format::FeedFilter;
use zonedb_format::feed::Since;
use zonedb_model::planted::Bug;
use zonedb_model::{FastMap, Moment, NodeId, ShardId, Stamp, rare};

/// The weight of a mirror of whole tables. One of a few rows weighs 1.
const WHOLE_WEIGHT: usize = 8;
/// The weight that a strained thread may have on overdraft at once. It is enough for any teleport.
const OVERDRAFT_MAX: usize = 8 * WHOLE_WEIGHT;
/// Each part is taken for this long, whether its mirror has come or not.
const OVERDRAFT_LASTS: Duration = Duration::from_secs(1);

/// Streams that have reached far zones may fill the room for far mirrors this many times before they need an overdraft.
const REACHED_ROOMS: usize = 6;
/// The age of a past that is wanted from a position is not known. It lines up as if it were this many microseconds old.
const RESUMED_AGE: u64 = 10_000_000;

/// A node is idle once it has answered so many renewals of a snapshot, and has sent no part of any. Those answers come the
/// same way as the parts, so no node seems idle to a thread that is only behind with its input.
const IDLE_AFTER_RENEWALS: u32 = 4;
/// Idle nodes may all begin to send at once, so with theirs a thread has no more than this many windows under way.
const WINDOWS_MAX: usize = 4;

pub fn weight_of(feed_filter: FeedFilter) -> usize {
    if feed_filter.opened().has_a_table_beyond(FeedFilter::default()) { WHOLE_WEIGHT } else { 1 }
}

/// A feed snapshot that one shard's supply wants.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fetch {
    pub node: NodeId,
    pub weight: usize,
    pub since: Option<Since>,
    /// Many streams stand still until it has come.
    pub is_for_many: bool,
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
        let at_once = if Bug::FetchAllAtOnce.is_planted() { 1000 } else { config.snapshots_at_once };
        let window = at_once * WHOLE_WEIGHT;
        Self { window, a_node: window / 2, far: config.far_mirrors * WHOLE_WEIGHT }
    }
}

#[derive(Default)]
pub struct Fetches {
    /// The shards whose fetches are not under way, in the order of the stamps from which they are wanted.
    pub waiting: VecDeque<(Stamp, ShardId)>,
    /// The latest stamp from which any has been wanted.
    latest: Stamp,
    /// What is under way from each node that has any.
    loads: FastMap<NodeId, Load>,
    /// The weight of the far mirrors that it has or has asked for.
    pub far_weight: usize,
    /// When each was granted, and its weight.
    overdrafts: Vec<(Moment, usize)>,
    strain: Strain,
}

/// What a thread is short of.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Strain {
    #[default]
    None,
    Time,
    Memory,
}

#[derive(Default)]
struct Load {
    weight: usize,
    /// How many renewals of those snapshots the node has answered since its last part.
    idle_renewals: u32,
}

impl Fetches {
    /// Notes that a shard's fetch has begun, changed or ended. One that goes on waiting loses no place.
    pub fn replace(&mut self, shard: ShardId, old: Option<Fetch>, new: Option<Fetch>) {
        let [waited, waits] = [old, new].map(|fetch| fetch.is_some_and(|it| !it.is_under_way));
        let place = waited.then(|| self.waiting.iter().position(|(_, other)| *other == shard)).flatten();
        match (place, new.filter(|_| waits).map(|fetch| self.rank(fetch))) {
            (Some(place), Some(rank)) if self.waiting[place].0 <= rank => {}
            (place, rank) => {
                place.and_then(|place| self.waiting.remove(place));
                if let Some(rank) = rank {
                    self.waiting.insert(self.waiting.partition_point(|(it, _)| *it <= rank), (rank, shard));
                }
            }
        }
        if let Some(old) = old.filter(|_| !waited) {
            let load = self.loads.get_mut(&old.node).expect("it is under way");
            load.weight -= old.weight;
            if load.weight == 0 {
                self.loads.remove(&old.node);
            }
        }
        if let Some(new) = new.filter(|_| !waits) {
            self.loads.entry(new.node).or_default().weight += new.weight;
        }
    }

    /// Where a fetch lines up. One that needs no past goes behind all that are known.
    fn rank(&mut self, fetch: Fetch) -> Stamp {
        match fetch.since {
            _ if fetch.is_for_many => Stamp(0),
            Some(Since::Stamp(stamp)) => {
                self.latest = self.latest.max(stamp);
                stamp
            }
            Some(Since::Position(_)) => Stamp(self.latest.0.saturating_sub(RESUMED_AGE).max(1)),
            None => self.latest.max(Stamp(1)),
        }
    }

    /// A node has sent a part of some snapshot.
    pub fn note_part(&mut self, node: NodeId) {
        self.loads.entry(node).and_modify(|load| load.idle_renewals = 0);
    }

    /// A node has said that it has yet to finish some snapshot.
    pub fn note_renewal(&mut self, node: NodeId) {
        self.loads.entry(node).and_modify(|load| load.idle_renewals = load.idle_renewals.saturating_add(1));
    }

    /// Whether the window has room. A silent node sends nothing, so the tries at a stopped shard take none.
    pub fn has_room(&self, budgets: Budgets, is_silent: impl Fn(NodeId) -> bool) -> bool {
        let coming = self.loads.iter().filter(|(node, _)| !is_silent(**node));
        let sending = coming.clone().filter(|(_, load)| load.idle_renewals < IDLE_AFTER_RENEWALS);
        sending.map(|(_, load)| load.weight).sum::<usize>() < budgets.window
            && coming.map(|(_, load)| load.weight).sum::<usize>() < WINDOWS_MAX * budgets.window
    }

    /// Whether a waiting fetch may go now, if the window has room. If so, the weight that it adds to the far mirrors is counted.
    ///
    /// Whatever finds any room may go, however much it weighs, so that light ones cannot pass a heavy one for ever.
    pub fn admit(&mut self, now: Moment, budgets: Budgets, fetch: Fetch, far_weight: usize) -> bool {
        if self.loads.get(&fetch.node).is_some_and(|load| load.weight >= budgets.a_node) {
            rare!("gateway: a picture waits for others from its node");
            return false;
        }
        let room = match (self.strain, fetch.since) {
            (Strain::None, _) => usize::MAX,
            (Strain::Time, Some(Since::Stamp(_))) => REACHED_ROOMS * budgets.far,
            _ => budgets.far,
        };
        if far_weight > 0 && self.far_weight >= room {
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

    /// Call every few tens of milliseconds.
    pub fn upkeep(&mut self, now: Moment, strain: Strain) {
        self.overdrafts.retain(|(granted, _)| now - *granted < OVERDRAFT_LASTS);
        self.strain = strain;
    }
}
