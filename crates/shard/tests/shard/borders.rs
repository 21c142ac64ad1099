//! Seeing over borders, with the test in the place of the nodes that carry the updates.

use crate::world::{SHARDS, World, point};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::{ShardId, Value};
use zonedb_shard::{BorderReception, Limits};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

/// The world's zones are one metre wide. `look` returns the x, in millimetres, of each row that it sees.
const GAME: &str = r#"import { call, t, table } from "zonedb";
export const thing = table({ id: t.key(), at: t.position() }).visibleAcross(0.3);
export const hidden = table({ id: t.key(), at: t.position() });
export const join = call(thing, { at: t.point() }, (ctx, { at }) => { ctx.insert(thing, { id: ctx.caller, at }); });
export const move = call(thing, { at: t.point() }, (ctx, { at }) => ctx.update(thing, ctx.caller, { at }));
export const quit = call(thing, {}, (ctx) => ctx.delete(thing, ctx.caller));
const near = (ctx, radius, of = thing) => ctx.nearby(of, ctx.get(thing, ctx.caller).at, radius);
export const look = call(thing, {}, (ctx) => near(ctx, 0.3).map((row) => Math.round(row.at.x * 1000)));
export const stare = call(thing, {}, (ctx) => near(ctx, 0.4).length);
export const peek = call(thing, {}, (ctx) => near(ctx, 0.1, hidden).length);
export const push = call(thing, {}, (ctx) => ctx.delete(thing, near(ctx, 0.3)[1].id));
"#;

/// A world in which A and B have each other's snapshots, and a row at each of these places.
fn world<const N: usize>(places: [i32; N]) -> (World, [u64; N]) {
    let mut world = World::running(GAME);
    let keys = places.map(|x| {
        let key = world.join(A, A);
        world.call(key, "move", &[point(x, 500)]).unwrap();
        key
    });
    world.zone(A).writer.send_border_snapshot(B);
    world.zone(B).writer.send_border_snapshot(A);
    exchange(&mut world);
    (world, keys)
}

fn carry(world: &mut World, from: ShardId) -> Vec<BorderReception> {
    let updates = world.zone(from).writer.take_border_updates(true);
    updates.into_iter().map(|update| world.zone(update.to).writer.receive_border_update(update)).collect()
}

fn exchange(world: &mut World) {
    assert_eq!([carry(world, A), carry(world, B)], [[BorderReception::Taken]; 2]);
}

/// Makes a call in one shard, and neither commits it nor lets anything follow from it.
fn run(world: &mut World, shard: ShardId, key: u64, name: &str, args: &[Value]) -> Value {
    use zonedb_format::request::{Answer, Ask, Outcome, Request};
    let ask = Ask::Call(world.new_call(key, name, args));
    match world.request(&Request { ticket: 0, shard, awaiting: None, ask }).result {
        Ok(Answer::Done { outcome: Outcome::Committed(value), .. }) => value,
        other => panic!("{other:?}"),
    }
}

fn look(world: &mut World, shard: ShardId, key: u64) -> Vec<i64> {
    let Value::List(seen) = run(world, shard, key, "look", &[]) else { panic!("`look` returns a list") };
    seen.iter().filter_map(Value::as_int).collect()
}

#[test]
fn logic_sees_the_committed_rows_of_a_neighbour_nearest_first_and_logs_the_position() {
    let (mut world, [watcher, _, other, _]) = world([900, 700, 1050, 1250]);
    assert_eq!(look(&mut world, A, watcher), [900, 1050, 700]);
    run(&mut world, B, other, "move", &[point(1010, 500)]);
    exchange(&mut world);
    assert_eq!(look(&mut world, A, watcher), [900, 1050, 700], "an uncommitted change was seen");
    world.commit(B);
    exchange(&mut world);
    assert_eq!(look(&mut world, A, watcher), [900, 1010, 700]);
    world.commit(A);
    let (story, position) = (world.history(A).pop().unwrap().1, world.zone(B).writer.committed());
    assert_eq!((Vec::from_iter(story.reads.iter()), story.searches.len()), (vec![(B, position)], 1));

    world.call(other, "quit", &[]).unwrap();
    exchange(&mut world);
    assert_eq!(look(&mut world, A, watcher), [900, 700]);
}

