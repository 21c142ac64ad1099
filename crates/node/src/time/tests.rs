//! The rules alone, on machines that exchange only headers.

use super::*;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use zonedb_format::map::{Holds, Host, Member, World};
use zonedb_model::{Grid, HistoryId};

const SECOND: i64 = 1_000_000;
const EPOCH: i64 = 1_800_000_000 * SECOND;

fn map_of(machines: u32, replicas: u8, columns: u16) -> Map {
    let member = |id| (NodeId(id), Member::new(format!("node{id}"), format!("machine{id}"), Holds::Both));
    let grid = Grid { columns, rows: 1, zone_mm: 64_000 };
    let world = World { history: HistoryId(1), grid, replicas, retention: Duration::from_secs(60) };
    zonedb_directory::found(world, (0..machines).map(member).collect()).unwrap()
}

struct Machine {
    /// `None` while it is down.
    time: Option<Time>,
    stored: Option<Timestamp>,
    /// How far each of its clocks is ahead.
    wall_error: i64,
    steady_error: i64,
    /// It has been paused, and has yet to be answered by a right clock.
    is_blind: bool,
}

struct Machines {
    map: Map,
    all: Vec<Machine>,
    now: i64,
}

impl Machines {
    /// They have all heard each other.
    fn new(count: usize) -> Self {
        let machine =
            |_| Machine { time: None, stored: None, wall_error: 0, steady_error: 0, is_blind: false };
        let mut it =
            Self { map: map_of(count as u32, 1, 16), all: (0..count).map(machine).collect(), now: 0 };
        (0..count).for_each(|index| it.start(index));
        it.talk();
        it
    }

    fn clocks(&self, index: usize) -> (Moment, Timestamp) {
        let Machine { wall_error, steady_error, .. } = self.all[index];
        (
            Moment((EPOCH / 2 + self.now + steady_error) as u64),
            Timestamp((EPOCH + self.now + wall_error) as u64),
        )
    }

    fn start(&mut self, index: usize) {
        let ((now, wall), node) = (self.clocks(index), NodeId(index as u32));
        let mut time = Time::new(Home::new(node, self.map.nodes[&node].machine.clone(), None), now, wall);
        time.recall(self.all[index].stored);
        (self.all[index].time, self.all[index].is_blind) = (Some(time), false);
        self.poll(index);
    }

    fn poll(&mut self, index: usize) -> Option<&mut Time> {
        let ((now, wall), machine) = (self.clocks(index), &mut self.all[index]);
        let time = machine.time.as_mut()?;
        time.advance(now);
        time.read(wall);
        time.tick(&self.map, &BTreeSet::new());
        machine.stored = time.to_store();
        Some(time)
    }

    /// One round trip.
    fn ask(&mut self, asker: usize, other: usize) {
        let Some(echo) = self.poll(asker).map(|time| time.sent()) else { return };
        let Some(signal) = self.poll(other).map(|time| time.signal()) else { return };
        self.poll(asker).unwrap().hear(NodeId(other as u32), signal, echo);
        self.all[asker].is_blind &= self.all[other].wall_error != 0;
    }

    fn pairs(&self) -> Vec<(usize, usize)> {
        let all = 0..self.all.len();
        all.clone().flat_map(|a| all.clone().map(move |b| (a, b))).filter(|(a, b)| a != b).collect()
    }

    fn talk(&mut self) {
        for _ in 0..4 {
            self.now += SECOND / 2;
            self.pairs().into_iter().for_each(|(asker, other)| self.ask(asker, other));
        }
    }

    fn is_confirmed(&mut self, index: usize) -> bool {
        self.poll(index).is_some_and(|time| time.confirmed().is_some())
    }

    fn confirmed(&mut self) -> Vec<bool> {
        (0..self.all.len()).map(|index| self.is_confirmed(index)).collect()
    }

