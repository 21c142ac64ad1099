//! Faults that a sweep would seldom meet, or that need more than one call to go wrong.

use super::power::Platter;
use super::stand_in::{BUSY, SLOW, StandIn, holds};
use super::sweeps::recover;
use super::watch::{Call, Fault, Step};
use crate::layout::{APPENDED, COPIED};
use crate::tests::{edit, files_of_kind, log_files};
use crate::{Disk, Folder, Medium, Scrubber, has_lost_files, manifest, medium, rewrite, tail};
use nix::errno::Errno;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use zonedb_format::replica::GroupId;
use zonedb_model::NodeId;
use zonedb_node::{DiskOp, Recovered};

fn started() -> StandIn {
    let mut node = StandIn::aged();
    node.start();
    node
}

fn new_node() -> StandIn {
    let mut node = StandIn::new(&Platter::default(), Recovered::default());
    node.start();
    node
}

fn assert_survives_a_power_cut(node: StandIn) {
    let (platter, state) = node.cut_power();
    recover(&platter, &[state], "here");
}

/// Changes one bit of `bytes` in place, wherever they are under `folder`.
fn rot(folder: &Path, bytes: &[u8]) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if let Some(at) = fs::read(&path).unwrap().windows(16).position(|found| found == &bytes[..16]) {
            let file = fs::File::options().write(true).open(path).unwrap();
            std::os::unix::fs::FileExt::write_all_at(&file, &[bytes[0] ^ 1], at as u64).unwrap();
        }
    }
}

/// The contents of every file under `folder`.
fn all_files(folder: &Path) -> Vec<Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| if path.is_dir() { all_files(&path) } else { vec![fs::read(path).unwrap()] })
        .collect()
}

#[test]
fn a_copy_that_a_power_cut_has_torn_gives_way_to_its_original() {
    tear_each_copy(|torn, states| {
        recover(torn, states, "here");
    });
}

/// Release 0.2.0 lists the torn copy in its manifest if it runs on after the power cut, and so does the conversion of a
/// folder of release 0.1.
#[test]
fn so_does_one_that_an_earlier_release_has_since_listed_as_synced() {
    tear_each_copy(|torn, states| {
        let mut node = StandIn::new(torn, Recovered::default());
        let log = node.data().join("log");
        let Some(owner) = manifest::owner(&log).unwrap() else { return };
        let mut listed = manifest::verify(&log, owner).unwrap().unwrap();
        for (name, length) in listed.lengths.iter_mut().filter(|(name, _)| name.ends_with(COPIED)) {
            *length = tail::end_of_intact_batches(name, &fs::read(log.join(name)).unwrap());
        }
        fs::write(log.join(manifest::MANIFEST), manifest::encode(&log, owner, &listed)).unwrap();
        let found = node.open();
        assert!(states.iter().any(|state| holds(&found, state)), "a torn copy was preferred to its original");
    });
}

/// An earlier copy of the same place in a group's log may be of a record that has been replaced since.
#[test]
fn a_damaged_copy_is_not_mended_with_other_records() {
    let (mut node, group) = (new_node(), GroupId(9));
    let [replaced, kept, other] = [(); 3].map(|()| node.draw_bytes(100));
    for (group, record) in [(group, &replaced), (group, &kept), (GroupId(10), &other)] {
        node.write(vec![DiskOp::Append { group, first: 1, records: vec![record.clone()] }]);
        (0..2).for_each(|_| node.purge());
    }
    node.disk().record_lengths()();
    node.stop();
    rot(&node.data().join("log"), &kept);
    let found = &node.open().groups[&group];
    assert!(found.corrupt && found.records.is_empty());
}

/// Calls `check` with each disk that has lost one page of several unsynced writes, and the states that it may hold.
fn tear_each_copy(check: impl Fn(&Platter, &[Recovered])) {
    let mut node = new_node();
    // Many small groups are copied in several batches with one sync, which must fit in one file.
    node.medium().scale_down(4);
    node.reopen(false);
    for round in 0..12 {
        for group in (10..30).map(GroupId).filter(|_| round % 4 == 0) {
            let op = node.draw_append(group, 30_000);
            node.write(vec![op]);
        }
        let ops = vec![node.keep(BUSY, 0), node.draw_append(BUSY, 2 << 20)];
        node.write(ops);
        node.checkpoint(BUSY, "rows".into());
    }
    node.stop();
    let (mut acknowledged, mut tried) = (0, 0);
    node.watch.replay(|step, platter| match step {
        Step::Acknowledged => acknowledged += 1,
        Step::Sync(path) if let [first, _, ..] = platter.unsynced_writes(path)[..] => {
            let torn = platter.after_power_cut(|page| page != Some(Platter::page_after(first)));
            check(&torn, &node.states[acknowledged..node.states.len().min(acknowledged + 2)]);
            tried += usize::from(path.extension().is_some_and(|kind| kind == COPIED));
        }
        _ => {}
    });
    assert!(tried >= 2, "only {tried} syncs covered several copies");
}

