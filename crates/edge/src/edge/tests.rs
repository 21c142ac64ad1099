//! One edge with one client, joined to the gateways' ends of its links.

mod grey;
mod idle;
mod logins;
mod recovery;
mod slow;
mod storms;
mod worlds;

use super::*;
use crate::{EdgeLinks, Input};
use std::collections::VecDeque;
use std::net::Ipv4Addr;
use zonedb_model::{
    Cells, Frontier, Grid, HistoryId, Key, Position, SessionId, ShardId, TableId, Timestamp, Value,
};
use zonedb_protocol::{Answer, CallName, Frame, Known, Subscription, SubscriptionId, Token, Welcome};

const EDGE: EdgeId = EdgeId(9);
const CLIENT: ConnectionId = ConnectionId(1);
const OTHER_HISTORY: Option<Known> = Some(Known { history: HistoryId(2), game_version: 1 });

struct Rig {
    now: Moment,
    edge: Edge,
    /// By the gateway's id.
    links: Vec<EdgeLinks>,
    /// Each attachment of the client: the gateway, its name for the client, and whether the client was sent there.
    hellos: Vec<(usize, ConnectionId, bool)>,
    /// The game that each of those said the client knows.
    claims: Vec<Option<Known>>,
    /// The floors that the last of those had.
    floors: Frontier,
    /// The clients whose frames a gateway was told may go on.
    drained: Vec<ConnectionId>,
    /// Each connection that the edge has released, and whether its client had left.
    released: Vec<(ConnectionId, bool)>,
    /// The subscriptions that gateways were asked to start, and those that they were told are abandoned.
    subscribed: Vec<SubscriptionId>,
    abandoned: Vec<SubscriptionId>,
    /// The calls whose first answers gateways were asked for.
    inquiries: Vec<u64>,
    call_names: Vec<CallName>,
    /// The game that the gateways welcome the client to.
    schema: Option<Arc<Schema>>,
    /// The subscriptions that gateways were told to end.
    unsubscribed: Vec<SubscriptionId>,
    /// What the client's last `Welcome` has said.
    known: Option<Known>,
    /// The answers that the client has been told.
    answers: Vec<Answer>,
    /// How often it has been asked to leave.
    goodbyes: usize,
    /// The last message of its connection.
    closed: Option<ServerMessage>,
    /// The admissions that gateways have been shown.
    admissions: Vec<crate::Admission>,
    /// The gateways that do nothing.
    paused: Vec<usize>,
    /// The hubs of paused gateways still answer.
    hubs_run: bool,
    /// Another edge, which has no clients.
    witness: Option<Edge>,
    /// What the first edge sends to this gateway takes so long.
    slow_link: Option<(usize, Duration)>,
    delayed: VecDeque<(Moment, usize, EdgeMessage)>,
    /// The gateways over which the edge last said that it spreads clients.
    spread: Vec<GatewayId>,
    /// Those that it last said it can use.
    usable: Vec<GatewayId>,
    /// Whether a gateway was last told to hold long frames back.
    is_laden: bool,
    /// Whether a gateway was last told that the others are full.
    are_others_full: bool,
    /// What a gateway was last told of those that are not prompt.
    late: Option<Vec<(GatewayId, crate::Lateness)>>,
    /// What the gateways have sent to other edges.
    from_gateways: Vec<EdgeMessage>,
}

fn welcome(now: Moment, credential: Option<String>, schema: Option<Arc<Schema>>) -> ServerMessage {
    let (grid, time) = (Grid { columns: 1, rows: 1, zone_mm: 64_000 }, Timestamp(now.0));
    let welcome =
        Welcome { caller: Key(1), credential, history: HistoryId(1), grid, time, game_version: 1, schema };
    ServerMessage::Welcome(Box::new(welcome))
}

impl Rig {
    fn new(gateways: u16) -> Self {
        Self::knowing(gateways, None, None)
    }

    fn knowing(gateways: u16, known: Option<Known>, token: Option<Token>) -> Self {
        let (now, limits) = (Moment(0), Limits::default());
        let entry = GatewayEntry { url: "ws://gateway".into(), edge_address: "gateway".into() };
        let config = Config { id: EDGE, seeds: gateways, home: None, redirects: false, limits };
        let links =
            (0..gateways).map(|id| EdgeLinks::new(GatewayId(id.into()), entry.clone(), limits)).collect();
        let mut rig = Self {
            now,
            edge: Edge::new(config, now),
            links,
            hellos: Vec::new(),
            claims: Vec::new(),
            floors: Frontier::default(),
            drained: Vec::new(),
            released: Vec::new(),
            subscribed: Vec::new(),
            abandoned: Vec::new(),
            inquiries: Vec::new(),
            call_names: Vec::new(),
            unsubscribed: Vec::new(),
            known,
            schema: None,
            answers: Vec::new(),
            goodbyes: 0,
            closed: None,
            paused: Vec::new(),
            hubs_run: false,
            witness: None,
            slow_link: None,
            delayed: VecDeque::new(),
            admissions: Vec::new(),
            spread: Vec::new(),
            usable: Vec::new(),
            is_laden: false,
            are_others_full: false,
            late: None,
            from_gateways: Vec::new(),
        };
        rig.links.iter_mut().for_each(|links| links.set_state(None, true));
        rig.run(Duration::from_millis(100));
        rig.connect(token);
        assert_eq!(rig.hellos.len(), 1);
        rig
    }

