//! A gateway's end of its channels to edges.

use crate::ConnectionTable;
use crate::Dismissal;
use crate::limits::{
    BUFFERED_BYTES_MAX, CHECK_EVERY, CONGESTED_BYTES, EDGE_SILENT_CHECKS, EDGE_URL_BYTES_MAX, LADEN_BYTES,
    Limits, PACING_ALL_BUT_ONE_IN, PACING_BUSY_PERCENT, PACING_WINDOWS, REPORT_LOAD_CHECKS, TELL_TIME_EVERY,
    UNITS_A_TURN, UNITS_AN_OPEN, UNREAD_BYTES_MAX, WINDOW_GROWTH_MAX,
};
use crate::link::{
    Admission, Channel, Down, EdgeLoad, Lateness, Open, Openings, Reach, Received, Route, Turns, Up, Waiting,
    frame_bytes, units,
};
use crate::memory::{Holding, choose_to_drop, is_jwt};
use crate::waits::{Witness, usual_wait};
use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::edge::{ChannelId, EdgeMessage, GatewayList, Packet};
use zonedb_format::map::{GatewayEntry, Map, Share};
use zonedb_health::Norm;
use zonedb_model::codec::Malformed;
use zonedb_model::schema::Schema;
use zonedb_model::{EdgeId, FastMap, GatewayId, HistoryId, Key, Moment, Timestamp, pop_and_rewind, rare};
use zonedb_protocol::binary::WrittenFrame;
use zonedb_protocol::{ClientMessage, ConnectionId, Error, ErrorCode, Hello, ServerMessage, SubscriptionId};

/// What a gateway learns from its edges. For each connection there is a `Hello`, then any others, then one `Gone`, and
/// then one `Released`.
#[derive(Debug)]
pub enum Input {
    /// A client has come, through this edge and from this address.
    Hello(ConnectionId, EdgeId, IpAddr, Box<Hello>),
    /// A client has sent a message.
    Message(ConnectionId, ClientMessage),
    /// The client's next frame must list these subscriptions as ended. It dropped them at an earlier gateway.
    Abandoned(ConnectionId, Vec<SubscriptionId>),
    /// An earlier gateway is said to have let the client in.
    Admitted(ConnectionId, Admission),
    /// This call has been refused, but may have run at an earlier gateway. Answer it again, with its first answer if it has one.
    Inquire(ConnectionId, zonedb_protocol::Call),
    /// Make no frames for this client, because its edge has said that it can take none.
    Blocked(ConnectionId),
    /// Make no frames for this client, because its edge has yet to take the last ones.
    AwaitsLink(ConnectionId),
    /// Frames for this client may go on.
    Drained(ConnectionId),
    /// The client has left, or the gateway has ended its connection.
    Gone(ConnectionId),
    /// The edge has learnt that the connection is gone, or its channel has ended.
    Released {
        /// The connection.
        id: ConnectionId,
        /// The client has left its edge. Otherwise the edge may go on serving it for up to `EDGE_HOLD`.
        has_left: bool,
    },
    /// Says whether the window of this edge's channel is full. While it is, its clients' turns must wait.
    Congested(EdgeId, bool),
    /// The window of this edge's channel now holds so many frames. No more clients' postponed turns should be taken at once.
    FrameWindow(EdgeId, u32),
    /// Says whether many long frames are waiting for this edge's channel. While they are, further long ones must wait.
    Laden(EdgeId, bool),
    /// This edge could move a client to these gateways, which are in the order of their ids.
    Usable(EdgeId, Vec<GatewayId>),
    /// A client of this edge that no region claims belongs to the one of these that bids highest for its session.
    Spread(EdgeId, Vec<Share>),
    /// Whether all the other gateways to which this edge could move a client are full, so that shedding would not help.
    OthersFull(EdgeId, bool),
    /// The gateways that have told this edge that they are not prompt, in the order of their ids.
    Late(EdgeId, Vec<(GatewayId, Lateness)>),
    /// This edge's queue of logins has changed.
    Waiting(EdgeId, Waiting),
    /// Whether this edge has gone unheard for a few checks. It may be dead, although it has not been given up yet.
    Silent(EdgeId, bool),
    /// The URL and the release of this edge's process.
    Release(EdgeId, String, zonedb_format::versions::Release),
    /// The memory of an edge's process.
    Memory(EdgeId, zonedb_format::memory::Memory),
    /// This edge's channel has ended, and so have all its clients.
    EdgeGone(EdgeId),
}