#[test]
fn a_node_that_restarts_after_a_failed_sync_keeps_what_it_syncs_afterwards() {
    let mut node = new_node();
    node.restarts_on_failure = true;
    node.watch.set_faults(&[Fault::once(Call::Sync, ".raftlog")]);
    node.work(2);
    assert_survives_a_power_cut(node);
}

#[test]
fn a_failed_stat_of_a_log_file_does_not_leave_it_out() {
    for passes in 0.. {
        let mut node = new_node();
        node.work(1);
        node.stop();
        node.watch.set_faults(&[Fault { passes, ..Fault::once(Call::Stat, ".raftlog") }]);
        node.start();
        if node.watch.hits() == 0 {
            return assert!(passes > 0);
        }
    }
}

#[test]
fn the_switch_for_a_power_loss_raises_no_alarm_about_what_it_drops() {
    let node = new_node();
    let scrubber = Scrubber::without_threads(&node.data(), &node.medium());
    // The header of the first file of copies is not synced until there is a copy.
    node.medium().lose_power().unwrap();
    scrubber.check_presence();
    assert_eq!(scrubber.found(), 0);
}

#[test]
fn a_failed_stat_does_not_make_a_node_forget_what_it_failed_to_sync() {
    for call in [Call::Stat, Call::Open, Call::Truncate] {
        let mut node = new_node();
        node.work(1);
        node.watch.set_faults(&[Fault::once(Call::Sync, ".raftlog"), Fault::once(call, ".raftlog")]);
        node.work(2);
        assert_survives_a_power_cut(node);
    }
}

#[test]
fn a_failed_stat_does_not_delete_the_new_log_of_a_repair_that_a_crash_cut_short() {
    for ending in ["rewritten", "rewritten/log"] {
        let mut node = StandIn::aged();
        let workshop = node.data().join(rewrite::WORKSHOP);
        fs::create_dir(&workshop)
            .and_then(|()| fs::rename(node.data().join("log"), workshop.join("log")))
            .unwrap();
        node.watch.set_faults(&[Fault::once(Call::Stat, ending)]);
        node.start();
    }
}

#[test]
fn the_parents_that_a_node_makes_for_its_folder_are_durable() {
    let mut node = new_node();
    node.work(1);
    assert_survives_a_power_cut(node);
}

#[test]
fn an_error_in_the_sync_of_a_folder_does_not_end_the_process() {
    for passes in 0..6 {
        let mut node = new_node();
        node.watch.set_faults(&[Fault { passes, ..Fault::once(Call::SyncFolder, "log") }]);
        node.work(12);
        assert_eq!(node.watch.hits(), 1);
    }
}

#[test]
fn a_log_is_not_deleted_because_it_cannot_be_read() {
    let unreadable = [Fault::always(Call::Read, "manifest"), Fault::always(Call::Read, ".raftlog")];
    for (fault, is_log_damaged) in unreadable.into_iter().zip([false, true]) {
        let mut node = new_node();
        node.work(8);
        let (data, before) = (node.data(), log_files(&node.data()));
        node.medium().set_size(&data, medium::stored_bytes(&data) + (150 << 10));
        node.watch.set_faults(&[Fault { failures: 30, ..fault }]);
        let found = node.reopen(is_log_damaged);
        assert!(holds(&found, node.state()) && node.watch.hits() == 30);
        let is_old = |path: &PathBuf| before.iter().any(|file| file.ends_with(path));
        assert!(!node.watch.removed().iter().any(is_old));
    }
}

#[test]
fn a_log_with_a_sector_that_is_never_read_again_is_replaced_from_memory() {
    let mut node = started();
    let oldest = files_of_kind(&node.data(), COPIED)[0].file_name().unwrap().to_string_lossy().into_owned();
    // The new log has no file of that name.
    node.watch.set_faults(&[Fault::always(Call::Read, oldest.leak())]);
    let found = node.reopen(false);
    assert!(holds(&found, node.state()));
}

#[test]
fn so_is_such_a_checkpoint() {
    let mut node = started();
    // The label is read, and then the whole file. The new one has other sectors.
    node.watch.set_faults(&[Fault { passes: 1, ..Fault::once(Call::Read, "checkpoints/1") }]);
    let found = node.reopen(false);
    let mut is_replaced = false;
    node.watch.replay(|step, _| {
        is_replaced |= matches!(step, Step::Rename(_, to) if to.ends_with("checkpoints/1"))
    });
    assert!(is_replaced && holds(&found, node.state()));
}

