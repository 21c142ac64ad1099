//! The links of one process, and which of them leads to each peer.
//!
//! The owner's task does all reading and writing: a message is encoded straight into its link's buffer,
//! and decoded straight from the buffer that was read. Only handshakes are tasks of their own.
//!
//! Bytes that a socket has taken are never sent again, which is why no message comes twice. The newest
//! connection from a peer becomes the way to it, since the peer may have given up on any older one. Two nodes that
//! dial each other at once settle on one of their two connections.

mod foreign;
mod versions;

pub use foreign::ForeignAddresses;

use crate::faults::Faults;
use crate::frame::Outbox;
use crate::handshake::{Failure, Greeted, Identity};
use crate::link::{CHECK_EVERY, Condition, Link};
use crate::pacing::Pacing;
use crate::wakeups::{LinkId, Wakeups};
use crate::{Config, Fault, Refusal};
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{Instant, Interval, MissedTickBehavior};
use zonedb_format::fencing::Fencing;
use zonedb_format::map::Map;
use zonedb_format::versions::Unsupported;
use zonedb_format::{Message, Peer};
use zonedb_model::{FastMap, FastSet, GatewayId, HistoryId, NodeId, Spans, codec};

const REDIAL_AFTER: Duration = Duration::from_millis(50);
const REDIAL_REFUSED_AFTER: Duration = Duration::from_secs(1);
/// More connections than this that have yet to prove themselves are closed at once.
const STRANGERS_MAX: usize = 2048;
/// Two connections that open within this time of each other were dialled at once.
const CROSSED_WITHIN: Duration = Duration::from_secs(1);
const SCRATCH_BYTES: usize = 256 << 10;

#[derive(Debug, PartialEq)]
pub enum Event {
    Message(Peer, Message),
    /// A hint: the way to this peer broke or could not be made, and messages may have been lost.
    Broken(Peer),
    /// This peer was dialled and would not have us, or we it. The messages for it are lost.
    Refused(Peer, Refusal),
}

/// Totals since the start, and the links now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub links: usize,
    pub writes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// For a full queue, or for being too large.
    pub dropped_messages: u64,
    pub refused_connections: u64,
    /// Each link that is in use is timed four times a second.
    pub round_trips: Spans,
    /// How long messages have waited for their writes, if those are paced.
    pub write_waits: Spans,
}

pub struct Net {
    identity: Identity,
    addresses: FastMap<Peer, String>,
    /// The nodes' addresses on the map, which a node may know to be out of date.
    listed: Vec<(NodeId, String)>,
    /// Addresses that are never dialled.
    avoided: Vec<String>,
    /// The addresses whose last answer was to refuse the cluster's secret.
    with_other_secret: FastSet<String>,
    proofs: foreign::Proofs,
    links: FastMap<LinkId, Link>,
    last_link: LinkId,
    routes: FastMap<Peer, LinkId>,
    /// How long to wait before dialling a peer whose last dial failed.
    pauses: FastMap<Peer, Duration>,
    /// The peers whose last dial found no process, and which have not connected since.
    absent: FastSet<Peer>,
    /// The seeds that have led to this very process.
    own_seeds: FastSet<Peer>,
    /// Since when it has had no link, and has been told that its release is too new.
    too_new_since: Option<Instant>,
    unsupported: Arc<OnceLock<Unsupported>>,
    listener: Option<TcpListener>,
    dials: JoinSet<(LinkId, Result<Greeted, Failure>)>,
    strangers: JoinSet<(SocketAddr, Result<Greeted, Failure>)>,
    wakeups: Wakeups,
    to_read: Vec<LinkId>,
    /// The last turn left some link with more to read.
    owes_yield: bool,
    to_write: Vec<LinkId>,
    congested: FastSet<Peer>,
    receiving: FastSet<Peer>,
    /// What happened outside `receive`.
    news: Vec<Event>,
    scratch: Box<[u8]>,
    checks: Interval,
    faults: Faults,
    pacing: Option<Pacing>,
    traffic: Traffic,
}

