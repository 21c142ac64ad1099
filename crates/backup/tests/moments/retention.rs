//! What an operator's pruning deletes, also when the store is full.

use super::*;
use crate::timelines::{add_row, expire, live, newest_rows, prune};

/// A store that takes no object while it has so many.
struct Full<'a>(&'a MemoryStore, usize, Error);

impl<'a> Full<'a> {
    fn of(rig: &'a Rig) -> Self {
        Self(&rig.store, rig.store.objects().len(), Error::full("no space is left"))
    }

    fn check_room(&self) -> Result<(), Error> {
        if self.0.objects().len() < self.1 { Ok(()) } else { Err(self.2.clone()) }
    }
}

impl Store for Full<'_> {
    fn get(&self, name: &str) -> Result<Option<Bytes>, Error> {
        self.0.get(name)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, Error> {
        self.0.list(folder)
    }

    fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.check_room().and_then(|()| self.0.put(name, bytes))
    }

    fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Error> {
        self.check_room().and_then(|()| self.0.create(name, bytes))
    }

    fn delete(&self, names: Vec<String>) -> Result<(), Error> {
        self.0.delete(names)
    }
}

/// Bug leads-19.
#[test]
fn a_full_store_gives_up_what_has_expired() {
    let mut rig = Rig::new();
    rig.run(30);
    Backup::open(&Full::of(&rig), TimelineId::NONE).unwrap().prune(5 * SECOND).unwrap();
    assert!((5..15).contains(&rig.verify().unwrap().moments.len()));
    assert_eq!(gaps_after_looking(&mut rig), []);
}

/// Bug leads-19.
#[test]
fn an_agent_takes_up_its_timeline_in_a_full_store_and_may_then_delete_from_it() {
    let (mut rig, ..) = live();
    let resumption = rig.resumption(&Full::of(&rig), &mut Inspection::default()).unwrap();
    rig.agent = zonedb_backup::Agent::new(rig.settings.clone(), rig.map.clone(), resumption, rig.now, 7);
    assert!(!rig.agent.may_delete());
    (0..10).for_each(|_| _ = rig.step_withholding_segment());
    assert!(rig.agent.may_delete());
}

/// Bug leads-19.
#[test]
fn an_operator_makes_room_in_a_store_that_is_too_full_for_a_new_timeline() {
    let (mut rig, timeline, row) = live();
    rig.run(30);
    rig.begin_timeline();
    let store = Full::of(&rig);
    assert!(rig.resumption(&store, &mut Inspection::default()).is_err());
    prune(&store, 5).unwrap();
    rig.resumption(&store, &mut Inspection::default()).unwrap();
    assert_eq!(newest_rows(&rig, timeline), [row]);
}

/// Bugs stores-2 and stores-10.
#[test]
fn a_store_that_refuses_writes_for_another_reason_than_room_loses_nothing() {
    let (mut rig, ..) = live();
    let later = rig.start_world(60);
    rig.run(30);
    let store = Full { 2: Error::Store("503".into()), ..Full::of(&rig) };
    assert!(Backup::open(&store, later).unwrap().prune(5 * SECOND).is_err());
    assert!(prune(&store, 5).is_err());
    assert_eq!(rig.store.objects().len(), store.1);
}

#[test]
fn a_plan_changes_nothing_and_says_just_what_pruning_deletes() {
    for seconds in [0, 5, 25, 45, 70, 1000] {
        let (mut rig, ..) = live();
        for n in 1..3 {
            rig.run(20);
            rig.start_world(60);
            add_row(&mut rig, n);
        }
        let objects = rig.store.objects().clone();
        let moments = rig.verify().unwrap().moments;
        let cuts = rig.location().unwrap().plan_pruning(seconds * SECOND).unwrap();
        assert!(*rig.store.objects() == objects);
        expire(&rig, seconds).unwrap();
        let gone = objects.keys().filter(|name| !rig.store.objects().contains_key(*name)).count();
        assert_eq!(gone, cuts.iter().map(|cut| cut.objects).sum::<usize>());
        let left = rig.verify().unwrap().moments;
        assert!(moments.ends_with(&left) && left.len() >= moments.len().min(seconds as usize));
        assert!(cuts.iter().filter_map(|cut| cut.keeps_from).all(|time| time == left[0]), "{cuts:?}");
        assert_eq!(cuts.is_empty(), left == moments);
        assert_eq!(rig.location().unwrap().plan_pruning(seconds * SECOND).unwrap(), []);
        assert_eq!(keys(&check(&rig)).len(), 3);
    }
}

/// Bug backup-11. The later timeline may be that of a copy with a short retention.
#[test]
fn pruning_goes_by_the_longest_retention_that_is_recorded() {
    let (mut rig, ..) = live();
    assert_eq!(rig.location().unwrap().longest_keep(), Ok(None));
    rig.backup().record_keep(3600 * SECOND).unwrap();
    rig.start_world(60);
    rig.backup().record_keep(5 * SECOND).unwrap();
    rig.run(20);
    assert_eq!(rig.location().unwrap().longest_keep(), Ok(Some(3600 * SECOND)));
}

/// Bug seals-9. An operator goes by these addresses when deleting a timeline.
#[test]
fn a_copy_whose_map_is_behind_is_listed_under_its_own_addresses() {
    let (mut rig, ..) = live();
    rig.go_back(0, 0);
    rig.address = "elsewhere";
    rig.start_world(60);
    rig.run(5);
    assert!(refusal(&rig, Target::Latest).ends_with("taken from elsewhere"));
}
