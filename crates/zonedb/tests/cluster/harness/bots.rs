//! Bots that play any game while its servers are killed. All that they send and get is recorded for the checker.

use super::stage::Stage;
use super::{Player, Shape, eventually, patiently};
use serde_json::Value as Json;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::JoinHandle;
use zonedb_checker::Event;
use zonedb_model::schema::{Game, Schema};
use zonedb_model::{Cells, CellsRef, ColumnSet, Grid, Key, RowId};
use zonedb_protocol::{Answer, SubscriptionId, json};

/// How many turns every bot must take before a test goes on to its next fault.
const TURNS_BETWEEN_FAULTS: usize = 10;

/// A recorded client whose calls, subscriptions and rows are JSON.
#[derive(Clone)]
pub struct Bot {
    pub player: Player,
    schema: Arc<Schema>,
}

impl Bot {
    pub async fn call(&self, name: &'static str, args: Json) -> Answer {
        self.player.answer(self.player.send((name, self.pack(name, &args)))).await
    }

    fn pack(&self, call: &str, args: &Json) -> Cells {
        let params = &self.schema.call_named(call).expect("the game has this call").params;
        json::arguments(&self.schema, params, args).unwrap()
    }

    /// Commits a call that kicks a player and keeps it out for the rest of the test, and tells the checker so.
    pub async fn ban(&self, name: &'static str, args: Json, player: Key) {
        let commits = async || {
            let (number, sent) =
                self.player.act(|core, now| (core.call(now, name, self.pack(name, &args)).unwrap(), now));
            let ban = Duration::from_secs(3600);
            self.player.state().transcript.push(sent, &Event::Kicks { number, player, ban });
            matches!(self.player.answer(number).await, Answer::Committed { .. }).then_some(())
        };
        eventually("a ban to commit", commits).await;
    }

    /// Makes a call again for as long as it is refused, which means that it did nothing.
    pub async fn insist(&self, name: &'static str, args: Json) -> Answer {
        let taken =
            async || Some(self.call(name, args.clone()).await).filter(|it| !matches!(it, Answer::Refused(_)));
        eventually("a call to be taken", taken).await
    }

    pub async fn subscribe(&self, name: &'static str, args: Json) -> SubscriptionId {
        let params = &self.schema.query_named(name).expect("the game has this query").params;
        self.player.subscribe((name, json::arguments(&self.schema, params, &args).unwrap())).await
    }

    /// One table's rows in a result. A column that the query hides has its default.
    pub fn rows(&self, subscription: SubscriptionId, table: &str) -> Vec<Json> {
        let state = self.player.state();
        let rows = state.core.rows(subscription).into_iter().flat_map(|rows| rows.iter());
        rows.filter_map(|(id, cells)| row_of(&self.schema, table, id, cells)).collect()
    }
}

fn row_of(schema: &Schema, table: &str, id: RowId, cells: CellsRef) -> Option<Json> {
    let table =
        Some(schema.table_named(table).expect("the game has this table")).filter(|it| it.id == id.table())?;
    let has_value = table.columns.iter().filter(|column| column.optional || column.default.is_some());
    let columns = has_value.fold(cells.columns(), |all, column| all | ColumnSet::of(column.id));
    Some(json::row_to_json(schema, id, cells, columns).into())
}

/// What one bot does, over and over.
pub trait Plays: Send + 'static {
    /// Makes a call or a few. Returns whether the cluster served them.
    fn take_turn(&mut self) -> impl Future<Output = bool> + Send;
}

/// Bots that are playing.
pub struct Bots<P> {
    /// Each bot's task, with the number of its turns that were served.
    tasks: Vec<(JoinHandle<P>, Arc<AtomicUsize>)>,
    stop: Arc<AtomicBool>,
}