    fn connect(&mut self, token: Option<Token>) {
        self.connect_as(CLIENT, token);
    }

    fn connect_as(&mut self, id: ConnectionId, token: Option<Token>) {
        let hello = Hello {
            credential: "a player".into(),
            session: SessionId(7),
            connection: 1,
            redirected: false,
            known: self.known,
            floors: Frontier::default(),
            answered: Frontier::default(),
            token,
            features: Default::default(),
        };
        let client = Client { address: Ipv4Addr::LOCALHOST.into(), always_needs_schema: false };
        self.edge.on_connect(self.now, id, client, hello);
        self.run(Duration::from_millis(10));
    }

    fn call(&mut self, number: u64, args: Cells) {
        self.call_born(number, args, Timestamp::default());
    }

    fn call_born(&mut self, number: u64, args: Cells, born: Timestamp) {
        let call = zonedb_protocol::Call { number, name: Default::default(), args, settled_below: 1, born };
        self.edge.on_client(self.now, CLIENT, ClientMessage::Call(call));
        self.run(Duration::from_millis(5));
    }

    /// Has the client's first gateway refuse a call for its birth, and returns whether the client is closed.
    fn refuse_birth(&mut self, number: u64) -> bool {
        let answer = Answer::Refused(Error::new(ErrorCode::Clock, "ahead"));
        self.links[0].tell(self.hellos[0].1, ServerMessage::Answer { number, answer });
        self.run(Duration::from_millis(5));
        self.closed.is_some()
    }

    /// Lets time pass, with one round trip in each millisecond.
    fn run(&mut self, span: Duration) {
        for _ in 0..span.as_millis() {
            self.now = self.now + Duration::from_millis(1);
            self.edge.poll(self.now);
            self.run_witness();
            for effect in Vec::from_iter(self.edge.effects()) {
                match effect {
                    Effect::Send(to, message) => self.send(to, message),
                    Effect::Tell(_, ServerMessage::Answer { answer, .. }) => self.answers.push(answer),
                    Effect::Tell(_, ServerMessage::Welcome(it)) => {
                        self.known = Some(Known { history: it.history, game_version: it.game_version })
                    }
                    Effect::Tell(_, ServerMessage::Game { version, .. }) => {
                        self.known.iter_mut().for_each(|it| it.game_version = version)
                    }
                    Effect::Tell(_, ServerMessage::Goodbye(_)) => self.goodbyes += 1,
                    Effect::Close(_, message) => self.closed = Some(message),
                    _ => {}
                }
            }
            while let Some((_, gateway, message)) = self.delayed.pop_front_if(|it| it.0 <= self.now) {
                self.links[gateway].on_message(message);
            }
            for (gateway, links) in self.links.iter_mut().enumerate() {
                if self.paused.contains(&gateway) {
                    continue;
                }
                links.read();
                while let Some(input) = links.next_input() {
                    match input {
                        Input::Hello(id, _, _, hello) => {
                            self.hellos.push((gateway, id, hello.redirected));
                            self.claims.push(hello.known);
                            self.floors = hello.floors;
                        }
                        Input::Message(_, ClientMessage::Subscribe(it)) => self.subscribed.push(it.id),
                        Input::Message(_, ClientMessage::Unsubscribe(id)) => self.unsubscribed.push(id),
                        Input::Message(_, ClientMessage::Call(call)) => self.call_names.push(call.name),
                        Input::Inquire(_, call) => self.inquiries.push(call.number),
                        Input::Abandoned(_, ids) => self.abandoned.extend(ids),
                        Input::Drained(id) => self.drained.push(id),
                        Input::Admitted(_, admission) => self.admissions.push(admission),
                        Input::Laden(_, is_laden) => self.is_laden = is_laden,
                        Input::Late(_, gateways) => self.late = Some(gateways),
                        Input::OthersFull(_, are_full) => self.are_others_full = are_full,
                        Input::Usable(EDGE, gateways) => self.usable = gateways,
                        Input::Spread(EDGE, shares) => {
                            self.spread = shares.iter().map(|it| it.gateway).collect()
                        }
                        Input::Released { id, has_left } => self.released.push((id, has_left)),
                        _ => {}
                    }
                }
                links.poll(self.now);
                for (edge, message) in links.outgoing() {
                    match edge == self.edge.config.id {
                        true => self.edge.on_message(self.now, message),
                        false => self.from_gateways.push(message),
                    }
                }
            }
        }
    }

    fn send(&mut self, to: Peer, message: EdgeMessage) {
        if let Peer::Gateway(process) = to
            && let Some(answer) = message.answer_of_hub(process)
            && (self.hubs_run || !self.paused.contains(&(process.0 as usize)))
        {
            return self.edge.on_message(self.now, answer);
        }
        for (gateway, links) in self.links.iter_mut().enumerate() {
            match self.slow_link.filter(|(slow, _)| *slow == gateway) {
                Some((_, delay)) => self.delayed.push_back((self.now + delay, gateway, message.clone())),
                None => links.on_message(message.clone()),
            }
        }
    }

