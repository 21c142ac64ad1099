//! Runs whose clients also follow other rows, read their columns and keep lists, so that groups serve bound selections.

use crate::neighbours::{self, compare_in_lockstep, seeds};
use crate::play::{Kind, Play};
use crate::queries::{self, Select, queries_around};
use rand::Rng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use std::time::Duration;
use zonedb_model::planted::Bug;
use zonedb_model::rare;

const SPARSE: Kind = Kind { follows_others: true, ..Kind::SPARSE };
const CROWDED: Kind = Kind { follows_others: true, ..Kind::CROWDED };
const IN_ROOMS: Kind = Kind { has_rooms: true, ..CROWDED };

/// A few of the usual queries around one row, and as many of any kind. One select may be of each sort.
pub fn queries_with_others(table: &'static str, key: u64, random: &mut SmallRng) -> Vec<Vec<Select>> {
    let mut all = queries_around(table, key, random).split_off(2);
    for _ in 0..all.len() {
        let mut query = queries::query(random);
        if random.random_bool(0.3) {
            query.iter_mut().for_each(|select| select.add_viewer(false, random));
        }
        if let [only] = &query[..]
            && only.tables.iter().all(|table| !["guild", "ware"].contains(table))
            && random.random_bool(0.3)
        {
            query.push(all[1][0].clone());
        }
        all.push(query);
    }
    all
}

#[test]
fn the_frames_of_groups_hold_it_for_other_rows_and_lists() {
    let try_seed = |seed: u64| {
        rare::take();
        let mut play = Play::run_neighbours([SPARSE, CROWDED, IN_ROOMS][seed as usize % 3], seed);
        let updates = rare::take().get("gateway: a group sends the update of a followed row").copied();
        assert_eq!(play.objections(false), [None, None], "seed {seed}");
        updates.unwrap_or(0)
    };
    assert!(seeds(0..12).into_par_iter().map(try_seed).sum::<u64>() > 100, "the runs tried too little");
}

#[test]
fn groups_with_other_rows_and_lists_make_the_frames_and_the_seals_that_single_streams_do() {
    let try_seed = |seed: u64| {
        let kind = [SPARSE, CROWDED, IN_ROOMS][seed as usize % 3];
        let metrics = compare_in_lockstep(kind, seed, Duration::from_millis(8)).rig.gateway.metrics();
        [metrics.frames, metrics.frames_in_groups]
    };
    let all: Vec<_> = seeds(0..6).into_par_iter().map(try_seed).collect();
    let [frames, in_groups] = [0, 1].map(|index| all.iter().map(|it| it[index]).sum::<u64>());
    assert!(3 * in_groups > frames, "the runs tried too little");
}

#[test]
fn both_judges_find_a_group_that_keeps_the_last_row_of_a_list() {
    neighbours::assert_both_judges_find(Bug::GroupKeepsLastRow, CROWDED);
}
