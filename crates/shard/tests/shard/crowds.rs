//! What a crowded zone costs its neighbours, and what they pass on to it.

use crate::completing::{begin, count, number, world};
use crate::game::player;
use crate::world::{SHARDS, World, key_at, middle};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::request::{Decline, Limit};
use zonedb_model::ShardId;
use zonedb_shard::Limits;

const CROWDED: ShardId = SHARDS[0];
const NEIGHBOUR: ShardId = SHARDS[1];
const FAR: ShardId = SHARDS[2];

/// `flood` and `drip` send 7 MB. The other calls lead to a run that sends 360 kB, which its receiver counts.
const SENDERS: &str = "const to = { to: t.key() }, text = 'x'.repeat(60000);
    const send = (count, taker) => (ctx, { to }) => { for (let n = 0; n < count; n++) ctx.send(player, to, taker, { text }); };
    export const tally = handler({ text: t.string() }, (ctx) => add(ctx, 1));
    export const flood = call(player, to, send(120, nothing)), pour = handler(to, send(120, nothing));
    export const drip = call(player, to, (ctx, args) => ctx.setTimer(player, ctx.key, pour, 0, args));
    export const serve = request(to, send(6, tally)), chime = handler(to, send(6, tally));
    export const mail = call(player, to, send(6, tally));
    export const order = call(player, to, (ctx, args) => ctx.ask(player, ctx.key, serve, args));
    export const plan = call(player, to, (ctx, args) => ctx.setTimer(player, ctx.key, chime, 0, args));";

/// Every zone runs once, takes what it can, and then hears of the others' quotas.
fn round(world: &mut World, time: Duration) {
    world.wall = world.wall + time;
    for from in SHARDS {
        world.tick(from);
        world.commit(from);
        for to in world.zone(from).writer.destinations() {
            world.carry(from, to);
            world.commit(to);
            world.carry_ack(to, from);
        }
    }
    let all: BTreeSet<_> = world.zones.iter_mut().flat_map(|zone| zone.writer.quota_violations()).collect();
    world.zones.iter_mut().for_each(|zone| zone.writer.set_quota_violations(&Arc::new(all.clone())));
}

const MOMENT: Duration = Duration::from_millis(10);

/// A new guest in the neighbouring zone makes this call for the crowded zone's row.
fn guest_calls(world: &mut World, guest: usize, name: &str) -> Result<(), Decline> {
    let key = key_at(NEIGHBOUR, 10 + guest);
    begin(world, NEIGHBOUR, key, "join", &[middle(NEIGHBOUR)]).unwrap();
    begin(world, NEIGHBOUR, key, name, &[number(key_at(CROWDED, 0))]).map(drop)
}

fn flood(world: &mut World, guests: std::ops::Range<usize>) {
    for guest in guests {
        guest_calls(world, guest, "flood").unwrap();
        round(world, MOMENT);
    }
}

/// Each room takes 64 MiB, and as much in reserve. Returns a bystander in the neighbouring zone, and a player far away.
fn crowded_world() -> (World, u64, u64) {
    let mut world = world(Limits { queue_bytes: 1 << 20, ..Limits::default() }, "", SENDERS);
    let [_, bystander, far] = [CROWDED, NEIGHBOUR, FAR].map(|zone| world.join(zone, zone));
    world.zone(CROWDED).writer.set_log_share(1);
    flood(&mut world, 100..110);
    (world, bystander, far)
}

fn assert_that_a_player_crosses(world: &mut World, key: u64) {
    begin(world, NEIGHBOUR, key, "move", &[middle(CROWDED)]).expect("the border is closed");
    round(world, MOMENT);
    assert_eq!(world.holder(player(key)), Some(CROWDED), "the border is closed");
}

/// Bug laps-4.
#[test]
fn what_a_zone_holds_back_for_a_crowded_one_hinders_no_work_for_other_zones() {
    let (mut world, bystander, far) = crowded_world();
    flood(&mut world, 0..10);
    for received in [18, 36] {
        for name in ["mail", "order", "plan"] {
            begin(&mut world, NEIGHBOUR, bystander, name, &[number(far)]).expect(name);
            (0..2).for_each(|_| round(&mut world, MOMENT));
        }
        assert_eq!(count(&world, far), received);
        assert_eq!(guest_calls(&mut world, 10, "flood"), Err(Decline::Limit(Limit::WaitingMessages)));
        let told = Arc::new(world.zone(CROWDED).writer.quota_violations().into_iter().collect());
        world.fail_over(NEIGHBOUR);
        world.zone(NEIGHBOUR).writer.set_quota_violations(&told);
    }
}

/// Bug laps-4. The sender's zone cannot tell this row from one that is in the crowded zone.
#[test]
fn nor_does_it_refuse_work_for_a_row_whose_home_is_the_crowded_zone() {
    let (mut world, bystander, _) = crowded_world();
    let far = key_at(CROWDED, 1);
    begin(&mut world, CROWDED, far, "join", &[middle(FAR)]).unwrap();
    flood(&mut world, 0..10);
    for name in ["plan", "order", "mail"] {
        begin(&mut world, NEIGHBOUR, bystander, name, &[number(far)]).expect(name);
    }
    (0..9).for_each(|_| round(&mut world, Duration::from_secs(1)));
    assert_eq!(count(&world, far), 18);
}

/// Bug access-505.
#[test]
fn messages_that_no_caller_pays_for_close_no_border() {
    let (mut world, bystander, _) = crowded_world();
    (0..9).for_each(|guest| guest_calls(&mut world, guest, "drip").unwrap());
    (0..4).for_each(|_| round(&mut world, Duration::from_secs(1)));
    let position = world.zone(NEIGHBOUR).writer.position();
    round(&mut world, Duration::from_secs(1));
    assert_eq!(
        world.zone(NEIGHBOUR).writer.position(),
        position,
        "each payer has had its part of the reserve"
    );
    assert_that_a_player_crosses(&mut world, bystander);
}

/// Bug access-505. A new writer has yet to hear of the crowd.
#[test]
fn what_was_held_back_goes_on_no_faster_than_it_is_taken() {
    let (mut world, bystander, _) = crowded_world();
    flood(&mut world, 0..2);
    world.fail_over(NEIGHBOUR);
    (0..2).for_each(|_| world.tick(NEIGHBOUR));
    assert_that_a_player_crosses(&mut world, bystander);
}
