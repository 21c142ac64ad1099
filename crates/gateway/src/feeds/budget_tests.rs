//! The budgets of a thread's feeds, against nodes that the test plays.

use super::*;
use crate::effects::Effect;
use zonedb_format::Peer;
use zonedb_format::feed::{Outline, Part};
use zonedb_model::{Key, Point, Rect, Stamp, TableId};

const CALM: Duration = Duration::from_millis(72);
const SLOW: Duration = Duration::from_millis(400);

struct Rig {
    cx: Context,
    feeds: Feeds,
    /// The requests for feed snapshots that no node has answered.
    asked: Vec<(NodeId, FeedId)>,
}

impl Rig {
    fn new() -> Self {
        let cx = crate::testing::context_with_regions();
        Self { feeds: Feeds::new(cx.map().world.clone()), cx, asked: Vec::new() }
    }

    fn want(&mut self, zones: impl IntoIterator<Item = u16>, feed_filter: FeedFilter) {
        for shard in zones.into_iter().map(ShardId) {
            self.feeds.want(&mut self.cx, Want { shard, since: None, feed_filter });
        }
        self.take_requests();
    }

    fn take_requests(&mut self) {
        for effect in Vec::from_iter(self.cx.effects.0.drain(..)) {
            match effect {
                Effect::Send(Peer::Node(node), Message::FeedRequest(FeedRequest::Open { feed, .. })) => {
                    self.asked.push((node, feed))
                }
                Effect::Send(Peer::Node(node), Message::FeedRequest(FeedRequest::Renew(feeds))) => {
                    let sent = FeedEvent::Sent(feeds.into_iter().map(|feed| (feed, None)).collect());
                    self.feeds.on_event(&mut self.cx, node, sent)
                }
                _ => {}
            }
        }
    }

    /// The nodes answer until they are asked no more, but for the one that is `stuck`.
    fn answer(&mut self, stuck: Option<NodeId>) {
        while let Some(next) = self.asked.iter().position(|(node, _)| Some(*node) != stuck) {
            let ((node, feed), part) = (self.asked.remove(next), Part::End(Outline::default()));
            self.feeds.on_event(
                &mut self.cx,
                node,
                FeedEvent::Part { feed, index: 0, part, game_version: 0 },
            );
            self.take_requests();
        }
    }

    fn upkeep(&mut self, round: Duration) {
        self.cx.now = self.cx.now + Duration::from_millis(50);
        self.feeds.upkeep(&mut self.cx, round);
        self.take_requests();
    }

    fn mirrored(&self, zones: impl IntoIterator<Item = u16>) -> usize {
        zones.into_iter().filter(|zone| self.feeds.mirror(ShardId(*zone)).is_some()).count()
    }

    /// Wants these zones all the time, and returns how many it has after each upkeep.
    fn watch(&mut self, zones: std::ops::Range<u16>, round: Duration, upkeeps: usize) -> Vec<usize> {
        let step = |_| {
            self.upkeep(round);
            self.want(zones.clone(), FeedFilter::ALL);
            self.answer(None);
            self.mirrored(zones.clone())
        };
        (0..upkeeps).map(step).collect()
    }
}

#[test]
fn few_snapshots_are_under_way_at_a_time_and_one_node_holds_up_no_other() {
    let mut rig = Rig::new();
    rig.want(0..90, FeedFilter::ALL);
    assert_eq!(rig.asked.len(), 4);
    rig.answer(Some(NodeId(1)));
    assert_eq!((rig.asked.len(), rig.mirrored(0..90)), (2, 60));
    rig.answer(None);
    assert_eq!(rig.mirrored(0..90), 90);
}

#[test]
fn tries_at_silent_nodes_take_no_room_from_the_others() {
    let mut rig = Rig::new();
    rig.want([0, 3, 1, 4], FeedFilter::ALL);
    [1, 2].into_iter().for_each(|node| rig.cx.cluster.on_link_down(NodeId(node)));
    rig.want([2], FeedFilter::ALL);
    assert_eq!(rig.asked.last().map(|(node, _)| *node), Some(NodeId(3)));
}

