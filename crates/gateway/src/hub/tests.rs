//! The hub between scripted threads and one scripted node.

use super::{BACKLOG_BYTES, Hub, News, Output};
use std::time::Duration;
use zonedb_format::feed::{EXPIRES_AFTER, Ending, FeedEvent, FeedId, FeedRequest, Outline, Part, Start};
use zonedb_format::log::{Batch, Change, Txn};
use zonedb_format::request::{Ask, Decline, Reply, Request};
use zonedb_format::{FeedFilter, Message, Peer};
use zonedb_model::{Cells, Key, Moment, NodeId, Position, RowId, ShardId, Stamp, TableId, Value, codec};

const NODE: NodeId = NodeId(1);
/// Each thread numbers its own feeds, so they all use the same id.
const OWN: FeedId = FeedId { shard: ShardId(0), track: 0, opening: 1 };

struct Rig {
    hub: Hub,
    now: Moment,
    sent: Vec<Message>,
    delivered: [Vec<News>; 3],
}

impl Rig {
    fn new(backlog_bytes: usize) -> Self {
        Self {
            hub: Hub::new(3, backlog_bytes),
            now: Moment(0),
            sent: Vec::new(),
            delivered: Default::default(),
        }
    }

    fn thread_sends(&mut self, thread: usize, message: Message) {
        self.hub.on_thread(self.now, thread, Peer::Node(NODE), message);
        self.carry_out();
    }

    fn node_sends(&mut self, message: Message) {
        self.hub.on_message(self.now, Peer::Node(NODE), message);
        self.carry_out();
    }

    fn carry_out(&mut self) {
        for output in self.hub.outputs() {
            match output {
                Output::Send(_, message) => self.sent.push(message),
                Output::Deliver { thread, news, .. } => self.delivered[thread].push(news),
            }
        }
    }

    /// Returns the feed that the hub has opened at the node for it, if any.
    fn open(&mut self, thread: usize, start: Start, feed_filter: FeedFilter) -> Option<FeedId> {
        self.sent.clear();
        self.thread_sends(
            thread,
            Message::FeedRequest(FeedRequest::Open { feed: OWN, start, stories: false, feed_filter }),
        );
        self.opened().map(|(feed, ..)| feed)
    }

    fn opened(&self) -> Option<(FeedId, Start, FeedFilter)> {
        self.sent.iter().rev().find_map(|message| match *message {
            Message::FeedRequest(FeedRequest::Open { feed, start, feed_filter, .. }) => {
                Some((feed, start, feed_filter))
            }
            _ => None,
        })
    }

    fn has_closed(&self, feed: FeedId) -> bool {
        self.sent.contains(&Message::FeedRequest(FeedRequest::Close(feed)))
    }

    /// One transaction, which updates a row of this table.
    fn batch(&mut self, feed: FeedId, position: u64, table: u16) {
        let (id, new) = (RowId::new(TableId(table), Key(7)), Cells::numbered([Value::Int(9)]));
        let changes = [Change::Update { id, old: Cells::default(), new }].into();
        let txns = codec::encode(&Txn { stamp: Stamp(position), changes, ..Txn::default() }).into();
        let batch =
            Batch { first: Position(position), count: 1, stamp: Stamp(position), txns, ..Batch::default() };
        self.node_sends(Message::FeedEvent(FeedEvent::Batch { feed, batch, game_version: 1 }));
    }

    fn batches(&self, thread: usize) -> impl Iterator<Item = &Batch> {
        self.delivered[thread].iter().filter_map(|news| match news {
            News::Message(Message::FeedEvent(FeedEvent::Batch { feed: OWN, batch, .. })) => Some(batch),
            _ => None,
        })
    }

    fn positions(&self, thread: usize) -> Vec<u64> {
        self.batches(thread).map(|batch| batch.first.0).collect()
    }

    /// The positions at which the thread was given a change.
    fn changes(&self, thread: usize) -> Vec<u64> {
        let has_change = |txn| matches!(txn, Ok(Txn { changes, .. }) if !changes.is_empty());
        self.batches(thread)
            .filter(|batch| codec::each(&batch.txns).any(has_change))
            .map(|it| it.first.0)
            .collect()
    }
}

fn after(position: u64) -> Start {
    Start::After(Position(position))
}

fn stamped(position: u64) -> Start {
    Start::AfterStamped(Position(position), Stamp(position))
}

fn tables(tables: &[u16]) -> FeedFilter {
    FeedFilter::of(tables.iter().copied().map(TableId))
}

