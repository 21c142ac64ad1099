//! Each scene is played with the power cut before each of its syncs, and with each of its calls failing in turn.

use super::power::Platter;
use super::stand_in::{BUSY, SLOW, StandIn, holds};
use super::watch::{Call, Fault, Step};
use crate::tests::operation;
use nix::errno::Errno;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use zonedb_node::Recovered;

struct Scene {
    begin: fn() -> StandIn,
    play: fn(&mut StandIn),
    /// It leaves an old log in `corrupt/`.
    replaces_the_log: bool,
}

const FIRST_START: Scene = Scene {
    begin: || StandIn::new(&Platter::default(), Recovered::default()),
    play: |node| {
        node.start();
        node.work(5);
    },
    replaces_the_log: false,
};

const RECOVERY_AND_PURGES: Scene = Scene {
    begin: StandIn::aged,
    play: |node| {
        node.start();
        while !has_purged_both_queues(node) {
            node.work(4);
        }
    },
    replaces_the_log: false,
};

const REPAIR: Scene = Scene {
    begin: StandIn::aged,
    play: |node| {
        node.start();
        node.repair();
        node.work(1);
    },
    replaces_the_log: true,
};

const REOPENING: Scene = Scene {
    begin: StandIn::aged,
    play: |node| {
        node.start();
        node.work(1);
        let found = node.reopen(false);
        assert!(holds(&found, node.state()));
        node.work(1);
    },
    replaces_the_log: false,
};

const NEW_ADDRESS: Scene = Scene {
    begin: StandIn::aged,
    play: |node| {
        node.address = "there";
        node.start();
        node.work(1);
    },
    replaces_the_log: false,
};

/// The disk has too little room for raft-engine's own purge.
const CRAMPED_PURGES: Scene = Scene {
    begin: StandIn::aged,
    play: |node| {
        node.start();
        let data = node.data();
        node.medium().set_size(&data, crate::medium::stored_bytes(&data) + (600 << 10));
        node.medium().set_cramped(true);
        node.disk().set_wanted_bytes(0);
        for kept in [10, 7, 4, 2] {
            let ops = SLOW.map(|group| node.keep(group, kept));
            node.write(ops.into());
            node.checkpoint(BUSY, "rows".into());
        }
    },
    replaces_the_log: false,
};

impl Scene {
    /// Every call that the scene makes of these kinds fails in one run, and so do the next `failures - 1`.
    fn fail_each(&self, calls: &[Call], errno: Errno, failures: usize, restarts_on_failure: bool) {
        let mut runs = 0;
        for &call in calls {
            for passes in 0.. {
                let fault = Fault { call, ending: "", passes, failures, errno };
                let _name = Named(format!("{fault:?}"));
                let mut node = (self.begin)();
                node.restarts_on_failure = restarts_on_failure;
                node.watch.set_faults(&[fault]);
                (self.play)(&mut node);
                node.stop();
                if node.watch.hits() == 0 {
                    break;
                }
                node.watch.set_faults(&[]);
                assert!(self.replaces_the_log || !node.data().join("corrupt").exists());
                let (address, (platter, state)) = (node.address, node.cut_power());
                recover(&platter, &[state], address);
                runs += 1;
            }
        }
        assert!(runs >= 10, "the calls are not being watched");
    }

    /// Cuts the power before each sync in several ways, and again during the recovery. Some of those disks then work on.
    fn cut_power_throughout(&self) -> StandIn {
        let mut node = (self.begin)();
        (self.play)(&mut node);
        node.stop();
        let (mut acknowledged, mut syncs) = (0, 0);
        node.watch.replay(|step, platter| {
            acknowledged += usize::from(matches!(step, Step::Acknowledged));
            if !matches!(step, Step::Sync(_)) {
                return;
            }
            syncs += 1;
            let states = &node.states[acknowledged..node.states.len().min(acknowledged + 2)];
            for kept in [0.0, 0.5, 0.97] {
                let _name = Named(format!("a power cut before sync {syncs}, which keeps {kept}"));
                let mut random = SmallRng::seed_from_u64(syncs);
                let mut first =
                    recover(&platter.after_power_cut(|_| random.random_bool(kept)), states, node.address);
                assert!(self.replaces_the_log || !first.data().join("corrupt").exists());
                let (mut second, mut steps) = (platter.after_power_cut(|_| false), 0);
                first.watch.replay(|_, platter| {
                    steps += 1;
                    if random.random_ratio(1, steps) {
                        second = platter.after_power_cut(|_| random.random_bool(0.5));
                    }
                });
                recover(&second, states, node.address);
                first.work(if syncs % 4 == 0 { 16 } else { 1 });
                let (platter, state) = first.cut_power();
                recover(&platter, &[state], node.address);
            }
        });
        assert!(syncs >= 10, "the calls are not being watched");
        node
    }
}

