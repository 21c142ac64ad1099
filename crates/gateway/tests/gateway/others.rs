//! Streams that follow other rows, read their columns or keep lists have their frames made by groups.

use crate::logs::{World, at, text};
use crate::resuming::{EAST, MIDDLE, WEST, middle};
use std::time::Duration;
use zonedb_gateway::Config;
use zonedb_model::Value;

const GAME: &str = r#"
import { query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), text: t.string(), pal: t.key().optional(), team: t.u32() });
export const ware = table({ id: t.key(), of: t.owner(player), text: t.string(), price: t.u32() });
const names = player.with("text");
export const around = query({}, (q) => q.from(names).within(30).of(player, q.caller));
export const friends = query({}, (q) => q.from(names).keys([2, 3]));
export const pal = query({}, (q) => q.from(names).keys(q.row(player, q.caller).pal));
export const stall = query({}, (q) => q.from(ware).ownedBy(player, 2).orderBy("price").limit(2));
export const leaders = query({}, (q) =>
  q.from(names).inside({ x: 0, y: 0 }, { x: 1e6, y: 1e6 }).orderBy("id", "desc").limit(3));
export const team = query({}, (q) =>
  q.from(player).where("team", "==", q.row(player, 2).team).within(30).of(player, q.caller));
"#;

/// The client is in the west, with player 4. Its pal, player 2, is in the east with three wares, and player 3 in between.
fn watching(queries: &[&str]) -> World {
    watching_with(queries, |_| {})
}

fn watching_with(queries: &[&str], configure: fn(&mut Config)) -> World {
    let mut world = World::new(GAME, configure);
    world.pace = Duration::from_millis(20);
    for (key, zone) in [(1, WEST), (2, EAST), (3, MIDDLE), (4, WEST)] {
        let columns =
            [("at", at(middle(zone))), ("text", text("")), ("pal", Value::Int(2)), ("team", Value::Int(0))];
        world.insert(zone, world.row("player", key, &columns));
    }
    for key in 1..=3 {
        let columns = [("of", world.owner("player", 2)), ("text", text("")), ("price", Value::Int(key))];
        world.insert(EAST, world.row("ware", key as u64, &columns));
    }
    queries.iter().for_each(|query| world.subscribe(query, []));
    world.logs.iter_mut().for_each(|log| log.is_sifted = true);
    world.pass(1);
    // The first draft after a snapshot looks for rows that are apart from their owners.
    world.update(world.row("player", 2, &[("text", text("ready"))]));
    world.pass(2);
    world.told.clear();
    world
}

#[test]
fn groups_send_the_changes_of_followed_rows_and_lists() {
    let cases: [(&[&str], &str, u64); 6] = [
        (&["around", "friends"], "player", 3),
        (&["friends"], "player", 2),
        (&["around", "pal"], "player", 2),
        (&["around", "stall"], "ware", 1),
        (&["around", "leaders"], "player", 3),
        (&["team"], "player", 4),
    ];
    for (queries, table, key) in cases {
        let mut world = watching(queries);
        let before = world.rig.gateway.metrics();
        // The pauses are longer than a far mirror lingers.
        for (count, hundredths) in (1..).zip([10, 10, 300, 10, 2000, 10]) {
            world.update(world.row(table, key, &[("text", text(&count.to_string()))]));
            world.pass_briefly(10);
            assert_eq!(world.heard().len(), count, "{queries:?}");
            world.pass_briefly(hundredths);
        }
        let after = world.rig.gateway.metrics();
        assert_eq!(
            after.frames - before.frames,
            after.frames_in_groups - before.frames_in_groups,
            "{queries:?}"
        );
    }
}

#[test]
fn a_step_that_no_query_shows_takes_no_frame_and_no_closing() {
    for queries in [&["around", "friends"][..], &["team"]] {
        let mut world = watching(queries);
        // The first frame after a rest is due as a heartbeat.
        world.update(world.row("player", 4, &[("text", text("first"))]));
        world.pass_briefly(10);
        let (frames, head) = (world.frames().count(), world.head(WEST));
        for metres in 1..=4 {
            world.update(world.row("player", 2, &[("at", at(middle(EAST) + metres))]));
            world.pass_briefly(10);
        }
        assert_eq!((world.frames().count(), world.head(WEST)), (frames, head), "{queries:?}");
    }
}

#[test]
fn a_stream_whose_frames_groups_keep_refusing_is_seldom_parked_until_that_ends() {
    let mut world =
        watching_with(&["around", "stall"], |config| config.shortest_tick = Duration::from_millis(10));
    let mut groups_and_frames = |change: fn(i64) -> (&'static str, Value)| {
        let before = world.rig.gateway.metrics();
        for count in 0..200 {
            world.update(world.row("ware", 2, &[change(count)]));
            let stamp = world.log(EAST).stamp();
            world.log(WEST).close(WEST, stamp);
            world.feed();
            world.pass_and_feed(Duration::from_millis(10));
        }
        let after = world.rig.gateway.metrics();
        [after.groups - before.groups, after.frames_in_groups - before.frames_in_groups]
    };
    // The second ware is the list's last row.
    let [groups, frames] = groups_and_frames(|count| ("price", Value::Int(1 + count % 2)));
    assert!(groups < 20 && frames == 0, "{groups} groups made {frames} frames");
    let [_, frames] = groups_and_frames(|count| ("text", text(&count.to_string())));
    assert!(frames > 150, "groups made {frames} frames");
}
