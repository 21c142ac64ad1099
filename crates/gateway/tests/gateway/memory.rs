//! What connections make a gateway hold has one limit, and its mirrors' history has another.

use crate::logs::{World, at};
use crate::resuming::{self, WEST, middle, shout};
use crate::rig::{Rig, goodbye};
use std::time::Duration;
use zonedb_format::request::Decline;
use zonedb_gateway::HistoryBudget;
use zonedb_model::{Cells, Value};
use zonedb_protocol::{ClientMessage, ErrorCode, Reset, Subscription, SubscriptionId, Token};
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

/// The player watches 50 shouts a second, and its gateway has room for about 25 s of them. Returns the tokens from each
/// second.
fn after_shouts(seconds: u64) -> (World, Vec<Token>) {
    let mut world = World::new(resuming::GAME, |config| config.history = HistoryBudget::new(1600 << 10));
    world.pace = Duration::from_millis(20);
    world.insert(WEST, world.row("player", 1, &[("at", at(middle(WEST)))]));
    world.subscribe("around", []);
    world.pass(1);
    let mut tokens = Vec::new();
    for _ in 0..seconds {
        tokens.push(world.token());
        (0..50).for_each(|_| shout(&mut world, 256, &"x".repeat(1000)));
        world.pass(1);
    }
    (world, tokens)
}

/// Returns the reset of a second session that resumes on the same gateway, and how many shouts it hears.
fn resume(world: &mut World, token: &Token) -> (Option<Reset>, usize) {
    world.told.clear();
    world.rig.token = Some(token.clone());
    world.rig.connect_session(1, 2, None);
    world.pass(2);
    (world.frames().find_map(|frame| frame.reset), world.heard().len())
}

#[test]
fn history_keeps_to_its_budget_and_a_resume_within_the_retention_gets_the_rest_from_a_node() {
    let (mut world, tokens) = after_shouts(100);
    let held = world.rig.gateway.metrics().history_bytes >> 10;
    assert!((1300..1700).contains(&held), "it holds {held} KiB");
    assert_eq!(resume(&mut world, &tokens[55]), (None, 45 * 50));
}

/// Otherwise every player who comes back after a break would make the gateway fetch all that it has given up.
#[test]
fn a_resume_beyond_the_retention_is_reset_without_fetching_the_past() {
    let (mut world, tokens) = after_shouts(100);
    assert_eq!(resume(&mut world, &tokens[10]), (Some(Reset::Expired), 0));
    assert_eq!(world.rig.gateway.metrics().feed_snapshots, 1);
}

#[test]
fn a_past_that_had_to_be_fetched_again_is_kept_for_a_while() {
    let (mut world, tokens) = after_shouts(100);
    resume(&mut world, &tokens[60]);
    let cuts = world.rig.gateway.metrics().history_cuts;
    world.pass(40);
    assert_eq!(world.rig.gateway.metrics().history_cuts, cuts);
}
