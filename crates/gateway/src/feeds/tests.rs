//! One shard's supply, against a node that the test plays.

use super::*;
use crate::HistoryBudget;
use crate::effects::Effect;
use zonedb_format::Peer;
use zonedb_format::feed::{Ending, Outline, Part, Start};
use zonedb_format::log::{Batch, Change, Txn};
use zonedb_model::{Cells, Key, Point, Rect, RowId, Stamp, TableId, Value, codec};

const ZONE: ShardId = ShardId(0);
const NODE: NodeId = NodeId(1);

struct Rig(Context, Feeds);

impl Rig {
    /// With a mirror of one table, at position 10.
    fn new() -> (Self, FeedId) {
        let (mut rig, feed) = Self::wanting(FeedFilter::of([TableId(0)]));
        rig.send_feed_snapshot(feed, 10);
        (rig, feed)
    }

    fn wanting(feed_filter: FeedFilter) -> (Self, FeedId) {
        let cx = crate::testing::context();
        let feeds = Feeds::new(cx.map().world.clone());
        let mut rig = Self(cx, feeds);
        rig.1.want(&mut rig.0, Want { shard: ZONE, since: None, feed_filter });
        let feed = rig.feed_snapshot_asked();
        (rig, feed)
    }

    fn feed_snapshot_asked(&mut self) -> FeedId {
        self.feed_snapshot_asked_of().expect("a picture was asked for").1
    }

    fn feed_snapshot_asked_of(&mut self) -> Option<(NodeId, FeedId)> {
        self.0.effects.0.drain(..).find_map(|effect| match effect {
            Effect::Send(
                Peer::Node(node),
                Message::FeedRequest(FeedRequest::Open { feed, start: Start::FeedSnapshot(_), .. }),
            ) => Some((node, feed)),
            _ => None,
        })
    }

    fn send_feed_snapshot(&mut self, feed: FeedId, at: u64) {
        let (position, stamp) = (Position(at), Stamp(at));
        let part = Part::End(Outline { position, stamp, stamp_before_past: stamp, ..Outline::default() });
        self.send(FeedEvent::Part { feed, index: 0, part, game_version: 0 });
    }

    fn send_txn(&mut self, feed: FeedId, at: u64) {
        self.send(FeedEvent::Batch { feed, batch: batch_of(at, None), game_version: 0 });
    }

    fn send(&mut self, event: FeedEvent) {
        self.1.on_event(&mut self.0, NODE, event);
    }

    fn span(&self) -> (u64, u64) {
        let mirror = self.1.mirror(ZONE).expect("it is mirrored");
        (mirror.history.oldest().0, mirror.head().0)
    }
}

fn batch_of(at: u64, change: Option<Change>) -> Batch {
    let txn = Txn { stamp: Stamp(at), changes: change.into_iter().collect(), ..Txn::default() };
    Batch {
        first: Position(at),
        count: 1,
        stamp: Stamp(at),
        txns: codec::encode(&txn).into(),
        ..Batch::default()
    }
}

/// A row that no feed snapshot has had goes from one `x` to another.
fn step(at: u64, from_m: i32, to_m: i32) -> Batch {
    let [old, new] = [from_m, to_m].map(|x| Cells::numbered([Value::Point(Point { x: x * 1000, y: 0 })]));
    batch_of(at, Some(Change::Update { id: RowId::new(TableId(0), Key(7)), old, new }))
}

fn small_view() -> Want {
    let area = Rect::around(Point { x: 100_000, y: 0 }, 20_000);
    Want { shard: ZONE, since: None, feed_filter: FeedFilter::of_window([TableId(0)], area) }
}

