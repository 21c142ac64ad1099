//! The gateway's inputs, and the order in which it does its work.

mod catching_up;
mod groups;
mod prefetching;
mod serving;
mod starvation;
mod watchers;

use crate::allowance::Allowance;
use crate::client_id::ClientId;
use crate::clients::Clients;
use crate::connection::{Connection, Farewell, rejoining};
use crate::context::{Context, Services};
use crate::door::Door;
use crate::effects::{Admitted, ConnectionId, Effect};
use crate::feeds::{ASKER, Feeds};
use crate::first_plan::FirstPlan;
use crate::hub::News;
use crate::key_claims::{self, Caller, KeyClaims, Settled};
use crate::presences::{Departure, Presences};
use crate::router::{Refusal, Router};
use crate::scheduler::Blocker;
use crate::service_calls::{ServiceCall, ServiceCalls};
use crate::signing_record::{Guest, SigningRecord};
use crate::{Config, Metrics};
use std::sync::Arc;
use std::time::Duration;
use zonedb_edge::{Dismissal, EdgeLinks, Input, Places, Reach};
use zonedb_format::map::{GatewayReport, Map, MapUpdate, Pace};
use zonedb_format::memory::Memory;
use zonedb_format::request::{Ask, Relay, Relayed};
use zonedb_format::versions::ClusterVersion;
use zonedb_format::{Message, Peer};
use zonedb_model::access::{Kick, KickId};
use zonedb_model::schema::Schema;
use zonedb_model::{FastMap, FastSet, Key, Moment, NodeId, RowId, SessionId, rare};
use zonedb_protocol::{Answer, ClientMessage, Error, ErrorCode, Hello, ServerMessage, SubscriptionId};
use zonedb_views::stream::{TokenKeys, Workbench};

const UPKEEP_EVERY: Duration = Duration::from_millis(50);
const REPORT_EVERY: Duration = Duration::from_secs(1);
const HAND_OVERS_A_SECOND: u32 = 1000;
/// The clients of one zone have their turns together, and idle ones only once a second.
const HAND_OVERS_AT_ONCE: usize = 256;
/// A gateway that is stopping waits this long for a client's answers before it sends the client away.
const SHUTDOWN_GRACE: Duration = Duration::from_secs(3);
/// For this part of that time it keeps the clients of its own port, who have nobody to serve them while they move.
const DIRECT_CLIENTS_STAY: Duration = Duration::from_secs(2);
const UNREADY: &str = "this gateway is starting, stopping or cut off from the cluster";

/// After any input, call `poll`, and carry out `effects`.
pub struct Gateway {
    cx: Context,
    services: Option<Services>,
    clients: Clients,
    /// The clients whose turns are being given, and what is left to do for the present group of them.
    lane: Vec<ClientId>,
    agenda: groups::Agenda,
    /// The size of each frame that is being written, and their sum.
    drafts: FastMap<ClientId, usize>,
    draft_bytes: usize,
    door: Door,
    presences: Presences,
    /// Each player's latest kick since the last upkeep.
    kicks: FastMap<Key, Kick>,
    service_calls: ServiceCalls,
    key_claims: KeyClaims,
    signing_record: SigningRecord,
    next_upkeep: Moment,
    next_report: Moment,
    last_census: watchers::LastCensus,
    /// How many parts of the clients have been due in `tend_between_turns`.
    tended_parts: usize,
    stopping_since: Option<Moment>,
    memory: Memory,
}

impl Gateway {
    pub fn new(config: Config, now: Moment) -> Self {
        Self {
            door: Door::new(config.least_clients),
            cx: Context::new(config, now),
            services: None,
            clients: Clients::default(),
            lane: Vec::new(),
            agenda: groups::Agenda::default(),
            drafts: FastMap::default(),
            draft_bytes: 0,
            presences: Presences::new(now),
            kicks: FastMap::default(),
            service_calls: ServiceCalls::default(),
            key_claims: KeyClaims::default(),
            signing_record: SigningRecord::default(),
            next_upkeep: now,
            next_report: now,
            last_census: Default::default(),
            tended_parts: 0,
            stopping_since: None,
            memory: Memory::default(),
        }
    }

    /// Takes what the process's [`Hub`](crate::hub::Hub) has to say of a node.
    pub fn on_news(&mut self, now: Moment, node: NodeId, news: News) {
        match news {
            News::Message(message) => self.on_message(now, Peer::Node(node), message),
            News::Heard => self.cx.cluster.hear(node),
            News::Progress => self.on_progress(now, Peer::Node(node)),
            News::LinkDown => self.on_link_down(now, node),
        }
    }

    pub fn on_message(&mut self, now: Moment, from: Peer, message: Message) {
        let (Peer::Node(node), cx) = (from, &mut self.cx) else { return };
        cx.now = now;
        cx.cluster.hear(node);
        match (message, &mut self.services) {
            (Message::FeedEvent(event), Some(services)) => {
                self.door.note_feed(&event);
                services.feeds.on_arrival(cx, node, event)
            }
            (Message::Reply(reply), Some(services)) => services.router.on_reply(cx, reply),
            (Message::RowsFound(found), Some(services)) => services.router.on_rows_found(now, &found),
            (Message::Pong { map_version, time }, _) => {
                cx.cluster.on_pong(now, node, map_version, time, &mut cx.effects)
            }
            (Message::CheckedUp { sent, is_stranded, is_full, .. }, _) => {
                self.door.note_node(is_full);
                cx.cluster.on_checked_up(now, node, Moment(sent), is_stranded)
            }
            (Message::PresenceAck(ack), _) if ack.gateway == cx.config.id => {
                self.presences.on_ack(cx, node, ack, None)
            }
            (Message::Kicks(kicks), _) => {
                let taken = Message::KicksTaken { gateway: cx.config.id, kicks: self.take_kicks(kicks) };
                self.cx.effects.send(node, taken);
            }
            (Message::Reconnected { player, session, number }, _) => {
                self.close_earlier(player, session, number)
            }
            (Message::Relay(relay), _) => self.on_relay(node, relay),
            (Message::Map(update), _) => self.on_map(update),
            (Message::Writing(shards), _) => {
                shards.into_iter().for_each(|shard| cx.cluster.learn_writer(shard, node));
                self.next_upkeep = self.next_upkeep.min(now + Duration::from_millis(2));
            }
            _ => {}
        }
        self.hand_out_answers();
    }

