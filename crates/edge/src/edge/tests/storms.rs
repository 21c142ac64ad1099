//! What an edge does when many clients come at once, and when another edge has room.

use super::*;
use crate::limits::{NEWCOMER_FOR, REBALANCE_CLIENTS};

#[test]
fn a_busy_edge_sends_a_few_clients_to_the_listed_url_of_an_empty_one() {
    let mut rig = Rig::new(1);
    rig.welcome();
    for id in 2..=200 {
        rig.connect_as(ConnectionId(id), None);
        rig.welcome();
    }
    rig.run(NEWCOMER_FOR);
    let mut other =
        Edge::new(Config { id: EdgeId::from_random(1 << 40), ..rig.edge.config.clone() }, rig.now);
    other.set_urls("wss://other".into(), Vec::new());
    let mut run_both = |rig: &mut Rig, work: Duration| {
        for _ in 0..500 {
            other.poll(rig.now);
            for effect in other.effects() {
                if let Effect::Send(_, message) = effect {
                    rig.links[0].on_message(message);
                }
            }
            rig.edge.on_worked(work);
            rig.run(Duration::from_millis(10));
            rig.from_gateways.drain(..).for_each(|message| other.on_message(rig.now, message));
        }
    };
    rig.edge.set_urls("wss://busy".into(), vec!["wss://third".into()]);
    run_both(&mut rig, Duration::from_millis(9));
    assert_eq!(rig.closed, None, "the operator has not listed that URL");
    rig.edge.set_urls("wss://busy".into(), vec!["wss://other".into()]);
    run_both(&mut rig, Duration::from_millis(9));
    assert_eq!(rig.closed, Some(ServerMessage::Redirect { url: "wss://other".into() }));
    assert_eq!(
        rig.edge.metrics().connections,
        200 - u64::from(*REBALANCE_CLIENTS.start()),
        "none has arrived"
    );
}

/// Lets a second pass in which the gateway confirms packets, and reads their records or not. Returns the heartbeats.
fn count_heartbeats(rig: &mut Rig, gateway_reads: bool) -> usize {
    let mut heartbeats = 0;
    for _ in 0..100 {
        rig.now = rig.now + Duration::from_millis(10);
        rig.edge.poll(rig.now);
        for effect in rig.edge.effects() {
            match effect {
                Effect::Send(_, message) => rig.links[0].on_message(message),
                Effect::Tell(CLIENT, ServerMessage::Heartbeat) => heartbeats += 1,
                _ => {}
            }
        }
        if gateway_reads {
            rig.links[0].read();
        }
        rig.links[0].poll(rig.now);
        rig.links[0].outgoing().for_each(|(_, message)| rig.edge.on_message(rig.now, message));
    }
    heartbeats
}

#[test]
fn a_client_is_kept_waiting_for_its_welcome_only_while_its_gateway_has_a_backlog() {
    let mut rig = Rig::new(1);
    assert_eq!(count_heartbeats(&mut rig, true), 0);
    rig.edge.on_client(rig.now, CLIENT, ClientMessage::Ping);
    assert!(count_heartbeats(&mut rig, false) >= 2);
    rig.run(Duration::from_millis(200));
    assert_eq!(count_heartbeats(&mut rig, true), 0);
}

#[test]
fn an_edge_whose_turns_are_long_still_has_a_heartbeat_for_each_client_in_each_second() {
    const CLIENTS: u64 = 4000;
    let mut rig = Rig::new(1);
    rig.welcome();
    for id in 2..=CLIENTS {
        rig.connect_as(ConnectionId(id), None);
        rig.welcome();
        rig.edge.on_sign_of_life(rig.now, ConnectionId(CLIENTS + 1 - id));
    }
    let mut told = FastSet::default();
    for turn in 1..=10 {
        rig.edge.poll(rig.now + Duration::from_millis(100 * turn));
        for effect in rig.edge.effects() {
            if let Effect::Tell(id, ServerMessage::Heartbeat) = effect {
                told.insert(id);
            }
        }
    }
    assert_eq!(told.len() as u64, CLIENTS);
}

/// x-redirected-between-results. Its client had no token to show, so it waited among the newcomers.
#[test]
fn a_player_who_has_ended_all_its_results_is_moved_and_not_redirected() {
    for (ended, is_told) in [(0, false), (1, true), (2, false), (2, true)] {
        let mut rig = Rig::new(2);
        rig.edge.config.redirects = true;
        rig.welcome();
        let (from, id, _) = rig.hellos[0];
        let ids = [1, 2].map(SubscriptionId);
        for id in ids {
            let subscription = Subscription { id, query: "view".into(), args: Cells::default() };
            rig.edge.on_client(rig.now, CLIENT, ClientMessage::Subscribe(subscription));
        }
        let tell = |rig: &mut Rig, frame: Frame| {
            rig.run(Duration::from_millis(5));
            rig.links[from].tell(id, ServerMessage::Frame(Frame { seal: "a whole seal".into(), ..frame }));
            rig.run(Duration::from_millis(5));
        };
        let snapshot =
            |id| zonedb_protocol::Section { subscription: id, fresh: true, ops: Default::default() };
        tell(&mut rig, Frame { sections: ids.map(snapshot).into(), ..Frame::default() });
        for id in &ids[..ended] {
            rig.edge.on_client(rig.now, CLIENT, ClientMessage::Unsubscribe(*id));
        }
        if is_told {
            tell(&mut rig, Frame { ended: ids[..ended].into(), ..Frame::default() });
        }
        let (gateway, _) = rig.hand_over(Ok(1 - from));
        let is_redirected = matches!(rig.closed, Some(ServerMessage::Redirect { .. }));
        assert_eq!((is_redirected, gateway != from), (ended < 2, ended == 2), "{ended} ended");
    }
}
