//! Runs in which little happens, so that a cache is kept for long, and in which its client's neighbours come and go.
//! Their other queries have fixed centres far outside the world.

use crate::neighbours::seeds;
use crate::play::{Kind, Play};
use crate::queries::{Centre, Order, Scope, Select};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use zonedb_model::Point;
use zonedb_model::planted::{self, Bug};

const ROUNDS: usize = 300;
const IN_ROOMS: Kind = Kind { has_rooms: true, ..Kind::CROWDED };

fn around(table: &'static str, centre: Centre, radius_mm: i32, count: Option<usize>) -> Vec<Select> {
    vec![Select {
        tables: vec![table],
        scope: Scope::Around(centre, radius_mm),
        secret_below: None,
        order: count.map(|_| Order::Nearest),
        count: count.unwrap_or(1),
        hides_place: false,
        conditions: Vec::new(),
    }]
}

/// Half of the clients watch a player's nearest one or two rows. The others' wide views widen their groups' windows.
fn narrow_or_wide(table: &'static str, key: u64, random: &mut SmallRng) -> Vec<Vec<Select>> {
    let count = (table == "player").then(|| random.random_range(1..=2));
    let radius_mm = if count.is_some() { 200_000 } else { 400_000 };
    Vec::from(
        ["guild", "guild", "thing"].map(|seen| around(seen, Centre::Row("player", key), radius_mm, count)),
    )
}

/// Circles that reach both the world and the plane on which gateways keep the rooms, or only one of them.
fn from_outside(_: &'static str, _: u64, random: &mut SmallRng) -> Vec<Vec<Select>> {
    let query = |count| {
        let x = *[-999_000_000, -900_000_000, -400_000_000, -1_000_000].choose(random).unwrap();
        let y = *[0, -5_000_000, 20_000].choose(random).unwrap();
        around(
            ["thing", "player"].choose(random).unwrap(),
            Centre::Point(Point { x, y }),
            1_000_000_000,
            count,
        )
    };
    Vec::from([Some(1), Some(3), Some(12), None].map(query))
}

impl Play {
    fn run_quietly(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(!seed);
        let mut play =
            Self::asking(narrow_or_wide, [Kind::CROWDED, IN_ROOMS][seed as usize % 2], seed, |_| {});
        let mut is_away = vec![false; play.clients.len()];
        let mut narrow = 0;
        for round in 0..ROUNDS {
            // The clients with wide views come and go together. Of the others, one at a time is present.
            let has_wide = round % 2 == 0;
            if has_wide {
                narrow = 2 * random.random_range(0..play.clients.len() / 2) + 1;
            }
            for (client, is_away) in is_away.iter_mut().enumerate() {
                play.present = client;
                let is_wide = play.queries[play.repertoire.start][0].order.is_none();
                let (now, connection) = (play.rig.now, play.connection);
                match (std::mem::replace(is_away, !(client == narrow || is_wide && has_wide)), *is_away) {
                    (true, false) => play.connect(),
                    (false, true) => play.rig.gateway.on_disconnect(now, connection),
                    _ => {}
                }
            }
            for _ in 0..random.random_range(1..5) {
                play.pass(if random.random_bool(0.03) { 3000 } else { random.random_range(0..150) });
                if random.random_bool(0.05) {
                    play.stir(8);
                }
                // Guilds cross borders, and only a guild that has landed can be moved again.
                play.world.settle();
                play.world.nudge(&mut random);
            }
            play.pass(50);
        }
        play.clients.retain(|_| !is_away.remove(0));
        play.let_all_catch_up();
        play
    }
}

/// Bug frames-1.
#[test]
fn a_nearest_k_stays_true_through_quiet_spells_while_neighbours_come_and_go() {
    seeds(0..40).into_par_iter().for_each(|seed| {
        assert_eq!(Play::run_quietly(seed).objections(false), [None, None], "seed {seed}");
    });
}

#[test]
fn a_rim_that_its_group_does_not_watch_is_found() {
    let is_found = |seed: &u64| {
        planted::plant(Some(Bug::GroupKeepsUnwatchedRim));
        let play = std::panic::catch_unwind(|| Play::run_quietly(*seed));
        planted::plant(None);
        play.is_err_and(|panic| panic.downcast_ref::<String>().is_some_and(|it| it.contains("new search")))
    };
    let found = (0..120).into_par_iter().find_first(is_found);
    println!("It is found in seed {}", found.expect("the bug was not found"));
}

/// Bug frames-2.
#[test]
fn a_circle_around_a_point_outside_the_world_has_no_row_of_a_room() {
    seeds(0..4).into_par_iter().for_each(|seed| {
        let mut play = Play::asking(from_outside, IN_ROOMS, seed, |_| {});
        for _ in 0..100 {
            play.stir(8);
            play.pass(20);
        }
        play.let_all_catch_up();
        assert_eq!(play.objections(seeds(0..4).count() == 1), [None, None], "seed {seed}");
    });
}