    fn run_witness(&mut self) {
        let Some(witness) = &mut self.witness else { return };
        self.from_gateways.drain(..).for_each(|message| witness.on_message(self.now, message));
        witness.poll(self.now);
        for effect in witness.effects() {
            if let Effect::Send(_, message) = effect {
                self.links.iter_mut().for_each(|links| links.on_message(message.clone()));
            }
        }
    }

    /// Has the client's gateway hand it over, and returns where it goes and whether it was sent there.
    fn hand_over(&mut self, to: Result<usize, crate::Dismissal>) -> (usize, bool) {
        let (from, id, _) = *self.hellos.last().unwrap();
        self.links[from].hand_over(id, to.map(|to| GatewayId(to as u64)), u64::MAX, true);
        self.run(Duration::from_millis(5));
        self.hellos.last().map(|&(gateway, _, was_sent)| (gateway, was_sent)).unwrap()
    }

    /// Has the client's gateway welcome it.
    fn welcome(&mut self) {
        self.welcome_with(None);
    }

    fn welcome_with(&mut self, credential: Option<String>) {
        let (gateway, id, _) = *self.hellos.last().unwrap();
        self.links[gateway].tell(id, welcome(self.now, credential, self.schema.clone()));
        self.run(Duration::from_millis(5));
    }

    /// The client has been welcomed to a game with hooks.
    fn with_hooks(gateways: u16) -> Self {
        let mut rig = Self::new(gateways);
        rig.schema = Some(Arc::new(Schema { presence: Some(TableId(0)), ..Schema::default() }));
        rig.welcome();
        rig.run(Duration::from_secs(5));
        assert_eq!(rig.closed, None);
        rig
    }

    fn break_link(&mut self) {
        self.edge.on_link_down(self.now, GatewayId(0));
        self.run(Duration::from_millis(5));
    }
}

#[test]
fn a_guest_whose_next_gateway_renews_its_credential_is_asked_to_connect_again_but_not_at_once() {
    for credential in [None, Some("renewed".to_owned())] {
        let mut rig = Rig::new(2);
        rig.welcome();
        rig.hand_over(Err(unavailable("it is stopping").into()));
        rig.welcome_with(credential.clone());
        rig.run(Duration::from_secs(4));
        assert_eq!(rig.closed, None);
        rig.run(Duration::from_secs(5));
        assert_eq!(rig.closed.is_some(), credential.is_some());
    }
}

/// The bug clients-811. Only a `Welcome` tells a client the time.
#[test]
fn a_client_whose_clock_has_run_ahead_is_closed_once_its_calls_are_answered() {
    let mut rig = Rig::new(1);
    rig.welcome();
    let call = |rig: &mut Rig, number| {
        rig.call_born(number, Cells::default(), Timestamp(rig.now.0) + Duration::from_secs(31))
    };
    let refuse = |rig: &mut Rig, number| {
        let is_closed = rig.refuse_birth(number);
        (rig.answers.len(), is_closed)
    };
    call(&mut rig, 1);
    assert_eq!(refuse(&mut rig, 1), (1, false), "it has only just been told the time");
    rig.run(Duration::from_secs(40));
    (2..=3).for_each(|number| call(&mut rig, number));
    assert_eq!([refuse(&mut rig, 2), refuse(&mut rig, 3)], [(2, false), (3, true)]);
}

/// The bug edges-1321. Such a client passes on the birth of an earlier call, whatever time it is told.
#[test]
fn a_client_whose_births_are_ahead_but_do_not_come_from_its_clock_keeps_its_connection() {
    let mut rig = Rig::new(1);
    rig.welcome();
    let hour = Timestamp(0) + Duration::from_secs(3600);
    // It sends three calls again, and the answer to the last is held up.
    (1..=3).for_each(|it| rig.call_born(it, Cells::default(), hour + Duration::from_secs(it)));
    assert!(!rig.refuse_birth(1) && !rig.refuse_birth(2));
    rig.run(Duration::from_secs(25));
    assert!(!rig.refuse_birth(3));
    for number in 4..8 {
        rig.call_born(number, Cells::default(), hour + Duration::from_secs(3));
        assert!(!rig.refuse_birth(number));
    }
}

#[test]
fn a_late_refusal_of_an_old_birth_does_not_close_a_client_whose_clock_is_right() {
    let mut rig = Rig::new(1);
    rig.welcome();
    rig.call_born(1, Cells::default(), Timestamp(0) + Duration::from_secs(35));
    rig.run(Duration::from_secs(40));
    for number in 2..=3 {
        rig.call_born(number, Cells::default(), Timestamp(rig.now.0));
        rig.links[0].tell(rig.hellos[0].1, ServerMessage::Answer { number, answer: Answer::Unknown });
    }
    assert!(!rig.refuse_birth(1));
}

