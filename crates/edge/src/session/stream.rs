//! What an edge must know to resume a client's stream on another gateway.
//!
//! This is the bookkeeping of sections 4 and 5 of `docs/protocol.md`, without the rows. It follows the messages
//! that have been passed on to the client, so its token is always that of the client's last whole frame.

use crate::limits::{SUBSCRIPTION_BYTES_MAX, SUBSCRIPTION_OVERHEAD_BYTES};
use bytes::Bytes;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use zonedb_model::{Frontier, ShardId, rare};
use zonedb_protocol::{
    ClientMessage, Error, ErrorCode, Frame, Reset, Subscription, SubscriptionId, Token, binary,
};

#[repr(C)]
pub struct Stream {
    /// The frontier, and the frontier tag if there has been one since `seal`, as the head of an encoded frame.
    /// After a seal, either every frame has such a tag or none has.
    head: SmallVec<[u8; 32]>,
    /// Whether any entry is `Failed`.
    has_failures: bool,
    origin: Origin,
    /// Since the last reset, a gateway has vouched for the token's frontier.
    is_trusted: bool,
    /// The client has brought a result, or has been sent one.
    has_had_result: bool,
    subscriptions: BTreeMap<SubscriptionId, Entry>,
    subscription_bytes: usize,
    /// The seal as of the last frame that had a whole one, or that `on_frame` saw.
    seal: Vec<u8>,
    floors: Frontier,
}

/// Where the frontier and the seal came from.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// The client brought no token, and has had no frame.
    Nowhere,
    /// The client's `Hello`. It may be forged.
    Client,
    /// A frame on this connection.
    Frame,
}

struct Entry {
    subscription: Subscription,
    intent: Intent,
    /// The client holds a result for it or gets its events, and the seal covers it.
    has_result: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Intent {
    Wanted,
    /// The client has unsubscribed, and waits for the frame that says so.
    Unwanted,
    /// The client has been told that it failed. The seal covers it until the next frame.
    Failed,
}

impl Stream {
    /// `on_frame_head` reads only so much of a stream.
    pub const HEAD_BYTES: usize = std::mem::offset_of!(Self, is_trusted);

    pub fn new(token: Option<Token>, floors: Frontier) -> Result<Self, Error> {
        let mut stream = Self {
            subscriptions: BTreeMap::new(),
            subscription_bytes: 0,
            has_failures: false,
            origin: Origin::Nowhere,
            is_trusted: false,
            has_had_result: token.as_ref().is_some_and(|it| !it.subscriptions.is_empty()),
            head: SmallVec::new(),
            seal: Vec::new(),
            floors,
        };
        let Some(Token { subscriptions, frontier, seal }) = token else { return Ok(stream) };
        (stream.origin, stream.head, stream.seal) = (Origin::Client, head_of(frontier), seal.to_vec());
        for subscription in subscriptions {
            if stream.has(subscription.id) || !stream.add(subscription, true) {
                let why = "the token has too many subscriptions, or one of them twice";
                return Err(Error::new(ErrorCode::Protocol, why));
            }
        }
        Ok(stream)
    }

    pub fn held_bytes(&self) -> usize {
        // The overhead is there to limit their number, and is far more than an entry takes.
        let excess = self.subscriptions.len() * (SUBSCRIPTION_OVERHEAD_BYTES - size_of::<Entry>());
        self.subscription_bytes - excess + self.seal.capacity() + self.head.capacity()
    }

    pub fn has(&self, id: SubscriptionId) -> bool {
        self.subscriptions.contains_key(&id)
    }

    /// Returns false if there is no room for it.
    pub fn subscribe(&mut self, subscription: Subscription) -> bool {
        self.add(subscription, false)
    }

    fn add(&mut self, subscription: Subscription, has_result: bool) -> bool {
        let total = self.subscription_bytes + size(&subscription);
        if total <= SUBSCRIPTION_BYTES_MAX {
            self.subscription_bytes = total;
            self.subscriptions
                .insert(subscription.id, Entry { subscription, intent: Intent::Wanted, has_result });
        }
        total <= SUBSCRIPTION_BYTES_MAX
    }

