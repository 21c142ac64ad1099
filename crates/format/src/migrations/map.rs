//! How a map is stored and sent.
//!
//! In folders of formats 2 to 4 a map begins with its version, which is never 0. A map now begins with a 0, which says that
//! `ticks_from` follows the version.

use crate::map::{GatewayEntry, Holds, Host, Map, Member};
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

/// Joins a member's host to its machine's name in stored data. No argument and no host's name can contain it.
const SEPARATOR: char = '\0';

/// The format from before members had hosts.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredMember {
    address: String,
    machine: String,
    holds: Holds,
    draining: bool,
}

impl From<Member> for StoredMember {
    fn from(Member { address, mut machine, host, holds, draining }: Member) -> Self {
        machine.extend(host.map(|host| format!("{SEPARATOR}{}{SEPARATOR}{}", host.name, host.kernel)));
        Self { address, machine, holds, draining }
    }
}

impl From<StoredMember> for Member {
    fn from(StoredMember { address, machine, holds, draining }: StoredMember) -> Self {
        let mut parts = machine.split(SEPARATOR).map(String::from);
        let machine = parts.next().unwrap_or_default();
        let host = parts.next().zip(parts.next()).map(|(name, kernel)| Host { name, kernel }.into());
        Self { address, machine, host, holds, draining }
    }
}

/// An entry is one string, with a space between its two parts, because directories of release 0.1 hold just a URL.
impl From<String> for GatewayEntry {
    fn from(text: String) -> Self {
        let (url, edge_address) = text.rsplit_once(' ').unwrap_or((&text, ""));
        Self { url: url.to_owned(), edge_address: edge_address.to_owned() }
    }
}

impl From<GatewayEntry> for String {
    fn from(entry: GatewayEntry) -> Self {
        format!("{} {}", entry.url, entry.edge_address)
    }
}
