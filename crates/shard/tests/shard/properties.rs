//! Random calls, deliveries, commits and failovers. `World` itself checks at each commit that the follower
//! equals the writer, and at each failover that undoing and restoring a checkpoint leave no trace.

use crate::game::{GOLD, ITEM, MARKS, PLAYER, STARTING_GOLD, int, player};
use crate::world::{GRID, SHARDS, World, key_at, middle, point};
use proptest::prelude::*;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::log::{Batch, Cause};
use zonedb_format::request::{Answer, Ask, Call, Outcome, Request};
use zonedb_model::{Cells, ColumnId, Place, Point, SessionId, ShardId, Value, codec};
use zonedb_shard::{Envelope, Limits, Shard};

const PLAYERS: u64 = 5;

#[derive(Clone, Debug)]
enum Step {
    Call { key: u64, session: u64, name: &'static str, args: Vec<Value> },
    Repeat(prop::sample::Index),
    Commit(ShardId),
    Carry(ShardId, ShardId),
    Acknowledge(ShardId, ShardId),
    Tick(ShardId),
    FailOver(ShardId),
    Wait(u64),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    steps_sending(&["give"])
}

/// `calls` are those that send an amount to another player.
fn steps_sending(calls: &'static [&'static str]) -> impl Strategy<Value = Vec<Step>> {
    let shard = || prop::sample::select(SHARDS.to_vec());
    let spot = || (0..4000, 0..1000).prop_map(|(x, y)| point(x, y));
    let place = || prop_oneof![spot(), (0..PLAYERS).prop_map(|key| Value::Row(player(key)))];
    let call = prop_oneof![
        6 => (prop::sample::select(vec!["join", "move", "move", "stumble"]), spot()).prop_map(|(name, at)| (name, vec![at])),
        3 => (prop::sample::select(vec!["make", "pass"]), place()).prop_map(|(name, at)| (name, vec![at])),
        2 => (prop::sample::select(calls), 0..=PLAYERS as i64, 1..60i64).prop_map(|(name, to, gold)| (name, vec![Value::Int(to), Value::Int(gold)])),
        1 => (prop::sample::select(vec!["quit", "wait"]), 0..2000i64).prop_map(|(name, ms)| (name, vec![Value::Int(ms)])),
    ];
    let step = prop_oneof![
        6 => (0..PLAYERS, 0..4u64, call).prop_map(|(key, session, (name, args))| Step::Call { key, session, name, args }),
        2 => any::<prop::sample::Index>().prop_map(Step::Repeat),
        8 => shard().prop_map(Step::Commit),
        10 => (shard(), shard()).prop_map(|(from, to)| Step::Carry(from, to)),
        4 => (shard(), shard()).prop_map(|(from, to)| Step::Acknowledge(from, to)),
        2 => shard().prop_map(Step::Tick),
        1 => shard().prop_map(Step::FailOver),
        1 => (0..3000u64).prop_map(Step::Wait),
    ];
    prop::collection::vec(step, 0..400)
}

fn play(steps: Vec<Step>) -> World {
    play_with(steps, Limits::default())
}

fn play_with(steps: Vec<Step>, usual: Limits) -> World {
    let mut world = begin(steps, usual);
    come_to_rest(&mut world);
    world
}

fn come_to_rest(world: &mut World) {
    world.settle();
    // A message that was kept from circling goes on at the next review.
    world.wait(1);
}

/// Takes the steps, and leaves under way whatever is.
fn begin(steps: Vec<Step>, usual: Limits) -> World {
    let life = Duration::from_secs(2);
    let limits = Limits {
        queue_bytes: 600,
        sessions_kept: 3,
        outcomes_per_session: 2,
        session_life: life,
        pointer_life: life,
        ..usual
    };
    let mut world = World::new(limits);
    let mut calls: Vec<Call> = vec![];
    // Every shard is offered each call, and only the one that speaks for its row may run it.
    let offer = |world: &mut World, call: &Call| {
        for shard in SHARDS {
            world.request(&Request { ticket: 0, shard, awaiting: None, ask: Ask::Call(call.clone()) });
        }
    };
    for step in steps {
        match step {
            Step::Call { key, session, name, args } => {
                let mut call = world.new_call(key, name, &args);
                call.id.session = SessionId(session);
                offer(&mut world, &call);
                calls.push(call);
            }
            Step::Repeat(index) if !calls.is_empty() => offer(&mut world, index.get(&calls)),
            Step::Repeat(_) => {}
            Step::Commit(shard) => world.commit(shard),
            Step::Carry(from, to) => world.carry(from, to),
            Step::Acknowledge(from, to) => world.carry_ack(from, to),
            Step::Tick(shard) => world.tick(shard),
            Step::FailOver(shard) => world.fail_over(shard),
            Step::Wait(ms) => world.wall = world.wall + Duration::from_millis(ms),
        }
    }
    world
}

