//! Rows that are behind their tables' revisions: what runs see of them, and the sweep that rewrites them.

use crate::game::player;
use crate::world::{SHARDS, World, key_at, middle, point};
use zonedb_format::log::{Cause, Change};
use zonedb_format::request::{Ask, Decline};
use zonedb_model::schema::Game;
use zonedb_model::{RowId, ShardId, Value};
use zonedb_script::{Consent, Sources};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

const FIRST: &str = r#"import { call, handler, migrate, onZoneStart, t, table } from "zonedb";
export const hero = table({ id: t.key(), at: t.position(), gold: t.u32().default(1).indexed(), note: t.string().default("") })
  .visibleAcross(0.3);
export const pet = table({ id: t.key(), at: t.owner(hero) });
const me = (ctx) => ctx.get(hero, ctx.key);
const golds = (rows) => rows.map((row) => row.gold).join();
export const join = call(hero, { at: t.point() }, (ctx, { at }) => { ctx.insert(hero, { id: ctx.caller, at }); });
export const move = call(hero, { at: t.point() }, (ctx, { at }) => ctx.update(hero, ctx.caller, { at }));
export const pay = call(hero, { gold: t.u32() }, (ctx, { gold }) => ctx.update(hero, ctx.caller, { gold }));
export const quit = call(hero, {}, (ctx) => ctx.delete(hero, ctx.caller));
export const respawn = call(hero, {}, (ctx) => {
  ctx.delete(hero, ctx.caller);
  ctx.insert(hero, { id: ctx.caller, at: ctx.zone.centre });
});
export const breed = call(hero, { count: t.u32() }, (ctx, { count }) => {
  while (count--) ctx.insert(hero, { at: ctx.zone.centre });
});
export const gold = call(hero, {}, (ctx) => { try { return golds([me(ctx)]); } catch { return "caught"; } });
export const look = call(hero, {}, (ctx) => golds(ctx.nearby(hero, me(ctx).at, 0.3)));
export const rich = call(hero, {}, (ctx) => golds(ctx.between(hero, "gold", 10, 25, { limit: 2 })));
export const bonus = handler({}, (ctx) => ctx.update(hero, ctx.key, { gold: me(ctx).gold + 1 }));
export const wind = call(hero, {}, (ctx) => ctx.setTimer(hero, ctx.key, bonus, 500));
"#;
const TENFOLD: &str = "export const tenfold = migrate(hero, (row) => ({ gold: row.gold * 10 }));";

struct Scene {
    world: World,
    game: Game,
}

impl Scene {
    fn new() -> Self {
        Self {
            world: World::running(FIRST),
            game: zonedb_script::compile(&Sources::single(FIRST), None).unwrap(),
        }
    }

    fn publish(&mut self, source: &str, drops: &[&str]) {
        let drops = Vec::from_iter(drops.iter().map(|name| name.to_string()));
        let spent = self.game.schema.evolutions().flat_map(|it| it.migrations().cloned()).collect();
        let consent = Consent { drops, spent, vacant: Vec::new() };
        self.game =
            zonedb_script::compile_with(&Sources::single(source), Some(&self.game), &consent).unwrap();
        self.world.switch_to(self.world.game_version + 1, &self.game);
    }

    fn add(&mut self, more: &str) {
        self.publish(&format!("{FIRST}{more}"), &[]);
    }

    /// Makes a call in one shard, and lets nothing follow from it, not even a sweep.
    fn ask(&mut self, shard: ShardId, key: u64, name: &str, args: &[Value]) -> String {
        let call = self.world.new_call(key, name, args);
        format!("{:?}", self.world.ask(shard, Ask::Call(call)))
    }

    #[track_caller]
    fn assert_gives(&mut self, shard: ShardId, key: u64, name: &str, text: &str) {
        let answer = self.ask(shard, key, name, &[]);
        assert!(answer.contains(&format!("Text({text:?})")), "{answer}");
    }

    fn behind(&self) -> usize {
        let rows = self.world.rows().into_iter();
        rows.filter(|(_, id, cells)| {
            self.game.schema.evolution(id.table()).is_some_and(|it| it.is_behind(cells))
        })
        .count()
    }
}

