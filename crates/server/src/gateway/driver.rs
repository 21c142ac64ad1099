//! The loop of one of a gateway's threads.
//!
//! A turn takes what nodes have sent, then a bounded share of what edges have sent, and then lets the core work for a
//! bounded time. So none of the three can starve another, and nothing waits for a task.
//!
//! Every client comes through an edge. Those that connect to the gateway's own port have one in this thread, whose
//! packets for this thread's core go straight there.
//!
//! A write costs far more than what it carries. So a turn writes calls to nodes when it begins and all else when it
//! ends, and a thread that keeps being woken takes its turns on a beat: the core's, or one that the hub leads.

use super::http_calls;
use super::links::{Down, Links, Up};
use super::metrics::Figures;
use super::recorder::Recorder;
use super::sign_in::{GatewayUrls, SignIn};
use crate::clock::Clock;
use crate::edge::clients::Clients;
use crate::edge::network::{self, Request};
use crate::signals::Exit;
use crate::workers::Port;
use anyhow::Result;
use std::borrow::Cow;
use std::net::IpAddr;
use std::time::Duration;
use zonedb_edge::{EdgeLinks, Input};
use zonedb_format::edge::EdgeMessage;
use zonedb_format::feed::FeedEvent;
use zonedb_format::{Message, Peer};
use zonedb_gateway::hub::News;
use zonedb_gateway::tape::{Identity, Record};
use zonedb_gateway::{Admitted, ConnectionId, Gateway, turn};
use zonedb_model::{EdgeId, GatewayId, Moment, PREFETCH_BATCH, SessionId, Timestamp};
use zonedb_protocol::guests::{Challenge, Credential};
use zonedb_protocol::{Error, ErrorCode, Hello, ServerMessage};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// A stream that has gone this long without its news is logged. The thread looks for such streams three times as often.
const STARVED_AFTER: Duration = Duration::from_secs(30);
/// The thread's own edge may write to sockets for as long as the rest of the turn took, and for at least this long.
const EDGE_SHARE: Duration = Duration::from_millis(3);

pub struct Driver {
    id: GatewayId,
    core: Gateway,
    edges: EdgeLinks,
    own_edge: Clients,
    /// When that next has work, unless it has been told something since.
    own_edge_due: Option<Moment>,
    hub: Port<Links>,
    /// Whether this turn has written its calls.
    has_written: bool,
    sign_in: SignIn,
    gateway_urls: GatewayUrls,
    http_calls: http_calls::Pending,
    figures: Figures,
    recorder: Recorder,
    clock: Clock,
    next_check: Moment,
    next_starvation_check: Moment,
    exit: Exit,
}

impl Driver {
    pub fn new(
        (id, core): (GatewayId, Gateway),
        edges: EdgeLinks,
        own_edge: Clients,
        hub: Port<Links>,
        (sign_in, gateway_urls): (SignIn, GatewayUrls),
        recorder: Recorder,
        clock: Clock,
    ) -> Self {
        let (http_calls, figures, next_check, exit) = Default::default();
        Self {
            id,
            core,
            edges,
            own_edge,
            own_edge_due: None,
            hub,
            has_written: false,
            sign_in,
            gateway_urls,
            clock,
            http_calls,
            figures,
            recorder,
            next_check,
            next_starvation_check: next_check,
            exit,
        }
    }

    pub async fn run(mut self) -> Result<()> {
        crate::marks::sample().inspect(|&sample| self.core.marks().start(sample.clone()));
        let mut events = Vec::new();
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        while !self.exit.is_due(self.clock.now(), self.core.is_finished() && self.own_edge.core.is_finished())
        {
            let due = self.turn(&mut events).map(|due| self.clock.instant(due))?;
            self.hub.set_beat(self.core.beat(), self.own_edge.core.has_clients());
            self.hub.wait(&mut events, self.own_edge.woken(), timer.as_mut(), due).await;
        }
        Ok(())
    }

