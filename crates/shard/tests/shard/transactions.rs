//! What one transaction may do, and what the log says of it.

use crate::game::{ITEM, MARKS, PLAYER, player};
use crate::world::{GRID, SHARDS, World, key_at, middle, point};
use zonedb_format::checkpoint::shard::Checkpoint;
use zonedb_format::log::Change;
use zonedb_format::request::{Answer, Ask, Load, Outcome, Request};
use zonedb_model::{Cells, Key, NewRow, ShardId, Value};
use zonedb_shard::Shard;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

#[test]
fn nothing_stays_of_a_call_that_fails() {
    let mut world = World::default();
    let key = world.join(A, A);
    let before = world.rows();
    assert_eq!(world.call(key, "stumble", &[middle(B)]), Err("stumbled".into()));
    assert!(world.call(key, "move", &[point(4000, 0)]).unwrap_err().contains("outside the world"));
    assert!(world.call(key, "make", &[Value::Bytes(vec![0; 70_000])]).unwrap_err().contains("at most"));
    assert!(world.call(key, "receive", &[Value::Int(5)]).unwrap_err().contains("no call named"));
    world.wait(1);
    assert_eq!(world.rows(), before);
}

#[test]
fn the_log_has_each_row_s_net_change_and_only_the_columns_that_differ() {
    let mut world = World::default();
    let key = world.join(A, A);
    for (name, argument) in [("wander", middle(B)), ("move", middle(A)), ("mark", Value::Int(0))] {
        world.call(key, name, &[argument]).unwrap();
        assert_eq!(world.last_txn(A).changes[..], []);
    }
    world.call(key, "mark", &[Value::Int(3)]).unwrap();
    let new = Cells::new([(MARKS, Value::Int(3))]);
    assert_eq!(
        world.last_txn(A).changes[..],
        [Change::Update { id: player(key), old: Cells::default(), new }]
    );
}

#[test]
fn a_load_is_taken_whole_and_once() {
    let mut world = World::default();
    let key = key_at(A, 0);
    let owner =
        NewRow { table: PLAYER, key: Some(Key(key)), cells: Cells::numbered([middle(B), Value::Int(5)]) };
    let item = NewRow { table: ITEM, key: None, cells: Cells::numbered([Value::Row(player(key))]) };
    let load = Load { id: 1, rows: vec![owner.clone(), item.clone()] };
    let first = world.ask(A, Ask::Load(load.clone()));
    world.fail_over(A);
    assert_eq!(world.ask(A, Ask::Load(load)), first);

    let goldless = NewRow { key: None, cells: Cells::numbered([middle(A)]), ..owner.clone() };
    for (id, bad) in [(2, owner), (3, goldless)] {
        let answer = world.ask(A, Ask::Load(Load { id, rows: vec![item.clone(), bad] }));
        assert!(matches!(answer, Ok(Answer::Done { outcome: Outcome::Rejected(_), .. })));
    }
    world.settle();
    assert_eq!(world.rows().iter().map(|(shard, ..)| *shard).collect::<Vec<_>>(), [B, B]);
}

#[test]
fn a_checkpoint_keeps_the_games_version_and_one_from_before_that_was_kept_is_read() {
    let mut world = World::default();
    world.game_version = 7;
    world.join(A, A);
    let checkpoint = world.zone(A).follower.image().encode();
    let version_in = |bytes| Shard::restore(A, GRID, bytes).map(|shard| shard.game_version());
    assert_eq!(version_in(&checkpoint), Ok(7));
    let earlier = include_bytes!("format-4/game-7.bin");
    let mut ageless = Checkpoint::decode(&checkpoint).unwrap();
    ageless.system_state.age = None;
    assert_eq!(Shard::restore(A, GRID, earlier).unwrap().image().encode(), ageless.encode());
    assert_eq!(version_in(&earlier[..earlier.len() - 1]), Ok(0));
}

