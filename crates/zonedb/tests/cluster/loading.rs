//! `zonedb load`: refused whole, interrupted and run again, and given the keys of other worlds.

use crate::harness::{ADMIN_TOKEN, Cluster, Shape, eventually, patiently, send_signal, zonedb};
use nix::sys::signal::Signal;
use serde_json::{Value as Json, json};
use std::os::unix::fs::PermissionsExt;
use std::process::{Output, Stdio};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use zonedb_format::log::Cause;
use zonedb_model::{Cells, Grid, Key, NewRow, ShardId, Value};
use zonedb_operator::Error;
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

/// How many rows loads have made, by the logs.
pub async fn count_made(cluster: &Cluster) -> usize {
    let mut made = 0;
    for shard in cluster.shape.grid.shards() {
        let log = cluster.log(shard).await.into_iter().filter(|(_, story)| story.cause == Cause::Load);
        made += log.map(|(txn, _)| txn.changes.len()).sum::<usize>();
    }
    made
}

fn command(cluster: &Cluster, args: &[&str]) -> tokio::process::Command {
    let mut load = tokio::process::Command::from(zonedb());
    load.arg("load")
        .args(args)
        .args(["--join", &cluster.join(), "--admin-token", ADMIN_TOKEN])
        .kill_on_drop(true);
    load
}

/// Runs a load that must succeed, and returns how many rows it says that it made.
pub async fn load(cluster: &Cluster, args: &[&str]) -> usize {
    made(command(cluster, args).output().await.unwrap())
}

fn made(output: Output) -> usize {
    assert!(output.status.success(), "{output:?}");
    let said = String::from_utf8(output.stdout).unwrap();
    said.strip_prefix("Loaded ").and_then(|it| it.strip_suffix(" rows.\n")).unwrap().parse().unwrap()
}

async fn pipe(cluster: &Cluster, file: &str, flags: &[&str]) -> Output {
    let mut load = command(cluster, &[&["-"], flags].concat());
    let mut load = load.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // A load that has met a bad row reads no further.
    _ = load.stdin.take().unwrap().write_all(&std::fs::read(file).unwrap()).await;
    load.wait_with_output().await.unwrap()
}

