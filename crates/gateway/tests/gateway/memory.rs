//! What connections make a gateway hold has one limit.

use crate::rig::{Rig, goodbye};
use std::time::Duration;
use zonedb_format::request::Decline;
use zonedb_model::{Cells, Value};
use zonedb_protocol::{ClientMessage, ErrorCode, Subscription, SubscriptionId};
use zonedb_script::Sources;

const GAME: &str = r#"
import { query, t, table } from "zonedb";
export const sign = table({ id: t.key(), at: t.position(), text: t.string() });
export const saying = query({ text: t.string() }, (q, { text }) =>
  q.from(sign).where("text", "==", text).inside({ x: 0, y: 0 }, { x: 9, y: 9 }));
"#;

#[test]
fn guests_with_large_subscriptions_are_closed_before_a_player_who_has_more() {
    let game = zonedb_script::compile(&Sources::single(GAME), None).unwrap();
    let mut rig = Rig::new(game.schema, |config| config.client_bytes = 1 << 20);
    for (player, count) in [(1, 5), (2, 2), (3, 2)] {
        rig.are_guests = player > 1;
        let client = rig.connect(player, None);
        for id in (0..count).map(SubscriptionId) {
            let args = Cells::numbered([Value::Text("x".repeat(60_000))]);
            let subscription = Subscription { id, query: "saying".into(), args };
            rig.gateway.on_client(rig.now, client, ClientMessage::Subscribe(subscription));
        }
    }
    let told = rig.pass(Duration::from_secs(2), |_| Err(Decline::NotWriter(None)));
    // Closing the player instead would have left two.
    assert_eq!((goodbye(&told), rig.gateway.metrics().connections), (Some(ErrorCode::Overloaded), 1));
}