    #[track_caller]
    fn check(&mut self, index: usize, seed: u64) {
        let is_confirmed = self.is_confirmed(index);
        let is_excused = self.all[index].wall_error == 0 || self.all[index].is_blind;
        assert!(is_excused || !is_confirmed, "seed {seed}: {index} is confirmed on a wrong time");
    }
}

#[test]
fn no_wrong_clock_is_confirmed_while_most_are_right() {
    for seed in 0..1500 {
        let mut random = SmallRng::seed_from_u64(seed);
        let count = random.random_range(3..=9);
        let (mut machines, mut order) = (Machines::new(count), Vec::from_iter(0..count));
        order.shuffle(&mut random);
        for _ in 0..20 {
            let (any, faulty) =
                (random.random_range(0..count), order[random.random_range(0..(count - 1) / 2)]);
            let it = &mut machines.all[faulty];
            match random.random_range(0..9) {
                0 => it.wall_error = [3600, 40, -40][random.random_range(0..3)] * SECOND,
                1 => it.wall_error = 0,
                // A pause, a suspension, and one that is miscounted.
                2 if it.time.is_some() => {
                    (it.wall_error, it.steady_error) =
                        (it.wall_error - 40 * SECOND, it.steady_error - 40 * SECOND);
                    it.is_blind = true;
                    machines.now += 40 * SECOND;
                }
                3 => {
                    machines.all[any].steady_error -= 40 * SECOND;
                    machines.now += 40 * SECOND;
                }
                4 => {
                    (it.wall_error, it.steady_error) =
                        (it.wall_error + 3600 * SECOND, it.steady_error - 40 * SECOND);
                    machines.now += 40 * SECOND;
                }
                5 => machines.all[any].time = None,
                6 => machines.start(any),
                _ => machines.now += SECOND,
            }
            (0..count).for_each(|index| machines.check(index, seed));
            let mut pairs = machines.pairs();
            pairs.shuffle(&mut random);
            for (asker, other) in pairs.into_iter().take(random.random_range(0..count * count)) {
                machines.ask(asker, other);
                machines.check(asker, seed);
            }
        }
        for index in 0..count {
            machines.all[index].wall_error = 0;
            if machines.all[index].time.is_none() {
                machines.start(index);
            }
        }
        machines.talk();
        if machines.confirmed().contains(&false) {
            let standings =
                Vec::from_iter((0..count).map(|index| machines.poll(index).unwrap().own.standing()));
            let are_most_suspect =
                2 * standings.iter().filter(|it| **it == Standing::Suspect).count() > count;
            for (index, standing) in standings.into_iter().enumerate() {
                // A clock that starts beside so many suspect ones shares their wait, though not their standing.
                let shares_their_wait =
                    are_most_suspect && matches!(standing, Standing::Suspect | Standing::Plausible);
                assert!(standing == Standing::Stepped || shares_their_wait, "seed {seed} is stuck");
                let doubt = machines.poll(index).unwrap().doubt();
                assert!(
                    matches!(doubt, Some(ClockDoubt::Stepped { .. })),
                    "seed {seed}: {index} has {doubt:?}"
                );
            }
            assert!(machines.poll(0).unwrap().accept());
            machines.talk();
            assert!(
                !machines.confirmed().contains(&false),
                "seed {seed} is stuck after its time was accepted"
            );
        }
    }
}

#[test]
fn none_is_when_most_step_alike_until_an_operator_accepts_that() {
    for (count, stepped) in (1..=9).flat_map(|count| (count / 2 + 1..=count).map(move |most| (count, most))) {
        let mut machines = Machines::new(count);
        machines.all[..stepped].iter_mut().for_each(|it| it.wall_error = 3600 * SECOND);
        machines.talk();
        assert_eq!(machines.confirmed(), vec![false; count]);
        let accepted = Vec::from_iter((0..count).map(|index| machines.poll(index).unwrap().accept()));
        machines.talk();
        let most = Vec::from_iter((0..count).map(|index| index < stepped));
        assert_eq!((accepted, machines.confirmed()), (most.clone(), most));
    }
}

