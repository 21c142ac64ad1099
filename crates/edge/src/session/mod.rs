//! One client's connection, across all the gateways that serve it.
//!
//! Towards a gateway a session behaves as a client does in `docs/protocol.md`, and each move is a reconnect. Towards
//! the client it hides the moves: there is one `Welcome`, and one stream of frames and answers.

mod calls;
mod stream;

use crate::edge::{Client, Effect, Ticket};
use crate::limits::{
    ALL_UNANSWERED_BYTES_MAX, CLOCKS_DIFFER_BY, HELD_REFUSALS_MAX, RENEW_CREDENTIAL_AFTER,
    UNANSWERED_BYTES_ASSURED, UNANSWERED_CALLS_MAX, WAITING_UNANSWERED_BYTES_MAX,
};
use crate::link::{Admission, Deferral, EncodedFrame, Open, Route, Sender, Up, frame_bytes};
use calls::Calls;
use std::mem::offset_of;
use std::net::{IpAddr, Ipv6Addr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use stream::Stream;
use zonedb_format::connection_numbers::MOVE_BITS;
use zonedb_model::planted::Bug;
use zonedb_model::schema::Schema;
use zonedb_model::{GatewayId, HistoryId, Key, Moment, SessionId, ShardId, Timestamp, rare};
use zonedb_protocol::guests::Credential;
use zonedb_protocol::{
    Answer, CLIENT_MESSAGE_LIMIT_BYTES, Call, ClientMessage, ConnectionId, Error, ErrorCode, Features,
    ForeignIds, Hello, Known, ServerMessage, Subscription, SubscriptionId, Welcome, binary,
};

/// A ping only shows the gateway that the client is alive, so more than one in this time is not passed on.
const PINGS_APART: Duration = Duration::from_secs(1);

/// Why a client is closed whose requests are for another world than its gateway's.
pub fn another_world() -> Error {
    Error::new(ErrorCode::Unavailable, "this edge now serves another world")
}

/// The address under which a client is limited. One subscriber has a whole /64 of IPv6, but a translator from IPv4 puts all
/// its clients in one.
pub fn household(address: IpAddr) -> IpAddr {
    // RFC 6052 and RFC 8215.
    let is_translated = |address: Ipv6Addr| matches!(address.segments(), [0x64, 0xff9b, 0 | 1, ..]);
    match address.to_canonical() {
        IpAddr::V6(address) if !address.is_loopback() && !is_translated(address) => {
            Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into()
        }
        address => address,
    }
}

/// The fields are in the order that `CALL_BYTES` and `FRAME_BYTES` need.
#[repr(C)]
pub struct Session {
    pub id: ConnectionId,
    /// The gateway that serves it now. It has none while no gateway is usable.
    pub attachment: Option<Attachment>,
    /// In a game with hooks: when the gateway that last welcomed it may begin to count it as away.
    pub may_be_served_until: Option<Moment>,
    /// The calls that were refused for that. A write to the socket for each would leave the edge no time for answers.
    held_refusals: Vec<u64>,
    /// The gateways that have turned it away since one last served it.
    pub declined_by: Vec<GatewayId>,
    /// Its socket is full.
    pub is_blocked: bool,
    /// It is in the queue of logins, or is expected to join it. Its calls then count among those of the waiting.
    pub is_waiting: bool,
    stream: Stream,
    calls: Calls,
    /// When the client last sent anything.
    pub heard: Moment,
    /// Its gateway has lately said that its answers are piling up.
    pub refuses_calls_until: Moment,
    /// When the client was welcomed, and the time that it was told then.
    welcomed: Option<(Moment, Timestamp)>,
    births: Births,
    /// Whether it came with a JWT. Every client is asked ten times a second, and its credential is not in the cache.
    has_jwt: bool,
    credential: String,
    /// A gateway has refused its calls and turned it away. It is closed at this time and with this error, unless another has
    /// welcomed it. Its further calls stay here meanwhile, so that they can be refused too.
    pub last_try: Option<Box<(Moment, Error)>>,
    client: Client,
    /// The client packs its own arguments, and was welcomed to another history than its `Hello` named.
    foreign_ids: Option<ForeignIds>,
    pub session: SessionId,
    /// When it was last attached to each of `declined_by`, in the same order.
    asked: Vec<Moment>,
    /// How often it has gone back to one of those, and been turned away again.
    pub returns: u32,
    /// The gateway that it was last taken from for want of a `Welcome`, and whether that one had announced a delay.
    pub waited_at: Option<(GatewayId, bool)>,
    /// The gateway that it left after only a brief wait for a `Welcome`, with the route that is still open there.
    pub runner_up: Option<(GatewayId, Route)>,
    /// When it was last attached to a gateway.
    pub attached_at: Moment,
    /// When it was asked to leave, because the edge is stopping or its credential is stale.
    pub asked_to_leave: Option<Moment>,
    /// It is a guest, and its gateway signs credentials with another secret than that of the one which it holds.
    pub is_credential_stale: bool,
    /// Whom its `Welcome` has named.
    pub player: Option<Key>,
    /// A gateway has turned it away with [`Dismissal::KeyUnconfirmed`](crate::Dismissal::KeyUnconfirmed).
    pub lacks_key: bool,
    /// What the last gateway that welcomed it has said of its admission.
    pub admission: Option<Admission>,
    /// Where its last gateway has said that it is to go if that one fails.
    pub standby: Option<GatewayId>,
    /// Its place in the order of arrival, from when it comes without an opening until it gets one or is welcomed.
    pub ticket: Option<Ticket>,
    /// A gateway has sent it back to the queue of logins.
    has_queued: bool,
    /// The history for which the edge's driver packs a JSON client's arguments until the `Welcome`.
    packed_for: Option<HistoryId>,
    features: Features,
    connection: u64,
    moves: u64,
    was_redirected: bool,
    /// The game that the client has been told of.
    known: Option<Known>,
    /// Refusals and failures, while they wait for the `Welcome`.
    early_replies: Vec<ServerMessage>,
    is_stalled: bool,
    next_ping: Moment,
}

/// Where the births of a client's calls come from, judged by those that it makes long after its `Welcome`.
///
/// Births from its own clock rise. One that it must pass on from an earlier call (C5) does not, and no `Welcome` changes it.
#[derive(Clone, Copy)]
enum Births {
    Unseen,
    /// They have not risen yet, and this is the last.
    Level(Timestamp),
    /// The client has dated its calls by its own clock since the one with this number.
    RisingFrom(u64),
}

impl Births {
    fn note(&mut self, call: &Call) {
        *self = match *self {
            Self::RisingFrom(_) => return,
            Self::Level(last) if call.born > last => Self::RisingFrom(call.number),
            Self::Level(_) | Self::Unseen => Self::Level(call.born),
        };
    }
}

pub struct Attachment {
    pub gateway: GatewayId,
    pub route: Route,
    /// Whether this gateway has welcomed the client.
    pub is_welcomed: bool,
    /// The bytes of frames that have come, and the total that the gateway was last allowed.
    received_bytes: u64,
    credit: u64,
    /// How far ahead of `received_bytes` a renewal puts the credit.
    allowance: u64,
}

/// Where a session's output goes.
pub struct Output<'a> {
    pub now: Moment,
    pub effects: &'a mut Vec<Effect>,
    /// The size of the unanswered calls of all the edge's clients that wait to log in if this one does, and otherwise of the rest.
    pub unanswered_bytes: &'a mut usize,
    /// The channel to the session's gateway, if it has one.
    pub sender: Option<&'a mut Sender>,
}

