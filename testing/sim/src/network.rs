//! The servers' network. In fair weather each link is in order, like TCP.
//!
//! In foul weather any message may be lost, late, overtaken or doubled, with one exception: a `Request`, or a packet
//! that may hold calls, never comes twice. TCP does not do that, and a refusal speaks for its attempt only because of it.

use crate::agenda::{Event, Host};
use crate::nodes::SimNode;
use crate::sim::Sim;
use std::time::Duration;
use zonedb_format::detour::{Content, Detour};
use zonedb_format::edge::EdgeMessage;
use zonedb_format::feed::{FeedEvent, Part};
use zonedb_format::replication::{Item, ReplicaMessage, sift};
use zonedb_format::{Message, Peer};
use zonedb_model::{EdgeId, FastMap, GatewayId, Moment, NodeId, ShardId};
use zonedb_net::{MESSAGE_BYTES_MAX, QUEUE_BYTES_MAX};
use zonedb_shard::{Ack, BorderUpdate};

/// A link carries 10 Gbit/s.
const BYTES_A_MICROSECOND: u64 = 1_250;

#[derive(Default)]
pub struct Network {
    /// The size of the largest message that any server has sent.
    pub largest_message_bytes: usize,
    pub links: FastMap<(Host, Host), Link>,
    pub weather: Weather,
    pub weather_until: Moment,
    /// Until when the links between edges and gateways have weather of their own, and what it is.
    pub edge_weather: (Moment, Weather),
    pub feeds_held_until: FastMap<ShardId, Moment>,
    /// A feed that is held back does not bring a gateway its feed snapshot either.
    pub holds_feed_snapshots: bool,
    /// Bad weather loses every kick that a node sends.
    pub loses_kicks: bool,
    /// Until when, and from which shard.
    pub mail_lost: (Moment, ShardId),
    pub reports_lost_until: Moment,
    pub replica_messages_lost_until: FastMap<Host, Moment>,
    pub entries_lost_until: FastMap<Host, Moment>,
    pub maps_held_until: FastMap<Host, Moment>,
    pub copies_held_until: FastMap<Host, Moment>,
    /// How many feed snapshots have been sent to gateways.
    pub feed_snapshots: u64,
    /// When each gateway process will have taken in all the feed snapshots that it has been sent.
    pub intakes: FastMap<Peer, Moment>,
}

/// One way.
#[derive(Default)]
pub struct Link {
    /// What is sent before this is lost.
    pub cut_until: Moment,
    /// What is sent in order comes no sooner than this.
    pub last_arrival: Moment,
    pub slow: (Moment, Duration),
    /// When the last fault that has struck it ends.
    pub troubled_until: Moment,
    /// When all that has been sent so far will have left the sender's queue.
    drained_at: Moment,
}

impl Link {
    fn queued_bytes(&self, now: Moment) -> u64 {
        (self.drained_at - now).as_micros() as u64 * BYTES_A_MICROSECOND
    }

    /// A real link reports congestion as soon as its socket leaves anything in the queue, which is much earlier.
    pub fn is_half_full(&self, now: Moment) -> bool {
        self.queued_bytes(now) >= QUEUE_BYTES_MAX as u64 / 2
    }

    /// Queues a message as a real link does, and returns when it will have left. A real link drops a message
    /// that is too large, or that finds the queue full.
    fn queue(&mut self, now: Moment, bytes: usize) -> Option<Moment> {
        if bytes > MESSAGE_BYTES_MAX || self.queued_bytes(now) >= QUEUE_BYTES_MAX as u64 {
            return None;
        }
        self.drained_at =
            self.drained_at.max(now) + Duration::from_micros(bytes as u64 / BYTES_A_MICROSECOND);
        Some(self.drained_at)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub doubling: f64,
    /// The chance that a message takes up to `detour` longer, and is overtaken.
    pub straying: f64,
    pub detour: Duration,
}

impl Network {
    fn weather_for(&self, now: Moment, message: &Message) -> Weather {
        match message {
            Message::Edge(_) if now < self.edge_weather.0 => self.edge_weather.1,
            _ if now < self.weather_until => self.weather,
            _ => Weather::default(),
        }
    }

