//! Ticks, repeating timers, start hooks and seeing over borders on real processes: the guide's game, failovers, and what operators are told.

use crate::harness::{Cluster, Shape, eventually, node_id};
use zonedb_client::json;
use zonedb_format::log::{Cause, Story};
use zonedb_format::map::Map;
use zonedb_model::{Key, ShardId, Value};
use zonedb_script::Sources;

/// The TypeScript blocks of a guide, joined.
pub fn code_of(guide: &str) -> String {
    guide.split("```ts\n").skip(1).filter_map(|block| block.split("```").next()).collect()
}

async fn start(source: &str) -> Cluster {
    let game = zonedb_script::compile(&Sources::single(source), None).unwrap();
    Cluster::start(Shape { game: Some(game), ..Shape::default() }).await
}

async fn count(cluster: &Cluster, shard: ShardId, such: impl Fn(&Story) -> bool) -> usize {
    cluster.log(shard).await.iter().filter(|(_, story)| such(story)).count()
}

fn is_tick(story: &Story, name: &str) -> bool {
    matches!(&story.cause, Cause::Tick(run) if run.name == name)
}

#[tokio::test]
async fn the_guides_game_runs_and_carries_on_after_a_failover() {
    let watch = "import { query } from 'zonedb'; \
        export const me = query({}, (q) => q.from(player).keys(q.caller));";
    let mut cluster = start(&(code_of(include_str!("../../../../docs/guides/tick.md")) + watch)).await;
    let (shard, client) = (ShardId(0), cluster.client(Key(1)).await);
    let me = client.subscribe("me", json!({})).await.unwrap();
    eventually("the call", async || client.call("rest", json!({})).await.ok()).await;
    let is_healed = async || me.rows().iter().any(|row| row.to_json()["hp"] == 100).then_some(());
    eventually("the repeating timer to heal the player", is_healed).await;
    let has_grown = async || (count(&cluster, shard, |it| is_tick(it, "grow")).await >= 10).then_some(());
    eventually("the grass to grow", has_grown).await;

    let writer = cluster.writer(shard).await;
    cluster.nodes[writer].kill();
    let transferee = cluster.writer(shard).await;
    let steps = count(&cluster, shard, |it| is_tick(it, "wander")).await;
    let has_walked =
        async || (count(&cluster, shard, |it| is_tick(it, "wander")).await > steps + 50).then_some(());
    eventually("the sheep to walk on", has_walked).await;
    assert_eq!(count(&cluster, shard, |it| is_tick(it, "grow")).await, 10, "an idle tick was logged");
    assert_eq!(count(&cluster, shard, |it| matches!(it.cause, Cause::ZoneStart { .. })).await, 1);
    assert_eq!(cluster.nodes[transferee].metric("tick_failures_total").await, Some(0.0));
}

#[tokio::test]
async fn ticks_that_fail_or_are_late_go_on_and_show_in_the_log_the_metrics_and_the_status() {
    let cluster = start(
        r#"import { everyZone, t, table } from "zonedb";
        export const mark = table({ id: t.key() });
        export const moody = everyZone(20, (ctx) => {
          if (ctx.random() < 0.5) throw new Error("not now");
          ctx.insert(mark, {});
        });"#,
    )
    .await;
    let shard = ShardId(0);
    let has_gone_on = async || (count(&cluster, shard, |it| is_tick(it, "moody")).await > 30).then_some(());
    eventually("the tick to go on after its exceptions", has_gone_on).await;
    let writer = &cluster.nodes[cluster.writer(shard).await];
    writer.wait_for_log("index.ts:4: not now").await;
    eventually("failures", async || writer.metric("tick_failures_total").await.filter(|it| *it > 0.0)).await;

    let is_late = async || {
        writer.pause();
        tokio::time::sleep(std::time::Duration::from_millis(60)).await;
        writer.resume();
        let status = String::from_utf8(cluster.cli(&["status"]).await.stdout).unwrap();
        status
            .lines()
            .any(|line| line.contains("`moody` has been late") && line.contains("not now"))
            .then_some(())
    };
    eventually("the status to show both troubles", is_late).await;
    eventually("late runs", async || writer.metric("tick_late_total").await.filter(|it| *it > 0.0)).await;
}

#[tokio::test]
async fn logic_sees_its_neighbours_rows_through_failovers_and_never_waits_for_a_stopped_zone() {
    let more = "export const put = call(player, { at: t.point() }, (ctx, { at }) => { \
        ctx.insert(sheep, { at, heading: 0 }); });";
    let guide = code_of(include_str!("../../../../docs/guides/tick.md"));
    // Without these two, the only sheep are the test's, and they stand still.
    let still = guide
        .replace("export const wander =", "const wander = () =>")
        .replace("export const populate =", "const populate = () =>");
    let game = zonedb_script::compile(&Sources::single(&(still + more)), None).unwrap();
    // The player stands in the last zone, at the corner that all four share. The first zone has nodes of its own.
    let arrange = |map: &mut Map| {
        for (index, placement) in map.placements.iter_mut().chain([&mut map.directory]).enumerate() {
            for (seat, (_, node)) in placement.replicas.iter_mut().enumerate() {
                *node = node_id(if index == 0 { seat } else { 3 + seat });
            }
            placement.writer = placement.replicas[index % 3].1;
        }
    };
    let mut cluster = Cluster::start(Shape { game: Some(game), nodes: 6, arrange, ..Shape::default() }).await;
    let grid = cluster.shape.grid;
    let client = cluster.client((1..).map(Key).find(|key| grid.home(*key) == ShardId(3)).unwrap()).await;
    eventually("the call", async || client.call("rest", json!({})).await.ok()).await;
    let corner = f64::from(grid.zone_mm) / 1000.0;
    for (x, y) in [(-5.0, -5.0), (5.0, -5.0), (-5.0, 5.0), (5.0, 5.0), (-30.0, 0.0)] {
        client.call("put", json!({ "at": { "x": corner + x, "y": corner + y } })).await.unwrap();
    }
    let sees = async |count: i64| {
        let is_so =
            async || client.call("shout", json!({})).await.ok().filter(|it| it.value == Value::Int(count));
        eventually(&format!("the player to see {count} sheep"), is_so).await;
    };
    sees(4).await;

    let writer = cluster.writer(ShardId(3)).await;
    cluster.nodes[writer].kill();
    sees(4).await;
    let holders = [vec![cluster.writer(ShardId(0)).await], cluster.followers(ShardId(0)).await].concat();
    holders.iter().for_each(|node| cluster.nodes[*node].kill());
    sees(3).await;
    holders.iter().for_each(|node| cluster.nodes[*node].start());
    sees(4).await;
}