#[test]
fn reads_migrate_a_row_without_writing_it_and_a_write_migrates_it_once() {
    let mut scene = Scene::new();
    let key = scene.world.join(A, A);
    scene.add(TENFOLD);
    scene.assert_gives(A, key, "gold", "10");
    scene.assert_gives(A, key, "gold", "10");
    assert_eq!(scene.behind(), 1);
    scene.ask(A, key, "move", &[point(1, 1)]);
    assert_eq!(scene.behind(), 0);
    scene.world.fail_over(A);
    scene.world.wait(2);
    scene.assert_gives(A, key, "gold", "10");
    let newcomer = scene.world.join(A, A);
    scene.assert_gives(A, newcomer, "gold", "1");
}

#[test]
fn a_row_that_is_in_transit_through_two_publishes_and_a_restore_has_each_migration_once() {
    let mut scene = Scene::new();
    let key = scene.world.join(A, A);
    scene.ask(A, key, "move", &[middle(B)]);
    scene.add(TENFOLD);
    SHARDS.into_iter().for_each(|shard| scene.world.tick(shard));
    assert_eq!(scene.world.zone(A).writer.migration_progress().unwrap().1[0].waiting, 1);
    scene.add(&format!("{TENFOLD} export const tip = migrate(hero, (row) => ({{ gold: row.gold + 3 }}));"));
    scene.world.restore();
    scene.world.tick(B);
    scene.world.wait(2);
    assert_eq!(scene.behind(), 0);
    scene.assert_gives(B, key, "gold", "13");
}

#[test]
fn a_neighbours_row_is_seen_migrated_although_its_own_zone_has_the_old_game() {
    let mut scene = Scene::new();
    let [near, far] = [A, B].map(|zone| scene.world.join(zone, zone));
    scene.world.call(near, "move", &[point(900, 500)]).unwrap();
    scene.world.call(far, "move", &[point(1100, 500)]).unwrap();
    scene.world.zone(B).writer.send_border_snapshot(A);
    for update in scene.world.zone(B).writer.take_border_updates(true) {
        scene.world.zone(A).writer.receive_border_update(update);
    }
    scene.add(TENFOLD);
    scene.assert_gives(A, near, "look", "10,10");
}

#[test]
fn an_index_finds_rows_by_their_migrated_values_and_waits_if_too_many_are_behind() {
    let mut scene = Scene::new();
    let keys = [11, 12, 2, 13, 1, 2].map(|gold| {
        let key = scene.world.join(A, A);
        scene.world.call(key, "pay", &[Value::Int(gold)]).unwrap();
        key
    });
    let crowded = scene.world.join(B, B);
    scene.world.call(crowded, "breed", &[Value::Int(600)]).unwrap();
    scene.add(TENFOLD);
    scene.assert_gives(A, keys[0], "rich", "20,10");
    assert_eq!(scene.ask(B, crowded, "rich", &[]), format!("Err({:?})", Decline::Early));
    scene.assert_gives(B, crowded, "gold", "10");
    scene.world.wait(3);
    scene.assert_gives(B, crowded, "rich", "10,10");
}

#[test]
fn an_index_does_not_wait_for_a_migration_that_keeps_its_column() {
    let mut scene = Scene::new();
    let key = scene.world.join(A, A);
    scene.world.call(key, "breed", &[Value::Int(600)]).unwrap();
    scene.world.call(key, "pay", &[Value::Int(12)]).unwrap();
    scene.add("export const noted = migrate(hero, (row) => ({ ...row, note: 'a' }), { keeps: ['gold'] });");
    scene.assert_gives(A, key, "rich", "12");
}

#[test]
fn a_start_hook_that_waits_for_an_index_does_not_hold_up_the_sweep() {
    let mut scene = Scene::new();
    let key = scene.world.join(A, A);
    scene.world.call(key, "breed", &[Value::Int(600)]).unwrap();
    scene.add(&format!(
        "{TENFOLD} export const count = onZoneStart((ctx) => {{
           if (ctx.get(hero, {key})) ctx.update(hero, {key}, {{ gold: ctx.find(hero, 'gold', 10).length }});
         }});"
    ));
    scene.world.wait(4);
    scene.assert_gives(A, key, "gold", "601");
}

