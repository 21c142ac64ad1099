//! The queue of logins, with gateways whose openings the test sets.

use super::*;
use crate::limits::LOGINS_WAITING_MAX;
use crate::{Dismissal, Openings, Payer, Places, Waiting};
use std::collections::BTreeMap;
use zonedb_protocol::{Features, Token};

const SECOND: Duration = Duration::from_secs(1);
/// The gateways let a client with this credential skip the queue.
const PRIVILEGED: &str = "privileged";
/// All clients with this credential have one payer, who may hold two places.
const SHARED: &str = "shared";

/// One edge, and gateways that welcome whoever has an opening. A client's session has the number of its connection.
struct World {
    now: Moment,
    edge: Edge,
    links: Vec<EdgeLinks>,
    /// The sessions that have been welcomed, in order, each with its gateway and that one's name for it.
    welcomed: Vec<(u64, usize, ConnectionId)>,
    /// What each client has been told before any `Welcome`, and when.
    told: BTreeMap<u64, Vec<(Moment, ServerMessage)>>,
    calls: usize,
    waiting: Waiting,
    /// The next client comes with it.
    token: Option<Token>,
    /// When each gateway first sent each session back.
    came: BTreeMap<(usize, SessionId), Moment>,
}

impl World {
    fn new(gateways: usize) -> Self {
        Self::at(gateways, None)
    }

    /// With a `home`, the edge is that gateway's own, and redirects.
    fn at(gateways: usize, home: Option<u64>) -> Self {
        let (now, limits) = (Moment(0), Limits::default());
        let entry = |id| GatewayEntry { url: format!("ws://{id}"), edge_address: "gateway".into() };
        let home = home.map(|id| (GatewayId(id), entry(id as usize)));
        let config = Config { id: EDGE, seeds: 1, redirects: home.is_some(), home, limits };
        let mut links =
            Vec::from_iter((0..gateways).map(|id| EdgeLinks::new(GatewayId(id as u64), entry(id), limits)));
        links.iter_mut().for_each(|links| links.set_state(None, true));
        let (welcomed, told, calls, waiting, token, came) = Default::default();
        let mut world =
            Self { now, edge: Edge::new(config, now), links, welcomed, told, calls, waiting, token, came };
        world.run(SECOND / 5);
        world
    }

    fn full(gateways: usize) -> Self {
        let mut world = Self::new(gateways);
        world.grant(&vec![Some(0); gateways], 0);
        world
    }

    fn grant(&mut self, rates: &[Option<u32>], waiting: u32) {
        self.links
            .iter_mut()
            .zip(rates)
            .for_each(|(it, &a_second)| it.set_openings(Openings { a_second, waiting }));
        self.run(CHECK_EVERY + Duration::from_millis(2));
    }

    fn connect(&mut self, id: u64, credential: &str, features: Features, speaks_json: bool) {
        let (floors, answered) = Default::default();
        let (credential, session) = (credential.into(), SessionId(id));
        let hello = Hello {
            credential,
            session,
            connection: 1,
            redirected: false,
            known: None,
            floors,
            answered,
            token: self.token.take(),
            features,
        };
        let client = Client { address: Ipv4Addr::LOCALHOST.into(), always_needs_schema: speaks_json };
        self.edge.on_connect(self.now, ConnectionId(id), client, hello);
    }

    /// Every other one is a new guest.
    fn crowd(&mut self, ids: std::ops::Range<u64>) {
        ids.for_each(|id| self.connect(id, if id % 2 == 0 { "" } else { "a player" }, Features::ALL, false));
        self.run(Duration::from_millis(5));
    }

    fn run(&mut self, span: Duration) {
        for _ in 0..span.as_millis() {
            self.now = self.now + Duration::from_millis(1);
            self.edge.poll(self.now);
            for effect in self.edge.effects() {
                match effect {
                    Effect::Send(_, message) => {
                        self.links.iter_mut().for_each(|it| it.on_message(message.clone()))
                    }
                    Effect::Tell(id, message) | Effect::Close(id, message)
                        if self.welcomed.iter().all(|it| it.0 != id.0) =>
                    {
                        self.told.entry(id.0).or_default().push((self.now, message))
                    }
                    _ => {}
                }
            }
            (0..self.links.len()).for_each(|gateway| self.run_gateway(gateway));
        }
    }

