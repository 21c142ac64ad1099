//! The guide's hidden hero is never sent to another team, whatever fails.

use crate::harness::{Cluster, Shape, eventually};
use serde_json::{Value as Json, json};
use std::sync::{Arc, Mutex};
use zonedb_client::{Change, Client, Error};
use zonedb_model::{Key, ShardId};
use zonedb_script::Sources;

const WATCHER: u64 = 11;
const SPY: u64 = 12;
const ROUNDS: u32 = 240;

/// Makes a call until it has taken effect. A refused call has not.
async fn commit(client: &Client, name: &str, args: Json) {
    let attempt = async || match client.call(name, args.clone()).await {
        Err(Error::Refused(_)) => None,
        outcome => Some(outcome.unwrap()),
    };
    eventually(name, attempt).await;
}

/// The watcher is on the spy's team for five rounds in ten.
fn is_allied(round: u32) -> bool {
    round % 10 < 5
}

#[tokio::test]
async fn a_hidden_hero_is_sent_only_to_its_team_through_changes_of_teams_resumes_and_failovers() {
    let source = crate::ticks::code_of(include_str!("../../../../docs/guides/stealth.md"));
    let game = zonedb_script::compile(&Sources::single(&source), None).unwrap();
    let mut cluster =
        Cluster::start(Shape { game: Some(game), gateways: 2, edges: 2, ..Shape::default() }).await;
    let (watcher, actor) = (cluster.client(Key(1)).await, cluster.client(Key(2)).await);
    let act = async |id: u64, team: u8, millimetres: u32| {
        let at = json!({ "x": f64::from(millimetres) / 1000.0, "y": 5 });
        commit(&actor, "act", json!({ "id": id, "at": at, "team": team, "hidden": true })).await
    };
    // The spy's place tells the round. Both heroes are in one zone, so its log orders their changes.
    for _ in 0..2 {
        act(SPY, 1, ROUNDS + 9).await;
        act(WATCHER, 2, 0).await;
    }
    commit(&watcher, "play", json!({ "hero": WATCHER })).await;
    let seen = Arc::<Mutex<Vec<u32>>>::default();
    let list = seen.clone();
    let note = move |change: &Change| {
        if change.row().key() == Key(SPY) {
            list.lock()
                .unwrap()
                .push((change.row().to_json()["at"]["x"].as_f64().unwrap() * 1000.0).round() as u32);
        }
    };
    let view = watcher.subscribe_with("view", json!({}), note).await.unwrap();
    let writer = cluster.writer(ShardId(0)).await;
    let reaches = async |round: u32| {
        let has_reached = || seen.lock().unwrap().iter().any(|it| (round..ROUNDS).contains(it));
        eventually("the spy's step", async || has_reached().then_some(())).await
    };

    // Between its rounds the spy is out of sight, so the watcher has no right to any place of a hostile round.
    let play = async {
        for round in 0..ROUNDS {
            act(SPY, 1, 100_000).await;
            act(WATCHER, if is_allied(round) { 1 } else { 2 }, 0).await;
            act(SPY, 1, round).await;
        }
    };
    let faults = async {
        reaches(20).await;
        watcher.with_core(|core, _| core.go_offline());
        cluster.nodes[writer].kill();
        watcher.with_core(|core, now| core.go_online(now));
        for index in 0..2 {
            reaches(60 + 80 * index as u32).await;
            cluster.gateways[index].kill();
            cluster.gateways[index].start();
            reaches(100 + 80 * index as u32).await;
            cluster.edges[index].kill();
            cluster.edges[index].start();
        }
    };
    tokio::join!(play, faults);

    reaches(ROUNDS - 6).await;
    act(WATCHER, 2, 1000).await;
    let has_ended =
        || view.rows().iter().any(|row| row.to_json()["at"]["x"] == 1.0 && row.key() == Key(WATCHER));
    eventually("the last step", async || has_ended().then_some(())).await;
    assert_eq!(view.rows().len(), 1);
    let mut seen = seen.lock().unwrap().clone();
    seen.dedup();
    assert_eq!(seen, Vec::from_iter((0..ROUNDS).filter(|round| is_allied(*round))));
}
