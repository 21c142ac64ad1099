//! What a reader is sent.

use crate::rig::{Rig, Shape, TEST, ZONE, ms, open};
use zonedb_format::feed::{Ending, FeedEvent, FeedId, FeedRequest, Part, Since, Start};
use zonedb_format::log::Batch;
use zonedb_format::operator::{DirectoryOrder, Order, Role};
use zonedb_format::replication::ReplicaMessage;
use zonedb_format::request::{Ask, Request};
use zonedb_format::{FeedFilter, Message};
use zonedb_model::{Key, NodeId, Position, ShardId, Stamp};
use zonedb_node::Recovered;

fn read(rig: &mut Rig, node: usize, start: Start) -> Vec<FeedEvent> {
    rig.received.clear();
    let feed = FeedId { shard: ZONE, track: 0, opening: rig.now.0 };
    let mut messages = rig.ask(node, open(feed, start));
    rig.run(ms(100));
    messages.append(&mut rig.received);
    messages.into_iter().filter_map(feed_event).collect()
}

fn feed_event(message: Message) -> Option<FeedEvent> {
    if let Message::FeedEvent(event) = message { Some(event) } else { None }
}

fn assert_consecutive(batches: &[Batch]) {
    assert!(batches.windows(2).all(|pair| pair[0].last().next() == pair[1].first));
}

/// Bug x-two-snapshots-joined.
#[test]
fn a_late_copy_of_the_request_for_an_ended_feed_gets_no_second_snapshot() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    rig.run(ms(3000));
    let (feed, [_, follower, _]) = (FeedId { shard: ZONE, track: 0, opening: 1 }, rig.cast());
    for is_first in [true, false] {
        rig.received.clear();
        let mut messages = rig.ask(follower, open(feed, Start::FeedSnapshot(None)));
        rig.run(ms(100));
        messages.append(&mut rig.received);
        let mut events = messages.into_iter().filter_map(feed_event);
        assert_eq!(events.any(|event| matches!(event, FeedEvent::Part { .. })), is_first);
        rig.ask(follower, Message::FeedRequest(FeedRequest::Close(feed)));
    }
}

#[test]
fn a_feed_snapshot_has_its_rows_and_past_and_runs_on_into_batches() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    rig.run(ms(3000));
    let (since, [_, follower, _]) = (rig.auditor.end(ZONE), rig.cast());
    rig.run(ms(500));
    let (mut rows, mut batches, mut parts, mut end) = (0, Vec::new(), 0.., None);
    for event in read(&mut rig, follower, Start::FeedSnapshot(Some(Since::Position(since)))) {
        match event {
            FeedEvent::Part { index, part, .. } => {
                assert_eq!(Some(index), parts.next());
                match part {
                    Part::Rows(more) => rows += more.len(),
                    Part::Condemned(_) | Part::Lull(_) => {}
                    Part::Past(more) => batches.extend(more),
                    Part::End(outline) => end = Some((outline, batches.last().unwrap().last())),
                }
            }
            FeedEvent::Batch { batch, .. } => batches.push(batch),
            other => panic!("{other:?}"),
        }
    }
    let (outline, end_of_past) = end.unwrap();
    assert_consecutive(&batches);
    assert_eq!((rows, outline.position), (6, end_of_past));
    assert!(Position(1) < batches[0].first && batches[0].first < since, "some more than was asked for");
    assert!(outline.stamp_before_past < batches[0].stamp && batches.last().unwrap().first > outline.position);
    assert!(batches.iter().all(|batch| batch.system_state.is_empty()));
}

