//! How a map is stored and sent.
//!
//! A map begins with as many zeros as its layout's number, and then has its version, which is never 0. Layout 0 is that of
//! folder formats 2 to 4. Layout 1 adds `ticks_from`, and layout 2 the cluster's version. Layout 3 is the fields of [`Map`].

use crate::map::{GatewayEntry, Holds, Host, Map, Member, Placement, Share, World};
use crate::versions::ClusterVersion;
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use zonedb_model::codec::next;
use zonedb_model::schema::Game;
use zonedb_model::{GatewayId, NodeId, ShardId};

const LAYOUT: usize = 3;

/// The derived encoding of a map.
#[derive(Deserialize)]
struct Fields(#[serde(deserialize_with = "Map::deserialize")] Map);

#[derive(Serialize)]
struct FieldsOf<'a>(#[serde(serialize_with = "Map::serialize")] &'a Map);

/// What ends a map of an earlier layout.
#[derive(Deserialize)]
struct FormerFields {
    world: World,
    nodes: BTreeMap<NodeId, Member>,
    gateways: BTreeMap<GatewayId, GatewayEntry>,
    directory: Placement,
    placements: Vec<Placement>,
    regions: BTreeMap<ShardId, Vec<Share>>,
    game_version: u64,
    game: Arc<Game>,
}

impl Serialize for Map {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        ([0u8; LAYOUT], FieldsOf(self)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Map {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Map;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Map, A::Error> {
        for layout in 0..LAYOUT {
            if let version @ 1.. = next(&mut parts)? {
                return read_former(layout, version, &mut parts);
            }
        }
        next(&mut parts).map(|Fields(map)| map)
    }
}

fn read_former<'de, A: SeqAccess<'de>>(layout: usize, version: u64, parts: &mut A) -> Result<Map, A::Error> {
    let ticks_from = if layout >= 1 { next(parts)? } else { None };
    let cluster_version = if layout >= 2 { next(parts)? } else { ClusterVersion::FIRST };
    let FormerFields { world, nodes, gateways, directory, placements, regions, game_version, game } =
        next(parts)?;
    Ok(Map {
        version,
        ticks_from,
        cluster_version: cluster_version.converted(),
        issuers: crate::map::Issuers::of_earlier(cluster_version),
        world,
        nodes,
        gateways,
        directory,
        placements,
        regions,
        game_version,
        game,
    })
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