    /// Returns when the next turn is due at the latest.
    fn turn(&mut self, events: &mut Vec<Down>) -> Result<Moment> {
        let (start, wall) = (self.clock.now(), self.clock.wall());
        self.recorder.record(|| Record::Turn(start));
        let mut events = events.drain(..);
        while events.len() > 0 {
            self.core.prefetch_replies(events.as_slice().iter().take(PREFETCH_BATCH).filter_map(Down::reply));
            events.by_ref().take(PREFETCH_BATCH).for_each(|event| self.on_event(start, wall, event));
        }
        self.sign_in
            .take_record(self.core.recorded_signing_secret(), self.core.has_found_no_signing_secret())?;
        // After a step of the nodes' time, the core would only ask these clients to connect again.
        while let Some(id) = self.sign_in.next_expired(start, self.core.time(start).unwrap_or_default()) {
            self.dismiss(id, Error::new(ErrorCode::Expired, "the JWT has expired: resume with a new one"));
        }
        let reading = self.clock.now();
        self.own_edge.read(start, wall)?;
        self.run_own_edge(reading);
        self.edges.read();
        if start >= self.next_check {
            self.check(start)?;
        }
        self.has_written = false;
        let (made, core_due) = turn::finish_turn(self, start, reading);
        self.http_calls.finish(made, &mut self.core);
        let mut links_due = self.send_packets(made).0;
        let (mut now, mut edge_due) = (made, made);
        let edge_share_ends = made + EDGE_SHARE.max(made - start);
        while edge_due <= now && now < edge_share_ends {
            edge_due = self.run_own_edge(now);
            now = self.clock.now();
            // What it has acknowledged makes room for the answers that were waiting.
            let has_own_packet;
            (links_due, has_own_packet) = self.send_packets(now);
            edge_due = if has_own_packet { now } else { edge_due };
        }
        self.core.on_worked(now - made);
        self.own_edge.core.on_worked(now - start);
        self.figures.turns += now - start;
        let due = core_due.min(edge_due).min(links_due).min(self.next_check);
        Ok(if self.own_edge.has_input() { now } else { due })
    }

    /// Returns when that edge next has work.
    fn run_own_edge(&mut self, now: Moment) -> Moment {
        // Behind other edges it has no clients, and each poll would still visit its channel to every gateway.
        let is_idle = !self.own_edge.core.has_clients() && !self.own_edge.has_input();
        if let Some(due) = self.own_edge_due.filter(|due| is_idle && now < *due) {
            self.own_edge.write();
            return due;
        }
        let due = self.own_edge.poll(now, |request| match request {
            Request::Send(_, EdgeMessage::Up(packet)) if packet.channel.gateway == self.id => {
                let message = EdgeMessage::Up(packet);
                self.recorder.record(|| Record::Edge(Cow::Borrowed(&message)));
                self.edges.on_message(message);
            }
            request => self.hub.send(Up::Edge(request)),
        });
        self.hub.flush();
        self.own_edge.write();
        self.own_edge_due = Some(due);
        due
    }

    /// Sends each edge one packet with all that its clients have been told. Returns when the links have more to
    /// do, and whether the thread's own edge got a packet.
    fn send_packets(&mut self, now: Moment) -> (Moment, bool) {
        let (due, mut has_own_packet) = (self.edges.poll(now), false);
        for (edge, message) in self.edges.outgoing() {
            if edge.0 == self.id.0 {
                self.own_edge.core.on_message(now, message);
                self.own_edge_due = None;
                has_own_packet = true;
            } else {
                self.hub.send(Up::Edge(Request::Send(Peer::Edge(edge.process()), message)));
            }
        }
        self.hub.flush();
        (due, has_own_packet)
    }

