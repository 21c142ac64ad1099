//! Worlds in which a zone has lost transactions that others had seen: how their zones stop, and what a restore makes of them.

use crate::game::{GOLD, ITEM, MARKS, STARTING_GOLD, int, player};
use crate::world::{SHARDS, World, key_at, middle, reloaded};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use zonedb_format::leg::CallSite;
use zonedb_format::request::{Answer, Ask, Decline};
use zonedb_format::shared::Version;
use zonedb_model::{ColumnId, Position, Seq, ShardId, Stamp, Timestamp, Value};
use zonedb_shard::{Ack, Limits, Reception};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];
const D: ShardId = SHARDS[3];

/// Makes a call in this shard, and lets nothing follow from it yet.
fn begin(world: &mut World, shard: ShardId, key: u64, name: &str, args: &[Value]) -> Result<Answer, Decline> {
    let call = world.new_call(key, name, args);
    world.ask(shard, Ask::Call(call))
}

fn to(key: u64, amount: i64) -> [Value; 2] {
    [Value::Int(key as i64), Value::Int(amount)]
}

fn read(world: &World, key: u64, column: ColumnId) -> i64 {
    int(&world.find(player(key)).expect("the row is lost").1, column)
}

/// The zone loses all that it commits during `events`.
fn forget(world: &mut World, zone: ShardId, events: impl FnOnce(&mut World)) {
    let batches = world.zone(zone).log.len();
    events(world);
    world.go_back(zone, batches);
}

/// Carries the queue from one zone to another, which must stop for this reason and take nothing, also after a failover.
fn assert_stops(world: &mut World, (from, to): (ShardId, ShardId), sign: &str) {
    SHARDS.into_iter().for_each(|zone| world.commit(zone));
    let rows = world.rows();
    world.carry(from, to);
    assert_eq!(world.zone(to).writer.lost_history(), None, "a deposed writer would report it too");
    world.commit(to);
    for _ in 0..2 {
        let writer = &world.zone(to).writer;
        assert!(writer.lost_history().is_some_and(|it| it.contains(sign)), "{:?}", writer.lost_history());
        let position = writer.position();
        world.wall = world.wall + std::time::Duration::from_secs(5);
        world.carry(from, to);
        world.tick(to);
        assert_eq!(begin(world, to, key_at(to, 50), "join", &[middle(to)]), Err(Decline::Early));
        assert_eq!(world.zone(to).writer.position(), position);
        world.fail_over(to);
    }
    assert_eq!(world.rows().len(), rows.len());
}

/// Restores a world in which a zone has stopped, and lets it come to rest.
fn restore_stopped(world: &mut World) {
    assert!(world.restore().iter().any(|warning| warning.contains("had stopped")));
    world.settle();
    assert_eq!(world.restore(), Vec::<String>::new());
}

/// Two players, each at its home.
fn pair() -> (World, u64, u64) {
    let mut world = World::default();
    let (first, second) = (world.join(A, A), world.join(B, B));
    (world, first, second)
}

#[test]
fn what_a_zone_has_sent_under_a_number_that_it_had_used_before_is_restored() {
    for forgotten in 1..4 {
        let (mut world, giver, taker) = pair();
        forget(&mut world, A, |world| {
            (0..forgotten).for_each(|_| _ = world.call(giver, "give", &to(taker, 1)))
        });
        begin(&mut world, A, giver, "give", &to(taker, 10)).unwrap();
        begin(&mut world, A, giver, "move", &[middle(B)]).unwrap();
        assert!(!world.restore().is_empty());
        world.settle();
        let gold = [giver, taker].map(|key| read(&world, key, GOLD) - STARTING_GOLD);
        assert_eq!(gold, [-10, 10 + forgotten]);
    }
}

#[test]
fn of_a_doubled_player_the_copy_that_was_played_is_restored_with_its_rows() {
    for played in [A, B] {
        let (mut world, key, _) = pair();
        let mine = [Value::Row(player(key))];
        world.call(key, "make", &mine).unwrap();
        forget(&mut world, A, |world| _ = world.call(key, "move", &[middle(B)]));
        begin(&mut world, A, key, "make", &mine).unwrap();
        begin(&mut world, played, key, "mark", &[Value::Int(7)]).unwrap();
        assert!(!world.restore().is_empty());
        world.settle();
        assert_eq!(read(&world, key, MARKS), 7);
        let items = world.rows().into_iter().filter(|(_, id, _)| id.table() == ITEM);
        assert_eq!(Vec::from_iter(items.map(|(shard, ..)| shard)), [played; 2]);
    }
}