/// The gold and the items that the committed calls have made and not destroyed.
fn expected_wealth(world: &mut World) -> (i64, i64) {
    let (mut gold, mut items, mut ran) = (0, 0, BTreeSet::new());
    for (_, story) in SHARDS.into_iter().flat_map(|shard| world.history(shard)) {
        let Cause::Call { id, name, outcome, .. } = story.cause else { continue };
        assert!(ran.insert(id), "{id:?} ran twice");
        match (&name[..], outcome) {
            ("join", Outcome::Committed(_)) => gold += STARTING_GOLD,
            ("make", Outcome::Committed(_)) => items += 1,
            ("quit", Outcome::Committed(Value::List(lost))) => {
                gold -= lost[0].as_int().unwrap();
                items -= lost[1].as_int().unwrap();
            }
            _ => {}
        }
    }
    (gold, items)
}

fn keys_where(world: &World, shard: ShardId, test: impl Fn(&Cells) -> bool) -> Value {
    let rows = world
        .rows()
        .into_iter()
        .filter(|(at, id, cells)| *at == shard && id.table() == PLAYER && test(cells));
    let keys: BTreeSet<_> = rows.map(|(_, id, _)| id.key().0 as i64).collect();
    Value::List(keys.into_iter().map(Value::Int).collect())
}

fn damage(bytes: &[u8], edits: &[(prop::sample::Index, u8)]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for (index, byte) in edits.iter().take(bytes.len()) {
        *index.get_mut(&mut bytes) = *byte;
    }
    bytes
}

/// The gold and the items that there are.
fn wealth(world: &World) -> (i64, i64) {
    let rows = world.rows();
    let images: Vec<_> = world.zones.iter().map(|zone| zone.follower.image()).collect();
    let dead = images
        .iter()
        .flat_map(|image| image.dead_letters())
        .map(|dead| int(&dead.row_message.args, ColumnId(0)));
    let gold = rows.iter().map(|(.., cells)| int(cells, GOLD)).chain(dead).sum();
    let items = rows.iter().filter(|(_, id, _)| id.table() == ITEM).count() as i64;
    (gold, items)
}

fn check_outcome(mut world: World) -> Result<(), TestCaseError> {
    prop_assert_eq!(wealth(&world), expected_wealth(&mut world));
    check_places(world)
}

fn check_places(mut world: World) -> Result<(), TestCaseError> {
    for (shard, id, cells) in world.rows() {
        let belongs = match cells.place() {
            Place::At(point) => GRID.shard_at(point).unwrap(),
            Place::With(owner) => world.holder(owner).unwrap_or(GRID.home(owner.key())),
            Place::In(room, _) => GRID.home(room.key()),
            Place::Home => GRID.home(id.key()),
        };
        prop_assert_eq!((shard, world.holder(id)), (belongs, Some(belongs)));
        let found = world.pursue(id, Ask::Locate(id));
        let is_here = matches!(found, Answer::Done { shard, .. } if shard == belongs);
        prop_assert!(is_here);
    }
    Ok(())
}

/// Bug backup-1901. The zone goes back to when the item had yet to follow its owner, and the later copy is on its way there.
#[test]
fn after_a_restore_a_row_does_not_follow_the_owner_of_a_copy_that_was_dropped() {
    use Step::{Carry, Commit, Tick};
    let [a, b, c, _] = SHARDS;
    let call = |key, name, arg| Step::Call { key, session: 0, name, args: vec![arg] };
    let join = |key| call(key, "join", point(0, 0));
    let steps = [
        vec![
            call(1, "make", Value::Row(player(2))),
            Commit(b),
            join(0),
            Carry(b, c),
            join(0),
            join(0),
            join(0),
        ],
        vec![join(2), Commit(c), Tick(c), Commit(c), Carry(c, a)],
        vec![call(2, "pass", point(2000, 0)), Commit(a), Carry(a, b), Commit(b)],
    ];
    let mut world = begin(steps.concat(), Limits { carried_bytes: 0, ..Limits::default() });
    world.go_back(c, 1);
    world.restore();
    come_to_rest(&mut world);
    assert_eq!(wealth(&world).1, 1);
    check_places(world).unwrap();
}

/// Bug backup-2520. An item is given to a large owner that is being deleted, and the restore brings back an older copy of it.
#[test]
fn after_a_restore_a_row_follows_an_owner_whose_later_copy_was_being_deleted() {
    use Step::{Carry, Commit};
    let [a, b, c, _] = SHARDS;
    let call = |key, name, arg| Step::Call { key, session: 0, name, args: vec![arg] };
    let (here, owner) = (|key, name| call(key, name, point(0, 0)), || Value::Row(player(0)));
    let steps = [
        vec![call(0, "join", point(1000, 0)), Commit(a), Carry(a, b), here(0, "join"), here(0, "join")],
        vec![
            here(0, "make"),
            here(3, "join"),
            here(0, "move"),
            call(1, "make", owner()),
            Commit(b),
            Carry(b, a),
        ],
        vec![here(1, "join"), call(0, "quit", Value::Int(0)), call(2, "make", owner())],
        vec![Commit(c), Carry(c, a), Commit(a)],
    ];
    let mut world = begin(steps.concat(), Limits { carried_bytes: 0, ..Limits::default() });
    world.go_back(b, 0);
    world.restore();
    come_to_rest(&mut world);
    check_places(world).unwrap();
}

