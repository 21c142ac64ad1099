//! `zonedb log --from`: tracing a row, a feed with a cursor, and each way in which transactions can be missing.

use super::warehouse::{feed, gains};
use super::{Store, backed_up_past, now, stderr_of_failure, stdout};
use crate::harness::{Cluster, Crowd, Shape, eventually, take_turn, zonedb};
use crate::ticks::code_of;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use zonedb_backup::show_time;
use zonedb_model::{Key, ShardId};
use zonedb_script::Sources;

/// A killed command may leave a last line that has no end.
fn lines(text: &str) -> Vec<Json> {
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn place(line: &Json) -> (u64, u64) {
    (line["shard"].as_u64().unwrap(), line["position"].as_u64().unwrap())
}

fn changes(text: &str) -> Vec<Json> {
    lines(text).iter().flat_map(|line| line["changes"].as_array().unwrap().clone()).collect()
}

impl Store {
    /// A copy of a backup that some release wrote. In it player 1 gives player 2 ten gold, and after a publish twenty, and moves.
    fn golden(format: &str) -> Self {
        let store = Self::in_folder();
        let source =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../backup/tests/golden/format-{format}"));
        stdout(Command::new("cp").arg("-r").arg(source).arg(&store.location).output().unwrap());
        store
    }

    fn log(&self, flags: &[&str]) -> Command {
        let mut command = zonedb();
        command.args(["log", "--from", &self.location]).args(flags).current_dir(self.folder.path());
        command
    }

    fn printed(&self, flags: &[&str]) -> String {
        stdout(self.log(flags).output().unwrap())
    }

    #[track_caller]
    fn refuses(&self, flags: &[&str], parts: &[&str]) -> String {
        let error = stderr_of_failure(self.log(flags).output().unwrap());
        assert!(parts.iter().all(|part| error.contains(part)), "{error}");
        error
    }

    fn cursor(&self) -> PathBuf {
        self.folder.path().join("cursor")
    }

    /// Leaves a cursor before the first line, by a run whose output has no reader.
    fn begin_feed(&self, flags: &[&str]) {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        stderr_of_failure(self.log(FEED).args(flags).stdout(writer).output().unwrap());
    }

    fn segment(&self, number: u64) -> PathBuf {
        Path::new(&self.location).join(zonedb_format::backup::objects::segment_name(number))
    }
}

const FEED: &[&str] = &["--cursor", "cursor"];

fn advised_time(error: &str) -> &str {
    error.split_once("--since ").unwrap().1.split(' ').next().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_that_is_killed_ten_times_under_load_misses_no_transaction() {
    let (cluster, store) = (Cluster::start(Shape::default()).await, Store::in_folder());
    let mut agent = store.agent(&cluster);
    agent.set("--snapshot-every", "2s");
    agent.start();
    backed_up_past(&cluster, now()).await;
    let (crowd, mut runs) = (Crowd::start(&cluster).await, Vec::new());
    for run in 0..10 {
        // Every other run fills a pipe that nobody reads, so it is killed with lines that it has not flushed.
        let (path, before) =
            (store.folder.path().join(format!("run-{run}")), std::fs::read(store.cursor()).ok());
        let output = if run % 2 == 0 { File::create(&path).unwrap().into() } else { Stdio::piped() };
        let mut feed = store.log(&["--cursor", "cursor", "--follow"]).stdout(output).spawn().unwrap();
        crowd.carry_on().await;
        if run % 2 == 0 {
            let has_moved = async || (std::fs::read(store.cursor()).ok() != before).then_some(());
            eventually("the cursor to move", has_moved).await;
        }
        tokio::time::sleep(Duration::from_millis(1000 + 70 * run)).await;
        assert_eq!(feed.try_wait().unwrap(), None);
        feed.kill().unwrap();
        feed.wait().unwrap();
        runs.push(match feed.stdout.take() {
            Some(mut pipe) => {
                let mut text = String::new();
                pipe.read_to_string(&mut text).map(|_| text).unwrap()
            }
            None => std::fs::read_to_string(path).unwrap(),
        });
    }
    crowd.audit(&cluster).await;
    let mut truth = BTreeMap::new();
    for shard in 0..4 {
        let log = cluster.log(ShardId(shard)).await;
        truth.extend((1..).zip(log).map(|(position, (txn, _))| ((u64::from(shard), position), txn)));
    }
    backed_up_past(&cluster, now()).await;
    runs.push(store.printed(FEED));

    let (mut fed, mut firsts) = (BTreeMap::new(), BTreeMap::new());
    for run in &runs {
        let mut lasts = BTreeMap::new();
        for line in lines(run) {
            let (shard, position) = place(&line);
            assert!(lasts.insert(shard, position).is_none_or(|last| position == last + 1), "{line}");
            firsts.entry(shard).or_insert(position);
            assert!(fed.insert((shard, position), line.clone()).is_none_or(|earlier| earlier == line));
        }
    }
    assert!(lines(&runs[10]).len() < fed.len(), "the last run began again from the start");
    assert!(fed.len() > 1000);
    for ((shard, position), txn) in truth {
        match fed.get(&(shard, position)) {
            Some(line) => assert_eq!(line["stamp"], txn.stamp.0),
            // Only upkeep came before the backup began.
            None => {
                assert!(position < firsts[&shard] && txn.changes.is_empty(), "{shard} {position} is missed")
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sword_is_traced_through_a_trade_a_crossing_and_a_publish() {
    const ENGRAVE: &str = "export const engrave = call(player, { item: t.key(), text: t.string() }, \
        (ctx, { item: key, text }) => ctx.update(item, key, { motto: text }));";
    const MOTTO: &str = "\u{1b}[2J\n\"}\u{202e}\u{9b}é";
    let source = code_of(include_str!("../../../../../docs/guides/trade.md"));
    let source =
        source.replace("inEscrow: t.bool()", "motto: t.string().default(''), inEscrow: t.bool()") + ENGRAVE;
    let game = zonedb_script::compile(&Sources::single(&source), None).unwrap();
    let (cluster, store) =
        (Cluster::start(Shape { game: Some(game), ..Shape::default() }).await, Store::in_folder());
    let (ada, bob) = (cluster.client(Key(1)).await, cluster.client(Key(2)).await);
    for (player, x) in [(&ada, 10), (&bob, 190)] {
        player.call("join", json!({})).await.unwrap();
        player.call("walk", json!({ "to": { "x": x, "y": 10 } })).await.unwrap();
    }
    let keys = async |query: &str| {
        let rows = lines(&stdout(cluster.cli(&["sql", "--format", "json", query]).await));
        Vec::from_iter(rows.iter().map(|row| row["id"].as_u64().unwrap()))
    };
    let sword = keys("select min(id) as id from item").await[0];
    // Only the snapshots say who owns the sword.
    let mut agent = store.agent(&cluster);
    agent.start();
    backed_up_past(&cluster, now()).await;

    ada.call("engrave", json!({ "item": sword, "text": MOTTO })).await.unwrap();
    let (gives, wants) = (json!({ "gold": 0, "items": [sword] }), json!({ "gold": 40, "items": [] }));
    ada.call("propose", json!({ "to": 2, "gives": gives, "wants": wants })).await.unwrap();
    let offer = keys("select id from offer").await[0];
    let accept = async || bob.call("accept", json!({ "offer": offer })).await.ok();
    eventually("the offer to arrive", accept).await;
    let traded = backed_up_past(&cluster, now()).await;
    bob.call("walk", json!({ "to": { "x": 10, "y": 190 } })).await.unwrap();
    let renamed =
        source.replace("motto: t.string().default('')", "runes: t.string().default('').was('motto')");
    std::fs::write(cluster.folder().join("index.ts"), renamed.replace("motto: text", "runes: text")).unwrap();
    stdout(cluster.cli(&["publish"]).await);
    bob.call("engrave", json!({ "item": sword, "text": "mine" })).await.unwrap();
    backed_up_past(&cluster, now()).await;

    let update = |table, key, old, new| json!({ "op": "update", "table": table, "key": key, "old": old, "columns": new });
    let [was_at, is_at] = [1, 2].map(|key| json!({ "at": { "table": "player", "key": key } }));
    let engraved = update("item", sword, json!({ "motto": "" }), json!({ "motto": MOTTO }));
    let sold = update("item", sword, was_at, is_at);
    let engraved_again = update("item", sword, json!({ "runes": MOTTO }), json!({ "runes": "mine" }));
    let [left, reached] = [(190.0, 10.0), (10.0, 190.0)].map(|(x, y)| json!({ "at": { "x": x, "y": y } }));

    let of_ada = store.printed(&["--row", "player:1", "--tables", "item"]);
    assert_eq!(changes(&of_ada), [engraved.clone(), sold.clone()]);
    assert_eq!(lines(&of_ada)[1]["cause"]["message"]["origin"]["caller"], 2);
    assert!(!of_ada.contains(['\u{1b}', '\u{202e}', '\u{9b}']));
    let of_sword = store.printed(&["--row", &format!("item:{sword}")]);
    assert_eq!(changes(&of_sword), [engraved, sold, engraved_again.clone()]);
    let origins = Vec::from_iter(lines(&of_sword).iter().map(|line| json!([line["shard"], line["game"]])));
    assert_eq!(json!(origins), json!([[0, 1], [0, 1], [2, 2]]));
    // Bob got the sword after the snapshots, and before this time.
    let of_bob = store.printed(&["--row", "player:2", "--since", &show_time(traded)]);
    assert_eq!(changes(&of_bob), [update("player", 2, left, reached), engraved_again]);
    let offers = changes(&store.printed(&["--tables", "offer"]));
    assert_eq!(Vec::from_iter(offers.iter().map(|change| &change["op"])), ["insert", "delete"]);
}

#[test]
fn backups_of_earlier_formats_are_read_across_their_timelines() {
    for format in ["1", "2", "2-marked", "2-continued", "3"] {
        let printed = Store::golden(format).printed(&["--row", "player:1"]);
        let summary =
            |line: &Json| json!([line["game"], line["cause"]["name"], line["changes"][0]["columns"]]);
        let expected = [
            json!([1, "give", { "gold": 990 }]),
            json!([2, "give", { "gold": 970 }]),
            json!([2, "move", { "at": { "x": 150.0, "y": 10.0 } }]),
        ];
        assert_eq!(Vec::from_iter(lines(&printed).iter().map(summary)), expected, "{format}");
    }
}

#[test]
fn a_game_that_a_timeline_lacks_is_taken_from_the_next() {
    let store = Store::golden("2-continued");
    let all = store.printed(&[]);
    store.begin_feed(&[]);
    std::fs::remove_dir_all(Path::new(&store.location).join("games")).unwrap();
    assert_eq!(store.printed(FEED), all);
}

#[test]
fn a_cursor_moves_only_past_lines_that_were_written_and_keeps_its_first_since() {
    let store = Store::golden("2");
    let all = store.printed(&[]);
    store.begin_feed(&[]);
    assert_eq!(store.printed(&["--cursor", "cursor", "--since", "0s"]), all);
    assert_eq!(store.printed(FEED), "");

    std::fs::remove_file(store.cursor()).unwrap();
    let since = ["--since", "2027-01-05T18:52:00.430Z"];
    let later = store.printed(&since);
    assert_eq!(lines(&later)[0]["cause"]["name"], "move");
    store.begin_feed(&since);
    assert_eq!(store.printed(FEED), later);
}

/// Bug reports-5. The folder is not mounted when the follower starts, and is then empty for a while.
#[tokio::test]
async fn a_follower_waits_for_a_folder_that_is_away() {
    let store = Store::golden("2");
    let all = store.printed(&[]);
    store.begin_feed(&[]);
    let [away, output, errors] = ["away", "output", "errors"].map(|name| store.folder.path().join(name));
    std::fs::rename(&store.location, &away).unwrap();
    let mut follower = tokio::process::Command::from(store.log(FEED));
    follower.arg("--follow").stdout(File::create(&output).unwrap()).stderr(File::create(&errors).unwrap());
    let mut follower = follower.kill_on_drop(true).spawn().unwrap();
    let until = async |path: &Path, text: &str| {
        eventually(text, async || std::fs::read_to_string(path).unwrap().contains(text).then_some(())).await
    };
    until(&errors, "Trying again").await;
    std::fs::rename(&away, &store.location).unwrap();
    until(&output, &all).await;
    std::fs::rename(&store.location, &away).unwrap();
    std::fs::create_dir(&store.location).unwrap();
    until(&errors, "no zonedb backup in that place. Trying again").await;
    assert!(follower.try_wait().unwrap().is_none());
}

#[test]
fn a_gap_names_its_shards_and_the_time_to_go_on_from() {
    let store = Store::golden("3-version-3");
    let output = store.log(FEED).output().unwrap();
    assert_eq!(lines(&String::from_utf8_lossy(&output.stdout)).len(), 3);
    let error = store.refuses(FEED, &["(shard 0 from 38 to 69)", "has a gap"]);
    assert_eq!(store.log(FEED).output().unwrap().stdout, b"");
    let later = changes(&store.printed(&["--row", "player:2", "--since", advised_time(&error)]));
    assert_eq!(later[0]["columns"]["gold"], 1030);
}

#[test]
fn an_expiry_is_an_error_for_a_cursor_and_for_a_time() {
    let store = Store::golden("2");
    let began = String::from_utf8(store.log(&[]).output().unwrap().stderr).unwrap();
    store.begin_feed(&[]);
    stdout(
        zonedb()
            .args(["backup", "prune", "--keep", "0s", "--delete", "--from", &store.location])
            .output()
            .unwrap(),
    );
    let error = store.refuses(FEED, &["(shard 0 from 4 to 8, shard 1 from 4 to 7)", "has expired"]);
    store.printed(&["--since", advised_time(&error)]);
    let began = began.trim().trim_start_matches("The backup begins at ").trim_end_matches('.');
    store.refuses(&["--since", began], &["no shard's log reaches back", "has expired"]);
}

#[test]
fn a_lost_or_damaged_segment_is_an_error_unless_it_had_no_transaction() {
    let (all, mut errors) = (Store::golden("2").printed(&[]), Vec::new());
    for (number, is_lost) in (1..=8).flat_map(|number| [(number, false), (number, true)]) {
        let store = Store::golden("2");
        store.begin_feed(&[]);
        let segment = store.segment(number);
        if is_lost { std::fs::remove_file(segment) } else { std::fs::write(segment, "rot") }.unwrap();
        let output = store.log(FEED).output().unwrap();
        if output.status.success() {
            assert_eq!(stdout(output), all);
            continue;
        }
        assert!(all.as_bytes().starts_with(&output.stdout));
        let error = stderr_of_failure(output);
        let cause =
            format!("{number:012}` {}", if is_lost { "is missing" } else { "is truncated or damaged" });
        assert!(error.contains(&cause) && error.contains("(shard "), "{error}");
        errors.push(error);
    }
    assert!((4..16).contains(&errors.len()), "{errors:?}");
}

#[test]
fn a_cursor_of_another_history_is_refused_and_kept() {
    let store = Store::golden("2");
    store.printed(FEED);
    let cursor: Json = serde_json::from_slice(&std::fs::read(store.cursor()).unwrap()).unwrap();
    let refuses = |changes: &[(&str, u64)], parts: &[&str]| {
        let mut cursor = cursor.clone();
        changes.iter().for_each(|(path, value)| *cursor.pointer_mut(path).unwrap() = json!(value));
        std::fs::write(store.cursor(), cursor.to_string()).unwrap();
        store.refuses(FEED, parts);
        assert_eq!(std::fs::read_to_string(store.cursor()).unwrap(), cursor.to_string());
    };
    refuses(&[("/cluster", 5)], &["shard 0 after", "shard 1 after", "the cursor is of cluster 5"]);
    refuses(&[("/timeline", 5)], &["shard 1 after", "timeline 5", "does not continue"]);
    refuses(&[("/segment", 10)], &["shard 1 after", "an older copy"]);
    refuses(&[("/segment", 8), ("/shards/1/stamp", 5)], &["other transactions", "(shard 1 at"]);
    std::fs::write(store.cursor(), "").unwrap();
    store.refuses(FEED, &["cursor is not a cursor"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_world_does_not_continue_the_old_worlds_feed() {
    let (_turn, old, new) = (take_turn().await, Store::golden("3"), Store::in_folder());
    old.printed(FEED);
    let (cluster, _) = old.restore(Shape { nodes: 1, gateways: 0, ..Shape::default() }, &[]).await;
    let mut agent = new.agent(&cluster);
    agent.start();
    backed_up_past(&cluster, now()).await;
    new.refuses(
        &["--cursor", old.cursor().to_str().unwrap()],
        &["shard 0 after", "A restored world is a new cluster"],
    );
}

#[test]
fn bad_flags_are_refused_before_any_line() {
    let store = Store::golden("2");
    store.refuses(&["--tables", "player,plyer"], &["no table `plyer`", "player, npc"]);
    store.refuses(&["--row", "player"], &["like hero:7"]);
    store.refuses(&["--row", "player:9007199254740993"], &["below 2^53"]);
    store.refuses(&["--since", "yesterday"], &["like 24h"]);
    store.refuses(&["--since", "2020-01-01T00:00:00Z"], &["the backup begins at"]);
    store.refuses(&["--row", "player:1", "--cursor", "cursor"], &["cannot be used with"]);
    let output = store.log(&["--cursor", "absent/cursor"]).output().unwrap();
    assert!(output.stdout.is_empty() && stderr_of_failure(output).contains("cannot save the cursor"));
}

#[test]
fn the_guides_warehouse_has_each_change_once_after_a_run_that_was_killed() {
    let store = Store::golden("3");
    let spool = store.folder.path().join("spool");
    let printed = store.printed(&["--tables", "player"]);
    std::fs::create_dir(&spool).unwrap();
    std::fs::write(spool.join("killed"), &printed[..printed.len() - 20]).unwrap();
    feed(&store, "player");
    assert_eq!(gains(&feed(&store, "player"), "player", "gold"), [(1, -30), (2, 30)]);
    assert_eq!(std::fs::read_dir(spool).unwrap().count(), 0);
}

const SEASON: &str = "import { call, t, table } from 'zonedb';
    export const hero = table({ id: t.key(), wins: t.u32() });
    export const win = call(hero, { points: t.u32() }, (ctx, { points }) => {
        ctx.insert(hero, { id: ctx.key, wins: 1 });
        ctx.insert(score, { points });
    });
    export const score = table({ id: t.key(), points: t.u32() });";

/// Bugs season-16, desk-3, trails-3 and reports-12.
#[tokio::test(flavor = "multi_thread")]
async fn a_feed_keeps_its_table_when_another_takes_its_name_and_prints_both() {
    let source = SEASON;
    let game = Some(zonedb_script::compile(&Sources::single(source), None).unwrap());
    let (cluster, store) = (Cluster::start(Shape { game, ..Shape::default() }).await, Store::in_folder());
    let mut agent = store.agent(&cluster);
    agent.start();
    backed_up_past(&cluster, now()).await;
    let win = async |points: u64| {
        cluster.client(Key(points)).await.call("win", json!({ "points": points })).await.unwrap()
    };
    let publish = async |source: &str| {
        std::fs::write(cluster.folder().join("index.ts"), source).unwrap();
        stdout(cluster.cli(&["publish"]).await);
    };
    let flags = |cursor| ["--tables", "score", "--cursor", cursor];
    win(1).await;
    backed_up_past(&cluster, now()).await;
    let first = lines(&store.printed(&flags("cursor")));
    assert_eq!(lines(&store.printed(&["--tables", "hero,score"]))[0]["numbers"], json!([0, 1]));
    assert_eq!(first[0]["numbers"], json!([1]));
    let mut released: Json = serde_json::from_slice(&std::fs::read(store.cursor()).unwrap()).unwrap();
    released.as_object_mut().unwrap().retain(|name, _| name != "tables" && name != "described");
    std::fs::write(store.folder.path().join("released"), released.to_string()).unwrap();
    let followed = store.folder.path().join("followed");
    std::fs::copy(store.cursor(), store.folder.path().join("follower")).unwrap();
    let mut follower = tokio::process::Command::from(store.log(&flags("follower")));
    let _follower =
        follower.arg("--follow").stdout(File::create(&followed).unwrap()).kill_on_drop(true).spawn().unwrap();

    win(2).await;
    let renamed = source.replace("score", "past");
    publish(
        &renamed
            .replace("points: t.u32() });", "points: t.u32(), rank: t.u32().default(4711) }).was('score');"),
    )
    .await;
    win(3).await;
    publish(&format!(
        "{source} export const past = table({{ id: t.key(), points: t.u32(), rank: t.u32().default(4711) }});"
    ))
    .await;
    win(4).await;
    backed_up_past(&cluster, now()).await;

    let scores = |text: &str| {
        let mut all = Vec::from_iter(
            changes(text).iter().map(|it| format!("{} {}", it["columns"]["points"], it["table"])),
        );
        all.sort();
        all
    };
    let expected = [r#"2 "score""#, r#"3 "past""#, r#"4 "score""#];
    for cursor in ["cursor", "released"] {
        let printed = store.printed(&flags(cursor));
        assert_eq!(scores(&printed), expected, "{cursor}");
        assert!(printed.contains(r#""default":4711"#), "{printed}");
    }
    let has_all = async || (scores(&std::fs::read_to_string(&followed).unwrap()) == expected).then_some(());
    eventually("the follower to print both tables", has_all).await;
}
