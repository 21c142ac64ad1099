//! How a game is stored, and how it is sent between servers: a marker, and then its fields in order.
//!
//! Releases before 0.5 stored the schema as clients are sent it, which begins with a count of at most 256 tables.

use super::encoding::Narrow;
use super::former_names::Holder;
use super::{CallDef, Evolution, Extension, FormerName, Game, Revision, Schema, Table, Traces};
use crate::codec::{self, Malformed, next};
use crate::query::QueryDef;
use crate::{ColumnId, ColumnSet, TableId, Value};
use bytes::Bytes;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;

const MARKER: u16 = u16::MAX;

#[derive(Serialize, Deserialize)]
#[serde(remote = "Game")]
struct GameFields {
    #[serde(with = "SchemaFields")]
    schema: Schema,
    program: Bytes,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Schema")]
struct SchemaFields {
    tables: Vec<Table>,
    calls: Vec<CallDef>,
    queries: Vec<QueryDef>,
    presence: Option<TableId>,
    extensions: Vec<Extension>,
}

impl Serialize for Game {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Marked<'a>(u16, #[serde(with = "GameFields")] &'a Game);
        Marked(MARKER, self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Game {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Game;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a game")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Game, A::Error> {
        #[derive(Deserialize)]
        struct Fields(#[serde(with = "GameFields")] Game);
        match next(&mut parts)? {
            MARKER => next(&mut parts).map(|Fields(game)| game),
            count => read_former(count, &mut parts),
        }
    }
}

fn read_former<'de, A: SeqAccess<'de>>(table_count: u16, parts: &mut A) -> Result<Game, A::Error> {
    let tables =
        (0..table_count).map(|_| next(parts).map(|Narrow(table)| table)).collect::<Result<_, _>>()?;
    let (Narrow((calls, queries)), trailer, program) = next(parts)?;
    let schema = Schema::assemble((tables, calls, queries), trailer, read_former_extension);
    Ok(Game { schema: schema.map_err(A::Error::custom)?, program })
}

#[derive(Deserialize)]
struct FormerEvolution {
    table: TableId,
    is_dropped: bool,
    is_renamed: bool,
    renamed: ColumnSet,
    defaults: Vec<(ColumnId, Option<Value>)>,
    /// Release 0.4 also kept the former names and the traces here, behind `was:`.
    skipped: Vec<String>,
    carrier: ColumnId,
    revisions: Vec<Revision>,
}

pub(super) fn read_former_extension(bytes: &[u8]) -> Result<Extension, Malformed> {
    const EVOLUTION: u8 = 7;
    let [EVOLUTION, fields @ ..] = bytes else { return codec::decode(bytes) };
    let FormerEvolution { table, is_dropped, is_renamed, renamed, defaults, mut skipped, carrier, revisions } =
        codec::decode(fields)?;
    let notes = || skipped.iter().filter_map(|entry| entry.strip_prefix("was:"));
    let former_names = notes().filter_map(parse_former_name).collect();
    let [noted_traces, unrecorded_traces] = notes().find_map(parse_traces).unwrap_or_default();
    skipped.retain(|entry| !entry.starts_with("was:"));
    Ok(Extension::Evolution(Box::new(Evolution {
        table,
        is_dropped,
        is_renamed,
        renamed,
        defaults,
        skipped,
        carrier,
        revisions,
        former_names,
        noted_traces,
        unrecorded_traces,
    })))
}

/// The note is `HOLDER:MEANINGS:NAME`.
fn parse_former_name(note: &str) -> Option<FormerName> {
    let (holder, rest) = note.split_once(':')?;
    let (meanings, name) = rest.split_once(':')?;
    let holder = match holder {
        "table" => Holder::Table,
        "key" => Holder::Key,
        "dropped" => Holder::Dropped,
        "passed" => Holder::Passed,
        id => Holder::Column(ColumnId(id.parse().ok()?)),
    };
    Some(FormerName { holder, meanings: meanings.parse().ok()?, name: name.into() })
}

/// The note is `traces=` and four numbers.
fn parse_traces(note: &str) -> Option<[Traces; 2]> {
    let mut numbers = note.strip_prefix("traces=")?.split(',').map(|number| number.parse().ok());
    let mut traces = || Some(Traces { of_table: numbers.next()??, of_columns: numbers.next()?? });
    Some([traces()?, traces()?])
}

#[test]
fn the_notes_of_release_0_4_become_fields() {
    let notes = ["bonus", "was:3:2:gold", "was:table:1:pet", "was:passed:2:gold@3:tin", "was:traces=1,2,3,4"];
    let stored = codec::encode(&([7u8, 0, 0, 1, 0, 0], &notes[..], [0u8, 0]));
    let Ok(Extension::Evolution(evolution)) = read_former_extension(&stored) else { panic!() };
    assert_eq!(evolution.skipped, ["bonus"]);
    assert_eq!(
        Vec::from_iter(evolution.former_names.iter().map(|it| (it.holder, it.meanings, &*it.name))),
        [
            (Holder::Column(ColumnId(3)), 2, "gold"),
            (Holder::Table, 1, "pet"),
            (Holder::Passed, 2, "gold@3:tin")
        ]
    );
    assert_eq!(evolution.noted_traces, Traces { of_table: 1, of_columns: 2 });
    assert_eq!(evolution.unrecorded_traces, Traces { of_table: 3, of_columns: 4 });
}