    fn remove(&mut self, id: SubscriptionId) {
        let removed = self.subscriptions.remove(&id);
        self.subscription_bytes -= removed.map_or(0, |entry| size(&entry.subscription));
    }

    /// Returns whether the gateway needs to be told.
    pub fn unsubscribe(&mut self, id: SubscriptionId) -> bool {
        let wanted = self.subscriptions.get_mut(&id).filter(|entry| entry.intent == Intent::Wanted);
        wanted.map(|entry| entry.intent = Intent::Unwanted).is_some()
    }

    /// Returns whether the client needs to be told. A new gateway may repeat what the old one said.
    pub fn on_failed(&mut self, id: SubscriptionId) -> bool {
        match self.subscriptions.get_mut(&id) {
            None | Some(Entry { intent: Intent::Failed, .. }) => return false,
            Some(Entry { has_result: true, intent, .. }) => {
                (*intent, self.has_failures) = (Intent::Failed, true)
            }
            Some(_) => self.remove(id),
        }
        true
    }

    /// A gateway that is waiting for a shard sends frames that change nothing.
    pub fn is_advanced_by(&self, frame: &Frame) -> bool {
        !frame.sections.is_empty() || frame.frontier != self.frontier_and_tag().0
    }

    /// They are empty before the first frame of a client that brought no token.
    fn frontier_and_tag(&self) -> (Frontier, &[u8]) {
        binary::decode_frame_head(&self.head).unwrap_or_default()
    }

    /// Takes note of a frame that has only changes. Returns false if `on_frame` must see the whole frame instead.
    #[inline]
    pub fn on_frame_head(&mut self, head: &[u8], is_sealed: bool) -> bool {
        if self.origin != Origin::Frame || self.has_failures {
            return false;
        }
        if is_sealed {
            return self.on_sealed_head(head);
        }
        self.head.clear();
        self.head.extend_from_slice(head);
        true
    }

    #[inline(never)]
    fn on_sealed_head(&mut self, head: &[u8]) -> bool {
        let Ok((frontier, seal)) = binary::decode_frame_head(head) else { return false };
        rare!("edge: a frame with a whole seal is passed on as it came");
        self.head = head_of(frontier);
        seal.clone_into(&mut self.seal);
        true
    }

    /// Takes note of a frame, and removes from it what shows that the edge has resumed.
    pub fn on_frame(&mut self, frame: &mut Frame) {
        let mut frontier = self.frontier_and_tag().0;
        let is_trusted = frame.reset.is_some() && std::mem::take(&mut self.is_trusted);
        if frame.reset == Some(Reset::BadToken) {
            match (self.origin, is_trusted) {
                // The token was a gateway's own, and this one could open it, so a query means something else now.
                (Origin::Frame, true) => {
                    rare!("edge: a query was redefined during a move");
                    frame.reset = Some(Reset::Redefined);
                }
                // It was sealed with a signing secret that this gateway does not use.
                (Origin::Frame, false) => frame.reset = Some(Reset::Expired),
                (_, true) => {}
                // A forged frontier must not become floors that no gateway can reach.
                (_, false) => frontier = Frontier::default(),
            }
        }
        if std::mem::take(&mut self.has_failures) {
            let failed = self.subscriptions.iter().filter(|(_, entry)| entry.intent == Intent::Failed);
            for id in failed.map(|(id, _)| *id).collect::<Vec<_>>() {
                frame.ended.retain(|ended| *ended != id);
                self.remove(id);
            }
        }
        if frame.reset.is_some() {
            self.subscriptions.values_mut().for_each(|entry| entry.has_result = false);
        }
        for section in frame.sections.iter().filter(|section| section.fresh) {
            self.subscriptions.entry(section.subscription).and_modify(|entry| entry.has_result = true);
            self.has_had_result = true;
        }
        for id in &frame.ended {
            match self.subscriptions.get_mut(id) {
                // Only its result is dropped, and its snapshot is to follow.
                Some(Entry { intent: Intent::Wanted, has_result, .. }) => {
                    *has_result = frame.keeps_events_of(*id)
                }
                _ => self.remove(*id),
            }
        }

        for (shard, position) in frontier.iter().chain(frame.left.iter()) {
            self.floors.raise(shard, position);
        }
        self.floors.retain(|shard| !frame.frontier.contains(shard));
        self.head = head_of(frame.frontier.clone());
        frame.update_seal(&mut self.seal);
        // The one that the client brought may have been padded to megabytes.
        self.seal.shrink_to_fit();
        self.origin = Origin::Frame;
    }

