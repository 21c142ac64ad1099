//! A wall clock that was far ahead does no harm once it is right again.

use crate::rig::{GATEWAY, Rig, Shape, ZONE, ms};
use std::time::Duration;
use zonedb_model::map::Group;
use zonedb_model::operator::{Order, Response, Role, StallCause};
use zonedb_model::request::{Answer, Ask, Call, Decline, Request};
use zonedb_model::{CallId, Cells, Key, Message, RowId, SessionId, TableId, Timestamp};

const YEAR: Duration = Duration::from_secs(365 * 86_400);

/// A cluster of one zone, which forgets the calls to a key with no row after two seconds.
struct Forgetful {
    rig: Rig,
    players: u64,
}

impl Forgetful {
    /// The nodes have had clocks that are this far ahead for all that their logs hold.
    fn new(clock_error: Duration) -> Self {
        let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
        rig.players.active = false;
        let mut world = Self { rig, players: 1000 };
        world.restart_with(clock_error);
        world.call(Timestamp(1_800_000_000_000_000 + world.rig.now.0) + clock_error);
        world.restart_with(clock_error);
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
        rig.until("it is ready", ms(10_000), Rig::is_ready);
    }

    /// Sets every clock, and has a new player make a call every 200 ms for ten seconds. Returns the answers.
    fn live_with(&mut self, clock_error: Duration) -> Vec<Answer> {
        self.rig.hosts.iter_mut().for_each(|host| host.clock_error = clock_error);
        (0..50).map(|_| self.call(Timestamp(1_800_000_000_000_000 + self.rig.now.0) + clock_error)).collect()
    }

    fn call(&mut self, born: Timestamp) -> Answer {
        self.players += 1;
        let id = CallId { caller: Key(self.players), session: SessionId(1), number: 1 };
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
        let [writer, ..] = self.rig.cast();
        let request = Request { ticket: self.players, shard: ZONE, awaiting: None, ask: Ask::Call(call) };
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
        result.expect("no reply").unwrap()
    }

    fn check_that_new_players_are_served(mut self) {
        assert!(!self.live_with(Duration::ZERO).contains(&Answer::Unknown), "new players are locked out");
        assert_eq!(self.call(Timestamp(1)), Answer::Unknown, "nothing is forgotten any more");
    }
}

#[test]
fn a_zone_serves_new_players_after_its_clock_has_jumped_a_year_ahead_and_later_back() {
    let mut world = Forgetful::new(Duration::ZERO);
    world.live_with(YEAR);
    world.check_that_new_players_are_served();
}

#[test]
fn so_does_one_whose_writer_alone_has_started_with_such_a_clock() {
    let mut world = Forgetful::new(YEAR);
    let [writer, others @ ..] = world.rig.cast();
    for other in others {
        world.rig.hosts[other].clock_error = Duration::ZERO;
        world.rig.hosts[other].crash();
        world.rig.restart(other);
        world.rig.until("it is ready", ms(10_000), Rig::is_ready);
    }
    assert_eq!(world.rig.cast()[0], writer);
    (0..50).for_each(|_| _ = world.call(Timestamp(1_800_000_000_000_000 + world.rig.now.0) + YEAR));
    world.check_that_new_players_are_served();
}

#[test]
fn so_does_one_whose_nodes_have_all_started_with_such_a_clock() {
    let mut world = Forgetful::new(Duration::ZERO);
    world.restart_with(YEAR);
    world.live_with(YEAR);
    world.check_that_new_players_are_served();
}

#[test]
fn a_node_whose_logs_are_old_forgets_sessions_as_usual_if_another_does_not_doubt_the_time() {
    let mut world = Forgetful::new(Duration::ZERO);
    let [writer, _, running] = world.rig.cast();
    for host in &mut world.rig.hosts {
        host.clock_error = YEAR;
        host.crash();
    }
    // A node with no logs has no doubt, like one that has been running.
    world.rig.hosts[running].disk.groups.clear();
    (0..3).for_each(|host| world.rig.restart(host));
    world.rig.until("it is ready", ms(10_000), Rig::is_ready);
    assert_eq!(world.rig.cast()[0], writer);
    let began = Timestamp(1_800_000_000_000_000 + world.rig.now.0) + YEAR;
    world.live_with(YEAR);
    assert_eq!(world.call(began), Answer::Unknown, "nothing is forgotten");
}

/// The bug hooks-9 is only partly fixed: nodes believe a clock that their logs bear out, as after a second start with it.
#[test]
#[should_panic(expected = "new players are locked out")]
fn a_zone_serves_new_players_after_its_nodes_have_started_twice_with_a_clock_a_year_ahead() {
    let mut world = Forgetful::new(YEAR);
    world.live_with(YEAR);
    world.check_that_new_players_are_served();
}

