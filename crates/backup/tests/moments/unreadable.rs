//! Bug backup-1840: a store that has an object and cannot read it.

use super::*;

/// A store in which a read fails if the function says so, given the object's name.
struct Failing<'a, F>(&'a MemoryStore, F);

impl<F: Fn(&str) -> bool + Send + Sync> Store for Failing<'_, F> {
    fn get(&self, name: &str) -> Result<Option<Bytes>, Error> {
        if self.1(name) { Err(Error::Store(format!("I/O error in {name}"))) } else { self.0.get(name) }
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, Error> {
        self.0.list(folder)
    }

    fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.0.put(name, bytes)
    }

    fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Error> {
        self.0.create(name, bytes)
    }

    fn delete(&self, names: Vec<String>) -> Result<(), Error> {
        self.0.delete(names)
    }
}

/// Does something with the backup while the reads fail for which `fails` holds.
fn with<T>(rig: &Rig, fails: impl Fn(&str) -> bool + Send + Sync, work: impl FnOnce(&Location) -> T) -> T {
    work(&Location::open(&Failing(&rig.store, fails), None).unwrap())
}

/// A look at the store, and a new agent if it calls for one.
fn look(
    rig: &mut Rig,
    inspection: &mut Inspection,
    fails: impl Fn(&str) -> bool + Send + Sync,
) -> Result<bool, Error> {
    let store = Failing(&rig.store, fails);
    let is_intact = Backup::open(&store, TimelineId::NONE)?.inspect(inspection, || rig.agent.is_behind())?;
    if !is_intact {
        let from = rig.resumption(&store, inspection).unwrap();
        rig.agent = zonedb_backup::Agent::new(rig.settings.clone(), rig.map.clone(), from, rig.now, 7);
    }
    Ok(is_intact)
}

/// A backup that takes no more snapshots, and a segment with ten seconds on each side.
fn long_log() -> (Rig, String) {
    let mut rig = Rig::new();
    rig.settings.snapshot_every = 3600 * SECOND;
    rig.restart(0);
    rig.run(10);
    let middle = rig.names("log/000000000").pop().unwrap();
    rig.run(10);
    (rig, middle)
}

#[test]
fn an_unreadable_segment_is_named_by_a_restore_and_makes_the_agent_start_over_with_a_gap() {
    let ((mut rig, bad), mut inspection) = (long_log(), Inspection::default());
    let fails = |name: &str| name == bad;
    let refusal = with(&rig, fails, |it| it.restore(Target::Latest).err().unwrap());
    let Error::Refused { why, newest: Some(reached), .. } = refusal else { panic!("{refusal}") };
    assert!(why.contains(&format!("`{bad}` cannot be read")) && why.contains("I/O error"), "{why}");
    assert!(with(&rig, fails, |it| it.verify()).unwrap_err().to_string().contains(&show_time(reached)));
    assert_eq!(look(&mut rig, &mut inspection, fails), Ok(false));
    rig.run(5);
    assert_eq!(look(&mut rig, &mut inspection, fails), Ok(true));
    let status = rig.agent.status();
    assert_eq!(Vec::from_iter(status.gaps.iter().map(|gap| gap.from)), [reached]);
    assert_eq!(Some(with(&rig, fails, |it| it.restore(Target::Latest)).unwrap().time), status.newest);
    assert!(rig.store.objects().contains_key(&bad));
}

#[test]
fn a_restore_uses_the_snapshot_before_an_unreadable_one_and_warns() {
    let mut rig = Rig::new();
    rig.run(9);
    let bad = rig.names(&rig.names("bases").pop().unwrap()).remove(0);
    let restored = with(&rig, |name| name == bad, |it| it.restore(Target::Latest)).unwrap();
    assert_eq!(Some(restored.time), rig.agent.status().newest);
    assert!(restored.warnings[0].contains("an older snapshot was used"), "{:?}", restored.warnings);
}

