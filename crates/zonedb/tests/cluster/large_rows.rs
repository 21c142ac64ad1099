//! A row that owns tens of megabytes makes log entries, envelopes and feed batches of that size. None of them
//! may stop a zone.

use crate::harness::relay::{Hold, Relays};
use crate::harness::{Cluster, Shape, eventually};
use serde_json::{Value as Json, json};
use zonedb_client::{Client, Error, Subscription};
use zonedb_model::{Grid, Key, ShardId};
use zonedb_script::Sources;

const CALLS: &str = r#"
export const hoard = call(player, { to: t.key() }, (ctx, { to }) => {
  const payload = new Uint8Array(60000);
  for (let i = 0; i < 50; i++) ctx.insert(item, { at: { owner: to }, payload });
});
export const litter = call(player, { to: t.key() }, (ctx, { to }) => {
  const payload = new Uint8Array(0);
  for (let i = 0; i < 5000; i++) ctx.insert(item, { at: { owner: to }, payload });
});
export const quit = call(player, {}, (ctx) => ctx.delete(player, ctx.caller));
export const perish = handler({}, (ctx) => ctx.delete(player, ctx.key));
export const doom = call(player, {}, (ctx) => ctx.setTimer(player, ctx.caller, perish, 300));
"#;

const WEST: ShardId = ShardId(0);
const EAST: ShardId = ShardId(1);
/// Twelve calls of `hoard` make 36 MB.
const HOARDS: usize = 12;
/// This many calls of `litter` make 65,000 rows, which is about as many as the limit on what one row owns allows.
const LITTERS: usize = 13;

/// A hoarder in the west who owns a great deal, and a neighbour in the east who follows the hoarder.
struct Scene {
    cluster: Cluster,
    relays: Relays,
    hoarder: Client,
    neighbour: Client,
    followed: Subscription,
    owned_rows: usize,
}

impl Scene {
    /// The hoarder owns 36 MB.
    async fn start() -> Self {
        Self::with_gifts("hoard", HOARDS, 50).await
    }

    async fn with_gifts(call: &str, calls: usize, rows_each: usize) -> Self {
        let sources = Sources::single(&format!("{}\n{CALLS}", zonedb_script::DRIFTMERE));
        let (game, relays) = (zonedb_script::compile(&sources, None).unwrap(), Relays::default());
        let grid = Grid { columns: 2, rows: 1, zone_mm: 100_000 };
        let shape = Shape { grid, game: Some(game), relays: Some(relays.clone()), ..Shape::default() };
        let cluster = Cluster::start(shape).await;
        let (hoarder, neighbour) = (cluster.client(Key(1)).await, cluster.client(Key(2)).await);
        commit(&hoarder, "join", json!({ "at": { "x": 50, "y": 50 } })).await;
        commit(&neighbour, "join", json!({ "at": { "x": 150, "y": 50 } })).await;
        // A zone cannot refuse rows that arrive, so gifts from another zone take a row past the limit on what it owns.
        for _ in 0..calls {
            commit(&neighbour, call, json!({ "to": 1 })).await;
        }
        let followed = neighbour.subscribe("follow", json!({ "players": [1] })).await.unwrap();
        let scene = Self { cluster, relays, hoarder, neighbour, followed, owned_rows: calls * rows_each };
        scene.until_hoard_is_in(WEST).await;
        scene
    }

    async fn until_hoard_is_in(&self, shard: ShardId) {
        let is_there = async || (self.cluster.rows(shard).await.len() > self.owned_rows).then_some(());
        eventually("the hoard to arrive", is_there).await;
    }

    async fn assert_hoarder_is_gone_and_both_zones_serve(&self) {
        let is_gone = async || self.followed.row("player", Key(1)).is_none().then_some(());
        eventually("the neighbour to see the hoarder go", is_gone).await;
        for x in [50, 150] {
            commit(&self.neighbour, "move", json!({ "to": { "x": x, "y": 60 } })).await;
        }
        let only_the_neighbour = async || {
            (self.cluster.rows(WEST).await.is_empty() && self.cluster.rows(EAST).await.len() == 1)
                .then_some(())
        };
        eventually("the hoard to be deleted", only_the_neighbour).await;
        self.cluster.wait_ready().await;
    }
}

