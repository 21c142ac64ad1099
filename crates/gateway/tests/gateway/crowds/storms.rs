//! A crowd that resumes all at once.

use super::{Crowd, PLAYERS};
use std::time::Duration;
use zonedb_gateway::ConnectionId;
use zonedb_model::{Cells, rare};
use zonedb_protocol::{Subscription, SubscriptionId, Token};

/// The first `count` players are away for two seconds, in which everybody walks on. Returns how many of them leave their
/// catching up to a group, and the frames that are made outside groups.
fn resume(count: u64) -> (u64, u64) {
    let mut crowd = Crowd::new();
    crowd.measure(600, 1, 0);
    (0..count).for_each(|player| crowd.rig.gateway.on_disconnect(crowd.rig.now, ConnectionId(player)));
    for step in 0..1000 {
        crowd.commit_step(step * 7 % PLAYERS as usize);
        crowd.play(Duration::from_millis(2), 0);
    }
    let before = crowd.rig.gateway.metrics();
    for player in 0..count {
        let subscriptions = (1..).zip(crowd.kind.queries(player)).map(|(id, query)| Subscription {
            id: SubscriptionId(id),
            query: (*query).into(),
            args: Cells::default(),
        });
        let (frontier, seal) = crowd.tokens[player as usize].clone();
        crowd.rig.token = Some(Token { subscriptions: subscriptions.collect(), frontier, seal: seal.into() });
        crowd.rig.connect(player, Some(1));
    }
    rare::take();
    crowd.play(Duration::from_secs(2), 10);
    assert!(crowd.longest_delay() < Duration::from_millis(500), "{:?}", crowd.longest_delay());
    let after = crowd.rig.gateway.metrics();
    assert_eq!(after.resumes - before.resumes, count);
    let rejoined = rare::take().get("gateway: a resumed stream leaves its catching up to a group").copied();
    let alone = after.frames - before.frames - (after.frames_in_groups - before.frames_in_groups);
    (rejoined.unwrap_or(0), alone)
}

#[test]
fn a_crowd_that_resumes_catches_up_in_groups() {
    let (rejoined, alone) = resume(PLAYERS);
    assert!(rejoined > PLAYERS / 2 && alone < PLAYERS * 3 / 2, "{rejoined} rejoined, {alone} frames alone");
}

#[test]
fn a_few_who_resume_do_not_wait_for_the_sweep() {
    assert_eq!(resume(5).0, 0);
}
