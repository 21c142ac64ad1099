//! Loading many rows: sorted by shard as they come, and sent to all the writers side by side.
//!
//! The rows for each shard are cut into numbered parts, and each part is sent once the one before it has committed.
//! The cuts depend only on the rows, and a shard remembers how far each recent job has come. So a job that is run again
//! with the same rows creates only those that are missing. A job that may be run again is held by its shards for good, so
//! that it stays among the recent ones.

use crate::{Error, Operator, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::Instant;
use zonedb_model::map::Map;
use zonedb_model::operator::{DirectoryOrder, Response};
use zonedb_model::request::{AroundLoad, Ask, Load, NewRow, Outcome};
use zonedb_model::{Key, NodeId, Place, Position, RowId, ShardId, Value, schema};

/// A load is one transaction, and its writer runs no call meanwhile.
const LOAD_ROWS_MAX: usize = 1000;
const LOAD_BYTES_MAX: usize = 128 << 10;
/// An owner's rows go in its load, unless they are nearly more than a transaction may write.
const FAMILY_ROWS_MAX: usize = 48_000;
const FAMILY_BYTES_MAX: usize = 7 << 20;
/// Rows wait for their shard's load to fill. In a world of many zones, loads are smaller so as to keep within this.
const WAITING_ROWS_MAX: usize = 1 << 20;
const LOADS_QUEUED_MAX: usize = 512;
const LOADS_IN_FLIGHT_MAX: usize = 64;
/// Fewer are sent at once while they take longer than this, or a slow link would fill with loads that are sent again.
const LOAD_WITHIN: Duration = Duration::from_secs(1);

type Parsed = std::result::Result<NewRow, String>;

/// All that, beside the rows, decides how a load is cut into parts and how those are named.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LoadJob {
    /// A random number.
    pub id: u64,
    pub rows_a_part: usize,
    /// Whether the shards remember the job for good, however many others follow it.
    pub is_held: bool,
}

impl LoadJob {
    /// A job that is not held.
    pub fn new(map: &Map) -> Self {
        let rows_a_part = LOAD_ROWS_MAX.min(WAITING_ROWS_MAX / map.placements.len());
        Self { id: zonedb_net::random(), rows_a_part, is_held: false }
    }
}

/// What one run of a job has come to.
pub struct Loaded {
    /// How many rows the job has, including those that earlier runs made.
    pub count: u64,
    /// The shards that were given rows.
    pub shards: BTreeSet<ShardId>,
    /// Whether this run made any of the rows. For a job that is not held, it is true if there are any.
    pub has_made_rows: bool,
}

/// The last of some keys that each shard of a world would mint.
#[derive(Default)]
pub struct LastKeys(BTreeMap<ShardId, Key>);

impl LastKeys {
    fn add(&mut self, map: &Map, key: Key) {
        let is_ours =
            |minter: &ShardId| *minter <= map.world.grid.shared_shard() && key.0 < Key::LOADED_LIMIT;
        if let Some(minter) = key.minter().filter(is_ours) {
            self.0.entry(minter).and_modify(|last| *last = key.max(*last)).or_insert(key);
        }
    }
}

impl Operator {
    /// An owned row without a key must follow its owner, or another row of that owner. Returns how many rows were loaded.
    ///
    /// It is not one transaction: after an error, some of the rows are there. A row with a chosen key is made in
    /// that key's home, so it may still be on its way to its zone when this returns.
    pub async fn load(&self, rows: impl IntoIterator<Item = NewRow>) -> Result<u64> {
        let job = LoadJob::new(&*self.map().await?);
        self.try_load(job, rows.into_iter().map(Ok)).await.map(|loaded| loaded.count)
    }

    /// The same, from a source that may say why it has no next row.
    ///
    /// To finish a load that was interrupted, give its `job` again with exactly the same rows.
    pub async fn try_load(&self, job: LoadJob, rows: impl Iterator<Item = Parsed>) -> Result<Loaded> {
        let map = self.latest_map().await?;
        let (mut loader, mut count) = (Loader::new(self, &map, job), 0);
        for routed in routed(&map, rows) {
            let (shard, is_owned, row) = routed?;
            if loader.is_full(shard, is_owned) {
                loader.send(shard).await?;
            }
            loader.push(shard, row);
            count += 1;
        }
        loader.finish(count).await
    }

