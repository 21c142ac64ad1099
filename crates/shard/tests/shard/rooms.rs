//! Rooms: entering and leaving them, their walls, and what becomes of their contents.

use crate::world::{GRID, SHARDS, World, key_at, middle, point};
use std::collections::BTreeSet;
use zonedb_format::log::{Cause, Change};
use zonedb_format::request::{Answer, AroundLoad, Ask, Outcome};
use zonedb_model::schema::Game;
use zonedb_model::{Cells, Key, Place, Point, RowId, ShardId, Value};
use zonedb_script::{Consent, Sources};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];
const TOWN: Point = Point { x: 500, y: 500 };
pub const GAME: &str = include_str!("rooms.ts");
const HOOK: &str = "ctx.update(hero, ctx.key, { at: TOWN, evictions: me(ctx).evictions + 1 });";

/// The harness addresses calls to table 0, so an earlier game gives the heroes that id.
pub fn compile(source: &str, previous: Option<&Game>) -> Game {
    let first =
        "import { t, table } from 'zonedb'; export const hero = table({ id: t.key(), at: t.position() });";
    let first = zonedb_script::compile(&Sources::single(first), None).unwrap();
    zonedb_script::compile_with(&Sources::single(source), previous.or(Some(&first)), &Consent::default())
        .unwrap()
}

fn playing(limits: Limits, source: &str) -> World {
    let mut world = World::new(limits);
    world.switch_to(1, &compile(source, None));
    world
}

fn world() -> World {
    playing(Limits::default(), GAME)
}

fn int(number: u64) -> Value {
    Value::Int(number as i64)
}

fn list(numbers: &[u64]) -> Result<Value, String> {
    Ok(Value::List(numbers.iter().copied().map(int).collect()))
}

impl World {
    fn id(&self, table: &str, key: u64) -> RowId {
        RowId::new(self.schema.table_named(table).unwrap().id, Key(key))
    }

    fn place_of(&self, hero: u64) -> (ShardId, Place) {
        self.find(self.id("hero", hero)).map(|(shard, cells)| (shard, cells.place())).unwrap()
    }

    fn column_of(&self, hero: u64, name: &str) -> Value {
        let column = self.schema.table_named("hero").unwrap().column_named(name).unwrap();
        column.read(&self.find(self.id("hero", hero)).unwrap().1)
    }

    fn shards_of(&self, table: &str) -> Vec<ShardId> {
        let table = self.id(table, 0).table();
        self.rows().into_iter().filter(|(_, id, _)| id.table() == table).map(|(shard, ..)| shard).collect()
    }

    /// Opens a dungeon, and enters it.
    fn enter(&mut self, hero: u64, key: Value, mobs: u64) {
        let call = self.new_call(hero, "enter", &[key, int(mobs)]);
        assert!(matches!(self.send(&call), Answer::Done { outcome: Outcome::Pending, .. }));
    }

    /// Commits a call in one shard, and lets nothing follow from it.
    fn step(&mut self, shard: ShardId, hero: u64, name: &str, args: &[Value]) -> Outcome {
        let call = self.new_call(hero, name, args);
        let Ok(Answer::Done { outcome, .. }) = self.ask(shard, Ask::Call(call)) else { panic!("no answer") };
        outcome
    }

    fn assert_evicted_once(&self, hero: u64) {
        assert_eq!((self.place_of(hero), self.column_of(hero, "evictions")), ((A, Place::At(TOWN)), int(1)));
    }
}

#[test]
fn a_room_is_made_by_one_transaction_and_entered_by_a_move_that_takes_everything_along() {
    let (mut world, cave) = (world(), key_at(C, 0));
    let (hero, friend) = (world.join(A, B), world.join(A, A));
    world.call(hero, "wind", &[]).unwrap();
    world.enter(hero, int(cave), 5);
    assert_eq!(world.place_of(hero), (C, Place::In(world.id("dungeon", cave), TOWN)));
    let is_insert = |change: &&Change| matches!(change, Change::Insert(_));
    let inserts = world.history(C).into_iter().map(|(txn, _)| txn.changes.iter().filter(is_insert).count());
    assert_eq!(Vec::from_iter(inserts.filter(|count| *count > 0)), [11]);
    assert_eq!((world.shards_of("mob"), world.shards_of("item")), (vec![C; 5], vec![A, C]));

    // The room's plane is its own, so no point of it is another zone's, or outside the world.
    let far = world.new_call(hero, "go", &[int(cave), point(9996, 3004)]);
    let answer = world.send(&far);
    assert_eq!(world.place_of(hero), (C, Place::In(world.id("dungeon", cave), Point { x: 9990, y: 3000 })));
    world.call(friend, "poke", &[int(hero)]).unwrap();
    world.wait(3);
    assert_eq!(world.column_of(hero, "rings"), int(2));

    world.call(hero, "go", &[Value::Null, middle(B)]).unwrap();
    assert_eq!(world.send(&far), answer);
    assert_eq!((world.place_of(hero).0, world.shards_of("item")), (B, vec![A, B]));
}