impl Session {
    /// The part of a session that a call or its answer reads.
    pub const CALL_BYTES: Range<usize> = 0..offset_of!(Self, session);
    /// The part that an encoded frame reads.
    pub const FRAME_BYTES: Range<usize> = 0..offset_of!(Self, stream) + Stream::HEAD_BYTES;

    /// `packed_for` is the history of the edge's schema.
    pub fn new(
        id: ConnectionId,
        client: Client,
        hello: Hello,
        packed_for: Option<HistoryId>,
    ) -> Result<Self, Error> {
        let Hello { credential, session, connection, redirected, known, floors, answered, token, features } =
            hello;
        // It is kept, and sent again in every move. Only a token may make a `Hello` large.
        if credential.len() > CLIENT_MESSAGE_LIMIT_BYTES {
            return Err(Error::new(ErrorCode::Unauthorized, "the credential is too long"));
        }
        Ok(Self {
            id,
            session,
            attachment: None,
            declined_by: Vec::new(),
            asked: Vec::new(),
            returns: 0,
            waited_at: None,
            runner_up: None,
            attached_at: Moment(0),
            heard: Moment(0),
            is_blocked: false,
            is_waiting: false,
            refuses_calls_until: Moment(0),
            held_refusals: Vec::new(),
            asked_to_leave: None,
            is_credential_stale: false,
            may_be_served_until: None,
            last_try: None,
            player: None,
            lacks_key: false,
            admission: None,
            standby: None,
            ticket: None,
            has_queued: false,
            client,
            packed_for: packed_for.filter(|_| client.always_needs_schema),
            has_jwt: crate::memory::is_jwt(&credential),
            credential,
            features,
            // A number with no room for the moves is treated like 0, which says that connections are not counted.
            connection: if connection.leading_zeros() >= MOVE_BITS { connection } else { 0 },
            moves: 0,
            was_redirected: redirected,
            known,
            foreign_ids: None,
            welcomed: None,
            births: Births::Unseen,
            early_replies: Vec::new(),
            is_stalled: false,
            next_ping: Moment(0),
            stream: Stream::new(token, floors)?,
            calls: Calls::new(answered),
        })
    }

