//! The steps that complete what an earlier transaction has begun: replies, returned messages, timers and hooks.
//! Nothing that another player has done may make one fail.

use crate::game::{int, player};
use crate::world::{SHARDS, World, key_at, middle};
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;
use zonedb_format::FeedFilter;
use zonedb_format::log::{Change, Expected};
use zonedb_format::request::{Answer, Ask, Decline, Outcome, Request};
use zonedb_model::logic::{Entry, Host, Logic, RunError, RunErrorKind};
use zonedb_model::{Cells, ColumnId, Position, ShardId, TableId, Value};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];
const D: ShardId = SHARDS[3];
const COUNT: ColumnId = ColumnId(1);
const ITEM: TableId = TableId(1);

pub const HEAD: &str = r#"import { call, everyRow, everyZone, handler, onConnect, onDisconnect, request, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), count: t.int().default(0).indexed() });
export const item = table({ id: t.key(), at: t.owner(player) });
const add = (ctx, more, id = ctx.key) => ctx.update(player, id, { count: ctx.get(player, id).count + more });
export const join = call(player, { at: t.point() }, (ctx, { at }) => { ctx.insert(player, { id: ctx.key, at }); });
export const move = call(player, { at: t.point() }, (ctx, { at }) => ctx.update(player, ctx.key, { at }));
export const quit = call(player, {}, (ctx) => ctx.delete(player, ctx.key));
export const give = call(player, { to: t.key(), count: t.u32() }, (ctx, { to, count }) => {
  while (count-- > 0) ctx.insert(item, { at: { owner: to } });
});
export const nothing = handler({ text: t.string().default("") }, () => {});
export const trade = call(player, { to: t.key() }, (ctx, { to }) => ctx.ask(player, to, swap));
export const swap = request({}, () => {}).replied((ctx) => { complete(ctx); }).returned((ctx) => { complete(ctx); });
export const post = call(player, { to: t.key() }, (ctx, { to }) => ctx.send(player, to, parcel));
export const parcel = handler({}, () => {}).returned((ctx) => complete(ctx));
export const arm = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, ring, 1000));
export const ring = handler({}, (ctx) => complete(ctx));
"#;

/// A row may own 20 items, and takes 30 along.
pub fn limits() -> Limits {
    Limits { owned_bytes: 20 * 512, carried_bytes: 30 * 512, ..Limits::default() }
}

/// A game in which each kind of completing step runs `body`.
pub fn world(limits: Limits, body: &str, more: &str) -> World {
    World::running_within(limits, &format!("{HEAD} function complete(ctx) {{ {body} }} {more}"))
}

pub fn number(key: u64) -> Value {
    Value::Int(key as i64)
}

pub fn count(world: &World, key: u64) -> i64 {
    int(&world.find(player(key)).unwrap().1, COUNT)
}

pub fn items_in(world: &World, zone: ShardId) -> usize {
    world.rows().iter().filter(|(shard, id, _)| *shard == zone && id.table() == ITEM).count()
}

/// Commits a call in one shard, and lets nothing follow from it yet.
pub fn begin(
    world: &mut World,
    shard: ShardId,
    key: u64,
    name: &str,
    args: &[Value],
) -> Result<Outcome, Decline> {
    let call = world.new_call(key, name, args);
    let Answer::Done { outcome, .. } = world.ask(shard, Ask::Call(call))? else { panic!("no outcome") };
    Ok(outcome)
}

/// Makes the player `key` in `shard` begin four things that each end in `complete`.
pub fn begin_each_kind(world: &mut World, shard: ShardId, key: u64, other: u64) {
    let nobody = key_at(shard, 50);
    for (name, to) in [("trade", other), ("trade", nobody), ("post", nobody)] {
        begin(world, shard, key, name, &[number(to)]).unwrap();
    }
    begin(world, shard, key, "arm", &[]).unwrap();
}

pub fn dead_letters(world: &World) -> usize {
    world.zones.iter().map(|zone| zone.writer.dead_letter_count()).sum()
}

/// What `zonedb status` says of the functions in zone `A`.
pub fn troubles(world: &mut World) -> String {
    world.zone(A).writer.tick_troubles().iter().map(ToString::to_string).collect()
}

