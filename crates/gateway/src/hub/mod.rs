//! Lets the threads of one gateway process share one link to each node.
//!
//! ```text
//!  thread 0: Gateway ─┐
//!  thread 1: Gateway ─┼─ Hub ══ one link, one feed a zone ══ node
//!  thread 2: Gateway ─┘
//! ```
//!
//! Each thread runs a [`Gateway`](crate::Gateway) of its own, which behaves as if it had the links to itself: it
//! chooses nodes, retries, and checks its feeds for gaps. The hub only routes and shares, so it has no timers. If a
//! link is cut, it routes through another node, and the threads' checkups set the pace of that. Like the other cores, it does no I/O.

mod feeds;
mod pings;
#[cfg(test)]
mod tests;

use feeds::Feeds;
use pings::Pings;
use std::time::Duration;
use zonedb_format::map::{Atlas, Map};
use zonedb_format::request::Request;
use zonedb_format::{Message, Peer};
use zonedb_health::Detours;
use zonedb_model::{FastMap, Moment, NodeId};

/// The most threads that a gateway process may have. Each reads a zone on two tracks at most, and a link has 256.
pub const THREADS_MAX: usize = 128;
/// The usual bound on the feeds that wait for one thread. It misses what follows, and fetches that later from a node's log.
pub const BACKLOG_BYTES: usize = 16 << 20;
/// While a node sends anything at all, every thread learns of it at least this often.
const HEARD_EVERY: Duration = Duration::from_millis(150);

/// What the hub tells a thread about a node. Pass it to [`Gateway::on_news`](crate::Gateway::on_news).
#[derive(Clone, Debug, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "nearly all news is a message")]
pub enum News {
    /// The node has sent this.
    Message(Message),
    /// The node has sent something to another thread. Its answer to a ping may be queued behind that.
    Heard,
    /// Part of a large message has come from the node.
    Progress,
    /// The connection to the node broke.
    LinkDown,
}

/// What the hub asks of its driver.
#[derive(Debug, PartialEq)]
pub enum Output {
    /// Send this on the process's link to the peer.
    Send(Peer, Message),
    /// Give this to a thread. Nothing that a thread is given may be lost or reordered.
    Deliver { thread: usize, from: NodeId, news: News },
}

/// The core that stands between a process's threads and its links. After any input, carry out `outputs`.
pub struct Hub {
    threads: usize,
    atlas: Atlas,
    nodes: FastMap<NodeId, Link>,
    feeds: Feeds,
    detours: Detours,
    /// The time of the last input.
    now: Moment,
    outputs: Outputs,
}

/// What the threads share of the link to one node.
#[derive(Default)]
struct Link {
    pings: Pings,
    /// When every thread was last told that the node is alive.
    heard: Moment,
}

impl Hub {
    /// A thread that has `backlog_bytes` of feeds waiting is given no more until it has taken them.
    pub fn new(threads: usize, backlog_bytes: usize) -> Self {
        assert!((1..=THREADS_MAX).contains(&threads), "a process has 1 to {THREADS_MAX} threads");
        Self {
            threads,
            atlas: Atlas::default(),
            nodes: FastMap::default(),
            feeds: Feeds::new(threads, backlog_bytes),
            detours: Detours::default(),
            now: Moment::default(),
            outputs: Outputs::default(),
        }
    }

    /// Takes an [`Effect::Send`](crate::Effect::Send) of one thread.
    pub fn on_thread(&mut self, now: Moment, thread: usize, to: Peer, mut message: Message) {
        self.now = now;
        match (&mut message, to) {
            (Message::Request(request), _) => self.mark_request(thread, request),
            (Message::Ping(_), Peer::Node(node)) if !self.link(node).pings.must_send(now, thread) => return,
            (Message::Checkup { .. }, _) => self.detours.tick(now),
            _ => {}
        }
        match (message, to) {
            (Message::FeedRequest(request), Peer::Node(node)) if self.shares_feeds() => {
                self.feeds.on_request(now, thread, node, request, &mut self.outputs);
            }
            (message, _) => self.outputs.0.push(Output::Send(to, message)),
        }
    }

    /// If the message is a request, does in place all that `on_thread` and `outputs` would do to it, and returns true.
    #[inline]
    pub fn prepare_request(&mut self, thread: usize, to: &mut Peer, message: &mut Message) -> bool {
        let Message::Request(request) = message else { return false };
        self.mark_request(thread, request);
        self.detours.route(self.now, to, message);
        true
    }

