//! `zonedb load`, interrupted and run again.

use crate::harness::{ADMIN_TOKEN, Cluster, Shape, eventually, zonedb};
use serde_json::{Value as Json, json};
use zonedb_model::log::Cause;
use zonedb_model::map::Group;
use zonedb_model::request::NewRow;
use zonedb_model::{Cells, Grid, Key, ShardId, Value};
use zonedb_script::Sources;

/// Enough for several transactions in each shard.
const PLAYERS: usize = 4000;

async fn count_rows(cluster: &Cluster) -> usize {
    let mut count = 0;
    for shard in cluster.shape.grid.shards() {
        count += cluster.rows(shard).await.len();
    }
    count
}

#[tokio::test]
async fn a_load_that_was_killed_is_run_again_to_its_end_and_makes_each_row_once() {
    let cluster = Cluster::start(Shape { gateways: 0, replicas: 1, ..Shape::default() }).await;
    let at = |shard: usize| {
        let (x, y) = cluster.centre(ShardId(shard as u16 % 4)).metres();
        json!({ "x": x, "y": y })
    };
    let mut text = String::new();
    for id in 1..=PLAYERS {
        let player = json!({ "table": "player", "row": { "id": id, "at": at(0) } });
        let item =
            json!({ "table": "item", "row": { "at": { "table": "player", "key": id }, "payload": "" } });
        let prop = json!({ "table": "prop", "row": { "at": at(id), "payload": "" } });
        text += &format!("{player}\n{item}\n{prop}\n");
    }
    let file = cluster.folder().join("rows.jsonl");
    std::fs::write(&file, &text).unwrap();

    // While one shard's only node is frozen, the load fills the other shards and cannot end.
    let (directory, mut writers) = (cluster.writer(Group::Directory).await, Vec::new());
    for shard in cluster.shape.grid.shards() {
        writers.push((shard, cluster.writer(shard).await));
    }
    let frozen = writers.iter().map(|(_, node)| *node).find(|node| *node != directory).unwrap();
    let (live, _) = *writers.iter().find(|(_, node)| *node != frozen).unwrap();
    cluster.nodes[frozen].pause();
    let mut load = tokio::process::Command::from(zonedb());
    load.arg("load").arg(&file).args(["--join", &cluster.join(), "--admin-token", ADMIN_TOKEN]);
    let mut load = load.kill_on_drop(true).spawn().unwrap();
    let has_rows = async || (cluster.rows(live).await.len() > 600).then_some(());
    eventually("some rows", has_rows).await;
    load.kill().await.unwrap();
    cluster.nodes[frozen].resume();

    let again = cluster.cli(&["load", "rows.jsonl"]).await;
    assert_eq!(again.stdout, format!("Loaded {} rows.\n", 3 * PLAYERS).as_bytes(), "{again:?}");
    let mut created = 0;
    for shard in cluster.shape.grid.shards() {
        let log = cluster.log(shard).await.into_iter().filter(|(_, story)| story.cause == Cause::Load);
        created += log.map(|(txn, _)| txn.changes.len()).sum::<usize>();
    }
    assert_eq!(created, 3 * PLAYERS);
    eventually("every row to land", async || (count_rows(&cluster).await == 3 * PLAYERS).then_some(())).await;

    // That load is over, so this is a new one, and its keys are taken.
    let third = cluster.cli(&["load", "rows.jsonl"]).await;
    assert!(String::from_utf8_lossy(&third.stderr).contains("exists already"), "{third:?}");
}