#[test]
fn a_row_whose_migration_fails_is_kept_unread_and_its_timer_waits_for_the_correction() {
    for (body, why) in [
        ("{ throw new Error('odd'); }", "index.ts:23: odd"),
        ("{ gold: 5; }", "must return the columns"),
        ("({ gold: Date.now() % 9 })", "must be pure"),
        ("({ gold: Math.round(Math.random()) })", "must be pure"),
        ("({ gold: -1 })", "must be an integer"),
        ("({ at: { x: 0, y: 0 } })", "key or its place"),
        ("({ note: 'x'.repeat(65530) })", "at most 65536 bytes"),
        ("({ note: 'a' }), { keeps: ['note'] }", "which it `keeps`"),
        ("{ for (;;); }", "too many steps"),
    ] {
        let mut scene = Scene::new();
        let [key, doomed] = [(); 2].map(|()| scene.world.join(A, A));
        scene.world.call(key, "wind", &[]).unwrap();
        let before = scene.world.find(player(key));
        scene.add(&format!("export const tenfold = migrate(hero, (row) => {body});"));
        scene.world.wait(3);
        assert_eq!(scene.world.find(player(key)), before);
        let progress = scene.world.zone(A).writer.migration_progress().unwrap().1.remove(0);
        assert!(progress.failed == 2 && progress.failure.as_ref().unwrap().1.contains(why), "{progress:?}");
        for (name, args) in [("gold", &[][..]), ("rich", &[]), ("pay", &[Value::Int(1)])] {
            assert!(scene.world.call(key, name, args).unwrap_err().contains("its migration fails"), "{body}");
        }
        scene.world.call(doomed, "quit", &[]).unwrap();
        scene.add(TENFOLD);
        scene.world.wait(40);
        scene.assert_gives(A, key, "gold", "11");
    }
}

#[test]
fn a_row_that_needs_a_removed_migration_fails_until_that_is_exported_again() {
    let mut scene = Scene::new();
    let key = scene.world.join(A, A);
    scene.add(TENFOLD);
    scene.add("");
    scene.world.wait(1);
    assert!(scene.world.call(key, "gold", &[]).is_err());
    for source in [TENFOLD, "", TENFOLD] {
        scene.add(source);
        scene.world.wait(1);
        scene.assert_gives(A, key, "gold", "10");
    }
}