    pub fn is_welcomed(&self) -> bool {
        self.welcomed.is_some()
    }

    /// Whether a gateway of this history may have it. That gateway could not tell that its arguments have other ids.
    pub fn fits(&self, history: Option<HistoryId>) -> bool {
        let own = if self.is_welcomed() { self.known.map(|it| it.history) } else { self.packed_for };
        own.zip(history).is_none_or(|(own, history)| own == history)
    }

    /// The driver has read a message of the client while the edge's schema was of this history.
    pub fn check_packing(&self, history: Option<HistoryId>) -> Result<(), Error> {
        match self.speaks_json() && !self.is_welcomed() && history != self.packed_for {
            true => Err(another_world()),
            false => Ok(()),
        }
    }

    /// What its gateway is chosen by. The new guests of one address all go to the same one, which limits their number.
    pub fn affinity(&self) -> SessionId {
        match household(self.client.address) {
            _ if !self.credential.is_empty() || self.client.address.to_canonical().is_loopback() => {
                self.session
            }
            IpAddr::V4(address) => SessionId(address.to_bits().into()),
            IpAddr::V6(address) => SessionId((address.to_bits() >> 64 ^ address.to_bits()) as u64),
        }
    }

    /// Whether it is time to ask the client to connect again, for the `Welcome` that brings a new credential.
    pub fn is_due_to_renew(&self, now: Moment) -> bool {
        self.connected_for(now) >= RENEW_CREDENTIAL_AFTER
    }

    /// The time since the client's `Welcome`, or zero if it has had none.
    pub fn connected_for(&self, now: Moment) -> Duration {
        self.welcomed.map_or(Duration::ZERO, |(at, _)| now - at)
    }

    /// Whether the client waits for no subscription to begin or end.
    pub fn has_all_results(&self) -> bool {
        self.stream.open_requests().next().is_none()
    }

    pub fn has_feature(&self, feature: Features) -> bool {
        self.features.has(feature)
    }

    /// Its last gateway has sent it back to the queue without taking note of it, so that attachment was no move.
    pub fn note_sent_back(&mut self) {
        (self.moves, self.has_queued) = (self.moves - 1, true);
        self.forget_declines();
    }

    /// Whether it still has only the token with which it has had to wait.
    pub fn has_stale_token(&self) -> bool {
        self.has_queued && self.has_token() && !self.stream.has_had_frame()
    }

    /// Fails if the client could not read this game's rows. JSON needs no feature for that, since it describes itself.
    fn check_game(&self, schema: &Schema) -> Result<(), Error> {
        if self.speaks_json() { Ok(()) } else { self.features.check_game(schema) }
    }

    /// Whether the client speaks the JSON encoding.
    pub fn speaks_json(&self) -> bool {
        self.client.always_needs_schema
    }

    /// Its gateway has found that the positions in the client's token are true.
    pub fn trust_token(&mut self) {
        self.stream.trust_frontier();
    }

    /// Whether replies are waiting for its first `Welcome`. Another gateway might keep them waiting again.
    pub fn has_early_replies(&self) -> bool {
        !self.early_replies.is_empty()
    }