/// The channels of one gateway thread. After any input call `poll`, and send `outgoing`.
pub struct EdgeLinks {
    me: (GatewayId, GatewayEntry),
    limits: Limits,
    list: GatewayList,
    history: Option<HistoryId>,
    game: (u64, Arc<Schema>),
    is_ready: bool,
    may_delay: bool,
    /// The edges have been told that the gateway is full.
    is_full: bool,
    /// It is `None` until every edge can read it.
    lateness: Option<Lateness>,
    openings: Openings,
    reach: Reach,
    weight: u16,
    edges_wait: Duration,
    edges_busy: f64,
    /// How many edges set the gateway's pace.
    pacers: usize,
    /// The nodes' time as the driver last gave it, and when to tell the edges next.
    time: Option<Timestamp>,
    next_time: Moment,
    links: FastMap<EdgeId, Link>,
    turns: Turns<EdgeId>,
    clients: ConnectionTable<Client>,
    inputs: VecDeque<Input>,
    /// Within `read`: the routes of the last inputs, which are messages whose connections are yet to be filled in.
    senders: Vec<Route>,
    outgoing: Vec<(EdgeId, EdgeMessage)>,
    arena: bytes::BytesMut,
    next_check: Moment,
}

struct Link {
    channel: Channel,
    routes: FastMap<Route, ConnectionId>,
    /// The routes that the gateway has ended, and that the edge has yet to close.
    ended: FastMap<Route, ConnectionId>,
    /// The game whose schema it was last sent.
    game_version: u64,
    busy_percent: u8,
    /// What the edge has last reported, and for how many more checks that holds.
    load: Option<(EdgeLoad, u32)>,
    sets_pace: bool,
    is_congested: bool,
    is_laden: bool,
    /// The edge has said that many long frames wait there.
    is_edge_laden: bool,
    /// So much is waiting for it that it counts as congested, whatever its window says.
    is_overladen: bool,
    /// Whether the gateway was last told that the edge is silent.
    is_silent: bool,
    /// How long the edge has said that it waits for this gateway, and whether it was last told that this stands out.
    wait: Option<Duration>,
    is_slow: Option<bool>,
}

struct Client {
    edge: EdgeId,
    route: Route,
    /// The bytes of its frames so far, and the total that its edge allows.
    sent_bytes: u64,
    credit: u64,
    flow: Flow,
    is_signed_in: bool,
    lacks_opening: bool,
    /// Whom its `Welcome` has named.
    player: Option<Key>,
}

/// What a gateway was last told of a client's frames.
#[derive(Clone, Copy, PartialEq)]
enum Flow {
    Open,
    Blocked,
    AwaitsLink,
}

impl Client {
    /// Tells the gateway if this client's frames must stop, or may go on.
    fn note_blocking(&mut self, id: ConnectionId, channel: &Channel, inputs: &mut VecDeque<Input>) {
        let (flow, input) = if self.credit == 0 {
            (Flow::Blocked, Input::Blocked(id))
        } else if self.sent_bytes >= self.credit || channel.sender.holds_frame(self.route) {
            (Flow::AwaitsLink, Input::AwaitsLink(id))
        } else {
            (Flow::Open, Input::Drained(id))
        };
        if std::mem::replace(&mut self.flow, flow) != flow {
            inputs.push_back(input);
        }
    }
}

impl Link {
    fn send_schema(&mut self, version: u64, schema: &Arc<Schema>) {
        if std::mem::replace(&mut self.game_version, version) != version {
            self.channel.sender.send_control(&Down::Schema(version, schema.clone()));
        }
    }

    fn note_congestion(&mut self, inputs: &mut VecDeque<Input>) {
        let windows = if self.sets_pace { PACING_WINDOWS } else { 1 };
        if (self.channel.sender.windows_in_flight() >= windows || self.is_overladen) != self.is_congested {
            self.is_congested = !self.is_congested;
            inputs.push_back(Input::Congested(self.channel.id.edge, self.is_congested));
        }
    }
}

impl EdgeLinks {
    /// `entry` says where this gateway is reached. Edges are told of it even while it is not on the map.
    pub fn new(id: GatewayId, entry: GatewayEntry, limits: Limits) -> Self {
        Self {
            list: GatewayList { map_version: 0, gateways: vec![(id, entry.clone())] },
            me: (id, entry),
            limits,
            history: None,
            game: Default::default(),
            is_ready: false,
            may_delay: false,
            is_full: false,
            lateness: None,
            openings: Openings::default(),
            reach: Reach::default(),
            weight: Share::WHOLE,
            edges_wait: Duration::ZERO,
            edges_busy: 0.0,
            pacers: 0,
            time: None,
            next_time: Moment(0),
            links: FastMap::default(),
            turns: Turns::default(),
            clients: ConnectionTable::default(),
            inputs: VecDeque::new(),
            senders: Vec::new(),
            outgoing: Vec::new(),
            arena: Default::default(),
            next_check: Moment(0),
        }
    }

