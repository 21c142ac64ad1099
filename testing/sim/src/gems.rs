//! The calls and queries of `gems.ts`, whose rows have owners of two tables. The checker needs nothing new for those.

use crate::bot::anywhere;
use crate::dice::Dice;
use crate::game::Edition;
use crate::scenario::Scenario;
use zonedb_model::{Cells, Value};

fn key(dice: &mut Dice) -> Value {
    Value::Int(dice.roll(1..=3))
}

/// Nearly every other call has to do with gems.
pub fn call(scenario: &Scenario, dice: &mut Dice) -> Option<(&'static str, Vec<Value>)> {
    if scenario.edition != Edition::Gems {
        return None;
    }
    let to = vec![key(dice), Value::Bool(dice.chance(0.5))];
    match dice.roll(0..100) {
        0..3 => Some(("cutGem", to)),
        3..25 => Some(("passGem", to)),
        25..37 => Some(("payOut", [vec![key(dice)], to].concat())),
        37..44 => Some(("moveBank", vec![key(dice), Value::Point(anywhere(scenario.grid, dice))])),
        44 => Some(("moveBank", vec![key(dice)])),
        _ => None,
    }
}

pub fn query(dice: &mut Dice) -> (&'static str, Cells) {
    (dice.pick(&["pouch", "deposits"]), Cells::numbered([key(dice)]))
}