#[test]
fn a_reply_goes_to_the_thread_that_asked_under_its_own_ticket() {
    let mut rig = Rig::new(BACKLOG_BYTES);
    let ask = Ask::Locate(RowId::new(TableId(0), Key(1)));
    let request = Message::Request(Request { ticket: 1 << 60, shard: ShardId(0), awaiting: None, ask });
    (0..3).for_each(|thread| rig.thread_sends(thread, request.clone()));
    let Message::Request(Request { ticket, .. }) = rig.sent[1] else { panic!("it is passed on") };
    let reply = |ticket| Message::Reply(Reply::new(ticket, Err(Decline::Early)));
    rig.node_sends(reply(ticket));
    assert_eq!(rig.delivered, [vec![], vec![News::Message(reply(1 << 60))], vec![]]);
}

#[test]
fn one_ping_a_period_serves_all_threads_and_goes_on_when_its_sender_stops() {
    let mut rig = Rig::new(BACKLOG_BYTES);
    let mut pings_in = |periods: usize, threads: &[usize]| {
        for thread in (0..3).cycle().take(3 * periods) {
            rig.now = rig.now + Duration::from_millis(34);
            threads.contains(&thread).then(|| rig.thread_sends(thread, Message::Ping(None)));
        }
        std::mem::take(&mut rig.sent).len()
    };
    assert_eq!(pings_in(1, &[0, 1, 2]), 3, "a thread's first ping does not wait");
    assert_eq!(pings_in(10, &[0, 1, 2]), 10);
    for thread in 0..3 {
        assert!(pings_in(10, &[thread]) >= 9);
    }
}

#[test]
fn a_thread_hears_of_a_node_that_is_busy_with_another_threads_feed() {
    let mut rig = Rig::new(BACKLOG_BYTES);
    let feed = rig.open(0, after(0), FeedFilter::ALL).unwrap();
    for position in 1..=100 {
        rig.now = rig.now + Duration::from_millis(10);
        rig.batch(feed, position, 1);
    }
    assert_eq!(rig.delivered[1], vec![News::Heard; 6]);
}

/// Bug queries-2346.
#[test]
fn a_thread_shares_a_feed_only_if_it_has_the_same_transaction_at_its_position() {
    let mut rig = Rig::new(BACKLOG_BYTES);
    let live = rig.open(0, after(0), FeedFilter::ALL).unwrap();
    rig.batch(live, 1, 1);
    assert_eq!(rig.open(1, stamped(1), FeedFilter::ALL), None);
    let lost = Start::AfterStamped(Position(2), Stamp(99));
    rig.open(2, lost, FeedFilter::ALL);
    assert_eq!(rig.opened().unwrap().1, lost);
    rig.batch(live, 2, 1);
    assert_eq!(rig.hub.shared_feeds(), 2);
    assert!(rig.open(2, lost, FeedFilter::ALL).is_some());
    rig.batch(live, 3, 1);
    assert_eq!([1, 2].map(|thread| rig.positions(thread)), [vec![2, 3], vec![]]);
}

#[test]
fn a_late_thread_gets_its_own_snapshot_and_backlog_and_then_the_same_bytes_as_the_first() {
    let mut rig = Rig::new(BACKLOG_BYTES);
    let live = rig.open(0, after(0), FeedFilter::ALL).unwrap();
    rig.batch(live, 1, 1);
    let late = rig.open(1, Start::FeedSnapshot(None), FeedFilter::ALL).unwrap();
    assert_eq!(
        rig.open(2, Start::FeedSnapshot(None), FeedFilter::ALL),
        None,
        "a snapshot that has not begun is shared"
    );
    rig.batch(live, 2, 1);
    let part = Part::End(Outline { position: Position(1), ..Outline::default() });
    rig.node_sends(Message::FeedEvent(FeedEvent::Part { feed: late, index: 0, part, game_version: 1 }));
    rig.batch(live, 3, 1);
    rig.batch(late, 2, 1);
    assert_eq!(rig.hub.shared_feeds(), 2);
    rig.batch(late, 3, 1);
    assert!(rig.has_closed(late) && rig.hub.shared_feeds() == 1);
    // The node sends this on both feeds before it hears that one is closed.
    [live, late].into_iter().for_each(|feed| rig.batch(feed, 4, 1));
    assert_eq!(
        [0, 1, 2].map(|thread| rig.positions(thread)),
        [vec![1, 2, 3, 4], vec![2, 3, 4], vec![2, 3, 4]]
    );
    let [first, second] = [0, 1].map(|thread| rig.batches(thread).last().unwrap().txns.as_ptr());
    assert_eq!(first, second);
}