    /// Tells the edges the history that the gateway's clients are welcomed to. Call it before the gateway is ready.
    pub fn set_history(&mut self, history: HistoryId) {
        if self.history.replace(history) != Some(history) {
            self.broadcast(&Down::History(history));
        }
    }

    /// The history that the edges have been told of.
    pub fn history(&self) -> Option<HistoryId> {
        self.history
    }

    /// Tells the edges what has changed of the gateway's map, and whether it takes new clients.
    pub fn set_state(&mut self, map: Option<&Map>, is_ready: bool) {
        if let Some(map) = map.filter(|map| map.version != self.list.map_version) {
            let mut listed = map.gateways.clone();
            listed.retain(|_, entry| !entry.edge_address.is_empty());
            listed.insert(self.me.0, self.me.1.clone());
            let list = GatewayList { map_version: map.version, gateways: listed.into_iter().collect() };
            if std::mem::replace(&mut self.list, list).gateways != self.list.gateways {
                self.broadcast(&Down::Gateways(self.list.clone()));
            }
            let weight = map.weight_of(self.me.0);
            if std::mem::replace(&mut self.weight, weight) != weight {
                self.broadcast(&Down::Weight(weight));
            }
            if map.game_version != self.game.0 {
                self.game = (map.game_version, Arc::new(map.game.schema.clone()));
                self.links.values_mut().for_each(|link| link.send_schema(self.game.0, &self.game.1));
            }
        }
        if std::mem::replace(&mut self.is_ready, is_ready) != is_ready {
            self.broadcast(&Down::Ready(is_ready));
        }
    }

    /// Tells the edges whether the gateway may keep a new client waiting for its `Welcome`. They then prefer others.
    pub fn set_may_delay(&mut self, may_delay: bool) {
        if std::mem::replace(&mut self.may_delay, may_delay) != may_delay {
            self.broadcast(&Down::MayDelay(may_delay));
        }
    }

    /// Tells the edges whether the gateway is too busy for clients that others shed.
    pub fn set_full(&mut self, is_full: bool) {
        if std::mem::replace(&mut self.is_full, is_full) != is_full {
            self.broadcast(&Down::Full(is_full));
        }
    }

    /// Tells the edges how well the gateway keeps up. Call it only from cluster version 4 on.
    pub fn set_lateness(&mut self, lateness: Lateness) {
        if self.lateness.replace(lateness) != Some(lateness) {
            self.broadcast(&Down::Lateness(lateness));
        }
    }

    /// Tells the edges how many newcomers the gateway has room for.
    pub fn set_openings(&mut self, openings: Openings) {
        if std::mem::replace(&mut self.openings, openings) != openings {
            self.broadcast(&Down::Openings(openings));
        }
    }

    /// Whether a client that has just said hello has come without an opening.
    pub fn lacks_opening(&mut self, id: ConnectionId) -> bool {
        self.clients.get(id).is_some_and(|client| client.lacks_opening)
    }

    /// Tells the edges how well the gateway reaches the cluster.
    pub fn set_reach(&mut self, reach: Reach) {
        if std::mem::replace(&mut self.reach, reach) != reach {
            self.broadcast(&Down::Reach(reach));
        }
    }

    /// Takes the nodes' time, by which edges date the JSON calls that come without a birth. Call it several times a second.
    pub fn set_time(&mut self, now: Moment, time: Option<Timestamp>) {
        self.time = time;
        if let Some(time) = self.time.filter(|_| now >= self.next_time) {
            self.next_time = now + TELL_TIME_EVERY;
            // An edge without clients is silent on most of its channels, and hears the time on the others.
            let links = self.links.values_mut().filter(|link| !link.channel.is_silent());
            links.for_each(|link| link.channel.sender.send_control(&Down::Time(time)));
        }
    }

    fn broadcast(&mut self, record: &Down) {
        self.links.values_mut().for_each(|link| link.channel.sender.send_control(record));
    }

    /// A message has come from an edge. Its records become inputs in `read`.
    pub fn on_message(&mut self, message: EdgeMessage) {
        match message {
            EdgeMessage::Up(packet) if packet.channel.gateway == self.me.0 => self.on_packet(packet),
            EdgeMessage::Discover(edge)
                if self.links.get(&edge).is_none_or(|link| link.channel.is_silent()) =>
            {
                self.outgoing.push((edge, EdgeMessage::Discovered(edge, self.list.clone())))
            }
            _ => {}
        }
    }

