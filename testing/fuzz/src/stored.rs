//! What a data folder or a backup holds.

use crate::seeds::{golden, in_repository, texts};
use crate::{Target, decodes};
use std::path::{Path, PathBuf};
use zonedb_format::backup::objects::{self, Lineage, Segment};
use zonedb_format::checkpoint::shard::Checkpoint;
use zonedb_format::command::Command;
use zonedb_format::incarnation_table::IncarnationTable;
use zonedb_format::label::{LABEL_BYTES, Owner};
use zonedb_format::log::{Story, Txn};
use zonedb_format::record::{self, Payload};
use zonedb_format::replica::{Cover, Origin, Provenance, Saved};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_format::{map, trust};
use zonedb_model::schema::Game;
use zonedb_model::{Grid, HistoryId, ShardId, codec};
use zonedb_shard::Shard;
use zonedb_storage::{Manifest, is_identity};

pub const TARGETS: &[Target] = &[
    Target { name: "log-file", parse: log_file, seeds: log_files },
    Target {
        name: "log-record",
        parse: log_record,
        seeds: || in_folder(&["record", "transaction", "story", "system-change", "delta"]),
    },
    Target { name: "shard-checkpoint", parse: shard_checkpoint, seeds: shard_checkpoints },
    Target {
        name: "node-state",
        parse: node_state,
        seeds: || in_folder(&["map", "replica", "provenance", "cover", "origin", "trust", "incarnations"]),
    },
    Target { name: "backup-object", parse: backup_object, seeds: backup_objects },
    Target {
        name: "identity",
        parse: |input| is_identity(&String::from_utf8_lossy(input)),
        seeds: identities,
    },
    Target { name: "manifest", parse: manifest, seeds: manifests },
];

fn identities() -> Vec<Vec<u8>> {
    texts([
        "format = 2\nnode = 1\ncluster = 7\n",
        "format = 5\nnode = 1\ncluster = 7\ncluster_version = 2\ndisk = 9\naddress = 'a:1'\nprevious_disk = 8\n\
         held_with = [5, 'b:1']\nleft_secrets = [3, 4]\n",
    ])
}

/// The input is what follows the label.
fn manifest(input: &[u8]) -> bool {
    let read_again = |it: &Manifest| assert_eq!(Manifest::decode(&it.body()).unwrap().lengths, it.lengths);
    Manifest::decode(input).inspect(read_again).is_ok()
}

fn manifests() -> Vec<Vec<u8>> {
    let lengths = [("0000000000000001.raftlog".into(), 4096), ("0000000000000002.rewrite".into(), 0)].into();
    let without_seal = Manifest { lengths, ..Manifest::default() };
    vec![without_seal.body(), Manifest { seal: codec::take(&mut &[1; 32][..]).ok(), ..without_seal }.body()]
}

fn in_folder(names: &[&str]) -> Vec<Vec<u8>> {
    let version = zonedb_format::versions::FOLDER.current;
    names.iter().flat_map(|name| golden(&[&format!("folder-{version}/{name}")])).collect()
}

fn log_file(input: &[u8]) -> bool {
    let _ = Owner::read("0.raftlog".as_ref(), input);
    zonedb_storage::end_of_intact_batches("0.raftlog", input) > 0
}

fn log_files() -> Vec<Vec<u8>> {
    let checked = |block: &[u8]| [block, &crc32fast::hash(block).to_le_bytes()].concat();
    // The version of the file, and then the batch's length and the offset of its index.
    let numbers = [1, 36 << 8, 27].map(u64::to_be_bytes);
    let head = [
        &[0; LABEL_BYTES][..],
        b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5",
        numbers.as_flattened(),
    ];
    vec![[head.concat(), checked(b"records"), checked(b"index")].concat()]
}

/// The input is a record, or one of the values that records hold.
fn log_record(input: &[u8]) -> bool {
    let record = record::decode(input).inspect(|(term, payload)| {
        assert!(record::decode(&record::encode(*term, payload)).is_ok());
        if let Payload::Batch(batch) = payload {
            assert!(batch.first <= batch.last());
        }
    });
    record.is_ok()
        | decodes::<Txn>(input)
        | decodes::<Story>(input)
        | decodes::<SystemChange>(input)
        | decodes::<map::Delta>(input)
}

fn shard_checkpoint(input: &[u8]) -> bool {
    let grid = Grid { columns: 2, rows: 1, zone_mm: 100_000 };
    let _ = Shard::restore(ShardId(0), grid, input).map(|shard| shard.into_image().encode());
    Checkpoint::decode(input).is_ok()
}

fn shard_checkpoints() -> Vec<Vec<u8>> {
    let stored = |bytes: &Vec<u8>| codec::decode::<Checkpoint>(bytes).unwrap().encode();
    in_folder(&["checkpoint"]).iter().map(stored).chain(golden(&["folder-5/whole-checkpoint"])).collect()
}

/// The directory's checkpoint, and the small values of a node.
fn node_state(input: &[u8]) -> bool {
    zonedb_format::checkpoint::directory::Checkpoint::decode(input).is_ok()
        | decodes::<Saved>(input)
        | IncarnationTable::decode(input).is_ok()
        | decodes::<map::Map>(input)
        | Provenance::decode(input).is_ok()
        | decodes::<Cover>(input)
        | decodes::<Origin>(input)
        | trust::TrustRecord::decode(input).is_ok()
}

/// The input is what follows an object's checksum, or else its format in one byte and its body before compression.
fn backup_object(input: &[u8]) -> bool {
    let Some((&format, body)) = input.split_first() else { return false };
    let length = (body.len() as u64).to_le_bytes();
    let framed = [&[format][..], &[0; 11], &length, &lz4_flex::compress(body)].concat();
    let unframe = |name: &str, rest: &[u8]| {
        let checksum = crc32fast::hash(&[name.as_bytes(), rest].concat()).to_le_bytes();
        objects::unframe(name, &[b"ZDBK", &checksum, rest].concat()).map(|(_, body): (HistoryId, _)| body)
    };
    let _ = unframe(objects::LOG, input);
    unframe(objects::LOG, &framed).is_ok_and(|body| codec::decode::<Segment>(&body).is_ok())
        | codec::decode(body).is_ok_and(shard_checkpoint)
        | decodes::<Game>(body)
        | decodes::<Lineage>(body)
        | decodes::<Vec<Command>>(body)
}

fn backup_objects() -> Vec<Vec<u8>> {
    let seed = |path: &PathBuf| {
        let object = std::fs::read(path).ok().filter(|object| object.starts_with(b"ZDBK"))?;
        let length = u64::from_le_bytes(*object[20..].first_chunk()?);
        Some([vec![object[8]], lz4_flex::decompress(&object[28..], length as usize).unwrap()].concat())
    };
    files_under(&in_repository("crates/backup/tests/golden")).iter().filter_map(seed).collect()
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flat_map(|entry| files_under(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}
