//! The part of a gateway's thread that is measured: its core and its end of the channels to edges.

use zonedb_edge::{EdgeLinks, Input, Limits};
use zonedb_format::edge::EdgeMessage;
use zonedb_format::map::GatewayEntry;
use zonedb_format::{Message, Peer};
use zonedb_gateway::hub::News;
use zonedb_gateway::tape::Identity;
use zonedb_gateway::{Config, Gateway};
use zonedb_model::{FastMap, Moment, NodeId, PREFETCH_BATCH, SessionId};
use zonedb_protocol::{Error, ErrorCode};

/// Time stands still within a turn, so work that waits for it to pass must be left for the next.
const POLLS_A_TURN_MAX: usize = 1024;

pub struct Player {
    pub core: Gateway,
    edges: EdgeLinks,
    pub identities: FastMap<SessionId, Identity>,
    /// The inputs of the next turn.
    pub news: Vec<(NodeId, News)>,
    pub from_edges: Vec<EdgeMessage>,
    /// The outputs of the last one.
    pub to_nodes: Vec<(Peer, Message)>,
    pub to_edges: Vec<EdgeMessage>,
}

impl Player {
    pub fn new(config: Config, now: Moment) -> Self {
        let entry = GatewayEntry { url: config.url.clone(), edge_address: config.edge_address.clone() };
        let edges = EdgeLinks::new(config.id, entry, Limits::default());
        let (identities, news, from_edges, to_nodes, to_edges) = Default::default();
        Self { core: Gateway::new(config, now), edges, identities, news, from_edges, to_nodes, to_edges }
    }

    /// What a driver does every 100 ms.
    pub fn check(&mut self, now: Moment, seal_keys: &[[u8; 16]], signing_ids: &[u32]) {
        self.edges.set_time(now, self.core.time(now));
        self.core.set_seal_keys(seal_keys);
        self.core.set_signing_secrets(signing_ids);
    }

    /// A profiler can count what happens within this function alone.
    #[inline(never)]
    pub fn measured_turn(&mut self, now: Moment) {
        self.turn(now);
        std::hint::black_box(());
    }

    pub fn turn(&mut self, now: Moment) {
        let mut news = self.news.drain(..);
        while news.len() > 0 {
            let next = news.as_slice().iter().take(PREFETCH_BATCH);
            self.core.prefetch_replies(next.filter_map(|(_, news)| match news {
                News::Message(Message::Reply(reply)) => Some(reply),
                _ => None,
            }));
            news.by_ref().take(PREFETCH_BATCH).for_each(|(node, news)| self.core.on_news(now, node, news));
        }
        drop(news);
        self.from_edges.drain(..).for_each(|message| self.edges.on_message(message));
        self.edges.read();
        for _ in 0..POLLS_A_TURN_MAX {
            self.take_inputs(now);
            let due = self.core.poll(now);
            self.core.carry_out(&mut self.edges, |to, message| self.to_nodes.push((to, message)));
            if due > now {
                break;
            }
        }
        self.edges.poll(now);
        self.to_edges.extend(self.edges.outgoing().map(|(_, message)| message));
    }

    fn take_inputs(&mut self, now: Moment) {
        for taken in 0_usize.. {
            if taken.is_multiple_of(PREFETCH_BATCH) {
                self.core.prefetch_callers(self.edges.next_senders(PREFETCH_BATCH));
            }
            match self.edges.next_input() {
                None => return,
                Some(Input::Hello(id, ..)) if self.core.time(now).is_none() => self.core.on_early_hello(id),
                Some(Input::Hello(id, edge, _, hello)) => {
                    match self.identities.get(&hello.session).cloned() {
                        Some(identity) => {
                            self.core.on_connect(now, id, identity.admitted_through(edge), *hello)
                        }
                        None => {
                            self.core.on_refused_hello(id, Error::new(ErrorCode::Unavailable, "not recorded"))
                        }
                    }
                }
                Some(input) => self.core.on_edge_input(now, input),
            }
        }
    }
}