    fn run_gateway(&mut self, gateway: usize) {
        let links = &mut self.links[gateway];
        links.read();
        while let Some(input) = links.next_input() {
            match input {
                Input::Hello(id, _, _, hello)
                    if links.lacks_opening(id) && hello.credential != PRIVILEGED =>
                {
                    let key = if hello.credential == SHARED { u64::MAX } else { hello.session.0 };
                    let places = Places { payer: Payer::Identity(zonedb_model::Key(key), None), most: 2 };
                    let why = match self.now - *self.came.entry((gateway, hello.session)).or_insert(self.now)
                    {
                        Duration::ZERO => Dismissal::MustWait(places),
                        waited => Dismissal::MustWaitAgain(places, waited),
                    };
                    links.hand_over(id, Err(why), 0, false)
                }
                Input::Hello(id, _, _, hello) => {
                    assert_eq!(
                        crate::is_first(hello.connection),
                        self.welcomed.iter().all(|it| it.0 != hello.session.0)
                    );
                    self.welcomed.push((hello.session.0, gateway, id));
                    links.tell(id, welcome(self.now, None, None));
                }
                Input::Message(id, ClientMessage::Call(_)) => {
                    self.calls += usize::from(self.welcomed.iter().any(|it| it.2 == id))
                }
                Input::Waiting(_, waiting) => self.waiting = waiting,
                _ => {}
            }
        }
        links.poll(self.now);
        links.outgoing().for_each(|(_, message)| self.edge.on_message(self.now, message));
    }

    fn call(&mut self, id: u64, number: u64) {
        let (name, args, born) = Default::default();
        let call = zonedb_protocol::Call { number, name, args, settled_below: 1, born };
        self.edge.on_client(self.now, ConnectionId(id), ClientMessage::Call(call));
    }

    fn sessions(&self) -> Vec<u64> {
        self.welcomed.iter().map(|it| it.0).collect()
    }

    fn last_told(&self, id: u64) -> Option<&ServerMessage> {
        Some(&self.told.get(&id)?.last()?.1)
    }
}

#[test]
fn newcomers_wait_while_there_is_no_room_and_then_come_in_order_at_the_granted_rate() {
    let mut world = World::full(1);
    world.crowd(0..100);
    world.edge.on_disconnect(ConnectionId(3));
    world.run(2 * SECOND);
    assert_eq!((world.sessions(), world.waiting), (vec![], Waiting { clients: 99, has_room: true }));
    assert_eq!(
        [2, 4, 99].map(|id| world.last_told(id).cloned()),
        [3, 4, 99].map(|place| Some(ServerMessage::Queued { place }))
    );

    world.grant(&[Some(20)], 0);
    world.crowd(100..102);
    world.run(2 * SECOND);
    assert!((38..=43).contains(&world.welcomed.len()), "{}", world.welcomed.len());
    world.grant(&[None], 0);
    world.run(SECOND);
    assert_eq!(world.sessions(), Vec::from_iter((0..102).filter(|id| *id != 3)));
    assert_eq!((world.waiting.clients, world.edge.metrics().logins_waiting), (0, 0));
}

/// Bug k-queue-place.
#[test]
fn a_client_that_connects_again_keeps_its_place_also_at_another_gateways_edge() {
    let mut world = World::at(3, Some(0));
    world.grant(&[Some(0); 3], 0);
    (0..20).for_each(|id| world.crowd(id..id + 1));
    world.run(2 * SECOND);
    world.edge.on_disconnect(ConnectionId(3));
    world.crowd(3..4);
    world.run(SECOND);
    assert_eq!(world.last_told(3), Some(&ServerMessage::Queued { place: 4 }));

    // The next edge has only just started.
    let mut other = World { came: world.came, ..World::at(3, Some(1)) };
    other.grant(&[Some(0); 3], 0);
    other.run(SECOND);
    other.crowd(20..30);
    (0..20).rev().for_each(|id| other.crowd(id..id + 1));
    other.run(SECOND);
    (1..=20).for_each(|place| {
        assert_eq!(other.last_told(u64::from(place) - 1), Some(&ServerMessage::Queued { place }))
    });
}

