//! A power cut that is worked out from the node's system calls, and not from its own record of what it has synced.
//!
//! The `power_loss` switch would not notice if the node stopped calling `fdatasync`. Here `syncs.c` is preloaded into
//! the node, and copies each file and folder as it is synced. The node is then started on those copies alone.

#![cfg(target_os = "linux")]

use crate::harness::{Cluster, Shape, eventually};
use crate::lost_files::{ROWS, fill, shape};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use zonedb_client::json;
use zonedb_model::{Key, Place, ShardId};

const SHARD: ShardId = ShardId(0);

#[tokio::test]
async fn all_that_was_acknowledged_is_in_what_the_system_was_asked_to_sync() {
    let mut cluster = Cluster::start(Shape { nodes: 1, replicas: 1, gateways: 1, ..shape() }).await;
    let (library, durable) = prepare_watch(cluster.folder());
    let node = &mut cluster.nodes[0];
    node.kill();
    // What was written before the watch began counts as durable.
    note_as_durable(&node.data, &durable);
    node.environment = vec![("LD_PRELOAD", library), ("DURABLE", durable.clone())];
    node.start();
    cluster.wait_ready().await;

    // The players end up only in a checkpoint, and the last move only in the log.
    fill(&cluster, ROWS).await;
    let client = cluster.client(Key(1)).await;
    for x in 1..=10 {
        eventually("a commit", async || client.call("move", json!({ "to": { "x": x, "y": 1 } })).await.ok())
            .await;
    }
    let node = &mut cluster.nodes[0];
    node.kill();

    let root = fs::metadata(&node.data).unwrap().ino();
    fs::remove_dir_all(&node.data).unwrap();
    rebuild(&durable, &root.to_string(), &node.data);
    node.environment.clear();
    crate::adopting::adopt(node);
    node.start();
    let outcome = async || {
        let log = cluster.nodes[0].log();
        assert!(
            !["corrupt", "damaged", "missing"].iter().any(|word| log.contains(word)),
            "a file was not synced"
        );
        cluster.operator.status().await.ok()?.writer(SHARD)
    };
    eventually("a writer", outcome).await;
    let rows = cluster.rows(SHARD).await;
    assert_eq!(rows.len(), ROWS);
    let place = rows.iter().find(|row| row.id.key() == Key(1)).unwrap().cells.place();
    assert!(matches!(place, Place::At(at) if at.x == 10_000), "the last move is lost: {place:?}");
}

/// Returns the library to preload, and the folder for its copies.
/// Builds one of the C files beside this one, for `LD_PRELOAD`. The build needs a C compiler anyway, for QuickJS.
pub fn build_library(name: &str, folder: &Path) -> PathBuf {
    let source = format!("{}/tests/cluster/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = folder.join(name).with_extension("so");
    let built = Command::new("cc").args(["-shared", "-fPIC", &source, "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    library
}

fn prepare_watch(folder: &Path) -> (PathBuf, PathBuf) {
    let durable = folder.join("durable");
    fs::create_dir(&durable).unwrap();
    (build_library("syncs", folder), durable)
}

fn note_as_durable(path: &Path, durable: &Path) {
    let copy = durable.join(fs::metadata(path).unwrap().ino().to_string());
    if path.is_file() {
        fs::hard_link(path, copy.with_extension("held")).unwrap();
        return fs::copy(path, copy).map(drop).unwrap();
    }
    let mut names = String::new();
    for path in fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()) {
        let (inode, kind) = (fs::metadata(&path).unwrap().ino(), if path.is_dir() { 'd' } else { 'f' });
        names += &format!("{inode} {kind} {}\n", path.file_name().unwrap().display());
        note_as_durable(&path, durable);
    }
    fs::write(copy, names).unwrap();
}

/// A file or folder that was never synced is empty.
fn rebuild(durable: &Path, inode: &str, folder: &Path) {
    fs::create_dir(folder).unwrap();
    for line in fs::read_to_string(durable.join(inode)).unwrap_or_default().lines() {
        match line.splitn(3, ' ').collect::<Vec<_>>()[..] {
            [inode, "d", name] => rebuild(durable, inode, &folder.join(name)),
            [inode, _, name] => {
                fs::write(folder.join(name), fs::read(durable.join(inode)).unwrap_or_default()).unwrap()
            }
            _ => unreachable!("a line has three parts"),
        }
    }
}