    fn on_packet(&mut self, packet: Packet) {
        let id = packet.channel;
        match self.links.get(&id.edge).map(|link| link.channel.id.epoch) {
            Some(epoch) if epoch > id.epoch => return,
            Some(epoch) if epoch == id.epoch => {}
            _ => self.open_link(id),
        }
        let link = self.links.get_mut(&id.edge).expect("it is open");
        if link.channel.on_packet(packet).is_err() || link.channel.receiver.unread_bytes() > UNREAD_BYTES_MAX
        {
            return self.reset_link(id.edge);
        }
        self.turns.offer(id.edge, &link.channel);
        link.channel.sender.release();
        link.note_congestion(&mut self.inputs);
    }

    fn open_link(&mut self, id: ChannelId) {
        self.close_link(id.edge);
        let channel = Channel::towards_edge(id, self.limits);
        let mut link = Link {
            channel,
            routes: FastMap::default(),
            ended: FastMap::default(),
            game_version: 0,
            busy_percent: 0,
            load: None,
            sets_pace: false,
            is_congested: false,
            is_laden: false,
            is_edge_laden: false,
            is_overladen: false,
            is_silent: false,
            wait: None,
            is_slow: None,
        };
        if let Some(history) = self.history {
            link.channel.sender.send_control(&Down::History(history));
        }
        self.time.into_iter().for_each(|time| link.channel.sender.send_control(&Down::Time(time)));
        link.channel.sender.send_control(&Down::Full(self.is_full));
        self.lateness.into_iter().for_each(|it| link.channel.sender.send_control(&Down::Lateness(it)));
        if self.openings != Openings::default() {
            link.channel.sender.send_control(&Down::Openings(self.openings));
        }
        link.send_schema(self.game.0, &self.game.1);
        link.channel.sender.send_control(&Down::Gateways(self.list.clone()));
        link.channel.sender.send_control(&Down::MayDelay(self.may_delay));
        link.channel.sender.send_control(&Down::Reach(self.reach));
        link.channel.sender.send_control(&Down::Weight(self.weight));
        link.channel.sender.send_control(&Down::Ready(self.is_ready));
        self.links.insert(id.edge, link);
    }

    fn reset_link(&mut self, edge: EdgeId) {
        let reset = self.close_link(edge).map(|id| (edge, EdgeMessage::Reset(id)));
        self.outgoing.extend(reset);
    }

    fn close_link(&mut self, edge: EdgeId) -> Option<ChannelId> {
        let link = self.links.remove(&edge)?;
        for &id in link.routes.values() {
            self.clients.remove(id);
            self.inputs.push_back(Input::Gone(id));
        }
        let released = link.routes.into_values().chain(link.ended.into_values());
        self.inputs.extend(released.map(|id| Input::Released { id, has_left: false }));
        self.inputs.push_back(Input::EdgeGone(edge));
        Some(link.channel.id)
    }

    /// The connection to an edge's process has broken.
    pub fn on_link_down(&mut self, process: EdgeId) {
        let threads: Vec<_> = self.links.keys().copied().filter(|edge| edge.process() == process).collect();
        threads.into_iter().for_each(|edge| _ = self.close_link(edge));
    }

    /// Turns a bounded share of the records that have come into inputs. The edges take turns.
    pub fn read(&mut self) {
        let mut spent = 0;
        while spent < self.limits.gateway_units_a_read
            && let Some(edge) = self.turns.next()
        {
            let turn_ends = spent + UNITS_A_TURN;
            while let Some(received) = self.read_messages(edge, &mut spent, turn_ends) {
                let Ok(Received { record, bytes }) = received else {
                    self.reset_link(edge);
                    break;
                };
                spent += units(bytes) + if matches!(record, Some(Up::Open(..))) { UNITS_AN_OPEN } else { 0 };
                record.into_iter().for_each(|record| self.on_record(edge, record));
            }
            self.links.get(&edge).into_iter().for_each(|link| self.turns.offer(edge, &link.channel));
        }
    }

    /// Turns a run of clients' messages into inputs. Returns the item that has ended it, unless the turn is over.
    fn read_messages(
        &mut self,
        edge: EdgeId,
        spent: &mut u32,
        turn_ends: u32,
    ) -> Option<Result<Received<Up>, Malformed>> {
        let (link, mut place) = (self.links.get_mut(&edge)?, self.inputs.len());
        let other = loop {
            if *spent >= turn_ends {
                break None;
            }
            match link.channel.receiver.next() {
                Some(Ok(Received { record: Some(Up::Message(route, message)), bytes })) => {
                    *spent += units(bytes);
                    self.senders.push(route);
                    self.inputs.push_back(Input::Message(ConnectionId(0), message));
                }
                other => break other,
            }
        };
        // In a loop of their own, the lookups wait for their cache misses together.
        for route in self.senders.drain(..) {
            match (link.routes.get(&route), &mut self.inputs[place]) {
                (Some(id), Input::Message(sender, _)) => (*sender, place) = (*id, place + 1),
                _ => _ = self.inputs.remove(place),
            }
        }
        other
    }