#[test]
fn a_dropped_columns_values_are_erased_and_no_update_takes_its_cell_away() {
    let mut scene = Scene::new();
    scene.publish(&FIRST.replace(r#"default("")"#, r#"default("secret")"#), &[]);
    let [key, _] = [(); 2].map(|()| scene.world.join(A, A));
    let columns = scene.world.find(player(key)).unwrap().1.view().columns();
    scene.publish(&FIRST.replace(r#", note: t.string().default("")"#, ""), &["hero.note"]);
    scene.ask(A, key, "respawn", &[]);
    scene.world.wait(1);
    for (_, _, cells) in scene.world.rows() {
        assert!(!format!("{cells:?}").contains("secret") && cells.view().columns() & columns == columns);
    }
}

#[test]
fn a_dropped_tables_rows_are_deleted_and_a_new_table_of_its_name_is_empty() {
    let adopt =
        "export const adopt = call(hero, {}, (ctx) => { ctx.insert(pet, { at: { owner: ctx.key } }); });
        export const pets = call(hero, {}, (ctx) => `${ctx.all(pet).length}`);";
    let mut scene = Scene::new();
    scene.add(adopt);
    let [stays, leaves] = [(); 2].map(|()| scene.world.join(A, A));
    [stays, leaves].into_iter().for_each(|key| _ = scene.world.call(key, "adopt", &[]).unwrap());
    scene.ask(A, leaves, "move", &[middle(B)]);
    scene.publish(&FIRST.replace("export const pet =", "const pet = () =>"), &["pet"]);
    scene.add(adopt);
    scene.assert_gives(A, stays, "pets", "0");
    scene.world.wait(2);
    assert_eq!(scene.world.rows().len(), 2);
}

#[test]
fn a_migration_that_reads_a_misspelt_column_fails_and_loses_nothing() {
    let mut scene = Scene::new();
    let key = scene.world.join(A, A);
    for (column, behind) in [("coins", 1), ("gold * 10", 0)] {
        scene.add(&format!("export const copy = migrate(hero, (row) => ({{ gold: row.{column} }}));"));
        scene.world.wait(2);
        assert_eq!(scene.behind(), behind);
    }
    scene.assert_gives(A, key, "gold", "10");
}

#[test]
fn a_row_of_the_greatest_size_goes_through_a_revision() {
    let fill = "export const fill = call(hero, { n: t.u32() }, (ctx, { n }) => ctx.update(hero, ctx.key, { note: 'x'.repeat(n) }));";
    let mut scene = Scene::new();
    scene.add(fill);
    let key = scene.world.join(A, A);
    let mut lengths = (65_500..=65_536).rev();
    assert!(lengths.any(|length| scene.ask(A, key, "fill", &[Value::Int(length)]).contains("Committed")));
    scene.add(&format!("{fill}{TENFOLD}"));
    scene.world.wait(2);
    assert_eq!(scene.behind(), 0);
    assert!(scene.ask(A, key, "pay", &[Value::Int(3)]).contains("Committed"));
    assert!(scene.ask(A, key, "pay", &[Value::Int(300)]).contains("at most 65536 bytes"));
}

#[test]
fn each_evaluation_of_a_migration_has_the_sealed_constants_and_leaves_its_caller_its_own() {
    let first = r#"const DIGIT = /\d/g;
        const append = (row) => ({ gold: row.gold * 10 + Number(DIGIT.exec("789")?.[0] ?? 0) });
        export const one = migrate(hero, append);
        export const count = call(hero, {}, (ctx) => [1, 2, 3].map(() => `${DIGIT.exec("123")}:${me(ctx).gold}`).join());"#;
    let mut scene = Scene::new();
    let [written, swept] = [(); 2].map(|()| scene.world.join(A, A));
    scene.add(first);
    scene.add(&format!("{first} export const two = migrate(hero, append);"));
    scene.assert_gives(A, written, "count", "1:177,2:177,3:177");
    scene.assert_gives(A, written, "look", "177,177");
    scene.ask(A, written, "move", &[point(1, 1)]);
    scene.world.wait(2);
    assert_eq!(scene.behind(), 0);
    [written, swept].into_iter().for_each(|key| scene.assert_gives(A, key, "gold", "177"));
}

#[test]
fn nothing_runs_for_a_dropped_tables_row_that_the_sweep_has_yet_to_delete() {
    let plots = |claim: &str| {
        format!(
            "import {{ request }} from 'zonedb';
            export const plot = table({{ id: t.key() }});
            const clear = (ctx) => {{ if (ctx.get(plot, ctx.key)) ctx.delete(plot, ctx.key); }};
            const refund = (ctx) => ctx.update(hero, ctx.key, {{ gold: me(ctx).gold + 1 }});
            export const evict = handler({{}}, clear).returned(refund), seize = request({{}}, clear).returned(refund);
            export const attack = call(hero, {{ id: t.key() }}, (ctx, {{ id }}) => {{
              ctx.send(plot, id, evict);
              ctx.ask(plot, id, seize);
            }});
            export const {claim} = call(plot, {{ rents: t.u32() }}, (ctx, {{ rents }}) => {{
              ctx.insert(plot, {{ id: ctx.key }});
              if (rents) ctx.setTimer(plot, ctx.key, evict, 500);
            }});"
        )
    };
    let mut scene = Scene::new();
    scene.add(&plots("claim"));
    let (attacker, keys) = (scene.world.join(B, B), Vec::from_iter((1..=2000).map(|n| key_at(A, n))));
    let last = *keys.iter().max().unwrap();
    let claim = |scene: &mut Scene, name, key, rents: bool| {
        let mut call = scene.world.new_call(key, name, &[Value::Int(rents.into())]);
        call.row = RowId::new(scene.game.schema.table_named("plot").unwrap().id, call.row.key());
        assert!(format!("{:?}", scene.world.ask(A, Ask::Call(call))).contains("Committed"));
    };
    keys.iter().for_each(|&key| claim(&mut scene, "claim", key, key == last));
    scene.ask(B, attacker, "attack", &[Value::Int(last as i64)]);
    scene.world.tick(B);
    scene.world.commit(B);
    scene.publish(FIRST, &["plot"]);
    scene.add(&plots("claimAgain"));
    claim(&mut scene, "claimAgain", last, false);
    scene.world.carry(B, A);
    scene.world.wait(20);
    assert_eq!((scene.behind(), scene.world.rows().len()), (0, 2));
    scene.assert_gives(B, attacker, "gold", "3");
    assert!(scene.world.history(A).iter().all(|(_, story)| !matches!(story.cause, Cause::Timer { .. })));
}

#[test]
fn a_migration_that_returns_an_undefined_field_of_a_struct_fails() {
    let purse = "t.struct({ coins: t.u32().default(9) })";
    for (kind, value) in
        [(purse.into(), "{ coins: row.SLIP }"), (format!("t.list({purse})"), "[{ coins: row.SLIP }]")]
    {
        let mut scene = Scene::new();
        scene.world.join(A, A);
        let source = FIRST.replace("note:", &format!("purse: {kind}.optional(), note:"))
            + &format!("export const pack = migrate(hero, (row) => ({{ purse: {value} }}));");
        for (column, behind) in [("coins", 1), ("gold", 0)] {
            scene.publish(&source.replace("SLIP", column), &[]);
            scene.world.wait(2);
            assert_eq!(scene.behind(), behind);
        }
    }
}

/// Bug shift-2. That release stored a game without its last byte, and refused `undefined` only for a whole column.
#[test]
fn a_migration_that_release_0_3_has_published_may_leave_a_field_of_a_struct_undefined() {
    for (value, behind) in [("{ coins: undefined }", 0), ("undefined", 1)] {
        let mut scene = Scene::new();
        scene.world.join(A, A);
        let source = FIRST
            .replace("note:", "purse: t.struct({ coins: t.u32().optional() }).optional(), note:")
            + &format!("export const pack = migrate(hero, () => ({{ purse: {value} }}));");
        scene.game = zonedb_script::compile(&Sources::single(&source), Some(&scene.game)).unwrap();
        scene.game = zonedb_script::with_edition(&scene.game, zonedb_model::logic::Edition::Strict);
        scene.world.switch_to(scene.world.game_version + 1, &scene.game);
        scene.world.wait(2);
        assert_eq!(scene.behind(), behind);
    }
}

#[test]
fn a_migration_whose_result_does_not_fit_is_corrected_by_widening_the_column() {
    let large = "export const large = migrate(hero, (row) => ({ gold: row.gold * 2 ** 40 }));";
    let both = format!("{large}{TENFOLD}");
    let mut scene = Scene::new();
    let key = scene.world.join(A, A);
    [large, &both].into_iter().for_each(|more| scene.add(more));
    scene.world.wait(2);
    assert_eq!(scene.behind(), 1);
    scene.publish(&(FIRST.replace("gold: t.u32().default", "gold: t.float().default") + &both), &[]);
    scene.world.wait(2);
    scene.assert_gives(A, key, "gold", &(10u64 << 40).to_string());
}

/// Bug tally-3. A gateway has only the changes.
#[test]
fn the_changes_show_whether_a_call_has_undone_the_migration_of_a_column_that_aims_queries() {
    let source = FIRST.replace("note:", "ally: t.key().default(3), note:")
        + "export const befriend = call(hero, {}, (ctx) => ctx.update(hero, ctx.caller, { ally: 3 }));";
    let [kept, undone] = [3, 4].map(|ally| {
        let game = zonedb_script::compile(&Sources::single(&source), None).unwrap();
        let mut scene = Scene { world: World::running(&source), game };
        let key = scene.world.join(A, A);
        scene
            .publish(&format!("{source}export const swap = migrate(hero, () => ({{ ally: {ally} }}));"), &[]);
        scene.ask(A, key, "befriend", &[]);
        scene.world.last_txn(A).changes
    });
    assert_eq!((kept.len(), undone.len()), (0, 1));
}

/// The rows that each of a shard's transactions after the first `skipped` has changed, and whether it is a migration.
fn changed_rows(scene: &mut Scene, skipped: usize) -> Vec<(bool, Vec<RowId>)> {
    let history = scene.world.history(A).into_iter().skip(skipped);
    let rows = history.map(|(txn, story)| {
        (story.cause == Cause::Migration, Vec::from_iter(txn.changes.iter().map(Change::row)))
    });
    rows.filter(|(_, rows)| !rows.is_empty()).collect()
}

const PETS: &str = "export const adopt = call(hero, { count: t.u32() }, (ctx, { count }) => {
      while (count--) ctx.insert(pet, { at: { owner: ctx.key } });
    });";

#[test]
fn the_rows_that_a_run_updates_sends_or_deletes_are_migrated_by_the_transaction_before() {
    for (name, args, migrated) in [
        ("pay", vec![Value::Int(3)], 1),
        ("move", vec![middle(B)], 1),
        ("respawn", vec![], 3),
        ("quit", vec![], 3),
    ] {
        let mut scene = Scene::new();
        scene.add(PETS);
        let [key, _] = [(); 2].map(|()| scene.world.join(A, A));
        scene.world.call(key, "adopt", &[Value::Int(2)]).unwrap();
        let before = scene.world.history(A).len();
        scene.add(&format!("{PETS}{TENFOLD} export const tame = migrate(pet, () => ({{}}));"));
        assert!(scene.ask(A, key, name, &args).contains("Committed"));
        let [(true, first), (false, second)] = &changed_rows(&mut scene, before)[..] else {
            panic!("{name}")
        };
        assert!(first.len() == migrated && first.iter().all(|row| second.contains(row)), "{name}");
    }
}

#[test]
fn a_run_that_is_made_again_after_a_migration_draws_the_same_numbers_and_takes_effect_once() {
    let pick = "export const pick = call(hero, {}, (ctx) => {
          const all = ctx.all(hero), { id } = all[Math.floor(ctx.random() * all.length)];
          ctx.log('picked');
          ctx.update(hero, id, { note: 'picked' });
          ctx.send(hero, id, bonus);
        });";
    let mut scene = Scene::new();
    let key = scene.world.join(A, A);
    scene.world.call(key, "breed", &[Value::Int(200)]).unwrap();
    scene.add(&format!("{pick}{TENFOLD}"));
    scene.ask(A, key, "pick", &[]);
    assert_eq!((scene.behind(), scene.world.zone(A).writer.take_lines().len()), (200, 1));
    let position = scene.world.zone(A).writer.position();
    assert_eq!(scene.world.history(A).pop().unwrap().1.sent[0].row_message.id.position, position);
}