    fn on_event(&mut self, now: Moment, wall: Timestamp, event: Down) {
        match event {
            Down::Node(node, news) => {
                if let News::Message(Message::FeedEvent(FeedEvent::Batch { batch, .. })) = &news {
                    self.figures.feed_lag += wall - Timestamp(batch.stamp.0);
                }
                self.recorder.record(|| match &news {
                    News::Message(message) => Record::Node(node, Cow::Borrowed(message)),
                    _ => Record::Heard(node),
                });
                self.core.on_news(now, node, news);
            }
            Down::Edge(network::News::Message(message)) if message.is_for_gateway() => {
                self.recorder.record(|| Record::Edge(Cow::Borrowed(&message)));
                self.edges.on_message(message)
            }
            Down::Edge(network::News::LinkDown(Peer::Edge(process))) => self.edges.on_link_down(process),
            Down::Edge(news) => {
                self.own_edge.on_news(now, news);
                self.own_edge_due = None;
            }
            Down::Evict(id) => {
                self.dismiss(id, Error::new(ErrorCode::Limit, "this identity has too many connections"))
            }
            Down::HttpCall(request) => self.http_calls.start(now, &mut self.core, *request),
            Down::Stop => {
                self.exit.request(now);
                self.core.begin_shutdown(now);
                self.own_edge.core.begin_shutdown(now);
                self.own_edge_due = None;
            }
            Down::ClockAhead(ahead) => self.clock.ahead = ahead,
            Down::Full(is_full) => self.core.pretend_to_be_full(is_full),
            Down::Freeze => loop {
                std::thread::park();
            },
        }
    }

    fn on_hello(&mut self, now: Moment, id: ConnectionId, edge: EdgeId, address: IpAddr, hello: Hello) {
        let Some(time) = self.core.time(now) else { return self.core.on_early_hello(id) };
        if let Credential::Challenge(challenge) = Credential::parse(&hello.credential) {
            return self.on_challenge(id, challenge, hello.session);
        }
        if let Some(map) = self.core.map().filter(|_| hello.credential.is_empty()) {
            self.sign_in.avoid_homes(map.world.grid, self.core.silent_homes());
        }
        match self.sign_in.admit(now, time, address, &hello.credential) {
            Ok(None) => {
                tracing::debug!(%address, "refused a sign-in: no signing secret verifies this guest's credential");
                self.figures.refused_sign_ins += 1;
                self.core.on_unverified_guest(now, id);
            }
            Ok(Some(pass)) => {
                if self.edges.lacks_opening(id) {
                    let places = self.sign_in.places(&pass, address);
                    if !self.core.screen(id, &pass.admitted, &hello, places) {
                        return self.sign_in.give_back(places.payer);
                    }
                }
                self.recorder.record(|| Record::SignedIn(hello.session, Identity::of(&pass.admitted)));
                if let Some((worker, connection)) = self.sign_in.remember(id, &pass, &hello) {
                    self.hub.send(Up::Evict { worker, connection });
                }
                self.core.marks().on_connect(now, id, pass.admitted.caller, &hello);
                self.core.on_connect(now, id, Admitted { edge, ..pass.admitted }, hello);
            }
            Err(error) => {
                tracing::debug!(%address, "refused a sign-in: {error}");
                self.figures.refused_sign_ins += 1;
                self.core.on_refused_hello(id, error);
            }
        }
    }

    /// A gateway that lacks the world's secret can still prove earlier guests, so its proofs serve if no other gateway takes over.
    fn on_challenge(&mut self, id: ConnectionId, challenge: Challenge, session: SessionId) {
        self.note_gateway_urls();
        let proofs = self.sign_in.answer(challenge, session, &self.gateway_urls);
        match proofs.map(|proofs| Error::new(ErrorCode::Proof, proofs)) {
            Ok(proofs) if self.sign_in.lacks_recorded_secret() => self.core.hand_on(id, proofs),
            Ok(goodbye) | Err(goodbye) => self.core.on_refused_hello(id, goodbye),
        }
    }

    fn note_gateway_urls(&mut self) {
        if let Some(map) = self.core.map() {
            self.gateway_urls.update(map.version, map.gateways.values().map(|it| it.url.as_str()));
        }
    }

    fn dismiss(&mut self, id: ConnectionId, error: Error) {
        self.edges.tell(id, ServerMessage::Goodbye(error));
    }