    fn on_record(&mut self, edge: EdgeId, record: Up) {
        let link = self.links.get_mut(&edge).expect("its channel has just been read");
        match record {
            Up::Message(..) => unreachable!("`read` takes the messages"),
            Up::Unrunnable(route, mut call) => {
                call.name = zonedb_protocol::CallName::Unrunnable(call.name.into_text());
                self.inputs
                    .extend(link.routes.get(&route).map(|id| Input::Message(*id, ClientMessage::Call(call))))
            }
            Up::Inquire(route, call) => {
                self.inputs.extend(link.routes.get(&route).map(|id| Input::Inquire(*id, call)))
            }
            Up::Credit(route, credit) => {
                let Some(&id) = link.routes.get(&route) else { return };
                let client = self.clients.get(id).expect("a route has a client");
                client.credit = credit;
                client.note_blocking(id, &link.channel, &mut self.inputs);
            }
            Up::Open(route, open) => self.open(edge, route, *open),
            Up::Close { route, has_left } => self.release_route(edge, route, has_left),
            Up::Load { window, frame_window, busy_percent, wait_millis } => {
                link.wait = Some(Duration::from_millis(wait_millis.into()));
                let window = window.min(self.limits.edge_window).max(self.limits.least_window);
                (link.channel.sender.window, link.busy_percent) = (window, busy_percent);
                let frames = frame_window.clamp(1, WINDOW_GROWTH_MAX * window);
                if std::mem::replace(&mut link.channel.sender.frame_window, frames) != frames {
                    self.inputs.push_back(Input::FrameWindow(edge, frames));
                }
                link.note_congestion(&mut self.inputs);
            }
            Up::Laden(is_laden) => {
                link.is_edge_laden = is_laden;
                self.weigh_links();
            }
            Up::Usable(gateways) => self.inputs.push_back(Input::Usable(edge, gateways)),
            Up::OthersFull(are_full) => self.inputs.push_back(Input::OthersFull(edge, are_full)),
            Up::Late(gateways) => self.inputs.push_back(Input::Late(edge, gateways)),
            Up::Waiting(waiting) => self.inputs.push_back(Input::Waiting(edge, waiting)),
            Up::Spread(gateways) => self.inputs.push_back(Input::Spread(edge, gateways)),
            Up::Memory(memory) => self.inputs.push_back(Input::Memory(edge, memory)),
            Up::Release(mut url, release) => {
                url.truncate(url.floor_char_boundary(EDGE_URL_BYTES_MAX));
                self.inputs.push_back(Input::Release(edge, url, release))
            }
            Up::EdgeLoad(load) if load.url.len() > EDGE_URL_BYTES_MAX => {}
            Up::EdgeLoad(load) => self.on_load(edge, load),
        }
    }

    fn on_load(&mut self, edge: EdgeId, load: EdgeLoad) {
        let link = self.links.get_mut(&edge).expect("its channel has just been read");
        let (is_busy, lifetime) = (load.is_busy(), 2 * REPORT_LOAD_CHECKS);
        // No window bounds the answers, so an edge gets at most one in each check.
        let is_repeated = link.load.replace((load, lifetime)).is_some_and(|(_, checks)| checks == lifetime);
        if is_busy && !is_repeated {
            let loads = self.links.iter().filter_map(|(id, link)| Some((*id, link.load.clone()?.0)));
            let answer = Down::EdgeLoads(loads.collect());
            self.links.get_mut(&edge).expect("it has just been found").channel.sender.send_control(&answer);
        }
    }

    fn open(&mut self, edge: EdgeId, route: Route, open: Open) {
        self.release_route(edge, route, false);
        let (credit, is_signed_in) = (self.limits.client_credit_bytes, is_jwt(&open.hello.credential));
        let (id, _) = self.clients.insert(Client {
            edge,
            route,
            sent_bytes: 0,
            credit,
            flow: Flow::Open,
            is_signed_in,
            lacks_opening: open.lacks_opening,
            player: None,
        });
        self.links.get_mut(&edge).expect("its channel has just been read").routes.insert(route, id);
        self.inputs.push_back(Input::Hello(id, edge, open.address, Box::new(open.hello)));
        self.inputs.extend(open.admission.map(|admission| Input::Admitted(id, admission)));
        if !open.abandoned.is_empty() {
            self.inputs.push_back(Input::Abandoned(id, open.abandoned));
        }
        let ends = open.unsubscribed.into_iter().map(ClientMessage::Unsubscribe);
        self.inputs.extend(ends.map(|end| Input::Message(id, end)));
    }