/// Bug peak-1. A restart makes all entries equally old, so every snapshot after a power cut had the whole log as its past.
#[test]
fn a_restarted_replica_sends_little_more_of_the_past_than_is_asked_for() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    rig.run(ms(6000));
    let too_early = rig.auditor.end(ZONE);
    rig.run(ms(3000));
    let (since, [_, follower, _]) = (rig.auditor.end(ZONE), rig.cast());
    rig.hosts[follower].crash();
    rig.restart(follower);
    rig.until("it has caught up", ms(2000), Rig::is_ready);
    let events = read(&mut rig, follower, Start::FeedSnapshot(Some(Since::Position(since))));
    let first = events.into_iter().find_map(|event| match event {
        FeedEvent::Part { part: Part::Past(batches), .. } => Some(batches[0].first),
        _ => None,
    });
    assert!((too_early..since).contains(&first.unwrap()), "{first:?}, {too_early}, {since}");
}

#[test]
fn a_replica_that_took_a_snapshot_has_the_retained_past_and_no_more() {
    let mut rig = Rig::new(Shape { retention: ms(3000), ..Shape::default() });
    rig.run(ms(12_000));
    let token = rig.auditor.end(ZONE);
    rig.run(ms(1000));
    rig.hosts[1].disk = Recovered::default();
    rig.restart(1);
    rig.until("it is mended", ms(2000), Rig::is_ready);
    assert!(rig.metrics(1).snapshots_installed > 0);

    let events = read(&mut rig, 1, Start::After(token));
    assert!(matches!(&events[0], FeedEvent::Batch { batch, .. } if batch.first == token.next()));
    let events = read(&mut rig, 1, Start::After(Position(1)));
    assert!(matches!(events[..], [FeedEvent::Ended { why: Ending::Trimmed, .. }]));
}

/// Whether the feed is ended as diverged. It must then have sent nothing.
fn diverges(rig: &mut Rig, node: usize, position: Position, stamp: Stamp) -> bool {
    let opening = rig.now.0;
    let mut events = read(rig, node, Start::AfterStamped(position, stamp));
    rig.run(ms(1500));
    events.extend(rig.received.drain(..).filter_map(feed_event));
    events.retain(|event| {
        matches!(event, FeedEvent::Batch { feed, .. } | FeedEvent::Ended { feed, .. } if feed.opening == opening)
    });
    let has_ended =
        events.iter().any(|event| matches!(event, FeedEvent::Ended { why: Ending::Diverged, .. }));
    assert!(!has_ended || events.len() == 1);
    has_ended
}

/// Bug queries-2346.
#[test]
fn a_feed_continues_only_from_a_transaction_that_the_log_has() {
    let mut rig = Rig::new(Shape::default());
    rig.run(ms(1000));
    let ([writer, follower, _], start) = (rig.cast(), rig.auditor.end(ZONE));
    let events = read(&mut rig, writer, Start::After(start.previous()));
    let FeedEvent::Batch { batch, .. } = &events[0] else { panic!("{events:?}") };
    for (position, txn) in (batch.first.0..).map(Position).zip(batch.txns()).take(4) {
        let stamp = txn.unwrap().stamp;
        for node in [writer, follower] {
            assert!(!diverges(&mut rig, node, position, stamp));
            assert!(diverges(&mut rig, node, position, Stamp(stamp.0 - 1)));
        }
    }
}

/// Bug queries-2346. Nobody calls the zone, so its writer has to make the transaction that shows the loss.
#[test]
fn a_quiet_zone_ends_the_feed_of_a_reader_that_has_more_than_its_writer() {
    let mut rig = Rig::new(Shape::default());
    rig.players.active = false;
    rig.run(ms(3000));
    let ([writer, follower, _], end) = (rig.cast(), rig.auditor.end(ZONE));
    let (ahead, stamp) = (Position(end.0 + 5), Stamp(rig.auditor.last_stamp(ZONE).0 + 5));
    assert!(!diverges(&mut rig, follower, ahead, stamp), "a follower may merely be behind");
    assert!(diverges(&mut rig, writer, ahead, stamp));
    assert_eq!(rig.auditor.end(ZONE), end.next());
}

