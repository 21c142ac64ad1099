//! The calls and queries of `stealth.ts`, in which a hidden scout is seen only by its own team. The checker's R1 and R7
//! find any row or change that reaches another.

use crate::dice::Dice;
use crate::game::Edition;
use crate::scenario::Scenario;
use zonedb_model::{Cells, Point, Value};

/// Nearly two calls in three have to do with scouts.
pub fn call(scenario: &Scenario, dice: &mut Dice) -> Option<(&'static str, Vec<Value>)> {
    if scenario.edition != Edition::Stealth {
        return None;
    }
    let scout = Value::Int(dice.roll(1..=8));
    let unless_null = |value, dice: &mut Dice| if dice.chance(0.1) { Value::Null } else { value };
    match dice.roll(0..100) {
        0..40 => {
            let [x, y] = [(); 2].map(|()| scenario.grid.zone_mm + dice.roll(-40_000..10_000));
            Some(("sneak", vec![scout, Value::Point(scenario.grid.world().nearest(Point { x, y }))]))
        }
        40..48 => Some(("defect", vec![scout, unless_null(Value::Int(dice.roll(0..3)), dice)])),
        48..56 => Some(("cloak", vec![scout])),
        56..62 => Some(("playAs", vec![unless_null(scout, dice)])),
        _ => None,
    }
}

pub fn query(dice: &mut Dice) -> (&'static str, Cells) {
    let nearest = if dice.chance(0.3) { Value::Int(dice.roll(1..4)) } else { Value::Null };
    (dice.pick(&["played", "scouted"]), Cells::numbered([Value::Float(dice.pick(&[30.0, 100.0])), nearest]))
}