    /// Ends a route, and drops all that is waiting to be sent on it.
    fn drop_route(&mut self, edge: EdgeId, route: Route) {
        let Some(link) = self.links.get_mut(&edge) else { return };
        link.channel.forget(route);
        if let Some(id) = link.routes.remove(&route) {
            link.ended.insert(route, id);
            self.clients.remove(id);
            self.inputs.push_back(Input::Gone(id));
        }
    }

    /// The edge is done with a route.
    fn release_route(&mut self, edge: EdgeId, route: Route, has_left: bool) {
        self.drop_route(edge, route);
        let released = self.links.get_mut(&edge).and_then(|link| link.ended.remove(&route));
        self.inputs.extend(released.map(|id| Input::Released { id, has_left }));
    }

    /// The next input. All of them must be taken before the gateway makes another frame.
    #[inline]
    pub fn next_input(&mut self) -> Option<Input> {
        pop_and_rewind(&mut self.inputs)
    }

    /// The senders of the messages among the next `count` inputs.
    pub fn next_senders(&self, count: usize) -> impl Iterator<Item = ConnectionId> + Clone {
        let next = self.inputs.iter().take(count);
        next.filter_map(|input| if let Input::Message(id, _) = input { Some(*id) } else { None })
    }

    /// Announces a `tell`, so that the cache misses of many overlap.
    #[inline]
    pub fn prefetch(&self, id: ConnectionId) {
        self.clients.prefetch(id);
    }

    /// Sends a message to a client. A `Goodbye` ends its connection.
    pub fn tell(&mut self, id: ConnectionId, mut message: ServerMessage) {
        let Some(client) = self.clients.get(id) else { return };
        let (link, route) = (self.links.get_mut(&client.edge).expect("a client has a link"), client.route);
        match message {
            ServerMessage::Frame(frame) => {
                let bytes = frame_bytes(&frame);
                client.sent_bytes += bytes as u64;
                link.channel.sender.send_frame(route, frame, bytes);
                client.note_blocking(id, &link.channel, &mut self.inputs);
                if link.channel.sender.is_queued(route) {
                    return self.weigh_links();
                }
            }
            ServerMessage::Welcome(ref mut welcome) => {
                client.player = Some(welcome.caller);
                welcome.schema.take().inspect(|schema| link.send_schema(welcome.game_version, schema));
                link.channel.sender.send(route, &Down::Message(route, message));
            }
            // One that had to wait would be read after the channel's schema may have changed again.
            ServerMessage::Game { version, schema } if !link.channel.sender.is_queued(route) => {
                link.send_schema(version, &schema);
                link.channel.sender.send(route, &Down::Game(route));
            }
            // The edge keeps its clients' connections alive, also while they have no gateway.
            ServerMessage::Heartbeat => {}
            ServerMessage::Goodbye(_) => return self.end(id, |route| Down::Message(route, message)),
            message => link.channel.sender.send_in_turn(route, &Down::Message(route, message)),
        }
        link.note_congestion(&mut self.inputs);
    }

    /// Sends a client a frame that is in a buffer.
    #[inline]
    pub fn tell_encoded(&mut self, id: ConnectionId, frame: WrittenFrame, buffer: &[u8]) {
        let Some(client) = self.clients.get(id) else { return };
        let link = self.links.get_mut(&client.edge).expect("a client has a link");
        let Some(bytes) = link.channel.sender.send_encoded_frame(client.route, frame, buffer) else {
            return self.tell(id, ServerMessage::Frame(frame.decode(buffer)));
        };
        client.sent_bytes += bytes as u64;
        client.note_blocking(id, &link.channel, &mut self.inputs);
        link.note_congestion(&mut self.inputs);
    }

    /// Tells a client's edge that the positions in its token are true, although its stream will be reset.
    pub fn vouch_for_token(&mut self, id: ConnectionId) {
        self.tell_edge(id, Down::Authentic);
    }

    /// Has a guest's edge ask it to connect again, since only a `Welcome` can give it a new credential.
    pub fn renew_credential(&mut self, id: ConnectionId) {
        self.tell_edge(id, Down::StaleCredential);
    }

    /// Gives a client's edge what it should show to the next gateway.
    pub fn attest(&mut self, id: ConnectionId, admission: Admission) {
        self.tell_edge(id, |route| Down::Admitted(route, admission));
    }

    /// Tells a client's edge where to resume it if this gateway fails.
    pub fn name_standby(&mut self, id: ConnectionId, standby: GatewayId) {
        self.tell_edge(id, |route| Down::Standby(route, standby));
    }

