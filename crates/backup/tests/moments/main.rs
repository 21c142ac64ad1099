//! The agent's status, a verification and a restore agree on which moments can be restored, whatever has happened.

mod branches;
mod history;
mod losses;
mod open_bugs;
mod outages;
mod retention;
mod rig;
mod timelines;
mod unreadable;

use bytes::Bytes;
use rig::{GRID, Rig, SECOND, key_at, keys};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use zonedb_backup::{
    Backup, Ending, Error, Inspection, Location, MemoryStore, Restored, Store, Target, show_time,
};
use zonedb_format::backup::Gap;
use zonedb_model::{Key, ShardId, TimelineId, Timestamp};
use zonedb_shard::Shard;

/// Restores every moment that a verification lists. The newest is recent, and is the one that the status names.
fn check(rig: &Rig) -> Restored {
    let moments = rig.verify().unwrap().moments;
    for time in &moments {
        assert_eq!(rig.restore(Target::At(*time)).unwrap().time, *time);
    }
    let (status, latest) = (rig.agent.status(), rig.restore(Target::Latest).unwrap());
    let mut map = rig.agent.map().clone();
    (map.ticks_from, map.issuers) = (Some(Timestamp(0)), zonedb_format::map::Issuers::Settled);
    latest.complete_map(&mut map);
    assert_eq!(map.ticks_from, rig.agent.map().ticks_from);
    assert_eq!(
        map.issuers,
        zonedb_format::map::Issuers::Awaited,
        "a restore has ended the wait for a word on the issuers"
    );
    assert!(status.is_current(), "{status:?}");
    assert_eq!((status.newest, moments.last()), (Some(latest.time), Some(&latest.time)));
    latest
}

fn before(time: Timestamp, by: std::time::Duration) -> Timestamp {
    Timestamp(time.0 - by.as_micros() as u64)
}

fn refusal(rig: &Rig, target: Target) -> String {
    match rig.restore(target) {
        Ok(restored) => panic!("{target:?} gave {:?}", restored.time),
        Err(error) => error.to_string(),
    }
}

#[test]
fn a_world_in_which_a_zone_has_forgotten_what_it_took_is_restored_with_a_warning_and_works() {
    let mut rig = Rig::new();
    let (kept, lost, later) = (key_at(0, 0), key_at(0, 1), key_at(0, 2));
    for key in [kept, lost] {
        rig.plant(key, 1);
        rig.carry(0, 1);
        rig.run(2);
    }
    assert!(check(&rig).warnings.is_empty());
    rig.go_back(1, 1);
    rig.run(20);
    rig.backup().prune(8 * SECOND).unwrap();
    let restored = check(&rig);
    assert_eq!(keys(&restored), [kept]);
    assert!(restored.warnings[0].contains("shard 1 had lost"), "{:?}", restored.warnings);

    // The queue moves again, and the key of the lost row is free.
    let mut rig = Rig::of(restored.shards);
    for key in [lost, later] {
        rig.plant(key, 1);
        rig.carry(0, 1);
    }
    rig.run(3);
    let restored = check(&rig);
    assert_eq!((keys(&restored), restored.warnings), (vec![kept, lost, later], vec![]));
    assert_eq!(restored.shards[1].image().rows().count(), 3);
}

#[test]
fn a_row_that_was_doubled_because_a_zone_forgot_sending_it_is_restored_once() {
    let mut rig = Rig::new();
    let (doubled, later) = (key_at(0, 0), key_at(0, 1));
    rig.plant(doubled, 1);
    rig.carry(0, 1);
    rig.run(2);
    rig.go_back(0, 0);
    rig.plant(doubled, 0);
    rig.run(8);
    let restored = check(&rig);
    assert_eq!(keys(&restored), [doubled]);

    let mut rig = Rig::of(restored.shards);
    for key in [doubled, later] {
        rig.plant(key, 1);
        rig.carry(0, 1);
    }
    rig.run(3);
    let restored = check(&rig);
    assert_eq!((keys(&restored), restored.warnings), (vec![doubled, later], vec![]));
}

#[test]
fn no_moment_lacks_a_message_that_was_sent_and_acknowledged_under_a_used_number() {
    let (mut rig, sender, receiver) = (Rig::new(), key_at(0, 0), key_at(1, 0));
    rig.plant(sender, 0);
    rig.plant(receiver, 1);
    let batches = rig.shards[0].1.len();
    rig.sow(sender, receiver);
    rig.carry(0, 1);
    rig.go_back(0, batches);
    rig.run(8);
    (0..50).for_each(|_| rig.step());
    rig.early_answer = rig.survey().replicas.pop();
    rig.sow(sender, receiver);
    rig.carry(0, 1);
    // The receiver has stopped, so the sender must keep the envelope through its next transaction.
    assert!(rig.shards[1].0.lost_history().is_some());
    let later = key_at(0, 1);
    rig.plant(later, 0);
    rig.run(4);
    assert!(keys(&check(&rig)).contains(&later));
    for time in rig.verify().unwrap().moments {
        let mut restored = Rig::of(rig.restore(Target::At(time)).unwrap().shards);
        restored.carry(0, 1);
        restored.run(3);
        let keys = keys(&check(&restored));
        assert!(!keys.contains(&later) || keys.len() == 5, "the second message is lost: {keys:?}");
    }
}