    /// Drops the floors that a gateway has ignored. The token stays, and its seal will decide.
    pub fn keep_floors(&mut self, is_trusted: impl Fn(ShardId) -> bool) {
        self.floors = self.floors.iter().filter(|(shard, _)| is_trusted(*shard)).collect();
    }

    /// Whether it has no subscription, so that no frame is to be expected.
    pub fn is_empty(&self) -> bool {
        self.subscriptions.is_empty()
    }

    /// The frontier that the client brought becomes floors even if its token is called bad (S1).
    pub fn trust_frontier(&mut self) {
        self.is_trusted = true;
    }

    pub fn is_between_results(&self) -> bool {
        let is_kept = |entry: &Entry| entry.has_result && entry.intent == Intent::Wanted;
        self.has_had_result && !self.subscriptions.values().any(is_kept)
    }

    pub fn has_had_frame(&self) -> bool {
        self.origin == Origin::Frame
    }

    /// The positions that the next gateway must not go back behind. They include a frontier that is known to be true,
    /// because that gateway may be unable to open the token.
    pub fn floors(&self) -> Frontier {
        let mut floors = self.floors.clone();
        if self.origin == Origin::Frame || self.is_trusted {
            self.frontier_and_tag().0.iter().for_each(|(shard, position)| floors.raise(shard, position));
        }
        floors
    }

    /// A client with no results has no token, but the edge does: the client's next frame must still account for
    /// every shard of its frontier.
    pub fn token(&self) -> Option<Token> {
        let sealed = self.subscriptions.values().filter(|entry| entry.has_result);
        let ((frontier, tag), mut seal) = (self.frontier_and_tag(), self.seal.clone());
        Frame { seal: Bytes::copy_from_slice(tag), ..Frame::default() }.update_seal(&mut seal);
        (self.origin != Origin::Nowhere).then(|| Token {
            subscriptions: sealed.map(|entry| entry.subscription.clone()).collect(),
            frontier,
            seal: seal.into(),
        })
    }

    /// The subscriptions that are in the token and are no longer wanted.
    pub fn unwanted_in_token(&self) -> Vec<SubscriptionId> {
        let unwanted =
            self.subscriptions.iter().filter(|(_, it)| it.has_result && it.intent != Intent::Wanted);
        unwanted.map(|(id, _)| *id).collect()
    }

    /// The subscriptions that were ended before they had a result. They pile up for as long as no frame comes, so
    /// repeating them in a move would use up the player's rate of subscriptions.
    pub fn abandoned(&self) -> Vec<SubscriptionId> {
        let abandoned =
            self.subscriptions.iter().filter(|(_, it)| !it.has_result && it.intent != Intent::Wanted);
        abandoned.map(|(id, _)| *id).collect()
    }

    /// The subscriptions that are wanted, each with whether the token covers it.
    pub fn wanted(&self) -> impl Iterator<Item = (&Subscription, bool)> {
        let wanted = self.subscriptions.values().filter(|it| it.intent == Intent::Wanted);
        wanted.map(|entry| (&entry.subscription, entry.has_result))
    }