/// What is left of bug k-queue-place. The gateway has restarted.
#[test]
#[should_panic(expected = "it has lost its place")]
fn a_place_outlasts_the_gateway_that_remembers_it() {
    let mut world = World::full(1);
    (0..2).for_each(|id| world.crowd(id..id + 1));
    world.came.clear();
    world.edge.on_disconnect(ConnectionId(0));
    world.crowd(0..1);
    world.run(SECOND);
    assert_eq!(world.last_told(0), Some(&ServerMessage::Queued { place: 1 }), "it has lost its place");
}

/// Bug sluice-2. The place at the head of a queue counted as one whose turn had come.
#[test]
fn a_place_is_kept_for_as_long_as_nobody_behind_it_is_let_in() {
    let mut world = World::full(1);
    world.crowd(0..1);
    world.edge.on_disconnect(ConnectionId(0));
    world.run(2 * SECOND);
    world.crowd(1..2);
    for _ in 0..70 {
        world.run(SECOND);
        world.edge.on_client(world.now, ConnectionId(1), ClientMessage::Ping);
    }
    world.crowd(0..1);
    world.run(2 * SECOND);
    let places = [0, 1].map(|id| world.last_told(id).cloned());
    assert_eq!(places, [1, 2].map(|place| Some(ServerMessage::Queued { place })));
}

/// The bug lark-1 is open. The second edge hears its first grant seconds after the client came.
#[test]
#[should_panic(expected = "it has lost its place")]
fn a_place_is_kept_for_minutes_at_an_edge_that_is_younger_than_it() {
    let mut first = World::full(1);
    first.crowd(0..1);
    first.run(2 * SECOND);
    let mut world = World { came: first.came, ..World::new(1) };
    world.run(5 * SECOND);
    world.grant(&[Some(0)], 0);
    world.crowd(1..2);
    for _ in 0..70 {
        world.run(SECOND);
        world.edge.on_client(world.now, ConnectionId(1), ClientMessage::Ping);
    }
    world.crowd(0..1);
    world.run(2 * SECOND);
    assert_eq!(world.last_told(0), Some(&ServerMessage::Queued { place: 1 }), "it has lost its place");
}

#[test]
fn a_client_that_comes_back_long_after_its_turn_goes_to_the_back() {
    for (away, place) in [(25, 1), (65, 11)] {
        let mut world = World::full(1);
        world.crowd(0..1);
        world.edge.on_disconnect(ConnectionId(0));
        world.run(2 * SECOND);
        world.grant(&[None], 0);
        world.grant(&[Some(0)], 0);
        world.run(away * SECOND);
        world.crowd(1..11);
        world.crowd(0..1);
        world.run(SECOND);
        assert_eq!(world.last_told(0), Some(&ServerMessage::Queued { place }));
    }
}

/// Bug reed-3. The other gateway would make it wait again for the same token.
#[test]
fn a_player_who_has_waited_with_an_old_token_is_moved_and_not_redirected() {
    let mut world = World::at(2, Some(0));
    world.grant(&[Some(0); 2], 0);
    let subscription = zonedb_protocol::Subscription {
        id: zonedb_protocol::SubscriptionId(1),
        query: "view".into(),
        args: Default::default(),
    };
    world.token = Some(Token {
        subscriptions: vec![subscription],
        frontier: Default::default(),
        seal: vec![0; 32].into(),
    });
    world.crowd(1..2);
    world.grant(&[None; 2], 0);
    world.run(SECOND);
    let (_, 0, id) = world.welcomed[0] else { panic!("its own gateway takes it") };
    world.links[0].hand_over(id, Ok(GatewayId(1)), 0, false);
    world.run(SECOND);
    assert_eq!(Vec::from_iter(world.welcomed.iter().map(|it| it.1)), [0, 1]);
}

/// The bug sockets-15. These gateways welcome any hello that comes without a ticket.
#[test]
fn a_guests_challenge_waits_behind_no_newcomer_and_takes_no_opening() {
    let mut world = World::full(1);
    world.crowd(0..500);
    world.connect(1000, "guest.7.?ws://edge", Features::default(), false);
    world.run(Duration::from_millis(5));
    assert_eq!(world.sessions(), [1000]);
}

#[test]
fn with_room_nobody_waits() {
    let mut world = World::new(2);
    world.crowd(0..200);
    assert_eq!((world.welcomed.len(), world.edge.metrics().logins_queued), (200, 0));
}