/// A cluster of one zone, whose tick takes effect every 100 ms.
fn ticking() -> Rig {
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
fn beats(rig: &mut Rig) -> u64 {
    // A period in which it waits counts as a failed run.
    let so_far = |rig: &Rig| rig.total(|metrics| metrics.ticks.runs - metrics.ticks.failed);
    let before = so_far(rig);
    rig.run(ms(2000));
    so_far(rig) - before
}

#[test]
fn a_tick_carries_on_after_its_writer_s_clock_alone_has_been_fast_for_long() {
    let mut rig = ticking();
    let [writer, ..] = rig.cast();
    rig.hosts[writer].clock_error = ms(15_000);
    rig.run(ms(20_000));
    rig.hosts[writer].clock_error = Duration::ZERO;
    assert_eq!(beats(&mut rig), 20, "the tick waits");
}

#[test]
fn a_tick_carries_on_while_its_writer_s_clock_alone_is_set_back() {
    let mut rig = ticking();
    set_clocks(&mut rig, [15_000; 3]);
    rig.hosts.iter_mut().for_each(|host| host.crash());
    (0..3).for_each(|host| rig.restart(host));
    rig.run(ms(20_000));
    let [writer, ..] = rig.cast();
    rig.hosts[writer].clock_error = Duration::ZERO;
    assert_eq!(beats(&mut rig), 20, "the tick waits");
}

/// The zone's writer starts with a clock that is a minute fast, which is corrected only after the others have caught up.
#[test]
fn a_tick_carries_on_after_one_node_has_started_with_a_fast_clock_and_kept_it_for_long() {
    let mut rig = ticking();
    let [wrong, ..] = rig.cast();
    rig.hosts[wrong].clock_error = ms(60_000);
    rig.hosts[wrong].crash();
    rig.restart(wrong);
    rig.run(ms(90_000));
    rig.hosts[wrong].clock_error = Duration::ZERO;
    assert_eq!(beats(&mut rig), 20, "the tick waits");
}

/// A follower has started with a clock that is an hour fast. Returns the writer, that follower and the other.
fn ticking_beside_a_fast_clock(follower: usize) -> (Rig, [usize; 3]) {
    let mut rig = ticking();
    let cast = rig.cast();
    let wrong = cast[follower];
    rig.hosts[wrong].clock_error = ms(3_600_000);
    rig.hosts[wrong].crash();
    rig.restart(wrong);
    rig.run(ms(20_000));
    let [writer, ..] = rig.cast();
    assert_ne!(writer, wrong);
    (rig, [writer, wrong, 3 - writer - wrong])
}

/// Bug hooks-853. Had the node with the fast clock written the zone, the tick would wait for an hour.
#[test]
fn a_node_with_a_wrong_clock_does_not_write_while_another_is_away() {
    for (follower, is_orderly) in [(1, false), (2, false), (1, true), (2, true)] {
        let (mut rig, [writer, wrong, _]) = ticking_beside_a_fast_clock(follower);
        if is_orderly {
            let now = rig.now;
            rig.hosts[writer].node.as_mut().unwrap().begin_shutdown(now);
            rig.run(ms(2000));
        }
        rig.hosts[writer].crash();
        for _ in 0..300 {
            rig.run(ms(100));
            assert_ne!(rig.role(wrong), Some(Role::Writer), "{follower} {is_orderly}");
        }
        rig.restart(writer);
        rig.run(ms(20_000));
        assert_eq!(beats(&mut rig), 20, "the tick waits");
    }
}

/// Runs the cluster, and checks that no node writes the zone by a time that is over a second ahead. Returns whether `host`
/// has written it.
fn writes_on_time(rig: &mut Rig, host: usize, millis: u64) -> bool {
    let mut has_written = false;
    for _ in 0..millis / 10 {
        rig.run(ms(10));
        for writer in rig.nodes_that_are(Role::Writer) {
            assert_eq!(seconds_ahead(rig, writer), 0, "it writes by a wrong time");
            has_written |= writer == host;
        }
    }
    has_written
}

/// Bug hooks-853. Only the survivor with the longer log can be elected.
#[test]
fn a_node_with_a_wrong_clock_that_is_elected_for_its_log_goes_by_the_time_of_the_others() {
    let (mut rig, [writer, wrong, right]) = ticking_beside_a_fast_clock(1);
    rig.lose(move |from, to, _| (from, to) == (writer, right));
    rig.run(ms(150));
    rig.hosts[writer].crash();
    assert!(writes_on_time(&mut rig, wrong, 3000));
    assert_eq!(beats(&mut rig), 20, "the tick waits");
}

/// Bug hooks-853.
#[test]
fn so_does_one_that_has_a_zone_s_only_replica() {
    for columns in 1..=3 {
        let mut rig = Rig::new(Shape { replicas: 1, columns, ..Shape::default() });
        rig.run(ms(1000));
        let wrong = rig.nodes_that_are(Role::Writer)[0];
        rig.hosts[wrong].crash();
        rig.hosts[wrong].clock_error = ms(3_600_000);
        rig.restart(wrong);
        assert!(writes_on_time(&mut rig, wrong, 3000));
    }
}

/// All nodes stop, and the zone's writer starts again with a clock that is an hour fast. One other node starts with it, and
/// the third so much later.
fn start_all_with_one_fast_clock(delay_millis: u64) {
    let mut rig = ticking();
    let [wrong, right, late] = rig.cast();
    rig.hosts.iter_mut().for_each(|host| host.crash());
    rig.hosts[wrong].clock_error = ms(3_600_000);
    [wrong, right].into_iter().for_each(|host| rig.restart(host));
    writes_on_time(&mut rig, wrong, delay_millis);
    rig.restart(late);
    writes_on_time(&mut rig, wrong, 10_000);
    assert_eq!(beats(&mut rig), 20, "the tick waits");
}

/// Bug hooks-853.
#[test]
fn no_zone_is_written_by_a_wrong_clock_when_all_nodes_start() {
    [0, 300, 20_000].into_iter().for_each(start_all_with_one_fast_clock);
}

/// Bug hooks-853. The writer's time was confirmed by clocks that were as wrong as its own.
#[test]
fn a_node_gives_up_its_time_once_most_others_have_started_with_another() {
    let mut rig = ticking();
    set_clocks(&mut rig, [60_000; 3]);
    rig.hosts.iter_mut().for_each(|host| host.crash());
    (0..3).for_each(|host| rig.restart(host));
    rig.until("it is ready", ms(10_000), Rig::is_ready);
    for host in [1, 2] {
        rig.hosts[host].crash();
        rig.hosts[host].clock_error = Duration::ZERO;
        rig.restart(host);
        rig.run(ms(4000));
    }
    assert_eq!([0, 1, 2].map(|host| seconds_ahead(&mut rig, host)), [0; 3]);
}

/// Bug hooks-990.
#[test]
fn a_jump_is_left_out_after_most_clocks_have_been_corrected() {
    for restarts in [false, true] {
        let mut rig = ticking();
        assert_eq!(set_clocks(&mut rig, [60_000; 3]), 60);
        rig.hosts.iter_mut().for_each(|host| host.crash());
        (0..3).for_each(|host| rig.restart(host));
        rig.until("it is ready", ms(10_000), Rig::is_ready);
        assert_eq!(set_clocks(&mut rig, [0; 3]), 0);
        let [wrong, ..] = rig.cast();
        rig.hosts[wrong].clock_error = ms(3_600_000);
        if restarts {
            rig.hosts[wrong].crash();
            rig.restart(wrong);
        }
        writes_on_time(&mut rig, wrong, 10_000);
        assert_ne!(rig.cast()[0], wrong, "its clock was not reported");
    }
}

/// Bug hooks-1362.
#[test]
fn a_node_gives_up_its_time_once_most_others_have_been_corrected() {
    let mut rig = ticking();
    set_clocks(&mut rig, [60_000; 3]);
    rig.hosts.iter_mut().for_each(|host| host.crash());
    (0..3).for_each(|host| rig.restart(host));
    rig.until("it is ready", ms(10_000), Rig::is_ready);
    rig.hosts[1..].iter_mut().for_each(|host| host.clock_error = Duration::ZERO);
    rig.run(ms(3500));
    keep_the_right_time(&mut rig, &[0, 1, 2], 2000);
    let Response::Report(report) = rig.order(0, Order::Status) else { panic!("no report") };
    assert!(report.has_wrong_clock);
}

/// Runs the cluster, and checks that these nodes go by the right time throughout.
#[track_caller]
fn keep_the_right_time(rig: &mut Rig, hosts: &[usize], millis: u64) {
    for _ in 0..millis / 50 {
        rig.run(ms(50));
        for &host in hosts {
            assert_eq!(seconds_ahead(rig, host), 0, "node {host} goes by a wrong time");
        }
    }
}

/// Bug hooks-1361. The last packets that a node has from the others have waited for it throughout its pause.
#[test]
fn a_node_keeps_its_time_after_a_pause_in_which_the_others_fell_silent() {
    for has_just_started in [false, true] {
        let mut rig = ticking();
        if has_just_started {
            rig.hosts[0].crash();
            rig.restart(0);
        }
        rig.hosts[0].paused = true;
        rig.run(ms(100));
        rig.hosts.iter_mut().for_each(|host| host.paused = true);
        rig.run(ms(15_000));
        rig.hosts[0].paused = false;
        keep_the_right_time(&mut rig, &[0], 6000);
    }
}

/// A minority of the machines is suspended for 40 s, and the others fall silent. The rig has one steady clock, so the
/// time passes on the wall clocks alone. The first node's own clock is `error` ahead throughout.
fn suspend_while_most_fall_silent(nodes: u32, error: Duration) {
    let mut rig = Rig::new(Shape { nodes, columns: 8, ..Shape::default() });
    rig.players.active = false;
    rig.hosts[0].clock_error = error;
    rig.run(ms(1000));
    let minority = nodes as usize / 2;
    // Packets wait for them throughout.
    rig.hosts[..minority].iter_mut().for_each(|host| host.paused = true);
    rig.run(ms(100));
    rig.hosts[minority..].iter_mut().for_each(|host| host.crash());
    for host in &mut rig.hosts[..minority] {
        (host.paused, host.clock_error) = (false, host.clock_error + ms(40_000));
        host.node.as_mut().unwrap().on_suspended(ms(40_000));
    }
    for _ in 0..120 {
        rig.run(ms(50));
        for host in 0..minority {
            assert!((39..=40).contains(&seconds_ahead(&mut rig, host)), "it goes by a wrong time");
        }
    }
    let Response::Report(report) = rig.order(0, Order::Status) else { panic!("no report") };
    assert!(!report.has_wrong_clock);
}

/// Bug hooks-1580.
#[test]
fn a_node_keeps_its_time_after_a_suspension_in_which_most_others_fell_silent() {
    for (nodes, error) in [(5, Duration::ZERO), (3, Duration::ZERO), (3, YEAR)] {
        suspend_while_most_fall_silent(nodes, error);
    }
}

/// Runs the cluster, and checks that these nodes write only by a time that is `ahead` seconds ahead, or up to 1 s less.
/// Returns whether they have written anything.
#[track_caller]
fn write_only_by(rig: &mut Rig, hosts: &[usize], ahead: i64, millis: u64) -> bool {
    let mut has_written = false;
    for _ in 0..millis {
        let before: Vec<_> = hosts.iter().map(|host| rig.metrics(*host).ticks.runs).collect();
        rig.run(ms(1));
        for (&host, before) in hosts.iter().zip(before) {
            if rig.metrics(host).ticks.runs > before {
                let found = seconds_ahead(rig, host);
                assert!((ahead - 1..=ahead).contains(&found), "node {host} writes by a time {found} s ahead");
                has_written = true;
            }
        }
    }
    has_written
}

/// The wall clocks of two machines of five gain 40 s while the other three go down. Those come back with clocks that are
/// `truth` seconds ahead. So the two were paused if that is 40, and their clocks are wrong if it is 0.
fn leap_while_most_fall_silent(is_told: bool, truth: u64) {
    let mut rig = ticking_in(Shape { nodes: 5, columns: 8, ..Shape::default() });
    rig.run(ms(1000));
    rig.hosts[..2].iter_mut().for_each(|host| host.paused = true);
    rig.run(ms(100));
    rig.hosts[2..].iter_mut().for_each(|host| host.crash());
    for host in &mut rig.hosts[..2] {
        (host.paused, host.clock_error) = (false, ms(40_000));
        if is_told {
            host.node.as_mut().unwrap().on_suspended(ms(40_000));
        }
    }
    write_only_by(&mut rig, &[0, 1], truth as i64, 6000);
    let mut stalls = [0, 1].map(|host| rig.replicas(host)).into_iter().flatten().filter_map(|it| it.stall);
    assert!(stalls.any(|stall| stall.cause == StallCause::UnknownTime), "the wait is not reported");
    for host in 2..5 {
        rig.hosts[host].clock_error = ms(1000 * truth);
        rig.restart(host);
    }
    write_only_by(&mut rig, &[0, 1, 2, 3, 4], truth as i64, 8000);
    assert!((159..=161).contains(&beats(&mut rig)), "a tick waits");
}

/// Bug hooks-1580.
#[test]
fn a_node_that_is_not_told_of_such_a_suspension_writes_by_no_wrong_time() {
    leap_while_most_fall_silent(false, 40);
}

/// The two nodes have the same input as in the test above, until the others are back.
#[test]
fn nor_does_one_whose_clock_has_only_jumped() {
    leap_while_most_fall_silent(false, 0);
}

/// Bug hooks-1680.
#[test]
fn nor_does_one_that_is_told_of_a_suspension_rightly_or_wrongly() {
    [40, 0].into_iter().for_each(|truth| leap_while_most_fall_silent(true, truth));
}

/// Bug hooks-1680. The node has the same input as in `nor_does_it_while_the_third_machine_is_down`, where its clock is right.
#[test]
fn a_node_that_wakes_with_a_wrong_clock_and_hears_one_machine_writes_once_two_clocks_agree() {
    for (replicas, is_corrected) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut rig = ticking_in(Shape { replicas, columns: 8, ..Shape::default() });
        rig.run(ms(1000));
        rig.hosts[1].paused = true;
        rig.run(ms(100));
        rig.hosts[2].crash();
        (rig.hosts[1].paused, rig.hosts[1].clock_error) = (false, ms(3_600_000));
        rig.hosts[1].node.as_mut().unwrap().on_suspended(ms(3_600_000));
        write_only_by(&mut rig, &[1], 0, 6000);
        match is_corrected {
            true => rig.hosts[1].clock_error = Duration::ZERO,
            false => rig.restart(2),
        }
        assert!(write_only_by(&mut rig, &[1], 0, 6000), "it writes nothing with {replicas} replicas");
    }
}