#[tokio::test]
async fn an_unfinished_load_is_not_forgotten_for_an_edit_or_for_a_load_into_another_world() {
    let shape = Shape { gateways: 0, nodes: 1, replicas: 1, ..Shape::default() };
    let world = Cluster::start(shape.clone()).await;
    let other = Cluster::start_out_of_turn(shape).await;
    let (key, grid) = (Key(7), world.shape.grid);
    world.load_players([(key, world.centre(grid.home(key)))]).await;
    let (x, y) = world.centre(grid.shards().find(|shard| *shard != grid.home(key)).unwrap()).metres();
    let prop = json!({ "table": "prop", "row": { "at": { "x": x, "y": y }, "payload": "" } });
    let clash = json!({ "table": "player", "row": { "id": key.0, "at": { "x": x, "y": y } } });
    let file = world.folder().join("rows.jsonl");
    let load = async |cluster: &Cluster, text: String| {
        std::fs::write(&file, text).unwrap();
        let output = cluster.cli(&["load", file.to_str().unwrap()]).await;
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };

    let both = format!("{prop}\n{clash}\n");
    let said = load(&world, both.clone()).await;
    assert!(said.contains("exists already"), "{said}");
    assert!(said.contains("in a new file") && !said.contains("Run this again"), "{said}");
    assert_eq!(load(&other, both.clone()).await, "Loaded 2 rows.\n");
    assert!(load(&world, both).await.contains("Continuing an unfinished load"));
    assert!(load(&world, format!("{prop}\n")).await.contains("nothing was loaded"));
    assert!(count_rows(&world).await <= 2, "the prop was made twice");
}

const FOREST: &str = r#"
import { call, shared, t, table } from "zonedb";
export const tree = table({ id: t.key(), at: t.position() });
export const nut = table({ id: t.key(), at: t.owner(tree), text: t.string(), kind: t.string().default("an acorn") });
"#;
const KINDS: &str = r#"
export const kind = shared({ id: t.key() });
export const invent = call(kind, {}, (ctx) => ctx.insert(kind, {})).requires("designer");
"#;

pub fn forest(columns: u16, rows: u16) -> Shape {
    let game = Some(zonedb_script::compile(&Sources::single(FOREST), None).unwrap());
    let grid = Grid { columns, rows, zone_mm: 100_000 };
    Shape { game, grid, gateways: 0, nodes: 1, replicas: 1, ..Shape::default() }
}

