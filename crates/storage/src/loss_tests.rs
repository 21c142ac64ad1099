//! Files that are missing, cut short or another folder's, and a disk that the log fills.

use super::tests::{append, edit, log_files, write_and_wait};
use super::*;
use crate::layout::HEADER_BYTES;
use std::fs;
use std::path::PathBuf;
use tempfile::TempDir;
use zonedb_model::{HistoryId, NodeId};

const GROUP: GroupId = GroupId(0);

fn claim(path: &Path, node: u32, address: &str) -> Result<Folder> {
    Folder::claim(path, None, NodeId(node), address)
}

/// A folder of cluster 7 with a checkpoint, and with a log of `mib` records of a MiB each.
fn stored(node: u32, mib: u64) -> TempDir {
    let path = tempfile::tempdir().unwrap();
    let mut folder = claim(path.path(), node, "here").unwrap();
    folder.set_cluster(HistoryId(7)).unwrap();
    let (mut disk, _) = Disk::open(path.path(), &folder.medium()).unwrap();
    (1..=mib).for_each(|id| write_and_wait(&mut disk, append(id, 1 << 20)).unwrap());
    disk.close();
    Checkpoints::resume(path.path(), &folder.medium()).replace(GROUP, b"rows").unwrap();
    path
}

/// How many records a start finds, and whether it accepts the checkpoint.
fn recover(path: &Path, address: &str) -> (usize, bool) {
    let folder = claim(path, 1, address).unwrap();
    let (disk, mut recovered) = Disk::open(path, &folder.medium()).unwrap();
    disk.close();
    let group = recovered.groups.remove(&GROUP).unwrap_or_default();
    (group.records.len(), group.checkpoint.is_some())
}

fn copy_of(folder: &TempDir) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    copy_contents(folder.path(), copy.path());
    copy
}

/// Takes the labels off, and the manifest away.
fn turn_into_format_2(folder: &Path) {
    fs::write(folder.join("identity.toml"), "format = 2\nnode = 1\ncluster = 7\n").unwrap();
    fs::remove_file(folder.join("log/manifest")).unwrap();
    for name in manifest::log_files(&folder.join("log")).unwrap() {
        edit(&folder.join("log").join(name), |bytes| drop(bytes.drain(..zonedb_format::label::LABEL_BYTES)));
    }
    let checksum = crc32fast::hash(b"\0\0rows").to_le_bytes();
    fs::write(folder.join("checkpoints/0"), [&checksum[..], b"rows"].concat()).unwrap();
}

