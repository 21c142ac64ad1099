//! Queries that follow a key which has no row: one that has not been created yet, or has been deleted.
//! `Stage::finish` checks every frame against the logs.

use crate::harness::Player;
use crate::harness::stage::*;
use std::time::Duration;
use zonedb_client::Event;
use zonedb_format::log::Change;
use zonedb_model::{Key, Place, RowId, ShardId, TableId, Value};
use zonedb_protocol::Answer;

const GAME: &str = r#"
export const chest = table({ id: t.key(), at: t.position() });
export const coin = table({ id: t.key(), at: t.owner(chest) });

export const build = call(player, { at: t.point() }, (ctx, { at }) => ctx.insert(chest, { at }));
export const burn = call(chest, { id: t.key() }, (ctx) => ctx.delete(chest, ctx.key)).addressedTo("id");
export const deposit = call(player, { to: t.key() }, (ctx, { to }) => ctx.insert(coin, { at: { owner: to } }));
export const quit = call(player, {}, (ctx) => ctx.delete(player, ctx.caller));

export const one = query({ id: t.key() }, (q, { id }) => q.from(chest).keys(id));
export const contents = query({ id: t.key() }, (q, { id }) => q.from(coin).ownedBy(chest, id));
export const around = query({ id: t.key() }, (q, { id }) => q.from(chest).within(10).of(chest, id));
"#;

fn table(stage: &Stage, name: &str) -> TableId {
    stage.game().schema.table_named(name).unwrap().id
}

/// Makes a call that returns the key of a row that it has created.
async fn create(player: &Player, table: TableId, call: (&'static str, zonedb_model::Cells)) -> RowId {
    match player.answer(player.send(call)).await {
        Answer::Committed { value: Value::Int(key), .. } => RowId::new(table, Key(key as u64)),
        other => panic!("the call was answered {other:?}"),
    }
}

#[tokio::test]
async fn a_minted_key_that_is_followed_before_its_row_exists_is_shown_when_it_does() {
    let mut stage = Stage::with_calls(GAME).await;
    let (chests, coins) = (table(&stage, "chest"), table(&stage, "coin"));
    let (builder, watcher) = (stage.player(at(50, 50)).await, stage.onlooker(1));
    let first = create(&builder, chests, request("build", [Value::Point(at(50, 50))])).await;

    // A shard mints its keys in order, so a client can tell the next one.
    let next = RowId::new(chests, Key(first.key().0 + ShardId::LIMIT as u64));
    let followed = watcher.subscribe(request("one", [key(next)])).await;
    let nearby = watcher.subscribe(request("around", [key(next)])).await;
    let contents = watcher.subscribe(request("contents", [key(next)])).await;
    assert_eq!(create(&builder, chests, request("build", [Value::Point(at(250, 250))])).await, next);
    let coin = create(&builder, coins, request("deposit", [key(next)])).await;

    watcher.sees(followed, next, Place::At(at(250, 250))).await;
    watcher.sees(nearby, next, Place::At(at(250, 250))).await;
    watcher.sees(contents, coin, Place::With(next)).await;
    stage.finish().await;
}

#[tokio::test]
async fn a_row_given_to_a_deleted_owner_is_shown_to_old_and_new_connections_alike() {
    let mut stage = Stage::with_calls(GAME).await;
    let (chests, coins) = (table(&stage, "chest"), table(&stage, "coin"));
    let (builder, old) = (stage.player(at(50, 50)).await, stage.onlooker(0));
    let chest = create(&builder, chests, request("build", [Value::Point(at(250, 250))])).await;
    let followed = old.subscribe(request("one", [key(chest)])).await;
    let contents = old.subscribe(request("contents", [key(chest)])).await;
    old.sees(followed, chest, Place::At(at(250, 250))).await;
    builder.commit(request("burn", [key(chest)])).await;
    old.until("to lose the chest", |state| state.row(followed, chest).is_none().then_some(())).await;

    let coin = create(&builder, coins, request("deposit", [key(chest)])).await;
    let new = stage.onlooker(1);
    new.sees(new.subscribe(request("contents", [key(chest)])).await, coin, Place::With(chest)).await;
    old.sees(contents, coin, Place::With(chest)).await;
    old.sees(old.subscribe(request("contents", [key(chest)])).await, coin, Place::With(chest)).await;
    stage.finish().await;
}

/// The logical timestamps of the key's home stay ahead of the deletion's, so they cannot show that the home's
/// history reaches back far enough.
#[tokio::test]
async fn a_clock_that_was_briefly_ahead_does_not_reset_a_client_whose_followed_row_is_deleted() {
    const RETENTION: Duration = Duration::from_secs(3);
    let mut stage = Stage::with_calls_and_retention(GAME, RETENTION).await;
    let home = GRID.home(Key(1));
    let away = stage.centre(if home == FAR { A } else { FAR });
    let (leaver, at_home) = (stage.player(away).await, stage.centre(home));
    let (resident, watcher) = (stage.player(at_home).await, stage.onlooker(1));
    let followed = watcher.subscribe(follow(&[&leaver])).await;
    watcher.sees_at(followed, &leaver, away).await;
    stage.until_logged(home, 1, |change| matches!(change, Change::Release(_))).await;

    // No node writes by such a clock unless an operator accepts it.
    for ahead in [15_000, 0] {
        for node in &mut stage.nodes {
            node.switch_now(&format!("clock_ahead {ahead}")).await;
        }
        assert!(stage.cli(&["accept-time"]).await.status.success());
        if ahead > 0 {
            resident.commit(walk(at_home)).await;
        }
    }
    // The transaction from the future must be older than the history that nodes serve.
    tokio::time::sleep(2 * RETENTION + Duration::from_secs(1)).await;
    resident.commit(walk(at_home)).await;

    leaver.commit(request("quit", [])).await;
    watcher.until("to lose the row", |state| state.row(followed, leaver.id()).is_none().then_some(())).await;
    leaver.commit(request("join", [Value::Point(away)])).await;
    watcher.sees_at(followed, &leaver, away).await;
    let resets = watcher.state().events.iter().filter(|event| matches!(event, Event::Reset(_))).count();
    assert_eq!(resets, 0);
}
