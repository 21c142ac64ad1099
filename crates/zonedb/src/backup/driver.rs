//! The backup agent's loop: it gives the core its sockets, its store and the time.

use super::blocking;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};
use zonedb_backup::{Agent, Effect, Error, Result, Resumption, Settings, Store, Upload};
use zonedb_format::map::{Map, MapUpdate};
use zonedb_format::{Message, Peer};
use zonedb_health::Detours;
use zonedb_model::Moment;
use zonedb_net::{Event, Fault, Net};
use zonedb_server::access::Access;
use zonedb_server::clock::Clock;

/// How long the nodes have to say which timeline they are in, and what it means if none does.
pub const SURVEY_WITHIN: Duration = Duration::from_secs(1);
pub const NO_TIMELINE: &str = "waiting for the nodes' logical clock, which names the timeline to back up";

const RETRY_AFTER: Duration = Duration::from_millis(500);
/// The time between pings while a writer is missed or a detour is in use. Detours need traffic, whatever the interval.
const PING_EVERY: Duration = Duration::from_millis(50);
/// How many snapshots and games are encoded and stored at once. A segment does not wait for them.
const UPLOADS_MAX: usize = 8;

/// One run of an agent. Dropping it abandons whatever is not yet stored, as killing the process would.
pub struct Driver {
    pub agent: Agent,
    net: Net,
    detours: Detours,
    next_ping: Moment,
    store: Arc<dyn Store>,
    clock: Clock,
    uploads: JoinSet<(Upload, Result<usize>)>,
    turns: Arc<Semaphore>,
    /// The size of the objects that it has stored, and how many attempts have failed.
    pub stored_bytes: u64,
    pub failures: u64,
}

impl Driver {
    pub fn new(
        access: &Access,
        store: Arc<dyn Store>,
        settings: Settings,
        map: Map,
        from: Resumption,
    ) -> Self {
        let (mut net, clock) =
            (Net::new(access.net_config(Peer::Operator(zonedb_net::random()))), Clock::start());
        net.set_map(&map);
        let agent = Agent::new(settings, map, from, clock.now(), zonedb_net::random() as u32);
        let (uploads, turns) = (JoinSet::new(), Arc::new(Semaphore::new(UPLOADS_MAX)));
        let (detours, next_ping) = (Detours::default(), clock.now());
        Self { agent, net, detours, next_ping, store, clock, uploads, turns, stored_bytes: 0, failures: 0 }
    }

    /// Polls the agent, and waits for its next input. It is safe to cancel. After an error the driver is of no use.
    pub async fn turn(&mut self) -> Result<()> {
        for peer in self.net.take_receiving() {
            self.detours.hear(self.clock.now(), peer, &Message::Busy);
            let behind = self.detours.iter().filter(|(_, relay)| Peer::Node(*relay) == peer);
            for sender in behind.map(|(sender, _)| sender).chain([peer]) {
                if let Peer::Node(node) = sender {
                    self.agent.on_receiving(self.clock.now(), node);
                }
            }
        }
        let mut next = self.agent.poll(self.clock.now(), self.clock.wall());
        if self.needs_detours() {
            next = next.min(self.tend_detours());
        }
        for effect in self.agent.effects().collect::<Vec<_>>() {
            match effect {
                Effect::Send(node, message) => self.send(Peer::Node(node), message),
                Effect::Upload(upload) => self.upload(upload, Duration::ZERO),
            }
        }
        let (mut events, map_version) = (Vec::new(), self.agent.map().version);
        tokio::select! {
            biased;
            Some(done) = self.uploads.join_next() => self.on_upload(done.expect("an upload does not panic"))?,
            () = self.net.receive(&mut events) => {}
            () = sleep_until(self.clock.instant(next)) => {}
        }
        if let Some(why) = self.net.unsupported().get() {
            return Err(Error::Unusable(why.to_string()));
        }
        self.agent.set_announced_version(self.net.cluster_version().unwrap_or_default());
        for event in events {
            match event {
                Event::Message(from, message) => self.receive(from, message),
                Event::Refused(peer, refusal) => tracing::warn!(?peer, "cannot connect: {refusal}"),
                Event::Broken(_) => {}
            }
        }
        if self.agent.map().version != map_version {
            self.net.set_map(self.agent.map());
        }
        Ok(())
    }

    /// An agent asks only the nodes on its map, which may all have moved or gone. It then needs a map from elsewhere.
    pub fn offer_map(&mut self, map: &Map) {
        let is_needed = self.agent.misses_a_writer() && map.version > self.agent.map().version;
        if let Some(node) = map.nodes.keys().next().filter(|_| is_needed) {
            let update = Message::Map(MapUpdate::Whole(map.clone().into()));
            self.agent.on_message(self.clock.now(), Peer::Node(*node), update);
            self.net.set_map(self.agent.map());
        }
    }

    /// For tests.
    pub fn inject(&mut self, fault: Fault) {
        self.net.inject(fault);
    }

    fn needs_detours(&self) -> bool {
        self.agent.misses_a_writer() || self.detours.iter().next().is_some()
    }

    /// Looks for ways round cut links. Returns when it next has something to do.
    fn tend_detours(&mut self) -> Moment {
        let now = self.clock.now();
        if now >= self.next_ping {
            self.next_ping = now + PING_EVERY;
            for node in Vec::from_iter(self.agent.map().nodes.keys().copied()) {
                self.send(Peer::Node(node), Message::Ping(None));
            }
            self.detours.tick(now);
        }
        self.detours.outgoing().for_each(|(to, message)| self.net.send(to, &message));
        self.next_ping
    }

    fn send(&mut self, mut to: Peer, mut message: Message) {
        if self.needs_detours() {
            self.detours.route(self.clock.now(), &mut to, &mut message);
        }
        self.net.send(to, &message);
    }

    fn receive(&mut self, from: Peer, message: Message) {
        let now = self.clock.now();
        self.detours.hear(now, from, &message);
        let received = match message {
            Message::Detour(detour) => self.detours.receive(now, from, detour),
            message => Some((from, message)),
        };
        received.into_iter().for_each(|(from, message)| self.agent.on_message(now, from, message));
    }

    fn upload(&mut self, upload: Upload, after: Duration) {
        let (store, turns) = (self.store.clone(), self.turns.clone());
        self.uploads.spawn(async move {
            sleep(after).await;
            let _turn = if upload.is_segment() { None } else { Some(turns.acquire().await) };
            blocking(move || (upload.clone(), upload.store(&*store))).await
        });
    }

    fn on_upload(&mut self, (upload, result): (Upload, Result<usize>)) -> Result<()> {
        match result {
            Ok(bytes) => {
                self.stored_bytes += bytes as u64;
                self.agent.on_uploaded(upload);
            }
            Err(error @ Error::Store(_)) => {
                self.failures += 1;
                if self.failures.is_power_of_two() {
                    tracing::warn!(failures = self.failures, "{error}");
                }
                self.agent.on_upload_failed(error.to_string());
                self.upload(upload, RETRY_AFTER);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