    /// Whether replies are waiting for a `Welcome` for which every gateway of this game needs one of the player's shards.
    pub fn replies_await_shard(&self, schema: &Schema) -> bool {
        self.has_early_replies() && (self.lacks_key || schema.access().has_admit_hook)
    }

    /// A client that came by a redirect may have come back because it cannot reach the gateway that it belongs to.
    pub fn may_be_redirected(&self) -> bool {
        !self.was_redirected || self.stream.has_had_frame()
    }

    /// Whether it has come without a credential, and has not been given one.
    pub fn is_new_guest(&self) -> bool {
        self.credential.is_empty()
    }

    /// Whether it only asks for a proof, and will say hello again.
    pub fn is_challenge(&self) -> bool {
        matches!(Credential::parse(&self.credential), Credential::Challenge(_))
    }

    /// Whether it could show another server that it has been playing.
    pub fn has_token(&self) -> bool {
        self.stream.token().is_some()
    }

    /// Whether it has had results, and has ended them all. Its own token goes with the last, unlike the edge's.
    pub fn is_between_results(&self) -> bool {
        self.stream.is_between_results()
    }

    /// Whether the client came by a redirect. It says so only once.
    pub fn take_redirected(&mut self) -> bool {
        std::mem::take(&mut self.was_redirected)
    }

    /// The gateway to which it was last attached has turned it away.
    pub fn note_declined(&mut self, gateway: GatewayId) {
        match self.declined_by.iter().position(|id| *id == gateway) {
            Some(index) => (self.asked[index], self.returns) = (self.attached_at, self.returns + 1),
            None => {
                self.declined_by.push(gateway);
                self.asked.push(self.attached_at);
            }
        }
    }

    pub fn forget_declines(&mut self) {
        self.declined_by.clear();
        self.asked.clear();
        self.returns = 0;
    }

    /// When a gateway that has turned it away was last asked to take it.
    pub fn asked_at(&self, gateway: GatewayId) -> Option<Moment> {
        self.declined_by.iter().position(|id| *id == gateway).map(|index| self.asked[index])
    }

    /// Announces a call or an answer.
    pub fn prefetch_calls(&self) {
        self.calls.prefetch();
    }

    pub fn unanswered_bytes(&self) -> usize {
        self.calls.bytes()
    }

    /// The memory that it takes for what the client has sent.
    pub fn held_bytes(&self) -> usize {
        self.credential.len() + self.stream.held_bytes() + self.calls.bytes()
    }

    pub fn is_signed_in(&self) -> bool {
        self.is_welcomed() && self.has_jwt
    }

    pub fn attach(&mut self, gateway: GatewayId, route: Route, allowance: u64) {
        self.attachment = Some(Attachment {
            gateway,
            route,
            is_welcomed: false,
            received_bytes: 0,
            credit: allowance,
            allowance,
        });
    }

    /// Resumes on the gateway to which it has just been attached, which is of this `history`. `was_sent` says that this
    /// gateway was named for it.
    pub fn resume(
        &mut self,
        history: Option<HistoryId>,
        was_sent: bool,
        out: &mut Output,
    ) -> Result<(), Error> {
        let route = self.attachment.as_ref().expect("it is attached").route;
        self.moves += 1;
        self.attached_at = out.now;
        if self.moves >> MOVE_BITS > 0 {
            return Err(Error::new(ErrorCode::Unavailable, "this connection has moved too often"));
        }
        let mut hello = Hello {
            credential: self.credential.clone(),
            session: self.session,
            connection: if self.connection == 0 { 0 } else { self.connection << MOVE_BITS | self.moves },
            redirected: was_sent,
            known: self.known,
            floors: self.stream.floors(),
            answered: self.calls.answered().clone(),
            token: self.stream.token(),
            features: self.features,
        };
        if self.moves > 1 {
            plant_bugs(&mut hello);
        }
        let (mut unsubscribed, abandoned) = (self.stream.unwanted_in_token(), self.stream.abandoned());
        if self.speaks_json() && self.known.zip(history).is_some_and(|(known, its)| known.history != its) {
            // The edge packs this client's arguments for the gateway's history, so only its token has foreign ids.
            hello.known = None;
            unsubscribed.extend(self.foreign_subscriptions().map(|(id, _)| id));
        }
        let (address, admission, lacks_opening) =
            (self.client.address, self.admission, self.ticket.is_some());
        let open = Open { address, hello, unsubscribed, abandoned, admission, lacks_opening };
        let (sender, open) = (out.sender.as_mut().expect("it is attached"), Up::Open(route, Box::new(open)));
        // Only one with a token can be resuming, and only one with a credential can be an operator.
        match (lacks_opening, self.is_new_guest()) {
            (true, true) => sender.send_deferred(route, &open, Deferral::Last),
            (true, false) if !self.has_token() => sender.send_deferred(route, &open, Deferral::Behind),
            _ => sender.send_in_turn(route, &open),
        }
        self.stream.open_requests().for_each(|request| self.send(request, out));
        self.send_calls(out);
        Ok(())
    }

