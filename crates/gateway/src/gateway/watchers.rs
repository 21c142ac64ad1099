//! Tells the writers of busy zones how late their watchers are, so that they can limit whoever makes them late.
//!
//! Each client counts for one zone: the busiest that it reads. So a crowd counts for a flood across the border, and a quiet
//! zone is never blamed for the crowd beside it. Prompt threads report too, since a writer must be able to tell a slow
//! gateway from a zone that is too busy for all of them. See `journal/charging-callers.md`.

use super::Gateway;
use crate::connection::{Connection, Parked};
use crate::scheduler::Standing;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::versions::ClusterVersion;
use zonedb_format::watchers::{PROMPT_WITHIN, REPORT_EVERY, REPORT_LATE_EVERY, Watchers};
use zonedb_model::{FastMap, Moment, NodeId, ShardId};

/// When a thread last reported its watchers, and whether some client was not prompt then.
#[derive(Default)]
pub(super) struct LastCensus {
    at: Moment,
    was_late: bool,
}

impl Gateway {
    /// Call it at each upkeep.
    pub(super) fn report_watchers(&mut self) {
        let cx = &mut self.cx;
        let is_late = cx.scheduler.longest_wait(cx.now) > cx.config.longest_tick + PROMPT_WITHIN;
        let every = if is_late || self.last_census.was_late { REPORT_LATE_EVERY } else { REPORT_EVERY };
        if cx.now - self.last_census.at < every || cx.map().cluster_version < ClusterVersion::FOURTH {
            return;
        }
        self.last_census = LastCensus { at: cx.now, was_late: is_late };
        let mut reports = BTreeMap::<NodeId, Vec<_>>::new();
        for watchers in self.count_watchers() {
            reports.entry(self.cx.cluster.writer(watchers.zone)).or_default().push(watchers);
        }
        for (node, mut report) in reports {
            report.sort_unstable_by_key(|it| (it.zone, it.are_guests));
            self.cx.effects.send(node, Message::Watchers(report));
        }
    }

    fn count_watchers(&self) -> Vec<Watchers> {
        let cx = &self.cx;
        let busy = cx.scheduler.busy_zones(cx.now, &cx.config);
        if busy.is_empty() {
            return Vec::new();
        }
        let wait_of = cx.scheduler.wait_by_standing(cx.now);
        let vote = |zone: Option<ShardId>, it: &Standing| Some(((zone?, it.is_guest), wait_of(it)));
        let of_parked = |it: &Parked| vote(busiest(&busy, it.member.shards_in_sweep()), &it.standing);
        let of_other = |it: &Connection| vote(busiest(&busy, it.stream.frontier().shards()), &it.standing);
        let mut waits = FastMap::<_, Vec<Duration>>::default();
        for (who, wait) in self.clients.read_each(of_parked, of_other).flatten() {
            waits.entry(who).or_default().push(wait);
        }
        let sum_up = |((zone, are_guests), mut waits): (_, Vec<Duration>)| {
            let count = waits.len();
            let lateness = waits.select_nth_unstable(count / 2).1.saturating_sub(cx.config.longest_tick);
            Watchers { gateway: cx.config.id, zone, are_guests, count: count as u32, lateness }
        };
        waits.into_iter().map(sum_up).collect()
    }
}

/// `busy` has the work that each busy zone's feed brings.
#[inline]
fn busiest(busy: &FastMap<ShardId, Duration>, read: impl Iterator<Item = ShardId>) -> Option<ShardId> {
    read.filter_map(|zone| Some((*busy.get(&zone)?, zone))).max().map(|(_, zone)| zone)
}