#[test]
fn damage_that_a_reopening_finds_is_written_again_from_memory() {
    for part in ["log", "checkpoints"] {
        let mut node = started();
        let group = &node.state().groups[&SLOW[0]];
        rot(
            &node.data().join(part),
            if part == "log" { &group.records[0] } else { group.checkpoint.as_ref().unwrap() },
        );
        let found = node.reopen(false);
        assert!(holds(&found, node.state()), "{part}");
        assert_survives_a_power_cut(node);
    }
}

#[test]
fn damage_to_the_last_batch_that_a_running_node_has_synced_is_not_taken_for_a_torn_write() {
    let mut node = started();
    let record = node.draw_bytes(100);
    node.write(vec![DiskOp::Map(record.clone())]);
    rot(&node.data().join("log"), &record);
    let found = node.reopen(false);
    assert!(holds(&found, node.state()));
}

#[test]
fn damage_that_a_purge_finds_is_reported_and_does_not_fail_the_disk() {
    let mut node = new_node();
    let scrubber = Scrubber::without_threads(&node.data(), &node.medium());
    let (quiet, record) = (GroupId(9), node.draw_bytes(100));
    node.write(vec![DiskOp::Append { group: quiet, first: 1, records: vec![record.clone()] }]);
    rot(&node.data().join("log"), &record);
    node.work(40);
    assert!(scrubber.is_log_damaged() && scrubber.found() == 1);
    node.repair();
    assert!(!scrubber.is_log_damaged());
    assert_survives_a_power_cut(node);
}

#[test]
fn a_log_that_is_deleted_at_the_end_of_its_repair_is_not_taken_for_a_new_one() {
    let mut node = started();
    let log = node.data().join("log");
    node.watch
        .interrupt(Fault::once(Call::Remove, rewrite::WORKSHOP), move || fs::remove_dir_all(log).unwrap());
    node.repair();
    assert_eq!(node.watch.hits(), 1);
    assert_survives_a_power_cut(node);
}

#[test]
fn a_file_that_is_replaced_by_its_copy_is_noticed() {
    for part in ["lock", "log/0000000000000001.raftlog"] {
        let node = new_node();
        let scrubber = Scrubber::without_threads(&node.data(), &node.medium());
        let (path, copy) = (node.data().join(part), node.data().join("copy"));
        fs::copy(&path, &copy).and_then(|_| fs::rename(copy, path)).unwrap();
        scrubber.check_presence();
        assert!(
            if part == "lock" { scrubber.take_identity_damage() } else { scrubber.is_log_damaged() },
            "{part}"
        );
    }
}

#[test]
fn a_log_file_that_an_older_copy_is_written_over_is_noticed() {
    for is_written_to_afterwards in [false, true] {
        let mut node = new_node();
        let scrubber = Scrubber::without_threads(&node.data(), &node.medium());
        let path = node.data().join("log/0000000000000001.raftlog");
        let mut older = fs::read(&path).unwrap();
        node.write(vec![DiskOp::Map("newer".into())]);
        scrubber.check_presence();
        assert!(!scrubber.is_log_damaged());
        older.resize(fs::read(&path).unwrap().len(), 0);
        fs::write(&path, older).unwrap();
        if is_written_to_afterwards {
            node.write(vec![DiskOp::Map("newest".into())]);
        }
        scrubber.check_presence();
        assert!(scrubber.is_log_damaged(), "the older copy was not noticed");
    }
}

#[test]
fn an_older_copy_of_a_checkpoint_is_noticed() {
    let mut node = started();
    let scrubber = Scrubber::without_threads(&node.data(), &node.medium());
    let path = node.data().join("checkpoints").join(SLOW[0].0.to_string());
    let older = fs::read(&path).unwrap();
    node.checkpoint(SLOW[0], "newer".into());
    scrubber.check_presence();
    assert_eq!(scrubber.damaged_checkpoints(), []);
    fs::write(&path, older).unwrap();
    scrubber.check_presence();
    assert_eq!(scrubber.damaged_checkpoints(), [SLOW[0]]);
}

#[test]
fn an_older_copy_of_a_checkpoint_is_replaced_by_the_repair() {
    let mut node = started();
    let path = node.data().join("checkpoints").join(SLOW[0].0.to_string());
    let older = fs::read(&path).unwrap();
    node.checkpoint(SLOW[0], "newer".into());
    fs::write(&path, older).unwrap();
    node.repair();
    node.start();
}

/// Moves the log of a stopped node away, starts the node, and moves the files back under it.
fn with_files_put_back() -> (StandIn, Recovered, Vec<Vec<u8>>) {
    let mut node = new_node();
    node.work(12);
    node.stop();
    let (log, away, state) = (node.data().join("log"), node.watch.root().join("away"), node.state().clone());
    fs::rename(&log, &away).unwrap();
    let files = all_files(&away);
    let found = node.open();
    node.states = vec![found];
    for entry in fs::read_dir(away).unwrap().map(Result::unwrap) {
        fs::rename(entry.path(), log.join(entry.file_name())).unwrap();
    }
    (node, state, files)
}

