//! Stands in for the nodes. It first learns all that they said on the tape, and then answers what it is asked.
//!
//! Of each shard it keeps one feed, the one that lasted longest, and serves that to whoever opens any. So it suits
//! worlds whose mirrors stay. A closing is confirmed, but the zone's time moves only as it did on the tape.

use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Start};
use zonedb_format::request::{Answer, Ask, Outcome, Reply, Request};
use zonedb_format::{Message, Peer};
use zonedb_gateway::hub::News;
use zonedb_model::{FastMap, Moment, NodeId, Position, ShardId, Value, codec};

/// An answer takes at least this long.
const ANSWER_AFTER: Duration = Duration::from_millis(2);

/// A feed snapshot and the batches that followed it, each with its time.
type Feed = Vec<(Moment, FeedEvent)>;

#[derive(Default)]
pub struct Nodes {
    /// What each recorded ticket asked.
    subjects: FastMap<u64, Vec<u8>>,
    answers: FastMap<Vec<u8>, Vec<(Moment, Reply)>>,
    /// The last feed of each shard and track.
    feeds: BTreeMap<(ShardId, u8), Feed>,
    readers: BTreeMap<(ShardId, u8), Reader>,
    /// By when each is due, and then in the order of their making.
    replies: BTreeMap<(Moment, u64), (NodeId, Message)>,
    replies_made: u64,
    pub closings: u64,
    pub unanswered: u64,
}

/// A feed that the gateway has opened.
struct Reader {
    id: FeedId,
    node: NodeId,
    /// The recorded feed that it is given, and the next event of that.
    track: u8,
    next: usize,
}

/// What a request is about, without what depends on the gateway's past, such as its ticket and the shard that it tries.
fn subject(ask: &Ask) -> Vec<u8> {
    match ask {
        Ask::Call(call) => codec::encode(&("call", call.id)),
        Ask::Presence(news) => codec::encode(&("presence", news.row, news.session, news.online)),
        ask => codec::encode(&("other", ask)),
    }
}

impl Nodes {
    pub fn learn_request(&mut self, request: &Request) {
        self.subjects.insert(request.ticket, subject(&request.ask));
    }

    /// Declines are left out, because they depend on where and when the request was sent.
    pub fn learn_reply(&mut self, at: Moment, reply: Reply) {
        if let Some(subject) = self.subjects.get(&reply.ticket).filter(|_| reply.result.is_ok()) {
            self.answers.entry(subject.clone()).or_default().push((at, reply));
        }
    }

    pub fn learn_feed(&mut self, at: Moment, event: FeedEvent) {
        let (FeedEvent::Part { feed, .. } | FeedEvent::Batch { feed, .. }) = event else { return };
        let events = self.feeds.entry((feed.shard, feed.track)).or_default();
        if matches!(event, FeedEvent::Part { index: 0, .. }) {
            events.clear();
        }
        events.push((at, event));
    }

    pub fn on_message(&mut self, now: Moment, to: Peer, message: Message) {
        let Peer::Node(node) = to else { return };
        let reply = match message {
            Message::Request(request) => self.answer(now, &request),
            Message::FeedRequest(request) => self.on_feed_request(node, request).map(|it| (now, it)),
            _ => None,
        };
        if let Some((at, reply)) = reply {
            self.replies_made += 1;
            self.replies.insert((at.max(now + ANSWER_AFTER), self.replies_made), (node, reply));
        }
    }

    /// The recorded answer that is nearest in time, and when it came.
    fn answer(&mut self, now: Moment, request: &Request) -> Option<(Moment, Message)> {
        if let Ask::Close(shard, _) = request.ask {
            self.closings += 1;
            let done =
                Answer::Done { shard, position: Position(0), outcome: Outcome::Committed(Value::Null) };
            return Some((now, Message::Reply(Reply::new(request.ticket, Ok(done)))));
        }
        let recorded = self.answers.get(&subject(&request.ask)).into_iter().flatten();
        let nearest = recorded.min_by_key(|(at, _)| at.0.abs_diff(now.0));
        self.unanswered += u64::from(nearest.is_none());
        nearest.map(|(at, reply)| (*at, Message::Reply(Reply { ticket: request.ticket, ..reply.clone() })))
    }

    fn on_feed_request(&mut self, node: NodeId, request: FeedRequest) -> Option<Message> {
        match request {
            FeedRequest::Open { feed: id, start, .. } => {
                let recorded = self.feeds.range((id.shard, 0)..=(id.shard, u8::MAX));
                let Some((&(_, track), events)) = recorded.max_by_key(|(_, it)| it.last().map(|it| it.0))
                else {
                    self.unanswered += 1;
                    return None;
                };
                let is_known = |(_, event): &&(Moment, FeedEvent)| match (start, event) {
                    (Start::FeedSnapshot(_), _) => false,
                    (Start::After(head) | Start::AfterStamped(head, _), FeedEvent::Batch { batch, .. }) => {
                        batch.last() <= head
                    }
                    _ => true,
                };
                let next = events.iter().take_while(is_known).count();
                self.readers.insert((id.shard, id.track), Reader { id, node, track, next });
            }
            FeedRequest::Close(id) => self.readers.retain(|_, reader| reader.id != id),
            FeedRequest::Renew(ids) => {
                return Some(Message::FeedEvent(FeedEvent::Sent(
                    ids.into_iter().map(|id| (id, None)).collect(),
                )));
            }
        }
        None
    }

    /// Adds all that is due.
    pub fn deliver(&mut self, now: Moment, news: &mut Vec<(NodeId, News)>) {
        for reader in self.readers.values_mut() {
            let events = &self.feeds[&(reader.id.shard, reader.track)][reader.next..];
            for (_, event) in events.iter().take_while(|(at, _)| *at <= now) {
                let mut event = event.clone();
                if let FeedEvent::Part { feed, .. } | FeedEvent::Batch { feed, .. } = &mut event {
                    *feed = reader.id;
                }
                news.push((reader.node, News::Message(Message::FeedEvent(event))));
                reader.next += 1;
            }
        }
        while let Some(entry) = self.replies.first_entry().filter(|entry| entry.key().0 <= now) {
            let (node, message) = entry.remove();
            news.push((node, News::Message(message)));
        }
    }
}
