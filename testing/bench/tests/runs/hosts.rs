//! `hosts.toml` and `edges.toml`: hosts of several cores, TLS and edges. Their own expectations cover the handshakes and `reconnects`.

use crate::support::Run;
use std::collections::BTreeSet;

#[test]
fn a_fault_hits_every_node_of_a_host_and_no_two_replicas_of_a_shard() {
    let run = Run::of("hosts");
    let [first, second, front] = &run.recording.injuries[..] else { panic!("{:?}", run.recording.injuries) };
    let hit = BTreeSet::from([&*first.machine, &*second.machine]);
    assert!([["node1", "node2"], ["node3", "node4"], ["node5", "node6"]].map(BTreeSet::from).contains(&hit));
    assert!(first.shards().all(|shard| second.shards().all(|other| other != shard)));
    assert_eq!(front.machine, "gateway1");
}

#[test]
fn behind_edges_a_gateways_fault_costs_no_connection_and_an_edges_fault_only_its_own() {
    let run = Run::of("edges");
    let [gateway, edge] = &run.recording.injuries[..] else { panic!("{:?}", run.recording.injuries) };
    assert!(gateway.machine.starts_with("gateway") && gateway.gateway.is_none());
    assert!(edge.machine.starts_with("edge"));
    for bot in run.bots() {
        let was_hit = bot.diary.gateways_between(edge.from, edge.from).last() == edge.gateway;
        assert_eq!(bot.diary.reconnects.iter().any(|at| *at > run.recording.zero), was_hit);
    }

    // Bots cannot see their gateways, yet `spared` leaves out the clients of the one that crashed.
    let [all, spared] = [0, 1].map(|index| run.report["expectations"][index]["samples"].as_u64().unwrap());
    assert!(0 < spared && spared < all, "{spared} of {all}");
}