proptest! {
    #[test]
    fn calls_run_once_wealth_is_conserved_and_every_row_ends_where_it_belongs(steps in steps()) {
        check_outcome(play(steps))?;
    }

    #[test]
    fn and_so_when_every_owner_is_too_large_to_take_its_rows_along(steps in steps()) {
        check_outcome(play_with(steps, Limits { carried_bytes: 0, ..Limits::default() }))?;
    }

    #[test]
    fn a_restore_finds_nothing_to_reconcile_in_a_sound_world(steps in steps(), carried_bytes in 0..200usize) {
        let mut world = begin(steps, Limits { carried_bytes, ..Limits::default() });
        prop_assert_eq!(world.restore(), Vec::<String>::new());
    }

    #[test]
    fn reconciliation_one_loss_neither_loses_nor_doubles_anything_else(steps in steps(), carried_bytes in 0..200usize) {
        let mut world = begin(steps, Limits { carried_bytes, ..Limits::default() });
        let ([home, other, ..], key) = (SHARDS, key_at(SHARDS[0], 99));
        world.commit(home);
        let (batches, join) = (world.zone(home).log.len(), world.new_call(key, "join", &[middle(other)]));
        _ = world.ask(home, Ask::Call(join));
        world.carry(home, other);
        world.commit(other);
        world.go_back(home, batches);
        world.restore();
        come_to_rest(&mut world);
        // No log has the making of that row.
        let extra = world.holder(player(key)).map_or(0, |_| STARTING_GOLD);
        let (gold, items) = expected_wealth(&mut world);
        prop_assert_eq!(wealth(&world), (gold + extra, items));
        check_places(world)?;
    }

    #[test]
    fn after_a_zone_has_gone_back_a_restore_leaves_every_row_where_it_belongs(
        steps in steps_sending(&["give", "pay", "say"]),
        carried_bytes in 0..200usize,
        (zone, kept) in (prop::sample::select(SHARDS.to_vec()), any::<prop::sample::Index>()),
    ) {
        let mut world = begin(steps, Limits { carried_bytes, ..Limits::default() });
        let batches = kept.index(world.zone(zone).log.len() + 1);
        world.go_back(zone, batches);
        world.restore();
        come_to_rest(&mut world);
        prop_assert_eq!(world.restore(), Vec::<String>::new());
        for key in 0..PLAYERS {
            // It fails for a player who exists. It is not answered at all if the key is withheld, or is lost.
            _ = world.call(key, "join", &[point(0, 0)]);
        }
        for (from, to) in (0..PLAYERS).flat_map(|from| (0..PLAYERS).map(move |to| (from, to))) {
            let marks = |world: &World| int(&world.find(player(to)).unwrap().1, MARKS);
            world.call(to, "mark", &[Value::Int(-marks(&world))]).unwrap();
            world.call(from, "say", &[Value::Int(to as i64), Value::Int(7)]).unwrap();
            prop_assert_eq!(marks(&world), 7);
        }
        check_places(world)?;
    }

    #[test]
    fn indexes_agree_with_a_scan(moves in prop::collection::vec((0..12u64, 0..1100, 0..1000, 0..600i32), 1..60)) {
        let mut world = World::default();
        for (key, x, y, radius) in moves {
            let _ = world.call(key, "join", &[point(x, y)]);
            world.call(key, "move", &[point(x, y)]).unwrap();
            let _ = world.call(key, "give", &[Value::Int(i64::from(y % 12)), Value::Int(i64::from(x % 30))]);
            let (shard, centre) = (world.holder(player(key)).unwrap(), Point { x: y, y: x });
            let near = |cells: &Cells| matches!(cells.place(), Place::At(at) if at.distance_squared(centre) <= radius.pow(2) as u64);
            let found = world.call(key, "near", &[Value::Point(centre), Value::Int(radius.into())]);
            prop_assert_eq!(found, Ok(keys_where(&world, shard, near)));
            let found = world.call(key, "rich", &[Value::Float(89.5), Value::Int(110)]);
            prop_assert_eq!(found, Ok(keys_where(&world, shard, |cells| (90..=110).contains(&int(cells, GOLD)))));
        }
    }

    #[test]
    fn damaged_batches_checkpoints_and_envelopes_never_panic_a_decoder(
        steps in steps(),
        edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        for zone in play(steps).zones {
            let id = zone.follower.id();
            let mut replica = Shard::new(id, GRID);
            for batch in &zone.log {
                let checkpoint = replica.image().encode();
                let _ = Shard::restore(id, GRID, &damage(&checkpoint, &edits));
                if let Ok(damaged) = codec::decode::<Batch>(&damage(&codec::encode(batch), &edits)) {
                    let _ = Shard::restore(id, GRID, &checkpoint).unwrap().apply(&damaged);
                }
                replica.apply(batch).unwrap();
                for envelope in SHARDS.iter().flat_map(|&to| replica.envelopes(to, Default::default())) {
                    let _ = codec::decode::<Envelope>(&damage(&codec::encode(envelope), &edits));
                }
            }
        }
    }
}