/// Three nodes on two or three machines, whose zones tick. The first writes the directory, and the last has its own machine.
fn ticking_on(machines: usize, replicas: u8) -> Rig {
    let mut rig =
        ticking_in(Shape { together: (4 - machines) as _, replicas, columns: 8, ..Shape::default() });
    rig.run(ms(1000));
    rig
}

/// The host's clocks count a suspension of so many seconds.
fn wake(rig: &mut Rig, host: usize, seconds: u64) {
    rig.hosts[host].clock_error += ms(1000 * seconds);
    rig.hosts[host].node.as_mut().unwrap().on_suspended(ms(1000 * seconds));
}

/// Bug hooks-2020. All three have stood still for 40 s, which the directory's machine does not know.
#[test]
fn a_node_that_wakes_with_a_right_clock_does_not_take_the_time_of_one_stale_clock() {
    for third_is_late_by in [0, 2000] {
        let mut rig = ticking_on(3, 1);
        [1, 2].into_iter().for_each(|host| wake(&mut rig, host, 40));
        rig.hosts[2].paused = true;
        write_only_by(&mut rig, &[1], 40, third_is_late_by);
        rig.hosts[2].paused = false;
        assert!(write_only_by(&mut rig, &[1], 40, 12_000), "it writes nothing");
    }
}