impl Net {
    /// It must be called, like all that follows, within a tokio runtime.
    pub fn new(config: Config) -> Self {
        let mut checks = tokio::time::interval(CHECK_EVERY);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            identity: Identity::new(config),
            listed: Vec::new(),
            avoided: Vec::new(),
            with_other_secret: FastSet::default(),
            proofs: foreign::Proofs::default(),
            addresses: FastMap::default(),
            links: FastMap::default(),
            last_link: 0,
            routes: FastMap::default(),
            pauses: FastMap::default(),
            absent: FastSet::default(),
            own_seeds: FastSet::default(),
            too_new_since: None,
            unsupported: Arc::default(),
            listener: None,
            dials: JoinSet::new(),
            strangers: JoinSet::new(),
            wakeups: Wakeups::default(),
            to_read: Vec::new(),
            owes_yield: false,
            to_write: Vec::new(),
            congested: FastSet::default(),
            receiving: FastSet::default(),
            news: Vec::new(),
            scratch: vec![0; SCRATCH_BYTES].into(),
            checks,
            faults: Faults::default(),
            pacing: None,
            traffic: Traffic::default(),
        }
    }

    /// Nodes listen, and so do gateways for edges. Anyone else is answered on the connection that they made.
    pub fn listen(&mut self, listener: TcpListener) {
        self.listener = Some(listener);
    }

    /// From now on it pauses between writes, so as to make about 8,000 a second at most. After a lull, `burst` writes earn no pause.
    pub fn pace(&mut self, burst: u32) {
        self.pacing = Some(Pacing::new(burst));
    }

    /// The pause that its last writes have earned.
    pub fn pause(&self) -> Duration {
        self.pacing.as_ref().map_or(Duration::ZERO, |pacing| pacing.pause)
    }

    /// While a paced net is corked, only `write_now` writes, and its owner must keep the pauses.
    pub fn cork(&mut self, is_corked: bool) {
        self.pacing.iter_mut().for_each(|pacing| pacing.is_corked = is_corked);
    }

    /// Learns the nodes' addresses, and which cluster this is. Call it when the map's version changes.
    pub fn set_map(&mut self, map: &Map) {
        for (&node, member) in &map.nodes {
            self.set_address(node, &member.address);
        }
        self.listed = map.nodes.iter().map(|(node, member)| (*node, member.address.clone())).collect();
        self.set_history(map.world.history);
        self.raise_cluster_version(map.cluster_version);
        self.probe_addresses();
    }

    /// Whether the seeds belong to the cluster whose map has come from `sender`. They do if the sender is one of them, or if
    /// this node is in use and the map lists all its other seeds, which may be down.
    pub fn is_seeded_by(&self, sender: Peer, map: &Map) -> bool {
        let mut seeds = (0..).map(Peer::Seed).zip(&self.identity.config.seeds);
        let is_listed = |address: &String| map.nodes.values().any(|member| member.address == *address);
        let is_drained = matches!(self.identity.config.me, Peer::Node(me) if map.is_emptied(me));
        seeds.clone().any(|(seed, _)| self.routes.get(&seed).is_some_and(|id| self.links[id].peer == sender))
            || !is_drained
                && seeds.all(|(seed, address)| self.own_seeds.contains(&seed) || is_listed(address))
    }

    /// From now on no peer of another cluster is heard.
    pub fn set_history(&mut self, history: HistoryId) {
        if self.identity.history.replace(history) != Some(history) {
            let foreign =
                self.links.iter().filter(|(_, link)| link.history.is_some_and(|its| its != history));
            for id in foreign.map(|(&id, _)| id).collect::<Vec<_>>() {
                self.close(id, &Refusal::OtherCluster.into());
            }
            Vec::from_iter(self.links.keys().copied())
                .into_iter()
                .for_each(|id| self.learn_cluster_version(id));
        }
    }

    pub fn set_address(&mut self, node: NodeId, address: &str) {
        address.clone_into(self.addresses.entry(Peer::Node(node)).or_default());
    }

    /// For an edge: where a gateway's process listens.
    pub fn set_gateway_address(&mut self, gateway: GatewayId, address: String) {
        self.addresses.insert(Peer::Gateway(gateway), address);
    }

    /// Whom this process says that it is when it dials. A node answers under its id whatever this is.
    /// The connections that it has dialled under another name are closed.
    pub fn dial_as(&mut self, name: Peer) {
        if std::mem::replace(&mut self.identity.dials_as, name) != name {
            self.dials = JoinSet::new();
            self.pauses.clear();
            let dialled = self.links.iter().filter(|(_, link)| link.dialled.is_some());
            for id in dialled.map(|(&id, _)| id).collect::<Vec<_>>() {
                self.close(id, &io::Error::other("this process has changed its name").into());
            }
        }
    }

    /// From now on it dials none of these addresses, whether the map or the seeds list them.
    pub fn avoid<'a>(&mut self, addresses: impl Iterator<Item = &'a str> + Clone) {
        if !self.avoided.iter().eq(addresses.clone()) {
            self.avoided = addresses.map(str::to_owned).collect();
        }
    }

    /// Queues a message until the next `flush` or `receive`, and dials if it must.
    pub fn send(&mut self, to: Peer, message: &Message) {
        if self.faults.intercept(to, message) {
            return;
        }
        if let (Peer::Operator(_), Message::Pong { .. }) = (to, message) {
            self.tell_foreign_addresses(to);
        }
        if let Message::Fencing(Fencing::Superseded(_)) = message {
            // It is meant for the older of two processes with one id, and the route may lead to the newer.
            for (&id, link) in self.links.iter_mut().filter(|(_, link)| link.peer == to) {
                link.queue(|out| codec::append(message, out));
                list(&mut self.to_write, id, link);
            }
        } else {
            self.queue(to, |out| codec::append(message, out));
        }
    }

    /// Call it after [`Event::Broken`]. Returns whether a dial has shown that no process runs at the peer's address.
    /// If none has been tried, one begins now, and its failure is another `Broken`.
    pub fn check_absence(&mut self, peer: Peer) -> bool {
        if !self.pauses.contains_key(&peer) && !self.routes.contains_key(&peer) {
            self.dial(peer);
        }
        self.absent.contains(&peer)
    }

    /// Sends a message at once to every node that has a link. It never dials, so it needs no runtime, and another
    /// thread may call it while the owner is busy.
    pub fn send_to_connected_nodes(&mut self, message: &Message) {
        let nodes: Vec<Peer> =
            self.routes.keys().copied().filter(|peer| matches!(peer, Peer::Node(_))).collect();
        nodes.into_iter().for_each(|node| self.send(node, message));
        self.flush();
    }

    /// One write for each peer that has messages queued. It never waits. Returns how many it made.
    /// During a pause it makes none, and `receive` makes them when the pause ends.
    pub fn flush(&mut self) -> u32 {
        if self.to_write.is_empty() || self.pacing.as_mut().is_some_and(Pacing::is_pausing) {
            return 0;
        }
        self.write_now()
    }

    /// The same as `flush`, even during a pause.
    pub fn write_now(&mut self) -> u32 {
        let mut writes = 0;
        while let Some(id) = self.to_write.pop() {
            let Some(link) = self.links.get_mut(&id) else { continue };
            link.listed = false;
            match link.write() {
                Ok(count) => {
                    self.traffic.sent_bytes += count as u64;
                    writes += u32::from(count > 0);
                    if link.outbox.len() > 0 {
                        self.congested.insert(link.peer);
                    } else if !self.congested.is_empty() {
                        self.congested.remove(&link.peer);
                    }
                }
                Err(error) => self.close(id, &error.into()),
            }
        }
        self.traffic.writes += u64::from(writes);
        self.pacing.iter_mut().for_each(|pacing| pacing.on_written(writes));
        writes
    }

    /// Flushes, and waits until it has added all the events that there are, at least one. Cancel safe.
    /// Links are looked after only in here: those of an owner that stays away for seconds are broken.
    pub async fn receive(&mut self, events: &mut Vec<Event>) {
        self.flush();
        // A peer that never stops talking must not keep the runtime from noticing the others. But only one call
        // yields for it: a busy owner cancels every call that does, and would never hear from anyone again.
        if std::mem::take(&mut self.owes_yield) {
            tokio::task::yield_now().await;
        }
        let before = events.len();
        poll_fn(|cx| {
            self.turn(cx, events);
            if events.len() > before { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    /// The peers whose sockets did not take all that was queued at the last flush.
    pub fn congested(&self) -> &FastSet<Peer> {
        &self.congested
    }

    /// The peers from which part of a large message has come since this was last called. Their heartbeats are
    /// queued behind that message, so the owner should count this as having heard from them.
    pub fn take_receiving(&mut self) -> FastSet<Peer> {
        std::mem::take(&mut self.receiving)
    }

    /// For tests only.
    pub fn inject(&mut self, fault: Fault) {
        self.faults.inject(fault);
    }

    pub fn traffic(&self) -> Traffic {
        let write_waits = self.pacing.as_ref().map(|pacing| pacing.queue_timer.waits).unwrap_or_default();
        Traffic { links: self.links.len(), write_waits, ..self.traffic }
    }

    fn turn(&mut self, cx: &mut Context<'_>, events: &mut Vec<Event>) {
        while let Some((to, bytes)) = self.faults.release(cx) {
            self.queue(to, |out| out.extend_from_slice(&bytes));
        }
        self.accept(cx);
        while let Poll::Ready(Some(joined)) = self.dials.poll_join_next(cx) {
            let (id, result) = joined.expect("a handshake does not panic");
            self.on_dialled(id, result);
        }
        while let Poll::Ready(Some(joined)) = self.strangers.poll_join_next(cx) {
            let (address, result) = joined.expect("a handshake does not panic");
            self.on_accepted(address, result);
        }
        self.poll_probes(cx);
        events.append(&mut self.news);
        self.wakeups.take(cx.waker(), &mut self.to_read);
        let mut to_read = std::mem::take(&mut self.to_read);
        to_read.sort_unstable();
        to_read.dedup();
        to_read.retain(|&id| self.read(id, events));
        self.to_read = to_read;
        self.owes_yield = !self.to_read.is_empty();
        if self.owes_yield {
            cx.waker().wake_by_ref();
        }
        while self.checks.poll_tick(cx).is_ready() {
            self.check_links();
        }
        self.flush();
        if let Some(pacing) = self.pacing.as_mut().filter(|_| !self.to_write.is_empty()) {
            pacing.wake_after_pause(cx);
        }
        events.append(&mut self.news);
    }

    /// Returns whether the link has more to read.
    fn read(&mut self, id: LinkId, events: &mut Vec<Event>) -> bool {
        let Some(link) = self.links.get_mut(&id) else { return false };
        // It may as well have been woken for having room to write.
        list(&mut self.to_write, id, link);
        let (peer, deaf) = (link.peer, self.faults.is_deaf_to(link.peer));
        let (mut announced, earlier_events) = (None, events.len());
        let deliver = |message| match message {
            Message::ClusterVersion(history, version) => announced = Some((history, version)),
            message => events.extend((!deaf).then(|| Event::Message(peer, message))),
        };
        let has_more = match link.read(&mut self.scratch, &mut self.traffic.round_trips, deliver) {
            Ok((count, more)) => {
                self.traffic.received_bytes += count as u64;
                if count > 0 && !deaf && link.is_mid_large_frame() {
                    self.receiving.insert(peer);
                }
                // Both ends may have dialled, and the other link have gone.
                let route = *self.routes.entry(peer).or_insert(id);
                if route != id && events.len() > earlier_events && self.should_uncross(route, id) {
                    self.routes.insert(peer, id);
                }
                more
            }
            Err(error) => {
                self.close(id, &error.into());
                false
            }
        };
        if let Some((history, version)) = announced {
            self.on_announcement(id, history, version);
        }
        has_more
    }

    /// Whether to leave `route` for `used`, on which the peer has just spoken. Two nodes that dial each other at once would each
    /// send on the other's connection, where every packet needs a second one to acknowledge it. The lower id gives way.
    fn should_uncross(&self, route: LinkId, used: LinkId) -> bool {
        let (route, used) = (&self.links[&route], &self.links[&used]);
        let is_lower =
            matches!((self.identity.config.me, used.peer), (Peer::Node(me), Peer::Node(it)) if me < it);
        let apart = route.opened.zip(used.opened).map(|(one, other)| one.max(other) - one.min(other));
        is_lower
            && route.accepted.is_some()
            && used.dialled.is_some()
            && apart.is_some_and(|it| it < CROSSED_WITHIN)
    }

    fn queue(&mut self, to: Peer, encode: impl FnOnce(&mut Vec<u8>)) {
        let Some(id) = self.routes.get(&to).copied().or_else(|| self.dial(to)) else { return };
        let link = self.links.get_mut(&id).expect("a route leads to a link");
        self.traffic.dropped_messages += u64::from(!link.queue(encode));
        self.pacing.iter_mut().for_each(|pacing| pacing.queued += 1);
        list(&mut self.to_write, id, link);
    }

    fn dial(&mut self, to: Peer) -> Option<LinkId> {
        let address = match to {
            Peer::Seed(seed) => self.identity.config.seeds.get(usize::from(seed))?.clone(),
            _ => self.addresses.get(&to)?.clone(),
        };
        // A second connection would stay for good: the peer would answer on it, and we would send on the first.
        let is_there = |link: &Link| match to {
            Peer::Seed(_) => link.stream.is_some() || matches!(link.peer, Peer::Gateway(_)),
            Peer::Gateway(_) => true,
            _ => false,
        };
        let mut links = self.links.iter().filter(|(_, link)| link.dialled.as_ref() == Some(&address));
        if let Some((&id, _)) = links.find(|(_, link)| is_there(link)) {
            self.routes.insert(to, id);
            return Some(id);
        }
        let id = self.begin_dial(to, address);
        self.routes.insert(to, id);
        Some(id)
    }

    /// The listed address of a node to which the way is an open link that was dialled elsewhere, as to a seed or to the node's
    /// former address. That may lead to a process which has been replaced, and only nodes can tell.
    fn bypassed_address(&self, peer: Peer) -> Option<&String> {
        let link = self.links.get(self.routes.get(&peer)?).filter(|link| link.stream.is_some())?;
        let (dialled, listed) = (link.dialled.as_ref()?, self.addresses.get(&peer)?);
        let cannot_tell = matches!(peer, Peer::Node(_)) && !matches!(self.identity.config.me, Peer::Node(_));
        (cannot_tell && dialled != listed).then_some(listed)
    }

    /// Whether a message might reach a replaced process, because a node's listed address has yet to answer or fail.
    pub fn is_changing_over(&mut self) -> bool {
        self.dial_bypassed_addresses();
        self.routes
            .keys()
            .any(|peer| self.bypassed_address(*peer).is_some() && !self.pauses.contains_key(peer))
    }

    /// The present way stays in use until the listed address answers, since it may be the map that is out of date.
    fn dial_bypassed_addresses(&mut self) {
        let bypassed =
            self.routes.keys().filter_map(|peer| Some((*peer, self.bypassed_address(*peer)?.clone())));
        for (peer, address) in Vec::from_iter(bypassed) {
            if !self.links.values().any(|link| link.peer == peer && link.stream.is_none()) {
                self.begin_dial(peer, address);
            }
        }
    }

    fn begin_dial(&mut self, to: Peer, address: String) -> LinkId {
        let (id, identity, pause) = (self.add_link(to), self.identity.clone(), self.pauses.get(&to).copied());
        self.links.entry(id).and_modify(|link| link.dialled = Some(address.clone()));
        let is_avoided = self.avoided.contains(&address);
        self.dials.spawn(async move {
            if is_avoided {
                // Meanwhile the messages wait for the peer to be reached in another way.
                tokio::time::sleep(REDIAL_REFUSED_AFTER).await;
                return (id, Err(io::Error::other("its listed address is not dialled").into()));
            }
            if let Some(pause) = pause {
                tokio::time::sleep(pause).await;
            }
            (id, identity.dial(address, to).await)
        });
        id
    }

    fn on_dialled(&mut self, id: LinkId, result: Result<Greeted, Failure>) {
        let wanted = self.links[&id].peer;
        let address = self.links[&id].dialled.clone().expect("it was dialled");
        let result = result.and_then(|greeted| self.check_cluster(greeted));
        self.note_handshake(address.clone(), result.as_ref().err());
        match result {
            Ok(greeted) => {
                self.pauses.remove(&wanted);
                if self.bypassed_address(greeted.peer) == Some(&address) {
                    self.routes.insert(greeted.peer, id);
                }
                // A seed may lead to a node whose address on the map is dead.
                let route = self.routes.entry(greeted.peer).or_insert(id);
                let stuck = self.links.get_mut(route).filter(|old| *route != id && old.stream.is_none());
                let waiting = stuck.map(|old| std::mem::take(&mut old.outbox));
                if waiting.is_some() {
                    *route = id;
                }
                self.open(id, greeted, waiting.unwrap_or_default());
            }
            Err(failure) => {
                let pause =
                    if matches!(failure, Failure::Io(_)) { REDIAL_AFTER } else { REDIAL_REFUSED_AFTER };
                self.pauses.insert(wanted, pause);
                if let (Failure::Myself, Peer::Seed(_)) = (&failure, wanted) {
                    self.own_seeds.insert(wanted);
                }
                if failure.shows_absence() {
                    self.absent.insert(wanted);
                }
                if let Failure::Refused(Refusal::Unsupported(why)) = failure {
                    self.on_unsupported(why);
                }
                self.close(id, &failure);
            }
        }
    }

    fn accept(&mut self, cx: &mut Context<'_>) {
        let Some(listener) = &self.listener else { return };
        // After an error, such as having no file to spare, the next check brings us back.
        while let Poll::Ready(Ok((socket, address))) = listener.poll_accept(cx) {
            if self.strangers.len() < STRANGERS_MAX {
                let identity = self.identity.clone();
                self.strangers.spawn(async move { (address, identity.accept(socket).await) });
            }
        }
    }

    fn on_accepted(&mut self, address: SocketAddr, result: Result<Greeted, Failure>) {
        match result.and_then(|greeted| self.check_cluster(greeted)) {
            Ok(greeted) => {
                let id = self.add_link(greeted.peer);
                self.links.entry(id).and_modify(|link| link.accepted = Some(address));
                // What waits for our own dial need wait no longer.
                let old = self.routes.insert(greeted.peer, id).and_then(|old| self.links.get_mut(&old));
                let waiting =
                    old.filter(|old| old.stream.is_none()).map(|old| std::mem::take(&mut old.outbox));
                self.open(id, greeted, waiting.unwrap_or_default());
                // The peer may be a node that has just started.
                self.probe_addresses();
            }
            Err(Failure::Refused(refusal)) => {
                self.traffic.refused_connections += 1;
                tracing::warn!(%address, "refused a connection: {refusal}");
            }
            Err(failure) => tracing::debug!(%address, "a handshake failed: {failure}"),
        }
    }

    /// We may have learnt our cluster since the handshake began.
    fn check_cluster(&self, greeted: Greeted) -> Result<Greeted, Failure> {
        match greeted.history.zip(self.identity.history) {
            Some((theirs, ours)) if theirs != ours => Err(Refusal::OtherCluster.into()),
            _ => Ok(self.identity.versions.admit(greeted.versions).map(|()| greeted)?),
        }
    }

    fn add_link(&mut self, peer: Peer) -> LinkId {
        self.last_link += 1;
        self.links.insert(self.last_link, Link::new(peer, self.wakeups.waker(self.last_link)));
        self.last_link
    }

    /// `waiting` has the messages that were queued for the peer on another link.
    fn open(&mut self, id: LinkId, greeted: Greeted, waiting: Outbox) {
        self.to_read.push(id);
        if self.absent.remove(&greeted.peer) || self.pauses.get(&greeted.peer) == Some(&REDIAL_AFTER) {
            self.pauses.remove(&greeted.peer);
        }
        let link = self.links.get_mut(&id).expect("a link outlasts its handshake");
        (link.peer, link.history, link.stream) = (greeted.peer, greeted.history, Some(greeted.stream));
        (link.proved, link.versions) = (greeted.proved, Some(greeted.versions));
        link.opened = Some(Instant::now().into_std());
        // The cluster's version may have risen since the handshake began.
        let queued = std::mem::take(&mut link.outbox);
        versions::announce(&self.identity, link);
        link.outbox.append(queued);
        link.outbox.append(waiting);
        self.too_new_since = None;
        self.learn_cluster_version(id);
    }

    fn close(&mut self, id: LinkId, why: &Failure) {
        let Some(link) = self.links.remove(&id) else { return };
        self.congested.remove(&link.peer);
        tracing::debug!(peer = ?link.peer, "a link ended: {why}");
        for (peer, _) in self.routes.extract_if(|_, route| *route == id) {
            match why {
                Failure::Refused(refusal) => self.news.push(Event::Refused(peer, *refusal)),
                Failure::Io(_) if link.is_in_use() => self.news.push(Event::Broken(peer)),
                Failure::Io(_) | Failure::Myself => {}
            }
        }
    }

    fn check_links(&mut self) {
        let mut ended = Vec::new();
        for (&id, link) in &mut self.links {
            match link.check() {
                _ if link.proved.is_revoked() => ended.push((id, "its secret has been removed")),
                Condition::Well => list(&mut self.to_write, id, link),
                Condition::Silent => ended.push((id, "the peer has gone silent")),
                Condition::Idle => ended.push((id, "it was idle")),
            }
        }
        for (id, why) in ended {
            self.close(id, &io::Error::other(why).into());
        }
        self.dial_bypassed_addresses();
    }
}

fn list(to_write: &mut Vec<LinkId>, id: LinkId, link: &mut Link) {
    if !std::mem::replace(&mut link.listed, true) {
        to_write.push(id);
    }
}
