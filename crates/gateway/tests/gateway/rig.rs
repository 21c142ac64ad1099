//! A gateway whose world is all on one node, a millisecond at a time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_format::feed::{FeedEvent, FeedRequest};
use zonedb_format::map::{
    GatewayEntry, GatewayReport, Holds, Map, MapUpdate, Member, Placement, Share, World,
};
use zonedb_format::request::{Answer, Ask, Decline, PresenceAck, PresenceReport, Reply};
use zonedb_format::versions::ClusterVersion;
use zonedb_format::{Message, Peer, request};
use zonedb_gateway::{Admitted, Config, ConnectionId, Effect, Gateway};
use zonedb_model::schema::{Game, Schema};
use zonedb_model::*;
use zonedb_protocol::{ErrorCode, Hello, Known, ServerMessage, Token};

pub const EDGE: zonedb_model::EdgeId = zonedb_model::EdgeId(1);
const NODE: NodeId = NodeId(1);
const HISTORY: HistoryId = HistoryId(1);

pub struct Rig {
    pub gateway: Gateway,
    pub now: Moment,
    /// How long the node takes to reply.
    pub latency: Duration,
    /// What it says that calls have sent.
    pub sent: request::RowsSent,
    /// The last logical timestamp that the gateway has told the node.
    replies: VecDeque<(Moment, Reply)>,
    /// But for renewals, which the rig answers.
    pub feed_requests: Vec<FeedRequest>,
    map_version: u64,
    /// That of the next map.
    pub cluster_version: ClusterVersion,
    /// Whether the node answers checkups.
    pub vouches: bool,
    pub is_node_full: bool,
    /// How far the node's clock is ahead of `now`, if it is confirmed.
    pub clock_error: Option<Duration>,
    /// The world is a row of zones. Each has its gateway, if any.
    pub servers: Vec<Option<GatewayId>>,
    /// Whether players say that they came by a redirect.
    pub are_redirected: bool,
    /// Whether players are guests.
    pub are_guests: bool,
    pub claimant: Option<zonedb_format::registry::Claimant>,
    pub account: Option<zonedb_format::registry::Account>,
    /// What players' credentials say.
    pub claims: std::sync::Arc<access::Claims>,
    /// What the next client to connect resumes with.
    pub token: Option<Token>,
    /// The history in which clients say that they met the game.
    pub known_history: HistoryId,
    pub floors: Frontier,
    pub features: zonedb_protocol::Features,
    pub answered: Frontier,
    pub reports: Vec<GatewayReport>,
    /// How many of those the gateway has said that it was loading in.
    pub loading_reports: usize,
    /// What clients say that their connection's number is.
    pub connection: u64,
    /// Whether the next map lists this gateway, even if it serves no zone.
    pub is_listed: bool,
    /// How the node answers presence reports, if it does: whether as the directory's writer.
    pub acks_as_directory: Option<bool>,
    /// The players of whom those answers warn.
    pub leaving: Vec<RowId>,
    /// The rows of all its presence reports.
    pub unconfirmed: Vec<RowId>,
    /// The time of the answer that the last report without a row has quoted.
    pub last_empty_report: Timestamp,
    /// What the gateway has last told an edge of a client's admission.
    pub admission: Option<zonedb_edge::Admission>,
    /// What the gateway has asked nodes to pass on.
    pub relays: Vec<(NodeId, request::Relay)>,
    retention: Duration,
    /// The standby of every zone on the next map.
    pub standby: Option<GatewayId>,
    /// The standbys that the gateway has told edges of.
    pub named_standbys: Vec<GatewayId>,
}

impl Rig {
    pub fn new(schema: Schema, configure: impl FnOnce(&mut Config)) -> Self {
        Self::among(vec![None], schema, configure)
    }

    /// A gateway's URL is its number.
    pub fn among(
        servers: Vec<Option<GatewayId>>,
        schema: Schema,
        configure: impl FnOnce(&mut Config),
    ) -> Self {
        Self::retaining(Duration::from_secs(60), servers, schema, configure)
    }