#[test]
fn a_zone_closes_its_time_once_at_the_stamp_asked_for_and_tells_a_filtered_feed_at_once() {
    let mut rig = Rig::new(Shape::default());
    rig.players.active = false;
    rig.run(ms(3000));
    let ([writer, ..], end) = (rig.cast(), rig.auditor.end(ZONE));
    let (feed, feed_filter) = (FeedId { shard: ZONE, track: 0, opening: 1 }, FeedFilter::default());
    let open = FeedRequest::Open { feed, start: Start::After(end), stories: false, feed_filter };
    rig.ask(writer, Message::FeedRequest(open));
    rig.run(ms(100));
    let last = rig.auditor.last_stamp(ZONE).0;
    let mut close = |stamp| {
        let request = Request { ticket: 1, shard: ZONE, awaiting: None, ask: Ask::Close(ZONE, Stamp(stamp)) };
        rig.ask(writer, Message::Request(request));
        rig.run(ms(15));
        rig.received.drain(..).filter_map(feed_event).find_map(|event| match event {
            FeedEvent::Batch { batch, .. } => Some((batch.last().0 - end.0, batch.stamp.0 - last)),
            _ => None,
        })
    };
    let heard = [last + 7, last + 7, last + 3, u64::MAX, last + 9].map(&mut close);
    assert_eq!(heard, [Some((1, 7)), None, None, None, Some((2, 9))]);
}

/// Bug streams-3. The folders may have been put back, and a token may know another transaction at that position.
#[test]
fn the_first_closing_after_a_restart_is_no_earlier_than_the_restart() {
    let mut rig = Rig::new(Shape::default());
    rig.players.active = false;
    rig.run(ms(3000));
    (0..3).for_each(|node| rig.hosts[node].crash());
    (0..3).for_each(|node| rig.restart(node));
    rig.run(ms(8000));
    let ([writer, ..], last) = (rig.cast(), rig.auditor.last_stamp(ZONE).0);
    let request = Request { ticket: 1, shard: ZONE, awaiting: None, ask: Ask::Close(ZONE, Stamp(last + 1)) };
    rig.ask(writer, Message::Request(request));
    rig.run(ms(300));
    assert!(rig.auditor.last_stamp(ZONE).0 > last + 1_000_000);
}

/// Bugs cuts-3 and ledger-4.
#[test]
fn a_gateway_is_told_of_the_empty_transactions_that_have_expired() {
    let mut rig = Rig::new(Shape { retention: ms(1000), ..Shape::default() });
    rig.run(ms(2000));
    rig.players.active = false;
    rig.run(ms(3000));
    let ([writer, follower, _], end) = (rig.cast(), rig.auditor.end(ZONE));
    for _ in 0..150 {
        rig.ask(
            writer,
            Message::Request(Request { ticket: 1, shard: ZONE, awaiting: None, ask: Ask::Head(ZONE) }),
        );
        rig.run(ms(100));
    }
    assert!(matches!(
        read(&mut rig, follower, Start::After(end))[..],
        [FeedEvent::Ended { why: Ending::Trimmed, .. }]
    ));
    // Bug tally-4. A gateway remembers where they begin, so it is told that for an expired token too.
    for (opening, since, is_served) in [(1, end, true), (2, Position(1), false)] {
        let (feed, start) =
            (FeedId { shard: ZONE, track: 0, opening }, Start::FeedSnapshot(Some(Since::Position(since))));
        let open = FeedRequest::Open { feed, start, stories: false, feed_filter: FeedFilter::ALL };
        let mut messages = rig.ask_as(crate::rig::GATEWAY, follower, Message::FeedRequest(open));
        rig.run(ms(100));
        messages.append(&mut rig.received);
        let events = Vec::from_iter(messages.into_iter().filter_map(feed_event));
        let [has_lull, has_whole_lull] = [since, end].map(|position| {
            events.iter().any(
                |it| matches!(it, FeedEvent::Part { part: Part::Lull(lull), .. } if lull.covers(position)),
            )
        });
        let past = Vec::from_iter(events.into_iter().flat_map(|event| match event {
            FeedEvent::Part { part: Part::Past(batches), .. } => batches,
            _ => Vec::new(),
        }));
        assert_consecutive(&past);
        assert_eq!([past[0].first == since.next(), has_lull], [false, is_served]);
        assert_eq!([past[0].first == end.next(), has_whole_lull], [false, true]);
    }
}