#[test]
fn a_move_does_not_carry_arguments_that_were_packed_for_another_history() {
    let ask = |rig: &mut Rig, number: u32| {
        let ((name, query, born), args) = (Default::default(), Cells::numbered([Value::Int(40)]));
        let call =
            zonedb_protocol::Call { number: number.into(), name, args: args.clone(), settled_below: 1, born };
        rig.edge.on_client(rig.now, CLIENT, ClientMessage::Call(call));
        let subscription = Subscription { id: SubscriptionId(number), query, args };
        rig.edge.on_client(rig.now, CLIENT, ClientMessage::Subscribe(subscription));
        rig.run(Duration::from_millis(5));
    };
    let mut rig = Rig::knowing(2, OTHER_HISTORY, None);
    rig.edge.on_client(rig.now, CLIENT, ClientMessage::Ping);
    ask(&mut rig, 1);
    rig.welcome();
    ask(&mut rig, 2);
    rig.subscribed.clear();
    rig.hand_over(Err(unavailable("it is stopping").into()));
    rig.welcome();
    rig.edge.on_client(rig.now, CLIENT, ClientMessage::Ping);
    ask(&mut rig, 3);
    assert_eq!((rig.hellos.len(), rig.subscribed), (2, vec![]));
    assert!(matches!(rig.answers[..], [Answer::Refused(_), Answer::Refused(_), Answer::Refused(_)]));
}

#[test]
fn a_move_does_not_resume_a_tokens_arguments_that_were_packed_for_another_history() {
    let subscription = |(id, args)| Subscription { id: SubscriptionId(id), query: String::new(), args };
    let subscriptions =
        [(1, Cells::default()), (2, Cells::numbered([Value::Int(40)]))].map(subscription).into();
    let token = Token { subscriptions, frontier: Frontier::default(), seal: Bytes::new() };
    let mut rig = Rig::knowing(1, OTHER_HISTORY, Some(token));
    rig.welcome();
    // The gateway's own word on that subscription is lost.
    rig.break_link();
    assert_eq!((rig.hellos.len(), rig.unsubscribed), (2, vec![SubscriptionId(2)]));
}

#[test]
fn no_call_overtakes_one_that_was_refused_for_the_ids_of_another_history() {
    let mut rig = Rig::knowing(1, OTHER_HISTORY, None);
    rig.call(1, Cells::default());
    rig.call(2, Cells::numbered([Value::Int(40)]));
    rig.call(3, Cells::default());
    rig.welcome();
    rig.call(4, Cells::default());
    assert!(matches!(rig.answers[..], [Answer::Refused(_), Answer::Refused(_), Answer::Refused(_)]));
}

/// A library holds a call back while 1,024 earlier ones to its row await an answer, and may be paused meanwhile.
#[test]
fn a_call_that_was_held_back_until_after_a_ping_is_refused_in_another_history() {
    let mut rig = Rig::knowing(1, OTHER_HISTORY, None);
    (1..=1024).for_each(|number| rig.call(number, Cells::numbered([Value::Int(40)])));
    rig.welcome();
    assert_eq!(rig.answers.len(), 1024);
    rig.edge.on_client(rig.now, CLIENT, ClientMessage::Ping);
    rig.call(1025, Cells::numbered([Value::Int(40)]));
    assert!(matches!(rig.answers[1024..], [Answer::Refused(_)]) && rig.closed.is_none());

    // The client packs its arguments again, and names this history on its next connection.
    rig.edge.on_disconnect(CLIENT);
    rig.connect(None);
    rig.call(1026, Cells::numbered([Value::Int(40)]));
    rig.welcome();
    assert_eq!((rig.known.unwrap().game_version, rig.answers.len()), (1, 1025));
}

#[test]
fn a_link_that_keeps_breaking_gets_its_client_back_only_once_it_is_steady() {
    let mut rig = Rig::new(1);
    rig.break_link();
    assert_eq!(rig.hellos.len(), 2, "the first break costs only a round trip");
    (0..100).for_each(|_| rig.break_link());
    assert_eq!(rig.hellos.len(), 2);
    rig.run(Duration::from_millis(250));
    assert_eq!((rig.hellos.len(), rig.closed), (3, None));
}

#[test]
fn an_overloaded_edge_that_hears_no_gateway_stops_its_heartbeats() {
    let mut rig = Rig::new(1);
    let welcome = Welcome {
        caller: Key(1),
        credential: None,
        history: HistoryId(1),
        grid: Grid { columns: 1, rows: 1, zone_mm: 64_000 },
        time: Timestamp(0),
        game_version: 1,
        schema: Some(Arc::default()),
    };
    rig.links[0].tell(rig.hellos[0].1, ServerMessage::Welcome(Box::new(welcome)));
    rig.run(Duration::from_millis(10));
    // The edge now gets one turn a second, and its gateway says no more.
    let heartbeats = [1, 2, 3, 4].map(|seconds| {
        rig.edge.poll(rig.now + Duration::from_secs(seconds));
        rig.edge.effects().any(|effect| matches!(effect, Effect::Tell(_, ServerMessage::Heartbeat)))
    });
    assert_eq!(heartbeats, [true, false, false, false]);
}

#[test]
fn a_client_whose_frame_waits_for_the_link_gets_no_other_until_it_has_gone() {
    let mut rig = Rig::new(1);
    let (id, links) = (rig.hellos[0].1, &mut rig.links[0]);
    // Any message but a frame fills the second window, and then waits.
    while links.buffered_bytes() == 0 {
        links.tell(id, ServerMessage::Stalled(Vec::new()));
    }
    links.tell(id, ServerMessage::Frame(Frame::default()));
    assert!(matches!(links.next_input(), Some(Input::AwaitsLink(blocked)) if blocked == id));
    rig.run(Duration::from_millis(100));
    assert_eq!(rig.drained, [id]);
}

