//! No bytes on a disk, and none that fail to make a packet, can stop a node.

use crate::rig::{Rig, Shape, ms};
use proptest::prelude::*;
use proptest::sample::Index;
use std::sync::LazyLock;
use zonedb_format::replication::{Header, Item};
use zonedb_model::{Moment, Timestamp, codec};
use zonedb_node::{Config, Node, Recovered};

static USED: LazyLock<(Config, Recovered)> = LazyLock::new(|| {
    let mut rig = Rig::new(Shape { retention: ms(100), columns: 1, ..Shape::default() });
    rig.run(ms(4000));
    (rig.hosts[0].config.clone(), rig.hosts[0].disk.clone())
});

proptest! {
    #[test]
    fn any_packet_can_be_read(packet in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..200)) {
        if let Ok((_, items)) = Header::read(&packet) {
            codec::each::<Item>(items).for_each(drop);
        }
    }

    #[test]
    fn a_node_starts_on_any_disk(group: Index, part in 0..3, record: Index, at: Index, byte: u8, cut: bool) {
        let (config, mut disk) = USED.clone();
        let count = disk.groups.len();
        let group = disk.groups.values_mut().nth(group.index(count)).unwrap();
        let victim = match part {
            0 => group.state.as_mut(),
            1 => group.checkpoint.as_mut(),
            _ => (!group.records.is_empty()).then(|| record.get_mut(&mut group.records)),
        };
        if let Some(victim) = victim {
            let (mut bytes, at) = (victim.to_vec(), at.index(victim.len()));
            if cut { bytes.truncate(at) } else { bytes[at] = byte }
            *victim = bytes.into();
        }
        Node::new(config, disk, Box::new(|_| Err("not needed".into())), Moment(0), Timestamp(0));
    }
}