/// Starts a node on `platter`, which must hold one of the states.
pub fn recover(platter: &Platter, states: &[Recovered], address: &'static str) -> StandIn {
    let mut node = StandIn::new(platter, Recovered::default());
    node.address = address;
    let found = node.open();
    let state = states.iter().find(|state| holds(&found, state)).expect("a power cut has lost something");
    node.states = vec![state.clone()];
    node
}

/// Says which run it was that failed.
struct Named(String);

impl Drop for Named {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("That was with {}.", self.0);
        }
    }
}

fn has_purged_both_queues(node: &StandIn) -> bool {
    let removed = node.watch.removed();
    ["raftlog", "rewrite"]
        .iter()
        .all(|kind| removed.iter().any(|path| path.extension().is_some_and(|it| it == *kind)))
}

macro_rules! sweep {
    ($name:ident, $scene:ident) => {
        mod $name {
            use super::*;

            #[test]
            fn loses_nothing_in_a_power_cut() {
                $scene.cut_power_throughout();
            }

            #[test]
            fn loses_nothing_to_a_failed_read() {
                $scene.fail_each(&[Call::Read, Call::List], Errno::EIO, 1, false);
            }

            #[test]
            fn loses_nothing_to_a_failed_open() {
                $scene.fail_each(&[Call::Open], Errno::EIO, 1, false);
            }

            #[test]
            fn loses_nothing_to_a_failed_stat() {
                $scene.fail_each(&[Call::Stat], Errno::EIO, 1, false);
            }

            #[test]
            fn loses_nothing_to_a_failed_change() {
                use Call::*;
                let changes = [Write, Truncate, Sync, SyncFolder, Rename, MakeFolder, Remove];
                $scene.fail_each(&changes, Errno::EIO, 1, false);
            }

            #[test]
            fn loses_nothing_for_want_of_descriptors() {
                $scene.fail_each(&[Call::Open], Errno::EMFILE, 3, false);
            }

            #[test]
            fn loses_nothing_if_the_node_is_restarted_after_a_failure() {
                $scene.fail_each(&[Call::Write, Call::Sync, Call::SyncFolder], Errno::ENOSPC, 1, true);
            }
        }
    };
}

sweep!(a_first_start, FIRST_START);
sweep!(a_recovery_with_purges, RECOVERY_AND_PURGES);
sweep!(a_repair, REPAIR);
sweep!(a_reopening, REOPENING);
sweep!(a_start_at_a_new_address, NEW_ADDRESS);

#[test]
fn a_purge_on_a_cramped_disk_loses_nothing_in_a_power_cut() {
    assert!(has_purged_both_queues(&CRAMPED_PURGES.cut_power_throughout()));
}

#[test]
fn a_purge_on_a_cramped_disk_loses_nothing_to_a_failed_change() {
    CRAMPED_PURGES.fail_each(
        &[Call::Write, Call::Sync, Call::SyncFolder, Call::Remove],
        Errno::EIO,
        1,
        false,
    );
}

#[test]
fn an_interrupted_read_is_made_again() {
    RECOVERY_AND_PURGES.fail_each(&[Call::Read], Errno::EINTR, 1, false);
}

/// A few operations of any kind on small groups, between purges that copy their records and delete the files that held them.
#[test]
fn purges_neither_lose_records_nor_bring_any_back() {
    for seed in 0..40 {
        let (_name, mut node) = (Named(format!("seed {seed}")), (FIRST_START.begin)());
        node.random = SmallRng::seed_from_u64(seed);
        node.start();
        for _ in 0..12 {
            for _ in 0..node.random.random_range(1..12) {
                let ((kind, group, number), bytes) = (node.random.random(), node.draw_bytes(8).into());
                let op = operation(node.state(), (kind, group, number, bytes));
                node.write(vec![op]);
            }
            node.purge();
            if node.random.random() {
                node.start();
            }
        }
        node.start();
    }
}