    /// How many zones hold this job or this receipt.
    pub async fn count_holders(&self, id: u64) -> Result<usize> {
        let zones = self.map().await?.world.grid.shards();
        let outcomes = self.ask_all(zones.map(|zone| (zone, AroundLoad::IsJobHeld(id)))).await?;
        Ok(outcomes.iter().filter(|outcome| **outcome == Outcome::Committed(Value::Bool(true))).count())
    }

    /// Leaves a new random number in these shards, and returns it. They hold it for good, as a job without parts.
    /// So it shows whether a world descends from this one as it is now.
    pub async fn leave_receipt(&self, shards: &BTreeSet<ShardId>) -> Result<u64> {
        let receipt = zonedb_net::random();
        self.ask_all(shards.iter().map(|shard| (*shard, AroundLoad::HoldJob(receipt, true)))).await?;
        Ok(receipt)
    }

    /// Keeps the world from minting those of these keys that a shard other than `holder` would mint. They come from a
    /// world of another grid, in which the shared shard had another number.
    pub(crate) async fn skip_keys(&self, map: &Map, holder: ShardId, keys: Vec<Key>) -> Result<()> {
        let mut last = LastKeys::default();
        keys.into_iter().for_each(|key| last.add(map, key));
        last.0.remove(&holder);
        self.reserve_keys(map, last).await
    }

    /// Keeps the world from minting these keys, and all earlier ones.
    pub async fn reserve_keys(&self, map: &Map, LastKeys(last): LastKeys) -> Result<()> {
        if last.is_empty() {
            return Ok(());
        }
        if last.contains_key(&map.world.grid.shared_shard()) && map.shared_shard().is_none() {
            match self.direct(DirectoryOrder::AddSharedShard).await? {
                Response::Done { map_version } => _ = self.hub.map(map_version).await?,
                other => return Err(crate::orders::failure(other)),
            }
        }
        self.ask_all(last.into_iter().map(|(shard, key)| (shard, AroundLoad::SkipKey(key)))).await.map(drop)
    }

    /// The outcomes are in no particular order.
    async fn ask_all(&self, steps: impl Iterator<Item = (ShardId, AroundLoad)>) -> Result<Vec<Outcome>> {
        let (map, mut asking) = (self.map().await?, JoinSet::new());
        let turns = Arc::new(Semaphore::new(LOADS_IN_FLIGHT_MAX));
        for (shard, step) in steps {
            let (operator, turns, mut writer) = (self.clone(), turns.clone(), map.placement(shard).writer);
            asking.spawn(async move {
                let _turn = turns.acquire().await;
                operator.ask_writer(shard, Ask::AroundLoad(step), &mut writer).await
            });
        }
        let mut outcomes = Vec::new();
        while let Some(outcome) = asking.join_next().await {
            outcomes.push(outcome.expect("asking does not panic")?);
        }
        Ok(outcomes)
    }

    /// Finds what `try_load` would object to, but for keys that are taken, and loads nothing. It returns the keys of the
    /// rows and of their owners, for [`Operator::reserve_keys`].
    pub async fn check_rows(&self, rows: impl Iterator<Item = Parsed>) -> Result<LastKeys> {
        let (map, mut last) = (self.latest_map().await?, LastKeys::default());
        for routed in routed(&map, rows) {
            let (.., row) = routed?;
            let owner = if let Place::With(owner) = row.cells.place() { Some(owner.key()) } else { None };
            row.key.into_iter().chain(owner).for_each(|key| last.add(&map, key));
        }
        Ok(last)
    }

    /// Sends one load until it has committed, and returns that position. `writer` is where to try first, and is left at where that was.
    async fn deliver(&self, shard: ShardId, load: Load, writer: &mut NodeId) -> Result<Position> {
        let count = load.rows.len();
        let (outcome, position) = self.ask_writer_for_position(shard, Ask::Load(load), writer).await?;
        match outcome {
            Outcome::Committed(_) | Outcome::Pending => Ok(position),
            Outcome::Rejected(why) | Outcome::Failed(why) => Err(Error::RowsRejected { shard, count, why }),
        }
    }
}

