//! An agent and a store in memory, with real shards on one scripted node. The test carries the envelopes.

use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_backup::{
    Agent, Backup, Effect, Ending, Error, Inspection, Location, MemoryStore, Restored, Resumption, Settings,
    Store, Target, Upload, Verified,
};
use zonedb_format::backup::objects::Limit;
use zonedb_format::backup::{
    BackupOrder, BackupResponse, LogEnds, LogPage, Piece, ReplicaSurvey, SnapshotPage, Survey, Takeover,
    TimelineStart, Tip,
};
use zonedb_format::log::Batch;
use zonedb_format::map::{Holds, Map, MapUpdate, Member, Placement, World};
use zonedb_format::operator::{Order, Response};
use zonedb_format::request::{Ask, Call, Load, Request};
use zonedb_format::{Message, Peer};
use zonedb_model::logic::{Entry, Host, Logic, RunError};
use zonedb_model::schema::{CallDef, Field, Game, Schema, Table, Type};
use zonedb_model::{
    CallId, Cells, ColumnId, Grid, HistoryId, Key, Moment, NewRow, NodeId, Point, Position, ReplicaId, RowId,
    Seq, SessionId, ShardId, Stamp, TableId, TimelineId, Timestamp, Value, codec,
};
use zonedb_shard::{Context, Limits, Shard};

pub const GRID: Grid = Grid { columns: 2, rows: 1, zone_mm: 1000 };
pub const SECOND: Duration = Duration::from_secs(1);
const NODE: NodeId = NodeId(1);
const STEP: Duration = Duration::from_millis(10);

/// Its one call sends a message to the row that its argument names, which then plants a tree. With a point, it moves that row.
struct Sowing;

impl Logic for Sowing {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        match (entry, args.get(ColumnId(0))) {
            (Entry::Call(_), Some(Value::Row(row))) if let Some(to) = args.get(ColumnId(1)) => {
                host.update(row, &Cells::numbered([to]))?
            }
            (Entry::Call(_), Some(Value::Row(to))) => host.send(to, "sprout", Cells::default())?,
            _ => _ = host.insert(TableId(0), None, host.get(host.row()).unwrap())?,
        }
        Ok(Value::Null)
    }
}

fn schema() -> Schema {
    let kind = Type::Place { position: true, owner: None };
    let columns =
        vec![Field { id: ColumnId::PLACE, name: "at".into(), kind, optional: false, default: None }];
    let table =
        Table { id: TableId(0), name: "tree".into(), key_name: "id".into(), columns, indexes: vec![] };
    let calls = vec![CallDef { name: "sow".into(), params: vec![], table: TableId(0), key: None }];
    Schema { tables: vec![table], calls, ..Schema::default() }
}

/// The `n`-th key whose home is `zone`.
pub fn key_at(zone: u16, n: usize) -> Key {
    (1..).map(Key).filter(|key| GRID.home(*key) == ShardId(zone)).nth(n).unwrap()
}

pub fn keys(restored: &Restored) -> Vec<Key> {
    let mut keys: Vec<_> = zonedb_shard::rows_at_cut(&restored.shards).map(|row| row.id.key()).collect();
    keys.sort_unstable();
    keys
}