/// Gives `to` a hundred items.
pub fn quota_violation(world: &mut World, giver: u64, to: u64) {
    (0..10).for_each(|_| _ = world.call(giver, "give", &[number(to), Value::Int(10)]).unwrap());
}

#[test]
fn a_completing_step_may_give_to_a_row_that_owns_too_much() {
    let mut world = world(limits(), "ctx.insert(item, { at: { owner: ctx.key } }); add(ctx, 1);", "");
    let (key, other) = (world.join(A, A), world.join(B, B));
    quota_violation(&mut world, other, key);
    begin_each_kind(&mut world, A, key, other);
    world.wait(2);
    assert_eq!((count(&world, key), dead_letters(&world)), (4, 0));
    assert!(world.call(key, "give", &[number(key), Value::Int(1)]).unwrap_err().contains("may own at most"));
}

#[test]
fn a_timer_of_an_owned_row_sets_itself_again_however_much_its_owner_has_been_given() {
    let more = "export const lay = call(player, {}, (ctx) => again(ctx, ctx.insert(item, { at: { owner: ctx.key } })));
        const again = (ctx, egg) => ctx.setTimer(item, egg, hatch, 1000);
        export const hatch = handler({}, (ctx) => { add(ctx, 1, ctx.get(item, ctx.key).at.owner); again(ctx, ctx.key); });";
    let mut world = world(limits(), "", more);
    let (key, other) = (world.join(A, A), world.join(B, B));
    world.call(key, "lay", &[]).unwrap();
    quota_violation(&mut world, other, key);
    world.wait(3);
    assert_eq!(count(&world, key), 3);
}

#[test]
fn a_timer_moves_several_rows_however_much_they_own() {
    let body = "for (const { id } of ctx.all(player)) ctx.update(player, id, { at: { x: 1.5, y: 0.5 } });";
    let mut world = world(Limits { transaction_bytes: 5_000, ..Limits::default() }, body, "");
    let (keys, giver) = ([world.join(A, A), world.join(A, A)], world.join(B, B));
    keys.into_iter().for_each(|key| quota_violation(&mut world, giver, key));
    world.call(keys[0], "arm", &[]).unwrap();
    world.wait(2);
    assert_eq!(items_in(&world, B), 200);
}

#[test]
fn a_completing_step_waits_for_room_in_a_queue() {
    let far = key_at(D, 0);
    let more = format!(
        "export const verse = handler({{}}, () => {{}}).ordered();
         export const recite = call(player, {{}}, (ctx) => {{ for (let n = 0; n < 4096; n++) ctx.send(player, {far}, verse); }});"
    );
    let mut world = world(limits(), &format!("ctx.send(player, {far}, verse); add(ctx, 1);"), &more);
    let (key, other, _) = (world.join(A, A), world.join(A, A), world.join(D, D));
    begin_each_kind(&mut world, A, key, other);
    begin(&mut world, A, key, "recite", &[]).unwrap();
    for round in 0..5 {
        world.wall = world.wall + Duration::from_secs(1);
        world.tick(A);
        world.commit(A);
        if round == 2 {
            world.fail_over(A);
        }
    }
    assert_eq!((count(&world, key), dead_letters(&world)), (0, 0));
    world.wait(4);
    assert_eq!((count(&world, key), dead_letters(&world)), (4, 0));
}

#[test]
fn a_timer_waits_while_its_zone_is_full_of_dead_letters() {
    let body = format!("ctx.send(player, {}, nothing); add(ctx, 1);", key_at(D, 0));
    let mut world = world(Limits { dead_letter_bytes: 1, ..limits() }, &body, "");
    let key = world.join(A, A);
    for _ in 0..2 {
        world.call(key, "arm", &[]).unwrap();
        world.wait(3);
    }
    assert_eq!(count(&world, key), 1);
    world.ask(A, Ask::DeadLetters { after: Position(u64::MAX), clear: true }).unwrap();
    world.wait(2);
    assert_eq!(count(&world, key), 2);
}

