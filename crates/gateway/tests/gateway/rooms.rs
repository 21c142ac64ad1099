//! What views in rooms take of a gateway. The oracle of `zonedb-views` judges their frames.

use crate::logs::{World, at, text};
use crate::resuming::WEST;
use std::time::Duration;
use zonedb_model::{Cells, Frontier, Key, Point, RowId, Value};
use zonedb_protocol::{ClientMessage, Features, Subscription, SubscriptionId, WireOp};

const GAME: &str = r#"
import { onEvict, query, room, t, table } from "zonedb";
export const den = room({ id: t.key() }).size(500, 500);
export const player = table({ id: t.key(), at: t.position().orIn(den), text: t.string().optional() });
export const evicted = onEvict(player, (ctx) => ctx.delete(player, ctx.key));
export const around = query({}, (q) => q.from(player).within(10).of(player, q.caller));
"#;

const TICK: Duration = Duration::from_millis(50);
const PARTIES: u64 = 200;
const PARTY: u64 = 5;

/// Dens in the western zone, with keys as long as random ones.
fn dens(world: &World) -> impl Iterator<Item = RowId> + use<> {
    let table = world.schema.table_named("den").unwrap().id;
    (1 << 51..).map(Key).filter(|key| World::grid().home(*key) == WEST).map(move |key| RowId::new(table, key))
}

/// Parties mill about for two seconds, each out of the others' sight: in a den of its own, or apart in the open world.
fn parties(in_rooms: bool) -> World {
    let mut world = World::new(GAME, |it| (it.shortest_tick, it.longest_tick) = (TICK, TICK));
    world.pace = Duration::from_micros(100);
    let (dens, players) = (Vec::from_iter(dens(&world).take(PARTIES as usize)), PARTIES * PARTY);
    let place = |player: u64, step: u64| {
        let (party, offset) = (player / PARTY, (1000 * (player % PARTY) + 100 * (step % 7)) as i32);
        let near = |x: u64, y: u64| Point { x: 30_000 * x as i32 + offset, y: 30_000 * y as i32 };
        match in_rooms {
            true => Value::InRoom(dens[party as usize], near(1, 1)),
            false => Value::Point(near(1 + party % 15, 1 + party / 15)),
        }
    };
    for player in 0..players {
        world.insert(WEST, world.row("player", player + 2, &[("at", place(player, 0))]));
    }
    world.rig.features = Features::SHORT_FORMS;
    for player in 0..players {
        let connection = world.rig.connect(player + 2, None);
        let subscription =
            Subscription { id: SubscriptionId(1), query: "around".into(), args: Cells::default() };
        world.rig.gateway.on_client(world.rig.now, connection, ClientMessage::Subscribe(subscription));
    }
    world.pass(3);
    world.told.clear();
    for hundredth in 0..200 {
        for player in (0..players).filter(|player| player * 7 % 20 == hundredth % 20) {
            world.update(world.row("player", player + 2, &[("at", place(player, 1 + hundredth / 20))]));
        }
        world.pass_briefly(1);
    }
    world.pass_briefly(10);
    world
}

/// How many of the updates that clients got were full, and how many were short.
fn forms(world: &World) -> [usize; 2] {
    let ops = world.frames().flat_map(|frame| &frame.sections).flat_map(|section| section.ops.as_sent());
    ops.fold([0, 0], |[full, short], op| match op.unwrap() {
        WireOp::Full(..) => [full + 1, short],
        WireOp::Short(_) => [full, short + 1],
    })
}

#[test]
fn parties_in_rooms_are_served_in_groups_and_get_as_many_short_updates_as_outside() {
    let [outside, inside] = [false, true].map(parties);
    let pairs = (PARTIES * PARTY * PARTY) as usize;
    assert_eq!([forms(&outside), forms(&inside)], [[pairs, 9 * pairs]; 2]);
    assert!(inside.rig.gateway.metrics().frames_in_groups as usize > inside.frames().count() * 9 / 10);
}

/// A feed's window has no row of a room, and a token does not have the point of a centre that is in one.
#[test]
fn a_view_follows_its_centre_into_a_room_of_a_zone_that_was_mirrored_in_part_and_resumes_there() {
    let mut world = World::new(GAME, |_| {});
    world.logs.iter_mut().for_each(|log| log.is_sifted = true);
    let [den, other] = [0, 1].map(|index| dens(&world).nth(index).unwrap());
    let inside = |den| Value::InRoom(den, Point { x: 100_000, y: 1000 });
    for (key, place, words) in [(1, at(100), "me"), (2, inside(den), "near"), (3, inside(other), "walled")] {
        world.insert(WEST, world.row("player", key, &[("at", place), ("text", text(words))]));
    }
    world.subscribe("around", []);
    world.pass(1);
    world.update(world.row("player", 1, &[("at", inside(den))]));
    world.pass(1);
    assert_eq!(world.heard(), ["me", "near"]);

    let token = world.token();
    for (key, words) in [(2, "while away"), (3, "behind the wall")] {
        world.update(world.row("player", key, &[("text", text(words))]));
    }
    world.resume(token, Frontier::default());
    world.pass(1);
    assert_eq!(world.heard(), ["while away"]);
}

#[test]
fn a_snapshot_waits_for_the_migration_of_the_rows_in_its_own_room_alone() {
    let mut world = World::new(GAME, |_| {});
    let [den, other] = [0, 1].map(|index| dens(&world).nth(index).unwrap());
    for (key, den, words) in [(1, den, "me"), (2, den, "near"), (3, other, "walled")] {
        let place = Value::InRoom(den, Point { x: 1000, y: 1000 });
        world.insert(WEST, world.row("player", key, &[("at", place), ("text", text(words))]));
    }
    let compile =
        |source: &str, previous| zonedb_script::compile(&zonedb_script::Sources::single(source), previous);
    let first = compile(GAME, None).unwrap();
    let second = format!(
        "{GAME} import {{ migrate }} from 'zonedb'; export const all = migrate(player, () => ({{}}));"
    );
    world.schema = compile(&second, Some(&first)).unwrap().schema;
    world.rig.publish(world.schema.clone());
    world.subscribe("around", []);
    for key in [1, 2] {
        world.pass(3);
        assert_eq!(world.heard(), [""; 0]);
        let mut row = world.row("player", key, &[]);
        let table = world.schema.table(row.id.table()).unwrap();
        row.cells = world.schema.evolution(table.id).unwrap().marked(table, row.cells);
        world.update(row);
    }
    world.pass(3);
    assert_eq!(world.heard(), ["me", "near"]);
}
