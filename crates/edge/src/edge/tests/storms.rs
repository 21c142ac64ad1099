//! What an edge does when many clients come at once, and when another edge has room.

use super::*;
use crate::limits::{NEWCOMER_FOR, REBALANCE_CLIENTS, STORM_PAUSE};

/// Sends the client a frame. Returns whether its gateway may go on within half a pause, and whether it ever had to stop.
fn send_frame(rig: &mut Rig) -> (bool, bool) {
    rig.drained.clear();
    rig.links[0].tell(rig.hellos[0].1, ServerMessage::Frame(Frame::default()));
    rig.run(STORM_PAUSE / 2);
    let is_early = !rig.drained.is_empty();
    rig.run(STORM_PAUSE);
    (is_early, !rig.drained.is_empty())
}

#[test]
fn only_a_newcomer_is_paused_and_only_in_a_storm() {
    let mut rig = Rig::new(1);
    rig.welcome();
    assert_eq!(send_frame(&mut rig), (false, false));
    rig.edge.set_storm(true);
    assert_eq!(send_frame(&mut rig), (false, true));
    rig.run(NEWCOMER_FOR);
    assert_eq!(send_frame(&mut rig), (false, false));
    assert_eq!(rig.closed, None);
}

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