impl<P: Plays> Bots<P> {
    pub fn start(bots: impl IntoIterator<Item = P>) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let spawn = |mut bot: P| {
            let (stop, turns) = (stop.clone(), Arc::new(AtomicUsize::new(0)));
            let served = turns.clone();
            let play = async move {
                while !stop.load(Relaxed) {
                    served.fetch_add(bot.take_turn().await.into(), Relaxed);
                }
                bot
            };
            (tokio::spawn(play), turns)
        };
        Self { tasks: bots.into_iter().map(spawn).collect(), stop }
    }

    /// Waits until every bot has been served some more.
    pub async fn carry_on(&self) {
        let goals: Vec<_> =
            self.tasks.iter().map(|(_, turns)| turns.load(Relaxed) + TURNS_BETWEEN_FAULTS).collect();
        for ((task, turns), goal) in self.tasks.iter().zip(goals) {
            let has_played = async || {
                assert!(!task.is_finished(), "a bot has panicked");
                (turns.load(Relaxed) >= goal).then_some(())
            };
            eventually("a bot's calls to be served", has_played).await;
        }
    }

    /// Lets each finish its turn, and gives them back.
    pub async fn stop(self) -> Vec<P> {
        self.stop.store(true, Relaxed);
        let mut bots = Vec::new();
        for (task, _) in self.tasks {
            bots.push(patiently("a bot's last turn", task).await.unwrap());
        }
        bots
    }
}

impl Stage {
    /// Three nodes, two gateways and two edges.
    pub async fn for_bots(game: Game, grid: Grid) -> Self {
        Self::with_any_game(Shape { game: Some(game), grid, edges: 2, ..Self::shape() }).await
    }

    /// A bot that is connected to one of the edges. The game gives it its rows.
    pub fn bot(&mut self, key: Key) -> Bot {
        let credential = self.jwt(key);
        self.bot_with(key, credential)
    }

    /// The same, with a JWT that may have roles.
    pub fn bot_with(&mut self, key: Key, credential: String) -> Bot {
        let player = self.session_with(key, credential);
        player.go_online(self.gateway(key.0 as usize % self.entrances().len()));
        Bot { player, schema: Arc::new(self.game().schema.clone()) }
    }

    /// Kills every node, gateway and edge in turn, and then one of each at once. The bots must be served while a server
    /// is dead, and again once it is back.
    pub async fn kill_servers_under<P: Plays>(&mut self, bots: &Bots<P>) {
        let alone = (0..self.nodes.len())
            .map(|node| [Some(node), None, None])
            .chain((0..self.gateways.len()).map(|gateway| [None, Some(gateway), None]))
            .chain((0..self.edges.len()).map(|edge| [None, None, Some(edge)]));
        for [node, gateway, edge] in alone.chain([[Some(0); 3]]).collect::<Vec<_>>() {
            bots.carry_on().await;
            if let Some(edge) = edge {
                let other = self.gateway((edge + 1) % self.edges.len());
                self.players().iter().for_each(|player| player.state().gateway = other);
            }
            let cluster = &mut **self;
            let mut victims = [
                node.map(|index| &mut cluster.nodes[index]),
                gateway.map(|index| &mut cluster.gateways[index]),
                edge.map(|index| &mut cluster.edges[index]),
            ];
            victims.iter_mut().flatten().for_each(|victim| victim.kill());
            bots.carry_on().await;
            victims.iter_mut().flatten().for_each(|victim| victim.start());
            self.wait_ready().await;
        }
        bots.carry_on().await;
    }

    /// A table's committed rows by key, in every zone and in transit. Zones are read one after another, so a row that
    /// moves meanwhile may be missed.
    pub async fn table(&self, table: &str) -> BTreeMap<Key, Json> {
        let (schema, mut all) = (&self.game().schema, BTreeMap::new());
        for shard in self.shape.grid.shards() {
            let (rows, outline) = self.feed_snapshot(shard).await;
            for row in rows.into_iter().chain(outline.transits.into_iter().map(|transit| transit.row)) {
                all.extend(row_of(schema, table, row.id, row.cells.view()).map(|json| (row.id.key(), json)));
            }
        }
        all
    }
}

/// One of these at random, unless there is none.
pub fn any_of<T: Clone>(choices: &[T]) -> Option<T> {
    choices.get(zonedb_net::random() as usize % choices.len().max(1)).cloned()
}

/// A random number from 0 up to, and not including, `end`.
pub fn below(end: u64) -> u64 {
    zonedb_net::random() % end
}