/// Bug hooks-2020. The node has the same input as one that has miscounted a suspension.
#[test]
fn nor_does_it_while_the_third_machine_is_down() {
    for replicas in [1, 3] {
        let mut rig = ticking_on(3, replicas);
        rig.hosts[2].crash();
        wake(&mut rig, 1, 40);
        write_only_by(&mut rig, &[1], 40, 6000);
        rig.hosts[0].clock_error = ms(40_000);
        assert!(write_only_by(&mut rig, &[1], 40, 1000), "it writes nothing");
    }
}

/// What is left of hooks-2020. The directory's machine has no sign of its pause, and hears only one other clock.
#[test]
#[should_panic(expected = "node 0 writes by a time 0 s ahead")]
fn nor_does_the_paused_machine_write_by_its_stale_clock() {
    let mut rig = ticking_on(3, 1);
    rig.hosts[2].crash();
    wake(&mut rig, 1, 40);
    // By now it has heard the other, and has had time to be outvoted.
    rig.run(ms(8000));
    write_only_by(&mut rig, &[0], 40, 6000);
}

/// Bug hooks-2021.
#[test]
fn the_directory_s_node_waits_for_the_time_although_it_shares_no_group() {
    for is_told in [true, false] {
        let mut rig = ticking_on(3, 1);
        rig.hosts[1..].iter_mut().for_each(|host| host.paused = true);
        rig.run(ms(100));
        match is_told {
            true => wake(&mut rig, 0, 3600),
            false => rig.hosts[0].clock_error = ms(3_600_000),
        }
        write_only_by(&mut rig, &[0], 0, 8000);
        // After a jump, one of them is enough. After a suspension, one clock against its own decides nothing.
        rig.hosts[2].paused = false;
        if is_told {
            write_only_by(&mut rig, &[0], 0, 12_000);
            rig.hosts[1].paused = false;
        }
        assert!(write_only_by(&mut rig, &[0], 0, 12_000), "it writes nothing");
    }
}