fn routed(
    map: &Map,
    rows: impl Iterator<Item = Parsed>,
) -> impl Iterator<Item = Result<(ShardId, bool, NewRow)>> {
    let mut owner = None;
    (1..).zip(rows).map(move |(number, row)| {
        let routed = row.and_then(|row| {
            route(map, &row, number, &mut owner).map(|(shard, is_owned)| (shard, is_owned, row))
        });
        routed.map_err(|why| Error::BadRow { number, why })
    })
}

/// The shard that must create a row, and whether the row goes with `owner`: the last that could own any.
fn route(
    map: &Map,
    row: &NewRow,
    number: u64,
    owner: &mut Option<(RowId, ShardId)>,
) -> std::result::Result<(ShardId, bool), String> {
    let grid = map.world.grid;
    let table =
        map.game.schema.table(row.table).ok_or("the game has no such table: publish the game first")?;
    if map.game.schema.is_shared(table.id) {
        return Err(format!("`{}` is a shared table: set its rows with `zonedb share`", table.name));
    }
    schema::check(&table.columns, &row.cells)?;
    if row.key.is_some_and(|key| key.0 >= Key::LOADED_LIMIT) {
        return Err("its key is too large".into());
    }
    let home = row.key.map(|key| grid.home(key));
    let shard = match row.cells.place() {
        Place::At(point) => home.unwrap_or(grid.shard_at(point).ok_or("its position is outside the world")?),
        Place::Home => home.unwrap_or(ShardId((number % grid.zone_count() as u64) as u16)),
        // It is made in its own key's home, and then finds its owner or waits for it.
        Place::With(_) if let Some(home) = home => return Ok((home, false)),
        Place::With(its_owner) => {
            let (_, with_owner) =
                owner.filter(|(id, _)| *id == its_owner).ok_or("it must come right after its owner")?;
            return Ok((with_owner, true));
        }
    };
    *owner = row.key.map(|key| (RowId::new(row.table, key), shard));
    Ok((shard, false))
}

struct Loader<'a> {
    operator: &'a Operator,
    map: Arc<Map>,
    job: LoadJob,
    /// By shard.
    lanes: Vec<Lane>,
    in_flight: Arc<Window>,
    /// Each says whether it made its rows.
    deliveries: JoinSet<Result<bool>>,
    has_made_rows: bool,
}

/// How many loads may be under way. It grows by one with each that is quick, and shrinks by one with each that is not.
struct Window {
    size: AtomicUsize,
    turns: Semaphore,
}

impl Window {
    fn new() -> Self {
        Self { size: AtomicUsize::new(4), turns: Semaphore::new(4) }
    }

    async fn run<T>(&self, delivery: impl Future<Output = T>) -> T {
        let (turn, began) = (self.turns.acquire().await.expect("it is never closed"), Instant::now());
        let (result, is_quick) = (delivery.await, began.elapsed() < LOAD_WITHIN);
        let resized = |size| {
            Some(if is_quick { size + 1 } else { size - 1 })
                .filter(|it| (1..=LOADS_IN_FLIGHT_MAX).contains(it))
        };
        match self.size.fetch_update(Relaxed, Relaxed, resized) {
            Ok(_) if is_quick => self.turns.add_permits(1),
            Ok(_) => turn.forget(),
            Err(_) => {}
        }
        result
    }
}

struct Lane {
    rows: Vec<NewRow>,
    bytes: usize,
    /// How many parts have been cut.
    parts: u64,
    /// Where this run asked the shard to hold the job. A part that committed before that was made by an earlier run.
    held_at: Arc<OnceLock<Position>>,
    /// Gives the shard's writer once the latest part has committed. It is closed if that part has failed.
    writer: oneshot::Receiver<NodeId>,
}

