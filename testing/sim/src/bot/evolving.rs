//! The calls and the query whose declarations change between revisions.
//!
//! A bot names their arguments, and packs them by the schema that its client has at that moment, as generated
//! bindings do. The checker is told the names, so it notices an argument that reaches the game under another.

use super::{Deed, player};
use crate::dice::Dice;
use crate::scenario::Scenario;
use zonedb_client::Core;
use zonedb_model::schema::Field;
use zonedb_model::{Cells, Value};

type Named = Vec<(String, Value)>;

/// Gives every required parameter a value, and most optional ones.
fn pack(
    params: &[Field],
    dice: &mut Dice,
    mut value: impl FnMut(&str, &mut Dice) -> Value,
) -> (Cells, Named) {
    let given: Vec<_> = params.iter().filter(|param| !param.optional || dice.chance(0.6)).collect();
    let named: Named = given.iter().map(|param| (param.name.clone(), value(&param.name, dice))).collect();
    (Cells::new(given.iter().zip(&named).map(|(param, (_, value))| (param.id, value.clone()))), named)
}

/// The call's name and arguments, and the result that it must have. `None` for other deeds, and without a schema.
pub fn call(
    deed: Deed,
    core: &Core,
    scenario: &Scenario,
    dice: &mut Dice,
) -> Option<(String, Cells, Option<Value>)> {
    let calls = &core.schema()?.calls;
    match deed {
        Deed::Echo => {
            let echo = calls.iter().find(|call| call.name == "echo")?;
            let (args, named) = pack(&echo.params, dice, |_, dice| Value::Int(dice.roll(0..1_000)));
            let mut texts: Vec<_> = named
                .iter()
                .filter_map(|(name, value)| Some(format!("{name}={}", value.as_int()?)))
                .collect();
            texts.sort();
            Some((echo.name.clone(), args, Some(Value::List(texts.into_iter().map(Value::Text).collect()))))
        }
        Deed::Mark => {
            let mark = calls.iter().find(|call| call.name.starts_with("mark"))?;
            Some((mark.name.clone(), pack(&mark.params, dice, |_, dice| player(scenario, dice)).0, None))
        }
        _ => None,
    }
}

/// The arguments for the query `region`, for half of the subscriptions to a game that has it.
pub fn region(core: &Core, dice: &mut Dice) -> Option<(Cells, Named)> {
    let query = core.schema()?.query_named("region").filter(|_| dice.chance(0.5))?;
    Some(pack(&query.params, dice, |name, dice| {
        Value::Float(dice.roll(if name == "hp_above" { 0.0..30.0 } else { 40.0..100.0 }))
    }))
}