#[test]
fn a_timer_whose_handler_a_publish_has_broken_is_kept_as_a_dead_letter() {
    let compile =
        |source: &str, earlier| zonedb_script::compile(&zonedb_script::Sources::single(source), earlier);
    let source = format!("{HEAD} function complete(ctx) {{ ctx.reject('no'); }}");
    let first = compile(&source, None).unwrap();
    for (later, dead) in [
        (source.clone(), 0),
        (source.replace("export const ring =", "const ring = () =>"), 1),
        (source.replace("ring = handler({}", "ring = handler({ loud: t.bool() }"), 1),
    ] {
        let mut world = World::running(&source);
        let key = world.join(A, A);
        world.call(key, "arm", &[]).unwrap();
        world.logic = zonedb_script::load(&compile(&later, Some(&first)).unwrap()).unwrap();
        world.wait(3);
        assert_eq!(dead_letters(&world), dead);
    }
}

/// Makes the first `slow_runs` runs of a timer or a start hook end as a run does that has used up its time.
struct Slow {
    game: Box<dyn Logic>,
    slow_runs: usize,
}

impl Logic for Slow {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        let result = self.game.run(entry, args, host);
        if matches!(entry, Entry::Handler(_) | Entry::Tick(_) | Entry::ZoneStart { .. }) && self.slow_runs > 0
        {
            self.slow_runs -= 1;
            let reason =
                "index.ts:1: this takes too long for one transaction: is there an endless loop?".into();
            return Err(RunError { kind: RunErrorKind::OutOfTime, reason });
        }
        result
    }
}

#[test]
fn a_run_is_made_again_if_it_used_up_its_time_while_an_index_was_built_for_it() {
    for search in
        ["ctx.find(player, 'count', 7)", "ctx.all(player)", "ctx.within(player, ctx.zone.centre, 1)"]
    {
        for (slow_runs, fired) in [(1, 1), (2, 0)] {
            let mut world = world(limits(), &format!("{search}; ctx.log('ran'); add(ctx, 1);"), "");
            let key = world.join(A, A);
            world.call(key, "arm", &[]).unwrap();
            world.fail_over(A);
            let game = std::mem::replace(&mut world.logic, Box::new(crate::game::Game));
            world.logic = Box::new(Slow { game, slow_runs });
            world.wait(2);
            assert_eq!(count(&world, key), fired, "{search}");
            assert_eq!(world.zone(A).writer.take_lines().iter().filter(|line| *line == "ran").count(), 1);
        }
    }
}

/// logic-2411: a hook that can never finish took its time twice in every zone, however small.
#[test]
fn a_start_hook_that_used_up_its_time_is_made_again_at_once_only_in_a_large_zone() {
    for (rows, runs) in [(0, 1), (1000, 1), (1100, 2)] {
        let mut world = world(Limits::default(), "", "");
        let key = world.join(A, A);
        world.call(key, "give", &[number(key), number(rows)]).unwrap();
        let hook = "import { onZoneStart } from 'zonedb'; function complete() {}
            export const plant = onZoneStart((ctx) => { ctx.find(player, 'count', 7); });";
        world.replace_game(&format!("{HEAD}{hook}"));
        let game = std::mem::replace(&mut world.logic, Box::new(crate::game::Game));
        let counted = Rc::new(Cell::new(0));
        world.logic = Box::new(Counted(Slow { game, slow_runs: usize::MAX }, counted.clone()));
        world.wait(1);
        assert_eq!(counted.get(), runs + SHARDS.len() - 1, "{rows} rows");
    }
}

struct Counted(Slow, Rc<Cell<usize>>);

impl Logic for Counted {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        self.1.update(|runs| runs + 1);
        self.0.run(entry, args, host)
    }
}

const COUNT_ITEMS: &str = "add(ctx, ctx.ownedBy(item, ctx.key).length);";
const LOOK: &str =
    "export const look = call(player, {}, (ctx) => ctx.all(player).length * 1000 + ctx.all(item).length);";

fn look(world: &mut World, shard: ShardId, key: u64) -> Result<Outcome, Decline> {
    begin(world, shard, key, "look", &[])
}

fn saw(players: i64, items: i64) -> Result<Outcome, Decline> {
    Ok(Outcome::Committed(Value::Int(players * 1000 + items)))
}