#[test]
fn the_retention_keeps_old_moments_while_the_later_ones_cannot_be_restored() {
    for folder in ["bases", "games"] {
        let mut rig = Rig::new();
        rig.publish();
        rig.run(30);
        // All but the oldest are damaged, and still listed.
        let names = rig.names(folder);
        let mut objects = rig.store.objects();
        let damaged = objects.iter_mut().filter(|(name, _)| names[1..].iter().any(|it| name.starts_with(it)));
        damaged.for_each(|(_, object)| object.truncate(30));
        drop(objects);
        rig.backup().prune(3 * SECOND).unwrap();
        let Err(Error::Refused { newest, .. }) = rig.restore(Target::Latest) else { panic!("{folder}") };
        assert!(newest.is_some(), "{folder}");
    }
}

#[test]
fn a_game_that_the_store_has_lost_is_noticed_and_comes_back_with_the_next_snapshots() {
    let mut rig = Rig::new();
    rig.lose("games");
    assert!(!rig.backup().can_be_continued().unwrap());
    rig.run(6);
    assert!(rig.backup().can_be_continued().unwrap());
    check(&rig);
}

#[test]
fn moments_whose_segments_the_store_has_lost_become_a_gap() {
    let mut rig = Rig::new();
    let (early, reached) = (rig.names("log/000000000").len(), rig.agent.status().newest.unwrap());
    rig.settings.snapshot_every = 3600 * SECOND;
    rig.restart(0);
    rig.run(30);
    rig.lose(&rig.names("log/000000000")[early]);
    rig.restart(0);
    assert_eq!(rig.agent.status().newest, Some(reached));
    rig.run(4);
    let status = rig.agent.status();
    assert_eq!(status.newest, Some(rig.restore(Target::Latest).unwrap().time));
    assert_eq!(Vec::from_iter(status.gaps.iter().map(|gap| gap.from)), [reached]);
}

#[test]
fn the_loss_of_every_moment_becomes_a_gap() {
    for lost in ["bases", ""] {
        let mut rig = Rig::new();
        let (oldest, legacy) = (rig.verify().unwrap().moments[0], rig.agent.legacy());
        rig.lose(lost);
        rig.restart(0);
        rig.agent.succeed(legacy);
        rig.run(4);
        let status = rig.agent.status();
        assert_eq!((status.gap_count, status.gaps.first().map(|gap| gap.from)), (1, Some(oldest)));
    }
}

#[test]
fn the_gap_of_a_total_loss_begins_at_the_oldest_moment_although_there_were_earlier_gaps() {
    for lost in ["bases", ""] {
        let mut rig = Rig::new();
        rig.without_writer = Some(ShardId(1));
        rig.run(20);
        rig.without_writer = None;
        rig.plant(key_at(1, 0), 1);
        rig.take_over(1);
        rig.run(4);
        assert_eq!(rig.agent.status().gap_count, 1);
        let (oldest, legacy) = (rig.verify().unwrap().moments[0], rig.agent.legacy());
        rig.lose(lost);
        rig.restart(0);
        rig.agent.succeed(legacy);
        rig.run(4);
        let status = rig.agent.status();
        assert_eq!((status.gap_count, status.gaps.iter().map(|gap| gap.from).min()), (2, Some(oldest)));
    }
}

/// Looks at every base several times, as `zonedb backup run` does.
fn look_for_losses(rig: &mut Rig) {
    let mut inspection = Inspection::default();
    for _ in 0..40 {
        let losses = rig.location().unwrap().find_losses(&mut inspection).unwrap();
        losses.into_iter().for_each(|loss| rig.agent.note_loss(loss));
        rig.run(1);
    }
}

fn gaps_after_looking(rig: &mut Rig) -> Vec<Gap> {
    look_for_losses(rig);
    let status = rig.agent.status();
    assert_eq!(status.gap_count, status.gaps.len() as u64);
    status.gaps
}

/// Bug backup-744.
#[test]
fn a_loss_is_noticed_although_new_snapshots_have_been_stored_since() {
    let mut rig = Rig::new();
    let oldest = rig.verify().unwrap().moments[0];
    rig.lose("bases");
    rig.run(12);
    assert_eq!(Vec::from_iter(gaps_after_looking(&mut rig).iter().map(|gap| gap.from)), [oldest]);
}

/// Bug backup-744. Each segment is lost in turn, and then each base by itself and with the next.
#[test]
fn the_gaps_for_lost_objects_hold_just_the_moments_that_cannot_be_restored_and_are_counted_once() {
    let aged = || {
        let mut rig = Rig::new();
        rig.run(30);
        rig
    };
    let (segments, bases) = (aged().names("log/000000000"), aged().names("bases"));
    let losses = segments[..20].chunks(1).chain(bases[..4].chunks(1)).chain(bases[..4].windows(2));
    for lost in losses.chain([&segments[..12], &segments[6..18], &[]]) {
        let mut rig = aged();
        let moments = rig.verify().unwrap().moments;
        lost.iter().for_each(|name| rig.lose(name));
        let gaps = gaps_after_looking(&mut rig);
        assert!(gaps.len() <= 1, "{lost:?}: {gaps:?}");
        for time in moments {
            let is_restored = rig.restore(Target::At(time)).is_ok_and(|it| it.time == time);
            // A gap with no moment before it begins at about the oldest that was lost.
            let is_in_gap =
                gaps.iter().any(|gap| time < gap.to && (gap.from < time || gap.from == time && !is_restored));
            assert_ne!(is_restored, is_in_gap, "{lost:?}: {time:?} and {gaps:?}");
        }
    }
}