#[test]
fn a_log_that_is_put_back_under_a_node_that_holds_nothing_is_there_at_its_next_start() {
    let (mut node, state, _) = with_files_put_back();
    // The manifest is looked at after each checkpoint.
    node.checkpoint(SLOW[0], state.groups[&SLOW[0]].checkpoint.clone().unwrap());
    node.states = vec![state];
    node.start();
}

#[test]
fn a_log_that_is_put_back_under_a_node_with_other_data_is_set_aside_whole() {
    let (mut node, _, files) = with_files_put_back();
    node.work(12);
    node.repair();
    node.start();
    let kept = all_files(&node.data().join("corrupt"));
    assert!(files.iter().all(|file| kept.contains(file)));
}

/// The disk's own thread looks at the room after each checkpoint.
fn run_short_of_room(node: &mut StandIn) {
    node.medium().set_cramped(true);
    (0..2).for_each(|_| node.checkpoint(SLOW[0], "rows".into()));
}

/// Bug leads-27.
#[test]
fn a_log_that_was_written_again_is_kept_until_room_is_short() {
    let mut node = new_node();
    node.work(4);
    (0..2).for_each(|_| node.repair());
    node.work(8);
    assert!(!all_files(&node.data().join("corrupt")).is_empty());
    run_short_of_room(&mut node);
    assert!(all_files(&node.data().join("corrupt")).is_empty());
    node.start();
}

#[test]
fn a_log_that_was_put_back_is_kept_although_room_is_short() {
    let (mut node, _, files) = with_files_put_back();
    node.work(12);
    node.repair();
    run_short_of_room(&mut node);
    let kept = all_files(&node.data().join("corrupt"));
    assert!(files.iter().all(|file| kept.contains(file)));
}

#[test]
fn a_start_deletes_no_log_file_that_an_older_manifest_lacks() {
    let mut node = new_node();
    let path = node.data().join("log").join(manifest::MANIFEST);
    let older = fs::read(&path).unwrap();
    node.work(12);
    node.stop();
    fs::write(path, older).unwrap();
    let files = all_files(&node.data().join("log"));
    assert!(node.open().groups.is_empty());
    let kept = all_files(&node.data().join("corrupt"));
    assert!(files.iter().all(|file| kept.contains(file)));
}

/// A node with four small batches in its newest file, that file, and where each batch begins.
fn with_small_batches() -> (StandIn, PathBuf, Vec<usize>) {
    let mut node = new_node();
    for _ in 0..4 {
        let op = node.draw_append(BUSY, 20);
        node.write(vec![op]);
    }
    let mut starts = Vec::new();
    node.watch.replay(|step, _| match step {
        Step::Write(path, at, _) if path.extension().is_some_and(|it| it == APPENDED) => starts.push(*at),
        _ => {}
    });
    let file = log_files(&node.data()).remove(0);
    (node, file, starts.split_off(starts.len() - 4))
}

/// Starts a copy of the stopped node with one change in `file`. That must lose nothing, or say what is damaged.
fn assert_is_noticed(node: &StandIn, file: &Path, change: impl FnOnce(&mut Vec<u8>), what: &str) {
    let mut copy = StandIn::new(&node.watch.platter(), Recovered::default());
    edit(&copy.watch.root().join(file.strip_prefix(node.watch.root()).unwrap()), change);
    copy.address = node.address;
    let found = copy.open();
    let is_reported =
        copy.data().join("corrupt").exists() || found.groups.values().any(|group| group.corrupt);
    assert!(is_reported || holds(&found, node.state()), "{what} made an older disk in silence");
}

#[test]
fn damage_before_the_last_batch_is_not_taken_for_a_torn_write() {
    let (mut node, file, starts) = with_small_batches();
    node.stop();
    for at in 0..starts[3] {
        assert_is_noticed(&node, &file, |bytes| bytes[at] ^= 1 << (at % 8), &format!("a bit of byte {at}"));
    }
    assert_is_noticed(&node, &file, |bytes| bytes[starts[1]..starts[2]].fill(0), "a batch of zeros");
}

/// Makes a stopped node's manifest one of release 0.2.
fn remove_seal(node: &StandIn) {
    let log = node.data().join("log");
    let owner = manifest::owner(&log).unwrap().unwrap();
    let unsealed = manifest::Manifest { seal: None, ..manifest::verify(&log, owner).unwrap().unwrap() };
    Medium::default()
        .replace(&log.join(manifest::MANIFEST), &[&manifest::encode(&log, owner, &unsealed)])
        .unwrap();
}

