//! Loading many rows: sorted by shard as they come, and sent to all the writers side by side.
//!
//! The rows for each shard are cut into numbered parts, and each part is sent once the one before it has committed.
//! The cuts depend only on the rows, and a shard remembers how far each recent job has come. So a job that is run again
//! with the same rows creates only those that are missing.

use crate::{Error, Operator, Result};
use std::sync::Arc;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use zonedb_model::map::Map;
use zonedb_model::request::{Ask, Load, NewRow, Outcome};
use zonedb_model::{Key, NodeId, Place, RowId, ShardId, schema};

/// A load is one transaction, and its writer runs no call meanwhile.
const LOAD_ROWS_MAX: usize = 1000;
const LOAD_BYTES_MAX: usize = 128 << 10;
/// Rows wait for their shard's load to fill. In a world of many zones, loads are smaller so as to keep within this.
const WAITING_ROWS_MAX: usize = 1 << 20;
const LOADS_QUEUED_MAX: usize = 512;
const LOADS_IN_FLIGHT_MAX: usize = 64;

type Parsed = std::result::Result<NewRow, String>;

impl Operator {
    /// An owned row without a key must follow its owner, or another row of that owner. Returns how many rows were loaded.
    ///
    /// It is not one transaction: after an error, some of the rows are there. A row with a chosen key is made in
    /// that key's home, so it may still be on its way to its zone when this returns.
    pub async fn load(&self, rows: impl IntoIterator<Item = NewRow>) -> Result<u64> {
        self.try_load(zonedb_net::random(), rows.into_iter().map(Ok)).await
    }

    /// The same, from a source that may say why it has no next row.
    ///
    /// `job` is a random number. To finish a load that was interrupted, give its `job` again with exactly the same rows.
    pub async fn try_load(&self, job: u64, rows: impl Iterator<Item = Parsed>) -> Result<u64> {
        let map = self.latest_map().await?;
        let (mut loader, mut count) = (Loader::new(self, &map, job), 0);
        for routed in routed(&map, rows) {
            let (shard, is_owned, row) = routed?;
            if !is_owned && loader.is_full(shard) {
                loader.send(shard).await?;
            }
            loader.push(shard, row);
            count += 1;
        }
        loader.finish().await.map(|()| count)
    }

    /// Finds what `try_load` would object to, but for keys that are taken, and loads nothing.
    pub async fn check_rows(&self, rows: impl Iterator<Item = Parsed>) -> Result<()> {
        routed(&*self.latest_map().await?, rows).try_for_each(|routed| routed.map(drop))
    }

    /// Sends one load until it has committed. `writer` is where to try first, and is left at where that was.
    async fn deliver(&self, shard: ShardId, load: Load, writer: &mut NodeId) -> Result<()> {
        let count = load.rows.len();
        match self.ask_writer(shard, Ask::Load(load), writer).await? {
            Outcome::Committed(_) | Outcome::Pending => Ok(()),
            Outcome::Rejected(why) | Outcome::Failed(why) => {
                Err(Error::Failed(format!("shard {shard} rejected {count} of the rows: {why}")))
            }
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
    job: u64,
    rows_a_load: usize,
    /// By shard.
    lanes: Vec<Lane>,
    in_flight: Arc<Semaphore>,
    deliveries: JoinSet<Result<()>>,
}

struct Lane {
    rows: Vec<NewRow>,
    bytes: usize,
    /// How many parts have been cut.
    parts: u64,
    /// Gives the shard's writer once the latest part has committed. It is closed if that part has failed.
    writer: oneshot::Receiver<NodeId>,
}

impl<'a> Loader<'a> {
    fn new(operator: &'a Operator, map: &Map, job: u64) -> Self {
        let lane = |first_writer| {
            let (ready, writer) = oneshot::channel();
            _ = ready.send(first_writer);
            Lane { rows: Vec::new(), bytes: 0, parts: 0, writer }
        };
        Self {
            operator,
            job,
            rows_a_load: LOAD_ROWS_MAX.min(WAITING_ROWS_MAX / map.placements.len()),
            lanes: map.placements.iter().map(|placement| lane(placement.writer)).collect(),
            in_flight: Arc::new(Semaphore::new(LOADS_IN_FLIGHT_MAX)),
            deliveries: JoinSet::new(),
        }
    }

    fn is_full(&self, shard: ShardId) -> bool {
        let lane = &self.lanes[usize::from(shard.0)];
        lane.rows.len() >= self.rows_a_load || lane.bytes >= LOAD_BYTES_MAX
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
        let id = Load::id_of(self.job, lane.parts).ok_or_else(too_many)?;
        let load = Load { id, rows: std::mem::take(&mut lane.rows) };
        (lane.bytes, lane.parts) = (0, lane.parts + 1);
        let (committed, next) = oneshot::channel();
        let previous = std::mem::replace(&mut lane.writer, next);
        let (operator, in_flight) = (self.operator.clone(), self.in_flight.clone());
        self.deliveries.spawn(async move {
            // The part that failed reports the error.
            let Ok(mut writer) = previous.await else { return Ok(()) };
            let _permit = in_flight.acquire().await;
            operator.deliver(shard, load, &mut writer).await?;
            _ = committed.send(writer);
            Ok(())
        });
        // Whoever makes the rows may share a thread with those who send them.
        tokio::task::yield_now().await;
        self.wait_for_all_but(LOADS_QUEUED_MAX).await
    }

    async fn finish(mut self) -> Result<()> {
        for shard in 0..self.lanes.len() {
            if !self.lanes[shard].rows.is_empty() {
                self.send(ShardId(shard as u16)).await?;
            }
        }
        self.wait_for_all_but(0).await
    }

    async fn wait_for_all_but(&mut self, count: usize) -> Result<()> {
        while self.deliveries.len() > count
            && let Some(delivered) = self.deliveries.join_next().await
        {
            delivered.expect("a delivery does not panic")?;
        }
        Ok(())
    }
}
