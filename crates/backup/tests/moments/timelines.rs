//! Bugs backup-11 and backup-1220: each start of a world has a timeline, and so has each copy of the world.

use super::*;
use zonedb_format::backup::TimelineStart;
use zonedb_model::Moment;

/// What a copy of the world's folders has: how long each log is, and the directory's starts.
#[derive(Clone)]
pub struct Folders(Vec<Vec<zonedb_format::log::Batch>>, Vec<TimelineStart>);

pub fn copy(rig: &Rig) -> Folders {
    Folders(rig.shards.iter().map(|(_, log)| log.clone()).collect(), rig.starts.clone())
}

/// After so many seconds, nodes start from these folders at the same addresses, with the same secrets.
pub fn start(rig: &mut Rig, folders: &Folders, seconds: u32) -> TimelineId {
    for (zone, log) in (0..).zip(&folders.0) {
        rig.shards[usize::from(zone)].1.clone_from(log);
        rig.go_back(zone, log.len());
    }
    rig.starts.clone_from(&folders.1);
    rig.start_world(seconds)
}

/// Makes a row in zone 0, and lets the backup catch up.
pub fn add_row(rig: &mut Rig, n: usize) -> Key {
    rig.plant(key_at(0, n), 0);
    rig.run(5);
    key_at(0, n)
}

pub fn newest_rows(rig: &Rig, timeline: TimelineId) -> Vec<Key> {
    keys(&Location::open(&rig.store, Some(timeline)).unwrap().restore(Target::Latest).unwrap())
}

pub fn assert_forks(rig: &Rig, timelines: &[TimelineId]) {
    let why = refusal(rig, Target::Latest);
    assert!(why.contains("--timeline"), "{why}");
    assert!(timelines.iter().all(|id| why.contains(&format!("timeline {id}, from "))), "{why}");
}

/// What `zonedb backup prune --delete` does.
pub fn expire(rig: &Rig, seconds: u32) -> Result<(), Error> {
    prune(&rig.store, seconds)
}

pub fn prune(store: &dyn Store, seconds: u32) -> Result<(), Error> {
    let mut location = Location::open(store, None)?;
    let cuts = location.plan_pruning(seconds * SECOND)?;
    location.prune(&cuts)
}

/// A world that has a row, and a timeline with an id.
pub fn live() -> (Rig, TimelineId, Key) {
    let mut rig = Rig::new();
    let timeline = rig.start_world(0);
    let row = add_row(&mut rig, 0);
    (rig, timeline, row)
}

#[test]
fn the_timelines_of_a_world_that_restarts_read_as_one_backup_with_gaps() {
    let (mut rig, _, first) = live();
    let (stopped, end) = (rig.wall, rig.agent.status().newest.unwrap());
    rig.start_world(30);
    assert_eq!((rig.agent.status().newest, rig.restore(Target::Latest).unwrap().time), (Some(end), end));
    let second = add_row(&mut rig, 1);
    rig.start_world(3);
    rig.run(5);
    let short_stop = rig.wall;
    rig.start_world(0);
    rig.run(5);
    assert_eq!(keys(&check(&rig)), [first, second]);
    let gaps = rig.verify().unwrap().gaps;
    assert_eq!((gaps.len(), gaps[0].from, &gaps), (2, end, &rig.agent.status().gaps));
    assert_eq!(keys(&rig.restore(Target::At(end)).unwrap()), [first]);
    assert!(rig.restore(Target::At(short_stop)).unwrap().time < short_stop);
    let why = refusal(&rig, Target::At(stopped + SECOND));
    let newest = rig.agent.status().newest.unwrap();
    assert!(
        why.contains("in a gap") && [end, newest].iter().all(|it| why.contains(&show_time(*it))),
        "{why}"
    );
}

#[test]
fn the_moment_before_a_publish_is_found_in_an_earlier_timeline() {
    let (mut rig, _, first) = live();
    rig.publish();
    let second = add_row(&mut rig, 1);
    rig.publish();
    rig.start_world(30);
    add_row(&mut rig, 2);
    let [early, late] = [2, 3].map(|version| rig.restore(Target::BeforeGame(version)).unwrap());
    assert_eq!((keys(&early), early.game_version, early.warnings.len()), (vec![first], 1, 0));
    assert_eq!((keys(&late), late.game_version), (vec![first, second], 2));
    assert!(late.warnings[0].contains("gap"));
}