/// Makes a call until it commits. A call that was answered unknown may thus run twice.
async fn commit(client: &Client, name: &str, args: Json) {
    let attempt = async || match client.call(name, args.clone()).await {
        Err(Error::Rejected { reason, .. }) => panic!("`{name}` was rejected: {reason}"),
        other => other.ok(),
    };
    eventually(&format!("`{name}` to commit"), attempt).await;
}

#[tokio::test]
async fn a_row_that_owns_36_mb_crosses_a_border_and_is_deleted_by_a_call() {
    let scene = Scene::start().await;
    commit(&scene.hoarder, "move", json!({ "to": { "x": 110, "y": 50 } })).await;
    scene.until_hoard_is_in(EAST).await;
    commit(&scene.hoarder, "quit", json!({})).await;
    scene.assert_hoarder_is_gone_and_both_zones_serve().await;
}

/// The entry takes three seconds to cross each link, which is far longer than any server waits for a heartbeat.
#[tokio::test]
async fn a_timer_deletes_a_row_that_owns_36_mb_over_links_of_100_mbit_s() {
    let scene = Scene::start().await;
    scene.relays.hold(Hold::Slowly(12_500_000));
    commit(&scene.hoarder, "doom", json!({})).await;
    scene.assert_hoarder_is_gone_and_both_zones_serve().await;
}

/// The cost of these transactions is in the number of rows and not in their bytes.
#[tokio::test]
async fn a_row_that_owns_65_000_small_rows_crosses_a_border_and_is_deleted_by_a_timer() {
    let scene = Scene::with_gifts("litter", LITTERS, 5000).await;
    commit(&scene.hoarder, "move", json!({ "to": { "x": 110, "y": 50 } })).await;
    scene.until_hoard_is_in(EAST).await;
    commit(&scene.hoarder, "doom", json!({})).await;
    scene.assert_hoarder_is_gone_and_both_zones_serve().await;
}

/// Row transfers have taken this row to four times the limit, which version 1f32755 also allowed. Its rows follow it in steps.
#[tokio::test]
async fn a_row_that_owns_250_000_small_rows_crosses_a_border_and_is_deleted_by_a_timer() {
    let scene = Scene::with_gifts("litter", 50, 5000).await;
    commit(&scene.hoarder, "move", json!({ "to": { "x": 110, "y": 50 } })).await;
    scene.until_hoard_is_in(EAST).await;
    commit(&scene.hoarder, "doom", json!({})).await;
    scene.assert_hoarder_is_gone_and_both_zones_serve().await;
}

/// The relays drop what earlier versions' links dropped, which leaves the folders as those versions left them.
#[tokio::test]
async fn a_zone_that_an_entry_over_32_mib_had_stopped_recovers_after_a_restart() {
    let mut scene = Scene::start().await;
    scene.relays.hold(Hold::LargerThan(32 << 20));
    commit(&scene.hoarder, "doom", json!({})).await;
    // On a busy machine the writer may have changed, so any node may be the one that has the entry.
    let is_stuck = |line: &str| {
        let bytes =
            line.split_once("an entry of ").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
        line.contains(&format!("shard {WEST} is NOT COMMITTING")) && bytes > Some(35_000_000_u64)
    };
    let has_it =
        async || scene.cluster.nodes.iter().any(|node| node.log().lines().any(is_stuck)).then_some(());
    eventually("the large entry", has_it).await;
    assert!(scene.cluster.rows(WEST).await.len() > 50 * HOARDS, "the entry has not committed");

    for node in &mut scene.cluster.nodes {
        node.terminate().await;
    }
    scene.relays.release();
    scene.cluster.nodes.iter_mut().for_each(|node| node.start());
    scene.assert_hoarder_is_gone_and_both_zones_serve().await;
}
