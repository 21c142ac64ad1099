//! Four zones, with the test in the place of Raft, the couriers and the gateways.

use crate::game::{self, Game, player};
use std::time::Duration;
use zonedb_format::FeedFilter;
use zonedb_format::log::{Batch, Story, Txn};
use zonedb_format::request::{Answer, ArchiveSearch, Ask, Call, Decline, Limit, Outcome, Presence, Request};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::logic::Logic;
use zonedb_model::schema::Schema;
use zonedb_model::{
    CallId, Cells, GatewayId, Grid, Key, Point, Position, RowId, Seq, SessionId, ShardId, Timestamp, Value,
};
use zonedb_shard::{Context, Gateways, Held, Limits, Shard};

pub const GRID: Grid = Grid { columns: 4, rows: 1, zone_mm: 1000 };
pub const SHARDS: [ShardId; 4] = [ShardId(0), ShardId(1), ShardId(2), ShardId(3)];

pub fn point(x: i32, y: i32) -> Value {
    Value::Point(Point { x, y })
}

pub fn middle(zone: ShardId) -> Value {
    point(i32::from(zone.0) * 1000 + 500, 500)
}

/// The n-th key whose home is `shard`.
pub fn key_at(shard: ShardId, n: usize) -> u64 {
    (1..).filter(|&key| GRID.home(Key(key)) == shard).nth(n).unwrap()
}

pub struct Zone {
    pub writer: Shard,
    pub follower: Shard,
    /// What has committed.
    pub log: Vec<Batch>,
}

impl Zone {
    /// A writer's feed snapshot through a window has the committed rows there, wherever they have gone since.
    fn check_window(&self, shard: ShardId) {
        let feed_filter = FeedFilter::of_window([player(0).table()], GRID.area(shard));
        let all: Vec<_> = self.writer.image().into_rows().collect();
        let ((outline, rows, condemned), committed) =
            (self.writer.feed_snapshot(FeedFilter::ALL), self.follower.feed_snapshot(FeedFilter::ALL));
        assert_eq!((outline.expected, condemned.count()), (committed.0.expected, committed.2.count()));
        let (mut scanned, mut visible) = (Vec::from_iter(rows), Vec::from_iter(committed.1));
        [&mut scanned, &mut visible].into_iter().for_each(|rows| rows.sort_by_key(|row| row.id));
        assert_eq!(scanned, visible);
        let shown: Vec<_> = self.writer.feed_snapshot(feed_filter).1.collect();
        assert!(shown.iter().all(|row| all.contains(row) && feed_filter.carries(row.id)));
        assert!(
            all.iter().all(|row| shown.contains(row) || !feed_filter.has_in_window(row.id, row.cells.view()))
        );
    }
}

/// The reports of gateways that are always up to date.
#[derive(Default)]
pub struct Reports {
    now: zonedb_model::Moment,
    running: Vec<GatewayId>,
    declined: Vec<Presence>,
    ignore_kicks: bool,
}

impl Gateways for Reports {
    fn now(&self) -> zonedb_model::Moment {
        self.now
    }

    fn have_all_acknowledged(&self, _: zonedb_model::access::KickId) -> bool {
        !self.ignore_kicks
    }

    fn is_heard(&self, gateway: GatewayId) -> bool {
        self.running.contains(&gateway)
    }

    fn may_be_running(&self, gateway: GatewayId) -> bool {
        self.running.contains(&gateway)
    }

    fn have_all_reported_since(&self, _: Timestamp) -> bool {
        true
    }

    fn warn_of_leaving(&self, _: RowId) -> bool {
        true
    }

    fn withdraw_warning(&self, _: RowId) {}

    fn is_unconfirmed(&self, row: RowId) -> bool {
        self.declined.iter().any(|news| news.row == row && self.may_be_running(news.gateway))
    }
}

pub struct World {
    pub zones: Vec<Zone>,
    pub wall: Timestamp,
    /// How far `wall` has jumped ahead of the steady clock.
    pub clock_error: Duration,
    pub gateways: Vec<GatewayId>,
    pub gateways_ignore_kicks: bool,
    /// That of whichever writer is given an input next.
    pub ticks_from: Option<Timestamp>,
    pub game_version: u64,
    pub cluster_version: ClusterVersion,
    /// The openings of leases that were declined, and have not been answered since.
    declined: Vec<Presence>,
    pub schema: Schema,
    pub logic: Box<dyn Logic>,
    pub shared: Option<zonedb_shard::SharedTables>,
    limits: Limits,
    calls: u64,
}