#[test]
fn a_doubled_row_does_not_hide_a_lost_one_from_the_warnings() {
    let mut world = World::default();
    let (doubled, lost) = (world.join(C, A), world.join(C, C));
    forget(&mut world, A, |world| _ = world.call(doubled, "move", &[middle(B)]));
    forget(&mut world, D, |world| _ = world.call(lost, "move", &[middle(D)]));
    let warnings = world.restore().join("\n");
    assert!(warnings.contains("1 keys led to rows that had been lost"), "{warnings}");
    assert_eq!(world.holder(player(lost)), None);
}

/// A player in zone A has given its item to a large owner in zone B, and A has forgotten that.
fn with_doubled_item() -> (World, u64, u64) {
    let mut world = World::new(Limits { carried_bytes: 1000, ..Limits::default() });
    let (giver, taker) = (world.join(A, A), world.join(B, B));
    world.call(taker, "hoard", &[Value::Row(player(taker)), Value::Int(4), Value::Int(500)]).unwrap();
    world.call(giver, "make", &[Value::Row(player(giver))]).unwrap();
    forget(&mut world, A, |world| _ = world.call(giver, "pass", &[Value::Row(player(taker))]));
    (world, giver, taker)
}

/// How many items an export has, and the zones of those that a restored world has.
fn items_after_restore(mut world: World) -> (usize, Vec<ShardId>) {
    assert!(!world.restore().is_empty());
    let shards = Vec::from_iter(world.zones.iter().map(|zone| reloaded(&zone.follower)));
    let exported = zonedb_shard::rows_at_cut(&shards).filter(|row| row.id.table() == ITEM).count();
    world.carry(A, B);
    world.settle();
    let items = world.rows().into_iter().filter(|(_, id, _)| id.table() == ITEM);
    (exported, items.map(|(shard, ..)| shard).collect())
}

/// Bug backup-2062. The copy that is kept comes to the zone that is about to purge the other, or stays where it is.
#[test]
fn a_doubled_row_is_not_deleted_with_the_owner_of_the_copy_that_was_dropped() {
    for destination in [B, A] {
        let (mut world, giver, taker) = with_doubled_item();
        begin(&mut world, B, taker, "quit", &[]).unwrap();
        begin(&mut world, A, giver, "move", &[middle(destination)]).unwrap();
        assert_eq!(items_after_restore(world), (1, vec![destination]));
    }
}

/// Bug backup-2063.
#[test]
fn a_copy_that_is_about_to_be_purged_does_not_displace_the_living_one() {
    let (mut world, _, taker) = with_doubled_item();
    begin(&mut world, B, taker, "quit", &[]).unwrap();
    assert_eq!(items_after_restore(world), (1, vec![A]));
}

/// Bug backup-2063.
#[test]
fn the_news_of_the_deletion_of_one_copy_does_not_displace_the_living_one() {
    let (mut world, key, _) = pair();
    forget(&mut world, A, |world| _ = world.call(key, "move", &[middle(B)]));
    begin(&mut world, A, key, "mark", &[Value::Int(7)]).unwrap();
    begin(&mut world, B, key, "quit", &[]).unwrap();
    assert!(!world.restore().is_empty());
    world.settle();
    assert_eq!(read(&world, key, MARKS), 7);
}

#[test]
fn a_row_that_was_lost_is_reported_and_its_key_is_freed_although_the_queues_agree_again() {
    let (mut world, giver, taker) = pair();
    let other = world.join(A, A);
    begin(&mut world, A, giver, "move", &[middle(B)]).unwrap();
    forget(&mut world, B, |world| {
        world.carry(A, B);
        world.commit(B);
        world.carry_ack(B, A);
        world.commit(A);
    });
    // Earlier releases let the zone run on to the position and the number that the other has seen. A stand-in for the
    // lost envelope does the same.
    begin(&mut world, A, other, "give", &to(taker, 1)).unwrap();
    let mut stand_in = world.zone(A).writer.envelopes(B, Seq(0)).next().unwrap().clone();
    stand_in.seq.0 -= 1;
    world.lend(B, |writer, context| _ = writer.receive(context, None, &stand_in, 1));
    world.call(other, "give", &to(taker, 1)).unwrap();
    assert_eq!(world.holder(player(giver)), None);
    assert!(!world.restore().is_empty());
    world.call(giver, "join", &[middle(C)]).unwrap();
}

