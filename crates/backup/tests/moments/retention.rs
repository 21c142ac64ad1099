//! What expires when the store is full, and when a timeline may be a copy's.

use super::*;
use crate::timelines::{add_row, expire, live, newest_rows};
use zonedb_format::backup::DataFolder;
use zonedb_format::map::{Holds, Map, Member};
use zonedb_model::{NodeId, ReplicaId};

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

/// Bug backup-11. Nothing tells a world that has moved from a whole copy at other addresses.
#[test]
fn the_last_moment_before_all_nodes_changed_their_addresses_never_expires() {
    let (mut rig, original, row) = live();
    for timeline in [TimelineId::NONE, original] {
        Backup::open(&rig.store, timeline).unwrap().record_keep(5 * SECOND).unwrap();
    }
    rig.run(30);
    let moments = rig.verify().unwrap().moments;
    rig.move_node();
    for n in 1..3 {
        rig.start_world(60);
        add_row(&mut rig, n);
        rig.run(20);
        expire(&rig, 5).unwrap();
        assert_eq!(newest_rows(&rig, original), [row]);
        assert!(rig.verify().unwrap().moments.strip_prefix(&moments[..]).unwrap().len() < 20);
    }
}

/// Bug leads-19.
#[test]
fn room_is_made_in_a_store_that_is_too_full_for_an_agent_to_start() {
    for has_restarted in [false, true] {
        let (mut rig, timeline, row) = live();
        rig.run(30);
        if has_restarted {
            rig.begin_timeline();
        }
        let store = Full::of(&rig);
        assert!(rig.resumption(&store, &mut Inspection::default()).is_err());
        zonedb_backup::make_room(&store, &rig.map, &[rig.survey()], 5 * SECOND).unwrap();
        rig.resumption(&store, &mut Inspection::default()).unwrap();
        assert_eq!(newest_rows(&rig, timeline), [row]);
    }
}

/// Bug backup-11.
#[test]
fn an_earlier_timeline_is_kept_for_its_own_retention_until_the_present_ones_is_shortened() {
    let (mut rig, original, row) = live();
    rig.backup().record_keep(3600 * SECOND).unwrap();
    rig.start_world(60);
    rig.backup().record_keep(5 * SECOND).unwrap();
    rig.run(20);
    expire(&rig, 5).unwrap();
    assert_eq!(newest_rows(&rig, original), [row]);
    expire(&rig, 4).unwrap();
    assert!(Location::open(&rig.store, Some(original)).is_err());
}

/// Bug stores-2. The world's agent may be of an earlier release, which records no retention.
#[test]
fn nothing_makes_a_copy_at_other_addresses_shorten_the_worlds_retention() {
    for keep in [0, 3600] {
        let (mut rig, ..) = live();
        rig.backup().record_keep(keep * SECOND).unwrap();
        rig.run(30);
        let moments = rig.verify().unwrap().moments;
        rig.move_node();
        let twin = rig.start_world(60);
        rig.backup().record_keep(60 * SECOND).unwrap();
        rig.run(20);
        Location::open(&Full::of(&rig), Some(twin)).unwrap().expire_earlier(5 * SECOND).unwrap();
        assert!(rig.verify().unwrap().moments.starts_with(&moments));
    }
}

/// Backs up a copy that lacks the world's node 2, which stays on its map, and checks that the world loses no moment.
fn copy_without_second_node(prepare: impl Fn(&mut Map)) {
    let mut rig = Rig::new();
    rig.map.nodes.insert(NodeId(2), Member::new("left behind", "", Holds::Both));
    prepare(&mut rig.map);
    rig.start_world(60);
    rig.backup().record_keep(3600 * SECOND).unwrap();
    rig.run(30);
    let moments = rig.verify().unwrap().moments;
    rig.move_node();
    rig.start_world(60);
    rig.backup().record_keep(60 * SECOND).unwrap();
    rig.run(20);
    expire(&rig, 5).unwrap();
    assert!(rig.verify().unwrap().moments.starts_with(&moments), "the world's moments have expired");
}