/// Bug x-idle-nodes-fill-the-window.
#[test]
fn nodes_that_answer_and_send_no_snapshot_hold_up_no_other() {
    let mut rig = Rig::new();
    rig.want([0, 3, 1, 4], FeedFilter::ALL);
    for _ in 0..3 * 20 {
        rig.upkeep(CALM);
        rig.want(0..90, FeedFilter::ALL);
    }
    assert_eq!(rig.asked.iter().filter(|(node, _)| *node == NodeId(3)).count(), 2);
    rig.answer(None);
    assert_eq!((rig.mirrored(0..90), rig.cx.metrics.feed_snapshots_begun), (90, 90));
}

#[test]
fn a_thread_whose_nodes_all_send_nothing_asks_for_only_a_few_windows() {
    let mut rig = Rig::new();
    (0..90).for_each(|zone| rig.cx.cluster.learn_writer(ShardId(zone), NodeId(zone.into())));
    for _ in 0..20 * 20 {
        rig.want(0..90, FeedFilter::ALL);
        rig.upkeep(CALM);
    }
    assert_eq!(rig.asked.len(), 16);
}

/// Bug peak-1. The thread's input is seconds behind, so it hears nothing of its feeds, though their nodes answer pings.
#[test]
fn snapshots_that_are_long_on_the_way_are_begun_only_once() {
    let mut rig = Rig::new();
    rig.want(0..90, FeedFilter::ALL);
    for _ in 0..8 * 20 {
        rig.cx.now = rig.cx.now + Duration::from_millis(50);
        rig.feeds.upkeep(&mut rig.cx, CALM);
        rig.cx.effects.0.clear();
        rig.want(0..90, FeedFilter::ALL);
    }
    rig.answer(None);
    assert_eq!((rig.mirrored(0..90), rig.cx.metrics.feed_snapshots_begun), (90, 90));
}

#[test]
fn snapshots_that_nobody_wants_any_more_are_not_begun() {
    let mut rig = Rig::new();
    rig.want(300..900, FeedFilter::ALL);
    (0..25).for_each(|_| rig.upkeep(CALM));
    rig.answer(None);
    assert_eq!(rig.cx.metrics.feed_snapshots_begun, 4);
}

#[test]
fn a_threads_own_zones_are_fetched_before_far_ones_that_have_waited_longer() {
    let mut rig = Rig::new();
    rig.want((300..320).chain(0..10), FeedFilter::ALL);
    let mut order = Vec::new();
    while let Some((node, feed)) = (!rig.asked.is_empty()).then(|| rig.asked.remove(0)) {
        order.push(feed.shard.0);
        let part = Part::End(Outline::default());
        rig.feeds.on_event(&mut rig.cx, node, FeedEvent::Part { feed, index: 0, part, game_version: 0 });
        rig.take_requests();
    }
    assert!(order.len() == 30 && order[4..14].iter().all(|zone| *zone < 10), "{order:?}");
}

#[test]
fn a_snapshot_that_waits_for_its_turn_brings_the_longest_past_that_is_wanted_by_then() {
    let mut rig = Rig::new();
    rig.want(0..5, FeedFilter::ALL);
    let since = |position| Some(Since::Position(Position(position)));
    for since in [since(20), since(10), None, since(30)] {
        rig.feeds.want(&mut rig.cx, Want { shard: ShardId(4), since, feed_filter: FeedFilter::ALL });
    }
    let reading = rig.feeds.supply(ShardId(4)).unwrap().readings().next().unwrap();
    assert_eq!(reading.since, since(10));
}

#[test]
fn mirrors_of_single_rows_count_for_less() {
    let mut rig = Rig::new();
    rig.upkeep(SLOW);
    rig.want(300..1000, FeedFilter::of_row(RowId::new(TableId(0), Key(7))));
    rig.answer(None);
    assert_eq!(rig.mirrored(300..1000), 8 * (32 + 8));
}

/// The largest subscription never gives a mirror back, and needs all of them for its first frame.
#[test]
fn a_slow_thread_makes_far_mirrors_beyond_its_budget_slowly_but_surely() {
    let counts = Rig::new().watch(300..556, SLOW, 28 * 20);
    assert_eq!([counts[0], counts[19], counts[20], counts[27 * 20]], [40, 40, 48, 256]);
}

