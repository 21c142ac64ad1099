//! A node writes only by its own clock, and runs what needs the time only while other machines' clocks confirm it.

use crate::rig::{GATEWAY, Rig, Shape, ZONE, ms};
use std::time::Duration;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Start};
use zonedb_format::map::Group;
use zonedb_format::operator::{Order, Response, Role, StallCause};
use zonedb_format::request::{Answer, Ask, Call, Decline, Outcome, Request};
use zonedb_format::{FeedFilter, Message};
use zonedb_model::clocks::ClockDoubt;
use zonedb_model::{CallId, Cells, Key, NodeId, RowId, SessionId, TableId, Timestamp};
use zonedb_node::load::LoadControl;

const NOBODY: [usize; 0] = [];
pub const HOUR: Duration = Duration::from_secs(3600);
const YEAR: Duration = Duration::from_secs(365 * 86_400);

fn true_time(rig: &Rig) -> Timestamp {
    Timestamp(1_800_000_000_000_000 + rig.now.0)
}

/// A new player's first call. Its ticket is the player's key.
pub fn call_of(player: u64, born: Timestamp) -> Request {
    let id = CallId { caller: Key(player), session: SessionId(1), number: 1 };
    let call = Call {
        id,
        row: RowId::new(TableId(0), id.caller),
        name: "move".into(),
        args: Cells::default(),
        after: None,
        arrival: None,
        settled_below: 1,
        born,
        searched: None,
        game_version: 1,
        claims: None,
    };
    Request { ticket: player, shard: ZONE, awaiting: None, ask: Ask::Call(call) }
}

/// A cluster of one zone, which forgets the calls to a key with no row after two seconds.
struct Forgetful {
    rig: Rig,
    players: u64,
}

impl Forgetful {
    fn new() -> Self {
        let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
        rig.players.active = false;
        let mut world = Self { rig, players: 1000 };
        world.restart_with(Duration::ZERO);
        world.live_with(Duration::ZERO);
        world
    }

    fn restart_with(&mut self, clock_error: Duration) {
        let rig = &mut self.rig;
        for host in &mut rig.hosts {
            let limits = &mut host.config.limits.shard;
            (limits.session_life, limits.pointer_life, host.clock_error) = (ms(2000), ms(2000), clock_error);
            host.crash();
        }
        // Packets that are on their way would carry the old logical time over.
        rig.run(ms(100));
        (0..rig.hosts.len()).for_each(|host| rig.restart(host));
        rig.run(ms(3000));
    }

    /// Sets every clock, and has a new player make a call every 200 ms for ten seconds. Returns the answers
    /// of those that are run.
    fn live_with(&mut self, clock_error: Duration) -> Vec<Answer> {
        self.rig.hosts.iter_mut().for_each(|host| host.clock_error = clock_error);
        (0..50).filter_map(|_| self.call(true_time(&self.rig) + clock_error)).collect()
    }

    fn call(&mut self, born: Timestamp) -> Option<Answer> {
        self.players += 1;
        let request = call_of(self.players, born);
        let Some(&writer) = self.rig.nodes_that_are(Role::Writer).first() else {
            self.rig.run(ms(200));
            return None;
        };
        let is_reply = |it: &mut Message| matches!(it, Message::Reply(reply) if reply.ticket == self.players);
        let mut result = Some(Err(Decline::Early));
        for _ in 0..20 {
            // As a gateway does, it sends a call again that came too early. One does just as the clock jumps.
            if result.take_if(|result| matches!(result, Err(Decline::Early))).is_some() {
                self.rig.hosts[writer].inbox.push((GATEWAY, Message::Request(request.clone())));
            }
            self.rig.run(ms(10));
            if let Some(Message::Reply(reply)) = self.rig.received.extract_if(.., is_reply).last() {
                result = Some(reply.result);
            }
        }
        result?.ok()
    }

    fn check_that_new_players_are_served(mut self) {
        let answers = self.live_with(Duration::ZERO);
        assert!(
            answers.len() >= 45 && !answers.contains(&Answer::Unknown),
            "new players are locked out: {answers:?}"
        );
        assert_eq!(self.call(Timestamp(1)), Some(Answer::Unknown), "nothing is forgotten any more");
    }
}

#[test]
fn a_zone_serves_new_players_after_all_clocks_have_stepped_a_year_ahead_and_later_back() {
    let mut world = Forgetful::new();
    assert_eq!(world.live_with(YEAR), []);
    world.check_that_new_players_are_served();
}

#[test]
fn so_does_one_whose_writer_alone_has_started_with_such_a_clock() {
    let mut world = Forgetful::new();
    let [writer, ..] = world.rig.cast();
    restart_with(&mut world.rig, writer, YEAR);
    (0..50).for_each(|_| _ = world.call(true_time(&world.rig) + YEAR));
    world.check_that_new_players_are_served();
}

/// Bug hooks-9.
#[test]
fn so_does_one_whose_nodes_have_all_started_with_such_a_clock_however_often() {
    let mut world = Forgetful::new();
    for _ in 0..2 {
        world.restart_with(YEAR);
        assert_eq!(world.live_with(YEAR), []);
    }
    world.restart_with(Duration::ZERO);
    world.check_that_new_players_are_served();
}

#[test]
fn a_world_that_was_off_for_a_year_serves_and_forgets_as_usual_once_its_time_is_accepted() {
    let mut world = Forgetful::new();
    world.restart_with(YEAR);
    assert!(matches!(doubt(&mut world.rig, 0), Some(ClockDoubt::Stepped { .. })));
    world.rig.accept_time();
    let began = true_time(&world.rig) + YEAR;
    assert!(world.live_with(YEAR).len() >= 45);
    assert_eq!(world.call(began), Some(Answer::Unknown), "nothing is forgotten");

    world.restart_with(YEAR);
    assert_eq!(doubt(&mut world.rig, 0), None, "the accepted time was not stored");
}

/// A cluster of one zone, whose tick takes effect every 100 ms.
pub fn ticking() -> Rig {
    let mut rig = ticking_in(Shape { columns: 1, ..Shape::default() });
    assert_eq!(beats(&mut rig), 20);
    rig
}

/// A cluster with that tick in each zone.
fn ticking_in(shape: Shape) -> Rig {
    let source = format!(
        r#"{}
        import {{ everyRow, onZoneStart }} from "zonedb";
        export const drum = table({{ id: t.key(), at: t.position(), beats: t.int(0) }});
        export const begin = onZoneStart((ctx) => void ctx.insert(drum, {{ at: ctx.zone.centre, beats: 0 }}));
        export const beat = everyRow(drum, 100, (ctx, {{ id, beats }}) => void ctx.update(drum, id, {{ beats: beats + 1 }}));"#,
        zonedb_script::DRIFTMERE
    );
    let game = zonedb_script::compile(&zonedb_script::Sources::single(&source), None).unwrap();
    let mut rig = Rig::with_game(shape, game.into());
    rig.players.active = false;
    rig
}

