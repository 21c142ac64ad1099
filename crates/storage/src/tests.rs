//! The real disk held against `Recovered::apply`, which says what each operation means.

use super::*;
use crate::layout::{APPENDED, COPIED, HEADER_BYTES};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use raft_engine::env::FileSystem;
use std::collections::BTreeMap;
use std::fs;
use std::io::Write as _;
use std::path::PathBuf;

pub type Contents = (Option<Bytes>, BTreeMap<GroupId, (Option<Bytes>, u64, Vec<Bytes>)>);

pub fn contents(recovered: &Recovered) -> Contents {
    let held =
        recovered.groups.iter().filter(|(_, group)| group.state.is_some() || !group.records.is_empty());
    let groups = held.map(|(&id, group)| {
        let first = if group.records.is_empty() { 0 } else { group.first };
        (id, (group.state.clone(), first, group.records.clone()))
    });
    (recovered.map.clone(), groups.collect())
}

/// An operation that is allowed on `model`, made from arbitrary numbers.
pub fn operation(model: &Recovered, (kind, group, number, bytes): (u8, u8, u8, Vec<u8>)) -> DiskOp {
    let group = [GroupId(0), GroupId(1), GroupId::DIRECTORY][usize::from(group % 3)];
    let held = model.groups.get(&group).filter(|held| !held.records.is_empty());
    let (first, count) = held.map_or((1, 40), |held| (held.first, held.records.len() as u64));
    let (number, bytes) = (u64::from(number), Bytes::from(bytes));
    let records = vec![bytes.clone(); 1 + number as usize % 3];
    match kind % 10 {
        0 => DiskOp::Map(bytes),
        1 => DiskOp::State(group, bytes),
        2 => DiskOp::Clear(group),
        3 | 4 => DiskOp::Trim { group, below: (first + number % (count + 4)).saturating_sub(1) },
        5 => DiskOp::Append { group, first: first + number % count, records },
        _ => DiskOp::Append { group, first: first + count, records },
    }
}

type Plan = Vec<Vec<(u8, u8, u8, Vec<u8>)>>;

fn plan() -> impl Strategy<Value = Plan> {
    vec(vec((any::<u8>(), any::<u8>(), any::<u8>(), vec(any::<u8>(), 1..60)), 1..8), 1..12)
}

/// Syncs each write of the plan. Returns what the disk should hold before them, and after each.
fn carry_out(plan: Plan, folder: &Path, model: &mut Recovered) -> Vec<Contents> {
    let (mut log, _) = Log::open(folder, &Medium::default()).unwrap();
    let mut states = vec![contents(model)];
    for write in plan {
        for numbers in write {
            let op = operation(model, numbers);
            model.apply(op.clone());
            log.stage(op).unwrap();
        }
        log.sync().unwrap();
        states.push(contents(model));
    }
    states
}

fn read(folder: &Path) -> Recovered {
    let (disk, recovered) = Disk::open(folder, &Medium::default()).unwrap();
    disk.close();
    recovered
}

pub fn log_files(folder: &Path) -> Vec<PathBuf> {
    files_of_kind(folder, APPENDED)
}

pub fn files_of_kind(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder.join(log::FOLDER)).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = paths.filter(|path| path.extension().is_some_and(|it| it == extension)).collect();
    files.sort();
    files
}

pub fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

pub fn append(id: u64, bytes: usize) -> Write {
    let op = DiskOp::Append { group: GroupId(0), first: id, records: vec![vec![id as u8; bytes].into()] };
    Write { id: WriteId(id), ops: vec![op] }
}

