//! A group that has work and does not commit it is reported, whatever the cause, and no other is.

use crate::rig::{Rig, Shape, ZONE, ms};
use zonedb_format::map::Placement;
use zonedb_format::operator::{Role, StallCause};
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::NodeId;

fn causes(rig: &mut Rig) -> Vec<StallCause> {
    let replicas: Vec<_> = (0..rig.hosts.len()).flat_map(|node| rig.replicas(node)).collect();
    replicas.into_iter().filter_map(|replica| Some(replica.stall?.cause)).collect()
}

fn assert_never_stalled(rig: &mut Rig, seconds: u64) {
    for _ in 0..10 * seconds {
        rig.run(ms(100));
        assert_eq!(causes(rig), []);
    }
}

#[test]
fn a_busy_shard_an_idle_one_and_a_failover_are_not_stalls() {
    let mut rig = Rig::new(Shape::default());
    assert_never_stalled(&mut rig, 5);
    let [writer, ..] = rig.cast();
    rig.hosts[writer].crash();
    assert_never_stalled(&mut rig, 5);
    rig.restart(writer);
    rig.players.active = false;
    assert_never_stalled(&mut rig, 10);
    rig.players.active = true;
    assert_never_stalled(&mut rig, 2);
}

/// This is what a link that drops one entry for ever looks like.
#[test]
fn an_entry_that_never_reaches_the_followers_is_reported_also_after_every_node_has_restarted() {
    let mut rig = Rig::new(Shape::default());
    let [writer, first, second] = rig.cast();
    rig.lose(|_, _, replica_message| matches!(replica_message, ReplicaMessage::Append { records, .. } if !records.is_empty()));
    rig.until("the stall is reported", ms(5000), |rig| rig.replica(writer, ZONE).unwrap().stall.is_some());
    assert_eq!(rig.role(writer), Some(Role::Writer));
    let StallCause::Unreplicated { lacking, .. } = rig.replica(writer, ZONE).unwrap().stall.unwrap().cause
    else {
        panic!("the cause is wrong")
    };
    assert!(lacking.len() == 2 && [first, second].iter().all(|node| lacking.contains(&NodeId(*node as u32))));

    rig.players.active = false;
    (0..3).for_each(|node| rig.restart(node));
    rig.until("it is reported again", ms(10_000), |rig| !causes(rig).is_empty());
    rig.lose_nothing();
    rig.until("it is no longer reported", ms(2000), |rig| causes(rig).is_empty());
    rig.players.active = true;
    rig.finish();
}

#[test]
fn a_writer_that_would_decline_every_call_is_reported_though_nobody_calls() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    rig.players.active = false;
    for node in 0..3 {
        rig.hosts[node].config.limits.log_bytes = 1;
        rig.restart(node);
    }
    rig.until("the stall is reported", ms(10_000), |rig| causes(rig) == [StallCause::Overloaded]);
}

/// The core sees nothing wrong with the writer here. It is the driver that turns each request away.
#[test]
fn requests_that_are_never_answered_are_reported_without_a_known_cause() {
    use zonedb_format::request::{Ask, Request};
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    rig.players.active = false;
    rig.run(ms(1000));
    let [writer, ..] = rig.cast();
    let request = Request { ticket: 0, shard: ZONE, awaiting: None, ask: Ask::Locate(Default::default()) };
    rig.until("the stall is reported", ms(6000), |rig| {
        rig.hosts[writer].node.as_mut().unwrap().turn_away(crate::rig::TEST, &request);
        causes(rig) == [StallCause::Unanswered]
    });
    rig.until("it is over once the requests stop", ms(3000), |rig| causes(rig).is_empty());
}

/// Gateways ask shard 0 for their signing record as soon as they start.
#[test]
fn a_world_without_a_game_is_not_stalled_by_the_requests_that_it_declines() {
    use zonedb_format::request::{Ask, Request};
    let mut rig = Rig::unfounded(Shape { columns: 1, ..Shape::default() }, Default::default());
    rig.audited = false;
    rig.found_with(|map| map);
    rig.run(ms(2000));
    let writer = rig.nodes_that_are(Role::Writer)[0];
    let request = Request { ticket: 0, shard: ZONE, awaiting: None, ask: Ask::Head(ZONE) };
    for _ in 0..60 {
        rig.hosts[writer].inbox.push((crate::rig::TEST, zonedb_format::Message::Request(request.clone())));
        rig.run(ms(100));
        assert_eq!(causes(&mut rig), []);
    }
}