#[test]
fn no_completing_step_overtakes_the_rows_of_a_large_owner() {
    for home in [A, B, C] {
        let mut world = world(limits(), COUNT_ITEMS, "");
        let (key, other) = (world.join(home, A), world.join(D, D));
        quota_violation(&mut world, other, key);
        begin_each_kind(&mut world, A, key, other);
        begin(&mut world, A, key, "move", &[middle(B)]).unwrap();
        world.wall = world.wall + Duration::from_secs(2);
        // Everything happens but the deferred tasks of A, which send the items on.
        for (from, to) in [(A, B), (A, D), (D, A), (B, home), (D, home), (home, B), (A, B)] {
            world.carry(from, to);
            world.tick(B);
            [to, B].into_iter().for_each(|shard| world.commit(shard));
        }
        SHARDS.into_iter().chain(SHARDS).for_each(|shard| world.fail_over(shard));
        world.wait(2);
        assert_eq!((count(&world, key), dead_letters(&world)), (400, 0));
    }
}

#[test]
fn logic_finds_a_large_owner_that_moves_with_all_its_rows_or_not_at_all() {
    let tick = "export const check = everyRow(player, 1000, (ctx, { id }) => {
        if (ctx.ownedBy(item, id).length % 100 > 0) add(ctx, 1);
      });";
    let mut world = world(limits(), "", &format!("{LOOK}{tick}"));
    let (key, west, east) = (world.join(A, A), world.join(A, A), world.join(B, B));
    quota_violation(&mut world, east, key);
    quota_violation(&mut world, east, key);
    begin(&mut world, A, key, "move", &[middle(B)]).unwrap();
    assert_eq!(look(&mut world, A, west), saw(1, 0));
    world.tick(A);
    world.commit(A);
    world.carry(A, B);
    world.wall = world.wall + Duration::from_secs(1);
    world.tick(B);
    assert_eq!([look(&mut world, B, east), look(&mut world, B, key)], [saw(1, 0), Err(Decline::Early)]);
    assert!((1..200).contains(&items_in(&world, B)));
    world.settle();
    assert_eq!((look(&mut world, B, key), count(&world, key)), (saw(2, 200), 0));
}

#[test]
fn a_zone_serves_others_while_it_deletes_a_large_owners_rows_which_they_do_not_find() {
    let mut world = world(limits(), "", LOOK);
    let (key, other, giver) = (world.join(A, A), world.join(A, A), world.join(B, B));
    quota_violation(&mut world, giver, key);
    begin(&mut world, A, key, "quit", &[]).unwrap();
    assert_eq!((look(&mut world, A, other), items_in(&world, A)), (saw(1, 0), 100));
    assert_eq!(begin(&mut world, A, key, "join", &[middle(A)]), Err(Decline::Early));
    world.settle();
    world.call(key, "join", &[middle(A)]).unwrap();
    assert_eq!(look(&mut world, A, other), saw(2, 0));
}

#[test]
fn the_ordered_messages_that_wait_for_a_row_do_not_add_their_size_to_its_move() {
    let more = "export const verse = handler({ text: t.string() }, (ctx) => add(ctx, 1)).ordered();
        export const recite = call(player, { to: t.key() }, (ctx, { to }) => {
          for (let n = 0; n < 50; n++) ctx.send(player, to, verse, { text: 'a'.repeat(20000) });
        });";
    let mut world = world(limits(), "", more);
    let (speaker, listener) = (world.join(A, A), world.join(C, C));
    begin(&mut world, A, speaker, "recite", &[number(listener)]).unwrap();
    begin(&mut world, A, speaker, "move", &[middle(B)]).unwrap();
    world.carry(A, B);
    begin(&mut world, B, speaker, "recite", &[number(listener)]).unwrap();
    world.carry(B, C);
    world.commit(C);
    let ask = Ask::Call(world.new_call(listener, "move", &[middle(D)]));
    world.request(&Request { ticket: 0, shard: C, awaiting: None, ask });
    let bytes = world.zone(C).writer.uncommitted_bytes();
    assert!(bytes < 20_000, "the move of one small row took {bytes} bytes");
    world.fail_over(C);
    begin(&mut world, C, listener, "move", &[middle(D)]).unwrap();
    world.settle();
    assert_eq!(count(&world, listener), 100);
}

