//! The runbook for a bad publish: the record of commands, exports, and loading an export back.

use super::{Store, backed_up_past, now, parse_time, stderr_of_failure, stdout};
use crate::harness::{Cluster, Crowd, GOLD, Shape, eventually, take_turn};
use serde_json::{Value as Json, json};
use std::path::Path;
use std::process::Command;
use zonedb_model::{Grid, Key, ShardId};

const DRIFTMERE: &str = include_str!("../../../../../games/driftmere/index.ts");
const SPOIL: &str =
    "export const spoil = call(player, {}, (ctx) => ctx.update(player, ctx.caller, { gold: 0 }));";

fn lines(text: &str) -> Vec<Json> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn exported(folder: &Path, table: &str) -> Vec<Json> {
    lines(&std::fs::read_to_string(folder.join(format!("{table}.jsonl"))).unwrap())
}

fn gold_in(folder: &Path) -> Vec<i64> {
    exported(folder, "player").iter().map(|line| line["row"]["gold"].as_i64().unwrap()).collect()
}

/// Runs a query in the DuckDB that `./test` installs.
fn duckdb(folder: &Path, query: &str) -> String {
    let python = Path::new(env!("CARGO_BIN_EXE_zonedb")).with_file_name("../tools/duckdb/bin/python");
    let program = "import duckdb, sys; print(duckdb.sql(sys.argv[1]).fetchall())";
    let output = Command::new(python).args(["-c", program, query]).current_dir(folder).output();
    stdout(output.expect("DuckDB is installed, as ./test does")).trim().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_publish_is_found_compared_and_undone() {
    let _turn = take_turn().await;
    let (live, store) = (Cluster::start_out_of_turn(Shape::default()).await, Store::in_folder());
    live.load_players((1..=3).map(|key| (Key(key), live.centre(ShardId(key as u16))))).await;
    let mut agent = store.agent(&live);
    agent.start();
    let began = backed_up_past(&live, now()).await;
    std::fs::write(live.folder().join("index.ts"), format!("{DRIFTMERE}{SPOIL}")).unwrap();
    stdout(live.cli(&["publish"]).await);
    let published = now();
    let player = live.client(Key(2)).await;
    eventually("the new game", async || player.schema().call_named("spoil").map(drop)).await;
    player.call("spoil", json!({})).await.unwrap();
    stdout(live.cli(&["dead-letters", "--clear"]).await);
    backed_up_past(&live, now()).await;

    let listed = stdout(live.cli(&["commands", "--json"]).await);
    let commands = lines(&listed);
    let names: Vec<_> = commands.iter().map(|it| it["command"].as_str().unwrap()).collect();
    assert_eq!(names, ["publish", "publish", "dead-letters"]);
    assert_eq!(commands[1]["details"], "version 2");
    assert!((began..published).contains(&parse_time(&commands[1]["time"])));
    let stored =
        async || Some(stdout(store.cli(None, &["commands", "--json"]).await)).filter(|it| *it == listed);
    eventually("the backup to have the commands", stored).await;

    let [before, after] = ["before", "after"].map(|name| live.folder().join(name));
    stdout(store.cli(None, &["export", before.to_str().unwrap(), "--before-publish", "2"]).await);
    stdout(live.cli(&["export", "after", "--tables", "player"]).await);
    assert_eq!((gold_in(&before), gold_in(&after)), (vec![GOLD; 3], vec![GOLD, 0, GOLD]));
    let changed = "SELECT a.row.id, b.row.gold, a.row.gold FROM 'before/player.jsonl' b \
        JOIN 'after/player.jsonl' a ON a.row.id = b.row.id WHERE a.row.gold <> b.row.gold";
    assert_eq!(duckdb(live.folder(), changed), "[(2, 1000, 0)]");
    assert!(
        stderr_of_failure(live.cli(&["export", "x", "--tables", "plyer"]).await).contains("no table `plyer`")
    );

    let (new, restored) = store.restore(Shape::default(), &["--before-publish", "2"]).await;
    assert_eq!(restored["game_version"], 1);
    stdout(new.cli(&["export", "now"]).await);
    assert_eq!(gold_in(&new.folder().join("now")), [GOLD; 3]);
    assert!(stdout(new.cli(&["commands"]).await).contains("  restore  "));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_record_of_commands_outlives_a_restart_of_every_node() {
    let shape = Shape { nodes: 4, gateways: 0, retention: Default::default(), ..Shape::default() };
    let mut cluster = Cluster::start(shape).await;
    stdout(cluster.cli(&["drain", "4"]).await);
    // These make the directory take a checkpoint and trim its log.
    for number in 0..40 {
        cluster.operator.record("load", &format!("{number} {}", "x".repeat(600))).await.unwrap();
    }
    let checkpoint = cluster.nodes[0].data.join("checkpoints/65535");
    eventually("a checkpoint of the directory", async || checkpoint.exists().then_some(())).await;
    let before = stdout(cluster.cli(&["commands"]).await);
    assert_eq!(before.lines().count(), 42);
    assert!(before.contains("  drain  node 4 is to be emptied"), "{before}");
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    cluster.nodes.iter_mut().for_each(|node| node.start());
    assert_eq!(stdout(cluster.cli(&["commands"]).await), before);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_under_load_has_each_row_once_and_loads_into_another_world_with_its_keys() {
    let _turn = take_turn().await;
    let live = Cluster::start_out_of_turn(Shape::default()).await;
    let crowd = Crowd::start(&live).await;
    let first = live.folder().join("first");
    for _ in 0..5 {
        stdout(live.cli(&["export", "first", "--rows-only"]).await);
        let keys: Vec<_> =
            exported(&first, "player").iter().map(|it| it["row"]["id"].as_u64().unwrap()).collect();
        assert_eq!(keys, Vec::from_iter(1..=12));
    }
    crowd.audit(&live).await;

    let (x, item) =
        (|index: i32| 5 * index, |at| json!({ "table": "item", "row": { "at": at, "payload": "AQI=" } }));
    let mut rows: Vec<_> = (0..30).map(|index| item(json!({ "x": x(index), "y": 20.5 }))).collect();
    rows.push(json!({ "table": "player", "row": { "id": 77, "at": { "x": 150, "y": 150 } } }));
    rows.extend((0..5).map(|_| item(json!({ "table": "player", "key": 77 }))));
    std::fs::write(live.folder().join("rows"), rows.iter().map(|row| format!("{row}\n")).collect::<String>())
        .unwrap();
    stdout(live.cli(&["load", "rows"]).await);
    assert!(stdout(live.cli(&["commands"]).await).contains("  load  "));
    stdout(live.cli(&["export", "first"]).await);
    let query = "SELECT count(DISTINCT row.id), count(row.at.key), max(row.at.x) FROM 'item.jsonl'";
    assert_eq!(duckdb(&first, query), "[(35, 5, 145.0)]");

    // The items are loaded before their owner, and the grid differs.
    let grid = Grid { columns: 3, rows: 3, zone_mm: 70_000 };
    let other = Cluster::start_out_of_turn(Shape { grid, ..Shape::default() }).await;
    for table in ["item", "player", "chat"] {
        stdout(other.cli(&["load", first.join(format!("{table}.jsonl")).to_str().unwrap()]).await);
    }
    stdout(other.cli(&["export", "second"]).await);
    for table in ["item", "player"] {
        let rows = |folder: &Path| Vec::from_iter(exported(folder, table).iter().map(|it| it["row"].clone()));
        assert_eq!(rows(&other.folder().join("second")), rows(&first));
    }
    let inventory = other.client(Key(77)).await;
    let own = inventory.subscribe("inventory", json!({})).await.unwrap();
    eventually("the items to be with their owner", async || (own.rows().len() == 6).then_some(())).await;

    // Keys that are minted from now on are new ones, and a key that would leave none is refused.
    let more: String = rows[..30].iter().map(|row| format!("{row}\n")).collect();
    std::fs::write(other.folder().join("more"), more).unwrap();
    stdout(other.cli(&["load", "more"]).await);
    stdout(other.cli(&["export", "third"]).await);
    assert_eq!(exported(&other.folder().join("third"), "item").len(), 65);
    let last = json!({ "table": "prop", "row": { "id": (1u64 << 53) - (1 << 14), "at": { "x": 1, "y": 1 }, "payload": "" } });
    std::fs::write(other.folder().join("last"), last.to_string()).unwrap();
    assert!(stderr_of_failure(other.cli(&["load", "last"]).await).contains("too large"));
}