    /// Part of a large message has come from a node. Its pongs and its other feeds are queued behind that message.
    pub fn on_progress(&mut self, now: Moment, from: Peer) {
        self.cx.now = now;
        if let Peer::Node(node) = from {
            self.cx.cluster.on_progress(node);
            self.services.iter_mut().for_each(|services| services.feeds.on_progress(now, node));
        }
    }

    /// A hint that the connection to a node broke.
    pub fn on_link_down(&mut self, now: Moment, node: NodeId) {
        self.cx.now = now;
        self.cx.cluster.on_link_down(node);
    }

    fn on_relay(&mut self, via: NodeId, Relay { node, content, .. }: Relay) {
        let gateway = self.cx.config.id;
        match content {
            Relayed::Ack(ack) if ack.gateway == gateway => {
                self.presences.on_ack(&mut self.cx, node, ack, Some(via))
            }
            Relayed::Kicks(kicks) => {
                let content = Relayed::KicksTaken(self.take_kicks(kicks));
                self.cx.effects.send(via, Message::Relay(Relay { node, gateway, content }));
            }
            _ => {}
        }
    }

    /// Returns what to acknowledge.
    fn take_kicks(&mut self, kicks: Vec<Kick>) -> Vec<KickId> {
        let taken = kicks.iter().map(|kick| kick.id).collect();
        for kick in kicks {
            self.cx.recent_kicks.note(self.cx.now, kick.id);
            if self.kicks.get(&kick.id.player).is_none_or(|other| other.id < kick.id) {
                self.kicks.insert(kick.id.player, kick);
            }
        }
        taken
    }

    /// Connections are not indexed by player. Kicks wait for the upkeep, so that any number of them cost one scan.
    fn carry_out_kicks(&mut self) {
        let kicks = std::mem::take(&mut self.kicks);
        let kicked = self.clients.iter().filter_map(|it| Some((it.client, kicks.get(&it.player.key)?)));
        for (client, kick) in kicked.collect::<Vec<_>>() {
            self.with(client, |connection, cx, _| connection.on_kick(cx, kick));
        }
    }

    fn on_map(&mut self, update: MapUpdate) {
        let id = self.cx.config.id;
        let hooks = |schema: &Schema| schema.presence.map(|table| (table, schema.access().has_admit_hook));
        let gist = |map: &Map| (map.game_version, map.gateways.contains_key(&id), hooks(&map.game.schema));
        let (old_game, was_listed, old_hooks) = self.map().map(gist).unwrap_or_default();
        self.cx.reroutings.note_update(self.cx.now, &update);
        if !self.cx.cluster.on_map(update) {
            return;
        }
        let map = self.cx.map();
        let (game, is_listed, hooks) = gist(map);
        // While the gateway was off the map, its players' leases may have run out.
        let is_back = is_listed && !was_listed;
        // Only a shard knows whether a publish has changed `onAdmit`, so every publish asks for a new verdict.
        let announces =
            hooks.is_some_and(|(_, admits)| hooks != old_hooks || is_back || admits && game != old_game);
        // A game that this gateway never heard of may have had no hooks.
        let may_owe_hook = hooks.is_some() && game > old_game + 1;
        let has_moved_hooks = hooks.map(|(table, _)| table) != old_hooks.map(|(table, _)| table);
        let schema = (game != old_game).then(|| Arc::new(map.game.schema.clone()));
        self.services.get_or_insert_with(|| Services {
            feeds: Feeds::new(map.world.clone()),
            router: Router::new(map.world.grid),
            workbench: Workbench::default(),
            groups: Default::default(),
            hand_overs: Allowance::new(HAND_OVERS_A_SECOND, HAND_OVERS_AT_ONCE),
            heavy_openings: Vec::new(),
        });
        if is_listed != was_listed {
            self.presences.forget_answers();
        }
        schema.iter().for_each(|schema| self.cx.schema = schema.clone());
        if schema.is_none() && !announces {
            return;
        }
        for client in self.clients.iter().map(|connection| connection.client).collect::<Vec<_>>() {
            self.with(client, |connection, cx, services| {
                connection.access.update(cx, has_moved_hooks);
                if let Some(schema) = schema.as_ref().filter(|_| connection.is_welcomed()) {
                    connection.on_new_game(cx, schema);
                }
                if announces {
                    connection.announce(cx, services);
                } else if may_owe_hook {
                    connection.announce_again(cx, services);
                }
                if schema.is_some() {
                    services.router.set_awaited_verdict(client, connection.row_to_be_judged());
                }
                if hooks != old_hooks {
                    connection.excuse_past(cx.now);
                }
                Ok(())
            });
        }
    }

    /// The time by the nodes' confirmed clocks, once one of them has told it.
    pub fn time(&self, now: Moment) -> Option<zonedb_model::Timestamp> {
        self.cx.cluster.time.at(now)
    }

