//! An edge that cannot write as many frames as its gateways would make.

use super::*;
use std::collections::BTreeMap;
use zonedb_protocol::Features;

const SECOND: Duration = Duration::from_secs(1);
const TICK_MILLIS: u64 = 72;
const CLIENTS: u64 = 1200;
const LINK_DELAY: Duration = Duration::from_millis(5);

/// Gives each client a turn once a tick, and postpones it while the edge's window is full.
struct Gateway {
    links: EdgeLinks,
    clients: Vec<ConnectionId>,
    postponed: VecDeque<ConnectionId>,
    is_congested: bool,
}

impl Gateway {
    fn take_inputs(&mut self, now: Moment) {
        while let Some(input) = self.links.next_input() {
            match input {
                Input::Hello(id, ..) => {
                    self.clients.push(id);
                    self.links.tell(id, welcome(now, None, None));
                }
                Input::Congested(_, is_congested) => self.is_congested = is_congested,
                _ => {}
            }
        }
    }

    fn turn(&mut self, now: Moment) {
        self.links.read();
        self.take_inputs(now);
        for id in
            self.clients.iter().skip((now.0 / 1000 % TICK_MILLIS) as usize).step_by(TICK_MILLIS as usize)
        {
            if !self.postponed.contains(id) {
                self.postponed.push_back(*id);
            }
        }
        while let Some(id) = self.postponed.pop_front_if(|_| !self.is_congested) {
            self.links.tell(id, ServerMessage::Frame(Frame::default()));
            self.take_inputs(now);
        }
        self.links.poll(now);
    }
}

struct World {
    now: Moment,
    edge: Edge,
    gateways: Vec<Gateway>,
    down: VecDeque<(Moment, EdgeMessage)>,
    link_delay: Duration,
    /// The clients that wait for a write, and since when.
    line: VecDeque<(ConnectionId, Moment)>,
}

/// What one run has seen.
#[derive(Default, Debug)]
struct Seen {
    writes: u64,
    longest_wait: Duration,
    longest_gap: Duration,
}

impl World {
    fn new(gateways: u64) -> Self {
        let (now, limits) = (Moment(0), Limits::default());
        let gateway = |id| {
            let mut links = EdgeLinks::new(GatewayId(id), String::new().into(), limits);
            links.set_state(None, true);
            Gateway { links, clients: Vec::new(), postponed: VecDeque::new(), is_congested: false }
        };
        let edge = Edge::new(Config { id: EDGE, seeds: 1, home: None, redirects: false, limits }, now);
        let gateways = (0..gateways).map(gateway).collect();
        let mut world = Self {
            now,
            edge,
            gateways,
            down: VecDeque::new(),
            link_delay: LINK_DELAY,
            line: VecDeque::new(),
        };
        world.run(SECOND / 5, 0);
        for id in 0..CLIENTS {
            let hello = Hello {
                credential: "a player".into(),
                session: SessionId(id),
                connection: 1,
                redirected: false,
                known: None,
                floors: Frontier::default(),
                answered: Frontier::default(),
                token: None,
                features: Features::ALL,
            };
            let client = Client { address: Ipv4Addr::LOCALHOST.into(), always_needs_schema: false };
            world.edge.on_connect(world.now, ConnectionId(id), client, hello);
        }
        world.run(SECOND / 2, usize::MAX);
        world
    }

    fn run(&mut self, span: Duration, writes_a_millisecond: usize) -> Seen {
        let (mut seen, mut last_writes) = (Seen::default(), BTreeMap::new());
        for _ in 0..span.as_millis() {
            self.now = self.now + Duration::from_millis(1);
            self.poll_edge();
            for (id, since) in self.line.drain(..writes_a_millisecond.min(self.line.len())) {
                let gap = self.now - last_writes.insert(id, self.now).unwrap_or(self.now);
                seen.writes += 1;
                seen.longest_wait = seen.longest_wait.max(self.now - since);
                seen.longest_gap = seen.longest_gap.max(gap);
            }
            for gateway in &mut self.gateways {
                gateway.turn(self.now);
                self.down.extend(gateway.links.outgoing().map(|(_, it)| (self.now + self.link_delay, it)));
            }
        }
        seen
    }

