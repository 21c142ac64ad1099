//! One task that owns the connections, matches answers to questions and keeps the map.

use crate::{Error, RETRY_AFTER, Result};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use zonedb_format::fencing::Fencing;
use zonedb_format::map::Map;
use zonedb_format::operator::{Order, Response};
use zonedb_format::request::{Answer, Ask, Decline, Request};
use zonedb_format::{Message, Peer};
use zonedb_model::{FastMap, FastSet, HistoryId, NodeId, ShardId};
use zonedb_net::{Config, Event, ForeignAddresses, Net, Refusal};

/// A node that has not answered for this long may have hung, so other replicas are asked as well.
pub const LOOK_ELSEWHERE_AFTER: Duration = Duration::from_millis(250);
/// Askers wait when this many messages are unsent.
const OUTGOING_MAX: usize = 256;
/// How long to try for a node that has a map.
const FIND_WITHIN: Duration = Duration::from_secs(10);
/// How long to wait for a node without a map to say why it has none.
const ASK_WITHIN: Duration = Duration::from_secs(2);
/// Of the seeds, and of the nodes on the map, this many are asked for the map at a time.
const ASKED_AT_ONCE: usize = 3;
/// How long messages wait to learn whether a node that a seed leads to also answers at its listed address.
const CHANGE_OVER_WITHIN: Duration = Duration::from_millis(500);
const CHECK_CHANGE_OVER_EVERY: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub struct Hub {
    seeds: Arc<[String]>,
    outgoing: mpsc::Sender<Outgoing>,
    known: watch::Receiver<Known>,
    last_ticket: Arc<AtomicU64>,
    hung: Arc<Mutex<FastSet<NodeId>>>,
}

struct Outgoing {
    to: Peer,
    message: Message,
    answer: Option<(u64, oneshot::Sender<Message>)>,
}

#[derive(Clone, Default)]
struct Known {
    map: Option<Arc<Map>>,
    /// How many `Pong`s have come, and the latest version that any named.
    pongs: u64,
    latest: u64,
    refusal: Option<Refusal>,
}

impl Hub {
    /// Without a `cluster`, it takes that of the first map that it gets.
    pub fn start(config: Config, cluster: Option<HistoryId>) -> Self {
        Self::start_knowing(config, cluster, None)
    }

    /// It asks the nodes of this `map` too, which may be old.
    pub fn start_knowing(config: Config, cluster: Option<HistoryId>, map: Option<Map>) -> Self {
        let seeds: Arc<[String]> = config.seeds.as_slice().into();
        let mut net = Net::new(config);
        if let Some(cluster) = cluster {
            net.set_history(cluster);
        }
        let (outgoing, inbox) = mpsc::channel(OUTGOING_MAX);
        let (news, known) = watch::channel(Known::default());
        let mut task = Task {
            net,
            seeds: seeds.clone(),
            foreign: ForeignAddresses::default(),
            news,
            map,
            waiting: FastMap::default(),
        };
        task.announce_map();
        tokio::spawn(task.run(inbox));
        Self { seeds, outgoing, known, last_ticket: Arc::default(), hung: Arc::default() }
    }

    /// A map of `version` or later, and no older than that of some node that answers now.
    pub async fn map(&self, version: u64) -> Result<Arc<Map>> {
        let (mut known, deadline) = (self.known.clone(), Instant::now() + FIND_WITHIN);
        let pongs_before = known.borrow().pongs;
        let is_fresh = |known: &Known| {
            known.pongs > pongs_before && known.map.as_ref().is_some_and(|map| map.version >= version)
        };
        for round in 0.. {
            for to in self.informants(round) {
                _ = self.outgoing.send(Outgoing { to, message: Message::Ping(None), answer: None }).await;
            }
            let is_latest = |known: &Known| known.map.as_ref().is_some_and(|map| map.version >= known.latest);
            _ = timeout(4 * RETRY_AFTER, known.wait_for(|known| is_fresh(known) && is_latest(known))).await;
            let now = known.borrow().clone();
            if let Some(map) = now.map.clone().filter(|_| is_fresh(&now)) {
                return Ok(map);
            }
            self.check_refusal()?;
            if Instant::now() >= deadline {
                break;
            }
        }
        let (known, seeds) = (known.borrow().clone(), self.seeds.join(", "));
        let ask = |seed| {
            let hub = self.clone();
            async move { (seed, hub.order(Peer::Seed(seed), Order::Introduce, ASK_WITHIN).await) }
        };
        let mut answers = (0..self.seeds.len() as u16).map(ask).collect::<JoinSet<_>>().join_all().await;
        answers.sort_by_key(|(seed, _)| *seed);
        for ((_, answer), address) in answers.into_iter().zip(&*self.seeds) {
            if let Some(Response::Failed(why)) = answer {
                return Err(Error::MapLost(format!("no node gave a map. At {address}, {why}")));
            }
        }
        Err(if known.map.is_some() || known.pongs == 0 {
            Error::Unreachable(seeds)
        } else {
            Error::NotFounded(seeds)
        })
    }

