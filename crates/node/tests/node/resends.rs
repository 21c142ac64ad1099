//! Calls that are sent again.

use crate::clocks::call_of;
use crate::rig::{GATEWAY, Rig, Shape, ZONE, ms};
use zonedb_format::Message;
use zonedb_format::request::{Answer, RowsSent};
use zonedb_model::{Key, Timestamp};

/// Bug shift-1.
#[test]
fn a_follower_repeats_an_answer_and_says_that_it_does_not_know_which_rows_were_sent() {
    let mut rig = Rig::new(Shape::default());
    rig.run(ms(2000));
    let grid = rig.hosts[0].node.as_ref().unwrap().map().unwrap().world.grid;
    let player = (900..).find(|key| grid.home(Key(*key)) == ZONE).unwrap();
    let request = call_of(player, Timestamp(1_800_000_000_000_000 + rig.now.0));
    let [writer, follower, _] = rig.cast();
    let [first, repeated] = [writer, follower].map(|node| {
        rig.received.clear();
        rig.hosts[node].inbox.push((GATEWAY, Message::Request(request.clone())));
        rig.run(ms(500));
        let reply = |message| if let Message::Reply(reply) = message { Some(reply) } else { None };
        rig.received.drain(..).find_map(reply).unwrap()
    });
    assert!(matches!(first.result, Ok(Answer::Done { .. })), "{first:?}");
    assert_eq!((repeated.result, repeated.sent), (first.result, RowsSent::UnknownToFollower));
}
