//! Random ordinary edits of a game, across restores and moves. Each is refused, or leaves the rows that a model predicts.
//!
//! The model is that each migration, start hook and yearly tick takes effect once, from the first game that has it, whatever
//! it is called and wherever it is declared. `EDIT_SEEDS=10..20` runs other seeds.

use super::files::bare;
use super::games::rows;
use super::{Store, backed_up_past, now, stdout};
use crate::harness::{Cluster, eventually, take_turn};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::process::Output;

const TABLES: &str = "import { t, table } from 'zonedb';
    export const hero = table({ id: t.key(), had: t.list(t.u32()) }), boss = table({ id: t.key(), of: t.u32() });";
const HEAD: &str =
    "import { everyRow, migrate, onZoneStart } from 'zonedb'; import { boss, hero } from './tables';";
const FILES: usize = 2;

/// A function's number tells its kind, and it writes that number into the rows.
fn declaration(number: u64) -> String {
    match number % 3 {
        0 => format!("migrate(hero, (old) => ({{ had: [...old.had, {number}] }}))"),
        1 => format!("onZoneStart((ctx) => void ctx.insert(boss, {{ of: {number} }}))"),
        _ => format!(
            "everyRow(hero, 365 * 86400000, (ctx, {{ id, had }}) => ctx.update(hero, id, {{ had: [...had, {number}] }}))"
        ),
    }
}

#[derive(Clone, Debug, Default)]
struct Source {
    /// Each function's name and file, by its number.
    functions: BTreeMap<u64, (String, usize)>,
    /// The file that the entry imports, and fails to export.
    unexported: Option<usize>,
}

struct Studio {
    world: Cluster,
    /// Those that have been published, oldest first.
    sources: Vec<Source>,
    /// The functions that any of those has had.
    had: BTreeSet<u64>,
    dice: SmallRng,
    steps: Vec<String>,
}

impl Studio {
    fn roll(&mut self, sides: usize) -> usize {
        self.dice.random_range(0..sides)
    }

