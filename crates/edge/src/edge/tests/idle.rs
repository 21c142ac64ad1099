//! An edge without clients, in a large cluster.

use super::*;

/// An edge whose only client has left.
fn deserted(gateways: u16) -> Rig {
    let mut rig = Rig::new(gateways);
    rig.edge.on_disconnect(CLIENT);
    pass_seconds(&mut rig, 2);
    rig
}

fn pass_seconds(rig: &mut Rig, seconds: u32) {
    for _ in 0..10 * seconds {
        rig.links.iter_mut().for_each(|links| links.set_time(rig.now, Some(Timestamp(rig.now.0))));
        rig.run(Duration::from_millis(100));
    }
}

/// The packets of both directions so far.
fn packets(rig: &Rig) -> u64 {
    rig.edge.gateways.iter().map(|(_, it)| it.channel.confirmed + it.channel.receiver.arrived).sum()
}

#[test]
fn its_packets_do_not_grow_with_the_gateways_and_it_keeps_them_all() {
    for gateways in [8, 40, 160] {
        let mut rig = deserted(gateways);
        let channels = |rig: &Rig| Vec::from_iter(rig.edge.gateways.iter().map(|(_, it)| it.channel.id));
        let (before, first_channels) = (packets(&rig), channels(&rig));
        pass_seconds(&mut rig, 5);
        let a_second = (packets(&rig) - before) / 5;
        assert!((300..400).contains(&a_second), "{a_second} packets a second for {gateways} gateways");
        assert_eq!((rig.edge.gateways.usable().count(), channels(&rig)), (gateways.into(), first_channels));
        assert!(rig.edge.time.is_some_and(|(heard, _)| rig.now - heard < Duration::from_millis(1200)));
    }
}

#[test]
fn it_still_finds_out_that_a_gateway_has_stopped() {
    let mut rig = deserted(160);
    rig.paused.push(7);
    pass_seconds(&mut rig, 2);
    assert_eq!(rig.edge.gateways.usable().count(), 159);
}

#[test]
fn its_first_client_leaves_a_gateway_that_has_just_stopped_as_soon_as_any_would() {
    let mut rig = deserted(160);
    let stopped = rig.hellos[0].0;
    rig.paused.push(stopped);
    rig.connect(None);
    rig.run(Duration::from_millis(400));
    assert!(rig.hellos.len() == 2 && rig.hellos[1].0 != stopped, "{:?}", rig.hellos);
}