/// A node wakes an hour ahead while the directory's is down, which then starts again.
fn wake_while_the_directory_restarts(machines: usize) {
    let mut rig = ticking_on(machines, 1);
    rig.hosts[..4 - machines].iter_mut().for_each(|host| host.crash());
    rig.run(ms(100));
    wake(&mut rig, 2, 3600);
    write_only_by(&mut rig, &[2], 0, 12_000);
    rig.restart(0);
    if machines == 2 {
        // Only the correction of a clock can end the tie.
        write_only_by(&mut rig, &[2], 0, 12_000);
        rig.hosts[2].clock_error = Duration::ZERO;
    }
    assert!(write_only_by(&mut rig, &[2], 0, 12_000), "it writes nothing");
}

/// Bug hooks-2022.
#[test]
fn a_node_that_waits_for_the_time_does_not_take_its_own_when_another_restarts() {
    wake_while_the_directory_restarts(3);
}

/// Bug hooks-2022.
#[test]
fn nor_does_one_of_two_machines() {
    wake_while_the_directory_restarts(2);
}

/// The node has the same input as in the test above, but here the clock that has not leapt is the wrong one.
#[test]
fn nor_does_it_take_the_time_of_a_machine_that_restarts_with_a_wrong_clock() {
    let mut rig = ticking_on(2, 1);
    rig.hosts[..2].iter_mut().for_each(|host| host.crash());
    rig.run(ms(100));
    wake(&mut rig, 2, 3600);
    rig.restart(0);
    write_only_by(&mut rig, &[2], 3600, 12_000);
    rig.hosts[0].clock_error = ms(3_600_000);
    assert!(write_only_by(&mut rig, &[2], 3600, 1000), "it writes nothing");
}

/// The machine of the directory's only replica is down, and another node's clock leaps ahead by 15 s.
fn leap_while_the_directory_is_down(machines: usize) {
    for is_suspended in [false, true] {
        let mut rig = ticking_on(machines, 1);
        rig.hosts[..4 - machines].iter_mut().for_each(|host| host.crash());
        rig.run(ms(4000));
        match is_suspended {
            true => (4 - machines..3).for_each(|host| wake(&mut rig, host, 15)),
            false => rig.hosts[2].clock_error = ms(15_000),
        }
        let ahead = if is_suspended { 15 } else { 0 };
        assert!(write_only_by(&mut rig, &[2], ahead, 1000), "a stopped directory holds its zones up");
    }
}

/// Bug hooks-2023.
#[test]
fn a_stopped_directory_does_not_hold_up_a_node_whose_clock_has_leapt() {
    leap_while_the_directory_is_down(3);
}

/// What is left of hooks-2023.
#[test]
#[should_panic(expected = "a stopped directory holds its zones up")]
fn nor_does_it_if_there_is_no_third_machine() {
    leap_while_the_directory_is_down(2);
}

