//! Measures how many calls one zone's writer can commit, and what each costs it, without gateways or bots.
//!
//! ```text
//! cargo run --release --example writer_load -- target/release/zonedb 150000 360000 150000
//! ```
//!
//! It starts `zonedb dev` with Driftmere, and plays the part of eight gateways on one thread, so that it fits on a busy
//! or small machine. Like the battle of `hot_zone.toml`, 3,000 players in one zone make four moves for each row transfer.
//! Each rate, in calls a second, lasts for `--seconds`. It reads processor times from `/proc`, and so needs Linux.

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};
use zonedb_format::feed::{FeedId, FeedRequest, RENEW_EVERY, Start};
use zonedb_format::map::{Map, MapUpdate};
use zonedb_format::request::{Ask, Call, Decline, Request};
use zonedb_format::{FeedFilter, Message, Peer};
use zonedb_model::{
    CallId, Cells, GatewayId, Key, NodeId, Point, RowId, SessionId, ShardId, TableId, Timestamp, Value,
};
use zonedb_net::{Config, Event, Net, Secret};

const ZONE: ShardId = ShardId(0);
const GATEWAYS: usize = 8;
const PLAYERS: usize = 3000;
/// After a refusal, a gateway refuses that player's calls itself for this long.
const BACKOFF: Duration = Duration::from_millis(50);
/// For this long after that, it lets the player have only half as many calls unanswered as it had.
const WINDOW_LASTS: Duration = Duration::from_secs(1);
/// How often each gateway sends the calls that are due.
const SEND_EVERY: Duration = Duration::from_millis(2);

#[derive(Parser)]
struct Args {
    /// The `zonedb` binary to measure.
    zonedb: PathBuf,
    /// The calls a second that are offered in each phase.
    #[arg(required = true)]
    rates: Vec<f64>,
    #[arg(long, default_value = "5")]
    seconds: u64,
}

/// A running `zonedb dev`. Its servers end with it.
struct Dev(Child);