#[test]
fn random_keys_spread_rooms_and_a_generated_key_keeps_one_at_its_door() {
    let mut world = world();
    let hero = world.join(A, B);
    let Ok(Value::Int(house)) = world.call(hero, "build", &[]) else { panic!("no house") };
    assert_eq!(world.place_of(hero), (B, Place::In(world.id("house", house as u64), TOWN)));
    for _ in 0..20 {
        // The harness gives all writers one seed, so only one of them draws.
        world.call(hero, "go", &[Value::Null, middle(B)]).unwrap();
        world.enter(hero, Value::Null, 0);
    }
    let zones = world.shards_of("dungeon");
    assert_eq!((zones.len(), BTreeSet::from_iter(zones)), (20, SHARDS.into()));
}

#[test]
fn a_place_that_the_game_has_not_declared_is_rejected() {
    let mut world = world();
    let hero = world.join(A, A);
    let outside = world.call(hero, "go", &[int(1), point(10_000, 0)]).unwrap_err();
    assert!(outside.contains("is outside a `dungeon`"), "{outside}");
    assert!(world.call(hero, "yell", &[int(1), point(0, -1)]).is_err());
    world.call(hero, "build", &[]).unwrap();
    let stray = world.call(hero, "stray", &[]).unwrap_err();
    assert!(stray.contains("a `mob` cannot be in a `house`"), "{stray}");
}

#[test]
fn searches_never_cross_a_rooms_walls() {
    let (mut world, [cave, other]) = (world(), [50, 51].map(|n| key_at(A, n)));
    let [first, second, elsewhere, housed, outside] = [(); 5].map(|()| world.join(A, A));
    world.enter(first, int(cave), 25);
    world.call(second, "go", &[int(cave), middle(A)]).unwrap();
    world.enter(elsewhere, int(other), 4);
    world.call(housed, "build", &[int(cave)]).unwrap();
    for search in ["look", "peer"] {
        assert_eq!(world.call(first, search, &[]), list(&[first, second]));
        for alone in [elsewhere, housed, outside] {
            assert_eq!(world.call(alone, search, &[]), list(&[alone]));
        }
    }
    assert_eq!(
        world.call(outside, "count", &[int(cave), point(2000, 500), Value::Float(1.0)]),
        list(&[9, 3, 22])
    );
    assert_eq!(world.call(outside, "count", &[int(other), point(0, 0), Value::Float(1e6)]), list(&[4, 3, 1]));
    // A run finds its own writes on the right side of the wall.
    let looked = world.call(second, "goAndLook", &[int(other), middle(A)]);
    assert_eq!(looked, list(&[elsewhere, 0, second, elsewhere, 0, second, elsewhere]));
    assert_eq!(
        world.call(second, "goAndLook", &[Value::Null, middle(A)]),
        list(&[outside, 0, second, outside, 0])
    );
    assert_eq!(world.call(first, "look", &[]), list(&[first]));
}

#[test]
fn border_copies_never_cross_a_rooms_walls() {
    let mut world = world();
    let (west, east) = (world.join(A, A), world.join(A, B));
    world.call(west, "go", &[Value::Null, point(900, 500)]).unwrap();
    world.call(east, "go", &[Value::Null, point(1100, 500)]).unwrap();
    world.zone(A).writer.send_border_snapshot(B);
    world.zone(B).writer.send_border_snapshot(A);
    let peer = |world: &mut World| {
        for from in [A, B] {
            for update in world.zone(from).writer.take_border_updates(true) {
                assert!(
                    update.rows.iter().flat_map(|it| &it.1).all(|copy| copy.cells.place().room().is_none())
                );
                world.zone(update.to).writer.receive_border_update(update);
            }
        }
        [west, east].map(|hero| world.call(hero, "peer", &[]))
    };
    assert_eq!(peer(&mut world), [list(&[west, east]), list(&[east, west])]);
    for home in [A, B, C] {
        let cave = key_at(home, 50);
        world.enter(west, int(cave), 0);
        world.call(west, "go", &[int(cave), point(900, 500)]).unwrap();
        assert_eq!(peer(&mut world), [list(&[west]), list(&[east])]);
    }
}