/// Bug backups-12.
#[test]
fn the_moment_before_a_publish_may_be_the_first_of_its_timeline() {
    let (mut rig, _, first) = live();
    let end = rig.agent.status().newest;
    rig.start_world(30);
    rig.plant(key_at(0, 1), 0);
    while rig.agent.status().newest == end {
        rig.step();
    }
    let steps = (rig.now - Moment(0)).as_millis();
    // The publish comes at each step up to the one that stores that moment.
    for early in (0..1500).step_by(10) {
        let (mut rig, ..) = live();
        rig.start_world(30);
        rig.plant(key_at(0, 1), 0);
        while (rig.now - Moment(0)).as_millis() + early < steps {
            rig.step();
        }
        rig.publish();
        rig.run(4);
        let moments =
            rig.verify().unwrap().moments.into_iter().map(|it| rig.restore(Target::At(it)).unwrap());
        let last = moments.rev().find(|it| it.game_version == 1).unwrap();
        let restored = rig.restore(Target::BeforeGame(2)).unwrap();
        assert_eq!(restored.time, last.time, "{early} ms early");
        assert!(early > 0 || keys(&restored) == [first, key_at(0, 1)]);
    }
}

#[test]
fn a_running_agent_stores_nothing_of_a_copy_that_has_taken_its_worlds_place() {
    let (mut rig, original, row) = live();
    rig.begin_timeline();
    rig.plant(key_at(0, 1), 0);
    while rig.agent.ending().is_none() {
        rig.step_withholding_segment().into_iter().for_each(|segment| rig.store_now(segment));
    }
    assert_eq!(rig.agent.ending(), Some(&Ending::NewTimeline));
    assert_eq!(newest_rows(&rig, original), [row]);
}

/// The copy is behind the backup, at its end, or beyond it. Its period does not overlap with the original's.
#[test]
fn an_old_copy_that_runs_while_the_world_is_down_neither_hides_nor_expires_its_moments() {
    for (rows, restarts) in [(0, 0), (1, 0), (3, 0), (3, 2)] {
        let (mut rig, original, first) = live();
        let folders = copy(&rig);
        let second = add_row(&mut rig, 1);
        let moments = rig.verify().unwrap().moments;
        let mut twin = start(&mut rig, &folders, 600);
        (0..rows).for_each(|n| rig.plant(key_at(0, 2 + n), 0));
        // The copy's logs are now later than all that is stored, and no agent has seen it begin.
        (0..restarts).for_each(|_| twin = rig.start_world(60));
        rig.run(30);
        assert_forks(&rig, &[original, twin]);
        assert!(expire(&rig, 5).unwrap_err().to_string().contains("forks"));
        assert_eq!(newest_rows(&rig, original), [first, second]);
        assert_eq!(Location::open(&rig.store, Some(original)).unwrap().verify().unwrap().moments, moments);
    }
}

/// Bug leads-6. The zone may play on beyond the backup, and the world restart, before any agent sees it.
#[test]
fn one_shard_that_has_gone_back_beside_a_later_one_forks_the_backup() {
    for (rows, restarts) in [(0, 0), (3, 0), (3, 2)] {
        let (mut rig, original, first) = live();
        let early = copy(&rig);
        let second = add_row(&mut rig, 1);
        rig.plant(key_at(1, 0), 1);
        rig.run(5);
        let mut folders = copy(&rig);
        folders.0[0].clone_from(&early.0[0]);
        let mut later = start(&mut rig, &folders, 60);
        (0..rows).for_each(|n| rig.plant(key_at(0, 2 + n), 0));
        (0..restarts).for_each(|_| later = rig.start_world(60));
        rig.run(30);
        assert_forks(&rig, &[original, later]);
        assert!(expire(&rig, 5).unwrap_err().to_string().contains("forks"));
        assert!([first, second].iter().all(|row| newest_rows(&rig, original).contains(row)));
    }
}

/// The copy was made from stopped folders, so it lacks nothing. Only the original's return tells it from a restart.
#[test]
fn a_whole_copy_that_has_run_while_the_world_was_down_is_no_part_of_the_worlds_backup() {
    let (mut rig, _, first) = live();
    let folders = copy(&rig);
    let twin = start(&mut rig, &folders, 60);
    let theirs = add_row(&mut rig, 1);
    let meanwhile = rig.agent.status().newest.unwrap();
    let original = start(&mut rig, &folders, 60);
    let ours = add_row(&mut rig, 2);
    assert_forks(&rig, &[original, twin]);
    assert_eq!(
        (newest_rows(&rig, original), newest_rows(&rig, twin)),
        (vec![first, ours], vec![first, theirs])
    );
    let chosen = Location::open(&rig.store, Some(original)).unwrap();
    assert!(chosen.restore(Target::At(meanwhile)).is_err_and(|why| why.to_string().contains("in a gap")));
    assert!(expire(&rig, 1).is_err());

    rig.lose(&format!("{twin}/"));
    assert_eq!(keys(&check(&rig)), [first, ours]);
    expire(&rig, 1).unwrap();
}