#[test]
fn a_row_that_crosses_is_seen_once_from_both_sides_at_every_step() {
    let (mut world, [west, east, walker]) = world([900, 1100, 990]);
    let check = |world: &mut World, from_west, from_east| {
        assert_eq!(look(world, A, west), [900, from_west, 1100]);
        assert_eq!(look(world, B, east), [1100, from_east, 900]);
    };
    run(&mut world, A, walker, "move", &[point(1010, 500)]);
    check(&mut world, 1010, 990);
    world.commit(A);
    exchange(&mut world);
    check(&mut world, 1010, 1010);
    world.carry(A, B);
    run(&mut world, B, walker, "move", &[point(1020, 500)]);
    check(&mut world, 1010, 1020);
    world.commit(B);
    exchange(&mut world);
    check(&mut world, 1020, 1020);
    world.settle();
    exchange(&mut world);
    check(&mut world, 1020, 1020);
}

#[test]
fn a_lost_update_is_noticed_and_a_new_writer_carries_on_with_a_snapshot() {
    let (mut world, [watcher, other]) = world([900, 1050]);
    world.call(other, "move", &[point(1060, 500)]).unwrap();
    let late = world.zone(B).writer.take_border_updates(false).remove(0);
    world.call(other, "move", &[point(1070, 500)]).unwrap();
    assert_eq!(carry(&mut world, B), [BorderReception::Gap]);
    assert_eq!(look(&mut world, A, watcher), [900, 1050]);

    world.fail_over(B);
    world.settle();
    world.zone(B).writer.send_border_snapshot(A);
    assert_eq!(carry(&mut world, B), [BorderReception::Taken]);
    assert_eq!(world.zone(A).writer.receive_border_update(late), BorderReception::Ignored);
    assert_eq!(look(&mut world, A, watcher), [900, 1070]);
    world.zone(A).writer.forget_neighbour(B);
    assert_eq!(look(&mut world, A, watcher), [900]);
}

#[test]
fn misuse_names_the_line_and_the_remedy() {
    let (mut world, [watcher, _]) = world([900, 1050]);
    for (call, words) in [
        ("stare", "index.ts:7: the radius may be at most 0.3 metres"),
        ("peek", "index.ts:7: ctx.nearby needs a table that is declared with .visibleAcross(metres)"),
        ("push", "index.ts:11: thing … is not in this shard: send it a message"),
    ] {
        let error = world.call(watcher, call, &[]).unwrap_err();
        assert!(error.contains(words), "{error}");
    }
    let unplaced =
        "import { t, table } from 'zonedb'; export const a = table({ id: t.key() }).visibleAcross(5);";
    let error = zonedb_script::compile(&zonedb_script::Sources::single(unplaced), None).unwrap_err();
    assert!(error.contains("index.ts:1: only a table with a t.position()"), "{error}");
}

#[test]
fn a_search_does_not_find_an_older_version_of_a_row_whose_newer_one_is_out_of_its_circle() {
    for (name, args) in [("move", vec![point(1290, 500)]), ("move", vec![point(1900, 500)]), ("quit", vec![])]
    {
        let (mut world, [watcher, walker]) = world([900, 990]);
        run(&mut world, A, walker, "move", &[point(1010, 500)]);
        world.commit(A);
        world.carry(A, B);
        run(&mut world, B, walker, name, &args);
        exchange(&mut world);
        assert_eq!(look(&mut world, A, watcher), [900, 1010], "the arrival has not committed");
        world.commit(B);
        exchange(&mut world);
        assert_eq!(look(&mut world, A, watcher), [900], "{name} {args:?}");
        world.zone(B).writer.send_border_snapshot(A);
        exchange(&mut world);
        assert_eq!(look(&mut world, A, watcher), [900], "{name} {args:?}");
    }
}

#[test]
fn a_search_does_not_find_a_stale_copy_of_a_row_that_has_come_and_gone_again() {
    for x in [1290, 1900] {
        let (mut world, [watcher, walker]) = world([900, 1010]);
        world.call(walker, "move", &[point(990, 500)]).unwrap();
        run(&mut world, A, walker, "move", &[point(x, 500)]);
        assert_eq!(look(&mut world, A, watcher), [900], "it has gone to {x}");
    }
}