/// The migration fills a batch by itself, and the zone has noted by then that it has taken the message.
#[test]
fn a_message_is_not_lost_between_its_run_and_the_migration_before_it() {
    let more = "export const tax = handler({}, (ctx) => { for (const { id } of ctx.all(hero)) ctx.update(hero, id, { gold: 7 }); });
        export const levy = call(hero, {}, (ctx) => ctx.send(hero, ctx.key, tax));
        export const pad = migrate(hero, () => ({ note: 'x'.repeat(60000) }));";
    let mut scene = Scene::new();
    let key = scene.world.join(A, A);
    scene.world.call(key, "breed", &[Value::Int(3)]).unwrap();
    scene.add(more);
    scene.ask(A, key, "levy", &[]);
    scene.world.tick(A);
    let zone = scene.world.zone(A);
    let batch = zone.writer.seal().unwrap();
    zone.follower.apply(&batch).unwrap();
    zone.writer.commit(batch.last());
    scene.world.fail_over(A);
    scene.world.wait(1);
    scene.assert_gives(A, key, "gold", "7");
}

#[test]
fn a_run_waits_if_it_deletes_more_rows_than_can_be_migrated_at_once() {
    let source = FIRST.replace("at: t.owner(hero)", "at: t.owner(hero), note: t.string().default('')") + PETS;
    let mut scene = Scene::new();
    scene.publish(&source, &[]);
    let key = scene.world.join(A, A);
    scene.world.call(key, "adopt", &[Value::Int(200)]).unwrap();
    scene.publish(
        &format!("{source} export const pad = migrate(pet, () => ({{ note: 'x'.repeat(60000) }}));"),
        &[],
    );
    assert_eq!(scene.ask(A, key, "quit", &[]), format!("Err({:?})", Decline::Early));
    assert!((1..200).contains(&scene.behind()));
    assert!(scene.ask(A, key, "quit", &[]).contains("Committed"));
}

/// That would be an update, which a gateway could not tell from the migration.
#[test]
fn no_run_replaces_a_row_whose_migration_fails() {
    let mut scene = Scene::new();
    let key = scene.world.join(A, A);
    scene.add("export const tenfold = migrate(hero, () => { throw new Error('odd'); });");
    assert!(scene.ask(A, key, "respawn", &[]).contains("its migration fails"));
    assert!(scene.ask(A, key, "quit", &[]).contains("Committed"));
}