/// The world commits nothing after the copy is made, so only the times show that both have run at once.
#[test]
fn a_copy_that_runs_beside_an_idle_world_neither_hides_nor_expires_its_moments() {
    for restarts in [0, 1] {
        let (mut rig, original, first) = live();
        let (folders, copied) = (copy(&rig), rig.wall);
        rig.run(30);
        let moments = rig.verify().unwrap().moments;
        rig.wall = copied;
        let mut twin = start(&mut rig, &folders, 1);
        add_row(&mut rig, 1);
        rig.run(20);
        (0..restarts).for_each(|_| twin = rig.start_world(60));
        rig.run(10);
        assert_forks(&rig, &[original, twin]);
        assert!(expire(&rig, 5).unwrap_err().to_string().contains("forks"));
        assert_eq!(newest_rows(&rig, original), [first]);
        assert_eq!(Location::open(&rig.store, Some(original)).unwrap().verify().unwrap().moments, moments);
    }
}

#[test]
fn a_restart_is_no_fork_if_the_next_agents_clock_is_a_few_seconds_behind() {
    let (mut rig, _, first) = live();
    rig.run(10);
    rig.wall = zonedb_model::Timestamp(rig.wall.0 - 8_000_000);
    rig.start_world(0);
    let second = add_row(&mut rig, 1);
    assert_eq!(keys(&rig.restore(Target::Latest).unwrap()), [first, second]);
}

/// Bug backups-5. An earlier release does not store when a timeline began.
#[test]
fn a_clock_that_is_set_back_long_after_a_restart_makes_no_fork() {
    for is_of_earlier_release in [false, true] {
        let (mut rig, _, first) = live();
        let later = rig.start_world(0);
        rig.run(45);
        if is_of_earlier_release {
            rig.lose(&format!("{later}/began"));
        }
        rig.wall = before(rig.wall, 35 * SECOND);
        rig.restart(0);
        let second = add_row(&mut rig, 1);
        assert_eq!(keys(&rig.restore(Target::Latest).unwrap()), [first, second]);
    }
}

/// Bug backups-5.
#[test]
fn a_copy_that_ran_beside_an_idle_world_stays_a_fork_after_a_gap_and_once_its_first_moments_have_expired() {
    let (mut rig, original, first) = live();
    let (folders, copied) = (copy(&rig), rig.wall);
    rig.run(30);
    rig.wall = copied;
    let twin = start(&mut rig, &folders, 1);
    add_row(&mut rig, 1);
    rig.restart(60);
    rig.run(30);
    for _ in 0..2 {
        rig.backup().prune(5 * SECOND).unwrap();
        assert!(expire(&rig, 5).is_err());
        assert_forks(&rig, &[original, twin]);
    }
    assert_eq!(newest_rows(&rig, original), [first]);
}

/// Bug backup-2990.
#[test]
fn timelines_read_as_one_although_the_directory_has_forgotten_the_earlier_starts() {
    let (mut rig, _, first) = live();
    let early = rig.agent.status().newest.unwrap();
    for _ in 0..6 {
        rig.starts.drain(..rig.starts.len() - 1);
        rig.start_world(0);
        rig.run(4);
    }
    assert_eq!(keys(&rig.restore(Target::At(early)).unwrap()), [first]);
}

#[test]
fn earlier_timelines_are_pruned_beyond_the_retention_and_not_within() {
    let (mut rig, ..) = live();
    rig.run(30);
    rig.start_world(3600);
    let mut moments = rig.verify().unwrap().moments;
    for _ in 0..12 {
        rig.run(5);
        expire(&rig, 25).unwrap();
        check(&rig);
        let left = rig.verify().unwrap().moments;
        moments.extend(left.iter().filter(|it| !moments.contains(it)).collect::<Vec<_>>());
        assert!(moments.ends_with(&left) && (25..45).contains(&left.len()), "{} are left", left.len());
    }
    let own = format!("{}/", rig.agent.timeline());
    let is_large = |name: &&String| name.contains("log/") || name.contains("bases/");
    assert!(rig.store.objects().keys().filter(is_large).all(|name| name.starts_with(&own)));
}

#[test]
fn an_earlier_timeline_is_kept_while_the_newest_cannot_be_restored() {
    let (mut rig, earlier, row) = live();
    let later = rig.start_world(0);
    rig.run(20);
    rig.lose(&format!("{later}/bases"));
    expire(&rig, 5).unwrap();
    assert_eq!(newest_rows(&rig, earlier), [row]);
    let Err(Error::Refused { newest: Some(newest), .. }) = rig.restore(Target::Latest) else { panic!() };
    assert_eq!(keys(&rig.restore(Target::At(newest)).unwrap()), [row]);
}