impl World {
    pub fn new(limits: Limits) -> Self {
        let zones = SHARDS.map(|id| {
            let mut writer = Shard::new(id, GRID);
            writer.lead(limits, 0);
            Zone { writer, follower: Shard::new(id, GRID), log: vec![] }
        });
        let wall = Timestamp(1 << 50);
        Self {
            gateways_ignore_kicks: false,
            zones: zones.into(),
            wall,
            clock_error: Duration::ZERO,
            gateways: vec![],
            declined: vec![],
            ticks_from: Some(Timestamp(0)),
            game_version: 1,
            cluster_version: ClusterVersion::NEWEST,
            schema: game::schema(),
            logic: Box::new(Game),
            shared: None,
            limits,
            calls: 0,
        }
    }

    /// A world whose game is this TypeScript. Its clock starts at a whole hour.
    pub fn running(source: &str) -> Self {
        Self::running_within(Limits::default(), source)
    }

    pub fn running_within(limits: Limits, source: &str) -> Self {
        let game = zonedb_script::compile(&zonedb_script::Sources::single(source), None).unwrap();
        let (logic, wall) = (zonedb_script::load(&game).unwrap(), Timestamp(500_000 * 3_600_000_000));
        Self { schema: game.schema, logic, wall, ..Self::new(limits) }
    }

    /// The same, with the game as release 0.3 stored it.
    pub fn upgraded(limits: Limits, source: &str) -> Self {
        let game = zonedb_script::compile(&zonedb_script::Sources::single(source), None).unwrap();
        let game = zonedb_script::with_edition(&game, zonedb_model::logic::Edition::Strict);
        Self { logic: zonedb_script::load(&game).unwrap(), ..Self::running_within(limits, source) }
    }

    /// From now on, every writer that is given an input has this game.
    pub fn switch_to(&mut self, version: u64, game: &zonedb_model::schema::Game) {
        (self.game_version, self.schema) = (version, game.schema.clone());
        self.logic = zonedb_script::load(game).unwrap();
    }

    /// Gives every writer a later game, with the same tables.
    pub fn replace_game(&mut self, source: &str) {
        Self { schema: self.schema, logic: self.logic, .. } = Self::running(source);
        self.game_version += 1;
    }

    pub fn zone(&mut self, shard: ShardId) -> &mut Zone {
        &mut self.zones[usize::from(shard.0)]
    }

    pub fn lend(&mut self, shard: ShardId, input: impl FnOnce(&mut Shard, &mut Context)) {
        let mut context = Context {
            wall: self.wall,
            ticks_from: self.ticks_from,
            game_version: self.game_version,
            schema: &self.schema,
            logic: &mut *self.logic,
            shared: self.shared.as_ref(),
        };
        let writer = &mut self.zones[usize::from(shard.0)].writer;
        writer.set_cluster_version(self.cluster_version);
        input(writer, &mut context);
    }

    pub fn request(&mut self, request: &Request) -> Held {
        let mut context = Context {
            wall: self.wall,
            ticks_from: self.ticks_from,
            game_version: self.game_version,
            schema: &self.schema,
            logic: &mut *self.logic,
            shared: self.shared.as_ref(),
        };
        let writer = &mut self.zones[usize::from(request.shard.0)].writer;
        writer.set_cluster_version(self.cluster_version);
        writer.request(&mut context, request)
    }

    /// One attempt, committed. One that is early only for a walk of a large zone is made again when that is over.
    pub fn ask(&mut self, shard: ShardId, ask: Ask) -> Result<Answer, Decline> {
        let request = Request { ticket: 0, shard, awaiting: None, ask };
        let mut held = self.request(&request);
        while held.result == Err(Decline::Early) && self.zone(shard).writer.is_walking() {
            while self.zone(shard).writer.is_walking() {
                self.tick(shard);
            }
            held = self.request(&request);
        }
        if let Ask::Presence(news) = request.ask {
            self.declined.retain(|other| (other.row, other.session) != (news.row, news.session));
            // A gateway closes the connection of a player who is turned away.
            let is_open = held.result.as_ref().is_err_and(|it| *it != Decline::Limit(Limit::ConnectHook));
            self.declined.extend((news.online && is_open).then_some(news));
        }
        self.commit(shard);
        assert!(held.until <= self.zone(shard).writer.committed());
        held.result
    }

    /// Asks from the key's home on, until there is an answer, and lets all that follows from it happen.
    pub fn pursue(&mut self, row: RowId, ask: Ask) -> Answer {
        self.try_pursue(row, ask).unwrap_or_else(|decline| panic!("declined: {decline:?}"))
    }