#[test]
fn an_event_in_a_room_is_logged_once_in_the_rooms_shard() {
    let (mut world, cave) = (world(), key_at(C, 0));
    let hero = world.join(A, A);
    world.call(hero, "yell", &[int(cave), middle(A)]).unwrap();
    let events = SHARDS.map(|shard| {
        let changes = world.history(shard).into_iter().flat_map(|(txn, _)| txn.changes);
        Vec::from_iter(
            changes.filter_map(|it| if let Change::Emit(row) = it { Some(row.cells.place()) } else { None }),
        )
    });
    assert_eq!(events, [vec![], vec![], vec![Place::In(world.id("dungeon", cave), TOWN)], vec![]]);
}

/// A world with a dungeon in C that has two heroes and so many mobs, beside another with three mobs.
fn with_dungeon(mut world: World, mobs: u64) -> (World, u64, [u64; 2]) {
    let (cave, heroes) = (key_at(C, 0), [world.join(A, A), world.join(B, B)]);
    world.enter(heroes[0], int(key_at(C, 1)), 3);
    world.enter(heroes[0], int(cave), 0);
    world.call(heroes[1], "go", &[int(cave), middle(A)]).unwrap();
    for count in (0..mobs).step_by(500).map(|made| (mobs - made).min(500)) {
        world.call(heroes[0], "spawn", &[int(cave), int(count)]).unwrap();
    }
    (world, cave, heroes)
}

#[test]
fn deleting_a_room_evicts_its_players_first_and_deletes_the_rest_in_bounded_turns() {
    let (mut world, cave, heroes) = with_dungeon(world(), 2000);
    world.step(C, heroes[0], "fill", &[int(cave)]);
    assert_eq!(world.last_txn(C).changes.len(), 1);
    let mut left = vec![world.shards_of("mob").len()];
    while left.last() != Some(&3) {
        world.tick(C);
        world.commit(C);
        assert!(world.shards_of("hero").is_empty());
        left.push(world.shards_of("mob").len());
        assert!(left.len() < 40, "{left:?}");
    }
    assert!(left.windows(2).all(|pair| pair[0] - pair[1] <= 256), "{left:?}");
    world.settle();
    heroes.into_iter().for_each(|hero| world.assert_evicted_once(hero));
    assert_eq!((world.shards_of("loot"), world.shards_of("item")), (vec![C; 3], vec![A; 2]));
    let wall = world.wall;
    assert_eq!(world.zone(C).writer.next_deadline(wall), None);
}

#[test]
fn a_new_writer_or_a_restored_world_finishes_the_deletion() {
    for turns in 0..4 {
        let (mut world, cave, heroes) = with_dungeon(world(), 600);
        world.step(C, heroes[0], "fill", &[int(cave)]);
        for _ in 0..turns {
            world.tick(C);
            world.commit(C);
        }
        // This turn is undone.
        world.tick(C);
        if turns % 2 == 0 {
            world.fail_over(C);
        } else {
            assert!(world.restore().is_empty());
        }
        world.settle();
        heroes.into_iter().for_each(|hero| world.assert_evicted_once(hero));
        assert_eq!((world.shards_of("mob").len(), world.shards_of("loot").len()), (3, 3));
    }
}

#[test]
fn rows_that_arrive_after_the_deletion_or_in_a_room_that_never_was_fare_the_same() {
    let (mut world, cave, heroes) = with_dungeon(world(), 0);
    let (late, lost, local) = (world.join(A, A), world.join(A, B), world.join(A, C));
    world.step(A, late, "spawn", &[int(cave), int(7)]);
    world.step(A, late, "go", &[int(cave), middle(A)]);
    world.step(C, heroes[0], "fill", &[int(cave)]);
    world.tick(C);
    world.call(lost, "goHome", &[int(key_at(C, 1))]).unwrap();
    world.call(local, "go", &[int(key_at(C, 9)), middle(A)]).unwrap();
    [late, lost, local].into_iter().for_each(|hero| world.assert_evicted_once(hero));
    assert_eq!((world.shards_of("mob").len(), world.shards_of("loot").len()), (3, 3));
}

#[test]
fn a_row_that_leaves_before_its_turn_is_not_evicted() {
    let (mut world, cave, [hero, _]) = with_dungeon(world(), 0);
    world.step(C, hero, "fill", &[int(cave)]);
    world.step(C, hero, "go", &[int(key_at(C, 1)), middle(A)]);
    world.settle();
    assert_eq!((world.place_of(hero).0, world.column_of(hero, "evictions")), (C, int(0)));
}