    /// A shard that has lost transactions which this gateway has mirrored. It must then stop, since it cannot tell what it
    /// has shown to whom.
    pub fn diverged_shard(&self) -> Option<zonedb_model::ShardId> {
        self.services.as_ref()?.feeds.diverged_shard()
    }

    /// From now on the first of these seals resume tokens, and any of them opens one.
    pub fn set_seal_keys(&mut self, secrets: &[[u8; 16]]) {
        let Context { token_keys, other_token_keys, config, .. } = &mut self.cx;
        let present = std::iter::once(&*token_keys).chain(&*other_token_keys).map(|keys| &keys.secret);
        if let Some((first, others)) = secrets.split_first().filter(|_| present.ne(secrets)) {
            *token_keys = TokenKeys::new(first, &config.seal_key);
            *other_token_keys =
                others.iter().map(|secret| TokenKeys::new(secret, &config.seal_key)).collect();
        }
    }

    /// Takes the ids of the secrets that may have signed guests' credentials. The first is the one that signs now.
    pub fn set_signing_secrets(&mut self, ids: &[u32]) {
        self.signing_record.set_secrets(ids);
    }

    /// Says what its process has, for operators.
    pub fn set_memory(&mut self, memory: Memory) {
        self.memory = memory;
    }

    /// The id of the secret that the world was last known to have on record.
    pub fn recorded_signing_secret(&self) -> Option<u32> {
        self.signing_record.recorded
    }

    /// Whether the world had no such secret on record at some time since this gateway started.
    pub fn has_found_no_signing_secret(&self) -> bool {
        self.signing_record.has_found_none
    }

    /// For tests: while this is set, it grants no openings.
    pub fn pretend_to_be_full(&mut self, is_full: bool) {
        self.door.is_shut = is_full;
    }

    /// A client has said hello without an opening, and the driver has checked its credential. Returns whether the driver
    /// is to go on with `on_connect`. Otherwise the client has been sent back to its edge, to wait in one of `places`.
    pub fn screen(&mut self, id: ConnectionId, admitted: &Admitted, hello: &Hello, places: Places) -> bool {
        let may_go_on = !self.is_ready() || self.door.may_skip_queue(&self.cx, admitted, hello);
        if !may_go_on {
            let waited = self.cx.config.first_arrivals.note(self.cx.now, (places.payer, hello.session));
            let waited = waited.filter(|_| self.cx.map().cluster_version >= ClusterVersion::FOURTH);
            let why = waited.map_or(Dismissal::MustWait(places), |it| Dismissal::MustWaitAgain(places, it));
            self.close(id, Farewell::HandOver(Err(why)));
        }
        may_go_on
    }

    /// A client has said hello, and the driver has checked its credential.
    pub fn on_connect(&mut self, now: Moment, id: ConnectionId, admitted: Admitted, hello: Hello) {
        self.cx.now = now;
        if !self.is_ready() {
            return self.close(id, unavailable(UNREADY));
        }
        self.door.note_hello(&hello);
        if let Some(caller) =
            self.key_claims.known(&self.cx, admitted.caller, admitted.claimant, admitted.account)
        {
            return self.open(id, Admitted { caller, ..admitted }, hello, Duration::ZERO);
        }
        let needs_record = admitted.is_guest && self.signing_record.is_in_use();
        if needs_record {
            self.signing_record.begin(now, id, Guest::New);
        }
        let (inputs, input_bytes) = Default::default();
        let client = key_claims::Client { id, admitted, hello, inputs, input_bytes };
        self.key_claims.begin(now, Caller::Client(client.into()), needs_record);
    }

    /// A client has said hello with a guest's credential that the driver cannot verify. It will be told why it is turned away.
    pub fn on_unverified_guest(&mut self, now: Moment, id: ConnectionId) {
        self.cx.now = now;
        match self.is_ready() {
            true => self.signing_record.begin(now, id, Guest::Unverified),
            false => self.on_early_hello(id),
        }
    }

    /// A client has said hello before its credential can be judged. It is sent to another gateway.
    pub fn on_early_hello(&mut self, id: ConnectionId) {
        self.close(id, unavailable(UNREADY));
    }

    /// The driver has not accepted a client's credential. If that is this gateway's failing, its edge tries another.
    pub fn on_refused_hello(&mut self, id: ConnectionId, error: Error) {
        self.close(id, farewell(error));
    }

    /// Leaves a client's hello to another gateway. The client is told `otherwise` if its edge finds none.
    pub fn hand_on(&mut self, id: ConnectionId, otherwise: Error) {
        self.close(id, Farewell::HandOver(Err(otherwise.into())));
    }

    /// Goes on with the callers for which the registry has answered.
    fn take_settled_keys(&mut self) {
        while let Some((id, guest, verdict)) = self.signing_record.next_decided() {
            let router = &mut self.services.as_mut().expect("it has a map").router;
            match (guest, verdict) {
                (Guest::Unverified, Err(error)) => self.close(id, farewell(error)),
                (_, verdict) => self.key_claims.release(&mut self.cx, router, id, verdict),
            }
        }
        while let Some(Settled { caller, key, waited }) = self.key_claims.next_settled() {
            let before = self.services.as_ref().expect("it has a map").router.latest();
            match (caller, key) {
                (Caller::Service(ticket, call), Ok(caller)) => {
                    self.start_service_call(ticket, ServiceCall { caller, ..*call })
                }
                (Caller::Service(ticket, _), Err(why)) => {
                    self.service_calls.answer(&mut self.cx, ticket, Answer::Refused(why.into_error()))
                }
                (Caller::Client(client), Ok(caller)) => {
                    let key_claims::Client { id, admitted, hello, inputs, .. } = *client;
                    self.open(id, Admitted { caller, ..admitted }, hello, waited);
                    inputs.into_iter().for_each(|input| self.on_edge_input(self.cx.now, input));
                }
                (Caller::Client(client), Err(why)) => self.turn_away(*client, why),
            }
            self.services.as_mut().expect("it has a map").router.count_wait(before, waited);
        }
    }

