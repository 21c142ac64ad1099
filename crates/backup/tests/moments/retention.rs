//! What expires when the store is full, and when a timeline may be a copy's.

use super::*;
use crate::timelines::{add_row, expire, live, newest_rows};

/// A store that takes no object while it has so many.
struct Full<'a>(&'a MemoryStore, usize);

impl<'a> Full<'a> {
    fn of(rig: &'a Rig) -> Self {
        Self(&rig.store, rig.store.objects().len())
    }

    fn check_room(&self) -> Result<(), Error> {
        if self.0.objects().len() < self.1 { Ok(()) } else { Err(Error::Store("no space is left".into())) }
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
    rig.run(30);
    rig.map.nodes.values_mut().for_each(|node| node.address = "elsewhere".into());
    for n in 1..3 {
        rig.start_world(60);
        add_row(&mut rig, n);
        rig.run(20);
        expire(&rig, 5).unwrap();
        assert_eq!(newest_rows(&rig, original), [row]);
        assert!(rig.verify().unwrap().moments.len() < 20);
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