pub async fn succeed(cluster: &Cluster, args: &[&str]) {
    let output = cluster.cli(args).await;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

pub async fn add_shared_table(cluster: &Cluster) {
    std::fs::write(cluster.folder().join("index.ts"), [FOREST, KINDS].concat()).unwrap();
    succeed(cluster, &["publish"]).await;
}

/// The key that the shared shard mints next.
pub async fn invent(cluster: &mut Cluster) -> u64 {
    cluster.add_gateway().start();
    cluster.wait_ready().await;
    let designer = crate::access::client(cluster, 1, json!({ "roles": ["designer"] })).await;
    designer.call("invent", json!({})).await.unwrap().value.as_int().unwrap() as u64
}

/// Returns the file's path.
fn write_rows(cluster: &Cluster, rows: impl IntoIterator<Item = (&'static str, Json)>) -> String {
    let lines = rows.into_iter().map(|(table, row)| format!("{}\n", json!({ "table": table, "row": row })));
    let path = cluster.folder().join("rows.jsonl");
    std::fs::write(&path, lines.collect::<String>()).unwrap();
    path.display().to_string()
}

fn tree(id: Option<u64>) -> (&'static str, Json) {
    let at = json!({ "x": 1, "y": 1 });
    ("tree", id.map_or(json!({ "at": at }), |id| json!({ "id": id, "at": at })))
}

/// Loads so many trees without keys into zone 0, in a load that can never finish. Returns its file.
pub async fn begin_load(cluster: &Cluster, trees: usize) -> String {
    begin_load_up_to(cluster, trees, Key::minted(ShardId(0), 1 << 20).0).await
}

/// The same, where the row that is in the way has this key. Its home must be zone 0.
pub async fn begin_load_up_to(cluster: &Cluster, trees: usize, key: u64) -> String {
    succeed(cluster, &["load", &write_rows(cluster, [tree(Some(key))])]).await;
    // The last row's key is taken. It is in a part of its own if the trees fill theirs.
    let file = write_rows(cluster, vec![tree(None); trees].into_iter().chain([tree(Some(key))]));
    go_on(cluster, &file, trees).await;
    file
}

/// Deletes the row that is in the way of a load from [`begin_load_up_to`].
pub async fn clear_the_way(cluster: &mut Cluster, key: u64) {
    let fell = "export const fell = call(tree, {}, (ctx) => ctx.delete(tree, ctx.key));";
    std::fs::write(cluster.folder().join("index.ts"), [FOREST, fell].concat()).unwrap();
    succeed(cluster, &["publish"]).await;
    cluster.add_gateway().start();
    cluster.wait_ready().await;
    let client = crate::access::client(cluster, key, json!({})).await;
    client.call("fell", json!({})).await.unwrap();
}

pub async fn go_on(cluster: &Cluster, file: &str, trees: usize) {
    let output = cluster.cli(&["load", file]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("exists already"), "{output:?}");
    assert_eq!(cluster.rows(ShardId(0)).await.len(), trees + 1);
}

#[tokio::test]
async fn a_finished_load_is_not_taken_up_by_the_same_world_or_by_one_that_never_had_it() {
    let world = Cluster::start(forest(2, 1)).await;
    let other = Cluster::start_out_of_turn(forest(2, 1)).await;
    let file = write_rows(&world, [tree(None)]);
    for (cluster, count) in [(&world, 1), (&world, 2), (&other, 1), (&world, 3), (&other, 2)] {
        succeed(cluster, &["load", &file]).await;
        assert_eq!(count_rows(cluster).await, count);
    }
    succeed(&other, &["load", &write_rows(&world, [tree(None), tree(None)])]).await;
    assert_eq!(count_rows(&other).await, 4);
}

fn spawn_load(cluster: &Cluster, file: &str) -> tokio::process::Child {
    let mut load = tokio::process::Command::from(zonedb());
    load.args(["load", file, "--join", &cluster.join(), "--admin-token", ADMIN_TOKEN]);
    load.kill_on_drop(true).spawn().unwrap()
}

/// Returns once the load has its record open, as it has while it waits for the lock, or has ended.
async fn wait_until_at_record(load: &mut tokio::process::Child, record: &str) {
    let (record, files) =
        (std::fs::canonicalize(record).unwrap(), format!("/proc/{}/fd", load.id().unwrap()));
    eventually("the load to open its record", async || {
        let open = std::fs::read_dir(&files).into_iter().flatten().flatten();
        let has_opened = open.filter_map(|fd| fd.path().read_link().ok()).any(|path| path == record);
        (has_opened || load.try_wait().unwrap().is_some()).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_load_is_unfinished_until_every_zone_has_its_receipt() {
    let mut cluster = Cluster::start(forest(1, 1)).await;
    let file = begin_load_up_to(&cluster, 1000, 7).await;
    clear_the_way(&mut cluster, 7).await;
    // The lock stops the load between its last row and its receipt.
    let record = format!("{file}.resume");
    let lock = std::fs::File::open(&record).unwrap();
    lock.lock().unwrap();
    let mut load = spawn_load(&cluster, &file);
    eventually("the last row", async || (count_rows(&cluster).await == 1001).then_some(())).await;
    wait_until_at_record(&mut load, &record).await;
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    drop(lock);
    assert!(!load.wait().await.unwrap().success(), "the load succeeded, though it has left no receipt");

    cluster.nodes.iter_mut().for_each(|node| node.start());
    cluster.wait_ready().await;
    let line = std::fs::read_to_string(&record).unwrap().lines().last().unwrap().to_owned();
    let job = line.split(' ').skip_while(|word| *word != "job").nth(1).unwrap().parse().unwrap();
    assert_eq!(cluster.operator.count_holders(job).await.unwrap(), 1);
    let again = cluster.cli(&["load", &file]).await;
    assert_eq!(again.stdout, b"Loaded 1001 rows.\n", "{again:?}");
    assert!(again.status.success());
    assert_eq!(count_rows(&cluster).await, 1001);

    // The job is over in a restored world too, so that takes a changed file as a new load.
    pretend_to_restore(&cluster, &file).await;
    succeed(&cluster, &["load", &write_one_row(&cluster)]).await;
    assert_eq!(count_rows(&cluster).await, 1002);
}

/// Changes the file's record to be as if this world had just been restored from the one that it names.
async fn pretend_to_restore(cluster: &Cluster, file: &str) {
    let (record, world) = (format!("{file}.resume"), cluster.operator.map().await.unwrap().world.history.0);
    let lines = std::fs::read_to_string(&record).unwrap();
    assert!(lines.contains(&format!("world {world} ")), "{lines}");
    std::fs::write(&record, lines.replace(&format!("world {world} "), "world 1 ")).unwrap();
}

#[tokio::test]
async fn a_restored_world_takes_up_a_finished_load_whose_receipt_one_zone_lacks() {
    let cluster = Cluster::start(forest(2, 1)).await;
    let file = write_one_row(&cluster);
    succeed(&cluster, &["load", &file]).await;
    pretend_to_restore(&cluster, &file).await;
    let record = format!("{file}.resume");
    let line = std::fs::read_to_string(&record).unwrap();
    std::fs::write(&record, line.replace(" zones 1 ", " zones 2 ")).unwrap();
    succeed(&cluster, &["load", &file]).await;
    assert_eq!(count_rows(&cluster).await, 1, "the row was made twice");
}

/// Loads one row. Its record is then as if this world had been restored from one in which the job's release got no answer.
async fn load_without_confirmation(cluster: &Cluster) -> String {
    let file = write_rows(cluster, [tree(None)]);
    assert!(cluster.cli(&["load", &file]).await.status.success());
    let record = format!("{file}.resume");
    let line = std::fs::read_to_string(&record).unwrap();
    std::fs::write(&record, format!("loaded world 1 rows {}", line.split_once(" rows ").unwrap().1)).unwrap();
    file
}

/// Bug backup-2190.
#[tokio::test]
async fn a_restored_world_takes_up_a_load_whose_release_was_never_confirmed() {
    let cluster = Cluster::start(forest(1, 1)).await;
    let file = load_without_confirmation(&cluster).await;
    assert!(cluster.cli(&["load", &file]).await.status.success());
    assert_eq!(count_rows(&cluster).await, 1, "the row was made twice");
    assert!(cluster.cli(&["load", &file]).await.status.success());
    assert_eq!(count_rows(&cluster).await, 2, "a new load made nothing");
}

/// Bug backup-2200.
#[tokio::test]
async fn a_job_that_a_restored_world_holds_comes_before_another_worlds_unconfirmed_one() {
    let cluster = Cluster::start(forest(1, 1)).await;
    let file = begin_load(&cluster, 1000).await;
    let record = format!("{file}.resume");
    let line = std::fs::read_to_string(&record).unwrap();
    let own = line.lines().last().unwrap().split_once(" rows ").unwrap().1;
    let rows = own.split_once(" job ").unwrap().0;
    std::fs::write(&record, format!("world 1 rows {own}\nloaded world 2 rows {rows} job 7 part 1000\n"))
        .unwrap();
    go_on(&cluster, &file, 1000).await;
}

/// Bug backup-2201.
#[tokio::test]
async fn a_second_restored_world_takes_up_such_a_load_after_the_first_has_finished_it() {
    let cluster = Cluster::start(forest(1, 1)).await;
    let file = load_without_confirmation(&cluster).await;
    let record = format!("{file}.resume");
    let line = std::fs::read_to_string(&record).unwrap();
    let finished = line.replace("loaded world 1 ", "finished world 2 ");
    std::fs::write(&record, format!("{line}{finished}")).unwrap();
    assert!(cluster.cli(&["load", &file]).await.status.success());
    assert_eq!(count_rows(&cluster).await, 1, "the row was made twice");
}

/// Bug backup-2191.
#[tokio::test]
async fn a_restored_world_makes_no_row_twice_if_a_load_failed_at_its_release_long_ago() {
    let cluster = Cluster::start(forest(1, 1)).await;
    let file = load_without_confirmation(&cluster).await;
    let table = cluster.game().schema.table_named("tree").unwrap().id;
    for _ in 0..1030 {
        let cells = Cells::numbered([Value::Point(cluster.centre(ShardId(0)))]);
        cluster.operator.load([NewRow { table, key: None, cells }]).await.unwrap();
    }
    assert!(cluster.cli(&["load", &file]).await.status.success());
    assert_eq!(count_rows(&cluster).await, 1031, "the row was made twice");
}

/// Writes a file of one row, and returns its path.
pub fn write_one_row(cluster: &Cluster) -> String {
    write_rows(cluster, [tree(None)])
}

/// Runs a load that does all its work in the world, and fails when it comes to say so.
pub async fn fail_at_the_end(cluster: &Cluster, file: &str) {
    let mut load = tokio::process::Command::from(zonedb());
    load.args(["load", file, "--join", &cluster.join(), "--admin-token", ADMIN_TOKEN]);
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(!load.stdout(full).status().await.unwrap().success());
}

/// Whether a load, which must succeed, says that it made no rows.
async fn says_it_made_no_rows(cluster: &Cluster, file: &str) -> bool {
    let output = cluster.cli(&["load", file]).await;
    assert!(output.status.success(), "{output:?}");
    String::from_utf8_lossy(&output.stderr).contains("This run made no rows")
}

/// Bug backup-2202.
#[tokio::test]
async fn a_load_says_that_it_made_no_rows_only_if_an_earlier_run_had_made_them_all() {
    let cluster = Cluster::start(forest(1, 1)).await;
    let file = write_rows(&cluster, (0..1500).map(|_| tree(None)));
    fail_at_the_end(&cluster, &file).await;
    assert!(says_it_made_no_rows(&cluster, &file).await, "it made no rows, and did not say so");
    assert_eq!(count_rows(&cluster).await, 1500);
    assert!(!says_it_made_no_rows(&cluster, &file).await);
    assert_eq!(count_rows(&cluster).await, 3000);

    // The record says that a job has made all its rows, but this world lacks them.
    let record = format!("{file}.resume");
    fail_at_the_end(&cluster, &file).await;
    let lines = std::fs::read_to_string(&record).unwrap();
    std::fs::write(&record, format!("{} job 7 part 1000\n", lines.rsplit_once(" job ").unwrap().0)).unwrap();
    assert!(!says_it_made_no_rows(&cluster, &file).await);
    assert_eq!(count_rows(&cluster).await, 6000);
}

/// backup-2202 is open: the record is put back as it was when the command printed "Loaded", which is what a kill then leaves.
#[tokio::test]
#[should_panic(expected = "a deliberate second load made no rows")]
async fn a_load_that_was_killed_just_after_it_reported_success_is_over() {
    let cluster = Cluster::start(forest(1, 1)).await;
    let file = write_one_row(&cluster);
    succeed(&cluster, &["load", &file]).await;
    let record = format!("{file}.resume");
    let line = std::fs::read_to_string(&record).unwrap();
    let world = line.strip_prefix("finished ").unwrap().split_once(" receipt ").unwrap().0;
    std::fs::write(&record, format!("loaded {world} rows {}", line.split_once(" rows ").unwrap().1)).unwrap();
    succeed(&cluster, &["load", &file]).await;
    assert_eq!(count_rows(&cluster).await, 2, "a deliberate second load made no rows");
}

/// Bug backup-2370. The second cluster plays the first after it has lost the load.
#[tokio::test]
async fn a_load_that_failed_at_its_end_makes_the_rows_that_its_world_has_lost_since() {
    let before = Cluster::start(forest(1, 1)).await;
    let after = Cluster::start_out_of_turn(forest(1, 1)).await;
    let file = write_one_row(&before);
    fail_at_the_end(&before, &file).await;
    let record = format!("{file}.resume");
    let line = std::fs::read_to_string(&record).unwrap();
    let world = after.operator.map().await.unwrap().world.history.0;
    std::fs::write(&record, format!("loaded world {world} rows {}", line.split_once(" rows ").unwrap().1))
        .unwrap();
    succeed(&after, &["load", &file]).await;
    assert_eq!(count_rows(&after).await, 1);
}

#[tokio::test]
async fn a_load_and_one_into_another_world_keep_both_their_lines() {
    let cluster = Cluster::start(forest(1, 1)).await;
    let file = write_rows(&cluster, [tree(None)]);
    // The test plays the other load, which has locked the record and read it while it was empty.
    let (record, next) = (format!("{file}.resume"), format!("{file}.other"));
    let lock = std::fs::File::create(&record).unwrap();
    lock.lock().unwrap();

    let mut load = spawn_load(&cluster, &file);
    wait_until_at_record(&mut load, &record).await;
    let other = "world 1 rows 00 job 1 part 1000\n";
    std::fs::write(&next, other).unwrap();
    std::fs::rename(next, &record).unwrap();
    drop(lock);

    assert!(load.wait().await.unwrap().success());
    let lines = std::fs::read_to_string(record).unwrap();
    assert!(lines.strip_prefix(other).is_some_and(|own| own.starts_with("finished world ")), "{lines}");
    assert_eq!(count_rows(&cluster).await, 1);
}

#[tokio::test]
async fn an_unfinished_load_is_remembered_through_any_number_of_others() {
    let cluster = Cluster::start(forest(2, 1)).await;
    let file = begin_load(&cluster, 1000).await;
    // These rows are made in zone 0, which is their home, and go to zone 1.
    let table = cluster.game().schema.table_named("tree").unwrap().id;
    for key in (1..).map(Key).filter(|key| cluster.shape.grid.home(*key) == ShardId(0)).take(1030) {
        let cells = Cells::numbered([Value::Point(cluster.centre(ShardId(1)))]);
        cluster.operator.load([NewRow { table, key: Some(key), cells }]).await.unwrap();
    }
    go_on(&cluster, &file, 1000).await;
}

#[tokio::test]
async fn an_unfinished_load_is_cut_into_the_same_parts_after_the_first_shared_table() {
    // A part has 953 rows in a world of 1,100 shards, and 952 in one of 1,101.
    let cluster = Cluster::start(forest(44, 25)).await;
    let file = begin_load(&cluster, 953).await;
    add_shared_table(&cluster).await;
    let output = cluster.cli(&["load", &file]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("rejected 1 of the rows"), "{output:?}");
}

#[tokio::test]
async fn keys_that_another_grid_gave_to_other_shards_are_not_minted_again() {
    let mut cluster = Cluster::start(forest(2, 1)).await;
    let [of_zone, of_shared] = [0, 2].map(|shard| Key::minted(ShardId(shard), 5000).0);
    succeed(&cluster, &["load", &write_rows(&cluster, [tree(Some(of_shared))])]).await;
    add_shared_table(&cluster).await;
    assert!(invent(&mut cluster).await > of_shared);

    std::fs::write(
        cluster.folder().join("shared-tables.json"),
        json!({ "kind": [{ "id": of_zone }] }).to_string(),
    )
    .unwrap();
    succeed(&cluster, &["share"]).await;
    succeed(&cluster, &["load", &write_rows(&cluster, [tree(None)])]).await;
    assert!(cluster.rows(ShardId(0)).await.iter().all(|row| row.id.key().0 > of_zone));
}

#[tokio::test]
async fn no_key_that_a_file_names_is_minted_before_its_row_is_loaded() {
    let cluster = Cluster::start(forest(1, 1)).await;
    let key = |count| Key::minted(ShardId(0), count).0;
    succeed(&cluster, &["load", &write_rows(&cluster, [tree(None), tree(Some(key(0)))])]).await;

    // This owner is in a later file, and the world mints keys meanwhile.
    let next = cluster.rows(ShardId(0)).await.iter().map(|row| row.id.key().0).max().unwrap();
    let owner = key(Key(next).minted_count(ShardId(0)).unwrap() + 1);
    let nut = ("nut", json!({ "id": 1, "at": { "table": "tree", "key": owner }, "text": "" }));
    for row in [nut, tree(None), tree(Some(owner))] {
        succeed(&cluster, &["load", &write_rows(&cluster, [row])]).await;
    }
    assert_eq!(count_rows(&cluster).await, 5);
}

#[tokio::test]
async fn an_owner_with_sixty_thousand_rows_and_a_row_that_fits_only_without_its_defaults_are_loaded() {
    let cluster = Cluster::start(forest(1, 1)).await;
    let nut = |text: String| {
        ("nut", json!({ "at": { "table": "tree", "key": 1 }, "text": text, "kind": "an acorn" }))
    };
    let small = vec![nut(String::new()); 60_000];
    succeed(&cluster, &["load", &write_rows(&cluster, [tree(Some(1))].into_iter().chain(small))]).await;
    let mut large = nut("x".repeat(65_520));
    large.1["id"] = json!(2);
    succeed(&cluster, &["load", &write_rows(&cluster, [large])]).await;
    assert_eq!(count_rows(&cluster).await, 60_002);
}