    fn turn_away(&mut self, client: key_claims::Client, why: Dismissal) {
        for input in client.inputs {
            if let Input::Message(id, ClientMessage::Call(call)) = input {
                let answer = Answer::Refused(why.clone().into_error());
                self.cx.effects.tell(id, ServerMessage::Answer { number: call.number, answer });
            }
        }
        self.close(client.id, farewell(why));
    }

    /// Makes the connection of a client whose key is its own. It has `waited` so long for that to be known.
    fn open(&mut self, id: ConnectionId, admitted: Admitted, hello: Hello, waited: Duration) {
        if !self.is_ready() {
            return self.close(id, unavailable(UNREADY));
        }
        if self.presences.is_full(self.cx.config.presences_owed) {
            let why = "this gateway has too many players' leaving still to record";
            return self.close(id, Farewell::HandOver(Err(Error::new(ErrorCode::Overloaded, why).into())));
        }
        if self.cx.edges.is_shedding(self.cx.now, admitted.edge, admitted.is_guest) {
            return self.close(id, Farewell::HandOver(Err(Dismissal::Overloaded)));
        }
        // With an older game it would fail, for good, subscriptions and calls that are in fact right.
        let map = self.cx.map();
        let known = hello.known.filter(|known| known.history == self.cx.history());
        if map.game_version < known.map_or(1, |known| known.game_version.max(1)) {
            rare!("gateway: a client knows a newer game");
            return self
                .close(id, unavailable("no game has been published, or this gateway has yet to hear of it"));
        }
        if admitted.is_guest {
            self.signing_record.on_guest();
        }
        if hello.redirected {
            self.cx.first_plan.note_sent_client(self.cx.now);
        }
        self.close_earlier(admitted.caller, hello.session, hello.connection);
        let client = self
            .clients
            .insert(|client| Connection::new(&mut self.cx, (id, client), &admitted, &hello))
            .client;
        self.with(client, |connection, cx, services| {
            connection.greet(cx, services, admitted.credential, hello.token, waited)
        });
    }

    /// Closes a session's connection if its number is lower than that of a new one.
    fn close_earlier(&mut self, player: Key, session: SessionId, number: u64) {
        let earlier = self.clients.of_session(player, session).filter(|old| old.number < number);
        if let Some(id) = earlier.map(|old| old.id) {
            self.close(id, Error::new(ErrorCode::Unavailable, "this session has connected again").into());
        }
    }

    /// Inputs for a connection that the core has closed are ignored.
    pub fn on_client(&mut self, now: Moment, id: ConnectionId, message: ClientMessage) {
        self.on_edge_input(now, Input::Message(id, message));
    }

    fn on_client_message(&mut self, now: Moment, id: ConnectionId, message: ClientMessage) {
        self.cx.now = now;
        let Some(client) = self.clients.peek_named(id).map(|connection| connection.client) else { return };
        match (message, self.clients.seat(client).zip(self.services.as_mut())) {
            (ClientMessage::Call(call), Some((seat, services))) => {
                if let Err(farewell) = seat.on_call(&mut self.cx, services, call) {
                    self.close(id, farewell);
                }
            }
            (message, _) => {
                _ = self.with(client, |it, cx, services| Ok(it.on_message(cx, services, message)?))
            }
        }
    }

    fn on_abandoned(&mut self, now: Moment, id: ConnectionId, ended: &[SubscriptionId]) {
        self.cx.now = now;
        if let Some(client) = self.clients.peek_named(id).map(|connection| connection.client) {
            self.with(client, |connection, _, _| {
                connection.report_ended(ended);
                Ok(())
            });
        }
    }

    fn on_inquiry(&mut self, now: Moment, id: ConnectionId, call: zonedb_protocol::Call) {
        self.cx.now = now;
        if let Some(client) = self.clients.peek_named(id).map(|connection| connection.client) {
            self.with(client, |connection, cx, services| {
                connection.look_up(cx, services, call, Refusal::Unavailable);
                Ok(())
            });
        }
    }

    /// A call that came without a connection. Its answer is listed by `take_service_answers`, under `ticket`.
    pub fn on_service_call(&mut self, now: Moment, ticket: u32, call: ServiceCall) {
        self.cx.now = now;
        if !self.is_ready() {
            return self.start_service_call(ticket, call);
        }
        match self.key_claims.known(&self.cx, call.caller, call.claimant, call.account) {
            Some(caller) => self.start_service_call(ticket, ServiceCall { caller, ..call }),
            None => self.key_claims.begin(now, Caller::Service(ticket, call.into()), false),
        }
    }

    fn start_service_call(&mut self, ticket: u32, call: ServiceCall) {
        let is_ready = self.is_ready();
        let started = match self.services.as_mut().filter(|_| is_ready) {
            Some(services) => self.service_calls.start(&mut self.cx, services, ticket, call),
            None => Err(Error::new(ErrorCode::Unavailable, UNREADY)),
        };
        if let Err(error) = started {
            self.service_calls.answer(&mut self.cx, ticket, Answer::Refused(error));
        }
    }

