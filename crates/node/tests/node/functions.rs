//! What a node tells operators of each function. The runs here take simulated time: see `Timed` in the rig.

use crate::rig::{GATEWAY, ZONE, ms};
use crate::slow_scripts::World;
use zonedb_format::Message;
use zonedb_format::functions::{FunctionReport, FunctionStats};
use zonedb_format::operator::{Order, Response};
use zonedb_model::Value;

const MORE: &str = r#"
    export const moody = call(player, { mood: t.u32() }, (ctx, { mood }) => {
      if (mood === 1) ctx.reject("not today");
      if (mood === 2) throw new Error("a secret");
      if (mood === 3) return "x".repeat(20_000);
    });"#;

fn report(world: &mut World) -> FunctionReport {
    let Response::Functions(report) = world.rig.order(world.writer(ZONE), Order::Functions) else { panic!() };
    report
}

fn stats(world: &mut World, name: &str) -> FunctionStats {
    report(world).functions.into_iter().find(|it| it.name == name).expect(name)
}

fn call(world: &mut World, name: &str, number: i64) {
    let request = world.request_by(world.keys(ZONE).next().unwrap(), ZONE, name, &[Value::Int(number)]);
    world.ask_until_answered(world.writer(ZONE), vec![request]);
}

#[test]
fn rejections_and_failures_are_counted_apart_with_the_error_that_the_caller_is_not_told() {
    let mut world = World::new(1, MORE);
    [0, 1, 1, 2, 0].into_iter().for_each(|mood| call(&mut world, "moody", mood));
    let FunctionStats { total, last_error, .. } = stats(&mut world, "moody");
    assert_eq!((total.runs, total.rejected, total.failed), (5, 2, 1));
    assert!(last_error.unwrap().text.contains("a secret"));

    // The game returns, and the shard refuses the result.
    call(&mut world, "moody", 3);
    let FunctionStats { total, last_error, .. } = stats(&mut world, "moody");
    assert_eq!((total.runs, total.rejected, total.failed), (6, 2, 2));
    assert!(last_error.unwrap().text.contains("at most"));
    assert_eq!(report(&mut world).shards, [ZONE]);
}

#[test]
fn a_slow_function_has_its_time_and_throttling_reported_until_the_next_publish() {
    let mut world = World::new(1, "");
    [7, 30, 3].into_iter().for_each(|time| call(&mut world, "hog", time));
    let hog = stats(&mut world, "hog");
    assert_eq!((hog.total.time, hog.recent.time, hog.longest), (ms(40), ms(40), Some((ms(30), ZONE))));
    world.rig.run(ms(10_000));
    let hog = stats(&mut world, "hog");
    assert_eq!((hog.total.runs, hog.recent.runs, hog.throttled_shards), (3, 0, 0));

    call(&mut world, "timers", 20);
    world.rig.run(ms(1000));
    assert_eq!(stats(&mut world, "slow").throttled_shards, 1);
    world.publish("");
    world.rig.run(ms(1000));
    assert!(report(&mut world).functions.iter().all(|it| it.name != "hog"));
}

#[test]
fn only_an_operator_is_told() {
    let mut world = World::new(1, "");
    let order = Message::Order { ticket: 1, order: Order::Functions };
    let answers = world.rig.ask_as(GATEWAY, world.writer(ZONE), order);
    assert!(!answers.iter().any(|it| matches!(it, Message::Response { .. })), "{answers:?}");
}