/// Of three machines with three replicas, one is down. Another stops for 12 s, with a clock that is so many seconds ahead.
fn stop_while_another_is_down(error: u64, is_suspended: bool) {
    let mut rig = ticking_on(3, 3);
    rig.hosts[2].crash();
    rig.run(ms(3000));
    rig.hosts[1].clock_error = ms(1000 * error);
    rig.run(ms(6000));
    assert!(write_only_by(&mut rig, &[1], 0, 1000), "it wrote nothing beforehand");
    rig.hosts[1].paused = true;
    rig.run(ms(12_000));
    rig.hosts[1].paused = false;
    if is_suspended {
        rig.hosts[1].stood_still = ms(12_000);
        wake(&mut rig, 1, 12);
    }
    write_only_by(&mut rig, &[0, 1], 0, 30_000);
    // Either machine may write a zone.
    let replicas = [0, 1].map(|host| rig.replicas(host)).concat();
    let writers = replicas.iter().filter(|it| it.role == Role::Writer && it.group != Group::Directory);
    let stalls: Vec<_> = writers.map(|it| it.stall.as_ref().map(|stall| stall.cause.clone())).collect();
    assert!(!stalls.contains(&Some(StallCause::UnknownTime)), "hooks-2571: zones still wait: {stalls:?}");
    assert!(stalls.len() >= 8 && stalls.iter().all(Option::is_none), "{stalls:?}");
}

/// Bug hooks-2571, which is open.
#[test]
#[should_panic(expected = "hooks-2571")]
fn zones_go_on_after_the_suspension_of_a_node_whose_clock_was_overruled() {
    stop_while_another_is_down(60, true);
}

#[test]
fn they_do_if_its_clock_is_right_or_if_it_was_only_paused() {
    stop_while_another_is_down(0, true);
    stop_while_another_is_down(60, false);
}

/// With one replica, the clocks of these hosts leap an hour ahead, one every `gap` milliseconds.
fn leap_alike(nodes: u32, hosts: &[usize], is_told: bool, gap: u64) {
    let mut rig = ticking_in(Shape { nodes, replicas: 1, columns: 8, ..Shape::default() });
    rig.run(ms(1000));
    let all: Vec<_> = (0..nodes as usize).collect();
    let ahead = if 2 * hosts.len() > all.len() { 3600 } else { 0 };
    for &host in hosts {
        match is_told {
            true => wake(&mut rig, host, 3600),
            false => rig.hosts[host].clock_error = ms(3_600_000),
        }
        write_only_by(&mut rig, &all, ahead, gap);
    }
    write_only_by(&mut rig, &all, ahead, 8000);
    assert!(all.iter().all(|host| write_only_by(&mut rig, &[*host], ahead, 200)), "a node writes nothing");
}

/// Bug hooks-2120.
#[test]
#[should_panic(expected = "node 2 writes by a time 3600 s ahead")]
fn two_clocks_of_six_that_leap_alike_do_not_confirm_each_other() {
    for other in 2..6 {
        for (is_told, gap) in [(false, 4000), (false, 0), (true, 0)] {
            leap_alike(6, &[1, other], is_told, gap);
        }
    }
}

/// Bug hooks-2120. A node that they ask hears only them and the directory's, unless it asks others too.
#[test]
#[should_panic(expected = "node 1 writes by a time 3599 s ahead")]
fn three_such_clocks_of_eight_do_not_outvote_a_node_that_they_ask() {
    leap_alike(8, &[5, 6, 7], true, 0);
}

/// Six machines with one replica, of which two have clocks that jump an hour ahead and are overruled.
fn two_overruled_clocks_of_six() -> Rig {
    let mut rig = ticking_in(Shape { nodes: 6, replicas: 1, columns: 8, ..Shape::default() });
    rig.run(ms(1000));
    for host in [4, 5] {
        rig.hosts[host].clock_error = ms(3_600_000);
        rig.run(ms(4000));
    }
    rig
}

/// Bug hooks-2171. The node hears only the two, which ask it for the time.
#[test]
fn a_node_that_restarts_while_the_directory_is_down_does_not_go_by_overruled_clocks() {
    let mut rig = two_overruled_clocks_of_six();
    rig.hosts[0].crash();
    rig.restart(1);
    write_only_by(&mut rig, &[1], 0, 12_000);
}

#[test]
fn nor_does_one_that_restarts_while_the_directory_is_up() {
    let mut rig = two_overruled_clocks_of_six();
    rig.restart(1);
    assert!(write_only_by(&mut rig, &[1], 0, 12_000), "it writes nothing");
}

/// Bug hooks-2171 reaches every machine that the two ask, so they must not ask these.
#[test]
fn nor_does_any_other_that_restarts_while_the_directory_is_down() {
    for host in [2, 3] {
        let mut rig = two_overruled_clocks_of_six();
        rig.hosts[0].crash();
        rig.restart(host);
        assert!(write_only_by(&mut rig, &[host], 0, 12_000), "it writes nothing");
    }
}

