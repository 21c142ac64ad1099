//! Zones whose nodes can get no copy of the shared tables (calls-421).

use crate::game::{int, player};
use crate::world::{SHARDS, World, key_at, middle};
use zonedb_format::request::{Ask, Decline, Presence};
use zonedb_format::shared::Version;
use zonedb_model::{Cells, ColumnId, Key, Position, RowId, ShardId, Stamp, Value};
use zonedb_shard::SharedTables;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

const HEAD: &str = r#"
import { call, everyRow, handler, onAdmit, onConnect, onZoneStart, request, shared, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), count: t.int().default(0) });
export const price = shared({ id: t.key(), gold: t.u32() });
const add = (ctx, more) => ctx.update(player, ctx.key, { count: ctx.get(player, ctx.key).count + more });
const earn = (ctx) => add(ctx, ctx.get(price, 1)?.gold ?? 1000);
export const join = call(player, { at: t.point() }, (ctx, { at }) => { ctx.insert(player, { id: ctx.key, at }); });
export const move = call(player, { at: t.point() }, (ctx, { at }) => ctx.update(player, ctx.key, { at }));
export const sell = call(player, {}, earn);
"#;

fn version(position: u64) -> Version {
    Version { position: Position(position), stamp: Stamp(position) }
}

/// Every zone gets this version, in which the price is the version's position.
fn share(world: &mut World, position: u64) {
    let (table, mut copy) = (world.schema.table_named("price").unwrap(), SharedTables::empty(Position(0)));
    let cells = Cells::new([(table.columns[0].id, Value::Int(position as i64))]);
    copy.put(Position(position), RowId::new(table.id, Key(1)), Some(cells));
    copy.complete(version(position));
    world.zones.iter_mut().for_each(|zone| zone.writer.follow_shared(Some(&copy)));
    world.shared = Some(copy);
}

fn count(world: &World, key: u64) -> i64 {
    world.find(player(key)).unwrap().1.get(ColumnId(1)).map_or(0, |it| it.as_int().unwrap())
}

fn call(world: &mut World, zone: ShardId, key: u64, name: &str) -> Result<(), Decline> {
    let call = world.new_call(key, name, &[]);
    world.ask(zone, Ask::Call(call)).map(drop)
}

#[test]
fn a_call_that_reads_a_shared_table_waits_for_a_copy_that_is_recent_enough() {
    let mut world = World::running(HEAD);
    let key = world.join(A, A);
    assert_eq!(call(&mut world, A, key, "sell"), Err(Decline::Early));
    share(&mut world, 5);
    call(&mut world, A, key, "sell").unwrap();
    share(&mut world, 4);
    assert_eq!(call(&mut world, A, key, "sell"), Err(Decline::Early));

    // The row takes the version along (D3).
    world.zone(B).writer.set_senders_shared_version(version(5));
    world.shared = None;
    world.call(key, "move", &[middle(B)]).unwrap();
    share(&mut world, 4);
    assert_eq!(call(&mut world, B, key, "sell"), Err(Decline::Early));
    share(&mut world, 6);
    call(&mut world, B, key, "sell").unwrap();
    assert_eq!(int(&world.find(player(key)).unwrap().1, ColumnId(1)), 11);
}

