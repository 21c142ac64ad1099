//! The guide's warehouse, through publishes, restarts and kills. `WAREHOUSE_SEED` chooses another order of them.

use super::{Store, backed_up_past, now, stdout};
use crate::harness::{Cluster, Process, Shape, eventually, zonedb};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rusqlite::types::Value as Sql;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;
use zonedb_script::Sources;

const GUIDE: &str = include_str!("../../../../../docs/guides/warehouse.md");

/// The guide's block of code with this index among those of its language.
fn block(language: &str, index: usize) -> &'static str {
    GUIDE.split(&format!("```{language}\n")).nth(index + 1).unwrap().split("```").next().unwrap()
}

/// Runs the guide's script for these tables, and opens its warehouse.
pub fn feed(store: &Store, tables: &str) -> rusqlite::Connection {
    stdout(run_script(store, tables));
    open_warehouse(store)
}

pub fn open_warehouse(store: &Store) -> rusqlite::Connection {
    rusqlite::Connection::open(store.folder.path().join("warehouse.sqlite")).unwrap()
}

pub fn run_script(store: &Store, tables: &str) -> Output {
    let folder = store.folder.path();
    std::fs::write(folder.join("load.py"), block("python", 0)).unwrap();
    let binaries = Path::new(env!("CARGO_BIN_EXE_zonedb")).parent().unwrap();
    let path = format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap());
    let mut script = Command::new("sh");
    script.args(["-c", &block("sh", 0).replace("--tables player", &format!("--tables {tables}"))]);
    script.env("PATH", &path).env("BACKUP", &store.location).current_dir(folder).output().unwrap()
}

/// By key: how much a column has gained, by the guide's first query.
pub fn gains(warehouse: &rusqlite::Connection, table: &str, column: &str) -> Vec<(i64, i64)> {
    let query =
        block("sql", 0).replace("'player'", &format!("'{table}'")).replace("$.gold", &format!("$.{column}"));
    let mut query = warehouse.prepare(&query).unwrap();
    Vec::from_iter(query.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap))
}

/// By key and column. Text that is JSON is parsed.
type Cells = BTreeMap<(i64, String), Json>;

fn parsed(text: &str) -> Json {
    serde_json::from_str(text).unwrap_or_else(|_| text.into())
}

/// By the guide's second query.
pub fn warehouse_cells(warehouse: &rusqlite::Connection, table: &str) -> Cells {
    let mut query = warehouse.prepare(&block("sql", 1).replace("'player'", &format!("'{table}'"))).unwrap();
    let cell = |row: &rusqlite::Row| {
        let value = match row.get(2)? {
            Sql::Integer(int) => json!(int),
            Sql::Null => Json::Null,
            Sql::Text(text) => parsed(&text),
            other => panic!("{other:?}"),
        };
        Ok(((row.get(0)?, row.get(1)?), value))
    };
    query.query_map([], cell).unwrap().map(Result::unwrap).collect()
}

pub async fn world_cells(cluster: &Cluster, table: &str) -> Cells {
    let rows = stdout(cluster.cli(&["sql", "--format", "json", &format!("select * from {table}")]).await);
    let mut cells = Cells::new();
    for line in rows.lines() {
        let mut row: BTreeMap<String, Json> = serde_json::from_str(line).unwrap();
        let key = row.remove("id").unwrap().as_i64().unwrap();
        cells.extend(row.into_iter().map(|(name, it)| ((key, name), it.as_str().map_or(it.clone(), parsed))));
    }
    cells
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The players' table gets another name, and then a new table takes its first.
    PassName,
    RenameGold,
    RetypeGold,
    AddColumn,
    DropAndDeclareBonus,
    GrowTypes,
    RetypeWithoutAgent,
    RestartEverything,
    KillFeed,
}

/// What publishes have made of the game. Its tick pays the players, moves them across borders, and gives them items.
#[derive(Default)]
struct Game {
    is_renamed: bool,
    has_accounts: bool,
    gold_renames: u32,
    retypes: u32,
    added: u32,
    bonuses: u32,
    lacks_bonus: bool,
    growths: u32,
    is_still: bool,
}