pub struct Rig {
    pub agent: Agent,
    pub store: MemoryStore,
    pub map: Map,
    pub settings: Settings,
    pub now: Moment,
    pub wall: Timestamp,
    /// The writers, each with its whole log.
    pub shards: Vec<(Shard, Vec<Batch>)>,
    /// No replica of this shard says that it is the writer.
    pub without_writer: Option<ShardId>,
    /// Nor does that of any other.
    pub without_writers: bool,
    /// The replicas that answer for a shard without a writer know of no commit beyond this.
    pub known_commit: Option<Limit>,
    /// No replica of this shard is left.
    pub lost: Option<ShardId>,
    /// None of this one answers in time for a start.
    pub late: Option<ShardId>,
    /// The snapshot of this shard is not ready yet.
    pub slow_snapshot: Option<ShardId>,
    /// How far zone 1's clock is behind.
    pub lag: Duration,
    /// One session of this player makes every call, each when the one before has been answered.
    pub only_caller: Option<Key>,
    /// The node answers nothing.
    pub is_silent: bool,
    /// By shard: its earlier writers' last transaction, when that ran, and when the present writer took over.
    pub takeovers: BTreeMap<ShardId, (Limit, Moment, Moment)>,
    /// By shard: when its last transaction ran.
    pub last_runs: BTreeMap<ShardId, Moment>,
    /// The node answers surveys, but gives out no log.
    pub withholds_logs: bool,
    /// The directory's log still has the earlier games.
    pub keeps_games: bool,
    /// Zone 0 has only the log after this.
    pub trimmed: Position,
    /// What the directory has recorded. The first timeline has the id 0, so that its objects have short names.
    pub starts: Vec<TimelineStart>,
    log_ends: LogEnds,
    /// The node's own word for its address.
    pub address: &'static str,
    /// What the next survey says of one shard, as if its node had answered before the others.
    pub early_answer: Option<ReplicaSurvey>,
    /// A further node of the map, which is cut off from the rest, and its answer to every survey.
    pub stray: Option<(NodeId, Survey)>,
}

impl Rig {
    /// It returns once there are some restore points. It takes snapshots every five seconds.
    pub fn new() -> Self {
        Self::of(GRID.shards().map(|id| Shard::new(id, GRID)).collect())
    }

    pub fn of(shards: Vec<Shard>) -> Self {
        let world = World { history: HistoryId(1), grid: GRID, replicas: 1, retention: 60 * SECOND };
        let replicas = vec![(ReplicaId(1), NODE)];
        let placement = Placement { replicas, leaving: Vec::new(), newest: ReplicaId(1), writer: NODE };
        let map = Map {
            version: 1,
            ticks_from: Some(Timestamp(7)),
            cluster_version: Default::default(),
            issuers: zonedb_format::map::Issuers::Awaited,
            world,
            nodes: [(NODE, Member::new("", "", Holds::Both))].into(),
            gateways: BTreeMap::new(),
            directory: placement.clone(),
            placements: vec![placement; shards.len()],
            regions: BTreeMap::new(),
            game_version: 1,
            game: Game { schema: schema(), ..Game::default() }.into(),
        };
        let (store, now) = (MemoryStore::default(), Moment(0));
        let settings = Settings { snapshot_every: 5 * SECOND, ..Settings::default() };
        let starts =
            vec![TimelineStart { id: TimelineId::NONE, parent: TimelineId(u64::MAX), floor: Stamp(0) }];
        let surveys =
            [Survey { timeline: Some(TimelineId::NONE), starts: starts.clone(), ..Survey::default() }];
        let resumption =
            Resumption::find(&store, &map, &surveys, &mut Inspection::default()).unwrap().unwrap();
        let agent = Agent::new(settings.clone(), map.clone(), resumption, now, 0);
        let shards = shards.into_iter().map(|shard| (shard, Vec::new())).collect();
        let mut rig = Self {
            agent,
            store,
            map,
            settings,
            now,
            wall: Timestamp(1 << 50),
            shards,
            without_writer: None,
            without_writers: false,
            known_commit: None,
            lost: None,
            late: None,
            slow_snapshot: None,
            lag: Duration::ZERO,
            only_caller: None,
            is_silent: false,
            takeovers: BTreeMap::new(),
            withholds_logs: false,
            keeps_games: false,
            trimmed: Position(0),
            starts,
            log_ends: LogEnds::new(),
            address: "",
            last_runs: BTreeMap::new(),
            early_answer: None,
            stray: None,
        };
        rig.shards.iter_mut().for_each(|(shard, _)| shard.lead(Limits::default(), 0));
        rig.run(4);
        rig
    }

    /// The agent is away for so many seconds.
    pub fn restart(&mut self, seconds: u32) {
        (self.now, self.wall) = (self.now + seconds * SECOND, self.wall + seconds * SECOND);
        self.resume(&mut Inspection::default());
    }

    fn timeline(&self) -> TimelineId {
        self.starts.last().unwrap().id
    }

