//! What a backup stores.
//!
//! ```text
//! cluster                    which cluster this is a backup of
//! .host                      in a folder: the host of the first agent, which tells it from others with its path
//! restores/NUMBER            one for each restore, which reserves a range of keys for it
//! ID/cluster                 the same as `cluster`, for the timeline with this id
//! ID/lineage                 the timelines from which it descends, and its nodes' addresses
//! ID/began                   the time of its first moment, unless an earlier release stored that
//! ID/continues/ID            says that the world had all that was stored of that earlier timeline, if `lineage` does not
//! ID/continued/ID-STAMP-N    the same for shard N alone, while others are in doubt. Only its name counts
//! ID/keep                    the longest retention that any of its agents has had, unless all were of earlier releases
//! ID/folders/NAME            written by release 0.4, and no longer read
//! ID/log/GROUP/NUMBER        segments, numbered from 0 without holes, a thousand to a group
//! ID/bases/SEGMENT-ID/SHARD  a snapshot of each shard, which the segments from SEGMENT on continue
//! ID/games/VERSION-CHECKSUM  each game that a restore point may need
//! ID/commands/TIME-TIME      the publishes and other commands of that period, which may overlap with other periods
//! ID/newest                  the number of a segment that was stored, so that the loss of the last ones is noticed
//! ID/partial                 the other shards' newest moment, from the last time that some shard had no writer
//! ID/oldest                  the first segment that the retention has kept, so that the loss of later ones is noticed
//! ID/diverged                why an agent stopped, if the world has lost transactions that the timeline has
//! ```
//!
//! A branch is a timeline whose `lineage` ends with the start of another, its trunk. Branch n has the trunk's id plus n.
//!
//! Formats 1 and 2 have one timeline, with the id 0. It has no `lineage`, and its objects are at the top, beside `cluster`.
//! An object's name does not include its timeline.
//!
//! Only `newest`, `partial`, `oldest` and `keep` ever change, and a restore can do without them. A segment is stored only once
//! everything that it names has been, so a backup is whole wherever its agent is killed.
//!
//! Every object has the same frame. The numbers are little-endian.
//!
//! ```text
//! magic     4 bytes, "ZDBK"
//! checksum  4 bytes, a CRC-32 of the object's name and of all that follows
//! format    2 bytes
//! upgrades  2 bytes, by how much the cluster's version exceeded the first
//! cluster   8 bytes
//! length    8 bytes, of the body once it is decompressed
//! body      an LZ4 block of postcard data
//! ```
//!
//! Any change to the types in this file needs a new set of files in `crates/backup/tests/golden`, and the earlier sets must still be read.
//! Once a release has written them, it also needs a new [`ClusterVersion`].

use crate::backup::{Gap, LogEnds, TimelineStart, Tip};
use crate::map::Issuers;
use crate::map::World;
use crate::migrations;
use crate::versions::{BACKUP, ClusterVersion, Release, Unsupported};
use bytes::{Buf, Bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::{HistoryId, Position, ShardId, Stamp, Timestamp, codec};

const MAGIC: &[u8] = b"ZDBK";
const FRAME_BYTES: usize = 28;
/// LZ4 cannot compress by more than this factor.
const COMPRESSION_MAX: u64 = 255;

pub const CLUSTER: &str = "cluster";
/// It is plain text, without a frame. Earlier releases pass over names that begin with a dot.
pub const HOST: &str = ".host";
pub const NEWEST: &str = "newest";
pub const PARTIAL: &str = "partial";
pub const OLDEST: &str = "oldest";
pub const LINEAGE: &str = "lineage";
pub const BEGAN: &str = "began";
pub const CONTINUES: &str = "continues";
pub const CONTINUED: &str = "continued";
pub const KEEP: &str = "keep";
pub const DIVERGED: &str = "diverged";
pub const LOG: &str = "log";
pub const BASES: &str = "bases";
pub const COMMANDS: &str = "commands";
pub const RESTORES: &str = "restores";
pub const GAMES: &str = "games";
/// Object stores list this many names at a time.
pub const SEGMENTS_A_GROUP: u64 = 1000;

/// The folder that a segment is in.
pub fn group_name(segment: u64) -> String {
    format!("{LOG}/{:09}", segment / SEGMENTS_A_GROUP)
}

pub fn segment_name(number: u64) -> String {
    format!("{}/{number:012}", group_name(number))
}

/// The name of a shard's snapshot in the folder of a base.
pub fn snapshot_name(folder: &str, shard: ShardId) -> String {
    format!("{folder}/{:05}", shard.0)
}

/// The number with which the last part of a name begins.
pub fn number_in(name: &str) -> Option<u64> {
    name.rsplit('/').next()?.split('-').next()?.parse().ok()
}

/// The batches that the agent has copied since the segment before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    /// How the backup stands once this segment is stored.
    pub catalog: Catalog,
    /// A point that this segment and those before it are enough to restore.
    pub point: Option<Point>,
    /// Runs of encoded `Batch`es. Those of one shard are in order.
    pub logs: Vec<(ShardId, Bytes)>,
    /// By shard: how far the cut of `point` may go. Format 1 has none.
    pub limits: Vec<Limit>,
    /// That of the world's map. Formats 1 and 2 have none.
    pub ticks_from: Option<Timestamp>,
    /// That of the world's map. It is stored from cluster version 3 on, and is implied by earlier versions.
    pub issuers: Issuers,
    /// No batch so far is of a later version. It is stored in the frame, where a release that cannot decode the body finds it.
    #[serde(skip_serializing)]
    pub cluster_version: ClusterVersion,
}