#[test]
fn a_row_that_owns_megabytes_cannot_fill_the_log_whatever_moves_it_to_and_fro() {
    let cross = "const { at } = ctx.get(player, ctx.key); add(ctx, 1); ctx.update(player, ctx.key, { at: { x: 2 - at.x, y: at.y } });";
    for (again, more) in [
        ("ctx.setTimer(player, ctx.key, ring, 1000);", ""),
        ("ctx.send(player, ctx.key, ring);", ""),
        (
            "",
            "export const walk = everyRow(player, 1000, (ctx, { count }) => { if (count > 0) complete(ctx); });",
        ),
    ] {
        let book = "export const book = table({ id: t.key(), at: t.owner(player), text: t.string() });
            export const write = call(player, {}, (ctx) => {
              for (let n = 0; n < 20; n++) ctx.insert(book, { at: { owner: ctx.key }, text: 'x'.repeat(60000) });
            });";
        let mut world = world(Limits::default(), &format!("{cross}{again}"), &format!("{book}{more}"));
        let key = world.join(A, A);
        (0..10).for_each(|_| _ = world.call(key, "write", &[]).unwrap());
        world.call(key, "arm", &[]).unwrap();
        // Each step is 36 MB of log, and each zone allows 64 MiB and then 1 MiB a second.
        world.wait(20);
        let steps = count(&world, key);
        assert!((4..=6).contains(&steps), "{steps} steps by {again}{more}");
        world.wall = world.wall + Duration::from_secs(40);
        world.wait(2);
        assert!(count(&world, key) > steps, "it has stopped for good");
    }
}

/// The rows of a zone, as a gateway is given them for a new subscription.
fn shown(world: &mut World, zone: ShardId, table: TableId) -> usize {
    let (_, rows, _) = world.zone(zone).writer.feed_snapshot(FeedFilter::ALL);
    rows.filter(|row| row.id.table() == table).count()
}

#[test]
fn subscribers_see_the_deletion_of_a_large_owner_whole() {
    let mut world = world(limits(), "", "");
    let (key, giver) = (world.join(A, A), world.join(B, B));
    quota_violation(&mut world, giver, key);
    quota_violation(&mut world, giver, key);
    begin(&mut world, A, key, "quit", &[]).unwrap();
    let changes = world.last_txn(A).changes;
    assert_eq!(changes.iter().filter(|it| matches!(it, Change::Condemn(_))).count(), 200);
    while let Some((_, item, _)) = world.rows().into_iter().find(|(_, id, _)| id.table() == ITEM) {
        assert_eq!(world.ask(A, Ask::Locate(item)), Err(Decline::Early));
        world.fail_over(A);
        world.tick(A);
        let seen = [TableId(0), ITEM].map(|table| shown(&mut world, A, table));
        assert_eq!(seen, [0, 0], "subscribers see items whose owner is deleted");
        world.commit(A);
    }
    let changes = world.history(A).into_iter().flat_map(|(txn, _)| txn.changes);
    assert_eq!(changes.filter(|it| matches!(it, Change::Purge(_))).count(), 200);
}

#[test]
fn the_destination_of_a_large_owner_names_its_source_until_all_its_rows_have_come() {
    let mut world = world(limits(), "", "");
    let (key, giver) = (world.join(A, A), world.join(C, C));
    quota_violation(&mut world, giver, key);
    quota_violation(&mut world, giver, key);
    begin(&mut world, A, key, "move", &[middle(B)]).unwrap();
    let expected = Expected { owner: player(key), from: A };
    while shown(&mut world, B, ITEM) < 200 {
        world.carry(A, B);
        world.commit(B);
        (0..2).for_each(|_| world.fail_over(B));
        let is_whole = shown(&mut world, B, ITEM) == 200;
        assert_eq!(
            world.zone(B).writer.feed_snapshot(FeedFilter::ALL).0.expected.into_vec(),
            Vec::from_iter((!is_whole).then_some(expected))
        );
        world.tick(A);
        world.commit(A);
    }
    let changes = world.history(B).into_iter().flat_map(|(txn, _)| txn.changes);
    let of_owner: Vec<_> = changes.filter(|it| it.row() == expected.owner).collect();
    assert!(
        matches!(of_owner[..], [Change::Expect(first), Change::Arrive(_), Change::Complete(last)] if [first, last] == [expected; 2])
    );
}

