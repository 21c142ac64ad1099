//! Changes and reads the shared table of `sharing.ts`, and checks that each reader saw the version that it logged.

use crate::bot::anywhere;
use crate::dice::Dice;
use crate::game::Edition;
use crate::operator::Task;
use crate::scenario::Scenario;
use crate::sim::{Phase, Sim};
use std::collections::BTreeMap;
use zonedb_format::log::{Cause, Change, Story, Txn};
use zonedb_format::request::{Ask, Outcome};
use zonedb_format::shared::Upload;
use zonedb_model::{Cells, ColumnId, Key, Position, RowId, ShardId, Value};

const VALUE: ColumnId = ColumnId(1);

/// What the logs have shown of the prices so far.
#[derive(Default)]
pub struct PriceTally {
    values: BTreeMap<RowId, i64>,
    /// What `appraise` must return at each version but the first, which is empty.
    sums: BTreeMap<Position, i64>,
    /// The version that each run of `appraise` logged, and what it returned.
    appraisals: Vec<(Option<Position>, f64)>,
}

impl PriceTally {
    pub fn record(&mut self, shard: ShardId, shared: ShardId, txn: &Txn, story: &Story) {
        if let Cause::Call { name, outcome: Outcome::Committed(sum), .. } = &story.cause
            && name == "appraise"
        {
            self.appraisals.push((story.reads.get(shared), sum.as_number().unwrap_or(f64::NAN)));
        }
        if shard != shared {
            return;
        }
        for change in &txn.changes {
            let cells = match change {
                Change::Insert(row) => &row.cells,
                Change::Update { new, .. } => new,
                _ => {
                    self.values.remove(&change.row());
                    continue;
                }
            };
            self.values.extend(cells.get(VALUE).and_then(|it| it.as_int()).map(|it| (change.row(), it)));
        }
        let sum = self.values.iter().map(|(id, value)| id.key().0 as i64 * value).sum();
        self.sums.extend(story.reads.get(shared).map(|version| (version, sum)));
    }
}

/// Now and then, a call that reads or changes the prices.
pub fn call(scenario: &Scenario, dice: &mut Dice) -> Option<(&'static str, Vec<Value>)> {
    if scenario.edition != Edition::Sharing {
        return None;
    }
    match dice.roll(0..100) {
        0..2 if scenario.spares_zones => None,
        0..2 => Some(("reprice", [dice.roll(1..10), dice.roll(0..100)].map(Value::Int).into())),
        2..15 => Some(("appraise", vec![Value::Point(anywhere(scenario.grid, dice))])),
        15..30 => Some(("appraise", vec![])),
        _ => None,
    }
}

pub fn query(dice: &mut Dice) -> (&'static str, Cells) {
    let (name, arg) = match dice.roll(0..4) {
        0 => ("prices", Value::Null),
        1 => ("prices", Value::Int(dice.roll(0..100))),
        2 => ("somePrices", Value::List((0..3).map(|_| Value::Int(dice.roll(1..10))).collect())),
        _ => ("dearest", Value::Int(dice.roll(1..6))),
    };
    (name, Cells::numbered([arg]))
}

impl Sim {
    /// Sends the next part of the operator's change to the prices. During the storm it begins one change after another,
    /// and abandons some half way.
    pub fn upload_prices(&mut self) {
        if self.scenario.edition != Edition::Sharing || self.operator.is_uploading() {
            return;
        }
        let is_stormy = matches!(self.phase, Phase::Stormy { .. });
        let is_done = self.scenario.spares_zones && !self.auditor.prices.sums.is_empty();
        if is_stormy && !is_done && self.dice.chance(if self.operator.parts.is_empty() { 0.5 } else { 0.05 })
        {
            let schema = &self.scenario.edition.game(1).schema;
            let table = schema.table_named("price").expect("the game has prices").id;
            let cells = Cells::new([(VALUE, Value::Int(self.dice.roll(0..100)))]);
            let edit = |key| {
                (RowId::new(table, Key(key)), (key <= 4 || self.dice.chance(0.6)).then(|| cells.clone()))
            };
            let edits = (1..10).map(edit).collect();
            let base = self.auditor.prices.sums.keys().next_back().copied().unwrap_or_default();
            let parts =
                Upload::parts(self.dice.bits(), base, &[table], edits, self.dice.pick(&[100, 200, 2_000]));
            self.operator.parts = parts.into();
        }
        if let Some(part) = self.operator.parts.pop_front() {
            self.add_and_attempt(Task::Ask(self.scenario.grid.shared_shard(), Ask::Upload(part)));
        }
    }

    /// Fails if a run of `appraise` saw anything but the version that it logged.
    pub fn check_appraisals(&self) -> Result<(), String> {
        let PriceTally { sums, appraisals, .. } = &self.auditor.prices;
        for &(version, sum) in appraisals {
            let true_sum = version.and_then(|it| sums.get(&it).copied().or((it == Position(0)).then_some(0)));
            if true_sum.map(|it| it as f64) != Some(sum) {
                return Err(format!(
                    "a call logged version {version:?}, and saw {sum}, not {true_sum:?} (D1)"
                ));
            }
        }
        Ok(())
    }
}