#[test]
fn a_checkpoint_of_format_4_keeps_what_was_appended_to_it() {
    let upgraded = |old| Checkpoint::decode(&Checkpoint::decode(old).unwrap().encode()).unwrap().system_state;
    assert_eq!(upgraded(include_bytes!("format-4/archived.bin")).archives.len(), 1);
    let waiting = upgraded(include_bytes!("format-4/parked.bin"));
    assert_eq!([waiting.parked.row_messages.len(), waiting.row_transfers.len()], [1, 1]);
}

#[test]
fn a_timer_is_cancelled_or_the_call_is_rejected() {
    let mut world = World::default();
    let me = world.join(A, A);
    for (home, zone) in [(A, A), (B, A), (A, B), (B, B)] {
        let other = world.join(home, zone);
        world.call(other, "wait", &[Value::Int(500)]).unwrap();
        let cancelled = world.call(me, "hush", &[Value::Int(other as i64)]);
        world.wait(1);
        let has_fired =
            world.rows().iter().any(|(_, id, cells)| *id == player(other) && cells.get(MARKS).is_some());
        assert_eq!((cancelled.is_ok(), has_fired), (zone == A, zone != A), "{cancelled:?}");
    }
    // This shard is the key's home, so it knows that there is no such row.
    world.call(me, "hush", &[Value::Int(key_at(A, 99) as i64)]).unwrap();
}

#[test]
fn a_job_of_loading_that_starts_again_skips_its_earlier_parts_however_many_there_were() {
    let mut world = World::default();
    let item = NewRow { table: ITEM, key: None, cells: Cells::numbered([middle(A)]) };
    let send = |world: &mut World, job, parts: std::ops::Range<u64>| {
        for part in parts {
            let load = Load { id: Load::id_of(job, part).unwrap(), rows: vec![item.clone()] };
            let answer = world.ask(A, Ask::Load(load));
            assert!(matches!(answer, Ok(Answer::Done { outcome: Outcome::Committed(Value::Int(1)), .. })));
        }
    };
    send(&mut world, 7, 0..3);
    send(&mut world, 8, 0..1100);
    // A part that does not commit leaves the job where it was.
    let lost = Ask::Load(Load { id: Load::id_of(7, 3).unwrap(), rows: vec![item.clone()] });
    world.request(&Request { ticket: 0, shard: A, awaiting: None, ask: lost });
    world.fail_over(A);
    send(&mut world, 7, 0..5);
    assert_eq!(world.rows().len(), 1105);
}

#[test]
fn failed_calls_cannot_flood_the_log() {
    let mut world = World::default();
    let key = world.join(A, A);
    for _ in 0..2 {
        world.wait(2);
        (0..100).for_each(|_| _ = world.call(key, "grumble", &[]).unwrap());
        let lines = world.zone(A).writer.take_lines();
        assert_eq!((lines.len(), lines.iter().filter(|line| *line == "details").count()), (21, 20));
    }
}

#[test]
fn a_part_of_a_load_that_was_rejected_is_judged_afresh_when_it_is_sent_again() {
    let mut world = World::default();
    let mut is_committed = |table| {
        let rows = vec![NewRow { table, key: None, cells: Cells::numbered([middle(A)]) }];
        let answer = world.ask(A, Ask::Load(Load { id: 1, rows }));
        matches!(answer, Ok(Answer::Done { outcome: Outcome::Committed(_), .. }))
    };
    // A player needs gold. The item stands for rows whose obstacle has gone.
    assert_eq!([PLAYER, ITEM, ITEM].map(&mut is_committed), [false, true, true]);
    assert_eq!(world.rows().len(), 1);
}