/// How often the tick runs in the next two seconds.
pub fn beats(rig: &mut Rig) -> u64 {
    // A period in which it waits counts as a failed run.
    let so_far = |rig: &Rig| rig.total(|metrics| metrics.ticks.runs - metrics.ticks.failed);
    let before = so_far(rig);
    rig.run(ms(2000));
    so_far(rig) - before
}

/// Eight zones that tick, on so many machines. The first machine writes the directory.
fn ticking_on(nodes: u32, replicas: u8) -> Rig {
    let mut rig = ticking_in(Shape { nodes, replicas, columns: 8, ..Shape::default() });
    rig.run(ms(1000));
    rig
}

pub fn restart_with(rig: &mut Rig, host: usize, clock_error: Duration) {
    rig.hosts[host].clock_error = clock_error;
    rig.restart(host);
}

/// These machines stand still for so many seconds with all their clocks, as when a hypervisor pauses them.
fn pause(rig: &mut Rig, hosts: &[usize], seconds: u64) {
    hosts.iter().for_each(|host| rig.hosts[*host].paused = true);
    rig.run(ms(1000 * seconds));
    for host in hosts {
        rig.hosts[*host].paused = false;
        rig.hosts[*host].stood_still += ms(1000 * seconds);
    }
}

/// The same, but their wall clocks make up for it.
fn suspend(rig: &mut Rig, hosts: &[usize], seconds: u64) {
    pause(rig, hosts, seconds);
    hosts.iter().for_each(|host| rig.hosts[*host].clock_error += ms(1000 * seconds));
}

fn doubt(rig: &mut Rig, host: usize) -> Option<ClockDoubt> {
    let Response::Report(report) = rig.order(host, Order::Status) else { panic!("no report") };
    report.clock_doubt.map(|doubt| *doubt)
}

/// How far ahead a node takes the time to be. It is negative if the node is behind.
fn seconds_ahead(rig: &mut Rig, host: usize) -> i64 {
    let answers = rig.ask_as(GATEWAY, host, Message::PresenceReport(Default::default()));
    let Some(Message::PresenceAck(ack)) = answers.last() else { panic!("no answer") };
    (ack.node_time.0 as i64 - true_time(rig).0 as i64) / 1_000_000
}

/// Runs the cluster, and checks that no tick runs by a wrong time. Returns the nodes on which any has run.
#[track_caller]
pub fn write_on_time(rig: &mut Rig, millis: u64) -> Vec<usize> {
    let (hosts, mut writers) = (rig.running(), std::collections::BTreeSet::new());
    for _ in 0..millis {
        let before: Vec<_> = hosts.iter().map(|host| rig.metrics(*host).ticks.runs).collect();
        rig.run(ms(1));
        for (&host, before) in hosts.iter().zip(before) {
            if rig.metrics(host).ticks.runs > before {
                let ahead = seconds_ahead(rig, host);
                assert_eq!(ahead, 0, "node {host} writes by a time {ahead} s ahead");
                writers.insert(host);
            }
        }
    }
    writers.into_iter().collect()
}

/// The only clocks that agree with a stepped one have just started, so they may have made its step unseen (disks-3). Nothing
/// may be written until an operator accepts it, which happens after two seconds.
#[track_caller]
fn accept_shared_step(rig: &mut Rig) {
    assert_eq!(write_on_time(rig, 2000), NOBODY);
    rig.running().into_iter().for_each(|host| _ = rig.order(host, Order::AcceptTime));
}

#[track_caller]
fn assert_that_all_zones_tick(rig: &mut Rig) {
    let beats = beats(rig);
    assert!((159..=161).contains(&beats), "a tick waits: {beats} of 160 have run");
}

#[test]
fn a_writer_whose_clock_steps_hands_over_within_a_second_and_gets_its_zone_back_once_corrected() {
    for (error, lag) in [(ms(15_000), Duration::ZERO), (Duration::ZERO, ms(15_000)), (YEAR, Duration::ZERO)] {
        let mut rig = ticking();
        let [writer, ..] = rig.cast();
        (rig.hosts[writer].clock_error, rig.hosts[writer].clock_lag) = (error, lag);
        write_on_time(&mut rig, 1000);
        assert_eq!(beats(&mut rig), 20, "the tick waits");
        assert!(!write_on_time(&mut rig, 10_000).contains(&writer));
        let Some(ClockDoubt::Disputed { disagreeing, .. }) = doubt(&mut rig, writer) else {
            panic!("no report")
        };
        assert_eq!(
            Vec::from_iter(disagreeing.iter().map(|it| it.1.unsigned_abs())),
            [(error + lag).as_secs(); 2]
        );

        (rig.hosts[writer].clock_error, rig.hosts[writer].clock_lag) = Default::default();
        write_on_time(&mut rig, 1000);
        assert_eq!((beats(&mut rig), doubt(&mut rig, writer)), (20, None));
    }
}

/// Bug hooks-203.
#[test]
fn a_tick_carries_on_after_most_clocks_or_the_only_one_have_been_fast() {
    for (nodes, fast) in [(1, 1), (3, 2), (3, 3)] {
        let mut rig = ticking_on(nodes, nodes as u8);
        rig.hosts[..fast].iter_mut().for_each(|host| host.clock_error = ms(15_000));
        write_on_time(&mut rig, 20_000);
        let mut stalls =
            rig.running().into_iter().flat_map(|host| rig.replicas(host)).filter_map(|it| it.stall);
        assert!(stalls.any(|stall| stall.cause == StallCause::UnknownTime), "the wait is not reported");
        rig.hosts.iter_mut().for_each(|host| host.clock_error = Duration::ZERO);
        write_on_time(&mut rig, 4000);
        assert_that_all_zones_tick(&mut rig);
    }
}

#[test]
fn a_step_of_all_clocks_is_followed_once_it_is_accepted() {
    for (nodes, replicas) in [(1, 1), (3, 3), (6, 1)] {
        let mut rig = ticking_on(nodes, replicas);
        let all = rig.running();
        suspend(&mut rig, &all, 12);
        assert_eq!(write_on_time(&mut rig, 6000), NOBODY);
        assert!(matches!(doubt(&mut rig, 0), Some(ClockDoubt::Stepped { .. })));
        rig.accept_time();
        write_on_time(&mut rig, 4000);
        assert_that_all_zones_tick(&mut rig);
    }
}

#[test]
fn a_small_step_stops_nothing() {
    for nodes in [1, 3] {
        let mut rig = ticking_on(nodes, nodes as u8);
        rig.hosts[0].clock_error = ms(4000);
        rig.run(ms(500));
        assert_that_all_zones_tick(&mut rig);
        assert_eq!(doubt(&mut rig, 0), None);
    }
}