impl Rig {
    /// A stream has followed its player into these zones at this stamp.
    fn reach(&mut self, zones: impl IntoIterator<Item = u16>, stamp: u64) {
        for shard in zones.into_iter().map(ShardId) {
            let since = Some(Since::Stamp(Stamp(stamp)));
            self.feeds.want(&mut self.cx, Want { shard, since, feed_filter: FeedFilter::ALL });
        }
        self.take_requests();
    }
}

/// Bug x-teleports-outlast-a-recovery. Eight a second were fewer than calm play needs.
#[test]
fn a_slow_thread_fetches_the_zones_that_its_streams_have_reached_as_fast_as_they_come_within_a_bound() {
    let mut rig = Rig::new();
    rig.upkeep(SLOW);
    rig.reach(300..900, 5);
    rig.answer(None);
    assert_eq!(rig.mirrored(300..900), 6 * 32 + 8);
}

/// Bug x-teleports-outlast-a-recovery. A stream went to the back of the queue for each zone, and held the others meanwhile.
#[test]
fn the_stream_that_is_furthest_behind_gets_its_next_zone_first() {
    let mut rig = Rig::new();
    (0..20).for_each(|stream| rig.reach([300 + stream], 100 + u64::from(stream)));
    rig.want([500], FeedFilter::ALL);
    rig.reach([600], 100);
    rig.reach([315], 101);
    let order = Vec::from_iter(rig.feeds.fetches.waiting.iter().map(|(_, shard)| shard.0));
    assert!(order.starts_with(&[600, 315, 304]) && order.ends_with(&[319, 500]), "{order:?}");
}

/// Bug x-teleports-outlast-a-recovery. The directory took such threads for slow, and moved their zones.
#[test]
fn a_thread_with_a_backlog_of_teleports_is_loading() {
    let mut rig = Rig::new();
    rig.want(300..400, FeedFilter::ALL);
    let is_loading = [400..410, 410..420].map(|zones| {
        rig.reach(zones, 5);
        rig.upkeep(CALM);
        rig.feeds.has_had_long_queue
    });
    assert_eq!(is_loading, [false, true]);
}

/// Bug x-teleports-outlast-a-recovery. A walk beyond the window takes a second snapshot, of the whole zone.
#[test]
fn a_stream_that_is_further_behind_gets_a_wider_window() {
    let mut rig = Rig::new();
    rig.feeds.present = Stamp(100_000_000);
    let zone_mm = rig.feeds.world.grid.zone_mm;
    let window = |radius| FeedFilter::of_window([TableId(0)], Rect::around(Point { x: 0, y: 0 }, radius));
    let has_wider = [(300, 99_000_000), (301, 80_000_000)].map(|(zone, stamp)| {
        let want =
            Want { shard: ShardId(zone), since: Some(Since::Stamp(Stamp(stamp))), feed_filter: window(0) };
        rig.feeds.want(&mut rig.cx, want);
        rig.feeds.has_asked_for(&Want { feed_filter: window(zone_mm / 8), ..want })
    });
    assert_eq!(has_wider, [false, true]);
}

/// Bug x-teleports-outlast-a-recovery.
#[test]
fn far_zones_are_fetched_ahead_of_need_only_while_nothing_waits() {
    let mut rig = Rig::new();
    [300, 301, 302, 303, 304, 305, 7]
        .into_iter()
        .for_each(|zone| rig.feeds.want_ahead(&mut rig.cx, ShardId(zone)));
    assert_eq!(Vec::from_iter(rig.feeds.supplied.iter().map(|it| it.0)), [7, 300, 301, 302, 303, 304]);
}

/// Bug x-teleports-outlast-a-recovery. A festival's viewers waited for half a minute behind the teleports and single resumes.
#[test]
fn a_far_zone_that_many_streams_wait_for_goes_first() {
    let mut rig = Rig::new();
    let resume = |rig: &mut Rig, zone| {
        let since = Some(Since::Position(Position(1)));
        rig.feeds.want(&mut rig.cx, Want { shard: ShardId(zone), since, feed_filter: FeedFilter::ALL })
    };
    (400..420).for_each(|zone| resume(&mut rig, zone));
    rig.reach(300..320, 5);
    rig.reach([320], 60_000_000);
    for _ in 0..10 {
        resume(&mut rig, 500);
        rig.upkeep(SLOW);
    }
    (0..10).for_each(|_| resume(&mut rig, 600));
    let order = Vec::from_iter(rig.feeds.fetches.waiting.iter().map(|(_, shard)| shard.0));
    assert!(order.starts_with(&[600, 404]) && order.ends_with(&[319, 500, 320]), "{order:?}");
}

