//! Pins the bytes of each format. A line of a golden file is one value: its encoding in base64, and what that means.
//!
//! After a change to a type, run these tests with `GOLDEN=update`, and review the difference. That rewrites the meanings, and
//! adds values for new variants and fields. It drops the messages that no longer decode, but never a stored value.
//! If a release has sent those messages, raise `ClusterVersion::NEWEST` first.
#![allow(clippy::disallowed_methods, reason = "the golden files are files")]

mod search;

use base64::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fmt::Debug;
use std::fs;
use std::path::PathBuf;
use zonedb_format::checkpoint::shard::Checkpoint;
use zonedb_format::incarnation_table::IncarnationTable;
use zonedb_format::replica::{Cover, Origin, Provenance, Saved};
use zonedb_format::versions::{ClusterVersion, FOLDER};
use zonedb_format::{Message, handshake, log, map, record, replication, shard, trust};
use zonedb_model::codec;

/// A value as this release encodes and displays it.
struct Sample {
    bytes: Vec<u8>,
    meaning: String,
}

impl Sample {
    fn new(bytes: impl Into<Vec<u8>>, value: impl Debug) -> Self {
        Self { bytes: bytes.into(), meaning: format!("{value:?}") }
    }
}

/// Reads a value from the front of some bytes.
type Reader = fn(&[u8]) -> Option<Sample>;

fn derived<T: Debug + Serialize + DeserializeOwned>(mut bytes: &[u8]) -> Option<Sample> {
    codec::take::<T>(&mut bytes).ok().map(|value| Sample::new(codec::encode(&value), value))
}

fn path(folder: String, name: &str) -> PathBuf {
    format!("{}/tests/golden/{folder}/{name}.txt", env!("CARGO_MANIFEST_DIR")).into()
}

/// Checks the values of every version of the folder that has a file, of which the current version must have one.
fn stored(name: &str, read: Reader) {
    for version in FOLDER.oldest..=FOLDER.current {
        let path = path(format!("folder-{version}"), name);
        if version == FOLDER.current {
            check(path, read, Update::Add);
        } else if path.exists() {
            check(path, read, Update::Meanings);
        }
    }
}

/// Checks the values of every cluster version at which this release can run.
fn sent(name: &str, read: Reader) {
    for version in ClusterVersion::OLDEST.0..=ClusterVersion::NEWEST.0 {
        let update = if version == ClusterVersion::NEWEST.0 { Update::AddAndDrop } else { Update::Released };
        check(path(format!("messages-{version}"), name), read, update);
    }
}

/// What `GOLDEN=update` may do to a file.
#[derive(PartialEq)]
enum Update {
    Meanings,
    /// The same, for values that must also still be written as they were.
    Released,
    Add,
    AddAndDrop,
}

fn check(path: PathBuf, read: Reader, update: Update) {
    let is_updating = std::env::var("GOLDEN").is_ok_and(|it| it == "update");
    let mut samples = Vec::new();
    for line in fs::read_to_string(&path).unwrap_or_default().lines() {
        let (bytes, meaning) = line.split_once(' ').unwrap();
        let bytes = BASE64_STANDARD.decode(bytes).unwrap();
        match read(&bytes).filter(|found| found.bytes == bytes || update == Update::Meanings) {
            Some(found) if is_updating || found.meaning == meaning => samples.push(Sample { bytes, ..found }),
            Some(found) => panic!(
                "{path:?}: {line}\nnow means {}\nIf that is intended, run with GOLDEN=update",
                found.meaning
            ),
            None if is_updating && update == Update::AddAndDrop => {}
            None => panic!("{path:?}: this is no longer read and written as it was: {line}"),
        }
    }
    if is_updating {
        if matches!(update, Update::Add | Update::AddAndDrop) {
            search::extend(&mut samples, read);
        }
        let lines =
            samples.iter().map(|it| format!("{} {}\n", BASE64_STANDARD.encode(&it.bytes), it.meaning));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, String::from_iter(lines)).unwrap();
    }
    assert!(!samples.is_empty(), "{path:?} is missing: run with GOLDEN=update");
}

#[test]
fn log_records() {
    stored("record", |bytes| {
        let (term, payload) = record::decode(bytes).ok()?;
        Some(Sample::new(record::encode(term, &payload), (term, payload)))
    });
    stored("transaction", derived::<log::Txn>);
    stored("story", derived::<log::Story>);
}

#[test]
fn a_shards_state() {
    stored("system-change", derived::<shard::system_change::SystemChange>);
    stored("checkpoint", derived::<Checkpoint>);
    // That file has the fields of the latest layout, and this one whole checkpoints of the layouts before it.
    let former = |bytes: &[u8]| Checkpoint::decode(bytes).ok().map(|it| Sample::new(it.encode(), it));
    check(path("folder-5".into(), "whole-checkpoint"), former, Update::Meanings);
}

#[test]
fn the_directory() {
    stored("delta", derived::<map::Delta>);
    stored("map", derived::<map::Map>);
}

#[test]
fn a_nodes_small_values() {
    stored("replica", derived::<Saved>);
    stored("provenance", derived::<Provenance>);
    stored("cover", derived::<Cover>);
    stored("origin", derived::<Origin>);
    stored("trust", derived::<trust::TrustRecord>);
    stored("incarnations", |bytes| {
        IncarnationTable::decode(bytes).ok().map(|it| Sample::new(it.encode(), it))
    });
}

#[test]
fn messages_between_servers() {
    sent("message", derived::<Message>);
    sent("item", derived::<replication::Item>);
}

#[test]
fn records_between_edges_and_gateways() {
    sent("edge-up", derived::<zonedb_edge::Up>);
    sent("edge-down", derived::<zonedb_edge::Down>);
    sent("edge-frame", |mut bytes| {
        let frame = codec::take(&mut bytes).ok()?;
        let packed = zonedb_edge::packed_frame(&frame);
        Some(Sample::new(codec::encode(&frame), format_args!("{frame:?} is Packing{} {packed:?}", packed[0])))
    });
}

/// No value is ever dropped, since every release must understand every other's.
#[test]
fn the_handshake() {
    let fixed = |name, read| check(path("handshake".into(), name), read, Update::Add);
    fixed("hello", derived::<handshake::Hello> as Reader);
    fixed("versions", derived::<handshake::Versions>);
    fixed("refusal", derived::<handshake::Refusal>);
}
