//! Runs in which rows and centres pass between the open world and rooms, which are made and deleted meanwhile.

use crate::judge::{Counts, judge};
use crate::play::{Kind, Play};
use crate::queries::Select;
use crate::world::{GRID, KEYS};
use crate::{first_violation, neighbours, try_seeds};
use rand::rngs::SmallRng;
use zonedb_model::planted::{self, Bug};
use zonedb_model::{Key, RowId, TableId};
use zonedb_views::mirror::Spot;

const SPARSE: Kind = Kind { has_rooms: true, ..Kind::SPARSE };
const CROWDED: Kind = Kind { has_rooms: true, ..Kind::CROWDED };

const DEN: TableId = TableId(0);

/// The key of a den that has the home of den 1, and the same words in a history's index.
pub fn twin() -> Key {
    let likeness = |key| (GRID.home(key), Spot::with(RowId::new(DEN, key)).hash() >> 56);
    (KEYS + 1..).map(Key).find(|key| likeness(*key) == likeness(Key(1))).unwrap()
}

impl Play {
    pub fn with_rooms(random: SmallRng, queries: Vec<Vec<Select>>, calls: &str, kind: Kind) -> Self {
        let stay = if kind.is_crowded { "60" } else { "4 * ROOTEDNESS" };
        let head = format!("const TWIN = {}, STEPS_A_STAY = {stay};\n{}", twin().0, include_str!("rooms.ts"));
        let mut play = Self::of_game(random, queries, &head, &[calls, include_str!("evictions.ts")].concat());
        assert_eq!(play.world.schema.table_named("den").unwrap().id, DEN);
        play.world.use_room(true, twin());
        for key in (1..=KEYS).map(Key) {
            [false, true].into_iter().for_each(|is_den| play.world.use_room(is_den, key));
        }
        play
    }
}

#[test]
fn frames_hold_what_the_definition_says_in_rooms() {
    try_seeds(false, SPARSE);
}

#[test]
fn frames_hold_it_in_crowded_rooms() {
    try_seeds(false, CROWDED);
}

#[test]
fn a_made_up_frontier_gets_a_reset_in_rooms() {
    try_seeds(true, SPARSE);
}

#[test]
fn the_frames_of_groups_hold_it_in_rooms() {
    neighbours::try_groups(CROWDED);
}

#[test]
fn groups_in_rooms_make_the_frames_and_the_seals_that_single_streams_do() {
    neighbours::compare_with_single_streams(CROWDED);
}

#[test]
fn both_judges_find_a_view_that_passes_a_wall() {
    for bug in [Bug::RoomsOverlap, Bug::StepsPassWalls] {
        let is_found = |seed: &u64| {
            planted::plant(Some(bug));
            let play = std::panic::catch_unwind(|| Play::run_of(CROWDED, *seed, false));
            planted::plant(None);
            play.is_ok_and(|it| {
                judge(&it, &mut Counts::default(), false).is_err_and(|why| why.starts_with("frame"))
                    && first_violation(&it).is_some()
            })
        };
        println!("{bug:?} is found in seed {}", (0..20).find(is_found).expect("a bug was not found"));
    }
    neighbours::assert_both_judges_find(Bug::GroupSeesThroughWalls, CROWDED);
}