#[test]
fn a_large_owner_that_is_moving_between_sound_zones_stays_hidden_until_its_rows_have_come() {
    let mut world = World::new(Limits { carried_bytes: 0, ..Limits::default() });
    let owner = world.join(C, C);
    world.call(owner, "make", &[Value::Row(player(owner))]).unwrap();
    forget(&mut world, A, |world| _ = world.call(key_at(A, 0), "join", &[middle(B)]));
    begin(&mut world, C, owner, "move", &[middle(D)]).unwrap();
    world.carry(C, D);
    world.commit(D);
    assert!(!world.restore().is_empty());
    assert!(begin(&mut world, D, owner, "quit", &[]).is_err());
    world.settle();
    assert_eq!(
        world.call(owner, "quit", &[]),
        Ok(Value::List(vec![Value::Int(STARTING_GOLD), Value::Int(1)]))
    );
}

/// Zone B has forgotten a message to its player, which it took without answering.
fn with_lost_message(name: &str) -> (World, u64, u64, Answer) {
    let (mut world, sender, receiver) = pair();
    let answer = begin(&mut world, A, sender, name, &to(receiver, 1)).unwrap();
    forget(&mut world, B, |world| {
        world.carry(A, B);
        world.commit(B);
        world.carry_ack(B, A);
        begin(world, A, sender, "mark", &[]).unwrap();
    });
    (world, sender, receiver, answer)
}

#[test]
fn ordered_messages_do_not_wait_for_one_that_was_lost() {
    let (mut world, speaker, listener, _) = with_lost_message("say");
    begin(&mut world, A, speaker, "say", &to(listener, 2)).unwrap();
    assert!(!world.restore().is_empty());
    world.call(speaker, "say", &to(listener, 3)).unwrap();
    assert_eq!(read(&world, listener, MARKS), 23);
}

#[test]
fn ordered_messages_between_sound_zones_keep_their_order() {
    let mut world = World::default();
    let (speaker, listener) = (world.join(C, D), world.join(B, B));
    forget(&mut world, A, |world| _ = world.call(key_at(A, 0), "join", &[middle(B)]));
    begin(&mut world, D, speaker, "say", &to(listener, 1)).unwrap();
    begin(&mut world, D, speaker, "move", &[middle(C)]).unwrap();
    world.carry(D, C);
    begin(&mut world, C, speaker, "say", &to(listener, 2)).unwrap();
    world.carry(C, B);
    world.commit(B);
    begin(&mut world, C, speaker, "move", &[middle(D)]).unwrap();
    assert!(!world.restore().is_empty());
    world.carry(C, D);
    begin(&mut world, D, speaker, "say", &to(listener, 3)).unwrap();
    world.carry(D, B);
    world.settle();
    assert_eq!(read(&world, listener, MARKS), 123);
}

#[test]
fn a_call_whose_request_was_lost_has_an_unknown_outcome() {
    let (mut world, payer, _, answer) = with_lost_message("pay");
    let Answer::Done { shard, position, .. } = answer else { panic!("{answer:?}") };
    assert!(!world.restore().is_empty());
    world.settle();
    let call = world.new_call(payer, "pay", &[]).id;
    assert_eq!(world.ask(A, Ask::Await { call, site: CallSite { shard, position } }), Ok(Answer::Unknown));
}

#[test]
fn a_zone_that_has_lost_a_taking_stops_and_gets_the_later_messages_after_a_restore() {
    let (mut world, giver, taker, _) = with_lost_message("give");
    begin(&mut world, A, giver, "give", &to(taker, 10)).unwrap();
    assert_stops(&mut world, (A, B), "in which it took rows or messages from shard 0");
    restore_stopped(&mut world);
    assert_eq!(read(&world, taker, GOLD), STARTING_GOLD + 10);
}

#[test]
fn what_is_sent_under_used_numbers_stops_its_zone_and_is_taken_once_and_in_order_after_a_restore() {
    let (mut world, speaker, listener) = pair();
    forget(&mut world, A, |world| (0..3).for_each(|_| _ = world.call(speaker, "give", &to(listener, 0))));
    (1..=5).for_each(|digit| _ = begin(&mut world, A, speaker, "say", &to(listener, digit)).unwrap());
    // The old acknowledgement must release none of them.
    world.carry_ack(B, A);
    assert_stops(&mut world, (A, B), "shard 0 has lost transactions");
    restore_stopped(&mut world);
    assert_eq!(read(&world, listener, MARKS), 12345);
}