/// Four machines with one replica. Two are down, and the others wake from a suspension of 12 s.
fn two_of_four_wake(down: [usize; 2]) -> Rig {
    let mut rig = ticking_in(Shape { nodes: 4, replicas: 1, columns: 8, ..Shape::default() });
    rig.run(ms(1000));
    down.into_iter().for_each(|host| rig.hosts[host].crash());
    rig.run(ms(4000));
    (0..4).filter(|host| !down.contains(host)).for_each(|host| wake(&mut rig, host, 12));
    rig
}

/// Bug hooks-2450.
#[test]
fn a_node_that_starts_with_a_wrong_clock_is_overruled_by_two_that_ask_it_for_the_time() {
    let mut rig = two_of_four_wake([0, 1]);
    rig.run(ms(3000));
    rig.hosts[1].clock_error = ms(3_600_000);
    rig.restart(1);
    assert!(write_only_by(&mut rig, &[1], 12, 6000), "it writes nothing");
}

/// Bug hooks-2452.
#[test]
fn two_machines_of_four_that_wake_with_the_directory_do_not_wait_for_the_other_two() {
    let mut rig = two_of_four_wake([2, 3]);
    assert!([0, 1].into_iter().all(|host| write_only_by(&mut rig, &[host], 12, 1000)), "a node waits");
}

/// Bugs hooks-2170 and hooks-2360. The directory's machine is paused for 25 s, and its clocks stand still.
#[test]
fn a_machine_that_is_down_does_not_keep_two_clocks_from_outvoting_a_third() {
    for down in 1..4 {
        let mut rig = ticking_in(Shape { nodes: 4, replicas: 1, columns: 8, ..Shape::default() });
        rig.hosts[down].crash();
        rig.run(ms(8000));
        rig.hosts[0].paused = true;
        rig.run(ms(25_000));
        (rig.hosts[0].paused, rig.hosts[0].stood_still) = (false, ms(25_000));
        rig.run(ms(4000));
        assert!(write_only_by(&mut rig, &[0], 0, 8000), "it writes nothing");
    }
}

/// All three machines have stood still for 40 s, and only two know it. The third has no link to the second but for that.
#[test]
fn a_node_that_only_asks_for_the_time_has_a_vote_once_its_clock_is_confirmed() {
    let mut rig = ticking_on(3, 1);
    [0, 1].into_iter().for_each(|host| wake(&mut rig, host, 40));
    rig.run(ms(4000));
    assert!(write_only_by(&mut rig, &[2], 40, 4000), "it writes nothing");
}

/// Bug hooks-2361. With one replica, a node that starts hears only the directory's machine.
#[test]
#[should_panic(expected = "node 5 writes by a time 3")]
fn a_node_that_starts_with_the_same_wrong_clock_as_the_directory_s_does_not_go_by_it() {
    let mut rig = ticking_in(Shape { nodes: 6, replicas: 1, columns: 8, ..Shape::default() });
    rig.hosts[0].clock_error = ms(3_600_000);
    rig.run(ms(4000));
    rig.hosts[5].crash();
    rig.hosts[5].clock_error = ms(3_600_000);
    rig.restart(5);
    write_only_by(&mut rig, &[5], 0, 6000);
}

#[test]
fn a_leap_of_all_six_clocks_is_followed() {
    [false, true].into_iter().for_each(|is_told| leap_alike(6, &[0, 1, 2, 3, 4, 5], is_told, 0));
}

/// One of three machines is down, and the wall clock of another is an hour ahead from one moment to the next.
fn leap_an_hour(is_counted_as_a_suspension: bool) {
    let mut rig = Rig::new(Shape { columns: 8, ..Shape::default() });
    rig.players.active = false;
    rig.run(ms(1000));
    rig.hosts[2].crash();
    rig.hosts[0].clock_error = ms(3_600_000);
    if is_counted_as_a_suspension {
        rig.hosts[0].node.as_mut().unwrap().on_suspended(ms(3_600_000));
    }
    rig.run(ms(6000));
    assert_eq!(seconds_ahead(&mut rig, 0), 0, "it goes by a wrong time");
}

#[test]
fn a_node_leaves_out_a_jump_of_its_clock_while_another_machine_is_down() {
    leap_an_hour(false);
}

/// Bug hooks-1680.
#[test]
fn so_does_one_whose_operating_system_counts_that_jump_as_a_suspension() {
    leap_an_hour(true);
}

/// Bug hooks-1361. Packets keep coming, but each of them is old.
#[test]
fn nodes_keep_their_time_while_the_network_holds_every_packet_up() {
    let mut rig = ticking();
    rig.delay = ms(12_000);
    keep_the_right_time(&mut rig, &[0, 1, 2], 30_000);
}

/// Bug hooks-1581. The delay makes the other clocks seem over 10 s behind in both cases, but only in one are they.
#[test]
fn a_slow_network_does_not_make_a_clock_within_the_tolerance_wrong() {
    for (error, is_wrong) in [(9500, false), (10_900, true)] {
        for starts_meanwhile in [false, true] {
            let mut rig = ticking();
            let usual = rig.delay;
            rig.hosts[0].crash();
            rig.hosts[0].clock_error = ms(error);
            if starts_meanwhile {
                rig.delay = ms(800);
            }
            rig.restart(0);
            rig.run(ms(3000));
            rig.delay = ms(800);
            rig.run(ms(8000));
            rig.delay = usual;
            rig.run(ms(8000));
            let Response::Report(report) = rig.order(0, Order::Status) else { panic!("no report") };
            let found = (report.has_wrong_clock, seconds_ahead(&mut rig, 0));
            assert_eq!(found, (is_wrong, if is_wrong { 0 } else { 9 }), "{error} {starts_meanwhile}");
        }
    }
}

