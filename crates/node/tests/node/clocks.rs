//! A wall clock that was far ahead does no harm once it is right again.

use crate::rig::{GATEWAY, Rig, Shape, ZONE, ms};
use std::time::Duration;
use zonedb_model::operator::Role;
use zonedb_model::request::{Answer, Ask, Call, Request};
use zonedb_model::{CallId, Cells, Key, Message, RowId, SessionId, TableId, Timestamp};

const YEAR: Duration = Duration::from_secs(365 * 86_400);

/// A cluster of one zone, which forgets the calls to a key with no row after two seconds.
struct Forgetful {
    rig: Rig,
    players: u64,
}

impl Forgetful {
    /// The nodes start with clocks that are this far ahead.
    fn new(clock_error: Duration) -> Self {
        let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
        rig.players.active = false;
        for host in &mut rig.hosts {
            let limits = &mut host.config.limits.shard;
            (limits.session_life, limits.pointer_life, host.clock_error) = (ms(2000), ms(2000), clock_error);
            host.crash();
        }
        (0..rig.hosts.len()).for_each(|host| rig.restart(host));
        rig.until("it is ready", ms(10_000), Rig::is_ready);
        Self { rig, players: 1000 }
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
        self.rig.hosts[writer].inbox.push((GATEWAY, Message::Request(request)));
        self.rig.run(ms(200));
        let is_reply = |it: &mut Message| matches!(it, Message::Reply(reply) if reply.ticket == self.players);
        let Some(Message::Reply(reply)) = self.rig.received.extract_if(.., is_reply).last() else {
            panic!("no reply")
        };
        reply.result.unwrap()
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

/// The bug hooks-9 is only partly fixed: nodes believe a clock that most of them start with.
#[test]
#[should_panic(expected = "new players are locked out")]
fn so_does_one_whose_nodes_have_all_started_with_such_a_clock() {
    let mut world = Forgetful::new(YEAR);
    world.live_with(YEAR);
    world.check_that_new_players_are_served();
}

/// A cluster of one zone, whose tick takes effect every 100 ms.
fn ticking() -> Rig {
    let source = format!(
        r#"{}
        import {{ everyRow, onZoneStart }} from "zonedb";
        export const drum = table({{ id: t.key(), at: t.position(), beats: t.int(0) }});
        export const begin = onZoneStart((ctx) => void ctx.insert(drum, {{ at: ctx.zone.centre, beats: 0 }}));
        export const beat = everyRow(drum, 100, (ctx, {{ id, beats }}) => void ctx.update(drum, id, {{ beats: beats + 1 }}));"#,
        zonedb_script::DRIFTMERE
    );
    let game = zonedb_script::compile(&zonedb_script::Sources::single(&source), None).unwrap();
    let mut rig = Rig::with_game(Shape { columns: 1, ..Shape::default() }, game.into());
    rig.players.active = false;
    assert_eq!(beats(&mut rig), 20);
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

/// The rest of bug hooks-853, which is open: only the survivor with the longer log can be elected.
#[test]
#[should_panic(expected = "it was elected")]
fn a_node_with_a_wrong_clock_does_not_write_though_it_has_the_longest_log() {
    let (mut rig, [writer, wrong, right]) = ticking_beside_a_fast_clock(1);
    rig.lose(move |from, to, _| (from, to) == (writer, right));
    rig.run(ms(150));
    rig.hosts[writer].crash();
    for _ in 0..300 {
        rig.run(ms(10));
        assert_ne!(rig.role(wrong), Some(Role::Writer), "it was elected");
    }
}

/// Puts the clocks of the zone's writer and followers so many milliseconds ahead. Returns how far ahead the writer then
/// takes the time to be, in seconds.
fn set_clocks(rig: &mut Rig, errors: [u64; 3]) -> u64 {
    let cast = rig.cast();
    cast.into_iter().zip(errors).for_each(|(host, error)| rig.hosts[host].clock_error = ms(error));
    rig.run(ms(500));
    let answers = rig.ask_as(GATEWAY, cast[0], Message::PresenceReport(Default::default()));
    let Some(Message::PresenceAck(ack)) = answers.last() else { panic!("no answer") };
    (ack.node_time - Timestamp(1_800_000_000_000_000 + rig.now.0)).as_secs()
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