/// Every packet may come again at any later time.
#[test]
fn a_sound_world_takes_each_envelope_once_and_in_order_whatever_its_clocks_read() {
    for seed in 0..100 {
        let ((mut world, speaker, listener), mut random) = (pair(), SmallRng::seed_from_u64(seed));
        let (mut packets, mut acks, start) = (Vec::new(), Vec::new(), world.wall);
        for digit in 1..=9 {
            world.wall = Timestamp(start.0 + random.random_range(0..3) * 1_000_000);
            begin(&mut world, A, speaker, "say", &to(listener, digit)).unwrap();
            let sender = &world.zone(A).writer;
            packets.extend(sender.envelopes(B, Seq(0)).map(|it| (sender.stamp_before(it), it.clone())));
            for _ in 0..random.random_range(0..12) {
                world.wall = Timestamp(start.0 + random.random_range(0..3) * 1_000_000);
                let (previous, envelope) = packets.choose(&mut random).unwrap();
                world.lend(B, |writer, context| _ = writer.receive(context, *previous, envelope, 1));
                world.commit(B);
                acks.extend(world.zone(B).writer.ack(A));
                if let Some(ack) = acks.choose(&mut random) {
                    world.lend(A, |writer, context| writer.acknowledge(context.wall, *ack));
                }
            }
        }
        world.settle();
        assert_eq!(read(&world, listener, MARKS), 123456789, "seed {seed}");
    }
}

/// Bug backup-241. The copies meet in the key's home, in the zone that went back, and in a third.
#[test]
fn a_doubled_player_stops_the_zone_where_it_meets_itself_and_a_restore_keeps_the_copy_that_was_played() {
    for (home, (from, into), played) in SHARDS
        .into_iter()
        .flat_map(|home| [(A, B), (B, A)].map(|way| [A, B].map(|it| (home, way, it))))
        .flatten()
    {
        let mut world = World::default();
        let key = world.join(home, A);
        let mine = [Value::Row(player(key))];
        world.call(key, "make", &mine).unwrap();
        forget(&mut world, A, |world| _ = world.call(key, "move", &[middle(B)]));
        [A, B].into_iter().for_each(|zone| _ = begin(&mut world, zone, key, "make", &mine).unwrap());
        if played == from {
            begin(&mut world, from, key, "mark", &[Value::Int(7)]).unwrap();
        }
        begin(&mut world, from, key, "move", &[middle(into)]).unwrap();
        if played == into {
            begin(&mut world, into, key, "mark", &[Value::Int(7)]).unwrap();
        }
        assert_stops(&mut world, (from, into), "");
        restore_stopped(&mut world);
        assert_eq!((world.holder(player(key)), read(&world, key, MARKS)), (Some(into), 7));
        world.fail_over(into);
        world.call(key, "move", &[middle(D)]).unwrap();
        let items = world.rows().into_iter().filter(|(_, id, _)| id.table() == ITEM);
        assert_eq!(Vec::from_iter(items.map(|(shard, ..)| shard)), [D; 3]);
        world.call(key, "quit", &[]).unwrap();
        world.call(key, "join", &[middle(C)]).unwrap();
    }
}

/// Bug backup-2400. A dropped item comes to the zone from which its other copy has yet to follow a large owner.
#[test]
fn a_doubled_row_stops_a_zone_in_which_its_other_copy_has_yet_to_follow_its_owner() {
    let mut world = World::running_within(
        Limits { carried_bytes: 0, ..Limits::default() },
        r#"import { call, t, table } from "zonedb";
        export const thing = table({ id: t.key(), at: t.position() });
        export const item = table({ id: t.key(), at: t.positionOrOwner(thing) });
        export const join = call(thing, { at: t.point() }, (ctx, { at }) => { ctx.insert(thing, { id: ctx.caller, at }); });
        export const move = call(thing, { at: t.point() }, (ctx, { at }) => ctx.update(thing, ctx.key, { at }));
        export const make = call(thing, {}, (ctx) => { ctx.insert(item, { id: ctx.key, at: { owner: ctx.key } }); });
        export const pass = call(thing, { owner: t.key() }, (ctx, at) => ctx.update(item, ctx.key, { at }));
        export const drop = call(thing, { at: t.point() }, (ctx, { at }) => ctx.update(item, ctx.key, { at }));"#,
    );
    let (giver, taker) = (world.join(A, A), world.join(B, B));
    world.call(giver, "make", &[]).unwrap();
    forget(&mut world, A, |world| _ = world.call(giver, "pass", &[Value::Int(taker as i64)]).unwrap());
    begin(&mut world, B, taker, "move", &[middle(C)]).unwrap();
    begin(&mut world, A, giver, "drop", &[middle(B)]).unwrap();
    assert_stops(&mut world, (A, B), "");
    restore_stopped(&mut world);
    let items = world.rows().into_iter().filter(|(_, id, _)| id.table() != player(giver).table());
    let places = items.map(|(shard, _, cells)| (shard, matches!(cells.place(), zonedb_model::Place::At(_))));
    assert_eq!(Vec::from_iter(places), [(C, false)], "the copy that was passed on is kept, with its owner");
}

