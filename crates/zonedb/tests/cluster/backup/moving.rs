//! Moving a world by an export and loads: all that it holds is carried, or refuses the export.

use super::files::{bare, call, exported, give, publish};
use super::games::rows;
use super::{now, parse_time, stderr_of_failure, stdout};
use crate::front_door::{Wire, hello};
use crate::harness::{Cluster, Shape, eventually, take_turn};
use crate::http_calls::{headers, post};
use serde_json::{Value as Json, json};
use std::time::Duration;
use tokio::time::sleep;
use zonedb::operate::timers::Time;
use zonedb_model::family::Destination;
use zonedb_model::{Grid, Key, ShardId, Timestamp};

/// The new world has a larger grid, and the game, published for a load.
async fn two_worlds(game: &str) -> (Cluster, Cluster) {
    let old = Cluster::start_out_of_turn(bare()).await;
    let new =
        Cluster::start_out_of_turn(Shape { grid: Grid { columns: 3, ..old.shape.grid }, ..bare() }).await;
    stdout(publish(&new, game, &["--for-load"]).await);
    (old, new)
}

/// Gives the command the path of a file that `old` has exported.
async fn take(new: &Cluster, verb: &str, old: &Cluster, file: &str) -> String {
    stdout(new.cli(&[verb, old.folder().join("out").join(file).to_str().unwrap()]).await)
}