    /// Its gateway will say no more, and has not seen any call above `last_call`.
    pub fn detach(&mut self, last_call: u64) -> Option<Attachment> {
        self.calls.on_detached(last_call);
        self.attachment.take()
    }

    /// On `Err` the connection is to be closed.
    pub fn on_client(&mut self, message: ClientMessage, out: &mut Output) -> Result<(), Error> {
        match message {
            ClientMessage::Call(call) => return self.on_call(call, out),
            ClientMessage::Subscribe(subscription) => {
                let id = subscription.id;
                if self.stream.has(id) {
                    return Err(Error::new(ErrorCode::Protocol, "that subscription id is in use"));
                }
                if let Some(error) = self.foreign_ids.and_then(|ids| ids.refuse_query(&subscription.args)) {
                    return self.reply(ServerMessage::SubscriptionFailed { id, error }, out);
                }
                if !self.stream.subscribe(subscription.clone()) {
                    let error = Error::new(ErrorCode::Limit, "this connection has too many subscriptions");
                    return self.reply(ServerMessage::SubscriptionFailed { id, error }, out);
                }
                self.send(ClientMessage::Subscribe(subscription), out);
            }
            ClientMessage::Unsubscribe(id) => {
                if self.stream.unsubscribe(id) {
                    self.send(message, out);
                }
            }
            ClientMessage::Ping if out.now < self.next_ping => {}
            ClientMessage::Ping => {
                self.next_ping = out.now + PINGS_APART;
                self.send(message, out);
            }
            ClientMessage::Hello(_) => {
                return Err(Error::new(ErrorCode::Protocol, "a connection says hello only once"));
            }
        }
        Ok(())
    }

    /// Ends the requests that came with the ids of another history. This gateway refuses them too, but the client may
    /// move first, and the next one will be told that the client knows its history.
    fn refuse_foreign_ids(&mut self, out: &mut Output) -> Result<(), Error> {
        let (mut ids, packs_its_own) = (ForeignIds::default(), !self.speaks_json());
        let calls = self.calls.unanswered().filter(|_| packs_its_own).filter_map(|call| {
            let answer = Answer::Refused(ids.refuse_call(&call.args)?);
            Some(ServerMessage::Answer { number: call.number, answer })
        });
        let mut refusals: Vec<_> = calls.collect();
        let failures = self.foreign_subscriptions();
        refusals.extend(failures.map(|(id, error)| ServerMessage::SubscriptionFailed { id, error }));
        self.foreign_ids = packs_its_own.then_some(ids);
        refusals.into_iter().try_for_each(|refusal| self.on_gateway(refusal, out))
    }

    /// The subscriptions that must fail if the client's `Hello` named another history, each with its error.
    fn foreign_subscriptions(&self) -> impl Iterator<Item = (SubscriptionId, Error)> {
        let packed_by_client =
            self.stream.wanted().filter(|(_, is_in_token)| *is_in_token || !self.speaks_json());
        packed_by_client.filter_map(|(Subscription { id, args, .. }, _)| {
            Some((*id, ForeignIds::default().refuse_query(args)?))
        })
    }

    fn is_backed_up(&self, out: &Output) -> bool {
        let link = self.attachment.as_ref().zip(out.sender.as_deref());
        link.is_some_and(|(attachment, sender)| sender.is_backed_up(attachment.route))
    }