#[test]
fn a_search_does_not_find_a_row_in_one_neighbour_that_it_has_read_to_be_far_away_in_another() {
    const C: ShardId = SHARDS[2];
    let mut world = World::running(&GAME.replace("0.3", "0.6"));
    let (watcher, walker) = (world.join(B, B), world.join(A, A));
    world.call(walker, "move", &[point(950, 500)]).unwrap();
    for zone in [A, C] {
        world.zone(zone).writer.send_border_snapshot(B);
        carry(&mut world, zone);
    }
    assert_eq!(look(&mut world, B, watcher), [1500, 950]);
    world.call(walker, "move", &[point(2900, 500)]).unwrap();
    carry(&mut world, C);
    assert_eq!(look(&mut world, B, watcher), [1500], "it found the older version");
    world.fail_over(C);
    world.settle();
    world.zone(C).writer.send_border_snapshot(B);
    carry(&mut world, C);
    assert_eq!(look(&mut world, B, watcher), [1500], "a snapshot left the newer version out");
    run(&mut world, C, walker, "move", &[point(3900, 500)]);
    world.commit(C);
    carry(&mut world, C);
    assert_eq!(look(&mut world, B, watcher), [1500], "a newer version in transit was left out");
}

/// A world whose zone A has begun to send B a snapshot of sixty rows in parts. B has the last of the keys.
fn sending_in_parts(version: ClusterVersion) -> (World, Vec<u64>) {
    let mut world = World::running_within(Limits { slice_rows: 4, ..Limits::default() }, GAME);
    let keys = Vec::from_iter((900..960).chain([1010]).map(|x| {
        let key = world.join(A, A);
        world.call(key, "move", &[point(x, 500)]).unwrap();
        key
    }));
    world.settle();
    world.zone(A).writer.set_cluster_version(version);
    world.zone(A).writer.send_border_snapshot(B);
    (world, keys)
}

/// Bug k-large-zone.
#[test]
fn a_snapshot_in_parts_is_read_only_once_it_is_whole_and_has_the_changes_of_that_time() {
    let (mut world, keys) = sending_in_parts(ClusterVersion::FOURTH);
    let (mut places, mut parts) = (Vec::from_iter(900..960), 0);
    while carry(&mut world, A) == [BorderReception::Gathered] {
        assert_eq!(look(&mut world, B, keys[60]), [1010]);
        // One row leaves the strip, and another moves within it.
        for (index, x) in [(parts, 100), (59 - parts, 800 + parts as i64)] {
            world.call(keys[index], "move", &[point(x as i32, 500)]).unwrap();
            places[index] = x;
        }
        parts += 1;
    }
    places.retain(|x| *x > 100);
    places.push(1010);
    places.sort_by_key(|x| -x);
    assert!(parts >= 8, "{parts}");
    assert_eq!(look(&mut world, B, keys[60]), places);
    assert_eq!(carry(&mut world, A), [BorderReception::Taken]);
}

#[test]
fn a_part_that_is_lost_is_a_gap_and_one_that_is_repeated_is_ignored() {
    use BorderReception::{Gap, Gathered, Ignored};
    let (mut world, keys) = sending_in_parts(ClusterVersion::FOURTH);
    let parts = [(); 3].map(|()| world.zone(A).writer.take_border_updates(false).remove(0));
    let taken = [1, 0, 0, 2].map(|index| world.zone(B).writer.receive_border_update(parts[index].clone()));
    assert_eq!(taken, [Gap, Gathered, Ignored, Gap]);
    world.zone(A).writer.send_border_snapshot(B);
    assert_eq!(carry(&mut world, A), [Gathered]);
    assert_eq!(world.zone(B).writer.receive_border_update(parts[1].clone()), Gap, "it is of the earlier one");
    while carry(&mut world, A) == [Gathered] {}
    assert_eq!(look(&mut world, B, keys[60]).len(), 61);
}

#[test]
fn a_snapshot_is_sent_whole_while_release_0_5_may_receive_it() {
    let (mut world, keys) = sending_in_parts(ClusterVersion(3));
    assert_eq!(carry(&mut world, A), [BorderReception::Taken]);
    assert_eq!(look(&mut world, B, keys[60]).len(), 61);
}
