//! Runs in which many changes are of columns that no query shows. Views pass over most of those without judging them.

use crate::neighbours::{assert_both_judges_find, compare_in_lockstep, seeds};
use crate::play::{Kind, Play};
use rayon::prelude::*;
use std::time::Duration;
use zonedb_model::planted::Bug;

const SECRETS: Kind = Kind { has_secrets: true, ..Kind::DENSE };

#[test]
fn frames_hold_what_the_definition_says_among_hidden_updates() {
    seeds(0..6).into_par_iter().for_each(|seed| {
        let kind = Kind { has_viewers: seed % 3 == 1, has_rooms: seed % 3 == 2, ..SECRETS };
        assert_eq!(Play::run_neighbours(kind, seed).objections(false), [None, None], "seed {seed}");
    });
}

#[test]
fn groups_make_the_frames_of_single_streams_among_hidden_updates() {
    seeds(0..2).into_par_iter().for_each(|seed| {
        let tick = Duration::from_millis([10, 60][seed as usize % 2]);
        let metrics = compare_in_lockstep(SECRETS, seed, tick).rig.gateway.metrics();
        assert!(3 * metrics.frames_in_groups > metrics.frames, "the run tried too little");
    });
}

#[test]
fn both_judges_find_an_edge_that_passes_a_silent_update_without_its_op() {
    [Bug::EdgesPassSilentRows, Bug::GroupsEdgesPassSilentRows]
        .into_par_iter()
        .for_each(|bug| assert_both_judges_find(bug, SECRETS));
}
