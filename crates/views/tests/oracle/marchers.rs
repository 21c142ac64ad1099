//! Runs whose anchors keep crossing a border, so that groups serve frames in which zones join and leave.

use crate::neighbours::{assert_both_judges_find, compare_in_lockstep, seeds};
use crate::play::{Kind, Play};
use crate::queries::{Scope, Select, queries_around};
use rand::Rng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use std::time::Duration;
use zonedb_model::planted::{Bug, plant};
use zonedb_model::rare;

const MARCHING: Kind = Kind { is_marching: true, ..Kind::CROWDED };

/// The usual queries around one row, less the fixed areas. Each area is so small that it often overlaps only one zone.
pub fn queries_on_march(table: &'static str, key: u64, random: &mut SmallRng) -> Vec<Vec<Select>> {
    let mut all = queries_around(table, key, random).split_off(2);
    for select in all.iter_mut().flatten() {
        if let Scope::Around(_, radius_mm) = &mut select.scope {
            *radius_mm = 1000 * random.random_range(6..20);
            select.count = random.random_range(1..6);
        }
    }
    let belongings = all[all.len() - 2].clone();
    all.extend([belongings.clone(), belongings]);
    all
}

/// How often a member has travelled within a group since the last call, and how often a second group has been formed.
fn take_travels() -> [u64; 2] {
    let counts = rare::take();
    ["gateway: a member of a group travels", "gateway: members that reach further zones form a second group"]
        .map(|name| counts.get(name).copied().unwrap_or(0))
}

fn assert_enough_travels(run: impl Fn(u64) + Sync, seeds: std::ops::Range<u64>) {
    let count = |seed| (take_travels(), run(seed), take_travels()).2;
    let [travels, joins] =
        seeds.into_par_iter().map(count).reduce(|| [0; 2], |a, b| [a[0] + b[0], a[1] + b[1]]);
    println!("{travels} frames with travels, and {joins} second groups");
    assert!(travels > 100 && joins > 30, "the runs tried too little");
}

#[test]
fn the_frames_of_groups_hold_it_on_the_march() {
    let run = |seed| {
        assert_eq!(Play::run_neighbours(MARCHING, seed).objections(false), [None, None], "seed {seed}")
    };
    assert_enough_travels(run, seeds(0..12));
}

#[test]
fn groups_on_the_march_make_the_frames_and_the_seals_of_single_streams_at_any_tick() {
    let run = |seed| {
        _ = compare_in_lockstep(MARCHING, seed, Duration::from_millis([10, 40, 200][seed as usize % 3]))
    };
    assert_enough_travels(run, seeds(0..6));
}

#[test]
fn both_judges_find_a_group_that_reads_a_zone_before_its_member_reaches_it() {
    assert_both_judges_find(Bug::GroupReadsUnreachedZones, MARCHING);
}

#[test]
fn groups_leave_the_crossing_of_a_large_owner_to_its_stream_while_its_rows_follow() {
    [None, Some(Bug::GroupLeavesRowsBehind)].into_par_iter().for_each(|bug| {
        let differs = |seed| {
            plant(bug);
            let (kind, tick) = (Kind { has_large_owners: true, ..MARCHING }, Duration::from_millis(10));
            let outcome = std::panic::catch_unwind(|| _ = compare_in_lockstep(kind, seed, tick));
            plant(None);
            outcome.is_err()
        };
        assert_eq!(seeds(0..2).any(differs), bug.is_some(), "{bug:?}");
    });
}