#[test]
fn nor_is_it_in_a_file_without_seals() {
    let (mut node, file, starts) = with_small_batches();
    node.stop();
    remove_seal(&node);
    for at in starts[0]..starts[3] {
        assert_is_noticed(&node, &file, |bytes| bytes[at] ^= 1, &format!("a bit of byte {at}"));
    }
}

#[test]
fn nor_is_it_at_a_new_address() {
    let (mut node, file, starts) = with_small_batches();
    node.stop();
    node.address = "there";
    for at in starts[0]..starts[3] {
        assert_is_noticed(&node, &file, |bytes| bytes[at] ^= 1, &format!("a bit of byte {at}"));
    }
}

#[test]
fn nor_is_damage_to_the_last_batch_after_a_clean_stop() {
    let (mut node, file, starts) = with_small_batches();
    node.disk().record_lengths()();
    node.stop();
    for at in starts[3]..fs::read(&file).unwrap().len() {
        assert_is_noticed(&node, &file, |bytes| bytes[at] ^= 1, &format!("a bit of byte {at}"));
    }
}

/// Bug disks-1. The node is still running, so the copies have only what was durable when the batch was acknowledged.
#[test]
fn nor_is_damage_to_the_last_batch_after_a_crash() {
    for address in ["here", "there"] {
        let (mut node, file, starts) = with_small_batches();
        node.address = address;
        assert_is_noticed(&node, &file, |bytes| bytes[starts[3] + 20] ^= 1, "a bit of the last batch");
        for start in starts {
            assert_is_noticed(&node, &file, |bytes| bytes[start..].fill(0), "a lost page");
            assert_is_noticed(&node, &file, |bytes| bytes.truncate(start), "a lost end");
        }
    }
}

#[test]
fn a_log_that_has_lost_both_marks_is_doubted_until_its_node_has_stored_that() {
    let (mut node, ..) = with_small_batches();
    node.stop();
    let [first, second] = crate::mark::SLOTS.map(|slot| node.data().join("log").join(slot));
    edit(&first, |bytes| bytes[30] ^= 1);
    assert!(!node.open().is_copy);
    node.stop();
    edit(&first, |bytes| *bytes.last_mut().unwrap() ^= 1);
    fs::remove_file(second).unwrap();
    for _ in 0..2 {
        let found = node.open();
        assert!(found.is_copy && !found.groups.is_empty());
        node.stop();
    }
}

/// Damages one mark of a crashed node, and makes a `change` in the last batch. Returns the node, and what a start finds.
fn with_a_damaged_mark(slot: &str, change: fn(&mut [u8])) -> (StandIn, Recovered) {
    let (mut node, file, starts) = with_small_batches();
    node.stop();
    edit(&node.data().join("log").join(slot), |bytes| *bytes.last_mut().unwrap() ^= 1);
    edit(&file, |bytes| change(&mut bytes[starts[3]..]));
    let found = node.open();
    (node, found)
}

fn assert_is_noticed_beside_a_damaged_mark(change: fn(&mut [u8])) {
    for slot in crate::mark::SLOTS {
        let (node, _) = with_a_damaged_mark(slot, change);
        assert!(node.data().join("corrupt").exists(), "the last batch was dropped in silence");
    }
}

/// Bug marks-3.
#[test]
fn a_damaged_mark_does_not_hide_a_damaged_last_batch() {
    assert_is_noticed_beside_a_damaged_mark(|batch| batch[3] ^= 1);
    assert_is_noticed_beside_a_damaged_mark(|batch| batch[20] ^= 1);
}

/// Bug marks-3.
#[test]
fn a_damaged_mark_does_not_hide_a_last_batch_that_has_left_no_trace() {
    assert_is_noticed_beside_a_damaged_mark(|batch| batch.fill(0));
}

#[test]
fn a_damaged_mark_alone_costs_nothing() {
    for slot in crate::mark::SLOTS {
        let (node, found) = with_a_damaged_mark(slot, |_| {});
        assert!(holds(&found, node.state()) && !found.is_copy);
    }
}

const LOSSES_OF_A_FILE: [fn(&Path); 3] = [
    |path| fs::remove_file(path).unwrap(),
    |path| edit(path, |bytes| bytes.fill(0)),
    |path| edit(path, Vec::clear),
];

/// Bug marks-3.
#[test]
fn a_mark_that_is_wholly_lost_does_not_hide_a_last_batch_that_has_left_no_trace() {
    for (slot, lose) in crate::mark::SLOTS.into_iter().flat_map(|slot| LOSSES_OF_A_FILE.map(|it| (slot, it)))
    {
        let (mut node, file, starts) = with_small_batches();
        node.stop();
        lose(&node.data().join("log").join(slot));
        edit(&file, |bytes| bytes.truncate(starts[3]));
        for _ in 0..2 {
            let is_noticed = node.open().is_copy || node.data().join("corrupt").exists();
            assert!(is_noticed, "the last batch was dropped in silence");
            node.stop();
        }
    }
}