#[test]
fn no_reader_passes_over_a_newest_timeline_that_has_lost_its_log_or_its_lineage() {
    for lost in ["log", "lineage"] {
        let (mut rig, ..) = live();
        let later = rig.start_world(0);
        add_row(&mut rig, 1);
        rig.lose(&format!("{later}/{lost}"));
        assert!(rig.restore(Target::Latest).is_err() && rig.verify().is_err(), "{lost}");
        assert!(!rig.backup().inspect(&mut Inspection::default(), || false).unwrap());
    }
}

#[test]
fn the_loss_of_an_earlier_timelines_last_moments_becomes_a_gap() {
    let (mut rig, earlier, _) = live();
    rig.run(12);
    rig.start_world(0);
    rig.run(5);
    let moments = rig.verify().unwrap().moments;
    let segments = rig.names(&format!("{earlier}/log/000000000"));
    rig.lose(&segments[segments.len() - 3]);
    let losses = rig.location().unwrap().find_losses(&mut Inspection::default()).unwrap();
    losses.into_iter().for_each(|loss| rig.agent.note_loss(loss));
    rig.run(2);
    let [Gap { from, to }] = rig.agent.status().gaps[..] else { panic!("{:?}", rig.agent.status()) };
    for time in moments {
        assert_ne!(rig.restore(Target::At(time)).is_ok_and(|it| it.time == time), from < time && time < to);
    }
}

#[test]
fn a_restore_skips_the_keys_of_later_timelines() {
    let (mut rig, ..) = live();
    let earlier = rig.agent.status().newest.unwrap();
    rig.start_world(0);
    rig.plant(Key::minted(ShardId(0), 1 << 34), 0);
    rig.run(5);
    assert!(restore_with_keys(&rig, Target::At(earlier)).shards[0].minted() > 1 << 34);
}

/// The world is behind the backup, at its end, or beyond it.
#[test]
fn an_agent_stops_for_good_if_its_world_loses_transactions_within_a_timeline() {
    for rows in 0..3 {
        let (mut rig, timeline, row) = live();
        rig.go_back(0, 0);
        (0..rows).for_each(|n| rig.plant(key_at(0, 1 + n), 0));
        while rig.agent.ending().is_none() {
            rig.step_withholding_segment().into_iter().for_each(|segment| rig.store_now(segment));
        }
        assert!(matches!(rig.agent.ending(), Some(Ending::Diverged(_))));
        assert_eq!(keys(&rig.restore(Target::Latest).unwrap()), [row]);
        let refusal = rig.resumption(&rig.store, &mut Inspection::default()).err().unwrap().to_string();
        assert!(
            refusal.contains("shard 0") && refusal.contains(&format!("`{timeline}/diverged`")),
            "{refusal}"
        );
    }
}

/// A store that takes no notice of the condition on a write.
struct Careless(MemoryStore);

impl Store for Careless {
    fn get(&self, name: &str) -> Result<Option<Bytes>, Error> {
        self.0.get(name)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, Error> {
        self.0.list(folder)
    }

    fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.0.put(name, bytes)
    }

    fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Error> {
        self.0.put(name, bytes).map(|()| true)
    }

    fn delete(&self, names: Vec<String>) -> Result<(), Error> {
        self.0.delete(names)
    }
}

#[test]
fn no_agent_starts_on_a_store_that_ignores_conditional_writes() {
    let (rig, store) = (Rig::new(), Careless(MemoryStore::default()));
    let refusal = || rig.resumption(&store, &mut Inspection::default()).err().unwrap().to_string();
    assert!(refusal().contains("conditional writes"));
    store.0.objects().clone_from(&rig.store.objects());
    assert!(refusal().contains("conditional writes"));
    assert!(*store.0.objects() == *rig.store.objects());
}

/// Bug ops-8. The zone's disk is away at one start, and the world may restart again before or after its agent sees it.
#[test]
fn a_timeline_that_began_without_a_shards_disk_follows_once_the_shard_is_seen_to_lack_nothing() {
    for restarts in [0, 1] {
        let (mut rig, original, first) = live();
        let whole = copy(&rig);
        let mut later = start(&mut rig, &Folders(vec![Vec::new(); 2], whole.1.clone()), 0);
        rig.shards[0].1.clone_from(&whole.0[0]);
        rig.go_back(0, whole.0[0].len());
        let tip = zonedb_format::backup::Tip::new(rig.shards[0].0.position(), rig.shards[0].0.stamp());
        (0..restarts).for_each(|_| later = rig.start_world(0));
        let second = add_row(&mut rig, 1);
        assert_forks(&rig, &[original, later]);
        let location = Location::open(&rig.store, Some(later)).unwrap();
        let [doubt] = &location.doubts()[..] else { panic!("one timeline is in doubt") };
        assert_eq!(doubt.tips, [(ShardId(0), tip)]);
        location.settle(doubt).unwrap();
        rig.start_world(0);
        rig.run(4);
        assert_eq!(keys(&check(&rig)), [first, second]);
    }
}