    /// The logical clock starts anew.
    pub fn begin_timeline(&mut self) {
        let end = |shard: &Shard| {
            if self.lost == Some(shard.id()) || self.late == Some(shard.id()) {
                Stamp(0)
            } else {
                shard.stamp()
            }
        };
        let ends = Vec::from_iter(self.shards.iter().map(|(shard, _)| end(shard)));
        let floor = Stamp(ends.iter().max().unwrap().0 + 1);
        self.wall = self.wall + Duration::from_micros(10);
        self.starts.push(TimelineStart { id: TimelineId(self.wall.0), parent: self.timeline(), floor });
        self.log_ends.insert(self.timeline(), ends);
    }

    /// All the nodes and the agent are away for so many seconds.
    pub fn start_world(&mut self, seconds: u32) -> TimelineId {
        self.begin_timeline();
        self.restart(seconds);
        self.timeline()
    }

    pub fn resumption(&self, store: &dyn Store, inspection: &mut Inspection) -> Result<Resumption, Error> {
        Resumption::find(store, &self.map, &[self.survey()], inspection).map(Option::unwrap)
    }

    pub fn resume(&mut self, inspection: &mut Inspection) {
        let resumption = self.resumption(&self.store, inspection).unwrap();
        self.agent =
            Agent::new(self.settings.clone(), self.map.clone(), resumption, self.now, self.now.0 as u32);
    }