    fn log_starvation(&mut self, now: Moment) {
        if now < self.next_starvation_check {
            return;
        }
        self.next_starvation_check = now + STARVED_AFTER / 3;
        if let Some((streams, wait, state)) = self.core.starved_streams(now, STARVED_AFTER) {
            let (thread, round) = (self.id.thread_index(), self.figures.core.tick);
            tracing::warn!(
                thread,
                streams,
                ?round,
                "streams are starved, and one has waited {wait:?}: {state}"
            );
        }
    }

    fn check(&mut self, now: Moment) -> Result<()> {
        self.next_check = now + CHECK_EVERY;
        self.edges.set_time(now, self.core.time(now));
        if let Some(shard) = self.core.diverged_shard() {
            self.hub.send(Up::Diverged(shard));
        }
        self.log_starvation(now);
        self.note_gateway_urls();
        crate::marks::write_gateways(self.core.marks(), self.id.thread_index(), self.clock);
        let outdated = self.sign_in.take_outdated();
        self.core.set_seal_keys(self.sign_in.seal_keys());
        self.core.set_signing_secrets(&self.sign_in.signing_ids());
        self.recorder
            .record(|| Record::Secrets(self.sign_in.seal_keys().to_vec(), self.sign_in.signing_ids()));
        self.recorder.flush()?;
        outdated.stale.into_iter().for_each(|id| self.edges.renew_credential(id));
        for id in outdated.revoked {
            let why = "the credential's key has been removed: resume with a new credential";
            self.dismiss(id, Error::new(ErrorCode::Expired, why));
        }
        let awaits_provider = self.sign_in.awaits_provider();
        self.figures.unready = match self.exit.is_requested() {
            true => Some("stopping"),
            false if self.own_edge.core.is_stranded() => Some("cut off from most of the cluster"),
            false if awaits_provider.is_some() => awaits_provider,
            false if self.core.is_ready() && self.own_edge.core.is_ready() => None,
            false => Some("out of touch with the cluster"),
        };
        (self.figures.edge, self.figures.sockets) = self.own_edge.figures();
        self.figures.edge_stages = self.own_edge.stages();
        self.figures.sockets.held_bytes += self.edges.buffered_bytes();
        let before = std::mem::replace(&mut self.figures.core, self.core.metrics()).broken_streams;
        if let (count @ 1.., Some(why)) =
            (self.figures.core.broken_streams - before, self.figures.core.last_broken)
        {
            tracing::error!(count, "a bug in zonedb has ended streams, whose clients will resume: {why}");
        }
        self.core.set_memory(crate::memory::latest());
        self.hub.send(Up::Figures(Box::new(self.figures.clone())));
        Ok(())
    }
}

impl turn::Driver for Driver {
    fn core(&mut self) -> &mut Gateway {
        &mut self.core
    }

    fn now(&mut self) -> Moment {
        self.clock.now()
    }

    fn has_own_clients(&mut self) -> bool {
        self.own_edge.core.has_clients()
    }

    fn take_inputs(&mut self, now: Moment) {
        for taken in 0_usize.. {
            if taken.is_multiple_of(PREFETCH_BATCH) {
                self.core.prefetch_callers(self.edges.next_senders(PREFETCH_BATCH));
            }
            let Some(input) = self.edges.next_input() else { return };
            if let Input::Gone(id) = input {
                self.sign_in.forget(id);
                self.core.marks().on_gone(id);
            }
            match input {
                Input::Hello(id, edge, address, hello) => self.on_hello(now, id, edge, address, *hello),
                input => self.core.on_edge_input(now, input),
            }
        }
    }

    /// Nodes go first: a call that is on its way costs nobody a wait for frames.
    fn carry_out(&mut self, _: Moment) {
        self.core.carry_out(&mut self.edges, |to, message| {
            if let Message::Request(request) = &message {
                self.recorder.record(|| Record::Asked(Cow::Borrowed(request)));
            }
            self.hub.send(Up::Send(to, message));
        });
        if !std::mem::replace(&mut self.has_written, true) {
            self.hub.flush_calls();
        }
    }
}