#[test]
fn a_wrong_clock_is_not_accepted_and_so_does_not_unsettle_a_right_one() {
    let mut machines = Machines::new(3);
    (machines.all[1].wall_error, machines.all[2].time) = (-60 * SECOND, None);
    machines.talk();
    assert!(!machines.poll(1).unwrap().accept());
    machines.talk();
    assert_eq!(machines.confirmed(), [true, false, false]);
}

#[test]
fn neither_clock_is_accepted_when_one_steps_ahead_while_the_third_machine_is_down() {
    let mut machines = Machines::new(3);
    (machines.all[1].wall_error, machines.all[2].time) = (60 * SECOND, None);
    machines.talk();
    assert!((0..2).all(|index| !machines.poll(index).unwrap().accept()));
    machines.talk();
    assert_eq!(machines.confirmed(), [false; 3]);
}

#[test]
fn each_step_ahead_costs_the_other_machines_one_round_trip() {
    let mut machines = Machines::new(3);
    for error in [25, 3600, 60] {
        machines.all[1].wall_error = error * SECOND;
        machines.ask(0, 1);
        assert!(!machines.is_confirmed(0), "{error}");
        machines.ask(0, 2);
        assert!(machines.is_confirmed(0), "{error}");
        machines.ask(0, 1);
        assert!(machines.is_confirmed(0), "the same step counts twice");
    }
}

#[test]
fn a_clock_that_starts_far_from_the_stored_time_has_stepped_until_it_is_corrected() {
    for (error, has_stepped) in [(-6, true), (-4, false), (86_000, false), (87_000, true)] {
        let mut machines = Machines::new(1);
        machines.poll(0);
        machines.all[0].wall_error = error * SECOND;
        for _ in 0..2 {
            machines.start(0);
            assert_eq!(machines.confirmed(), [!has_stepped], "{error}");
        }
        if has_stepped {
            machines.all[0].wall_error = 600 * SECOND;
            // A clock that is behind would come to look right by itself, so that step was stored.
            assert_eq!(machines.poll(0).unwrap().accept(), error < 0);
            assert_eq!(machines.confirmed(), [true]);
            machines.all[0].wall_error = 660 * SECOND;
            assert_eq!(machines.confirmed(), [false], "a later step goes unnoticed");
        }
    }
}

#[test]
fn a_clock_that_hovers_at_the_edge_of_agreement_discards_readings_only_once() {
    let mut machines = Machines::new(3);
    let mut doubts = 0;
    for error in (0..49).chain([51, 49].repeat(20)) {
        // It drifts, so its monotonic clock goes with it.
        (machines.all[1].wall_error, machines.all[1].steady_error) =
            (error * SECOND / 10, error * SECOND / 10);
        machines.ask(0, 1);
        doubts += usize::from(!machines.is_confirmed(0));
        machines.talk();
    }
    assert_eq!(doubts, 1);
}

#[test]
fn a_packet_from_before_a_pause_does_not_confirm_the_paused_clock_again() {
    let mut machines = Machines::new(3);
    let (echo, held_up) = (machines.poll(0).unwrap().sent(), machines.poll(2).unwrap().signal());
    machines.now += 40 * SECOND;
    (machines.all[0].wall_error, machines.all[0].steady_error) = (-40 * SECOND, -40 * SECOND);
    machines.ask(0, 1);
    machines.poll(0).unwrap().hear(NodeId(2), held_up, echo);
    assert!(!machines.is_confirmed(0));
}

