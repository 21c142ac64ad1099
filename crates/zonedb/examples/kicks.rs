//! Measures how soon a ban stops a player's clients, and how long a connection takes, while other players walk.
//!
//! Publish the game of `docs/guides/access.md` to a cluster, and give this its JWT secret and its edges' URLs:
//! `cargo run --release --example kicks -- SECRET ws://127.0.0.1:7420 ws://127.0.0.1:7422`

use anyhow::{Context, Result};
use serde_json::json;
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use zonedb_client::{Client, Event, sign_jwt_with};
use zonedb_net::random;

const WALKERS: u64 = 400;
const STEP_EVERY: Duration = Duration::from_millis(100);
const BANS: u64 = 300;
/// Players walk in a square of this side, in metres.
const WORLD: u64 = 512;

#[tokio::main]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let (secret, urls) = (args.next().context("give the JWT secret")?, Vec::from_iter(args));
    let jwt = |player: u64, roles| {
        sign_jwt_with(&secret, &player.to_string(), Duration::from_secs(3600), json!({ "roles": roles }))
    };
    for player in 1..=WALKERS {
        let client = Client::builder(&urls).credential(jwt(player, json!([]))).connect().await?;
        tokio::spawn(walk(client));
    }
    let master = Client::builder(&urls).credential(jwt(0, json!(["gm"]))).connect().await?;

    let (mut connecting, mut kicking) = (Vec::new(), Vec::new());
    for _ in 0..BANS {
        let (who, (stopped, mut stops)) = (WALKERS + 1 + random() % (1 << 40), mpsc::unbounded_channel());
        let mut tabs = Vec::new();
        for url in &urls {
            let stopped = stopped.clone();
            let builder = Client::builder([url]).credential(jwt(who, json!([]))).on_event(move |event| {
                if matches!(event, Event::Stopped(_)) {
                    let _ = stopped.send(());
                }
            });
            let began = Instant::now();
            tabs.push(builder.connect().await?);
            connecting.push(began.elapsed());
        }
        // The pause keeps the bans from falling into step with the gateways' periodic work.
        tokio::time::sleep(Duration::from_millis(random() % 50)).await;
        let began = Instant::now();
        master.call("ban", json!({ "who": who, "reason": "a test" })).await?;
        for _ in &tabs {
            stops.recv().await;
        }
        kicking.push(began.elapsed());
    }
    report("from dialling to the welcome", connecting);
    report("from sending a ban to the last of the player's clients stopping", kicking);
    Ok(())
}

async fn walk(client: Client) -> Result<()> {
    let _view = client.subscribe("nearby", json!({})).await?;
    let (x, y) = (random() % (WORLD - 8), random() % WORLD);
    let mut steps = tokio::time::interval(STEP_EVERY);
    loop {
        steps.tick().await;
        client.call("walk", json!({ "to": { "x": x + random() % 8, "y": y } })).await?;
    }
}

fn report(what: &str, mut spans: Vec<Duration>) {
    spans.sort();
    let [median, p99, longest] = [50, 99, 100].map(|percent| spans[(spans.len() - 1) * percent / 100]);
    println!("{what}: median {median:.1?}, p99 {p99:.1?}, longest {longest:.1?}");
}
