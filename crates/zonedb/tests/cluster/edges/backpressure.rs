//! Clients that take much, or read nothing, share a link with others and must not hold them up (L2).

use super::{shape, total, until_edges_use};
use crate::harness::stage::{Stage, at, request, say, view_of, walk};
use crate::harness::{Cluster, Shape, eventually};
use zonedb_client::Event;
use zonedb_model::{Cells, NewRow, Value};

#[tokio::test]
async fn a_client_that_does_not_read_costs_its_edge_and_its_link_a_bounded_amount() {
    const LINES: usize = 800;
    const LINE_BYTES: usize = 50_000;
    let mut stage = Stage::with(Shape { grid: Shape::default().grid, ..shape(1, 1) }).await;
    let (speaker, sleeper) = (stage.player(at(50, 50)).await, stage.player(at(50, 50)).await);
    let watcher = stage.player(at(50, 50)).await;
    let (heard, seen) =
        (sleeper.subscribe(view_of("chat", 20)).await, watcher.subscribe(view_of("player", 20)).await);
    sleeper.limit_reading(Some(0));
    for round in 0..LINES / 20 {
        speaker.commit_all(vec![say(LINE_BYTES, 1e6); 20]).await;
        let step = at(50, 50 + round as i32 % 10);
        speaker.commit(walk(step)).await;
        watcher.sees_at(seen, &speaker, step).await;
    }

    // The kernel's socket buffers take a few megabytes of the forty.
    let edge = &stage.edges[0];
    let carried = edge.metric("edge_link_received_bytes_total").await.unwrap();
    let held = edge.metric("edge_buffered_bytes").await.unwrap();
    assert!(carried < 12e6 && held < 4e6, "the link carried {carried} bytes, and the edge holds {held}");
    sleeper.limit_reading(None);
    sleeper.until("to catch up", |state| (state.core.rows(heard)?.len() >= LINES).then_some(())).await;
    assert_eq!(sleeper.state().lines_opened, 1);
    stage.finish().await;
}

async fn load_props(cluster: &Cluster, count: usize, bytes: usize) {
    let table = cluster.game().schema.table_named("prop").unwrap().id;
    let cells = Cells::numbered([Value::Point(at(150, 50)), crate::harness::stage::noise(bytes)]);
    cluster.operator.load(vec![NewRow { table, key: None, cells }; count]).await.unwrap();
}

#[tokio::test]
async fn a_snapshot_of_48_mb_arrives_whole_beside_live_clients() {
    const PROPS: usize = 1200;
    let mut stage = Stage::with(Shape { grid: Shape::default().grid, ..shape(2, 1) }).await;
    until_edges_use(&stage, 2).await;
    load_props(&stage, PROPS, 40_000).await;
    let (walker, watcher) = (stage.player(at(50, 50)).await, stage.player(at(50, 50)).await);
    let seen = watcher.subscribe(view_of("player", 20)).await;

    let onlooker = stage.onlooker(0);
    let city = request("city", [Value::Point(at(100, 0)), Value::Point(at(199, 99))]);
    let (mut steps, props) = (0, onlooker.act(|core, _| core.subscribe(city.0, city.1)));
    let arrived = async || {
        steps += 1;
        walker.commit_all(vec![walk(at(50, 50 + steps % 10))]).await;
        watcher.sees_at(seen, &walker, at(50, 50 + steps % 10)).await;
        (onlooker.state().core.rows(props)?.len() == PROPS).then_some(())
    };
    eventually("the snapshot", arrived).await;
    for player in [&walker, &watcher, &onlooker] {
        assert!(
            !player.state().events.iter().any(|it| matches!(it, Event::Disconnected(_) | Event::Reset(_)))
        );
    }
    let freed = async || (total(&stage.edges, "edge_buffered_bytes").await < 1e6).then_some(());
    eventually("the edge to free the snapshot", freed).await;
    stage.finish().await;
}
