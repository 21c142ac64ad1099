//! The search by an indexed column that the console uses, on real processes.

use crate::harness::{Cluster, eventually};
use crate::types::{publish, start};
use std::time::Duration;
use zonedb_format::lookup::Matches;
use zonedb_model::{ShardId, Value};

/// The first zone makes two clans, whose heroes jump to a random zone twenty times a second.
const ROAMING: &str = r#"import { everyRow, migrate, onZoneStart, t, table } from "zonedb";
export const hero = table({ id: t.key(), at: t.position(), clan: t.string().indexed(), luck: t.u32() });
export const spawn = onZoneStart((ctx) => {
  if (ctx.zone.centre.x > 100 || ctx.zone.centre.y > 100) return;
  for (let luck = 1; luck <= 41; luck++) ctx.insert(hero, { at: ctx.zone.centre, clan: luck <= 20 ? "few" : "many", luck });
});
export const roam = everyRow(hero, 50, (ctx, me) => {
  const luck = (me.luck * 48271) % 2147483647;
  ctx.update(hero, me.id, { luck, at: { x: luck % 199, y: luck % 197 } });
});
"#;

async fn clan(cluster: &Cluster, name: &str, patience: Duration) -> zonedb_operator::Result<Matches> {
    let map = cluster.operator.map().await?;
    let hero = map.game.schema.table_named("hero").unwrap();
    let column = (hero.id, hero.column_named("clan").unwrap());
    cluster.operator.look_up(&map, column, Value::Text(name.into()), patience).await
}

/// The first answer that any search gets.
async fn count(cluster: &Cluster, name: &str) -> (usize, bool) {
    let found =
        eventually("an answer", async || clan(cluster, name, Duration::from_secs(60)).await.ok()).await;
    (found.rows.len(), found.has_more)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_search_finds_each_row_once_while_they_all_cross_borders_or_names_the_zones_that_it_lacks() {
    let mut cluster = start(ROAMING).await;
    eventually("the heroes", async || (count(&cluster, "few").await.0 > 0).then_some(())).await;
    assert_eq!([count(&cluster, "many").await, count(&cluster, "Few").await], [(20, true), (0, false)]);
    for _ in 0..3 {
        assert_eq!(count(&cluster, "few").await, (20, false));
        // The other nodes' zones answer at once, and rows reach them from this one's before those answer.
        let writer = cluster.writer(ShardId(0)).await;
        cluster.nodes[writer].kill();
        assert_eq!(count(&cluster, "few").await, (20, false));
        cluster.nodes[writer].start();
        cluster.wait_ready().await;
    }

    publish(&cluster, &format!("{ROAMING}export const bad = migrate(hero, () => {{ throw 1 }});")).await;
    let doubt =
        async || clan(&cluster, "few", Duration::from_secs(60)).await.ok().filter(|it| it.is_migrating);
    eventually("the migration to be mentioned", doubt).await;

    cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let names_them = |error: &String| error.contains("no writer answers for shard 0 (zone 0, 0), shard 1");
    let error = async || Some(clan(&cluster, "few", Duration::from_secs(1)).await.unwrap_err().to_string());
    eventually("the zones to be named", async || error().await.filter(names_them)).await;
}