/// The load must fail for this reason and make no row, from its file and from standard input.
pub async fn assert_refused(cluster: &Cluster, file: &str, reason: &str) {
    let (before, name) = (count_rows(cluster).await, file.rsplit('/').next().unwrap());
    for output in [cluster.cli(&["load", file]).await, pipe(cluster, file, &["--job", name]).await] {
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(
            !output.status.success() && said.contains("nothing was loaded") && said.contains(reason),
            "{said}"
        );
    }
    assert_eq!(count_rows(cluster).await, before);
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
    let file = file.to_str().unwrap();

    // The load is stopped whenever the test looks, and is killed once it has made some rows.
    let mut first = command(&cluster, &[file]).spawn().unwrap();
    let pid = first.id().unwrap();
    let has_rows = async || {
        send_signal(pid, Signal::SIGSTOP);
        let has_rows = count_rows(&cluster).await > 0;
        send_signal(pid, if has_rows { Signal::SIGKILL } else { Signal::SIGCONT });
        has_rows.then_some(())
    };
    eventually("some rows", has_rows).await;
    first.wait().await.unwrap();

    assert!(load(&cluster, &[file]).await < 3 * PLAYERS);
    assert_eq!(count_made(&cluster).await, 3 * PLAYERS);
    eventually("every row to land", async || (count_rows(&cluster).await == 3 * PLAYERS).then_some(())).await;
    assert_eq!((load(&cluster, &[file]).await, count_made(&cluster).await), (0, 3 * PLAYERS));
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

/// Returns the path of the file with this name.
pub fn write_rows(
    cluster: &Cluster,
    name: &str,
    rows: impl IntoIterator<Item = (&'static str, Json)>,
) -> String {
    let lines = rows.into_iter().map(|(table, row)| format!("{}\n", json!({ "table": table, "row": row })));
    let path = cluster.folder().join(name);
    std::fs::write(&path, lines.collect::<String>()).unwrap();
    path.display().to_string()
}

/// Loads them as a job of their own.
async fn load_rows(cluster: &Cluster, rows: impl IntoIterator<Item = (&'static str, Json)>) {
    let job = zonedb_net::random().to_string();
    load(cluster, &[&write_rows(cluster, &job, rows), "--job", &job]).await;
}

pub fn tree(id: Option<u64>) -> (&'static str, Json) {
    let at = json!({ "x": 1, "y": 1 });
    ("tree", id.map_or(json!({ "at": at }), |id| json!({ "id": id, "at": at })))
}

/// The key of a row that is in the way of a load from [`begin_load`].
fn obstacle(cluster: &Cluster) -> Key {
    (1..).map(Key).find(|key| cluster.shape.grid.home(*key) == ShardId(0)).unwrap()
}

/// Makes so many trees without keys in zone 0, which must fill their parts, and returns the file of that job. The job cannot
/// finish, because the key of its last row is taken after it has been checked.
pub async fn begin_load(cluster: &Cluster, trees: usize) -> String {
    let (key, operator) = (obstacle(cluster), &cluster.operator);
    let rows = vec![tree(None); trees].into_iter().chain([tree(Some(key.0))]);
    let parse = |(table, row): (&str, Json)| {
        let Json::Object(row) = row else { unreachable!() };
        Ok(zonedb_protocol::json::new_row(&cluster.game().schema, table, row)?.into())
    };
    let checked = operator.check_load(Some("unfinished"), (1..).zip(rows.clone().map(parse))).await.unwrap();
    operator.begin_load(&checked).await.unwrap();
    load_rows(cluster, [tree(Some(key.0))]).await;
    assert!(matches!(operator.finish_load(&checked).await, Err(Error::RowsRejected { .. })));
    assert_eq!(cluster.rows(ShardId(0)).await.len(), trees + 1);
    write_rows(cluster, "unfinished", rows)
}

/// Deletes the row that is in the way of a load from [`begin_load`], and finishes that load.
pub async fn finish_load(cluster: &mut Cluster, file: &str, trees: usize) {
    assert_refused(cluster, file, "exists already").await;
    fell(cluster, obstacle(cluster).0).await;
    assert_eq!(load(cluster, &[file]).await, 1);
    assert_eq!(cluster.rows(ShardId(0)).await.len(), trees + 1);
}

/// Deletes a tree.
pub async fn fell(cluster: &mut Cluster, key: u64) {
    let fell = r#"export const fell = call(tree, { id: t.key() }, (ctx) => ctx.delete(tree, ctx.key)).addressedTo("id");"#;
    std::fs::write(cluster.folder().join("index.ts"), [FOREST, KINDS, fell].concat()).unwrap();
    succeed(cluster, &["publish"]).await;
    cluster.add_gateway().start();
    cluster.wait_ready().await;
    let client = crate::access::client(cluster, 1, json!({})).await;
    client.call("fell", json!({ "id": key })).await.unwrap();
}

/// Bug backup-2202.
#[tokio::test]
async fn a_job_makes_its_rows_once_in_each_world_whether_or_not_a_run_has_reported_success() {
    let world = Cluster::start(forest(2, 1)).await;
    let other = Cluster::start_out_of_turn(forest(2, 1)).await;
    let file = write_rows(&world, "rows.jsonl", vec![tree(None); 1500]);
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(!command(&world, &[&file]).stdout(full).stderr(Stdio::null()).status().await.unwrap().success());
    for _ in 0..2 {
        assert_eq!((load(&world, &[&file]).await, count_rows(&world).await), (0, 1500));
    }
    for rows in [1500, 0] {
        assert_eq!((load(&world, &[&file, "--job", "again"]).await, count_rows(&world).await), (rows, 3000));
        assert_eq!((load(&other, &[&file]).await, count_rows(&other).await), (rows, 1500));
    }
    // Standard input is a new job each time, unless it is given a name.
    for (flags, rows) in [(&[][..], 1500), (&[], 1500), (&["--job", "rows.jsonl"], 0)] {
        assert_eq!(made(pipe(&other, &file, flags).await), rows);
    }
    assert_eq!(count_rows(&other).await, 4500);
}

#[tokio::test]
async fn other_rows_are_refused_under_a_jobs_name_but_the_same_rows_may_be_saved_in_another_way() {
    let mut cluster = Cluster::start(forest(2, 1)).await;
    let file = begin_load(&cluster, 1000).await;
    let text = std::fs::read_to_string(&file).unwrap();
    let in_other_zone = ("tree", json!({ "at": { "x": 150, "y": 1 } }));
    for rows in [vec![tree(None); 1000], vec![in_other_zone], Vec::new()] {
        assert_refused(&cluster, &write_rows(&cluster, "unfinished", rows), "with other rows").await;
    }
    std::fs::write(&file, format!("\u{feff}{}", text.replace('\n', " \r\n\r\n"))).unwrap();
    finish_load(&mut cluster, &file, 1000).await;
}

#[tokio::test]
async fn a_load_that_is_refused_makes_no_row_and_leaves_its_name_free() {
    let cluster = Cluster::start(forest(2, 1)).await;
    let far = |id: u64| ("tree", json!({ "id": id, "at": { "x": 150, "y": 1 } }));
    // One of these has left its key's home.
    let taken = [0, 1].map(|home| (9000..).find(|key| cluster.shape.grid.home(Key(*key)).0 == home).unwrap());
    load_rows(&cluster, taken.map(far)).await;
    eventually("both rows to land", async || (cluster.rows(ShardId(1)).await.len() == 2).then_some(())).await;
    let good = || (1..=3000).map(|id| tree(Some(id))).chain(vec![tree(None); 1500]);
    let nut = |at: Json, text: String| ("nut", json!({ "id": 1, "at": at, "text": text }));
    for (last, reason) in [
        (far(7), "line 4501 cannot be loaded: an earlier row of its table has the key 7 too"),
        (tree(Some(taken[0])), "exists already"),
        (tree(Some(taken[1])), "exists already"),
        (("tree", json!({ "at": { "x": 1, "y": 900 } })), "outside the world"),
        (("tree", json!({ "id": 5000, "at": { "x": 1, "y": 900 } })), "outside the world"),
        (("bush", json!({})), "no table `bush`"),
        (nut(json!({ "table": "tree", "key": 1 }), "x".repeat(70_000)), "bytes"),
    ] {
        assert_refused(&cluster, &write_rows(&cluster, "rows.jsonl", good().chain([last])), reason).await;
    }
    let file = write_rows(&cluster, "rows.jsonl", good());
    let text = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, &text[..text.len() - 9]).unwrap();
    assert_refused(&cluster, &file, "line 4500").await;
    std::fs::write(&file, text).unwrap();
    assert_eq!(load(&cluster, &[&file]).await, 4500);
}

#[tokio::test]
async fn an_unfinished_load_is_remembered_through_any_number_of_others() {
    let mut cluster = Cluster::start(forest(2, 1)).await;
    let file = begin_load(&cluster, 1000).await;
    // These rows are made in zone 0, which is their home, and go to zone 1.
    let table = cluster.game().schema.table_named("tree").unwrap().id;
    for key in (1000..).map(Key).filter(|key| cluster.shape.grid.home(*key) == ShardId(0)).take(1030) {
        let cells = Cells::numbered([Value::Point(cluster.centre(ShardId(1)))]);
        cluster.operator.load([NewRow { table, key: Some(key), cells }]).await.unwrap();
    }
    eventually("the rows to land", async || (cluster.rows(ShardId(1)).await.len() == 1030).then_some(()))
        .await;
    finish_load(&mut cluster, &file, 1000).await;
}

#[tokio::test]
async fn a_job_is_cut_into_the_same_parts_after_the_first_shared_table() {
    // A part would have 953 rows in a world of 1,100 shards, and 952 in one of 1,101.
    let cluster = Cluster::start(forest(44, 25)).await;
    let file = begin_load(&cluster, 953).await;
    add_shared_table(&cluster).await;
    let output = cluster.cli(&["load", &file]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("exists already"), "{output:?}");
}

/// Exports the world, and returns the path of one of the files.
pub async fn export(cluster: &Cluster, file: &str) -> String {
    succeed(cluster, &["export", "out"]).await;
    cluster.folder().join("out").join(file).display().to_string()
}

/// Bugs backup-10 and backup-2341.
#[tokio::test]
async fn an_export_is_refused_by_another_world_that_has_minted_one_of_its_keys() {
    let mut first = Cluster::start(forest(1, 1)).await;
    let mut second = Cluster::start_out_of_turn(forest(1, 1)).await;
    let key = |count| Key::minted(ShardId(0), count).0;
    load_rows(&first, vec![tree(None); 3]).await;
    load_rows(&first, [("nut", json!({ "id": 1, "at": { "table": "tree", "key": key(0) }, "text": "" }))])
        .await;
    let (trees, nuts) = (export(&first, "tree.jsonl").await, export(&first, "nut.jsonl").await);
    for path in [&*trees, trees.rsplit_once('/').unwrap().0] {
        assert_eq!(std::fs::metadata(path).unwrap().permissions().mode() & 0o077, 0, "{path}");
    }

    // The nut would go to another tree, and the first tree would take the place of one that is gone.
    load_rows(&second, [tree(None)]).await;
    assert_refused(&second, &nuts, "this world has minted too").await;
    fell(&mut second, key(0)).await;
    assert_refused(&second, &trees, "this world has minted too").await;

    // Keys that a world has only skipped may come in any order, even if it has minted later ones.
    let lines = Vec::from_iter(std::fs::read_to_string(&trees).unwrap().lines().map(String::from));
    let picked = |index: usize| {
        let path = format!("{trees}.{index}");
        std::fs::write(&path, &lines[index]).map(|()| path).unwrap()
    };
    for index in [2, 1] {
        assert_eq!(load(&second, &[&picked(index)]).await, 1);
        load_rows(&second, [tree(None)]).await;
    }
    // A world takes back its own rows.
    fell(&mut first, key(1)).await;
    assert_eq!(load(&first, &[&picked(1)]).await, 1);

    assert_eq!(invent(&mut first).await, invent(&mut second).await);
    let kinds = export(&first, "shared-tables.json").await;
    std::fs::write(second.folder().join("shared-tables.json"), r#"{ "kind": [] }"#).unwrap();
    succeed(&second, &["share", "--discard", "kind"]).await;
    let said = String::from_utf8(second.cli(&["share", &kinds]).await.stderr).unwrap();
    assert!(said.contains("this world has minted too"), "{said}");
    succeed(&first, &["share", &kinds]).await;
}

#[tokio::test]
async fn keys_that_another_grid_gave_to_other_shards_are_not_minted_again() {
    let mut cluster = Cluster::start(forest(2, 1)).await;
    let [of_zone, of_shared] = [0, 2].map(|shard| Key::minted(ShardId(shard), 5000).0);
    load_rows(&cluster, [tree(Some(of_shared))]).await;
    add_shared_table(&cluster).await;
    assert!(invent(&mut cluster).await > of_shared);

    std::fs::write(
        cluster.folder().join("shared-tables.json"),
        json!({ "kind": [{ "id": of_zone }] }).to_string(),
    )
    .unwrap();
    succeed(&cluster, &["share"]).await;
    load_rows(&cluster, [tree(None)]).await;
    assert!(cluster.rows(ShardId(0)).await.iter().all(|row| row.id.key().0 > of_zone));
}

#[tokio::test]
async fn no_key_that_a_file_names_is_minted_before_its_row_is_loaded() {
    let cluster = Cluster::start(forest(1, 1)).await;
    let key = |count| Key::minted(ShardId(0), count).0;
    load_rows(&cluster, [tree(None), tree(Some(key(0)))]).await;

    // This owner is in a later file, and the world mints keys meanwhile.
    let next = cluster.rows(ShardId(0)).await.iter().map(|row| row.id.key().0).max().unwrap();
    let owner = key(Key(next).minted_count(ShardId(0)).unwrap() + 1);
    let nut = ("nut", json!({ "id": 1, "at": { "table": "tree", "key": owner }, "text": "" }));
    for row in [nut, tree(None), tree(Some(owner))] {
        load_rows(&cluster, [row]).await;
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
    load_rows(&cluster, [tree(Some(1))].into_iter().chain(small)).await;
    let mut large = nut("x".repeat(65_520));
    large.1["id"] = json!(2);
    load_rows(&cluster, [large]).await;
    assert_eq!(count_rows(&cluster).await, 60_002);
}

/// Bugs backups-7 and tools-3. The world moves to a smaller grid and on to a larger one.
#[tokio::test]
async fn a_world_that_was_filled_from_an_export_guards_every_key_that_its_rows_name() {
    let game = format!(
        "{FOREST}const mark = t.struct({{ trees: t.list(t.key()) }});
         export const sign = table({{ id: t.key(), mark }});"
    );
    let game = Some(zonedb_script::compile(&Sources::single(&game), None).unwrap());
    let shape = |columns| Shape { game: game.clone(), ..forest(columns, 1) };
    let (mut world, stranger) = (Cluster::start(shape(3)).await, Cluster::start_out_of_turn(shape(3)).await);
    let (key, far) =
        (|count| Key::minted(ShardId(2), count).0, ("tree", json!({ "at": { "x": 250, "y": 1 } })));
    for world in [&world, &stranger] {
        load_rows(world, vec![far.clone(); 2]).await;
        let nut = ("nut", json!({ "id": 1, "at": { "table": "tree", "key": key(0) }, "text": "" }));
        load_rows(world, [nut, ("sign", json!({ "id": 1, "mark": { "trees": [key(1)] } }))]).await;
    }
    assert_refused(&world, &export(&stranger, "sign.jsonl").await, "this world has minted too").await;
    let nuts = std::fs::read(export(&world, "nut.jsonl").await).unwrap();
    for columns in [1, 4] {
        let next = Cluster::start_out_of_turn(shape(columns)).await;
        assert_eq!(load(&next, &[&export(&world, "sign.jsonl").await]).await, 1);
        assert_refused(&next, &export(&stranger, "nut.jsonl").await, "this world has minted too").await;
        world = next;
    }
    load_rows(&world, [far]).await;
    assert!(world.rows(ShardId(2)).await.iter().any(|row| row.id.key().0 == key(2)));
    let path = world.folder().join("nut.jsonl");
    std::fs::write(&path, nuts).unwrap();
    assert_eq!(load(&world, &[path.to_str().unwrap()]).await, 1);
}

/// Bug leads-12.
#[tokio::test]
async fn each_load_of_a_path_to_standard_input_is_a_new_one() {
    let cluster = Cluster::start(forest(1, 1)).await;
    let file = write_rows(&cluster, "wave.jsonl", [tree(None)]);
    for path in ["/dev/stdin", "/dev/fd/0"].repeat(2) {
        let output = command(&cluster, &[path]).stdin(std::fs::File::open(&file).unwrap()).output().await;
        assert_eq!(made(output.unwrap()), 1, "{path}");
    }
}

/// Bug backups-10.
#[tokio::test]
async fn a_followed_log_has_a_shared_shard_that_is_added_meanwhile() {
    let cluster = Cluster::start(forest(1, 1)).await;
    load_rows(&cluster, [tree(None)]).await;
    let mut follower = tokio::process::Command::from(zonedb())
        .args(["log", "--picture", "--follow", "--join", &cluster.join(), "--admin-token", ADMIN_TOKEN])
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut seen = vec![patiently("a picture", lines.next_line()).await.unwrap().unwrap()];
    add_shared_table(&cluster).await;
    std::fs::write(cluster.folder().join("shared-tables.json"), r#"{ "kind": [{ "id": 1 }] }"#).unwrap();
    succeed(&cluster, &["share"]).await;
    while !seen.last().unwrap().contains(r#""table":"kind""#) {
        let line = patiently("the shared row", lines.next_line()).await.unwrap().unwrap();
        assert!(!seen.contains(&line), "{line}");
        seen.push(line);
    }
}