    /// For a call that came at that time, and whose arguments the driver cannot pack by this game: `None` while it must
    /// wait for a later game, `Ok` if this game may judge it, and otherwise its refusal.
    pub fn on_unfit_call(&self, now: Moment, came: Moment) -> Option<Result<(), Error>> {
        crate::map_age::on_unfit(now, came, self.cx.cluster.has_games_until)
    }

    /// The answers to `on_service_call` that have not been taken yet.
    pub fn take_service_answers(&mut self) -> Vec<(u32, Answer)> {
        std::mem::take(&mut self.service_calls.answers)
    }

    /// The socket did not take all that it was told. It gets no frames until `on_drained`, but still gets answers.
    pub fn on_blocked(&mut self, id: ConnectionId) {
        self.block(id, Blocker::Socket);
    }

    fn block(&mut self, id: ConnectionId, by: Blocker) {
        if let Some(connection) = self.clients.named(id) {
            connection.on_blocked(by);
        }
    }

    pub fn on_drained(&mut self, now: Moment, id: ConnectionId) {
        self.cx.now = now;
        if let Some(client) = self.clients.peek_named(id).map(|connection| connection.client) {
            self.with(client, |connection, _, _| {
                connection.on_drained();
                Ok(())
            });
        }
    }

    /// Takes an input from the gateway's links to edges. A `Hello` is the driver's to check, and to pass to `on_connect`.
    pub fn on_edge_input(&mut self, now: Moment, input: Input) {
        self.cx.now = now;
        let Some(input) = self.key_claims.keep(&self.cx, input) else { return self.take_settled_keys() };
        if matches!(input, Input::Usable(..) | Input::Spread(..)) {
            self.cx.reroutings.note_everywhere(now);
        }
        match input {
            Input::Hello(..) => unreachable!("the driver checks a client's credential"),
            Input::Message(id, message) => self.on_client_message(now, id, message),
            Input::Abandoned(id, ended) => self.on_abandoned(now, id, &ended),
            Input::Admitted(id, admission) => {
                self.clients.named(id).into_iter().for_each(|it| it.on_earlier_admission(&self.cx, admission))
            }
            Input::Inquire(id, call) => self.on_inquiry(now, id, call),
            Input::Blocked(id) => self.on_blocked(id),
            Input::AwaitsLink(id) => self.block(id, Blocker::Link),
            Input::Drained(id) => self.on_drained(now, id),
            Input::Gone(id) => {
                self.key_claims.forget(id);
                self.signing_record.forget(id);
                self.forget(id);
            }
            Input::Released { id, has_left } => self.presences.release(now, id, has_left),
            Input::FrameWindow(edge, frames) => self.cx.edges.set_frame_window(edge, frames),
            Input::Congested(edge, is_congested) => self.cx.edges.set_congested(edge, is_congested),
            Input::Usable(edge, gateways) => {
                self.cx.edges.set_usable(edge, gateways);
                if self.cx.first_plan == FirstPlan::Unjudged {
                    self.tend_first_plan();
                }
            }
            Input::Laden(edge, is_laden) => self.cx.edges.set_laden(edge, is_laden),
            Input::Late(edge, gateways) => self.cx.edges.set_late(edge, gateways),
            Input::OthersFull(edge, are_full) => self.cx.edges.set_others_full(edge, are_full),
            Input::Silent(edge, is_silent) => self.cx.edges.set_silent(edge, is_silent),
            Input::Spread(edge, gateways) => self.cx.edges.set_spread(edge, gateways),
            Input::Release(edge, url, release) => {
                let report = self.cx.edges.reports.entry(edge).or_default();
                (report.id, report.url, report.release) = (edge, url, release);
            }
            Input::Memory(edge, memory) => {
                _ = self.cx.edges.reports.entry(edge).and_modify(|it| it.memory = memory)
            }
            Input::Waiting(edge, waiting) => self.door.set_waiting(edge, waiting),
            Input::EdgeGone(edge) => {
                self.door.set_waiting(edge, Default::default());
                self.cx.edges.forget(edge)
            }
        }
    }

    /// The client has closed its connection.
    pub fn on_disconnect(&mut self, now: Moment, id: ConnectionId) {
        self.on_edge_input(now, Input::Gone(id));
        self.on_edge_input(now, Input::Released { id, has_left: true });
    }

    /// The driver has been at work for this long, by the clock.
    pub fn on_worked(&mut self, span: Duration) {
        self.door.note_worked(span);
        self.cx.scheduler.note_worked(self.cx.now, span);
    }

    /// How long a driver that keeps being woken should leave between two turns. It is next to nothing in a quiet world.
    pub fn beat(&self) -> Duration {
        self.cx.scheduler.tick.beat()
    }

    /// Does a small slice of the work that is due, and says when to call again: `now`, if there is more.
    pub fn poll(&mut self, now: Moment) -> Moment {
        self.cx.now = now;
        let next_ping = self.cx.cluster.poll(now, &mut self.cx.effects);
        let Some(services) = &mut self.services else { return next_ping };
        services.router.poll(&mut self.cx);
        self.key_claims.poll(&mut self.cx, &mut services.router);
        self.signing_record.poll(&mut self.cx, &mut services.router);
        let has_chores = services.feeds.do_chores(&mut self.cx);
        let version = services.feeds.version;
        if now >= self.next_upkeep {
            self.upkeep();
        }
        let next_frames = self.make_frames(version);
        self.hand_out_answers();
        let services = self.services.as_mut().expect("it has a map");
        let next_closing = services.feeds.ask_for_closings(&mut self.cx, &mut services.router);
        let due = [services.router.next_pause(), has_chores.then_some(now), next_frames, next_closing];
        due.into_iter().flatten().fold(next_ping.min(self.next_upkeep), Moment::min).max(now)
    }