/// Bug seals-2.
#[test]
fn a_node_without_replicas_does_not_put_a_copy_at_the_worlds_addresses() {
    for draining in [true, false] {
        copy_without_second_node(|map| map.nodes.get_mut(&NodeId(2)).unwrap().draining = draining);
    }
}

/// Bug seals-2. The copy goes on without a node that has replicas, as after `zonedb stop-waiting`.
#[test]
fn an_absent_node_with_replicas_does_not_put_a_copy_at_the_worlds_addresses() {
    copy_without_second_node(|map| map.directory.replicas.push((ReplicaId(2), NodeId(2))));
}

/// Bugs stores-2 and stores-10.
#[test]
fn a_store_that_refuses_writes_for_another_reason_than_room_loses_nothing() {
    let (mut rig, ..) = live();
    rig.backup().record_keep(3600 * SECOND).unwrap();
    let later = rig.start_world(60);
    rig.run(30);
    let store = Full { 2: Error::Store("503".into()), ..Full::of(&rig) };
    assert!(Backup::open(&store, later).unwrap().prune(5 * SECOND).is_err());
    assert!(Location::open(&store, Some(later)).unwrap().expire_earlier(5 * SECOND).is_err());
    zonedb_backup::make_room(&store, &rig.map, &[rig.survey()], 5 * SECOND).unwrap();
    assert_eq!(rig.store.objects().len(), store.1);
}

fn folder(address: &str, number: u64) -> Option<DataFolder> {
    Some(DataFolder { address: address.into(), number })
}

/// Bugs backup-11 and seals-9. The copy's map has the world's addresses, and its agent also hears the world's node.
#[test]
fn a_whole_copy_deletes_nothing_of_the_worlds_whatever_its_retention_and_however_full_the_store() {
    let here = folder("", 1);
    for (ours, theirs) in
        [(&here, folder("", 2)), (&here, folder("elsewhere", 1)), (&None, folder("", 2)), (&None, None)]
    {
        let mut rig = Rig::new();
        rig.folder.clone_from(ours);
        let original = rig.start_world(0);
        rig.backup().record_keep(5 * SECOND).unwrap();
        rig.run(30);
        let (objects, worlds) = (rig.store.objects().clone(), rig.survey());
        rig.folder = theirs;
        let twin = rig.start_world(60);
        let surveys = [worlds, rig.survey()];
        rig.backup().record_folders(&surveys).unwrap();
        rig.backup().record_keep(60 * SECOND).unwrap();
        rig.run(20);
        zonedb_backup::make_room(&Full::of(&rig), &rig.map, &surveys, SECOND).unwrap();
        expire(&rig, 1).unwrap();
        assert!(objects.keys().all(|name| rig.store.objects().contains_key(name)), "{:?}", rig.folder);
        assert!(Location::open(&rig.store, Some(twin)).unwrap().left_alone().unwrap().contains(&original));
    }
}

/// Bug seals-9. An operator goes by these addresses when deleting a timeline.
#[test]
fn a_copy_whose_map_is_behind_is_listed_under_its_own_addresses() {
    let (mut rig, ..) = live();
    rig.go_back(0, 0);
    rig.folder = folder("elsewhere", 2);
    rig.start_world(60);
    rig.run(5);
    assert!(refusal(&rig, Target::Latest).ends_with("taken from elsewhere"));
}

#[test]
fn a_world_that_replaces_its_folders_while_it_runs_expires_all_its_earlier_timelines() {
    let (mut rig, original, _) = live();
    for number in 2..5 {
        rig.folder = folder("", number);
        rig.backup().record_folders(&[rig.survey()]).unwrap();
        rig.start_world(0);
        rig.run(10);
    }
    expire(&rig, 5).unwrap();
    assert!(Location::open(&rig.store, Some(original)).is_err());
    assert_eq!(rig.location().unwrap().left_alone().unwrap(), []);
}