    fn tell_edge(&mut self, id: ConnectionId, record: impl FnOnce(Route) -> Down) {
        if let Some(&mut Client { edge, route, .. }) = self.clients.get(id) {
            let link = self.links.get_mut(&edge).expect("a client has a link");
            link.channel.sender.send(route, &record(route));
        }
    }

    /// Ends a connection, and asks its edge to resume it on the given gateway, or after an error on any other.
    /// The gateway has started no call above `last_call`. `has_belonged` says whether the client has ever stood in
    /// this gateway's region.
    pub fn hand_over(
        &mut self,
        id: ConnectionId,
        to: Result<GatewayId, Dismissal>,
        last_call: u64,
        has_belonged: bool,
    ) {
        self.end(id, |route| Down::HandOver { route, to, last_call, has_belonged });
    }

    fn end(&mut self, id: ConnectionId, last_record: impl FnOnce(Route) -> Down) {
        let Some(Client { edge, route, .. }) = self.clients.remove(id) else { return };
        let link = self.links.get_mut(&edge).expect("a client has a link");
        link.routes.remove(&route);
        link.ended.insert(route, id);
        link.channel.sender.send(route, &last_record(route));
        self.inputs.push_back(Input::Gone(id));
    }

    /// Makes the packets that are due, and says when to call again: `now`, if there are records or inputs left.
    pub fn poll(&mut self, now: Moment) -> Moment {
        if now >= self.next_check {
            self.next_check = now + CHECK_EVERY;
            self.check();
        }
        for (edge, link) in &mut self.links {
            self.outgoing.extend(
                link.channel.take_packet(&mut self.arena).map(|packet| (*edge, EdgeMessage::Down(packet))),
            );
            while let Some(route) = link.channel.sender.next_freed() {
                let Some(&id) = link.routes.get(&route) else { continue };
                let client = self.clients.get(id).expect("a route has a client");
                client.note_blocking(id, &link.channel, &mut self.inputs);
            }
        }
        self.weigh_links();
        if self.has_inputs() { now } else { self.next_check }
    }

    /// Whether there are records left to read, or inputs to take.
    pub fn has_inputs(&self) -> bool {
        !self.turns.is_empty() || !self.inputs.is_empty()
    }

    /// No window counts the frames that wait for a channel, so the memory that they take must hold up further ones.
    fn weigh_links(&mut self) {
        let all: usize = self.links.values().map(|link| link.channel.sender.queued_bytes()).sum();
        let count = self.links.len();
        for (edge, link) in &mut self.links {
            let weight = all.min(link.channel.sender.queued_bytes() * count);
            let is_laden = weight > LADEN_BYTES || link.is_edge_laden;
            if std::mem::replace(&mut link.is_laden, is_laden) != is_laden {
                self.inputs.push_back(Input::Laden(*edge, is_laden));
            }
            link.is_overladen = weight > CONGESTED_BYTES;
            link.note_congestion(&mut self.inputs);
        }
    }

    fn check(&mut self) {
        for (edge, Link { channel, load, is_silent, routes, ended, .. }) in &mut self.links {
            *load = load.take().and_then(|(load, checks)| Some((load, checks.checked_sub(1)?)));
            if routes.is_empty() && ended.is_empty() {
                channel.check_idle()
            } else {
                channel.check()
            }
            if std::mem::replace(is_silent, channel.is_silent()) != *is_silent {
                self.inputs.push_back(Input::Silent(*edge, *is_silent));
            }
            let routes = channel.sender.backed_up();
            if !routes.is_empty() && !channel.is_silent() {
                channel.sender.send_control(&Down::BackedUp(routes));
            }
        }
        let silent = self.links.iter().filter(|(_, link)| link.channel.silent_checks >= EDGE_SILENT_CHECKS);
        for edge in silent.map(|(edge, _)| *edge).collect::<Vec<_>>() {
            rare!("gateway: an edge has gone silent");
            self.reset_link(edge);
        }
        self.compare_waits();
        self.choose_pacers();
        let sum = |weight: fn(&Link) -> f64| {
            self.links.values().map(|it| it.routes.len() as f64 * weight(it)).sum::<f64>()
        };
        self.edges_busy = sum(|link| f64::from(link.busy_percent) / 100.0) / sum(|_| 1.0).max(1.0);
        // Whoever has the edges' secret can open any number of channels.
        let unread = |(edge, link): (&EdgeId, &Link)| (link.channel.receiver.unread_bytes(), *edge);
        while self.links.iter().map(|link| unread(link).0).sum::<usize>() > BUFFERED_BYTES_MAX
            && let Some((_, edge)) = self.links.iter().map(unread).max()
        {
            self.reset_link(edge);
        }
        if self.buffered_bytes() > BUFFERED_BYTES_MAX {
            self.shed_memory();
        }
    }