    fn poll_edge(&mut self) {
        let now = self.now;
        while let Some((_, message)) = self.down.pop_front_if(|(due, _)| *due <= now) {
            self.edge.on_message(now, message);
        }
        self.edge.set_frame_wait(self.line.front().map_or(Duration::ZERO, |(_, since)| now - *since));
        self.edge.poll(now);
        for effect in self.edge.effects() {
            match effect {
                Effect::Send(Peer::Gateway(id), message) => {
                    self.gateways[id.0 as usize].links.on_message(message)
                }
                Effect::Send(_, message) => {
                    self.gateways.iter_mut().for_each(|it| it.links.on_message(message.clone()));
                }
                Effect::Tell(id, ServerMessage::Frame(_)) | Effect::TellEncoded(id, _)
                    if self.line.iter().all(|it| it.0 != id) =>
                {
                    self.line.push_back((id, now));
                }
                Effect::Close(_, why) => panic!("a client is closed: {why:?}"),
                _ => {}
            }
        }
    }
}

/// The bug edges-3000. Forty gateways' least windows hold two frames for each client.
#[test]
fn frames_do_not_pile_up_in_a_slow_edge_however_many_gateways_it_has() {
    for gateways in [2, 40] {
        let mut world = World::new(gateways);
        world.run(2 * SECOND, 6);
        let slow = world.run(2 * SECOND, 6);
        assert!(slow.longest_wait <= Duration::from_millis(50), "{gateways} gateways: {slow:?}");
        assert!(slow.writes >= 2000 * 6 * 95 / 100, "it must not stand idle: {slow:?}");
        assert!(slow.longest_gap <= Duration::from_millis(300), "a round takes 200 ms: {slow:?}");
        world.run(2 * SECOND, 30);
        let cured = world.run(SECOND, 30);
        assert!(
            cured.longest_gap <= Duration::from_millis(TICK_MILLIS + 10),
            "{gateways} gateways: {cured:?}"
        );
    }
}

#[test]
fn the_window_grows_to_cover_a_round_trip_and_shrinks_when_frames_queue() {
    let mut world = World::new(2);
    world.link_delay = Duration::from_millis(90);
    world.run(2 * SECOND, 100);
    let far = world.run(2 * SECOND, 100);
    assert!(far.writes >= 2000 * CLIENTS / TICK_MILLIS * 98 / 100, "no turn is missed: {far:?}");
    world.link_delay = LINK_DELAY;
    world.run(2 * SECOND, 6);
    let slow = world.run(2 * SECOND, 6);
    assert!(slow.longest_wait <= Duration::from_millis(50), "{slow:?}");
}

#[test]
fn only_a_busy_edge_sets_its_gateways_pace() {
    let mut world = World::new(1);
    let is_ever_saturated = |world: &mut World, busy_micros| {
        let mut play = || {
            world.edge.on_worked(Duration::from_micros(busy_micros));
            world.run(Duration::from_millis(1), 6);
            world.gateways[0].links.are_saturated()
        };
        Vec::from_iter((0..2000).map(|_| play()))[1000..].contains(&true)
    };
    assert_eq!([500, 1000, 500].map(|busy| is_ever_saturated(&mut world, busy)), [false, true, false]);
}

#[test]
fn an_edge_reports_itself_late_only_while_it_stays_too_slow() {
    let mut world = World::new(4);
    let mut is_late_after = |span, writes| {
        world.run(span, writes);
        world.edge.load().is_late()
    };
    assert!(!is_late_after(SECOND, 6));
    assert!(is_late_after(4 * SECOND, 6));
    assert!(!is_late_after(3 * SECOND, 30));
}