#[test]
fn a_jury_has_all_machines_that_share_a_group_and_is_filled_up_to_nine() {
    for (replicas, columns) in [(1, 40), (3, 12), (3, 400)] {
        let mut map = map_of(20, replicas, columns);
        map.nodes.insert(NodeId(20), Member::new("spare", "a machine with no replica", Holds::Both));
        let me = map.placements[0].writer;
        let jurors = Home::new(me, map.nodes[&me].machine.clone(), None).seat_jury(&map, &BTreeSet::new());
        let seated = BTreeMap::from_iter(jurors[1..].iter().map(|juror| (juror.nodes[0], &juror.machine)));
        let shared = map.groups().filter(|(_, it)| it.nodes().any(|node| node == me));
        let partners = BTreeSet::from_iter(shared.flat_map(|(_, it)| it.nodes()).filter(|node| *node != me));
        assert!(partners.iter().all(|node| seated.contains_key(node)));
        assert_eq!(seated.len(), partners.len().max(8));
        assert!(!seated.contains_key(&me) && !seated.contains_key(&NodeId(20)));
    }
}

#[test]
fn vacant_seats_are_shared_evenly() {
    let (map, mut seats) = (map_of(40, 1, 40), [0; 40]);
    for (node, member) in &map.nodes {
        let jurors = Home::new(*node, member.machine.clone(), None).seat_jury(&map, &BTreeSet::new());
        jurors.iter().for_each(|juror| seats[juror.nodes[0].0 as usize] += 1);
    }
    assert!(seats.iter().all(|count| *count <= 11), "{seats:?}");
}

/// Node 0 of some machines takes requests, and its jurors answer only when they are asked. No heartbeat helps it.
struct Asker {
    time: Time,
    /// When each waiting request came.
    requests: Undated<Moment>,
    /// Each node's round trip in microseconds, or `None` if it is dead.
    round_trips: Vec<Option<u64>>,
    answers: BTreeMap<(Moment, NodeId), u32>,
    asks: Vec<u32>,
    nodes_each: usize,
    sources: Vec<Option<ClockSource>>,
    /// It adds up to 10 ms to each round trip, and stalls each machine for 30 ms in 200.
    noise: Option<SmallRng>,
}

impl Asker {
    fn new(machines: u32, nodes_each: u32) -> Self {
        let mut map = map_of(machines * nodes_each, 1, 200);
        map.nodes.iter_mut().for_each(|(id, it)| it.machine = format!("machine{}", id.0 / nodes_each));
        let home = Home::new(NodeId(0), "machine0".into(), None);
        let mut time = Time::new(home, Moment(SECOND as u64), Timestamp(EPOCH as u64));
        time.tick(&map, &BTreeSet::new());
        let (round_trips, asks) = (vec![Some(500); map.nodes.len()], vec![0; map.nodes.len()]);
        Self {
            time,
            requests: Undated::default(),
            round_trips,
            answers: BTreeMap::new(),
            asks,
            nodes_each: nodes_each as usize,
            sources: vec![None; map.nodes.len()],
            noise: None,
        }
    }

    /// Gives each node the clock that this number names.
    fn with_sources(mut self, source: impl Fn(u32) -> u32) -> Self {
        self.sources = (0..self.asks.len() as u32).map(|node| ClockSource::new(source(node))).collect();
        self.time.home.clock_source = self.sources[0];
        self
    }

