//! The open bugs of committed work that have no test beside their subject's. Each test is expected to fail.

use crate::completing::{HEAD, begin, count, number, world};
use crate::world::{SHARDS, World};
use zonedb_model::ShardId;
use zonedb_script::{Sources, compile};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];

/// Bug checks-999. Every seventh message moves the row.
#[test]
#[should_panic(expected = "the work grows faster than the queue")]
fn a_queue_behind_a_moving_row_takes_linear_work() {
    let more = "export const push = handler({}, (ctx) => {
          const { at, count } = ctx.get(player, ctx.key);
          ctx.update(player, ctx.key, { count: count + 1, at: { x: count % 7 === 6 ? 2 - at.x : at.x, y: at.y } });
        }).ordered();
        export const queue = call(player, { to: t.key(), n: t.u32() }, (ctx, { to, n }) => {
          while (n-- > 0) ctx.send(player, to, push);
        });";
    let work = [false, true].map(|is_to_itself| {
        [200, 600].map(|length| {
            let mut world = world(Limits::default(), "", more);
            let key = world.join(A, A);
            let sender = if is_to_itself { key } else { world.join(C, C) };
            world.call(sender, "queue", &[number(key), number(length)]).unwrap();
            assert_eq!(count(&world, key), length as i64);
            world.zones.iter().map(|zone| zone.writer.position().0).sum::<u64>()
        })
    });
    assert!(
        work.iter().all(|[short, long]| *long < 4 * short),
        "the work grows faster than the queue: {work:?}"
    );
}

/// Bug logic-204.
#[test]
#[should_panic(expected = "the reply waits")]
fn a_reply_runs_however_many_rows_others_have_added_to_its_search() {
    let body = "for (const _ of ctx.ownedBy(item, ctx.key)) for (let n = 0; n < 400; n++); add(ctx, 1);";
    let mut world = world(Limits::default(), body, "");
    let (key, giver) = (world.join(A, A), world.join(B, B));
    world.call(giver, "give", &[number(key), number(5000)]).unwrap();
    begin(&mut world, A, key, "trade", &[number(giver)]).unwrap();
    world.wait(1);
    assert_eq!(count(&world, key), 1, "the reply waits");
}

/// This shows the exception that C11 states. Such a publish needs `--break-handlers`.
#[test]
#[should_panic(expected = "no follow-up has run")]
fn a_follow_up_runs_although_a_publish_has_removed_it() {
    let source = format!("{HEAD} function complete(ctx) {{ add(ctx, 1); }}");
    let mut world = World::running(&source);
    let (key, other) = (world.join(A, A), world.join(B, B));
    begin(&mut world, A, key, "trade", &[number(other)]).unwrap();
    let first = compile(&Sources::single(&source), None).unwrap();
    let without = source.replace(".replied((ctx) => { complete(ctx); })", "");
    world.switch_to(2, &compile(&Sources::single(&without), Some(&first)).unwrap());
    world.wait(1);
    assert_eq!(count(&world, key), 1, "no follow-up has run");
}

/// Bug promises-790.
#[test]
#[should_panic(expected = "too many steps")]
fn a_run_can_make_half_a_million_turns_of_a_loop_with_many_branches() {
    let more = format!(
        "export const spin = call(player, {{}}, () => {{ for (let n = 0, x = 0; n < 500000; n++) {{ {} }} }});",
        "if (n < 0) x++;".repeat(20)
    );
    let mut world = world(Limits::default(), "", &more);
    let key = world.join(A, A);
    world.call(key, "spin", &[]).unwrap();
}