pub fn write_and_wait(disk: &mut Disk, write: Write) -> Result<(), String> {
    disk.write(write);
    match disk.reports.blocking_recv().unwrap() {
        Report::Failed(why) => Err(why),
        Report::Synced(..) | Report::Checkpointed(..) | Report::Cramped(_) | Report::Repaired => Ok(()),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn what_was_synced_is_read_back(runs in vec(plan(), 1..4)) {
        let (folder, mut model) = (tempfile::tempdir().unwrap(), Recovered::default());
        for plan in runs {
            carry_out(plan, folder.path(), &mut model);
            prop_assert_eq!(contents(&read(folder.path())), contents(&model));
        }
    }

    #[test]
    fn a_torn_end_loses_whole_writes_and_the_log_goes_on(
        plan in plan(), more in plan(), cut: Index, junk in vec(any::<u8>(), 0..100),
    ) {
        let folder = tempfile::tempdir().unwrap();
        let states = carry_out(plan, folder.path(), &mut Recovered::default());
        edit(&log_files(folder.path())[0], |bytes| {
            bytes.truncate(bytes.len() - cut.index(bytes.len() - HEADER_BYTES));
            bytes.extend(junk);
        });
        // The marks would show that these writes had been synced, and so are not torn.
        crate::mark::remove(&folder.path().join(log::FOLDER), &Medium::default()).unwrap();
        let mut model = read(folder.path());
        prop_assert!(states.contains(&contents(&model)) && model.groups.values().all(|group| !group.corrupt));
        prop_assert!(!folder.path().join("corrupt").exists());
        carry_out(more, folder.path(), &mut model);
        prop_assert_eq!(contents(&read(folder.path())), contents(&model));
    }

    #[test]
    fn a_damaged_log_gives_an_earlier_state_or_says_what_is_corrupt(
        plan in plan(), damage in vec((any::<Index>(), 1..=255u8), 1..4),
    ) {
        let folder = tempfile::tempdir().unwrap();
        let states = carry_out(plan, folder.path(), &mut Recovered::default());
        edit(&log_files(folder.path())[0], |bytes| damage.iter().for_each(|(at, flip)| *at.get_mut(bytes) ^= flip));
        let recovered = read(folder.path());
        let sound = |(map, mut groups): Contents| {
            groups.retain(|id, _| !recovered.groups.get(id).is_some_and(|group| group.corrupt));
            (map, groups)
        };
        let found = sound(contents(&recovered));
        prop_assert!(states.into_iter().any(|state| sound(state) == found));
    }

    #[test]
    fn a_damaged_checkpoint_is_never_read(
        checkpoint in vec(any::<u8>(), 0..200), at: Index, flip in 1..=255u8, cut: bool,
    ) {
        let folder = tempfile::tempdir().unwrap();
        let checkpoints = Checkpoints::open(folder.path(), &Medium::default(), &mut Recovered::default()).unwrap();
        (0..2).for_each(|group| checkpoints.replace(GroupId(group), &checkpoint).unwrap());
        let path = |name| folder.path().join(checkpoints::FOLDER).join(name);
        edit(&path("1"), |bytes| if cut { bytes.truncate(at.index(bytes.len())) } else { *at.get_mut(bytes) ^= flip });
        fs::copy(path("0"), path("2")).unwrap();
        let found: Vec<_> = read(folder.path()).groups.into_values().map(|it| (it.corrupt, it.checkpoint)).collect();
        prop_assert_eq!(found, [(false, Some(checkpoint.into())), (true, None), (true, None)]);
    }
}

#[test]
fn a_power_cut_drops_what_was_written_and_not_synced() {
    let (folder, medium) = (tempfile::tempdir().unwrap(), Medium::default());
    let (mut disk, _) = Disk::open(folder.path(), &medium).unwrap();
    write_and_wait(&mut disk, append(1, 100)).unwrap();
    medium.set_sync_delay(Duration::from_secs(3600));
    disk.write(append(2, 100));
    while !fs::read(&log_files(folder.path())[0]).unwrap().windows(100).any(|bytes| bytes == [2; 100]) {
        std::thread::sleep(Duration::from_millis(5));
    }
    let path = folder.path().join("unsynced");
    medium.new_writer(medium.create(&path).unwrap().into()).unwrap().write_all(b"a checkpoint").unwrap();

    medium.lose_power().unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"");
    medium.set_sync_delay(Duration::ZERO);
    assert!(matches!(disk.reports.blocking_recv(), Some(Report::Failed(_))));
    disk.close();
    assert_eq!(read(folder.path()).groups[&GroupId(0)].records, [Bytes::from(vec![1; 100])]);
}

#[test]
fn a_full_disk_acknowledges_nothing_more_until_it_is_reopened() {
    let (folder, medium) = (tempfile::tempdir().unwrap(), Medium::default());
    let (mut disk, _) = Disk::open(folder.path(), &medium).unwrap();
    write_and_wait(&mut disk, append(1, 100)).unwrap();
    medium.set_full(true);
    assert!(write_and_wait(&mut disk, append(2, 100)).unwrap_err().contains("No space left"));
    medium.set_full(false);
    assert!(medium.replace(&folder.path().join("checkpoint"), &[b"too late"]).is_err());

    let (mut disk, recovered) = disk.reopen(folder.path(), Memory::default());
    assert_eq!(recovered.groups[&GroupId(0)].records.len(), 1);
    write_and_wait(&mut disk, append(2, 100)).unwrap();
    disk.close();
    assert_eq!(read(folder.path()).groups[&GroupId(0)].records.len(), 2);
}