/// A zone's log may hold what six players add in `room` seconds, and they call for `seconds`. The rig fails if one is
/// refused. Returns how many seconds of their calls the log then has.
fn seconds_retained(retention: std::time::Duration, room: u64, seconds: u64) -> u64 {
    let mut rig = Rig::new(Shape { columns: 1, retention, ..Shape::default() });
    let before = rig.metrics(0).log_bytes;
    rig.run(ms(2000));
    let limit = room / 2 * (rig.metrics(0).log_bytes - before);
    for node in 0..3 {
        rig.hosts[node].config.limits.log_bytes = limit as usize;
        rig.restart(node);
    }
    rig.run(ms(seconds * 1000));
    let acknowledged = rig.players.acknowledged.len();
    rig.run(ms(5000));
    assert!(rig.players.acknowledged.len() > acknowledged, "the zone takes no more calls");
    rig.metrics(0).log_bytes * room / limit
}

#[test]
fn ordinary_load_does_not_fill_a_log_with_a_short_retention() {
    assert!(seconds_retained(ms(1000), 120, 180) < 60);
}

/// Bug hooks-17.
#[test]
fn ordinary_load_does_not_fill_a_log_with_a_retention_of_a_day() {
    let seconds = seconds_retained(ms(86_400_000), 180, 240);
    assert!((55..75).contains(&seconds), "a large log has {seconds} s, and not a minute");
}

#[test]
fn a_long_retention_keeps_an_eighth_of_the_logs_limit() {
    let seconds = seconds_retained(ms(86_400_000), 8 * 100, 180);
    assert!((100..115).contains(&seconds), "the log has {seconds} s");
}

#[test]
fn a_tick_that_would_fill_the_log_is_slowed_and_the_calls_go_on() {
    let source = format!(
        r#"{}
        import {{ everyRow, onZoneStart }} from "zonedb";
        export const sage = table({{ id: t.key(), at: t.position(), mind: t.struct({{ turn: t.int(0), map: t.bytes() }}) }});
        export const gather = onZoneStart((ctx) => {{
          const mind = {{ turn: 0, map: new Uint8Array(10000) }};
          for (let count = 0; count < 20; count++) ctx.insert(sage, {{ at: ctx.zone.centre, mind }});
        }});
        export const ponder = everyRow(sage, 100, (ctx, {{ id, mind }}) => {{
          ctx.update(sage, id, {{ mind: {{ ...mind, turn: mind.turn + 1 }} }});
        }});"#,
        zonedb_script::DRIFTMERE
    );
    let game = zonedb_script::compile(&zonedb_script::Sources::single(&source), None).unwrap();
    let mut rig = Rig::with_game(Shape { columns: 1, ..Shape::default() }, game.into());
    let limit = 40_000_000;
    for node in 0..3 {
        rig.hosts[node].config.limits.log_bytes = limit;
        rig.restart(node);
    }
    // The tick would add 4 MB a second. The rig fails if a call is refused for its caller's share of the log.
    rig.run(ms(20_000));
    let (calls, bytes) = (rig.players.acknowledged.len(), rig.metrics(0).log_bytes);
    rig.run(ms(3000));
    assert!(rig.players.acknowledged.len() > calls + 100, "the zone takes no more calls");
    assert!(
        (bytes + 200_000..limit as u64).contains(&rig.metrics(0).log_bytes),
        "the tick has stopped, or goes on"
    );
}

/// Bug x-status-at-full-size. The logical clock starts only once every shard has been heard of.
#[test]
fn a_founding_whose_last_nodes_are_late_stalls_no_shard() {
    let mut rig = Rig::unfounded(Shape { nodes: 9, columns: 9, ..Shape::default() }, Default::default());
    rig.found_with(|map| map);
    let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
    let is_far = |it: &&Placement| it.nodes().all(|node| map.directory.nodes().all(|other| other != node));
    let late = map.placements.iter().find(is_far).unwrap().nodes().filter(|node| node.0 != 0);
    late.for_each(|node| rig.hosts[node.0 as usize].crash());
    rig.run(ms(6000));
    assert!(rig.hosts[0].node.as_ref().unwrap().timeline().is_none());
    assert!(!causes(&mut rig).contains(&StallCause::NoLogicalClock));
}