#[test]
fn a_client_is_not_sent_back_to_a_gateway_that_has_turned_it_away() {
    let mut rig = Rig::new(2);
    let (outdated, other) = (rig.hellos[0].0, 1 - rig.hellos[0].0);
    assert_eq!(rig.hand_over(Err(unavailable("it has yet to hear of the game").into())), (other, false));
    // A gateway keeps a client that was sent to it, even one of another region.
    assert_eq!(rig.hand_over(Ok(outdated)), (other, true));
}

#[test]
fn a_client_that_every_gateway_has_turned_away_goes_back_to_one_that_was_not_just_asked() {
    let mut rig = Rig::new(1);
    rig.welcome();
    rig.run(Duration::from_secs(10));
    rig.hand_over(Err(unavailable("it is behind the client").into()));
    assert_eq!((rig.hellos.len(), &rig.closed), (2, &None));
    rig.hand_over(Err(unavailable("it turns the client away at once").into()));
    assert!(rig.hellos.len() == 2 && rig.closed.is_some());
}

#[test]
fn while_its_gateway_takes_nothing_only_a_client_with_many_waiting_calls_is_refused() {
    let window = u64::from(Limits::default().gateway_window);
    for (waiting, is_refused) in [(2, false), (100, true)] {
        let mut rig = Rig::new(1);
        let call = |rig: &mut Rig, number| {
            let (name, args, born) = Default::default();
            let call = zonedb_protocol::Call { number, name, args, settled_below: 1, born };
            rig.edge.on_client(rig.now, CLIENT, ClientMessage::Call(call));
        };
        (1..=window + waiting).for_each(|number| call(&mut rig, number));
        rig.links.clear();
        rig.run(4 * CHECK_EVERY);
        call(&mut rig, window + waiting + 1);
        assert_eq!(rig.edge.sessions.get(0).unwrap().has_early_replies(), is_refused);
    }
}

#[test]
fn a_call_that_is_refused_after_a_failover_still_gets_its_first_answer() {
    let mut rig = Rig::new(2);
    rig.welcome();
    rig.call(1, Cells::default());
    let (first, ..) = rig.hellos[0];
    rig.edge.on_link_down(rig.now, GatewayId(first as u64));
    rig.run(Duration::from_millis(5));
    rig.welcome();
    let (second, id, _) = *rig.hellos.last().unwrap();
    assert_ne!(first, second);
    let answer = Answer::Refused(unavailable("the row's zone is slow"));
    rig.links[second].tell(id, ServerMessage::Answer { number: 1, answer });
    rig.run(Duration::from_millis(5));
    assert_ne!(rig.answers, [Answer::Unknown], "a call that may have run was given up at its first refusal");
    assert_eq!(rig.inquiries, [1]);
    let first = Answer::Committed {
        shard: zonedb_model::ShardId(0),
        position: Default::default(),
        value: Value::Null,
    };
    rig.links[second].tell(id, ServerMessage::Answer { number: 1, answer: first.clone() });
    rig.run(Duration::from_millis(5));
    assert_eq!(rig.answers, [first]);
}

#[test]
fn a_call_that_may_have_run_outlasts_a_gateway_that_refuses_it_without_a_welcome() {
    let mut rig = Rig::new(3);
    rig.welcome();
    rig.call(1, Cells::default());
    rig.edge.on_link_down(rig.now, GatewayId(rig.hellos[0].0 as u64));
    rig.run(Duration::from_millis(5));
    rig.call(2, Cells::default());
    let (second, id, _) = *rig.hellos.last().unwrap();
    let refusal = Answer::Refused(unavailable("the player's zone has stopped"));
    for number in [1, 2] {
        rig.links[second].tell(id, ServerMessage::Answer { number, answer: refusal.clone() });
    }
    rig.hand_over(Err(unavailable("it cannot welcome the client").into()));
    assert_eq!(rig.answers, std::slice::from_ref(&refusal), "only the new call is answered");
    rig.welcome();
    let (third, id, _) = *rig.hellos.last().unwrap();
    let (shard, position) = (zonedb_model::ShardId(0), Default::default());
    let first = Answer::Committed { shard, position, value: Value::Null };
    rig.links[third].tell(id, ServerMessage::Answer { number: 1, answer: first.clone() });
    rig.run(Duration::from_millis(5));
    assert_eq!(rig.answers, [refusal, first]);
}

/// A client's first call has been refused, after 1.5 s, by a gateway that could not run `onAdmit`. Returns that refusal too.
fn turned_away_unadmitted() -> (Rig, Answer) {
    let mut rig = Rig::new(2);
    let rules = zonedb_model::access::Rules { has_admit_hook: true, ..Default::default() };
    let extensions = vec![zonedb_model::schema::Extension::Access(rules)];
    let schema = Arc::new(Schema { presence: Some(TableId(0)), extensions, ..Schema::default() });
    (0..2).for_each(|id| rig.edge.gateways.get(GatewayId(id)).unwrap().schema = schema.clone());
    rig.call(1, Cells::default());
    rig.run(zonedb_format::map::WELCOME_WAIT_MAX);
    let ((gateway, id, _), answer) =
        (rig.hellos[0], Answer::Refused(unavailable("the player's zone has stopped")));
    rig.links[gateway].tell(id, ServerMessage::Answer { number: 1, answer: answer.clone() });
    rig.hand_over(Err(unavailable("it cannot welcome the client").into()));
    (rig, answer)
}

