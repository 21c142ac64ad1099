//! What the bindings of `zonedb generate --lang rust` are made of.
//!
//! Typed values pass through the protocol's JSON form, which names every field. So bindings hold no ids, and go on
//! working after a publish that only adds to the game.

use crate::{Change, Error, Row, Subscription};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use std::marker::PhantomData;
use zonedb_model::schema::Field;
use zonedb_protocol::ErrorCode;

pub use serde;
pub use zonedb_model::Key;

/// A row does not fit its type, or its query no longer shows its table, because the game has changed since the bindings were generated.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{table}` does not fit the bindings, so generate them again: {problem}")]
pub struct Outdated {
    pub table: String,
    pub problem: String,
}

/// A position in metres. The server keeps it to the millimetre.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
// Otherwise a place in a room would pass for one in the open world, in bindings that are older than the room.
#[serde(deny_unknown_fields)]
pub struct Point {
    pub x: f64,
    pub y: f64,
}

/// The place of a row that travels with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "ShownOwner")]
pub struct Owned {
    pub owner: Key,
}

#[derive(Deserialize)]
struct ShownOwner {
    key: Key,
    /// See [`parse_owned`].
    #[serde(default)]
    is_ambiguous: bool,
}

impl TryFrom<ShownOwner> for Owned {
    type Error = &'static str;

    fn try_from(ShownOwner { key, is_ambiguous }: ShownOwner) -> Result<Self, Self::Error> {
        if is_ambiguous { Err("its owner may now be of another table") } else { Ok(Self { owner: key }) }
    }
}

/// The same in a column that has owners of several tables.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct OwnedBy {
    #[serde(rename = "key")]
    pub owner: Key,
    /// The name of the owner's table.
    pub table: String,
}

/// The place of a row that may be on the ground or carried.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(untagged)]
pub enum Place<O = Owned> {
    At(Point),
    With(O),
}

/// A point of a room, in metres from that room's corner.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct InRoom {
    #[serde(rename = "in")]
    pub room: Key,
    /// The name of the room's table.
    pub table: String,
    pub x: f64,
    pub y: f64,
}

/// The place of a row that may be in a room.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(untagged)]
pub enum OrIn<P = Point> {
    In(InRoom),
    Outside(P),
}

/// The value of a `t.bytes()`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bytes(pub Vec<u8>);

impl Serialize for Bytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BASE64_STANDARD.encode(&self.0).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Bytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BASE64_STANDARD.decode(String::deserialize(deserializer)?).map(Self).map_err(de::Error::custom)
    }
}

/// Reads the name of an enum's variant. A value is only that name until some variant has fields, and an object after.
pub fn variant_name<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let value = serde_json::Value::deserialize(deserializer)?;
    let name = value.get(zonedb_model::schema::Enum::TAG).unwrap_or(&value);
    String::deserialize(name).map_err(de::Error::custom)
}

/// The paths to the text and the bytes in a kind of row when its bindings were generated, each with whether it led to bytes.
pub type Strings = &'static [(&'static str, bool)];

/// One table of a subscription's result.
pub struct Table<'a, R> {
    subscription: &'a Subscription,
    name: &'static str,
    strings: Strings,
    owner: Option<&'static str>,
    rows: PhantomData<R>,
}

impl<'a, R: DeserializeOwned> Table<'a, R> {
    pub fn new(subscription: &'a Subscription, name: &'static str) -> Self {
        Self { subscription, name, strings: &[], owner: None, rows: PhantomData }
    }

    /// Has each reading pass [`check_strings`].
    pub fn with_strings(self, strings: Strings) -> Self {
        Self { strings, ..self }
    }

    /// Has each row read by [`parse_owned`].
    pub fn with_owner(self, table: &'static str) -> Self {
        Self { owner: Some(table), ..self }
    }

    /// Its rows as of the last frame, in the query's order, or by key if the query has none.
    pub fn rows(&self) -> Result<Vec<R>, Outdated> {
        self.read(None)?.iter().map(|row| parse_owned(row, self.owner)).collect()
    }

    /// The row with this key, if the result has it.
    pub fn get(&self, key: Key) -> Result<Option<R>, Outdated> {
        self.read(Some(key))?.first().map(|row| parse_owned(row, self.owner)).transpose()
    }