/// Where a timeline comes from.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// Its own start and those before it, oldest first.
    pub starts: Vec<TimelineStart>,
    /// Where the world's nodes were when its first agent started. They help an operator to tell a world from a copy.
    pub addresses: Vec<String>,
    /// Those of `starts`. An object of the first cluster version ends before them.
    #[serde(skip_serializing_if = "LogEnds::is_empty")]
    pub log_ends: LogEnds,
}

impl Lineage {
    /// The object that stores it.
    pub fn encode(&self, cluster: HistoryId) -> Bytes {
        let version = if self.log_ends.is_empty() { ClusterVersion::FIRST } else { ClusterVersion::SECOND };
        encode_at(LINEAGE, (cluster, version), self)
    }
}

/// A shard's last committed transaction at a point's second survey, which begins when the first has ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Limit {
    pub position: Position,
    /// A shard that loses transactions gives their positions to others, whose logical timestamps are later.
    pub stamp: Stamp,
}

/// All that an agent needs in order to continue a backup, and that a reader needs in order to search it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub world: World,
    /// By shard: where the stored log ends. `None` if the shard's log has yet to be given a start by a snapshot.
    pub tips: Vec<Option<Tip>>,
    /// The complete bases from which the log is unbroken: the newest, and the one before it.
    pub bases: Vec<Base>,
    /// The size of the logs since the newest base was begun.
    pub log_bytes: u64,
    /// The newest restore point in this segment or an earlier one.
    pub newest: Option<Landmark>,
    /// The latest gaps, oldest first.
    pub gaps: Vec<Gap>,
    pub gap_count: u64,
    /// The most keys that any shard is known to have minted.
    pub minted: u64,
}

impl Catalog {
    /// Whether no gap lies between this catalog and a later one, and the clock was not set back. All the time that has
    /// passed has then been covered, and no more.
    pub fn leads_steadily_to(&self, later: &Self) -> bool {
        match (self.newest, later.newest) {
            (Some(from), Some(to)) => {
                let passed = (to.time >= from.time).then(|| to.time - from.time);
                self.gap_count == later.gap_count && passed == to.covered.checked_sub(from.covered)
            }
            (_, to) => to.is_none(),
        }
    }

    /// Records that the stored log cannot be continued, so that later points need a new base.
    pub fn break_log(&mut self) {
        self.tips.fill(None);
        self.bases.clear();
    }

    /// Whether it has moments, and nothing by which a world could prove that it has their transactions.
    pub fn is_closed(&self) -> bool {
        self.newest.is_some() && self.tips.iter().all(Option::is_none)
    }
}

