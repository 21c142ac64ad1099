//! A small backup of a real cluster, as each version of the format wrote it, and every way to spoil one object of it.
//!
//! `golden/make.sh` made the files. They are never made again: a change of the format gets a new folder.
//! The segments of `format-2` have no mark, and those of `format-2-marked` have one as soon as the directory has committed it.
//! The world of `format-3` restarted halfway, and that of `format-2-continued` was upgraded there.
//! `format-3-version-3` is of a world at cluster version 3, whose segments have one more field.

use bytes::Bytes;
use std::path::Path;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::time::Duration;
use zonedb_backup::{Backup, Error, Location, MemoryStore, Restored, Store, Target};
use zonedb_model::{HistoryId, Position, TimelineId, Timestamp};
use zonedb_shard::Shard;

fn load(folder: &Path, prefix: &str, store: &MemoryStore) {
    for entry in std::fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = format!("{prefix}{}", entry.file_name().to_str().unwrap());
        match entry.path() {
            folder if folder.is_dir() => load(&folder, &format!("{name}/"), store),
            file => store.put(&name, std::fs::read(file).unwrap().into()).unwrap(),
        }
    }
}

fn of_format(version: impl std::fmt::Display) -> MemoryStore {
    let store = MemoryStore::default();
    load(&Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/golden/format-{version}")), "", &store);
    store
}

fn golden() -> MemoryStore {
    of_format(1)
}

fn restore(store: &MemoryStore, target: Target) -> Result<Restored, Error> {
    Location::open(store, None)?.restore(target)
}

fn outline(restored: &Restored) -> (Timestamp, u64, Vec<Position>) {
    (restored.time, restored.game_version, restored.shards.iter().map(Shard::position).collect())
}

/// Each player's key and gold.
fn purses(restored: &Restored) -> Vec<(u64, i64)> {
    let player = restored.game.schema.table_named("player").unwrap();
    let gold =
        |row: &zonedb_model::Row| player.column_named("gold").unwrap().read(&row.cells).as_int().unwrap();
    let players = zonedb_shard::rows_at_cut(&restored.shards).filter(|row| row.id.table() == player.id);
    let mut purses: Vec<_> = players.map(|row| (row.id.key().0, gold(&row))).collect();
    purses.sort_unstable();
    purses
}

#[test]
fn format_1_is_restored() {
    assert_eq!(restore(&of_format(1), Target::Latest).unwrap().ticks_from, None);
    check_contents(of_format(1));
}

#[test]
fn format_2_is_restored() {
    check_contents(of_format(2));
}

#[test]
fn format_2_with_marks_is_restored() {
    check_contents(of_format("2-marked"));
    assert_eq!(restore(&of_format("2-marked"), Target::Latest).unwrap().ticks_from, None);
}

#[test]
fn format_3_is_restored_across_its_timelines() {
    let store = of_format(3);
    assert_eq!(store.list("").unwrap().len(), 3, "it has `cluster` and two timelines");
    check_contents(store);
}

#[test]
fn format_3_at_cluster_version_3_is_restored() {
    let commands = ["found", "publish", "backup", "backup", "publish"];
    check_contents_and_commands(of_format("3-version-3"), &commands);
}

#[test]
fn a_backup_of_format_2_is_timeline_0_of_the_world_that_was_upgraded() {
    let store = of_format("2-continued");
    let old = Location::open(&store, Some(TimelineId::NONE)).unwrap().restore(Target::Latest).unwrap();
    assert_eq!((old.game_version, purses(&old)), (1, vec![(1, 990), (2, 1010)]));
    check_contents(store);
}

fn check_contents(store: MemoryStore) {
    check_contents_and_commands(store, &["found", "publish", "publish"]);
}

fn check_contents_and_commands(store: MemoryStore, names: &[&str]) {
    let verified = Location::open(&store, None).unwrap().verify().unwrap();
    assert_eq!((verified.rows, verified.gaps.len()), (4, 0));
    let latest = restore(&store, Target::Latest).unwrap();
    assert_eq!((latest.game_version, purses(&latest)), (2, vec![(1, 970), (2, 1030)]));
    let commands = Location::open(&store, None).unwrap().commands().unwrap();
    assert_eq!(Vec::from_iter(commands.iter().map(|it| it.name.as_str())), names);
    let before = restore(&store, Target::BeforeGame(2)).unwrap();
    assert_eq!((before.game_version, purses(&before)), (1, vec![(1, 990), (2, 1010)]));
}

#[test]
fn a_moment_outside_the_backup_is_refused() {
    let store = golden();
    let moments = Location::open(&store, None).unwrap().verify().unwrap().moments;
    let (first, last) = (moments[0], moments[moments.len() - 1]);
    for target in
        [Target::At(Timestamp(first.0 - 1)), Target::At(Timestamp(last.0 + 1)), Target::BeforeGame(3)]
    {
        assert!(
            matches!(restore(&store, target), Err(Error::Refused { newest, .. }) if newest == Some(last))
        );
    }
    assert_eq!(restore(&store, Target::At(Timestamp(moments[1].0 - 1))).unwrap().time, first);
}

/// The object as another cluster would have written it.
fn of_another_cluster(name: &str, object: &[u8]) -> Bytes {
    let name =
        name.split_once('/').filter(|(id, _)| id.parse::<u64>().is_ok()).map_or(name, |(_, rest)| rest);
    let mut object = object.to_vec();
    object[12] ^= 1;
    let checksum = crc32fast::hash(&[name.as_bytes(), &object[8..]].concat());
    object[4..8].copy_from_slice(&checksum.to_le_bytes());
    object.into()
}

#[test]
fn one_spoiled_object_never_gives_a_wrong_world_and_a_refusal_names_the_newest_moment_that_works() {
    check_spoiled_objects(golden());
    check_spoiled_objects(of_format(3));
}

fn check_spoiled_objects(sound: MemoryStore) {
    let moments = Location::open(&sound, None).unwrap().verify().unwrap().moments;
    let truth = |time| outline(&restore(&sound, Target::At(time)).unwrap());
    let (objects, mut refusals) = (sound.objects().clone(), 0);
    // Without its lineage a timeline follows no other, which the tests of timelines cover.
    for (name, object) in objects.iter().filter(|(name, _)| !name.ends_with("lineage")) {
        let foreign = Some(of_another_cluster(name, object)).filter(|_| !name.ends_with("cluster"));
        for spoiled in [None, Some(object.slice(..object.len() - 1)), foreign] {
            let store = MemoryStore::default();
            store.objects().clone_from(&objects);
            store.objects().remove(name);
            store.objects().extend(spoiled.map(|bytes| (name.clone(), bytes)));
            let works = |time: &Timestamp| match restore(&store, Target::At(*time)) {
                Ok(restored) => {
                    assert_eq!(outline(&restored), truth(restored.time), "{name}");
                    restored.time == *time
                }
                Err(_) => false,
            };
            let working: Vec<_> = moments.iter().copied().filter(works).collect();
            match restore(&store, Target::Latest) {
                Ok(restored) => assert_eq!(Some(&restored.time), moments.last(), "{name}"),
                Err(Error::Refused { newest, .. }) => {
                    assert_eq!(newest, working.last().copied(), "{name}");
                    refusals += 1;
                }
                Err(other) => panic!("{name}: {other}"),
            }
            let is_sound = Location::open(&store, None).unwrap().verify().is_ok();
            assert!(!is_sound || working == moments, "verify passed without {name}");
        }
    }
    assert!(refusals >= 9);
}

#[test]
fn each_restore_mints_keys_that_no_earlier_one_can_have() {
    let store = golden();
    let backup = Location::open(&store, None).unwrap();
    let mut last = restore(&store, Target::Latest).unwrap().shards.iter().map(Shard::minted).max().unwrap();
    for _ in 0..3 {
        let mut restored = backup.restore(Target::BeforeGame(2)).unwrap();
        let number = backup.skip_used_keys(&mut restored).unwrap();
        // A store may carry out one write twice.
        (0..2).for_each(|_| backup.reserve_keys(number, restored.time, HistoryId(1)).unwrap());
        assert!(backup.reserve_keys(number, restored.time, HistoryId(2)).is_err());
        assert!(restored.shards.iter().all(|shard| shard.minted() >= last + (1 << 28)));
        last = restored.shards[0].minted();
    }
}

/// A store in which old points expire just before a given read.
struct Expiring {
    store: MemoryStore,
    reads_left: AtomicIsize,
}

impl Store for Expiring {
    fn get(&self, name: &str) -> Result<Option<Bytes>, Error> {
        if self.reads_left.fetch_sub(1, Relaxed) == 0 {
            assert!(Backup::open(&self.store, TimelineId::NONE)?.prune(Duration::from_millis(1))? > 0);
        }
        self.store.get(name)
    }

    fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.store.put(name, bytes)
    }

    fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Error> {
        self.store.create(name, bytes)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, Error> {
        self.store.list(folder)
    }

    fn delete(&self, names: Vec<String>) -> Result<(), Error> {
        self.store.delete(names)
    }
}

#[test]
fn what_expires_during_a_verification_is_not_taken_for_damage() {
    for reads in 0.. {
        let store = Expiring { store: golden(), reads_left: reads.into() };
        Location::open(&store, None)
            .unwrap()
            .verify()
            .unwrap_or_else(|why| panic!("after {reads} reads: {why}"));
        if store.reads_left.into_inner() >= 0 {
            return assert!(reads > 20);
        }
    }
}

#[test]
fn stray_files_are_not_taken_for_damage() {
    let store = golden();
    for folder in ["bases", "commands", "games", "log", "log/000000000", "restores"] {
        store.put(&format!("{folder}/.DS_Store"), Bytes::new()).unwrap();
    }
    Location::open(&store, None).unwrap().verify().unwrap();
}

#[test]
fn a_backup_of_each_format_is_pruned_and_still_restored() {
    for format in ["1", "2", "2-marked", "2-continued", "3"] {
        let store = of_format(format);
        let newest = outline(&restore(&store, Target::Latest).unwrap());
        let mut location = Location::open(&store, None).unwrap();
        let moments = location.verify().unwrap().moments;
        location.prune(&location.plan_pruning(Duration::from_millis(1)).unwrap()).unwrap();
        let location = Location::open(&store, None).unwrap();
        let left = location.verify().unwrap().moments;
        assert!(moments.ends_with(&left) && left.len() < moments.len(), "{format}");
        assert_eq!(
            (location.earlier_timelines(), outline(&restore(&store, Target::Latest).unwrap())),
            (0, newest)
        );
    }
}