    /// The timeline that the agent writes.
    pub fn backup(&self) -> Backup<'_> {
        Backup::open(&self.store, self.agent.timeline()).unwrap()
    }

    pub fn location(&self) -> Result<Location<'_>, Error> {
        Location::open(&self.store, None)
    }

    pub fn verify(&self) -> Result<Verified, Error> {
        self.location()?.verify()
    }

    pub fn restore(&self, target: Target) -> Result<Restored, Error> {
        self.location()?.restore(target)
    }

    /// Deletes the objects whose names begin so.
    pub fn lose(&self, prefix: &str) {
        self.store.objects().retain(|name, _| !name.starts_with(prefix));
    }

    pub fn names(&self, folder: &str) -> Vec<String> {
        self.store.list(folder).unwrap()
    }

    pub fn publish(&mut self) {
        (self.map.version, self.map.game_version) = (self.map.version + 1, self.map.game_version + 1);
    }

    fn lend(&mut self, zone: u16, input: impl FnOnce(&mut Shard, &mut Context)) {
        self.wall = self.wall + Duration::from_micros(10);
        let (schema, game_version) = (&self.map.game.schema, self.map.game_version);
        let (shard, log) = &mut self.shards[usize::from(zone)];
        input(
            shard,
            &mut Context {
                wall: crate::before(self.wall, self.lag * zone.into()),
                ticks_from: None,
                game_version,
                schema,
                logic: &mut Sowing,
                shared: None,
            },
        );
        while let Some(batch) = shard.seal() {
            shard.commit(batch.last());
            log.push(batch);
            self.last_runs.insert(ShardId(zone), self.now);
        }
    }

    /// Creates a row in its key's home, from where it sets out for `zone`.
    pub fn plant(&mut self, key: Key, zone: u16) {
        let cells = Cells::numbered([Value::Point(Point { x: i32::from(zone) * 1000, y: 0 })]);
        let id = self.wall.0 + self.shards[usize::from(GRID.home(key).0)].0.position().0;
        let load = Load { id, rows: vec![NewRow { table: TableId(0), key: Some(key), cells }] };
        let request = Request { ticket: 0, shard: GRID.home(key), awaiting: None, ask: Ask::Load(load) };
        self.lend(request.shard.0, |shard, context| _ = shard.request(context, &request));
    }

    /// Has one row, which is in its home, send a message to another.
    pub fn sow(&mut self, from: Key, to: Key) {
        self.call(from, Cells::numbered([Value::Row(RowId::new(TableId(0), to))]));
    }

    /// Has another key of that zone move a row, which so has no call of its own.
    pub fn push(&mut self, zone: u16, row: Key, x: i32) {
        let args = [Value::Row(RowId::new(TableId(0), row)), Value::Point(Point { x, y: 0 })];
        self.call(key_at(zone, 99), Cells::numbered(args));
    }

    fn call(&mut self, from: Key, args: Cells) {
        let call = Call {
            id: CallId {
                caller: self.only_caller.unwrap_or(from),
                session: SessionId(1),
                number: self.wall.0,
            },
            row: RowId::new(TableId(0), from),
            name: "sow".into(),
            args,
            after: None,
            arrival: None,
            settled_below: self.only_caller.map_or(0, |_| self.wall.0),
            born: self.wall,
            searched: None,
            game_version: self.map.game_version,
            claims: None,
        };
        let request = Request { ticket: 0, shard: GRID.home(from), awaiting: None, ask: Ask::Call(call) };
        self.lend(request.shard.0, |shard, context| _ = shard.request(context, &request));
    }

    /// Carries the envelopes from one zone to the other, and the acknowledgement back.
    pub fn carry(&mut self, from: u16, to: u16) {
        let envelopes = self.shards[usize::from(from)].0.envelopes(ShardId(to), Seq(0));
        for envelope in envelopes.cloned().collect::<Vec<_>>() {
            let previous = self.shards[usize::from(from)].0.stamp_before(&envelope);
            self.lend(to, |shard, context| _ = shard.receive(context, previous, &envelope, 0));
        }
        if let Some(ack) = self.shards[usize::from(to)].0.ack(ShardId(from)) {
            self.lend(from, |shard, context| shard.acknowledge(context.wall, ack));
        }
    }

    /// The zone gets a new writer, which the agent does not hear from while the zone is `without_writer`.
    pub fn take_over(&mut self, zone: u16) {
        let shard = &self.shards[usize::from(zone)].0;
        let last = Limit { position: shard.position(), stamp: shard.stamp() };
        let ran = self.last_runs.get(&shard.id()).copied().unwrap_or_default();
        self.takeovers.insert(shard.id(), (last, ran, self.now));
    }

    /// The zone loses all but its first `batches`.
    pub fn go_back(&mut self, zone: u16, batches: usize) {
        let (shard, log) = &mut self.shards[usize::from(zone)];
        log.truncate(batches);
        *shard = Shard::new(ShardId(zone), GRID);
        log.iter().for_each(|batch| shard.apply(batch).unwrap());
        shard.lead(Limits::default(), 0);
    }

    pub fn run(&mut self, seconds: u32) {
        let end = self.now + seconds * SECOND;
        while self.now < end {
            self.step();
        }
    }

    /// The agent's requests are answered at once, and it looks at the answers in the next step.
    pub fn step(&mut self) {
        if let Some(segment) = self.step_withholding_segment() {
            self.store_now(segment);
        }
        // The agent stops at a loss of transactions. The world then restarts with a timeline that claims to lack nothing, so
        // that the tests judge the moments on both sides of the loss.
        if let Some(Ending::Diverged(_)) = self.agent.ending() {
            self.begin_timeline();
            self.starts.last_mut().unwrap().floor = Stamp(u64::MAX);
            self.log_ends.clear();
            self.restart(0);
        }
        if self.agent.ending() == Some(&Ending::NewBranch) {
            self.restart(0);
        }
    }

    pub fn store_now(&mut self, upload: Upload) {
        upload.store(&self.store).unwrap();
        self.agent.on_uploaded(upload);
    }

    /// The same, but a segment is returned instead of being stored. An agent has only one under way.
    pub fn step_withholding_segment(&mut self) -> Option<Upload> {
        let mut segment = None;
        (self.now, self.wall) = (self.now + STEP, self.wall + STEP);
        self.agent.poll(self.now, self.wall);
        for effect in self.agent.effects().collect::<Vec<_>>() {
            match effect {
                Effect::Send(..) if self.is_silent => {}
                Effect::Send(node, message) => {
                    let mut answer = self.answer(message);
                    if let Message::Response {
                        response: Response::Backup(BackupResponse::Survey(survey)),
                        ..
                    } = &mut answer
                        && let Some((_, own)) = self.stray.as_ref().filter(|(stray, _)| *stray == node)
                    {
                        *survey = own.clone().into();
                    }
                    self.agent.on_message(self.now, Peer::Node(node), answer);
                }
                Effect::Upload(upload) if upload.is_segment() => assert!(segment.replace(upload).is_none()),
                Effect::Upload(upload) => self.store_now(upload),
            }
        }
        segment
    }

    fn answer(&mut self, message: Message) -> Message {
        let Message::Order { ticket, order: Order::Backup(order) } = message else {
            return Message::Map(MapUpdate::Whole(self.map.clone().into()));
        };
        let response = match order {
            BackupOrder::Survey(_) => {
                let mut survey = self.survey();
                if let Some(early) = self.early_answer.take() {
                    let index = usize::from(early.shard.0);
                    survey.replicas[index] = early;
                }
                BackupResponse::Survey(survey.into())
            }
            BackupOrder::ReadLogs(timeline, _) | BackupOrder::ReadSnapshot { timeline, .. }
                if timeline != self.timeline() =>
            {
                return Message::Response { ticket, response: Response::Waiting(String::new()) };
            }
            BackupOrder::ReadLogs(_, tips) => {
                BackupResponse::Logs(tips.into_iter().map(|(id, tip)| (id, self.read_log(id, tip))).collect())
            }
            BackupOrder::ReadSnapshot { shard, .. } if self.lost == Some(shard) => {
                BackupResponse::Snapshot(SnapshotPage::Unavailable)
            }
            BackupOrder::ReadSnapshot { shard, .. } if self.slow_snapshot == Some(shard) => {
                BackupResponse::Snapshot(SnapshotPage::Pending)
            }
            BackupOrder::ReadSnapshot { shard, .. } => {
                let image = self.shards[usize::from(shard.0)].0.image();
                let (tip, bytes) = (Tip::new(image.position(), image.stamp()), image.encode().into());
                BackupResponse::Snapshot(SnapshotPage::Piece {
                    id: 1,
                    tip,
                    piece: Piece::of(&bytes, 0, 1 << 30),
                })
            }
            BackupOrder::ReadGame(version) => {
                BackupResponse::Game(self.keeps_games.then(|| (version, self.map.game.clone())))
            }
            other => panic!("the agent has sent {other:?}"),
        };
        Message::Response { ticket, response: Response::Backup(response) }
    }

    pub fn survey(&self) -> Survey {
        let shards = || self.shards.iter().map(|(shard, _)| shard);
        let known = |it: &Shard| self.known_commit.filter(|_| self.without_writer == Some(it.id()));
        let replica = |it: &Shard| ReplicaSurvey {
            shard: it.id(),
            term: 1,
            committed: known(it).map_or(it.position(), |known| known.position),
            stamp: known(it).map_or(it.stamp(), |known| known.stamp),
            quorums: Vec::from_iter(
                (!self.without_writers && self.without_writer != Some(it.id())).then(|| vec![NODE]),
            ),
            takeover: self.takeovers.get(&it.id()).map(|&(last, ran, at)| Takeover {
                last,
                ran_ago: self.now - ran,
                age: self.now - at,
            }),
        };
        Survey {
            map_version: self.map.version,
            shard_count: self.shards.len(),
            game_version: self.map.game_version,
            minted: shards().map(Shard::minted).max().unwrap(),
            last_command: 0,
            replicas: shards().filter(|it| self.lost != Some(it.id())).map(replica).collect(),
            timeline: Some(self.timeline()),
            starts: self.starts.clone(),
            log_ends: self.log_ends.clone(),
            address: Some(self.address.into()),
        }
    }

    fn read_log(&self, shard: ShardId, tip: Tip) -> LogPage {
        let (log, end) = (&self.shards[usize::from(shard.0)].1, |it: &Batch| Tip::new(it.last(), it.stamp));
        let (before, after) = log.split_at(log.partition_point(|batch| batch.last() <= tip.position));
        let is_given = !self.withholds_logs && self.lost != Some(shard);
        let Some(last) = after.last().filter(|_| is_given) else { return LogPage::Nothing };
        if shard == ShardId(0) && tip.position < self.trimmed {
            return LogPage::Lost;
        }
        if before.last().is_some_and(|batch| end(batch) != tip) {
            return LogPage::Differs;
        }
        LogPage::Batches { batches: after.iter().flat_map(codec::encode).collect(), tip: end(last) }
    }
}
