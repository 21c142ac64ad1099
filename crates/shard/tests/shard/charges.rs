//! A run is charged only for the work that it does, since no later try would be charged less.

use crate::completing::{number, world};
use crate::world::SHARDS;
use std::time::Duration;
use zonedb_format::request::{Answer, Ask, Outcome, Request};
use zonedb_shard::Limits;

const TABLES: &str = "import { event } from 'zonedb'; export const shout = event({ at: t.position() });
    export const note = table({ id: t.key(), size: t.u32().default(0).indexed(), text: t.string().default('') });
    export const sow = call(player, { count: t.u32() }, (ctx, { count }) => {
      while (count-- > 0) ctx.insert(note, {}), ctx.insert(item, { at: { owner: ctx.key } });
    });
    export const go = call(player, {}, complete);";

/// Runs `body` in a zone with so many notes and items. Returns the processor time that the call took.
#[track_caller]
fn commit(rows: u64, body: &str) -> Duration {
    let mut world = world(Limits { slice_rows: 1 << 20, ..Limits::default() }, body, TABLES);
    let key = world.join(SHARDS[0], SHARDS[0]);
    world.call(key, "sow", &[number(rows)]).unwrap();
    let (ask, mut clock) = (Ask::Call(world.new_call(key, "go", &[])), zonedb_script::clock_of_this_thread());
    let began = clock();
    let result = world.request(&Request { ticket: 0, shard: SHARDS[0], awaiting: None, ask }).result;
    assert!(matches!(result, Ok(Answer::Done { outcome: Outcome::Committed(_), .. })), "{body}: {result:?}");
    clock() - began
}

/// Bug trades-6.
#[test]
fn what_a_run_writes_again_counts_once() {
    for again in [
        "ctx.update(note, id, { size })",
        "ctx.setTimer(note, id, nothing, 1000, { text })",
        "ctx.delete(note, ctx.insert(note, { text }))",
    ] {
        let first = "const text = 'x'.repeat(48000), id = ctx.insert(note, { text });";
        commit(0, &format!("{first} for (let size = 0; size < 200; size++) {again};"));
    }
}

/// Bug runs-3.
#[test]
fn a_built_in_is_not_charged_for_an_argument_that_it_does_not_walk() {
    for row in ["{ size: 5e7 }", "{ length: 5e7 }", "{ get length() { throw new Error('read'); } }"] {
        let uses = "[1].indexOf(row), [1].lastIndexOf(row), [1].includes(row), [1].fill(row), [1].concat(row), \
            'a'.startsWith(row), 'a'.includes(row), Array.from({ size: 5e7 })";
        commit(0, &format!("const row = {row}; {uses};"));
    }
}

/// Bug leads-30.
#[test]
fn events_for_other_zones_do_not_count_as_messages() {
    commit(
        0,
        "for (let n = 0; n < 2100; n++) ctx.send(player, ctx.key, nothing), ctx.emit(shout, { at: { x: 2, y: 0 } });",
    );
}

/// Bug runs-4. Quadratic work would take about sixteen times as long for each row.
#[test]
fn a_search_takes_no_time_for_the_other_rows_that_its_run_has_written() {
    for turn in [
        "ctx.find(note, 'size', 7); ctx.insert(note, {})",
        "ctx.within(player, { x: 0, y: 0 }, 0.01); ctx.insert(player, { at: ctx.zone.centre })",
        "ctx.delete(player, ctx.insert(player, { at: ctx.zone.centre }))",
        "ctx.delete(note, ctx.all(note, { limit: 2 })[1].id)",
        "ctx.delete(item, ctx.ownedBy(item, ctx.key, { limit: 1 })[0].id)",
        "ctx.update(note, ctx.find(note, 'size', 0, { limit: 1 })[0].id, { size: 1 })",
    ] {
        let [few, many] = [250, 4000].map(|rows| {
            commit(rows + 1, &format!("for (let n = 0; n < {rows}; n++) {{ {turn}; }}")) / rows as u32
        });
        assert!(many < 4 * few, "`{turn}` took {few:?} and then {many:?}");
    }
}