#[test]
fn a_client_that_a_gateway_takes_without_an_opening_passes_the_queue_and_so_does_its_every_move() {
    let mut world = World::full(2);
    world.crowd(0..50);
    world.connect(50, PRIVILEGED, Features::ALL, false);
    world.run(Duration::from_millis(3));
    assert_eq!(world.sessions(), [50]);

    world.grant(&[Some(10), Some(10)], 50);
    world.grant(&[Some(0), Some(0)], 50);
    let (session, gateway, _) = *world.welcomed.iter().find(|it| it.0 != 50).expect("one has had an opening");
    world.edge.on_link_down(world.now, GatewayId(gateway as u64).process());
    world.run(SECOND);
    assert_eq!(world.sessions().iter().filter(|it| **it == session).count(), 2);
}

#[test]
fn each_kind_of_client_is_kept_waiting_with_messages_that_it_can_read() {
    let mut world = World::full(1);
    let kinds = [(Features::ALL, false), (Features(7), false), (Features::QUEUE, true), (Features(0), true)];
    (0..).zip(kinds).for_each(|(id, (features, is_json))| world.connect(id, "a player", features, is_json));
    let came = world.now;
    world.run(10 * SECOND);
    let expected =
        [ServerMessage::Queued { place: 1 }, ServerMessage::Heartbeat, ServerMessage::Queued { place: 3 }];
    for (id, expected) in (0..).zip(expected) {
        assert!(world.told[&id].iter().all(|(_, message)| *message == expected));
        let times = Vec::from_iter(
            [came].into_iter().chain(world.told[&id].iter().map(|it| it.0)).chain([world.now]),
        );
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] < SECOND * 6 / 5));
    }
    assert_eq!(world.last_told(3), None);
}

#[test]
fn the_calls_of_a_waiting_client_go_on_once_it_is_let_in() {
    let mut world = World::full(1);
    world.connect(1, "a player", Features::ALL, false);
    for number in 1..=2 {
        world.call(1, number);
        world.run(SECOND);
    }
    assert_eq!(world.calls, 0);
    world.grant(&[None], 0);
    assert_eq!(world.calls, 2);
}

/// Bug trails-11. Half of the newcomers have a token that is too old, and all call before they are sent back to wait.
#[test]
fn the_calls_of_those_who_wait_take_no_room_from_those_who_play() {
    let mut world = World::new(1);
    world.connect(0, "a player", Features::ALL, false);
    world.grant(&[Some(0)], 0);
    let args = Cells::numbered([Value::Text("x".repeat(60_000))]);
    for id in 1..=40 {
        let (subscriptions, frontier, seal) = Default::default();
        world.token = (id % 2 == 0).then_some(Token { subscriptions, frontier, seal });
        world.connect(id, "a newcomer", Features::ALL, false);
        for number in 1..=65 {
            let (name, born) = Default::default();
            let call = zonedb_protocol::Call { number, name, args: args.clone(), settled_below: 1, born };
            world.edge.on_client(world.now, ConnectionId(id), ClientMessage::Call(call));
            world.run(Duration::from_millis(number.min(2) - 1));
        }
    }
    (1..=300).for_each(|number| world.call(0, number));
    world.run(SECOND);
    assert_eq!((world.calls, world.edge.metrics().logins_waiting), (300, 40));
    assert!(world.edge.metrics().buffered_bytes < 40 << 20);
    (0..=40).for_each(|id| world.edge.on_disconnect(ConnectionId(id)));
    assert_eq!(world.edge.unanswered_bytes, [0; 2]);
}

#[test]
fn the_queue_is_bounded_and_leaves_sockets_for_those_who_resume() {
    let is_turned_away = |world: &World, id| matches!(world.last_told(id), Some(ServerMessage::Goodbye(it)) if it.code == ErrorCode::Overloaded);
    for (free_sockets, most) in [(10, 10), (usize::MAX, LOGINS_WAITING_MAX as u64)] {
        let mut world = World::full(1);
        world.edge.set_free_sockets(free_sockets);
        (0..=most).for_each(|id| world.connect(id, "", Features::ALL, false));
        world.connect(most + 1, PRIVILEGED, Features::ALL, false);
        world.run(Duration::from_millis(5));
        assert!(is_turned_away(&world, most) && !is_turned_away(&world, most - 1));
        assert_eq!((world.sessions(), world.edge.metrics().logins_refused), (vec![most + 1], 1));
    }
}