/// It starts no process, because a child would briefly share the file locks of the tests that run beside this one.
fn copy_contents(from: &std::path::Path, to: &std::path::Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let target = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy_contents(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}

#[test]
fn a_log_that_lacks_any_part_of_its_older_files_is_set_aside() {
    fn cut(path: &Path, length: usize) {
        edit(path, |bytes| bytes.truncate(length));
    }
    type Fault = fn(&[PathBuf]);
    let faults: [(&str, Fault); 8] = [
        ("the middle file cut to its header", |files| cut(&files[1], HEADER_BYTES)),
        ("the first file cut to its header", |files| cut(&files[0], HEADER_BYTES)),
        ("the first file deleted", |files| fs::remove_file(&files[0]).unwrap()),
        ("the middle file deleted", |files| fs::remove_file(&files[1]).unwrap()),
        ("the last file deleted", |files| fs::remove_file(&files[2]).unwrap()),
        ("the manifest deleted", |files| fs::remove_file(files[0].with_file_name("manifest")).unwrap()),
        ("one file under another's name", |files| fs::copy(&files[0], &files[1]).map(drop).unwrap()),
        ("damage in the last batch of an older file", |files| {
            edit(&files[1], |bytes| *bytes.iter_mut().nth_back(10_000).unwrap() ^= 1);
        }),
    ];
    let whole = stored(1, 40);
    assert_eq!(recover(whole.path(), "here"), (40, true));
    for (what, fault) in faults {
        let folder = copy_of(&whole);
        fault(&log_files(folder.path()));
        assert_eq!(recover(folder.path(), "here"), (0, false), "{what}");
        assert!(folder.path().join("corrupt").exists(), "{what}");
    }
}

#[test]
fn a_log_of_format_2_is_converted_and_a_hole_that_it_had_is_found() {
    let old = stored(1, 40);
    turn_into_format_2(old.path());
    let (cut, gapped) = (copy_of(&old), copy_of(&old));
    edit(&log_files(cut.path())[1], |bytes| bytes.truncate(HEADER_BYTES - zonedb_format::label::LABEL_BYTES));
    fs::remove_file(&log_files(gapped.path())[1]).unwrap();
    let found = [&old, &old, &cut, &gapped].map(|folder| recover(folder.path(), "here"));
    assert_eq!(found, [(40, true), (40, true), (0, false), (0, false)]);
}

#[test]
fn a_conversion_that_was_interrupted_is_finished_by_the_next_start() {
    // A folder in the place of a file's temporary copy makes the conversion fail at that file.
    for obstacle in ["checkpoints/0.tmp", "log/0000000000000001.tmp", "log/manifest.tmp"] {
        for is_old in [true, false] {
            let folder = stored(1, 2);
            if is_old {
                turn_into_format_2(folder.path());
            }
            fs::create_dir(folder.path().join(obstacle)).unwrap();
            assert!(claim(folder.path(), 1, "there").is_err());
            fs::remove_dir(folder.path().join(obstacle)).unwrap();
            assert_eq!(recover(folder.path(), "elsewhere"), (2, true), "{obstacle}");
        }
    }
}

#[test]
fn no_file_is_accepted_from_another_node_an_earlier_disk_or_a_copy_that_has_run_elsewhere() {
    let own = stored(1, 1);
    let copy = copy_of(&own);
    assert_eq!(recover(copy.path(), "there"), (1, true));
    for other in [stored(2, 1), stored(1, 1), copy] {
        for (part, left) in [("checkpoints/0", (1, false)), ("log/0000000000000001.raftlog", (0, false))] {
            let folder = copy_of(&own);
            fs::copy(other.path().join(part), folder.path().join(part)).unwrap();
            assert_eq!(recover(folder.path(), "here"), left, "{part}");
        }
    }
}

#[test]
fn every_flipped_bit_in_the_identity_is_refused() {
    let folder = stored(1, 0);
    let path = folder.path().join("identity.toml");
    for bit in 0..8 * fs::read(&path).unwrap().len() {
        let flip = || edit(&path, |bytes| bytes[bit / 8] ^= 1 << (bit % 8));
        flip();
        assert!(claim(folder.path(), 1, "here").is_err(), "{:?}", fs::read_to_string(&path));
        flip();
    }
}

/// Nothing here heeds the report that the disk is nearly full, as if all these writes had been queued before it.
#[test]
fn a_log_that_outgrows_its_disk_leaves_the_room_that_it_needs_to_shrink() {
    let (folder, medium) = (tempfile::tempdir().unwrap(), Medium::default());
    medium.set_size(folder.path(), 100 << 20);
    let (mut log, _) = Log::open(folder.path(), &medium).unwrap();
    let mut write = |id| {
        append(id, 1 << 20).ops.into_iter().for_each(|op| log.stage(op).unwrap());
        log.sync().is_ok()
    };
    let written = (1..200).take_while(|id| write(*id)).count() as u64;
    assert!((50..100).contains(&written));
    drop(log);

    medium.recover(folder.path()).unwrap();
    let (mut disk, recovered) = Disk::open(folder.path(), &medium).unwrap();
    assert_eq!(recovered.groups[&GROUP].records.len() as u64, written);
    assert!(matches!(disk.try_report(), Some(Report::Cramped(true))));
    disk.set_wanted_bytes(5 << 20);
    disk.write(Write { id: WriteId(1), ops: vec![DiskOp::Trim { group: GROUP, below: written - 4 }] });
    assert!(matches!(disk.reports.blocking_recv(), Some(Report::Synced(..))));
    assert!(matches!(disk.reports.blocking_recv(), Some(Report::Cramped(false))));
    disk.close();
}

/// The oldest records are still wanted, and there is no room to copy them.
#[test]
fn a_purge_whose_copies_do_not_fit_does_not_take_the_last_of_the_room() {
    let (folder, medium) = (tempfile::tempdir().unwrap(), Medium::default());
    medium.set_size(folder.path(), 100 << 20);
    let (mut log, _) = Log::open(folder.path(), &medium).unwrap();
    let mut store = |op| log.stage(op).and_then(|()| log.sync()).unwrap();
    for id in 1..=75 {
        let (group, first) = if id <= 30 { (GroupId(1), id) } else { (GROUP, id - 30) };
        store(DiskOp::Append { group, first, records: vec![vec![1; 1 << 20].into()] });
    }
    store(DiskOp::Trim { group: GROUP, below: 46 });
    let mut purger = log.purger();
    purger.purge(30 << 20).unwrap();
    assert!(purger.files().is_cramped());

    log.stage(DiskOp::Trim { group: GroupId(1), below: 25 }).and_then(|()| log.sync()).unwrap();
    purger.purge(6 << 20).unwrap();
    assert!(!purger.files().is_cramped());
}

/// An open disk whose log has lost its first file, and the 60 records of a MiB each that the log held.
fn with_a_deleted_log_file(folder: &Path, medium: &Medium) -> (Disk, Memory) {
    let (mut disk, _) = Disk::open(folder, medium).unwrap();
    (1..=60).for_each(|id| write_and_wait(&mut disk, append(id, 1 << 20)).unwrap());
    fs::remove_file(&log_files(folder)[0]).unwrap();
    let log = (1..=60).flat_map(|id| append(id, 1 << 20).ops).collect();
    (disk, Memory { log, ..Memory::default() })
}

fn count_records((disk, recovered): (Disk, Recovered)) -> usize {
    disk.close();
    recovered.groups.get(&GROUP).map_or(0, |group| group.records.len())
}

#[test]
fn a_damaged_log_is_written_again_on_a_disk_that_has_no_room_for_two() {
    let (folder, medium) = (tempfile::tempdir().unwrap(), Medium::default());
    let (disk, memory) = with_a_deleted_log_file(folder.path(), &medium);
    medium.set_size(folder.path(), 90 << 20);
    assert_eq!(count_records(disk.reopen(folder.path(), memory)), 60);
}

#[test]
fn memory_is_kept_until_the_disk_has_room_for_it() {
    let (folder, medium) = (tempfile::tempdir().unwrap(), Medium::default());
    let (disk, memory) = with_a_deleted_log_file(folder.path(), &medium);
    medium.set_size(folder.path(), 58 << 20);
    std::thread::scope(|scope| {
        let reopening = scope.spawn(|| disk.reopen(folder.path(), memory));
        // The medium has failed from the end of one attempt until the next begins.
        while medium.check().is_ok() && !reopening.is_finished() {
            std::thread::sleep(Duration::from_millis(1));
        }
        medium.set_size(folder.path(), 500 << 20);
        assert_eq!(count_records(reopening.join().unwrap()), 60);
    });
}

#[test]
fn a_folder_may_go_back_to_a_secret_unless_it_moved_when_it_left_it() {
    let folder = stored(1, 0);
    let last = std::cell::Cell::new(None);
    let run = |address, secret| {
        let mut folder = claim(folder.path(), 1, address).unwrap();
        let checked = folder.check_secret(&[secret], last.get()).inspect(|()| last.set(Some(secret)));
        checked.map(|()| folder.record_secret(&[secret]).unwrap()).is_ok()
    };
    assert!(run("here", 1) && run("here", 2) && run("here", 1) && run("there", 1));
    assert!(run("staging", 3) && !run("staging", 1) && !run("there", 1) && run("staging", 3));
    fs::remove_file(folder.path().join("identity.toml")).unwrap();
    assert!(run("there", 1));
}

#[test]
fn a_copy_of_format_2_that_has_run_with_one_secret_takes_another_only_if_the_first_is_named() {
    let path = stored(1, 0);
    turn_into_format_2(path.path());
    let mut folder = claim(path.path(), 1, "staging").unwrap();
    folder.check_secret(&[3], None).map(|()| folder.record_secret(&[3]).unwrap()).unwrap();
    drop(folder);
    for address in ["staging", "live"] {
        let folder = claim(path.path(), 1, address).unwrap();
        let accepted = [None, Some(2), Some(3)].map(|previous| folder.check_secret(&[1], previous).is_ok());
        assert_eq!(accepted, [false, false, true]);
    }
}

#[test]
fn files_that_an_earlier_release_skipped_at_a_new_address_are_taken_back_if_their_disk_is_named() {
    for skipped in ["checkpoints/0", "log/manifest"] {
        let folder = stored(1, 2);
        let path = folder.path();
        let disk = manifest::owner(&path.join("log")).unwrap().unwrap().disk;
        let bytes = fs::read(path.join(skipped)).unwrap();
        recover(path, "there");
        fs::write(path.join(skipped), bytes).unwrap();
        Folder::resume_relabelling(path, disk + 1).unwrap();
        assert!(claim(path, 1, "there").is_err() || recover(path, "there") == (2, false));
        Folder::resume_relabelling(path, disk).unwrap();
        assert_eq!(recover(path, "there"), (2, true), "{skipped}");
    }
}

#[test]
fn so_is_a_checkpoint_that_it_skipped_in_a_folder_of_format_2() {
    let folder = stored(1, 2);
    let path = folder.path();
    turn_into_format_2(path);
    let bytes = fs::read(path.join("checkpoints/0")).unwrap();
    recover(path, "here");
    fs::write(path.join("checkpoints/0"), bytes).unwrap();
    assert_eq!(recover(path, "here"), (2, false));
    Folder::resume_relabelling(path, 0).unwrap();
    assert_eq!(recover(path, "here"), (2, true));
}

#[test]
fn a_folder_of_format_3_is_marked_as_one_of_format_4_before_its_log_is_opened() {
    let folder = stored(1, 2);
    let identity = folder.path().join("identity.toml");
    let text = fs::read_to_string(&identity).unwrap().replace("format = 6", "format = 3");
    let body = &text[..text.find("checksum").unwrap()];
    fs::write(&identity, format!("{body}checksum = \"{:08x}\"\n", crc32fast::hash(body.as_bytes()))).unwrap();
    drop(claim(folder.path(), 1, "here").unwrap());
    assert!(fs::read_to_string(&identity).unwrap().starts_with("format = 6\n"));
    assert_eq!(recover(folder.path(), "here"), (2, true));
}
