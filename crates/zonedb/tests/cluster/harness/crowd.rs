//! Players who give gold and cross borders without pause, and an audit of what they were told.
//!
//! A gift changes two purses, so one that is lost or doubled anywhere leaves some purse wrong.

use super::{Cluster, GOLD, eventually, patiently};
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::JoinHandle;
use zonedb_client::{Builder, Client, Committed, Error, Event, Subscription, json};
use zonedb_format::log::Cause;
use zonedb_format::request::Outcome;
use zonedb_model::{Grid, Key, Position, ShardId, Value};
use zonedb_net::random;

const PLAYERS: u64 = 12;
const UNANSWERED_MAX: usize = 4;
const CALL_EVERY: Duration = Duration::from_millis(20);

pub struct Crowd {
    players: Vec<(Client, Subscription)>,
    tasks: Vec<JoinHandle<Vec<Made>>>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    stop: AtomicBool,
    commits: [AtomicUsize; PLAYERS as usize],
    events: Mutex<Vec<Event>>,
}

/// A player's n-th call has the number n.
struct Made {
    gift_to: Option<Key>,
    answer: Result<Committed, Error>,
}

#[derive(Debug, Default, PartialEq)]
pub struct Tally {
    pub refused: usize,
    pub unknown: usize,
    pub resets: usize,
}

impl Crowd {
    /// Returns once every player has had calls committed.
    pub async fn start(cluster: &Cluster) -> Self {
        Self::start_with(cluster, |key| cluster.client_builder(key)).await
    }

    /// The same, with each player's client made by `builder`.
    pub async fn start_with(cluster: &Cluster, builder: impl Fn(Key) -> Builder) -> Self {
        let grid = cluster.shape.grid;
        let zone = |key: u64| ShardId((key % grid.zone_count() as u64) as u16);
        cluster.load_players((1..=PLAYERS).map(|key| (Key(key), cluster.centre(zone(key))))).await;
        let mut crowd = Self { players: Vec::new(), tasks: Vec::new(), shared: Arc::default() };
        for key in (1..=PLAYERS).map(Key) {
            let shared = crowd.shared.clone();
            let record = move |event: &Event| {
                if matches!(event, Event::Reset(_) | Event::Violation(_) | Event::Stopped(_)) {
                    shared.events.lock().unwrap().push(event.clone());
                }
            };
            let client = builder(key).on_event(record).connect().await.unwrap();
            let purse = patiently("a snapshot", client.subscribe("inventory", json!({}))).await.unwrap();
            crowd.tasks.push(tokio::spawn(play(client.clone(), grid, crowd.shared.clone())));
            crowd.players.push((client, purse));
        }
        crowd.carry_on().await;
        crowd
    }

    /// Until every player has had some more calls committed.
    pub async fn carry_on(&self) {
        let counts = || self.shared.commits.each_ref().map(|count| count.load(Relaxed));
        let before = counts();
        let all = async || counts().iter().zip(before).all(|(&now, before)| now >= before + 20).then_some(());
        eventually("calls to commit", all).await;
    }

    /// Holds every answer against the shards' logs, and every purse against the gifts in them.
    pub async fn audit(mut self, cluster: &Cluster) -> Tally {
        let made = self.stop().await;
        let mut logged = logged_calls(cluster).await;
        let mut purses = starting_purses();
        for (&(caller, number), call) in &made {
            let found = logged.remove(&(caller, number));
            let told = match &call.answer {
                Ok(Committed { shard, position, .. }) => Some((*shard, *position, true)),
                Err(Error::Rejected { shard, position, .. }) => Some((*shard, *position, false)),
                Err(Error::Refused(_)) => None,
                Err(_) => found,
            };
            assert_eq!(found, told, "call {number} of player {caller}, in the log and as answered");
            give(
                &mut purses,
                caller,
                call.gift_to.filter(|_| found.is_some_and(|(.., committed)| committed)),
            );
        }
        assert!(logged.is_empty(), "nobody made these calls: {logged:?}");
        self.settle(cluster, &purses, &made).await
    }

    /// For when the logs have been trimmed. Every call must have been answered.
    pub async fn audit_purses(mut self, cluster: &Cluster) -> Tally {
        let (made, mut purses) = (self.stop().await, starting_purses());
        for (&(caller, _), call) in &made {
            assert_ne!(call.answer, Err(Error::Unknown));
            give(&mut purses, caller, call.gift_to.filter(|_| call.answer.is_ok()));
        }
        self.settle(cluster, &purses, &made).await
    }