#[test]
fn a_shard_that_has_minted_its_last_key_rejects_inserts_and_runs_on() {
    let (mut world, shard) = (World::default(), SHARDS[0]);
    let key = world.join(shard, shard);
    world.zone(shard).writer.step_down();
    let zone = world.zone(shard);
    [&mut zone.writer, &mut zone.follower].into_iter().for_each(|it| it.give_keys((1 << 38) - 2..1 << 38));
    world.fail_over(shard);
    let mut make = || world.call(key, "make", &[middle(shard)]);
    let results = [make(), make(), make()];
    assert!(results[0].is_ok() && results[1] == results[2], "{results:?}");
    assert!(results[2].as_ref().unwrap_err().contains("has no keys left"));
    world.call(key, "mark", &[]).unwrap();
}

#[test]
fn a_zone_cannot_cancel_a_timer_of_a_shared_table() {
    let source = r#"import { call, handler, shared, t, table } from "zonedb";
        export const player = table({ id: t.key() });
        export const sale = shared({ id: t.key() });
        export const end = handler({}, () => {});
        export const stop = call(player, {}, (ctx) => ctx.cancelTimer(sale, ctx.key, end));"#;
    let error = World::running(source).call(1, "stop", &[]).unwrap_err();
    assert!(error.contains("is a shared table"), "{error}");
}

#[test]
fn a_row_that_ends_a_run_reading_as_it_did_is_not_changed() {
    let mut world = World::running(
        r#"import { call, t, table } from "zonedb";
        const stats = t.struct({ hp: t.u8().default(1) });
        export const player = table({ id: t.key(), at: t.position(), title: t.string().optional(), stats: stats.default({}) });
        export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.caller, at }));
        export const save = call(player, {}, (ctx) => ctx.update(player, ctx.caller, { stats: ctx.get(player, ctx.caller).stats }));
        export const heal = call(player, {}, (ctx) => ctx.update(player, ctx.caller, { stats: { hp: 2 } }));
        export const haunt = call(player, {}, (ctx) => {
          ctx.update(player, ctx.caller, { title: "ghost" });
          ctx.update(player, ctx.caller, { title: null });
        });"#,
    );
    let key = world.join(A, A);
    for (name, changes) in [("save", 0), ("haunt", 0), ("heal", 1)] {
        world.call(key, name, &[]).unwrap();
        assert_eq!(world.last_txn(A).changes.len(), changes, "{name}");
    }
}

/// Bug backup-1843.
#[test]
fn an_update_to_negative_zero_changes_a_column_that_was_left_at_its_default_of_zero() {
    let source = r#"import { call, t, table } from "zonedb";
        export const player = table({ id: t.key(), at: t.position() });
        export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.caller, at }));
        export const plus = call(player, {}, (ctx) => ctx.update(player, ctx.caller, { lean: 0 }));
        export const minus = call(player, {}, (ctx) => ctx.update(player, ctx.caller, { lean: -0 }));"#;
    let compile = |source: &str, previous| {
        zonedb_script::compile(&zonedb_script::Sources::single(source), previous).unwrap()
    };
    let (mut world, first) = (World::running(source), compile(source, None));
    let key = world.join(A, A);
    let later = source.replace("t.position()", "t.position(), lean: t.float().default(0)");
    world.switch_to(2, &compile(&later, Some(&first)));
    for (name, changes) in [("plus", 0), ("minus", 1), ("minus", 0), ("plus", 1)] {
        world.call(key, name, &[]).unwrap();
        assert_eq!(world.last_txn(A).changes.len(), changes, "{name}");
    }
}

/// Bug season-19. A reader of the log names a whole batch by the game that its notes say.
#[test]
fn a_batch_has_the_transactions_of_one_game() {
    let mut world = World::default();
    let key = world.join(A, A);
    for is_later in [false, false, true] {
        world.game_version += u64::from(is_later);
        let call = world.new_call(key, "move", &[middle(A)]);
        world.request(&Request { ticket: 0, shard: A, awaiting: None, ask: Ask::Call(call) });
    }
    let batches = std::iter::from_fn(|| world.zone(A).writer.seal());
    assert_eq!(Vec::from_iter(batches.map(|batch| batch.count)), [2, 1]);
}