/// Each object in turn fails so many reads, and can then be read again.
#[test]
fn no_failed_read_makes_a_restore_take_another_moment_or_the_retention_delete_more() {
    let mut rig = Rig::new();
    rig.run(8);
    rig.publish();
    rig.run(12);
    let objects = rig.store.objects().clone();
    let targets = [Target::Latest, Target::BeforeGame(2), Target::At(before(rig.wall, 11 * SECOND / 2))];
    let times = targets.map(|target| rig.restore(target).unwrap().time);
    assert!(rig.backup().prune(8 * SECOND).unwrap() > 0);
    let kept = std::mem::replace(&mut *rig.store.objects(), objects.clone());
    for bad in objects.keys().filter(|name| name.contains('/')) {
        for failures in [2, 3, usize::MAX] {
            let reads = AtomicUsize::new(0);
            let fails = |name: &str| name == bad && reads.fetch_add(1, Relaxed) < failures;
            for (target, time) in targets.into_iter().zip(times) {
                match with(&rig, fails, |it| it.restore(target)) {
                    Ok(restored) => assert_eq!(restored.time, time, "{bad}, {target:?}"),
                    Err(error) => assert!(failures > 2 && matches!(error, Error::Refused { .. }), "{error}"),
                }
                reads.store(0, Relaxed);
            }
            Backup::open(&Failing(&rig.store, fails), TimelineId::NONE).unwrap().prune(8 * SECOND).unwrap();
            let left = std::mem::replace(&mut *rig.store.objects(), objects.clone());
            assert!(kept.keys().all(|name| !name.contains('/') || left.contains_key(name)), "{bad}");
        }
    }
}

#[test]
fn an_outage_of_the_store_makes_no_agent_start_over_and_is_reported() {
    let ((mut rig, _), mut inspection) = (long_log(), Inspection::default());
    for begins in 0..60 {
        for lasts in [1, 2, 3, 4, 5, 6, 1000] {
            let reads = AtomicUsize::new(0);
            let fails = |_: &str| (begins..begins + lasts).contains(&reads.fetch_add(1, Relaxed));
            assert_ne!(look(&mut rig, &mut inspection, fails), Ok(false), "{begins}, {lasts}");
        }
    }
    for (failure, is_reported) in [(Some("why"), false), (Some("why"), true), (None, false)] {
        rig.agent.on_looked(failure.map(String::from));
        assert_eq!(rig.agent.status().trouble.is_some(), is_reported);
    }
}

#[test]
fn an_agent_starts_over_only_once_if_new_snapshots_cannot_be_read_either() {
    let ((mut rig, _), mut inspection) = (long_log(), Inspection::default());
    let fails = |name: &str| name.starts_with("bases");
    assert_eq!(look(&mut rig, &mut inspection, fails), Ok(false));
    for _ in 0..3 {
        rig.run(5);
        assert!(matches!(look(&mut rig, &mut inspection, fails), Err(Error::Store(_))));
    }
    assert_eq!(look(&mut rig, &mut inspection, |_| false), Ok(true));
    assert_eq!(look(&mut rig, &mut inspection, fails), Ok(false));
}

#[test]
fn no_agent_starts_or_stops_while_the_end_of_the_log_cannot_be_read() {
    let (mut rig, _) = long_log();
    let last = rig.names("log/000000000").pop().unwrap();
    let fails = |name: &str| name == last;
    assert!(matches!(
        rig.resumption(&Failing(&rig.store, fails), &mut Inspection::default()),
        Err(Error::Store(_))
    ));
    assert!(look(&mut rig, &mut Inspection::default(), fails).is_err());
}