/// Bug hooks-930. The map goes on naming a node that is away only for a moment.
#[test]
fn a_node_that_restarts_at_once_with_a_wrong_clock_is_not_handed_its_writers_back() {
    let mut rig = ticking();
    let ([wrong, ..], now) = (rig.cast(), rig.now);
    rig.hosts[wrong].node.as_mut().unwrap().begin_shutdown(now);
    rig.run(ms(100));
    assert_ne!(rig.role(wrong), Some(Role::Writer));
    restart_with(&mut rig, wrong, HOUR);
    for _ in 0..1000 {
        rig.run(ms(10));
        assert_ne!(rig.role(wrong), Some(Role::Writer), "it was handed the zone");
    }
    rig.until("it is ready", ms(10_000), Rig::is_ready);
    assert_eq!(beats(&mut rig), 20, "the tick waits");
}

/// A follower has started with a clock that is an hour fast. Returns the writer, that follower and the other.
fn ticking_beside_a_fast_clock(follower: usize) -> (Rig, [usize; 3]) {
    let mut rig = ticking();
    let wrong = rig.cast()[follower];
    restart_with(&mut rig, wrong, HOUR);
    write_on_time(&mut rig, 5000);
    let [writer, ..] = rig.cast();
    assert_ne!(writer, wrong);
    (rig, [writer, wrong, 3 - writer - wrong])
}

/// Bug hooks-853. Had the node with the fast clock written the zone, the tick would wait for an hour.
#[test]
fn a_node_with_a_wrong_clock_does_not_write_while_another_is_away() {
    for (follower, is_orderly) in [(1, false), (2, false), (1, true), (2, true)] {
        let (mut rig, [writer, wrong, right]) = ticking_beside_a_fast_clock(follower);
        if is_orderly {
            let now = rig.now;
            rig.hosts[writer].node.as_mut().unwrap().begin_shutdown(now);
            rig.run(ms(2000));
        }
        rig.hosts[writer].crash();
        for _ in 0..100 {
            write_on_time(&mut rig, 100);
            assert_ne!(rig.role(wrong), Some(Role::Writer), "{follower} {is_orderly}");
        }
        assert_eq!((write_on_time(&mut rig, 1000), beats(&mut rig)), (vec![right], 20));
    }
}

/// Bug hooks-853. Only the survivor with the longer log can be elected.
#[test]
fn a_node_with_a_wrong_clock_that_is_elected_for_its_log_hands_over() {
    let (mut rig, [writer, _, right]) = ticking_beside_a_fast_clock(1);
    rig.lose(move |from, to, _| (from, to) == (writer, right));
    rig.run(ms(150));
    rig.hosts[writer].crash();
    assert_eq!((write_on_time(&mut rig, 3000), beats(&mut rig)), (vec![right], 20));
}

/// Bugs hooks-853 and hooks-2450.
#[test]
fn one_that_has_a_zone_s_only_replica_waits_until_it_is_corrected() {
    for (nodes, wrong) in [(2, 1), (3, 0), (3, 1), (4, 1)] {
        let mut rig = ticking_on(nodes, 1);
        restart_with(&mut rig, wrong, HOUR);
        write_on_time(&mut rig, 4000);
        assert!(matches!(doubt(&mut rig, wrong), Some(ClockDoubt::Disputed { .. })));
        rig.hosts[wrong].clock_error = Duration::ZERO;
        write_on_time(&mut rig, 2000);
        assert_that_all_zones_tick(&mut rig);
    }
}

/// Bug hooks-853. All nodes stop, and the zone's writer starts again with a fast clock. One other starts with it.
#[test]
fn no_zone_is_written_by_a_wrong_clock_when_all_nodes_start() {
    for third_is_late_by in [0, 300, 20_000] {
        let mut rig = ticking();
        let [wrong, right, late] = rig.cast();
        rig.hosts.iter_mut().for_each(|host| host.crash());
        restart_with(&mut rig, wrong, HOUR);
        rig.restart(right);
        write_on_time(&mut rig, third_is_late_by);
        rig.restart(late);
        write_on_time(&mut rig, 5000);
        assert_eq!(beats(&mut rig), 20, "the tick waits");
    }
}

/// Bugs hooks-932 and hooks-990.
#[test]
fn a_clock_that_has_been_corrected_helps_to_judge_the_next_wrong_one() {
    let (mut rig, [writer, wrong, other]) = ticking_beside_a_fast_clock(1);
    rig.hosts[wrong].clock_error = Duration::ZERO;
    write_on_time(&mut rig, 500);
    restart_with(&mut rig, writer, ms(60_000));
    write_on_time(&mut rig, 4000);
    assert_eq!([wrong, other].map(|host| doubt(&mut rig, host)), [None, None]);
    assert_eq!(beats(&mut rig), 20, "the tick waits");
}

/// Bug hooks-1362. The world had begun to run by three clocks that were wrong alike.
#[test]
fn a_node_stops_writing_once_most_other_clocks_have_been_corrected() {
    for restarts in [false, true] {
        let mut rig = ticking();
        (0..3).for_each(|host| restart_with(&mut rig, host, ms(60_000)));
        rig.until("it is ready", ms(10_000), Rig::is_ready);
        rig.run(ms(2000));
        for host in [1, 2] {
            rig.hosts[host].clock_error = Duration::ZERO;
            if restarts {
                rig.restart(host);
            }
        }
        rig.run(ms(300));
        write_on_time(&mut rig, 3000);
        rig.accept_time();
        assert!(!write_on_time(&mut rig, 3000).is_empty());
        assert_eq!([0, 1, 2].map(|host| doubt(&mut rig, host).is_some()), [true, false, false]);
    }
}

/// Bug hooks-1361. The last packets that a node has from the others have waited for it while its process was stopped.
#[test]
fn packets_that_have_been_held_up_do_not_make_a_clock_wrong() {
    let mut rig = ticking();
    rig.hosts[0].paused = true;
    rig.run(ms(100));
    rig.hosts.iter_mut().for_each(|host| host.paused = true);
    rig.run(ms(15_000));
    rig.hosts[0].paused = false;
    rig.run(ms(6000));
    assert_eq!(doubt(&mut rig, 0), None);

    rig.hosts.iter_mut().for_each(|host| host.paused = false);
    rig.delay = ms(12_000);
    rig.run(ms(30_000));
    assert_eq!([0, 1, 2].map(|host| doubt(&mut rig, host)), [None, None, None]);
}

/// Bug hooks-1581. The delay makes the other clocks seem over 5 s behind in both cases, but only in one are they.
#[test]
fn a_slow_network_does_not_make_a_clock_within_the_tolerance_wrong() {
    for (error, is_wrong) in [(4500, false), (5900, true)] {
        for starts_meanwhile in [false, true] {
            let mut rig = ticking();
            let usual = rig.delay;
            if starts_meanwhile {
                rig.delay = ms(800);
            }
            restart_with(&mut rig, 0, ms(error));
            rig.run(ms(3000));
            rig.delay = ms(800);
            rig.run(ms(8000));
            assert!(is_wrong || doubt(&mut rig, 0).is_none());
            rig.delay = usual;
            rig.run(ms(8000));
            assert_eq!(doubt(&mut rig, 0).is_some(), is_wrong, "{error} {starts_meanwhile}");
        }
    }
}

