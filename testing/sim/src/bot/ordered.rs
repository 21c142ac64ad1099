//! The calls and queries of `ordered.ts`.

use super::{anywhere, corners, player};
use crate::dice::Dice;
use crate::scenario::Scenario;
use zonedb_model::{Cells, Value};

/// Changes the bot's badge, or deletes it.
pub fn call(scenario: &Scenario, dice: &mut Dice) -> (&'static str, Vec<Value>) {
    if dice.chance(0.05) {
        return ("unpin", vec![]);
    }
    let at = Value::Point(anywhere(scenario.grid, dice));
    let friends = Value::List((0..dice.roll(0..6)).map(|_| player(scenario, dice)).collect());
    let motto = Value::Text(dice.pick(&["", "a", "ab", "é"]).into());
    let args = [(0.3, at), (0.8, player(scenario, dice)), (0.5, friends), (0.8, motto)];
    ("wear", args.map(|(chance, value)| sometimes(chance, value, dice)).into())
}

pub fn query(scenario: &Scenario, dice: &mut Dice) -> (&'static str, Cells) {
    let name = dice.pick(&["party", "allies", "ranking", "weakest"]);
    let [limit, from] = [dice.roll(1..5), dice.roll(50..1_100)].map(Value::Int);
    let mut args = vec![sometimes(0.8, limit, dice), sometimes(0.3, from, dice)];
    if name == "weakest" {
        args.extend(corners(scenario.grid, dice));
        args.push(sometimes(0.4, player(scenario, dice), dice));
    }
    (name, Cells::numbered(args))
}

fn sometimes(chance: f64, value: Value, dice: &mut Dice) -> Value {
    if dice.chance(chance) { value } else { Value::Null }
}
