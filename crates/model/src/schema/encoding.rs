//! How a schema is stored and sent. One without extensions has the same bytes as in release 0.1.

use super::Schema;
use crate::{TableId, codec};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// The last field. In version 1 it was an `Option<TableId>`, which has the bytes of the first two variants.
#[derive(Serialize, Deserialize)]
enum Trailer {
    Plain,
    Presence(TableId),
    /// Each extension has its length in front, so that a client can skip those that it has no use for.
    Extended(Option<TableId>, Vec<Bytes>),
}

impl Serialize for Schema {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let trailer = match (self.presence, &self.extensions[..]) {
            (None, []) => Trailer::Plain,
            (Some(table), []) => Trailer::Presence(table),
            (presence, all) => {
                Trailer::Extended(presence, all.iter().map(|it| codec::encode(it).into()).collect())
            }
        };
        (&self.tables, &self.calls, &self.queries, trailer).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Schema {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (tables, calls, queries, trailer) = Deserialize::deserialize(deserializer)?;
        let (presence, extensions) = match trailer {
            Trailer::Plain => (None, Vec::new()),
            Trailer::Presence(table) => (Some(table), Vec::new()),
            Trailer::Extended(presence, extensions) => (presence, extensions),
        };
        let extensions = extensions.iter().map(|bytes| codec::decode(bytes)).collect::<Result<_, _>>();
        Ok(Self { tables, calls, queries, presence, extensions: extensions.map_err(de::Error::custom)? })
    }
}