    /// Takes a request every 100 µs for so long, and runs until all are dated. Returns their waits in microseconds, sorted.
    fn take_requests(&mut self, milliseconds: u64) -> Vec<u64> {
        let (time, mut waits) = (&mut self.time, Vec::new());
        let (start, end) = (time.now, time.now + Duration::from_millis(milliseconds));
        self.asks.fill(0);
        while time.now < end || self.requests.len() > 0 {
            let now = time.now + Duration::from_micros(100);
            assert!(now - start < Duration::from_millis(milliseconds + 100), "a request is still held");
            time.advance(now);
            let mut has_input = now <= end;
            if has_input {
                self.requests.push(time, now);
            }
            while let Some(answer) = self.answers.first_entry().filter(|it| it.key().0 <= now) {
                let ((_, from), echo) = answer.remove_entry();
                time.hear(from, ClockSignal { source: self.sources[from.0 as usize], ..time.signal() }, echo);
                has_input = true;
            }
            while let Some(came) = self.requests.pop(time) {
                waits.push((now - came).as_micros() as u64);
            }
            let mut asked = Vec::new();
            if has_input || time.ask_at().is_some_and(|at| at <= now) {
                time.ask_for_echoes(|node| asked.push(node));
            }
            for node in asked {
                self.asks[node.0 as usize] += 1;
                let answered = self.round_trips[node.0 as usize].map(|it| now + Duration::from_micros(it));
                let answered = answered.map(|at| {
                    let Some(noise) = &mut self.noise else { return at };
                    let at = at + Duration::from_micros(noise.random_range(0..10_000));
                    let machine = (node.0 as usize / self.nodes_each) as u64;
                    let phase = (at.0 + machine * 77_000) % (180_000 + machine * 4000);
                    at + Duration::from_micros(30_000_u64.saturating_sub(phase))
                });
                self.answers.extend(answered.map(|at| ((at, node), time.sent())));
            }
        }
        waits.sort_unstable();
        waits
    }

    fn most_asked(&self) -> usize {
        (0..self.asks.len()).max_by_key(|node| self.asks[*node]).unwrap()
    }
}

#[test]
fn a_busy_node_asks_about_4000_times_a_second_whatever_its_jury() {
    for (machines, nodes_each) in [(3, 1), (5, 1), (9, 1), (3, 6), (9, 3), (20, 4)] {
        let mut asker = Asker::new(machines, nodes_each);
        let (waits, asks) = (asker.take_requests(1000), asker.asks.iter().sum::<u32>());
        assert!(
            asks <= 4200 && waits.last() <= Some(&4100),
            "{machines}x{nodes_each}: {asks} {:?}",
            waits.last()
        );
    }
}

#[test]
fn a_panel_member_that_dies_or_slows_delays_a_few_requests_by_a_few_round_trips() {
    // With one request there is no later one to bring on the next ask.
    for (round_trip, milliseconds) in [(None, 1), (None, 200), (Some(20_000), 1), (Some(20_000), 200)] {
        let mut asker = Asker::new(9, 3);
        let usual = *asker.take_requests(20).last().unwrap();
        for _ in 0..4 {
            let member = asker.most_asked();
            asker.round_trips[member] = round_trip;
            let waits = asker.take_requests(milliseconds);
            assert!(waits.last() <= Some(&(usual + 2500)), "{usual} {:?}", waits.last());
            assert!(waits.iter().filter(|wait| **wait > usual).count() <= 50);
            assert!(asker.take_requests(20).last() <= Some(&usual) && asker.asks[member] <= 1);
        }
    }
}

#[test]
fn the_quickest_quorum_is_asked_and_no_smaller_one_dates_a_request() {
    let mut asker = Asker::new(9, 3);
    // Only four machines have a quick majority.
    (3..18).filter(|node| node % 3 != 2).for_each(|node| asker.round_trips[node] = Some(9000));
    asker.round_trips[3..5].fill(Some(3000));
    let waits = asker.take_requests(200);
    assert!(waits[0] >= 3000 && waits.last() <= Some(&5400), "{} {:?}", waits[0], waits.last());
    assert!(asker.asks[6..18].iter().all(|count| *count <= 2), "{:?}", asker.asks);
}

