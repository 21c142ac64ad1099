//! The driver of a gateway process's hub: its links to nodes and to edges, and all else that is done once for the whole process.

use super::http_calls;
use super::metrics::{Figures, Metrics};
use crate::clock::Clock;
use crate::edge::network::{self, Network};
use crate::signals::Stop;
use crate::switches::{Switch, Switches, freeze};
use crate::workers::{self, Outboxes, Step};
use futures_util::FutureExt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use zonedb_format::map::Map;
use zonedb_format::request::Reply;
use zonedb_format::{Message, Peer};
use zonedb_gateway::ConnectionId;
use zonedb_gateway::hub::{BACKLOG_BYTES, Hub, News, Output};
use zonedb_model::{Moment, NodeId, ShardId};
use zonedb_net::{Event, Net};

/// Workers send their figures every 100 ms, each at its own time.
const PUBLISH_EVERY: Duration = Duration::from_millis(90);
/// So many writes to nodes in a row earn no pause, so that a lone call does not wait behind a round of pings.
const UNPACED_WRITES: u32 = 16;

/// What a worker tells the hub.
pub enum Up {
    /// A message for a node.
    Send(Peer, Message),
    Edge(network::Request),
    /// This connection, which may be another worker's, is one too many for its identity.
    Evict {
        worker: usize,
        connection: ConnectionId,
    },
    Figures(Box<Figures>),
    /// This shard has lost transactions that the worker has mirrored.
    Diverged(ShardId),
}

/// What the hub tells a worker.
pub enum Down {
    Node(NodeId, News),
    Edge(network::News),
    /// See [`Up::Evict`].
    Evict(ConnectionId),
    /// A backend service's call.
    HttpCall(Box<http_calls::Request>),
    /// The process has been asked to stop.
    Stop,
    /// A test switch: see [`Switch::ClockAhead`].
    ClockAhead(Duration),
    /// A test switch: see [`Switch::Full`].
    Full(bool),
    /// A test switch: do nothing ever again, and keep every socket open.
    Freeze,
}

impl Down {
    /// The node's reply to a request, if that is what it is.
    pub fn reply(&self) -> Option<&Reply> {
        if let Self::Node(_, News::Message(Message::Reply(reply))) = self { Some(reply) } else { None }
    }
}

pub struct Links {
    hub: Hub,
    net: Net,
    edges: Network,
    http_calls: mpsc::Receiver<Box<http_calls::Request>>,
    /// For the console. It has a new map whenever the nodes have changed.
    node_news: watch::Sender<Option<Map>>,
    events: Vec<Event>,
    map_version: u64,
    stop: Stop,
    is_stopping: bool,
    switches: Switches,
    metrics: Metrics,
    next_publication: Moment,
    clock: Clock,
    diverged: Arc<OnceLock<ShardId>>,
}

impl Links {
    pub fn new(
        threads: usize,
        (mut net, edges): (Net, Network),
        (http_calls, node_news): (mpsc::Receiver<Box<http_calls::Request>>, watch::Sender<Option<Map>>),
        stop: Stop,
        switches: Switches,
        metrics: Metrics,
        clock: Clock,
    ) -> Self {
        net.pace(UNPACED_WRITES);
        Self {
            hub: Hub::new(threads, BACKLOG_BYTES),
            net,
            edges,
            http_calls,
            node_news,
            events: Vec::new(),
            map_version: 0,
            stop,
            is_stopping: false,
            switches,
            metrics,
            next_publication: Moment(0),
            clock,
            diverged: Arc::default(),
        }
    }

    /// It is set if the process stops because this shard has lost transactions that a worker has mirrored.
    pub fn diverged(&self) -> Arc<OnceLock<ShardId>> {
        self.diverged.clone()
    }

    fn on_events(&mut self, workers: &mut Outboxes<Down>) {
        let now = self.clock.now();
        for worker in (0..workers.len()).filter(|worker| workers.is_caught_up(*worker)) {
            self.hub.on_caught_up(worker);
        }
        for event in self.events.drain(..) {
            match event {
                Event::Message(from, message) => self.hub.on_message(now, from, message),
                Event::Broken(Peer::Node(node)) => self.hub.on_link_down(node),
                Event::Broken(_) => {}
                Event::Refused(peer, refusal) => tracing::warn!(?peer, "cannot join a node: {refusal}"),
            }
        }
        if let Some(map) = self.hub.map().filter(|map| map.version != self.map_version) {
            self.map_version = map.version;
            self.net.set_map(map);
            if self.node_news.borrow().as_ref().is_none_or(|told| told.nodes != map.nodes) {
                self.node_news.send_replace(Some(map.clone()));
            }
        }
        if let Some(version) = self.net.cluster_version() {
            self.edges.net.raise_cluster_version(version);
        }
        if self.net.unsupported().get().is_some() && !std::mem::replace(&mut self.is_stopping, true) {
            workers.broadcast(|| Down::Stop);
        }
        self.carry_out(workers);
    }