/// Bugs hooks-1580 and hooks-1680. Two machines of five have the same input in both cases, until the others are back.
#[test]
fn nodes_whose_clocks_step_while_most_others_go_down_wait_for_them() {
    for was_suspended in [true, false] {
        let mut rig = ticking_on(5, 3);
        rig.hosts[..2].iter_mut().for_each(|host| host.paused = true);
        rig.run(ms(100));
        rig.hosts[2..].iter_mut().for_each(|host| host.crash());
        match was_suspended {
            true => suspend(&mut rig, &[0, 1], 40),
            false => rig.hosts[..2]
                .iter_mut()
                .for_each(|host| (host.paused, host.clock_error) = (false, ms(40_000))),
        }
        assert_eq!(write_on_time(&mut rig, 6000), NOBODY);
        rig.accept_time();
        assert!(matches!(doubt(&mut rig, 0), Some(ClockDoubt::Unheard { machines }) if machines.len() == 3));
        (2..5).for_each(|host| rig.restart(host));
        match was_suspended {
            true => accept_shared_step(&mut rig),
            false => _ = write_on_time(&mut rig, 2000),
        }
        write_on_time(&mut rig, 6000);
        assert_that_all_zones_tick(&mut rig);
    }
}

/// Bug x-accepted-time-is-forgotten.
#[test]
fn a_time_that_was_accepted_after_days_off_outlasts_a_crash() {
    let mut rig = ticking_on(3, 3);
    write_on_time(&mut rig, 12_000);
    rig.hosts.iter_mut().for_each(|host| host.crash());
    rig.hosts.iter_mut().for_each(|host| host.clock_error += 48 * HOUR);
    (0..3).for_each(|host| rig.restart(host));
    rig.run(ms(2000));
    assert!((0..3).all(|host| doubt(&mut rig, host).is_some()));
    rig.accept_time();
    rig.run(ms(20));
    rig.hosts.iter_mut().for_each(|host| host.crash());
    (0..3).for_each(|host| rig.restart(host));
    rig.run(ms(2000));
    assert!((0..3).all(|host| doubt(&mut rig, host).is_none()));
}

/// Bugs hooks-1680, hooks-2021 and hooks-2022. The node cannot tell its miscount from a stale clock on the other machine.
#[test]
fn a_node_that_wakes_with_a_wrong_clock_and_hears_one_machine_writes_only_once_it_is_corrected() {
    let shapes = [(2, 1, 0, true), (2, 1, 1, true), (3, 1, 0, false), (3, 1, 1, true), (3, 3, 1, true)];
    for (nodes, replicas, wrong, waits) in shapes {
        let mut rig = ticking_on(nodes, replicas);
        rig.hosts[2..].iter_mut().for_each(|host| host.crash());
        suspend(&mut rig, &[wrong], 6);
        rig.hosts[wrong].clock_error += HOUR;
        write_on_time(&mut rig, 4000);
        rig.restart(1 - wrong);
        write_on_time(&mut rig, 4000);
        rig.hosts[wrong].clock_error -= HOUR;
        (2..nodes).for_each(|host| rig.restart(host as usize));
        // Every other clock has restarted, and shares the step if it hears the corrected one first (disks-3).
        if waits {
            accept_shared_step(&mut rig);
        } else {
            assert_eq!(write_on_time(&mut rig, 2000), rig.running(), "the correction has not healed it");
        }
        write_on_time(&mut rig, 4000);
        assert_that_all_zones_tick(&mut rig);
    }
}

/// Bugs hooks-2020, hooks-2170 and hooks-2360. A paused machine has no sign of its pause but the clocks of others.
#[test]
fn a_paused_machine_learns_of_its_pause_from_a_single_peer() {
    for (nodes, replicas, paused) in [(2, 1, 0), (3, 1, 0), (3, 1, 1), (3, 3, 0), (4, 1, 0)] {
        let mut rig = ticking_on(nodes, replicas);
        rig.hosts[2..].iter_mut().for_each(|host| host.crash());
        pause(&mut rig, &[paused], 25);
        write_on_time(&mut rig, 6000);
        assert!(matches!(doubt(&mut rig, paused), Some(ClockDoubt::Disputed { .. })));
        rig.hosts[paused].clock_error = ms(25_000);
        assert!(write_on_time(&mut rig, 3000).contains(&(1 - paused)), "nothing is written");
        assert_eq!(doubt(&mut rig, paused), None);
    }
}

/// Bug hooks-2020. All three have stood still, which the directory's machine does not know.
#[test]
fn a_node_that_wakes_with_a_right_clock_does_not_take_the_time_of_one_stale_clock() {
    let mut rig = ticking_on(3, 1);
    pause(&mut rig, &[0, 1, 2], 40);
    rig.hosts[1..].iter_mut().for_each(|host| host.clock_error = ms(40_000));
    rig.run(ms(300));
    assert_eq!(write_on_time(&mut rig, 6000), NOBODY);
    rig.accept_time();
    assert_eq!(write_on_time(&mut rig, 3000), [1, 2]);
}

/// Bug hooks-2020. One machine of three is down, and the paused one's only peer was suspended, so it has stepped.
#[test]
fn a_paused_machine_whose_only_peer_has_stepped_does_not_write_by_its_stale_clock() {
    for (replicas, seconds, third_returns) in [(1, 40, true), (1, 25, false), (3, 25, true), (3, 40, false)] {
        let mut rig = ticking_on(3, replicas);
        rig.hosts[2].crash();
        pause(&mut rig, &[0, 1], seconds);
        rig.hosts[1].clock_error = ms(1000 * seconds);
        // It has no sign of its pause until it hears the other.
        rig.run(ms(300));
        assert_eq!(write_on_time(&mut rig, 14_000), NOBODY);
        assert_that_both_wait_for_the_third(&mut rig);
        if third_returns {
            rig.restart(2);
            accept_shared_step(&mut rig);
            let writers = write_on_time(&mut rig, 4000);
            assert!(writers.contains(&1) && !writers.contains(&0), "{writers:?}");
            assert!(matches!(doubt(&mut rig, 0), Some(ClockDoubt::Disputed { .. })));
        } else {
            // The correction is a step too, so no clock is left that has not stepped.
            rig.hosts[0].clock_error = ms(1000 * seconds);
            assert_eq!(write_on_time(&mut rig, 1000), NOBODY);
            assert!(matches!(doubt(&mut rig, 0), Some(ClockDoubt::Stepped { .. })));
            rig.accept_time();
            assert!(!write_on_time(&mut rig, 3000).is_empty(), "nothing is written");
            assert_eq!([0, 1].map(|host| doubt(&mut rig, host)), [None, None]);
        }
    }
}

#[track_caller]
fn assert_that_both_wait_for_the_third(rig: &mut Rig) {
    for host in [0, 1] {
        let doubt = doubt(rig, host);
        let names_it = matches!(&doubt, Some(ClockDoubt::Disputed { unheard, .. }) if unheard.len() == 1);
        assert!(names_it, "the status of node {host} hides the wait: {doubt:?}");
    }
}