    /// Makes a request's reply come back to this thread.
    #[inline]
    fn mark_request(&self, thread: usize, request: &mut Request) {
        // Unlike a field of bits, this costs the ticket only as much of its range as there are threads.
        request.ticket = request.ticket * self.threads as u64 + thread as u64;
    }

    /// Takes a message from a link.
    pub fn on_message(&mut self, now: Moment, from: Peer, message: Message) {
        self.now = now;
        self.detours.hear(now, from, &message);
        let received = match message {
            Message::Detour(detour) => self.detours.receive(now, from, detour),
            message => Some((from, message)),
        };
        let Some((Peer::Node(node), message)) = received else { return };
        if self.threads > 1 {
            self.note_heard(now, node, matches!(message, Message::Pong { .. }));
        }
        match message {
            Message::Reply(mut reply) => {
                let thread = (reply.ticket % self.threads as u64) as usize;
                reply.ticket /= self.threads as u64;
                self.outputs.deliver(thread, node, News::Message(Message::Reply(reply)));
            }
            Message::FeedEvent(event) if self.shares_feeds() => {
                self.feeds.on_event(node, event, &mut self.outputs);
            }
            Message::PresenceAck(ref ack) if ack.gateway.thread_index() < self.threads => {
                self.outputs.deliver(ack.gateway.thread_index(), node, News::Message(message));
            }
            Message::CheckedUp { gateway, .. } if gateway.thread_index() < self.threads => {
                self.outputs.deliver(gateway.thread_index(), node, News::Message(message));
            }
            // Every thread is given every change, in order, so each has the hub's map once it has caught up.
            Message::Map(update) => {
                let had = self.atlas.version();
                self.atlas.update(update);
                match self.atlas.since(had) {
                    Some(update) => self.broadcast(node, News::Message(Message::Map(update))),
                    None => self.broadcast(node, News::Heard),
                }
            }
            message => self.broadcast(node, News::Message(message)),
        }
    }

    /// Part of a large message has come from a peer.
    pub fn on_progress(&mut self, from: Peer) {
        self.detours.hear(self.now, from, &Message::Busy);
        if let Peer::Node(node) = from {
            self.broadcast(node, News::Progress);
        }
    }

    /// A hint that the connection to a node broke.
    pub fn on_link_down(&mut self, node: NodeId) {
        if self.detours.relay(Peer::Node(node)).is_none() {
            self.link(node).pings = Pings::default();
            self.broadcast(node, News::LinkDown);
        }
    }

    /// The thread has taken all that was delivered to it.
    pub fn on_caught_up(&mut self, thread: usize) {
        self.feeds.on_caught_up(thread);
    }

    /// What the inputs so far call for, in order.
    pub fn outputs(&mut self) -> std::vec::Drain<'_, Output> {
        for output in &mut self.outputs.0 {
            if let Output::Send(to, message) = output {
                self.detours.route(self.now, to, message);
            }
        }
        self.outputs.0.extend(self.detours.outgoing().map(|(to, message)| Output::Send(to, message)));
        self.outputs.0.drain(..)
    }

    /// The latest map that any node has sent.
    pub fn map(&self) -> Option<&Map> {
        self.atlas.map()
    }

    /// The feeds that nodes are serving to the threads together. It is zero with one thread, whose feeds pass by.
    pub fn shared_feeds(&self) -> usize {
        self.feeds.len()
    }

    /// A single thread reads the links itself, so TCP holds a node back when that thread is slow.
    fn shares_feeds(&self) -> bool {
        self.threads > 1
    }

    fn note_heard(&mut self, now: Moment, node: NodeId, is_pong: bool) {
        let link = self.link(node);
        if is_pong {
            link.heard = now;
        } else if now - link.heard >= HEARD_EVERY {
            link.heard = now;
            self.broadcast(node, News::Heard);
        }
    }

    fn broadcast(&mut self, from: NodeId, news: News) {
        for (thread, news) in std::iter::repeat_n(news, self.threads).enumerate() {
            self.outputs.deliver(thread, from, news);
        }
    }

    fn link(&mut self, node: NodeId) -> &mut Link {
        self.nodes.entry(node).or_default()
    }
}

#[derive(Default)]
struct Outputs(Vec<Output>);

impl Outputs {
    fn deliver(&mut self, thread: usize, from: NodeId, news: News) {
        self.0.push(Output::Deliver { thread, from, news });
    }
}