#[test]
fn refusals_do_not_wait_while_a_second_gateway_tries_to_run_on_admit() {
    let (mut rig, answer) = turned_away_unadmitted();
    rig.call(2, Cells::default());
    rig.run(Duration::from_millis(300));
    assert_eq!(rig.answers, [answer, Answer::Refused(unavailable("it cannot welcome the client"))]);
    assert!(rig.closed.is_some());
}

#[test]
fn a_call_that_must_not_run_reaches_each_gateway_as_such_and_in_order() {
    let mut rig = Rig::new(2);
    let names = ["a".into(), CallName::Unrunnable("b".into()), "c".into()];
    for (number, name) in (1..).zip(names.clone()) {
        let (args, born) = Default::default();
        let call = zonedb_protocol::Call { number, name, args, settled_below: 1, born };
        rig.edge.on_client(rig.now, CLIENT, ClientMessage::Call(call));
    }
    rig.run(Duration::from_millis(5));
    rig.hand_over(Ok(1 - rig.hellos[0].0));
    assert_eq!(rig.call_names, [names.clone(), names].concat());
}

#[test]
fn refusals_do_not_wait_while_a_second_gateway_tries_to_claim_the_key() {
    let (mut rig, error) = (Rig::new(2), crate::Dismissal::KeyUnconfirmed);
    rig.call(1, Cells::default());
    rig.run(zonedb_format::map::WELCOME_WAIT_MAX);
    let ((gateway, id, _), answer) = (rig.hellos[0], Answer::Refused(error.clone().into_error()));
    rig.links[gateway].tell(id, ServerMessage::Answer { number: 1, answer: answer.clone() });
    rig.hand_over(Err(error));
    assert_eq!(rig.hellos.len(), 2, "no other gateway was tried");
    rig.run(Duration::from_millis(300));
    assert_eq!(rig.answers, [answer]);
}

#[test]
fn a_client_whose_calls_were_refused_keeps_its_connection_if_a_second_gateway_admits_it() {
    let (mut rig, answer) = turned_away_unadmitted();
    assert!(rig.closed.is_none(), "it was closed, though another gateway is usable");
    rig.welcome();
    rig.run(Duration::from_secs(1));
    assert_eq!((&rig.answers[..], rig.hellos.len(), rig.closed.is_none()), (&[answer][..], 2, true));
}

#[test]
fn a_client_that_is_closed_without_a_welcome_still_gets_its_refusals() {
    let mut rig = Rig::new(1);
    let (name, args, born) = Default::default();
    let call = zonedb_protocol::Call { number: 1, name, args, settled_below: 1, born };
    rig.edge.on_client(rig.now, CLIENT, ClientMessage::Call(call));
    let answer = Answer::Refused(unavailable("the player's zone has stopped"));
    rig.links[0].tell(rig.hellos[0].1, ServerMessage::Answer { number: 1, answer: answer.clone() });
    rig.hand_over(Err(unavailable("it cannot welcome the client").into()));
    assert!(rig.closed.is_some());
    assert_eq!(rig.answers, [answer]);
}

#[test]
fn a_move_does_not_repeat_the_subscriptions_that_ended_before_they_had_a_result() {
    let mut rig = Rig::new(2);
    rig.welcome();
    let ids = [1, 2, 3].map(SubscriptionId);
    for id in ids {
        let (query, args) = Default::default();
        rig.edge.on_client(rig.now, CLIENT, ClientMessage::Subscribe(Subscription { id, query, args }));
    }
    ids[..2].iter().for_each(|id| rig.edge.on_client(rig.now, CLIENT, ClientMessage::Unsubscribe(*id)));
    rig.run(Duration::from_millis(5));
    rig.subscribed.clear();
    rig.hand_over(Err(unavailable("it is stopping").into()));
    assert_eq!((&rig.abandoned[..], &rig.subscribed[..]), ids.split_at(2));
}

#[test]
fn a_player_is_not_moved_off_a_gateway_that_is_about_to_refuse_its_calls() {
    for phase in (0..50).step_by(10) {
        let mut rig = Rig::with_hooks(2);
        rig.links.iter_mut().for_each(|links| links.set_may_delay(true));
        rig.run(Duration::from_millis(phase));
        let (gateway, _) = rig.hand_over(Err(unavailable("it is stopping").into()));
        let (name, args, born) = Default::default();
        let call = zonedb_protocol::Call { number: 1, name, args, settled_below: 1, born };
        rig.edge.on_client(rig.now, CLIENT, ClientMessage::Call(call));
        rig.run(zonedb_format::map::WELCOME_WAIT_MAX + Duration::from_millis(80));
        let answer = Answer::Refused(unavailable("the player's zone has stopped"));
        rig.links[gateway].tell(rig.hellos[1].1, ServerMessage::Answer { number: 1, answer: answer.clone() });
        rig.run(Duration::from_millis(5));
        assert_eq!(rig.answers, [answer]);
    }
}