    /// A gateway's own edge never sets the pace, since it writes its frames in the turn that makes them.
    fn choose_pacers(&mut self) {
        let is_busy = |link: &Link| {
            link.busy_percent >= PACING_BUSY_PERCENT
                && !link.is_silent
                && !link.channel.id.edge.is_in_gateway()
        };
        let others = self.links.values().filter(|link| !is_busy(link)).map(|link| link.routes.len());
        let are_all_busy = others.sum::<usize>() * PACING_ALL_BUT_ONE_IN <= self.clients.count();
        for link in self.links.values_mut() {
            link.sets_pace = are_all_busy && is_busy(link) && !link.routes.is_empty();
        }
        self.pacers = self.links.values().filter(|link| link.sets_pace).count();
    }

    /// Whether its edges are all busy, and most of their windows are full. The gateway should then make no frames for now.
    ///
    /// If it postponed each edge's clients apart, neighbours would no longer share their work, and every client that waited
    /// for over a tick would wait for two. See `journal/edges-pace.md`.
    pub fn are_saturated(&self) -> bool {
        let full = || self.links.values().filter(|link| link.sets_pace && link.channel.sender.is_full());
        self.pacers > 0 && 2 * full().count() > self.pacers
    }

    /// A slow gateway keeps most edges waiting, and a slow link only one. Only the gateway can tell those apart.
    fn compare_waits(&mut self) {
        let heard = |is_witness: &dyn Fn(EdgeId) -> bool| -> Vec<_> {
            let links = self.links.iter().filter(|(edge, link)| !link.is_silent && is_witness(**edge));
            links
                .filter_map(|(&edge, link)| {
                    Some(Witness { edge, wait: link.wait?, clients: link.routes.len() })
                })
                .collect()
        };
        // The edges inside gateways have hardly any clients here, so they count only in a cluster that has no others.
        let mut waits = heard(&|edge| !edge.is_in_gateway());
        if waits.is_empty() {
            waits = heard(&|edge| edge.process().0 != self.me.0.process().0);
        }
        self.edges_wait = usual_wait(&waits);
        let norm = Norm::of(std::iter::once(self.edges_wait));
        for link in self.links.values_mut() {
            let Some(is_slow) = link.wait.map(|wait| norm.is_exceeded_by(wait)) else { continue };
            if link.is_slow.replace(is_slow) != Some(is_slow) {
                link.channel.sender.send_control(&Down::SlowLink(is_slow));
            }
        }
    }

    /// How long most edges typically wait for this gateway.
    pub fn edges_wait(&self) -> Duration {
        self.edges_wait
    }

    /// The share of its time for which a client's edge has lately been at work, on average over the clients.
    pub fn edges_busy(&self) -> f64 {
        self.edges_busy
    }

    /// A record waits here for its channel and not for its client, so no client counts as idle.
    fn shed_memory(&mut self) {
        let mut holdings = Vec::new();
        for (&edge, link) in &self.links {
            holdings.extend(link.channel.holders().map(|(route, bytes)| {
                let client = link.routes.get(&route).and_then(|id| self.clients.get(*id));
                let (player, is_signed_in) =
                    client.map(|it| (it.player, it.is_signed_in)).unwrap_or_default();
                ((edge, route), Holding { bytes, player, is_signed_in, idle: Duration::ZERO })
            }));
        }
        for ((edge, route), _) in choose_to_drop(holdings, BUFFERED_BYTES_MAX) {
            self.drop_route(edge, route);
            let error =
                Error::new(ErrorCode::Overloaded, "this gateway has no memory for so large a message");
            let link = self.links.get_mut(&edge).expect("it has just been found");
            link.channel.sender.send_control(&Down::Message(route, ServerMessage::Goodbye(error)));
        }
    }

    /// Takes the messages to send, each with the edge thread that it is for.
    pub fn outgoing(&mut self) -> std::vec::Drain<'_, (EdgeId, EdgeMessage)> {
        self.outgoing.drain(..)
    }

    /// The share of its time for which the busiest edge with clients here is at work, from 0 to 1.
    pub fn edge_load(&self) -> f32 {
        let loads = self.links.values().filter(|link| !link.routes.is_empty()).map(|link| link.busy_percent);
        f32::from(loads.max().unwrap_or(0)) / 100.0
    }

    /// The edge threads that have a channel to this gateway thread.
    pub fn channels(&self) -> usize {
        self.links.len()
    }

    /// The memory held for records that are queued or partly received.
    pub fn buffered_bytes(&self) -> usize {
        self.links.values().map(|link| link.channel.buffered_bytes()).sum()
    }
}
