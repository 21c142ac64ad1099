//! A world under the kind of load in `borders.toml` loses every data folder, and is restored at several moments.
//!
//! A restored shard keeps its positions. So the checker is given the old logs up to the cut, followed by the restored
//! world's logs, and must find one history in which everything under way lands once.

use super::{Store, backed_up_past, now, parse_time};
use crate::harness::{Cluster, GOLD, PATIENCE, Shape, eventually, patiently, take_turn};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value as Json;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;
use zonedb_checker::{FeedSnapshot, Record, Rules, Setting, ShardLog, Verdict};
use zonedb_client::{Client, Event, json};
use zonedb_format::log::{Batch, Change};
use zonedb_model::{Cells, Grid, Key, Moment, NewRow, Point, Position, RowId, ShardId, Timestamp, Value};
use zonedb_operator::{TailFrom, Tailed};
use zonedb_protocol::Reset;

const SEED: u64 = 3;
const GRID: Grid = Grid { columns: 8, rows: 5, zone_mm: 64_000 };
const RIDERS: u64 = 40;
const ITEMS_EACH: i64 = 5;
const PROPS: usize = 2_000;
const CALL_EVERY: Duration = Duration::from_millis(50);

/// Each shard's batches, from the start of the world.
type Logs = Vec<Vec<Batch>>;
/// When each call was acknowledged, and where it committed.
type Answers = Arc<Mutex<Vec<(Timestamp, ShardId, Position)>>>;

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_site_is_restored_from_a_folder_at_five_moments_and_at_the_latest() {
    let _turn = take_turn().await;
    lose_and_restore(Store::in_folder(), 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_site_is_restored_from_s3() {
    let _turn = take_turn().await;
    lose_and_restore(Store::in_s3().await, 1).await;
}

async fn lose_and_restore(store: Store, moment_count: usize) {
    let mut random = SmallRng::seed_from_u64(SEED);
    let mut old = Cluster::start_out_of_turn(Shape { nodes: 4, grid: GRID, ..Shape::default() }).await;
    populate(&old, &mut random).await;
    let (answers, mut riders) = (Answers::default(), JoinSet::new());
    for key in (1..=RIDERS).map(Key) {
        riders.spawn(ride(old.client(key).await, answers.clone()));
    }
    let resets = Arc::new(Mutex::new(Vec::new()));
    let heard = resets.clone();
    let note_reset = move |event: &Event| heard.lock().unwrap().extend(as_reset(event));
    let watcher = old.client_builder(Key(1)).on_event(note_reset).connect().await.unwrap();
    let _inventory = patiently("a snapshot", watcher.subscribe("inventory", json!({}))).await.unwrap();

    let mut agent = store.agent(&old);
    agent.set("--snapshot-every", "3s");
    agent.start();
    back_up_more(&old, 8).await;
    let writer = old.writer(ShardId(20)).await;
    old.nodes[writer].power_loss().await;
    back_up_more(&old, 4).await;
    old.nodes[writer].kill();
    old.nodes[writer].start();
    back_up_more(&old, 8).await;

    // The backup is cut off first, so that the test can still read all the logs that it may have.
    agent.kill();
    let lost_at = now();
    let old_logs = read_logs(&old, vec![Position(0); GRID.zone_count()]).await;
    let mut gateway = old.gateways.remove(0);
    gateway.kill();
    old.nodes.iter_mut().for_each(|node| node.wipe());
    riders.shutdown().await;
    let answers = answers.lock().unwrap().clone();

    let verified = store.verify().await;
    let moments = verified["moments"].as_array().unwrap();
    let latest = moments.len() - 1;
    assert!(lost_at - parse_time(&moments[latest]) < Duration::from_secs(10), "{verified}");
    let mut chosen: Vec<_> =
        Vec::from_iter(1..latest).choose_multiple(&mut random, moment_count).copied().collect();
    chosen.push(latest);
    let mut keys = minted_keys(&old_logs);
    for (index, nodes) in chosen.into_iter().zip([3, 5, 6].into_iter().cycle()) {
        let flags = if index == latest { vec![] } else { vec!["--at", moments[index].as_str().unwrap()] };
        let (mut new, restored) =
            store.restore(Shape { nodes, grid: GRID, ..Shape::default() }, &flags).await;
        assert_eq!(restored["time"], moments[index]);
        let cut: Vec<Position> = serde_json::from_value(restored["positions"].clone()).unwrap();
        check_times(&cut, &old_logs, &answers, [&moments[index - 1], &moments[index]]);

        if index == latest {
            gateway.set("--join", new.join());
            gateway.start();
            let reset = async || resets.lock().unwrap().first().copied();
            assert_eq!(eventually("the old token to be refused", reset).await, Reset::BadToken);
        }
        new.add_gateway().start();
        new.wait_ready().await;
        let speaker = new.client(Key(2)).await;
        for shard in [0, 20, 39].map(ShardId) {
            let (x, y) = new.centre(shard).metres();
            speaker.call("teleport", json!({ "to": { "x": x, "y": y } })).await.unwrap();
            speaker.call("say", json!({ "payload": "", "ttl": 0.1 })).await.unwrap();
        }
        let (verdict, new_logs) = check_as_one_history(&new, &old_logs, &cut).await;
        assert!(verdict.held(), "restored to {}: {verdict}", moments[index]);
        assert_eq!(
            (verdict.gold.held, verdict.items.held),
            (RIDERS as i64 * GOLD, RIDERS as i64 * ITEMS_EACH)
        );
        assert!(verdict.counts.moves > 100 && verdict.counts.row_messages > 0, "{verdict}");
        let new_keys = minted_keys(&new_logs);
        assert_eq!(new_keys.len(), 3);
        assert!(new_keys.into_iter().all(|key| keys.insert(key)), "a key was minted twice");
    }
}

fn as_reset(event: &Event) -> Option<Reset> {
    if let Event::Reset(reset) = event { Some(*reset) } else { None }
}

async fn back_up_more(cluster: &Cluster, moments: usize) {
    for _ in 0..moments {
        backed_up_past(cluster, now()).await;
    }
}

async fn populate(cluster: &Cluster, random: &mut SmallRng) {
    let table = |name| cluster.game().schema.table_named(name).unwrap().id;
    let max = GRID.world().max;
    let mut anywhere =
        || Value::Point(Point { x: random.random_range(0..max.x), y: random.random_range(0..max.y) });
    let row = |name, key, cells: Vec<Value>| {
        let cells = Cells::numbered(cells.into_iter().chain([Value::Bytes(vec![7; 16])]));
        NewRow { table: table(name), key, cells }
    };
    let mut rows: Vec<_> = (0..PROPS).map(|_| row("prop", None, vec![anywhere()])).collect();
    for key in (1..=RIDERS).map(Key) {
        rows.push(row("player", Some(key), vec![anywhere(), Value::Int(100), Value::Int(GOLD)]));
        rows.extend(
            (0..ITEMS_EACH).map(|_| row("item", None, vec![Value::Row(RowId::new(table("player"), key))])),
        );
    }
    cluster.operator.load(rows).await.unwrap();
}

/// Crosses a border at about every other step, and gives, teleports and speaks now and then.
async fn ride(client: Client, answers: Answers) {
    let (me, (width, height)) = (client.caller().0, GRID.world().max.metres());
    let (mut random, mut x, mut y) = (SmallRng::seed_from_u64(SEED + me), width / 2.0, height / 2.0);
    loop {
        let (stride, deed) = (random.random_range(0..20) == 0, random.random_range(0..10));
        let reach = if stride { width } else { 50.0 };
        x = (x + random.random_range(0.0..reach)) % (width - 1.0);
        y = (y + random.random_range(0.0..reach)) % (height - 1.0);
        let call = match deed {
            0..3 => client.call("give", json!({ "to": random.random_range(1..=RIDERS), "amount": 3 })),
            3 => client.call("say", json!({ "payload": "", "ttl": 0.5 })),
            _ => client.call("move", json!({ "to": { "x": x, "y": y } })),
        };
        if let Ok(committed) = call.await {
            answers.lock().unwrap().push((now(), committed.shard, committed.position));
        }
        tokio::time::sleep(CALL_EVERY).await;
    }
}

/// Each shard's batches after a position, at least as far as it has committed now.
async fn read_logs(cluster: &Cluster, mut reached: Vec<Position>) -> Logs {
    let committed = async || {
        let status = cluster.operator.status().await.ok()?;
        GRID.shards()
            .map(|shard| status.writer(shard).and(status.position(shard)))
            .collect::<Option<Vec<_>>>()
    };
    let (ends, mut logs) =
        (eventually("every shard's writer", committed).await, vec![Vec::new(); reached.len()]);
    let mut tail = cluster.operator.tail(GRID.shards().zip(reached.iter().copied().map(TailFrom::After)));
    while reached.iter().zip(&ends).any(|(reached, end)| reached < end) {
        if let Tailed::Batch { shard, batch } = patiently("the logs", tail.next()).await.unwrap() {
            reached[usize::from(shard.0)] = batch.last();
            logs[usize::from(shard.0)].push(batch);
        }
    }
    logs
}

fn minted_keys(logs: &Logs) -> BTreeSet<Key> {
    let changes = logs.iter().flatten().flat_map(Batch::txns).flat_map(|txn| txn.unwrap().changes);
    let created =
        changes.filter(|change| matches!(change, Change::Insert(_) | Change::Depart { old: None, .. }));
    created.map(|change| change.row().key()).filter(|key| key.is_minted()).collect()
}

/// B2. The cut has every call that was acknowledged by the moment before, and nothing that ran after its own.
fn check_times(
    cut: &[Position],
    logs: &Logs,
    answers: &[(Timestamp, ShardId, Position)],
    moments: [&Json; 2],
) {
    let [before, time] = moments.map(parse_time);
    // A moment is rounded up to the millisecond.
    for (_, shard, position) in answers.iter().filter(|(at, ..)| *at + Duration::from_millis(1) < before) {
        assert!(*position <= cut[usize::from(shard.0)], "the cut lacks {shard}@{position}");
    }
    for (log, cut) in logs.iter().zip(cut) {
        let last = log.iter().find(|batch| batch.last() == *cut).expect("a cut is at the end of a batch");
        assert!(last.stories().all(|story| story.unwrap().time <= time), "the cut has a later transaction");
    }
}

/// Waits for all that was under way to land, and returns the last verdict and the restored world's own logs.
async fn check_as_one_history(new: &Cluster, old_logs: &Logs, cut: &[Position]) -> (Verdict, Logs) {
    let started = Instant::now();
    loop {
        let mut feed_snapshots = vec![FeedSnapshot::default(); cut.len()];
        let mut tail = new.operator.tail(GRID.shards().map(|shard| (shard, TailFrom::FeedSnapshot)));
        let mut wanted = cut.len();
        while wanted > 0 {
            if let Tailed::FeedSnapshot { shard, rows, outline } =
                patiently("pictures", tail.next()).await.unwrap()
            {
                (feed_snapshots[usize::from(shard.0)], wanted) = (FeedSnapshot { rows, outline }, wanted - 1);
            }
        }
        let new_logs = read_logs(new, cut.to_vec()).await;
        let join = |(shard, feed_snapshot): (ShardId, FeedSnapshot)| {
            let index = usize::from(shard.0);
            let old = old_logs[index].iter().filter(|batch| batch.last() <= cut[index]);
            let batches = old.chain(&new_logs[index]).cloned().collect();
            ShardLog { shard, batches, later: vec![feed_snapshot], ..ShardLog::default() }
        };
        let schema = new.game().schema.clone();
        let mut setting = Setting::new(GRID, schema, Rules::Driftmere, new.shape.retention, Timestamp(0));
        // Everything that was ever sent or set is due.
        setting.due = Some(Moment(now().0) + Duration::from_secs(60));
        let record = Record {
            setting,
            logs: GRID.shards().zip(feed_snapshots).map(join).collect(),
            clients: Vec::new(),
        };
        let verdict = zonedb_checker::check(&record);
        if verdict.held() || started.elapsed() > PATIENCE {
            return (verdict, new_logs);
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