/// Bug backup-2060.
#[test]
fn an_agent_keeps_its_buffer_while_the_store_takes_no_segment_and_cannot_read_one() {
    for has_failed in [false, true] {
        let ((mut rig, bad), mut inspection) = (long_log(), Inspection::default());
        let upload = std::iter::repeat_with(|| rig.step_withholding_segment()).flatten().next().unwrap();
        match has_failed {
            true => rig.agent.on_upload_failed("503".into()),
            false => rig.run(20),
        }
        let during = before(rig.wall, SECOND);
        assert!(matches!(look(&mut rig, &mut inspection, |name| name == bad), Err(Error::Store(_))));
        upload.store(&rig.store).unwrap();
        rig.agent.on_uploaded(upload);
        rig.run(2);
        assert_eq!(look(&mut rig, &mut inspection, |_| false), Ok(true));
        assert_eq!(rig.agent.status().gap_count, 0);
        rig.restore(Target::At(during)).unwrap();
    }
}

/// Bug backup-2061.
#[test]
fn an_agent_starts_over_only_once_for_a_game_that_stays_unreadable() {
    let ((mut rig, bad), mut inspection) = (long_log(), Inspection::default());
    let fails = |name: &str| name.starts_with("games");
    assert_eq!(look(&mut rig, &mut inspection, fails), Ok(false));
    for _ in 0..3 {
        rig.run(5);
        assert!(matches!(look(&mut rig, &mut inspection, fails), Err(Error::Store(_))));
    }
    // No snapshots were taken for the game, so they may yet cure this.
    assert_eq!(look(&mut rig, &mut inspection, |name| name == bad), Ok(false));
}

/// Bug backup-2064. A load takes a shard's count of keys far ahead, and each segment from then on is unreadable in turn.
#[test]
fn no_unreadable_segment_makes_a_restored_world_mint_a_key_of_the_old_one() {
    let (mut rig, _) = long_log();
    rig.plant(Key::minted(ShardId(1), 1 << 34), 1);
    rig.run(3);
    let (target, earlier) = (Target::At(before(rig.wall, 2 * SECOND)), rig.names("log/000000000").len());
    rig.run(1);
    rig.plant(Key::minted(ShardId(0), 1 << 32), 0);
    rig.plant(Key::minted(ShardId(1), 1 << 35), 1);
    rig.run(4);
    let (segments, mut restores) = (rig.names("log/000000000").split_off(earlier), 0);
    for first in 0..segments.len() {
        for bad in [&segments[first..=first], &segments[first..]] {
            let minted = with(
                &rig,
                |name| bad.iter().any(|it| it == name),
                |backup| {
                    let mut restored = backup.restore(target).unwrap();
                    backup
                        .skip_used_keys(&mut restored)
                        .map(|_| [0, 1].map(|it| restored.shards[it].minted()))
                },
            );
            match minted {
                Ok(minted) => assert!(minted[0] > 1 << 32 && minted[1] > 1 << 35, "{bad:?}: {minted:?}"),
                Err(error) => assert!(bad.last() == segments.last(), "{bad:?}: {error}"),
            }
            restores += usize::from(bad.last() != segments.last());
        }
    }
    assert!(restores > 0);
}

/// Starting over does not help.
#[test]
fn a_backup_whose_snapshots_stay_unreadable_is_not_current() {
    let ((mut rig, _), mut inspection) = (long_log(), Inspection::default());
    let fails = |name: &str| name.starts_with("bases");
    for _ in 0..5 {
        let failure = look(&mut rig, &mut inspection, fails).err();
        rig.agent.on_looked(failure.map(|it| it.to_string()));
        rig.run(5);
    }
    let status = rig.agent.status();
    assert!(with(&rig, fails, |it| it.restore(Target::Latest)).is_err() && status.trouble.is_some());
    assert!(!status.is_current(), "the backup counts as current");
    assert_eq!(look(&mut rig, &mut inspection, |_| false), Ok(true));
    rig.agent.on_looked(None);
    assert!(rig.agent.status().is_current());
}

#[test]
fn a_backup_stays_current_after_one_failed_look_and_while_it_only_cannot_be_tidied() {
    let mut rig = Rig::new();
    rig.agent.on_looked(Some("why".into()));
    for _ in 0..2 {
        rig.agent.on_tidied(Err("why".into()));
        rig.run(15);
    }
    assert!(rig.agent.status().is_current() && rig.agent.status().trouble.is_some());
}