    fn on_call(&mut self, call: Call, out: &mut Output) -> Result<(), Error> {
        self.calls.check_number(&call)?;
        if self.welcomed.is_some_and(|(at, _)| out.now - at > CLOCKS_DIFFER_BY) {
            self.births.note(&call);
        }
        let refusal = if let Some(error) =
            self.foreign_ids.as_mut().and_then(|ids| ids.refuse_call(&call.args))
        {
            error
        } else if self.calls.is_full() {
            Error::new(ErrorCode::Limit, "this connection is sending too many calls")
        } else if *out.unanswered_bytes
            >= if self.is_waiting { WAITING_UNANSWERED_BYTES_MAX } else { ALL_UNANSWERED_BYTES_MAX }
            && self.calls.bytes() >= UNANSWERED_BYTES_ASSURED
        {
            Error::new(ErrorCode::Overloaded, "this edge has too many unanswered calls")
        } else if self.is_backed_up(out) {
            rare!("edge: a call is refused because its gateway has not taken the client's earlier ones");
            Error::new(ErrorCode::Overloaded, "the gateway is not keeping up with this connection's calls")
        } else if out.now < self.refuses_calls_until && self.is_welcomed() {
            rare!("edge: a call is refused because the answers to the client's earlier ones are piling up");
            self.held_refusals.push(call.number);
            if self.held_refusals.len() >= HELD_REFUSALS_MAX {
                self.release_held_refusals(out.effects);
            }
            return Ok(());
        } else {
            let before = self.calls.bytes();
            self.calls.add(call);
            *out.unanswered_bytes += self.calls.bytes() - before;
            self.send_calls(out);
            return Ok(());
        };
        self.reply(ServerMessage::Answer { number: call.number, answer: Answer::Refused(refusal) }, out)
    }

    /// Tells the client something, or keeps it until the `Welcome`.
    pub fn reply(&mut self, message: ServerMessage, out: &mut Output) -> Result<(), Error> {
        if self.is_welcomed() {
            self.tell(message, out);
        } else if self.early_replies.len() < UNANSWERED_CALLS_MAX {
            self.early_replies.push(message);
        } else {
            return Err(Error::new(ErrorCode::Overloaded, "too many requests came before the welcome"));
        }
        Ok(())
    }

    /// The connection is about to be closed. Refusals that were waiting for a `Welcome` go out without one (C8).
    pub fn release_refusals(&mut self, effects: &mut Vec<Effect>) {
        self.release_held_refusals(effects);
        let answers = self.early_replies.drain(..).filter(|it| matches!(it, ServerMessage::Answer { .. }));
        effects.extend(answers.map(|answer| Effect::Tell(self.id, answer)));
        let Some((_, error)) = self.last_try.as_deref() else { return };
        let refusal = |number| ServerMessage::Answer { number, answer: Answer::Refused(error.clone()) };
        effects.extend(self.calls.untried().map(|number| Effect::Tell(self.id, refusal(number))));
    }

    /// How many refusals are waiting to share a write with another message.
    pub fn held_refusals(&self) -> usize {
        self.held_refusals.len()
    }

    /// Tells the client those refusals.
    pub fn release_held_refusals(&mut self, effects: &mut Vec<Effect>) {
        for number in std::mem::take(&mut self.held_refusals) {
            let why = "this edge is not keeping up with this connection's answers";
            let answer = Answer::Refused(Error::new(ErrorCode::Overloaded, why));
            effects.push(Effect::Tell(self.id, ServerMessage::Answer { number, answer }));
        }
    }

    fn send(&self, message: ClientMessage, out: &mut Output) {
        if let (Some(Attachment { route, .. }), Some(sender)) = (&self.attachment, &mut out.sender) {
            sender.send_in_turn(*route, &Up::Message(*route, message));
        }
    }

    /// A new guest's calls wait for its credential. Without one, a second gateway would run them as a second guest.
    fn send_calls(&mut self, out: &mut Output) {
        let (Some(Attachment { route, .. }), Some(sender)) = (&self.attachment, &mut out.sender) else {
            return;
        };
        if (!self.credential.is_empty() || self.welcomed.is_some()) && self.last_try.is_none() {
            for call in self.calls.take_unsent() {
                sender.send_in_turn(*route, &Up::call(*route, call.clone()));
            }
        }
    }

    fn tell(&self, message: ServerMessage, out: &mut Output) {
        out.effects.push(Effect::Tell(self.id, message));
    }