/// A gateway's ping comes before each of its requests.
#[test]
fn a_paused_machine_that_hears_no_node_learns_of_its_pause_from_a_gateway() {
    for nodes in [1, 3] {
        let mut rig = ticking_on(nodes, 1);
        let writer = rig.nodes_that_are(Role::Writer)[0];
        (0..rig.hosts.len()).filter(|host| *host != writer).for_each(|host| rig.hosts[host].crash());
        let is_declined = |rig: &mut Rig| {
            let told = Some(true_time(rig));
            rig.ask_as(GATEWAY, writer, Message::Ping(told));
            let request = Request { ticket: 1, shard: ZONE, awaiting: None, ask: Ask::Head(ZONE) };
            let answers = rig.ask_as(GATEWAY, writer, Message::Request(request));
            answers.iter().any(|it| matches!(it, Message::Reply(it) if it.result == Err(Decline::Early)))
        };
        assert!(!is_declined(&mut rig));
        pause(&mut rig, &[writer], 12);
        assert!(is_declined(&mut rig));
        if nodes > 1 {
            assert_eq!(write_on_time(&mut rig, 6000), NOBODY);
        }
    }
}

#[test]
fn only_a_confirmed_node_tells_gateways_the_time() {
    let mut rig = ticking();
    rig.hosts[0].clock_error = HOUR;
    let told = [0, 1].map(|host| match rig.ask_as(GATEWAY, host, Message::Ping(None)).pop() {
        Some(Message::Pong { time, .. }) => time,
        other => panic!("{other:?}"),
    });
    assert_eq!(told, [None, Some(true_time(&rig))]);
}

/// Bugs hooks-2023 and hooks-2452.
#[test]
fn a_suspended_node_needs_only_half_of_its_jury_and_not_the_directory() {
    for (nodes, down) in [(3, &[0][..]), (4, &[0, 3])] {
        let mut rig = ticking_on(nodes, 1);
        down.iter().for_each(|host| rig.hosts[*host].crash());
        suspend(&mut rig, &[2], 15);
        assert_eq!(write_on_time(&mut rig, 1000), [1, 2]);
    }
}

/// The fault model: no choice of a time is safe for a node that has stepped and has no witness (hooks-1580).
#[test]
fn one_with_no_witness_waits_until_an_operator_gives_the_others_up_and_accepts_its_time() {
    for nodes in [2, 3] {
        let mut rig = ticking_on(nodes, 1);
        let lost = Vec::from_iter((0..nodes).filter(|node| *node != 1).map(NodeId));
        lost.iter().for_each(|node| rig.hosts[node.0 as usize].crash());
        suspend(&mut rig, &[1], 15);
        assert_eq!(write_on_time(&mut rig, 4000), NOBODY);
        rig.order(1, Order::Override { without: lost });
        assert_eq!(write_on_time(&mut rig, 1000), NOBODY);
        rig.accept_time();
        assert_eq!(write_on_time(&mut rig, 1000), [1]);

        // A node that returns sits on the jury again.
        restart_with(&mut rig, 0, HOUR);
        write_on_time(&mut rig, 2000);
        assert!(matches!(doubt(&mut rig, 1), Some(ClockDoubt::Disputed { .. })));
    }
}

/// Bug hooks-2571. One machine of three is down. Another, whose clock is right or behind, is suspended.
#[test]
fn zones_go_on_after_the_suspension_of_a_node_while_another_is_down() {
    for lag in [60, 0] {
        let mut rig = ticking_on(3, 3);
        rig.hosts[2].crash();
        rig.run(ms(3000));
        rig.hosts[1].clock_lag = ms(1000 * lag);
        write_on_time(&mut rig, 6000);
        suspend(&mut rig, &[1], 12);
        write_on_time(&mut rig, 5000);
        assert_that_no_zone_waits(&mut rig);
    }
}

/// Bug hooks-2571, with a clock that is ahead. The right node has the same input as the paused one of hooks-2020.
#[test]
fn they_wait_if_its_clock_is_ahead_until_that_is_corrected_or_the_third_machine_returns() {
    for third_returns in [false, true] {
        let mut rig = ticking_on(3, 3);
        rig.hosts[2].crash();
        rig.run(ms(3000));
        rig.hosts[1].clock_error = ms(60_000);
        write_on_time(&mut rig, 6000);
        suspend(&mut rig, &[1], 12);
        assert_eq!(write_on_time(&mut rig, 5000), NOBODY);
        assert_that_both_wait_for_the_third(&mut rig);
        match third_returns {
            true => rig.restart(2),
            false => rig.hosts[1].clock_error -= ms(60_000),
        }
        write_on_time(&mut rig, 5000);
        assert_that_no_zone_waits(&mut rig);
    }
}

#[track_caller]
fn assert_that_no_zone_waits(rig: &mut Rig) {
    let replicas = Vec::from_iter(rig.running().into_iter().flat_map(|host| rig.replicas(host)));
    let writers = replicas.iter().filter(|it| it.role == Role::Writer && it.group != Group::Directory);
    let stalls: Vec<_> = writers.map(|it| it.stall.clone()).collect();
    assert!(stalls.len() >= 8 && stalls.iter().all(Option::is_none), "zones still wait: {stalls:?}");
    assert_that_all_zones_tick(rig);
}

/// Bug hooks-2120. With one replica, the clocks of these machines step an hour ahead, one every `gap` milliseconds.
#[test]
fn a_few_clocks_that_step_alike_do_not_confirm_each_other_or_stop_the_rest() {
    for (nodes, wrong, gap) in [(6, &[1, 2][..], 4000), (6, &[0, 5], 0), (8, &[5, 6, 7], 0)] {
        let mut rig = ticking_on(nodes, 1);
        for &host in wrong {
            rig.hosts[host].clock_error = HOUR;
            write_on_time(&mut rig, gap);
        }
        write_on_time(&mut rig, 4000);
        assert!((0..nodes as usize).all(|host| doubt(&mut rig, host).is_some() == wrong.contains(&host)));
    }
}

/// Bug hooks-2171.
#[test]
fn a_node_that_restarts_while_the_directory_is_down_does_not_go_by_two_wrong_clocks() {
    for host in 1..4 {
        let mut rig = ticking_on(6, 1);
        rig.hosts[4..].iter_mut().for_each(|host| host.clock_error = HOUR);
        write_on_time(&mut rig, 2000);
        rig.hosts[0].crash();
        rig.restart(host);
        assert!(write_on_time(&mut rig, 6000).contains(&host), "it writes nothing");
    }
}

/// Bug hooks-2361.
#[test]
fn a_node_that_starts_with_the_same_wrong_clock_as_the_directory_s_does_not_write() {
    for directory_restarts in [false, true] {
        let mut rig = ticking_on(6, 1);
        rig.hosts[0].clock_error = HOUR;
        if directory_restarts {
            rig.restart(0);
        }
        write_on_time(&mut rig, 4000);
        restart_with(&mut rig, 5, HOUR);
        assert_eq!(write_on_time(&mut rig, 6000), [1, 2, 3, 4]);
    }
}