#[test]
fn a_busy_node_among_stalling_machines_asks_seldom_and_waits_for_no_straggler() {
    for round in [6_000, 8_000, 16_000, 32_000] {
        let mut asker = Asker::new(12, 3).with_sources(|node| 1 + node / 3);
        asker.round_trips.fill(Some(3000));
        asker.noise = Some(SmallRng::seed_from_u64(1));
        asker.time.set_beat(Beat { length: Duration::from_micros(round), offset: 0 });
        let (waits, asks) = (asker.take_requests(10_000), asker.asks.iter().sum::<u32>() / 10);
        let [median, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
        // A request waits for its round's ask, and then for the echo.
        assert!(
            asks <= 2000 && median <= round / 2 + 8_500 && p99 <= round + 13_000,
            "{asks} asks a second, {median} and {p99} µs, in rounds of {round} µs"
        );
    }
}

fn asker_with_rounds_of(milliseconds: u64) -> Asker {
    let mut asker = Asker::new(9, 3).with_sources(|node| 1 + node / 3);
    asker.time.set_beat(Beat { length: Duration::from_millis(milliseconds), offset: 0 });
    asker.take_requests(1500);
    asker
}

#[test]
fn an_ask_within_a_long_round_gets_no_spares_and_is_not_made_just_before_the_round_ends() {
    // A round's own ask goes to eight nodes, and an early one to four. A race asks all 26.
    for (round, asks_a_round) in [(16, 8), (32, 8 + 4)] {
        let mut asker = asker_with_rounds_of(round);
        asker.take_requests(round * 64);
        let asks = asker.asks.iter().sum::<u32>();
        assert!(asks <= 65 * asks_a_round + 3 * 26, "{asks} asks in 64 rounds of {round} ms");
    }
}

#[test]
fn requests_are_dated_although_no_other_follows_an_early_ask_of_a_dead_member() {
    let mut asker = asker_with_rounds_of(32);
    let (member, now) = (asker.most_asked(), asker.time.now);
    asker.round_trips[member] = None;
    (0..200).for_each(|_| asker.requests.push(&mut asker.time, now));
    let waits = asker.take_requests(0);
    assert!(waits.len() == 200 && (32_000..70_000).contains(&waits[199]), "{:?}", waits.last());
}

/// Only the first node of each machine is quick.
#[test]
fn one_node_answers_for_its_machine_only_if_most_of_the_machine_s_nodes_read_its_clock() {
    let cases =
        [([1, 1, 1], true), ([1, 1, 2], true), ([2, 1, 1], false), ([1, 2, 3], false), ([0; 3], false)];
    for (sources, is_enough) in cases {
        let mut asker = Asker::new(9, 3).with_sources(|node| sources[node as usize % 3]);
        (0..27).filter(|node| node % 3 != 0).for_each(|node| asker.round_trips[node] = Some(9000));
        asker.take_requests(300);
        let waits = asker.take_requests(100);
        assert!(if is_enough { waits.last() < Some(&3000) } else { waits[0] >= 9000 }, "{sources:?}");
    }
}

#[test]
fn a_clock_answers_for_no_other_machine_whatever_its_source() {
    let mut asker = Asker::new(9, 3).with_sources(|_| 1);
    asker.round_trips[12..].fill(Some(9000));
    asker.take_requests(300);
    assert!(asker.take_requests(100)[0] >= 9000);
}

#[test]
fn a_world_with_one_clock_awaits_no_echo() {
    let mut asker = Asker::new(1, 3).with_sources(|_| 1);
    asker.take_requests(1);
    assert_eq!((asker.take_requests(100).last(), asker.asks.iter().sum()), (Some(&0), 0));
}

/// Bug disks-3.
#[test]
fn no_restarts_or_emptied_disks_clear_a_step_of_all_clocks() {
    for seed in 0..300 {
        let mut random = SmallRng::seed_from_u64(seed);
        let count = random.random_range(1..=6);
        let mut machines = Machines::new(count);
        // These see nothing of it.
        machines.all[random.random_range(1..=count)..].iter_mut().for_each(|it| it.time = None);
        let error = [-8, 8, 72_000, 31_000_000][random.random_range(0..4)] * SECOND;
        machines.all.iter_mut().for_each(|it| it.wall_error = error);
        assert_eq!(machines.confirmed(), vec![false; count], "seed {seed}");
        for round in 0..6 {
            let keeps_its_disk = if round == 0 { 0 } else { random.random_range(0..count) };
            for index in 0..count {
                if machines.all[index].time.is_none() || random.random() {
                    machines.all[index].stored.take_if(|_| index != keeps_its_disk && random.random());
                    machines.start(index);
                }
            }
            let mut pairs = machines.pairs();
            pairs.shuffle(&mut random);
            pairs.into_iter().for_each(|(asker, other)| machines.ask(asker, other));
            machines.talk();
            assert_eq!(machines.confirmed(), vec![false; count], "seed {seed}");
        }
        assert!(machines.poll(0).unwrap().accept());
        machines.talk();
        assert_eq!(machines.confirmed(), vec![true; count], "seed {seed}");
        (0..count).for_each(|index| machines.start(index));
        machines.talk();
        assert_eq!(machines.confirmed(), vec![true; count], "seed {seed}");
    }
}

/// Bug marks-2. The other half may have stored a step that this half has missed.
#[test]
fn half_of_the_machines_do_not_start_without_the_rest() {
    for (count, is_emptied, error) in
        [(2, false, 72_000), (2, true, 72_000), (4, false, 72_000), (2, false, 0)]
    {
        let mut machines = Machines::new(count);
        machines.all[..count / 2].iter_mut().for_each(|it| it.time = None);
        machines.all[0].stored.take_if(|_| is_emptied);
        machines.all.iter_mut().for_each(|it| it.wall_error = error * SECOND);
        machines.talk();
        machines.all.iter_mut().for_each(|it| it.time = None);
        (0..count / 2).for_each(|index| machines.start(index));
        machines.talk();
        assert_eq!(machines.confirmed(), vec![false; count]);
        (count / 2..count).for_each(|index| machines.start(index));
        machines.talk();
        assert_eq!(machines.confirmed(), vec![error == 0; count]);
    }
}

/// Bug marks-1.
#[test]
fn a_power_cut_heals_although_one_clock_of_three_has_been_wrong_or_long_away() {
    for history in ["corrected after its start", "jumped before", "stored a later time", "long away"] {
        let mut machines = Machines::new(3);
        match history {
            "jumped before" => machines.all[0].wall_error = 8 * SECOND,
            "long away" => (machines.all[0].time, machines.now) = (None, machines.now + 94_000 * SECOND),
            _ => {}
        }
        machines.talk();
        machines.all.iter_mut().for_each(|it| (it.time, it.wall_error) = (None, 0));
        match history {
            "corrected after its start" => machines.all[0].wall_error = 8 * SECOND,
            "stored a later time" => {
                machines.all[0].stored = Some(machines.clocks(0).1 + Duration::from_secs(9))
            }
            _ => {}
        }
        machines.start(0);
        machines.all[0].wall_error = 0;
        machines.talk();
        (1..3).for_each(|index| machines.start(index));
        machines.talk();
        assert_eq!(machines.confirmed(), [true; 3], "{history}");
    }
}

#[test]
fn clocks_that_mostly_step_before_they_are_confirmed_wait_through_restarts_and_emptied_disks() {
    let mut machines = Machines::new(3);
    machines.all[2].time = None;
    (0..2).for_each(|index| machines.start(index));
    machines.all.iter_mut().for_each(|it| it.wall_error = 72_000 * SECOND);
    for (index, is_emptied) in [(2, false), (0, false), (1, false), (0, true), (1, true), (2, true)] {
        machines.all[index].stored.take_if(|_| is_emptied);
        machines.start(index);
        machines.talk();
        assert_eq!(machines.confirmed(), [false; 3]);
        assert!(matches!(machines.poll(index).unwrap().doubt(), Some(ClockDoubt::Stepped { .. })));
    }
    assert!(machines.poll(2).unwrap().accept());
    machines.talk();
    assert_eq!(machines.confirmed(), [true; 3]);
}

#[test]
fn a_step_that_was_undone_or_vouched_for_is_not_held_against_the_next_start() {
    let mut machines = Machines::new(3);
    for error in [3600, 0] {
        machines.all.iter_mut().for_each(|it| it.wall_error = error * SECOND);
        machines.talk();
    }
    machines.all[0].steady_error -= 40 * SECOND;
    machines.now += 40 * SECOND;
    machines.talk();
    (0..3).for_each(|index| machines.start(index));
    machines.talk();
    assert_eq!(machines.confirmed(), [true; 3]);
}

/// Bug disks-13. Nodes 0 and 1 have rebooted, and the map learns of that from one at a time.
#[test]
fn the_containers_of_a_node_s_own_machine_share_its_seat() {
    for (me, first) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let (mut map, mut home) =
            (map_of(4, 3, 8), Home::new(NodeId(me), format!("box{me}"), Some("new".into())));
        for rebooted in [&[][..], &[first], &[0, 1]] {
            for node in [0, 1] {
                let kernel = if rebooted.contains(&node) { "new" } else { "old" };
                let host = Host { name: format!("box{node}"), kernel: kernel.into() };
                map.nodes.get_mut(&NodeId(node)).unwrap().host = Some(host.into());
            }
            zonedb_format::map::name_machines(&mut map.nodes);
            let jurors = home.seat_jury(&map, &BTreeSet::new());
            assert_eq!(
                Vec::from_iter(jurors.iter().map(|it| it.nodes.len())),
                [2, 1, 1],
                "{me} {rebooted:?}"
            );
        }
    }
}

