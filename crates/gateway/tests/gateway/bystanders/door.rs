//! The room that a thread grants to newcomers while its crowd is late, or its host stops it now and then.

use super::*;
use std::ops::Range;
use zonedb_model::planted::{Bug, plant};

const DANCE: Duration = Duration::from_millis(70);
const LOOK_EVERY: Duration = Duration::from_millis(50);

impl World {
    /// These players leave, so that they can log in later.
    fn log_out(&mut self, keys: Range<u64>) {
        for key in keys {
            self.rig.gateway.on_disconnect(self.rig.now, ConnectionId(key));
            let player = &mut self.players[key as usize];
            (player.connection, player.next_step) = (None, Moment(u64::MAX));
        }
    }

    /// Lets these players in as an edge would, while `play` passes the time between two looks at the openings. Returns how
    /// many have come within the `span`.
    fn let_in(
        &mut self,
        mut keys: impl Iterator<Item = u64>,
        span: Duration,
        mut play: impl FnMut(&mut Self),
    ) -> usize {
        let (end, mut openings, mut count) = (self.rig.now + span, 0.0, 0);
        while self.rig.now < end {
            let before = self.rig.now;
            play(self);
            let rate = self.rig.gateway.openings().a_second.unwrap_or(4000);
            openings = f64::fract(openings) + f64::from(rate) * (self.rig.now - before).as_secs_f64();
            for key in keys.by_ref().take(openings as usize) {
                let client = self.rig.connect(key, None);
                self.rig.gateway.on_client(
                    self.rig.now,
                    client,
                    ClientMessage::Subscribe(subscription("others")),
                );
                let player = &mut self.players[key as usize];
                (player.connection, player.next_step) = (Some(client), self.rig.now + CALM_STEP);
                count += 1;
            }
        }
        count
    }
}

/// Bug brink-3. One newcomer in ten joins the crowd.
#[test]
fn a_crowd_that_is_too_dense_keeps_nobody_from_logging_in_elsewhere() {
    for (bug, expected) in [(None, 100), (Some(Bug::DoorGoesByCrowds), 0)] {
        plant(bug);
        let mut world = World::new();
        world.log_out(CROWD - 10..CROWD + 90);
        let [_, crowd] = world.play(4, DANCE);
        assert!(crowd.refusals > 0, "{crowd:?}");
        let keys = (0..100).map(|index| {
            if index % 10 == 0 { CROWD - 1 - index / 10 } else { CROWD + index - index / 10 - 1 }
        });
        let count = world.let_in(keys, 2 * CALM_STEP, |world| _ = world.play_for(LOOK_EVERY, DANCE));
        assert_eq!(count, expected);
    }
}

/// In a world of few zones, everybody is in a crowd.
#[test]
fn newcomers_who_would_join_a_late_crowd_wait_until_it_has_room() {
    let layout = Layout { crowd: 600, bystanders: 0, ..SQUARE };
    let mut world = World::of(layout, 1, |_| {});
    world.log_out(CROWD..600);
    world.slowness = SLOWNESS;
    world.play(4, DANCE);
    let mut keys = CROWD..600;
    let dance = |world: &mut World| _ = world.play_for(LOOK_EVERY, DANCE);
    let counts = [10, 40].map(|seconds| world.let_in(&mut keys, seconds * CALM_STEP, dance));
    println!("{counts:?}");
    assert!(counts[0] < 80 && counts[1] < 20, "{counts:?}");
    world.slowness = 1;
    world.let_in(&mut keys, 5 * CALM_STEP, |world| _ = world.play_for(LOOK_EVERY, CALM_STEP));
    assert!(keys.is_empty());
}

/// Bug brink-6. The host stops the thread for 50 ms four times a second.
#[test]
fn short_stutters_keep_nobody_out() {
    for (bug, is_open) in [(None, true), (Some(Bug::DoorGoesByLastRound), false)] {
        plant(bug);
        let mut world = World::of(Layout { crowd: 0, bystanders: 1500, ..SQUARE }, 4, |config| {
            config.shortest_tick = config.longest_tick;
        });
        world.log_out(1100..1500);
        let mut looks = 0;
        let mut stutter = |world: &mut World| {
            looks += 1;
            if looks % 5 == 0 {
                world.rig.now = world.rig.now + LOOK_EVERY;
            } else {
                world.play_for(LOOK_EVERY, CALM_STEP);
            }
            // A thread spends its spare time on shorter ticks, so it seems busy.
            world.rig.gateway.on_worked(LOOK_EVERY / 2);
        };
        (0..100).for_each(|_| stutter(&mut world));
        let count = world.let_in(1100..1500, 2 * CALM_STEP, stutter);
        assert!(if is_open { count == 400 } else { count < 40 }, "{count} have come");
    }
}

/// Lets thousands in who make no calls. Returns the most that lack their results at once, and when the last has its own.
fn idle_storm() -> (usize, Duration) {
    const STORM: u64 = 12_000;
    let layout = Layout { crowd: 0, bystanders: 0, strangers: 0, ..SQUARE };
    let mut world = World::of(layout, 0, |_| {});
    let table = world.rig.gateway.map().unwrap().game.schema.table_named("player").unwrap().id;
    world.players = Layout { bystanders: STORM, ..layout }.players(table);
    world.log_out(0..STORM);
    world.slowness = 20;
    let (began, mut keys, mut most) = (world.rig.now, 0..STORM, 0);
    let waiting = |world: &World| {
        world.players.iter().filter(|it| it.connection.is_some() && it.frontier.is_empty()).count()
    };
    while !keys.is_empty() || waiting(&world) > 0 {
        assert!(world.rig.now - began < Duration::from_secs(60), "{keys:?} are still outside");
        world.let_in(&mut keys, 4 * LOOK_EVERY, |world| {
            world.players.iter_mut().for_each(|it| it.next_step = Moment(u64::MAX));
            world.play_for(LOOK_EVERY, CALM_STEP);
        });
        most = most.max(waiting(&world));
    }
    (most, world.rig.now - began)
}

/// Bug brink-9.
#[test]
fn a_storm_of_idle_logins_is_let_in_no_faster_than_its_snapshots_are_made() {
    let [braked, unbraked] = [None, Some(Bug::IdleLoginsHaveNoBrake)].map(|bug| {
        plant(bug);
        idle_storm()
    });
    println!("{braked:?}, and without the brake {unbraked:?}");
    assert!(2 * braked.0 < unbraked.0 && braked.1 < unbraked.1 * 5 / 4, "{braked:?}, against {unbraked:?}");
}