    pub fn retaining(
        retention: Duration,
        servers: Vec<Option<GatewayId>>,
        schema: Schema,
        configure: impl FnOnce(&mut Config),
    ) -> Self {
        let mut config = Config::new(GatewayId(1), String::new(), 1, [0; 16]);
        configure(&mut config);
        let (gateway, latency) = (Gateway::new(config, Moment(0)), Duration::ZERO);
        let mut rig = Self {
            gateway,
            now: Moment(0),
            latency,
            sent: request::RowsSent::Any,
            replies: VecDeque::new(),
            feed_requests: Vec::new(),
            map_version: 0,
            cluster_version: ClusterVersion::default(),
            vouches: true,
            is_node_full: false,
            clock_error: Some(Duration::ZERO),
            servers,
            are_redirected: false,
            are_guests: false,
            claimant: None,
            account: None,
            claims: Default::default(),
            token: None,
            features: Default::default(),
            known_history: HISTORY,
            floors: Frontier::default(),
            answered: Frontier::default(),
            reports: Vec::new(),
            loading_reports: 0,
            connection: 1,
            is_listed: false,
            acks_as_directory: None,
            leaving: Vec::new(),
            unconfirmed: Vec::new(),
            last_empty_report: Timestamp(0),
            relays: Vec::new(),
            admission: None,
            retention,
            standby: None,
            named_standbys: Vec::new(),
        };
        rig.publish(schema);
        rig.pong();
        rig
    }

    /// The game's versions count from 1.
    pub fn publish(&mut self, schema: Schema) {
        self.map_version += 1;
        let grid = Grid { columns: self.servers.len() as u16, rows: 1, zone_mm: 512_000 };
        let replica = ReplicaId(1);
        let placement =
            Placement { replicas: vec![(replica, NODE)], leaving: vec![], writer: NODE, newest: replica };
        let served = || grid.shards().zip(&self.servers).filter_map(|(zone, id)| Some((zone, (*id)?)));
        let gateways = served().map(|(_, id)| id).chain(self.is_listed.then_some(GatewayId(1)));
        let shares =
            |gateway| [Share { gateway, weight: 1 }].into_iter().chain(self.standby.map(Share::standby));
        let map = Map {
            version: self.map_version,
            ticks_from: None,
            cluster_version: self.cluster_version,
            issuers: zonedb_format::map::Issuers::Settled,
            world: World { history: HISTORY, grid, replicas: 1, retention: self.retention },
            nodes: BTreeMap::from([(NODE, Member::new("node", "machine", Holds::Both))]),
            gateways: gateways.map(|id| (id, GatewayEntry::from(id.0.to_string()))).collect(),
            directory: placement.clone(),
            placements: vec![placement; grid.zone_count() + usize::from(!schema.shared_tables().is_empty())],
            regions: served().map(|(zone, gateway)| (zone, shares(gateway).collect())).collect(),
            game_version: self.map_version,
            game: Game { schema, ..Game::default() }.into(),
        };
        self.hear(Message::Map(MapUpdate::Whole(map.into())));
    }

    /// The map goes on listing this gateway.
    pub fn give_all_zones_to(&mut self, gateway: GatewayId) {
        self.servers.fill(Some(gateway));
        self.is_listed = true;
        self.publish(self.gateway.map().unwrap().game.schema.clone());
    }

    /// `game_version` is that of the game which the player has met before, if any.
    pub fn connect(&mut self, player: u64, game_version: Option<u64>) -> ConnectionId {
        self.connect_session(player, player, game_version)
    }

    /// The same, for one of several sessions of a player. The connection has the session's number.
    pub fn connect_session(&mut self, player: u64, session: u64, game_version: Option<u64>) -> ConnectionId {
        self.connect_as(ConnectionId(session), player, session, game_version)
    }

    /// The same, for one of several connections of a session.
    pub fn connect_as(
        &mut self,
        id: ConnectionId,
        player: u64,
        session: u64,
        game_version: Option<u64>,
    ) -> ConnectionId {
        let admitted = Admitted {
            caller: Key(player),
            claimant: self.claimant,
            account: self.account,
            is_guest: self.are_guests,
            credential: None,
            claims: self.claims.clone(),
            edge: EDGE,
        };
        let hello = Hello {
            credential: String::new(),
            session: SessionId(session),
            connection: self.connection,
            redirected: self.are_redirected,
            known: game_version.map(|game_version| Known { history: self.known_history, game_version }),
            floors: std::mem::take(&mut self.floors),
            answered: std::mem::take(&mut self.answered),
            token: self.token.take(),
            features: self.features,
        };
        self.gateway.on_connect(self.now, id, admitted, hello);
        id
    }

