//! The arena game, played by bots while nodes, gateways and edges are killed.

use crate::harness::bots::{Bot, Bots, Plays};
use crate::harness::eventually;
use crate::harness::stage::Stage;
use serde_json::{Value as Json, json};
use std::path::Path;
use std::time::Duration;
use zonedb_checker::ShardLog;
use zonedb_format::log::{Cause, Change, Fate};
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Grid, Key, RowId};
use zonedb_protocol::{Answer, SubscriptionId};
use zonedb_script::Sources;

/// So small that most blobs are near a border.
const GRID: Grid = Grid { columns: 3, rows: 3, zone_mm: 16_000 };
const PLAYERS: u64 = 12;
const STEER_EVERY: Duration = Duration::from_millis(100);

struct Hunter {
    bot: Bot,
    view: SubscriptionId,
}

impl Plays for Hunter {
    /// Heads for the nearest thing that it can eat, and joins again if it has been eaten.
    async fn take_turn(&mut self) -> bool {
        tokio::time::sleep(STEER_EVERY).await;
        let (bot, blobs) = (&self.bot, self.bot.rows(self.view, "blob"));
        let Some(own) = blobs.iter().find(|blob| blob["id"] == bot.player.key.0) else {
            return bot.call("join", json!({ "name": "bot" })).await.position().is_some();
        };
        let number = |value: &Json| value.as_f64().unwrap();
        let offset = |row: &Json| ["x", "y"].map(|axis| number(&row["at"][axis]) - number(&own["at"][axis]));
        let pellets = bot.rows(self.view, "pellet");
        let meals =
            blobs.iter().chain(&pellets).filter(|row| 1.25 * number(&row["mass"]) <= number(&own["mass"]));
        let [x, y] = meals.map(offset).min_by_key(|[x, y]| (x.hypot(*y) * 1000.0) as u64).unwrap_or_default();
        bot.call("steer", json!({ "course": { "x": x, "y": y } })).await.position().is_some()
    }
}

/// What the logs say of the world's mass.
#[derive(Debug, Default)]
struct Audit {
    /// The mass that requests took out of their zones, and that replies brought into theirs.
    taken: i64,
    brought: i64,
    pellets_eaten_over_borders: usize,
    blobs_eaten_over_borders: usize,
}

impl Audit {
    /// Only a request or a reply may change the mass that a zone has, with what has departed from it.
    fn add(&mut self, schema: &Schema, log: &ShardLog) {
        let mass = |id: RowId, cells: &Cells| {
            let column = schema.table(id.table()).unwrap().column_named("mass").unwrap();
            cells.get(column.id).map_or(0, |mass| mass.as_int().unwrap())
        };
        let gain = |change: &Change| match change {
            Change::Insert(row) => mass(row.id, &row.cells),
            Change::Delete(row) => -mass(row.id, &row.cells),
            Change::Update { id, old, new } => mass(*id, new) - mass(*id, old),
            Change::Depart { transit, old } => {
                mass(transit.row.id, &transit.row.cells)
                    - old.as_ref().map_or(0, |old| mass(transit.row.id, old))
            }
            _ => 0,
        };
        for (txn, story) in log.batches.iter().flat_map(|batch| batch.txns().zip(batch.stories())) {
            let (gained, cause) = (txn.unwrap().changes.iter().map(gain).sum::<i64>(), story.unwrap().cause);
            let Cause::Message { row_message, fate } = &cause else {
                assert_eq!(gained, 0, "in shard {}, by {cause:?}", log.shard);
                continue;
            };
            assert!(!matches!(fate, Fate::Returned { .. } | Fate::Dead { .. }), "{cause:?}");
            self.taken -= gained.min(0);
            self.brought += gained.max(0);
            if gained < 0 && row_message.id.shard != log.shard {
                self.pellets_eaten_over_borders += usize::from(row_message.handler == "eatPellet");
                self.blobs_eaten_over_borders += usize::from(row_message.handler == "eatBlob");
            }
        }
    }
}

#[tokio::test]
async fn mass_is_conserved_and_every_promise_holds_while_servers_are_killed() {
    let sources = Sources::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../games/arena")).unwrap();
    let mut stage = Stage::for_bots(zonedb_script::compile(&sources, None).unwrap(), GRID).await;
    let mut hunters = Vec::new();
    for key in (1..=PLAYERS).map(Key) {
        let bot = stage.bot(key);
        bot.subscribe("leaders", json!({})).await;
        hunters.push(Hunter { view: bot.subscribe("view", json!({})).await, bot });
    }
    let bots = Bots::start(hunters);
    stage.kill_servers_under(&bots).await;
    for Hunter { bot, .. } in bots.stop().await {
        let has_left =
            async || matches!(bot.call("leave", json!({})).await, Answer::Committed { .. }).then_some(());
        eventually("a bot to leave", has_left).await;
    }

    let is_conserved = async || {
        let mut total = 0;
        for table in ["blob", "pellet", "reserve"] {
            total += stage.table(table).await.values().map(|row| row["mass"].as_i64().unwrap()).sum::<i64>();
        }
        (total == 0).then_some(())
    };
    eventually("the rows' mass to add up to zero", is_conserved).await;
    let (record, verdict) = stage.finish_with_record().await;
    let mut audit = Audit::default();
    record.logs.iter().for_each(|log| audit.add(&record.setting.schema, log));
    println!("{audit:?}, {verdict}");
    assert_eq!(audit.taken, audit.brought);
    assert!(audit.pellets_eaten_over_borders > 0 && audit.blobs_eaten_over_borders > 0, "{audit:?}");
    assert!(verdict.counts.ticks > 0 && verdict.counts.searches > 0, "{verdict}");
    for node in &stage.nodes {
        assert_eq!(node.metric("tick_failures_total").await, Some(0.0));
    }
}