    /// Passes on a frame from its gateway, if possible without decoding it. On `Err` the connection is to be closed.
    pub fn on_encoded_frame(&mut self, frame: EncodedFrame, out: &mut Output) -> Result<(), Error> {
        let EncodedFrame { bytes, head_bytes, credit_bytes, is_sealed } = frame;
        if !self.declined_by.is_empty() || !self.stream.on_frame_head(&bytes[..head_bytes.into()], is_sealed)
        {
            let malformed = |_| Error::new(ErrorCode::Unavailable, "a gateway has sent a malformed frame");
            return self.on_gateway(binary::decode_server(&bytes).map_err(malformed)?, out);
        }
        self.attachment.iter_mut().for_each(|it| it.received_bytes += u64::from(credit_bytes));
        out.effects.push(Effect::TellEncoded(self.id, bytes));
        Ok(())
    }

    /// Passes on a message from its gateway, other than a `Welcome`. On `Err` the connection is to be closed.
    pub fn on_gateway(&mut self, mut message: ServerMessage, out: &mut Output) -> Result<(), Error> {
        match &mut message {
            ServerMessage::Frame(frame) => {
                self.attachment.iter_mut().for_each(|it| it.received_bytes += frame_bytes(frame) as u64);
                let was_declined = !self.declined_by.is_empty();
                let is_advanced = was_declined && self.stream.is_advanced_by(frame);
                self.stream.on_frame(frame);
                // In a quiet zone, a frame that leaves no result owing is the only sign that the client is served.
                if is_advanced || was_declined && self.stream.open_requests().next().is_none() {
                    self.forget_declines();
                }
            }
            ServerMessage::Answer { number, answer: Answer::Refused(_) }
                if let (Some(Attachment { route, is_welcomed: true, .. }), Some(sender)) =
                    (&self.attachment, &mut out.sender)
                    && let Some(call) = self.calls.inquire_after(*number) =>
            {
                rare!("edge: a gateway is asked for a refused call's first answer");
                sender.send_in_turn(*route, &Up::Inquire(*route, call));
                return Ok(());
            }
            // Such a gateway is about to turn the client away. The next one, or the client's next connection, has the call.
            ServerMessage::Answer { number, answer: Answer::Refused(_) }
                if self.attachment.as_ref().is_some_and(|it| !it.is_welcomed)
                    && self.calls.may_have_run(*number) =>
            {
                return Ok(());
            }
            ServerMessage::Answer { number, answer } => {
                let before = self.calls.bytes();
                let Some(told) = self.calls.on_answer(*number, std::mem::replace(answer, Answer::Unknown))
                else {
                    return Ok(());
                };
                *out.unanswered_bytes -= before - self.calls.bytes();
                let is_clock_wrong = matches!(&told, Answer::Refused(why) if why.code == ErrorCode::Clock);
                *answer = told;
                let number = *number;
                self.reply(message, out)?;
                return if is_clock_wrong { self.check_drift(number) } else { Ok(()) };
            }
            ServerMessage::Game { version, schema } => {
                self.check_game(schema)?;
                self.known.iter_mut().for_each(|it| it.game_version = *version);
            }
            ServerMessage::SubscriptionFailed { id, .. } => {
                if !self.stream.on_failed(*id) {
                    return Ok(());
                }
            }
            ServerMessage::Stalled(shards) => self.is_stalled = !shards.is_empty(),
            // A credential that one gateway has accepted, and a later one has not, has expired meanwhile.
            ServerMessage::Goodbye(error) if error.code == ErrorCode::Unauthorized && self.is_welcomed() => {
                return Err(Error::new(
                    ErrorCode::Expired,
                    format!("the credential is no longer accepted: {error}"),
                ));
            }
            ServerMessage::Goodbye(error) => return Err(error.clone()),
            ServerMessage::Welcome(_)
            | ServerMessage::Heartbeat
            | ServerMessage::Redirect { .. }
            | ServerMessage::Queued { .. }
            | ServerMessage::DeflatedPiece { .. }
            | ServerMessage::Piece { .. } => return Ok(()),
        }
        self.tell(message, out);
        Ok(())
    }

    /// A call was born too far ahead. If the client's clock dated it, that has run fast, and only another `Welcome` sets it.
    /// It is closed only with no call unanswered, because one that is sent again and refused ends as unknown.
    fn check_drift(&self, number: u64) -> Result<(), Error> {
        match matches!(self.births, Births::RisingFrom(first) if first <= number) && self.calls.bytes() == 0 {
            true => Err(Error::new(ErrorCode::Unavailable, "this client's clock is ahead: connect again")),
            false => Ok(()),
        }
    }