impl<'a> Loader<'a> {
    fn new(operator: &'a Operator, map: &Arc<Map>, job: LoadJob) -> Self {
        let lane = |first_writer| {
            let (ready, writer) = oneshot::channel();
            _ = ready.send(first_writer);
            Lane { rows: Vec::new(), bytes: 0, parts: 0, held_at: Arc::default(), writer }
        };
        Self {
            operator,
            map: map.clone(),
            job,
            lanes: map.placements.iter().map(|placement| lane(placement.writer)).collect(),
            in_flight: Arc::new(Window::new()),
            deliveries: JoinSet::new(),
            has_made_rows: false,
        }
    }

    /// Whether a part must be cut before the next row.
    fn is_full(&self, shard: ShardId, is_owned: bool) -> bool {
        let lane = &self.lanes[usize::from(shard.0)];
        let (rows, bytes) = if is_owned {
            (FAMILY_ROWS_MAX, FAMILY_BYTES_MAX)
        } else {
            (self.job.rows_a_part, LOAD_BYTES_MAX)
        };
        lane.rows.len() >= rows || lane.bytes >= bytes
    }

    fn push(&mut self, shard: ShardId, row: NewRow) {
        let lane = &mut self.lanes[usize::from(shard.0)];
        lane.bytes += row.cells.view().bytes().len();
        lane.rows.push(row);
    }

    async fn send(&mut self, shard: ShardId) -> Result<()> {
        let lane = &mut self.lanes[usize::from(shard.0)];
        let too_many =
            || Error::Failed(format!("shard {shard} has too many rows for one load: split the file"));
        let id = Load::id_of(self.job.id, lane.parts).ok_or_else(too_many)?;
        let hold = (self.job.is_held && lane.parts == 0).then_some(AroundLoad::HoldJob(self.job.id, true));
        let load = Load { id, rows: std::mem::take(&mut lane.rows) };
        (lane.bytes, lane.parts) = (0, lane.parts + 1);
        let (committed, next) = oneshot::channel();
        let previous = std::mem::replace(&mut lane.writer, next);
        let held_at = lane.held_at.clone();
        let (operator, map, in_flight) = (self.operator.clone(), self.map.clone(), self.in_flight.clone());
        self.deliveries.spawn(async move {
            // The part that failed reports the error.
            let Ok(mut writer) = previous.await else { return Ok(false) };
            if let Some(hold) = hold {
                _ = held_at.set(
                    operator.ask_writer_for_position(shard, Ask::AroundLoad(hold), &mut writer).await?.1,
                );
            }
            operator.skip_keys(&map, shard, load.rows.iter().filter_map(|row| row.key).collect()).await?;
            let position = in_flight.run(operator.deliver(shard, load, &mut writer)).await?;
            _ = committed.send(writer);
            Ok(held_at.get().is_none_or(|held_at| position > *held_at))
        });
        // Whoever makes the rows may share a thread with those who send them.
        tokio::task::yield_now().await;
        self.wait_for_all_but(LOADS_QUEUED_MAX).await
    }

    async fn finish(mut self, count: u64) -> Result<Loaded> {
        for shard in 0..self.lanes.len() {
            if !self.lanes[shard].rows.is_empty() {
                self.send(ShardId(shard as u16)).await?;
            }
        }
        self.wait_for_all_but(0).await?;
        let shards = (0..)
            .map(ShardId)
            .zip(&self.lanes)
            .filter(|(_, lane)| lane.parts > 0)
            .map(|(shard, _)| shard)
            .collect();
        Ok(Loaded { count, shards, has_made_rows: self.has_made_rows })
    }

    async fn wait_for_all_but(&mut self, count: usize) -> Result<()> {
        while self.deliveries.len() > count
            && let Some(delivered) = self.deliveries.join_next().await
        {
            self.has_made_rows |= delivered.expect("a delivery does not panic")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn loads_go_one_at_a_time_while_they_are_slow_and_many_at_once_when_they_are_quick_again() {
        let window = Window::new();
        for (time, turns) in [(2 * LOAD_WITHIN, 1), (LOAD_WITHIN / 2, LOADS_IN_FLIGHT_MAX)] {
            for _ in 0..2 * LOADS_IN_FLIGHT_MAX {
                window.run(tokio::time::sleep(time)).await;
            }
            assert_eq!(window.turns.available_permits(), turns);
        }
    }
}