/// A snapshot of every shard. They were taken at different times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Base {
    /// The segments from this one on have every batch that follows the snapshots.
    pub first_segment: u64,
    /// Random, so that an agent never mixes its snapshots with those of one that was killed.
    pub id: u32,
    /// How many shards the world had. Any that was added later began empty.
    pub shard_count: u16,
    pub began: Timestamp,
    /// The size of the snapshots before compression.
    pub bytes: u64,
}

impl Base {
    pub fn folder(&self) -> String {
        format!("{BASES}/{:012}-{:08x}", self.first_segment, self.id)
    }

    pub fn snapshot_name(&self, shard: ShardId) -> String {
        snapshot_name(&self.folder(), shard)
    }
}

/// A moment to which the world can be restored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Point {
    /// When its last survey ended.
    pub time: Timestamp,
    /// The first segment that may have a batch which was committed after the survey began.
    pub surveyed_in: u64,
    /// By shard: how far its writer had committed.
    pub positions: Vec<Position>,
    /// It can be restored from any of these. The first is the quickest.
    pub bases: Vec<Base>,
    /// The game at the time of the survey, and one that is no older than any that the point's cut can have used.
    pub games: [GameRef; 2],
}

/// A [`Point`] at which some shards had no writer, so that it may lack their last transactions. Release 0.5 does not read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartialPoint {
    /// This segment and those before it are enough to restore it.
    pub segment: u64,
    pub point: Point,
    /// By shard: how far its cut may go.
    pub limits: Vec<Limit>,
    /// The shards that had no writer.
    pub stopped: Vec<ShardId>,
    /// That of the world's map.
    pub issuers: Issuers,
}

/// What a search needs to know of a [`Point`]. Each field rises from one point to the next, unless a clock is set back.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Landmark {
    /// The segment that holds the point.
    pub segment: u64,
    pub time: Timestamp,
    /// If the next point is later by more than this, the time between them is a gap.
    pub reach: Duration,
    /// The first segment of its newest base.
    pub first_segment: u64,
    /// The versions of its two games.
    pub game_versions: [u64; 2],
    /// How much time the backup has covered so far, without its gaps. The retention is counted in this, so that neither
    /// an outage nor a clock that jumps makes old points expire.
    pub covered: Duration,
}

/// Names a stored game.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GameRef {
    pub version: u64,
    /// Of the encoded game. A cluster that is started from old copies of its folders uses version numbers again.
    pub checksum: u32,
}

impl GameRef {
    pub fn name(&self) -> String {
        format!("{GAMES}/{:06}-{:08x}", self.version, self.checksum)
    }
}

/// Why an object cannot be used. It is displayed as the rest of a sentence whose subject is the object.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Defect {
    #[error("is missing")]
    Missing,
    #[error("is truncated or damaged")]
    Damaged,
    /// The store answers, and its reads of this object fail. The object may well be intact.
    #[error("cannot be read")]
    Unreadable,
    #[error("is of another cluster ({0})")]
    Foreign(HistoryId),
    #[error("is in format {0}, and this release reads only up to format {newest}: use a newer zonedb", newest = BACKUP.current)]
    Newer(u32),
    #[error("cannot be read, because {0}")]
    Unsupported(Unsupported),
}

fn checksum(name: &str, rest: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(name.as_bytes());
    hasher.update(rest);
    hasher.finalize()
}

/// The object that stores `value` under `name`, for a value that every cluster version has.
pub fn encode(name: &str, cluster: HistoryId, value: &impl Serialize) -> Bytes {
    encode_at(name, (cluster, ClusterVersion::FIRST), value)
}

/// The same for a value that has come from a cluster at this version.
pub fn encode_at(
    name: &str,
    (cluster, version): (HistoryId, ClusterVersion),
    value: &impl Serialize,
) -> Bytes {
    let body = codec::encode(value);
    let versions = BACKUP.current | u32::from(version.0 - ClusterVersion::FIRST.0) << 16;
    let numbers = [&versions.to_le_bytes()[..], &cluster.0.to_le_bytes(), &(body.len() as u64).to_le_bytes()];
    let mut object = [MAGIC, &[0; 4], &numbers.concat(), &lz4_flex::compress(&body)].concat();
    let checksum = checksum(name, &object[8..]);
    object[4..8].copy_from_slice(&checksum.to_le_bytes());
    object.into()
}