#[test]
fn an_overloaded_edge_does_not_serve_a_player_on_the_strength_of_old_packets() {
    let mut rig = Rig::with_hooks(1);
    let mut packets = Vec::new();
    for _ in 0..4 {
        rig.now = rig.now + CHECK_EVERY;
        rig.links[0].tell(rig.hellos[0].1, ServerMessage::Stalled(Vec::new()));
        rig.links[0].poll(rig.now);
        packets.extend(rig.links[0].outgoing().map(|(_, packet)| packet));
    }
    // The edge reads one of them a second. Its gateway may have dropped the client right after the last.
    let is_told = packets.into_iter().map(|packet| {
        rig.now = rig.now + Duration::from_secs(1);
        rig.edge.on_message(rig.now, packet);
        rig.edge.poll(rig.now);
        rig.edge.effects().any(|effect| matches!(effect, Effect::Tell(..)))
    });
    assert_eq!(is_told.collect::<Vec<_>>(), [true, false, false, false]);
}

#[test]
fn a_gateway_that_answers_but_has_not_welcomed_a_player_does_not_keep_it_connected() {
    let mut rig = Rig::with_hooks(2);
    rig.hand_over(Err(unavailable("it is stopping").into()));
    rig.run(Duration::from_millis(1500));
    assert_eq!(rig.closed, None);
    rig.run(Duration::from_millis(1000));
    assert!(rig.closed.is_some());
}

#[test]
fn a_gateway_learns_when_the_edge_has_released_a_connection_and_whether_its_client_has_left() {
    let mut rig = Rig::new(2);
    rig.hand_over(Err(unavailable("it is stopping").into()));
    assert_eq!(rig.released, [(rig.hellos[0].1, false)]);
    rig.edge.on_disconnect(CLIENT);
    rig.run(Duration::from_millis(5));
    assert_eq!(rig.released[1..], [(rig.hellos[1].1, true)]);
}

#[test]
fn an_edge_finds_a_new_gateway_that_its_only_gateway_has_never_heard_of() {
    let mut rig = Rig::new(1);
    rig.welcome();
    let entry = GatewayEntry { url: "ws://new".into(), edge_address: "new".into() };
    rig.links.push(EdgeLinks::new(GatewayId(1), entry, Limits::default()));
    rig.links[1].set_state(None, true);
    rig.run(Duration::from_millis(500));
    rig.links[0].set_state(None, false);
    assert_eq!((rig.hand_over(Err(unavailable("it is cut off").into())).0, rig.closed), (1, None));
}

#[test]
fn a_player_whose_new_gateway_does_not_welcome_it_is_tried_on_another_before_it_is_closed() {
    let mut rig = Rig::with_hooks(3);
    rig.links.iter_mut().for_each(|links| links.set_may_delay(true));
    let (slow, _) = rig.hand_over(Err(unavailable("it is stopping").into()));
    rig.run(Duration::from_millis(1700));
    assert_eq!((rig.hellos.len(), rig.hellos.last().unwrap().0 == slow), (3, false));
    rig.welcome();
    rig.run(Duration::from_secs(5));
    assert_eq!(rig.closed, None);
}

/// The bug edges-1320. The second gateway needs 300 ms, as it does while the player's zone changes its writer.
#[test]
fn a_player_s_last_chance_is_not_cut_short_for_the_gateway_that_has_kept_it_waiting() {
    for may_delay in [false, true] {
        let mut rig = Rig::with_hooks(2);
        rig.links.iter_mut().for_each(|links| links.set_may_delay(may_delay));
        rig.hand_over(Ok(1 - rig.hellos[0].0));
        while rig.hellos.len() < 3 {
            rig.run(Duration::from_millis(1));
            assert_eq!(rig.closed, None);
        }
        rig.run(Duration::from_millis(300));
        assert_eq!(rig.hellos.len(), 3);
        rig.welcome();
        rig.run(Duration::from_secs(5));
        assert_eq!(rig.closed, None);
    }
}

/// The bug edges-1320. The gateway of the first last chance needs 300 ms, and the edge has gone on to a third by then.
#[test]
fn of_two_last_chances_the_gateway_that_answers_first_gets_the_player() {
    for is_runner_up_first in [true, false] {
        let mut rig = Rig::with_hooks(3);
        rig.hand_over(Ok((rig.hellos[0].0 + 1) % 3));
        while rig.hellos.len() < 4 {
            rig.run(Duration::from_millis(1));
            assert_eq!(rig.closed, None);
        }
        let (runner_up, its_connection, _) = rig.hellos[2];
        if is_runner_up_first {
            rig.hellos.pop();
            rig.welcome();
            assert_eq!(rig.hellos.get(3).map(|it| it.0), Some(runner_up));
            rig.run(Duration::from_millis(300));
        }
        rig.welcome();
        rig.run(Duration::from_secs(5));
        assert!(rig.closed.is_none() && rig.released.contains(&(its_connection, false)));
        assert_eq!(rig.released.len(), 3 + usize::from(is_runner_up_first));
    }
}