    /// The subscriptions that are wanted, and that the token does not cover.
    pub fn open_requests(&self) -> impl Iterator<Item = ClientMessage> {
        let open = self.wanted().filter(|(_, is_in_token)| !is_in_token);
        open.map(|(subscription, _)| ClientMessage::Subscribe(subscription.clone()))
    }
}

fn head_of(frontier: Frontier) -> SmallVec<[u8; 32]> {
    let mut bytes = Vec::with_capacity(128);
    let head_bytes = binary::encode_frame(&Frame { frontier, ..Frame::default() }, &mut bytes);
    bytes[..head_bytes].into()
}

fn size(subscription: &Subscription) -> usize {
    SUBSCRIPTION_OVERHEAD_BYTES + subscription.query.len() + subscription.args.view().bytes().len()
}

#[test]
fn the_positions_of_a_bad_token_become_floors_only_if_a_gateway_vouches_for_them() {
    use zonedb_model::{Position, ShardId};
    let seen: Frontier = [(ShardId(17), Position(17))].into_iter().collect();
    for is_trusted in [false, true] {
        let token = Token { subscriptions: Vec::new(), frontier: seen.clone(), seal: Bytes::new() };
        let mut stream = Stream::new(Some(token), Frontier::default()).unwrap();
        if is_trusted {
            stream.trust_frontier();
        }
        stream.on_frame(&mut Frame { reset: Some(Reset::BadToken), ..Frame::default() });
        assert_eq!(stream.floors() == seen, is_trusted);
    }
}

#[test]
fn a_gateway_that_cannot_open_the_edges_token_is_still_held_to_its_positions() {
    use zonedb_model::Position;
    let seen: Frontier = [(ShardId(17), Position(17))].into_iter().collect();
    for (can_open, reason) in [(false, Reset::Expired), (true, Reset::Redefined)] {
        let mut stream = Stream::new(None, Frontier::default()).unwrap();
        stream.on_frame(&mut Frame { frontier: seen.clone(), ..Frame::default() });
        assert_eq!(stream.floors(), seen);
        if can_open {
            stream.trust_frontier();
        }
        let mut frame = Frame { reset: Some(Reset::BadToken), ..Frame::default() };
        stream.on_frame(&mut frame);
        assert_eq!(frame.reset, Some(reason));
    }
}

#[test]
fn the_token_has_the_last_whole_seal_with_the_last_frontier_tag() {
    let frame = |seal: &'static str| Frame { seal: seal.into(), ..Frame::default() };
    for (later, kept) in
        [("", "state, tag no 1"), ("tag no 2", "state, tag no 2"), ("new, tag no 3", "new, tag no 3")]
    {
        let mut stream = Stream::new(None, Frontier::default()).unwrap();
        stream.on_frame(&mut frame("state, tag no 1"));
        let mut bytes = Vec::new();
        let head_bytes = binary::encode_frame(&frame(later), &mut bytes);
        assert!(
            stream.on_frame_head(&bytes[..head_bytes], later.len() > zonedb_protocol::FRONTIER_TAG_BYTES)
        );
        assert_eq!(stream.token().unwrap().seal, kept);
        bytes.clear();
        let head_bytes = binary::encode_frame(&frame("tag no 4"), &mut bytes);
        assert!(stream.on_frame_head(&bytes[..head_bytes], false));
        assert_eq!(stream.token().unwrap().seal, format!("{}4", &kept[..kept.len() - 1]));
    }
}

#[test]
fn a_subscription_whose_result_is_dropped_is_made_again_on_the_next_gateway() {
    let subscription = Subscription { id: SubscriptionId(1), query: "view".into(), args: Default::default() };
    let token = Token {
        subscriptions: vec![subscription.clone()],
        frontier: Frontier::default(),
        seal: Bytes::new(),
    };
    let mut stream = Stream::new(Some(token), Frontier::default()).unwrap();
    let events =
        zonedb_protocol::Section { subscription: subscription.id, fresh: false, ops: Default::default() };
    stream.on_frame(&mut Frame { ended: vec![subscription.id], sections: vec![events], ..Frame::default() });
    assert_eq!(
        stream.token().unwrap().subscriptions.len(),
        1,
        "it stays in the token while its events go on"
    );
    stream.on_frame(&mut Frame { ended: vec![subscription.id], ..Frame::default() });
    assert_eq!(stream.token().unwrap().subscriptions, []);
    assert_eq!(Vec::from_iter(stream.open_requests()), [ClientMessage::Subscribe(subscription)]);
}