fn lines(text: &str) -> Vec<Json> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// The old world numbers the parameters in another order. The handler needs a table that is loaded later.
#[tokio::test(flavor = "multi_thread")]
async fn timers_move_with_their_rows_and_wait_for_the_publish() {
    let game = |params: &str| {
        format!(
            "const Prize = t.enum({{ none: {{}}, gold: {{ amount: t.u32() }} }});
            export const player = table({{ id: t.key() }});
            export const lot = table({{ id: t.key(), at: t.position(), log: t.string().default('') }});
            export const tag = table({{ id: t.key(), at: t.owner(lot), beats: t.u32().default(0) }});
            export const sale = shared({{ id: t.key(), ends: t.u32().default(0) }});
            export const end = handler({{ {params} }}, (ctx, {{ note, prize }}) => void ctx.update(lot, ctx.key, {{
              log: ctx.get(lot, ctx.key).log + [note, prize.amount, ctx.ownedBy(tag, ctx.key).length].join(),
            }}));
            export const later = handler({{ of: t.key() }}, () => {{}}), idle = handler({{}}, () => {{}});
            export const beat = handler({{}}, (ctx) => void ctx.update(tag, ctx.key, {{ beats: ctx.get(tag, ctx.key).beats + 1 }}));
            export const close = handler({{}}, (ctx) => void ctx.update(sale, 1, {{ ends: ctx.get(sale, 1).ends + 1 }}));
            export const open = call(sale, {{ id: t.key() }}, (ctx) => {{
              ctx.insert(sale, {{ id: 1 }});
              ctx.setTimer(sale, 1, close, 5000);
            }}).addressedTo('id').requires('designer');
            export const offer = call(player, {{}}, (ctx) => {{
              const id = ctx.insert(lot, {{ at: {{ x: 150, y: 150 }} }});
              ctx.setTimer(lot, id, end, 5000, {{ note: 'sold', prize: {{ kind: 'gold', amount: 7 }} }});
              ctx.setTimer(lot, id, later, 1e9, {{ of: id }});
              ctx.setInterval(lot, id, idle, 1e8);
              ctx.setInterval(tag, ctx.insert(tag, {{ at: {{ owner: id }} }}), beat, 5000);
            }});"
        )
    };
    let _turn = take_turn().await;
    let last = game("prize: Prize, note: t.string()");
    let (mut old, mut new) = two_worlds(&last).await;
    stdout(publish(&old, &game("note: t.string(), prize: Prize"), &[]).await);
    call(&mut old, "offer").await;
    let opened = post(
        old.gateways[0].address,
        "open",
        &headers(json!(["service", "designer"]), "a"),
        json!({ "id": 1 }),
    )
    .await;
    assert_eq!(opened.unwrap().0, 200);
    stdout(publish(&old, &game("note: t.string(), prize: Prize"), &["--pause"]).await);
    let paused = now();

    let timers = async |world: &Cluster| {
        let mut all = Vec::new();
        for file in ["lot.jsonl", "tag.jsonl", "sale.jsonl"] {
            all.extend(lines(&exported(world, file).await).iter().map(|it| json!([it["row"], it["timers"]])));
        }
        all
    };
    let before = timers(&old).await;
    assert_eq!(Vec::from_iter(before.iter().map(|it| it[1].as_array().unwrap().len())), [3, 1, 1]);
    take(&new, "load", &old, "lot.jsonl").await;
    take(&new, "share", &old, "shared-tables.json").await;
    sleep(paused + Duration::from_secs(6) - now()).await;
    new.nodes[0].kill();
    new.nodes[0].start();
    new.wait_ready().await;
    take(&new, "load", &old, "tag.jsonl").await;
    assert_eq!((timers(&new).await, timers(&old).await), (before.clone(), before));

    stdout(publish(&new, &last, &[]).await);
    let beats = async || (rows(&new, "tag").await[0]["beats"] == 2).then_some(());
    take(&new, "load", &old, "lot.jsonl").await;
    eventually("the sale to end", async || (rows(&new, "sale").await[0]["ends"] == 1).then_some(())).await;
    // This puts the row back as it was, but must not set its timer again.
    take(&new, "share", &old, "shared-tables.json").await;
    eventually("the second beat", beats).await;
    assert_eq!(rows(&new, "lot").await[0]["log"], "sold,7,1");
    assert_eq!(timers(&new).await[2], json!([{ "id": 1, "ends": 0 }, null]));
    stdout(new.cli(&["export", "plain", "--rows-only"]).await);
    assert!(!std::fs::read_to_string(new.folder().join("plain/lot.jsonl")).unwrap().contains("timers"));
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_between_zones_are_exported_with_their_timers_and_idle_runs_stay_made() {
    let game = "export const bird = table({ id: t.key(), at: t.position() });
        export const rest = handler({}, () => {});
        export const fly = handler({}, (ctx) => void ctx.update(bird, ctx.key, { at: { x: 200 - ctx.get(bird, ctx.key).at.x, y: 5 } }));
        export const start = onZoneStart((ctx) => {
          for (let n = 0; n < 50; n++) {
            const id = ctx.insert(bird, { at: { x: 50, y: 5 } });
            n ? ctx.setInterval(bird, id, fly, 1) : ctx.setInterval(bird, id, rest, 1000);
          }
        });";
    let cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, game, &[]).await);
    let due_of_resting = async || {
        let birds = lines(&exported(&cluster, "bird.jsonl").await);
        let timers = Vec::from_iter(birds.iter().map(|bird| bird["timers"][0].clone()));
        assert_eq!(timers.iter().filter(|timer| timer["handler"] == "fly").count(), 196);
        timers
            .iter()
            .filter(|timer| timer["handler"] == "rest")
            .map(|it| parse_time(&it["due"]))
            .min()
            .unwrap()
    };
    let later = due_of_resting().await + Duration::from_secs(2);
    eventually("two idle runs", async || (due_of_resting().await >= later).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_load_sets_each_timer_once_and_a_bad_timer_loads_nothing() {
    let game = "export const player = table({ id: t.key() });
        export const lot = table({ id: t.key(), ends: t.u32().default(0) });
        export const end = handler({ by: t.u8() }, (ctx, { by }) => void ctx.update(lot, ctx.key, { ends: ctx.get(lot, ctx.key).ends + by }));
        export const clear = call(lot, {}, (ctx) => ctx.delete(lot, ctx.key));";
    let mut cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, game, &[]).await);
    let timer = json!({ "handler": "end", "due": "2020-01-01T02:00:00+02:00", "args": { "by": 1 } });
    let line = |id: u64, timers: Json| {
        json!({ "table": "lot", "row": { "id": id }, "timers": timers }).to_string() + "\n"
    };
    let with = |name: &str, value: Json| {
        let mut timer = timer.clone();
        timer[name] = value;
        json!([timer])
    };
    for (timers, fault) in [
        (with("handler", json!("fin")), "no handler"),
        (with("args", json!({ "by": "one" })), "`by` is not valid"),
        (with("due", json!("tomorrow")), "not a time"),
        (with("due", json!("1970-01-01T00:00:00Z")), "no valid time"),
        (with("interval_micros", json!(0.0)), "an interval of less"),
        (with("unfired", json!([["2021-01-01T00:00:00Z", "2020-01-01T00:00:00Z"]])), "unfired"),
        (json!([timer, timer]), "twice"),
    ] {
        let refusal =
            stderr_of_failure(give(&cluster, &["load", "bad"], line(1, json!([])) + &line(2, timers)).await);
        assert!(refusal.contains("line 2") && refusal.contains(fault), "{refusal}");
    }
    let keyless = json!({ "table": "lot", "row": {}, "timers": [timer] });
    assert!(stderr_of_failure(give(&cluster, &["load", "bad"], keyless).await).contains("needs its key"));

    // A row takes the last key after the check, so that the last part of one zone is refused.
    let text = String::from_iter((1..=6000).rev().map(|id| line(id, json!([timer]))));
    let map = cluster.operator.latest_map().await.unwrap();
    let (handlers, mut notes) = (zonedb_script::Handlers::of(&map.game), Default::default());
    let game = (&map.game.schema, &handlers);
    let parsed =
        zonedb::operate::load::json_lines(text.as_bytes(), game, &[], Destination::UNKNOWN, &mut notes);
    let load = cluster.operator.check_load(Some("lots"), parsed).await.unwrap();
    cluster.operator.begin_load(&load).await.unwrap();
    stdout(give(&cluster, &["load", "taken"], line(1, json!([]))).await);
    cluster.operator.finish_load(&load).await.unwrap_err();
    call(&mut cluster, "clear").await;
    let other_times = text.replace("2020-", "2021-");
    assert!(stderr_of_failure(give(&cluster, &["load", "lots"], other_times).await).contains("other rows"));
    assert!(!stdout(give(&cluster, &["load", "lots"], &text).await).contains("6000"));
    let ended = async || Some(exported(&cluster, "lot.jsonl").await).filter(|it| !it.contains("timers"));
    let lots = lines(&eventually("all the timers", ended).await);
    assert!(lots.len() == 6000 && lots.iter().all(|lot| lot["row"]["ends"] == 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn work_that_no_file_carries_refuses_the_export() {
    let game = |more: &str| {
        format!(
            "import {{ onDisconnect }} from 'zonedb';
            export const player = table({{ id: t.key() }}), ball = table({{ id: t.key() }}); {more}"
        )
    };
    let serve = |work: &str| {
        format!("export const go = call(ball, {{}}, (ctx) => {{ ctx.insert(ball, {{ id: 1 }}); {work} }});")
    };
    let bounce = "export const bounce = handler({}, (ctx) => ctx.send(ball, 1, bounce));".to_owned();
    let ring = "export const ring = handler({}, () => {});".to_owned();
    let _turn = take_turn().await;
    for (first, second, cause) in [
        (bounce + &serve("ctx.send(ball, 1, bounce);"), None, "1 for `bounce`"),
        (ring + &serve("ctx.setTimer(ball, 1, ring, 1e9);"), Some(serve("")), "1 for `ring`"),
        (serve("") + "export const went = onDisconnect(player, () => {});", None, "players without a row"),
        (
            serve(""),
            Some(serve("") + "export const sow = onZoneStart((ctx) => ctx.reject('no'));"),
            "4 for `sow`",
        ),
    ] {
        let (mut old, new) = two_worlds(&game("")).await;
        stdout(publish(&old, &game(&first), &[]).await);
        call(&mut old, "go").await;
        let _online = old.client(Key(2)).await;
        if let Some(second) = second {
            stdout(publish(&old, &game(&second), &["--break-handlers", "ring"]).await);
        }
        let refusal = stderr_of_failure(old.cli(&["export", "out"]).await);
        assert!(refusal.contains(cause) && refusal.contains("--rows-only"), "{refusal}");
        assert!(!old.folder().join("out").exists());

        // Some tables can be read, but move no world unless the operator has given up the rest.
        stdout(old.cli(&["export", "out", "--tables", "ball"]).await);
        let file = old.folder().join("out/ball.jsonl");
        assert!(stderr_of_failure(new.cli(&["load", file.to_str().unwrap()]).await).contains("`incomplete`"));
        stdout(old.cli(&["export", "out", "--rows-only"]).await);
        assert_eq!(take(&new, "load", &old, "ball.jsonl").await, "Loaded 1 rows.\n");
    }
}

/// The old world has paid in this period, and has never had the bonus.
#[tokio::test(flavor = "multi_thread")]
async fn a_moved_world_repeats_no_call_key_or_period_and_skips_none() {
    let game = "import { everyRow } from 'zonedb';
        const YEAR = 365 * 86400000;
        export const player = table({ id: t.key(), gold: t.u32().default(0), bonus: t.u32().default(0) });
        export const spark = table({ id: t.key() });
        const add = (ctx, id, name, more) => void ctx.update(player, id, { [name]: ctx.get(player, id)[name] + more });
        export const pay = everyRow(player, YEAR, (ctx, { id }) => add(ctx, id, 'gold', 1));
        export const bonus = everyRow(player, YEAR, (ctx, { id }) => add(ctx, id, 'bonus', 1));
        export const fail = handler({}, () => {});
        export const grant = call(player, { who: t.key() }, (ctx) => {
          add(ctx, ctx.key, 'gold', 100);
          const keys = [ctx.insert(spark, {}), ctx.insert(spark, {})];
          keys.forEach((key) => ctx.delete(spark, key));
          ctx.send(spark, keys[0], fail);
          return keys;
        }).addressedTo('who').requires('shop');";
    let (_turn, key) = (take_turn().await, json!({ "who": 1 }));
    let (mut old, mut new) = two_worlds(game).await;
    let first = game.replace("export const bonus", "// ");
    stdout(publish(&old, &first, &["--pause"]).await);
    stdout(give(&old, &["load", "player.csv"], "id\n1\n").await);
    stdout(publish(&old, &first, &[]).await);
    eventually("the pay", async || (rows(&old, "player").await[0]["gold"] == 1).then_some(())).await;
    old.add_gateway().start();
    old.wait_ready().await;
    let order = headers(json!(["service", "shop"]), "order");
    assert_eq!(post(old.gateways[0].address, "grant", &order, &key).await.unwrap().0, 200);
    let letters = eventually("a dead letter", async || {
        Some(stdout(old.cli(&["dead-letters"]).await)).filter(|it| !it.is_empty())
    })
    .await;
    assert_eq!(exported(&old, "dead-letters.ndjson").await, letters);

    take(&new, "load", &old, "player.jsonl").await;
    stdout(give(&new, &["load", "spark.csv"], "id\n5\n").await);
    stdout(publish(&new, game, &[]).await);
    new.add_gateway().start();
    new.wait_ready().await;
    eventually("the bonus", async || (rows(&new, "player").await[0]["bonus"] == 1).then_some(())).await;
    let (status, body) = post(new.gateways[0].address, "grant", &order, &key).await.unwrap();
    assert!(status != 200 && body.to_string().contains("unknown"), "{status} {body}");
    assert_eq!(rows(&new, "player").await[0]["gold"], 101);

    let minted = async |world: &Cluster| lines(&exported(world, "keys.ndjson").await);
    let (before, after) = (minted(&old).await, minted(&new).await);
    assert!(before.len() == 1 && before == after, "{before:?} {after:?}");
}

/// Each run adds its `elapsed` to the time up to which it has paid, which must then be the start of its period.
/// A row's `lost` sums the time between its turns that `elapsed` has left out.
const PAYING: &str = "import { everyRow } from 'zonedb';
        export const farm = table({ id: t.key(), at: t.position(), until: t.float().default(0), lost: t.float().default(0) });
        export const town = table({ id: t.key(), at: t.position(), until: t.float().default(0), lost: t.float().default(0) });
        const pay = (ctx, table, { id, until, lost }, elapsed) => {
          const period = Math.floor(ctx.now / 500) * 500;
          ctx.update(table, id, { until: period, lost: lost + (until ? period - until - elapsed : 0) });
        };
        export const grow = everyRow(farm, 500, (ctx, row, elapsed) => pay(ctx, farm, row, elapsed));
        export const tax = everyZone(500, (ctx, elapsed) => ctx.all(town).forEach((row) => pay(ctx, town, row, elapsed)));";

async fn paid_after(world: &Cluster, table: &str) -> Vec<Json> {
    let time = (now().0 / 1000) as f64;
    let are_paid = |all: &Vec<Json>| all.len() == 2 && all.iter().all(|it| it["until"].as_f64() > Some(time));
    eventually("a period", async || Some(rows(world, table).await).filter(are_paid)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ticks_elapsed_time_covers_the_move() {
    let (game, _turn) = (PAYING, take_turn().await);
    let (old, new) = two_worlds(game).await;
    stdout(publish(&old, game, &[]).await);
    for table in ["farm", "town"] {
        stdout(give(&old, &["load", &format!("{table}.csv")], "id,at.x,at.y\n1,5,5\n2,6,6\n").await);
        paid_after(&old, table).await;
    }
    stdout(publish(&old, game, &["--pause"]).await);
    stdout(old.cli(&["export", "out"]).await);
    sleep(Duration::from_secs(2)).await;
    take(&new, "load", &old, "farm.jsonl").await;
    take(&new, "load", &old, "town.jsonl").await;
    let have_arrived = async || (new.rows(ShardId(0)).await.len() == 4).then_some(());
    eventually("the rows to reach their zone", have_arrived).await;
    stdout(publish(&new, game, &[]).await);
    for table in ["farm", "town"] {
        let paid = paid_after(&new, table).await;
        assert!(paid.iter().all(|row| row["lost"] == 0.0), "{paid:?}");
    }
}

/// No outage leaves a zone behind for certain, so the old world gets its lag from a load of its own.
#[tokio::test(flavor = "multi_thread")]
async fn a_zone_that_is_behind_and_a_row_that_comes_late_lose_no_time_in_a_move() {
    let _turn = take_turn().await;
    let (old, new) = two_worlds(PAYING).await;
    stdout(publish(&old, PAYING, &["--for-load"]).await);
    let (latest, grid) = (now().0 / 500_000 * 500, old.shape.grid);
    let (earlier, time) = (latest - 5000, |millis: u64| Time(Timestamp(millis * 1000)));
    let line = |table: &str, id: u64, x: i32, until: u64| {
        json!({
            "table": table,
            "row": { "id": id, "at": { "x": x, "y": 5 }, "until": until },
            "turns": { "grow": time(until) },
            "ticks": { "tax": time(latest), "grow": time(latest) },
            "lags": [{ "tick": "tax", "area_mm": grid.area(ShardId(1)), "period": time(earlier) }],
        })
    };
    let places = [(1, 5, latest), (2, grid.zone_mm / 1000 + 5, earlier)];
    let all =
        ["town", "farm"].map(|table| places.map(|(id, x, until)| format!("{}\n", line(table, id, x, until))));
    stdout(give(&old, &["load", "all.jsonl"], all.concat().concat()).await);
    stdout(old.cli(&["export", "out"]).await);
    take(&new, "load", &old, "town.jsonl").await;
    for zone in 0..2 {
        let has_arrived = async || {
            let rows = new.rows(ShardId(zone)).await;
            (rows.len() == 1 && rows[0].id.key() == Key(u64::from(zone) + 1)).then_some(())
        };
        eventually("a town to reach its zone", has_arrived).await;
    }
    stdout(publish(&new, PAYING, &[]).await);
    let towns = paid_after(&new, "town").await;
    take(&new, "load", &old, "farm.jsonl").await;
    let paid = [towns, paid_after(&new, "farm").await].concat();
    assert!(paid.iter().all(|row| row["lost"] == 0.0), "{paid:?}");
}

/// Bug anvil-2.
#[tokio::test(flavor = "multi_thread")]
async fn a_finished_load_creates_nothing_after_one_move_or_two() {
    let game = "export const chest = table({ id: t.key(), gold: t.u32() });";
    let _turn = take_turn().await;
    let (old, new) = two_worlds(game).await;
    let third = Cluster::start_out_of_turn(bare()).await;
    stdout(publish(&third, game, &["--for-load"]).await);
    stdout(publish(&old, game, &[]).await);
    let file = old.folder().join("chest.csv");
    std::fs::write(&file, "gold\n1\n2\n3\n").unwrap();
    let file = file.to_str().unwrap();
    stdout(old.cli(&["load", file]).await);
    stdout(old.cli(&["load", file, "--job", "chest.jsonl"]).await);
    for (from, to) in [(&old, &new), (&new, &third)] {
        exported(from, "chest.jsonl").await;
        take(to, "load", from, "chest.jsonl").await;
        stdout(publish(to, game, &[]).await);
        assert!(stderr_of_failure(to.cli(&["load", file]).await).contains("before this world was moved"));
        assert_eq!(rows(to, "chest").await.len(), 6);
    }
    assert_eq!(stdout(third.cli(&["load", file, "--job", "again"]).await).trim(), "Loaded 3 rows.");
}

/// Bug anvil-6.
#[tokio::test(flavor = "multi_thread")]
async fn a_precision_rounds_a_new_row_and_no_exported_one() {
    let game = |precision: &str| {
        format!("export const hut = table({{ id: t.key(), at: t.position(){precision} }});")
    };
    let add = async |world: &Cluster, id: u64| {
        let name = format!("{id}.jsonl");
        let line = json!({ "table": "hut", "row": { "id": id, "at": { "x": 9.5, "y": 99.75 } } });
        std::fs::write(world.folder().join(&name), line.to_string()).unwrap();
        stdout(world.cli(&["load", &name]).await);
    };
    let _turn = take_turn().await;
    let (old, new) = two_worlds(&game(".precision(1)")).await;
    stdout(publish(&old, &game(""), &[]).await);
    add(&old, 1).await;
    stdout(publish(&old, &game(".precision(1)"), &["--pause"]).await);
    exported(&old, "hut.jsonl").await;
    take(&new, "load", &old, "hut.jsonl").await;
    add(&new, 2).await;
    let heights = Vec::from_iter(rows(&new, "hut").await.iter().map(|hut| hut["at"]["y"].as_f64().unwrap()));
    assert_eq!(heights, [99.75, 100.0]);
}

/// Bug anvil-5.
#[tokio::test(flavor = "multi_thread")]
async fn a_timer_moves_after_its_handler_has_become_a_request() {
    let game = |kind: &str, start: &str| {
        format!(
            "import {{ request as asked }} from 'zonedb';
            export const player = table({{ id: t.key(), hp: t.u32().default(0) }});
            export const heal = {kind}({{}}, (ctx) => void ctx.update(player, ctx.key, {{ hp: ctx.get(player, ctx.key).hp + 1 }}));
            export const rest = call(player, {{}}, (ctx) => {{ ctx.insert(player, {{ id: ctx.key }}); {start} }});"
        )
    };
    let _turn = take_turn().await;
    let last = game("asked", "");
    let (mut old, new) = two_worlds(&last).await;
    stdout(publish(&old, &game("handler", "ctx.setInterval(player, ctx.key, heal, 100);"), &[]).await);
    call(&mut old, "rest").await;
    stdout(publish(&old, &last, &["--pause"]).await);
    let hp = lines(&exported(&old, "player.jsonl").await)[0]["row"]["hp"].as_u64().unwrap();
    take(&new, "load", &old, "player.jsonl").await;
    stdout(publish(&new, &last, &[]).await);
    let has_healed = async || (rows(&new, "player").await[0]["hp"].as_u64().unwrap() > hp + 1).then_some(());
    eventually("the timer to go on", has_healed).await;
}

/// Bug anvil-4.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_of_a_moved_world_stops_if_it_lacks_the_guests_secret() {
    let game = "export const player = table({ id: t.key() });
        export const join = call(player, {}, (ctx) => void ctx.insert(player, { id: ctx.key }));";
    let _turn = take_turn().await;
    let (mut old, mut new) = two_worlds(game).await;
    stdout(publish(&old, game, &[]).await);
    call(&mut old, "join").await;
    let (_, guest) = Wire::greet(&old.gateways[0], hello("")).await.unwrap();
    exported(&old, "player.jsonl").await;
    stdout(
        new.cli(&["load", "--accounts", "keep", old.folder().join("out/player.jsonl").to_str().unwrap()])
            .await,
    );
    stdout(publish(&new, game, &[]).await);
    let file = new.folder().join("secrets.toml");
    std::fs::write(&file, "signing-secret = ['the new cluster has a secret of its own, and a long one']")
        .unwrap();
    let gateway = new.add_gateway();
    gateway.set("--secrets-file", file.display());
    gateway.start();
    assert_eq!(gateway.wait().await.code(), Some(1));
    assert!(gateway.log().contains("--abandon-guests "));
    let gateway = new.add_gateway();
    gateway.start();
    gateway.wait_ready().await;
    assert_eq!(Wire::greet(gateway, hello(guest.credential.unwrap())).await.unwrap().1.caller, guest.caller);
}

/// Bug loom-8.
#[tokio::test(flavor = "multi_thread")]
async fn a_migration_that_the_moves_game_leaves_out_stays_spent() {
    let plain =
        "export const hero = table({ id: t.key(), n: t.u32() }), offer = table({ id: t.key(), n: t.u32() });";
    let game = |of_hero: &str| {
        format!(
            "{plain} export const {of_hero} = migrate(hero, (old) => ({{ n: old.n * 10 }}));
            export const toCopper = migrate(offer, (old) => ({{ n: old.n * 100 }}));"
        )
    };
    let row = |table: &str| json!({ "table": table, "row": { "id": 1, "n": 5 } });
    let _turn = take_turn().await;
    let (old, new) = two_worlds(plain).await;
    stdout(publish(&old, &game("grow"), &[]).await);
    stdout(give(&old, &["load", "a.jsonl"], row("hero")).await);
    exported(&old, "hero.jsonl").await;
    let file = old.folder().join("out/hero.jsonl");
    assert!(stderr_of_failure(new.cli(&["load", file.to_str().unwrap()]).await).contains("`grow`"));
    stdout(new.cli(&["load", file.to_str().unwrap(), "--ignore-migrations", "grow"]).await);
    stdout(publish(&new, plain, &[]).await);
    stdout(give(&new, &["load", "b.jsonl"], row("offer")).await);
    let [renamed, back] =
        [game("swell").replace("toCopper", "other"), game("other").replace("* 10 ", "* 11 ")];
    assert!(
        stderr_of_failure(publish(&new, &renamed, &[]).await).contains("`grow` is gone and `swell` is new")
    );
    assert!(stderr_of_failure(publish(&new, &back, &[]).await).contains("has had the migration `toCopper`"));
    assert_eq!([&rows(&new, "hero").await[0]["n"], &rows(&new, "offer").await[0]["n"]], [5, 5]);
}

/// Bugs loom-3 and loom-7.
#[tokio::test(flavor = "multi_thread")]
async fn a_move_knows_a_tick_by_its_text_and_needs_the_list_of_what_is_spent() {
    let none = "export const hero = table({ id: t.key() }), coin = table({ id: t.key() });";
    let game = |name: &str| {
        format!("{none} export const {name} = everyZone(864e5, (ctx) => void ctx.insert(coin, {{}}));")
    };
    let _turn = take_turn().await;
    let (old, new) = two_worlds(&game("wage")).await;
    stdout(publish(&old, &game("pay"), &[]).await);
    stdout(give(&old, &["load", "a.jsonl"], json!({ "table": "hero", "row": { "id": 1 } })).await);
    eventually("the pay", async || (!rows(&old, "coin").await.is_empty()).then_some(())).await;
    stdout(old.cli(&["export", "kept"]).await);
    stdout(publish(&old, none, &[]).await);
    exported(&old, "hero.jsonl").await;
    let load =
        async |new: &Cluster, file: &str| new.cli(&["load", old.folder().join(file).to_str().unwrap()]).await;
    assert!(stderr_of_failure(load(&new, "out/hero.jsonl").await).contains("--new-ticks wage"));

    let new = Cluster::start_out_of_turn(bare()).await;
    stdout(publish(&new, none, &["--for-load"]).await);
    std::fs::remove_file(old.folder().join("out/spent.ndjson")).unwrap();
    assert!(stderr_of_failure(load(&new, "out/hero.jsonl").await).contains("--ignore-spent"));
    stdout(load(&new, "kept/hero.jsonl").await);
    assert!(stderr_of_failure(publish(&new, &game("salary"), &[]).await).contains("`pay` is gone"));
}

/// Bugs loom-7 and loom-8. The heroes' file is first tried outside its folder, and the offers are never loaded.
#[tokio::test(flavor = "multi_thread")]
async fn a_move_forgets_no_migration_for_a_file_that_is_left_out_or_taken_elsewhere() {
    let plain = "export const hero = table({ id: t.key() }), offer = table({ id: t.key(), n: t.u32() });";
    let game = format!("{plain} export const toCopper = migrate(offer, (old) => ({{ n: old.n * 100 }}));");
    let offer = json!({ "table": "offer", "row": { "id": 1, "n": 5 } });
    let _turn = take_turn().await;
    let (old, new) = two_worlds(plain).await;
    stdout(publish(&old, &game, &[]).await);
    let hero = json!({ "table": "hero", "row": { "id": 1 } });
    stdout(give(&old, &["load", "a.jsonl"], format!("{hero}\n{offer}")).await);
    let heroes = exported(&old, "hero.jsonl").await;
    assert!(stderr_of_failure(give(&new, &["load", "hero.jsonl"], heroes).await).contains("--ignore-spent"));
    take(&new, "load", &old, "hero.jsonl").await;
    stdout(publish(&new, plain, &[]).await);
    stdout(give(&new, &["load", "b.jsonl"], offer).await);
    assert!(stderr_of_failure(publish(&new, &game, &[]).await).contains("ran before this world was moved"));
    assert_eq!(rows(&new, "offer").await[0]["n"], 5);
    stdout(publish(&new, &game, &["--new-migrations", "toCopper"]).await);
    assert_eq!(rows(&new, "offer").await[0]["n"], 500);
}