/// Bug hooks-1360.
#[test]
fn the_nodes_of_one_machine_do_not_outvote_a_node_that_starts_with_them() {
    let mut rig = Rig::new(Shape { nodes: 4, together: 2, columns: 4, ..Shape::default() });
    rig.players.active = false;
    rig.hosts.iter_mut().for_each(|host| host.crash());
    rig.run(ms(100));
    rig.hosts[..2].iter_mut().for_each(|host| host.clock_error = ms(3_600_000));
    (0..3).for_each(|host| rig.restart(host));
    keep_the_right_time(&mut rig, &[2], 3000);
    rig.restart(3);
    keep_the_right_time(&mut rig, &[2, 3], 1000);
    keep_the_right_time(&mut rig, &[0, 1, 2, 3], 5000);
}

/// Bug hooks-1360.
#[test]
fn a_machine_with_most_of_the_nodes_has_one_vote() {
    for restarts in [false, true] {
        let mut rig = Rig::new(Shape { nodes: 6, together: 4, columns: 8, ..Shape::default() });
        rig.players.active = false;
        for host in 0..4 {
            rig.hosts[host].clock_error = ms(3_600_000);
            if restarts {
                rig.hosts[host].crash();
                rig.restart(host);
            }
        }
        keep_the_right_time(&mut rig, &[4, 5], 1000);
        keep_the_right_time(&mut rig, &[0, 1, 2, 3, 4, 5], 5000);
        for host in 0..6 {
            let Response::Report(report) = rig.order(host, Order::Status) else { panic!("no report") };
            assert_eq!(report.has_wrong_clock, restarts && host < 4, "node {host}");
        }
    }
}

/// How far ahead a node takes the time to be. It is negative if the node is behind.
fn seconds_ahead(rig: &mut Rig, host: usize) -> i64 {
    let answers = rig.ask_as(GATEWAY, host, Message::PresenceReport(Default::default()));
    let Some(Message::PresenceAck(ack)) = answers.last() else { panic!("no answer") };
    (ack.node_time.0 as i64 - (1_800_000_000_000_000 + rig.now.0) as i64) / 1_000_000
}

/// Puts the clocks of the zone's writer and followers so many milliseconds ahead. Returns how far ahead the writer then
/// takes the time to be, in seconds.
fn set_clocks(rig: &mut Rig, errors: [u64; 3]) -> i64 {
    let cast = rig.cast();
    cast.into_iter().zip(errors).for_each(|(host, error)| rig.hosts[host].clock_error = ms(error));
    rig.run(ms(500));
    seconds_ahead(rig, cast[0])
}

#[test]
fn a_node_follows_a_jump_of_its_clock_unless_most_others_have_kept_its_old_time() {
    let mut rig = ticking();
    let jumps = [[60_000, 0, 0], [60_000, 60_000, 0], [60_000; 3], [0; 3], [5000, 0, 0], [0; 3]];
    assert_eq!(jumps.map(|errors| set_clocks(&mut rig, errors)), [0, 60, 60, 0, 5, 0]);

    // The others start with the right time, and then this one's clock is corrected.
    let [_, others @ ..] = rig.cast();
    for other in others {
        rig.hosts[other].clock_error = ms(60_000);
        rig.hosts[other].crash();
        rig.restart(other);
        rig.until("it is ready", ms(10_000), Rig::is_ready);
    }
    assert_eq!(set_clocks(&mut rig, [60_000; 3]), 60);
}

/// Bug hooks-932.
#[test]
fn a_clock_that_has_been_corrected_helps_to_outvote_the_next_wrong_one() {
    let (mut rig, [writer, wrong, _]) = ticking_beside_a_fast_clock(1);
    assert_eq!(set_clocks(&mut rig, [0; 3]), 0);
    assert_eq!(rig.cast()[0], writer);
    assert_eq!(set_clocks(&mut rig, [60_000, 0, 0]), 0, "node {wrong} has no vote");
}

/// Bug hooks-930. The map goes on naming a node that is away only for a moment.
#[test]
fn a_node_that_restarts_at_once_with_a_wrong_clock_is_not_handed_its_writers_back() {
    let mut rig = ticking();
    let ([wrong, ..], now) = (rig.cast(), rig.now);
    rig.hosts[wrong].node.as_mut().unwrap().begin_shutdown(now);
    rig.run(ms(100));
    assert_ne!(rig.role(wrong), Some(Role::Writer));
    rig.hosts[wrong].clock_error = ms(3_600_000);
    rig.hosts[wrong].crash();
    rig.restart(wrong);
    for _ in 0..1000 {
        rig.run(ms(10));
        assert_ne!(rig.role(wrong), Some(Role::Writer), "it was handed the zone");
    }
    rig.until("it is ready", ms(10_000), Rig::is_ready);
    assert_eq!(beats(&mut rig), 20, "the tick waits");
}
