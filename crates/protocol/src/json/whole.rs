//! JSON has one kind of number, and some writers, such as Godot's, spell a whole one `2.0`.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use serde_json::Value as Json;

/// From here on, a float may have been rounded from another integer.
const EXACT_BELOW: f64 = (1u64 << 53) as f64;

pub(super) fn integer(json: &Json) -> Option<i64> {
    let exact = || json.as_f64().filter(|float| float.fract() == 0.0 && float.abs() < EXACT_BELOW);
    json.as_i64().or_else(|| exact().map(|float| float as i64))
}

/// Deserializes a member that is an integer, or an object of integers.
pub fn whole<'de, D: Deserializer<'de>, T: DeserializeOwned>(deserializer: D) -> Result<T, D::Error> {
    let respell = |json: &mut Json| integer(json).into_iter().for_each(|number| *json = number.into());
    let mut json = Json::deserialize(deserializer)?;
    match &mut json {
        Json::Object(members) => members.values_mut().for_each(respell),
        other => respell(other),
    }
    T::deserialize(json).map_err(D::Error::custom)
}