impl Game {
    fn players(&self) -> &'static str {
        if self.is_renamed { "hero" } else { "player" }
    }

    fn gold(&self) -> String {
        format!("gold{}", self.gold_renames)
    }

    /// `renamed` is the table or the column that this publish renames.
    fn source(&self, renamed: &str) -> String {
        let (players, gold) = (self.players(), self.gold());
        let was = |name: String| if renamed == name { format!(".was('{name}')") } else { String::new() };
        let (table_was, gold_was) =
            (was("player".into()), was(format!("gold{}", self.gold_renames.wrapping_sub(1))));
        let each = |count: u32, part: &dyn Fn(u32) -> String| String::from_iter((0..count).map(part));
        let added = each(self.added, &|n| format!("added{n}: t.u32().default({}), ", 4711 + n));
        let fields = each(self.growths, &|n| format!("field{n}: t.u32().default({}), ", 7 + n));
        let states = if self.growths > 0 {
            "{ idle: {}, armed: { blade: t.u8().default(3) } }"
        } else {
            "'idle', 'armed'"
        };
        let armed = if self.growths > 0 { "{ kind: 'armed', blade: 9 }" } else { "'armed'" };
        let migrations = each(self.retypes, &|n| {
            format!("export const double{n} = migrate({players}, (old) => ({{ {gold}: 2 * old.{gold} }}));\n")
        });
        let (bonus, pay_bonus) = match self.lacks_bonus {
            true => Default::default(),
            false => (
                format!("bonus: t.u32().default({}), ", self.bonuses),
                "...(me.id % 2 ? { bonus: 500 } : {}), ",
            ),
        };
        let pay_bonus = if self.bonuses > 0 { "" } else { pay_bonus };
        let accounts = if self.has_accounts {
            "export const player = table({ id: t.key(), name: t.string() });"
        } else {
            ""
        };
        let tick = format!(
            "export const pay = everyRow({players}, 20, (ctx, me) => {{
                const at = {{ x: (me.at.x + 3) % 199, y: me.at.y }};
                ctx.update({players}, me.id, {{ {pay_bonus}at, {gold}: me.{gold} + 1 }});
                if (me.{gold} % 50 == 0) ctx.insert(item, {{ at: {{ owner: me.id }}, stats: {{ weight: 1 }}, state: {armed} }});
            }});"
        );
        format!(
            "import {{ everyRow, migrate, t, table }} from 'zonedb';
            export const {players} = table({{
                id: t.key(), at: t.position(), {bonus}{added}{gold}: t.int(0, {}).default(0){gold_was},
            }}){table_was};
            export const item = table({{
                id: t.key(), at: t.owner({players}), stats: t.struct({{ {fields}weight: t.u8() }}), state: t.enum({states}),
            }});
            {accounts}\n{migrations}{}",
            10_u64.pow(12) - u64::from(self.retypes),
            if self.is_still { "" } else { &tick },
        )
    }
}

struct World {
    cluster: Cluster,
    store: Store,
    agent: Process,
    game: Game,
    random: SmallRng,
    last_key: u32,
}

impl World {
    async fn publish(&mut self, renamed: &str, flags: &[&str]) {
        std::fs::write(self.cluster.folder().join("index.ts"), self.game.source(renamed)).unwrap();
        stdout(self.cluster.cli(&[&["publish"], flags].concat()).await);
        tokio::time::sleep(Duration::from_millis(self.random.random_range(0..200))).await;
    }

    async fn load(&mut self, table: &str, mut row: Json) {
        self.last_key += 1;
        row["id"] = json!(self.last_key);
        let name = format!("{}.jsonl", self.last_key);
        std::fs::write(self.cluster.folder().join(&name), json!({ "table": table, "row": row }).to_string())
            .unwrap();
        stdout(self.cluster.cli(&["load", &name]).await);
    }

    async fn add_player(&mut self) {
        let at = json!({ "x": self.random.random_range(0..199), "y": self.random.random_range(0..199) });
        self.load(self.game.players(), json!({ "at": at })).await;
    }

    /// The game's source has one name for the column in all its migrations, so none may be left to run at a rename.
    async fn finish_migrations(&self) {
        let is_done =
            async || self.cluster.operator.status().await.ok()?.migrations().is_empty().then_some(());
        eventually("the migrations to end", is_done).await;
    }

    async fn retype(&mut self) {
        self.game.retypes += 1;
        self.publish("", &[]).await;
    }