/// The cluster that an object is of, and its value.
pub fn decode<T: DeserializeOwned>(name: &str, object: &[u8]) -> Result<(HistoryId, T), Defect> {
    let (cluster, body) = unframe(name, object)?;
    Ok((cluster, codec::decode(&body).map_err(|_| Defect::Damaged)?))
}

/// The cluster that an object is of, and its body.
pub fn unframe(name: &str, object: &[u8]) -> Result<(HistoryId, Vec<u8>), Defect> {
    let mut rest =
        object.strip_prefix(MAGIC).filter(|_| object.len() >= FRAME_BYTES).ok_or(Defect::Damaged)?;
    if rest.get_u32_le() != checksum(name, rest) {
        return Err(Defect::Damaged);
    }
    let (version, upgrades) = (u32::from(rest.get_u16_le()), rest.get_u16_le());
    let cluster_version = ClusterVersion(ClusterVersion::FIRST.0.saturating_add(upgrades));
    let (cluster, length) = (HistoryId(rest.get_u64_le()), rest.get_u64_le());
    // A release reads the backups of versions at which it can no longer run.
    if let Some(why) = Release::running().check(cluster_version).err().filter(|why| why.is_too_old()) {
        return Err(Defect::Unsupported(why));
    }
    if !BACKUP.reads(version) {
        return Err(Defect::Newer(version));
    }
    if length > rest.len() as u64 * COMPRESSION_MAX {
        return Err(Defect::Damaged);
    }
    let body = lz4_flex::decompress(rest, length as usize).map_err(|_| Defect::Damaged)?;
    let mut body = migrations::backup::upgrade(version, name, body).map_err(|_| Defect::Damaged)?;
    if name.starts_with(LOG) {
        if cluster_version < ClusterVersion::THIRD {
            codec::append(&Issuers::of_earlier(cluster_version), &mut body);
        }
        codec::append(&cluster_version, &mut body);
    } else if name == LINEAGE && cluster_version == ClusterVersion::FIRST {
        codec::append(&LogEnds::new(), &mut body);
    }
    Ok((cluster, body))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cut_flipped_bit_and_other_name_is_noticed() {
        let object = encode("a", HistoryId(7), &"some text");
        assert_eq!(decode("a", &object), Ok((HistoryId(7), "some text".to_owned())));
        assert_eq!(decode::<String>("b", &object), Err(Defect::Damaged));
        for at in 0..object.len() {
            assert_eq!(decode::<String>("a", &object[..at]), Err(Defect::Damaged));
            let mut flipped = object.to_vec();
            flipped[at] ^= 4;
            assert_eq!(decode::<String>("a", &flipped), Err(Defect::Damaged));
        }
    }

    /// A change to the types that still reads the old files, but writes other bytes, is a new format too.
    #[test]
    fn segments_are_written_as_in_the_golden_files() {
        let name = format!("format-{}-version-{}", BACKUP.current, ClusterVersion::THIRD);
        let folder =
            std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../backup/tests/golden").join(name);
        let timelines = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        let folder = timelines.filter(|path| path.is_dir()).max().unwrap();
        for name in (0..5).map(segment_name) {
            let object = std::fs::read(folder.join(&name)).unwrap();
            let (cluster, segment) = decode::<Segment>(&name, &object).unwrap();
            let written = encode_at(&name, (cluster, ClusterVersion::THIRD), &segment);
            let body = codec::encode(&segment);
            assert_eq!(written[8..FRAME_BYTES], object[8..FRAME_BYTES]);
            assert_eq!(lz4_flex::decompress(&object[FRAME_BYTES..], body.len()).unwrap(), body);
        }
    }

    #[test]
    fn a_later_format_is_told_from_damage() {
        let mut object = encode("a", HistoryId(7), &()).to_vec();
        object[8] = BACKUP.current as u8 + 1;
        let sum = checksum("a", &object[8..]);
        object[4..8].copy_from_slice(&sum.to_le_bytes());
        assert_eq!(decode::<()>("a", &object), Err(Defect::Newer(BACKUP.current + 1)));
    }
}