#[test]
fn batches_wait_for_a_reader_and_keep_their_times_but_not_behind_a_gap_or_for_a_waiter() {
    let (mut rig, feed) = Rig::new();
    rig.0.scheduler.tick.update(Duration::from_secs(1), 1e6, &rig.0.config);
    let arrive = |rig: &mut Rig, at: u64| {
        rig.0.now = Moment(at * 1000);
        rig.1.on_arrival(
            &mut rig.0,
            NODE,
            FeedEvent::Batch { feed, batch: batch_of(at, None), game_version: 0 },
        );
        rig.span().1
    };
    assert_eq!([11, 12, 13, 14].map(|at| arrive(&mut rig, at)), [11; 4]);
    assert_eq!(rig.1.arrivals.stamp(ZONE), Stamp(14));
    rig.0.now = Moment(14_500);
    rig.1.catch_up(&mut rig.0, ZONE);
    let history = &rig.1.mirror(ZONE).unwrap().history;
    let came = [11, 12, 13].map(|at| history.mirrored_after(Position(at)));
    assert_eq!(came, [12_000, 13_000, 14_000].map(|it| Some(Moment(it))));

    rig.1.wake_when(ZONE, Awaited::Stamp(Stamp(16)), ASKER);
    assert_eq!([15, 16, 17].map(|at| arrive(&mut rig, at)), [15, 16, 16]);
    assert_eq!(rig.1.woken, [ASKER]);

    let reopened = rig.0.metrics.feeds_reopened;
    assert_eq!(arrive(&mut rig, 19), 17);
    assert_eq!(rig.0.metrics.feeds_reopened, reopened + 1);
}

#[test]
fn a_window_serves_until_a_row_moves_in_and_then_the_whole_table_is_fetched() {
    let (mut rig, old) = Rig::wanting(small_view().feed_filter);
    rig.send_feed_snapshot(old, 10);
    rig.send(FeedEvent::Batch { feed: old, batch: step(11, 300, 200), game_version: 0 });
    assert!(rig.1.has(&small_view()));
    rig.send(FeedEvent::Batch { feed: old, batch: step(12, 200, 110), game_version: 0 });
    rig.send_txn(old, 13);
    assert_eq!((rig.span(), rig.1.has(&small_view())), ((10, 13), false));

    rig.1.want(&mut rig.0, small_view());
    let new = rig.feed_snapshot_asked();
    rig.send_feed_snapshot(new, 13);
    assert!(rig.1.has(&Want { feed_filter: FeedFilter::of([TableId(0)]), ..small_view() }));
}

#[test]
fn a_window_does_not_serve_if_a_row_has_just_moved_out() {
    for (from, serves) in [(200, true), (110, false)] {
        let (mut rig, feed) = Rig::wanting(small_view().feed_filter);
        let outline = Outline {
            position: Position(10),
            stamp: Stamp(10),
            stamp_before_past: Stamp(9),
            ..Outline::default()
        };
        rig.send(FeedEvent::Part {
            feed,
            index: 0,
            part: Part::Past(vec![step(10, from, 300)]),
            game_version: 0,
        });
        rig.send(FeedEvent::Part { feed, index: 1, part: Part::End(outline), game_version: 0 });
        assert_eq!((rig.span(), rig.1.has(&small_view())), ((9, 10), serves));
    }
}

#[test]
fn a_mirror_moves_on_while_it_is_widened_and_never_steps_back() {
    let (mut rig, old) = Rig::new();
    let wide = Want { shard: ZONE, since: None, feed_filter: FeedFilter::ALL };
    rig.1.want(&mut rig.0, wide);
    let new = rig.feed_snapshot_asked();
    assert_ne!(old.track, new.track, "the node would drop the old feed");

    rig.send_txn(old, 11);
    rig.send_feed_snapshot(new, 10);
    assert_eq!((rig.span(), rig.1.has(&wide)), ((10, 11), false));
    rig.send_txn(new, 11);
    assert_eq!((rig.span(), rig.1.has(&wide)), ((10, 11), true));
    rig.send_txn(old, 12);
    assert_eq!(rig.span(), (10, 11));
}

