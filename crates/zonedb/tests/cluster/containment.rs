//! A stopped shard holds up only the calls that touch it (L3), also within one session.

use crate::harness::node_id;
use crate::harness::relay::Hold;
use crate::harness::stage::*;
use zonedb_client::Event;
use zonedb_protocol::{Answer, CALL_WINDOW};

const GAME: &str = r#"
export const poke = call(player, { who: t.key() }, () => {}).addressedTo("who");
"#;

#[tokio::test]
async fn an_unanswered_call_to_a_stopped_zone_does_not_hold_up_the_sessions_other_calls() {
    let mut stage = Stage::with_calls(GAME).await;
    let (stopped, busy) = (stage.player(at(50, 50)).await, stage.player(at(150, 50)).await);
    let poke = || request("poke", [key(stopped.id())]);
    busy.commit(poke()).await;
    busy.commit(walk(at(150, 50))).await;
    for node in 0..3 {
        stage.hold(Hold::Replication(node_id(node)));
    }

    // The writer takes this call and cannot commit it, so it has no answer until the gateway gives up on it.
    let stuck = busy.send(poke());
    let is_given_up = |event: &Event| *event == Event::Answer { number: stuck, answer: Answer::Unknown };
    let mut missing = CALL_WINDOW + 10;
    while missing > 0 {
        for answer in busy.pipeline((0..missing).map(|_| walk(at(151, 50)))).await {
            match answer {
                Answer::Committed { .. } => missing -= 1,
                // A server that is short of processor time may shed a part of so large a burst.
                Answer::Refused(error) if error.code == zonedb_protocol::ErrorCode::Overloaded => {}
                other => panic!("a call was answered {other:?}"),
            }
        }
        assert!(!busy.state().events.iter().any(is_given_up), "the other calls waited for it");
    }
    stage.finish().await;
}