#[test]
fn a_resume_and_a_players_call_do_not_wait_for_the_screening_of_a_crowd() {
    let mut world = World::new(1);
    world.connect(0, "a player", Features::ALL, false);
    world.grant(&[Some(0)], 0);
    let last = LOGINS_WAITING_MAX as u64;
    world.crowd(1..last);
    world.token =
        Some(Token { subscriptions: Vec::new(), frontier: Default::default(), seal: Default::default() });
    world.connect(last, PRIVILEGED, Features::ALL, false);
    world.call(0, 1);
    world.run(Duration::from_millis(5));
    assert_eq!((world.sessions(), world.calls), (vec![0, last], 1));
    world.run(SECOND);
    assert_eq!(world.edge.metrics().logins_waiting, last - 1);
}

#[test]
fn newcomers_are_screened_while_calls_fill_the_link() {
    let mut world = World::new(1);
    (0..2000).for_each(|id| world.connect(id, "a player", Features::ALL, false));
    world.run(SECOND);
    world.grant(&[Some(0)], 0);
    for number in 1..=40 {
        (0..2000).for_each(|id| (2 * number - 1..=2 * number).for_each(|number| world.call(id, number)));
        if number <= 20 {
            world.connect(2000 + number, "", Features::ALL, false);
        }
        world.run(Duration::from_millis(1));
    }
    assert!(world.calls < 60 * 2000, "the link has room");
    assert_eq!(world.edge.metrics().logins_waiting, 20);
}

#[test]
fn a_payer_holds_only_so_many_places_and_gets_back_those_of_clients_that_leave_or_are_let_in() {
    let mut world = World::full(1);
    let come = |world: &mut World, ids: std::ops::Range<u64>| {
        ids.for_each(|id| world.connect(id, SHARED, Features::ALL, false));
        world.run(SECOND);
        (world.edge.metrics().logins_waiting, world.edge.metrics().logins_refused)
    };
    assert_eq!(come(&mut world, 0..5), (2, 3));
    assert!(
        matches!(world.last_told(2), Some(ServerMessage::Goodbye(it)) if it.code == ErrorCode::Overloaded)
    );
    world.edge.on_disconnect(ConnectionId(0));
    assert_eq!(come(&mut world, 5..7), (2, 4));
    world.grant(&[None], 0);
    assert_eq!(world.sessions(), [1, 5]);
    world.grant(&[Some(0)], 0);
    assert_eq!(come(&mut world, 7..10), (2, 5));
}

#[test]
fn a_few_full_gateways_keep_nobody_out_and_a_few_with_room_let_nobody_in() {
    for (gateways, full, is_open) in
        [(2, 1, true), (2, 2, false), (3, 1, true), (3, 2, false), (9, 3, true), (9, 4, false)]
    {
        let mut world = World::new(gateways);
        world.grant(&Vec::from_iter((0..gateways).map(|it| (it < full).then_some(0))), 0);
        world.crowd(0..10);
        world.run(SECOND);
        assert_eq!(world.welcomed.len(), if is_open { 10 } else { 0 }, "{full} of {gateways}");
    }
}

#[test]
fn an_edge_takes_the_share_of_the_openings_that_it_has_of_the_waiting() {
    let mut world = World::full(2);
    world.crowd(0..1000);
    world.grant(&[Some(100), Some(100)], 4000);
    world.run(SECOND);
    assert!((45..=55).contains(&world.welcomed.len()), "{}", world.welcomed.len());
}

#[test]
fn an_edge_that_is_too_slow_for_its_frames_keeps_newcomers_waiting() {
    for (frames_apart, is_full) in [(70, false), (120, true)] {
        let mut world = World::new(1);
        world.crowd(0..120);
        for round in 0..10 {
            world.call(1, round + 1);
            for (_, _, id) in world.welcomed.clone() {
                world.links[0].tell(id, ServerMessage::Frame(Frame::default()));
            }
            for _ in 0..frames_apart / 10 {
                world.edge.set_frame_wait(SECOND);
                world.edge.set_frame_wait(Duration::ZERO);
                world.run(Duration::from_millis(10));
            }
            if round == 8 {
                world.crowd(120..121);
            }
        }
        assert_eq!((world.edge.metrics().logins_waiting, world.waiting.has_room), (is_full.into(), false));
        world.run(SECOND);
        assert_eq!(world.welcomed.len(), 121);
    }
}