/// A power cut may tear all of the mark that was being written.
#[test]
fn a_mark_that_is_wholly_lost_costs_nothing_if_its_batch_is_intact() {
    for lose in LOSSES_OF_A_FILE {
        let (mut node, ..) = with_small_batches();
        let paths = crate::mark::SLOTS.map(|slot| node.data().join("log").join(slot));
        let (first, op) = (fs::read(&paths[0]).unwrap(), node.draw_append(BUSY, 20));
        node.write(vec![op]);
        node.stop();
        lose(&paths[usize::from(fs::read(&paths[0]).unwrap() == first)]);
        let found = node.open();
        assert!(holds(&found, node.state()) && !found.is_copy);
    }
}

/// Bug ops-7.
#[test]
fn a_mark_that_is_deleted_under_a_running_node_is_noticed_and_written_again() {
    for slot in crate::mark::SLOTS {
        let mut node = new_node();
        node.work(2);
        let (scrubber, path) =
            (Scrubber::without_threads(&node.data(), &node.medium()), node.data().join("log").join(slot));
        fs::remove_file(&path).unwrap();
        scrubber.check_presence();
        assert!(scrubber.is_log_damaged());
        node.repair();
        node.work(1);
        scrubber.check_presence();
        assert!(path.exists() && !scrubber.is_log_damaged() && !node.open().is_copy);
    }
}

/// Bug ops-4. Release 0.3 gives a moved folder's other files a new label, and leaves the marks alone.
#[test]
fn marks_count_although_they_have_the_label_of_the_folders_former_address() {
    let (mut node, ..) = with_small_batches();
    node.stop();
    let paths = crate::mark::SLOTS.map(|slot| node.data().join("log").join(slot));
    let marks = paths.each_ref().map(|path| fs::read(path).unwrap());
    node.address = "there";
    drop(Folder::claim(&node.data(), None, NodeId(1), node.address).unwrap());
    paths.iter().zip(marks).for_each(|(path, mark)| edit(path, |bytes| *bytes = mark));
    assert!(!node.open().is_copy);
}

/// Bug marks-5. An adoption that succeeds writes new marks, so this one is refused after it has opened the log.
#[test]
fn adopting_all_folders_leaves_a_sound_log_its_marks() {
    let (mut node, ..) = with_small_batches();
    node.stop();
    let marks = || crate::mark::SLOTS.map(|slot| fs::read(node.data().join("log").join(slot)).ok());
    let before = marks();
    let refusal = crate::adopt(&node.data(), node.address, crate::Adoption::WithAll).unwrap_err();
    assert!(refusal.to_string().contains("no cluster's log"), "{refusal:#}");
    assert_eq!(marks(), before);
}

#[test]
fn adopting_all_folders_opens_a_copy_that_is_behind_its_marks() {
    let (mut node, file, _) = with_small_batches();
    node.write(vec![DiskOp::Map("map".into())]);
    let (copied, earlier, op) = (fs::read(&file).unwrap(), node.state().clone(), node.draw_append(BUSY, 20));
    node.write(vec![op]);
    node.stop();
    edit(&file, |bytes| *bytes = copied);
    crate::adopt(&node.data(), node.address, crate::Adoption::WithAll).unwrap();
    assert!(holds(&node.open(), &earlier));
}

#[test]
fn a_torn_batch_whose_records_look_like_batches_is_only_torn() {
    let (mut node, file, starts) = with_small_batches();
    let mut forged = fs::read(file).unwrap()[starts[2]..starts[3]].to_vec();
    // A player can make the checksums right, but cannot know the seal.
    let (index, end) = (u64::from_be_bytes(forged[8..16].try_into().unwrap()) as usize, forged.len() - 4);
    forged[end - 8..end].fill(0);
    let checksum = crc32fast::hash(&forged[index..end]) ^ 1;
    forged[end..].copy_from_slice(&checksum.to_le_bytes());
    node.write(vec![DiskOp::Append { group: SLOW[0], first: 1, records: vec![forged.repeat(200).into()] }]);
    let mut torn = None;
    node.watch.replay(|step, platter| {
        if matches!(step, Step::Sync(path) if path.extension().is_some_and(|it| it == APPENDED)) {
            torn = Some(platter.after_power_cut(|page| page != Some(0)));
        }
    });
    recover(&torn.unwrap(), &node.states[4..5], "here");
}

