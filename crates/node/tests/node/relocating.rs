//! Clusters whose nodes all start at other addresses. The rig delivers by id, so these look at whom a node would dial.

use crate::doubts::start_adopted;
use crate::rig::{Rig, Shape, ms};
use zonedb_model::NodeId;
use zonedb_node::Node;

fn cores(rig: &Rig) -> impl Iterator<Item = &Node> {
    rig.hosts.iter().filter_map(|host| host.node.as_ref())
}

/// Stops the first `count` nodes, and adopts and starts them at these addresses.
fn relocate(rig: &mut Rig, count: usize, address: impl Fn(usize) -> String) {
    (0..count).for_each(|node| rig.hosts[node].crash());
    rig.run(ms(100));
    for node in 0..count {
        rig.hosts[node].config.address = address(node);
        let folder = rig.hosts[node].disk.clone();
        start_adopted(rig, node, folder);
    }
}

#[test]
fn every_node_learns_that_one_which_missed_the_move_is_back_where_it_was() {
    let mut rig = Rig::new(Shape { nodes: 9, columns: 9, repair_after: ms(3000), ..Shape::default() });
    rig.hosts[8].crash();
    rig.until("its replicas are rebuilt", ms(30_000), |rig| {
        cores(rig)
            .all(|core| core.map().unwrap().groups().all(|(_, it)| it.nodes().all(|it| it != NodeId(8))))
    });
    rig.run(ms(1000));
    relocate(&mut rig, 8, |node| format!("new{node}:7400"));
    rig.until("the rest have moved", ms(20_000), Rig::is_ready);
    rig.run(ms(10_000));
    assert!(cores(&rig).all(|core| core.vacated().eq(["node8:7400"])));

    rig.restart(8);
    rig.until("it has a share", ms(30_000), |rig| rig.is_ready() && rig.metrics(8).replicas > 0);
    rig.run(ms(10_000));
    assert!(cores(&rig).all(|core| core.vacated().count() == 0));
}

#[test]
fn a_cluster_whose_move_was_cut_short_dials_its_old_addresses_when_it_is_back_there() {
    let mut rig = Rig::new(Shape::default());
    relocate(&mut rig, 3, |node| format!("new{node}:7400"));
    rig.until("they have their ids", ms(5000), |rig| cores(rig).all(|core| core.vacated().count() == 3));
    rig.run(ms(5));
    relocate(&mut rig, 3, |node| format!("node{node}:7400"));
    assert!(cores(&rig).all(|core| core.vacated().count() == 0));
    rig.finish();
}

#[test]
fn nodes_that_take_each_others_addresses_take_none_for_vacated() {
    let mut rig = Rig::new(Shape::default());
    relocate(&mut rig, 3, |node| format!("node{}:7400", (node + 1) % 3));
    for _ in 0..10_000 {
        rig.run(ms(1));
        assert!(cores(&rig).all(|core| core.vacated().count() == 0));
    }
    rig.finish();
}