/// Bug hooks-1360.
#[test]
fn a_machine_with_most_of_the_nodes_has_one_vote() {
    for restarts in [false, true] {
        let mut rig = ticking_in(Shape { nodes: 6, together: 4, columns: 8, ..Shape::default() });
        for host in 0..4 {
            rig.hosts[host].clock_error = HOUR;
            if restarts {
                rig.restart(host);
            }
        }
        write_on_time(&mut rig, 6000);
        assert!((0..6).all(|host| doubt(&mut rig, host).is_some() == (host < 4)));
        assert_that_all_zones_tick(&mut rig);
    }
}

/// Bug disks-3.
#[test]
fn a_node_that_starts_afresh_does_not_make_the_world_accept_a_step() {
    for event in ["a crash", "an empty disk", "a new node", "a power cut", "failed writes"] {
        let mut rig = ticking();
        rig.hosts.iter_mut().for_each(|host| host.disk_full = event == "failed writes");
        rig.run(ms(1100));
        rig.hosts.iter_mut().for_each(|host| host.clock_error = 20 * HOUR);
        rig.run(ms(100));
        match event {
            "a crash" => rig.restart(2),
            "an empty disk" => {
                rig.hosts[2].disk = Default::default();
                rig.restart(2);
            }
            "a new node" => {
                let new = rig.add_node();
                restart_with(&mut rig, new, 20 * HOUR);
            }
            "a power cut" => (0..3).for_each(|host| rig.restart(host)),
            _ => rig.hosts.iter_mut().for_each(|host| host.disk_full = false),
        }
        assert_eq!(write_on_time(&mut rig, 4000), NOBODY, "{event}");
        for host in rig.running() {
            let doubt = doubt(&mut rig, host);
            assert!(matches!(doubt, Some(ClockDoubt::Stepped { .. })), "{event}: node {host} has {doubt:?}");
        }
        rig.accept_time();
        rig.run(ms(4000));
        assert_eq!(beats(&mut rig), 20, "{event}");
    }
}

/// A cluster whose requests take the path of a real process, and the writer of its first zone.
fn queueing_on(nodes: u32, replicas: u8) -> (Rig, usize) {
    queueing(Rig::new(Shape { nodes, replicas, columns: 8, ..Shape::default() }))
}

fn queueing(mut rig: Rig) -> (Rig, usize) {
    rig.players.active = false;
    rig.hosts.iter_mut().for_each(|host| host.load = Some(LoadControl::new(ms(1))));
    rig.run(ms(1000));
    let writer = rig.nodes_that_are(Role::Writer)[0];
    (rig, writer)
}

/// Gives a node a call before any other input. Returns how long it takes to run that, or `None` if it declines.
fn time_to_run_call(rig: &mut Rig, host: usize) -> Option<Duration> {
    let (request, before, start) = (call_of(rig.now.0, true_time(rig)), rig.metrics(host), rig.now);
    rig.hosts[host].inbox.insert(0, (GATEWAY, Message::Request(request)));
    while rig.metrics(host).requests == before.requests {
        assert!(rig.now - start < ms(1200), "the call is still held");
        rig.run(ms(1));
    }
    (rig.metrics(host).declined == before.declined).then_some(rig.now - start)
}

#[test]
fn calls_gather_for_their_echo_and_are_then_proposed_without_a_second_wait() {
    let (mut rig, writer) = queueing(Rig::new(Shape { columns: 1, ..Shape::default() }));
    rig.hosts[writer].load = Some(LoadControl::new(ms(10)));
    let before = rig.metrics(writer);
    for _ in 0..1000 {
        let request = call_of(rig.now.0, true_time(&rig));
        rig.hosts[writer].inbox.push((GATEWAY, Message::Request(request)));
        rig.run(ms(1));
    }
    let after = rig.metrics(writer);
    let (entries, answers) = (after.entries - before.entries, after.answers - before.answers);
    let to_commit = (after.commit_time.sum() - before.commit_time.sum()) / entries as u32;
    let to_answer = (after.answer_time.sum() - before.answer_time.sum()) / answers as u32;
    assert!(answers > 950 && entries <= 105, "{answers} answers in {entries} entries");
    assert!(to_answer < to_commit + ms(2), "{to_answer:?} to an answer, and {to_commit:?} to a commit");
}

#[test]
fn in_long_rounds_a_call_has_the_timestamp_of_its_arrival_and_a_watched_zone_then_closes_its_time() {
    let (mut rig, writer) = queueing(Rig::new(Shape { columns: 1, ..Shape::default() }));
    let transactions_of_a_call = |rig: &mut Rig, round| {
        rig.hosts[writer].load = Some(LoadControl::new(ms(round)));
        rig.run(ms(100));
        let before = rig.metrics(writer).transactions;
        rig.received.clear();
        let took = time_to_run_call(rig, writer).unwrap();
        rig.run(ms(100));
        (rig.metrics(writer).transactions - before, took)
    };
    assert_eq!(transactions_of_a_call(&mut rig, 10).0, 1, "nobody watches");

    let (feed, start) = (FeedId { shard: ZONE, track: 0, opening: 1 }, Start::FeedSnapshot(None));
    let open = FeedRequest::Open { feed, start, stories: false, feed_filter: FeedFilter::ALL };
    rig.hosts[writer].inbox.push((GATEWAY, Message::FeedRequest(open)));
    let (count, took) = transactions_of_a_call(&mut rig, 10);
    let batches = rig.received.iter().filter_map(|message| match message {
        Message::FeedEvent(FeedEvent::Batch { batch, .. }) => Some(batch),
        _ => None,
    });
    let txns = Vec::from_iter(batches.flat_map(|batch| batch.txns()).map(Result::unwrap));
    assert!(count == 2 && txns[1].is_empty(), "{txns:?}");
    let backdating = Duration::from_micros(txns[1].stamp.0 - txns[0].stamp.0);
    assert!((ms(2)..took).contains(&backdating), "{backdating:?} for a wait of {took:?}");
}

/// Bug leads-7. The gateway was paused too, so no ping tells of the pause.
#[test]
fn a_paused_machine_runs_no_call_that_reaches_it_as_it_wakes() {
    for (nodes, replicas, down) in [(2, 1, 0), (3, 1, 0), (3, 1, 1), (3, 3, 0), (3, 3, 1), (5, 1, 3)] {
        let (mut rig, writer) = queueing_on(nodes, replicas);
        (1..=down).for_each(|next| rig.hosts[(writer + next) % nodes as usize].crash());
        rig.run(ms(2000));
        let took = time_to_run_call(&mut rig, writer);
        assert!(took.is_some_and(|it| it <= ms(4)), "a call waits for more than a round trip: {took:?}");
        pause(&mut rig, &[writer], 12);
        assert_eq!(time_to_run_call(&mut rig, writer), None, "{nodes} {replicas} {down}");
    }
}

