//! Plays a gateway's part over a recording: it keeps mirrors up, and gives each stream a turn in each round.

use crate::scenes::Scene;
use crate::world::Recording;
use std::time::{Duration, Instant};
use zonedb_format::FeedFilter;
use zonedb_format::feed::Part;
use zonedb_model::*;
use zonedb_protocol::{Features, Frame, Handles, SectionBuffers, Subscription, SubscriptionId, binary};
use zonedb_views::mirror::{FeedSnapshot, Litter, Mirror};
use zonedb_views::plan::Planner;
use zonedb_views::stream::{Outcome, Request, Sealer, Stream, TokenKeys, Workbench};
use zonedb_views::work::Work;
use zonedb_views::{Limits, Mirrors};

const LIMITS: Limits =
    Limits { keys_a_query: 1024, anchors: 4096, snapshot_bytes: 64 << 20, changes_a_frame: 4096 };
const LANE: usize = 32;
/// Of the clients that are behind, one in this many catches up. So no two are neighbours.
const LATE_SAMPLE: usize = 20;
/// A real gateway's sockets and calls push the engine's memory out of the cache. Writing this much stands for them.
const OTHER_BYTES_A_TURN: usize = 6 << 10;

#[derive(Default)]
pub struct Costs {
    /// The time of mirroring, and of making frames in their short forms, for each lane or each client that catches up.
    times: Vec<[Duration; 2]>,
    player_seconds: usize,
    frames: usize,
    changes: usize,
    bytes: usize,
    /// What the engine's own prices make of the frames.
    estimate: Duration,
}

impl Costs {
    /// Takes each time from the replay in which it was quicker.
    pub fn least(mut self, other: Self) -> Self {
        let pairs = self.times.iter_mut().flatten().zip(other.times.iter().flatten());
        pairs.for_each(|(mine, theirs)| *mine = (*mine).min(*theirs));
        self
    }
}

impl std::fmt::Display for Costs {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let each = |total: f64| total / self.player_seconds as f64;
        let micros = |time: Duration| each(time.as_secs_f64() * 1e6);
        let [mirroring, making] = [0, 1].map(|part| micros(self.times.iter().map(|it| it[part]).sum()));
        let (all, frames, changes) =
            (mirroring + making, each(self.frames as f64), each(self.changes as f64));
        write!(f, "{all:6.1} µs a player-second ({mirroring:.1} mirroring, {making:.1} frames, ")?;
        write!(
            f,
            "priced {:.0}); {frames:.1} frames of {} bytes; ",
            micros(self.estimate),
            self.bytes / self.frames
        )?;
        write!(f, "{changes:.0} changes at {:.0} ns", 1e3 * all / changes)
    }
}

struct Zones {
    grid: Grid,
    mirrors: Vec<Mirror>,
    work: Work,
}

impl Zones {
    /// Stands for closings that take no time. All zones commit together, so none will have an earlier transaction.
    fn close(&mut self) {
        let latest = self.mirrors.iter().map(Mirror::head_stamp).max().unwrap_or_default();
        self.mirrors.iter_mut().for_each(|mirror| mirror.watermark = latest);
    }
}

impl Mirrors for Zones {
    fn grid(&self) -> &Grid {
        &self.grid
    }

    fn mirror(&self, shard: ShardId) -> Option<&Mirror> {
        self.mirrors.get(usize::from(shard.0))
    }

    fn work(&self) -> &Work {
        &self.work
    }
}

struct Client {
    caller: Key,
    stream: Stream,
    handles: Handles,
}

struct Gateway {
    zones: Zones,
    keys: TokenKeys,
    workbench: Workbench,
    /// The frames of the present lane.
    frames: Vec<Frame>,
    buffers: SectionBuffers,
    costs: Costs,
}

impl Gateway {
    fn new(recording: &Recording) -> Self {
        let grid = recording.grid;
        let mirrors = grid.shards().zip(&recording.zones).map(|(shard, (outline, rows))| {
            let mut snapshot = FeedSnapshot::new(shard, FeedFilter::ALL, grid.area(shard));
            snapshot.add(Part::Rows(codec::decode(&codec::encode(rows)).unwrap()));
            let mut replay = snapshot.finish(outline.clone()).unwrap();
            while replay.step(Moment(0)).unwrap().is_some() {}
            replay.mirror
        });
        Self {
            zones: Zones { grid, mirrors: mirrors.collect(), work: Work::default() },
            keys: TokenKeys::new(&[1; 16], &[1; 16]),
            workbench: Workbench::default(),
            frames: Vec::new(),
            buffers: SectionBuffers::default(),
            costs: Costs::default(),
        }
    }

    /// A client that has had its snapshots.
    fn open(&mut self, scene: &Scene, recording: &Recording, caller: Key, zone: ShardId) -> Client {
        let planner = Planner { schema: &recording.schema, limits: LIMITS, seal_key: &[1; 16], caller };
        let views = (1..).zip(scene.views).map(|(number, (radius, nearest, tables))| {
            let tables = Value::List(tables.split(' ').map(|name| Value::Text(name.into())).collect());
            (
                "view",
                Cells::numbered([
                    Value::Float(*radius as f64),
                    nearest.map_or(Value::Null, Value::Int),
                    tables,
                    scene.hp_below.filter(|_| number == scene.views.len()).map_or(Value::Null, Value::Float),
                ]),
            )
        });
        let mut stream = Stream::new((caller, SessionId(caller.0)), Frontier::default(), Frontier::default());
        for (id, (query, args)) in (1..).zip(views.chain([("inventory", Cells::default())])) {
            let subscription = Subscription { id: SubscriptionId(id), query: query.into(), args };
            let plan = planner.plan(&subscription).unwrap();
            stream.subscribe(subscription, plan);
        }
        for row in stream.starting.take_searches(usize::MAX) {
            stream
                .starting
                .end_search(row, Some((zone, self.zones.mirrors[usize::from(zone.0)].head(), true)));
        }
        let mut client = Client { caller, stream, handles: Handles::new(Features::SHORT_FORMS) };
        self.serve(&mut client);
        assert!(!client.stream.is_starting(), "a snapshot is missing");
        client
    }