    fn pick<T: Clone>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let choices = Vec::from_iter(choices);
        choices.get(self.roll(choices.len().max(1))).cloned()
    }

    fn running(&self) -> Source {
        self.sources.last().cloned().unwrap_or_default()
    }

    async fn publish(&self, source: &Source, flags: &[&str]) -> Output {
        let write = |name: &str, text: &str| std::fs::write(self.world.folder().join(name), text).unwrap();
        let mut entry = "export * from './tables';".to_owned();
        for file in 0..FILES {
            let own = source.functions.iter().filter(|(_, it)| it.1 == file);
            let lines =
                own.map(|(number, (name, _))| format!("export const {name} = {};\n", declaration(*number)));
            write(&format!("part{file}.ts"), &format!("{HEAD}\n{}", String::from_iter(lines)));
            let verb = if source.unexported == Some(file) { "import * as unused" } else { "export *" };
            entry += &format!("{verb} from './part{file}';");
        }
        write("tables.ts", TABLES);
        write("index.ts", &entry);
        self.world.cli(&[&["publish"], flags].concat()).await
    }

    fn accept(&mut self, source: Source) {
        self.had.extend(source.functions.keys());
        self.sources.push(Source { unexported: None, ..source });
    }

    /// A migration cannot be deleted until the status shows that every row has had it.
    async fn insist(&mut self, source: Source, flags: &[&str]) {
        let what = format!("the last publish of {:?}", self.steps);
        eventually(&what, async || self.publish(&source, flags).await.status.success().then_some(())).await;
        self.accept(source);
    }

    /// Follows the advice to name the migrations that are spent, and no other.
    async fn attempt(&mut self, source: Source) {
        let mut output = self.publish(&source, &[]).await;
        if let Some((_, names)) =
            String::from_utf8_lossy(&output.stderr).into_owned().split_once("publish --spent ")
        {
            output = self.publish(&source, &["--spent", names.split('`').next().unwrap()]).await;
        }
        if output.status.success() {
            self.accept(source);
        }
    }

    async fn edit(&mut self) {
        let (mut source, file, name) = (self.running(), self.roll(FILES), format!("f{}", self.steps.len()));
        let (present, past) = (self.pick(source.functions.keys().copied()), self.pick(self.had.clone()));
        match (self.roll(9), present, past) {
            (0 | 1, Some(number), _) => {
                self.steps.push(format!("delete {number}"));
                source.functions.remove(&number);
                self.insist(source, &[]).await;
            }
            (2, Some(number), _) => {
                self.steps.push(format!("move {number} to file {file}"));
                source.functions.entry(number).and_modify(|it| it.1 = file);
                self.insist(source, &[]).await;
            }
            (3 | 4, _, Some(number)) => {
                self.steps.push(format!("export {number} as {name}"));
                source.functions.insert(number, (name, file));
                self.attempt(source).await;
            }
            (5, ..) => {
                self.steps.push(format!("add a function to file {file}, and lose that file's export"));
                source.functions.insert(3 * self.steps.len() as u64 + self.roll(3) as u64, (name, file));
                self.attempt(Source { unexported: Some(file), ..source }).await;
            }
            (6, ..) => {
                let index = self.roll(self.sources.len());
                self.steps.push(format!("return to source {index}"));
                self.attempt(self.sources[index].clone()).await;
            }
            _ => self.add(file).await,
        }
    }

    /// Adds a function that is really new, perhaps in the place of another.
    async fn add(&mut self, file: usize) {
        let (mut source, name) = (self.running(), format!("f{}", self.steps.len()));
        let number = 3 * (self.steps.len() + 1) as u64 + self.roll(3) as u64;
        let replaced = self.pick(source.functions.keys().copied()).filter(|_| self.roll(2) == 0);
        self.steps.push(format!("add {number} in the place of {replaced:?}"));
        source.functions.retain(|other, _| Some(*other) != replaced);
        source.functions.insert(number, (name.clone(), file));
        self.insist(source, &["--new-ticks", &name, "--new-migrations", &name]).await;
    }

    async fn restore(&mut self) {
        self.steps.push("restore".into());
        let store = Store::in_folder();
        let mut agent = store.agent(&self.world);
        agent.start();
        backed_up_past(&self.world, now()).await;
        let (restored, _) = store.restore(bare(), &["--replicas", "1"]).await;
        restored.wait_ready().await;
        self.world = restored;
    }

    async fn move_world(&mut self) {
        self.steps.push("move".into());
        stdout(self.publish(&self.running(), &["--pause"]).await);
        stdout(self.world.cli(&["export", "out"]).await);
        let old = std::mem::replace(&mut self.world, Cluster::start_out_of_turn(bare()).await);
        stdout(self.publish(&self.running(), &["--for-load"]).await);
        for file in ["boss.jsonl", "hero.jsonl"] {
            stdout(self.world.cli(&["load", old.folder().join("out").join(file).to_str().unwrap()]).await);
        }
        stdout(self.publish(&self.running(), &[]).await);
    }

    async fn check(&self) {
        let zones = self.world.shape.grid.zone_count();
        let times = |number: &u64| std::iter::repeat_n(*number, if number % 3 == 1 { zones } else { 1 });
        let wanted = Vec::from_iter(self.had.iter().flat_map(times));
        let effects = async || {
            let (heroes, bosses) = (rows(&self.world, "hero").await, rows(&self.world, "boss").await);
            let all =
                heroes[0]["had"].as_array().unwrap().iter().chain(bosses.iter().map(|boss| &boss["of"]));
            let mut all = Vec::from_iter(all.map(|number| number.as_u64().unwrap()));
            all.sort_unstable();
            Some(all).filter(|all| all.len() >= wanted.len())
        };
        let what = format!("the effects {wanted:?} of {:?}", self.steps);
        assert_eq!(eventually(&what, effects).await, wanted, "after {:?}", self.steps);
    }
}

async fn run(seed: u64) {
    let world = Cluster::start_out_of_turn(bare()).await;
    let steps = vec![format!("seed {seed}")];
    let mut studio = Studio {
        world,
        sources: Vec::new(),
        had: BTreeSet::new(),
        dice: SmallRng::seed_from_u64(seed),
        steps,
    };
    studio.insist(Source::default(), &[]).await;
    let hero = r#"{"table": "hero", "row": {"id": 1, "had": []}}"#;
    stdout(super::files::give(&studio.world, &["load", "first.jsonl"], hero).await);
    for step in 0..24 {
        match step {
            0..3 => studio.add(0).await,
            9 => studio.restore().await,
            14 | 19 => studio.move_world().await,
            _ => studio.edit().await,
        }
        studio.check().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ordinary_edit_is_refused_or_repeats_and_drops_nothing() {
    let seeds = std::env::var("EDIT_SEEDS").unwrap_or("0..3".into());
    let (first, end) = seeds.split_once("..").expect("a range, such as 10..20");
    let _turn = take_turn().await;
    futures_util::future::join_all((first.parse().unwrap()..end.parse().unwrap()).map(run)).await;
}
