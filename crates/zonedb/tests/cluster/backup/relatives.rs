//! Exports between worlds that are related by restores, and between worlds that are not.

use super::files::{bare, call, exported, give, publish};
use super::games::rows;
use super::{Store, backed_up_past, now, stderr_of_failure, stdout};
use crate::harness::{Cluster, Shape, take_turn};
use zonedb_model::{Grid, Key, ShardId};

fn one_zone() -> Shape {
    Shape { grid: Grid { columns: 1, rows: 1, ..bare().grid }, ..bare() }
}

async fn copy_of(world: &Cluster) -> Cluster {
    let store = Store::in_folder();
    let mut agent = store.agent(world);
    agent.start();
    backed_up_past(world, now()).await;
    store.restore(one_zone(), &["--copy"]).await.0
}

const GOLD: &str = "gold: t.u32().default(0)";

fn game(column: &str) -> String {
    format!(
        "export const chest = table({{ id: t.key(), {column} }}); export const ware = shared({{ id: t.key(), {column} }});"
    )
}

async fn with_a_chest(id: u64) -> Cluster {
    let world = Cluster::start_out_of_turn(one_zone()).await;
    stdout(publish(&world, &game(GOLD), &[]).await);
    stdout(give(&world, &["load", "chest.csv"], format!("id,gold\n{id},5\n")).await);
    world
}

async fn use_gold_again(world: &Cluster) {
    stdout(publish(world, &game(""), &["--drop", "chest.gold,ware.gold"]).await);
    stdout(publish(world, &game(GOLD), &[]).await);
}