/// Bug brink-7.
#[test]
fn a_feed_says_which_batches_are_only_closings() {
    let mut rig = Rig::new(Shape::default());
    rig.run(ms(1000));
    rig.players.active = false;
    rig.run(ms(3000));
    let [writer, follower, _] = rig.cast();
    for (opening, node) in (1..).zip([writer, follower]) {
        let (feed, start) = (FeedId { shard: ZONE, track: 0, opening }, Start::After(rig.auditor.end(ZONE)));
        let open = FeedRequest::Open { feed, start, stories: false, feed_filter: FeedFilter::default() };
        rig.ask_as(crate::rig::GATEWAY, node, Message::FeedRequest(open));
        let lulls = |rig: &mut Rig| {
            rig.run(ms(300));
            Vec::from_iter(rig.received.drain(..).filter_map(feed_event).filter_map(|event| match event {
                FeedEvent::Batch { feed: id, batch, .. } if id == feed => Some(batch.is_in_lull()),
                _ => None,
            }))
        };
        let ask = Ask::Close(ZONE, Stamp(rig.auditor.last_stamp(ZONE).0 + 1));
        let early =
            rig.ask(writer, Message::Request(Request { ticket: 1, shard: ZONE, awaiting: None, ask }));
        rig.received.extend(early);
        assert_eq!(lulls(&mut rig), [true]);
        rig.players.active = true;
        rig.run(ms(300));
        rig.players.active = false;
        let blanks = lulls(&mut rig);
        assert!(!blanks.is_empty() && !blanks.contains(&true), "{blanks:?}");
    }
}

#[test]
fn a_past_that_begins_among_closings_says_where_they_began_even_after_a_restart() {
    let mut rig = Rig::new(Shape { retention: ms(1000), ..Shape::default() });
    rig.players.active = false;
    rig.run(ms(3000));
    let ([writer, ..], end, stamp) = (rig.cast(), rig.auditor.end(ZONE), rig.auditor.last_stamp(ZONE));
    let request = |ask| Message::Request(Request { ticket: 1, shard: ZONE, awaiting: None, ask });
    for step in 1..=600 {
        rig.ask(writer, request(Ask::Close(ZONE, Stamp(stamp.0 + step))));
        rig.run(ms(10));
    }
    rig.run(ms(6000));
    (0..3).for_each(|node| rig.hosts[node].crash());
    (0..3).for_each(|node| rig.restart(node));
    rig.run(ms(8000));
    let [writer, follower, _] = rig.cast();
    let events = read(&mut rig, follower, Start::After(end));
    assert!(matches!(events[..], [FeedEvent::Ended { why: Ending::Trimmed, .. }]));
    let lull = |rig: &mut Rig| {
        let events = read(rig, follower, Start::FeedSnapshot(Some(Since::Position(end))));
        events.into_iter().find_map(|event| match event {
            FeedEvent::Part { part: Part::Lull(lull), .. } => Some((lull.after, lull.stamp)),
            _ => None,
        })
    };
    assert_eq!(lull(&mut rig), Some((end, stamp)));
    // A call ends the lull, and a second lull follows.
    rig.players.active = true;
    rig.run(ms(100));
    rig.players.active = false;
    rig.run(ms(200));
    let last_call = rig.auditor.end(ZONE);
    assert!(last_call.0 > end.0 + 600);
    rig.ask(writer, request(Ask::Close(ZONE, Stamp(rig.auditor.last_stamp(ZONE).0 + 1))));
    rig.run(ms(300));
    assert_eq!(lull(&mut rig), Some((end, stamp)));
    rig.run(ms(6000));
    assert_eq!(lull(&mut rig).map(|(after, _)| after), Some(last_call));
}