#[test]
fn a_new_room_never_has_the_contents_of_an_earlier_one() {
    let (mut world, cave, [hero, other]) = with_dungeon(world(), 600);
    let keeper = world.join(A, C);
    let again = world.call(keeper, "redig", &[int(cave)]).unwrap_err();
    assert!(again.contains("cannot be deleted and created in one run"), "{again}");
    world.step(C, hero, "fill", &[int(cave)]);
    let early = world.step(C, keeper, "dig", &[int(cave)]);
    assert!(matches!(&early, Outcome::Rejected(why) if why.contains("still being emptied")), "{early:?}");
    // A request waits instead, and no longer than it must.
    world.enter(keeper, int(cave), 2);
    assert_eq!(world.place_of(keeper), (C, Place::In(world.id("dungeon", cave), TOWN)));
    assert_eq!(world.shards_of("mob").len(), 5);
    world.assert_evicted_once(other);
}

#[test]
fn a_hook_that_does_not_take_its_row_out_waits_for_a_publish_and_holds_up_nothing() {
    let counts = "ctx.update(hero, ctx.key, { evictions: 9, at: { ...me(ctx).at, x: 1 } });";
    for (hook, words) in [
        ("throw new Error('bug');", "bug"),
        ("ctx.reject('no');", "no"),
        (counts, "has left"),
        ("", "has left"),
    ] {
        let broken = GAME.replace(HOOK, hook);
        let (mut world, cave, [hero, walker]) = with_dungeon(playing(Limits::default(), &broken), 10);
        world.call(hero, "close", &[int(cave)]).unwrap();
        world.wait(100);
        assert_eq!((world.shards_of("hero"), world.shards_of("mob").len()), (vec![C; 2], 3));
        let [trouble] = &world.zone(C).writer.tick_troubles()[..] else { panic!("it is not shown") };
        let error = trouble.error.as_deref().unwrap();
        assert!(
            trouble.function == "onEvict" && error.contains(words) && error.contains("2 runs wait"),
            "{error}"
        );
        assert!((4..10).contains(&trouble.failed), "{}", trouble.failed);

        world.call(walker, "go", &[Value::Null, middle(B)]).unwrap();
        assert!(world.zone(C).writer.tick_troubles()[0].error.as_ref().unwrap().contains("1 run waits"));
        world.switch_to(2, &compile(GAME, Some(&compile(&broken, None))));
        world.settle();
        world.assert_evicted_once(hero);
        assert_eq!(world.column_of(walker, "evictions"), int(0));
    }
}

#[test]
fn a_hook_may_delete_its_row_or_send_it_to_a_room_that_is_gone_too() {
    let hook = "const { at, evictions } = me(ctx);
        if (at.table === house) ctx.delete(hero, ctx.key);
        else ctx.update(hero, ctx.key, { at: { in: ctx.key, table: house, x: 0, y: 0 }, evictions: evictions + 1 });";
    let (mut world, cave, [housed, homeless]) =
        with_dungeon(playing(Limits::default(), &GAME.replace(HOOK, hook)), 0);
    let builder = world.join(A, A);
    world.call(builder, "build", &[int(housed)]).unwrap();
    world.call(builder, "close", &[int(cave)]).unwrap();
    assert_eq!(world.place_of(housed), (A, Place::In(world.id("house", housed), Point::default())));
    assert_eq!((world.holder(world.id("hero", homeless)), world.shards_of("item").len()), (None, 2));
}

#[test]
fn a_large_owner_that_arrives_late_is_evicted_with_all_that_it_owns() {
    let mut world = playing(Limits { carried_bytes: 20_000, ..Limits::default() }, GAME);
    let hero = world.join(A, B);
    world.call(hero, "hoard", &[int(200)]).unwrap();
    world.step(B, hero, "go", &[int(key_at(C, 0)), middle(A)]);
    world.carry(B, C);
    world.tick(C);
    world.commit(C);
    assert_eq!(world.place_of(hero).0, C);
    world.wait(2);
    world.assert_evicted_once(hero);
    assert_eq!(world.shards_of("item"), vec![A; 201]);
}

