//! Rejections that come late, for which raft-rs 0.7 lacks its fix #557.

use crate::rig::{Rig, Shape, ZONE, ms};
use zonedb_format::replica::EntryId;
use zonedb_format::replication::ReplicaMessage;

fn end_of_log(rig: &Rig, node: usize) -> EntryId {
    rig.hosts[node].node.as_ref().unwrap().logs().find(|log| log.group == ZONE.into()).unwrap().end()
}

/// After each step a leader asserts that every follower's next index is above its matched one.
#[test]
fn no_rejection_of_a_probe_takes_a_leader_back_to_entries_that_it_counts_as_matched() {
    for retention in [ms(100), ms(60_000)] {
        let mut rig = Rig::new(Shape { retention, ..Shape::default() });
        rig.players.active = false;
        rig.run(ms(4000));
        let [writer, follower, _] = rig.cast();
        let end = end_of_log(&rig, writer);
        for index in [0, 1, end.index / 2, end.index - 1, end.index, end.index + 9] {
            for hint in (0..=end.term).map(|term| EntryId { term, index }) {
                let end = end_of_log(&rig, writer);
                // The first makes the leader probe just after the end of its log, and the second seems to answer that probe.
                rig.deliver_late(
                    follower,
                    writer,
                    ReplicaMessage::Rejected { term: end.term, index: end.index + 1, hint: end },
                );
                rig.deliver_late(
                    follower,
                    writer,
                    ReplicaMessage::Rejected { term: end.term, index: end.index, hint },
                );
                rig.run(ms(300));
                assert_eq!(end_of_log(&rig, follower), end_of_log(&rig, writer), "after the hint {hint:?}");
            }
        }
        rig.players.active = true;
        rig.run(ms(500));
        rig.finish();
    }
}