    /// A gateway with this schema has accepted the client. On `Err` the connection is to be closed.
    pub fn on_welcome(
        &mut self,
        welcome: Welcome,
        schema: Arc<Schema>,
        out: &mut Output,
    ) -> Result<(), Error> {
        self.check_game(&schema)?;
        self.waited_at = None;
        // A gateway may welcome a client and only then find that it cannot make its frames.
        if self.stream.is_empty() {
            self.forget_declines();
        }
        match self.welcomed {
            None => self.on_first_welcome(welcome, schema, out)?,
            Some(first) => self.on_later_welcome(&welcome, first, schema, out)?,
        }
        Ok(())
    }

    fn on_first_welcome(
        &mut self,
        welcome: Welcome,
        schema: Arc<Schema>,
        out: &mut Output,
    ) -> Result<(), Error> {
        let known = Known { history: welcome.history, game_version: welcome.game_version };
        let before = self.known.replace(known);
        // The gateway has ignored positions of another history, and the next one must not be told that they are of its own.
        let is_same_history = before.is_some_and(|before| before.history == known.history);
        let is_trusted = |shard: ShardId| is_same_history && shard <= welcome.grid.shared_shard();
        self.stream.keep_floors(is_trusted);
        self.calls.keep_positions(is_trusted);
        self.player = Some(welcome.caller);
        (self.welcomed, self.last_try, self.ticket) = (Some((out.now, welcome.time)), None, None);
        welcome.credential.iter().for_each(|credential| self.credential.clone_from(credential));
        let schema = (self.client.always_needs_schema || before != Some(known)).then_some(schema);
        self.tell(ServerMessage::Welcome(Box::new(Welcome { schema, ..welcome })), out);
        std::mem::take(&mut self.early_replies).into_iter().for_each(|reply| self.tell(reply, out));
        if before.is_some() && !is_same_history {
            self.refuse_foreign_ids(out)?;
        }
        self.send_calls(out);
        Ok(())
    }

    fn on_later_welcome(
        &mut self,
        welcome: &Welcome,
        (first_at, first_time): (Moment, Timestamp),
        schema: Arc<Schema>,
        out: &mut Output,
    ) -> Result<(), Error> {
        let known = Known { history: welcome.history, game_version: welcome.game_version };
        let before = self.known.replace(known).expect("a client that was welcomed knows a game");
        let reckoned = first_time + (out.now - first_at);
        if before.history != known.history {
            return Err(another_world());
        }
        if (welcome.time - reckoned).max(reckoned - welcome.time) > CLOCKS_DIFFER_BY {
            rare!("edge: a client must reconnect to learn the time");
            return Err(Error::new(ErrorCode::Unavailable, "the gateways' clocks differ: connect again"));
        }
        self.is_credential_stale |= welcome.credential.is_some();
        if before != known {
            rare!("edge: the game was published during a move");
            self.tell(ServerMessage::Game { version: known.game_version, schema }, out);
        }
        if std::mem::take(&mut self.is_stalled) {
            self.tell(ServerMessage::Stalled(Vec::new()), out);
        }
        Ok(())
    }

    /// Whether its gateway should be told a new credit.
    pub fn needs_credit(&self) -> bool {
        self.attachment.as_ref().is_some_and(|it| match self.is_blocked {
            true => it.credit > 0,
            false => it.credit < it.received_bytes + it.allowance / 2,
        })
    }

    /// Call it only after the socket has been offered all that the client was told.
    pub fn renew_credit(&mut self, out: &mut Output) {
        if let (true, Some(attachment), Some(sender)) =
            (self.needs_credit(), &mut self.attachment, &mut out.sender)
        {
            attachment.credit =
                if self.is_blocked { 0 } else { attachment.received_bytes + attachment.allowance };
            sender.send(attachment.route, &Up::Credit(attachment.route, attachment.credit));
        }
    }
}

/// Spoils the `Hello` of a move, if the simulator has planted one of these bugs.
fn plant_bugs(hello: &mut Hello) {
    if Bug::EdgeForgetsFloors.is_planted() {
        hello.floors = Default::default();
    }
    if Bug::EdgeForgetsAnswers.is_planted() {
        hello.answered = Default::default();
    }
}