#[test]
fn damage_in_an_old_file_sets_the_whole_disk_aside() {
    let folder = tempfile::tempdir().unwrap();
    let (mut disk, _) = Disk::open(folder.path(), &Medium::default()).unwrap();
    (1..=20).for_each(|id| write_and_wait(&mut disk, append(id, 1 << 20)).unwrap());
    disk.close();
    let files = log_files(folder.path());
    assert_eq!(files.len(), 2);
    edit(&files[0], |bytes| bytes[HEADER_BYTES..][..16].fill(0));
    assert!(read(folder.path()).groups.is_empty());
    let aside = fs::read_dir(folder.path().join("corrupt")).unwrap().next().unwrap().unwrap().path();
    assert_eq!(log_files(&aside).len(), 2);
}

#[test]
fn a_trimmed_log_gives_its_room_back_and_keeps_what_is_quiet() {
    let (folder, mut model) = (tempfile::tempdir().unwrap(), Recovered::default());
    let (mut log, _) = Log::open(folder.path(), &Medium::default()).unwrap();
    let mut purger = log.purger();
    let quiet = |first| DiskOp::Append { group: GroupId(1), first, records: vec!["quiet".into(); 4] };
    let mut ops = vec![DiskOp::Map("map".into()), DiskOp::State(GroupId(1), "state".into()), quiet(1)];
    for id in 1..=400 {
        ops.extend(append(id, 1 << 20).ops);
        ops.push(DiskOp::Trim { group: GroupId(0), below: id.saturating_sub(5) });
        // By now the quiet records have been rewritten, and by the end this trim's own file is purged.
        ops.extend((id == 200).then_some(DiskOp::Trim { group: GroupId(1), below: 3 }));
        for op in ops.drain(..) {
            model.apply(op.clone());
            log.stage(op).unwrap();
        }
        log.sync().unwrap();
        purger.purge(usize::MAX).unwrap();
        assert!(log_files(folder.path()).len() <= 8);
    }
    drop((log, purger));
    assert!(contents(&read(folder.path())) == contents(&model));
}

/// Writes a MiB a step to a busy group, which is trimmed to `kept(step)` of them. Beside it are slow groups that begin
/// at different times and are never trimmed, each with too many records to be copied at the first asking.
/// Returns after each step how many files there were, and how many of them were of copied records.
fn files_beside_slow_groups(steps: u64, kept: impl Fn(u64) -> u64) -> Vec<(usize, usize)> {
    let (folder, mut model) = (tempfile::tempdir().unwrap(), Recovered::default());
    let (mut log, _) = Log::open(folder.path(), &Medium::default()).unwrap();
    let (mut purger, mut counts) = (log.purger(), Vec::new());
    for id in 1..=steps {
        let mut ops = append(id, 1 << 20).ops;
        ops.push(DiskOp::Trim { group: GroupId(0), below: id.saturating_sub(kept(id)) });
        for (group, began) in (1..).map(GroupId).zip((1..=id).step_by(steps as usize / 20)) {
            let records = vec!["slow".into(); 40];
            ops.push(DiskOp::Append { group, first: 1 + 40 * (id - began), records });
        }
        for op in ops {
            model.apply(op.clone());
            log.stage(op).unwrap();
        }
        log.sync().unwrap();
        purger.purge(8 << 20).unwrap();
        let all =
            fs::read_dir(folder.path().join(log::FOLDER)).unwrap().count() - 2 - crate::mark::SLOTS.len();
        counts.push((all, all - log_files(folder.path()).len()));
    }
    drop((log, purger));
    assert!(contents(&read(folder.path())) == contents(&model));
    counts
}

#[test]
fn slow_groups_that_are_never_trimmed_do_not_hold_the_log() {
    assert!(files_beside_slow_groups(400, |_| 5).iter().all(|(files, _)| *files <= 13));
}

/// At first far more is kept than the purger is told, so the busy group is copied too.
#[test]
fn nor_do_they_hold_the_large_records_that_were_copied_with_theirs() {
    let counts = files_beside_slow_groups(1000, |step| if step < 150 { 150 } else { 5 });
    assert!(counts.iter().any(|(_, copied)| *copied > 3));
    assert!(counts[750..].iter().all(|(files, _)| *files <= 13));
}