#[test]
fn every_message_timer_and_tick_that_reads_a_shared_table_takes_effect_once_a_copy_has_come() {
    let send = "ctx.send(player, to, it)";
    let ask = "ctx.ask(player, to, it)";
    for (declaration, begin) in [
        ("handler({}, earn).returned((ctx) => add(ctx, 100))", send),
        ("handler({}, earn).ordered().returned((ctx) => add(ctx, 100))", send),
        ("handler({}, () => { throw new Error(); }).returned(earn)", send),
        ("request({}, earn).replied(() => {}).returned((ctx) => { add(ctx, 100); })", ask),
        ("request({}, () => {}).replied(earn)", ask),
        ("handler({}, earn)", "ctx.setTimer(player, ctx.key, it, 1000)"),
        ("everyRow(player, 3600000, (ctx) => { if (ctx.key === KEY) earn(ctx); })", ""),
    ] {
        let mut world = World::running(&format!(
            "{HEAD} const KEY = {}; export const it = {declaration};
            export const begin = call(player, {{ to: t.key() }}, (ctx, {{ to }}) => {{ {begin}; }});",
            key_at(A, 0),
        ));
        let (key, other) = (world.join(A, A), world.join(B, B));
        let begin = world.new_call(key, "begin", &[Value::Int(other as i64)]);
        world.ask(A, Ask::Call(begin)).unwrap();
        world.wait(5);
        world.wall = world.wall + std::time::Duration::from_secs(3600);
        world.fail_over(B);
        world.wait(5);
        assert_eq!([key, other].map(|key| count(&world, key)), [0, 0], "{declaration}");
        share(&mut world, 7);
        world.wait(2);
        assert_eq!(count(&world, key) + count(&world, other), 7, "{declaration}");
    }
}

#[test]
fn messages_that_read_no_shared_table_are_taken_without_a_copy() {
    let mut world = World::running(&format!(
        "{HEAD} export const it = handler({{}}, (ctx) => add(ctx, 1)).ordered();
        export const begin = call(player, {{ to: t.key() }}, (ctx, {{ to }}) => ctx.send(player, to, it));"
    ));
    let (key, other) = (world.join(A, A), world.join(B, B));
    world.call(key, "begin", &[Value::Int(other as i64)]).unwrap();
    assert_eq!(count(&world, other), 1);
}

#[test]
fn a_hook_that_reads_a_shared_table_neither_fails_nor_is_skipped_without_a_copy() {
    for hook in ["onAdmit(player, (ctx) => { ctx.get(price, 1).gold; })", "onConnect(player, earn)"] {
        let mut world = World::running(&format!("{HEAD} export const it = {hook};"));
        let key = world.join(A, A);
        let arrival = Presence { needs_admission: true, ..crate::leases::arrival(key, 1, 1) };
        assert_eq!(world.ask(A, Ask::Presence(arrival.clone())), Err(Decline::Early), "{hook}");
        share(&mut world, 7);
        let answer = world.ask(A, Ask::Presence(arrival)).unwrap();
        assert!(format!("{answer:?}").contains("Committed"), "{answer:?}");
    }
}

#[test]
fn nothing_runs_before_a_start_hook_that_waits_for_a_copy() {
    let mut world = World::running(HEAD);
    let key = world.join(A, A);
    world.replace_game(&format!(
        "{HEAD} export const it = onZoneStart((ctx) => {{ ctx.get(price, 1).gold; }});"
    ));
    let mut step = world.new_call(key, "move", &[middle(A)]);
    assert_eq!(world.ask(A, Ask::Call(step.clone())), Err(Decline::Early));
    assert!(world.zone(A).writer.cannot_start_without_shared());
    share(&mut world, 7);
    step.id.number += 1;
    world.ask(A, Ask::Call(step)).unwrap();
    assert!(!world.zone(A).writer.cannot_start_without_shared());
}

/// The bug calls-590.
#[test]
fn an_ordered_message_that_reads_a_shared_table_only_by_chance_is_not_sent_back() {
    let mut world = World::running(&format!(
        "{HEAD} const loot = (ctx) => add(ctx, ctx.random() < 0.5 ? 1 : ctx.get(price, 1).gold);
        export const it = handler({{}}, loot).ordered().returned((ctx) => add(ctx, 1));
        export const begin = call(player, {{ to: t.key() }}, (ctx, {{ to }}) => ctx.send(player, to, it));"
    ));
    let (key, other) = (world.join(A, A), world.join(B, B));
    for _ in 0..60 {
        world.call(key, "begin", &[Value::Int(other as i64)]).unwrap();
        world.wait(30);
    }
    share(&mut world, 1);
    world.wait(2);
    assert_eq!([key, other].map(|key| count(&world, key)), [0, 60], "returned and handled");
}