/// Loses these objects. Then one gap must be counted, which holds just those of `moments` that can no longer be restored.
fn check_loss_is_reported(rig: &mut Rig, lost: &[String]) {
    let (moments, count) = (rig.verify().unwrap().moments, rig.agent.status().gap_count);
    lost.iter().for_each(|name| rig.lose(name));
    look_for_losses(rig);
    let status = rig.agent.status();
    assert_eq!((status.gaps.len(), status.gap_count), (1, count + 1), "{lost:?}: {status:?}");
    let Gap { from, to } = status.gaps[0];
    for time in moments {
        let is_restored = rig.restore(Target::At(time)).is_ok_and(|it| it.time == time);
        let is_in_gap = time < to && (from < time || from == time && !is_restored);
        assert_ne!(is_restored, is_in_gap, "{lost:?}: {time:?} and {status:?}");
    }
}

/// Bug backup-1221. In an idle world the first segment of the new base has a point, so none is left that names a lost one.
#[test]
fn the_loss_of_what_was_stored_before_the_agent_started_over_widens_the_gap_of_that_outage() {
    for (is_idle, kept) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        let mut rig = Rig::new();
        rig.plant(key_at(0, 0), 0);
        rig.run(10);
        let earlier = rig.names("log/000000000");
        rig.plant(key_at(0, 1), 0);
        rig.trimmed = rig.shards[0].0.position();
        rig.restart(20);
        for n in 0..12 {
            if !is_idle {
                rig.plant(key_at(1, n), 1);
            }
            rig.run(1);
        }
        check_loss_is_reported(&mut rig, &earlier[kept..]);
    }
}

/// Bug backup-1222.
#[test]
fn the_gap_for_a_lost_game_lasts_until_the_next_was_published() {
    for seconds in 8..14 {
        let mut rig = Rig::new();
        rig.run(seconds);
        let games = rig.names("games");
        rig.publish();
        rig.run(12);
        check_loss_is_reported(&mut rig, &games);
    }
}

/// Bug backup-1841.
#[test]
fn every_time_in_a_gap_is_refused_and_its_ends_are_not() {
    let mut rig = Rig::new();
    rig.restart(16);
    rig.run(4);
    let Gap { from, to } = rig.verify().unwrap().gaps[0];
    for time in [from + SECOND / 1000, from + 9 * SECOND, from + 12 * SECOND, before(to, SECOND / 1000)] {
        let why = refusal(&rig, Target::At(time));
        assert!(why.contains("in a gap") && why.contains(&show_time(from)), "{why}");
    }
    check(&rig);
}

/// Bug backup-1842.
#[test]
fn an_agent_that_starts_does_not_ask_for_each_missing_segment() {
    let mut rig = Rig::new();
    rig.settings.snapshot_every = 1000 * SECOND;
    rig.restart(0);
    rig.run(1200);
    rig.store
        .objects()
        .retain(|name, _| !name.starts_with("log") || name.as_str() < "log/000000000/000000000100");
    let store = Counting(&rig.store, AtomicUsize::new(0));
    rig.resumption(&store, &mut Inspection::default()).unwrap();
    assert!(store.1.load(Relaxed) < 100, "{:?}", store.1);
}

/// Counts the reads and listings of a store.
struct Counting<'a>(&'a MemoryStore, AtomicUsize);