    /// Connects to every seed. A node that is found there is then reached, whatever address the map has for it.
    pub async fn greet_seeds(&self) {
        for to in (0..self.seeds.len() as u16).map(Peer::Seed) {
            _ = self.outgoing.send(Outgoing { to, message: Message::Ping(None), answer: None }).await;
        }
    }

    fn informants(&self, round: usize) -> Vec<Peer> {
        let known = self.known.borrow();
        let nodes = known.map.iter().flat_map(|map| map.nodes.keys()).copied().map(Peer::Node).collect();
        let seeds = (0..self.seeds.len() as u16).map(Peer::Seed).collect();
        spread_over(seeds, round).chain(spread_over(nodes, round)).collect()
    }

    /// The nodes that have left a request unanswered while another wrote its shard, and have answered none since.
    pub fn hung(&self) -> MutexGuard<'_, FastSet<NodeId>> {
        self.hung.lock().expect("nothing panics while it holds the lock")
    }

    /// The nodes that have a shard's replicas, by the last map that has come. This asks nobody.
    pub fn holders_of(&self, shard: ShardId) -> Vec<NodeId> {
        let known = self.known.borrow();
        let placement = known.map.as_ref().and_then(|map| map.placement_of(shard.into()));
        placement.into_iter().flat_map(|it| it.nodes()).collect()
    }

    /// Fails if a node has turned us away and none has let us in, or if the cluster has outgrown this release.
    pub fn check_refusal(&self) -> Result<()> {
        let known = self.known.borrow();
        let is_final =
            |it: &Refusal| known.pongs == 0 || matches!(it, Refusal::Unsupported(why) if why.is_too_old());
        known.refusal.filter(is_final).map_or(Ok(()), |refusal| Err(refusal.into()))
    }

    /// `None` if the connection broke, or no answer came in time.
    pub async fn order(&self, to: Peer, order: Order, limit: Duration) -> Option<Response> {
        match self.ask(to, |ticket| Message::Order { ticket, order }, limit).await? {
            Message::Response { response, .. } => Some(response),
            _ => None,
        }
    }

    pub async fn request(
        &self,
        node: NodeId,
        shard: ShardId,
        ask: Ask,
        limit: Duration,
    ) -> Option<std::result::Result<Answer, Decline>> {
        let request = |ticket| Message::Request(Request { ticket, shard, awaiting: None, ask });
        let answer = self.ask(Peer::Node(node), request, limit).await?;
        self.hung().remove(&node);
        match answer {
            Message::Reply(reply) => Some(reply.result),
            _ => None,
        }
    }

    async fn ask(&self, to: Peer, message: impl FnOnce(u64) -> Message, limit: Duration) -> Option<Message> {
        let ticket = self.last_ticket.fetch_add(1, Ordering::Relaxed);
        let (answer, answered) = oneshot::channel();
        self.outgoing
            .send(Outgoing { to, message: message(ticket), answer: Some((ticket, answer)) })
            .await
            .ok()?;
        timeout(limit, answered).await.ok()?.ok()
    }
}