#[test]
fn stranded_rows_are_migrated_before_they_are_evicted_or_deleted() {
    let (mut world, cave, heroes) = with_dungeon(world(), 600);
    world.step(C, heroes[0], "fill", &[int(cave)]);
    let later = GAME.replace("import { call,", "import { migrate, call,")
        + "export const heroes = migrate(hero, (row) => ({ ...row, rings: 5 }));
           export const mobs = migrate(mob, (row) => row);";
    world.switch_to(2, &compile(&later, Some(&compile(GAME, None))));
    world.wait(1);
    heroes.into_iter().for_each(|hero| world.assert_evicted_once(hero));
    assert_eq!((world.column_of(heroes[0], "rings"), world.shards_of("mob").len()), (int(5), 3));
    let mobs = world.schema.evolution(world.id("mob", 0).table()).unwrap().clone();
    let sweeps = world.history(C).into_iter().filter(|(_, story)| story.cause == Cause::Stranded);
    let deleted = sweeps.flat_map(|(txn, _)| txn.changes).filter_map(|change| match change {
        Change::Delete(row) if row.id.table() == mobs.table => Some(row.cells),
        _ => None,
    });
    assert_eq!(deleted.filter(|cells: &Cells| !mobs.is_behind(cells)).count(), 600);
}

#[test]
fn a_rooms_rows_are_in_no_window_of_the_open_world() {
    let mut world = world();
    let hero = world.join(A, A);
    let window = zonedb_format::FeedFilter::of_window([world.id("hero", 0).table()], GRID.area(A));
    assert_eq!(world.zone(A).writer.feed_snapshot(window).1.count(), 1);
    world.call(hero, "build", &[]).unwrap();
    assert_eq!(world.zone(A).writer.feed_snapshot(window).1.count(), 0);
}

#[test]
fn a_generated_key_is_none_under_which_others_have_put_rows() {
    let more = "export const plant = call(hero, { key: t.key() }, (ctx, { key }) => ctx.insert(loot, { at: { owner: key } }));
        export const breed = call(hero, {}, (ctx) => ctx.ownedBy(loot, ctx.insert(mob, { at: TOWN })).length);";
    let mut world = playing(Limits::default(), &format!("{GAME} {more}"));
    let [builder, first, second] = [(); 3].map(|()| world.join(A, A));
    let last = world.call(builder, "build", &[Value::Null]).unwrap().as_number().unwrap() as u64;
    let after = |count: u64| last + count * ShardId::LIMIT as u64;
    for (stranger, key) in [(first, after(1)), (second, after(2))] {
        world.step(A, stranger, "goHome", &[int(key)]);
    }
    assert_eq!(world.call(builder, "build", &[Value::Null]), Ok(int(after(3))));
    assert_eq!([first, second].map(|key| world.place_of(key)), [(A, Place::At(TOWN)); 2]);

    assert_eq!(world.call(first, "plant", &[int(after(5))]), Ok(int(after(4))));
    assert_eq!(world.call(builder, "breed", &[]), Ok(int(0)));
}

#[test]
fn a_zone_says_which_rooms_are_missing_whatever_its_clock() {
    let mut world = world();
    let room = RowId::new(world.schema.table_named("house").unwrap().id, Key(7));
    world.zone(A).writer.set_clock_disputed(true);
    let answer = world.ask(A, Ask::AroundLoad(AroundLoad::FindMissingRooms(vec![room])));
    let Ok(Answer::Done { outcome, .. }) = answer else { panic!("{answer:?}") };
    assert_eq!(outcome, Outcome::Committed(Value::List(vec![Value::Row(room)])));
}

/// Bug season-14.
#[test]
fn a_party_whose_key_was_generated_has_one_room_under_a_derived_key() {
    let mut world = World::running(
        "import { call, keyOf, request, room, t, table } from 'zonedb';
        export const hero = table({ id: t.key() }), party = table({ id: t.key() });
        export const cave = room({ id: t.key(), visits: t.u8() }).size(9, 9);
        export const gather = call(hero, {}, (ctx) => ctx.insert(party, {}));
        export const dig = call(hero, { party: t.key() }, (ctx, args) => ctx.insert(cave, { id: args.party, visits: 0 }));
        export const enter = call(hero, { party: t.key() }, (ctx, args) => ctx.ask(cave, keyOf(`party ${args.party}`), visit));
        export const visit = request({}, (ctx) => {
          if (!ctx.get(cave, ctx.key)) ctx.insert(cave, { id: ctx.key, visits: 0 });
          ctx.update(cave, ctx.key, { visits: ctx.get(cave, ctx.key).visits + 1 });
        });",
    );
    let party = [world.call(key_at(A, 0), "gather", &[]).unwrap()];
    for zone in [A, B] {
        let call = world.new_call(key_at(zone, 0), "enter", &party);
        world.send(&call);
    }
    let caves = world.rows().into_iter().filter(|(_, id, _)| world.schema.is_room(id.table()));
    let visits = caves.map(|(_, _, cave)| crate::game::int(&cave, zonedb_model::ColumnId(1)));
    assert_eq!(Vec::from_iter(visits), [2]);
    assert!(world.call(key_at(A, 0), "dig", &party).unwrap_err().contains("keyOf"));
}
