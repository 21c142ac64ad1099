//! How a map is stored and sent.
//!
//! In folders of formats 2 to 4 a map begins with its version, which is never 0. A map now begins with a 0, which says that
//! `ticks_from` follows the version.

use super::Map;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;
use zonedb_model::Timestamp;

const HAS_TICKS_FROM: u64 = 0;

/// The fields whose encoding is derived.
struct Rest<M>(M);

impl Serialize for Rest<&Map> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Map::serialize(self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for Rest<Map> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Map::deserialize(deserializer).map(Self)
    }
}

impl Serialize for Map {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (HAS_TICKS_FROM, (self.version, self.ticks_from), Rest(self)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Map {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Map;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Map, A::Error> {
        let cut_short = || A::Error::custom("the map is cut short");
        let (version, ticks_from): (u64, Option<Timestamp>) =
            match parts.next_element()?.ok_or_else(cut_short)? {
                HAS_TICKS_FROM => parts.next_element()?.ok_or_else(cut_short)?,
                version => (version, None),
            };
        let Rest::<Map>(rest) = parts.next_element()?.ok_or_else(cut_short)?;
        Ok(Map { version, ticks_from, ..rest })
    }
}