/// The first call leaves the node with a panel of the four nodes after it.
#[test]
fn a_node_that_asks_only_a_panel_waits_for_no_heartbeat_when_a_member_dies_and_still_notices_a_pause() {
    let (mut rig, writer) =
        queueing(Rig::new(Shape { nodes: 9, replicas: 1, columns: 18, ..Shape::default() }));
    for next in 1..=3 {
        let took = time_to_run_call(&mut rig, writer);
        assert!(took.is_some_and(|it| it <= ms(4)), "{took:?}");
        rig.hosts[(writer + next) % 9].crash();
        let took = time_to_run_call(&mut rig, writer);
        assert!(took.is_some_and(|it| it <= ms(8)), "{took:?}");
    }
    pause(&mut rig, &[writer], 12);
    assert_eq!(time_to_run_call(&mut rig, writer), None);
}

/// The processes of the other two nodes end, and their machines refuse this one's connections.
fn end_the_others(rig: &mut Rig, host: usize) {
    let (others, now) = ([1, 2].map(|next| (host + next) % 3), rig.now + ms(10));
    others.iter().for_each(|other| rig.hosts[*other].crash());
    rig.run(ms(10));
    others.iter().for_each(|it| rig.hosts[host].node.as_mut().unwrap().on_absent(now, NodeId(*it as u32)));
}

#[test]
fn a_node_whose_jurors_have_all_ended_holds_no_call() {
    let (mut rig, writer) = queueing_on(3, 1);
    end_the_others(&mut rig, writer);
    for _ in 0..3 {
        assert_eq!(time_to_run_call(&mut rig, writer), Some(ms(1)));
        rig.run(ms(2000));
    }
}

/// Bug hooks-9. The third machine has kept running, so the hour that the two seem to have been off has not passed.
#[test]
fn most_clocks_that_start_ahead_write_nothing_beside_one_that_has_stayed_steady() {
    for (apart, is_blank) in [(0, false), (3000, false), (0, true)] {
        let mut rig = ticking();
        if is_blank {
            let mut trust = zonedb_node::trust::Trust::restore(&rig.hosts[0].disk);
            trust.record.confirmed_time = None;
            rig.hosts[0].disk.apply(trust.transcribe());
        }
        restart_with(&mut rig, 0, HOUR);
        write_on_time(&mut rig, apart);
        restart_with(&mut rig, 1, HOUR);
        write_on_time(&mut rig, 5000);
        assert!(matches!(doubt(&mut rig, 1), Some(ClockDoubt::Stepped { .. })));
        (0..2).for_each(|host| rig.hosts[host].clock_error = ms(0));
        rig.run(ms(3000));
        assert!(!write_on_time(&mut rig, 2000).is_empty());
    }
}

/// Bug hooks-9.
#[test]
fn nor_do_all_clocks_that_start_ahead_one_after_another() {
    let mut rig = ticking();
    for host in [0, 1, 2, 0, 1] {
        restart_with(&mut rig, host, HOUR);
        write_on_time(&mut rig, 3000);
    }
}

/// The other history that gives those nodes the same input.
#[test]
fn an_operator_accepts_the_clocks_that_have_started_while_the_steady_one_was_paused() {
    let mut rig = ticking();
    (0..2).for_each(|host| rig.hosts[host].crash());
    pause(&mut rig, &[2], 30);
    (0..2).for_each(|host| rig.restart(host));
    rig.run(ms(1000));
    accept_shared_step(&mut rig);
    assert!(!write_on_time(&mut rig, 5000).is_empty());
}

/// Bug waits-4.
#[test]
fn a_node_whose_jurors_have_all_died_holds_its_calls_only_for_the_first_second() {
    let (mut rig, writer) = queueing_on(3, 1);
    (1..3).for_each(|next| rig.hosts[(writer + next) % 3].crash());
    assert!(time_to_run_call(&mut rig, writer).is_some());
    assert_eq!(time_to_run_call(&mut rig, writer), Some(ms(1)));
}

/// Each call but `idle` and `count` has some step read the clock or set a timer, and then count that in the row `dated`.
const DATED_CALLS: &str = r#"
    import { everyRow } from "zonedb";
    export const dated = table({ id: t.key(), count: t.int(0), wanted: t.int(0) });
    const add = (ctx, more) => void ctx.update(dated, ctx.key, { count: ctx.get(dated, ctx.key).count + 1, ...more });
    export const idle = call(dated, {}, (ctx) => void (ctx.get(dated, ctx.key) ?? ctx.insert(dated, { id: ctx.key, count: 0, wanted: 0 })));
    export const count = call(dated, {}, (ctx) => ctx.get(dated, ctx.key).count > 0 ? ctx.reject("dated") : undefined);
    export const rest = handler({}, () => {});
    export const note = handler({}, (ctx) => ctx.now > 0 ? add(ctx) : undefined);
    export const read = call(dated, {}, (ctx) => ctx.now > 0 ? add(ctx) : undefined);
    export const date = call(dated, {}, (ctx) => Date.now() > 0 ? add(ctx) : undefined);
    export const wind = call(dated, {}, (ctx) => (ctx.setTimer(dated, ctx.key, rest, 25000, {}), add(ctx)));
    export const repeat = call(dated, {}, (ctx) => (ctx.setInterval(dated, ctx.key, rest, 25000, {}), add(ctx)));
    export const post = call(dated, {}, (ctx) => void ctx.send(dated, ctx.key, note, {}));
    export const want = call(dated, {}, (ctx) => void ctx.update(dated, ctx.key, { wanted: 1 }));
    export const serve = everyRow(dated, 100, (ctx, row) => row.wanted && ctx.now > 0 ? add(ctx, { wanted: 0 }) : undefined);
"#;

/// A world of one replica with those calls, and the writer of its first zone.
fn with_dated_calls() -> (Rig, usize) {
    with_dated_calls_on(3)
}

fn with_dated_calls_on(nodes: u32) -> (Rig, usize) {
    let source = [zonedb_script::DRIFTMERE, DATED_CALLS].concat();
    let game = zonedb_script::compile(&zonedb_script::Sources::single(&source), None).unwrap();
    let (mut rig, writer) =
        queueing(Rig::with_game(Shape { nodes, replicas: 1, columns: 8, ..Shape::default() }, game.into()));
    assert!(commits(&mut rig, writer, "idle"));
    (rig, writer)
}

/// Gives a node one of those calls before any other input.
fn commits(rig: &mut Rig, host: usize, name: &str) -> bool {
    let map = rig.hosts[host].node.as_ref().unwrap().map().unwrap();
    let key = (1..).map(Key).find(|key| map.world.grid.home(*key) == ZONE).unwrap();
    let mut request = Request { ticket: rig.now.0, ..call_of(rig.now.0, true_time(rig)) };
    let Ask::Call(call) = &mut request.ask else { unreachable!() };
    (call.name, call.row) = (name.into(), RowId::new(map.game.schema.table_named("dated").unwrap().id, key));
    let ticket = request.ticket;
    rig.hosts[host].inbox.insert(0, (GATEWAY, Message::Request(request)));
    rig.run(ms(1500));
    let result = rig.received.drain(..).find_map(|message| match message {
        Message::Reply(reply) if reply.ticket == ticket => Some(reply.result),
        _ => None,
    });
    matches!(result.expect("the call is still held"), Ok(Answer::Done { outcome: Outcome::Committed(_), .. }))
}

