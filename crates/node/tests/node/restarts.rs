//! Nodes that come back with their own disk, an old one, a damaged one or none.

use crate::rig::{Rig, Shape, ZONE, ms};
use std::cell::Cell;
use std::rc::Rc;
use zonedb_format::operator::{Order, Role};
use zonedb_format::replica::EntryId;
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::NodeId;
use zonedb_node::Recovered;

fn short_retention() -> Rig {
    let mut rig = Rig::new(Shape { retention: ms(500), ..Shape::default() });
    rig.run(ms(6000));
    assert!(rig.hosts[0].disk.groups[&ZONE.into()].first > 100, "the log has been trimmed");
    rig
}

/// Only the writer and one follower have the latest calls. That follower forgets them, and the writer dies.
/// Unless its disk `is_copy`, it has gone back in place, and nobody who is left can tell.
fn with_the_only_copy_away(is_copy: bool) -> (Rig, [usize; 3]) {
    let mut rig = Rig::new(Shape::default());
    let [writer, behind, restored] = rig.cast();
    let copy = Recovered { is_copy, ..rig.hosts[restored].disk.clone() };
    rig.hosts[behind].deaf = true;
    rig.run(ms(2000));
    rig.hosts[writer].crash();
    rig.hosts[restored].disk = copy;
    rig.restart(restored);
    rig.hosts[behind].deaf = false;
    rig.run(ms(5000));
    assert_eq!((rig.role(behind), rig.role(restored)), (Some(Role::Electing), Some(Role::Starting)));
    (rig, [writer, behind, restored])
}

#[test]
fn a_shard_waits_for_the_only_copy_of_a_committed_call() {
    for is_copy in [false, true] {
        let (mut rig, [writer, _, restored]) = with_the_only_copy_away(is_copy);
        rig.restart(writer);
        rig.write_off(&[restored]);
        rig.finish();
    }
}

#[test]
fn no_operator_can_end_the_wait() {
    let (mut rig, [writer, behind, restored]) = with_the_only_copy_away(true);
    for node in [behind, restored] {
        rig.order(node, Order::Override { without: vec![NodeId(writer as u32)] });
    }
    rig.run(ms(5000));
    assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0]);
    rig.restart(writer);
    rig.write_off(&[restored]);
    rig.finish();
}

#[test]
fn a_restored_replica_votes_for_nobody_below_its_floor() {
    let mut rig = Rig::new(Shape::default());
    let [writer, behind, restored] = rig.cast();
    let copy = rig.hosts[restored].disk.clone();
    rig.lose(move |_, to, replica_message| {
        to == behind && matches!(replica_message, ReplicaMessage::Append { .. })
    });
    rig.run(ms(2000));
    rig.hosts[restored].disk = copy;
    rig.restart(restored);
    // It hears both, but the writer dies before it has sent any entries.
    while rig.role(restored) == Some(Role::Starting) {
        rig.run(ms(1));
    }
    rig.hosts[writer].crash();
    rig.lose_nothing();
    rig.run(ms(5000));
    assert_eq!((rig.role(behind), rig.role(restored)), (Some(Role::Electing), Some(Role::CatchingUp)));
    rig.restart(writer);
    rig.write_off(&[restored]);
    rig.finish();
}

/// A replica whose disk went back may stand again in a term in which it has stood, with less in its log. Here each of
/// its canvasses is lost, and one that it could have sent before arrives instead.
#[test]
fn a_ballot_for_a_forgotten_vote_request_does_not_count() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, voter, behind] = rig.cast();
    let requested_votes = Rc::new(Cell::new(None));
    let seen = requested_votes.clone();
    rig.lose(move |from, to, replica_message| match *replica_message {
        ReplicaMessage::VoteRequest { term, trial, end, life } => {
            if from == behind {
                seen.set(Some(ReplicaMessage::VoteRequest {
                    term,
                    trial,
                    end: EntryId { index: end.index + 100_000, ..end },
                    life: life ^ 1,
                }));
            }
            true
        }
        ReplicaMessage::Append { .. } => from == writer && to == behind,
        _ => false,
    });
    rig.run(ms(1000));
    rig.hosts[writer].crash();
    let mut late = 0;
    rig.until("it has stood ten times", ms(10_000), |rig| {
        if let Some(vote_request) = requested_votes.take() {
            rig.deliver_late(behind, voter, vote_request);
            late += 1;
        }
        let follows = late > 0 && rig.role(voter) == Some(Role::Follower);
        assert!(!follows, "it was elected without what was committed");
        late == 10
    });
    rig.lose_nothing();
    rig.finish();
}