#[test]
fn a_thread_with_time_to_spare_makes_them_as_fast_as_they_come() {
    let mut rig = Rig::new();
    rig.want(300..332, FeedFilter::ALL);
    rig.answer(None);
    rig.want(332..556, FeedFilter::ALL);
    assert_eq!(rig.asked.len(), 4);
    rig.answer(None);
    assert_eq!(rig.mirrored(300..556), 256);
}

#[test]
fn far_mirrors_that_do_not_come_soon_give_way_to_others() {
    let mut rig = Rig::new();
    rig.watch(300..332, CALM, 1);
    rig.want((333..357).step_by(3).chain([400]), FeedFilter::ALL);
    rig.answer(Some(NodeId(1)));
    assert_eq!(rig.mirrored([400]), 1);
}

#[test]
fn the_zones_that_the_directory_has_given_a_thread_do_not_wait_behind_far_ones() {
    let mut rig = Rig::new();
    rig.watch(300..400, SLOW, 1);
    rig.watch(0..202, SLOW, 2);
    assert_eq!((rig.mirrored(0..201), rig.mirrored([201])), (201, 0));
    assert_eq!(rig.cx.metrics.mirrors_at, [100, 1, 100, 101]);
}

#[test]
fn a_thread_without_regions_has_no_far_zones() {
    let mut rig = Rig::new();
    rig.cx.config.steers = false;
    assert_eq!(rig.watch(300..556, SLOW, 1), [256]);
}

#[test]
fn idle_far_mirrors_make_room_for_those_that_wait() {
    let mut rig = Rig::new();
    rig.watch(300..340, SLOW, 1);
    // The first forty are idle after 1.8 s. Overdrafts alone would have made sixteen by then.
    assert!(rig.watch(400..440, SLOW, 45)[44] >= 28);
}

/// One crowd with rounds of 52 s kept 758 far mirrors, whose upkeep made its rounds longer still.
#[test]
fn idle_mirrors_go_as_soon_however_long_a_round_takes() {
    let mut rig = Rig::new();
    assert_eq!(rig.watch(300..500, CALM, 1), [200]);
    (0..5 * 20).for_each(|_| rig.upkeep(Duration::from_secs(30)));
    assert_eq!(rig.mirrored(300..500), 0);
}

impl Rig {
    /// Its clients watch the first `needed` zones for so many seconds. Returns the others that it then has mirrors of.
    fn warm_zones(&mut self, needed: u16, seconds: usize, is_strained: bool) -> Vec<u16> {
        self.cx.config.warm_mirrors = 70;
        for _ in 0..20 * seconds {
            self.watch(0..needed, CALM, 1);
            self.feeds.warm(&mut self.cx, is_strained);
        }
        (needed..1000).filter(|zone| self.mirrored([*zone]) == 1).collect()
    }
}

/// Zone 100 is on its border, and zone 199 has a neighbour less that it stands by for.
#[test]
fn a_thread_mirrors_the_zones_that_it_stands_by_for_as_far_as_it_has_room() {
    let warm_zones = |needed| Rig::new().warm_zones(needed, 5, false);
    assert_eq!(warm_zones(40), Vec::from_iter(101..129));
    assert_eq!([0, 10, 70].map(|needed| warm_zones(needed).len()), [0, 8, 0]);
}

#[test]
fn warm_mirrors_outlast_a_short_strain_but_not_a_long_one_and_come_back_after_it() {
    let mut rig = Rig::new();
    let phases = [(5, false), (2, true), (5, false), (8, true), (10, false), (25, false)];
    let counts = phases.map(|(seconds, is_strained)| rig.warm_zones(40, seconds, is_strained).len());
    assert_eq!(counts, [28, 28, 28, 0, 0, 28]);
}
