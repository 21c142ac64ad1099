//! The links between edges and gateways, as the hub of either kind of process drives them.
//!
//! They are a network of their own, with its own secret, so an edge cannot speak to a node. Edges dial and gateways
//! listen. A gateway's process does both, because each of its threads has an edge for the clients that come directly.

use crate::access::{derive_key, is_strong};
use crate::monitor::Monitor;
use crate::secrets::{Secrets, or_flag};
use anyhow::{Result, ensure};
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::Instant;
use zonedb_format::edge::EdgeMessage;
use zonedb_format::{Message, Peer};
use zonedb_model::{EdgeId, FastMap, GatewayId};
use zonedb_net::{Config, EdgeLinks, Encryption, Event, Net, Secret, Traffic};

/// An address that cannot be reached is dialled many times a second, and logged only this often.
const WARN_EVERY: Duration = Duration::from_secs(30);

/// What a thread asks its hub to do on these links.
pub enum Request {
    Send(Peer, EdgeMessage),
    /// This gateway's process listens at this address.
    Locate(GatewayId, String),
}

/// What a hub tells a thread about these links.
#[derive(Clone)]
pub enum News {
    Message(EdgeMessage),
    /// The link to this process has broken, or could not be made.
    LinkDown(Peer),
}

/// The secret that edges and gateways prove to each other.
#[derive(Clone, clap::Args)]
#[group(id = "edge_secret_group")]
pub struct EdgeSecret {
    /// What edges prove to gateways that they know. Only gateways accept it, and it must differ from --secret.
    #[arg(long, env = "ZONEDB_EDGE_SECRET", hide_env_values = true, value_name = "SECRET")]
    edge_secret: Option<String>,
}

impl EdgeSecret {
    /// The secrets that edges and gateways prove, given the secrets file and the cluster's secrets. Where none is
    /// given they are derived from the cluster's, so that only an edge of a cluster without secrets can join.
    pub fn keys(&self, file: &Secrets, cluster_secrets: &[String]) -> Vec<String> {
        let given = self.given(file);
        if given.is_empty() { derived(cluster_secrets, "edges") } else { given }
    }

    /// The edge secrets that the operator has chosen.
    pub fn given(&self, file: &Secrets) -> Vec<String> {
        or_flag(&file.edge_secret, &self.edge_secret)
    }

    /// Edges face the internet, so their secret must open nothing else. `others` are secrets by the names of their flags.
    pub fn check_differs(&self, file: &Secrets, others: &[(&str, Vec<String>)]) -> Result<()> {
        let given = self.given(file);
        for (name, secrets) in others {
            ensure!(
                !given.iter().any(|secret| secrets.contains(secret)),
                "--edge-secret is the same as --{name}, which an edge that is taken over must not know"
            );
        }
        Ok(())
    }

    /// Only a server that nobody else can reach may have a weak secret.
    pub fn check(&self, address: SocketAddr, file: &Secrets, cluster_secrets: &[String]) -> Result<()> {
        let given = self.given(file);
        ensure!(
            address.ip().is_loopback()
                || is_strong(given.iter().chain(cluster_secrets).next().map(String::as_str)),
            "other machines can reach {address}, so it needs an --edge-secret (or ZONEDB_EDGE_SECRET) that is long \
             enough, and the same on every edge and gateway. `openssl rand -hex 16` makes one"
        );
        Ok(())
    }
}

/// Secrets that are as hard to guess as `secrets`, and of no use for any other purpose.
pub fn derived(secrets: &[String], purpose: &str) -> Vec<String> {
    secrets.iter().map(|secret| format!("{:x?}", derive_key(secret, purpose).as_ref())).collect()
}

pub struct Network {
    pub net: Net,
    /// The bits that the ids of this process's gateways and edges share.
    process: u64,
    threads: usize,
    events: Vec<Event>,
    /// The address of each peer that this process dials, and when it may next be logged as unreachable.
    dialled: FastMap<Peer, (String, Instant)>,
}