/// Bug queries-2346. The old feed has not been heard from since the loss.
#[test]
fn a_wider_mirror_of_another_history_does_not_take_over() {
    for (stamp, lost) in [(10, None), (50, Some(ZONE))] {
        let (mut rig, _) = Rig::new();
        rig.1.want(&mut rig.0, Want { shard: ZONE, since: None, feed_filter: FeedFilter::ALL });
        let feed = rig.feed_snapshot_asked();
        rig.send_feed_snapshot(feed, 9);
        let batch = Batch { first: Position(10), ..batch_of(stamp, None) };
        rig.send(FeedEvent::Batch { feed, batch, game_version: 0 });
        assert_eq!(rig.1.diverged_shard(), lost);
        assert_eq!(
            rig.1.has(&Want { shard: ZONE, since: None, feed_filter: FeedFilter::ALL }),
            lost.is_none()
        );
    }
}

#[test]
fn a_mirror_moves_on_while_it_fetches_the_past() {
    let (mut rig, old) = Rig::new();
    assert!(rig.1.want_past(&mut rig.0, ZONE, Since::Position(Position(9))));
    let new = rig.feed_snapshot_asked();
    rig.send_txn(old, 11);
    rig.send_feed_snapshot(new, 9);
    rig.send_txn(new, 10);
    assert_eq!(rig.span(), (10, 11));
    rig.send_txn(new, 11);
    assert_eq!(rig.span(), (9, 11));
}

#[test]
fn a_refused_feed_snapshot_is_asked_of_each_replica_and_then_ever_more_slowly() {
    let (mut rig, _) = Rig::new();
    let mut asked = Vec::new();
    for millisecond in 0..5000 {
        rig.0.now = Moment(millisecond * 1000);
        // Clients that wait say so again and again.
        rig.1.want(&mut rig.0, Want { shard: ZONE, since: None, feed_filter: FeedFilter::ALL });
        rig.1.supply(ZONE).unwrap().readings().last().unwrap().tend(&mut rig.0);
        while let Some((node, feed)) = rig.feed_snapshot_asked_of() {
            asked.push((millisecond, node.0));
            rig.1.on_event(&mut rig.0, node, FeedEvent::Ended { feed, why: Ending::Busy });
        }
    }
    assert_eq!(asked[..3], [(0, 1), (0, 2), (0, 3)]);
    assert!(asked.iter().map(|(_, node)| *node).eq([1, 2, 3].into_iter().cycle().take(asked.len())));
    let pauses = Vec::from_iter(asked[2..].windows(2).map(|pair| pair[1].0 - pair[0].0));
    for (tour, pauses) in pauses.chunks_exact(3).enumerate() {
        assert!(pauses.iter().all(|pause| (25 << tour..=(50 << tour) + 2).contains(pause)), "{asked:?}");
    }
    assert!((15..21).contains(&asked.len()) && pauses[9].abs_diff(pauses[10]) > 2, "{asked:?}");
    assert_eq!(rig.0.cluster.writer(ZONE), NODE, "calls still go to the writer");
}

#[test]
fn parts_of_two_snapshots_are_not_joined() {
    let (mut rig, feed) = Rig::wanting(FeedFilter::ALL);
    for _ in 0..2 {
        rig.send(FeedEvent::Part { feed, index: 0, part: Part::Rows(Vec::new()), game_version: 0 });
    }
    rig.send(FeedEvent::Part { feed, index: 1, part: Part::End(Outline::default()), game_version: 0 });
    assert!(rig.1.mirror(ZONE).is_none() && rig.feed_snapshot_asked() != feed);
}

#[test]
fn nobody_waits_for_a_mirror_while_the_long_past_that_another_asked_for_comes() {
    let cx = crate::testing::context();
    let feeds = Feeds::new(cx.map().world.clone());
    let (mut rig, old) = (Rig(cx, feeds), Since::Position(Position(0)));
    let send_past = |rig: &mut Rig, feed| {
        let txns: Vec<_> = (1..=1_000_000).flat_map(|at| batch_of(at, None).txns).collect();
        let past = Batch { count: 1_000_000, txns: txns.into(), ..batch_of(1, None) };
        rig.send(FeedEvent::Part { feed, index: 0, part: Part::Past(vec![past]), game_version: 0 });
    };
    rig.1.want(&mut rig.0, Want { shard: ZONE, since: Some(old), feed_filter: FeedFilter::ALL });
    let first = rig.feed_snapshot_asked();
    send_past(&mut rig, first);
    let recent = rig.feed_snapshot_asked();
    rig.send_feed_snapshot(recent, 1_000_000);
    assert_eq!(rig.span(), (1_000_000, 1_000_000));

    assert!(rig.1.want_past(&mut rig.0, ZONE, old));
    let long = rig.feed_snapshot_asked();
    send_past(&mut rig, long);
    assert!(rig.feed_snapshot_asked_of().is_none(), "it now comes beside a mirror that serves");
}