    async fn stop(&mut self) -> BTreeMap<(Key, u64), Made> {
        self.shared.stop.store(true, Relaxed);
        let mut made = BTreeMap::new();
        for (task, key) in self.tasks.drain(..).zip(1..) {
            let calls = patiently("the last answers", task).await.unwrap();
            made.extend((1..).map(|number| (Key(key), number)).zip(calls));
        }
        made
    }

    /// Each player must come to be in one shard, with the right purse, and to see that purse.
    async fn settle(
        self,
        cluster: &Cluster,
        purses: &[(Key, i64)],
        made: &BTreeMap<(Key, u64), Made>,
    ) -> Tally {
        let gold = cluster.game().schema.table_named("player").unwrap().column_named("gold").unwrap().id;
        let settled = async || {
            let mut stored = Vec::new();
            for shard in cluster.shape.grid.shards() {
                let rows = cluster.rows(shard).await.into_iter();
                stored.extend(rows.map(|row| (row.id.key(), row.cells.get(gold).unwrap().as_int().unwrap())));
            }
            stored.sort();
            (stored == purses).then_some(())
        };
        eventually(&format!("the shards to hold these purses: {purses:?}"), settled).await;
        for ((_, view), &(key, gold)) in self.players.iter().zip(purses) {
            let seen =
                async || (view.row("player", key)?.get("gold") == Some(Value::Int(gold))).then_some(());
            eventually("a player to see its purse", seen).await;
        }
        let events = self.shared.events.lock().unwrap();
        assert!(events.iter().all(|event| matches!(event, Event::Reset(_))), "{events:?}");
        let count =
            |is: fn(&Error) -> bool| made.values().filter(|it| it.answer.as_ref().is_err_and(is)).count();
        let refused = count(|error| matches!(error, Error::Refused(_)));
        Tally { refused, unknown: count(|error| *error == Error::Unknown), resets: events.len() }
    }
}

async fn play(client: Client, grid: Grid, shared: Arc<Shared>) -> Vec<Made> {
    let (me, mut unanswered, mut made) = (client.caller().0, VecDeque::new(), Vec::new());
    let (width, height) = grid.world().max.metres();
    loop {
        let stopping = shared.stop.load(Relaxed);
        if !stopping {
            let gift_to =
                (!random().is_multiple_of(3)).then(|| Key((me + random() % (PLAYERS - 1)) % PLAYERS + 1));
            let anywhere = json!({ "x": random() % width as u64, "y": random() % height as u64 });
            let answer = match gift_to {
                Some(to) => client.call("give", json!({ "to": to, "amount": 1 })),
                None => client.call("move", json!({ "to": anywhere })),
            };
            unanswered.push_back((gift_to, answer));
            tokio::time::sleep(CALL_EVERY).await;
        }
        if stopping || unanswered.len() == UNANSWERED_MAX {
            let Some((gift_to, answer)) = unanswered.pop_front() else { return made };
            let answer =
                answer.await.inspect_err(|error| println!("player {me}, call {}: {error}", made.len() + 1));
            shared.commits[me as usize - 1].fetch_add(answer.is_ok().into(), Relaxed);
            made.push(Made { gift_to, answer });
        }
    }
}

/// Where each call is, and whether it committed. None may be there twice.
async fn logged_calls(cluster: &Cluster) -> HashMap<(Key, u64), (ShardId, Position, bool)> {
    let mut calls = HashMap::new();
    for shard in cluster.shape.grid.shards() {
        for ((_, story), position) in cluster.log(shard).await.into_iter().zip(1..) {
            if let Cause::Call { id, outcome, .. } = story.cause
                && id.caller.0 <= PLAYERS
            {
                let place = (shard, Position(position), matches!(outcome, Outcome::Committed(_)));
                assert_eq!(
                    calls.insert((id.caller, id.number), place),
                    None,
                    "{id:?} ran again at {place:?}"
                );
            }
        }
    }
    calls
}

fn starting_purses() -> Vec<(Key, i64)> {
    (1..=PLAYERS).map(|key| (Key(key), GOLD)).collect()
}

fn give(purses: &mut [(Key, i64)], from: Key, to: Option<Key>) {
    if let Some(to) = to {
        purses[from.0 as usize - 1].1 -= 1;
        purses[to.0 as usize - 1].1 += 1;
    }
}