    fn tend_first_plan(&mut self) {
        let cx = &mut self.cx;
        let (Some(map), Some(services)) = (cx.cluster.map(), &mut self.services) else { return };
        let held_fetches = cx.first_plan.holds_fetches();
        if cx.config.steers && !map.is_small() {
            if let Some(zone) = cx.first_plan.upkeep(cx.now, cx.config.id, map, &cx.edges, self.clients.len())
            {
                services.router.start(cx, ASKER, RowId::default(), Ask::Head(zone));
            }
        } else {
            cx.first_plan = FirstPlan::Over;
        }
        // A stream that waits for a mirror has its next turn only after some news of the feeds.
        services.feeds.version += u64::from(held_fetches && !cx.first_plan.holds_fetches());
    }

    fn upkeep(&mut self) {
        self.tend_first_plan();
        if !self.kicks.is_empty() {
            self.carry_out_kicks();
        }
        // After a pause, streams must keep their mirrors before those count as idle.
        self.tend_between_turns();
        let (cx, services) = (&mut self.cx, self.services.as_mut().expect("it has a map"));
        let now = cx.now;
        self.next_upkeep = now + UPKEEP_EVERY;
        cx.scheduler.tick.connections = self.clients.len();
        cx.scheduler.upkeep(now, self.clients.len(), &cx.config);
        self.door.upkeep(cx, self.clients.len());
        if self.door.is_late {
            cx.edges.note_late(now);
        }
        services.feeds.upkeep(cx, cx.scheduler.round(now));
        services.feeds.warm(cx, self.door.is_strained);
        services.router.upkeep(cx);
        services.router.search(cx);
        self.service_calls.release_unfit(cx, services);
        self.key_claims.upkeep(cx, &mut services.router);
        self.signing_record.upkeep(cx, &mut services.router);
        for (client, presence) in self.presences.take_due(cx, |client| self.clients.peek(client).is_some()) {
            let claims = self.clients.peek(client).and_then(|it| it.access.all_claims());
            services.router.start_with_claims(cx, client, presence.row, Ask::Presence(presence), claims);
        }
        self.presences.renew(cx);
        cx.recent_kicks.upkeep(now, cx.is_known_to_nodes());
        self.presences.report(
            cx,
            self.clients.iter().filter_map(|it| Some((it.client, it.unconfirmed_row()?))),
            self.stopping_since.is_some(),
        );
        self.report_watchers();
        if now >= self.next_report {
            self.cx.edges.is_being_emptied = self.cx.map().weight_of(self.cx.config.id) == 0;
            self.shed_memory();
            self.report();
        }
        if self.cx.schema.presence.is_some() && !self.cx.is_known_to_nodes() {
            self.renew_leases();
        }
        if self.cx.cluster.is_cut_off() && self.clients.len() > 0 {
            rare!("gateway: cut off from the cluster");
            self.send_away("this gateway is cut off from the cluster", |_| true);
        }
        if let Some(since) = self.stopping_since {
            let me = self.cx.config.id;
            self.send_away("this gateway is stopping", |connection| {
                let is_moving = connection.is_direct(me) && now - since < DIRECT_CLIENTS_STAY;
                now - since > SHUTDOWN_GRACE || !(is_moving || connection.calls.has_unanswered())
            });
        }
    }

    /// Has each player's own shard confirm its connection, and hands back the clients for which that has failed.
    fn renew_leases(&mut self) {
        let expiring = self.clients.iter().filter(|connection| connection.is_expiring(&self.cx));
        let expiring: FastSet<_> = expiring.map(|connection| connection.client).collect();
        if let Some(services) = self.services.as_mut().filter(|_| !expiring.is_empty()) {
            services.router.refuse_calls_of(&mut self.cx, &expiring);
            self.hand_out_answers();
        }
        for client in self.clients.iter().map(|connection| connection.client).collect::<Vec<_>>() {
            self.with(client, Connection::renew_lease);
        }
    }

    fn shed_memory(&mut self) {
        for (id, _) in zonedb_edge::choose_to_drop(self.clients.holdings(), self.cx.config.client_bytes) {
            let why = "this gateway has no memory for this connection's subscriptions";
            self.close(id, Error::new(ErrorCode::Overloaded, why).into());
        }
    }