    /// Follows the declines that say where to ask next, and returns any other.
    pub fn try_pursue(&mut self, row: RowId, mut ask: Ask) -> Result<Answer, Decline> {
        let mut shard = GRID.home(row.key());
        for _ in 0..10 {
            let result = self.ask(shard, ask.clone());
            self.settle();
            match result {
                Err(Decline::Elsewhere { shard: next, .. }) => shard = next,
                Err(Decline::SearchFirst(archives)) => {
                    let Ask::Call(call) = &mut ask else { panic!("only a call is searched for") };
                    if let Some(answer) = self.search(call, archives) {
                        return Ok(answer);
                    }
                }
                other => return other,
            }
        }
        panic!("{row:?} was not found")
    }

    fn search(&mut self, call: &mut Call, archives: Vec<(ShardId, Position)>) -> Option<Answer> {
        for (shard, position) in archives {
            match self.ask(
                shard,
                Ask::SearchArchives(ArchiveSearch { id: call.id, row: call.row, born: call.born, position }),
            ) {
                Ok(answer) => return Some(answer),
                Err(Decline::NotArchived { highest }) => {
                    let searched = call.searched.get_or_insert_default();
                    searched.archives.raise(shard, position);
                    searched.highest = searched.highest.max(highest);
                }
                Err(other) => panic!("a search was declined: {other:?}"),
            }
        }
        None
    }

    pub fn new_call(&mut self, key: u64, name: &str, args: &[Value]) -> Call {
        self.calls += 1;
        self.wall = self.wall + Duration::from_micros(1);
        Call {
            id: CallId { caller: Key(key), session: SessionId(1), number: self.calls },
            row: player(key),
            name: name.into(),
            args: Cells::numbered(args.iter().cloned()),
            after: None,
            arrival: None,
            settled_below: 0,
            born: self.wall,
            searched: None,
            game_version: self.game_version,
            claims: None,
        }
    }

    pub fn send(&mut self, call: &Call) -> Answer {
        self.pursue(call.row, Ask::Call(call.clone()))
    }

    pub fn call(&mut self, key: u64, name: &str, args: &[Value]) -> Result<Value, String> {
        let call = self.new_call(key, name, args);
        match self.send(&call) {
            Answer::Done { outcome: Outcome::Committed(value), .. } => Ok(value),
            Answer::Done { outcome: Outcome::Rejected(reason), .. } => Err(reason),
            other => panic!("a new call was answered {other:?}"),
        }
    }

    /// A new player whose home is `home`, standing in `zone`.
    pub fn join(&mut self, home: ShardId, zone: ShardId) -> u64 {
        let key = (0..).map(|n| key_at(home, n)).find(|&key| self.find(player(key)).is_none()).unwrap();
        self.call(key, "join", &[middle(zone)]).unwrap();
        key
    }

    pub fn commit(&mut self, shard: ShardId) {
        let zone = self.zone(shard);
        zone.check_window(shard);
        while let Some(batch) = zone.writer.seal() {
            zone.follower.apply(&batch).unwrap();
            zone.writer.commit(batch.last());
            zone.log.push(batch);
        }
        assert_eq!(zone.writer.image(), zone.follower.image());
        assert!(zone.writer.are_owners_right() && zone.follower.are_owners_right());
        let (outline, rows, condemned) = zone.writer.feed_snapshot(FeedFilter::ALL);
        let by_id = |rows: zonedb_shard::Rows| {
            rows.map(|row| (row.id, row.cells)).collect::<zonedb_model::FastMap<_, _>>()
        };
        let mut stored = by_id(rows);
        stored.extend(by_id(condemned));
        assert_eq!(
            (outline, stored),
            (zone.follower.image().outline(), by_id(zone.follower.image().into_rows()))
        );
    }

    /// The writer is deposed, and a replica restored from its checkpoint follows it.
    pub fn fail_over(&mut self, shard: ShardId) {
        let limits = self.limits;
        let zone = self.zone(shard);
        zone.writer.step_down();
        assert_eq!(zone.writer.image(), zone.follower.image(), "an undone tail left a trace");
        assert!(zone.writer.are_owners_right(), "an undone tail left a trace among the owners");
        let restored = Shard::restore(shard, GRID, &zone.writer.image().encode()).unwrap();
        zone.writer = std::mem::replace(&mut zone.follower, restored);
        zone.writer.lead(limits, 0);
    }

    /// The shard loses all but its first `batches`, and is away for a second.
    pub fn go_back(&mut self, shard: ShardId, batches: usize) {
        let (mut earlier, log) = (Shard::new(shard, GRID), &mut self.zone(shard).log);
        log.truncate(batches);
        log.iter().for_each(|batch| earlier.apply(batch).unwrap());
        self.start_from(earlier);
        self.wall = self.wall + Duration::from_secs(1);
    }