    /// Plays the node, and returns what clients are told.
    pub fn pass(
        &mut self,
        span: Duration,
        serve: impl FnMut(&Ask) -> Result<Answer, Decline>,
    ) -> Vec<ServerMessage> {
        self.pass_by_client(span, serve).into_iter().map(|(_, message)| message).collect()
    }

    /// The same, with whom each message is for.
    pub fn pass_by_client(
        &mut self,
        span: Duration,
        mut serve: impl FnMut(&Ask) -> Result<Answer, Decline>,
    ) -> Vec<(ConnectionId, ServerMessage)> {
        let (end, mut told) = (self.now + span, Vec::new());
        while self.now < end {
            for effect in self.gateway.effects().collect::<Vec<_>>() {
                match effect {
                    Effect::Send(_, Message::Request(request)) => {
                        let reply = Reply {
                            ticket: request.ticket,
                            result: serve(&request.ask),
                            sent: self.sent.clone(),
                        };
                        self.replies.push_back((self.now + self.latency, reply));
                    }
                    Effect::Send(_, Message::FeedRequest(FeedRequest::Renew(feeds))) => {
                        let sent = feeds.into_iter().map(|feed| (feed, None)).collect();
                        self.hear(Message::FeedEvent(FeedEvent::Sent(sent)));
                    }
                    Effect::Send(_, Message::FeedRequest(request)) => self.feed_requests.push(request),
                    Effect::Send(_, Message::GatewayReport(report)) => self.reports.push(report),
                    Effect::Send(_, Message::GatewayLoading(_)) => self.loading_reports += 1,
                    Effect::Send(_, Message::PresenceReport(report)) => {
                        let PresenceReport { gateway, sent_at, made_after, unconfirmed, .. } = report;
                        if unconfirmed.is_empty() {
                            self.last_empty_report = made_after;
                        }
                        self.unconfirmed.extend(unconfirmed);
                        if let Some(is_renewed) = self.acks_as_directory {
                            let node_time = Timestamp(self.now.0);
                            self.hear(Message::PresenceAck(PresenceAck {
                                gateway,
                                sent_at,
                                node_time,
                                node_clock: node_time,
                                is_renewed,
                                leaving: self.leaving.clone(),
                            }));
                        }
                    }
                    Effect::Send(Peer::Node(via), Message::Relay(relay)) => self.relays.push((via, relay)),
                    Effect::Attest(_, admission) => self.admission = Some(admission),
                    Effect::Standby(_, standby) => self.named_standbys.push(standby),
                    Effect::Tell(id, message) => told.push((id, message)),
                    Effect::HandOver { id, to: Ok(to), .. } => {
                        told.push((id, ServerMessage::Redirect { url: to.to_string() }))
                    }
                    Effect::HandOver { id, to: Err(why), .. } => {
                        told.push((id, ServerMessage::Goodbye(why.into_error())))
                    }
                    _ => {}
                }
            }
            while let Some((_, reply)) = self.replies.pop_front_if(|(due, _)| *due <= self.now) {
                self.hear(Message::Reply(reply));
            }
            self.now = self.now + Duration::from_millis(1);
            self.pong();
            self.gateway.poll(self.now);
        }
        told
    }

    pub fn pong(&mut self) {
        if self.vouches {
            self.hear(Message::CheckedUp {
                gateway: GatewayId(1),
                sent: self.now.0,
                is_stranded: false,
                is_full: self.is_node_full,
            });
        }
        let time = self.clock_error.map(|error| Timestamp(self.now.0) + error);
        self.hear(Message::Pong { map_version: self.map_version, time });
    }

    pub fn hear(&mut self, message: Message) {
        self.gateway.on_message(self.now, Peer::Node(NODE), message);
    }
}

/// The edge's word that the clients whom no region claims belong to this gateway.
pub fn spread_to(gateway: u64) -> zonedb_edge::Input {
    zonedb_edge::Input::Spread(EDGE, vec![Share::of_part(GatewayId(gateway), 1.0)])
}

pub fn goodbye(told: &[ServerMessage]) -> Option<ErrorCode> {
    told.iter()
        .find_map(|message| if let ServerMessage::Goodbye(why) = message { Some(why.code) } else { None })
}