impl Dev {
    fn start(zonedb: &Path, folder: &Path) -> Result<Self> {
        std::fs::write(folder.join("index.ts"), zonedb_script::DRIFTMERE)?;
        let mut command = Command::new(zonedb.canonicalize()?);
        let mut dev = Self(command.arg("dev").current_dir(folder).stdout(Stdio::piped()).spawn()?);
        let mut lines = BufReader::new(dev.0.stdout.as_mut().context("no output")?).lines();
        ensure!(lines.any(|line| line.is_ok_and(|line| line.contains("Ctrl-C"))), "it did not start");
        Ok(dev)
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

struct Player {
    key: Key,
    last_call: u64,
    /// The number of each unanswered call, and when it was sent.
    unanswered: VecDeque<(u64, Instant)>,
    paused_until: Instant,
    window: usize,
}

/// What has happened in one phase.
#[derive(Default)]
struct Tally {
    commit_times: Vec<Duration>,
    refused_by_node: u64,
}

struct Gateway {
    net: Net,
    writer: Peer,
    feed: FeedId,
    players: Vec<Player>,
    random: SmallRng,
}

impl Gateway {
    fn call(&mut self, index: usize, name: &str, args: Cells) {
        let (player, now) = (&mut self.players[index], Instant::now());
        let is_full = now < player.paused_until + WINDOW_LASTS && player.unanswered.len() >= player.window;
        if now < player.paused_until || is_full {
            return;
        }
        player.last_call += 1;
        let (number, wall) = (player.last_call, SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let call = Call {
            id: CallId { caller: player.key, session: SessionId(1), number },
            row: RowId::new(TableId(0), player.key),
            name: name.into(),
            args,
            after: player.unanswered.back().map(|(number, _)| *number),
            settled_below: player.unanswered.front().map_or(number, |(number, _)| *number),
            born: Timestamp(wall.as_micros() as u64),
            arrival: None,
            searched: None,
            game_version: 1,
            claims: None,
        };
        player.unanswered.push_back((number, now));
        let ticket = number * PLAYERS as u64 + index as u64;
        let request = Request { ticket, shard: ZONE, awaiting: None, ask: Ask::Call(call) };
        self.net.send(self.writer, &Message::Request(request));
    }

    fn play_once(&mut self, keys: &[Key]) {
        let index = self.random.random_range(0..self.players.len());
        if self.random.random_ratio(1, 5) {
            let to = keys[(self.random.random::<f64>().powi(4) * keys.len() as f64) as usize];
            self.call(index, "give", Cells::numbered([Value::Int(to.0 as i64), Value::Int(1)]));
        } else {
            let [x, y] = [(); 2].map(|()| self.random.random_range(1000..60_000));
            self.call(index, "move", Cells::numbered([Value::Point(Point { x, y })]));
        }
    }

    /// Takes answers until `until`.
    async fn listen(&mut self, until: Instant, tally: &RefCell<Tally>) {
        let mut events = Vec::new();
        while tokio::time::timeout_at(until.into(), self.net.receive(&mut events)).await.is_ok() {
            let (now, mut tally) = (Instant::now(), tally.borrow_mut());
            for event in events.drain(..) {
                let Event::Message(_, Message::Reply(reply)) = event else { continue };
                let player = &mut self.players[reply.ticket as usize % PLAYERS];
                let index = player.unanswered.iter().position(|it| it.0 == reply.ticket / PLAYERS as u64);
                let Some((_, sent)) = index.and_then(|index| player.unanswered.remove(index)) else {
                    continue;
                };
                match reply.result {
                    Ok(_) => tally.commit_times.push(now - sent),
                    Err(Decline::NotWriter(Some(node))) => self.writer = Peer::Node(node),
                    Err(_) => {
                        if now >= player.paused_until {
                            player.window = player.unanswered.len().div_ceil(2).clamp(2, 32);
                        }
                        player.paused_until = now + BACKOFF;
                        tally.refused_by_node += 1;
                    }
                }
            }
            if now >= until {
                return;
            }
        }
    }

    async fn play(&mut self, rate: f64, span: Duration, keys: &[Key], tally: &RefCell<Tally>) {
        let (began, mut sent, mut renewed) = (Instant::now(), 0, None::<Instant>);
        while began.elapsed() < span {
            let due = (began.elapsed().as_secs_f64() * rate) as u64;
            (std::mem::replace(&mut sent, due)..due).for_each(|_| self.play_once(keys));
            if renewed.is_none_or(|at| at.elapsed() > RENEW_EVERY) {
                renewed = Some(Instant::now());
                self.net.send(self.writer, &Message::FeedRequest(FeedRequest::Renew(vec![self.feed])));
            }
            self.listen(Instant::now() + SEND_EVERY, tally).await;
        }
    }
}

/// Connects as a gateway, and fetches the map.
async fn connect(folder: &Path, id: u64) -> Result<(Net, Map)> {
    let config: toml::Table = std::fs::read_to_string(folder.join("zonedb-data/config.toml"))?.parse()?;
    let seeds = config["join"].clone().try_into()?;
    let cluster_secret = Secret::new(config["secret"].as_str().context("no secret")?);
    let mut net =
        Net::new(Config { me: Peer::Gateway(GatewayId(id)), cluster_secret, ..Config::operator(seeds, "") });
    net.send(Peer::Seed(0), &Message::MapWanted { have: 0 });
    let mut events = Vec::new();
    net.receive(&mut events).await;
    let Some(Event::Message(_, Message::Map(MapUpdate::Whole(map)))) = events.pop() else {
        anyhow::bail!("the node sent no map")
    };
    net.set_map(&map);
    Ok((net, Map::clone(&map)))
}

/// The processor time so far of each node's loop.
fn loop_times(folder: &Path, nodes: &[NodeId]) -> Result<Vec<Duration>> {
    let time = |node: &NodeId| {
        let pid = std::fs::read_to_string(folder.join(format!("zonedb-data/node-{}.pid", node.0)))?;
        let figures = std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/schedstat"))?;
        Ok(Duration::from_nanos(figures.split(' ').next().unwrap_or_default().parse()?))
    };
    nodes.iter().map(time).collect()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (args, folder) = (Args::parse(), tempfile::tempdir()?);
    let (_dev, span) = (Dev::start(&args.zonedb, folder.path())?, Duration::from_secs(args.seconds));
    let map = connect(folder.path(), 100).await?.1;
    let keys: Vec<_> = (1..).map(Key).filter(|key| map.world.grid.home(*key) == ZONE).take(PLAYERS).collect();
    let (tally, mut gateways) = (RefCell::new(Tally::default()), Vec::new());
    for (own, id) in keys.chunks(PLAYERS / GATEWAYS).zip(1..) {
        let player = |&key| Player {
            key,
            last_call: 0,
            unanswered: VecDeque::new(),
            paused_until: Instant::now(),
            window: usize::MAX,
        };
        let mut gateway = Gateway {
            net: connect(folder.path(), id).await?.0,
            writer: Peer::Node(map.placement(ZONE).writer),
            feed: FeedId { shard: ZONE, track: 0, opening: 1 },
            players: own.iter().map(player).collect(),
            random: SmallRng::seed_from_u64(id),
        };
        let at = Cells::numbered([Value::Point(Point { x: 5000, y: 5000 })]);
        while tally.take().commit_times.len() < own.len() {
            (0..own.len()).for_each(|index| gateway.call(index, "join", at.clone()));
            gateway.listen(Instant::now() + Duration::from_millis(150), &tally).await;
        }
        gateways.push(gateway);
    }
    for Gateway { net, writer, feed, .. } in &mut gateways {
        let open = FeedRequest::Open {
            feed: *feed,
            start: Start::FeedSnapshot(None),
            stories: false,
            feed_filter: FeedFilter::ALL,
        };
        net.send(*writer, &Message::FeedRequest(open));
    }

    let nodes: Vec<_> = map.nodes.keys().copied().collect();
    println!(
        "offered/s  commits/s  declined/s  p50 ms  p99 ms  writer busy  writer µs/commit  follower µs/commit"
    );
    for rate in args.rates {
        let before = loop_times(folder.path(), &nodes)?;
        let plays = gateways.iter_mut().map(|it| it.play(rate / GATEWAYS as f64, span, &keys, &tally));
        futures_util::future::join_all(plays).await;
        let mut used: Vec<_> =
            loop_times(folder.path(), &nodes)?.iter().zip(before).map(|(a, b)| *a - b).collect();
        let Tally { commit_times: mut times, refused_by_node } = tally.take();
        used.sort_unstable();
        times.sort_unstable();
        let ms = |part: f64| times.get((times.len() as f64 * part) as usize).map_or(0, Duration::as_millis);
        let each = |time: Duration| time.as_secs_f64() * 1e6 / times.len() as f64;
        let (writer, seconds) = (used[used.len() - 1], span.as_secs());
        println!(
            "{rate:>9} {:>10} {:>11} {:>7} {:>7} {:>11.0}% {:>17.2} {:>19.2}",
            times.len() as u64 / seconds,
            refused_by_node / seconds,
            ms(0.5),
            ms(0.99),
            100.0 * writer.div_duration_f64(span),
            each(writer),
            each(used[0]),
        );
    }
    Ok(())
}