/// What is open of bug storage-4. Without seals, the same bytes are left by damage to a batch that a real one follows.
#[test]
#[should_panic(expected = "a torn write was taken for damage")]
fn a_torn_batch_whose_records_look_like_batches_is_only_torn_in_a_file_without_seals() {
    let (mut node, file, starts) = with_small_batches();
    let (bytes, group) = (fs::read(&file).unwrap(), SLOW[0]);
    let records = vec![bytes[starts[2]..starts[3]].repeat(200).into()];
    let start = tail::end_of_intact_batches(&file.file_name().unwrap().to_string_lossy(), &bytes) as usize
        + zonedb_format::label::LABEL_BYTES;
    stop_in_mid_write(&mut node, DiskOp::Append { group, first: 1, records });
    edit(&file, |bytes| bytes[start..4096].fill(0));
    remove_seal(&node);
    node.open();
    assert!(!node.data().join("corrupt").exists(), "a torn write was taken for damage");
}

/// Leaves the files as they are before this write is marked as synced, and so before it is acknowledged.
fn stop_in_mid_write(node: &mut StandIn, op: DiskOp) {
    let paths = crate::mark::SLOTS.map(|slot| node.data().join("log").join(slot));
    let marks = paths.each_ref().map(|path| fs::read(path).unwrap());
    node.write(vec![op]);
    node.stop();
    paths.iter().zip(marks).for_each(|(path, mark)| edit(path, |bytes| *bytes = mark));
}

/// Some file systems show what a deleted file left in a block, if the power fails before the block is written.
#[test]
fn a_torn_batch_that_shows_a_page_of_an_earlier_file_is_only_torn() {
    let (mut node, earlier, _) = with_small_batches();
    let page = fs::read(earlier).unwrap()[..4096].to_vec();
    node.purge();
    let (acknowledged, op) = (node.state().clone(), node.draw_append(BUSY, 20_000));
    stop_in_mid_write(&mut node, op);
    edit(node.files()[0].last().unwrap(), |bytes| {
        let at = (bytes.len() / 4096 - 2) * 4096;
        bytes[at..at + 4096].copy_from_slice(&page);
    });
    assert!(holds(&node.open(), &acknowledged) && !node.data().join("corrupt").exists());
}

/// A log that is written again numbers its files from 1, and a change of address copies each file.
#[test]
fn so_is_one_that_shows_a_page_of_an_earlier_file_of_the_same_name() {
    for is_moved in [false, true] {
        let (mut node, file, _) = with_small_batches();
        let page = fs::read(&file).unwrap()[..4096].to_vec();
        if is_moved {
            node.address = "there";
            node.start();
        } else {
            node.repair();
        }
        let (acknowledged, op) = (node.state().clone(), node.draw_append(BUSY, 20_000));
        stop_in_mid_write(&mut node, op);
        edit(&file, |bytes| bytes[8192..][..4096].copy_from_slice(&page));
        assert!(holds(&node.open(), &acknowledged), "the log was set aside");
    }
}

/// raft-engine's own purge would copy the slow groups before it deleted anything.
#[test]
fn a_disk_that_has_no_room_for_all_that_is_wanted_is_purged_a_file_at_a_time() {
    let mut node = new_node();
    node.medium().scale_down(4);
    node.reopen(false);
    node.disk().set_wanted_bytes(usize::MAX);
    // This stays below the size at which a log is purged anyway.
    for _ in 0..24 {
        let ops =
            vec![node.draw_append(SLOW[0], 90_000), node.keep(BUSY, 0), node.draw_append(BUSY, 120_000)];
        node.write(ops);
    }
    let (data, first) = (node.data(), log_files(&node.data()).remove(0));
    node.medium().set_size(&data, medium::stored_bytes(&data) + (1400 << 10));
    node.disk().set_wanted_bytes(24 * 90_000);
    node.checkpoint(BUSY, "rows".into());
    node.stop();
    assert!(!first.exists() && !files_of_kind(&data, COPIED).is_empty());
    node.start();
}

#[test]
fn a_purge_leaves_the_room_to_open_the_disk_again_though_more_is_wanted_than_it_was_told() {
    let mut node = new_node();
    node.medium().scale_down(4);
    node.reopen(false);
    for group in (10..34).map(GroupId) {
        let op = node.draw_append(group, 210_000);
        node.write(vec![op]);
    }
    let (data, medium) = (node.data(), node.medium());
    medium.set_size(&data, medium::stored_bytes(&data) + (1400 << 10));
    node.disk().set_wanted_bytes(1);
    node.checkpoint(BUSY, "rows".into());
    node.stop();
    medium.recover(&data).unwrap();
}