#[test]
fn a_cramped_log_gives_its_room_back_without_having_doubled() {
    let (folder, medium) = (tempfile::tempdir().unwrap(), Medium::default());
    let (mut log, _) = Log::open(folder.path(), &medium).unwrap();
    let mut purger = log.purger();
    for id in 1..=55 {
        append(id, 1 << 20).ops.into_iter().for_each(|op| log.stage(op).unwrap());
        log.stage(DiskOp::Trim { group: GroupId(0), below: id }).unwrap();
        log.sync().unwrap();
    }
    let before = log_files(folder.path()).len();
    purger.purge(1 << 20).unwrap();
    assert_eq!((purger.files().is_cramped(), log_files(folder.path()).len()), (false, before));
    medium.set_cramped(true);
    purger.purge(1 << 20).unwrap();
    assert!(log_files(folder.path()).len() < before - 1);
}

#[test]
fn a_crash_while_the_log_is_replaced_leaves_the_old_one_or_the_new() {
    for old_one_is_aside in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let workshop = folder.path().join(rewrite::WORKSHOP);
        for (place, bytes) in [(folder.path(), 10), (&workshop, 20)] {
            let (mut log, _) = Log::open(place, &Medium::default()).unwrap();
            append(1, bytes).ops.into_iter().for_each(|op| log.stage(op).unwrap());
            log.sync().unwrap();
        }
        if old_one_is_aside {
            fs::remove_dir_all(folder.path().join(log::FOLDER)).unwrap();
        }
        let kept = read(folder.path()).groups[&GroupId(0)].records[0].len();
        assert_eq!((kept, workshop.exists()), (if old_one_is_aside { 20 } else { 10 }, false));
    }
}

#[test]
fn a_new_log_for_which_there_is_no_room_is_cleared_away() {
    let (folder, medium) = (tempfile::tempdir().unwrap(), Medium::default());
    drop(Log::open(folder.path(), &medium).unwrap());
    medium.set_full(true);
    assert!(rewrite::replace_log(folder.path(), &medium, &append(1, 10).ops, None).is_err());
    assert_eq!([log::FOLDER, rewrite::WORKSHOP].map(|name| folder.path().join(name).exists()), [true, false]);
}

/// A power cut can take a new file's header. raft-engine then writes a shorter one, which has no alignment.
#[test]
fn a_file_whose_header_was_lost_keeps_what_is_written_to_it_afterwards() {
    let folder = tempfile::tempdir().unwrap();
    drop(Log::open(folder.path(), &Medium::default()).unwrap());
    let file = fs::File::options().write(true).open(&log_files(folder.path())[0]).unwrap();
    file.set_len(zonedb_format::label::LABEL_BYTES as u64).unwrap();

    let written = carry_out(vec![vec![(9, 0, 0, vec![7; 10])]], folder.path(), &mut Recovered::default());
    assert_eq!(contents(&read(folder.path())), written[1]);
}

/// The same for the files that a purge copies quiet records to. Those are then the records' only copy.
#[test]
fn a_file_of_copies_whose_header_was_lost_keeps_what_is_copied_to_it_afterwards() {
    let (folder, mut model) = (tempfile::tempdir().unwrap(), Recovered::default());
    drop(Log::open(folder.path(), &Medium::default()).unwrap());
    let [copies] = &files_of_kind(folder.path(), COPIED)[..] else { panic!("a new log has one") };
    fs::File::options()
        .write(true)
        .open(copies)
        .unwrap()
        .set_len(zonedb_format::label::LABEL_BYTES as u64)
        .unwrap();

    let (mut log, _) = Log::open(folder.path(), &Medium::default()).unwrap();
    let (mut purger, first_file) = (log.purger(), log_files(folder.path()).remove(0));
    let mut ops = vec![DiskOp::Append { group: GroupId(1), first: 1, records: vec!["quiet".into(); 4] }];
    for id in 1..=110 {
        ops.extend(append(id, 1 << 20).ops);
        ops.push(DiskOp::Trim { group: GroupId(0), below: id });
        for op in ops.drain(..) {
            model.apply(op.clone());
            log.stage(op).unwrap();
        }
        log.sync().unwrap();
        purger.purge(usize::MAX).unwrap();
    }
    drop((log, purger));
    let has_quiet_records = fs::read(copies).unwrap().windows(5).any(|bytes| bytes == b"quiet");
    assert!(has_quiet_records && !first_file.exists());
    assert!(contents(&read(folder.path())) == contents(&model));
}