    async fn take(&mut self, step: Step) {
        match step {
            Step::PassName => {
                self.game.is_renamed = true;
                self.publish("player", &[]).await;
                self.game.has_accounts = true;
                self.publish("", &[]).await;
                self.load("player", json!({ "name": "Ada" })).await;
            }
            Step::RenameGold => {
                self.finish_migrations().await;
                let former = self.game.gold();
                self.game.gold_renames += 1;
                self.publish(&former, &[]).await;
            }
            Step::RetypeGold => self.retype().await,
            Step::AddColumn => {
                self.game.added += 1;
                self.publish("", &[]).await;
            }
            Step::DropAndDeclareBonus => {
                self.game.lacks_bonus = true;
                self.publish("", &["--drop", &format!("{}.bonus", self.game.players())]).await;
                (self.game.lacks_bonus, self.game.bonuses) = (false, self.game.bonuses + 1);
                self.publish("", &[]).await;
            }
            Step::GrowTypes => {
                self.game.growths += 1;
                self.publish("", &[]).await;
            }
            Step::RetypeWithoutAgent => {
                self.agent.kill();
                self.retype().await;
                self.retype().await;
                self.agent.start();
            }
            Step::RestartEverything => {
                self.agent.kill();
                self.cluster.nodes.iter_mut().for_each(Process::kill);
                self.cluster.nodes.iter_mut().for_each(Process::start);
                self.cluster.wait_ready().await;
                self.add_player().await;
                // By then the nodes would have trimmed their logs.
                tokio::time::sleep(Duration::from_secs(6)).await;
                self.agent.start();
            }
            Step::KillFeed => {
                let folder = self.store.folder.path();
                let output = File::create(folder.join("spool/killed")).unwrap();
                let mut command = zonedb();
                command.args(["log", "--from", &self.store.location, "--tables", "player,item", "--follow"]);
                let mut feed = command
                    .args(["--cursor", "cursor.json"])
                    .current_dir(folder)
                    .stdout(output)
                    .spawn()
                    .unwrap();
                tokio::time::sleep(Duration::from_millis(self.random.random_range(0..1500))).await;
                feed.kill().unwrap();
                feed.wait().unwrap();
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_guides_warehouse_equals_the_world_after_publishes_restarts_and_kills() {
    use Step::*;
    let seed = std::env::var("WAREHOUSE_SEED").map_or(1, |seed| seed.parse().unwrap());
    let game = Some(zonedb_script::compile(&Sources::single(&Game::default().source("")), None).unwrap());
    let shape = Shape { game, gateways: 0, retention: Duration::from_secs(1), ..Shape::default() };
    let (cluster, store) = (Cluster::start(shape).await, Store::in_folder());
    let (agent, random) = (store.agent(&cluster), SmallRng::seed_from_u64(seed));
    let mut world = World { cluster, store, agent, game: Game::default(), random, last_key: 0 };
    world.agent.start();
    backed_up_past(&world.cluster, now()).await;
    feed(&world.store, "player,item");
    for _ in 0..4 {
        world.add_player().await;
    }
    let mut steps = [
        PassName,
        RenameGold,
        RetypeGold,
        RetypeGold,
        AddColumn,
        DropAndDeclareBonus,
        GrowTypes,
        RetypeWithoutAgent,
        RestartEverything,
        KillFeed,
    ];
    steps.shuffle(&mut world.random);
    for step in steps {
        world.take(step).await;
        if world.random.random() {
            feed(&world.store, "player,item");
        }
    }
    world.game.is_still = true;
    world.publish("", &[]).await;
    world.take(AddColumn).await;
    world.finish_migrations().await;
    world.load("player", json!({ "name": "Bob" })).await;
    backed_up_past(&world.cluster, now()).await;

    let warehouse = feed(&world.store, "player,item");
    for table in ["hero", "player", "item"] {
        let cells = world_cells(&world.cluster, table).await;
        assert!(!cells.is_empty());
        assert_eq!(warehouse_cells(&warehouse, table), cells, "{table} after {steps:?}");
    }
    let (gold, cells) = (world.game.gold(), world_cells(&world.cluster, "hero").await);
    let balances = cells
        .iter()
        .filter(|((_, name), _)| *name == gold)
        .map(|((key, _), it)| (*key, it.as_i64().unwrap()));
    assert_eq!(gains(&warehouse, "hero", &gold), Vec::from_iter(balances), "after {steps:?}");
}