/// Bug replication-2401. The sender repeats its envelope, and the receiver its acknowledgement.
#[test]
fn an_envelope_or_an_acknowledgement_with_an_impossible_timestamp_is_dropped() {
    for stamp in [u64::MAX, u64::MAX - 1].map(Stamp) {
        let (mut world, key, _) = pair();
        begin(&mut world, A, key, "move", &[middle(B)]).unwrap();
        let mut envelope = world.zone(A).writer.envelopes(B, Seq(0)).next().unwrap().clone();
        envelope.stamp = stamp;
        world.lend(B, |writer, context| {
            assert_eq!(writer.receive(context, None, &envelope, 1), Reception::Gap)
        });
        envelope.stamp = Stamp(1);
        world.lend(B, |writer, context| {
            writer.set_senders_shared_version(Version { position: Position(1), stamp });
            assert_eq!(writer.receive(context, None, &envelope, 1), Reception::Gap);
            writer.set_senders_shared_version(Version::default());
        });
        world.carry(A, B);
        world.commit(B);
        let ack = Ack { stamp, ..world.zone(B).writer.ack(A).unwrap() };
        world.lend(A, |writer, context| writer.acknowledge(context.wall, ack));
        assert_eq!(world.zone(A).writer.destinations(), [B]);
        world.call(key, "move", &[middle(A)]).unwrap();
        assert_eq!(world.holder(player(key)), Some(A));
    }
}

/// Bugs backup-891 and backup-241. Zone A mints one key twice, and the two items meet in a zone whose queues are sound.
#[test]
fn a_row_whose_key_was_minted_again_stops_the_zone_that_has_the_other() {
    let mut world = World::default();
    let (walker, bystander) = (world.join(B, B), world.join(A, A));
    forget(&mut world, A, |world| {
        world.call(walker, "move", &[middle(A)]).unwrap();
        world.call(walker, "make", &[Value::Row(player(walker))]).unwrap();
        world.call(walker, "move", &[middle(B)]).unwrap();
    });
    begin(&mut world, A, bystander, "make", &[Value::Row(player(bystander))]).unwrap();
    begin(&mut world, A, bystander, "move", &[middle(C)]).unwrap();
    world.carry(A, C);
    begin(&mut world, B, walker, "move", &[middle(C)]).unwrap();
    assert_stops(&mut world, (B, C), "a second row with the key");
    restore_stopped(&mut world);
    assert_eq!([walker, bystander].map(|key| world.holder(player(key))), [Some(C); 2]);
    assert_eq!(world.rows().iter().filter(|(_, id, _)| id.table() != player(walker).table()).count(), 1);
}

#[test]
fn a_zone_that_has_lost_a_departure_stops_when_the_row_comes_back_and_takes_it_after_a_restore() {
    let (mut world, key) = (World::default(), key_at(C, 0));
    forget(&mut world, A, |world| {
        world.call(key, "join", &[middle(A)]).unwrap();
        (0..200).for_each(|_| _ = world.call(key, "mark", &[Value::Int(0)]));
        world.call(key, "move", &[middle(B)]).unwrap();
    });
    world.call(key, "move", &[middle(D)]).unwrap();
    begin(&mut world, D, key, "move", &[middle(A)]).unwrap();
    assert_stops(&mut world, (D, A), "it has lost the departure");
    restore_stopped(&mut world);
    assert_eq!(world.holder(player(key)), Some(A));
}

#[test]
fn a_row_that_leaves_a_zone_which_has_gone_back_is_kept_for_a_restore() {
    let (mut world, giver, taker) = pair();
    forget(&mut world, A, |world| _ = world.call(giver, "give", &to(taker, 1)));
    begin(&mut world, A, giver, "move", &[middle(B)]).unwrap();
    assert_stops(&mut world, (A, B), "shard 0 has lost transactions");
    restore_stopped(&mut world);
    assert_eq!(world.holder(player(giver)), Some(B));
}

/// Bug x-history-lost, which is a limit. No zone can tell by itself what else has been lost.
#[test]
#[should_panic(expected = "the zone has stopped")]
fn a_zone_goes_on_without_a_restore_after_its_neighbour_has_lost_transactions() {
    let (mut world, giver, taker) = pair();
    forget(&mut world, A, |world| _ = world.call(giver, "give", &to(taker, 1)));
    begin(&mut world, A, giver, "give", &to(taker, 10)).unwrap();
    world.commit(A);
    world.carry(A, B);
    world.commit(B);
    assert_eq!(world.zone(B).writer.lost_history(), None, "the zone has stopped");
}
