//! A few players who wander Driftmere, so that a newcomer is not alone in it. They are ordinary clients.

use super::Settings;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};
use zonedb_client::{Client, Error, json, sign_jwt};
use zonedb_model::{Grid, Point, Value};
use zonedb_net::random;
use zonedb_protocol::json::value_to_json;

const BOTS: u64 = 24;
/// Clear of the small numbers that a person gives to `zonedb call --as`.
const FIRST_KEY: u64 = 1_000_001;
const STEP_EVERY: Duration = Duration::from_millis(100);
const STEP_MM: f64 = 450.0;
const STEPS_BETWEEN_LINES: u64 = 250;
const LINES: [&str; 5] = [
    "Fine day for a walk",
    "Was that a border?",
    "Anyone seen my lantern?",
    "Off to the mere",
    "Mind the wisps",
];

/// It never returns. The bots stop when it is dropped.
pub async fn wander(settings: &Settings, grid: Grid) {
    let mut bots = JoinSet::new();
    for key in FIRST_KEY..FIRST_KEY + BOTS {
        let credential = sign_jwt(&settings.jwt_secret, &key.to_string(), Duration::from_secs(365 * 86_400));
        let builder = Client::builder(settings.gateway_urls()).credential(credential);
        bots.spawn_local(async move { walk(builder.connect().await?, grid).await });
    }
    if let Some(Ok(Err(error))) = bots.join_next().await {
        eprintln!("A bot has stopped walking: {}", zonedb_server::printing::one_line(&error.to_string()));
    }
    std::future::pending().await
}

async fn walk(client: Client, grid: Grid) -> Result<(), Error> {
    let corner = grid.world().max;
    let anywhere =
        || Point { x: (random() % corner.x as u64) as i32, y: (random() % corner.y as u64) as i32 };
    let to_json = |value| value_to_json(&client.schema(), &value);
    let (mut at, mut goal) = (anywhere(), anywhere());
    client.call("join", json!({})).await?;
    let mut steps = interval(STEP_EVERY);
    steps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        steps.tick().await;
        let share = STEP_MM / (at.distance_squared(goal) as f64).sqrt();
        let toward = |from: i32, to: i32| from + (f64::from(to - from) * share.min(1.0)) as i32;
        at = Point { x: toward(at.x, goal.x), y: toward(at.y, goal.y) };
        goal = if share >= 1.0 { anywhere() } else { goal };
        // A step that fails while a zone is down is made up for by the next.
        let _ = client.call("move", json!({ "to": to_json(Value::Point(at)) })).await;
        if random().is_multiple_of(STEPS_BETWEEN_LINES) {
            let line = Value::Bytes(LINES[random() as usize % LINES.len()].into());
            let _ = client.call("say", json!({ "payload": to_json(line), "ttl": 4 })).await;
        }
    }
}