impl Network {
    /// `me` is this process's first thread, and `seeds` are the addresses of some gateways.
    pub fn new(
        me: Peer,
        threads: usize,
        seeds: Vec<String>,
        secret: Secret,
        edge_links: EdgeLinks,
        encryption: Encryption,
    ) -> Self {
        let (Peer::Edge(EdgeId(process)) | Peer::Gateway(GatewayId(process))) = me else {
            unreachable!("only edges and gateways are on this network")
        };
        let now = Instant::now();
        let dialled = (0..).zip(&seeds).map(|(seed, it)| (Peer::Seed(seed), (it.clone(), now))).collect();
        let admin_token = Secret::new(&zonedb_net::random_secret());
        let mut net =
            Net::new(Config { me, seeds, cluster_secret: secret, admin_token, encryption, edge_links });
        net.dial_as(Peer::Edge(EdgeId(process)));
        net.pace(0);
        Self { net, process, threads, events: Vec::new(), dialled }
    }

    /// `deliver` is given what is for another thread of this process.
    pub fn on_request(&mut self, request: Request, deliver: impl FnMut(usize, News)) {
        match request {
            Request::Locate(gateway, address) => {
                self.dialled.insert(Peer::Gateway(gateway), (address.clone(), Instant::now()));
                self.net.set_gateway_address(gateway, address);
            }
            Request::Send(Peer::Edge(EdgeId(to)) | Peer::Gateway(GatewayId(to)), message)
                if to == self.process =>
            {
                let message = message.answer_of_hub(GatewayId(to)).unwrap_or(message);
                route(self.threads, News::Message(message), deliver);
            }
            Request::Send(to, message) => self.net.send(to, &Message::Edge(message)),
        }
    }

    /// Writes what is queued, unless the last writes were too recent. `receive` then writes it later.
    pub fn flush(&mut self) {
        self.net.flush();
    }

    /// Publishes the time that packets spend on these links.
    pub fn publish(&self, monitor: &Monitor) {
        let Traffic { round_trips, write_waits, .. } = self.net.traffic();
        monitor.spans("edge_link_queue_seconds", "From the hub's taking a packet to its write", &write_waits);
        monitor.spans(
            "edge_link_round_trip_seconds",
            "There and back, until each end has read",
            &round_trips,
        );
    }

    /// Waits until something has come. Call `dispatch` then. Cancel safe.
    pub async fn receive(&mut self) {
        self.net.receive(&mut self.events).await;
    }

    /// Hands each thread what has come for it.
    pub fn dispatch(&mut self, mut deliver: impl FnMut(usize, News)) {
        for event in self.events.drain(..) {
            let news = match event {
                Event::Message(from, Message::Edge(message)) if may_say(self.process, from, &message) => {
                    let Some(answer) = message.answer_of_hub(GatewayId(self.process)) else {
                        route(self.threads, News::Message(message), &mut deliver);
                        continue;
                    };
                    self.net.send(from, &Message::Edge(answer));
                    continue;
                }
                Event::Message(..) => continue,
                Event::Broken(peer) => {
                    let why =
                        "it is down, or this is not its --edge-listen address, or a firewall is in the way";
                    warn_unreachable(self.dialled.get_mut(&peer), &why);
                    News::LinkDown(peer)
                }
                Event::Refused(peer, refusal) => {
                    warn_unreachable(self.dialled.get_mut(&peer), &refusal);
                    News::LinkDown(peer)
                }
            };
            route(self.threads, news, &mut deliver);
        }
        self.flush();
    }
}

/// Edges face the internet, so one that has been taken over must not be able to speak as a gateway, or for the edges
/// inside this process. `Net` lets in only edges at a gateway's port, so a gateway is a peer that this process dialled.
fn may_say(process: u64, from: Peer, message: &EdgeMessage) -> bool {
    match from {
        Peer::Edge(edge) => message.is_for_gateway() && message.edge().process() == edge && edge.0 != process,
        Peer::Gateway(_) => !message.is_for_gateway(),
        _ => false,
    }
}

fn warn_unreachable(dialled: Option<&mut (String, Instant)>, why: &dyn std::fmt::Display) {
    if let Some((address, next_warning)) = dialled.filter(|(_, next)| *next <= Instant::now()) {
        *next_warning = Instant::now() + WARN_EVERY;
        tracing::warn!(address, "cannot reach a gateway: {why}");
    }
}

fn route(threads: usize, news: News, mut deliver: impl FnMut(usize, News)) {
    let addressee = match &news {
        News::Message(message) => message.thread(),
        News::LinkDown(_) => None,
    };
    match addressee {
        Some(thread) if thread < threads => deliver(thread, news),
        // It is meant for an earlier process at this address.
        Some(_) => {}
        None => (0..threads).for_each(|thread| deliver(thread, news.clone())),
    }
}
