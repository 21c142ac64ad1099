//! The operator's verbs, and the library under them.

use crate::harness::{ADMIN_TOKEN, Cluster, Crowd, Shape, Tally, eventually, patiently};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::fs;
use std::process::Stdio;
use tokio::io::{AsyncBufReadExt, BufReader};
use zonedb_model::schema::Game;
use zonedb_model::{Cells, Key, NewRow, Position, ShardId, Value};
use zonedb_operator::{TailFrom, Tailed};
use zonedb_script::{DRIFTMERE, Sources};

async fn succeeds(cluster: &Cluster, args: &[&str]) -> String {
    let output = cluster.cli(args).await;
    assert!(output.status.success(), "zonedb {args:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

async fn fails(cluster: &Cluster, args: &[&str], advice: &str) {
    let output = cluster.cli(args).await;
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(1) && error.contains(advice),
        "zonedb {args:?} lacks `{advice}`: {error}"
    );
}

async fn log(cluster: &Cluster, args: &[&str]) -> Vec<Json> {
    let text = succeeds(cluster, &[&["log"], args].concat()).await;
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn write(cluster: &Cluster, file: &str, text: &str) {
    fs::write(cluster.folder().join(file), text).unwrap();
}

#[tokio::test]
async fn a_cluster_is_founded_filled_and_read_from_the_command_line() {
    let _turn = crate::harness::take_turn().await;
    let mut cluster = Cluster::unfounded(Shape::default());
    fails(&cluster, &["found", "--zones", "2x2", "--replicas", "5"], "add machines").await;
    succeeds(&cluster, &["found", "--zones", "2x2", "--zone-size", "100"]).await;
    fails(&cluster, &["found", "--zones", "2x2"], "Founding is done once").await;
    fails(&cluster, &["drain", "1"], "add a node first").await;
    assert_eq!(succeeds(&cluster, &["dead-letters"]).await, "");
    write(&cluster, "index.ts", DRIFTMERE);
    succeeds(&cluster, &["publish"]).await;

    let rows = r#"{"table": "player", "row": {"id": 1, "at": {"x": 10, "y": 10}}}
        {"table": "item", "row": {"at": {"table": "player", "key": 1}, "payload": "AQI="}}
        {"table": "player", "row": {"id": 2, "at": {"x": 10, "y": 150.5}, "gold": 5}}"#;
    write(&cluster, "rows.jsonl", &rows.replace("150.5", "250"));
    fails(&cluster, &["load", "rows.jsonl"], "line 3 cannot be loaded: its position is outside").await;
    assert_eq!(log(&cluster, &[]).await, [] as [Json; 0]);
    write(&cluster, "rows.jsonl", rows);
    assert_eq!(succeeds(&cluster, &["load", "rows.jsonl"]).await, "Loaded 3 rows.\n");

    cluster.add_gateway().start();
    cluster.wait_ready().await;
    let client = cluster.client(Key(1)).await;
    client.call("give", json!({ "to": 2, "amount": 7 })).await.unwrap();
    let moved = client.call("move", json!({ "to": { "x": 150, "y": 10 } })).await.unwrap();

    let source = log(&cluster, &["0"]).await;
    assert!(source.iter().zip(1..).all(|(line, position)| line["position"] == position));
    let [.., gift, departure] =
        source.iter().filter(|line| line["cause"]["kind"] == "call").collect::<Vec<_>>()[..]
    else {
        panic!("two calls ran in {source:?}")
    };
    assert_eq!(
        (&gift["cause"]["args"], &gift["sent"][0]["handler"]),
        (&json!({ "to": 2, "amount": 7 }), &json!("receive"))
    );
    assert_eq!(gift["changes"][0]["columns"], json!({ "gold": 993 }));
    assert_eq!(departure["position"], moved.position.0);
    let leaves = |change: &&Json| change["op"] == "depart" && change["to"] == 1;
    assert_eq!(departure["changes"].as_array().unwrap().iter().filter(leaves).count(), 2);
    assert_eq!(log(&cluster, &["0", "--after", &(moved.position.0 - 1).to_string()]).await[0], *departure);

    let is_paid = |line: &Json| line["row"]["key"] == 2 && line["row"]["columns"]["gold"] == 12;
    eventually("the gift", async || log(&cluster, &["2", "--picture"]).await.into_iter().find(is_paid)).await;
    fails(&cluster, &["log", "9"], "this world has 0 to 3").await;

    let counted = async || {
        let status: Json = serde_json::from_str(&succeeds(&cluster, &["status", "--json"]).await).unwrap();
        (status["gateways"][0]["clients"] == 1).then_some(())
    };
    eventually("the client to be counted", counted).await;
    cluster.nodes[2].kill();
    fails(&cluster, &["status", "--check"], "").await;
    assert!(succeeds(&cluster, &["status"]).await.contains("node 3 is silent"));
}

/// Bug core-1.
#[tokio::test]
async fn a_publish_that_may_rename_a_tick_must_say_that_the_tick_is_new() {
    let with = |name| {
        format!(
            "{DRIFTMERE} import {{ everyZone }} from 'zonedb'; export const {name} = everyZone(86400000, () => {{}});"
        )
    };
    let game = zonedb_script::compile(&zonedb_script::Sources::single(&with("wage")), None).unwrap();
    let cluster = Cluster::start(Shape { game: Some(game), ..Shape::default() }).await;
    write(&cluster, "index.ts", &with("pay"));
    fails(&cluster, &["publish"], "--new-ticks pay").await;
    succeeds(&cluster, &["publish", "--new-ticks", "pay"]).await;
}

#[tokio::test]
async fn a_bad_publish_leaves_the_old_game_and_a_good_one_breaks_nothing() {
    let cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    let attempt = async |source: &str, advice: &str| {
        write(&cluster, "index.ts", source);
        fails(&cluster, &["publish"], advice).await;
    };
    attempt(&format!("{DRIFTMERE}\nexport const = ;"), "index.ts:").await;
    attempt(&DRIFTMERE.replace("hp: t.u8(), payload", "payload"), "`npc.hp` is gone").await;
    attempt(&DRIFTMERE.replace("receive", "accept"), "--break-handlers receive").await;
    succeeds(&cluster, &["publish", "--check", "--break-handlers", "receive"]).await;
    write(&cluster, "index.ts", &DRIFTMERE.replace("not enough gold", "stolen"));
    fails(&cluster, &["publish", "--admin-token", "a guess at the admin token"], "admin token is wrong")
        .await;
    // Nodes do not rely on the tool to have checked it.
    let garbage = Game { program: "not a program".into(), ..cluster.game().clone() };
    assert!(cluster.operator.publish(garbage, 1).await.unwrap_err().to_string().contains("does not load"));
    assert_eq!(cluster.operator.latest_map().await.unwrap().game_version, 1);

    let mut source = DRIFTMERE.to_owned();
    let newcomer = cluster.client(Key(100)).await;
    for version in 2..=4 {
        source = source.replacen(
            "  gold: t.int(0)",
            &format!("  rank{version}: t.u8().default({version}),\n  gold: t.int(0)"),
            1,
        );
        source += &format!(
            "export const flag{version} = table({{ id: t.key(), at: t.position() }});
             export const version{version} = call(player, {{}}, () => {version});"
        );
        write(&cluster, "index.ts", &source);
        assert_eq!(succeeds(&cluster, &["publish"]).await, format!("Published as version {version}.\n"));
        let name = format!("version{version}");
        let answer = eventually("the new call", async || newcomer.call(&name, json!({})).await.ok()).await;
        assert_eq!(answer.value.as_number(), Some(version.into()));
        crowd.carry_on().await;
    }
    // A new column changes what `inventory` shows, which is one of the two reasons for a reset.
    assert_eq!(Tally { resets: 0, ..crowd.audit(&cluster).await }, Tally::default());
}

#[tokio::test]
async fn a_publish_of_new_logic_alone_resets_no_stream() {
    let cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    for wording in ["you are too poor", "your purse is too light"] {
        write(&cluster, "index.ts", &DRIFTMERE.replace("not enough gold", wording));
        succeeds(&cluster, &["publish"]).await;
        crowd.carry_on().await;
    }
    assert_eq!(crowd.audit(&cluster).await, Tally::default());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_load_and_a_tail_lose_and_repeat_nothing_while_each_node_is_killed() {
    const ROWS: u64 = 120_000;
    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    let shards: Vec<_> = cluster.shape.grid.shards().collect();
    let mut tail = cluster.operator.tail(shards.iter().map(|shard| (*shard, TailFrom::After(Position(0)))));

    // Each node is killed as a share of the rows is let through, so that loads are under way.
    let table = cluster.game().schema.table_named("prop").unwrap().id;
    let places: Vec<_> = shards.iter().map(|shard| Value::Point(cluster.centre(*shard))).collect();
    let row = move |nth: u64| {
        let cells =
            Cells::numbered([places[nth as usize % 4].clone(), Value::Bytes(nth.to_le_bytes().into())]);
        NewRow { table, key: None, cells }
    };
    let (mut positions, mut seen) = (BTreeMap::<ShardId, u64>::new(), 0);
    for node in 0..3 {
        let (operator, share) =
            (cluster.operator.clone(), node as u64 * ROWS / 3..(node as u64 + 1) * ROWS / 3);
        let load = tokio::spawn({
            let rows = share.clone().map(row.clone());
            async move { operator.load(rows).await }
        });
        while seen < share.end {
            let Tailed::Batch { shard, batch } = patiently("a batch", tail.next()).await.unwrap() else {
                unreachable!()
            };
            assert_eq!(positions.insert(shard, batch.last().0).unwrap_or(0) + 1, batch.first.0);
            seen += batch.txns().map(|txn| txn.unwrap().changes.len() as u64).sum::<u64>();
            if cluster.nodes[node].is_running() {
                cluster.nodes[node].kill();
            }
        }
        assert_eq!(patiently("the load", load).await.unwrap(), Ok(ROWS / 3));
        cluster.nodes[node].start();
        cluster.wait_ready().await;
    }
    let mut payloads = Vec::new();
    for shard in shards {
        payloads.extend(cluster.rows(shard).await.into_iter().map(|row| row.cells.view().bytes().to_vec()));
    }
    payloads.sort();
    assert_eq!((seen, payloads.len() as u64), (ROWS, ROWS));
    assert!(payloads.windows(2).all(|pair| pair[0] != pair[1]));
}

#[tokio::test]
async fn a_verb_says_that_it_is_waiting_for_a_cluster() {
    let port = crate::harness::Port::reserve();
    let output =
        crate::harness::zonedb().args(["status", "--join", &port.address.to_string()]).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.starts_with(&format!("No cluster has answered at {} yet", port.address)), "{said}");
    assert!(said.contains("check that the cluster is running"), "{said}");
}

#[tokio::test]
async fn dead_letters_are_counted_printed_and_cleared() {
    let source = r#"
        export const note = handler({ number: t.u32(), text: t.string() }, () => {});
        export const write_to_nobody = call(player, {}, (ctx) => {
          for (let number = 0; number < 300; number++) ctx.send(player, 999, note, { number, text: "x".repeat(1000) });
        });"#;
    let game = zonedb_script::compile(&Sources::single(&format!("{DRIFTMERE}{source}")), None).unwrap();
    let mut cluster = Cluster::start(Shape { game: Some(game), ..Shape::default() }).await;
    cluster.load_players([(Key(1), cluster.centre(ShardId(0)))]).await;
    let client = cluster.client(Key(1)).await;
    eventually("a commit", async || client.call("write_to_nobody", json!({})).await.ok()).await;
    let all_dead = async || {
        let mut count = 0.0;
        for node in &cluster.nodes {
            count += node.metric("dead_letters").await?;
        }
        (count == 300.0).then_some(())
    };
    eventually("the letters to die", all_dead).await;
    let warns =
        async || succeeds(&cluster, &["status"]).await.contains("DEAD LETTERS: 300, of which 300 in shard 0");
    eventually("a warning", async || warns().await.then_some(())).await;

    let listed = succeeds(&cluster, &["dead-letters"]).await;
    let number = |line| serde_json::from_str::<Json>(line).unwrap()["message"]["args"]["0"].as_u64().unwrap();
    assert!(listed.lines().map(number).eq(0..300));
    fails(&cluster, &["dead-letters", "4"], "shards 0 to 3").await;
    // Bug ops-5: the pipe's reader ends without having read anything.
    let mut clearing = tokio::process::Command::from(crate::harness::zonedb());
    clearing.args([
        "dead-letters",
        "--clear",
        "--join",
        &cluster.join(),
        "--admin-token",
        crate::harness::ADMIN_TOKEN,
    ]);
    // Bug crew-2: the file is open only for reading.
    let saved = tempfile::NamedTempFile::new().unwrap();
    let mut child = clearing.stdout(std::fs::File::open(saved.path()).unwrap()).spawn().unwrap();
    assert!(!child.wait().await.unwrap().success());
    assert_eq!(succeeds(&cluster, &["dead-letters"]).await, listed);
    // Bug stores-12: the same with a socket, which Node gives its children for a pipe.
    let (near, far) = std::os::unix::net::UnixStream::pair().unwrap();
    let mut child = clearing.stdout(std::os::fd::OwnedFd::from(far)).spawn().unwrap();
    let mut all_but_one = vec![0; listed.len() - 1];
    tokio::task::spawn_blocking(move || {
        std::io::Read::read_exact(&mut &near, &mut all_but_one).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(500));
    })
    .await
    .unwrap();
    assert!(!child.wait().await.unwrap().success());
    let (all, listed) = (listed, succeeds(&cluster, &["dead-letters"]).await);
    assert!(!listed.is_empty() && all.ends_with(&listed));
    let mut clearing = clearing.stdout(std::process::Stdio::piped()).spawn().unwrap();
    let pipe = clearing.stdout.take().unwrap();
    nix::fcntl::fcntl(&pipe, nix::fcntl::F_SETPIPE_SZ(1 << 20)).unwrap();
    eventually("output", async || rustix::io::ioctl_fionread(&pipe).ok().filter(|bytes| *bytes > 0)).await;
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    drop(pipe);
    assert!(!clearing.wait().await.unwrap().success());
    assert_eq!(succeeds(&cluster, &["dead-letters", "--clear"]).await, listed);
    assert!(!succeeds(&cluster, &["status"]).await.contains("DEAD LETTERS"));
    let writer = cluster.writer(ShardId(0)).await;
    cluster.nodes[writer].kill();
    assert_eq!(succeeds(&cluster, &["dead-letters"]).await, "");
}

#[tokio::test]
async fn the_shared_shard_is_asked_for_its_dead_letters_too() {
    let source = r#"import { shared, t } from "zonedb"; export const sale = shared({ id: t.key() });"#;
    let game = zonedb_script::compile(&Sources::single(source), None).unwrap();
    let cluster = Cluster::start(Shape { game: Some(game), gateways: 0, ..Shape::default() }).await;
    assert_eq!(succeeds(&cluster, &["dead-letters", "4"]).await, "");
    fails(&cluster, &["dead-letters", "5"], "shards 0 to 4").await;
    succeeds(&cluster, &["dead-letters", "--clear"]).await;
    assert!(succeeds(&cluster, &["commands"]).await.contains("clearing 5 shards"));
    let status: Json = serde_json::from_str(&succeeds(&cluster, &["status", "--json"]).await).unwrap();
    assert_eq!(status["shared"]["dead_letters"], 0);
}

#[tokio::test]
async fn a_log_that_is_being_followed_names_a_new_table_at_once() {
    let cluster = Cluster::start(Shape::default()).await;
    cluster.load_players([(Key(1), cluster.centre(ShardId(0)))]).await;
    let client = cluster.client(Key(1)).await;
    let mut command = tokio::process::Command::from(crate::harness::zonedb());
    command
        .args(["log", "--follow", "--join", &cluster.join(), "--admin-token", ADMIN_TOKEN])
        .stdout(Stdio::piped())
        .kill_on_drop(true);
    let mut follower = command.spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();

    let mut source = DRIFTMERE.to_owned();
    // It looks for new names once a second anyway, so one round could pass by luck.
    for version in 1..=4 {
        source += &format!(
            "export const flag{version} = table({{ id: t.key(), at: t.position() }});
            export const raise{version} = call(player, {{}}, (ctx) => ctx.insert(flag{version}, {{ at: me(ctx).at }}));"
        );
        let before = cluster.operator.latest_map().await.unwrap().game.clone();
        let game = zonedb_script::compile(&Sources::single(&source), Some(&before)).unwrap();
        cluster.operator.publish(game, version).await.unwrap();
        eventually("a commit", async || client.call(&format!("raise{version}"), json!({})).await.ok()).await;
        let mut line = String::new();
        while !line.contains(&format!("raise{version}")) {
            line = patiently("a line", lines.next_line()).await.unwrap().unwrap();
        }
        assert_eq!(
            serde_json::from_str::<Json>(&line).unwrap()["changes"][0]["table"],
            format!("flag{version}")
        );
    }
}

#[tokio::test]
async fn a_log_that_has_been_trimmed_is_printed_from_the_oldest_transaction_that_is_kept() {
    let cluster = Cluster::start(crate::lost_files::shape()).await;
    crate::lost_files::fill(&cluster, crate::lost_files::ROWS).await;
    let output = cluster.cli(&["log", "0"]).await;
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && said.contains("the oldest that are kept"), "{said}");
}
