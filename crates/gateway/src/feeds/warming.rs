//! Which zones a thread mirrors ahead of need, for the clients that it would take over from a failed gateway.
//!
//! Fetching their mirrors would otherwise be half of those clients' wait. Warm mirrors take only what is spare: they go
//! while the thread or the nodes are short of time, or the process of memory. See `journal/warm-standbys.md`.

use super::distance::Distance;
use crate::context::Context;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::{Moment, ShardId, rare};

/// The share of time under strain is an average over about this long, in which one failover counts for little.
const MEMORY: Duration = Duration::from_secs(8);
/// Warm mirrors are given up at the first of these shares, and made again below the second.
const COOLED_AT: f64 = 0.25;
const WARMED_BELOW: f64 = 0.02;
/// A mirror is made only if this many more would fit, since the number of the others keeps changing.
const SLACK: usize = 2;

#[derive(Default)]
pub struct Warming {
    /// The zones that it would need, the most useful first.
    zones: Vec<ShardId>,
    map_version: u64,
    tended: Moment,
    strain: f64,
    is_cooled: bool,
}

impl Warming {
    /// Call every few tens of milliseconds, with the number of mirrors of the thread's region and its border. Returns the
    /// zones whose mirrors are to be kept, and for how many of the first a mirror may be made now.
    pub fn plan(&mut self, cx: &Context, needed: usize, is_strained: bool) -> (&[ShardId], usize) {
        let passed = cx.now - std::mem::replace(&mut self.tended, cx.now);
        self.strain +=
            (f64::from(u8::from(is_strained)) - self.strain) * passed.div_duration_f64(MEMORY).min(1.0);
        if !self.is_cooled && self.strain >= COOLED_AT {
            rare!("gateway: warm mirrors are given up");
        }
        self.is_cooled = self.strain >= if self.is_cooled { WARMED_BELOW } else { COOLED_AT };
        // At most as many again, so that an empty world costs nothing.
        let room = if self.is_cooled { 0 } else { cx.config.warm_mirrors.saturating_sub(needed).min(needed) };
        if room > 0 && std::mem::replace(&mut self.map_version, cx.map().version) != cx.map().version {
            self.zones = zones_to_warm(cx);
        }
        (&self.zones[..room.min(self.zones.len())], if is_strained { 0 } else { room.saturating_sub(SLACK) })
    }
}

/// The zones that it stands by for, and then those that touch the most of them, without the ones that it has anyway.
fn zones_to_warm(cx: &Context) -> Vec<ShardId> {
    let (map, grid) = (cx.map(), cx.map().world.grid);
    let mut uses = BTreeMap::<ShardId, (bool, usize)>::new();
    for (&zone, shares) in &map.regions {
        if shares.iter().any(|share| share.is_standby() && share.gateway == cx.config.id) {
            grid.shards_in(grid.area(zone).grown(1)).for_each(|other| uses.entry(other).or_default().1 += 1);
            uses.entry(zone).or_default().0 = true;
        }
    }
    let mut zones =
        Vec::from_iter(uses.keys().copied().filter(|it| Distance::of(cx, *it) == Distance::Standby));
    zones.sort_by_key(|zone| Reverse(uses[zone]));
    zones
}