impl Store for Counting<'_> {
    fn get(&self, name: &str) -> Result<Option<Bytes>, Error> {
        self.1.fetch_add(1, Relaxed);
        self.0.get(name)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, Error> {
        self.1.fetch_add(1, Relaxed);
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

/// Bug backup-1281.
#[test]
fn a_look_for_losses_does_not_ask_for_each_of_a_long_run_of_missing_segments() {
    let mut rig = Rig::new();
    rig.settings.snapshot_every = 1000 * SECOND;
    rig.restart(0);
    rig.run(3200);
    let lost = "log/000000000/000000000500".to_owned().."log/000000002/000000002500".to_owned();
    rig.store.objects().retain(|name, _| !lost.contains(name));
    let store = Counting(&rig.store, AtomicUsize::new(0));
    assert!(
        Backup::open(&store, TimelineId::NONE)
            .unwrap()
            .find_loss(&mut Inspection::default())
            .unwrap()
            .is_some()
    );
    assert!(store.1.load(Relaxed) < 300, "{:?}", store.1);
}

#[test]
fn neither_what_has_expired_nor_a_loss_that_has_been_reported_becomes_another_gap() {
    let mut rig = Rig::new();
    rig.run(30);
    rig.backup().prune(12 * SECOND).unwrap();
    assert_eq!(gaps_after_looking(&mut rig), []);
    rig.lose(rig.names("log/000000000").last().unwrap());
    rig.lose("bases");
    rig.restart(0);
    assert_eq!(gaps_after_looking(&mut rig).len(), 1);
}

/// Bug backup-240. Either the nodes answer and have no writer, or none answers.
#[test]
fn the_outage_of_every_zone_of_an_idle_world_leaves_no_gap() {
    for (is_silent, is_idle) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut rig = Rig::new();
        rig.plant(key_at(0, 0), 0);
        rig.run(2);
        (rig.without_writers, rig.is_silent) = (true, is_silent);
        rig.run(20);
        let during = before(rig.wall, 5 * SECOND);
        if !is_idle {
            rig.plant(key_at(1, 0), 1);
        }
        (0..2).for_each(|zone| rig.take_over(zone));
        (rig.without_writers, rig.is_silent) = (false, false);
        rig.run(5);
        check(&rig);
        let restored = rig.restore(Target::At(during)).ok().map(|it| keys(&it));
        assert_eq!(
            (restored, rig.agent.status().gap_count == 0),
            (is_idle.then(|| vec![key_at(0, 0)]), is_idle)
        );
    }
}

#[test]
fn an_outage_in_which_a_game_was_published_out_of_reach_is_not_filled_in() {
    let mut rig = Rig::new();
    rig.is_silent = true;
    rig.run(3);
    rig.publish();
    rig.run(17);
    rig.is_silent = false;
    rig.run(5);
    assert!(refusal(&rig, Target::At(before(rig.wall, 10 * SECOND))).contains("in a gap"));
}

#[test]
fn a_restore_does_not_step_over_missing_segments() {
    let mut rig = Rig::new();
    let (early, reached) = (rig.names("log/000000000").len(), rig.agent.status().newest.unwrap());
    rig.plant(key_at(0, 0), 0);
    rig.run(14);
    rig.publish();
    rig.run(3);
    let lost = rig.names("log/000000000").split_off(early);
    rig.run(12);
    assert_eq!(keys(&rig.restore(Target::BeforeGame(2)).unwrap()), [key_at(0, 0)]);
    lost.iter().for_each(|name| rig.lose(name));
    for target in [Target::BeforeGame(2), Target::At(reached + 5 * SECOND)] {
        let why = refusal(&rig, target);
        assert!(why.contains(&format!("`{}` is missing", lost[0])), "{why}");
        assert!(why.contains(&show_time(reached)), "{why}");
    }
    assert_eq!(rig.restore(Target::At(reached)).unwrap().time, reached);
}

#[test]
fn a_restore_to_before_a_publish_that_was_made_in_a_gap_says_so() {
    let mut rig = Rig::new();
    rig.publish();
    rig.restart(600);
    rig.run(4);
    assert!(rig.restore(Target::BeforeGame(2)).unwrap().warnings[0].contains("gap"));
}

#[test]
fn an_idle_shard_that_has_gone_back_and_grown_to_the_same_position_is_noticed() {
    let mut rig = Rig::new();
    rig.plant(key_at(0, 0), 0);
    rig.run(3);
    rig.go_back(0, 0);
    rig.plant(key_at(0, 1), 0);
    rig.run(12);
    assert_eq!(keys(&check(&rig)), [key_at(0, 1)]);
    let since = before(rig.wall, 11 * SECOND);
    for time in rig.verify().unwrap().moments.into_iter().filter(|time| *time > since) {
        assert_eq!(keys(&rig.restore(Target::At(time)).unwrap()), [key_at(0, 1)]);
    }
}

#[test]
fn the_moment_before_a_publish_is_the_last_one_with_the_earlier_game() {
    // The publish comes at every step of an interval, and the new game is used at once.
    for steps in 0..110 {
        let mut rig = Rig::new();
        (0..steps).for_each(|_| rig.step());
        rig.publish();
        rig.plant(key_at(0, 0), 0);
        rig.run(4);
        let moments = rig.verify().unwrap().moments;
        let is_earlier = |time: &Timestamp| rig.restore(Target::At(*time)).unwrap().game_version == 1;
        let restored = rig.restore(Target::BeforeGame(2)).unwrap();
        assert_eq!((Some(restored.time), keys(&restored)), (moments.into_iter().rfind(is_earlier), vec![]));
    }
}

#[test]
fn an_outage_is_filled_in_only_up_to_the_time_when_a_writer_out_of_reach_took_over() {
    for is_out_of_reach in [false, true] {
        let mut rig = Rig::new();
        rig.without_writer = Some(ShardId(1));
        rig.run(3);
        let early = before(rig.wall, SECOND);
        // The agent hears of the zone only from a replica that is behind.
        let stale = rig.survey().replicas.pop();
        if is_out_of_reach {
            rig.take_over(1);
            rig.plant(key_at(1, 0), 1);
        }
        for _ in 0..2000 {
            rig.early_answer.clone_from(&stale);
            rig.step();
        }
        let late = before(rig.wall, 3 * SECOND);
        (rig.without_writer, rig.early_answer) = (None, None);
        rig.run(4);
        check(&rig);
        assert!(early - rig.restore(Target::At(early)).unwrap().time <= SECOND);
        assert_eq!(rig.restore(Target::At(late)).is_err(), is_out_of_reach);
    }
}

#[test]
fn no_moment_has_a_game_that_was_published_after_it() {
    let mut rig = Rig::new();
    let (mut published, end) = (vec![Timestamp(0)], rig.now + 2 * SECOND);
    // One is published in every step, so one comes between each survey and the agent's request for the map.
    while rig.now < end {
        rig.publish();
        published.push(rig.wall);
        rig.plant(key_at(0, published.len()), 0);
        rig.step();
    }
    rig.run(4);
    check(&rig);
    for time in rig.verify().unwrap().moments {
        let restored = rig.restore(Target::At(time)).unwrap();
        // Each version was followed by one row.
        assert_eq!(restored.game_version, 1 + keys(&restored).len() as u64);
    }
}

#[test]
fn every_moment_is_found_although_the_clock_was_wrong_for_a_time() {
    for seconds in [3, 3600] {
        let mut rig = Rig::new();
        rig.run(20);
        rig.wall = rig.wall + seconds * SECOND + SECOND / 2;
        rig.run(10);
        rig.wall = before(rig.wall, seconds * SECOND + SECOND / 4);
        rig.run(10);
        rig.wall = before(rig.wall, 17 * SECOND + SECOND / 8);
        rig.run(5);
        check(&rig);
    }
}

#[test]
fn a_gap_is_listed_although_the_interval_has_changed() {
    let mut rig = Rig::new();
    (rig.settings.interval, rig.settings.snapshot_every) = (8 * SECOND, 3600 * SECOND);
    rig.restart(14);
    rig.run(30);
    let gaps = rig.verify().unwrap().gaps;
    assert_eq!((gaps.len(), &gaps), (1, &rig.agent.status().gaps));
    assert!(refusal(&rig, Target::At(before(gaps[0].to, SECOND))).contains("in a gap"));
}

/// Bug backup-2341.
#[test]
fn restores_from_two_backups_of_one_world_begin_far_apart_and_within_their_range() {
    let whole = keys_of_a_first_restore(0);
    let mut starts = Vec::from_iter((1..=8u64).map(|n| {
        let keys = keys_of_a_first_restore(n.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        assert!(keys.end == whole.end && (whole.start..whole.start + whole.end / 4).contains(&keys.start));
        keys.start
    }));
    starts.sort_unstable();
    assert!(starts.windows(2).all(|pair| pair[1] - pair[0] > 1_000_000), "two worlds mint the same keys");
}

/// What `zonedb restore` does.
fn restore_with_keys(rig: &Rig, target: Target) -> Restored {
    let mut restored = rig.restore(target).unwrap();
    let number = rig.location().unwrap().skip_used_keys(&mut restored).unwrap();
    rig.location().unwrap().reserve_keys(number, restored.time, zonedb_model::HistoryId(2)).unwrap();
    // They go to the new nodes as checkpoints.
    let reloaded = |it: &Shard| Shard::restore(it.id(), GRID, &it.image().encode()).unwrap();
    Restored { shards: restored.shards.iter().map(reloaded).collect(), ..restored }
}

#[test]
fn the_largest_key_that_can_be_loaded_hinders_no_restore_and_uses_up_the_keys_of_no_other_shard() {
    let mut rig = Rig::new();
    let (before, key) = (rig.agent.status().newest.unwrap(), Key(Key::LOADED_LIMIT - ShardId::LIMIT as u64));
    rig.plant(key, 0);
    rig.run(3);
    let restored = restore_with_keys(&rig, Target::At(before));
    assert!(Key::minted(ShardId(0), restored.shards[0].minted()) > key);
    assert!(restored.shards[1].minted() < 1 << 30);
    for _ in 0..20 {
        let restored = restore_with_keys(&rig, Target::Latest);
        assert!(Key::minted(ShardId(0), restored.shards[0].minted()) > key);
        rig = Rig::of(restored.shards);
    }
}

#[test]
fn no_two_worlds_in_a_family_of_restores_mint_the_same_keys() {
    let (mut generation, mut worlds) = (vec![Rig::new()], vec![(0, false)]);
    for (width, warnings) in [(3, 0), (2, 0), (2, 0), (2, 5)] {
        let children =
            generation.iter().flat_map(|rig| (0..width).map(|_| restore_with_keys(rig, Target::Latest)));
        let children = Vec::from_iter(children);
        assert!(children.iter().flat_map(|it| &it.warnings).all(|it| it.contains("keys to itself")));
        assert_eq!(children.iter().flat_map(|it| &it.warnings).count(), warnings);
        worlds.extend(children.iter().map(|it| (it.shards[0].minted(), !it.warnings.is_empty())));
        generation = children.into_iter().map(|it| Rig::of(it.shards)).collect();
    }
    worlds.sort_unstable();
    let room = |has_warned| if has_warned { 1 << 26 } else { 1 << 28 };
    assert!(worlds.windows(2).all(|pair| pair[1].0 - pair[0].0 >= room(pair[0].1)), "{worlds:?}");
}

#[test]
fn a_restore_warns_exactly_if_it_is_given_few_keys() {
    let (rig, mut warned) = (Rig::new(), 0);
    for _ in 0..60 {
        let Restored { shards, warnings, .. } = restore_with_keys(&rig, Target::Latest);
        let keys = shards[0].key_limit().unwrap() - shards[0].minted();
        assert_eq!(warnings.iter().any(|it| it.contains(&keys.to_string())), keys < 1 << 28, "{keys}");
        warned += warnings.len();
    }
    assert_eq!(warned, 29);
}

#[test]
fn no_moment_has_later_transactions_of_a_zone_that_has_gone_back() {
    let mut rig = Rig::new();
    rig.plant(key_at(0, 0), 1);
    rig.carry(0, 1);
    rig.run(2);
    rig.go_back(0, 0);
    rig.run(8);
    let earlier = rig.wall;
    rig.plant(key_at(0, 1), 0);
    rig.run(4);
    let restored = rig.restore(Target::At(earlier)).unwrap();
    assert!(!keys(&restored).contains(&key_at(0, 1)), "a row from after the moment");
}

/// The agent was away, and first copies what depends on the loss after a moment's survey.
#[test]
fn the_first_moment_after_an_unseen_loss_has_no_later_transactions() {
    let mut rig = Rig::new();
    rig.plant(key_at(0, 0), 1);
    rig.carry(0, 1);
    rig.go_back(0, 0);
    rig.restart(30);
    (0..50).for_each(|_| rig.step());
    let earlier = rig.wall;
    rig.plant(key_at(0, 1), 0);
    rig.run(4);
    let restored = rig.restore(Target::At(earlier)).unwrap();
    assert!(!keys(&restored).contains(&key_at(0, 1)), "a row from after the moment");
}

/// The zone loses a transaction that a survey has found, and gives its position to another before the agent copies it.
#[test]
fn the_last_moment_before_an_unseen_loss_has_no_later_transactions() {
    let mut rig = Rig::new();
    rig.settings.snapshot_every = 3600 * SECOND;
    rig.restart(0);
    rig.withholds_logs = true;
    rig.plant(key_at(0, 0), 0);
    rig.run(2);
    let earlier = rig.wall;
    rig.go_back(0, 0);
    (1..3).for_each(|n| rig.plant(key_at(0, n), 0));
    rig.withholds_logs = false;
    rig.run(4);
    assert_eq!(keys(&rig.restore(Target::At(earlier)).unwrap()), [], "a row from after the moment");
    assert_eq!(keys(&check(&rig)), [key_at(0, 1), key_at(0, 2)]);
}

#[test]
fn a_snapshot_with_lost_transactions_is_not_continued_by_the_log_that_replaced_them() {
    for is_restarted in [false, true] {
        let mut rig = Rig::new();
        rig.withholds_logs = true;
        rig.plant(key_at(0, 0), 0);
        rig.run(3);
        assert_eq!(rig.names("bases").len(), 2);
        rig.go_back(0, 0);
        (1..3).for_each(|n| rig.plant(key_at(0, n), 0));
        rig.withholds_logs = false;
        if is_restarted {
            rig.restart(0);
        }
        rig.run(4);
        assert_eq!(keys(&check(&rig)), [key_at(0, 1), key_at(0, 2)]);
    }
}

/// Rows cross the border in every step, so some do between the two surveys of each moment.
#[test]
fn each_moment_of_a_busy_world_has_all_from_before_the_last_and_nothing_from_after_its_time() {
    let (mut rig, mut planted) = (Rig::new(), Vec::new());
    for n in 0..400 {
        rig.plant(key_at(0, n), 1);
        planted.push(rig.wall);
        rig.carry(0, 1);
        rig.step();
    }
    rig.run(3);
    let verified = rig.verify().unwrap();
    assert_eq!(verified.warnings, [""; 0]);
    for pair in verified.moments.windows(2) {
        let [least, most] = [pair[0], pair[1]].map(|time| planted.partition_point(|it| *it <= time));
        assert!((least..=most).contains(&keys(&rig.restore(Target::At(pair[1])).unwrap()).len()));
    }
}

/// Bug backup-610. The surveys take longer than the interval, so each moment is due as soon as the last has ended.
#[test]
fn a_moment_that_directly_follows_another_has_all_from_before_that_ones_time() {
    let (mut rig, mut planted) = (Rig::new(), Vec::new());
    rig.settings.interval = SECOND / 100;
    rig.restart(0);
    for n in 0..40 {
        rig.plant(key_at(0, n), 0);
        planted.push(rig.wall);
        rig.step();
    }
    let moments = rig.verify().unwrap().moments;
    assert!(moments.len() > 10);
    for pair in moments.windows(2) {
        let [least, most] = [pair[0], pair[1]].map(|time| planted.partition_point(|it| *it <= time));
        let rows = keys(&rig.restore(Target::At(pair[1])).unwrap()).len();
        assert!((least..=most).contains(&rows), "{rows} rows, where {least} to {most} are due");
    }
}

/// A rig whose next snapshots are far off.
fn rig_with_one_base() -> Rig {
    let mut rig = Rig::new();
    rig.settings.snapshot_every = 3600 * SECOND;
    rig.restart(0);
    rig
}

/// Bug backup-611. The zone comes back at the same position, with another transaction there.
#[test]
fn the_moments_of_an_outage_have_nothing_that_replaced_a_lost_transaction() {
    let mut rig = rig_with_one_base();
    rig.without_writer = Some(ShardId(0));
    rig.plant(key_at(0, 0), 0);
    rig.run(2);
    let earlier = rig.wall;
    rig.go_back(0, 0);
    rig.plant(key_at(0, 1), 0);
    rig.without_writer = None;
    rig.run(4);
    let moments = Vec::from_iter(rig.verify().unwrap().moments.into_iter().filter(|time| *time <= earlier));
    assert!(!moments.is_empty());
    for time in moments {
        assert_eq!(keys(&rig.restore(Target::At(time)).unwrap()), [], "a row from after the moment");
    }
    assert_eq!(keys(&check(&rig)), [key_at(0, 1)]);
}

/// Bug backup-612. The agent had found the lost transaction, but not copied it.
#[test]
fn the_backup_goes_on_when_one_zone_goes_back_while_another_has_no_writer() {
    let mut rig = rig_with_one_base();
    rig.withholds_logs = true;
    rig.plant(key_at(0, 0), 0);
    rig.run(3);
    rig.without_writer = Some(ShardId(1));
    rig.go_back(0, 0);
    rig.run(2);
    (rig.without_writer, rig.withholds_logs) = (None, false);
    rig.plant(key_at(1, 0), 1);
    rig.run(20);
    assert_eq!(keys(&check(&rig)), [key_at(1, 0)]);
}

/// Zones go back at random steps, while logs are withheld, a writer is missing and the agent restarts.
#[test]
fn no_moment_has_a_later_row_or_both_a_lost_row_and_one_that_replaced_it() {
    for seed in 1..=200u64 {
        let (mut rig, mut dice) = (Rig::new(), seed);
        let mut roll = |sides: usize| {
            dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (dice >> 33) as usize % sides
        };
        (rig.settings.interval, rig.settings.snapshot_every) = (SECOND / [100, 20, 5][roll(3)], SECOND / 4);
        rig.restart(0);
        // Each row is with its zone, the batch and the time that made it, and the time at which it was lost.
        let mut rows = std::collections::BTreeMap::<Key, (u16, usize, Timestamp, Timestamp)>::new();
        for n in 0..150 {
            let zone = roll(2) as u16;
            let batches = rig.shards[usize::from(zone)].1.len();
            match roll(30) {
                0 => {
                    let kept = batches.saturating_sub(1 + roll(3));
                    rig.go_back(zone, kept);
                    for (_, _, _, lost) in
                        rows.values_mut().filter(|(of, at, _, _)| *of == zone && *at >= kept)
                    {
                        *lost = rig.wall.min(*lost);
                    }
                }
                1 | 2 => rig.withholds_logs ^= true,
                3 => rig.without_writer = rig.without_writer.xor(Some(ShardId(zone))),
                4 => rig.restart(0),
                5..15 => {
                    rig.plant(key_at(zone, n), zone);
                    rows.insert(key_at(zone, n), (zone, batches, rig.wall, Timestamp(u64::MAX)));
                }
                _ => rig.step(),
            }
        }
        (rig.withholds_logs, rig.without_writer) = (false, None);
        rig.run(1);
        for time in rig.verify().unwrap().moments {
            let found =
                Vec::from_iter(keys(&rig.restore(Target::At(time)).unwrap()).iter().map(|key| rows[key]));
            for (zone, _, made, _) in &found {
                assert!(*made <= time, "seed {seed}: a row from after the moment");
                assert!(
                    !found.iter().any(|(of, _, _, lost)| of == zone && lost < made),
                    "seed {seed}: two pasts"
                );
            }
        }
        let left = rows.iter().filter(|(_, row)| row.3.0 == u64::MAX).map(|(key, _)| *key);
        assert_eq!(keys(&rig.restore(Target::Latest).unwrap()), Vec::from_iter(left), "seed {seed}");
    }
}

#[test]
fn a_damaged_object_is_noticed_by_the_agent() {
    for folder in ["log/000000000", "bases", "games"] {
        let (mut rig, mut inspection) = (Rig::new(), Inspection::default());
        rig.settings.snapshot_every = 3600 * SECOND;
        rig.restart(0);
        rig.run(8);
        assert!(rig.backup().inspect(&mut inspection, || false).unwrap());
        let names = Vec::from_iter(rig.store.objects().keys().filter(|it| it.starts_with(folder)).cloned());
        rig.store.objects().get_mut(&names[names.len().saturating_sub(4)]).unwrap().truncate(30);
        for is_damaged in [true, false] {
            rig.run(60);
            assert_eq!(rig.backup().inspect(&mut inspection, || false).unwrap(), !is_damaged, "{folder}");
            rig.resume(&mut inspection);
            for _ in 0..4 {
                rig.run(1);
                let newest = rig.agent.status().newest.map(|time| rig.restore(Target::At(time)));
                assert!(
                    newest.is_none_or(|it| it.is_ok()),
                    "the status names a moment that cannot be restored"
                );
            }
        }
        assert!(rig.agent.status().is_current() && rig.restore(Target::Latest).is_ok(), "{folder}");
    }
}

#[test]
fn the_outage_of_an_idle_zone_leaves_no_gap() {
    for seconds in [8, 20] {
        assert_eq!(outages::outage(seconds, [0, 0]), (true, false));
    }
}

#[test]
fn the_outage_of_a_zone_whose_next_writer_is_busy_at_once_leaves_no_gap() {
    for seconds in [8, 20] {
        assert_eq!(outages::outage(seconds, [0, 3]), (true, false));
    }
}

#[test]
fn an_agent_that_wakes_after_its_next_segment_has_expired_is_superseded() {
    let mut rig = Rig::new();
    let held = loop {
        if let Some(upload) = rig.step_withholding_segment() {
            break upload;
        }
    };
    rig.restart(5);
    rig.run(30);
    rig.backup().prune(3 * SECOND).unwrap();
    let newest = rig.store.objects()["newest"].clone();
    assert!(matches!(held.store(&rig.store), Err(Error::Superseded)));
    assert_eq!(rig.store.objects()["newest"], newest);
    check(&rig);
}

#[test]
fn an_agent_begins_beyond_what_has_expired_even_if_the_whole_log_is_lost() {
    let mut rig = Rig::new();
    rig.run(30);
    rig.backup().prune(3 * SECOND).unwrap();
    ["log/", "bases/", "newest"].iter().for_each(|prefix| rig.lose(prefix));
    rig.restart(1);
    rig.run(8);
    check(&rig);
}

/// The keys of shard 0 in a world that is the first to be restored from a backup of its own of one and the same world.
fn keys_of_a_first_restore(random: u64) -> std::ops::Range<u64> {
    let mut restored = restore_with_keys(&Rig::new(), Target::Latest);
    restored.scatter_keys(random);
    restored.shards[0].minted()..restored.shards[0].key_limit().unwrap()
}

/// The bugs desk-10 and desk-4.
#[test]
fn no_restore_ends_the_wait_for_issuers() {
    use zonedb_format::map::Issuers::{Awaited, Settled, Unexamined};
    for (before, after) in [(Awaited, Settled), (Settled, Awaited)] {
        let mut rig = Rig::new();
        (rig.map.version, rig.map.issuers) = (rig.map.version + 1, before);
        rig.run(4);
        let changed = rig.wall;
        (rig.map.version, rig.map.issuers) = (rig.map.version + 1, after);
        rig.run(4);
        assert_eq!(rig.restore(Target::At(changed)).unwrap().issuers, Awaited);
        let mut latest = rig.restore(Target::Latest).unwrap();
        assert_eq!(latest.issuers, after);
        latest.issuers = Unexamined;
        latest.complete_map(&mut rig.map);
        assert_eq!(rig.map.issuers, Awaited);
    }
}

/// Bug k-cut-order. Zone 0 has answered a survey when a client makes a row there, and then one in zone 1, which answers later.
#[test]
fn no_moment_has_a_later_transaction_without_an_earlier_one_of_another_zone() {
    let mut rig = Rig::new();
    let mut rows = Vec::new();
    for n in 0..110 {
        rig.early_answer = Some(rig.survey().replicas.remove(0));
        for zone in [0, 1] {
            rows.push(key_at(zone, n));
            rig.plant(key_at(zone, n), zone);
        }
        rig.step();
    }
    rig.run(3);
    for time in rig.verify().unwrap().moments {
        let found = keys(&rig.restore(Target::At(time)).unwrap());
        assert!(rows[..found.len()].iter().all(|key| found.contains(key)), "at {time:?}");
    }
}

/// Bug k-cut-order. The same for one client's calls, where the later call has the earlier logical timestamp.
#[test]
fn no_moment_has_a_clients_later_call_without_its_earlier_one_although_clocks_disagree() {
    check_order_of_calls(Some(key_at(0, 5)));
}

/// Calls take turns in the two zones, whose clocks differ. Without `only_caller`, each zone's are of another client.
fn check_order_of_calls(only_caller: Option<Key>) {
    let mut rig = Rig::new();
    (rig.lag, rig.only_caller) = (SECOND / 2, only_caller);
    (0..2).for_each(|zone| rig.plant(key_at(zone, 0), zone));
    for n in 1..=110 {
        rig.early_answer = Some(rig.survey().replicas.remove(0));
        (0..2).for_each(|zone| rig.push(zone, key_at(zone, 0), i32::from(zone) * 1000 + n));
        rig.step();
    }
    rig.run(3);
    let mut counts = Vec::new();
    for time in rig.verify().unwrap().moments {
        let restored = rig.restore(Target::At(time)).unwrap();
        let count = |row: zonedb_model::Row| row.cells.place().location().unwrap().point.x % 1000;
        if let [earlier, later] = Vec::from_iter(zonedb_shard::rows_at_cut(&restored.shards).map(count))[..] {
            assert!(
                earlier >= later,
                "at {time:?} it has call {later} of zone 1, and only {earlier} of zone 0"
            );
            counts.push(later);
        }
    }
    assert!(counts.iter().any(|it| (1..110).contains(it)) && counts.last() == Some(&110), "{counts:?}");
}

#[test]
fn a_restore_names_the_damaged_segment_that_had_the_only_moment() {
    let mut rig = Rig::new();
    let timeline = rig.start_world(5);
    while rig.backup().restore(Target::Latest).is_err() {
        rig.step();
    }
    let last = zonedb_format::backup::objects::segment_name(rig.backup().last_segment().unwrap());
    rig.store.objects().insert(format!("{timeline}/{last}"), Bytes::new());
    assert!(refusal(&rig, Target::Latest).contains(&format!("`{last}` is truncated or damaged")));
}