    /// Makes frames until the stream has caught up.
    #[inline(never)]
    fn serve(&mut self, &mut Client { caller, ref mut stream, ref mut handles }: &mut Client) {
        let request = Request {
            mirrors: &self.zones,
            limits: LIMITS,
            sealer: Sealer { keys: &self.keys, history: HistoryId(1), caller, date: None },
            budget: Duration::from_micros(50),
            longest_budget: Duration::from_micros(250),
            even_if_empty: false,
            may_drop_results: false,
        };
        let mut has_more = !stream.is_current(&self.zones);
        while has_more {
            match stream.advance(&request, &mut self.workbench) {
                Outcome::Frame(progress) => {
                    has_more = progress.is_cut_short;
                    if let Some(mut frame) = progress.frame {
                        handles.abbreviate(&mut frame, &mut self.buffers);
                        self.frames.push(frame);
                    }
                }
                Outcome::Unfinished => {}
                Outcome::Broken(broken) => panic!("{broken}"),
                Outcome::Wait(waits) => panic!("a stream waits for {waits:?}"),
            }
            self.costs.estimate += self.zones.work.take().time;
        }
    }

    /// Counts the frames that have been made, and drops them.
    #[inline(never)]
    fn send(&mut self) {
        let ops =
            self.frames.iter().flat_map(|frame| &frame.sections).flat_map(|section| section.ops.as_sent());
        self.costs.changes += ops.filter(|op| op.is_ok_and(|op| op.has_transaction())).count();
        self.costs.frames += self.frames.len();
        let mut wire = Vec::new();
        self.frames.drain(..).for_each(|frame| _ = binary::encode_frame(&frame, &mut wire));
        self.costs.bytes += wire.len();
    }
}

fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

/// Clients that `are_behind` have no turn until the recording's end, and only their frames are timed.
pub fn replay(scene: &Scene, recording: &Recording, are_behind: bool) -> Costs {
    _ = std::fs::write("/proc/thread-self/comm", "setup");
    let mut gateway = Gateway::new(recording);
    gateway.zones.close();
    let clients = recording.clients.iter().step_by(if are_behind { LATE_SAMPLE } else { 1 });
    let mut clients = Vec::from_iter(clients.map(|&(key, zone)| gateway.open(scene, recording, key, zone)));
    gateway.send();
    gateway.costs = Costs { player_seconds: clients.len() * recording.seconds as usize, ..Costs::default() };
    // A profile can tell the measured part from the rest by the thread's name.
    _ = std::fs::write("/proc/thread-self/comm", "measured");
    let mut batches = recording.batches.iter().peekable();
    let mut mirror_until = |zones: &mut Zones, now: Moment| {
        while let Some((moment, shard, batch)) = batches.next_if(|(moment, ..)| *moment <= now) {
            let mirror = &mut zones.mirrors[usize::from(shard.0)];
            let next = mirror.head().next();
            mirror.take(*moment, batch).unwrap();
            assert!(mirror.history.stamp_at(next) > mirror.watermark, "a zone was closed too soon");
        }
        zones.close();
    };
    let (end, tick) = (recording.seconds * 1_000_000, scene.tick_ms * 1000);
    if are_behind {
        mirror_until(&mut gateway.zones, Moment(end));
        for client in &mut clients {
            gateway.workbench.tidy(Moment(end));
            let time = timed(|| gateway.serve(client));
            gateway.send();
            gateway.costs.times.push([Duration::ZERO, time]);
        }
        return gateway.costs;
    }

    let (mut order, mut other_memory) =
        (Vec::from_iter(0..clients.len()), vec![0u8; clients.len() * OTHER_BYTES_A_TURN]);
    let lanes = order.len().div_ceil(LANE) as u64;
    for began in (0..end).step_by(tick as usize) {
        if began % 1_000_000 < tick {
            let place = |at: Point| fast_hilbert::xy2h(at.x as u32 >> 12, at.y as u32 >> 12, 20);
            order.sort_by_cached_key(|index| clients[*index].stream.centre().map(place));
        }
        for (number, other_memory) in (0..lanes).zip(other_memory.chunks_mut(LANE * OTHER_BYTES_A_TURN)) {
            let now = Moment(began + tick * (number + 1) / lanes);
            let mirroring = timed(|| mirror_until(&mut gateway.zones, now));
            let making = timed(|| {
                gateway.workbench.tidy(now);
                for place in (number as usize * LANE..order.len()).take(LANE) {
                    gateway.serve(&mut clients[order[place]]);
                }
            });
            gateway.send();
            std::hint::black_box(other_memory).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
            gateway.costs.times.push([mirroring, making]);
        }
    }
    // A gateway frees as much history as it makes.
    let trim = |mirror: &mut Mirror| mirror.trim(mirror.head(), &mut Litter::new());
    let freeing = timed(|| gateway.zones.mirrors.iter_mut().for_each(trim));
    gateway.costs.times.push([freeing, Duration::ZERO]);
    gateway.costs
}