/// Bug seals-3.
#[tokio::test(flavor = "multi_thread")]
async fn relatives_take_each_others_rows_just_while_a_name_means_the_same_in_both() {
    let _turn = take_turn().await;
    let live = with_a_chest(1).await;
    let staging = copy_of(&copy_of(&live).await).await;
    let carry = async |from, to| {
        let line =
            exported(from, "chest.jsonl").await.lines().next().unwrap().replace(r#""id":1"#, r#""id":2"#);
        give(to, &["load", "carried"], line).await
    };
    use_gold_again(&staging).await;
    for (from, to) in [(&staging, &live), (&live, &staging)] {
        assert!(stderr_of_failure(carry(from, to).await).contains("gold#2"));
    }
    use_gold_again(&live).await;
    for (from, to) in [(&staging, &live), (&live, &staging)] {
        stdout(carry(from, to).await);
    }
}

/// Bug seals-8.
#[tokio::test(flavor = "multi_thread")]
async fn a_strangers_rows_are_taken_after_a_restore_too_until_this_world_uses_a_name_again() {
    let _turn = take_turn().await;
    let (old, new) = tokio::join!(with_a_chest(1), with_a_chest(2));
    use_gold_again(&old).await;
    stdout(give(&old, &["share", "ware.csv"], "id,gold\n1,5\n").await);
    let (chests, wares) = (exported(&old, "chest.jsonl").await, exported(&old, "shared-tables.json").await);
    stdout(give(&new, &["load", "moved"], &chests).await);
    let restored = copy_of(&new).await;
    assert_eq!(stdout(give(&restored, &["load", "moved"], &chests).await), "Loaded 0 rows.\n");
    stdout(give(&restored, &["share", "moved"], &wares).await);
    use_gold_again(&restored).await;
    assert!(stderr_of_failure(restored.cli(&["share", "moved"]).await).contains("gold#2"));
    stdout(restored.cli(&["share", "moved", "--ignore-migrations", "gold#2"]).await);
}

/// Bug seals-3. Release 0.3 drew a restored world's whole id, so only its record of commands shows the restore.
#[tokio::test(flavor = "multi_thread")]
async fn a_world_that_an_earlier_release_has_restored_may_be_any_worlds_relative() {
    let _turn = take_turn().await;
    for restored in [0, 1] {
        let worlds = <[Cluster; 2]>::from(tokio::join!(with_a_chest(1), with_a_chest(2)));
        let source = worlds[1 - restored].operator.map().await.unwrap().world.history;
        worlds[restored]
            .operator
            .record("restore", &format!("cluster {source} as it stopped"))
            .await
            .unwrap();
        use_gold_again(&worlds[0]).await;
        for command in [["load", "chest.jsonl"], ["share", "shared-tables.json"]] {
            let output = give(&worlds[1], &command, exported(&worlds[0], command[1]).await).await;
            assert!(stderr_of_failure(output).contains("gold#2"));
        }
    }
}

/// Bug seals-4.
#[tokio::test(flavor = "multi_thread")]
async fn a_staging_row_may_name_a_key_that_the_live_world_has_minted_since_the_copy() {
    let later = Key::minted(ShardId(0), 1);
    let game = format!(
        "export const deed = table({{ id: t.key(), of: t.key().optional() }});
        export const own = call(deed, {{}}, (ctx) => void ctx.insert(deed, {{ id: ctx.key, of: {later} }}));"
    );
    let live = Cluster::start(one_zone()).await;
    stdout(publish(&live, &game, &[]).await);
    let plain = r#"{ "table": "deed", "row": {} }"#;
    stdout(give(&live, &["load", "first"], plain).await);
    let mut staging = copy_of(&live).await;
    stdout(give(&live, &["load", "second", "--job", "second"], plain).await);
    call(&mut staging, "own").await;
    stdout(
        give(&live, &["load", "staged"], exported(&staging, "deed.jsonl").await.lines().next().unwrap())
            .await,
    );
    let deeds = rows(&live, "deed").await;
    assert_eq!([&deeds[0]["of"], &deeds[2]["id"]], [later.0; 2]);
}

/// Bug bolts-3.
#[tokio::test(flavor = "multi_thread")]
async fn relatives_that_have_passed_a_name_to_different_columns_refuse_each_others_rows() {
    let _turn = take_turn().await;
    let live = with_a_chest(1).await;
    let column = |name: &str| GOLD.replace("gold", name);
    stdout(publish(&live, &game(&["gold", "gems", "dust"].map(column).join(", ")), &[]).await);
    // The status names one backup, so two agents at once could not each be awaited.
    let (alike, unlike) = (copy_of(&live).await, copy_of(&live).await);
    let (left, right) = (["gems", "dust", "gold"], ["dust", "gold", "gems"]);
    for (world, olds) in [(&live, left), (&alike, left), (&unlike, right)] {
        let names = ["gold", "gems", "dust"].into_iter().zip(olds);
        let away = names.clone().map(|(new, old)| format!("x{}.was('{old}'),", column(new)));
        let back = names.map(|(new, _)| format!("{}.was('x{new}'),", column(new)));
        for columns in [String::from_iter(away), String::from_iter(back)] {
            stdout(publish(world, &game(&columns), &[]).await);
        }
    }
    let line = exported(&live, "chest.jsonl").await.replace(r#""id":1"#, r#""id":2"#);
    stdout(give(&alike, &["load", "carried"], &line).await);
    assert!(stderr_of_failure(give(&unlike, &["load", "carried"], &line).await).contains("another meaning"));
}

/// Bug seals-3.
#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_with_the_first_game_refuses_a_later_meaning() {
    let _turn = take_turn().await;
    let (old, new) = tokio::join!(with_a_chest(1), with_a_chest(2));
    let copper = GOLD.replace("gold", "copper");
    stdout(publish(&old, &game(&copper), &["--drop", "chest.gold,ware.gold"]).await);
    stdout(publish(&old, &game(&format!("{GOLD}.was('copper')")), &[]).await);
    stdout(give(&old, &["share", "ware.csv"], "id,gold\n1,5\n").await);
    let moved = Cluster::start_out_of_turn(one_zone()).await;
    stdout(publish(&moved, &game(&format!("{GOLD}.was('copper')")), &["--for-load"]).await);
    for command in [["load", "chest.jsonl"], ["share", "shared-tables.json"]] {
        let file = exported(&old, command[1]).await;
        assert!(stderr_of_failure(give(&new, &command, &file).await).contains("gold#2"));
        stdout(new.cli(&[&command[..], &["--ignore-migrations", "gold#2"]].concat()).await);
        stdout(moved.cli(&[command[0], old.folder().join("out").join(command[1]).to_str().unwrap()]).await);
    }
}