    fn report(&mut self) {
        let Some(node) = self.cx.cluster.any_node() else { return };
        let now = self.cx.now;
        self.next_report = now + REPORT_EVERY;
        let heaviest = self.cx.scheduler.report(now);
        let [busy, work] = self.cx.scheduler.busy_and_counted(now);
        // Edges leave a stranded gateway by themselves.
        let node_round_trip = match self.cx.cluster.overall_reach() {
            Reach::Within(round_trip) => round_trip,
            Reach::Stranded => Duration::ZERO,
        };
        self.cx.config.rates.prune(now);
        let crowds = self.cx.scheduler.zone_demands(now, self.clients.zones(), &self.cx.config);
        self.cx.scheduler.find_crowds(&crowds, &self.cx.config);
        let lists_edges = self.cx.config.id.thread_index() == 0;
        let report = GatewayReport {
            id: self.cx.config.id,
            url: if self.stopping_since.is_some() { String::new() } else { self.cx.config.url.clone() },
            edge_address: self.cx.config.edge_address.clone(),
            release: zonedb_format::versions::Release::running(),
            edges: self.cx.edges.reports.values().filter(|_| lists_edges).cloned().collect(),
            memory: self.memory.into(),
            clients: self.clients.len() as u32,
            logins_waiting: self.door.waiting(),
            mirrors: self.services.as_ref().map_or(0, |services| services.feeds.len() as u32),
            pace: Pace { busy, work, edges_wait: self.cx.edges.wait, node_round_trip }.into(),
            crowds,
            heaviest,
        };
        let has_queued =
            self.services.as_mut().is_some_and(|it| std::mem::take(&mut it.feeds.has_had_long_queue));
        let is_loading = has_queued || self.cx.first_plan.holds_fetches();
        let stalled = self.cx.metrics.stalled_connections as u32;
        if self.cx.cluster.map().is_some_and(|map| map.cluster_version >= ClusterVersion::FOURTH) {
            let loading = is_loading.then_some(Message::GatewayLoading(report.id));
            let stalls = (stalled > 0).then_some(Message::GatewayStalls(report.id, stalled));
            loading.into_iter().chain(stalls).for_each(|message| self.cx.effects.send(node, message));
        }
        self.cx.effects.send(node, Message::GatewayReport(report));
    }

    fn hand_out_answers(&mut self) {
        self.take_settled_keys();
        while let Some(finished) = self.services.as_mut().and_then(|services| services.router.next_finished())
        {
            if ServiceCalls::owns(&finished) {
                self.service_calls.on_finished(&mut self.cx, finished);
                continue;
            }
            if KeyClaims::owns(&finished) {
                let router = &mut self.services.as_mut().expect("it has a map").router;
                self.key_claims.on_finished(&mut self.cx, router, &finished);
                self.take_settled_keys();
                continue;
            }
            if Feeds::owns(&finished) {
                if matches!(finished.ask, Ask::Head(_)) && finished.is_done() {
                    self.cx.first_plan.note_commit();
                }
                let Services { feeds, router, .. } = self.services.as_mut().expect("it has a map");
                feeds.on_finished(self.cx.now, router, &finished);
                continue;
            }
            if SigningRecord::owns(&finished) {
                let router = &mut self.services.as_mut().expect("it has a map").router;
                self.signing_record.on_finished(&mut self.cx, router, &finished);
                self.take_settled_keys();
                continue;
            }
            if finished.is_call()
                && let Some((seat, services)) = self.clients.seat(finished.client).zip(self.services.as_mut())
            {
                seat.on_answer(&mut self.cx, services, finished);
                continue;
            }
            if let Ask::Presence(news) = &finished.ask
                && !news.is_recheck()
            {
                self.presences.on_finished(finished.client, news, finished.is_done());
            }
            let (client, is_presence) = (finished.client, matches!(finished.ask, Ask::Presence(_)));
            let is_refused = is_presence && finished.is_surely_rejected();
            self.with(client, |connection, cx, services| {
                connection.on_finished(cx, finished)?;
                if is_presence && connection.row_to_be_judged().is_none() {
                    services.router.set_awaited_verdict(client, None);
                }
                connection.welcome_if_due(cx, services)?;
                connection.leave_if_overdue(cx, services)
            });
            if is_refused && self.clients.peek(client).is_none() {
                self.presences.on_refused(&mut self.cx.lease_holders, client);
            } else if is_presence {
                self.cx.lease_holders.end_application(client);
            }
        }
    }

    fn send_away(&mut self, why: &str, which: impl Fn(&Connection) -> bool) {
        let ids: Vec<_> = self
            .clients
            .iter()
            .filter(|connection| which(connection))
            .map(|connection| connection.id)
            .collect();
        ids.into_iter().for_each(|id| self.close(id, unavailable(why)));
    }

    fn close(&mut self, id: ConnectionId, farewell: Farewell) {
        self.cx.metrics.redirects += u64::from(matches!(farewell, Farewell::HandOver(Ok(_))));
        let (mut last_call, mut has_belonged) = (0, false);
        if let Some(connection) = self.clients.named(id) {
            connection.tell_answers(&mut self.cx);
            (last_call, has_belonged) = (connection.calls.last_number(), connection.steering.has_belonged());
        }
        self.cx.effects.0.push(match farewell {
            Farewell::Goodbye(error) => Effect::Tell(id, ServerMessage::Goodbye(error)),
            Farewell::HandOver(to) => Effect::HandOver { id, to, last_call, has_belonged },
        });
        self.forget(id);
    }

    fn forget(&mut self, id: ConnectionId) {
        let Some(mut connection) = self.clients.remove(id) else { return };
        self.note_draft(connection.client, None);
        rejoining::stop_waiting(&mut connection, &mut self.cx);
        self.cx.metrics.stalled_connections -= u64::from(connection.is_stalled());
        self.cx.scheduler.settle(self.cx.now, &mut connection.standing);
        connection.note_interrupted(&self.cx);
        connection.give_back_calls(&self.cx);
        if let Some(services) = &mut self.services {
            services.router.refuse_held_calls(&mut self.cx, connection.client);
        }
        for presence in connection.departures(&self.cx) {
            let is_confirmed = connection.unconfirmed_row() != Some(presence.row);
            self.presences.leave(id, Departure { news: (connection.client, presence), is_confirmed });
        }
    }