/// A gateway's mirror has no condemned row, so no search may find one.
#[test]
fn no_search_finds_a_row_of_a_large_owner_whose_deletion_waits_for_that_of_another() {
    let raze = "export const raze = call(player, {}, (ctx) => { for (const { id } of ctx.all(player)) ctx.delete(player, id); });";
    // A run of deferred tasks ends after 128, so with one of these counts it ends between the two deletions.
    for count in 126..=129 {
        let mut world = world(limits(), "", raze);
        let (keys, giver) = ([world.join(A, A), world.join(A, A)], world.join(B, B));
        for key in keys.repeat(count) {
            begin(&mut world, B, giver, "give", &[number(key), Value::Int(1)]).unwrap();
        }
        world.settle();
        begin(&mut world, A, keys[0], "raze", &[]).unwrap();
        world.tick(A);
        world.commit(A);
        let (_, item, _) = world.rows().into_iter().find(|(_, id, _)| id.table() == ITEM).unwrap();
        assert_eq!(world.ask(A, Ask::Locate(item)), Err(Decline::Early));
    }
}

/// Bug backup-510.
#[test]
fn an_export_has_no_row_of_a_large_owner_that_has_been_deleted() {
    let mut world = world(limits(), "", "");
    let (key, giver) = (world.join(A, A), world.join(B, B));
    quota_violation(&mut world, giver, key);
    begin(&mut world, A, key, "quit", &[]).unwrap();
    let shards = Vec::from_iter(world.zones.into_iter().map(|zone| zone.follower));
    let exported = Vec::from_iter(zonedb_shard::rows_at_cut(&shards).map(|row| row.id));
    assert_eq!(exported, [player(giver)]);
}

/// Bugs trades-5 and trades-9.
#[test]
fn a_returned_message_is_undone_although_its_row_has_gone() {
    let more = "export const vanish = call(player, { to: t.key() }, (ctx, { to }) => {
          ctx.delete(player, ctx.key);
          ctx.send(player, to, parcel);
        });
        export const revive = call(player, {}, (ctx) => ctx.insert(player, { id: 2 ** 52, at: ctx.zone.centre }));";
    let mut world =
        world(limits(), "ctx.insert(player, { id: ctx.key, at: ctx.zone.centre, count: 7 });", more);
    let key = world.join(A, B);
    world.call(key, "vanish", &[number(key_at(C, 50))]).unwrap();
    assert_eq!((dead_letters(&world), count(&world, key)), (0, 7));
    assert!(world.call(key, "revive", &[]).unwrap_err().contains("a generated key cannot be used again"));
}

/// Bug tools-10.
#[test]
fn only_an_exchange_that_began_before_its_follow_up_was_removed_becomes_a_dead_letter() {
    let whole = format!("{HEAD} function complete(ctx) {{ add(ctx, 1); }}");
    let bare =
        whole.replace(".replied((ctx) => { complete(ctx); }).returned((ctx) => { complete(ctx); })", "");
    let mut world = World::running(&whole);
    let (key, other, mut game) = (world.join(A, A), world.join(B, B), None);
    let mut publish = |world: &mut World, source: &str| {
        let source = source.replace("request({}, () => {})", "request({}, (ctx) => add(ctx, 0))");
        let next = zonedb_script::compile(&zonedb_script::Sources::single(&source), game.as_ref()).unwrap();
        world.switch_to(world.game_version + 1, game.insert(next));
    };
    publish(&mut world, &whole);
    for (next, dead, completed) in [(&bare, 2, 0), (&bare, 2, 0), (&whole, 2, 2), (&bare, 4, 2)] {
        for to in [other, key_at(B, 50)] {
            begin(&mut world, A, key, "trade", &[number(to)]).unwrap();
        }
        publish(&mut world, next);
        world.settle();
        assert_eq!((dead_letters(&world), count(&world, key)), (dead, completed));
    }
}
