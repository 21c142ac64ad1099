//! Compares the frames of a real gateway with a naive evaluation of "What a frame holds" in `docs/guarantees.md`.
//!
//! Each seed makes up a game's queries, a history of real shards, the lag of each feed, the gateway's budgets, and the
//! client's resumes. The checker judges the same runs, so that a mistake in either model shows as a disagreement.
//! `ORACLE_SEEDS=1000..2000` runs other seeds.

mod definition;
mod feeds;
mod judge;
mod play;
mod queries;
#[allow(dead_code)]
#[path = "../../../gateway/tests/gateway/rig.rs"]
mod rig;
mod truth;
mod world;

use judge::Counts;
use play::Play;
use std::time::Duration;
use zonedb_checker::{History, Rules, Setting, ShardLog, Violation};
use zonedb_model::{ShardId, Timestamp};

fn first_violation(play: &Play) -> Option<Violation> {
    let (schema, retention) = (play.world.schema.clone(), Duration::from_secs(60));
    let setting = Setting::new(world::GRID, schema, Rules::Any, retention, Timestamp(0));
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
    let seeds = std::env::var("ORACLE_SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").expect("ORACLE_SEEDS is a range");
    let (mut counts, mut failures) = (Counts::default(), 0);
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let verdicts = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            let play = Play::run(seed);
            (judge::judge(&play, &mut counts).err(), first_violation(&play))
        }));
        if !matches!(verdicts, Ok((None, None))) {
            let (evaluator, checker) = verdicts.unwrap_or((Some("a panic".into()), None));
            println!(
                "Seed {seed}\n  The evaluator: {}\n  The checker: {checker:?}",
                evaluator.unwrap_or_default()
            );
            failures += 1;
        }
    }
    println!("{counts:?}");
    assert_eq!(failures, 0);
    assert!(counts.entries_between_changes > 0 && counts.joining_shards > 0, "the runs tried too little");
}