/// Bugs streams-3 and laps-5. A restart may have put the log back, so a token from before it must be held against a later stamp.
#[test]
fn expired_empty_transactions_are_told_with_the_stamp_of_each_restart_among_them() {
    let asks: [fn(Stamp) -> Ask; 2] = [|last| Ask::Close(ZONE, Stamp(last.0 + 1)), |_| Ask::Head(ZONE)];
    for (ask, restarts_again) in asks.into_iter().flat_map(|ask| [(ask, false), (ask, true)]) {
        let mut rig = Rig::new(Shape { retention: ms(1000), ..Shape::default() });
        rig.run(ms(1000));
        rig.players.active = false;
        rig.run(ms(3000));
        let end = |rig: &Rig| (rig.auditor.end(ZONE), rig.auditor.last_stamp(ZONE));
        let commit = |rig: &mut Rig| {
            let ([writer, ..], ask) = (rig.cast(), ask(end(rig).1));
            rig.ask(writer, Message::Request(Request { ticket: 1, shard: ZONE, awaiting: None, ask }));
            rig.run(ms(100));
            end(rig)
        };
        let before = commit(&mut rig);
        (0..3).for_each(|node| rig.hosts[node].crash());
        (0..3).for_each(|node| rig.restart(node));
        rig.run(ms(8000));
        let first = commit(&mut rig);
        (0..150).for_each(|_| _ = commit(&mut rig));
        if restarts_again {
            (0..3).for_each(|node| rig.hosts[node].crash());
            (0..3).for_each(|node| rig.restart(node));
            rig.run(ms(8000));
        }
        let mut stamp_for = |position: Position| {
            let feed = FeedId { shard: ZONE, track: 0, opening: position.0 };
            let start = Start::FeedSnapshot(Some(Since::Position(position)));
            let open = FeedRequest::Open { feed, start, stories: false, feed_filter: FeedFilter::ALL };
            let [_, follower, _] = rig.cast();
            let mut messages = rig.ask_as(crate::rig::GATEWAY, follower, Message::FeedRequest(open));
            rig.run(ms(100));
            messages.append(&mut rig.received);
            messages.into_iter().filter_map(feed_event).find_map(|event| match event {
                FeedEvent::Part { part: Part::Lull(lull), .. } if lull.covers(position) => Some(lull.stamp),
                _ => None,
            })
        };
        assert!(stamp_for(before.0).is_some_and(|it| it <= before.1), "an honest token has expired");
        assert_eq!(stamp_for(first.0), Some(first.1));
    }
}

/// What is left of laps-5. Only a replica's memory tells of calls that changed nothing, once they have been trimmed.
#[test]
#[should_panic(expected = "laps-5")]
fn a_token_that_has_missed_only_rejected_calls_outlasts_a_restart() {
    let mut rig = Rig::new(Shape { retention: ms(1000), ..Shape::default() });
    rig.players.active = false;
    rig.run(ms(3000));
    let token = rig.auditor.end(ZONE);
    let grid = rig.hosts[0].node.as_ref().unwrap().map().unwrap().world.grid;
    for stranger in (100..).filter(|key| grid.home(Key(*key)) == ZONE).take(150) {
        let ([writer, ..], born) = (rig.cast(), rig.hosts[0].wall(rig.now));
        rig.ask(writer, Message::Request(crate::clocks::call_of(stranger, born)));
        rig.run(ms(100));
    }
    assert!(rig.auditor.end(ZONE).0 >= token.0 + 150);
    let is_good = |rig: &mut Rig| {
        let feed = FeedId { shard: ZONE, track: 0, opening: rig.now.0 };
        let start = Start::FeedSnapshot(Some(Since::Position(token)));
        let open = FeedRequest::Open { feed, start, stories: false, feed_filter: FeedFilter::ALL };
        let [_, follower, _] = rig.cast();
        let mut messages = rig.ask_as(crate::rig::GATEWAY, follower, Message::FeedRequest(open));
        rig.run(ms(100));
        messages.append(&mut rig.received);
        let mut events = messages.into_iter().filter_map(feed_event);
        events.any(
            |event| matches!(event, FeedEvent::Part { part: Part::Lull(lull), .. } if lull.covers(token)),
        )
    };
    assert!(is_good(&mut rig));
    (0..3).for_each(|node| rig.hosts[node].crash());
    (0..3).for_each(|node| rig.restart(node));
    rig.run(ms(8000));
    assert!(is_good(&mut rig), "laps-5: the token has expired");
}