    fn read(&self, key: Option<Key>) -> Result<Vec<Row>, Outdated> {
        let rows = self.subscription.rows_if_shown(self.name, key).ok_or_else(|| not_shown(self.name))?;
        rows.first().map_or(Ok(()), |row| check_strings(row, self.strings)).map(|()| rows)
    }
}

/// Fails if a publish has turned text into bytes, or bytes into text. Parsing would not, since both are strings in JSON.
pub fn check_strings(row: &Row, strings: Strings) -> Result<(), Outdated> {
    let mut present = row.columns().iter().flat_map(Field::strings);
    match present.find(|(path, is_bytes)| strings.iter().any(|it| *it == (path, !is_bytes))) {
        None => Ok(()),
        Some((path, is_bytes)) => {
            let problem = format!("`{path}` is now {}", if is_bytes { "bytes" } else { "text" });
            Err(Outdated { table: row.table().into(), problem })
        }
    }
}

/// For a row of a table that the bindings do not know. It may be passed over only if its query still shows all
/// the tables that they do know. Otherwise it may belong to one of those, under a new name.
pub fn check_tables(row: &Row, known: &[&str]) -> Result<(), Outdated> {
    known.iter().find(|table| !row.query_shows(table)).map_or(Ok(()), |table| Err(not_shown(table)))
}

fn not_shown(table: &str) -> Outdated {
    Outdated { table: table.into(), problem: "the query no longer shows a table of that name".into() }
}

/// A [`Change`] to one table.
#[derive(Clone, Debug, PartialEq)]
pub enum RowChange<R> {
    Insert(R),
    Update { old: R, new: R },
    Delete(R),
}

impl<R: DeserializeOwned> RowChange<R> {
    /// Gives a change its table's type.
    pub fn of(change: &Change) -> Result<Self, Outdated> {
        Self::of_owned(change, None)
    }

    /// The same, by [`parse_owned`].
    pub fn of_owned(change: &Change, owner: Option<&str>) -> Result<Self, Outdated> {
        let parse = |row| parse_owned(row, owner);
        Ok(match change {
            Change::Insert(row) | Change::Event(row) => Self::Insert(parse(row)?),
            Change::Update { old, new } => Self::Update { old: parse(old)?, new: parse(new)? },
            Change::Delete(row) => Self::Delete(parse(row)?),
        })
    }
}

/// Gives a row or an event its type.
pub fn parse<R: DeserializeOwned>(row: &Row) -> Result<R, Outdated> {
    parse_owned(row, None)
}

/// The same, with the one table whose rows could own it when the bindings were generated.
///
/// An [`Owned`] is only a key, which rows of two tables may share. So it cannot be read if the owner is of another table,
/// unless that is the only one left, which is the same under a new name.
/// Bindings of release 0.5 name none, and cannot read one once the column has several.
pub fn parse_owned<R: DeserializeOwned>(row: &Row, owner: Option<&str>) -> Result<R, Outdated> {
    let mut json = row.to_json();
    if let Some(place) = row.place_name().and_then(|name| json.get_mut(name)?.as_object_mut())
        && place.contains_key("key")
        && place.get("table").and_then(|it| it.as_str()) != owner
        && (row.has_several_owners() || owner.is_some_and(|table| row.game_has(table)))
    {
        place.insert("is_ambiguous".into(), true.into());
    }
    serde_json::from_value(json)
        .map_err(|error| Outdated { table: row.table().into(), problem: error.to_string() })
}

/// Arguments for [`Client::call`](crate::Client::call) or a subscription.
pub fn arguments(args: impl Serialize) -> Result<serde_json::Value, Error> {
    let refuse =
        |why: serde_json::Error| zonedb_protocol::Error::new(ErrorCode::BadArguments, why.to_string());
    serde_json::to_value(args).map_err(|why| Error::Refused(refuse(why)))
}

/// Writes a float that may be null. JSON would write one that is not finite as null too, which would pass for valid.
pub fn finite<S: Serializer>(value: &Option<f64>, serializer: S) -> Result<S::Ok, S::Error> {
    match value {
        Some(float) if !float.is_finite() => Err(ser::Error::custom("a float must be finite")),
        _ => value.serialize(serializer),
    }
}

/// The same as [`finite`], for an argument that may also be left out.
pub fn finite_if_given<S: Serializer>(value: &Option<Option<f64>>, serializer: S) -> Result<S::Ok, S::Error> {
    finite(&value.flatten(), serializer)
}
