//! Committed work that meets a row whose migration is slow or fails.

use crate::completing::{HEAD, begin, count, dead_letters, number, troubles};
use crate::world::{SHARDS, World};
use std::cell::Cell;
use std::time::Duration;
use zonedb_format::request;
use zonedb_format::request::Outcome;
use zonedb_model::schema::Game;
use zonedb_model::{ShardId, Value};
use zonedb_script::{Consent, Sources, TimeLimit};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

const MORE: &str = "import { migrate } from 'zonedb';
    export const plain = handler({}, complete), ordered = handler({}, complete).ordered(), asked = request({}, complete);
    export const pay = call(player, { to: t.key() }, (ctx, { to }) => {
      for (const it of [ordered, ordered, plain]) ctx.send(player, to, it);
      ctx.ask(player, to, asked);
    });";

fn compile(source: &str, previous: Option<&Game>, drops: &[String]) -> Game {
    let consent = Consent { drops: drops.to_vec(), ..Consent::default() };
    zonedb_script::compile_with(&Sources::single(source), previous, &consent).unwrap()
}

/// Bug upgrades-2.
#[test]
fn every_kind_of_message_waits_for_a_failed_migration_to_be_corrected() {
    let source = format!("{HEAD}{MORE} function complete(ctx) {{ add(ctx, 1); }}");
    let migrating =
        |body| format!("{source} export const tidy = migrate(player, (row) => {{ {body} return {{}}; }});");
    let mut world = World::running(&source);
    let (key, payer) = (world.join(A, A), world.join(B, B));
    let spoilt = migrating(format!("if (row.id === {key}) throw new Error('spoilt');"));
    let spoilt = compile(&spoilt, Some(&compile(&source, None, &[])), &[]);
    world.switch_to(2, &spoilt);
    begin(&mut world, B, payer, "pay", &[number(key)]).unwrap();
    world.wait(60);
    assert!(troubles(&mut world).contains("cannot be migrated"));
    world.switch_to(3, &compile(&migrating(String::new()), Some(&spoilt), &[]));
    world.settle();
    assert_eq!((count(&world, key), dead_letters(&world), troubles(&mut world)), (4, 0, String::new()));
}

/// `work` makes about 20 looks at the clock.
const WORK: &str =
    "const work = () => { for (let n = 0; n < 20; n++) LONG.trim(); }, LONG = 'x'.repeat(70000);";

/// Adds a migration that does that work. From then on, a run may look at the clock 30 times.
fn migrate_slowly(world: &mut World, source: &str) {
    thread_local!(static LOOKS: Cell<u64> = const { Cell::new(0) });
    let slow = format!("{source} export const age = migrate(player, () => (work(), {{}}));");
    let slow = compile(&slow, Some(&compile(source, None, &[])), &[]);
    world.switch_to(2, &slow);
    let clock = || Duration::from_secs(LOOKS.replace(LOOKS.get() + 1));
    world.logic =
        zonedb_script::load_within(&slow, Some(TimeLimit { clock, limit: Duration::from_secs(30) })).unwrap();
}

/// Bug upgrades-6.
#[test]
fn a_timer_or_message_whose_time_went_into_migrating_its_rows_runs_after_the_sweep() {
    let source = format!(
        "{HEAD}{MORE}{WORK}
         function complete(ctx) {{ const {{ count }} = ctx.get(player, ctx.key); work(); ctx.update(player, ctx.key, {{ count: count + 1 }}); }}"
    );
    let mut world = World::running(&source);
    let (key, payer) = (world.join(A, A), world.join(B, B));
    world.call(key, "arm", &[]).unwrap();
    migrate_slowly(&mut world, &source);
    world.wall = world.wall + Duration::from_secs(1);
    begin(&mut world, B, payer, "pay", &[number(key)]).unwrap();
    world.carry(B, A);
    assert!(troubles(&mut world).contains("too long"));
    world.settle();
    assert_eq!((count(&world, key), dead_letters(&world)), (5, 0));
}

/// Bug tally-5. The call makes about 20 of its 30 looks at the clock before it reads the row.
#[test]
fn a_call_whose_time_ends_in_a_sound_migration_is_not_told_that_it_fails() {
    let source = format!(
        "{HEAD}{MORE}{WORK} function complete() {{}}
         export const peek = call(player, {{}}, (ctx) => {{ work(); ctx.get(player, ctx.key); }});"
    );
    let mut world = World::running(&source);
    let key = world.join(A, A);
    migrate_slowly(&mut world, &source);
    let outcome = format!("{:?}", begin(&mut world, A, key, "peek", &[]));
    assert!(outcome.contains("too long") && outcome.contains("once their migration has ended"), "{outcome}");
    world.settle();
    world.call(key, "peek", &[]).unwrap();
}

/// Bug weigh-2. `NotRun` would let the player's calls go on without a verdict.
#[test]
fn a_hook_whose_time_ends_in_a_sound_migration_is_only_put_off() {
    let source = format!(
        "{HEAD}{MORE}{WORK} function complete() {{}} import {{ onAdmit as guard }} from 'zonedb';
         export const door = guard(player, (ctx) => {{ work(); ctx.get(player, ctx.key); }});"
    );
    let mut world = World::running(&source);
    let key = world.join(A, A);
    migrate_slowly(&mut world, &source);
    let arrival = request::Presence { needs_admission: true, ..crate::leases::arrival(key, 1, 1) };
    assert_eq!(world.ask(A, request::Ask::Presence(arrival)), Err(request::Decline::Overloaded));
}

/// Bug proof-2. The migration makes about 40 looks at the clock, of the 30 that a run may.
#[test]
fn a_hook_that_reads_a_row_whose_migration_runs_away_holds_no_calls() {
    let source = format!(
        "{HEAD}{MORE}{} function complete() {{}} import {{ onAdmit as guard }} from 'zonedb';
         export const door = guard(player, (ctx) => {{ ctx.get(player, ctx.key); }});",
        WORK.replace("n < 20", "n < 40")
    );
    let mut world = World::running(&source);
    let key = world.join(A, A);
    migrate_slowly(&mut world, &source);
    let arrival = request::Presence { needs_admission: true, ..crate::leases::arrival(key, 1, 1) };
    for _ in 0..2 {
        assert_eq!(world.ask(A, request::Ask::Presence(arrival.clone())), Err(request::Decline::NotRun));
    }
}

/// Bug leads-3.
#[test]
fn a_run_does_not_pay_for_a_dropped_column_that_the_sweep_has_yet_to_remove() {
    let source = format!(
        "{HEAD} export const field = table({{ id: t.key(), crop: t.u8().default(1), notes: t.string().default('x'.repeat(10000)) }});
         export const sow = call(player, {{}}, (ctx) => ctx.insert(field, {{}}));
         export const reap = call(player, {{}}, (ctx) => {{ for (let n = 0; n < 2000; n++) ctx.get(field, ctx.all(field)[0].id); }});"
    );
    let mut world = World::running(&source);
    let key = world.join(A, A);
    world.call(key, "sow", &[]).unwrap();
    let later = source.replace(", notes: t.string().default('x'.repeat(10000))", "");
    world.switch_to(2, &compile(&later, Some(&compile(&source, None, &[])), &["field.notes".into()]));
    assert_eq!(begin(&mut world, A, key, "reap", &[]), Ok(Outcome::Committed(Value::Null)));
}