/// A few peers that are far apart in the list, since neighbours often share a machine, and hang with it.
fn spread_over(all: Vec<Peer>, round: usize) -> impl Iterator<Item = Peer> {
    let asked = all.len().min(ASKED_AT_ONCE);
    (0..asked).map(move |place| all[(round + place * all.len() / asked) % all.len()])
}

struct Task {
    net: Net,
    seeds: Arc<[String]>,
    foreign: ForeignAddresses,
    news: watch::Sender<Known>,
    map: Option<Map>,
    waiting: FastMap<u64, (Peer, oneshot::Sender<Message>)>,
}

impl Task {
    async fn run(mut self, mut inbox: mpsc::Receiver<Outgoing>) {
        let (mut outgoing, mut events) = (Vec::new(), Vec::new());
        let mut prunings = tokio::time::interval(FIND_WITHIN);
        let mut changing_since: Option<Instant> = None;
        loop {
            changing_since = self.net.is_changing_over().then(|| changing_since.unwrap_or_else(Instant::now));
            let holds = changing_since.is_some_and(|since| since.elapsed() < CHANGE_OVER_WITHIN);
            tokio::select! {
                count = inbox.recv_many(&mut outgoing, OUTGOING_MAX), if !holds => if count == 0 { return },
                () = sleep(CHECK_CHANGE_OVER_EVERY), if holds => {}
                () = self.net.receive(&mut events) => {}
                _ = prunings.tick() => self.waiting.retain(|_, (_, asker)| !asker.is_closed()),
            }
            for Outgoing { to, message, answer } in outgoing.drain(..) {
                self.net.send(to, &message);
                self.waiting.extend(answer.map(|(ticket, asker)| (ticket, (to, asker))));
            }
            for event in events.drain(..) {
                self.on_event(event);
            }
        }
    }

    fn on_event(&mut self, event: Event) {
        match event {
            Event::Message(from, message) => self.on_message(from, message),
            Event::Broken(peer) => self.waiting.retain(|_, (asked, _)| *asked != peer),
            Event::Refused(peer, refusal) => {
                self.news.send_modify(|known| known.refusal = Some(refusal));
                self.waiting.retain(|_, (asked, _)| *asked != peer);
            }
        }
    }

    fn announce_map(&mut self) {
        if let Some(map) = &self.map {
            self.net.set_map(map);
            self.news.send_modify(|known| known.map = Some(Arc::new(map.clone())));
        }
    }

    /// The seeds are dialled whatever a node says, since the operator has named them.
    fn avoid_foreign_addresses(&mut self) {
        let foreign = self.foreign.on_map(self.map.as_ref().map_or(0, |map| map.version));
        self.net.avoid(foreign.filter(|it| !self.seeds.contains(it)).map(String::as_str));
    }

    fn on_message(&mut self, from: Peer, message: Message) {
        let ticket = match message {
            Message::Reply(ref reply) => reply.ticket,
            Message::Response { ticket, .. } => ticket,
            Message::Fencing(Fencing::Vacated(list)) => return self.foreign.on_list(from, list),
            Message::Pong { map_version, .. } => {
                self.foreign.on_pong(from, map_version);
                self.avoid_foreign_addresses();
                let have = self.map.as_ref().map_or(0, |map| map.version);
                if map_version > have {
                    self.net.send(from, &Message::MapWanted { have });
                }
                return self.news.send_modify(|known| {
                    known.pongs += 1;
                    known.latest = known.latest.max(map_version);
                });
            }
            Message::Map(update) => {
                if Map::update(&mut self.map, update) {
                    self.announce_map();
                }
                return self.avoid_foreign_addresses();
            }
            _ => return,
        };
        if let Some((_, asker)) = self.waiting.remove(&ticket) {
            _ = asker.send(message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug panel-2.
    #[test]
    fn every_round_asks_each_of_three_machines_for_the_map() {
        for round in 0..50 {
            let asked = spread_over((0..48).map(Peer::Seed).collect(), round);
            let machine = |peer| if let Peer::Seed(seed) = peer { seed / 16 } else { unreachable!() };
            assert_eq!(std::collections::BTreeSet::from_iter(asked.map(machine)).len(), 3);
        }
    }
}
