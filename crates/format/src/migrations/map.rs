//! How a map is stored and sent.
//!
//! In folders of formats 2 to 4 a map begins with its version, which is never 0. A map now begins with a 0, which says that
//! `ticks_from` follows the version. A second 0 says that the cluster's version follows too.

use crate::map::{GatewayEntry, Holds, Host, Map, Member};
use crate::versions::ClusterVersion;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;

const HAS_TICKS_FROM: u64 = 0;
const HAS_CLUSTER_VERSION: u64 = 0;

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
        let Self { version, ticks_from, cluster_version, .. } = self;

        (HAS_TICKS_FROM, HAS_CLUSTER_VERSION, (version, ticks_from, cluster_version), Rest(self))
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Map {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Map;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Map, A::Error> {
        let (version, ticks_from, cluster_version) = match next(&mut parts)? {
            HAS_TICKS_FROM => match next(&mut parts)? {
                HAS_CLUSTER_VERSION => next(&mut parts)?,
                version => (version, next(&mut parts)?, ClusterVersion::FIRST),
            },
            version => (version, None, ClusterVersion::FIRST),
        };
        let Rest::<Map>(rest) = next(&mut parts)?;
        Ok(Map { version, ticks_from, cluster_version: cluster_version.converted(), ..rest })
    }
}

fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| A::Error::custom("the map is cut short"))
}

/// Joins a member's host to its machine's name in stored data. No argument and no host's name can contain it.
const SEPARATOR: char = '\0';

/// The format from before members had hosts.
#[derive(Serialize, Deserialize)]
struct StoredMember {
    address: String,
    machine: String,
    holds: Holds,
    draining: bool,
}

impl Serialize for Member {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        StoredMember::from(self.clone()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Member {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        StoredMember::deserialize(deserializer).map(Self::from)
    }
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
