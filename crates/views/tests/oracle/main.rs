//! Compares the frames of a real gateway with a naive evaluation of `testing/checker/frames.md`.
//!
//! Each seed makes up a game's queries, a history of real shards, the lag of each feed, the gateway's budgets, and the
//! client's resumes. The checker judges the same runs, so that a mistake in either model shows as a disagreement.
//! `ORACLE_SEEDS=1000..2000` runs other seeds. A range of one seed also prints the frame that is wrong.

mod closings;
mod definition;
mod feeds;
mod host;
mod judge;
mod marchers;
mod neighbours;
mod others;
mod play;
mod queries;
mod quiet;
#[allow(dead_code)]
#[path = "../../../gateway/tests/gateway/rig.rs"]
mod rig;
mod rooms;
mod scenes;
mod secrets;
mod truth;
mod viewers;
mod world;

use judge::Counts;
use play::{Kind, Play};
use rayon::prelude::*;
use std::time::Duration;
use zonedb_checker::{History, Rules, Setting, ShardLog, Violation};
use zonedb_model::planted::{self, Bug};
use zonedb_model::{ShardId, Timestamp};

fn first_violation(play: &Play) -> Option<Violation> {
    let (schema, retention) = (play.world.schema.clone(), Duration::from_secs(60));
    let mut setting = Setting::new(world::GRID, schema, Rules::Any, retention, Timestamp(0));
    setting.clock_error += Duration::from_millis(world::SKEW_MAX_MS);
    let log = |(shard, batches): (u16, &Vec<_>)| ShardLog {
        shard: ShardId(shard),
        batches: batches.clone(),
        ..ShardLog::default()
    };
    let logs = Vec::from_iter((0..).zip(&play.world.logs).map(log));
    History::new(&setting, &logs).check_client(&play.transcript).violations.into_iter().next()
}

#[test]
fn frames_hold_what_the_definition_says() {
    try_seeds(false, Kind::SPARSE);
}

#[test]
fn frames_hold_it_in_a_crowd_that_takes_short_steps() {
    try_seeds(false, Kind::CROWDED);
}

/// The checker is left out, since it knows no frontiers but those of frames.
#[test]
fn a_made_up_frontier_gets_a_reset() {
    try_seeds(true, Kind::SPARSE);
}

#[test]
fn both_judges_find_each_weaker_rule_for_the_end_of_a_frame() {
    for bug in [
        Bug::FramesPassLateZones,
        Bug::FramesAwaitOnlyAnchors,
        Bug::CloseTimeWithoutLogging,
        Bug::JoinZoneAtItsFloor,
    ] {
        let is_found = |seed: &u64| {
            planted::plant(Some(bug));
            let play = std::panic::catch_unwind(|| Play::run(*seed, false, false));
            planted::plant(None);
            play.is_ok_and(|it| {
                judge::judge(&it, &mut Counts::default(), false).is_err_and(|why| why.starts_with("frame"))
                    && first_violation(&it).is_some()
            })
        };
        println!("{bug:?} is found in seed {}", (0..100).find(is_found).expect("a bug was not found"));
    }
}

fn assert_both_judges_accept(seed: u64) {
    let play = Play::run(seed, false, false);
    judge::judge(&play, &mut Counts::default(), false).unwrap();
    assert_eq!(first_violation(&play).map(|it| it.what), None);
}

#[test]
fn a_query_that_comes_to_name_an_owner_reads_its_rows_in_every_zone_of_the_frontier() {
    assert_both_judges_accept(1434);
}

#[test]
fn a_zone_is_kept_for_a_stray_row_that_is_not_in_the_result() {
    assert_both_judges_accept(3692);
}

#[test]
fn rows_that_depart_as_a_column_stops_naming_their_owner_lead_to_no_zone() {
    [1567, 3494, 3996].into_iter().for_each(assert_both_judges_accept);
}

#[test]
fn an_absent_owner_may_be_followed_before_the_zones_of_its_later_life_count() {
    assert_both_judges_accept(805);
}

#[test]
fn a_frame_that_follows_an_empty_one_ends_in_all_that_had_been_heard_by_then() {
    judge::judge(&Play::run(20, false, true), &mut Counts::default(), false).unwrap();
}

#[test]
fn a_frame_does_not_stop_short_of_changes_outside_a_mirrors_window() {
    judge::judge(&Play::run(293, false, true), &mut Counts::default(), false).unwrap();
}

fn try_seeds(lies: bool, kind: Kind) {
    let seeds =
        std::env::var("ORACLE_SEEDS").unwrap_or(if kind.is_crowded { "0..20" } else { "0..100" }.into());
    let (first, end) = seeds.split_once("..").expect("ORACLE_SEEDS is a range");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let try_seed = |seed| {
        let (play, mut counts) = (Play::run_of(kind, seed, lies), Counts::default());
        let violation = if lies { None } else { first_violation(&play) };
        match (judge::judge(&play, &mut counts, seeds.end - seeds.start == 1).err(), violation) {
            (None, None) => Ok(counts),
            (evaluator, checker) => {
                Err(format!("The evaluator: {}\n  The checker: {checker:?}", evaluator.unwrap_or_default()))
            }
        }
    };
    let outcomes = seeds.clone().into_par_iter().map(|seed| {
        let outcome = std::panic::catch_unwind(|| try_seed(seed)).unwrap_or(Err("It panicked.".into()));
        outcome.inspect_err(|what| println!("Seed {seed}\n  {what}")).ok()
    });
    let outcomes: Vec<_> = outcomes.collect();
    let total = |count: fn(&Counts) -> usize| outcomes.iter().flatten().map(count).sum::<usize>();
    let changes = total(|it| it.changes);
    let (entries, joins) = (total(|it| it.entries_between_changes), total(|it| it.joining_shards));
    println!(
        "{} frames, {changes} changes, {entries} entries between them, {joins} joins",
        total(|it| it.frames)
    );
    let refused = total(|it| it.refused_claims);
    let seals = total(|it| it.whole_seals);
    println!("{seals} whole seals, {refused} made-up frontiers refused");
    assert_eq!(outcomes.iter().filter(|it| it.is_none()).count(), 0, "some seeds failed");
    assert!(entries > 0 && joins > 0, "the runs tried too little");
    assert!(seals < total(|it| it.frames) && (!lies || refused > 0));
}
