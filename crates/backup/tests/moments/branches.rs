//! Bug backup-11: an agent that cannot prove that its world has all that is stored goes on in a new branch.

use super::*;
use crate::timelines::{add_row, assert_forks, copy, expire, live, newest_rows, start};

/// The agent is away while zone 0 makes a row and trims its log. Returns the timeline that the agent then writes.
fn return_late(rig: &mut Rig, n: usize) -> TimelineId {
    rig.plant(key_at(0, n), 0);
    rig.trimmed = rig.shards[0].0.position();
    rig.restart(100);
    rig.run(6);
    rig.agent.timeline()
}

/// The clone lacks the original's last row, and has made others.
#[test]
fn a_clone_of_running_machines_that_has_trimmed_its_logs_deletes_no_moment_of_the_world() {
    for is_damaged in [false, true] {
        let (mut rig, original, first) = live();
        let cloned = rig.shards[0].1.len();
        let second = add_row(&mut rig, 1);
        rig.run(20);
        if is_damaged {
            rig.lose(rig.names(&format!("{original}/bases")).last().unwrap());
        }
        let objects = rig.store.objects().clone();
        rig.go_back(0, cloned);
        (2..5).for_each(|n| rig.plant(key_at(0, n), 0));
        rig.trimmed = rig.shards[0].0.position();
        rig.restart(100);
        for _ in 0..3000 {
            if rig.agent.may_delete() {
                rig.backup().prune(SECOND).unwrap();
            }
            rig.step();
        }
        assert!(rig.agent.may_delete() && rig.agent.timeline() != original);
        assert!(objects.keys().all(|name| rig.store.objects().contains_key(name)));
        assert!(is_damaged || newest_rows(&rig, original) == [first, second]);
    }
}

#[test]
fn branches_and_restarts_read_as_one_backup_with_gaps() {
    let (mut rig, ..) = live();
    let mut ends = Vec::new();
    for n in 1..7 {
        ends.push((rig.agent.status().newest.unwrap(), n));
        if n % 3 == 0 {
            rig.start_world(100);
            add_row(&mut rig, n);
        } else {
            let earlier = rig.agent.timeline();
            assert_eq!(return_late(&mut rig, n), TimelineId(earlier.0 + 1));
        }
        assert_eq!(keys(&check(&rig)).len(), n + 1);
    }
    for (time, rows) in &ends {
        assert_eq!(keys(&rig.restore(Target::At(*time)).unwrap()).len(), *rows);
    }
    let gaps = gaps_after_looking(&mut rig);
    assert_eq!((gaps.len(), gaps), (ends.len(), rig.verify().unwrap().gaps));
    expire(&rig, 5).unwrap();
    assert_eq!(rig.location().unwrap().earlier_timelines(), 0);
}

#[test]
fn an_agent_takes_up_the_last_branch_whatever_has_become_of_the_earlier_ones() {
    let (mut rig, trunk, _) = live();
    let [first, last] = [1, 2].map(|n| return_late(&mut rig, n));
    for lost in [format!("{last}/lineage"), format!("{first}/"), format!("{trunk}/")] {
        rig.lose(&lost);
        rig.restart(0);
        rig.run(4);
        assert_eq!((rig.agent.timeline(), keys(&check(&rig)).len()), (last, 3));
    }
}

#[test]
fn a_branch_is_no_fork_although_the_agents_clock_has_gone_back() {
    let (mut rig, ..) = live();
    rig.wall = before(rig.wall, 1000 * SECOND);
    return_late(&mut rig, 1);
    assert_eq!(keys(&rig.restore(Target::Latest).unwrap()).len(), 2);
}

#[test]
fn a_world_that_restarts_without_the_transactions_of_a_branch_forks_the_backup() {
    let (mut rig, ..) = live();
    let folders = copy(&rig);
    let branch = return_late(&mut rig, 1);
    rig.trimmed = Default::default();
    let later = start(&mut rig, &folders, 60);
    rig.run(5);
    assert_forks(&rig, &[branch, later]);
}

#[test]
fn an_agent_that_has_slept_closes_no_timeline_that_another_has_taken_over() {
    let (mut rig, timeline, _) = live();
    let resumption = rig.resumption(&rig.store, &mut Inspection::default()).unwrap();
    add_row(&mut rig, 1);
    rig.trimmed = rig.shards[0].0.position();
    rig.agent = zonedb_backup::Agent::new(rig.settings.clone(), rig.map.clone(), resumption, rig.now, 7);
    let closing = std::iter::repeat_with(|| rig.step_withholding_segment()).flatten().next().unwrap();
    assert_eq!(closing.store(&rig.store), Err(Error::Superseded));
    rig.restart(0);
    assert_eq!(rig.agent.timeline(), timeline);
}
