//! Owners whose moves and deletions take several transactions, which no client may notice (C4).

use crate::logs::{World, at, text};
use crate::resuming::{EAST, GAME, MIDDLE, WEST, middle};
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::log::Expected;
use zonedb_model::{Frontier, Row};
use zonedb_protocol::Op;

const BAG: &str = "export const bag = query({}, (q) => q.from(sign).ownedBy(player, q.caller));";

fn player(world: &World) -> Row {
    world.row("player", 1, &[("at", at(middle(WEST)))])
}

fn sign(world: &World, key: u64) -> Row {
    world.row("sign", key, &[("at", world.owner("player", 1)), ("text", text("hello"))])
}

/// The player stands in the west, and owns three signs.
fn world() -> World {
    let mut world = World::new(&format!("{GAME}{BAG}"), |_| {});
    world.insert(WEST, player(&world));
    (1..=3).for_each(|key| world.insert(WEST, sign(&world, key)));
    world
}

/// The sizes that the client's result has had after its frames, without repeats. It began with `held` signs.
fn sizes(world: &World, held: u64) -> Vec<usize> {
    let mut rows: BTreeSet<_> = (1..=held).map(|key| sign(world, key).id).collect();
    let mut sizes = Vec::new();
    for frame in world.frames().filter(|frame| !frame.sections.is_empty()) {
        assert_eq!(frame.reset, None);
        for op in frame.sections.iter().flat_map(|section| section.ops.iter()) {
            match op.unwrap() {
                Op::Insert { id, .. } | Op::Enter { id, .. } => assert!(rows.insert(id)),
                Op::Remove { id, .. } | Op::Leave { id, .. } => assert!(rows.remove(&id)),
                _ => {}
            }
        }
        sizes.push(rows.len());
    }
    sizes.dedup();
    sizes
}

#[test]
fn a_query_of_a_large_owner_has_all_its_rows_whenever_in_its_move_it_begins() {
    for begin in 0..6 {
        let mut world = world();
        let expected = Expected { owner: player(&world).id, from: WEST };
        for step in 0..6 {
            if step == begin {
                world.subscribe("bag", []);
            }
            world.pass(1);
            match step {
                0 => world.set_expected(EAST, expected, true),
                1 => world.travel(WEST, EAST, world.row("player", 1, &[("at", at(middle(EAST)))])),
                2..=4 => world.travel(WEST, EAST, sign(&world, step - 1)),
                _ => world.set_expected(EAST, expected, false),
            }
        }
        world.pass(3);
        assert_eq!(sizes(&world, 0), [3], "it began before step {begin}");
        assert_eq!(Vec::from_iter(world.token().frontier.shards()), [EAST]);
    }
}

#[test]
fn a_large_owners_rows_go_in_one_frame_however_many_are_purged_when_its_client_resumes() {
    for purged in 0..=3 {
        let mut world = world();
        world.subscribe("bag", []);
        world.pass(1);
        let token = world.token();
        world.delete_large(player(&world).id);
        world.pass(1);
        assert_eq!(sizes(&world, 0), [3, 0]);
        (0..purged).for_each(|_| world.purge_one(WEST));
        world.resume(token, Frontier::default());
        world.pass(1);
        assert_eq!(sizes(&world, 3), [0]);
        (purged..3).for_each(|_| world.purge_one(WEST));
        world.pass(1);
        assert_eq!(sizes(&world, 3), [0]);
    }
}

/// How long the first snapshot of the player's rows takes, if a feed snapshot takes a second, as a large one does on a
/// busy gateway. From the step at which it `sets_out`, the player changes zones every 100 ms.
fn wait_for_first_snapshot(sets_out: Option<usize>) -> Duration {
    let mut world = world();
    (world.feed_snapshot_delay, world.pace) = (Duration::from_secs(1), Duration::from_millis(7));
    world.subscribe("bag", []);
    let began = world.rig.now;
    let mut path = [(WEST, MIDDLE), (MIDDLE, EAST), (EAST, WEST)].into_iter().cycle();
    for step in 0..600 {
        world.pass_briefly(10);
        if !sizes(&world, 0).is_empty() {
            break;
        }
        if sets_out.is_some_and(|first| step >= first) {
            let (from, to) = path.next().unwrap();
            let expected = Expected { owner: player(&world).id, from };
            world.set_expected(to, expected, true);
            world.travel(from, to, world.row("player", 1, &[("at", at(middle(to)))]));
            (1..=3).for_each(|key| world.travel(from, to, sign(&world, key)));
            world.set_expected(to, expected, false);
        }
    }
    assert_eq!(sizes(&world, 0), [3]);
    world.rig.now - began
}

/// queries-2631.
#[test]
fn the_first_snapshot_of_a_restless_owners_rows_is_not_put_off() {
    let (still, restless) = (wait_for_first_snapshot(None), wait_for_first_snapshot(Some(0)));
    assert!(restless <= 2 * still, "the snapshot was put off from {still:?} to {restless:?}");
}

/// The same bug. The owner sets out after the first searches have ended.
#[test]
fn the_first_snapshot_of_the_rows_of_an_owner_that_sets_out_late_is_not_put_off() {
    let (still, restless) = (wait_for_first_snapshot(None), wait_for_first_snapshot(Some(8)));
    assert!(restless <= 2 * still, "the snapshot was put off from {still:?} to {restless:?}");
}