    pub fn effects(&mut self) -> std::vec::Drain<'_, Effect> {
        for effect in &mut self.cx.effects.0 {
            if let Effect::TellEncoded(id, frame) = *effect {
                *effect = Effect::Tell(id, ServerMessage::Frame(frame.decode(&self.cx.frames)));
            }
        }
        self.cx.frames.clear();
        self.cx.effects.0.drain(..)
    }

    /// Says whether most edges have all the frames that they can write. `carry_out` does so.
    pub fn set_edges_saturated(&mut self, are_saturated: bool) {
        self.cx.edges.are_saturated = are_saturated;
    }

    /// Takes the effects: those for clients go to their edges, and those for nodes to `send`.
    pub fn carry_out(&mut self, edges: &mut EdgeLinks, mut send: impl FnMut(Peer, Message)) {
        // An edge must know that this gateway is not ready before it gets any client back.
        edges.set_may_delay(!self.cx.is_known_to_nodes() && self.cx.schema.presence.is_some());
        if self.map().is_some() {
            edges.set_history(self.cx.history());
        }
        self.cx.edges.wait = edges.edges_wait();
        self.cx.scheduler.tick.edges_busy = edges.edges_busy();
        self.set_edges_saturated(edges.are_saturated());
        edges.set_full(self.is_full());
        if self.map().is_some_and(|map| map.cluster_version >= ClusterVersion::FOURTH) {
            edges.set_lateness(self.cx.edges.lateness(self.cx.now));
        }
        edges.set_openings(self.openings());
        edges.set_reach(self.cx.cluster.overall_reach());
        edges.set_state(self.map(), self.is_ready());
        if let Some(services) = &self.services {
            self.cx.marks.on_effects(self.cx.now, &self.cx.effects.0, &self.cx.frames, &services.feeds);
        }
        for effect in &self.cx.effects.0 {
            if let Effect::Tell(id, _) | Effect::TellEncoded(id, _) = effect {
                edges.prefetch(*id);
            }
        }
        for effect in self.cx.effects.0.drain(..) {
            match effect {
                Effect::Send(to, message) => send(to, message),
                Effect::Tell(id, message) => edges.tell(id, message),
                Effect::TellEncoded(id, frame) => edges.tell_encoded(id, frame, &self.cx.frames),
                Effect::Attest(id, admission) => edges.attest(id, admission),
                Effect::Standby(id, standby) => edges.name_standby(id, standby),
                Effect::VouchForToken(id) => edges.vouch_for_token(id),
                Effect::HandOver { id, to, last_call, has_belonged } => {
                    edges.hand_over(id, to, last_call, has_belonged)
                }
            }
        }
        self.cx.frames.clear();
        self.cx.cut_streams.clear();
    }

    /// The streams that it has reset or shed for lateness since [`Self::carry_out`].
    pub fn cut_streams(&self) -> &[ConnectionId] {
        &self.cx.cut_streams
    }

    pub fn map(&self) -> Option<&Map> {
        self.cx.cluster.map()
    }

    /// Whether it has a map, hears from the cluster and is not stopping.
    pub fn is_ready(&self) -> bool {
        let knows_the_time = self.cx.cluster.time.at(self.cx.now).is_some();
        self.services.is_some()
            && knows_the_time
            && !self.cx.cluster.is_cut_off()
            && self.stopping_since.is_none()
    }

    /// The room for newcomers that it grants the edges.
    pub fn openings(&self) -> zonedb_edge::Openings {
        self.door.openings
    }

    /// Whether it has no time for clients that other gateways shed.
    pub fn is_full(&self) -> bool {
        self.cx.edges.is_full(self.cx.now)
    }

    /// The zones that have lately left a caller's claim of a key unanswered.
    pub fn silent_homes(&self) -> impl Iterator<Item = zonedb_model::ShardId> {
        self.key_claims.silent_homes()
    }

    /// Whether every node has answered its reports. Until then it may turn away players of a game that has hooks.
    pub fn is_known_to_nodes(&self) -> bool {
        self.cx.is_known_to_nodes()
    }

    /// Whether it has lately been sent a kick of this player. Only the player's shard may then let an earlier connection in.
    pub fn remembers_kick_of(&self, player: Key) -> bool {
        self.cx.recent_kicks.concern(self.cx.now, player)
    }

    /// Sends every client elsewhere, each once its calls are answered. Done when `is_finished`.
    pub fn begin_shutdown(&mut self, now: Moment) {
        self.stopping_since.get_or_insert(now);
        self.presences.hasten_report();
        (self.next_upkeep, self.next_report) = (now, now);
    }

    pub fn is_finished(&self) -> bool {
        self.stopping_since.is_some()
            && self.clients.len() == 0
            && self.service_calls.is_idle()
            && self.key_claims.is_idle()
    }

    /// The size of the frames that are being written.
    pub fn draft_bytes(&self) -> usize {
        self.draft_bytes
    }

    pub fn marks(&mut self) -> &mut crate::marks::Marks {
        &mut self.cx.marks
    }

    pub fn metrics(&self) -> Metrics {
        Metrics {
            connections: self.clients.len() as u64,
            mirrors: self.services.as_ref().map_or(0, |services| services.feeds.len() as u64),
            unanswered_calls: self.services.as_ref().map_or(0, |services| services.router.len() as u64),
            full_threads: self.door.is_full().into(),
            tick: self.cx.scheduler.round(self.cx.now),
            ..self.cx.metrics.clone()
        }
    }
}

/// What is only unavailable here may be had at another gateway.
fn farewell(why: impl Into<Dismissal>) -> Farewell {
    match why.into() {
        Dismissal::Other(error) if error.code != ErrorCode::Unavailable => error.into(),
        why => Farewell::HandOver(Err(why)),
    }
}

fn unavailable(why: &str) -> Farewell {
    Farewell::HandOver(Err(Error::new(ErrorCode::Unavailable, why).into()))
}