    /// Becomes the world that a restore makes of what has committed. Returns the restore's warnings.
    pub fn restore(&mut self) -> Vec<String> {
        let mut shards = Vec::from_iter(self.zones.iter().map(|zone| reloaded(&zone.follower)));
        let warnings = zonedb_shard::reconcile(&mut shards);
        shards.into_iter().for_each(|shard| self.start_from(shard));
        warnings
    }

    pub fn start_from(&mut self, follower: Shard) {
        let mut writer = reloaded(&follower);
        writer.lead(self.limits, 0);
        let zone = self.zone(follower.id());
        (zone.writer, zone.follower) = (writer, follower);
    }

    pub fn carry(&mut self, from: ShardId, to: ShardId) {
        let version = self.zone(from).writer.game_version();
        for envelope in self.zone(from).writer.envelopes(to, Seq(0)).cloned().collect::<Vec<_>>() {
            let previous = self.zone(from).writer.stamp_before(&envelope);
            self.lend(to, |writer, context| _ = writer.receive(context, previous, &envelope, version));
        }
    }

    pub fn carry_ack(&mut self, from: ShardId, to: ShardId) {
        if let Some(ack) = self.zone(from).writer.ack(to) {
            self.lend(to, |writer, context| writer.acknowledge(context.wall, ack));
        }
    }

    pub fn tick(&mut self, shard: ShardId) {
        let now = zonedb_model::Moment(self.wall.0 - self.clock_error.as_micros() as u64);
        let gateways = Reports {
            now,
            running: self.gateways.clone(),
            declined: self.declined.clone(),
            ignore_kicks: self.gateways_ignore_kicks,
        };
        self.lend(shard, |writer, context| {
            writer.follow_game(context.game_version, context.schema);
            if writer.next_deadline(context.wall).is_some_and(|due| due <= context.wall) {
                writer.tick(context, &gateways);
            }
        });
    }

    pub fn settle(&mut self) {
        for _ in 0..100 {
            let mut quiet = true;
            for from in SHARDS {
                let before = self.zone(from).writer.committed();
                self.tick(from);
                self.commit(from);
                quiet &= self.zone(from).writer.committed() == before;
                for to in self.zone(from).writer.destinations() {
                    quiet = false;
                    self.carry(from, to);
                    self.commit(to);
                    self.carry_ack(to, from);
                }
            }
            if quiet {
                return;
            }
        }
        panic!("the world does not come to rest");
    }

    pub fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.wall = self.wall + Duration::from_secs(1);
            self.settle();
        }
    }

    /// Lets time pass while a shard makes transactions, which is when it ages and prunes its records.
    pub fn keep_busy(&mut self, shard: ShardId, seconds: u64) {
        for _ in 0..seconds {
            self.wait(1);
            _ = self.ask(shard, Ask::Locate(player(key_at(shard, 99))));
        }
    }

    /// Every committed row that is not in transit.
    pub fn rows(&self) -> Vec<(ShardId, RowId, Cells)> {
        let images = self.zones.iter().map(|zone| (zone.follower.id(), zone.follower.image()));
        images.flat_map(|(id, image)| image.into_rows().map(move |row| (id, row.id, row.cells))).collect()
    }

    pub fn find(&self, row: RowId) -> Option<(ShardId, Cells)> {
        let mut found = self.rows().into_iter().filter(|(_, id, _)| *id == row);
        let first = found.next().map(|(shard, _, cells)| (shard, cells));
        assert!(found.next().is_none(), "{row:?} is in two places");
        first
    }

    pub fn holder(&self, row: RowId) -> Option<ShardId> {
        self.find(row).map(|(shard, _)| shard)
    }

    pub fn history(&mut self, shard: ShardId) -> Vec<(Txn, Story)> {
        let both = self.zone(shard).log.iter().flat_map(|batch| batch.txns().zip(batch.stories()));
        both.map(|(txn, story)| (txn.unwrap(), story.unwrap())).collect()
    }

    /// The size of each batch that any shard has committed.
    pub fn batch_bytes(&self) -> impl Iterator<Item = usize> {
        let batches = self.zones.iter().flat_map(|zone| &zone.log);
        batches.map(|batch| batch.txns.len() + batch.stories.len() + batch.system_state.len())
    }

    pub fn last_txn(&mut self, shard: ShardId) -> Txn {
        self.history(shard).pop().unwrap().0
    }
}

pub fn reloaded(shard: &Shard) -> Shard {
    Shard::restore(shard.id(), GRID, &shard.image().encode()).unwrap()
}

impl Default for World {
    fn default() -> Self {
        Self::new(Limits::default())
    }
}