#[test]
fn nodes_whose_disks_are_nearly_full_trim_their_logs_and_then_carry_on() {
    for cramped in [1, 3] {
        let mut rig = Rig::new(Shape { retention: ms(5000), ..Shape::default() });
        rig.run(ms(10_000));
        let set = |rig: &mut Rig, is_cramped| {
            for host in &mut rig.hosts[..cramped] {
                host.node.as_mut().unwrap().set_cramped(rig.now, is_cramped);
            }
        };
        let (bytes, calls) = (rig.metrics(0).log_bytes, rig.players.acknowledged.len());
        set(&mut rig, true);
        rig.until("the log is trimmed", ms(60_000), |rig| rig.metrics(0).log_bytes < bytes / 20);
        assert_eq!(rig.players.acknowledged.len() > calls + 100, cramped == 1, "two nodes are enough");
        set(&mut rig, false);
        rig.finish();
    }
}

#[test]
fn a_power_cut_of_all_loses_nothing() {
    let mut rig = short_retention();
    (0..3).for_each(|node| rig.restart(node));
    rig.finish();
}

#[test]
fn a_wiped_node_founds_nothing_and_is_mended_by_snapshot() {
    let mut rig = short_retention();
    rig.hosts[0].disk = Recovered::default();
    (rig.hosts[0].deaf, rig.hosts[0].mute) = (true, true);
    rig.restart(0);
    rig.run(ms(3000));
    assert!(rig.hosts[0].node.as_ref().unwrap().map().is_none());
    (rig.hosts[0].deaf, rig.hosts[0].mute) = (false, false);
    rig.until("it is mended", ms(2000), Rig::is_ready);
    assert!(rig.metrics(0).snapshots_installed >= 3);
    rig.finish();
}

#[test]
fn a_damaged_replica_is_mended_from_the_others() {
    for damage in ["reported", "no checkpoint", "a missing record", "no state"] {
        let mut rig = short_retention();
        let disk = rig.hosts[1].disk.groups.get_mut(&ZONE.into()).unwrap();
        match damage {
            "reported" => disk.corrupt = true,
            "no checkpoint" => disk.checkpoint = None,
            "a missing record" => _ = disk.records.remove(5),
            _ => disk.state = None,
        }
        rig.restart(1);
        rig.until(damage, ms(2000), Rig::is_ready);
        assert_eq!(rig.metrics(1).snapshots_installed, 1, "{damage}");
        rig.finish();
    }
}

/// A crash between storing a snapshot and clearing the log leaves a follower so. It would refuse the writer's
/// cached snapshot and ask again, which would keep that in the cache.
#[test]
fn a_follower_is_not_sent_a_snapshot_that_is_older_than_its_checkpoint() {
    let mut rig = short_retention();
    let [writer, other, follower] = rig.cast();
    let mut old_log = rig.hosts[follower].disk.groups[&ZONE.into()].clone();
    rig.run(ms(8000));
    rig.deliver_late(
        other,
        writer,
        ReplicaMessage::Fetch { snapshot: Default::default(), offset: 0, applied: 0, count: 1 },
    );
    rig.run(ms(200));

    rig.hosts[follower].node.as_mut().unwrap().on_checkpoint_damaged(rig.now, ZONE.into());
    rig.run(ms(20));
    let disk = rig.hosts[follower].disk.groups.get_mut(&ZONE.into()).unwrap();
    old_log.checkpoint = disk.checkpoint.take();
    *disk = old_log;
    rig.restart(follower);
    rig.until("it is mended at the first try", ms(1000), Rig::is_ready);
    assert_eq!(rig.metrics(follower).snapshots_installed, 1);
    rig.finish();
}

/// raft-rs 0.7 lacks upstream's fix #557, so a late rejection could send it back to entries that a follower is
/// known to have, and that may have been trimmed.
#[test]
fn late_and_repeated_rejections_do_not_stop_a_follower() {
    for seed in 0..4 {
        let mut rig = Rig::new(Shape { seed, retention: ms(100), ..Shape::default() });
        (rig.loss, rig.jitter) = (0.1, ms(300));
        zonedb_model::rare::take();
        rig.run(ms(10_000));
        assert!(zonedb_model::rare::take().contains_key("node: a follower denied what it had acknowledged"));
        (rig.loss, rig.jitter) = (0.0, ms(0));
        rig.finish();
    }
}