#[test]
fn a_player_goes_back_to_a_gateway_that_has_kept_it_waiting_if_that_one_has_since_become_known_to_the_nodes()
{
    let mut rig = Rig::with_hooks(2);
    rig.links.iter_mut().for_each(|links| links.set_may_delay(true));
    let (slow, _) = rig.hand_over(Ok(1 - rig.hellos[0].0));
    rig.run(Duration::from_millis(1700));
    assert_eq!(rig.hellos.len(), 3);
    rig.links[slow].set_may_delay(false);
    rig.run(Duration::from_millis(170));
    assert_eq!((rig.hellos.len(), rig.hellos.last().unwrap().0), (4, slow));
    rig.welcome();
    rig.run(Duration::from_secs(5));
    assert_eq!(rig.closed, None);
}

#[test]
fn only_a_client_whose_answers_pile_up_at_its_gateway_is_refused_and_only_while_they_do() {
    // The edge takes a window of records in each millisecond, and the gateway has this many for it.
    for (records, is_refused) in [(2_000, false), (400_000, true)] {
        let mut rig = Rig::new(1);
        rig.welcome();
        (0..records).for_each(|_| rig.links[0].tell(rig.hellos[0].1, ServerMessage::Stalled(Vec::new())));
        let mut refuses = |number, after| {
            rig.run(after);
            let (name, args, born) = Default::default();
            let call = zonedb_protocol::Call { number, name, args, settled_below: 1, born };
            rig.edge.on_client(rig.now, CLIENT, ClientMessage::Call(call));
            assert!(
                !rig.edge.effects().any(|it| matches!(it, Effect::Tell(_, ServerMessage::Answer { .. }))),
                "it waits for company"
            );
            rig.run(Duration::from_millis(2));
            rig.answers.pop().is_some()
        };
        assert_eq!((refuses(1, 5 * CHECK_EVERY), refuses(2, Duration::from_secs(5))), (is_refused, false));
    }
}

#[test]
fn the_new_guests_of_one_address_all_go_to_one_gateway_whatever_sessions_they_choose() {
    let mut rig = Rig::new(4);
    for number in 2..40 {
        let (credential, floors, answered) = Default::default();
        let (session, known, token) = (SessionId(number), None, None);
        let hello = Hello {
            credential,
            session,
            connection: 1,
            redirected: false,
            known,
            floors,
            answered,
            token,
            features: Default::default(),
        };
        let address = format!("2001:db8::{number}").parse().unwrap();
        let client = Client { address, always_needs_schema: false };
        rig.edge.on_connect(rig.now, ConnectionId(number), client, hello);
    }
    rig.run(Duration::from_millis(10));
    assert_eq!(rig.hellos.len(), 39);
    assert!(rig.hellos[1..].iter().all(|(gateway, ..)| *gateway == rig.hellos[1].0));
}

#[test]
fn a_move_carries_the_floors_of_the_shards_that_have_left_the_frontier() {
    let at = |shard, position| Frontier::from_iter([(ShardId(shard), Position(position))]);
    let mut rig = Rig::new(2);
    rig.welcome();
    let id = SubscriptionId(1);
    let subscription = Subscription { id, query: "view".into(), args: Cells::default() };
    rig.edge.on_client(rig.now, CLIENT, ClientMessage::Subscribe(subscription));
    rig.run(Duration::from_millis(5));
    let sections = vec![zonedb_protocol::Section { subscription: id, fresh: true, ops: Default::default() }];
    let frame = Frame {
        frontier: at(0, 5),
        left: at(1, 9),
        sections,
        seal: "a whole seal".into(),
        ..Frame::default()
    };
    rig.links[rig.hellos[0].0].tell(rig.hellos[0].1, ServerMessage::Frame(frame));
    rig.run(Duration::from_millis(5));
    rig.hand_over(Err(unavailable("it is stopping").into()));
    assert_eq!((rig.hellos.len(), rig.floors.get(ShardId(1))), (2, Some(Position(9))));
}

#[test]
fn a_move_does_not_give_a_silent_client_another_minute() {
    let mut rig = Rig::new(2);
    rig.run(Duration::from_secs(20));
    rig.edge.on_client(rig.now, CLIENT, ClientMessage::Ping);
    rig.run(Duration::from_secs(50));
    rig.hand_over(Ok(1 - rig.hellos[0].0));
    rig.welcome();
    rig.run(Duration::from_secs(9));
    assert_eq!(rig.closed, None);
    rig.run(Duration::from_secs(3));
    assert!(matches!(rig.closed, Some(ServerMessage::Goodbye(error)) if error.code == ErrorCode::Idle));
}

#[test]
fn a_new_client_goes_back_to_a_gateway_that_has_turned_it_away_if_that_one_welcomes_at_once() {
    for may_delay in [false, true] {
        let mut rig = Rig::new(2);
        let first = rig.hellos[0].0;
        rig.links[first].set_may_delay(may_delay);
        rig.links[1 - first].set_may_delay(true);
        rig.hand_over(Err(unavailable("it has yet to hear of the game").into()));
        rig.run(zonedb_format::map::WELCOME_WAIT_MAX);
        let (last, _) = rig.hand_over(Err(unavailable("it cannot confirm the player").into()));
        assert_eq!((last == first, rig.closed.is_none()), (!may_delay, !may_delay));
    }
}