/// When and where a feed is opened again, if it brings only a microsecond's transactions in each tenth of a second.
fn moves_of_a_slow_feed(duration: u64, is_awaited: bool) -> Vec<(u64, NodeId)> {
    let (mut rig, feed) = Rig::new();
    let mut opened = Vec::new();
    for tenths in 1..=duration {
        if is_awaited {
            rig.1.want_closing(
                rig.0.now,
                &Closing { stamp: Stamp(100), zones: [ZONE][..].into(), oldest: None },
            );
        }
        rig.0.now = rig.0.now + Duration::from_millis(100);
        rig.0.cluster.on_pong(rig.0.now, NODE, 1, None, &mut rig.0.effects);
        rig.send_txn(feed, 10 + tenths);
        rig.1.upkeep(&mut rig.0, Duration::ZERO);
        opened.extend(rig.0.effects.0.drain(..).filter_map(|effect| match effect {
            Effect::Send(Peer::Node(node), Message::FeedRequest(FeedRequest::Open { .. })) => {
                Some((tenths, node))
            }
            _ => None,
        }));
    }
    opened
}

/// Bug record-1. Batches keep coming, so nothing fails.
#[test]
fn a_feed_that_is_a_second_late_goes_to_another_replica_and_stays_there() {
    assert_eq!(moves_of_a_slow_feed(20, true), [(10, NodeId(2))]);
}

/// Bug waits-6. Each replica would send the backlog again.
#[test]
fn a_feed_that_merely_falls_behind_stays_where_it_is() {
    assert_eq!(moves_of_a_slow_feed(60, false), []);
}

#[test]
fn a_closing_with_an_earlier_stamp_in_the_place_of_a_mirrored_transaction_shows_a_loss() {
    let (mut rig, _) = Rig::new();
    rig.1.want(&mut rig.0, Want { shard: ZONE, since: None, feed_filter: FeedFilter::ALL });
    let (feed, stamp) = (rig.feed_snapshot_asked(), Stamp(9));
    let closing =
        Batch { stamp, txns: codec::encode(&Txn { stamp, ..Txn::default() }).into(), ..batch_of(10, None) };
    let outline = Outline { position: Position(10), stamp, ..Outline::default() };
    for (index, part) in (0..).zip([Part::Past(vec![closing]), Part::End(outline)]) {
        rig.send(FeedEvent::Part { feed, index, part, game_version: 0 });
    }
    assert_eq!(rig.1.diverged_shard(), Some(ZONE));
}

/// The bug stress-5. The zone writes 1 MiB a second, and the retention is a minute.
#[test]
fn a_pin_that_keeps_too_many_bytes_is_given_up_for_good_and_a_later_one_is_not() {
    let (mut rig, feed) = Rig::new();
    let world = rig.1.world().clone();
    let mut oldest = BTreeMap::new();
    for at in 11..=160 {
        rig.0.now = rig.0.now + Duration::from_secs(1);
        let cells = Cells::numbered([Value::Point(Point::default()), Value::Bytes(vec![0; 1 << 20])]);
        let change = Change::Insert(zonedb_model::Row { id: RowId::new(TableId(0), Key(at)), cells });
        rig.send(FeedEvent::Batch { feed, batch: batch_of(at, Some(change)), game_version: 0 });
        rig.1.keep(rig.0.now, ZONE, FeedFilter::of([TableId(0)]));
        for position in [10, 40].into_iter().filter(|position| *position < at) {
            rig.1.pin(rig.0.now, ZONE, Position(position));
        }
        rig.1.supply(ZONE).unwrap().trim(rig.0.now, &world, &mut rig.0.litter);
        rig.1.limit_pins(30 << 20);
        oldest.insert(at, rig.span().0);
    }
    assert_eq!((oldest[&95], oldest[&125]), (10, 40));
    assert!(oldest[&160] > 90, "{oldest:?}");
}

