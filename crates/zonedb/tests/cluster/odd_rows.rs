//! What Driftmere never does, and other games will: players that are deleted and made again, and rows that
//! are given to an owner who is far away, on the move or gone. `Stage::finish` checks every frame.

use crate::harness::Player;
use crate::harness::relay::Hold;
use crate::harness::stage::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::time::Duration;
use zonedb_model::{Place, ShardId, Value};

const CALLS: &str = r#"
export const quit = call(player, {}, (ctx) => ctx.delete(player, me(ctx).id));

export const forge = call(player, { to: t.key() }, (ctx, { to }) => {
  ctx.insert(item, { at: { owner: to }, payload: [] });
});

export const hand = call(player, { item: t.key(), to: t.key() }, (ctx, { item: key, to }) => {
  if (!ctx.get(item, key)) ctx.reject("it is gone");
  ctx.update(item, key, { at: { owner: to } });
});

export const hurl = call(player, { item: t.key(), to: t.point() }, (ctx, { item: key, to }) => {
  if (!ctx.get(item, key)) ctx.reject("it is gone");
  ctx.update(item, key, { at: to });
});
"#;

#[tokio::test]
async fn a_followed_player_is_deleted_and_made_again_far_from_its_home() {
    let mut stage = Stage::with_calls(CALLS).await;
    let (phoenix, live, away) = (stage.player(at(50, 50)).await, stage.onlooker(0), stage.onlooker(0));
    phoenix.subscribe(view(20)).await;
    phoenix.subscribe(inventory()).await;
    let followed = live.subscribe(follow(&[&phoenix])).await;
    away.subscribe(follow(&[&phoenix])).await;
    away.go_offline();
    for stop in [at(250, 250), at(50, 250), at(50, 50), at(150, 150)] {
        phoenix.commit(request("quit", [])).await;
        phoenix.commit(request("join", [Value::Point(stop)])).await;
    }
    live.sees_at(followed, &phoenix, at(150, 150)).await;
    away.go_online(stage.gateway(1));
    assert_eq!(away.came_back().await, None);
    stage.finish().await;
}

#[tokio::test]
async fn an_item_thrown_over_a_border_is_picked_up_from_the_side_that_it_left() {
    let mut stage = Stage::with_calls(CALLS).await;
    let thrower = stage.player(at(95, 50)).await;
    let (carried, around) = (thrower.subscribe(inventory()).await, thrower.subscribe(view(20)).await);
    let item = thrower.items(carried)[0];
    stage.hold(Hold::EnvelopesTo(B));
    thrower.commit(request("hurl", [key(item), Value::Point(at(105, 50))])).await;
    thrower.sees(around, item, Place::At(at(105, 50))).await;
    thrower.commit(pick_up(item)).await;
    stage.release();
    thrower.sees(carried, item, Place::With(thrower.id())).await;
    stage.finish().await;
}

#[tokio::test]
async fn rows_chase_their_owners_at_random_while_messages_are_lost_and_clients_come_and_go() {
    let mut stage = Stage::with_calls(CALLS).await;
    let seed = zonedb_net::random();
    println!("seed {seed}");
    let mut random = SmallRng::seed_from_u64(seed);
    let mut players = Vec::new();
    for index in 0..6 {
        players.push(stage.player(at(50 * index, 100)).await);
    }
    for (index, player) in players.iter().enumerate() {
        player.subscribe(inventory()).await;
        let others = [nearest(3, 70), follow(&[&players[5 - index], &players[0]]), view_of("item", 40)];
        for query in others.into_iter().take(index % 4) {
            player.subscribe(query).await;
        }
    }
    for _ in 0..1500 {
        let (player, other) = (players.choose(&mut random).unwrap(), players.choose(&mut random).unwrap());
        act_at_random(&stage, player, other, &mut random);
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    players.iter().for_each(|player| player.go_online(stage.gateway(0)));
    assert!(stage.finish().await.resumes > 0);
}

fn act_at_random(stage: &Stage, player: &Player, other: &Player, random: &mut SmallRng) {
    let point = at(random.random_range(0..300), random.random_range(0..300));
    let (zone, gateway) = (ShardId(random.random_range(0..9)), stage.gateway(random.random_range(0..2)));
    let rows: Vec<_> =
        player.state().core.results().flat_map(|(_, rows)| rows.iter().map(|(id, _)| id)).collect();
    let item = rows.choose(random).copied().filter(|id| id.table() == ITEM);
    let call = match (random.random_range(0..100), item) {
        (0, _) => return stage.hold(Hold::EnvelopesTo(zone)),
        (1, _) => return stage.hold(Hold::AcksTo(zone)),
        (2, _) => return stage.hold(Hold::Feed(zone, None)),
        (3..8, _) => return stage.release(),
        (8..11, _) => return player.go_offline(),
        (11..21, _) => return player.go_online(gateway),
        (21..24, _) => request("quit", []),
        (24..36, _) => request("join", [Value::Point(point)]),
        (36..48, _) => request("forge", [key(other.id())]),
        (48..60, Some(item)) => request("hand", [key(item), key(other.id())]),
        (60..66, Some(item)) => request("hurl", [key(item), Value::Point(point)]),
        (66..72, Some(item)) => request("pick_up", [key(item), Value::Float(1000.0)]),
        (72..76, _) => attack(other),
        _ => teleport(point),
    };
    player.send(call);
}
