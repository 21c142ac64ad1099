//! How a schema is sent to clients, and how releases before 0.5 stored it. One that uses nothing new has the same bytes as in release 0.1.
//!
//! That release wrote a table's id as one byte, so it allowed 256 tables. A larger schema is written as an empty one of
//! the old form, whose last field then holds the real declarations with their ids as varints.

use super::{CallDef, Extension, Schema, Table};
use crate::TableId;
use crate::codec::{self, Malformed};
use crate::query::QueryDef;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::cell::Cell;

pub(super) type Declarations = (Vec<Table>, Vec<CallDef>, Vec<QueryDef>);

/// The last field. In version 1 it was an `Option<u8>`, which has the bytes of the first two variants.
#[derive(Serialize, Deserialize)]
pub(super) enum Trailer<D> {
    Plain,
    Presence(u8),
    /// Each extension has its length in front, so that a client can skip those that it has no use for.
    Extended(Option<u8>, Vec<Bytes>),
    Wide(D, Option<TableId>, Vec<Bytes>),
}

impl Serialize for Schema {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let declarations = (&self.tables, &self.calls, &self.queries);
        let extensions: Vec<Bytes> = self.extensions.iter().map(|it| codec::encode(it).into()).collect();
        if self.tables.len() > TableId::VERSION_1_LIMIT {
            let trailer = Trailer::Wide(declarations, self.presence, extensions);
            return (Declarations::default(), trailer).serialize(serializer);
        }
        let trailer: Trailer<()> = match self.presence.map(|table| table.0 as u8) {
            presence if !extensions.is_empty() => Trailer::Extended(presence, extensions),
            Some(table) => Trailer::Presence(table),
            None => Trailer::Plain,
        };
        (Narrow(declarations), trailer).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Schema {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (Narrow::<Declarations>(narrow), trailer) = Deserialize::deserialize(deserializer)?;
        Self::assemble(narrow, trailer, |bytes| codec::decode(bytes)).map_err(de::Error::custom)
    }
}

impl Schema {
    pub(super) fn assemble(
        narrow: Declarations,
        trailer: Trailer<Declarations>,
        read: fn(&[u8]) -> Result<Extension, Malformed>,
    ) -> Result<Self, Malformed> {
        let widen = |table: u8| TableId(table.into());
        let ((tables, calls, queries), presence, extensions) = match trailer {
            Trailer::Plain => (narrow, None, Vec::new()),
            Trailer::Presence(table) => (narrow, Some(widen(table)), Vec::new()),
            Trailer::Extended(presence, extensions) => (narrow, presence.map(widen), extensions),
            Trailer::Wide(declarations, presence, extensions) => (declarations, presence, extensions),
        };
        let extensions = extensions.iter().map(|bytes| read(bytes)).collect::<Result<_, _>>()?;
        Ok(Self { tables, calls, queries, presence, extensions })
    }
}

/// Every table id inside this takes one byte. Ids lie deep within derived types, to which `serde` cannot pass a
/// setting, so a thread-local flag carries it.
pub(super) struct Narrow<T>(pub T);

thread_local!(static IS_NARROW: Cell<bool> = const { Cell::new(false) });

fn narrowly<T>(act: impl FnOnce() -> T) -> T {
    let before = IS_NARROW.replace(true);
    let result = act();
    IS_NARROW.set(before);
    result
}

impl<T: Serialize> Serialize for Narrow<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        narrowly(|| self.0.serialize(serializer))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Narrow<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        narrowly(|| T::deserialize(deserializer)).map(Self)
    }
}

impl Serialize for TableId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if IS_NARROW.get() { serializer.serialize_u8(self.0 as u8) } else { serializer.serialize_u16(self.0) }
    }
}

impl<'de> Deserialize<'de> for TableId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let id = if IS_NARROW.get() {
            u8::deserialize(deserializer)?.into()
        } else {
            u16::deserialize(deserializer)?
        };
        if usize::from(id) < Self::LIMIT {
            Ok(Self(id))
        } else {
            Err(de::Error::custom("no table has this id"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn schema_of(count: u16) -> Schema {
        let table = |id| Table {
            id: TableId(id),
            name: "".into(),
            key_name: "k".into(),
            columns: vec![],
            indexes: vec![],
        };
        let last = TableId(count - 1);
        let calls = vec![CallDef { name: "".into(), params: vec![], table: last, key: None }];
        Schema { tables: (0..count).map(table).collect(), calls, presence: Some(last), ..Schema::default() }
    }

    #[test]
    fn a_schema_of_256_tables_has_the_bytes_of_release_0_1() {
        let tables = (0..=255).flat_map(|id| [id, 0, 1, b'k', 0, 0]);
        let old: Vec<u8> = [0x80, 2].into_iter().chain(tables).chain([1, 0, 0, 255, 0, 0, 1, 255]).collect();
        assert_eq!(codec::encode(&schema_of(256)), old);
        assert_eq!(codec::decode(&old), Ok(schema_of(256)));
    }

    #[test]
    fn larger_schemas_keep_their_ids() {
        for schema in [schema_of(257), schema_of(1024)] {
            assert_eq!(codec::decode(&codec::encode(&schema)), Ok(schema));
        }
    }
}