#[test]
fn a_shared_feed_has_the_union_of_its_threads_filters_for_as_long_as_they_read_it() {
    let mut rig = Rig::new(BACKLOG_BYTES);
    let feeds = [0, 1].map(|thread| rig.open(thread, after(0), tables(&[thread as u16])).unwrap());
    (0..2).for_each(|table| rig.batch(feeds[usize::from(table)], 1, table));
    let (both, start, feed_filter) = rig.opened().unwrap();
    assert_eq!((start, feed_filter, rig.hub.shared_feeds()), (stamped(1), tables(&[0, 1]), 1));
    // This was filtered before the node heard of the wider filter.
    rig.batch(feeds[0], 2, 0);
    (2..=5).for_each(|position| rig.batch(both, position, (position % 2) as u16));
    assert_eq!([rig.positions(0), rig.positions(1)], [[1, 2, 3, 4, 5]; 2]);
    assert_eq!([rig.changes(0), rig.changes(1)], [[1, 2, 4], [1, 3, 5]]);

    rig.thread_sends(0, Message::FeedRequest(FeedRequest::Close(OWN)));
    let (last, start, feed_filter) = rig.opened().unwrap();
    assert_eq!((start, feed_filter), (stamped(5), tables(&[1])));
    rig.thread_sends(1, Message::FeedRequest(FeedRequest::Close(OWN)));
    assert!(rig.has_closed(last) && rig.hub.shared_feeds() == 0);
}

#[test]
fn a_slow_thread_has_a_bounded_queue_and_catches_up_without_holding_up_the_others() {
    let mut rig = Rig::new(1);
    let live = rig.open(0, after(0), FeedFilter::ALL).unwrap();
    assert_eq!(rig.open(1, after(0), FeedFilter::ALL), None);
    for position in 1..=3 {
        rig.batch(live, position, 1);
        rig.hub.on_caught_up(0);
    }
    assert_eq!([rig.positions(0), rig.positions(1)], [vec![1, 2, 3], vec![1]]);
    let backlog = rig.open(1, after(1), FeedFilter::ALL).unwrap();
    for (feed, position) in [(backlog, 2), (live, 4), (backlog, 3), (backlog, 4), (live, 5)] {
        (0..2).for_each(|thread| rig.hub.on_caught_up(thread));
        rig.batch(feed, position, 1);
    }
    assert_eq!([rig.positions(0), rig.positions(1)], [[1, 2, 3, 4, 5]; 2]);
}

#[test]
fn a_batch_that_was_lost_at_the_end_of_a_shared_feed_is_asked_for_again() {
    let mut rig = Rig::new(BACKLOG_BYTES);
    let live = rig.open(0, after(0), FeedFilter::ALL).unwrap();
    rig.open(1, after(0), FeedFilter::ALL);
    rig.thread_sends(0, Message::FeedRequest(FeedRequest::Renew(vec![OWN])));
    let sent = |feed| Message::FeedEvent(FeedEvent::Sent(vec![(feed, Some(Position(1)))]));
    rig.node_sends(sent(live));
    assert_eq!(rig.delivered[0], [News::Message(sent(OWN))]);
    assert!(rig.open(0, after(0), FeedFilter::ALL).is_some());
}

#[test]
fn a_thread_that_stops_renewing_loses_its_feed_and_the_end_of_a_feed_reaches_all_its_readers() {
    let mut rig = Rig::new(BACKLOG_BYTES);
    let live = rig.open(0, after(0), FeedFilter::ALL).unwrap();
    (1..3).for_each(|thread| _ = rig.open(thread, after(0), FeedFilter::ALL));
    let renew = Message::FeedRequest(FeedRequest::Renew(vec![OWN]));
    for _ in 0..4 {
        rig.now = rig.now + EXPIRES_AFTER / 2;
        (0..2).for_each(|thread| rig.thread_sends(thread, renew.clone()));
    }
    rig.thread_sends(2, renew);
    let ended = |feed, why| Message::FeedEvent(FeedEvent::Ended { feed, why });
    rig.node_sends(ended(live, Ending::Leaderless));
    for (thread, why) in
        [Ending::Leaderless, Ending::Leaderless, Ending::NotHere(None)].into_iter().enumerate()
    {
        rig.delivered[thread].retain(|news| *news != News::Heard);
        assert_eq!(rig.delivered[thread], [News::Message(ended(OWN, why))]);
    }
}