    fn carry_out(&mut self, workers: &mut Outboxes<Down>) {
        for output in self.hub.outputs() {
            match output {
                Output::Send(to, message) => self.net.send(to, &message),
                Output::Deliver { thread, from, news } => workers.send(thread, Down::Node(from, news)),
            }
        }
    }

    /// The hub's periodic work. It needs no timer, because the workers' figures come regularly.
    fn on_figures(&mut self, worker: usize, figures: Figures) {
        let now = self.clock.now();
        self.metrics.record(now, worker, figures);
        if now < self.next_publication {
            return;
        }
        self.next_publication = now + PUBLISH_EVERY;
        self.metrics.publish(now, self.net.traffic(), &self.edges, self.hub.shared_feeds());
        // Part of a message is no event, so `receive` does not return for it.
        self.net.take_receiving().into_iter().for_each(|peer| self.hub.on_progress(peer));
    }

    fn on_http_call(&self, call: Box<http_calls::Request>, workers: &mut Outboxes<Down>) {
        // A thread that has ended would leave it waiting until the last one has. To drop it refuses it.
        if !self.is_stopping {
            workers.send(zonedb_net::random() as usize % workers.len(), Down::HttpCall(call));
        }
    }

    fn on_switch(&mut self, switch: Switch, workers: &mut Outboxes<Down>) {
        match switch {
            Switch::Net(fault) => {
                [&mut self.net, &mut self.edges.net].into_iter().for_each(|net| net.inject(fault))
            }
            Switch::ClockAhead(ahead) => workers.broadcast(|| Down::ClockAhead(ahead)),
            Switch::Full(is_full) => workers.broadcast(|| Down::Full(is_full)),
            Switch::PowerLoss => {
                workers.broadcast(|| Down::Freeze);
                workers.flush();
                freeze()
            }
            Switch::SlowDisk(_) | Switch::DiskFull(_) | Switch::DiskCramped(_) | Switch::DiskSize(_) => {
                tracing::debug!("a gateway has no disk")
            }
        }
    }
}

impl workers::Hub for Links {
    type Up = Up;
    type Down = Down;

    fn on_worker(&mut self, worker: usize, mut message: Up, workers: &mut Outboxes<Down>) {
        // Nearly all messages are requests, which are encoded where they lie.
        if let Up::Send(to, message) = &mut message
            && self.hub.prepare_request(worker, to, message)
        {
            return self.net.send(*to, message);
        }
        match message {
            Up::Send(to, message) => self.hub.on_thread(self.clock.now(), worker, to, message),
            Up::Edge(request) => {
                self.edges.on_request(request, |to, news| workers.send(to, Down::Edge(news)))
            }
            Up::Evict { worker, connection } => workers.send(worker, Down::Evict(connection)),
            Up::Diverged(shard) => {
                if self.diverged.set(shard).is_ok() {
                    self.is_stopping = true;
                    workers.broadcast(|| Down::Stop);
                }
            }
            Up::Figures(figures) => self.on_figures(worker, *figures),
        }
        self.carry_out(workers);
    }

    fn flush(&mut self) {
        self.net.flush();
        self.edges.flush();
    }

    fn pause(&self) -> Duration {
        self.net.pause().max(self.edges.net.pause())
    }

    fn cork(&mut self, is_corked: bool) {
        [&mut self.net, &mut self.edges.net].into_iter().for_each(|net| net.cork(is_corked));
    }

    fn write(&mut self, step: Step) {
        // This counts what is queued, for the time that messages wait.
        self.flush();
        if step == Step::Called {
            self.net.write_now()
        } else {
            self.edges.net.write_now()
        };
    }

    async fn receive(&mut self, workers: &mut Outboxes<Down>) {
        tokio::select! {
            biased;
            () = self.stop.requested() => {
                tracing::info!("sending clients elsewhere, and stopping");
                self.is_stopping = true;
                workers.broadcast(|| Down::Stop);
            }
            switch = self.switches.next() => self.on_switch(switch, workers),
            Some(call) = self.http_calls.recv() => self.on_http_call(call, workers),
            () = self.net.receive(&mut self.events) => {}
            () = self.edges.receive() => {}
        }
        // The next call may be a beat away, and a source that never rests must not keep the others waiting.
        for _ in 0..self.http_calls.len() {
            self.http_calls.try_recv().into_iter().for_each(|call| self.on_http_call(call, workers));
        }
        if !self.events.is_empty() || self.net.receive(&mut self.events).now_or_never().is_some() {
            self.on_events(workers);
        }
        self.edges.receive().now_or_never();
        self.edges.dispatch(|to, news| workers.send(to, Down::Edge(news)));
    }
}