/// Bug proof-1. The sweep leaves those rows behind for good, so no wait would help.
#[test]
fn a_search_waits_for_many_shared_rows_only_if_their_migration_works() {
    let source = HEAD.replace("t.u32()", "t.u32().indexed()").replace("onAdmit,", "migrate, onAdmit,")
        + "export const door = onAdmit(player, (ctx) => { ctx.find(price, 'gold', 7); });";
    let compile =
        |source: &str, old| zonedb_script::compile(&zonedb_script::Sources::single(source), old).unwrap();
    let first = compile(&source, None);
    for (body, decline) in [("return {}", Decline::Early), ("throw new Error('spoilt')", Decline::NotRun)] {
        let mut world = World::running(&source);
        let key = world.join(A, A);
        world.switch_to(
            2,
            &compile(
                &format!("{source} export const tidy = migrate(price, () => {{ {body}; }});"),
                Some(&first),
            ),
        );
        share(&mut world, 1);
        let (table, copy) = (world.schema.table_named("price").unwrap(), world.shared.as_mut().unwrap());
        for key in 2..300 {
            let cells = Cells::new([(table.columns[0].id, Value::Int(1))]);
            copy.put(Position(2), RowId::new(table.id, Key(key)), Some(cells));
        }
        copy.complete(version(2));
        copy.index_for(&world.schema);
        let arrival = Presence { needs_admission: true, ..crate::leases::arrival(key, 1, 1) };
        assert_eq!(world.ask(A, Ask::Presence(arrival)), Err(decline));
    }
}

/// Bug x-verdict-waits is open. On any decline but `NotRun`, a gateway holds the player's calls.
#[test]
#[should_panic(expected = "the player's calls are held")]
fn a_hook_that_waits_for_the_shared_shard_holds_no_calls() {
    let mut world = World::running(&format!(
        "{HEAD} export const it = onAdmit(player, (ctx) => {{ ctx.get(price, 1); }});"
    ));
    let arrival = crate::leases::arrival(world.join(A, A), 1, 1);
    let arrival = Presence { needs_admission: true, admitted: Some(Stamp(1)), ..arrival };
    assert_eq!(world.ask(A, Ask::Presence(arrival)), Err(Decline::NotRun), "the player's calls are held");
}

/// Bug k-large-zone.
#[test]
fn a_search_of_a_shared_table_waits_for_an_index_that_is_built_in_slices_while_the_rows_change() {
    let source = HEAD.replace("t.u32()", "t.u32().indexed()")
        + "export const tally = call(player, {}, (ctx) => add(ctx, ctx.find(price, 'gold', 7).length));";
    let mut world = World::running(&source);
    let key = world.join(A, A);
    share(&mut world, 1);
    let table = world.schema.table_named("price").unwrap().clone();
    let set = |world: &mut World, key, gold| {
        let cells = Cells::new([(table.columns[0].id, Value::Int(gold))]);
        world.shared.as_mut().unwrap().put(Position(1), RowId::new(table.id, Key(key)), Some(cells));
    };
    (1..=100).for_each(|key| set(&mut world, key, 7));
    world.shared.as_mut().unwrap().begin_indexes(&world.schema);
    let mut slices = 0;
    while world.shared.as_mut().unwrap().build_indexes(10) {
        slices += 1;
        assert_eq!(call(&mut world, A, key, "tally"), Err(Decline::Early));
        // The index has had the first of these rows, and has yet to have the second.
        [slices, 101 - slices].into_iter().for_each(|key| set(&mut world, key, 8));
    }
    call(&mut world, A, key, "tally").unwrap();
    assert_eq!((slices, count(&world, key)), (9, 82));
}