#[test]
fn a_disk_that_an_earlier_release_has_filled_to_the_last_byte_makes_room() {
    let mut node = new_node();
    for _ in 0..4 {
        let ops = vec![node.keep(BUSY, 0), node.draw_append(BUSY, 140_000)];
        node.write(ops);
    }
    let (data, medium) = (node.data(), node.medium());
    node.stop();
    medium.set_size(&data, medium::stored_bytes(&data));
    let (disk, _) = Disk::open(&data, &medium).expect("no room was made");
    disk.set_wanted_bytes(140_000);
    disk.drop_checkpoint(BUSY);
    disk.close();
    medium.recover(&data).expect("no room was made");
}

/// The disks are those that a purge passes through, with copies beside their originals. The power also fails meanwhile.
#[test]
fn so_does_one_that_is_full_of_unfinished_copies_and_it_loses_nothing() {
    let mut node = new_node();
    for group in (10..18).map(GroupId) {
        let op = node.draw_append(group, 70_000);
        node.write(vec![op]);
    }
    node.purge();
    node.stop();
    let (mut acknowledged, mut emptied) = (0, Vec::new());
    node.watch.replay(|step, platter| match step {
        Step::Acknowledged => acknowledged += 1,
        Step::Sync(path) if acknowledged > 0 && path.extension().is_some_and(|kind| kind == COPIED) => {
            let states = &node.states[acknowledged..node.states.len().min(acknowledged + 2)];
            emptied.extend(make_room(&platter.after_power_cut(|_| true), states));
        }
        _ => {}
    });
    assert!(emptied.iter().any(|path| path.extension().is_some_and(|kind| kind == COPIED)));
}

/// Starts a node on `platter` with no byte free, and returns the files that it has emptied.
fn make_room(platter: &Platter, states: &[Recovered]) -> Vec<PathBuf> {
    let node = StandIn::new(platter, Recovered::default());
    let folder = Folder::claim(&node.data(), None, NodeId(1), node.address).unwrap();
    folder.medium().scale_down(7);
    folder.medium().set_size(folder.path(), medium::stored_bytes(folder.path()));
    let (disk, found) = Disk::open(folder.path(), &folder.medium()).unwrap();
    disk.close();
    assert!(states.iter().any(|state| holds(&found, state)), "making room has lost something");
    let mut emptied = Vec::new();
    node.watch.replay(|step, platter| match step {
        Step::Create { path, .. } if manifest::excuse(&path.with_extension("")) == *path => {
            emptied.push(path.with_extension(""))
        }
        Step::Sync(_) if !emptied.is_empty() => [false, true]
            .into_iter()
            .for_each(|keeps| _ = recover(&platter.after_power_cut(|_| keeps), states, "here")),
        _ => {}
    });
    emptied
}

#[test]
fn an_error_is_no_proof_that_a_log_is_whole() {
    let node = started();
    node.watch.set_faults(&[Fault { errno: Errno::EMFILE, ..Fault::once(Call::Open, "manifest") }]);
    assert!(has_lost_files(&node.data(), &node.medium()).is_err());
    assert!(!has_lost_files(&node.data(), &node.medium()).unwrap());
}

/// The purge has read where the group's records are, and the log's thread replaces them before they are copied.
#[test]
fn records_that_are_replaced_while_a_purge_copies_them_do_not_end_the_process() {
    let mut node = new_node();
    let (group, record) = (GroupId(9), node.draw_bytes(100));
    let append = |first, count| DiskOp::Append { group, first, records: vec![record.clone(); count] };
    node.write(vec![append(10, 5)]);
    let ((reach, reached), (release, released)) = (mpsc::channel(), mpsc::channel());
    node.watch.interrupt(Fault::once(Call::Read, ".raftlog"), move || {
        reach.send(()).unwrap();
        released.recv().unwrap()
    });
    for _ in 0..10 {
        let ops = vec![node.keep(BUSY, 0), node.draw_append(BUSY, 140_000)];
        node.write(ops);
    }
    node.checkpoint(BUSY, "rows".into());
    reached.recv().unwrap();
    node.write(vec![DiskOp::Clear(group), append(5, 8)]);
    release.send(()).unwrap();
    assert_survives_a_power_cut(node);
}

/// A deposed leader's entries were copied by a purge. Fewer took their place, and those have all been trimmed.
#[test]
fn copied_records_that_were_replaced_do_not_come_back() {
    let (mut node, group) = (new_node(), GroupId(9));
    node.write(vec![DiskOp::Append { group, first: 1, records: vec!["old".into(); 20] }]);
    node.purge();
    node.write(vec![DiskOp::Append { group, first: 5, records: vec!["new".into(); 4] }]);
    node.write(vec![DiskOp::Trim { group, below: 9 }]);
    (0..2).for_each(|_| node.purge());
    node.start();
    node.write(vec![DiskOp::Append { group, first: 9, records: vec!["newer".into()] }]);
    node.start();
}