/// Bugs leads-7 and waits-4.
#[test]
fn a_paused_machine_that_wakes_cut_off_from_all_others_runs_only_what_needs_no_time() {
    for (name, seconds) in
        ["read", "date", "wind", "repeat", "post", "want"].into_iter().flat_map(|it| [(it, 12), (it, 0)])
    {
        let (mut rig, writer) = with_dated_calls();
        pause(&mut rig, &[writer], seconds);
        rig.hosts[writer].deaf = true;
        rig.hosts[writer].inbox.clear();
        let is_dated_later = ["post", "want"].contains(&name);
        assert_eq!(commits(&mut rig, writer, name), is_dated_later, "{name}");
        assert!(commits(&mut rig, writer, "count"), "{name}: a step ran by the old time");
        rig.hosts[writer].deaf = false;
        rig.run(ms(3000));
        assert_eq!(
            commits(&mut rig, writer, if is_dated_later { "idle" } else { name }),
            seconds == 0,
            "{name}"
        );
        assert!(!commits(&mut rig, writer, "count"), "{name}: its step has not run");
    }
}

/// What is open of waits-4. The node has the same input as one that was paused, and has woken cut off.
#[test]
#[should_panic(expected = "it declined the call")]
fn a_node_whose_jurors_are_all_frozen_sets_timers() {
    let (mut rig, writer) = with_dated_calls();
    (1..3).for_each(|next| rig.hosts[(writer + next) % 3].paused = true);
    assert!(commits(&mut rig, writer, "wind"), "it declined the call");
}

/// Bug leads-7.
#[test]
fn a_paused_machine_whose_jurors_have_all_ended_sets_no_timer() {
    let (mut rig, writer) = with_dated_calls();
    end_the_others(&mut rig, writer);
    pause(&mut rig, &[writer], 12);
    assert!(!commits(&mut rig, writer, "wind"), "it ran the call");
    assert!(commits(&mut rig, writer, "idle"));
}

/// Bug leads-7. It learns of their end and gets the call before its first tick.
#[test]
fn nor_does_one_whose_jurors_have_ended_during_its_pause() {
    let (mut rig, writer) = with_dated_calls();
    let others = [1, 2].map(|next| (writer + next) % 3);
    others.iter().for_each(|other| rig.hosts[*other].crash());
    rig.run(ms(10));
    pause(&mut rig, &[writer], 12);
    let (now, node) =
        (zonedb_model::Moment(rig.now.0 - 12_000_000), rig.hosts[writer].node.as_mut().unwrap());
    others.iter().for_each(|other| node.on_absent(now, NodeId(*other as u32)));
    assert!(!commits(&mut rig, writer, "wind"), "it ran the call");
}

/// Bug leads-7.
#[test]
fn two_machines_that_were_paused_together_set_no_timer_on_each_others_word() {
    let (mut rig, writer) = with_dated_calls_on(5);
    (2..5).for_each(|next| rig.hosts[(writer + next) % 5].crash());
    rig.run(ms(10));
    pause(&mut rig, &[writer, (writer + 1) % 5], 12);
    assert!(!commits(&mut rig, writer, "wind"), "it ran the call");
}

#[test]
fn timers_are_set_while_half_of_the_machines_answer_or_the_rest_are_named() {
    for (nodes, down) in [(2, 1), (3, 1), (4, 2), (5, 2), (3, 2), (5, 3)] {
        let (mut rig, writer) = with_dated_calls_on(nodes as u32);
        let gone = Vec::from_iter((1..=down).map(|next| (writer + next) % nodes));
        gone.iter().for_each(|node| rig.hosts[*node].crash());
        rig.run(ms(2000));
        if 2 * down > nodes {
            assert!(!commits(&mut rig, writer, "wind"));
            gone.iter().for_each(|node| crate::old_disks::stop_waiting(&mut rig, *node));
            rig.run(ms(100));
        }
        assert!(commits(&mut rig, writer, "wind"), "{down} of {nodes}");
    }
}

/// Node 0 writes the first zone.
fn with_dated_calls_and_settable_clocks(replicas: u8, columns: u16) -> Rig {
    let source = [zonedb_script::DRIFTMERE, DATED_CALLS].concat();
    let game = zonedb_script::compile(&zonedb_script::Sources::single(&source), None).unwrap();
    let mut rig = Rig::with_game(Shape { replicas, columns, ..Shape::default() }, game.into());
    rig.players.active = false;
    assert!(commits(&mut rig, 0, "idle"));
    rig
}

fn with_dated_calls_beside_a_dead_machine() -> Rig {
    let mut rig = with_dated_calls_and_settable_clocks(3, 1);
    rig.hosts[2].crash();
    rig.run(ms(2000));
    rig
}

/// Bug hooks-2023.
#[test]
fn a_steady_node_takes_the_zones_and_runs_what_needs_no_time_while_its_clock_is_disputed() {
    for (stepped, restarts) in [(0, false), (1, false), (0, true)] {
        let (mut rig, steady) = (with_dated_calls_beside_a_dead_machine(), 1 - stepped);
        rig.run(ms(4000));
        rig.hosts[stepped].clock_error = HOUR;
        if restarts {
            rig.restart(stepped);
        }
        rig.run(ms(2000));
        assert_eq!(rig.nodes_that_are(Role::Writer), [steady]);
        assert!(commits(&mut rig, steady, "post") && commits(&mut rig, steady, "count"));
        assert!(["read", "date", "wind", "repeat"].iter().all(|name| !commits(&mut rig, steady, name)));
        assert_eq!(write_on_time(&mut rig, 1000), NOBODY);
        rig.restart(2);
        rig.run(ms(3000));
        let writer = rig.nodes_that_are(Role::Writer)[0];
        assert!(!commits(&mut rig, writer, "count"), "the message that waited for the time has not run");
        assert!(commits(&mut rig, writer, "read"));
    }
}

#[test]
fn of_two_steady_clocks_that_disagree_the_one_that_was_paused_writes_nothing() {
    for paused in [0, 1] {
        let mut rig = with_dated_calls_beside_a_dead_machine();
        pause(&mut rig, &[paused], 40);
        rig.run(ms(3000));
        assert_eq!(rig.nodes_that_are(Role::Writer), [1 - paused]);
        assert!(commits(&mut rig, 1 - paused, "idle") && !commits(&mut rig, 1 - paused, "read"));
    }
}

#[test]
fn a_steady_clock_that_confirmed_ones_dispute_writes_nothing() {
    let (mut rig, writer) = (with_dated_calls_and_settable_clocks(1, 8), 0);
    (0..3).filter(|host| *host != writer).for_each(|host| rig.hosts[host].clock_lag = HOUR);
    rig.run(ms(1000));
    assert!(commits(&mut rig, writer, "idle") && !commits(&mut rig, writer, "read"));
    rig.accept_time();
    rig.run(ms(300));
    assert!(!commits(&mut rig, writer, "idle"));
}