/// Bug disks-14.
#[test]
fn a_rack_votes_as_most_of_its_nodes_do() {
    for (racks, count, wrong) in [(3, 9, &[7, 8][..]), (3, 9, &[0, 1, 2]), (1, 3, &[1]), (2, 4, &[3])] {
        let mut machines = Machines::new(count);
        machines.map.nodes.iter_mut().for_each(|(node, it)| it.machine = format!("rack{}", node.0 % racks));
        (0..count).for_each(|index| machines.start(index));
        machines.talk();
        for &index in wrong {
            machines.all[index].wall_error = 72_000 * SECOND;
            machines.start(index);
        }
        machines.talk();
        for (asker, other) in machines.pairs() {
            machines.now += 1000;
            machines.ask(asker, other);
            assert_eq!(machines.is_confirmed(asker), !wrong.contains(&asker), "{asker} beside {wrong:?}");
        }
    }
}

/// Bug disks-15.
#[test]
fn small_corrections_add_up_to_a_step_only_if_no_drift_explains_them() {
    for (every, sign, is_step) in [(2000, 1, false), (2000, -1, false), (1000, 1, true), (3, 1, true)] {
        let mut machines = Machines::new(1);
        for _ in 0..100 {
            machines.all[0].wall_error += sign * 990_000;
            machines.poll(0);
            machines.now += every * SECOND;
            machines.poll(0);
        }
        assert_eq!(machines.confirmed(), [!is_step], "every {every} s");
        machines.all[0].wall_error += sign * 6 * SECOND;
        assert_eq!(machines.confirmed(), [false], "a step goes unnoticed");
    }
}

/// Bug disks-15.
#[test]
fn a_burst_of_small_corrections_is_a_step_only_once_it_exceeds_half_a_minute() {
    for sign in [1, -1] {
        let mut machines = Machines::new(1);
        for count in 1..=31 {
            machines.all[0].wall_error += sign * 990_000;
            machines.now += 3 * SECOND;
            assert_eq!(machines.confirmed(), [count <= 30], "{count}");
        }
        machines.all[0].wall_error = 0;
        assert_eq!(machines.confirmed(), [true], "undoing them all does not end the wait");
    }
}