/// The bug stress-10. The first replica has been rebuilt, and the third may have been.
#[test]
fn the_past_is_not_given_up_while_a_replica_that_may_have_it_is_only_busy() {
    for busy in [&[2, 3][..], &[2], &[]] {
        let (mut rig, _) = Rig::new();
        let is_given_up = (0..3000).any(|millisecond| {
            rig.0.now = Moment(millisecond * 1000);
            let is_sought = rig.1.want_past(&mut rig.0, ZONE, Since::Position(Position(5)));
            rig.1.supply(ZONE).unwrap().readings().last().unwrap().tend(&mut rig.0);
            while let Some((node, feed)) = rig.feed_snapshot_asked_of() {
                let (position, stamp) = (Position(10), Stamp(10));
                let part =
                    Part::End(Outline { position, stamp, stamp_before_past: stamp, ..Outline::default() });
                let event = match busy.contains(&node.0) {
                    true => FeedEvent::Ended { feed, why: Ending::Busy },
                    false => FeedEvent::Part { feed, index: 0, part, game_version: 0 },
                };
                rig.1.on_event(&mut rig.0, node, event);
            }
            !is_sought
        });
        assert_eq!(is_given_up, busy.is_empty(), "the past was given up while {busy:?} were busy");
    }
}

/// Bug proof-3. The first search ends at the second replica. The feed is back at the first when the next one begins.
#[test]
fn each_search_for_the_past_asks_every_replica() {
    let (mut rig, _) = Rig::new();
    for (position, holder) in [(9, 2), (8, 3)] {
        while rig.span().0 > position {
            let is_sought = rig.1.want_past(&mut rig.0, ZONE, Since::Position(Position(position)));
            assert!(is_sought, "the past was given up, and node {holder} has it");
            let (node, feed) = rig.feed_snapshot_asked_of().unwrap();
            let at = if node.0 == holder { position } else { 10 };
            let stamp = Stamp(at);
            let outline =
                Outline { position: Position(at), stamp, stamp_before_past: stamp, ..Outline::default() };
            let part = FeedEvent::Part { feed, index: 0, part: Part::End(outline), game_version: 0 };
            rig.1.on_event(&mut rig.0, node, part);
            for at in at + 1..=10 {
                let batch = FeedEvent::Batch { feed, batch: batch_of(at, None), game_version: 0 };
                rig.1.on_event(&mut rig.0, node, batch);
            }
        }
        rig.1.supply(ZONE).unwrap().readings().next().unwrap().reopen_at(&mut rig.0, NODE);
    }
}

/// Bug ledger-8 is open in part.
#[test]
#[should_panic(expected = "no other replica was tried")]
fn a_feed_whose_one_link_is_too_narrow_finds_a_better_one() {
    assert_ne!(moves_of_a_slow_feed(300, false), [], "no other replica was tried");
}

/// A stream that is behind asks by stamp for a zone that its view comes to.
#[test]
fn history_that_was_given_up_for_the_budget_is_fetched_again_only_within_the_retention() {
    let (mut rig, feed) = Rig::new();
    rig.0.config.history = HistoryBudget::new(0);
    for at in 11..=110 {
        rig.0.now = rig.0.now + Duration::from_secs(1);
        rig.0.cluster.on_pong(rig.0.now, NODE, 1, None, &mut rig.0.effects);
        rig.send_txn(feed, at);
        rig.1.keep(rig.0.now, ZONE, FeedFilter::of([TableId(0)]));
        rig.1.upkeep(&mut rig.0, Duration::ZERO);
    }
    assert!(rig.span().0 > 95);
    let is_sought = [45, 50].map(|stamp| rig.1.want_past(&mut rig.0, ZONE, Since::Stamp(Stamp(stamp))));
    assert_eq!(is_sought, [false, true]);
}