#[test]
fn what_commits_after_a_long_outage_is_kept_for_the_whole_retention() {
    let mut rig = Rig::new(Shape { retention: ms(5000), ..Shape::default() });
    let [writer, ..] = rig.cast();
    rig.lose(|_, _, replica_message| matches!(replica_message, ReplicaMessage::Appended { .. }));
    rig.run(ms(12_000));
    let token = rig.auditor.end(ZONE);
    rig.lose_nothing();
    rig.run(ms(4500));
    let events = read(&mut rig, writer, Start::After(token));
    assert!(matches!(&events[0], FeedEvent::Batch { batch, .. } if batch.first == token.next()));
    let reaches_back = |event: &FeedEvent| matches!(event, FeedEvent::Part { part: Part::Past(past), .. } if past[0].first <= token.next());
    assert!(
        read(&mut rig, writer, Start::FeedSnapshot(Some(Since::Position(token)))).iter().any(reaches_back)
    );
}

#[test]
fn several_auditors_are_sent_every_batch_but_seldom() {
    let mut rig = Rig::new(Shape::default());
    let ([writer, ..], start) = (rig.cast(), rig.auditor.end(ZONE));
    let mut events = read(&mut rig, writer, Start::After(start));
    let mut sendings = 0;
    for _ in 0..100 {
        rig.run(ms(5));
        sendings += u32::from(!rig.received.is_empty());
        events.extend(rig.received.drain(..).filter_map(feed_event));
    }
    let batch = |event| if let FeedEvent::Batch { batch, .. } = event { Some(batch) } else { None };
    let batches: Vec<_> = events.into_iter().filter_map(batch).collect();
    assert_consecutive(&batches);
    assert!((4..=6).contains(&sendings) && batches.len() > 20, "{sendings} for {}", batches.len());
}

#[test]
fn a_congested_readers_feed_snapshot_waits() {
    let mut rig = Rig::new(Shape::default());
    rig.hosts[0].node.as_mut().unwrap().set_congested(&[TEST].into_iter().collect());
    assert_eq!(read(&mut rig, 0, Start::FeedSnapshot(None)), []);
    rig.hosts[0].node.as_mut().unwrap().set_congested(&Default::default());
    rig.run(ms(10));
    assert!(matches!(rig.received[0], Message::FeedEvent(FeedEvent::Part { index: 0, .. })));
}

#[test]
fn a_replica_that_is_cut_off_says_so_and_one_that_has_restarted_serves_nothing() {
    let mut rig = Rig::new(Shape::default());
    let [_, follower, _] = rig.cast();
    rig.hosts[follower].deaf = true;
    read(&mut rig, follower, Start::FeedSnapshot(None));
    rig.run(ms(1500));
    let last = rig.received.pop();
    assert!(matches!(last, Some(Message::FeedEvent(FeedEvent::Ended { why: Ending::Leaderless, .. }))));

    rig.restart(follower);
    let events = read(&mut rig, follower, Start::After(Position(0)));
    assert!(matches!(events[..], [FeedEvent::Ended { why: Ending::NotHere(None), .. }]));
}