    /// When the last fault ends that has touched the packets between an edge and a gateway.
    pub fn troubled_until(&self, edge: Host, gateway: Host) -> Moment {
        let links = [(edge, gateway), (gateway, edge)].into_iter().filter_map(|link| self.links.get(&link));
        links.map(|link| link.troubled_until).fold(self.weather_until.max(self.edge_weather.0), Moment::max)
    }

    /// Returns when a gateway has taken in a node's message that reaches it at `at`. All its links share one intake.
    fn take_in(&mut self, gateway: Peer, at: Moment, message: &Message, snapshot_takes: Duration) -> Moment {
        let is_snapshot = matches!(message, Message::FeedEvent(FeedEvent::Part { part: Part::End(_), .. }));
        self.feed_snapshots += u64::from(is_snapshot);
        if is_snapshot && !snapshot_takes.is_zero() {
            let free_at = self.intakes.entry(gateway).or_default();
            *free_at = at.max(*free_at) + snapshot_takes;
        }
        self.intakes.get(&gateway).map_or(at, |free_at| at.max(*free_at))
    }

    /// The faults that pick on one kind of message. Returns when the message comes, and what is left of it.
    fn meddle(&self, now: Moment, to: Host, at: Moment, message: Message) -> (Moment, Message) {
        let (lost_until, unlucky) = self.mail_lost;
        let loses_replica_messages =
            self.replica_messages_lost_until.get(&to).is_some_and(|&until| now < until);
        let lags = self.entries_lost_until.get(&to).is_some_and(|&until| now < until);
        let held = |shard| self.feeds_held_until.get(&shard).map_or(at, |&until| at.max(until));
        match &message {
            Message::FeedEvent(FeedEvent::Batch { feed, .. }) => (held(feed.shard), message),
            Message::FeedEvent(FeedEvent::Part { feed, .. })
                if self.holds_feed_snapshots && matches!(to, Host::Gateway(_)) =>
            {
                (held(feed.shard), message)
            }
            Message::Map(_) => (self.maps_held_until.get(&to).map_or(at, |&until| at.max(until)), message),
            Message::Kicks(_) if self.loses_kicks && now < self.weather_until => {
                (at, Message::Kicks(Vec::new()))
            }
            Message::Shared(_) => {
                (self.copies_held_until.get(&to).map_or(at, |&until| at.max(until)), message)
            }
            Message::Replication(packet) if now < lost_until || loses_replica_messages || lags => {
                let is_lost = |item: &Item| match *item {
                    Item::Envelopes { from, .. } | Item::Ack(Ack { from, .. }) => {
                        now < lost_until && from == unlucky
                    }
                    Item::ReplicaMessage { replica_message: ReplicaMessage::Append { .. }, .. } if lags => {
                        true
                    }
                    Item::ReplicaMessage { .. } => loses_replica_messages,
                    Item::Border(BorderUpdate { from, .. })
                    | Item::BorderPart(BorderUpdate { from, .. }, _)
                    | Item::BorderWanted { from, .. } => now < lost_until && from == unlucky,
                    Item::Redirect { .. }
                    | Item::WriterWanted { .. }
                    | Item::WriterFound { .. }
                    | Item::Preload(_)
                    | Item::Preloading
                    | Item::Clock(_)
                    | Item::WholeDiskHeard(_)
                    | Item::Named(_)
                    | Item::Stopping
                    | Item::CaughtUp(..)
                    | Item::CaughtUpHeard(..)
                    | Item::QuotaViolations(_) => false,
                };
                (
                    at,
                    Message::Replication(
                        sift(packet, |item| !is_lost(item)).expect("a node made this packet"),
                    ),
                )
            }
            _ => (at, message),
        }
    }
}

pub fn node_id(index: usize) -> NodeId {
    NodeId(index as u32 + 1)
}

pub fn node_index(id: NodeId) -> usize {
    id.0 as usize - 1
}

/// TCP repeats no message, and a refusal (C1) relies on that for calls, whichever way they go.
pub fn may_come_twice(message: &Message) -> bool {
    match message {
        Message::Request(_) | Message::Edge(EdgeMessage::Up(_)) => false,
        Message::Detour(
            Detour::To(_, Content::Message(bytes)) | Detour::From(_, Content::Message(bytes)),
        ) => zonedb_model::codec::decode(bytes).is_ok_and(|relayed| may_come_twice(&relayed)),
        _ => true,
    }
}

impl crate::scenario::Scenario {
    pub fn always_loses(&self, message: &Message) -> bool {
        self.loses_detours && matches!(message, Message::Detour(Detour::To(..)))
    }
}

impl Sim {
    pub fn send(&mut self, (sender, from): (Host, Peer), addressee: Peer, message: Message) {
        let relayed = match &message {
            Message::Detour(Detour::To(_, Content::Message(bytes))) => {
                zonedb_model::codec::decode(bytes).ok()
            }
            _ => None,
        };
        self.auditor.overhear(self.now, relayed.as_ref().unwrap_or(&message));
        self.sent_kicks.overhear(self.now, relayed.as_ref().unwrap_or(&message));
        self.copy_to_twin((sender, from), addressee, &message);
        let Some(to) = self.host_of(addressee) else { return };
        let weather = self.network.weather_for(self.now, &message);
        let is_report =
            matches!(message, Message::GatewayReport(_) | Message::PresenceReport(_) | Message::Relay(_));
        let is_lost =
            is_report && self.now < self.network.reports_lost_until || self.scenario.always_loses(&message);
        let link = self.network.links.entry((sender, to)).or_default();
        if is_lost || self.now < link.cut_until || self.dice.chance(weather.loss) {
            return;
        }
        let bytes = postcard::experimental::serialized_size(&message).expect("a message can be measured");
        self.network.largest_message_bytes = self.network.largest_message_bytes.max(bytes);
        let Some(left) = link.queue(self.now, bytes) else { return };
        let slowness = if self.now < link.slow.0 { link.slow.1 } else { Duration::ZERO };
        let mut at = left + self.scenario.latency / 2 + self.dice.up_to(self.scenario.latency) + slowness;
        if self.dice.chance(weather.straying) {
            at = at + self.dice.up_to(weather.detour);
        } else {
            at = at.max(link.last_arrival);
            link.last_arrival = at;
        }
        if let (Host::Node(_), Host::Gateway(_)) = (sender, to) {
            at = self.network.take_in(
                addressee,
                at,
                relayed.as_ref().unwrap_or(&message),
                self.scenario.snapshot_takes,
            );
        }
        let (at, message) = self.network.meddle(self.now, to, at, message);
        let message = Box::new(message);
        if self.dice.chance(weather.doubling) && may_come_twice(&message) {
            let again = at + self.dice.up_to(weather.detour);
            self.agenda.add(again, Event::Deliver { to, from, message: message.clone(), addressee });
        }
        self.agenda.add(at, Event::Deliver { to, from, message, addressee });
    }

    pub fn host_of(&self, peer: Peer) -> Option<Host> {
        match peer {
            Peer::Node(id) => Some(Host::Node(node_index(id))),
            Peer::Seed(index) => Some(Host::Node(usize::from(index))),
            Peer::Gateway(GatewayId(id)) | Peer::Edge(EdgeId(id)) => {
                let gateway = self.gateways.iter().position(|gateway| gateway.id == id).map(Host::Gateway);
                gateway.or_else(|| self.edges.iter().position(|edge| edge.id == id).map(Host::Edge))
            }
            Peer::Operator(_) => Some(Host::Operator),
            Peer::Starting(_) => {
                let is_it = |node: &SimNode| node.core.as_ref().is_some_and(|core| core.peer() == peer);
                self.nodes.iter().position(is_it).map(Host::Node)
            }
        }
    }
}