/// It keeps its place until the directory hears that it has left, which may be long after.
#[test]
fn a_follower_that_is_being_replaced_sends_its_readers_to_the_writer() {
    // It keeps no replica of the directory, so maps can be withheld from it.
    const LEAVER: usize = 5;
    let mut rig = Rig::new(Shape { nodes: 7, columns: 7, ..Shape::default() });
    let follows = |shard: &ShardId| rig.replica(LEAVER, *shard).is_some_and(|it| it.role == Role::Follower);
    let shard = (0..7).map(ShardId).find(follows).unwrap();
    let is_sent_on = |message: &Message| {
        matches!(message, Message::FeedEvent(FeedEvent::Ended { why: Ending::NotHere(Some(_)), .. }))
    };
    rig.ask(LEAVER, open(FeedId { shard, track: 0, opening: 1 }, Start::After(Position(0))));
    rig.run(ms(1100));
    assert!(!rig.received.iter().any(is_sent_on));

    let node = NodeId(LEAVER as u32);
    (0..3).for_each(|host| {
        _ = rig.order(host, Order::Directory(DirectoryOrder::Drain { node, draining: true }))
    });
    rig.until("it is leaving", ms(5000), |rig| {
        !rig.hosts[LEAVER].node.as_ref().unwrap().map().unwrap().placement(shard).leaving.is_empty()
    });
    rig.hosts[LEAVER].gets_no_maps = true;
    rig.run(ms(3000));
    assert!(rig.received.iter().any(is_sent_on));
    assert!(rig.replica(LEAVER, shard).unwrap().position < rig.auditor.end(shard), "it has been left behind");

    let feed = FeedId { shard, track: 0, opening: 2 };
    rig.received = rig.ask(LEAVER, open(feed, Start::After(Position(0))));
    rig.run(ms(50));
    assert!(is_sent_on(&rig.received.pop().unwrap()));
    let Some(FeedEvent::Batch { batch, .. }) = rig.received.pop().and_then(feed_event) else {
        panic!("no batch")
    };
    assert_eq!(batch.last(), rig.replica(LEAVER, shard).unwrap().position, "it first gives all that it has");
}

#[test]
fn feed_snapshots_do_not_wait_for_the_pauses_of_a_replica_with_many_readers() {
    let mut rig = Rig::new(Shape::default());
    let [writer, ..] = rig.cast();
    rig.received.clear();
    let mut messages = Vec::new();
    for track in 0..250 {
        messages.extend(
            rig.ask(writer, open(FeedId { shard: ZONE, track, opening: 1 }, Start::FeedSnapshot(None))),
        );
    }
    rig.run(ms(30));
    let is_end = |event: &FeedEvent| matches!(event, FeedEvent::Part { part: Part::End(_), .. });
    let events = messages.into_iter().chain(rig.received.drain(..)).filter_map(feed_event);
    assert_eq!(events.filter(is_end).count(), 250);
}

/// Its readers are sent to the writer meanwhile, which may be unable to serve them either (S6).
#[test]
fn the_retention_does_not_pass_while_a_follower_with_a_slow_disk_serves_no_feeds() {
    let mut rig = Rig::new(Shape { retention: ms(5000), ..Shape::default() });
    let [_, follower, _] = rig.cast();
    let token = rig.auditor.end(ZONE);
    rig.hosts[follower].sync_time = ms(600);
    rig.run(ms(15_000));
    rig.hosts[follower].sync_time = ms(1);
    let is_served =
        |events: &[FeedEvent]| !matches!(events, [FeedEvent::Ended { why: Ending::NotHere(_), .. }, ..] | []);
    let mut events = Vec::new();
    while !is_served(&events) {
        rig.run(ms(200));
        events = read(&mut rig, follower, Start::After(token));
    }
    assert!(
        matches!(&events[0], FeedEvent::Batch { batch, .. } if batch.first == token.next()),
        "{events:?}"
    );
}
